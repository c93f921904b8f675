//! The archive cannot stand in for a voter at the node that wins, and the shard must find another way to serve.

use std::time::Duration;

use sim::{Fault, Parties};

use crate::{
    archive_access::{cut, leader},
    forks::{isolate, pays_within},
    reverted_machines::{assert_spends_once, cluster, crash, leave_beyond_the_log, pays},
};

const SECOND: Duration = Duration::from_secs(1);

/// Bug 717.
#[test]
fn a_shard_serves_if_only_its_shorter_log_is_beside_the_archive() {
    assert_spends_once(|seed| {
        let (mut world, [mut winner, mut lost, laggard]) = cluster(seed);
        if seed >= 10 {
            (winner, lost) = (lost, winner);
        }
        let lag = isolate(&mut world, laggard);
        assert!(pays(&mut world)? && pays(&mut world)?);
        world.inject(cut(Parties::node(winner)))?;
        crash(&mut world, lost).and_then(|_| world.heal(lag))?;
        assert!(pays_within(2 * SECOND, &mut world), "with seed {seed} the shard waits");
        Ok(world)
    });
}

#[test]
fn so_it_does_if_that_log_needs_a_slow_snapshot() {
    assert_spends_once(|seed| {
        let (mut world, nodes @ [.., laggard]) = cluster(seed);
        let absence = leave_beyond_the_log(&mut world, nodes)?;
        world.run_for(SECOND)?;
        let lost = if seed < 10 { leader(&world) } else { 3 - leader(&world) - laggard };
        world.inject(cut(Parties::node(3 - lost - laggard)))?;
        world.inject(Fault::SlowDisk { node: laggard, delay: SECOND / 20 })?;
        crash(&mut world, lost).and_then(|_| world.heal(absence))?;
        assert!(pays_within(30 * SECOND, &mut world), "with seed {seed} the laggard never leads");
        Ok(world)
    });
}
