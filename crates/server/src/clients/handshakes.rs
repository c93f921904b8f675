//! Keeps TLS handshakes from delaying the requests that share their HTTP thread.
//!
//! A runtime serves its tasks in order of arrival, and a handshake costs as much as many requests. If thousands began at
//! once, every request would wait for them all. Its caller would then time out and connect again, adding to them.
//!
//! **Invariant:** a thread does a bounded number of steps of handshakes before all its other ready tasks have run. The bound
//! grows with the length of a pass, so that a flood of requests cannot starve new connections either. A handshake that waits
//! for its peer holds no place, so silent connections cannot keep others out.
//!
//! Addresses take turns, so a crowd at one waits only for itself. Before its request, nothing tells a caller from a crowd at
//! its own address. So there a handshake that has just begun goes first, and then that of the newest connection, as in the last-in,
//! first-out queues of overloaded servers. Nobody waits for a crowd that connected earlier, or that says hello later.

use std::{
    collections::{BTreeMap, HashMap, VecDeque},
    future::poll_fn,
    net::IpAddr,
    pin::{Pin, pin},
    sync::{Arc, Mutex, MutexGuard},
    task::Poll,
    time::{Duration, Instant},
};

use tokio::{sync::oneshot, task::yield_now};

/// A few milliseconds of work, as at the binary protocol's port.
const MIN_PLACES: usize = 8;
const MAX_PLACES: usize = 128;
/// There is a place for each of these in the latest pass. A step takes a thirtieth of it, so handshakes do not lengthen the passes
/// that would let in more of them.
const PASS_PER_PLACE: Duration = Duration::from_millis(10);
/// A handshake needs two steps, or a few more if its messages come in pieces. One that has had these goes first no longer,
/// since peers that send a byte at a time could otherwise keep every place.
const FAVOURED_STEPS: u32 = 4;

/// One thread's queue of handshakes that have work to do.
pub struct Handshakes(Arc<Mutex<Queue>>);

#[derive(Default)]
struct Queue {
    taken: usize,
    latest_pass: Duration,
    /// Each address's handshakes that wait for a place, of which the last goes first. No list is empty.
    waiting: HashMap<IpAddr, BTreeMap<Rank, oneshot::Sender<Place>>>,
    /// The same addresses, in the order of their turns.
    turns: VecDeque<IpAddr>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Rank {
    is_finishing: bool,
    connection: u64,
}

/// Lets one handshake take a step in the next pass. When it is dropped it goes to another.
struct Place(Option<Arc<Mutex<Queue>>>);

impl Handshakes {
    pub fn new() -> Handshakes {
        Handshakes(Arc::default())
    }

    /// Runs `handshake`, which queues again each time that it is woken. Its peer's first bytes should have come.
    /// Connections go by numbers, which must rise.
    pub async fn run<T>(&self, from: IpAddr, connection: u64, handshake: impl Future<Output = T>) -> T {
        let (mut handshake, mut steps) = (pin!(handshake), 0);
        loop {
            let rank = Rank { is_finishing: (1..FAVOURED_STEPS).contains(&steps), connection };
            let (sender, place) = oneshot::channel();
            lock(&self.0).push(from, rank, sender);
            give_places(&self.0);
            let (place, since) = (place.await, Instant::now());
            yield_now().await;
            lock(&self.0).latest_pass = since.elapsed();
            drop(place);
            if let Some(outcome) = step(&mut handshake).await {
                return outcome;
            }
            steps += 1;
        }
    }
}

impl Queue {
    fn push(&mut self, from: IpAddr, rank: Rank, sender: oneshot::Sender<Place>) {
        let waiting = self.waiting.entry(from).or_default();
        if waiting.is_empty() {
            self.turns.push_back(from);
        }
        // In a lasting flood the oldest are closed before their turn comes.
        while let Some(closed) = waiting.first_entry().filter(|it| it.get().is_closed()) {
            closed.remove();
        }
        waiting.insert(rank, sender);
    }

    /// The next to be given a place, if one is free.
    fn pop(&mut self) -> Option<oneshot::Sender<Place>> {
        let places = (self.latest_pass.div_duration_f32(PASS_PER_PLACE) as usize).clamp(MIN_PLACES, MAX_PLACES);
        let from = self.turns.pop_front_if(|_| self.taken < places)?;
        let waiting = self.waiting.get_mut(&from)?;
        let (_, newest) = waiting.pop_last()?;
        if waiting.is_empty() {
            self.waiting.remove(&from);
        } else {
            self.turns.push_back(from);
        }
        Some(newest)
    }
}

fn give_places(shared: &Arc<Mutex<Queue>>) {
    let mut queue = lock(shared);
    while let Some(next) = queue.pop() {
        match next.send(Place(Some(shared.clone()))) {
            Ok(()) => queue.taken += 1,
            Err(mut unwanted) => unwanted.0 = None,
        }
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        if let Some(queue) = self.0.take() {
            lock(&queue).taken -= 1;
            give_places(&queue);
        }
    }
}

fn lock(queue: &Mutex<Queue>) -> MutexGuard<'_, Queue> {
    queue.lock().expect("a thread panicked while it held this lock")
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

    /// 3,000 handshakes come from 10.0.0.1, and then one from this address, on a connection with this number.
    async fn assert_prompt_after_a_crowd(from: [u8; 4], connection: u64) {
        let (handshakes, done) = (Arc::new(Handshakes::new()), Arc::new(AtomicUsize::new(0)));
        let begin = |from: [u8; 4], number| {
            let (handshakes, done) = (handshakes.clone(), done.clone());
            tokio::spawn(async move { handshakes.run(from.into(), number, async { done.fetch_add(1, Relaxed) }).await })
        };
        let _crowd = Vec::from_iter((1..=3000).map(|number| begin([10, 0, 0, 1], number)));
        let ahead = begin(from, connection).await.unwrap();
        assert!(ahead < 750, "a new connection waited for a crowd: {ahead} handshakes went first");
    }

    #[tokio::test]
    async fn a_new_connection_does_not_wait_for_a_crowd_at_another_address() {
        assert_prompt_after_a_crowd([10, 0, 0, 2], 0).await;
    }

    #[tokio::test]
    async fn a_new_connection_does_not_wait_for_a_crowd_at_its_own_address() {
        assert_prompt_after_a_crowd([10, 0, 0, 1], 3001).await;
    }

    /// Which of them is the caller cannot be known, and whoever goes last has waited for all the others.
    #[tokio::test]
    #[should_panic(expected = "a new connection waited for a crowd")]
    async fn known_bug_37_a_new_connection_does_not_wait_for_a_crowd_that_connects_at_the_same_moment() {
        let (handshakes, done) = (Arc::new(Handshakes::new()), Arc::new(AtomicUsize::new(0)));
        let mut all = Vec::from_iter((0..3000).map(|number| {
            let (handshakes, done) = (handshakes.clone(), done.clone());
            let handshake = async move { done.fetch_add(1, Relaxed) };
            tokio::spawn(async move { handshakes.run([10, 0, 0, 1].into(), number, handshake).await })
        }));
        let ahead = all.swap_remove(1500).await.unwrap();
        assert!(ahead < 750, "a new connection waited for a crowd: {ahead} handshakes went first");
    }

    #[tokio::test]
    async fn a_handshake_that_has_begun_does_not_wait_for_a_later_crowd() {
        let (handshakes, done) = (Arc::new(Handshakes::new()), Arc::new(AtomicUsize::new(0)));
        let (from, shared) = ([10, 0, 0, 1].into(), handshakes.clone());
        let two_steps = async {
            for number in 1..=3000 {
                let (handshakes, done) = (shared.clone(), done.clone());
                tokio::spawn(async move { handshakes.run(from, number, async { done.fetch_add(1, Relaxed) }).await });
            }
            tokio::spawn(async {}).await.unwrap();
            done.load(Relaxed)
        };
        let ahead = handshakes.run(from, 0, two_steps).await;
        assert!(ahead < 750, "{ahead} handshakes went first");
    }

    /// Their peers send a byte at a time, and always have another ready.
    #[tokio::test]
    async fn a_new_connection_does_not_wait_for_handshakes_that_never_end() {
        let (handshakes, steps) = (Arc::new(Handshakes::new()), Arc::new(AtomicUsize::new(0)));
        let from = [10, 0, 0, 1].into();
        for number in 0..100 {
            let (handshakes, steps) = (handshakes.clone(), steps.clone());
            let dribble = async move {
                while steps.fetch_add(1, Relaxed) < 20_000 {
                    yield_now().await;
                }
            };
            tokio::spawn(async move { handshakes.run(from, number, dribble).await });
        }
        while steps.load(Relaxed) < 1000 {
            yield_now().await;
        }
        let ahead = handshakes.run(from, 100, async { steps.load(Relaxed) }).await - 1000;
        assert!(ahead < 750, "{ahead} steps went first");
    }

    /// Another task takes 200 ms of every pass, as a flood of batches does.
    #[tokio::test]
    async fn long_passes_let_in_more_handshakes() {
        let handshakes = Arc::new(Handshakes::new());
        let crowd = Vec::from_iter((0..100).map(|number| {
            let handshakes = handshakes.clone();
            tokio::spawn(async move { handshakes.run([10, 0, 0, 1].into(), number, async {}).await })
        }));
        let flood = tokio::spawn(async move {
            let mut passes = 0;
            while !crowd.iter().all(|task| task.is_finished()) {
                std::thread::sleep(Duration::from_millis(200));
                passes += 1;
                yield_now().await;
            }
            passes
        });
        let passes = flood.await.unwrap();
        assert!(passes < 11, "100 handshakes took {passes} passes");
    }

    #[tokio::test]
    async fn handshakes_that_are_closed_while_they_wait_keep_no_other_waiting() {
        let handshakes = Arc::new(Handshakes::new());
        let begin = |number| {
            let handshakes = handshakes.clone();
            tokio::spawn(async move { handshakes.run([10, 0, 0, 1].into(), number, yield_now()).await })
        };
        let (kept, closed): (Vec<_>, Vec<_>) = (0..3000).map(|n| (n, begin(n))).partition(|(n, _)| n % 100 == 50);
        for (_, task) in closed.into_iter().rev() {
            task.abort();
            yield_now().await;
        }
        for (_, task) in kept {
            tokio::time::timeout(Duration::from_secs(60), task).await.unwrap().unwrap();
        }
        assert_eq!(lock(&handshakes.0).taken, 0);
    }
}
