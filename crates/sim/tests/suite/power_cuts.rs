//! After a power cut one voter stays away, and the others need no operator if they can show that nothing is lost.

use std::time::Duration;

use client::Ask;
use ledger::Prefix;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use rayon::prelude::*;
use sim::{Damage, Failure, Fault, FaultId, Parties, Shape, World};
use wire::Role;

use crate::{
    archive_access::{cut, leader, open_account},
    crews::{is_ready, pay_for, records},
    forks::{isolate, pays_within},
    placement::{Cluster, shape},
    reverted_machines::{self, assert_spends_once, crash, overrule, pays, waive},
    scribes::{cluster, heal, stir},
};

const MS: Duration = Duration::from_millis(1);
const SECOND: Duration = Duration::from_secs(1);
/// The 10 s after which a silent replica is replaced, and an election.
const REPAIR_TIME: Duration = Duration::from_secs(13);

/// Every node loses power at once, and this one's disk is damaged. Gives each node's fault.
fn unplug_all(world: &mut World, harmed: usize, damage: Option<Damage>) -> Result<Vec<FaultId>, Failure> {
    let unplug = |node| Fault::Crash { node, loses_power: true, damage: damage.filter(|_| node == harmed) };
    Vec::from_iter(world.nodes()).into_iter().map(|node| world.inject(unplug(node))).collect()
}

/// Bug 1010. The disk is empty or damaged, or its machine never returns. It has led or followed.
#[test]
fn a_shard_with_scribes_serves_and_is_repaired_after_a_power_cut_that_takes_one_disk() {
    assert_spends_once(|seed| {
        let (mut world, voters, _) = cluster(seed)?;
        pay_for(SECOND, &mut world)?;
        let (lost, damage) = (voters[seed as usize % 2], [Damage::Wipe, Damage::Destroy][seed as usize / 10]);
        unplug_all(&mut world, lost, Some(damage)).and_then(|cuts| heal(&mut world, cuts))?;
        assert!(pays_within(REPAIR_TIME, &mut world), "with seed {seed} the shard waits for an operator");
        world.run_for(15 * SECOND)?;
        assert!(damage == Damage::Destroy || is_ready(&mut world)?, "with seed {seed} the shard is not repaired");
        let first = leader(&world);
        crash(&mut world, first)?;
        assert!(pays_within(SECOND, &mut world), "with seed {seed} the shard is short of a replica");
        Ok(world)
    });
}

/// One zone loses power a moment before the others, so the disk that is lost belongs to a crew.
#[test]
fn so_it_does_if_that_disk_was_in_a_crew() {
    assert_spends_once(|seed| {
        let (mut world, voters, scribes) = cluster(seed)?;
        let first = [voters[2], scribes[2]].map(|node| crash(&mut world, node).unwrap());
        pay_for(300 * MS, &mut world)?;
        assert_eq!(records(&mut world), [1], "with seed {seed}");
        let cuts = unplug_all(&mut world, voters[seed as usize % 2], Some(Damage::Wipe))?;
        heal(&mut world, [first.into(), cuts].concat())?;
        assert!(pays_within(REPAIR_TIME, &mut world), "with seed {seed} the shard waits for an operator");
        Ok(world)
    });
}

/// The others go on without it, and it is back at any moment of that.
#[test]
fn a_machine_that_boots_late_delays_nobody_further() {
    assert_spends_once(|seed| {
        let (mut world, voters, scribes) = cluster(seed)?;
        let (mut cuts, late) = (unplug_all(&mut world, 0, None)?, voters[seed as usize % 2]);
        let mut delay = vec![cuts[late]];
        delay.extend((seed % 4 == 3).then_some(cuts[scribes[0]]));
        cuts.retain(|it| !delay.contains(it));
        world.inject(Fault::Archive { nodes: Parties::NODES, delay: 100 * MS, failing: 0.0 })?;
        heal(&mut world, cuts).and_then(|()| world.run_for(10 * SECOND + seed as u32 * 40 * MS))?;
        heal(&mut world, delay)?;
        assert!(pays(&mut world)?, "with seed {seed} the shard waits");
        Ok(world)
    });
}

/// Two replicas and two scribes pay on an operator's word, which leaves no mark. One replica is then put back, and the other's volume
/// is mounted late. Under some seeds one of those scribes is put back too, or the other is away.
#[test]
fn an_old_copy_and_a_laggard_undo_no_payment_of_an_overruled_leader() {
    assert_spends_once(|seed| {
        let (mut world, [late, old, laggard], [forgetful, sound, absent]) = cluster(seed)?;
        [old, forgetful].into_iter().for_each(|node| world.back_up(node));
        world.may_failed_marks_land = false;
        let outage = [world.inject(cut(Parties::NODES))?, isolate(&mut world, laggard), isolate(&mut world, absent)];
        world.run_for(3 * SECOND).and_then(|()| waive(&mut world))?;
        assert!(pays(&mut world)?, "with seed {seed} the overruled shard does not serve");
        let is_put_back = |node| node == old || node == forgetful && seed % 2 == 1;
        let unplug =
            |node| Fault::Crash { node, loses_power: true, damage: is_put_back(node).then_some(Damage::Rollback) };
        let cuts = Vec::from_iter((0..6).map(|node| world.inject(unplug(node)).unwrap()));
        let mut hidden = vec![world.inject(Fault::Unmounted(late))?];
        hidden.extend((seed >= 10).then(|| isolate(&mut world, sound)));
        heal(&mut world, [cuts, outage.into()].concat())?;
        assert!(!pays_within(30 * SECOND, &mut world), "with seed {seed} they have confirmed a payment");
        assert!([old, laggard].iter().all(|&node| world.replicas(node)[0].role != Role::AwaitsCrew));
        heal(&mut world, hidden)?;
        assert!(pays(&mut world)?, "with seed {seed} the shard does not serve again");
        Ok(world)
    });
}

/// Bug 2420. Of two scribes, one may be restored while the other is away.
#[test]
fn an_overruled_leader_needs_every_scribe_or_the_word_that_a_disk_is_lost() {
    assert_spends_once(|seed| {
        let (mut world, voters, scribes) = cluster(seed)?;
        world.inject(cut(Parties::NODES))?;
        let cuts = Vec::from_iter(
            (0..6).map(|node| world.inject(Fault::Crash { node, loses_power: true, damage: None }).unwrap()),
        );
        heal(&mut world, cuts).and_then(|()| world.run_for(3 * SECOND)).and_then(|()| overrule(&mut world))?;
        crash(&mut world, voters[seed as usize % 3])?;
        assert!(pays(&mut world)?, "with seed {seed} three scribes do not stand in");
        crash(&mut world, scribes[seed as usize / 7])?;
        assert!(!pays(&mut world)?, "with seed {seed} two scribes have been enough");
        world.may_overrulings_fail = true;
        overrule(&mut world)?;
        assert!(!pays(&mut world)?, "with seed {seed} an overruling has stood in for a disk that is kept");
        waive(&mut world)?;
        assert!(pays(&mut world)?, "with seed {seed} the operator has no way out");
        Ok(world)
    });
}

/// Bug 834. A voter comes back on a copy from before the split that made its shard.
fn assert_serves_beside_a_copy_from_before_its_replica(shape: Shape, seed: u64) -> Result<World, Failure> {
    let mut world = open_account(World::new(shape, seed, crate::fixtures::trace_level())?);
    world.run_for(3 * SECOND)?;
    (0..world.nodes().count()).for_each(|node| world.back_up(node));
    world
        .ask(0, Ask::Split(Prefix::ROOT))
        .and_then(|_| world.settle())
        .and_then(|()| pay_for(3 * SECOND, &mut world))?;
    let holds_new_shard = |&node: &usize| world.replicas(node).iter().any(|it| it.anchor != Prefix::ROOT.first());
    let stale = world.nodes().filter(holds_new_shard).nth(seed as usize % 3).unwrap();
    unplug_all(&mut world, stale, Some(Damage::Rollback)).and_then(|cuts| heal(&mut world, cuts))?;
    assert!(pays_within(REPAIR_TIME, &mut world), "with seed {seed} the shard waits for an operator");
    world.run_for(15 * SECOND)?;
    assert!(is_ready(&mut world)?, "with seed {seed} the shard is not repaired");
    Ok(world)
}

#[test]
fn so_it_does_beside_a_copy_from_before_its_replica() {
    let shape = || Shape { zones: 3, ..Shape::plain(6) };
    assert_spends_once(|seed| assert_serves_beside_a_copy_from_before_its_replica(shape(), seed));
}

#[test]
#[should_panic(expected = "the shard waits for an operator")]
fn known_bug_834_so_does_a_shard_without_scribes() {
    assert_serves_beside_a_copy_from_before_its_replica(Shape::plain(3), 0).unwrap();
}

/// Bug 615. The leader is restored with its memory, and writes a longer rival of what the others have. Then the power goes.
#[test]
fn a_rival_log_gives_way_to_two_that_agree_though_all_three_have_rebooted() {
    assert_spends_once(|seed| {
        let (mut world, [leader, ..]) = reverted_machines::cluster(seed);
        for _ in 0..=seed / 10 {
            assert!(pays(&mut world)?);
        }
        let restore = isolate(&mut world, leader);
        world.allow_forks();
        world.revert_machine(leader, reverted_machines::cluster(seed).0)?;
        for _ in 0..5 {
            assert!(!pays_within(10 * MS, &mut world));
        }
        unplug_all(&mut world, 0, None).and_then(|cuts| heal(&mut world, [cuts, vec![restore]].concat()))?;
        assert!(pays_within(10 * SECOND, &mut world), "with seed {seed} the shard does not serve again");
        world.run_for(15 * SECOND)?;
        assert!(is_ready(&mut world)?, "with seed {seed} the shard is short of a replica");
        Ok(world)
    });
}

/// Gives 16 shards that have just got their power back, beside a store that takes up to 100 ms and fails this share of its tasks.
fn after_a_power_cut_beside_a_store(failing: f64, seed: u64) -> Cluster {
    let mut cluster = Cluster::of(shape(3), 16, seed).with_accounts();
    cluster.world.inject(Fault::Archive { nodes: Parties::NODES, delay: 100 * MS, failing }).unwrap();
    let cuts = unplug_all(&mut cluster.world, 0, None).unwrap();
    cluster.heal(&cuts);
    cluster
}

/// Bug 2043. A winner needs both of its readings, and whichever ends first, nothing after them.
#[test]
fn recovery_with_every_voter_stores_no_log_mark() {
    let mut cluster = after_a_power_cut_beside_a_store(0.0, 0);
    let marks = cluster.world.log_marks_written();
    cluster.run(2 * SECOND);
    assert!(cluster.p99(SECOND / 5) < 20 * MS, "a shard does not serve");
    assert_eq!(cluster.world.log_marks_written(), marks);
}

#[test]
#[ignore = "long"]
#[should_panic(expected = "a shard does not serve")]
fn known_bug_2043_it_takes_five_seconds_at_most_beside_a_store_that_throttles() {
    for seed in 0..10 {
        let mut cluster = after_a_power_cut_beside_a_store(0.7, seed);
        cluster.run(5 * SECOND);
        assert!(cluster.p99(SECOND / 5) < SECOND, "a shard does not serve");
    }
}

/// Among other faults, the shard may be overruled. The power then goes, one zone's folders are put back, and another node stays away.
/// Gives whether the shard has served without that node's voter.
fn cut_the_power_at_random(seed: u64) -> Result<bool, Failure> {
    let (mut world, mut faults, mut rng) = (cluster(seed)?.0, Vec::new(), SmallRng::seed_from_u64(seed));
    let zone = rng.random_range(0..3);
    [zone, zone + 3].into_iter().for_each(|node| world.back_up(node));
    stir(&mut world, &mut faults, &mut rng)?;
    if rng.random() {
        (world.may_failed_marks_land, world.may_overrulings_fail) = (false, true);
        faults.extend([world.inject(cut(Parties::NODES))?, isolate(&mut world, rng.random_range(0..6))]);
        faults.push(isolate(&mut world, rng.random_range(0..6)));
        world.run_for(3 * SECOND).and_then(|()| waive(&mut world))?;
        pays_within(SECOND, &mut world);
        stir(&mut world, &mut faults, &mut rng)?;
    }
    let (absent, is_put_back) = ((zone + [1, 2, 4, 5][rng.random_range(0..4)]) % 6, [rng.random(), rng.random()]);
    let is_voter = !world.replicas(absent).is_empty();
    let absence = world.inject(Fault::Crash { node: absent, loses_power: true, damage: None })?;
    for node in 0..6 {
        let damage = (node % 3 == zone && is_put_back[node / 3]).then_some(Damage::Rollback);
        faults.push(world.inject(Fault::Crash { node, loses_power: true, damage })?);
    }
    heal(&mut world, faults)?;
    let serves = pays_within(REPAIR_TIME, &mut world);
    world.heal(absence).and_then(|()| pays(&mut world)).and_then(|_| world.run_for(3 * SECOND))?;
    assert!(!reverted_machines::has_spent_twice(&world), "seed {seed}: a balance was spent twice");
    Ok(serves && is_voter)
}

#[test]
#[ignore = "long"]
fn no_exemption_undoes_a_payment_whatever_came_before_the_power_cut() {
    let play = |seed| cut_the_power_at_random(seed).unwrap_or_else(|it| panic!("seed {seed}: {it}"));
    let ends: Vec<_> = crate::fixtures::chosen_seeds().unwrap_or(0..200).into_par_iter().map(play).collect();
    assert!(
        ends.iter().filter(|&&has_served| has_served).count() >= ends.len() / 10,
        "few seeds have exempted a voter"
    );
}

/// Bug 2420. If n1 and n3 paid, nothing else would know of it. n1 is then restored with its memory, to before the overruling. Under
/// some seeds the laggard leaves only after the overruling.
#[test]
fn a_restored_machine_undoes_no_payment_of_an_overruled_leader() {
    assert_spends_once(|seed| {
        let (mut world, [holder, reverted, laggard]) = reverted_machines::cluster(seed);
        (world.may_failed_marks_land, world.may_overrulings_fail) = (false, true);
        let mut outage = vec![world.inject(cut(Parties::NODES))?];
        if seed >= 10 {
            let cuts = [0, 1, 2].map(|node| world.inject(Fault::Crash { node, loses_power: true, damage: None }));
            heal(&mut world, cuts.map(Result::unwrap)).and_then(|()| world.run_for(3 * SECOND))?;
            overrule(&mut world)?;
            assert!(pays(&mut world)?, "with seed {seed} a whole shard does not serve though it is overruled");
        }
        outage.push(isolate(&mut world, laggard));
        pays(&mut world).and_then(|_| overrule(&mut world))?;
        let has_paid = pays(&mut world)?;
        world.allow_forks();
        let absence = crash(&mut world, holder)?;
        world.revert_machine(reverted, reverted_machines::cluster(seed).0)?;
        heal(&mut world, outage).and_then(|()| pays(&mut world))?;
        assert!(reverted_machines::has_spent_twice(&world) || !has_paid, "with seed {seed} a bare majority has paid");
        world.heal(absence).and_then(|()| world.run_for(5 * SECOND))?;
        assert!(reverted_machines::has_spent_twice(&world) || pays(&mut world)?, "with seed {seed} the shard waits");
        Ok(world)
    });
}
