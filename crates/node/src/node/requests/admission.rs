//! A request's first stop. It is refused here, answered from what the node itself knows, or passed to `dispatch`.
//!
//! **Invariant:** a node holds a bounded number of requests, and one that it refuses has changed nothing.

use std::time::Duration;

use wire::{AdminOp, Answer, DataOp, Denial, Intent, NodesDigest, Op, PeerOp, Policy, Request, TokenId, Unavailable};

use crate::{
    Node,
    context::{LongRead, View, network},
    env::output::Caller,
    payments::payees::currencies_held_here,
};

const NEEDS_VERSION: &str =
    "an order must name a version, and this program is too old to; upgrade it. This request changed nothing";

/// A node counts as overloaded for this long after it has had to refuse a request.
const OVERLOAD_DURATION: Duration = Duration::from_secs(2);

const NO_LEASE: &str = "the node has no lease and cannot read the fence, so a restore may have replaced this cluster; see \
                        docs/guides/backup.md";

impl Node {
    pub fn is_overloaded(&self) -> bool {
        self.cx.env.now < self.overloaded_until || self.cx.delay.is_congested()
    }

    /// Whether the driver should read more from its clients. A congested node first answers what it has committed.
    /// Requests that wait in their sockets meanwhile cost it nothing, where a refusal would cost as much as an answer.
    pub fn takes_requests(&self) -> bool {
        let mut led = self.replicas.values().filter(|replica| replica.leader.is_some());
        !self.cx.delay.is_congested() || led.all(|it| it.group.applied.index >= it.group.consensus.applicable())
    }

    /// The most clients' requests that the driver should deliver for this turn. The rest must wait for later turns.
    pub fn request_limit(&self) -> usize {
        self.cx.intake.limit()
    }

    pub(crate) fn admit(&mut self, caller: Caller, request: Request) {
        match self.needs_token_check(request.token, &request.op) {
            true => self.token_checks.push(caller, request, &mut self.cx.env),
            false => self.admit_checked(caller, request),
        }
    }

    fn digest_with_rosters(&self) -> NodesDigest {
        let groups = self.replicas.values().map(|replica| &replica.group);
        NodesDigest::of(self.cx.hints.nodes()).with_rosters(groups.map(|it| (it.shard.marker(), it.consensus.roster())))
    }

    /// Whether a token is revoking itself, and this node has heard of that from another first. The request then changes nothing,
    /// and its answer says only that all is still as the token saw it while it was valid.
    fn only_confirms(&self, token: TokenId, op: &Op) -> bool {
        op.own_revocation(token).is_some_and(|(put, seen)| {
            self.tokens.get(put).is_some_and(|known| known.revoked) && seen == self.digest_with_rosters()
        })
    }

    /// Admits a request about whose token no quorum is left to ask.
    pub(crate) fn admit_checked(&mut self, caller: Caller, Request { relay, token, op, .. }: Request) {
        let op = match op {
            Op::Peer(PeerOp::CheckedImport { handoff, parcel, is_sealed, checksum }) => {
                if ledger::digest(&parcel) != checksum {
                    return self.cx.env.output.answer(caller, Answer::Retry(Unavailable::NoOwner));
                }
                Op::Peer(PeerOp::Import { handoff, parcel, is_sealed })
            }
            Op::Peer(PeerOp::Import { .. }) => {
                return self.cx.env.output.answer(caller, Answer::Invalid("the parcel has no checksum".into()));
            }
            op => op,
        };
        // Handoffs and deliveries are how an overloaded node gets out of it, so they are refused last.
        let limit = self.cx.env.config.limits.open_requests
            * match op {
                Op::Peer(PeerOp::CurrencyOf(_)) => 2,
                Op::Peer(_) => 4,
                _ => 1,
            };
        let invalid = match &op {
            _ if let Some((transfer, terms)) = op.payment() => terms.validate(transfer).err().map(|invalid| invalid.0),
            Op::Data(DataOp::Open { account, .. } | DataOp::OpenAs { account, .. }) if account.is_reserve() => {
                Some("that id is kept for a reserve; choose another")
            }
            Op::Admin(
                AdminOp::SetPolicy(_)
                | AdminOp::EditPolicy(_)
                | AdminOp::EditPolicyIf(.., None)
                | AdminOp::AssignIf(.., None),
            ) => Some(NEEDS_VERSION),
            Op::Admin(AdminOp::Assign(..)) if !caller.is_tagged() => Some(NEEDS_VERSION),
            Op::Admin(AdminOp::Tokens | AdminOp::PutToken(..)) => {
                Some("this program is too old to manage tokens; upgrade it")
            }
            Op::Admin(AdminOp::EditPolicyIf(edit, ..)) => edit.applied_to(Policy::default()).problem(),
            Op::Peer(_) if matches!(caller, Caller::Client(..)) => Some("only a node may ask that"),
            _ => None,
        };
        let answer = match (invalid, &op) {
            (Some(problem), _) => Answer::Invalid(problem.into()),
            // The node that let it in, at its HTTP port, may be one that a revocation did not reach.
            _ if self.tokens.is_revoked(token) && !self.only_confirms(token, &op) => Answer::Denied(Denial::Revoked),
            (_, Op::Admin(AdminOp::Status)) => {
                return self.cx.read_in_turn(token, LongRead::View(caller, View::Status));
            }
            (_, Op::Data(DataOp::Routes)) => return self.cx.read_in_turn(token, LongRead::View(caller, View::Routes)),
            (_, Op::Admin(AdminOp::ReceiverRoster(split))) => {
                Answer::ReceiverRoster(self.receiver_roster(**split).map(Box::new))
            }
            (_, Op::Data(DataOp::Cluster)) => Answer::Cluster(self.cluster()),
            (_, Op::Admin(AdminOp::NodeRecords)) => {
                return self.cx.read_in_turn(token, LongRead::View(caller, View::NodeRecords));
            }
            // Trust is given when the folders may be old, and may then lack any revocation.
            (
                _,
                Op::Admin(
                    AdminOp::Trust(_)
                    | AdminOp::TrustBrokenLogs(_)
                    | AdminOp::TrustWithout(_)
                    | AdminOp::TrustWithoutArchive(_),
                ),
            ) if self.enrolment.has_credentials() && token != TokenId::NONE => {
                Answer::Conflict(crate::node::trust::NEEDS_SECRET.into())
            }
            (_, Op::Admin(AdminOp::TrustWithoutArchive(_))) if self.cx.lease.is_denied() => {
                Answer::Conflict(NO_LEASE.into())
            }
            (_, &Op::Admin(AdminOp::Trust(prefix)) | &Op::Admin(AdminOp::TrustBrokenLogs(prefix))) => {
                self.refuse_trust_without_names(prefix)
            }
            (_, Op::Admin(AdminOp::TrustWithout(trust))) => Answer::Trusted(self.trust(trust)),
            (_, &Op::Admin(AdminOp::TrustWithoutArchive(prefix))) => {
                Answer::Trusted(self.trust_without_archive(prefix))
            }
            (_, Op::Peer(PeerOp::Capacity)) => Answer::Capacity(Box::new(self.capacity())),
            _ if self.cx.env.cluster_config.is_none() => Answer::Retry(Unavailable::NoOwner),
            // A node greets whatever it dials with the nodes' secret.
            (_, Op::Admin(AdminOp::Reach(node) | AdminOp::StatusOf(node)))
                if !self.cx.hints.node_records().contains_key(node) =>
            {
                Answer::Retry(Unavailable::NoOwner)
            }
            (_, &Op::Data(DataOp::WhoLeads { key, known })) => {
                return self.with_inquiries(|it, evidence, env| it.take(caller, key, known, evidence, env));
            }
            (_, Op::Admin(AdminOp::Assign(node, _))) => {
                Answer::OtherVersion(self.cx.hints.node_records().get(node).map_or(0, |record| record.version))
            }
            // A node that is not enrolled lets a release in only so that a retry can learn of its success.
            (_, Op::Admin(AdminOp::AssignIf(_, Intent::Released, _)))
                if !self.is_enrolled() && !self.cx.hints.is_released =>
            {
                Answer::Retry(Unavailable::NoOwner)
            }
            (_, Op::Admin(AdminOp::AssignIf(node, Intent::Released, Some(named))))
                if *node == self.cx.env.config.addr =>
            {
                return self.offer.release(caller, *named, self.replicas.len(), network!(mut self.cx));
            }
            (_, Op::Peer(PeerOp::Keep(order))) => {
                return self.orders.keep_order(caller, (**order).clone(), &self.replicas, network!(mut self.cx));
            }
            (_, Op::Admin(AdminOp::TokensAfter(_) | AdminOp::TokenAt(..) | AdminOp::PutTokenAt(..)))
                if !self.is_enrolled() =>
            {
                Answer::Retry(Unavailable::NoOwner)
            }
            // All nodes have one certificate, so the network can pass one off as another.
            (_, Op::Admin(AdminOp::TokenAt(node, _) | AdminOp::PutTokenAt(node, ..)))
                if *node != self.cx.env.config.addr =>
            {
                Answer::Retry(Unavailable::NoOwner)
            }
            (_, &Op::Admin(AdminOp::TokensAfter(after))) => {
                return self.cx.read_in_turn(token, LongRead::View(caller, View::TokensAfter(after)));
            }
            (_, &Op::Admin(AdminOp::TokenAt(_, id))) => {
                Answer::Tokens(self.tokens.with_id(id).take(1).cloned().collect())
            }
            (_, Op::Admin(AdminOp::PutTokenAt(_, token, nodes))) => {
                let is_news = *nodes != NodesDigest::of(self.cx.hints.nodes()) && *nodes != self.digest_with_rosters();
                return self.tokens.put(caller, token.clone(), is_news, &self.cx.hints, &mut self.cx.env);
            }
            (_, &Op::Admin(AdminOp::Backup(request))) => {
                Answer::Backup(self.backups.request(request, &self.cx.clock, network!(self.cx)))
            }
            (_, Op::Admin(AdminOp::Audit)) => return self.auditor.request(caller, token, network!(self.cx)),
            (_, &Op::Peer(PeerOp::CurrencyOf(account)))
                if let Some(currency) = currencies_held_here(&[account], &self.replicas)[0] =>
            {
                Answer::Holds(currency)
            }
            (_, Op::Peer(PeerOp::CurrenciesOf(accounts))) => {
                self.payees.answer_payee_check(&caller, accounts, &self.replicas, &self.cx.hints)
            }
            _ => match self.waiting.take_place(&caller, token, &op, limit) {
                Ok(claim) => return self.dispatch_new(caller, token, claim, op, relay),
                Err(reason) => {
                    self.overloaded_until = self.cx.env.now + OVERLOAD_DURATION;
                    Answer::Retry(reason)
                }
            },
        };
        self.cx.env.output.answer(caller, answer);
    }
}
