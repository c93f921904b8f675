//! An S3 server on this machine, with the delays and the failures of a distant one. Nodes reach it with the client that they use for S3.
//!
//! It listens on the loopback address, and checks no signature. Its delays are drawn afresh in each run.

mod bucket;

use std::{
    convert::Infallible,
    future::pending,
    io,
    net::{Ipv4Addr, SocketAddr},
    path::PathBuf,
    sync::{
        Arc, Mutex,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, SystemTime},
};

use anyhow::{Context, Result};
use axum::{
    body::Body,
    http::{Request, StatusCode, header},
    response::Response,
};
use hyper::{body::Incoming, server::conn::http1, service::service_fn};
use hyper_util::rt::TokioIo;
use rand::Rng;
use rand_distr::StandardNormal;
use tokio::{
    net::TcpListener,
    runtime::{Builder, Runtime},
    time::sleep,
};

use self::bucket::{Bucket, error};
use crate::StoreConditions;

const STALL: Duration = Duration::from_secs(1);
/// The 99th percentile of the standard normal distribution.
const NORMAL_P99: f64 = 2.326;

/// Gives the status with which a request is refused, by its method and its decoded target, such as `GET /bucket/cluster`.
type Refusal = fn(&str) -> Option<u16>;

/// It serves until it is dropped.
pub struct SlowStore {
    address: SocketAddr,
    shared: Arc<Shared>,
    _threads: Runtime,
}

struct Shared {
    bucket: Bucket,
    conditions: StoreConditions,
    refusal: Mutex<Refusal>,
    requests: AtomicU64,
    /// Connections are numbered as they are accepted. Those below `silent_below` get no more answers.
    connections: AtomicU64,
    silent_below: AtomicU64,
}

impl SlowStore {
    /// It keeps each object as a file in `folder`, so that commands can read that as an archive afterwards.
    pub fn start(folder: PathBuf, conditions: StoreConditions) -> Result<SlowStore> {
        // The scheduler shares cores out by threads. Among hundreds of busy nodes, two would be far slower than the conditions say.
        let threads = Builder::new_multi_thread().thread_name("store").enable_all().build()?;
        let listener = threads.block_on(TcpListener::bind((Ipv4Addr::LOCALHOST, 0))).context("cannot start a store")?;
        let bucket = Bucket::new(folder, Duration::from_millis(conditions.listing_lag_ms.into()));
        let (refusal, (requests, connections, silent_below)) = (Mutex::<Refusal>::new(|_| None), Default::default());
        let shared = Arc::new(Shared { bucket, conditions, refusal, requests, connections, silent_below });
        let address = listener.local_addr()?;
        threads.spawn(shared.clone().accept(listener));
        Ok(SlowStore { address, shared, _threads: threads })
    }

    pub fn location(&self) -> archive::Location {
        let endpoint = Some(format!("http://{}", self.address));
        archive::Location::Bucket { endpoint, bucket: bucket::NAME.into(), prefix: String::new() }
    }

    /// The environment of whoever uses it. With no keys, a client would ask the machine's metadata service for some.
    pub fn variables() -> Vec<(String, String)> {
        let variables = [("AWS_ACCESS_KEY_ID", "drill"), ("AWS_SECRET_ACCESS_KEY", "drill"), ("AWS_SESSION_TOKEN", "")];
        variables.map(|(name, value)| (name.into(), value.into())).into()
    }

    pub fn requests(&self) -> u64 {
        self.shared.requests.load(Relaxed)
    }

    /// From now on it refuses the requests that this function picks, in place of any that it refused before.
    pub fn refuse(&self, refusal: Refusal) {
        *self.shared.refusal.lock().expect("a thread panicked while it held this lock") = refusal;
    }

    /// Every connection that is open now falls silent, as when a front end dies. New ones work.
    pub fn silence_connections(&self) {
        self.shared.silent_below.store(self.shared.connections.load(Relaxed), Relaxed);
    }
}

impl Shared {
    async fn accept(self: Arc<Shared>, listener: TcpListener) {
        loop {
            let Ok((stream, _)) = listener.accept().await else {
                // The process is out of descriptors, until some connection closes.
                sleep(Duration::from_millis(10)).await;
                continue;
            };
            _ = stream.set_nodelay(true);
            let (shared, connection) = (self.clone(), self.connections.fetch_add(1, Relaxed));
            let service = service_fn(move |request| shared.clone().serve(connection, request));
            tokio::spawn(http1::Builder::new().serve_connection(TokioIo::new(stream), service));
        }
    }

    /// Half of the delay comes before the request takes effect, and half after.
    async fn serve(self: Arc<Shared>, connection: u64, request: Request<Incoming>) -> Result<Response, Infallible> {
        self.requests.fetch_add(1, Relaxed);
        let delay = draw_delay(&self.conditions);
        if connection < self.silent_below.load(Relaxed) || rand::random_bool(self.conditions.dead.0) {
            return pending().await;
        }
        let (head, body) = request.into_parts();
        let body = axum::body::to_bytes(Body::new(body), usize::MAX).await;
        sleep(delay / 2).await;
        let line = format!("{} {}", head.method, bucket::decode(&head.uri.to_string()));
        let refusal = self.refusal.lock().expect("a thread panicked while it held this lock")(&line);
        let mut response = match (refusal.and_then(|status| status.try_into().ok()), body) {
            (Some(status), _) => error(status, "Refused"),
            _ if rand::random_bool(self.conditions.throttled.0) => error(StatusCode::SERVICE_UNAVAILABLE, "SlowDown"),
            (_, Err(_)) => error(StatusCode::BAD_REQUEST, "IncompleteBody"),
            (_, Ok(body)) => {
                let served = tokio::task::spawn_blocking(move || self.bucket.serve(&head, &body)).await;
                let served = served.map_err(io::Error::from).flatten();
                served.unwrap_or_else(|_| error(StatusCode::INTERNAL_SERVER_ERROR, "InternalError"))
            }
        };
        // Nodes check their clocks by it, so it must not be a cached one.
        let date = httpdate::fmt_http_date(SystemTime::now());
        response.headers_mut().extend(date.parse().ok().map(|date| (header::DATE, date)));
        sleep(delay / 2).await;
        Ok(response)
    }
}

fn draw_delay(&StoreConditions { median_ms, p99_ms, stalled, .. }: &StoreConditions) -> Duration {
    let spread = (f64::from(p99_ms.max(1)) / f64::from(median_ms.max(1))).ln() / NORMAL_P99;
    let factor = (spread * rand::rng().sample::<f64, _>(StandardNormal)).exp();
    Duration::from_millis(median_ms.into()).mul_f64(factor) + STALL * rand::random_bool(stalled.0).into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn delays_have_the_median_and_the_p99_that_were_asked_for() {
        let mut delays = Vec::from_iter((0..200_000).map(|_| draw_delay(&StoreConditions::default()).as_millis()));
        delays.sort_unstable();
        let (median, p99, longest) = (delays[100_000], delays[198_000], delays[199_999]);
        assert!((23..27).contains(&median) && (140..170).contains(&p99) && longest > 1000, "{median} {p99} {longest}");
    }
}
