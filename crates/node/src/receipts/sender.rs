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
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
    time::Duration,
};

use ledger::{AccountId, Command, Currency, Delivery, Key, Marker, Outbox, Prefix, Shard, Stream};
use routing::Target;
use wire::{Answer, PeerOp, Unavailable};

use super::{delivery_rate::DeliveryRate, timeouts::ACKNOWLEDGE_WITHIN};
use crate::{
    cluster::gossip::Hints,
    context::{LeaderRpc, Network},
    env::Env,
    flow::backpressure::{Backpressure, Bounds},
    group::Group,
    payments::proposals::{Proposals, Waiter},
};

/// Deliveries in flight for one queue: about a round trip through the overlay, at one delivery a round.
const MAX_IN_FLIGHT: usize = 8;
/// Receipts sorted in one turn, so that a long backlog cannot hold the thread.
const SORTED_PER_TURN: usize = 16_384;

#[derive(Default)]
pub(crate) struct ReceiptSender {
    /// The layout of the hints that `prefixes` was taken from, and the marker of the shard that `streams` was.
    layout: (u64, Option<Marker>),
    prefixes: Vec<Prefix>,
    streams: BTreeMap<Stream, StreamQueues>,
    /// Credited, and still to be dropped from the outbox.
    credited: BTreeMap<Stream, Vec<u64>>,
    next_acknowledgement: Duration,
    /// For each of `prefixes`.
    backpressure: BTreeMap<Prefix, Backpressure>,
}

#[derive(Default)]
struct StreamQueues {
    /// Every receipt up to this number is in its queue, or credited.
    sorted: u64,
    /// Receipts up to this number were written before this leader took the stream over.
    inherited: u64,
    by_prefix: BTreeMap<Prefix, DeliveryQueue>,
    /// The queues that may have something to send. Among a thousand shards, nearly all of the others are empty.
    pending: BTreeSet<Prefix>,
}

#[derive(Default)]
struct DeliveryQueue {
    numbers: VecDeque<u64>,
    /// The last number that was put in it.
    filled: u64,
    /// In the order sent.
    in_flight: Vec<Sent>,
    rate: DeliveryRate,
}

/// The range of numbers in one delivery.
#[derive(PartialEq)]
struct Sent {
    after: u64,
    through: u64,
}

impl ReceiptSender {
    pub fn advance(
        &mut self,
        proposals: &mut Proposals,
        group: &Group,
        inherited_payees: &mut BTreeMap<AccountId, Currency>,
        net: &mut Network,
    ) {
        if group.shard.receipts() == 0 {
            return;
        }
        if !self.credited.is_empty() && net.env.is_due_on_beat(self.next_acknowledgement) {
            self.next_acknowledgement = net.env.now + net.overlay.round();
            self.acknowledge(proposals, net.env);
        }
        self.follow_layout(&group.shard, net.hints);

        let (round, shards) = (net.overlay.round(), self.prefixes.len());
        let own = Stream(group.shard.anchor().0);
        self.streams.retain(|&stream, queues| {
            let Some(outbox) = group.shard.outbox(stream) else { return stream == own };
            if queues.sort(outbox, &self.prefixes, inherited_payees) {
                net.env.wake_by(net.env.now);
            }
            queues.pending.retain(|&prefix| {
                let Some(queue) = queues.by_prefix.get_mut(&prefix) else { return false };
                while queue.has_unsent() && queue.rate.is_due(shards, net.env) {
                    let limit = queue.rate.max_receipts(&net.env.config.limits);
                    let Some(delivery) = queue.next_delivery(stream, prefix, outbox, limit) else { return false };
                    queue.rate.delivered(round, shards, net.env.now);
                    let delivery = Arc::new(delivery);
                    group.call(PeerOp::Deliver(delivery.clone()), Target::Owner, LeaderRpc::Deliver(delivery), net);
                }
                queue.has_unsent()
            });
            // A shard keeps the empty outbox of every stream that a merge has retired.
            stream == own || outbox.after(0).next().is_some()
        });
    }

    fn acknowledge(&mut self, proposals: &mut Proposals, env: &Env) {
        for (stream, numbers) in std::mem::take(&mut self.credited) {
            let command = Command::acknowledge_gaps(stream, numbers);
            proposals.push_by(env.now + ACKNOWLEDGE_WITHIN, command, Waiter::Nobody);
        }
    }

    /// Keeps a queue for each shard that the hints name, in each stream that this shard holds. Only a handoff changes
    /// those streams, and it changes the marker too.
    fn follow_layout(&mut self, shard: &Shard, hints: &Hints) {
        let layout = (hints.layout(), shard.marker());
        if std::mem::replace(&mut self.layout, layout) == layout {
            return;
        }
        let before = std::mem::replace(&mut self.prefixes, hints.routes().spans().map(|(prefix, _)| prefix).collect());
        let gone = gone(&before, &self.prefixes);
        gone.iter().for_each(|prefix| _ = self.backpressure.remove(prefix));
        for stream in shard.outboxes().map(|(stream, _)| stream).chain([Stream(shard.anchor().0)]) {
            let inherited = shard.outbox(stream).map_or(0, Outbox::last);
            let queues = self.streams.entry(stream).or_insert(StreamQueues { inherited, ..StreamQueues::default() });
            queues.divide(&gone);
        }
    }

    /// Counts a new transfer's receipt for this key, unless it may not be added to an outbox that holds `in_outbox`.
    pub fn admit(&mut self, payee: Key, in_outbox: u64, env: &Env) -> Result<(), Unavailable> {
        let bounds = Bounds::receipts(in_outbox, &env.config.limits);
        let Some(prefix) = prefix_of(payee, &self.prefixes) else {
            return if in_outbox < bounds.hard() { Ok(()) } else { Err(Unavailable::Unreachable) };
        };
        let queues = self.streams.values().filter_map(|queues| queues.by_prefix.get(&prefix));
        let backlog = queues.map(|queue| queue.numbers.len() as u64).sum();
        let backpressure = self.backpressure.entry(prefix).or_default();
        match backpressure.admits(1, backlog, bounds, env.now) {
            true => Ok(()),
            false if backpressure.is_silent(bounds, env.now) => Err(Unavailable::Unreachable),
            false => Err(Unavailable::Crowded),
        }
    }

    pub fn answered(&mut self, delivery: &Delivery, answer: Answer, env: &Env) {
        let part = if let Answer::Delivered(part) = answer { Some(part) } else { None };
        let receipts =
            delivery.receipts.iter().filter(|receipt| part.is_some_and(|part| part.contains(receipt.to.key())));
        let credited: Vec<u64> = receipts.map(|receipt| receipt.number).collect();
        if let Some(StreamQueues { by_prefix, pending, .. }) = self.streams.get_mut(&delivery.stream)
            && let Some(queue) = by_prefix.get_mut(&delivery.prefix)
        {
            queue.answered(delivery, &credited);
            queue.rate.answered(delivery.receipts.len(), &answer);
            pending.extend(queue.has_unsent().then_some(delivery.prefix));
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
    fn divide(&mut self, gone: &[Prefix]) {
        gone.iter().for_each(|prefix| _ = self.by_prefix.remove(prefix));
        self.sorted = 0;
    }

    /// Returns whether more are left. A receipt for a key with no route yet is picked up with the next layout.
    fn sort(&mut self, outbox: &Outbox, prefixes: &[Prefix], payees: &mut BTreeMap<AccountId, Currency>) -> bool {
        if self.sorted == outbox.last() {
            return false;
        }
        let mut receipts = outbox.after(self.sorted);
        for receipt in receipts.by_ref().take(SORTED_PER_TURN) {
            self.sorted = receipt.number;
            if let Some(prefix) = prefix_of(receipt.to.key(), prefixes) {
                let queue = self.by_prefix.entry(prefix).or_default();
                if receipt.number > queue.filled {
                    queue.filled = receipt.number;
                    queue.numbers.push_back(receipt.number);
                    queue.rate.count(receipt.to);
                    self.pending.insert(prefix);
                    payees.extend((receipt.number <= self.inherited).then_some((receipt.to, receipt.currency)));
                }
            }
        }
        receipts.next().is_some()
    }
}

fn prefix_of(key: Key, prefixes: &[Prefix]) -> Option<Prefix> {
    prefixes.get(prefixes.partition_point(|prefix| prefix.last() < key)).copied().filter(|prefix| prefix.contains(key))
}

/// The prefixes that a new layout lacks. Every leader asks this at every handoff, so only the part that differs is searched.
fn gone(before: &[Prefix], after: &[Prefix]) -> Vec<Prefix> {
    let changed = &before[before.iter().zip(after).take_while(|(old, new)| old == new).count()..];
    let same_at_end = changed.iter().rev().zip(after.iter().rev()).take_while(|(old, new)| old == new).count();
    let is_gone = |prefix: &Prefix| prefix_of(prefix.first(), after) != Some(*prefix);
    changed[..changed.len() - same_at_end].iter().copied().filter(is_gone).collect()
}

impl DeliveryQueue {
    fn has_unsent(&self) -> bool {
        self.numbers.back().copied() > self.in_flight.last().map(|delivery| delivery.through)
    }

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
