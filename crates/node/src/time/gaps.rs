//! Time that the node has not seen pass, between two of its turns or between two of its runs.
//!
//! **Invariant:** no gap within a run passes for time, since every clock may have leapt in it, even during a true pause.
//! The gap between two runs is a *stop*, and is no longer than the machine's uptime shows. Only after a reboot is there no uptime to ask.

use std::time::Duration;

use super::limits::MAX_JITTER;
use crate::{
    Now,
    env::logged_time::{Gaps, LoggedUptime},
};

impl Gaps {
    /// Those since a record of the last run. None if the machine has rebooted.
    pub(super) fn since(logged: LoggedUptime, now: Now) -> Option<Gaps> {
        let outage = at_most(now.uptime.checked_sub(logged.uptime).filter(|_| now.boot == Some(logged.boot))?);
        Some(logged.gaps.plus(outage))
    }

    pub(super) fn plus(self, stop: Duration) -> Gaps {
        Gaps { all: self.all.saturating_add(stop), stops: self.stops.saturating_add(stop) }
    }

    /// Makes a stop of a step of the wall clocks, which the other gaps may explain already.
    pub(super) fn with_step(self, step: Duration) -> Gaps {
        let stops = self.stops.saturating_add(step);
        Gaps { all: self.all.max(stops), stops }
    }

    pub(super) fn to_log(self, now: Now) -> Option<LoggedUptime> {
        Some(LoggedUptime { boot: now.boot?, uptime: now.uptime, gaps: self })
    }

    /// What the uptime has shown of the stops.
    pub(super) fn measured(self) -> Duration {
        self.stops.saturating_sub(MAX_JITTER) / 11 * 10
    }
}

/// The most time that can have passed in this span of the uptime, which may be as slow as a lease allows.
pub(super) fn at_most(span: Duration) -> Duration {
    span + span / 10 + MAX_JITTER
}
