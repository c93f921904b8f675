//! Which records are events of the change feed, and what names each.

use std::fmt;

use crate::{AccountId, Fact, Record, Timestamp};

/// Names one event for ever. A restored ledger uses lost sequence numbers, versions and keys again, so it has the date too.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct EventId {
    account: AccountId,
    kind: char,
    /// An entry's sequence number, or else the id of the record's transfer.
    number: u128,
    at: Timestamp,
}

impl EventId {
    /// No two events of one ledger share this either.
    pub fn without_date(self) -> EventId {
        EventId { at: Timestamp(0), ..self }
    }
}

impl Record {
    /// None unless the change feed gives it, which it does if the account changed.
    pub fn event_id(&self) -> Option<EventId> {
        let kind = match self.fact {
            Fact::Issued(_) | Fact::Debited(..) | Fact::Credited(_) => 'e',
            Fact::Opened(_) => 'o',
            Fact::Frozen | Fact::Thawed => 'v',
            Fact::Held => 'h',
            Fact::HoldClosed(_) => 'c',
            Fact::Closed => 'x',
            Fact::PocketMade => 'p',
            Fact::Labelled => 'l',
            Fact::Rejected(_) | Fact::Refunded | Fact::NothingSwept { .. } | Fact::Claimed => return None,
        };
        let number = self.sequence().map_or(self.transfer.id.into(), u128::from);
        Some(EventId { account: self.account(), kind, number, at: self.at })
    }
}

/// Consumers store this text: it can never change.
impl fmt::Display for EventId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}.{}{}.{:x}", self.account, self.kind, self.number, self.at.0)
    }
}
