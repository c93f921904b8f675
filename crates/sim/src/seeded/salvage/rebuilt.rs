//! What the checker must know of the debits that a salvage has rebuilt. It comes from what callers sent and were told, so a report
//! cannot excuse itself.

use std::collections::BTreeMap;

use check::{History, Payment, Rebuilt, Retry, Settlement, Time};
use ledger::{AccountId, Instruction, Outcome, Rules, SalvageReport, Terms, Transfer};

use crate::Failure;

/// `old` has the calls of the cluster that was salvaged, and `new` those of its successor.
pub fn describe(old: &History, new: &History, report: &SalvageReport) -> Result<Vec<Rebuilt>, Failure> {
    // It has counted each against its caps before the new cluster is asked anything.
    let salvage = Retry { start: Time(0), end: new.payments.iter().map(|it| it.start).min().unwrap_or(Time::NEVER) };
    let describe = |debit @ &Instruction { transfer, ref terms }: &Instruction| {
        let closes = terms.rules().closes;
        let is_asked = !closes || attempts(old, transfer).any(|it| it.terms().rules().closes);
        if !is_asked || *terms.request(transfer).terms.rules() != (Rules { closes, ..Rules::default() }) {
            return Err(Failure::Misrecorded(format!("a salvage has made up the rules of {debit:?}")));
        }
        let mut replays = Vec::from_iter(attempts(new, transfer).filter(|it| is_committed(it)));
        let owed = terms.effects().owed;
        let is_repeated = replays.iter().all(|it| it.terms().effects().owed == owed);
        if owed > 0 && !(is_repeated && attempts(old, transfer).any(|it| may_owe(it, transfer, owed))) {
            return Err(Failure::Misrecorded(format!("a salvage has made up what is owed for {debit:?}")));
        }
        replays.sort_by_key(|it| it.answered());
        let span = |of: &dyn Fn(&Terms) -> bool| {
            let retries = replays.iter().filter(|it| of(it.terms()));
            Some(Retry {
                start: retries.clone().map(|it| it.start).min()?,
                end: retries.map(|it| it.answered()).min()?,
            })
        };
        let capped = replays.iter().find(|it| !it.terms().caps().is_empty());
        let caps = capped.map_or(Vec::new(), |it| it.terms().caps().to_vec());
        let credited = if closes { credits_since_closing(old, transfer.from, report) } else { 0 };
        Ok(Rebuilt {
            transfer,
            total: terms.total(transfer.amount),
            max_leftover: credited.saturating_sub(transfer.amount.get()),
            counted: caps.into_iter().map(|cap| (cap, salvage)).collect(),
            closed: span(&|terms| terms.rules().closes),
        })
    };
    report.rebuilt.iter().map(describe).collect()
}

fn attempts(history: &History, Transfer { from, id, .. }: Transfer) -> impl Iterator<Item = &Payment> {
    history.payments.iter().filter(move |it| (it.transfer.from, it.transfer.id) == (from, id))
}

/// Whether this attempt, if it `paid` so much, was or may have been told that it owed the rest of a fare.
fn may_owe(attempt: &Payment, paid: Transfer, owed: u64) -> bool {
    let Instruction { transfer: asked, terms } = attempt.terms().request(attempt.transfer);
    let is_fare = terms.rules().up_to && !terms.caps().is_empty() && asked.amount.get() >= paid.amount.get() + owed;
    is_fare && (!is_committed(attempt) || attempt.terms().effects().owed == owed)
}

fn is_committed(payment: &Payment) -> bool {
    payment.answer.is_some_and(|it| matches!(it.outcome, Outcome::Committed { .. }))
}

/// The most that the account may have been credited since its first closing was sent.
fn credits_since_closing(old: &History, account: AccountId, report: &SalvageReport) -> u64 {
    let closings = old.payments.iter().filter(|it| it.transfer.from == account && it.terms().rules().closes);
    let sent = closings.map(|it| it.start).min().unwrap_or(Time::NEVER);
    let rules_out = |payment: &Payment| match (payment.answer, payment.settlement) {
        (_, Settlement::Known(at)) => at < sent,
        (Some(paid), _) if matches!(paid.outcome, Outcome::Committed { receipt: None, .. }) => paid.at < sent,
        _ => false,
    };
    let mut credits = BTreeMap::new();
    for payment in old.payments.iter().filter(|it| !attempts(old, it.transfer).any(rules_out)) {
        let Transfer { from, id, .. } = payment.transfer;
        let is_rejected = payment.answer.is_some() && !is_committed(payment) && report.exposure(from).is_none();
        let legs = payment.terms().legs(payment.transfer).filter(|leg| leg.to == account && !is_rejected);
        let most = credits.entry((from, id)).or_insert(0);
        *most = legs.map(|leg| leg.amount.get()).sum::<u64>().max(*most);
    }
    credits.into_values().fold(0, u64::saturating_add)
}
