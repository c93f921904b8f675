//! A call without a key succeeds, or is refused, only if that is true of all its attempts.

use serde_json::{Value, json};

use super::{Driver, LONG, Language, committed};
use crate::{
    proxy::{Reply, proxy},
    up::{Up, new_key},
};

in_each_language![a_proxys_own_204_is_no_release, a_change_that_may_have_been_made_is_not_refused];

fn hold(package: &mut Driver) -> String {
    let key = new_key();
    committed(package.call(json!(["hold", key, { "account": "1", "amount": 5, "expires_in_s": 600 }])));
    key
}

/// The proxy's node is of another cluster, so only a call that moves on has any effect.
fn a_proxys_own_204_is_no_release(language: Language) {
    let (up, elsewhere) = (Up::with_accounts(1, 1), Up::start(1));
    let key = hold(&mut Driver::start(language, &[up.url(0)], &up.token, LONG));
    let nodes = [&proxy(elsewhere.url(0), |_| Reply::Forged(204, "")), up.url(0)];
    assert_eq!(Driver::start(language, &nodes, &up.token, LONG).call(json!(["release_hold", "1", key])), Value::Null);
    assert_eq!(up.get("/v1/accounts/1").body["available"], 100);
}

/// The first attempt takes effect, and by the second the token has been revoked.
fn a_change_that_may_have_been_made_is_not_refused(language: Language) {
    let up = Up::with_accounts(1, 1);
    let key = hold(&mut Driver::start(language, &[up.url(0)], &up.token, LONG));
    let after_a_loss = |reply: Reply, call: &Value| {
        let mut replies = [Reply::Lost].into_iter();
        let node = proxy(up.url(0), move |_| replies.next().unwrap_or(reply));
        Driver::start(language, &[&node], &up.token, LONG).call(call.clone())["error"].clone()
    };
    let revoked = Reply::Forged(401, r#"{"status": 401, "code": "unauthorized", "detail": "revoked"}"#);
    for call in [
        json!(["release_hold", "1", key]),
        json!(["set_frozen", "1", true, 0]),
        json!(["create_currency", "EUR", 7]),
        json!(["open_account", "2", "EUR"]),
        json!(["create_token", { "name": "till", "scopes": ["pay"] }]),
    ] {
        assert_eq!(after_a_loss(revoked, &call), "no_answer", "{call}");
    }
    assert_eq!(after_a_loss(revoked, &json!(["account", "1"])), "unauthorized");
    assert_eq!(after_a_loss(Reply::Faithful, &json!(["open_account", "3", "USD"])), "no_answer");
    assert_eq!(after_a_loss(Reply::Faithful, &json!(["open_account", "1", "EUR"])), "conflict");
    assert_eq!(after_a_loss(Reply::Faithful, &json!(["open_account", "x", "EUR"])), "invalid_request");
}
