//! Makes an idle shard store a mark whenever others write files, so that its old copies are outdated when theirs are.
//! Otherwise it would serve beside them, and neither set of folders would then have every payment.
//!
//! **Invariant:** only a file begins a *round*, and a leader stores one mark at most for each. So the archive of an idle
//! cluster changes only when a shard gets a new leader, which cannot tell whether the last round has been marked, or when two merge.

use std::time::Duration;

use ledger::Prefix;

use super::timeouts::MIN_ROUND_INTERVAL;
use crate::{cluster::gossip::Hints, env::Env};

#[derive(Default)]
pub(crate) struct Rounds {
    /// The latest round that this leader has heard of, and when the next may begin.
    latest: u64,
    next: Duration,
    /// Whether it has written a file since that round began.
    owes_round: bool,
    /// The latest round for which it has stored a mark, or is storing one.
    marked: u64,
    next_attempt: Duration,
    keys: Option<Prefix>,
}

impl Rounds {
    /// Takes in the rounds that others begin, and begins one if none has followed this leader's last file.
    pub fn review(&mut self, file_interval: Duration, hints: &mut Hints, now: Duration) {
        if self.owes_round && now >= self.next && hints.archive_round() == self.latest {
            hints.begin_archive_round();
            self.marked += u64::from(self.marked == self.latest);
        }
        if hints.archive_round() != self.latest {
            (self.latest, self.owes_round) = (hints.archive_round(), false);
            self.next = now + file_interval.max(MIN_ROUND_INTERVAL);
        }
    }

    /// A merged shard marks the last round again. That mark supersedes those of both halves, which its leaders then need not read.
    pub fn note_keys(&mut self, keys: Option<Prefix>) {
        if std::mem::replace(&mut self.keys, keys).is_some_and(|half| half.parent() == keys) {
            self.marked = 0;
        }
    }

    pub fn is_mark_due(&self, env: &Env) -> bool {
        self.marked != self.latest && env.now >= self.next_attempt
    }

    /// A mark has been committed, and is on its way to the archive.
    pub fn note_mark(&mut self, has_file: bool) {
        self.marked = self.latest;
        self.owes_round |= has_file;
    }

    pub fn note_failure(&mut self, env: &Env) {
        (self.marked, self.next_attempt) = (0, env.now + MIN_ROUND_INTERVAL);
    }
}
