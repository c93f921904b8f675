//! Past balances, beside an archive that is slow or hangs.

use std::time::Duration;

use client::{AccountList, Ask, Error, Reply};
use ledger::{AccountFilter, FindAnswer, FindQuery, Label, Labels, SetLabels, Timestamp};
use sim::{Fault, Parties, Shape, World};

use crate::fixtures::one_shard::{shape, with_accounts};

const SECOND: Duration = Duration::from_secs(1);
const RIDERS: [u128; 2] = [1, 2];

fn cluster(nodes: usize, seed: u64) -> World {
    with_accounts(
        World::new(Shape { replicas: nodes as u8, ..shape(nodes) }, seed, 0).unwrap(),
        RIDERS[0],
        RIDERS[1],
        100,
    )
}

fn delay_archive(delay: Duration) -> Fault {
    Fault::Archive { nodes: Parties::NODES, delay, failing: 0.0 }
}

fn answer(world: &World, call: usize) -> Result<FindAnswer, Error> {
    match world.calls()[call].reply.clone() {
        Some((_, Reply::Find(answer))) => answer.map(|it| *it),
        other => panic!("{other:?}"),
    }
}

/// Bug 2017. The second export comes while the archive is being read for the first.
#[test]
fn an_export_goes_by_the_labels_that_were_confirmed_before_it() {
    let label: Label = "employer=acme".parse().unwrap();
    let set = |world: &mut World, rider: u128, label: Option<&Label>, version| {
        let change =
            SetLabels { account: rider.into(), labels: Labels::new(label.cloned()).unwrap(), version, nonce: 1 };
        let call = world.ask(0, Ask::SetLabels(change.into())).unwrap();
        world.run_for(SECOND / 20).unwrap();
        assert_eq!(answer(world, call), Ok(FindAnswer::LabelsVersion(Some(version + 1))));
    };
    let mut overlaps = 0;
    for seed in 0..8 {
        let mut world = cluster(3, seed);
        let at = world.date().minus(60 * SECOND);
        set(&mut world, RIDERS[0], Some(&label), 0);
        world.run_for(30 * SECOND).unwrap();
        world.inject(delay_archive(2 * SECOND)).unwrap();
        let list = AccountList {
            filter: AccountFilter { currency: None, label: Some(label.clone()) },
            ..AccountList::default()
        };
        let export = Ask::Find(FindQuery::Accounts(list.scan(Some(at))).into());
        let first = world.ask(0, export.clone()).unwrap();
        world.run_for(SECOND / 20).unwrap();
        set(&mut world, RIDERS[0], None, 1);
        // The rider with the entry keeps the later export in need of the archive, in every other run.
        let now_labelled = RIDERS[seed as usize % 2];
        set(&mut world, now_labelled, Some(&label), if now_labelled == RIDERS[0] { 2 } else { 0 });
        overlaps += u32::from(world.calls()[first].is_open());
        let second = world.ask(0, export).unwrap();
        world.run_for(10 * SECOND).unwrap();
        let Ok(FindAnswer::Accounts(slice)) = answer(&world, second) else { panic!("seed {seed} has no list") };
        let listed = slice.accounts.iter().map(|it| (it.account.id, it.labelling.version, it.past));
        let version = if now_labelled == RIDERS[0] { 3 } else { 1 };
        assert_eq!(Vec::from_iter(listed), [(now_labelled.into(), version, Some(Default::default()))], "seed {seed}");
    }
    assert!(overlaps >= 4, "only {overlaps} exports overlapped");
}

/// Bug 2019. No entry has a date until the store has borne the pause out.
#[test]
fn a_time_that_passed_in_a_pause_of_all_nodes_is_not_refused_and_a_future_one_is() {
    [1, 3].into_iter().for_each(|nodes| (0..4).for_each(|seed| ask_after_a_pause(nodes, seed)));
}

fn ask_after_a_pause(nodes: usize, seed: u64) {
    let mut world = cluster(nodes, seed);
    world.keep_fence_in_the_archive();
    world.run_for(5 * SECOND).unwrap();
    let pauses = Vec::from_iter((0..nodes).map(|node| world.inject(Fault::Pause { node, suspended: false }).unwrap()));
    world.run_for(12 * SECOND).unwrap();
    let hang = world.inject(delay_archive(1000 * SECOND)).unwrap();
    pauses.into_iter().for_each(|pause| world.heal(pause).unwrap());
    let ask = |world: &mut World, at: Timestamp| {
        world.ask(0, Ask::Find(FindQuery::Account(RIDERS[0].into(), Some(at)).into())).unwrap()
    };
    let now = world.date();
    let (past, future) = (ask(&mut world, now.minus(4 * SECOND)), ask(&mut world, now.plus(3600 * SECOND)));
    world.run_for(6 * SECOND).and_then(|()| world.heal(hang)).unwrap();
    world.run_for(30 * SECOND).unwrap();
    assert!(matches!(answer(&world, past), Ok(FindAnswer::Account(Some(_)))), "{:?}", answer(&world, past));
    assert!(matches!(answer(&world, future), Err(Error::Invalid(_))));
}
