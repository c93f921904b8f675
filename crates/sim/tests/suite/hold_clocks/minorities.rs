//! Three nodes of five are gone, and both clocks that are left go wrong while their nodes run.

use check::{Outage, Time};

use super::*;

const YEAR_MS: i64 = 365 * 24 * HOUR_MS;

/// Gives the two clocks these errors and rates, `gap` apart, for each choice of who has which. Payments may wait for
/// the clocks to be set right, but none may be dated by them, and no early key may be paid.
fn assert_nothing_is_dated_by(clocks: [(i64, u32); 2], gap: Duration) {
    for first in [0, 1] {
        let mut world = cluster(0, 5);
        let mut left = [leader(&world), holders(&world).into_iter().find(|&it| it != leader(&world)).unwrap()];
        left.rotate_left(first);
        (0..5).filter(|node| !left.contains(node)).for_each(|node| _ = world.inject(kill(node)).unwrap());
        world.run_for(200 * MS).unwrap();
        for (node, (skew_ms, rate)) in left.into_iter().zip(clocks) {
            world.inject(Fault::Clock { node, skew_ms, rate }).and_then(|_| world.run_for(gap)).unwrap();
        }
        let early = world.date().plus(40 * SECOND);
        keep_paying(&mut world, 10, 100 * MS);
        let early = send(&mut world, early, None);
        keep_paying(&mut world, 10, 100 * MS);
        set_clocks(&mut world, &left, 0);
        world.run_for(3 * SECOND).unwrap();
        assert!(!is_paid(&world, early), "the early key was paid");
        assert!((early + 1..early + 11).all(|call| is_paid(&world, call)), "right clocks have not ended the wait");
        let wait = Outage { prefix: Prefix::ROOT, from: Time(0), until: world.now().into(), total: true };
        world.finish(vec![wait]).and_then(|()| world.check_records(30 * SECOND)).unwrap();
    }
}

/// These are the faults of seed 1010002397 of `--faults passing`.
#[test]
fn a_fast_clock_does_not_win_because_the_only_other_is_slow() {
    assert_nothing_is_dated_by([(48_503, 110), (-30_668, 90)], 80 * MS);
}

#[test]
fn two_clocks_that_contradict_their_own_counts_date_nothing() {
    for skews_ms in [[-2000, YEAR_MS], [YEAR_MS, -2000], [HOUR_MS, HOUR_MS], [HOUR_MS, YEAR_MS], [-HOUR_MS, -2000]] {
        for gap in [Duration::ZERO, 2 * SECOND] {
            println!("{skews_ms:?}, {gap:?} apart");
            assert_nothing_is_dated_by(skews_ms.map(|skew_ms| (skew_ms, 100)), gap);
        }
    }
}

#[test]
fn a_minority_with_right_clocks_goes_on_after_a_pause_that_none_has_counted() {
    for suspended in [false, true] {
        let mut world = cluster(0, 7);
        destroy_most_nodes(&mut world);
        for _ in 0..2 {
            let pause = |node| Fault::Pause { node, suspended };
            let pauses = Vec::from_iter(holders(&world).into_iter().map(|node| world.inject(pause(node)).unwrap()));
            world.run_for(30 * SECOND).unwrap();
            pauses.into_iter().for_each(|pause| world.heal(pause).unwrap());
            assert_holds_are_exact(&mut world, 2, 0);
            world.run_for(200 * SECOND).unwrap();
        }
    }
}

#[test]
fn two_wrong_clocks_date_nothing_though_their_nodes_have_restarted() {
    for (fast, is_store_away) in [(0, false), (1, false), (0, true), (1, true)] {
        let mut world = cluster(0, 5);
        let left = holders(&world)[..2].to_vec();
        (0..5).filter(|node| !left.contains(node)).for_each(|node| _ = world.inject(kill(node)).unwrap());
        restart_all(&mut world, |_| ());
        world.run_for(20 * SECOND).unwrap();
        if is_store_away {
            cut_off_the_store(&mut world);
        }
        set_clocks(&mut world, &[left[1 - fast]], -YEAR_MS);
        set_clocks(&mut world, &[left[fast]], YEAR_MS);
        let date = world.date().plus(3600 * SECOND);
        let early = send(&mut world, date, None);
        world.run_for(5 * SECOND).unwrap();
        assert!(!is_paid(&world, early), "the early key was paid");
    }
}
