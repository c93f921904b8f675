//! How the drill's own object store behaves. The defaults are those of S3 within one region, on a day with a few failures.

use serde::Deserialize;

use super::{Share, require};

#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct StoreConditions {
    /// Each request's delay is log-normal, with this median and this 99th percentile.
    pub median_ms: u32,
    pub p99_ms: u32,
    /// The requests that get 503 `SlowDown`.
    pub throttled: Share,
    /// The requests that take a second longer.
    pub stalled: Share,
    /// The requests at which their connection falls silent for good.
    pub dead: Share,
    /// How long a new object is missing from listings.
    pub listing_lag_ms: u32,
}

impl Default for StoreConditions {
    fn default() -> StoreConditions {
        let (throttled, stalled, dead) = (Share(0.002), Share(0.001), Share(0.001));
        StoreConditions { median_ms: 25, p99_ms: 150, throttled, stalled, dead, listing_lag_ms: 0 }
    }
}

impl StoreConditions {
    /// A store that answers every request, after this time.
    pub fn steady(latency_ms: u32) -> StoreConditions {
        let (throttled, stalled, dead, listing_lag_ms) = Default::default();
        StoreConditions { median_ms: latency_ms, p99_ms: latency_ms, throttled, stalled, dead, listing_lag_ms }
    }

    pub(super) fn check(&self) -> Result<(), String> {
        require(self.median_ms <= self.p99_ms, "the store's `p99_ms` must not be below its `median_ms`")
    }
}
