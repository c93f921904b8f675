//! Holds the queries of consumers that have caught up, until their keys have a new record. So an idle consumer costs no entry.

use ledger::{FeedAnswer, Shard};
use wire::Answer;

use crate::{context::PendingRequest, env::Env};

/// The queries that are looked at when the shard has new records. Any others are answered at their deadlines.
const MAX_WATCHED: usize = 256;

#[derive(Default)]
pub(crate) struct Watchers {
    pub requests: Vec<PendingRequest>,
    /// The shard's running count of records, at the last review.
    appended: u64,
}

impl Watchers {
    pub fn push(&mut self, request: PendingRequest, shard: &Shard, env: &mut Env) {
        if has_news(&request, shard) { answer(request, shard, env) } else { self.requests.push(request) }
    }

    pub fn review(&mut self, shard: &Shard, env: &mut Env) {
        let has_grown = std::mem::replace(&mut self.appended, shard.appended()) != shard.appended();
        let (mut watched, now) = (0..if has_grown { MAX_WATCHED } else { 0 }, env.now);
        let is_due = |it: &mut PendingRequest| it.deadline <= now || watched.next().is_some() && has_news(it, shard);
        self.requests.extract_if(.., is_due).for_each(|request| answer(request, shard, env));
        if let Some(first) = self.requests.first() {
            env.wake_by(first.deadline);
        }
    }
}

fn has_news(request: &PendingRequest, shard: &Shard) -> bool {
    request.op.feed_query().is_some_and(|query| shard.may_have_news(query.stretch))
}

fn answer(request: PendingRequest, shard: &Shard, env: &mut Env) {
    let news = FeedAnswer::News(has_news(&request, shard));
    env.output.answer(request.caller, Answer::Feed(news.into()));
}
