//! The promises, and the evidence that one was broken.

use std::{collections::BTreeMap, fmt, time::Duration};

use serde::{Deserialize, Serialize};

/// Violations kept for each promise, and operations for each violation. The rest are only counted.
const KEPT: usize = 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Promise {
    Durable,
    AtMostOnce,
    SameOutcome,
    NoOverdraft,
    RefundedOnce,
    JustRejection,
    Linearizable,
    Conserved,
    Answered,
    Progress,
    Frozen,
    Held,
    Isolated,
    FeedDelivers,
    FeedInOrder,
    FeedCommitted,
    FeedStable,
    FeedComplete,
    Capped,
    Conditional,
    Closed,
    Listed,
    Recalled,
    Found,
    Labelled,
    Pocketed,
}

impl Promise {
    /// Those that one consumer of the change feed can judge.
    pub const OF_A_CONSUMER: [Promise; 4] =
        [Promise::FeedDelivers, Promise::FeedInOrder, Promise::FeedCommitted, Promise::FeedComplete];

    /// Those of the rules on a payment.
    pub const OF_RULES: [Promise; 4] = [Promise::Capped, Promise::Conditional, Promise::Closed, Promise::Pocketed];

    /// All but those of the change feed, of the rules, and of finding things.
    pub const ALL: [Promise; 13] = [
        Promise::Durable,
        Promise::AtMostOnce,
        Promise::SameOutcome,
        Promise::NoOverdraft,
        Promise::RefundedOnce,
        Promise::JustRejection,
        Promise::Linearizable,
        Promise::Conserved,
        Promise::Answered,
        Promise::Progress,
        Promise::Frozen,
        Promise::Held,
        Promise::Isolated,
    ];
}

impl fmt::Display for Promise {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(match self {
            Promise::Durable => "nothing acknowledged is lost",
            Promise::AtMostOnce => "no transfer is applied twice, or after a rejection",
            Promise::SameOutcome => "every retry gets the same outcome",
            Promise::NoOverdraft => "no balance goes negative",
            Promise::RefundedOnce => "no payment is refunded twice, or for more than it paid",
            Promise::JustRejection => "no transfer is rejected without cause",
            Promise::Linearizable => "each account is linearizable",
            Promise::Conserved => "the total of money is constant",
            Promise::Answered => "every operation is answered",
            Promise::Progress => "no write to a range with a majority waits for 2 seconds",
            Promise::Frozen => "a frozen account pays nothing new, until it is thawed",
            Promise::Held => "held money is kept for its hold, which is closed once",
            Promise::Isolated => "while a shard is out, the others answer each call within a second",
            Promise::FeedDelivers => "the feed gives every committed event",
            Promise::FeedInOrder => "the feed gives each account's events once, and in order",
            Promise::FeedCommitted => "the feed gives nothing that was not committed",
            Promise::FeedStable => "an event is the same whenever the feed gives it",
            Promise::FeedComplete => "the feed is complete as far as it says",
            Promise::Capped => "the payments under a cap never add up to more than its max",
            Promise::Conditional => "a payment keeps to its if_sequence, and up_to pays all that it can",
            Promise::Listed => "a list has every account once, as it stood during the call",
            Promise::Recalled => "a past balance is that of the newest earlier entry",
            Promise::Found => "a search gives every payment that matches, and no other",
            Promise::Labelled => "labels change once from each version, and are never lost",
            Promise::Closed => "a closed account has been swept, and pays nothing more",
            Promise::Pocketed => "money leaves and enters just the pockets that are due, and none goes negative",
        })
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Violation {
    pub promise: Promise,
    pub what: String,
    /// The operations that show it.
    pub operations: Vec<String>,
}

impl Violation {
    pub(crate) fn new(promise: Promise, what: String, shown_by: impl IntoIterator<Item = impl fmt::Debug>) -> Self {
        let operations = shown_by.into_iter().take(KEPT).map(|operation| format!("{operation:?}")).collect();
        Violation { promise, what, operations }
    }
}

impl fmt::Display for Violation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "broken: {}: {}", self.promise, self.what)?;
        self.operations.iter().try_for_each(|operation| write!(f, "\n    {operation}"))
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Verdict {
    /// The first few for each promise.
    pub violations: Vec<Violation>,
    /// How many there were in all, for each promise that was broken.
    pub broken: BTreeMap<Promise, u64>,
    pub transfers: Transfers,
    /// The longest that a moving range had writes waiting and gave none an answer, excused or not.
    pub longest_gap: Duration,
    /// The most by which a limit of time was missed, after every excuse.
    pub longest_overrun: Duration,
    /// Stretches of credits between two sightings of an account that were matched to transfers one by one...
    pub exact_windows: u64,
    /// ...and those too crowded for that, whose count was checked exactly and whose sum only against bounds.
    pub bounded_windows: u64,
    /// The calls that needed only healthy shards while another was out, if isolation was owed.
    pub calls_beside_outages: u64,
}

/// Counts of distinct transfers: attempts with one payer and id count once.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Transfers {
    pub offered: u64,
    pub committed: u64,
    pub rejected: u64,
    pub unanswered: u64,
}

impl Verdict {
    pub fn holds(&self) -> bool {
        self.broken.is_empty()
    }

    pub(crate) fn report(&mut self, violation: Violation) {
        *self.broken.entry(violation.promise).or_default() += 1;
        self.keep(violation);
    }

    pub(crate) fn report_late(&mut self, overrun: Duration, violation: Violation) {
        self.longest_overrun = self.longest_overrun.max(overrun);
        self.report(violation);
    }

    fn keep(&mut self, violation: Violation) {
        if self.violations.iter().filter(|kept| kept.promise == violation.promise).count() < KEPT {
            self.violations.push(violation);
        }
    }

    pub fn absorb(&mut self, other: Verdict) {
        other.violations.into_iter().for_each(|violation| self.keep(violation));
        other.broken.into_iter().for_each(|(promise, count)| *self.broken.entry(promise).or_default() += count);
        self.transfers.offered += other.transfers.offered;
        self.transfers.committed += other.transfers.committed;
        self.transfers.rejected += other.transfers.rejected;
        self.transfers.unanswered += other.transfers.unanswered;
        self.longest_gap = self.longest_gap.max(other.longest_gap);
        self.longest_overrun = self.longest_overrun.max(other.longest_overrun);
        self.exact_windows += other.exact_windows;
        self.bounded_windows += other.bounded_windows;
        self.calls_beside_outages += other.calls_beside_outages;
    }
}
