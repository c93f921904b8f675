//! Packs old days, and later deletes their loose files. It keeps no state, so any node goes on where another has stopped.
//!
//! A shard's leader takes the files whose ids, read as keys, lie under its prefix. They are not that shard's own, but as many.
//! The clock and the prefix only share out the work: with any others, the [invariant](super) holds too.

use std::{collections::BTreeMap, ops::RangeInclusive, time::Duration};

use futures_util::{StreamExt, TryStreamExt, stream};
use ledger::{Day, FileId, Prefix, Timestamp};
use rand::seq::SliceRandom;
use tokio::time::{Instant, sleep};

use super::{Pack, encoding::Sound};
use crate::{Archive, Error, compute, day_named, folder::Pace, folder_of, loose_named, object::Object, path};

/// A day is packed once it is this old, so that a query of the past week never meets a deletion.
const PACKING_AGE: Duration = Duration::from_secs(7 * 86_400);
/// A loose file stays this long beside its pack. A query or a copy that lists the folder in less time sees one of them, in any order.
const GRACE: Duration = Duration::from_secs(86_400);
/// No node packs a larger file, which would gain little.
const MAX_PACKED_BYTES: u64 = 16 << 20;
/// The table then takes 40 KB, which a reader fetches at once.
const MAX_PACK_FILES: usize = if cfg!(test) { 16 } else { 2048 };
/// The files that are fetched at once.
const MAX_FILES: usize = 8;
/// Each turn visits the days that have just come of age, or whose grace has just ended.
const NEWEST_DAYS: usize = 3;
/// It then visits older ones at random, until so many in a row have had no work. So a backlog is found, and is worked off at once.
const MAX_IDLE_DAYS: usize = 4;

type Loose = BTreeMap<FileId, Object>;

impl Archive {
    /// One turn of packing, for the leader of these keys. Every node that reads this archive must have format 6.
    pub async fn pack_history(&self, keys: Prefix, now: Timestamp) -> Result<(), Error> {
        let mut days = Vec::from_iter(self.store.names(&"history".into()).await?.iter().filter_map(|it| day_named(it)));
        days.retain(|&day| day < Day::of(now.minus(PACKING_AGE)));
        days.sort_unstable_by(|one, other| other.cmp(one));
        days.get_mut(NEWEST_DAYS..).into_iter().for_each(|older| older.shuffle(&mut rand::rng()));
        let (mut idle, mut failure) = (0, Ok(()));
        for (place, day) in days.into_iter().enumerate() {
            // A day that is in a cold storage class, or has a damaged pack, must not keep the others waiting.
            let has_worked = self.pack_day(day, keys, now).await.map_err(|error| failure = Err(error));
            idle = if has_worked == Ok(true) || place < NEWEST_DAYS { 0 } else { idle + 1 };
            if idle == MAX_IDLE_DAYS {
                break;
            }
        }
        failure
    }

    /// Packs these keys' share of a day, and deletes what has been in a pack for long enough. Returns whether it has changed anything.
    pub async fn pack_day(&self, day: Day, keys: Prefix, now: Timestamp) -> Result<bool, Error> {
        let mut loose = self.loose_files(FileId::new(day, keys.first().0)..=FileId::new(day, keys.last().0)).await?;
        if loose.is_empty() {
            return Ok(false);
        }
        self.verify().await?;
        // A store that forbids deletions would keep every file twice. No object has this name.
        match self.store.delete(&format!("{}/_trial", folder_of(day)).into()).await {
            Err(Error::Denied(_)) => return Ok(false),
            deleted => deleted?,
        }

        // Each packed file, with whether every pack that has it may take its place.
        let (mut packed, mut damage) = (BTreeMap::new(), Ok(()));
        for (pack, written) in Pack::list(&self.store, day).await? {
            let mut covered = Vec::from_iter(loose.range(pack.files.clone()).map(|(&file, _)| file));
            if covered.is_empty() {
                continue;
            }
            let (table, began) = (pack.table(&self.store).await?, Instant::now());
            covered.retain(|&file| table.as_ref().is_none_or(|table| table.member(file).is_some()));
            let Some(&first) = covered.first() else { continue };
            let is_due = written.plus(GRACE) <= now;
            let is_sound = is_due && table.is_some() && self.is_sound(&pack).await?;
            if is_due && !is_sound {
                damage = Err(Error::Damaged(first, format!("its pack {} fails its checksum", pack.path())));
            }
            covered.into_iter().for_each(|file| *packed.entry(file).or_insert(true) &= is_sound);
            rest(began).await;
        }
        loose.retain(|file, _| !packed.contains_key(file));
        packed.retain(|_, is_replaced| *is_replaced);
        let mut has_worked = !packed.is_empty();
        self.store.delete_all(packed.into_keys().map(path).collect()).await?;

        loose.retain(|_, object| object.size <= self.upkeep.pack_bytes / 4);
        while !loose.is_empty() {
            let (mut bytes, began) = (0, Instant::now());
            let fits = |object: &&Object| {
                bytes += object.size;
                bytes <= self.upkeep.pack_bytes
            };
            let count = loose.values().take_while(fits).take(MAX_PACK_FILES).count();
            has_worked |= self.write_pack(std::iter::from_fn(|| loose.pop_first()).take(count).collect()).await?;
            rest(began).await;
        }
        damage.map(|()| has_worked)
    }

    /// Those that are small enough to gain from packing.
    async fn loose_files(&self, ids: RangeInclusive<FileId>) -> Result<Loose, Error> {
        let names = ids.start().to_string()..format!("{}z", ids.end());
        let objects = self.store.between(&folder_of(ids.start().day()).into(), names).await?;
        let named = objects.into_iter().filter_map(|it| Some((loose_named(it.path.filename()?)?, it)));
        Ok(named.filter(|(file, object)| ids.contains(file) && object.size <= MAX_PACKED_BYTES).collect())
    }

    /// Whether the pack is durable, and has the bytes that were packed.
    async fn is_sound(&self, pack: &Pack) -> Result<bool, Error> {
        let Some(bytes) = self.store.get_durable(&pack.path()).await? else { return Ok(false) };
        Ok(compute(move || crc32fast::hash(&bytes)).await == pack.checksum)
    }

    /// It leaves out the files that are damaged, or that another packer has deleted. Returns whether it has packed any.
    async fn write_pack(&self, files: Vec<(FileId, Object)>) -> Result<bool, Error> {
        if files.len() < 2 {
            return Ok(false);
        }
        let read = |(file, Object { path, written, .. })| async move {
            let bytes = self.store.get(&path).await?;
            Ok::<_, Error>(compute(move || Sound::check(file, written, bytes?)).await)
        };
        let first = files[0].0;
        let read: Vec<_> = stream::iter(files).map(read).buffered(MAX_FILES).try_collect().await?;
        let (mut left, mut has_written) = (Vec::from_iter(read.into_iter().flatten()), false);
        while let Some(last) = left.pop() {
            let mut alike = Vec::from_iter(left.extract_if(.., |it| it.fits_with(&last)));
            if !alike.is_empty() {
                alike.push(last);
                let encoded = compute(|| Pack::encode(alike)).await;
                let (pack, bytes) = encoded.map_err(|error| Error::Damaged(first, error.to_string()))?;
                self.verify().await?;
                has_written |= self.store.create_at(Pace::InPieces, &pack.path(), bytes).await?;
            }
        }
        Ok(has_written)
    }
}

/// Waits as long as the work since `began` has taken, which leaves half of the link and the store to payments.
async fn rest(began: Instant) {
    sleep(began.elapsed()).await;
}
