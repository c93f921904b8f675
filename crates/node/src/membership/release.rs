//! A node's own side of its release.
//!
//! **Invariant:** from before a node offers to be released, it creates no replica. That ends only with its process, or once a
//! confirmed record shows that none of its offers has been accepted, or ever can be.
//!
//! The leader of the first key's shard accepts or refuses an offer, as it makes any other
//! [order](super::orders). So a release and a drain are counted against each other, and the later of two orders wins. An offer
//! names the node's record, and a refusal raises that record's version, so a late copy of the offer is void. A node that gets
//! no answer withdraws its offer, until it hears which way it went.

use routing::Target;
use wire::{Answer, Intent, NodeRecord, PeerOp, Unavailable};

use crate::{
    context::{NetworkMut, RpcTag},
    env::output::Caller,
};

/// One call is open at a time, so that its answer settles every offer that has been made.
pub(crate) enum Offer {
    Idle,
    /// It is sent for this caller once the log write with that number is synced.
    Syncing(u64, Caller),
    Sent,
}

impl Offer {
    /// Carries out an operator's order to release this node, which names a version of its record. It is idempotent.
    pub fn release(&mut self, caller: Caller, named: u64, replicas: usize, net: &mut NetworkMut) {
        let (hints, env) = (&mut *net.hints, &mut *net.env);
        let record = hints.node_records().get(&env.config.addr).filter(|_| matches!(self, Offer::Idle));
        let Some(record) = record else { return env.output.answer(caller, Answer::Retry(Unavailable::NoOwner)) };
        let is_repeat =
            hints.is_released && record.intent != Intent::Drain || hints.is_offered && !record.intent.is_on();
        if !is_repeat && named != record.version {
            return env.output.answer(caller, Answer::OtherVersion(record.version));
        }
        if !is_repeat && let Some(objection) = hints.why_not_release(record, replicas, env) {
            return env.output.answer(caller, Answer::Conflict(objection));
        }
        if is_repeat && hints.is_released {
            return env.output.answer(caller, Answer::Done);
        }
        // The record may still be that of its last run's release.
        hints.introduce(env);
        hints.prepare_to_be_forgotten(env);
        hints.is_offered = true;
        *self = Offer::Syncing(env.wal.latest(), caller);
        self.send_synced_offer(net);
    }

    /// The node may lose power before it hears that it is released, and its next run must still search for the cluster.
    pub fn send_synced_offer(&mut self, net: &mut NetworkMut) {
        if let Offer::Syncing(write, caller) = &*self
            && net.env.wal.is_synced(*write)
        {
            self.send_offer(Some(caller.clone()), net);
        }
    }

    /// Withdraws an offer that got no answer.
    pub fn withdraw_offer(&mut self, net: &mut NetworkMut) {
        if net.hints.is_offered && !net.hints.is_released && matches!(self, Offer::Idle) {
            self.send_offer(None, net);
        }
    }

    fn send_offer(&mut self, caller: Option<Caller>, net: &mut NetworkMut) {
        let record = Box::new(net.hints.node_records()[&net.env.config.addr].clone());
        *self = Offer::Sent;
        net.call(PeerOp::Release { record, is_withdrawn: caller.is_none() }, Target::Owner, RpcTag::Release(caller));
    }

    pub fn heard_of_offer(&mut self, caller: Option<Caller>, answer: Answer, replicas: usize, net: &mut NetworkMut) {
        *self = Offer::Idle;
        let verdict =
            if let Answer::NodeRecords(records) = answer { self.end_offer(records, replicas, net) } else { None };
        if let Some(caller) = caller {
            net.env.output.answer(caller, verdict.unwrap_or(Answer::Retry(Unavailable::NoOwner)));
        }
    }

    /// Gives the operator's answer, or none if the offer was refused for a reason that this node does not see.
    fn end_offer(&mut self, records: Vec<NodeRecord>, replicas: usize, net: &mut NetworkMut) -> Option<Answer> {
        let (hints, env) = (&mut *net.hints, &mut *net.env);
        let confirmed = records.iter().find(|record| record.addr == env.config.addr)?.clone();
        records.into_iter().for_each(|record| hints.adopt_node_record(record, env));
        hints.is_offered = false;
        if confirmed.intent.is_on() {
            return hints.why_not_release(&confirmed, replicas, env).map(Answer::Conflict);
        }
        hints.is_released = true;
        Some(Answer::Done)
    }
}
