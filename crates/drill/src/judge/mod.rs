//! Puts the recordings together with the final balances, and has the whole checked.

mod excuses;
#[cfg(test)]
mod tests;
mod unfinished;

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use check::{History, Promise, Run, Slice, Time, TimedHandoff};
use ledger::{Account, AccountId};
use rayon::prelude::*;
use sysinfo::System;
use wire::{Addr, Stage};

use self::excuses::Excuses;
use crate::{
    CALM,
    balances::Balances,
    clock, feed,
    fleet::{Batch, Packed},
    history::{Heading, Recording},
    load::{Book, Part, SUPPLY},
    outside::Outside,
    report::{Findings, Report, Tally},
    scenario::{Action, Comeback, Event, Fault, Source},
    watch::{self, Picture, Progress},
};

/// What the checker needs for each operation that it holds.
const BYTES_AN_OPERATION: u64 = 320;

/// The checker holds no more than about this. More slices cost less time than a virtual machine takes to give it more.
const MAX_BYTES: u64 = 16 << 30;

/// Nodes go by each other's clocks, which they take to agree within this. So a hold may be closed this much early.
const CLOCK_TOLERANCE: Duration = Duration::from_secs(1);

/// `balances` is called once the recordings are known to fit together, with their scenario and their nodes.
pub fn judge(
    mut recordings: Vec<Recording>,
    outside: &Outside,
    clock_error: Duration,
    balances: impl FnOnce(&Source, Vec<Addr>) -> Result<Balances>,
) -> Result<Report> {
    let first = first_of_all(&mut recordings)?;
    let (source, start, nodes, parts) = (first.source.clone(), first.start, first.nodes.clone(), first.part.count);
    let watched = first.watched.take();
    let (scenario, mut watched) = (source.read()?, watched.context("the first part has no record of the nodes")?);
    let (book, end) = (Book::new(&scenario), Time::from(scenario.end() + CALM));

    let faults = outside.entries(start, &watched.log, clock_error)?;
    let Balances { reading, batches: finals } = balances(&source, nodes.clone())?;
    ensure!(
        source == Source { http: source.http, routed: source.routed, ..reading.source },
        "the balances and the histories differ in scenario, --scale or --seed"
    );
    ensure!(reading.began + clock_error >= start + scenario.end(), "the balances were read before the load had ended");
    let began = Instant::now();
    watched.log.extend(faults);
    watched.log.sort_by_key(|entry| entry.at);
    let mut picture = Picture::new(&nodes, &watched.markers);
    let outages = watch::outages(&mut picture, &watched.log);

    // The first part watches the nodes. If it has died, its last picture is of the load, and excuses no credit.
    let has_seen_the_end = recordings.iter().any(|it| it.heading.part.index == 0 && it.is_finished);

    let (mut abandoned, mut unfinished) = (Vec::new(), Vec::new());
    for part in (0..parts).map(|index| Part { index, count: parts }) {
        let recording = recordings.iter().find(|it| it.heading.part == part);
        if !recording.is_some_and(|it| it.is_finished) {
            let writes = unfinished::abandoned(&scenario, part, start, recording.map_or(&[], |it| &it.batches))?;
            unfinished.push(unfinished::describe(&scenario, part, &writes));
            abandoned.extend(writes);
        }
    }
    let mut batches: Vec<_> = recordings.into_iter().flat_map(|it| it.batches).collect();
    // Only the drill's own nodes are known to share its clock.
    let is_skew = |event: &Event| matches!(event.action, Action::Fault { fault: Fault::Clock { .. }, .. });
    let has_true_clocks = watched.usage.is_some() && !scenario.events.iter().any(is_skew);
    // A folder has its machine's clock, so wrong clocks at a reboot may be all that there are.
    let is_reboot = |event: &Event| matches!(event.action, Action::Fault { fault: Fault::Kill(back), .. } if back != Comeback::Intact);
    let owes_lifetimes = has_true_clocks || watched.usage.is_some() && !scenario.events.iter().any(is_reboot);
    let tally = |batches: &[Packed]| {
        Tally::of(batches.iter().flat_map(Packed::unpack), &picture.handoffs, &watched.occurrences, scenario.end(), end)
    };
    let shares = batches.par_chunks(batches.len().div_ceil(rayon::current_num_threads()).max(1));
    let mut tally = shares.map(tally).reduce_with(Tally::join).unwrap_or_else(|| tally(&[]));
    batches.extend(abandoned);
    let excuses = Excuses::new(&scenario, &watched.occurrences, &tally, clock::date(start));
    let (planned, reserve_sequence) = (book.opening(), watched.reserve_sequence);
    let opening = |id| {
        let sequence = reserve_sequence.filter(|_| id == AccountId::reserve(book.currency));
        planned(id).map(|it| Account { sequence: sequence.unwrap_or(it.sequence), ..it })
    };
    let run = Run {
        opening: &opening,
        supplies: vec![(book.currency, SUPPLY.get())],
        clock_error,
        excused_shortfall: if owes_lifetimes { Duration::ZERO } else { Duration::MAX },
        start_date: has_true_clocks.then(|| clock::date(start).plus(CLOCK_TOLERANCE)),
        end,
        shards: watched.markers.iter().map(|marker| marker.prefix).collect(),
        handoffs: picture.handoffs.iter().map(timed).collect(),
        outages,
        rebuilt: Vec::new(),
        owes_isolation: scenario.expect.isolation,
        excuse: &|payment, end| excuses.of(payment, end),
        unreadable: reading.unreadable,
        unsettled: if has_seen_the_end { picture.unsettled() } else { Vec::new() },
    };
    let [operations, accounts] =
        [&batches, &finals].map(|batches| batches.iter().map(|batch| u64::from(batch.operations)).sum::<u64>());
    // A final read is small, and is in only one slice.
    let count = slices(operations + accounts / 4);
    eprintln!("Checking {operations} operations{}", if count > 1 { format!(" in {count} slices") } else { "".into() });
    let load = |slice| batches.par_iter().chain(&finals).map(|it| Ok(share(it.unpack()?, slice, &run))).collect();
    let verdict: Result<_> = check::check_in_slices::<Vec<_>, _>(&run, count, &watched.audits.answered, load);
    let mut verdict = verdict.context("a history is damaged")?;
    let history = || batches.iter().chain(&finals).flat_map(Packed::unpack).map(|it| share(it, Slice::WHOLE, &run));
    let circumstances = feed::Circumstances { start, clock_error, has_true_clocks };
    let feed_lags = feed::judge(&watched.consumers, circumstances, history, &mut verdict)?;
    if run.is_at_rest() {
        tally.exercised.note_final_sum();
    }
    let shortfalls = [(&run.unsettled, "had receipts on their way"), (&run.unreadable, "could not be read")];
    for (ranges, trouble) in shortfalls.into_iter().filter(|(ranges, _)| !ranges.is_empty()) {
        let promise = Promise::Answered;
        let what = format!("the accounts under {ranges:?} {trouble} in the end, so the money was not added up");
        verdict.violations.insert(0, check::Violation { promise, what, operations: Vec::new() });
        *verdict.broken.entry(promise).or_default() += 1;
    }
    let findings = Findings { verdict, tally, feed_lags, picture, outages: run.outages, watched, unfinished };
    let report = Report::new(&scenario, &source, findings);
    eprintln!("Checked in {:.1} s", began.elapsed().as_secs_f64());
    Ok(report)
}

/// The histories must be of one run. Any part but the first may be missing, and counts as one that recorded nothing.
fn first_of_all(recordings: &mut [Recording]) -> Result<&mut Heading> {
    recordings.sort_by_key(|it| it.heading.part.index);
    let first = &recordings.first().context("there is no history")?.heading;
    let is_alike =
        |it: &Heading| (&it.source, it.start, it.part.count) == (&first.source, first.start, first.part.count);
    ensure!(
        recordings.iter().all(|it| is_alike(&it.heading)),
        "the histories differ in scenario, --scale, --seed, --http, --start or number of parts"
    );
    let parts: Vec<_> = recordings.iter().map(|it| it.heading.part.index + 1).collect();
    ensure!(parts.is_sorted_by(|one, next| one < next), "a part is named twice: these are parts {parts:?}");
    ensure!(parts[0] == 1, "the first part's history is needed, but these are parts {parts:?}");
    Ok(&mut recordings[0].heading)
}

/// A payment can be in three slices: its payer's, its payee's and its time's. No account is divided, so one that has
/// many of them needs what memory is left over.
fn slices(operations: u64) -> u32 {
    let mut system = System::new();
    system.refresh_memory();
    let memory = system.cgroup_limits().map_or(system.total_memory(), |limits| limits.total_memory);
    match (operations * BYTES_AN_OPERATION).div_ceil(MAX_BYTES.min(memory / 2)) {
        0 | 1 => 1,
        times => 3 * times as u32,
    }
}

/// What a slice needs of a batch.
fn share(batch: Batch, slice: Slice, run: &Run) -> History {
    fn kept<T>(all: impl IntoIterator<Item = T>, keeps: impl Fn(&T) -> bool) -> Vec<T> {
        let mut kept = Vec::from_iter(all.into_iter().filter(keeps));
        // This one still has the room of them all, and the allocator would not shrink it.
        let mut exact = Vec::with_capacity(kept.len());
        exact.append(&mut kept);
        exact
    }
    History {
        payments: kept(batch.payments.into_iter().map(|(payment, _)| payment), |it| slice.needs(it, run)),
        reads: kept(batch.reads, |read| slice.has_account(read.account)),
        freezes: kept(batch.freezes, |freeze| slice.has_account(freeze.change.account)),
        releases: kept(batch.releases, |release| slice.has_account(release.account)),
        finals: kept(batch.finals, |account| slice.has_account(account.id) && run.is_readable(account.id)),
        ..History::default()
    }
}

fn timed(progress: &Progress) -> TimedHandoff {
    let (ended, aborted) = (progress.ended().unwrap_or(Time::NEVER), progress.at(Stage::Aborted).is_some());
    TimedHandoff { handoff: progress.handoff, begun: progress.begun(), ended, aborted }
}
