//! Tokens: who may ask what. Nodes keep only a token's fingerprint, so no disk, packet or list gives one away.

use std::{collections::BTreeSet, fmt, sync::Arc};

use serde::{Deserialize, Serialize};
use types::{AccountId, Amount, Marker, Outcome, Query, QueryResult, Record, Terms, Transfer};

use crate::{Addr, Answer, Intent, Op, Roster, TokenId};

/// What a caller shows to get in. It cannot be printed by accident.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Secret(Arc<str>);

impl Secret {
    pub fn reveal(&self) -> &str {
        &self.0
    }
}

/// The text may be a whole file's, with a byte order mark and a line break.
impl From<&str> for Secret {
    fn from(text: &str) -> Secret {
        Secret(text.trim_start_matches('\u{feff}').trim().into())
    }
}

impl fmt::Debug for Secret {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad("(secret)")
    }
}

/// The SHA-256 of a secret.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Fingerprint(pub [u8; 32]);

impl Fingerprint {
    /// Its first 64 bits, by which people name the token.
    pub fn id(&self) -> u64 {
        u64::from_be_bytes(*self.0.first_chunk().expect("a fingerprint is shorter than 8 bytes"))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Token {
    pub fingerprint: Fingerprint,
    pub grant: Grant,
    /// The only thing about a token that ever changes, and it never changes back.
    pub revoked: bool,
}

/// What a token's holder may do, and how much of it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grant {
    /// For people.
    pub name: String,
    pub scopes: BTreeSet<Scope>,
    /// The only accounts that it may pay from. With none, any.
    pub payers: Option<BTreeSet<AccountId>>,
    /// The only accounts that it may pay, with a transfer or with a fee. With none, any.
    pub payees: Option<BTreeSet<AccountId>>,
    /// The most that it may debit or hold under one key, fees included. With none, any amount.
    pub max_amount: Option<Amount>,
    /// Open at once, at each node.
    pub connections: u32,
    /// Requests a second, at each node. With none, any number.
    pub rate: Option<u32>,
}

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, strum::Display, strum::EnumString,
)]
#[strum(serialize_all = "lowercase")]
pub enum Scope {
    /// Any balance or statement, the audit, and how the cluster stands.
    Read,
    /// Paying from wallets.
    Pay,
    /// Paying from a reserve or from the accounts that [serve it](AccountId::serves_reserve), and opening those.
    Reserve,
    /// Every other scope, and running the cluster. Whoever can make tokens could have the rest anyway.
    Admin,
    /// Freezing and thawing accounts, which also shows their balances. It is apart from `Pay`, so that a gate cannot thaw
    /// a lost card. An account that serves a reserve needs `Reserve` too.
    Freeze,
    /// Opening wallets. It is apart from `Pay`, because an account is never deleted and takes memory for ever.
    Open,
}

/// Why a request was not looked at.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Denial {
    #[error("no token was given (it goes in PENNYRAIL_TOKEN, or for HTTP in `Authorization: Bearer`)")]
    NoToken,
    #[error("the token is not one of this cluster's")]
    UnknownToken,
    #[error("the token has been revoked")]
    Revoked,
    #[error("the token's scopes, payers, payees or largest amount do not allow that")]
    Forbidden,
    #[error("the token has as many connections to this node as it may")]
    TooManyConnections,
    #[error("the token has made as many requests this second as it may")]
    TooFast,
    #[error("the caller is not a node of this cluster")]
    NotAMember,
    #[error("the node belongs to another cluster than the one that this client has used, as after a restore")]
    OtherCluster,
}

impl Grant {
    const MAX_NAME_BYTES: usize = 64;
    /// Its payers and payees together. Every node holds every token.
    pub const MAX_ACCOUNTS: usize = 100;

    /// Everything, without limit.
    pub fn unlimited(name: &str) -> Grant {
        Grant {
            name: name.into(),
            scopes: [Scope::Admin].into(),
            payers: None,
            payees: None,
            max_amount: None,
            connections: u32::MAX,
            rate: None,
        }
    }

    pub fn validate(&self) -> Result<(), &'static str> {
        let lists = || [&self.payers, &self.payees].into_iter().flatten().map(BTreeSet::len);
        let is_plain = |character: char| character.is_ascii_alphanumeric() || "._-".contains(character);
        if !(1..=Grant::MAX_NAME_BYTES).contains(&self.name.len()) || !self.name.chars().all(is_plain) {
            Err("a token's name is 1 to 64 letters, digits, dots, dashes and underscores")
        } else if self.scopes.is_empty() {
            Err("a token needs at least one scope: read, open, pay, reserve, freeze or admin")
        } else if (lists().next().is_some() || self.max_amount.is_some()) && self.scopes.contains(&Scope::Admin) {
            Err("an admin token cannot be limited to accounts or to an amount, since it could make itself another")
        } else if lists().any(|count| count == 0) || lists().sum::<usize>() > Grant::MAX_ACCOUNTS {
            Err("a token's payers and payees are 100 at most in all, and a list of them must not be empty")
        } else if self.connections == 0 || self.rate == Some(0) {
            Err("a token's connections and rate must be at least 1")
        } else {
            Ok(())
        }
    }

    pub fn has(&self, scope: Scope) -> bool {
        self.scopes.contains(&Scope::Admin) || self.scopes.contains(&scope)
    }

    /// A wallet takes this scope, and an account that serves a reserve takes `Reserve`.
    fn may_use(&self, account: AccountId, scope: Scope) -> bool {
        self.has(if account.serves_reserve() { Scope::Reserve } else { scope })
            && self.payers.as_ref().is_none_or(|payers| payers.contains(&account))
    }

    fn may_pay_from(&self, account: AccountId) -> bool {
        self.may_use(account, Scope::Pay)
    }

    fn may_make(&self, transfer: Transfer, terms: &Terms) -> bool {
        // Every term is named here, so nobody can add one without saying how a token's limits bear on it.
        // A refund is limited like any other payment, and so is a capture. A hold is opened by a transfer to its own payer.
        let Terms { reference: _, fees: _, refund_of: _, hold: _ } = terms;
        let is_listed = |to| to == transfer.from || self.payees.as_ref().is_none_or(|payees| payees.contains(&to));
        self.may_pay_from(transfer.from)
            && terms.legs(transfer).all(|leg| is_listed(leg.to))
            && self.max_amount.is_none_or(|most| terms.total(transfer.amount) <= most.get())
    }

    /// Whether a look-up may show it this record. Without `Read`, it sees only a transfer that it could have made itself,
    /// or the opening of a hold, which names no payee and no balance.
    pub fn may_see(&self, record: &Record) -> bool {
        self.has(Scope::Read) || record.terms().opens_hold().is_some() || self.may_make(record.transfer, record.terms())
    }

    fn may_freeze(&self, account: AccountId) -> bool {
        // A refill freezes and thaws its currency's logbook.
        (self.has(Scope::Freeze) || account.is_logbook())
            && (self.has(Scope::Reserve) || !account.serves_reserve())
            && self.payers.as_ref().is_none_or(|payers| payers.contains(&account))
    }

    /// It has no catch-all, so nobody can add an operation without saying who may ask it.
    pub fn allows(&self, op: &Op) -> bool {
        match op {
            Op::Routes | Op::Cluster | Op::WhoLeads { .. } => true,
            Op::Pay(transfer) => self.may_make(*transfer, Terms::NONE),
            Op::PayWith(instruction) => self.may_make(instruction.transfer, &instruction.terms),
            Op::Open { account, .. } | Op::OpenAs { account, .. } => self.may_use(*account, Scope::Open),
            Op::ReadHold { account, .. } | Op::ReleaseHold { account, .. } => self.may_pay_from(*account),
            Op::SetFrozen(change) => self.may_freeze(change.account),
            // It is part of paying, and of looking up an outcome.
            Op::AwaitCredit { .. } => self.has(Scope::Pay) || self.has(Scope::Reserve) || self.has(Scope::Read),
            Op::Search(Query::Outcome { payer, .. }) => self.has(Scope::Read) || self.may_pay_from(*payer),
            Op::Read(_) | Op::Search(Query::Statement { .. }) => self.has(Scope::Read),
            Op::Status
            | Op::NodeRecords
            | Op::ReceiverRoster(_)
            | Op::Reach(_)
            | Op::StatusOf(_)
            | Op::Census
            | Op::Audit => self.has(Scope::Read),
            Op::Issue { .. }
            | Op::IssueAs { .. }
            | Op::Split(_)
            | Op::Merge(_)
            | Op::SetPolicy(_)
            | Op::Upgrade(_)
            | Op::Trust(_)
            | Op::TrustBrokenLogs(_)
            | Op::TrustWithout(_)
            | Op::TrustWithoutArchive(_) => self.has(Scope::Admin),
            Op::Assign(..) | Op::Backup(_) | Op::Tokens | Op::PutToken(..) => self.has(Scope::Admin),
            Op::TokensAfter(_) | Op::TokenAt(..) | Op::PutTokenAt(..) => self.has(Scope::Admin),
            Op::EditPolicy(_) | Op::EditPolicyIf(..) | Op::AssignIf(..) => self.has(Scope::Admin),
            Op::Peer(_) | Op::Search(Query::RefundMark { .. }) => false,
        }
    }
}

impl Answer {
    /// Makes it fit for a token without [`Scope::Read`]. Such a token is told a balance only where money has moved,
    /// which shows on the account's statement.
    pub fn conceal_from(&mut self, grant: &Grant) {
        match self {
            Answer::Found(QueryResult::Outcome(Some(record))) if !grant.may_see(record) => {
                *self = Answer::Denied(Denial::Forbidden)
            }
            Answer::Paid { outcome: Outcome::Rejected(reason), .. } => reason.conceal_balance(),
            Answer::Found(QueryResult::Outcome(Some(record))) => record.conceal_balance(),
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
        matches!(
            self,
            Op::Cluster
                | Op::Routes
                | Op::NodeRecords
                | Op::Status
                | Op::Reach(_)
                | Op::StatusOf(_)
                | Op::Census
                | Op::Trust(_)
                | Op::TrustBrokenLogs(_)
                | Op::TrustWithout(_)
                | Op::TrustWithoutArchive(_)
                | Op::Assign(_, Intent::Released)
                | Op::AssignIf(_, Intent::Released, _)
        )
    }

    /// What it puts, if that is the revocation of a token with the caller's own short id.
    pub fn own_revocation(&self, caller: TokenId) -> Option<(Fingerprint, NodesDigest)> {
        let Op::PutTokenAt(_, put, seen) = self else { return None };
        (put.revoked && TokenId::from(put.fingerprint) == caller).then_some((put.fingerprint, *seen))
    }

    /// How many requests it counts as. Each fee is a payee to check, a credit and an entry, as a payment is.
    pub fn weight(&self) -> u32 {
        let is_heavy = matches!(
            self,
            Op::Routes
                | Op::NodeRecords
                | Op::Status
                | Op::StatusOf(_)
                | Op::Census
                | Op::Audit
                | Op::Search(Query::Statement { .. })
        );
        if is_heavy { Op::HEAVY } else { 1 + self.payment().map_or(0, |(_, terms)| terms.fees.len() as u32) }
    }
}

/// Stands for all the tokens that a node knows. Learning anything makes it greater.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct TokensVersion {
    /// Tokens made, plus tokens revoked.
    pub changes: u32,
    pub digest: u64,
}

/// Stands for a set of nodes. It detects accidents only, since nobody but a member of the cluster can add a node.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodesDigest(u64);

impl NodesDigest {
    pub fn of(nodes: &BTreeSet<Addr>) -> NodesDigest {
        NodesDigest(types::digest(nodes))
    }

    /// Stands for the same nodes, and for the shards and rosters of one node's replicas, in the order of its status.
    pub fn with_rosters<'a>(self, replicas: impl Iterator<Item = (Option<Marker>, &'a Roster)>) -> NodesDigest {
        NodesDigest(types::digest(&(self, Vec::from_iter(replicas))))
    }
}
