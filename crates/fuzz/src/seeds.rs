//! Valid inputs to start from: what two nodes say and write while they take payments, hold, freeze, split and merge.

use std::collections::BTreeMap;

use disk::{File, Folder, Memory};
use ledger::{
    AccountId, Cap, Closing, Fee, Hold, HoldTerm, Instruction, Period, Prefix, Query, ReceiptId, Rules, SetFrozen,
    Stream, Terms, Transfer, TransferId,
};
use node::{Effect, SnapshotId, SnapshotWrite};
use serde::Serialize;
use wire::{AdminOp, DataOp, Formats, Hello, MAX_REQUEST_BYTES, Op, PeerOp, Policy, Request, RouteVersion};

use crate::{
    SEPARATOR,
    rig::{EPOCH, Rig},
};

#[derive(Default)]
pub struct Seeds {
    pub frames: Vec<Vec<u8>>,
    /// The body of a client's frame.
    pub requests: Vec<Vec<u8>>,
    /// Names and contents in turn.
    pub folders: Vec<Vec<u8>>,
    pub snapshots: Vec<Vec<u8>>,
    /// A key, a query or a segment of a path, then a body.
    pub http: Vec<Vec<u8>>,
}

impl Seeds {
    pub fn gather() -> Seeds {
        let mut seeds = Seeds::default();
        [plain_script(), wallet_script(), costly_script()].into_iter().for_each(|script| seeds.play(script));
        seeds
            .frames
            .extend([frame(&Hello::Client("pny_0".into())), frame(&Hello::Node("n1:7100".into(), "pny_1".into()))]);
        // Only a node may send the first, and the second is a little too long.
        let forbidden = [Op::Peer(PeerOp::CurrenciesOf(vec![1.into(); 100])), with_fees(MAX_REQUEST_BYTES / 3)];
        seeds.frames.extend(
            forbidden.map(|op| frame(&[Op::Data(DataOp::Cluster), op].map(|op| Request::new(1, false, op))[..])),
        );
        let transfer =
            br#"{"from": "1001", "to": "01a2f0c8-7b10-7c3e-9d41-5be0a6f2c917", "amount": 2, "wait": "settled"}"#;
        let with_terms =
            br#"{"from": "1", "to": "2", "amount": 2, "reference": "order 7", "fees": [{"to": "3", "amount": 1}],
            "refund_of": "01a2f0c8-7b10-7c3e-9d41-5be0a6f2c918", "hold": "01a2f0c8-7b10-7c3e-9d41-5be0a6f2c919"}"#;
        let batch =
            br#"{"transfers": [{"id": "01a2f0c8-7b10-7c3e-9d41-5be0a6f2c917", "from": "1", "to": "2", "amount": 2,
            "reference": "order 7", "fees": [{"to": "3", "amount": 1}]}]}"#;
        let http: [[&[u8]; 2]; 7] = [
            [b"01a2f0c8-7b10-7c3e-9d41-5be0a6f2c917", with_terms],
            [b"01a2f0c8-7b10-7c3e-9d41-5be0a6f2c917", br#"{"account": "1", "amount": 2, "expires_in_s": 60}"#],
            [b"since=2027-01-05T07:00:00Z&until=2027-01-06T07:00:00.5%2B01:00", batch],
            [b"01a2f0c8-7b10-7c3e-9d41-5be0a6f2c917", transfer],
            [b"PNY", br#"{"supply": 1000000000}"#],
            [b"1001", br#"{"currency": "PNY"}"#],
            [b"cursor=7p1f.aaacdd90&limit=1000", br#"{"prefix": "01"}"#],
        ];
        seeds.http = http.map(|parts| parts.join(SEPARATOR)).into();
        seeds.folders.sort();
        seeds.folders.dedup();
        seeds
    }

    fn play(&mut self, script: Vec<Op>) {
        let (mut rig, mut requests, mut slices) = (Rig::new(2), Vec::new(), BTreeMap::new());
        rig.run(200, |effect| self.watch(effect, &mut slices));
        for op in script {
            requests.push(Request::new(1, false, op.clone()));
            self.frames.push(frame(&requests[requests.len() - 1..]));
            self.requests.push(postcard::to_stdvec(&requests).unwrap());
            rig.ask(op);
            for _ in 0..8 {
                rig.run(5, |effect| self.watch(effect, &mut slices));
                self.folders.extend(rig.nodes.iter().map(|(folder, _)| image(folder)));
            }
        }
    }

    fn watch(&mut self, effect: &Effect, slices: &mut BTreeMap<SnapshotId, Vec<Vec<u8>>>) {
        match effect {
            Effect::Send(_, packet) => self.frames.push(frame(packet)),
            Effect::Respond(_, responses) => self.frames.push(frame(&responses[..])),
            Effect::Snapshot(id, SnapshotWrite::Append(slice)) => slices.entry(*id).or_default().push(slice.to_vec()),
            Effect::Snapshot(id, SnapshotWrite::Finish) => self.snapshots.push(slices[id].join(SEPARATOR)),
            _ => {}
        }
    }
}

fn plain_script() -> Vec<Op> {
    let currency = "PNY".parse().unwrap();
    let open = |id: u128| Op::Data(DataOp::Open { account: id.into(), currency });
    let pay = |n: u128| {
        let (from, amount) = (AccountId::reserve(currency), 300.try_into().unwrap());
        Op::Data(DataOp::Pay(Transfer { id: TransferId::new(EPOCH, n), from, to: (n % 5).into(), amount }))
    };
    let mut script = vec![Op::Data(DataOp::Issue { currency, supply: 2000.try_into().unwrap() })];
    script.extend(
        (0..4).map(open).chain((0..2).map(pay)).chain([Op::Admin(AdminOp::Split(Prefix::ROOT))]).chain((1..9).map(pay)),
    );
    script.extend([
        Op::Data(DataOp::Read(1.into())),
        Op::Admin(AdminOp::Audit),
        Op::Admin(AdminOp::Merge("1".parse().unwrap())),
        Op::Data(DataOp::Routes),
        Op::Admin(AdminOp::Status),
    ]);
    script.extend([
        Op::Admin(AdminOp::EditPolicyIf(
            Box::new(Policy { split_above: Some(1), ..Policy::default() }.into()),
            Vec::new(),
            1,
        )),
        Op::Admin(AdminOp::Retired),
    ]);
    script
}

/// Terms, holds and freezes, on both sides of a split.
fn wallet_script() -> Vec<Op> {
    let currency = "PNY".parse().unwrap();
    let (reserve, rider, merchant) = (AccountId::reserve(currency), AccountId::from(1), AccountId::from(3));
    let (id, amount) = (|n| TransferId::new(EPOCH, n), 10.try_into().unwrap());
    let pay = |n, from, to, terms| {
        Op::Data(DataOp::PayWith(Box::new(Instruction { transfer: Transfer { id: id(n), from, to, amount }, terms })))
    };
    let hold = |n, seconds: u64| {
        Op::Data(DataOp::PayWith(Box::new(
            Hold { id: id(n), account: rider, amount, expires_in: seconds.try_into().unwrap() }.into(),
        )))
    };
    let sale =
        Terms { reference: "order 7".parse().ok(), fees: vec![Fee { to: rider, amount }; 3], ..Terms::default() };
    let cap = Cap { name: "fares".parse().unwrap(), period: 1, max: amount };
    let rules = Rules { up_to: true, cap: Some(cap), partial: true, ..Rules::default() };
    let freeze = SetFrozen { account: rider, frozen: true, version: 0, nonce: 1 };
    vec![
        Op::Data(DataOp::Issue { currency, supply: 2000.try_into().unwrap() }),
        Op::Data(DataOp::Open { account: rider, currency }),
        Op::Data(DataOp::Open { account: merchant, currency }),
        pay(0, reserve, merchant, sale.clone()),
        hold(1, 1),
        hold(2, 60),
        hold(3, 60),
        Op::Data(DataOp::SetFrozen(freeze)),
        Op::Admin(AdminOp::Split(Prefix::ROOT)),
        pay(4, reserve, merchant, sale),
        pay(5, merchant, reserve, Terms { refund_of: Some(id(0)), ..Terms::default() }),
        pay(6, rider, merchant, Terms { hold: Some(HoldTerm::Capture(id(2))), ..Terms::default() }),
        pay(7, merchant, reserve, Terms { refund_of: Some(id(4)), ..Terms::default() }.with(rules)),
        Op::pay(Closing { id: id(8), account: merchant, sweep_to: reserve }.into()),
        Op::Data(DataOp::ReadHold { account: rider, id: id(3) }),
        Op::Data(DataOp::ReleaseHold { account: rider, id: id(3) }),
        Op::Data(DataOp::SetFrozen(SetFrozen { nonce: 2, ..freeze })),
        Op::Data(DataOp::Search(Query::Statement {
            account: merchant,
            period: Period { since: EPOCH, ..Period::ALL },
            limit: 2,
            from: None,
        })),
        Op::Data(DataOp::Search(Query::Outcome { payer: reserve, id: id(0) })),
        Op::Data(DataOp::Search(Query::RefundMark { refunder: merchant, payer: reserve, id: id(0) })),
        Op::Data(DataOp::Cluster),
        Op::Admin(AdminOp::Backup(1)),
        Op::Admin(AdminOp::Upgrade(Formats::OF_THIS_BUILD.newest)),
    ]
}

/// The most expensive valid form of each request whose cost a caller chooses.
fn costly_script() -> Vec<Op> {
    let (currency, account) = ("PNY".parse().unwrap(), AccountId::from(1));
    let statement =
        |period| Op::Data(DataOp::Search(Query::Statement { account, period, limit: u16::MAX, from: None }));
    vec![
        Op::Data(DataOp::Issue { currency, supply: 2000.try_into().unwrap() }),
        Op::Data(DataOp::Open { account, currency }),
        Op::Admin(AdminOp::Split(Prefix::ROOT)),
        with_fees(Terms::MAX_FEES),
        statement(Period::ALL),
        statement(Period { until: EPOCH, ..Period::ALL }),
        Op::Data(DataOp::AwaitCredit {
            payee: account,
            receipt: ReceiptId { stream: Stream(Prefix::ROOT.first()), number: u64::MAX },
        }),
        Op::Data(DataOp::WhoLeads { key: account.key(), known: RouteVersion::NONE }),
        Op::Admin(AdminOp::NodeRecords),
    ]
}

fn with_fees(fees: usize) -> Op {
    let (from, to, amount) = (AccountId::reserve("PNY".parse().unwrap()), 1.into(), 1.try_into().unwrap());
    let terms =
        Terms { reference: "x".repeat(64).parse().ok(), fees: vec![Fee { to, amount }; fees], ..Terms::default() };
    Op::pay(Instruction { transfer: Transfer { id: TransferId::new(EPOCH, 0), from, to, amount }, terms })
}

fn frame(message: &(impl Serialize + ?Sized)) -> Vec<u8> {
    let mut bytes = Vec::new();
    wire::encode(message, &mut bytes);
    bytes
}

fn image(folder: &Memory) -> Vec<u8> {
    let file = |name: String| [name.clone().into_bytes(), folder.open(&name).unwrap().read_up_to(0, u64::MAX).unwrap()];
    folder.list().unwrap().into_iter().flat_map(file).collect::<Vec<_>>().join(SEPARATOR)
}
