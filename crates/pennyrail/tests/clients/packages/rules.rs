//! Rules on a payment, and closing an account, through each package.

use serde_json::{Value, json};

use super::{Driver, LONG, Language, SHORT, SPOILED, all_nodes, committed, pay, rejected, unknown};
use crate::{
    proxy::{Reply, proxy},
    up::{Up, eventually, new_key},
};

in_each_language![
    every_rule_survives_a_lost_answer,
    pockets_and_fares_survive_a_lost_answer,
    rules_hold_among_gathered_transfers_that_race,
    a_spoiled_answer_to_a_closing_is_no_outcome,
];

/// A transfer with a new key, and these further fields.
fn pay_with(from: u64, to: u64, amount: u64, rules: Value) -> Value {
    let mut call = pay(&new_key(), from, to, amount);
    call[2].as_object_mut().unwrap().extend(rules.as_object().unwrap().clone());
    call
}

fn fare(amount: u64, period: u64) -> Value {
    pay_with(1, 2, amount, json!({ "up_to": true, "cap": { "name": "día", "period": period, "max": 50 } }))
}

fn close(account: &str) -> Value {
    json!(["close_account", new_key(), account, "3"])
}

fn every_rule_survives_a_lost_answer(language: Language) {
    let up = Up::with_accounts(2, 3);
    let mut replies = [Reply::Lost, Reply::Faithful].into_iter().cycle();
    let lossy = proxy(up.url(0), move |_| replies.next().unwrap());
    let mut package = Driver::start(language, &[&lossy], &up.token, LONG);

    let sale = committed(package.call(fare(80, 7)));
    assert_eq!([&sale["amount"], &sale["asked"], &sale["cap"]["name"]], [&json!(50), &json!(80), &json!("día")]);
    assert_eq!(package.call(fare(1, 7)), rejected("cap_exceeded", true));
    let sequence = json!({ "if_sequence": committed(package.call(fare(1, 8)))["sequence"] });
    assert_eq!(package.call(fare(1, 6)), rejected("cap_period_over", true));
    committed(package.call(pay_with(1, 2, 9, sequence.clone())));
    assert_eq!(package.call(pay_with(1, 2, 9, sequence)), rejected("sequence_mismatch", true));
    assert_eq!(package.call(pay(sale["id"].as_str().unwrap(), 1, 2, 50))["kind"], "conflict");

    let refund = |amount| pay_with(2, 1, amount, json!({ "refund_of": sale["id"], "partial": true }));
    assert_eq!([20, 25].map(|amount| committed(package.call(refund(amount)))["refundable"].clone()), [30, 5]);
    assert_eq!(package.call(refund(6)), rejected("refund_exceeds_payment", true));
    eventually("the credits have arrived", || ([1, 2].map(|it| up.balance(it)) == [85, 115]).then_some(()));
    let payout = committed(package.call(pay_with(2, 3, (1 << 53) - 1, json!({ "up_to": true }))));
    assert_eq!([&payout["amount"], &payout["asked"]], [115, (1_u64 << 53) - 1]);

    let hold = new_key();
    committed(package.call(json!(["hold", hold, { "account": "1", "amount": 1, "expires_in_s": 600 }])));
    assert_eq!(package.call(close("1")), rejected("holds_open", true));
    package.call(json!(["release_hold", "1", hold]));
    assert_eq!(["1", "1", "2"].map(|it| committed(package.call(close(it)))["swept"].clone()), [85, 0, 0]);
    assert_eq!(package.call(json!(["account", "1"]))["closed"], true);
    assert_eq!(package.call(fare(1, 8)), rejected("account_closed", true));
    assert_eq!(package.call(json!(["entries", "1", 100]))[0]["closes"], true);
}

fn pockets_and_fares_survive_a_lost_answer(language: Language) {
    let up = Up::with_accounts(2, 3);
    let mut replies = [Reply::Lost, Reply::Faithful].into_iter().cycle();
    let lossy = proxy(up.url(0), move |_| replies.next().unwrap());
    let mut package = Driver::start(language, &[&lossy], &up.token, LONG);

    let grant = || pay_with(3, 1, 40, json!({ "into": "promo" }));
    assert_eq!(package.call(grant()), rejected("unknown_pocket", true));
    assert_eq!(package.call(json!(["make_pocket", "1", "promo"])), json!({ "account": "1", "name": "promo" }));
    committed(package.call(grant()));
    eventually("the grant has arrived", || (up.balance(1) == 140).then_some(()));

    let (first, second) = (new_key(), new_key());
    let mut hold =
        json!({ "account": "1", "amount": 10, "expires_in_s": 600, "draw": ["promo", "main"], "reference": "trip" });
    committed(package.call(json!(["hold", first, hold])));
    (hold["amount"], hold["replaces"]) = (json!(90), json!(first));
    assert_eq!(committed(package.call(json!(["hold", second, hold])))["drawn"], json!({ "promo": 40, "main": 50 }));
    let caps = json!([{ "name": "day", "period": 7, "max": 60 }, { "name": "week", "period": 1, "max": 45 }]);
    let fare = pay_with(1, 2, 70, json!({ "hold": second, "keep_rest": true, "up_to": true, "caps": caps }));
    let fare = committed(package.call(fare));
    assert_eq!([&fare["drawn"], &fare["still_held"]], [&json!({ "promo": 40, "main": 5 }), &json!(45)]);
    assert_eq!(package.call(json!(["caps", "1"]))["caps"][1], json!({ "name": "week", "period": 1, "paid": 45 }));
    assert_eq!(package.call(json!(["caps", "77"])), Value::Null);
    assert_eq!(package.call(json!(["account", "1"]))["available_in"], json!({ "main": 50, "promo": 0 }));
}

fn rules_hold_among_gathered_transfers_that_race(language: Language) {
    let up = Up::with_accounts(2, 5);
    let mut package = Driver::start(language, &all_nodes(&up), &up.token, LONG);
    let sale = committed(package.call(pay(&new_key(), 4, 5, 40)));
    let refund = json!({ "refund_of": sale["id"], "partial": true });
    let racers = |_| [fare(3, 1), pay_with(3, 2, 3, json!({ "if_sequence": 1 })), pay_with(5, 4, 3, refund.clone())];
    let calls = Vec::from_iter((0..200).flat_map(racers));

    let [first, retried] = [(); 2].map(|()| {
        package.begin(&calls);
        Vec::from_iter(package.finish().iter().map(|it| (it["value"]["amount"].as_u64(), it["code"].clone())))
    });
    assert_eq!(first, retried);
    let expected = [(50, "cap_exceeded"), (3, "sequence_mismatch"), (39, "refund_exceeds_payment")];
    for (kind, (total, rejection)) in expected.into_iter().enumerate() {
        let mut outcomes = first.iter().skip(kind).step_by(3);
        assert_eq!(outcomes.clone().filter_map(|(paid, _)| *paid).sum::<u64>(), total);
        assert!(outcomes.all(|(paid, code)| paid.is_some() || code == rejection), "{rejection}");
    }
    let balances = || [1, 2, 3, 4, 5].map(|account| up.balance(account));
    eventually("the credits have arrived", || (balances() == [50, 153, 97, 99, 101]).then_some(()));
}

fn a_spoiled_answer_to_a_closing_is_no_outcome(language: Language) {
    let up = Up::with_accounts(1, 3);
    let closing = close("1");
    for reply in SPOILED {
        let mut package = Driver::start(language, &[&proxy(up.url(0), move |_| reply)], &up.token, SHORT);
        assert_eq!(package.call(closing.clone()), unknown("no_answer"));
    }
    assert_eq!(committed(Driver::start(language, &[up.url(0)], &up.token, LONG).call(closing))["swept"], 100);
}
