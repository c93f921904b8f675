//! Keeps a revocation from being confirmed while a restore could miss it.
//!
//! **Invariant:** a revocation counts as kept only once this node has found it at the fence's place, and has then found the fence open.
//! A restore closes the fence before it lists that place, so it sees each of them.

use std::{collections::BTreeSet, time::Duration};

use wire::{Answer, Fingerprint, Response, Unavailable};

use super::timeouts::{FENCE_RETRY_INTERVAL, FENCE_TIMEOUT};
use crate::{ArchiveTask, ClientId, Effect, Tokens, env::Env};

#[derive(Default)]
pub(super) struct AtFence {
    kept: BTreeSet<Fingerprint>,
    /// Those that the next task stores.
    wanted: BTreeSet<Fingerprint>,
    /// How many tasks have been begun, and whether the last is under way. Each lists all that the fence has.
    listings: u64,
    is_keeping: bool,
    next_attempt: Duration,
    held: Vec<HeldAnswer>,
}

impl AtFence {
    fn begin_task(&mut self, env: &mut Env) {
        if !self.is_keeping && env.is_due(self.next_attempt) {
            (self.is_keeping, self.listings) = (true, self.listings + 1);
            env.use_archive(ArchiveTask::KeepAtFence(Vec::from_iter(std::mem::take(&mut self.wanted))));
        }
    }
}

/// In format 5, it would confirm a revocation.
struct HeldAnswer {
    revoked: Fingerprint,
    client: ClientId,
    response: Response,
    deadline: Duration,
}

impl Tokens {
    /// Whether no restore can bring this token back, nor any other with its id. Until that is so, each call works towards it.
    pub(crate) fn is_kept_at_fence(&mut self, revoked: Fingerprint, env: &mut Env) -> bool {
        let all = self.with_id(revoked.id()).map(|token| token.fingerprint).chain([revoked]);
        let lacking = Vec::from_iter(all.filter(|it| !self.at_fence.kept.contains(it)));
        if lacking.is_empty() {
            return true;
        }
        self.at_fence.wanted.extend(lacking);
        self.at_fence.begin_task(env);
        false
    }

    /// The number that the next listing of the fence's revocations will have.
    pub(super) fn next_listing(&self) -> u64 {
        self.at_fence.listings + 1
    }

    /// Whether that listing has ended, or the last has just failed. Until that is so, each call works towards it.
    pub(super) fn has_listed(&mut self, listing: u64, env: &mut Env) -> bool {
        let at_fence = &mut self.at_fence;
        let has_ended =
            at_fence.listings - u64::from(at_fence.is_keeping) >= listing || env.now < at_fence.next_attempt;
        if !has_ended {
            at_fence.begin_task(env);
        }
        has_ended
    }

    /// `kept` is none if the task has failed.
    pub(crate) fn hear_fence(&mut self, kept: Option<BTreeSet<Fingerprint>>, env: &mut Env) {
        self.at_fence.is_keeping = false;
        let Some(kept) = kept else {
            self.at_fence.next_attempt = env.now + FENCE_RETRY_INTERVAL;
            return;
        };
        self.at_fence.kept.extend(&kept);
        self.revoke_listed(kept, env);
    }

    /// Gives the answer once the revocation is synced, and kept at the fence.
    pub(super) fn answer_once_kept(&mut self, revoked: Fingerprint, client: ClientId, response: Response, env: &Env) {
        self.at_fence.held.push(HeldAnswer { revoked, client, response, deadline: env.now + FENCE_TIMEOUT });
    }

    pub(super) fn release_answers(&mut self, env: &mut Env) {
        for mut held in std::mem::take(&mut self.at_fence.held) {
            if !self.is_kept_at_fence(held.revoked, env) {
                if !env.is_due(held.deadline) {
                    self.at_fence.held.push(held);
                    continue;
                }
                held.response.answer = Answer::Retry(Unavailable::NoOwner);
            }
            env.wal.after_sync(Effect::Respond(held.client, vec![held.response]));
        }
    }
}
