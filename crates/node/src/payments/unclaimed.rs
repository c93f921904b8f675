//! Makes sure that no other cashier has used a top-up's key before format 7, when keys were not [claimed](super::claims).
//!
//! **Invariant:** a key is claimed only if it is dated from the [horizon](Shard::horizon) on, or every other cashier has shown that it
//! has no top-up under it. A shard that has been asked is in format 7, and has applied all that it had taken before. So it
//! will never use another key without a claim, and what an inquiry finds stays true. No clock takes part.
//!
//! A shard that lacks the horizon learns it from one inquiry of all shards, and logs it. An inquiry about an earlier key may need a
//! search of the archive for each cashier, which takes longer than a caller waits. So it goes on meanwhile, and a retry joins it.

use std::{collections::BTreeMap, time::Duration};

use ledger::{AccountId, Outcome, Prefix, Query, QueryResult, Rejection, Shard, Timestamp, Transfer, TransferId};
use routing::Target;
use wire::{Answer, CashiersKeys, DataOp, PeerOp, TokenId, Unavailable};

use super::{refunds::call_owner, timeouts::IDLE_INQUIRY_TIMEOUT};
use crate::{
    context::{Network, PENDING_TIMEOUT, PendingRequest, Question, RpcTag, Topic},
    flow::waits::{Wait, Waits},
};

/// The most inquiries that a node keeps. One that has a thousand suspects takes 24 KiB.
const MAX_INQUIRIES: usize = 256;
/// The most searches that one inquiry has open. With these, a thousand take about 3 s at a store that needs 100 ms for each.
const MAX_SEARCHES: usize = 32;

#[derive(Default)]
pub(crate) struct Unclaimed {
    inquiries: BTreeMap<Topic, Inquiry>,
    horizon: Option<Timestamp>,
    /// How many requests the inquiries hold.
    waiting: usize,
}

struct Inquiry {
    unasked: Vec<Question>,
    /// How many questions have been asked, and not answered.
    open: usize,
    /// Whether another cashier has a top-up under the key.
    is_used: bool,
    latest: Timestamp,
    /// Whether a question has failed since a request last came. Nothing is asked until the next comes.
    is_suspended: bool,
    /// When that request came, and its token, whose share the searches take.
    wanted: (Duration, TokenId),
    requests: Vec<(PendingRequest, Wait)>,
}

/// The answer to [`PeerOp::Cashiers`], if the shard still serves its key.
pub(crate) fn report(under: Prefix, top_up: Option<&(AccountId, TransferId)>, shard: &Shard) -> Option<CashiersKeys> {
    let under = shard.served().filter(|it| it.contains(under.first()))?.intersection(under)?;
    let (suspects, latest) = match top_up {
        Some(&(cashier, id)) => (shard.cashiers_that_may_know(under, cashier, id), Timestamp::default()),
        None => (Vec::new(), shard.latest_key_of_cashiers(under)),
    };
    Some(CashiersKeys { under: Some(under), suspects, latest })
}

impl Unclaimed {
    pub fn open_requests(&self) -> usize {
        self.waiting
    }

    /// The horizon, if this node has asked every shard for it.
    pub fn horizon(&self) -> Option<Timestamp> {
        self.horizon
    }

    /// Returns the request if its key may be claimed, or with a conflict as its unlogged answer. Otherwise it waits, or is told to try again.
    pub fn clear(
        &mut self,
        top_up: Transfer,
        request: PendingRequest,
        horizon: Option<Timestamp>,
        waits: &mut Waits,
        net: &mut Network,
    ) -> Option<PendingRequest> {
        let topic = match horizon {
            Some(horizon) if top_up.id.date() >= horizon => return Some(request),
            horizon => horizon.map(|_| (top_up.from, top_up.id)),
        };
        let answer = match self.find_or_begin(topic, net.env.now) {
            Some(inquiry) if inquiry.is_used => {
                let outcome = Outcome::Rejected(Rejection::IdempotencyConflict);
                let unlogged_answer = Some(Answer::Paid { outcome, replayed: false }.into());
                return Some(PendingRequest { unlogged_answer, ..request });
            }
            Some(inquiry) if inquiry.is_over() => return Some(request),
            Some(inquiry) if let Some(wait) = waits.admit(None, net.env.config.limits.open_requests) => {
                (inquiry.is_suspended, inquiry.wanted) = (false, (net.env.now, request.token));
                inquiry.requests.push((request, wait));
                inquiry.ask(topic, net);
                self.waiting += 1;
                return None;
            }
            _ => Answer::Retry(Unavailable::Crowded),
        };
        net.env.output.answer(request.caller, answer);
        None
    }

    /// None if there is no room. Those that are over, or that nobody wants, make room for it.
    fn find_or_begin(&mut self, topic: Topic, now: Duration) -> Option<&mut Inquiry> {
        let is_full = |inquiries: &BTreeMap<_, _>| inquiries.len() >= MAX_INQUIRIES && !inquiries.contains_key(&topic);
        if is_full(&self.inquiries) {
            self.inquiries.retain(|_, it| it.open > 0 || !it.is_over() && now < it.wanted.0 + IDLE_INQUIRY_TIMEOUT);
        }
        let new = || Inquiry {
            unasked: vec![Question::Range(Prefix::ROOT)],
            open: 0,
            is_used: false,
            latest: Timestamp::default(),
            is_suspended: false,
            wanted: (now, TokenId::NONE),
            requests: Vec::new(),
        };
        (!is_full(&self.inquiries)).then(|| self.inquiries.entry(topic).or_insert_with(new))
    }

    /// Returns the requests that are to be dispatched again.
    pub fn heard(
        &mut self,
        (topic, question): (Topic, Question),
        answer: Answer,
        net: &mut Network,
    ) -> Vec<PendingRequest> {
        let inquiry = self.inquiries.get_mut(&topic).expect("an inquiry was dropped while it had a question open");
        inquiry.open -= 1;
        // The cashier's shard is up, so the caller must not take it for dead.
        let reason = match answer {
            Answer::Retry(reason @ Unavailable::ArchiveUnreadable) => reason,
            _ if matches!(question, Question::Suspect(_)) => Unavailable::Searching,
            _ => Unavailable::Crowded,
        };
        inquiry.learn(question, answer);
        inquiry.ask(topic, net);
        let (is_over, is_suspended, now) = (inquiry.is_over(), inquiry.is_suspended, net.env.now);
        if is_over && topic.is_none() {
            self.horizon = Some(Timestamp(inquiry.latest.0 + 1));
        }
        let leaves = |(request, _): &mut (PendingRequest, Wait)| is_over || is_suspended || request.deadline <= now;
        let leaving = Vec::from_iter(inquiry.requests.extract_if(.., leaves).map(|(request, _)| request));
        self.waiting -= leaving.len();
        if is_over {
            return leaving.into_iter().map(|it| PendingRequest { deadline: now + PENDING_TIMEOUT, ..it }).collect();
        }
        leaving.into_iter().for_each(|request| net.env.output.answer(request.caller, Answer::Retry(reason)));
        Vec::new()
    }
}

impl Inquiry {
    fn is_over(&self) -> bool {
        self.is_used || self.open == 0 && self.unasked.is_empty()
    }

    fn ask(&mut self, topic: Topic, net: &mut Network) {
        let has_room = |question: &mut Question, open| matches!(question, Question::Range(_)) || open < MAX_SEARCHES;
        while !self.is_suspended
            && !self.is_used
            && let Some(question) = self.unasked.pop_if(|it| has_room(it, self.open))
        {
            let tag = |question| RpcTag::Unclaimed(Box::new((topic, question)));
            match (question, topic) {
                (Question::Range(under), _) => {
                    // The routes only spare it some rounds. Each answer says for which cashiers it speaks.
                    let span = net.hints.routes().span_of(under.first());
                    let part = span.intersection(under).unwrap_or(under);
                    self.divide(under, &[part]);
                    let op = PeerOp::Cashiers { under: part, top_up: topic.map(Box::new) };
                    net.call(op, Target::Owner, tag(Question::Range(part)));
                }
                (Question::Suspect(payer), Some((_, id))) => {
                    call_owner(DataOp::Search(Query::Outcome { payer, id }), self.wanted.1, tag(question), net)
                }
                (Question::Suspect(_), None) => unreachable!("a cashier is suspected of no key"),
            }
            self.open += 1;
        }
    }

    /// Keeps the rest of a range for later questions, but for the parts that have no cashier.
    fn divide(&mut self, range: Prefix, done: &[Prefix]) {
        let rest = range.without(done).into_iter().filter(|it| it.depth() <= AccountId::CASHIER_DEPTH);
        self.unasked.extend(rest.map(Question::Range));
    }

    fn learn(&mut self, question: Question, answer: Answer) {
        match (question, answer) {
            (Question::Range(range), Answer::Cashiers(keys)) => {
                self.latest = self.latest.max(keys.latest);
                self.unasked.extend(keys.suspects.into_iter().map(Question::Suspect));
                self.divide(range, keys.under.as_slice());
            }
            (_, Answer::Found(QueryResult::Outcome(first))) => {
                self.is_used |= first.is_some_and(|it| it.transfer.claim().is_some());
            }
            // A salvage has lost what could tell. As with a claim, the payee's own cashier then judges the key.
            (_, Answer::Invalid(why)) if why == Transfer::UNDECIDED => {}
            _ => {
                self.is_suspended = true;
                self.unasked.push(question);
            }
        }
    }
}
