//! Which of the copies that were made under an earlier version gets an archive's first generation.

use std::{collections::BTreeMap, process::Command};

use archive::{Archive, Fence, Location};
use tempfile::TempDir;

use crate::{CLUSTER, fares, file, in_folder};

async fn add(archive: &Archive, number: u64) {
    archive.write(file(number), fares(1, number)).await.unwrap();
}

/// An archive and its exact copy, with their fence in a third place.
async fn twins() -> (TempDir, [Archive; 2]) {
    let dir = tempfile::tempdir().unwrap();
    let [first, second, fence] = ["first", "second", "fence"].map(|name| dir.path().join(name));
    let archive = in_folder(&first, CLUSTER);
    archive.claim().await.unwrap();
    Fence::found(&archive, Some(&Location::Folder(fence)), wire::DEFAULT_LEASE, BTreeMap::new()).await.unwrap();
    add(&archive, 1).await;
    assert!(Command::new("cp").arg("-a").args([&first, &second]).status().unwrap().success());
    std::fs::remove_file(second.join("original")).unwrap();
    (dir, [archive, in_folder(&second, CLUSTER)])
}

async fn are_left(first: &Archive, second: &Archive) -> [bool; 2] {
    [first.is_left().await.unwrap(), second.is_left().await.unwrap()]
}

#[tokio::test]
async fn a_copy_gains_nothing_by_what_old_nodes_write_there() {
    let (_dir, [archive, copy]) = twins().await;
    assert_eq!(are_left(&archive, &copy).await, [false, true]);
    tokio::join!(add(&archive, 2), add(&copy, 3));
    assert_eq!(are_left(&copy, &archive).await, [true, false]);
}

#[tokio::test]
async fn a_stale_copy_that_a_node_saw_first_displaces_no_archive() {
    let (_dir, [archive, copy]) = twins().await;
    add(&archive, 2).await;
    assert_eq!(are_left(&copy, &archive).await, [true, false]);
}

#[tokio::test]
async fn of_two_folders_that_nothing_tells_apart_only_the_one_that_the_operator_names_takes_history() {
    let (dir, [archive, copy]) = twins().await;
    std::fs::remove_file(dir.path().join("first/original")).unwrap();
    assert_eq!(are_left(&copy, &archive).await, [true, true]);
    let place = crate::fences::moving(Location::Folder(dir.path().join("fence")));
    Fence::find_original(&archive).await.unwrap().change(&place).await.unwrap();
    assert_eq!(are_left(&copy, &archive).await, [true, false]);
}
