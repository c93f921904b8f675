//! The calls of a part that did not finish.
//!
//! The seed decides every call, so none need be written down before it is sent. Each write of such a part that is not on record
//! is *abandoned*: it may have been sent or not, and is owed no answer. All that was answered is judged as strictly as ever.

use std::time::SystemTime;

use anyhow::Result;
use check::{Payment, Release, Settlement, Time};
use rustc_hash::FxHashSet;

use crate::{
    clock,
    fleet::{Batch, FULL_BATCH, Packed},
    load::{Part, Schedule, Task},
    scenario::{Scenario, Work},
};

/// The writes that `part` was to make, and that its `recorded` batches lack.
pub fn abandoned(scenario: &Scenario, part: Part, start: SystemTime, recorded: &[Packed]) -> Result<Vec<Packed>> {
    let mut known = FxHashSet::default();
    for batch in recorded {
        let Batch { payments, releases, .. } = batch.unpack()?;
        known.extend(payments.iter().map(|(it, _)| (it.start.0, it.transfer.id)));
        known.extend(releases.iter().map(|it| (it.start.0, it.id)));
    }
    let mut schedule = Schedule::new(scenario, part)?;
    schedule.set_date(clock::date(start));
    let (mut batches, mut batch) = (Vec::new(), Batch::default());
    for planned in schedule {
        let start = Time::from(planned.at);
        match planned.task {
            Task::Pay { transfer, terms, attempt, .. } if !known.contains(&(start.0, transfer.id)) => {
                let payment = Payment { transfer, terms, start, answer: None, settlement: Settlement::Abandoned };
                batch.payments.push((payment, attempt));
            }
            Task::Release(account, id) if !known.contains(&(start.0, id)) => {
                batch.releases.push(Release { account, id, start, answer: None, is_abandoned: true });
            }
            _ => {}
        }
        if batch.operations() >= FULL_BATCH {
            batches.push(Packed::new(&std::mem::take(&mut batch)));
        }
    }
    batches.push(Packed::new(&batch));
    Ok(batches)
}

/// What the report says of it.
pub fn describe(scenario: &Scenario, part: Part, abandoned: &[Packed]) -> String {
    let writes: u64 = abandoned.iter().map(|batch| u64::from(batch.operations)).sum();
    let mut text = format!("part {} did not finish, so {writes} writes may or may not have been sent", part.index + 1);
    if part.index == 0 {
        text += "; the nodes may have gone unwatched, which can cause violations of `progress` and `tidy`";
    }
    // A freeze is made from the answer to a read, which the seed does not decide.
    if scenario.flows.iter().any(|flow| matches!(flow.work, Work::Freeze)) {
        text += "; its last freezes are unknown, which can cause violations at their accounts";
    }
    text
}
