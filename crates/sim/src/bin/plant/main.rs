//! Shows that the tests can fail: plants known bugs one at a time in a copy of the tree, and expects each to be caught.

mod list;

use std::{
    collections::BTreeSet,
    fs,
    path::{Path, PathBuf},
    process::{Command, ExitCode, Output},
    time::Instant,
};

use anyhow::{Context, Result, ensure};
use clap::Parser;

use crate::list::Bug;

/// Plants each bug of crates/sim/planted-bugs.toml in a copy of the tree, and checks that a test catches it
#[derive(Parser)]
struct Options {
    /// Default: all of them
    names: Vec<String>,
    /// A bug has survived once this many seeds have passed
    #[arg(long, default_value_t = 20_000)]
    seeds: u64,
    /// Tries every bug on these tests instead, as in "-p sim --test suite scripts::"
    #[arg(long, allow_hyphen_values = true)]
    tests: Option<String>,
    /// Default: one for each core
    #[arg(long)]
    threads: Option<usize>,
    /// Takes every Nth bug, starting with the Kth, so that N machines can share the list
    #[arg(long, value_name = "K/N", value_parser = parse_part, default_value = "1/1")]
    part: (usize, usize),
    // Turn this on after a refactoring, to learn soon whether every planted bug still compiles. It is off because it
    // shows none to be caught. The time that it saves has not been measured. journal/verification/simulator.md
    // describes the planted bugs.
    /// Only checks that the tree compiles with each bug, and runs no test
    #[arg(long)]
    check: bool,
}

fn parse_part(text: &str) -> Result<(usize, usize)> {
    let (part, parts) = text.split_once('/').context("expected K/N, as in 3/8")?;
    let (part, parts) = (part.parse()?, parts.parse()?);
    ensure!((1..=parts).contains(&part), "K must be from 1 to N");
    Ok((part, parts))
}

/// The copy of the tree in which bugs are planted.
struct Plot {
    tree: tempfile::TempDir,
    /// Kept between runs, so that the dependencies are built once.
    target: PathBuf,
    threads: String,
}

fn main() -> Result<ExitCode> {
    let options = Options::parse();
    let mut bugs = list::bugs()?;
    for name in &options.names {
        ensure!(bugs.iter().any(|(known, _)| known == name), "no bug in planted-bugs.toml is called {name}");
    }
    bugs.retain(|(name, _)| options.names.is_empty() || options.names.contains(name));
    let (part, parts) = options.part;
    let bugs = Vec::from_iter(bugs.into_iter().skip(part - 1).step_by(parts));

    let plot = Plot::new(options.threads.unwrap_or(std::thread::available_parallelism()?.get()))?;
    if options.check {
        return Ok(check(&plot, &bugs));
    }
    let sound = plot.tree.path().join("sound-sim");
    fs::copy(plot.build_sim()?, &sound)?;
    let (mut caught, mut passing) = (0, BTreeSet::new());
    for (name, bug) in &bugs {
        let start = Instant::now();
        let evidence = match options.tests.as_ref().or(bug.tests.as_ref()) {
            Some(arguments) => plot.catch_by_tests(bug, arguments, &mut passing),
            None => plot.catch_by_seeds(bug, options.seeds, &sound),
        };
        let (time, what) = (start.elapsed(), &bug.what);
        match evidence {
            Ok(Some(evidence)) => {
                println!("caught in {time:.0?}: {name}. {what}.\n    {evidence:.150}");
                caught += 1;
            }
            Ok(None) => println!("SURVIVED in {time:.0?}: {name}. {what}."),
            Err(error) => println!("NO VERDICT in {time:.0?}: {name}. {error:#}"),
        }
    }
    println!("{caught} of {} bugs were caught", bugs.len());
    Ok(if caught == bugs.len() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn check(plot: &Plot, bugs: &[(String, Bug)]) -> ExitCode {
    let mut broken = 0;
    for (name, bug) in bugs {
        if let Err(error) = plot.with(bug, || succeed(plot.cargo("check").args(["--workspace", "--quiet"]))) {
            println!("DOES NOT COMPILE: {name}. {error:#}");
            broken += 1;
        }
    }
    println!("{} of {} bugs compile", bugs.len() - broken, bugs.len());
    if broken == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

impl Plot {
    fn new(threads: usize) -> Result<Plot> {
        let original = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..").canonicalize()?;
        let tree = tempfile::tempdir()?;
        let mut copy = Command::new("cp");
        copy.current_dir(&original)
            .args(["-R", "Cargo.toml", "Cargo.lock", "crates", "docs", "scenarios"])
            .arg(tree.path());
        succeed(&mut copy)?;
        let target = std::env::var_os("CARGO_TARGET_DIR").map_or_else(|| original.join("target"), PathBuf::from);
        Ok(Plot { target: std::path::absolute(target)?.join("planted"), tree, threads: threads.to_string() })
    }

    /// A seed counts only if it passes without the bug.
    fn catch_by_seeds(&self, bug: &Bug, seeds: u64, sound: &Path) -> Result<Option<String>> {
        let mut sim = Command::new(self.with(bug, || self.build_sim())?);
        let run =
            sim.args(["seeds", &format!("0..{seeds}"), "--failures", "1", "--threads", &self.threads]).output()?;
        let printed = String::from_utf8_lossy(&run.stdout);
        let failures = printed.lines().filter(|line| !line.contains(": panicked at")).filter_map(|line| {
            let seed: u64 = line.strip_prefix("seed ")?.split_once(':')?.0.parse().ok()?;
            Some((seed, line))
        });
        let Some((seed, line)) = failures.min() else { return Ok(None) };
        succeed(Command::new(sound).args(["seeds", &format!("{seed}..{}", seed + 1)]))
            .with_context(|| format!("seed {seed} fails even without the bug"))?;
        Ok(Some(line.into()))
    }

    /// The tests count only if they pass without the bug. `passing` has the arguments of those that already have.
    fn catch_by_tests(&self, bug: &Bug, arguments: &str, passing: &mut BTreeSet<String>) -> Result<Option<String>> {
        let test = |more: &[&str]| {
            let mut cargo = self.cargo("test");
            cargo.args(arguments.split_whitespace()).args(more).args(["--", "--include-ignored", "--skip", "by_hand"]);
            cargo
        };
        if !passing.contains(arguments) {
            succeed(&mut test(&[])).context("the tests fail even without the bug")?;
            passing.insert(arguments.into());
        }
        let run = self.with(bug, || succeed(&mut test(&["--no-run"])).and_then(|_| Ok(test(&[]).output()?)))?;
        let printed = String::from_utf8_lossy(&run.stdout);
        let failed = printed.lines().filter_map(|line| line.strip_prefix("test ")?.strip_suffix(" ... FAILED"));
        Ok(Some(failed.collect::<Vec<_>>().join(", ")).filter(|tests| !tests.is_empty()))
    }

    /// Does `work` while the bug is in the copy.
    fn with<T>(&self, bug: &Bug, work: impl FnOnce() -> Result<T>) -> Result<T> {
        let files = bug.edited_files(self.tree.path())?;
        let mut sound = Vec::new();
        for (path, edited) in files {
            let path = self.tree.path().join(path);
            sound.push((fs::read(&path)?, path.clone()));
            fs::write(path, edited)?;
        }
        let result = work();
        sound.into_iter().try_for_each(|(contents, path)| fs::write(path, contents))?;
        result
    }

    fn build_sim(&self) -> Result<PathBuf> {
        succeed(self.cargo("build").args(["-p", "sim", "--bin", "sim"]))?;
        Ok(self.target.join("debug/sim"))
    }

    fn cargo(&self, verb: &str) -> Command {
        let mut cargo = Command::new(env!("CARGO"));
        cargo.current_dir(self.tree.path()).args([verb, "--offline", "--jobs", &self.threads]);
        cargo.env("CARGO_TARGET_DIR", &self.target).env("CARGO_PROFILE_DEV_DEBUG", "false");
        cargo
    }
}

fn succeed(command: &mut Command) -> Result<Output> {
    let output = command.output().with_context(|| format!("running {command:?}"))?;
    let [out, errors] = [&output.stdout, &output.stderr].map(|bytes| String::from_utf8_lossy(bytes));
    ensure!(output.status.success(), "{command:?} failed:\n{out}{errors}");
    Ok(output)
}
