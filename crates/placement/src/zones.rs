//! Gives each node of a returning zone its share of the replicas.
//!
//! While a zone is out, every group waits for a place in it. Its nodes then start one after another, and the first would be given
//! the whole ledger. So for a while each replica waits for the node that it belongs on. A node that is later still gets its share
//! by moves.

use std::{collections::BTreeSet, time::Duration};

use wire::{Addr, Condition, Intent, Member, NodeCapacity};

use crate::{
    Need, ShardLoad, ShardView, View,
    params::{HIGH_SHARE_OF_SPLIT_ABOVE, ZONE_RETURN_REPLACE_AFTERS},
};

/// What one repair has seen of the zone in which it needs a place.
#[derive(Default)]
pub struct ZoneReturn {
    /// Whether there was a place just after the voter fell silent, if this leader looked then.
    pub had_place_at_first: Option<bool>,
    was_out: bool,
    /// The nodes that held replicas, and were silent while there was no place.
    absent: BTreeSet<Addr>,
    /// Since when some node there could have taken the replica.
    has_place_since: Option<Duration>,
}

impl ZoneReturn {
    /// The node that the repair should use now, given the `best` of a survey's `answers`, and the nodes that were `silent` in it.
    pub fn review(
        &mut self,
        best: Option<NodeCapacity>,
        need: &Need,
        answers: &[NodeCapacity],
        silent: &[&Addr],
        view: &View,
    ) -> Option<NodeCapacity> {
        let Some(best) = best else {
            (self.was_out, self.has_place_since) = (self.was_out || !silent.is_empty(), None);
            let held = view.replicas_by_node();
            self.absent.extend(silent.iter().copied().filter(|node| held.contains_key(node)).cloned());
            return None;
        };
        let Some(zone) = best.domain.zone() else { return Some(best) };
        // A node that has only just started takes no replica yet, and is waited for like a silent one.
        let is_starting =
            |node: &&NodeCapacity| node.condition == Condition::Leaving && view.intent(&node.addr) == Intent::Serve;
        let in_zone = answers.iter().filter(|node| node.domain.zone() == Some(zone));
        let starting = in_zone.clone().filter(is_starting).count();
        let answered = in_zone.count() - starting;
        let silent = starting + silent.iter().filter(|node| view.zone_of(node) == Some(zone)).count();
        self.was_out |= self.had_place_at_first == Some(false) && silent > answered;
        let timeout = view.limits.replace_after * ZONE_RETURN_REPLACE_AFTERS;
        let has_waited = view.now >= *self.has_place_since.get_or_insert(view.now) + timeout;
        // A node that stands in for the only one in use in its zone gets no more than that had.
        let in_use = || view.replicas_by_node().into_keys().filter(|node| view.zone_of(node) == Some(zone));
        let stands_in = |node: &Addr| *node == best.addr && !self.absent.contains(node);
        let may_overfill = self.was_out && silent > 0 && in_use().filter(|node| !stands_in(node)).count() > 1;
        (!may_overfill || need.is_first_choice(&best.addr) || has_waited && (need.fits(&best) || silent <= answered))
            .then_some(best)
    }

    /// Whether the last survey found no place at all.
    pub fn is_out(&self) -> bool {
        self.was_out && self.has_place_since.is_none()
    }
}

/// A voter whose node holds more replicas than those of all the others, and two more than some other node of its zone. The nodes of
/// a copyset hold equally many.
///
/// Consolidation fills nodes on purpose, so there is none while the load may be low enough for that. Heat and memory then bound
/// what a node holds.
pub(crate) fn overfilled<'a>(load: &ShardLoad, shard: &ShardView<'a>, view: &View) -> Option<&'a Member> {
    let is_high = |limit: u32| load.is_recently(|sample| sample.ops as f32 > limit as f32 * HIGH_SHARE_OF_SPLIT_ABOVE);
    if view.zone_of(view.addr).is_none() || view.policy.autoscale && !view.policy.split_above.is_some_and(is_high) {
        return None;
    }
    let (voters, counts) = (&shard.roster.voters, view.replicas_by_node());
    let held = |node: &Addr| counts.get(node).copied().unwrap_or(0);
    let fullest = voters.iter().max_by_key(|voter| held(&voter.addr))?;
    let (zone, most) = (view.zone_of(&fullest.addr)?, held(&fullest.addr));
    let is_emptier =
        |node: &Addr| view.zone_of(node) == Some(zone) && view.intent(node) == Intent::Serve && held(node) + 2 <= most;
    let stands_out = voters.iter().all(|voter| voter == fullest || held(&voter.addr) < most);
    (stands_out && view.nodes.iter().any(is_emptier)).then_some(fullest)
}

/// Where an [`overfilled`] node sends a replica. Each such move narrows a gap, so they end.
pub(crate) fn emptier_node(source: &NodeCapacity, need: &Need, mut others: Vec<NodeCapacity>) -> Option<NodeCapacity> {
    others.retain(|node| {
        node.domain.shares_zone(&source.domain)
            && node.condition == Condition::Fit
            && node.replicas + 2 <= source.replicas
            && need.fits(node)
    });
    need.choose(&others).cloned()
}
