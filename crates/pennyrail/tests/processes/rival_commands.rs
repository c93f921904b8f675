//! Commands that run at once leave what they would have left in some order.

use std::{
    fs,
    path::Path,
    process::{Child, Command, Output, Stdio},
};

use tempfile::{TempDir, tempdir_in};

use crate::{
    backups::{archive, back_up, cluster_of, said},
    failed_commands::{INIT, PRUNE, assert_credentials_fit, assert_only_kept, must, with_backups_to_prune},
    harness::{Bench, PROGRAM, assert_fails, eventually},
    stale_copies::copy_live,
};

/// A folder for each round of a race.
fn rounds() -> impl Iterator<Item = TempDir> {
    (0..20).map(|_| tempdir_in("/dev/shm").unwrap())
}

fn begin(dir: &Path, line: &str) -> Child {
    let mut command = Command::new(PROGRAM);
    command.current_dir(dir).args(line.split(' ')).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap()
}

fn race<const N: usize>(dir: &Path, lines: [impl AsRef<str>; N]) -> [Output; N] {
    lines.map(|line| begin(dir, line.as_ref())).map(|child| child.wait_with_output().unwrap())
}

#[track_caller]
fn only_winner(outputs: &[Output; 2]) -> usize {
    assert!(outputs[0].status.success() != outputs[1].status.success(), "{outputs:?}");
    outputs[1].status.success().into()
}

#[test]
#[ignore = "long"]
fn of_two_inits_that_share_a_folder_an_archive_or_a_fence_one_founds_a_cluster() {
    for [data, place] in [["data", "archive"], ["other", "archive"], ["other", "elsewhere"]] {
        for dir in rounds() {
            let rival = format!("init --data={data} --witness-dir=. --archive={place} --fence=fence");
            let outputs = race(dir.path(), [INIT, &rival]);
            let winner = only_winner(&outputs);
            let (data, place) = [("data", "archive"), (data, place)][winner];
            let id = cluster_of(&dir.path().join("fence"));
            assert!(said(outputs[winner].clone()).contains(&id) && dir.path().join(data).join("head").exists());
            assert!(must(dir.path(), &format!("fence --archive={place}")).contains(&id));
        }
    }
}

#[test]
#[ignore = "long"]
fn of_two_restores_one_replaces_the_cluster() {
    let mut old = Bench::start(1);
    let (name, id) = (back_up(&old), cluster_of(&archive(&old)));
    old.cluster.nodes[0].kill();
    for dir in rounds() {
        let dir = dir.path();
        copy_live(&archive(&old), &dir.join("old"));
        must(dir, "fence --archive=old --move-to=old --old-place-gone --longest-lease=15min");
        let restore = |it| {
            format!("init --data=d{it} --witness-dir=. --archive=a{it} --restore={name} --from=old --replace={id}")
        };
        let winner = only_winner(&race(dir, [0, 1].map(restore)));
        assert!(must(dir, "fence --archive=old").contains(&cluster_of(&dir.join(format!("a{winner}")))));
        assert!(!dir.join(format!("d{}/head", 1 - winner)).exists(), "the loser can start");
    }
}

#[test]
#[ignore = "long"]
fn two_moves_of_the_fence_leave_one_fence_that_accounts_for_both() {
    let moves =
        ["--move-to=p0 --lease=2h", "--move-to=p1 --lease=1h"].map(|it| format!("fence --archive=archive {it}"));
    for dir in rounds() {
        let dir = dir.path();
        must(dir, INIT);
        ["p0", "p1"].iter().for_each(|place| fs::create_dir(dir.join(place)).unwrap());
        for (output, line) in race(dir, moves.each_ref()).iter().zip(&moves).filter(|it| !it.0.status.success()) {
            assert_fails(output, "try again");
            must(dir, line);
        }
        let fences = ["archive", "fence", "p0", "p1"].map(|start| must(dir, &format!("fence --archive={start}")));
        assert!(fences.iter().all(|fence| *fence == fences[0] && fence.contains("would wait 2h 12m")), "{fences:?}");
        let is_left =
            async { archive::Archive::open(archive::Location::Folder(dir.join("archive"))).await?.is_left().await };
        assert!(!tokio::runtime::Runtime::new().unwrap().block_on(is_left).unwrap());
    }
}

#[test]
#[ignore = "long"]
fn credentials_that_are_made_or_rotated_twice_at_once_fit_together() {
    for dir in rounds() {
        let keys = dir.path().join("keys");
        for line in ["credentials keys", "credentials keys", "rotate prepare keys"] {
            race(dir.path(), [line; 2]).into_iter().for_each(|output| drop(said(output)));
            assert_credentials_fit(&keys);
        }
        let [accepted, next] =
            ["node/other-secret", "rotation/new/node/secret"].map(|it| fs::read(keys.join(it)).unwrap());
        assert!(accepted == next, "nodes would refuse the new secret");
    }
}

#[test]
#[ignore = "long"]
fn two_prunes_keep_what_one_would() {
    let (bench, kept) = with_backups_to_prune();
    for dir in rounds() {
        copy_live(&archive(&bench), &dir.path().join("archive"));
        race(dir.path(), [PRUNE; 2]).into_iter().for_each(|output| assert!(said(output).contains("kept: 2.")));
        assert_only_kept(dir.path(), &kept);
    }
}

#[test]
#[ignore = "long"]
fn each_of_several_leaves_hears_the_node() {
    let bench = Bench::start(4);
    let leave = |node: usize, timeout| {
        let line = format!("leave --data=. --timeout={timeout}");
        race(&bench.cluster.nodes[node].data, [&line; 16])
    };
    leave(0, "60s").into_iter().for_each(|output| assert!(said(output).contains("may be destroyed")));
    leave(1, "18s").iter().for_each(|output| assert_fails(output, "in its zone. Keep its disk"));
}

#[test]
fn a_leave_that_is_undone_meanwhile_says_so() {
    let bench = Bench::start(1);
    let data = &bench.cluster.nodes[0].data;
    let leave = begin(data, "leave --data=.");
    eventually(|| data.join("leaving").exists().then_some(()));
    must(data, "leave --data=. --undo");
    assert_fails(&leave.wait_with_output().unwrap(), "taken back");
}
