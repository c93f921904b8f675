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
    /// Requests that have been read and were over a turn's limit, and since when each has waited.
    held: VecDeque<(Event, Duration)>,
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
        self.ready.is_empty() && self.held.is_empty()
    }

    pub fn longest_wait(&self, now: Duration) -> Duration {
        let oldest = [self.ready.front().map(|it| it.1), self.held.front().map(|it| it.1)];
        oldest.into_iter().flatten().min().map_or(Duration::ZERO, |since| now - since)
    }

    /// Adds one turn's requests to `events`, and returns how many frames they came in.
    pub fn read(&mut self, events: &mut Vec<Event>) -> u32 {
        if !self.held.is_empty() {
            return 0;
        }
        let mut frames = 0;
        for (client, _) in self.ready.drain(..self.ready.len().min(READS_PER_TURN)) {
            let unread = self.unread.remove(&client).expect("a socket that is ready has input");
            events.extend(unread.requests.into_iter().map(|request| Event::Requests(client, vec![request])));
            frames += unread.frames;
        }
        frames
    }

    /// Leaves `events` with the oldest `limit` requests, counting those held back before. The rest have waited `since`.
    pub fn hold_back(&mut self, limit: usize, since: Duration, events: &mut Vec<Event>) {
        let mut count = self.held.len();
        let is_behind = |event: &mut Event| {
            let is_request = matches!(event, Event::Requests(..));
            count += usize::from(is_request);
            is_request && count > limit
        };
        let behind: Vec<Event> = events.extract_if(.., is_behind).collect();
        events.splice(..0, self.held.drain(..self.held.len().min(limit)).map(|(event, _)| event));
        self.held.extend(behind.into_iter().map(|event| (event, since)));
    }
}

/// Until the node takes them, each request is an event of its own. This joins a client's payments and reads that follow each other.
pub fn into_frames(events: impl Iterator<Item = Event>) -> Vec<Event> {
    let mut events = Vec::from_iter(events);
    events.dedup_by(|next, last| {
        let (Event::Requests(client, frame), Event::Requests(next, more)) = (last, next) else { return false };
        let joins = client == next && frame[0].op.is_routine() && more[0].op.is_routine();
        if joins {
            frame.append(more);
        }
        joins
    });
    events
}
