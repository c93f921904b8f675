//! Another user of the machine listens on a stopped node's port.

use std::{io::Read, net::TcpListener, time::Duration};

use rustix::process::Signal;

use crate::up::{Up, eventually};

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
