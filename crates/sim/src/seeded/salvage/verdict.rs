//! Sends a salvaged ledger every key of the old cluster again, and has the checker judge both clusters' calls as one history.
//!
//! An old answer is left out of that only if the salvage's report has named its account and its time.

use std::{collections::BTreeSet, time::Duration};

use check::{History, Open, Outage, Payment, Promise, Run, Settlement, Time, Violation};
use client::{Ask, Reply, Wait};
use ledger::{
    Account, AccountId, Fact, Instruction, Outcome, Period, Prefix, Query, Record, Rejection, SalvageReport, Terms,
    Transfer,
};
use rand::rngs::SmallRng;

use crate::{
    Call, Failure, World,
    seeded::{ARCHIVED_WITHIN, Report, consumers},
};

/// No more calls are made while this many are open.
const MAX_OPEN_CALLS: usize = 8;

pub fn judge(old: &World, mut new: World, report: &SalvageReport, rng: &mut SmallRng) -> Result<Report, Failure> {
    consumers::carry_over(old, &mut new, Duration::ZERO, rng);
    new.settle()?;
    let made = report.rebuilt.iter().chain(&report.losses).map(|it| Ask::pay(it.clone(), Wait::Committed));
    let made = ask_all(&mut new, made)?;
    if let Some(call) = new.calls()[made.clone()].iter().find(|call| call.paid().is_none_or(|paid| !paid.replayed)) {
        return Err(Failure::Misrecorded(format!("the salvage has reported a payment that it has not made: {call:?}")));
    }
    // A key that is dated in the future has had no answer, and would get none.
    let keyed = Vec::from_iter(old.calls().iter().filter(|it| instruction(&it.ask).is_some() && !it.is_early));
    ask_all(&mut new, keyed.iter().map(|call| without_waiting(&call.ask)))?;
    for first in keyed.iter().filter(|call| !may_be_lost(old, call, report)) {
        if let Some(retry) = retries(first, &new).find(|retry| is_undone(first, retry, report)) {
            return Err(Failure::Misrecorded(format!("after a salvage, {first:?} became {retry:?}")));
        }
    }

    let mut history = what_stands(old, &new, report);
    // The salvage has made these on the old cluster's behalf.
    let unanswered = |it: Payment| Payment { start: Time(0), answer: None, ..it };
    history.payments.extend(new.history_of(&new.calls()[made]).payments.into_iter().map(unanswered));
    let supplies = Vec::from_iter(old.calls().iter().filter_map(|call| match call.ask {
        Ask::Issue(currency, supply) => Some((currency, supply.get())),
        _ => None,
    }));
    let reserves =
        Vec::from_iter(supplies.iter().map(|&(it, supply)| Account::new(AccountId::reserve(it), it, supply, 1)));
    let loss_accounts = reserves.iter().map(|it| (AccountId::loss(it.currency), it.currency));
    history.opens.extend(loss_accounts.map(|(account, currency)| Open {
        account,
        currency,
        start: Time(0),
        answer: None,
    }));
    let accounts = BTreeSet::from_iter(
        old.history().touched().into_iter().chain(history.touched()).chain(reserves.iter().map(|it| it.id)),
    );
    history.finals = new.read_all(&accounts)?;
    new.await_archive(ARCHIVED_WITHIN)?;
    check_statements(&mut new, &history.finals)?;
    ask_all(&mut new, [Ask::Audit])?;
    new.check_audits()?;
    match new.check_feed() {
        Err(Failure::History(violation)) if follows_a_lost_thaw(&violation, report) => {}
        verdict => verdict?,
    }
    let is_safe =
        |&number: &usize| report.exposed.iter().all(|it| !it.0.overlaps(new.consumers()[number].habits.prefix));
    consumers::check_none_lost(&new, &Vec::from_iter((0..new.consumers().len()).filter(is_safe)))?;
    if !report.unexplained.is_empty() {
        return Err(Failure::Misrecorded(format!("with all of the archive, {:?} is unexplained", report.unexplained)));
    }

    // The checker cannot follow a currency whose very creation was lost.
    let is_kept =
        |it: &Account| !report.issued.contains_key(&it.currency) && history.finals.iter().any(|last| last.id == it.id);
    match reserves.iter().find(|reserve| !is_kept(reserve)) {
        Some(lost)
            if report.exposed_since(lost.id).is_none()
                || old.archived_rows().any(|it| is_issue_of(&it.record, lost)) =>
        {
            return Err(Failure::Misrecorded(format!("the salvage has changed the supply of {}", lost.currency)));
        }
        Some(_) => {}
        None => check(history, old, &new, &reserves, report)?,
    }
    Ok(Report {
        calls: old.calls().len() as u64,
        faults: old.faults_injected(),
        simulated: old.now() + new.now(),
        fingerprint: new.fingerprint(),
        coverage: old.coverage().clone(),
        salvage: Some(report.clone()),
        ..Report::default()
    })
}

/// A debit is rebuilt even if its account is frozen again, because the thaw before it is lost.
fn follows_a_lost_thaw(violation: &Violation, report: &SalvageReport) -> bool {
    let text = violation.to_string();
    text.contains("between a freeze and its thaw")
        && report.rebuilt.iter().any(|it| text.contains(&it.transfer.id.to_string()))
}

fn is_issue_of(record: &Record, reserve: &Account) -> bool {
    matches!(record.fact, Fact::Issued(_)) && record.account() == reserve.id
}

fn check(
    mut history: History,
    old: &World,
    new: &World,
    reserves: &[Account],
    report: &SalvageReport,
) -> Result<(), Failure> {
    let later = |call: &Call| Call {
        start: old.now() + call.start,
        reply: call.reply.clone().map(|(at, reply)| (old.now() + at, reply)),
        ..call.clone()
    };
    history.append(History { audits: Vec::new(), ..new.history_of(&Vec::from_iter(new.calls().iter().map(later))) });
    let run = Run {
        opening: &|id| reserves.iter().copied().find(|reserve| reserve.id == id),
        supplies: reserves.iter().map(|reserve| (reserve.currency, reserve.balance)).collect(),
        clock_error: Duration::ZERO,
        start_date: old.start_date(),
        end: (old.now() + new.now()).into(),
        shards: vec![Prefix::ROOT],
        handoffs: Vec::new(),
        outages: vec![Outage { prefix: Prefix::ROOT, from: Time(0), until: Time::NEVER, total: true }],
        owes_isolation: false,
        unreadable: Vec::new(),
    };
    // The old cluster has left calls unanswered, and the new one has settled.
    let is_owed =
        |it: &Violation| it.promise != Promise::Answered && !rests_on_a_lost_change(it, old, &history.finals, report);
    let violation = check::check(&history, &run).violations.into_iter().find(is_owed);
    violation.map_or(Ok(()), |violation| Err(Failure::History(violation)))
}

/// An outcome may survive while an opening, a freeze or a hold that it depended on does not, if the report has named that one's time.
fn rests_on_a_lost_change(violation: &Violation, old: &World, finals: &[Account], report: &SalvageReport) -> bool {
    let is_lost = |account| finals.iter().all(|it| it.id != account);
    old.calls().iter().filter(|call| may_be_lost(old, call, report)).any(|call| {
        let (account, promise) = match (&call.ask, instruction(&call.ask)) {
            (&(Ask::Open(account, _) | Ask::EnsureOpen(account, _)), _) if is_lost(account) => {
                (account, Promise::Linearizable)
            }
            (Ask::SetFrozen(change), _) => (change.account, Promise::Frozen),
            (&Ask::ReleaseHold(account, _), _) => (account, Promise::Held),
            (_, Some(it)) if it.terms.hold.is_some() => (it.transfer.from, Promise::Held),
            _ => return false,
        };
        let text = if is_lost(account) { violation.to_string() } else { violation.what.clone() };
        [promise, Promise::JustRejection].contains(&violation.promise) && text.contains(&account.to_string())
    })
}

/// The old cluster's history. A call whose effect is gone is left out, and one whose effect may be gone has no answer.
fn what_stands(old: &World, new: &World, report: &SalvageReport) -> History {
    let stands = |call: &Call| match call.paid() {
        _ if !may_be_lost(old, call, report) => Some(call.clone()),
        _ if retries(call, new).any(|retry| is_undone(call, retry, report)) => None,
        Some(paid) if paid.outcome != CONFLICT => Some(call.clone()),
        _ => Some(Call { reply: None, settled: None, ..call.clone() }),
    };
    let mut history = old.history_of(&Vec::from_iter(old.calls().iter().filter_map(stands)));
    for payment in &mut history.payments {
        if payment.terms().legs(payment.transfer).any(|leg| report.exposed_since(leg.to).is_some()) {
            payment.settlement = Settlement::NotAsked;
        }
    }
    history
}

fn retries<'a>(call: &Call, new: &'a World) -> impl Iterator<Item = &'a Call> {
    let ask = without_waiting(&call.ask);
    new.calls().iter().filter(move |retry| retry.ask == ask)
}

const CONFLICT: Outcome = Outcome::Rejected(Rejection::IdempotencyConflict);

/// Whether the retry was told anything but the first answer, by the first record.
fn is_undone(first: &Call, retry: &Call, report: &SalvageReport) -> bool {
    let key = instruction(&first.ask).map(|it| (it.transfer.from, it.transfer.id));
    let is_rebuilt = report.rebuilt.iter().any(|it| key == Some((it.transfer.from, it.transfer.id)));
    let is_repeated =
        |outcome| retry.paid().is_some_and(|it| it.outcome == outcome && (it.replayed || outcome == CONFLICT));
    first.paid().is_some_and(|paid| is_rebuilt || !is_repeated(paid.outcome))
}

/// Whether the report names the call's account, and the time of its answer.
fn may_be_lost(old: &World, call: &Call, report: &SalvageReport) -> bool {
    let account = match call.ask {
        Ask::Read(account) | Ask::Open(account, _) | Ask::EnsureOpen(account, _) | Ask::ReleaseHold(account, _) => {
            account
        }
        Ask::SetFrozen(change) => change.account,
        Ask::Search(query) => query.account(),
        ref ask if let Some(instruction) = instruction(ask) => instruction.transfer.from,
        _ => return false,
    };
    let answered = call.reply.as_ref().and_then(|(at, _)| old.latest_date_of_entry(*at));
    report.exposed_since(account).is_some_and(|since| answered.is_none_or(|answered| answered >= since))
}

/// Each account's entries must add up to its balance without a gap, and the debits must owe exactly the credits.
fn check_statements(world: &mut World, accounts: &[Account]) -> Result<(), Failure> {
    let (mut owed, mut credited) = (Vec::<(Transfer, Terms)>::new(), Vec::new());
    for &Account { id: account, mut balance, mut sequence, .. } in accounts {
        let mut from = None;
        while sequence > 0 {
            let call =
                ask_all(world, [Ask::Search(Query::Statement { account, period: Period::ALL, limit: 60, from })])?;
            let call = &world.calls()[call.start];
            let wrong = || Failure::Misrecorded(format!("after a salvage, the entries do not follow in {call:?}"));
            let Some((_, Reply::Statement(Ok(Some(page))))) = &call.reply else { return Err(wrong()) };
            for record in &page.entries {
                record.entry().filter(|it| (it.sequence, it.balance) == (sequence, balance)).ok_or_else(wrong)?;
                (sequence, balance) = (sequence - 1, balance.wrapping_add_signed(-record.signed_amount()));
                match record.fact {
                    Fact::Debited(..) => owed.extend(record.terms().credits(record.transfer)),
                    Fact::Credited(_) => credited.push((record.transfer, record.terms().clone())),
                    _ => {}
                }
            }
            from = page.next;
            if from.is_none() && (sequence, balance) != (0, 0) {
                return Err(wrong());
            }
        }
    }
    for legs in [&mut owed, &mut credited] {
        legs.sort_by_key(|(leg, terms)| (leg.id, leg.from, leg.to, leg.amount, terms.refund_of));
    }
    match (0..owed.len().max(credited.len())).find(|&at| owed.get(at) != credited.get(at)) {
        Some(at) => {
            Err(Failure::Misrecorded(format!("{:?} is owed where {:?} is credited", owed.get(at), credited.get(at))))
        }
        None => Ok(()),
    }
}

/// Makes the calls, a few at a time, and returns their places once all are answered.
fn ask_all(world: &mut World, asks: impl IntoIterator<Item = Ask>) -> Result<std::ops::Range<usize>, Failure> {
    let first = world.calls().len();
    for ask in asks {
        if world.open_calls() >= MAX_OPEN_CALLS {
            world.settle()?;
        }
        world.ask(0, ask)?;
    }
    world.settle().map(|()| first..world.calls().len())
}

fn instruction(ask: &Ask) -> Option<Instruction> {
    match *ask {
        Ask::Hold(hold) => Some(hold.into()),
        _ => ask.payment().map(|(transfer, terms, _)| Instruction { transfer, terms: terms.clone() }),
    }
}

fn without_waiting(ask: &Ask) -> Ask {
    ask.payment().and(instruction(ask)).map_or(ask.clone(), |instruction| Ask::pay(instruction, Wait::Committed))
}
