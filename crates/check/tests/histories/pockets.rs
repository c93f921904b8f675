//! Pockets and several caps, in short histories that are written out by hand. Every account starts with 100.

use check::{Pocketbook, Promise};
use types::{
    Cap, Effects, Entry, Extras, Fact, HoldTerm, Lifetime, Record, Rejection, Rules, Ruling, Terms, Timestamp, Transfer,
};

use crate::terms::{Step, broken, history};

fn pocketed(draw: &str, drawn: &str, credited: &str) -> Terms {
    let effects = Effects { drawn: drawn.parse().unwrap(), credited: credited.parse().unwrap(), ..Effects::NONE };
    let draw = draw.split_whitespace().map(|name| name.parse().unwrap()).collect();
    Terms::default().with_extras(Extras { draw, effects, ..Extras::default() })
}

fn into_promo(terms: Terms) -> Terms {
    terms.clone().with_extras(Extras { into: "promo".parse().ok(), ..terms.extras().clone() })
}

fn grant() -> Step {
    ([1, 3, 1, 20], into_promo(pocketed("", "", "promo=20")), None)
}

#[test]
fn an_answer_must_name_the_pockets_that_are_due() {
    let judge = |draw, drawn, refunded| {
        let refund = Terms { refund_of: Some(2.into()), ..pocketed("", "", refunded) };
        broken(&history(&[grant(), ([2, 1, 2, 30], pocketed(draw, drawn, ""), None), ([3, 2, 1, 15], refund, None)]))
    };
    assert_eq!(judge("promo main", "promo=20 main=10", "promo=5 main=10"), []);
    for (draw, drawn, refunded) in [
        ("promo main", "promo=20 main=10", "promo=15"),
        ("promo main", "promo=20 main=10", ""),
        ("promo main", "promo=20 main=11", "promo=5 main=10"),
        ("main", "promo=20 main=10", "promo=5 main=10"),
    ] {
        assert_eq!(judge(draw, drawn, refunded), [Promise::Pocketed], "{draw}, {drawn}, {refunded}");
    }
}

#[test]
fn only_money_in_other_pockets_explains_a_rejection() {
    let short = Some(Rejection::FundsHeld { sequence: 2, balance: 120 });
    let judge = |amount, draw| broken(&history(&[grant(), ([2, 1, 2, amount], pocketed(draw, "", ""), short)]));
    assert_eq!([judge(101, ""), judge(21, "promo")], [[], []]);
    assert_eq!([judge(100, ""), judge(20, "promo"), judge(120, "promo main")], [[Promise::JustRejection]; 3]);
}

#[test]
fn what_is_owed_is_just_what_every_cap_allows() {
    let judge = |owed| {
        let cap = |name: &str, max: u64| Cap { name: name.parse().unwrap(), period: 1, max: max.try_into().unwrap() };
        let rules = Rules { up_to: true, ruling: Ruling { unpaid: 50, ..Ruling::NONE }, ..Rules::default() };
        let extras = Extras {
            caps: vec![cap("day", 200), cap("week", 130)],
            effects: Effects { owed, ..Effects::NONE },
            ..Extras::default()
        };
        broken(&history(&[([1, 1, 2, 100], Terms::default().with(rules).with_extras(extras), None)]))
    };
    assert_eq!(
        [0, 29, 30, 31].map(judge),
        [vec![Promise::Capped], vec![Promise::Capped], vec![], vec![Promise::Capped]]
    );
}

#[test]
fn a_replay_of_the_events_finds_each_wrong_share() {
    let entry = Entry { currency: "PNY".parse().unwrap(), sequence: 1, balance: 0 };
    let event = |id: u128, amount: u64, fact, terms: Terms| {
        let transfer = Transfer { id: id.into(), from: 1.into(), to: 1.into(), amount: amount.try_into().unwrap() };
        Record { terms: terms.boxed(), ..Record::new(Timestamp(1), transfer, fact) }
    };
    let is_right = |amount, terms| {
        let hold = Terms { hold: Some(HoldTerm::Open(Lifetime::MAX)), ..pocketed("promo", "promo=5", "") };
        let events = [
            event(1, 1, Fact::PocketMade, into_promo(Terms::default())),
            event(2, 120, Fact::Credited(entry), pocketed("", "", "main=100 promo=20")),
            event(3, 5, Fact::Held, hold),
            event(4, amount, Fact::Debited(entry, None), terms),
        ];
        let mut book = Pocketbook::default();
        events.iter().all(|event| book.follow(event).is_ok())
    };
    assert!(is_right(30, pocketed("promo main", "promo=15 main=15", "")) && is_right(100, Terms::default()));
    assert!(!is_right(30, pocketed("promo main", "promo=14 main=16", "")));
    assert!(!is_right(30, pocketed("promo main", "promo=16 main=14", "")));
    assert!(!is_right(101, Terms::default()));
}
