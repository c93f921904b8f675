//! One call of every kind, and one way to make them through any of the clients, the Rust library among them.

use std::time::Duration;

use client::{
    AccountId, AccountList, Amount, Client, Closing, Credentials, FeedCursor, Grant, Hold, Labels, Lifetime, Transfer,
    TransferId, Wait,
    types::{PaymentSearch, Prefix, SearchTerm, Timestamp},
};
use serde_json::{Value, json};
use tokio::runtime::Runtime;

use super::{Driver, Language, gathering::at_once, pay};
use crate::up::{Up, new_key};

/// In the past of any cluster of a test.
const PAST: &str = "2026-01-01T00:00:00Z";

/// Each succeeds once, in any order, after [`prepare`].
pub fn every_kind(hold: &str, token: &str) -> Vec<Value> {
    vec![
        pay(&new_key(), 1, 2, 1),
        json!(["hold", new_key(), { "account": "1", "amount": 1, "expires_in_s": 600 }]),
        json!(["close_account", new_key(), "3", "2"]),
        json!(["release_hold", "1", hold]),
        json!(["look_up", "1", new_key()]),
        json!(["account", "1"]),
        json!(["open_account", "5", "PNY"]),
        json!(["make_pocket", "1", "promo"]),
        json!(["caps", "1"]),
        json!(["set_frozen", "4", true, 0]),
        json!(["create_currency", "EUR", 7]),
        json!(["create_token", { "name": "till", "scopes": ["pay"] }]),
        json!(["revoke_token", token]),
        json!(["entries", "1", 100]),
        json!(["accounts", 100]),
        json!(["balances", PAST]),
        json!(["balance_at", "1", PAST]),
        json!(["find_transfers", { "rejected": "1" }]),
        json!(["holds", "1"]),
        json!(["labels", "1"]),
        json!(["set_labels", "1", {}, 0]),
        json!(["audit"]),
        json!(["changes", "now"]),
    ]
}

/// A cluster, and the calls for it.
pub fn prepare() -> (Up, Vec<Value>) {
    let (up, hold) = (Up::with_accounts(2, 4), new_key());
    let body = json!({ "account": "1", "amount": 1, "expires_in_s": 600 }).to_string();
    assert_eq!(up.request(0, "POST", "/v1/holds", Some(&hold), &body).status, 201);
    let token = up.send("POST", "/v1/tokens", json!({ "name": "doomed", "scopes": ["pay"] })).body;
    let calls = every_kind(&hold, token["id"].as_str().unwrap());
    (up, calls)
}

#[test]
fn no_kind_of_call_is_left_out() {
    let source = include_str!("../../../../../clients/python/src/pennyrail/client.py");
    let methods = source.lines().filter_map(|line| line.strip_prefix("    def ")?.split('(').next());
    // A follower only repeats `changes`.
    let mut methods = Vec::from_iter(methods.filter(|it| !it.starts_with('_') && !["close", "follow"].contains(it)));
    let calls = every_kind("", "");
    let mut kinds = Vec::from_iter(calls.iter().map(|call| call[0].as_str().unwrap()));
    methods.sort();
    kinds.sort();
    assert_eq!(kinds, methods);
}

pub enum Caller {
    Package(Driver),
    Rust(Runtime, Client),
}

impl Caller {
    /// With no language it is the Rust library.
    pub fn start(language: Option<Language>, up: &Up, nodes: &[usize], token: &str, timeout: Duration) -> Caller {
        let Some(language) = language else {
            let (runtime, seeds) = (Runtime::new().unwrap(), nodes.iter().map(|&node| up.addr(node).into()).collect());
            let client = runtime.block_on(Client::connect(seeds, Credentials::new(token))).unwrap();
            return Caller::Rust(runtime, client.with_timeout(timeout));
        };
        let urls = Vec::from_iter(nodes.iter().map(|&node| up.url(node)));
        // That is the most that Go's type holds.
        Caller::Package(Driver::start(language, &urls, token, timeout.min(Duration::from_nanos(i64::MAX as u64))))
    }

    /// Makes the calls side by side, and requires that each succeeds.
    #[track_caller]
    pub fn succeed(&mut self, calls: &[Value]) {
        let results = match self {
            Caller::Package(package) => Vec::from_iter(at_once(package, calls).into_iter().map(|result| {
                let has_failed =
                    result.get("error").is_some() || result.get("kind").is_some_and(|it| it != "committed");
                if has_failed { Err(result.to_string()) } else { Ok(()) }
            })),
            Caller::Rust(runtime, client) => {
                let tasks =
                    Vec::from_iter(calls.iter().map(|call| runtime.spawn(in_rust(client.clone(), call.clone()))));
                Vec::from_iter(
                    tasks.into_iter().map(|task| runtime.block_on(task).unwrap().map_err(|it| it.to_string())),
                )
            }
        };
        let failures = Vec::from_iter(calls.iter().zip(results).filter_map(|(call, it)| Some((&call[0], it.err()?))));
        assert!(failures.is_empty(), "{failures:?}");
    }
}

async fn in_rust(client: Client, call: Value) -> anyhow::Result<()> {
    let text = |place: usize| call[place].as_str().unwrap();
    let (account, key) = (|place| text(place).parse::<AccountId>(), |place| text(place).parse::<TransferId>());
    let (amount, past) = (Amount::try_from(1)?, Timestamp(1_767_225_600_000));
    match text(0) {
        "transfer" => {
            _ = client.transfer(Transfer { id: key(1)?, from: 1.into(), to: 2.into(), amount }, Wait::Settled).await?
        }
        "hold" => _ = client.hold(Hold { id: key(1)?, account: 1.into(), amount, expires_in: Lifetime::MAX }).await?,
        "close_account" => {
            let closing = Closing { id: key(1)?, account: account(2)?, sweep_to: account(3)? };
            _ = client.close_account(closing, Wait::Settled).await?
        }
        "release_hold" => _ = client.release_hold(account(1)?, key(2)?).await?,
        "look_up" => _ = client.look_up(account(1)?, key(2)?).await?,
        "account" => _ = client.wallet(account(1)?).await?,
        "open_account" => _ = client.open(account(1)?, text(2).parse()?).await?,
        "make_pocket" => _ = client.make_pocket(account(1)?, text(2).parse()?).await?,
        "caps" => _ = client.caps(account(1)?).await?,
        "set_frozen" => _ = client.set_frozen(account(1)?, true, 0).await?,
        "create_currency" => _ = client.issue(text(1).parse()?, amount).await?,
        "create_token" => _ = client.make_token(Grant::unlimited("till")).await?,
        "revoke_token" => _ = client.revoke_token(u64::from_str_radix(text(1), 16)?).await?,
        "entries" => _ = client.statement(account(1)?, 100, None).await?,
        "accounts" => _ = client.accounts(&AccountList::default()).await?,
        "balances" => _ = client.balances_at(past, &AccountList::default()).await?,
        "balance_at" => _ = client.balance_at(account(1)?, past).await?,
        "find_transfers" => _ = client.find_payments(&PaymentSearch::new(SearchTerm::Rejected(1.into()))).await?,
        "holds" => _ = client.open_holds(account(1)?).await?,
        "labels" => _ = client.account_details(account(1)?).await?,
        "set_labels" => _ = client.set_labels(account(1)?, Labels::default(), 0).await?,
        "audit" => {
            // An audit names the shards that it could not reach, and does not wait for them.
            while let Err(error) = client.audit().await {
                anyhow::ensure!(matches!(error, client::Error::Unaudited(_)), error);
            }
            // The packages lack this call.
            client.policy().await?;
        }
        "changes" => _ = client.changes(&FeedCursor::now(Prefix::ROOT), 1, Duration::ZERO).await?,
        other => panic!("the library is never asked for {other}"),
    }
    Ok(())
}
