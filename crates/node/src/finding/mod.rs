//! Answers the queries that list accounts and find payments, and has the driver finish those that need the archive.
//!
//! **Invariant:** a file that cannot be read is "try again", never "there is no such payment".

use ledger::{FindAnswer, FindProgress, FindQuery, Shard};
use wire::{Answer, Unavailable};

use crate::{
    ArchiveTask,
    context::{Context, PendingRequest, errands::Errands},
    env::Env,
};

/// The most errands that one token may have under way, or whose answers are kept for it. Each may hold some megabytes.
const MAX_ERRANDS: usize = 16;

#[derive(Default)]
pub(crate) struct Finder(Errands<FindQuery>);

impl Finder {
    /// Answers from a leader's shard that is up to date, and returns the cost in records.
    pub fn read(&mut self, query: FindQuery, request: PendingRequest, shard: &Shard, cx: &mut Context) -> u32 {
        let (mut cost, env) = (0, &mut cx.env);
        let Some(request) = self.0.join(&query, request, env) else { return cost };
        match shard.find(&query, &mut cost) {
            FindProgress::Done(answer) => env.output.answer(request.caller, Answer::Find(answer.into())),
            FindProgress::NotHere => cx.returned.push(request),
            FindProgress::NotYet => env.output.answer(request.caller, Answer::Retry(Unavailable::Searching)),
            FindProgress::Invalid(why) => env.output.answer(request.caller, Answer::Invalid(why.to_string())),
            FindProgress::Unfinished(errand) => match self.0.begin(query.clone(), request, MAX_ERRANDS, env) {
                Ok(()) => env.use_archive(ArchiveTask::Find { query: query.into(), errand }),
                Err(caller) => env.output.answer(caller, Answer::Retry(Unavailable::SearchesFull)),
            },
        }
        cost
    }

    pub fn ended(&mut self, query: FindQuery, answer: Option<FindAnswer>, env: &mut Env) {
        self.0.end(query, answer.map(|it| Answer::Find(it.into())), env);
    }

    pub fn tick(&mut self, env: &mut Env) {
        self.0.tick(env);
    }
}
