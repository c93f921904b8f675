//! Forgets the old records of a range that is about to be copied. On a busy shard they would be most of the copy.
//!
//! It only proposes ordinary `Forget` commands, which drop nothing that is not archived, and raise the payers' floors.

use ledger::{Command, Forgetting, Handoff, Shard, Timestamp};

use crate::config::Limits;

/// The copy carries the newest record in this many, or one for so many accounts if that is more. Those add little to it, and
/// they answer most retries.
const PARTS_PER_CARRIED: u64 = 8;
/// Forgetting a record takes about as long as importing this many accounts.
const ACCOUNTS_PER_RECORD: u32 = 3;

pub(crate) struct Lightening {
    pass: Option<Forgetting>,
    /// The present date. None if it is unknown or the archive cannot be reached, and then the copy carries all that is left.
    pub date: Option<Timestamp>,
    /// What the last step found, for the leader to propose.
    pub command: Option<Command>,
}

impl Lightening {
    pub(super) fn new(handoff: Handoff, shard: &Shard, limits: &Limits) -> Lightening {
        let carried = limits.file_rows.max(shard.records().max(shard.accounts()) / PARTS_PER_CARRIED);
        let pass = Forgetting::new(shard, limits.retry_window, carried);
        // The moving range is always the end of the shard.
        let pass = (shard.records() > carried).then(|| pass.starting_at(handoff.moving().first()));
        Lightening { pass, date: None, command: None }
    }

    /// Takes the place of a step in which so many accounts would be copied. False once it has ended.
    pub(super) fn step(&mut self, shard: &Shard, accounts: u32) -> bool {
        let records = accounts.div_ceil(ACCOUNTS_PER_RECORD);
        match self.pass.as_mut().zip(self.date).and_then(|(pass, date)| pass.step(shard, date, records)) {
            Some(spans) => self.command = (!spans.is_empty()).then_some(Command::Forget(spans)),
            None => self.pass = None,
        }
        self.pass.is_some()
    }
}
