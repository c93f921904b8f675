//! The targets. Each returns whether it took its input as valid.

use std::fmt::Debug;

use disk::{Disk, File, Folder, Memory, Standing};
use http::parse;
use ledger::{AccountId, Currency, Restore};
use node::Now;
use serde::{Serialize, de::DeserializeOwned};
use wire::{Hello, MAX_FRAME_BYTES, MAX_REQUEST_BYTES, Op, Packet, Request, RequestDecoder, Response};

use crate::{
    parts,
    rig::{self, MAX_DEPTH, Rig},
};

/// The decoder, for each kind of frame.
pub fn frames(input: &[u8]) -> bool {
    clients_frame(input);
    frame::<Hello>(input) | frame::<Vec<Request>>(input) | frame::<Vec<Response>>(input) | frame::<Packet>(input)
}

/// A node decodes a client's requests one at a time. None may be long or a node's, and a frame must read as it does whole.
fn clients_frame(input: &[u8]) {
    let (mut decoder, mut rest, mut requests) = (RequestDecoder::default(), input, Vec::new());
    while let Ok(Some(request)) = decoder.next(&mut rest) {
        assert!(
            !matches!(request.op, Op::Peer(_)) && postcard::to_stdvec(&request).unwrap().len() <= MAX_REQUEST_BYTES
        );
        requests.push(format!("{request:?}"));
    }
    if let Ok(Some(whole)) = wire::decode::<Vec<Request>>(&mut &input[..], MAX_FRAME_BYTES) {
        assert!(whole.iter().zip(&requests).all(|(one, other)| format!("{one:?}") == *other));
    }
}

/// What decodes must print, and must survive being passed on.
fn frame<T: Serialize + DeserializeOwned + Debug>(mut input: &[u8]) -> bool {
    let Ok(Some(message)) = wire::decode::<T>(&mut input, MAX_FRAME_BYTES) else { return false };
    let mut again = Vec::new();
    wire::encode(&message, &mut again);
    let passed_on = wire::decode::<T>(&mut &again[..], MAX_FRAME_BYTES).unwrap().unwrap();
    assert_eq!(format!("{message:?}"), format!("{passed_on:?}"));
    true
}

/// Whatever a client can say, to a node that serves.
pub fn requests(input: &[u8]) -> bool {
    let Ok(requests) = postcard::from_bytes::<Vec<Request>>(input) else { return false };
    let mut rig = Rig::new(1);
    rig.run(45, |_| {});
    for request in requests {
        // The id also says how long to wait, so that requests meet at every distance.
        let ticks = (request.id.wrapping_add(3) % 8) as u32;
        rig.request(request);
        rig.run(ticks, |_| {});
    }
    rig.run(15, |_| {});
    true
}

/// A data folder, from its files up to a started node.
pub fn files(input: &[u8]) -> bool {
    starts(disk(input, |_| {}))
}

/// The same with every checksum made right, so that the mutations reach the node's and the ledger's decoders, and
/// then the rules that apply the entries.
pub fn resealed_files(input: &[u8]) -> bool {
    starts(disk(input, reseal))
}

fn starts(disk: Disk<Memory>) -> bool {
    startup::open(disk, &rig::config(0), None, Now::default())
        .is_ok_and(|opened| opened.standing == Standing::Unvouched)
}

fn disk(input: &[u8], change: fn(&mut [u8])) -> Disk<Memory> {
    let (folder, mut parts) = (Memory::default(), parts(input));
    while let (Some(name), Some(contents)) = (parts.next(), parts.next()) {
        let mut contents = contents.to_vec();
        change(&mut contents);
        folder.create(&String::from_utf8_lossy(name).replace('/', "")).unwrap().write(0, &contents).unwrap();
    }
    rig::disk(&folder, &Memory::default())
}

/// A label's checksum comes first and covers 44 bytes. A record's comes last, after a header of 32 and its body.
/// A record starts with a salt, which is the label's third word in a log and its second in a snapshot. Padding lies between syncs.
fn reseal(file: &mut [u8]) {
    let Some((label, mut rest)) = file.split_first_chunk_mut::<48>() else { return };
    let checksum = crc32fast::hash(&label[4..]);
    label[..4].copy_from_slice(&checksum.to_le_bytes());
    let salt = if label[32..40] == [0; 8] { &label[24..32] } else { &label[32..40] };
    while let Some(start) = rest.windows(8).position(|word| word == salt) {
        rest = &mut rest[start..];
        let Some(&shape) = rest.get(24..).and_then(<[u8]>::first_chunk) else { return };
        let Some((record, after)) = rest.split_at_mut_checked(36 + (u64::from_le_bytes(shape) >> 1) as usize) else {
            return;
        };
        let (covered, checksum) = record.split_last_chunk_mut().unwrap();
        *checksum = crc32fast::hash(covered).to_le_bytes();
        rest = after;
    }
}

/// A snapshot's slices, from a file or from a leader.
pub fn snapshot(input: &[u8]) -> bool {
    let mut restore = Restore::new(MAX_DEPTH, ledger::HashSecret::new(0));
    parts(input).find_map(|slice| restore.absorb(slice).transpose()).is_some_and(|shard| shard.is_ok())
}

/// Each kind of path, query, key and body.
pub fn http(input: &[u8]) -> bool {
    let mut parts = parts(input);
    let (key, body) = (parts.next().unwrap_or_default(), parts.next().unwrap_or_default());
    let segment = String::from_utf8_lossy(key);
    let _ =
        (parse::text::<AccountId>("id", &segment), parse::text::<Currency>("code", &segment), parse::page(&segment));
    parse::transfer(&[key], body).is_ok()
        | parse::hold(&[key], body).is_ok()
        | parse::batch(body).is_ok()
        | parse::supply(body).is_ok()
        | parse::currency(body).is_ok()
        | parse::prefix(body).is_ok()
}
