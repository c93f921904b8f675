//! Answers the feed's queries, and has the driver finish those that need the archive.
//!
//! **Invariant:** a file that cannot be read is "try again", never "there are no events".
//!
//! A replay's answer is kept for a retry. That is safe, because what a stretch holds can never change.

use ledger::{FeedAnswer, FeedProgress, FeedQuery, Shard};
use wire::{Answer, Unavailable};

use crate::{
    ArchiveTask,
    context::{PendingRequest, errands::Errands},
    env::Env,
};

/// The most replays that one token may have under way, or whose answers are kept for it. Each may hold a few megabytes.
const MAX_REPLAYS: usize = 32;

#[derive(Default)]
pub(crate) struct Replays(Errands<FeedQuery>);

impl Replays {
    /// Answers from a leader's shard, and returns the cost in records.
    pub fn read(&mut self, query: FeedQuery, request: PendingRequest, shard: &Shard, env: &mut Env) -> u32 {
        let mut cost = 0;
        let Some(request) = self.0.join(&query, request, env) else { return cost };
        let searching = Answer::Retry(Unavailable::Searching);
        match shard.read_feed(query, env.cluster_config().cluster.0, &mut cost) {
            FeedProgress::Done(answer) => env.output.answer(request.caller, Answer::Feed(answer.into())),
            FeedProgress::NotHere => env.output.answer(request.caller, Answer::Retry(Unavailable::NoOwner)),
            FeedProgress::Unfinished(replay) => match self.0.begin(query, request, MAX_REPLAYS, env) {
                Ok(()) => env.use_archive(ArchiveTask::Replay { query, replay }),
                Err(caller) => env.output.answer(caller, searching),
            },
            FeedProgress::NotYet | FeedProgress::Unarchived => env.output.answer(request.caller, searching),
        }
        cost
    }

    pub fn ended(&mut self, query: FeedQuery, answer: Option<FeedAnswer>, env: &mut Env) {
        self.0.end(query, answer.map(|it| Answer::Feed(it.into())), env);
    }

    pub fn tick(&mut self, env: &mut Env) {
        self.0.tick(env);
    }
}
