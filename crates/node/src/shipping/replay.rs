//! Turns a shipped log back into shards. It does no I/O, and shards share nothing, so a driver may replay them side by side.
//!
//! **Invariant:** a shard is changed only by the ledger's own `apply`, with the entries of its group's log, in order and with no gap. A
//! cut is given out only if each shard has the digest that its leader had, and their money adds up.
//!
//! To follow a log, give each leg of each waybill to its group's [`Follower`]. A leg with a base replaces that.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use ledger::{Command, FileId, GroupId, HashSecret, Invalid, Provenance, Remnant, Restore, Restored, Shard, Timestamp};
use wire::{Base, Leg, LegPart, SegmentId, Waybill};

use crate::group::Batch;

/// One group's shard, as far as its trail has been followed.
pub struct Follower {
    state: State,
    /// The last entry that it has applied, or that its base stands for.
    index: u64,
    /// The files of history that its entries have named, until the driver takes them.
    pub named_files: BTreeSet<FileId>,
}

enum State {
    Loading(Box<Restore>),
    Ready(Box<Shard>),
}

impl Follower {
    /// None unless the leg has a base. Each of that base's [segments](Base::segments) must then be [loaded](Follower::load), before the leg is
    /// [followed](Follower::follow).
    pub fn begin(leg: &Leg, max_depth: u8, secret: HashSecret) -> Option<Follower> {
        let state = match leg.base? {
            Base::Birth(split) => State::Ready(Shard::waiting(split, max_depth, secret).into()),
            Base::Copy { .. } => State::Loading(Restore::new(max_depth, secret).into()),
        };
        Some(Follower { state, index: leg.after, named_files: BTreeSet::new() })
    }

    pub fn load(&mut self, slices: &[Bytes]) -> Result<(), Invalid> {
        for slice in slices {
            let State::Loading(restore) = &mut self.state else { return Err(Invalid("a copy goes on after its end")) };
            if let Some(shard) = restore.absorb(slice)? {
                self.state = State::Ready(shard.into());
            }
        }
        Ok(())
    }

    /// `segments` must have those that the leg names. After an error it is of no more use.
    pub fn follow(&mut self, leg: &Leg, segments: &BTreeMap<SegmentId, Vec<Bytes>>) -> Result<(), Invalid> {
        let State::Ready(shard) = &mut self.state else { return Err(Invalid("a copy has no end")) };
        if std::mem::replace(&mut self.index, leg.end.index) != leg.after {
            return Err(Invalid("a log has a gap"));
        }
        for part in &leg.parts {
            let entries = match *part {
                LegPart::Inline(ref entries) => Some(&entries[..]),
                LegPart::Stored { segment, first, count } => {
                    segments.get(&segment).and_then(|it| it.get(first as usize..)?.get(..count as usize))
                }
            };
            for entry in entries.ok_or(Invalid("a segment lacks entries"))? {
                let batch = decode(entry)?;
                batch.commands.iter().for_each(|command| command.note_files(&mut self.named_files));
                shard.apply_all(batch.at, batch.commands, drop);
            }
        }
        while shard.sweep() {}
        if shard.is_broken() { Err(Invalid("an entry contradicts the accounts")) } else { Ok(()) }
    }

    /// None while its base is being loaded.
    pub fn shard(&mut self) -> Option<&mut Shard> {
        if let State::Ready(shard) = &mut self.state { Some(shard) } else { None }
    }

    /// A second follower, so that one can be given up for a cut.
    pub fn duplicate(&mut self) -> Option<Follower> {
        let state = State::Ready(self.shard()?.duplicate().into());
        Some(Follower { state, index: self.index, named_files: BTreeSet::new() })
    }

    /// A copy of its shard, for a salvage.
    pub fn remnant(&mut self) -> Option<Remnant> {
        Some(Remnant { shard: self.shard()?.duplicate(), tail: Vec::new(), provenance: Provenance::Past })
    }
}

fn decode(entry: &[u8]) -> Result<Batch, Invalid> {
    postcard::from_bytes(entry).map_err(|_| Invalid("an entry cannot be decoded"))
}

/// Adds the files of history that a shipped entry names.
pub fn note_files(entry: &[u8], files: &mut BTreeSet<FileId>) -> Result<(), Invalid> {
    decode(entry).map(|batch| batch.commands.iter().for_each(|command| command.note_files(files)))
}

/// Fails unless each shard of this waybill's cut has been followed up to it, and has its leader's digest.
pub fn check_cut(waybill: &Waybill, followers: &BTreeMap<GroupId, Follower>) -> Result<(), Invalid> {
    for (group, trail) in waybill.trails.iter().filter(|(_, trail)| trail.digest.is_some()) {
        match followers.get(group) {
            Some(Follower { state: State::Ready(shard), index, .. }) if *index == trail.tip.index => {
                if trail.digest != Some(shard.digest_of_records()) {
                    return Err(Invalid("a replayed shard differs from its leader's"));
                }
            }
            _ => return Err(Invalid("a log ends before the cut")),
        }
    }
    Ok(())
}

/// The ledger at this waybill's cut, from followers that have taken its legs. Each shard keeps its group, and has taken the cut.
pub fn ledger_at(waybill: &Waybill, mut followers: BTreeMap<GroupId, Follower>) -> Result<Restored, Invalid> {
    let cut = waybill.whole_cut().ok_or(Invalid("the cut is not whole"))?;
    check_cut(waybill, &followers)?;
    followers.retain(|group, _| waybill.trails.get(group).is_some_and(|trail| trail.digest.is_some()));
    let ready =
        |(group, it): (_, Follower)| if let State::Ready(shard) = it.state { Some((group, *shard)) } else { None };
    let stands = BTreeMap::from_iter(followers.into_iter().filter_map(ready));
    let awaited = Vec::from_iter(stands.values().filter_map(|shard| Some(shard.taking()?.handoff())));
    let mut shards = Vec::new();
    for mut shard in stands.into_values() {
        _ = shard.apply(Timestamp(0), Command::Cut(cut.number));
        if shard.giving().is_some_and(|giving| awaited.contains(&giving.handoff())) {
            shards.extend(shard.sealed_range());
        }
        shards.extend(shard.served().map(|_| shard));
    }
    shards.sort_by_key(|shard| shard.anchor().0);
    let mut groups = Vec::from_iter(shards.iter().filter_map(Shard::marker)).into_iter();
    Restored::new(shards, || groups.next().expect("a shard that serves has no marker").group)
}
