//! An id may be called too old only if its payer's floor can have reached it.
//!
//! A floor is the newest id that was forgotten, so it takes another id, no older, that was sent before the answer.
//! That id is the same payer's, except that payers which do not exist share a floor, and new accounts inherit it.

use ledger::Timestamp;

use crate::{
    Payment, Promise, Run, Slice, Time, Verdict, Violation,
    attempts::{Fate, TOO_OLD},
};

/// The fates of payers that did not exist at first, each with its start. They are judged together, after the last slice.
#[derive(Default)]
pub struct Newcomers(Vec<(Payment, Time)>);

impl Newcomers {
    pub fn judge(&self, run: &Run, verdict: &mut Verdict) {
        let fates = self.0.iter().map(|(payment, start)| Fate { payment, start: *start, settled: Time::NEVER });
        judge_one_floor(&Vec::from_iter(fates), run, verdict);
    }
}

/// `fates` are in the order of their payers.
pub fn judge(fates: &[Fate], slice: Slice, run: &Run, newcomers: &mut Newcomers, verdict: &mut Verdict) {
    for fates in fates.chunk_by(|a, b| a.payment.transfer.from == b.payment.transfer.from) {
        match Some(fates[0].payment.transfer.from).filter(|payer| slice.has_account(*payer)).map(run.opening) {
            Some(Some(_)) => judge_one_floor(fates, run, verdict),
            Some(None) => newcomers.0.extend(fates.iter().map(|fate| (*fate.payment, fate.start))),
            None => {}
        }
    }
}

fn judge_one_floor(fates: &[Fate], run: &Run, verdict: &mut Verdict) {
    if fates.iter().all(|fate| fate.outcome() != Some(TOO_OLD)) {
        return;
    }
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
