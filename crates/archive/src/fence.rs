//! A cluster's fence: the place from which its nodes take their leases, and at which a restore ends them.
//!
//! The fence's history is one chain of numbered objects, `leases/N`. Each is created only if it is absent, at the place that
//! the one before it names, and is never changed or deleted. So a change of the lease's length, a move and any number of
//! restores come in one order, and a copy of any link, wherever it is found, leads to the last.
//!
//! **Invariant:** the last link accounts for every lease that may still run, in this cluster and in those that it replaces.
//! And a link counts as the last only if its place shows no later one, and also shows that it is this cluster's, and the
//! one that the link names. An unmounted folder, an emptied bucket or a copy cannot.
//!
//! Nobody acts on a link before it is durable, since its writer may have stopped before the sync. The last link is
//! [kept](Archive::keep_link) at the place that it names and in the archive, from which a lost fence is made again.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt, fs, io,
    os::unix::fs::MetadataExt,
    time::Duration,
};

use object_store::path::Path;
use serde::{Deserialize, Serialize};

use crate::{
    Archive, Error, Location, OWNER, SecondPlace,
    clock::Shown,
    compute,
    store::{Overwrite::Same, Store},
    variables,
};

const FOLDER: &str = "leases";

/// One link of the chain.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FenceState {
    pub number: u64,
    /// Where the next link goes.
    pub(crate) place: Place,
    /// The length of a lease that is taken now. It is zero while the cluster is suspended.
    pub lease: Duration,
    /// The longest lease that one of the cluster's nodes may still hold. It is longer only after `lease` has been shortened.
    pub longest: Duration,
    /// The replaced clusters whose leases may still run, each with its longest. This cluster gets none meanwhile.
    pub awaited: BTreeMap<u64, Duration>,
    /// Whether the cluster is older than its chain, so that it may have nodes of a version that takes no lease.
    pub began_late: bool,
    /// Whether a salvage has ended the cluster, so that a node which reads this halts.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_halted: bool,
    /// The latest [rebuild](wire::Rebuilt) of each group that has had one.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub(crate) rebuilt: Vec<(ledger::GroupId, wire::Tip)>,
    /// A [second place](crate::second) that gives leases for this link. Since format 6.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) second: Option<Place>,
    /// The cluster that has replaced this one, and the address of its archive. No link follows one that has this.
    pub successor: Option<(u64, String)>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Place {
    pub address: String,
    /// What tells the place from a copy that has been given its address: a folder's inode, or a bucket's server.
    identity: String,
}

impl fmt::Display for Place {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} ({})", self.address, self.identity)
    }
}

impl FenceState {
    fn first(place: Place, lease: Duration, awaited: BTreeMap<u64, Duration>) -> FenceState {
        FenceState {
            number: 1,
            place,
            lease,
            longest: lease,
            awaited,
            began_late: false,
            is_halted: false,
            rebuilt: Vec::new(),
            second: None,
            successor: None,
        }
    }

    pub(crate) fn late(place: Place) -> FenceState {
        FenceState { began_late: true, ..FenceState::first(place, wire::DEFAULT_LEASE, BTreeMap::new()) }
    }

    pub fn address(&self) -> &str {
        &self.place.address
    }

    pub fn second_address(&self) -> Option<&str> {
        self.second.as_ref().map(|place| &*place.address)
    }

    /// The length of the lease that a node gets if this link is the last.
    pub(crate) fn lease_given(&self) -> Option<Duration> {
        let is_open = self.successor.is_none() && !self.is_halted && self.awaited.is_empty();
        Some(self.lease).filter(|lease| is_open && !lease.is_zero())
    }

    /// How long after this link was written the replaced clusters' leases have surely ended. With none of those, it is how
    /// long until the cluster's own longer leases have. Only the first wait keeps the cluster from serving.
    pub fn wait(&self) -> Option<Duration> {
        let shortened = (self.longest > self.lease).then_some(self.longest);
        self.awaited.values().copied().max().or(shortened).map(wire::time_to_outlast)
    }

    /// With all of the change but its place.
    pub(crate) fn changed(mut self, change: &FenceChange) -> FenceState {
        self.lease = change.lease.unwrap_or(self.lease);
        self.longest = self.longest.max(self.lease);
        self
    }

    /// What a replacement of `cluster`, whose link this is, must wait for.
    pub fn leases(&self, cluster: u64) -> BTreeMap<u64, Duration> {
        let mut leases = self.awaited.clone();
        leases.insert(cluster, self.longest);
        leases
    }
}

/// What an operator asks of a fence. It makes one link, so it is done whole or not at all.
#[derive(Clone, Default, PartialEq)]
pub struct FenceChange {
    pub lease: Option<Duration>,
    pub place: Option<Location>,
    pub second: Option<SecondPlace>,
}

/// The last link that was read, and a connection to the place that it names.
pub struct Fence {
    state: FenceState,
    place: Archive,
    /// A change succeeds only once its link is here too. A node has none, since its lease must not wait for the archive.
    archive: Option<Archive>,
}

impl Fence {
    /// Begins the chain of the cluster that has claimed `archive`, there or at another place.
    pub async fn found(
        archive: &Archive,
        place: Option<&Location>,
        lease: Duration,
        awaited: BTreeMap<u64, Duration>,
    ) -> Result<(), Error> {
        let place = archive.claim_other(place.unwrap_or(&archive.location)).await?;
        let first = FenceState::first(place.describe().await?, lease, awaited);
        place.create_link(&first).await?;
        archive.create_link(&first).await
    }

    /// The same for a replacement, of which no node can have run. An earlier attempt of its restore may have begun the chain, and
    /// may have a link on its way. So this one adds a link that shortens no wait, and then gives the fence.
    pub async fn found_replacement(
        archive: &Archive,
        place: Option<&Location>,
        lease: Duration,
        mut awaited: BTreeMap<u64, Duration>,
    ) -> Result<Option<Fence>, Error> {
        let Some(earlier) = archive.claim_other(place.unwrap_or(&archive.location)).await?.link(1).await? else {
            return Fence::found(archive, place, lease, awaited).await.map(|()| None);
        };
        Fence::found(archive, place, earlier.lease, earlier.awaited).await?;
        let mut fence = Fence::find_original(archive).await?;
        for (&cluster, &earlier) in &fence.state.awaited {
            awaited.entry(cluster).and_modify(|lease| *lease = earlier.max(*lease)).or_insert(earlier);
        }
        let change = FenceChange { lease: Some(lease), ..FenceChange::default() };
        fence.add_link(FenceState { awaited, ..fence.state.clone().changed(&change) }).await?;
        fence.spread().await.map(|()| Some(fence))
    }

    /// Takes a replacement's wait from the link that has closed the fence of `replaced`. That link cannot change, so this is right
    /// however late it arrives.
    pub(crate) async fn await_only(&mut self, replaced: u64, closing: &FenceState) -> Result<(), Error> {
        let successor = closing.successor.as_ref().map(|(cluster, _)| *cluster);
        assert_eq!(successor, Some(self.place.cluster), "a wait was taken from a link that does not lead here");
        self.append(FenceState { awaited: closing.leases(replaced), ..self.state.clone() }).await
    }

    /// Begins the chain of a cluster that an earlier version has founded. If that restored it, it applied no revocations.
    pub async fn found_late(archive: &Archive) -> Result<(), Error> {
        archive.verify().await?;
        archive.inherit_revocations().await?;
        archive.create_link(&FenceState::late(archive.describe().await?)).await
    }

    /// Follows the chain from the latest link in `start`.
    pub async fn find(start: &Archive) -> Result<Fence, Error> {
        let state = match start.latest_link().await {
            Err(damaged @ Error::DamagedLink(_, number)) => start.original_of(number).await.ok_or(damaged)?,
            latest => latest?.ok_or_else(|| Error::NoFence(start.location.clone()))?,
        };
        let follow_at = async |location: Location| {
            let mut fence = Fence { state: state.clone(), place: start.other(location).await?, archive: None };
            fence.refresh().await.map(|()| fence)
        };
        match follow_at(start.parse(&state.place.address)?).await {
            // The folder has been renamed, or this machine mounts it at another path.
            Err(Error::NoArchive(_) | Error::NotShared(_) | Error::Foreign(_) | Error::CopiedFence(..))
                if start.describe().await?.identity == state.place.identity =>
            {
                follow_at(start.location.clone()).await
            }
            followed => followed,
        }
    }

    /// The same, but it fails if the chain is open, and ends at what may be a copy of the place that the nodes read.
    pub async fn find_original(archive: &Archive) -> Result<Fence, Error> {
        let fence = Fence { archive: Some(archive.patient()), ..Fence::find(archive).await? };
        if fence.state.successor.is_none() && !fence.is_at_its_place(true).await? {
            return Err(Error::CopiedFence(fence.place.location, fence.state.place.to_string()));
        }
        Ok(fence)
    }

    pub fn state(&self) -> &FenceState {
        &self.state
    }

    pub fn place(&self) -> &Archive {
        &self.place
    }

    /// Bounds on what the clock of the fence's store has shown at some moment since the last [refresh](Fence::refresh) began.
    /// A bucket tells its time even as it refuses a request, as it does if the caller's clock is far off.
    pub fn read_clock(&self) -> impl Future<Output = Option<Shown>> + use<> {
        self.place.store.clone().read_clock()
    }

    /// Whether the fence is in a bucket that fails a request outright, as opposed to one that is slow.
    pub async fn is_refused(&self) -> bool {
        self.place.is_refused().await
    }

    /// Makes the next [reading](Fence::read_clock) one from after this call.
    pub fn forget_clock(&self) {
        self.place.store.forget_clock();
    }

    /// If it succeeds, the [state](Fence::state) was the last link at some moment during the call.
    pub async fn refresh(&mut self) -> Result<(), Error> {
        self.forget_clock();
        while self.state.successor.is_none() {
            let number = self.state.number;
            let held = path(number);
            let (next, held, is_own) =
                tokio::join!(self.place.link(number + 1), self.place.store.get(&held), self.place.verify());
            let Some(next) = next? else {
                is_own?;
                self.check_identity().await?;
                if held?.is_none_or(|held| held != self.place.encode(&self.state)) {
                    self.place.keep_link(&self.state).await?;
                }
                return Ok(());
            };
            self.adopt(next).await?;
        }
        Ok(())
    }

    /// The same fence, for a task that runs beside a node's looks.
    pub fn for_task(&self) -> Fence {
        Fence { state: self.state.clone(), place: self.place.through(Store::prompt), archive: None }
    }

    /// The same, for a task that limits its own time.
    pub fn patient(&self) -> Fence {
        Fence { state: self.state.clone(), place: self.place.patient(), archive: None }
    }

    /// Keeps this link in the archive, and the archive's next one at this place. So a place that was declared gone, and is
    /// back, leads nodes and restores alike to the fence that was [made anew](Fence::recreate), unless it was closed first.
    pub async fn reconcile(&self, archive: &Archive) -> Result<(), Error> {
        archive.keep_link(&self.state).await?;
        self.place.store.mark().await?;
        let Some(next) = archive.link(self.state.number + 1).await? else { return Ok(()) };
        self.place.keep_link(&next).await
    }

    async fn adopt(&mut self, next: FenceState) -> Result<(), Error> {
        if next.place != self.state.place {
            self.place = self.place.other(self.place.parse(&next.place.address)?).await?;
        }
        self.state = next;
        Ok(())
    }

    /// Nodes that took leases from a copy would not see a restore close the original.
    async fn check_identity(&self) -> Result<(), Error> {
        if !self.is_at_its_place(false).await? {
            return Err(Error::CopiedFence(self.place.location.clone(), self.state.place.to_string()));
        }
        Ok(())
    }

    async fn is_at_its_place(&self, needs_address: bool) -> Result<bool, Error> {
        self.place.is_at(&self.state.place, needs_address).await
    }

    /// Fails if a restore has replaced the cluster.
    pub fn check_open(&self) -> Result<(), Error> {
        self.state.successor.as_ref().map_or(Ok(()), |_| Err(Error::Fenced(self.place.location.clone())))
    }

    /// It is safe to repeat. It fails if the state is no longer the last link.
    pub async fn change(&mut self, change: &FenceChange) -> Result<(), Error> {
        self.check_open()?;
        let (mut next, archive) = (self.state.clone().changed(change), self.archive.as_ref().unwrap_or(&self.place));
        if let Some(location) = &change.place {
            next.place = archive.prepare_move(location, Some(&self.place)).await?.describe().await?;
        }
        next.second = match &change.second {
            None => next.second.filter(|second| *second != next.place),
            Some(SecondPlace::At(location)) => Some(archive.claim_second(location, &next.place).await?),
            Some(SecondPlace::None | SecondPlace::Gone) => None,
        };
        if change.place.is_some() || change.second.is_some() {
            let left = self.state.second.iter().filter(|_| change.second != Some(SecondPlace::Gone));
            archive.note_generation_at(left.chain(&next.second), &next.place).await?;
        }
        if next.longest > self.state.longest {
            archive.announce_lease(self.state.number + 1, next.longest).await?;
        }
        if change.second == Some(SecondPlace::Gone) && self.state.second.is_some() {
            // The operator's word is needed only if the place cannot speak for itself.
            _ = self.place.shut_second(&self.state).await;
            self.link_to(next.clone()).await?;
        } else if next == self.state && self.place.is_barred(&self.state).await? {
            // A change has stopped half way, and the second place gives no lease until there is another link.
            self.link_to(next.clone()).await?;
        }
        self.append(FenceState { number: self.state.number, ..next }).await?;
        self.place.finish_move().await
    }

    /// The caller must have let the [wait](FenceState::wait) pass since it first saw this link.
    pub async fn end_wait(&mut self) -> Result<(), Error> {
        let longest = if self.state.awaited.is_empty() { self.state.lease } else { self.state.longest };
        self.append(FenceState { longest, awaited: BTreeMap::new(), ..self.state.clone() }).await
    }

    /// Goes on without the fence's place, at the change's or else in the archive. That rests on the operator's word that nobody
    /// can reach the place any more, that the cluster was not replaced there, and that no lease from there is beyond `longest`.
    pub async fn recreate(archive: &Archive, change: &FenceChange, longest: Duration) -> Result<Fence, Error> {
        archive.verify().await?;
        let was_copy = archive.store.is_lookalike().await?;
        let place = archive.prepare_move(change.place.as_ref().unwrap_or(&archive.location), None).await?;
        let described = place.describe().await?;
        if !was_copy
            && archive.latest_link().await.is_ok_and(|last| last.is_some_and(|last| last.place == described))
            && let Ok(mut fence) = Fence::find_original(archive).await
        {
            return fence.change(change).await.map(|()| fence);
        }
        let copies = [place.presumed_link(longest).await?, archive.presumed_link(longest).await?];
        let unknown = || FenceState { number: 0, longest, ..FenceState::late(described.clone()) };
        let last = copies.into_iter().flatten().max_by_key(|link| (link.number, link.longest)).unwrap_or_else(unknown);
        let is_halted = last.is_halted || archive.has_salvage().await?;
        if last.successor.is_none()
            && let Err(error) = archive.shut_second(&last).await
            && change.second != Some(SecondPlace::Gone)
        {
            return Err(error);
        }
        let state = FenceState { number: last.number + 1, place: described, is_halted, second: None, ..last };
        let state = state.changed(change);
        let fence = Fence { state, place, archive: Some(archive.patient()) };
        fence.check_open()?;
        archive.announce_lease(fence.state.number, fence.state.longest).await?;
        fence.place.create_link(&fence.state).await?;
        fence.spread().await.map(|()| fence)
    }

    /// Gives no more leases, and leaves the chain open for the restore that follows a salvage. It is safe to repeat.
    pub async fn halt(&mut self) -> Result<(), Error> {
        self.refresh().await?;
        self.append(FenceState { is_halted: true, ..self.state.clone() }).await
    }

    /// It fails if the state is no longer the last link.
    pub(crate) async fn add_rebuilds(&mut self, rebuilds: &[wire::Rebuilt], archive: &Archive) -> Result<(), Error> {
        self.append(self.state.clone().with_rebuilds(rebuilds)).await?;
        archive.keep_link(&self.state).await
    }

    /// Ends the chain, so that no node gets another lease. It fails if the state is no longer the last link.
    pub async fn close(&mut self, successor: &Archive) -> Result<(), Error> {
        let address = successor.location.absolute()?.to_string();
        self.append(FenceState { successor: Some((successor.cluster, address.clone())), ..self.state.clone() }).await?;
        self.place.point_to(successor.cluster, &address).await.map(drop)
    }

    /// A state that is the present one needs no link, but whoever wrote that may have stopped before it was copied.
    async fn append(&mut self, next: FenceState) -> Result<(), Error> {
        self.check_open()?;
        if next != self.state {
            self.add_link(next).await?;
        }
        self.spread().await
    }

    /// It takes the next number even if it changes nothing, so a link that is still on its way can no longer arrive.
    pub(crate) async fn add_link(&mut self, next: FenceState) -> Result<(), Error> {
        self.check_open()?;
        self.place.bar(&self.state).await?;
        self.link_to(next).await
    }

    /// The second place must give no more leases for the present link.
    async fn link_to(&mut self, mut next: FenceState) -> Result<(), Error> {
        // A fence must be able to leave a store that has turned out unfit.
        if next.place == self.state.place {
            self.place.check_conditional_writes().await?;
        }
        next.number += 1;
        self.place.create_link(&next).await?;
        self.adopt(next).await
    }

    async fn spread(&self) -> Result<(), Error> {
        for keeper in [&self.place].into_iter().chain(&self.archive) {
            keeper.keep_link(&self.state).await.map_err(|why| Error::LinkNotCopied(why.into()))?;
        }
        Ok(())
    }
}

impl Archive {
    /// The latest link of the fence's chain of which there is a copy here. Later ones may be at the place that it names.
    pub async fn latest_link(&self) -> Result<Option<FenceState>, Error> {
        match self.link_numbers().await?.last() {
            Some(&number) => self.link(number).await,
            // A listing may lack a chain that has just been begun.
            None => self.link(1).await,
        }
    }

    /// Whether the fence was once in this very place, and has been moved to another.
    pub async fn has_given_up_fence(&self) -> Result<bool, Error> {
        let (own, mut places) = (self.describe().await?, Vec::new());
        for number in self.link_numbers().await? {
            places.extend(self.link(number).await?.map(|link| link.place));
        }
        Ok(places.pop().is_some_and(|last| last.identity != own.identity) && places.contains(&own))
    }

    /// Makes sure that a sound and durable copy of a link is here. It fails if another link has its number.
    pub async fn keep_link(&self, link: &FenceState) -> Result<(), Error> {
        match self.link(link.number).await {
            Ok(Some(kept)) if kept == *link => Ok(()),
            Ok(Some(_)) => Err(Error::FenceChanged(self.location.clone())),
            // Another cluster's link looks like a damaged one.
            Ok(None) | Err(Error::DamagedLink(..)) if self.owner().await? != self.cluster => {
                Err(Error::Foreign(self.location.clone()))
            }
            Ok(None) => self.create_link(link).await,
            Err(Error::DamagedLink(..)) => self.store.replace(Same, &path(link.number), self.encode(link).into()).await,
            Err(error) => Err(error),
        }
    }

    /// The sound link at the place that a damaged copy of it still names. An earlier link would not do, since it may lead to a
    /// place that was declared gone.
    async fn original_of(&self, number: u64) -> Option<FenceState> {
        let damaged = self.store.get(&path(number)).await.ok()??;
        let damaged = String::from_utf8_lossy(&damaged);
        let mut rest = serde_json::Deserializer::from_str(damaged.split_once(r#""address":"#)?.1);
        let address = String::deserialize(&mut rest).ok()?;
        let link = self.other(address.parse().ok()?).await.ok()?.link(number).await.ok()?;
        link.filter(|link| link.address() == address)
    }

    pub(crate) async fn link_numbers(&self) -> Result<BTreeSet<u64>, Error> {
        Ok(self.store.names(&FOLDER.into()).await?.iter().filter_map(|name| name.parse().ok()).collect())
    }

    pub(crate) async fn link(&self, number: u64) -> Result<Option<FenceState>, Error> {
        let Some(bytes) = self.store.get_durable(&path(number)).await? else { return Ok(None) };
        let link = self.decode(&bytes).filter(|link| link.number == number);
        link.map(Some).ok_or_else(|| Error::DamagedLink(self.location.clone(), number))
    }

    async fn create_link(&self, link: &FenceState) -> Result<(), Error> {
        let is_ours = self.store.create(&path(link.number), self.encode(link).into()).await?;
        is_ours.then_some(()).ok_or_else(|| Error::FenceChanged(self.location.clone()))
    }

    /// A line of JSON, and one with the cluster's id and a checksum.
    pub(crate) fn encode(&self, link: &FenceState) -> String {
        let json = serde_json::to_string(link).expect("a fence's state could not be encoded");
        format!("{json}\n{:016x} {:08x}\n", self.cluster, crc32fast::hash(json.as_bytes()))
    }

    /// None unless it is a sound link of this cluster's.
    pub(crate) fn decode(&self, bytes: &[u8]) -> Option<FenceState> {
        let link = serde_json::Deserializer::from_slice(bytes).into_iter::<FenceState>().next()?.ok();
        link.filter(|link| self.encode(link).as_bytes() == bytes)
    }

    async fn is_refused(&self) -> bool {
        !matches!(self.location, Location::Folder(_))
            && self.store.owner().await.is_err_and(|error| !matches!(error, Error::TimedOut(_)))
    }

    /// Whether this place, or the one that its latest link names, is a bucket that fails a request outright.
    pub async fn is_way_to_fence_refused(&self) -> bool {
        let start = self.through(Store::prompt);
        let is_end_refused = async {
            let place = start.parse(&start.latest_link().await.ok()??.place.address).ok()?;
            Some(start.other(place).await.ok()?.through(Store::prompt).is_refused().await)
        };
        start.is_refused().await || is_end_refused.await == Some(true)
    }

    pub(crate) fn parse(&self, address: &str) -> Result<Location, Error> {
        address.parse().map_err(|_| Error::BadLineage(self.location.clone(), FOLDER))
    }

    /// Another place of the same cluster. It creates nothing.
    pub(crate) async fn other(&self, location: Location) -> Result<Archive, Error> {
        let (cluster, variables) = (self.cluster, self.variables.clone());
        compute(move || Archive::connect(location, cluster, variables)).await
    }

    /// A folder that is mounted at another path passes by its inode, unless `needs_address`. One whose check is turned off has only its address.
    pub(crate) async fn is_at(&self, named: &Place, needs_address: bool) -> Result<bool, Error> {
        let found = self.describe().await?;
        Ok(match (found.identity == named.identity, found.address == named.address) {
            (true, has_address) => has_address || !needs_address,
            (false, has_address) => has_address && self.store.is_unchecked().await?,
        })
    }

    pub(crate) async fn describe(&self) -> Result<Place, Error> {
        match self.location.clone() {
            Location::Folder(folder) => {
                // A copy on a new volume often gets the same inode.
                let kind = if self.store.is_lookalike().await? { "a copy with inode" } else { "inode" };
                let describe = move || {
                    let address = folder.canonicalize()?.display().to_string();
                    Ok(Place { address, identity: format!("{kind} {}", fs::metadata(folder.join(OWNER))?.ino()) })
                };
                compute(describe)
                    .await
                    .map_err(|why: io::Error| Error::Unreachable(format!("{}: {why}", self.location)))
            }
            Location::Bucket { endpoint, bucket, prefix } => {
                let variables = variables::at(&self.location, &self.variables);
                let variable =
                    |name: &str| variables.get(name).map(|it| it.trim().to_owned()).filter(|it| !it.is_empty());
                let server = endpoint.or_else(|| variables::SERVER.into_iter().find_map(variable)).unwrap_or_default();
                let identity = format!("{}/{bucket}/{}", server.trim_end_matches('/'), prefix.trim_matches('/'));
                Ok(Place { address: self.location.to_string(), identity })
            }
        }
    }
}

fn path(number: u64) -> Path {
    format!("{FOLDER}/{number}").into()
}
