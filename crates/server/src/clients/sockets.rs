//! Who reads and writes the clients' sockets: the event loop itself, or a thread of their own.
//!
//! A second thread nearly doubles what a node can carry, if there is a second core. But its wake-ups add up to a third to
//! what the node costs. So the event loop does the work while it has time to spare, and lends it to the client thread while it
//! has not. Either way a pass reads a bounded number of sockets, so clients cannot hold up a heartbeat.

use std::{
    collections::VecDeque,
    io,
    sync::{
        atomic::Ordering,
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
        listener::Frame,
        worker::{Queues, Worker},
    },
    inbox::{Bell, InboxSender},
    net::poller::Poller,
};

/// The event loop takes no further batch in a pass once it has this many requests, so that heartbeats wait for few.
const REQUESTS_PER_PASS: usize = 1024;

/// The event loop lends the work out once it has been busy for this share of a window. Beyond it, queues grow quickly.
const LEND_ABOVE: f32 = 0.75;
/// It takes the work back once the two threads' shares add up to less than this.
const RECALL_BELOW: f32 = 0.65;
/// Short, so that a burst or a copy soon gets the second core. Changing threads costs one wake-up.
const WINDOW: Duration = Duration::from_millis(50);

pub struct ClientSockets {
    /// None while the client thread has it.
    worker: Option<Box<Worker>>,
    /// None on a machine with one core.
    thread: Option<ClientThread>,
    queues: Queues,
    /// What is left of the oldest batch of requests.
    next_batch: VecDeque<Frame>,
    unsent: Vec<(ClientId, Vec<Response>)>,
    /// The event loop's passes, in the present window.
    passes: Stopwatch,
    /// Its work for clients, since its utilization was last reported.
    inline: Stopwatch,
}

struct ClientThread {
    lent: Sender<Box<Worker>>,
    returned: Receiver<Box<Worker>>,
}

/// Adds up the time that is spent on something.
struct Stopwatch {
    since: Instant,
    spent: Duration,
}

impl Stopwatch {
    fn start() -> Stopwatch {
        Stopwatch { since: Instant::now(), spent: Duration::ZERO }
    }

    /// Starts again, and returns the share of the time until now that was spent.
    fn take_share(&mut self) -> f32 {
        let ended = std::mem::replace(self, Stopwatch::start());
        ended.spent.div_duration_f32(self.since - ended.since).min(1.0)
    }
}

impl ClientThread {
    fn spawn(to_loop: InboxSender) -> io::Result<ClientThread> {
        let ((lent, borrowed), (returns, returned)) = (mpsc::channel::<Box<Worker>>(), mpsc::channel());
        thread::Builder::new().name("clients".into()).spawn(move || {
            for mut worker in borrowed {
                worker.run();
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
            next_batch: VecDeque::new(),
            unsent: Vec::new(),
            passes: Stopwatch::start(),
            inline: Stopwatch::start(),
        })
    }

    /// Rung when the client thread has read requests.
    pub fn bell(&self) -> &Bell {
        &self.queues.gauges.bell
    }

    /// The clients' sockets, while it is for the event loop to wait for them.
    pub fn poller(&self) -> Option<&Poller> {
        self.worker.as_ref().map(|worker| &worker.poller)
    }

    /// How long the event loop may sleep for their sake. None if an event will wake it.
    pub fn next_pass(&self) -> Option<Duration> {
        self.worker.as_ref()?.next_pass()
    }

    /// Reads a pass's worth of sockets, if that is the event loop's job.
    pub fn read(&mut self, now: Instant) -> io::Result<()> {
        if let (None, Some(thread)) = (&self.worker, &self.thread) {
            self.worker = thread.returned.try_recv().ok();
        }
        self.work(|worker| worker.poller.take_events().map(|()| _ = worker.read(now))).unwrap_or(Ok(()))
    }

    /// Whether requests have been read and not yet delivered.
    pub fn has_input(&mut self) -> bool {
        if self.next_batch.is_empty() {
            self.next_batch = self.queues.requests.try_recv().unwrap_or_default().into();
        }
        !self.next_batch.is_empty()
    }

    /// Delivers one pass's requests, and no more than `limit`.
    pub fn deliver(&mut self, limit: usize, mut deliver: impl FnMut(Event)) {
        let mut taken = 0;
        while self.has_input() && taken < REQUESTS_PER_PASS.min(limit) {
            let Some((client, mut requests)) = self.next_batch.pop_front() else { break };
            if requests.len() > limit - taken {
                self.next_batch.push_front((client, requests.split_off(limit - taken)));
            }
            taken += requests.len();
            deliver(Event::Requests(client, requests));
        }
    }

    /// Holds responses until [`ClientSockets::flush`].
    pub fn respond(&mut self, client: ClientId, responses: Vec<Response>) {
        self.unsent.push((client, responses));
    }

    pub fn flush(&mut self) -> io::Result<()> {
        let has_queued =
            !self.unsent.is_empty() && self.queues.responses.send(std::mem::take(&mut self.unsent)).is_ok();
        // The worker writes even if this pass has queued nothing, since the client thread may have left responses behind.
        if self.work(Worker::write).is_none() && has_queued {
            self.queues.waker.wake()?;
        }
        Ok(())
    }

    /// Counts a pass of the event loop, and at the end of a window chooses who serves the clients in the next.
    pub fn end_pass(&mut self, began: Instant) {
        let (Some(thread), now) = (&self.thread, Instant::now()) else { return };
        self.passes.spent += now - began;
        if now < self.passes.since + WINDOW {
            return;
        }
        let (busy, gauges) = (self.passes.take_share(), &self.queues.gauges);
        if let Some(worker) = self.worker.take_if(|_| busy > LEND_ABOVE) {
            gauges.is_recalled.store(false, Ordering::Relaxed);
            *gauges.busy() = None;
            thread.lent.send(worker).expect("the client thread has stopped");
        } else if gauges.busy().is_some_and(|lent| busy + lent < RECALL_BELOW) {
            gauges.is_recalled.store(true, Ordering::Relaxed);
        }
    }

    /// How near the node is to its limit, given the event loop's utilization since the last call. With a second core
    /// the limit is the busier of two threads, whether or not the second is at work yet.
    pub fn busy(&mut self, event_loop: f32) -> f32 {
        let lendable = if self.thread.is_some() { self.inline.take_share() } else { 0.0 };
        let lent = self.queues.gauges.busy().filter(|_| self.worker.is_none());
        (event_loop - lendable).max(lendable).max(lent.unwrap_or(0.0))
    }

    /// How long requests wait in their sockets, beyond what the event loop's own input waits.
    pub fn waited(&self) -> Duration {
        self.queues.gauges.unread_since().map_or(Duration::ZERO, |since| since.elapsed())
    }

    /// None while the client thread has the worker.
    fn work<T>(&mut self, work: impl FnOnce(&mut Worker) -> T) -> Option<T> {
        let (worker, began) = (self.worker.as_mut()?, Instant::now());
        let result = work(worker);
        self.inline.spent += began.elapsed();
        Some(result)
    }
}
