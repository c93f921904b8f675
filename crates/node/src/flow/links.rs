//! How many bytes of snapshots may be on their way to each other node: congestion control by delay, as in TCP Vegas.
//!
//! **Invariant:** all the copies to one node share one window, which shrinks while they queue. So heartbeats and entries never
//! wait long behind slices, and no slice is sent again while it may still be on its way.
//!
//! A link keeps its order. So each slice is followed by a *marker*, which the other node echoes at once, whatever its disk
//! is doing. The echo shows that the link has carried or lost all that went before, and how long that took.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::Range,
    time::Duration,
};

use wire::Addr;

use super::timeouts::{IDLE_LINK_TIMEOUT, MAX_SLICE_TIME};

/// The least and the most that a window can be, in bytes, and what it is at first.
const WINDOW_BYTES: Range<u64> = 16 << 10..32 << 20;
const FIRST_WINDOW_BYTES: u64 = 64 << 10;
/// A window grows while markers queue for less than this range, and shrinks while they queue for more. A busy node's own
/// turns are shorter.
const QUEUEING: Range<Duration> = Duration::from_millis(150)..Duration::from_millis(400);
/// A slice has one record for so many bytes of the window, and so fills about a third of it.
const WINDOW_BYTES_PER_RECORD: u64 = 40;
/// No message of a copy is longer than this, in bytes. A slice with a whole piece of backlog and a large step still fits.
const MAX_MESSAGE_BYTES: usize = 4 << 20;
/// The same while the shard applies nothing. It is about twice an ordinary slice.
const MAX_IDLE_MESSAGE_BYTES: u64 = 256 << 10;

#[derive(Default)]
pub(crate) struct CopyLinks(BTreeMap<Addr, CopyLink>);

pub(crate) struct CopyLink {
    /// Counts of bytes. A marker is such a count, and so far smaller than the random name of any copy.
    sent: u64,
    carried: u64,
    /// The markers that have not been echoed, and when each was first sent.
    markers: VecDeque<(u64, Duration)>,
    window: u64,
    shortest_round_trip: Duration,
    /// The bytes a second that the last echo showed. The link may carry more.
    rate: u64,
    used: Duration,
}

impl CopyLinks {
    pub fn to(&mut self, node: &Addr, now: Duration) -> &mut CopyLink {
        let link = self.0.entry(node.clone()).or_insert_with(|| CopyLink {
            sent: 0,
            carried: 0,
            markers: VecDeque::new(),
            window: FIRST_WINDOW_BYTES,
            shortest_round_trip: Duration::MAX,
            rate: 0,
            used: now,
        });
        link.used = now;
        link
    }

    /// Takes what may be the echo of a marker.
    pub fn hear(&mut self, node: &Addr, marker: u64, now: Duration) {
        let Some(link) = self.0.get_mut(node) else { return };
        let Some(place) = link.markers.iter().position(|&(sent, _)| sent == marker) else { return };
        let round_trip = now - link.markers[place].1;
        link.markers.drain(..=place);
        link.shortest_round_trip = link.shortest_round_trip.min(round_trip);
        let bytes = marker - std::mem::replace(&mut link.carried, marker);
        link.rate = bytes * 1_000_000 / (round_trip.as_micros() as u64).max(1);
        let window = match round_trip - link.shortest_round_trip {
            queueing if queueing < QUEUEING.start => link.window + bytes,
            queueing if queueing > QUEUEING.end => link.window.saturating_sub(bytes / 2),
            _ => link.window,
        };
        link.window = window.clamp(WINDOW_BYTES.start, WINDOW_BYTES.end);
    }

    pub fn forget_unused(&mut self, now: Duration) {
        self.0.retain(|_, link| now < link.used + IDLE_LINK_TIMEOUT);
    }
}

impl CopyLink {
    /// Whether a copy may send. One that has not begun needs half of the window free, so that those under way end first.
    pub fn has_room(&self, has_begun: bool) -> bool {
        self.sent - self.carried < if has_begun { self.window } else { self.window / 2 }
    }

    pub fn max_records(&self) -> u32 {
        (self.window / WINDOW_BYTES_PER_RECORD) as u32
    }

    /// The bytes of changes that one slice may carry. A shard can make megabytes of them at once, as when it forgets a burst of transfers.
    pub fn max_change_bytes(&self) -> usize {
        (self.rate * MAX_SLICE_TIME.as_secs()).max(self.window).max(FIRST_WINDOW_BYTES) as usize
    }

    /// The bytes of a slice that one message may carry. A shard that `is_idle` may be waiting for this member to make its
    /// majority, and then its leader steps down if a message holds up the heartbeats. Any other copy must keep up with the changes.
    pub fn max_message_bytes(&self, is_idle: bool) -> usize {
        if is_idle {
            self.window.min(MAX_IDLE_MESSAGE_BYTES) as usize
        } else {
            (self.max_change_bytes() * 3 / 2).min(MAX_MESSAGE_BYTES)
        }
    }

    /// Counts a slice, which the new [marker](CopyLink::marker) must follow.
    pub fn count(&mut self, bytes: usize, now: Duration) {
        self.sent += bytes as u64;
        self.markers.push_back((self.sent, now));
    }

    pub fn marker(&self) -> u64 {
        self.sent
    }

    /// Whether all that went before this marker has arrived or is lost.
    pub fn has_carried(&self, marker: u64) -> bool {
        !(self.carried + 1..=self.sent).contains(&marker)
    }
}
