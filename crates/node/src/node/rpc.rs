//! Hands the answer to each of this node's own calls, or its timeout, to the part of the node that made the call.

use wire::{Addr, Answer, Response, Unavailable};

use crate::{
    Node,
    context::{RpcTag, network},
    replica::Replica,
    shipping::rounds::Surroundings,
    tokens::confirmation,
};

impl Node {
    pub(crate) fn answered(&mut self, from: &Addr, response: Response) {
        let cx = &mut self.cx;
        match &response.answer {
            Answer::Redirect(route) => cx.hints.learn(route.clone(), &mut cx.env),
            Answer::Routes(routes) => routes.iter().for_each(|route| cx.hints.learn(route.clone(), &mut cx.env)),
            _ => {}
        }
        if let Some((tag, answer)) = cx.calls.handle(cx.env.now, cx.hints.routes_mut(), from, response) {
            self.conclude(tag, answer);
        }
    }

    pub(crate) fn expire_calls(&mut self) {
        for (tag, reason) in self.cx.calls.tick(self.cx.env.now, self.cx.hints.routes()) {
            self.unreached.note_timeout(&tag, self.cx.hints.routes(), self.cx.env.now);
            self.conclude(tag, Answer::Retry(reason.unwrap_or(Unavailable::NoOwner)));
        }
    }

    fn conclude(&mut self, tag: RpcTag, answer: Answer) {
        match tag {
            RpcTag::Relay { caller, is_gathered, .. } => {
                self.waiting.end_relay(caller, is_gathered, answer, &mut self.cx.env)
            }
            RpcTag::Reach { caller, .. } => self.waiting.end_relay(
                caller,
                false,
                Answer::Reached(matches!(answer, Answer::Capacity(_))),
                &mut self.cx.env,
            ),
            RpcTag::TokenPut(put) => confirmation::end(*put, answer, &mut self.tokens, network!(self.cx)),
            RpcTag::Revocation(token) => self.revocations.heard_from_shard(*token, answer),
            RpcTag::Release(caller) => {
                self.offer.heard_of_offer(caller, answer, self.replicas.len(), network!(mut self.cx))
            }
            RpcTag::Enrolment(voter) => {
                self.enrolment.heard_from_voter(voter, answer, &self.tokens, network!(mut self.cx))
            }
            RpcTag::TokenCheck(voter) => self.token_checks.answered(voter, answer, &self.tokens, &self.cx.env),
            RpcTag::Twins => self.replicas.heard_about_twins(answer, &self.cx.env),
            RpcTag::Erasure(replica) => {
                let Some(Replica { erasure, group, .. }) = self.replicas.get_mut(&replica) else { return };
                self.cx.hints.owners_changed |= erasure.answered(answer, group, network!(self.cx));
            }
            RpcTag::Census(call) => self.census.answered(call, answer, network!(self.cx)),
            RpcTag::Audit(slot) => self.auditor.answered(slot, answer, &mut self.cx.cut, network!(self.cx)),
            RpcTag::Backup => self.backups.answered(answer, &self.tokens, &mut self.cx.cut, network!(self.cx)),
            RpcTag::Poll(poll, node) => {
                let around = Surroundings {
                    is_unleased: self.cx.lease.is_denied(),
                    clock: &self.cx.clock,
                    tokens: &self.tokens,
                    cut: &mut self.cx.cut,
                };
                self.rounds.answered(poll, *node, answer, around, network!(self.cx))
            }
            RpcTag::SignOfLife => {}
            RpcTag::RoundTrip(began) => self.other_zones.note_round_trip(began, answer, &mut self.cx),
            RpcTag::Nobody => {}
            RpcTag::Reserve(reserve) => self.payees.heard_of_reserve(reserve, answer),
            // A request gives up its place among those that wait for a shard, before it may need another.
            RpcTag::Check(check, wait) => {
                drop(wait);
                let payee = self.payees.heard_from_owner(answer);
                self.conclude_check(*check, Some(payee))
            }
            RpcTag::Checks(checks, wait) => {
                drop(wait);
                let findings = self.payees.heard_of_payees(&checks, answer);
                checks.into_iter().zip(findings).for_each(|(check, finding)| self.conclude_check(check, finding))
            }
            RpcTag::Bundles(question, _, wait) => {
                drop(wait);
                self.conclude_bundles(question, answer)
            }
            RpcTag::Nearby(asked) if matches!(answer, Answer::Currencies { .. }) => self.conclude(asked.2, answer),
            RpcTag::Nearby(asked) => self.payees.nearby.ask_leader_instead(*asked, network!(self.cx)),
            RpcTag::Original(asked, wait) => {
                drop(wait);
                if let Some(request) = self.refunds.heard_of_original(*asked, answer, &mut self.cx.env) {
                    self.dispatch(request)
                }
            }
            RpcTag::OriginalAhead(asked) => self.refunds.heard_ahead(*asked, answer),
            RpcTag::PayeesAhead(accounts) => self.payees.heard_ahead(&accounts, answer),
            RpcTag::Claim(request, wait) => {
                drop(wait);
                if let Some(request) = self.refunds.heard_of_claim(*request, answer, &mut self.cx.env) {
                    self.dispatch(request)
                }
            }
            RpcTag::Unclaimed(asked) => {
                for request in self.unclaimed.heard(*asked, answer, network!(self.cx)) {
                    self.dispatch(request)
                }
            }
            RpcTag::Pockets(check, wait) => {
                drop(wait);
                if let Some(request) = self.refunds.heard_of_pockets(check.1, answer, &mut self.cx.env) {
                    self.dispatch(request)
                }
            }
            RpcTag::Leader { replica, term, rpc } => {
                let Some(Replica { leader: Some(leader), group, .. }) = self.replicas.get_mut(&replica) else { return };
                if leader.term() == term {
                    leader.answered(rpc, answer, group, &mut self.cx);
                }
            }
        }
    }
}
