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
    assert_eq!(reinstate(shard, &first, ""), Err(Refusal::Undecided));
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
    assert_eq!(reinstate(shard, &sale, "promo=8 main=3"), Err(Refusal::AmountUntold));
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
