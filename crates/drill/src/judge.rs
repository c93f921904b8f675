//! Puts the recordings together, reads every account that they touched, and has the whole checked.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use check::{History, Move, Promise, Run, Time};
use wire::Stage;

use crate::{
    CALM, clock,
    fleet::Batch,
    load::{Book, SUPPLY},
    operator::Operator,
    outside::Outside,
    play::{Heading, Recording},
    report::{Findings, Report, Tally},
    watch::{self, Picture, Progress},
};

pub fn judge(recordings: Vec<Recording>, outside: &Outside, clock_error: Duration) -> Result<Report> {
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
    let tally = Tally::of(&batches, &picture.handoffs, scenario.end(), end);
    let mut history = history(batches);
    let (finals, unread) = Operator::new(nodes)?.read_all(history.touched());
    history.finals = finals;
    history.audits = watched.audits.answered.clone();

    eprintln!("Checking {} transfers and {} reads", history.payments.len(), history.reads.len());
    let run = Run {
        opening: &book.opening(),
        newest_earlier_id: clock::date(start).minus(Duration::from_millis(1)),
        supplies: vec![(book.currency, SUPPLY.get())],
        clock_error,
        end,
        shards: watched.markers.iter().map(|marker| marker.prefix).collect(),
        moves: picture.handoffs.iter().map(as_move).collect(),
        outages,
    };
    let mut verdict = check::check(&history, &run);
    if !unread.is_empty() {
        let (promise, what) = (Promise::Answered, format!("{} of the final reads got no answer", unread.len()));
        let operations = unread.iter().take(10).map(|id| format!("read of {id}, whose key is {}", id.key())).collect();
        verdict.violations.push(check::Violation { promise, what, operations });
        *verdict.broken.entry(promise).or_default() += 1;
    }
    let findings = Findings { verdict, tally, picture, outages: run.outages, watched };
    Ok(Report::new(&scenario, source.scale, findings))
}

/// A missing part would look like money out of nowhere, so every part of one run must be there, once.
fn first_of_all(mut headings: Vec<Heading>) -> Result<Heading> {
    headings.sort_by_key(|heading| heading.part.index);
    let first = headings.first().context("there is no history")?;
    let is_alike =
        |it: &Heading| (&it.source, it.start, it.part.count) == (&first.source, first.start, first.part.count);
    ensure!(
        headings.iter().all(is_alike),
        "the histories differ in scenario, --scale, --seed, --start or number of parts"
    );
    let parts: Vec<_> = headings.iter().map(|heading| heading.part.index + 1).collect();
    let count = first.part.count;
    ensure!(parts.iter().copied().eq(1..=count), "the run had {count} parts, but these are parts {parts:?}");
    Ok(headings.swap_remove(0))
}

fn history(batches: Vec<Batch>) -> History {
    let mut history = History::default();
    history.payments.reserve_exact(batches.iter().map(|batch| batch.payments.len() + batch.resends.len()).sum());
    history.reads.reserve_exact(batches.iter().map(|batch| batch.reads.len()).sum());
    for batch in batches {
        history.payments.extend(batch.payments.into_iter().chain(batch.resends));
        history.reads.extend(batch.reads);
    }
    history
}

fn as_move(progress: &Progress) -> Move {
    let (ended, aborted) = (progress.ended().unwrap_or(Time::NEVER), progress.at(Stage::Aborted).is_some());
    Move { handoff: progress.handoff, begun: progress.begun(), ended, aborted }
}
