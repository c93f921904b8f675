//! Finds a payer's id in its bucket's history, or proves that it is not there.
//!
//! **Invariant:** an [`Absence`] is true when it is made, and so for ever: a bucket's history only grows at its end, and
//! keeps its positions when it moves to another shard. So it does not matter which replica made one, or how long ago.
//!
//! That is how an id of any age is applied exactly once. The bucket remembers every record from its `forgotten`
//! position on. If an absence reaches that position, and the id is not remembered, the id has never been used. If the
//! bucket has forgotten more meanwhile, a second look-up covers only those records. No clock takes part.
//!
//! A refund's mark is looked up in just the same way, by the id of the payment that it names. A payment may have many marks of
//! partial refunds, so their look-up goes on through every file, and gives the newest.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::{Excerpt, Link, Row};
use crate::{FileId, Key, Mark, Record, TransferId, store::Store};

/// The most links that a look-up follows at once.
const MAX_ROUND_LINKS: usize = 64;
/// Once it has read a fork it follows so many, which take no longer to read than one.
const FORK_ROUND_LINKS: usize = 8;

/// Proof that one payer's id has no outcome before some position in the history of the payer's bucket. It is good for
/// that payer and id only, or for one mark. The default proves nothing, and only a look-up makes any other.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Absence {
    before: u64,
}

impl Absence {
    pub(crate) const NONE: Absence = Absence { before: 0 };

    /// Whether it covers every record that the bucket at this key has forgotten.
    pub(crate) fn is_current(self, store: &Store, key: Key) -> bool {
        self.before >= store.header(key).forgotten
    }

    /// For an id that is not remembered now, and is not among the records that have been forgotten.
    pub(super) fn as_of(store: &Store, key: Key) -> Absence {
        Absence { before: store.bucket(key).map_or(0, |bucket| bucket.history.positions().end) }
    }
}

/// A walk down a bucket's catalogue to each file that may hold an id.
#[derive(Debug)]
pub(super) struct LookUp {
    pub id: TransferId,
    /// What it has proved if no further file has the id.
    pub proof: Mark,
    /// The positions that neither memory nor an earlier look-up has ruled out.
    unknown: Range<u64>,
    /// The links that it has yet to follow, the oldest last.
    pending: Vec<Link>,
    /// How many of those it follows at once. Most ids are used soon after their date, so it starts with the oldest link
    /// alone. If that file does not have the id, it is late or unused, and every other file is as likely to be needed.
    width: usize,
    /// Whether it has met a file that a salvage has given up. Its proof then says nothing of that file.
    pub has_gap: bool,
}

/// A file did not have what its link promised.
pub(super) struct BrokenLink;

impl LookUp {
    /// For an id that the bucket at this key does not remember.
    pub fn new(store: &Store, key: Key, id: TransferId, known: Mark) -> LookUp {
        let unknown = known.absence().before..store.header(key).forgotten;
        let proof = known.as_of(Absence::as_of(store, key));
        let mut look_up = LookUp { id, proof, unknown, pending: Vec::new(), width: 1, has_gap: false };
        look_up.descend(store.catalogue(key));
        look_up
    }

    /// For a mark, which is no likelier in the oldest file than in any other.
    pub fn widened(self) -> LookUp {
        LookUp { width: MAX_ROUND_LINKS, ..self }
    }

    /// Takes the links of a catalogue or a fork. This is the only place that decides which files are read: a filter
    /// added here may pass any link, but must never drop one that leads to the id.
    fn descend(&mut self, links: &[Link]) {
        let first = links.iter().rposition(|link| link.start <= self.unknown.start).unwrap_or(0);
        let may_hold = |link: &&Link| link.start < self.unknown.end && link.may_hold(self.id.date());
        self.pending.extend(links[first..].iter().rev().filter(may_hold));
    }

    /// The links to follow next, the oldest first. With none, the id is absent.
    pub fn round(&self) -> impl ExactSizeIterator<Item = &Link> {
        self.pending.iter().rev().take(self.width)
    }

    /// Gives up the links to a file that cannot be read. Its proof is then worth nothing.
    pub fn pass_over(&mut self, file: FileId) {
        self.pending.retain(|link| link.file != file);
    }

    /// Takes what each link of the round led to, and gives the id's outcome if it is there.
    pub fn absorb(&mut self, excerpts: Vec<Excerpt>) -> Result<Option<Record>, BrokenLink> {
        let round = self.pending.split_off(self.pending.len().saturating_sub(self.width));
        if excerpts.len() != round.len() {
            return Err(BrokenLink);
        }
        // The newest first, so that the oldest links end up last in `pending` again.
        for (link, excerpt) in round.into_iter().zip(excerpts.into_iter().rev()) {
            match (link.level, excerpt) {
                (0, Excerpt::Rows(rows)) => {
                    self.width = MAX_ROUND_LINKS;
                    for Row { record, .. } in rows {
                        if record.outcome().is_some() || !record.terms().rules().partial {
                            return Ok(Some(record));
                        }
                        self.proof = self.proof.max(Mark::of(&record, self.proof.absence()));
                    }
                }
                (1.., Excerpt::Fork(fork)) if !fork.is_empty() => {
                    self.width = self.width.max(FORK_ROUND_LINKS);
                    self.descend(&fork)
                }
                (1.., Excerpt::Inactive) => {}
                (_, Excerpt::GivenUp) => self.has_gap = true,
                _ => return Err(BrokenLink),
            }
        }
        Ok(None)
    }
}
