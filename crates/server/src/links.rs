//! Links: how this node reaches others. The event loop reads and writes them itself, so that no number of clients can
//! delay a heartbeat. Packets are dropped whenever keeping them would be costly, since the protocol allows for loss.
//!
//! Two nodes share one connection, so that TCP's acknowledgements ride on answers. Whoever first has a packet dials, and
//! closes the connection when it is idle. Every connection is read, so nothing but that saving depends on their choosing alike.
//! A node whose dial fails writes to a connection that the other opened, so a pair needs only one of them to get through.

#![expect(clippy::disallowed_types, reason = "the keys are nodes' addresses, which no caller chooses")]

use std::{
    collections::{BTreeMap, BTreeSet},
    io::{self, ErrorKind},
    net::SocketAddr,
    thread,
    time::{Duration, Instant},
};

use access::{Membership, Tls};
use mio::{Events, Poll, Registry};
use node::Event;
use rustc_hash::FxHashMap;
use slab::Slab;
use wire::{Addr, Envelope, FrameError, Hello, Packet, PacketCounts, Payload, PeerMessage};

use crate::{
    inbox::{InboxSender, Message},
    net::peer_connection::{CONNECT_TIMEOUT, Origin, PeerConnection},
    net::poller::Poller,
    net::source::Source,
};

const IDLE_TIMEOUT: Duration = Duration::from_secs(30);

/// A link that has this much waiting takes no more.
const MAX_UNSENT_BYTES: usize = 16 << 20;
/// What one connection may bring to one pass.
const READ_BYTES: usize = 1 << 20;

/// The pause after a failure. A node that comes back must hear its leader before its own election timer runs out.
const BACKOFF: Duration = Duration::from_millis(50);
/// For gossip, probes and questions about the time, the pause doubles up to this. After a power cut, the nodes that start first
/// would otherwise dial the others tens of thousands of times a second.
const MAX_BACKOFF: Duration = Duration::from_millis(500);

/// The time between two sweeps of the links while any is being opened, and otherwise.
const SWEEP_INTERVAL: [Duration; 2] = [Duration::from_millis(25), Duration::from_secs(1)];

const WARNING_INTERVAL: Duration = Duration::from_secs(60);

/// Each look-up of a name has a thread, because one that hangs must not hold up the others.
const MAX_LOOKUPS: usize = 16;

pub struct PeerLinks {
    own: Addr,
    membership: Membership,
    to_loop: InboxSender,
    registry: Registry,
    /// Has the connections that carry only envelopes, in place of `registry`.
    overlay: Poller,
    links: FxHashMap<Addr, PeerLink>,
    connections: Slab<PeerConnection>,
    /// Beyond this many links, or dialled connections, the one that has been idle longest goes.
    max_links: usize,
    /// Channels that have input, each once, and those that may have output.
    ready: Vec<usize>,
    fed: Vec<usize>,
    /// Those that have been given packets in this pass, in that order.
    given: Vec<usize>,
    /// Nodes whose links have failed, of which the node has yet to be told.
    broken: Vec<Addr>,
    buffer: Vec<u8>,
    lookups: usize,
    last_sweep: Instant,
    /// Whether a link may be waiting for a connection, or need a new one.
    needs_watching: bool,
}

struct PeerLink {
    state: State,
    /// Frames that wait for a connection.
    waiting: Vec<u8>,
    last_used: Instant,
    /// The dials that have not reached the node. Each moves the link on to its name's next address.
    failures: usize,
    /// The first of those since it was last in touch with the node.
    first_failure: Option<Instant>,
    last_warning: Option<Instant>,
}

#[derive(Clone, Copy, PartialEq)]
enum State {
    Down { retry_at: Instant },
    Resolving,
    Through(usize),
}

impl PeerLinks {
    pub fn new(own: Addr, membership: Membership, to_loop: InboxSender, registry: Registry) -> io::Result<PeerLinks> {
        let (links, connections, ready, fed, given) = Default::default();
        let (max_links, buffer, last_sweep) = (crate::net::fd_budget::max_links(), vec![0; READ_BYTES], Instant::now());
        Ok(PeerLinks {
            own,
            membership,
            to_loop,
            registry,
            overlay: Poller::new(Poll::new()?),
            links,
            connections,
            max_links,
            ready,
            fed,
            given,
            broken: Vec::new(),
            buffer,
            lookups: 0,
            last_sweep,
            needs_watching: false,
        })
    }

    /// Holds a packet until [`PeerLinks::flush`].
    pub fn send(&mut self, now: Instant, to: &Addr, packet: Packet) {
        let link = self.link(now, to);
        let State::Through(slot) = link.state else {
            if link.is_resting(now) && !packet.messages.is_empty() && packet.messages.iter().all(is_repeated_anyway) {
                return;
            }
            if link.waiting.len() < MAX_UNSENT_BYTES {
                wire::encode_packet(&packet, &mut link.waiting);
            }
            self.needs_watching = true;
            return self.reach(now, to);
        };
        let connection = &mut self.connections[slot];
        connection.last_used = now;
        if connection.frames.len() == 0 {
            self.given.push(slot);
        }
        if connection.frames.len() < MAX_UNSENT_BYTES {
            connection.queue(now, packet);
        }
    }

    /// When [`PeerLinks::flush`] must be called again, to retry a link. None if every link in use is open.
    pub fn next_sweep(&self) -> Option<Instant> {
        self.needs_watching.then(|| self.last_sweep + SWEEP_INTERVAL[0])
    }

    pub fn flush(&mut self, now: Instant) {
        if now >= self.next_sweep().unwrap_or(self.last_sweep + SWEEP_INTERVAL[1]) {
            self.sweep(now);
        }
        // The last is sent first, and the node has given its most urgent packets first.
        self.fed.extend(self.given.drain(..).rev());
        while let Some(slot) = self.fed.pop() {
            let Some(connection) = self.connections.get_mut(slot) else { continue };
            let registries = [&self.registry, self.overlay.registry()];
            if let Err(error) =
                connection.flush().and_then(|()| connection.refile(now, registries, Source::PeerLink(slot)))
            {
                self.close(now, slot, &error);
            }
        }
    }

    /// The sockets of connections that carry only the overlay's envelopes. Those are passed on at the node's next beat,
    /// so the event loop need not wake for them before it.
    pub fn overlay_poller(&self) -> &Poller {
        &self.overlay
    }

    /// Takes note of the event loop's events, and of the overlay's.
    pub fn wake(&mut self, events: &Events) -> io::Result<()> {
        self.overlay.take_events()?;
        for event in events.iter().chain(self.overlay.events()) {
            let Source::PeerLink(slot) = event.token().into() else { continue };
            let Some(connection) = self.connections.get_mut(slot) else { continue };
            let was_ready = connection.has_input();
            connection.wake(event);
            if connection.has_input() && !was_ready {
                self.ready.push(slot);
            }
            self.fed.push(slot);
        }
        Ok(())
    }

    /// What has been sent to each node since the last call, and how much of it was lost.
    pub fn take_counts(&mut self) -> Vec<(Addr, PacketCounts)> {
        let connections = self.connections.iter_mut();
        let counts = connections.filter_map(|(_, it)| it.take_counts().map(|counts| (it.to.clone(), counts))).collect();
        self.needs_watching |= self.connections.iter().any(|(_, it)| it.may_be_overdue());
        counts
    }

    /// For a drill: drops this percentage of the TCP segments that come from each of these nodes.
    pub fn inject_loss(&mut self, percent: &BTreeMap<Addr, u8>) {
        for (_, connection) in &mut self.connections {
            connection.inject_loss(percent.get(&connection.to).copied().unwrap_or(0));
        }
    }

    pub fn has_input(&self) -> bool {
        !self.ready.is_empty() || !self.broken.is_empty()
    }

    pub fn receive(&mut self, now: Instant, mut deliver: impl FnMut(Event)) {
        for slot in std::mem::take(&mut self.ready) {
            let connection = &mut self.connections[slot];
            match connection.receive(now, &mut self.buffer, &mut deliver) {
                Ok(()) if connection.has_input() => self.ready.push(slot),
                Ok(()) => {}
                Err(error) => self.close(now, slot, &error),
            }
            self.look_for_twin(now, slot);
        }
        self.broken.drain(..).map(Event::Disconnected).for_each(deliver);
    }

    /// Takes over a connection that another node opened. It would not have done so if an older one still worked, unless
    /// both dialled at once. Then the lower address keeps its own.
    pub fn adopt(&mut self, now: Instant, mut connection: PeerConnection) {
        wire::encode(&self.own, &mut connection.frames.bytes);
        let (to, state) = (connection.to.clone(), self.link(now, &connection.to).state);
        let Ok(slot) = self.add(connection) else { return };
        let has_crossed = matches!(state, State::Through(own)
            if matches!(self.connections[own].origin, Origin::Dialled(at) if now < at + CONNECT_TIMEOUT));
        if !has_crossed || to < self.own {
            if let State::Through(old) = state {
                self.connections[old].displaced = Some(now);
            }
            self.switch(now, &to, slot);
        }
    }

    /// If a displaced connection goes on speaking, two processes may have one name, as when a machine comes back after its
    /// address went to another. Only dialling shows which of them has the address.
    fn look_for_twin(&mut self, now: Instant, slot: usize) {
        if let Some(connection) = self.connections.get_mut(slot)
            && connection.displaced.take_if(|at| now >= *at + CONNECT_TIMEOUT).is_some()
            && let Some(link) = self.links.get_mut(&connection.to)
            && matches!(link.state, State::Through(other) if !self.connections[other].is_dialled())
        {
            link.state = State::Down { retry_at: now };
        }
    }

    pub fn resolved(&mut self, now: Instant, addr: &Addr, found: &[SocketAddr]) {
        self.lookups -= 1;
        let Some(link) = self.links.get_mut(addr).filter(|link| link.state == State::Resolving) else { return };
        // A name may have several addresses, of which the node listens on one. They are sorted, since a name server may rotate them.
        let found = BTreeSet::from_iter(found);
        if let Some(&&target) = found.iter().nth(link.failures % found.len().max(1)) {
            return self.dial(now, addr, target);
        }
        if link.may_warn(now) {
            tracing::warn!("cannot link to {addr}: its name does not resolve");
        }
        self.give_up_dial(now, addr, Vec::new());
    }

    fn link(&mut self, now: Instant, addr: &Addr) -> &mut PeerLink {
        if self.links.len() == self.max_links && !self.links.contains_key(addr) {
            let (idlest, _) =
                self.links.iter().min_by_key(|(_, link)| link.last_used).expect("there is no link to close");
            self.links.remove(&idlest.clone());
        }
        let state = State::Down { retry_at: now };
        let new = PeerLink {
            state,
            waiting: Vec::new(),
            last_used: now,
            failures: 0,
            first_failure: None,
            last_warning: None,
        };
        let link = self.links.entry(addr.clone()).or_insert(new);
        link.last_used = now;
        link
    }

    /// Dials, or looks the name up first, if a link that is down has waited long enough.
    fn reach(&mut self, now: Instant, addr: &Addr) {
        let Some(link) = self.links.get_mut(addr) else { return };
        if !matches!(link.state, State::Down { retry_at } if now >= retry_at) {
            return;
        }
        match addr.as_str().parse() {
            Ok(target) => self.dial(now, addr, target),
            Err(_) if self.lookups == MAX_LOOKUPS => {}
            Err(_) if look_up(addr.clone(), self.to_loop.clone()).is_err() => link.back_off(now),
            Err(_) => (link.state, self.lookups) = (State::Resolving, self.lookups + 1),
        }
    }

    fn dial(&mut self, now: Instant, addr: &Addr, target: SocketAddr) {
        let dialled = self.connections.iter().filter(|(_, connection)| connection.is_dialled());
        if self.connections.len() >= self.max_links && dialled.clone().count() >= self.max_links {
            let (idlest, _) = dialled
                .min_by_key(|(_, connection)| connection.last_used)
                .expect("there is no dialled connection to close");
            self.close(now, idlest, &ErrorKind::TimedOut.into());
        }
        self.needs_watching = true;
        let tls = self.membership.links.as_ref().map(Tls::client).transpose();
        let slot =
            tls.and_then(|tls| PeerConnection::dial(now, addr.clone(), target, tls)).and_then(|mut connection| {
                let hello = Hello::Node(self.own.clone(), self.membership.credentials.secret().clone());
                wire::encode(&hello, &mut connection.frames.bytes);
                self.add(connection)
            });
        match slot {
            Ok(slot) => self.switch(now, addr, slot),
            Err(_) => {
                self.give_up_dial(now, addr, Vec::new());
                self.broken.push(addr.clone());
            }
        }
    }

    fn add(&mut self, mut connection: PeerConnection) -> io::Result<usize> {
        let slot = self.connections.vacant_key();
        connection.register(&self.registry, Source::PeerLink(slot))?;
        self.ready.push(slot);
        self.fed.push(slot);
        Ok(self.connections.insert(connection))
    }

    fn switch(&mut self, now: Instant, addr: &Addr, slot: usize) {
        let link = self.link(now, addr);
        link.state = State::Through(slot);
        let waiting = std::mem::take(&mut link.waiting);
        self.connections[slot].frames.bytes.extend(waiting);
        self.fed.push(slot);
    }

    fn close(&mut self, now: Instant, slot: usize, error: &io::Error) {
        let connection = self.connections.remove(slot);
        let (to, has_reached) = (connection.to.clone(), connection.has_reached_node());
        self.ready.retain(|&ready| ready != slot);
        let Some(link) = self.links.get_mut(&to).filter(|link| link.state == State::Through(slot)) else { return };
        if error.kind() == ErrorKind::InvalidData && link.may_warn(now) {
            match error.get_ref().and_then(|cause| cause.downcast_ref()) {
                Some(FrameError::Version(_)) => tracing::warn!("cannot link to {to}: {error}"),
                _ => tracing::warn!(
                    "cannot link to {to}: {error}; give every node the same --credentials: one of these two has another \
                     cluster's, or has missed a step of `pennyrail rotate`"
                ),
            }
        }
        if has_reached {
            link.first_failure = None;
            link.back_off(now);
        } else {
            self.give_up_dial(now, &to, connection.into_unsent());
        }
        self.broken.push(to);
    }

    /// The `unsent` frames get one more dial. They may ask for votes, which Raft would do again only after a timeout.
    fn give_up_dial(&mut self, now: Instant, to: &Addr, unsent: Vec<u8>) {
        let Some(link) = self.links.get_mut(to) else { return };
        link.back_off(now);
        link.waiting = unsent;
        link.failures += 1;
        link.first_failure.get_or_insert(now);
        // The other node has no reason to dial again while its own connection is read.
        if let Some(accepted) = self.accepted_from(to) {
            self.switch(now, to, accepted);
        }
    }

    /// Of the connections that a node has opened to this one, the one that was last in use.
    fn accepted_from(&self, node: &Addr) -> Option<usize> {
        let accepted = self.connections.iter().filter(|(_, it)| it.to == *node && !it.is_dialled());
        accepted.max_by_key(|(_, it)| it.last_used).map(|(slot, _)| slot)
    }

    fn sweep(&mut self, now: Instant) {
        let is_spent =
            |it: &PeerConnection| it.is_overdue(now) || it.is_dialled() && now >= it.last_used + IDLE_TIMEOUT;
        let spent = Vec::from_iter(self.connections.iter().filter(|(_, it)| is_spent(it)).map(|(slot, _)| slot));
        for slot in spent {
            let connection = &self.connections[slot];
            if connection.is_overdue(now)
                && let Some(link) = self.links.get_mut(&connection.to)
                && link.may_warn(now)
            {
                tracing::warn!("the link to {} has timed out", connection.to);
            }
            self.close(now, slot, &ErrorKind::TimedOut.into());
        }
        self.links.retain(|_, link| matches!(link.state, State::Through(_)) || now < link.last_used + IDLE_TIMEOUT);
        let waiting = self.links.iter().filter(|(_, link)| !link.waiting.is_empty());
        let waiting = Vec::from_iter(waiting.map(|(addr, _)| addr.clone()));
        self.last_sweep = now;
        self.needs_watching = !waiting.is_empty() || self.connections.iter().any(|(_, it)| it.may_be_overdue());
        waiting.iter().for_each(|addr| self.reach(now, addr));
    }
}

impl PeerLink {
    /// Whether a warning is due. If so, it is counted as given.
    fn may_warn(&mut self, now: Instant) -> bool {
        let is_due = self.last_warning.is_none_or(|at| now > at + WARNING_INTERVAL);
        if is_due {
            self.last_warning = Some(now);
        }
        is_due
    }

    /// Whether its dials have failed for so long, and so lately, that only a packet which somebody waits for is worth another.
    fn is_resting(&self, now: Instant) -> bool {
        matches!((self.state, self.first_failure), (State::Down { retry_at }, Some(first))
            if now < retry_at + (retry_at - BACKOFF - first).min(MAX_BACKOFF) && retry_at > first + BACKOFF)
    }

    fn back_off(&mut self, now: Instant) {
        (self.state, self.waiting) = (State::Down { retry_at: now + BACKOFF }, Vec::new());
    }
}

/// A node sends these to dozens of others, whether or not they answer.
fn is_repeated_anyway(message: &PeerMessage) -> bool {
    use PeerMessage::{Forward, Gossip, WhatTime};
    matches!(message, Gossip(_) | WhatTime(_) | Forward(Envelope { payload: Payload::Probe, .. }))
}

fn look_up(addr: Addr, to_loop: InboxSender) -> io::Result<()> {
    let work = move || {
        let found = dial::resolve_blocking(addr.as_str()).unwrap_or_default();
        to_loop.post(Message::Resolved(addr, found));
    };
    thread::Builder::new().name("look-up".into()).spawn(work).map(drop)
}

#[cfg(test)]
mod tests {
    use std::{
        io::{Read, Write},
        net::{TcpListener, TcpStream},
    };

    use ledger::Timestamp;
    use wire::{MAX_FRAME_BYTES, ReplicaId, SnapshotSlice};

    use super::*;
    use crate::net::{fd_budget::FdBudget, loss::drop_incoming};

    const MB: u64 = 1 << 20;

    /// A slice of 512 KB, and a small numbered message that stands for a heartbeat.
    fn repeat(number: u64) -> Packet {
        let (to, contents) = (ReplicaId(1), vec![0; 512 << 10].into());
        let slice = SnapshotSlice { from: ReplicaId(2), to, term: 1, copy: 1, number: 0, contents, end: None };
        let messages =
            vec![PeerMessage::SnapshotAck { to, copy: 2, next: number }, PeerMessage::Snapshot(slice.into())];
        let (clock, condition, tokens) = (Timestamp(0), <_>::default(), <_>::default());
        Packet {
            format: wire::Formats::OF_THIS_BUILD.newest,
            cluster: None,
            clock,
            leader_load: 0,
            queueing_ms: 0,
            health: Default::default(),
            reaches_archive: true,
            trusted_time: None,
            cut: 0,
            condition,
            tokens,
            messages,
        }
    }

    /// Each of a turn's messages for one node may be a large parcel or a long list, and that node would close the connection.
    #[test]
    fn no_frame_is_sent_that_is_too_long_to_be_read() {
        let message = |(number, bytes): (u64, u64)| {
            let (to, contents) = (ReplicaId(1), vec![0; bytes as usize].into());
            PeerMessage::Snapshot(SnapshotSlice { from: to, to, term: 1, copy: 1, number, contents, end: None }.into())
        };
        let messages = Vec::from_iter((0..).zip([0, 33 * MB, 33 * MB, 64 * MB, 0]).map(message));
        // The links' clock stands still, or a busy machine would time out the dial while the packet is encoded.
        let (mut pair, began) = (Pair::new(), Instant::now());
        pair.links.send(began, &pair.peer, Packet { messages: messages.clone(), ..repeat(0) });
        pair.listener.set_nonblocking(false).unwrap();
        let (mut socket, _) = pair.listener.accept().unwrap();
        let reader = thread::spawn(move || {
            let mut bytes = Vec::new();
            socket.read_to_end(&mut bytes).map(|_| bytes).unwrap()
        });
        while pair.links.connections.iter().any(|(_, connection)| connection.frames.len() > 0) {
            assert!(began.elapsed() < Duration::from_secs(60), "the packet was not sent");
            pair.beat(began);
        }
        drop(pair);

        let heard = reader.join().unwrap();
        let mut heard = &heard[..];
        wire::decode::<Hello>(&mut heard, MAX_FRAME_BYTES).unwrap();
        let packets = std::iter::from_fn(|| wire::decode::<Packet>(&mut heard, MAX_FRAME_BYTES).unwrap());
        assert!(packets.flat_map(|packet| packet.messages).eq([0, 1, 2, 4].map(|nth| messages[nth].clone())));
    }

    /// A node's links, and a listener that stands for another node, whose address is the higher.
    struct Pair {
        links: PeerLinks,
        poll: Poll,
        listener: TcpListener,
        peer: Addr,
    }

    impl Pair {
        fn new() -> Pair {
            let (poll, listener) = (Poll::new().unwrap(), TcpListener::bind("127.0.0.1:0").unwrap());
            let (to_loop, _inbox) = InboxSender::new(poll.registry()).unwrap();
            let links =
                PeerLinks::new("0:1".into(), Membership::default(), to_loop, poll.registry().try_clone().unwrap())
                    .unwrap();
            listener.set_nonblocking(true).unwrap();
            Pair { links, poll, peer: listener.local_addr().unwrap().to_string().as_str().into(), listener }
        }

        /// One pass of the event loop, in which a small packet is sent.
        fn beat(&mut self, now: Instant) {
            self.pass(now, Packet { messages: Vec::new(), ..repeat(0) });
        }

        fn pass(&mut self, now: Instant, packet: Packet) {
            let mut events = Events::with_capacity(8);
            self.poll.poll(&mut events, Some(Duration::from_millis(5))).unwrap();
            self.links.wake(&events).unwrap();
            self.links.receive(now, drop);
            self.links.send(now, &self.peer, packet);
            self.links.flush(now);
        }

        fn beat_until_dialled(&mut self) -> TcpStream {
            let began = Instant::now();
            loop {
                assert!(began.elapsed() < Duration::from_secs(10), "no connection was opened");
                self.beat(Instant::now());
                if let Ok((socket, _)) = self.listener.accept() {
                    return socket;
                }
            }
        }
    }

    #[test]
    fn a_connection_wakes_the_event_loop_only_while_it_carries_more_than_envelopes() {
        let (mut pair, mut events) = (Pair::new(), Events::with_capacity(8));
        let (mut socket, mut name) = (pair.beat_until_dialled(), Vec::new());
        wire::encode(&pair.peer, &mut name);
        socket.write_all(&name).unwrap();
        socket.set_nodelay(true).unwrap();
        (0..2).for_each(|_| pair.beat(Instant::now()));
        let later = Instant::now() + Duration::from_secs(1);
        pair.beat(later);

        let probe = PeerMessage::Forward(Envelope::new(pair.peer.clone(), pair.peer.clone(), Payload::Probe));
        for (message, wakes) in [(probe.clone(), false), (PeerMessage::Join, false), (probe, true)] {
            let (mut frame, mut heard) = (Vec::new(), 0);
            pair.beat(later);
            wire::encode(&Packet { messages: vec![message], ..repeat(0) }, &mut frame);
            socket.write_all(&frame).unwrap();
            pair.poll.poll(&mut events, Some(Duration::from_millis(if wakes { 10_000 } else { 100 }))).unwrap();
            pair.links.wake(&events).unwrap();
            pair.links.receive(later, |_| heard += 1);
            pair.links.flush(later);
            assert_eq!((!events.is_empty(), heard), (wakes, 1));
        }
    }

    /// TCP alone would go on trying for a quarter of an hour.
    #[test]
    fn a_connection_that_dies_silently_is_replaced() {
        let mut pair = Pair::new();
        let first = pair.beat_until_dialled();
        drop_incoming((&first).into(), 100).unwrap();
        pair.beat_until_dialled();
    }

    #[test]
    fn a_names_live_address_is_found_though_they_rotate_and_is_dialled_first_from_then_on() {
        let (mut pair, name, now) = (Pair::new(), Addr::from("node.test:1"), Instant::now());
        let (mut found, mut events) =
            (["127.0.0.1:1".parse().unwrap(), pair.listener.local_addr().unwrap()], Events::with_capacity(8));
        let reached = [(); 3].map(|()| {
            pair.links.link(now, &name).state = State::Resolving;
            pair.links.lookups += 1;
            pair.links.resolved(now, &name, &found);
            found.rotate_left(1);
            let mut answered = None;
            while !pair.links.connections.is_empty() {
                assert!(now.elapsed() < Duration::from_secs(10), "the connection never ended");
                if let Ok((mut socket, _)) = pair.listener.accept() {
                    let mut frame = Vec::new();
                    wire::encode(&name, &mut frame);
                    socket.write_all(&frame).unwrap();
                    answered = Some(socket);
                }
                pair.poll.poll(&mut events, Some(Duration::from_millis(5))).unwrap();
                pair.links.wake(&events).unwrap();
                pair.links.receive(now, drop);
                pair.links.flush(now);
                if pair.links.connections.iter().any(|(_, it)| it.has_reached_node()) {
                    answered.iter().for_each(|socket| _ = socket.shutdown(std::net::Shutdown::Both));
                }
            }
            answered.is_some()
        });
        assert_eq!(reached, [false, true, true]);
    }

    #[test]
    fn a_node_that_is_down_is_seldom_dialled_for_gossip_and_often_for_anything_else() {
        let dials = |message: PeerMessage| {
            let (mut pair, began) = (Pair::new(), Instant::now());
            // The port stays this test's own, and refuses connections.
            socket2::SockRef::from(&pair.listener).shutdown(std::net::Shutdown::Read).unwrap();
            for now in (0..100).map(|step| began + BACKOFF * step) {
                pair.pass(now, Packet { messages: vec![message.clone()], ..repeat(0) });
            }
            pair.links.links[&pair.peer].failures
        };
        assert!((5..15).contains(&dials(PeerMessage::Gossip(Box::default()))));
        assert!(dials(PeerMessage::Join) > 40);
    }

    /// A leader may fail just then, and its followers have a second to elect another.
    #[test]
    fn a_link_is_dialled_again_about_half_a_second_after_its_cut_has_healed_at_the_latest() {
        let (mut pair, began) = (Pair::new(), Instant::now());
        drop_incoming((&pair.listener).into(), 100).unwrap();
        pair.beat(began);
        pair.beat(began + Duration::from_millis(475));
        assert!(pair.links.connections.is_empty(), "the dial that was lost is still waited for");
        pair.beat(began + Duration::from_millis(525));
        assert_eq!(pair.links.connections.len(), 1);
    }

    #[test]
    fn a_connection_is_replaced_before_tcp_has_backed_off_for_long() {
        let mut pair = Pair::new();
        let first = pair.beat_until_dialled();
        drop_incoming((&first).into(), 100).unwrap();
        let began = Instant::now();
        while pair.listener.accept().is_err() {
            pair.links.take_counts();
            pair.beat(Instant::now());
        }
        assert!(began.elapsed() < Duration::from_millis(1900), "it was replaced only when TCP gave up");
    }

    #[test]
    fn a_packet_that_is_sent_during_a_lost_dial_goes_with_the_next() {
        let (mut pair, began) = (Pair::new(), Instant::now());
        drop_incoming((&pair.listener).into(), 100).unwrap();
        pair.beat(began);
        drop_incoming((&pair.listener).into(), 0).unwrap();
        pair.links.send(began, &pair.peer, Packet { messages: vec![PeerMessage::Join], ..repeat(0) });
        [475, 525, 530].into_iter().for_each(|ms| pair.beat(began + Duration::from_millis(ms)));

        let ((mut socket, _), mut heard) = (pair.listener.accept().unwrap(), Vec::new());
        drop(pair);
        socket.read_to_end(&mut heard).unwrap();
        let mut heard = &heard[..];
        wire::decode::<Hello>(&mut heard, MAX_FRAME_BYTES).unwrap();
        let mut packets = std::iter::from_fn(|| wire::decode::<Packet>(&mut heard, MAX_FRAME_BYTES).unwrap());
        assert!(packets.any(|packet| packet.messages == [PeerMessage::Join]));
    }

    #[test]
    fn a_node_that_cannot_be_dialled_is_reached_through_the_connection_that_it_opened() {
        let pair = Pair::new();
        drop_incoming((&pair.listener).into(), 100).unwrap();
        assert_reached_through_its_own_connection(pair);
    }

    /// A proxy does that when it cannot reach the node behind it.
    #[test]
    fn so_is_one_whose_port_takes_each_connection_and_closes_it() {
        assert_reached_through_its_own_connection(Pair::new());
    }

    #[test]
    fn so_is_one_whose_port_refuses_connections() {
        assert_reached_through_its_own_connection(Pair { peer: "127.0.0.1:1".into(), ..Pair::new() });
    }

    fn assert_reached_through_its_own_connection(mut pair: Pair) {
        let began = Instant::now();
        pair.beat(began);

        let own_port = TcpListener::bind("127.0.0.1:0").unwrap();
        let mut peers_end = TcpStream::connect(own_port.local_addr().unwrap()).unwrap();
        let (socket, _) = own_port.accept().unwrap();
        socket.set_nonblocking(true).unwrap();
        let (socket, fd) = (mio::net::TcpStream::from_std(socket), FdBudget::new().take().unwrap());
        pair.links.adopt(began, PeerConnection::accepted(pair.peer.clone(), socket, None, fd, Vec::new()));
        for beat in 1..=40 {
            pair.beat(began + BACKOFF * beat);
            drop(pair.listener.accept());
        }

        drop(pair);
        let mut heard = Vec::new();
        peers_end.read_to_end(&mut heard).unwrap();
        let mut heard = &heard[..];
        wire::decode::<Addr>(&mut heard, MAX_FRAME_BYTES).unwrap();
        let packets = std::iter::from_fn(|| wire::decode::<Packet>(&mut heard, MAX_FRAME_BYTES).unwrap()).count();
        assert!(packets >= 20, "{packets} of 40 packets came");
    }

    #[test]
    fn a_link_that_is_sent_copies_faster_than_it_carries_them_loses_nothing_else_and_still_carries_copies() {
        let (mut poll, mut events) = (Poll::new().unwrap(), Events::with_capacity(8));
        let (to_loop, _inbox) = InboxSender::new(poll.registry()).unwrap();
        let mut links =
            PeerLinks::new("here:1".into(), Membership::default(), to_loop, poll.registry().try_clone().unwrap())
                .unwrap();
        let (listener, began) = (TcpListener::bind("127.0.0.1:0").unwrap(), Instant::now());
        let to = listener.local_addr().unwrap().to_string().as_str().into();
        links.send(began, &to, repeat(0));
        let (mut peer, _) = listener.accept().unwrap();
        peer.set_read_timeout(Some(Duration::from_millis(1))).unwrap();

        // In each pass the peer reads a quarter of a slice, until it has had far more than a link and its socket hold.
        let (mut heard, mut buffer, mut pass) = (Vec::new(), vec![0; 128 << 10], 0);
        while (heard.len() as u64) < 64 * MB {
            assert!(began.elapsed() < Duration::from_secs(60), "the copies have stopped");
            pass += 1;
            poll.poll(&mut events, Some(Duration::ZERO)).unwrap();
            links.wake(&events).unwrap();
            let now = began + Duration::from_micros(pass);
            links.send(now, &to, repeat(pass));
            links.flush(now);
            let count = peer.read(&mut buffer).unwrap_or(0);
            heard.extend_from_slice(&buffer[..count]);
        }

        let mut heard = &heard[..];
        wire::decode::<Hello>(&mut heard, MAX_FRAME_BYTES).unwrap();
        let packets = std::iter::from_fn(|| wire::decode::<Packet>(&mut heard, MAX_FRAME_BYTES).unwrap());
        let copies = packets.zip(0..).filter(|(Packet { messages, .. }, number)| {
            assert!(messages[0] == repeat(*number).messages[0], "heartbeat {number} was lost");
            messages.len() == 2
        });
        assert!(copies.count() > 100);
    }
}
