//! Whom one call asks next.
//!
//! A call for an owner asks the leader. Each time that leads nowhere it makes one detour and then comes back:
//! to each other voter in turn, then to an outsider, and round again. So neither a deposed leader that still
//! talks nor a group that has moved away can hold it, and a leader that is only slow is never left for long.

use std::sync::Arc;

use ledger::Key;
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

pub(crate) struct Search {
    pub target: Target,
    key: Option<Key>,
    route: Option<Arc<Route>>,
    /// Spreads calls over the other voters.
    salt: u16,
    detours: u16,
    doubts_leader: bool,
}

impl Search {
    pub fn new(target: Target, key: Option<Key>, salt: u16) -> Search {
        let key = key.filter(|_| target == Target::Owner);
        Search { target, key, route: None, salt, detours: 0, doubts_leader: false }
    }

    /// Starts afresh if there is a later route. Returns whether there was.
    pub fn follow(&mut self, routes: &Routes) -> bool {
        let Some(route) = self.key.and_then(|key| routes.get(key)) else { return false };
        let is_later = self.route.as_ref().is_none_or(|followed| followed.version() < route.version());
        if is_later {
            (self.route, self.detours, self.doubts_leader) = (Some(route.clone()), 0, false);
        }
        is_later
    }

    pub fn leader(&self) -> Option<&Addr> {
        Some(&self.route.as_ref()?.leader()?.addr)
    }

    /// Asking `node` led nowhere.
    pub fn move_on_from(&mut self, node: &Addr) {
        self.doubts_leader = self.leader() == Some(node);
        if !self.doubts_leader {
            self.detours = self.detours.wrapping_add(1);
        }
    }

    /// The leader, unless a detour is due.
    pub fn first_choice(&self) -> Option<&Addr> {
        match &self.target {
            Target::Node(node) => Some(node),
            _ => self.leader().filter(|_| !self.doubts_leader),
        }
    }

    /// Everybody else worth asking, best first.
    pub fn other_choices<'a>(&'a self, routes: &'a Routes, seeds: &'a [Addr], health: &PeerHealth) -> Vec<&'a Addr> {
        let (salt, detours) = (usize::from(self.salt), usize::from(self.detours));
        match &self.target {
            Target::Node(_) => Vec::new(),
            Target::Group(members) => {
                let latest = (0..members.len()).rev().max_by_key(|&index| health.last_served(&members[index], members));
                rotated(members.iter().collect(), latest.unwrap_or(0) + detours)
            }
            Target::Owner => {
                let is_other = |node: &&Addr| Some(*node) != self.leader();
                let others: Vec<&Addr> = voters(self.route.as_ref()).filter(is_other).collect();
                let (round, step) = (detours / (others.len() + 1), detours % (others.len() + 1));
                let strangers = voters(routes.pick(salt + round));
                let outsiders = seeds.iter().chain(strangers).filter(is_other).filter(|node| !others.contains(node));
                let outsiders = rotated(outsiders.collect(), salt + round);
                let is_outsiders_turn = step == others.len();
                let others = rotated(others, salt + step);
                if is_outsiders_turn { [outsiders, others].concat() } else { [others, outsiders].concat() }
            }
        }
    }
}

fn voters(route: Option<&Arc<Route>>) -> impl Iterator<Item = &Addr> {
    route.into_iter().flat_map(|route| &route.roster.voters).map(|voter| &voter.addr)
}

fn rotated(mut nodes: Vec<&Addr>, by: usize) -> Vec<&Addr> {
    let by = by.checked_rem(nodes.len()).unwrap_or(0);
    nodes.rotate_left(by);
    nodes
}
