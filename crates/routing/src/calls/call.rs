//! One call, and what has happened to it so far.

use std::time::Duration;

use wire::{Addr, Op, PeerOp, Request, TokenId, Unavailable};

use super::Work;
use crate::{attempt::Attempt, search::Search, throttle::Queue};

/// Out of `Calls::open` and without a timer while it is being worked on, until `park` puts it back.
pub(super) struct Call<T> {
    pub id: u64,
    pub op: Op,
    pub token: TokenId,
    pub tag: T,
    pub search: Search,
    pub may_relay: bool,
    pub deadline: Duration,
    pub timer: Duration,
    /// None during a pause, and while a throttle holds it.
    pub attempt: Option<Attempt>,
    /// Kept until its node answers: a late answer is how a caller learns that nodes are slow.
    pub first_overdue: Option<Attempt>,
    /// Whether it went elsewhere only because another call had found the leader silent.
    pub has_passed_leader: bool,
    /// Who has been asked whether the node of this attempt still leads.
    pub leader_probe: Option<Addr>,
    pub pauses: u8,
    /// Attempts that were given up unanswered.
    pub timeouts: u8,
    /// Why it was last refused.
    pub reason: Option<Unavailable>,
    /// The node that gave that reason, if it was `SearchesFull`.
    pub searches_full: Option<Addr>,
}

impl<T> Call<T> {
    pub fn new(id: u64, Work { op, token }: Work, search: Search, deadline: Duration, tag: T) -> Self {
        Call {
            id,
            search,
            op,
            token,
            tag,
            may_relay: true,
            deadline,
            timer: deadline,
            attempt: None,
            first_overdue: None,
            has_passed_leader: false,
            leader_probe: None,
            pauses: 0,
            timeouts: 0,
            reason: None,
            searches_full: None,
        }
    }

    pub fn request(&self, relay: bool) -> Request {
        Request { id: self.id, relay, token: self.token, op: self.op.clone() }
    }

    pub fn is_asking(&self, node: &Addr) -> bool {
        self.attempt.as_ref().is_some_and(|attempt| attempt.node == *node)
    }

    pub fn queue_at(&self, node: &Addr) -> Queue {
        if self.searches_full.as_ref() == Some(node) { Queue::Searches(self.token) } else { Queue::All(self.token) }
    }

    /// When the attempt that `node` has just answered was sent, if that tells how long the node takes.
    pub fn sent_to(&self, node: &Addr) -> Option<Duration> {
        // A split or a search takes its own time, however idle the node.
        let is_prompt = matches!(self.op, Op::Pay(_) | Op::Read(_) | Op::Open { .. } | Op::Peer(PeerOp::Deliver(_)));
        let attempt = self.first_overdue.as_ref().or(self.attempt.as_ref().filter(|_| self.timeouts == 0));
        attempt.filter(|it| is_prompt && !it.relay && it.node == *node).map(|attempt| attempt.sent)
    }
}
