//! Lists, past balances, searches and labels, through each package.

use serde_json::{Value, json};

use super::{Driver, LONG, Language, committed, pay};
use crate::{
    proxy::{Reply, proxy},
    up::{Up, new_key},
};

in_each_language![support_needs_no_other_store, a_limit_that_is_empty_or_misshapen_is_refused];

fn column<'a>(items: &'a Value, field: &str) -> Vec<&'a Value> {
    items.as_array().unwrap_or_else(|| panic!("{items}")).iter().map(|item| &item[field]).collect()
}

fn support_needs_no_other_store(language: Language) {
    let up = Up::with_accounts(2, 5);
    let mut replies = [Reply::Lost, Reply::Faithful].into_iter().cycle();
    let lossy = proxy(up.url(0), move |_| replies.next().unwrap());
    let mut package = Driver::start(language, &[&lossy], &up.token, LONG);

    let (text, hold) = ("a+b & c=é%20", new_key());
    assert_eq!(
        package.call(json!(["set_labels", "1", {"name": text}, 0])),
        json!({"labels": {"name": text}, "version": 1})
    );
    assert_eq!(package.call(json!(["labels", "1"]))["version"], 1);
    assert_eq!(package.call(json!(["labels", "9"])), Value::Null);
    assert_eq!(column(&package.call(json!(["accounts", 100, "name", text])), "id"), ["1"]);
    assert_eq!(column(&package.call(json!(["accounts", 2])), "balance").iter().filter(|it| ***it == 100).count(), 5);

    let keys = [(); 21].map(|()| new_key());
    for key in &keys {
        let mut call = pay(key, 1, 2, 1);
        call[2]["reference"] = text.into();
        committed(package.call(call));
    }
    package.call(pay(&new_key(), 3, 2, 500));
    assert_eq!(column(&package.call(json!(["find_transfers", {"reference": text}])), "id").len(), 21);
    assert_eq!(column(&package.call(json!(["find_transfers", {"rejected": "3"}])), "code"), ["insufficient_funds"]);
    let last = package.call(json!(["find_transfers", {"key": keys[20]}]));
    assert_eq!(package.call(json!(["balance_at", "1", last[0]["time"]]))["balance"], 80);
    assert!(column(&package.call(json!(["balances", last[0]["time"]])), "balance").contains(&&json!(80)));

    committed(package.call(json!(["hold", hold, { "account": "4", "amount": 7, "expires_in_s": 600 }])));
    assert_eq!(column(&package.call(json!(["holds", "4"])), "id"), [&hold]);
    assert_eq!(package.call(json!(["audit"]))["currencies"][0]["customers"], 500);
}

/// Bug 2620. Each of these would otherwise be about other accounts than its caller meant, or about all.
fn a_limit_that_is_empty_or_misshapen_is_refused(language: Language) {
    let up = Up::with_accounts(1, 2);
    let mut package = Driver::start(language, &[up.url(0)], &up.token, LONG);
    let mut calls = vec![json!(["find_transfers", {"reference": "fare", "account": ""}])];
    calls.extend(
        ["payers", "payees"].map(|list| json!(["create_token", {"name": "till", "scopes": ["pay"], list: []}])),
    );
    let labels = [json!(""), json!("tier=gold"), json!(["", ""]), json!(["a=b", "c"]), json!(["a", "b", "c"])];
    for filter in labels.iter().map(|label| json!({ "label": label })).chain([json!({"currency": ""})]) {
        calls.extend([json!(["accounts_with", filter]), json!(["balances", "2026-01-01T00:00:00Z", filter])]);
    }
    for call in calls {
        assert_eq!(package.call(call.clone()), json!({"error": "invalid_request"}), "{call}");
    }
    for id in ["", ".", ".."] {
        for call in [
            json!(["account", id]),
            json!(["entries", id, 10]),
            json!(["look_up", "1", id]),
            json!(["revoke_token", id]),
        ] {
            assert!(package.call(call.clone())["error"].is_string(), "{call}");
        }
    }
}
