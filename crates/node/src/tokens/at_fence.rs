//! Keeps a revocation from being confirmed while a restore could miss it.
//!
//! **Invariant:** a revocation counts as kept only once this node has found it at the fence's place, and has then found the fence open.
//! A restore closes the fence before it lists that place, so it sees each of them.

use std::{collections::BTreeSet, time::Duration};

use wire::Fingerprint;

use super::timeouts::FENCE_RETRY_INTERVAL;
use crate::{ArchiveTask, env::Env};

#[derive(Default)]
pub(super) struct AtFence {
    kept: BTreeSet<Fingerprint>,
    /// Those that the next task stores.
    wanted: BTreeSet<Fingerprint>,
    /// How many tasks have been begun, and whether the last is under way. Each lists all that the fence has.
    listings: u64,
    is_keeping: bool,
    /// The number of the last that has succeeded.
    listed: u64,
    next_attempt: Duration,
}

impl AtFence {
    /// Until they all are, each call works towards it.
    pub fn are_kept(&mut self, revoked: &[Fingerprint], env: &mut Env) -> bool {
        let lacking = Vec::from_iter(revoked.iter().filter(|it| !self.kept.contains(it)));
        if lacking.is_empty() {
            return true;
        }
        self.wanted.extend(lacking);
        self.begin_task(env);
        false
    }

    /// The number that the next listing of the fence's revocations will have.
    pub fn next_listing(&self) -> u64 {
        self.listings + 1
    }

    /// Whether that listing, or a later one, has succeeded. Until that is so, each call works towards it.
    pub fn has_listed(&mut self, listing: u64, env: &mut Env) -> bool {
        if self.listed < listing {
            self.begin_task(env);
        }
        self.listed >= listing
    }

    /// Whether the last task that has ended has failed.
    pub fn is_failing(&self) -> bool {
        self.listed < self.listings - u64::from(self.is_keeping)
    }

    fn begin_task(&mut self, env: &mut Env) {
        if !self.is_keeping && env.is_due(self.next_attempt) {
            (self.is_keeping, self.listings) = (true, self.listings + 1);
            env.use_archive(ArchiveTask::KeepAtFence(Vec::from_iter(std::mem::take(&mut self.wanted))));
        }
    }

    /// `kept` is none if the task has failed.
    pub fn hear(&mut self, kept: Option<&BTreeSet<Fingerprint>>, env: &Env) {
        self.is_keeping = false;
        match kept {
            Some(kept) => {
                self.kept.extend(kept);
                self.listed = self.listings;
            }
            None => self.next_attempt = env.now + FENCE_RETRY_INTERVAL,
        }
    }
}
