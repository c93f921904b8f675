//! Rolls the shipped log forward to a whole cut, and writes that as a backup. It needs no node.
//!
//! **Invariant:** it changes nothing but the folder of its backup, and writes there only once the cut has been replayed and audited.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use archive::{Archive, Error};
use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, future::try_join_all, stream};
use ledger::{FileId, GroupId, HashSecret, Invalid, Key, Link, Outline, Restored, Shard, Timestamp};
use node::{Follower, ledger_at};
use tokio::task::spawn_blocking;
use wire::{BackupName, Leg, Manifest, SegmentId, Tip, Token, TokenList, Waybill, WholeCut};

use crate::{new_backup::write_shards, restore::Progress};

/// The waybills that are fetched ahead. They are small, and a quiet ledger has little else.
const WAYBILLS_AHEAD: usize = 64;
/// The waybills whose segments are fetched ahead, and the parts of a copy.
const SEGMENTS_AHEAD: usize = 4;

type Segments = Arc<BTreeMap<SegmentId, Vec<Bytes>>>;

/// A whole cut that has been replayed, and whose money adds up.
pub struct Rolled {
    waybill: Waybill,
    pub cut: WholeCut,
    pub ledger: Restored,
    tokens: Vec<Arc<Token>>,
    /// Each file of history that the replayed entries name, with the time of the last whole cut that does not need it.
    pub named_files: NamedFiles,
}

pub type NamedFiles = BTreeMap<FileId, Option<Timestamp>>;

/// Why a roll has failed.
pub struct Stopped {
    pub error: Error,
    /// The time of the last whole cut that it had passed.
    pub passed: Option<Timestamp>,
}

/// The shards as far as a log has been replayed.
#[derive(Default)]
pub(crate) struct Replay {
    followers: BTreeMap<GroupId, Follower>,
    /// The last waybill that they have taken.
    number: u64,
    /// None if nobody wants them. A standby's would grow for ever.
    named_files: Option<NamedFiles>,
}

/// The latest states that the shipped log has, whether or not they make a whole cut.
#[derive(Default)]
pub struct Latest {
    /// Each with the entry that it has reached.
    pub followers: BTreeMap<GroupId, (Tip, Follower)>,
    /// Why they end before the log does, if they do.
    pub damage: Option<Error>,
}

impl Latest {
    /// Replays the trails that are `wanted`, given their tips, up to the last waybill before any damage.
    pub async fn replay(
        archive: &Archive,
        wanted: impl Fn(GroupId, Tip) -> bool,
        progress: Progress<'_>,
    ) -> Result<Latest, Error> {
        let (mut number, mut damage) = (archive.newest_waybill().await?.0, None);
        // One more is missing where the log has been trimmed.
        let mut may_pass_over = true;
        while number > 0 {
            let mut target = match archive.waybill(number).await {
                Err(error @ Error::BadLog(_)) if std::mem::take(&mut may_pass_over) => {
                    (number, damage) = (number - 1, damage.or(Some(error)));
                    continue;
                }
                Err(Error::BadLog(_)) => break,
                waybill => waybill?,
            };
            target.trails.retain(|&group, trail| wanted(group, trail.tip));
            let mut replay = Replay::default();
            match replay.follow(archive, &target, &mut None, progress).await {
                Ok(()) => {
                    let with_tip = |(group, it)| (group, (target.trails[&group].tip, it));
                    return Ok(Latest { followers: replay.followers.into_iter().map(with_tip).collect(), damage });
                }
                Err(error @ Error::BadLog(_)) => (number, damage) = (replay.number, damage.or(Some(error))),
                Err(error) => return Err(error),
            }
        }
        Ok(Latest { damage, ..Latest::default() })
    }
}

impl Replay {
    /// Goes on to a later waybill, which must have a whole cut. `passed` gets the time of each on the way. After an error it is of no more use.
    pub async fn advance(
        &mut self,
        archive: &Archive,
        target: &Waybill,
        passed: &mut Option<Timestamp>,
        progress: Progress<'_>,
    ) -> Result<(), Error> {
        self.follow(archive, target, passed, progress).await?;
        *passed = None;
        node::check_cut(target, &self.followers).map_err(unsound)
    }

    /// The same, for any waybill. After an error, `number` is the last that it has passed.
    async fn follow(
        &mut self,
        archive: &Archive,
        target: &Waybill,
        passed: &mut Option<Timestamp>,
        progress: Progress<'_>,
    ) -> Result<(), Error> {
        let first = target.trails.values().map(|trail| trail.since).min().unwrap_or(target.number).max(self.number + 1);
        self.number = first - 1;
        let waybills =
            stream::iter(first..=target.number).map(|number| archive.waybill(number)).buffered(WAYBILLS_AHEAD);
        let fetch = async |waybill: Result<Waybill, Error>| {
            let waybill = waybill?;
            let ids = BTreeSet::from_iter(waybill.legs_for(target).flat_map(|(_, leg)| leg.segments()));
            let segments =
                try_join_all(ids.into_iter().map(async |id| Ok::<_, Error>((id, archive.segment(id).await?))));
            Ok::<_, Error>((Segments::new(segments.await?.into_iter().collect()), waybill))
        };
        let followers = &mut self.followers;
        followers.retain(|group, _| target.trails.contains_key(group));
        let mut fetched = std::pin::pin!(waybills.map(fetch).buffered(SEGMENTS_AHEAD));
        let (depth, secret) = (target.cluster_config.max_depth, HashSecret::new(rand::random()));
        while let Some((segments, waybill)) = fetched.try_next().await? {
            let steps = Vec::from_iter(waybill.legs_for(target).map(|(group, leg)| {
                let follower = Follower::begin(leg, depth, secret).or(followers.remove(&group));
                follow(archive, group, follower, leg.clone(), segments.clone())
            }));
            followers.extend(stream::iter(steps).buffer_unordered(crate::cores()).try_collect::<Vec<_>>().await?);
            for file in followers.values_mut().flat_map(|it| std::mem::take(&mut it.named_files)) {
                self.named_files.iter_mut().for_each(|named| _ = named.entry(file).or_insert(*passed));
            }
            self.number = waybill.number;
            *passed = waybill.whole_cut().map(|_| waybill.time).or(*passed);
            progress("waybills replayed", waybill.number + 1 - first, target.number + 1 - first);
        }
        Ok(())
    }

    /// The accounts and the shards that it has. While a range is being handed over, its accounts may count twice.
    pub fn size(&mut self) -> (u64, usize) {
        let serving = self.followers.values_mut().filter_map(Follower::shard).filter(|it| it.served().is_some());
        serving.fold((0, 0), |(accounts, shards), shard| (accounts + shard.accounts(), shards + 1))
    }

    /// What its shards lead to in the archive.
    pub fn links(&mut self) -> Vec<(Key, Link)> {
        let serving = self.followers.values_mut().filter_map(Follower::shard).filter(|it| it.served().is_some());
        serving.flat_map(|shard| Vec::from_iter(shard.links())).collect()
    }

    /// Audits the cut of the waybill to which it has advanced.
    pub async fn finish(self, archive: &Archive, target: Waybill) -> Result<Rolled, Error> {
        let cut = target.whole_cut().ok_or_else(|| unsound(Invalid("the cut is not whole")))?;
        let TokenList::Here(tokens) = archive.waybill(target.tokens_in()).await?.tokens else {
            return Err(unsound(Invalid("a waybill lacks the tokens")));
        };
        let named_files = self.named_files.unwrap_or_default();
        let audit = move || {
            ledger_at(&target, self.followers).map(|ledger| Rolled {
                waybill: target,
                cut,
                ledger,
                tokens,
                named_files,
            })
        };
        spawn_blocking(audit).await.expect("auditing a cut has panicked").map_err(unsound)
    }
}

impl Rolled {
    /// `target` must have a whole cut. All of its shards are held in memory.
    pub async fn replay(archive: &Archive, target: Waybill, progress: Progress<'_>) -> Result<Rolled, Stopped> {
        let (mut replay, mut passed) = (Replay { named_files: Some(NamedFiles::new()), ..Replay::default() }, None);
        let rolled = match replay.advance(archive, &target, &mut passed, progress).await {
            Ok(()) => replay.finish(archive, target).await,
            Err(error) => Err(error),
        };
        rolled.map_err(|error| Stopped { error, passed })
    }

    /// What a restore would otherwise read the backup for.
    pub(crate) fn outline(&mut self) -> (Vec<Outline>, Vec<(Key, Link)>) {
        let outlines = self.ledger.outlines(|| GroupId(rand::random()));
        (outlines, self.ledger.shards().iter().flat_map(Shard::links).collect())
    }

    /// Writes the backup, unless an earlier roll has. Its name is the time before which it has every confirmed request.
    /// It has the cluster's format, so the previous version can restore it until an upgrade is finished.
    pub async fn write(self, archive: &Archive, progress: Progress<'_>) -> Result<BackupName, Error> {
        let Rolled { waybill: Waybill { format, cluster_config, policy, .. }, cut, ledger, tokens, .. } = self;
        let (taken, mut name) = (archive.backups().await?, BackupName(cut.began));
        while taken.contains(&name) {
            let is_same = archive.manifest(name).await.is_ok_and(|manifest| manifest.cut == cut.number);
            if is_same && archive.check_parts(name).await.is_ok() {
                return Ok(name);
            }
            name = BackupName(Timestamp(name.0.0 - 1));
        }
        let write_part = async |part, slices| archive.write_rolled_part(part, slices).await;
        let shards = write_shards(ledger, name, write_part, progress).await?;
        archive
            .write_rolled_manifest(&Manifest { format, name, cluster_config, cut: cut.number, shards, policy, tokens })
            .await?;
        Ok(name)
    }
}

async fn follow(
    archive: &Archive,
    group: GroupId,
    follower: Option<Follower>,
    leg: Leg,
    segments: Segments,
) -> Result<(GroupId, Follower), Error> {
    async fn apply(
        mut follower: Follower,
        step: impl FnOnce(&mut Follower) -> Result<(), Invalid> + Send + 'static,
    ) -> Result<Follower, Error> {
        let applied = spawn_blocking(move || step(&mut follower).map(|()| follower));
        applied.await.expect("replaying a log has panicked").map_err(unsound)
    }
    let mut follower = follower.ok_or_else(|| unsound(Invalid("a log has no base")))?;
    let parts = leg.base.into_iter().flat_map(|base| base.segments());
    let mut parts = stream::iter(parts).map(|id| archive.segment(id)).buffered(SEGMENTS_AHEAD);
    while let Some(slices) = parts.try_next().await? {
        follower = apply(follower, move |it| it.load(&slices)).await?;
    }
    Ok((group, apply(follower, move |it| it.follow(&leg, &segments)).await?))
}

fn unsound(Invalid(why): Invalid) -> Error {
    Error::BadLog(format!("cannot be replayed: {why}"))
}
