//! What a node does with frames that no client of ours would send.

use std::{
    io::{Read, Write},
    net::TcpStream,
    time::Duration,
};

use ledger::Transfer;
use wire::{Answer, DataOp, Denial, Hello, MAX_FRAME_BYTES, Op, PeerOp, Request, Response};

use crate::up::{NODES, Up, new_key};

fn frame<T: serde::Serialize>(message: &T) -> Vec<u8> {
    let mut bytes = Vec::new();
    wire::encode(message, &mut bytes);
    bytes
}

fn first_answer(node: &str, bytes: &[u8]) -> Answer {
    let mut socket = TcpStream::connect(node).unwrap();
    socket.set_read_timeout(Some(Duration::from_secs(30))).unwrap();
    socket.write_all(bytes).unwrap();
    let mut received = Vec::new();
    loop {
        let mut byte = [0];
        socket.read_exact(&mut byte).unwrap();
        received.extend(byte);
        if let Some(responses) = wire::decode::<Vec<Response>>(&mut &received[..], MAX_FRAME_BYTES).unwrap() {
            return responses[0].answer.clone();
        }
    }
}

#[test]
fn a_bad_frame_is_explained_and_stops_no_node() {
    let up = Up::with_accounts(1, 2);
    let request = |op| frame(&vec![Request::new(1, true, op)]);
    let to_itself =
        Transfer { id: new_key().parse().unwrap(), from: 1.into(), to: 1.into(), amount: 1.try_into().unwrap() };
    // An amount is the last field, and the type cannot hold this one.
    let mut of_nothing = request(Op::Data(DataOp::Pay(Transfer { to: 2.into(), ..to_itself })));
    *of_nothing.last_mut().unwrap() = 0;

    let hello = frame(&Hello::Client(up.token.as_str().into()));
    let cases = [
        ([&hello[..], &[0xff; 4]].concat(), "over the limit"),
        ([&hello[..], &[0; 4]].concat(), "not a Pennyrail message"),
        ([&hello[..], &[4, 0, 0, 0, wire::VERSION, 0xff, 0xff, 0x7f]].concat(), "not a Pennyrail message"),
        ([&hello[..], &of_nothing].concat(), "not a Pennyrail message"),
        ([&hello[..], &request(Op::Data(DataOp::Pay(to_itself)))].concat(), "different accounts"),
    ];
    for node in 0..NODES {
        for (bytes, hint) in &cases {
            let answer = first_answer(up.addr(node), bytes);
            assert!(matches!(&answer, Answer::Invalid(why) if why.contains(hint)), "{bytes:?} got {answer:?}");
        }
        let of_a_node = [&hello[..], &request(Op::Peer(PeerOp::Capacity))].concat();
        assert_eq!(first_answer(up.addr(node), &of_a_node), Answer::Denied(Denial::Forbidden));
        assert_eq!(up.request(node, "GET", "/healthz", None, "").status, 200);
    }
    assert_eq!([1, 2].map(|account| up.balance(account)), [100, 100]);
}
