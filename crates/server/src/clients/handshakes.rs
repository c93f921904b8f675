//! Keeps TLS handshakes from delaying the requests that share their HTTP thread.
//!
//! A runtime serves its tasks in order of arrival, and a handshake costs as much as many requests. If thousands began at
//! once, every request would wait for them all. Its caller would then time out and connect again, adding to them.
//!
//! **Invariant:** a thread does at most `MAX_STEPS_PER_PASS` steps of handshakes before all its other ready tasks have
//! run. A handshake that waits for its peer holds no place, so silent connections cannot keep others out. No address has
//! more than a pass's worth in the queue, so a crowd at one address waits only for itself.
//!
//! Before its request, nothing tells a caller from a crowd at its own address. So there the newest connection goes first, as in
//! the last-in, first-out queues of overloaded servers, and nobody waits for a crowd that connected earlier.

use std::{
    collections::{BTreeMap, HashMap},
    future::poll_fn,
    net::IpAddr,
    pin::{Pin, pin},
    sync::{Arc, Mutex, MutexGuard},
    task::Poll,
};

use tokio::{
    sync::{Semaphore, oneshot},
    task::yield_now,
};

/// A few milliseconds of work, as at the binary protocol's port.
const MAX_STEPS_PER_PASS: usize = 8;

/// One thread's queue of handshakes that have work to do.
pub struct Handshakes {
    places: Semaphore,
    /// The way into that queue, for each address that has lately begun a handshake.
    by_address: Mutex<HashMap<IpAddr, Arc<Mutex<Entrance>>>>,
}

impl Handshakes {
    pub fn new() -> Handshakes {
        Handshakes { places: Semaphore::new(MAX_STEPS_PER_PASS), by_address: Mutex::default() }
    }

    /// Runs `handshake`, which queues again each time that it is woken.
    pub async fn run<T>(&self, from: IpAddr, handshake: impl Future<Output = T>) -> T {
        let (mut handshake, entrance) = (pin!(handshake), self.entrance(from));
        let number = lock(&entrance).next_number();
        loop {
            let places = (Ticket::take(&entrance, number).await, self.places.acquire().await);
            yield_now().await;
            drop(places);
            if let Some(outcome) = step(&mut handshake).await {
                return outcome;
            }
        }
    }

    /// Addresses with no handshake under way are forgotten whenever the map would have to grow.
    fn entrance(&self, from: IpAddr) -> Arc<Mutex<Entrance>> {
        let mut by_address = lock(&self.by_address);
        if by_address.len() == by_address.capacity() {
            by_address.retain(|_, entrance| Arc::strong_count(entrance) > 1);
        }
        by_address.entry(from).or_default().clone()
    }
}

/// The handshakes of one address that have work to do.
#[derive(Default)]
struct Entrance {
    begun: u64,
    tickets: usize,
    /// Those that wait for a ticket, by the order in which they began.
    waiting: BTreeMap<u64, oneshot::Sender<Ticket>>,
}

impl Entrance {
    fn next_number(&mut self) -> u64 {
        self.begun += 1;
        self.begun
    }
}

/// Lets one handshake into the thread's queue. When it is dropped it goes to the newest of its address.
struct Ticket(Option<Arc<Mutex<Entrance>>>);

impl Ticket {
    async fn take(from: &Arc<Mutex<Entrance>>, number: u64) -> Ticket {
        let (sender, ticket) = oneshot::channel();
        {
            let mut entrance = lock(from);
            if entrance.tickets < MAX_STEPS_PER_PASS {
                entrance.tickets += 1;
                return Ticket(Some(from.clone()));
            }
            // In a lasting flood the oldest are closed before their turn comes.
            while let Some(closed) = entrance.waiting.first_entry().filter(|it| it.get().is_closed()) {
                closed.remove();
            }
            entrance.waiting.insert(number, sender);
        }
        ticket.await.expect("a waiting handshake was forgotten")
    }
}

impl Drop for Ticket {
    fn drop(&mut self) {
        let Some(from) = self.0.take() else { return };
        loop {
            let mut entrance = lock(&from);
            let Some((_, next)) = entrance.waiting.pop_last() else {
                entrance.tickets -= 1;
                return;
            };
            drop(entrance);
            match next.send(Ticket(Some(from.clone()))) {
                Ok(()) => return,
                Err(mut unwanted) => unwanted.0 = None,
            }
        }
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("a thread panicked while it held this lock")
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
    async fn a_new_connection_does_not_wait_for_a_crowd_at_its_own_address() {
        assert_prompt_after_a_crowd([10, 0, 0, 1]).await;
    }

    /// Which of them is the caller cannot be known, and whoever goes last has waited for all the others.
    #[tokio::test]
    #[should_panic(expected = "a new connection waited for a crowd")]
    async fn known_bug_37_a_new_connection_does_not_wait_for_a_crowd_that_connects_at_the_same_moment() {
        let (handshakes, done) = (Arc::new(Handshakes::new()), Arc::new(AtomicUsize::new(0)));
        let mut all = Vec::from_iter((0..3000).map(|_| {
            let (handshakes, done) = (handshakes.clone(), done.clone());
            let handshake = async move { done.fetch_add(1, Relaxed) };
            tokio::spawn(async move { handshakes.run([10, 0, 0, 1].into(), handshake).await })
        }));
        let ahead = all.swap_remove(1500).await.unwrap();
        assert!(ahead < 750, "a new connection waited for a crowd: {ahead} handshakes went first");
    }

    #[tokio::test]
    async fn handshakes_that_are_closed_while_they_wait_keep_no_other_waiting() {
        let handshakes = Arc::new(Handshakes::new());
        let begin = || {
            let handshakes = handshakes.clone();
            tokio::spawn(async move { handshakes.run([10, 0, 0, 1].into(), yield_now()).await })
        };
        let (kept, closed): (Vec<_>, Vec<_>) = (0..3000).map(|n| (n, begin())).partition(|(n, _)| n % 100 == 50);
        for (_, task) in closed.into_iter().rev() {
            task.abort();
            yield_now().await;
        }
        for (_, task) in kept {
            tokio::time::timeout(std::time::Duration::from_secs(60), task).await.unwrap().unwrap();
        }
        assert_eq!(lock(&handshakes.entrance([10, 0, 0, 1].into())).tickets, 0);
    }
}
