//! Holds the queries of consumers that have caught up, until their keys have a new record. So an idle consumer costs no entry.

use std::time::Duration;

use ledger::{FeedAnswer, Shard};
use wire::Answer;

use crate::{
    context::{PENDING_TIMEOUT, PendingRequest},
    env::Env,
};

/// The queries that are looked at when the shard has new records. Any others are answered at their deadlines.
const MAX_WATCHED: usize = 256;

#[derive(Default)]
pub(crate) struct Watchers {
    pub requests: Vec<PendingRequest>,
    /// The shard's running count of records, at the last review.
    appended: u64,
}

impl Watchers {
    /// Those that have news, or have waited long enough.
    pub fn take_due(&mut self, shard: &Shard, env: &mut Env) -> Vec<PendingRequest> {
        let has_grown = std::mem::replace(&mut self.appended, shard.appended()) != shard.appended();
        let (mut watched, now) = (0..if has_grown { MAX_WATCHED } else { 0 }, env.now);
        let is_due =
            |it: &mut PendingRequest| end_of_wait(it, env) <= now || watched.next().is_some() && has_news(it, shard);
        let due = self.requests.extract_if(.., is_due).collect();
        if let Some(first) = self.requests.iter().map(|it| end_of_wait(it, env)).min() {
            env.wake_by(first);
        }
        due
    }
}

/// All of a node's waits that need a check of their tokens end at the same moments, and so share one.
fn end_of_wait(request: &PendingRequest, env: &Env) -> Duration {
    let beyond_beat = Duration::from_nanos_u128(request.deadline.as_nanos() % PENDING_TIMEOUT.as_nanos());
    request.deadline - if request.needs_token_check(env) { beyond_beat } else { Duration::ZERO }
}

pub(crate) fn has_news(request: &PendingRequest, shard: &Shard) -> bool {
    request.op.feed_query().is_some_and(|query| shard.may_have_news(query.stretch))
}

pub(crate) fn news(has_any: bool) -> Answer {
    Answer::Feed(FeedAnswer::News(has_any).into())
}
