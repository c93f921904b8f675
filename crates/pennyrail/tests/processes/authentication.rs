//! Each way into a node, tried with every kind of credential, in the clear and over TLS.

use std::{
    fs,
    io::{Read, Write},
    net::TcpStream,
    path::Path,
    process::Command,
};

use access::{Authority, Credentials, Membership, Stream};
use rustls::{ClientConnection, StreamOwned};
use server::local::ask;
use wire::{AdminOp, Answer, DataOp, Denial, Grant, Hello, Op, PeerMessage, PeerOp, Policy, Request, Secret};

use crate::harness::{Bench, PROGRAM, Running, TEST_TIMEOUT, assert_fails, eventually, run};

fn another_cluster(bench: &Bench) -> Authority {
    let dir = bench.dir.path().join("theirs");
    assert!(run([Path::new("credentials"), &dir]).status.success());
    Authority(dir)
}

#[test]
#[ignore = "long"]
fn no_port_lets_in_a_token_that_is_missing_wrong_revoked_or_another_clusters() {
    for tls in [false, true] {
        let bench = Bench::start_with(3, tls);
        let (admin, theirs) = (&bench.cluster.admin, another_cluster(&bench).admin().unwrap());
        let (revoked, id) = bench.token(Grant::unlimited("gone"));
        bench.runtime.block_on(bench.client.revoke_token(id)).unwrap();
        let nearly = &admin.secret().reveal()[1..];

        for (index, node) in bench.cluster.nodes.iter().enumerate() {
            for (credentials, denial) in [
                (admin.with_token(""), Denial::NoToken),
                (admin.with_token(nearly), Denial::UnknownToken),
                (revoked.clone(), Denial::Revoked),
                (admin.with_token(theirs.secret().reveal()), Denial::UnknownToken),
            ] {
                assert_eq!(ask(&node.addr, &credentials, Op::Data(DataOp::Routes)).unwrap(), Answer::Denied(denial));
                let status = |request| bench.http(index, &credentials, request, "").0;
                for request in ["GET /v1/accounts/1001", "POST /v1/transfers", "GET /metrics", "GET /drill/status"] {
                    assert_eq!(status(request), 401, "{request} with {denial:?}");
                }
                assert_eq!(["GET /healthz", "GET /openapi.json"].map(status), [200; 2]);
            }
            assert!(matches!(ask(&node.addr, admin, Op::Data(DataOp::Routes)), Ok(Answer::Routes(_))));
            assert_eq!(bench.http(index, admin, "GET /drill/status", "").0, 200);
            // Nor does a client tell its token to a node that is not of its cluster.
            assert!(ask(&node.addr, &theirs.with_token(admin.secret().reveal()), Op::Data(DataOp::Routes)).is_err());
            assert_eq!(
                ask(&node.addr, &Credentials::new(admin.secret().reveal()), Op::Data(DataOp::Routes)).is_ok(),
                !tls
            );
        }
    }
}

/// Goes by the API's own description, so that a path added later is tried too.
#[test]
fn every_path_is_as_shut_as_its_description_says() {
    let bench = Bench::start(1);
    let (nobody, (reader, _)) = (Credentials::default(), bench.token(crate::tokens::grant(&["read"], None)));
    let (_, description) = bench.http(0, &nobody, "GET /openapi.json", "");
    let mut open = Vec::new();
    for (path, operations) in description["paths"].as_object().unwrap() {
        for (method, operation) in operations.as_object().unwrap() {
            let request = format!("{} {}", method.to_uppercase(), path.replace(['{', '}'], ""));
            let is_open = bench.http(0, &nobody, &request, "").0 != 401;
            assert_eq!(is_open, operation["security"].is_null(), "{request}");
            open.extend(is_open.then(|| request.clone()));
            let needs_another_scope = operation["security"][0]["token"][0].as_str().is_some_and(|it| it != "read");
            assert_eq!(bench.http(0, &reader, &request, "").0 == 403, needs_another_scope, "{request}");
        }
    }
    assert_eq!(open, ["GET /healthz", "GET /readyz", "GET /servez"]);
    assert_eq!(bench.http(0, &reader, "PUT /drill/holds", "[]").0, 403);
}

/// Poses as a node, and sends a packet that would set a policy. Returns once the node has hung up, or has obeyed.
fn pose_as_node(bench: &Bench, shown: &Membership, secret: &Secret, mark: u32) -> bool {
    let status = || bench.cluster.nodes[0].remote().status().unwrap();
    let policy = Policy { split_above: Some(mark), ..status().policy };
    let version = bench.runtime.block_on(bench.client.policy_version()).unwrap();
    let op = Op::Admin(AdminOp::EditPolicyIf(Box::new(policy.into()), Vec::new(), version));
    let request = PeerMessage::Request(Request::new(1, false, op));
    let packet = crate::links::packet(status().cluster_config.map(|cluster_config| cluster_config.cluster), request);
    let mut bytes = Vec::new();
    wire::encode(&Hello::Node("127.0.0.1:1".into(), secret.clone()), &mut bytes);
    wire::encode(&packet, &mut bytes);

    let socket = TcpStream::connect(bench.cluster.nodes[0].addr.as_str()).unwrap();
    socket.set_read_timeout(Some(TEST_TIMEOUT / 60)).unwrap();
    let mut stream: Box<dyn Stream> = match &shown.links {
        Some(tls) => {
            Box::new(StreamOwned::new(ClientConnection::new(tls.clone(), access::node_name()).unwrap(), socket))
        }
        None => shown.credentials.wrap(socket).unwrap(),
    };
    _ = stream.write_all(&bytes);
    eventually(|| {
        // A node that is let in is sent bytes too, so only the end of them is a refusal.
        let read = stream.read_to_end(&mut Vec::new());
        let is_open = read.is_err_and(|error| error.kind() == std::io::ErrorKind::WouldBlock);
        let has_obeyed = status().policy.split_above == Some(mark);
        (has_obeyed || !is_open).then_some(has_obeyed)
    })
}

#[test]
#[ignore = "long"]
fn only_a_node_of_the_cluster_is_heard_as_one() {
    for tls in [false, true] {
        let bench = Bench::start_with(1, tls);
        let (ours, theirs) = (bench.cluster.authority.node(), another_cluster(&bench).node());
        let (member, admin) = (Membership::read(&ours).unwrap(), &bench.cluster.admin);
        let (secret, their_secret) = (member.secret().unwrap(), fs::read_to_string(theirs.join("secret")).unwrap());
        for wrong in [&Secret::default(), admin.secret(), &their_secret.as_str().into()] {
            assert!(!pose_as_node(&bench, &member, wrong, 1));
        }
        if tls {
            // Even the right secret is not enough with no certificate, or with another cluster's.
            assert!(!pose_as_node(&bench, &Membership { links: None, ..member.clone() }, secret, 2));
            assert!(!pose_as_node(&bench, &Membership::default(), secret, 3));
            fs::copy(ours.join("ca.pem"), theirs.join("ca.pem")).unwrap();
            assert!(!pose_as_node(&bench, &Membership::read(&theirs).unwrap(), secret, 4));
        }
        let node_only = ask(&bench.cluster.nodes[0].addr, admin, Op::Peer(PeerOp::Capacity));
        assert_eq!(node_only.unwrap(), Answer::Denied(Denial::Forbidden));
        assert!(pose_as_node(&bench, &member, secret, 5));
    }
}

#[test]
fn a_node_with_another_clusters_credentials_is_told_so_and_never_joins() {
    for tls in [false, true] {
        let (ours, mut theirs) = (Bench::start_with(1, tls), Bench::start_with(1, tls));
        let outsider = &mut theirs.cluster.nodes[0];
        outsider.wipe().unwrap();
        outsider.command.extend(["--join".into(), ours.cluster.nodes[0].addr.to_string()]);
        outsider.start().unwrap();
        eventually(|| fs::read_to_string(&outsider.log).unwrap().contains("the same --credentials").then_some(()));
        assert_eq!(
            (outsider.remote().status().unwrap().cluster_config, ours.cluster.statuses()[0].known_nodes),
            (None, 1)
        );
    }
}

#[test]
fn a_node_listens_beyond_loopback_only_with_a_certificate_or_when_told_to() {
    let mut bench = Bench::start(1);
    let theirs = another_cluster(&bench).node();
    let node = &mut bench.cluster.nodes[0];
    node.kill();
    let replaced = |flag: &str, value: &str, mut command: Vec<String>| {
        let place = command.iter().position(|word| word == flag).unwrap();
        command[place + 1] = value.into();
        command
    };
    let http = node.http.trim_start_matches("http://");
    let exposed = replaced("--http", &http.replace("127.0.0.1", "0.0.0.0"), node.command.clone());
    assert_fails(&run(&exposed[1..]), "or give --insecure");

    let certified = replaced("--credentials", theirs.to_str().unwrap(), exposed.clone());
    for command in [[&exposed[..], &["--insecure".into()]].concat(), certified] {
        let _running = Running::spawn(Command::new(PROGRAM).args(&command[1..]));
        eventually(|| TcpStream::connect(http).ok());
    }
}
