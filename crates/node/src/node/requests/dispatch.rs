//! Takes each request to the leader that can answer it, here or elsewhere.
//!
//! **Invariant:** nothing decided here is final. Dispatch goes by hints, and can only pass a request on, redirect
//! it, or say "try again". The owner checks for itself when it applies the entry. The one exception is a fact
//! that stays true once it is: the outcome that the archive holds for an id.

use std::{sync::Arc, time::Duration};

use ledger::{Absence, AccountId, GroupId, Handoff, Key, Prefix, Query, Shard, Transfer, TransferId};
use routing::{Target, Work};
use wire::{Addr, AdminOp, Answer, Claim, DataOp, Op, PeerOp, Relay, TokenId, Unavailable};

use crate::{
    Node,
    context::{HOLD_TIMEOUT, PendingRequest, RPC_TIMEOUT, RpcTag, network},
    env::output::Caller,
    flow::{shares::Shares, waits::Wait},
    membership::{census, upgrade::upgrade},
    replica::Replica,
};

/// A gateway answers the requests that it has relayed this often. They return from many leaders, one by one.
const RELAY_ANSWER_INTERVAL: Duration = Duration::from_millis(8);

#[derive(Default)]
pub(crate) struct Waiting {
    /// Requests that have nowhere to go just now.
    requests: Vec<(PendingRequest, Option<Wait>)>,
    /// Requests that have been passed on to another node.
    relayed: usize,
    /// A gateway's answers, which wait for `next_answers` so that each client gets several in a frame.
    answers: Vec<(Caller, Answer)>,
    next_answers: Duration,
    /// Roughly how many requests the whole node holds unanswered. The node's own calls do not count.
    open: usize,
    shares: Shares,
    /// The shares of the look-ups that other nodes ask for.
    look_ups: Shares,
}

impl Waiting {
    pub fn open(&self) -> usize {
        self.open
    }

    /// Finds room for a request among `limit` open ones. What shards ask of each other belongs to no token's share.
    ///
    /// A refund holds a place while its payment is looked up. So a node's look-up has room beyond the limit, or refunds
    /// that had filled it would wait for each other.
    pub fn take_place(
        &mut self,
        caller: &Caller,
        token: TokenId,
        op: &Op,
        limit: usize,
    ) -> Result<Option<Claim>, Unavailable> {
        match op {
            Op::Data(DataOp::Search(Query::Outcome { .. })) if !matches!(caller, Caller::Client(..)) => {
                self.look_ups.claim(token, self.open, 2 * limit).map(Some).ok_or(Unavailable::Overloaded)
            }
            Op::Peer(_) if self.open < limit => Ok(None),
            Op::Peer(_) => Err(Unavailable::Overloaded),
            _ => self.shares.claim(token, self.open, limit).map(Some).ok_or(Unavailable::Overloaded),
        }
    }
}

impl Node {
    pub(crate) fn dispatch_new(&mut self, caller: Caller, token: TokenId, claim: Option<Claim>, op: Op, relay: Relay) {
        self.waiting.open += 1;
        let deadline = self.cx.env.now + HOLD_TIMEOUT;
        self.dispatch(PendingRequest {
            caller,
            token,
            claim,
            op,
            relay,
            deadline,
            checked: None,
            absence: Absence::default(),
            findings: None,
        });
    }

    pub(crate) fn dispatch(&mut self, request: PendingRequest) {
        match request.op {
            Op::Peer(PeerOp::Expect(ref handoff) | PeerOp::Import { ref handoff, .. }) => {
                self.dispatch_to_receiver(**handoff, request)
            }
            Op::Admin(AdminOp::StatusOf(node)) => self.fetch_status(node, request.caller, request.claim),
            Op::Admin(AdminOp::Census) => self.ask_for_census(request.caller, request.claim),
            Op::Peer(PeerOp::Census(prefix)) => {
                self.census.request(prefix, request.caller, request.claim, network!(self.cx))
            }
            Op::Admin(AdminOp::Reach(node)) => self.reach(node, request.caller, request.claim),
            _ => self.dispatch_to_owner(request.op.key().expect("a request with no key was dispatched"), request),
        }
    }

    fn dispatch_to_owner(&mut self, key: Key, mut request: PendingRequest) {
        self.refunds.share_progress(&mut request);
        let Some(route) = self.cx.hints.routes().get(key) else { return self.await_owner(None, request) };
        let group = route.marker.group;
        let local = self.replicas.of(group);
        // A sealed shard refuses an operator's split or merge. Every other request waits for the new owner.
        let is_for_operator = matches!(request.op, Op::Admin(AdminOp::Split(_) | AdminOp::Merge(_)));
        let can_answer = |shard: &Shard| shard.serves(key) || is_for_operator && shard.marker().is_some();
        if let Some(replica) = local.filter(|replica| replica.leader.is_some() && can_answer(&replica.group.shard)) {
            if let Some(reason) = replica.leader.as_ref().and_then(|leader| leader.objection(&replica.group)) {
                return self.cx.env.output.answer(request.caller, Answer::Retry(reason));
            }
            if let Op::Admin(AdminOp::Upgrade(format)) = request.op {
                return upgrade(request.caller, format, &mut self.orders, &self.replicas, network!(mut self.cx));
            }
            // An order that names a version cannot undo a later one, however late it arrives.
            let versions = match &request.op {
                Op::Admin(AdminOp::AssignIf(node, _, named)) => {
                    named.zip(self.cx.hints.node_records().get(node).map(|it| it.version))
                }
                Op::Admin(AdminOp::EditPolicyIf(.., named)) => named.zip(Some(self.cx.hints.policy_version())),
                _ => None,
            };
            if let Some((_, present)) = versions.filter(|(named, present)| named != present) {
                return self.cx.env.output.answer(request.caller, Answer::OtherVersion(present));
            }
            if let Op::Admin(AdminOp::AssignIf(node, intent, _)) = &request.op {
                return self.orders.assign(request.caller, node, *intent, &self.replicas, network!(mut self.cx));
            }
            if let Op::Peer(PeerOp::Release { record, is_withdrawn }) = request.op {
                return self.orders.judge_offer(
                    request.caller,
                    *record,
                    is_withdrawn,
                    &self.replicas,
                    network!(mut self.cx),
                );
            }
            if let Op::Admin(AdminOp::EditPolicyIf(edit, known, _)) = request.op {
                return self.orders.edit_policy(request.caller, *edit, known, &self.replicas, network!(mut self.cx));
            }
            if !self.cx.lease.is_held() && !is_for_operator && !matches!(request.op, Op::Peer(_)) {
                return self.await_owner(Some(group), request);
            }
            // A retry that the archive answers needs neither its payee nor the log, so a flood of them costs little.
            if let Some((Transfer { from: payer, id, .. }, _)) = request.op.payment()
                && id.date() < self.cx.clock.time(self.cx.env.now).minus(self.cx.env.config.limits.retry_window)
                && replica.group.shard.needs_look_up(payer, id, request.absence)
            {
                return self.cx.search(Query::Outcome { payer, id }, request, &replica.group.shard);
            }
            return match next_check(&request, &replica.group.shard) {
                Some(Check::Account(account)) => self.payees.unchecked.push((account, request)),
                Some(Check::Original(refund, payment)) => {
                    self.refunds.look_up_original(refund, payment, request, &mut self.cx.waits, network!(self.cx))
                }
                None => self.hand_to_leader(group, request),
            };
        }

        let is_electing = local.is_some_and(|replica| {
            let consensus = &replica.group.consensus;
            consensus.is_vouched() && consensus.role() == wire::Role::Candidate
        });
        if is_electing || route.leader().is_none_or(|leader| leader.addr == self.cx.env.config.addr) {
            self.await_owner(Some(group), request);
        } else if request.relay != Relay::No {
            match self.cx.wait_for(Some(group)) {
                Some(wait) => self.relay(request, Target::Owner, Some(wait)),
                None => self.cx.env.output.answer(request.caller, Answer::Retry(Unavailable::Crowded)),
            }
        } else {
            self.cx.env.output.answer(request.caller, Answer::Redirect(Arc::clone(route)));
        }
    }

    /// Holds a request for a moment, in case its shard finds a leader, unless too many wait for that already.
    fn await_owner(&mut self, shard: Option<GroupId>, request: PendingRequest) {
        match self.cx.wait_for(shard) {
            Some(wait) => self.waiting.requests.push((request, Some(wait))),
            None => self.cx.env.output.answer(request.caller, Answer::Retry(Unavailable::NoOwner)),
        }
    }

    /// Dispatches a step of a handoff by its group. A new group has no marker yet, so no route leads to it.
    fn dispatch_to_receiver(&mut self, handoff: Handoff, request: PendingRequest) {
        if let Some(route) = self.cx.hints.ending(handoff) {
            return self.cx.env.output.answer(request.caller, Answer::Routes(vec![route.clone()]));
        }
        let Some(replica) = self.replicas.of(handoff.receiving_group()) else {
            return self.waiting.requests.push((request, None));
        };
        let consensus = &replica.group.consensus;
        // Do not forward to a silent leader. The call would outlast the election, and the range may be sealed all that
        // time.
        let leader = consensus.leader().filter(|&leader| consensus.silence(leader, &self.cx.env) < HOLD_TIMEOUT);
        let leader = leader.and_then(|leader| consensus.addr_of(leader));
        match leader.filter(|&addr| request.relay != Relay::No && *addr != self.cx.env.config.addr) {
            _ if replica.leader.is_some() => self.hand_to_leader(handoff.receiving_group(), request),
            Some(addr) => self.relay(request, Target::Node(addr.clone()), None),
            None => self.waiting.requests.push((request, None)),
        }
    }

    fn hand_to_leader(&mut self, group: GroupId, request: PendingRequest) {
        let Some(Replica { leader: Some(leader), group, .. }) = self.replicas.leader_mut(group) else {
            unreachable!("a request was handed to a group that this node does not lead")
        };
        leader.take(request, group, &mut self.cx);
    }

    fn relay(&mut self, request: PendingRequest, target: Target, wait: Option<Wait>) {
        self.waiting.relayed += 1;
        let cx = &mut self.cx;
        let is_gathered = request.relay == Relay::Gateway && request.op.is_routine();
        let op = match request.op {
            Op::Peer(op) => Op::Peer(op.with_checksum()),
            op => op,
        };
        let is_probe = request.caller.is_tagged() && matches!(op, Op::Data(DataOp::Open { .. } | DataOp::Issue { .. }));
        let (work, deadline) = (Work { op, token: request.token }, cx.env.now + RPC_TIMEOUT);
        let tag = RpcTag::Relay { caller: request.caller, is_gathered, _claim: request.claim, _wait: wait };
        if is_probe {
            return cx.calls.start_direct_tagged(cx.env.now, cx.hints.routes(), work, target, deadline, tag);
        }
        let id = cx.calls.start_direct(cx.env.now, cx.hints.routes(), work, target, deadline, tag);
        if is_gathered {
            cx.overlay.carry(id);
        }
    }

    /// Nodes of every release answer this question at once, and it changes nothing.
    fn reach(&mut self, node: Addr, caller: Caller, claim: Option<Claim>) {
        self.waiting.relayed += 1;
        let (cx, op, tag) = (&mut self.cx, Op::Peer(PeerOp::Capacity), RpcTag::Reach { caller, _claim: claim });
        cx.calls.start_direct(cx.env.now, cx.hints.routes(), op, Target::Node(node), cx.env.now + RPC_TIMEOUT, tag);
    }

    fn fetch_status(&mut self, node: Addr, caller: Caller, claim: Option<Claim>) {
        self.waiting.relayed += 1;
        let (cx, tag) = (&mut self.cx, RpcTag::Relay { caller, is_gathered: false, _claim: claim, _wait: None });
        let (target, deadline) = (Target::Node(node), cx.env.now + RPC_TIMEOUT);
        cx.calls.start_direct_tagged(
            cx.env.now,
            cx.hints.routes(),
            Op::Admin(AdminOp::Status).into(),
            target,
            deadline,
            tag,
        );
    }

    /// All nodes ask the same one, so that they share its rounds.
    fn ask_for_census(&mut self, caller: Caller, claim: Option<Claim>) {
        self.waiting.relayed += 1;
        census::ask(
            Prefix::ROOT,
            RpcTag::Relay { caller, is_gathered: false, _claim: claim, _wait: None },
            network!(self.cx),
        );
    }

    pub(crate) fn end_relay(&mut self, caller: Caller, is_gathered: bool, answer: Answer) {
        self.waiting.relayed -= 1;
        match is_gathered {
            true => self.waiting.answers.push((caller, answer)),
            false => self.cx.env.output.answer(caller, answer),
        }
    }

    pub(crate) fn answer_relayed(&mut self) {
        let (Waiting { answers, next_answers, .. }, env) = (&mut self.waiting, &mut self.cx.env);
        if !answers.is_empty() && env.is_due(*next_answers) {
            *next_answers = env.now + RELAY_ANSWER_INTERVAL;
            answers.drain(..).for_each(|(caller, answer)| env.output.answer(caller, answer));
        }
    }

    pub(crate) fn retry_waiting(&mut self) {
        let requests = Vec::from_iter(self.waiting.requests.drain(..).map(|(request, _)| request));
        requests.into_iter().for_each(|request| self.dispatch(request));
    }

    /// Dispatches the requests that replicas have handed back. It runs at the end of each turn, so it also recounts the
    /// open requests.
    pub(crate) fn dispatch_returned(&mut self) {
        self.cx.returned.append(&mut self.cx.archive.resumed);
        for request in std::mem::take(&mut self.cx.returned) {
            self.dispatch(request);
            self.cx.env.wake_by(self.cx.env.now);
        }
        let leaders = self.replicas.values().filter_map(|replica| replica.leader.as_ref());
        let with_leaders: usize = leaders.map(|leader| leader.open_requests()).sum();
        let with_payees = self.payees.open_requests() + self.refunds.open_requests();
        self.waiting.open =
            with_leaders + self.cx.readers.len() + with_payees + self.waiting.requests.len() + self.waiting.relayed;
    }

    /// A replica that has just won its election serves after one more round trip, so its requests are held twice as long.
    pub(crate) fn expire_waiting(&mut self) {
        let (now, routes) = (self.cx.env.now, self.cx.hints.routes());
        let has_just_won = |key| {
            let local = routes.get(key).and_then(|route| self.replicas.of(route.marker.group));
            local.is_some_and(|replica| replica.group.consensus.leads() && replica.leader.is_none())
        };
        let has_expired = |(request, _): &mut (PendingRequest, _)| {
            request.deadline + HOLD_TIMEOUT <= now
                || request.deadline <= now && !request.op.key().is_some_and(has_just_won)
        };
        for (request, _) in self.waiting.requests.extract_if(.., has_expired) {
            self.cx.env.output.answer(request.caller, Answer::Retry(Unavailable::NoOwner));
        }
    }
}

/// What another shard may have to be asked before a request is proposed.
enum Check {
    /// A payee, or a currency's reserve.
    Account(AccountId),
    /// The payment that this refund names.
    Original(Transfer, TransferId),
}

/// They are made one at a time: the payee, the payee of each fee, and then a refund's payment.
fn next_check(request: &PendingRequest, shard: &Shard) -> Option<Check> {
    let Some((transfer, terms)) = request.op.payment() else {
        let Op::Data(DataOp::Open { currency, .. } | DataOp::OpenAs { currency, .. }) = request.op else {
            return None;
        };
        return request.checked.is_none().then(|| Check::Account(AccountId::reserve(currency)));
    };
    if request.checked.is_none() && !shard.serves(transfer.to.key()) {
        return Some(Check::Account(transfer.to));
    }
    let findings = request.findings();
    let fee = terms.fees.get(findings.fee_payees.len()).map(|fee| Check::Account(fee.to));
    let original = terms.refund_of.filter(|_| findings.original.is_none());
    let check = fee.or(original.map(|payment| Check::Original(transfer, payment)))?;
    // A repeat needs no more checks, and after one that went unanswered only a repeat can be applied.
    (!request.is_unanswered() && shard.is_new(transfer.from, transfer.id, request.absence)).then_some(check)
}
