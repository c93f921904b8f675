//! The threads that apply what the node [lends](node::Loan).
//!
//! The event loop never waits for one of them to wake: it applies a loan itself if none has begun it. A thread ends when it is idle,
//! since the allocator could not otherwise use again what has been freed of that thread's memory.

use std::{
    collections::VecDeque,
    sync::{Arc, Condvar, Mutex, MutexGuard},
    thread,
    time::Duration,
};

use node::{Appliers, Loan};

/// Entries of this many bytes take about 0.2 ms to apply, which is several times what a wake-up costs.
const MIN_LENT_BYTES: usize = 1 << 10;

/// The cores that are left to the event loop, and to the clients and the log.
const RESERVED_CORES: usize = 2;

/// Few nodes follow more busy shards than this.
const MAX_THREADS: usize = 4;

const IDLE_TIMEOUT: Duration = Duration::from_secs(1);

const POISONED: &str = "a thread panicked while it held this lock";

pub struct ApplierThreads {
    shared: Arc<Shared>,
    max_threads: usize,
}

#[derive(Default)]
struct Shared {
    state: Mutex<State>,
    has_waiting: Condvar,
}

#[derive(Default)]
struct State {
    waiting: VecDeque<Arc<Loan>>,
    threads: usize,
    /// Those of them that have a loan.
    busy: usize,
}

impl ApplierThreads {
    /// None if the machine has no core to spare.
    pub fn for_cores(cores: usize) -> Option<ApplierThreads> {
        let max_threads = cores.saturating_sub(RESERVED_CORES).min(MAX_THREADS);
        (max_threads > 0).then(|| ApplierThreads { shared: Arc::default(), max_threads })
    }
}

impl Appliers for ApplierThreads {
    fn wants(&self, bytes: usize) -> bool {
        bytes >= if xp::on(xp::S::d) { xp::get(xp::S::d) as usize } else { MIN_LENT_BYTES }
    }

    fn lend(&mut self, loan: Arc<Loan>) {
        let mut state = self.shared.lock();
        state.waiting.push_back(loan);
        if state.threads < (if xp::on(xp::S::e) { 1 } else { self.max_threads }).min(state.busy + state.waiting.len()) {
            let shared = self.shared.clone();
            // Without the thread the node is only slower.
            state.threads +=
                usize::from(thread::Builder::new().name("apply".into()).spawn(move || shared.work()).is_ok());
        }
        drop(state);
        self.shared.has_waiting.notify_one();
    }

}

impl Shared {
    fn lock(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect(POISONED)
    }

    fn work(&self) {
        let mut state = self.lock();
        loop {
            (state, _) =
                self.has_waiting.wait_timeout_while(state, IDLE_TIMEOUT, |it| it.waiting.is_empty()).expect(POISONED);
            let Some(loan) = state.waiting.pop_front() else { break };
            state.busy += 1;
            drop(state);
            loan.apply();
            state = self.lock();
            state.busy -= 1;
        }
        state.threads -= 1;
    }
}
