//! What a backup costs the payers.

use check::Time;
use serde::Serialize;

use super::{Percentiles, Tally};
use crate::{clock::seconds, conduct::Occurrence};

/// The seconds before a backup with which it is compared.
const BASELINE_SECONDS: usize = 10;

#[derive(Debug, Serialize)]
pub struct BackedUp {
    pub name: String,
    pub at: f64,
    pub seconds: f64,
    /// `commit_ms` in the whole seconds that it touched, and in those before.
    pub during_ms: Percentiles,
    pub before_ms: Percentiles,
}

impl BackedUp {
    /// None unless the event was a backup, and is complete.
    pub fn of(occurrence: &Occurrence, tally: &Tally) -> Option<BackedUp> {
        let (began, completed) = occurrence.fired.zip(occurrence.completed)?;
        let [first, last] = [began, completed].map(|time| time.since(Time(0)).as_secs() as usize);
        Some(BackedUp {
            name: occurrence.detail.clone(),
            at: seconds(began),
            seconds: completed.since(began).as_secs_f64(),
            during_ms: tally.commit_in(first..last + 1),
            before_ms: tally.commit_in(first.saturating_sub(BASELINE_SECONDS)..first),
        })
    }
}
