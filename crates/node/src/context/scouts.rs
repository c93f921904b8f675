//! Lets one node in 32 look at the fence for the rest, so that a large cluster's reads of it stay few.
//!
//! **Invariant:** a *report* comes from a look that began after its question had come. So it proves all that a look would have, if
//! the asker had begun one when it asked.
//!
//! A node asks its *scout* shortly before that one's next look. A report only puts off the node's own next look, by the usual pause.
//! So a scout that is dead, slow, frozen or cut off delays nothing.

use std::{ops::RangeInclusive, time::Duration};

use ledger::Timestamp;
use rand::Rng;
use wire::{Addr, PeerMessage, ScoutsReport};

use super::{
    peer_clocks::{Origins, PeerClocks},
    timeouts::{OWN_LOOK_INTERVAL, QUESTION_PAUSE, SCOUT_TIMEOUT},
};
use crate::{
    Now,
    cluster::gossip::Hints,
    env::{Env, output::Output},
};

/// So many nodes share a scout. They are neighbours in the order of their addresses.
const PARTY_SIZE: usize = 32;

/// A node's side as an asker.
#[derive(Default)]
pub(super) struct Asking {
    question: Option<Question>,
    next_question: Duration,
    /// How many of its party's first nodes it has passed over, for their silence, and when it last did. They may be back later.
    passed_over: usize,
    passed_at: Duration,
}

pub(super) struct Question {
    number: u64,
    pub asked: Now,
    pub origins: Origins,
}

impl Asking {
    pub fn tick(&mut self, now: Now, clocks: &PeerClocks, hints: &Hints, env: &mut Env) {
        if self.question.take_if(|it| env.now >= it.asked.elapsed + SCOUT_TIMEOUT).is_some() {
            (self.passed_over, self.passed_at) = (self.passed_over + 1, env.now);
        } else if env.now >= self.passed_at + OWN_LOOK_INTERVAL {
            self.passed_over = 0;
        }
        let is_large = hints.nodes().len() > env.config.limits.direct_nodes;
        if !is_large || self.question.is_some() || env.now < self.next_question {
            return;
        }
        self.next_question = env.now + SCOUT_TIMEOUT;
        let place = hints.nodes().range::<Addr, _>(..&env.config.addr).count();
        // Nobody asks a later node, so the first of a party that is up finds that it is the scout.
        if self.passed_over < place % PARTY_SIZE
            && let Some(scout) = hints.nodes().iter().nth(place - place % PARTY_SIZE + self.passed_over)
        {
            let number = env.rng.random();
            env.output.send(scout, PeerMessage::LookForMe(number));
            self.question = Some(Question { number, asked: now, origins: clocks.origins() });
        }
    }

    /// The question that this report answers, if that is still open.
    pub fn answered(&mut self, report: &ScoutsReport, now: Duration) -> Option<Question> {
        let question = self.question.take_if(|it| it.number == report.question)?;
        self.next_question = now + QUESTION_PAUSE;
        Some(question)
    }
}

/// A node's side as a scout. Each list has nodes with their questions.
#[derive(Default)]
pub(super) struct Scouting {
    waiting: Vec<(Addr, u64)>,
    /// Those that had asked when the last look began, and what the store's clock has shown to that.
    served: Vec<(Addr, u64)>,
    shown: Option<RangeInclusive<Timestamp>>,
    /// The length of the lease that it has given.
    lease: Option<Duration>,
}

impl Scouting {
    pub fn hear_question(&mut self, from: &Addr, question: u64) {
        self.waiting.retain(|(node, _)| node != from);
        self.waiting.push((from.clone(), question));
    }

    pub fn is_awaited(&self) -> bool {
        !self.waiting.is_empty()
    }

    pub fn begin_look(&mut self) {
        *self = Scouting { served: std::mem::take(&mut self.waiting), ..Scouting::default() };
    }

    pub fn hear_store(&mut self, shown: Option<RangeInclusive<Timestamp>>) {
        self.shown = shown;
    }

    pub fn end_look(&mut self, lease: Option<Duration>) {
        self.lease = lease;
    }

    pub fn report(&mut self, output: &mut Output) {
        let Some((lease, shown)) = self.lease.take().and_then(|lease| Some((lease, self.shown.take()?))) else {
            return;
        };
        for (node, question) in self.served.drain(..) {
            let report = ScoutsReport { question, earliest: *shown.start(), latest: *shown.end(), lease };
            output.send(&node, PeerMessage::Looked(report.into()));
        }
    }
}
