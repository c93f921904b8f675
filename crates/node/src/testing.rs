//! A node for unit tests.

use std::time::Duration;

use ledger::HashSecret;
use wire::{Boot, ClusterConfig, ClusterId, Condition, DiskId, Packet, PeerMessage};

use crate::{ArchiveResult, Config, Damaged, Effect, Event, Identity, Limits, Node, Now, Recovery, Replay};

pub const IDENTITY: Identity = Identity { disk: DiskId(0), boot: Boot(0) };
pub const CLUSTER: ClusterConfig = ClusterConfig::new(ClusterId(1), 3, 8);

/// From a healthy and idle node of [`CLUSTER`].
pub fn packet(messages: Vec<PeerMessage>) -> Packet {
    Packet {
        format: wire::Formats::OF_THIS_BUILD.newest,
        cluster: Some(CLUSTER.cluster),
        clock: Now::default().wall,
        leader_load: 0,
        condition: Condition::Fit,
        queueing_ms: 0,
        health: Default::default(),
        reaches_archive: true,
        trusted_time: None,
        cut: 0,
        tokens: Default::default(),
        messages,
    }
}

pub fn config(name: &str) -> Config {
    let (name, addr, domain) = (name.into(), name.into(), name.into());
    Config {
        name,
        addr,
        domain,
        seeds: Vec::new(),
        memory_bytes: 0,
        entropy: 0,
        hash_secret: HashSecret::new(0),
        takes_back: None,
        formats: wire::Formats::OF_THIS_BUILD,
        limits: Limits::default(),
    }
}

pub fn start(config: Config, recovery: Recovery) -> Result<Node, Damaged> {
    let in_turn = |replays: Vec<_>| replays.into_iter().map(Replay::apply).collect();
    Node::start(config, IDENTITY, recovery, Now::default(), in_turn)
}

/// Makes an empty node join [`CLUSTER`] through this seed.
pub fn join(node: &mut Node, seed: &str) {
    let welcome = || Event::Packet(seed.into(), packet(vec![PeerMessage::Welcome(CLUSTER)]));
    node.handle(Now::default(), welcome());
    node.handle(Now::default(), Event::Archive(ArchiveResult::Owner(Some(CLUSTER.cluster))));
    node.handle(Now::default(), welcome());
}

/// The store's clock agrees with the node's.
pub fn store_shows(now: Now) -> crate::Event {
    crate::Event::Archive(crate::ArchiveResult::StoreTime { since: now, shown: Some(now.wall..=now.wall) })
}

pub fn at(ms: u64) -> Now {
    let elapsed = Duration::from_millis(ms);
    Now { elapsed, uptime: elapsed, wall: ledger::Timestamp(1 << 40).plus(elapsed), ..Now::default() }
}

/// A node whose only peer is heard at these times. Each packet answers the first question since the one before, by its clock then.
pub fn after_packets_at(times_ms: &[u64]) -> Node {
    let mut joined = Recovery { cluster_config: Some(CLUSTER), ..Recovery::default() };
    joined.nodes.extend(["n2".into()]);
    let mut node = start(config("n1"), joined).unwrap();
    let sent = |effect| if let Effect::Send(_, packet) = effect { packet.messages } else { Vec::new() };
    let answer = |it| if let PeerMessage::WhatTime(asked) = it { Some(PeerMessage::ThisTime(asked)) } else { None };
    let (mut answers, mut clock) = (Vec::new(), at(0).wall);
    for ms in (0..=times_ms[times_ms.len() - 1]).step_by(20) {
        node.handle(at(ms), store_shows(at(ms)));
        if times_ms.contains(&ms) {
            let packet = Packet { clock, trusted_time: Some(clock), ..packet(std::mem::take(&mut answers)) };
            node.handle(at(ms), Event::Packet("n2".into(), packet));
            clock = at(ms).wall;
        }
        answers.extend(node.turn(at(ms)).flat_map(sent).filter_map(answer));
        answers.truncate(1);
    }
    node
}
