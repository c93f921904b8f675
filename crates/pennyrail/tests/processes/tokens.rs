//! What a token allows, and its life through the loss of nodes.

use std::{fs, path::Path, process::Command, thread, time::Duration};

use client::{Credentials, Error, PayError, Unknown, Wait, new_transfer_id};
use ledger::{AccountId, Prefix, Query, Transfer};
use serde_json::json;
use server::local::ask;
use wire::{AdminOp, Answer, DataOp, Denial, Fingerprint, Grant, Op, Token};

use crate::harness::{Bench, PROGRAM, TEST_TIMEOUT, assert_fails, currency, eventually};

pub fn grant(scopes: &[&str], payer: Option<AccountId>) -> Grant {
    let scopes = scopes.iter().map(|scope| scope.parse().unwrap()).collect();
    Grant { scopes, payers: payer.map(|payer| [payer].into()), ..Grant::unlimited("test") }
}

fn transfer(from: AccountId) -> Transfer {
    Transfer { id: new_transfer_id(), from, to: 7.into(), amount: 1.try_into().unwrap() }
}

/// The same thing asked in frames, and over HTTP.
fn requests() -> Vec<(&'static str, Op, String, String)> {
    let (id, reserve) = (new_transfer_id(), AccountId::reserve(currency()));
    let body = |from: AccountId| json!({ "from": from.to_string(), "to": "7", "amount": 1 });
    let pay =
        |name, from| (name, Op::Data(DataOp::Pay(transfer(from))), "POST /v1/transfers".into(), body(from).to_string());
    let get = |name, op, path: &str| (name, op, format!("GET /v1/{path}"), String::new());
    let outcome = |name, payer: u128| {
        get(
            name,
            Op::Data(DataOp::Search(Query::Outcome { payer: payer.into(), id })),
            &format!("accounts/{payer}/transfers/{id}"),
        )
    };
    let mut both = [body(1001.into()), body(2002.into())];
    both.iter_mut().for_each(|body| body["id"] = json!(id.to_string()));
    let statement = Op::Data(DataOp::Search(Query::Statement {
        account: 1001.into(),
        period: ledger::Period::ALL,
        limit: 1,
        from: None,
    }));
    let (open, issue) = (Op::Data(DataOp::Open { account: 9.into(), currency: currency() }), 5.try_into().unwrap());
    let Transfer { id, from: account, amount, .. } = transfer(1001.into());
    let hold = ledger::Hold { id, account, amount, expires_in: ledger::Lifetime::MAX };
    // No account has this version, so it is allowed and changes nothing.
    let freeze = |name, account| {
        let op = Op::Data(DataOp::SetFrozen(ledger::SetFrozen { account, frozen: true, version: 9, nonce: 0 }));
        (name, op, format!("PATCH /v1/accounts/{account}"), r#"{"frozen": true, "version": 9}"#.into())
    };
    vec![
        get("read", Op::Data(DataOp::Read(1001.into())), "accounts/1001"),
        get("statement", statement, "accounts/1001/entries"),
        get("audit", Op::Admin(AdminOp::Audit), "audit"),
        get("status", Op::Admin(AdminOp::Status), "status"),
        outcome("own-outcome", 1001),
        outcome("outcome", 2002),
        pay("own-pay", 1001.into()),
        pay("pay", 2002.into()),
        (
            "batch",
            Op::Data(DataOp::Pay(transfer(2002.into()))),
            "POST /v1/transfers/batch".into(),
            json!({ "transfers": both }).to_string(),
        ),
        ("open", open, "PUT /v1/accounts/9".into(), r#"{"currency": "PNY"}"#.into()),
        (
            "hold",
            Op::pay(hold.into()),
            "POST /v1/holds".into(),
            r#"{"account": "1001", "amount": 1, "expires_in_s": 1}"#.into(),
        ),
        (
            "release",
            Op::Data(DataOp::ReleaseHold { account: hold.account, id: hold.id }),
            format!("DELETE /v1/accounts/1001/holds/{}", hold.id),
            String::new(),
        ),
        freeze("freeze", 1001.into()),
        freeze("freeze-reserve", reserve),
        pay("reserve", reserve),
        pay("cashier", AccountId::cashier(currency(), 7.into())),
        (
            "issue",
            Op::Data(DataOp::Issue { currency: currency(), supply: issue }),
            "PUT /v1/currencies/PNY".into(),
            r#"{"supply": 5}"#.into(),
        ),
        ("merge", Op::Admin(AdminOp::Merge(Prefix::ROOT)), "POST /v1/shards/merge".into(), r#"{"prefix": ""}"#.into()),
        get("tokens", Op::Admin(AdminOp::TokensAfter(None)), "tokens"),
    ]
}

#[test]
fn each_scope_allows_just_its_own_and_the_same_at_both_ports() {
    let bench = Bench::start(1);
    let everything = Vec::from_iter(requests().iter().map(|request| request.0)).join(" ");
    for (grant, expected) in [
        (grant(&["read"], None), "read statement audit status own-outcome outcome"),
        (grant(&["pay"], None), "own-outcome outcome own-pay pay batch hold release"),
        (grant(&["open"], None), "open"),
        (grant(&["open"], Some(1001.into())), ""),
        (grant(&["pay"], Some(1001.into())), "own-outcome own-pay hold release"),
        (grant(&["pay"], Some(AccountId::reserve(currency()))), ""),
        (grant(&["reserve"], None), "reserve cashier"),
        (grant(&["freeze"], None), "freeze"),
        (grant(&["freeze"], Some(2002.into())), ""),
        (grant(&["admin"], None), &everything),
    ] {
        let ((credentials, _), mut allowed) = (bench.token(grant.clone()), Vec::new());
        for (name, op, request, body) in requests() {
            let is_allowed =
                ask(&bench.cluster.nodes[0].addr, &credentials, op).unwrap() != Answer::Denied(Denial::Forbidden);
            let (status, answer) = bench.http(0, &credentials, &request, &body);
            assert!(status != 400 && is_allowed == (status != 403), "{name} with {grant:?} got {answer}");
            allowed.extend(is_allowed.then_some(name));
        }
        assert_eq!(allowed.join(" "), expected);
    }
}

#[test]
fn a_revocation_is_in_force_on_open_connections_by_the_time_that_it_is_answered() {
    let bench = Bench::start_with(3, true);
    let made = bench.run(["token", "create", "till", "--scopes", "read,reserve"]);
    let credentials = bench.cluster.admin.with_token(str::from_utf8(&made.stdout).unwrap());
    let client = bench.client_with(&credentials);
    let pay = || {
        let transfer = Transfer { to: 1001.into(), ..transfer(AccountId::reserve(currency())) };
        bench.runtime.block_on(client.transfer(transfer, Wait::Settled))
    };
    let statuses =
        || bench.cluster.nodes.iter().map(|node| bench.runtime.block_on(client.status(Some(node.addr.clone()))));
    let mut kept: Vec<_> = (0..3).map(|node| bench.web(node, &credentials)).collect();
    assert!(pay().is_ok() && statuses().all(|status| status.is_ok()));
    assert!(kept.iter_mut().all(|web| web.send("GET /v1/accounts/1001", "").unwrap().0 == 200));

    let listed = String::from_utf8(bench.run(["token", "list"]).stdout).unwrap();
    let id = listed.lines().find(|line| line.ends_with("till  read,reserve")).unwrap().split(' ').next().unwrap();
    let (status, revoked) = bench.http(1, &bench.cluster.admin, &format!("DELETE /v1/tokens/{id}"), "");
    assert_eq!((status, &revoked["unconfirmed"]), (200, &json!([])));

    // It is either refused, or closed already.
    assert!(kept.iter_mut().all(|web| web.send("GET /v1/accounts/1001", "").is_none_or(|(status, _)| status == 401)));
    assert_eq!(pay(), Err(PayError::Unknown(Unknown::Denied(Denial::Revoked))));
    assert!(statuses().all(|status| status == Err(Error::Denied(Denial::Revoked))));
    assert_eq!(bench.balance(), 1);
}

#[test]
fn a_stolen_token_cannot_hide_from_its_revocation_behind_a_decoy_with_its_id() {
    let bench = Bench::start(1);
    let (stolen, id) = bench.token(grant(&["admin"], None));
    for filler in [0, 255] {
        let mut fingerprint = Fingerprint([filler; 32]);
        fingerprint.0[..8].copy_from_slice(&id.to_be_bytes());
        let decoy = Token { fingerprint, grant: grant(&["admin"], None), revoked: false };
        ask(
            &bench.cluster.nodes[0].addr,
            &stolen,
            Op::Admin(AdminOp::PutTokenAt(bench.cluster.nodes[0].addr.clone(), decoy.into(), Default::default())),
        )
        .unwrap();
    }
    bench.runtime.block_on(bench.client.revoke_token(id)).unwrap().unwrap();
    assert_eq!(bench.http(0, &stolen, "GET /v1/tokens", "").0, 401);
}

/// Every node's credentials name the first token for ever, and no revocation can have listed a node that came later.
#[test]
fn a_node_with_an_empty_folder_does_not_take_the_revoked_first_token() {
    let mut bench = Bench::start(3);
    let (first, (heir, _)) = (bench.cluster.admin.clone(), bench.token(grant(&["admin"], None)));
    bench.client = bench.client_with(&heir);
    bench.runtime.block_on(bench.client.revoke_token(access::fingerprint(first.secret()).id())).unwrap().unwrap();

    // The thief's request is there before the newcomer has heard from anybody.
    bench.cluster.nodes[..2].iter().for_each(|node| node.pause().unwrap());
    bench.cluster.nodes[2].wipe().and_then(|()| bench.cluster.nodes[2].start()).unwrap();
    eventually(|| bench.cluster.nodes[2].remote().status().ok());
    let theft = json!({ "from": AccountId::reserve(currency()).to_string(), "to": "1001", "amount": 1 }).to_string();
    let mut web = bench.web(2, &first);
    let thief = thread::spawn(move || web.send("POST /v1/transfers", &theft));
    thread::sleep(Duration::from_millis(300));
    bench.cluster.nodes[..2].iter().for_each(|node| node.resume().unwrap());

    let answer = thief.join().unwrap();
    assert!(matches!(answer, Some((401 | 503, _))), "{answer:?}");
    expect(&bench, &[(&heir, 200), (&first, 401)]);
    assert_eq!(bench.balance(), 0);
}

#[test]
fn a_reader_is_told_that_a_transfer_between_shards_has_settled() {
    let mut bench = Bench::start(1);
    bench.cluster.split_to(2, TEST_TIMEOUT).unwrap();
    let reserve = AccountId::reserve(currency());
    let to = (1..).map(AccountId::from).find(|id| id.key().0 >> 63 != reserve.key().0 >> 63).unwrap();
    let (paid, reader) =
        (Transfer { to, ..transfer(reserve) }, bench.client_with(&bench.token(grant(&["read"], None)).0));
    bench.runtime.block_on(bench.client.open(to, currency())).unwrap();
    assert!(bench.runtime.block_on(bench.client.transfer(paid, Wait::Settled)).unwrap().receipt.is_some());
    eventually(|| bench.runtime.block_on(reader.look_up(reserve, paid.id)).unwrap().filter(|past| past.settled));
}

#[test]
fn trust_fails_if_the_token_does_not_allow_it() {
    let bench = Bench::start(1);
    let (reader, _) = bench.token(grant(&["read"], None));
    let mut trust = Command::new(PROGRAM);
    trust
        .args(["trust", "--node", bench.cluster.nodes[0].addr.as_str()])
        .env("PENNYRAIL_TOKEN", reader.secret().reveal());
    assert_fails(&trust.output().unwrap(), "do not allow that");
}

/// Waits until every node gives each token the same answer.
#[track_caller]
pub fn expect(bench: &Bench, tokens: &[(&Credentials, u16)]) {
    for node in 0..bench.cluster.nodes.len() {
        eventually(|| bench.cluster.nodes[node].remote().status().ok());
        for (credentials, status) in tokens {
            eventually(|| (bench.http(node, credentials, "GET /metrics", "").0 == *status).then_some(()));
        }
    }
}

fn contents(path: &Path) -> Vec<u8> {
    match fs::read_dir(path) {
        Ok(files) => files.flat_map(|file| contents(&file.unwrap().path())).collect(),
        Err(_) => fs::read(path).unwrap_or_default(),
    }
}

#[test]
#[ignore = "long"]
fn tokens_and_revocations_outlive_a_power_cut_and_a_lost_disk_and_are_written_nowhere() {
    let mut bench = Bench::start(3);
    let (first, (doomed, doomed_id)) = (bench.cluster.admin.clone(), bench.token(grant(&["read"], None)));
    bench.cluster.nodes[2].kill();
    let (status, made) = bench.http(0, &first, "POST /v1/tokens", r#"{"name": "heir", "scopes": ["admin"]}"#);
    assert_eq!((status, &made["unconfirmed"]), (201, &json!([bench.cluster.nodes[2].addr])));
    let heir = first.with_token(made["token"].as_str().unwrap());
    let client = bench.client_with(&heir);
    for id in [doomed_id, access::fingerprint(first.secret()).id()] {
        bench.runtime.block_on(client.revoke_token(id)).unwrap().unwrap();
    }

    // Only the second node still knows.
    bench.cluster.nodes.iter_mut().for_each(|node| node.lose_power().unwrap());
    bench.cluster.nodes[0].wipe().unwrap();
    bench.cluster.nodes.iter_mut().for_each(|node| node.start().unwrap());
    expect(&bench, &[(&doomed, 401), (&first, 401)]);
    eventually(|| {
        (bench.trust(&["--lost=n1"]).status.success() && bench.http(1, &heir, "GET /v1/tokens", "").0 == 200)
            .then_some(())
    });
    expect(&bench, &[(&heir, 200), (&doomed, 401), (&first, 401)]);

    let nodes_secret = fs::read_to_string(bench.cluster.authority.node().join("secret")).unwrap();
    for node in &bench.cluster.nodes {
        let written = [contents(&node.data), contents(&node.log), node.command.concat().into()].concat();
        let written = String::from_utf8_lossy(&written);
        assert!(written.contains("heir"));
        let secrets = [&first, &doomed, &heir].map(|it| it.secret().reveal());
        assert!(!secrets.iter().chain([&nodes_secret.trim()]).any(|secret| written.contains(secret)));
    }
}

#[test]
#[ignore = "long"]
fn no_token_is_made_without_a_majority() {
    let mut bench = Bench::start(3);
    bench.cluster.nodes[1..].iter_mut().for_each(|node| node.kill());
    let client = bench.client.with_timeout(Duration::from_secs(5));
    assert!(matches!(bench.runtime.block_on(client.make_token(grant(&["read"], None))), Err(Error::Unknown(_))));
}
