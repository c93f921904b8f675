//! Which of its connections a node answers another on. The others are played by bare sockets.

use std::{
    io::{ErrorKind, Read, Write},
    net::{TcpListener, TcpStream},
};

use access::Membership;
use ledger::Timestamp;
use wire::{Addr, Grant, Hello, MAX_FRAME_BYTES, Packet, PeerMessage};

use crate::harness::{Bench, TEST_TIMEOUT, eventually};

struct Peer {
    socket: TcpStream,
    heard: Vec<u8>,
}

impl Peer {
    /// Dials the first node, and gives the listener's address as its name.
    fn dial(bench: &Bench, name: &TcpListener) -> Peer {
        let socket = TcpStream::connect(bench.cluster.nodes[0].addr.as_str()).unwrap();
        socket.set_read_timeout(Some(TEST_TIMEOUT)).unwrap();
        let secret = Membership::read(&bench.cluster.authority.node()).unwrap().secret().unwrap().clone();
        let mut peer = Peer { socket, heard: Vec::new() };
        peer.say(&Hello::Node(name.local_addr().unwrap().to_string().as_str().into(), secret));
        assert_eq!(peer.hear::<Addr>(), bench.cluster.nodes[0].addr);
        peer
    }

    fn say(&mut self, message: &impl serde::Serialize) {
        let mut bytes = Vec::new();
        wire::encode(message, &mut bytes);
        self.socket.write_all(&bytes).unwrap();
    }

    fn hear<T: serde::de::DeserializeOwned>(&mut self) -> T {
        loop {
            let mut rest = &self.heard[..];
            if let Some(message) = wire::decode(&mut rest, MAX_FRAME_BYTES).unwrap() {
                self.heard = rest.to_vec();
                return message;
            }
            let mut buffer = [0; 4096];
            let count = self.socket.read(&mut buffer).unwrap();
            assert!(count > 0, "the node hung up");
            self.heard.extend(&buffer[..count]);
        }
    }

    fn ask_to_join(&mut self) {
        self.say(&packet(None, PeerMessage::Join));
    }

    fn expect_welcome(&mut self) {
        assert!(matches!(self.hear::<Packet>().messages[..], [PeerMessage::Welcome(_), ..]));
    }
}

pub fn packet(cluster: Option<wire::ClusterId>, message: PeerMessage) -> Packet {
    let (clock, condition, tokens) = (Timestamp(0), <_>::default(), <_>::default());
    Packet {
        format: wire::Formats::OF_THIS_BUILD.newest,
        cluster,
        clock,
        leader_load: 0,
        queueing_ms: 0,
        health: Default::default(),
        reaches_archive: true,
        trusted_time: None,
        cut: 0,
        condition,
        tokens,
        messages: vec![message],
    }
}

fn listen() -> TcpListener {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    listener.set_nonblocking(true).unwrap();
    listener
}

/// As after a power cut, which closes nothing.
#[test]
fn a_node_that_dials_again_is_answered_there_though_its_old_connection_seems_open() {
    let (bench, address) = (Bench::start(1), listen());
    let mut runs = Vec::new();
    for _ in 0..3 {
        let mut run = Peer::dial(&bench, &address);
        run.ask_to_join();
        run.expect_welcome();
        runs.push(run);
    }
    assert!(address.accept().is_err(), "one connection is enough");
}

/// As when a machine that was given up for dead comes back, and its address has gone to its replacement.
#[test]
fn a_second_process_with_the_same_name_does_not_keep_the_answers_from_the_first() {
    let (bench, address) = (Bench::start(1), listen());
    let (mut rightful, mut twin) = (Peer::dial(&bench, &address), Peer::dial(&bench, &address));
    let (socket, _) = eventually(|| {
        twin.ask_to_join();
        rightful.ask_to_join();
        address.accept().ok()
    });
    socket.set_read_timeout(Some(TEST_TIMEOUT)).unwrap();
    let mut called = Peer { socket, heard: Vec::new() };
    assert!(matches!(called.hear(), Hello::Node(..)));
    called.expect_welcome();
}

#[test]
fn a_revocation_names_a_node_that_has_the_tokens_though_no_list_has_it_yet() {
    let (bench, name) = (Bench::start(1), TcpListener::bind("127.0.0.1:0").unwrap());
    let (_, id) = bench.token(Grant::unlimited("thief"));
    let cluster =
        bench.cluster.nodes[0].remote().status().unwrap().cluster_config.map(|cluster_config| cluster_config.cluster);
    let mut newcomer = Peer::dial(&bench, &name);
    newcomer.say(&packet(cluster, PeerMessage::WhichTokens(Default::default())));
    while !newcomer.hear::<Packet>().messages.iter().any(|message| matches!(message, PeerMessage::Tokens { .. })) {}

    let revoked = bench.runtime.block_on(bench.client.revoke_token(id)).unwrap().unwrap();
    assert_eq!(revoked.unconfirmed, [name.local_addr().unwrap().to_string().as_str().into()]);
}

/// Followers start an election when the link breaks, and thousands of clients' sockets take the kernel long to close.
#[test]
fn a_killed_node_closes_its_links_before_its_clients_connections() {
    let (mut bench, address) = (Bench::start(1), listen());
    let mut peer = Peer::dial(&bench, &address);
    let connect = |_| TcpStream::connect(bench.cluster.nodes[0].addr.as_str()).unwrap();
    let mut clients = Vec::from_iter((0..500).map(connect));
    // Connections are accepted in order, so the node has all of those once it has answered this.
    Peer::dial(&bench, &listen());

    let (node, youngest) = (&mut bench.cluster.nodes[0], clients.last_mut().unwrap());
    peer.socket.set_nonblocking(true).unwrap();
    std::thread::scope(|scope| {
        scope.spawn(|| node.kill());
        let _ = youngest.read_to_end(&mut Vec::new());
        let end = peer.socket.read_to_end(&mut Vec::new());
        assert!(!end.is_err_and(|error| error.kind() == ErrorKind::WouldBlock), "the link is still open");
    });
}
