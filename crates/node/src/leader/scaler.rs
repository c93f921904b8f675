//! Decides when a shard splits or merges by itself.
//!
//! It splits after a second of heat, and merges only after both siblings have been cold for `merge_after`. The
//! merged shard is at most three quarters as hot and as large as one that would split, so it does not
//! flap. With no thresholds set, heat is the share of time that the node works, which suits any size of machine.

use ledger::{Handoff, Marker};
use routing::Target;
use wire::{Answer, PeerOp};

use super::{
    Errand,
    meter::{Meter, Sample},
    planner::{Planner, Wish},
};
use crate::{Config, context::Context, load::accounts_that_fit, replica::Group};

/// A node that works this share of its time is hot: beyond it, queues grow quickly.
const HOT_BUSY: f32 = 0.65;
/// A split for heat helps only if the new leader's node is clearly cooler.
const SPARE_BUSY: f32 = 0.45;
/// Two shards are cold if one node could carry both in this share of its time.
const COLD_BUSY: f32 = 0.25;
/// Below this, whatever keeps the node busy is not this shard's payments.
const MIN_HOT_OPS: u32 = 4_000;
/// Any node carries this. At such rates its time goes on entries, however little they hold, and a merge saves that.
const COLD_OPS: u32 = 3_000;
/// No split divides one account, so at least this share of the load must lie elsewhere.
const MIN_DIVISIBLE: f32 = 0.3;
/// The most accounts that can be moved in a few seconds.
const MAX_ACCOUNTS: u64 = 16_000_000;

/// A node must have room for several replicas.
fn max_accounts(config: &Config) -> u64 {
    MAX_ACCOUNTS.min(accounts_that_fit(config) / 4)
}

#[derive(Default)]
pub(super) struct Scaler {
    asking_sibling: bool,
    /// The marker under which it last decided to merge. An operator's merge is not its to take back.
    merging: Option<Marker>,
    /// The two shards' rate together at that time.
    ops_at_merge: u32,
}

impl Scaler {
    /// The planner must be idle.
    pub fn review(&mut self, meter: &Meter, planner: &mut Planner, group: &Group, cx: &mut Context) {
        let policy = cx.hints.policy();
        let Some(marker) = group.shard.marker().filter(|_| policy.autoscale) else { return };
        if let Some((wish, reason)) =
            reason_to_split(meter, group, cx).filter(|_| marker.prefix.depth() < cx.charter().max_depth)
        {
            return planner.plan(wish, reason, group, cx);
        }
        let Some(sibling) = marker.prefix.sibling().filter(|_| marker.prefix.is_upper()) else { return };
        let (ops, busy) = meter.peak(policy.merge_after, cx.now);
        let is_one_shard = cx.hints.routes().get(sibling.first()).is_some_and(|route| route.marker.prefix == sibling);
        if is_one_shard
            && !self.asking_sibling
            && meter.has_measured(policy.merge_after, cx.now)
            && is_cold(ops, busy, cx)
        {
            self.asking_sibling = true;
            group.call(PeerOp::Load(sibling.first()), Target::Owner, Errand::SiblingLoad, cx);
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
        let Answer::Load { marker, peak_ops, peak_busy, accounts, cold: true } = answer else { return };
        let policy = cx.hints.policy();
        let (ops, busy) = meter.peak(policy.merge_after, cx.now);
        let (ops, busy, accounts) =
            (ops.saturating_add(peak_ops), busy + peak_busy, accounts.saturating_add(group.shard.accounts()));
        let is_sibling = group.shard.served().is_some_and(|own| own.is_upper() && own.sibling() == Some(marker.prefix));
        let fits = accounts <= max_accounts(&cx.config) / 4 * 3;
        if is_sibling
            && fits
            && is_cold(ops, busy, cx)
            && meter.has_measured(policy.merge_after, cx.now)
            && planner.is_idle(group)
        {
            let reason = format!(
                "it and its sibling peaked at {ops} a second over {:?}, and hold {accounts} accounts",
                policy.merge_after
            );
            (self.merging, self.ops_at_merge) = (group.shard.marker(), ops);
            planner.plan(Wish::Merge(marker), reason, group, cx);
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

fn reason_to_split(meter: &Meter, group: &Group, cx: &Context) -> Option<(Wish, String)> {
    let (ops, accounts, anywhere) = (meter.ops(), group.shard.accounts(), Wish::Split { max_busy: f32::INFINITY });
    if accounts > max_accounts(&cx.config) {
        return Some((anywhere, format!("it holds {accounts} accounts")));
    }
    let hot = match cx.hints.policy().split_above {
        Some(limit) if meter.has_lately(|sample| sample.ops > limit) => {
            (anywhere, format!("it takes {ops} a second, over {limit}"))
        }
        None if ops >= MIN_HOT_OPS.max(cx.load.hottest_ops)
            && meter.has_lately(|sample| sample.node_busy > HOT_BUSY) =>
        {
            (
                Wish::Split { max_busy: SPARE_BUSY },
                format!("it takes {ops} a second, and its node is {:.0}% busy", cx.load.busy * 100.0),
            )
        }
        _ => return None,
    };
    (meter.divisible_share(cx.charter().max_depth) >= MIN_DIVISIBLE).then_some(hot)
}

fn is_cold(ops: u32, busy: f32, cx: &Context) -> bool {
    let policy = cx.hints.policy();
    let would_stay_merged = policy.split_above.is_none_or(|limit| ops <= limit / 4 * 3);
    would_stay_merged && policy.merge_below.map_or(busy < COLD_BUSY || ops < COLD_OPS, |limit| ops < limit)
}

/// The answer to a sibling that thinks of merging.
pub(super) fn report_load(meter: &Meter, group: &Group, cx: &Context) -> Answer {
    let (shard, span) = (&group.shard, cx.hints.policy().merge_after);
    let (peak_ops, peak_busy) = meter.peak(span, cx.now);
    let cold = meter.has_measured(span, cx.now) && shard.giving().is_none() && shard.taking().is_none();
    let marker = shard.marker().expect("a request reaches a shard by its marker");
    Answer::Load { marker, peak_ops, peak_busy, accounts: shard.accounts(), cold }
}
