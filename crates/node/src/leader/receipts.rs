//! Delivers receipts to their payees' owners.
//!
//! **Invariant:** a delivery for a prefix and a range of numbers holds *every* receipt under that prefix and in that range
//! that is not known to be credited. The receiver raises its cursor on that promise, so a receipt left out would be lost.
//! It holds because there is a queue for each shard, which is filled in the stream's order from its start, and sent in that
//! order. When the division of the key space changes, the stream is sorted again for the queues that are new.
//!
//! Deliveries are pipelined, as in Go-Back-N: each continues from the last one that is in flight, the receiver refuses one
//! that would leave a gap, and after any failure the queue is sent again from its front.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::Duration,
};

use ledger::{Command, Delivery, Key, Outbox, Prefix, Stream};
use routing::Target;
use wire::{Answer, Format, PeerOp};

use super::proposals::{Proposals, Waiter};
use crate::{
    context::{Context, LeaderRpc},
    env::Env,
    flow::backpressure::{Backpressure, Bounds},
    group::Group,
};

/// Deliveries in flight for one queue: about a round trip through the overlay, at one delivery a round.
const MAX_IN_FLIGHT: usize = 8;
/// A shard is sent at most this many deliveries a second, however large the cluster: each sender keeps to its share.
/// Otherwise a large merchant's shard would get one for every receipt, and a delivery costs many times what a credit does.
const MAX_DELIVERY_RATE: u32 = 4_000;
/// A queue may run this many deliveries ahead of its share, so that an ordinary receipt seldom waits.
const DELIVERY_BURST: u32 = 3;
/// Nobody waits for credited receipts to be dropped, so that may wait this long for an entry that goes anyway.
const ACKNOWLEDGE_WITHIN: Duration = Duration::from_millis(200);
/// Receipts sorted in one turn, so that a long backlog cannot hold the thread.
const SORTED_PER_TURN: usize = 16_384;

#[derive(Default)]
pub(super) struct ReceiptSender {
    /// The layout of the hints that `prefixes` was taken from.
    layout: u64,
    prefixes: Vec<Prefix>,
    streams: BTreeMap<Stream, StreamQueues>,
    /// Credited, and still to be dropped from the outbox.
    credited: BTreeMap<Stream, Vec<u64>>,
    /// Whether receipts are left to sort, which does not wait for the next round.
    has_backlog: bool,
    /// For each of `prefixes`.
    backpressure: BTreeMap<Prefix, Backpressure>,
}

#[derive(Default)]
struct StreamQueues {
    /// Every receipt up to this number is in its queue, or credited.
    sorted: u64,
    by_prefix: BTreeMap<Prefix, DeliveryQueue>,
}

#[derive(Default)]
struct DeliveryQueue {
    numbers: VecDeque<u64>,
    /// The last number that was put in it.
    filled: u64,
    /// In the order sent.
    in_flight: Vec<Sent>,
    /// When it will have kept to its share of deliveries, as in the generic cell rate algorithm.
    within_rate_at: Duration,
}

/// The range of numbers in one delivery.
#[derive(PartialEq)]
struct Sent {
    after: u64,
    through: u64,
}

impl ReceiptSender {
    pub fn advance(&mut self, proposals: &mut Proposals, group: &Group, cx: &mut Context) {
        if group.shard.receipts() == 0 || !(self.has_backlog || cx.env.is_due(cx.overlay.next_round())) {
            return;
        }
        if self.layout != cx.hints.layout() {
            self.layout = cx.hints.layout();
            self.prefixes = cx.hints.routes().spans().map(|(prefix, _)| prefix).collect();
            self.backpressure.retain(|&prefix, _| is_among(prefix, &self.prefixes));
            self.streams.retain(|&stream, _| group.shard.outboxes().any(|(held, _)| held == stream));
            self.streams.values_mut().for_each(|queues| queues.divide(&self.prefixes));
        }
        for (stream, numbers) in std::mem::take(&mut self.credited) {
            let command = if cx.env.format >= Format::ACKNOWLEDGED_GAPS {
                Command::acknowledge_gaps(stream, numbers)
            } else {
                Command::Acknowledge { stream, numbers }
            };
            proposals.push_by(cx.env.now + ACKNOWLEDGE_WITHIN, command, Waiter::Nobody);
        }

        let limit = cx.env.config.limits.delivery_receipts;
        let interval = Duration::from_secs(self.prefixes.len() as u64) / MAX_DELIVERY_RATE;
        self.has_backlog = false;
        for (stream, outbox) in group.shard.outboxes() {
            if outbox.after(0).next().is_none() {
                // A shard keeps the empty outbox of every stream that a merge has retired.
                self.streams.remove(&stream);
                continue;
            }
            let queues = self.streams.entry(stream).or_default();
            if queues.sort(outbox, &self.prefixes) {
                self.has_backlog = true;
                cx.env.wake_by(cx.env.now);
            }
            for (&prefix, queue) in queues.by_prefix.iter_mut().filter(|(_, queue)| !queue.numbers.is_empty()) {
                if cx.env.is_due(queue.within_rate_at.saturating_sub(interval * DELIVERY_BURST))
                    && let Some(delivery) = queue.next_delivery(stream, prefix, outbox, limit)
                {
                    queue.within_rate_at = queue.within_rate_at.max(cx.env.now) + interval;
                    let delivery = Arc::new(delivery);
                    group.call(PeerOp::Deliver(delivery.clone()), Target::Owner, LeaderRpc::Deliver(delivery), cx);
                }
            }
        }
    }

    /// Whether a new transfer may add a receipt for this key to an outbox that holds `in_outbox`. If so, it is counted.
    pub fn admits(&mut self, payee: Key, in_outbox: u64, env: &Env) -> bool {
        let bounds = Bounds::receipts(in_outbox, &env.config.limits);
        let Some(prefix) = prefix_of(payee, &self.prefixes) else { return in_outbox < bounds.hard() };
        let queues = self.streams.values().filter_map(|queues| queues.by_prefix.get(&prefix));
        let backlog = queues.map(|queue| queue.numbers.len() as u64).sum();
        self.backpressure.entry(prefix).or_default().admits(1, backlog, bounds, env.now)
    }

    pub fn answered(&mut self, delivery: &Delivery, answer: Answer, env: &Env) {
        let part = if let Answer::Delivered(part) = answer { Some(part) } else { None };
        let receipts =
            delivery.receipts.iter().filter(|receipt| part.is_some_and(|part| part.contains(receipt.to.key())));
        let credited: Vec<u64> = receipts.map(|receipt| receipt.number).collect();
        let queues = self.streams.get_mut(&delivery.stream);
        if let Some(queue) = queues.and_then(|queues| queues.by_prefix.get_mut(&delivery.prefix)) {
            queue.answered(delivery, &credited);
            self.backpressure.entry(delivery.prefix).or_default().drained(credited.len() as u64, env.now);
        }
        if !credited.is_empty() {
            self.credited.entry(delivery.stream).or_default().extend(credited);
        }
    }
}

impl StreamQueues {
    /// Keeps the queues that still have a shard. Among hundreds of shards some other is always changing, and to begin
    /// them all again would send every delivery that is on its way a second time.
    fn divide(&mut self, prefixes: &[Prefix]) {
        self.by_prefix.retain(|&prefix, _| is_among(prefix, prefixes));
        self.sorted = 0;
    }

    /// Returns whether more are left. A receipt for a key with no route yet is picked up with the next layout.
    fn sort(&mut self, outbox: &Outbox, prefixes: &[Prefix]) -> bool {
        let mut receipts = outbox.after(self.sorted);
        for receipt in receipts.by_ref().take(SORTED_PER_TURN) {
            self.sorted = receipt.number;
            if let Some(prefix) = prefix_of(receipt.to.key(), prefixes) {
                let queue = self.by_prefix.entry(prefix).or_default();
                if receipt.number > queue.filled {
                    queue.filled = receipt.number;
                    queue.numbers.push_back(receipt.number);
                }
            }
        }
        receipts.next().is_some()
    }
}

fn prefix_of(key: Key, prefixes: &[Prefix]) -> Option<Prefix> {
    prefixes.get(prefixes.partition_point(|prefix| prefix.last() < key)).copied().filter(|prefix| prefix.contains(key))
}

fn is_among(prefix: Prefix, prefixes: &[Prefix]) -> bool {
    prefix_of(prefix.first(), prefixes) == Some(prefix)
}

impl DeliveryQueue {
    fn next_delivery(&mut self, stream: Stream, prefix: Prefix, outbox: &Outbox, limit: usize) -> Option<Delivery> {
        if self.in_flight.len() == MAX_IN_FLIGHT {
            return None;
        }
        // An earlier leader, or a queue of an earlier layout, may have had some credited meanwhile.
        while self.numbers.pop_front_if(|&mut number| outbox.get(number).is_none()).is_some() {}
        let after = self.in_flight.last().map_or(0, |delivery| delivery.through);
        let unsent = self.numbers.range(self.numbers.partition_point(|&number| number <= after)..);
        let receipts = Vec::from_iter(unsent.filter_map(|&number| outbox.get(number).copied()).take(limit));
        let through = receipts.last()?.number;
        self.in_flight.push(Sent { after, through });
        Some(Delivery { stream, prefix, after, through, terms: outbox.terms_of(&receipts), receipts })
    }

    /// `credited` is in ascending order.
    fn answered(&mut self, delivery: &Delivery, credited: &[u64]) {
        let sent = Sent { after: delivery.after, through: delivery.through };
        if credited.len() == delivery.receipts.len() {
            self.in_flight.retain(|other| *other != sent);
        } else if self.in_flight.contains(&sent) {
            self.in_flight.clear();
        }
        let carried = self.numbers.partition_point(|&number| number <= delivery.through);
        let uncredited =
            Vec::from_iter(self.numbers.drain(..carried).filter(|number| credited.binary_search(number).is_err()));
        uncredited.into_iter().rev().for_each(|number| self.numbers.push_front(number));
    }
}
