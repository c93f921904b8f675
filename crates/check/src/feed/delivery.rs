//! Matches a chain's events with the calls that caused them. Each confirmed change must have its event, in time for any page that
//! claims to have caught up with it, and each event must have a call.
//!
//! A drill has tens of millions of events, so only a digest of each is kept.

use std::{borrow::Cow, collections::BTreeSet};

use types::{AccountId, Effects, Fact, HoldEnd, Outcome, Record, Ruling, Terms, Transfer, TransferId, digest};

use super::{Chain, FeedPage};
use crate::{History, Payment, Promise, Settlement, Time, Verdict, Violation};

/// What a call and its event both show.
#[derive(Debug, serde::Serialize)]
enum Cause<'a> {
    /// A debit, or the opening of a hold.
    Payment(Transfer, Cow<'a, Terms>),
    /// The sequence number and the balance after a debit.
    Outcome(AccountId, TransferId, u64, u64),
    Credit(Transfer, Cow<'a, Terms>),
    /// What a debit, a hold or a credit has done to this account beyond its amount. The other causes leave that out.
    Effects(AccountId, Transfer, &'a Effects),
    Opening(AccountId, types::Currency),
    Freeze(AccountId, u64, bool),
    Release(AccountId, TransferId),
    Closure(AccountId),
}

impl Cause<'_> {
    /// A supply and an expiry have no call, and the end of a captured hold goes with its debit.
    fn all(event: &Record) -> impl Iterator<Item = Cause<'_>> {
        let (account, transfer) = (event.account(), event.transfer);
        let own = match event.fact {
            // No answer says how many refunds a payment has had.
            Fact::Debited(..) if event.ruling().refunds > 0 => Some(Cause::Payment(
                transfer,
                Cow::Owned(bare(event.terms()).ruled(Ruling { refunds: 0, ..event.ruling() })),
            )),
            Fact::Debited(..) | Fact::Held => Some(Cause::Payment(transfer, bare(event.terms()))),
            Fact::Closed => Some(Cause::Closure(account)),
            Fact::Credited(_) => Some(Cause::Credit(transfer, bare(event.terms()))),
            Fact::Opened(currency) if !account.is_reserve() => Some(Cause::Opening(account, currency)),
            Fact::HoldClosed(HoldEnd::Released) => Some(Cause::Release(account, transfer.id)),
            _ => event.version().map(|version| Cause::Freeze(account, version, event.fact == Fact::Frozen)),
        };
        let debit = event.entry().filter(|_| matches!(event.fact, Fact::Debited(..)));
        let effects = event.terms.as_deref().map(|terms| Cause::Effects(account, transfer, terms.effects()));
        own.into_iter()
            .chain(effects)
            .chain(debit.map(|entry| Cause::Outcome(account, transfer.id, entry.sequence, entry.balance)))
    }

    fn account(&self) -> AccountId {
        match *self {
            Cause::Payment(Transfer { from: account, .. }, _) | Cause::Credit(Transfer { to: account, .. }, _) => {
                account
            }
            Cause::Outcome(account, ..) | Cause::Effects(account, ..) | Cause::Opening(account, _) => account,
            Cause::Freeze(account, ..) | Cause::Release(account, _) | Cause::Closure(account) => account,
        }
    }
}

fn bare(terms: &Terms) -> Cow<'_, Terms> {
    if terms.rules().extras.is_none() { Cow::Borrowed(terms) } else { Cow::Owned(terms.clone().without_effects()) }
}

/// When a change was committed, as far as its caller knows.
#[derive(Clone, Copy)]
enum Commit {
    Perhaps,
    Between(Time, Time),
}

pub(super) struct Owed {
    chain: Chain,
    /// The digest of each cause, the number of its page, and whether a call has claimed it.
    delivered: Vec<(u64, u32, bool)>,
    /// For each page: all that was committed before this time was owed by the pages before it.
    due: Vec<Time>,
    /// When the first page was asked for, and when it came.
    first: Option<(Time, Time)>,
    has_caught_up: bool,
    /// The payer and id of each transfer that was never answered, and whose amount the ledger decides.
    of_any_amount: BTreeSet<(AccountId, TransferId)>,
}

impl Owed {
    pub fn new(chain: Chain) -> Owed {
        Owed {
            chain,
            delivered: Vec::new(),
            due: vec![Time(0)],
            first: None,
            has_caught_up: false,
            of_any_amount: BTreeSet::new(),
        }
    }

    pub fn deliver(&mut self, event: &Record) {
        let page = self.due.len() as u32 - 1;
        // A payment that got no answer explains any outcome.
        self.delivered.extend(
            Cause::all(event).map(|it| (digest(&it), page, matches!(it, Cause::Outcome(..) | Cause::Effects(..)))),
        );
    }

    pub fn end_page(&mut self, page: &FeedPage) {
        self.first.get_or_insert((page.asked, page.answered));
        self.due.push(if page.caught_up { page.asked } else { self.due[self.due.len() - 1] });
        self.has_caught_up = page.caught_up;
    }

    pub fn end_chain(&mut self, verdict: &mut Verdict) {
        self.delivered.sort_unstable();
        if !self.has_caught_up {
            verdict.report(Violation::new(Promise::FeedDelivers, "a consumer never caught up".into(), [self.chain]));
        }
    }

    pub fn claim_all(&mut self, history: &History, verdict: &mut Verdict) {
        history.payments.iter().for_each(|payment| self.claim_payment(payment, verdict));
        // An answer does not say whether it was this call that opened the account or made the version.
        let is_recorded = !self.chain.has_old_history;
        let between = |start, end| if is_recorded { Commit::Between(start, end) } else { Commit::Perhaps };
        for open in history.opens.iter().filter(|open| open.answer.is_none_or(|(_, exists)| exists)) {
            let commit = open.answer.map_or(Commit::Perhaps, |(at, _)| between(Time(0), at));
            self.claim(Cause::Opening(open.account, open.currency), commit, verdict);
        }
        for freeze in &history.freezes {
            let commit = match freeze.answer {
                None => Commit::Perhaps,
                Some((at, Some(Ok(_)))) => between(Time(0), at),
                Some(_) => continue,
            };
            let change = freeze.change;
            self.claim(Cause::Freeze(change.account, change.version.wrapping_add(1), change.frozen), commit, verdict);
        }
        for release in &history.releases {
            let has_closed = release.answer.filter(|&(_, was_open)| was_open);
            let commit = has_closed.map_or(Commit::Perhaps, |(at, _)| between(release.start, at));
            self.claim(Cause::Release(release.account, release.id), commit, verdict);
        }
    }

    fn claim_payment(&mut self, payment: &Payment, verdict: &mut Verdict) {
        let (transfer, terms) = (payment.transfer, payment.terms());
        let (mut debited, mut credited) = (Commit::Perhaps, Commit::Perhaps);
        if terms.rules().closes && payment.answer.is_none_or(|paid| !matches!(paid.outcome, Outcome::Rejected(_))) {
            let commit = payment.answer.map_or(Commit::Perhaps, |paid| Commit::Between(Time(0), paid.at));
            self.claim(Cause::Closure(transfer.from), commit, verdict);
        }
        if payment.answer.is_none() && (terms.may_pay_less() || terms.rules().partial) {
            self.of_any_amount.insert((transfer.from, transfer.id));
        }
        if let Some(paid) = payment.answer {
            let start = if paid.replayed { Time(0) } else { payment.start };
            debited = Commit::Between(start, paid.at);
            match paid.outcome {
                Outcome::Rejected(_) | Outcome::NothingSwept { .. } => return,
                Outcome::Held { .. } => {}
                Outcome::Committed { sequence, balance, receipt } => {
                    self.claim(Cause::Outcome(transfer.from, transfer.id, sequence, balance), debited, verdict);
                    credited = match (receipt, payment.settlement) {
                        (None, _) => debited,
                        (_, Settlement::Known(at)) => Commit::Between(start, at),
                        _ => Commit::Between(start, Time::NEVER),
                    };
                }
            }
        }
        self.claim(Cause::Payment(transfer, bare(terms)), debited, verdict);
        if !terms.is_empty() {
            self.claim(Cause::Effects(transfer.from, transfer, terms.effects()), debited, verdict);
        }
        for (leg, terms) in terms.credits(transfer).filter(|_| terms.opens_hold().is_none()) {
            self.claim(Cause::Credit(leg, bare(&terms)), credited, verdict);
            if !terms.is_empty() {
                self.claim(Cause::Effects(leg.to, leg, terms.effects()), credited, verdict);
            }
        }
    }

    fn claim(&mut self, cause: Cause, commit: Commit, verdict: &mut Verdict) {
        if !self.chain.prefix.contains(cause.account().key()) {
            return;
        }
        let wanted = digest(&cause);
        let first = self.delivered.partition_point(|it| it.0 < wanted);
        let mut page = None;
        for (_, number, is_claimed) in self.delivered[first..].iter_mut().take_while(|it| it.0 == wanted) {
            (page, *is_claimed) = (Some(*number as usize), true);
        }
        let Commit::Between(earliest, latest) = commit else { return };
        let (asked, answered) = self.first.filter(|_| self.chain.starts_now).unwrap_or_default();
        let (promise, what) = match page {
            None if earliest >= answered => (Promise::FeedDelivers, "a confirmed change has no event"),
            Some(_) if latest < asked => (Promise::FeedDelivers, "a chain from now has an earlier change"),
            Some(page) if latest < self.due[page] => (Promise::FeedComplete, "a page had caught up without an event"),
            _ => return,
        };
        verdict.report(Violation::new(promise, what.into(), [cause]));
    }

    /// `events` are gone through only if some have no call.
    pub fn report_unclaimed(mut self, events: impl Iterator<Item = Record>, verdict: &mut Verdict) {
        self.delivered.retain(|&(.., is_claimed)| !is_claimed);
        let is_unclaimed = |cause: Cause| self.delivered.binary_search_by_key(&digest(&cause), |it| it.0).is_ok();
        let events = events.filter(|event| !self.of_any_amount.contains(&(event.transfer.from, event.transfer.id)));
        for event in events.filter(|event| Cause::all(event).any(is_unclaimed)).take(self.delivered.len()) {
            verdict.report(Violation::new(Promise::FeedCommitted, "no call explains an event".into(), [event]));
        }
    }
}
