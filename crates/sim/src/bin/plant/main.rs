//! Shows that the tests can fail: plants known bugs in a copy of the tree, builds that once, switches the bugs on one
//! at a time, and expects each to be caught.

mod list;
mod plot;
mod switches;
mod trial;

use std::{
    path::{Path, PathBuf},
    process::ExitCode,
    sync::Mutex,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use clap::Parser;
use rayon::prelude::*;

use crate::{
    list::Bug,
    plot::Plot,
    switches::Switches,
    trial::{Tests, Trial},
};

/// Plants each bug of crates/sim/planted-bugs.toml in a copy of the tree, and checks that a test catches it
#[derive(Parser)]
struct Options {
    /// Default: all of them
    names: Vec<String>,
    /// Leaves this bug out of the build, as when it does not compile
    #[arg(long, value_name = "NAME")]
    skip: Vec<String>,
    /// A bug has survived once this many seeds have passed
    #[arg(long, default_value_t = 20_000)]
    seeds: u64,
    /// Tries every bug on these tests instead, as in "-p sim --test suite scripts::"
    #[arg(long, allow_hyphen_values = true)]
    tests: Option<String>,
    /// How many tests run at once. Default: one for each core
    #[arg(long)]
    threads: Option<usize>,
    /// Starts no test after this long, as in 30m. A bug that has tests left then gets no verdict
    #[arg(long, value_parser = humantime::parse_duration)]
    within: Option<Duration>,
    /// Takes every Nth bug, starting with the Kth, so that N machines can share the list
    #[arg(long, value_name = "K/N", value_parser = parse_part, default_value = "1/1")]
    part: (usize, usize),
    /// Writes down which test caught each bug, so that later runs try it first
    #[arg(long)]
    record: bool,
    // Turn this on after a refactoring, to learn in one `cargo check` whether every planted bug still compiles. It is
    // off because it shows none to be caught. journal/decisions/planted-bugs.md has the cost of a whole run.
    /// Only checks that the tree compiles with the bugs, and runs no test
    #[arg(long)]
    check: bool,
}

fn parse_part(text: &str) -> Result<(usize, usize)> {
    let (part, parts) = text.split_once('/').context("expected K/N, as in 3/8")?;
    let (part, parts) = (part.parse()?, parts.parse()?);
    ensure!((1..=parts).contains(&part), "K must be from 1 to N");
    Ok((part, parts))
}

fn original_tree() -> Result<PathBuf> {
    Ok(Path::new(env!("CARGO_MANIFEST_DIR")).join("../..").canonicalize()?)
}

fn main() -> Result<ExitCode> {
    let (options, start, tree) = (Options::parse(), Instant::now(), original_tree()?);
    let mut bugs = list::bugs(&tree)?;
    for name in options.names.iter().chain(&options.skip) {
        ensure!(bugs.iter().any(|bug| bug.name == *name), "no bug in planted-bugs.toml is called {name}");
    }
    bugs.retain(|bug| !options.skip.contains(&bug.name));

    // The bugs that were not asked for are planted too, so that every run can use the same build.
    let mut switches = Switches::default();
    let planted = Vec::from_iter(bugs.iter().map(|bug| (bug, switches.add(bug, &tree))));
    let plot = Plot::new(&tree, &switches)?;
    if options.check {
        planted.into_iter().try_for_each(|(bug, fits)| fits.with_context(|| bug.name.clone()))?;
        plot.check()?;
        println!("all {} bugs compile", bugs.len());
        return Ok(ExitCode::SUCCESS);
    }

    let named = planted.into_iter().filter(|(bug, _)| options.names.is_empty() || options.names.contains(&bug.name));
    let chosen = Vec::from_iter(named.skip(options.part.0 - 1).step_by(options.part.1).map(|(bug, fits)| {
        let arguments = options.tests.as_deref().or(bug.tests.as_deref());
        (bug, fits.and_then(|()| arguments.map(Tests::new).transpose()))
    }));
    let programs = plot.build(chosen.iter().flat_map(|(_, tests)| tests).flatten().map(Tests::target).collect())?;
    println!("built in {:.0?}", start.elapsed());

    let mut catchers = list::catchers(&tree)?;
    let hunts = Vec::from_iter(chosen.into_iter().map(|(bug, tests)| {
        let trials = tests.and_then(|tests| match tests {
            Some(tests) => tests.trials(&programs),
            None => Trial::of_seeds(options.seeds, &programs),
        });
        Hunt::new(bug, trials, catchers.get(&bug.name))
    }));
    // Every bug has its first trial before any has its second, so the few that are hard to catch hold up no others.
    let ranks = 0..hunts.iter().map(|hunt| hunt.trials.len()).max().unwrap_or(0);
    let queue = ranks.flat_map(|rank| hunts.iter().filter_map(move |hunt| Some((hunt, hunt.trials.get(rank)?))));
    let queue = queue.take_while(|_| options.within.is_none_or(|within| start.elapsed() < within));
    rayon::ThreadPoolBuilder::new().num_threads(options.threads.unwrap_or(0)).build_global()?;
    queue.par_bridge().for_each(|(hunt, trial)| hunt.attempt(trial));

    let mut caught = 0;
    for (hunt, catcher) in hunts.iter().filter_map(|hunt| Some((hunt, hunt.conclude()?))) {
        catchers.extend(catcher.test_name().map(|test| (hunt.bug.name.clone(), test.clone())));
        caught += 1;
    }
    if options.record {
        list::record_catchers(&tree, catchers)?;
    }
    println!("{caught} of {} bugs were caught, in {:.0?}", hunts.len(), start.elapsed());
    Ok(if caught == hunts.len() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

/// The search for a trial that catches one bug.
struct Hunt<'a> {
    bug: &'a Bug,
    trials: Vec<Trial<'a>>,
    progress: Mutex<Progress<'a>>,
}

#[derive(Default)]
struct Progress<'a> {
    /// The sum of its trials' times.
    spent: Duration,
    passed: usize,
    catcher: Option<Trial<'a>>,
    error: Option<anyhow::Error>,
}

impl<'a> Hunt<'a> {
    fn new(bug: &'a Bug, trials: Result<Vec<Trial<'a>>>, last_catcher: Option<&String>) -> Hunt<'a> {
        let (mut trials, error) = trials.map_or_else(|error| (Vec::new(), Some(error)), |trials| (trials, None));
        trials.sort_by_key(|trial| trial.test_name() != last_catcher);
        Hunt { bug, trials, progress: Mutex::new(Progress { error, ..Progress::default() }) }
    }

    fn progress(&self) -> std::sync::MutexGuard<'_, Progress<'a>> {
        self.progress.lock().expect("another trial panicked")
    }

    fn attempt(&self, trial: &Trial<'a>) {
        if self.progress().catcher.is_some() {
            return;
        }
        let (Bug { name, what, .. }, start) = (self.bug, Instant::now());
        let evidence = trial.catch(name);
        let mut progress = self.progress();
        progress.spent += start.elapsed();
        match evidence {
            Ok(Some(evidence)) if progress.catcher.is_none() => {
                println!("caught in {:.0?}: {name}. {what}.\n    {evidence:.250}", progress.spent);
                progress.catcher = Some(trial.clone());
            }
            Ok(Some(_)) => {}
            Ok(None) => progress.passed += 1,
            Err(error) => {
                println!("a trial of {name} shows nothing: {error:#}");
                progress.error = Some(error);
            }
        }
    }

    /// Gives the trial that caught the bug, or else prints why none did.
    fn conclude(&self) -> Option<Trial<'a>> {
        let Bug { name, what, .. } = self.bug;
        let Progress { spent, passed, catcher, error } = std::mem::take(&mut *self.progress());
        match error {
            _ if catcher.is_some() => {}
            Some(error) => println!("NO VERDICT in {spent:.0?}: {name}. {error:#}"),
            None if passed == self.trials.len() => println!("SURVIVED in {spent:.0?}: {name}. {what}."),
            None => println!("NO VERDICT in {spent:.0?}: {name}. It passed {passed} trials of {}.", self.trials.len()),
        }
        catcher
    }
}
