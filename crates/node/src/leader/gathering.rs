//! When the load is low, replicas gather on few nodes, so that the rest hold nothing and can be switched off.
//!
//! **Invariant:** gathering ends. Nodes are ranked by how many replicas they hold, and then by address, and a replica
//! moves only up that ranking. So each leader can decide for itself, and none undoes another's move. Nor does relief:
//! a node is filled only so far that it would not be strained even if it took on all the work of the node being emptied.

use rand::seq::IteratorRandom;
use wire::{Addr, Condition, Intent, Member, Room};

use super::{balance::weight, meter::Meter, placement::Need, spreading, survey::NODES_ASKED};
use crate::{context::Context, group::Group, load::together};

/// How hot a node may become. The rest is for the load to grow while shards split again.
const FULL_HEAT: f32 = 0.4;
/// With fewer transfers and reads than this on all of a node's replicas, its heat is the cost of keeping them going.
/// That hardly grows with the load, so the node may be hotter.
const LIGHT_OPS: u32 = 8_000;
const LIGHT_FULL_HEAT: f32 = 0.55;
/// The share of its memory that is filled. The rest is for a merge, or for the replicas of a node that fails.
const FULL_MEMORY: f64 = 0.75;
/// A load that has grown by this much is no longer the one that a move was planned for.
const OUTGROWN: f32 = 1.5;

/// A shard whose load has been low for long enough, and is not rising.
#[derive(Clone, Copy)]
pub(super) struct Gathering {
    /// The most that it has had lately, and that as a multiple of the present.
    peak_ops: u32,
    swing: f32,
    most_accounts: u64,
}

/// The voter that might move, and some nodes that might take it.
pub(super) fn look<'a>(
    meter: &Meter,
    group: &'a Group,
    cx: &mut Context,
) -> Option<(Gathering, &'a Member, Vec<Addr>)> {
    let policy = cx.hints.policy();
    // Merges go first, as each leaves fewer replicas to move.
    if !meter.has_settled(policy.merge_after * 5 / 4, cx.env.now) {
        return None;
    }
    let peak_ops = meter.peak_ops(policy.merge_after, cx.env.now);
    // The halves of a split begin at half its threshold. Near that it is still the rush, however cool the nodes are.
    if policy.split_above.is_some_and(|limit| peak_ops > limit / 3) {
        return None;
    }
    let swing = weight(peak_ops) as f32 / weight(meter.ops()) as f32;
    let night = Gathering { peak_ops, swing, most_accounts: spreading::most_accounts(cx) };

    let (in_use, voters) = (cx.hints.replicas_by_node(), &group.consensus.roster().voters);
    let moves = cx.hints.routes().spans().filter(|(_, route)| route.roster.is_changing()).count();
    if night.swing >= OUTGROWN || in_use.len().saturating_sub(moves) <= policy.min_nodes as usize {
        return None;
    }
    let rank = |addr: &Addr| (in_use.get(addr).copied(), addr.clone());
    let from = voters.iter().min_by_key(|voter| rank(&voter.addr))?;
    let is_candidate = |node: &&Addr| {
        rank(node) > rank(&from.addr)
            && cx.hints.intent(node) == Intent::Serve
            && voters.iter().all(|it| it.addr != **node)
    };
    let candidates = Vec::from_iter(in_use.keys().copied().filter(is_candidate).cloned());
    let candidates = candidates.into_iter().choose_multiple(&mut cx.env.rng, NODES_ASKED);
    (!candidates.is_empty()).then_some((night, from, candidates))
}

impl Gathering {
    /// The fullest node that has room. If it is in a copy it is waited for: from any other the replica would move again.
    pub fn target(&self, source: &Room, need: &Need, rooms: &[Room]) -> Option<Room> {
        let incoming = source.steady_heat?;
        let stays_cool = |room: &Room, heat: f32| {
            let is_light = self.peak_ops.saturating_mul(room.replicas + 1) < LIGHT_OPS;
            together(heat, incoming) * self.swing < if is_light { LIGHT_FULL_HEAT } else { FULL_HEAT }
        };
        let has_room = |room: &&Room| {
            need.allows(room)
                && room.condition == Condition::Fit
                && rank(room) > rank(source)
                && (room.accounts + need.accounts) as f64 <= room.accounts_that_fit as f64 * FULL_MEMORY
                && room.accounts + need.accounts <= self.most_accounts
                && room.steady_heat.is_none_or(|heat| stays_cool(room, heat))
        };
        // Whatever the source leads will be led by one of the voters that stay.
        let mut staying = rooms.iter().filter(|room| need.avoid.contains(&room.machine));
        let can_be_led = source.led == 0 || staying.any(|it| it.steady_heat.is_some_and(|heat| stays_cool(it, heat)));
        let fullest = rooms.iter().filter(has_room).max_by_key(|room| rank(room))?;
        (can_be_led && fullest.steady_heat.is_some()).then(|| fullest.clone())
    }

    pub fn is_outgrown_by(&self, present_weight: u32) -> bool {
        present_weight as f32 > weight(self.peak_ops) as f32 * OUTGROWN
    }
}

fn rank(room: &Room) -> (u32, &Addr) {
    (room.replicas, &room.addr)
}
