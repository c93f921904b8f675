//! One of the threads that serve HTTP. Each has its own runtime and its own client of the cluster, so a transfer or a
//! read stays on the thread that holds its connection.
//!
//! A thread works in passes, and rests after each in proportion to its work. What arrives meanwhile is served together,
//! and the calls of one pass that go to the same leader share a frame. A lone request is hardly delayed.

use std::{
    io,
    sync::{Arc, Mutex, MutexGuard},
    thread,
    time::{Duration, Instant},
};

use access::Credentials;
use client::Client;
use http::LagMonitor;
use hyper::StatusCode;
use tokio::runtime::{Builder, Handle};
use wire::{Addr, Histogram, HttpStatus};

use crate::clients::handshakes::Handshakes;

/// After a pass the thread rests this many times as long as it worked, but never so long that passes are more than
/// `MAX_PASS_INTERVAL` apart.
const REST_PER_WORK: u32 = 7;
const MAX_PASS_INTERVAL: Duration = Duration::from_millis(1);

const MAX_THREADS: usize = 8;

/// How many HTTP threads suit a node with so many cores. The rest are for the event loop, the log and the binary port.
pub fn http_threads(cores: usize) -> usize {
    cores.div_ceil(2).clamp(1, MAX_THREADS)
}

pub struct HttpThread {
    pub runtime: Handle,
    pub client: Client,
    pub lag: LagMonitor,
    pub handshakes: Handshakes,
    meter: Arc<Mutex<Meter>>,
}

struct Meter {
    /// None while the thread rests or waits.
    working_since: Option<Instant>,
    /// In the passes that have ended since `window_began`.
    worked: Duration,
    window_began: Instant,
    responses: [u64; HttpStatus::CLASSES.len()],
    latency: Histogram,
}

impl HttpThread {
    /// It runs for as long as the process does.
    pub fn spawn(node: &Addr, credentials: &Credentials) -> io::Result<HttpThread> {
        let (now, (worked, responses, latency)) = (Instant::now(), Default::default());
        let meter = Arc::new(Mutex::new(Meter { working_since: None, worked, window_began: now, responses, latency }));
        let (at_end, at_start) = (meter.clone(), meter.clone());
        let runtime = Builder::new_current_thread()
            .enable_all()
            .on_thread_park(move || {
                let work = lock(&at_end).end_pass();
                thread::sleep((REST_PER_WORK * work).min(MAX_PASS_INTERVAL.saturating_sub(work)));
            })
            .on_thread_unpark(move || lock(&at_start).working_since = Some(Instant::now()))
            .build()?;
        let (handle, lag) = (runtime.handle().clone(), LagMonitor::default());
        let client = runtime.block_on(async { Client::failing_fast(vec![node.clone()], credentials.clone()) });
        runtime.spawn(lag.clone().beat());
        thread::Builder::new().name("http".into()).spawn(move || runtime.block_on(std::future::pending::<()>()))?;
        Ok(HttpThread { runtime: handle, client, lag, handshakes: Handshakes::new(), meter })
    }

    pub fn count_response(&self, status: StatusCode, latency: Duration) {
        let mut meter = lock(&self.meter);
        meter.responses[usize::from(status.is_client_error()) + 2 * usize::from(status.is_server_error())] += 1;
        meter.latency.record(latency);
    }

    /// Adds its counts, and its utilization since the last call.
    pub fn report(&self, status: &mut HttpStatus) {
        let (mut meter, now) = (lock(&self.meter), Instant::now());
        let began = std::mem::replace(&mut meter.window_began, now);
        let unfinished = meter.working_since.map_or(Duration::ZERO, |since| now - since.max(began));
        let worked = std::mem::take(&mut meter.worked) + unfinished;
        status.threads += 1;
        status.busy = status.busy.max(worked.div_duration_f32(now - began).min(1.0));
        status.responses.iter_mut().zip(meter.responses).for_each(|(sum, count)| *sum += count);
        status.latency.add_growth(&Histogram::default(), &meter.latency);
    }
}

impl Meter {
    /// Gives how long it took.
    fn end_pass(&mut self) -> Duration {
        let now = Instant::now();
        let began = self.working_since.take().unwrap_or(now);
        self.worked += now - began.max(self.window_began);
        now - began
    }
}

fn lock(meter: &Mutex<Meter>) -> MutexGuard<'_, Meter> {
    meter.lock().expect("a thread panicked while it held this lock")
}
