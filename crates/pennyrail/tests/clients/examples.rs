//! The commands in the README and the tutorial, and the programs in `examples/`, on a real cluster.

use std::{
    collections::HashMap,
    env,
    io::{BufRead, BufReader},
    path::Path,
    process::{Command, Stdio},
};

use crate::{
    history::wait_until_forgotten,
    packages::driver::python,
    proxy::{MALFORMED, Reply, UNAVAILABLE, proxy},
    up::{PROGRAM, SUPPLY, Up, eventually, new_key},
};

pub const ROOT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");
const README: &str = include_str!("../../../../README.md");
const TUTORIAL: &str = include_str!("../../../../docs/start.md");

/// A document's code blocks in one language.
pub fn blocks<'a>(document: &'a str, language: &str) -> Vec<&'a str> {
    document.split("```").skip(1).step_by(2).filter_map(|block| block.strip_prefix(language)).collect()
}

pub fn path_with_program() -> String {
    format!("{}:{}", Path::new(PROGRAM).parent().unwrap().display(), env::var("PATH").unwrap())
}

/// Runs a document's shell commands against `up`, which has other ports and another folder than the document's cluster.
pub fn run_commands(up: &Up, script: &str) {
    let script = script
        .replace("://127.0.0.1:7101", up.url(0).trim_start_matches("http"))
        .replace("data/", up.path("").to_str().unwrap())
        .replace("examples/", &format!("{ROOT}/examples/"))
        .replace("./clients/", &format!("{ROOT}/clients/"))
        .replace("cargo run", &format!("cargo run --manifest-path {ROOT}/Cargo.toml"));
    let mut bash = Command::new("bash");
    bash.args(["-exo", "pipefail", "-c", &script]).env("PATH", path_with_program()).env("PENNYRAIL_NODE", up.addr(0));
    assert!(bash.current_dir(up.path("")).status().unwrap().success());
}

/// The README's commands, after the block that installs the program and starts a cluster.
pub fn first_payment() -> String {
    let section = README.split("\n## ").find(|section| section.starts_with("A first payment")).unwrap();
    blocks(section, "sh\n")[1..].concat()
}

#[test]
fn the_tutorial_shows_the_rust_example_as_it_is() {
    assert_eq!(blocks(TUTORIAL, "rust\n"), [include_str!("../../../client/examples/pay.rs")]);
}

#[test]
#[ignore = "needs curl"]
fn the_readme_makes_a_first_payment() {
    let up = Up::start(1);
    run_commands(&up, &first_payment());

    eventually("the fare has arrived", || (up.balance(1002) == 250).then_some(()));
    assert_eq!(up.balance(1001), 4750);
}

#[test]
#[ignore = "needs curl, jq and Python"]
fn the_tutorial_pays_by_curl_the_command_line_rust_and_python() {
    // The first block installs the program and starts a cluster.
    let (up, script) = (Up::start(1), blocks(TUTORIAL, "sh\n")[1..].concat());
    // The Rust example runs twice, and must pay its order once.
    let rust_example = script.lines().find(|line| line.starts_with("cargo run")).unwrap();
    run_commands(&up, &format!("{script}{rust_example}"));

    eventually("three fares have arrived", || (up.balance(1002) == 750).then_some(()));
    assert_eq!(up.balance(1001), 4250);
    assert_the_day_was_paid_once(&up);
}

/// What the transit wallet prints.
const THE_DAY: &str = "\
bank deposit 7741: done
welcome offer: done
morning tap in: done
first leg: done
change of trains: done
morning fare: done
coffee: done
coffee refund: done
second coffee refund: done
third coffee refund: refund_exceeds_payment
noon tap in: done
evening tap in: done
finder's sandwich: account_frozen
evening fare: done
night tap in: done
night fare: cap_exceeded
visitor's card: done
visitor's card handed in: done
kiosk payout: done
  -150   1895  evening fare
  +100   2045  second coffee refund
  +100   1945  coffee refund
  -305   1845  coffee
  -150   2150  morning fare
  -100   2300  first leg
  +400   2400  welcome offer
 +2000   2000  bank deposit 7741
0 in credit, and 400 in fares today
";

/// The transit wallet, with events that are older than anything else on the ledger.
fn wallet(up: &Up, nodes: &[&str]) -> Command {
    let mut wallet = python("examples/transit_wallet.py");
    wallet.args(["--day", "2026-01-01"]).args(nodes).env("PENNYRAIL_TOKEN", &up.token);
    wallet
}

/// Returns the notifications.
#[track_caller]
fn finish_the_day(up: &Up, nodes: &[&str]) -> String {
    let output = wallet(up, nodes).output().unwrap();
    let phone = String::from_utf8(output.stderr).unwrap();
    assert!(phone.ends_with("notification: your card is thawed\n"), "{phone}");
    assert_eq!((String::from_utf8(output.stdout).unwrap().as_str(), output.status.success()), (THE_DAY, true));
    assert_the_day_was_paid_once(up);
    phone
}

#[track_caller]
fn assert_the_day_was_paid_once(up: &Up) {
    let balances = || [2001, 2002, 2003, 2004].map(|account| up.balance(account));
    eventually("the day's credits have arrived", || (balances() == [1895, 400, 0, 5]).then_some(()));
    let rider = up.get("/v1/accounts/2001").body;
    assert_eq!((&rider["available"], &rider["frozen"]), (&1895.into(), &false.into()));
}

#[test]
#[ignore = "needs Python and Node.js"]
fn the_transit_wallet_pays_once_through_lost_answers_and_crashes() {
    let up = Up::start(2);
    // The ledger makes the first payment, and the wallet is killed without ever hearing so.
    let mute = proxy(up.url(0), |key| if key.is_some() { Reply::Lost } else { Reply::Faithful });
    let mut crashing = wallet(&up, &[&mute]).spawn().unwrap();
    eventually("the deposit is paid", || (up.get("/v1/accounts/2001").body["balance"] == 2000).then_some(()));
    crashing.kill().and_then(|()| crashing.wait()).unwrap();

    // From now on the ledger acts on every attempt, but the wallet hears only of each key's third.
    let mut attempts = HashMap::new();
    let lossy = proxy(up.url(0), move |key| {
        let Some(key) = key else { return Reply::Faithful };
        match attempts.entry(key.to_owned()).and_modify(|count| *count += 1).or_insert(1) {
            1 => Reply::Lost,
            2 => UNAVAILABLE,
            _ => Reply::Faithful,
        }
    });
    // It is killed once with a hold open, and once with the card frozen.
    for last_words in ["morning tap in", "finder's sandwich"] {
        let mut crashing = wallet(&up, &[&lossy]).stdout(Stdio::piped()).spawn().unwrap();
        let mut lines = BufReader::new(crashing.stdout.take().unwrap()).lines();
        assert!(lines.any(|line| line.unwrap().starts_with(last_words)));
        crashing.kill().and_then(|()| crashing.wait()).unwrap();
    }
    assert!(finish_the_day(&up, &[&lossy]).contains("-150 for evening fare, and today's further rides are free"));
}

#[test]
#[ignore = "needs Python and Node.js"]
fn the_transit_wallet_pays_once_with_keys_from_before_forgotten_payments() {
    let up = Up::start_with(1, vec![("PENNYRAIL_RETRY_WINDOW", "500ms".into())]);
    for words in [&format!("currency PNY {SUPPLY}"), "open 1 PNY", "open 2001 PNY", "pay reserve:PNY 1 1"] {
        up.says(words);
    }
    up.pay(&new_key(), 2001, 1, 1).assert_problem(422, "insufficient_funds");
    // The first run's keys are first attempts, and the second's are retries. Only the archive can tell which.
    for _ in 0..2 {
        wait_until_forgotten(&up);
        finish_the_day(&up, &[up.url(0)]);
    }
}

#[test]
#[ignore = "needs Python and Node.js"]
fn the_transit_wallets_support_desk_finds_what_it_is_asked() {
    let up = Up::start(2);
    finish_the_day(&up, &[up.url(0)]);
    let mut desk = python("examples/transit_support.py");
    let output =
        desk.arg(up.url(0)).env("PENNYRAIL_TOKEN", &up.token).env("PYTHONDONTWRITEBYTECODE", "1").output().unwrap();
    let said = String::from_utf8(output.stdout).unwrap();
    let wallets = up.get("/v1/accounts").body["accounts"].as_array().unwrap().clone();
    let wallets =
        wallets.iter().filter(|it| it["id"] != ledger::AccountId::reserve("PNY".parse().unwrap()).to_string());
    let held = format!("and hold {} now", wallets.map(|it| it["balance"].as_u64().unwrap()).sum::<u64>());
    let lines = [
        "card 2001 has 0 trips open",
        "sandwich, account_frozen, at token ",
        "the rider's app sees ['2001']",
        "7741: 2000 to 2001, committed",
        "7742: never came",
        &held,
    ];
    assert!(lines.iter().all(|line| said.contains(line)), "{said}{}", String::from_utf8_lossy(&output.stderr));
}

#[test]
#[ignore = "needs Python and Node.js"]
fn the_transit_wallet_takes_neither_a_400_nor_a_conflict_to_mean_unpaid() {
    let up = Up::start(1);
    let stops_with = |node: &str, advice: &str| {
        let output = wallet(&up, &[node]).output().unwrap();
        let said = String::from_utf8(output.stderr).unwrap();
        assert!(!output.status.success() && said.contains(advice), "{said}");
    };
    let garbling = proxy(up.url(0), |key| if key.is_some() { MALFORMED } else { Reply::Faithful });
    stops_with(&garbling, "bank deposit 7741 may have been paid");
    eventually("the deposit is paid", || (up.balance(2001) == 2000).then_some(()));

    // Somebody has paid with the key of the coffee, but not for a coffee.
    let key = up.says("key --order coffee --created 2026-01-01T00:00:00Z");
    assert_eq!(up.pay(key.trim(), 2001, 2003, 1).status, 201);
    stops_with(up.url(0), "coffee was sent before with other contents");
    assert_eq!(up.balance(2001), 2000 + 400 - 1 - 250);
}
