//! A store that ignores `If-None-Match`, reached by each way that does not found a cluster.

use std::process::{Command, Output};

use crate::{
    backups::{archive, back_up, cluster_of, contents},
    careless::Server,
    harness::{Bench, PROGRAM, assert_fails},
    leases::{await_finding, move_fence_to_a_third_place},
};

const KEYS: [&str; 2] = ["AWS_ACCESS_KEY_ID=key", "AWS_SECRET_ACCESS_KEY=secret"];

fn run_with_keys(bench: &Bench, words: &[&str]) -> Output {
    Command::new("env").current_dir(&bench.dir).args(KEYS).arg(PROGRAM).args(words).output().unwrap()
}

/// Stops the node, and copies its archive to such a store.
fn copy_to_an_unfit_store(bench: &mut Bench) -> Server {
    bench.cluster.nodes[0].kill();
    let (server, folder) = (Server::start(), archive(bench));
    let name = |path: std::path::PathBuf| path.strip_prefix(&folder).unwrap().display().to_string();
    server.state().objects.extend(contents(&folder).into_iter().map(|(path, bytes)| (name(path), bytes)));
    server.state().overwrites = true;
    server
}

#[test]
fn a_node_that_is_given_such_a_store_writes_no_history_there_and_status_says_why() {
    let mut bench = Bench::start(1);
    move_fence_to_a_third_place(&mut bench);
    let server = copy_to_an_unfit_store(&mut bench);
    let history = || Vec::from_iter(server.state().objects.keys().filter(|it| it.ends_with(".parquet")).cloned());
    let (before, node) = (history(), &mut bench.cluster.nodes[0]);
    let flag = node.command.iter().position(|word| word == "--archive").unwrap();
    node.command[flag + 1] = server.url.clone();
    node.command.splice(..0, ["env"].into_iter().chain(KEYS).map(String::from));
    node.start().unwrap();
    bench.pay(1);
    await_finding(&bench, "no conditional writes");
    assert_eq!(history(), before);
}

/// Without the fence, only the copy's object `fence` could refuse a second restore.
#[test]
fn a_restore_that_only_such_a_store_would_order_is_refused() {
    let mut bench = Bench::start(1);
    let (name, id) = (back_up(&bench), cluster_of(&archive(&bench)));
    let server = copy_to_an_unfit_store(&mut bench);
    std::fs::remove_dir_all(archive(&bench)).unwrap();
    let restore = ["init", "--data=new", "--witness-dir=.", "--restore", &name, "--from", &server.url];
    let words = ["--skip-history-check", "--replace", &id, "--without-fence", "--longest-lease=15min"];
    assert_fails(&run_with_keys(&bench, &[&restore[..], &words].concat()), "If-None-Match");
    assert!(!server.state().objects.contains_key("fence"));
}
