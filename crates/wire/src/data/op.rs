//! The operations of an application.

use types::{
    AccountId, Amount, ClearCap, Currency, FeedQuery, FreezeProbe, Instruction, Key, Opener, PocketName, Query,
    ReceiptId, SetFrozen, Terms, Transfer, TransferId,
};

use crate::RouteVersion;

/// What an application asks about accounts and money, or to find the node that has them. Each variant names its answer.
#[derive(Clone, Debug, PartialEq, strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum DataOp {
    /// `Paid`, once the transfer is committed or rejected.
    Pay(Transfer),
    /// `Pay`, for a transfer that has terms. [`DataOp::payment`] treats the two alike.
    PayWith(Box<Instruction>),
    /// `Done`, once the payee has been credited with this receipt: its transfer is then settled.
    AwaitCredit { payee: AccountId, receipt: ReceiptId },
    /// `Account` or `Wallet`: a linearizable read.
    Read(AccountId),
    /// `Found`: a page of a statement, or what became of a transfer. It is linearizable too.
    Search(Query),
    /// `Feed`, or `Conflict` from a rehearsal.
    Feed(Box<FeedQuery>),
    /// `Feed`, or `Conflict` from any cluster but a rehearsal. Since format 6.
    RehearsalFeed(Box<FeedQuery>),
    /// `Find`: a linearizable read. Since format 6.
    Find(Box<types::FindQuery>),

    /// `Opened`, `UnknownCurrency`, or `Conflict` if it exists with another currency or has been closed.
    Open { account: AccountId, currency: Currency },
    /// Like `Open`, but it creates nothing, and gets `NotOpen` where it would have.
    ProbeOpen { account: AccountId, currency: Currency },
    /// `Open`, which says whether this call created the account, or else `OpenerForgotten`. It is sent only after a probe's
    /// `NotOpen` has given a count.
    OpenAs { account: AccountId, currency: Currency, opener: Opener },
    /// `Opened`, or `Conflict` if the currency exists with another supply.
    Issue { currency: Currency, supply: Amount },
    /// It is to `Issue` what `ProbeOpen` is to `Open`.
    ProbeIssue { currency: Currency, supply: Amount },
    /// It is to `Issue` what `OpenAs` is to `Open`.
    IssueAs { currency: Currency, supply: Amount, opener: Opener },
    /// `Account`, as the change left it, or `OtherVersion`.
    SetFrozen(SetFrozen),
    /// `OtherVersion`, with a version that the account has reached, or `Account` if there is no such account.
    /// A version below the probe's comes from a linearizable read.
    ProbeFrozen(FreezeProbe),
    /// `HoldIsOpen`, or else `Released`: a linearizable read.
    ReadHold { account: AccountId, id: TransferId },
    /// `Released`. Send it only for a hold that is known to have been opened, or a late copy could close one that is
    /// opened after the answer. A hold is opened, and captured, by `PayWith`.
    ReleaseHold { account: AccountId, id: TransferId },
    /// `Done`, or `OtherVersion` with the account's sequence number. Since format 5.
    ClearCap(Box<ClearCap>),
    /// `Opened`, which says whether this very attempt made it. Or else `Account`, if there is none, or `Conflict` if that is closed or
    /// has as many pockets as it may. Since format 6.
    MakePocket { account: AccountId, name: PocketName },
    /// `Caps`: a linearizable read. Since format 6.
    ReadCaps(AccountId),
    /// `Find` with the new version, or `OtherVersion`. Send it only once the labels are known to have reached its version, or a
    /// late copy could be applied after a refusal. Since format 6.
    SetLabels(Box<types::SetLabels>),

    /// `Routes`: this node's hints.
    Routes,
    /// `Redirect` to a later route than the `known` one, or `StillLeads`. The node holds it until it can tell which.
    /// While a shard is lost, `Routes` may come first, and a `Retry` may be followed by one of those when it is back.
    WhoLeads { key: Key, known: RouteVersion },
    /// `Cluster`: the one that this node belongs to, if it has joined.
    Cluster,
}

impl DataOp {
    /// The transfer that it asks for, and its terms.
    #[inline]
    pub fn payment(&self) -> Option<(Transfer, &Terms)> {
        match self {
            DataOp::Pay(transfer) => Some((*transfer, Terms::NONE)),
            DataOp::PayWith(instruction) => Some((instruction.transfer, &instruction.terms)),
            _ => None,
        }
    }

    /// The account that it opens or probes, and its currency.
    pub fn opening(&self) -> Option<(AccountId, Currency)> {
        match *self {
            DataOp::Open { account, currency }
            | DataOp::ProbeOpen { account, currency }
            | DataOp::OpenAs { account, currency, .. } => Some((account, currency)),
            _ => None,
        }
    }

    /// The key whose owner must answer. With none, any node answers for itself.
    #[inline]
    pub fn key(&self) -> Option<Key> {
        match self {
            DataOp::Pay(Transfer { from: account, .. })
            | DataOp::AwaitCredit { payee: account, .. }
            | DataOp::Read(account)
            | DataOp::ReadCaps(account)
            | DataOp::MakePocket { account, .. }
            | DataOp::Open { account, .. }
            | DataOp::ProbeOpen { account, .. }
            | DataOp::OpenAs { account, .. }
            | DataOp::ProbeFrozen(FreezeProbe { account, .. })
            | DataOp::SetFrozen(SetFrozen { account, .. })
            | DataOp::ReadHold { account, .. }
            | DataOp::ReleaseHold { account, .. } => Some(account.key()),
            DataOp::ClearCap(order) => Some(order.account.key()),
            DataOp::SetLabels(change) => Some(change.account.key()),
            DataOp::Find(query) => Some(query.key()),
            DataOp::PayWith(instruction) => Some(instruction.transfer.from.key()),
            DataOp::Feed(query) | DataOp::RehearsalFeed(query) => Some(query.stretch.keys.first),
            DataOp::Search(query) => Some(query.account().key()),
            DataOp::Issue { currency, .. } | DataOp::ProbeIssue { currency, .. } | DataOp::IssueAs { currency, .. } => {
                Some(AccountId::reserve(*currency).key())
            }
            DataOp::Routes | DataOp::WhoLeads { .. } | DataOp::Cluster => None,
        }
    }
}
