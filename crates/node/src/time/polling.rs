//! What the [`Clock`] does for the [polls](super::poll) of the stopwatches, and what leaders may ask of it.

use std::{collections::BTreeSet, time::Duration};

use ledger::{Leap, Millis, Timestamp};
use wire::Addr;

use super::{
    Clock,
    check::{Members, ask, quorum},
    limits::MIN_CHECK_INTERVAL,
    origin::{lead, millis},
    poll::{Answer, Interval, Open, Poll},
};
use crate::{LeapErrand, env::Env};

impl Clock {
    /// Runs in each turn, once the turn's answers have been taken.
    pub(super) fn advance_polls(&mut self, members: &Members, env: &mut Env) {
        for (node, question) in std::mem::take(&mut self.polls.askers) {
            env.output.send(&node, wire::PeerMessage::ThisReading(question, self.stopwatch.reading().into()));
        }
        if let Some(Open { began, awaited: silent, sample }) = self.polls.end(env.now) {
            let is_wide = sample.is_some_and(|asked| 2 * silent.len() <= asked);
            self.polls.last = Some(Poll { silent, is_wide, ..self.gather(began, members, env) });
        }
    }

    /// What this node's stopwatch has seen.
    pub fn seen(&self) -> Millis {
        self.stopwatch.reading().seen
    }

    /// The last poll that has ended, with what is known by now of the store's clock at its moment.
    pub fn last_poll(&self) -> Option<Poll> {
        self.polls.last.clone().map(|poll| self.with_dates(poll))
    }

    /// A poll of the nodes that have answered so far, to questions from this moment on.
    pub fn poll_since(&self, since: Duration, members: &Members, env: &Env) -> Poll {
        self.with_dates(self.gather(since, members, env))
    }

    /// Whether such a poll is worth taking. If no check has asked anybody since, this asks the `nodes`.
    pub fn has_readings_since(
        &mut self,
        since: Duration,
        nodes: impl FnOnce() -> BTreeSet<Addr>,
        env: &mut Env,
    ) -> bool {
        if self.polls.asked.0 < since && env.is_due(self.polls.asked.0 + MIN_CHECK_INTERVAL) {
            let mut nodes = nodes();
            nodes.remove(&env.config.addr);
            nodes.iter().for_each(|node| ask(node, env));
            self.polls.asked = (env.now, nodes.len());
        }
        let (asked_at, asked) = self.polls.asked;
        let readings = 1 + self.polls.answers_since(since);
        readings >= quorum(env) && (2 * readings > 1 + asked || env.is_due(asked_at + self.patience()))
    }

    /// Has the next poll ask these nodes too.
    pub fn include_in_polls(&mut self, nodes: impl IntoIterator<Item = Addr>) {
        self.polls.wanted.extend(nodes);
    }

    /// Likewise, and has it come soon.
    pub fn want_poll(&mut self, nodes: impl IntoIterator<Item = Addr>) {
        self.include_in_polls(nodes);
        // The first poll after a restart may show an outage.
        if std::mem::take(&mut self.leaps.has_restarted) {
            self.want_leaps();
        }
        if self.polls.open.is_none() {
            self.want_urgent_check();
        }
    }

    /// Has the next look at the fence read the [leaps](super::leaps) there, and come soon.
    pub fn want_leaps(&mut self) {
        self.leaps.want(self.read_at);
    }

    /// What the next look must do besides.
    pub fn leap_errand(&self) -> Option<LeapErrand> {
        self.leaps.errand()
    }

    pub fn hear_leaps(&mut self, kept: Vec<Leap>) {
        self.leaps.hear(kept, self.seen());
    }

    /// Has the next poll stand for the whole cluster.
    pub fn want_wide_poll(&mut self) {
        self.witnesses = None;
        self.want_check();
    }

    /// The time that has passed since a poll. Both of this machine's clocks may be fast, so another's must have shown it too.
    pub fn passed_since(&self, poll: &Poll) -> Millis {
        let gain = |(node, it): (&Addr, &Answer)| Some(millis(lead(self.peers.get(node)?.wall, it.wall)) - it.age.high);
        poll.answers.iter().filter_map(gain).max().unwrap_or(Millis::MAX).min(self.seen() - poll.at).max(0)
    }

    fn gather(&self, since: Duration, members: &Members, env: &Env) -> Poll {
        let mut poll = self.polls.gather(since, self.stopwatch.reading(), env);
        for (node, answer) in &mut poll.answers {
            let is_own = *node == env.config.addr;
            if is_own {
                answer.wall = Timestamp(self.wall().0.saturating_add_signed(poll.at - self.seen()));
            }
            answer.machine = if is_own { Some(env.config.domain.machine().into()) } else { members.machine_of(node) };
            answer.is_regular = is_own || self.witnesses.as_ref().is_some_and(|it| it.nodes.contains(node));
        }
        poll
    }

    fn with_dates(&self, poll: Poll) -> Poll {
        let then = |time: Timestamp| time.0 as Millis - (self.seen() - poll.at);
        let store = self.store.time(self.own, self.read_at).filter(|_| !self.store.is_silent).map(|store| {
            let [low, high] = [store.time.low, store.time.high].map(|origin| then(origin.plus(self.read_at)));
            Interval { low, high }
        });
        Poll { store, date: self.date(self.read_at).map(then), leaps: self.leaps.read_since(poll.at), ..poll }
    }
}
