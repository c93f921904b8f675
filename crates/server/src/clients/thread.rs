//! The thread that talks to clients. A request costs more in system calls than in the ledger, so on the core thread
//! they would halve what a node can carry. Requests and responses cross between the two in batches.

use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering},
        mpsc::{self, Receiver, Sender, SyncSender},
    },
    thread,
    time::Duration,
};

use mio::{Poll, Waker};
use node::{ClientId, Event};
use wire::Response;

use crate::{
    clients::Clients,
    guard::Guard,
    inbox::{Message, Postbox},
    pacer::Pacer,
    source::Source,
};

/// Batches of requests that may wait for the core thread. Beyond this, requests wait in their sockets.
const QUEUED_BATCHES: usize = 4;

/// So that an idle porter still says so.
const LONGEST_WAIT: Duration = Duration::from_millis(500);

/// The core thread's end.
pub struct Porter {
    requests: Receiver<Vec<Event>>,
    responses: Sender<Vec<(ClientId, Response)>>,
    unsent: Vec<(ClientId, Response)>,
    waker: Waker,
    /// The bits of an `f32`.
    busy: Arc<AtomicU32>,
}

impl Porter {
    pub fn spawn(listener: std::net::TcpListener, guard: Guard, postbox: Postbox) -> io::Result<Porter> {
        let poll = Poll::new()?;
        let waker = Waker::new(poll.registry(), Source::Inbox.into())?;
        let clients = Clients::new(listener, poll.registry(), guard)?;
        let ((to_core, requests), (responses, from_core)) = (mpsc::sync_channel(QUEUED_BATCHES), mpsc::channel());
        let busy = Arc::new(AtomicU32::new(0));
        let work = Work { pacer: Pacer::new(poll), clients, to_core, from_core, postbox, busy: busy.clone() };
        thread::Builder::new().name("porter".into()).spawn(|| work.run())?;
        Ok(Porter { requests, responses, unsent: Vec::new(), waker, busy })
    }

    pub fn requests(&self) -> impl Iterator<Item = Event> {
        self.requests.try_iter().take(QUEUED_BATCHES).flatten()
    }

    /// Holds a response until [`Porter::flush`].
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
        f32::from_bits(self.busy.load(Ordering::Relaxed))
    }
}

struct Work {
    pacer: Pacer,
    clients: Clients,
    to_core: SyncSender<Vec<Event>>,
    from_core: Receiver<Vec<(ClientId, Response)>>,
    postbox: Postbox,
    busy: Arc<AtomicU32>,
}

impl Work {
    /// Until the core thread has gone.
    fn run(mut self) {
        loop {
            let wait = if self.clients.has_input() { Duration::ZERO } else { LONGEST_WAIT };
            if let Some(share) = self.pacer.wait(wait).expect("a thread can wait on its own poll") {
                self.busy.store(share.to_bits(), Ordering::Relaxed);
            }
            for event in self.pacer.events() {
                match event.token().into() {
                    Source::Listener => self.clients.wake_listener(),
                    Source::Connection(slot) => self.clients.wake(slot, event),
                    Source::Inbox | Source::Link(_) => {}
                }
            }
            let mut requests = Vec::new();
            let peers = self.clients.receive(self.pacer.registry(), &mut requests);
            peers.into_iter().for_each(|peer| self.postbox.post(Message::Peer(Box::new(peer))));
            if !requests.is_empty() {
                let Ok(()) = self.to_core.send(requests) else { return };
                self.postbox.wake();
            }
            self.from_core.try_iter().flatten().for_each(|(client, response)| self.clients.respond(client, response));
            self.clients.flush();
        }
    }
}
