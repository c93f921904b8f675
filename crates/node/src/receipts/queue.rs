//! One stream's uncredited receipts for one shard.
//!
//! Deliveries are pipelined, as in Go-Back-N: each continues from the last one that is in flight, the receiver refuses one
//! that would leave a gap, and after any failure the queue is sent again from its front.

use std::{
    collections::VecDeque,
    sync::{Arc, Weak},
    time::Duration,
};

use ledger::{Delivery, Outbox, Prefix, Receipt, Stream};

use super::{delivery_rate::DeliveryRate, timeouts::BUSY_LETTER_TIMEOUT};

/// Deliveries in flight for one queue: about a round trip through the overlay, at one delivery a round.
const MAX_IN_FLIGHT: usize = 8;

#[derive(Default)]
pub(super) struct DeliveryQueue {
    numbers: VecDeque<u64>,
    /// The last number that was put in it.
    filled: u64,
    /// In the order sent.
    in_flight: Vec<Sent>,
    pub rate: DeliveryRate,
    /// It sends no letter until the receipts up to this number have been credited.
    hurried: u64,
    /// The latest receipt that a caller is known or likely to wait for.
    awaited: u64,
    /// Its time in its stream's agenda, if it is there.
    pub appointment: Option<Duration>,
}

struct Sent {
    /// Tells it from an earlier delivery of the same receipts, whose call may still be open.
    delivery: Weak<Delivery>,
    through: u64,
    /// When it left, if it is a letter.
    posted: Option<Duration>,
}

impl DeliveryQueue {
    pub fn len(&self) -> usize {
        self.numbers.len()
    }

    pub fn has_had(&self, receipt: &Receipt) -> bool {
        receipt.number <= self.filled
    }

    /// Returns whether the next delivery may be due sooner for it.
    pub fn push(&mut self, receipt: &Receipt, is_awaited: bool) -> bool {
        self.filled = receipt.number;
        if is_awaited {
            self.awaited = receipt.number;
        }
        self.numbers.push_back(receipt.number);
        self.rate.count(receipt.to) || is_awaited || self.appointment.is_none()
    }

    /// Whether this receipt has been credited, or is in a delivery that is on its way.
    fn has_sent(&self, number: u64) -> bool {
        self.first_unsent().is_none_or(|first| number < first)
    }

    fn first_unsent(&self) -> Option<u64> {
        let sent = self.in_flight.last().map_or(0, |delivery| delivery.through);
        self.numbers.get(self.numbers.partition_point(|&number| number <= sent)).copied()
    }

    pub fn has_unsent(&self) -> bool {
        self.numbers.back().copied() > self.in_flight.last().map(|delivery| delivery.through)
    }

    pub fn is_hurried(&self) -> bool {
        self.numbers.front().is_some_and(|&first| first <= self.hurried)
    }

    /// Whether a caller waits for a receipt that has yet to be sent.
    pub fn is_awaited(&self) -> bool {
        !self.has_sent(self.awaited)
    }

    /// A caller waits for this receipt. If `letters_are_fast`, it needs a call only once a letter is overdue.
    pub fn remind(&mut self, number: u64, letters_are_fast: bool, now: Duration) {
        self.awaited = self.awaited.max(number);
        self.rate.reminded();
        let oldest_letter = self.in_flight.iter().find_map(|sent| sent.posted);
        if !letters_are_fast || oldest_letter.is_some_and(|posted| now >= posted + BUSY_LETTER_TIMEOUT) {
            self.hurry(number);
        }
    }

    /// Has the receipts up to this number delivered by a call, and not behind a letter.
    pub fn hurry(&mut self, number: u64) {
        self.hurried = self.hurried.max(number);
        if self.is_hurried() && self.in_flight.iter().any(|sent| sent.posted.is_some()) {
            self.in_flight.clear();
            self.rate.take_back();
        }
    }

    pub fn next_delivery(
        &mut self,
        (stream, prefix): (Stream, Prefix),
        outbox: &Outbox,
        limit: usize,
        is_letter: bool,
        now: Duration,
    ) -> Option<Arc<Delivery>> {
        if self.in_flight.len() == MAX_IN_FLIGHT {
            return None;
        }
        // An earlier leader, or a queue of an earlier layout, may have had some credited meanwhile.
        while self.numbers.pop_front_if(|&mut number| outbox.get(number).is_none()).is_some() {}
        let after = self.in_flight.last().map_or(0, |delivery| delivery.through);
        let unsent = self.numbers.range(self.numbers.partition_point(|&number| number <= after)..);
        let mut receipts = Vec::with_capacity(unsent.len().min(limit));
        receipts.extend(outbox.pick(unsent.copied()).take(limit));
        let through = receipts.last().map(|receipt: &Receipt| receipt.number)?;
        let delivery =
            Arc::new(Delivery { stream, prefix, after, through, terms: outbox.terms_of(&receipts), receipts });
        self.in_flight.push(Sent { delivery: Arc::downgrade(&delivery), through, posted: is_letter.then_some(now) });
        Some(delivery)
    }

    /// Takes out the receipts up to a number that all of the shard's cursors have reached.
    pub fn credit_through(&mut self, through: u64, credited: &mut Vec<u64>) {
        self.in_flight.retain(|sent| sent.through > through);
        credited.extend(self.numbers.drain(..self.numbers.partition_point(|&number| number <= through)));
    }

    /// Takes the end of a call that has credited only these receipts, which are in ascending order.
    pub fn failed(&mut self, delivery: &Arc<Delivery>, credited: &[u64]) {
        if self.in_flight.iter().any(|sent| sent.delivery.as_ptr() == Arc::as_ptr(delivery)) {
            self.in_flight.clear();
        }
        self.hurry(delivery.through);
        let carried = self.numbers.partition_point(|&number| number <= delivery.through);
        let uncredited =
            Vec::from_iter(self.numbers.drain(..carried).filter(|number| credited.binary_search(number).is_err()));
        uncredited.into_iter().rev().for_each(|number| self.numbers.push_front(number));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_failure_of_an_older_copy_does_not_end_the_delivery_that_replaced_it() {
        let (stream, prefix) = (Stream(ledger::Key(0)), Prefix::ROOT);
        let copy =
            || Arc::new(Delivery { stream, prefix, after: 0, through: 8, terms: [].into(), receipts: Vec::new() });
        let (older, newer, mut queue) = (copy(), copy(), DeliveryQueue::default());
        queue.in_flight.push(Sent { delivery: Arc::downgrade(&newer), through: 8, posted: None });
        queue.failed(&older, &[]);
        assert_eq!(queue.in_flight.len(), 1);
        queue.failed(&newer, &[]);
        assert!(queue.in_flight.is_empty());
    }
}
