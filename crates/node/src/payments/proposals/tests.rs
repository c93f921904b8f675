//! What a simulated cluster cannot be made to show: shards whose feed has not begun, exact dates, and the work of a long queue.

use ledger::{Currency, GroupId, Handoff, Hold, HoldTerm, Instruction, Payee, Receiver, Terms, Transfer, TransferId};
use wire::{ClusterConfig, DataOp, Packet, PeerMessage, Policy};

use super::*;
use crate::{
    Effect, Event, Node, Now, Recovery,
    env::{
        output::Caller,
        wal::{Record, Wal},
    },
    found,
    group::Change,
    holds::overdue::awaits_expiry,
    testing,
};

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
    let no_clock = crate::ArchiveResult::StoreTime { since: now, shown: None };
    node.handle(now, if lead.is_zero() { testing::store_shows(now) } else { Event::Archive(no_clock) });
    let sent = |effect| if let Effect::Send(_, packet) = effect { packet.messages } else { Vec::new() };
    let answer =
        |it| if let PeerMessage::WhatTime(question) = it { Some(PeerMessage::ThisTime(question)) } else { None };
    let answers = testing::packet(node.turn(now).flat_map(sent).filter_map(answer).collect());
    node.handle(now, Event::Packet("n2".into(), Packet { clock: LOGGED.plus(lead), ..answers }));
    node.turn(now).for_each(drop);
    node
}

/// Opens a hold of one second on an ample balance, in era 0.
fn lead_with_a_hold(group: &mut Group, at: Timestamp) -> Hold {
    let (currency, amount): (Currency, _) = ("PNY".parse().unwrap(), 5.try_into().unwrap());
    let (id, account) = (TransferId::new(at, 1), AccountId::reserve(currency));
    let hold = Hold { id, account, amount, expires_in: 1.try_into().unwrap() };
    let (instruction, absence) = (Instruction::from(hold), Absence::default());
    let opening = Command::pay_with(instruction, Payee::Unchecked, absence, Default::default(), Default::default());
    group.shard.apply_all(
        at,
        vec![Command::Issue { currency, supply: 1_000_000.try_into().unwrap() }, opening],
        |it| _ = it.unwrap(),
    );
    assert!(group.shard.has_open_hold(account, id) && group.shard.present().era() == 0);
    group.consensus.campaign();
    hold
}

/// Lets `close` queue the shard's next entry, and applies all that is proposed.
fn assert_the_end_of_a_hold_is_recorded(mut node: Node, close: fn(&mut Proposals, Hold)) {
    let (group, cx) = (&mut node.replicas.values_mut().next().unwrap().group, &mut node.cx);
    let hold = lead_with_a_hold(group, OPENED);
    let (mut proposals, records, last) = (Proposals::default(), group.shard.appended(), group.consensus.last_index());
    close(&mut proposals, hold);
    cx.env.now += Duration::from_millis(100);
    proposals.propose(group, 0, &cx.clock, &mut cx.batch_timer, &mut cx.env);
    group.consensus.advance(&mut cx.env);
    for entry in group.consensus.entries_after(last) {
        let Ok(Change::Batch(Batch { at, commands })) = Change::of(&entry) else { panic!("an entry is no batch") };
        group.shard.apply_all(at, commands, |it| _ = it.unwrap());
    }
    assert!(!group.shard.has_open_hold(hold.account, hold.id));
    assert_eq!(group.shard.appended(), records + 1, "the end of the hold has no record");
    assert!((LOGGED..=LOGGED.plus(cx.env.now)).contains(&group.shard.present().date()), "the record is misdated");
}

#[test]
fn a_first_entry_in_a_tie_of_the_clocks_begins_the_feed() {
    let node = leader_beside_a_clock(Duration::from_secs(3600));
    assert!(node.cx.clock.is_tied());
    assert_the_end_of_a_hold_is_recorded(node, |proposals, Hold { account, id, .. }| {
        proposals.push(Command::ReleaseHold { account, id }, Waiter::Nobody)
    });
}

fn push_payment(instruction: Instruction, proposals: &mut Proposals) {
    let op = wire::Op::Data(DataOp::PayWith(instruction.clone().into()));
    let request = PendingRequest::new(
        Caller::Node("n2".into(), 0),
        wire::TokenId::NONE,
        None,
        op,
        wire::Relay::No,
        Duration::ZERO,
    );
    let (payee, absence) = (Payee::Unchecked, Absence::default());
    proposals.push(
        Command::pay_with(instruction, payee, absence, Default::default(), Default::default()),
        Waiter::Caller(request),
    );
}

fn payment(hold: Hold, serial: u128) -> Transfer {
    Transfer { id: TransferId::new(LOGGED, serial), from: hold.account, to: 1.into(), amount: 5.try_into().unwrap() }
}

#[test]
fn a_queued_capture_is_not_proposed_in_an_entry_from_its_holds_date_on() {
    let ms = Duration::from_millis;
    for (left_ms, present_lead_ms, is_proposed) in [(1, 0, true), (0, 0, false), (500, 499, true), (500, 500, false)] {
        let mut node = leader_beside_a_clock(Duration::ZERO);
        let (group, cx) = (&mut node.replicas.values_mut().next().unwrap().group, &mut node.cx);
        cx.env.now += ms(100);
        let (date, mut proposals) = (cx.clock.date(cx.env.now).unwrap(), Proposals::default());
        let hold = lead_with_a_hold(group, date.minus(ms(1000 - left_ms)));
        group.shard.apply(date.plus(ms(present_lead_ms)), Command::BeginEra(1)).unwrap();
        let terms = Terms { hold: Some(HoldTerm::Capture(hold.id)), ..Terms::default() };
        push_payment(Instruction { transfer: payment(hold, 2), terms }, &mut proposals);
        proposals.propose(group, 0, &cx.clock, &mut cx.batch_timer, &mut cx.env);
        let batch = proposals.take_batch(group.consensus.last_index()).unwrap();
        assert_eq!((batch.commands.len(), proposals.len()), (is_proposed.into(), is_proposed.into()));
    }
}

/// It takes a fraction of a second. A walk over the queue for each payment would take many minutes.
#[test]
fn a_payer_with_an_overdue_hold_is_judged_in_constant_time_however_long_the_queue() {
    let mut node = leader_beside_a_clock(Duration::ZERO);
    let (group, cx) = (&mut node.replicas.values_mut().next().unwrap().group, &mut node.cx);
    let (hold, mut proposals, began) =
        (lead_with_a_hold(group, OPENED), Proposals::default(), std::time::Instant::now());
    for serial in 1..=200_000 {
        let transfer = payment(hold, serial);
        let waits = awaits_expiry(transfer, Terms::NONE, &mut proposals, &group.shard, &cx.clock);
        assert_eq!(waits, serial == 200_000, "only the last payment needs the hold's money");
        assert!(began.elapsed() < Duration::from_secs(20), "only {serial} payments were judged in time");
        push_payment(Instruction { transfer, terms: Terms::default() }, &mut proposals);
    }
}

/// The ledger would refuse it too, but at the cost of an entry for each attempt.
#[test]
fn a_payment_beyond_the_balance_waits_for_an_overdue_hold_if_it_may_pay_less() {
    let mut node = leader_beside_a_clock(Duration::ZERO);
    let (group, cx) = (&mut node.replicas.values_mut().next().unwrap().group, &mut node.cx);
    let transfer = Transfer { amount: 2_000_000.try_into().unwrap(), ..payment(lead_with_a_hold(group, OPENED), 2) };
    for up_to in [false, true] {
        let terms = Terms::default().with(ledger::Rules { up_to, ..Default::default() });
        assert_eq!(awaits_expiry(transfer, &terms, &mut Proposals::default(), &group.shard, &cx.clock), up_to);
    }
}

#[test]
fn so_does_it_if_a_credit_that_is_ahead_of_it_makes_up_the_rest() {
    let mut node = leader_beside_a_clock(Duration::ZERO);
    let (group, cx) = (&mut node.replicas.values_mut().next().unwrap().group, &mut node.cx);
    let (hold, mut proposals) = (lead_with_a_hold(group, OPENED), Proposals::default());
    let waits = |amount: u64, proposals: &mut Proposals| {
        let transfer = Transfer { amount: amount.try_into().unwrap(), ..payment(hold, 2) };
        awaits_expiry(transfer, Terms::NONE, proposals, &group.shard, &cx.clock)
    };
    assert!(!waits(1_000_005, &mut proposals));
    push_payment(Transfer { from: 1.into(), to: hold.account, ..payment(hold, 3) }.into(), &mut proposals);
    assert_eq!([1_000_005, 1_000_006].map(|amount| waits(amount, &mut proposals)), [true, false]);
}

#[test]
fn a_hold_whose_opening_is_not_applied_by_its_date_decides_no_payment() {
    let mut node = leader_beside_a_clock(Duration::ZERO);
    let (group, cx) = (&mut node.replicas.values_mut().next().unwrap().group, &mut node.cx);
    let (hold, mut proposals) = (Hold { account: 2.into(), ..lead_with_a_hold(group, LOGGED) }, Proposals::default());
    push_payment(hold.into(), &mut proposals);
    for tenth in 1..=11 {
        cx.env.now = tenth * Duration::from_millis(100);
        cx.clock.read(Now { elapsed: cx.env.now, uptime: cx.env.now, wall: LOGGED.plus(cx.env.now), ..Now::default() });
        proposals.propose(group, 0, &cx.clock, &mut cx.batch_timer, &mut cx.env);
        assert_eq!(awaits_expiry(payment(hold, 2), Terms::NONE, &mut proposals, &group.shard, &cx.clock), tenth == 11);
    }
}

#[test]
fn a_copys_steps_wait_for_the_beat_and_follow_its_payments_unless_an_urgent_step_is_behind_them() {
    let mut node = leader_beside_a_clock(Duration::ZERO);
    let (group, cx) = (&mut node.replicas.values_mut().next().unwrap().group, &mut node.cx);
    let (hold, mut proposals) = (lead_with_a_hold(group, LOGGED), Proposals::default());
    let handoff = Handoff { giver: group.shard.marker().unwrap(), receiver: Receiver::New(GroupId(2)) };
    let env = &Env::new(testing::config("n1"), testing::IDENTITY, None, Wal::new(0, 1), Duration::ZERO);
    let pack = || Step::Pack { handoff, imported: 0, records: 1 };
    group.shard.apply(LOGGED, Command::BeginEra(1)).unwrap();
    let mut propose_at = |micros: u64, proposals: &mut Proposals| {
        cx.env.now = Duration::from_micros(micros);
        let before = proposals.in_flight.len();
        proposals.propose(group, 0, &cx.clock, &mut cx.batch_timer, &mut cx.env);
        let kind = |command: &Command| match command {
            Command::Handoff(step) if matches!(**step, Step::Seal(_)) => "seal",
            Command::Handoff(_) => "pack",
            _ => "pay",
        };
        let batches = proposals.in_flight.range(before..).flat_map(|it| &it.batch);
        Vec::from_iter(batches.map(|batch| Vec::from_iter(batch.commands.iter().map(kind)).join(" ")))
    };
    let pay = |serial, proposals: &mut Proposals| {
        push_payment(Instruction { transfer: payment(hold, serial), terms: Terms::default() }, proposals)
    };

    pay(2, &mut proposals);
    assert_eq!(propose_at(100_000, &mut proposals), ["pay"]);
    (0..2).for_each(|_| proposals.push_copy(pack(), Waiter::Step, env));
    pay(3, &mut proposals);
    assert!(propose_at(100_100, &mut proposals).is_empty());
    assert_eq!(propose_at(101_000, &mut proposals), ["pay", "pack", "pack"]);

    proposals.push_copy(pack(), Waiter::Step, env);
    proposals.push(Step::Seal(handoff).into(), Waiter::Step);
    assert_eq!([101_100, 101_200].map(|now| propose_at(now, &mut proposals)), [["pack"], ["seal"]]);
}

/// Bug 1000. Only the monotonic clock has gone on, as it would if it were fast.
#[test]
fn a_command_waits_out_an_uncertain_date_on_both_clocks() {
    let (mut node, mut proposals) = (testing::after_packets_at(&[0, 300, 1080]), Proposals::default());
    let (clock, env) = (&node.cx.clock, &mut node.cx.env);
    proposals.push(Command::Cut(0), Waiter::Nobody);
    assert_eq!(proposals.count_datable(clock, env), 0, "the date is certain");
    env.now += 3 * clock.wait();
    assert_eq!(proposals.count_datable(clock, env), 0, "a fast clock has ended the wait");
}
