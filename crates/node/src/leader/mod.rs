//! What a replica does while it leads.
//!
//! **Invariant:** nothing here is needed after a crash. Open requests are safe to repeat, and all else (handoffs,
//! deliveries, repairs) is worked out afresh from committed state by whoever leads next.

mod archiving;
mod balance;
mod crest;
mod gathering;
mod giver;
mod meter;
mod mover;
mod parcel_dedup;
mod placement;
mod planner;
mod proposals;
mod receipts;
mod repair;
mod requests;
mod scaler;
mod spreading;
mod survey;
mod urge;

use ledger::{FileId, Step};
use wire::{Answer, Note, ReplicaId, Unavailable};

use self::{
    archiving::Archiving,
    giver::Giver,
    meter::Meter,
    mover::Mover,
    parcel_dedup::ParcelDedup,
    planner::Planner,
    proposals::{Proposals, Waiter},
    receipts::ReceiptSender,
    repair::Repair,
    scaler::Scaler,
};
pub(crate) use self::{balance::abdicate, giver::stage, repair::invite};
use crate::{
    context::{Context, LeaderRpc, PendingRequest},
    env::Env,
    group::Group,
};

pub(crate) struct Leader {
    term: u64,
    proposals: Proposals,
    /// Requests that wait for a credit to arrive.
    awaiting_credit: Vec<PendingRequest>,
    receipts: ReceiptSender,
    archiving: Archiving,
    meter: Meter,
    scaler: Scaler,
    planner: Planner,
    giver: Option<Giver>,
    parcel_dedup: ParcelDedup,
    repair: Repair,
    mover: Mover,
}

impl Leader {
    pub fn new(group: &Group, cx: &mut Context) -> Leader {
        let (term, unanimous) = (group.consensus.term(), group.consensus.won_unanimously());
        cx.env.output.note(Note::Leads { group: group.id, marker: group.shard.marker(), term, unanimous });
        Leader {
            term,
            proposals: Proposals::default(),
            awaiting_credit: Vec::new(),
            receipts: ReceiptSender::default(),
            archiving: Archiving::new(cx.env.now),
            meter: Meter::new(group, cx),
            scaler: Scaler::default(),
            planner: Planner::default(),
            giver: None,
            parcel_dedup: ParcelDedup::default(),
            repair: Repair::default(),
            mover: Mover::default(),
        }
    }

    /// Its open requests may yet be committed. Each is safe to repeat, so all go to whoever leads next.
    pub fn resign(self, cx: &mut Context) {
        cx.returned
            .extend(self.proposals.into_requests().chain(self.awaiting_credit).chain(self.planner.into_requests()));
        cx.env.wake_by(cx.env.now);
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

    pub fn answered(&mut self, rpc: LeaderRpc, answer: Answer, group: &Group, cx: &mut Context) {
        match rpc {
            LeaderRpc::Deliver(delivery) => self.receipts.answered(&delivery, answer, &cx.env),
            LeaderRpc::Give(handoff) => self
                .giver
                .iter_mut()
                .filter(|giver| giver.handoff() == handoff)
                .for_each(|giver| giver.answered(&answer, &cx.env)),
            LeaderRpc::SiblingLoad => self.scaler.sibling_answered(answer, &self.meter, &mut self.planner, group, cx),
            LeaderRpc::Survey(name) => {
                let surveys = [self.planner.survey(), self.repair.survey(), self.mover.survey()];
                surveys.into_iter().flatten().for_each(|survey| survey.answered(name, &answer));
            }
        }
    }

    pub fn file_written(&mut self, file: FileId, is_durable: bool) {
        self.archiving.written(file, is_durable);
    }

    pub fn refused_by(&mut self, member: ReplicaId, env: &Env) {
        self.repair.refused_by(member, env);
    }

    pub fn tick(&mut self, group: &mut Group, cx: &mut Context) {
        for request in self.awaiting_credit.extract_if(.., |request| request.deadline <= cx.env.now) {
            cx.env.output.answer(request.caller, Answer::Retry(Unavailable::NotCredited));
        }
        self.repair.tick(group, cx);
        self.review_moves(group, cx);
        balance::leave(group, cx);
        balance::seek_archive(group, cx);
        if let Some(giver) = self.giver.as_mut().filter(|_| urge::is_racing(&self.meter, cx)) {
            giver.make_urgent();
        }
        // The node's count is from before the new sample, so its own weight must be too.
        let led_besides = cx.load.led.saturating_sub(self.weight());
        if !self.meter.tick(self.proposals.len(), group, cx) {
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
        if !self.planner.is_idle(group) || !self.repair.is_idle(group, &cx.env) {
            self.mover.interrupt();
        } else if let Some(wanted) = self.mover.tick(&self.meter, group, cx) {
            self.repair.begin_move(wanted, group, cx);
        }
    }

    pub fn advance(&mut self, group: &mut Group, cx: &mut Context) {
        if let Some(step) = self.advance_handoff(group, cx) {
            self.proposals.push(step.into(), Waiter::Step);
        }
        self.receipts.advance(&mut self.proposals, group, cx);
        if !self.giver.as_ref().is_some_and(|giver| giver.is_about_to_seal(&cx.env)) {
            self.archiving.advance(&mut self.proposals, group, cx);
        }
        let is_throttled = self.giver.as_ref().is_some_and(|giver| giver.needs_backpressure(group, &cx.env));
        self.proposals.propose(is_throttled, group, cx);
    }

    /// Returns the next step for this shard's own log, if one is due.
    fn advance_handoff(&mut self, group: &Group, cx: &mut Context) -> Option<Step> {
        Giver::follow(&mut self.giver, group, cx);
        let has_step = self.proposals.own_steps() > 0;
        let begin = self.planner.advance(self.giver.as_ref().and_then(Giver::consent), has_step, group, cx);
        self.giver.iter_mut().for_each(|giver| giver.send(group, cx));
        match &mut self.giver {
            Some(giver) if has_step => giver.pack_ahead(&self.proposals, group, &mut cx.env),
            None if has_step => None,
            Some(giver) => begin.or_else(|| giver.next_step(&self.proposals, group, cx)),
            None => begin.or_else(|| drop_staging(group, cx)),
        }
    }
}

/// A sibling whose merge was aborted frees itself. A new group whose split was aborted is simply dropped.
fn drop_staging(group: &Group, cx: &Context) -> Option<Step> {
    let handoff = group.shard.taking().map(|taking| taking.handoff()).filter(|handoff| !handoff.is_split())?;
    cx.hints.ending(handoff).map(|route| Step::Release(route.marker))
}
