//! Statements and look-ups. A search starts in the shard, and goes on through the archive's links, newest first.
//!
//! Once it has left the shard it reads only files, which never change, so no later handoff can disturb it.

use std::{cmp::Reverse, fmt, str::FromStr};

use serde::{Deserialize, Serialize};

use super::{FileId, Link, Record, Row};
use crate::{AccountId, Invalid, Prefix, Refusal, Shard, TransferId};

/// Files that a page may read without finding an entry: ones with only rejections, or with what the shard has too.
const SPARE_READS: u32 = 16;
/// Files that a page may read in all. A page that runs out of reads is short, and its bookmark goes on from there.
const MAX_READS: u32 = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Question {
    /// An account's entries, newest first.
    Statement { account: AccountId, limit: u16, from: Option<Bookmark> },
    /// What became of this payer's transfer.
    Outcome { payer: AccountId, id: TransferId },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Finding {
    /// None if there is no such account.
    Statement(Option<Page>),
    /// The debit or the rejection, if there has been one.
    Outcome(Option<Box<Record>>),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Page {
    /// Their sequence numbers fall by one. There may be fewer than were asked for, even when more follow.
    pub entries: Vec<Record>,
    pub next: Option<Bookmark>,
}

/// Where a statement goes on. It names no shard, and is good for ever.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Bookmark {
    sequence: u64,
    place: Place,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
enum Place {
    /// The low bits of the entry's position in its bucket, unless it has been forgotten since.
    Bucket(u32),
    /// The entry is in this file, or further back.
    Archive(FileId),
}

pub enum Progress {
    Found(Finding),
    Unfinished(Search),
}

/// A search that needs the archive.
#[derive(Debug)]
pub struct Search {
    question: Question,
    file: FileId,
    goal: Goal,
}

#[derive(Debug)]
enum Goal {
    /// The entry with this sequence number is wanted next, and `wanted` in all.
    Entries { account: AccountId, found: Vec<Record>, sequence: u64, wanted: usize, reads_left: u32 },
    /// `strangers` is where to go on once the payer's own links end.
    Own { payer: AccountId, id: TransferId, bucket: Prefix, strangers: Option<Link> },
    /// Among the rejections of payers that did not exist.
    Strangers { payer: AccountId, id: TransferId, bucket: Prefix },
}

const BROKEN: Invalid = Invalid("the cursor is not one that this account's statement gave, or the archive is damaged");

impl Question {
    /// The most entries on a page.
    pub const MAX_LIMIT: u16 = 1000;

    pub fn account(&self) -> AccountId {
        match *self {
            Question::Statement { account, .. } | Question::Outcome { payer: account, .. } => account,
        }
    }
}

impl Shard {
    /// Answers as of now, as far as the shard alone can.
    pub fn search(&self, question: Question) -> Result<Result<Progress, Invalid>, Refusal> {
        if !self.serves(question.account().key()) {
            return Err(Refusal::NotOwner);
        }
        Ok(match question {
            Question::Statement { account, limit, from } => self.statement(account, limit, from),
            Question::Outcome { payer, id } => Ok(self.outcome(payer, id)),
        })
    }

    fn statement(&self, id: AccountId, limit: u16, from: Option<Bookmark>) -> Result<Progress, Invalid> {
        let (Some(account), Some(bucket)) = (self.store.account(id), self.store.bucket(id.key())) else {
            return Ok(Progress::Found(Finding::Statement(None)));
        };
        let first = from.unwrap_or(Bookmark { sequence: account.sequence.get(), place: Place::Bucket(account.latest) });
        if first.sequence > account.sequence.get() {
            return Err(BROKEN);
        }
        let (wanted, mut found, mut next) = (limit.clamp(1, Question::MAX_LIMIT).into(), Vec::new(), first);
        while let (Place::Bucket(position), 1..) = (next.place, next.sequence) {
            let stored = bucket.history.near(position).filter(|stored| stored.account() == id);
            match stored.filter(|stored| sequence_of(&stored.record()) == Some(next.sequence)) {
                Some(_) if found.len() == wanted => break,
                Some(stored) => {
                    found.push(stored.record());
                    next = Bookmark { sequence: next.sequence - 1, place: Place::Bucket(stored.previous) };
                }
                None => next.place = Place::Archive(account.file.ok_or(BROKEN)?),
            }
        }
        Ok(match next.place {
            Place::Archive(file) if next.sequence > 0 && found.len() < wanted => {
                let reads_left = MAX_READS.min((wanted - found.len()) as u32 + SPARE_READS);
                let goal = Goal::Entries { account: id, found, sequence: next.sequence, wanted, reads_left };
                let question = Question::Statement { account: id, limit, from: Some(first) };
                Progress::Unfinished(Search { question, file, goal })
            }
            _ => page(found, next),
        })
    }

    fn outcome(&self, payer: AccountId, id: TransferId) -> Progress {
        let (key, account) = (payer.key(), self.store.account(payer));
        let (header, remembered) = (self.store.header(key), self.store.outcome(payer, id));
        if remembered.is_some() || id.date() > self.store.floor(key, account) {
            return Progress::Found(Finding::Outcome(remembered.map(Box::new)));
        }
        let goal = Goal::Own { payer, id, bucket: self.store.prefix_of(key), strangers: header.strangers };
        follow(Question::Outcome { payer, id }, account.and_then(|account| account.link(&header)), goal)
    }
}

impl Search {
    /// The question, put so that its answer can never change.
    pub fn question(&self) -> Question {
        self.question
    }

    /// The rows that it needs next: those of this file, under this prefix.
    pub fn wants(&self) -> (FileId, Prefix) {
        match self.goal {
            Goal::Strangers { bucket, .. } => (self.file, bucket),
            Goal::Entries { .. } | Goal::Own { .. } => (self.file, Prefix::of(self.question.account().key(), 64)),
        }
    }

    /// Fails if the rows are not what the link promised. It never takes their absence for an answer.
    pub fn absorb(self, mut rows: Vec<Row>) -> Result<Progress, Invalid> {
        let Search { question, file, goal } = self;
        rows.retain(|row| match goal {
            Goal::Strangers { .. } => row.record.is_strangers(),
            _ => !row.record.is_strangers() && row.record.account() == question.account(),
        });
        let previous = rows.first().ok_or(BROKEN)?.previous;
        let mut records = rows.into_iter().map(|row| row.record);
        match goal {
            Goal::Own { payer, id, .. } | Goal::Strangers { payer, id, .. } => {
                let is_it = |it: &Record| it.outcome().is_some() && (it.transfer.from, it.transfer.id) == (payer, id);
                Ok(match records.find(is_it) {
                    Some(record) => Progress::Found(Finding::Outcome(Some(Box::new(record)))),
                    None => follow(question, previous, goal),
                })
            }
            Goal::Entries { account, mut found, mut sequence, wanted, reads_left } => {
                let mut older: Vec<_> = records.filter(|it| sequence_of(it).is_some_and(|n| n <= sequence)).collect();
                older.sort_unstable_by_key(|record| Reverse(sequence_of(record)));
                let is_used_up = older.len() <= wanted - found.len();
                for record in older.into_iter().take(wanted - found.len()) {
                    if sequence_of(&record) != Some(sequence) || sequence == 0 {
                        return Err(BROKEN);
                    }
                    found.push(record);
                    sequence -= 1;
                }
                let file = if is_used_up && sequence > 0 { previous.ok_or(BROKEN)?.file } else { file };
                if sequence == 0 || found.len() == wanted || reads_left == 1 {
                    return Ok(page(found, Bookmark { sequence, place: Place::Archive(file) }));
                }
                let goal = Goal::Entries { account, found, sequence, wanted, reads_left: reads_left - 1 };
                Ok(Progress::Unfinished(Search { question, file, goal }))
            }
        }
    }
}

/// Takes a look-up along `link`, if the id could be there.
fn follow(question: Question, link: Option<Link>, goal: Goal) -> Progress {
    match (link, &goal) {
        (Some(Link { file, newest }), Goal::Own { id, .. } | Goal::Strangers { id, .. }) if id.date() <= newest => {
            Progress::Unfinished(Search { question, file, goal })
        }
        (_, &Goal::Own { payer, id, bucket, strangers }) => {
            follow(question, strangers, Goal::Strangers { payer, id, bucket })
        }
        _ => Progress::Found(Finding::Outcome(None)),
    }
}

fn page(entries: Vec<Record>, next: Bookmark) -> Progress {
    Progress::Found(Finding::Statement(Some(Page { entries, next: (next.sequence > 0).then_some(next) })))
}

fn sequence_of(record: &Record) -> Option<u64> {
    record.entry().map(|entry| entry.sequence)
}

impl Bookmark {
    /// That of the next entry.
    pub fn sequence(self) -> u64 {
        self.sequence
    }
}

impl fmt::Display for Bookmark {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.place {
            Place::Bucket(position) => write!(f, "{}p{position:x}", self.sequence),
            Place::Archive(file) => write!(f, "{}r{file}", self.sequence),
        }
    }
}

impl FromStr for Bookmark {
    type Err = Invalid;

    fn from_str(text: &str) -> Result<Self, Invalid> {
        let read = || {
            let (sequence, place) = text.split_once(['p', 'r'])?;
            let place = u64::from_str_radix(place, 16).ok()?;
            let place = match text.contains('p') {
                true => Place::Bucket(place.try_into().ok()?),
                false => Place::Archive(FileId(place.try_into().ok()?)),
            };
            Some(Bookmark { sequence: sequence.parse().ok()?, place })
        };
        read().ok_or(Invalid("a cursor is the `next` of an earlier page, unchanged"))
    }
}
