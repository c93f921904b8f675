//! Spreads leaders over the nodes: a leader hands over to a follower whose node leads clearly less.

use std::time::Duration;

use rand::Rng;

use super::repair::is_responsive;
use crate::{context::Context, replica::Group};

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
    if cx.now < cx.load.next_handover || !consensus.can_change_roster() || cx.rng.random_bool(0.5) {
        return;
    }
    let followers = consensus.roster().voters.iter().filter(|voter| voter.replica != consensus.id());
    let fit = followers
        .filter(|voter| is_responsive(voter, group, cx) && consensus.progress(voter.replica).entries_behind < 4);
    let Some((led, successor)) =
        fit.filter_map(|voter| Some((cx.neighbours.led(&voter.addr)?, voter))).min_by_key(|(led, _)| *led)
    else {
        return;
    };
    // With less of a gap, the move would only swap which node is the busier.
    if led_besides.saturating_sub(led) > weight / 2 {
        cx.decided(
            group.id,
            format!(
                "hand the lead to {}, whose node leads a weight of {led} against {} here",
                successor.name, cx.load.led
            ),
        );
        cx.load.next_handover = cx.now + HANDOVER_INTERVAL;
        let successor = successor.replica;
        group.consensus.hand_over(successor);
    }
}

/// Hands the lead to the follower that is furthest on.
pub(crate) fn abdicate(reason: &str, group: &mut Group, cx: &mut Context) {
    let consensus = &group.consensus;
    let followers = consensus.roster().voters.iter().filter(|voter| voter.replica != consensus.id());
    let fit = followers.filter(|voter| consensus.can_propose() && is_responsive(voter, group, cx));
    if let Some(successor) = fit.min_by_key(|voter| consensus.progress(voter.replica).entries_behind) {
        cx.decided(group.id, format!("hand the lead to {}: {reason}", successor.name));
        let successor = successor.replica;
        group.consensus.hand_over(successor);
    }
}
