//! Lets other threads apply followers' entries, while a turn goes on with the node's other replicas.
//!
//! Applying is most of what a busy node does, and no two shards share anything.
//!
//! **Invariant:** a *loan* owns its shard, and comes back before the turn reads that replica again. It holds only committed entries,
//! and applying those is pure. So nothing but time depends on which thread applies them.

use ledger::{AccountId, Command, Currency, Prefix, Shard, Step};
use wire::{RaftEntry, ReplicaId};

use crate::{
    context::Context,
    env::profile::Work,
    group::{Batch, Change, Group},
};

/// A parcel with no records is no larger, and importing it is no work.
const EMPTY_PARCEL_BYTES: usize = 16;

/// The driver's threads.
pub trait Appliers: Send {
    /// Whether entries of so many bytes are worth another thread's waking.
    fn wants(&self, bytes: usize) -> bool;

    /// Has some thread call [`Loan::apply`].
    fn lend(&mut self, loan: Box<Loan>);

    /// Waits until any one of the loans has been applied.
    fn take_back(&mut self) -> Box<Loan>;
}

pub struct Loan {
    pub(super) replica: ReplicaId,
    pub(super) shard: Shard,
    /// None of them changes the roster.
    pub(super) entries: Vec<RaftEntry>,
    pub(super) tally: Tally,
}

impl Loan {
    pub fn apply(&mut self) {
        for entry in self.entries.drain(..) {
            match Change::of(&entry).expect("a committed entry could not be decoded") {
                Change::Batch(batch) => self.tally.apply_as_follower(batch, &mut self.shard),
                Change::Nothing => {}
                Change::Roster(_) => unreachable!("a change of the roster was lent"),
            }
        }
    }
}

/// What the rest of a node is told of the batches that a replica applies.
#[derive(Default)]
pub(super) struct Tally {
    commands: usize,
    transfers: usize,
    steps: usize,
    imports: usize,
    /// Other shards' accounts that a follower has seen paid.
    payees: Vec<(AccountId, Currency)>,
}

impl Tally {
    pub fn count(&mut self, batch: &Batch) {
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

    pub fn apply_as_follower(&mut self, batch: Batch, shard: &mut Shard) {
        self.count(&batch);
        let served = shard.served();
        if served != Some(Prefix::ROOT) {
            let is_elsewhere = |(account, _): &(AccountId, _)| !served.is_some_and(|it| it.contains(account.key()));
            for command in &batch.commands {
                command.confirmed_payees().filter(is_elsewhere).for_each(|payee| self.payees.push(payee));
            }
        }
        shard.apply_all(batch.at, batch.commands, drop);
    }

    pub fn report(mut self, group: &mut Group, cx: &mut Context) {
        group.commands += self.commands as u64;
        cx.log_pace.count_applied(self.commands, cx.env.now);
        cx.load.record_applied(self.transfers);
        (0..self.imports).for_each(|_| cx.budget.imported(cx.env.now));
        cx.seen_payees.paid.append(&mut self.payees);
        cx.env.profiler.charge(if self.steps > 0 { Work::Handoff } else { Work::Apply });
    }
}
