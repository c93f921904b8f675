//! Who reads and writes the clients' sockets: the event loop itself, or a thread of their own.
//!
//! A second thread nearly doubles what a node can carry, if there is a second core. But it adds two wake-ups to a request,
//! which under a light load cost more than the request does. So the event loop does the work while there is little, and
//! lends it to the client thread while there is much. Either way a pass reads a bounded number of sockets, so clients
//! cannot hold up a heartbeat.

use std::{
    io,
    sync::{
        atomic::{Ordering, fence},
        mpsc::{self, Receiver, Sender},
    },
    thread,
    time::{Duration, Instant},
};

use node::{ClientId, Event};
use wire::Response;

use crate::{
    clients::{
        auth::Auth,
        worker::{Queues, Worker},
    },
    inbox::InboxSender,
    net::poller::Poller,
    trace::Trace,
};

/// The event loop takes no further batch in a pass once it has this many requests, so that heartbeats wait for few.
const REQUESTS_PER_PASS: usize = 1024;

/// The event loop lends the work out once it has spent this share of one window on it. It comes back below half of that.
const MAX_INLINE_SHARE: f32 = 0.2;
const WINDOW: Duration = Duration::from_millis(100);

pub struct ClientSockets {
    /// None while the client thread has it.
    worker: Option<Box<Worker>>,
    /// None on a machine with one core.
    thread: Option<ClientThread>,
    queues: Queues,
    /// The oldest batch of requests, once it has been seen.
    next_batch: Option<Vec<Event>>,
    unsent: Vec<(ClientId, Response)>,
    /// When the present window began, and how much of it the event loop has spent on clients.
    window: (Instant, Duration),
}

struct ClientThread {
    lent: Sender<Box<Worker>>,
    returned: Receiver<Box<Worker>>,
}

impl ClientThread {
    fn spawn(to_loop: InboxSender) -> io::Result<ClientThread> {
        let ((lent, borrowed), (returns, returned)) = (mpsc::channel::<Box<Worker>>(), mpsc::channel());
        thread::Builder::new().name("clients".into()).spawn(move || {
            let mut trace = Trace::new("clients");
            for mut worker in borrowed {
                worker.run(node::exp("INLINE", 20) as f32 / 100.0 / 2.0, &mut trace);
                // Sending fails only when the node is stopping.
                let _ = returns.send(worker);
                to_loop.wake();
            }
        })?;
        Ok(ClientThread { lent, returned })
    }
}

impl ClientSockets {
    pub fn new(listener: std::net::TcpListener, auth: Auth, to_loop: InboxSender) -> io::Result<ClientSockets> {
        let (worker, queues) = Worker::new(listener, auth, to_loop.clone())?;
        let has_one_core = thread::available_parallelism().is_ok_and(|cores| cores.get() == 1);
        Ok(ClientSockets {
            worker: Some(Box::new(worker)),
            thread: (!has_one_core).then(|| ClientThread::spawn(to_loop)).transpose()?,
            queues,
            next_batch: None,
            unsent: Vec::new(),
            window: (Instant::now(), Duration::ZERO),
        })
    }

    /// Says whether new requests may wait for the event loop's next pass. Ask for [input](Self::has_input) afterwards.
    pub fn set_gathering(&self, is_gathering: bool) {
        self.queues.gauges.is_gathering.store(is_gathering, Ordering::Relaxed);
        fence(Ordering::SeqCst);
    }

    /// The sockets that must wake the event loop.
    pub fn watched(&self) -> Option<&Poller> {
        let is_gathering = self.queues.gauges.is_gathering.load(Ordering::Relaxed);
        self.worker.as_ref().filter(|_| !is_gathering).map(|worker| &worker.poller)
    }

    /// How long the event loop may sleep for their sake. None if an event will wake it.
    pub fn next_pass(&self) -> Option<Duration> {
        self.worker.as_ref()?.next_pass()
    }

    /// Reads a pass's worth of sockets, if that is the event loop's job.
    pub fn read(&mut self, now: Instant) -> io::Result<()> {
        self.change_threads(now);
        self.work(|worker| worker.poller.take_events().map(|()| _ = worker.read(now)))
    }

    /// Whether requests have been read and not yet delivered.
    pub fn has_input(&mut self) -> bool {
        self.next_batch = self.next_batch.take().or_else(|| self.queues.requests.try_recv().ok());
        self.next_batch.is_some()
    }

    /// Delivers one pass's requests.
    pub fn deliver(&mut self, mut deliver: impl FnMut(Event)) {
        let mut taken = 0;
        while self.has_input() && taken < REQUESTS_PER_PASS {
            let batch = self.next_batch.take().unwrap_or_default();
            taken += batch.len();
            batch.into_iter().for_each(&mut deliver);
        }
    }

    /// Holds a response until [`ClientSockets::flush`].
    pub fn respond(&mut self, client: ClientId, response: Response) {
        self.unsent.push((client, response));
    }

    pub fn flush(&mut self) -> io::Result<()> {
        let has_sent = !self.unsent.is_empty() && self.queues.responses.send(std::mem::take(&mut self.unsent)).is_ok();
        if has_sent && self.worker.is_none() {
            self.queues.waker.wake()?;
        }
        // The client thread may have left responses behind.
        self.work(|worker| Ok(worker.write()))
    }

    /// The share of its time that the client thread works.
    pub fn busy(&self) -> f32 {
        if self.worker.is_some() { 0.0 } else { f32::from_bits(self.queues.gauges.busy.load(Ordering::Relaxed)) }
    }

    /// How long requests wait in their sockets, beyond what the event loop's own input waits.
    pub fn waited(&self) -> Duration {
        self.queues.gauges.unread_since().map_or(Duration::ZERO, |since| since.elapsed())
    }

    fn work(&mut self, work: impl FnOnce(&mut Worker) -> io::Result<()>) -> io::Result<()> {
        let Some(worker) = &mut self.worker else { return Ok(()) };
        let began = Instant::now();
        work(worker).inspect(|()| self.window.1 += began.elapsed())
    }

    fn change_threads(&mut self, now: Instant) {
        let Some(ClientThread { lent, returned }) = &self.thread else { return };
        if self.worker.is_none() {
            (self.worker, self.window) = (returned.try_recv().ok(), (now, Duration::ZERO));
        } else if self.window.1 > WINDOW.mul_f32(node::exp("INLINE", 20) as f32 / 100.0) {
            self.worker = self.worker.take().and_then(|worker| lent.send(worker).err()).map(|unsent| unsent.0);
        } else if now >= self.window.0 + WINDOW {
            self.window = (now, Duration::ZERO);
        }
    }
}
