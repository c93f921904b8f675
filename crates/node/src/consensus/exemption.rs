//! After a power cut an election needs every voter. One that stays away is *exempted*, so that the other two need no operator.
//!
//! **Invariant:** a winner that lacks an exempt voter takes office only once all three scribes and the archive have endorsed it.
//!
//! A rebooted voter is no worse than one that is restored with its memory, which [`backing`](super::backing) bears. But an overruled
//! leader commits with no mark. If n1 and n3 have done so, and n1 is then an old copy, only n3 and two scribes know of that payment.
//! One of those may be an old copy too.
//!
//! The timers here decide only when to try. They leave a slow boot or a late mount the time to spare the shard a repair.

use wire::{Format, Page, PostId, ReplicaId, SCRIBES};

use super::{
    Consensus,
    dictation::read_page,
    timeouts::{PAGE_TTL, PROMISE_TIMEOUT, SCRIBE_TIMEOUT},
};
use crate::env::Env;

impl Consensus {
    /// Call it before each tick. `may_exempt` is false if its node has heard that the shard has gone on without this roster.
    pub fn review_exemption(&mut self, may_exempt: bool, env: &mut Env) {
        if self.needs_every_scribe() && self.lacks_scribes() && env.now >= self.since + 2 * PROMISE_TIMEOUT {
            self.step_down_to(self.term());
        }
        if self.leader().is_some() {
            self.exemption.led_at = env.now;
        }
        let absentee = self.sole_absentee(env).filter(|_| may_exempt);
        self.vouching.exempt = absentee.filter(|_| self.reads_pages(env));
    }

    /// The voter for want of which this replica has long had no leader, if scribes could stand in for it.
    fn sole_absentee(&self, env: &Env) -> Option<ReplicaId> {
        let (wait, voters) = (env.config.limits.replace_after, &self.roster.voters);
        let last_led = self.exemption.led_at.max(self.since).max(self.refused_at.unwrap_or_default());
        let has_rebooted_voter = !self.is_vouched() || !self.holdout.unvouched.is_empty();
        // A leader of the version before may have been overruled without its scribes.
        let may_stand_in = || env.format >= Format::V7 && voters.len() == SCRIBES && self.has_scribes();
        if env.now < last_led + wait || !has_rebooted_voter || self.is_overruled() || !may_stand_in() {
            return None;
        }
        let mut absent = voters.iter().map(|voter| voter.replica).filter(|&voter| self.silence(voter, env) >= wait);
        absent.next().filter(|_| absent.next().is_none())
    }

    /// Keeps asking for the pages, and returns whether each has lately shown nothing that this log lacks. A candidate that its scribes
    /// would refuse had better not win, since it would stand in the way of the absent voter's return.
    fn reads_pages(&mut self, env: &mut Env) -> bool {
        if self.exemption.read_at.is_none_or(|at| env.now >= at + SCRIBE_TIMEOUT) {
            self.exemption.read_at = Some(env.now);
            self.scribes().iter().for_each(|scribe| read_page(self.id(), scribe, env));
        }
        self.exemption.covered.retain(|&(_, at)| env.now < at + PAGE_TTL);
        self.scribes().iter().all(|scribe| self.exemption.covered.iter().any(|it| it.0 == scribe.post))
    }

    pub(super) fn note_page(&mut self, post: PostId, page: Option<Page>, env: &Env) {
        self.exemption.covered.retain(|it| it.0 != post);
        let is_asked = self.leader().is_none() && self.exemption.read_at.is_some_and(|at| env.now < at + PAGE_TTL);
        if let Some(page) = page.filter(|page| is_asked && self.covers(page.tip)) {
            self.exemption.covered.push((post, env.now));
            if page.term > self.term() {
                self.step_down_to(page.term);
            }
        }
    }

    pub fn has_exempted(&self) -> bool {
        self.leads() && self.vouching.has_won_by_exemption(self.term())
    }

    pub(super) fn needs_every_scribe(&self) -> bool {
        self.is_victory_withheld() && self.has_exempted()
    }
}
