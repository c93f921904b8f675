//! The bytes of operations. On the wire all audiences share one flat numbering, which only this file knows.
//!
//! **Invariant:** a row of a table never changes, and a new one goes at the end. The samples of each format pin the rows.

use std::sync::Arc;

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use types::{
    AccountId, Amount, Currency, Cursors, Delivery, Handoff, Instruction, Key, Opener, Parcel, Prefix, Query,
    ReceiptId, SetFrozen, Stream, Transfer, TransferId,
};

use crate::{
    Addr, AdminOp, BackupName, DataOp, Fingerprint, Format, Intent, NodeRecord, NodesDigest, Op, Order, PeerOp, Policy,
    PolicyDigest, PolicyEdit, RouteVersion, Token, Trust,
};

/// Names a variant of one of the enums, as a pattern or as a value.
macro_rules! variant {
    (DataOp [$($variant:tt)*]) => { Op::Data(DataOp::$($variant)*) };
    (AdminOp [$($variant:tt)*]) => { Op::Admin(AdminOp::$($variant)*) };
    ($other:ident [$($variant:tt)*]) => { $other::$($variant)* };
}

/// Implements serde for a type by way of `Flat`, an enum with one variant for each row. A row gives its number, its fields,
/// and the enum that has a variant of the same name. The arms under `write` and `read` are the exceptions, and come first.
/// Both matches are exhaustive, so an operation that has no bytes does not compile.
macro_rules! table {
    (
        $type:ident as $schema_name:literal {$(
            $number:literal $name:ident
            $(($($item:ident: $item_type:ty),*))?
            $({$($field:ident: $field_type:ty),*})?
            $(in $audience:ident)?,
        )*}
        $($exceptions:tt)*
    ) => {
        const _: () = assert!(counts_from_zero(&[$($number),*]), "a row's number is not its place in the table");
        table! {
            @serde $type $schema_name
            [$($name $(($(&'a $item_type),*))? $({$($field: &'a $field_type),*})?,)*]
            [$($name $(($($item_type),*))? $({$($field: $field_type),*})?,)*]
            [$([$name $(($($item),*))? $({$($field),*})?] $($audience)?,)*]
            $($exceptions)*
        }
    };
    (
        @serde $type:ident $schema_name:literal [$($borrowed:tt)*] [$($owned:tt)*] [$($row:tt $($audience:ident)?,)*]
        write {$($op:pat => $written:expr,)*}
        read {$($flat:pat $(if $guard:expr)? => $read:expr,)*}
    ) => {
        impl Serialize for $type {
            fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                #[derive(Serialize)]
                #[serde(rename = $schema_name)]
                enum Flat<'a> { $($borrowed)* }
                match self {
                    $($op => $written.serialize(serializer),)*
                    $($(variant!($audience $row) => variant!(Flat $row).serialize(serializer),)?)*
                }
            }
        }

        impl<'de> Deserialize<'de> for $type {
            #[inline]
            fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                #[derive(Deserialize)]
                #[serde(rename = $schema_name)]
                enum Flat { $($owned)* }
                Ok(match Flat::deserialize(deserializer)? {
                    $($flat $(if $guard)? => $read,)*
                    $($(variant!(Flat $row) => variant!($audience $row),)?)*
                })
            }
        }
    };
}

const fn counts_from_zero(numbers: &[usize]) -> bool {
    match numbers {
        [] => true,
        [earlier @ .., last] => *last == earlier.len() && counts_from_zero(earlier),
    }
}

/// The number of the row `Peer`.
pub(crate) const PEER_OP: u32 = 19;

table! {
    Op as "Op" {
        0 Pay(transfer: Transfer) in DataOp,
        1 AwaitCredit { payee: AccountId, receipt: ReceiptId } in DataOp,
        2 Read(account: AccountId) in DataOp,
        3 Search(query: Query) in DataOp,
        4 Open { account: AccountId, currency: Currency } in DataOp,
        5 Issue { currency: Currency, supply: Amount } in DataOp,
        6 Split(prefix: Prefix) in AdminOp,
        7 Merge(prefix: Prefix) in AdminOp,
        8 Routes in DataOp,
        9 Cluster in DataOp,
        10 Status in AdminOp,
        11 SetPolicy(policy: Box<Policy>) in AdminOp,
        12 NodeRecords in AdminOp,
        13 Assign(node: Addr, intent: Intent) in AdminOp,
        14 Trust(prefix: Prefix) in AdminOp,
        15 Audit in AdminOp,
        16 Backup(number: u64) in AdminOp,
        17 Tokens in AdminOp,
        18 PutToken(token: Arc<Token>, nodes: NodesDigest) in AdminOp,
        19 Peer(op: PeerOp),
        20 WhoLeads { key: Key, known: RouteVersion } in DataOp,
        21 PayWith(instruction: Box<Instruction>) in DataOp,
        22 SetFrozen(change: SetFrozen) in DataOp,
        23 ReleaseHold { account: AccountId, id: TransferId } in DataOp,
        24 ReadHold { account: AccountId, id: TransferId } in DataOp,
        25 Upgrade(format: Format) in AdminOp,
        26 TokensAfter(after: Option<Fingerprint>) in AdminOp,
        27 TokenAt(node: Addr, number: u64) in AdminOp,
        28 PutTokenAt(node: Addr, token: Arc<Token>, nodes: NodesDigest) in AdminOp,
        29 TrustWithoutArchive(prefix: Prefix) in AdminOp,
        30 EditPolicy(edit: Box<PolicyEdit>) in AdminOp,
        31 EditPolicyIf(edit: Box<PolicyEdit>, known: Vec<PolicyDigest>, version: Option<u64>) in AdminOp,
        32 OpenAs { account: AccountId, currency: Currency, opener: Opener } in DataOp,
        33 IssueAs { currency: Currency, supply: Amount, opener: Opener } in DataOp,
        34 AssignIf(node: Addr, intent: Intent, version: Option<u64>) in AdminOp,
        35 TrustBrokenLogs(prefix: Prefix) in AdminOp,
        36 ReceiverRoster(handoff: Box<Handoff>) in AdminOp,
        37 Reach(node: Addr) in AdminOp,
        38 TrustWithout(trust: Box<Trust>) in AdminOp,
        39 Census in AdminOp,
        40 StatusOf(node: Addr) in AdminOp,
    }
    write {
        Op::Peer(op) => Flat::Peer(op),
    }
    read {
        Flat::Peer(op) => Op::Peer(op),
    }
}

table! {
    PeerOp as "PeerOp" {
        0 CurrencyOf(account: AccountId) in PeerOp,
        1 CurrenciesOf(accounts: Vec<AccountId>) in PeerOp,
        2 Deliver(delivery: Arc<Delivery>) in PeerOp,
        3 Expect(handoff: Box<Handoff>) in PeerOp,
        4 Import { handoff: Box<Handoff>, parcel: Box<Parcel>, is_sealed: bool } in PeerOp,
        5 Load(key: Key) in PeerOp,
        6 Cut { key: Key, number: u64 } in PeerOp,
        7 Cursors { key: Key, number: u64, streams: Vec<Stream> } in PeerOp,
        8 Capacity in PeerOp,
        9 Keep(order: Box<Order>) in PeerOp,
        10 Copy { key: Key, backup: BackupName, cut: u64 } in PeerOp,
        11 EndCopy { key: Key, backup: BackupName } in PeerOp,
        12 InFlight { key: Key, number: u64, cursors: Cursors } in PeerOp,
        13 CheckedImport { handoff: Box<Handoff>, parcel: Box<Parcel>, is_sealed: bool, checksum: u64 } in PeerOp,
        14 Release { record: Box<NodeRecord>, is_withdrawn: bool } in PeerOp,
        15 Census(prefix: Prefix) in PeerOp,
    }
    write {}
    read {}
}
