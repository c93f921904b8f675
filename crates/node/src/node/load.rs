//! Adds up what this node's replicas carry, for the `placement` crate and for other voters.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use placement::ReplicaLoad;
use routing::Target;
use wire::{Addr, Answer, Op, PeerMessage, PeerOp, Spread};

use crate::{
    cluster::quotas::Held,
    context::{Context, RPC_TIMEOUT, RpcTag},
    leader::Leader,
    replica::{Replica, set::Replicas},
};

/// Adds up what the replicas hold, in all and with each node that votes beside this one. If it `tells`, those nodes hear
/// what room is left.
pub(super) fn weigh_memory(replicas: &Replicas, tells: bool, cx: &mut Context) {
    let (mut all, mut shared) = (Held::default(), BTreeMap::<&Addr, Held>::new());
    for Replica { group, .. } in replicas.values() {
        let (accounts, unarchived) = (group.shard.size(), group.shard.unarchived());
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

/// Times a round trip to a node that votes beside this one in each of two other zones.
pub(super) fn time_other_zones(replicas: &Replicas, cx: &mut Context) {
    let (now, own) = (cx.env.now, cx.env.config.domain.zone());
    if own.is_none() || cx.hints.zones.count() < Spread::MIN_ZONES || !cx.load.health.begin_round_trips(now) {
        return;
    }
    let voters = replicas.values().flat_map(|replica| &replica.group.consensus.roster().voters);
    let mut zones = BTreeSet::from([None, own]);
    let heard = voters.filter(|voter| cx.peers.last_heard(&voter.addr).is_some());
    // A follower need not hear from another follower.
    let all = heard.chain(replicas.values().flat_map(|replica| &replica.group.consensus.roster().voters));
    for voter in all.filter(|voter| zones.insert(cx.hints.domain_of(voter).zone())).take(2) {
        let (op, target) = (Op::Peer(PeerOp::Capacity), Target::Node(voter.addr.clone()));
        cx.calls.start(now, cx.hints.routes(), op, target, now + RPC_TIMEOUT, RpcTag::RoundTrip(now));
    }
}

/// A question waits for the end of this node's turn, and its answer for the start of another. Neither is the network's doing.
pub(super) fn note_round_trip(began: Duration, answer: Answer, cx: &mut Context) {
    if let Answer::Capacity(node) = answer {
        let took = (cx.env.now - began).saturating_sub(2 * cx.delay.standing());
        cx.load.health.note_round_trip(node.addr, took, cx.env.now);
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
        is_copying: (is_pending || is_in_handoff) && is_making_progress || feeds_learner,
        accounts: group.shard.size(),
    }
}
