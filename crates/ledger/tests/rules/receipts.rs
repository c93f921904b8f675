use ledger::*;

use crate::support::*;

fn receipt_of(paid: Result<(Outcome, bool), Refusal>) -> ReceiptId {
    let Ok((Outcome::Committed { receipt: Some(receipt), .. }, _)) = paid else { panic!("{paid:?}") };
    receipt
}

#[test]
fn a_receipt_is_credited_once_and_kept_until_acknowledged() {
    let (a, b) = (under("0", 0), under("1", 0));
    let mut low = funded(&[a, b]);
    let mut high = split(&mut low, 2);
    let receipt = receipt_of(low.pay(transfer(1, a, b, 10)));
    assert!(!high.is_credited(b, receipt));
    assert_eq!(low.run(Command::Deliver(low.delivery("1").into())), Err(Refusal::NotOwner));
    for _ in 0..2 {
        assert_eq!(high.run(Command::Deliver(low.delivery("1").into())), Ok(Applied::Delivered(prefix("1"))));
    }
    assert!(high.is_credited(b, receipt));
    assert_eq!((high.balance(b), low.receipts()), (110, 1));

    let acknowledge = Command::Acknowledge { stream: receipt.stream, numbers: vec![1, 1, 2] };
    assert_eq!(high.run(acknowledge.clone()), Err(Refusal::NotOwner));
    low.run(acknowledge).unwrap();
    assert_eq!((low.receipts(), low.delivery("1").through), (0, 1));
}

#[test]
fn gaps_acknowledge_exactly_their_receipts_in_a_byte_each() {
    let (a, b) = (under("0", 0), under("1", 0));
    let mut low = funded(&[a, b]);
    split(&mut low, 2);
    let stream = [1, 2, 3, 4, 5].map(|id| receipt_of(low.pay(transfer(id, a, b, 1))))[0].stream;
    low.run(Command::acknowledge_gaps(stream, vec![5, 2, 2, 1])).unwrap();
    assert_eq!(Vec::from_iter(low.delivery("1").receipts.iter().map(|receipt| receipt.number)), [3, 4]);

    let (numbers, bytes) = (Vec::from_iter(10_000_000..10_001_000), |it| postcard::to_stdvec(&it).unwrap().len());
    assert_eq!(bytes(Command::Acknowledge { stream, numbers: numbers.clone() }), 4004);
    assert_eq!(bytes(Command::acknowledge_gaps(stream, numbers)), 1007);
}

#[test]
fn a_merge_keeps_the_cursors_of_its_halves_apart() {
    let (a, b, c) = (under("0", 0), under("10", 0), under("11", 0));
    let mut low = funded(&[a, b, c]);
    let mut high = split(&mut low, 2);
    let top = split(&mut high, 3);
    low.pay(transfer(1, a, c, 1)).unwrap();
    low.pay(transfer(2, a, b, 2)).unwrap();
    assert_eq!(high.run(Command::Deliver(low.delivery("1").into())), Ok(Applied::Delivered(prefix("10"))));
    merge(top, &mut high);
    high.run(Command::Deliver(low.delivery("1").into())).unwrap();
    assert_eq!((high.balance(b), high.balance(c)), (102, 101));
}

#[test]
fn a_split_gives_cursors_to_both_halves() {
    let (a, c) = (under("0", 0), under("11", 0));
    let mut low = funded(&[a, c]);
    let mut high = split(&mut low, 2);
    low.pay(transfer(1, a, c, 1)).unwrap();
    high.run(Command::Deliver(low.delivery("1").into())).unwrap();
    let mut top = split(&mut high, 3);
    top.run(Command::Deliver(low.delivery("1").into())).unwrap();
    assert_eq!(top.balance(c), 101);
}

#[test]
fn a_stream_is_still_delivered_after_a_merge_and_counts_on_after_a_split() {
    let (a, b) = (under("0", 0), under("1", 0));
    let mut low = funded(&[a, b]);
    let mut high = split(&mut low, 2);
    let first = receipt_of(high.pay(transfer(1, b, a, 10)));
    merge(high, &mut low);
    assert_eq!(low.balance(a), 100);
    low.run(Command::Deliver(low.delivery("").into())).unwrap();
    assert_eq!(low.balance(a), 110);

    let mut high = split(&mut low, 3);
    assert_eq!(receipt_of(high.pay(transfer(2, b, a, 10))), ReceiptId { number: 2, ..first });
    assert_eq!(low.outboxes().count(), 0);
}

#[test]
fn a_receipt_that_cannot_be_credited_breaks_the_shard_and_is_not_passed_over() {
    let a = under("0", 0);
    let mut low = funded(&[a]);
    let mut high = split(&mut low, 2);
    let lie = Command::pay(transfer(1, a, under("1", 0), 10), Payee::Holds(pny()), Absence::default());
    low.run(lie).unwrap();
    assert!(!high.is_broken());
    assert_eq!(high.run(Command::Deliver(low.delivery("1").into())), Err(Refusal::Impossible));
    assert!(high.is_broken());
}

#[test]
fn a_watermark_stops_at_the_oldest_open_receipt_and_levels_without_skipping_it() {
    let (a, b, c) = (under("1", 0), under("00", 0), under("01", 0));
    let mut low = funded(&[a, b, c]);
    let mut high = split(&mut low, 2);
    let middle = split(&mut low, 3);
    let stream = receipt_of(high.pay(transfer(1, a, b, 1))).stream;
    low.run(Command::Deliver(high.delivery("00").into())).unwrap();
    high.run(Command::Acknowledge { stream, numbers: vec![1] }).unwrap();
    high.pay(transfer(2, a, c, 2)).unwrap();
    merge(middle, &mut low);
    merge(high, &mut low);
    assert_eq!((low.drained_streams().count(), low.watermark(stream)), (0, Some(Watermark { stream, through: 1 })));

    low.run(Command::Level(Vec::from_iter(low.watermark(stream)))).unwrap();
    low.run(Command::Deliver(low.delivery("01").into())).unwrap();
    low.run(Command::Acknowledge { stream, numbers: vec![2] }).unwrap();
    assert!(low.balance(c) == 102 && low.uneven_cursors().eq([(stream, 2)]));
    low.run(Command::Level(low.drained_streams().collect())).unwrap();
    assert_eq!(low.uneven_cursors().count(), 0);
}

#[test]
fn a_pipelined_delivery_is_refused_until_every_key_under_it_has_the_one_before() {
    let (a, b, c) = (under("0", 0), under("10", 0), under("11", 0));
    let mut low = funded(&[a, b, c]);
    let mut high = split(&mut low, 2);
    let top = split(&mut high, 3);
    low.pay(transfer(1, a, c, 1)).unwrap();
    let first = low.delivery("1");
    low.pay(transfer(2, a, b, 2)).unwrap();
    let mut second = Delivery { after: first.through, ..low.delivery("1") };
    second.receipts.retain(|receipt| receipt.number > first.through);
    assert_eq!(high.run(Command::Deliver(second.clone().into())), Err(Refusal::OutOfOrder));

    // Only the lower half takes the first, so after the merge the upper half still lacks it.
    high.run(Command::Deliver(first.clone().into())).unwrap();
    merge(top, &mut high);
    assert_eq!(high.run(Command::Deliver(second.clone().into())), Err(Refusal::OutOfOrder));
    high.run(Command::Deliver(first.into())).unwrap();
    high.run(Command::Deliver(second.into())).unwrap();
    assert_eq!((high.balance(b), high.balance(c)), (102, 101));
}

/// A replica of an earlier version applies each delivery by itself, and must pack the same bytes. The deliveries here repeat their terms.
#[test]
fn deliveries_among_payments_leave_a_handoff_as_they_would_one_by_one() {
    let (payer, payees) = (under("0", 0), [0, 1, 2].map(|nth| under("11", nth)));
    let giver = || {
        let mut high = split(&mut funded(&[payer, payees[0], payees[1], payees[2]]), 2);
        begin_split(&mut high, 3);
        high.pack(u32::MAX);
        high
    };
    let own = Fee { to: payees[0], amount: Amount::MIN };
    let breakdown = Breakdown { own, fees: vec![own], refund_of: None, traces: Default::default() };
    let terms = Terms { breakdown: Some(breakdown.into()), ..Terms::default() };
    let (mut commands, mut through) = (Vec::new(), 0);
    for (receipts, payments) in [(1, 0), (2, 3), (0, 40), (64, 1), (65, 31), (3, 0), (3, 2)] {
        let receipt = |number: u64| {
            let Transfer { id, from, to, amount } = transfer(number, payer, payees[number as usize % 3], 1);
            Receipt { number, transfer: id, from, to, amount, currency: pny() }
        };
        let (after, numbers) = (through, through + 1..=through + receipts);
        through += receipts;
        let terms = numbers.clone().map(|number| (number, terms.clone())).collect();
        let (stream, receipts) = (Stream(Key(0)), numbers.map(receipt).collect());
        commands
            .push(Command::Deliver(Delivery { stream, prefix: prefix("1"), after, through, receipts, terms }.into()));
        for nth in 0..payments {
            let transfer = transfer(commands.len() as u64, payees[nth % 3], payees[(nth + 1) % 3], 60);
            commands.push(Command::pay(transfer, Payee::Unchecked, Absence::default()));
        }
    }
    let (mut singly, mut together, mut results) = (giver(), giver(), Vec::new());
    together.apply_all(NOW, commands.clone(), |result| results.push(result));
    assert_eq!(results, Vec::from_iter(commands.into_iter().map(|command| singly.run(command))));
    assert_eq!(payees.map(|payee| together.balance(payee)).iter().sum::<u64>(), 300 + through);
    assert_eq!(together.digest(), singly.digest());
}
