//! Sends a small request again, on a new connection, if its answer is late (a hedged request).
//!
//! When one of a store's front ends dies, or the path to it does, its connections fall silent without closing. A client cannot
//! tell which of its idle ones those are. So a late answer ends the use of the whole pool.
//!
//! **Invariant:** a request that is sent again never goes on a connection that was open when its last attempt began.

use std::{
    future::pending,
    sync::{Arc, Mutex},
    time::Duration,
};

use async_trait::async_trait;
use object_store::{
    ClientOptions,
    client::{HttpClient, HttpConnector, HttpError, HttpRequest, HttpResponse, HttpService},
};
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

use crate::{authorities::Connector, compute, lock};

/// A sound store takes longer than this for about one request in a thousand.
const MIN_HEDGE_DELAY: Duration = Duration::from_millis(300);
/// In a slower store the delay is this many times the usual latency, so that slowness does not add to its load.
const DELAY_PER_LATENCY: u32 = 4;
/// A new connection may go to the dead front end too. Each hedge takes the place of the one before, and is given twice as long.
const MAX_HEDGES: u32 = 3;
/// A larger upload may be late only because the link is narrow, and a second would take half of that link.
const MAX_HEDGED_BYTES: usize = 16 << 10;

#[derive(Debug)]
pub(crate) struct Hedged {
    options: ClientOptions,
    /// A client, with its pool of connections.
    pool: Mutex<Arc<HttpClient>>,
    /// It is held while a new client is made, so that requests which are late together make only one.
    renewal: tokio::sync::Mutex<()>,
    /// A moving average.
    latency: Mutex<Duration>,
}

impl Hedged {
    pub fn connect(options: &ClientOptions) -> object_store::Result<HttpClient> {
        let pool = Mutex::new(Arc::new(Connector.connect(options)?));
        let (renewal, latency) = Default::default();
        Ok(HttpClient::new(Hedged { options: options.clone(), pool, renewal, latency }))
    }

    /// A pool that was made after this one.
    async fn successor(&self, suspect: &Arc<HttpClient>) -> Arc<HttpClient> {
        let _turn = self.renewal.lock().await;
        if Arc::ptr_eq(suspect, &lock(&self.pool)) {
            let options = self.options.clone();
            // A new client may read the system's certificates. If that fails, the old pool is still worth a try.
            if let Ok(client) = compute(move || Connector.connect(&options)).await {
                *lock(&self.pool) = Arc::new(client);
            }
        }
        lock(&self.pool).clone()
    }

    async fn attempt(&self, pool: &HttpClient, request: &HttpRequest) -> Result<HttpResponse, HttpError> {
        let began = Instant::now();
        let response = pool.execute(request.clone()).await?;
        let mut latency = lock(&self.latency);
        *latency = (7 * *latency + began.elapsed()) / 8;
        Ok(response)
    }

    /// It ends only with an answer that settles the request. A failure is left to the first attempt.
    async fn hedge(&self, mut pool: Arc<HttpClient>, request: &HttpRequest) -> HttpResponse {
        let mut delay = MIN_HEDGE_DELAY.max(DELAY_PER_LATENCY * *lock(&self.latency));
        sleep(delay).await;
        for _ in 0..MAX_HEDGES {
            pool = self.successor(&pool).await;
            let next = Instant::now() + delay;
            match timeout_at(next, self.attempt(&pool, request)).await {
                Ok(Ok(response)) if settles(&response) => return response,
                _ => sleep_until(next).await,
            }
            delay *= 2;
        }
        pending().await
    }
}

#[async_trait]
impl HttpService for Hedged {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let pool = lock(&self.pool).clone();
        if !may_be_hedged(&request) {
            return pool.execute(request).await;
        }
        tokio::select! {
            biased;
            result = self.attempt(&pool, &request) => result,
            response = self.hedge(pool.clone(), &request) => Ok(response),
        }
    }
}

/// The attempt that loses may still take effect, at any time. So it must be one that replaces and deletes nothing.
fn may_be_hedged(request: &HttpRequest) -> bool {
    let is_harmless = request.method().is_safe() || request.headers().contains_key("if-none-match");
    is_harmless && request.body().content_length() <= MAX_HEDGED_BYTES
}

/// S3 answers 409 to a conditional write that races with another, which here may be the first attempt.
fn settles(response: &HttpResponse) -> bool {
    response.status().is_success() || [404, 412].contains(&response.status().as_u16())
}
