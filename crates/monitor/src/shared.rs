//! One survey for all who are looking.
//!
//! **Invariant:** however many viewers it has, and however large the cluster, a monitor asks about
//! [`NODES_A_SECOND`] nodes a second at most. With no viewer it asks nobody.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use client::{Client, Error};
use tokio::{sync::Mutex, time::Instant};
use types::GroupId;

use crate::{Status, Survey, refusals::Refusals, survey::unled, trend::Trend};

const NODES_A_SECOND: u32 = 100;
/// A little under a second, so that a viewer who asks each second is never given the same survey twice.
const SHORTEST_REST: Duration = Duration::from_millis(900);
/// The trend starts afresh when nobody has looked for this long.
const ABSENCE: Duration = Duration::from_secs(60);

/// Clones share their surveys.
#[derive(Clone, Default)]
pub struct Monitor(Arc<Mutex<Option<Latest>>>);

struct Latest {
    status: Arc<Status>,
    stale_at: Instant,
    trend: Trend,
    trend_began: Instant,
    refusals: Refusals,
    unled: BTreeSet<GroupId>,
}

impl Monitor {
    pub async fn status(&self, client: &Client) -> Result<Arc<Status>, Error> {
        let (mut latest, client) = (self.0.clone().lock_owned().await, client.clone());
        if let Some(latest) = latest.as_ref().filter(|latest| Instant::now() < latest.stale_at) {
            return Ok(latest.status.clone());
        }
        // A task of its own, or else a viewer who gives up early would leave each survey to be made again.
        let survey = tokio::spawn(async move { refresh(&mut latest, &client).await });
        survey.await.expect("a survey panicked or was cancelled")
    }
}

async fn refresh(latest: &mut Option<Latest>, client: &Client) -> Result<Arc<Status>, Error> {
    let began = Instant::now();
    let survey = Survey::take(client).await?.probe_links(client).await;
    // A viewer who keeps looking need not wait for a second reading.
    let survey = match latest.as_ref().filter(|last| began < last.stale_at + 2 * SHORTEST_REST) {
        Some(last) => {
            let long_unled = &last.unled & &unled(survey.up());
            Survey { refusal_rates: survey.refusals.rates_since(&last.refusals), long_unled, ..survey }
        }
        None => survey.look_again(client).await,
    };
    let unled = unled(survey.up());
    let recent = latest.take().filter(|latest| began < latest.stale_at + ABSENCE);
    let (mut trend, trend_began) = recent.map_or((Trend::default(), began), |last| (last.trend, last.trend_began));

    let mut status = Status::of(&survey);
    trend.add(&survey, status.receipts, began - trend_began);
    status.trend = trend.points.iter().cloned().collect();
    let (status, stale_at) = (Arc::new(status), began + rest(survey.asked()));
    *latest = Some(Latest { status: status.clone(), stale_at, trend, trend_began, refusals: survey.refusals, unled });
    Ok(status)
}

/// From the start of one survey to the start of the next.
pub(crate) fn rest(nodes: usize) -> Duration {
    SHORTEST_REST.max(Duration::from_secs(nodes as u64) / NODES_A_SECOND)
}
