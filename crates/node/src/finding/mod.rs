//! Answers the queries that list accounts and find payments, and has the driver finish those that need the archive.
//!
//! **Invariant:** a file that cannot be read is "try again", never "there is no such payment". And a list's accounts are read after
//! its request came: only their past balances, which cannot change, are taken from an earlier request's errand.

use std::{collections::BTreeMap, time::Duration};

use ledger::{Errand, FindAnswer, FindProgress, FindQuery, Recall, Shard};
use wire::{Answer, Unavailable};

use crate::{
    ArchiveTask,
    context::{Context, PendingRequest, errands::Errands},
    env::Env,
};

/// The most errands that one token may have under way, or whose answers are kept for it. Each may hold some megabytes.
const MAX_ERRANDS: usize = 16;
/// A caller's clock may be this far ahead of the cluster's, so it is worth waiting for such a time.
const MAX_WAIT: Duration = Duration::from_secs(3);

const FUTURE: &str = "that time has not come yet, by the cluster's clocks; give one in the past";

#[derive(Default)]
pub(crate) struct Finder {
    errands: Errands<FindQuery>,
    /// For each running recall that a request has joined, the accounts as the last such request found them.
    relisted: BTreeMap<FindQuery, Box<Recall>>,
}

impl Finder {
    /// Answers from a leader's shard that is up to date, and returns the cost in records.
    pub fn read(&mut self, query: FindQuery, request: PendingRequest, shard: &Shard, cx: &mut Context) -> u32 {
        let (mut cost, env) = (0, &mut cx.env);
        // A node that has no date cannot tell that a time is still to come.
        let is_future =
            |at| cx.clock.latest_possible().is_some_and(|now| at > now.max(shard.present().date()).plus(MAX_WAIT));
        match shard.find(&query, &mut cost) {
            FindProgress::Done(answer) => env.output.answer(request.caller, Answer::Find(answer.into())),
            FindProgress::NotHere => cx.returned.push(request),
            FindProgress::NotYet(at) if is_future(at) => {
                env.output.answer(request.caller, Answer::Invalid(FUTURE.into()))
            }
            FindProgress::NotYet(_) => env.output.answer(request.caller, Answer::Retry(Unavailable::Searching)),
            FindProgress::Unfinished(errand) => self.pursue(query, errand, request, env),
        }
        cost
    }

    /// Begins the errand, unless an earlier request has.
    fn pursue(&mut self, query: FindQuery, errand: Errand, request: PendingRequest, env: &mut Env) {
        if !self.errands.is_running(&query) && self.errands.kept(&query).is_none() {
            return match self.errands.begin(query.clone(), request, MAX_ERRANDS, env) {
                Ok(()) => env.use_archive(ArchiveTask::Find { query: query.into(), errand }),
                Err(caller) => env.output.answer(caller, Answer::Retry(Unavailable::SearchesFull)),
            };
        }
        match (errand, self.errands.kept(&query)) {
            (Errand::Recall(recall), Some(Answer::Find(kept))) => **kept = recall.finish_from(kept),
            (Errand::Recall(recall), None) => _ = self.relisted.insert(query.clone(), recall),
            _ => {}
        }
        assert!(self.errands.join(&query, request, env).is_none(), "a request found no errand to join");
    }

    pub fn ended(&mut self, query: FindQuery, mut answer: Option<FindAnswer>, env: &mut Env) {
        if let Some(recall) = self.relisted.remove(&query) {
            answer = answer.map(|earlier| recall.finish_from(&earlier));
        }
        self.errands.end(query, answer.map(|it| Answer::Find(it.into())), env);
    }

    pub fn tick(&mut self, env: &mut Env) {
        self.errands.tick(env);
    }
}
