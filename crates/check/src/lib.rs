//! Judges a history against the ledger's promises. It knows only what clients saw, the faults that the tester
//! caused and the times of the handoffs: nothing of logs, leaders or replicas.

mod attempts;
mod existence;
mod feed;
mod finding;
mod freezes;
mod history;
mod holds;
mod isolation;
mod matching;
mod mention;
mod moment;
mod pockets;
mod progress;
mod refunds;
mod rules;
mod run;
mod slice;
mod spread;
mod timeline;
mod totals;
mod verdict;

use std::{collections::BTreeMap, convert::Infallible};

use types::{AccountId, Outcome};

use crate::{attempts::Fate, mention::Mention, progress::Ranges, timeline::Timeline, totals::Gains};
pub use crate::{
    feed::{Chain, FeedPage, Pocketbook, check_chain, check_chains_agree},
    finding::{Finding, Inquiry, check_findings},
    history::{Audit, Freeze, History, Open, Paid, Payment, Read, Release, Settlement, Time},
    progress::GRACE,
    rules::Rulebook,
    run::{Outage, Rebuilt, Retry, Run, TimedHandoff},
    slice::Slice,
    verdict::{Promise, Transfers, Verdict, Violation},
};

/// Checks every operation.
pub fn check(history: &History, run: &Run) -> Verdict {
    let Ok(verdict) = check_in_slices(run, 1, &history.audits, |_| Ok::<_, Infallible>(std::slice::from_ref(history)));
    verdict
}

/// Checks every operation, holding only one of `count` slices at a time. For each, `load` gives at least the payments
/// that it [needs](Slice::needs), the reads of its accounts, all opens, and the final reads of what it
/// [touched](Slice::touched). They may be in any number of parts, which are gone through side by side.
pub fn check_in_slices<H: AsRef<[History]>, E>(
    run: &Run,
    count: u32,
    audits: &[Audit],
    mut load: impl FnMut(Slice) -> Result<H, E>,
) -> Result<Verdict, E> {
    let (mut ranges, mut gains) = (Ranges::new(run), Gains::default());
    let mut verdict = Verdict::default();
    for slice in (0..count).map(|index| Slice { index, count }) {
        let parts = load(slice)?;
        let parts = parts.as_ref();
        ranges.go_back_through(parts, |payment| slice.has_end(payment, run) && !payment.is_abandoned());
        let judged = spread::map(parts, spread::size(parts), |part| judge_calls(part, slice, run));
        judged.into_iter().for_each(|piece| verdict.absorb(piece));
        let fates = judge_ids(parts, slice, run, &mut verdict);
        gains.absorb(judge_accounts(parts, &fates, slice, run, &mut verdict));
    }
    if run.is_at_rest() {
        gains.judge(&mut verdict);
    }
    totals::judge_audits(audits, run, &mut verdict);
    let mut all = ranges.finish();
    all.absorb(verdict);
    Ok(all)
}

/// Judges what each call shows by itself.
fn judge_calls(history: &History, slice: Slice, run: &Run) -> Verdict {
    let mut verdict = Verdict::default();
    isolation::judge(history, slice, run, &mut verdict);
    let reads = history.reads.iter().filter(|it| it.answer.is_none() && slice.has_account(it.account));
    let opens = history.opens.iter().filter(|it| it.answer.is_none() && slice.has_account(it.account));
    let freezes = history.freezes.iter().filter(|it| it.answer.is_none() && !it.is_overtaken);
    let freezes = freezes.filter(|it| slice.has_account(it.change.account));
    let releases =
        history.releases.iter().filter(|it| it.answer.is_none() && !it.is_abandoned && slice.has_account(it.account));
    let changes = freezes.map(Mention::Freeze).chain(releases.map(Mention::Release));
    for mention in reads.map(Mention::Read).chain(opens.map(Mention::Open)).chain(changes) {
        verdict.report(Violation::new(Promise::Answered, "a request was left unanswered".into(), [mention]));
    }
    verdict
}

/// Gives the fates that bear on the slice's accounts, in pieces.
fn judge_ids<'a>(parts: &'a [History], slice: Slice, run: &Run, verdict: &mut Verdict) -> Vec<Vec<Fate<'a>>> {
    let mut attempts = spread::gather(parts, spread::size(parts), |part| {
        let attempts = part.payments.iter().filter(|payment| slice.has_any_account(payment));
        attempts.map(|it| ((it.transfer.from, it.transfer.id), it))
    });
    spread::sort_by_key(&mut attempts, |(id, _)| *id);
    let pieces = spread::fold_groups(&attempts, |(fates, verdict): &mut (Vec<_>, Verdict), (payer, _), attempts| {
        let verdict = if slice.has_account(payer) { verdict } else { &mut Verdict::default() };
        attempts::judge(attempts, run.clock_error, fates, verdict);
    });
    let (fates, judged): (_, Vec<_>) = pieces.into_iter().unzip();
    judged.into_iter().for_each(|piece| verdict.absorb(piece));
    fates
}

fn judge_accounts(parts: &[History], fates: &[Vec<Fate>], slice: Slice, run: &Run, verdict: &mut Verdict) -> Gains {
    let (size, is_own) = (spread::size(parts), |(id, _): &(AccountId, Mention)| slice.has_account(*id));
    let mut mentions = spread::gather(fates, size, |fates| fates.iter().flat_map(Mention::of_fate).filter(is_own));
    mentions.extend(spread::gather(parts, size, |part| Mention::of_other_calls(part).filter(is_own)));
    spread::sort_by_key(&mut mentions, |(id, _)| *id);

    let opens = Vec::from_iter(parts.iter().flat_map(|part| &part.opens).copied());
    let mut newcomers: BTreeMap<AccountId, _> = opens.iter().map(|open| (open.account, None)).collect();
    for account in parts.iter().flat_map(|part| &part.finals) {
        newcomers.entry(account.id).and_modify(|currency| *currency = Some(account.currency));
    }
    let currency_of = |id| (run.opening)(id).map(|account| account.currency).or_else(|| *newcomers.get(&id)?);
    let opened = existence::first_opened(&opens, run.clock_error);

    let pieces = spread::fold_groups(&mentions, |(gains, verdict): &mut (Gains, Verdict), id, mentions| {
        for violation in mentions.clone().filter_map(|mention| existence::judge_currencies(mention, currency_of)) {
            verdict.report(violation);
        }
        let existed = |id, by| (run.opening)(id).is_some() || opened.get(&id).is_some_and(|&at| at < by);
        let fees = mentions.clone().filter_map(|mention| existence::judge_fee_payees(mention, existed));
        for violation in fees.chain(refunds::judge(mentions.clone(), run.clock_error).err()) {
            verdict.report(violation);
        }
        match existence::judge(id, mentions.clone(), run) {
            Ok(Some((opening, last))) => {
                last.into_iter().for_each(|last| gains.add(opening, last));
                let is_rebuilt = |mention: &Mention| {
                    let is_paid = |fate: Fate| matches!(fate.outcome(), Some(Outcome::Committed { .. }));
                    matches!(*mention, Mention::Payer(fate) if run.rebuilt.iter().any(|it| it.transfer == fate.payment.transfer) && is_paid(*fate))
                };
                let restrictions = [
                    freezes::judge(opening, mentions.clone().filter(|it| !is_rebuilt(it)), run.clock_error),
                    holds::judge(id, mentions.clone(), run),
                    pockets::judge(mentions.clone().filter(|it| !is_rebuilt(it))),
                    rules::judge(opening, mentions.clone(), run),
                ];
                restrictions.into_iter().filter_map(Result::err).for_each(|violation| verdict.report(violation));
                Timeline::new(opening, mentions, run).judge(verdict);
            }
            Ok(None) => {}
            Err(violation) => verdict.report(violation),
        }
    });
    let mut all = Gains::default();
    for (gains, piece) in pieces {
        all.absorb(gains);
        verdict.absorb(piece);
    }
    all
}
