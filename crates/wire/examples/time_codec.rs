//! Times the encoding and decoding of plain payments: `cargo run --release --example time_codec`.

use std::{hint::black_box, time::Instant};

use types::{Timestamp, Transfer, TransferId};
use wire::{Op, Request, RequestDecoder};

const PAYMENTS: u64 = 1000;

/// Nanoseconds for each payment, in the fastest of many runs.
fn time(mut run: impl FnMut()) -> f64 {
    let once = |_| {
        let start = Instant::now();
        run();
        start.elapsed()
    };
    (0..10_000).map(once).min().unwrap().as_nanos() as f64 / PAYMENTS as f64
}

fn main() {
    let payment = |n: u64| {
        let (id, amount) = (TransferId::new(Timestamp(1_800_000_000_000), n.into()), 250.try_into().unwrap());
        let transfer = Transfer { id, from: u128::from(1_000_000 + n).into(), to: 1002.into(), amount };
        Request::new((1 << 62) + n, false, Op::pay(transfer.into()))
    };
    let (requests, mut frame) = (Vec::from_iter((0..PAYMENTS).map(payment)), Vec::new());
    let encode = time(|| {
        frame.clear();
        wire::encode(black_box(&requests), &mut frame);
    });
    let decode = time(|| {
        let (mut decoder, mut input) = (RequestDecoder::default(), black_box(&frame[..]));
        while let Some(request) = decoder.next(&mut input).unwrap() {
            black_box(&request);
        }
    });
    let decode_whole = time(|| _ = black_box(wire::decode::<Vec<Request>>(&mut black_box(&frame[..]), usize::MAX)));
    println!(
        "ns for each payment: {encode:.1} to encode, {decode:.1} to decode singly, {decode_whole:.1} to decode in a list"
    );
}
