//! Time that the node has not seen pass, between two of its turns or between two of its runs.
//!
//! **Invariant:** no wall clock decides how long a gap was. A gap is a *stop* only if the system says that the process was
//! stopped, suspended or restarted, and then it is no longer than the machine's uptime shows. Any other may be a leap of every
//! clock. Only after a reboot is there no uptime to ask.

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
