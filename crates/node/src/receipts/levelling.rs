//! Levels the cursors of streams that deliver no more, so that a shard's cursors do not grow with its past.
//!
//! **Invariant:** a cursor is raised only to a watermark that a leader read from its applied state. Every receipt up to
//! that number had been credited, so the watermark stays true for ever, and raising a cursor to it skips no receipt.
//!
//! A merge *retires* the giver's stream, and leaves steps in the receiver's cursor for every stream. The owner of a retired
//! stream publishes its watermark once its outbox is empty, and gossip spreads that. So a merge costs one piece of news,
//! and no call. A live stream's next delivery levels its own cursor.

use std::time::Duration;

use ledger::{Command, Shard, Watermark};

use super::timeouts::LEVELLING_INTERVAL;
use crate::{
    cluster::gossip::Hints,
    payments::proposals::{Proposals, Waiter},
};

/// A look takes time for each stream, so with more streams than this the looks are rarer in proportion.
const STREAMS_PER_INTERVAL: usize = 256;

#[derive(Default)]
pub(crate) struct Levelling {
    next: Duration,
}

impl Levelling {
    pub fn tick(&mut self, proposals: &mut Proposals, shard: &Shard, hints: &mut Hints, now: Duration) {
        if now < self.next {
            return;
        }
        self.next = now + LEVELLING_INTERVAL * (1 + shard.credited_streams() / STREAMS_PER_INTERVAL) as u32;
        shard.drained_streams().for_each(|watermark| hints.learn_watermark(watermark));

        let levels = shard.uneven_cursors().filter_map(|(stream, highest)| {
            // A shard makes no deliveries to itself, so its own stream needs a watermark too.
            let watermark = shard.watermark(stream).or_else(|| hints.watermark(stream))?;
            (watermark.through >= highest).then_some(watermark)
        });
        let levels: Vec<Watermark> = levels.collect();
        if !levels.is_empty() {
            proposals.push(Command::Level(levels), Waiter::Nobody);
        }
    }
}
