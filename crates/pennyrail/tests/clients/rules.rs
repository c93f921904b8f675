//! Rules on a payment, over HTTP and from the library.

use client::{Cap, Client, Closing, Instruction, PayError, Rejection, Rules, Terms, Transfer, Wait, new_transfer_id};
use serde_json::{Value, json};

use crate::{
    history::{forgetful, wait_until_forgotten},
    terms::{assert_balanced, latest_entry, post, with},
    up::{Answer, Up, new_key},
};

fn close(up: &Up, key: &str, account: &str, sweep_to: &str) -> Answer {
    up.request(
        0,
        "POST",
        &format!("/v1/accounts/{account}/close"),
        Some(key),
        &json!({"sweep_to": sweep_to}).to_string(),
    )
}

#[test]
#[ignore = "long"]
fn every_answer_by_a_rule_is_the_same_when_it_comes_from_the_archive() {
    let (mut up, sale, mut sent) = (forgetful(Vec::new()), new_key(), Vec::new());
    assert_eq!(up.pay(&sale, 3, 4, 50).status, 201);
    let fare = |period| json!({"from": "1", "to": "2", "amount": 25, "up_to": true, "cap": {"name": "fär\"e", "period": period, "max": 30}});
    let refund = |amount| json!({"from": "4", "to": "3", "amount": amount, "refund_of": sale, "partial": true});
    let (pay, plain) = ("/v1/transfers", json!({"from": "5", "to": "6", "amount": 1}));
    for (path, body, field, expected) in [
        (pay, with(fare(5), "fees", json!([{"to": "9", "amount": 2}])), "amount", json!(25)),
        (pay, fare(5), "amount", json!(3)),
        (pay, fare(5), "code", json!("cap_exceeded")),
        (pay, fare(6), "amount", json!(25)),
        (pay, fare(4), "code", json!("cap_period_over")),
        (pay, refund(20), "refundable", json!(30)),
        (pay, refund(20), "refundable", json!(10)),
        (pay, refund(20), "code", json!("refund_exceeds_payment")),
        (pay, with(plain.clone(), "if_sequence", json!(1)), "sequence", json!(2)),
        (pay, with(plain.clone(), "if_sequence", json!(0)), "code", json!("sequence_mismatch")),
        ("/v1/accounts/5/close", json!({"sweep_to": "77"}), "code", json!("unknown_account")),
        ("/v1/accounts/5/close", json!({"sweep_to": "6"}), "swept", json!(99)),
        ("/v1/accounts/5/close", json!({"sweep_to": "6"}), "swept", json!(0)),
        (pay, plain, "code", json!("account_closed")),
    ] {
        let key = new_key();
        let answer = up.request(1, "POST", path, Some(&key), &body.to_string());
        assert!(answer.body[field] == expected && !answer.is_replayed(), "{body} got {answer:?}");
        let past = format!("/v1/accounts/{}/transfers/{key}", body["from"].as_str().unwrap_or("5"));
        sent.push((path, key, body, answer.body, up.get(&past).body, past));
    }
    assert_eq!(up.pay(&new_key(), 7, 5, 8).status, 201);
    up.reshape("split", "", &["0", "1"]);
    up.reshape("merge", "1", &[""]);
    wait_until_forgotten(&up);
    up.restart(1);

    for (path, key, body, first, looked_up, past) in sent {
        let retry = up.request(2, "POST", path, Some(&key), &body.to_string());
        assert!(retry.body == first && retry.is_replayed(), "{body} got {first}, and then {retry:?}");
        assert_eq!(up.get(&past).body, looked_up);
        let other = if path == pay { with(body, "if_sequence", json!(9)) } else { json!({"sweep_to": "8"}) };
        up.request(0, "POST", path, Some(&key), &other.to_string()).assert_problem(422, "idempotency_conflict");
    }
    assert_eq!(post(&up, &new_key(), &fare(6)).body["amount"], 5);
    post(&up, &new_key(), &refund(11)).assert_problem(422, "refund_exceeds_payment");
    post(&up, &new_key(), &with(refund(1), "partial", json!(false))).assert_problem(422, "already_refunded");
    assert_eq!(post(&up, &new_key(), &refund(10)).body["refundable"], 0);
    assert_eq!((latest_entry(&up, 1)["asked"].take(), latest_entry(&up, 2).get("cap")), (json!(25), None));
    assert_eq!(close(&up, &new_key(), "5", "6").body["swept"], 8);
    assert_eq!(
        [5, 6].map(|id| up.get(&format!("/v1/accounts/{id}")).body["closed"].take()),
        [json!(true), Value::Null]
    );
    assert_balanced(&up);
}

#[tokio::test(flavor = "multi_thread")]
async fn fares_that_race_fill_a_cap_exactly_and_only_a_token_that_may_freeze_can_close() {
    let mut up = Up::with_accounts(2, 2);
    let client = Client::connect(vec![up.addr(0).into()], up.credentials()).await.unwrap();
    let (amount, cap) =
        (9.try_into().unwrap(), Cap { name: "fares".parse().unwrap(), period: 1, max: 70.try_into().unwrap() });
    let fares = [(); 40].map(|()| Instruction {
        transfer: Transfer { id: new_transfer_id(), from: 1.into(), to: 2.into(), amount },
        terms: Terms::default().with(Rules { up_to: true, cap: Some(cap.clone()), ..Rules::default() }),
    });
    let paid = client.transfer_batch(&fares, Wait::Settled).await.into_iter().map(|outcome| match outcome {
        Err(PayError::Rejected { reason: Rejection::CapExceeded, .. }) => 0,
        outcome => outcome.unwrap().paid(amount),
    });
    assert_eq!((paid.sum::<u64>(), up.balance(1)), (70, 30));

    let plain = json!({"from": "1", "to": "2", "amount": 1});
    for (field, wrong) in [
        ("up_to", json!(1)),
        ("partial", json!(true)),
        ("if_sequence", json!(-1)),
        ("cap", json!(["fares", 1, 70])),
        ("cap", json!({"name": "", "period": 1, "max": 70})),
        ("cap", json!({"name": "fares", "period": "1", "max": 70})),
        ("cap", json!({"name": "fares", "period": 1})),
    ] {
        let answer = post(&up, &new_key(), &with(plain.clone(), field, wrong));
        assert!(answer.status == 400 && answer.body["detail"].to_string().contains(field), "{answer:?}");
    }
    for (account, sweep_to) in [("1", "1"), ("reserve:PNY", "1")] {
        close(&up, &new_key(), account, sweep_to).assert_problem(400, "invalid_request");
    }
    let tokens = [
        json!({"scopes": ["pay"]}),
        json!({"scopes": ["freeze"]}),
        json!({"scopes": ["pay", "freeze"], "max_amount": 500}),
    ]
    .map(|grant| up.send("POST", "/v1/tokens", with(grant, "name", json!("narrow"))).body["token"].take());
    for token in tokens {
        up.token = token.as_str().unwrap().into();
        close(&up, &new_key(), "1", "2").assert_problem(403, "forbidden");
    }
    let closing = Closing { id: new_transfer_id(), account: 1.into(), sweep_to: 2.into() };
    assert_eq!(client.close_account(closing, Wait::Settled).await.map(|closed| closed.swept), Ok(30));
    assert!(client.account(1.into()).await.unwrap().unwrap().closed);
}
