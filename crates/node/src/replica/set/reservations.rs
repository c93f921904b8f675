//! Keeps the copies that a node takes within its memory.
//!
//! **Invariant:** no new replica takes a node beyond its limit on accounts. The node itself judges that, since any number
//! of leaders may have found the same room in their surveys. An invitation says how large the shard is, and the new replica
//! reserves that much. A copy that outgrows its reservation goes on only while it fits.
//!
//! A replica takes no more room for good if it replaces one on the same node, or is split from one. Its copy does for a
//! while, so beyond the limit such copies run one at a time.

use std::collections::BTreeMap;

use ledger::GroupId;
use wire::{Addr, Birth, Create, SnapshotSlice};

use super::Replicas;
use crate::{
    context::Context,
    env::Env,
    replica::{Replica, snapshot::SliceKind},
};

/// The copies that one node receives at once. They share one queue to its disk, and the others wait for their turn.
const MAX_COPIES: usize = 32;
/// A replacement may be larger than the replica beside it by one part in this many, even on a full node. The shard may have
/// grown a little during that node's reboot, which must not cost it a voter.
const MIN_PARTS_PER_GROWTH: u64 = 8;

impl Replicas {
    /// The accounts that this node will hold once its copies have ended, and what they replace has gone.
    pub fn promised_accounts(&self) -> u64 {
        sizes_by_shard(self.values()).into_values().fold(0, u64::saturating_add)
    }

    /// Whether that replica may hold so many accounts, beside all the others.
    pub(super) fn has_room_for(&self, origin: &Create, accounts: u64, env: &Env) -> bool {
        // Even an empty replica takes memory, and only a split makes one more.
        if matches!(origin.birth, Birth::Split(_))
            && !self.contains_key(&origin.member.replica)
            && (self.len() >= env.config.limits.max_replicas || env.is_pressed_for_memory)
        {
            return false;
        }
        let others = self.values().filter(|it| it.group.consensus.id() != origin.member.replica);
        let mut sizes = sizes_by_shard(others);
        let replaced = sizes.remove(&source(origin)).unwrap_or(0);
        accounts.saturating_sub(replaced) <= replaced / MIN_PARTS_PER_GROWTH
            || !env.is_pressed_for_memory
                && sizes.into_values().fold(accounts, u64::saturating_add) <= env.config.limits.max_accounts
    }

    pub fn receive_slice(&mut self, from: &Addr, slice: SnapshotSlice, kind: SliceKind, cx: &mut Context) {
        let (id, may_begin) = (slice.to, slice.number == 0 && self.may_begin_copy(&slice, &cx.env));
        self.offer_head_start(from, &slice, &mut cx.env);
        let Some(replica) = self.get_mut(&id) else { return };
        replica.group.consensus.await_snapshot_end(&slice, &mut cx.env);
        replica.snapshots.incoming.receive_slice(from, slice, kind, may_begin, &replica.group.consensus, &mut cx.env);
        // Its tombstone then refuses the leader's next invitation.
        let replica = &self[&id];
        let lacks_room =
            replica.has_outgrown_reservation() && !self.has_room_for(&replica.origin, replica.expected_size(), &cx.env);
        if lacks_room || replica.group.consensus.remembers_nothing() {
            self.drop_all(vec![id], cx);
        }
    }

    fn may_begin_copy(&self, slice: &SnapshotSlice, env: &Env) -> bool {
        let under_way = || self.values().filter(|replica| replica.snapshots.incoming.is_under_way());
        let copies = under_way().chain(self.get(&slice.to)).map(Replica::expected_size);
        let peak = self.values().map(|it| it.group.shard.size()).chain(copies).fold(0, u64::saturating_add);
        if peak <= env.config.limits.max_accounts && !env.is_pressed_for_memory {
            return under_way().count() < MAX_COPIES;
        }
        // A finished copy takes room until its twin has gone. Without a leader that could take for ever.
        let is_held_twice = |it: &Replica| {
            it.group.consensus.leader().is_some()
                && self.all_of(it.group.id).filter(|other| other.group.shard.size() > 0).count() > 1
        };
        let group = self.get(&slice.to).map(|it| it.group.id);
        under_way().next().is_none() && !self.values().any(|it| Some(it.group.id) != group && is_held_twice(it))
    }
}

impl Replica {
    fn expected_size(&self) -> u64 {
        let shard = &self.group.shard;
        shard.size().max(self.snapshots.incoming.size()).max(if shard.marker().is_none() { self.reserved } else { 0 })
    }

    /// Only a learner that has no state yet counts, since no quorum can rest on it.
    fn has_outgrown_reservation(&self) -> bool {
        let is_blank_learner =
            self.group.applied.index == 0 && self.origin.roster.learners.contains(&self.origin.member);
        is_blank_learner && self.snapshots.incoming.size() > self.reserved
    }
}

/// The group whose accounts a new replica is to get.
fn source(origin: &Create) -> GroupId {
    if let Birth::Split(handoff) = origin.birth { handoff.giver.group } else { origin.group }
}

/// Of several replicas with the same accounts, only the largest counts.
fn sizes_by_shard<'a>(replicas: impl Iterator<Item = &'a Replica>) -> BTreeMap<GroupId, u64> {
    let mut sizes = BTreeMap::new();
    for replica in replicas {
        let group = if replica.group.shard.marker().is_some() { replica.group.id } else { source(&replica.origin) };
        let size = sizes.entry(group).or_insert(0);
        *size = replica.expected_size().max(*size);
    }
    sizes
}
