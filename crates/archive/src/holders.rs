//! The addresses of a cluster's nodes, which they keep at their fence's place and in their archive. A node that is paused, or cut off from its fence, answers
//! no [roll call](crate::roll_call). But only a machine on which it does not run *refuses* a connection to its address.

use std::{
    collections::{BTreeMap, BTreeSet},
    io::ErrorKind,
    net::Ipv6Addr,
    time::Duration,
};

use futures_util::{StreamExt, stream};
use tokio::{
    net::{TcpStream, lookup_host},
    time::timeout,
};

use crate::{Archive, Error, lineage::Ancestors};

const HOLDERS: &str = "leases/holders";
const REPLACED_HOLDERS: &str = "leases/replaced-holders";
/// It allows for one lost packet.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
/// Well within the usual limit on open files.
const MAX_CONNECTIONS: usize = 256;

/// What an address shows of the node that had it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, thiserror::Error)]
pub enum Sign {
    #[error("refuses connections")]
    Refuses,
    #[error("does not answer, so its machine may only be cut off")]
    Silent,
    #[error("still takes connections")]
    Listens,
}

impl Archive {
    /// Adds and removes addresses at this place. Of two nodes that write at once one loses, and tries again after its next look.
    pub async fn update_holders(&self, on: &BTreeSet<String>, off: &BTreeSet<String>) -> Result<(), Error> {
        let listed = self.holders().await?;
        let holders = &(&listed - off) | on;
        if holders == listed { Ok(()) } else { self.write_note(HOLDERS, &holders).await }
    }

    pub(crate) async fn take_holders(&self, other: &Archive) -> Result<(), Error> {
        self.update_holders(&other.holders().await?, &BTreeSet::new()).await
    }

    pub(crate) async fn holders(&self) -> Result<BTreeSet<String>, Error> {
        self.read_note(HOLDERS).await
    }

    /// Keeps the list in a replaced cluster's archive, and those that it has kept.
    pub(crate) async fn inherit_holders(&self, old: &Archive) -> Result<(), Error> {
        let mut lists = old.inherited_holders().await?;
        lists.insert(old.cluster, old.holders().await?);
        self.write_note(REPLACED_HOLDERS, &lists).await
    }

    /// This archive's list for its own cluster, or for one that it has replaced.
    pub(crate) async fn holders_of(&self, cluster: u64) -> Result<BTreeSet<String>, Error> {
        if cluster == self.cluster {
            return self.holders().await;
        }
        match self.unnoted_ancestor(cluster).await {
            Ok(Some(ancestor)) => ancestor.holders().await,
            _ => Ok(self.inherited_holders().await?.remove(&cluster).unwrap_or_default()),
        }
    }

    async fn inherited_holders(&self) -> Result<BTreeMap<u64, BTreeSet<String>>, Error> {
        self.read_note(REPLACED_HOLDERS).await
    }

    /// The archive of a cluster that an earlier version's restore has replaced, which notes neither its list nor its fence.
    pub(crate) async fn unnoted_ancestor(&self, cluster: u64) -> Result<Option<Archive>, Error> {
        if cluster != self.cluster && !self.inherited_holders().await?.contains_key(&cluster) {
            for location in Ancestors::list(&self.store).await? {
                let ancestor = Archive::open_with(location, &self.variables).await?;
                if ancestor.cluster == cluster {
                    return Ok(Some(ancestor));
                }
            }
        }
        Ok(None)
    }
}

/// The address that shows the most life, and its sign.
pub(crate) async fn liveliest(addresses: BTreeSet<String>) -> Option<(Sign, String)> {
    let probe = async |address: String| (sign_at(&address).await, address);
    stream::iter(addresses).map(&probe).buffer_unordered(MAX_CONNECTIONS).collect::<BTreeSet<_>>().await.pop_last()
}

async fn sign_at(address: &str) -> Sign {
    let Ok(Ok(sockets)) = timeout(CONNECT_TIMEOUT, lookup_host(address)).await else { return Sign::Silent };
    let mut sign = Sign::Refuses;
    for socket in sockets {
        sign = sign.max(match timeout(CONNECT_TIMEOUT, TcpStream::connect(socket)).await {
            Ok(Ok(_)) => Sign::Listens,
            Ok(Err(error)) if error.kind() == ErrorKind::ConnectionRefused => Sign::Refuses,
            // `localhost` has this address even on a machine without IPv6.
            Ok(Err(_)) if socket.ip() == Ipv6Addr::LOCALHOST => Sign::Refuses,
            _ => Sign::Silent,
        });
    }
    sign
}
