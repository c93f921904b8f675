//! Finds an account's newest archived entry of a period, without walking its chain past all the later ones.
//!
//! It goes down the bucket's catalogue, newest links first. A link's times rule out the files of other periods, and a
//! higher fork's list of active accounts rules out those in which this account did nothing. Only three paths pass both tests:
//! one to each end of the period, and one to the entry. So the reads grow with the catalogue's depth, not with its size.
//!
//! **Invariant:** it passes over a link only if no wanted entry is under it, or if it has found a newer one. It does not
//! assume that times rise. A clock that jumps makes the links around the jump cover more time, which adds one path.

use super::{Excerpt, Link, look_up::BrokenLink};
use crate::{FileId, Period, Timestamp};

/// How many links it follows at once: as many as a fork has.
const ROUND_LINKS: usize = 8;

/// Where the entry is that all the wanted ones come before.
#[derive(Clone, Copy, Debug)]
pub(super) enum Start {
    /// At this position of the bucket's history.
    Position(u64),
    /// In this file, with this time. A row does not store its position, so the seek first finds the file's link.
    Row(FileId, Timestamp),
}

#[derive(Debug)]
pub(super) struct Seek {
    pub period: Period,
    start: Start,
    /// The links that it has yet to follow, the newest last. All are newer than `found`.
    pending: Vec<Link>,
    /// The newest wanted entry so far: its file and its sequence number.
    pub found: Option<(FileId, u64)>,
}

impl Seek {
    pub fn new(catalogue: &[Link], period: Period, start: Start) -> Seek {
        let mut seek = Seek { period, start, pending: Vec::new(), found: None };
        seek.descend(catalogue);
        seek.locate(catalogue);
        seek
    }

    fn descend(&mut self, links: &[Link]) {
        let may_hold = |link: &&Link| match (self.start, link.entry_times()) {
            (_, None) => false,
            (Start::Position(before), Some(times)) => link.start < before && self.period.overlaps(times),
            (Start::Row(file, time), Some((earliest, latest))) => {
                (earliest..=latest).contains(&time) && (link.level > 0 || link.file == file)
            }
        };
        self.pending.extend(links.iter().filter(may_hold));
    }

    /// Once the link to the starting row's file is found, begins again from the top, for the wanted entries. A file has
    /// an account's rows without a gap, so each of those is in that file or comes before that link.
    fn locate(&mut self, catalogue: &[Link]) {
        let Start::Row(file, _) = self.start else { return };
        let before = match self.pending.iter().find(|link| link.level == 0) {
            Some(link) => link.start,
            // The row is a repeat, and the catalogue leads to it in another file. Ruling out no position costs only reads.
            None if self.pending.is_empty() => u64::MAX,
            None => return,
        };
        *self = Seek::new(catalogue, self.period, Start::Position(before));
        self.pending.push(Link { file, level: 0, start: before, dates: None, times: None });
    }

    /// The links to follow next, the oldest first. With none, `found` is the answer.
    pub fn round(&self) -> &[Link] {
        &self.pending[self.pending.len().saturating_sub(ROUND_LINKS)..]
    }

    /// Takes what each link of the round led to.
    pub fn absorb(&mut self, catalogue: &[Link], excerpts: Vec<Excerpt>) -> Result<(), BrokenLink> {
        let round = self.pending.split_off(self.pending.len() - self.round().len());
        if excerpts.len() != round.len() {
            return Err(BrokenLink);
        }
        for (link, excerpt) in round.into_iter().zip(excerpts) {
            match (link.level, excerpt) {
                (0, Excerpt::Rows(rows)) => {
                    let Some(newest) = rows.last() else { continue };
                    self.found = Some((link.file, newest.record.sequence().ok_or(BrokenLink)?));
                    self.pending.clear();
                }
                (1.., Excerpt::Fork(fork)) if !fork.is_empty() => self.descend(&fork),
                (1.., Excerpt::Inactive) => {}
                _ => return Err(BrokenLink),
            }
        }
        self.locate(catalogue);
        Ok(())
    }
}
