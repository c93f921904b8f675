//! What the rest of a node is told of the batches that a replica applies.

use ledger::{AccountId, Command, Currency, Prefix, Shard, Step};

use super::change::Batch;
use crate::{context::Context, env::profile::Work};

/// A parcel with no records is no larger, and importing it is no work.
const EMPTY_PARCEL_BYTES: usize = 16;

#[derive(Default)]
pub(crate) struct Tally {
    commands: usize,
    transfers: usize,
    steps: usize,
    imports: usize,
    /// Other shards' accounts that a follower has seen paid.
    payees: Vec<(AccountId, Currency)>,
}

impl Tally {
    pub(super) fn count(&mut self, batch: &Batch) {
        self.commands += batch.commands.len();
        for command in &batch.commands {
            self.transfers += usize::from(command.transfer().is_some());
            if let Command::Handoff(step) = command {
                self.steps += 1;
                self.imports += usize::from(
                    matches!(&**step, Step::Import { parcel, .. } | Step::Patch { parcel, .. } if parcel.contents.len() > EMPTY_PARCEL_BYTES),
                );
            }
        }
    }

    pub(super) fn note_payees(&mut self, batch: &Batch, shard: &Shard) {
        let served = shard.served();
        if served != Some(Prefix::ROOT) {
            let is_elsewhere = |(account, _): &(AccountId, _)| !served.is_some_and(|it| it.contains(account.key()));
            for command in &batch.commands {
                command.confirmed_payees().filter(is_elsewhere).for_each(|payee| self.payees.push(payee));
            }
        }
    }

    pub fn report(mut self, cx: &mut Context) {
        cx.commands.count(self.commands * 71, cx.env.now);
        cx.load.record_applied(self.transfers);
        (0..self.imports).for_each(|_| cx.budget.imported(cx.env.now));
        cx.seen_payees.paid.append(&mut self.payees);
        cx.env.profiler.charge(if self.steps > 0 { Work::Handoff } else { Work::Apply });
    }
}
