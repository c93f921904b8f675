//! Links: the connections on which this node sends to others. One opens with the first packet for a node, and closes
//! when idle. Packets are dropped whenever keeping them would be costly, since the protocol allows for loss.

use std::{
    io::{self, ErrorKind},
    net::{SocketAddr, ToSocketAddrs},
    thread,
    time::{Duration, Instant},
};

use access::{Membership, Tls};
use mio::{Interest, Registry, net::TcpStream};
use rustc_hash::FxHashMap;
use slab::Slab;
use wire::{Addr, Hello, Packet};

use crate::{
    channel::Channel,
    inbox::{Message, Postbox},
    socket::{self, Unsent},
    source::Source,
};

const IDLE: Duration = Duration::from_secs(30);

/// A link that has this much waiting takes no more.
const UNSENT_BYTES: usize = 16 << 20;

/// The pause after a failure. A node that comes back must hear its leader before its own election timer runs out.
const BACKOFF: Duration = Duration::from_millis(50);
const CONNECT_TIMEOUT: Duration = Duration::from_millis(900);
const PATIENCE: Duration = Duration::from_secs(2);

const COMPLAIN_EVERY: Duration = Duration::from_secs(60);

/// Each look-up of a name has a thread, because one that hangs must not hold up the others.
const MAX_LOOKUPS: usize = 16;

pub struct Outbound {
    hello: Hello,
    membership: Membership,
    postbox: Postbox,
    links: Slab<Link>,
    /// Beyond this, the link that has been idle longest is closed.
    most_links: usize,
    slots: FxHashMap<Addr, usize>,
    /// Links that were given packets in this turn.
    fed: Vec<usize>,
    lookups: usize,
    next_sweep: Instant,
}

struct Link {
    addr: Addr,
    state: State,
    unsent: Unsent,
    last_used: Instant,
    failures: usize,
    complained: Option<Instant>,
}

enum State {
    Down { retry_at: Instant },
    Resolving,
    Connecting { channel: Channel, deadline: Instant },
    Up(Channel),
}

impl Outbound {
    pub fn new(own_addr: Addr, membership: Membership, postbox: Postbox) -> Outbound {
        let (links, slots, fed) = Default::default();
        let hello = Hello::Node(own_addr, membership.credentials.secret().clone());
        Outbound {
            hello,
            membership,
            postbox,
            links,
            most_links: crate::seats::most_links(),
            slots,
            fed,
            lookups: 0,
            next_sweep: Instant::now(),
        }
    }

    /// Holds a packet until [`Outbound::flush`].
    pub fn send(&mut self, now: Instant, to: &Addr, packet: &Packet) {
        let slot = self.slots.get(to).copied().unwrap_or_else(|| self.open(now, to));
        let link = &mut self.links[slot];
        link.last_used = now;
        if link.unsent.len() == 0 {
            self.fed.push(slot);
            if matches!(link.state, State::Down { .. }) {
                wire::encode(&self.hello, &mut link.unsent.bytes);
            }
        }
        if link.unsent.len() < UNSENT_BYTES {
            wire::encode(packet, &mut link.unsent.bytes);
        }
    }

    pub fn flush(&mut self, now: Instant, registry: &Registry) {
        if now >= self.next_sweep {
            self.next_sweep = now + BACKOFF / 2;
            self.links.retain(|_, link| now < link.last_used + IDLE || self.slots.remove(&link.addr).is_none());
            self.fed
                .extend(self.links.iter().filter(|(_, link)| !matches!(link.state, State::Up(_))).map(|link| link.0));
        }
        while let Some(slot) = self.fed.pop() {
            self.advance(now, registry, slot);
        }
    }

    pub fn wake(&mut self, now: Instant, slot: usize, event: &mio::event::Event) {
        let Some(link) = self.links.get_mut(slot) else { return };
        match link.wake(event) {
            Ok(()) => self.fed.push(slot),
            Err(error) => {
                if error.kind() == ErrorKind::InvalidData && link.complained.is_none_or(|at| now > at + COMPLAIN_EVERY)
                {
                    link.complained = Some(now);
                    tracing::warn!("cannot link to {}: {error}; give every node the same --credentials", link.addr);
                }
                link.fail(now);
            }
        }
    }

    pub fn resolved(&mut self, now: Instant, registry: &Registry, addr: &Addr, found: &[SocketAddr]) {
        self.lookups -= 1;
        let Some(&slot) = self.slots.get(addr) else { return };
        let link = &mut self.links[slot];
        if matches!(link.state, State::Resolving) {
            // A name may have several addresses, of which the node listens on one.
            let target = found.get(link.failures % found.len().max(1)).ok_or(ErrorKind::NotFound.into());
            if target.and_then(|&target| link.connect(now, registry, slot, target, &self.membership)).is_err() {
                link.fail(now);
            }
        }
    }

    fn open(&mut self, now: Instant, addr: &Addr) -> usize {
        if self.links.len() == self.most_links {
            let (idlest, _) = self.links.iter().min_by_key(|(_, link)| link.last_used).expect("there are links");
            self.slots.remove(&self.links.remove(idlest).addr);
        }
        let state = State::Down { retry_at: now };
        let link = Link {
            addr: addr.clone(),
            state,
            unsent: Unsent::default(),
            last_used: now,
            failures: 0,
            complained: None,
        };
        let slot = self.links.insert(link);
        self.slots.insert(addr.clone(), slot);
        slot
    }

    fn advance(&mut self, now: Instant, registry: &Registry, slot: usize) {
        let Some(link) = self.links.get_mut(slot) else { return };
        let result = match &mut link.state {
            State::Up(channel) => channel.flush(&mut link.unsent),
            State::Connecting { deadline, .. } if now >= *deadline => Err(ErrorKind::TimedOut.into()),
            State::Down { retry_at } if now >= *retry_at && link.unsent.len() > 0 => match link.addr.as_str().parse() {
                Ok(target) => link.connect(now, registry, slot, target, &self.membership),
                Err(_) if self.lookups < MAX_LOOKUPS => look_up(link.addr.clone(), self.postbox.clone()).map(|()| {
                    self.lookups += 1;
                    link.state = State::Resolving;
                }),
                Err(_) => Ok(()),
            },
            _ => Ok(()),
        };
        if result.is_err() {
            link.fail(now);
        }
    }
}

impl Link {
    fn connect(
        &mut self,
        now: Instant,
        registry: &Registry,
        slot: usize,
        target: SocketAddr,
        own: &Membership,
    ) -> io::Result<()> {
        let mut socket = TcpStream::connect(target)?;
        socket.set_nodelay(true)?;
        socket::send_unpaced((&socket).into());
        socket::give_up_after((&socket).into(), PATIENCE)?;
        registry.register(&mut socket, Source::Link(slot).into(), Interest::READABLE | Interest::WRITABLE)?;
        let tls = own.links.as_ref().map(Tls::client).transpose()?;
        let round_trips = 1 + u32::from(tls.is_some());
        self.state =
            State::Connecting { channel: Channel::new(socket, tls), deadline: now + CONNECT_TIMEOUT * round_trips };
        Ok(())
    }

    fn wake(&mut self, event: &mio::event::Event) -> io::Result<()> {
        let (State::Connecting { channel, .. } | State::Up(channel)) = &mut self.state else { return Ok(()) };
        if event.is_readable() {
            channel.read()?;
        }
        if event.is_error() || event.is_write_closed() {
            return Err(ErrorKind::ConnectionReset.into());
        }
        let is_open = channel.open()?;
        self.state = match std::mem::replace(&mut self.state, State::Resolving) {
            State::Connecting { channel, .. } if is_open => State::Up(channel),
            state => state,
        };
        Ok(())
    }

    /// Drops what was waiting, which may begin in the middle of a frame.
    fn fail(&mut self, now: Instant) {
        self.state = State::Down { retry_at: now + BACKOFF };
        self.unsent = Unsent::default();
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
