//! The commands in the README and the tutorial, and the programs in `examples/`, on a real cluster.

use std::{
    env,
    io::{self, BufRead, BufReader, Read, Write},
    net::{Shutdown, TcpListener, TcpStream},
    path::Path,
    process::{Child, Command, Stdio},
    thread,
};

use crate::{
    history::wait_until_forgotten,
    up::{PROGRAM, Up, eventually, new_key},
};

const ROOT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");
const README: &str = include_str!("../../../../README.md");
const TUTORIAL: &str = include_str!("../../../../docs/start.md");

/// A document's code blocks in one language.
fn blocks<'a>(document: &'a str, language: &str) -> Vec<&'a str> {
    document.split("```").skip(1).step_by(2).filter_map(|block| block.strip_prefix(language)).collect()
}

/// Runs a document's shell commands against `up`, which has other ports and another folder than the document's cluster.
fn run_commands(up: &Up, script: &str) {
    let script = script
        .replace("http://127.0.0.1:7101", up.url(0))
        .replace("data/", up.path("").to_str().unwrap())
        .replace("examples/", &format!("{ROOT}/examples/"))
        .replace("cargo run", &format!("cargo run --manifest-path {ROOT}/Cargo.toml"));
    let path = format!("{}:{}", Path::new(PROGRAM).parent().unwrap().display(), env::var("PATH").unwrap());
    let mut bash = Command::new("bash");
    bash.args(["-exo", "pipefail", "-c", &script]).env("PATH", path).env("PENNYRAIL_NODE", up.addr(0));
    assert!(bash.current_dir(up.path("")).status().unwrap().success());
}

#[test]
fn the_tutorial_shows_the_rust_example_as_it_is() {
    assert_eq!(blocks(TUTORIAL, "rust\n"), [include_str!("../../../client/examples/pay.rs")]);
}

#[test]
#[ignore = "needs curl"]
fn the_readme_makes_a_first_payment() {
    let section = README.split("\n## ").find(|section| section.starts_with("A first payment")).unwrap();
    // The first block installs the program and starts a cluster.
    let up = Up::start(1);
    run_commands(&up, &blocks(section, "sh\n")[1..].concat());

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

    eventually("four fares have arrived", || (up.balance(1002) == 1000).then_some(()));
    assert_eq!(up.balance(1001), 4000);
}

#[test]
#[ignore = "needs Python"]
fn the_fare_gate_charges_each_tap_once_through_lost_answers_and_a_crash() {
    let up = Up::with_accounts(2, 3);
    let (mute, misleading) = (proxy(up.url(0), ""), proxy(up.url(1), UNAVAILABLE));

    // The ledger makes both payments, and the gate never hears so.
    let mut crashing = gate(&up, &[&mute, &misleading], "1\n2\n");
    let verdicts = BufReader::new(crashing.stdout.take().unwrap()).lines().take(2).map(Result::unwrap);
    assert_eq!(Vec::from_iter(verdicts), ["1 open on trust", "2 open on trust"]);
    eventually("both are paid", || (up.balance(3) == 160).then_some(()));
    crashing.kill().and_then(|()| crashing.wait()).unwrap();

    assert!(gate(&up, &[&mute, &misleading, up.url(2)], "1\n1\n1\n99\n").wait_with_output().unwrap().status.success());
    eventually("the credits arrive", || (up.balance(3) == 220).then_some(()));
    assert_eq!([up.balance(1), up.balance(2)], [10, 70]);
    let outcomes = sql(&up, "SELECT outcome FROM taps");
    let mut outcomes = Vec::from_iter(outcomes.lines());
    outcomes.sort();
    assert_eq!(outcomes, ["insufficient_funds", "paid", "paid", "paid", "paid", "unknown_account"]);
}

#[test]
#[ignore = "needs Python"]
fn the_fare_gate_charges_a_tap_from_before_its_riders_forgotten_payments() {
    let up = Up::start_with(1, vec![("PENNYRAIL_RETRY_WINDOW", "500ms".into())]);
    up.says("currency PNY 1000");
    up.says("load 3 PNY --balance 100");
    let mut offline = gate(&up, &["http://127.0.0.1:1"], "1\n");
    assert_eq!(BufReader::new(offline.stdout.take().unwrap()).lines().next().unwrap().unwrap(), "1 open on trust");
    offline.kill().and_then(|()| offline.wait()).unwrap();

    assert_eq!(up.pay(&new_key(), 1, 2, 1).status, 201);
    wait_until_forgotten(&up);
    assert!(gate(&up, &[up.url(0)], "").wait().unwrap().success());
    assert_eq!([up.balance(1), up.balance(3)], [69, 130]);
}

#[test]
#[ignore = "needs Python"]
fn the_fare_gate_takes_neither_a_400_nor_a_conflict_to_mean_unpaid() {
    let up = Up::with_accounts(1, 3);
    let mut misled = gate(&up, &[&proxy(up.url(0), MALFORMED)], "nobody\n1\n");
    let verdicts = BufReader::new(misled.stdout.take().unwrap()).lines().take(2).map(Result::unwrap);
    let verdicts = Vec::from_iter(verdicts);
    eventually("the tap is paid", || (up.balance(1) == 70).then_some(()));
    misled.kill().and_then(|()| misled.wait()).unwrap();
    assert_eq!(verdicts, ["nobody closed: not a rider", "1 open on trust"]);

    // Somebody edits the fare of the unfinished tap, so its retry conflicts with the attempt that was paid.
    sql(&up, "UPDATE taps SET transfer = replace(transfer, '30', '31')");
    assert!(gate(&up, &[up.url(0)], "").wait().unwrap().success());
    assert_eq!((sql(&up, "SELECT outcome FROM taps"), up.balance(1)), ("paid\n".into(), 70));
}

/// Runs a statement on the gate's database, and gives its rows, one a line.
fn sql(up: &Up, statement: &str) -> String {
    let program = "import sqlite3, sys\n\
                   for row in sqlite3.connect('gate-1.sqlite', isolation_level=None).execute(sys.argv[1]): print(*row)";
    let output = Command::new("python3").args(["-c", program, statement]).current_dir(up.path("")).output().unwrap();
    String::from_utf8(output.stdout).unwrap()
}

fn gate(up: &Up, nodes: &[&str], taps: &str) -> Child {
    let mut python = Command::new("python3");
    python.arg(format!("{ROOT}/examples/fare_gate.py")).args(["--merchant", "3", "--fare", "30"]).args(nodes);
    python.env("PENNYRAIL_TOKEN", &up.token).current_dir(up.path(""));
    let mut gate = python.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    gate.stdin.take().unwrap().write_all(taps.as_bytes()).unwrap();
    gate
}

const UNAVAILABLE: &str = "HTTP/1.1 503 Service Unavailable\r\n\r\n{\"detail\": \"the answer was lost\"}";
const MALFORMED: &str = "HTTP/1.1 400 Bad Request\r\n\r\n{\"code\": \"invalid_request\", \"detail\": \"garbled\"}";

/// Passes each request on to a node, and once that has answered, says `instead`. Gives its own URL.
fn proxy(node: &str, instead: &'static str) -> String {
    let (listener, node) = (TcpListener::bind("127.0.0.1:0").unwrap(), node.trim_start_matches("http://").to_owned());
    let url = format!("http://{}", listener.local_addr().unwrap());
    let serve = move |mut caller: TcpStream| -> io::Result<()> {
        let mut node = TcpStream::connect(&node)?;
        let (mut from, mut to) = (caller.try_clone()?, node.try_clone()?);
        thread::spawn(move || io::copy(&mut from, &mut to));
        node.read_exact(&mut [0])?;
        caller.write_all(instead.as_bytes())?;
        caller.shutdown(Shutdown::Write)
    };
    thread::spawn(move || listener.incoming().flatten().for_each(|caller| _ = serve(caller)));
    url
}
