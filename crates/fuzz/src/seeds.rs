//! Valid inputs to start from: what two nodes say and write while they take payments, split and merge.

use std::collections::BTreeMap;

use disk::{File, Folder, Memory};
use ledger::{AccountId, Prefix, Transfer, TransferId};
use node::{Effect, SnapshotId, SnapshotWrite};
use serde::Serialize;
use wire::{Hello, Op, Policy, Request};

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
        let (mut seeds, mut rig) = (Seeds::default(), Rig::new(2));
        let (mut requests, mut slices) = (Vec::new(), BTreeMap::new());
        rig.run(200, |effect| seeds.watch(effect, &mut slices));
        for op in script() {
            requests.push(Request::new(1, false, op.clone()));
            seeds.frames.push(frame(&requests[requests.len() - 1..]));
            seeds.requests.push(postcard::to_stdvec(&requests).unwrap());
            rig.ask(op);
            for _ in 0..8 {
                rig.run(5, |effect| seeds.watch(effect, &mut slices));
                seeds.folders.extend(rig.nodes.iter().map(|(folder, _)| image(folder)));
            }
        }
        seeds
            .frames
            .extend([frame(&Hello::Client("pny_0".into())), frame(&Hello::Node("n1:7100".into(), "pny_1".into()))]);
        let transfer =
            br#"{"from": "1001", "to": "01a2f0c8-7b10-7c3e-9d41-5be0a6f2c917", "amount": 2, "wait": "settled"}"#;
        let http: [[&[u8]; 2]; 4] = [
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

    fn watch(&mut self, effect: &Effect, slices: &mut BTreeMap<SnapshotId, Vec<Vec<u8>>>) {
        match effect {
            Effect::Send(_, packet) => self.frames.push(frame(packet)),
            Effect::Respond(_, response) => self.frames.push(frame(std::slice::from_ref(response))),
            Effect::Snapshot(id, SnapshotWrite::Append(slice)) => slices.entry(*id).or_default().push(slice.to_vec()),
            Effect::Snapshot(id, SnapshotWrite::Finish) => self.snapshots.push(slices[id].join(SEPARATOR)),
            _ => {}
        }
    }
}

fn script() -> Vec<Op> {
    let currency = "PNY".parse().unwrap();
    let open = |id: u128| Op::Open { account: id.into(), currency };
    let pay = |n: u128| {
        let (from, amount) = (AccountId::reserve(currency), 300.try_into().unwrap());
        Op::Pay(Transfer { id: TransferId::new(EPOCH, n), from, to: (n % 5).into(), amount })
    };
    let mut script = vec![Op::Issue { currency, supply: 2000.try_into().unwrap() }];
    script.extend((0..4).map(open).chain((0..2).map(pay)).chain([Op::Split(Prefix::ROOT)]).chain((1..9).map(pay)));
    script.extend([Op::Read(1.into()), Op::Audit, Op::Merge("1".parse().unwrap()), Op::Routes, Op::Status]);
    script.extend([Op::SetPolicy(Policy { split_above: Some(1), ..Policy::default() }), Op::Trust(Prefix::ROOT)]);
    script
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
