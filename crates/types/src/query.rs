//! Questions about an account's history, and their answers.

use std::{
    fmt,
    num::{NonZeroU16, NonZeroU64},
    str::FromStr,
};

use serde::{Deserialize, Serialize};

use crate::{AccountId, Day, Invalid, Period, Record, Timestamp, TransferId, mix};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Query {
    /// An account's entries whose time is in the period, newest first.
    Statement { account: AccountId, period: Period, limit: u16, from: Option<Bookmark> },
    /// What became of this payer's transfer.
    Outcome { payer: AccountId, id: TransferId },
    /// The newest mark that `refunder` has if it has refunded this payer's payment. Only a shard's own leader asks this.
    RefundMark { refunder: AccountId, payer: AccountId, id: TransferId },
    /// The account's records, of any kind, that have this id and time and may be at this position of its bucket's history.
    /// Only a node that is about to erase a replica asks this. Since format 6.
    Placed { account: AccountId, id: TransferId, at: Timestamp, position: u64 },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum QueryResult {
    /// None if there is no such account.
    Statement(Option<Page>),
    /// The debit, the rejection, the opening of a hold or the refund's mark, if there has been one.
    Outcome(Option<Box<Record>>),
    Placed(Vec<Record>),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Page {
    /// By falling sequence number. A page may be short even when more follow.
    /// It is then empty only if the period leaves entries out.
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
    /// This position in the bucket's history has the entry, or the one after it. In a cursor it may have a stamp.
    Bucket(u64),
    /// So has this file.
    Archive(FileId),
}

/// A hash of the last entry that a page has passed. A restored ledger uses the lost entries' sequence numbers and positions
/// again, so only this tells their cursors from its own. It is kept in the top bits of a position, which are otherwise zero.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Stamp(NonZeroU16);

impl Stamp {
    const SHIFT: u32 = u64::BITS - u16::BITS;

    /// Cursors depend on this: it can never change.
    pub fn of(record: &Record) -> Stamp {
        let id = u128::from(record.transfer.id);
        let hash = mix(mix(mix(record.at.0) ^ (id >> 64) as u64) ^ id as u64);
        Stamp(NonZeroU16::new(hash as u16).unwrap_or(NonZeroU16::MIN))
    }
}

impl Place {
    pub fn stamped(self, Stamp(stamp): Stamp) -> Place {
        match self {
            Place::Bucket(position) => Place::Bucket(position | u64::from(stamp.get()) << Stamp::SHIFT),
            Place::Archive(_) => self,
        }
    }

    /// The place alone, and the stamp if it had one.
    pub fn unstamped(self) -> (Place, Option<Stamp>) {
        let Place::Bucket(bits) = self else { return (self, None) };
        (Place::Bucket(bits % (1 << Stamp::SHIFT)), NonZeroU16::new((bits >> Stamp::SHIFT) as u16).map(Stamp))
    }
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
            Query::RefundMark { refunder: account, .. } | Query::Placed { account, .. } => account,
        }
    }
}

impl fmt::Display for Bookmark {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let text = match self.place {
            Place::Bucket(position) => format!("{}p{position:x}", self.sequence),
            Place::Archive(file) => format!("{}r{file}", self.sequence),
        };
        f.pad(&with_check_digits(text))
    }
}

/// Without them, a mistyped cursor would name a file that never was, and look like damage to the archive.
fn check_digits(text: &str) -> String {
    format!("{:08x}", text.bytes().fold(0, |sum, byte| mix(sum ^ u64::from(byte))) as u32)
}

pub(crate) fn with_check_digits(text: String) -> String {
    format!("{text}.{}", check_digits(&text))
}

/// The text without its check digits, if those are right.
pub(crate) fn checked(text: &str) -> Option<&str> {
    text.split_once('.').filter(|(text, digits)| *digits == check_digits(text)).map(|(text, _)| text)
}

impl FromStr for Bookmark {
    type Err = Invalid;

    fn from_str(text: &str) -> Result<Self, Invalid> {
        let read = || {
            let text = checked(text)?;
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
