//! The command line.

use std::{fs::File, process::Output};

use serde_json::Value;

use crate::up::{Up, eventually, new_key};

#[track_caller]
fn assert_fails(output: Output, hint: &str) {
    let error = String::from_utf8(output.stderr).unwrap();
    assert!(!output.status.success() && error.contains(hint), "{error}");
}

#[test]
fn a_person_can_do_the_whole_job() {
    let up = Up::start(1);
    let json = |words: &str| serde_json::from_slice::<Value>(&up.run(&format!("{words} --json")).stdout).unwrap();

    assert_eq!(json("currency PNY 100000")["supply"], 100_000);
    assert_eq!(up.says("open 5000 PNY"), "account 5000 opened, in PNY\n");
    let pay = format!("pay reserve:PNY 5000 250 --key {}", new_key());
    assert!(up.says_first(&pay).starts_with("paid 250 "));
    assert!(up.says(&pay).starts_with("already paid 250 "));
    assert_eq!(up.says("balance 5000"), "250 PNY\n");
    assert_eq!(json("balance 5000"), up.get("/v1/accounts/5000").body);

    assert_eq!(json("split *")["into"], serde_json::json!(["0", "1"]));
    up.wait_for_shards(&["0", "1"]);
    let tree = up.says("shards");
    let branches: Vec<_> = tree.lines().map(|line| line.split("  epoch").next().unwrap()).collect();
    assert_eq!(branches, ["*", "├─ 0*", "└─ 1*"]);

    up.says("load 2000 PNY --balance 10");
    up.says("load 3000 PNY --balance 10");
    assert_eq!(up.says("balance reserve:PNY"), "69750 PNY\n", "loading again pays nobody twice");
    assert_eq!([1, 2000, 3000].map(|account| up.balance(account)), [10; 3]);

    eventually("the merge begins", || up.run("merge 0").status.success().then_some(()));
    up.wait_for_shards(&[""]);

    up.says("policy --split-above 9000");
    eventually("the policy has spread", || (json("policy")["split_above"] == 9000).then_some(()));
    assert_eq!(json("policy --split-above auto")["split_above"], Value::Null);
    assert_fails(up.run("trust"), "the nodes' secret");
    let secret = std::fs::read_to_string(up.path("credentials/node/secret")).unwrap();
    let trusted = up.command("trust --json").env("PENNYRAIL_TOKEN", secret).output().unwrap().stdout;
    assert_eq!(serde_json::from_slice::<Value>(&trusted).unwrap()["nodes"].as_array().unwrap().len(), 3);

    assert_eq!(json("pay 1 2 11")["code"], "insufficient_funds");
    assert_fails(up.run("pay 1 2 11"), "top it up");
    assert_fails(up.run("pay 1 2 -1"), "whole number");
    assert_fails(up.run("pay 1 1 5"), "different accounts");
    assert_fails(up.run("balance 9999"), "no account 9999");
    assert_fails(up.run("load 1 PNY --first 7000 --balance 70000"), "the reserve has only 69750 left");
    assert_fails(up.run("balance 1 --node 127.0.0.1:1"), "cannot connect to 127.0.0.1:1");
    assert_fails(up.run(&format!("balance 1 --node 127.0.0.1:{}", up.base_port + 1)), "not its HTTP port");
}

#[test]
#[ignore = "long"]
fn a_load_that_was_killed_can_be_finished_with_not_a_penny_to_spare() {
    const ACCOUNTS: u64 = 200_000;
    let up = Up::start(2);
    up.says(&format!("currency PNY {}", 3 * ACCOUNTS));
    let load = format!("load {ACCOUNTS} PNY --balance 3 --node {}", up.addr(0));
    let mut first = up.command(&load).spawn().unwrap();
    eventually("some are funded", || (up.get("/v1/accounts/1").body["balance"] == 3).then_some(()));
    first.kill().unwrap();
    first.wait().unwrap();

    up.says(&load);
    assert_eq!(up.says("balance reserve:PNY"), "0 PNY\n");
    assert!((1..=ACCOUNTS).step_by(997).all(|account| up.balance(account) == 3));
}

#[test]
#[ignore = "long"]
fn loads_that_overlap_and_run_at_once_fund_each_account_once() {
    let up = Up::start(2);
    up.says("currency PNY 1000000");
    let load = |first| up.command(&format!("load 4000 PNY --balance 7 --first {first}")).spawn().unwrap();
    for mut load in [1, 1, 2001].map(load) {
        assert!(load.wait().unwrap().success());
    }
    assert_eq!(up.says("balance reserve:PNY"), format!("{} PNY\n", 1_000_000 - 6000 * 7));
    assert!((1..=6000).step_by(31).all(|account| up.balance(account) == 7));
}

#[test]
fn a_payment_or_a_hold_whose_result_is_never_printed_has_printed_its_key() {
    let up = Up::with_accounts(1, 2);
    for (command, repeated) in [("pay 1 2 10", "already paid"), ("hold 1 10 --expires-in 1h", "already held")] {
        let command = format!("{command} --timeout 60s");
        let failed = up.command(&command).stdout(File::create("/dev/full").unwrap()).output().unwrap();
        let said = String::from_utf8(failed.stderr).unwrap();
        let (_, key) = said.lines().next().unwrap().split_once("--key ").expect("no key was printed");
        assert!(up.says(&format!("{command} --key {key}")).starts_with(repeated));
    }
}

#[test]
#[ignore = "long"]
fn a_command_that_made_its_own_key_never_says_that_it_was_done_already() {
    let up = Up::with_accounts(1, 2);
    for (command, done) in [("pay 1 2 10", "paid 10 "), ("hold 1 10 --expires-in 1h", "held 10 ")] {
        let run = |leader| up.says(&format!("{command} --timeout 60s --node {}", up.addr(leader)));
        let said = up.while_its_leader_is_alone(run);
        assert!(said.starts_with(done), "{said}");
    }
    assert_eq!(up.says("balance 1"), "90 PNY, 80 available\n");
}

#[test]
fn a_payment_takes_every_rule_and_an_account_can_be_closed() {
    let up = Up::with_accounts(2, 3);
    let (sale, closing) = (new_key(), new_key());
    let fare = format!("pay 1 2 80 --up-to --cap zone:a:7:50 --if-sequence 1 --key {sale}");
    let terms = r#"from 1 to 2, up to 80, under the cap "zone:a" of 50 in period 7, at sequence 1"#;
    assert_eq!(up.says_first(&fare), format!("paid 50 {terms}, leaving 50 (settled, key {sale})\n"));
    assert!(up.says(&fare).starts_with("already paid 50 "));
    assert!(up.says(&format!("transfer 1 {sale}")).starts_with(&format!("50 {terms}")));

    let refund = |amount| format!("pay 2 1 {amount} --refund-of {sale} --partial");
    assert!(
        up.says(&refund(20)).contains("30 still refundable") && up.says(&refund(25)).contains(" 5 still refundable")
    );
    let code = |words: &str| {
        let output = up.run(&format!("{words} --json"));
        assert!(!output.status.success(), "{words}");
        serde_json::from_slice::<Value>(&output.stdout).unwrap()["code"].clone()
    };
    assert_eq!(code(&refund(6)), "refund_exceeds_payment");
    assert_eq!(code("pay 1 2 1 --cap zone:a:7:50"), "cap_exceeded");
    assert_eq!(code("pay 1 2 1 --if-sequence 1"), "sequence_mismatch");
    assert_eq!(code(&fare.replace("--up-to ", "")), "idempotency_conflict");
    for (options, hint) in [
        ("--partial", "--refund-of"),
        ("--cap fares:700", "such as fares:20270108:700"),
        ("--cap fares:2027-01-08:700", "period is a whole number"),
        ("--cap :1:700", "1 to 32 bytes"),
        ("--cap fares:1:0", "from 1"),
        ("--if-sequence 9007199254740992", "2^53"),
    ] {
        assert_fails(up.run(&format!("pay 1 2 1 {options}")), hint);
    }

    let close = format!("close 1 --sweep-to 3 --key {closing}");
    assert_fails(up.run("close reserve:PNY --sweep-to 3"), "cannot be closed");
    assert_eq!(up.says_first(&close), format!("closed 1, and swept 95 to 3 (settled, key {closing})\n"));
    assert!(up.says(&close).starts_with("already closed 1, and swept 95 "));
    assert_eq!([1, 3].map(|it| up.says(&format!("balance {it}"))), ["0 PNY, closed\n", "195 PNY\n"]);
    assert_eq!(code("pay 1 2 1"), "account_closed");
    assert!(up.says("statement 1 --limit 1").contains("closing the account"));
}
