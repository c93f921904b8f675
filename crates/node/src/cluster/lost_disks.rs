//! The disks that `trust` has given up. One of them may hold the only copy of a confirmed payment, which its shard would
//! overwrite or delete if the disk came back.
//!
//! **Invariant:** whatever follows from a `trust` reaches a node only after the fates of the disks that it gave up, since
//! every packet begins with all the fates that its sender knows. So a node on such a disk stops before it takes a vote, an
//! entry or a route of the shard that has gone on without it, through however many nodes that has come.
//!
//! Another shard may need that disk for its majority. So an operator who has copied it can take it back, at its own node.
//!
//! Format 3 has no message and no record for a fate. There it is sent as the watermark of a stream that no shard can have,
//! and logged as the quota of a node that cannot exist. A version without format 4 takes no harm from either.

use std::collections::BTreeMap;

use ledger::{Key, MARKS, Stream, Watermark};
use wire::{DiskFate, DiskId, Format, Gossip, MemoryQuota, PeerMessage};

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
        env.wal.append(&record(fate, env.format));
    }

    /// Takes the fates that format 3 sends as watermarks.
    pub fn hear_gossip(&mut self, gossip: &Gossip, env: &mut Env) {
        for &Watermark { stream, through } in &gossip.watermarks {
            let disk = DiskId(stream.0.0);
            if disk == tag(disk) && stream != MARKS {
                self.learn(DiskFate { disk, version: through }, env);
            }
        }
    }

    /// Puts the fates before a packet's other messages.
    pub fn preface(&self, format: Format, mut messages: Vec<PeerMessage>) -> Vec<PeerMessage> {
        if self.versions.is_empty() {
            return messages;
        }
        let fates = if format >= Format::V4 {
            PeerMessage::DiskFates(self.fates().collect())
        } else {
            let watermarks = self.fates().map(|it| Watermark { stream: Stream(Key(it.disk.0)), through: it.version });
            PeerMessage::Gossip(Box::new(Gossip { watermarks: watermarks.collect(), ..Gossip::default() }))
        };
        messages.insert(0, fates);
        messages
    }

    /// What a checkpoint must write again.
    pub fn restate(&self, format: Format) -> impl Iterator<Item = Record> {
        self.fates().map(move |fate| record(fate, format))
    }

    fn fates(&self) -> impl Iterator<Item = DiskFate> {
        self.versions.iter().map(|(&disk, &version)| DiskFate { disk, version })
    }
}

/// The disk's id with its lowest bit set, which no shard's lowest key has.
fn tag(disk: DiskId) -> DiskId {
    DiskId(disk.0 | 1)
}

fn record(fate: DiskFate, format: Format) -> Record {
    if format >= Format::V4 {
        return Record::DiskFate(fate);
    }
    Record::MemoryQuota(
        NOWHERE.into(),
        MemoryQuota { replicas: fate.version, accounts: fate.disk.0, unarchived: 0, even_part: 0 },
    )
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
