//! A drill's faults really happen, or its verdicts would mean nothing.

use std::time::{Duration, Instant};

use ledger::Prefix;
use server::{
    drill::{Faults, Nodes},
    local::ask,
};
use wire::{AdminOp, Failpoint, Note, Op, Stage};

use crate::harness::{Bench, TEST_TIMEOUT, eventually};

fn set_all(bench: &Bench, faults: &Faults) {
    bench.cluster.nodes.iter().for_each(|node| node.remote().set_faults(faults).unwrap());
}

#[test]
#[ignore = "long"]
fn each_cut_stops_the_service_until_it_is_healed() {
    let bench = Bench::start(3);
    for faults in [
        Faults { mute_to: Nodes::All, ..Faults::default() },
        Faults { deaf_to: Nodes::All, ..Faults::default() },
        Faults { mute_to_clients: true, ..Faults::default() },
        Faults { deaf_to_clients: true, ..Faults::default() },
    ] {
        set_all(&bench, &faults);
        assert!(!bench.is_readable(), "{faults:?}");
        set_all(&bench, &Faults::default());
        assert_eq!(bench.balance(), 0);
    }
}

#[test]
fn a_delay_is_added_to_each_hop() {
    let bench = Bench::start(3);
    let delay = Duration::from_millis(40);
    set_all(&bench, &Faults { delay, ..Faults::default() });
    let start = Instant::now();
    bench.pay(1);
    assert!(start.elapsed() >= 2 * delay);
}

#[test]
fn a_node_whose_replication_is_held_falls_behind_and_then_catches_up() {
    let mut bench = Bench::start(3);
    let follower = (bench.leader() + 1) % 3;
    let remote = bench.cluster.nodes[follower].remote();
    let commands = || remote.status().unwrap().replicas[0].commands;
    remote.set_faults(&Faults { hold_replication: true, ..Faults::default() }).unwrap();
    bench.pay(500);
    assert!(commands() < 100);
    remote.set_faults(&Faults::default()).unwrap();
    eventually(|| (commands() >= 500).then_some(()));
}

#[test]
fn notes_tell_where_a_held_handoff_stands() {
    let mut bench = Bench::start(1);
    let (remote, addr) = (bench.cluster.nodes[0].remote(), bench.cluster.nodes[0].addr.clone());
    remote.set_holds(&[Failpoint { prefix: Prefix::ROOT, stage: Stage::Sealed }]).unwrap();
    ask(&addr, &bench.cluster.admin, Op::Admin(AdminOp::Split(Prefix::ROOT))).unwrap();
    let mut notes = remote.notes().unwrap();
    assert!(notes.any(|noted| matches!(noted.note, Note::Handoff { stage: Stage::Sealed, .. })));
    assert!(bench.cluster.wait_until_serving(Duration::from_millis(500)).is_err());
    remote.set_holds(&[]).unwrap();
    assert!(notes.any(|noted| matches!(noted.note, Note::Handoff { stage: Stage::Released, .. })));
    assert_eq!(bench.cluster.wait_until_serving(TEST_TIMEOUT).unwrap().len(), 2);
}
