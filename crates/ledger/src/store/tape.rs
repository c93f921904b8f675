//! A queue of rows of numbers, each number in no more bytes than it needs.
//!
//! History is most of a busy node's memory, and every replica reads it twice more on its way out. Its numbers could
//! all be large, and few are, so this halves it. Rows are nearly always read in order; finding one takes a walk over
//! its page, unless it is the first or is bookmarked.
//!
//! Each row is followed by a *hint*: a small number of the owner's, which is no part of the row and is not copied.

use std::{collections::VecDeque, ops::Range};

use super::cache::{fetch, fetch_all};

pub(super) type Row = [u64; WIDTH];
const WIDTH: usize = 14;

/// A packed row is a word, and then its numbers. The word's low byte is the length of it all, and each half byte above
/// that is the length of a number.
pub(super) const LONGEST_ROW: usize = 8 + 8 * WIDTH;
/// A hint keeps only this many bytes. It is read and written as four.
const HINT_BYTES: usize = 3;
const ROOM: usize = LONGEST_ROW + 4;
const PAGE_BYTES: usize = 2048;
/// The list of pages has this many in a cache line.
const NEAR_PAGES: usize = 4;
/// By a number's length in bytes. Any byte is an index, so that none needs checking.
pub(super) static MASKS: [u64; 256] = {
    let (mut masks, mut length) = ([u64::MAX; 256], 0);
    while length < 8 {
        masks[length] = (1 << (8 * length)) - 1;
        length += 1;
    }
    masks
};
/// What prefetching takes a row's length to be, in bytes. With UUIDs for ids, a row is a little shorter.
const USUAL_ROW: usize = 80;

#[derive(Default)]
#[repr(C)]
pub(super) struct Tape {
    positions: Range<u64>,
    /// Where the last row ends in the last page.
    tail: usize,
    /// Apart from the others, so that adding a row reads nothing but the fields up to here.
    last: Option<Page>,
    pub earlier: VecDeque<Page>,
    /// Where the first row starts in the first page.
    head: usize,
    /// A position, and where the row before it ends in its page.
    bookmark: (u64, usize),
}

/// It takes rows for as long as the longest would fit.
pub(super) struct Page {
    /// The position of the first row that it was given.
    first: u64,
    bytes: Box<[u8; PAGE_BYTES]>,
}

impl Page {
    /// None where the page is full.
    #[inline(always)]
    fn room(&self, offset: usize) -> Option<&[u8; ROOM]> {
        self.bytes.get(offset..)?.first_chunk()
    }

    /// Each row says where the next is, so a walk alone would wait for one line of memory after another.
    #[inline(always)]
    fn prefetch(&self, offset: usize, rows: u64) {
        let bytes = &self.bytes[offset..];
        fetch_all(&bytes[..bytes.len().min((rows as usize).saturating_mul(USUAL_ROW))]);
    }

    fn after(&self, offset: usize) -> usize {
        offset + usize::from(self.bytes[offset]) + HINT_BYTES
    }
}

impl Tape {
    pub fn positions(&self) -> Range<u64> {
        self.positions.clone()
    }

    /// Those of these rows that it holds.
    #[inline(always)]
    pub fn rows(&self, positions: Range<u64>) -> Rows<'_> {
        let positions = self.held(positions);
        let (number, offset) = if positions.is_empty() { (0, 0) } else { self.find(positions.start) };
        Rows { tape: self, positions, number, page: self.page(number), offset }
    }

    /// The position of the first row that fails the test, which all later rows must fail too. It is quickest near the end.
    #[inline(always)]
    pub fn partition_point(&self, test: impl Fn(Row) -> bool) -> u64 {
        self.last.iter().for_each(|last| fetch_all(&last.bytes[..self.tail]));
        let passes = |page: &Page| page.room(0).is_some_and(|room| test(unpack(room)));
        let page = match &self.last {
            Some(last) if passes(last) => Some(last),
            _ => self.earlier.get(self.earlier.partition_point(passes).wrapping_sub(1)),
        };
        let mut rows = self.rows(page.map_or(0, |page| page.first)..u64::MAX);
        rows.find(|&(_, row, _)| !test(row)).map_or(self.positions.end, |(position, ..)| position)
    }

    /// Appends these rows to `out` as they are packed. It must hold them all, and at least one.
    pub fn copy(&self, positions: Range<u64>, out: &mut Vec<u8>) {
        let ((mut number, mut start), mut position) = (self.find(positions.start), positions.start);
        self.page(number).inspect(|page| page.prefetch(start, positions.end - position));
        while let Some(page) = self.page(number).filter(|_| position < positions.end) {
            number += 1;
            self.page(number).inspect(|next| next.prefetch(0, positions.end.saturating_sub(next.first)));
            let mut offset = std::mem::take(&mut start);
            while let Some(room) = page.room(offset).filter(|_| position < positions.end) {
                // To copy a fixed length takes a few instructions, and any other takes a call.
                let end = out.len() + usize::from(room[0]);
                out.extend_from_slice(room);
                out.truncate(end);
                (position, offset) = (position + 1, page.after(offset));
            }
        }
    }

    /// Prefetches what says where its oldest and newest rows are.
    #[inline(always)]
    pub fn prefetch_pages(&self) {
        let len = self.earlier.len();
        [0, NEAR_PAGES - 1, len.wrapping_sub(NEAR_PAGES), len.wrapping_sub(1)]
            .iter()
            .filter_map(|&it| self.earlier.get(it))
            .for_each(|page| fetch(page));
    }

    /// Prefetches these rows, as far as their first two pages go.
    pub fn prefetch(&self, positions: Range<u64>) {
        let Range { start, end } = self.held(positions);
        if start < end {
            let (number, page, (known, offset)) = self.nearest(start);
            page.prefetch(offset, end - known);
            self.page(number + 1).inspect(|next| next.prefetch(0, end.saturating_sub(next.first)));
        }
    }

    /// Prefetches the room where the next row is likely to go.
    #[inline(always)]
    pub fn prefetch_end(&self) {
        if let Some(page) = &self.last {
            let room = page.bytes.as_ptr().wrapping_add(self.tail);
            [0, USUAL_ROW / 2, USUAL_ROW].into_iter().for_each(|offset| fetch(room.wrapping_add(offset)));
        }
    }

    #[inline(always)]
    pub fn push(&mut self, row: &Row, hint: u32) {
        if self.last.as_ref().is_none_or(|page| page.room(self.tail).is_none()) {
            self.add_page();
        }
        let room = self.last.as_mut().and_then(|page| page.bytes.get_mut(self.tail..)?.first_chunk_mut());
        let room: &mut [u8; ROOM] = room.expect("the last page has no room for a row");
        let length = pack(row, room);
        room[length..length + 4].copy_from_slice(&hint.to_le_bytes());
        self.tail += length + HINT_BYTES;
        self.positions.end += 1;
    }

    #[cold]
    fn add_page(&mut self) {
        self.earlier.extend(self.last.replace(Page { first: self.positions.end, bytes: Box::new([0; PAGE_BYTES]) }));
        self.tail = 0;
    }

    /// Makes this position quick to find, in place of the one before.
    pub fn bookmark(&mut self, position: u64) {
        if position == self.positions.end {
            self.bookmark = (position, self.tail);
        } else if position != self.bookmark.0 && self.positions.contains(&position) {
            self.bookmark = (position, self.find(position).1);
        }
    }

    /// Drops the rows before `position`. If that is beyond the last, the next row gets it.
    pub fn start_at(&mut self, position: u64) {
        if position >= self.positions.end {
            *self = Tape { positions: position..position, ..Tape::default() };
        } else if position > self.positions.start {
            let (page, offset) = self.find(position);
            self.earlier.drain(..page);
            (self.positions.start, self.head) = (position, offset);
        }
    }

    /// Frees a page, if it has more than one. The tape is of no more use.
    pub fn shed(&mut self) -> bool {
        self.earlier.pop_back().is_some()
    }

    fn held(&self, positions: Range<u64>) -> Range<u64> {
        positions.start.max(self.positions.start)..positions.end.min(self.positions.end)
    }

    #[inline(always)]
    fn page(&self, number: usize) -> Option<&Page> {
        if number == self.earlier.len() { self.last.as_ref() } else { self.earlier.get(number) }
    }

    /// The number of the page of a row that it holds, and the row's offset there.
    fn find(&self, position: u64) -> (usize, usize) {
        let (number, page, (known, offset)) = self.nearest(position);
        page.prefetch(offset, position - known);
        (number, (known..position).fold(offset, |offset, _| page.after(offset)))
    }

    /// Archiving seeks rows near the end, and forgetting near the start. A binary search would wait for memory on its way to either.
    #[inline(always)]
    fn earlier_page_of(&self, position: u64) -> usize {
        let is_reached = |page: &Page| page.first <= position;
        let from_end = self.earlier.iter().rev().take(NEAR_PAGES).position(is_reached);
        let reached = from_end.map(|later| self.earlier.len() - later);
        let reached = reached.or_else(|| self.earlier.iter().take(NEAR_PAGES).position(|page| !is_reached(page)));
        reached.unwrap_or_else(|| self.earlier.partition_point(is_reached)) - 1
    }

    /// The page of a row that it holds, with its number, and the position and offset from which to walk to that row.
    #[inline(always)]
    fn nearest(&self, position: u64) -> (usize, &Page, (u64, usize)) {
        let number = match &self.last {
            Some(last) if last.first <= position => self.earlier.len(),
            _ if position == self.positions.start => 0,
            _ => self.earlier_page_of(position),
        };
        let page = self.page(number).expect("a tape holds a row but no page");
        let first = if number == 0 { (self.positions.start, self.head) } else { (page.first, 0) };
        let is_bookmarked = first.0 < self.bookmark.0 && self.bookmark.0 <= position;
        (number, page, if is_bookmarked { self.bookmark } else { first })
    }
}

/// Some rows of a tape, each with its position and its hint.
pub(super) struct Rows<'a> {
    tape: &'a Tape,
    positions: Range<u64>,
    /// The page where the row before the next ends, with its number and that offset.
    page: Option<&'a Page>,
    number: usize,
    offset: usize,
}

impl Rows<'_> {
    #[inline(never)]
    fn turn_page(&mut self) {
        (self.number, self.offset) = (self.number + 1, 0);
        self.page = self.tape.page(self.number);
        self.page.inspect(|page| page.prefetch(0, self.positions.end - page.first));
    }
}

impl Iterator for Rows<'_> {
    type Item = (u64, Row, u32);

    #[inline(always)]
    fn next(&mut self) -> Option<(u64, Row, u32)> {
        let position = self.positions.next()?;
        if self.page?.room(self.offset).is_none() {
            self.turn_page();
        }
        let room = self.page.and_then(|page| page.room(self.offset)).expect("a tape has no page for a row");
        let length = usize::from(room[0]).min(LONGEST_ROW);
        let hint = u32::from_le_bytes(std::array::from_fn(|byte| room[length + byte])) & MASKS[HINT_BYTES] as u32;
        self.offset += length + HINT_BYTES;
        Some((position, unpack(room), hint))
    }
}

/// Gives its length. Each number is written whole, and the next overwrites its zeros, so nothing here branches.
#[inline(always)]
pub(super) fn pack<const N: usize>(row: &Row, room: &mut [u8; N]) -> usize {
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
pub(super) fn unpack<const N: usize>(room: &[u8; N]) -> Row {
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
                model.retain(|&(at, _, _)| at >= position);
                assert_eq!(tape.positions(), position..end.max(position));
                assert!(tape.earlier.len() <= 1 + model.len() / (PAGE_BYTES / ROOM));
            } else {
                let shortened = |number: u64| number.checked_shr((mix(number) % (1 + step % 80)) as u32).unwrap_or(0);
                let row = std::array::from_fn(|place| shortened(mix(random ^ place as u64)));
                tape.push(&row, u32::MAX - step as u32);
                model.push_back((end, row, 0xff_ffff - step as u32));
            }
            let position = start + random % (end - start + 2);
            if step % 7 == 0 {
                tape.bookmark(start + mix(!random) % (end - start + 3));
            }
            assert!(tape.rows(position..u64::MAX).eq(model.iter().copied().filter(|&(at, _, _)| at >= position)));
        }
    }
}
