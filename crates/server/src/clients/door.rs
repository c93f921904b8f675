//! The listeners of both ports, and their connections that have yet to show a token. The worker that has the door has a thread
//! to itself, so no request of a known caller waits for anybody's TLS handshake. A crowd's hellos are answered on several.

use std::{
    io::{self, ErrorKind},
    thread,
    time::{Duration, Instant},
};

use access::Tls;
use mio::{
    Interest, Registry,
    net::{TcpListener, TcpStream},
};
use wire::Claim;

use crate::{
    clients::{
        connection::{Connection, Protocol},
        edge::{Edge, Serial},
        frames::Frames,
        handshakes::Handshakes,
        http::Http,
        ration::{EAGER, Ration},
        unauthenticated::{ACCEPT_RETRY_INTERVAL, Stranger, Unauthenticated},
    },
    net::{
        socket::jitter_keepalive,
        source::Source,
        stream::{ReadBuffers, Stream},
    },
};

/// The budget of one pass, for each port and each thread that may serve callers. The steps take some 20 ms, which pays for
/// starting a thread.
const STEPS_PER_THREAD: usize = 64;

/// The same for the whole door, while the node is behind. Its rests are then short too, and hold up no handshake for long.
const STEPS_WHILE_BEHIND: usize = 16;

/// A pass that took longer than this was held up, and its work does not call for such a rest.
const MAX_REST: Duration = Duration::from_millis(50);

/// Room for any usual hello. The rest of a longer one is read later.
const HELLO_BYTES: usize = 8 << 10;

/// The most that are taken from the kernel's backlog when the node stops.
const MAX_LAST_ACCEPTS: usize = 256;

pub struct Door {
    /// The binary protocol's, and HTTP's.
    ports: [Port; 2],
    /// Of HTTP's handshakes. Other nodes come to the binary port, and its callers open no spare connections.
    ration: Ration,
    accepted: Serial,
    /// Counts the HTTP listener as a connection, so that the node does not stop before its backlog has been taken.
    listening: Option<Claim>,
}

struct Port {
    listener: Option<TcpListener>,
    /// Whether anybody may be waiting in the kernel's backlog.
    is_knocked_at: bool,
    unauthenticated: Unauthenticated,
    handshakes: Handshakes,
}

/// What a pass has done at the listeners.
#[derive(Default)]
pub struct Arrivals {
    pub accepted: Vec<Connection>,
    /// These must be closed to make way.
    pub displaced: Vec<Serial>,
}

impl Door {
    pub fn new([frames, http]: [std::net::TcpListener; 2], registry: &Registry, edge: &Edge) -> io::Result<Door> {
        let port = |listener| {
            let mut listener = TcpListener::from_std(listener);
            registry.register(&mut listener, Source::Listener.into(), Interest::READABLE)?;
            let unauthenticated = Unauthenticated::new(edge.auth.fds.max_unauthenticated());
            io::Result::Ok(Port {
                listener: Some(listener),
                is_knocked_at: false,
                unauthenticated,
                handshakes: Handshakes::default(),
            })
        };
        let (ration, listening) = (Ration::new(Instant::now()), Some(edge.http_connections.claim(1)));
        Ok(Door { ports: [port(frames)?, port(http)?], ration, accepted: 0, listening })
    }

    pub fn knock(&mut self) {
        self.ports.iter_mut().for_each(|port| port.is_knocked_at = port.listener.is_some());
    }

    /// How long until there is more to do. None if only a new event can bring any.
    pub fn next_pass(&self, now: Instant) -> Option<Duration> {
        let wait = |port: &Port| match port.is_knocked_at && port.unauthenticated.is_open(now)
            || !port.handshakes.is_empty()
        {
            true => Some(Duration::ZERO),
            false => port.is_knocked_at.then_some(ACCEPT_RETRY_INTERVAL),
        };
        self.ports.iter().filter_map(wait).chain(self.ration.next_release(now)).min()
    }

    pub fn accept(&mut self, edge: &Edge, now: Instant) -> Arrivals {
        // A newcomer must have its say before later ones can displace it. Still this is far more than a pass has steps, so a crowd
        // waits in `Handshakes`, and not in the kernel's backlog, which is first in, first out.
        let (mut arrivals, count) = (Arrivals::default(), edge.auth.fds.max_unauthenticated().div_ceil(8));
        self.accept_at(false, count, edge, now, &mut arrivals);
        if edge.stopping_since.get().is_none() {
            self.accept_at(true, count, edge, now, &mut arrivals);
        } else if self.listening.is_some() {
            // To their callers, the connections in the kernel's backlog are open already.
            self.knock();
            self.accept_at(true, MAX_LAST_ACCEPTS, edge, now, &mut arrivals);
            edge.auth.keyring.end_pass();
            let [_, http] = &mut self.ports;
            (http.listener, http.is_knocked_at, self.listening) = (None, false, None);
        }
        arrivals
    }

    /// Closes the sockets for which there is no room.
    fn accept_at(&mut self, is_http: bool, count: usize, edge: &Edge, now: Instant, arrivals: &mut Arrivals) {
        let Port { listener: Some(listener), is_knocked_at, unauthenticated, .. } =
            &mut self.ports[usize::from(is_http)]
        else {
            return;
        };
        for _ in 0..count {
            if !*is_knocked_at || !unauthenticated.is_open(now) {
                return;
            }
            match listener.accept() {
                Ok((socket, from)) => {
                    self.accepted += 1;
                    let Some(connection) = welcome(self.accepted, socket, is_http, edge, now) else { continue };
                    arrivals.accepted.push(connection);
                    // Its descriptor must be free before the next is taken.
                    if let Some(displaced) = unauthenticated.enter(self.accepted, from.ip(), now) {
                        return arrivals.displaced.push(displaced);
                    }
                }
                Err(error) if error.kind() == ErrorKind::ConnectionAborted => {}
                // Either nobody waits or the system is short of something. The next caller or review knocks again.
                Err(_) => *is_knocked_at = false,
            }
        }
    }

    /// Queues an unauthenticated connection that has input.
    pub fn queue(&mut self, connection: &Connection, edge: &Edge, now: Instant) {
        let Port { unauthenticated, handshakes, .. } = &mut self.ports[usize::from(connection.is_http())];
        let Some(Stranger { from, steps, .. }) = unauthenticated.count_step(connection.serial, now) else { return };
        let is_rationed =
            steps == 0 && connection.is_http() && connection.stream.awaits_hello() && edge.pressure.is_busy();
        if !is_rationed || self.ration.admit(connection.serial, unauthenticated.count_from(from) == 1, now) {
            handshakes.push(from, connection.serial, steps, |other| unauthenticated.contains(other));
        }
    }

    /// The connections to read in this pass.
    pub fn next_steps(&mut self, edge: &Edge, now: Instant) -> Vec<Serial> {
        let [_, Port { unauthenticated, handshakes, .. }] = &mut self.ports;
        while let Some(serial) = self.ration.release(now) {
            if let Some(stranger) = unauthenticated.get(serial) {
                handshakes.push(stranger.from, serial, 0, |other| unauthenticated.contains(other));
            }
        }
        let count = if edge.pressure.is_behind() { STEPS_WHILE_BEHIND } else { STEPS_PER_THREAD * edge.max_serving() };
        self.ports.iter_mut().flat_map(|port| std::iter::from_fn(|| port.handshakes.pop()).take(count)).collect()
    }

    /// The connection has shown a token, or has been closed.
    pub fn leave(&mut self, connection: &Connection, edge: &Edge) {
        let unauthenticated = &mut self.ports[usize::from(connection.is_http())].unauthenticated;
        // The second step is the handshake's last message, and may have the request too.
        let is_eager = unauthenticated.get(connection.serial).is_some_and(|it| it.steps <= 2 || it.pause < EAGER);
        if is_eager && connection.is_http() && connection.is_known() && !edge.pressure.is_behind() {
            self.ration.reward();
        }
        unauthenticated.leave(connection.serial);
    }

    /// The next connection to close because its time is up.
    pub fn overdue(&mut self, now: Instant) -> Option<Serial> {
        self.ports.iter_mut().find_map(|port| port.unauthenticated.overdue(now))
    }
}

/// How long the door sleeps after a pass that took so long. While the node is behind, it works for half of the time at most.
pub fn rest_after(pass: Duration, edge: &Edge) -> Duration {
    if edge.pressure.is_behind() { pass.min(MAX_REST) } else { Duration::ZERO }
}

/// Reads these connections, which [await their hellos](Stream::awaits_hello), side by side. One that fails does so again
/// when its worker reads it.
pub fn answer_hellos(connections: &mut [&mut Stream]) {
    let answer = |some: &mut [&mut Stream]| {
        let mut buffers = ReadBuffers::new(HELLO_BYTES);
        some.iter_mut().for_each(|stream| _ = stream.read(&mut buffers));
    };
    thread::scope(|scope| {
        let mut shares = connections.chunks_mut(STEPS_PER_THREAD);
        let own = shares.next();
        // Without a thread, its share is left for the worker.
        shares.for_each(|share| _ = thread::Builder::new().spawn_scoped(scope, move || answer(share)));
        own.into_iter().for_each(answer);
    });
}

/// Only the binary port may take the descriptors that are kept for other nodes.
fn welcome(serial: Serial, socket: TcpStream, is_http: bool, edge: &Edge, now: Instant) -> Option<Connection> {
    let fd = edge.auth.fds.take().filter(|_| !(is_http && edge.auth.fds.are_scarce()))?;
    jitter_keepalive((&socket).into());
    let tls = edge.auth.tls.as_ref().map(|configs| Tls::server(if is_http { &configs.http } else { &configs.frames }));
    let mut stream = Stream::new(socket, tls.transpose().ok()?).ok()?;
    stream.may_be_plain = edge.auth.tls.as_ref().is_some_and(|configs| configs.are_optional);
    let protocol =
        if is_http { Protocol::Http(Http::new(serial, edge, now)) } else { Protocol::Frames(Frames::default()) };
    Some(Connection { serial, stream, protocol, fd, is_queued: false, buffer_claims: None })
}
