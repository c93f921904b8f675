//! Callers connect though names are slow to resolve, and some addresses never answer.

use std::{
    net::{SocketAddr, TcpStream},
    process::{Command, Output},
    time::Instant,
};

use socket2::{Domain, Socket, Type};

use crate::{
    places::refusing_server,
    up::{PROGRAM, Up},
};

/// While this is kept, the address ignores connections, as a listener does whose queue is full.
fn silence(address: &str) -> (Socket, TcpStream) {
    let address: SocketAddr = address.parse().unwrap();
    let listener = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
    listener.set_reuse_address(true).unwrap();
    listener.bind(&address.into()).and_then(|()| listener.listen(0)).unwrap();
    (listener, TcpStream::connect(address).unwrap())
}

pub fn with_slow_names(command: &mut Command) -> Output {
    let dir = tempfile::tempdir().unwrap();
    let (source, library) =
        (concat!(env!("CARGO_MANIFEST_DIR"), "/tests/clients/slow_names.c"), dir.path().join("names.so"));
    assert!(
        Command::new("cc").args(["-shared", "-fPIC", source, "-ldl", "-o"]).arg(&library).status().unwrap().success()
    );
    command.env("LD_PRELOAD", library).output().unwrap()
}

#[test]
#[ignore = "long"]
fn a_node_is_reached_by_a_slow_name_whose_first_address_is_silent() {
    let up = Up::with_accounts(1, 1);
    let _silent = silence(&up.addr(0).replace("127.0.0.1", "127.0.0.2"));
    let output =
        with_slow_names(up.command("balance 1").env("PENNYRAIL_NODE", up.addr(0).replace("127.0.0.1", "node.test")));
    assert!(output.status.success(), "{output:?}");
}

#[test]
#[ignore = "long"]
fn silent_nodes_in_a_list_are_not_waited_for_in_turn() {
    let up = Up::with_accounts(1, 1);
    let nodes = Vec::from_iter((1..=9).rev().map(|host| up.addr(0).replace("127.0.0.1", &format!("127.0.0.{host}"))));
    let _silent = Vec::from_iter(nodes[..8].iter().map(|node| silence(node)));
    let began = Instant::now();
    let output = up.command("balance 1").env("PENNYRAIL_NODE", nodes.join(",")).output().unwrap();
    // Each is given 2 s.
    assert!(output.status.success() && began.elapsed().as_secs() < 16, "{output:?}");
}

#[test]
#[ignore = "long"]
fn an_archive_is_reached_by_a_slow_name_with_a_silent_address() {
    let (url, requests) = refusing_server();
    let _silent = silence(&url.replace("http://127.0.0.1", "127.0.0.2"));
    let from = url.replace("127.0.0.1", "store.test") + "/bucket/ledger";
    let mut list = Command::new(PROGRAM);
    let output =
        with_slow_names(list.env_clear().envs(crate::s3::CREDENTIALS).args(["backups", "list", "--from", &from]));
    assert!(requests.try_recv().is_ok(), "{output:?}");
}
