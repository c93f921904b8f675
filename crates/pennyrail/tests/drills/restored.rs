//! What an operator and an analyst read after a restore. The shards are driven by hand, so that each archive ends at
//! the worst moment.

use std::{fs, path::Path, process::Command as Process};

use archive::{Archive, Location};
use ledger::{AccountId, Collecting, Command, Day, FileId, Shard, Transfer};
use server::restore::Backup;
use tempfile::TempDir;
use wire::{BackupName, ClusterConfig, ClusterId, Format, Manifest, PartId, Policy, ShardCopy};

use crate::{
    PROGRAM,
    analyst::run_query,
    shards::{DEPTH, Drive, NOW, SUPPLY, funded, pny, split, transfer, under},
};

const NAME: BackupName = BackupName(NOW);

struct Disaster {
    /// Holds the archives `ledger` and `ledger-2`.
    dir: TempDir,
    lost: [Transfer; 2],
    /// The new cluster's, with everything credited and archived.
    shards: [Shard; 2],
}

async fn claim(folder: &Path, cluster: u64) -> Archive {
    let archive = Archive::new(Location::Folder(folder.into()), cluster).unwrap();
    archive.claim().await.unwrap();
    archive
}

async fn write_history(shard: &mut Shard, archive: &Archive) {
    let (mut collecting, file) = (Collecting::default(), FileId::new(Day::of(NOW), rand::random()));
    while collecting.step(shard, 100) {}
    archive.write(file, collecting.contents).await.unwrap();
    collecting.steps.into_iter().for_each(|step| _ = shard.run(Command::Archived(file, step)).unwrap());
}

async fn back_up(shards: [&mut Shard; 2], archive: &Archive) {
    let (cut, mut copies) = (1, Vec::new());
    for (id, shard) in (0..).zip(shards) {
        let copy = shard.start_backup(1);
        shard.step_backup(copy, u32::MAX);
        shard.run(Command::Cut(cut)).unwrap();
        let slices = shard.take_backup_slices(copy).into_iter().map(|slice| slice.contents).collect();
        archive.write_part(PartId { backup: NAME, copy: id, number: 0 }, slices).await.unwrap();
        copies.push(ShardCopy { marker: shard.marker().unwrap(), id, parts: 1 });
    }
    let (cluster_config, policy) = (ClusterConfig::new(ClusterId(archive.cluster()), 1, DEPTH), Policy::default());
    let manifest =
        Manifest { format: Format::V1, name: NAME, cluster_config, cut, shards: copies, policy, tokens: Vec::new() };
    archive.write_manifest(&manifest).await.unwrap();
}

fn deliver(from: &Shard, to: &mut Shard) {
    to.run(Command::Deliver(from.delivery("1").into())).unwrap();
}

impl Disaster {
    async fn strike() -> Disaster {
        let dir = tempfile::tempdir().unwrap();
        let (rider, merchant, supplier) = (under("0", 0), under("1", 0), under("1", 1));
        let old = claim(&dir.path().join("ledger"), 1).await;
        let mut low = funded(&[rider, merchant, supplier]);
        write_history(&mut low, &old).await;
        let mut high = split(&mut low, 2);
        // One is in flight at the cut, and the old cluster credits it under another sequence number than the new.
        low.pay(transfer(10, rider, merchant, 1)).unwrap();
        back_up([&mut low, &mut high], &old).await;

        // Of the second, only the credit is archived.
        let lost = [transfer(11, merchant, supplier, 2), transfer(12, rider, merchant, 4)];
        high.pay(lost[0]).unwrap();
        low.pay(lost[1]).unwrap();
        deliver(&low, &mut high);
        write_history(&mut high, &old).await;

        let new = claim(&dir.path().join("ledger-2"), 2).await;
        let restored = Backup::read(&old, NAME, &|_, _, _| {}).await.unwrap().ledger.into_shards();
        let Ok([mut low, mut high]) = <[Shard; 2]>::try_from(restored) else { panic!("two shards were backed up") };
        deliver(&low, &mut high);
        write_history(&mut low, &new).await;
        write_history(&mut high, &new).await;
        Disaster { dir, lost, shards: [low, high] }
    }

    fn backups(&self, command: &str) -> String {
        let mut process = Process::new(PROGRAM);
        process.args(["backups", command, &NAME.to_string(), "--from"]).arg(self.dir.path().join("ledger"));
        let output = process.output().unwrap();
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        String::from_utf8(output.stdout).unwrap()
    }
}

#[tokio::test]
async fn a_lost_payment_is_listed_once_even_if_only_its_credit_was_archived_and_one_in_flight_is_not() {
    let disaster = Disaster::strike().await;
    let csv = disaster.backups("lost");
    let mut listed = Vec::from_iter(csv.lines().skip(1).map(|line| line.split_once(',').unwrap().1));
    listed.sort();
    let [whole, credited] = disaster.lost.map(|it| format!("{},{},{},{}", it.id, it.from, it.to, it.amount.get()));
    let [first, second] = disaster.lost.map(|it| format!(",,,,,,,,,,{},,,,,,,,,,,,,,", it.amount.get()));
    assert_eq!(listed, [format!("{whole},0,PNY,2,pay{first}"), format!("{credited},,PNY,,credited{second}")]);
}

#[tokio::test]
#[ignore = "needs Python and pip, with which it installs DuckDB into the target folder"]
async fn an_analyst_gets_every_balance_and_the_supply_after_a_restore() {
    let disaster = Disaster::strike().await;
    let new = disaster.dir.path().join("ledger-2");
    fs::write(new.join("cut.csv"), disaster.backups("cut")).unwrap();
    let mut total = 0;
    for line in run_query(2, &new).lines() {
        let (id, seen) = line.split_once(' ').unwrap();
        let id: AccountId = id.parse().unwrap();
        let account = disaster.shards.iter().find_map(|shard| shard.account(id).ok()?).unwrap();
        assert_eq!(seen, format!("{} {} {}", pny(), account.balance, account.sequence), "account {id}");
        total += account.balance;
    }
    assert_eq!(total, SUPPLY, "no account is missing");
}
