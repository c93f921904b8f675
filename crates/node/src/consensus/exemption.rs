//! After a power cut an election needs every voter. One that stays away is *exempted*, so that the others need no operator.
//!
//! **Invariant:** a winner that lacks an exempt voter is endorsed like any that lacks a voter, by the archive. Unless that voter's disk
//! is known to be an old copy, it needs all three scribes too.
//!
//! A rebooted voter is no worse than one that is restored with its memory, which [`backing`](super::backing) bears. But an overruled
//! leader commits with no mark. If n1 and n3 have done so, and n1 is then an old copy, nothing but n3 and two scribes has that
//! payment. So n3 may be left out only if all the scribes answer, or if it is itself the old copy, which makes n1 sound.
//!
//! The timers here decide only when to try. They leave a slow boot or a late mount the time to spare the shard a repair.

use std::time::Duration;

use wire::{Format, Page, PostId, ReplicaId, SCRIBES};

use super::{
    Consensus,
    dictation::read_page,
    timeouts::{EVIDENCE_TTL, PROMISE_TIMEOUT, SCRIBE_TIMEOUT},
    vouching::Exempt,
};
use crate::env::Env;

#[derive(Default)]
pub(super) struct Exemption {
    /// The last tick at which this replica knew a leader.
    led_at: Duration,
    /// When each of these voters' nodes last showed its own disk without the replica.
    vanished: Vec<(ReplicaId, Duration)>,
    /// When each of these scribes last showed a tip that this log covers.
    covered: Vec<(PostId, Duration)>,
    read_at: Option<Duration>,
}

impl Consensus {
    /// This voter's node runs on a copy of its disk from before the replica was made.
    pub fn hear_of_vanishing(&mut self, voter: ReplicaId, env: &Env) {
        if self.roster.member(voter).is_some() {
            self.exemption.vanished.retain(|it| it.0 != voter);
            self.exemption.vanished.push((voter, env.now));
        }
    }

    /// A candidate that its scribes would refuse had better not win: status then goes on asking for `trust`.
    pub(super) fn note_page(&mut self, post: PostId, page: Option<Page>, env: &Env) {
        self.exemption.covered.retain(|it| it.0 != post);
        let is_asked = self.leader().is_none() && self.exemption.read_at.is_some_and(|at| env.now < at + EVIDENCE_TTL);
        if let Some(page) = page.filter(|page| is_asked && self.covers(page.tip)) {
            self.exemption.covered.push((post, env.now));
            if page.term > self.term() {
                self.step_down_to(page.term);
            }
        }
    }

    /// Call it before each tick. `may_exempt` is false if its node has heard that the shard has gone on without this roster.
    pub fn review_exemption(&mut self, may_exempt: bool, env: &mut Env) {
        if self.needs_every_scribe() && self.lacks_scribes() && env.now >= self.since + 2 * PROMISE_TIMEOUT {
            self.step_down_to(self.term());
        }
        if self.leader().is_some() {
            self.exemption.led_at = env.now;
        }
        self.vouching.exempt = if may_exempt { self.find_exempt(env) } else { None };
    }

    fn find_exempt(&mut self, env: &mut Env) -> Option<Exempt> {
        let wait = env.config.limits.replace_after;
        let has_waited =
            env.now >= self.exemption.led_at.max(self.since).max(self.refused_at.unwrap_or_default()) + wait;
        let has_rebooted_voter = !self.is_vouched() || !self.holdout.unvouched.is_empty();
        // Leaders of the version before may have been overruled without their scribes.
        if !has_waited || !has_rebooted_voter || env.format < Format::V7 || self.is_overruled() {
            return None;
        }
        let voters = self.roster.voters.iter().map(|voter| voter.replica);
        let absent = Vec::from_iter(voters.filter(|&voter| self.silence(voter, env) >= wait));
        if absent.is_empty() || self.roster.joint.is_some() || !self.roster.is_quorum(|it| !absent.contains(&it)) {
            return None;
        }
        let is_fresh = |at: Duration| env.now < at + EVIDENCE_TTL;
        self.exemption.vanished.retain(|it| is_fresh(it.1));
        self.exemption.covered.retain(|it| is_fresh(it.1));
        let needs_every_scribe = self.roster.voters.len() == SCRIBES && self.has_scribes() && self.reads_pages(env);
        let has_vanished = |voter: &ReplicaId| self.exemption.vanished.iter().any(|it| it.0 == *voter);
        (needs_every_scribe || absent.iter().all(has_vanished)).then_some(Exempt { voters: absent, needs_every_scribe })
    }

    /// Keeps asking for the pages, and returns whether each has lately shown nothing that this log lacks.
    fn reads_pages(&mut self, env: &mut Env) -> bool {
        if self.exemption.read_at.is_none_or(|at| env.now >= at + SCRIBE_TIMEOUT) {
            self.exemption.read_at = Some(env.now);
            self.scribes().iter().for_each(|scribe| read_page(self.id(), scribe, env));
        }
        self.scribes().iter().all(|scribe| self.exemption.covered.iter().any(|it| it.0 == scribe.post))
    }

    /// Whether this winner has done without a voter whose disk may be sound, and is still to be endorsed.
    pub(super) fn needs_every_scribe(&self) -> bool {
        self.is_victory_withheld() && self.vouching.has_won_on_scribes(self.term())
    }
}
