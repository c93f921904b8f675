//! When a leader hands over: to a follower whose node leads clearly less, or because its own is unfit to lead.

use std::time::Duration;

use rand::Rng;
use wire::{Condition, Member};

use crate::{context::Context, group::Group};

/// Long enough for both nodes' weights to show the last handover.
const HANDOVER_INTERVAL: Duration = Duration::from_secs(2);

/// Even an idle shard weighs something, so that leaders are spread before the rush comes.
pub(super) fn weight(ops: u32) -> u32 {
    ops.saturating_add(1_000)
}

/// `led_besides` is the weight of the other shards that this node leads.
pub(super) fn review(weight: u32, led_besides: u32, group: &mut Group, cx: &mut Context) {
    let consensus = &group.consensus;
    // Leaders on several nodes see the same idle node. They must not all move there at once.
    if cx.env.now < cx.load.next_handover || !consensus.can_change_roster() || cx.env.rng.random_bool(0.5) {
        return;
    }
    // A successor would count a lost voter's silence from nothing, and so replace it late.
    let is_being_timed = |voter: &Member| {
        !group.is_responsive(voter, &cx.env)
            && consensus.silence(voter.replica, &cx.env) < 2 * cx.env.config.limits.replace_after
    };
    if consensus.roster().voters.iter().any(is_being_timed) {
        return;
    }
    // A snapshot on its way to a learner would start again.
    let fit =
        successors(group, cx).filter(|voter| consensus.roster().learners.is_empty() && is_ready(voter, group, cx));
    let fit = fit.filter(|voter| cx.peers.reaches_archive(&voter.addr) || !cx.archive.is_reached());
    let Some((led, successor)) =
        fit.filter_map(|voter| Some((cx.peers.led(&voter.addr)?, voter))).min_by_key(|(led, _)| *led)
    else {
        return;
    };
    // With less of a gap, the move would only swap which node is the busier. What a strained node gets done wavers, and
    // says too little of its load.
    let is_strained = cx.peers.condition(&successor.addr).is_some_and(Condition::is_strained);
    if led_besides.saturating_sub(led) > weight / 2 + if is_strained { led } else { 0 } {
        cx.load.next_handover = cx.env.now + HANDOVER_INTERVAL;
        let reason = format!("its node leads a weight of {led} against {} here", cx.load.led);
        hand_over(successor.clone(), &reason, group, cx);
    }
}

/// A node that is drained or stopping gives up its leads as soon as that can be done without a wait.
pub(super) fn leave(group: &mut Group, cx: &mut Context) {
    if cx.condition() != Condition::Leaving {
        return;
    }
    let ready = successors(group, cx).filter(|voter| is_ready(voter, group, cx));
    if let Some(successor) = ready.min_by_key(|voter| cx.peers.led(&voter.addr)) {
        hand_over(successor.clone(), "this node is leaving", group, cx);
    }
}

/// Only a leader writes and searches the archive. If its node cannot, it gives way to one that can: once a search has
/// failed, or well before the shard refuses transfers.
pub(super) fn seek_archive(group: &mut Group, cx: &mut Context) {
    let is_pressing =
        cx.archive.is_missed(cx.env.now) || group.shard.unarchived() >= cx.env.config.limits.unarchived_records / 4;
    if !is_pressing || cx.archive.is_reached() || cx.env.now < cx.load.next_handover {
        return;
    }
    let can_archive = |voter: &&Member| is_ready(voter, group, cx) && cx.peers.reaches_archive(&voter.addr);
    let Some(successor) = successors(group, cx).find(can_archive) else { return };
    cx.load.next_handover = cx.env.now + HANDOVER_INTERVAL;
    hand_over(successor.clone(), "this node cannot reach the archive", group, cx);
}

/// Hands the lead to the follower that is furthest on.
pub(crate) fn abdicate(reason: &str, group: &mut Group, cx: &mut Context) {
    let consensus = &group.consensus;
    let cost = |voter: &&Member| (is_leaving(voter, cx), consensus.progress(voter.replica).entries_behind);
    if let Some(successor) = successors(group, cx).min_by_key(cost) {
        hand_over(successor.clone(), reason, group, cx);
    }
}

fn hand_over(successor: Member, reason: &str, group: &mut Group, cx: &mut Context) {
    cx.decided(group.id, format!("hand the lead to {}: {reason}", successor.name));
    group.consensus.hand_over(successor.replica);
}

/// The voters that could take the lead. There are none while it is being handed over.
fn successors<'a>(group: &'a Group, cx: &Context) -> impl Iterator<Item = &'a Member> {
    let (consensus, roster) = (&group.consensus, group.consensus.roster());
    let stays = move |voter: &&Member| voter.replica != consensus.id() && Some(voter.replica) != roster.leaving;
    roster.voters.iter().filter(stays).filter(|voter| consensus.can_propose() && group.is_responsive(voter, &cx.env))
}

fn is_ready(voter: &Member, group: &Group, cx: &Context) -> bool {
    !is_leaving(voter, cx) && group.consensus.progress(voter.replica).entries_behind < 4
}

fn is_leaving(voter: &Member, cx: &Context) -> bool {
    cx.peers.condition(&voter.addr) == Some(Condition::Leaving)
}
