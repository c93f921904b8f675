//! Backups: every shard as it was at one [cut](crate::Cut), copied while it goes on applying commands.
//!
//! A snapshot stands for the moment of its last slice, and a shard cannot choose when it takes a cut. So a backup's
//! copy does not end when it has walked the store. It follows the changes, and writes an ending at every cut that the
//! shard takes from then on, or at those of them that a backup can ask for. Which of those cuts every shard has is decided afterwards.
//!
//! **Invariant:** a copy's slices, up to the ending of a cut, give the shard exactly as it was when it took that cut.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::RangeInclusive,
};

use bytes::Bytes;

use crate::{
    AccountId, CopyId, Cursors, GroupId, Invalid, Key, Link, Marker, Prefix, Shard, Sums, Tally, Total, TransferId,
    state::{HandoffRole, ShardState},
};

/// A backup draws only cuts whose numbers are multiples of this. Audits draw the next number, so that only one in this
/// many of theirs adds an ending to a copy, however often readers ask for them.
pub const BACKUP_CUT_STRIDE: u64 = 1 << 12;

/// What a shard keeps for a backup's copy, beside its copier.
pub(crate) struct BackupCopy {
    /// It has an ending only for the cuts whose numbers are multiples of this.
    stride: u64,
    slices: Vec<BackupSlice>,
}

/// A slice of a snapshot, which [`Restore::at_cut`](crate::Restore::at_cut) reads.
#[derive(Clone, Debug)]
pub struct BackupSlice {
    pub contents: Bytes,
    /// The cut whose ending it holds, if any.
    pub ends: Option<BackupCut>,
}

#[derive(Clone, Debug)]
pub struct BackupCut {
    /// A shard that skips numbers takes one cut for them all.
    pub numbers: RangeInclusive<u64>,
    pub marker: Marker,
}

impl Shard {
    /// Every account that it serves, with the sequence number of its last entry.
    pub fn sequences(&self) -> impl Iterator<Item = (AccountId, u64)> {
        self.served().into_iter().flat_map(|keys| self.store.buckets(keys)).flat_map(|bucket| bucket.sequences())
    }

    /// Its slices pile up until they are taken, and it never ends by itself: see [`cancel_copy`](Shard::cancel_copy).
    /// It will have the cuts whose numbers are multiples of `stride`.
    pub fn start_backup(&mut self, stride: u64) -> CopyId {
        let copy = self.start_copy();
        self.copies.backups.insert(copy, BackupCopy { stride, slices: Vec::new() });
        copy
    }

    /// Makes a slice of what has changed, and of up to `records` more.
    pub fn step_backup(&mut self, copy: CopyId, records: u32) {
        let batch = self.copies.running.get_mut(&copy).expect("a backup has been cancelled").step(&self.store, records);
        let contents = self.encode_slice(batch, false);
        self.add_backup_slice(copy, BackupSlice { contents, ends: None });
    }

    fn add_backup_slice(&mut self, copy: CopyId, slice: BackupSlice) {
        self.copies.backups.get_mut(&copy).expect("a backup has been cancelled").slices.push(slice);
    }

    /// The slices that steps and cuts have made since the last call, in order.
    pub fn take_backup_slices(&mut self, copy: CopyId) -> Vec<BackupSlice> {
        self.copies.backups.get_mut(&copy).map(|backup| std::mem::take(&mut backup.slices)).unwrap_or_default()
    }

    /// Whether the copy has walked the whole store, and so will have the next cut.
    pub fn is_ready_for_cut(&self, copy: CopyId) -> bool {
        self.copies.running.get(&copy).is_some_and(|copier| copier.has_walked_all())
    }

    /// Gives each backup that is ready an ending for the cut that has just been taken.
    pub(crate) fn end_backups(&mut self, numbers: &RangeInclusive<u64>) {
        let Some(marker) = self.served().and(self.marker()) else { return };
        let wanting =
            self.copies.backups.iter().filter(|(_, it)| numbers.end() / it.stride * it.stride >= *numbers.start());
        for copy in Vec::from_iter(wanting.map(|(&copy, _)| copy).filter(|&copy| self.is_ready_for_cut(copy))) {
            while self.copies.running[&copy].is_behind() {
                self.step_backup(copy, 0);
            }
            let batch = self.copies.running.get_mut(&copy).expect("a backup has no copier").step(&self.store, 0);
            let (contents, cut) = (self.encode_slice(batch, true), BackupCut { numbers: numbers.clone(), marker });
            self.add_backup_slice(copy, BackupSlice { contents, ends: Some(cut) });
        }
    }
}

/// The shards of one cut, which serve every key once and whose money adds up.
pub struct Restored {
    /// In key order.
    shards: Vec<Shard>,
    totals: Vec<Total>,
}

impl Restored {
    /// Audits the shards, and gives each to a new group, with no handoff. One that was under way at the cut had either not
    /// been sealed or been activated, so the records that a shard held and did not serve are dropped.
    pub fn new(mut shards: Vec<Shard>, mut new_group: impl FnMut() -> GroupId) -> Result<Restored, Invalid> {
        shards.sort_by_key(|shard| shard.served().map(Prefix::first));
        let outlines = shards.iter_mut().map(|shard| shard.outline(new_group())).collect::<Result<Vec<_>, _>>()?;
        let totals = Outline::audit(&outlines)?;
        Ok(Restored { shards, totals })
    }

    pub fn shards(&self) -> &[Shard] {
        &self.shards
    }

    /// In key order, each for a new group.
    pub fn outlines(&mut self, mut new_group: impl FnMut() -> GroupId) -> Vec<Outline> {
        let outline = |shard: &mut Shard| {
            let outline =
                shard.marker().and_then(|it| shard.outline(it.group).ok()).expect("an audited shard serves nothing");
            Outline { marker: Marker { group: new_group(), ..outline.marker }, ..outline }
        };
        self.shards.iter_mut().map(outline).collect()
    }

    pub fn into_shards(self) -> Vec<Shard> {
        self.shards
    }

    pub fn totals(&self) -> &[Total] {
        &self.totals
    }

    /// Whether the account's entry with this sequence number was made before the cut.
    pub fn has_entry(&self, id: AccountId, sequence: u64) -> bool {
        matches!(self.owner(id).account(id), Ok(Some(account)) if account.sequence >= sequence)
    }

    /// The shard that serves this account's key.
    pub fn owner(&self, id: AccountId) -> &Shard {
        &self.shards[self.shards.partition_point(|shard| shard.anchor().0 <= id.key()) - 1]
    }

    /// Every account, with the sequence number of its last entry before the cut.
    pub fn sequences(&self) -> impl Iterator<Item = (AccountId, u64)> {
        self.shards.iter().flat_map(|shard| shard.store.buckets(Prefix::ROOT)).flat_map(|bucket| bucket.sequences())
    }

    /// The payer and the id of each payment that still has a receipt. Of the payments from before the cut, only these can
    /// have been credited after it.
    pub fn unacknowledged(&self) -> BTreeSet<(AccountId, TransferId)> {
        let receipts = self.shards.iter().flat_map(Shard::outboxes).flat_map(|(_, outbox)| outbox.after(0));
        receipts.map(|receipt| (receipt.from, receipt.transfer)).collect()
    }
}

impl Shard {
    /// Gives a backup's shard to a new group, with only the keys that it served.
    pub fn outline(&mut self, group: GroupId) -> Result<Outline, Invalid> {
        self.keep_only(Marker { group, ..self.served().and(self.marker()).ok_or(NOT_ONCE)? });
        let (sums, cursors) = (self.count().ok_or(NOT_ONCE)?.listed(), self.cursors.clone());
        Ok(Outline { marker: sums.marker, accounts: self.accounts(), size: self.size(), sums, cursors })
    }

    /// The range that it has sealed, as a shard that serves it. That is for a cut at which its receiver has not been activated.
    pub fn sealed_range(&mut self) -> Option<Shard> {
        let handoff = self.giving().filter(|giving| giving.is_sealed())?.handoff();
        let marker = match handoff.is_split() {
            true => {
                Marker { prefix: handoff.moving(), epoch: handoff.giver.epoch.next(), group: handoff.receiving_group() }
            }
            false => handoff.giver,
        };
        let mut range = self.duplicate();
        range.orders = Default::default();
        range.keep_only(marker);
        range.adopt_present();
        Some(range)
    }

    /// The links by which the buckets lead to their archived records, each with its bucket's lowest key.
    pub fn links(&self) -> impl Iterator<Item = (Key, Link)> {
        self.store.keyed_buckets().flat_map(|(key, bucket)| bucket.catalogue.iter().map(move |&link| (key, link)))
    }

    /// The last file of each of the `count` buckets that have the latest archived records. An old copy of the archive lacks these first.
    /// After them come the other files in the latest bucket's catalogue, which are a sample of all ages.
    pub fn newest_files(&self, count: usize) -> Vec<crate::FileId> {
        let last_links = self.store.keyed_buckets().filter_map(|(key, bucket)| Some((key, bucket.catalogue.last()?)));
        let mut links = Vec::from_iter(last_links.map(|(key, link)| (link.times.map(|it| it.1), link.file, key)));
        let catalogue = links.iter().max().map_or(&[][..], |&(.., key)| self.store.catalogue(key));
        if links.len() > count {
            links.select_nth_unstable_by(count, |a, b| b.cmp(a));
        }
        links
            .into_iter()
            .take(count)
            .map(|(_, file, _)| file)
            .chain(catalogue.iter().rev().skip(1).map(|it| it.file))
            .collect()
    }

    pub(crate) fn keep_only(&mut self, marker: Marker) {
        let ancestors = std::iter::successors(Some(marker.prefix), |prefix| prefix.parent());
        ancestors.filter_map(Prefix::sibling).for_each(|other| self.store.clear(other));
        while self.store.sweep() {}
        self.cursors = self.cursors.clipped(marker.prefix);
        self.timelines = self.timelines.clipped(marker.prefix);
        self.state = ShardState::Serving(marker, HandoffRole::Free);
        self.recount_unserved();
    }
}

const NOT_ONCE: Invalid = Invalid("the shards do not serve every key exactly once");

/// What is kept of a backup's shard for the audit, so that no machine needs the memory for all of them.
#[derive(Clone)]
pub struct Outline {
    pub marker: Marker,
    pub accounts: u64,
    pub size: u64,
    sums: Sums,
    cursors: Cursors,
}

impl Outline {
    /// Fails unless the shards serve every key once, and their money adds up.
    pub fn audit(outlines: &[Outline]) -> Result<Vec<Total>, Invalid> {
        let mut prefixes = Vec::from_iter(outlines.iter().map(|outline| outline.marker.prefix));
        prefixes.sort_by_key(|prefix| prefix.first());
        let follow = |next, it: Prefix| (next == Some(it.first().0)).then(|| it.last().0.checked_add(1));
        if prefixes.into_iter().try_fold(Some(0), follow) != Some(None) {
            return Err(NOT_ONCE);
        }
        let mut tally = Tally::new(outlines.iter().map(|outline| &outline.sums), BTreeMap::new());
        outlines.iter().for_each(|outline| tally.judge(outline.marker, &outline.cursors));
        let totals = tally.totals().expect("a shard's cursors were left out of an audit");
        if totals.iter().any(|total| total.excess() != 0) {
            return Err(Invalid("the balances and the credits in flight do not add up to the supply"));
        }
        Ok(totals)
    }
}
