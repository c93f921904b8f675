//! A fence's second place, which gives leases while the first is away.
//!
//! It holds no links, so the chain still has one order. It holds [signs of life](crate::signs_of_life), and *bars*, `leases/bars/N`. Whoever would write the link after
//! number N first bars N at the second place that N names.
//!
//! **Invariant:** while a link's second place is the cluster's, and has no bar for it, that link is the last. So a lease from there
//! means all that one from the first place does. The price is that a change of the fence, a restore's too, needs both places.
//! A suspension is the exception: the second place says nothing of such a link, so ending one needs only the first.

use std::{collections::BTreeSet, pin::pin, time::Duration};

use bytes::Bytes;
use object_store::path::Path;
use tokio::time::{sleep, timeout};
use wire::Fingerprint;

use crate::{Archive, Error, FenceState, Location, fence::Place, store::Overwrite::Same, vacancy::is_same};

/// For one look there. The first place may be back meanwhile, so this is well under a lease.
const LOOK_TIMEOUT: Duration = Duration::from_secs(5);
/// A place that has been declared gone may answer nothing.
const SHUT_TIMEOUT: Duration = Duration::from_secs(10);

/// What an operator asks of the second place.
#[derive(Clone, PartialEq)]
pub enum SecondPlace {
    At(Location),
    None,
    /// The same, on the operator's word that no node can ever reach the present one again.
    Gone,
}

impl Archive {
    /// Claims a second place for this archive's fence, whose first is `first`.
    pub(crate) async fn claim_second(&self, location: &Location, first: &Place) -> Result<Place, Error> {
        // Nodes of earlier formats take a link with an unknown field for damaged, and only later ones ship a log.
        if self.newest_waybill().await?.0 == 0 {
            return Err(Error::NeedsShippedLog(self.location.clone()));
        }
        if is_same(location, &self.parse(&first.address)?) {
            return Err(Error::UnfitPlace(location.clone(), "is the fence's first place"));
        }
        let place = self.claim_for_fence(location).await?;
        if place.store.get(&SHUT.into()).await?.is_some() {
            return Err(Error::UnfitPlace(location.clone(), "has been shut for good"));
        }
        place.adopt_copy().await?;
        place.describe().await
    }

    /// Comes before the next link is written.
    pub(crate) async fn bar(&self, link: &FenceState) -> Result<(), Error> {
        let Some(named) = link.second.as_ref().filter(|_| !link.lease.is_zero()) else { return Ok(()) };
        let bar = async {
            self.second_place(named).await?.store.replace_insistently(Same, &bar(link), Bytes::from("\n")).await
        };
        bar.await.map_err(|why| Error::SecondPlaceUnreached(named.address.clone(), why.into()))
    }

    /// Whether the link's second place gives no lease for it. If that link is the last, a change has stopped half way.
    pub async fn is_barred(&self, link: &FenceState) -> Result<bool, Error> {
        let Some(named) = &link.second else { return Ok(false) };
        let read = async { Ok(self.second_place(named).await?.store.get(&bar(link)).await?.is_some()) };
        read.await.map_err(|why: Error| Error::SecondPlaceUnreached(named.address.clone(), why.into()))
    }

    /// Makes the link's second place give no lease for any link. That is for when the first is gone, and with it the last number.
    pub(crate) async fn shut_second(&self, link: &FenceState) -> Result<(), Error> {
        let Some(named) = &link.second else { return Ok(()) };
        let shut = async { self.second_place(named).await?.store.replace(Same, &SHUT.into(), Bytes::from("\n")).await };
        let shut = timeout(SHUT_TIMEOUT, shut).await.unwrap_or(Err(Error::TimedOut(SHUT_TIMEOUT)));
        shut.map_err(|why| Error::SecondPlaceUnreached(named.address.clone(), why.into()))
    }

    /// It fails unless the place is the one that was named, and no copy of it.
    pub(crate) async fn second_place(&self, named: &Place) -> Result<Archive, Error> {
        let place = self.other(self.parse(&named.address)?).await?;
        place.check_owner().await?;
        match place.is_at(named, true).await? {
            true => Ok(place),
            false => Err(Error::CopiedFence(place.location, named.to_string())),
        }
    }

    /// Whether this is the link's second place, and showed at some moment during the call that the link was the last.
    pub(crate) async fn vouches_for(&self, link: &FenceState, named: &Place) -> Result<bool, Error> {
        self.store.forget_clock();
        let (bar, shut) = (bar(link), SHUT.into());
        let (bar, shut, ()) = tokio::try_join!(self.store.get(&bar), self.store.get(&shut), self.verify())?;
        Ok(bar.is_none() && shut.is_none() && !link.lease.is_zero() && self.is_at(named, false).await?)
    }
}

const SHUT: &str = "leases/bars/all";

fn bar(link: &FenceState) -> Path {
    format!("leases/bars/{}", link.number).into()
}

/// What one run of a node remembers of the second place.
#[derive(Default)]
pub(crate) struct Understudy {
    /// The latest link that the node has read anywhere.
    link: Option<FenceState>,
    place: Option<(Place, Archive)>,
    archive: Option<Archive>,
    /// The archive's revocations that the node has yet to be told. They stand for those at the first place.
    revoked: Option<BTreeSet<Fingerprint>>,
    has_answered: bool,
}

/// What a look at the second place needs to know of the node.
pub(crate) struct Cue<F> {
    /// The latest link that it has read at the first place.
    pub known: Option<FenceState>,
    /// How long the first place has to itself.
    pub head_start: Duration,
    /// Whether it has yet to read the revocations there.
    pub lacks_revocations: bool,
    pub is_restored: bool,
    pub connect_to_archive: F,
}

impl Understudy {
    /// The link by which the second place has given the last look its lease, if it has.
    pub fn answered_by(&self) -> Option<&FenceState> {
        self.link.as_ref().filter(|_| self.has_answered)
    }

    /// The second place, if it has given the last look its lease.
    pub fn place(&self) -> Option<&Archive> {
        self.place.as_ref().map(|(_, place)| place).filter(|_| self.has_answered)
    }

    pub fn take_revoked(&mut self) -> BTreeSet<Fingerprint> {
        self.revoked.as_mut().map(std::mem::take).unwrap_or_default()
    }

    /// The result of the look at the `first` place. If that fails or is slow, and the second gives a lease, what `lease` makes of its length.
    pub async fn cover<T>(
        &mut self,
        first: impl Future<Output = Result<T, Error>>,
        mut cue: Cue<impl AsyncFn() -> Result<Archive, Error>>,
        lease: fn(Duration) -> T,
    ) -> Result<T, Error> {
        self.has_answered = false;
        self.link = self.link.take().into_iter().chain(cue.known.take()).max_by_key(|link| link.number);
        let first = pin!(first);
        let second = async {
            loop {
                sleep(cue.head_start).await;
                if let Some(length) = self.look(&cue).await {
                    return length;
                }
            }
        };
        let failure = tokio::select! {
            biased;
            read = first => match read {
                Err(failure) => failure,
                read => return read,
            },
            length = second => return Ok(lease(length)),
        };
        self.look(&cue).await.map(lease).ok_or(failure)
    }

    async fn look(&mut self, cue: &Cue<impl AsyncFn() -> Result<Archive, Error>>) -> Option<Duration> {
        if self.link.as_ref().is_some_and(|link| link.second.is_none()) {
            return None;
        }
        let length = timeout(LOOK_TIMEOUT, self.read(cue)).await.ok()?.ok()??;
        self.has_answered = true;
        Some(length)
    }

    async fn read(&mut self, cue: &Cue<impl AsyncFn() -> Result<Archive, Error>>) -> Result<Option<Duration>, Error> {
        let archive = match self.archive.take() {
            Some(archive) => self.archive.insert(archive),
            None => self.archive.insert((cue.connect_to_archive)().await?),
        };
        // The node may have just started, or the first place may have gone just after a change.
        if !is_last(self.link.as_ref(), &mut self.place, archive).await? {
            self.link = archive.latest_link().await?.or(self.link.take());
            if !is_last(self.link.as_ref(), &mut self.place, archive).await? {
                return Ok(None);
            }
        }
        if cue.lacks_revocations && self.revoked.is_none() {
            if cue.is_restored && !archive.has_inherited().await? {
                return Ok(None);
            }
            self.revoked = Some(archive.own_revocations().await?);
        }
        Ok(self.link.as_ref().and_then(FenceState::lease_given))
    }
}

/// `place` keeps the connection.
async fn is_last(
    link: Option<&FenceState>,
    place: &mut Option<(Place, Archive)>,
    archive: &Archive,
) -> Result<bool, Error> {
    let Some((link, named)) = link.and_then(|link| Some((link, link.second.as_ref()?))) else { return Ok(false) };
    let (_, place) = match place.take().filter(|(known, _)| known == named) {
        Some(known) => place.insert(known),
        None => place.insert((named.clone(), archive.other(archive.parse(&named.address)?).await?)),
    };
    place.vouches_for(link, named).await
}
