//! How the other threads report to the event loop. The queue needs no bound of its own, since each message answers
//! something that is bounded elsewhere: a write, a look-up, a connection, a timer or a drill's request.

use std::{
    io,
    net::SocketAddr,
    sync::{Arc, mpsc},
};

use mio::{Registry, Waker};
use node::Event;
use wire::Addr;

use crate::{control::Control, net::peer_connection::PeerConnection, net::source::Source};

pub enum Message {
    Event(Event),
    /// Another node has connected.
    Peer(Box<PeerConnection>),
    /// The share of time since the last such message in which the process could not run.
    Stalled(f32),
    DiskFailed(io::Error),
    Resolved(Addr, Vec<SocketAddr>),
    Drill(Control),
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

    /// If this fails, the next tick wakes the event loop anyway.
    pub fn wake(&self) {
        let _ = self.waker.wake();
    }
}
