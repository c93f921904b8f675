//! Admits and dispatches what operators ask: views of the cluster, orders, tokens and trust.

use ledger::{Prefix, Shard};
use routing::Target;
use wire::{
    Addr, AdminOp, Answer, Denial, Intent, NodesDigest, Op, PeerOp, Policy, RebuildProgress, TokenId, Unavailable,
};

use super::{admission::Sender, dispatch::local_owner};
use crate::{
    Node,
    context::{LongRead, PendingRequest, RPC_TIMEOUT, RpcTag, TokenPut, View, network},
    env::output::Caller,
    membership::census,
    tokens::confirmation,
};

const NEEDS_SECRET: &str = "no token can run `trust` or `rebuild`, since old folders may lack its revocation; put the nodes' \
                            secret, from `node/secret` in the credentials, in PENNYRAIL_TOKEN";

const NO_LEASE: &str = "the node has no lease and cannot read the fence, so a restore may have replaced this cluster; see \
                        docs/guides/backup.md";

const RETRY: Answer = Answer::Retry(Unavailable::NoOwner);

impl Node {
    pub(super) fn admit_admin(&mut self, sender: Sender, op: AdminOp) {
        let Sender { token, .. } = sender;
        let answer = match op {
            _ if let Some(problem) = problem(&op) => Answer::Invalid(problem.into()),
            _ if self.tokens.is_revoked(token) && !self.only_confirms(token, &op) => Answer::Denied(Denial::Revoked),
            _ if let Some(refusal) = self.refusal_by_expiry(token) => refusal,
            AdminOp::Status => return self.show_in_turn(sender, View::Status),
            AdminOp::StatusAndFacts => return self.show_in_turn(sender, View::StatusAndFacts),
            AdminOp::Paused => self.paused_shards(),
            AdminOp::Shipped => Answer::Shipped(self.shipped().into()),
            AdminOp::Scribing => Answer::Scribing(self.scribing().into()),
            AdminOp::Backlogs => Answer::Backlogs(self.backlogs().into()),
            AdminOp::NodeRecords => return self.show_in_turn(sender, View::NodeRecords),
            AdminOp::ReceiverRoster(split) => Answer::ReceiverRoster(self.receiver_roster(*split).map(Box::new)),
            // Trust is given when the folders may be old, and may then lack any revocation.
            _ if op.is_trust() && self.enrolment.has_credentials() && token != TokenId::NONE => {
                Answer::Conflict(NEEDS_SECRET.into())
            }
            AdminOp::Salvage(step) => self.take_salvage_step(token, *step),
            AdminOp::MayTrust => Answer::Trusted(0),
            AdminOp::TrustWithout(trust) => {
                Answer::Trusted(self.replicas.trust(&trust, &mut self.lost_disks, &mut self.cx))
            }
            AdminOp::TrustWithoutArchive(_) if self.cx.lease.is_denied() => Answer::Conflict(NO_LEASE.into()),
            AdminOp::TrustWithoutArchive(prefix) => {
                return self.overrulings.take(sender.caller, prefix, &mut self.cx);
            }
            op => return self.admit_as_member(sender, op),
        };
        self.cx.env.output.answer_in_any_state(sender.caller, answer);
    }

    /// Admits what only a node that has joined its cluster can take.
    fn admit_as_member(&mut self, sender: Sender, op: AdminOp) {
        let own = &self.cx.env.config.addr;
        let answer = match op {
            // A node greets whatever it dials with the nodes' secret.
            AdminOp::Reach(node) | AdminOp::StatusOf(node) if !self.cx.hints.node_records().contains_key(&node) => {
                RETRY
            }
            AdminOp::ProbeAssign(node, _) => Answer::OtherVersion(self.record_version(&node).unwrap_or(0)),
            // A node that is not enrolled lets a release in only so that a retry can learn of its success.
            AdminOp::AssignIf(_, Intent::Released, _) if !self.is_enrolled() && !self.cx.hints.is_released => RETRY,
            AdminOp::AssignIf(node, Intent::Released, _)
                if node == *own && self.replicas.is_empty() && !self.replicas.posts.is_empty() =>
            {
                self.replicas.posts.resign(&self.cx.hints, &mut self.cx.env);
                RETRY
            }
            AdminOp::AssignIf(node, Intent::Released, named) if node == *own => {
                return self.offer.release(sender.caller, named, self.replicas.len(), network!(mut self.cx));
            }
            AdminOp::TokensAfter(_) | AdminOp::TokenAt(..) | AdminOp::PutTokenAt(..)
                if !self.may_handle_tokens(sender.token) =>
            {
                RETRY
            }
            // All nodes have one certificate, so the network can pass one off as another.
            AdminOp::TokenAt(node, _) | AdminOp::PutTokenAt(node, ..) if node != *own => RETRY,
            AdminOp::TokensAfter(after) => return self.show_in_turn(sender, View::TokensAfter(after)),
            AdminOp::TokenAt(_, id) => Answer::Tokens(self.tokens.with_id(id).take(1).cloned().collect()),
            // The leader that logs a new token judges it, and may make room.
            AdminOp::PutTokenAt(_, token, _)
                if token.revoked
                    && let Some(refusal) = self.tokens.refusal(&token, &self.cx.env) =>
            {
                refusal
            }
            AdminOp::PutTokenAt(_, token, seen)
                if let Caller::Client(client, callers_token, request) = sender.caller =>
            {
                let put = TokenPut { token, client, callers_token, request, has_news: !self.is_still_as(seen) };
                return confirmation::begin(put, &mut self.tokens, network!(self.cx));
            }
            AdminOp::PutTokenAt(..) => Answer::Invalid("a token cannot be relayed".into()),
            AdminOp::Backup(request) => {
                Answer::Backup(self.backups.request(request, &self.cx.clock, network!(self.cx)))
            }
            AdminOp::Rebuild(survivor) => match self.replicas.get_mut(&survivor) {
                Some(it) => Answer::Rebuild(it.rebuild.ask(&mut it.group, self.cx.archive.is_failing(), &self.cx.env)),
                None => match self.replicas.tombstones().any(|it| it == survivor) {
                    true => Answer::Rebuild(RebuildProgress::Gone),
                    false => {
                        Answer::Conflict("the node runs on another folder than the one that has the survivor".into())
                    }
                },
            },
            AdminOp::Audit | AdminOp::AuditInFull => {
                let is_full = op == AdminOp::AuditInFull;
                return self.auditor.request(sender.caller, is_full, sender.token, network!(self.cx));
            }
            op => return self.open_request(sender, Op::Admin(op)),
        };
        self.cx.env.output.answer(sender.caller, answer);
    }

    fn show_in_turn(&mut self, sender: Sender, view: View) {
        self.cx.read_in_turn(sender.token, LongRead::View(sender.caller, view));
    }

    fn record_version(&self, node: &Addr) -> Option<u64> {
        self.cx.hints.node_records().get(node).map(|record| record.version)
    }

    /// Whether the nodes are those that a caller has seen.
    fn is_still_as(&self, seen: NodesDigest) -> bool {
        seen == NodesDigest::of(self.cx.hints.nodes())
    }

    /// Whether a token is revoking itself, and this node has heard of that from another first. The request then changes nothing,
    /// and its answer says only that all is still as the token saw it while it was valid.
    fn only_confirms(&self, token: TokenId, op: &AdminOp) -> bool {
        op.own_revocation(token).is_some_and(|(put, seen)| {
            self.tokens.get(put).is_some_and(|known| known.revoked) && self.is_still_as(seen)
        })
    }

    pub(super) fn dispatch_admin(&mut self, op: AdminOp, request: PendingRequest) {
        let relayed =
            |it: PendingRequest| RpcTag::Relay { caller: it.caller, is_gathered: false, _claim: it.claim, _wait: None };
        match op {
            AdminOp::StatusOf(node) => {
                self.call_for_operator(node, Op::Admin(AdminOp::StatusAndFacts), relayed(request))
            }
            // Nodes of every release answer this question at once, and it changes nothing.
            AdminOp::Reach(node) => {
                let tag = RpcTag::Reach { caller: request.caller, _claim: request.claim };
                self.call_for_operator(node, Op::Peer(PeerOp::Capacity), tag);
            }
            // All nodes ask the same one, so that they share its rounds.
            AdminOp::Census => {
                self.waiting.relayed += 1;
                census::ask(Prefix::ROOT, relayed(request), network!(self.cx));
            }
            // A sealed shard refuses an operator's split or merge. Every other request waits for the new owner.
            AdminOp::Split(_) | AdminOp::Merge(_) | AdminOp::Pause(_) | AdminOp::Resume(_) | AdminOp::Admit(_) => {
                let refuses = matches!(op, AdminOp::Split(_) | AdminOp::Merge(_));
                let can_answer = |shard: &Shard, key| shard.serves(key) || refuses && shard.marker().is_some();
                match local_owner(&request, can_answer, &self.replicas, &self.cx) {
                    Ok(group) => self.hand_to_leader(group.id, request),
                    Err(diversion) => self.divert(request, diversion),
                }
            }
            _ => self.dispatch_order(request),
        }
    }

    fn call_for_operator(&mut self, node: Addr, op: Op, tag: RpcTag) {
        self.waiting.relayed += 1;
        let cx = &mut self.cx;
        cx.calls.start_direct(cx.env.now, cx.hints.routes(), op, Target::Node(node), cx.env.now + RPC_TIMEOUT, tag);
    }
}

/// Why the operation could never succeed.
fn problem(op: &AdminOp) -> Option<&'static str> {
    match op {
        AdminOp::Retired => Some("this program is too old for that request, which changed nothing; upgrade it"),
        AdminOp::SetReplicasIf(_, count, _) if !(1..=wire::ClusterConfig::MAX_REPLICAS).contains(count) => {
            Some("a shard can have from 1 to 9 replicas")
        }
        AdminOp::EditPolicyIf(edit, ..) | AdminOp::SetReplicasIf(edit, ..) | AdminOp::ProbeEdit(edit, _) => {
            edit.applied_to(Policy::default()).problem()
        }
        _ => None,
    }
}
