//! A small cluster for tests: six nodes, and one shard on the first three, led by the first.

use std::ops::RangeInclusive;

use check::Time;
use ledger::{Epoch, GroupId, Marker, Prefix};
use wire::{Addr, Boot, DiskId, Member, NodeStatus, Note, Policy, ReplicaId, Roster};

use super::{Entry, Fact, Picture};

pub const ROOT: Marker = Marker { prefix: Prefix::ROOT, epoch: Epoch(1), group: GroupId(1) };

pub fn addr(node: u64) -> Addr {
    format!("n{node}:1").as_str().into()
}

pub fn roster(nodes: RangeInclusive<u64>) -> Roster {
    let member = |node| {
        let (replica, disk, name) = (ReplicaId(node), DiskId(node), format!("n{node}"));
        Member {
            replica,
            name: name.as_str().into(),
            addr: addr(node),
            domain: name.as_str().into(),
            disk,
            boot: Boot(node),
        }
    };
    Roster::of(nodes.map(member).collect())
}

pub fn status(node: u64, disk: u64) -> Fact {
    Fact::Status(Box::new(NodeStatus {
        format: wire::Formats::OF_THIS_BUILD.newest,
        formats: wire::Formats::OF_THIS_BUILD,
        name: format!("n{node}").into(),
        addr: addr(node),
        domain: format!("n{node}").as_str().into(),
        disk: DiskId(disk),
        cluster_config: None,
        policy: Policy::default(),
        condition: wire::Condition::Fit,
        busy: 0.0,
        http: Default::default(),
        pressure: 0.0,
        clock_error_ms: 0,
        archive: wire::ArchiveState::Works,
        archive_budget: 0,
        lost_files: Vec::new(),
        backups: Default::default(),
        known_nodes: 6,
        facts: Default::default(),
        replicas: Vec::new(),
        counters: Default::default(),
    }))
}

pub fn picture() -> Picture {
    let mut picture = Picture::new(&Vec::from_iter((1..=6).map(addr)), &[ROOT]);
    place(&mut picture, ROOT.group, 1..=3);
    picture
}

/// Puts a group on these nodes, led by the first.
pub fn place(picture: &mut Picture, group: GroupId, nodes: RangeInclusive<u64>) {
    let leader = addr(*nodes.start());
    let leads = Note::Leads { group, marker: None, term: 1, unanimous: false };
    for note in [Note::Roster { group, roster: roster(nodes) }, leads] {
        picture.observe(&Entry { at: Time(0), node: leader.clone(), fact: Fact::Note(note) });
    }
}
