//! The keys that a rewind has not yet taken back.
//!
//! After a salvage each range may go on from another time, and a cursor has no room for a thousand. But the restored ledger keeps those
//! times, so a reader asks for a few at a time, and reads them up to one window before it asks for more.
//!
//! **Invariant:** an unplaced key stays where the old ledger left it, and is given no event.

use std::collections::VecDeque;

use types::{FeedQuery, FeedTime, Key, Stretch, Want};

use super::cursor::{FeedCursor, Rewinding};

/// In key order, each with what its keys are taken back from.
pub(super) struct Unplaced(VecDeque<(Stretch, Rewinding)>);

impl Unplaced {
    /// The cursor's stretches that have their places, and the others.
    pub fn split(cursor: &FeedCursor) -> (Vec<Stretch>, Unplaced) {
        let (mut placed, mut unplaced) = (Vec::new(), VecDeque::new());
        for mut rest in cursor.stretches.iter().copied().map(Some) {
            while let Some(stretch) = rest {
                let begun = cursor.rewinding.partition_point(|it| it.first <= stretch.keys.first);
                let part;
                (part, rest) =
                    stretch.split_after(Key(cursor.rewinding.get(begun).map_or(u64::MAX, |it| it.first.0 - 1)));
                match cursor.rewinding[..begun].last() {
                    Some(&rewinding) => unplaced.push_back((part, rewinding)),
                    None => placed.push(part),
                }
            }
        }
        (placed, Unplaced(unplaced))
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn stretches(&self) -> impl Iterator<Item = Stretch> {
        self.0.iter().map(|&(stretch, _)| stretch)
    }

    /// What a cursor keeps of them, beside their stretches.
    pub fn rewinding(&self) -> Vec<Rewinding> {
        let mut all = Vec::from_iter(self.0.iter().map(|&(stretch, it)| Rewinding { first: stretch.keys.first, ..it }));
        all.dedup_by_key(|it| it.ancestor);
        all
    }

    /// Asks about the first keys.
    pub fn query(&self) -> Option<FeedQuery> {
        self.0.front().map(|&(stretch, it)| FeedQuery { cluster: it.ancestor, stretch, want: Want::Inherited })
    }

    /// Takes out the keys that the answer is about. They go back to their cut, but a chain from `now` passes over what the old
    /// ledger had made before its start.
    pub fn place(&mut self, last: Key, cut: FeedTime, inherited: FeedTime) -> Stretch {
        let (stretch, rewinding) = self.0.pop_front().expect("no key is unplaced");
        let (placed, rest) = stretch.split_after(last);
        rest.into_iter().for_each(|rest| self.0.push_front((rest, rewinding)));
        at(placed.keys, placed.since.min(cut).max(rewinding.start.min(inherited)))
    }
}

/// Keys that have been read up to this time. Two clusters may have put the last records of era 0 in different files, so that is read again.
pub(super) fn at(keys: types::KeyRange, time: FeedTime) -> Stretch {
    let time = if time.era() == 0 { FeedTime::START } else { time };
    Stretch { keys, since: time, until: time, head: None }
}
