//! A list of rows of numbers, in small chunks. Each column of a chunk takes only the bytes that its largest number
//! needs, as in a column store's frame-of-reference encoding.
//!
//! Accounts are most of a node's memory. Their numbers could all be large, and few are. Unlike a [tape](super::tape),
//! this finds any row at once and changes it in place. A number that does not fit rewrites its own chunk and no other.

use std::ops::Range;

use super::{
    cache::{fetch, fetch_all},
    tape::MASKS,
};

pub(super) type Row = [u64; COLUMNS];
const COLUMNS: usize = 8;
/// The columns of an account's file and of its floor, and the bytes that a floor takes once it has one.
const FILE: usize = 4;
const FLOOR: usize = 7;
const FLOOR_BYTES: usize = 6;

/// One short of a power of two, so that a chunk with its padding just fits one of the allocator's sizes.
const CHUNK_ROWS: usize = 63;
/// Numbers are read and written as whole words, so the last may reach this far beyond the last row.
const PADDING: usize = 8;
/// Any row lies in a window of this many bytes, with its numbers at offsets below 64. So one check of bounds serves them all.
const WINDOW: usize = 63 + PADDING;
/// A multiple of this has the sum of the other factor's first bytes in each of its own.
const EACH_BYTE: u64 = 0x0101_0101_0101_0101;

#[derive(Default)]
pub(super) struct Chunks {
    chunks: Vec<Chunk>,
    len: usize,
}

impl Chunks {
    pub fn len(&self) -> usize {
        self.len
    }

    /// Inlined, it reads only the columns that its caller looks at.
    #[inline(always)]
    pub fn get(&self, place: usize) -> Row {
        assert!(place < self.len);
        self.chunks[place / CHUNK_ROWS].get(place % CHUNK_ROWS)
    }

    /// Prefetches what says where a row is. There need be no such row.
    #[inline(always)]
    pub fn prefetch_chunk(&self, place: usize) {
        self.chunks.get(place / CHUNK_ROWS).inspect(|&chunk| fetch_all(chunk));
    }

    #[inline(always)]
    pub fn prefetch_row(&self, place: usize) {
        if let Some(Chunk { bytes, widths }) = self.chunks.get(place / CHUNK_ROWS) {
            let start = bytes.as_ptr().wrapping_add(place % CHUNK_ROWS * widths.total());
            fetch(start);
            fetch(start.wrapping_add(widths.total() + PADDING - 1));
        }
    }

    /// Like [`set`](Chunks::set), given what is there. Inlined, it writes only the columns that its caller changes.
    #[inline(always)]
    pub fn replace(&mut self, place: usize, old: &Row, new: &Row) {
        assert!(place < self.len);
        if !self.chunks[place / CHUNK_ROWS].replace(place % CHUNK_ROWS, old, new) {
            // A copy, so that the usual path can keep the row in registers.
            self.set(place, &{ *new });
        }
    }

    #[inline(never)]
    pub fn set(&mut self, place: usize, row: &Row) {
        assert!(place < self.len);
        let (chunk, place, rows) =
            (&mut self.chunks[place / CHUNK_ROWS], place % CHUNK_ROWS, self.len - place / CHUNK_ROWS * CHUNK_ROWS);
        if !chunk.widths.fit(row) {
            chunk.widen(row, rows.min(CHUNK_ROWS));
        }
        chunk.set(place, row);
    }

    #[inline]
    pub fn push(&mut self, row: &Row) {
        if self.len.is_multiple_of(CHUNK_ROWS) {
            self.chunks.push(Chunk::new(Widths::default().widened_for(row)));
        }
        self.len += 1;
        self.set(self.len - 1, row);
    }

    /// Appends these rows to `out`, chunk by chunk: the widths, and then the rows as they are stored.
    ///
    /// A column stays wide after its large number has gone, so two lists of the same rows may be stored differently.
    /// The copy has the narrowest columns that will do, and so depends on the rows alone.
    pub fn copy(&self, places: Range<usize>, out: &mut Vec<u8>) {
        for part in parts(places) {
            let (number, first) = (part.start / CHUNK_ROWS, part.start % CHUNK_ROWS);
            let (chunk, rows) = (&self.chunks[number], first..first + part.len());
            let ahead = self.chunks.get(number + 1).map_or(&[][..], |next| &next.bytes);
            ahead.iter().step_by(64).for_each(|line| fetch(line));
            let widths = chunk.narrowest(rows.clone());
            out.extend_from_slice(&widths.0);
            let bytes = rows.start * widths.total()..rows.end * widths.total();
            if widths == chunk.widths {
                out.extend_from_slice(&chunk.bytes[bytes]);
            } else {
                out.extend_from_slice(&chunk.rewritten(widths, rows).bytes[bytes]);
            }
        }
    }

    /// Appends copied rows. If they start a chunk, it is kept as it came.
    pub fn append(&mut self, part: Copied) {
        if self.len.is_multiple_of(CHUNK_ROWS) {
            self.chunks.push(part.chunk);
            self.len += part.len;
        } else {
            part.rows().for_each(|row| self.push(&row));
        }
    }

    /// Frees the last chunk, if there is one.
    pub fn shed(&mut self) -> bool {
        let shed = self.chunks.pop().is_some();
        self.len = self.chunks.len() * CHUNK_ROWS;
        shed
    }
}

/// Cuts a range of places at the ends of chunks.
pub(super) fn parts(Range { mut start, end }: Range<usize>) -> impl Iterator<Item = Range<usize>> {
    std::iter::from_fn(move || {
        let part = start..(start + 1).next_multiple_of(CHUNK_ROWS).min(end);
        start = part.end;
        (!part.is_empty()).then_some(part)
    })
}

/// The rows that a [copy](Chunks::copy) has of one chunk.
pub(super) struct Copied {
    chunk: Chunk,
    len: usize,
}

impl Copied {
    /// Takes `len` rows, which must be one of the [`parts`], off the front of `bytes`.
    pub fn take(bytes: &mut &[u8], len: usize) -> Option<Copied> {
        let (&widths, rest) = bytes.split_first_chunk().filter(|(widths, _)| widths.iter().all(|&width| width <= 8))?;
        let (rows, rest) = rest.split_at_checked(len * Widths(widths).total())?;
        let mut chunk = Chunk::new(Widths(widths));
        chunk.bytes[..rows.len()].copy_from_slice(rows);
        *bytes = rest;
        Some(Copied { chunk, len })
    }

    #[inline(always)]
    pub fn rows(&self) -> impl Iterator<Item = Row> {
        (0..self.len).map(|place| self.chunk.get(place))
    }
}

/// The bytes that each column takes, from 0 to 8.
#[derive(Clone, Copy, Default, PartialEq)]
struct Widths([u8; COLUMNS]);

impl Widths {
    #[inline(always)]
    fn total(self) -> usize {
        (u64::from_le_bytes(self.0).wrapping_mul(EACH_BYTE) >> 56) as usize
    }

    /// Where each column starts, in a row that starts at `first`.
    #[inline(always)]
    fn offsets(self, first: usize) -> [usize; COLUMNS] {
        let offsets = (u64::from_le_bytes(self.0) << 8 | first as u64).wrapping_mul(EACH_BYTE);
        std::array::from_fn(|column| (offsets >> (8 * column)) as usize % 64)
    }

    #[inline(always)]
    fn mask(self, column: usize) -> u64 {
        MASKS[usize::from(self.0[column])]
    }

    #[inline(always)]
    fn fit(self, row: &Row) -> bool {
        (0..COLUMNS).fold(0, |excess, column| excess | row[column] & !self.mask(column)) == 0
    }

    fn widened_for(self, row: &Row) -> Widths {
        Widths(std::array::from_fn(|column| self.0[column].max(8 - row[column].leading_zeros() as u8 / 8)))
    }
}

struct Chunk {
    bytes: Box<[u8]>,
    widths: Widths,
}

impl Chunk {
    /// Accounts that have been archived get floors soon after any of them pays, so it leaves room for those. Otherwise every
    /// chunk would move to the allocator's next size in the first minutes of a rush, and a page of the old size would be of no
    /// use until its last chunk had moved. A node would hold its accounts twice.
    fn new(widths: Widths) -> Chunk {
        let row = widths.total() + if widths.0[FILE] > 0 && widths.0[FLOOR] == 0 { FLOOR_BYTES } else { 0 };
        Chunk { bytes: vec![0; WINDOW.max(CHUNK_ROWS * row + PADDING)].into(), widths }
    }

    /// Where a row's [`WINDOW`] starts, and where each of its numbers starts in that.
    #[inline(always)]
    fn locate(&self, place: usize) -> (usize, [usize; COLUMNS]) {
        let row = place.wrapping_mul(self.widths.total());
        let window = row.min(self.bytes.len() - WINDOW);
        (window, self.widths.offsets(row - window))
    }

    #[inline(always)]
    fn get(&self, place: usize) -> Row {
        let (start, offsets) = self.locate(place);
        let (window, mut row) = (&self.bytes[start..][..WINDOW], Row::default());
        for (column, number) in row.iter_mut().enumerate() {
            *number = word(window, offsets[column]) & self.widths.mask(column);
        }
        row
    }

    /// The row must fit. Each number is written whole and the next overwrites its zeros, so nothing here branches.
    #[inline(always)]
    fn set(&mut self, place: usize, row: &Row) {
        let (start, offsets) = self.locate(place);
        let (window, mut row) = (&mut self.bytes[start..][..WINDOW], *row);
        row[COLUMNS - 1] |= word(window, offsets[COLUMNS - 1]) & !self.widths.mask(COLUMNS - 1);
        (0..COLUMNS).for_each(|column| set_word(window, offsets[column], row[column]));
    }

    /// Like `set`, but it may overwrite the rows after this one.
    #[inline(always)]
    fn set_last(&mut self, place: usize, row: &Row) {
        let (start, offsets) = self.locate(place);
        let window = &mut self.bytes[start..][..WINDOW];
        (0..COLUMNS).for_each(|column| set_word(window, offsets[column], row[column]));
    }

    /// Returns whether the new row fits, and changes nothing if it does not. All words are read before any is written,
    /// since reading across the edge of a recent write stalls the processor. Each word puts back the old bytes of the
    /// columns after its own, which are written later.
    #[inline(always)]
    fn replace(&mut self, place: usize, old: &Row, new: &Row) -> bool {
        let ((start, offsets), mut flips, mut words) = (self.locate(place), Row::default(), Row::default());
        let window = &mut self.bytes[start..][..WINDOW];
        for column in 0..COLUMNS {
            flips[column] = old[column] ^ new[column];
            words[column] = word(window, offsets[column]) ^ flips[column];
        }
        if !self.widths.fit(&flips) {
            return false;
        }
        for column in 0..COLUMNS {
            if flips[column] != 0 {
                set_word(window, offsets[column], words[column]);
            }
        }
        true
    }

    /// Rewrites its first `rows` rows, with columns in which `row` fits too.
    #[cold]
    fn widen(&mut self, row: &Row, rows: usize) {
        *self = self.rewritten(self.widths.widened_for(row), 0..rows);
    }

    /// A chunk with only these rows, which must fit these widths.
    fn rewritten(&self, widths: Widths, rows: Range<usize>) -> Chunk {
        let mut chunk = Chunk::new(widths);
        rows.for_each(|place| chunk.set_last(place, &self.get(place)));
        chunk
    }

    /// The least widths that these rows fit.
    fn narrowest(&self, rows: Range<usize>) -> Widths {
        let mut bits = Row::default();
        for row in rows.map(|place| self.get(place)) {
            (0..COLUMNS).for_each(|column| bits[column] |= row[column]);
        }
        Widths::default().widened_for(&bits)
    }
}

#[inline(always)]
fn word(window: &[u8], offset: usize) -> u64 {
    u64::from_le_bytes(window[offset..offset + 8].try_into().expect("a word is not eight bytes"))
}

#[inline(always)]
fn set_word(window: &mut [u8], offset: usize, word: u64) {
    window[offset..offset + 8].copy_from_slice(&word.to_le_bytes());
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::mix;

    #[test]
    fn it_is_a_list_whatever_the_sizes_of_its_numbers() {
        let (mut chunks, mut model) = (Chunks::default(), Vec::new());
        for step in 0..6_000 {
            // Numbers grow as the test goes on, so that chunks which are full are widened too.
            let shortened = |number: u64| number.checked_shr(64 - (mix(number) % (1 + step / 90)).min(64) as u32);
            let row: Row = std::array::from_fn(|column| shortened(mix(step << 3 | column as u64)).unwrap_or(0));
            if step % 10 == 0 {
                chunks.push(&row);
                model.push(row);
            } else {
                let place = mix(step) as usize % model.len();
                chunks.set(place, &row);
                model[place] = row;
            }
            assert!((0..chunks.len()).map(|place| chunks.get(place)).eq(model.iter().copied()));
        }
        assert!(chunks.chunks.iter().any(|chunk| chunk.widths.0.contains(&8)));
    }

    #[test]
    fn a_large_number_widens_only_its_own_column_of_its_own_chunk() {
        let mut chunks = Chunks::default();
        (0..3 * CHUNK_ROWS).for_each(|_| chunks.push(&[0, 1, 0x100, 0, 0, 0, 0, 0]));
        chunks.set(CHUNK_ROWS, &[0, 1, 0x100, 0, 0, 0, 0, u64::MAX]);
        assert_eq!(Vec::from_iter(chunks.chunks.iter().map(|chunk| chunk.widths.total())), [3, 11, 3]);
    }
}
