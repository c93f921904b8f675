//! What support and the accountants ask: lists, past balances, searches and labels, from memory and from the archive.

use std::{collections::BTreeSet, fs, thread, time::Duration};

use serde_json::{Value, json};

use crate::{
    history::{forgetful, wait_until_forgotten},
    up::{Answer, Up, eventually, new_key},
};

/// Every item of every page.
fn all(up: &Up, path: &str, field: &str) -> Vec<Value> {
    let (mut items, mut cursor) = (Vec::new(), String::new());
    loop {
        let page = up.get(&format!("{path}&cursor={cursor}"));
        items.extend(page.body[field].as_array().unwrap_or_else(|| panic!("{page:?}")).iter().cloned());
        assert_eq!(page.body["unsearched"], Value::Null);
        let Some(next) = page.body["next"].as_str() else { return items };
        cursor = next.into();
    }
}

fn column<'a>(items: &'a [Value], field: &str) -> Vec<&'a str> {
    items.iter().map(|item| item[field].as_str().unwrap()).collect()
}

fn search(up: &Up, query: &str) -> Vec<Value> {
    all(up, &format!("/v1/transfers/search?{query}"), "transfers")
}

fn pay(up: &Up, from: u64, to: u64, amount: u64, reference: &str) -> String {
    let (key, from, to) = (new_key(), from.to_string(), to.to_string());
    let body = json!({"from": from, "to": to, "amount": amount, "reference": reference, "wait": "settled"});
    let status = up.request(0, "POST", "/v1/transfers", Some(&key), &body.to_string()).status;
    assert!([201, 422].contains(&status));
    key
}

fn label(up: &Up, account: u64, labels: Value, version: u64) -> Answer {
    up.send("PUT", &format!("/v1/accounts/{account}/labels"), json!({"labels": labels, "version": version}))
}

/// A time after every entry so far, and before every later one.
fn moment() -> String {
    thread::sleep(Duration::from_millis(20));
    let now = humantime::format_rfc3339_millis(std::time::SystemTime::now()).to_string();
    thread::sleep(Duration::from_millis(20));
    now
}

fn token(up: &Up, words: &str) -> String {
    let made: Value = serde_json::from_str(&up.says(&format!("token create t {words} --json"))).unwrap();
    made["token"].as_str().unwrap().into()
}

#[test]
fn a_list_gives_each_account_once_though_shards_split_and_merge_between_its_pages() {
    let up = Up::with_accounts(1, 300);
    let page = |cursor: &str| up.get(&format!("/v1/accounts?limit=70&cursor={cursor}")).body;
    let mut pages = vec![page("")];
    for (how, prefix, shards) in
        [("split", "", &["0", "1"][..]), ("split", "1", &["0", "10", "11"]), ("merge", "10", &["0", "1"])]
    {
        up.reshape(how, prefix, shards);
        pages.push(page(pages[pages.len() - 1]["next"].as_str().unwrap()));
    }
    while let Some(next) = pages[pages.len() - 1]["next"].as_str() {
        pages.push(page(next));
    }
    let listed = Vec::from_iter(pages.iter().flat_map(|page| page["accounts"].as_array().unwrap().clone()));
    assert!(column(&listed, "key").is_sorted_by(|one, next| one < next));
    let wallets = BTreeSet::from_iter(column(&listed, "id").into_iter().filter_map(|id| id.parse::<u64>().ok()));
    assert_eq!(wallets, BTreeSet::from_iter(1..=300));
    let halves = ["0", "1"].map(|prefix| all(&up, &format!("/v1/accounts?prefix={prefix}"), "accounts"));
    assert_eq!(halves.concat(), listed);
    assert!(all(&up, "/v1/accounts?currency=EUR", "accounts").is_empty());
    assert!(up.says("accounts --limit 2").contains("more accounts: --cursor "));
}

#[test]
fn labels_change_by_version_and_outlast_a_split_a_restart_and_their_records() {
    let mut up = forgetful(Vec::new());
    let labels = json!({"tier": "gold", "name": "=Zoë \"Z\", a+b"});
    assert_eq!(up.get("/v1/accounts/1/labels").body, json!({"labels": {}, "version": 0}));
    label(&up, 1, labels.clone(), 1).assert_problem(409, "version_mismatch");
    assert_eq!(label(&up, 1, labels.clone(), 0).body, json!({"labels": labels, "version": 1}));
    label(&up, 1, json!({}), 0).assert_problem(409, "version_mismatch");
    label(&up, 99, json!({}), 0).assert_problem(404, "account_not_found");
    let repeat =
        |key| up.request(1, "PUT", "/v1/accounts/2/labels", Some(key), r#"{"labels": {"tier": "tin"}, "version": 0}"#);
    assert_eq!(["mine", "mine", "a rival's"].map(|key| repeat(key).status), [200, 200, 409]);
    let nine = Value::from_iter((0..9).map(|n| (format!("n{n}"), "")));
    for bad in [json!({"Tier": "x"}), json!({"a": 1}), json!({"a": "x".repeat(129)}), json!(["a"]), nine] {
        label(&up, 3, bad, 0).assert_problem(400, "invalid_request");
    }

    wait_until_forgotten(&up);
    up.reshape("split", "", &["0", "1"]);
    up.restart(2);
    assert_eq!(up.get("/v1/accounts/1/labels").body, json!({"labels": labels, "version": 1}));
    assert_eq!(up.get("/v1/accounts/1").body["version"], 0);
    let found = all(&up, "/v1/accounts?label=name%3D%3DZo%C3%AB+%22Z%22,+a%2Bb", "accounts");
    assert_eq!((column(&found, "id"), &found[0]["labels"]), (vec!["1"], &labels));
    assert_eq!(up.says("label 1 --clear"), "account 1 has no labels, at version 2\n");
    assert_eq!(up.says("label 2"), "account 2 has tier=\"tin\", at version 1\n");
    let events = up.says("changes");
    let events = events.lines().map(|line| serde_json::from_str::<Value>(line).unwrap());
    let own = events
        .filter(|it| it["type"] == "labelled" && it["account"] == "1")
        .map(|it| json!([it["version"], it["labels"]]));
    assert_eq!(Vec::from_iter(own), [json!([1, labels]), json!([2, {}])]);
}

#[test]
fn a_payment_is_found_by_its_key_or_its_reference_wherever_it_is_kept() {
    let mut up = forgetful(Vec::new());
    up.reshape("split", "", &["0", "1"]);
    let (sale, declined) = (pay(&up, 1, 2, 5, "invoice 7 + é"), pay(&up, 3, 2, 500, "invoice 7 + é"));
    let mut fares = Vec::from_iter((0..12).map(|n| {
        thread::sleep(Duration::from_millis(100));
        pay(&up, n % 9 + 1, (n + 1) % 9 + 1, 1, "fare")
    }));
    fares.reverse();
    let check = |up: &Up| {
        let found = search(up, "reference=invoice+7+%2B+%C3%A9");
        assert_eq!(
            (column(&found, "id"), column(&found, "status")),
            (vec![&*declined, &sale], vec!["rejected", "committed"])
        );
        assert_eq!(search(up, &format!("key={sale}")), found[1..]);
        assert_eq!(search(up, "rejected=3"), found[..1]);
        assert_eq!(column(&search(up, "reference=fare&limit=5"), "id"), fares);
        assert_eq!(search(up, "reference=fare&account=2").len(), 4);
        for absent in [format!("key={}", new_key()), "reference=Fare".into(), "rejected=1".into()] {
            assert_eq!(search(up, &absent), [(); 0].map(Value::from));
        }
    };
    check(&up);
    wait_until_forgotten(&up);
    check(&up);
    assert!(up.says(&format!("find {declined}")).ends_with("rejected (insufficient_funds)\n"));

    // The index is only derived, so a ledger that never had one is searched too.
    up.restart(2);
    fs::remove_dir_all(up.path("archive/index")).unwrap();
    eventually("the files are indexed", || {
        up.get("/v1/transfers/search?reference=x").body["unsearched"].is_null().then_some(())
    });
    check(&up);

    let bad = [
        "",
        "key=7",
        "key=&reference=",
        "reference=a&rejected=1",
        "reference=%ff",
        "reference=a&limit=201",
        "reference=a&cursor=1",
    ];
    for query in bad {
        up.get(&format!("/v1/transfers/search?{query}")).assert_problem(400, "invalid_request");
    }
}

#[test]
fn a_search_says_so_if_a_file_that_it_needs_is_gone() {
    let mut up = forgetful(Vec::new());
    let key = pay(&up, 1, 2, 5, "invoice");
    wait_until_forgotten(&up);
    let days = fs::read_dir(up.path("archive/history")).unwrap().map(|day| day.unwrap().path());
    let files = days.filter(|day| !day.ends_with("probes")).flat_map(|day| fs::read_dir(day).unwrap());
    let has_it = |path: &std::path::PathBuf| fs::read(path).unwrap().windows(7).any(|it| it == b"invoice");
    files.map(|file| file.unwrap().path()).filter(has_it).for_each(|path| fs::remove_file(path).unwrap());
    up.restart(1);
    let page = up.get(&format!("/v1/transfers/search?key={key}")).body;
    assert!(
        page["transfers"] == json!([]) && page["unsearched"]["detail"].to_string().contains("cannot be read"),
        "{page}"
    );
    let output = up.run("find --reference invoice");
    assert!(!output.status.success() && String::from_utf8_lossy(&output.stdout).starts_with("NOT SEARCHED"));
}

#[test]
fn past_balances_are_the_same_from_memory_and_from_the_archive_and_the_export_adds_up() {
    let up = forgetful(Vec::new());
    up.reshape("split", "", &["0", "1"]);
    label(&up, 1, json!({"note": "=1+1"}), 0);
    pay(&up, 1, 2, 30, "before");
    let midnight = moment();
    for n in 0..40 {
        pay(&up, n % 3 + 1, 4, 1, "after");
    }
    up.says("open 10 PNY");
    let export = || up.says(&format!("balances --at {midnight}"));
    let first = export();
    let rows = Vec::from_iter(csv::Reader::from_reader(first.as_bytes()).into_records().map(Result::unwrap));
    let mut customers = Vec::from_iter(rows.iter().filter(|row| &row[0] == "customer").map(|row| (&row[1], &row[3])));
    customers.sort();
    assert_eq!((&customers[..4], customers.len()), (&[("1", "70"), ("2", "130"), ("3", "100"), ("4", "100")][..], 9));
    assert_eq!(rows.iter().map(|row| row[3].parse::<i64>().unwrap()).sum::<i64>(), 1_000_000);
    assert!(first.ends_with("in_flight,,PNY,0,,\n") && first.contains(r#","{""note"":""=1+1""}""#), "{first}");

    wait_until_forgotten(&up);
    assert_eq!(export(), first);
    assert_eq!(all(&up, &format!("/v1/balances?at={midnight}&limit=2"), "balances").len(), rows.len() - 1);
    assert_eq!(up.says(&format!("balance 1 --at {midnight}")), "70 PNY, after entry 2\n");
    assert_eq!(up.get(&format!("/v1/accounts/10/balance?at={midnight}")).body["sequence"], 0);
    up.get(&format!("/v1/accounts/11/balance?at={midnight}")).assert_problem(404, "account_not_found");
    for path in [
        "balances",
        "balances?at=midnight",
        "balances?at=2999-01-01T00:00:00Z",
        "accounts/1/balance?at=2999-01-01T00:00:00Z",
    ] {
        up.get(&format!("/v1/{path}")).assert_problem(400, "invalid_request");
    }
}

#[test]
fn a_token_finds_only_what_it_may_read_at_either_port() {
    let mut up = Up::with_accounts(2, 4);
    let (sale, declined, other) = (pay(&up, 1, 2, 5, "r"), pay(&up, 1, 2, 500, "r"), pay(&up, 3, 4, 5, "r"));
    let hold = up.says("hold 2 7 --expires-in 10m --json");
    let (now, [shop, gate, clerk]) =
        (moment(), ["--scopes read --payers 2", "--scopes pay", "--scopes open"].map(|it| token(&up, it)));
    let of_one = ["accounts/1/holds".into(), "accounts/1/labels".into(), format!("accounts/1/balance?at={now}")];
    let of_all = ["accounts".into(), format!("balances?at={now}"), format!("transfers/search?key={sale}")];

    up.token = shop;
    assert_eq!(column(&all(&up, "/v1/accounts?limit=1", "accounts"), "id"), ["2"]);
    assert_eq!(column(&all(&up, &format!("/v1/balances?at={now}"), "balances"), "account"), ["2"]);
    assert_eq!(
        up.get("/v1/accounts/2/holds").body["holds"][0]["id"],
        serde_json::from_str::<Value>(&hold).unwrap()["id"]
    );
    let found = search(&up, "reference=r");
    assert_eq!((column(&found, "id"), &found[0]["balance"]), (vec![&*sale], &Value::Null));
    assert!([declined, other].iter().all(|key| search(&up, &format!("key={key}")).is_empty()));
    for path in of_one
        .iter()
        .map(String::as_str)
        .chain(["transfers/search?reference=r&account=1", "transfers/search?rejected=1"])
    {
        up.get(&format!("/v1/{path}")).assert_problem(403, "forbidden");
    }
    let refused = [
        "accounts",
        "accounts --among 1",
        "holds 1",
        "find --reference r",
        "find --reference r --among 2,1",
        "label 2 a=b",
    ];
    assert_eq!(refused.map(|words| up.run(words).status.success()), [false; 6]);
    assert!(
        up.says("find --reference r --among 2").contains(&sale) && up.says("accounts --among 2").contains("105 PNY")
    );

    for token in [gate, clerk] {
        up.token = token;
        of_one.iter().chain(&of_all).for_each(|path| up.get(&format!("/v1/{path}")).assert_problem(403, "forbidden"));
        let refused =
            ["accounts", "holds 1", "label 1", "find --reference r --among 1", &format!("balance 1 --at {now}")];
        assert_eq!(refused.map(|words| up.run(words).status.success()), [false; 5]);
    }
    assert_eq!(up.says("label 1 a=b"), "account 1 has a=\"b\", at version 1\n");
    assert_eq!(label(&up, 1, json!({}), 1).body, json!({"labels": {}, "version": 2}));
}
