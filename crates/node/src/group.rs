//! One replica's Raft state and shard, and the format of the log entries that connect the two.

use std::{ops::Range, sync::Arc};

use ledger::{Command, GroupId, Key, Shard, Timestamp};
use placement::Peers;
use routing::Target;
use serde::{Deserialize, Serialize};
use wire::{Member, Note, PeerOp, RaftEntry, ReplicaId, Roster, Route, SnapshotEnd};

use crate::{
    Effect, Office,
    cluster::gossip::Hints,
    consensus::{
        Consensus, Position,
        entries::{enlisted_by, is_about_backing},
    },
    context::{LeaderRpc, Network, RpcTag},
    env::Env,
};

/// A member that has been silent for this many ticks is not relied on. It may never have been created.
const RESPONSIVE_TICKS: u32 = 20;
/// A voter that is this many entries behind is catching up, and worth waiting for. One further behind is not.
const CATCHING_UP: Range<u64> = 8..512;

/// The contents of an ordinary log entry.
#[derive(Serialize, Deserialize)]
pub(crate) struct Batch {
    pub at: Timestamp,
    pub commands: Vec<Command>,
}

/// What a log entry holds.
pub(crate) enum Change {
    /// An empty entry: a new leader's no-op, or a probe of the followers' disks. Or the recall of a crew, or a change of scribes.
    Nothing,
    Batch(Batch),
    Roster(Roster),
}

impl Change {
    /// Whether the entry holds a batch. It decodes nothing.
    pub fn is_batch(entry: &RaftEntry) -> bool {
        !(entry.changes_roster || entry.data.is_empty() || is_about_backing(&entry.data))
    }

    /// It passes over the digest with which an entry of format 5 ends.
    pub fn of(entry: &RaftEntry) -> postcard::Result<Change> {
        match &entry.data[..] {
            data if entry.changes_roster => postcard::from_bytes(data).map(Change::Roster),
            data if let Some(scribes) = enlisted_by(data) => scribes.map(|_| Change::Nothing),
            _ if !Change::is_batch(entry) => Ok(Change::Nothing),
            data => postcard::from_bytes(data).map(Change::Batch),
        }
    }
}

/// One replica's view of its group: its Raft state, and its shard as of the last entry applied.
pub(crate) struct Group {
    pub id: GroupId,
    pub consensus: Consensus,
    pub shard: Shard,
    pub applied: Position,
    /// Commands applied since the group began.
    pub commands: u64,
}

/// A node's groups, for the features that read them and lie in a layer below its replicas.
pub(crate) trait Groups {
    fn all(&self) -> impl Iterator<Item = &Group>;

    fn of_replica(&self, id: ReplicaId) -> Option<&Group>;

    /// Those that the node leads, or else those that it does not.
    fn with_lead(&self, leads: bool) -> impl Iterator<Item = &Group>;

    /// The first key's group, if this node leads it.
    fn first_led(&self) -> Option<&Group> {
        self.with_lead(true).find(|group| group.shard.serves(Key(0)))
    }
}

impl Group {
    /// The route to this group. None until it has a marker and this replica knows who leads it.
    pub fn route(&self) -> Option<Arc<Route>> {
        let (marker, leader) = (self.shard.marker()?, self.consensus.leader()?);
        Some(Arc::new(Route { marker, roster: self.consensus.roster().clone(), term: self.claimed_term(), leader }))
    }

    /// None unless this replica has won its present term, or may yet.
    pub fn office(&self) -> Option<Office> {
        let consensus = &self.consensus;
        consensus.seeks_or_holds_lead().then(|| Office {
            group: self.id,
            leader: consensus.id(),
            term: consensus.term(),
        })
    }

    /// The term in its route. A leader in doubt claims none, or the route to old copies could outrank the one to the latest
    /// folders, at every node and caller that is still up when those are put back. Nor does a winner that has not taken office,
    /// which may have been elected by the roster from before a rebuild.
    pub fn claimed_term(&self) -> u64 {
        if self.consensus.is_in_doubt() || !self.consensus.has_entry_of_term() { 0 } else { self.consensus.term() }
    }

    pub fn change_roster(&mut self, roster: Roster, hints: &mut Hints, env: &mut Env) {
        if let Err(invalid) = self.consensus.apply_roster(roster, env) {
            return self.stop(invalid.0, env);
        }
        if self.consensus.leads() {
            env.output.note(Note::Roster { group: self.id, roster: self.consensus.roster().clone() });
        }
        hints.owners_changed = true;
    }

    /// Stops the node, because a committed entry is readable but impossible. Every replica may hold the same entry, so
    /// the disk is kept as it is rather than set aside as damaged.
    pub fn stop(&self, problem: &str, env: &mut Env) {
        env.output.effects.push(Effect::Stop(format!(
            "stopping, because the log of group {:?} makes no sense: {problem}. Its files are untouched. If the other \
             replicas serve, move this node's data folder away and start it again; if not, keep every folder as it is",
            self.id
        )));
    }

    /// A running count of what adds to a copy of the shard: commands applied, and records appended.
    pub fn inflow(&self) -> u64 {
        self.commands + self.shard.appended()
    }

    /// Whether it has applied this entry, and still has all that follow it in memory.
    pub fn continues(&self, tip: wire::Tip) -> bool {
        tip.index <= self.applied.index && self.consensus.term_at(tip.index).is_some() && self.consensus.holds(tip)
    }

    pub fn snapshot_end(&self) -> SnapshotEnd {
        let Position { index, term } = self.applied;
        let (roster, scribes) = (self.consensus.roster().clone(), self.consensus.applied_scribes().into());
        SnapshotEnd { index, term, commands: self.commands, roster, scribes }
    }

    /// Calls another node for this group's leader, which gets the answer only if it still leads in this term.
    pub fn call(&self, op: PeerOp, target: Target, rpc: LeaderRpc, net: &mut Network) {
        net.call(op, target, RpcTag::Leader { replica: self.consensus.id(), term: self.consensus.term(), rpc });
    }

    pub fn has_voter_short_of_disk(&self, peers: &impl Peers, env: &Env) -> bool {
        let is_short = |voter: &Member| peers.report(&voter.addr).is_some_and(|it| it.unfit.is_short_of_disk);
        env.is_short_of_disk || self.consensus.roster().voters.iter().any(is_short)
    }

    pub fn is_responsive(&self, member: &Member, env: &Env) -> bool {
        self.consensus.silence(member.replica, env) < env.config.limits.tick * RESPONSIVE_TICKS
    }

    /// Whether no responsive voter is catching up, so that losing one voter would not delay commits.
    pub fn keeps_up(&self, env: &Env) -> bool {
        !self.consensus.roster().voters.iter().any(|voter| {
            let progress = self.consensus.progress(voter.replica);
            self.is_responsive(voter, env)
                && CATCHING_UP.contains(&(progress.entries_behind + progress.entries_unapplied))
        })
    }
}
