//! A hash index that grows and shrinks one small [table](super::table) at a time (linear hashing), so that no insert
//! pays for the millions before it.

use smallvec::SmallVec;

use super::table::{Table, Tag};

/// The mean size of a table, at most.
const TABLE: usize = 4096;
/// The most values that room is made for at once, which takes a few microseconds.
const MAX_RESERVED: usize = 4 * TABLE;

/// Maps 32-bit hashes to 32-bit values, of which `N` share a cache line with their tags. The caller tells apart values
/// whose tags collide, and must use a keyed hash, so that few do. Whatever may move values takes `hash_of`, which
/// gives the hash of a value that has this tag.
#[derive(Default)]
pub(super) struct Index<T, const N: usize> {
    /// Nearly every bucket has one.
    tables: SmallVec<[Table<T, N>; 1]>,
    len: usize,
}

impl<T: Tag<N>, const N: usize> Index<T, N> {
    #[inline(always)]
    pub fn prefetch(&self, hash: u32) {
        self.table(hash).inspect(|table| table.prefetch(hash));
    }

    #[inline(always)]
    pub fn prefetch_two(&self, hash: u32) {
        self.table(hash).inspect(|table| table.prefetch_two(hash));
    }

    /// The step after [`prefetch`](Index::prefetch).
    #[inline(always)]
    pub fn prefetch_overflow(&self, hash: u32) {
        self.table(hash).inspect(|table| table.prefetch_overflow(hash));
    }

    /// Shows `each` a few values, among which nearly always is the one that has this hash.
    #[inline(always)]
    pub fn guess(&self, hash: u32, each: impl FnMut(u32)) {
        self.table(hash).inspect(|table| table.guess(hash, each));
    }

    #[inline(always)]
    pub fn find(&self, hash: u32, is_wanted: impl FnMut(u32) -> bool) -> Option<u32> {
        self.table(hash)?.find(hash, is_wanted)
    }

    /// Makes the tables that this many values would come to need, if it has none yet. Growing to that size one value
    /// at a time would move each value about three times.
    pub fn reserve(&mut self, values: usize) {
        if self.tables.is_empty() {
            let (values, count) = (values.min(MAX_RESERVED), values.min(MAX_RESERVED).div_ceil(TABLE));
            let places = count.next_power_of_two();
            // A table that has not been split yet holds the values of two places.
            let share = |table| if (count - places / 2..places / 2).contains(&table) { 2 } else { 1 };
            let room = |table| (values + values / 16) * share(table) / places;
            self.tables = (0..count).map(|table| Table::with_capacity(room(table))).collect();
        }
    }

    #[inline]
    pub fn insert(&mut self, hash: u32, value: u32, hash_of: impl Fn(T, u32) -> u32) {
        if self.len >= self.tables.len() * TABLE {
            self.split(&hash_of);
        }
        self.place(hash, value, &hash_of);
        self.len += 1;
    }

    #[inline(always)]
    pub fn remove(&mut self, hash: u32, value: u32, hash_of: impl Fn(T, u32) -> u32) {
        let number = self.table_of(hash);
        let table = &mut self.tables[number];
        table.remove(hash, value);
        if table.len() < table.capacity() / 4 {
            resize(table, &hash_of);
        }
        self.len -= 1;
        if self.len <= (self.tables.len() - 1) * TABLE / 4
            && let Some(last) = self.tables.pop()
        {
            self.adopt(&last, &hash_of);
        }
    }

    /// Frees the last table, if there is one. The index is of no more use.
    pub fn shed(&mut self) -> bool {
        self.tables.pop().is_some()
    }

    /// Adds a table, which takes its share from the one whose number differs only in the top bit.
    #[cold]
    fn split(&mut self, hash_of: &impl Fn(T, u32) -> u32) {
        let new = self.tables.len();
        let Some(bit) = new.checked_ilog2() else { return self.tables.push(Table::with_capacity(0)) };
        let room = self.tables[new ^ 1 << bit].len() * 5 / 8;
        self.tables.push(Table::with_capacity(room));
        let old = std::mem::replace(&mut self.tables[new ^ 1 << bit], Table::with_capacity(room));
        self.adopt(&old, hash_of);
    }

    #[cold]
    fn adopt(&mut self, table: &Table<T, N>, hash_of: &impl Fn(T, u32) -> u32) {
        table.entries().for_each(|(tag, value)| self.place(hash_of(tag, value), value, hash_of));
    }

    #[inline]
    fn place(&mut self, hash: u32, value: u32, hash_of: &impl Fn(T, u32) -> u32) {
        let number = self.table_of(hash);
        let table = &mut self.tables[number];
        if table.len() == table.capacity() {
            resize(table, hash_of);
        }
        table.insert(hash, value);
    }

    #[inline(always)]
    fn table(&self, hash: u32) -> Option<&Table<T, N>> {
        self.tables.get(self.table_of(hash))
    }

    #[inline(always)]
    fn table_of(&self, hash: u32) -> usize {
        if self.tables.len() <= 1 {
            return 0;
        }
        let mask = self.tables.len().next_power_of_two() - 1;
        let table = hash as usize & mask;
        if table < self.tables.len() { table } else { table & mask >> 1 }
    }
}

/// Gives a table room for half as many values again as it has.
#[cold]
fn resize<T: Tag<N>, const N: usize>(table: &mut Table<T, N>, hash_of: &impl Fn(T, u32) -> u32) {
    let old = std::mem::replace(table, Table::with_capacity(table.len() + table.len() / 2 + 1));
    old.entries().for_each(|(tag, value)| table.insert(hash_of(tag, value), value));
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::mix;

    #[test]
    fn tables_stay_small_as_the_index_grows_and_go_as_it_shrinks() {
        let hash = |value: u32| mix(value.into()) as u32;
        let holds = |index: &Index<u8, 12>, value| index.find(hash(value), |found| found == value).is_some();
        let mut index = Index::default();
        (0..100_000).for_each(|value| index.insert(hash(value), value, |_, value| hash(value)));
        assert!(index.tables.iter().all(|table| table.len() < 3 * TABLE));
        (0..99_000).for_each(|value| index.remove(hash(value), value, |_, value| hash(value)));
        assert!((0..100_000).all(|value| holds(&index, value) == (value >= 99_000)));
        assert!(index.tables.iter().map(Table::capacity).sum::<usize>() <= 4_000);
        (99_000..100_000).for_each(|value| index.remove(hash(value), value, |_, value| hash(value)));
        assert!(index.tables.is_empty());
    }
}
