//! Finds out whether this node still reaches a majority of any shard, where [zones](super::other_zones) cannot tell.
//!
//! One that does not can get nothing done, and its HTTP callers are better sent away than kept waiting. A node makes no call for
//! this while it hears such a majority anyway, nor while it has no such caller.

use std::{collections::BTreeSet, time::Duration};

use placement::params::ROUND_TRIP_PERIOD;
use routing::Target;
use wire::{Addr, Op, PeerOp, Roster, Spread};

use crate::context::{Context, RPC_TIMEOUT, RpcTag};

/// A voter counts as reached for this long after its last packet.
const REACHED_FOR: Duration = Duration::from_secs(1);

/// A node is cut off after so many rounds with no majority. That is 3 s in all, so a call outlasts any shorter stall of the others.
const MAX_SILENT_ROUNDS: usize = 8;

/// The first round asks the voters of one shard. Each later one asks those of so many others, since some shards may be dead.
const SHARDS_PER_ROUND: usize = 8;

#[derive(Default)]
pub(super) struct Majorities {
    next_round: Duration,
    silent_rounds: usize,
}

impl Majorities {
    pub fn are_lost(&self) -> bool {
        self.silent_rounds > MAX_SILENT_ROUNDS
    }

    pub fn tick(&mut self, has_http_callers: bool, cx: &mut Context) {
        let now = cx.env.now;
        // Callers leave a node that is cut off, and it must still know that when they return.
        if now < self.next_round || !has_http_callers && self.silent_rounds == 0 {
            return;
        }
        self.next_round = now + ROUND_TRIP_PERIOD;
        let (routes, own) = (cx.hints.routes(), &cx.env.config.addr);
        let is_reached =
            |node: &Addr| node == own || cx.peers.last_heard(node).is_some_and(|at| now < at + REACHED_FOR);
        let has_majority =
            |roster: &Roster| 2 * roster.voters.iter().filter(|it| is_reached(&it.addr)).count() > roster.voters.len();
        let goes_by_zones = cx.env.config.domain.zone().is_some() && cx.hints.zones.count() >= Spread::MIN_ZONES;
        if goes_by_zones || routes.spans().len() == 0 || routes.spans().any(|(_, route)| has_majority(&route.roster)) {
            self.silent_rounds = 0;
            return;
        }

        let first = cx.env.config.entropy as u32 as usize + self.silent_rounds * SHARDS_PER_ROUND;
        let shards = if self.silent_rounds == 0 { 1 } else { SHARDS_PER_ROUND };
        let voters = (first..first + shards).filter_map(|turn| routes.pick(turn)).flat_map(|it| &it.roster.voters);
        for node in BTreeSet::from_iter(voters.map(|voter| &voter.addr).filter(|node| !is_reached(node))) {
            let (op, target) = (Op::Peer(PeerOp::Capacity), Target::Node(node.clone()));
            cx.calls.start(now, routes, op, target, now + RPC_TIMEOUT, RpcTag::SignOfLife);
        }
        self.silent_rounds += 1;
    }
}
