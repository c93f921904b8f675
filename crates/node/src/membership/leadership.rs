//! Hands a group's lead to another voter, and shows the group to the `placement` crate, which chooses that voter.

use placement::{
    GroupView, Handover, ShardView, VoterView,
    leaders::{self, ArchiveView},
};
use wire::Condition;

use crate::{context::Placing, env::Env, group::Group};

/// Hands the lead to a follower whose node is fitter for it, if there is one.
pub(crate) fn evacuate(group: &mut Group, cx: &mut Placing) {
    let archive = archive_view(group, cx);
    // A crew pays without the archive, but its successor would need that. A follower's report of it may be seconds old.
    let may_stop_shard = group.consensus.crew().is_some() && !archive.is_reached && !archive.is_cut_off;
    if may_stop_shard && cx.view().0.condition != Condition::Leaving {
        return;
    }
    if let Some(handover) = leaders::evacuate(&group_view(group, cx.net.env), archive, &cx.view().0) {
        hand_over(handover, group, cx);
    }
}

/// Hands the lead to the follower that is furthest on, if this replica leads and any answers.
pub(crate) fn abdicate(reason: &str, group: &mut Group, cx: &mut Placing) {
    if !group.consensus.leads() {
        return;
    }
    if let Some(handover) = leaders::abdicate(reason, &group_view(group, cx.net.env), &cx.view().0) {
        hand_over(handover, group, cx);
    }
}

/// Hands the lead to this voter, if it answers and nothing else is changing.
pub(crate) fn yield_to(voter: wire::ReplicaId, reason: &str, group: &mut Group, cx: &mut Placing) {
    let view = group_view(group, cx.net.env);
    let is_free = !view.is_handing_over && !view.has_pending_change && voter != view.leader;
    if let Some(to) = view.voters.iter().find(|it| is_free && it.member.replica == voter && it.is_responsive) {
        hand_over(Handover { to: to.member.clone(), reason: reason.into(), next_handover: None }, group, cx);
    }
}

pub(crate) fn hand_over(Handover { to, reason, next_handover }: Handover, group: &mut Group, cx: &mut Placing) {
    cx.load.next_handover = next_handover.unwrap_or(cx.load.next_handover);
    cx.net.decided(group.id, format!("hand the lead to {}: {reason}", to.name));
    group.consensus.hand_over(to.replica);
}

pub(crate) fn shard_view(Group { shard, consensus, .. }: &Group) -> ShardView<'_> {
    ShardView {
        marker: shard.marker(),
        served: shard.served(),
        epoch: shard.anchor().1,
        accounts: shard.size(),
        roster: consensus.roster(),
    }
}

/// The replica must lead.
pub(crate) fn group_view<'a>(group: &'a Group, env: &Env) -> GroupView<'a> {
    let consensus = &group.consensus;
    let voters = consensus.roster().voters.iter().map(|member| VoterView {
        member,
        is_responsive: group.is_responsive(member, env),
        entries_behind: consensus.progress(member.replica).entries_behind,
    });
    GroupView {
        leader: consensus.id(),
        roster: consensus.roster(),
        voters: voters.collect(),
        is_handing_over: !consensus.can_propose(),
        has_pending_change: !consensus.can_change_roster(),
    }
}

pub(crate) fn archive_view(group: &Group, cx: &Placing) -> ArchiveView {
    ArchiveView {
        is_reached: cx.archive.is_reached(),
        is_missed: cx.archive.is_missed(cx.net.env.now) || group.consensus.is_in_doubt(),
        is_cut_off: cx.archive.is_cut_off(cx.net.env.now),
        unarchived: group.shard.served_unarchived(),
    }
}
