//! Judges a history against the ledger's promises. It knows only what clients saw, the faults that the tester
//! caused and the times of the handoffs: nothing of logs, leaders or replicas.

mod attempts;
mod existence;
mod floors;
mod history;
mod matching;
mod mention;
mod progress;
mod run;
mod spread;
mod timeline;
mod totals;
mod verdict;

use std::collections::BTreeMap;

use ledger::AccountId;

use crate::{attempts::Fate, mention::Mention, timeline::Timeline, totals::Gains};
pub use crate::{
    history::{Audit, History, Open, Paid, Payment, Read, Settlement, Time},
    run::{Move, Outage, Run},
    verdict::{Promise, Transfers, Verdict, Violation},
};

/// Checks every operation.
pub fn check(history: &History, run: &Run) -> Verdict {
    let mut verdict = progress::judge(&history.payments, run);
    let fates = judge_ids(&history.payments, run, &mut verdict);
    floors::judge(&fates, run, &mut verdict);
    judge_accounts(history, &fates, run, &mut verdict);
    totals::judge_audits(&history.audits, run, &mut verdict);

    let reads = history.reads.iter().filter(|read| read.answer.is_none()).map(Mention::Read);
    for mention in reads.chain(history.opens.iter().filter(|open| open.answer.is_none()).map(Mention::Open)) {
        verdict.report(Violation::new(Promise::Answered, "a request was left unanswered".into(), [mention]));
    }
    verdict
}

/// Gives the fates in the order of their payers.
fn judge_ids<'a>(payments: &'a [Payment], run: &Run, verdict: &mut Verdict) -> Vec<Fate<'a>> {
    let mut attempts: Vec<_> = payments.iter().map(|it| ((it.transfer.from, it.transfer.id), it)).collect();
    spread::sort_by_key(&mut attempts, |(id, _)| *id);
    let pieces = spread::fold_groups(&attempts, |(fates, verdict): &mut (Vec<_>, Verdict), _, attempts| {
        attempts::judge(attempts, run.clock_error, fates, verdict);
    });
    let mut all = Vec::with_capacity(payments.len());
    for (fates, piece) in pieces {
        all.extend(fates);
        verdict.absorb(piece);
    }
    all
}

fn judge_accounts(history: &History, fates: &[Fate], run: &Run, verdict: &mut Verdict) {
    let mut mentions = Vec::with_capacity(2 * fates.len() + history.reads.len() + history.finals.len());
    mentions.extend(fates.iter().map(|fate| (fate.payment.transfer.from, Mention::Payer(fate))));
    mentions.extend(fates.iter().map(|fate| (fate.payment.transfer.to, Mention::Payee(fate))));
    mentions.extend(history.reads.iter().map(|read| (read.account, Mention::Read(read))));
    mentions.extend(history.opens.iter().map(|open| (open.account, Mention::Open(open))));
    mentions.extend(history.finals.iter().map(|account| (account.id, Mention::Final(account))));
    spread::sort_by_key(&mut mentions, |(id, _)| *id);

    let mut newcomers: BTreeMap<AccountId, _> = history.opens.iter().map(|open| (open.account, None)).collect();
    for account in &history.finals {
        newcomers.entry(account.id).and_modify(|currency| *currency = Some(account.currency));
    }
    let currency_of = |id| (run.opening)(id).map(|account| account.currency).or_else(|| *newcomers.get(&id)?);

    let pieces = spread::fold_groups(&mentions, |(gains, verdict): &mut (Gains, Verdict), id, mentions| {
        for violation in mentions.clone().filter_map(|mention| existence::judge_currencies(mention, currency_of)) {
            verdict.report(violation);
        }
        match existence::judge(id, (run.opening)(id), mentions.clone(), run.clock_error) {
            Ok(Some((opening, last))) => {
                gains.add(opening, last);
                Timeline::new(opening, mentions, run.clock_error).judge(verdict);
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
    all.judge(verdict);
}
