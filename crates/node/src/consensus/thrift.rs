//! Thrifty replication: a leader sends each entry at once only to the followers that a majority needs. The others get
//! several entries in one packet, and so wake, sync and answer once for all of them.
//!
//! **Invariant:** this only delays appends, in their order, as the network may. Every follower still gets every entry.
//!
//! The prompt followers are those that have lately answered first. If an entry is late to commit, all that is held goes at
//! once, as a hedged request does, and a follower that then answers first becomes a prompt one.

use std::{cmp::Reverse, time::Duration};

use wire::{RaftMessage, ReplicaId};

use super::Consensus;
use crate::env::Env;

/// Appends are held for about this long at most. No timer is set for it, since the node turns at every tick.
const MAX_HOLD: Duration = Duration::from_millis(20);
/// Entries of this many bytes are worth a packet and a sync of their own.
const MAX_HELD_BYTES: usize = 32 << 10;
/// Well under the lag at which a follower is thought unfit to lead.
const MAX_HELD_ENTRIES: usize = 12;

#[derive(Default)]
pub(super) struct Thrift {
    /// How long an entry may take to commit before every follower is sent it. With none, nothing is held.
    pub patience: Option<Duration>,
    /// The other voters, with the one that answered first at the front.
    followers: Vec<Follower>,
    /// When followers were last told of a new commit index, and that index.
    announced: (Duration, u64),
}

struct Follower {
    id: ReplicaId,
    /// Each with the time at which it could have gone.
    held: Vec<(Duration, RaftMessage)>,
}

impl Consensus {
    /// Lets this replica hold appends back, for as long as entries commit within `patience`.
    pub fn set_patience(&mut self, patience: Option<Duration>) {
        self.thrift.patience = patience;
    }

    /// How many entries a follower lacks through no fault of its own.
    pub(super) fn held_entries(&self, follower: ReplicaId) -> u64 {
        let held = self.thrift.followers.iter().filter(|it| it.id == follower).flat_map(|it| &it.held);
        held.map(|(_, append)| append.entries.len() as u64).sum()
    }

    /// Sends one of a leader's messages, or holds it. Only an append that has entries ever waits.
    pub(super) fn send_thriftily(&mut self, mut message: RaftMessage, env: &mut Env) {
        // Followers apply lazily, in batches, because they are told of commits only now and then.
        if self.thrift.patience.is_some() && !message.entries.is_empty() {
            if env.now >= self.thrift.announced.0 + Duration::from_millis(crate::exp("LAZY", 0)) {
                self.thrift.announced = (env.now, message.commit);
            }
            message.commit = message.commit.min(self.thrift.announced.1);
        }
        let prompt = self.roster.voters.len() / 2;
        let Some(place) = self.thrift.followers.iter().position(|it| it.id == message.to) else {
            return self.send(message, env);
        };
        let goes_now = place < prompt || message.entries.is_empty();
        self.thrift.followers[place].held.push((env.now, message));
        if goes_now {
            self.release(place, env);
        }
    }

    /// Ranks the followers, and sends what may be held no longer.
    pub(super) fn review_thrift(&mut self, env: &mut Env) {
        let is_thrifty = self.can_propose() && self.roster.leaving.is_none();
        let patience = self.thrift.patience.filter(|_| is_thrifty);
        let others = || self.roster.voters.iter().map(|voter| voter.replica).filter(|&id| id != self.id());
        let followers = &self.thrift.followers;
        if patience.is_none()
            || others().count() != followers.len()
            || others().any(|id| followers.iter().all(|it| it.id != id))
        {
            let others = others().filter(|_| patience.is_some());
            let followers = others.map(|id| Follower { id, held: Vec::new() }).collect();
            (0..self.thrift.followers.len()).for_each(|place| self.release(place, env));
            self.thrift.followers = followers;
        }
        let Some(patience) = patience else { return };

        let (raft, prompt) = (&self.raw.raft, self.roster.voters.len() / 2);
        let committed = raft.raft_log.committed;
        // The sort is stable, so a follower keeps its place until another is ahead of it.
        self.thrift.followers.sort_by_key(|it| Reverse(raft.prs().get(it.id.0).map(|progress| progress.matched)));
        for place in 0..self.thrift.followers.len() {
            let Follower { id, held } = &self.thrift.followers[place];
            let Some(&(oldest, _)) = held.first() else { continue };
            let entries = || held.iter().flat_map(|(at, append)| append.entries.iter().map(move |entry| (*at, entry)));
            let is_full = entries().count() >= crate::exp("HELD", MAX_HELD_ENTRIES as u64) as usize
                || entries().map(|(_, entry)| entry.data.len()).sum::<usize>() >= MAX_HELD_BYTES;
            let rides =
                crate::exp("RIDE", 0) == 1 && self.addr_of(*id).is_some_and(|node| env.output.has_messages_for(node));
            let uncommitted = entries().find(|(_, entry)| entry.index > committed);
            if place < prompt
                || is_full
                || rides
                || env.now >= oldest + MAX_HOLD
                || uncommitted.is_some_and(|(at, _)| env.is_due(at + patience))
            {
                self.release(place, env);
            }
        }
    }

    fn release(&mut self, place: usize, env: &mut Env) {
        for (_, message) in std::mem::take(&mut self.thrift.followers[place].held) {
            self.send(message, env);
        }
    }
}
