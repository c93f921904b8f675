//! Who must answer a call, and the order in which other nodes are tried.

use std::{cmp::Ordering, sync::Arc};

use wire::{Addr, Route};

use crate::{Routes, peer_health::PeerHealth};

/// Who must answer a call.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Target {
    /// The owner of the operation's key. Without a key, any node.
    Owner,
    /// Any of these. The one that last answered is tried first.
    Group(Arc<[Addr]>),
    Node(Addr),
}

/// All that a caller knows of the nodes that it could ask.
pub(crate) struct Contacts<'a> {
    pub routes: &'a Routes,
    pub seeds: &'a [Addr],
    pub health: &'a PeerHealth,
}

impl<'a> Contacts<'a> {
    /// Whom to ask about a shard on the `turn`th try: each follower, then a node outside the shard, then the leader, and
    /// round again. So a shard is found even if all of its replicas have moved. `salt` spreads callers out.
    pub fn informant(&self, route: Option<&'a Arc<Route>>, salt: usize, turn: usize) -> Option<&'a Addr> {
        let leader = route.and_then(|route| route.leader()).map(|leader| &leader.addr);
        let followers: Vec<&Addr> = voters(route).filter(|node| Some(*node) != leader).collect();
        let turns_a_lap = followers.len() + 1 + usize::from(leader.is_some());
        let (lap, step) = (turn / turns_a_lap, turn % turns_a_lap);
        match step.cmp(&followers.len()) {
            Ordering::Less => Some(followers[(salt + step) % followers.len()]),
            Ordering::Equal => self.outsider(route, salt, lap).or(leader).or(followers.first().copied()),
            Ordering::Greater => leader,
        }
    }

    /// On every other lap it is the connected one that spoke last, since the caller may reach few others. On the laps between it
    /// is some other, since the one that spoke last may be cut off from the rest, and have said only that it knows nothing.
    /// The first of those and every second is a seed, since seeds are the nodes that stay on.
    fn outsider(&self, route: Option<&Arc<Route>>, salt: usize, lap: usize) -> Option<&'a Addr> {
        let is_outsider = |node: &&Addr| !voters(route).any(|voter| voter == *node);
        let latest = self.health.last_heard(|node| is_outsider(node) && self.health.of(node).is_connected);
        let turn = match latest {
            Some(node) if lap.is_multiple_of(2) => return Some(node),
            Some(_) => lap / 2,
            None => lap,
        };
        let has_seed = self.seeds.iter().filter(is_outsider).any(|seed| Some(seed) != latest);
        let pick = salt + if has_seed { turn / 2 } else { turn };
        let known = self.routes.pick(pick).filter(|_| !(has_seed && turn.is_multiple_of(2)));
        let others = || self.seeds.iter().chain(voters(known)).filter(is_outsider);
        // Two turns share a pick, so the second begins halfway round.
        let count = others().count();
        let first = pick + if has_seed { turn % 2 * count / 2 } else { 0 };
        let mut from_pick = others().skip(first.checked_rem(count).unwrap_or(0)).chain(others());
        // With nobody else to ask, one that has hung up may be back.
        from_pick.find(|&node| Some(node) != latest).or_else(|| self.health.last_heard(is_outsider))
    }
}

pub(crate) fn voters(route: Option<&Arc<Route>>) -> impl Iterator<Item = &Addr> {
    route.into_iter().flat_map(|route| &route.roster.voters).map(|voter| &voter.addr)
}
