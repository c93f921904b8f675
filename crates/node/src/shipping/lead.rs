//! A leader's part in a cut: it says where its shard *stands*, and logs the cut only if it must.
//!
//! **Invariant:** a logged stand is the shard just before the first entry that takes the cut. An unlogged one is the end of a log
//! that has not taken it, with nothing in flight, so that whatever this leader proposes next comes behind the cut.

use std::{collections::VecDeque, ops::RangeInclusive};

use ledger::{CUT_STRIDE, Command, Shard, Timestamp};
use wire::{Base, Duty, Format, LeadReport, Poll, ReplicaId, SegmentId, Stand, Tip};

use super::copy::BaseCopy;
use crate::{
    env::Env,
    flow::budget::Slots,
    group::{Batch, Group},
    payments::proposals::{Proposals, Waiter},
};

/// A round asks about its cut before many more have been drawn.
const KEPT_STANDS: usize = 4;

#[derive(Default)]
pub(crate) struct Lead {
    /// Each with the cuts that the next entry has taken.
    logged: VecDeque<(RangeInclusive<u64>, Stand)>,
    /// The last that was worked out. An idle shard's stays the same.
    latest: Option<Stand>,
    /// The last cut that it has queued.
    queued: u64,
    copy: Option<BaseCopy>,
    /// Whether its trail cannot go on without that copy.
    has_gap: bool,
    /// The voter that is to make that copy, since this node does not reach the archive.
    pub successor: Option<ReplicaId>,
}

/// What a leader tells its node's dock.
pub(crate) struct Leading {
    pub report: LeadReport,
    /// A copy that is ready, with the entry that it stands for.
    pub base: Option<(Base, Tip)>,
}

impl Lead {
    /// Comes just before the shard applies this batch, which is in the entry at `group.applied`.
    pub fn note_batch(&mut self, batch: &Batch, group: &Group) {
        let taken = group.shard.cut_number();
        if let Some(&Command::Cut(number)) = batch.commands.first()
            && number / CUT_STRIDE > taken / CUT_STRIDE
        {
            let stand = self.stand_at(group.applied.index - 1, group);
            self.logged.truncate(KEPT_STANDS - 1);
            self.logged.push_front((taken + 1..=number, stand));
        }
    }

    /// The shard must have applied this entry, and no later one.
    fn stand_at(&mut self, index: u64, group: &Group) -> Stand {
        let shard = &group.shard;
        self.latest.take_if(|latest| latest.tip.index != index);
        let stand = self.latest.get_or_insert_with(|| Stand {
            tip: group.consensus.tip_at(index),
            serves: shard.served(),
            giving: shard.giving().map(|giving| giving.handoff()),
            is_sealed: shard.giving().is_some_and(|giving| giving.is_sealed()),
            taking: shard.taking().map(|taking| taking.handoff()),
            digest: shard.digest_of_records(),
            present: shard.latest_date(),
        });
        stand.clone()
    }

    /// `may_copy`: the archive has room, and the shard has been compared with it, or has no keys to compare.
    pub fn answer(
        &mut self,
        poll: &Poll,
        may_copy: bool,
        proposals: &mut Proposals,
        group: &mut Group,
        env: &mut Env,
    ) -> Leading {
        let duty = poll.duties.get(&group.id);
        if let Some(duty) = duty {
            self.successor = duty.successor;
            self.review_copy(poll.waybill, duty, may_copy, group, env);
        }
        let base = self.copy.as_ref().and_then(BaseCopy::base);
        let roster = group.consensus.roster();
        let mut report = LeadReport {
            voters: roster.joint.is_none().then(|| roster.voters.iter().map(|voter| voter.replica).collect()),
            is_copying: self.copy.is_some(),
            copy_bytes: group.shard.copy_bytes(),
            ..LeadReport::default()
        };
        // Only a commit shows that a fresh base is of the live log.
        let must_log = base.is_some() || duty.is_some_and(|duty| duty.must_log);
        match poll.cut {
            Some(cut) if group.shard.cut_number() >= cut => {
                report.stand = self.logged.iter().find(|(cuts, _)| cuts.contains(&cut)).map(|it| it.1.clone());
                report.has_logged = report.stand.is_some();
            }
            Some(cut) if must_log || self.queued >= cut || group.applied.index < group.consensus.last_index() => {
                if std::mem::replace(&mut self.queued, cut) != cut {
                    proposals.push(Command::Cut(cut), Waiter::Nobody);
                    env.wake_by(env.now);
                }
                report.is_logging = true;
            }
            _ => report.stand = Some(self.stand_at(group.applied.index, group)),
        }
        report.stand.iter_mut().filter(|_| env.format < Format::V7).for_each(|it| it.present = Timestamp::default());
        Leading { report, base }
    }

    fn review_copy(&mut self, waybill: u64, duty: &Duty, may_copy: bool, group: &mut Group, env: &mut Env) {
        let since = duty.trail.map_or(0, |(_, since)| since);
        // It has become the base, or another has, or the entries after it are gone.
        let is_spent = |copy: &mut BaseCopy| {
            !(since + 1..=waybill).contains(&copy.first.waybill) || copy.end().is_some_and(|end| !group.continues(end))
        };
        if let Some(spent) = self.copy.take_if(is_spent) {
            spent.cancel(&mut group.shard);
        }
        self.has_gap = !duty.trail.is_some_and(|(tip, _)| group.continues(tip));
        if duty.must_copy && may_copy && self.copy.is_none() && since < waybill {
            self.copy = Some(BaseCopy::start(waybill, group, env));
            env.wake_by(env.now);
        }
    }

    pub fn advance(&mut self, group: &mut Group, slots: &mut Slots, env: &mut Env) {
        if let Some(copy) = &mut self.copy {
            copy.advance(self.has_gap, group, slots, env);
            copy.end().into_iter().for_each(|end| group.consensus.keep_from(end.index));
        }
    }

    /// The entry after which a copy needs the log.
    pub fn copy_end(&self) -> Option<u64> {
        Some(self.copy.as_ref()?.end()?.index)
    }

    pub fn segment_written(&mut self, segment: SegmentId, is_durable: bool, shard: &mut Shard, env: &Env) {
        if let Some(failed) = self.copy.take_if(|copy| copy.write_ended(segment, env) && !is_durable) {
            failed.cancel(shard);
        }
    }

    pub fn resign(self, shard: &mut Shard) {
        self.copy.into_iter().for_each(|copy| copy.cancel(shard));
    }
}
