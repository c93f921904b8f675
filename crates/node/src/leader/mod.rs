//! What a replica does while it leads.
//!
//! **Invariant:** nothing here is needed after a crash, and every answer about money comes from an entry that was
//! proposed after the request arrived, at the moment that it is applied. A leader that has been deposed without
//! knowing it can commit nothing, so it can answer nothing. All else (handoffs, deliveries, repairs) is worked out
//! afresh from committed state by whoever leads next.

mod archivist;
mod balance;
mod courier;
mod gathering;
mod giver;
mod meter;
mod mover;
mod pace;
mod placement;
mod planner;
mod proposals;
mod repair;
mod scaler;
mod survey;

use std::time::Duration;

use ledger::{Applied, Command, FileId, Giving, Handoff, Payee, Question, Refusal, Step, Transfer};
use routing::Target;
use wire::{Answer, Note, Op, PeerOp, ReplicaId, Stage, Unavailable};

use self::{
    archivist::Archivist,
    courier::{Courier, Trip},
    giver::Giver,
    meter::Meter,
    mover::Mover,
    planner::Planner,
    proposals::{Proposals, Waiter},
    repair::Repair,
    scaler::Scaler,
};
pub(crate) use self::{
    balance::abdicate,
    giver::stage,
    repair::{invite, is_responsive},
};
use crate::{
    context::{Context, Purpose},
    dispatch::Ask,
    replica::Group,
};

/// An id dated later than this would, once forgotten, make every honest id of its payer look old.
const FUTURE_TOLERANCE: Duration = Duration::from_secs(10);

pub(crate) struct Leader {
    term: u64,
    proposals: Proposals,
    /// Requests that wait for a credit to arrive.
    awaiting_credit: Vec<Ask>,
    courier: Courier,
    archivist: Archivist,
    meter: Meter,
    scaler: Scaler,
    planner: Planner,
    giver: Option<Giver>,
    repair: Repair,
    mover: Mover,
}

/// What a leader's call was for.
pub(crate) enum Errand {
    Deliver(Trip),
    Give(Handoff),
    SiblingLoad,
    /// A question about room, for the survey of this name.
    Survey(u64),
}

impl Group {
    fn call(&self, op: PeerOp, target: Target, errand: Errand, cx: &mut Context) {
        cx.call(op, target, Purpose::Leader { replica: self.consensus.id(), term: self.consensus.term(), errand });
    }
}

impl Leader {
    pub fn new(group: &Group, cx: &mut Context) -> Leader {
        let (term, unanimous) = (group.consensus.term(), group.consensus.won_unanimously());
        cx.outbox.note(Note::Leads { group: group.id, marker: group.shard.marker(), term, unanimous });
        Leader {
            term,
            proposals: Proposals::default(),
            awaiting_credit: Vec::new(),
            courier: Courier::default(),
            archivist: Archivist::new(cx.now),
            meter: Meter::new(cx),
            scaler: Scaler::default(),
            planner: Planner::default(),
            giver: None,
            repair: Repair::default(),
            mover: Mover::default(),
        }
    }

    /// Its open requests may yet be committed. Each is safe to repeat, so all go to whoever leads next.
    pub fn resign(self, cx: &mut Context) {
        cx.returned.extend(self.proposals.into_asks().chain(self.awaiting_credit).chain(self.planner.into_asks()));
        cx.wake_by(cx.now);
    }

    pub fn term(&self) -> u64 {
        self.term
    }

    pub fn ops(&self) -> u32 {
        self.meter.ops()
    }

    pub fn weight(&self) -> u32 {
        balance::weight(self.ops())
    }

    pub fn is_moving(&self) -> bool {
        self.repair.is_moving()
    }

    pub fn open_requests(&self) -> usize {
        self.proposals.len() + self.awaiting_credit.len() + self.planner.open_requests()
    }

    /// Takes a request that this shard seems to own.
    pub fn take(&mut self, ask: Ask, group: &Group, cx: &mut Context) {
        let shard = &group.shard;
        let command = match &ask.op {
            // Only the cluster's first group is ever short of voters: a replacement is promoted before any leaves.
            _ if group.consensus.roster().voters.len() < cx.charter().replicas.into() => {
                Err(Answer::Retry(Unavailable::TooFewNodes))
            }
            &Op::Pay(transfer) => {
                self.meter.count(transfer.from.key());
                if transfer.id.date() > cx.neighbours.latest_time(cx.now).plus(FUTURE_TOLERANCE) {
                    Err(Answer::Retry(Unavailable::FutureId))
                } else if shard.receipts() >= cx.config.limits.outbox_receipts && !shard.serves(transfer.to.key()) {
                    Err(Answer::Retry(Unavailable::Crowded))
                } else if shard.unarchived() >= cx.config.limits.unarchived_records
                    && shard.is_new(transfer.from, transfer.id)
                {
                    Err(Answer::Retry(Unavailable::ArchiveBehind))
                } else {
                    Ok(Command::Pay { transfer, payee: ask.checked.unwrap_or(Payee::Unchecked) })
                }
            }
            &Op::Open { account, currency } => match ask.checked {
                Some(Payee::Holds(_)) => Ok(Command::Open { account, currency }),
                Some(Payee::Missing) => Err(Answer::UnknownCurrency),
                Some(Payee::Unchecked) | None => Err(Answer::Retry(Unavailable::Unreachable)),
            },
            &Op::Issue { currency, supply } => Ok(Command::Issue { currency, supply }),
            Op::Read(account) | Op::Peer(PeerOp::CurrencyOf(account)) => {
                self.meter.count(account.key());
                return self.proposals.read(*account, ask);
            }
            Op::Search(question) => {
                self.meter.count(question.account().key());
                return self.proposals.read(question.account(), ask);
            }
            &Op::AwaitCredit { payee, receipt } if shard.is_credited(payee, receipt) => Err(Answer::Done),
            Op::AwaitCredit { .. } => return self.awaiting_credit.push(ask),
            Op::Split(_) | Op::Merge(_) => return self.planner.request(ask, group, cx),
            Op::Peer(PeerOp::Deliver(delivery)) => Ok(Command::Deliver((**delivery).clone())),
            Op::Peer(PeerOp::Expect(handoff)) => Ok(Command::Handoff(Step::Expect(*handoff))),
            Op::Peer(PeerOp::Import { handoff, parcel }) => {
                Ok(Command::Handoff(Step::Import { handoff: *handoff, parcel: parcel.clone() }))
            }
            Op::Peer(PeerOp::Load(_)) => Err(scaler::report_load(&self.meter, group, cx)),
            &Op::Peer(PeerOp::Cut { number, .. }) => Ok(Command::Cut(number)),
            Op::Routes
            | Op::Audit
            | Op::Tokens
            | Op::PutToken(_)
            | Op::Status
            | Op::SetPolicy(_)
            | Op::Cards
            | Op::Assign(..)
            | Op::Trust(_)
            | Op::Peer(PeerOp::Room | PeerOp::CurrenciesOf(_)) => {
                unreachable!("the node answers these itself")
            }
        };
        match command {
            Ok(command) => self.proposals.push(command, Waiter::Caller(ask)),
            Err(answer) => cx.outbox.answer(ask.caller, answer),
        }
    }

    /// Answers the callers of the entry just applied.
    pub fn applied(&mut self, results: Vec<Result<Applied, Refusal>>, group: &Group, cx: &mut Context) {
        let has_credited = results.iter().any(|result| matches!(result, Ok(Applied::Delivered(_))));
        let proposal = self.proposals.applied(group.applied.index, cx.now);
        assert_eq!(proposal.waiters.len(), results.len());
        for (waiter, result) in proposal.waiters.into_iter().zip(results) {
            self.archivist.applied(&waiter);
            if let Waiter::Caller(ask) = waiter {
                answer(ask, result, group, cx);
            }
        }
        for (account, ask) in proposal.reads {
            match group.shard.account(account) {
                Ok(_) if let Op::Search(question) = ask.op => cx.search(question, ask, &group.shard),
                Ok(account) => cx.outbox.answer(ask.caller, Answer::Account(account)),
                Err(_) => cx.returned.push(ask),
            }
        }
        if group.shard.giving().is_some_and(Giving::is_sealed) {
            let has_moved = |ask: &mut Ask| ask.op.key().is_some_and(|payee| !group.shard.serves(payee));
            cx.returned.extend(self.awaiting_credit.extract_if(.., has_moved));
        }
        if has_credited {
            let is_credited = |ask: &mut Ask| matches!(ask.op, Op::AwaitCredit { payee, receipt } if group.shard.is_credited(payee, receipt));
            self.awaiting_credit.extract_if(.., is_credited).for_each(|ask| cx.outbox.answer(ask.caller, Answer::Done));
        }
    }

    pub fn answered(&mut self, errand: Errand, answer: Answer, group: &Group, cx: &mut Context) {
        match errand {
            Errand::Deliver(trip) => self.courier.answered(trip, answer),
            Errand::Give(handoff) => self
                .giver
                .iter_mut()
                .filter(|giver| giver.handoff() == handoff)
                .for_each(|giver| giver.answered(&answer, cx)),
            Errand::SiblingLoad => self.scaler.sibling_answered(answer, &self.meter, &mut self.planner, group, cx),
            Errand::Survey(name) => {
                let surveys = [self.planner.survey(), self.repair.survey(), self.mover.survey()];
                surveys.into_iter().flatten().for_each(|survey| survey.answered(name, &answer));
            }
        }
    }

    pub fn file_written(&mut self, file: FileId, is_durable: bool) {
        self.archivist.written(file, is_durable);
    }

    pub fn refused_by(&mut self, member: ReplicaId, cx: &Context) {
        self.repair.refused_by(member, cx);
    }

    pub fn tick(&mut self, group: &mut Group, cx: &mut Context) {
        for ask in self.awaiting_credit.extract_if(.., |ask| ask.patience_ends <= cx.now) {
            cx.outbox.answer(ask.caller, Answer::Retry(Unavailable::NotCredited));
        }
        self.repair.tick(group, cx);
        self.review_moves(group, cx);
        balance::leave(group, cx);
        let led_besides = cx.load.led.saturating_sub(self.weight());
        if !self.meter.tick(group, cx) {
            return;
        }
        if let Some(giver) = self.giver.as_mut().filter(|giver| self.scaler.regrets(giver.handoff(), &self.meter, cx)) {
            giver.withdraw("the load has come back");
        }
        if self.planner.is_idle(group) {
            self.scaler.review(&self.meter, &mut self.planner, group, cx);
        }
        if self.planner.is_idle(group) {
            balance::review(self.weight(), led_besides, group, cx);
        }
    }

    fn review_moves(&mut self, group: &mut Group, cx: &mut Context) {
        let is_giving = group.shard.giving().is_some();
        if is_giving {
            self.scaler.rest();
        }
        if self.repair.is_moving() && self.mover.regrets(is_giving, &self.meter, cx) {
            self.repair.abandon_move();
        }
        if !self.planner.is_idle(group) || !self.repair.is_idle(group, cx) {
            self.mover.interrupt();
        } else if let Some(wanted) = self.mover.tick(&self.meter, group, cx) {
            self.repair.begin_move(wanted, group, cx);
        }
    }

    pub fn advance(&mut self, group: &mut Group, cx: &mut Context) {
        Giver::follow(&mut self.giver, group, cx);
        let has_receiver = self.giver.as_ref().is_some_and(Giver::has_receiver);
        let refusal = self.giver.as_ref().and_then(Giver::refusal);
        let has_step = self.proposals.own_steps() > 0;
        let begin = self.planner.advance(has_receiver, refusal, has_step, group, cx);
        self.giver.iter_mut().for_each(|giver| giver.send(group, cx));
        let step = match &mut self.giver {
            Some(giver) if has_step => giver.walk_on(&self.proposals, group, cx),
            None if has_step => None,
            Some(giver) => begin.or_else(|| giver.next_step(&self.proposals, group, cx)),
            None => begin.or_else(|| drop_staging(group, cx)),
        };
        step.into_iter().for_each(|step| self.proposals.push(Command::Handoff(step), Waiter::Step));
        self.courier.advance(&mut self.proposals, group, cx);
        self.archivist.advance(&mut self.proposals, group, cx);
        self.proposals.propose(group, cx);
    }
}

/// Turns the result of a command into its caller's answer.
fn answer(ask: Ask, result: Result<Applied, Refusal>, group: &Group, cx: &mut Context) {
    let answer = match (result, &ask.op) {
        (Ok(Applied::Paid { outcome, replayed }), _) => {
            cx.load.paid(cx.now - ask.arrival());
            cx.observer.paid(outcome, replayed, cx.now - ask.arrival());
            Answer::Paid { outcome, replayed }
        }
        (Ok(Applied::Opened { account, created }), _) => Answer::Opened { account, created },
        (Ok(Applied::Delivered(prefix)), _) => Answer::Delivered(prefix),
        (Ok(Applied::Staged { next }), _) => Answer::Staged { next, ready: pace::keeps_up(group, cx) },
        (Ok(Applied::Done), &Op::Peer(PeerOp::Import { handoff, .. })) => {
            cx.outbox.note(Note::Handoff { handoff, stage: Stage::Activated });
            Answer::Routes(group.route().into_iter().collect())
        }
        (Ok(Applied::Done), &Op::Peer(PeerOp::Cut { key, number })) => match group.shard.served() {
            Some(serves) if serves.contains(key) => Answer::Cut { serves, cut: group.shard.cut(number).cloned() },
            _ => return cx.returned.push(ask),
        },
        (Ok(Applied::Done), _) => Answer::Done,
        (Err(Refusal::Forgotten), &Op::Pay(Transfer { from, id, .. })) => {
            return cx.search(Question::Outcome { payer: from, id }, ask, &group.shard);
        }
        (Err(Refusal::Spoiled { parcel }), _) => Answer::Spoiled { parcel },
        (Err(Refusal::PayeeUnchecked), _) if ask.checked.is_some() => Answer::Retry(Unavailable::Unreachable),
        // A seal came first, and took the payer or the payee with it.
        (Err(Refusal::NotOwner | Refusal::PayeeUnchecked), _) => return cx.returned.push(ask),
        (Err(refusal), _) => Answer::Conflict(refusal.to_string()),
    };
    cx.outbox.answer(ask.caller, answer);
}

/// A sibling whose merge was aborted frees itself. A new group whose split was aborted is simply dropped.
fn drop_staging(group: &Group, cx: &Context) -> Option<Step> {
    let handoff = group.shard.taking().map(|taking| taking.handoff()).filter(|handoff| !handoff.is_split())?;
    cx.hints.ending(handoff).map(|route| Step::Release(route.marker))
}
