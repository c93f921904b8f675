//! Several caps at once, what a fare still owes, and holds that are replaced or captured in part.

use ledger::{Rejection::*, *};

use crate::{holds::key, pockets::*, support::*};

pub fn capped(caps: &[(&str, u64, u64)]) -> Extras {
    let cap = |&(name, period, max): &(&str, u64, u64)| Cap {
        name: name.parse().unwrap(),
        period,
        max: max.try_into().unwrap(),
    };
    Extras { caps: caps.iter().map(cap).collect(), ..Extras::default() }
}

pub fn keeping() -> Extras {
    Extras { keep_rest: true, ..Extras::default() }
}

pub fn totals(shard: &Shard) -> String {
    Vec::from_iter(shard.cap_totals(card()).iter().map(|it| format!("{}:{}={}", it.name, it.period, it.paid))).join(" ")
}

#[test]
fn a_fare_keeps_to_the_least_of_its_caps_and_says_what_the_funds_left_owing() {
    let shard = &mut shard();
    let mut ride = |id, day, week| {
        let before = shard.balance(card());
        let owed = send(shard, up_to(purchase(id, 28, capped(&[("day", day, 40), ("week", week, 90)]))))?.owed;
        Ok((before - shard.balance(card()), owed))
    };
    assert_eq!([ride(1, 1, 1), ride(2, 1, 1), ride(3, 1, 1)], [Ok((28, 0)), Ok((12, 0)), Err(CapExceeded)]);
    assert_eq!([ride(4, 2, 1), ride(5, 3, 1), ride(6, 4, 1)], [Ok((28, 0)), Ok((22, 0)), Err(CapExceeded)]);
    assert_eq!([ride(7, 1, 2), ride(8, 3, 2)], [Err(CapPeriodOver), Ok((10, 8))]);
    send(shard, grant(10, 3, "main")).unwrap();
    assert_eq!(send(shard, up_to(purchase(11, 28, capped(&[("day", 3, 40)])))).unwrap().owed, 5);
    assert_eq!(totals(shard), "day:2=28 day:3=35 week:1=90 week:2=10");
}

#[test]
fn the_new_names_of_one_payment_count_together() {
    let shard = &mut shard();
    (1..16).for_each(|n| _ = send(shard, purchase(n, 1, capped(&[(&n.to_string(), 1, 9)]))).unwrap());
    assert_eq!(send(shard, purchase(20, 1, capped(&[("a", 1, 9), ("b", 1, 9)]))), Err(TooManyCaps));
    assert!(send(shard, purchase(21, 1, capped(&[("a", 1, 9), ("1", 1, 9)]))).is_ok());
}

#[test]
fn a_hold_is_captured_in_parts_until_nothing_is_left() {
    let shard = &mut shard();
    send(shard, hold(1, 90, "promo main", None)).unwrap();
    shard.set_frozen(card(), true, 0).unwrap();
    let mut part =
        |id, amount| send(shard, capture(id, amount, 1, keeping())).map(|it| (it.drawn.to_string(), it.still_held));
    assert_eq!([part(2, 30), part(3, 61)], [Ok(("promo=30".into(), 60)), Err(AccountFrozen)]);
    assert_eq!([part(4, 20), part(5, 40)], [Ok(("promo=10 main=10".into(), 40)), Ok(("main=40".into(), 0))]);
    assert_eq!(part(6, 1), Err(HoldNotOpen));
    assert_eq!(pockets(shard, card()), "main=50/50 promo=0/0");
}

#[test]
fn a_hold_is_replaced_once_and_stays_if_its_successor_is_rejected() {
    let shard = &mut shard();
    send(shard, hold(1, 90, "", None)).unwrap();
    (20..27).for_each(|id| _ = send(shard, hold(id, 1, "", None)).unwrap());
    assert!(matches!(send(shard, hold(2, 94, "", Some(1))), Err(FundsHeld { .. })));
    assert!(shard.has_open_hold(card(), key(1)));
    assert_eq!(drawn(shard, hold(3, 130, "promo main", Some(1))), Ok("promo=40 main=90".into()));
    assert_eq!(send(shard, hold(4, 5, "", Some(1))), Err(HoldNotOpen));
    assert_eq!(send(shard, capture(5, 5, 1, Extras::default())), Err(HoldNotOpen));
    shard.run(Command::ReleaseHold { account: card(), id: key(3) }).unwrap();
    assert_eq!(pockets(shard, card()), "main=93/100 promo=40/40");
}
