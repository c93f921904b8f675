//! The Helm chart's pods, run as plain processes.

use std::{env, path::Path, process::Command};

use crate::{python::python_with, up::PROGRAM};

fn rehearse(values: &str) {
    let python = python_with("pyyaml", "6.0.2");
    let mut command = Command::new("unshare");
    command.args(["-rmn", "python3", "-B", concat!(env!("CARGO_MANIFEST_DIR"), "/../../deploy/rehearse.py")]);
    command.envs(python.get_envs().filter_map(|(name, value)| Some((name, value?))));
    command.env("PATH", format!("{}:{}", Path::new(PROGRAM).parent().unwrap().display(), env::var("PATH").unwrap()));
    assert!(command.args(["--set", values]).status().unwrap().success());
}

#[test]
#[ignore = "needs Helm, Python and pip, and the right to make namespaces"]
fn pods_found_a_cluster_and_are_replaced_in_turn() {
    rehearse("volume.persistent=true");
}

#[test]
#[ignore = "needs Helm, Python and pip, and the right to make namespaces"]
fn pods_whose_volumes_end_with_them_leave_first() {
    rehearse("volume.persistent=false");
}
