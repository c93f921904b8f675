//! Changing the authority and the nodes' secret, as `docs/guides/rotate.md` says.

use std::{
    fs,
    io::{Read, Write},
    net::TcpStream,
    path::PathBuf,
    process::{Command, Output},
    sync::{Arc, Mutex, Weak},
    thread::{self, JoinHandle},
    time::{Duration, Instant},
};

use access::{Credentials, Membership, read_text};
use client::{Client, Wait};
use serde_json::{Value, json};
use server::local::ask;
use wire::{Addr, Answer, DataOp, Denial, Grant, Op};

use crate::{
    backups::{back_up, contents, rehearse, said},
    harness::{Bench, TEST_TIMEOUT, assert_fails, eventually, top_up},
};

/// HTTPS callers use each of these in turn, so the new certificate must have them all. They lead to loopback.
const HOSTS: [&str; 3] = ["n.ledger.test", "127.0.0.2", "[::1]"];

/// A cluster with TLS, in which each node and the clients have their own copy of the credentials.
struct Site(Bench);

impl Site {
    fn start(nodes: usize) -> Site {
        let mut site = Site(Bench::start_with(nodes, true));
        said(site.0.run(["credentials", &site.keys(), "--hosts", "*.ledger.test,127.0.0.2,::1"]));
        site.update_clients();
        for index in 0..nodes {
            let (folder, command) = (site.folder(index), &mut site.0.cluster.nodes[index].command);
            let place = command.iter().position(|word| word == "--credentials").unwrap();
            command[place + 1] = folder.to_str().unwrap().into();
            site.restart(index);
        }
        site
    }

    fn keys(&self) -> String {
        self.0.cluster.authority.0.to_str().unwrap().into()
    }

    fn folder(&self, node: usize) -> PathBuf {
        self.0.dir.path().join(format!("etc-{node}"))
    }

    fn clients_ca(&self) -> PathBuf {
        self.0.dir.path().join("clients.pem")
    }

    fn rotate(&self, step: &str) -> Output {
        self.0.run(["rotate"].into_iter().chain(step.split(' ')).chain([self.keys().as_str()]))
    }

    fn update_clients(&mut self) {
        let draft = self.clients_ca().with_extension("new");
        fs::write(&draft, as_windows_saves(&read_text(&self.0.cluster.authority.ca()).unwrap())).unwrap();
        fs::rename(draft, self.clients_ca()).unwrap();
        self.0.cluster.admin = self.0.cluster.admin.clone().trusting(&read_text(&self.clients_ca()).unwrap()).unwrap();
        self.0.client = self.0.client_with(&self.0.cluster.admin);
    }

    /// Copies the latest files over the node's own, which deletes none, and starts it with them.
    fn install(&mut self, node: usize) {
        fs::create_dir_all(self.folder(node)).unwrap();
        for (file, bytes) in contents(&self.0.cluster.authority.node()) {
            let text = as_windows_saves(str::from_utf8(&bytes).unwrap());
            fs::write(self.folder(node).join(file.file_name().unwrap()), text).unwrap();
        }
        let node = &mut self.0.cluster.nodes[node];
        assert!(node.pid().is_none() || node.stop().unwrap());
        node.start().unwrap();
    }

    fn restart(&mut self, node: usize) {
        self.install(node);
        self.wait_for(node, "readyz", r#""status":"ready""#);
    }

    #[track_caller]
    fn wait_for(&self, node: usize, probe: &str, words: &str) {
        let url = format!("{}/{probe}", self.0.cluster.nodes[node].http);
        let get = || curl(self.0.cluster.authority.ca()).arg(&url).output().unwrap().stdout;
        eventually(|| String::from_utf8(get()).unwrap().contains(words).then_some(()));
    }

    /// A token is made at one node and revoked at another, and every node follows.
    fn assert_tokens_spread(&self) {
        let (bench, admin) = (&self.0, &self.0.cluster.admin);
        let (_, made) = bench.http(0, admin, "POST /v1/tokens", r#"{"name": "brief", "scopes": ["read"]}"#);
        let token = admin.with_token(made["token"].as_str().unwrap_or_else(|| panic!("{made}")));
        let statuses = || [0, 1, 2].map(|node| bench.http(node, &token, "GET /metrics", "").0);
        assert_eq!(statuses(), [200; 3]);
        let (status, revoked) =
            bench.http(2, admin, &format!("DELETE /v1/tokens/{}", made["id"].as_str().unwrap()), "");
        assert_eq!((status, &revoked["unconfirmed"], statuses()), (200, &json!([]), [401; 3]));
    }
}

fn as_windows_saves(text: &str) -> String {
    format!("{text}\n").replace('\n', "\r\n")
}

fn curl(ca: PathBuf) -> Command {
    let mut curl = Command::new("curl");
    curl.args(["--silent", "--noproxy", "*", "--max-time", "20", "--cacert"]).arg(ca);
    curl
}

/// Pays until the credentials are dropped. Gives the payer's sequence after each payment, and how long that took.
fn keep_paying(
    credentials: Weak<Mutex<Credentials>>,
    mut pay: impl FnMut(Credentials) -> u64 + Send + 'static,
) -> JoinHandle<Vec<(u64, Duration)>> {
    let next = move || {
        thread::sleep(Duration::from_millis(5));
        let (credentials, began) = (credentials.upgrade()?.lock().unwrap().clone(), Instant::now());
        Some((pay(credentials), began.elapsed()))
    };
    thread::spawn(|| std::iter::from_fn(next).collect())
}

/// It keeps its client, and so its connections, until it is given another `ca.pem`.
fn library_caller(seeds: Vec<Addr>) -> impl FnMut(Credentials) -> u64 + Send {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let mut kept = None;
    move |credentials| {
        let tls = credentials.tls().unwrap().clone();
        kept.take_if(|(old, _)| !Arc::ptr_eq(old, &tls));
        runtime.block_on(async {
            let (_, client) = kept.get_or_insert_with(|| (tls, Client::new(seeds.clone(), credentials)));
            client.transfer_batch(&[top_up()], Wait::Settled).await.remove(0).expect("a payment failed").sequence
        })
    }
}

/// It tries the nodes in turn with one key, for as long as the library would.
fn https_caller(urls: Vec<String>, ca: PathBuf) -> impl FnMut(Credentials) -> u64 + Send {
    let mut nodes = urls.into_iter().zip(HOSTS).cycle();
    move |credentials| {
        let (transfer, began) = (top_up(), Instant::now());
        let body = json!({"from": transfer.from.to_string(), "to": transfer.to.to_string(), "amount": 1});
        loop {
            let (url, host) = nodes.next().unwrap();
            let output = curl(ca.clone())
                .args(["--connect-to", &url.replace("https://", "::"), "--json", &body.to_string()])
                .args(["--oauth2-bearer", credentials.secret().reveal()])
                .args(["-H", &format!("Idempotency-Key: {}", transfer.id), &format!("https://{host}/v1/transfers")])
                .output()
                .unwrap();
            if let Some(sequence) =
                serde_json::from_slice::<Value>(&output.stdout).unwrap_or_default()["sequence"].as_u64()
            {
                return sequence;
            }
            assert_ne!(output.status.code(), Some(60), "curl does not trust {url} as {host}");
            assert!(began.elapsed() < Duration::from_secs(5), "a payment failed: {output:?}");
        }
    }
}

/// Whether the node answers a caller that shows this certificate and this secret, as another node does.
fn takes_link(node: &Addr, certificate: &Membership, secret: &Membership) -> bool {
    let socket = TcpStream::connect(node.as_str()).unwrap();
    socket.set_read_timeout(Some(TEST_TIMEOUT)).unwrap();
    let tls = rustls::ClientConnection::new(certificate.links.clone().unwrap(), access::node_name()).unwrap();
    let (mut stream, mut hello, mut name) = (rustls::StreamOwned::new(tls, socket), Vec::new(), Vec::new());
    wire::encode(&wire::Hello::Node("127.0.0.1:1".into(), secret.secret().unwrap().clone()), &mut hello);
    wire::encode(node, &mut name);
    let mut heard = vec![0; name.len()];
    stream.write_all(&hello).and_then(|()| stream.read_exact(&mut heard)).is_ok() && heard == name
}

fn commands_of_the_guide() -> impl Iterator<Item = &'static str> {
    let (_, steps) = include_str!("../../../../docs/guides/rotate.md").split_once("## The steps").unwrap();
    steps
        .split("```")
        .filter_map(|block| block.strip_prefix("sh\n"))
        .flat_map(str::lines)
        .flat_map(|it| it.split(" && "))
}

#[test]
#[ignore = "long"]
fn the_guide_replaces_the_authority_and_the_secret_and_no_payment_fails() {
    let mut site = Site::start(3);
    site.0.cluster.split_to(4, TEST_TIMEOUT).unwrap();
    site.0.pay(1);
    let (reader, _) = site.0.token(crate::tokens::grant(&["read"], None));
    let backup = back_up(&site.0);
    let (_, page) = site.0.http(0, &site.0.cluster.admin, "GET /v1/changes?cursor=now", "");
    let ((shop, _), (revoked, id)) = (site.0.token(Grant::unlimited("shop")), site.0.token(Grant::unlimited("gone")));
    site.0.runtime.block_on(site.0.client.revoke_token(id)).unwrap();
    let (old_admin, old_files) = (site.0.cluster.admin.clone(), contents(&site.0.cluster.authority.0));
    let old_node = contents(&site.0.cluster.authority.node());
    let old_secret = site.0.nodes_secret().secret().clone();

    let given = Arc::new(Mutex::new(shop.clone()));
    let urls = site.0.cluster.nodes.iter().map(|node| node.http.clone()).collect();
    let callers = [
        keep_paying(Arc::downgrade(&given), library_caller(site.0.client.seeds().to_vec())),
        keep_paying(Arc::downgrade(&given), https_caller(urls, site.clients_ca())),
    ];
    let mut old_connection = None;
    for command in commands_of_the_guide() {
        match Vec::from_iter(command.split(' '))[..] {
            ["pennyrail", "rotate", step, "./keys"] => {
                if step == "retire" {
                    let web =
                        old_connection.insert(site.0.web(0, &site.0.cluster.admin.with_token(old_secret.reveal())));
                    assert_eq!(web.send("GET /v1/accounts/1001", "").unwrap().0, 200);
                }
                said(site.rotate(step));
            }
            ["restart_nodes"] => (0..3).for_each(|node| {
                site.restart(node);
                site.assert_tokens_spread();
            }),
            ["update_clients"] => {
                site.update_clients();
                *given.lock().unwrap() = site.0.cluster.admin.with_token(shop.secret().reveal());
            }
            _ => panic!("the guide has an unknown command: {command}"),
        }
    }
    drop(given);

    let payments = callers.map(|caller| caller.join().unwrap());
    for paid in &payments {
        println!("{} payments, the slowest in {:?}", paid.len(), paid.iter().map(|it| it.1).max().unwrap());
    }
    let mut sequences = Vec::from_iter(payments.concat().into_iter().map(|(sequence, _)| sequence));
    sequences.sort();
    assert!(sequences.windows(2).all(|pair| pair[0] + 1 == pair[1]), "a payment was lost or made twice");
    eventually(|| (site.0.balance() == 1 + sequences.len() as u64).then_some(()));
    said(site.0.run(["audit", "--timeout=60s"]));

    let (bench, admin, stolen) = (&site.0, &site.0.cluster.admin, tempfile::tempdir().unwrap());
    old_node.iter().for_each(|(file, bytes)| fs::write(stolen.path().join(file.file_name().unwrap()), bytes).unwrap());
    fs::copy(bench.cluster.authority.ca(), stolen.path().join("ca.pem")).unwrap();
    let [old, new] = [stolen.path(), &bench.cluster.authority.node()].map(|dir| Membership::read(dir).unwrap());
    for (index, node) in bench.cluster.nodes.iter().map(|node| &node.addr).enumerate() {
        let links = [(&new, &new), (&old, &new), (&new, &old)].map(|(shown, secret)| takes_link(node, shown, secret));
        assert_eq!(links, [true, false, false]);
        assert!(ask(node, &old_admin, Op::Data(DataOp::Routes)).is_err());
        for (secret, denial) in [(&old_secret, Denial::UnknownToken), (revoked.secret(), Denial::Revoked)] {
            let caller = admin.with_token(secret.reveal());
            assert_eq!(ask(node, &caller, Op::Data(DataOp::Routes)).unwrap(), Answer::Denied(denial));
            assert_eq!(bench.http(index, &caller, "GET /v1/accounts/1001", "").0, 401);
        }
    }
    assert_eq!(old_connection.unwrap().send("GET /v1/accounts/1001", ""), None);
    let left =
        String::from_utf8(contents(&bench.cluster.authority.0).into_iter().flat_map(|it| it.1).collect()).unwrap();
    let kept = old_files.iter().filter(|(_, bytes)| left.contains(str::from_utf8(bytes).unwrap()));
    assert_eq!(Vec::from_iter(kept.map(|(file, _)| file.file_name().unwrap())), ["admin.token", "admin.sha256"]);

    let (status, page) =
        bench.http(1, admin, &format!("GET /v1/changes?cursor={}", page["cursor"].as_str().unwrap()), "");
    assert!(status == 200 && page["events"][0]["type"] == "entry", "{page}");
    let (restored, token) = (rehearse(bench, &backup, 1), Credentials::new(reader.secret().reveal()));
    eventually(|| (restored.http(0, &token, "GET /v1/accounts/1001", "").1["balance"] == 1).then_some(()));
    said(bench.run(["credentials", &site.keys()]));
    site.0.cluster.nodes[2].wipe().unwrap();
    site.restart(2);
}

#[test]
#[ignore = "long"]
fn a_step_of_a_rotation_changes_nothing_until_every_node_has_taken_the_one_before() {
    let mut site = Site::start(1);
    let refuse = |site: &Site, step: &str, words: &str| {
        let before = contents(&site.0.cluster.authority.0);
        assert_fails(&site.rotate(&format!("{step} --timeout=2s")), words);
        assert!(contents(&site.0.cluster.authority.0) == before, "{step}");
    };
    refuse(&site, "switch", "the next step is `prepare`");
    for [step, next, later] in [
        ["prepare", "switch", "distrust"],
        ["switch", "distrust", "retire"],
        ["distrust", "retire", "finish"],
        ["retire", "finish", "prepare"],
    ] {
        let files = [(); 2].map(|()| (said(site.rotate(step)), contents(&site.0.cluster.authority.0)).1);
        assert!(files[0] == files[1], "`{step}` gave other files the second time");
        refuse(&site, later, &format!("the next step is `{next}`"));
        refuse(&site, next, &format!("still runs with the credentials from before `{step}`"));
        assert_fails(&site.0.run(["credentials", &site.keys()]), "finish the rotation first");
        site.restart(0);
    }
    said(site.rotate("finish"));
    said(site.rotate("prepare"));
}

#[test]
#[ignore = "long"]
fn a_node_that_sleeps_through_a_rotation_is_told_so_and_needs_only_the_latest_files() {
    for falls_asleep_after in ["", "prepare"] {
        let mut site = Site::start(3);
        said(site.rotate("prepare"));
        (0..if falls_asleep_after == "prepare" { 3 } else { 2 }).for_each(|node| site.restart(node));
        site.0.cluster.nodes[2].pause().unwrap();
        assert_fails(&site.rotate("switch --timeout=2s"), "--without n3");
        for step in ["switch", "distrust", "retire", "finish"] {
            assert!(said(site.rotate(&format!("{step} --without n3 --timeout=2s"))).contains("was not checked"));
            (0..2).for_each(|node| site.install(node));
            (0..2).for_each(|node| site.wait_for(node, "servez", r#""status":"serving""#));
        }
        site.update_clients();
        site.0.pay(5);

        let sleeper = &site.0.cluster.nodes[2];
        sleeper.resume().unwrap();
        let (its_own, cause) =
            (Membership::read(&site.folder(2)).unwrap().credentials, "missed a step of `pennyrail rotate`");
        eventually(|| site.0.http(2, &its_own, "GET /readyz", "").1["detail"].as_str()?.contains(cause).then_some(()));
        eventually(|| fs::read_to_string(&sleeper.log).unwrap().contains(cause).then_some(()));
        assert_fails(&site.0.run(["status", "--node", sleeper.addr.as_str()]), "latest ca.pem");
        site.restart(2);
        assert_eq!(site.0.http(2, &site.0.cluster.admin, "GET /v1/accounts/1001", "").1["balance"], 5);
    }
}
