//! Finds out whether every key's group is whole, so that any one machine may be taken away.
//!
//! **Invariant:** a caller is told yes only if every voter and scribe of every group has spoken since that caller asked. Anything else,
//! silence included, is a no. Routes say only whom to ask.
//!
//! The census of a prefix judges the shard of its lowest key, by the [`evidence`] of that shard's voters. The rest of the
//! prefix is tiled by the siblings of that shard and of its ancestors, and each of those is left to its own first leader. So the
//! calls form a binomial tree, and a node makes no more for a shard than that shard's prefix has bits. Callers who ask during
//! one round share the next.
//!
//! In a large cluster some shard is always in an election, a seal or a change of roster. So a shard that falls short is judged
//! afresh for a while, and the others are not asked again.

mod evidence;
mod questions;

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use ledger::Prefix;
use wire::{Answer, Claim, Format, Unavailable};

pub(crate) use self::questions::ask;
use self::{
    evidence::{Evidence, Hearing, Verdict},
    questions::{Question, Questions},
};
use super::timeouts::MIN_CENSUS_INTERVAL;
use crate::{context::Network, env::output::Caller};

/// A round judges its first shard again until it is this old. A seal, or a transfer of the lead, takes a few commits.
const SETTLE_TIMEOUT: Duration = Duration::from_millis(400);
const RETRY_INTERVAL: Duration = Duration::from_millis(50);
/// The callers that may wait for one round. Each node of a cluster may be among them.
const MAX_WAITING: usize = 4096;

type Waiter = (Caller, Option<Claim>);

#[derive(Default)]
pub(crate) struct Census {
    prefixes: BTreeMap<Prefix, Rounds>,
    questions: Questions,
    last_attempt: u64,
}

#[derive(Default)]
struct Rounds {
    current: Option<Round>,
    waiting: Vec<Waiter>,
    next_start: Duration,
}

struct Round {
    began: Duration,
    callers: Vec<Waiter>,
    /// An answer about the first shard counts only for the attempt that has asked, and one about another part for the whole round.
    first_attempt: u64,
    attempt: u64,
    /// When the next attempt begins, if the last has fallen short.
    retry: Option<Duration>,
    evidence: Evidence,
}

impl Census {
    /// Whether no round is under way or due.
    pub fn is_idle(&self) -> bool {
        self.prefixes.values().all(|rounds| rounds.current.is_none() && rounds.waiting.is_empty())
    }

    pub fn request(&mut self, prefix: Prefix, caller: Caller, claim: Option<Claim>, net: &mut Network) {
        let rounds = self.prefixes.entry(prefix).or_default();
        if rounds.waiting.len() >= MAX_WAITING {
            return net.env.output.answer(caller, Answer::Retry(Unavailable::Crowded));
        }
        rounds.waiting.push((caller, claim));
        self.start_what_is_due(prefix, net);
    }

    pub fn tick(&mut self, net: &mut Network) {
        Vec::from_iter(self.prefixes.keys().copied()).into_iter().for_each(|it| self.start_what_is_due(it, net));
    }

    pub fn answered(&mut self, call: u64, answer: Answer, net: &mut Network) {
        let Some((question, askers)) = self.questions.close(call, net) else { return };
        let answer = Arc::new(evidence::with_facts_inside(answer));
        for (prefix, attempt) in askers {
            let Some(round) = self.prefixes.get_mut(&prefix).and_then(|it| it.current.as_mut()) else { continue };
            let is_current = match question {
                Question::Part(_) => attempt >= round.first_attempt,
                _ => attempt == round.attempt && round.retry.is_none(),
            };
            if is_current {
                round.evidence.hear(question.clone(), answer.clone());
                self.advance(prefix, net);
                self.start_what_is_due(prefix, net);
            }
        }
    }

    /// Starts the prefix's next round, or its round's next attempt.
    fn start_what_is_due(&mut self, prefix: Prefix, net: &mut Network) {
        let (Some(rounds), now) = (self.prefixes.get_mut(&prefix), net.env.now) else { return };
        let attempt = self.last_attempt + 1;
        match &mut rounds.current {
            Some(round) if round.retry.is_some_and(|time| time <= now) => {
                (round.attempt, round.retry) = (attempt, None);
                round.evidence.forget_first_shard();
            }
            Some(_) => return,
            None if now < rounds.next_start => return,
            None if rounds.waiting.is_empty() => return drop(self.prefixes.remove(&prefix)),
            None => {
                // The rounds of any other prefix are paced by those that ask for them.
                if prefix == Prefix::ROOT {
                    rounds.next_start = now + MIN_CENSUS_INTERVAL;
                }
                let (callers, evidence) = (std::mem::take(&mut rounds.waiting), Evidence::default());
                rounds.current =
                    Some(Round { began: now, callers, first_attempt: attempt, attempt, retry: None, evidence });
            }
        }
        self.last_attempt = attempt;
        self.advance(prefix, net);
    }

    /// Judges the prefix by what has been heard, and asks for more or ends its round.
    fn advance(&mut self, prefix: Prefix, net: &mut Network) {
        let Some(Rounds { current, .. }) = self.prefixes.get_mut(&prefix) else { return };
        let Some(round) = current.as_mut().filter(|round| round.retry.is_none()) else { return };
        let hearing = Hearing {
            taker: &net.env.config.addr,
            routes: net.hints.routes(),
            replicas: net.env.replicas().into(),
            asks_by_group: net.env.format >= Format::V7,
        };
        let (verdict, questions) = round.evidence.judge(prefix, hearing);
        questions.into_iter().for_each(|question| self.questions.ask(question, (prefix, round.attempt), net));
        let retry = net.env.now + RETRY_INTERVAL;
        match verdict {
            Verdict::Open => {}
            Verdict::Short if retry <= round.began + SETTLE_TIMEOUT => round.retry = Some(retry),
            Verdict::Whole | Verdict::Short | Verdict::PartIsShort => {
                for (caller, _claim) in current.take().into_iter().flat_map(|round| round.callers) {
                    net.env.output.answer(caller, Answer::Whole(verdict == Verdict::Whole));
                }
            }
        }
    }
}
