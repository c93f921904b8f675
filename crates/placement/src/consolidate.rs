//! When the load is low, packs replicas onto few nodes, so that the rest hold nothing and can be switched off.
//!
//! **Invariant:** consolidation ends. Nodes are ranked by how many replicas they hold, and then by address, and a
//! replica moves only up that ranking. So each leader can decide for itself, and none undoes another's move. Nor does
//! a move for strain: a node is filled only so far that it could take all the work of the node being emptied.
//!
//! The accounts on one node are capped too, which leaves **headroom**. To shed load, a node must first copy out half
//! of each shard that it holds. That takes time in proportion to its accounts, so an overfull node cannot split fast
//! enough when the load returns. Consolidation stops at the cap, and a node gives a replica away if merges, or two
//! leaders that chose it at once, have taken it over the cap.

use rand::{Rng, seq::IteratorRandom};
use wire::{Addr, Condition, Intent, Member, NodeCapacity};

use crate::{
    Need, ShardLoad, ShardView, View,
    node_load::{combined_heat, leader_load},
    params::{CONSOLIDATED_HEAT, CONSOLIDATED_MEMORY, COOL, LIGHT_CONSOLIDATED_HEAT, LIGHT_OPS, OUTGROWN, SURVEY_SIZE},
};

/// A consolidating move, for a shard whose load has been low for long enough and is not rising.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Consolidation {
    /// The shard's peak ops in the last `merge_after`.
    peak_ops: u32,
    /// That peak as a multiple of its present load.
    peak_factor: f32,
    max_accounts: u64,
    light_ops: u32,
}

impl Consolidation {
    /// The voter that might move, and some nodes that might take it.
    pub fn find<'a>(
        load: &ShardLoad,
        shard: &ShardView<'a>,
        view: &View,
        rng: &mut impl Rng,
    ) -> Option<(Consolidation, &'a Member, Vec<Addr>)> {
        let policy = view.policy;
        // Merges go first, as each leaves fewer replicas to move.
        if !load.has_settled(policy.merge_after * 5 / 4, view.now) {
            return None;
        }
        let peak_ops = load.peak_ops(policy.merge_after, view.now);
        // The halves of a split begin at half its threshold. Near that the load is high, however cool the nodes are.
        if policy.split_above.is_some_and(|limit| peak_ops > limit / 3) {
            return None;
        }
        let peak_factor = leader_load(peak_ops) as f32 / load.leader_load() as f32;
        let in_use = view.replicas_by_node();
        let moves = view.rosters().filter(|roster| roster.is_changing()).count();
        if peak_factor >= OUTGROWN || in_use.len().saturating_sub(moves) <= policy.min_nodes as usize {
            return None;
        }

        let voters = &shard.roster.voters;
        let rank = |addr: &Addr| (in_use.get(addr).copied(), addr.clone());
        let candidates_for = |from: &Member| {
            let staying = voters.iter().filter(|voter| *voter != from).map(|voter| view.domain_of(voter));
            let is_candidate = |node: &&Addr| {
                rank(node) > rank(&from.addr)
                    && view.intent(node) == Intent::Serve
                    && voters.iter().all(|voter| voter.addr != **node)
                    && view.has_room_in_zone(node, staying.clone())
            };
            Vec::from_iter(in_use.keys().copied().filter(is_candidate).cloned())
        };
        // The voter on the emptiest node may be on the fullest of its zone, and have nowhere to go.
        let mut ranked = Vec::from_iter(voters);
        ranked.sort_by_key(|voter| rank(&voter.addr));
        let (from, candidates) = ranked.into_iter().map(|it| (it, candidates_for(it))).find(|it| !it.1.is_empty())?;
        let candidates = candidates.into_iter().choose_multiple(rng, SURVEY_SIZE);
        let (max_accounts, light_ops) = (max_accounts(view), view.ops_here(LIGHT_OPS));
        let consolidation = Consolidation { peak_ops, peak_factor, max_accounts, light_ops };
        Some((consolidation, from, candidates))
    }

    /// The fullest node that has room. If that node is in a copy the move waits, because from any other node the
    /// replica would have to move again.
    pub fn target(&self, source: &NodeCapacity, need: &Need, others: &[NodeCapacity]) -> Option<NodeCapacity> {
        let incoming = source.steady_heat?;
        let stays_cool = |node: &NodeCapacity, heat: f32| {
            let is_light = self.peak_ops.saturating_mul(node.replicas + 1) < self.light_ops;
            let limit = if is_light { LIGHT_CONSOLIDATED_HEAT } else { CONSOLIDATED_HEAT };
            combined_heat(heat, incoming) * self.peak_factor < limit
        };
        let has_room = |node: &&NodeCapacity| {
            need.allows(node)
                && node.condition == Condition::Fit
                && rank(node) > rank(source)
                && node.accounts + need.accounts <= cap(self.max_accounts, node.accounts_that_fit)
                && node.steady_heat.is_none_or(|heat| stays_cool(node, heat))
        };
        // Whatever the source leads will be led by one of the voters that stay.
        let mut staying = others.iter().filter(|node| need.avoid.contains(&node.domain));
        let can_be_led =
            source.leader_load == 0 || staying.any(|node| node.steady_heat.is_some_and(|heat| stays_cool(node, heat)));
        let fullest = others.iter().filter(has_room).max_by_key(|node| rank(node))?;
        (can_be_led && fullest.steady_heat.is_some()).then(|| fullest.clone())
    }

    /// Whether the load is now well above what the move was planned for.
    pub fn is_outgrown(&self, load: &ShardLoad) -> bool {
        load.is_recently(|sample| leader_load(sample.ops) as f32 > leader_load(self.peak_ops) as f32 * OUTGROWN)
    }
}

fn rank(node: &NodeCapacity) -> (u32, &Addr) {
    (node.replicas, &node.addr)
}

/// The cap on one node's accounts. An operator who sets `split_above` has chosen the headroom, so then there is none.
fn max_accounts(view: &View) -> u64 {
    if view.splits_by_heat() { view.limits.consolidated_accounts } else { u64::MAX }
}

/// The same for a node with this much memory, part of which is also left free.
fn cap(max_accounts: u64, accounts_that_fit: u64) -> u64 {
    max_accounts.min((accounts_that_fit as f64 * CONSOLIDATED_MEMORY) as u64)
}

/// Whether the voter's node seems to be over the cap. Keys are hashed, so this shard's size tells the size of all.
pub(crate) fn lacks_headroom(voter: &Member, load: &ShardLoad, shard: &ShardView, view: &View) -> bool {
    let Some(own) = shard.served else { return false };
    let held = view.routes.spans().filter(|(_, route)| route.roster.voters.iter().any(|it| it.addr == voter.addr));
    let shards_like_this: f64 = held.map(|(span, _)| 2f64.powi(i32::from(own.depth()) - i32::from(span.depth()))).sum();
    shards_like_this * shard.accounts as f64 > cap(max_accounts(view), view.limits.accounts_that_fit) as f64
        && load.has_settled(view.policy.merge_after, view.now)
}

/// Where a node over the cap sends a replica: the fullest cool node that stays under it, so that few more are in use.
pub(crate) fn headroom_target(
    source: &NodeCapacity,
    need: &Need,
    others: Vec<NodeCapacity>,
    view: &View,
) -> Option<NodeCapacity> {
    let cap = |node: &NodeCapacity| cap(max_accounts(view), node.accounts_that_fit);
    let has_room = |node: &NodeCapacity| {
        need.allows(node)
            && node.condition == Condition::Fit
            && node.steady_heat.is_some_and(|heat| heat < COOL)
            && node.accounts + need.accounts <= cap(node)
    };
    others.into_iter().filter(has_room).max_by_key(|node| node.accounts).filter(|_| source.accounts > cap(source))
}
