//! Decides when a leader hands over: to a node that is fitter to lead, or to an equally fit one that leads clearly less.
//!
//! **Invariant:** no rule moves a lead to a less fit node. So the rules do not undo each other, and a lead stays where
//! it is when every voter has the same trouble.

use std::time::Duration;

use rand::Rng;
use wire::{Condition, Member, ReplicaId, Roster};

use crate::{
    PeerReport, View,
    health::stalled_share,
    params::{HANDOVER_INTERVAL, MAX_SUCCESSOR_LAG, MIN_STALLED, SLOW_FACTOR},
};

/// A group's replication, as its leader sees it.
pub struct GroupView<'a> {
    pub leader: ReplicaId,
    pub roster: &'a Roster,
    /// One for each of the roster's voters, the leader included.
    pub voters: Vec<VoterView<'a>>,
    pub is_handing_over: bool,
    /// Whether a change of the roster has been proposed, and is not yet applied.
    pub has_pending_change: bool,
}

pub struct VoterView<'a> {
    pub member: &'a Member,
    pub is_responsive: bool,
    /// The committed entries that it lacks.
    pub entries_behind: u64,
}

/// What a leader knows of its node's access to the archive.
#[derive(Clone, Copy)]
pub struct ArchiveView {
    pub is_reached: bool,
    /// Whether a caller has lately needed the archive, and gone without, or the shard cannot serve until it has asked it.
    pub is_missed: bool,
    /// Whether the node has long gone without the archive while others had it.
    pub is_cut_off: bool,
    /// The shard's records that have yet to be archived.
    pub unarchived: u64,
}

/// A decision to transfer the lead.
#[derive(Clone, Debug, PartialEq)]
pub struct Handover {
    pub to: Member,
    pub reason: String,
    /// The node's new `next_handover`, if this one should hold back the next.
    pub next_handover: Option<Duration>,
}

/// What makes a node unfit to lead, gravest first. The lesser of two is the better leader.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Unfitness {
    /// It is drained or stopping.
    is_leaving: bool,
    /// Only a leader writes and searches the archive.
    lacks_archive: bool,
    is_slow: bool,
}

impl Unfitness {
    fn of_this_node(archive: ArchiveView, view: &View) -> Unfitness {
        Unfitness::new(view.condition, !archive.is_reached && archive.is_needed(view))
    }

    /// A follower without the archive is no worse than a leader that is doing without it too.
    fn of_peer(peer: PeerReport, archive: ArchiveView, view: &View) -> Unfitness {
        Unfitness::new(peer.condition, !peer.reaches_archive && (archive.is_reached || archive.is_needed(view)))
    }

    fn new(condition: Condition, lacks_archive: bool) -> Unfitness {
        Unfitness { is_leaving: condition == Condition::Leaving, lacks_archive, is_slow: condition.is_slow() }
    }
}

impl ArchiveView {
    /// A leader sits out an outage until a search fails, or until well before the shard refuses transfers. One that is cut
    /// off alone does not wait for that, since meanwhile no backup can be taken and none of its history is archived.
    fn is_needed(self, view: &View) -> bool {
        self.is_missed || self.is_cut_off || self.unarchived >= view.limits.unarchived_records / 4
    }
}

/// Hands over if a follower's node is fitter to lead than this one, and could take over without a pause.
pub fn evacuate(group: &GroupView, archive: ArchiveView, view: &View) -> Option<Handover> {
    let own = Unfitness::of_this_node(archive, view);
    let (best, _, successor) = group.best_successor(archive, view).filter(|(best, ..)| *best < own)?;
    let at_once = |reason: &str| Handover { to: successor.clone(), reason: reason.into(), next_handover: None };
    if own.is_leaving {
        // The shard may need the archive under another leader, which may not reach every voter. So a drain waits for its new replica.
        let would_lose_archive = archive.is_reached && best.lacks_archive && view.load.stopping.is_none();
        (!would_lose_archive).then(|| at_once("this node is leaving"))
    } else if own.lacks_archive && !best.lacks_archive {
        // The archive may be failing for all nodes in turn.
        let reason = "this node cannot reach the archive";
        (view.now >= view.load.next_handover).then(|| paced(successor, reason.into(), view))
    } else {
        Some(at_once("this node is much slower than its peers"))
    }
}

/// Hands over to even out leader load. `shard_load` is this shard's, and `other_load` is the rest of this node's.
pub fn balance(
    shard_load: u32,
    other_load: u32,
    group: &GroupView,
    archive: ArchiveView,
    view: &View,
    rng: &mut impl Rng,
) -> Option<Handover> {
    // Leaders on several nodes see the same idle node. A coin keeps them from all moving there at once.
    if view.now < view.load.next_handover || group.is_handing_over || group.has_pending_change || rng.random_bool(0.5) {
        return None;
    }
    // A snapshot on its way to a learner would start again.
    if !group.roster.learners.is_empty() {
        return None;
    }
    let (unfitness, load, successor) = group.best_successor(archive, view)?;
    let own_stalls = stalled_share(view.load.health.published());
    if unfitness > Unfitness::of_this_node(archive, view) || stalls_beyond(own_stalls * SLOW_FACTOR, successor, view) {
        return None;
    }
    // With a smaller gap, the move would only swap which node is the busier. A strained node's throughput wavers and
    // understates its load, so there the gap must be wider.
    let is_strained = view.condition_of(&successor.addr).is_some_and(Condition::is_strained);
    let min_gap = (shard_load / 2).saturating_add(if is_strained { load } else { 0 });
    let reason = || format!("its node leads a weight of {load} against {} here", view.load.leader_load);
    (other_load.saturating_sub(load) > min_gap).then(|| paced(successor, reason(), view))
}

/// Hands over to the fittest follower, and then the one that is furthest on, for a leader that must go whether or not one is ready.
pub fn abdicate(reason: &str, group: &GroupView, view: &View) -> Option<Handover> {
    let unfitness = |voter: &VoterView| match view.peers.report(&voter.member.addr) {
        Some(report) => Unfitness::new(report.condition, !report.reaches_archive),
        None => Unfitness::new(Condition::Fit, false),
    };
    let successor = group.successors().min_by_key(|voter| (unfitness(voter), voter.entries_behind))?;
    Some(Handover { to: successor.member.clone(), reason: reason.into(), next_handover: None })
}

/// A node admits to its stalls some samples before it calls itself slow. A lead that it got meanwhile would have to leave again.
fn stalls_beyond(share: f32, member: &Member, view: &View) -> bool {
    view.peers.report(&member.addr).is_some_and(|peer| stalled_share(peer.health) >= share.max(MIN_STALLED))
}

fn paced(to: &Member, reason: String, view: &View) -> Handover {
    Handover { to: to.clone(), reason, next_handover: Some(view.now + HANDOVER_INTERVAL) }
}

impl GroupView<'_> {
    /// The voters that could take the lead. There are none while it is being handed over.
    fn successors(&self) -> impl Iterator<Item = &VoterView<'_>> {
        let stays = |replica| replica != self.leader && !self.roster.is_leaving(replica);
        self.voters.iter().filter(move |it| stays(it.member.replica) && it.is_responsive && !self.is_handing_over)
    }

    /// Of those that could take it without a pause and are not leaving, the fittest, then one that does not stall, and then the one that leads least.
    /// It comes with its node's unfitness and leader load.
    fn best_successor(&self, archive: ArchiveView, view: &View) -> Option<(Unfitness, u32, &Member)> {
        let caught_up = self.successors().filter(|voter| voter.entries_behind < MAX_SUCCESSOR_LAG);
        let ranked = caught_up.filter_map(|voter| {
            let peer = view.peers.report(&voter.member.addr)?;
            Some((Unfitness::of_peer(peer, archive, view), peer.leader_load, voter.member))
        });
        ranked
            .filter(|(unfitness, ..)| !unfitness.is_leaving)
            .min_by_key(|&(unfitness, load, member)| (unfitness, stalls_beyond(0.0, member, view), load))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{Fixture, rng};

    const ARCHIVE: ArchiveView = ArchiveView { is_reached: true, is_missed: false, is_cut_off: false, unarchived: 0 };

    /// Who is handed a shard of load 2,000 for balance, however the coin falls.
    fn balanced_to(other_load: u32, group: &GroupView, it: &Fixture) -> Option<String> {
        let mut rng = rng();
        let handover = (0..20).find_map(|_| balance(2_000, other_load, group, ARCHIVE, &it.view(), &mut rng));
        handover.map(|handover| handover.to.name.to_string())
    }

    fn evacuated_to(archive: ArchiveView, it: &Fixture) -> Option<String> {
        evacuate(&it.world.group(), archive, &it.view()).map(|handover| handover.to.name.to_string())
    }

    #[test]
    fn a_lead_moves_only_if_that_narrows_the_gap() {
        let mut it = Fixture::new();
        it.world.peer("b").leader_load = 3_000;
        it.world.peer("c").leader_load = 2_000;
        assert_eq!(balanced_to(3_000, &it.world.group(), &it), None);
        assert_eq!(balanced_to(3_001, &it.world.group(), &it).unwrap(), "c");
    }

    #[test]
    fn balance_passes_over_strained_nodes_that_are_catching_up() {
        let mut it = Fixture::new();
        for name in ["b", "c"] {
            it.world.peer(name).leader_load = crate::params::CATCHING_UP_LEADER_LOAD;
            it.world.peer(name).condition = Condition::Strained;
        }
        assert_eq!(balanced_to(9_000, &it.world.group(), &it), None);
    }

    #[test]
    fn balance_passes_over_a_lagging_voter_and_a_lost_one() {
        let it = Fixture::new();
        let mut group = it.world.group();
        group.voters[1].entries_behind = MAX_SUCCESSOR_LAG;
        assert_eq!(balanced_to(9_000, &group, &it).unwrap(), "c");
        group.voters[1].is_responsive = false;
        group.voters[1].entries_behind = 0;
        assert_eq!(balanced_to(9_000, &group, &it).unwrap(), "c");
    }

    #[test]
    fn leads_go_from_slow_nodes_to_others_and_never_the_other_way() {
        let mut it = Fixture::new();
        it.world.peer("b").condition = Condition::Slow;
        it.world.peer("c").leader_load = 50_000;
        assert_eq!(balanced_to(9_000, &it.world.group(), &it), None);
        let from_slow =
            |it: &Fixture| evacuate(&it.world.group(), ARCHIVE, &View { condition: Condition::Slow, ..it.view() });
        assert_eq!(&*from_slow(&it).unwrap().to.name, "c");
        it.world.peer("c").reaches_archive = false;
        assert_eq!(from_slow(&it), None, "it would have to come back for the archive");
    }

    #[test]
    fn a_leaving_node_hands_over_to_one_that_stays() {
        let mut it = Fixture::new();
        assert_eq!(evacuated_to(ARCHIVE, &it), None);
        it.world.drain("a");
        it.world.peer("b").condition = Condition::Leaving;
        assert_eq!(evacuated_to(ARCHIVE, &it).unwrap(), "c");
    }

    #[test]
    fn a_leader_without_the_archive_gives_way_once_it_is_needed() {
        let mut it = Fixture::new();
        it.world.peer("b").reaches_archive = false;
        let unreached = ArchiveView { is_reached: false, ..ARCHIVE };
        assert_eq!(evacuated_to(unreached, &it), None);
        assert_eq!(evacuated_to(ArchiveView { is_missed: true, ..unreached }, &it).unwrap(), "c");
    }
}
