//! The audit adds up when the ledger is right, and does not when it is wrong.

use ledger::*;

use crate::support::*;

/// Two shards. The lower has debited 30, and has yet to deliver it to the upper.
fn one_in_flight() -> (Shard, Shard) {
    let (payer, payee) = (under("0", 0), under("1", 0));
    let mut lower = funded(&[payer, payee]);
    let upper = split(&mut lower, 2);
    lower.pay(transfer(10, payer, payee, 30)).unwrap();
    (lower, upper)
}

/// What is in flight in this cut, and the excess. They must be the same whether or not the receipts are listed.
fn audit_of<const N: usize>(number: u64, mut shards: [&mut Shard; N]) -> (u64, i128) {
    shards.iter_mut().for_each(|shard| _ = shard.run(Command::Cut(number)).unwrap());
    let cuts = || shards.iter().map(|shard| shard.cut(number).unwrap());
    let cut_of = |owner| cuts().find(|cut| cut.sums.marker == owner).unwrap();
    let listed = Tally::new(&Vec::from_iter(cuts().map(Cut::listed)), [].into());
    let backlogs = cuts().map(|cut| (cut.sums.marker, cut.streams())).collect();
    let [listed, unlisted] = [listed, Tally::new(cuts().map(|cut| &*cut.sums), backlogs)].map(|mut tally| {
        for (owner, streams) in Vec::from_iter(tally.questions()) {
            assert_eq!(tally.totals(), None);
            tally.judge(owner, &cut_of(owner).cursors(&streams));
        }
        for (owner, cursors) in Vec::from_iter(tally.backlogs()) {
            assert_eq!(tally.totals(), None);
            let (cut, mut in_flight) = (cut_of(owner), InFlight::default());
            let steps = (1..).find(|_| cut.add_up(&mut in_flight, &cursors, 1)).unwrap();
            assert_eq!(cut.receipts().max(1), steps, "a step looks at one receipt");
            tally.add_backlog(owner, &in_flight.sums);
        }
        tally.totals().unwrap()
    });
    assert_eq!(listed, unlisted);
    let [total] = listed[..] else { panic!("one currency") };
    assert_eq!((total.currency, total.supply), (pny(), SUPPLY));
    (total.in_flight, total.excess())
}

fn acknowledge(shard: &mut Shard) {
    let Delivery { stream, through, .. } = shard.delivery("1");
    shard.run(Command::Acknowledge { stream, numbers: vec![through] }).unwrap();
}

#[test]
fn a_receipt_is_in_flight_until_it_is_credited_not_until_it_is_acknowledged() {
    let (mut lower, mut upper) = one_in_flight();
    assert_eq!(audit_of(1, [&mut lower, &mut upper]), (30, 0));
    upper.run(Command::Deliver(lower.delivery("1").into())).unwrap();
    assert_eq!(audit_of(2, [&mut lower, &mut upper]), (0, 0));
    acknowledge(&mut lower);
    assert_eq!(audit_of(3, [&mut lower, &mut upper]), (0, 0));
    assert_eq!(audit_of(1, [&mut lower, &mut upper]), (30, 0), "a cut does not change");
}

#[test]
fn a_doubled_credit_is_reported() {
    let (mut lower, mut upper) = one_in_flight();
    let delivery = lower.delivery("1");
    upper.run(Command::Deliver(delivery.clone().into())).unwrap();
    upper.run(Command::Deliver(Delivery { stream: Stream(Key(1)), ..delivery }.into())).unwrap();
    assert_eq!(audit_of(1, [&mut lower, &mut upper]), (0, 30));
}

#[test]
fn a_receipt_dropped_before_its_credit_is_reported() {
    let (mut lower, mut upper) = one_in_flight();
    acknowledge(&mut lower);
    assert_eq!(audit_of(1, [&mut lower, &mut upper]), (0, -30));
}

#[test]
fn a_receipt_that_the_cursor_skipped_is_reported() {
    let (mut lower, mut upper) = one_in_flight();
    upper.run(Command::Deliver(Delivery { receipts: Vec::new(), ..lower.delivery("1") }.into())).unwrap();
    assert_eq!(audit_of(1, [&mut lower, &mut upper]), (0, -30));
}

#[test]
fn frozen_and_staged_records_are_not_counted() {
    let (mut lower, mut upper) = one_in_flight();
    let handoff = begin_merge(&mut upper, &mut lower);
    lower.import(handoff, [upper.pack(u32::MAX)]).unwrap();
    assert_eq!(audit_of(1, [&mut lower, &mut upper]), (30, 0));
    finish(&mut upper, &mut lower);
    assert_eq!(audit_of(2, [&mut lower]), (30, 0));
    upper.run(Command::Cut(2)).unwrap();
    assert_eq!(upper.cut(2), None);

    let (_, mut upper) = begin_split(&mut lower, 3);
    finish(&mut lower, &mut upper);
    assert_eq!(audit_of(3, [&mut lower, &mut upper]), (30, 0));
}

#[test]
fn a_shard_with_two_streams_counts_each_receipt_once() {
    let (first, second, payee) = (under("00", 0), under("01", 0), under("1", 0));
    let mut lowest = funded(&[first, second, payee]);
    let mut upper = split(&mut lowest, 2);
    let mut middle = split(&mut lowest, 3);
    for id in 10..13 {
        lowest.pay(transfer(id, first, payee, 1)).unwrap();
        middle.pay(transfer(id, second, payee, 10)).unwrap();
    }
    upper.run(Command::Deliver(middle.delivery("1").into())).unwrap();
    middle.pay(transfer(13, second, payee, 20)).unwrap();
    merge(middle, &mut lowest);
    assert_eq!(audit_of(1, [&mut lowest, &mut upper]), (23, 0));
}

#[test]
fn one_cut_stands_for_skipped_numbers_and_a_snapshot_keeps_only_the_number() {
    let mut shard = funded(&[]);
    [3, 7, 5].into_iter().for_each(|number| _ = shard.run(Command::Cut(number)).unwrap());
    assert_eq!([0, 1, 4, 7, 8].map(|number| shard.cut(number).is_some()), [false, true, true, true, false]);

    let copy = shard.start_copy();
    let mut restored = Restore::new(DEPTH, SECRET).absorb(&shard.next_slice(copy, u32::MAX).contents).unwrap().unwrap();
    restored.run(Command::Cut(7)).unwrap();
    assert_eq!((restored.cut_number(), restored.cut(7)), (7, None));
}

#[test]
fn a_cut_counts_neither_frozen_nor_staged_accounts() {
    let balances = |shard: &mut Shard| {
        let number = next_audited_cut(shard.cut_number());
        shard.run(Command::Cut(number)).unwrap();
        shard.cut(number).unwrap().sums.balances.values().sum::<u128>()
    };
    let mut lower = funded(&[under("0", 0), under("1", 0)]);
    let whole = balances(&mut lower);
    let mut upper = split(&mut lower, 2);
    let parts = [balances(&mut lower), balances(&mut upper)];
    assert!(parts[0] + parts[1] == whole && !parts.contains(&0));
    let handoff = begin_merge(&mut upper, &mut lower);
    upper.pack(u32::MAX);
    lower.import(handoff, upper.parcels()).unwrap();
    assert_eq!([balances(&mut lower), balances(&mut upper)], parts);
    finish(&mut upper, &mut lower);
    assert_eq!(balances(&mut lower), whole);
}
