//! This node's own calls to other nodes. `routing` finds the owner and tries again; the answer goes to whoever asked.

use std::time::Duration;

use routing::Target;
use wire::{Addr, Answer, Op, PeerOp, ReplicaId, Response, Unavailable};

use crate::{Node, context::Context, leader::Errand, output::Caller, payees::Check, replica::Replica};

/// How long a call to another node is tried before whoever made it decides afresh.
pub(crate) const CALL_DEADLINE: Duration = Duration::from_secs(1);

/// Why a call was made.
pub(crate) enum Purpose {
    Relay(Caller),
    Audit,
    /// This request waits to hear whether an account exists.
    Check(Box<Check>),
    Checks(Vec<Check>),
    Leader {
        replica: ReplicaId,
        term: u64,
        errand: Errand,
    },
}

impl Context {
    pub fn call(&mut self, op: PeerOp, target: Target, purpose: Purpose) {
        self.calls.start(self.now, self.hints.routes(), Op::Peer(op), target, self.now + CALL_DEADLINE, purpose);
    }
}

impl Node {
    pub(crate) fn answered(&mut self, from: &Addr, response: Response) {
        let cx = &mut self.cx;
        match &response.answer {
            Answer::Redirect(route) => cx.learn(route.clone()),
            Answer::Routes(routes) => routes.iter().for_each(|route| cx.learn(route.clone())),
            _ => {}
        }
        if let Some((purpose, answer)) = cx.calls.handle(cx.now, cx.hints.routes_mut(), from, response) {
            self.conclude(purpose, answer);
        }
    }

    pub(crate) fn expire_calls(&mut self) {
        for (purpose, reason) in self.cx.calls.tick(self.cx.now, self.cx.hints.routes()) {
            self.conclude(purpose, Answer::Retry(reason.unwrap_or(Unavailable::NoOwner)));
        }
    }

    fn conclude(&mut self, purpose: Purpose, answer: Answer) {
        match purpose {
            Purpose::Relay(caller) => self.end_relay(caller, answer),
            Purpose::Audit => self.auditor.answered(answer, &mut self.cx),
            Purpose::Check(check) => self.heard_from_owner(*check, answer),
            Purpose::Checks(checks) => self.heard_of_payees(checks, answer),
            Purpose::Leader { replica, term, errand } => {
                let Some(Replica { leader: Some(leader), group, .. }) = self.replicas.get_mut(&replica) else { return };
                if leader.term() == term {
                    leader.answered(errand, answer, group, &mut self.cx);
                }
            }
        }
    }
}
