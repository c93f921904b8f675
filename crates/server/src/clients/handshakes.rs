//! Keeps TLS handshakes from delaying the requests that share their HTTP thread.
//!
//! A runtime serves its tasks in order of arrival, and a handshake costs as much as many requests. If thousands began at
//! once, every request would wait for them all. Its caller would then time out and connect again, adding to them.
//!
//! **Invariant:** a thread does at most `MAX_STEPS_PER_PASS` steps of handshakes before all its other ready tasks have
//! run. A handshake that waits for its peer holds no place, so silent connections cannot keep others out. No address has
//! more than a pass's worth in the queue, so a crowd at one address waits only for itself.

use std::{
    collections::HashMap,
    future::poll_fn,
    net::IpAddr,
    pin::{Pin, pin},
    sync::{Arc, Mutex},
    task::Poll,
};

use tokio::{sync::Semaphore, task::yield_now};

/// A few milliseconds of work, as at the binary protocol's port.
const MAX_STEPS_PER_PASS: usize = 8;

/// One thread's queue of handshakes that have work to do.
pub struct Handshakes {
    places: Semaphore,
    /// The way into that queue, for each address that has lately begun a handshake.
    by_address: Mutex<HashMap<IpAddr, Arc<Semaphore>>>,
}

impl Handshakes {
    pub fn new() -> Handshakes {
        Handshakes { places: Semaphore::new(MAX_STEPS_PER_PASS), by_address: Mutex::default() }
    }

    /// Runs `handshake`, which queues again each time that it is woken.
    pub async fn run<T>(&self, from: IpAddr, handshake: impl Future<Output = T>) -> T {
        let (mut handshake, entrance) = (pin!(handshake), self.entrance(from));
        loop {
            let places = (entrance.acquire().await, self.places.acquire().await);
            yield_now().await;
            drop(places);
            if let Some(outcome) = step(&mut handshake).await {
                return outcome;
            }
        }
    }

    /// Addresses with no handshake under way are forgotten whenever the map would have to grow.
    fn entrance(&self, from: IpAddr) -> Arc<Semaphore> {
        let mut by_address = self.by_address.lock().expect("a thread panicked while it held this lock");
        if by_address.len() == by_address.capacity() {
            by_address.retain(|_, entrance| Arc::strong_count(entrance) > 1);
        }
        by_address.entry(from).or_insert_with(|| Semaphore::new(MAX_STEPS_PER_PASS).into()).clone()
    }
}

/// Polls `work` once. If that does not finish it, gives None when it is next woken.
async fn step<F: Future + Unpin>(work: &mut F) -> Option<F::Output> {
    let mut work = Some(work);
    poll_fn(|context| work.take().map_or(Poll::Ready(None), |work| Pin::new(work).poll(context).map(Some))).await
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

    use super::*;

    /// 3,000 handshakes come from 10.0.0.1, and then one from this address.
    async fn assert_prompt_after_a_crowd(from: [u8; 4]) {
        let (handshakes, done) = (Arc::new(Handshakes::new()), Arc::new(AtomicUsize::new(0)));
        let begin = |from: [u8; 4]| {
            let (handshakes, done) = (handshakes.clone(), done.clone());
            tokio::spawn(async move { handshakes.run(from.into(), async { done.fetch_add(1, Relaxed) }).await })
        };
        let _crowd = Vec::from_iter((0..3000).map(|_| begin([10, 0, 0, 1])));
        let ahead = begin(from).await.unwrap();
        assert!(ahead < 750, "a new connection waited for a crowd: {ahead} handshakes went first");
    }

    #[tokio::test]
    async fn a_new_connection_does_not_wait_for_a_crowd_at_another_address() {
        assert_prompt_after_a_crowd([10, 0, 0, 2]).await;
    }

    #[tokio::test]
    #[should_panic(expected = "a new connection waited for a crowd")]
    async fn known_bug_37_a_new_connection_does_not_wait_for_a_crowd_at_its_own_address() {
        assert_prompt_after_a_crowd([10, 0, 0, 1]).await;
    }
}
