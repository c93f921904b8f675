//! What must be true after every turn of every node.
//!
//! Whatever any replica has applied is committed, so a group *is* the most advanced state that any of its replicas
//! has ever reached, even if that replica has since crashed.

use std::{collections::BTreeMap, time::Duration};

use check::{Time, TimedHandoff};
use ledger::{GroupId, Handoff, Marker, Shard};
use node::Victory;
use rustc_hash::FxHashMap;
use wire::ReplicaId;

use crate::{Coverage, Failure, Path};

#[derive(Clone, Debug, Default)]
pub struct Group {
    pub applied: u64,
    /// Its marker, while it serves.
    pub serving: Option<Marker>,
    pub giving: Option<Handoff>,
    pub is_sealed: bool,
    pub taking: Option<Handoff>,
    /// The highest term in which it has had a leader, and that leader's node.
    pub leader: Option<(u64, usize)>,
}

#[derive(Default)]
pub struct Invariants {
    pub groups: BTreeMap<GroupId, Group>,
    pub handoffs: Vec<TimedHandoff>,
    /// Markers that no later one covers.
    markers: Vec<Marker>,
    /// Each replica's group, and the index at which it was last seen.
    seen: FxHashMap<(usize, ReplicaId), (GroupId, u64)>,
    digests: FxHashMap<(GroupId, u64), u64>,
    leaders: FxHashMap<(GroupId, u64), usize>,
    /// The run of a node that won each term.
    winners: FxHashMap<(GroupId, u64), u64>,
    /// The same, of the winners that have taken office.
    office_holders: FxHashMap<(GroupId, u64), u64>,
    /// The voters of each roster in which a survivor has begun to lead alone.
    old_rosters: BTreeMap<(GroupId, u64), Vec<wire::ReplicaId>>,
    /// Whether every disk has been put back. Logs may then differ, and only the archive bounds what the nodes may do.
    pub are_void: bool,
    /// Whether a voter has been reverted with its memory, and so may vote twice in a term. Only one winner can commit.
    pub are_votes_forgotten: bool,
}

impl Invariants {
    pub fn observe<'a>(
        &mut self,
        now: Duration,
        node: usize,
        shards: impl Iterator<Item = (ReplicaId, u64, &'a Shard)>,
        coverage: &mut Coverage,
    ) -> Result<(), Failure> {
        if self.are_void {
            return Ok(());
        }
        for (replica, index, shard) in shards {
            let waiting = || shard.taking().map(|taking| taking.handoff().receiving_group());
            let Some(group) = shard.marker().map(|marker| marker.group).or_else(waiting) else { continue };
            if self.seen.insert((node, replica), (group, index)) == Some((group, index)) {
                continue;
            }
            if shard.is_outdated() {
                return Err(Failure::FalselyOutdated(group));
            }
            let digest = shard.digest();
            if *self.digests.entry((group, index)).or_insert(digest) != digest {
                return Err(Failure::Diverged { group, index });
            }
            if self.groups.get(&group).is_none_or(|known| known.applied < index) {
                self.advance(now.into(), group, index, shard, coverage)?;
            }
        }
        Ok(())
    }

    pub fn observe_leader(&mut self, group: GroupId, term: u64, node: usize) -> Result<(), Failure> {
        if *self.leaders.entry((group, term)).or_insert(node) != node && !self.are_void && !self.are_votes_forgotten {
            return Err(Failure::TwoLeaders { group, term });
        }
        if let Some(known) = self.groups.get_mut(&group) {
            known.leader = known.leader.max(Some((term, node)));
        }
        Ok(())
    }

    /// Not even the same replica may win a term again: it may have forgotten what it wrote in it.
    /// After a rebuild the lost voters may still elect each other, or a copy of the survivor. Those count only once they take office.
    /// So does a winner that has done without a voter after a power cut: that voter and an old copy may have won its term in vain.
    pub fn observe_victory(&mut self, victory: Victory, run: u64) -> Result<(), Failure> {
        let Victory { group, term, replica, fellows, is_withheld, has_exempted } = victory;
        // The voters that a survivor goes on to add are held to the rule.
        if !fellows.is_empty() {
            self.old_rosters.entry((group, term)).or_insert_with(|| [fellows, vec![replica]].concat());
        }
        let is_exempt = has_exempted || self.old_rosters.values().flatten().any(|&voter| voter == replica);
        let has_rival = |runs: &mut FxHashMap<_, _>| *runs.entry((group, term)).or_insert(run) != run;
        let is_second = !is_exempt && !self.are_votes_forgotten && has_rival(&mut self.winners)
            || !is_withheld && has_rival(&mut self.office_holders);
        if is_second && !self.are_void {
            return Err(Failure::TwoLeaders { group, term });
        }
        Ok(())
    }

    fn advance(
        &mut self,
        now: Time,
        id: GroupId,
        index: u64,
        shard: &Shard,
        coverage: &mut Coverage,
    ) -> Result<(), Failure> {
        let group = self.groups.entry(id).or_default();
        let before = group.clone();
        group.applied = index;
        group.serving = shard.served().and(shard.marker());
        group.giving = shard.giving().map(|giving| giving.handoff());
        group.is_sealed = shard.giving().is_some_and(|giving| giving.is_sealed());
        group.taking = shard.taking().map(|taking| taking.handoff());

        if let Some(handoff) = group.giving.filter(|_| group.giving != before.giving) {
            self.handoffs.push(TimedHandoff { handoff, begun: now, ended: Time::NEVER, aborted: false });
        }
        let Some(marker) = group.serving.filter(|_| group.serving != before.serving) else { return Ok(()) };
        self.judge_marker(marker)?;
        let ended = |it: &&mut TimedHandoff| it.ended == Time::NEVER && it.handoff.is_ended_by(marker);
        for TimedHandoff { handoff, ended, aborted, .. } in self.handoffs.iter_mut().filter(ended) {
            (*ended, *aborted) = (now, marker.group == handoff.giver.group);
            coverage.count(match (handoff.is_split(), *aborted) {
                (true, false) => Path::Split,
                (true, true) => Path::SplitAborted,
                (false, false) => Path::Merge,
                (false, true) => Path::MergeAborted,
            });
            if !*aborted {
                let lags = |&(group, at): &(GroupId, u64)| group == id && at + 10 < index;
                coverage.count_if(!handoff.is_split() && self.seen.values().any(lags), Path::MergeWithLaggard);
                let moved = |(stream, _): (ledger::Stream, _)| handoff.moving().contains(stream.0);
                let waiting = shard.outboxes().filter(|(_, outbox)| outbox.after(0).next().is_some()).any(moved);
                coverage.count_if(waiting, Path::ReceiptsHandedOver);
            }
        }
        Ok(())
    }

    /// A group has just begun to serve under this marker.
    fn judge_marker(&mut self, marker: Marker) -> Result<(), Failure> {
        let overlaps = |other: &Marker| other.prefix.overlaps(marker.prefix) && *other != marker;
        if let Some(rival) = self.groups.values().filter_map(|group| group.serving).find(overlaps) {
            return Err(Failure::TwoOwners(rival, marker));
        }
        if let Some(earlier) = self.markers.iter().copied().filter(overlaps).find(|it| it.epoch >= marker.epoch) {
            return Err(Failure::EpochFell { earlier, later: marker });
        }
        self.markers.retain(|earlier| !marker.prefix.covers(earlier.prefix));
        self.markers.push(marker);
        Ok(())
    }

    /// That of the group's shard after this entry, if any replica has been seen there.
    pub fn digest_at(&self, group: GroupId, index: u64) -> Option<u64> {
        self.digests.get(&(group, index)).copied().filter(|_| !self.are_void)
    }

    /// Forgets where a replica that no longer exists had got to.
    pub fn forget(&mut self, node: usize, replica: ReplicaId) {
        self.seen.remove(&(node, replica));
    }
}
