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
    is_keeping: bool,
    next_attempt: Duration,
    held: Vec<HeldAnswer>,
}

/// It would confirm a revocation.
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
        let at_fence = &mut self.at_fence;
        at_fence.wanted.extend(lacking);
        if !at_fence.is_keeping && env.is_due(at_fence.next_attempt) {
            at_fence.is_keeping = true;
            env.use_archive(ArchiveTask::KeepAtFence(Vec::from_iter(std::mem::take(&mut at_fence.wanted))));
        }
        false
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
