//! Delivers receipts to their payees' owners.
//!
//! **Invariant:** a delivery for a prefix and a range of numbers holds *every* receipt under that prefix and in that range
//! that is not known to be credited. The receiver raises its cursor on that promise, so a receipt left out would be lost.
//! It holds because there is a queue for each shard, which is filled in the stream's order from its start, and sent in that
//! order. When the division of the key space changes, the stream is sorted again for the queues that are new.
//!
//! In a large cluster a delivery first goes as a *letter*, which waits for packets and entries that go anyway. It goes as a
//! call, at once and with retries, if it is large, if its letter has failed, or if a caller waits and letters are slow.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::Duration,
};

use ledger::{Command, Delivery, Key, Marker, Outbox, Prefix, ReceiptId, Shard, Stream, Terms};
use routing::Target;
use wire::{Answer, DeliveryId, Letter, PeerOp, Unavailable};

use super::{
    agenda::Agenda,
    queue::DeliveryQueue,
    timeouts::{ACKNOWLEDGE_WITHIN, LETTER_TIMEOUT},
};
use crate::{
    cluster::{gossip::Hints, overlay::Overlay},
    context::{LeaderRpc, Network, SeenPayees},
    env::Env,
    flow::backpressure::{Backpressure, Bounds, Outboxes},
    group::Group,
    payments::proposals::{Proposals, Waiter},
};

/// A queue with more receipts than this sends no letters. They would be held up by its window, and a call costs each little.
const MAX_POSTED_RECEIPTS: usize = 256;
/// Letters keep receipts in the outbox for longer, so none is sent once it holds one part in this many of its limit.
const POSTED_SHARE: u64 = 64;
/// Receipts sorted in one turn, so that a long backlog cannot hold the thread.
const SORTED_PER_TURN: usize = 16_384;

#[derive(Default)]
pub(crate) struct ReceiptSender {
    /// The layout of the hints that `prefixes` was taken from, and the marker of the shard that `streams` was.
    layout: (u64, Option<Marker>),
    prefixes: Vec<Prefix>,
    streams: BTreeMap<Stream, StreamQueues>,
    /// The letters of the last [`LETTER_TIMEOUT`], answered or not, with their times of sending.
    posted: VecDeque<(Duration, DeliveryId)>,
    next_acknowledgement: Duration,
    /// For each of `prefixes`.
    backpressure: BTreeMap<Prefix, Backpressure>,
    /// The most receipts that have been admitted and are in no queue yet, and the most of those that `backpressure` has not counted.
    unqueued: u64,
    uncounted: u64,
}

#[derive(Default)]
struct StreamQueues {
    /// Every receipt up to this number is in its queue, or credited.
    sorted: u64,
    /// Receipts up to this number were written before this leader took the stream over.
    inherited: u64,
    by_prefix: BTreeMap<Prefix, DeliveryQueue>,
    agenda: Agenda,
    /// Credited, and still to be dropped from the outbox.
    credited: Vec<u64>,
}

impl ReceiptSender {
    pub fn advance(&mut self, proposals: &mut Proposals, group: &Group, payees: &mut SeenPayees, net: &mut Network) {
        // A shard that is being loaded shows none of its streams yet, and has the same marker once it does.
        if group.shard.receipts() == 0 || group.shard.loading().is_some() {
            return self.note_all_sorted(proposals);
        }
        if self.streams.values().any(|it| !it.credited.is_empty()) && net.env.is_due_on_beat(self.next_acknowledgement)
        {
            self.next_acknowledgement = net.env.now + net.overlay.round();
            self.acknowledge(proposals, net.env);
        }
        self.follow_layout(&group.shard, net.hints);

        let (round, shards) = (net.overlay.round(), self.prefixes.len());
        let own = Stream(group.shard.anchor().0);
        let may_post =
            net.overlay.is_large() && group.shard.receipts() <= net.env.config.limits.outbox_receipts / POSTED_SHARE;
        let mut is_all_sorted = true;
        self.streams.retain(|&stream, queues| {
            let Some(outbox) = group.shard.outbox(stream) else { return stream == own };
            if queues.sort(outbox, &self.prefixes, payees) {
                is_all_sorted = false;
                net.env.wake_by(net.env.now);
            }
            while let Some((prefix, queue)) = queues.agenda.next_due(&mut queues.by_prefix, net.env) {
                let leader = net.hints.routes().get(prefix.first()).and_then(|route| route.leader());
                let addressee = leader.filter(|_| may_post && queue.len() <= MAX_POSTED_RECEIPTS);
                // A large delivery would overtake the letters, and be refused.
                if addressee.is_none() {
                    queue.hurry(outbox.last());
                }
                while queue.has_unsent() {
                    let addressee = addressee.filter(|_| !queue.is_hurried());
                    let due = queue.rate.due(shards, addressee.is_some() && !queue.is_awaited());
                    if due > net.env.now {
                        queues.agenda.add(due, prefix, queue);
                        break;
                    }
                    let limit = queue.rate.max_receipts(&net.env.config.limits);
                    let Some(delivery) =
                        queue.next_delivery((stream, prefix), outbox, limit, addressee.is_some(), net.env.now)
                    else {
                        break;
                    };
                    queue.rate.delivered(round, shards, net.env.now);
                    if let Some(leader) = addressee {
                        self.posted.push_back((net.env.now, DeliveryId::of(&delivery)));
                        net.env.output.post(leader.addr.clone(), Letter::Deliver(delivery));
                    } else {
                        group.call(PeerOp::Deliver(delivery.clone()), Target::Owner, LeaderRpc::Deliver(delivery), net);
                    }
                }
            }
            // A shard keeps the empty outbox of every stream that a merge has retired.
            stream == own || outbox.after(0).next().is_some()
        });
        if is_all_sorted {
            self.note_all_sorted(proposals);
        }
    }

    /// Only the commands that are yet to be applied can add to a queue.
    fn note_all_sorted(&mut self, proposals: &Proposals) {
        self.unqueued = self.unqueued.min((proposals.len() * (1 + Terms::MAX_FEES)) as u64);
        self.uncounted = self.uncounted.min(self.unqueued);
    }

    fn acknowledge(&mut self, proposals: &mut Proposals, env: &Env) {
        for (&stream, queues) in self.streams.iter_mut().filter(|(_, queues)| !queues.credited.is_empty()) {
            let command = Command::acknowledge_gaps(stream, std::mem::take(&mut queues.credited));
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

    /// Counts a new transfer's receipts for these keys, unless one may not be added to the shard's outboxes. They do not
    /// count against each other, or a transfer with more of them than a limit allows would wait for ever.
    pub fn admit(
        &mut self,
        mut payees: impl Iterator<Item = Key> + Clone,
        held: Outboxes,
        env: &Env,
    ) -> Result<(), Unavailable> {
        // Otherwise no queue can be near a limit. The margin leaves each a turn below its own, in which its credit is reset.
        let is_near =
            held.is_short || held.receipts + self.unqueued >= Bounds::receipts(held, &env.config.limits).soft() / 2;
        let all = payees.clone();
        if is_near {
            payees.try_for_each(|payee| self.check_room(payee, held, env))?;
        }
        for payee in all {
            self.unqueued += 1;
            match is_near.then(|| prefix_of(payee, &self.prefixes)).flatten() {
                Some(prefix) => self.backpressure.entry(prefix).or_default().count(1),
                None => self.uncounted += 1,
            }
        }
        Ok(())
    }

    fn check_room(&mut self, payee: Key, held: Outboxes, env: &Env) -> Result<(), Unavailable> {
        let bounds = Bounds::receipts(held, &env.config.limits);
        let Some(prefix) = prefix_of(payee, &self.prefixes) else {
            return if held.receipts + self.unqueued < bounds.hard() { Ok(()) } else { Err(Unavailable::Unreachable) };
        };
        let queues = self.streams.values().filter_map(|queues| queues.by_prefix.get(&prefix));
        let backlog = queues.map(|queue| queue.len() as u64).sum();
        let backpressure = self.backpressure.entry(prefix).or_default();
        let in_flight = backpressure.in_flight(backlog, self.unqueued) + self.uncounted;
        let held = Outboxes { receipts: held.receipts + in_flight, ..held };
        let fits = backlog + in_flight < Bounds::receipts(held, &env.config.limits).hard();
        match fits && backpressure.room(backlog, bounds, env.now) != Some(0) {
            true => Ok(()),
            false if backpressure.is_silent(bounds, env.now) => Err(Unavailable::Unreachable),
            false => Err(Unavailable::Crowded),
        }
    }

    pub fn answered(&mut self, delivery: &Arc<Delivery>, answer: Answer, env: &Env) {
        self.change_queue(delivery.stream, delivery.prefix, env, |queue, credited| {
            queue.rate.answered(delivery.receipts.len(), &answer);
            match answer {
                Answer::Delivered(part) if part == delivery.prefix => queue.credit_through(delivery.through, credited),
                Answer::Delivered(part) => {
                    let receipts = delivery.receipts.iter().filter(|receipt| part.contains(receipt.to.key()));
                    let numbers = Vec::from_iter(receipts.map(|receipt| receipt.number));
                    queue.failed(delivery, &numbers);
                    credited.extend(numbers);
                }
                _ => queue.failed(delivery, &[]),
            }
        });
    }

    pub fn read_letter(&mut self, letter: &Letter, shard: &Shard, overlay: &Overlay, env: &Env) {
        match *letter {
            Letter::Credited(DeliveryId { stream, prefix, through }) => {
                self.change_queue(stream, prefix, env, |queue, credited| queue.credit_through(through, credited))
            }
            Letter::Returned(delivery) => self.hurry(delivery, env),
            Letter::Awaited(ReceiptId { stream, number }) => {
                if let Some(receipt) = shard.outbox(stream).and_then(|outbox| outbox.get(number))
                    && let Some(prefix) = prefix_of(receipt.to.key(), &self.prefixes)
                {
                    self.change_queue(stream, prefix, env, |queue, _| queue.remind(number, overlay.is_busy(), env.now))
                }
            }
            Letter::Deliver(_) | Letter::WhichPayees(_) | Letter::Payees { .. } => {
                unreachable!("a sender was handed a letter that is not about its receipts")
            }
        }
    }

    /// Follows each letter that has timed out with a call.
    pub fn tick(&mut self, env: &Env) {
        while let Some((_, delivery)) = self.posted.pop_front_if(|(sent, _)| *sent + LETTER_TIMEOUT <= env.now) {
            self.hurry(delivery, env);
        }
    }

    fn hurry(&mut self, DeliveryId { stream, prefix, through }: DeliveryId, env: &Env) {
        self.change_queue(stream, prefix, env, |queue, _| queue.hurry(through));
    }

    /// `change` adds the numbers that have been credited to a list. If the layout has done away with the queue, its
    /// successors deliver those receipts again.
    fn change_queue(
        &mut self,
        stream: Stream,
        prefix: Prefix,
        env: &Env,
        change: impl FnOnce(&mut DeliveryQueue, &mut Vec<u64>),
    ) {
        let Some(StreamQueues { by_prefix, agenda, credited, .. }) = self.streams.get_mut(&stream) else { return };
        let Some(queue) = by_prefix.get_mut(&prefix) else { return };
        let before = credited.len();
        change(queue, credited);
        if queue.has_unsent() {
            agenda.add(Duration::ZERO, prefix, queue);
        }
        self.backpressure.entry(prefix).or_default().drained((credited.len() - before) as u64, env.now);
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
    fn sort(&mut self, outbox: &Outbox, prefixes: &[Prefix], payees: &mut SeenPayees) -> bool {
        if self.sorted == outbox.last() {
            return false;
        }
        let mut receipts = outbox.after(self.sorted);
        for receipt in receipts.by_ref().take(SORTED_PER_TURN) {
            self.sorted = receipt.number;
            if let Some(prefix) = prefix_of(receipt.to.key(), prefixes) {
                let queue = self.by_prefix.entry(prefix).or_default();
                if !queue.has_had(receipt) {
                    if queue.push(receipt, payees.checked.remove(&receipt.to)) {
                        self.agenda.add(Duration::ZERO, prefix, queue);
                    }
                    payees
                        .inherited
                        .extend((receipt.number <= self.inherited).then_some((receipt.to, receipt.currency)));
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
