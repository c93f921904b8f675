//! Carries a member's silence across a change of leader. Only a leader hears from every member, so it tells its
//! followers of those that are silent, and they tell the next leader.
//!
//! **Invariant:** hearsay only lengthens a silence that this leader finds for itself. A member that has answered since
//! the election is never taken for absent, so a stale report costs nothing.

use std::time::Duration;

use wire::{Addr, PeerMessage, ReplicaId};

use super::{
    Consensus,
    state::Absence,
    timeouts::{MIN_ABSENCE, MIN_SILENCE_TICKS, REPORT_INTERVAL},
};
use crate::env::Env;

impl Consensus {
    /// How long a member has answered neither this leader nor the ones before it.
    pub fn absence(&self, member: ReplicaId, env: &Env) -> Duration {
        let has_answered = self.leads() && self.heard.get(&member).is_some_and(|heard| heard.at > self.since);
        let known = self.absences.known.iter().find(|it| it.member == member && !has_answered);
        let reported = known.map_or(Duration::ZERO, |it| it.silence.saturating_add(env.now - it.at));
        if self.leads() { reported.max(self.silence(member, env)) } else { reported }
    }

    /// Whether the connection to a member has broken, and it has not spoken since.
    pub fn is_cut_off(&self, member: ReplicaId) -> bool {
        self.absences.cut_off.contains(&member)
    }

    /// Whether a member has been silent for as long as a leader may be. A winner goes by what it heard as a follower too.
    pub fn has_fallen_silent(&self, member: ReplicaId, env: &Env) -> bool {
        let heard = self.heard.get(&member).map_or(self.since, |heard| heard.at);
        env.now - heard >= env.config.limits.tick * MIN_SILENCE_TICKS as u32
    }

    /// Whether a member has voted for this winner, or has spoken to it since.
    pub fn has_answered(&self, member: ReplicaId) -> bool {
        self.endorses(member) || self.heard.get(&member).is_some_and(|heard| heard.at >= self.since)
    }

    pub(super) fn note_broken_connection(&mut self, node: &Addr) {
        let cut_off = &mut self.absences.cut_off;
        cut_off.retain(|&id| self.roster.member(id).is_some_and(|member| member.addr != *node));
        cut_off.extend(self.roster.members().filter(|member| member.addr == *node).map(|member| member.replica));
    }

    /// A follower would never hear that another is back, so it leaves all of them to its leader.
    pub(super) fn note_sign_of_life(&mut self, member: ReplicaId) {
        let is_leader = self.leader() == Some(member);
        self.backing.refusers.retain(|&other| other != member);
        self.absences.cut_off.retain(|&other| other != member && !is_leader);
    }

    pub fn hear_of_absence(&mut self, member: ReplicaId, silence: Duration, env: &Env) {
        if member != self.id() && self.roster.member(member).is_some() {
            // A follower takes its leader's word, since the member may have been back in between.
            let silence = if self.leads() { silence.max(self.absence(member, env)) } else { silence };
            self.absences.known.retain(|it| it.member != member);
            self.absences.known.push(Absence { member, silence, at: env.now });
        }
    }

    pub(super) fn report_absences(&mut self, env: &mut Env) {
        let Some(leader) = self.leader().filter(|_| env.now >= self.absences.next_report) else { return };
        self.absences.next_report = env.now + REPORT_INTERVAL;
        let absences = self.roster.members().map(|member| (member.replica, self.absence(member.replica, env)));
        let absences = Vec::from_iter(absences.filter(|&(_, silence)| silence >= MIN_ABSENCE));
        let listeners = self.roster.voters.iter().filter(|voter| (voter.replica == leader) != self.leads());
        for listener in listeners {
            for &(member, silence) in absences.iter().filter(|(member, _)| *member != listener.replica) {
                env.output.send(&listener.addr, PeerMessage::Absent { to: listener.replica, member, silence });
            }
        }
        if self.leads() {
            let absence = |(member, silence)| Absence { member, silence, at: env.now };
            self.absences.known = absences.into_iter().map(absence).collect();
        } else if let Some(heard) = self.heard.get(&leader) {
            self.absences.known.retain(|it| heard.at < it.at + MIN_ABSENCE);
        }
    }
}
