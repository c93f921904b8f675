//! 10,000 clients that each call seldom, at machines where a frame costs far more than a payment.
//!
//! `cargo test -p sim --test suite crowd:: -- --nocapture` prints each second of each run.

use std::time::Duration;

use client::Ask;
use ledger::Prefix;
use rand::{SeedableRng, rngs::SmallRng};
use sim::{Fault, Shape, World};
use wire::{Note, Policy, Stage};

use crate::fixtures::crowd::{ACCOUNTS, CLIENTS, cluster, pay, shape};

const MS: Duration = Duration::from_millis(1);

/// About the most that one leader commits in a second, when each payment has its own frame and its own answer.
const BEST_RATE: u32 = 9_000;

struct Crowd {
    world: World,
    rng: SmallRng,
    /// The first of the crowd's calls, and when it was made.
    first: usize,
    start: Duration,
}

/// What the crowd saw in one second.
#[derive(Clone, Copy, Default)]
struct Second {
    committed: u32,
    /// Of the calls that began in it.
    p99: Duration,
    longest: Duration,
}

impl Crowd {
    /// A cluster that has been split evenly in these steps, and whose shards every client has read from.
    fn new(nodes: usize, clients: usize, autoscale: bool, splits: &[&str]) -> Crowd {
        Crowd::with_depth(1, 4, nodes, clients, autoscale, splits)
    }

    /// The same, under any seed, where no prefix can be longer than `max_depth`.
    fn with_depth(seed: u64, max_depth: u8, nodes: usize, clients: usize, autoscale: bool, splits: &[&str]) -> Crowd {
        let policy = Policy { autoscale, ..Policy::default() };
        Crowd::of(Shape { clients, max_depth, policy, ..shape(nodes) }, seed, splits)
    }

    fn of(shape: Shape, seed: u64, splits: &[&str]) -> Crowd {
        let mut world = cluster(shape, seed, splits);
        world.take_notes();
        Crowd { first: world.calls().len(), start: world.now(), world, rng: SmallRng::seed_from_u64(seed) }
    }

    fn offer(&mut self, rate: u32, seconds: u32) {
        self.offer_for(rate, Duration::from_secs(seconds.into()));
    }

    fn offer_for(&mut self, rate: u32, span: Duration) {
        for _ in 0..(span * rate).as_secs() {
            pay(&mut self.world, &mut self.rng, |_| true);
            self.world.run_for(Duration::from_secs(1) / rate).unwrap();
        }
    }

    fn kill_a_leader(&mut self, loses_power: bool) {
        let (_, node) = self.world.groups().values().filter_map(|group| group.leader).next_back().unwrap();
        self.world.inject(Fault::Crash { node, loses_power, damage: None }).unwrap();
    }

    fn elections(&mut self) -> usize {
        self.world.take_notes().iter().filter(|(_, note)| matches!(note, Note::Leads { .. })).count()
    }

    /// A call that is still open counts as ending now.
    fn seconds(&self) -> Vec<Second> {
        let (now, second) = (self.world.now(), |time: Duration| (time - self.start).as_secs() as usize);
        let mut seconds = vec![(Second::default(), Vec::new()); second(now) + 1];
        for call in &self.world.calls()[self.first..] {
            let end = call.reply.as_ref().map(|(end, _)| *end);
            seconds[second(call.start)].1.push(end.unwrap_or(now) - call.start);
            if let Some(end) = end {
                seconds[second(end)].0.committed += 1;
            }
        }
        seconds.truncate(second(now + MS));
        let summary = |(number, (second, mut waits)): (usize, (Second, Vec<Duration>))| {
            waits.sort();
            let [p50, p99, longest] = [50, 99, 100].map(|rank| waits[(waits.len() - 1) * rank / 100]);
            println!(
                "{number:2}: {:6} offered {:6} committed {p50:7.0?} p50 {p99:7.0?} p99",
                waits.len(),
                second.committed
            );
            Second { p99, longest, ..second }
        };
        let seconds: Vec<Second> = seconds.into_iter().enumerate().map(summary).collect();
        println!("longest wait: {:.1?}", seconds.iter().map(|second| second.longest).max().unwrap());
        seconds
    }
}

#[test]
fn the_best_rate_is_about_the_most_that_one_leader_takes_promptly() {
    let mut crowd = Crowd::new(3, CLIENTS, false, &[]);
    crowd.offer(BEST_RATE * 9 / 10, 1);
    crowd.offer(BEST_RATE * 11 / 10, 1);
    let seconds = crowd.seconds();
    assert!(seconds[0].p99 < 10 * MS && seconds[1].p99 > 25 * MS);
}

#[test]
#[ignore = "long"]
fn offered_three_times_what_it_can_take_a_cluster_keeps_its_rate_and_its_leader_and_recovers() {
    let mut crowd = Crowd::new(3, CLIENTS, false, &[]);
    crowd.offer(BEST_RATE / 2, 1);
    crowd.offer(3 * BEST_RATE, 10);
    crowd.offer(BEST_RATE / 2, 8);
    let seconds = crowd.seconds();
    assert!(seconds[1..11].iter().all(|second| second.committed >= BEST_RATE * 9 / 10));
    assert!(seconds[16..].iter().all(|second| second.p99 < 2 * seconds[0].p99));
    assert_eq!(crowd.elections(), 0);
}

/// This leader needs over three seconds to serve each client once, which is longer than any pause.
#[test]
#[ignore = "long"]
fn so_does_a_leader_that_is_a_third_as_fast() {
    let mut crowd = Crowd::new(3, CLIENTS, false, &[]);
    for node in 0..3 {
        crowd.world.inject(Fault::SlowCpu { node, factor: 3 }).unwrap();
    }
    crowd.offer(BEST_RATE / 6, 1);
    crowd.offer(BEST_RATE, 10);
    crowd.offer(BEST_RATE / 6, 10);
    let seconds = crowd.seconds();
    assert!(seconds[1..11].iter().all(|second| second.committed >= BEST_RATE / 3 * 9 / 10));
    assert!(seconds[19..].iter().all(|second| second.p99 < 25 * MS));
    assert_eq!(crowd.elections(), 0);
}

#[test]
#[ignore = "long"]
fn a_rush_that_meets_starved_machines_keeps_nobody_waiting_five_seconds() {
    // At the dusk of `long-night.toml`, each leader's load grows by a twentieth of its best rate in a second.
    assert_prompt_at_dusk(10);
}

#[test]
#[ignore = "long"]
fn nor_does_a_rush_that_is_two_and_a_half_times_as_steep_as_that_dusk() {
    assert_prompt_at_dusk(8);
}

/// The load grows by one leader's best rate in so many seconds, up to twice that rate.
fn assert_prompt_at_dusk(seconds: u32) {
    let mut crowd = Crowd::new(9, CLIENTS, true, &[]);
    let night = Vec::from_iter((0..9).filter(|&node| !crowd.world.replicas(node).is_empty()));
    for node in night {
        crowd.world.inject(Fault::Stutter { node, stopped_ms: 60 }).unwrap();
    }
    (2..=2 * seconds).for_each(|step| crowd.offer(BEST_RATE * step / seconds, 1));
    crowd.offer(BEST_RATE / 10, 5);
    assert!(crowd.seconds().iter().all(|second| second.longest < 5_000 * MS));
}

/// Once every node leads, a split adds no capacity, and each shard costs its nodes something.
#[test]
#[ignore = "long"]
fn a_cluster_that_is_overloaded_everywhere_stops_splitting() {
    overloaded_everywhere(1).seconds();
}

/// The callers are too thin to gather, and the slowest node's backlog is cleared in time only through gateways.
#[test]
#[ignore = "long"]
fn a_cluster_that_was_overloaded_everywhere_recovers_within_ten_seconds() {
    let mut crowd = overloaded_everywhere(2);
    crowd.offer(BEST_RATE / 6, 11);
    assert_normal(crowd.seconds()[40]);
}

/// Gateways add 10 to 20 ms, so the callers must have left them too.
#[test]
#[ignore = "long"]
fn after_a_burst_everywhere_waits_are_soon_as_short_as_before() {
    let splits = ["", "0", "1", "00", "01", "10", "11"];
    let mut crowd = Crowd::new(8, CLIENTS / 5, false, &splits);
    for node in 0..8 {
        crowd.world.inject(Fault::SlowCpu { node, factor: 5 }).unwrap();
    }
    crowd.offer(BEST_RATE / 6, 2);
    crowd.offer(3 * BEST_RATE, 8);
    crowd.offer(BEST_RATE / 6, 12);
    let seconds = crowd.seconds();
    assert!(seconds[19..].iter().all(|second| 2 * second.p99 < 3 * seconds[1].p99));
}

fn overloaded_everywhere(seed: u64) -> Crowd {
    let mut crowd = Crowd::with_depth(seed, 8, 9, CLIENTS / 5, true, &[]);
    for node in 0..9 {
        crowd.world.inject(Fault::SlowCpu { node, factor: 4 + node as u32 % 3 * 3 }).unwrap();
    }
    crowd.offer(2 * BEST_RATE, 30);
    let shards = crowd.world.groups().len();
    assert!((8..=2 * 9).contains(&shards), "{shards} shards on 9 nodes");
    crowd
}

/// Offers sixteen leaders a quarter more than they could take if each payment had its own frame.
fn spread_thinly() -> Crowd {
    let splits = ["", "0", "1", "00", "01", "10", "11", "000", "001", "010", "011", "100", "101", "110", "111"];
    let mut crowd = Crowd::new(16, ACCOUNTS as usize, false, &splits);
    for node in 0..16 {
        crowd.world.inject(Fault::SlowCpu { node, factor: 2 }).unwrap();
    }
    crowd.offer(8 * BEST_RATE, 1);
    crowd.offer(10 * BEST_RATE, 1);
    crowd
}

/// With pauses alone, the p99 is over 100 ms.
#[test]
#[ignore = "long"]
fn callers_that_many_leaders_pace_go_through_gateways() {
    assert!(spread_thinly().seconds()[1].p99 < 50 * MS);
}

#[test]
#[ignore = "long"]
fn a_gateway_that_dies_or_hangs_keeps_nobody_waiting_a_second() {
    let mut crowd = spread_thinly();
    crowd.world.inject(Fault::Crash { node: 3, loses_power: false, damage: None }).unwrap();
    crowd.world.inject(Fault::Pause { node: 12, suspended: false }).unwrap();
    crowd.offer(4 * BEST_RATE, 2);
    let seconds = crowd.seconds();
    assert!(seconds.iter().all(|second| second.longest < 1_000 * MS));
    assert!(seconds[3].p99 < 100 * MS);
    crowd.world.finish(Vec::new()).unwrap();
}

/// The checker fails the run if a range with writes waiting answers none for two seconds.
#[test]
#[ignore = "long"]
fn every_promise_holds_while_all_shards_are_overloaded_and_a_leader_dies() {
    let mut crowd = Crowd::new(7, CLIENTS / 5, false, &["", "0", "1"]);
    for node in 0..7 {
        crowd.world.inject(Fault::SlowCpu { node, factor: 3 }).unwrap();
    }
    // Three times what the four leaders can take.
    crowd.offer(4 * BEST_RATE, 4);
    assert_eq!(crowd.elections(), 0);
    crowd.kill_a_leader(false);
    crowd.offer(4 * BEST_RATE, 3);
    crowd.offer(BEST_RATE / 3, 10);
    let seconds = crowd.seconds();
    assert!(seconds[16].p99 < 50 * MS);
    let caught_up = check::Time::from(crowd.world.now() - 1_000 * MS);
    crowd.world.finish_excusing(Vec::new(), |payment, _| caught_up.since(payment.start)).unwrap();
}

/// The test above, with the whole crowd and a split.
#[test]
#[ignore = "long"]
#[should_panic(expected = "service was not normal")]
fn known_bug_37_four_overloaded_shards_recover_from_the_whole_crowd_within_ten_seconds() {
    let mut crowd = Crowd::new(7, CLIENTS, false, &["", "0", "1"]);
    for node in 0..7 {
        crowd.world.inject(Fault::SlowCpu { node, factor: 3 }).unwrap();
    }
    crowd.offer(4 * BEST_RATE, 2);
    crowd.world.ask(0, Ask::Split("00".parse().unwrap())).unwrap();
    crowd.offer(4 * BEST_RATE, 2);
    crowd.kill_a_leader(false);
    crowd.offer(4 * BEST_RATE, 3);
    crowd.offer(BEST_RATE / 3, 11);
    assert_normal(crowd.seconds()[17]);
}

fn assert_normal(second: Second) {
    assert!(second.p99 < 50 * MS, "service was not normal 10 s after the load fell: the p99 was {:?}", second.p99);
}

/// One shard on six nodes that are a third as fast and stopped 80% of the time, which is offered over four times what it can take.
fn saturated(seed: u64) -> Crowd {
    saturate(Crowd::with_depth(seed, 4, 6, CLIENTS / 5, false, &[]))
}

fn saturate(mut crowd: Crowd) -> Crowd {
    for node in 0..6 {
        crowd.world.inject(Fault::SlowCpu { node, factor: 3 }).unwrap();
        crowd.world.inject(Fault::Stutter { node, stopped_ms: 80 }).unwrap();
    }
    crowd.offer(BEST_RATE / 3, 2);
    crowd
}

/// An election may be lucky, so seeds are tried until one shows the bug.
#[test]
#[should_panic(expected = "no payment was answered")]
fn known_bug_37_saturated_machines_replace_a_leader_within_a_second() {
    for seed in 1..=20 {
        let mut crowd = saturated(seed);
        crowd.kill_a_leader(true);
        // Answers that were on their way do not count.
        let since = crowd.world.now() + 10 * MS;
        crowd.offer(BEST_RATE / 3, 1);
        let mut ends = crowd.world.calls().iter().filter_map(|call| Some(call.reply.as_ref()?.0));
        assert!(ends.any(|end| end > since), "no payment was answered in the second after the leader failed");
    }
}

/// About half of the seeds pass, whether or not logs are shipped. This one does only if they are not.
#[test]
fn a_range_is_sealed_for_two_seconds_at_most_though_its_machines_become_a_thousand_times_slower() {
    let mut shape = Shape { clients: CLIENTS / 5, ..shape(6) };
    shape.limits.cut_interval = None;
    assert_seal_is_short(saturate(Crowd::of(shape, 1, &[])), 1000);
}

/// A seal may be lucky, so seeds are tried until one shows the bug.
#[test]
#[should_panic(expected = "still sealed")]
fn known_bug_1320_so_it_is_with_the_default_settings() {
    (1..=15).for_each(|seed| assert_seal_is_short(saturated(seed), 1000));
}

#[test]
fn so_it_is_beside_a_shipped_log_under_any_seed_if_they_become_400_times_slower() {
    (1..9).for_each(|seed| assert_seal_is_short(saturated(seed), 400));
}

#[test]
#[should_panic(expected = "still sealed")]
fn known_bug_43_a_range_is_sealed_for_two_seconds_at_most_though_its_machines_are_starved() {
    [4000, 8000].into_iter().for_each(|factor| assert_seal_is_short(saturated(1), factor));
}

/// At the seal, every machine becomes so many times slower than a sound one.
fn assert_seal_is_short(mut crowd: Crowd, factor: u32) {
    let reaches = |crowd: &mut Crowd, wanted: Stage, within: u32| {
        (0..within / 10).any(|_| {
            crowd.offer_for(BEST_RATE / 3, 10 * MS);
            let notes = crowd.world.take_notes();
            notes.iter().any(|(_, note)| matches!(note, Note::Handoff { stage, .. } if *stage == wanted))
        })
    };
    crowd.world.ask(0, Ask::Split(Prefix::ROOT)).unwrap();
    let is_sealed = reaches(&mut crowd, Stage::Sealed, 20_000);
    assert!(is_sealed, "the split was never sealed");
    for node in 0..6 {
        crowd.world.inject(Fault::SlowCpu { node, factor }).unwrap();
    }
    assert!(reaches(&mut crowd, Stage::Activated, 2_000), "the range is still sealed after 2 s");
}
