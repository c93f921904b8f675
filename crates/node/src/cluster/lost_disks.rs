//! The disks that `trust` has given up. One of them may hold the only copy of a confirmed payment, which its shard would
//! overwrite or delete if the disk came back.
//!
//! **Invariant:** whatever follows from a `trust` reaches a node only after the fates of the disks that it gave up, since
//! every packet begins with all the fates that its sender knows. So a node on such a disk stops before it takes a vote, an
//! entry or a route of the shard that has gone on without it, through however many nodes that has come.
//!
//! Another shard may need that disk for its majority. So an operator who has copied it can take it back, at its own node.
//!
//! Format 3 had no record for a fate, so its logs hold one as the quota of a node that cannot exist.

use std::collections::BTreeMap;

use wire::{DiskFate, DiskId, MemoryQuota, PeerMessage};

use crate::{
    Effect,
    env::{Env, wal::Record},
};

/// The node whose quotas are fates. The domain is reserved, so it is no real node's address.
pub(crate) const NOWHERE: &str = "lost-disk.invalid:0";

#[derive(Default)]
pub(crate) struct LostDisks {
    /// The version of each disk's [`DiskFate`], by the disk's [`tag`].
    versions: BTreeMap<DiskId, u64>,
    /// This node's disk has been given up, so it takes no more messages before it stops.
    pub includes_own: bool,
}

impl LostDisks {
    /// Returns whether the fate is news.
    pub fn merge(&mut self, fate: DiskFate) -> bool {
        let known = self.versions.entry(tag(fate.disk)).or_default();
        std::mem::replace(known, fate.version.max(*known)) < fate.version
    }

    /// Takes a fate that format 3 has logged as a quota of [`NOWHERE`].
    pub fn merge_quota(&mut self, quota: MemoryQuota) {
        self.merge(DiskFate { disk: DiskId(quota.accounts), version: quota.replicas });
    }

    pub fn includes(&self, disk: DiskId) -> bool {
        self.versions.get(&tag(disk)).is_some_and(|version| version % 2 == 1)
    }

    pub fn give_up(&mut self, disk: DiskId, env: &mut Env) {
        self.learn(DiskFate { disk, version: self.versions.get(&tag(disk)).unwrap_or(&0) | 1 }, env);
    }

    pub fn learn(&mut self, mut fate: DiskFate, env: &mut Env) {
        if !self.merge(fate) {
            return;
        }
        let own = env.identity.disk;
        if tag(fate.disk) == tag(own) && fate.version % 2 == 1 {
            if env.config.takes_back != Some(own) {
                self.includes_own = true;
                return env.output.effects.push(Effect::Stop(stop_reason(own)));
            }
            fate.version = fate.version.saturating_add(1);
            self.merge(fate);
        }
        env.wal.append(&Record::DiskFate(fate));
    }

    /// Puts the fates before a packet's other messages.
    pub fn preface(&self, mut messages: Vec<PeerMessage>) -> Vec<PeerMessage> {
        if self.versions.is_empty() {
            return messages;
        }
        messages.insert(0, PeerMessage::DiskFates(self.fates().collect()));
        messages
    }

    /// What a checkpoint must write again.
    pub fn restate(&self) -> impl Iterator<Item = Record> {
        self.fates().map(Record::DiskFate)
    }

    fn fates(&self) -> impl Iterator<Item = DiskFate> {
        self.versions.iter().map(|(&disk, &version)| DiskFate { disk, version })
    }
}

/// The disk's id with its lowest bit set, as format 3 has stored it.
fn tag(disk: DiskId) -> DiskId {
    DiskId(disk.0 | 1)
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
