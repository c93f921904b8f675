//! Decides when a shard splits or merges by itself.
//!
//! It splits after a few seconds at most (`urge`), and merges only after both siblings have been cold for
//! `merge_after`. The merged shard is cooler and smaller than one that would split, so it does not flap.

use std::time::Duration;

use ledger::{Handoff, Marker};
use routing::Target;
use wire::{Answer, PeerOp};

use super::{
    meter::{Meter, Sample},
    planner::{Planner, Tolerance, Wish},
    urge::{MIN_HOT_OPS, PATIENCE, Urge, max_accounts},
};
use crate::{
    context::{Context, LeaderRpc},
    group::Group,
    load::together,
};

/// Two shards are cold if one node would be this cool with both.
const COLD: f32 = 0.4;
/// Any node carries this. At such rates its time goes on entries, however little they hold, and a merge saves that.
const COLD_OPS: u32 = 3_000;

#[derive(Default)]
pub(super) struct Scaler {
    asking_sibling: bool,
    /// The marker under which it last decided to merge. An operator's merge is not its to take back.
    merging: Option<Marker>,
    /// The two shards' rate together at that time.
    ops_at_merge: u32,
    /// Since when it has wanted to split, and to merge.
    hot_since: Option<Duration>,
    cold_since: Option<Duration>,
}

impl Scaler {
    /// A handoff has begun, so the next one starts its wait afresh.
    pub fn rest(&mut self) {
        (self.hot_since, self.cold_since) = (None, None);
    }

    /// The planner must be idle.
    pub fn review(&mut self, meter: &Meter, planner: &mut Planner, group: &Group, cx: &mut Context) {
        let policy = cx.hints.policy();
        let Some(marker) = group.shard.marker().filter(|_| policy.autoscale) else { return self.rest() };
        if let Some(urge) = Urge::of(meter, group, cx) {
            let waited = cx.env.now - *self.hot_since.get_or_insert(cx.env.now);
            if let Some(tolerance) = urge.tolerance(waited, meter, cx) {
                planner.plan(Wish::Split, tolerance, urge.reason(meter, group, cx), group, cx);
            }
            return;
        }
        self.hot_since = None;

        let Some(sibling) = marker.prefix.sibling().filter(|_| marker.prefix.is_upper()) else { return };
        let (ops, heat) =
            (meter.peak_ops(policy.merge_after, cx.env.now), meter.peak_heat(policy.merge_after, cx.env.now));
        let is_one_shard = cx.hints.routes().get(sibling.first()).is_some_and(|route| route.marker.prefix == sibling);
        let is_at_rest = meter.has_settled(policy.merge_after, cx.env.now) && !group.consensus.roster().is_changing();
        if !is_one_shard || !is_at_rest || !is_cold(ops, heat, cx) {
            self.cold_since = None;
        } else if !std::mem::replace(&mut self.asking_sibling, true) {
            group.call(PeerOp::Load(sibling.first()), Target::Owner, LeaderRpc::SiblingLoad, cx);
        }
    }

    pub fn sibling_answered(
        &mut self,
        answer: Answer,
        meter: &Meter,
        planner: &mut Planner,
        group: &Group,
        cx: &mut Context,
    ) {
        self.asking_sibling = false;
        let Answer::Load { marker, peak_ops, heat: their_heat, accounts, is_at_rest: true } = answer else {
            return self.cold_since = None;
        };
        let policy = cx.hints.policy();
        let ops = meter.peak_ops(policy.merge_after, cx.env.now).saturating_add(peak_ops);
        let heat = together(meter.peak_heat(policy.merge_after, cx.env.now), their_heat);
        let accounts = accounts.saturating_add(group.shard.accounts());
        let is_sibling = group.shard.served().is_some_and(|own| own.is_upper() && own.sibling() == Some(marker.prefix));
        let fits = accounts <= max_accounts(&cx.env.config) / 4 * 3;
        if is_sibling
            && fits
            && is_cold(ops, heat, cx)
            && meter.has_settled(policy.merge_after, cx.env.now)
            && planner.is_idle(group)
        {
            let reason = format!(
                "it and its sibling peaked at {ops} a second over {:?}, and hold {accounts} accounts",
                policy.merge_after
            );
            (self.merging, self.ops_at_merge) = (group.shard.marker(), ops);
            let copies = (cx.env.now - *self.cold_since.get_or_insert(cx.env.now)).div_duration_f32(PATIENCE) as u32;
            planner.plan(Wish::Merge(marker), Tolerance { copies, ..Tolerance::ANY }, reason, group, cx);
        } else {
            self.cold_since = None;
        }
    }

    /// Whether a merge that it began should be given up. Neither shard can split until that merge has ended.
    pub fn regrets(&self, handoff: Handoff, meter: &Meter, cx: &Context) -> bool {
        // The copy itself keeps the node busy, so only the rate can tell.
        let is_warm = |sample: &Sample| {
            sample.ops > cx.hints.policy().merge_below.unwrap_or(self.ops_at_merge.max(MIN_HOT_OPS) * 2)
        };
        self.merging == Some(handoff.giver) && meter.has_lately(is_warm)
    }
}

fn is_cold(ops: u32, heat: f32, cx: &Context) -> bool {
    let policy = cx.hints.policy();
    let would_stay_merged = policy.split_above.is_none_or(|limit| ops <= limit / 4 * 3);
    would_stay_merged && policy.merge_below.map_or(heat < COLD || ops < COLD_OPS, |limit| ops < limit)
}

/// The answer to a sibling that thinks of merging.
pub(super) fn report_load(meter: &Meter, group: &Group, cx: &Context) -> Answer {
    let (shard, span) = (&group.shard, cx.hints.policy().merge_after);
    let (peak_ops, heat) = (meter.peak_ops(span, cx.env.now), meter.peak_heat(span, cx.env.now));
    let is_at_rest = meter.has_settled(span, cx.env.now) && shard.giving().is_none() && shard.taking().is_none();
    let marker = shard.marker().expect("a request reaches a shard by its marker");
    Answer::Load { marker, peak_ops, heat, accounts: shard.accounts(), is_at_rest }
}
