//! Answers the feed's queries, and has the driver finish those that need the archive.
//!
//! **Invariant:** a file that cannot be read is "try again", never "there are no events".
//!
//! A replay may take longer than its caller waits. It goes on meanwhile, and its answer is kept for the retry. That is safe,
//! because what a stretch holds can never change.

use std::{collections::BTreeMap, time::Duration};

use ledger::{FeedAnswer, FeedProgress, FeedQuery, Shard};
use wire::{Answer, Claim, Unavailable};

use crate::{
    ArchiveTask,
    context::{PendingRequest, RESULT_TTL},
    env::Env,
    flow::shares::Shares,
};

/// The most replays that one token may have under way, or whose answers are kept for it. Each may hold a few megabytes.
const MAX_REPLAYS: usize = 32;

#[derive(Default)]
pub(crate) struct Replays {
    jobs: BTreeMap<FeedQuery, (Job, Claim)>,
    shares: Shares,
}

enum Job {
    Running(Vec<PendingRequest>),
    Ended { answer: Answer, at: Duration },
}

impl Replays {
    /// Answers from a leader's shard, and returns the cost in records.
    pub fn read(&mut self, query: FeedQuery, request: PendingRequest, shard: &Shard, env: &mut Env) -> u32 {
        let mut cost = 0;
        let answer = match self.jobs.remove(&query) {
            Some((Job::Running(mut requests), claim)) => {
                requests.push(request);
                self.jobs.insert(query, (Job::Running(requests), claim));
                return cost;
            }
            Some((Job::Ended { answer, .. }, _)) => answer,
            None => match shard.read_feed(query, env.cluster_config().cluster.0, &mut cost) {
                FeedProgress::Done(answer) => Answer::Feed(answer.into()),
                FeedProgress::NotHere => Answer::Retry(Unavailable::NoOwner),
                FeedProgress::Unfinished(replay)
                    if let Some(claim) = self.shares.claim(request.token, self.jobs.len(), MAX_REPLAYS) =>
                {
                    env.use_archive(ArchiveTask::Replay { query, replay });
                    self.jobs.insert(query, (Job::Running(vec![request]), claim));
                    return cost;
                }
                FeedProgress::Unfinished(_) | FeedProgress::NotYet | FeedProgress::Unarchived => {
                    Answer::Retry(Unavailable::Searching)
                }
            },
        };
        env.output.answer(request.caller, answer);
        cost
    }

    pub fn ended(&mut self, query: FeedQuery, answer: Option<FeedAnswer>, env: &mut Env) {
        let Some((Job::Running(requests), claim)) = self.jobs.remove(&query) else { return };
        let answer = answer.map_or(Answer::Retry(Unavailable::ArchiveUnreadable), |it| Answer::Feed(it.into()));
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
