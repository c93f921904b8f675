//! Keeps TLS handshakes from delaying the requests that share their HTTP thread.
//!
//! A runtime serves its tasks in order of arrival, and a handshake costs as much as many requests. If thousands began at
//! once, every request would wait for them all. Its caller would then time out and connect again, adding to them.
//!
//! **Invariant:** a thread does at most `MAX_STEPS_PER_PASS` steps of handshakes before all its other ready tasks have
//! run. A handshake that waits for its peer holds no place, so silent connections cannot keep others out.

use std::{
    future::poll_fn,
    pin::{Pin, pin},
    task::Poll,
};

use tokio::{sync::Semaphore, task::yield_now};

/// A few milliseconds of work, as at the binary protocol's port.
const MAX_STEPS_PER_PASS: usize = 8;

/// One thread's queue of handshakes that have work to do.
pub struct Handshakes(Semaphore);

impl Handshakes {
    pub fn new() -> Handshakes {
        Handshakes(Semaphore::new(MAX_STEPS_PER_PASS))
    }

    /// Runs `handshake`, which queues again each time that it is woken.
    pub async fn run<T>(&self, handshake: impl Future<Output = T>) -> T {
        let mut handshake = pin!(handshake);
        loop {
            let place = self.0.acquire().await;
            yield_now().await;
            drop(place);
            if let Some(outcome) = step(&mut handshake).await {
                return outcome;
            }
        }
    }
}

/// Polls `work` once. If that does not finish it, gives None when it is next woken.
async fn step<F: Future + Unpin>(work: &mut F) -> Option<F::Output> {
    let mut work = Some(work);
    poll_fn(|context| work.take().map_or(Poll::Ready(None), |work| Pin::new(work).poll(context).map(Some))).await
}
