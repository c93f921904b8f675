//! A node for unit tests.

use ledger::HashSecret;
use wire::{Boot, ClusterConfig, ClusterId, Condition, DiskId, Packet, PeerMessage};

use crate::{ArchiveResult, Config, Damaged, Event, Identity, Limits, Node, Now, Recovery, Replay};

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
    node.handle(Now::default(), Event::Archive(ArchiveResult::Owner(Some(CLUSTER.cluster))));
    node.handle(Now::default(), Event::Packet(seed.into(), packet(vec![PeerMessage::Welcome(CLUSTER)])));
}

/// The store's clock agrees with the node's.
pub fn store_shows(now: Now) -> crate::Event {
    crate::Event::Archive(crate::ArchiveResult::StoreTime { since: now, shown: Some(now.wall..=now.wall) })
}
