//! Why a shard should split, and what it will accept of the nodes that are to take its half.
//!
//! An operator's threshold and a shard's size are simply obeyed, and a large shard acts ahead of a rising load. With
//! no threshold it goes by the node's heat, which suits any size of machine.
//!
//! **Invariant:** splits for heat end, however slow the cluster is. Each needs a load or a queue of the shard's own,
//! and a cool node that would lead less with the half than this one leads now. If the shard is within one node's share of the keys
//! and of the load, that node must lead nothing. A hot node will do only for a larger shard, and one that is saturated only for a
//! shard that takes far more than most. A node on a full machine never does. So an even overload ends with fewer than two shards a node.
//! Beyond that a split adds overhead and no capacity.
//!
//! Keys are hashed, so shards of one depth all grow hot together. Each waits for its nodes to finish the copies that
//! they are in, but accepts one more for every few seconds that it has waited. Only an urgent split does not wait.

use std::time::Duration;

use crate::{
    Constraints, ShardLoad, ShardView, View,
    node_load::leader_load,
    params::{
        COOL, COPY_WAIT, FORECAST_ACCOUNTS, FULL_MACHINE_HEAT, HEADROOM, HOT, HOT_COPY_WAIT, LIGHT_SPLIT_DELAY,
        LONG_WAIT, MAX_FORECAST_GROWTH, MAX_SHARD_ACCOUNTS, MIN_DIVISIBLE_SHARE, MIN_HOT_OPS,
        MIN_OPEN_REQUESTS_TO_SPLIT, MIN_SAMPLE_HISTORY, MIN_SHARDS_PER_NODE, SATURATED_BUSY, SPLIT_DELAY, STEEP_GROWTH,
        UNEVEN_LOAD,
    },
    shard_load::Sample,
};

/// The most accounts that one shard should hold.
pub(crate) fn max_accounts(view: &View) -> u64 {
    MAX_SHARD_ACCOUNTS.min(view.limits.accounts_that_fit / MIN_SHARDS_PER_NODE)
}

/// Whether a split cannot afford to be paced: the load is growing steeply, or has saturated the node. A saturated
/// node's throughput is level or falling, however fast the offered load grows. A split that is still ahead of the operator's
/// threshold has time.
pub fn is_urgent(load: &ShardLoad, view: &View) -> bool {
    let min_ops = view.ops_here(MIN_HOT_OPS).max(view.policy.split_above.unwrap_or(0));
    let is_steep = load.ops() >= min_ops && load.growth() >= STEEP_GROWTH;
    view.policy.autoscale && (is_steep || saturates_node(load, view))
}

/// This goes by the shard's queue, because a saturated node may get less done than a warm one.
fn saturates_node(load: &ShardLoad, view: &View) -> bool {
    // A node that paces its callers answers promptly whatever it has taken up, so Little's law gives their wait.
    let is_saturated =
        |it: &Sample| it.is_saturated || it.node_utilization > SATURATED_BUSY && it.keeps_waiting(LONG_WAIT);
    // Two shards may make a hot load between them, and each then has only half of the queue.
    let hot = view.ops_here(MIN_HOT_OPS);
    let is_half_of_hot_load = view.load.ops >= hot && 2 * load.ops() >= hot;
    let is_to_blame = |it: &Sample| is_half_of_hot_load || it.open_requests >= MIN_OPEN_REQUESTS_TO_SPLIT;
    load.is_recently(|sample| is_saturated(sample) && is_to_blame(sample)) && is_among_hottest(load, view)
}

fn is_among_hottest(load: &ShardLoad, view: &View) -> bool {
    load.ops() as f32 * UNEVEN_LOAD >= view.load.hottest_ops as f32
}

/// Whether the shard alone takes far more than most nodes lead.
fn is_heavy(load: &ShardLoad, view: &View) -> bool {
    load.is_recently(|sample| leader_load(sample.ops) as f32 > view.typical_leader_load() as f32 * UNEVEN_LOAD)
}

/// Whether the shard is more than one node's share of the keys, or of the load. If it is neither, leaders can be
/// spread evenly without a split. In an overload, keys are the better measure: a node's load shows only what it gets done.
fn exceeds_node_share(load: &ShardLoad, view: &View) -> bool {
    load.key_share() * view.nodes.len() as f32 > 1.0 || is_heavy(load, view)
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum SplitReason {
    /// The shard holds too many accounts.
    Size,
    /// It takes more than the operator's `split_above`.
    Threshold(u32),
    /// Its load is rising, and would pass that threshold before a split could end.
    Forecast(u32),
    /// Its node is hot, or soon will be.
    Heat,
    /// The same, and the split [is urgent](is_urgent).
    Urgent,
    /// Other shards have split at less load, and this one's is still rising. On a small machine, heat can stay level
    /// right up to the limit.
    Outlier,
}

impl SplitReason {
    pub fn find(load: &ShardLoad, shard: &ShardView, view: &View) -> Option<SplitReason> {
        let max_depth = view.cluster.max_depth;
        if shard.marker?.prefix.depth() >= max_depth {
            return None;
        }
        if shard.accounts > max_accounts(view) {
            return Some(SplitReason::Size);
        }
        let reason = match view.policy.split_above {
            Some(limit) => {
                let is_over = load.is_over(limit, view.now);
                // What callers have saved up during a power cut is no lasting load, and every shard would split for it.
                let is_backlog = view.load.power_returned.is_some_and(|at| view.now < at + MIN_SAMPLE_HISTORY);
                let reason = is_over.then_some(SplitReason::Threshold(limit));
                reason.or(SplitReason::by_forecast(limit, load, shard)).filter(|_| !is_backlog)
            }
            None => SplitReason::by_heat(load, view),
        };
        reason.filter(|_| load.divisible_share(max_depth) >= MIN_DIVISIBLE_SHARE)
    }

    /// A large shard that began to split only at the threshold would be far beyond it by the end, when its copy costs payers most.
    fn by_forecast(limit: u32, load: &ShardLoad, shard: &ShardView) -> Option<SplitReason> {
        let share_of_horizon = (shard.accounts as f32 / FORECAST_ACCOUNTS as f32).min(1.0);
        let growth = (1.0 + (load.growth() - 1.0) * share_of_horizon).min(MAX_FORECAST_GROWTH);
        let will_pass = |ops: u32| ops <= limit && ops as f32 * growth > limit as f32;
        let is_rising = will_pass(load.ops()) && load.is_recently(|it| will_pass(it.ops));
        (is_rising && !load.has_lately_stalled()).then_some(SplitReason::Forecast(limit))
    }

    fn by_heat(load: &ShardLoad, view: &View) -> Option<SplitReason> {
        // If the node was cool under as much load, then a copy, a disk, the network or a crowded machine is to blame
        // for any latency. Only its working time counts then.
        let has_carried_it = !load.has_risen() && load.was_at_first(|sample| sample.node_heat < COOL);
        let heat = |sample: &Sample| match (has_carried_it, sample.is_undisturbed) {
            (false, true) => sample.node_heat,
            (false, false) | (true, true) => sample.node_utilization,
            (true, false) => 0.0,
        };
        let [forecast, headroom, doubled] = [1.0, HEADROOM, 2.0].map(|headroom| load.work_factor(headroom, view));
        // A stated capacity has its headroom in it.
        let work = |it: &Sample| if view.limits.capacity.is_none() { heat(it).min(it.node_utilization) } else { 0.0 };
        let is_to_blame = load.ops() >= view.ops_here(MIN_HOT_OPS) || saturates_node(load, view);
        // The node is heading for this heat, or else `factor` times its work would pass `limit`.
        let is_near = |level: f32, factor: f32, limit: f32| {
            let is_over = |it: &Sample| heat(it) * forecast > level || work(it) * factor > limit;
            is_to_blame && load.is_recently(is_over)
        };
        let is_hot = is_near(HOT, headroom, SATURATED_BUSY);

        if is_hot && is_urgent(load, view) {
            Some(SplitReason::Urgent)
        } else if is_hot && is_among_hottest(load, view) {
            Some(SplitReason::Heat)
        } else {
            (is_near(COOL, doubled, HOT) && load.has_risen() && is_heavy(load, view)).then_some(SplitReason::Outlier)
        }
    }

    /// What the split will accept, once this reason has held for `waited`. None while it is too soon to split, or no split can help.
    pub fn constraints(self, waited: Duration, load: &ShardLoad, view: &View) -> Option<Constraints> {
        let copies = |delay, wait_per_copy| Some(waited.checked_sub(delay)?.div_duration_f32(wait_per_copy) as u32);
        let if_large = |leader_load| if exceeds_node_share(load, view) { leader_load } else { 0 };
        let max_leader_load = if_large(view.load.leader_load.saturating_sub(leader_load(load.ops() / 2)));
        // By a stated capacity, a node that only follows two hot leaders is not cool. It is still a better place for half
        // of this node's only load.
        let is_only_load = view.limits.capacity.is_some() && view.load.ops == view.load.hottest_ops;
        let max_heat = match view.load.heat {
            own if is_only_load => COOL.max(own),
            // The others take far less each, so any that is cooler would do better with half of this shard.
            own if is_heavy(load, view) => own.clamp(COOL, SATURATED_BUSY),
            _ => COOL,
        };
        let on_a_cool_node = |max_copies| Constraints { max_heat, max_leader_load, max_copies };
        let is_finely_cut = view.rosters().count() as f32 >= view.nodes.len() as f32 * UNEVEN_LOAD;
        match self {
            SplitReason::Size | SplitReason::Threshold(_) | SplitReason::Forecast(_) => {
                let is_hot = load.is_recently(|sample| sample.is_undisturbed && sample.node_heat > HOT);
                let max_copies = copies(Duration::ZERO, if is_hot { HOT_COPY_WAIT } else { COPY_WAIT })?;
                Some(Constraints { max_copies, ..Constraints::NONE })
            }
            // Urgent splits do not wait for each other, so one node that leads nothing would draw a half from each of them.
            SplitReason::Urgent if is_finely_cut && !exceeds_node_share(load, view) => None,
            // In a full cluster every node is warm, which is better than one that cannot keep up. A saturated node gets
            // less done than it is asked, so this goes by the most that the shard has done.
            SplitReason::Urgent if saturates_node(load, view) => {
                let half = load.peak_ops(MIN_SAMPLE_HISTORY, view.now) / 2;
                // Beside a shard that takes far more than most, the weight of one more lead does not matter.
                let half = if is_heavy(load, view) { leader_load(half) } else { half };
                let max_heat = match exceeds_node_share(load, view) {
                    true if is_heavy(load, view) => FULL_MACHINE_HEAT.next_down(),
                    // With less, some node would lead two halves once all such shards had split.
                    true if load.key_share() * view.nodes.len() as f32 >= UNEVEN_LOAD => 1f32.next_down(),
                    _ => COOL,
                };
                Some(Constraints { max_heat, max_leader_load: if_large(half), max_copies: u32::MAX })
            }
            SplitReason::Urgent => Some(on_a_cool_node(u32::MAX)),
            SplitReason::Heat | SplitReason::Outlier => {
                let is_light = view.load.leader_load as f32 * UNEVEN_LOAD < view.typical_leader_load() as f32;
                copies(if is_light { LIGHT_SPLIT_DELAY } else { SPLIT_DELAY }, HOT_COPY_WAIT).map(on_a_cool_node)
            }
        }
    }

    /// The reason in words, for the log and for operators.
    pub fn explain(self, load: &ShardLoad, shard: &ShardView, view: &View) -> String {
        let (ops, heat) = (load.ops(), view.load.heat);
        match self {
            SplitReason::Size => format!("it holds {} accounts", shard.accounts),
            SplitReason::Threshold(limit) => format!("it takes {ops} a second, over {limit}"),
            SplitReason::Forecast(limit) => format!("it takes {ops} a second, and will soon take over {limit}"),
            SplitReason::Heat => format!("it takes {ops} a second, and its node's heat is {heat:.2}"),
            SplitReason::Urgent if saturates_node(load, view) => {
                format!("it takes {ops} a second, and its node cannot keep up")
            }
            SplitReason::Urgent => {
                let forecast = ops as f32 * load.growth();
                format!("it takes {ops} a second and is heading for {forecast:.0}, and its node's heat is {heat:.2}")
            }
            SplitReason::Outlier => {
                format!("it takes {ops} a second, far more than most, and its node's heat is {heat:.2}")
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use wire::NodeCapacity;

    use super::*;
    use crate::{
        MachineLoad, NodeLoad, Reshard,
        testing::{Fixture, capacity, rng},
    };

    fn reason(it: &Fixture) -> Option<SplitReason> {
        SplitReason::find(&it.load, &it.world.shard(), &it.view())
    }

    #[test]
    fn a_busy_shard_on_a_hot_node_splits() {
        let mut it = Fixture::new();
        it.run(5, 10_000, 0.7);
        assert_eq!(reason(&it), Some(SplitReason::Heat));
    }

    #[test]
    fn a_quiet_shard_is_not_blamed_for_its_nodes_heat() {
        let mut it = Fixture::new();
        it.run(5, MIN_HOT_OPS / 2, 0.7);
        assert_eq!(reason(&it), None);
    }

    #[test]
    fn a_small_machine_splits_by_its_stated_capacity() {
        let mut it = Fixture::new();
        it.world.capacity = Some(3_000);
        it.run(5, 1_800, 0.85);
        assert_eq!(reason(&it), None);
        it.run(5, 2_200, 0.85);
        assert_eq!(reason(&it), Some(SplitReason::Heat));
    }

    #[test]
    fn one_hot_account_splits_nothing() {
        let mut it = Fixture::new();
        it.has_one_payer = true;
        it.run(5, 10_000, 0.7);
        assert_eq!(reason(&it), None);
    }

    #[test]
    fn a_steep_rise_splits_before_a_small_machine_is_hot_and_does_not_wait() {
        let mut it = Fixture::new();
        it.world.node.machine = Some(MachineLoad { cores: 2, busy: 0.7, is_contended: false });
        (0..12).for_each(|step| it.sample(4_000 + step * 500, 0.4));
        assert_eq!(reason(&it), Some(SplitReason::Urgent));
        let constraints = SplitReason::Urgent.constraints(Duration::ZERO, &it.load, &it.view());
        assert_eq!(constraints.map(|it| it.max_copies), Some(u32::MAX));
    }

    #[test]
    fn a_saturated_shard_takes_a_hot_node_only_while_it_is_more_than_one_nodes_share() {
        let max_heat = |prefix, peer_load| {
            let mut it = Fixture::new();
            it.world.prefix = prefix;
            it.world.peer("b").leader_load = peer_load;
            it.load = ShardLoad::new(&it.world.shard(), Duration::ZERO, &mut rng());
            it.is_overloaded = true;
            it.run(5, 5_000, 1.0);
            assert_eq!(reason(&it), Some(SplitReason::Urgent));
            SplitReason::Urgent.constraints(Duration::ZERO, &it.load, &it.view()).unwrap().max_heat
        };
        // There are six nodes.
        assert_eq!(max_heat("11", 6_000), 1f32.next_down());
        assert_eq!(max_heat("111", 6_000), COOL);
        assert_eq!(max_heat("111", 2_000), FULL_MACHINE_HEAT.next_down());
    }

    #[test]
    fn a_saturated_shard_within_one_nodes_share_stops_splitting_at_three_shards_for_every_two_nodes() {
        let splits = |prefix, others: &[&str]| {
            let mut it = Fixture::new();
            it.world.forget_routes();
            others.iter().chain([&prefix]).for_each(|shard| it.world.place(shard, "abc"));
            it.world.prefix = prefix;
            it.world.peer("b").leader_load = 6_000;
            it.load = ShardLoad::new(&it.world.shard(), Duration::ZERO, &mut rng());
            it.is_overloaded = true;
            it.run(5, 5_000, 1.0);
            reason(&it).unwrap().constraints(Duration::ZERO, &it.load, &it.view()).is_some()
        };
        // There are six nodes.
        assert!(splits("111", &["000", "001", "010", "011", "100", "101", "110"]));
        assert!(!splits("111", &["0000", "0001", "001", "010", "011", "100", "101", "110"]));
        assert!(splits("11", &["0000", "0001", "0010", "0011", "010", "011", "100", "101"]));
    }

    #[test]
    fn a_steep_rise_splits_only_if_the_nodes_work_rises_with_it() {
        for (overhead, expected) in [(0.0, Some(SplitReason::Urgent)), (0.25, None)] {
            let mut it = Fixture::new();
            (1..=12).for_each(|step| it.sample(step * 1_000, overhead + (0.33 - overhead) * step as f32 / 12.0));
            assert_eq!(reason(&it), expected);
        }
    }

    #[test]
    fn a_shard_within_one_nodes_share_splits_only_onto_a_node_that_leads_nothing_and_has_a_spare_core() {
        let mut it = Fixture::new();
        it.world.prefix = "111";
        it.load = ShardLoad::new(&it.world.shard(), Duration::ZERO, &mut rng());
        it.run(5, 50_000, 0.8);
        let constraints = reason(&it).unwrap().constraints(SPLIT_DELAY, &it.load, &it.view()).unwrap();
        let accepts = |leader_load, busy| {
            let mut idle = NodeLoad::default();
            idle.machine = Some(MachineLoad { cores: 8, busy, is_contended: true });
            let node = NodeCapacity { leader_load, heat: idle.offered_heat(8), ..capacity("d") };
            constraints.check(Reshard::Split, 10, [].iter(), &[node]).is_ok()
        };
        assert_eq!([accepts(0, 0.5), accepts(2_000, 0.5), accepts(0, 0.95)], [true, false, false]);
    }

    #[test]
    fn a_saturated_shard_that_takes_far_more_than_most_does_not_split_onto_a_full_machine() {
        let mut it = Fixture::new();
        it.world.peer("b").leader_load = 2_000;
        it.is_overloaded = true;
        it.run(5, 50_000, 1.0);
        let constraints = reason(&it).unwrap().constraints(Duration::ZERO, &it.load, &it.view()).unwrap();
        let accepts = |busy| {
            let mut saturated = NodeLoad::default();
            saturated.report(1.0, None);
            saturated.machine = Some(MachineLoad { cores: 8, busy, is_contended: true });
            let node = NodeCapacity { heat: saturated.offered_heat(8), ..capacity("d") };
            constraints.check(Reshard::Split, 10, [].iter(), &[node]).is_ok()
        };
        assert_eq!([accepts(0.5), accepts(0.95)], [true, false]);
    }

    #[test]
    fn a_threshold_replaces_heat() {
        let mut it = Fixture::new();
        it.world.policy.split_above = Some(20_000);
        it.run(5, 10_000, 0.9);
        assert_eq!(reason(&it), None);
        it.run(3, 21_000, 0.1);
        assert_eq!(reason(&it), Some(SplitReason::Threshold(20_000)));
    }

    /// Whether a large shard that has taken 5,000 a second would ever split at 8,000, in these samples after a stall of `periods`.
    fn splits_after_a_stall(periods: usize, samples: &[u32]) -> bool {
        let mut it = Fixture::new();
        (it.world.policy.split_above, it.world.accounts) = (Some(8_000), FORECAST_ACCOUNTS);
        it.run(5, 5_000, 0.1);
        it.is_overloaded = true;
        (0..periods).for_each(|_| it.sample(1_000, 0.1));
        it.is_overloaded = false;
        samples.iter().any(|&ops| {
            it.sample(ops, 0.1);
            it.load.is_over(8_000, it.now) || SplitReason::by_forecast(8_000, &it.load, &it.world.shard()).is_some()
        })
    }

    #[test]
    fn a_stalls_backlog_is_neither_a_load_over_the_threshold_nor_a_rising_one() {
        assert!(!splits_after_a_stall(6, &[9_000; 6]));
        assert!(!splits_after_a_stall(6, &[4_000, 4_000, 6_000, 7_000, 7_000, 7_000, 7_000]));
    }

    #[test]
    fn a_load_that_outlasts_a_stalls_backlog_passes_the_threshold() {
        assert!(splits_after_a_stall(2, &[9_000; 5]));
    }

    #[test]
    fn a_shard_that_stalls_under_a_load_over_its_threshold_splits_at_once() {
        let mut it = Fixture::new();
        it.world.policy.split_above = Some(8_000);
        it.run(5, 1_000, 0.1);
        it.is_overloaded = true;
        (0..3).for_each(|_| it.sample(9_000, 1.0));
        assert_eq!(reason(&it), Some(SplitReason::Threshold(8_000)));
    }

    #[test]
    fn only_a_large_shard_with_a_rising_load_splits_ahead_of_its_threshold_and_that_is_not_urgent() {
        for (accounts, rise, is_ahead) in
            [(FORECAST_ACCOUNTS, 500, true), (FORECAST_ACCOUNTS, 0, false), (1000, 500, false)]
        {
            let mut it = Fixture::new();
            (it.world.policy.split_above, it.world.accounts) = (Some(20_000), accounts);
            (0..12).rev().for_each(|age| it.sample(16_000 - age * rise, 0.1));
            let found = SplitReason::by_forecast(20_000, &it.load, &it.world.shard());
            assert_eq!(found, is_ahead.then_some(SplitReason::Forecast(20_000)));
            assert!(!is_urgent(&it.load, &it.view()));
        }
    }

    #[test]
    fn a_large_shard_splits_with_no_load() {
        let mut it = Fixture::new();
        it.world.accounts = max_accounts(&it.view()) + 1;
        assert_eq!(reason(&it), Some(SplitReason::Size));
    }
}
