//! Measures a shard's load: how much there is, where it is heading, and how much of it a split could divide.
//!
//! A request counts once, however often it is sent. Callers retry when the cluster is slow, and a split for their
//! retries would only slow it more.

use std::{collections::VecDeque, time::Duration};

use rand::Rng;
use types::{Epoch, Key, Prefix};

use crate::{
    ShardView, View,
    load_curve::LoadCurve,
    node_load::leader_load,
    params::{
        ASSUMED_GROWING_SHARE, COOLDOWN_LOAD_CHANGE, COOLDOWN_MERGE_AFTERS, FORECAST_HORIZON, MIN_HOT_OPS, MIN_RISE,
        MIN_SAMPLE_HISTORY, MIN_STALLED_REQUESTS, RECENT_SAMPLES, REMEMBERED_READS, SAMPLE_PERIOD, SAMPLED_KEYS,
        SLOPE_SAMPLES, SMALL_MACHINE_CORES, STALLED_WAIT, TREND_NOISE, TREND_STEP_SAMPLES,
    },
};

/// A shard's load in one period, and its node's at the end of it.
#[derive(Clone, Copy)]
pub(crate) struct Sample {
    end: Duration,
    /// Transfers and reads a second.
    pub ops: u32,
    /// The part of the node's heat that this shard accounts for.
    heat: f32,
    pub node_heat: f32,
    /// During a copy, what the load alone is estimated to take.
    pub node_utilization: f32,
    /// Whether the node was in no copy.
    pub is_undisturbed: bool,
    pub is_saturated: bool,
    pub open_requests: usize,
}

impl Sample {
    /// Whether a queue of the shard's own kept its callers waiting for so long, by Little's law.
    pub fn keeps_waiting(&self, wait: Duration) -> bool {
        self.open_requests as f32 > self.ops as f32 * wait.as_secs_f32()
    }

    fn is_stalled(&self) -> bool {
        self.open_requests >= MIN_STALLED_REQUESTS && self.keeps_waiting(STALLED_WAIT)
    }
}

/// The recent load on one shard, kept by its leader.
pub struct ShardLoad {
    /// Samples describe one marker, and are dropped when the epoch changes.
    epoch: Epoch,
    /// The depth of the shard's prefix, or 0 until it has one. A split increases it.
    depth: u8,
    since: Duration,
    period_start: Duration,
    period_end: Duration,
    /// Requests in the present period.
    count: usize,
    recent_keys: VecDeque<Key>,
    /// A direct-mapped cache of the hashes of recent reads.
    recent_reads: Vec<u32>,
    ops: u32,
    /// The growth under the last marker, which stands in until this one has a trend: load keeps rising during a split.
    former_growth: f32,
    samples: VecDeque<Sample>,
    /// It is about the node, and so outlasts a change of epoch.
    curve: LoadCurve,
    cooldown: MergeCooldown,
    is_in_cooldown: bool,
}

impl ShardLoad {
    pub fn new(shard: &ShardView, now: Duration, rng: &mut impl Rng) -> ShardLoad {
        // Siblings start at the same moment. If they sampled in step, both would find a node free and begin to copy.
        let first_period = rng.random_range(SAMPLE_PERIOD / 2..SAMPLE_PERIOD * 3 / 2);
        ShardLoad {
            epoch: shard.epoch,
            depth: shard.marker.map_or(0, |marker| marker.prefix.depth()),
            since: now,
            period_start: now,
            period_end: now + first_period,
            count: 0,
            recent_keys: VecDeque::new(),
            recent_reads: vec![0; REMEMBERED_READS],
            ops: 0,
            former_growth: 1.0,
            samples: VecDeque::new(),
            curve: LoadCurve::default(),
            cooldown: MergeCooldown::default(),
            is_in_cooldown: false,
        }
    }

    /// Counts a transfer when it is applied for the first time. Slow commits apply transfers in bursts, which are not
    /// peaks of load, so one that has waited long is counted in the period of its `arrival`.
    pub fn count_transfer(&mut self, payer: Key, arrival: Duration) {
        let due = arrival + SAMPLE_PERIOD / 4;
        match self.samples.iter_mut().rev().take_while(|sample| due < sample.end).last() {
            Some(sample) => sample.ops += Duration::from_secs(1).div_duration_f32(SAMPLE_PERIOD) as u32,
            None => self.count(payer),
        }
    }

    /// Counts a read, unless it is a retry. `request_hash` must be the same for every attempt at one read.
    pub fn count_read(&mut self, key: Key, request_hash: u64) {
        let (slot, tag) = (request_hash as usize % REMEMBERED_READS, (request_hash >> 32) as u32);
        if std::mem::replace(&mut self.recent_reads[slot], tag) != tag {
            self.count(key);
        }
    }

    fn count(&mut self, key: Key) {
        if self.recent_keys.len() == SAMPLED_KEYS {
            self.recent_keys.pop_front();
        }
        self.recent_keys.push_back(key);
        self.count += 1;
    }

    /// Takes a sample if one is due, and returns whether it did.
    pub fn tick(&mut self, open_requests: usize, shard: &ShardView, view: &View, rng: &mut impl Rng) -> bool {
        let View { now, load: node, policy, .. } = *view;
        if shard.epoch != self.epoch {
            let fresh = ShardLoad::new(shard, now, rng);
            let has_split = fresh.depth > self.depth;
            let cooldown = MergeCooldown { level: None, climbed: has_split.then_some(now) };
            let curve = std::mem::take(&mut self.curve);
            *self = ShardLoad { curve, ops: self.ops, former_growth: self.trend().unwrap_or(1.0), cooldown, ..fresh };
        }
        if now < self.period_end {
            return false;
        }
        self.ops = (self.count as f64 / (now - self.period_start).as_secs_f64()) as u32;
        self.period_start = now;
        self.period_end = now + SAMPLE_PERIOD;
        self.count = 0;
        let node_ops = node.ops.max(self.ops);
        let without_copies = self.curve.estimate(node_ops).filter(|_| !node.is_undisturbed() && !node.is_saturated());
        let share_of_node = self.ops as f32 / node_ops.max(1) as f32;
        self.samples.push_back(Sample {
            end: now,
            ops: self.ops,
            heat: node.heat * share_of_node,
            node_heat: node.heat,
            node_utilization: node.utilization.min(without_copies.unwrap_or(f32::INFINITY)),
            is_undisturbed: node.is_undisturbed(),
            is_saturated: node.is_saturated(),
            open_requests,
        });
        if node.is_undisturbed() {
            self.curve.record(node_ops, node.utilization);
        }
        if self.samples.len() > RECENT_SAMPLES / 2 {
            self.cooldown.follow(median_ops(self.recent()), now);
        }
        // An operator's thresholds are obeyed with no cooldown.
        let has_thresholds = policy.split_above.or(policy.merge_below).is_some();
        self.is_in_cooldown = !has_thresholds && self.cooldown.is_active(view);
        let history = policy.merge_after.max(MIN_SAMPLE_HISTORY);
        while self.samples.pop_front_if(|sample| now - sample.end > history).is_some() {}
        true
    }

    /// Transfers and reads a second, in the latest period.
    pub fn ops(&self) -> u32 {
        self.ops
    }

    /// What the shard adds to its node's leader load.
    pub fn leader_load(&self) -> u32 {
        leader_load(self.ops)
    }

    /// The share of all keys that lie under the shard's prefix.
    pub(crate) fn key_share(&self) -> f32 {
        0.5f32.powi(self.depth.into())
    }

    /// Whether most of the recent samples pass.
    pub(crate) fn is_recently(&self, passes: impl Fn(&Sample) -> bool) -> bool {
        self.recent().filter(|sample| passes(sample)).count() > RECENT_SAMPLES / 2
    }

    /// Whether the load is over `limit` in the latest sample and most of the recent ones, leaving out any backlog.
    ///
    /// Callers hold their calls back during a stall, and send them afterwards. So what has been missing since a stall, by the
    /// level before it, is taken off the samples that follow. If that level is unknown, the mean stands in for it.
    pub(crate) fn is_over(&self, limit: u32, now: Duration) -> bool {
        let samples = Vec::from_iter(self.samples_in(MIN_SAMPLE_HISTORY, now));
        let stall = samples.iter().position(|it| it.is_stalled()).unwrap_or(samples.len());
        let level = match stall.checked_sub(RECENT_SAMPLES) {
            Some(first) => median_ops(samples[first..stall].iter().copied()).into(),
            None => samples.iter().map(|it| u64::from(it.ops)).sum::<u64>() / samples.len().max(1) as u64,
        };
        let (mut missing, mut over) = (0, 0);
        for (place, sample) in samples.iter().enumerate() {
            let ops = u64::from(sample.ops);
            let made_up = ops.saturating_sub(level).min(missing);
            missing = missing - made_up + if place < stall { 0 } else { level.saturating_sub(ops) };
            over += usize::from(place + RECENT_SAMPLES >= samples.len() && ops - made_up > limit.into());
        }
        self.ops > limit && over > RECENT_SAMPLES / 2
    }

    /// Whether a stall may be the cause of what looks like a trend.
    pub(crate) fn has_lately_stalled(&self) -> bool {
        self.samples.iter().rev().take(4 * TREND_STEP_SAMPLES).any(|it| it.is_stalled())
    }

    /// Whether most of the oldest samples pass.
    pub(crate) fn was_at_first(&self, passes: impl Fn(&Sample) -> bool) -> bool {
        self.oldest().filter(|sample| passes(sample)).count() > self.oldest().len() / 2
    }

    /// Whether the load is higher than in the oldest samples.
    pub(crate) fn has_risen(&self) -> bool {
        leader_load(median_ops(self.recent())) as f32 > leader_load(median_ops(self.oldest())) as f32 * MIN_RISE
    }

    /// Whether the shard has been watched for `span`, is no busier than it was, and is not in its merge cooldown.
    pub(crate) fn has_settled(&self, span: Duration, now: Duration) -> bool {
        !self.samples.is_empty() && now - self.since >= span && !self.has_risen() && !self.is_in_cooldown
    }

    /// The factor by which the load is forecast to grow.
    pub(crate) fn growth(&self) -> f32 {
        self.trend().unwrap_or(self.former_growth)
    }

    /// The factor by which the node's work would grow, under `headroom` times the load that is forecast.
    pub(crate) fn work_factor(&self, headroom: f32, view: &View) -> f32 {
        let is_small = view.load.machine.is_some_and(|machine| machine.cores <= SMALL_MACHINE_CORES);
        // The factor is applied to recent samples, which a rising load has already left behind.
        let growth =
            self.growth() * (self.ops as f32 / median_ops(self.recent()).max(1) as f32).clamp(1.0, self.growth());
        match self.curve.growing_share(view.load.ops) {
            _ if is_small || view.limits.capacity.is_some() => growth * headroom,
            Some(share) => 1.0 + share * (growth * headroom - 1.0),
            None => (1.0 + ASSUMED_GROWING_SHARE * (growth - 1.0)) * headroom,
        }
    }

    /// How fast the load has changed, in ops for each second, between the halves of its recent history. Unlike
    /// `growth` it keeps its sign and its noise, so that a sum over many shards shows even a slow rise.
    pub fn slope(&self) -> Option<f32> {
        let half = self.samples.len().min(SLOPE_SAMPLES) / 2;
        let mean =
            |age| self.samples.iter().rev().skip(age).take(half).map(|it| it.ops as f32).sum::<f32>() / half as f32;
        (half >= RECENT_SAMPLES).then(|| (mean(0) - mean(half)) / (SAMPLE_PERIOD * half as u32).as_secs_f32())
    }

    /// Extrapolates the lesser of the last two rises, so that a single jump is not a trend.
    fn trend(&self) -> Option<f32> {
        const STEP: usize = TREND_STEP_SAMPLES;
        if self.samples.len() < 3 * STEP {
            return None;
        }
        let step = |age| median_ops(self.samples.iter().rev().skip(age * STEP).take(STEP)) as f32;
        let [present, middle, past] = [0, 1, 2].map(step);
        let rise = (present - middle).min(middle - past) / present.max(1.0);
        let noise = TREND_NOISE * (MIN_HOT_OPS as f32 / present.max(1.0)).sqrt().max(1.0);
        Some(1.0 + (rise - noise).max(0.0) * FORECAST_HORIZON.div_duration_f32(SAMPLE_PERIOD * STEP as u32))
    }

    /// The most ops in any sample of the last `span`.
    pub(crate) fn peak_ops(&self, span: Duration, now: Duration) -> u32 {
        self.samples_in(span, now).map(|sample| sample.ops).max().unwrap_or(0)
    }

    /// The heat that the shard would have given its node, had all of the last `span` been like its peak. It scales the
    /// mean heat, because a single sample may have caught a checkpoint or a pause.
    pub(crate) fn peak_heat(&self, span: Duration, now: Duration) -> f32 {
        let heat: f32 = self.samples_in(span, now).map(|sample| sample.heat).sum();
        let load: f32 = self.samples_in(span, now).map(|sample| leader_load(sample.ops) as f32).sum();
        heat * leader_load(self.peak_ops(span, now)) as f32 / load.max(1.0)
    }

    /// The share of the load that falls outside the hottest prefix of this depth.
    pub(crate) fn divisible_share(&self, max_depth: u8) -> f32 {
        let mut prefixes: Vec<Prefix> = self.recent_keys.iter().map(|&key| Prefix::of(key, max_depth)).collect();
        prefixes.sort_unstable();
        let hottest = prefixes.chunk_by(PartialEq::eq).map(<[_]>::len).max();
        hottest.map_or(0.0, |hottest| 1.0 - hottest as f32 / prefixes.len() as f32)
    }

    fn recent(&self) -> impl Iterator<Item = &Sample> {
        self.samples.iter().rev().take(RECENT_SAMPLES)
    }

    fn oldest(&self) -> impl ExactSizeIterator<Item = &Sample> {
        self.samples.iter().take(RECENT_SAMPLES.max(self.samples.len() / 3))
    }

    fn samples_in(&self, span: Duration, now: Duration) -> impl Iterator<Item = &Sample> {
        self.samples.iter().filter(move |sample| now - sample.end <= span.max(SAMPLE_PERIOD))
    }
}

fn median_ops<'a>(samples: impl Iterator<Item = &'a Sample>) -> u32 {
    let mut ops: Vec<u32> = samples.map(|sample| sample.ops).collect();
    ops.sort_unstable();
    ops.get(ops.len() / 2).copied().unwrap_or(0)
}

/// Holds off merges and consolidation after a shard's load has climbed, for longer than samples are kept.
///
/// At the top of a peak the load is level, and a fast node is cool. But a load that has just climbed may well go on
/// rising, and a copy costs most just then. So the cooldown lasts until the load falls, or has been level for long.
#[derive(Default)]
struct MergeCooldown {
    /// The ops after the last large change.
    level: Option<u32>,
    /// When the load last climbed, or the shard split, unless the load has fallen since.
    climbed: Option<Duration>,
}

impl MergeCooldown {
    fn follow(&mut self, ops: u32, now: Duration) {
        let level = *self.level.get_or_insert(ops) as f32;
        if ops as f32 > level * COOLDOWN_LOAD_CHANGE {
            *self = MergeCooldown { level: Some(ops), climbed: Some(now) };
        } else if ops as f32 * COOLDOWN_LOAD_CHANGE < level {
            *self = MergeCooldown { level: Some(ops), climbed: None };
        }
    }

    /// A load below half of a hot shard's is not a peak.
    fn is_active(&self, view: &View) -> bool {
        self.level.is_some_and(|level| level >= view.ops_here(MIN_HOT_OPS / 2))
            && self.climbed.is_some_and(|climbed| view.now - climbed < view.policy.merge_after * COOLDOWN_MERGE_AFTERS)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{Fixture, MERGE_AFTER};

    #[test]
    fn a_retried_read_counts_once() {
        let mut it = Fixture::new();
        for hash in [1 << 32, 1 << 32, 2 << 32 | 1] {
            it.load.count_read(Key(0), hash);
        }
        assert_eq!(it.load.count, 2);
    }

    #[test]
    fn a_backlog_is_counted_when_it_arrived() {
        let mut it = Fixture::new();
        it.run(3, 0, 0.1);
        (0..500).for_each(|_| it.load.count_transfer(Key(0), it.now - Duration::from_secs(1)));
        it.sample(0, 0.1);
        assert_eq!((it.load.ops(), it.load.peak_ops(MERGE_AFTER, it.now)), (0, 1_000));
    }

    #[test]
    fn a_steady_rise_is_a_trend_and_a_jump_is_not() {
        let (mut rising, mut jumped) = (Fixture::new(), Fixture::new());
        for step in 0..12 {
            rising.sample(4_000 + step * 300, 0.1);
            jumped.sample(if step < 8 { 4_000 } else { 12_000 }, 0.1);
        }
        assert!(rising.load.growth() > 1.5);
        assert_eq!(jumped.load.growth(), 1.0);
    }

    #[test]
    fn a_shard_that_has_climbed_settles_only_after_its_cooldown() {
        let mut it = Fixture::new();
        it.run(5, 1_000, 0.1);
        it.run(30, 3_000, 0.1);
        assert!(!it.load.has_risen() && !it.load.has_settled(MERGE_AFTER, it.now));
        it.run(15, 3_000, 0.1);
        assert!(it.load.has_settled(MERGE_AFTER, it.now));
    }
}
