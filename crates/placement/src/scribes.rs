//! Which nodes should be a group's scribes: three on machines of their own, as far apart as voters must be.
//!
//! So one machine takes a voter or a scribe with it, and one zone at most one of each. Copysets are paired, and each scribes for the
//! other. A node then gains three peers, however many shards it holds.

use wire::{Addr, FailureDomain, Intent, NodeRecord, Roster, SCRIBES, Scribe};

use crate::{View, copysets::Copysets};

fn is_beside_a_member(domain: &FailureDomain, roster: &Roster, view: &View) -> bool {
    roster.members().any(|member| domain.shares_machine(view.domain_of(member)))
}

/// None if there are too few such nodes, beside those that are `shunned`.
pub fn choose(roster: &Roster, shunned: &[Addr], view: &View) -> Option<Vec<Addr>> {
    let is_free = |node: &&NodeRecord| {
        node.intent == Intent::Serve && !shunned.contains(&node.addr) && !is_beside_a_member(&node.domain, roster, view)
    };
    // That spares the work of finding the copysets.
    if view.spread.places(view.records.values().filter(is_free).map(|node| &node.domain)) < SCRIBES {
        return None;
    }
    let mut sets = Vec::from_iter(Copysets::of(view).all());
    let own = sets.iter().position(|set| set.contains(view.addr)).unwrap_or(0);
    let partner = if own ^ 1 < sets.len() { own ^ 1 } else { own.saturating_sub(1) };
    sets.rotate_left(partner);
    let nodes = sets.iter().flatten().map(|addr| &view.records[addr]).filter(is_free);
    let chosen = view.spread.pick(nodes, |node| &node.domain);
    (chosen.len() == SCRIBES).then(|| chosen.into_iter().map(|node| node.addr.clone()).collect())
}

/// Whether they could still be chosen, by the machines and zones that their nodes name now.
pub fn are_apart(scribes: &[Scribe], roster: &Roster, view: &View) -> bool {
    let domains = Vec::from_iter(scribes.iter().filter_map(|it| Some(&view.records.get(&it.addr)?.domain)));
    domains.iter().all(|domain| !is_beside_a_member(domain, roster, view))
        && view.spread.places(domains.iter().copied()) == domains.len()
}
