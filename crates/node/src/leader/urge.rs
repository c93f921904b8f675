//! Why a shard wants to split, and what it will put up with to do so.
//!
//! An operator's threshold and a shard's size are simply obeyed. With no threshold it goes by the node's heat (`load`),
//! which suits any size of machine. **Those splits end**, however slow the cluster: each needs a load or a queue of
//! the shard's own, and a node that would lead less with the half than this one leads now. That node must be cool,
//! unless this one is swamped.
//!
//! Keys are hashed, so shards of one depth all grow hot together. Each waits for its nodes to finish the copies that
//! they are in, but puts up with one more for every few seconds that it has waited. Only a race has no time for that.

use std::time::Duration;

use super::{
    balance::weight,
    meter::{Meter, Sample},
    planner::Tolerance,
};
use crate::{Config, context::Context, group::Group, load::accounts_that_fit};

/// Beyond this heat, queues grow quickly.
const HOT: f32 = 0.65;
/// Up to this heat, a node has time to spare.
pub(super) const COOL: f32 = 0.45;
/// Below this, whatever keeps the node busy is not this shard's payments.
pub(super) const MIN_HOT_OPS: u32 = 4_000;
/// What that many a second leave open, if each waits for longer than a caller should.
const MIN_QUEUE: usize = 128;
/// A load that will soon have grown by this much could outrun a copy.
const STEEP: f32 = 1.3;
/// Loads that differ by this much are a split apart.
const UNLIKE: f32 = 1.5;
/// How long heat must last before it is believed. A copy or a checkpoint heats a node too, and a needless split heats
/// six more. A shard that is lighter than most is doubted longest, so that the largest go first.
const DOUBT: Duration = Duration::from_millis(1500);
const LONG_DOUBT: Duration = Duration::from_secs(6);
/// How long it waits for each copy that it will not put up with: if its node is hot, and otherwise.
const HOT_PATIENCE: Duration = Duration::from_secs(2);
pub(super) const PATIENCE: Duration = Duration::from_secs(5);
/// No split divides one account, so at least this share of the load must lie elsewhere.
const MIN_DIVISIBLE: f32 = 0.3;
/// The most accounts that can be moved in a few seconds.
const MAX_ACCOUNTS: u64 = 16_000_000;

/// A node must have room for several replicas.
pub(super) fn max_accounts(config: &Config) -> u64 {
    MAX_ACCOUNTS.min(accounts_that_fit(config) / 4)
}

/// Whether a split cannot afford to be gentle: the load is growing steeply, or has swamped the node. What a swamped node
/// gets done is level, or even falls, however fast the load grows.
pub(super) fn is_racing(meter: &Meter, cx: &Context) -> bool {
    let is_steep = meter.ops() >= MIN_HOT_OPS && meter.growth() >= STEEP;
    goes_by_heat(cx) && (is_steep || swamps(meter, cx))
}

/// It goes by the shard's queue, since a swamped node may get less done than a warm one.
fn swamps(meter: &Meter, cx: &Context) -> bool {
    meter.has_lately(|sample| sample.is_swamped && sample.open_requests >= MIN_QUEUE) && is_among_hottest(meter, cx)
}

/// Whether the operator has left it to the ledger to tell when a shard is hot.
pub(super) fn goes_by_heat(cx: &Context) -> bool {
    cx.hints.policy().split_above.is_none()
}

fn is_among_hottest(meter: &Meter, cx: &Context) -> bool {
    meter.ops() as f32 * UNLIKE >= cx.load.hottest_ops as f32
}

#[derive(Clone, Copy)]
pub(super) enum Urge {
    Size,
    Threshold(u32),
    /// Its node is hot, or soon will be.
    Heat,
    /// The same, and it [has no time to lose](is_racing).
    Race,
    /// The others have found less load too much, and its own is still rising. On a small machine heat can stay level
    /// right up to the limit.
    Outlier,
}

impl Urge {
    pub fn of(meter: &Meter, group: &Group, cx: &Context) -> Option<Urge> {
        let max_depth = cx.env.cluster_config().max_depth;
        group.shard.marker().filter(|marker| marker.prefix.depth() < max_depth)?;
        if group.shard.accounts() > max_accounts(&cx.env.config) {
            return Some(Urge::Size);
        }
        let urge = match cx.hints.policy().split_above {
            Some(limit) => {
                (meter.ops() > limit && meter.has_lately(|it| it.ops > limit)).then_some(Urge::Threshold(limit))
            }
            None => Urge::by_heat(meter, cx),
        };
        urge.filter(|_| meter.divisible_share(max_depth) >= MIN_DIVISIBLE)
    }

    fn by_heat(meter: &Meter, cx: &Context) -> Option<Urge> {
        // If the node was cool under as much load, then a copy, a disk, the network or a crowded machine is to blame.
        let has_carried_it = !meter.has_risen() && meter.had_at_first(|sample| sample.node_heat < COOL);
        let heat = |sample: &Sample| match has_carried_it {
            false => sample.node_heat,
            true if sample.is_calm => sample.node_busy,
            true => 0.0,
        };
        let growth = meter.growth();
        let is_to_blame = meter.ops() >= MIN_HOT_OPS || swamps(meter, cx);
        let is_over = |limit| is_to_blame && meter.has_lately(|sample| heat(sample) * growth > limit);
        let is_heavy = |sample: &Sample| weight(sample.ops) as f32 > typical_weight(cx) * UNLIKE;

        if is_over(HOT) && is_racing(meter, cx) {
            Some(Urge::Race)
        } else if is_over(HOT) && is_among_hottest(meter, cx) {
            Some(Urge::Heat)
        } else {
            (is_over(COOL) && meter.has_risen() && meter.has_lately(is_heavy)).then_some(Urge::Outlier)
        }
    }

    /// None while it is still in doubt.
    pub fn tolerance(self, waited: Duration, meter: &Meter, cx: &Context) -> Option<Tolerance> {
        let copies = |doubt, patience| Some(waited.checked_sub(doubt)?.div_duration_f32(patience) as u32);
        let led = cx.load.led.saturating_sub(weight(meter.ops() / 2));
        let helpful = |copies| Tolerance { heat: COOL, led, copies };
        match self {
            Urge::Size | Urge::Threshold(_) => {
                let is_hot = meter.has_lately(|sample| sample.is_calm && sample.node_heat > HOT);
                let copies = copies(Duration::ZERO, if is_hot { HOT_PATIENCE } else { PATIENCE })?;
                Some(Tolerance { copies, ..Tolerance::ANY })
            }
            // In a full cluster every node is warm, and any that leads less is better than one that cannot keep up.
            Urge::Race if swamps(meter, cx) => Some(Tolerance { led, ..Tolerance::ANY }),
            Urge::Race => Some(helpful(u32::MAX)),
            Urge::Heat | Urge::Outlier => {
                let is_light = cx.load.led as f32 * UNLIKE < typical_weight(cx);
                copies(if is_light { LONG_DOUBT } else { DOUBT }, HOT_PATIENCE).map(helpful)
            }
        }
    }

    pub fn reason(self, meter: &Meter, group: &Group, cx: &Context) -> String {
        let (ops, heat) = (meter.ops(), cx.load.heat);
        match self {
            Urge::Size => format!("it holds {} accounts", group.shard.accounts()),
            Urge::Threshold(limit) => format!("it takes {ops} a second, over {limit}"),
            Urge::Heat => format!("it takes {ops} a second, and its node's heat is {heat:.2}"),
            Urge::Race if swamps(meter, cx) => format!("it takes {ops} a second, and its node cannot keep up"),
            Urge::Race => {
                let forecast = ops as f32 * meter.growth();
                format!("it takes {ops} a second and is heading for {forecast:.0}, and its node's heat is {heat:.2}")
            }
            Urge::Outlier => format!("it takes {ops} a second, far more than most, and its node's heat is {heat:.2}"),
        }
    }
}

/// What most other leading nodes lead. With none, it is what this one does.
fn typical_weight(cx: &Context) -> f32 {
    cx.peers.median_led().unwrap_or(cx.load.led) as f32
}
