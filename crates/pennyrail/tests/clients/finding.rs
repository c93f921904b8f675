//! What support and the accountants ask: lists, past balances, searches and labels, from memory and from the archive.

use std::{collections::BTreeSet, fs, path::PathBuf, thread, time::Duration};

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

fn files_with(up: &Up, reference: &str) -> Vec<PathBuf> {
    let days = fs::read_dir(up.path("archive/history")).unwrap().map(|day| day.unwrap().path());
    let files = days.filter(|day| !day.ends_with("probes")).flat_map(|day| fs::read_dir(day).unwrap());
    let has_it = |path: &PathBuf| fs::read(path).unwrap().windows(reference.len()).any(|it| it == reference.as_bytes());
    files.map(|file| file.unwrap().path()).filter(has_it).collect()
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

/// Bug 2014.
#[test]
fn a_search_shows_payees_all_of_their_credits_and_nobody_elses() {
    let up = forgetful(Vec::new());
    let fees = [("2", 3), ("3", 2), ("3", 1), ("4", 7)].map(|(to, amount)| json!({"to": to, "amount": amount}));
    let body = json!({"from": "1", "to": "2", "amount": 25, "fees": fees, "reference": "trip"});
    assert_eq!(up.request(0, "POST", "/v1/transfers", Some(&new_key()), &body.to_string()).status, 201);
    let credits = |among: &str| {
        let page: Value =
            serde_json::from_str(&up.says(&format!("find --reference trip --among {among} --json"))).unwrap();
        let [found] = &page["transfers"].as_array().unwrap()[..] else { panic!("{page}") };
        let legs = [found].into_iter().chain(found["fees"].as_array().into_iter().flatten());
        Vec::from_iter(legs.map(|leg| format!("{} to {}", leg["amount"], leg["to"].as_str().unwrap()))).join(", ")
    };
    let expected = ["25 to 2, 3 to 2", "2 to 3, 1 to 3", "25 to 2, 3 to 2, 7 to 4", "7 to 4"];
    assert_eq!(["2", "3", "4,2", "4"].map(credits), expected);
    wait_until_forgotten(&up);
    assert_eq!(["2", "3", "4,2", "4"].map(credits), expected);
}

/// Bug 2018.
#[test]
fn an_empty_filter_is_refused_and_not_taken_for_everybody() {
    let up = Up::with_accounts(1, 2);
    for path in ["transfers/search?reference=a&account=", "transfers/search?reference=a&account", "accounts?label="] {
        up.get(&format!("/v1/{path}")).assert_problem(400, "invalid_request");
    }
}

/// Bug 2127.
#[test]
fn a_label_that_is_given_twice_is_refused() {
    let up = Up::with_accounts(1, 1);
    let body = r#"{"labels": {"tier": "gold", "t\u0069er": "tin"}, "version": 0}"#;
    up.request(0, "PUT", "/v1/accounts/1/labels", None, body).assert_problem(400, "invalid_request");
    assert_eq!(up.get("/v1/accounts/1/labels").body["version"], 0);
}

/// Bug 2021. Browsers have the decimals of CLDR, which differ for the first five.
#[test]
#[ignore = "needs Python and Node.js"]
fn the_dashboard_shows_amounts_with_the_decimals_of_iso_4217() {
    let script = r#"
        globalThis.localStorage = { getItem: () => null };
        const { money } = await import("./money.js");
        console.log("IDR HUF COP MMK IQD EUR JPY CLF XAU PNY".split(" ").map((code) => money(12345, code)).join(" "));"#;
    let mut node = std::process::Command::new("node");
    node.current_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/../http/dashboard"));
    let output = node.args(["--input-type=module", "--eval", script]).output().unwrap();
    let expected = "123.45 123.45 123.45 123.45 12.345 123.45 12,345 1.2345 12,345 12,345\n";
    assert_eq!(String::from_utf8_lossy(&output.stdout), expected, "{output:?}");
}

#[test]
fn a_search_says_so_if_a_file_that_it_needs_is_gone() {
    let mut up = forgetful(Vec::new());
    let key = pay(&up, 1, 2, 5, "invoice");
    wait_until_forgotten(&up);
    files_with(&up, "invoice").iter().for_each(|path| fs::remove_file(path).unwrap());
    up.restart(1);
    let page = up.get(&format!("/v1/transfers/search?key={key}")).body;
    assert!(
        page["transfers"] == json!([]) && page["unsearched"]["detail"].to_string().contains("cannot be read"),
        "{page}"
    );
    let output = up.run("find --reference invoice");
    assert!(!output.status.success() && String::from_utf8_lossy(&output.stdout).starts_with("NOT SEARCHED"));
}

/// Bug 1956. The account pays no more, so no later row names the file, and no node looks for it again.
#[test]
fn a_file_that_is_away_while_the_index_is_built_is_reported_and_then_searched() {
    let up = forgetful(Vec::new());
    up.reshape("split", "", &["0", "1"]);
    let key = pay(&up, 1, 2, 5, "invoice");
    wait_until_forgotten(&up);
    let files = files_with(&up, "invoice");
    // A node keeps looking for each of its files until it has written another, and has seen this one.
    for _ in 0..2 {
        (3..9).for_each(|payer| _ = pay(&up, payer, payer + 1, 1, "fare"));
        thread::sleep(Duration::from_secs(4));
    }
    let kept = Vec::from_iter(files.iter().map(|path| fs::read(path).unwrap()));
    files.iter().for_each(|path| fs::remove_file(path).unwrap());
    ["archive/marks/index", "archive/index"].iter().for_each(|it| fs::remove_dir_all(up.path(it)).unwrap());
    let page = || up.get(&format!("/v1/transfers/search?key={key}")).body;
    let indexed = eventually("the files are indexed", || Some(page()).filter(|it| !it.to_string().contains("indexed")));
    assert!(indexed["unsearched"]["detail"].to_string().contains("cannot be read"), "{indexed}");
    files.iter().zip(kept).for_each(|(path, bytes)| fs::write(path, bytes).unwrap());
    let whole = eventually("the file is indexed", || Some(page()).filter(|it| it["unsearched"].is_null()));
    assert_eq!(whole["transfers"][0]["id"], key);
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

    // Bug 2062.
    let as_json: Value = serde_json::from_str(&up.says(&format!("balances --at {midnight} --json"))).unwrap();
    assert_eq!(as_json["balances"], json!(all(&up, &format!("/v1/balances?at={midnight}"), "balances")));
    assert_eq!(as_json["in_flight"], json!({"PNY": 0}));
    for command in ["accounts".into(), format!("balances --at {midnight}")] {
        let mistyped = up.run(&format!("{command} --currency PYN"));
        assert!(!mistyped.status.success() && mistyped.stdout.is_empty(), "{mistyped:?}");
    }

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
