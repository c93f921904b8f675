//! A folder of format 3 holds shards whose feed has not begun. No cluster of this build makes one, so they are staged here.

use ledger::{Currency, Hold, Instruction, TransferId};
use wire::{ClusterConfig, Packet, PeerMessage, Policy};

use super::*;
use crate::{Effect, Event, Node, Now, Recovery, env::wal::Record, found, group::Change, testing};

const OPENED: Timestamp = Timestamp(1_800_000_000_000);
const LOGGED: Timestamp = Timestamp(OPENED.0 + 60_000);

/// The only voter of a shard, whose one peer's clock is so far ahead.
fn leader_beside_a_clock(lead: Duration) -> Node {
    let (config, mut recovery) = (testing::config("n1"), Recovery::default());
    let cluster = ClusterConfig::new(testing::CLUSTER.cluster, 1, 0);
    recovery.replay(&found(&config, testing::IDENTITY, cluster, Policy::default())).unwrap();
    for record in [Record::Met(vec!["n2".into()]), Record::Time(LOGGED)] {
        recovery.replay(&encode(&record)).unwrap();
    }
    let (mut node, now) = (testing::start(config, recovery).unwrap(), Now { wall: LOGGED, ..Now::default() });
    let sent = |effect| if let Effect::Send(_, packet) = effect { packet.messages } else { Vec::new() };
    let answer =
        |it| if let PeerMessage::WhatTime(question) = it { Some(PeerMessage::ThisTime(question)) } else { None };
    let answers = testing::packet(node.turn(now).flat_map(sent).filter_map(answer).collect());
    node.handle(now, Event::Packet("n2".into(), Packet { clock: LOGGED.plus(lead), ..answers }));
    node.turn(now).for_each(drop);
    node
}

/// Opens a hold in era 0, lets `close` queue the shard's next entry, and applies all that is proposed.
fn assert_the_end_of_a_hold_is_recorded(mut node: Node, close: fn(&mut Proposals, Hold)) {
    let (group, cx) = (&mut node.replicas.values_mut().next().unwrap().group, &mut node.cx);
    let (currency, amount): (Currency, _) = ("PNY".parse().unwrap(), 5.try_into().unwrap());
    let (id, account) = (TransferId::new(OPENED, 1), AccountId::reserve(currency));
    let hold = Hold { id, account, amount, expires_in: 1.try_into().unwrap() };
    let (instruction, absence) = (Instruction::from(hold).into(), Absence::default());
    let opening =
        Command::PayWith { instruction, payee: ledger::Payee::Unchecked, absence, findings: Default::default() };
    group.shard.apply_all(OPENED, vec![Command::Issue { currency, supply: amount }, opening], |it| _ = it.unwrap());
    assert!(group.shard.has_open_hold(account, id) && group.shard.present().era() == 0);

    group.consensus.campaign();
    let (mut proposals, records, last) = (Proposals::default(), group.shard.appended(), group.consensus.last_index());
    close(&mut proposals, hold);
    cx.env.now += Duration::from_millis(100);
    proposals.propose(group, 0, &cx.clock, &mut cx.batch_timer, &mut cx.env);
    group.consensus.advance(&mut cx.env);
    for entry in group.consensus.entries_after(last) {
        let Ok(Change::Batch(Batch { at, commands })) = Change::of(&entry) else { panic!("an entry is no batch") };
        group.shard.apply_all(at, commands, |it| _ = it.unwrap());
    }
    assert!(!group.shard.has_open_hold(account, id));
    assert_eq!(group.shard.appended(), records + 1, "the end of the hold has no record");
    assert!((LOGGED..=LOGGED.plus(cx.env.now)).contains(&group.shard.present().date()), "the record is misdated");
}

#[test]
fn an_expiry_that_is_a_shards_first_entry_begins_its_feed() {
    assert_the_end_of_a_hold_is_recorded(leader_beside_a_clock(Duration::ZERO), |proposals, hold| {
        proposals.expire_holds(vec![hold.account], LOGGED)
    });
}

#[test]
fn a_first_entry_in_a_tie_of_the_clocks_begins_the_feed() {
    let node = leader_beside_a_clock(Duration::from_secs(3600));
    assert!(node.cx.clock.is_tied());
    assert_the_end_of_a_hold_is_recorded(node, |proposals, Hold { account, id, .. }| {
        proposals.push(Command::ReleaseHold { account, id }, Waiter::Nobody)
    });
}
