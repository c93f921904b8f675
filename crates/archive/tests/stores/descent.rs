//! Lost forks in the history of a restored ledger, whose ancestor has gone on after the cut. The clocks stand still, so no date tells
//! the two sides apart.

use std::{collections::BTreeSet, fs, path::Path, time::Duration};

use archive::Archive;
use ledger::*;

use crate::in_folder;

const NOW: Timestamp = Timestamp(1_800_000_000_000);
const DEPTH: u8 = 1;
const ACCOUNTS: u64 = 6;

struct Ledger {
    shard: Shard,
    /// Each payment, with the file that has it.
    paid: Vec<(Transfer, FileId)>,
}

impl Ledger {
    fn new() -> Ledger {
        let (mut shard, currency) = (Shard::root(GroupId(0), DEPTH, HashSecret::new(1)), "PNY".parse().unwrap());
        shard.apply(NOW, Command::Issue { currency, supply: Amount::MAX }).unwrap();
        for account in (0..ACCOUNTS).map(|it| AccountId::from(u128::from(it))) {
            shard.apply(NOW, Command::Open { account, currency }).unwrap();
        }
        Ledger { shard, paid: Vec::new() }
    }

    /// Writes a file for each number, of one payment to each account, and of one rejection.
    async fn write(&mut self, archive: &Archive, numbers: std::ops::Range<u64>) {
        let currency = "PNY".parse().unwrap();
        for number in numbers {
            let file = FileId::new(Day::of(NOW), mix(number));
            for to in 0..=ACCOUNTS {
                let from = if to < ACCOUNTS { AccountId::reserve(currency) } else { u128::from(1000 + number).into() };
                let id = TransferId::new(NOW, (number << 8 | to).into());
                let transfer = Transfer { id, from, to: u128::from(to % ACCOUNTS).into(), amount: Amount::MIN };
                self.shard.apply(NOW, Command::pay(transfer, Payee::Holds(currency), Absence::default())).unwrap();
                self.paid.push((transfer, file));
            }
            let mut collecting = Collecting::default();
            while collecting.step(&self.shard, 1000) {}
            archive.write(file, collecting.contents).await.unwrap();
            collecting.steps.into_iter().for_each(|step| _ = self.shard.apply(NOW, Command::Archived(file, step)));
        }
    }

    fn forget_all(&mut self) {
        let mut forgetting = Forgetting::new(&self.shard, Duration::ZERO, 0);
        while let Some(spans) = forgetting.step(&self.shard, NOW, 1000) {
            self.shard.apply(NOW, Command::Forget(spans)).unwrap();
        }
    }

    async fn look_up(&self, archive: &Archive, lost: FileId, Transfer { from, id, .. }: Transfer) -> Progress {
        let mut progress = self.shard.search(Query::Outcome { payer: from, id }, Absence::default()).unwrap().unwrap();
        while let Progress::Unfinished(search) = progress {
            let mut excerpts = Vec::new();
            for (file, wanted) in search.wants() {
                excerpts.push(match file == lost {
                    true => archive.in_place_of(file, &[wanted]).await.unwrap().remove(0),
                    false => archive.read(file, wanted).await.unwrap(),
                });
            }
            progress = search.absorb(excerpts).unwrap();
        }
        progress
    }
}

fn remove(root: &Path, file: FileId) {
    let days = fs::read_dir(root)
        .unwrap()
        .flat_map(|it| fs::read_dir(it.unwrap().path().join("history")).into_iter().flatten());
    assert_eq!(
        days.filter(|day| fs::remove_file(day.as_ref().unwrap().path().join(format!("{file}.parquet"))).is_ok())
            .count(),
        1
    );
}

/// The ninth file holds a fork of the first eight, and the seventeenth of the next. Each cluster writes some, in era 0 as formats 1 to 3 do.
#[tokio::test]
async fn a_lost_fork_hides_no_file_of_an_ancestor_and_brings_back_no_lost_payment() {
    let lineages: [(&[u64], u64); 7] = [
        (&[12, 12], 8),
        (&[9, 9], 8),
        (&[9, 11], 8),
        (&[4, 12], 8),
        (&[12, 20], 16),
        (&[3, 6, 12], 8),
        (&[5, 12, 14], 8),
    ];
    for ((ends, lost), has_origin) in lineages.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let (root, mut ledger, mut undone) = (tempfile::tempdir().unwrap(), Ledger::new(), Vec::new());
        let (mut archives, mut start) = (Vec::<Archive>::new(), 0);
        for (cluster, &end) in (1..).zip(ends) {
            let archive = in_folder(&root.path().join(cluster.to_string()), cluster);
            archive.claim().await.unwrap();
            if let Some(parent) = archives.last() {
                archive.descend_from(parent).await.unwrap();
                if has_origin {
                    let links = Vec::from_iter(ledger.shard.links());
                    archive.note_origin(parent, wire::BackupName(NOW), &links).await.unwrap();
                }
                // The same state, which goes on in the parent.
                let (mut old, scratch) = (Ledger::new(), tempfile::tempdir().unwrap());
                let elsewhere = in_folder(scratch.path(), 9);
                elsewhere.claim().await.unwrap();
                old.write(&elsewhere, 0..start).await;
                old.paid.clear();
                old.write(parent, 100 * cluster..100 * cluster + 3).await;
                undone.extend(old.paid);
            }
            ledger.write(&archive, std::mem::replace(&mut start, end)..end).await;
            archives.push(archive);
        }
        ledger.forget_all();
        let lost = FileId::new(Day::of(NOW), mix(lost));
        remove(root.path(), lost);
        let archive = in_folder(&root.path().join(ends.len().to_string()), ends.len() as u64);
        assert!(
            archive.remake_forks(std::slice::from_ref(&ledger.shard), &BTreeSet::from([lost]), DEPTH).await.unwrap()
        );

        let is_found = async |it| {
            matches!(ledger.look_up(&archive, lost, it).await, Progress::Found(QueryResult::Outcome(Some(_))))
        };
        for &(transfer, file) in &ledger.paid {
            assert_eq!(is_found(transfer).await, file != lost, "{ends:?}, {has_origin}: {transfer:?}");
        }
        for (transfer, _) in undone {
            assert!(!is_found(transfer).await, "{ends:?}, {has_origin}: a payment that a restore had lost is back");
        }
    }
}
