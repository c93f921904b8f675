//! The report of a run. `docs/reference/scenarios.md` defines each field. Times are seconds from the start of the load.

mod backups;
mod exercised;
mod failovers;
mod latencies;
mod occupancy;
mod recoveries;
mod slow_nodes;
mod summary;

use check::{Outage, Promise, Time, Verdict};
use rayon::prelude::*;
use serde::Serialize;
use wire::Stage;

use backups::BackedUp;
use exercised::Exercised;
use failovers::FailedOver;
pub use latencies::Tally;
use recoveries::{Recovery, recoveries};
use slow_nodes::{SlowNode, slow_nodes};

use crate::{
    Source,
    clock::seconds,
    conduct::Occurrence,
    histogram::{Latencies, Percentiles},
    history::Watched,
    scenario::Scenario,
    site::SlowCauses,
    watch::{Picture, Progress},
};

/// A promise that only a drill can judge: its name in the report, and its wording.
type OwnPromise = (&'static str, &'static str);

const STAYS_UP: OwnPromise = ("stays_up", "no node stops by itself");
const TIDY: OwnPromise = ("tidy", "no replica, handoff or receipt is left behind");

pub struct Findings {
    pub verdict: Verdict,
    pub tally: Tally,
    pub feed_lags: Latencies,
    /// As it was at the end of the calm.
    pub picture: Picture,
    pub outages: Vec<Outage>,
    pub watched: Watched,
    /// A sentence for each part that did not finish.
    pub unfinished: Vec<String>,
}

#[derive(Debug, Serialize)]
pub struct Report {
    pub name: String,
    pub seed: u64,
    pub scale: f64,
    /// Whether the load went over HTTP.
    pub http: bool,
    /// Whether its callers went to the leaders.
    pub routed: bool,
    /// Every promise held, no event was missed, and every expectation was met.
    pub passed: bool,
    pub promises: Vec<Judged>,
    pub violations: Vec<Violation>,
    pub events_missed: Vec<Fired>,
    pub expectations_unmet: Vec<String>,
    pub majorities_lost: Vec<Lost>,
    pub offered: u64,
    pub committed: u64,
    pub rejected: u64,
    pub unanswered: u64,
    pub audits: usize,
    pub audits_unanswered: usize,
    pub commit_ms: Percentiles,
    pub fresh_ms: Percentiles,
    pub late_ms: Percentiles,
    pub settle_ms: Percentiles,
    pub read_ms: Percentiles,
    pub feed_ms: Percentiles,
    pub handoff_ms: Percentiles,
    pub handoff_whole_ms: Percentiles,
    pub handoff_seal_ms: Percentiles,
    pub worst_window_p99_ms: f64,
    pub missed_taps_per_million: f64,
    pub longest_wait_ms: f64,
    pub longest_gap_ms: f64,
    pub longest_overrun_ms: f64,
    pub splits: usize,
    pub merges: usize,
    pub shards_peak: usize,
    pub shards_end: usize,
    pub node_seconds: usize,
    pub nodes_peak: usize,
    pub nodes_end: usize,
    pub server_cpu_s: Option<f64>,
    pub server_peak_rss_mb: Option<f64>,
    pub opened_per_s: Option<f64>,
    pub store_requests: Option<u64>,
    pub slow_causes: SlowCauses,
    pub generator_lag_ms: Percentiles,
    pub generator_cpu_s: f64,
    pub events: Vec<Fired>,
    pub failovers: Vec<FailedOver>,
    pub recoveries: Vec<Recovery>,
    pub backups: Vec<BackedUp>,
    pub slow_nodes: Vec<SlowNode>,
    pub handoffs: Vec<Moved>,
    pub series: Vec<Point>,
}

#[derive(Debug, Serialize)]
pub struct Judged {
    pub promise: String,
    pub says: String,
    pub held: bool,
    /// Whether the load put it to the test. If not, it is held only for want of trying.
    pub exercised: bool,
    /// How many there were. Only the first few are listed.
    pub violations: u64,
}

#[derive(Debug, Serialize)]
pub struct Violation {
    pub promise: String,
    pub what: String,
    pub operations: Vec<String>,
}

#[derive(Clone, Debug, Serialize)]
pub struct Fired {
    pub event: String,
    pub due: f64,
    pub fired: Option<f64>,
    pub missed: bool,
    pub detail: String,
}

#[derive(Debug, Serialize)]
pub struct Lost {
    pub prefix: String,
    pub from: f64,
    pub until: Option<f64>,
}

#[derive(Debug, Serialize)]
pub struct Moved {
    pub kind: &'static str,
    /// The moving range.
    pub prefix: String,
    pub accounts: u64,
    pub begun: f64,
    pub copying: Option<f64>,
    pub sealed: Option<f64>,
    pub activated: Option<f64>,
    pub released: Option<f64>,
    pub aborted: Option<f64>,
    pub gap_ms: f64,
    pub commit_ms: Percentiles,
}

#[derive(Debug, Serialize)]
pub struct Point {
    pub second: usize,
    pub offered: u64,
    pub committed: u64,
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub max_ms: f64,
    pub fresh_ms: Percentiles,
    pub settle_p99_ms: f64,
    pub generator_lag_p99_ms: f64,
    pub shards: usize,
    pub nodes: usize,
    pub machines_off: usize,
}

impl Report {
    pub(crate) fn new(scenario: &Scenario, source: &Source, findings: Findings) -> Report {
        let Findings { verdict, mut tally, feed_lags, picture, outages, watched, unfinished } = findings;
        // Only of its own nodes can a drill tell whether they stopped.
        let stays_up = watched.usage.as_ref().map(|usage| (STAYS_UP, usage.deaths.clone()));
        let (promises, violations) = judgements(
            &verdict,
            &tally.exercised,
            scenario.feed.consumers > 0,
            stays_up.into_iter().chain([(TIDY, picture.leftovers())]),
        );
        let backups = watched.occurrences.iter().filter_map(|it| BackedUp::of(it, &tally)).collect();
        let recoveries = recoveries(&watched.occurrences, &tally);
        let events: Vec<_> = watched.occurrences.into_iter().map(|it| Fired::new(it, &picture)).collect();
        let events_missed: Vec<_> = events.iter().filter(|event| event.missed).cloned().collect();

        let done = |is_split, by| {
            let of_kind = picture.handoffs.iter().filter(|it| it.handoff.is_split() == is_split);
            of_kind.filter(|it| it.at(Stage::Activated).is_some_and(|at| at <= by)).count()
        };
        let shards = |time| (watched.markers.len() + done(true, time)).saturating_sub(done(false, time));
        let (splits, merges) = (done(true, Time::NEVER), done(false, Time::NEVER));
        let audits = watched.audits.answered.len();
        let expected = [
            ("splits", splits, scenario.expect.splits),
            ("merges", merges, scenario.expect.merges),
            ("audits", audits, 1),
            ("calls beside an outage", verdict.calls_beside_outages as usize, scenario.expect.isolation.into()),
            ("failovers", tally.failovers.len(), scenario.expect.failover.into()),
        ];
        let unmet = expected.into_iter().filter(|(_, done, wanted)| done < wanted);
        let mut expectations_unmet: Vec<_> =
            unmet.map(|(what, done, wanted)| format!("{done} {what} of {wanted}")).chain(unfinished).collect();
        let failovers = Vec::from_iter(tally.failovers.iter().map(|failover| failover.report(&watched.log)));
        expectations_unmet
            .extend(failovers.iter().filter(|_| scenario.expect.failover).filter_map(FailedOver::lateness));
        let slow_nodes = slow_nodes(&watched.log);
        if let Some(wanted) = scenario.expect.slow_nodes {
            let led_nothing = slow_nodes.iter().filter(|node| node.leads_gone.is_some()).count();
            if (slow_nodes.len(), led_nothing) != (wanted, wanted) {
                let named = slow_nodes.len();
                expectations_unmet.push(format!("{named} slow nodes of {wanted}, and {led_nothing} gave up leading"));
            }
        }

        let moved = |(progress, moving): (&Progress, &mut latencies::Moving)| {
            Moved::new(progress, moving.gap().as_secs_f64() * 1e3, moving.commit.in_ms())
        };
        let handoffs = picture.handoffs.par_iter().zip(&mut tally.handoffs).map(moved).collect();
        let nodes = occupancy::nodes_in_use(&watched.log, tally.seconds.len());
        let point = |(second, waits): (usize, &latencies::Second)| {
            let latencies::Second { offered, committed, commit, fresh, settle, lag } = waits;
            let (Percentiles { p50, p99, max, .. }, shards) =
                (commit.in_ms(), shards(Time((second as u64 + 1) * 1_000_000)));
            Point {
                second,
                offered: *offered,
                committed: *committed,
                p50_ms: p50,
                p99_ms: p99,
                max_ms: max,
                fresh_ms: fresh.in_ms(),
                settle_p99_ms: settle.in_ms().p99,
                generator_lag_p99_ms: lag.in_ms().p99,
                shards,
                nodes: nodes[second],
                machines_off: watched.machines_off.get(second).copied().unwrap_or(0),
            }
        };
        Report {
            name: scenario.name.clone(),
            seed: scenario.seed,
            scale: source.scale,
            http: source.http,
            routed: source.routed,
            passed: promises.iter().all(|it| it.held) && events_missed.is_empty() && expectations_unmet.is_empty(),
            promises,
            violations,
            events_missed,
            expectations_unmet,
            majorities_lost: Lost::join(outages),
            offered: verdict.transfers.offered,
            committed: verdict.transfers.committed,
            rejected: verdict.transfers.rejected,
            unanswered: verdict.transfers.unanswered,
            audits,
            audits_unanswered: watched.audits.unanswered,
            commit_ms: tally.commit(),
            fresh_ms: tally.fresh(),
            late_ms: tally.late.in_ms(),
            settle_ms: tally.overall(|second| &second.settle),
            read_ms: tally.read.in_ms(),
            feed_ms: feed_lags.in_ms(),
            handoff_ms: tally.handoff(),
            handoff_whole_ms: tally.whole.in_ms(),
            handoff_seal_ms: tally.seal.in_ms(),
            worst_window_p99_ms: tally.worst_window_p99_ms(),
            missed_taps_per_million: tally.missed_taps_per_million(),
            longest_wait_ms: tally.longest_wait.as_micros() as f64 / 1e3,
            longest_gap_ms: verdict.longest_gap.as_micros() as f64 / 1e3,
            longest_overrun_ms: verdict.longest_overrun.as_micros() as f64 / 1e3,
            splits,
            merges,
            shards_peak: picture
                .handoffs
                .iter()
                .filter_map(Progress::ended)
                .map(shards)
                .fold(watched.markers.len(), Ord::max),
            shards_end: picture.shards.len(),
            node_seconds: nodes.iter().sum(),
            nodes_peak: nodes.iter().copied().max().unwrap_or(0),
            nodes_end: nodes.last().copied().unwrap_or(0),
            server_cpu_s: watched.usage.as_ref().map(|usage| usage.cpu_ms as f64 / 1e3),
            server_peak_rss_mb: watched.usage.as_ref().map(|usage| (usage.peak_rss_bytes >> 20) as f64),
            opened_per_s: None,
            store_requests: None,
            slow_causes: SlowCauses::new(),
            generator_lag_ms: tally.overall(|second| &second.lag),
            generator_cpu_s: tally.generator_cpu.as_secs_f64(),
            events,
            failovers,
            recoveries,
            backups,
            slow_nodes,
            handoffs,
            series: tally.seconds.iter().enumerate().map(point).collect(),
        }
    }
}

/// The checker's promises, and then the drill's own, each with what broke it.
fn judgements(
    verdict: &Verdict,
    exercised: &Exercised,
    has_consumers: bool,
    own: impl Iterator<Item = (OwnPromise, Vec<String>)>,
) -> (Vec<Judged>, Vec<Violation>) {
    let name = |promise: Promise| serde_json::json!(promise).as_str().unwrap_or_default().to_owned();
    let judged = |promise, says, violations, exercised: bool| Judged {
        promise,
        says,
        held: violations == 0,
        exercised: exercised || violations > 0,
        violations,
    };
    let count = |promise| verdict.broken.get(&promise).copied().unwrap_or(0);
    // Isolation is listed only in a scenario that asks for it.
    let listed = Promise::ALL.into_iter().filter(|&it| it != Promise::Isolated || verdict.calls_beside_outages > 0);
    let listed = listed.chain(Promise::OF_A_CONSUMER.into_iter().filter(|_| has_consumers));
    let listed = listed.chain(Promise::OF_RULES.into_iter().filter(|&it| exercised.contains(it) || count(it) > 0));
    let is_exercised = |it| it == Promise::Isolated || Promise::OF_A_CONSUMER.contains(&it) || exercised.contains(it);
    let mut promises = Vec::from_iter(listed.map(|it| judged(name(it), it.to_string(), count(it), is_exercised(it))));
    let checked = verdict.violations.iter().cloned();
    let mut violations: Vec<_> =
        checked.map(|it| Violation { promise: name(it.promise), what: it.what, operations: it.operations }).collect();
    for ((promise, says), breaches) in own {
        promises.push(judged(promise.into(), says.into(), breaches.len() as u64, true));
        violations.extend(breaches.into_iter().map(|what| Violation {
            promise: promise.into(),
            what,
            operations: Vec::new(),
        }));
    }
    (promises, violations)
}

impl Fired {
    /// The nodes' own notes decide whether the handoff was still at its stage when the event had landed.
    fn new(Occurrence { title, due, fired, caught, mut detail, .. }: Occurrence, picture: &Picture) -> Fired {
        let moved_on = caught.zip(fired).and_then(|((handoff, stage), fired)| {
            let progress = picture.handoffs.iter().find(|progress| progress.handoff == handoff)?;
            progress.stages.iter().find(|(later, at)| **later > stage && **at < fired)
        });
        detail.extend(moved_on.map(|(stage, at)| format!("; but the handoff was {stage:?} at {at:?}")));
        let missed = fired.is_none() || moved_on.is_some();
        Fired { event: title, due: seconds(due), fired: fired.map(seconds), missed, detail }
    }
}

impl Lost {
    /// The checker's outages end and begin again whenever they become total or stop being so.
    fn join(outages: Vec<Outage>) -> Vec<Lost> {
        let mut all: Vec<Lost> = Vec::new();
        for outage in outages {
            let (prefix, from) = (outage.prefix.to_string(), seconds(outage.from));
            let until = (outage.until != Time::NEVER).then(|| seconds(outage.until));
            match all.iter_mut().find(|lost| lost.prefix == prefix && lost.until == Some(from)) {
                Some(lost) => lost.until = until,
                None => all.push(Lost { prefix, from, until }),
            }
        }
        all
    }
}

impl Moved {
    fn new(progress: &Progress, gap_ms: f64, commit_ms: Percentiles) -> Moved {
        let at = |stage| progress.at(stage).map(seconds);
        Moved {
            kind: if progress.handoff.is_split() { "split" } else { "merge" },
            prefix: progress.handoff.moving().to_string(),
            accounts: progress.accounts,
            begun: seconds(progress.begun()),
            copying: at(Stage::Copying),
            sealed: at(Stage::Sealed),
            activated: at(Stage::Activated),
            released: at(Stage::Released),
            aborted: at(Stage::Aborted),
            gap_ms,
            commit_ms,
        }
    }
}
