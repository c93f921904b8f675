//! How the other threads report to the event loop. The queue needs no bound of its own, since each message answers
//! something that is bounded elsewhere: a write, a look-up, a connection, a timer or a drill's request.

use std::{
    io,
    net::SocketAddr,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
        mpsc,
    },
};

use mio::{Registry, Waker};
use node::Event;
use wire::Addr;

use crate::{control::Control, net::peer_connection::PeerConnection, net::source::Source};

pub enum Message {
    Event(Event),
    /// Another node has connected.
    Peer(Box<PeerConnection>),
    /// The share of time since the last such message in which the process could not run, if that is known.
    Stalled(Option<f32>),
    DiskFailed(io::Error),
    Resolved(Addr, Vec<SocketAddr>),
    Drill(Control),
    /// Asks how far the node has got with leaving.
    Departure(mpsc::Sender<Option<node::Departure>>),
}

/// A reason to wake the event loop, which it mutes while it will soon make a pass anyway. A wake-up costs more CPU than
/// the work that most of them bring.
///
/// Each side writes its own flag and then reads the other's, so a ring during unmuting is noticed by one of them.
#[derive(Default)]
pub struct Bell {
    is_muted: AtomicBool,
    has_rung: AtomicBool,
}

impl Bell {
    /// Call this once the news is in its queue. Returns whether the event loop must be woken.
    pub fn ring(&self) -> bool {
        self.has_rung.store(true, Ordering::SeqCst);
        !self.is_muted.load(Ordering::SeqCst)
    }

    /// The event loop calls this as it begins a pass, before it reads the queue.
    pub fn answer(&self) {
        self.is_muted.store(true, Ordering::SeqCst);
        self.has_rung.swap(false, Ordering::SeqCst);
    }

    /// The event loop calls this before it sleeps, if it wants to be woken. Returns whether there is news already.
    pub fn unmute(&self) -> bool {
        self.is_muted.store(false, Ordering::SeqCst);
        self.has_rung.load(Ordering::SeqCst)
    }
}

#[derive(Clone)]
pub struct InboxSender {
    sender: mpsc::Sender<Message>,
    waker: Arc<Waker>,
}

impl InboxSender {
    pub fn new(registry: &Registry) -> io::Result<(InboxSender, mpsc::Receiver<Message>)> {
        let (sender, inbox) = mpsc::channel();
        Ok((InboxSender { sender, waker: Arc::new(Waker::new(registry, Source::Inbox.into())?) }, inbox))
    }

    pub fn post(&self, message: Message) {
        // Sending fails only when the node is stopping.
        if self.sender.send(message).is_ok() {
            self.wake();
        }
    }

    /// Like [`post`](InboxSender::post), but it wakes the event loop only if the bell is not muted.
    pub fn post_with(&self, bell: &Bell, message: Message) {
        if self.sender.send(message).is_ok() && bell.ring() {
            self.wake();
        }
    }

    /// If this fails, the next tick wakes the event loop anyway.
    pub fn wake(&self) {
        let _ = self.waker.wake();
    }
}
