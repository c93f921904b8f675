//! A salvage rebuilds what a lost debit did to pockets, caps and holds, and the operator reinstates the rest as it was told.

use super::*;
use crate::{
    fares::{capped, keeping, totals},
    pockets::{capture, card, command, drawing, effects, grant, hold, make, pockets, purchase, up_to},
};

/// The card has 20 in `main` when these requests begin. Its shard is lost, and the shop's survives.
fn after_losing(requests: &[&Instruction]) -> Shard {
    let lost = requests.iter().map(|it| command(it, Findings::default(), None));
    paused_with_rebuilt(vec![], [make(card(), "promo")].into_iter().chain(lost).collect())
}

/// A grant that stays within the card's shard, so that nothing survives of it.
fn granted(amount: u64) -> Instruction {
    let Instruction { transfer, terms } = grant(2, amount, "promo");
    Instruction { transfer: Transfer { from: under("0", 1), ..transfer }, terms }
}

fn retry(shard: &mut Shard, request: &Instruction) -> Result<Effects, Rejection> {
    let debit = shard.remembered_outcome(card(), request.transfer.id).unwrap().into();
    effects(shard.run(Command::CompleteRebuilt { instruction: request.clone().into(), debit }).unwrap())
}

fn reinstate(shard: &mut Shard, request: &Instruction, drawn: &str) -> Result<String, Refusal> {
    let mut findings = Findings::default();
    findings.learn_pockets(|it| it.told.drawn = drawn.parse().unwrap());
    Ok(effects(shard.run(command(request, findings, Some(Told::default())))?).unwrap().drawn.to_string())
}

#[test]
fn a_rebuilt_debit_takes_from_the_pockets_that_it_first_did() {
    let sale = purchase(3, 12, drawing("promo main"));
    let shard = &mut after_losing(&[&granted(8), &sale]);
    // The loss account has advanced the lost grant, and no cash has taken its place.
    assert_eq!(pockets(shard, card()), "main=16/16 promo=0/0");
    assert_eq!(retry(shard, &sale).unwrap().drawn.to_string(), "promo=8 main=4");
    assert_eq!(retry(shard, &purchase(3, 12, Extras::default())), Err(Rejection::IdempotencyConflict));
}

#[test]
fn a_rebuilt_capture_leaves_what_it_had_kept_of_its_hold() {
    let (first, second) = (hold(3, 10, "", None), hold(4, 20, "promo main", Some(3)));
    let parts = [capture(5, 3, 4, keeping()), capture(6, 7, 4, keeping())];
    let shard = &mut after_losing(&[&granted(8), &first, &second, &parts[0], &parts[1]]);
    assert_eq!(parts.each_ref().map(|it| retry(shard, it).unwrap().still_held), [17, 10]);
    assert_eq!(pockets(shard, card()), "main=8/18 promo=0/0");
    assert_eq!(reinstate(shard, &second, ""), Ok("promo=8 main=12".into()));
    // The salvage has written the opening later than it was first made, and its retry is told the first date all the same.
    let opening = shard.remembered_outcome(card(), second.transfer.id).unwrap();
    assert!(matches!(opening.outcome(), Some(Outcome::Held { expires }) if expires < Lifetime::MAX.end(opening.at)));
    let replaced = Told { ended: Some(HoldEnd::Replaced), ..Told::default() };
    shard.run(command(&first, Findings::default(), Some(replaced))).unwrap();
    assert_eq!(pockets(shard, card()), "main=8/18 promo=0/0");
    assert!(shard.open_holds(card()).iter().all(|it| it.id != first.transfer.id));
}

#[test]
fn a_rebuilt_payment_is_a_replay_as_the_report_has_it() {
    let (sale, part) = (purchase(3, 12, drawing("promo main")), capture(5, 3, 4, keeping()));
    let shard = &mut after_losing(&[&granted(8), &sale, &hold(4, 10, "", None), &part]);
    for first in [sale, part] {
        let debit = shard.remembered_outcome(card(), first.transfer.id).unwrap();
        let reported = Instruction { transfer: debit.transfer, terms: debit.terms().clone() };
        assert_eq!(retry(shard, &reported.as_sent_again()), Ok(debit.effects().clone()));
    }
}

#[test]
fn a_rebuilt_fare_is_counted_though_nobody_sends_it_again() {
    let shard = &mut after_losing(&[&purchase(3, 12, capped(&[("day", 1, 25), ("week", 1, 90)]))]);
    assert_eq!(totals(shard), "day:1=12 week:1=12");
}

#[test]
fn no_duplicate_opens_a_hold_that_the_one_of_a_rebuilt_capture_had_replaced() {
    let holds = [hold(3, 5, "", None), hold(4, 7, "", Some(3)), hold(5, 10, "", Some(4))];
    let shard = &mut after_losing(&[&holds[0], &holds[1], &holds[2], &capture(6, 3, 5, Extras::default())]);
    shard.run(Command::Resume(Key(0))).unwrap();
    for duplicate in &holds {
        let answer = shard.run(command(duplicate, Findings::default(), None)).unwrap().outcome();
        assert!(matches!(answer, Some((Outcome::Held { .. }, true))), "{answer:?}");
    }
    assert_eq!(shard.open_holds(card()), []);
}

#[test]
fn the_retry_of_a_rebuilt_fare_counts_it_under_each_cap_once() {
    let fare = up_to(purchase(3, 28, capped(&[("day", 1, 25), ("week", 1, 90)])));
    let shard = &mut after_losing(&[&fare]);
    assert_eq!([(); 2].map(|()| retry(shard, &fare).unwrap().owed), [5, 5]);
    assert_eq!(totals(shard), "day:1=20 week:1=20");
}

#[test]
fn a_reinstated_payment_waits_for_the_pockets_that_it_was_told_of() {
    let (shard, sale) = (&mut after_losing(&[]), purchase(3, 12, drawing("promo main")));
    assert!(matches!(reinstate(shard, &sale, "promo=8 main=4"), Err(Refusal::OutOfTurn(_))));
    assert_eq!(reinstate(shard, &sale, "promo=8 main=3"), Err(Refusal::SharesMisfit));
    reinstate(shard, &granted(10), "").unwrap();
    assert_eq!(reinstate(shard, &sale, "promo=8 main=4"), Ok("promo=8 main=4".into()));
    assert!(matches!(reinstate(shard, &purchase(4, 17, Extras::default()), ""), Err(Refusal::OutOfTurn(_))));
    assert_eq!(reinstate(shard, &purchase(5, 5, drawing("promo main")), ""), Ok("promo=2 main=3".into()));
}

#[test]
fn a_reinstated_hold_waits_for_the_one_that_it_replaces() {
    let (shard, first, second) = (&mut after_losing(&[]), hold(3, 15, "", None), hold(4, 20, "", Some(3)));
    assert_eq!(reinstate(shard, &second, ""), Err(Refusal::OutOfTurn(Rejection::HoldNotOpen)));
    [first, second].iter().for_each(|it| _ = reinstate(shard, it, "").unwrap());
    assert_eq!(shard.account(card()).unwrap().unwrap().held, 20);
}

#[test]
fn a_hold_that_was_replaced_and_captured_leaves_no_earlier_key_undecided() {
    let (first, second) = (hold(3, 5, "", None), hold(4, 10, "", Some(3)));
    let shard = &mut after_losing(&[&first, &second, &capture(5, 3, 4, Extras::default())]);
    assert_eq!(reinstate(shard, &purchase(2, 4, Extras::default()), ""), Ok(String::new()));
}

/// Makes these requests in a shard that is then lost whole, and gives what each was told.
fn answers(requests: &[&Instruction]) -> Vec<Effects> {
    let shard = &mut with_rebuilt(vec![], vec![]);
    [card(), under("0", 1)].into_iter().for_each(|account| _ = shard.run(make(account, "promo")).unwrap());
    requests.iter().map(|it| effects(shard.run(command(it, Findings::default(), None)).unwrap()).unwrap()).collect()
}

fn reinstate_as(shard: &mut Shard, request: &Instruction, told: Told, answer: &Effects) {
    let mut findings = Findings::default();
    findings.learn_pockets(|it| it.told = answer.clone().into());
    assert_eq!(effects(shard.run(command(request, findings, Some(told))).unwrap()).as_ref(), Ok(answer));
}

#[test]
fn a_capture_that_is_reinstated_out_of_order_takes_what_it_first_did() {
    let requests =
        [&granted(8), &hold(3, 20, "promo main", None), &capture(4, 8, 3, keeping()), &capture(5, 4, 3, keeping())];
    let (shard, told) = (&mut after_losing(&[]), answers(&requests));
    [0, 1, 3].into_iter().for_each(|it| reinstate_as(shard, requests[it], Told::default(), &told[it]));
    assert_eq!(pockets(shard, card()), "main=8/16 promo=8/8");
}

/// A credit to `main` came after the closing, and is reinstated before it.
#[test]
fn a_closing_that_is_reinstated_out_of_order_sweeps_what_it_first_did() {
    let closing = closing_to(transfer(5, card(), under("0", 1), 1));
    let (shard, told) = (&mut after_losing(&[]), answers(&[&granted(8), &closing]));
    reinstate(shard, &granted(8), "").unwrap();
    reinstate(shard, &transfer(6, under("0", 1), card(), 2).into(), "").unwrap();
    reinstate_as(shard, &closing, Told { paid: Some(28), ..Told::default() }, &told[1]);
    assert_eq!(pockets(shard, card()), "main=2/2 promo=0/0");
}

#[test]
fn a_capture_that_used_its_hold_up_ends_it_though_it_is_reinstated_first() {
    let requests = [&hold(3, 10, "", None), &capture(4, 6, 3, keeping()), &capture(5, 4, 3, keeping())];
    let (shard, told) = (&mut after_losing(&[]), answers(&requests));
    [0, 2].into_iter().for_each(|it| reinstate_as(shard, requests[it], Told::default(), &told[it]));
    assert_eq!(shard.open_holds(card()), []);
}
