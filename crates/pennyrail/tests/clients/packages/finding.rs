//! Lists, past balances, searches and labels, through each package.

use serde_json::{Value, json};

use super::{Driver, LONG, Language, committed, pay};
use crate::{
    proxy::{Reply, proxy},
    up::{Up, new_key},
};

in_each_language![support_needs_no_other_store];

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
