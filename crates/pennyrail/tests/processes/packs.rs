//! Old files of history move into packs, and nothing that reads them notices.

use std::{fs, path::Path};

use archive::{Archive, Location};
use ledger::{Contents, Day, FileId, PaymentSearch, Prefix, SearchTerm, Timestamp};
use tokio::runtime::Runtime;

use crate::{
    backups::{archive, back_up, backups, contents, forget_at_once, forgetful, rehearse, rehearse_with, said},
    harness::{Bench, eventually},
    salvage::{pay_in_files, report, words},
    samples,
};

/// How many loose files and packs the folder has.
fn counts(folder: &Path) -> (usize, usize) {
    let names =
        Vec::from_iter(contents(folder).into_iter().map(|(path, _)| path.file_name().unwrap().display().to_string()));
    let packs = names.iter().filter(|name| name.starts_with("pack-")).count();
    (names.iter().filter(|name| name.ends_with(".parquet")).count() - packs, packs)
}

fn open(bench: &Bench) -> Archive {
    bench.runtime.block_on(Archive::open(Location::Folder(archive(bench)))).unwrap()
}

/// The first turn packs, and the second deletes the loose files.
fn pack_all(runtime: &Runtime, folder: &Path) {
    for _ in 0..2 {
        let archive = runtime.block_on(Archive::open(Location::Folder(folder.into()))).unwrap();
        runtime.block_on(archive.pack_history(Prefix::ROOT, Timestamp(u64::MAX / 2))).unwrap();
    }
    assert!(matches!(counts(&folder.join("history")), (0, 1..)));
}

#[test]
fn a_node_packs_an_old_day_by_itself_and_later_deletes_its_files() {
    let mut bench = forgetful(1);
    bench.cluster.nodes[0].kill();
    for number in 1..=3 {
        bench.runtime.block_on(open(&bench).write(FileId::new(Day(1), number << 60), Contents::default())).unwrap();
    }
    let day = archive(&bench).join("history/date=1970-01-02");
    for expected in [4, 1] {
        // A process takes its first turn with its first file.
        bench.cluster.nodes[0].start().unwrap();
        bench.pay(1);
        eventually(|| (fs::read_dir(&day).unwrap().count() == expected).then_some(()));
        bench.cluster.nodes[0].kill();
        contents(&day)
            .iter()
            .for_each(|(path, _)| fs::File::open(path).unwrap().set_modified(std::time::UNIX_EPOCH).unwrap());
    }
    assert_eq!(counts(&day), (0, 1));
}

/// Bug 2023. The drill's skew moves the cluster's date, and leaves the machine's own clock as it is.
#[test]
fn a_days_age_goes_by_the_clusters_date_and_not_by_the_machines_clock() {
    let bench = forgetful(1);
    let (history, today) = (archive(&bench).join("history"), Day::of(client::new_transfer_id().date()));
    for number in 0..8 {
        bench.runtime.block_on(open(&bench).write(FileId::new(today, number << 61), Contents::default())).unwrap();
    }
    let skew_ms = 10 * 86_400_000;
    let later = server::drill::Faults { skew_ms, store_skew_ms: skew_ms, ..Default::default() };
    bench.cluster.nodes[0].remote().set_faults(&later).unwrap();
    eventually(|| {
        bench.pay(1);
        bench.runtime.block_on(open(&bench).own_files()).unwrap().iter().find(|it| it.day().0 > today.0 + 8).map(drop)
    });
    // Each half takes its first turn with its first file.
    said(bench.run(["split", ""]));
    eventually(|| {
        bench.pay(1);
        (counts(&history).1 > 0).then_some(())
    });
}

/// A cluster does this to the history of earlier formats, once that is a week old.
#[test]
fn the_archive_of_every_format_gives_the_same_statements_once_it_is_packed() {
    let runtime = Runtime::new().unwrap();
    for sample in samples::formats().map(samples::sample) {
        let dir = tempfile::tempdir().unwrap();
        let folder = dir.path().join("archive");
        samples::copy(&sample.join("archive"), &folder);
        // That declares the copy to be the archive, which may then be written.
        fs::write(folder.join("original"), "").unwrap();
        pack_all(&runtime, &folder);
        let ledger = samples::restore(&folder);
        let expected = fs::read_to_string(sample.join("archive.txt")).unwrap();
        assert_eq!(samples::statements(ledger.web(0, &ledger.cluster.admin)), expected, "{}", samples::ADVICE);
    }
}

#[test]
#[ignore = "long"]
fn keys_searches_backups_restores_and_a_salvage_go_on_through_packs() {
    let pack = |bench: &Bench| pack_all(&bench.runtime, &archive(bench));
    let assert_has = |bench: &Bench, payments: &[(ledger::Transfer, _)]| {
        for &(paid, _) in payments {
            assert!(bench.runtime.block_on(bench.client.transfer(paid, client::Wait::Settled)).unwrap().replayed);
            let search =
                || bench.runtime.block_on(bench.client.find_payments(&PaymentSearch::new(SearchTerm::Key(paid.id))));
            assert_eq!(eventually(|| search().ok().filter(|page| page.unsearched.is_none())).payments.len(), 1);
        }
        assert!(bench.cluster.statuses().iter().all(|node| node.lost_files.is_empty()));
    };
    let first = forgetful(1);
    let mut payments = pay_in_files(&first, 12);
    let name = back_up(&first);
    pack(&first);
    assert_has(&first, &payments);
    said(backups(&archive(&first), &["check", &name]));

    let mut old = rehearse(&first, &name, 3);
    forget_at_once(&mut old);
    payments.extend(pay_in_files(&old, 12));
    pack(&old);
    assert_has(&old, &payments);
    said(backups(&archive(&first), &["lost", &name]));

    old.cluster.nodes[1..].iter_mut().for_each(|node| node.kill());
    let report = report(&old, old.run_as_nodes(words(&old, "n2,n3")));
    assert_has(&rehearse_with(&old, report["name"].as_str().unwrap(), 1, false), &payments);
}
