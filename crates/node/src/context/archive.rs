//! The node's dealings with the archive, other than what its leaders write: whether it can be reached, and the
//! searches that read it.
//!
//! **Invariant:** a file that cannot be read is "try again", never "there is no such record".
//!
//! A search may take longer than a caller waits. It goes on meanwhile, and its finding is kept for the retry. That
//! is safe, because a search's question is put so that its answer can never change.

use std::{collections::BTreeMap, time::Duration};

use ledger::{Excerpt, Invalid, Outcome, Progress, Query, QueryResult, Rejection, Search, Shard};
use wire::{Answer, Op, Unavailable};

use super::Context;
use crate::{ArchiveTask, Effect, node::dispatch::PendingRequest};

/// Searches that are under way, or whose findings are kept.
const MOST_SEARCHES: usize = 1024;
/// A search that nobody has asked after for this long is dropped.
const INTEREST: Duration = Duration::from_secs(30);
/// So is a finding. Callers retry sooner.
const KEEP: Duration = Duration::from_secs(1);
/// Between checks of an archive that is in trouble.
const RECHECK: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Archive {
    health: Health,
    searches: BTreeMap<Query, Job>,
}

#[derive(Default)]
struct Health {
    /// None before the first check.
    last: Option<Result<(), String>>,
    is_checking: bool,
    next_check: Duration,
    /// Until then, a read has lately failed. That may be the fault of one file, so it only calls for a check.
    missed_until: Duration,
}

enum Job {
    /// One read is with the driver.
    Reading {
        search: Search,
        requests: Vec<PendingRequest>,
        asked: Duration,
    },
    Ended {
        result: Result<QueryResult, Failure>,
        at: Duration,
    },
}

#[derive(Clone, Copy)]
enum Failure {
    Unreadable,
    /// The file did not have what the link or the bookmark promised.
    Broken(Invalid),
}

impl Archive {
    /// Whether this node has found the cluster's own archive, and has not failed to write to it since.
    pub fn is_reached(&self) -> bool {
        self.health.last == Some(Ok(()))
    }

    /// Whether some caller has lately had to do without it.
    pub fn is_missed(&self, now: Duration) -> bool {
        now < self.health.missed_until
    }

    pub fn trouble(&self) -> Option<String> {
        self.health.last.clone()?.err()
    }
}

impl Context {
    pub fn use_archive(&mut self, task: ArchiveTask) {
        let cluster = self.cluster_config().cluster;
        self.output.effects.push(Effect::Archive(cluster, task));
    }

    pub fn tick_archive(&mut self) {
        let now = self.now;
        let is_in_doubt = !self.archive.is_reached() || self.archive.is_missed(now);
        let health = &mut self.archive.health;
        if self.cluster_config.is_some() && is_in_doubt && !health.is_checking && now >= health.next_check {
            health.is_checking = true;
            self.use_archive(ArchiveTask::Check);
        }
        self.archive.searches.retain(|_, job| match job {
            Job::Reading { requests, .. } => {
                let impatient = requests.extract_if(.., |request| request.deadline <= now);
                impatient.for_each(|request| self.output.answer(request.caller, Answer::Retry(Unavailable::Searching)));
                true
            }
            Job::Ended { at, .. } => now - *at < KEEP,
        });
    }

    pub fn archive_checked(&mut self, result: Result<(), String>) {
        let health = &mut self.archive.health;
        (health.last, health.is_checking, health.next_check) = (Some(result), false, self.now + RECHECK);
    }

    pub fn archive_write_failed(&mut self, reason: String) {
        let health = &mut self.archive.health;
        (health.last, health.next_check) = (Some(Err(reason)), self.now + RECHECK);
    }

    /// Answers a question, or a transfer whose id may have been forgotten. `shard` must be up to date, unless it has
    /// forgotten that id.
    pub fn search(&mut self, query: Query, request: PendingRequest, shard: &Shard) {
        let search = match shard.search(query) {
            Err(_not_owner) => return self.returned.push(request),
            Ok(Err(invalid)) => return self.conclude_search(request, Err(Failure::Broken(invalid))),
            Ok(Ok(Progress::Found(result))) => return self.conclude_search(request, Ok(result)),
            Ok(Ok(Progress::Unfinished(search))) => search,
        };
        let is_full = self.archive.searches.len() >= MOST_SEARCHES;
        match self.archive.searches.get_mut(&search.query()) {
            Some(Job::Reading { requests, asked, .. }) => {
                *asked = self.now;
                requests.push(request);
            }
            Some(Job::Ended { result, .. }) => {
                let result = result.clone();
                // A finding that has been fetched makes room for another search.
                if result.is_ok() {
                    self.archive.searches.remove(&search.query());
                }
                self.conclude_search(request, result);
            }
            None if is_full => self.output.answer(request.caller, Answer::Retry(Unavailable::SearchesFull)),
            None => self.read_for(search, vec![request], self.now),
        }
    }

    pub fn archive_read(&mut self, query: Query, excerpt: Option<Excerpt>) {
        let Some(Job::Reading { search, requests, asked }) = self.archive.searches.remove(&query) else { return };
        let result = match excerpt.map(|excerpt| search.absorb(excerpt)) {
            None => {
                self.archive.health.missed_until = self.now + 3 * RECHECK;
                Err(Failure::Unreadable)
            }
            Some(Err(invalid)) => Err(Failure::Broken(invalid)),
            Some(Ok(Progress::Found(result))) => Ok(result),
            Some(Ok(Progress::Unfinished(_))) if self.now - asked > INTEREST => return,
            Some(Ok(Progress::Unfinished(search))) => return self.read_for(search, requests, asked),
        };
        // Keeping a failure spares a store in trouble from every retry.
        if requests.is_empty() || result.is_err() {
            self.archive.searches.insert(query, Job::Ended { result: result.clone(), at: self.now });
        }
        requests.into_iter().for_each(|request| self.conclude_search(request, result.clone()));
    }

    fn read_for(&mut self, search: Search, requests: Vec<PendingRequest>, asked: Duration) {
        let (query, (file, wanted)) = (search.query(), search.wants());
        self.use_archive(ArchiveTask::Read { query, file, wanted });
        self.archive.searches.insert(query, Job::Reading { search, requests, asked });
    }

    fn conclude_search(&mut self, request: PendingRequest, result: Result<QueryResult, Failure>) {
        let answer = match (result, &request.op) {
            (Ok(QueryResult::Outcome(first)), Op::Pay(transfer)) => {
                let too_old = (Outcome::Rejected(Rejection::IdTooOld), false);
                let (outcome, replayed) = first.map_or(too_old, |first| first.answer(transfer));
                Answer::Paid { outcome, replayed }
            }
            (Ok(result), _) => Answer::Found(result),
            (Err(Failure::Broken(why)), Op::Search(Query::Statement { from: Some(_), .. })) => {
                Answer::Invalid(why.to_string())
            }
            (Err(_), _) => Answer::Retry(Unavailable::ArchiveUnreadable),
        };
        self.output.answer(request.caller, answer);
    }
}
