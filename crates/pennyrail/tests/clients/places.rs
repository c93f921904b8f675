//! A place in an option means that place, whatever the environment says.

use std::{
    io::{BufRead, BufReader, Write},
    net::TcpListener,
    process::Command,
    sync::mpsc::{Receiver, channel},
    thread,
};

use archive::Location;
use server::local::{Cluster, Plan};

use crate::up::PROGRAM;

/// Refuses every request. Gives its URL, and the first line of each request.
pub fn refusing_server() -> (String, Receiver<String>) {
    let (listener, (heard, requests)) = (TcpListener::bind("127.0.0.1:0").unwrap(), channel());
    let url = format!("http://{}", listener.local_addr().unwrap());
    thread::spawn(move || {
        for mut socket in listener.incoming().flatten() {
            let lines = BufReader::new(&socket).lines().map_while(Result::ok);
            let head = Vec::from_iter(lines.take_while(|line| !line.is_empty()));
            _ = heard.send(head.into_iter().next().unwrap_or_default());
            _ = socket.write_all(b"HTTP/1.1 403 Forbidden\r\nContent-Length: 0\r\nConnection: close\r\n\r\n");
        }
    });
    (url, requests)
}

/// What the command printed as it failed.
fn refusal(words: &str, variables: &[(&str, &str)]) -> String {
    let mut command = Command::new(PROGRAM);
    command.env_clear().envs(crate::s3::CREDENTIALS).envs(variables.iter().copied());
    let output = command.args(words.split(' ')).output().unwrap();
    assert!(!output.status.success());
    String::from_utf8(output.stderr).unwrap()
}

#[test]
fn no_variable_changes_the_host_or_the_bucket_in_an_archives_url() {
    let ((named, at_named), (other, at_other)) = (refusing_server(), refusing_server());
    let other_archive = format!("{other}/bucket/ledger");
    let hosts = ["AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL", "AWS_ENDPOINT"];
    let proxies = ["AWS_PROXY_URL", "HTTP_PROXY", "http_proxy", "ALL_PROXY", "all_proxy"];
    let variables = hosts.into_iter().chain(proxies).map(|name| (name, &*other)).chain([
        ("PENNYRAIL_ARCHIVE", &*other_archive),
        ("AWS_BUCKET", "another"),
        ("AWS_BUCKET_NAME", "another"),
        ("AWS_VIRTUAL_HOSTED_STYLE_REQUEST", "true"),
        ("AWS_S3_EXPRESS", "true"),
        ("AWS_USE_DUALSTACK_ENDPOINT", "true"),
        ("AWS_ALLOW_HTTP", "false"),
        ("AWS_REGION", "eu-west-1\r"),
    ]);
    for variable in variables {
        for words in [
            format!("backups prune --keep 1 --from {named}/bucket/ledger"),
            format!("backups --from {}/bucket/ledger list", named.replace("127.0.0.1", "localhost")),
        ] {
            let said = refusal(&words, &[variable]);
            assert_eq!(at_other.try_recv().ok(), None, "{variable:?}");
            let asked = at_named.try_iter().last().unwrap_or_default();
            assert!(asked.starts_with("GET /bucket/ledger/"), "{variable:?}: {asked}: {said}");
        }
    }
}

#[test]
fn variables_may_name_the_host_of_an_s3_url_but_not_another_bucket() {
    let ((host, at_host), words) = (refusing_server(), "backups list --from s3://bucket/ledger");
    let said = refusal(words, &[("AWS_ENDPOINT_URL", &host), ("AWS_VIRTUAL_HOSTED_STYLE_REQUEST", "True")]);
    assert!(said.contains("AWS_VIRTUAL_HOSTED_STYLE_REQUEST") && at_host.try_recv().is_err(), "{said}");
    refusal(words, &[("AWS_ENDPOINT_URL", &host), ("AWS_ALLOW_HTTP", "true"), ("AWS_BUCKET", "another")]);
    assert!(at_host.try_recv().unwrap().starts_with("GET /bucket/ledger/"));
}

#[test]
fn up_refuses_an_archive_that_its_cluster_does_not_use() {
    let dir = tempfile::tempdir().unwrap();
    let start = |archive| {
        let archive = Some(Location::Folder(dir.path().join(archive)));
        Cluster::start(&Plan { archive, ..Plan::new(PROGRAM, dir.path().join("cluster"), 1) })
    };
    drop(start("first").unwrap());
    let said = start("second").err().expect("it started with its first archive").to_string();
    assert!(said.contains("first") && said.contains("--archive"), "{said}");
    let mut cluster = start("first/").unwrap();
    cluster.nodes[0].kill();
    cluster.nodes[0].remove_witness().unwrap();
}
