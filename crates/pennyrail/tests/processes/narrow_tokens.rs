//! A gate's token: what it may pay, and what it may learn.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use access::{Keyring, Membership, TokenState};
use client::{
    Cap, Credentials, Denial, Error, Fee, Hold, Instruction, PayError, Rejection, Rules, Unknown, Wait, new_transfer_id,
};
use ledger::{AccountId, Fact, HoldTerm, Lifetime, Transfer};
use serde_json::{Value, json};
use server::{drill::Faults, local::ask};
use wire::{Answer, Grant, Op, Token};

use crate::{
    harness::{Bench, assert_fails, currency, eventually, wallet},
    tokens::grant,
};

const OPERATOR: u128 = 7;
const THIEF: u128 = 8;
const BALANCE: u64 = 4321;
const MAX_FARE: u64 = 500;

fn start() -> Bench {
    start_with(1)
}

fn start_with(nodes: usize) -> Bench {
    let bench = Bench::start(nodes);
    for command in
        [format!("open {OPERATOR} PNY"), format!("open {THIEF} PNY"), format!("pay reserve:PNY 1001 {BALANCE}")]
    {
        assert!(bench.run(command.split(' ')).status.success());
    }
    bench
}

fn fare(to: u128, amount: u64) -> Instruction {
    Transfer { id: new_transfer_id(), from: wallet(), to: to.into(), amount: amount.try_into().unwrap() }.into()
}

fn as_json(Instruction { transfer, terms }: &Instruction) -> Value {
    let Transfer { from, to, amount, .. } = transfer;
    let fees = Value::from_iter(terms.fees.iter().map(|fee| json!({ "to": fee.to.to_string(), "amount": fee.amount })));
    let (from, to, refund_of) = (from.to_string(), to.to_string(), terms.refund_of.map(|id| id.to_string()));
    json!({ "from": from, "to": to, "amount": amount, "reference": terms.reference, "fees": fees, "refund_of": refund_of })
}

/// Whether it was let in. The library, a request of its own and a place in a batch must all agree.
fn is_allowed(bench: &Bench, token: &Credentials, instruction: &Instruction) -> bool {
    let outcome = bench.runtime.block_on(bench.client_with(token).transfer(instruction.clone(), Wait::Settled));
    let is_allowed = outcome != Err(PayError::Unknown(Unknown::Denied(Denial::Forbidden)));
    let mut body = as_json(instruction);
    let alone = bench.http(0, token, "POST /v1/transfers", &body.to_string());
    body["id"] = json!(instruction.transfer.id.to_string());
    // The batch starts with a transfer that is allowed. It is rejected, since nobody has opened its payer.
    let harmless =
        json!({ "id": new_transfer_id().to_string(), "from": "99", "to": OPERATOR.to_string(), "amount": 1 });
    let batch = bench.http(0, token, "POST /v1/transfers/batch", &json!({ "transfers": [harmless, body] }).to_string());
    for (status, answer) in [alone, batch] {
        assert!(status != 400 && is_allowed == (status != 403), "{instruction:?} got {outcome:?} and {answer}");
    }
    is_allowed
}

#[test]
fn a_gate_pays_only_its_payees_and_no_more_than_its_largest_amount() {
    let bench = start();
    let made =
        bench.run(format!("token create gate --scopes pay --payees {OPERATOR} --max-amount {MAX_FARE}").split(' '));
    let gate = bench.cluster.admin.with_token(str::from_utf8(&made.stdout).unwrap());
    assert!(str::from_utf8(&bench.run(["token", "list"]).stdout).unwrap().contains("gate  pay to 7 up to 500"));

    let with_reference = |mut instruction: Instruction| {
        instruction.terms.reference = "trip".parse().ok();
        instruction
    };
    let with_fee = |to: u128, amount: u64| {
        let mut instruction = fare(OPERATOR, 1);
        instruction.terms.fees.push(Fee { to: to.into(), amount: amount.try_into().unwrap() });
        instruction
    };
    let as_refund = |mut instruction: Instruction| {
        instruction.terms.refund_of = Some(new_transfer_id());
        instruction
    };
    for (instruction, expected) in [
        (fare(OPERATOR, MAX_FARE), true),
        (fare(OPERATOR, MAX_FARE + 1), false),
        (fare(THIEF, 1), false),
        (with_reference(fare(OPERATOR, 1)), true),
        (with_reference(fare(OPERATOR, MAX_FARE + 1)), false),
        (with_reference(fare(THIEF, 1)), false),
        (with_fee(OPERATOR, MAX_FARE - 1), true),
        (with_fee(OPERATOR, MAX_FARE), false),
        (with_fee(THIEF, 1), false),
        (as_refund(fare(OPERATOR, MAX_FARE)), true),
        (as_refund(fare(OPERATOR, MAX_FARE + 1)), false),
        (as_refund(fare(THIEF, 1)), false),
    ] {
        assert_eq!(is_allowed(&bench, &gate, &instruction), expected, "{instruction:?}");
    }
    let stolen = bench.runtime.block_on(bench.client.account(THIEF.into())).unwrap().unwrap();
    assert_eq!(stolen.sequence, 0);
}

#[test]
fn a_gate_holds_no_more_than_its_largest_amount_and_captures_only_for_its_payees() {
    let bench = start();
    let (payees, max_amount) = (Some([OPERATOR.into()].into()), BALANCE.try_into().ok());
    let (gate, _) = bench.token(Grant { payees, max_amount, ..grant(&["pay"], None) });
    let post = |path: &str, body: Value| bench.http(0, &gate, &format!("POST /v1/{path}"), &body.to_string());
    let hold = |amount| post("holds", json!({ "account": "1001", "amount": amount, "expires_in_s": 600 }));
    assert_eq!(hold(BALANCE + 1).0, 403);
    let ((status, held), (_, beyond)) = (hold(BALANCE), hold(1));
    assert_eq!((status, &beyond["code"]), (201, &json!("too_many_holds")));
    let (larger, _) = bench.token(Grant { max_amount: (2 * BALANCE).try_into().ok(), ..grant(&["pay"], None) });
    let one_more = json!({ "account": "1001", "amount": 1, "expires_in_s": 600 });
    let (_, refused) = bench.http(0, &larger, "POST /v1/holds", &one_more.to_string());
    assert_eq!(refused["code"], "insufficient_funds");
    assert!(!beyond.to_string().contains(&BALANCE.to_string()), "{beyond}");
    assert!(!refused.to_string().contains(&BALANCE.to_string()), "{refused}");

    let capture =
        |to: u128| post("transfers", json!({ "from": "1001", "to": to.to_string(), "amount": 5, "hold": held["id"] }));
    assert_eq!([capture(THIEF).0, capture(OPERATOR).0], [403, 201]);
}

/// A key is no secret: callers may derive it from an order's number.
#[test]
fn a_gate_looks_up_only_what_it_could_have_paid() {
    let bench = start();
    let (payees, max_amount) = (Some([OPERATOR.into()].into()), MAX_FARE.try_into().ok());
    let token = |scopes| bench.token(Grant { payees: payees.clone(), max_amount, ..grant(scopes, None) }).0;
    let (gate, reader) = (token(&["pay"]), token(&["pay", "read"]));
    // It asks for more than a fare, and its cap lets it pay only 1.
    let mut capped = fare(OPERATOR, MAX_FARE + 1);
    let cap = Some(Cap { name: "fares".parse().unwrap(), period: 1, max: 1.try_into().unwrap() });
    capped.terms = capped.terms.with(Rules { up_to: true, cap, ..Rules::default() });
    for (payment, is_a_fare) in [
        (capped, false),
        (fare(OPERATOR, MAX_FARE), true),
        (fare(OPERATOR, MAX_FARE + 1), false),
        (fare(THIEF, 1), false),
    ] {
        let id = payment.transfer.id;
        bench.runtime.block_on(bench.client.transfer(payment, Wait::Settled)).unwrap();
        for (token, is_shown) in [(&gate, is_a_fare), (&reader, true)] {
            let found = bench.runtime.block_on(bench.client_with(token).look_up(wallet(), id));
            let expected = if is_shown { Ok(true) } else { Err(Error::Denied(Denial::Forbidden)) };
            assert_eq!(found.map(|past| past.is_some()), expected);
            let (status, body) = bench.http(0, token, &format!("GET /v1/accounts/1001/transfers/{id}"), "");
            assert_eq!(status, if is_shown { 200 } else { 403 }, "{body}");
        }
    }
}

#[test]
fn a_gate_closes_no_hold_above_its_largest_amount() {
    let bench = start();
    let (gate, _) = bench.token(Grant { max_amount: MAX_FARE.try_into().ok(), ..grant(&["pay"], None) });
    let (id, amount) = (new_transfer_id(), (MAX_FARE + 1).try_into().unwrap());
    bench
        .runtime
        .block_on(bench.client.hold(Hold { id, account: wallet(), amount, expires_in: Lifetime::MAX }))
        .unwrap();
    let release = |token| bench.runtime.block_on(bench.client_with(token).release_hold(wallet(), id));
    assert_eq!(release(&gate), Err(Error::Denied(Denial::Forbidden)));
    assert_eq!(bench.http(0, &gate, &format!("DELETE /v1/accounts/1001/holds/{id}"), "").0, 403);
    let capture = json!({ "from": "1001", "to": OPERATOR.to_string(), "amount": 1, "hold": id.to_string() });
    assert_eq!(bench.http(0, &gate, "POST /v1/transfers", &capture.to_string()).0, 403);

    // Repeating a release takes a look-up.
    assert_eq!([release(&bench.cluster.admin), release(&gate)], [Ok(true), Ok(true)]);
}

#[test]
fn a_rejected_capture_keeps_its_outcome_once_a_large_hold_has_that_key() {
    let bench = start();
    let (gate, _) = bench.token(Grant { max_amount: MAX_FARE.try_into().ok(), ..grant(&["pay"], None) });
    let (id, amount, mut capture) = (new_transfer_id(), (MAX_FARE + 1).try_into().unwrap(), fare(OPERATOR, 1));
    capture.terms.hold = Some(HoldTerm::Capture(id));
    let assert_rejected = || {
        let outcome = bench.runtime.block_on(bench.client_with(&gate).transfer(capture.clone(), Wait::Committed));
        assert!(matches!(outcome, Err(PayError::Rejected { .. })), "{outcome:?}");
    };
    assert_rejected();
    let hold = Hold { id, account: wallet(), amount, expires_in: Lifetime::MAX };
    bench.runtime.block_on(bench.client.hold(hold)).unwrap();
    assert_rejected();
}

/// Slow links keep the opening in flight while several of the captures arrive.
#[test]
#[ignore = "long"]
fn a_gate_closes_no_large_hold_whose_opening_is_still_being_committed() {
    let bench = start_with(3);
    let (gate, _) = bench.token(Grant { max_amount: MAX_FARE.try_into().ok(), ..grant(&["pay"], None) });
    let (gate, id, amount) = (bench.client_with(&gate), new_transfer_id(), (MAX_FARE + 1).try_into().unwrap());
    let slow = Faults { delay: Duration::from_millis(30), ..Faults::default() };
    bench.cluster.nodes.iter().for_each(|node| node.remote().set_faults(&slow).unwrap());
    let captures = Vec::from_iter((0..100).map(|turn| {
        let (gate, mut capture) = (gate.clone(), fare(OPERATOR, 1));
        capture.terms.hold = Some(HoldTerm::Capture(id));
        bench.runtime.spawn(async move {
            tokio::time::sleep(Duration::from_millis(5 * turn)).await;
            gate.transfer(capture, Wait::Committed).await
        })
    }));
    let hold = Hold { id, account: wallet(), amount, expires_in: Lifetime::MAX };
    bench.runtime.block_on(bench.client.hold(hold)).unwrap();
    captures.into_iter().for_each(|capture| _ = bench.runtime.block_on(capture).unwrap().unwrap_err());
    assert_eq!(bench.runtime.block_on(bench.client.release_hold(wallet(), id)), Ok(true));
}

#[test]
fn only_an_admin_undoes_what_a_stolen_token_did_to_an_accounts_caps() {
    let bench = start();
    let (gate, _) = bench.token(grant(&["pay", "read", "freeze"], None));
    let pay = |name: &str, period: u64| {
        let cap = json!({ "name": name, "period": period, "max": 9 });
        let body = json!({ "from": "1001", "to": OPERATOR.to_string(), "amount": 1, "cap": cap });
        bench.http(0, &gate, "POST /v1/transfers", &body.to_string()).0 == 201
    };
    assert!(pay("fares", 900) && pay("fares", 901) && (1..Cap::MAX_NAMES).all(|it| pay(&format!(" \0{it}"), 1)));
    for (wanted, cleared) in [("parking", r#"" \u00001""#), ("fares", "fares ")] {
        assert!(!bench.run_as(gate.secret().reveal(), ["clear-cap", "1001", cleared]).status.success());
        assert!(!pay(wanted, 1));
        let output = bench.run(["clear-cap", "1001", cleared]);
        assert!(output.status.success() && pay(wanted, 1), "{output:?}");
    }
}

#[test]
fn one_token_cannot_use_up_an_accounts_names_of_caps() {
    let bench = start();
    let gates = [(); 5].map(|()| bench.token(grant(&["pay"], None)).0);
    let pay = |gate: usize, name: usize| {
        let cap = json!({ "name": name.to_string(), "period": 1, "max": 9 });
        let body = json!({ "from": "1001", "to": OPERATOR.to_string(), "amount": 1, "cap": cap });
        bench.http(0, &gates[gate], "POST /v1/transfers", &body.to_string()).0 == 201
    };
    for gate in 0..4 {
        assert!((0..Cap::MAX_NAMES).all(|name| pay(gate, gate * Cap::MAX_NAMES + name)), "gate {gate}");
        assert!(!pay(gate, 99) && pay(gate, 0));
        // A copy of the account must know whose each name is.
        assert!(bench.run([["split", ""], ["merge", "0"]][gate % 2]).status.success());
        assert!(!pay(gate, 99));
    }
    assert!(!pay(4, 99) && pay(4, 63));
}

#[test]
fn a_token_is_told_a_payers_balance_only_if_it_has_a_scope_for_that() {
    let bench = start();
    for (scopes, is_told) in [(&["pay"][..], false), (&["pay", "balance"], true), (&["pay", "read"], true)] {
        let (gate, _) = bench.token(grant(scopes, None));
        // A payment that is cut short by its cap has an answer of another kind.
        let (plain, mut capped, client) = (fare(OPERATOR, 1), fare(OPERATOR, 9), bench.client_with(&gate));
        let cap = Some(Cap { name: scopes.concat().parse().unwrap(), period: 1, max: 1.try_into().unwrap() });
        capped.terms = capped.terms.with(Rules { up_to: true, cap, ..Rules::default() });
        for payment in [plain, capped] {
            let commit = bench.runtime.block_on(client.transfer(payment.clone(), Wait::Settled)).unwrap();
            let (id, balance) = (payment.transfer.id, Some(bench.balance()).filter(|_| is_told));
            assert_eq!((commit.paid(payment.transfer.amount), commit.balance), (1, balance));
            let past = bench.runtime.block_on(client.look_up(wallet(), id)).unwrap().unwrap();
            assert_eq!((past.is_concealed, past.record.entry().unwrap().balance), (!is_told, balance.unwrap_or(0)));
            let (_, past) = bench.http(0, &gate, &format!("GET /v1/accounts/1001/transfers/{id}"), "");
            assert_eq!((&past["status"], past["balance"].as_u64()), (&json!("settled"), balance));
            // A thief would read the frames themselves.
            let answer = ask(&bench.cluster.nodes[0].addr, &gate, Op::pay(payment)).unwrap();
            assert_eq!(format!("{answer:?}").contains(&format!("balance: {}", bench.balance())), is_told);
        }
        let mut body = as_json(&fare(OPERATOR, 1));
        let (_, alone) = bench.http(0, &gate, "POST /v1/transfers", &body.to_string());
        body["id"] = alone["id"].clone();
        let (_, batch) = bench.http(0, &gate, "POST /v1/transfers/batch", &json!({ "transfers": [body] }).to_string());
        for paid in [&alone, &batch["outcomes"][0]["transfer"]] {
            assert_eq!((&paid["amount"], paid["balance"].is_u64()), (&json!(1), is_told), "{paid}");
        }
    }
}

#[test]
fn holds_and_captures_are_limited_in_frames_too() {
    let bench = start();
    let (payees, max_amount) = (Some([OPERATOR.into()].into()), MAX_FARE.try_into().ok());
    let (gate, _) = bench.token(Grant { payees, max_amount, ..grant(&["pay"], None) });
    let (open, capture) = (HoldTerm::Open(Lifetime::MAX), HoldTerm::Capture(new_transfer_id()));
    for (to, amount, term, expected) in [
        (wallet().into(), MAX_FARE, open, true),
        (wallet().into(), MAX_FARE + 1, open, false),
        // The library would never send this one.
        (THIEF, 1, open, false),
        (OPERATOR, MAX_FARE, capture, true),
        (OPERATOR, MAX_FARE + 1, capture, false),
        (THIEF, 1, capture, false),
    ] {
        let mut instruction = fare(to, amount);
        instruction.terms.hold = Some(term);
        let answer = ask(&bench.cluster.nodes[0].addr, &gate, Op::pay(instruction.clone())).unwrap();
        assert_eq!(answer != Answer::Denied(Denial::Forbidden), expected, "{instruction:?} got {answer:?}");
    }
}

/// Over HTTP the node makes a refill's transfers itself, with its own rights.
#[test]
fn a_refill_of_the_cashiers_is_no_way_around_a_limit() {
    let bench = start();
    let wide = grant(&["read", "reserve"], None);
    let payees = Some([AccountId::cashier(currency(), wallet())].into());
    for (grant, status) in [
        (Grant { max_amount: 5.try_into().ok(), ..wide.clone() }, 403),
        (Grant { payees, ..wide.clone() }, 403),
        (wide, 200),
    ] {
        let answer = bench.order(0, &bench.token(grant).0, "PUT /v1/currencies/PNY/cashiers", r#"{"balance": 6}"#);
        assert_eq!(answer.0, status, "{answer:?}");
    }
}

#[test]
fn a_refills_logbook_takes_the_scope_reserve_and_no_other() {
    let (bench, logbook) = (start(), AccountId::logbook(currency()));
    let refiller = bench.client_with(&bench.token(grant(&["read", "reserve"], None)).0);
    bench.runtime.block_on(refiller.refill_cashiers(currency(), 6)).unwrap();
    assert_eq!(bench.runtime.block_on(refiller.account(logbook)).unwrap().map(|it| it.version), Some(2));

    let others = bench.token(grant(&["read", "open", "pay", "freeze"], None)).0;
    let note = Transfer { from: logbook, ..fare(THIEF, 1).transfer };
    assert!(!is_allowed(&bench, &others, &note.into()));
    let frozen = bench.runtime.block_on(bench.client_with(&others).set_frozen(logbook, true, 2));
    assert_eq!(frozen, Err(Error::Denied(Denial::Forbidden)));
}

/// Nothing could shut out the payments of such a refill.
#[test]
fn a_refill_that_may_not_use_the_logbook_pays_nobody() {
    let (bench, reserve) = (start(), AccountId::reserve(currency()));
    bench.runtime.block_on(bench.client.refill_cashiers(currency(), 6)).unwrap();
    let in_reserve = || bench.runtime.block_on(bench.client.account(reserve)).unwrap().unwrap().balance;
    let before = in_reserve();

    let narrow = bench.client_with(&bench.token(grant(&["read", "reserve"], Some(reserve))).0);
    assert_eq!(bench.runtime.block_on(narrow.refill_cashiers(currency(), 7)), Err(Error::Denied(Denial::Forbidden)));
    assert_eq!(in_reserve(), before);
}

#[test]
fn a_loads_distributors_take_the_scope_reserve() {
    let (bench, funded) = (start(), AccountId::from(5000));
    let loader = bench.token(grant(&["read", "open", "pay", "reserve"], None)).0;
    let load = bench.run_as(loader.secret().reveal(), ["load", "1", "PNY", "--balance", "5", "--first", "5000"]);
    assert!(load.status.success(), "{load:?}");
    let statement = bench.runtime.block_on(bench.client.statement(funded, 1, None)).unwrap().unwrap();
    let distributor = statement.entries[0].transfer.from;

    let others = bench.token(grant(&["read", "open", "pay", "freeze"], None)).0;
    let theft = Transfer { from: distributor, ..fare(THIEF, 1).transfer }.into();
    assert!(!is_allowed(&bench, &others, &theft) && is_allowed(&bench, &loader, &theft));
    let others = bench.client_with(&others);
    let forbidden = Some(Error::Denied(Denial::Forbidden));
    assert_eq!(bench.runtime.block_on(others.open(distributor, currency())).err(), forbidden);
    assert_eq!(bench.runtime.block_on(others.set_frozen(distributor, true, 0)).err(), forbidden);
}

/// What a node knows of a caller whose token has this grant.
fn state_of(grant: Grant) -> Arc<TokenState> {
    let membership = Membership { credentials: Credentials::new("nodes"), ..Membership::default() };
    let (keyring, secret) = (Keyring::new(&membership), access::new_secret());
    keyring.learn([Token { fingerprint: access::fingerprint(&secret), grant, revoked: false }].iter(), true);
    keyring.admit(&secret, 100).map(|permit| permit.token().clone()).unwrap_or_else(|_| panic!("the token was refused"))
}

#[test]
fn a_rejection_shows_the_balance_only_to_a_token_that_may_read() {
    let bench = start();
    for (scopes, may_read) in [(&["pay"][..], false), (&["pay", "read"], true)] {
        let (token, dear) = (bench.token(grant(scopes, None)).0, fare(OPERATOR, BALANCE + 1));
        let reason = match may_read {
            true => Rejection::InsufficientFunds { sequence: 1, balance: BALANCE },
            false => Rejection::InsufficientFundsConcealed,
        };
        let client = bench.client_with(&token);
        let pay = || bench.runtime.block_on(client.transfer(dear.clone(), Wait::Committed));
        let [fresh, replayed] = [false, true].map(|replayed| Err(PayError::Rejected { reason, replayed }));
        let (started, first) = (Instant::now(), pay());
        // A call whose leader fails or is slow is sent again, and can find its own outcome.
        let may_be_replayed = started.elapsed() > Duration::from_millis(100);
        assert!(first == fresh || (may_be_replayed && first == replayed), "{first:?}");
        assert_eq!(pay(), replayed);
        let past = bench.runtime.block_on(client.look_up(wallet(), dear.transfer.id)).unwrap().unwrap();
        assert_eq!(past.record.fact, Fact::Rejected(reason));

        let mut body = as_json(&dear);
        let (_, alone) = bench.http(0, &token, "POST /v1/transfers", &body.to_string());
        body["id"] = json!(dear.transfer.id.to_string());
        let (_, batch) = bench.http(0, &token, "POST /v1/transfers/batch", &json!({ "transfers": [body] }).to_string());
        for problem in [&alone, &batch["outcomes"][0]["problem"]] {
            assert_eq!(problem["code"], "insufficient_funds");
            assert_eq!(problem.to_string().contains(&BALANCE.to_string()), may_read, "{problem}");
        }
        let look_up = format!("GET /v1/accounts/1001/transfers/{}", dear.transfer.id);
        let (_, past) = bench.http(0, &token, &look_up, "");
        assert!(past["code"] == "insufficient_funds" && (may_read || past["balance"].is_null()), "{past}");

        // A node conceals nothing from the client that its router uses, so that client must.
        let proxy = bench.client_with(&bench.cluster.admin).on_behalf_of(&state_of(grant(scopes, None)));
        assert_eq!(bench.runtime.block_on(proxy.transfer(dear.clone(), Wait::Committed)), replayed);
        let past = bench.runtime.block_on(proxy.look_up(wallet(), dear.transfer.id)).unwrap().unwrap();
        assert_eq!(past.record.fact, Fact::Rejected(reason));
    }
}

#[test]
fn a_query_in_the_path_frees_no_payment_from_its_tokens_limits() {
    let bench = start();
    let token = bench.token(grant(&["read"], None)).0;
    let pay = |token| bench.http(0, token, "POST /v1/transfers?amount=2", &as_json(&fare(OPERATOR, 1)).to_string()).0;
    assert_eq!([pay(&token), pay(&bench.cluster.admin)], [400, 400]);
    assert_eq!(bench.http(0, &token, "GET /v1/accounts/1001?id=7", "").0, 400);
    assert_eq!(bench.balance(), BALANCE);
}

#[test]
fn a_limit_that_could_not_hold_is_refused() {
    let bench = Bench::start(1);
    let many = Vec::from_iter((1..=60).map(|id| id.to_string())).join(",");
    for (options, reason) in [
        ("admin --payees 7".into(), "an admin token cannot be limited"),
        ("admin --max-amount 5".into(), "an admin token cannot be limited"),
        ("pay --max-amount 0".into(), "max_amount: an amount is"),
        (format!("pay --payers {many} --payees {many}"), "100 at most in all"),
    ] {
        assert_fails(&bench.run(format!("token create gate --scopes {options}").split(' ')), reason);
    }
}

#[test]
fn a_token_that_is_limited_to_some_accounts_reads_only_those_at_either_port() {
    let bench = start();
    let (payment, hold) = (fare(OPERATOR, 1), new_transfer_id());
    let (id, amount) = (payment.transfer.id, payment.transfer.amount);
    bench.runtime.block_on(bench.client.transfer(payment, Wait::Settled)).unwrap();
    let opening = Hold { id: hold, account: wallet(), amount, expires_in: Lifetime::MAX };
    bench.runtime.block_on(bench.client.hold(opening)).unwrap();
    for (own, is_allowed) in [(wallet(), true), (OPERATOR.into(), false)] {
        let (token, _) = bench.token(Grant { payers: Some([own].into()), ..grant(&["read"], None) });
        let (client, status) = (bench.client_with(&token), |path: &str| bench.http(0, &token, path, "").0);
        // An escaped id takes the router, and not the fast path.
        for account in ["1001", "%31001"] {
            for part in ["", "/entries", &format!("/transfers/{id}"), &format!("/transfers/{hold}")] {
                let path = format!("GET /v1/accounts/{account}{part}");
                assert_eq!(status(&path), if is_allowed { 200 } else { 403 }, "{path}");
            }
        }
        for path in ["audit", "status", "shards", "nodes", "fleet", "policy", "currencies/PNY/cashiers/version"] {
            assert_eq!(status(&format!("GET /v1/{path}")), 403, "{path}");
        }
        assert_eq!(status("GET /metrics"), 403);
        bench.runtime.block_on(async {
            let forbidden = Some(Error::Denied(Denial::Forbidden));
            let expected = forbidden.clone().filter(|_| !is_allowed);
            assert_eq!(client.account(wallet()).await.err(), expected);
            assert_eq!(client.statement(wallet(), 1, None).await.err(), expected);
            assert_eq!(client.look_up(wallet(), id).await.err(), expected);
            assert_eq!(client.look_up(wallet(), hold).await.err(), expected);
            assert_eq!(client.audit().await.err(), forbidden);
            assert_eq!(client.status(None).await.err(), forbidden);
        });
    }
    for idle in ["read --payees 7", "read,freeze --max-amount 5"] {
        assert_fails(&bench.run(format!("token create idle --scopes {idle}").split(' ')), "limit only payments");
    }
    assert_fails(&bench.run("token create idle --scopes feed --payers 7".split(' ')), "shows them all");
}

#[test]
fn an_outcome_names_the_token_that_first_asked_wherever_it_is_shown() {
    let (bench, payment) = (start_with(3), fare(OPERATOR, 5));
    let [(gate, id), (other, _)] = [(); 2].map(|()| bench.token(grant(&["pay", "read", "feed"], None)));
    let (key, short) = (payment.transfer.id, &format!("{id:016x}")[8..]);
    let pay =
        |token| bench.runtime.block_on(bench.client_with(token).transfer(payment.clone(), Wait::Settled)).unwrap();
    assert_eq!([&gate, &other].map(|token| pay(token).replayed), [false, true]);
    let (status, over_http) = bench.http(1, &gate, "POST /v1/transfers", &as_json(&fare(OPERATOR, 6)).to_string());
    assert_eq!(status, 201);
    for node in 0..3 {
        let get = |path: &str| bench.http(node, &other, &format!("GET /v1/{path}"), "").1;
        assert_eq!(get(&format!("accounts/1001/transfers/{key}"))["token"], short);
        assert_eq!(get(&format!("accounts/1001/transfers/{}", over_http["id"].as_str().unwrap()))["token"], short);
        assert_eq!(get(&format!("transfers/search?key={key}"))["transfers"][0]["token"], short);
        assert_eq!(get("accounts/1001/entries")["entries"][0]["token"], short);
        assert_eq!(get(&format!("accounts/{OPERATOR}/entries"))["entries"][0].get("token"), None);
    }
    eventually(|| {
        let events = bench.http(2, &other, "GET /v1/changes", "").1["events"].take();
        (events.as_array()?.iter().filter(|event| event["token"] == short).count() == 2).then_some(())
    });
    let statement = String::from_utf8(bench.run(["statement", "1001"]).stdout).unwrap();
    assert!(statement.contains(&format!("by token {short}")), "{statement}");
}

#[test]
fn a_token_that_expires_loses_its_connections_and_its_feed_at_either_port() {
    let (bench, lifetime) = (start(), Duration::from_secs(8));
    let (began, expires) = (Instant::now(), new_transfer_id().date().plus(lifetime));
    let (gate, _) = bench.token(Grant { expires: Some(expires), ..grant(&["pay", "read", "feed"], None) });
    let client = bench.client_with(&gate);
    assert!(bench.runtime.block_on(client.account(wallet())).is_ok());
    let cursor = bench.http(0, &gate, "GET /v1/changes?cursor=now", "").1["cursor"].take();

    // Nothing happens in the ledger, so only the expiry can end this wait early.
    let mut feed = bench.web(0, &gate);
    let waited = feed.send(&format!("GET /v1/changes?cursor={}&wait_ms=15000", cursor.as_str().unwrap()), "");
    assert!(waited.is_none_or(|(status, _)| status == 401), "the feed has outlasted its token");
    assert!(began.elapsed() > lifetime - Duration::from_secs(1));
    assert_eq!(bench.runtime.block_on(client.account(wallet())), Err(Error::Denied(Denial::Expired)));
    let (status, problem) = bench.http(0, &gate, "POST /v1/transfers", &as_json(&fare(OPERATOR, 1)).to_string());
    assert!(status == 401 && problem["detail"].as_str().unwrap().contains("expired"), "{problem}");
    assert_eq!(bench.balance(), BALANCE);

    assert!(bench.run("token create till --scopes pay --expires-in 8h".split(' ')).status.success());
    assert_eq!(String::from_utf8(bench.run(["token", "list"]).stdout).unwrap().matches(" until 20").count(), 2);
    for (options, reason) in [
        ("admin --expires-in 8h", "an admin token cannot expire"),
        ("pay --expires-at 2020-01-01T00:00:00Z", "that time has passed"),
        ("pay --expires-at tomorrow", "expires_at: "),
        ("pay --expires-in 0s", "that time has passed"),
    ] {
        assert_fails(&bench.run(format!("token create gate --scopes {options}").split(' ')), reason);
    }
}
