//! The node's dealings with the archive, other than what its leaders write: whether it can be reached, and the
//! searches that read it.
//!
//! **Invariant:** a file that cannot be read is "try again", never "there is no such record".
//!
//! A search may take longer than a caller waits. It goes on meanwhile, and its finding is kept for the retry. That
//! is safe, because a search's question is put so that its answer can never change.

use std::{collections::BTreeMap, time::Duration};

use ledger::{Excerpt, Finding, Invalid, Outcome, Progress, Question, Rejection, Search, Shard};
use wire::{Answer, Op, Unavailable};

use crate::{ArchiveTask, Effect, context::Context, dispatch::Ask};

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
    searches: BTreeMap<Question, Job>,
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
        asks: Vec<Ask>,
        asked: Duration,
    },
    Ended {
        finding: Result<Finding, Failure>,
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
        let cluster = self.charter().cluster;
        self.output.effects.push(Effect::Archive(cluster, task));
    }

    pub fn tick_archive(&mut self) {
        let now = self.now;
        let is_in_doubt = !self.archive.is_reached() || self.archive.is_missed(now);
        let health = &mut self.archive.health;
        if self.charter.is_some() && is_in_doubt && !health.is_checking && now >= health.next_check {
            health.is_checking = true;
            self.use_archive(ArchiveTask::Check);
        }
        self.archive.searches.retain(|_, job| match job {
            Job::Reading { asks, .. } => {
                let impatient = asks.extract_if(.., |ask| ask.patience_ends <= now);
                impatient.for_each(|ask| self.output.answer(ask.caller, Answer::Retry(Unavailable::Searching)));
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
    pub fn search(&mut self, question: Question, ask: Ask, shard: &Shard) {
        let search = match shard.search(question) {
            Err(_not_owner) => return self.returned.push(ask),
            Ok(Err(invalid)) => return self.conclude_search(ask, Err(Failure::Broken(invalid))),
            Ok(Ok(Progress::Found(finding))) => return self.conclude_search(ask, Ok(finding)),
            Ok(Ok(Progress::Unfinished(search))) => search,
        };
        let is_full = self.archive.searches.len() >= MOST_SEARCHES;
        match self.archive.searches.get_mut(&search.question()) {
            Some(Job::Reading { asks, asked, .. }) => {
                *asked = self.now;
                asks.push(ask);
            }
            Some(Job::Ended { finding, .. }) => {
                let finding = finding.clone();
                // A finding that has been fetched makes room for another search.
                if finding.is_ok() {
                    self.archive.searches.remove(&search.question());
                }
                self.conclude_search(ask, finding);
            }
            None if is_full => self.output.answer(ask.caller, Answer::Retry(Unavailable::SearchesFull)),
            None => self.read_for(search, vec![ask], self.now),
        }
    }

    pub fn archive_read(&mut self, question: Question, excerpt: Option<Excerpt>) {
        let Some(Job::Reading { search, asks, asked }) = self.archive.searches.remove(&question) else { return };
        let finding = match excerpt.map(|excerpt| search.absorb(excerpt)) {
            None => {
                self.archive.health.missed_until = self.now + 3 * RECHECK;
                Err(Failure::Unreadable)
            }
            Some(Err(invalid)) => Err(Failure::Broken(invalid)),
            Some(Ok(Progress::Found(finding))) => Ok(finding),
            Some(Ok(Progress::Unfinished(_))) if self.now - asked > INTEREST => return,
            Some(Ok(Progress::Unfinished(search))) => return self.read_for(search, asks, asked),
        };
        // Keeping a failure spares a store in trouble from every retry.
        if asks.is_empty() || finding.is_err() {
            self.archive.searches.insert(question, Job::Ended { finding: finding.clone(), at: self.now });
        }
        asks.into_iter().for_each(|ask| self.conclude_search(ask, finding.clone()));
    }

    fn read_for(&mut self, search: Search, asks: Vec<Ask>, asked: Duration) {
        let (question, (file, wanted)) = (search.question(), search.wants());
        self.use_archive(ArchiveTask::Read { question, file, wanted });
        self.archive.searches.insert(question, Job::Reading { search, asks, asked });
    }

    fn conclude_search(&mut self, ask: Ask, finding: Result<Finding, Failure>) {
        let answer = match (finding, &ask.op) {
            (Ok(Finding::Outcome(first)), Op::Pay(transfer)) => {
                let too_old = (Outcome::Rejected(Rejection::IdTooOld), false);
                let (outcome, replayed) = first.map_or(too_old, |first| first.answer(transfer));
                Answer::Paid { outcome, replayed }
            }
            (Ok(finding), _) => Answer::Found(finding),
            (Err(Failure::Broken(why)), Op::Search(Question::Statement { from: Some(_), .. })) => {
                Answer::Invalid(why.to_string())
            }
            (Err(_), _) => Answer::Retry(Unavailable::ArchiveUnreadable),
        };
        self.output.answer(ask.caller, answer);
    }
}
