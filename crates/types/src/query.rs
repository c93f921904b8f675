//! Questions about an account's history, and their answers.

use std::{fmt, num::NonZeroU64, str::FromStr};

use serde::{Deserialize, Serialize};

use crate::{AccountId, Day, Invalid, Period, Record, TransferId, mix};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Query {
    /// An account's entries whose time is in the period, newest first.
    Statement { account: AccountId, period: Period, limit: u16, from: Option<Bookmark> },
    /// What became of this payer's transfer.
    Outcome { payer: AccountId, id: TransferId },
    /// The mark that `refunder` has if it has refunded this payer's payment. Only a shard's own leader asks this.
    RefundMark { refunder: AccountId, payer: AccountId, id: TransferId },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum QueryResult {
    /// None if there is no such account.
    Statement(Option<Page>),
    /// The debit, the rejection, the opening of a hold or the refund's mark, if there has been one.
    Outcome(Option<Box<Record>>),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Page {
    /// By falling sequence number. A page of over 63 may be short even when more follow, but never empty.
    /// If the period leaves entries out, any page may be short or empty.
    pub entries: Vec<Record>,
    pub next: Option<Bookmark>,
}

/// Where a statement goes on. It names no shard, and is good for ever.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Bookmark {
    /// That of the next entry.
    pub sequence: u64,
    pub place: Place,
}

/// Where the shard or the archive keeps an entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Place {
    /// This position in the bucket's history has the entry, or the one after it.
    Bucket(u64),
    /// So has this file.
    Archive(FileId),
}

/// Names one file of the archive. A file is written once and never replaced.
///
/// The top 16 bits are the day of all the file's rows, so that the id alone leads to that day's folder. The rest are
/// random. The store refuses a name that is taken, and the leader then draws another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct FileId(pub NonZeroU64);

impl FileId {
    const RANDOM_BITS: u32 = 48;

    pub fn new(day: Day, random: u64) -> FileId {
        let id = u64::from(day.0) << FileId::RANDOM_BITS | random >> (u64::BITS - FileId::RANDOM_BITS);
        FileId(NonZeroU64::new(id).unwrap_or(NonZeroU64::MIN))
    }

    pub fn day(self) -> Day {
        Day((self.0.get() >> FileId::RANDOM_BITS) as u16)
    }
}

impl fmt::Display for FileId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

impl Query {
    /// The most entries on a page.
    pub const MAX_LIMIT: u16 = 1000;

    pub fn account(&self) -> AccountId {
        match *self {
            Query::Statement { account, .. } | Query::Outcome { payer: account, .. } => account,
            Query::RefundMark { refunder, .. } => refunder,
        }
    }
}

impl fmt::Display for Bookmark {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let text = match self.place {
            Place::Bucket(position) => format!("{}p{position:x}", self.sequence),
            Place::Archive(file) => format!("{}r{file}", self.sequence),
        };
        write!(f, "{text}.{}", check_digits(&text))
    }
}

/// Without them, a mistyped cursor would name a file that never was, and look like damage to the archive.
fn check_digits(text: &str) -> String {
    format!("{:08x}", text.bytes().fold(0, |sum, byte| mix(sum ^ u64::from(byte))) as u32)
}

impl FromStr for Bookmark {
    type Err = Invalid;

    fn from_str(text: &str) -> Result<Self, Invalid> {
        let read = || {
            let (text, _) = text.split_once('.').filter(|(text, digits)| *digits == check_digits(text))?;
            let (sequence, place) = text.split_once(['p', 'r'])?;
            let place = u64::from_str_radix(place, 16).ok()?;
            let place = match text.contains('p') {
                true => Place::Bucket(place),
                false => Place::Archive(FileId(place.try_into().ok()?)),
            };
            Some(Bookmark { sequence: sequence.parse().ok()?, place })
        };
        read().ok_or(Invalid("a cursor is the `next` of an earlier page, unchanged"))
    }
}
