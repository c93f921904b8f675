//! The chain that says where a cluster's fence is, and which leases may run.

use std::{collections::BTreeMap, time::Duration};

use archive::{Archive, Error, Fence, Location};

use crate::{CLUSTER, in_folder, on_s3, s3};

const LEASE: Duration = Duration::from_secs(10);

async fn found(archive: &Archive) -> Fence {
    archive.claim().await.unwrap();
    Fence::found(archive, None, LEASE, BTreeMap::new()).await.unwrap();
    Fence::find_original(archive).await.unwrap()
}

#[tokio::test]
async fn a_longer_lease_counts_at_once_and_a_shorter_one_only_after_the_wait() {
    let dir = tempfile::tempdir().unwrap();
    let mut fence = found(&in_folder(dir.path(), CLUSTER)).await;
    for lease in [2 * LEASE, LEASE / 2, LEASE] {
        fence.set_lease(lease).await.unwrap();
        assert_eq!(fence.state().leases(CLUSTER)[&CLUSTER], 2 * LEASE);
    }
    assert_eq!(fence.state().wait(), Some(Duration::from_secs(22)));
    fence.end_wait().await.unwrap();
    assert_eq!((fence.state().leases(CLUSTER)[&CLUSTER], fence.state().wait()), (LEASE, None));
}

#[tokio::test]
#[ignore = "builds an S3 server"]
async fn of_commands_that_have_read_the_same_link_only_one_changes_the_fence() {
    let (root, port) = (tempfile::tempdir().unwrap(), s3::Port::reserve());
    let server = s3::Server::start(root.path(), &port);
    let [old, new, rival] = [1, 2, 3].map(|cluster| on_s3(&server, &cluster.to_string(), cluster));
    let mut late = found(&old).await;
    Fence::find_original(&old).await.unwrap().close(&new).await.unwrap();
    assert!(matches!(late.close(&rival).await, Err(Error::FenceChanged(_))));
    assert!(matches!(late.set_lease(2 * LEASE).await, Err(Error::FenceChanged(_))));
    assert!(matches!(late.move_to(&server.url("third").parse().unwrap()).await, Err(Error::FenceChanged(_))));
    late.refresh().await.unwrap();
    assert_eq!(late.state().successor.as_ref().unwrap().0, 2);
}

#[tokio::test]
async fn a_reader_follows_the_fence_through_its_moves_and_an_unmounted_folder_gives_it_no_lease() {
    let dir = tempfile::tempdir().unwrap();
    let [first, third, away] = ["archive", "third", "away"].map(|name| dir.path().join(name));
    let archive = in_folder(&first, CLUSTER);
    let (mut reader, mut mover) = (found(&archive).await, Fence::find(&archive).await.unwrap());
    for place in [&third, &first, &third] {
        mover.move_to(&Location::Folder(place.clone())).await.unwrap();
    }
    reader.refresh().await.unwrap();
    assert_eq!(reader.state(), mover.state());

    std::fs::rename(&third, away).and_then(|()| std::fs::create_dir(&third)).unwrap();
    assert!(reader.refresh().await.is_err() && Fence::find(&archive).await.is_err());
    Fence::recreate(&archive, &Location::Folder(first)).await.unwrap();
    assert_eq!(Fence::find_original(&archive).await.unwrap().state().lease, LEASE);
}

#[tokio::test]
async fn a_damaged_link_gives_no_lease() {
    let dir = tempfile::tempdir().unwrap();
    let (archive, link) = (in_folder(dir.path(), CLUSTER), dir.path().join("leases/1"));
    found(&archive).await;
    std::fs::write(&link, std::fs::read_to_string(&link).unwrap().replacen(":10,", ":90,", 1)).unwrap();
    assert!(matches!(Fence::find(&archive).await, Err(Error::BadLineage(..))));
}

#[tokio::test]
#[ignore = "builds an S3 server"]
async fn a_fence_in_another_bucket_may_have_credentials_of_its_own() {
    let (root, dir, port) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap(), s3::Port::reserve());
    let server = s3::Server::start(root.path(), &port);
    let place = server.url("third");
    let wrong = s3::CREDENTIALS.map(|(name, _)| (name.into(), "wrong".into()));
    let own = s3::CREDENTIALS.map(|(name, value)| (format!("PENNYRAIL_FENCE_{name}"), value.into()));
    let variables = wrong.into_iter().chain(own).chain([("PENNYRAIL_FENCE".into(), place.clone())]);
    let archive = Archive::with_variables(Location::Folder(dir.path().into()), CLUSTER, variables).unwrap();
    found(&archive).await.move_to(&place.parse().unwrap()).await.unwrap();
    assert_eq!(Fence::find_original(&archive).await.unwrap().state().address(), place);
}
