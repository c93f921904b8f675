//! How the other threads speak to the core thread. Each message answers something that is bounded elsewhere: a write,
//! a look-up, a seat or a drill's request.

use std::{
    io,
    net::SocketAddr,
    sync::{Arc, mpsc},
};

use mio::{Registry, Waker};
use node::Event;
use wire::Addr;

use crate::{channel::Channel, drill::Control, source::Source};

pub enum Message {
    Event(Event),
    /// Another node has connected.
    Peer(Box<Channel>),
    DiskFailed(io::Error),
    Resolved(Addr, Vec<SocketAddr>),
    Drill(Control),
}

#[derive(Clone)]
pub struct Postbox {
    sender: mpsc::Sender<Message>,
    waker: Arc<Waker>,
}

impl Postbox {
    pub fn new(registry: &Registry) -> io::Result<(Postbox, mpsc::Receiver<Message>)> {
        let (sender, inbox) = mpsc::channel();
        Ok((Postbox { sender, waker: Arc::new(Waker::new(registry, Source::Inbox.into())?) }, inbox))
    }

    pub fn post(&self, message: Message) {
        // Sending fails only when the node is stopping.
        if self.sender.send(message).is_ok() {
            self.wake();
        }
    }

    /// If this fails, the next tick wakes the core thread anyway.
    pub fn wake(&self) {
        let _ = self.waker.wake();
    }
}
