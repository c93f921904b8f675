//! Adds up what this node's replicas carry, for the `placement` crate and for other voters.

use std::{collections::BTreeMap, time::Duration};

use placement::ReplicaLoad;
use wire::{Addr, PeerMessage};

use crate::{
    cluster::quotas::Held,
    context::Context,
    leader::Leader,
    replica::{Replica, set::Replicas},
};

/// A node is pressed for memory until it is under its limit by one part in this many, so that its quotas do not flap.
const RELIEF_PARTS: u64 = 16;
/// Freezes and pages go on until it is over that limit by one part in this many, which is halfway to `--memory`.
const LAST_PARTS: u64 = 14;

/// Adds up what the replicas hold, in all and with each node that votes beside this one. If it `tells`, those nodes hear
/// what room is left.
pub(super) fn weigh_memory(replicas: &Replicas, tells: bool, cx: &mut Context) {
    let (mut all, mut shared) = (Held::default(), BTreeMap::<&Addr, Held>::new());
    for Replica { group, .. } in replicas.values() {
        let (accounts, unarchived) = (group.shard.size(), group.shard.unarchived() + group.shard.weighed_receipts());
        let add_to = |held: &mut Held| {
            held.replicas += 1;
            held.accounts += accounts;
            held.unarchived += unarchived;
        };
        add_to(&mut all);
        let voters = &group.consensus.roster().voters;
        if voters.iter().any(|voter| voter.replica == group.consensus.id()) {
            let others = voters.iter().filter(|voter| voter.addr != cx.env.config.addr);
            others.for_each(|voter| add_to(shared.entry(&voter.addr).or_default()));
        }
    }
    cx.quotas.weigh(all, &shared, &cx.env);
    if tells {
        cx.quotas.review(all, &shared, &mut cx.env);
    }
}

/// Takes a new measure of the process's memory. It is the backstop for whatever the replicas' counts leave out.
pub(super) fn note_resident(bytes: u64, cx: &mut Context) {
    let limit = cx.env.config.limits.max_resident;
    let margin = if cx.env.is_pressed_for_memory { limit / RELIEF_PARTS } else { 0 };
    cx.env.is_pressed_for_memory = bytes >= limit - margin;
    cx.env.is_at_end_of_memory = bytes.saturating_sub(limit) >= limit / LAST_PARTS;
    cx.env.has_room_for_a_page = !cx.env.is_at_end_of_memory;
    cx.env.spare_memory_bytes = limit.saturating_sub(bytes);
    cx.load.is_pressed_for_memory = cx.env.is_pressed_for_memory;
}

/// While a link loses packets, sends the probes that tell which end is at fault.
pub(super) fn probe_links(cx: &mut Context) {
    if cx.env.cluster_config.is_none() {
        return;
    }
    let mut placing = cx.placing();
    let (view, _) = placing.view();
    for (peer, counts) in view.load.health.probes(&view) {
        cx.env.output.send(&peer, PeerMessage::LinkProbe(counts));
    }
}

pub(super) fn replica_load(replica: &mut Replica, now: Duration) -> ReplicaLoad {
    let is_making_progress = replica.is_making_progress(now);
    let Replica { group, leader, .. } = replica;
    let is_pending = group.shard.marker().is_none();
    let is_in_handoff = group.shard.giving().is_some() || group.shard.taking().is_some();
    let has_learner = !group.consensus.roster().learners.is_empty();
    let feeds_learner = leader.as_ref().is_some_and(|leader| leader.is_moving() || has_learner);
    ReplicaLoad {
        led_ops: leader.as_ref().map(Leader::ops),
        is_pending,
        is_taking: group.shard.taking().is_some(),
        is_copying: (is_pending || is_in_handoff) && is_making_progress || feeds_learner,
        accounts: group.shard.size(),
    }
}
