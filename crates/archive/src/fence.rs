//! A cluster's fence: the place from which its nodes take their leases, and at which a restore ends them.
//!
//! The fence's history is one chain of numbered objects, `leases/N`. Each is created only if it is absent, at the place that
//! the one before it names, and is never changed or deleted. So a change of the lease's length, a move and any number of
//! restores come in one order, and a copy of any link, wherever it is found, leads to the last.
//!
//! **Invariant:** the last link accounts for every lease that may still run, in this cluster and in those that it replaces.
//! And a link counts as the last only if its place shows no later one, and also shows that it is this cluster's, and the
//! one that the link names. An unmounted folder, an emptied bucket or a copy cannot.

use std::{collections::BTreeMap, fmt, fs, io, os::unix::fs::MetadataExt, time::Duration};

use object_store::path::Path;
use serde::{Deserialize, Serialize};

use crate::{Archive, Error, Location, OWNER, compute};

const FOLDER: &str = "leases";

/// One link of the chain.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FenceState {
    pub number: u64,
    /// Where the next link goes.
    place: Place,
    /// The length of a lease that is taken now.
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
    /// The cluster that has replaced this one, and the address of its archive. No link follows one that has this.
    pub successor: Option<(u64, String)>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Place {
    address: String,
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
            successor: None,
        }
    }

    fn late(place: Place) -> FenceState {
        FenceState { began_late: true, ..FenceState::first(place, wire::DEFAULT_LEASE, BTreeMap::new()) }
    }

    pub fn address(&self) -> &str {
        &self.place.address
    }

    /// How long after this link was written the leases have surely ended that are not of its own length and cluster.
    pub fn wait(&self) -> Option<Duration> {
        let shortened = (self.longest > self.lease).then_some(self.longest);
        self.awaited.values().copied().chain(shortened).max().map(wire::time_to_outlast)
    }

    /// What a replacement of `cluster`, whose link this is, must wait for.
    pub fn leases(&self, cluster: u64) -> BTreeMap<u64, Duration> {
        let mut leases = self.awaited.clone();
        leases.insert(cluster, self.longest);
        leases
    }
}

/// The last link that was read, and a connection to the place that it names.
pub struct Fence {
    state: FenceState,
    place: Archive,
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

    /// Begins the chain of a cluster that an earlier version has founded.
    pub async fn found_late(archive: &Archive) -> Result<(), Error> {
        archive.verify().await?;
        archive.create_link(&FenceState::late(archive.describe().await?)).await
    }

    /// Follows the chain from the latest link in `start`.
    pub async fn find(start: &Archive) -> Result<Fence, Error> {
        let state = start.latest_link().await?.ok_or_else(|| Error::NoFence(start.location.clone()))?;
        let follow_at = async |location: Location| {
            let mut fence = Fence { state: state.clone(), place: start.other(location).await? };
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
    pub async fn find_original(start: &Archive) -> Result<Fence, Error> {
        let fence = Fence::find(start).await?;
        if fence.state.successor.is_none() && fence.place.describe().await? != fence.state.place {
            return Err(Error::CopiedFence(fence.place.location, fence.state.place.to_string()));
        }
        Ok(fence)
    }

    pub fn state(&self) -> &FenceState {
        &self.state
    }

    /// If it succeeds, the [state](Fence::state) was the last link at some moment during the call.
    pub async fn refresh(&mut self) -> Result<(), Error> {
        while self.state.successor.is_none() {
            let (next, is_own) =
                futures_util::future::join(self.place.link(self.state.number + 1), self.place.verify()).await;
            let Some(next) = next? else {
                is_own?;
                return self.check_identity().await;
            };
            if next.place != self.state.place {
                self.place = self.place.other(self.place.parse(&next.place.address)?).await?;
            }
            self.state = next;
        }
        Ok(())
    }

    /// Nodes that took leases from a copy would not see a restore close the original.
    async fn check_identity(&self) -> Result<(), Error> {
        if self.place.describe().await?.identity != self.state.place.identity {
            return Err(Error::CopiedFence(self.place.location.clone(), self.state.place.to_string()));
        }
        Ok(())
    }

    /// Fails if a restore has replaced the cluster.
    pub fn check_open(&self) -> Result<(), Error> {
        self.state.successor.as_ref().map_or(Ok(()), |_| Err(Error::Fenced(self.place.location.clone())))
    }

    pub async fn set_lease(&mut self, lease: Duration) -> Result<(), Error> {
        let longest = self.state.longest.max(lease);
        self.append(FenceState { lease, longest, ..self.state.clone() }).await
    }

    /// The caller must have let the [wait](FenceState::wait) pass since it first saw this link.
    pub async fn end_wait(&mut self) -> Result<(), Error> {
        self.append(FenceState { longest: self.state.lease, awaited: BTreeMap::new(), ..self.state.clone() }).await
    }

    /// On the operator's word that no node of these replaced clusters runs.
    pub async fn stop_awaiting(&mut self, clusters: &[u64]) -> Result<(), Error> {
        let mut next = self.state.clone();
        next.awaited.retain(|cluster, _| !clusters.contains(cluster));
        self.append(next).await
    }

    pub async fn move_to(&mut self, location: &Location) -> Result<(), Error> {
        let place = self.place.claim_other(location).await?;
        self.append(FenceState { place: place.describe().await?, ..self.state.clone() }).await?;
        self.place = place;
        self.copy_to(&self.place).await
    }

    /// Goes on at `location` without the fence's place. That rests on the operator's word that nobody can reach the place any
    /// more, and that the cluster was not replaced there. A link that is lost with it may have given leases of any length.
    pub async fn recreate(archive: &Archive, location: &Location) -> Result<Fence, Error> {
        archive.verify().await?;
        let place = archive.claim_other(location).await?;
        let copies = [archive.latest_link().await?, place.latest_link().await?];
        let (described, longest) = (place.describe().await?, *wire::LEASES.end());
        let state = match copies.into_iter().flatten().max_by_key(|link| link.number) {
            Some(last) if last.successor.is_some() => return Err(Error::Fenced(archive.location.clone())),
            Some(last) if last.place == described => last,
            Some(last) => FenceState { number: last.number + 1, place: described, longest, ..last },
            None => FenceState { longest, ..FenceState::late(described) },
        };
        place.create_link(&state).await?;
        Ok(Fence { state, place })
    }

    /// Lets a reader of that archive skip the places where the fence has been before.
    pub async fn copy_to(&self, archive: &Archive) -> Result<(), Error> {
        archive.create_link(&self.state).await
    }

    /// Gives no more leases, and leaves the chain open for the restore that follows a salvage. It is safe to repeat.
    pub async fn halt(&mut self) -> Result<(), Error> {
        self.refresh().await?;
        match self.state.is_halted {
            true => self.check_open(),
            false => self.append(FenceState { is_halted: true, ..self.state.clone() }).await,
        }
    }

    /// Ends the chain, so that no node gets another lease. It fails if the state is no longer the last link.
    pub async fn close(&mut self, successor: &Archive) -> Result<(), Error> {
        let address = successor.location.absolute()?.to_string();
        self.append(FenceState { successor: Some((successor.cluster, address.clone())), ..self.state.clone() }).await?;
        self.place.point_to(successor.cluster, &address).await.map(drop)
    }

    async fn append(&mut self, mut next: FenceState) -> Result<(), Error> {
        self.check_open()?;
        next.number += 1;
        self.place.create_link(&next).await?;
        self.state = next;
        Ok(())
    }
}

impl Archive {
    /// The latest link of the fence's chain of which there is a copy here. Later ones may be at the place that it names.
    pub async fn latest_link(&self) -> Result<Option<FenceState>, Error> {
        match self.store.names(&FOLDER.into()).await?.iter().filter_map(|name| name.parse().ok()).max() {
            Some(number) => self.link(number).await,
            None => Ok(None),
        }
    }

    async fn link(&self, number: u64) -> Result<Option<FenceState>, Error> {
        let Some(bytes) = self.store.get(&path(number)).await? else { return Ok(None) };
        let link = serde_json::Deserializer::from_slice(&bytes).into_iter::<FenceState>().next().and_then(Result::ok);
        let link = link.filter(|link| link.number == number && self.encode(link).as_bytes() == bytes);
        link.map(Some).ok_or_else(|| Error::BadLineage(self.location.clone(), FOLDER))
    }

    async fn create_link(&self, link: &FenceState) -> Result<(), Error> {
        let is_ours = self.store.create(&path(link.number), self.encode(link).into()).await?;
        is_ours.then_some(()).ok_or_else(|| Error::FenceChanged(self.location.clone()))
    }

    /// A line of JSON, and one with the cluster's id and a checksum.
    fn encode(&self, link: &FenceState) -> String {
        let json = serde_json::to_string(link).expect("a fence's state could not be encoded");
        format!("{json}\n{:016x} {:08x}\n", self.cluster, crc32fast::hash(json.as_bytes()))
    }

    fn parse(&self, address: &str) -> Result<Location, Error> {
        address.parse().map_err(|_| Error::BadLineage(self.location.clone(), FOLDER))
    }

    /// Another place of the same cluster. It creates nothing.
    async fn other(&self, location: Location) -> Result<Archive, Error> {
        let (cluster, variables) = (self.cluster, self.variables.clone());
        compute(move || Archive::connect(location, cluster, variables)).await
    }

    async fn claim_other(&self, location: &Location) -> Result<Archive, Error> {
        let place = Archive::with_variables(location.clone(), self.cluster, self.variables.clone())?;
        place.claim().await.map(|()| place)
    }

    async fn describe(&self) -> Result<Place, Error> {
        match self.location.clone() {
            Location::Folder(folder) => {
                let describe = move || {
                    let address = folder.canonicalize()?.display().to_string();
                    Ok(Place { address, identity: format!("inode {}", fs::metadata(folder.join(OWNER))?.ino()) })
                };
                compute(describe)
                    .await
                    .map_err(|why: io::Error| Error::Unreachable(format!("{}: {why}", self.location)))
            }
            Location::Bucket { endpoint, bucket, prefix } => {
                let variables = variables_at(&self.location, &self.variables);
                let variable =
                    |name: &str| variables.get(name).map(|it| it.trim().to_owned()).filter(|it| !it.is_empty());
                let names = ["AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL", "AWS_ENDPOINT"];
                let server = endpoint.or_else(|| names.into_iter().find_map(variable)).unwrap_or_default();
                let identity = format!("{}/{bucket}/{}", server.trim_end_matches('/'), prefix.trim_matches('/'));
                Ok(Place { address: self.location.to_string(), identity })
            }
        }
    }
}

/// A third place may be in another region, or with another provider. So in the bucket that `PENNYRAIL_FENCE` names, each
/// `PENNYRAIL_FENCE_AWS_*` takes the place of its `AWS_*`.
pub(crate) fn variables_at(location: &Location, variables: &[(String, String)]) -> BTreeMap<String, String> {
    let mut all = BTreeMap::from_iter(variables.iter().cloned());
    if let Some(Ok(Location::Bucket { endpoint, bucket, .. })) = all.get("PENNYRAIL_FENCE").map(|it| it.trim().parse())
        && matches!(location, Location::Bucket { endpoint: at, bucket: name, .. } if (at, name) == (&endpoint, &bucket))
    {
        let own = variables.iter().filter_map(|(name, value)| Some((name.strip_prefix("PENNYRAIL_FENCE_")?, value)));
        all.extend(own.map(|(name, value)| (name.into(), value.clone())));
    }
    all
}

fn path(number: u64) -> Path {
    format!("{FOLDER}/{number}").into()
}
