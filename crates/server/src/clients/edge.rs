//! What all the threads of the edge share, and the mail by which work passes between them.

use std::{
    io,
    sync::{
        Arc, Mutex, MutexGuard, OnceLock,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
        mpsc::Sender,
    },
    time::{Duration, Instant},
};

use client::{Ask, Reply};
use mio::Waker;
use node::ClientId;
use wire::{Histogram, HttpStatus, Request, Response, Share, TokenId};

use crate::{
    clients::{
        auth::Auth,
        directions::Directions,
        pressure::Pressure,
        router::{Piece, Router},
    },
    control::Faults,
    inbox::{Bell, InboxSender},
};

/// When the node stops, each HTTP connection is told so in its next response. One that is idle for this long is closed
/// without notice. To close it at once would cut off the requests that are on their way.
pub const DRAIN_TIMEOUT: Duration = Duration::from_millis(500);

/// Then this is for the requests that are under way. A transfer waits a second at most to settle.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(2);

/// A worker's place among the [`Edge::posts`].
pub type WorkerId = u8;

/// It has the listeners, and keeps a connection only until that has shown a token.
pub const DOOR: WorkerId = 0;
/// It has the links from other nodes' relays. The event loop always runs it, so their calls and answers wait for no other
/// thread, and wake none.
pub const RELAYED: WorkerId = 1;
/// It has the relay. The event loop runs it too, while that has time to spare.
pub const FIRST: WorkerId = 2;

/// Connections are numbered from 1, in the order in which they were accepted.
pub type Serial = u64;

/// What the node knows the relay by.
pub const RELAY: Serial = 0;

/// The node's name for a connection says where its responses go.
pub fn client_id(worker: WorkerId, serial: Serial) -> ClientId {
    ClientId(serial << WorkerId::BITS | u64::from(worker))
}

pub fn address_of(ClientId(id): ClientId) -> (WorkerId, Serial) {
    (id as WorkerId, id >> WorkerId::BITS)
}

/// What one pass has read, by connection.
pub type Requests = Vec<(ClientId, Vec<Request>)>;
pub type Responses = Vec<(ClientId, Vec<Response>)>;

/// One call that an HTTP request makes of the cluster.
pub struct Call {
    pub tag: Tag,
    pub token: TokenId,
    pub ask: Ask,
    pub timeout: Duration,
}

/// Where a call's reply goes.
#[derive(Clone, Copy)]
pub struct Tag {
    pub worker: WorkerId,
    pub job: u32,
    pub place: u16,
}

/// A mailbox needs no bound of its own, since each of these belongs to a connection or a request that is bounded elsewhere.
pub enum Mail {
    Responses(Responses),
    Routed(Serial, Piece),
    Replies(Vec<(Tag, Reply)>),
    /// This and the rest are for the relay.
    Calls(Vec<Call>),
    /// One worker's jobs whose callers have left, in order.
    Abandoned(WorkerId, Vec<u32>),
    Faults(Box<Faults>),
    /// For the relay's link in this slot.
    Dialled(usize, io::Result<std::net::TcpStream>),
}

pub struct Edge {
    pub auth: Auth,
    pub router: Router,
    pub directions: Directions,
    pub posts: Vec<Post>,
    /// How many workers serve connections, from [`FIRST`] on.
    pub serving: AtomicUsize,
    pub requests: Sender<Requests>,
    /// How many have been sent that way, and not yet given to the node.
    pub queued_requests: AtomicUsize,
    pub to_loop: InboxSender,
    /// Rung when a thread has queued requests.
    pub bell: Bell,
    /// Set when the event loop wants the first worker back.
    pub is_recalled: AtomicBool,
    /// What all connections to the binary port hold in memory.
    pub buffered_bytes: Share,
    /// The part of that which is held by connections that have shown no token.
    pub strangers_bytes: Share,
    pub http_connections: Share,
    /// The calls that have been mailed to the relay and have not ended, and those of them that wait for a shard in trouble.
    pub open_calls: AtomicUsize,
    pub stalled_calls: AtomicUsize,
    /// How many of the others there may be, for batches to be let in. The relay sets it.
    pub room: AtomicUsize,
    pub pressure: Pressure,
    /// Whether the node reaches no majority. The relay then waits for nothing, so that callers soon try another.
    pub is_cut_off: AtomicBool,
    /// Whether that is because it hears no other zone. It then closes connections too, so that a balancer picks another node.
    pub has_lost_zones: AtomicBool,
    pub stopping_since: OnceLock<Instant>,
}

/// How a worker is reached, and what it shows of itself.
pub struct Post {
    pub mail: Sender<Mail>,
    pub waker: Waker,
    pub meter: Mutex<Meter>,
}

/// Its times and counts are totals since the node started.
#[derive(Clone, Default)]
pub struct Meter {
    pub worked: Duration,
    /// The part of that which was for HTTP.
    pub for_http: Duration,
    /// Since when the oldest frame that has yet to be read has waited.
    pub unread_since: Option<Instant>,
    pub responses: [u64; HttpStatus::CLASSES.len()],
    pub latency: Histogram,
    pub refusals: u64,
}

impl Post {
    pub fn send(&self, mail: Mail) {
        self.leave(mail);
        self.wake();
    }

    /// For a worker that this thread will run next. It fails only when the node is stopping.
    pub fn leave(&self, mail: Mail) {
        let _ = self.mail.send(mail);
    }

    /// If this fails, the worker's next review wakes it.
    pub fn wake(&self) {
        let _ = self.waker.wake();
    }

    pub fn meter(&self) -> MutexGuard<'_, Meter> {
        self.meter.lock().expect("a thread panicked while it held this lock")
    }
}

impl Edge {
    pub fn post(&self, worker: WorkerId) -> &Post {
        &self.posts[usize::from(worker)]
    }

    /// The open calls, except those that wait for a shard in trouble. A node that is late to take its own requests looks like such
    /// a shard, so as many count as wait for it.
    pub fn calls_that_take_room(&self) -> usize {
        let [open, stalled, queued] =
            [&self.open_calls, &self.stalled_calls, &self.queued_requests].map(|count| count.load(Relaxed));
        open.saturating_sub(stalled).max(open.min(queued))
    }

    pub fn max_serving(&self) -> usize {
        self.posts.len() - usize::from(FIRST)
    }

    /// The worker for a caller's connection.
    pub fn worker_for(&self, serial: Serial) -> WorkerId {
        FIRST + (serial % self.serving.load(Relaxed) as u64) as WorkerId
    }
}

/// Stops the HTTP port gracefully, and tells when its connections have ended.
pub struct Shutdown(pub(super) Arc<Edge>);

impl Shutdown {
    /// No more connections are accepted, and each that is open gets one more response at most.
    pub fn close(&self) {
        self.0.stopping_since.get_or_init(Instant::now);
        self.0.router.stop();
        self.0.posts.iter().for_each(Post::wake);
    }

    /// Whether the last one has ended, or has had its time.
    pub fn is_closed(&self) -> bool {
        let Edge { stopping_since, http_connections, .. } = &*self.0;
        let is_late = |since: &Instant| since.elapsed() > DRAIN_TIMEOUT + SHUTDOWN_TIMEOUT;
        stopping_since.get().is_some_and(|since| http_connections.held() == 0 || is_late(since))
    }
}
