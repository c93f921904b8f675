//! What an operator does in the calm. One who stepped in too readily would hide a cluster that cannot mend itself.

use std::time::Duration;

use client::{Ask, Reply};
use ledger::{Key, Prefix};
use wire::{Incomplete, Intent, Member, RebuildProgress::Refused, ReplicaStatus, Role};

use crate::{
    Failure, Party, World,
    calm::{POLL, find},
};

/// A call of `trust`, and how many replicas it was meant for.
pub struct Trust {
    call: usize,
    meant: usize,
}

impl World {
    /// Trusts the replicas that are stranded, rebuilds the shards whose crews are gone, and takes back the drains that cannot finish.
    pub(crate) fn step_in(&mut self, rebuilds: &mut Vec<usize>) -> Result<Vec<Trust>, Failure> {
        let (places, mut trusts) = (self.replicas_to_trust(), Vec::new());
        for &(node, anchor) in &places {
            // The missing voter is gone for good, which is when status advises the stronger word for a torn log.
            let is_torn = self.replicas(node).iter().any(|it| it.anchor == anchor && it.has_broken_log());
            let call = self.ask(0, self.trust(node, Prefix::of(anchor, 64), is_torn))?;
            trusts.push(Trust { call, meant: places.iter().filter(|place| **place == (node, anchor)).count() });
        }
        for (node, anchor) in self.winners_that_no_rebuild_helps() {
            trusts.push(Trust { call: self.ask(0, self.trust(node, Prefix::of(anchor, 64), false))?, meant: 1 });
        }
        rebuilds.extend(self.order_rebuilds()?);
        for node in self.drains_to_undo() {
            self.ask(0, Ask::Assign(Party::Node(node).addr(), Intent::Serve))?;
        }
        Ok(trusts)
    }

    /// A demoted replica may lie beside those that the operator meant. Harmed or not, the node must pass it over.
    pub(crate) fn check_count(&self, Trust { call, meant }: Trust) -> Result<(), Failure> {
        match self.calls()[call].reply {
            Some((_, Reply::Trusted(Ok(count)))) if count as usize > meant => {
                Err(Failure::Senseless(format!("call {call} trusted {count} replicas, and was meant for {meant}")))
            }
            _ => Ok(()),
        }
    }

    /// The unharmed replicas that an operator has to trust, by node and anchor. One steps in only where the design
    /// says so: a group has no leader, and cannot be unanimous because a fault took a voter for good, or because it
    /// has never had all of its voters.
    fn replicas_to_trust(&self) -> Vec<(usize, Key)> {
        let census = self.census();
        let is_led = |group| {
            census.iter().any(|(_, it)| it.group == group && matches!(it.role, Role::Leader | Role::AwaitsCrew))
        };
        let is_gone = |voter: &Member| self.harm().has_lost(voter) && find(&census, voter).is_none();
        let peers = |of: &ReplicaStatus| {
            let (group, version) = (of.group, of.roster.version);
            census.iter().map(|(_, it)| it).filter(move |it| it.group == group && it.roster.version >= version)
        };
        let is_short = |of: &ReplicaStatus| peers(of).all(|it| it.roster.voters.len() < self.min_voters());
        let lacks_voter = |of: &ReplicaStatus| {
            let newest = peers(of).max_by_key(|it| it.roster.version);
            newest.is_some_and(|it| it.roster.voters.iter().any(is_gone))
        };
        let is_stuck = |it: &ReplicaStatus| !is_led(it.group) && (is_short(it) || lacks_voter(it));
        let is_demoted = |node: usize, it: &ReplicaStatus| {
            let beside = census.iter().filter(|(at, other)| *at == node && other.group == it.group);
            // Status says so of a node that will take only the other replica, which may be of a later group.
            let at_anchor = census.iter().filter(|(at, other)| *at == node && other.anchor == it.anchor);
            let is_passed_over = it.cannot_be_trusted() && at_anchor.count() > 1;
            let mut later = beside.map(|(_, other)| &other.roster).filter(|roster| roster.version > it.roster.version);
            is_passed_over || later.any(|roster| roster.voters.iter().all(|voter| voter.replica != it.replica))
        };
        // No node trusts a replica that its own roster lacks, such as a state that was set aside.
        let is_member = |it: &ReplicaStatus| it.roster.member(it.replica).is_some();
        let waiting = || census.iter().filter(|(node, it)| !it.vouched && is_member(it) && !is_demoted(*node, it));
        // A replica and its replacement may share a node. Until the first is demoted, both are trusted or neither.
        let harmed = waiting().filter(|(_, it)| self.harm().is_harmed(it));
        let harmed: Vec<_> = harmed.map(|(node, it)| (*node, it.anchor)).collect();
        let needy = waiting().filter(|(_, it)| is_stuck(it)).map(|(node, it)| (*node, it.anchor));
        needy.filter(|place| !harmed.contains(place)).collect()
    }

    /// Runs for so long, beside an operator who begins with the rebuilds of `order_rebuilds`.
    pub fn rebuild_after_crews(&mut self, span: Duration) -> Result<(), Failure> {
        let (mut rebuilds, end) = (self.order_rebuilds()?, self.now() + span);
        while self.now() < end {
            self.run_for(POLL.min(end - self.now()))?;
            self.ask_after_rebuilds(&mut rebuilds)?;
        }
        Ok(())
    }

    /// Repeats each of these calls whose survivor is still being examined, as the command does.
    pub(crate) fn ask_after_rebuilds(&mut self, calls: &mut [usize]) -> Result<(), Failure> {
        for call in calls {
            if self.calls()[*call].rebuild_progress() == Some(wire::RebuildProgress::Examining) {
                *call = self.ask(0, self.calls()[*call].ask.clone())?;
            }
        }
        Ok(())
    }

    /// Rebuilds each group that says that it waits for its crew, and of which a fault has taken a voter for good, from its unharmed
    /// replicas. With every voter back it must mend itself. Gives the calls.
    fn order_rebuilds(&mut self) -> Result<Vec<usize>, Failure> {
        let census = self.census();
        let is_gone = |voter: &Member| self.harm().has_lost(voter) && find(&census, voter).is_none();
        let waiting =
            census.iter().filter(|(_, it)| it.role == Role::AwaitsCrew && it.roster.voters.iter().any(is_gone));
        let groups = Vec::from_iter(waiting.map(|(_, it)| it.group));
        let survivors = census.iter().filter(|(_, it)| groups.contains(&it.group) && !self.harm().is_harmed(it));
        let asks = Vec::from_iter(survivors.map(|(node, it)| Ask::Rebuild(Party::Node(*node).addr(), it.replica)));
        asks.into_iter().map(|ask| self.ask(0, ask)).collect()
    }

    /// Those that wait for a crew's lost member, by node and anchor, once a rebuild from each voter that is left has rightly been refused, or
    /// finds no scribe. All of those must be unharmed.
    fn winners_that_no_rebuild_helps(&self) -> Vec<(usize, Key)> {
        let census = self.census();
        let was_refused = |of: &ReplicaStatus| {
            let asked = self.calls().iter().filter(|it| matches!(it.ask, Ask::Rebuild(_, id) if id == of.replica));
            asked.filter_map(|it| it.rebuild_progress()).any(|it| {
                matches!(it, Refused(Incomplete::Late | Incomplete::Out) | wire::RebuildProgress::AwaitsScribe)
                    && self.bears_out(it, of.replica)
            })
        };
        let is_beyond_rebuilding = |winner: &ReplicaStatus| {
            let votes = |it: &&ReplicaStatus| winner.roster.voters.iter().any(|voter| voter.replica == it.replica);
            census.iter().map(|(_, it)| it).filter(votes).all(|it| was_refused(it) && !self.harm().is_harmed(it))
        };
        let winners = census.iter().filter(|(_, it)| it.role == Role::AwaitsCrew && is_beyond_rebuilding(it));
        winners.map(|(node, it)| (*node, it.anchor)).collect()
    }

    /// An operator takes drains back only if too few machines are left, as when one has been destroyed since.
    fn drains_to_undo(&self) -> Vec<usize> {
        let (drained, others): (Vec<_>, Vec<_>) = self.nodes().partition(|node| self.is_leaving(*node));
        if self.has_places(others) { Vec::new() } else { drained }
    }
}
