//! A hash index that grows and shrinks one small table at a time (linear hashing), so that no insert pays for
//! the millions before it.

#![expect(clippy::disallowed_types, reason = "its users give it keyed hashes")]

use hashbrown::HashTable;

use crate::account::mix;

/// The mean size of a table, at most.
const TABLE: usize = 1024;
/// The most entries that room is made for at once, which takes a few microseconds.
const MAX_RESERVED: usize = 16 * TABLE;

/// Finds entries by 32-bit hashes. The caller tells apart entries whose hashes collide, and must use a keyed hash, so
/// that few do. Whatever may move entries takes `hash_of`, which gives an entry's hash.
pub(super) struct Index<T> {
    tables: Vec<HashTable<T>>,
    len: usize,
}

impl<T> Default for Index<T> {
    fn default() -> Self {
        Index { tables: Vec::new(), len: 0 }
    }
}

/// Where a hash would be.
pub(super) struct Probe<'a, T>(&'a HashTable<T>, u64);

impl<T: Copy> Probe<'_, T> {
    pub fn touch_tags(&self) -> bool {
        self.0.get_bucket(self.1 as usize & (self.0.num_buckets() - 1)).is_some()
    }

    /// Only a slot that is in use can be read, so this takes the first one nearby.
    pub fn touch_slots(&self) -> Option<T> {
        let first = self.1 as usize & (self.0.num_buckets() - 1);
        (first..first + 4).find_map(|place| self.0.get_bucket(place)).copied()
    }
}

impl<T: Copy + PartialEq> Index<T> {
    /// Loads its own fields.
    pub fn touch(&self) -> usize {
        self.len
    }

    pub fn probe(&self, hash: u32) -> Option<Probe<'_, T>> {
        Some(Probe(self.tables.get(self.table_of(hash)).filter(|table| !table.is_empty())?, mix(hash.into())))
    }

    pub fn find(&self, hash: u32, matches: impl Fn(T) -> bool) -> Option<T> {
        let table = self.tables.get(self.table_of(hash))?;
        table.find(mix(hash.into()), |&entry| matches(entry)).copied()
    }

    /// Makes the tables that this many entries would come to need, if it has none yet. Growing to that size one entry
    /// at a time would move each entry about three times.
    pub fn reserve(&mut self, entries: usize) {
        if self.tables.is_empty() {
            let (entries, count) = (entries.min(MAX_RESERVED), entries.min(MAX_RESERVED).div_ceil(TABLE));
            let places = count.next_power_of_two();
            // A table that has not been split yet holds the entries of two places.
            let share = |table| if (count - places / 2..places / 2).contains(&table) { 2 } else { 1 };
            self.tables = (0..count).map(|table| HashTable::with_capacity(entries * share(table) / places)).collect();
        }
    }

    #[inline]
    pub fn insert(&mut self, hash: u32, entry: T, hash_of: impl Fn(&T) -> u32) {
        if self.len >= self.tables.len() * TABLE {
            self.grow(&hash_of);
        }
        self.place(hash, entry, &hash_of);
        self.len += 1;
    }

    pub fn remove(&mut self, hash: u32, entry: T, hash_of: impl Fn(&T) -> u32) {
        let table = self.table_of(hash);
        let found = self.tables[table].find_entry(mix(hash.into()), |found| *found == entry);
        found.ok().expect("an entry that is not in the index was removed").remove();
        self.len -= 1;
        if self.len <= (self.tables.len() - 1) * TABLE / 4 {
            self.tables.pop().into_iter().flatten().for_each(|entry| self.place(hash_of(&entry), entry, &hash_of));
        }
    }

    /// Frees the last table, if there is one. The index is of no more use.
    pub fn shed(&mut self) -> bool {
        self.tables.pop().is_some()
    }

    /// Adds a table, which takes its share from the one whose number differs only in the top bit.
    fn grow(&mut self, hash_of: impl Fn(&T) -> u32) {
        let new = self.tables.len();
        self.tables.push(HashTable::new());
        if let Some(bit) = new.checked_ilog2() {
            let entries = std::mem::take(&mut self.tables[new ^ 1 << bit]);
            for half in [new, new ^ 1 << bit] {
                self.tables[half] = HashTable::with_capacity(entries.len() / 2);
            }
            entries.into_iter().for_each(|entry| self.place(hash_of(&entry), entry, &hash_of));
        }
    }

    #[inline]
    fn place(&mut self, hash: u32, entry: T, hash_of: impl Fn(&T) -> u32) {
        let table = self.table_of(hash);
        self.tables[table].insert_unique(mix(hash.into()), entry, |entry| mix(hash_of(entry).into()));
    }

    fn table_of(&self, hash: u32) -> usize {
        let mask = self.tables.len().next_power_of_two() - 1;
        let table = hash as usize & mask;
        if table < self.tables.len() { table } else { table & mask >> 1 }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn tables_stay_small_as_the_index_grows_and_go_as_it_shrinks() {
        let hash = |value: u32| mix(value.into()) as u32;
        let holds = |index: &Index<u32>, value| index.find(hash(value), |found| found == value).is_some();
        let mut index = Index::default();
        (0..100_000).for_each(|value| index.insert(hash(value), value, |&value| hash(value)));
        assert!(index.tables.iter().all(|table| table.len() < 3 * TABLE));
        (0..99_000).for_each(|value| index.remove(hash(value), value, |&value| hash(value)));
        assert!((0..100_000).all(|value| holds(&index, value) == (value >= 99_000)));
        (99_000..100_000).for_each(|value| index.remove(hash(value), value, |&value| hash(value)));
        assert!(index.tables.is_empty());
    }
}
