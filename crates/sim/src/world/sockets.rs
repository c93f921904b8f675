//! Clients' connections to one node. As in the server, they are read in turn, a few in each pass, and one read takes all
//! that a connection holds. Other nodes' packets never wait behind them.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use node::{ClientId, Event};
use wire::Request;

const READS_PER_TURN: usize = 64;

/// The network carries each request by itself. Those that arrive this close together were sent as one frame.
const FRAME_SPREAD: Duration = Duration::from_micros(100);

#[derive(Default)]
pub struct Sockets {
    /// Those that have input, and since when.
    ready: VecDeque<(ClientId, Duration)>,
    unread: BTreeMap<ClientId, Unread>,
}

struct Unread {
    requests: Vec<Request>,
    frames: u32,
    last_frame: Duration,
}

impl Sockets {
    pub fn fill(&mut self, now: Duration, client: ClientId, request: Request) {
        let unread = self.unread.entry(client).or_insert_with(|| {
            self.ready.push_back((client, now));
            Unread { requests: Vec::new(), frames: 1, last_frame: now }
        });
        if now > unread.last_frame + FRAME_SPREAD {
            unread.frames += 1;
            unread.last_frame = now;
        }
        unread.requests.push(request);
    }

    pub fn is_empty(&self) -> bool {
        self.ready.is_empty()
    }

    pub fn longest_wait(&self, now: Duration) -> Duration {
        self.ready.front().map_or(Duration::ZERO, |&(_, since)| now - since)
    }

    /// Adds one turn's requests to `events`, and returns how many frames they came in.
    pub fn read(&mut self, events: &mut Vec<Event>) -> u32 {
        let mut frames = 0;
        for (client, _) in self.ready.drain(..self.ready.len().min(READS_PER_TURN)) {
            let unread = self.unread.remove(&client).expect("a socket that is ready has input");
            events.extend(unread.requests.into_iter().map(|request| Event::Request(client, request)));
            frames += unread.frames;
        }
        frames
    }
}
