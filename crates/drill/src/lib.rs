//! Plays a scenario against real processes, records what every client sent and got back, and has it checked.
//!
//! | module | |
//! | --- | --- |
//! | `scenario`, `load` | the file, and the operations that it stands for |
//! | `fleet` | the client processes |
//! | `feed` | the consumers of the change feed |
//! | `site`, `operator` | a cluster of the drill's own; setting up and reading back |
//! | `store` | an object store of the drill's own, with a real one's delays |
//! | `watch`, `conduct`, `audits` | what the nodes say, the events, and the audits |
//! | `scheduler` | stops the nodes that the ledger releases, and starts those that it wants |
//! | `play`, `clock`, `view` | a run, its time line, and what a person sees meanwhile |
//! | `barrier`, `history` | how parts on many machines start together, and the file that each writes |
//! | `balances`, `judge`, `outside`, `report` | its final accounts, its check, the faults that others caused, and its figures |
//! | `bench` | not a scenario: the most transfers that a cluster will take |

#![expect(clippy::disallowed_types, reason = "no caller reaches the drill's own tables")]

mod audits;
mod balances;
mod barrier;
mod bench;
mod clock;
mod conduct;
mod feed;
mod fleet;
mod histogram;
mod history;
mod judge;
mod load;
mod operator;
mod outside;
mod play;
mod report;
mod rules_json;
mod scenario;
mod scheduler;
mod site;
mod store;
mod view;
mod watch;

use std::{
    fs::File,
    path::{Path, PathBuf},
    sync::Arc,
    thread,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use client::Credentials;
use tokio::signal::unix::{SignalKind, signal};

pub use barrier::Start;
pub use bench::{Bench, Figures};
pub use fleet::{WORKER_COMMAND, work};
pub use load::Part;
pub use outside::Outside;
pub use report::Report;
pub use scenario::{Source, StoreConditions};
pub use site::{Cores, SiteOptions, StoreKind};
pub use store::SlowStore;

use crate::{
    balances::Balances,
    history::HistoryFile,
    load::Schedule,
    operator::Operator,
    play::Play,
    scenario::{Action, Fault, Scenario},
    site::Site,
    view::{Lines, Screen, View},
};

/// After the load, the cluster has this long to answer what is open and to deliver every receipt.
const CALM: Duration = Duration::from_secs(30);

/// The demo's load grows with the machine up to this many cores, which get all of it.
const DEMO_CORES: f64 = 12.0;

/// Runs a scenario on a cluster of its own. `program` is the `pennyrail` binary.
pub fn run(program: &Path, source: &Source, options: &SiteOptions) -> Result<Report> {
    run_with(program, source, options, &mut Lines::default())
}

/// Plays a day in a minute, with a load that suits this machine.
pub fn demo(program: &Path) -> Result<Report> {
    let cores = thread::available_parallelism().map_or(1, |cores| cores.get());
    let scale = ((cores as f64 / DEMO_CORES).min(1.0) * 100.0).round() / 100.0;
    let source = Source { text: include_str!("demo.toml").into(), scale, seed: None, http: false, routed: false };
    let options = SiteOptions { store: Some(StoreKind::Folder), ..SiteOptions::default() };
    match Screen::new() {
        Some(mut screen) => run_with(program, &source, &options, &mut screen),
        None => run(program, &source, &options),
    }
}

/// Gives a running cluster the scenario's shards and accounts. `urls` are the HTTP ports of all its nodes.
pub fn prepare(source: &Source, urls: &[String], credentials: Credentials) -> Result<()> {
    let (scenario, nodes) = (read_for_others(source)?, operator::find_nodes(urls, &credentials)?);
    Operator::new(nodes.keys().cloned().collect(), credentials)?.prepare(&scenario, &nodes).map(drop)
}

/// Plays one part of the load on a running cluster, and writes its history.
pub fn play(
    program: &Path,
    source: &Source,
    urls: &[String],
    credentials: Credentials,
    part: Part,
    start: Start,
    history: &Path,
) -> Result<()> {
    read_for_others(source)?;
    let file = File::create(history).with_context(|| format!("cannot create {}", history.display()))?;
    let nodes = &operator::find_nodes(urls, &credentials)?;
    let operator = &Operator::new(nodes.keys().cloned().collect(), credentials)?;
    let play = Play { program, source, part, start, nodes, operator, site: None };
    play.run_into(HistoryFile::new(file), &mut Lines::default())
}

/// Once every part has ended: reads the scenario's accounts from a running cluster, and writes them to a file.
pub fn save_balances(source: &Source, urls: &[String], credentials: Credentials, path: &Path) -> Result<()> {
    read_for_others(source)?;
    let file = File::create(path).with_context(|| format!("cannot create {}", path.display()))?;
    let nodes = operator::find_nodes(urls, &credentials)?;
    let balances = Balances::fetch(source, &Operator::new(nodes.into_keys().collect(), credentials)?)?;
    balances.reading.unreadable.iter().for_each(|range| eprintln!("The accounts under {range:?} could not be read"));
    balances.write(file).with_context(|| format!("cannot write {}", path.display()))
}

/// Where the judge finds the final balances.
pub enum Finals {
    /// In the running cluster.
    Live(Credentials),
    /// In a file of [`save_balances`].
    Saved(PathBuf),
}

/// Checks the histories of all the parts together.
pub fn judge(histories: &[PathBuf], outside: &Outside, clock_error: Duration, finals: Finals) -> Result<Report> {
    let read = |path: &PathBuf| {
        let recording = File::open(path).map_err(Into::into).and_then(history::read);
        recording.with_context(|| format!("cannot read the history {}", path.display()))
    };
    judge::judge(histories.iter().map(read).collect::<Result<_>>()?, outside, clock_error, |source, nodes| match finals
    {
        Finals::Live(credentials) => Balances::fetch(source, &Operator::new(nodes, credentials)?),
        Finals::Saved(path) => {
            let balances = File::open(&path).map_err(Into::into).and_then(Balances::read);
            balances.with_context(|| format!("cannot read the balances {}", path.display()))
        }
    })
}

fn run_with(program: &Path, source: &Source, options: &SiteOptions, view: &mut dyn View) -> Result<Report> {
    let scenario = read(source)?;
    let site = start_site(program, &scenario, options)?;
    // The clients share the nodes' machine. Real ones would not be held up by the nodes' disk.
    server::avoid_disk_interrupts(&site.dir);
    let report = operator::find_nodes(&site.urls(), &site.nodes_secret()?).and_then(|nodes| {
        ensure!(nodes.len() == usize::from(scenario.cluster.nodes), "a node stopped before the drill began");
        let operator = &Operator::new(nodes.keys().cloned().collect(), site.credentials().clone())?;
        let opened_per_s = Some(operator.prepare(&scenario, &nodes)?);
        let play = Play {
            program,
            source,
            part: Part::WHOLE,
            start: Start::Ready,
            nodes: &nodes,
            operator,
            site: Some(&site),
        };
        let run = || {
            // The clients' own cores may include the disk's, and the process that was pinned there would fall behind.
            server::avoid_disk_interrupts(&site.dir);
            play.run(view)
        };
        let requests_before = site.store_requests();
        let (recording, slow_causes) = site.slow_causes_during(|| site::on_cores(options.client_cores, run));
        let store_requests = site.store_requests().zip(requests_before).map(|(after, before)| after - before);
        let report = judge::judge(vec![recording?], &Outside::default(), Duration::ZERO, |source, _| {
            // The judge gets the nodes' cores and memory.
            Balances::fetch(source, operator).inspect(|_| drop(site.stop()))
        })?;
        Ok(Report { opened_per_s, store_requests, slow_causes, ..report })
    });
    drop(site.close(!report.as_ref().is_ok_and(|report| report.passed))?);
    report
}

/// An interrupt closes it, and ends the process.
fn start_site(program: &Path, scenario: &Scenario, options: &SiteOptions) -> Result<Arc<Site>> {
    site::check_open_files(scenario)?;
    let interrupted = catch_interrupts()?;
    eprintln!("Starting {} nodes", scenario.cluster.nodes);
    let site = Arc::new(Site::start(program, scenario, options)?);
    let doomed = Arc::downgrade(&site);
    thread::spawn(move || {
        interrupted();
        eprintln!("\nInterrupted");
        let site = doomed.upgrade();
        let _no_restarts = site.as_ref().map(|site| site.close(false));
        std::process::exit(130);
    });
    Ok(site)
}

/// From now on SIGINT and SIGTERM do not end the process. Gives a function that waits for one.
fn catch_interrupts() -> Result<impl FnOnce() + Send> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let (mut interrupt, mut terminate) = {
        let _inside = runtime.enter();
        (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?)
    };
    Ok(move || {
        runtime.block_on(async {
            tokio::select! { _ = interrupt.recv() => {}, _ = terminate.recv() => {} }
        })
    })
}

/// Finds every error in the scenario before anything is started.
fn read(source: &Source) -> Result<Scenario> {
    let scenario = source.read().and_then(|scenario| Schedule::new(&scenario, Part::WHOLE).map(|_| scenario));
    scenario.context("the scenario cannot be run")
}

fn read_for_others(source: &Source) -> Result<Scenario> {
    let scenario = read(source)?;
    ensure!(
        scenario.scheduler.is_none(),
        "a drill cannot stop nodes that are not its own; take `[scheduler]` out, and run examples/scheduler.py"
    );
    for event in &scenario.events {
        ensure!(
            !matches!(
                event.action,
                Action::Fault {
                    fault: Fault::Kill(_) | Fault::Reclaim { .. } | Fault::Pause | Fault::Stutter { .. },
                    ..
                }
            ),
            "a drill cannot do \"{}\" to nodes that are not its own; take the event out, cause the fault yourself, \
             and state it to `drill judge --faults`",
            event.title
        );
    }
    Ok(scenario)
}
