//! A restored shard begins empty, and takes its copy from the backup through its own log, a portion at a time.
//!
//! **Invariant:** it serves no key until it has the whole copy, with the digest that the backup gives. It takes each portion
//! once and in order, so any leader can go on from where its state says.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    Applied, FeedTime, HashSecret, Marker, Refusal, Shard, Timestamp, snapshot::absorb_slice, state::ShardState,
};

/// What a restore tells a shard's group to load.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct LoadPlan {
    pub marker: Marker,
    /// The [size](Shard::size) that the shard will have.
    pub size: u64,
    /// The cluster that took the backup.
    pub cluster: u64,
    pub cut: u64,
    pub copy: u64,
    pub parts: u32,
    /// How many nodes must have joined before the group chooses its own, if the operator has said.
    pub nodes: Option<u32>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Loading {
    pub plan: LoadPlan,
    pub next: LoadPlace,
    /// The start of a slice whose end is in a later portion.
    unfinished: Bytes,
}

/// A part of a copy, and a number of bytes of its slices.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LoadPlace {
    pub part: u32,
    pub offset: u64,
}

/// The bytes of a copy between two places.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Portion {
    pub from: LoadPlace,
    pub to: LoadPlace,
    /// Each ends a slice, and all but the first are whole.
    pub ends: Vec<Bytes>,
    /// It follows them, and ends none.
    pub rest: Bytes,
}

impl Shard {
    pub fn unloaded(plan: LoadPlan, max_depth: u8, secret: HashSecret) -> Shard {
        let loading = Loading { plan, next: LoadPlace::default(), unfinished: Bytes::new() };
        Shard::empty(ShardState::Loading(Box::new(loading)), max_depth, secret)
    }

    pub fn loading(&self) -> Option<&Loading> {
        if let ShardState::Loading(loading) = &self.state { Some(loading) } else { None }
    }

    pub(crate) fn load(
        &mut self,
        Portion { from, to, ends, rest }: Portion,
        separates: bool,
        at: Timestamp,
    ) -> Result<Applied, Refusal> {
        let loading = match &mut self.state {
            ShardState::Loading(loading) if loading.next == from => loading,
            _ => return Err(Refusal::Stale),
        };
        let plan = loading.plan;
        for end in ends {
            let slice = joined(std::mem::take(&mut loading.unfinished), end);
            if let Some(ending) = absorb_slice(&mut self.store, &slice, plan.cut).or(Err(Refusal::Impossible))? {
                // The group may have taken later cuts meanwhile, in which it served nothing.
                let (taken, is_paused, held_back, leap) =
                    (self.cuts.number, self.is_to_begin_paused(), self.is_to_hold_back(), self.planned_leap());
                let planned = Vec::from_iter(self.cursors.peaks());
                self.adopt(ending).or(Err(Refusal::Impossible))?;
                self.cuts.number = self.cuts.number.max(taken);
                self.keep_only(plan.marker);
                // A salvage has ended the feed itself, and has made records since.
                let is_plain_backup = self.shared_with(plan.cluster, plan.marker.prefix) == FeedTime::START;
                self.end_feed(plan.cluster);
                if separates && is_plain_backup {
                    self.end_inheritance(plan.cluster);
                }
                if let Some(until) = held_back {
                    self.books(at)?.hold_back(until);
                }
                if let Some(leap) = leap {
                    self.books(at)?.raise_version_floor(leap);
                }
                if is_paused {
                    self.books(at)?.pause(at);
                }
                // Of the cursors that the restore has set, only those of siblings' feeds are still below their plan.
                for (stream, cursor) in planned.into_iter().filter(|_| leap.is_some()) {
                    self.cursors.raise(stream, plan.marker.prefix, cursor);
                }
                return Ok(Applied::Done);
            }
        }
        loading.unfinished = joined(std::mem::take(&mut loading.unfinished), rest);
        loading.next = to;
        Ok(Applied::Done)
    }
}

fn joined(start: Bytes, end: Bytes) -> Bytes {
    if start.is_empty() { end } else { [start, end].concat().into() }
}
