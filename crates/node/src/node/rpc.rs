//! This node's own calls to other nodes. `routing` finds the owner and tries again; the answer goes to whoever asked.

use std::time::Duration;

use routing::Target;
use wire::{Addr, Answer, Op, PeerOp, ReplicaId, Response, Unavailable};

use super::payees::Check;
use crate::{Node, context::Context, env::output::Caller, leader::LeaderRpc, replica::Replica};

/// How long a call to another node is tried before whoever made it decides afresh.
pub(crate) const CALL_DEADLINE: Duration = Duration::from_secs(1);

/// Why a call was made.
pub(crate) enum RpcTag {
    Relay(Caller),
    Audit,
    /// This request waits to hear whether an account exists.
    Check(Box<Check>),
    Checks(Vec<Check>),
    Leader {
        replica: ReplicaId,
        term: u64,
        rpc: LeaderRpc,
    },
}

impl Context {
    pub fn call(&mut self, op: PeerOp, target: Target, tag: RpcTag) {
        self.calls.start(self.now, self.hints.routes(), Op::Peer(op), target, self.now + CALL_DEADLINE, tag);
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
        if let Some((tag, answer)) = cx.calls.handle(cx.now, cx.hints.routes_mut(), from, response) {
            self.conclude(tag, answer);
        }
    }

    pub(crate) fn expire_calls(&mut self) {
        for (tag, reason) in self.cx.calls.tick(self.cx.now, self.cx.hints.routes()) {
            self.conclude(tag, Answer::Retry(reason.unwrap_or(Unavailable::NoOwner)));
        }
    }

    fn conclude(&mut self, tag: RpcTag, answer: Answer) {
        match tag {
            RpcTag::Relay(caller) => self.end_relay(caller, answer),
            RpcTag::Audit => self.auditor.answered(answer, &mut self.cx),
            RpcTag::Check(check) => self.heard_from_owner(*check, answer),
            RpcTag::Checks(checks) => self.heard_of_payees(checks, answer),
            RpcTag::Leader { replica, term, rpc } => {
                let Some(Replica { leader: Some(leader), group, .. }) = self.replicas.get_mut(&replica) else { return };
                if leader.term() == term {
                    leader.answered(rpc, answer, group, &mut self.cx);
                }
            }
        }
    }
}
