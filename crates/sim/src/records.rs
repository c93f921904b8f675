//! Checks the archive, and every statement and look-up, against what payers were told.

use std::{
    collections::{BTreeMap, HashSet},
    time::Duration,
};

use check::Rulebook;
use client::{Ask, Reply};
use ledger::{
    AccountId, Bookmark, Fact, Instruction, Outcome, Page, Period, PocketName, Query, Record, Rejection, Transfer,
    TransferId, Wallet,
};
use wire::Stage;

use crate::{Call, Failure, World};

/// The archive with its repeats taken out, as an analyst reads it.
#[derive(Default)]
struct Records {
    entries: BTreeMap<(AccountId, u64), Record>,
    outcomes: BTreeMap<(AccountId, TransferId), Record>,
    marks: HashSet<Transfer>,
}

/// How far a key's date may be ahead of the time at which it is taken.
const MAX_KEY_LEAD: Duration = Duration::from_secs(10);

impl World {
    /// For a world that has finished. Its history has been checked, so the payers' answers are the truth.
    /// It must have archived everything `within` this time.
    pub fn check_records(&mut self, within: Duration) -> Result<(), Failure> {
        self.await_archive(within)?;
        let records = Records::of(self.archived_records().into_iter()).map_err(Failure::Misrecorded)?;
        self.check_dates(&records)?;
        self.check_captures(&records)?;
        self.check_tokens(&records)?;
        let wrong = self.calls().iter().find(|call| !records.agree_with(call, self.calls()));
        wrong.map_or(Ok(()), |call| Err(Failure::Misrecorded(format!("the archive disagrees with {call:?}"))))
    }

    /// No outcome may be dated before the first call for it was made, nor after its answer, nor long before its key.
    /// A hold's lifetime counts from that date.
    fn check_dates(&self, records: &Records) -> Result<(), Failure> {
        let mut seen = HashSet::new();
        for call in self.calls() {
            let Some(key) = key_of(call) else { continue };
            if seen.insert(key)
                && let Some((record, earliest)) = records.outcomes.get(&key).zip(self.earliest_date(call.start))
                && record.at < earliest
            {
                return Err(Failure::Misrecorded(format!("{record:?} is dated before {call:?} was made")));
            }
            let answered = call.reply.as_ref().filter(|_| call.paid().is_some());
            if let Some((record, latest)) =
                records.outcomes.get(&key).zip(answered.and_then(|it| self.latest_date(it.0)))
                && record.at.max(key.1.date().minus(MAX_KEY_LEAD)) > latest
            {
                return Err(Failure::Misrecorded(format!(
                    "{record:?} or its key is dated after {call:?} was answered"
                )));
            }
        }
        Ok(())
    }

    /// An outcome must name the token of the call that was told of it as new. Those of format 5 name none.
    fn check_tokens(&self, records: &Records) -> Result<(), Failure> {
        for call in self.calls() {
            if let Some((record, paid)) = key_of(call).and_then(|key| records.outcomes.get(&key)).zip(call.paid())
                && (!paid.replayed && record.outcome() == Some(paid.outcome))
                && let Some(token) = record.token.if_any()
                && token != call.token.if_any().unwrap_or_else(|| self.own_token(call.client))
            {
                return Err(Failure::Misrecorded(format!("{record:?} names another token than that of {call:?}")));
            }
        }
        Ok(())
    }

    /// No capture may be paid in an entry from its hold's date on, or if it was first asked for after that date.
    fn check_captures(&self, records: &Records) -> Result<(), Failure> {
        let (mut seen, mut holds) = (HashSet::new(), BTreeMap::new());
        for call in self.calls() {
            if let (Ask::Hold(hold) | Ask::HoldWith(hold, _), Some((_, Reply::Held(Ok(held))))) =
                (&call.ask, &call.reply)
            {
                holds.entry((hold.account, hold.id)).or_insert(held.expires);
            }
            if let Some((transfer, terms, _)) = call.ask.payment()
                && seen.insert((transfer.from, transfer.id))
                && let Some(&expires) = terms.captures_hold().and_then(|id| holds.get(&(transfer.from, id)))
                && let Some(record) = records.outcomes.get(&(transfer.from, transfer.id))
                && record.entry().is_some()
                && (record.at >= expires || self.earliest_date(call.start) > Some(expires))
            {
                return Err(Failure::Misrecorded(format!("{call:?} captured a hold that was overdue")));
            }
        }
        Ok(())
    }

    /// Runs until every record is in the archive.
    pub(crate) fn await_archive(&mut self, within: Duration) -> Result<(), Failure> {
        let deadline = self.now() + within;
        while self.may_have_unarchived() {
            if self.now() > deadline {
                return Err(Failure::Stuck("some records never reach the archive".into()));
            }
            self.run_for(Duration::from_millis(100))?;
        }
        Ok(())
    }

    /// A replica counts only the records that it serves, and nobody serves those of a half that is sealed.
    fn may_have_unarchived(&self) -> bool {
        self.census().iter().any(|(_, it)| it.unarchived > 0 || matches!(it.handoff, Some((_, Stage::Sealed))))
    }
}

/// The payer and the key, if the call asks for a payment or a hold.
fn key_of(call: &Call) -> Option<(AccountId, TransferId)> {
    match &call.ask {
        Ask::Hold(hold) | Ask::HoldWith(hold, _) => Some((hold.account, hold.id)),
        ask => ask.payment().map(|(transfer, ..)| (transfer.from, transfer.id)),
    }
}

impl Records {
    fn of(rows: impl Iterator<Item = Record>) -> Result<Records, String> {
        let mut records = Records::default();
        for record in rows {
            let (account, id) = (record.account(), record.transfer.id);
            let entry =
                record.entry().and_then(|entry| records.entries.insert((account, entry.sequence), record.clone()));
            let outcome = record.outcome().and_then(|_| records.outcomes.insert((account, id), record.clone()));
            records.marks.extend((record.fact == Fact::Refunded).then_some(record.transfer));
            if let Some(other) = [entry, outcome].into_iter().flatten().find(|other| *other != record) {
                return Err(format!("{record:?} contradicts {other:?}"));
            }
        }
        let (mut owed, mut credited, mut marks) = (Vec::new(), Vec::new(), HashSet::new());
        let mut books = BTreeMap::<AccountId, Rulebook>::new();
        for (&(account, sequence), record) in &records.entries {
            let before = if sequence == 1 { Some(0) } else { records.balance(account, sequence - 1) };
            if before.and_then(|it| it.checked_add_signed(record.signed_amount())) != records.balance(account, sequence)
            {
                return Err(format!("{record:?} does not follow from the entry before it"));
            }
            match record.fact {
                Fact::Debited(entry, _) => {
                    let kept = books.entry(account).or_default().take(
                        record.transfer,
                        record.terms(),
                        sequence,
                        entry.balance,
                    );
                    kept.map_err(|(_, what)| format!("in {record:?}, the account {what}"))?;
                    owed.extend(record.terms().credits(record.transfer));
                    marks.extend(record.terms().refund_of.map(|id| Transfer { id, ..record.transfer }));
                }
                Fact::Credited(_) => {
                    let debit = records.outcomes.get(&(record.transfer.from, record.transfer.id));
                    let kept = &record.terms().breakdown;
                    let payment = debit.and_then(|it| records.outcomes.get(&(it.transfer.to, it.terms().refund_of?)));
                    // Earlier formats keep less. What is kept must be true.
                    let claimed = kept.as_ref().map(|it| it.traces.clone()).unwrap_or_default();
                    let hold = claimed.hold.and(debit).and_then(|it| it.terms().captures_hold());
                    let opening =
                        claimed.opening.and(hold).and_then(|id| records.outcomes.get(&(record.transfer.from, id)));
                    let replaced = |extras: &ledger::Extras| {
                        ledger::Opening::of(records.outcomes.get(&(record.transfer.from, extras.replaces?))?)
                    };
                    let first = opening.and_then(|it| replaced(it.terms().extras()));
                    let chain = std::iter::successors(first, |it| replaced(&it.extras));
                    let traces = ledger::Traces {
                        caps: debit.filter(|_| !claimed.caps.is_empty()).map_or(&[][..], |it| it.terms().caps()).into(),
                        replaced: chain.take(claimed.replaced.len()).collect(),
                        refunded_amount: claimed.refunded_amount.and(payment).map(|it| it.transfer.amount),
                        hold,
                        opening: opening.and_then(|it| Some((it.transfer.amount, it.terms().opens_hold()?))),
                        opening_expires: opening.map(|it| it.terms().expiry(it.at)),
                        opening_reference: opening.and_then(|it| it.terms().reference.clone()),
                        opening_extras: opening.and_then(|it| it.terms().rules().extras.clone()),
                        effects: debit.map(Record::effects).filter(|it| !it.is_empty()).map(|it| it.clone().into()),
                    };
                    if kept.is_some() && *kept != debit.and_then(|it| it.terms().breakdown_of(it.transfer, traces)) {
                        return Err(format!("{record:?} has another breakdown than {debit:?}"));
                    }
                    credited.push((record.transfer, record.clone().without_breakdown().terms().clone()))
                }
                _ => {}
            }
        }
        // A statement that shows a breakdown then disagrees with them.
        records.entries.values_mut().for_each(|entry| *entry = entry.clone().without_breakdown());
        for credits in [&mut owed, &mut credited] {
            credits.sort_by_key(|(leg, terms)| (leg.id, leg.from, leg.to, leg.amount, terms.refund_of));
        }
        let mismatch = |&at: &usize| owed.get(at) != credited.get(at);
        if let Some(at) = (0..owed.len().max(credited.len())).find(mismatch) {
            return Err(format!("the debits owe {:?} where the credits have {:?}", owed.get(at), credited.get(at)));
        }
        (marks == records.marks).then_some(records).ok_or_else(|| "refunds and their marks do not pair up".into())
    }

    fn balance(&self, account: AccountId, sequence: u64) -> Option<u64> {
        Some(self.entries.get(&(account, sequence))?.entry()?.balance)
    }

    fn entries_through(&self, account: AccountId, sequence: u64) -> impl Iterator<Item = &Record> {
        self.entries.range((account, 0)..=(account, sequence)).map(|(_, entry)| entry)
    }

    fn agree_with(&self, call: &Call, calls: &[Call]) -> bool {
        match (&call.ask, call.reply.as_ref().map(|(_, reply)| reply)) {
            (ask, _) if let Some((transfer, terms, _)) = ask.payment() => {
                let first = self.outcomes.get(&(transfer.from, transfer.id));
                call.paid().zip(first).is_some_and(|(paid, first)| {
                    let ((outcome, is_its_own), ruling) = (first.answer(&transfer, terms), first.ruling());
                    let has_pocket = || {
                        made_before(call, calls)
                            .any(|(account, name)| (account, Some(name)) == (transfer.to, terms.extras().into))
                    };
                    let is_first = || {
                        !calls.iter().any(|it| {
                            it.start < call.start && it.ask.payment().is_some_and(|it| it.0.id == transfer.id)
                        })
                    };
                    paid.outcome == outcome
                        && (!is_its_own
                            || (call.remainders(), &call.effects())
                                == ((ruling.unpaid, ruling.refundable), first.effects()))
                        && !(outcome == Outcome::Rejected(Rejection::UnknownPocket) && has_pocket() && is_first())
                })
            }
            (ask, _) if let Some(Instruction { transfer, terms }) = ask.opening_of_hold() => {
                call.paid().zip(self.outcomes.get(&(transfer.from, transfer.id))).is_some_and(|(paid, first)| {
                    let (outcome, is_its_own) = first.answer(&transfer, &terms);
                    paid.outcome == outcome && (!is_its_own || call.effects() == *first.effects())
                })
            }
            (Ask::ReadWallet(_), Some(Reply::Wallet(Ok(Some(Wallet { account, pockets }))))) => {
                let mut due = BTreeMap::new();
                for entry in self.entries_through(account.id, account.sequence) {
                    let (effects, change) = (entry.effects(), entry.signed_amount());
                    let shares = if change < 0 { &effects.drawn } else { &effects.credited };
                    for (name, share) in shares.or_main(change.unsigned_abs()).iter() {
                        *due.entry(name).or_insert(0) += change.signum() * share as i64;
                    }
                }
                let is_missing = |name| !pockets.iter().any(|it| it.name == name) && name != PocketName::MAIN;
                let mut made = made_before(call, calls).filter(|(own, _)| *own == account.id).map(|(_, name)| name);
                pockets.iter().all(|it| due.get(&it.name).copied().unwrap_or(0) == it.balance as i64)
                    && (pockets.is_empty() || pockets.iter().map(|it| it.available).sum::<u64>() == account.available())
                    && !due.keys().copied().any(is_missing)
                    && !made.any(is_missing)
            }
            (&Ask::ReadCaps(account), Some(Reply::Caps(Ok(Some(caps))))) => {
                let (mut book, mut shown) = (Rulebook::default(), caps.totals.clone());
                let mut debits = self.entries_through(account, caps.sequence).filter(|it| it.signed_amount() < 0);
                let is_closed = debits.any(|it| {
                    _ = book.take(it.transfer, it.terms(), 0, 0);
                    it.terms().rules().closes
                });
                // A closing drops the totals, even one that sweeps nothing.
                let sweeps_nothing =
                    |it: &Record| it.account() == account && it.fact == Fact::NothingSwept { sequence: caps.sequence };
                let was_closed = |it: &Record| {
                    it.account() == account
                        && matches!(it.fact, Fact::NothingSwept { sequence } if sequence < caps.sequence)
                };
                shown.sort_by_key(|it| (it.name.clone(), it.period));
                if is_closed || self.outcomes.values().any(was_closed) {
                    shown.is_empty()
                } else {
                    shown == book.totals() || shown.is_empty() && self.outcomes.values().any(sweeps_nothing)
                }
            }
            (Ask::Read(_), Some(Reply::Read(Ok(Some(account))))) => {
                account.sequence == 0 || self.balance(account.id, account.sequence) == Some(account.balance)
            }
            (&Ask::Search(Query::Outcome { payer, id }), Some(Reply::LookedUp(Ok(found)))) => {
                let first = self.outcomes.get(&(payer, id));
                let has_ended = |other: &Call| {
                    (other.ask.payment().is_some_and(|(transfer, ..)| (transfer.from, transfer.id) == (payer, id))
                        || matches!(other.ask, Ask::Hold(hold) | Ask::HoldWith(hold, _) if (hold.account, hold.id) == (payer, id)))
                        && other.reply.as_ref().is_some_and(|(at, _)| *at < call.start)
                };
                found.as_ref().map(|found| &found.record) == first || found.is_none() && !calls.iter().any(has_ended)
            }
            (&Ask::Search(Query::Statement { account, period, from, .. }), Some(Reply::Statement(Ok(Some(page)))))
                if period != Period::ALL =>
            {
                let latest = || newest(page).max(sequence_known(account, call.start, calls));
                self.are_listed(account, period, from.map_or_else(latest, |bookmark| bookmark.sequence), page)
                    && from.zip(page.next).is_none_or(|(from, next)| next.sequence < from.sequence)
            }
            (&Ask::Search(Query::Statement { account, from, .. }), Some(Reply::Statement(Ok(Some(page))))) => {
                let first = from.map_or_else(|| newest(page), |bookmark| bookmark.sequence);
                let sequences = (1..=first).rev().take(page.entries.len());
                sequences.map(|sequence| self.entries.get(&(account, sequence))).eq(page.entries.iter().map(Some))
                    && page.next.map_or(0, |next| next.sequence) + page.entries.len() as u64 == first
            }
            _ => true,
        }
    }

    /// Whether the page has exactly the period's entries, from the `first` sequence number down to its bookmark.
    fn are_listed(&self, account: AccountId, period: Period, first: u64, page: &Page) -> bool {
        let next = page.next.map_or(0, |Bookmark { sequence, .. }| sequence);
        let entries = (next + 1..=first).rev().map(|sequence| self.entries.get(&(account, sequence)));
        let wanted = entries.filter(|entry| entry.is_none_or(|it| period.since <= it.at && it.at < period.until));
        wanted.eq(page.entries.iter().map(Some))
    }
}

/// The pockets whose making had been answered when this call began.
fn made_before(call: &Call, calls: &[Call]) -> impl Iterator<Item = (AccountId, PocketName)> {
    calls.iter().filter_map(|other| match (&other.ask, &other.reply) {
        (&Ask::MakePocket(account, name), Some((at, Reply::PocketMade(Ok(Some(_)))))) if *at < call.start => {
            Some((account, name))
        }
        _ => None,
    })
}

/// The highest sequence number that any caller had been told for the account by this time.
fn sequence_known(account: AccountId, time: Duration, calls: &[Call]) -> u64 {
    let told = |call: &Call| match (&call.ask, call.paid().map(|paid| paid.outcome), call.reply.as_ref()?) {
        (.., (at, _)) if *at >= time => None,
        (ask, Some(Outcome::Committed { sequence, .. }), _) if ask.payment()?.0.from == account => Some(sequence),
        (.., (_, Reply::Read(Ok(Some(read))))) if read.id == account => Some(read.sequence),
        _ => None,
    };
    calls.iter().filter_map(told).max().unwrap_or(0)
}

/// The sequence number at which a page starts.
fn newest(page: &Page) -> u64 {
    let listed = page.entries.first().and_then(Record::entry).map(|entry| entry.sequence);
    listed.or(page.next.map(|next| next.sequence)).unwrap_or(0)
}

#[cfg(test)]
mod tests {
    use client::Wait;
    use ledger::Prefix;

    use super::*;
    use crate::{Fault, Shape};

    const PATIENCE: Duration = Duration::from_secs(30);

    #[test]
    fn the_archive_is_awaited_for_the_records_of_a_half_that_is_sealed() -> Result<(), Failure> {
        let (mut world, currency) = (World::new(Shape::plain(6), 0, 0)?, "PNY".parse().unwrap());
        let moving = Prefix::ROOT.halves().unwrap()[1];
        let mut accounts = (1..).map(AccountId::from).filter(|it| moving.contains(it.key()));
        let [from, to] = [(); 2].map(|()| accounts.next().unwrap());
        for ask in [Ask::Issue(currency, 1.try_into().unwrap()), Ask::Open(from, currency), Ask::Open(to, currency)] {
            world.ask(0, ask).and_then(|_| world.settle())?;
        }
        world.await_archive(PATIENCE)?;
        let transfer = Transfer { id: TransferId::new(world.date(), 0), from, to, amount: 1.try_into().unwrap() };
        world.ask(0, Ask::Pay(transfer, Wait::Committed)).and_then(|_| world.settle())?;
        let spares = Vec::from_iter(world.nodes().filter(|&node| world.replicas(node).is_empty()));

        world.ask(0, Ask::Split(Prefix::ROOT))?;
        while !world.groups().values().any(|group| group.is_sealed) {
            world.step(Duration::MAX)?;
        }
        for node in spares {
            world.inject(Fault::Pause { node, suspended: false })?;
        }
        assert!(world.await_archive(PATIENCE).is_err(), "the wait ended while the payment was frozen");
        assert!(world.archived_rows().all(|row| row.record.transfer != transfer));
        world.heal_all().and_then(|()| world.check_records(PATIENCE))
    }
}
