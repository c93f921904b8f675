//! A standby's copy of an archive, through which it also talks with its operator.
//!
//! | object | written by | holds |
//! | --- | --- | --- |
//! | `standby/status` | the standby, each second | its [report](StandbyReport). It also tells such a copy from an archive |
//! | `standby/order` | an operator's command, each second | what that [asks](StandbyOrder) |
//! | `standby/progress` | the [mirror](crate::mirror) | where it is to go on |
//!
//! **Invariant:** nothing is copied into a place unless it was empty when a standby of this cluster first took it.

use std::time::Duration;

use ledger::Timestamp;
use serde::{Deserialize, Serialize};

use crate::{Archive, Error, Fence, FencePlan, Location, environment, notes::encode_note, vacancy::is_same, variables};

const REPORT: &str = "standby/status";
const ORDER: &str = "standby/order";

/// Times are by the primary's clock, unless they say otherwise.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct StandbyReport {
    /// By the standby's clock. It differs in each report.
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
    pub stage: StandbyStage,
    /// What it is about to do, or has done. It is reported before the fence is closed, since the standby may stop at any moment after that.
    pub promotion: Option<Promotion>,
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
}

/// It stands only while its `beat` goes on changing, so one whose command has ended is never carried out later.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct StandbyOrder {
    pub id: u64,
    pub beat: u64,
    /// The operator's word that more than seconds may be lost.
    #[serde(default)]
    pub despite_gap: bool,
    /// For a planned switch-over: the lease that the primary must get back if the order lapses.
    pub resume_with: Option<Duration>,
    /// The number of the fence's [drained](crate::FenceState::is_drained) link. A switch-over has none until then.
    pub drained_link: Option<u64>,
}

impl StandbyOrder {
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
        Ok(self.store.size(&REPORT.into()).await?.is_some())
    }

    /// The same, but it takes an empty place for a copy of the archive at `primary`.
    pub async fn open_or_begin_copy(location: Location, primary: &Location) -> Result<Archive, Error> {
        match Archive::open_copy(location.clone()).await {
            Err(Error::NoStandby(_)) => {}
            opened => return opened,
        }
        let cluster = Archive::open_primary(primary.clone()).await?.cluster;
        let copy = Archive::connect(primary.clone(), cluster, environment())?.claim_copy(&location).await?;
        copy.write_report(&StandbyReport::default()).await.map(|()| copy)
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
        self.read_note(REPORT).await
    }

    pub async fn write_report(&self, report: &StandbyReport) -> Result<(), Error> {
        self.store.replace_insistently(&REPORT.into(), encode_note(report)).await
    }

    pub async fn order(&self) -> Result<Option<StandbyOrder>, Error> {
        self.read_note(ORDER).await
    }

    pub async fn write_order(&self, order: Option<StandbyOrder>) -> Result<(), Error> {
        self.store.replace_insistently(&ORDER.into(), encode_note(&order)).await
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
        archive.is_claimed().await?;
        archive.check_store().await?;
        match &self.place {
            Some(place) => archive.vacant_place(place).await.map(drop),
            None => Ok(()),
        }
    }
}
