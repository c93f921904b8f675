//! Lets a group elect a leader after a power cut, though a voter's node has come back on a folder that is older than its replica.
//!
//! **Invariant:** a voter is excused from a unanimous election only if, at one moment, no node of the cluster knew of anything
//! that had taken the roster's place.
//!
//! The fault model then counts that voter's disk against this very roster, so the others hold all that was committed. They
//! cannot tell that among themselves: a sleeper and an old copy of a roster that was left behind look just the same. But
//! whatever took its place lies on a majority of sound disks, on some of the cluster's nodes. So the candidate asks them all.
//!
//! - Old folders may not know the nodes that have joined since. Each node is therefore listed in the archive before it joins. The
//!   release before listed none, so a node also objects unless the candidate knows of the same nodes as it does.
//! - Replicas move, and could slip between two answers. So every node is asked before that list is read, and again afterwards,
//!   and must have neither restarted nor deleted a replica in between. The reading is the one moment.
//! - A disk may be put back later. So the excuse names the runs of the other voters, which began before the roll call did.
//!
//! A node on another disk is not excused. Its volume may only be mounted late, and be the one that holds a payment. For the
//! same reason a node objects until its disk has [succeeded](super::succession) any earlier one, unless that disk was given a replica
//! of the group: the volume may hold a later one.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use ledger::Marker;
use rand::Rng;
use wire::{Addr, Format, Member, PeerMessage, ReplicaId, RollCall};

use crate::{ArchiveTask, Node, cluster::gossip::Hints, consensus::Excuse, env::Env, group::Group};

/// The pause after an objection, or after the archive has failed.
const RETRY_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct RollCalls {
    /// By the candidate.
    calls: BTreeMap<ReplicaId, Call>,
    /// Drawn when this process first answers one.
    nonce: Option<u64>,
    /// The replicas that this process deleted because they remembered nothing. Any other tombstone may show that a roster was left behind.
    pub found_empty: Vec<ReplicaId>,
}

struct Call {
    excuse: Excuse,
    /// Its id is new for each stage, so that no late answer counts.
    question: RollCall,
    stage: Stage,
    awaited: BTreeSet<Addr>,
    /// Each node's answer from before the list was read.
    stamps: BTreeMap<Addr, u64>,
}

#[derive(PartialEq)]
enum Stage {
    /// Usually they are only slow to start, and nobody else need be asked.
    AskingAbsentees,
    Asking,
    Listing,
    AskingAgain,
    Failed {
        retry_at: Duration,
    },
}

impl Call {
    fn new(excuse: Excuse, group: &Group, hints: &Hints, env: &mut Env) -> Call {
        let (roster, (anchor, epoch)) = (group.consensus.roster(), group.shard.anchor());
        let absent = Vec::from_iter(roster.voters.iter().filter(|it| excuse.covers(it.replica)).cloned());
        let awaited = absent.iter().map(|it| it.addr.clone()).collect();
        let (id, nodes) = (env.rng.random(), ledger::digest(&known_nodes(hints)));
        let question = RollCall { id, group: group.id, anchor, epoch, roster: roster.version, absent, nodes };
        Call { excuse, question, stage: Stage::AskingAbsentees, awaited, stamps: BTreeMap::new() }
    }

    fn begin(&mut self, stage: Stage, awaited: BTreeSet<Addr>, env: &mut Env) {
        (self.question.id, self.stage, self.awaited) = (env.rng.random(), stage, awaited);
        if self.stage == Stage::Listing {
            env.use_archive(ArchiveTask::ListNodes(self.question.id));
        }
        self.ask(env);
    }

    fn ask(&self, env: &mut Env) {
        self.awaited.iter().for_each(|node| env.output.send(node, PeerMessage::RollCall(self.question.clone().into())));
    }

    fn fail(&mut self, env: &mut Env) {
        self.begin(Stage::Failed { retry_at: env.now + RETRY_INTERVAL }, BTreeSet::new(), env);
    }
}

impl Node {
    /// Begins the roll calls that candidates need, ends the others, and repeats what has not been answered.
    pub(super) fn review_roll_calls(&mut self) {
        let (env, mut earlier) = (&mut self.cx.env, std::mem::take(&mut self.roll_calls.calls));
        if env.format < Format::REPAIRS {
            return;
        }
        for (id, replica) in self.replicas.iter() {
            let Some(excuse) = replica.group.consensus.wanted_excuse() else { continue };
            let has_lapsed = |it: &Call| matches!(it.stage, Stage::Failed { retry_at } if env.now >= retry_at);
            let call = earlier.remove(id).filter(|it| it.excuse == excuse && !has_lapsed(it));
            let call = call.unwrap_or_else(|| Call::new(excuse, &replica.group, &self.cx.hints, env));
            call.ask(env);
            self.roll_calls.calls.insert(*id, call);
        }
    }

    pub(super) fn hear_roll_call_answer(&mut self, from: &Addr, id: u64, stamp: Option<u64>) {
        let (env, hints) = (&mut self.cx.env, &self.cx.hints);
        let Some((candidate, call)) = self.roll_calls.calls.iter_mut().find(|(_, it)| it.question.id == id) else {
            return;
        };
        if !call.awaited.remove(from) {
            return;
        }
        if stamp.is_none_or(|stamp| *call.stamps.entry(from.clone()).or_insert(stamp) != stamp) {
            return call.fail(env);
        }
        match call.stage {
            _ if !call.awaited.is_empty() => {}
            Stage::AskingAbsentees => call.begin(Stage::Asking, known_nodes(hints), env),
            Stage::Asking => call.begin(Stage::Listing, BTreeSet::new(), env),
            Stage::AskingAgain => {
                let candidate = self.replicas.get_mut(candidate);
                candidate.into_iter().for_each(|it| it.group.consensus.excuse(call.excuse.clone()));
            }
            Stage::Listing | Stage::Failed { .. } => {}
        }
    }

    pub(super) fn nodes_listed(&mut self, id: u64, listed: Option<Vec<Addr>>) {
        let env = &mut self.cx.env;
        let Some(call) = self.roll_calls.calls.values_mut().find(|it| it.question.id == id) else { return };
        let Some(listed) = listed else { return call.fail(env) };
        let unasked = BTreeSet::from_iter(listed.into_iter().filter(|node| !call.stamps.contains_key(node)));
        if unasked.is_empty() {
            call.begin(Stage::AskingAgain, call.stamps.keys().cloned().collect(), env);
        } else {
            call.begin(Stage::Asking, unasked, env);
        }
    }

    pub(super) fn answer_roll_call(&mut self, from: &Addr, call: &RollCall) {
        let nonce = *self.roll_calls.nonce.get_or_insert_with(|| self.cx.env.rng.random());
        let stamp = (!self.objects_to(call)).then(|| nonce.wrapping_add(self.tombstones.len() as u64));
        self.cx.env.output.send(from, PeerMessage::RollCallAnswer { id: call.id, stamp });
    }

    fn objects_to(&self, call: &RollCall) -> bool {
        let env = &self.cx.env;
        let is_lost = |it: &Member| {
            let has_ended = self.tombstones.contains(&it.replica) && !self.roll_calls.found_empty.contains(&it.replica);
            let is_known = has_ended || self.replicas.contains_key(&it.replica);
            it.disk == env.identity.disk && it.boot != env.identity.boot && !is_known
        };
        let route = self.cx.hints.routes().get(call.anchor);
        let is_of_the_group = self.replicas.all_of(call.group).next().is_some()
            || call.absent.iter().any(|it| it.disk == env.identity.disk);
        let may_hide_a_volume = !self.succession.is_done() && !is_of_the_group;
        !call.absent.iter().filter(|it| it.addr == env.config.addr).all(is_lost)
            || may_hide_a_volume
            || call.nodes != ledger::digest(&known_nodes(&self.cx.hints))
            || route.is_some_and(|it| {
                is_later_owner(it.marker, call) || it.marker.group == call.group && it.roster.version > call.roster
            })
            || self.replicas.values().any(|it| speaks_against(&it.group, call))
    }
}

/// Those that are released or removed too, since they may have been started again.
fn known_nodes(hints: &Hints) -> BTreeSet<Addr> {
    hints.nodes().iter().chain(hints.node_records().keys()).cloned().collect()
}

fn is_later_owner(marker: Marker, call: &RollCall) -> bool {
    marker.group != call.group && marker.prefix.contains(call.anchor) && marker.epoch > call.epoch
}

/// Whether this replica shows that the roster may have been left behind, or that a second of its disks is harmed.
fn speaks_against(group: &Group, call: &RollCall) -> bool {
    let Group { id, consensus, shard, .. } = group;
    if *id == call.group {
        let is_voter = consensus.roster().voters.iter().any(|it| it.replica == consensus.id());
        return consensus.roster().version > call.roster || is_voter && consensus.is_old_copy();
    }
    let handoff = shard.taking().map(|taking| taking.handoff());
    // A replica may hold the parcel that closed a merge, and not know that it was committed.
    let may_have_closed = || group.has_unapplied_handoff_step();
    shard.marker().into_iter().chain(handoff.map(|it| it.giver)).any(|marker| is_later_owner(marker, call))
        || handoff.is_some_and(|it| it.giver.group == call.group && !it.is_split() && may_have_closed())
}

/// The seeds have no node that joins late, and seldom time a restart so finely.
#[cfg(test)]
mod tests {
    use ledger::{Epoch, GroupId, Handoff, Key, Prefix, Receiver};
    use wire::{Birth, Boot, Create, RaftEntry, RaftMessage, Roster};

    use super::*;
    use crate::{
        ArchiveResult, Effect, Event, Now, Recovery,
        env::wal::{HardState, Record, encode},
        testing,
    };

    /// The numbers of these messages of Raft on the wire.
    const REQUEST_PRE_VOTE: u8 = 4;
    const PRE_VOTE: u8 = 5;
    const REQUEST_VOTE: u8 = 6;

    fn member(replica: u64) -> Member {
        let name = format!("n{replica}");
        let (addr, machine, disk) = (name.as_str().into(), name.as_str().into(), testing::IDENTITY.disk);
        Member { replica: ReplicaId(replica), name: name.into(), addr, machine, disk, boot: Boot(1) }
    }

    /// Whether n1 stands for election after a power cut. n2 grants its pre-vote in the run that `run` gives, n3 has lost its replica,
    /// and only the archive knows of n4. Each answers the roll call by `answer`, which is told how often it has been asked.
    fn stands(run: impl Fn(u32) -> u64, answer: impl Fn(&str, u32) -> Option<u64>) -> bool {
        let giver = Marker { prefix: Prefix::ROOT, epoch: Epoch(1), group: GroupId(1) };
        let birth = Birth::Split(Handoff { giver, receiver: Receiver::New(GroupId(2)) });
        let roster = Roster::of([1, 2, 3].map(member).into());
        let entries = vec![RaftEntry { term: 2, index: 2, data: Default::default(), changes_roster: false }];
        let mut recovery = Recovery::default();
        for record in [
            Record::Format(Format::REPAIRS),
            Record::Joined(testing::CLUSTER),
            Record::Created(Create { member: member(1), group: GroupId(2), roster, birth }),
            Record::Appended { replica: ReplicaId(1), hard_state: HardState { term: 2, vote: 0, commit: 0 }, entries },
        ] {
            recovery.replay(&encode(&record)).unwrap();
        }
        let mut node = testing::start(testing::config("n1"), recovery).unwrap();
        let (mut asked, mut polls) = (BTreeMap::<Addr, u32>::new(), 0);
        for tick in 0..500 {
            let now = Now { elapsed: Duration::from_millis(10 * tick), ..Now::default() };
            let mut replies = Vec::new();
            for effect in Vec::from_iter(node.turn(now)) {
                match effect {
                    Effect::Log(write) => node.handle(now, Event::Logged(write.number)),
                    Effect::Archive(_, ArchiveTask::ListNodes(id)) => {
                        let listed = ["n1", "n2", "n3", "n4"].map(Addr::from).into();
                        node.handle(now, Event::Archive(ArchiveResult::Nodes(id, Some(listed))));
                    }
                    Effect::Send(to, packet) => replies.extend(packet.messages.into_iter().map(|it| (to.clone(), it))),
                    _ => {}
                }
            }
            for (to, message) in replies {
                let reply = match (&message, message.raft()) {
                    (_, Some(raft)) if raft.kind == REQUEST_VOTE => return true,
                    (_, Some(raft)) if raft.kind == REQUEST_PRE_VOTE && raft.to == ReplicaId(2) => {
                        polls += 1;
                        let (from, to, run) = (raft.to, raft.from, Some(run(polls)));
                        PeerMessage::Raft(RaftMessage { from, to, kind: PRE_VOTE, run, ..raft.clone() })
                    }
                    (PeerMessage::RollCall(call), _) => {
                        let times = asked.entry(to.clone()).and_modify(|times| *times += 1).or_insert(1);
                        PeerMessage::RollCallAnswer { id: call.id, stamp: answer(to.as_str(), *times) }
                    }
                    _ => continue,
                };
                node.handle(now, Event::Packet(to, testing::packet(vec![reply])));
            }
        }
        false
    }

    #[test]
    fn a_node_that_only_the_archive_knows_can_object() {
        assert!(stands(|_| 1, |_, _| Some(1)));
        assert!(!stands(|_| 1, |node, _| (node != "n4").then_some(1)));
    }

    #[test]
    fn a_node_that_changes_between_its_answers_may_have_passed_a_replica_on() {
        assert!(!stands(|_| 1, |node, times| Some(if node == "n4" { times.into() } else { 1 })));
    }

    fn call(nodes: u64) -> RollCall {
        RollCall {
            id: 1,
            group: GroupId(2),
            anchor: Key(0),
            epoch: Epoch(2),
            roster: 1,
            absent: vec![member(3)],
            nodes,
        }
    }

    /// Whether n4 objects to a candidate that knows of these nodes. It has met n1, and n5, which the archive may not list.
    fn objects(candidate_knows: &[&str]) -> bool {
        let mut recovery = Recovery::default();
        for record in
            [Record::Joined(testing::CLUSTER), Record::Succeeded, Record::Met(["n1", "n5"].map(Addr::from).into())]
        {
            recovery.replay(&encode(&record)).unwrap();
        }
        let node = testing::start(testing::config("n4"), recovery).unwrap();
        node.objects_to(&call(ledger::digest(&BTreeSet::from_iter(candidate_knows.iter().copied().map(Addr::from)))))
    }

    #[test]
    fn a_node_objects_while_it_knows_of_one_that_the_candidate_would_not_ask() {
        assert!(objects(&["n1", "n4"]) && !objects(&["n1", "n4", "n5"]));
    }

    #[test]
    fn a_voter_is_excused_if_its_copy_has_an_empty_replica_but_not_if_it_has_a_tombstone() {
        let objects = |records: &[Record]| {
            let mut recovery = Recovery::default();
            for record in [Record::Joined(testing::CLUSTER)].iter().chain(records) {
                recovery.replay(&encode(record)).unwrap();
            }
            let mut node = testing::start(testing::config("n3"), recovery).unwrap();
            node.cx.env.identity.boot = Boot(2);
            node.objects_to(&call(ledger::digest(&known_nodes(&node.cx.hints))))
        };
        let (roster, birth) =
            (Roster::of([1, 2, 3].map(member).into()), Birth::Blank { anchor: Key(0), epoch: Epoch(2) });
        let created =
            || Record::Created(Create { member: member(3), group: GroupId(2), roster: roster.clone(), birth });
        assert!(!objects(&[]) && !objects(&[created()]));
        assert!(objects(&[created(), Record::Dropped(ReplicaId(3))]));
    }

    #[test]
    fn an_excuse_does_not_outlast_a_restart_of_another_voter() {
        assert!(!stands(u64::from, |_, _| Some(1)));
    }
}
