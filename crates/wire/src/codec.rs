//! The bytes of operations. On the wire all audiences share one flat numbering, which only this file knows.
//!
//! **Invariant:** a row of a table never changes, and a new one goes at the end. The samples of each format pin the rows.
//!
//! Version 0.3.0 sends some operations as special cases of others: with a version that nothing reaches, or with a *tag* in the request's id.
//! Those shapes are read, and go with format 6. Each such operation is written in a row of its own, which that version reads too.

use std::sync::Arc;

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use types::{
    AccountId, Amount, ClearCap, Currency, Cursors, Delivery, FeedQuery, FreezeProbe, Handoff, Instruction, Key,
    Opener, Parcel, Prefix, Query, ReceiptId, SetFrozen, Stream, Told, Transfer, TransferId, table,
};

use crate::{
    Addr, AdminOp, BackupName, DataOp, Fingerprint, Format, Intent, NodeRecord, NodesDigest, Op, Order, PeerOp, Policy,
    PolicyDigest, PolicyEdit, Relay, Request, RouteVersion, Token, TokenId, Trust,
};

/// Names a variant of one of the enums, as a pattern or as a value.
macro_rules! variant {
    (DataOp [$($variant:tt)*]) => { Op::Data(DataOp::$($variant)*) };
    (AdminOp [$($variant:tt)*]) => { Op::Admin(AdminOp::$($variant)*) };
    ($other:ident [$($variant:tt)*]) => { $other::$($variant)* };
}

/// The number of the row `Peer`.
pub(crate) const PEER_OP: u32 = 19;

/// No policy or node record reaches this version, so an order that names it only learns the present one.
const NO_VERSION: Option<u64> = Some(u64::MAX);

/// No shard is so deep that the last key is its lowest.
fn no_shard() -> Prefix {
    Prefix::of(Key(u64::MAX), 64)
}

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
        11 SetPolicy(policy: Box<Policy>),
        12 NodeRecords in AdminOp,
        13 Assign(node: Addr, intent: Intent),
        14 Trust(prefix: Prefix),
        15 Audit in AdminOp,
        16 Backup(number: u64) in AdminOp,
        17 Tokens,
        18 PutToken(token: Arc<Token>, nodes: NodesDigest),
        19 Peer(op: PeerOp),
        20 WhoLeads { key: Key, known: RouteVersion } in DataOp,
        21 PayWith(instruction: Box<Instruction>) in DataOp,
        22 SetFrozen(change: SetFrozen),
        23 ReleaseHold { account: AccountId, id: TransferId } in DataOp,
        24 ReadHold { account: AccountId, id: TransferId } in DataOp,
        25 Upgrade(format: Format) in AdminOp,
        26 TokensAfter(after: Option<Fingerprint>) in AdminOp,
        27 TokenAt(node: Addr, number: u64) in AdminOp,
        28 PutTokenAt(node: Addr, token: Arc<Token>, nodes: NodesDigest) in AdminOp,
        29 TrustWithoutArchive(prefix: Prefix) in AdminOp,
        30 EditPolicy(edit: Box<PolicyEdit>),
        31 EditPolicyIf(edit: Box<PolicyEdit>, known: Vec<PolicyDigest>, version: Option<u64>),
        32 OpenAs { account: AccountId, currency: Currency, opener: Opener } in DataOp,
        33 IssueAs { currency: Currency, supply: Amount, opener: Opener } in DataOp,
        34 AssignIf(node: Addr, intent: Intent, version: Option<u64>),
        35 TrustBrokenLogs(prefix: Prefix),
        36 ReceiverRoster(handoff: Box<Handoff>) in AdminOp,
        37 Reach(node: Addr) in AdminOp,
        38 TrustWithout(trust: Box<Trust>) in AdminOp,
        39 Census in AdminOp,
        40 StatusOf(node: Addr) in AdminOp,
        41 SetReplicasIf(edit: Box<PolicyEdit>, replicas: u8, version: u64) in AdminOp,
        42 Salvage(step: Box<crate::SalvageStep>) in AdminOp,
        43 Feed(query: Box<FeedQuery>) in DataOp,
        44 ClearCap(order: Box<ClearCap>) in DataOp,
        45 Resume(key: Key) in AdminOp,
        46 Admit(request: Box<(AccountId, TransferId)>),
        47 Paused in AdminOp,
        48 RehearsalFeed(query: Box<FeedQuery>) in DataOp,
        49 Rebuild(survivor: crate::ReplicaId) in AdminOp,
        50 AdmitAsTold(line: Box<types::Admission>),
        51 Policy in AdminOp,
        52 ProbeOpen { account: AccountId, currency: Currency } in DataOp,
        53 ProbeIssue { currency: Currency, supply: Amount } in DataOp,
        54 ProbeFrozen { account: AccountId, frozen: bool, version: u64 },
        55 ProbeAssign(node: Addr, intent: Intent) in AdminOp,
        56 ProbeEdit(edit: Box<PolicyEdit>, known: Vec<PolicyDigest>) in AdminOp,
        57 NodeVersion(node: Addr) in AdminOp,
        58 MayTrust in AdminOp,
        59 StatusAndFacts in AdminOp,
        60 Pause(key: Key) in AdminOp,
        61 MakePocket { account: AccountId, name: types::PocketName } in DataOp,
        62 ReadCaps(account: AccountId) in DataOp,
        63 Find(query: Box<types::FindQuery>) in DataOp,
        64 SetLabels(change: Box<types::SetLabels>) in DataOp,
        65 AuditInFull in AdminOp,
        66 Shipped in AdminOp,
        67 Scribing in AdminOp,
        68 Backlogs in AdminOp,
    }
    write {
        Op::Admin(AdminOp::Admit(line)) if line.2 == Told::default() && line.3 == types::ToldEffects::NONE => Flat::Admit(&(line.0, line.1).into()),
        Op::Admin(AdminOp::Admit(line)) => Flat::AdmitAsTold(line),
        Op::Peer(op) => Flat::Peer(op),
        Op::Data(DataOp::SetFrozen(change)) => Flat::SetFrozen(change),
        Op::Admin(AdminOp::EditPolicyIf(edit, known, version)) => Flat::EditPolicyIf(edit, known, &Some(*version)),
        Op::Admin(AdminOp::AssignIf(node, intent, version)) => Flat::AssignIf(node, intent, &Some(*version)),
        Op::Admin(AdminOp::Retired) => Flat::Tokens,
        Op::Data(DataOp::ProbeFrozen(FreezeProbe { account, frozen, version })) => Flat::ProbeFrozen { account, frozen, version },
    }
    read {
        Flat::Peer(op) => Op::Peer(op),
        Flat::Admit(request) => Op::Admin(AdminOp::Admit((request.0, request.1, Told::default(), types::ToldEffects::NONE).into())),
        Flat::AdmitAsTold(line) => Op::Admin(AdminOp::Admit(line)),
        Flat::ProbeFrozen { account, frozen, version } => {
            Op::Data(DataOp::ProbeFrozen(FreezeProbe { account, frozen, version }))
        },
        // The shapes of version 0.3.0.
        Flat::Assign(node, intent) => Op::Admin(AdminOp::ProbeAssign(node, intent)),
        Flat::SetFrozen(change) => Op::Data(change.as_probe().map_or(DataOp::SetFrozen(change), DataOp::ProbeFrozen)),
        Flat::EditPolicyIf(edit, known, NO_VERSION) => Op::Admin(AdminOp::ProbeEdit(edit, known)),
        Flat::AssignIf(node, Intent::Drain, NO_VERSION) => Op::Admin(AdminOp::NodeVersion(node)),
        Flat::Trust(prefix) if prefix == no_shard() => Op::Admin(AdminOp::MayTrust),
        // What is left of their rows.
        Flat::EditPolicyIf(edit, known, Some(version)) => Op::Admin(AdminOp::EditPolicyIf(edit, known, version)),
        Flat::AssignIf(node, intent, Some(version)) => Op::Admin(AdminOp::AssignIf(node, intent, version)),
        Flat::EditPolicyIf(.., None) | Flat::AssignIf(.., None) | Flat::SetPolicy(_) | Flat::EditPolicy(_) | Flat::Trust(_)
        | Flat::TrustBrokenLogs(_) | Flat::Tokens | Flat::PutToken(..) => Op::Admin(AdminOp::Retired),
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
        16 Lull(key: Key) in PeerOp,
        17 LogToken { key: Key, token: Arc<Token> } in PeerOp,
        18 ConfirmRevocation(token: Arc<Token>) in PeerOp,
        19 Poll(poll: Arc<crate::Poll>) in PeerOp,
        20 IsUnsealed { key: Key, handoff: Box<Handoff> } in PeerOp,
        21 GroupStatus(group: types::GroupId) in PeerOp,
        22 Cashiers { under: Prefix, top_up: Option<Box<(AccountId, types::TransferId)>> } in PeerOp,
    }
    write {}
    read {}
}

/// The top 16 bits of a tagged id. No caller gives any other call an id so high.
const TAG: u64 = 0xf0f0 << 48;
const TAG_MASK: u64 = 0xffff << 48;

#[inline]
pub(crate) fn is_tagged(id: u64) -> bool {
    id & TAG_MASK == TAG
}

impl Op {
    /// The id of a client's request for this operation, from its own number for the call. The response repeats the id. A tag asks for the tokens of any records in the answer, which a node is always given.
    #[inline]
    pub fn clients_request_id(&self, number: u64) -> u64 {
        match self {
            Op::Data(DataOp::Search(_) | DataOp::Feed(_) | DataOp::RehearsalFeed(_)) => TAG | number & !TAG_MASK,
            _ => number,
        }
    }

    /// What this operation's row means in a request with a tagged id. Unless it is inlined, every request is copied once more.
    #[inline(always)]
    fn with_tag(self) -> Op {
        match self {
            Op::Data(DataOp::Open { account, currency }) => Op::Data(DataOp::ProbeOpen { account, currency }),
            Op::Data(DataOp::Issue { currency, supply }) => Op::Data(DataOp::ProbeIssue { currency, supply }),
            Op::Admin(AdminOp::Status) => Op::Admin(AdminOp::StatusAndFacts),
            Op::Admin(AdminOp::Audit) => Op::Admin(AdminOp::AuditInFull),
            op => op,
        }
    }
}

#[derive(Serialize, Deserialize)]
#[serde(rename = "Request")]
struct FlatRequest<O> {
    id: u64,
    relay: Relay,
    token: TokenId,
    op: O,
}

impl Serialize for Request {
    #[inline]
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Request { id, relay, token, ref op } = *self;
        FlatRequest { id, relay, token, op }.serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Request {
    #[inline]
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let FlatRequest::<Op> { id, relay, token, op } = FlatRequest::deserialize(deserializer)?;
        Ok(Request { id, relay, token, op: if is_tagged(id) { op.with_tag() } else { op } })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// `row` is the row's number and its fields, which postcard writes as it does a variant.
    fn assert_bytes(op: Op, id: u64, row: impl Serialize) {
        let bytes = postcard::to_stdvec(&(id, Relay::No, TokenId::NONE, row)).unwrap();
        assert_eq!(postcard::from_bytes(&bytes), Ok(Request::new(id, false, op)));
    }

    #[test]
    fn operations_that_share_a_row_differ_by_the_tag_of_format_3() {
        fn assert_pair(plain: Op, tagged: Op, row: impl Serialize) {
            assert_bytes(plain, 7, &row);
            assert_bytes(tagged, 0xf0f0_0000_0000_0007, &row);
        }
        use {AdminOp::*, DataOp::*, Op::*};
        let (account, currency, supply) = (AccountId::from(9), "PNY".parse().unwrap(), Amount::MAX);
        let (node, intent) = (|| Addr::from("n1"), Intent::Released);
        assert_pair(Data(Open { account, currency }), Data(ProbeOpen { account, currency }), (4u8, account, currency));
        assert_pair(Data(Issue { currency, supply }), Data(ProbeIssue { currency, supply }), (5u8, currency, supply));
        assert_pair(Admin(Status), Admin(StatusAndFacts), 10u8);
        assert_pair(Admin(Audit), Admin(AuditInFull), 15u8);
        assert_bytes(Admin(ProbeAssign(node(), intent)), 0xf0f0_0000_0000_0007, (13u8, node(), intent));
    }

    #[test]
    fn operations_that_share_a_row_differ_by_the_values_of_format_3() {
        use {AdminOp::*, Op::*};
        let (account, node, edit) = (AccountId::from(9), || Addr::from("n1"), Box::<PolicyEdit>::default);
        let probe = FreezeProbe { account, frozen: true, version: 3 };
        assert_bytes(Data(DataOp::ProbeFrozen(probe)), 7, (22u8, account, true, u64::MAX, 3u64));
        let change = SetFrozen { account, frozen: true, version: 3, nonce: u64::MAX };
        assert_bytes(Data(DataOp::SetFrozen(change)), 7, (22u8, account, true, 3u64, u64::MAX));
        assert_bytes(Admin(ProbeEdit(edit(), Vec::new())), 7, (31u8, edit(), 0u8, Some(u64::MAX)));
        assert_bytes(Admin(EditPolicyIf(edit(), Vec::new(), 3)), 7, (31u8, edit(), 0u8, Some(3u64)));
        assert_bytes(Admin(NodeVersion(node())), 7, (34u8, node(), Intent::Drain, Some(u64::MAX)));
        assert_bytes(Admin(AssignIf(node(), Intent::Drain, 3)), 7, (34u8, node(), Intent::Drain, Some(3u64)));
        assert_bytes(Admin(MayTrust), 7, (14u8, u64::MAX, 64u8));
    }

    fn assert_read(row: impl Serialize, op: Op) {
        assert_eq!(postcard::from_bytes(&postcard::to_stdvec(&row).unwrap()), Ok(op));
    }

    fn assert_row(row: impl Serialize, op: Op) {
        assert_eq!(postcard::to_stdvec(&op), postcard::to_stdvec(&row));
        assert_read(row, op);
    }

    #[test]
    fn each_of_those_is_written_in_a_row_of_its_own() {
        use {AdminOp::*, DataOp::*, Op::*};
        let (account, currency, supply) = (AccountId::from(9), "PNY".parse().unwrap(), Amount::MAX);
        let (node, edit) = (|| Addr::from("n1"), Box::<PolicyEdit>::default);
        assert_row((52u8, account, currency), Data(ProbeOpen { account, currency }));
        assert_row((53u8, currency, supply), Data(ProbeIssue { currency, supply }));
        assert_row((54u8, account, true, 3u64), Data(ProbeFrozen(FreezeProbe { account, frozen: true, version: 3 })));
        assert_row((55u8, node(), Intent::Drain), Admin(ProbeAssign(node(), Intent::Drain)));
        assert_row((56u8, edit(), 0u8), Admin(ProbeEdit(edit(), Vec::new())));
        assert_row((57u8, node()), Admin(NodeVersion(node())));
        assert_row(58u8, Admin(MayTrust));
        assert_row(59u8, Admin(StatusAndFacts));
    }

    #[test]
    fn an_order_without_a_version_is_read_as_one_that_changes_nothing() {
        let (node, edit, retired) = (|| Addr::from("n1"), Box::<PolicyEdit>::default, || Op::Admin(AdminOp::Retired));
        assert_read((11u8, Policy::default()), retired());
        assert_read((30u8, edit()), retired());
        assert_read((31u8, edit(), 0u8, None::<u64>), retired());
        for intent in [Intent::Serve, Intent::Drain, Intent::Released, Intent::Removed] {
            assert_read((13u8, node(), intent), Op::Admin(AdminOp::ProbeAssign(node(), intent)));
            assert_read((34u8, node(), intent, None::<u64>), retired());
        }
    }
}
