//! The shipped log, and a standby that follows it. Every whole cut is replayed and judged as soon as its waybill is stored.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use check::Time;
use ledger::{FileId, GroupId, HashSecret, Invalid, Outcome, Restored, Shard, Timestamp};
use node::{ArchiveResult, ArchiveTask, Follower, ledger_at};
use rand::{Rng, SeedableRng, rngs::SmallRng};
use wire::{BackupName, Base, Format, LegPart, Manifest, PartId, SegmentId, ShardCopy, Tip, TokenList, Waybill};

use super::{Call, World, clock::DAWN};
use crate::{Failure, Path};

/// In the calm, a cut with every payment is owed within this time.
const SHIPPED_WITHIN: Duration = Duration::from_secs(20);
/// Promise 40: while every shard serves and the archive keeps up, a payment is in a whole cut within this time.
const MAX_EXPOSURE: Duration = Duration::from_secs(5);
const SECRET: HashSecret = HashSecret::new(0);

pub struct Shipped {
    segments: BTreeMap<SegmentId, Vec<Bytes>>,
    /// From number 1 on.
    waybills: Vec<Arc<Waybill>>,
    /// When each was stored, as far as they have been judged.
    stored: Vec<Duration>,
    followers: BTreeMap<GroupId, Follower>,
    /// The files of history that a standby would have copied by what the waybills name, without their forks.
    named_files: BTreeSet<FileId>,
    /// The newest whole cut.
    ledger: Option<Restored>,
    /// For each whole cut: from the first payment that the one before it lacked, until it was stored.
    exposures: Vec<Range<Time>>,
    /// Whether a salvage finds no log.
    pub is_lost: bool,
    /// A stream of its own, so that it leaves the course of other faults alone.
    pub rng: SmallRng,
}

impl Shipped {
    pub fn new(seed: u64) -> Shipped {
        let (segments, waybills, stored, followers, named_files, ledger, exposures) = Default::default();
        Shipped {
            segments,
            waybills,
            stored,
            followers,
            named_files,
            ledger,
            exposures,
            is_lost: false,
            rng: SmallRng::seed_from_u64(seed ^ 1 << 61),
        }
    }

    /// A write that fails may have been stored all the same.
    pub fn carry_out(&mut self, task: ArchiveTask, succeeds: bool) -> ArchiveResult {
        let is_stored = succeeds || self.rng.random();
        match task {
            ArchiveTask::WriteSegment(id, contents) => {
                // A reverted machine draws the same names again.
                let is_ours = is_stored && *self.segments.entry(id).or_insert_with(|| contents.clone()) == contents;
                ArchiveResult::SegmentWritten(id, succeeds && is_ours)
            }
            ArchiveTask::WriteWaybill(waybill) => {
                if is_stored && waybill.number as usize == self.waybills.len() + 1 {
                    self.waybills.push(waybill.clone());
                }
                ArchiveResult::WaybillWritten(succeeds.then(|| self.waybills[waybill.number as usize - 1] == waybill))
            }
            _ => ArchiveResult::WaybillRead(
                succeeds.then(|| (self.waybills.len() as u64, self.waybills.last().cloned())),
            ),
        }
    }

    fn note_files(&mut self, waybill: &Waybill) -> Result<(), Invalid> {
        let (stored, files) = (|id| self.segments.get(&id).into_iter().flatten(), &mut self.named_files);
        for leg in waybill.trails.values().flat_map(|trail| &trail.leg) {
            let mut slices = leg.base.into_iter().flat_map(Base::segments).flat_map(stored);
            slices.try_for_each(|slice| ledger::note_files_of_slice(slice, files))?;
            let inline = leg.parts.iter().flat_map(|it| if let LegPart::Inline(it) = it { &it[..] } else { &[] });
            inline.chain(leg.segments().flat_map(stored)).try_for_each(|entry| node::note_files(entry, files))?;
        }
        Ok(())
    }

    /// Applies the legs of `waybill` that `target` needs.
    fn follow(
        &self,
        waybill: &Waybill,
        target: &Waybill,
        followers: &mut BTreeMap<GroupId, Follower>,
    ) -> Result<(), Invalid> {
        // Trimming may have deleted any other.
        let is_kept = |id: &SegmentId| id.waybill >= target.first_needed();
        for (group, leg) in waybill.legs_for(target) {
            followers.extend(Follower::begin(leg, waybill.cluster_config.max_depth, SECRET).map(|it| (group, it)));
            let follower = followers.get_mut(&group).ok_or(Invalid("a log has no base"))?;
            for part in leg.base.into_iter().flat_map(Base::segments).filter(is_kept) {
                follower.load(self.segments.get(&part).ok_or(Invalid("a part of a copy was never stored"))?)?;
            }
            follower.follow(leg, &self.segments)?;
        }
        Ok(())
    }
}

impl World {
    pub fn waybills(&self) -> &[Arc<Waybill>] {
        &self.shipped.waybills
    }

    /// Each group's shard, as the last entry that was shipped has left it.
    pub(super) fn shipped_shards(&mut self) -> Result<BTreeMap<GroupId, (Tip, Follower)>, Failure> {
        self.follow_shipped_log()?;
        let Shipped { waybills, followers, is_lost, .. } = &mut self.shipped;
        let trails = waybills.last().filter(|_| !*is_lost).into_iter().flat_map(|waybill| &waybill.trails);
        Ok(trails.filter_map(|(&group, it)| Some((group, (it.tip, followers.get_mut(&group)?.duplicate()?)))).collect())
    }

    pub(crate) fn hide_shipped_log(&mut self) {
        self.shipped.is_lost = true;
    }

    pub fn segments_shipped(&self) -> usize {
        self.shipped.segments.len()
    }

    /// Follows and judges the waybills that are new.
    pub(super) fn follow_shipped_log(&mut self) -> Result<(), Failure> {
        while let Some(waybill) = self.shipped.waybills.get(self.shipped.stored.len()).cloned() {
            self.shipped.stored.push(self.now);
            let cut = waybill.whole_cut();
            self.trace(|| format!("waybill {} has {cut:?}", waybill.number));
            self.count_waybill(&waybill);
            let bad = |why: Invalid| Failure::BadCut(waybill.number, why.0.into());
            let mut followers = std::mem::take(&mut self.shipped.followers);
            followers.retain(|group, _| waybill.trails.contains_key(group));
            self.shipped.follow(&waybill, &waybill, &mut followers).map_err(bad)?;
            self.shipped.note_files(&waybill).map_err(bad)?;
            for (&group, trail) in &waybill.trails {
                let digest = followers.get_mut(&group).and_then(Follower::shard).map(|shard| shard.digest());
                if self.invariants.digest_at(group, trail.tip.index).is_some_and(|true_one| Some(true_one) != digest) {
                    return Err(Failure::BadCut(waybill.number, format!("{group:?} differs from its replicas")));
                }
            }
            // Old copies of some shards' disks beside the latest of others' make a ledger that has no sound cut.
            if let Some(cut) = cut.filter(|_| !self.invariants.are_void) {
                let copies = followers.iter_mut().filter_map(|(&group, it)| Some((group, it.duplicate()?)));
                let ledger = ledger_at(&waybill, copies.collect()).map_err(bad)?;
                let has_true_dates = self.wrong_clocks.is_empty() && self.skipped.is_zero();
                let began = if has_true_dates {
                    Duration::from_millis(cut.began.0.saturating_sub(DAWN.0))
                } else {
                    Duration::ZERO
                };
                if let Some(call) = self.first_lacking(&ledger, began.max(self.before_round(waybill.number))) {
                    return Err(Failure::BadCut(waybill.number, format!("it lacks {call:?}")));
                }
                check_payees(&ledger).map_err(bad)?;
                if waybill.format >= Format::V7 && ledger.shards().iter().any(|it| it.present().date() > waybill.time) {
                    return Err(bad(Invalid("it has a record from after its time")));
                }
                let has_right_clock = !self.has_wrong_store
                    || self.nodes().any(|node| self.is_running(node) && !self.wrong_clocks.contains(&node));
                if has_right_clock && self.latest_date(self.now).is_some_and(|latest| cut.began > latest) {
                    return Err(bad(Invalid("it names a time that has not come")));
                }
                if !ledger
                    .shards()
                    .iter()
                    .flat_map(Shard::links)
                    .all(|(_, it)| self.shipped.named_files.contains(&it.file))
                {
                    return Err(bad(Invalid("a standby would lack a file of history")));
                }
                self.shipped.exposures.extend(self.exposure());
                self.shipped.ledger = Some(ledger);
            }
            self.shipped.followers = followers;
        }
        Ok(())
    }

    /// A time before this waybill's round began, whatever the clocks say.
    pub(crate) fn before_round(&self, waybill: u64) -> Duration {
        waybill.checked_sub(2).map_or(Duration::ZERO, |place| self.shipped.stored[place as usize])
    }

    fn count_waybill(&mut self, waybill: &Waybill) {
        let before = self.shipped.stored.len().checked_sub(2).map(|place| &self.shipped.waybills[place]);
        self.coverage.count(if waybill.whole_cut().is_some() { Path::WholeCut } else { Path::CutNotWhole });
        for (group, leg) in waybill.legs_for(waybill) {
            let had_trail = before.is_some_and(|it| it.trails.contains_key(&group));
            self.coverage.count_if(had_trail && leg.base.is_some(), Path::TrailRenewed);
            self.coverage.count_if(matches!(leg.base, Some(Base::Birth(_))), Path::TrailFromBirth);
        }
    }

    /// A payment that was committed before this time, and that the ledger lacks.
    fn first_lacking(&self, ledger: &Restored, time: Duration) -> Option<&Call> {
        self.calls().iter().find(|call| {
            call.ask.payment().zip(call.paid()).is_some_and(|((transfer, ..), paid)| {
                let lacks = matches!(paid.outcome, Outcome::Committed { sequence, .. } if !ledger.has_entry(transfer.from, sequence));
                lacks && paid.at < time.into()
            })
        })
    }

    /// From the first payment that the newest whole cut lacks, until now.
    fn exposure(&self) -> Option<Range<Time>> {
        Some(self.first_lacking(self.shipped.ledger.as_ref()?, self.now)?.paid()?.at..self.now.into())
    }

    /// Fails if a payment from this time on has waited too long for a whole cut, unless that wait is `excused`.
    pub fn check_freshness(&self, since: Duration, excused: impl Fn(&Range<Time>) -> bool) -> Result<(), Failure> {
        // Replicas that keep less than a round's entries need a fresh copy for each cut.
        if self.shape.limits.tail_bytes < 1 << 20 {
            return Ok(());
        }
        let waits = self.shipped.exposures.iter().cloned().chain(self.exposure());
        let mut waits = waits.map(|it| it.start.max(since.into())..it.end).filter(|it| !excused(it));
        match waits.find(|it| it.end.since(it.start) > MAX_EXPOSURE) {
            Some(Range { start, end }) => Err(Failure::StaleCut(start.since(Time(0)), end.since(start))),
            None => Ok(()),
        }
    }

    /// Waits for a whole cut with every payment that has been committed, and returns how long that took.
    pub fn await_whole_cut(&mut self) -> Result<Duration, Failure> {
        let began = self.now;
        while self.shipped.ledger.as_ref().is_none_or(|ledger| self.first_lacking(ledger, began).is_some()) {
            if self.now > began + SHIPPED_WITHIN {
                return Err(Failure::Stuck("a cluster with no fault ships no whole cut".into()));
            }
            self.run_for(Duration::from_millis(50))?;
        }
        Ok(self.now - began)
    }

    /// The same, if this world owes that.
    pub(crate) fn check_shipping(&mut self) -> Result<(), Failure> {
        if !self.invariants.are_void { self.await_whole_cut().map(drop) } else { Ok(()) }
    }

    /// Replays the whole cut of this waybill from its bases, and makes a backup of it.
    pub fn roll(&mut self, number: u64) -> Result<BackupName, Failure> {
        let (log, bad) = (&self.shipped, |why: Invalid| Failure::BadCut(number, why.0.into()));
        let (target, mut followers) = (&log.waybills[number as usize - 1], BTreeMap::new());
        for waybill in &log.waybills[target.first_needed() as usize - 1..number as usize] {
            log.follow(waybill, target, &mut followers).map_err(bad)?;
        }
        let (ledger, cut) =
            (ledger_at(target, followers).map_err(bad)?, target.whole_cut().expect("it has been audited"));
        let TokenList::Here(tokens) = log.waybills[target.tokens_in() as usize - 1].tokens.clone() else {
            return Err(bad(Invalid("a waybill lacks the tokens")));
        };
        let names = (0..=cut.began.0).rev().map(|time| BackupName(Timestamp(time)));
        let name =
            names.into_iter().find(|name| !self.backups.manifests.contains_key(name)).expect("some name is free");
        let write = |(id, mut shard): (u64, Shard)| {
            let (marker, copy) = (shard.marker().expect("it serves"), shard.start_copy());
            let slices = std::iter::successors(Some(shard.next_slice(copy, 16)), |it| {
                (!it.last).then(|| shard.next_slice(copy, 16))
            });
            self.backups
                .parts
                .insert(PartId { backup: name, copy: id, number: 0 }, slices.map(|it| it.contents).collect());
            ShardCopy { marker, id, parts: 1 }
        };
        let shards = (0..).zip(ledger.into_shards()).map(write).collect();
        let Waybill { format, cluster_config, policy, .. } = **target;
        self.backups
            .manifests
            .insert(name, Manifest { format, name, cluster_config, cut: cut.number, shards, policy, tokens });
        Ok(name)
    }
}

/// A payment was made only once its payee existed, so a cut that has its receipt has the payee.
fn check_payees(ledger: &Restored) -> Result<(), Invalid> {
    let mut receipts = ledger.shards().iter().flat_map(Shard::outboxes).flat_map(|(_, outbox)| outbox.after(0));
    let has_all = receipts.all(|receipt| ledger.owner(receipt.to).currency_of(receipt.to).is_some());
    has_all.then_some(()).ok_or(Invalid("a receipt's payee has not been opened"))
}
