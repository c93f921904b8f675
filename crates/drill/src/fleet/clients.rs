//! What a worker needs of the binary and the HTTP clients.

use std::{io, time::Duration};

use anyhow::Result;
use client::{Ask, Reply};
use mio::{Events, event::Event};

use super::recorder::Ticket;

/// A process's clients, in one protocol. Each call is retried until it is answered or the calm is over.
pub trait Clients {
    /// Sleeps until a connection needs a turn, or for `span`.
    fn wait(&mut self, events: &mut Events, span: Duration) -> io::Result<()>;
    /// This client will start a call soon.
    fn prefetch(&self, client: usize);
    fn start(&mut self, now: Duration, client: usize, ask: Ask, ticket: Ticket);
    /// An error means that a node said something that a history cannot hold.
    fn turn(&mut self, now: Duration, event: &Event) -> Result<()>;
    fn tick(&mut self, now: Duration);
    fn next_tick(&self) -> Option<Duration>;
    fn replies(&mut self) -> impl Iterator<Item = (Ticket, Reply)>;
}
