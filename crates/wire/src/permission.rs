//! Who may ask what, what they may see of the answer, and what a request costs their token.

use types::{
    AccountId, FindQuery, Instruction, Outcome, Query, QueryResult, Record, Ruled, Ruling, Terms, Transfer, Want,
};

use crate::{AdminOp, Answer, DataOp, Denial, Fingerprint, Grant, Intent, NodesDigest, Op, Scope, TokenId};

impl Grant {
    fn covers(&self, account: AccountId) -> bool {
        self.payers.as_ref().is_none_or(|payers| payers.contains(&account))
    }

    /// Whether it has the scope and is not limited to some accounts, as anything that shows or changes the whole ledger needs.
    pub fn has_for_all(&self, scope: Scope) -> bool {
        self.has(scope) && self.payers.is_none()
    }

    fn may_read(&self, account: AccountId) -> bool {
        self.has(Scope::Read) && self.covers(account)
    }

    /// A wallet takes this scope, and an account that serves a reserve takes `Reserve`.
    fn may_use(&self, account: AccountId, scope: Scope) -> bool {
        self.has(if account.serves_reserve() { Scope::Reserve } else { scope }) && self.covers(account)
    }

    fn may_pay_from(&self, account: AccountId) -> bool {
        self.may_use(account, Scope::Pay)
    }

    fn may_make(&self, transfer: Transfer, terms: &Terms) -> bool {
        // Every term is named here, so nobody can add one without saying how a token's limits bear on it.
        // A refund is limited like any other payment, and so is a capture. A hold is opened by a transfer to its own payer.
        // A token that may pay from an account may draw on all of its pockets.
        let Terms { reference: _, fees: _, refund_of: _, hold: _, rules: _, breakdown: _, labels: _ } = terms;
        // A closing stops an account as a freeze does, and moves money that a freeze has stopped.
        let may_close = || self.may_freeze(transfer.from);
        let is_listed = |to| to == transfer.from || self.payees.as_ref().is_none_or(|payees| payees.contains(&to));
        self.may_pay_from(transfer.from)
            && (!terms.rules().closes || may_close())
            && terms.legs(transfer).all(|leg| is_listed(leg.to))
            && self.max_amount.is_none_or(|most| terms.total(transfer.amount) <= most.get())
    }

    /// Whether a look-up may show it this record. Without `Read`, it sees only a transfer that it could have made itself,
    /// or the opening of a hold, which names no payee and no balance.
    pub fn may_see(&self, record: &Record) -> bool {
        let Instruction { transfer, terms } = record.request();
        self.may_read(transfer.from) || terms.opens_hold().is_some() || self.may_make(transfer, &terms)
    }

    /// A token that is limited to some accounts must name them, so a shard needs no grant to keep to the limit.
    fn may_find(&self, query: &FindQuery) -> bool {
        match query {
            FindQuery::Accounts(_) | FindQuery::Files(_) => self.has_for_all(Scope::Read),
            FindQuery::Account(account, _) => self.may_read(*account),
            FindQuery::LabelsVersion(account) => self.may_read(*account) || self.may_use(*account, Scope::Open),
            FindQuery::Unarchived(search, _) | FindQuery::Archived(search, _) => match &search.accounts[..] {
                _ if matches!(search.term, types::SearchTerm::Rejected(payer) if !self.may_read(payer)) => false,
                [] => self.has_for_all(Scope::Read),
                accounts => accounts.iter().all(|account| self.may_read(*account)),
            },
        }
    }

    fn may_freeze(&self, account: AccountId) -> bool {
        // A refill freezes and thaws its currency's logbook.
        (self.has(Scope::Freeze) || account.is_logbook())
            && (self.has(Scope::Reserve) || !account.serves_reserve())
            && self.covers(account)
    }

    /// It has no catch-all, so nobody can add an operation without saying who may ask it.
    pub fn allows(&self, op: &Op) -> bool {
        match op {
            Op::Data(op) => self.allows_data(op),
            Op::Admin(op) => self.has_for_all(op.scope()),
            Op::Peer(_) => false,
        }
    }

    fn allows_data(&self, op: &DataOp) -> bool {
        match op {
            DataOp::Routes | DataOp::Cluster | DataOp::WhoLeads { .. } => true,
            DataOp::Pay(transfer) => self.may_make(*transfer, Terms::NONE),
            DataOp::PayWith(instruction) => self.may_make(instruction.transfer, &instruction.terms),
            DataOp::Open { account, .. } | DataOp::ProbeOpen { account, .. } | DataOp::OpenAs { account, .. } => {
                self.may_use(*account, Scope::Open)
            }
            DataOp::ReadHold { account, .. } | DataOp::ReleaseHold { account, .. } => self.may_pay_from(*account),
            DataOp::SetFrozen(change) => self.may_freeze(change.account),
            DataOp::ProbeFrozen(probe) => self.may_freeze(probe.account),
            // It is part of paying, and of looking up an outcome.
            DataOp::AwaitCredit { .. } => self.has(Scope::Pay) || self.has(Scope::Reserve) || self.has(Scope::Read),
            DataOp::Search(Query::Outcome { payer, .. }) => self.may_read(*payer) || self.may_pay_from(*payer),
            DataOp::Read(account) | DataOp::Search(Query::Statement { account, .. }) => self.may_read(*account),
            DataOp::Feed(_) | DataOp::RehearsalFeed(_) => self.has_for_all(Scope::Feed),
            DataOp::MakePocket { account, .. } => self.may_use(*account, Scope::Open),
            DataOp::ReadCaps(account) => self.may_read(*account),
            DataOp::ClearCap(_) => self.has(Scope::Admin),
            DataOp::Find(query) => self.may_find(query),
            DataOp::SetLabels(change) => self.may_use(change.account, Scope::Open),
            DataOp::Issue { .. } | DataOp::ProbeIssue { .. } | DataOp::IssueAs { .. } => self.has(Scope::Admin),
            DataOp::Search(Query::RefundMark { .. } | Query::Placed { .. }) => false,
        }
    }
}

impl AdminOp {
    /// What it puts, if that is the revocation of a token with the caller's own short id.
    pub fn own_revocation(&self, caller: TokenId) -> Option<(Fingerprint, NodesDigest)> {
        let AdminOp::PutTokenAt(_, put, seen) = self else { return None };
        (put.revoked && TokenId::from(put.fingerprint) == caller).then_some((put.fingerprint, *seen))
    }

    fn scope(&self) -> Scope {
        use AdminOp::*;
        match self {
            Status | StatusAndFacts | StatusOf(_) | NodeRecords | ReceiverRoster(_) | Reach(_) | Census | Audit
            | AuditInFull | Paused | Shipped | Scribing | Backlogs | Policy => Scope::Read,
            Backup(_) | Split(_) | Merge(_) | AssignIf(..) | EditPolicyIf(..) | Upgrade(_) => Scope::Admin,
            ProbeAssign(..) | NodeVersion(_) | ProbeEdit(..) | SetReplicasIf(..) | Salvage(_) | Resume(_)
            | Pause(_) | Admit(_) => Scope::Admin,
            TokensAfter(_) | TokenAt(..) | PutTokenAt(..) => Scope::Admin,
            TrustWithout(_) | TrustWithoutArchive(_) | MayTrust | Rebuild(_) | Retired => Scope::Admin,
        }
    }
}

impl Answer {
    /// Makes it fit for a token without [`Scope::Read`]. Such a token is never told a balance with a rejection, and with a payment
    /// only if it has a scope for that.
    pub fn conceal_from(&mut self, grant: &Grant) {
        let concealed = |mut paid: Ruled| {
            if let Outcome::Committed { balance, .. } = &mut paid.outcome {
                *balance = 0;
            }
            Answer::PaidConcealed(paid.into())
        };
        match self {
            Answer::Found(QueryResult::Outcome(Some(record))) if !grant.may_see(record) => {
                *self = Answer::Denied(Denial::Forbidden)
            }
            Answer::Paid { outcome: Outcome::Rejected(reason), .. } => reason.conceal_balance(),
            &mut Answer::Paid { outcome: outcome @ Outcome::Committed { .. }, replayed }
                if grant.conceals_balances() =>
            {
                *self = concealed(Ruled { outcome, replayed, ruling: Ruling::NONE })
            }
            Answer::Ruled(paid) if grant.conceals_balances() && matches!(paid.outcome, Outcome::Committed { .. }) => {
                *self = concealed(Ruled::clone(paid))
            }
            Answer::Detailed(paid) if grant.conceals_balances() => paid.conceal(),
            Answer::Ruled(ruled) => {
                if let Outcome::Rejected(reason) = &mut ruled.outcome {
                    reason.conceal_balance()
                }
            }
            Answer::Found(QueryResult::Outcome(Some(record))) => {
                record.conceal_balance();
                if grant.conceals_balances() && record.erase_balance() {
                    *self = Answer::FoundConcealed(record.clone())
                }
            }
            _ => {}
        }
    }
}

impl Op {
    /// How much of a token's rate goes on a request whose answer can be long.
    pub const HEAVY: u32 = 20;

    /// Whether a node lets it in even though the token may have been revoked without its knowledge. An operator needs these
    /// to see and to revive a cluster that has no majority. None of them moves money, or shows a balance or a token.
    pub fn is_for_recovery(&self) -> bool {
        use AdminOp::*;
        match self {
            Op::Data(op) => matches!(op, DataOp::Cluster | DataOp::Routes),
            Op::Admin(NodeRecords | Status | StatusAndFacts | Scribing | Reach(_) | StatusOf(_) | Census) => true,
            Op::Admin(ProbeAssign(_, intent) | AssignIf(_, intent, _)) => *intent == Intent::Released,
            Op::Admin(op) => op.is_trust(),
            Op::Peer(_) => false,
        }
    }

    /// How many requests it counts as. Each fee is a payee to check, a credit and an entry, as a payment is.
    pub fn weight(&self) -> u32 {
        use AdminOp::*;
        match self {
            Op::Data(DataOp::PayWith(instruction)) => 1 + instruction.terms.fees.len() as u32,
            Op::Data(DataOp::Routes | DataOp::Search(Query::Statement { .. })) => Op::HEAVY,
            Op::Data(DataOp::Find(query)) if matches!(**query, FindQuery::Accounts(_) | FindQuery::Archived(..)) => {
                Op::HEAVY
            }
            Op::Data(DataOp::Feed(query) | DataOp::RehearsalFeed(query))
                if !matches!(query.want, Want::Present | Want::News) =>
            {
                Op::HEAVY
            }
            Op::Admin(NodeRecords | Status | StatusAndFacts | StatusOf(_) | Census | Audit | AuditInFull) => Op::HEAVY,
            Op::Admin(Backlogs) => Op::HEAVY,
            _ => 1,
        }
    }
}
