//! The disks that `trust` has given up. One of them may hold the only copy of a confirmed payment, which its shard would
//! overwrite or delete if the disk came back.
//!
//! **Invariant:** a node on such a disk stops before it takes anything else from a node that knows of it. Every packet to
//! the disk's address begins with its fate. Every packet of gossip begins with all fates, so they travel ahead of the
//! routes that would have a replica deleted.
//!
//! Another shard may need that disk for its majority. So an operator who has copied it can take it back, at its own node.

use std::collections::BTreeMap;

use wire::{Addr, DiskFate, DiskId, Format, LostDisk, PeerMessage};

use crate::{
    Effect,
    env::{Env, wal::Record},
};

/// The version of each disk's [`DiskFate`], by its address.
#[derive(Default)]
pub(crate) struct LostDisks(BTreeMap<Addr, BTreeMap<DiskId, u32>>);

impl LostDisks {
    /// Returns whether the fate is news.
    pub fn merge(&mut self, fate: &DiskFate) -> bool {
        let known = self.0.entry(fate.disk.addr.clone()).or_default().entry(fate.disk.id).or_default();
        std::mem::replace(known, fate.version.max(*known)) < fate.version
    }

    /// Format 3 has no way to record or to tell of it.
    pub fn give_up(&mut self, disk: &LostDisk, env: &mut Env) {
        if env.format >= Format::V4 {
            let known = self.0.get(&disk.addr).and_then(|disks| disks.get(&disk.id));
            self.learn(DiskFate { disk: disk.clone(), version: known.unwrap_or(&0) | 1 }, env);
        }
    }

    pub fn learn(&mut self, mut fate: DiskFate, env: &mut Env) {
        if !self.merge(&fate) {
            return;
        }
        if fate.disk.id == env.identity.disk && fate.version % 2 == 1 {
            if env.config.takes_back != Some(fate.disk.id) {
                return env.output.effects.push(Effect::Stop(stop_reason(fate.disk.id)));
            }
            fate.version = fate.version.saturating_add(1);
            self.merge(&fate);
        }
        env.wal.append(&Record::DiskFate(fate));
    }

    /// Puts the fates that a packet must carry before its other messages.
    pub fn preface(&self, to: &Addr, mut messages: Vec<PeerMessage>) -> Vec<PeerMessage> {
        if !self.0.is_empty() {
            let fates = match messages.iter().any(|message| matches!(message, PeerMessage::Gossip(_))) {
                true => Vec::from_iter(self.0.iter().flat_map(fates)),
                false => Vec::from_iter(self.0.get_key_value(to).into_iter().flat_map(fates)),
            };
            if !fates.is_empty() {
                messages.insert(0, PeerMessage::DiskFates(fates));
            }
        }
        messages
    }

    /// What a checkpoint must write again.
    pub fn restate(&self) -> impl Iterator<Item = Record> {
        self.0.iter().flat_map(fates).map(Record::DiskFate)
    }
}

fn fates((addr, disks): (&Addr, &BTreeMap<DiskId, u32>)) -> impl Iterator<Item = DiskFate> {
    disks.iter().map(|(&id, &version)| DiskFate { disk: LostDisk { addr: addr.clone(), id }, version })
}

fn stop_reason(disk: DiskId) -> String {
    format!(
        "stopping, because `pennyrail trust --lost` gave up this node's disk, and its shards have gone on without it. \
         Nothing on it has been erased: if a trusted disk was old or damaged, this one has the only copy of some confirmed \
         payments. Keep this folder, and give the node an empty one. If a shard cannot do without it, copy it, and start the \
         node once with `--take-back {:016x}`, which lets the cluster overwrite it",
        disk.0
    )
}
