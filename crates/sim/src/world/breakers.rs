//! The invariant that no caller's circuit breaker is open for a shard that serves.
//!
//! A shard *serves* if it answers other calls, keeps its leader, and no fault stands between it and any caller.

use std::time::Duration;

use client::{Ask, Reply};
use ledger::Key;

use super::{Call, Fault, World};
use crate::Failure;

/// A breaker opens once a shard has failed every call for this long.
const DOWN_AFTER: Duration = Duration::from_secs(2);

impl Fault {
    /// Whether it may keep a caller from a shard that others reach.
    pub(super) fn may_hide_a_shard(self) -> bool {
        use Fault::*;
        !matches!(self, Clock { .. } | TimeServer { .. } | StoreClock { .. } | Leap { .. } | Archive { .. })
    }
}

impl Call {
    /// The key whose shard has answered it, and when.
    fn served(&self) -> Option<(Key, Duration)> {
        match (&self.ask, self.reply.as_ref()?) {
            (Ask::Read(account), &(at, Reply::Read(Ok(_)))) => Some((account.key(), at)),
            (ask, &(at, _)) => self.paid().and(ask.payment()).map(|(transfer, ..)| (transfer.from.key(), at)),
        }
    }
}

impl World {
    pub(super) fn check_breakers(&self, client: usize) -> Result<(), Failure> {
        for (span, failures) in self.clients[client].open_breakers() {
            let (since, until) = (failures.start.max(self.last_upheaval), failures.end);
            let mut shards = self.groups().values().filter_map(|group| group.serving);
            if until < since + DOWN_AFTER
                || self.faults().any(Fault::may_hide_a_shard)
                || !shards.any(|marker| marker.prefix.covers(span))
            {
                continue;
            }
            let later = self.calls.iter().rev().take_while(|call| call.start >= since);
            let mut served =
                later.filter_map(|call| Some((call.start, call.served().filter(|it| span.contains(it.0))?.1)));
            let edge = until - DOWN_AFTER;
            if served.clone().any(|(_, answered)| answered <= edge)
                && served.any(|(asked, _)| asked >= edge + DOWN_AFTER / 2)
            {
                return Err(Failure::FalseOutage { client, span });
            }
        }
        Ok(())
    }
}
