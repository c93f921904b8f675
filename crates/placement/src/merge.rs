//! When two siblings should merge.
//!
//! **Invariant:** a merged shard is cooler and smaller than one that would split. With this hysteresis a steady load
//! does not make shards split and merge by turns. The upper sibling decides, since it is the giver.

use types::Prefix;

use crate::{
    ShardLoad, ShardView, SiblingLoad, View,
    node_load::combined_heat,
    params::{COLD, COLD_OPS, MIN_HOT_OPS, STEEP_GROWTH},
    split::max_accounts,
};

/// Whether the shard, by its own load alone, is cold enough that its sibling should be asked.
pub(crate) fn is_candidate(sibling: Prefix, load: &ShardLoad, shard: &ShardView, view: &View) -> bool {
    let span = view.policy.merge_after;
    let is_one_shard = view.routes.get(sibling.first()).is_some_and(|route| route.marker.prefix == sibling);
    is_one_shard
        && !shard.roster.is_changing()
        && load.has_settled(span, view.now)
        && is_cold(load.peak_ops(span, view.now), load.peak_heat(span, view.now), view)
}

/// The two shards' peak ops together, if they should merge.
pub(crate) fn merged_ops(sibling: &SiblingLoad, load: &ShardLoad, shard: &ShardView, view: &View) -> Option<u32> {
    let span = view.policy.merge_after;
    let ops = load.peak_ops(span, view.now).saturating_add(sibling.peak_ops);
    let heat = combined_heat(load.peak_heat(span, view.now), sibling.heat);
    let is_sibling = shard.served.is_some_and(|own| own.is_upper() && own.sibling() == Some(sibling.marker.prefix));
    let fits = sibling.accounts.saturating_add(shard.accounts) <= max_accounts(view) / 4 * 3;
    let are_at_rest = sibling.is_at_rest && load.has_settled(span, view.now);
    (is_sibling && fits && are_at_rest && is_cold(ops, heat, view)).then_some(ops)
}

/// Whether the load has come back, or is on its way, since a merge was planned for `planned_ops`. The copy itself keeps the node busy,
/// so this goes by ops and not by heat.
pub(crate) fn has_load_returned(planned_ops: u32, load: &ShardLoad, view: &View) -> bool {
    let limit = view.policy.merge_below.unwrap_or(planned_ops.max(view.ops_here(MIN_HOT_OPS)) * 2);
    load.is_recently(|sample| sample.ops > limit)
        || view.splits_by_heat() && load.growth() >= STEEP_GROWTH && load.ops() > planned_ops
}

fn is_cold(ops: u32, heat: f32, view: &View) -> bool {
    let would_stay_merged = view.policy.split_above.is_none_or(|limit| ops <= limit / 4 * 3);
    would_stay_merged
        && view.policy.merge_below.map_or(heat < COLD || ops < view.ops_here(COLD_OPS), |limit| ops < limit)
}
