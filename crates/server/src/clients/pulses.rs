//! A *pulse* tells an HTTP caller that its request is slow, but that this node lives. It comes on the request's own connection,
//! so a caller can tell a silent node from a slow shard with no further request or handshake.
//!
//! A request gets one at most, so lateness makes little work. It is asked for in `Connection`, which no proxy passes on,
//! since some take an interim response for the answer.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use crate::clients::edge::Serial;

/// The option of `Connection` by which a request asks for one, and a response says that they are given.
pub const OPTION: &str = "pennyrail-pulse";

/// For a request that has had no response, and for a batch whose answer has begun.
pub const INTERIM: &[u8] = b"HTTP/1.1 102 Processing\r\n\r\n";
pub const EMPTY_LINE: &[u8] = b"{\"outcomes\":[]}\n";

/// Callers count on this. Nearly every answer is quicker.
const DELAY: Duration = Duration::from_millis(40);

/// Those that one worker owes, in the order in which they are due. One that is cancelled wakes nobody.
#[derive(Default)]
pub struct Pulses {
    /// The front is never None.
    queue: VecDeque<Option<(Instant, Serial)>>,
    /// How many have left the queue.
    passed: u64,
}

/// Cancels one pulse.
pub struct Ticket(u64);

impl Pulses {
    pub fn plan(&mut self, now: Instant, connection: Serial) -> Ticket {
        self.queue.push_back(Some((now + DELAY, connection)));
        Ticket(self.passed + self.queue.len() as u64 - 1)
    }

    pub fn cancel(&mut self, Ticket(number): Ticket) {
        if let Some(place) = number.checked_sub(self.passed) {
            self.queue[place as usize] = None;
        }
        while self.queue.pop_front_if(|pulse| pulse.is_none()).is_some() {
            self.passed += 1;
        }
    }

    pub fn next_due(&self) -> Option<Instant> {
        Some((*self.queue.front()?)?.0)
    }

    pub fn take_due(&mut self, now: Instant) -> Option<Serial> {
        let (_, connection) = (*self.queue.front()?).filter(|&(due, _)| due <= now)?;
        self.cancel(Ticket(self.passed));
        Some(connection)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_pulse_comes_once_unless_it_is_cancelled() {
        let (mut pulses, now) = (Pulses::default(), Instant::now());
        let [first, second, _, fourth] = [1, 2, 3, 4].map(|serial| pulses.plan(now, serial));
        pulses.cancel(second);
        assert_eq!([now, now + DELAY].map(|now| pulses.take_due(now)), [None, Some(1)]);
        pulses.cancel(first);
        pulses.cancel(fourth);
        assert_eq!([(); 2].map(|()| pulses.take_due(now + DELAY)), [Some(3), None]);
        assert_eq!(pulses.next_due(), None);
    }
}
