//! How a call can end. The types keep "no" apart from "don't know".

use std::sync::Arc;

use types::{
    Account, Amount, CapTotal, Detailed, Effects, Extras, FeedAnswer, Handoff, Outcome, Page, Prefix, QueryResult,
    ReceiptId, Record, Rejection, Ruled, Ruling, Shares, Timestamp, Total, Transfer, Wallet,
};
use wire::{
    Addr, Answer, BackupProgress, Denial, Grant, NodeRecord, NodeStatus, Roster, Route, Scope, Token, Unavailable,
};

/// How a [`Session`](crate::Session)'s call ended. Each [`Ask`](crate::Ask) names the variant that answers it.
#[derive(Clone, Debug, PartialEq)]
pub enum Reply {
    /// A transfer's outcome.
    Paid(Result<Commit, PayError>),
    /// The outcome of opening a hold.
    Held(Result<Held, PayError>),
    /// A hold is not open now. It is true if this very attempt closed it.
    Released(Result<bool, Error>),
    /// The payee has been credited. An error only means that the credit was not seen in time: it will arrive.
    Settled(Result<(), Error>),
    /// The account, or `None` if it does not exist.
    Read(Result<Option<Account>, Error>),
    /// Likewise, with its pockets.
    Wallet(Result<Option<Wallet>, Error>),
    /// What the account has paid under its caps, or `None` if it does not exist.
    Caps(Result<Option<Caps>, Error>),
    /// Whether this very attempt made the pocket, or `None` if the account does not exist.
    PocketMade(Result<Option<bool>, Error>),
    /// A page of entries, or `None` if the account does not exist.
    Statement(Result<Option<Page>, Error>),
    /// The payer's record of a transfer, or `None` if it has none yet.
    LookedUp(Result<Option<Box<Found>>, Error>),
    /// One shard's answer about the change feed.
    Feed(Result<Box<FeedAnswer>, Error>),
    /// One shard's answer to a list, a search or a change of labels.
    Find(Result<Box<types::FindAnswer>, Error>),
    /// An account has been opened, or a currency created.
    Opened(Result<Opened, Error>),
    /// A split or a merge has begun.
    Begun(Result<Handoff, Error>),
    /// The routes that one node knows.
    Routes(Result<Vec<Arc<Route>>, Error>),
    /// One node's report of itself.
    Status(Result<Box<NodeStatus>, Error>),
    /// The nodes that one node knows.
    NodeRecords(Result<Vec<NodeRecord>, Error>),
    /// The members of a split's new group, or `None` if that node is not giving in it.
    ReceiverRoster(Result<Option<Box<Roster>>, Error>),
    /// Whether one node has had an answer from another.
    Reached(Result<bool, Error>),
    /// Whether every group has shown that it has all of its voters.
    Whole(Result<bool, Error>),
    /// The policy, and the number of replicas.
    Policy(Result<Box<crate::Ordered>, Error>),
    /// For [`Ask::Shipped`](crate::Ask::Shipped).
    Shipped(Result<wire::Shipped, Error>),
    /// For [`Ask::Scribing`](crate::Ask::Scribing).
    Scribing(Result<wire::Scribing, Error>),
    /// For [`Ask::Backlogs`](crate::Ask::Backlogs).
    Backlogs(Result<wire::Backlogs, Error>),
    /// A change with no result has been made.
    Done(Result<(), Error>),
    /// How many replicas may now vote.
    Trusted(Result<u32, Error>),
    /// The totals of each currency.
    Audited(Result<Vec<Total>, Error>),
    /// How far the rebuild of a shard has got.
    Rebuild(Result<wire::RebuildProgress, Error>),
    /// How far a backup has got.
    Backup(Result<BackupProgress, Error>),
    /// One node's answer to a step of a salvage.
    Salvage(Result<wire::SalvageAnswer, Error>),
    /// The tokens that one node knows.
    Tokens(Result<Vec<Arc<Token>>, Error>),
    /// The node has the token on disk. It lists every node that it knows, which includes all that have enrolled with it.
    TokenPut(Result<Vec<Addr>, Error>),
}

impl Reply {
    /// Leaves out the balances that [`Answer::conceal_from`] does.
    pub fn conceal(&mut self, concealment: Concealment) {
        let is_total = concealment == Concealment::All;
        match self {
            _ if concealment == Concealment::None => {}
            Reply::Paid(Ok(commit)) if is_total => {
                commit.balance = None;
                commit.effects.take_if(|effects| {
                    effects.conceal();
                    effects.is_empty()
                });
            }
            Reply::Held(Ok(held)) if is_total => held.drawn = Shares::NONE,
            Reply::Paid(Err(PayError::Rejected { reason, .. }))
            | Reply::Held(Err(PayError::Rejected { reason, .. })) => reason.conceal_balance(),
            Reply::LookedUp(Ok(Some(found))) => {
                found.record.conceal_balance();
                found.is_concealed |= is_total && found.record.erase_balance();
            }
            _ => {}
        }
    }
}

/// Which balances a token is not told.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Concealment {
    /// It may read balances.
    None,
    /// Those that come with rejections.
    Rejections,
    /// Those that come with payments too.
    All,
}

impl From<&Grant> for Concealment {
    fn from(grant: &Grant) -> Concealment {
        match (grant.has(Scope::Read), grant.conceals_balances()) {
            (true, _) => Concealment::None,
            (false, false) => Concealment::Rejections,
            (false, true) => Concealment::All,
        }
    }
}

/// What a look-up has found.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Found {
    /// The payer's debit or rejection.
    pub record: Record,
    /// Whether the record has 0 in place of a balance that the token may not see.
    pub is_concealed: bool,
}

impl std::ops::Deref for Found {
    type Target = Record;

    fn deref(&self) -> &Record {
        &self.record
    }
}

/// The payer has been debited, for good, and the payee has been or will be credited.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Commit {
    /// The payer's sequence number just after the debit.
    pub sequence: u64,
    /// The payer's balance just after the debit. None unless the token has the scope `balance`, `read` or `freeze`.
    pub balance: Option<u64>,
    /// What carries the credit, or the first of [them](crate::Terms::receipts). With none, every payee was credited in the same step.
    pub receipt: Option<ReceiptId>,
    /// Whether every payee is known to have the money already.
    pub settled: bool,
    /// An earlier attempt had committed it.
    pub replayed: bool,
    /// The part of the amount that [`up_to`](crate::Rules::up_to) left unpaid.
    pub unpaid: u64,
    /// After a [partial](crate::Rules::partial) refund, how much of its payment may still be refunded. Otherwise 0.
    pub refundable: u64,
    /// [`Commit::effects()`] reads them.
    pub effects: Option<Box<Effects>>,
}

impl Commit {
    /// What it drew from each pocket, what is still owed of a capped fare, and what its hold still reserves.
    pub fn effects(&self) -> &Effects {
        self.effects.as_deref().unwrap_or(&Extras::NONE.effects)
    }

    /// What the payee gets of the amount that the transfer `asked` for.
    pub fn paid(&self, asked: Amount) -> u64 {
        asked.get().saturating_sub(self.unpaid)
    }

    /// What the ledger has recorded, with 0 for a concealed balance. Only the closing of an empty account is committed with nothing paid.
    pub fn outcome(&self) -> Outcome {
        let (&Commit { sequence, receipt, .. }, balance) = (self, self.balance.unwrap_or(0));
        match self.paid(Amount::MAX) {
            0 => Outcome::NothingSwept { sequence },
            _ => Outcome::Committed { sequence, balance, receipt },
        }
    }

    #[inline]
    fn of(outcome: Outcome, replayed: bool, Ruling { unpaid, refundable, .. }: Ruling) -> Result<Commit, PayError> {
        let (sequence, balance, receipt, unpaid) = match outcome {
            Outcome::Committed { sequence, balance, receipt } => (sequence, balance, receipt, unpaid),
            Outcome::NothingSwept { sequence } => (sequence, 0, None, Amount::MAX.get()),
            Outcome::Rejected(reason) => return Err(PayError::rejected(reason, replayed)),
            Outcome::Held { .. } => return Err(PayError::Unknown(Unknown::Misunderstood)),
        };
        Ok(Commit {
            sequence,
            balance: Some(balance),
            receipt,
            settled: receipt.is_none(),
            replayed,
            unpaid,
            refundable,
            effects: None,
        })
    }
}

/// An account has been closed, for good.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Closed {
    /// What it had, all of which has been paid out. It may be 0.
    pub swept: u64,
    /// Whether the other account is known to have that already.
    pub settled: bool,
    /// An earlier attempt with this id had closed it.
    pub replayed: bool,
    /// What each pocket gave. See [`Effects::drawn`].
    pub drawn: Shares,
}

/// A hold has been opened. A retry is told the same, even once the hold has been closed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Held {
    /// By the cluster's clocks. The hold is closed soon after.
    pub expires: Timestamp,
    /// An earlier attempt had opened it.
    pub replayed: bool,
    /// What it reserves in each pocket. See [`Effects::drawn`].
    pub drawn: Shares,
}

impl Held {
    fn of(outcome: Outcome, replayed: bool, drawn: Shares) -> Result<Held, PayError> {
        match outcome {
            Outcome::Held { expires } => Ok(Held { expires, replayed, drawn }),
            Outcome::Rejected(reason) => Err(PayError::rejected(reason, replayed)),
            Outcome::Committed { .. } | Outcome::NothingSwept { .. } => Err(PayError::Unknown(Unknown::Misunderstood)),
        }
    }
}

/// What an account has paid under its caps.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Caps {
    /// The account's sequence number at that instant.
    pub sequence: u64,
    /// For each name, the two highest periods in which it has paid, the lower first.
    pub totals: Vec<CapTotal>,
}

/// The account or currency now exists as requested.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Opened {
    /// Whether this call created it, however often it was sent. No two calls are told so of one account or currency.
    pub created: bool,
}

/// Why a transfer is not known to be committed, or a hold to be opened. Only after [`PayError::Rejected`] is it safe to pay with a new id.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PayError {
    /// Final: this id has not moved money and never will. The reason is never `IdempotencyConflict`.
    #[error("{reason}")]
    Rejected {
        /// Why the ledger rejected it.
        reason: Rejection,
        /// Whether an earlier attempt had been given this rejection.
        replayed: bool,
    },
    /// The payer has used this id with other contents, and **that transfer may have been paid**. These contents never
    /// will be. Ask [`Client::look_up`](crate::Client::look_up) before paying again.
    #[error("{}", Rejection::IdempotencyConflict)]
    Conflict,
    /// This attempt was malformed, which says nothing about earlier ones. Fix it, and send it **with the same id**.
    /// After a salvage the text may be [`Transfer::UNDECIDED`], and then no attempt will ever get an outcome.
    #[error("{0}{advice}", advice = if is_of_salvage(.0) { "" } else { MEND_IT })]
    Invalid(String),
    /// It may have moved money, or may yet. Send it again **with the same id** to find out.
    #[error("the transfer may or may not have been made, because {0}; send it again with the same key")]
    Unknown(Unknown),
}

const MEND_IT: &str = "; an earlier attempt may have been paid, so mend this one and send it with the same key";

/// Whether the text of an `Invalid` error blames a salvage, and not the request.
pub fn is_of_salvage(why: &str) -> bool {
    why == Transfer::UNDECIDED || why.starts_with(Transfer::OUT_OF_TURN)
}

impl PayError {
    fn rejected(reason: Rejection, replayed: bool) -> PayError {
        if reason == Rejection::IdempotencyConflict {
            PayError::Conflict
        } else {
            PayError::Rejected { reason, replayed }
        }
    }

    fn failed(error: Error) -> PayError {
        match error {
            Error::Invalid(why) => PayError::Invalid(why),
            Error::Unknown(why) => PayError::Unknown(why),
            Error::Denied(denial) => PayError::Unknown(Unknown::Denied(denial)),
            // Only an outcome may be taken as a rejection.
            Error::Conflict(_)
            | Error::OtherVersion(_)
            | Error::UnknownCurrency
            | Error::Unaudited(_)
            | Error::Unconfirmed(_) => PayError::Unknown(Unknown::Misunderstood),
        }
    }

    /// If the error is final: the ledger's reason, and whether an earlier attempt had been given it.
    pub fn rejection(&self) -> Option<(Rejection, bool)> {
        match *self {
            PayError::Rejected { reason, replayed } => Some((reason, replayed)),
            PayError::Conflict => Some((Rejection::IdempotencyConflict, false)),
            PayError::Invalid(_) | PayError::Unknown(_) => None,
        }
    }
}

/// Why any other call failed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// The request could never succeed.
    #[error("{0}")]
    Invalid(String),
    /// The request does not fit the ledger's state.
    #[error("{0}")]
    Conflict(String),
    /// The account, node, policy or logbook is not at the version that was named, but at this one. Another change has been made since.
    #[error("the version is now {0}; read it again, and decide whether the change is still wanted")]
    OtherVersion(u64),
    /// The token is not valid, or does not allow the request. After an attempt that may have made a change, it is [`Unknown::Denied`].
    #[error("{0}")]
    Denied(Denial),
    /// The account's currency has not been created.
    #[error("there is no such currency; create it first")]
    UnknownCurrency,
    /// The audit could not count these shards.
    #[error("the shards {0:?} could not be reached in time; audit again once they serve")]
    Unaudited(Vec<Prefix>),
    /// A revocation is in force on every node but these. It is not confirmed, since some shard or the fence could not store it.
    #[error(
        "the token is revoked on every node that answered, but that is not confirmed, since some shard or the fence could not store it{}; \
         revoke it again, with a valid token, once `pennyrail status` shows every shard well and the fence's place takes writes",
        may_still_take(.0)
    )]
    Unconfirmed(Vec<Addr>),
    /// It may have taken effect. It is safe to ask again.
    #[error("there is no answer, because {0}; it is safe to try again")]
    Unknown(#[from] Unknown),
}

/// Why a call's outcome is not known.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unknown {
    /// No node that could give the outcome answered before the deadline.
    #[error("no node that could tell answered before the deadline")]
    Silence,
    /// The last reason given before the deadline.
    #[error("{0}")]
    Unavailable(Unavailable),
    /// This attempt at a transfer or another change was not looked at, but an earlier one may have been.
    #[error("{0}")]
    Denied(Denial),
    /// No node answered, and one that was asked speaks this other version of the wire format.
    #[error("{}", wire::FrameError::Version(*.0))]
    Version(u8),
    /// A node sent an answer of the wrong kind for the request.
    #[error("a node's answer did not fit the question")]
    Misunderstood,
    /// A change that names a version may have been made, but the present version does not show whose change it was.
    #[error("the version has changed meanwhile, and does not show whether this change was made")]
    Overtaken,
    /// The account or currency now exists as requested, but its shard cannot tell whether this call created it.
    #[error("it exists now, but the ledger cannot tell whether this request created it or another")]
    Opener,
    /// The nodes that were asked for status reach no majority, so they cannot tell whether the token has been revoked.
    #[error(
        "the token cannot be checked, since the node reaches no majority of any shard; ask another node, or put the nodes' \
         secret, from `node/secret` in the credentials, in the token's place"
    )]
    TokenUnchecked,
    /// The client's background task has ended, as it does when the runtime shuts down.
    #[error("the client has stopped")]
    Stopped,
}

/// The kind of reply that a call awaits.
#[derive(Clone, Copy)]
pub(crate) enum Kind {
    Paid,
    Held,
    Released,
    Settled,
    Read,
    Wallet,
    Caps,
    PocketMade,
    Statement,
    LookedUp,
    Feed,
    Find,
    Opened,
    Begun,
    Routes,
    Status,
    NodeRecords,
    ReceiverRoster,
    Reached,
    Whole,
    Policy,
    Shipped,
    Scribing,
    Backlogs,
    Done,
    Trusted,
    Audited,
    Rebuild,
    Backup,
    Salvage,
    Tokens,
    TokenPut,
}

impl Kind {
    pub fn answered(self, answer: Answer) -> Reply {
        match (self, answer) {
            (Kind::Paid, Answer::Paid { outcome, replayed }) => {
                Reply::Paid(Commit::of(outcome, replayed, Ruling::NONE))
            }
            (Kind::Paid, Answer::Ruled(it)) => Reply::Paid(Commit::of(it.outcome, it.replayed, it.ruling)),
            (Kind::Paid, Answer::PaidConcealed(it)) => {
                Reply::Paid(Commit::of(it.outcome, it.replayed, it.ruling).map(|it| Commit { balance: None, ..it }))
            }
            (Kind::Held, Answer::Paid { outcome, replayed }) => Reply::Held(Held::of(outcome, replayed, Shares::NONE)),
            (Kind::Held, Answer::Detailed(it)) => {
                Reply::Held(Held::of(it.ruled.outcome, it.ruled.replayed, it.effects.drawn))
            }
            (Kind::Paid, Answer::Detailed(it)) => {
                let Detailed { ruled: Ruled { outcome, replayed, ruling }, effects, is_concealed } = *it;
                let effects = (!effects.is_empty()).then(|| effects.into());
                let detailed = |it: Commit| Commit { balance: it.balance.filter(|_| !is_concealed), effects, ..it };
                Reply::Paid(Commit::of(outcome, replayed, ruling).map(detailed))
            }
            (Kind::Wallet, Answer::Account(account)) => Reply::Wallet(Ok(account.map(Wallet::from))),
            (Kind::Wallet, Answer::ClosedAccount(account)) => Reply::Wallet(Ok(Some(account.into()))),
            (Kind::Wallet, Answer::Wallet(wallet)) => Reply::Wallet(Ok(Some(*wallet))),
            (Kind::Read, Answer::Wallet(wallet)) => Reply::Read(Ok(Some(wallet.account))),
            (Kind::Caps, Answer::Caps(caps)) => {
                Reply::Caps(Ok(caps.map(|(sequence, totals)| Caps { sequence, totals })))
            }
            (Kind::PocketMade, Answer::Opened { created }) => Reply::PocketMade(Ok(Some(created))),
            (Kind::PocketMade, Answer::Account(None)) => Reply::PocketMade(Ok(None)),
            (Kind::Released, Answer::Released { was_open }) => Reply::Released(Ok(was_open)),
            (Kind::Settled, Answer::Done) => Reply::Settled(Ok(())),
            (Kind::Read, Answer::Account(account)) => Reply::Read(Ok(account)),
            (Kind::Read, Answer::ClosedAccount(account)) => Reply::Read(Ok(Some(account))),
            (Kind::Read | Kind::Done | Kind::Find, Answer::OtherVersion(version)) => {
                self.failed(Error::OtherVersion(version))
            }
            (Kind::Statement, Answer::Found(QueryResult::Statement(page))) => Reply::Statement(Ok(page)),
            (Kind::LookedUp, Answer::Found(QueryResult::Outcome(record))) => {
                Reply::LookedUp(Ok(record.map(|record| Found { record: *record, is_concealed: false }.into())))
            }
            (Kind::LookedUp, Answer::FoundConcealed(record)) => {
                Reply::LookedUp(Ok(Some(Found { record: *record, is_concealed: true }.into())))
            }
            (Kind::Feed, Answer::Feed(answer)) => Reply::Feed(Ok(answer)),
            (Kind::Find, Answer::Find(answer)) => Reply::Find(Ok(answer)),
            (Kind::Opened, Answer::Opened { created }) => Reply::Opened(Ok(Opened { created })),
            (Kind::Opened, Answer::OpenerForgotten) => self.failed(Unknown::Opener.into()),
            (Kind::Opened, Answer::UnknownCurrency) => self.failed(Error::UnknownCurrency),
            (Kind::Begun, Answer::Begun(handoff)) => Reply::Begun(Ok(*handoff)),
            (Kind::Routes, Answer::Routes(routes)) => Reply::Routes(Ok(routes)),
            (Kind::Status, Answer::StatusAndFacts(mut status, facts)) => {
                status.facts = *facts;
                self.answered(Answer::Status(status))
            }
            (Kind::Status, Answer::Status(mut status)) => {
                status.policy = status.policy.as_read();
                Reply::Status(Ok(status))
            }
            (Kind::NodeRecords, Answer::NodeRecords(node_records)) => Reply::NodeRecords(Ok(node_records)),
            (Kind::ReceiverRoster, Answer::ReceiverRoster(roster)) => Reply::ReceiverRoster(Ok(roster)),
            (Kind::Whole, Answer::Whole(is_whole)) => Reply::Whole(Ok(is_whole)),
            (Kind::Reached, Answer::Reached(is_reached)) => Reply::Reached(Ok(is_reached)),
            (Kind::Policy, Answer::Policy(policy, replicas)) => {
                Reply::Policy(Ok(crate::Ordered { policy: policy.as_read(), replicas }.into()))
            }
            (Kind::Done, Answer::Done) => Reply::Done(Ok(())),
            (Kind::Trusted, Answer::Trusted(replicas)) => Reply::Trusted(Ok(replicas)),
            (Kind::Audited, Answer::Audited(totals)) => Reply::Audited(Ok(totals)),
            (Kind::Audited, Answer::AuditedInFull(totals)) => {
                Reply::Audited(Ok(totals.into_iter().map(|(total, customers)| Total { customers, ..total }).collect()))
            }
            (Kind::Audited, Answer::Unaudited(shards)) => self.failed(Error::Unaudited(shards)),
            (Kind::Rebuild, Answer::Rebuild(progress)) => Reply::Rebuild(Ok(progress)),
            (Kind::Shipped, Answer::Shipped(shipped)) => Reply::Shipped(Ok(*shipped)),
            (Kind::Backlogs, Answer::Backlogs(backlogs)) => Reply::Backlogs(Ok(*backlogs)),
            (Kind::Scribing, Answer::Scribing(scribing)) => Reply::Scribing(Ok(*scribing)),
            (Kind::Backup, Answer::Backup(progress)) => Reply::Backup(Ok(progress)),
            (Kind::Salvage, Answer::Salvage(answer)) => Reply::Salvage(Ok(answer)),
            (Kind::Tokens, Answer::Tokens(tokens)) => Reply::Tokens(Ok(tokens)),
            (Kind::TokenPut, Answer::TokenPut(nodes)) => Reply::TokenPut(Ok(nodes)),
            (_, Answer::Denied(denial)) => self.failed(Error::Denied(denial)),
            (_, Answer::Invalid(why)) => self.failed(Error::Invalid(why)),
            (_, Answer::Conflict(why)) => self.failed(Error::Conflict(why)),
            _ => self.failed(Unknown::Misunderstood.into()),
        }
    }

    pub fn failed(self, error: Error) -> Reply {
        match self {
            Kind::Paid => Reply::Paid(Err(PayError::failed(error))),
            Kind::Held => Reply::Held(Err(PayError::failed(error))),
            Kind::Released => Reply::Released(Err(error)),
            Kind::Settled => Reply::Settled(Err(error)),
            Kind::Read => Reply::Read(Err(error)),
            Kind::Wallet => Reply::Wallet(Err(error)),
            Kind::Caps => Reply::Caps(Err(error)),
            Kind::PocketMade => Reply::PocketMade(Err(error)),
            Kind::Statement => Reply::Statement(Err(error)),
            Kind::LookedUp => Reply::LookedUp(Err(error)),
            Kind::Feed => Reply::Feed(Err(error)),
            Kind::Find => Reply::Find(Err(error)),
            Kind::Opened => Reply::Opened(Err(error)),
            Kind::Begun => Reply::Begun(Err(error)),
            Kind::Routes => Reply::Routes(Err(error)),
            Kind::Status => Reply::Status(Err(error)),
            Kind::NodeRecords => Reply::NodeRecords(Err(error)),
            Kind::ReceiverRoster => Reply::ReceiverRoster(Err(error)),
            Kind::Whole => Reply::Whole(Err(error)),
            Kind::Reached => Reply::Reached(Err(error)),
            Kind::Policy => Reply::Policy(Err(error)),
            Kind::Done => Reply::Done(Err(error)),
            Kind::Trusted => Reply::Trusted(Err(error)),
            Kind::Audited => Reply::Audited(Err(error)),
            Kind::Rebuild => Reply::Rebuild(Err(error)),
            Kind::Shipped => Reply::Shipped(Err(error)),
            Kind::Backlogs => Reply::Backlogs(Err(error)),
            Kind::Scribing => Reply::Scribing(Err(error)),
            Kind::Backup => Reply::Backup(Err(error)),
            Kind::Salvage => Reply::Salvage(Err(error)),
            Kind::Tokens => Reply::Tokens(Err(error)),
            Kind::TokenPut => Reply::TokenPut(Err(error)),
        }
    }
}

fn may_still_take(nodes: &[Addr]) -> String {
    let nodes = Vec::from_iter(nodes.iter().map(Addr::as_str)).join(", ");
    if nodes.is_empty() { nodes } else { format!(". It may still be taken at {nodes}") }
}
