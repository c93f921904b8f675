//! Carries receipts to their payees' owners.
//!
//! **Invariant:** a delivery for a prefix, up to a number, holds *every* receipt under that prefix and number that
//! is not known to be credited. The receiver raises its cursor on that promise, so a receipt left out would be lost.
//! It holds because each lane is filled in the stream's order, from its start, and is only ever taken from the front.
//! When the division of the key space changes, the stream is gone through again for the lanes that are new.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::Duration,
};

use ledger::{Command, Delivery, Key, Outbox, Prefix, Stream};
use routing::Target;
use wire::{Answer, PeerOp};

use super::proposals::{Proposals, Waiter};
use crate::{
    context::{Context, LeaderRpc},
    env::Env,
    group::Group,
};

/// Rounds are spaced by the `beat`, so that a shard makes 2,000 deliveries a second at most, however many shards there
/// are. But they are never further apart than a quarter of the 100 ms in which a transfer should settle.
const MAX_PAUSE: Duration = Duration::from_millis(25);
/// A lone receipt lingers this long for each shard beyond a few.
const FEW_SHARDS: u32 = 32;
const LINGER_PER_SHARD: Duration = Duration::from_micros(100);
const MAX_LINGER: Duration = Duration::from_millis(40);
/// Nobody waits for credited receipts to be dropped, so that may wait this long for an entry that goes anyway.
const ACKNOWLEDGE_WITHIN: Duration = Duration::from_millis(200);
/// A lane is long with this share of the receipts that a shard may hold: about half a second of deliveries.
const LONG_QUEUE_SHARE: u64 = 32;
/// A shard that takes no delivery for this long may be out, and transfers to it must then go on.
const ALLOWANCE_LASTS: Duration = Duration::from_millis(500);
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
    next_round: Duration,
}

#[derive(Default)]
struct StreamQueues {
    /// Every receipt up to this number is in its lane, or credited.
    sorted: u64,
    by_prefix: BTreeMap<Prefix, DeliveryQueue>,
}

#[derive(Default)]
struct DeliveryQueue {
    numbers: VecDeque<u64>,
    /// The last number that was put in it.
    filled: u64,
    in_flight: bool,
    allowance: Option<Allowance>,
}

/// What a long lane may still take, until its next delivery is answered or is overdue.
#[derive(Clone, Copy)]
struct Allowance {
    receipts: usize,
    until: Duration,
}

impl ReceiptSender {
    pub fn advance(&mut self, proposals: &mut Proposals, group: &Group, cx: &mut Context) {
        if group.shard.receipts() == 0 || !cx.env.is_due(self.next_round) {
            return;
        }
        if self.layout != cx.hints.layout() {
            self.layout = cx.hints.layout();
            self.prefixes = cx.hints.routes().spans().map(|(prefix, _)| prefix).collect();
            self.streams.retain(|&stream, _| group.shard.outboxes().any(|(held, _)| held == stream));
            self.streams.values_mut().for_each(|queues| queues.divide(&self.prefixes));
        }
        for (stream, numbers) in std::mem::take(&mut self.credited) {
            proposals.push_by(
                cx.env.now + ACKNOWLEDGE_WITHIN,
                Command::Acknowledge { stream, numbers },
                Waiter::Nobody,
            );
        }

        let limit = cx.env.config.limits.round_prefixes;
        let mut has_backlog = false;
        for (stream, outbox) in group.shard.outboxes() {
            let queues = self.streams.entry(stream).or_default();
            has_backlog |= queues.sort(outbox, &self.prefixes);
            for (&prefix, queue) in queues.longest_waiting(limit) {
                let Some(delivery) = queue.load(stream, prefix, outbox, cx.env.config.limits.delivery_receipts) else {
                    continue;
                };
                has_backlog |= delivery.receipts.len() < queue.numbers.len();
                let delivery = Arc::new(delivery);
                group.call(PeerOp::Deliver(delivery.clone()), Target::Owner, LeaderRpc::Deliver(delivery), cx);
            }
        }
        let deliveries = self.prefixes.len().min(limit).max(2) as u32;
        let pause =
            if has_backlog { cx.batch_timer.interval() / 2 } else { cx.batch_timer.delivery_interval() * deliveries };
        self.next_round = cx.env.now + pause.min(MAX_PAUSE);
        cx.env.wake_by(self.next_round);
    }

    /// Whether a new transfer may add a receipt for this key, which is then counted. The outbox is large so that payments
    /// outlive an outage of their payee's shard. A flood that filled it would take many seconds to settle, so a long lane
    /// whose shard does answer takes only half as many as it delivers.
    pub fn admits(&mut self, payee: Key, env: &Env) -> bool {
        let Some(prefix) = prefix_of(payee, &self.prefixes) else { return true };
        let queues = self.streams.values_mut().filter_map(|queues| queues.by_prefix.get_mut(&prefix));
        let mut allowances =
            queues.filter_map(|queue| queue.allowance.as_mut()).filter(|allowance| env.now < allowance.until);
        allowances.all(|allowance| allowance.receipts.checked_sub(1).map(|left| allowance.receipts = left).is_some())
    }

    pub fn answered(&mut self, delivery: &Delivery, answer: Answer, env: &Env) {
        let part = if let Answer::Delivered(part) = answer { Some(part) } else { None };
        let receipts =
            delivery.receipts.iter().filter(|receipt| part.is_some_and(|part| part.contains(receipt.to.key())));
        let credited: Vec<u64> = receipts.map(|receipt| receipt.number).collect();
        let queues = self.streams.get_mut(&delivery.stream);
        if let Some(queue) = queues.and_then(|queues| queues.by_prefix.get_mut(&delivery.prefix)) {
            queue.in_flight = false;
            let carried = queue.numbers.partition_point(|&number| number <= delivery.through);
            let uncredited: Vec<u64> =
                queue.numbers.drain(..carried).filter(|number| credited.binary_search(number).is_err()).collect();
            uncredited.into_iter().rev().for_each(|number| queue.numbers.push_front(number));
            if !credited.is_empty() {
                let limits = &env.config.limits;
                let is_long = queue.numbers.len() as u64 > (limits.outbox_receipts / LONG_QUEUE_SHARE).max(1);
                let allowance = Allowance { receipts: credited.len().div_ceil(2), until: env.now + ALLOWANCE_LASTS };
                queue.allowance = is_long.then_some(allowance);
            }
        }
        if !credited.is_empty() {
            self.credited.entry(delivery.stream).or_default().extend(credited);
        }
    }
}

impl StreamQueues {
    /// Keeps the lanes that still have a shard. Among hundreds of shards some other is always changing, and to begin
    /// them all again would send every delivery that is on its way a second time.
    fn divide(&mut self, prefixes: &[Prefix]) {
        self.by_prefix.retain(|&prefix, _| prefix_of(prefix.first(), prefixes) == Some(prefix));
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

    fn longest_waiting(&mut self, limit: usize) -> Vec<(&Prefix, &mut DeliveryQueue)> {
        let mut ready: Vec<_> =
            self.by_prefix.iter_mut().filter(|(_, queue)| !queue.in_flight && !queue.numbers.is_empty()).collect();
        ready.sort_unstable_by_key(|(_, queue)| queue.numbers[0]);
        ready.truncate(limit);
        ready
    }
}

/// How long a delivery that has arrived may wait to share an entry. The narrower its prefix, the more shards there are
/// to deliver, and the less each brings.
pub(super) fn linger(delivery: &Delivery) -> Duration {
    let shards = 2u32.saturating_pow(delivery.prefix.depth().into()).saturating_sub(FEW_SHARDS);
    (LINGER_PER_SHARD * shards / delivery.receipts.len().max(1) as u32).min(MAX_LINGER)
}

fn prefix_of(key: Key, prefixes: &[Prefix]) -> Option<Prefix> {
    prefixes.get(prefixes.partition_point(|prefix| prefix.last() < key)).copied().filter(|prefix| prefix.contains(key))
}

impl DeliveryQueue {
    fn load(&mut self, stream: Stream, prefix: Prefix, outbox: &Outbox, limit: usize) -> Option<Delivery> {
        // An earlier leader, or a lane of an earlier layout, may have had some credited meanwhile.
        while self.numbers.pop_front_if(|&mut number| outbox.get(number).is_none()).is_some() {}
        let receipts: Vec<_> =
            self.numbers.iter().take(limit).filter_map(|&number| outbox.get(number).copied()).collect();
        let through = receipts.last()?.number;
        self.in_flight = true;
        Some(Delivery { stream, prefix, through, receipts })
    }
}
