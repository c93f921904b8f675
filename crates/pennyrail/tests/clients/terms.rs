//! References, fees and refunds, over HTTP, from the library and from the command line.

use client::{Client, Fee, Instruction, PayError, Rejection, Terms, Transfer, Wait, new_transfer_id};
use serde_json::{Value, json};

use crate::{
    history::{forgetful, wait_until_forgotten},
    up::{Answer, NODES, Up, new_key},
};

const REFERENCE: &str = "invoice \"7\", für Zoë";

pub fn post(up: &Up, key: &str, body: &Value) -> Answer {
    up.request(rand::random_range(0..NODES), "POST", "/v1/transfers", Some(key), &body.to_string())
}

pub fn with(mut body: Value, field: &str, value: Value) -> Value {
    body[field] = value;
    body
}

pub fn latest_entry(up: &Up, account: u64) -> Value {
    up.get(&format!("/v1/accounts/{account}/entries?limit=1")).body["entries"][0].take()
}

pub fn assert_balanced(up: &Up) {
    let total = up.get("/v1/audit").body["currencies"][0].take();
    assert_eq!((&total["balances"], &total["in_flight"]), (&total["supply"], &json!(0)));
}

#[test]
#[ignore = "long"]
fn one_debit_pays_eight_payees_or_none_and_keeps_its_terms_for_ever() {
    let mut up = forgetful(Vec::new());
    up.reshape("split", "", &["0", "1"]);
    let fees = Value::from_iter((3..=9).map(|to| json!({"to": to.to_string(), "amount": to})));
    let sale = json!({"from": "1", "to": "2", "amount": 58, "reference": REFERENCE, "fees": fees});

    post(&up, &new_key(), &with(sale.clone(), "amount", json!(59))).assert_problem(422, "insufficient_funds");
    let unknown = post(&up, &new_key(), &with(sale.clone(), "fees", json!([{"to": "77", "amount": 1}])));
    unknown.assert_problem(422, "unknown_account");
    assert_eq!(unknown.body["field"], "fees");
    let nine_payees = Value::from(vec![json!({"to": "3", "amount": 1}); 8]);
    post(&up, &new_key(), &with(sale.clone(), "fees", nine_payees)).assert_problem(400, "invalid_request");
    assert!((1..=9).all(|account| up.balance(account) == 100));

    let key = new_key();
    let paid = post(&up, &key, &sale).body;
    assert_eq!((&paid["status"], &paid["balance"], &paid["fees"]), (&json!("settled"), &json!(0), &fees));
    for is_forgotten in [false, true] {
        if is_forgotten {
            up.reshape("merge", "1", &[""]);
            wait_until_forgotten(&up);
            up.restart(1);
        }
        for (account, amount) in [(1, -100), (2, 58)].into_iter().chain((3..=9).zip(3..)) {
            let entry = latest_entry(&up, account);
            assert_eq!((&entry["amount"], &entry["reference"]), (&json!(amount), &json!(REFERENCE)));
            assert_eq!(entry.get("fees"), (account == 1).then_some(&fees));
        }
        let past = up.get(&format!("/v1/accounts/1/transfers/{key}")).body;
        assert!(["amount", "reference", "fees"].iter().all(|field| past[field] == sale[field]), "{past}");
        let retry = post(&up, &key, &sale);
        assert!(retry.is_replayed() && retry.body == paid, "{retry:?}");
        for (field, other) in [("reference", json!("")), ("reference", json!(null)), ("fees", json!([fees[0]]))] {
            post(&up, &key, &with(sale.clone(), field, other)).assert_problem(422, "idempotency_conflict");
        }
    }
    assert_balanced(&up);
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "long"]
async fn of_many_refunds_one_succeeds_however_much_has_been_forgotten() {
    let mut up = forgetful(Vec::new());
    let (payment, spent) = (new_key(), new_key());
    let said = up.says_first(&format!("pay 1 2 30 --key {payment} --fee 3=5 --reference trip"));
    assert!(said.starts_with("paid 30 from 1 to 2, fee of 5 to 3, reference \"trip\", leaving 65"), "{said}");
    assert_eq!(up.pay(&spent, 2, 4, 1).status, 201);
    up.reshape("split", "", &["0", "1"]);
    wait_until_forgotten(&up);

    let refund = json!({"from": "2", "to": "1", "amount": 30, "refund_of": payment});
    for (field, value, code) in [
        ("amount", json!(31), "refund_exceeds_payment"),
        ("from", json!("3"), "unknown_payment"),
        ("refund_of", json!(spent), "unknown_payment"),
    ] {
        post(&up, &new_key(), &with(refund.clone(), field, value)).assert_problem(422, code);
    }

    let rivals = [(); 10].map(|()| Instruction {
        transfer: Transfer { id: new_transfer_id(), from: 2.into(), to: 1.into(), amount: 30.try_into().unwrap() },
        terms: Terms { refund_of: payment.parse().ok(), ..Terms::default() },
    });
    let client = Client::connect(vec![up.addr(0).into()], up.credentials()).await.unwrap();
    let outcomes = client.transfer_batch(&rivals, Wait::Settled).await;
    let winner = &rivals[outcomes.iter().position(Result::is_ok).unwrap()];
    let is_late = |outcome: &&_| matches!(outcome, Err(PayError::Rejected { reason: Rejection::AlreadyRefunded, .. }));
    assert_eq!(outcomes.iter().filter(is_late).count(), 9, "{outcomes:?}");
    let mut other = winner.clone();
    other.terms.fees.push(Fee { to: 3.into(), amount: other.transfer.amount });
    assert_eq!(client.transfer(other, Wait::Settled).await, Err(PayError::Conflict));

    up.reshape("merge", "1", &[""]);
    wait_until_forgotten(&up);
    up.restart(1);
    let (key, late) = (winner.transfer.id.to_string(), new_key());
    assert!(up.says(&format!("pay 2 1 30 --key {key} --refund-of {payment}")).starts_with("already paid"));
    up.pay(&key, 2, 1, 30).assert_problem(422, "idempotency_conflict");
    post(&up, &late, &refund).assert_problem(422, "already_refunded");
    assert_eq!(up.get(&format!("/v1/accounts/2/transfers/{late}")).body["code"], "already_refunded");
    assert_eq!(latest_entry(&up, 1)["refund_of"], json!(payment));
    assert_eq!([1, 2, 3].map(|account| up.balance(account)), [95, 99, 105]);
    assert_balanced(&up);
}
