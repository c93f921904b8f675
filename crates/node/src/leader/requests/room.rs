//! Admits a caller's command by its [`Cost`]. A follower must apply whatever is committed, so the leader refuses for every member.
//!
//! **Invariant:** every command that an application asks for has passed both checks here, of what lasts and of the records.

use ledger::Cost;
use wire::Unavailable;

use crate::{cluster::quotas::Fullness, context::Context, flow::backpressure::Outboxes, group::Group, leader::Leader};

/// Freezes and thaws go on until the shard holds this many budgets of unarchived records, which is one more than credits may fill.
const MAX_BUDGETS_FOR_FREEZES: u64 = 3;

impl Leader {
    /// If there is room, the records are counted.
    pub(super) fn admit_cost(&mut self, cost: Cost, group: &Group, cx: &Context) -> Result<(), Unavailable> {
        admit_lasting(cost, group, cx)?;
        if !cost.protects {
            return self.admit_records(cost, group, cx);
        }
        let budget = MAX_BUDGETS_FOR_FREEZES.saturating_mul(cx.env.config.limits.unarchived_records);
        let limit = budget.min(cx.quotas.restraint(group.consensus.roster()).freezes_until);
        (group.shard.served_unarchived() < limit).then_some(()).ok_or(Unavailable::ArchiveBehind)
    }

    /// The check of the records, as it is for a transfer.
    #[inline]
    pub(super) fn admit_records(&mut self, cost: Cost, group: &Group, cx: &Context) -> Result<(), Unavailable> {
        let has_room =
            cost.records == 0 || self.archiving.admits(cost.records, group, &cx.archive, &cx.quotas, &cx.env);
        has_room.then_some(()).ok_or(Unavailable::ArchiveBehind)
    }
}

#[inline]
pub(super) fn admit_lasting(cost: Cost, group: &Group, cx: &Context) -> Result<(), Unavailable> {
    let most = if cost.protects { Fullness::Pressed } else { Fullness::Roomy };
    (!cost.lasts || fullness(group, cx) <= most).then_some(()).ok_or(Unavailable::OutOfMemory)
}

/// That of the fullest member. A learner has no quota, but its packets say if it is full.
fn fullness(group: &Group, cx: &Context) -> Fullness {
    let roster = group.consensus.roster();
    let is_any_full = roster.members().any(|member| cx.is_out_of_memory(&member.addr));
    cx.quotas.restraint(roster).fullness.max(if is_any_full { Fullness::Full } else { Fullness::Roomy })
}

#[inline]
pub(super) fn outboxes(group: &Group, cx: &Context) -> Outboxes {
    let limit = cx.quotas.restraint(group.consensus.roster()).receipts_until;
    Outboxes { receipts: group.shard.receipts(), is_short: group.shard.weighed_receipts() >= limit }
}
