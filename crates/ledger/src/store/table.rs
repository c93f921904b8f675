//! A small hash table of 32-bit values, in which a search nearly always reads one cache line, at an address that
//! follows from the hash alone. The design is that of Folly's F14.
//!
//! A general table keeps its tags and its values apart and shows the address of neither, so it cannot be
//! [prefetched](super::prefetch). Waiting for such tables was a third of the cost of a payment.
//!
//! **Invariant:** a value is in its hash's home line, or in the first line after it that had room. Each line counts the
//! values that have passed it by, so a search stops at the first line that none has passed.

use wide::{i8x16, i32x4};

use super::cache::fetch;

/// What a table keeps of each hash, of which `N` fit in a line.
pub(super) trait Tag<const N: usize>: Copy + Default {
    fn of(hash: u32) -> Self;

    /// A bit for each of the tags that equals this one. The bits from the `N`th on mean nothing.
    fn among(self, tags: &[Self; N]) -> u32;
}

impl Tag<7> for u32 {
    fn of(hash: u32) -> u32 {
        hash
    }

    #[inline(always)]
    fn among(self, tags: &[u32; 7]) -> u32 {
        let four = |first: usize| i32x4::from_array(std::array::from_fn(|place| tags[first + place] as i32));
        let from = |first| four(first).simd_eq(i32x4::splat(self as i32)).to_bitmask() << first;
        from(0) | from(3)
    }
}

impl Tag<12> for u8 {
    /// The low bits of a hash choose a table, and the high bits a line.
    fn of(hash: u32) -> u8 {
        (hash >> 14) as u8
    }

    #[inline(always)]
    fn among(self, tags: &[u8; 12]) -> u32 {
        let tags = i8x16::from_array(std::array::from_fn(|place| tags.get(place).map_or(0, |&tag| tag as i8)));
        tags.simd_eq(i8x16::splat(self as i8)).to_bitmask()
    }
}

/// Up to `N` values, at the front of its arrays.
#[derive(Clone, Copy)]
#[repr(C, align(64))]
struct Line<T, const N: usize> {
    tags: [T; N],
    values: [u32; N],
    len: u16,
    passed: u16,
}

impl<T: Tag<N>, const N: usize> Line<T, N> {
    /// A bit for each value that has this tag.
    #[inline(always)]
    fn matches(&self, tag: T) -> u32 {
        tag.among(&self.tags) & !(u32::MAX << (self.len % 32))
    }
}

pub(super) struct Table<T, const N: usize> {
    lines: Box<[Line<T, N>]>,
    len: usize,
}

impl<T: Tag<N>, const N: usize> Table<T, N> {
    /// A table is at most three quarters full.
    pub fn with_capacity(values: usize) -> Self {
        const { assert!(size_of::<Line<T, N>>() == 64) };
        let empty = Line { tags: [T::default(); N], values: [0; N], len: 0, passed: 0 };
        Table { lines: vec![empty; (4 * values).div_ceil(3 * N).max(1)].into(), len: 0 }
    }

    pub fn capacity(&self) -> usize {
        3 * N * self.lines.len() / 4
    }

    pub fn len(&self) -> usize {
        self.len
    }

    #[inline(always)]
    pub fn prefetch(&self, hash: u32) {
        fetch(self.lines.as_ptr().wrapping_add(self.home(hash)).cast::<u8>());
    }

    /// Prefetches the hash's home line and the next, for a caller that cannot wait to read the first.
    #[inline(always)]
    pub fn prefetch_two(&self, hash: u32) {
        self.prefetch(hash);
        fetch(self.lines.as_ptr().wrapping_add(self.home(hash)).wrapping_add(1));
    }

    /// Reads the hash's home line, and prefetches the next if a search or an insert may go on to it. It does not branch on that.
    #[inline(always)]
    pub fn prefetch_overflow(&self, hash: u32) {
        let line = &self.lines[self.home(hash)];
        fetch(std::ptr::from_ref(line).wrapping_add(usize::from((line.passed > 0) | (usize::from(line.len) == N))));
    }

    /// Shows `each` the values that have this hash's tag, in the first line that has any.
    #[inline(always)]
    pub fn guess(&self, hash: u32, mut each: impl FnMut(u32)) {
        let mut number = self.home(hash);
        for _ in 0..self.lines.len() {
            let line = &self.lines[number];
            let mut matches = line.matches(T::of(hash));
            if matches != 0 || line.passed == 0 {
                while let Some(&value) = line.values.get(matches.trailing_zeros() as usize) {
                    each(value);
                    matches &= matches - 1;
                }
                return;
            }
            number = self.after(number);
        }
    }

    #[inline(always)]
    pub fn find(&self, hash: u32, is_wanted: impl FnMut(u32) -> bool) -> Option<u32> {
        self.locate(hash, is_wanted).map(|(line, place)| self.lines[line].values[place])
    }

    /// It must be below its capacity.
    #[inline(always)]
    pub fn insert(&mut self, hash: u32, value: u32) {
        assert!(self.len < self.capacity(), "a value was put in a full table");
        let mut number = self.home(hash);
        while usize::from(self.lines[number].len) == N {
            self.lines[number].passed += 1;
            number = self.after(number);
        }
        let line = &mut self.lines[number];
        (line.tags[usize::from(line.len)], line.values[usize::from(line.len)]) = (T::of(hash), value);
        line.len += 1;
        self.len += 1;
    }

    #[inline(always)]
    pub fn remove(&mut self, hash: u32, value: u32) {
        let (holder, place) = self.locate(hash, |it| it == value).expect("a value that is not in a table was removed");
        let mut number = self.home(hash);
        while number != holder {
            self.lines[number].passed -= 1;
            number = self.after(number);
        }
        let line = &mut self.lines[holder];
        line.len -= 1;
        (line.tags[place], line.values[place]) = (line.tags[usize::from(line.len)], line.values[usize::from(line.len)]);
        self.len -= 1;
    }

    pub fn entries(&self) -> impl Iterator<Item = (T, u32)> {
        self.lines.iter().flat_map(|line| line.tags.into_iter().zip(line.values).take(line.len.into()))
    }

    /// The line that holds a value, and its place there.
    #[inline(always)]
    fn locate(&self, hash: u32, mut is_wanted: impl FnMut(u32) -> bool) -> Option<(usize, usize)> {
        let mut number = self.home(hash);
        for _ in 0..self.lines.len() {
            let line = &self.lines[number];
            let mut matches = line.matches(T::of(hash));
            while matches != 0 {
                let place = matches.trailing_zeros() as usize;
                if is_wanted(line.values[place]) {
                    return Some((number, place));
                }
                matches &= matches - 1;
            }
            if line.passed == 0 {
                break;
            }
            number = self.after(number);
        }
        None
    }

    #[inline(always)]
    fn home(&self, hash: u32) -> usize {
        (u64::from(hash).wrapping_mul(self.lines.len() as u64) >> 32) as usize
    }

    fn after(&self, number: usize) -> usize {
        if number + 1 == self.lines.len() { 0 } else { number + 1 }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::mix;

    /// With few hashes, tags collide, lines overflow and searches wrap around the end.
    #[test]
    fn it_is_a_set_however_its_hashes_collide() {
        for hashes in [1, 2, 5, 20, 1 << 30] {
            let hash = |value: u32| mix(mix(value.into()) % hashes) as u32;
            let (mut table, mut model) = (Table::<u8, 12>::with_capacity(50), BTreeSet::new());
            for step in 0..3_000 {
                let value = (mix(step) % 110) as u32;
                if model.remove(&value) {
                    table.remove(hash(value), value);
                } else if table.len() < table.capacity() {
                    table.insert(hash(value), value);
                    model.insert(value);
                }
                assert!((0..110).filter_map(|it| table.find(hash(it), |found| found == it)).eq(model.iter().copied()));
                assert_eq!(BTreeSet::from_iter(table.entries().map(|(_, value)| value)), model);
            }
            model.iter().for_each(|&value| table.remove(hash(value), value));
            assert!(table.lines.iter().all(|line| line.len == 0 && line.passed == 0));
        }
    }
}
