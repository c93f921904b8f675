//! Where a retry goes. The nodes are listeners that answer nothing, and the tests play their answers.

use std::{io::Write, net::TcpListener};

use access::Credentials;

use super::*;
use crate::{load::Part, scenario::Source};

/// One client of four nodes, with an idle connection to each of the first `connected`.
fn client(connected: usize) -> (HttpClients, [TcpListener; 4]) {
    let listeners = [(); 4].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
    let nodes = listeners.iter().map(|it| it.local_addr().unwrap().to_string().as_str().into()).collect();
    let text = include_str!("../../../../../scenarios/zone-out.toml").into();
    let (source, credentials) =
        (Source { text, scale: 1.0, seed: None, http: true, routed: false }, Credentials::new("token"));
    let mut scenario = source.read().unwrap();
    scenario.clients.count = 0;
    let orders = Orders { source, part: Part::WHOLE, nodes, credentials, has_own_cores: false };
    let mut clients = HttpClients::connect(&scenario, &orders).unwrap();
    clients.pools.push(Pool::default());
    for _ in 0..connected {
        let purpose = clients.next_purpose(0, None);
        let key = clients.sockets.connect(0, &clients.nodes[purpose.node], purpose).unwrap();
        clients.pools[0].open.push(key);
        clients.pools[0].idle.push_back((key, Duration::ZERO));
    }
    (clients, listeners)
}

impl HttpClients {
    fn read(&mut self) {
        self.start(Duration::ZERO, 0, Ask::Read(AccountId::from(1)), Ticket::default());
    }

    fn connection_of(&self, call: usize) -> Option<usize> {
        let carries = |key: &usize| {
            self.sockets[*key].purpose.request.as_ref().is_some_and(|it| it.exchange.calls().contains(&call))
        };
        self.pools[0].open.iter().copied().find(carries)
    }

    /// Answers a call with a 503, and gives its connection.
    fn refuse(&mut self, call: usize) -> usize {
        let key = self.connection_of(call).unwrap();
        self.sockets[key].unread.extend(b"HTTP/1.1 503 Service Unavailable\r\ncontent-length: 0\r\n\r\n");
        self.hear(Duration::ZERO, key, &mut false).unwrap();
        self.serve_queues(Duration::ZERO, 0);
        key
    }
}

#[test]
fn a_call_asks_every_node_before_it_asks_any_again() {
    let (mut clients, _listeners) = client(2);
    clients.read();
    let nodes = [(); 4].map(|()| {
        let key = clients.refuse(0);
        clients.enqueue(Duration::ZERO, 0);
        clients.sockets[key].purpose.node
    });
    assert_eq!(nodes, [1, 0, 2, 3]);
}

#[test]
fn a_retry_takes_a_connection_that_is_free_before_a_new_one_is_open() {
    let (mut clients, _listeners) = client(2);
    clients.read();
    clients.read();
    clients.refuse(0);
    clients.enqueue(Duration::ZERO, 0);
    let freed = clients.refuse(1);
    assert_eq!((clients.connection_of(0), clients.pools[0].spares), (Some(freed), 1));
}

#[test]
fn a_client_warms_up_at_a_node_that_is_slow_enough_to_give_a_pulse() {
    let (mut clients, [listener, ..]) = client(0);
    let node = std::thread::spawn(move || {
        let (mut socket, _) = listener.accept().unwrap();
        socket
            .write_all(b"HTTP/1.1 102 Processing\r\n\r\nHTTP/1.1 404 Not Found\r\ncontent-length: 0\r\n\r\n")
            .unwrap();
        socket
    });
    clients.warm_up(&[0]).unwrap();
    node.join().unwrap();
}
