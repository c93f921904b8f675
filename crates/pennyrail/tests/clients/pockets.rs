//! Pockets, several caps at once, and holds that are replaced or captured in part, over HTTP and from the command line.

use serde_json::{Value, json};

use crate::{
    history::{forgetful, wait_until_forgotten},
    terms::{assert_balanced, latest_entry, post, with},
    up::{Answer, Up, eventually, new_key},
};

fn make(up: &Up, account: &str, name: &str) -> Answer {
    up.request(0, "PUT", &format!("/v1/accounts/{account}/pockets/{name}"), None, "")
}

fn await_pockets(up: &Up, account: u64, expected: Value) {
    let pockets = || up.get(&format!("/v1/accounts/{account}")).body["pockets"].take();
    eventually(&format!("account {account} has {expected}"), || (pockets() == expected).then_some(()));
}

#[test]
fn payments_that_race_spend_a_pocket_once_and_a_payout_never_takes_it() {
    let up = Up::with_accounts(2, 3);
    assert_eq!([(); 2].map(|()| make(&up, "1", "promo").status), [201, 200]);
    assert!(up.says("pay reserve:PNY 1 50 --into promo").contains("into promo=50"));
    let purchase = json!({"from": "1", "to": "2", "amount": 7, "draw": ["promo", "main"]});
    let payout = json!({"from": "1", "to": "3", "amount": 1000, "up_to": true});
    let mut transfers = vec![purchase; 20];
    transfers.insert(3, payout);
    let transfers = Vec::from_iter(transfers.into_iter().map(|it| with(it, "id", json!(new_key()))));
    let batch = up.send("POST", "/v1/transfers/batch", json!({ "transfers": transfers })).body;
    let paid = || batch["outcomes"].as_array().unwrap().iter().map(|it| &it["transfer"]);
    let drawn = |pocket| paid().filter_map(|it| it["drawn"][pocket].as_u64()).sum::<u64>();
    let (promo, cash) = (drawn("promo"), drawn("main") + paid().nth(3).unwrap()["amount"].as_u64().unwrap());
    assert!((49..=50).contains(&promo) && cash == 100, "{batch}");
    await_pockets(&up, 1, json!({"main": 0, "promo": 50 - promo}));
    assert_eq!(up.get("/v1/accounts/2").body.get("pockets"), None);
    assert_balanced(&up);
}

#[test]
fn bad_input_moves_nothing_and_a_token_without_balances_is_told_no_shares() {
    let mut up = Up::with_accounts(2, 2);
    for (account, name, status, code) in [
        ("1", "Promo", 400, "invalid_request"),
        ("reserve:PNY", "promo", 400, "invalid_request"),
        ("77", "promo", 404, "account_not_found"),
    ] {
        make(&up, account, name).assert_problem(status, code);
    }
    (0..8).for_each(|n| _ = up.says(&format!("pocket 1 p{n}")));
    make(&up, "1", "ninth").assert_problem(409, "conflict");
    post(&up, &new_key(), &json!({"from": "1", "to": "2", "amount": 5, "into": "p0"}))
        .assert_problem(422, "unknown_pocket");
    up.says("pay reserve:PNY 1 3 --into p0");
    let large: Value = up.says("hold 1 50 --expires-in 1h --json").parse().unwrap();
    assert!(up.says("balance 1").starts_with("103 PNY, 53 available\n  main: 100, 50 available\n  p0: 3\n"));

    let till: Value = up.says("token create till --scopes pay --max-amount 20 --json").parse().unwrap();
    let admin = std::mem::replace(&mut up.token, till["token"].as_str().unwrap().into());
    make(&up, "2", "promo").assert_problem(403, "forbidden");
    up.get("/v1/accounts/1/caps").assert_problem(403, "forbidden");
    let (held, paid) = (new_key(), new_key());
    let hold = json!({"account": "1", "amount": 9, "expires_in_s": 600, "draw": ["p0", "main"]});
    let open = |key: &str, hold: &Value| up.request(0, "POST", "/v1/holds", Some(key), &hold.to_string());
    open(&new_key(), &with(hold.clone(), "replaces", large["id"].clone())).assert_problem(403, "forbidden");
    let answers = [
        open(&held, &hold).body,
        post(&up, &paid, &json!({"from": "1", "to": "2", "amount": 5, "hold": held})).body,
        up.get(&format!("/v1/accounts/1/transfers/{held}")).body,
        up.get(&format!("/v1/accounts/1/transfers/{paid}")).body,
        up.says(&format!("pay 1 2 5 --hold {held} --key {paid} --json")).parse().unwrap(),
        up.says(&format!("transfer 1 {paid} --json")).parse().unwrap(),
    ];
    assert!(
        answers.iter().all(|it| it["amount"].is_u64() && it["drawn"].is_null() && it["balance"].is_null()),
        "{answers:?}"
    );
    up.token = admin.clone();
    let office: Value = up.says("token create office --scopes open,read --payers 2 --json").parse().unwrap();
    up.token = office["token"].as_str().unwrap().into();
    assert_eq!(["1", "2"].map(|account| make(&up, account, "p0").status), [403, 201]);
    assert_eq!([1, 2].map(|account| up.get(&format!("/v1/accounts/{account}/caps")).status), [403, 200]);
    up.token = admin;
    assert_eq!(latest_entry(&up, 1)["drawn"], json!({"p0": 3, "main": 2}));
}

#[test]
#[ignore = "long"]
fn every_answer_about_pockets_and_fares_is_the_same_when_it_comes_from_the_archive() {
    let (mut up, mut sent) = (forgetful(Vec::new()), Vec::new());
    up.reshape("split", "", &["0", "1"]);
    ["1", "2", "3", "4"].into_iter().for_each(|account| assert_eq!(make(&up, account, "promo").status, 201));
    let [sale, first, second] = [(); 3].map(|()| new_key());
    let grant = |to| json!({"from": "9", "to": to, "amount": 30, "into": "promo", "fees": [{"to": "8", "amount": 1}]});
    let refund = |amount| json!({"from": "5", "to": "1", "amount": amount, "refund_of": sale, "partial": true});
    let hold =
        json!({"account": "2", "amount": 20, "expires_in_s": 600, "draw": ["promo", "main"], "reference": "trip"});
    let larger = with(with(hold.clone(), "amount", json!(120)), "replaces", json!(first));
    let caps = json!([{"name": "day", "period": 7, "max": 130}, {"name": "week", "period": 1, "max": 140}]);
    let fare = json!({"from": "6", "to": "5", "amount": 150, "up_to": true, "caps": caps});
    let part = |amount| json!({"from": "2", "to": "5", "amount": amount, "hold": second, "keep_rest": true});
    let (pay, holds, close) = ("/v1/transfers", "/v1/holds", "/v1/accounts/3/close");
    for (key, path, body, field, expected) in [
        (&new_key(), pay, grant("1"), "credited", json!({"promo": 30})),
        (&new_key(), pay, grant("2"), "status", json!("settled")),
        (&new_key(), pay, grant("3"), "into", json!("promo")),
        (&new_key(), pay, grant("5"), "code", json!("unknown_pocket")),
        (
            &sale,
            pay,
            json!({"from": "1", "to": "5", "amount": 50, "draw": ["promo", "main"]}),
            "drawn",
            json!({"promo": 30, "main": 20}),
        ),
        (&new_key(), pay, refund(25), "credited", json!({"promo": 5, "main": 20})),
        (&first, holds, hold, "drawn", json!({"promo": 20})),
        (&second, holds, larger, "drawn", json!({"promo": 30, "main": 90})),
        (&new_key(), pay, part(10), "still_held", json!(110)),
        (&new_key(), pay, fare, "owed", json!(30)),
        (&new_key(), close, json!({"sweep_to": "5"}), "code", json!("unknown_pocket")),
        (&new_key(), close, json!({"sweep_to": "4"}), "swept", json!(130)),
    ] {
        let answer = up.request(1, "POST", path, Some(key), &body.to_string());
        assert!(answer.body[field] == expected && !answer.is_replayed(), "{body} got {answer:?}");
        let payer = body["from"].as_str().or(body["account"].as_str()).unwrap_or("3");
        let past = format!("/v1/accounts/{payer}/transfers/{key}");
        sent.push((path, key.clone(), body, answer.body, up.get(&past).body, past));
    }
    let feed = |up: &Up| {
        let mut events = up.get("/v1/changes?limit=10000").body["events"].as_array().unwrap().clone();
        events.retain(|event| event["account"] == "2");
        events
    };
    up.reshape("merge", "1", &[""]);
    wait_until_forgotten(&up);
    up.restart(1);

    for (path, key, body, first, looked_up, past) in sent {
        let retry = up.request(2, "POST", path, Some(&key), &body.to_string());
        assert!(retry.body == first && retry.is_replayed(), "{body} got {first}, and then {retry:?}");
        assert_eq!(up.get(&past).body, looked_up);
    }
    let events = Value::from(feed(&up));
    let shown = [(2, "pocket"), (3, "credited"), (4, "reference"), (5, "reason"), (6, "replaces"), (7, "drawn")];
    let expected =
        [json!("promo"), json!({"promo": 30}), json!("trip"), json!("replaced"), json!(first), json!({"promo": 10})];
    assert_eq!(shown.map(|(place, field)| events[place][field].clone()), expected, "{events}");
    assert_eq!(post(&up, &new_key(), &refund(25)).body["credited"], json!({"promo": 25}));
    assert_eq!(post(&up, &new_key(), &part(110)).body["still_held"], 0);
    await_pockets(&up, 1, json!({"main": 100, "promo": 30}));
    await_pockets(&up, 4, json!({"main": 200, "promo": 30}));
    assert_eq!(up.says("caps 6").trim(), "\"day\" in period 7: 100 paid\n\"week\" in period 1: 100 paid");
    assert_balanced(&up);
}

#[test]
fn a_partial_refund_of_a_capture_beyond_its_hold_returns_the_last_units_first() {
    let up = Up::with_accounts(1, 2);
    make(&up, "1", "promo");
    up.says("pay reserve:PNY 1 100 --into promo");
    let (held, paid) = (new_key(), new_key());
    let hold = json!({"account": "1", "amount": 150, "expires_in_s": 600, "draw": ["promo", "main"]});
    assert_eq!(up.request(0, "POST", "/v1/holds", Some(&held), &hold.to_string()).status, 201);
    up.says("pay reserve:PNY 1 50 --into promo");
    let capture = json!({"from": "1", "to": "2", "amount": 200, "hold": held, "draw": ["promo", "main"]});
    assert_eq!(post(&up, &paid, &capture).status, 201);
    let refund = json!({"from": "2", "to": "1", "amount": 50, "refund_of": paid, "partial": true});
    assert_eq!(post(&up, &new_key(), &refund).status, 201);
    let pockets = up.get("/v1/accounts/1").body["pockets"].take();
    assert!(pockets != json!({"main": 100, "promo": 0}), "promotional credit has become cash");
    assert_eq!(pockets, json!({"main": 50, "promo": 50}));
}
