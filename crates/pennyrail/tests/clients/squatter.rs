//! Another user of the machine listens on a stopped node's port.

use std::{io::Read, net::TcpListener, time::Duration};

use rustix::process::Signal;
use serde_json::json;

use crate::{
    examples::{first_payment, run_commands},
    up::{Up, eventually},
};

/// Bug 2220.
#[test]
fn whoever_takes_a_stopped_nodes_port_is_not_told_the_secret() {
    let up = Up::start(1);
    let secret = std::fs::read_to_string(up.path("credentials/node/secret")).unwrap();
    // Bugs 2232 and 2233: the version before, and a rotation, must find the folder as they always have.
    assert!(["ca.pem", "node/ca.pem", "node/node.pem"].iter().all(|file| !up.path("credentials").join(file).exists()));
    up.signal(2, Signal::KILL);
    let squatter = eventually("the port is free", || TcpListener::bind(up.addr(2)).ok());
    for caller in squatter.incoming().take(2) {
        let (mut caller, mut heard) = (caller.unwrap(), Vec::new());
        caller.set_read_timeout(Some(Duration::from_secs(1))).unwrap();
        _ = (&mut caller).take(1 << 16).read_to_end(&mut heard);
        assert!(!String::from_utf8_lossy(&heard).contains(secret.trim()), "a node has told its secret");
    }
}

/// Runs these commands while the squatter has the first node's two ports. Each command gives up at once.
fn assert_tells_no_token(commands: &str) {
    let up = Up::start(1);
    (0..3).for_each(|node| up.signal(node, Signal::KILL));
    let ports = [up.addr(0), up.url(0).trim_start_matches("http://")];
    let squatters = ports.map(|port| eventually("the port is free", || TcpListener::bind(port).ok()));
    let hasty = r#"pennyrail() { command pennyrail "$@" --timeout 1s; }; curl() { command curl "$@" --max-time 1; }"#;
    run_commands(&up, &format!("set +e; {hasty}\n{commands}\ntrue"));
    let mut heard = Vec::new();
    for squatter in squatters {
        squatter.set_nonblocking(true).unwrap();
        squatter.incoming().map_while(Result::ok).for_each(|mut caller| _ = caller.read_to_end(&mut heard));
    }
    assert!(!heard.is_empty(), "nobody has called");
    assert!(!String::from_utf8_lossy(&heard).contains(&up.token), "a caller has told its token");
}

/// Bug 2220.
#[test]
#[ignore = "needs curl"]
fn the_readmes_commands_tell_the_squatter_no_token() {
    assert_tells_no_token(&first_payment());
}

/// Bug 2220.
#[test]
#[ignore = "long"]
fn a_caller_that_is_given_no_authority_tells_the_squatter_no_token() {
    assert_tells_no_token("export PENNYRAIL_TOKEN=$(cat data/credentials/admin.token); pennyrail balance 1");
}

/// Bug 2220. The squatter is another cluster, so it speaks TLS, and would say if it had been shown a token.
#[test]
#[ignore = "long"]
fn every_secret_of_up_is_shown_only_to_its_own_nodes() {
    let [up, squatter] = [(); 2].map(|()| Up::with_accounts(1, 1));
    let by_http = up.send("POST", "/v1/tokens", json!({ "name": "web", "scopes": ["read"] })).body;
    let nodes_own = std::fs::read_to_string(up.path("credentials/node/secret")).unwrap();
    for secret in
        [&up.token, &nodes_own, &up.says("token create till --scopes read"), by_http["token"].as_str().unwrap()]
    {
        let read = |at: &Up| at.command("balance 1").env("PENNYRAIL_TOKEN", secret).output().unwrap();
        assert!(read(&up).status.success());
        let said = String::from_utf8(read(&squatter).stderr).unwrap();
        assert!(said.contains("invalid peer certificate"), "{said}");
    }
}

#[test]
#[ignore = "needs curl"]
#[should_panic(expected = "a caller has told its token")]
fn known_bug_2220_a_caller_that_is_given_a_plain_url_tells_the_squatter_no_token() {
    assert_tells_no_token(
        r#"curl http://127.0.0.1:7101/v1/audit -H "Authorization: Bearer $(cat data/credentials/admin.token)""#,
    );
}
