//! An id may be called too old only if its payer's floor can have reached it.
//!
//! A floor is the newest id that was forgotten, so it takes another id, no older, that was sent before the answer.
//! That id is the same payer's, except that payers which do not exist share a floor, and new accounts inherit it.

use ledger::Timestamp;

use crate::{
    Promise, Run, Time, Verdict, Violation,
    attempts::{Fate, TOO_OLD},
};

/// `fates` are in the order of their payers.
pub fn judge(fates: &[Fate], run: &Run, verdict: &mut Verdict) {
    if fates.iter().all(|fate| fate.outcome() != Some(TOO_OLD)) {
        return;
    }
    let mut newcomers = Vec::new();
    for payer in fates.chunk_by(|a, b| a.payment.transfer.from == b.payment.transfer.from) {
        match (run.opening)(payer[0].payment.transfer.from) {
            Some(_) => judge_one_floor(payer, run, verdict),
            None => newcomers.extend_from_slice(payer),
        }
    }
    judge_one_floor(&newcomers, run, verdict);
}

fn judge_one_floor(fates: &[Fate], run: &Run, verdict: &mut Verdict) {
    let date = |fate: &Fate| fate.payment.transfer.id.date();
    let (too_old, recorded): (Vec<&Fate>, Vec<&Fate>) = fates.iter().partition(|fate| fate.outcome() == Some(TOO_OLD));

    let mut newest_by: Vec<(Time, Timestamp)> = recorded.iter().map(|fate| (fate.start, date(fate))).collect();
    newest_by.push((Time(0), run.newest_earlier_id));
    newest_by.sort_unstable();
    for at in 1..newest_by.len() {
        newest_by[at].1 = newest_by[at].1.max(newest_by[at - 1].1);
    }

    for fate in too_old {
        let sent = newest_by.partition_point(|(start, _)| *start <= fate.payment.answered().plus(run.clock_error));
        if newest_by[sent - 1].1 < date(fate) {
            let what = "an id was called too old, though it was its payer's newest".into();
            verdict.report(Violation::new(Promise::JustRejection, what, [fate.payment]));
        }
    }
}
