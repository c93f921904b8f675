//! A queue of rows of numbers, each number in no more bytes than it needs.
//!
//! History is most of a busy node's memory, and every replica reads it twice more on its way out. Its numbers could
//! all be large, and few are, so this halves it. Rows are nearly always read in order; finding one takes a walk over
//! its page.

use std::{collections::VecDeque, ops::Range};

use super::prefetch::{fetch, fetch_all};

pub(super) type Row = [u64; WIDTH];
const WIDTH: usize = 14;

/// A packed row is a word, and then its numbers. The word's low byte is the length of it all, and each half byte above
/// that is the length of a number.
pub(super) const LONGEST_ROW: usize = 8 + 8 * WIDTH;
const PAGE_BYTES: usize = 2048;
/// By a number's length in bytes.
pub(super) const MASKS: [u64; 9] =
    [0, 0xff, 0xffff, 0xff_ffff, 0xffff_ffff, 0xff_ffff_ffff, 0xffff_ffff_ffff, u64::MAX >> 8, u64::MAX];

#[derive(Default)]
pub(super) struct Tape {
    pages: VecDeque<Page>,
    positions: Range<u64>,
    /// Where the first row starts in the first page, and where the last ends in the last.
    head: usize,
    tail: usize,
}

/// It takes rows for as long as the longest would fit.
struct Page {
    /// The position of the first row that it was given.
    first: u64,
    bytes: Box<[u8; PAGE_BYTES]>,
}

impl Page {
    /// None where the page is full.
    fn room(&self, offset: usize) -> Option<&[u8; LONGEST_ROW]> {
        self.bytes[offset..].first_chunk()
    }

    /// Each row says where the next is, so a walk alone would wait for one line of memory after another.
    fn prefetch(&self) {
        fetch_all(&*self.bytes);
    }

    fn after(&self, offset: usize) -> usize {
        offset + usize::from(self.bytes[offset])
    }
}

impl Tape {
    pub fn positions(&self) -> Range<u64> {
        self.positions.clone()
    }

    pub fn from(&self, position: u64) -> impl Iterator<Item = (u64, Row)> {
        let positions = position.max(self.positions.start)..self.positions.end;
        let (mut page, mut offset) = if positions.is_empty() { (0, 0) } else { self.find(positions.start) };
        positions.map(
            #[inline(always)]
            move |position| {
                if self.pages[page].room(offset).is_none() {
                    (page, offset) = (page + 1, 0);
                    self.pages[page].prefetch();
                }
                let row = unpack(self.pages[page].room(offset).expect("a page has no room for its first row"));
                offset = self.pages[page].after(offset);
                (position, row)
            },
        )
    }

    /// Appends these rows to `out` as they are packed. It must hold them all, and at least one.
    pub fn copy(&self, positions: Range<u64>, out: &mut Vec<u8>) {
        let ((first_page, mut start), mut position) = (self.find(positions.start), positions.start);
        for page in self.pages.range(first_page..) {
            page.prefetch();
            let mut end = start;
            while position < positions.end && page.room(end).is_some() {
                (position, end) = (position + 1, page.after(end));
            }
            out.extend_from_slice(&page.bytes[std::mem::take(&mut start)..end]);
            if position == positions.end {
                break;
            }
        }
    }

    #[inline(always)]
    pub fn prefetch_last_page(&self) {
        self.pages.back().map(fetch_all);
    }

    /// Prefetches the room where the next row is likely to go.
    #[inline(always)]
    pub fn prefetch_end(&self) {
        if let Some(page) = self.pages.back() {
            let room = page.bytes.as_ptr().wrapping_add(self.tail);
            fetch(room);
            fetch(room.wrapping_add(63));
        }
    }

    pub fn push(&mut self, row: &Row) {
        if self.pages.back().is_none_or(|page| page.room(self.tail).is_none()) {
            self.pages.push_back(Page { first: self.positions.end, bytes: Box::new([0; PAGE_BYTES]) });
            self.tail = 0;
        }
        let room = self.pages.back_mut().and_then(|page| page.bytes[self.tail..].first_chunk_mut());
        self.tail += pack(row, room.expect("the last page has no room for a row"));
        self.positions.end += 1;
    }

    /// Drops the rows before `position`. If that is beyond the last, the next row gets it.
    pub fn start_at(&mut self, position: u64) {
        if position >= self.positions.end {
            *self = Tape { positions: position..position, ..Tape::default() };
        } else if position > self.positions.start {
            let (page, offset) = self.find(position);
            self.pages.drain(..page);
            (self.positions.start, self.head) = (position, offset);
        }
    }

    /// Frees the last page, if there is one. The tape is of no more use.
    pub fn shed(&mut self) -> bool {
        self.pages.pop_back().is_some()
    }

    /// The page and the offset of a row that it holds.
    fn find(&self, position: u64) -> (usize, usize) {
        let number = self.pages.partition_point(|page| page.first <= position) - 1;
        let page = &self.pages[number];
        page.prefetch();
        let (first, offset) = if number == 0 { (self.positions.start, self.head) } else { (page.first, 0) };
        (number, (first..position).fold(offset, |offset, _| page.after(offset)))
    }
}

/// Gives its length. Each number is written whole, and the next overwrites its zeros, so nothing here branches.
pub(super) fn pack(row: &Row, room: &mut [u8; LONGEST_ROW]) -> usize {
    let (mut lengths, mut end) = (0, 8);
    for (place, number) in row.iter().enumerate() {
        let length = 8 - number.leading_zeros() as usize / 8;
        room[end..end + 8].copy_from_slice(&number.to_le_bytes());
        lengths |= (length as u64) << (8 + 4 * place);
        end += length;
    }
    room[..8].copy_from_slice(&(lengths | end as u64).to_le_bytes());
    end
}

/// Any bytes make some row. Inlined, it reads only as far as its caller looks.
#[inline(always)]
pub(super) fn unpack(room: &[u8; LONGEST_ROW]) -> Row {
    let word =
        |at: usize| u64::from_le_bytes(*room[at..].first_chunk().expect("a number in a row runs past its buffer"));
    let (lengths, mut end, mut row) = (word(0), 8, [0; WIDTH]);
    for (place, number) in row.iter_mut().enumerate() {
        let length = (lengths >> (8 + 4 * place) & 0xf).min(8) as usize;
        *number = word(end) & MASKS[length];
        end += length;
    }
    row
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::mix;

    #[test]
    fn it_is_a_queue_whatever_the_sizes_of_its_numbers() {
        let (mut tape, mut model) = (Tape::default(), VecDeque::new());
        for step in 0..20_000 {
            let (Range { start, end }, random) = (tape.positions(), mix(step));
            if random % 100 == 0 {
                let position = start + mix(random) % (end - start + 3);
                tape.start_at(position);
                model.retain(|&(at, _)| at >= position);
                assert_eq!(tape.positions(), position..end.max(position));
                assert!(tape.pages.len() <= 2 + model.len() / (PAGE_BYTES / LONGEST_ROW));
            } else {
                let shortened = |number: u64| number.checked_shr((mix(number) % (1 + step % 80)) as u32).unwrap_or(0);
                let row = std::array::from_fn(|place| shortened(mix(random ^ place as u64)));
                tape.push(&row);
                model.push_back((end, row));
            }
            let position = start + random % (end - start + 2);
            assert!(tape.from(position).eq(model.iter().copied().filter(|&(at, _)| at >= position)));
        }
    }
}
