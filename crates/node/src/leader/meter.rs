//! Measures a shard's load: how much, where it is heading, and how much of it no split could divide.
//!
//! A request counts once, however often it is sent. Callers repeat themselves when the cluster is slow, and a split
//! for that would only slow it more.

use std::{collections::VecDeque, hash::BuildHasher, time::Duration};

use ledger::{Epoch, Key, Prefix};
use rand::Rng;
use rustc_hash::FxBuildHasher;
use wire::Op;

use super::{balance::weight, crest::Crest};
use crate::{
    context::{Context, PendingRequest},
    env::output::Caller,
    group::Group,
};

const PERIOD: Duration = Duration::from_millis(500);
/// The samples that make up "lately". A stall and its backlog are seldom most of them.
const LATELY: usize = 5;
/// Samples are kept for `merge_after`, and at least this long, in which a slow rise shows.
const LEAST_MEMORY: Duration = Duration::from_secs(15);
/// A load that has grown by less than this, or by less in each step of a trend, may have done so by chance.
const LEAST_RISE: f32 = 1.04;
const LEAST_STEP: f32 = 0.02;
/// A trend is three steps of so many samples. It is followed for as long as a large shard may take to split.
const STEP: usize = 3;
const FORESIGHT: Duration = Duration::from_secs(15);
const KEYS_KEPT: usize = 256;
/// A second or two of a busy shard's reads.
const READS_KEPT: usize = 1 << 14;

#[derive(Clone, Copy)]
pub(super) struct Sample {
    end: Duration,
    /// Transfers and reads a second.
    pub ops: u32,
    /// The part of the node's heat that this shard accounts for.
    heat: f32,
    pub node_heat: f32,
    pub node_busy: f32,
    /// Whether the node was in no copy.
    pub is_calm: bool,
    pub is_swamped: bool,
    pub open_requests: usize,
}

pub(super) struct Meter {
    /// Samples describe one marker: they are dropped when the epoch changes.
    epoch: Epoch,
    /// Of its prefix, or 0 until it has one. A split deepens it.
    depth: u8,
    since: Duration,
    period_start: Duration,
    period_end: Duration,
    count: usize,
    recent_keys: VecDeque<Key>,
    /// Hashes of who asked, and under which id. Each has one slot, and evicts whoever had it.
    recent_reads: Vec<u32>,
    ops: u32,
    /// The growth under the last marker, which stands in until this one has a trend. A rush does not pause for a split.
    former_growth: f32,
    samples: VecDeque<Sample>,
    crest: Crest,
    is_on_a_crest: bool,
}

impl Meter {
    pub fn new(group: &Group, cx: &mut Context) -> Meter {
        // Siblings start at one moment. In step, both would find a node free and begin to copy.
        let (now, first_period) = (cx.env.now, cx.env.rng.random_range(PERIOD / 2..PERIOD * 3 / 2));
        Meter {
            epoch: group.shard.anchor().1,
            depth: group.shard.marker().map_or(0, |marker| marker.prefix.depth()),
            since: now,
            period_start: now,
            period_end: now + first_period,
            count: 0,
            recent_keys: VecDeque::new(),
            recent_reads: vec![0; READS_KEPT],
            ops: 0,
            former_growth: 1.0,
            samples: VecDeque::new(),
            crest: Crest::default(),
            is_on_a_crest: false,
        }
    }

    /// For a transfer, when it is applied for the first time. Slow commits apply them in bursts, which are no peak, so
    /// one that has waited long is put down to the time at which it came.
    pub fn count_transfer(&mut self, key: Key, ask: &PendingRequest) {
        let due = ask.arrival() + PERIOD / 4;
        match self.samples.iter_mut().rev().take_while(|sample| due < sample.end).last() {
            Some(sample) => sample.ops += Duration::from_secs(1).div_duration_f32(PERIOD) as u32,
            None => self.count(key),
        }
    }

    fn count(&mut self, key: Key) {
        if self.recent_keys.len() == KEYS_KEPT {
            self.recent_keys.pop_front();
        }
        self.recent_keys.push_back(key);
        self.count += 1;
    }

    /// Every attempt at a read carries the same id, unless it was relayed, and a first attempt seldom is.
    pub fn count_read(&mut self, key: Key, ask: &PendingRequest) {
        if matches!(ask.caller, Caller::Node(..)) && !matches!(ask.op, Op::Peer(_)) {
            return;
        }
        let hash = FxBuildHasher.hash_one(&ask.caller);
        let (slot, mark) = (hash as usize % READS_KEPT, (hash >> 32) as u32);
        if std::mem::replace(&mut self.recent_reads[slot], mark) != mark {
            self.count(key);
        }
    }

    /// Returns whether there is a new sample.
    pub fn tick(&mut self, open_requests: usize, group: &Group, cx: &mut Context) -> bool {
        if group.shard.anchor().1 != self.epoch {
            let fresh = Meter::new(group, cx);
            let crest = if fresh.depth > self.depth { Crest::after_a_split(cx.env.now) } else { Crest::default() };
            *self = Meter { ops: self.ops, former_growth: self.trend().unwrap_or(1.0), crest, ..fresh };
        }
        if cx.env.now < self.period_end {
            return false;
        }
        let period = cx.env.now - self.period_start;
        self.ops = (self.count as f64 / period.as_secs_f64()) as u32;
        (self.period_start, self.period_end, self.count) = (cx.env.now, cx.env.now + PERIOD, 0);
        let share = self.ops as f32 / cx.load.ops.max(self.ops).max(1) as f32;
        self.samples.push_back(Sample {
            end: cx.env.now,
            ops: self.ops,
            heat: cx.load.heat * share,
            node_heat: cx.load.heat,
            node_busy: cx.load.busy,
            is_calm: cx.load.is_calm(),
            is_swamped: cx.load.is_swamped(),
            open_requests,
        });
        let policy = cx.hints.policy();
        if self.samples.len() > LATELY / 2 {
            self.crest.follow(median_ops(self.latest()), cx.env.now);
        }
        // An operator's thresholds are simply obeyed.
        self.is_on_a_crest =
            policy.split_above.or(policy.merge_below).is_none() && self.crest.is_on(policy.merge_after, cx.env.now);
        let kept = policy.merge_after.max(LEAST_MEMORY);
        while self.samples.pop_front_if(|sample| cx.env.now - sample.end > kept).is_some() {}
        true
    }

    /// In the latest period.
    pub fn ops(&self) -> u32 {
        self.ops
    }

    /// Whether most of the last few samples pass.
    pub fn has_lately(&self, passes: impl Fn(&Sample) -> bool) -> bool {
        self.latest().filter(|sample| passes(sample)).count() > LATELY / 2
    }

    /// Whether most of the oldest samples pass.
    pub fn had_at_first(&self, passes: impl Fn(&Sample) -> bool) -> bool {
        self.oldest().filter(|sample| passes(sample)).count() > self.oldest().len() / 2
    }

    /// Whether the load is higher than it was at first.
    pub fn has_risen(&self) -> bool {
        weight(median_ops(self.latest())) as f32 > weight(median_ops(self.oldest())) as f32 * LEAST_RISE
    }

    /// Whether it has been watched for `span`, is no busier than it was, and is not at the top of a rush.
    pub fn has_settled(&self, span: Duration, now: Duration) -> bool {
        !self.samples.is_empty() && now - self.since >= span && !self.has_risen() && !self.is_on_a_crest
    }

    /// The factor by which the load will soon have grown.
    pub fn growth(&self) -> f32 {
        self.trend().unwrap_or(self.former_growth)
    }

    /// The same, by these samples alone. It goes by the lesser of their last two rises, so that a single jump is no trend.
    fn trend(&self) -> Option<f32> {
        if self.samples.len() < 3 * STEP {
            return None;
        }
        let step = |age| median_ops(self.samples.iter().rev().skip(age * STEP).take(STEP)) as f32;
        let [present, middle, past] = [0, 1, 2].map(step);
        let rise = (present - middle).min(middle - past) / present.max(1.0);
        Some(1.0 + (rise - LEAST_STEP).max(0.0) * FORESIGHT.div_duration_f32(PERIOD * STEP as u32))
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

    /// The share of the load that falls outside the hottest prefix of this depth.
    pub fn divisible_share(&self, max_depth: u8) -> f32 {
        let mut prefixes: Vec<Prefix> = self.recent_keys.iter().map(|&key| Prefix::of(key, max_depth)).collect();
        prefixes.sort_unstable();
        let hottest = prefixes.chunk_by(PartialEq::eq).map(<[_]>::len).max();
        hottest.map_or(0.0, |hottest| 1.0 - hottest as f32 / prefixes.len() as f32)
    }

    fn latest(&self) -> impl Iterator<Item = &Sample> {
        self.samples.iter().rev().take(LATELY)
    }

    fn oldest(&self) -> impl ExactSizeIterator<Item = &Sample> {
        self.samples.iter().take(LATELY.max(self.samples.len() / 3))
    }

    fn samples_in(&self, span: Duration, now: Duration) -> impl Iterator<Item = &Sample> {
        self.samples.iter().filter(move |sample| now - sample.end <= span.max(PERIOD))
    }
}

fn median_ops<'a>(samples: impl Iterator<Item = &'a Sample>) -> u32 {
    let mut ops = Vec::from_iter(samples.map(|sample| sample.ops));
    ops.sort_unstable();
    ops.get(ops.len() / 2).copied().unwrap_or(0)
}
