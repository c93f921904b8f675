//! Puts the recordings together, reads every account that they touched, and has the whole checked.

use std::{sync::Mutex, thread, time::Duration};

use anyhow::{Context, Result, ensure};
use check::{History, Promise, Run, Slice, Time, TimedHandoff};
use client::Credentials;
use ledger::{AccountId, Prefix};
use rayon::prelude::*;
use sysinfo::System;
use wire::Stage;

use crate::{
    CALM, clock,
    fleet::Packed,
    load::{Book, SUPPLY},
    operator::Operator,
    outside::Outside,
    play::{Heading, Recording},
    report::{Findings, Report, Tally},
    scenario::{Action, Event, Fault},
    watch::{self, Picture, Progress},
};

/// What the checker needs for each operation that it holds.
const BYTES_AN_OPERATION: u64 = 320;

/// Nodes go by each other's clocks, which they take to agree within this. So a hold may be closed this much early.
const CLOCK_TOLERANCE: Duration = Duration::from_secs(1);

pub fn judge(
    recordings: Vec<Recording>,
    outside: &Outside,
    clock_error: Duration,
    credentials: Credentials,
) -> Result<Report> {
    let (headings, batches): (Vec<_>, Vec<_>) = recordings.into_iter().map(|it| (it.heading, it.batches)).unzip();
    let Heading { source, start, nodes, watched, .. } = first_of_all(headings)?;
    let (scenario, mut watched) = (source.read()?, watched.context("the first part has no record of the nodes")?);
    let (book, end) = (Book::new(&scenario), Time::from(scenario.end() + CALM));

    let faults = outside.entries(start, &watched.log, clock_error)?;
    watched.log.extend(faults);
    watched.log.sort_by_key(|entry| entry.at);
    let mut picture = Picture::new(&nodes, &watched.markers);
    let outages = watch::outages(&mut picture, &watched.log);

    let batches: Vec<_> = batches.into_iter().flatten().collect();
    // Only the drill's own nodes are known to share its clock.
    let is_skew = |event: &Event| matches!(event.action, Action::Fault { fault: Fault::Clock { .. }, .. });
    let has_true_clocks = watched.usage.is_some() && !scenario.events.iter().any(is_skew);
    let mut run = Run {
        opening: &book.opening(),
        supplies: vec![(book.currency, SUPPLY.get())],
        clock_error,
        start_date: has_true_clocks.then(|| clock::date(start).plus(CLOCK_TOLERANCE)),
        end,
        shards: watched.markers.iter().map(|marker| marker.prefix).collect(),
        handoffs: picture.handoffs.iter().map(timed).collect(),
        outages,
        owes_isolation: scenario.expect.isolation,
        unreadable: Vec::new(),
    };
    let operations = batches.iter().map(|batch| u64::from(batch.operations)).sum();
    let (count, operator) = (slices(operations), Operator::new(nodes, credentials)?);
    eprintln!("Checking {operations} operations{}", if count > 1 { format!(" in {count} slices") } else { "".into() });
    let expected = operations.min(3 * operations / u64::from(count)) as usize;
    let (verdict, mut tally) = thread::scope(|scope| {
        // A batch that cannot be unpacked fails the check.
        let tally = scope.spawn(|| {
            Tally::of(
                batches.iter().flat_map(Packed::unpack),
                &picture.handoffs,
                &watched.occurrences,
                scenario.end(),
                end,
            )
        });
        let verdict = loop {
            let verdict = check::check_in_slices(&run, count, &watched.audits.answered, |slice| {
                let mut history = history(&batches, slice, &run, expected).map_err(Unchecked::Damaged)?;
                let readable = slice.touched(&history).into_iter().filter(|&id| run.is_readable(id));
                history.finals = operator.read_all(readable.collect()).map_err(Unchecked::Unread)?;
                Ok(history)
            });
            match verdict {
                Ok(verdict) => break Ok(verdict),
                Err(Unchecked::Damaged(error)) => break Err(error.context("a history is damaged")),
                Err(Unchecked::Unread(id)) => run.unreadable.push(lost_range(id, &run)),
            }
        };
        (verdict, tally.join().expect("it does not panic"))
    });
    let mut verdict = verdict?;
    if run.unreadable.is_empty() {
        tally.exercised.note_final_sum();
    } else {
        let (promise, ranges) = (Promise::Answered, &run.unreadable);
        let what = format!("the accounts under {ranges:?} could not be read in the end, so the money was not added up");
        verdict.violations.insert(0, check::Violation { promise, what, operations: Vec::new() });
        *verdict.broken.entry(promise).or_default() += 1;
    }
    let findings = Findings { verdict, tally, picture, outages: run.outages, watched };
    Ok(Report::new(&scenario, &source, findings))
}

/// Why a check was broken off.
enum Unchecked {
    Damaged(anyhow::Error),
    /// This account's final read got no answer.
    Unread(AccountId),
}

/// The range that has lost its majority for good, and holds this account. If there is none, any read may be as slow.
fn lost_range(account: AccountId, run: &Run) -> Prefix {
    let lost = run.outages.iter().find(|outage| outage.until == Time::NEVER && outage.prefix.contains(account.key()));
    lost.map_or(Prefix::ROOT, |outage| outage.prefix)
}

/// A missing part would look like money out of nowhere, so every part of one run must be there, once.
fn first_of_all(mut headings: Vec<Heading>) -> Result<Heading> {
    headings.sort_by_key(|heading| heading.part.index);
    let first = headings.first().context("there is no history")?;
    let is_alike =
        |it: &Heading| (&it.source, it.start, it.part.count) == (&first.source, first.start, first.part.count);
    ensure!(
        headings.iter().all(is_alike),
        "the histories differ in scenario, --scale, --seed, --http, --start or number of parts"
    );
    let parts: Vec<_> = headings.iter().map(|heading| heading.part.index + 1).collect();
    let count = first.part.count;
    ensure!(parts.iter().copied().eq(1..=count), "the run had {count} parts, but these are parts {parts:?}");
    Ok(headings.swap_remove(0))
}

/// A payment can be in three slices: its payer's, its payee's and its time's. No account is divided, so one that has
/// many of them needs what memory is left over.
fn slices(operations: u64) -> u32 {
    let mut system = System::new();
    system.refresh_memory();
    let memory = system.cgroup_limits().map_or(system.total_memory(), |limits| limits.total_memory);
    match (operations * BYTES_AN_OPERATION).div_ceil(memory / 2) {
        0 | 1 => 1,
        times => 3 * times as u32,
    }
}

/// Room for the `expected` payments is made at once, as growing would hold two copies.
fn history(batches: &[Packed], slice: Slice, run: &Run, expected: usize) -> Result<History> {
    let history = Mutex::new(History { payments: Vec::with_capacity(expected), ..History::default() });
    batches.par_iter().try_for_each(|batch| {
        let batch = batch.unpack()?;
        let payments =
            batch.payments.into_iter().map(|(payment, _)| payment).filter(|it| slice.needs(it, run)).collect();
        let reads = batch.reads.into_iter().filter(|read| slice.has_account(read.account)).collect();
        let freezes = batch.freezes.into_iter().filter(|freeze| slice.has_account(freeze.change.account)).collect();
        let releases = batch.releases.into_iter().filter(|release| slice.has_account(release.account)).collect();
        history.lock().expect("a thread panicked while it held this lock").append(History {
            payments,
            reads,
            freezes,
            releases,
            ..History::default()
        });
        anyhow::Ok(())
    })?;
    Ok(history.into_inner().expect("a thread panicked while it held this lock"))
}

fn timed(progress: &Progress) -> TimedHandoff {
    let (ended, aborted) = (progress.ended().unwrap_or(Time::NEVER), progress.at(Stage::Aborted).is_some());
    TimedHandoff { handoff: progress.handoff, begun: progress.begun(), ended, aborted }
}
