//! Keeps retransmitted bulk data (handoff parcels and snapshot slices) from filling a link.
//!
//! Senders retransmit bulk data after half a second. If a link queued that much, each piece would be retransmitted before
//! it had left, and the link would stay full for ever, with no room for heartbeats. So a link drops new bulk data while
//! much is still queued. Only packets that hold bulk data count towards the limit, so other traffic cannot starve it.

use std::{collections::VecDeque, ops::Range, time::Instant};

const MAX_WAITING_BYTES: u64 = 1 << 20;

/// The packets with copies that one connection has not sent yet.
#[derive(Default)]
pub struct BulkLimit {
    /// Each one's place in the connection's stream, and the pass that put it there.
    waiting: VecDeque<(Range<u64>, Instant)>,
}

impl BulkLimit {
    pub fn add(&mut self, place: Range<u64>, pass: Instant) {
        self.waiting.push_back((place, pass));
    }

    /// The socket has taken `sent` bytes of the stream. What this pass added has had no chance to leave.
    pub fn have_room(&mut self, sent: u64, pass: Instant) -> bool {
        while self.waiting.pop_front_if(|(place, _)| place.end <= sent).is_some() {}
        let earlier = self.waiting.iter().filter(|(_, added)| *added < pass);
        earlier.map(|(place, _)| place.end - place.start.max(sent)).sum::<u64>() <= MAX_WAITING_BYTES
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    const MB: u64 = 1 << 20;

    #[test]
    fn only_copies_that_an_earlier_pass_left_unsent_take_up_room() {
        let (mut copies, first) = (BulkLimit::default(), Instant::now());
        let second = first + Duration::from_millis(1);
        // Ten megabytes of other traffic are ahead.
        assert!(copies.have_room(0, first));
        copies.add(10 * MB..12 * MB, first);
        assert!(copies.have_room(0, first));
        assert_eq!(
            [0, 10 * MB, 11 * MB, 12 * MB].map(|sent| copies.have_room(sent, second)),
            [false, false, true, true]
        );
        assert!(copies.waiting.is_empty());
    }
}
