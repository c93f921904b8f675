//! Batches of any requests, and the directions and pulses that a caller may ask for.

use std::{
    io::{self, Write},
    net::TcpStream,
};

use serde_json::{Value, json};

use crate::up::{NODES, Up, eventually, new_key};

fn outcomes(up: &Up, requests: Value) -> Vec<Value> {
    let answer = up.send("POST", "/v1/batch", json!({ "requests": requests }));
    assert_eq!(answer.status, 200, "{answer:?}");
    let outcomes = answer.body["outcomes"].as_array().unwrap().clone();
    assert!(outcomes.iter().zip(0..).all(|(outcome, place)| outcome["place"] == place), "{outcomes:?}");
    outcomes
}

fn get(path: &str) -> Value {
    json!({ "method": "GET", "path": path })
}

#[test]
fn each_request_of_a_mixed_batch_has_the_answer_that_it_has_alone() {
    let up = Up::with_accounts(2, 4);
    let [paid, held, refused] = [(); 3].map(|()| new_key());
    let pay = |key: &str, amount: u64| json!({ "method": "POST", "path": "/v1/transfers", "key": key, "body": { "from": "1", "to": "2", "amount": amount } });
    let hold = json!({ "account": "3", "amount": 5, "expires_in_s": 600 });
    let changes = json!([
        pay(&paid, 7),
        pay(&refused, 1000),
        { "method": "POST", "path": "/v1/holds", "key": held, "body": hold },
        { "method": "PUT", "path": "/v1/accounts/9", "body": { "currency": "PNY" } },
    ]);
    assert_eq!(Vec::from_iter(outcomes(&up, changes.clone()).iter().map(|it| &it["status"])), [201, 422, 201, 201]);
    eventually("the credit has arrived", || (up.balance(2) == 107).then_some(()));
    let release = json!({ "method": "DELETE", "path": format!("/v1/accounts/3/holds/{held}") });
    assert_eq!(outcomes(&up, json!([release])), [json!({ "place": 0, "status": 204, "key": held, "body": null })]);

    let others = [
        get("/v1/accounts/4"),
        get("/v1/accounts/8"),
        get(&format!("/v1/accounts/1/transfers/{paid}")),
        get(&format!("/v1/accounts/1/transfers/{held}")),
        pay(&paid, 8),
        pay(&new_key(), 0),
        pay("order-17", 1),
        json!({ "method": "POST", "path": "/v1/holds", "body": hold }),
        json!({ "method": "GET", "path": "/v1/accounts/4", "body": { "frozen": true } }),
    ];
    let requests = [changes.as_array().unwrap(), &others[..]].concat();
    eventually("no credit is slow to be confirmed", || {
        let alone = requests.iter().map(|request| {
            let [method, path, key] = ["method", "path", "key"].map(|field| request[field].as_str());
            let body = request.get("body").map(Value::to_string).unwrap_or_default();
            let answer = up.request(0, method.unwrap(), path.unwrap(), key, &body);
            let header = |name| answer.headers.get(name).map(|it| it.to_str().unwrap());
            json!([answer.status, answer.body, header("idempotent-replayed").map(|_| true), header("idempotency-key")])
        });
        let together = outcomes(&up, json!(requests)).into_iter();
        let together = together.map(|it| json!([it["status"], it["body"], it["replayed"], it["key"]]));
        let (alone, together) = (Vec::from_iter(alone), Vec::from_iter(together));
        let is_settled = !json!([alone, together]).to_string().contains("committed");
        is_settled.then(|| assert_eq!(together, alone))
    });
    assert_eq!(up.balance(1), 93);
}

#[test]
fn a_mixed_batch_opens_no_other_path_and_widens_no_token() {
    let mut up = Up::with_accounts(1, 2);
    let nested = json!({ "method": "POST", "path": "/v1/batch", "body": { "requests": [] } });
    let others = json!([nested, get("/v1/tokens"), get("/v1/accounts/1/entries"), get("/v1/accounts/1?limit=1")]);
    assert!(outcomes(&up, others).iter().all(|outcome| outcome["body"]["code"] == "not_found"));
    let text = json!([{ "method": "PUT", "path": "/v1/accounts/9", "body": r#"{"currency": "PNY"}"# }]);
    for malformed in [text, json!([{ "path": "/v1/accounts/1" }]), json!([["GET", "/"]]), json!(vec![get("/"); 1001])] {
        assert_eq!(up.send("POST", "/v1/batch", json!({ "requests": malformed })).body["code"], "invalid_batch");
    }

    let grant = json!({ "name": "till", "scopes": ["pay"], "payers": ["1"] });
    up.token = up.send("POST", "/v1/tokens", grant).body["token"].as_str().unwrap().into();
    let pay = |from: &str, to: &str| json!({ "method": "POST", "path": "/v1/transfers", "key": new_key(), "body": { "from": from, "to": to, "amount": 1 } });
    let open = json!({ "method": "PUT", "path": "/v1/accounts/9", "body": { "currency": "PNY" } });
    let look_up = get(&format!("/v1/accounts/2/transfers/{}", new_key()));
    let outcomes = outcomes(&up, json!([pay("1", "2"), pay("2", "1"), get("/v1/accounts/1"), open, look_up]));
    assert_eq!(Vec::from_iter(outcomes.iter().map(|outcome| &outcome["status"])), [201, 403, 403, 403, 403]);
    assert_eq!(outcomes[0]["body"].get("balance"), None);
}

#[test]
fn only_a_caller_that_asks_is_told_which_node_leads() {
    let up = Up::with_accounts(1, 1);
    assert!(!up.get("/v1/accounts/1").headers.contains_key("pennyrail-node"));
    let agent = ureq::Agent::config_builder().proxy(None).build().new_agent();
    let ask = |node: usize| {
        let request = agent.get(format!("{}/v1/accounts/1", up.url(node))).header("Prefer", "wait=5, Routing");
        let answer = request.header("Authorization", format!("Bearer {}", up.token)).call().unwrap();
        ["pennyrail-node", "pennyrail-leader"].map(|name| answer.headers().get(name).cloned())
    };
    eventually("the two followers name the third node, and the whole of the keys", || {
        let answers: [_; NODES] = std::array::from_fn(ask);
        let [leader, _] = answers.iter().find(|[_, leader]| leader.is_none())?;
        (answers.iter().filter(|[_, named]| named == leader).count() == NODES - 1).then_some(())
    });
}

#[test]
fn a_slow_request_gets_one_pulse_if_it_has_asked() {
    let up = Up::with_accounts(1, 1);
    let ask = |path: &str, connection: &str| {
        let mut socket = TcpStream::connect(up.url(0).trim_start_matches("http://")).unwrap();
        let head = format!("HTTP/1.1\r\nAuthorization: Bearer {}\r\nConnection:", up.token);
        write!(socket, "GET {path} {head} {connection}\r\n\r\nGET /healthz {head} close\r\n\r\n").unwrap();
        let text = io::read_to_string(socket).unwrap();
        assert_eq!(text.matches("HTTP/1.1 200 OK").count(), 2, "{text}");
        ["HTTP/1.1 102 Processing\r\n\r\nHTTP/1.1 200", "102 Processing", "connection: pennyrail-pulse"]
            .map(|part| text.matches(part).count())
    };
    let (quick, slow) = ("/v1/accounts/1", "/v1/changes?cursor=now&wait_ms=500");
    eventually("a page waits for an event", || (ask(slow, "keep-alive, Pennyrail-Pulse") == [1; 3]).then_some(()));
    assert_eq!(ask(slow, "keep-alive"), [0; 3]);
    eventually("a read is quick", || (ask(quick, "pennyrail-pulse") == [0, 0, 1]).then_some(()));
}

/// Callers that stay with such a node for over a second miss the limit of a failover.
#[test]
#[ignore = "long"]
#[should_panic(expected = "it has not said so in time")]
fn known_bug_2074_a_node_without_zones_says_within_a_second_that_it_is_cut_off() {
    let up = Up::start(1);
    let greet = || up.request(0, "POST", "/v1/batch", None, r#"{"requests": []}"#).status;
    greet();
    [1, 2].into_iter().for_each(|node| up.signal(node, rustix::process::Signal::KILL));
    let began = std::time::Instant::now();
    crate::up::eventually("it is refused", || (greet() == 503).then_some(()));
    assert!(began.elapsed().as_secs() < 1, "it has not said so in time");
}
