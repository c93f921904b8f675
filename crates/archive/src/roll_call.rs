//! Checks an operator's word that a cluster has stopped, by asking its nodes through the place of their fence.
//!
//! **Invariant:** a cluster is said to run only if one of its nodes has answered during the call. Silence proves nothing, since
//! a node may be paused or cut off, so it never takes the place of that word.

use std::time::Duration;

use bytes::Bytes;
use futures_util::future::try_join_all;
use tokio::time::{sleep, timeout};

use crate::{Archive, Error, Fence, store::Store};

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

impl Archive {
    /// Fails if a node answers for any of these clusters, which are this archive's or have replaced it.
    pub async fn check_stopped(&self, clusters: impl IntoIterator<Item = u64>) -> Result<(), Error> {
        let check = async |cluster| match timeout(ROLL_CALL_TIMEOUT, self.call_roll(cluster)).await {
            Ok(Ok(true)) => Err(Error::StillRuns(cluster)),
            Ok(Ok(false) | Err(_)) | Err(_) => Ok(()),
        };
        try_join_all(clusters.into_iter().map(&check)).await.map(drop)
    }

    async fn call_roll(&self, cluster: u64) -> Result<bool, Error> {
        let mut archive = self.patient();
        while archive.cluster != cluster {
            let Some(next) = archive.successor().await? else { return Ok(false) };
            archive = next;
        }
        let place = Fence::find(&archive).await?.place().store.clone();
        let is_answered = ask(&place).await;
        // The answer stays, for a rival may not have read it yet.
        _ = place.delete(&QUESTION.into()).await;
        is_answered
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
