//! Takes each request to the leader that can answer it, here or elsewhere.
//!
//! **Invariant:** nothing decided here is final. Dispatch goes by hints, and can only pass a request on, redirect
//! it, or say "try again". The owner checks for itself when it applies the entry. (The exceptions are facts that
//! stay true once they are: that a request is malformed, that an account exists, that a credit has arrived,
//! that an id is forgotten.)

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use ledger::{AccountId, GroupId, Handoff, Key, Payee, Prefix, Question, Shard, Transfer};
use routing::Target;
use wire::{Addr, Answer, Op, PeerOp, ReplicaId, Request, Response, Unavailable};

use crate::{
    Effect, Node,
    context::{CALL_DEADLINE, Purpose},
    outbox::Caller,
    replica::Replica,
};

/// How long a request may wait for an owner or a credit. A seal or a handover is over well within it.
const PATIENCE: Duration = Duration::from_millis(100);

/// A node counts as overloaded for this long after it has had to refuse a request.
const OVERLOAD_LASTS: Duration = Duration::from_secs(2);

/// A request, and what has been found out for it.
pub(crate) struct Ask {
    pub caller: Caller,
    pub op: Op,
    pub relay: bool,
    pub patience_ends: Duration,
    /// The result of asking after its payee or currency. `Unchecked`: nobody answered.
    pub checked: Option<Payee>,
}

impl Ask {
    pub fn arrival(&self) -> Duration {
        self.patience_ends - PATIENCE
    }
}

#[derive(Default)]
pub(crate) struct Waiting {
    /// Requests that have nowhere to go just now.
    asks: Vec<Ask>,
    /// Requests that have been passed on to another node.
    relayed: usize,
    /// About how many requests the whole node holds. Its own errands do not count.
    open: usize,
    overloaded_until: Duration,
}

impl Waiting {
    pub fn has_open_requests(&self) -> bool {
        self.open > 0
    }
}

impl Node {
    pub fn is_overloaded(&self) -> bool {
        self.cx.now < self.waiting.overloaded_until
    }

    pub(crate) fn admit(&mut self, caller: Caller, Request { relay, op, .. }: Request) {
        // Handoffs and deliveries are how an overloaded node gets out of it, so they are refused last.
        let limit = self.cx.config.limits.open_requests
            * match op {
                Op::Peer(PeerOp::CurrencyOf(_)) => 2,
                Op::Peer(_) => 4,
                _ => 1,
            };
        let invalid = match &op {
            Op::Pay(transfer) => transfer.validate().err().map(|invalid| invalid.0),
            Op::Open { account, .. } if account.is_reserve() => Some("that id is kept for a reserve; choose another"),
            Op::SetPolicy(policy) => policy.problem(),
            Op::Peer(_) if matches!(caller, Caller::Client(..)) => Some("only a node may ask that"),
            _ => None,
        };
        let answer = match (invalid, &op) {
            (Some(problem), _) => Answer::Invalid(problem.into()),
            (_, Op::Status) => Answer::Status(Box::new(self.status())),
            (_, Op::Routes) => Answer::Routes(self.cx.hints.routes().spans().map(|(_, route)| route.clone()).collect()),
            (_, Op::Cards) => Answer::Cards(self.cx.current_cards().cloned().collect()),
            (_, &Op::Trust(prefix)) => Answer::Trusted(self.trust(prefix)),
            (_, Op::Peer(PeerOp::Room)) => Answer::Room(Box::new(self.room())),
            _ if self.cx.charter.is_none() => Answer::Retry(Unavailable::NoOwner),
            (_, Op::SetPolicy(policy)) => {
                self.cx.set_policy(*policy);
                return self.answer_once_synced(caller, Answer::Done);
            }
            (_, Op::Assign(node, intent)) => {
                let answer = self.cx.assign(node, *intent);
                return self.answer_once_synced(caller, answer);
            }
            (_, Op::Tokens) => Answer::Tokens(self.cx.tokens.all().cloned().collect()),
            (_, Op::PutToken(token)) => return self.cx.put_token(caller, token.clone()),
            (_, Op::Audit) => return self.auditor.request(caller, &mut self.cx),
            (_, &Op::Peer(PeerOp::CurrencyOf(account)))
                if let Some(currency) = self.tell_currencies(&caller, &[account])[0] =>
            {
                Answer::Holds(currency)
            }
            (_, Op::Peer(PeerOp::CurrenciesOf(accounts))) => {
                Answer::Currencies(self.tell_currencies(&caller, accounts))
            }
            _ if self.waiting.open >= limit => {
                self.waiting.overloaded_until = self.cx.now + OVERLOAD_LASTS;
                Answer::Retry(Unavailable::Overloaded)
            }
            _ => {
                self.waiting.open += 1;
                return self.dispatch(Ask { caller, op, relay, patience_ends: self.cx.now + PATIENCE, checked: None });
            }
        };
        self.cx.outbox.answer(caller, answer);
    }

    /// An operator who has heard "done" may cut the power.
    fn answer_once_synced(&mut self, caller: Caller, answer: Answer) {
        match caller {
            Caller::Client(client, id) => self.cx.log.after_sync(Effect::Respond(client, Response { id, answer })),
            Caller::Node(..) => self.cx.outbox.answer(caller, answer),
        }
    }

    pub(crate) fn dispatch(&mut self, ask: Ask) {
        match ask.op {
            Op::Peer(PeerOp::Expect(ref handoff) | PeerOp::Import { ref handoff, .. }) => {
                self.dispatch_to_receiver(**handoff, ask)
            }
            _ => self.dispatch_to_owner(ask.op.key().expect("every other request was answered on arrival"), ask),
        }
    }

    fn dispatch_to_owner(&mut self, key: Key, ask: Ask) {
        let Some(route) = self.cx.hints.routes().get(key) else { return self.waiting.asks.push(ask) };
        let group = route.marker.group;
        let local = replica_of(&self.replicas, group);
        // An operator gets a refusal from a sealed shard. Everybody else waits for the new owner.
        let is_for_operator = matches!(ask.op, Op::Split(_) | Op::Merge(_));
        let can_answer = |shard: &Shard| shard.serves(key) || is_for_operator && shard.marker().is_some();
        if let Some(replica) = local.filter(|replica| replica.leader.is_some() && can_answer(&replica.group.shard)) {
            // Such a retry needs neither its payee nor the log, so a flood of them costs payments little.
            if let Op::Pay(Transfer { from: payer, id, .. }) = ask.op
                && id.date() < self.cx.neighbours.time(self.cx.now).minus(self.cx.config.limits.retry_window)
                && replica.group.shard.has_forgotten(payer, id)
            {
                return self.cx.search(Question::Outcome { payer, id }, ask, &replica.group.shard);
            }
            return match must_check(&ask, &replica.group.shard) {
                Some(account) => self.payees.unchecked.push((account, ask)),
                None => self.hand_to_leader(group, ask),
            };
        }

        let is_electing = local.is_some_and(|replica| {
            let consensus = &replica.group.consensus;
            consensus.is_vouched() && consensus.role() == wire::Role::Candidate
        });
        if is_electing || route.leader().is_none_or(|leader| leader.addr == self.cx.config.addr) {
            self.waiting.asks.push(ask);
        } else if ask.relay {
            self.relay(ask, Target::Owner);
        } else {
            self.cx.outbox.answer(ask.caller, Answer::Redirect(Arc::clone(route)));
        }
    }

    /// A new group has no marker to be found by, so the giver writes to its members.
    fn dispatch_to_receiver(&mut self, handoff: Handoff, ask: Ask) {
        if let Some(route) = self.cx.hints.ending(handoff) {
            return self.cx.outbox.answer(ask.caller, Answer::Routes(vec![route.clone()]));
        }
        let Some(replica) = replica_of(&self.replicas, handoff.receiving_group()) else {
            return self.waiting.asks.push(ask);
        };
        let consensus = &replica.group.consensus;
        // A relay to a dead leader would outlast the election, and the range may be sealed all that time.
        let leader = consensus.leader().filter(|&leader| consensus.silence(leader, &self.cx) < PATIENCE);
        let leader = leader.and_then(|leader| consensus.addr_of(leader));
        match leader.filter(|&addr| ask.relay && *addr != self.cx.config.addr) {
            _ if replica.leader.is_some() => self.hand_to_leader(handoff.receiving_group(), ask),
            Some(addr) => self.relay(ask, Target::Node(addr.clone())),
            None => self.waiting.asks.push(ask),
        }
    }

    fn hand_to_leader(&mut self, group: GroupId, ask: Ask) {
        let replica = self.replicas.values_mut().find(|replica| replica.group.id == group && replica.leader.is_some());
        let Some(Replica { leader: Some(leader), group, .. }) = replica else {
            unreachable!("the caller found this leader")
        };
        leader.take(ask, group, &mut self.cx);
    }

    fn relay(&mut self, ask: Ask, target: Target) {
        self.waiting.relayed += 1;
        let cx = &mut self.cx;
        cx.calls.start_direct(
            cx.now,
            cx.hints.routes(),
            ask.op,
            target,
            cx.now + CALL_DEADLINE,
            Purpose::Relay(ask.caller),
        );
    }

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
            Purpose::Relay(caller) => {
                self.waiting.relayed -= 1;
                self.cx.outbox.answer(caller, answer);
            }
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

    pub(crate) fn retry_waiting(&mut self) {
        std::mem::take(&mut self.waiting.asks).into_iter().for_each(|ask| self.dispatch(ask));
    }

    /// Runs at the end of each turn, so it also recounts what is open.
    pub(crate) fn dispatch_returned(&mut self) {
        for ask in std::mem::take(&mut self.cx.returned) {
            self.dispatch(ask);
            self.cx.wake_by(self.cx.now);
        }
        let leaders = self.replicas.values().filter_map(|replica| replica.leader.as_ref());
        let with_leaders: usize = leaders.map(|leader| leader.open_requests()).sum();
        let with_payees = self.payees.open_requests();
        self.waiting.open = with_leaders + with_payees + self.waiting.asks.len() + self.waiting.relayed;
    }

    pub(crate) fn expire_waiting(&mut self) {
        for ask in self.waiting.asks.extract_if(.., |ask| ask.patience_ends <= self.cx.now) {
            self.cx.outbox.answer(ask.caller, Answer::Retry(Unavailable::NoOwner));
        }
    }

    /// Where a group has a leader, that replaces its unvouched replicas, and nothing need be taken on trust.
    fn trust(&mut self, prefix: Prefix) -> u32 {
        let is_demoted = |it: &Replica| self.replicas.values().any(|other| it.is_demoted_by(other));
        let is_stranded = |it: &Replica| {
            prefix.contains(it.group.shard.anchor().0) && it.group.consensus.is_stranded(&self.cx) && !is_demoted(it)
        };
        let stranded: Vec<_> = self.replicas.iter().filter(|(_, it)| is_stranded(it)).map(|(id, _)| *id).collect();
        let trusted = self.replicas.iter_mut().filter(|(id, _)| stranded.contains(id));
        trusted.for_each(|(_, replica)| replica.vouch(&mut self.cx));
        stranded.len() as u32
    }
}

/// A node has two replicas of one group only while one replaces the other. The one that knows a leader counts.
fn replica_of(replicas: &BTreeMap<ReplicaId, Replica>, group: GroupId) -> Option<&Replica> {
    let replicas = replicas.values().filter(|replica| replica.group.id == group);
    replicas.max_by_key(|replica| (replica.leader.is_some(), replica.group.consensus.leader().is_some()))
}

/// The account that must be known to exist before the request is proposed, if the shard cannot see to that itself.
fn must_check(ask: &Ask, shard: &Shard) -> Option<AccountId> {
    match ask.op {
        _ if ask.checked.is_some() => None,
        Op::Pay(transfer) if !shard.serves(transfer.to.key()) => Some(transfer.to),
        Op::Open { currency, .. } => Some(AccountId::reserve(currency)),
        _ => None,
    }
}
