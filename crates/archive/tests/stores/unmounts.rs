//! A shared folder is unmounted between any two steps of an operation, and mounted again between any two later ones. To
//! exchange it for an empty folder does the same to its path, and needs no privileges.

use std::{
    path::Path,
    pin::pin,
    sync::mpsc,
    task::{Context, Poll, Waker},
};

use archive::{Archive, Error};
use bytes::Bytes;
use ledger::{ArchiveMark, Prefix, Timestamp};
use rustix::fs::{CWD, RenameFlags, renameat_with};
use tokio::task::spawn_blocking;
use wire::{BackupName, Fingerprint, PartId};

use crate::{ODD_FORK, file, in_folder, marks, oddities};

const MARK: ArchiveMark = ArchiveMark { prefix: Prefix::ROOT, number: 1 };
const REVOKED: Fingerprint = Fingerprint([1; 32]);
const PART: PartId = PartId { backup: BackupName(Timestamp(5_000)), copy: 9, number: 0 };

/// `operate` is given the archive that comes and goes, and another. If it succeeds, `judge` is given its result.
fn under_every_unmount<T>(
    prepare: impl AsyncFn(&Archive, &Archive),
    operate: impl AsyncFn(&Archive, &Archive) -> Result<T, Error>,
    judge: impl AsyncFn(&Archive, &Archive, T),
) {
    under_every_unmount_with(|_| {}, prepare, operate, judge);
}

/// The same, where `plant` first writes files into the share.
fn under_every_unmount_with<T>(
    plant: impl Fn(&Path),
    prepare: impl AsyncFn(&Archive, &Archive),
    operate: impl AsyncFn(&Archive, &Archive) -> Result<T, Error>,
    judge: impl AsyncFn(&Archive, &Archive, T),
) {
    // A step is one piece of work on the runtime's only thread for files.
    let runtime = tokio::runtime::Builder::new_current_thread().max_blocking_threads(1).enable_all().build().unwrap();
    let attempt = async |away: std::ops::Range<usize>| {
        let dir = tempfile::tempdir().unwrap();
        let [share, beneath, elsewhere] = ["share", "beneath", "other"].map(|name| dir.path().join(name));
        let (archive, other) = (in_folder(&share, 1), in_folder(&elsewhere, 2));
        archive.claim().await.unwrap();
        other.claim().await.unwrap();
        plant(&share);
        prepare(&archive, &other).await;
        std::fs::create_dir(&beneath).unwrap();

        let (mut operation, mut steps) = (pin!(operate(&archive, &other)), 0);
        let result = loop {
            if steps == away.start || steps == away.end {
                exchange(&share, &beneath);
            }
            let (open, gate) = mpsc::channel::<()>();
            spawn_blocking(move || gate.recv());
            let poll = operation.as_mut().poll(&mut Context::from_waker(Waker::noop()));
            drop(open);
            spawn_blocking(|| ()).await.unwrap();
            match poll {
                Poll::Ready(result) => break result,
                Poll::Pending => steps += 1,
            }
        };
        if away.contains(&steps) {
            exchange(&share, &beneath);
        }
        assert_eq!(beneath.read_dir().unwrap().count(), 0, "it wrote beneath the mount, which was away in {away:?}");
        match result {
            Ok(result) => judge(&archive, &other, result).await,
            Err(error) => assert!(away.start < steps, "{error}"),
        }
        steps
    };
    runtime.block_on(async {
        for unmounted in 0..attempt(usize::MAX..usize::MAX).await {
            let mut mounted = unmounted + 1;
            while mounted < attempt(unmounted..mounted).await {
                mounted += 1;
            }
        }
    });
}

fn exchange(one: &Path, other: &Path) {
    renameat_with(CWD, one, CWD, other, RenameFlags::EXCHANGE).unwrap();
}

#[test]
fn a_file_that_was_written_is_on_the_share() {
    under_every_unmount(
        async |_, _| {},
        async |archive, _| archive.write(file(1), oddities()).await,
        async |archive, _, _| _ = archive.read(file(1), ODD_FORK).await.unwrap(),
    );
}

#[test]
fn a_file_never_takes_the_name_of_one_in_an_ancestor_that_is_away() {
    under_every_unmount(
        async |parent, child| {
            parent.write(file(1), oddities()).await.unwrap();
            child.descend_from(parent).await.unwrap();
        },
        async |_, child| match child.write(file(1), ledger::Contents::default()).await {
            Err(Error::Taken(_)) => Ok(true),
            written => written.map(|_| false),
        },
        async |_, _, is_taken| assert!(is_taken),
    );
}

#[test]
fn a_mark_that_was_stored_is_on_the_share() {
    under_every_unmount(
        async |_, _| {},
        async |archive, _| archive.put_mark(MARK).await,
        async |archive, _, ()| assert_eq!(archive.marks(ledger::MarkQuery::ALL).await.unwrap(), [MARK]),
    );
}

#[test]
fn a_list_of_marks_of_format_3_is_the_shares() {
    // The later one is only flat, so a reader must follow the tree's lead to it.
    let later = ArchiveMark { number: 2, ..MARK };
    under_every_unmount_with(
        |share| {
            marks::plant_in_tree(share, MARK, true);
            marks::plant_flat(share, later);
        },
        async |_, _| {},
        async |archive, _| archive.marks(ledger::MarkQuery::ALL).await,
        async |_, _, marks| assert_eq!(marks, [MARK, later]),
    );
}

#[test]
fn a_list_of_marks_is_the_shares() {
    under_every_unmount(
        async |archive, _| archive.put_mark(MARK).await.unwrap(),
        async |archive, _| archive.marks(ledger::MarkQuery::ALL).await,
        async |_, _, marks| assert_eq!(marks, [MARK]),
    );
}

#[test]
fn revocations_are_listed_and_stored_on_the_share() {
    let later = Fingerprint([2; 32]);
    under_every_unmount(
        async |archive, _| _ = archive.write_revocations(&[REVOKED]).await.unwrap(),
        async |archive, _| archive.write_revocations(&[later]).await,
        async |archive, _, listed| {
            assert_eq!((listed, archive.revocations().await.unwrap()), ([REVOKED].into(), [REVOKED, later].into()));
        },
    );
}

#[test]
fn a_backups_part_is_stored_and_listed_on_the_share() {
    under_every_unmount(
        async |_, _| {},
        async |archive, _| archive.write_part(PART, vec![Bytes::new()]).await.and(archive.backups().await),
        async |_, _, backups| assert_eq!(backups, [PART.backup]),
    );
}

#[test]
fn a_fence_is_left_on_the_share() {
    under_every_unmount(
        async |archive, _| _ = archive.write_revocations(&[REVOKED]).await.unwrap(),
        async |archive, successor| archive.fence(successor).await,
        async |archive, successor, ()| {
            assert!(matches!(archive.verify().await, Err(Error::Fenced(_))));
            assert_eq!(successor.write_revocations(&[]).await.unwrap(), [REVOKED].into());
        },
    );
}

#[test]
fn a_fence_is_not_overlooked() {
    under_every_unmount(
        async |archive, successor| archive.fence(successor).await.unwrap(),
        async |archive, _| archive.current().await,
        async |_, successor, current| assert_eq!(current.cluster(), successor.cluster()),
    );
}
