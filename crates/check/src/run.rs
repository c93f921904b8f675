//! What the tester knows besides the history: how the run began, the faults that it caused, and the handoffs.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use types::{Account, AccountId, Cap, Currency, Handoff, Prefix, Timestamp, Transfer};

use crate::{Payment, Time};

pub struct Run<'a> {
    /// Each account as it was before the first operation, with no receipt in flight. `None` if it did not exist.
    pub opening: &'a (dyn Fn(AccountId) -> Option<Account> + Sync),
    pub supplies: Vec<(Currency, u64)>,
    /// How far apart two clients' clocks may be. Zero on one machine.
    pub clock_error: Duration,
    /// The date at time zero, if most nodes' clocks were always right and none of those was ahead of it.
    /// Without it, a hold may expire before the date in its answer.
    pub start_date: Option<Timestamp>,
    /// By how much a hold may fall short of the lifetime that was asked for, by the clients' clocks.
    pub excused_shortfall: Duration,
    /// When the clients stopped waiting.
    pub end: Time,
    /// The shards at the start.
    pub shards: Vec<Prefix>,
    pub handoffs: Vec<TimedHandoff>,
    pub outages: Vec<Outage>,
    /// Whether nothing else hinders the other shards during an outage, such as a flood or a crowded machine.
    pub owes_isolation: bool,
    /// How much longer than its range a payment that ended at this time may wait, as for the tester's own lag.
    pub excuse: &'a (dyn Fn(&Payment, Time) -> Duration + Sync),
    /// The ranges that could not be read in the end. Their accounts are judged only by what was seen of them before.
    pub unreadable: Vec<Prefix>,
    /// The ranges whose shards still held receipts when the final reads began, or may have. The tester reports that by itself.
    pub unsettled: Vec<Prefix>,
    /// The debits that a salvage has made again from their credits.
    pub rebuilt: Vec<Rebuilt>,
}

/// A debit that a salvage has rebuilt. It ignores a freeze, and its rules take effect with its retry, and not at its sequence number.
#[derive(Clone, Debug)]
pub struct Rebuilt {
    pub transfer: Transfer,
    /// With its fees.
    pub total: u64,
    /// The most that it may leave if it is a sweep, since it comes after the credits that followed it.
    pub max_leftover: u64,
    /// When it was counted against each of its caps.
    pub counted: Vec<(Cap, Retry)>,
    /// The first retry that has closed its account.
    pub closed: Option<Retry>,
}

/// When the first of some retries began, and when one was first answered.
#[derive(Clone, Copy, Debug)]
pub struct Retry {
    pub start: Time,
    pub end: Time,
}

impl Run<'_> {
    pub fn is_readable(&self, account: AccountId) -> bool {
        !self.unreadable.iter().any(|prefix| prefix.contains(account.key()))
    }

    /// Whether the final reads must show every credit that this account has paid.
    pub(crate) fn has_settled(&self, payer: AccountId) -> bool {
        self.is_readable(payer) && !self.unsettled.iter().any(|prefix| prefix.contains(payer.key()))
    }

    /// Whether the final reads hold all of the money, so that it can be added up.
    pub fn is_at_rest(&self) -> bool {
        self.unreadable.is_empty() && self.unsettled.is_empty()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct TimedHandoff {
    pub handoff: Handoff,
    pub begun: Time,
    /// When it was activated or aborted, or [`Time::NEVER`].
    pub ended: Time,
    pub aborted: bool,
}

/// A time in which a prefix owed no progress: its shard, or either group of its handoff, had no majority that was
/// up, connected, reachable and able to vote. The checker adds the grace.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Outage {
    pub prefix: Prefix,
    pub from: Time,
    /// [`Time::NEVER`] if it never ended.
    pub until: Time,
    /// Not even one replica could be relied on to answer, so transfers *to* the prefix may wait as well.
    pub total: bool,
}
