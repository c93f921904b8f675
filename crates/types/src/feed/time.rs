//! The order in which the change feed has a key's records.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::Timestamp;

/// A date in an *era*. A key's feed time never falls, whichever shard serves the key and whatever the clocks do.
///
/// Era 1 begins with format 4, and another whenever the ledger's dates step back. Earlier records are of era 0, and their dates
/// are in no order.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct FeedTime(pub u64);

impl FeedTime {
    /// No record is before it.
    pub const START: FeedTime = FeedTime(0);
    /// Where era 1 starts.
    pub const FIRST_ERA: FeedTime = FeedTime(1 << FeedTime::DATE_BITS);
    /// As many as a key's date has.
    const DATE_BITS: u32 = 48;
    const MAX_DATE: u64 = (1 << FeedTime::DATE_BITS) - 1;

    #[inline(always)]
    pub fn new(era: u16, date: Timestamp) -> FeedTime {
        FeedTime(u64::from(era) << FeedTime::DATE_BITS | date.0.min(FeedTime::MAX_DATE))
    }

    #[inline(always)]
    pub fn era(self) -> u16 {
        (self.0 >> FeedTime::DATE_BITS) as u16
    }

    #[inline(always)]
    pub fn date(self) -> Timestamp {
        Timestamp(self.0 & FeedTime::MAX_DATE)
    }

    /// A millisecond later.
    pub fn next(self) -> FeedTime {
        FeedTime(self.0.saturating_add(1))
    }
}

impl fmt::Debug for FeedTime {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}/{}", self.era(), self.date().0)
    }
}
