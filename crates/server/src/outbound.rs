//! Links: the connections on which this node sends to others. One opens with the first packet for a node, and closes
//! when idle. Packets are dropped whenever keeping them would be costly, since the protocol allows for loss.

use std::{
    io::{self, ErrorKind},
    net::{SocketAddr, ToSocketAddrs},
    thread,
    time::{Duration, Instant},
};

use mio::{Interest, Registry, net::TcpStream};
use rustc_hash::FxHashMap;
use slab::Slab;
use wire::{Addr, Hello, Packet};

use crate::{
    inbox::{Message, Postbox},
    socket::{self, Unsent},
    tokens::Source,
};

/// Beyond this, the link that has been idle longest is closed.
pub const MAX_LINKS: usize = 512;
const IDLE: Duration = Duration::from_secs(30);

/// A link that has this much waiting takes no more.
const UNSENT_BYTES: usize = 16 << 20;

/// The pause after a failure. A node that comes back must hear its leader before its own election timer runs out.
const BACKOFF: Duration = Duration::from_millis(50);
const CONNECT_TIMEOUT: Duration = Duration::from_millis(900);
const PATIENCE: Duration = Duration::from_secs(2);

/// Each look-up of a name has a thread, because one that hangs must not hold up the others.
const MAX_LOOKUPS: usize = 16;

pub struct Outbound {
    hello: Hello,
    postbox: Postbox,
    links: Slab<Link>,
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
}

enum State {
    Down { retry_at: Instant },
    Resolving,
    Connecting { socket: TcpStream, deadline: Instant },
    Up(TcpStream),
}

impl Outbound {
    pub fn new(own_addr: Addr, postbox: Postbox) -> Outbound {
        let (links, slots, fed) = Default::default();
        Outbound { hello: Hello::Node(own_addr), postbox, links, slots, fed, lookups: 0, next_sweep: Instant::now() }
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
        // Nothing is ever sent back on a link, so anything to read is its end.
        if event.is_readable() || event.is_error() || event.is_write_closed() {
            return link.fail(now);
        }
        link.state = match std::mem::replace(&mut link.state, State::Resolving) {
            State::Connecting { socket, .. } if socket.peer_addr().is_ok() => State::Up(socket),
            state => state,
        };
        self.fed.push(slot);
    }

    pub fn resolved(&mut self, now: Instant, registry: &Registry, addr: &Addr, found: &[SocketAddr]) {
        self.lookups -= 1;
        let Some(&slot) = self.slots.get(addr) else { return };
        let link = &mut self.links[slot];
        if matches!(link.state, State::Resolving) {
            // A name may have several addresses, of which the node listens on one.
            let target = found.get(link.failures % found.len().max(1)).ok_or(ErrorKind::NotFound.into());
            if target.and_then(|&target| link.connect(now, registry, slot, target)).is_err() {
                link.fail(now);
            }
        }
    }

    fn open(&mut self, now: Instant, addr: &Addr) -> usize {
        if self.links.len() == MAX_LINKS {
            let (idlest, _) = self.links.iter().min_by_key(|(_, link)| link.last_used).expect("there are links");
            self.slots.remove(&self.links.remove(idlest).addr);
        }
        let state = State::Down { retry_at: now };
        let link = Link { addr: addr.clone(), state, unsent: Unsent::default(), last_used: now, failures: 0 };
        let slot = self.links.insert(link);
        self.slots.insert(addr.clone(), slot);
        slot
    }

    fn advance(&mut self, now: Instant, registry: &Registry, slot: usize) {
        let Some(link) = self.links.get_mut(slot) else { return };
        let result = match &link.state {
            State::Up(socket) => link.unsent.flush(socket),
            State::Connecting { deadline, .. } if now >= *deadline => Err(ErrorKind::TimedOut.into()),
            State::Down { retry_at } if now >= *retry_at && link.unsent.len() > 0 => match link.addr.as_str().parse() {
                Ok(target) => link.connect(now, registry, slot, target),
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
    fn connect(&mut self, now: Instant, registry: &Registry, slot: usize, target: SocketAddr) -> io::Result<()> {
        let mut socket = TcpStream::connect(target)?;
        socket.set_nodelay(true)?;
        socket::send_unpaced((&socket).into());
        socket::give_up_after((&socket).into(), PATIENCE)?;
        registry.register(&mut socket, Source::Link(slot).into(), Interest::READABLE | Interest::WRITABLE)?;
        self.state = State::Connecting { socket, deadline: now + CONNECT_TIMEOUT };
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
