//! Queries that the driver is finishing from the archive.
//!
//! One may take longer than its caller waits. It goes on meanwhile, and its answer is kept for the retry. So use this only for
//! queries whose answers can never change, or that no other call repeats, unless what may have changed is read again for each request.

use std::{collections::BTreeMap, time::Duration};

use wire::{Answer, Claim, Unavailable};

use super::{PendingRequest, RESULT_TTL};
use crate::{
    env::{Env, output::Caller},
    flow::shares::Shares,
};

/// About the most memory that one takes: a file of history that it has decoded, or a page of the feed with the longest labels.
const MAX_ERRAND_BYTES: u64 = 32 << 20;

pub(crate) struct Errands<Q> {
    /// Each counts against the share of the token that began it.
    jobs: BTreeMap<Q, (Job, Claim)>,
    shares: Shares,
}

enum Job {
    Running(Vec<PendingRequest>),
    Ended { answer: Answer, at: Duration },
}

impl<Q> Default for Errands<Q> {
    fn default() -> Self {
        Errands { jobs: BTreeMap::new(), shares: Shares::default() }
    }
}

impl<Q: Ord> Errands<Q> {
    pub fn is_running(&self, query: &Q) -> bool {
        matches!(self.jobs.get(query), Some((Job::Running(_), _)))
    }

    /// The answer that the next request to [join](Errands::join) will get, if one has been kept.
    pub fn kept(&mut self, query: &Q) -> Option<&mut Answer> {
        if let Some((Job::Ended { answer, .. }, _)) = self.jobs.get_mut(query) { Some(answer) } else { None }
    }

    /// Has the request wait for the query's errand, or gives it the answer that was kept. With neither, it gives the request back.
    pub fn join(&mut self, query: &Q, request: PendingRequest, env: &mut Env) -> Option<PendingRequest> {
        if let Some((Job::Running(requests), _)) = self.jobs.get_mut(query) {
            requests.push(request);
        } else if let Some((Job::Ended { answer, .. }, _)) = self.jobs.remove(query) {
            env.output.answer(request.caller, answer);
        } else {
            return Some(request);
        }
        None
    }

    /// Notes that an errand begins for this request, unless its token has its share of `limit`, or of as many as the node has
    /// memory for. The caller must then be refused.
    pub fn begin(&mut self, query: Q, request: PendingRequest, limit: usize, env: &Env) -> Result<(), Caller> {
        let limit = (env.spare_memory_bytes / MAX_ERRAND_BYTES).clamp(1, limit as u64) as usize;
        let Some(claim) = self.shares.claim(request.token, self.jobs.len(), limit) else { return Err(request.caller) };
        self.jobs.insert(query, (Job::Running(vec![request]), claim));
        Ok(())
    }

    /// `answer` is None if the archive could not be read.
    pub fn end(&mut self, query: Q, answer: Option<Answer>, env: &mut Env) {
        let Some((Job::Running(requests), claim)) = self.jobs.remove(&query) else { return };
        let answer = answer.unwrap_or(Answer::Retry(Unavailable::ArchiveUnreadable));
        if requests.is_empty() {
            self.jobs.insert(query, (Job::Ended { answer, at: env.now }, claim));
        } else {
            let answers = std::iter::repeat_n(answer, requests.len());
            requests.into_iter().zip(answers).for_each(|(request, answer)| env.output.answer(request.caller, answer));
        }
    }

    pub fn tick(&mut self, env: &mut Env) {
        let now = env.now;
        self.jobs.retain(|_, (job, _)| match job {
            Job::Running(requests) => {
                for request in requests.extract_if(.., |request| request.deadline <= now) {
                    env.output.answer(request.caller, Answer::Retry(Unavailable::Searching));
                }
                true
            }
            Job::Ended { at, .. } => now - *at < RESULT_TTL,
        });
    }
}

#[cfg(test)]
mod tests {
    use wire::{Addr, DataOp, Op, TokenId};

    use super::*;
    use crate::{env::wal::Wal, testing};

    #[test]
    fn no_more_begin_than_the_node_has_memory_for_but_one_always_does() {
        let mut env = Env::new(testing::config("a"), testing::IDENTITY, None, Wal::new(0, 1), Duration::ZERO);
        let begun = [u64::MAX, 100 << 20, 0].map(|bytes| {
            env.spare_memory_bytes = bytes;
            let (mut errands, op) = (Errands::default(), Op::Data(DataOp::Routes));
            let request = || {
                PendingRequest::new(
                    Caller::Node(Addr::from("b"), 0),
                    TokenId::NONE,
                    None,
                    op.clone(),
                    wire::Relay::No,
                    env.now,
                )
            };
            (0..16).filter(|&query| errands.begin(query, request(), 16, &env).is_ok()).count()
        });
        assert_eq!(begun, [16, 3, 1]);
    }
}
