//! Keeps the repeats of parcels and slices from filling a link.
//!
//! Their senders repeat them after half a second. If a link holds that much of them, each is repeated before it has left,
//! and the link stays full, with no room for heartbeats, for ever. So it takes no more while many still wait.
//!
//! A packet that holds a copy counts whole, and any other not at all. So once the copies that were taken have left, the
//! next is taken too, however much else waits, unless that alone has filled the link.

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
    use std::{io::Read, net::TcpListener, time::Duration};

    use access::Membership;
    use ledger::Timestamp;
    use mio::{Events, Poll};
    use wire::{Hello, MAX_FRAME_BYTES, Packet, PeerMessage, ReplicaId, SnapshotSlice};

    use super::*;
    use crate::{inbox::Postbox, links::Links, source::Source};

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

    /// A slice of 512 KB, and a small numbered message that stands for a heartbeat.
    fn repeat(number: u64) -> Packet {
        let (to, contents) = (ReplicaId(1), vec![0; 512 << 10].into());
        let slice = SnapshotSlice { from: ReplicaId(2), to, term: 1, copy: 1, number: 0, contents, end: None };
        let messages =
            vec![PeerMessage::SnapshotAck { to, copy: 2, next: number }, PeerMessage::Snapshot(slice.into())];
        let (clock, condition, tokens) = (Timestamp(0), <_>::default(), <_>::default());
        Packet { cluster: None, clock, led: 0, reaches_archive: true, cut: 0, condition, tokens, messages }
    }

    #[test]
    fn a_link_that_is_sent_copies_faster_than_it_carries_them_loses_nothing_else_and_still_carries_copies() {
        let (mut poll, mut events) = (Poll::new().unwrap(), Events::with_capacity(8));
        let (postbox, _inbox) = Postbox::new(poll.registry()).unwrap();
        let mut links =
            Links::new("here:1".into(), Membership::default(), postbox, poll.registry().try_clone().unwrap());
        let (listener, began) = (TcpListener::bind("127.0.0.1:0").unwrap(), Instant::now());
        let to = listener.local_addr().unwrap().to_string().as_str().into();
        links.send(began, &to, repeat(0));
        let (mut peer, _) = listener.accept().unwrap();
        peer.set_read_timeout(Some(Duration::from_millis(1))).unwrap();

        // In each pass the peer reads a quarter of a slice, until it has had far more than a link and its socket hold.
        let (mut heard, mut buffer, mut pass) = (Vec::new(), vec![0; 128 << 10], 0);
        while (heard.len() as u64) < 64 * MB {
            assert!(began.elapsed() < Duration::from_secs(60), "the copies have stopped");
            pass += 1;
            poll.poll(&mut events, Some(Duration::ZERO)).unwrap();
            for event in &events {
                let Source::Link(slot) = event.token().into() else { continue };
                links.wake(slot, event);
            }
            let now = began + Duration::from_micros(pass);
            links.send(now, &to, repeat(pass));
            links.flush(now);
            let count = peer.read(&mut buffer).unwrap_or(0);
            heard.extend_from_slice(&buffer[..count]);
        }

        let mut heard = &heard[..];
        wire::decode::<Hello>(&mut heard, MAX_FRAME_BYTES).unwrap();
        let packets = std::iter::from_fn(|| wire::decode::<Packet>(&mut heard, MAX_FRAME_BYTES).unwrap());
        let copies = packets.zip(0..).filter(|(Packet { messages, .. }, number)| {
            assert!(messages[0] == repeat(*number).messages[0], "heartbeat {number} was lost");
            messages.len() == 2
        });
        assert!(copies.count() > 100);
    }
}
