//! While a shard is out, every call that needs only other shards must be answered within a second.
//!
//! A call needs the shards of all the accounts that it names. One that touches a range which is being moved is left to
//! the rule of progress, which allows a handoff longer. Nor is the rush of waiting calls at a shard's return judged here.

use std::{fmt, time::Duration};

use types::{AccountId, Prefix};

use crate::{History, Promise, Run, Slice, Time, Verdict, Violation, progress::GRACE};

const LIMIT: Duration = Duration::from_secs(1);

pub fn judge(history: &History, slice: Slice, run: &Run, verdict: &mut Verdict) {
    if !run.owes_isolation {
        return;
    }
    for payment in history.payments.iter().filter(|it| slice.has_account(it.transfer.from) && !it.is_abandoned()) {
        judge_call(payment, payment.accounts(), payment.start, payment.answer.map(|paid| paid.at), run, verdict);
    }
    for read in history.reads.iter().filter(|it| slice.has_account(it.account)) {
        judge_call(read, [read.account], read.start, read.answer.map(|(at, _)| at), run, verdict);
    }
    for open in history.opens.iter().filter(|it| slice.has_account(it.account)) {
        judge_call(open, [open.account], open.start, open.answer.map(|(at, _)| at), run, verdict);
    }
    for freeze in history.freezes.iter().filter(|it| slice.has_account(it.change.account)) {
        judge_call(freeze, [freeze.change.account], freeze.start, freeze.answer.map(|(at, _)| at), run, verdict);
    }
    for release in history.releases.iter().filter(|it| slice.has_account(it.account) && !it.is_abandoned) {
        judge_call(release, [release.account], release.start, release.answer.map(|(at, _)| at), run, verdict);
    }
}

fn judge_call(
    call: impl fmt::Debug,
    accounts: impl IntoIterator<Item = AccountId>,
    start: Time,
    answered: Option<Time>,
    run: &Run,
    verdict: &mut Verdict,
) {
    let due = start.plus(LIMIT);
    let Some(beside) = run.outages.iter().find(|outage| outage.from <= start && due <= outage.until) else { return };
    let outages = run.outages.iter().map(|it| (it.prefix, it.from, it.until.plus(GRACE)));
    let excuses = outages.chain(run.handoffs.iter().map(|it| (it.handoff.moving(), it.begun, it.ended)));
    let is_excused = |account: AccountId| {
        let covers = |(prefix, from, until): (Prefix, Time, Time)| {
            prefix.contains(account.key()) && from <= due.plus(run.clock_error) && start <= until.plus(run.clock_error)
        };
        excuses.clone().any(covers)
    };
    if accounts.into_iter().any(is_excused) {
        return;
    }
    verdict.calls_beside_outages += 1;
    if answered.is_none_or(|at| at > due) {
        let what =
            format!("a call that needed only healthy shards waited over a second while {:?} was out", beside.prefix);
        verdict.report_late(answered.unwrap_or(run.end).since(due), Violation::new(Promise::Isolated, what, [call]));
    }
}
