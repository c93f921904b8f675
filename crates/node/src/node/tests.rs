//! A power cut can leave two replicas with one anchor on a node. Random runs reach that once in about 100,000 seeds, and
//! a seed takes another course whenever the code changes, so each case is staged here.

use std::time::Duration;

use ledger::{Epoch, GroupId, Handoff, Key, Marker, Prefix, Receiver};
use wire::{
    BackupName, Birth, Boot, ClusterConfig, ClusterId, Create, Member, Origin, Packet, PeerMessage, RaftEntry,
    ReplicaId, Roster, TokensVersion, Trust,
};

use crate::{
    ArchiveResult, Effect, Event, Lease, Node, Now, Recovery,
    env::wal::{HardState, Record, encode},
    testing,
};

fn trust_everything(node: &mut Node) -> u32 {
    let trust = Trust { prefix: Prefix::ROOT, broken_logs: true, lost: Vec::new() };
    node.replicas.trust(&trust, &mut node.lost_disks, &mut node.cx)
}

/// In an earlier boot, so that it starts unvouched.
fn member(replica: u64) -> Member {
    let name = format!("n{replica}");
    let (addr, domain) = (name.as_str().into(), name.as_str().into());
    let (replica, disk) = (ReplicaId(replica), testing::IDENTITY.disk);
    Member { replica, name: name.into(), addr, domain, disk, boot: Boot(1) }
}

fn roster(version: u64, voters: [u64; 3], learner: Option<u64>) -> Roster {
    Roster { version, learners: Vec::from_iter(learner.map(member)), ..Roster::of(voters.map(member).into()) }
}

/// The replica is the roster's first voter. A group is born in the epoch with its own number.
fn replica(group: u64, roster: Roster) -> Create {
    let giver = Marker { prefix: Prefix::ROOT, epoch: Epoch(group - 1), group: GroupId(0) };
    let birth = Birth::Split(Handoff { giver, receiver: Receiver::New(GroupId(group)) });
    Create { member: roster.voters[0].clone(), group: GroupId(group), roster, birth }
}

fn start(log: impl IntoIterator<Item = Record>) -> Node {
    let mut recovery = Recovery::default();
    let joined = Record::Joined(ClusterConfig::new(ClusterId(1), 3, 1));
    [joined].into_iter().chain(log).for_each(|record| recovery.replay(&encode(&record)).unwrap());
    testing::start(testing::config("n"), recovery).unwrap()
}

/// The replicas that are left on a node with no leader in sight, and whether `trust` has vouched for each.
fn after_trust(replicas: [Create; 2]) -> Vec<(u64, bool)> {
    let mut node = start(replicas.into_iter().flat_map(|create| {
        let (replica, hard_state) = (create.member.replica, HardState { term: 2, vote: 0, commit: 0 });
        let entries = vec![RaftEntry { term: 2, index: 2, data: Default::default(), changes_roster: false }];
        [Record::Created(create), Record::Appended { replica, hard_state, entries }]
    }));
    let wal = &mut node.cx.env.wal;
    wal.flush(false, &mut Vec::new());
    wal.synced(wal.latest());
    node.cx.env.now += Duration::from_secs(2);
    node.replicas.drop_ended(&mut node.cx);
    trust_everything(&mut node);
    node.replicas.iter().map(|(id, replica)| (id.0, replica.group.consensus.is_vouched())).collect()
}

/// Earlier versions made such replicas for an earlier boot, so a folder may hold one that is no old copy.
#[test]
fn a_replica_that_remembers_nothing_is_gone_before_it_can_vote_or_be_trusted() {
    let born = replica(1, roster(1, [1, 2, 3], None));
    for birth in [born.birth, Birth::Blank { anchor: Key(0), epoch: Epoch(1) }] {
        let create = Create { birth, ..born.clone() };
        let mut node = start([Record::Created(create.clone())]);
        assert_eq!(node.status().replicas, []);
        node.replicas.create(&"n2".into(), create, 0, &mut node.cx);
        node.cx.env.now += Duration::from_secs(2);
        assert_eq!(trust_everything(&mut node), 0);
    }
}

/// With no leader there is no route on which it could leave.
#[test]
fn a_replica_that_has_applied_its_own_removal_is_not_trusted() {
    let listed = roster(1, [2, 3, 4], Some(1));
    let create = Create { member: member(1), ..replica(1, listed) };
    let data = encode(&roster(2, [2, 3, 4], None)).into();
    let entries = vec![RaftEntry { term: 2, index: 2, data, changes_roster: true }];
    let hard_state = HardState { term: 2, vote: 0, commit: 2 };
    let mut node = start([Record::Created(create), Record::Appended { replica: ReplicaId(1), hard_state, entries }]);
    node.cx.env.now += Duration::from_secs(2);
    assert_eq!((trust_everything(&mut node), node.status().replicas.len()), (0, 1));
}

#[test]
fn a_demoted_replica_is_not_trusted_with_its_replacement() {
    let replicas = [replica(1, roster(1, [1, 2, 3], None)), replica(1, roster(4, [4, 2, 3], Some(1)))];
    assert_eq!(after_trust(replicas), [(1, false), (4, true)]);
}

#[test]
fn a_removed_replica_leaves_before_its_replacement_is_trusted() {
    let replicas = [replica(1, roster(1, [1, 2, 3], None)), replica(1, roster(5, [4, 2, 3], None))];
    assert_eq!(after_trust(replicas), [(4, true)]);
}

#[test]
fn an_ended_group_leaves_before_a_later_one_with_its_anchor_is_trusted() {
    let replicas = [replica(1, roster(1, [1, 2, 3], None)), replica(2, roster(1, [4, 5, 6], None))];
    assert_eq!(after_trust(replicas), [(4, true)]);
}

/// Two nodes with the same memory stand for one machine before and after it is restored.
#[test]
fn a_node_that_is_restored_with_its_memory_draws_other_ids() {
    let ids = |nanos| {
        let mut node = crate::testing::start(crate::testing::config("n1"), Default::default()).unwrap();
        node.stir(crate::Now { elapsed: std::time::Duration::from_nanos(nanos), ..Default::default() });
        std::collections::BTreeSet::from_iter((0..100).map(|_| rand::RngCore::next_u64(&mut node.cx.env.rng)))
    };
    assert!(ids(5) == ids(5) && ids(5).is_disjoint(&ids(6)));
}

/// Bug 1040. The lease of its last run, or a peer's, may come before the last revocations of the cluster that it replaces.
#[test]
fn a_replacements_first_lease_comes_only_with_the_revocations() {
    let is_leased_by = |origin, offer: &dyn Fn(&mut Node, u64)| {
        let mut recovery = Recovery::default();
        recovery.replay(&encode(&Record::Joined(ClusterConfig { origin, ..testing::CLUSTER }))).unwrap();
        let mut node = testing::start(testing::config("n1"), recovery).unwrap();
        node.handle(Now::default(), Event::Packet("n2".into(), testing::packet(Vec::new())));
        let at = |ms| Now { elapsed: Duration::from_millis(ms), ..Now::default() };
        let effects = (0..20).flat_map(|tick| Vec::from_iter(node.turn(at(10 * tick))));
        let mut sent =
            effects.flat_map(|it| if let Effect::Send(_, packet) = it { packet.messages } else { Vec::new() });
        let question = sent.find_map(|it| if let PeerMessage::WhatLease(it) = it { Some(it) } else { None });
        let question = question.expect("it has asked for no lease");
        drop(sent);
        offer(&mut node, question);
        node.handle(Now::default(), Event::Archive(ArchiveResult::Lease(Err(String::new()))));
        node.turn(at(300)).for_each(drop);
        node.cx.lease.is_held()
    };
    let recall = |node: &mut Node, _| {
        let kept = Lease::new(Now::default(), wire::DEFAULT_LEASE);
        node.handle(Now::default(), Event::Archive(ArchiveResult::KeptLease(kept)))
    };
    let lend = |node: &mut Node, question| {
        let loan = PeerMessage::ThisLease { question, left: wire::DEFAULT_LEASE, length: wire::DEFAULT_LEASE };
        let tokens = TokensVersion { changes: 1, digest: 1 };
        node.handle(Now::default(), Event::Packet("n2".into(), Packet { tokens, ..testing::packet(vec![loan]) }))
    };
    let replacement = Origin::Replacement(BackupName(ledger::Timestamp(1)));
    assert_eq!([Origin::Empty, replacement].map(|origin| is_leased_by(origin, &recall)), [true, false]);
    assert_eq!([Origin::Empty, replacement].map(|origin| is_leased_by(origin, &lend)), [true, false]);
}
