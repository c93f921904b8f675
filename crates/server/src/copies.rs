//! Keeps the repeats of parcels and slices from filling a link.
//!
//! Their senders repeat them after half a second. If a link holds that much of them, each is repeated before it has left,
//! and the link stays full, with no room for heartbeats, for ever. So it takes no more while many still wait. Other
//! traffic does not count, and so cannot shut a copy out.

use std::{collections::VecDeque, ops::Range, time::Instant};

const WAITING_BYTES: u64 = 1 << 20;

/// The packets with copies that one channel has not sent yet.
#[derive(Default)]
pub struct Copies {
    /// Each one's place in the channel's stream, and the pass that put it there.
    waiting: VecDeque<(Range<u64>, Instant)>,
}

impl Copies {
    pub fn add(&mut self, place: Range<u64>, pass: Instant) {
        self.waiting.push_back((place, pass));
    }

    /// The socket has taken `sent` bytes of the stream. What this pass added has had no chance to leave.
    pub fn have_room(&mut self, sent: u64, pass: Instant) -> bool {
        while self.waiting.pop_front_if(|(place, _)| place.end <= sent).is_some() {}
        let earlier = self.waiting.iter().filter(|(_, added)| *added < pass);
        earlier.map(|(place, _)| place.end - place.start.max(sent)).sum::<u64>() <= WAITING_BYTES
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    const MB: u64 = 1 << 20;

    #[test]
    fn only_copies_that_an_earlier_pass_left_unsent_take_up_room() {
        let (mut copies, first) = (Copies::default(), Instant::now());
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
