//! Conditions, caps, partial refunds and closings, and how they meet fees, holds, freezes, handoffs and forgetting.

use ledger::{Rejection::*, *};

use crate::{
    history::{retire, search},
    holds::key,
    support::*,
};

fn card() -> AccountId {
    under("1", 0)
}

fn shop() -> AccountId {
    under("0", 0)
}

/// In which the card and the shop each have 100, at sequence number 1.
fn shard() -> Shard {
    funded(&[card(), shop()])
}

fn fare(id: u64, amount: u64, rules: Rules) -> Instruction {
    Instruction { transfer: transfer(id, card(), shop(), amount), terms: Terms::default().with(rules) }
}

fn up_to() -> Rules {
    Rules { up_to: true, ..Rules::default() }
}

fn capped(name: &str, period: u64, max: u64) -> Rules {
    Rules { cap: Some(Cap { name: name.parse().unwrap(), period, max: max.try_into().unwrap() }), ..Rules::default() }
}

fn with_fee(mut instruction: Instruction, fee: u64) -> Instruction {
    instruction.terms.fees.push(Fee { to: shop(), amount: fee.try_into().unwrap() });
    instruction
}

fn hold(id: u64, amount: u64) -> Instruction {
    Hold { id: key(id), account: card(), amount: amount.try_into().unwrap(), expires_in: Lifetime::MAX }.into()
}

fn closing(id: u64) -> Instruction {
    Closing { id: key(id), account: card(), sweep_to: shop() }.into()
}

/// What was paid, and what is refundable.
fn run(
    shard: &mut Shard,
    instruction: Instruction,
    findings: Findings,
) -> Result<Result<(u64, u64), Rejection>, Refusal> {
    instruction.terms.validate(instruction.transfer).unwrap();
    let (asked, payee, absence) = (instruction.transfer.amount.get(), Payee::Holds(pny()), Absence::default());
    let command = Command::pay_with(instruction, payee, absence, findings, Default::default());
    Ok(match shard.run(postcard::from_bytes(&postcard::to_stdvec(&command).unwrap()).unwrap())? {
        Applied::Paid { outcome: Outcome::Rejected(reason), .. } => Err(reason),
        Applied::Paid { outcome: Outcome::NothingSwept { .. }, .. } => Ok((0, 0)),
        Applied::Ruled(ruled) => Ok((asked - ruled.ruling.unpaid, ruled.ruling.refundable)),
        _ => Ok((asked, 0)),
    })
}

fn pay(shard: &mut Shard, instruction: Instruction) -> Result<u64, Rejection> {
    run(shard, instruction, Findings::default()).unwrap().map(|(paid, _)| paid)
}

/// The card refunds a part of a payment of 2,000, and is told what is left.
fn refund(
    shard: &mut Shard,
    id: u64,
    amount: u64,
    partial: bool,
    mark: Mark,
) -> Result<Result<u64, Rejection>, Refusal> {
    let mut instruction = fare(id, amount, Rules { partial, ..Rules::default() });
    instruction.terms.refund_of = Some(key(0));
    let findings = Findings { original: Some(Original::Paid(2000.try_into().unwrap())), mark, ..Findings::default() };
    Ok(run(shard, instruction, findings)?.map(|(_, refundable)| refundable))
}

fn rich_shard() -> Shard {
    let mut shard = shard();
    shard.pay(transfer(9, AccountId::reserve(pny()), card(), 5000)).unwrap();
    shard
}

fn look_up_mark(shard: &Shard, files: &[Contents]) -> Mark {
    match search(shard, files, Query::RefundMark { refunder: card(), payer: shop(), id: key(0) }, Absence::default()).0
    {
        Progress::PartlyRefunded(mark) => mark,
        other => panic!("{other:?}"),
    }
}

const UNPROVED: Mark = Findings::NONE.mark;

#[test]
fn of_the_payments_that_name_a_sequence_number_only_the_first_is_paid() {
    let (shard, at) = (&mut shard(), |sequence| Rules { if_sequence: Some(sequence), ..Rules::default() });
    for _ in ["first", "retry"] {
        assert_eq!(pay(shard, fare(1, 5, at(2))), Err(SequenceMismatch));
        assert_eq!(pay(shard, fare(2, 5, at(1))), Ok(5));
        assert_eq!(pay(shard, fare(3, 5, at(1))), Err(SequenceMismatch));
    }
    assert_eq!(pay(shard, fare(2, 5, at(2))), Err(IdempotencyConflict));
}

#[test]
fn up_to_pays_fees_in_full_and_leaves_held_money_alone() {
    let shard = &mut shard();
    pay(shard, hold(1, 30)).unwrap();
    assert!(matches!(pay(shard, with_fee(fare(2, 500, up_to()), 70)), Err(FundsHeld { .. })));
    assert!(matches!(pay(shard, with_fee(fare(3, 500, up_to()), 100)), Err(InsufficientFunds { .. })));
    assert_eq!(pay(shard, with_fee(fare(4, 500, up_to()), 8)), Ok(62));
    assert_eq!((shard.balance(card()), shard.balance(shop())), (30, 170));
}

#[test]
fn up_to_takes_from_a_frozen_account_only_the_hold_that_it_captures() {
    let shard = &mut shard();
    pay(shard, hold(1, 30)).unwrap();
    shard.set_frozen(card(), true, 0).unwrap();
    assert_eq!(pay(shard, fare(2, 50, up_to())), Err(AccountFrozen));
    assert_eq!(pay(shard, fare(3, 50, capped("fares", 1, 1))), Err(AccountFrozen));
    let mut capture = fare(4, 50, up_to());
    capture.terms.hold = Some(HoldTerm::Capture(key(1)));
    assert_eq!(pay(shard, capture), Ok(30));
}

#[test]
fn a_retry_is_told_the_amount_that_was_paid_and_must_ask_for_the_same() {
    let (mut shard, mut files, first) = (shard(), Vec::new(), fare(1, 500, up_to()));
    assert_eq!(pay(&mut shard, first.clone()), Ok(100));
    shard.pay(transfer(1, shop(), card(), 200)).unwrap();
    assert_eq!(pay(&mut shard, first.clone()), Ok(100));
    for other in [fare(1, 100, up_to()), fare(1, 100, Rules::default()), fare(1, 500, Rules::default())] {
        assert_eq!(pay(&mut shard, other), Err(IdempotencyConflict));
    }
    retire(&mut shard, &mut files);
    let (found, _) = search(&shard, &files, Query::Outcome { payer: card(), id: key(1) }, Absence::default());
    let Progress::Found(QueryResult::Outcome(Some(record))) = found else { panic!("{found:?}") };
    assert_eq!((record.request(), record.ruling().unpaid), (first, 400));
}

#[test]
fn a_cap_counts_fees_but_no_rejection_and_moves_with_its_account() {
    let (mut low, fares) = (shard(), || capped("fares", 7, 50));
    assert_eq!(pay(&mut low, with_fee(fare(1, 20, fares()), 5)), Ok(20));
    assert_eq!(pay(&mut low, fare(2, 26, fares())), Err(CapExceeded));
    pay(&mut low, hold(3, 1)).unwrap();
    let mut high = split(&mut low, 2);
    assert_eq!(pay(&mut high, fare(4, 26, Rules { up_to: true, ..fares() })), Ok(25));
    merge(high, &mut low);
    assert_eq!(pay(&mut low, fare(5, 500, Rules { up_to: true, ..fares() })), Err(CapExceeded));
    assert_eq!(pay(&mut low, fare(6, 500, fares())), Err(CapExceeded));
    assert_eq!(pay(&mut low, fare(7, 9, Rules { up_to: true, ..capped("fares", 7, 53) })), Ok(3));
    assert_eq!(pay(&mut low, fare(8, 9, capped("other", 7, 50))), Ok(9));
}

#[test]
fn in_any_order_of_periods_the_two_highest_are_counted_and_lower_ones_are_over() {
    for order in 0..4u64.pow(5) {
        let (mut shard, mut used) = (shard(), std::collections::BTreeSet::new());
        for (id, period) in (0..5).map(|place| (place, order >> (2 * place) & 3)) {
            let expected = match used.range(period + 1..).count() {
                2.. => Err(CapPeriodOver),
                _ if used.insert(period) => Ok(1),
                _ => Err(CapExceeded),
            };
            assert_eq!(pay(&mut shard, fare(id, 1, capped("fares", period, 1))), expected, "{order:b}");
        }
    }
}

#[test]
fn an_account_has_few_names_of_caps_which_count_as_memory_until_it_is_closed() {
    let (shard, names) = (&mut shard(), Cap::MAX_NAMES as u64);
    let size = shard.size();
    (0..names).for_each(|id| assert_eq!(pay(shard, fare(id, 1, capped(&id.to_string(), 1, 9))), Ok(1)));
    assert_eq!(pay(shard, fare(100, 1, capped("another", 1, 9))), Err(TooManyCaps));
    assert_eq!(pay(shard, fare(101, 1, capped("0", 2, 9))), Ok(1));
    assert_eq!(shard.size(), size + 51, "they take 1,616 bytes, and the reserve's id another 16");
    pay(shard, closing(102)).unwrap();
    assert_eq!(shard.size(), size + 5, "a closed account takes 144 bytes more");
}

#[test]
fn a_cleared_cap_starts_again_and_a_late_copy_of_the_order_clears_nothing() {
    let shard = &mut shard();
    let size = shard.size();
    let clear = |shard: &mut Shard, sequence| {
        let order = ClearCap { account: card(), name: "fares".parse().unwrap(), sequence };
        shard.apply(Timestamp(0), Command::ClearCap(order.into()))
    };
    (0..2).for_each(|id| assert_eq!(pay(shard, fare(id, 1, capped("fares", 900 + id, 1))), Ok(1)));
    assert_eq!(pay(shard, fare(2, 1, capped("fares", 1, 1))), Err(CapPeriodOver));
    assert_eq!([clear(shard, 3), clear(shard, 3)], [Ok(Applied::Done), Ok(Applied::Done)]);
    assert_eq!(shard.size(), size);
    assert_eq!(pay(shard, fare(3, 1, capped("fares", 1, 1))), Ok(1));
    assert_eq!(clear(shard, 3), Err(Refusal::OtherVersion(4)));
    assert_eq!(pay(shard, fare(4, 1, capped("fares", 1, 1))), Err(CapExceeded));
}

#[test]
fn partial_refunds_come_to_the_payment_at_most_and_do_not_mix_with_a_whole_one() {
    let shard = &mut rich_shard();
    for _ in ["first", "retry"] {
        assert_eq!(refund(shard, 1, 500, true, UNPROVED), Ok(Ok(1500)));
        assert_eq!(refund(shard, 2, 1, false, UNPROVED), Ok(Err(AlreadyRefunded)));
        assert_eq!(refund(shard, 3, 1501, true, UNPROVED), Ok(Err(RefundExceedsPayment)));
        assert_eq!(refund(shard, 4, 1500, true, UNPROVED), Ok(Ok(0)));
        assert_eq!(refund(shard, 5, 1, true, UNPROVED), Ok(Err(RefundExceedsPayment)));
    }
    let shard = &mut rich_shard();
    assert_eq!(refund(shard, 1, 500, false, UNPROVED), Ok(Ok(0)));
    assert_eq!(refund(shard, 2, 1, true, UNPROVED), Ok(Err(AlreadyRefunded)));
}

#[test]
fn a_finding_of_what_is_refundable_serves_only_until_a_newer_refund_is_forgotten() {
    let (mut low, mut files) = (rich_shard(), Vec::new());
    assert_eq!(refund(&mut low, 1, 100, true, UNPROVED), Ok(Ok(1900)));
    assert_eq!(refund(&mut low, 2, 100, true, UNPROVED), Ok(Ok(1800)));
    let shard = &mut split(&mut low, 2);
    assert_eq!(refund(shard, 3, 100, true, UNPROVED), Ok(Ok(1700)));
    let (mut found, mut left) = (UNPROVED, 1700);
    for id in (10..90).step_by(2) {
        retire(shard, &mut files);
        assert_eq!(refund(shard, id, 10, true, found), Err(Refusal::MarkForgotten));
        found = look_up_mark(shard, &files);
        assert_eq!(refund(shard, id, 10, true, found), Ok(Ok(left - 10)));
        assert_eq!(refund(shard, id + 1, 10, true, found), Ok(Ok(left - 20)));
        left -= 20;
    }
}

#[test]
fn a_payment_has_a_bounded_number_of_partial_refunds() {
    let (shard, most) = (&mut rich_shard(), u64::from(Rules::MAX_REFUNDS));
    (1..=most).for_each(|id| assert_eq!(refund(shard, id, 1, true, UNPROVED), Ok(Ok(2000 - id))));
    assert_eq!(refund(shard, most + 1, 1, true, UNPROVED), Ok(Err(TooManyRefunds)));
}

#[test]
fn a_closed_account_only_takes_credits_and_each_key_sweeps_once() {
    let mut low = shard();
    pay(&mut low, hold(1, 30)).unwrap();
    low.set_frozen(card(), true, 0).unwrap();
    assert_eq!(pay(&mut low, closing(2)), Err(HoldsOpen));
    assert!(!low.account(card()).unwrap().unwrap().closed);
    low.run(Command::ReleaseHold { account: card(), id: key(1) }).unwrap();
    assert_eq!([3, 4].map(|id| pay(&mut low, closing(id))), [Ok(100), Ok(0)]);
    low.set_frozen(card(), false, 1).unwrap();
    low.pay(transfer(1, shop(), card(), 7)).unwrap();

    let high = &mut split(&mut low, 2);
    for refused in [fare(5, 1, Rules::default()), fare(6, 1, up_to()), hold(7, 1)] {
        assert_eq!(pay(high, refused), Err(AccountClosed));
    }
    assert_eq!([2, 3, 4].map(|id| pay(high, closing(id))), [Err(HoldsOpen), Ok(100), Ok(0)]);
    assert_eq!((pay(high, closing(8)), high.balance(card())), (Ok(7), 0));
}

#[test]
fn a_caller_cannot_supply_a_ruling_or_dress_up_a_closing() {
    let ruled = fare(1, 1, Rules { ruling: Ruling { refundable: 9, ..Ruling::NONE }, ..up_to() });
    let (partial, closes) = (Rules { partial: true, ..Rules::default() }, Rules { closes: true, ..Rules::default() });
    let reserve = Closing { id: key(1), account: AccountId::reserve(pny()), sweep_to: shop() }.into();
    let ruled_hold = Instruction { terms: hold(1, 1).terms.with(up_to()), ..hold(1, 1) };
    for wrong in [ruled, fare(1, 1, partial), fare(1, 1, closes), with_fee(closing(1), 1), reserve, ruled_hold] {
        assert!(wrong.terms.validate(wrong.transfer).is_err(), "{wrong:?}");
    }
}
