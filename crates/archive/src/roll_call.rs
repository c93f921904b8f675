//! Checks an operator's word that a cluster has stopped, by asking its nodes through the place of their fence.
//!
//! **Invariant:** a cluster is said to run only if one of its nodes has answered during the call. Silence there proves nothing, since
//! a node may be paused or cut off. So the word is doubted unless [the nodes' addresses](crate::holders) bear it out.

use std::{collections::BTreeSet, time::Duration};

use bytes::Bytes;
use futures_util::future::try_join_all;
use tokio::time::{sleep, timeout};
use wire::ClusterId;

use crate::{Archive, Error, Fence, Sign, holders::liveliest, store::Store};

/// Both are beside the links, where every node may write.
const QUESTION: &str = "leases/roll-call";
const ANSWER: &str = "leases/roll-call-answer";
/// How often a node looks for a move and a question. Each time costs it two reads.
const POLL_INTERVAL: Duration = Duration::from_secs(2);
/// The nodes get this many intervals, so that one failed or slow request does not hide them.
const POLLS: u32 = 2;
/// For a whole roll call, since the fence of a cluster that has stopped may be in a region that answers nothing.
const ROLL_CALL_TIMEOUT: Duration = Duration::from_secs(20);

impl Fence {
    /// Answers until it is dropped. It follows a move by itself, since the node's next look may come after a whole roll call.
    pub fn answer_roll_calls(&self) -> impl Future<Output = ()> + use<> {
        let mut fence = self.for_task();
        async move {
            loop {
                while let Ok(true) = fence.step().await {
                    fence = fence.for_task();
                }
                _ = answer(&fence.place().store).await;
                sleep(POLL_INTERVAL).await;
            }
        }
    }
}

/// An operator's word about a cluster.
#[derive(Clone, Copy, PartialEq)]
pub enum Declared {
    Stopped,
    /// Its machines, and its fence's place, may then be silent.
    Destroyed,
}

impl Declared {
    /// The word about a cluster, given the lists of both kinds.
    pub fn of(cluster: u64, stopped: &[ClusterId], destroyed: &[ClusterId]) -> Option<(u64, Declared)> {
        let lists = [(destroyed, Declared::Destroyed), (stopped, Declared::Stopped)];
        lists.into_iter().find_map(|(list, word)| list.contains(&ClusterId(cluster)).then_some((cluster, word)))
    }
}

/// Why a cluster's leases must be waited for, whatever has been declared.
#[derive(Debug, thiserror::Error)]
#[error("cluster {cluster:016x} may still run: {why}")]
pub struct Doubt {
    pub cluster: u64,
    why: String,
}

impl Archive {
    /// Checks the word about each cluster, which is this archive's, with this `fence`, or one that it waits for. It fails if a node
    /// answers. It passes over the addresses that the operator has declared `reused`.
    pub async fn check_stopped(
        &self,
        fence: Option<&Fence>,
        words: impl IntoIterator<Item = (u64, Declared)>,
        reused: &[String],
    ) -> Result<Vec<Doubt>, Error> {
        let check = async |(cluster, word)| {
            let roll = timeout(ROLL_CALL_TIMEOUT, self.call_roll(fence, cluster)).await;
            let mut addresses = match (roll.unwrap_or(Err(Error::TimedOut(ROLL_CALL_TIMEOUT))), word) {
                (Ok(Some(addresses)), _) => addresses,
                (Err(error @ Error::StillRuns(_)), _) => return Err(error),
                (Err(error), Declared::Stopped) => return Ok(Some(Doubt { cluster, why: error.to_string() })),
                // With the fence gone, the archive's list is left.
                _ => self.holders_of(cluster).await?,
            };
            // New nodes often take the old ones' addresses.
            if let Some(successor) = fence.filter(|_| cluster != self.cluster) {
                addresses = &addresses - &successor.place().holders().await?;
            }
            addresses.retain(|address| !reused.contains(address));
            let why = match (liveliest(addresses).await, word) {
                (None | Some((Sign::Refuses, _)), _) | (Some((Sign::Silent, _)), Declared::Destroyed) => {
                    return Ok(None);
                }
                (Some((sign @ Sign::Silent, address)), _) => format!("its node's address {address} {sign}"),
                (Some((sign @ Sign::Listens, address)), _) => format!(
                    "its node's address {address} {sign}. If another program has it now, give `pennyrail fence` --reused {address}"
                ),
            };
            Ok(Some(Doubt { cluster, why }))
        };
        Ok(try_join_all(words.into_iter().map(&check)).await?.into_iter().flatten().collect())
    }

    /// Gives the addresses that are listed at the cluster's fence, or none if it has no fence left.
    async fn call_roll(&self, fence: Option<&Fence>, cluster: u64) -> Result<Option<BTreeSet<String>>, Error> {
        let unnoted = match self.unnoted_ancestor(cluster).await? {
            Some(ancestor) => Some(Fence::find(&ancestor).await?),
            None => None,
        };
        let noted = self.replaced_fence(cluster).await?;
        let replaced = noted.as_ref().or(unnoted.as_ref().map(Fence::place));
        let place = if cluster == self.cluster { fence.map(Fence::place) } else { replaced };
        let Some(place) = place else { return Ok(None) };
        place.check_owner().await?;
        let is_answered = ask(&place.store).await;
        // The answer stays, for a rival may not have read it yet.
        _ = place.store.delete(&QUESTION.into()).await;
        if is_answered? { Err(Error::StillRuns(cluster)) } else { place.holders().await.map(Some) }
    }
}

/// Any new answer counts, since a rival's question may have taken the place of this one.
async fn ask(place: &Store) -> Result<bool, Error> {
    let earlier = place.get(&ANSWER.into()).await?;
    for _ in 0..POLLS {
        place.replace(&QUESTION.into(), Bytes::from(format!("{:016x}\n", rand::random::<u64>()))).await?;
        sleep(POLL_INTERVAL).await;
        if place.get(&ANSWER.into()).await?.is_some_and(|answer| Some(answer) != earlier) {
            return Ok(true);
        }
    }
    Ok(false)
}

async fn answer(place: &Store) -> Result<(), Error> {
    if let Some(question) = place.get(&QUESTION.into()).await?
        && place.get(&ANSWER.into()).await?.as_ref() != Some(&question)
    {
        place.replace(&ANSWER.into(), question).await?;
    }
    Ok(())
}
