//! Measures a shard's load: how much, for how long, and how much of it no split could divide.

use std::{collections::VecDeque, time::Duration};

use ledger::{Epoch, Key, Prefix};
use rand::Rng;

use super::balance::weight;
use crate::{context::Context, replica::Group};

const PERIOD: Duration = Duration::from_millis(500);
/// A trend is taken over this many samples, and followed for about as long as a large shard takes to split.
const TREND_SAMPLES: usize = 6;
const FORESIGHT: Duration = Duration::from_secs(10);
/// Less growth than this in either half of them may be chance.
const LEAST_GROWTH: f32 = 1.02;
const KEYS_KEPT: usize = 256;

#[derive(Clone, Copy)]
pub(super) struct Sample {
    end: Duration,
    /// Transfers and reads a second.
    pub ops: u32,
    /// The part of the node's heat that this shard accounts for.
    heat: f32,
    pub node_heat: f32,
    /// Whether the node was in no copy.
    pub is_calm: bool,
}

pub(super) struct Meter {
    /// Samples describe one marker: they are dropped when the epoch changes.
    epoch: Epoch,
    since: Duration,
    period_start: Duration,
    period_end: Duration,
    count: usize,
    recent_keys: Vec<Key>,
    ops: u32,
    samples: VecDeque<Sample>,
}

impl Meter {
    pub fn new(cx: &mut Context) -> Meter {
        // Siblings start at one moment. In step, both would find a node free and begin to copy.
        let (now, first_period) = (cx.now, cx.rng.random_range(PERIOD / 2..PERIOD * 3 / 2));
        Meter {
            epoch: Epoch::default(),
            since: now,
            period_start: now,
            period_end: now + first_period,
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
    pub fn tick(&mut self, group: &Group, cx: &mut Context) -> bool {
        let (_, epoch) = group.shard.anchor();
        if epoch != self.epoch {
            *self = Meter { epoch, ops: self.ops, ..Meter::new(cx) };
        }
        if cx.now < self.period_end {
            return false;
        }
        let period = cx.now - self.period_start;
        self.ops = (self.count as f64 / period.as_secs_f64()) as u32;
        (self.period_start, self.period_end, self.count) = (cx.now, cx.now + PERIOD, 0);
        let share = self.ops as f32 / cx.load.ops.max(self.ops).max(1) as f32;
        self.samples.push_back(Sample {
            end: cx.now,
            ops: self.ops,
            heat: cx.load.heat * share,
            node_heat: cx.load.heat,
            is_calm: cx.load.is_calm(),
        });
        let kept = cx.hints.policy().merge_after.max(PERIOD * (TREND_SAMPLES as u32 + 3));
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

    pub fn peak_ops(&self, span: Duration, now: Duration) -> u32 {
        self.samples_in(span, now).map(|sample| sample.ops).max().unwrap_or(0)
    }

    /// The heat that it gave its node in the last `span`, had all of that been like its peak. The mean is what is
    /// scaled, as a single sample may be of a checkpoint or a pause.
    pub fn peak_heat(&self, span: Duration, now: Duration) -> f32 {
        let samples = self.samples_in(span, now);
        let (heat, load) = samples.fold((0.0, 0.0), |(heat, load), it| (heat + it.heat, load + weight(it.ops) as f32));
        heat * weight(self.peak_ops(span, now)) as f32 / load.max(1.0)
    }

    /// The rate that it is heading for, if it has grown in both halves of the last few seconds. A single step may be
    /// only the retries after a stall. Of each pair of samples, the one that shows less growth counts.
    pub fn forecast(&self) -> u32 {
        let ops = |age: usize| self.samples.iter().nth_back(age).map(|sample| sample.ops as f32);
        let [Some(a), Some(b), Some(middle), Some(c), Some(d)] =
            [0, 1, TREND_SAMPLES / 2, TREND_SAMPLES, TREND_SAMPLES + 1].map(ops)
        else {
            return self.ops;
        };
        let (present, past) = (a.min(b), c.max(d));
        if present <= middle * LEAST_GROWTH || middle <= past * LEAST_GROWTH {
            return self.ops;
        }
        let spans_ahead = FORESIGHT.div_duration_f32(PERIOD) / (TREND_SAMPLES - 1) as f32;
        self.ops.saturating_add(((present - past) * spans_ahead) as u32)
    }

    fn samples_in(&self, span: Duration, now: Duration) -> impl Iterator<Item = &Sample> {
        self.samples.iter().filter(move |sample| now - sample.end <= span.max(PERIOD))
    }

    /// The share of the load that falls outside the hottest prefix of this depth.
    pub fn divisible_share(&self, max_depth: u8) -> f32 {
        let mut prefixes: Vec<Prefix> = self.recent_keys.iter().map(|&key| Prefix::of(key, max_depth)).collect();
        prefixes.sort_unstable();
        let hottest = prefixes.chunk_by(PartialEq::eq).map(<[_]>::len).max();
        hottest.map_or(0.0, |hottest| 1.0 - hottest as f32 / prefixes.len() as f32)
    }
}
