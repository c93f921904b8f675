//! Carries a member's silence across a change of leader. Only a leader hears from every member, so it tells its
//! followers of those that are silent, and they tell the next leader.
//!
//! **Invariant:** hearsay only lengthens a silence that this leader finds for itself. A member that has answered since
//! the election is never taken for absent, so a stale report costs nothing.

use std::time::Duration;

use wire::{PeerMessage, ReplicaId};

use super::{
    Consensus,
    state::Absence,
    timeouts::{MIN_ABSENCE, REPORT_INTERVAL},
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
