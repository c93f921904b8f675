//! Copies a cluster's shipped log, and the history that it names, to a standby's own bucket.
//!
//! **Invariant:** a waybill in the copy shows a whole cut only if the copy has all that a replay up to it needs, and every file of
//! history that its shards lead to and the primary still has. So waybills are written last, and in order.
//!
//! A new copy, or one that has fallen behind what the primary keeps, *aims* at the newest whole cut. Of the waybills before that it takes
//! only the legs which that cut needs, and they show no cut of their own.

mod history;

use std::{
    collections::{BTreeMap, BTreeSet, HashSet},
    time::Duration,
};

use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, future::join_all, stream};
use ledger::{FileId, Invalid, Timestamp};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;
use wire::{LegPart, SegmentId, Waybill, WholeCut};

use crate::{Archive, Error, compute, notes::Versioned};

const PROGRESS: &str = "standby/progress";
/// The most waybills that are copied in one step.
const MAX_WAYBILLS: u64 = 64;
/// The segments that are copied at once, of about 4 MB at most.
const MAX_SEGMENTS: usize = 16;
/// Between listings that show whether the next waybill is absent for good.
const LISTING_INTERVAL: Duration = Duration::from_secs(10);

/// Adds the files of history that an entry of a log names.
pub type NoteFiles = fn(&[u8], &mut BTreeSet<FileId>) -> Result<(), Invalid>;

/// What a later run must know.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct Progress {
    /// The waybill that it has last aimed at.
    aim: u64,
    /// The files that others in the copy lead to, and that may be missing there.
    pending: BTreeSet<FileId>,
    /// Those that the primary lacks too.
    lost: BTreeSet<FileId>,
}

pub struct Mirror {
    primary: Archive,
    copy: Archive,
    note_files: NoteFiles,
    progress: Versioned<Progress>,
    /// Files that no leg may name, and that the copy needs.
    wanted: BTreeSet<FileId>,
    /// Those that are to be copied again, though the copy may have them.
    damaged: BTreeSet<FileId>,
    /// The number of the next waybill to copy.
    next: u64,
    newest_cut: Option<WholeCut>,
    /// How many waybills the next step asks for.
    window: u64,
    listed: Option<Instant>,
    /// When the lost files were last tried.
    retried: Option<Instant>,
    /// Some of the files that the copy has, or that a salvage has given up.
    copied: HashSet<FileId>,
}

/// What a step has found.
#[derive(Default)]
pub struct Step {
    /// The newest whole cut in the copy.
    pub newest_cut: Option<WholeCut>,
    /// The number and the time of the latest waybill that the primary was seen to have.
    pub log_end: Option<(u64, Timestamp)>,
    /// The number of the primary's next waybill, if that was absent at some moment during the step.
    pub absent: Option<u64>,
    pub has_copied: bool,
    /// The files of history that the primary lacks.
    pub lost_files: BTreeSet<FileId>,
}

impl Mirror {
    /// Goes on from what the copy has.
    pub async fn resume(primary: Archive, copy: Archive, note_files: NoteFiles) -> Result<Mirror, Error> {
        primary.check_owner().await?;
        copy.inherit_losses(&primary).await?;
        let (progress, (number, newest)) = (Versioned::read(&copy, PROGRESS).await?, copy.newest_waybill().await?);
        let wanted = primary.all_substitutes().await?.into_iter().collect();
        let (next, newest_cut) = (number + u64::from(newest.is_some()), newest.and_then(|it| it.newest_cut));
        let copied = HashSet::new();
        Ok(Mirror {
            primary,
            copy,
            note_files,
            progress,
            wanted,
            damaged: BTreeSet::new(),
            next,
            newest_cut,
            window: 1,
            listed: None,
            retried: None,
            copied,
        })
    }

    /// Copies some waybills, if there are any. After a failure it must be resumed.
    pub async fn step(&mut self) -> Result<Step, Error> {
        let mut step = Step::default();
        let is_listing = self.listed.is_none_or(|at| at.elapsed() >= LISTING_INTERVAL);
        let mut highest = None;
        if is_listing {
            self.primary.check_owner().await?;
            let (number, newest) = self.primary.newest_waybill().await?;
            (highest, step.log_end, self.listed) =
                (Some(number), newest.map(|it| (number, it.time)), Some(Instant::now()));
            // A listing may lag behind a read by name.
            if number + 1 < self.next && self.primary.waybill_if_there(self.next - 1).await?.is_none() {
                return Err(Error::BadLog(
                    "ends before the standby's copy of it, so this is not the live archive".into(),
                ));
            }
        }
        match self.copy_some(highest, &mut step).await {
            Err(Error::BadLog(_)) if self.aim_anew().await? => self.copy_some(highest, &mut step).await?,
            copied => copied?,
        }
        Ok(Step { newest_cut: self.newest_cut, lost_files: self.progress.get().lost.clone(), ..step })
    }

    /// Says whether there is a later cut to aim at.
    async fn aim_anew(&mut self) -> Result<bool, Error> {
        let newest = self.primary.whole_cut_at(Timestamp(u64::MAX)).await?;
        let Some(aim) = newest.filter(|it| it.number >= self.next && it.number > self.progress.get().aim) else {
            return Ok(false);
        };
        self.progress.set(&self.copy, Progress { aim: aim.number, ..self.progress.get().clone() }).await.map(|()| true)
    }

    async fn copy_some(&mut self, highest: Option<u64>, step: &mut Step) -> Result<(), Error> {
        let aim = self.progress.get().aim;
        if aim == 0 {
            return Err(Error::BadLog(
                "has no whole cut. A cluster ships its log from format 6 on, once it serves".into(),
            ));
        }
        let aim = match aim >= self.next {
            true => Some(self.primary.waybill(aim).await?),
            false => None,
        };
        self.next = self.next.max(aim.as_ref().map_or(0, Waybill::first_needed));
        let mut waybills = self.fetch(highest, step).await?;
        step.log_end = step.log_end.max(waybills.last().map(|it| (it.number, it.time)));
        if let Some(aim) = &aim {
            waybills.iter_mut().filter(|it| it.number < aim.number).for_each(|it| strip(it, aim, self.newest_cut));
        }
        let files = self.copy_segments(&waybills).await?;
        self.copy_history(files).await?;
        for waybill in waybills {
            self.copy.write_copied_waybill(&waybill).await?;
            (self.next, self.newest_cut, step.has_copied) = (waybill.number + 1, waybill.newest_cut, true);
        }
        Ok(())
    }

    /// The next waybills, with no gap. It fails if the first is damaged, or is absent though the `highest` number was later.
    async fn fetch(&mut self, highest: Option<u64>, step: &mut Step) -> Result<Vec<Waybill>, Error> {
        let (numbers, mut waybills) = (self.next..self.next + self.window, Vec::new());
        let reads = join_all(numbers.clone().map(|number| self.primary.waybill_if_there(number))).await;
        for (number, read) in numbers.zip(reads) {
            match read {
                Ok(Some(waybill)) => waybills.push(waybill),
                Ok(None) if highest.is_none_or(|highest| highest < number) => step.absent = Some(number),
                _ if !waybills.is_empty() => {}
                Ok(None) => return Err(Error::BadLog(format!("lacks waybill {number}"))),
                Err(error) => return Err(error),
            }
            if waybills.last().is_none_or(|last| last.number != number) {
                break;
            }
        }
        self.window = (2 * waybills.len() as u64).clamp(1, MAX_WAYBILLS);
        Ok(waybills)
    }

    /// Gives the files of history that the waybills' legs name.
    async fn copy_segments(&self, waybills: &[Waybill]) -> Result<BTreeSet<FileId>, Error> {
        let (mut segments, mut files) = (BTreeMap::<SegmentId, NoteFiles>::new(), BTreeSet::new());
        for leg in waybills.iter().flat_map(|it| it.trails.values()).flat_map(|trail| &trail.leg) {
            let parts = leg.base.into_iter().flat_map(|base| base.segments());
            segments.extend(parts.map(|id| (id, ledger::note_files_of_slice as NoteFiles)));
            segments.extend(leg.segments().map(|id| (id, self.note_files)));
            for part in &leg.parts {
                if let LegPart::Inline(entries) = part {
                    files.append(&mut files_in(entries, self.note_files)?);
                }
            }
        }
        let copy = async |(id, note_files)| {
            let contents = self.primary.segment(id).await?;
            self.copy.write_copied_segment(id, contents.clone()).await?;
            compute(move || files_in(&contents, note_files)).await
        };
        let mut copies = stream::iter(segments).map(copy).buffer_unordered(MAX_SEGMENTS);
        while let Some(mut named) = copies.try_next().await? {
            files.append(&mut named);
        }
        Ok(files)
    }
}

fn files_in(items: &[Bytes], note_files: NoteFiles) -> Result<BTreeSet<FileId>, Error> {
    let mut files = BTreeSet::new();
    let noted = items.iter().try_for_each(|item| note_files(item, &mut files));
    noted.map(|()| files).map_err(|Invalid(why)| Error::BadLog(format!("is damaged: {why}")))
}

/// Leaves only what a replay up to `aim` needs.
fn strip(waybill: &mut Waybill, aim: &Waybill, newest_cut: Option<WholeCut>) {
    let needed = BTreeSet::from_iter(waybill.legs_for(aim).map(|(group, _)| group));
    waybill.trails.iter_mut().filter(|(group, _)| !needed.contains(group)).for_each(|(_, trail)| trail.leg = None);
    waybill.newest_cut = newest_cut;
}
