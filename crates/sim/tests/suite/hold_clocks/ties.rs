//! One node of three is down, and one of the other two clocks is wrong in a way that neither node can prove.

use super::*;

/// Makes this node's clock wrong, while only two nodes are up.
type Harm = fn(&mut World, usize);

const HARMS: [Harm; 7] = [
    |world, node| restart_all(world, |world| set_clocks(world, &[node], HOUR_MS)),
    |world, node| restart_all(world, |world| set_clocks(world, &[node], 30_000)),
    |world, node| restart_all(world, |world| set_clocks(world, &[node], -30_000)),
    restart_an_hour_ahead,
    |world, node| world.freeze(node, 30 * SECOND).unwrap(),
    freeze_while_the_other_is_down,
    run_twice_as_fast,
];

fn restart_an_hour_ahead(world: &mut World, node: usize) {
    let outage = world.inject(kill(node)).unwrap();
    set_clocks(world, &[node], HOUR_MS);
    world.heal(outage).unwrap();
}

fn freeze_while_the_other_is_down(world: &mut World, node: usize) {
    let other = world.nodes().find(|&other| other != node && world.is_running(other)).unwrap();
    let outage = world.inject(kill(other)).unwrap();
    world.freeze(node, 30 * SECOND).and_then(|()| world.heal(outage)).unwrap();
}

/// The node restarts afterwards, and must not take the time in its log for proof.
fn run_twice_as_fast(world: &mut World, node: usize) {
    run_both_clocks_twice_as_fast(world, node);
    restart(world, node, MS);
}

/// Plays each harm on the leader and on a follower. `check` gets the fault that keeps the third down.
fn in_each_tie(check: impl Fn(&mut World, FaultId)) {
    for (number, harm) in HARMS.into_iter().enumerate() {
        for wrong in [0, 1] {
            println!("harm {number}, of role {wrong}");
            let mut world = cluster(0, 3);
            let nodes = roles(&world);
            let outage = world.inject(kill(nodes[2])).unwrap();
            world.run_for(5 * SECOND).unwrap();
            harm(&mut world, nodes[wrong]);
            world.run_for(3 * SECOND).unwrap();
            check(&mut world, outage);
        }
    }
}

fn is_tie_reported(world: &World) -> bool {
    world.status(leader(world)).unwrap().facts.are_clocks_tied
}

/// Sends a hold, a right key, and one that is 25 seconds early. Each may wait, but none may go by the wrong clock.
fn assert_right_answers_after(world: &mut World, mend: impl FnOnce(&mut World)) {
    let (asked, amount, expires_in) = (world.date(), 1.try_into().unwrap(), 7200.try_into().unwrap());
    let hold = Hold { id: TransferId::new(asked.minus(120 * SECOND), 1), account: RIDER.into(), amount, expires_in };
    let hold = world.ask(0, Ask::Hold(hold)).unwrap();
    let calls = [world.date(), world.date().plus(25 * SECOND)].map(|date| send(world, date, None));
    world.run_for(2 * SECOND).unwrap();
    assert_ne!(is_paid(world, calls[0]), is_tie_reported(world), "status does not say why the payment waits");
    mend(world);
    world.run_for(3 * SECOND).unwrap();
    assert_eq!(calls.map(|call| is_paid(world, call)), [true, false]);
    assert!(!is_tie_reported(world));
    let Outcome::Held { expires } = world.calls()[hold].paid().unwrap().outcome else { panic!("no hold was opened") };
    assert!((expires_in.end(asked)..expires_in.end(world.date())).contains(&expires), "the hold's date is wrong");
    assert_holds_are_exact(world, 1, 0);
}

#[test]
fn nothing_is_dated_by_a_wrong_clock_of_two_and_a_third_node_ends_the_wait() {
    in_each_tie(|world, outage| assert_right_answers_after(world, |world| world.heal(outage).unwrap()));
}

#[test]
fn setting_the_wrong_clock_ends_a_tie() {
    for wrong in [0, 1] {
        let mut world = cluster(0, 3);
        world.inject(kill(2)).unwrap();
        restart_all(&mut world, |world| set_clocks(world, &[wrong], 30_000));
        world.run_for(3 * SECOND).unwrap();
        assert!(is_tie_reported(&world));
        assert_right_answers_after(&mut world, |world| set_clocks(world, &[wrong], 0));
    }
}

#[test]
fn balances_are_read_and_known_keys_are_answered_in_a_tie() {
    in_each_tie(|world, _| {
        assert_eq!(held(world), 0);
        let top_up = world.calls().iter().find(|call| call.paid().is_some()).unwrap().ask.clone();
        assert!(matches!(outcome(world, top_up), Outcome::Committed { .. }));
    });
}

/// To those two this looks just like a right key, one right clock, and one that is behind.
#[test]
fn one_clock_of_the_two_that_are_left_gets_no_future_key_paid() {
    let mut world = cluster(0, 3);
    world.inject(Fault::Crash { node: 2, loses_power: true, damage: Some(Damage::Destroy) }).unwrap();
    restart_all(&mut world, |world| set_clocks(world, &[0], HOUR_MS));
    world.run_for(5 * SECOND).unwrap();
    let date = world.date().plus(3600 * SECOND);
    let call = send(&mut world, date, None);
    world.run_for(5 * SECOND).unwrap();
    assert!(!is_paid(&world, call), "the key was paid");
}
