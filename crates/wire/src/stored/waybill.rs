//! The shipped log, as the archive keeps it. Since [`Format::V6`].
//!
//! Leaders' entries are stored in *segments*, which several groups share. Numbered *waybills* say which of them continue each
//! group's *trail*. Nothing that no waybill names is a part of the log.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use types::{GroupId, Handoff, Timestamp};

use crate::{ClusterConfig, Format, Policy, Tip, Token};

/// One object, which holds entries of several groups, or slices of one shard's copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SegmentId {
    /// The waybill that was being made when it, or its copy, was begun. No earlier one names it.
    pub waybill: u64,
    /// Drawn at random.
    pub name: u64,
}

/// The state from which a trail begins.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Base {
    /// The empty receiver of this split.
    Birth(Handoff),
    /// A snapshot, in segments whose names follow each other.
    Copy { first: SegmentId, parts: u32 },
}

impl Base {
    pub fn segments(self) -> impl Iterator<Item = SegmentId> {
        let copy = if let Base::Copy { first, parts } = self { Some((first, parts)) } else { None };
        copy.into_iter().flat_map(|(first, parts)| (0..parts).map(move |part| first.plus(part)))
    }
}

impl SegmentId {
    pub fn plus(self, parts: u32) -> SegmentId {
        SegmentId { name: self.name.wrapping_add(parts.into()), ..self }
    }
}

/// Entries that follow each other in one log. Those that hold no commands are left out.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum LegPart {
    /// They are few, so the waybill itself has them.
    Inline(Vec<Bytes>),
    Stored {
        segment: SegmentId,
        first: u32,
        count: u32,
    },
}

types::extensible! {
    /// What one waybill adds to a trail.
    #[derive(Clone, Debug, Default, PartialEq)]
    pub struct Leg {
        /// With one, the trail begins afresh.
        pub base: Option<Base>,
        /// The entry that it follows, or at which its base stands.
        pub after: u64,
        pub parts: Vec<LegPart>,
        pub end: Tip,
        pub bytes: u64,
    }
}

impl Leg {
    pub fn segments(&self) -> impl Iterator<Item = SegmentId> {
        self.parts.iter().filter_map(|it| if let LegPart::Stored { segment, .. } = it { Some(*segment) } else { None })
    }
}

types::extensible! {
    /// One group's base, and all of its entries since.
    #[derive(Clone, Debug, Default, PartialEq)]
    pub struct Trail {
        /// No waybill before this one, and none of their segments, has any of it. A fresh base has a higher number.
        pub since: u64,
        /// Its last entry.
        pub tip: Tip,
        /// Of its entries.
        pub bytes: u64,
        pub leg: Option<Leg>,
        /// If the waybill's cut is whole and has this group: the digest of its shard's records at the tip.
        pub digest: Option<u64>,
    }
}

/// A cut at which the trails of one waybill end, and whose shards hold every key once.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct WholeCut {
    pub waybill: u64,
    pub number: u64,
    /// It has all that was confirmed before this time.
    pub began: Timestamp,
}

/// Each number is taken once, and continues the one before it. It begins with its format, so a later one can change the rest.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Waybill {
    /// No entry or copy in it is of a later one.
    pub format: Format,
    pub number: u64,
    /// It has nothing that was committed after this time.
    pub time: Timestamp,
    /// Its own, or else that of an earlier waybill.
    pub newest_cut: Option<WholeCut>,
    pub trails: BTreeMap<GroupId, Trail>,
    pub cluster_config: ClusterConfig,
    pub policy: Policy,
    pub tokens: TokenList,
}

/// The cluster's tokens. Only fingerprints, like the nodes' own.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum TokenList {
    Here(Vec<Arc<Token>>),
    /// The waybill with this number lists them.
    AsIn(u64),
}

impl Waybill {
    pub fn whole_cut(&self) -> Option<WholeCut> {
        self.newest_cut.filter(|cut| cut.waybill == self.number)
    }

    /// The waybill that lists its tokens.
    pub fn tokens_in(&self) -> u64 {
        if let TokenList::AsIn(number) = self.tokens { number } else { self.number }
    }

    /// The first waybill that a replay up to this one needs.
    pub fn first_needed(&self) -> u64 {
        self.trails.values().map(|trail| trail.since).fold(self.tokens_in(), u64::min)
    }

    /// Its legs of the trails that `target` still has.
    pub fn legs_for<'a>(&'a self, target: &'a Waybill) -> impl Iterator<Item = (GroupId, &'a Leg)> {
        let lasts =
            |(group, trail): &(&GroupId, &Trail)| target.trails.get(group).is_some_and(|it| it.since == trail.since);
        self.trails.iter().filter(lasts).filter_map(|(&group, trail)| Some((group, trail.leg.as_ref()?)))
    }
}
