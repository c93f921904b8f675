//! The shipped log: `log/waybills/BLOCK/NUMBER`, and `log/segments/BLOCK/NUMBER-NAME`. A *block* has a thousand numbers, so no listing
//! is long. Each object is [sealed].
//!
//! **Invariant:** no waybill or segment of a cluster's own archive is ever replaced. Trimming deletes only whole blocks, oldest first, and none that a whole cut needs which
//! is to be kept.

use std::collections::BTreeSet;

use bytes::Bytes;
use futures_util::future::join_all;
use ledger::Timestamp;
use object_store::path::Path;
use wire::{Base, Format, Formats, SegmentId, Waybill};

use crate::{
    Archive, Error, compute,
    folder::Pace,
    notes::encode_note,
    reel::Reel,
    sealed::{self, seal},
    store::Overwrite,
};

const WAYBILLS: &str = "log/waybills";
const SEGMENTS: &str = "log/segments";
const IDLE: Reel = Reel("log/idle");
/// The waybills that a check reads at once, beside a node's other work.
const MAX_CHECKS: usize = 4;
/// The waybills in one block.
pub const LOG_BLOCK: u64 = 1000;

impl Archive {
    pub async fn write_segment(&self, id: SegmentId, contents: Vec<Bytes>) -> Result<(), Error> {
        let contents = compute(move || seal(&segment_path(id), &contents)).await;
        let is_ours = self.store.create_at(Pace::InPieces, &segment_path(id), contents).await?;
        is_ours.then_some(()).ok_or_else(|| Error::BadLog(format!("has another {}", segment_path(id))))
    }

    pub async fn segment(&self, id: SegmentId) -> Result<Vec<Bytes>, Error> {
        let contents = self.store.get(&segment_path(id)).await?.ok_or_else(|| missing(&segment_path(id)))?;
        compute(move || sealed::unseal(&segment_path(id), &contents).map_err(damaged)).await
    }

    /// Returns false if another has its number. It is safe to repeat.
    pub async fn write_waybill(&self, waybill: &Waybill) -> Result<bool, Error> {
        self.verify().await?;
        let path = waybill_path(waybill.number);
        self.store.create(&path, seal(&path, waybill)).await
    }

    /// It fails with [`Error::BadLog`] if that is missing or damaged.
    pub async fn waybill(&self, number: u64) -> Result<Waybill, Error> {
        self.waybill_if_there(number).await?.ok_or_else(|| missing(&waybill_path(number)))
    }

    pub(crate) async fn waybill_if_there(&self, number: u64) -> Result<Option<Waybill>, Error> {
        let path = waybill_path(number);
        let Some(contents) = self.store.get(&path).await? else { return Ok(None) };
        let format: Format = sealed::unseal(&path, &contents).map_err(damaged)?;
        Formats::OF_THIS_BUILD.check_stored(format).map_err(|why| Error::LogOfLaterFormat(why.to_string()))?;
        sealed::unseal(&path, &contents).map(Some).map_err(damaged)
    }

    /// For a standby's copy, which has one writer and may be mended.
    pub(crate) async fn write_copied_waybill(&self, waybill: &Waybill) -> Result<(), Error> {
        let path = waybill_path(waybill.number);
        // One that is late was made for an earlier aim, so it has every leg that a later one needs.
        self.store.replace_insistently(Overwrite::Unordered, &path, seal(&path, waybill)).await
    }

    pub(crate) async fn write_copied_segment(&self, id: SegmentId, contents: Vec<Bytes>) -> Result<(), Error> {
        self.store
            .replace_insistently(
                Overwrite::Same,
                &segment_path(id),
                compute(move || seal(&segment_path(id), &contents)).await,
            )
            .await
    }

    /// The highest number that is taken, or 0, and that waybill unless it is damaged. It will outlast a power cut.
    pub async fn newest_waybill(&self) -> Result<(u64, Option<Waybill>), Error> {
        for block in self.numbers(WAYBILLS).await?.into_iter().rev() {
            if let Some(&number) = self.numbers(&folder(WAYBILLS, block)).await?.last() {
                self.store.sync(&waybill_path(number)).await?;
                return Ok((number, if_sound(self.waybill(number).await)?));
            }
        }
        Ok((0, None))
    }

    /// The newest sound waybill whose time is no later than `until`. It takes the times to rise with the numbers. Where a clock has
    /// gone back, it may give an earlier one.
    pub async fn waybill_at(&self, until: Timestamp) -> Result<Option<Waybill>, Error> {
        for block in self.numbers(WAYBILLS).await?.into_iter().rev() {
            let (mut numbers, mut found) = (self.numbers(&folder(WAYBILLS, block)).await?, None);
            // A binary search, after one look at the first, since most blocks are wholly too late.
            let mut place = 0;
            while let Some(&number) = numbers.get(place) {
                match if_sound(self.waybill(number).await)? {
                    Some(waybill) if waybill.time <= until => {
                        found = Some(waybill);
                        numbers.drain(..=place);
                    }
                    Some(_) => numbers.truncate(place),
                    None => _ = numbers.remove(place),
                }
                place = numbers.len() / 2;
            }
            if found.is_some() {
                return Ok(found);
            }
        }
        Ok(None)
    }

    /// The waybill of the newest whole cut that has nothing from after `until`.
    pub async fn whole_cut_at(&self, mut until: Timestamp) -> Result<Option<Waybill>, Error> {
        while let Some(waybill) = self.waybill_at(until).await? {
            match (waybill.newest_cut, waybill.time.0.checked_sub(1)) {
                (Some(cut), _) => return self.waybill(cut.waybill).await.map(Some),
                // The log begins afresh after a damaged waybill.
                (None, Some(earlier)) => until = Timestamp(earlier),
                (None, None) => break,
            }
        }
        Ok(None)
    }

    /// Notes that the cut of this waybill has all that was confirmed before `until`.
    pub async fn note_idle(&self, waybill: u64, until: Timestamp) -> Result<(), Error> {
        self.verify().await?;
        IDLE.write(self, encode_note(&(waybill, until)), true).await
    }

    /// The time of the last such note, if it is of this waybill.
    pub async fn idle_until(&self, waybill: u64) -> Option<Timestamp> {
        let (noted, until): (u64, Timestamp) = IDLE.read(self).await.ok()?;
        (noted == waybill).then_some(until)
    }

    /// The last waybill that a replay up to this one needs, and that is lost or damaged, or has lost a segment. With what is wrong.
    pub async fn last_hole_in_log(&self, newest: u64) -> Result<Option<(u64, Error)>, Error> {
        let target = match self.waybill(newest).await {
            Err(hole @ Error::BadLog(_)) => return Ok((newest > 0).then_some((newest, hole))),
            target => target?,
        };
        let mut listed = BTreeSet::new();
        for block in target.first_needed() / LOG_BLOCK..=newest / LOG_BLOCK {
            listed.extend(self.store.objects(&folder(SEGMENTS, block).into()).await?.into_iter().map(|it| it.path));
        }
        let check = async |number| {
            let waybill = self.waybill(number).await?;
            let legs = waybill.legs_for(&target).map(|(_, leg)| leg);
            let segments = legs.flat_map(|leg| leg.base.into_iter().flat_map(Base::segments).chain(leg.segments()));
            // A listing may lack a new object.
            for path in Vec::from_iter(segments.map(segment_path).filter(|path| !listed.contains(path))) {
                self.store.size(&path).await?.ok_or_else(|| missing(&path))?;
            }
            Ok(())
        };
        let numbers = Vec::from_iter((target.first_needed()..=newest).rev());
        for numbers in numbers.chunks(MAX_CHECKS) {
            for (&number, checked) in numbers.iter().zip(join_all(numbers.iter().map(|&it| check(it))).await) {
                match checked {
                    Err(hole @ Error::BadLog(_)) => return Ok(Some((number, hole))),
                    checked => checked?,
                }
            }
        }
        Ok(None)
    }

    /// Deletes what no roll to this time, or to a later one, needs. Returns how many objects that was.
    pub async fn trim_log(&self, keep_from: Timestamp) -> Result<u64, Error> {
        let Some(oldest) = if_sound(self.whole_cut_at(keep_from).await)?.flatten() else { return Ok(0) };
        let mut deleted = 0;
        for area in [WAYBILLS, SEGMENTS] {
            for block in self.numbers(area).await?.into_iter().filter(|&it| it < oldest.first_needed() / LOG_BLOCK) {
                let objects = self.store.objects(&folder(area, block).into()).await?;
                deleted += objects.len() as u64;
                self.store.delete_all(objects.into_iter().map(|object| object.path).collect()).await?;
            }
        }
        Ok(deleted)
    }

    /// The names under a prefix that are numbers, in order.
    async fn numbers(&self, prefix: &str) -> Result<Vec<u64>, Error> {
        let mut numbers =
            Vec::from_iter(self.store.names(&prefix.into()).await?.iter().flat_map(|name| name.parse::<u64>()));
        numbers.sort_unstable();
        Ok(numbers)
    }
}

pub(crate) fn if_sound<T>(result: Result<T, Error>) -> Result<Option<T>, Error> {
    match result {
        Err(Error::BadLog(_)) => Ok(None),
        result => result.map(Some),
    }
}

fn folder(area: &str, block: u64) -> String {
    format!("{area}/{block:09}")
}

fn waybill_path(number: u64) -> Path {
    format!("{}/{number:012}", folder(WAYBILLS, number / LOG_BLOCK)).into()
}

fn segment_path(SegmentId { waybill, name }: SegmentId) -> Path {
    format!("{}/{waybill:012}-{name:016x}", folder(SEGMENTS, waybill / LOG_BLOCK)).into()
}

fn missing(path: &Path) -> Error {
    Error::BadLog(format!("lacks {path}"))
}

fn damaged(how: String) -> Error {
    Error::BadLog(format!("is damaged: {how}"))
}

#[cfg(test)]
mod tests {
    use ledger::GroupId;
    use wire::{ClusterConfig, ClusterId, Policy, TokenList, Trail, WholeCut};

    use super::*;
    use crate::Location;

    #[tokio::test]
    async fn trimming_keeps_what_the_cut_at_that_time_needs() {
        let folder = tempfile::tempdir().unwrap();
        let archive = Archive::new(Location::Folder(folder.path().into()), 1).unwrap();
        archive.claim().await.unwrap();
        let segment = |waybill| SegmentId { waybill, name: 1 };
        // Each is dated by its number. Those of block 3 have no whole cut.
        for (number, since, whole) in
            [(1, 1, 1), (1500, 1, 1500), (2100, 1500, 2100), (3100, 3100, 2100), (4100, 3100, 4100)]
        {
            let waybill = Waybill {
                format: Format::V6,
                number,
                time: Timestamp(number),
                newest_cut: Some(WholeCut { waybill: whole, number: whole, began: Timestamp(whole) }),
                trails: [(GroupId(1), Trail { since, ..Trail::default() })].into(),
                cluster_config: ClusterConfig::new(ClusterId(1), 1, 1),
                policy: Policy::default(),
                tokens: TokenList::Here(Vec::new()),
            };
            assert!(archive.write_waybill(&waybill).await.unwrap());
            assert!(!archive.write_waybill(&Waybill { time: Timestamp(0), ..waybill }).await.unwrap());
            archive.write_segment(segment(number), Vec::new()).await.unwrap();
        }
        for (time, deleted, oldest) in [(0, 0, 1), (2099, 0, 1), (4099, 2, 1500), (u64::MAX, 4, 3100)] {
            assert_eq!(archive.trim_log(Timestamp(time)).await.unwrap(), deleted, "up to {time}");
            assert!(archive.waybill(oldest).await.is_ok() && archive.segment(segment(oldest)).await.is_ok());
        }
        assert_eq!(archive.newest_waybill().await.unwrap().0, 4100);
    }
}
