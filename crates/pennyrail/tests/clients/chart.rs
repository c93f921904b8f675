//! The Helm chart's pods, run as plain processes.

use std::{
    env,
    io::{BufRead, BufReader},
    path::Path,
    process::{Command, Stdio},
};

use crate::{python::python_with, up::PROGRAM};

fn rehearse(values: &str) {
    let python = python_with("pyyaml", "6.0.2");
    let mut command = Command::new("unshare");
    command.args([
        "-rmnpf",
        "--kill-child",
        "--mount-proc",
        "python3",
        "-B",
        concat!(env!("CARGO_MANIFEST_DIR"), "/../../deploy/rehearse.py"),
    ]);
    command.envs(python.get_envs().filter_map(|(name, value)| Some((name, value?))));
    command.env("PATH", format!("{}:{}", Path::new(PROGRAM).parent().unwrap().display(), env::var("PATH").unwrap()));
    assert!(command.args(["--set", values]).status().unwrap().success());
}

/// Bug 2059.
#[test]
#[ignore = "needs Helm"]
fn values_that_would_be_misread_or_lose_a_disk_are_refused() {
    let dir = tempfile::tempdir().unwrap();
    let render = |values: &str| {
        let (file, chart) =
            (dir.path().join("values.yaml"), concat!(env!("CARGO_MANIFEST_DIR"), "/../../deploy/chart"));
        std::fs::write(&file, format!("{{image: pennyrail, archive: 's3://b/l', {values}}}")).unwrap();
        Command::new("helm")
            .args(["template", "ledger", chart, "--kube-version=1.35.0", "-f"])
            .arg(file)
            .output()
            .unwrap()
    };
    assert!(render("found: false, nodes: 3, nodeFlags: [--archive-budget, '9000000']").status.success());
    for (values, named) in [
        ("", "found"),
        ("found: 'false'", "found"),
        ("found: false, nodeFlags: [--archive-budget, 9000000]", "nodeFlags"),
        ("found: false, volume: {sise: 77Gi}", "sise"),
        ("found: false, nodes: 2", "nodes"),
        ("found: false, nodes: 3, volume: {persistent: false}", "six `nodes`"),
    ] {
        let output = render(values);
        assert!(
            !output.status.success() && String::from_utf8_lossy(&output.stderr).contains(named),
            "{values}: {output:?}"
        );
    }
}

/// Bugs 2057, 2058 and 2560 too.
#[test]
#[ignore = "needs Helm, Python and pip, and the right to make namespaces"]
fn pods_found_a_cluster_and_are_replaced_in_turn() {
    rehearse("volume.persistent=true");
}

/// Bugs 2561 and 2565 too.
#[test]
#[ignore = "needs Helm, Python and pip, and the right to make namespaces"]
fn pods_whose_volumes_end_with_them_leave_first() {
    rehearse("volume.persistent=false");
}

/// Bug 2059. It is what the first pod does if it is installed with `found=false`, and is later given `found=true`.
#[test]
fn a_folder_in_which_a_node_has_only_waited_can_found_a_cluster() {
    let (dir, (port, _ports)) = (tempfile::tempdir().unwrap(), server::local::reserve_any(2).unwrap());
    let command = |word| {
        let mut command = Command::new(PROGRAM);
        command.args([word, "--data=data", "--witness-dir=.", &format!("--listen=127.0.0.1:{port}")]).current_dir(&dir);
        command
    };
    let flags = [format!("--http=127.0.0.1:{}", port + 1), format!("--join=127.0.0.1:{port}")];
    let serve = || {
        let mut node = command("node").args(&flags).stderr(Stdio::piped()).spawn().unwrap();
        let has_started =
            BufReader::new(node.stderr.as_mut().unwrap()).lines().any(|line| line.unwrap().contains("serves on"));
        node.kill().and_then(|()| node.wait()).unwrap();
        assert!(has_started);
    };
    let founds = |archive| command("init").args(["--archive", archive]).output().unwrap().status.success();
    serve();
    let rejected = dir.path().join("data/rejected-1");
    std::fs::create_dir(&rejected).unwrap();
    assert!(!founds("archive"), "a node that has lost its files has founded a cluster");
    std::fs::remove_dir(rejected).unwrap();
    assert!(founds("archive"), "the folder is refused");
    assert!(!founds("mistyped"), "a founder's folder has founded a second cluster");
}
