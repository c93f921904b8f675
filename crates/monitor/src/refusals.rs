//! How often callers are told to try again. It catches what stops payments and shows in no node's state, such as an overload.

use std::{collections::BTreeMap, time::Duration};

use tokio::time::Instant;
use wire::{Addr, NodeStatus, Unavailable};

use crate::{Finding, Severity, wording::finding};

/// For one reason, in the whole cluster. The alert `PaymentsRefused` has the same.
const MAX_REFUSALS_A_SECOND: f64 = 10.0;

/// What to do about payments that are refused for this reason. None if a healthy cluster gives it too.
pub fn cure_for(reason: Unavailable) -> Option<&'static str> {
    use Unavailable::*;
    Some(match reason {
        // A shard that stays without an owner has a finding of its own, and a token's rate is the operator's choice.
        NoOwner | NotCredited | Searching | TooFast => return None,
        Overloaded | Crowded | SearchesFull => "If this lasts, spread callers over more nodes, or add machines.",
        Paused => "Send the lost requests again, and run `pennyrail resume`.",
        TooFewNodes | OutOfMemory => "Add machines.",
        Unreachable => "Check the nodes of the payees' shards, and the network to them.",
        FutureId => "Check the callers' clocks, and the nodes'.",
        ArchiveBehind | ArchiveUnreadable => "Check the archive's store.",
        Outdated => "See docs/guides/recover.md.",
    })
}

/// One reading of each node's counters, for the reasons that need a cure.
pub(crate) struct Refusals {
    pub at: Instant,
    counts: BTreeMap<Addr, BTreeMap<Unavailable, u64>>,
}

impl Refusals {
    /// Between two readings of the counters. Callers retry at least this often.
    pub const INTERVAL: Duration = Duration::from_secs(1);

    pub fn of<'a>(nodes: impl Iterator<Item = &'a NodeStatus>, at: Instant) -> Refusals {
        let counts = nodes.map(|node| {
            let mut counts = node.counters.refusals.clone();
            counts.retain(|&reason, _| cure_for(reason).is_some());
            (node.addr.clone(), counts)
        });
        Refusals { at, counts: counts.collect() }
    }

    /// Those that have refused any call since they started.
    pub fn nodes(&self) -> Vec<Addr> {
        self.counts.iter().filter(|(_, counts)| !counts.is_empty()).map(|(node, _)| node.clone()).collect()
    }

    /// Each reason's refusals a second, on the nodes that are in both readings.
    pub fn rates_since(&self, earlier: &Refusals) -> BTreeMap<Unavailable, f64> {
        let (mut rates, seconds) = (BTreeMap::new(), (self.at - earlier.at).as_secs_f64());
        for (counts, before) in self.counts.iter().filter_map(|(node, it)| Some((it, earlier.counts.get(node)?))) {
            for (reason, count) in counts {
                let growth = count.saturating_sub(*before.get(reason).unwrap_or(&0));
                *rates.entry(*reason).or_default() += growth as f64 / seconds;
            }
        }
        rates
    }
}

pub(crate) fn refused(rates: &BTreeMap<Unavailable, f64>) -> Option<Finding> {
    let high = rates.iter().filter(|(_, rate)| **rate > MAX_REFUSALS_A_SECOND);
    let (&reason, rate) = high.max_by(|one, other| one.1.total_cmp(other.1))?;
    let summary = format!("Callers are told to try again {rate:.0} times a second: {reason}.");
    finding(Severity::Critical, "payments_refused", summary, cure_for(reason)?)
}
