//! Links: how this node reaches others. The core thread reads and writes them itself, so that no number of clients can
//! delay a heartbeat. Packets are dropped whenever keeping them would be costly, since the protocol allows for loss.
//!
//! Two nodes share one channel, so that TCP's acknowledgements ride on answers. Whoever first has a packet dials, and
//! closes the channel when it is idle. Every channel is read, so nothing but that saving depends on their choosing alike.

use std::{
    io::{self, ErrorKind},
    net::{SocketAddr, ToSocketAddrs},
    thread,
    time::{Duration, Instant},
};

use access::{Membership, Tls};
use mio::Registry;
use node::Event;
use rustc_hash::FxHashMap;
use slab::Slab;
use wire::{Addr, Hello, Packet};

use crate::{
    channel::{CONNECT_TIMEOUT, Channel, Origin},
    inbox::{Message, Postbox},
    source::Source,
};

const IDLE: Duration = Duration::from_secs(30);

/// A link that has this much waiting takes no more.
const UNSENT_BYTES: usize = 16 << 20;
/// What one channel may bring to one pass.
const READ_BYTES: usize = 1 << 20;

/// The pause after a failure. A node that comes back must hear its leader before its own election timer runs out.
const BACKOFF: Duration = Duration::from_millis(50);

const COMPLAIN_EVERY: Duration = Duration::from_secs(60);

/// Each look-up of a name has a thread, because one that hangs must not hold up the others.
const MAX_LOOKUPS: usize = 16;

pub struct Links {
    own: Addr,
    membership: Membership,
    postbox: Postbox,
    registry: Registry,
    links: FxHashMap<Addr, Link>,
    channels: Slab<Channel>,
    /// Beyond this many links, or dialled channels, the one that has been idle longest goes.
    most: usize,
    /// Channels that have input, each once, and those that may have output.
    ready: Vec<usize>,
    fed: Vec<usize>,
    buffer: Vec<u8>,
    lookups: usize,
    next_sweep: Instant,
}

struct Link {
    state: State,
    /// Frames that wait for a channel.
    waiting: Vec<u8>,
    last_used: Instant,
    failures: usize,
    complained: Option<Instant>,
}

#[derive(Clone, Copy, PartialEq)]
enum State {
    Down { retry_at: Instant },
    Resolving,
    Through(usize),
}

impl Links {
    pub fn new(own: Addr, membership: Membership, postbox: Postbox, registry: Registry) -> Links {
        let (links, channels, ready, fed) = Default::default();
        let (most, buffer, next_sweep) = (crate::seats::most_links(), vec![0; READ_BYTES], Instant::now());
        Links { own, membership, postbox, registry, links, channels, most, ready, fed, buffer, lookups: 0, next_sweep }
    }

    /// Holds a packet until [`Links::flush`].
    pub fn send(&mut self, now: Instant, to: &Addr, packet: Packet) {
        let link = self.link(now, to);
        let State::Through(slot) = link.state else {
            if link.waiting.len() < UNSENT_BYTES {
                wire::encode(&packet, &mut link.waiting);
            }
            return self.reach(now, to);
        };
        let channel = &mut self.channels[slot];
        channel.last_used = now;
        if channel.frames.len() == 0 {
            self.fed.push(slot);
        }
        if channel.frames.len() < UNSENT_BYTES {
            channel.queue(now, packet);
        }
    }

    pub fn flush(&mut self, now: Instant) {
        if now >= self.next_sweep {
            self.next_sweep = now + BACKOFF / 2;
            self.sweep(now);
        }
        while let Some(slot) = self.fed.pop() {
            if let Some(Err(error)) = self.channels.get_mut(slot).map(Channel::flush) {
                self.close(now, slot, &error);
            }
        }
    }

    pub fn wake(&mut self, slot: usize, event: &mio::event::Event) {
        let Some(channel) = self.channels.get_mut(slot) else { return };
        let was_ready = channel.has_input();
        channel.wake(event);
        if channel.has_input() && !was_ready {
            self.ready.push(slot);
        }
        self.fed.push(slot);
    }

    pub fn has_input(&self) -> bool {
        !self.ready.is_empty()
    }

    pub fn receive(&mut self, now: Instant, mut deliver: impl FnMut(Event)) {
        for slot in std::mem::take(&mut self.ready) {
            let channel = &mut self.channels[slot];
            match channel.receive(now, &mut self.buffer, &mut deliver) {
                Ok(()) if channel.has_input() => self.ready.push(slot),
                Ok(()) => {}
                Err(error) => self.close(now, slot, &error),
            }
            self.look_for_twin(now, slot);
        }
    }

    /// Takes over a channel that another node opened. It would not have done so if an older one still worked, unless
    /// both dialled at once. Then the lower address keeps its own.
    pub fn adopt(&mut self, now: Instant, mut channel: Channel) {
        wire::encode(&self.own, &mut channel.frames.bytes);
        let (to, state) = (channel.to.clone(), self.link(now, &channel.to).state);
        let Ok(slot) = self.add(channel) else { return };
        let has_crossed = matches!(state, State::Through(own)
            if matches!(self.channels[own].origin, Origin::Dialled(at) if now < at + CONNECT_TIMEOUT));
        if !has_crossed || to < self.own {
            if let State::Through(old) = state {
                self.channels[old].displaced = Some(now);
            }
            self.switch(now, &to, slot);
        }
    }

    /// If a displaced channel goes on speaking, two processes may have one name, as when a machine comes back after its
    /// address went to another. Only dialling shows which of them has the address.
    fn look_for_twin(&mut self, now: Instant, slot: usize) {
        if let Some(channel) = self.channels.get_mut(slot)
            && channel.displaced.take_if(|at| now >= *at + CONNECT_TIMEOUT).is_some()
            && let Some(link) = self.links.get_mut(&channel.to)
            && matches!(link.state, State::Through(other) if !self.channels[other].is_dialled())
        {
            link.state = State::Down { retry_at: now };
        }
    }

    pub fn resolved(&mut self, now: Instant, addr: &Addr, found: &[SocketAddr]) {
        self.lookups -= 1;
        let Some(link) = self.links.get_mut(addr).filter(|link| link.state == State::Resolving) else { return };
        // A name may have several addresses, of which the node listens on one.
        match found.get(link.failures % found.len().max(1)) {
            Some(&target) => self.dial(now, addr, target),
            None => link.fail(now),
        }
    }

    fn link(&mut self, now: Instant, addr: &Addr) -> &mut Link {
        if self.links.len() == self.most && !self.links.contains_key(addr) {
            let (idlest, _) = self.links.iter().min_by_key(|(_, link)| link.last_used).expect("there are links");
            self.links.remove(&idlest.clone());
        }
        let state = State::Down { retry_at: now };
        let new = Link { state, waiting: Vec::new(), last_used: now, failures: 0, complained: None };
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
            Err(_) if look_up(addr.clone(), self.postbox.clone()).is_err() => link.fail(now),
            Err(_) => (link.state, self.lookups) = (State::Resolving, self.lookups + 1),
        }
    }

    fn dial(&mut self, now: Instant, addr: &Addr, target: SocketAddr) {
        let dialled = self.channels.iter().filter(|(_, channel)| channel.is_dialled());
        if self.channels.len() >= self.most && dialled.clone().count() >= self.most {
            let (idlest, _) = dialled.min_by_key(|(_, channel)| channel.last_used).expect("they were just counted");
            self.close(now, idlest, &ErrorKind::TimedOut.into());
        }
        let tls = self.membership.links.as_ref().map(Tls::client).transpose();
        let slot = tls.and_then(|tls| Channel::dial(now, addr.clone(), target, tls)).and_then(|mut channel| {
            let hello = Hello::Node(self.own.clone(), self.membership.credentials.secret().clone());
            wire::encode(&hello, &mut channel.frames.bytes);
            self.add(channel)
        });
        match slot {
            Ok(slot) => self.switch(now, addr, slot),
            Err(_) => self.link(now, addr).fail(now),
        }
    }

    fn add(&mut self, mut channel: Channel) -> io::Result<usize> {
        let slot = self.channels.vacant_key();
        channel.register(&self.registry, Source::Link(slot))?;
        self.ready.push(slot);
        self.fed.push(slot);
        Ok(self.channels.insert(channel))
    }

    fn switch(&mut self, now: Instant, addr: &Addr, slot: usize) {
        let link = self.link(now, addr);
        link.state = State::Through(slot);
        let waiting = std::mem::take(&mut link.waiting);
        self.channels[slot].frames.bytes.extend(waiting);
    }

    fn close(&mut self, now: Instant, slot: usize, error: &io::Error) {
        let Channel { to, .. } = self.channels.remove(slot);
        self.ready.retain(|&ready| ready != slot);
        let Some(link) = self.links.get_mut(&to).filter(|link| link.state == State::Through(slot)) else { return };
        if error.kind() == ErrorKind::InvalidData && link.complained.is_none_or(|at| now > at + COMPLAIN_EVERY) {
            link.complained = Some(now);
            tracing::warn!("cannot link to {to}: {error}; give every node the same --credentials");
        }
        link.fail(now);
    }

    fn sweep(&mut self, now: Instant) {
        let is_spent = |it: &Channel| it.is_overdue(now) || it.is_dialled() && now >= it.last_used + IDLE;
        let spent = Vec::from_iter(self.channels.iter().filter(|(_, it)| is_spent(it)).map(|(slot, _)| slot));
        spent.into_iter().for_each(|slot| self.close(now, slot, &ErrorKind::TimedOut.into()));
        self.links.retain(|_, link| matches!(link.state, State::Through(_)) || now < link.last_used + IDLE);
        let waiting = self.links.iter().filter(|(_, link)| !link.waiting.is_empty());
        Vec::from_iter(waiting.map(|(addr, _)| addr.clone())).iter().for_each(|addr| self.reach(now, addr));
    }
}

impl Link {
    fn fail(&mut self, now: Instant) {
        (self.state, self.waiting) = (State::Down { retry_at: now + BACKOFF }, Vec::new());
        self.failures += 1;
    }
}

fn look_up(addr: Addr, postbox: Postbox) -> io::Result<()> {
    let work = move || {
        let found = addr.as_str().to_socket_addrs().map_or(Vec::new(), Iterator::collect);
        postbox.post(Message::Resolved(addr, found));
    };
    thread::Builder::new().name("look-up".into()).spawn(work).map(drop)
}
