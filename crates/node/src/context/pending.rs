//! Work that is waiting: requests that this node has accepted, and calls that it has made to other nodes.

use std::{num::NonZeroU64, sync::Arc, time::Duration};

use ledger::{
    Absence, AccountId, Delivery, Findings, GroupId, Handoff, Original, Payee, Query, Record, Transfer, TransferId,
};
use wire::{Addr, Answer, Claim, Fingerprint, Op, Relay, ReplicaId, Token, TokenId};

use super::timeouts::PENDING_TIMEOUT;
use crate::{ClientId, env::output::Caller, flow::waits::Wait};

/// A request that has been admitted and not yet answered.
pub(crate) struct PendingRequest {
    pub caller: Caller,
    pub token: TokenId,
    /// Its place in that token's share of the open requests.
    pub claim: Option<Claim>,
    pub op: Op,
    /// Whether this node may forward it to another, rather than redirect the caller.
    pub relay: Relay,
    /// Its arrival plus [`PENDING_TIMEOUT`].
    pub deadline: Duration,
    /// The result of looking up its payee or currency, once that is done. `Unchecked` means that nobody answered.
    pub checked: Option<Payee>,
    /// What look-ups in the archive have proved of its id.
    pub absence: Absence,
    /// What has been found out for its terms, if anything has.
    pub findings: Option<Box<Findings>>,
    /// The rebuilt debit that a look-up has found under its id, if it has a cap which must count that.
    pub rebuilt: Option<Box<Record>>,
    /// Whether a look-up has shown that the hold which it captures can never be opened again.
    pub has_found_hold: bool,
    /// Whether its key has been claimed for its cashier.
    pub is_claimed: bool,
    /// What its token may hold in all, if it opens a hold.
    pub hold_limit: Option<ledger::HoldLimit>,
    /// An answer that no entry gives, such as a first outcome from the archive. It waits until the token is known not to be revoked.
    pub unlogged_answer: Option<Box<Answer>>,
    /// The check of its token that must pass before it is redirected or given that, once one has begun.
    pub ticket: Option<Ticket>,
}

/// The number of a check of the tokens.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Ticket(NonZeroU64);

impl Default for Ticket {
    fn default() -> Ticket {
        Ticket(NonZeroU64::MIN)
    }
}

impl Ticket {
    pub fn next(self) -> Ticket {
        Ticket(self.0.saturating_add(1))
    }
}

impl PendingRequest {
    pub fn new(caller: Caller, token: TokenId, claim: Option<Claim>, op: Op, relay: Relay, arrival: Duration) -> Self {
        let (deadline, absence) = (arrival + PENDING_TIMEOUT, Absence::default());
        PendingRequest {
            caller,
            token,
            claim,
            op,
            relay,
            deadline,
            checked: None,
            absence,
            findings: None,
            rebuilt: None,
            has_found_hold: false,
            is_claimed: false,
            hold_limit: None,
            unlogged_answer: None,
            ticket: None,
        }
    }

    pub fn arrival(&self) -> Duration {
        self.deadline - PENDING_TIMEOUT
    }

    /// Whether its token may have been revoked.
    pub fn needs_token_check(&self, env: &crate::env::Env) -> bool {
        self.token != TokenId::NONE && env.requires_tokens
    }

    pub fn findings(&self) -> &Findings {
        self.findings.as_deref().unwrap_or(Findings::NONE)
    }

    /// The transfer if it is a refund, and the id of the payment that it names.
    #[inline]
    pub fn refund(&self) -> Option<(Transfer, TransferId)> {
        self.op.payment().and_then(|(transfer, terms)| Some((transfer, terms.refund_of?)))
    }

    /// If it is a refund, the look-up of its payment's mark.
    pub fn refund_mark(&self) -> Option<Query> {
        self.refund().map(|(refund, id)| Query::RefundMark { refunder: refund.from, payer: refund.to, id })
    }

    /// The look-up of the hold that it captures or replaces, unless that has been found.
    pub fn unchecked_hold(&self) -> Option<Query> {
        let (transfer, terms) = self.op.payment().filter(|_| !self.has_found_hold)?;
        let id = terms.uses_hold().filter(|&id| id != transfer.id)?;
        Some(Query::Outcome { payer: transfer.from, id })
    }

    /// Whether another shard was asked about it, and did not answer.
    pub fn is_unanswered(&self) -> bool {
        self.checked == Some(Payee::Unchecked)
            || self.findings().fee_payees.contains(&Payee::Unchecked)
            || self.findings().original == Some(Original::Unchecked)
    }

    /// Takes the result of looking up an account. The fees' payees are looked up in their order.
    pub fn learn(&mut self, account: AccountId, payee: Payee) {
        match self.op.payment() {
            Some((transfer, _)) if self.checked.is_some() || account != transfer.to => {
                self.findings.get_or_insert_default().fee_payees.push(payee)
            }
            _ => self.checked = Some(payee),
        }
    }
}

/// A read whose answer can be long, or take long to find.
pub(crate) enum LongRead {
    /// The leader of this group has applied an entry that it proposed after the request arrived. Lists and searches wait as
    /// statements do.
    Statement(GroupId, Box<PendingRequest>),
    /// It asks this group for the events of a stretch of the change feed, or for a window.
    Feed(GroupId, Box<PendingRequest>),
    View(Caller, View),
}

/// What a node can show from its own memory. Each grows with the cluster.
pub(crate) enum View {
    Status,
    StatusAndFacts,
    Routes,
    NodeRecords,
    TokensAfter(Option<Fingerprint>),
}

/// A client's request to make or revoke a token at this node.
pub(crate) struct TokenPut {
    pub token: Arc<Token>,
    pub client: ClientId,
    pub callers_token: TokenId,
    pub request: u64,
    /// Whether the node knows of other nodes than the client does.
    pub has_news: bool,
}

impl TokenPut {
    pub fn caller(&self) -> Caller {
        Caller::Client(self.client, self.callers_token, self.request)
    }
}

/// A request, and the account that must be looked up before it can be proposed.
pub(crate) type Check = (AccountId, PendingRequest);

/// The top-up, by its cashier and key, about which the other cashiers are asked. With none, they are asked for the horizon.
pub(crate) type Topic = Option<(AccountId, TransferId)>;

/// Which cashiers are asked.
#[derive(Clone, Copy)]
pub(crate) enum Question {
    /// All under this prefix, as far as their shard's memory shows.
    Range(ledger::Prefix),
    /// This one, whose history may have to be searched.
    Suspect(AccountId),
}

/// Says which part of the node made a call, and so gets its answer.
pub(crate) enum RpcTag {
    /// A request that was forwarded for this caller.
    Relay {
        caller: Caller,
        /// Whether this node is its gateway, and so answers it together with others.
        is_gathered: bool,
        _claim: Option<Claim>,
        _wait: Option<Wait>,
    },
    /// A call that shows this caller whether another node can be reached.
    Reach {
        caller: Caller,
        _claim: Option<Claim>,
    },
    /// The question of a census that has this number.
    Census(u64),
    /// Which of the running audits asks.
    Audit(usize),
    Backup,
    /// The poll about the shipped log with this number, to this node.
    Poll(u64, Box<Addr>),
    /// A call that times the way to another zone, begun at this moment.
    RoundTrip(std::time::Duration),
    /// A call whose answer shows only that its node is reached.
    SignOfLife,
    /// The answer does not matter.
    Nobody,
    /// It has a caller's change of a token confirmed.
    TokenPut(Box<TokenPut>),
    /// It has a shard log the revocation of this token.
    Revocation(Box<Fingerprint>),
    /// This node's offer to be released, for this caller. With none, the offer's withdrawal.
    Release(Option<Caller>),
    /// A question to the voter at this address, with which the node is enrolling.
    Enrolment(Addr),
    /// A question to the voter at this address, whose answer shows which tokens it knows.
    TokenCheck(Addr),
    /// A question to another node, whose rosters may show which of two replicas of one group on this node still votes.
    Twins,
    /// A look-up of this replica's last entry, before it is erased.
    Erasure(ReplicaId),
    /// A confirmed read of one account, from its owner.
    Check(Box<Check>, Wait),
    /// A lookup of several accounts, which any replica may answer.
    Checks(Vec<Check>, Wait),
    /// The same, for the bundles that wait under this number. It has the first account's key.
    Bundles(u64, ledger::Key, Wait),
    /// The first attempt at one of those two lookups: at this replica in the node's own zone, about these accounts.
    Nearby(Box<(Addr, Vec<AccountId>, RpcTag)>),
    /// A question about this reserve, to a node of some other shard.
    Reserve(AccountId),
    /// A look-up of the payment that this refund names.
    Original(Box<(Transfer, PendingRequest)>, Wait),
    /// The same, while the refund waits for the look-up of its own id. It has the payment's id.
    OriginalAhead(Box<(Transfer, TransferId)>),
    /// A lookup of the payees that a payment will need after the one that it waits for.
    PayeesAhead(Vec<AccountId>),
    /// A read of this payee's pockets.
    Pockets(Box<Check>, Wait),
    /// The claim of this top-up's key.
    Claim(Box<PendingRequest>, Wait),
    /// A question about the keys that cashiers have used without a claim.
    Unclaimed(Box<(Topic, Question)>),
    /// The answer is dropped unless the replica still leads in this term.
    Leader {
        replica: ReplicaId,
        term: u64,
        rpc: LeaderRpc,
    },
}

/// Says which part of a leader made a call.
pub(crate) enum LeaderRpc {
    Deliver(Arc<Delivery>),
    Give(Handoff),
    IsUnsealed,
    SiblingLoad,
    /// A question about a node's capacity, for the survey with this id.
    Survey(u64),
}
