//! Reading a world's backups, and founding another world from one.

use std::collections::{HashMap, HashSet};

use client::Reply;
use disk::Memory;
use ledger::{AccountId, Fact, FileId, GroupId, HashSecret, Record, Restore, Restored, Shard, Transfer};
use rand::{Rng, rngs::SmallRng};
use wire::{BackupName, ClusterConfig, ClusterId, Origin};

use super::{Shape, World};
use crate::Failure;

impl World {
    /// The complete ones.
    pub fn backups(&self) -> impl Iterator<Item = BackupName> {
        self.backups.manifests.keys().copied()
    }

    pub(crate) fn read_backup(&self, name: BackupName, rng: &mut SmallRng) -> Result<Restored, Failure> {
        let restored = Restored::new(self.read_shards(name)?, || GroupId(rng.random()));
        restored.map_err(|why| Failure::BadBackup(name, why.0.into()))
    }

    fn read_shards(&self, name: BackupName) -> Result<Vec<Shard>, Failure> {
        let (manifest, bad) = (&self.backups.manifests[&name], |why: &str| Failure::BadBackup(name, why.into()));
        let read = |copy| {
            let mut restore = Restore::at_cut(manifest.cut, manifest.cluster_config.max_depth, HashSecret::new(0));
            let mut slices = manifest.parts(copy).flat_map(|part| &self.backups.parts[&part]);
            let ending = slices.find_map(|slice| restore.absorb(slice).transpose());
            ending.ok_or_else(|| bad("a copy ends before the cut"))?.map_err(|why| bad(why.0))
        };
        manifest.shards.iter().map(read).collect()
    }

    /// A new cluster, which reads the old one's files. The first attempt to found it may meet a failing disk.
    pub fn restore(old: &World, name: BackupName, shape: Shape, rng: &mut SmallRng) -> Result<World, Failure> {
        let mut world = World::unfounded(shape, rng.random(), old.verbosity);
        world.skipped = old.skipped + old.now;
        world.archive = old.archive.clone();
        world.inheritance = Some(Inheritance {
            files: old.archive.keys().copied().collect(),
            records: records_before(old, &old.read_backup(name, rng)?),
            is_salvaged: old.backups.salvaged.contains(&name),
            may_be_closed: old.may_be_closed().collect(),
        });
        let manifest = &old.backups.manifests[&name];
        world.cluster = ClusterId(rng.random());
        let cluster_config =
            ClusterConfig { cluster: world.cluster, origin: Origin::Replacement(name), ..manifest.cluster_config };

        world.backups.inherited = old.backups.parts.clone();
        let outline = |mut shard: Shard| shard.outline(GroupId(rng.random())).expect("it has been audited");
        let outlines = Vec::from_iter(old.read_shards(name)?.into_iter().map(outline));
        let nodes = rng.random_ratio(3, 4).then_some(world.hosts.len() as u32);
        for fails_after in [Some(rng.random_range(0..40)), None] {
            let config = world.config(0);
            world.hosts[0].folder.fail_after(fails_after);
            let founded =
                startup::found_restored(world.disk(0), &config, cluster_config, manifest, &outlines, nodes, |_| ());
            world.hosts[0].mend();
            match founded {
                Ok(()) => break,
                Err(error) if fails_after.is_none() => return Err(Failure::Stopped(error.to_string())),
                Err(_) => world.check_half_made_folder(name, manifest.shards.len(), rng)?,
            }
        }
        world.start_founded()
    }

    /// After a power cut, a node on that folder must have every shard or none. The operator then takes an empty one.
    fn check_half_made_folder(&mut self, name: BackupName, shards: usize, rng: &mut SmallRng) -> Result<(), Failure> {
        self.hosts[0].folder.lose_power(rng.random());
        let config = self.config(0);
        let opened = startup::open(self.disk(0), &config, None, node::Now::default());
        let found = opened.map_err(|error| Failure::Stopped(error.to_string()))?.node.shards().count();
        self.hosts[0].folder = Memory::default();
        if found == 0 || found == shards {
            return Ok(());
        }
        Err(Failure::BadBackup(name, format!("a restore that failed left {found} of {shards} shards")))
    }

    /// Every audit that was answered must add up.
    pub(crate) fn check_audits(&self) -> Result<(), Failure> {
        let mut replies = self.calls().iter().filter_map(|call| Some(&call.reply.as_ref()?.1));
        let wrong =
            replies.find(|it| matches!(it, Reply::Audited(Ok(totals)) if totals.iter().any(|it| it.excess() != 0)));
        wrong.map_or(Ok(()), |audit| Err(Failure::Senseless(format!("{audit:?}"))))
    }

    /// The whole history of this ledger, with repeats. Of an ancestor's files, it has only what came before the backup.
    pub(crate) fn archived_records(&self) -> Vec<Record> {
        let Some(Inheritance { files, records: inherited, is_salvaged, .. }) = &self.inheritance else {
            return self.archived_rows().map(|row| row.record.clone()).collect();
        };
        let own =
            self.archive.iter().filter(|(file, _)| !files.contains(file)).flat_map(|(_, contents)| contents.rows());
        let mut records = Vec::from_iter(own.map(|row| row.record.clone()));
        // A rejection has no sequence number to show which side of the cut it was on. But every key is sent again, so
        // one that the backup lacks has been judged afresh.
        let key = |record: &Record| (record.account(), record.transfer.id);
        let judged = HashSet::<_>::from_iter(records.iter().filter(|it| it.outcome().is_some()).map(key));
        let stands = |it: &&Record| it.entry().is_some() || it.outcome().is_none() || !judged.contains(&key(it));
        // An entry that a salvage has taken from the archive may have got a later date.
        let entry = |it: &Record| Some((it.account(), it.sequence()?, it.transfer));
        let dates = HashMap::<_, _>::from_iter(records.iter().filter_map(|it| Some((entry(it)?, it.at))));
        let is_redated = |it: &Record| *is_salvaged && entry(it).and_then(|entry| dates.get(&entry)) > Some(&it.at);
        records.extend(inherited.iter().filter(stands).filter(|it| !is_redated(it)).cloned());
        records
    }
}

/// What a restored world has from the old one's archive.
pub struct Inheritance {
    files: HashSet<FileId>,
    pub records: Vec<Record>,
    is_salvaged: bool,
    pub may_be_closed: HashSet<AccountId>,
}

/// The entries from before the cut, the marks of the refunds among them, and every other outcome.
fn records_before(old: &World, backup: &Restored) -> Vec<Record> {
    let all = || old.archived_rows().map(|row| &row.record);
    let is_before = |record: &&Record| record.entry().is_none_or(|it| backup.has_entry(record.account(), it.sequence));
    let debits = all().filter(is_before).filter(|record| matches!(record.fact, Fact::Debited(..)));
    let marks =
        HashSet::<_>::from_iter(debits.filter_map(|it| Some(Transfer { id: it.terms().refund_of?, ..it.transfer })));
    all().filter(is_before).filter(|it| it.fact != Fact::Refunded || marks.contains(&it.transfer)).cloned().collect()
}
