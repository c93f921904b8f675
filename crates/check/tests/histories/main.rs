//! Valid histories must pass, and each kind of wrong one must be caught under its own promise.

mod answers;
mod feed;
mod isolation;
mod model;
mod pockets;
mod restrictions;
mod rules;
mod stalls;
mod terms;

use std::time::{Duration, Instant};

use check::{History, Promise, Time};
use model::{Shape, generate};

const HOT: Shape = Shape { accounts: 10_000, operations: 200_000, hot: 0.5, pace: 15, latency: 5_000, unanswered: 0.0 };

#[test]
fn valid_histories_pass() {
    let (mut exact, mut bounded) = (0, 0);
    for seed in 0..2_000 {
        let shape = Shape { latency: 10 << (seed % 12), ..Shape::SMALL };
        let verdict = shape.check(&generate(shape, seed), Duration::ZERO);
        assert!(verdict.holds(), "seed {seed}: {}", verdict.violations[0]);
        (exact, bounded) = (exact + verdict.exact_windows, bounded + verdict.bounded_windows);
    }
    assert!(exact > 10 * bounded && bounded > 0, "{exact} exact, {bounded} bounded");
}

#[test]
#[ignore = "long"]
fn an_unanswered_transfer_may_or_may_not_have_been_applied() {
    let shape = Shape { unanswered: 0.05, ..Shape::SMALL };
    for seed in 0..1_000 {
        let mut verdict = shape.check(&generate(shape, seed), Duration::ZERO);
        verdict.broken.remove(&Promise::Progress);
        assert_eq!(Vec::from_iter(verdict.broken.keys()), [&Promise::Answered], "{seed}: {:#?}", verdict.violations);
    }
}

#[test]
#[ignore = "long"]
fn a_hot_account_passes_and_one_stale_read_of_it_does_not() {
    let mut history = generate(HOT, 1);
    assert_eq!(HOT.check(&history, Duration::ZERO).violations, []);

    let read = history.reads.iter_mut().find(|read| read.account == 0.into()).unwrap();
    read.start = read.start.plus(Duration::from_millis(30));
    read.answer = read.answer.map(|(end, found)| (end.plus(Duration::from_millis(30)), found));
    assert!(HOT.check(&history, Duration::ZERO).broken.contains_key(&Promise::Linearizable));
}

#[test]
fn clock_error_excuses_just_that_much() {
    let shape = Shape { latency: 50, ..Shape::SMALL };
    let mut history = generate(shape, 1);
    for read in &mut history.reads {
        read.start = Time(read.start.0 + 3_000);
        read.answer = read.answer.map(|(end, found)| (Time(end.0 + 3_000), found));
    }
    assert!(shape.check(&history, Duration::from_millis(3)).holds());
    assert!(!shape.check(&history, Duration::from_millis(2)).holds());
}

#[test]
#[ignore = "a measurement: run it with --release --nocapture"]
fn by_hand_an_evening_rush() {
    let shape = Shape { accounts: 40_000_000, operations: 31_000_000, hot: 0.05, pace: 10, ..HOT };
    let history: History = generate(shape, 1);
    let started = Instant::now();
    let verdict = check::check(&history, &model::run(&|id| shape.opening(id)));
    println!(
        "{} payments and {} reads in {:?}: {verdict:?}",
        history.payments.len(),
        history.reads.len(),
        started.elapsed()
    );
    assert!(verdict.holds());
}
