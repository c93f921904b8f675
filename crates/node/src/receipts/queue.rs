//! One stream's uncredited receipts for one shard.
//!
//! Deliveries are pipelined, as in Go-Back-N: each continues from the last one that is in flight, the receiver refuses one
//! that would leave a gap, and after any failure the queue is sent again from its front.

use std::collections::VecDeque;

use ledger::{Delivery, Outbox, Prefix, Receipt, Stream};

use super::delivery_rate::DeliveryRate;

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
}

/// The range of numbers in one delivery.
#[derive(PartialEq)]
struct Sent {
    after: u64,
    through: u64,
    is_letter: bool,
}

impl DeliveryQueue {
    pub fn len(&self) -> usize {
        self.numbers.len()
    }

    /// Returns whether the receipt is new to it.
    pub fn push(&mut self, receipt: &Receipt) -> bool {
        let is_new = receipt.number > self.filled;
        if is_new {
            self.filled = receipt.number;
            self.numbers.push_back(receipt.number);
            self.rate.count(receipt.to);
        }
        is_new
    }

    pub fn has_unsent(&self) -> bool {
        self.numbers.back().copied() > self.in_flight.last().map(|delivery| delivery.through)
    }

    pub fn is_hurried(&self) -> bool {
        self.numbers.front().is_some_and(|&first| first <= self.hurried)
    }

    /// Has the receipts up to this number delivered by a call, and not behind a letter.
    pub fn hurry(&mut self, number: u64) {
        self.hurried = self.hurried.max(number);
        if self.is_hurried() && self.in_flight.iter().any(|sent| sent.is_letter) {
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
    ) -> Option<Delivery> {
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
        self.in_flight.push(Sent { after, through, is_letter });
        Some(Delivery { stream, prefix, after, through, terms: outbox.terms_of(&receipts), receipts })
    }

    /// Takes out the receipts up to a number that all of the shard's cursors have reached.
    pub fn credit_through(&mut self, through: u64, credited: &mut Vec<u64>) {
        self.in_flight.retain(|sent| sent.through > through);
        credited.extend(self.numbers.drain(..self.numbers.partition_point(|&number| number <= through)));
    }

    /// Takes the end of a call that has credited only these receipts, which are in ascending order.
    pub fn failed(&mut self, delivery: &Delivery, credited: &[u64]) {
        if self.in_flight.contains(&Sent { after: delivery.after, through: delivery.through, is_letter: false }) {
            self.in_flight.clear();
        }
        self.hurry(delivery.through);
        let carried = self.numbers.partition_point(|&number| number <= delivery.through);
        let uncredited =
            Vec::from_iter(self.numbers.drain(..carried).filter(|number| credited.binary_search(number).is_err()));
        uncredited.into_iter().rev().for_each(|number| self.numbers.push_front(number));
    }
}
