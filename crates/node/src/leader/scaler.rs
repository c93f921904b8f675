//! Decides when a shard splits or merges by itself.
//!
//! It splits after a few seconds of heat at most, and merges only after both siblings have been cold for `merge_after`. The
//! merged shard is cooler and smaller than one that would split, so it does not flap. With no thresholds set, it goes
//! by the node's heat (`load`), which suits any size of machine, and by where the load is heading.
//!
//! Keys are hashed, so shards of one depth all grow hot or cold together. Each waits for its nodes to finish the copies
//! that they are in, but puts up with one more for every few seconds that it has waited.

use std::time::Duration;

use ledger::{Handoff, Marker};
use routing::Target;
use wire::{Answer, PeerOp};

use super::{
    Errand,
    balance::weight,
    meter::{Meter, Sample},
    planner::{Planner, Tolerance, Wish},
};
use crate::{
    Config,
    context::Context,
    load::{accounts_that_fit, together},
    replica::Group,
};

/// Beyond this heat, queues grow quickly.
const HOT: f32 = 0.65;
/// A split for heat helps only if the new leader's node is clearly cooler.
const SPARE_HEAT: f32 = 0.45;
/// Two shards are cold if one node would be this cool with both.
const COLD: f32 = 0.4;
const DOUBT: Duration = Duration::from_secs(2);
const LONG_DOUBT: Duration = Duration::from_secs(6);
/// How long it waits for each copy that it will not put up with: if its node is hot, and otherwise.
const HOT_PATIENCE: Duration = Duration::from_secs(2);
const PATIENCE: Duration = Duration::from_secs(5);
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
        let is_divisible = marker.prefix.depth() < cx.charter().max_depth;
        if let Some((heat, reason)) = reason_to_split(meter, group, cx).filter(|_| is_divisible) {
            let is_calm = meter.has_lately(|sample| sample.is_calm);
            let patience = if heat.is_finite() || is_calm && cx.load.heat > HOT { HOT_PATIENCE } else { PATIENCE };
            let waited = cx.now - *self.hot_since.get_or_insert(cx.now);
            let doubt = if heat.is_finite() { doubt(meter, cx) } else { Duration::ZERO };
            if let Some(copies) = waited.checked_sub(doubt).map(|waited| waited.div_duration_f32(patience) as u32) {
                planner.plan(Wish::Split, Tolerance { heat, copies }, reason, group, cx);
            }
            return;
        }
        self.hot_since = None;

        let Some(sibling) = marker.prefix.sibling().filter(|_| marker.prefix.is_upper()) else { return };
        let (ops, heat) = (meter.peak_ops(policy.merge_after, cx.now), meter.peak_heat(policy.merge_after, cx.now));
        let is_one_shard = cx.hints.routes().get(sibling.first()).is_some_and(|route| route.marker.prefix == sibling);
        let is_at_rest = meter.has_measured(policy.merge_after, cx.now) && !group.consensus.roster().is_changing();
        if !is_one_shard || !is_at_rest || !is_cold(ops, heat, cx) {
            self.cold_since = None;
        } else if !std::mem::replace(&mut self.asking_sibling, true) {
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
        let Answer::Load { marker, peak_ops, heat: their_heat, accounts, cold: true } = answer else {
            return self.cold_since = None;
        };
        let policy = cx.hints.policy();
        let ops = meter.peak_ops(policy.merge_after, cx.now).saturating_add(peak_ops);
        let heat = together(meter.peak_heat(policy.merge_after, cx.now), their_heat);
        let accounts = accounts.saturating_add(group.shard.accounts());
        let is_sibling = group.shard.served().is_some_and(|own| own.is_upper() && own.sibling() == Some(marker.prefix));
        let fits = accounts <= max_accounts(&cx.config) / 4 * 3;
        if is_sibling
            && fits
            && is_cold(ops, heat, cx)
            && meter.has_measured(policy.merge_after, cx.now)
            && planner.is_idle(group)
        {
            let reason = format!(
                "it and its sibling peaked at {ops} a second over {:?}, and hold {accounts} accounts",
                policy.merge_after
            );
            (self.merging, self.ops_at_merge) = (group.shard.marker(), ops);
            let copies = (cx.now - *self.cold_since.get_or_insert(cx.now)).div_duration_f32(PATIENCE) as u32;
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

/// How long heat must last before it is believed. A copy, a checkpoint or a stall heats a node too, and a needless split
/// heats six more. A shard with much less load than another node leads is doubted longest, so that the largest go first.
fn doubt(meter: &Meter, cx: &Context) -> Duration {
    if weight(meter.ops()) < cx.neighbours.most_led() / 3 * 2 {
        LONG_DOUBT
    } else if meter.forecast() > meter.ops() {
        Duration::ZERO
    } else {
        DOUBT
    }
}

/// With the most heat that the new leader's node may have.
fn reason_to_split(meter: &Meter, group: &Group, cx: &Context) -> Option<(f32, String)> {
    let (ops, accounts) = (meter.ops(), group.shard.accounts());
    if accounts > max_accounts(&cx.config) {
        return Some((f32::INFINITY, format!("it holds {accounts} accounts")));
    }
    let forecast = meter.forecast();
    let growth = forecast as f32 / ops.max(1) as f32;
    let hot = match cx.hints.policy().split_above {
        Some(limit) if meter.has_lately(|sample| sample.ops > limit) => {
            (f32::INFINITY, format!("it takes {ops} a second, over {limit}"))
        }
        None if ops >= MIN_HOT_OPS.max(cx.load.hottest_ops) && meter.has_lately(|it| it.node_heat * growth > HOT) => {
            let trend = if forecast > ops { format!(" and is heading for {forecast}") } else { String::new() };
            (SPARE_HEAT, format!("it takes {ops} a second{trend}, and its node's heat is {:.2}", cx.load.heat))
        }
        _ => return None,
    };
    (meter.divisible_share(cx.charter().max_depth) >= MIN_DIVISIBLE).then_some(hot)
}

fn is_cold(ops: u32, heat: f32, cx: &Context) -> bool {
    let policy = cx.hints.policy();
    let would_stay_merged = policy.split_above.is_none_or(|limit| ops <= limit / 4 * 3);
    would_stay_merged && policy.merge_below.map_or(heat < COLD || ops < COLD_OPS, |limit| ops < limit)
}

/// The answer to a sibling that thinks of merging.
pub(super) fn report_load(meter: &Meter, group: &Group, cx: &Context) -> Answer {
    let (shard, span) = (&group.shard, cx.hints.policy().merge_after);
    let (peak_ops, heat) = (meter.peak_ops(span, cx.now), meter.peak_heat(span, cx.now));
    let cold = meter.has_measured(span, cx.now) && shard.giving().is_none() && shard.taking().is_none();
    let marker = shard.marker().expect("a request reaches a shard by its marker");
    Answer::Load { marker, peak_ops, heat, accounts: shard.accounts(), cold }
}
