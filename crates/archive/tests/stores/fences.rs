//! The chain that says where a cluster's fence is, and which leases may run.

use std::{collections::BTreeMap, fs, path::PathBuf, time::Duration};

use archive::{Archive, Error, Fence, FenceChange, Location};

use crate::{CLUSTER, file, in_folder, oddities, on_s3, s3};

const LEASE: Duration = Duration::from_secs(10);
/// As the longest lease of a fence that is lost. It is too short, so a link or an announcement must overrule it.
const DECLARED: Duration = Duration::from_secs(2);

pub fn lasting(lease: Duration) -> FenceChange {
    FenceChange { lease: Some(lease), ..Default::default() }
}

pub fn moving(place: Location) -> FenceChange {
    FenceChange { place: Some(place), ..Default::default() }
}

pub async fn found(archive: &Archive) -> Fence {
    archive.claim().await.unwrap();
    Fence::found(archive, None, LEASE, BTreeMap::new()).await.unwrap();
    Fence::find_original(archive).await.unwrap()
}

#[tokio::test]
async fn a_longer_lease_counts_at_once_and_a_shorter_one_only_after_the_wait() {
    let dir = tempfile::tempdir().unwrap();
    let mut fence = found(&in_folder(dir.path(), CLUSTER)).await;
    for lease in [2 * LEASE, LEASE / 2, LEASE] {
        fence.change(&lasting(lease)).await.unwrap();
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
    assert!(matches!(late.change(&lasting(2 * LEASE)).await, Err(Error::FenceChanged(_))));
    assert!(matches!(late.change(&moving(server.url("third").parse().unwrap())).await, Err(Error::FenceChanged(_))));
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
        mover.change(&moving(Location::Folder(place.clone()))).await.unwrap();
    }
    reader.refresh().await.unwrap();
    assert_eq!(reader.state(), mover.state());

    fs::rename(&third, away).and_then(|()| fs::create_dir(&third)).unwrap();
    assert!(reader.refresh().await.is_err() && Fence::find(&archive).await.is_err());
    Fence::recreate(&archive, &FenceChange::default(), LEASE).await.unwrap();
    assert_eq!(Fence::find_original(&archive).await.unwrap().state().lease, LEASE);
}

#[tokio::test]
async fn a_damaged_link_gives_no_lease() {
    let dir = tempfile::tempdir().unwrap();
    let (archive, link) = (in_folder(dir.path(), CLUSTER), dir.path().join("leases/1"));
    found(&archive).await;
    fs::write(&link, fs::read_to_string(&link).unwrap().replacen(":10,", ":90,", 1)).unwrap();
    assert!(matches!(Fence::find(&archive).await, Err(Error::DamagedLink(_, 1))));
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
    found(&archive).await.change(&moving(place.parse().unwrap())).await.unwrap();
    assert_eq!(Fence::find_original(&archive).await.unwrap().state().address(), place);
}

/// A cluster whose fence is in a third place.
struct Apart {
    dir: tempfile::TempDir,
    archive: Archive,
    fence: Fence,
}

impl Apart {
    async fn awaiting(awaited: &[(u64, Duration)]) -> Apart {
        let dir = tempfile::tempdir().unwrap();
        let (archive, third) =
            (in_folder(&dir.path().join("archive"), CLUSTER), Location::Folder(dir.path().join("third")));
        archive.claim().await.unwrap();
        Fence::found(&archive, Some(&third), LEASE, awaited.iter().copied().collect()).await.unwrap();
        Apart { fence: Fence::find_original(&archive).await.unwrap(), dir, archive }
    }

    fn path(&self, name: &str) -> PathBuf {
        self.dir.path().join(name)
    }

    fn flip_a_bit(&self, name: &str) {
        let mut bytes = fs::read(self.path(name)).unwrap();
        bytes[30] ^= 1;
        fs::write(self.path(name), bytes).unwrap();
    }

    async fn lose_and_recreate(&self) -> Fence {
        fs::remove_dir_all(self.path("third")).unwrap();
        Fence::recreate(&self.archive, &moving(Location::Folder(self.path("new"))), DECLARED).await.unwrap();
        Fence::find_original(&self.archive).await.unwrap()
    }
}

#[tokio::test]
async fn a_fence_that_is_made_anew_remembers_a_salvage() {
    let mut apart = Apart::awaiting(&[]).await;
    apart.fence.halt().await.unwrap();
    assert!(apart.lose_and_recreate().await.state().is_halted);
}

#[tokio::test]
async fn a_halt_fails_until_the_archive_has_its_link() {
    let mut apart = Apart::awaiting(&[]).await;
    fs::rename(apart.path("archive"), apart.path("away")).unwrap();
    assert!(matches!(apart.fence.halt().await, Err(Error::LinkNotCopied(_))));
    fs::rename(apart.path("away"), apart.path("archive")).unwrap();
    Fence::find_original(&apart.archive).await.unwrap().halt().await.unwrap();
    assert!(apart.lose_and_recreate().await.state().is_halted);
}

#[tokio::test]
async fn a_fence_that_is_made_anew_withholds_leases_only_for_those_of_the_replaced_cluster() {
    let apart = Apart::awaiting(&[(9, LEASE)]).await;
    let mut fence = apart.lose_and_recreate().await;
    assert_eq!(fence.state().wait(), Some(Duration::from_secs(11)));
    fence.end_wait().await.unwrap();
    assert_eq!(fence.state().leases(CLUSTER), [(CLUSTER, LEASE)].into());
}

#[tokio::test]
async fn a_fence_that_is_made_anew_allows_for_a_longer_lease_whose_link_never_reached_the_archive() {
    let mut apart = Apart::awaiting(&[]).await;
    apart.fence.change(&lasting(2 * LEASE)).await.unwrap();
    fs::remove_file(apart.path("archive/leases/2")).unwrap();
    assert_eq!(apart.lose_and_recreate().await.state().longest, 2 * LEASE);
}

#[tokio::test]
async fn a_lease_is_not_lengthened_while_the_archive_is_away() {
    let mut apart = Apart::awaiting(&[]).await;
    fs::rename(apart.path("archive"), apart.path("away")).unwrap();
    assert!(apart.fence.change(&lasting(2 * LEASE)).await.is_err());
    apart.fence.refresh().await.unwrap();
    assert_eq!(apart.fence.state().lease, LEASE);
}

const STOLEN: wire::Fingerprint = wire::Fingerprint([7; 32]);

#[tokio::test]
async fn a_revocation_follows_the_fence_through_a_move_and_is_not_kept_once_that_is_closed() {
    let mut apart = Apart::awaiting(&[]).await;
    let mut node = apart.fence.patient();
    apart.fence.change(&moving(Location::Folder(apart.path("new")))).await.unwrap();
    assert_eq!(node.keep_revocations(&[STOLEN]).await.unwrap(), [STOLEN].into());
    assert_eq!(apart.fence.place().own_revocations().await.unwrap(), [STOLEN].into());
    apart.fence.close(&in_folder(&apart.path("successor"), CLUSTER + 1)).await.unwrap();
    assert!(matches!(node.keep_revocations(&[STOLEN]).await, Err(Error::Fenced(_))));
}

/// The first attempt of the move has copied the revocations, and has stopped just after its link.
#[tokio::test]
async fn a_revocation_that_was_kept_during_a_move_reaches_the_new_place() {
    let mut apart = Apart::awaiting(&[]).await;
    let (old, new) = (apart.fence.place().patient(), Location::Folder(apart.path("new")));
    fs::create_dir(apart.path("archive/leases/2")).unwrap();
    assert!(matches!(apart.fence.change(&moving(new)).await, Err(Error::LinkNotCopied(_))));
    old.write_revocations(&[STOLEN]).await.unwrap();
    apart.fence.place().finish_move().await.unwrap();
    assert_eq!(apart.fence.place().own_revocations().await.unwrap(), [STOLEN].into());
}

#[tokio::test]
async fn a_reader_puts_back_a_link_that_is_lost_or_damaged() {
    let mut apart = Apart::awaiting(&[]).await;
    apart.fence.change(&lasting(2 * LEASE)).await.unwrap();
    let sound = fs::read(apart.path("third/leases/2")).unwrap();
    for harm in [Apart::flip_a_bit, |apart: &Apart, name: &str| fs::remove_file(apart.path(name)).unwrap()] {
        harm(&apart, "third/leases/2");
        apart.fence.refresh().await.unwrap();
        assert_eq!(fs::read(apart.path("third/leases/2")).unwrap(), sound);
    }
}

#[tokio::test]
async fn a_reader_gets_no_lease_from_a_link_whose_number_another_has_taken() {
    let mut apart = Apart::awaiting(&[]).await;
    apart.fence.change(&lasting(2 * LEASE)).await.unwrap();
    ["third/leases/2", "archive/leases/2"].iter().for_each(|name| fs::remove_file(apart.path(name)).unwrap());
    Fence::find_original(&apart.archive).await.unwrap().halt().await.unwrap();
    assert!(matches!(apart.fence.refresh().await, Err(Error::FenceChanged(_))));
}

#[tokio::test]
async fn a_fence_is_made_anew_though_the_archives_link_is_damaged() {
    let apart = Apart::awaiting(&[]).await;
    apart.flip_a_bit("archive/leases/1");
    let state = apart.lose_and_recreate().await.state().clone();
    assert_eq!((state.number, state.longest, state.is_halted), (2, wire::DEFAULT_LEASE, false));
}

#[tokio::test]
async fn a_salvages_report_stands_in_for_its_damaged_link() {
    let mut apart = Apart::awaiting(&[]).await;
    apart.fence.halt().await.unwrap();
    apart.archive.write_salvage_report(wire::BackupName(ledger::Timestamp(1)), "{}".into()).await.unwrap();
    apart.flip_a_bit("archive/leases/2");
    assert!(apart.lose_and_recreate().await.state().is_halted);
}

#[tokio::test]
async fn a_change_with_a_wrong_place_changes_nothing() {
    let mut apart = Apart::awaiting(&[(9, LEASE)]).await;
    in_folder(&apart.path("taken"), CLUSTER + 1).claim().await.unwrap();
    let (before, place) = (apart.fence.state().clone(), Some(Location::Folder(apart.path("taken"))));
    assert!(apart.fence.change(&FenceChange { lease: Some(2 * LEASE), place, second: None }).await.is_err());
    assert_eq!(*Fence::find(&apart.archive).await.unwrap().state(), before);
}

#[tokio::test]
async fn a_fence_is_not_moved_into_an_archive_or_among_other_files() {
    let mut apart = Apart::awaiting(&[]).await;
    fs::create_dir_all(apart.path("data/log")).unwrap();
    std::os::unix::fs::symlink(apart.path("archive"), apart.path("alias")).unwrap();
    for name in ["archive/fence", "alias/fence", "third/fence", "data", ""] {
        let moved = apart.fence.change(&moving(Location::Folder(apart.path(name)))).await;
        assert!(matches!(moved, Err(Error::UnfitPlace(..))), "{name}: {moved:?}");
    }
    assert!(!apart.path("archive/fence").exists());
    for name in ["archive/../beside", "alias"] {
        apart.fence.change(&moving(Location::Folder(apart.path(name)))).await.unwrap();
    }
}

#[tokio::test]
async fn a_fence_that_is_sound_where_it_is_to_be_made_anew_stays_as_it_is() {
    let dir = tempfile::tempdir().unwrap();
    let archive = in_folder(dir.path(), CLUSTER);
    let fence = found(&archive).await;
    assert_eq!(Fence::recreate(&archive, &FenceChange::default(), LEASE).await.unwrap().state(), fence.state());
}

#[tokio::test]
async fn a_copy_at_the_archives_path_takes_no_history_until_the_operator_has_moved_the_fence() {
    let mut apart = Apart::awaiting(&[]).await;
    let [path, detached] = ["archive", "detached"].map(|name| apart.path(name));
    fs::rename(&path, &detached).unwrap();
    assert!(std::process::Command::new("cp").arg("-a").args([&detached, &path]).status().unwrap().success());
    for node in [&apart.archive, &in_folder(&path, CLUSTER)] {
        assert!(node.write(file(1), oddities()).await.is_err_and(|why| why.to_string().contains("only a copy")));
        assert!(node.marks(ledger::MarkQuery::ALL).await.is_err() && node.probe(1).await.is_err());
    }
    apart.fence.change(&moving(Location::Folder(apart.path("third")))).await.unwrap();
    apart.archive.write(file(1), oddities()).await.unwrap();
    fs::write(path.join("original"), "\n").unwrap();
    apart.archive.write(file(2), oddities()).await.unwrap();
}

/// A remount of such a file system leaves what a copy at the same path does.
#[tokio::test]
async fn a_folder_whose_inodes_change_stays_the_fence_once_its_check_is_turned_off() {
    let dir = tempfile::tempdir().unwrap();
    let [path, unmounted] = ["archive", "unmounted"].map(|name| dir.path().join(name));
    let (archive, mut fence) = (in_folder(&path, CLUSTER), found(&in_folder(&path, CLUSTER)).await);
    fs::rename(&path, &unmounted).unwrap();
    assert!(std::process::Command::new("cp").arg("-a").args([&unmounted, &path]).status().unwrap().success());
    assert!(matches!(fence.refresh().await, Err(Error::CopiedFence(..))));
    fs::write(path.join("original"), "").unwrap();
    fence.refresh().await.unwrap();
    assert!(Fence::find_original(&archive).await.is_ok() && !archive.is_left().await.unwrap());

    // At another path it is still a copy.
    let elsewhere = dir.path().join("elsewhere");
    fs::rename(&path, &elsewhere).unwrap();
    assert!(Fence::find_original(&in_folder(&elsewhere, CLUSTER)).await.is_err());
}

/// Only root can give a folder to another user, so for any other this checks nothing.
#[tokio::test]
async fn what_root_writes_belongs_to_the_owner_of_the_archive() {
    use std::os::unix::fs::{MetadataExt, chown};
    const NODES: u32 = 65_534;
    let dir = tempfile::tempdir().unwrap();
    let [folder, third] = ["archive", "far/third"].map(|name| dir.path().join(name));
    let archive = in_folder(&folder, CLUSTER);
    if chown(&folder, Some(NODES), Some(NODES)).is_err() {
        return;
    }
    let mut fence = found(&archive).await;
    fence.change(&FenceChange { lease: Some(2 * LEASE), ..moving(Location::Folder(third)) }).await.unwrap();
    let mut paths = vec![folder, dir.path().join("far")];
    while let Some(path) = paths.pop() {
        assert_eq!(fs::metadata(&path).unwrap().uid(), NODES, "{path:?}");
        paths.extend(fs::read_dir(path).into_iter().flatten().map(|entry| entry.unwrap().path()));
    }
}

async fn assert_tells_the_time(archive: &Archive) {
    let now = || ledger::Timestamp(std::time::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64);
    let mut fence = found(archive).await;
    for pause in [0, 0, 3100] {
        tokio::time::sleep(Duration::from_millis(pause)).await;
        let before = now();
        fence.refresh().await.unwrap();
        let shown = fence.read_clock().await.unwrap();
        // A server may keep a `Date` for a second, and nodes allow for that.
        assert!(
            *shown.start() <= now() && before <= shown.end().plus(Duration::from_secs(1)),
            "{shown:?} at {before:?}"
        );
    }
}

#[tokio::test]
async fn a_folder_tells_the_time() {
    let dir = tempfile::tempdir().unwrap();
    assert_tells_the_time(&in_folder(dir.path(), CLUSTER)).await;
}

#[tokio::test]
#[ignore = "builds an S3 server"]
async fn a_bucket_tells_the_time() {
    let (root, port) = (tempfile::tempdir().unwrap(), s3::Port::reserve());
    let server = s3::Server::start(root.path(), &port);
    assert_tells_the_time(&on_s3(&server, "ledger", CLUSTER)).await;
}

#[tokio::test]
async fn rebuilds_are_recorded_at_the_fence_and_in_the_archive_and_outlast_either() {
    let dir = tempfile::tempdir().unwrap();
    let [first, third, away] = ["archive", "third", "away"].map(|name| dir.path().join(name));
    let archive = in_folder(&first, CLUSTER);
    let rebuilt = |group, index| wire::Rebuilt {
        group: ledger::GroupId(group),
        tip: wire::Tip { term: 3, index, digest: Some(7) },
    };
    let mut fence = found(&archive).await;
    archive.record_rebuilds(&[rebuilt(1, 20)]).await.unwrap();
    fence.refresh().await.unwrap();
    fence.change(&moving(Location::Folder(third.clone()))).await.unwrap();
    let batches = [vec![rebuilt(1, 10)], vec![rebuilt(2, 5)], vec![rebuilt(3, 5), rebuilt(1, 15)]];
    let [late, second, together] = batches.each_ref().map(|it| archive.record_rebuilds(it));
    tokio::try_join!(late, second, together).unwrap();
    let all = [rebuilt(1, 20), rebuilt(2, 5), rebuilt(3, 5)];
    fence.refresh().await.unwrap();
    assert_eq!(fence.state().rebuilds(), all);

    fs::rename(&third, away).unwrap();
    assert!(archive.record_rebuilds(&[rebuilt(4, 5)]).await.is_err());
    assert_eq!(archive.rebuilds().await.unwrap(), all);
    assert_eq!(Fence::recreate(&archive, &FenceChange::default(), LEASE).await.unwrap().state().rebuilds(), all);
}
