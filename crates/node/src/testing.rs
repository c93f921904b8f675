//! A node for unit tests.

use wire::{Boot, DiskId};

use crate::{Backlog, Config, Damaged, Identity, Limits, Node, Now, Recovery};

pub const IDENTITY: Identity = Identity { disk: DiskId(0), boot: Boot(0) };

pub fn config(name: &str) -> Config {
    let (name, addr, machine) = (name.into(), name.into(), name.into());
    Config { name, addr, machine, seeds: Vec::new(), memory_bytes: 0, entropy: 0, limits: Limits::default() }
}

pub fn start(config: Config, recovery: Recovery) -> Result<Node, Damaged> {
    let in_turn = |backlogs: Vec<_>| backlogs.into_iter().map(Backlog::apply).collect();
    Node::start(config, IDENTITY, recovery, Now::default(), in_turn)
}
