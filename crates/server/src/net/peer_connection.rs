//! One connection between two nodes, with or without TLS. Packets go both ways, whichever of them opened it.
//!
//! **Invariant:** a packet is put down to the name that its sender gave, and not to the address that was dialled. That
//! may be another name of the same node, as a seed's often is. So the first frame each way is a name.

use std::{
    io::{self, ErrorKind},
    net::SocketAddr,
    os::fd::AsRawFd,
    time::{Duration, Instant},
};

use access::Tls;
use mio::{Interest, Registry, net::TcpStream, unix::SourceFd};
use node::Event;
use wire::{Addr, Answer, FrameError, MAX_FRAME_BYTES, Op, Packet, PacketCounts, PeerMessage, PeerOp, Response};

use crate::{
    net::bulk_limit::BulkLimit,
    net::fd_budget::{FdPermit, close_first},
    net::loss,
    net::socket::{self, Unread, Unsent},
    net::source::Source,
    net::tcp_info,
};

/// Frames are encrypted only as the socket takes them, so that a link's bound on waiting frames still holds.
const SEALED_BYTES: usize = 128 << 10;
/// An empty buffer for input is freed if it is larger than this, unless the last read has needed much of it.
const MAX_KEPT_BYTES: usize = 16 << 10;
const NAME_BYTES: usize = 1 << 10;

pub const CONNECT_TIMEOUT: Duration = Duration::from_millis(900);
/// A dial that has had no answer in the longest round trip at which a shard works is begun again. The kernel would
/// repeat it only after a second, so a link would stay down for that long after a cut had healed.
const DIAL_TIMEOUT: Duration = Duration::from_millis(450);
const SEND_TIMEOUT: Duration = Duration::from_secs(2);
/// A connection is replaced once TCP has timed out this many times in a row. TCP would wait 0.8 s before its next try, and so
/// keep the link silent for that long after a cut had healed.
const MAX_RETRANSMISSIONS: u8 = 2;
/// A connection belongs to the overlay once it has carried nothing else for this long, which is several heartbeats.
const OVERLAY_AFTER: Duration = Duration::from_millis(200);

pub struct PeerConnection {
    /// The address that was dialled, or else the caller's name.
    pub to: Addr,
    pub origin: Origin,
    pub last_used: Instant,
    /// When a later caller with the same name took its link.
    pub displaced: Option<Instant>,
    pub frames: Unsent,
    bulk: BulkLimit,
    socket: TcpStream,
    tls: Option<Tls>,
    sealed: Unsent,
    /// The time by which it must be open, until it is.
    opening: Option<Instant>,
    sender: Option<Addr>,
    /// The start of a frame.
    partial: Vec<u8>,
    unread: Unread,
    /// The kernel's totals when they were last taken.
    counted: PacketCounts,
    /// Whether anything has been queued since then. An idle connection costs no system call.
    has_sent: bool,
    /// How many times in a row TCP had timed out by then.
    retransmissions: u8,
    /// Where the first packet starts that was queued while it was being opened.
    first_queued: Option<usize>,
    injected_loss_percent: u8,
    /// When it last carried anything but envelopes, payee checks and gossip, in either direction.
    last_direct: Instant,
    /// Whether its socket is registered with the overlay's poller.
    is_in_overlay: bool,
}

pub enum Origin {
    Dialled(Instant),
    Accepted { _fd: FdPermit },
}

impl PeerConnection {
    pub fn dial(now: Instant, to: Addr, target: SocketAddr, tls: Option<Tls>) -> io::Result<PeerConnection> {
        let socket = TcpStream::connect(target)?;
        socket.set_nodelay(true)?;
        socket::send_unpaced((&socket).into());
        let opening = Some(now + CONNECT_TIMEOUT * (1 + u32::from(tls.is_some())));
        Ok(PeerConnection { opening, ..PeerConnection::new(to, Origin::Dialled(now), socket, tls) })
    }

    /// For a caller that has shown itself to be a node. `partial` is what it has said since.
    pub fn accepted(from: Addr, socket: TcpStream, tls: Option<Tls>, fd: FdPermit, partial: Vec<u8>) -> PeerConnection {
        PeerConnection {
            sender: Some(from.clone()),
            partial,
            ..PeerConnection::new(from, Origin::Accepted { _fd: fd }, socket, tls)
        }
    }

    fn new(to: Addr, origin: Origin, socket: TcpStream, mut tls: Option<Tls>) -> PeerConnection {
        tls.iter_mut().for_each(Tls::keep_keys_expanded);
        PeerConnection {
            to,
            origin,
            last_used: Instant::now(),
            displaced: None,
            frames: Unsent::default(),
            bulk: BulkLimit::default(),
            socket: close_first(socket),
            tls,
            sealed: Unsent::default(),
            opening: None,
            sender: None,
            partial: Vec::new(),
            unread: Unread::PERHAPS,
            counted: PacketCounts::default(),
            has_sent: false,
            retransmissions: 0,
            first_queued: None,
            injected_loss_percent: 0,
            last_direct: Instant::now(),
            is_in_overlay: false,
        }
    }

    pub fn register(&mut self, registry: &Registry, source: Source) -> io::Result<()> {
        socket::give_up_after((&self.socket).into(), SEND_TIMEOUT)?;
        registry.register(&mut self.socket, source.into(), Interest::READABLE | Interest::WRITABLE)
    }

    /// Moves its socket from the event loop's own registry to the overlay's, or back, to suit what it has lately carried.
    pub fn refile(&mut self, now: Instant, [own, overlay]: [&Registry; 2], source: Source) -> io::Result<()> {
        let is_in_overlay = now >= self.last_direct + OVERLAY_AFTER && self.frames.len() == 0;
        if std::mem::replace(&mut self.is_in_overlay, is_in_overlay) == is_in_overlay {
            return Ok(());
        }
        let (from, to) = if is_in_overlay { (own, overlay) } else { (overlay, own) };
        // A `TcpStream` may be registered only with one poller in its life, so this goes by its descriptor.
        let socket = &mut SourceFd(&self.socket.as_raw_fd());
        from.deregister(socket)?;
        to.register(socket, source.into(), Interest::READABLE | Interest::WRITABLE)
    }

    pub fn is_dialled(&self) -> bool {
        matches!(self.origin, Origin::Dialled(_))
    }

    /// Whether the other end has said its name. A proxy may take a connection for a node that it cannot reach.
    pub fn has_reached_node(&self) -> bool {
        self.sender.is_some()
    }

    /// Whether it is being opened, or what it has sent is not getting through.
    pub fn may_be_overdue(&self) -> bool {
        self.opening.is_some() || self.retransmissions >= MAX_RETRANSMISSIONS
    }

    /// The frames of the packets that it was given while it was being opened, if it never was.
    pub fn into_unsent(mut self) -> Vec<u8> {
        self.opening.and(self.first_queued).map_or_else(Vec::new, |start| self.frames.bytes.split_off(start))
    }

    pub fn is_overdue(&self, now: Instant) -> bool {
        let is_unanswered = || {
            matches!(self.origin, Origin::Dialled(at) if now >= at + DIAL_TIMEOUT) && self.socket.peer_addr().is_err()
        };
        self.may_be_overdue() && self.opening.is_none_or(|deadline| now >= deadline || is_unanswered())
    }

    pub fn has_input(&self) -> bool {
        self.unread.may_exist()
    }

    pub fn wake(&mut self, event: &mio::event::Event) {
        self.unread.wake(event);
    }

    /// The segments sent and lost since the last call. None if it has been idle.
    pub fn take_counts(&mut self) -> Option<PacketCounts> {
        if !std::mem::take(&mut self.has_sent) && self.retransmissions == 0 {
            return None;
        }
        let info = tcp_info::read(&self.socket).ok()?;
        let total = loss::counts(&info);
        self.retransmissions = info.tcpi_retransmits;
        let before = std::mem::replace(&mut self.counted, total);
        // The count of losses falls when a retransmission turns out to have been needless.
        let lost = total.lost.wrapping_sub(before.lost).cast_signed().max(0).cast_unsigned();
        Some(PacketCounts { sent: total.sent.wrapping_sub(before.sent), lost })
    }

    pub fn inject_loss(&mut self, percent: u8) {
        if std::mem::replace(&mut self.injected_loss_percent, percent) != percent
            && let Err(error) = loss::drop_incoming((&self.socket).into(), percent)
        {
            tracing::warn!("cannot drop packets from {} for a drill: {error}", self.to);
        }
    }

    /// Delivers a buffer's worth. After an error it must be closed; an `InvalidData` one says what the other end lacks.
    pub fn receive(&mut self, now: Instant, buffer: &mut [u8], deliver: &mut impl FnMut(Event)) -> io::Result<()> {
        let read = self.unread.read(&self.socket, buffer)?;
        self.last_used = now;
        match &mut self.tls {
            Some(tls) => tls.open(read, &mut self.partial)?,
            None => self.partial.extend_from_slice(read),
        }

        let mut bytes = &self.partial[..];
        if self.sender.is_none() {
            self.sender = take_name(&mut bytes)?;
        }
        while let Some(sender) = &self.sender
            && let Some(packet) = wire::decode(&mut bytes, MAX_FRAME_BYTES).map_err(io::Error::other)?
        {
            if is_direct(&packet) {
                self.last_direct = now;
            }
            deliver(Event::Packet(sender.clone(), packet));
        }
        self.partial.drain(..self.partial.len() - bytes.len());
        if self.partial.is_empty() && self.partial.capacity() > MAX_KEPT_BYTES.max(4 * read.len()) {
            self.partial = Vec::new();
        }
        Ok(())
    }

    /// Holds a packet until [`PeerConnection::flush`], less its copies if too many wait already.
    pub fn queue(&mut self, pass: Instant, mut packet: Packet) {
        self.has_sent = true;
        self.first_queued.get_or_insert(self.frames.bytes.len());
        if is_direct(&packet) {
            self.last_direct = pass;
        }
        if !self.bulk.have_room(self.frames.place().start, pass) {
            packet.messages.retain(|message| !message.can_wait());
        }
        let start = self.frames.place().end;
        wire::encode_packet(&packet, &mut self.frames.bytes);
        if packet.messages.iter().any(PeerMessage::can_wait) {
            self.bulk.add(start..self.frames.place().end, pass);
        }
    }

    /// Takes the next step towards being open, and then sends as much of `frames` as the socket takes.
    pub fn flush(&mut self) -> io::Result<()> {
        if self.opening.is_some() {
            if self.socket.peer_addr().is_err() {
                return Ok(());
            }
            if let Some(tls) = self.tls.as_mut().filter(|tls| tls.is_handshaking()) {
                let end = self.sealed.bytes.len();
                tls.seal(&mut self.sealed.bytes, end)?;
                return self.sealed.flush(&self.socket);
            }
            self.opening = None;
        }
        let Some(tls) = &mut self.tls else { return self.frames.flush(&self.socket) };
        self.sealed.flush(&self.socket)?;
        while self.sealed.len() == 0 && self.frames.len() > 0 {
            let (end, count) = (self.sealed.bytes.len(), self.frames.len().min(SEALED_BYTES));
            self.sealed.bytes.extend_from_slice(&self.frames.waiting()[..count]);
            self.frames.consume(count);
            tls.seal(&mut self.sealed.bytes, end)?;
            self.sealed.flush(&self.socket)?;
        }
        Ok(())
    }
}

fn is_direct(packet: &Packet) -> bool {
    !packet.messages.iter().all(|message| match message {
        // A payment that it serves waits for a beat in any case.
        PeerMessage::Request(request) => matches!(request.op, Op::Peer(PeerOp::CurrenciesOf(_))),
        PeerMessage::Response(response) => matches!(response.answer, Answer::Currencies { .. }),
        message => matches!(message, PeerMessage::Forward(_) | PeerMessage::Mail(_) | PeerMessage::Gossip(_)),
    })
}

/// A node that was dialled first says its name, or else why it refuses the link.
fn take_name(bytes: &mut &[u8]) -> io::Result<Option<Addr>> {
    let mut said = *bytes;
    wire::decode(bytes, NAME_BYTES).map_err(|error| {
        if let FrameError::Version(_) = error {
            return io::Error::new(ErrorKind::InvalidData, error);
        }
        let why = match wire::decode::<Vec<Response>>(&mut said, NAME_BYTES).ok().flatten().as_deref() {
            Some([Response { answer: Answer::Denied(denial), .. }]) => denial.to_string(),
            Some([Response { answer: Answer::Invalid(why), .. }]) => why.clone(),
            _ => "it does not answer like a node".into(),
        };
        io::Error::new(ErrorKind::InvalidData, why)
    })
}
