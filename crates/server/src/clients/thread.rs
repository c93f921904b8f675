//! The thread that talks to clients, on a machine with cores to spare. A request costs more in system calls than in the ledger, so on the event loop
//! they would halve what a node can carry. Requests and responses cross between the two in batches.

use std::{
    io,
    sync::{
        Arc, Mutex, MutexGuard,
        atomic::{AtomicU32, Ordering},
        mpsc::{self, Receiver, Sender, SyncSender, TrySendError},
    },
    thread,
    time::{Duration, Instant},
};

use mio::{Poll, Waker};
use node::{ClientId, Event};
use wire::Response;

use crate::{
    clients::auth::Auth,
    clients::listener::Clients,
    inbox::{InboxSender, Message},
    net::poller::Poller,
    net::source::Source,
    trace::Trace,
};

/// Batches of requests that may wait for the event loop. Beyond this, requests wait in their sockets.
const QUEUED_BATCHES: usize = 4;

/// The event loop takes no further batch in a pass once it has this many requests, so that heartbeats wait for few.
const REQUESTS_PER_PASS: usize = 1024;

/// How soon a batch for which the event loop had no room is offered again. Responses are sent meanwhile.
const OFFER_INTERVAL: Duration = Duration::from_millis(1);

/// An idle thread wakes this often, to report its utilization.
const MAX_SLEEP: Duration = Duration::from_millis(500);

/// The event loop's end.
pub struct ClientThread {
    requests: Receiver<Vec<Event>>,
    /// The oldest of those, once it has been seen.
    next_batch: Option<Vec<Event>>,
    responses: Sender<Vec<(ClientId, Response)>>,
    unsent: Vec<(ClientId, Response)>,
    waker: Waker,
    gauges: Arc<Gauges>,
}

/// What the client thread tells the event loop of itself.
#[derive(Default)]
struct Gauges {
    /// The bits of an `f32`.
    busy: AtomicU32,
    /// Since when the oldest input that it has yet to read has waited.
    unread_since: Mutex<Option<Instant>>,
}

impl Gauges {
    fn unread_since(&self) -> MutexGuard<'_, Option<Instant>> {
        self.unread_since.lock().expect("a thread panicked while it held this lock")
    }
}

impl ClientThread {
    pub fn spawn(listener: std::net::TcpListener, auth: Auth, to_loop: InboxSender) -> io::Result<ClientThread> {
        let poll = Poll::new()?;
        let waker = Waker::new(poll.registry(), Source::Inbox.into())?;
        let clients = Clients::new(listener, poll.registry(), auth)?;
        let (request_sender, requests) = mpsc::sync_channel(QUEUED_BATCHES);
        let (responses, response_receiver) = mpsc::channel();
        let gauges = Arc::new(Gauges::default());
        let work = Work {
            poller: Poller::new(poll),
            clients,
            requests: request_sender,
            responses: response_receiver,
            to_loop,
            gauges: gauges.clone(),
        };
        thread::Builder::new().name("clients".into()).spawn(|| work.run())?;
        Ok(ClientThread { requests, next_batch: None, responses, unsent: Vec::new(), waker, gauges })
    }

    /// Delivers one pass's requests.
    pub fn receive(&mut self, mut deliver: impl FnMut(Event)) {
        let mut taken = 0;
        while self.has_input() && taken < REQUESTS_PER_PASS {
            let batch = self.next_batch.take().unwrap_or_default();
            taken += batch.len();
            batch.into_iter().for_each(&mut deliver);
        }
    }

    pub fn has_input(&mut self) -> bool {
        self.next_batch = self.next_batch.take().or_else(|| self.requests.try_recv().ok());
        self.next_batch.is_some()
    }

    /// Holds a response until [`ClientThread::flush`].
    pub fn respond(&mut self, client: ClientId, response: Response) {
        self.unsent.push((client, response));
    }

    pub fn flush(&mut self) -> io::Result<()> {
        if !self.unsent.is_empty() && self.responses.send(std::mem::take(&mut self.unsent)).is_ok() {
            self.waker.wake()?;
        }
        Ok(())
    }

    /// The share of its time that it works.
    pub fn busy(&self) -> f32 {
        f32::from_bits(self.gauges.busy.load(Ordering::Relaxed))
    }

    /// How long requests wait in their sockets for this thread.
    pub fn waited(&self) -> Duration {
        self.gauges.unread_since().map_or(Duration::ZERO, |since| since.elapsed())
    }
}

struct Work {
    poller: Poller,
    clients: Clients,
    requests: SyncSender<Vec<Event>>,
    responses: Receiver<Vec<(ClientId, Response)>>,
    to_loop: InboxSender,
    gauges: Arc<Gauges>,
}

impl Work {
    /// Until the event loop has gone.
    fn run(mut self) {
        let mut trace = Trace::new("clients");
        let mut requests = Vec::new();
        loop {
            let wait = if requests.is_empty() { self.clients.next_pass().unwrap_or(MAX_SLEEP) } else { OFFER_INTERVAL };
            if let Some(share) = self.poller.wait(wait).expect("polling the clients' sockets failed") {
                self.gauges.busy.store(share.to_bits(), Ordering::Relaxed);
            }
            trace.woke(wait);
            let peers =
                self.clients.receive(Instant::now(), self.poller.registry(), self.poller.events(), &mut requests);
            peers.into_iter().for_each(|peer| self.to_loop.post(Message::Peer(Box::new(peer))));
            *self.gauges.unread_since() = self.clients.unread_since();
            trace.lap("receive");
            if !requests.is_empty() {
                match self.requests.try_send(std::mem::take(&mut requests)) {
                    Ok(()) => self.to_loop.wake(),
                    Err(TrySendError::Full(batch)) => requests = batch,
                    Err(TrySendError::Disconnected(_)) => return,
                }
            }
            trace.lap("enqueue");
            self.responses.try_iter().flatten().for_each(|(client, response)| self.clients.respond(client, response));
            self.clients.flush();
            trace.lap("send");
            trace.end_pass();
        }
    }
}
