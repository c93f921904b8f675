//! The back office: callers that page through accounts, past balances and searches, and set labels, while all else goes on.
//! They use the library's own [`Listing`] and [`Seeking`], and pause between pages, so that records and keys move meanwhile.

use std::{ops::ControlFlow, time::Duration};

use check::{Finding, Inquiry};
use client::{AccountList, Ask, Error, Listing, Reply, Seeking};
use ledger::{
    AccountFilter, AccountId, FindAnswer, FindQuery, Label, Labels, Listed, PaymentSearch, SearchTerm, SetLabels,
    Timestamp,
};
use rand::{Rng, rngs::SmallRng, seq::IteratorRandom};

use super::{pick, span};
use crate::{Failure, World};

const CLERKS: usize = 4;
/// How often they look whether their calls have been answered.
const POLL: Duration = Duration::from_millis(15);
/// With no faults, every job has ended within this time.
const FINISHED_WITHIN: Duration = Duration::from_secs(120);

pub struct Clerks {
    rng: SmallRng,
    due: Duration,
    jobs: Vec<Job>,
    done: Vec<Inquiry>,
}

struct Job {
    start: Duration,
    client: usize,
    /// The calls that it waits for.
    calls: Vec<usize>,
    task: Task,
}

enum Task {
    List(AccountList, Option<Timestamp>, Listing, Vec<Listed>),
    Search(PaymentSearch, Seeking, Vec<ledger::FoundPayment>),
    /// With whether it goes on to set the account's labels.
    Read(AccountId, bool),
    Label(SetLabels),
}

impl Clerks {
    pub fn new(rng: SmallRng) -> Clerks {
        Clerks { rng, due: Duration::ZERO, jobs: Vec::new(), done: Vec::new() }
    }

    pub fn due(&self) -> Duration {
        self.due
    }

    pub fn act(&mut self, world: &mut World) -> Result<(), Failure> {
        if world.now() < self.due {
            return Ok(());
        }
        self.due = world.now() + POLL;
        self.advance(world)?;
        if self.jobs.len() < CLERKS
            && self.rng.random_ratio(1, 4)
            && let Some(task) = self.choose(world)
        {
            self.begin(task, world)?;
        }
        Ok(())
    }

    /// For a world that has finished. It ends the open jobs, asks for a last list, and judges all that was found.
    pub fn judge(&mut self, world: &mut World) -> Result<(), Failure> {
        self.finish(world)?;
        let last = self.list(AccountFilter::default(), Some(world.date().minus(Duration::from_secs(5))));
        self.begin(last, world)?;
        self.finish(world)?;
        world.await_archive(super::ARCHIVED_WITHIN)?;
        let verdict =
            check::check_findings(&self.done, &world.history(), &world.archived_records(), world.may_be_misdated());
        verdict.violations.into_iter().next().map_or(Ok(()), |it| Err(Failure::History(it)))
    }

    /// For a world that was restored from theirs. Its labels must be some that were set, and no older than those that are `owed`.
    pub fn check_carried_over(&mut self, new: &mut World, owed: impl Fn(AccountId) -> u64) -> Result<(), Failure> {
        let asked =
            self.jobs.drain(..).filter_map(|job| if let Task::Label(change) = job.task { Some(change) } else { None });
        let asked = Vec::from_iter(asked.chain(self.done.iter().filter_map(|it| match &it.finding {
            Finding::Labelled(change, _) => Some(change.clone()),
            _ => None,
        })));
        let list = self.list(AccountFilter::default(), None);
        self.begin(list, new)?;
        self.finish(new)?;
        let Some(Finding::Accounts(.., accounts)) = self.done.pop().map(|it| it.finding) else {
            unreachable!("no list was made")
        };
        let is_wrong = |Listed { account, labelling, .. }: &&Listed| {
            let has_made = |it: &SetLabels| {
                (it.account, it.version + 1, &it.labels) == (account.id, labelling.version, &labelling.labels)
            };
            labelling.version < owed(account.id) || labelling.version > 0 && !asked.iter().any(has_made)
        };
        accounts
            .iter()
            .find(is_wrong)
            .map_or(Ok(()), |it| Err(Failure::Misrecorded(format!("labels are lost in {it:?}"))))
    }

    /// The highest version of each account's labels that a change was told of before this time.
    pub fn confirmed(&self, by: Duration) -> impl Fn(AccountId) -> u64 + use<> {
        let made =
            Vec::from_iter(self.done.iter().filter(|it| it.end < by.into()).filter_map(|it| match &it.finding {
                Finding::Labelled(change, Ok(version)) => Some((change.account, *version)),
                _ => None,
            }));
        move |account| made.iter().filter(|it| it.0 == account).map(|it| it.1).max().unwrap_or(0)
    }

    fn finish(&mut self, world: &mut World) -> Result<(), Failure> {
        let deadline = world.now() + FINISHED_WITHIN;
        while let Some(job) = self.jobs.first() {
            if world.now() > deadline {
                return Err(Failure::Stuck(format!("no answer to {:?}", world.calls()[job.calls[0]])));
            }
            world.run_for(POLL)?;
            self.advance(world)?;
        }
        Ok(())
    }

    fn choose(&mut self, world: &World) -> Option<Task> {
        // Half the time one of the latest, whose record is about to move to a file.
        let payments = world.calls().iter().rev().filter(|it| it.reply.is_some()).filter_map(|it| it.ask.payment());
        let (transfer, terms, _) = payments.take(pick(&mut self.rng, &[4, usize::MAX])).choose(&mut self.rng)?;
        let search = |term, rng: &mut SmallRng| {
            let search = PaymentSearch { limit: pick(rng, &[2, 20]), ..PaymentSearch::new(term) };
            Task::Search(search.clone(), Seeking::new(search, rng.random()), Vec::new())
        };
        Some(match self.rng.random_range(0..10) {
            0 => {
                let filter = AccountFilter { currency: None, label: self.rng.random_bool(0.5).then(|| self.label()) };
                self.list(filter, None)
            }
            1 | 2 => {
                let at = transfer.id.date().min(world.date()).minus(span(&mut self.rng, 1, 2000));
                self.list(AccountFilter::default(), Some(at))
            }
            3 => search(SearchTerm::Rejected(transfer.from), &mut self.rng),
            4..7 => {
                let reference = terms.reference.clone().map(SearchTerm::Reference);
                search(reference.unwrap_or(SearchTerm::Key(transfer.id)), &mut self.rng)
            }
            _ => Task::Read(transfer.from, self.rng.random_ratio(2, 3)),
        })
    }

    fn list(&mut self, filter: AccountFilter, at: Option<Timestamp>) -> Task {
        let list = AccountList { filter, limit: pick(&mut self.rng, &[3, 10, 1000]), ..AccountList::default() };
        Task::List(list.clone(), at, Listing::new(list.scan(at)), Vec::new())
    }

    fn label(&mut self) -> Label {
        pick(&mut self.rng, &["tier=gold", "tier=tin"]).parse().expect("a valid label")
    }

    fn begin(&mut self, task: Task, world: &mut World) -> Result<(), Failure> {
        let asks = match &task {
            Task::List(_, _, listing, _) => vec![listing.ask()],
            Task::Search(_, seeking, _) => seeking.asks(),
            Task::Read(account, _) => vec![Ask::Find(FindQuery::Account(*account, None).into())],
            Task::Label(change) => vec![Ask::SetLabels(change.clone().into())],
        };
        let client = self.rng.random_range(0..world.shape().clients);
        self.send(Job { start: world.now(), client, calls: Vec::new(), task }, asks, world)
    }

    fn send(&mut self, job: Job, asks: Vec<Ask>, world: &mut World) -> Result<(), Failure> {
        let calls = asks.into_iter().map(|ask| world.ask(job.client, ask)).collect::<Result<_, _>>()?;
        self.jobs.push(Job { calls, ..job });
        Ok(())
    }

    fn advance(&mut self, world: &mut World) -> Result<(), Failure> {
        for mut job in std::mem::take(&mut self.jobs) {
            let replies: Option<Vec<_>> = job.calls.iter().map(|&call| world.calls()[call].reply.clone()).collect();
            let Some(replies) = replies else {
                self.jobs.push(job);
                continue;
            };
            let end = replies.iter().map(|(at, _)| *at).max().unwrap_or_default().into();
            match self.hear(&mut job.task, replies.into_iter().map(|(_, reply)| reply).collect(), world)? {
                ControlFlow::Continue(asks) => self.send(job, asks, world)?,
                ControlFlow::Break(finding) => {
                    self.done.extend(finding.map(|finding| Inquiry { start: job.start.into(), end, finding }))
                }
            }
        }
        Ok(())
    }

    /// Gives the task's next calls, or else what it has found. That is nothing if its time is ahead of a shard's clock.
    fn hear(
        &mut self,
        task: &mut Task,
        mut replies: Vec<Reply>,
        world: &mut World,
    ) -> Result<ControlFlow<Option<Finding>, Vec<Ask>>, Failure> {
        let senseless = |error: Error| Failure::Senseless(format!("{error:?} to a list or a search"));
        Ok(ControlFlow::Break(Some(match task {
            Task::List(list, at, listing, found) => {
                let page = match listing.hear(replies.remove(0)) {
                    ControlFlow::Continue(ask) => return Ok(ControlFlow::Continue(vec![ask])),
                    ControlFlow::Break(Err(Error::Invalid(_))) if at.is_some() && world.may_be_misdated() => {
                        return Ok(ControlFlow::Break(None));
                    }
                    ControlFlow::Break(page) => page.map_err(senseless)?,
                };
                found.extend(page.accounts);
                list.cursor = page.next;
                if list.cursor.is_some() {
                    *listing = Listing::new(list.scan(*at));
                    return Ok(ControlFlow::Continue(vec![listing.ask()]));
                }
                Finding::Accounts(list.filter.clone(), *at, std::mem::take(found))
            }
            Task::Search(search, seeking, found) => {
                let Some(page) = seeking.hear(replies).map_err(senseless)? else {
                    return Ok(ControlFlow::Continue(seeking.asks()));
                };
                found.extend(page.payments);
                search.before = page.next;
                if search.before.is_some() {
                    *seeking = Seeking::new(search.clone(), self.rng.random());
                    return Ok(ControlFlow::Continue(seeking.asks()));
                }
                Finding::Payments(search.term.clone(), std::mem::take(found))
            }
            &mut Task::Read(account, goes_on) => {
                let Reply::Find(answer) = replies.remove(0) else { unreachable!("each ask has its own kind of reply") };
                let FindAnswer::Account(details) = *answer.map_err(senseless)? else {
                    unreachable!("each query has its own answer")
                };
                if let Some(version) = details.as_ref().filter(|_| goes_on).map(|it| it.labelling.version) {
                    let labels = Labels::new(self.rng.random_ratio(3, 4).then(|| self.label())).expect("valid labels");
                    let change = SetLabels { account, labels, version, nonce: self.rng.random() };
                    // A rival, or a duplicate.
                    let nonce = pick(&mut self.rng, &[change.nonce, !change.nonce]);
                    self.begin(Task::Label(SetLabels { nonce, ..change.clone() }), world)?;
                    self.begin(Task::Label(change), world)?;
                }
                Finding::Account(account, details)
            }
            Task::Label(change) => match replies.remove(0) {
                Reply::Find(Ok(answer)) if let FindAnswer::LabelsVersion(Some(version)) = *answer => {
                    Finding::Labelled(change.clone(), Ok(version))
                }
                Reply::Find(Err(Error::OtherVersion(version))) => Finding::Labelled(change.clone(), Err(version)),
                other => return Err(Failure::Senseless(format!("{other:?} to {change:?}"))),
            },
        })))
    }
}
