//! How much of this node's lease has passed by other nodes' clocks.
//!
//! A virtual machine may be frozen with all of its clocks. So each peer's wall clock and uptime serve as
//! [stopwatches], and a lease ends before such a node can commit with another, or lend to it.
//!
//! **Invariant:** whatever a peer's uptime gains during a lease counts as time that has passed, and only a later lease excuses it.
//! What its wall clock gains beyond that counts until a shard's quorum has since shown clocks that all lack it: the lease assumes
//! that some clock of each quorum runs on.

use std::{collections::BTreeSet, time::Duration};

use ledger::Timestamp;
use rand::Rng;
use wire::{Addr, Packet, PeerMessage};

use super::stopwatches::{self, Stopwatches};
use crate::{cluster::gossip::Hints, env::Env};

#[derive(Default)]
pub(super) struct PeerClocks {
    walls: Stopwatches,
    uptimes: Stopwatches,
    poll: Option<Poll>,
    /// The peers whose steps a poll has excused since this node last read the fence. Their clocks may be the right ones, so they
    /// speak against no other.
    pub excused: BTreeSet<Addr>,
}

#[derive(Clone, Default)]
pub(super) struct Origins {
    walls: stopwatches::Origins,
    uptimes: stopwatches::Origins,
}

/// Asks voters for their clocks, after the wall clocks of some peers have stepped ahead.
struct Poll {
    question: u64,
    stepped: stopwatches::Origins,
    answered: BTreeSet<Addr>,
}

impl PeerClocks {
    pub fn hear(&mut self, from: &Addr, packet: &Packet) {
        self.walls.hear(from, packet.clock, packet.trusted_time);
        self.uptimes.hear(from, packet.unstepped_clock(), packet.trusted_time.max(Some(packet.clock)));
    }

    pub fn hear_answer(&mut self, from: &Addr, question: u64) {
        if let Some(poll) = self.poll.as_mut().filter(|poll| poll.question == question) {
            poll.answered.insert(from.clone());
        }
    }

    /// Takes an uptime that was read after the packets had come.
    pub fn read(&mut self, heard: Duration) {
        self.walls.read(heard);
        self.uptimes.read(heard);
    }

    /// What this node's uptime would be by the clock that has moved furthest.
    pub fn uptime(&self) -> Duration {
        self.walls.uptime().max(self.uptimes.uptime())
    }

    pub fn origins(&self) -> Origins {
        Origins { walls: self.walls.origins(), uptimes: self.uptimes.origins() }
    }

    pub fn limit_to_lender(&self, lender: &Addr, Origins { walls, uptimes }: Origins) -> Origins {
        Origins {
            walls: self.walls.limit_to_lender(lender, walls),
            uptimes: self.uptimes.limit_to_lender(lender, uptimes),
        }
    }

    pub fn begin_lease(&mut self, own_origin: Timestamp, Origins { walls, uptimes }: Origins) {
        self.walls.begin_lease(own_origin, walls);
        self.uptimes.begin_lease(own_origin, uptimes);
        self.poll = None;
    }

    /// Goes on with a poll about the wall clocks by which this node's uptime would be over `limit`. The node's own clocks
    /// have a vote if they are `sound`.
    pub fn poll(&mut self, limit: Duration, sound: bool, hints: &Hints, env: &mut Env) {
        let stepped = self.walls.beyond(limit);
        if stepped.nodes().next().is_none() {
            return self.poll = None;
        }
        let own = env.config.addr.clone();
        let begin = || Poll { question: env.rng.random(), stepped: stepped.clone(), answered: BTreeSet::new() };
        let poll = self.poll.get_or_insert_with(begin);
        let lacks_it = |node: &Addr| match *node == own {
            true => sound,
            false => poll.answered.contains(node) && !stepped.nodes().chain(&self.excused).any(|it| it == node),
        };
        // A node that holds no replica asks the first shard.
        let rosters = hints.routes().spans().map(|(_, route)| &route.roster).enumerate();
        for (_, roster) in rosters.filter(|(place, it)| *place == 0 || it.voters.iter().any(|voter| voter.addr == own))
        {
            if roster.is_quorum(|voter| roster.member(voter).is_some_and(|it| lacks_it(&it.addr))) {
                self.excused.extend(poll.stepped.nodes().cloned());
                self.walls.restart(std::mem::take(&mut poll.stepped));
                return self.poll = None;
            }
            let unanswered = roster.voters.iter().filter(|it| it.addr != own && !poll.answered.contains(&it.addr));
            unanswered.for_each(|voter| env.output.send(&voter.addr, PeerMessage::WhatTime(poll.question)));
        }
    }
}
