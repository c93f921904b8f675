//! Keeps revocations at the fence for the node. They wait neither for the archive, nor for a look at the fence.
//!
//! A look only reads. So this also tries a write from time to time, and tells the node whether the fence's place takes any.

use std::{
    collections::BTreeSet,
    pin::pin,
    sync::{Arc, Mutex, MutexGuard},
    time::{Duration, Instant},
};

use archive::{Error, Fence, WRITE_TIMEOUT};
use node::{ArchiveResult, Event};
use tokio::{runtime::Handle, time::timeout};
use wire::Fingerprint;

use crate::inbox::{InboxSender, Message};

/// Between trials while they pass. After a failure, one follows each look.
const TRIAL_INTERVAL: Duration = Duration::from_secs(600);
/// A bucket's errors are retried for much longer, but by now a revocation's caller has been told of a failure.
const OVERDUE_AFTER: Duration = Duration::from_secs(2);

#[derive(Clone)]
pub struct RevocationKeeper {
    runtime: Handle,
    state: Arc<Mutex<State>>,
    to_loop: InboxSender,
}

#[derive(Default)]
struct State {
    /// As of the last look. None until one has found it.
    fence: Option<Fence>,
    /// Those whose write has failed. A trial passes only if it can store them too.
    unstored: BTreeSet<Fingerprint>,
    /// None if one is due.
    last_trial: Option<Instant>,
}

impl RevocationKeeper {
    pub(super) fn new(runtime: Handle, to_loop: InboxSender) -> RevocationKeeper {
        RevocationKeeper { runtime, state: Arc::default(), to_loop }
    }

    pub(super) fn follow(&self, fence: &Fence, has_read: bool) {
        let mut state = self.state();
        state.fence = Some(fence.patient());
        if has_read && state.last_trial.is_none_or(|at| at.elapsed() >= TRIAL_INTERVAL) {
            state.last_trial = Some(Instant::now());
            let (keeper, fence, unstored) = (self.clone(), fence.patient(), Vec::from_iter(state.unstored.clone()));
            self.runtime.spawn(async move { keeper.write(&unstored, fence.try_writes(&unstored)).await });
        }
    }

    /// A look has had to go to the second place, which keeps no revocations.
    pub(super) fn miss_first_place(&self) {
        self.state().last_trial = None;
        self.tell(ArchiveResult::FenceTakesWrites(false));
    }

    /// See [`node::ArchiveTask::KeepAtFence`].
    pub fn keep(&self, revoked: Vec<Fingerprint>) {
        let (keeper, fence) = (self.clone(), self.state().fence.as_ref().map(Fence::patient));
        self.runtime.spawn(async move {
            let kept = match fence {
                None => None,
                Some(mut fence) if revoked.is_empty() => within_time(fence.keep_revocations(&[])).await.ok(),
                Some(mut fence) => keeper.write(&revoked, fence.keep_revocations(&revoked)).await,
            };
            keeper.tell(ArchiveResult::KeptAtFence(kept));
        });
    }

    /// Reports how the `work` of storing these has gone.
    async fn write<T>(&self, revoked: &[Fingerprint], work: impl Future<Output = Result<T, Error>>) -> Option<T> {
        let mut work = pin!(within_time(work));
        let result = match timeout(OVERDUE_AFTER, &mut work).await {
            Ok(result) => result,
            Err(_) => {
                if !revoked.is_empty() {
                    self.tell(ArchiveResult::FenceTakesWrites(false));
                }
                work.await
            }
        };
        let mut state = self.state();
        match &result {
            Ok(_) => state.unstored.retain(|it| !revoked.contains(it)),
            Err(Error::Fenced(_)) => return None,
            Err(reason) => {
                tracing::warn!(event = "revocation_unstored", "the fence's place cannot store a revocation: {reason}");
                state.unstored.extend(revoked);
                state.last_trial = None;
            }
        }
        self.tell(ArchiveResult::FenceTakesWrites(result.is_ok()));
        result.ok()
    }

    fn tell(&self, result: ArchiveResult) {
        self.to_loop.post(Message::Event(Event::Archive(result)));
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("a thread panicked while it held this lock")
    }
}

async fn within_time<T>(work: impl Future<Output = Result<T, Error>>) -> Result<T, Error> {
    timeout(WRITE_TIMEOUT, work).await.unwrap_or(Err(Error::TimedOut(WRITE_TIMEOUT)))
}
