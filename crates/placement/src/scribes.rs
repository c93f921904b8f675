//! Which nodes should be a group's scribes: three in three zones, on machines that hold none of its replicas.
//!
//! So one machine takes a voter or a scribe with it, and one zone at most one of each. Without zones nothing says which machines fail
//! together, and a group that lost a voter and two scribes would stop. It then has none.
//!
//! Copysets are paired, and each scribes for the other. A node then gains three peers, however many shards it holds.

use wire::{Addr, FailureDomain, Intent, NodeRecord, Roster, SCRIBES, Scribe};

use crate::{View, copysets::Copysets};

fn may_scribe(domain: &FailureDomain, roster: &Roster, view: &View) -> bool {
    view.spread.outlasts_a_zone()
        && domain.zone().is_some()
        && !roster.members().any(|member| domain.shares_machine(view.domain_of(member)))
}

/// None if there are too few such nodes, beside those that are `shunned`.
pub fn choose(roster: &Roster, shunned: &[Addr], view: &View) -> Option<Vec<Addr>> {
    let is_free = |node: &&NodeRecord| {
        node.intent == Intent::Serve && !shunned.contains(&node.addr) && may_scribe(&node.domain, roster, view)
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
    domains.iter().all(|domain| may_scribe(domain, roster, view))
        && view.spread.places(domains.iter().copied()) == domains.len()
}

#[cfg(test)]
mod tests {
    use wire::Spread;

    use super::*;
    use crate::testing::Fixture;

    /// The nodes from `a` to `l` are in the zones in turn, and a shard is on the first three.
    fn scribes(zones: usize, shunned: &[Addr]) -> Option<String> {
        let mut it = Fixture::new();
        it.world.join("ghijkl");
        for (place, record) in it.world.records.values_mut().enumerate().filter(|_| zones > 0) {
            record.domain = FailureDomain::new(&record.name, Some(&(place % zones).to_string()));
        }
        let view = View { spread: Spread::new(3, zones), ..it.view() };
        Some(choose(it.world.shard().roster, shunned, &view)?.iter().map(Addr::as_str).collect())
    }

    #[test]
    fn scribes_are_the_paired_copyset_or_else_others_of_those_zones() {
        assert_eq!(scribes(3, &[]).unwrap(), "def");
        assert_eq!(scribes(3, &["e".into()]).unwrap(), "dfh");
        assert_eq!(scribes(3, &["e", "h", "k"].map(Addr::from)), None);
    }

    #[test]
    fn there_are_none_without_three_zones() {
        assert_eq!([0, 1, 2].map(|zones| scribes(zones, &[])), [None, None, None]);
    }
}
