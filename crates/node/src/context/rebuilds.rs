//! Keeps the roster that a rebuild has left behind from serving again.
//!
//! A rebuild changes the roster on the survivor's disk alone. So the lost voters are a majority of the old roster for ever, and with an
//! old copy of the survivor they are all of it. Log marks stop them unless they have every voter, or are overruled. So the fence records
//! each rebuild, as a [`Rebuilt`].
//!
//! **Invariant:** a rebuilt shard confirms nothing before the fence and the archive have that record, and no replica leads without the
//! tip of one that its node knows. Every look at the fence brings the records, and every packet begins with them. So no lease that is
//! younger than a rebuild ever serves its old roster, even on an operator's word.
//!
//! An older lease may still run. But a machine that has gone back has just started, or finds that its peers' clocks have leapt, as they
//! find that its own has. So a node then *searches* for rebuilds, and holds their Raft messages meanwhile. A failure proves
//! nothing, and is retried. The hold has a limit only because a shard with all its replicas must serve while both stores are away.

use std::{collections::BTreeMap, time::Duration};

use ledger::{GroupId, Timestamp};
use wire::{Addr, Packet, PeerMessage, Rebuilt, Tip};

use super::{
    lease::Leaseholder,
    timeouts::{LEASE_RETRY_INTERVAL, MIN_LEAP, MIN_SEARCH_INTERVAL, SEARCH_RETRY_INTERVAL, SEARCH_TIMEOUT},
};
use crate::{
    ArchiveTask, Now,
    env::{Env, wal::Record},
    time::{MAX_SKEW, lead},
};

#[derive(Default)]
pub(crate) struct Rebuilds {
    tips: BTreeMap<GroupId, Tip>,
    /// Of this node's own survivors: the tips that wait to be recorded, and those that both stores have, and since when.
    unrecorded: BTreeMap<GroupId, Tip>,
    stored: BTreeMap<GroupId, (Tip, Duration)>,
    is_recording: bool,
    next_recording: Duration,
    peers: BTreeMap<Addr, Peer>,
    /// What a peer counts as until it is heard: this node itself, as it started.
    stranger: Option<Peer>,
    /// When a search was last called for.
    suspected: Option<Suspicion>,
    /// When the last search began, and the latest of those that have succeeded.
    asked: Option<Duration>,
    answered: Option<Duration>,
    held: Vec<(Suspicion, Addr, PeerMessage)>,
}

/// A moment from which on a search must have begun.
#[derive(Clone, Copy)]
pub(crate) struct Suspicion(Duration);

impl Suspicion {
    pub fn deadline(self) -> Duration {
        self.0 + SEARCH_TIMEOUT
    }
}

#[derive(Clone, Copy)]
struct Peer {
    clocks: Clocks,
    suspected: Suspicion,
}

/// A machine's wall clock, and the same without its steps, as this node has heard them at its own monotonic time.
#[derive(Clone, Copy)]
struct Clocks {
    heard: Duration,
    wall: Timestamp,
    unstepped: Option<Timestamp>,
}

impl Clocks {
    /// A machine that has gone back sees both of a peer's clocks leap, which no mere step does. Its peers may see only the second
    /// leap, and that one alone is coarse: packets leave out small steps, and uptimes drift.
    fn have_leapt_since(self, earlier: Clocks) -> bool {
        let passed = self.heard.saturating_sub(earlier.heard);
        let leap = |later: Timestamp, earlier: Timestamp| {
            lead(later, earlier.plus(passed)).max(lead(earlier.plus(passed), later))
        };
        let unstepped = self.unstepped.zip(earlier.unstepped).map(|(later, earlier)| leap(later, earlier));
        leap(self.wall, earlier.wall) >= MIN_LEAP && unstepped.is_none_or(|it| it >= MIN_LEAP / 2)
            || unstepped.is_some_and(|it| it >= MIN_LEAP + MAX_SKEW + passed / 8)
    }
}

impl Rebuilds {
    /// What every leader of this group must hold.
    pub fn tip(&self, group: GroupId) -> Option<Tip> {
        self.tips.get(&group).copied()
    }

    /// Returns whether it is news.
    pub fn merge(&mut self, rebuilt: Rebuilt) -> bool {
        rebuilt.add_to(&mut self.tips)
    }

    pub fn learn(&mut self, rebuilt: Rebuilt, env: &mut Env) {
        if self.merge(rebuilt) {
            env.wal.append(&Record::Rebuilt(rebuilt));
        }
    }

    pub fn all(&self) -> impl Iterator<Item = Rebuilt> {
        self.tips.iter().map(|(&group, &tip)| Rebuilt { group, tip })
    }

    /// Puts the records before a packet's other messages.
    pub fn preface(&self, mut messages: Vec<PeerMessage>) -> Vec<PeerMessage> {
        if !self.tips.is_empty() {
            messages.insert(0, PeerMessage::Rebuilds(self.all().collect()));
        }
        messages
    }

    /// Has a survivor's rebuild recorded, and returns whether it may go on. It waits for so long that a return to any earlier moment is a leap.
    pub fn record(&mut self, rebuilt: Rebuilt, env: &mut Env) -> bool {
        if let Some((_, since)) = self.stored.get(&rebuilt.group).filter(|(tip, _)| *tip == rebuilt.tip) {
            return env.is_due(*since + MIN_LEAP);
        }
        rebuilt.add_to(&mut self.unrecorded);
        false
    }

    /// Call it at the end of each turn. All links compete for the fence's next number, so a node has one on its way, with all that wait.
    pub fn begin_recording(&mut self, env: &mut Env) {
        if !self.is_recording && !self.unrecorded.is_empty() && env.is_due(self.next_recording) {
            let rebuilds = std::mem::take(&mut self.unrecorded).into_iter().map(|(group, tip)| Rebuilt { group, tip });
            env.use_archive(ArchiveTask::RecordRebuilds(rebuilds.collect()));
            self.is_recording = true;
        }
    }

    pub fn recorded(&mut self, rebuilds: Vec<Rebuilt>, env: &mut Env) {
        self.is_recording = false;
        for rebuilt @ Rebuilt { group, tip } in rebuilds {
            self.learn(rebuilt, env);
            if self.unrecorded.get(&group) == Some(&tip) {
                self.unrecorded.remove(&group);
            }
            if self.stored.get(&group).is_none_or(|(stored, _)| stored.index < tip.index) {
                self.stored.insert(group, (tip, env.now));
            }
        }
    }

    /// Whoever still waits will ask again.
    pub fn not_recorded(&mut self, env: &Env) {
        (self.is_recording, self.next_recording) = (false, env.now + LEASE_RETRY_INTERVAL);
    }

    /// Call it before each event and each turn.
    pub fn read_clocks(&mut self, now: Now, env: &Env) {
        if self.stranger.is_none() && env.cluster_config.is_some() {
            let clocks = Clocks { heard: env.now, wall: now.wall, unstepped: None };
            self.stranger = Some(Peer { clocks, suspected: self.suspect(env) });
        }
    }

    pub fn hear_clock(&mut self, from: &Addr, packet: &Packet, env: &Env) {
        let Some(stranger) = self.stranger else { return };
        let clocks = Clocks { heard: env.now, wall: packet.clock, unstepped: Some(packet.unstepped_clock()) };
        let peer = match self.peers.get_mut(from) {
            Some(peer) => peer,
            None => self.peers.entry(from.clone()).or_insert(stranger),
        };
        if clocks.have_leapt_since(std::mem::replace(&mut peer.clocks, clocks)) {
            peer.suspected = *self.suspected.insert(Suspicion(env.now));
        }
    }

    /// Calls for a search.
    pub fn suspect(&mut self, env: &Env) -> Suspicion {
        *self.suspected.insert(Suspicion(env.now))
    }

    /// Whether the search has succeeded, or has taken as long as a shard may wait.
    pub fn is_settled(&self, suspicion: Suspicion, env: &Env) -> bool {
        self.is_cleared(suspicion) || env.now >= suspicion.deadline()
    }

    fn is_cleared(&self, Suspicion(since): Suspicion) -> bool {
        self.answered >= Some(since)
    }

    /// Gives the message back, unless it must wait for a search.
    pub fn hold(&mut self, from: &Addr, message: PeerMessage, env: &Env) -> Option<PeerMessage> {
        let is_quiet = self.held.is_empty() && self.suspected.is_none_or(|it| self.is_settled(it, env));
        if is_quiet || message.raft().is_none() && !matches!(message, PeerMessage::FromScribe(..)) {
            return Some(message);
        }
        // It must not overtake those that are about to be released.
        let waits = |it: &Suspicion| !self.is_settled(*it, env) || self.held.iter().any(|(_, other, _)| other == from);
        let Some(suspected) = self.peers.get(from).map(|peer| peer.suspected).filter(waits) else {
            return Some(message);
        };
        self.held.push((suspected, from.clone(), message));
        None
    }

    /// The messages that need wait no longer.
    pub fn release(&mut self, env: &mut Env) -> Vec<(Addr, PeerMessage)> {
        let mut held = std::mem::take(&mut self.held);
        let released = held.extract_if(.., |(suspected, ..)| self.is_settled(*suspected, env));
        let released = released.map(|(_, from, message)| (from, message)).collect();
        held.iter().for_each(|(suspected, ..)| env.wake_by(suspected.deadline()));
        self.held = held;
        released
    }

    /// Asks both the archive and the fence, and takes the first answer. It goes on asking after the hold has ended.
    pub fn search(&mut self, lease: &mut Leaseholder, env: &mut Env) {
        let Some(Suspicion(since)) = self.suspected.filter(|&it| !self.is_cleared(it)) else { return };
        let pause = match self.asked {
            Some(asked) if asked >= since + SEARCH_TIMEOUT => LEASE_RETRY_INTERVAL,
            Some(asked) if asked >= since => SEARCH_RETRY_INTERVAL,
            _ => MIN_SEARCH_INTERVAL,
        };
        if self.asked.is_none_or(|asked| env.is_due(asked + pause)) {
            self.asked = Some(env.now);
            lease.look_soon(crate::time::MIN_LOOK_INTERVAL, env);
            env.use_archive(ArchiveTask::FindRebuilds { since: env.now });
            env.wake_by(env.now + SEARCH_RETRY_INTERVAL);
        }
    }

    pub fn searched(&mut self, since: Duration) {
        self.answered = self.answered.max(Some(since));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Effect, env::wal::Wal, testing};

    /// Bug 2041.
    #[test]
    fn a_node_has_one_recording_under_way_with_all_rebuilds_that_wait() {
        let (config, wal) = (testing::config("n1"), Wal::new(0, 1));
        let mut env = Env::new(config, testing::IDENTITY, Some(testing::CLUSTER), wal, Duration::ZERO);
        let mut rebuilds = Rebuilds::default();
        let of = |group| Rebuilt { group: GroupId(group), tip: Tip { term: 2, index: 9, digest: None } };
        let begun_for = |groups: u64, rebuilds: &mut Rebuilds, env: &mut Env| {
            env.now += 2 * LEASE_RETRY_INTERVAL;
            (0..groups).for_each(|group| _ = rebuilds.record(of(group), env));
            rebuilds.begin_recording(env);
            Vec::from_iter(env.output.effects.drain(..).filter_map(|effect| match effect {
                Effect::Archive(_, ArchiveTask::RecordRebuilds(batch)) => Some(batch.len()),
                _ => None,
            }))
        };
        assert_eq!(begun_for(2, &mut rebuilds, &mut env), [2]);
        assert_eq!(begun_for(100, &mut rebuilds, &mut env), []);
        rebuilds.recorded(vec![of(0), of(1)], &mut env);
        assert_eq!(begun_for(100, &mut rebuilds, &mut env), [98]);
    }
}
