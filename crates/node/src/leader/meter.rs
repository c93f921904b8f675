//! Measures a shard's load: how much, for how long, and how much of it no split could divide.

use std::{collections::VecDeque, time::Duration};

use ledger::{Epoch, Key, Prefix};

use crate::{context::Context, replica::Group};

const PERIOD: Duration = Duration::from_millis(500);
const KEYS_KEPT: usize = 256;

#[derive(Clone, Copy)]
pub(super) struct Sample {
    end: Duration,
    /// Transfers and reads a second.
    pub ops: u32,
    /// The share of the node's time that this shard accounts for.
    pub busy: f32,
    /// The share of its time that the whole node worked.
    pub node_busy: f32,
}

pub(super) struct Meter {
    /// Samples describe one marker: they are dropped when the epoch changes.
    epoch: Epoch,
    since: Duration,
    period_start: Duration,
    count: usize,
    recent_keys: Vec<Key>,
    ops: u32,
    samples: VecDeque<Sample>,
}

impl Meter {
    pub fn new(now: Duration) -> Meter {
        Meter {
            epoch: Epoch::default(),
            since: now,
            period_start: now,
            count: 0,
            recent_keys: Vec::new(),
            ops: 0,
            samples: VecDeque::new(),
        }
    }

    pub fn count(&mut self, key: Key) {
        match self.recent_keys.get_mut(self.count % KEYS_KEPT) {
            Some(slot) => *slot = key,
            None => self.recent_keys.push(key),
        }
        self.count += 1;
    }

    /// Returns whether there is a new sample.
    pub fn tick(&mut self, group: &Group, cx: &Context) -> bool {
        let (_, epoch) = group.shard.anchor();
        if epoch != self.epoch {
            *self = Meter { epoch, ops: self.ops, ..Meter::new(cx.now) };
        }
        let period = cx.now - self.period_start;
        if period < PERIOD {
            return false;
        }
        self.ops = (self.count as f64 / period.as_secs_f64()) as u32;
        (self.period_start, self.count) = (cx.now, 0);
        let share = self.ops as f32 / cx.load.ops.max(self.ops).max(1) as f32;
        self.samples.push_back(Sample {
            end: cx.now,
            ops: self.ops,
            busy: cx.load.busy * share,
            node_busy: cx.load.busy,
        });
        let kept = cx.hints.policy().merge_after.max(4 * PERIOD);
        while self.samples.pop_front_if(|sample| cx.now - sample.end > kept).is_some() {}
        true
    }

    /// In the latest period.
    pub fn ops(&self) -> u32 {
        self.ops
    }

    /// Whether the last two samples both pass: one alone may be the backlog of a stall.
    pub fn has_lately(&self, passes: impl Fn(&Sample) -> bool) -> bool {
        self.samples.len() >= 2 && self.samples.iter().rev().take(2).all(passes)
    }

    pub fn has_measured(&self, span: Duration, now: Duration) -> bool {
        !self.samples.is_empty() && now - self.since >= span
    }

    /// The most ops, and the most time, of any sample in the last `span`.
    pub fn peak(&self, span: Duration, now: Duration) -> (u32, f32) {
        let samples = self.samples.iter().filter(|sample| now - sample.end <= span.max(PERIOD));
        samples.fold((0, 0.0), |(ops, busy), sample| (ops.max(sample.ops), sample.busy.max(busy)))
    }

    /// The share of the load that falls outside the hottest prefix of this depth.
    pub fn divisible_share(&self, max_depth: u8) -> f32 {
        let mut prefixes: Vec<Prefix> = self.recent_keys.iter().map(|&key| Prefix::of(key, max_depth)).collect();
        prefixes.sort_unstable();
        let hottest = prefixes.chunk_by(PartialEq::eq).map(<[_]>::len).max();
        hottest.map_or(0.0, |hottest| 1.0 - hottest as f32 / prefixes.len() as f32)
    }
}
