//! Some servers that speak S3 ignore `If-None-Match`, and some caches remember that an object was absent.

use archive::{Archive, Error, Fence, FenceChange};

use crate::{
    CLUSTER,
    careless::Server,
    fences::{found, lasting, moving},
    in_folder,
    s3::CREDENTIALS,
};

fn open(url: &str, cluster: u64) -> Archive {
    let credentials = CREDENTIALS.map(|(name, value)| (name.into(), value.into()));
    Archive::with_variables(url.parse().unwrap(), cluster, credentials).unwrap()
}

fn overwriting() -> Server {
    let server = Server::start();
    server.state().overwrites = true;
    server
}

#[track_caller]
fn assert_refused<T>(result: Result<T, Error>) {
    assert!(result.is_err_and(|error| error.to_string().contains("If-None-Match")));
}

#[tokio::test]
async fn the_archive_of_a_cluster_that_is_there_already_is_not_taken_by_another() {
    let server = overwriting();
    server.state().objects.insert("cluster".into(), b"0000000000000001\n".into());
    let claimed = open(&server.url, 2).claim().await;
    open(&server.url, 1).verify().await.expect("another cluster has taken the archive");
    assert!(matches!(claimed, Err(Error::Foreign(_))));
}

#[tokio::test]
async fn no_cluster_is_founded_there() {
    let archive = open(&overwriting().url, 1);
    assert_refused(archive.claim().await);
    assert!(matches!(archive.verify().await, Err(Error::NotShared(_))));
}

#[tokio::test]
async fn no_cluster_is_founded_behind_a_cache_of_misses() {
    let server = Server::start();
    server.state().cached_misses = Some(Default::default());
    assert!(open(&server.url, 1).claim().await.is_err_and(|error| error.to_string().contains("cache")));
    assert!(!server.state().objects.contains_key("cluster"));
}

/// The copy has the cluster's claim already.
#[tokio::test]
async fn neither_the_fence_nor_the_archive_is_moved_to_a_copy_there() {
    let (good, bad, dir) = (Server::start(), overwriting(), tempfile::tempdir().unwrap());
    let before = found(&open(&good.url, CLUSTER)).await.state().clone();
    bad.state().objects = good.state().objects.clone();
    for [archive, place] in [[&bad, &bad], [&good, &bad], [&bad, &good]] {
        let mut fence = Fence::find_original(&open(&archive.url, CLUSTER)).await.unwrap();
        assert_refused(fence.change(&moving(place.url.parse().unwrap())).await);
    }
    let elsewhere = moving(archive::Location::Folder(dir.path().into()));
    for change in [FenceChange::default(), elsewhere] {
        assert_refused(Fence::recreate(&open(&bad.url, CLUSTER), &change, wire::DEFAULT_LEASE).await);
    }
    assert_eq!(*Fence::find(&open(&good.url, CLUSTER)).await.unwrap().state(), before);
}

#[tokio::test]
async fn a_fence_whose_store_has_begun_to_overwrite_can_only_be_moved_away() {
    let (server, dir) = (Server::start(), tempfile::tempdir().unwrap());
    let credentials = CREDENTIALS.map(|(name, value)| (name.into(), value.into()));
    let folder = archive::Location::Folder(dir.path().join("archive"));
    let archive = Archive::with_variables(folder.clone(), CLUSTER, credentials).unwrap();
    let (mut fence, successor) = (found(&archive).await, in_folder(&dir.path().join("new"), CLUSTER + 1));
    fence.change(&moving(server.url.parse().unwrap())).await.unwrap();
    server.state().overwrites = true;
    assert_refused(fence.close(&successor).await);
    assert_refused(fence.halt().await);
    assert_refused(fence.change(&lasting(wire::DEFAULT_LEASE)).await);
    fence.change(&moving(folder)).await.unwrap();
    fence.close(&successor).await.unwrap();
}
