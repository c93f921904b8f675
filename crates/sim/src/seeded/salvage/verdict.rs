//! Sends a salvaged ledger every key of the old cluster again, and has the checker judge both clusters' calls as one history.
//!
//! An old answer is left out of that only if the salvage's report has named its account and its time.

use std::{collections::BTreeSet, time::Duration};

use check::{History, Open, Outage, Payment, Promise, Release, Run, Settlement, Time, Violation};
use client::{Ask, Reply, Wait};
use ledger::{
    Account, AccountId, Effects, Exposure, Fact, Instruction, Outcome, Period, Prefix, Query, ReceiptId, Record,
    Rejection, Rules, Ruling, SalvageReport, Terms, Transfer,
};
use rand::rngs::SmallRng;

use super::rebuilt;
use crate::{
    Call, Failure, World,
    seeded::{ARCHIVED_WITHIN, Report, consumers},
    world::instruction,
};

/// No more calls are made while this many are open.
pub const MAX_OPEN_CALLS: usize = 8;

pub fn judge(old: &World, mut new: World, report: &SalvageReport, rng: &mut SmallRng) -> Result<Report, Failure> {
    consumers::carry_over(old, &mut new, Duration::ZERO, rng);
    new.settle()?;
    let made = report.rebuilt.iter().map(Instruction::as_sent_again);
    let made = made.chain(report.losses.iter().map(|it| it.terms.request(it.transfer)));
    let made = ask_all(&mut new, made.map(|it| Ask::pay(as_partial(&it, 0), Wait::Committed)))?;
    if let Some(call) = new.calls()[made.clone()].iter().find(|call| call.paid().is_none_or(|paid| !paid.replayed)) {
        return Err(Failure::Misrecorded(format!("the salvage has reported a payment that it has not made: {call:?}")));
    }
    resume(&mut new)?;
    // A key that is dated in the future would get no answer.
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
    let remainders = new.calls()[made.clone()].iter().map(|call| call.remainders().1);
    let rebuilt =
        Vec::from_iter(report.rebuilt.iter().zip(remainders).map(|(it, left)| owing_nothing(as_partial(it, left))));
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
    new.check_feed_of(as_rebuilt(new.history(), &report.rebuilt), |violation| {
        is_rebuilt_while_frozen(violation, report)
    })?;
    let is_safe =
        |&number: &usize| report.exposed.iter().all(|it| !it.keys.overlaps(new.consumers()[number].habits.prefix));
    consumers::check_none_lost(&new, &Vec::from_iter((0..new.consumers().len()).filter(is_safe)))?;
    if !report.unexplained.is_empty() {
        return Err(Failure::Misrecorded(format!("with all of the archive, {:?} is unexplained", report.unexplained)));
    }

    let is_kept =
        |it: &Account| !report.issued.contains_key(&it.currency) && history.finals.iter().any(|last| last.id == it.id);
    let (kept, lost): (Vec<_>, Vec<_>) = reserves.into_iter().partition(is_kept);
    history.append(History { audits: Vec::new(), ..history_after(old, &new) });
    for lost in lost {
        let mut issues = old.calls().iter().filter(|it| matches!(it.ask, Ask::Issue(code, _) if code == lost.currency));
        if !issues.all(|it| may_be_lost(old, it, report))
            || old.archived_rows().any(|it| is_issue_of(&it.record, &lost))
        {
            return Err(Failure::Misrecorded(format!("the salvage has changed the supply of {}", lost.currency)));
        }
        leave_out_currency(&mut history, lost);
    }
    leave_out_mismatches_with_lost_accounts(&mut history, report);
    let described = rebuilt::describe(&old.history(), &history_after(old, &new), report)?;
    check(as_rebuilt(history, &rebuilt), old, &new, &kept, described)?;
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

/// A debit is rebuilt even if its account is frozen, because it was a capture or a sweep, or the thaw before it is lost.
fn is_rebuilt_while_frozen(violation: &Violation, report: &SalvageReport) -> bool {
    let shows = |text: String| violation.operations.iter().all(|event| event.contains(&text));
    violation.what == "a payment came between a freeze and its thaw"
        && shows(format!("{:?}", ReceiptId::rebuilt(0).stream))
        && report.rebuilt.iter().any(|it| shows(format!("{:?}", it.transfer)))
}

fn is_issue_of(record: &Record, reserve: &Account) -> bool {
    matches!(record.fact, Fact::Issued(_)) && record.account() == reserve.id
}

/// The new cluster's calls, on the old one's time.
fn history_after(old: &World, new: &World) -> History {
    let later = |call: &Call| Call {
        start: old.now() + call.start,
        reply: call.reply.clone().map(|(at, reply)| (old.now() + at, reply)),
        ..call.clone()
    };
    new.history_of(&Vec::from_iter(new.calls().iter().map(later)))
}

/// The checker cannot follow a currency whose very creation was lost. No money moves between that and another.
fn leave_out_currency(history: &mut History, reserve: Account) {
    let finals = history.finals.iter().filter(|it| it.currency == reserve.currency);
    let gone = BTreeSet::from_iter(finals.map(|it| it.id).chain([reserve.id]));
    history
        .payments
        .retain(|it| it.terms().legs(it.transfer).all(|leg| !gone.contains(&leg.from) && !gone.contains(&leg.to)));
    history.reads.retain(|it| !gone.contains(&it.account));
    history.statements.retain(|it| !gone.contains(&it.account));
    history.opens.retain(|it| !gone.contains(&it.account));
    history.freezes.retain(|it| !gone.contains(&it.change.account));
    history.releases.retain(|it| !gone.contains(&it.account));
    history.finals.retain(|it| !gone.contains(&it.id));
}

/// A rejection for its payee's currency may survive that payee, whose opening is in another range's window.
fn leave_out_mismatches_with_lost_accounts(history: &mut History, report: &SalvageReport) {
    let is_lost = |id| {
        let mut opens = history.opens.iter().filter(|it| it.account == id).peekable();
        let is_unproven = opens.peek().is_some() && opens.all(|it| it.answer.is_none());
        is_unproven && report.exposure(id).is_some() && history.finals.iter().all(|it| it.id != id)
    };
    let is_mismatch =
        |it: &&Payment| it.answer.is_some_and(|it| it.outcome == Outcome::Rejected(Rejection::CurrencyMismatch));
    let mismatches = history.payments.iter().filter(is_mismatch);
    let key = |it: &Payment| (it.transfer.from, it.transfer.id);
    let keys =
        BTreeSet::from_iter(mismatches.filter(|it| it.terms().legs(it.transfer).any(|leg| is_lost(leg.to))).map(key));
    history.payments.retain(|it| !keys.contains(&key(it)));
}

/// Gives a rebuilt payment's contents to each attempt that asks for just its credits, so that the two must get the same answer.
fn as_rebuilt(mut history: History, rebuilt: &[Instruction]) -> History {
    for Instruction { transfer, terms } in rebuilt {
        for payment in history.payments.iter_mut().filter(|it| it.transfer.id == transfer.id) {
            let [own, others] = [payment.terms().rules(), terms.rules()];
            let differs = own.partial && others.partial && own.ruling.refundable != others.ruling.refundable;
            if sorted(payment.terms().credits(payment.transfer).collect()) == sorted(terms.credits(*transfer).collect())
                && !(differs && payment.answer.is_some_and(|it| it.outcome != CONFLICT))
            {
                // Its retry releases the hold that it had captured, so that is not open once the retry is answered.
                if let Some(id) = payment.terms().captures_hold().filter(|_| terms.effects().still_held == 0) {
                    let release = |answer| Release {
                        account: transfer.from,
                        id,
                        start: payment.start,
                        answer,
                        is_abandoned: false,
                    };
                    let paid = payment.answer.filter(|it| matches!(it.outcome, Outcome::Committed { .. }));
                    history.releases.push(release(None));
                    history.releases.extend(paid.map(|it| release(Some((it.at, false)))));
                }
                (payment.transfer, payment.terms) = (*transfer, terms.boxed());
            }
        }
    }
    history
}

/// A rebuilt refund counts as a partial one, which leaves this much.
fn as_partial(Instruction { transfer, terms }: &Instruction, refundable: u64) -> Instruction {
    let ruling = Ruling { refundable, ..terms.rules().ruling };
    let rules = Rules { partial: terms.refund_of.is_some(), ruling, ..terms.rules().clone() };
    Instruction { transfer: *transfer, terms: terms.clone().with(rules) }
}

/// A rebuilt fare has lost the rules that explain what is owed, so [`rebuilt::describe`] judges that.
fn owing_nothing(Instruction { transfer, terms }: Instruction) -> Instruction {
    let effects = Effects { owed: 0, ..terms.effects().clone() };
    Instruction { transfer, terms: terms.with_effects(effects) }
}

fn check(
    history: History,
    old: &World,
    new: &World,
    reserves: &[Account],
    rebuilt: Vec<check::Rebuilt>,
) -> Result<(), Failure> {
    let run = Run {
        opening: &|id| reserves.iter().copied().find(|reserve| reserve.id == id),
        supplies: reserves.iter().map(|reserve| (reserve.currency, reserve.balance)).collect(),
        clock_error: Duration::ZERO,
        excused_shortfall: old.excused_shortfall(),
        start_date: old.start_date(),
        end: (old.now() + new.now()).into(),
        shards: vec![Prefix::ROOT],
        handoffs: Vec::new(),
        outages: vec![Outage { prefix: Prefix::ROOT, from: Time(0), until: Time::NEVER, total: true }],
        owes_isolation: false,
        excuse: &|_, _| Duration::ZERO,
        unreadable: Vec::new(),
        unsettled: Vec::new(),
        rebuilt,
    };
    // The old cluster has left calls unanswered, and the new one has settled.
    let mut violations = check::check(&history, &run).violations.into_iter();
    violations.find(|it| it.promise != Promise::Answered).map_or(Ok(()), |it| Err(Failure::History(it)))
}

fn sorted(mut legs: Vec<(Transfer, Terms)>) -> Vec<(Transfer, Terms)> {
    legs.sort_by_key(|(leg, terms)| (leg.id, leg.from, leg.to, leg.amount, terms.refund_of));
    legs
}

/// The old cluster's history. A call whose answer may be undone has none, but stays: a deposed leader's tail may have applied it too.
fn what_stands(old: &World, new: &World, report: &SalvageReport) -> History {
    let stands = |call: &Call| {
        let unanswered = || Call { reply: None, settled: None, ..call.clone() };
        match call.paid() {
            _ if !may_be_lost(old, call, report) => call.clone(),
            _ if retries(call, new).any(|retry| is_undone(call, retry, report)) => unanswered(),
            Some(paid) if paid.outcome != CONFLICT && retries(call, new).next().is_some() => call.clone(),
            _ => unanswered(),
        }
    };
    let mut history = old.history_of(&Vec::from_iter(old.calls().iter().map(stands)));
    for payment in &mut history.payments {
        if payment.terms().legs(payment.transfer).any(|leg| report.exposure(leg.to).is_some()) {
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
    first.paid().is_some_and(|paid| {
        is_rebuilt
            || !is_repeated(paid.outcome)
            || first.remainders() != retry.remainders()
            || first.effects() != retry.effects()
    })
}

/// Whether the report names the call's account, and the time of its answer.
pub fn may_be_lost(old: &World, call: &Call, report: &SalvageReport) -> bool {
    let account = match call.ask {
        Ask::Read(account) | Ask::Open(account, _) | Ask::EnsureOpen(account, _) | Ask::ReleaseHold(account, _) => {
            account
        }
        Ask::ReadWallet(account) | Ask::MakePocket(account, _) => account,
        Ask::SetFrozen(change) => change.account,
        Ask::Issue(currency, _) => AccountId::reserve(currency),
        Ask::Search(query) => query.account(),
        ref ask if let Some(instruction) = instruction(ask) => instruction.transfer.from,
        _ => return false,
    };
    let Some((at, _)) = call.reply else { return report.exposure(account).is_some() };
    // The true time counts whatever the clocks have done. While most were right, no answer from before the last record may be lost.
    let (truly, by_cluster) = (old.date().minus(old.now() - at), old.latest_date_of_entry(at));
    report.exposure(account).is_some_and(|it| {
        truly.plus(Exposure::MAX_DATE_ERROR) >= it.since && by_cluster.is_none_or(|date| date >= it.latest.date())
    })
}

/// Each account's entries must add up to its balance without a gap, and the debits must owe exactly the credits.
pub fn check_statements(world: &mut World, accounts: &[Account]) -> Result<(), Failure> {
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
    let (owed, credited) = (sorted(owed), sorted(credited));
    match (0..owed.len().max(credited.len())).find(|&at| owed.get(at) != credited.get(at)) {
        Some(at) => {
            Err(Failure::Misrecorded(format!("{:?} is owed where {:?} is credited", owed.get(at), credited.get(at))))
        }
        None => Ok(()),
    }
}

pub fn resume(world: &mut World) -> Result<(), Failure> {
    let mut resumed = Vec::new();
    while let Some(keys) = Prefix::ROOT.without(&resumed).pop() {
        let call = ask_all(world, [Ask::Resume(keys.first())])?.start;
        match &world.calls()[call].reply {
            Some((_, Reply::Salvage(Ok(wire::SalvageAnswer::Resumed(keys))))) => resumed.push(*keys),
            other => return Err(Failure::Stuck(format!("{keys} is not resumed: {other:?}"))),
        }
    }
    Ok(())
}

/// Makes the calls, a few at a time, and returns their places once all are answered.
pub fn ask_all(world: &mut World, asks: impl IntoIterator<Item = Ask>) -> Result<std::ops::Range<usize>, Failure> {
    let first = world.calls().len();
    for ask in asks {
        if world.open_calls() >= MAX_OPEN_CALLS {
            world.settle()?;
        }
        world.ask(0, ask)?;
    }
    world.settle().map(|()| first..world.calls().len())
}

pub fn without_waiting(ask: &Ask) -> Ask {
    ask.payment().and(instruction(ask)).map_or(ask.clone(), |instruction| Ask::pay(instruction, Wait::Committed))
}
