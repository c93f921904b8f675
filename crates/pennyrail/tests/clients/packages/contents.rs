//! A package sends what its caller asked for, or nothing.

use serde_json::json;

use super::{Driver, LONG, Language, committed, gathering::at_once, pay, unknown};
use crate::up::{Up, new_key};

in_each_language![a_calls_contents_are_fixed_when_it_is_made, a_number_that_json_cannot_carry_is_refused];

fn a_calls_contents_are_fixed_when_it_is_made(language: Language) {
    let up = Up::with_accounts(1, 2);
    let mut package = Driver::start(language, &[up.url(0)], &up.token, LONG);
    // An amount of 0 gets its batch refused, and is then sent alone.
    let amounts = [1, 2, 0, 3].repeat(8);
    let change = |&amount| json!(["then_change", { "amount": 4 }, pay(&new_key(), 1, 2, amount)]);
    let outcomes = at_once(&mut package, &Vec::from_iter(amounts.iter().map(change)));
    for (amount, outcome) in amounts.into_iter().zip(outcomes) {
        match amount {
            0 => assert_eq!(outcome, unknown("invalid_request")),
            _ => assert_eq!(committed(outcome)["amount"], amount),
        }
    }
    assert_eq!(up.balance(1), 100 - 48);
    let create = json!(["create_token", { "name": "gate", "scopes": ["pay"], "max_amount": 5 }]);
    assert_eq!(package.call(json!(["then_change", { "max_amount": 500 }, create]))["max_amount"], 5);
}

fn a_number_that_json_cannot_carry_is_refused(language: Language) {
    let up = Up::with_accounts(1, 2);
    let mut package = Driver::start(language, &[up.url(0)], &up.token, LONG);
    for number in ["NaN", "Infinity", "-Infinity"].map(|name| json!({ "float": name })) {
        let mut calls = Vec::from_iter((0..20).map(|_| pay(&new_key(), 1, 2, 1)));
        calls.iter_mut().step_by(2).for_each(|call| call[2]["if_sequence"] = number.clone());
        for pair in at_once(&mut package, &calls).chunks(2) {
            assert_eq!(pair[0], unknown("invalid_request"));
            committed(pair[1].clone());
        }
        let token = json!({ "name": "gate", "scopes": ["pay"], "max_amount": number });
        assert_eq!(package.call(json!(["create_token", token])), json!({ "error": "invalid_request" }));
    }
    assert_eq!(up.balance(1), 100 - 30);
}
