//! A standby's copy of an archive, through which it also talks with its operator.
//!
//! | object | written by | holds |
//! | --- | --- | --- |
//! | `standby/status` | the standby, each second | its [report](StandbyReport), as a [`Reel`]. It also tells such a copy from an archive |
//! | `standby/order` | an operator's command, each second | what that [asks](StandbyOrder) |
//! | `standby/progress-versions/N` | the [mirror](crate::mirror) | where it is to go on |
//! | `standby/checked` | the standby, once | that it has found the copy's history whole |
//! | `standby/promoted` | the standby, once | its [`Promotion`], which no late report can undo |
//!
//! **Invariant:** nothing is copied into a place unless it was empty when a standby of this cluster first took it.

use std::time::Duration;

use ledger::Timestamp;
use serde::{Deserialize, Serialize};
use wire::Format;

use crate::{
    Archive, Error, Fence, FencePlan, Location, environment, notes::encode_note, reel::Reel, store::Overwrite,
    vacancy::is_same, variables,
};

const REPORT: Reel = Reel("standby/status");
const ORDER: &str = "standby/order";
const CHECKED: &str = "standby/checked";
const PROMOTED: &str = "standby/promoted";

/// Times are by the primary's clock, unless they say otherwise.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct StandbyReport {
    /// It rises with each report of one run. See [`crate::Orders`].
    pub version: u64,
    /// By the standby's clock.
    pub written: Timestamp,
    /// The id of the cluster that it would found, which tells it from another standby.
    pub successor: u64,
    /// The cut that it holds in memory.
    pub held: Option<HeldCut>,
    /// From when until when the primary is known to have served beyond that cut, if that is more than seconds.
    pub gap: Option<(Timestamp, Timestamp)>,
    /// When the primary's archive last answered, by the standby's clock.
    pub primary_read: Option<Timestamp>,
    /// What would make a promotion fail, wait or lose more.
    pub troubles: Vec<String>,
    /// Those of them for which no switch-over may begin.
    pub obstacles: Vec<String>,
    /// It is reported before the write that makes it, so that a later run knows of it.
    pub loose_end: Option<LooseEnd>,
    pub stage: StandbyStage,
    /// What it is about to do, or has done. It is reported before the fence is closed, since the standby may stop at any moment after that.
    pub promotion: Option<Promotion>,
}

impl StandbyReport {
    /// What an order repeats, to show that its command has read this report.
    pub fn beat(&self) -> u64 {
        self.version.wrapping_add(self.written.0)
    }

    /// Whether one run of the standby has written it after that one. No run writes a billion reports.
    pub fn follows(&self, earlier: &StandbyReport) -> bool {
        self.version.wrapping_sub(earlier.version) < 1 << 30 && self.beat() != earlier.beat()
    }
}

/// A promotion or a switch-over has written to the primary's fence, or may be about to. If it is given up, it must be [called off](Fence::call_off).
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LooseEnd {
    /// The primary's lease, if it is suspended first.
    pub resume_with: Option<Duration>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct HeldCut {
    pub waybill: u64,
    /// It has all that was confirmed before this.
    pub began: Timestamp,
    /// It has nothing from after this.
    pub ended: Timestamp,
    pub accounts: u64,
    pub shards: usize,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum StandbyStage {
    #[default]
    Following,
    /// With what it is doing, or waiting for.
    Promoting(String),
    /// It has not carried out the order with this id, and follows on.
    Refused {
        order: u64,
        why: String,
    },
    Promoted,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Promotion {
    pub cluster: u64,
    /// The new cluster's.
    pub archive: String,
    pub backup: String,
    /// None if nothing is lost.
    pub lost_from: Option<Timestamp>,
    /// The time until which a roll of the primary's log gives the same cut. None if an earlier version has promoted.
    #[serde(default)]
    pub cut_ended: Option<Timestamp>,
}

/// It [stands](crate::Orders) only while its command runs, so it is never carried out later.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct StandbyOrder {
    pub id: u64,
    /// [That](StandbyReport::beat) of the last report that the command has read.
    pub beat: u64,
    /// The operator's word that more than seconds may be lost.
    #[serde(default)]
    pub despite_gap: bool,
    /// The operator's word that the standby's credentials will do, though they are not the primary's.
    #[serde(default)]
    pub despite_credentials: bool,
    /// For a planned switch-over: the lease that the primary must get back if the order lapses.
    pub resume_with: Option<Duration>,
    /// The number of the fence's [drained](crate::FenceState::is_drained) link. A switch-over has none until then.
    pub drained_link: Option<u64>,
}

impl StandbyOrder {
    /// For a promotion, with none of the operator's words.
    pub fn after(report: &StandbyReport) -> StandbyOrder {
        let (id, beat) = (rand::random(), report.beat());
        StandbyOrder { id, beat, despite_gap: false, despite_credentials: false, resume_with: None, drained_link: None }
    }

    pub fn is_due(&self) -> bool {
        self.resume_with.is_none() || self.drained_link.is_some()
    }
}

impl Archive {
    /// Opens a standby's copy. It fails if the place is anything else.
    pub async fn open_copy(location: Location) -> Result<Archive, Error> {
        let copy = match Archive::open(location.clone()).await {
            Err(Error::NoArchive(_)) => return Err(Error::NoStandby(location)),
            copy => copy?,
        };
        if copy.is_standbys().await? { Ok(copy) } else { Err(Error::NoStandby(location)) }
    }

    pub async fn is_standbys(&self) -> Result<bool, Error> {
        Ok(self.store.size(&REPORT.0.into()).await?.is_some())
    }

    /// The same, but it takes an empty place for a copy of the archive at `primary`.
    pub async fn open_or_begin_copy(location: Location, primary: &Location) -> Result<Archive, Error> {
        match Archive::open_copy(location.clone()).await {
            Err(Error::NoStandby(_)) => {}
            opened => return opened,
        }
        let cluster = Archive::open_primary(primary.clone()).await?.cluster;
        let copy = Archive::connect(primary.clone(), cluster, environment())?.claim_copy(&location).await?;
        copy.store.create(&REPORT.0.into(), encode_note(&StandbyReport::default())).await.map(|_| copy)
    }

    async fn claim_copy(&self, location: &Location) -> Result<Archive, Error> {
        let is_used = |name: &String| ["leases", "history", "log", "backups"].contains(&name.as_str());
        let claimed = match self.claim_other(location).await {
            Err(Error::UnfitPlace(..)) => None,
            claimed => Some(claimed?.patient()),
        };
        match claimed {
            Some(copy) if !copy.store.try_unclaimed().await?.iter().any(is_used) => Ok(copy),
            _ => Err(Error::UnfitForCopy(location.clone())),
        }
    }

    /// A standby's copy has the cluster's claim, but nodes must not depend on it, or take it for their archive.
    pub(crate) async fn claim_for_fence(&self, location: &Location) -> Result<Archive, Error> {
        let place = self.claim_other(location).await?;
        if place.is_standbys().await? {
            Err(Error::UnfitPlace(location.clone(), "is a standby's copy"))
        } else {
            Ok(place)
        }
    }

    /// Opens the archive that a standby follows, which may need other variables than its own.
    pub async fn open_primary(location: Location) -> Result<Archive, Error> {
        Archive::open_with(location, &variables::of_primary(&environment())).await
    }

    /// Whether the archive at `location` is that of the cluster which has replaced this copy's.
    pub async fn is_replaced_by(&self, location: Location) -> Result<bool, Error> {
        let owner = Archive::open(location).await?.cluster;
        Ok(self.successor().await?.is_some_and(|successor| successor.cluster == owner))
    }

    pub async fn report(&self) -> Result<StandbyReport, Error> {
        REPORT.read(self).await
    }

    /// `format` is the primary's, or none if that is not known.
    pub async fn write_report(&self, report: &StandbyReport, format: Option<Format>) -> Result<(), Error> {
        REPORT.write(self, encode_note(report), format >= Some(Format::V7)).await
    }

    pub async fn order(&self) -> Result<Option<StandbyOrder>, Error> {
        self.read_note(ORDER).await
    }

    pub async fn write_order(&self, order: Option<StandbyOrder>) -> Result<(), Error> {
        // A withdrawal has no date. One that is late can only make the standby give a later order up.
        self.store.replace_insistently(Overwrite::Dated, &ORDER.into(), encode_note(&order)).await
    }

    /// Rewrites an order, to show that its command still runs.
    pub async fn renew_order(&self, order: StandbyOrder) -> Result<(), Error> {
        self.write_order(Some(StandbyOrder { beat: self.report().await?.beat(), ..order })).await
    }

    pub async fn promotion(&self) -> Result<Option<Promotion>, Error> {
        self.read_note(PROMOTED).await
    }

    pub async fn note_promotion(&self, promotion: &Promotion) -> Result<(), Error> {
        self.store.create_insistently(&PROMOTED.into(), encode_note(promotion)).await.map(drop)
    }

    /// Whether a check of the copy's history has ever passed. An earlier version may have left files out.
    pub async fn was_checked(&self) -> Result<bool, Error> {
        self.read_note(CHECKED).await
    }

    pub async fn note_checked(&self) -> Result<(), Error> {
        self.write_note(Overwrite::Same, CHECKED, &true).await
    }

    /// Gives this copy the primary's way to its fence, and its revocations.
    pub async fn learn_fence_from(&self, primary: &Archive) -> Result<(), Error> {
        let link = primary.latest_link().await?.ok_or_else(|| Error::NoFence(primary.location.clone()))?;
        self.keep_link(&link).await?;
        self.take_revocations(primary).await
    }
}

impl Fence {
    /// Whether one of its places is this one.
    pub fn depends_on(&self, place: &Location) -> bool {
        let addresses = [self.state().address()].into_iter().chain(self.state().second_address());
        addresses.flat_map(str::parse).any(|own| is_same(&own, place))
    }
}

impl FencePlan {
    /// Fails unless `cluster` could be founded with this archive and this fence. It claims neither.
    pub async fn check(&self, archive: Location, cluster: u64) -> Result<(), Error> {
        let archive = Archive::new(archive, cluster)?.patient();
        archive.check_unfounded().await?;
        archive.check_store().await?;
        match &self.place {
            Some(place) => archive.vacant_place(place).await.map(drop),
            None => Ok(()),
        }
    }
}
