//! One try at catching a bug: a single test, or a few seeds.

use std::{
    collections::BTreeMap,
    ops::Range,
    process::Command,
    sync::{Arc, Mutex},
};

use anyhow::{Context, Result, bail, ensure};
use clap::Parser;

use crate::{
    plot::{Program, output_of},
    switches::SWITCH,
};

/// A bug can make a test run for ever. The slowest sound test takes a few minutes on one thread.
const TRIAL_TIMEOUT: &str = "10m";
/// The exit code of `timeout` when the time has run out.
const TIMED_OUT: i32 = 124;
/// So many seeds take about as long as a test.
const SEEDS_PER_TRIAL: u64 = 10;

/// The arguments of `cargo test` that choose tests.
#[derive(Parser)]
#[command(no_binary_name = true)]
pub struct Tests {
    #[arg(short, required = true)]
    packages: Vec<String>,
    #[arg(long)]
    lib: bool,
    #[arg(long, conflicts_with = "lib")]
    test: Option<String>,
    filter: Option<String>,
}

#[derive(Clone)]
pub enum Trial<'a> {
    Test(&'a Program, String),
    Seeds(&'a Program, Range<u64>),
}

impl Tests {
    pub fn new(arguments: &str) -> Result<Tests> {
        Tests::try_parse_from(arguments.split_whitespace()).with_context(|| format!("reading `{arguments}`"))
    }

    /// Gives the argument with which `cargo test` builds them.
    pub fn target(&self) -> String {
        match &self.test {
            Some(name) => format!("--test={name}"),
            None => if self.lib { "--lib" } else { "--tests" }.into(),
        }
    }

    fn are_in(&self, program: &Program) -> bool {
        let is_its_crate = |name: &String| program.crate_folder().ends_with(name.trim_start_matches("pennyrail-"));
        program.profile.test
            && self.packages.iter().any(is_its_crate)
            && (!self.lib || program.target.kind == ["lib"])
            && self.test.as_ref().is_none_or(|name| *name == program.target.name)
    }

    /// The ignored tests, which are the long ones, come last. Expected failures are left out, since any change to the
    /// course of a run can upset one.
    pub fn trials<'a>(&self, programs: &'a [Program]) -> Result<Vec<Trial<'a>>> {
        let (mut short, mut long) = (Vec::new(), Vec::new());
        for program in programs.iter().filter(|program| self.are_in(program)) {
            let mut list = Command::new(&program.executable);
            list.args(["--list", "--skip", "by_hand", "--skip", "known_bug"]).args(&self.filter);
            let (all, ignored) = (output_of(&mut list)?, output_of(list.arg("--ignored"))?);
            for line in all.lines() {
                let trials = if ignored.lines().any(|it| it == line) { &mut long } else { &mut short };
                trials.extend(line.strip_suffix(": test").map(|name| Trial::Test(program, name.into())));
            }
        }
        short.append(&mut long);
        ensure!(!short.is_empty(), "no test matches");
        Ok(short)
    }
}

impl<'a> Trial<'a> {
    pub fn of_seeds(count: u64, programs: &'a [Program]) -> Result<Vec<Trial<'a>>> {
        let sim =
            programs.iter().find(|it| it.target.name == "sim" && !it.profile.test).context("sim was not built")?;
        let firsts = (0..count).step_by(SEEDS_PER_TRIAL as usize);
        Ok(firsts.map(|first| Trial::Seeds(sim, first..count.min(first + SEEDS_PER_TRIAL))).collect())
    }

    pub fn test_name(&self) -> Option<&String> {
        if let Trial::Test(_, name) = self { Some(name) } else { None }
    }

    /// Gives the evidence, if this catches the bug. A test or a seed counts only if it passes without the bug.
    pub fn catch(&self, bug: &str) -> Result<Option<String>> {
        let Some(printed) = self.failure(bug)? else { return Ok(None) };
        let (failed, evidence) = match self {
            Trial::Test(_, name) => {
                let cause = printed.lines().skip_while(|line| !line.contains("panicked at")).nth(1);
                (self.clone(), format!("{name}: {}", cause.unwrap_or_default()))
            }
            Trial::Seeds(sim, _) => {
                let mut lines = printed.lines().filter(|line| !line.contains(": panicked at"));
                let seed_of = |line: &str| line.strip_prefix("seed ")?.split_once(':')?.0.parse::<u64>().ok();
                let (seed, line) = lines.find_map(|line| Some((seed_of(line)?, line))).context("sim named no seed")?;
                (Trial::Seeds(sim, seed..seed + 1), line.into())
            }
        };
        ensure!(failed.passes_when_sound()?, "this fails even without the bug: {evidence}");
        Ok(Some(evidence))
    }

    /// One long test may catch many bugs, so a test that has passed is not run again.
    fn passes_when_sound(&self) -> Result<bool> {
        static PASSED: Mutex<BTreeMap<String, Arc<Mutex<bool>>>> = Mutex::new(BTreeMap::new());
        let command = format!("{:?}", self.command(""));
        let passed = PASSED.lock().expect("another trial panicked").entry(command).or_default().clone();
        let mut passed = passed.lock().expect("another trial panicked");
        *passed = *passed || self.failure("")?.is_none();
        Ok(*passed)
    }

    fn command(&self, bug: &str) -> Command {
        let (Trial::Test(program, _) | Trial::Seeds(program, _)) = self;
        let mut command = Command::new("timeout");
        command.arg(TRIAL_TIMEOUT).arg(&program.executable).current_dir(program.crate_folder()).env(SWITCH, bug);
        if program.crate_folder().ends_with("sim") {
            command.env("RAYON_NUM_THREADS", "1");
        }
        match self {
            Trial::Test(_, name) => command.args(["--include-ignored", "--exact", name]),
            Trial::Seeds(_, seeds) => command.args(["seeds", &format!("{seeds:?}"), "--failures", "1"]),
        };
        command
    }

    /// Gives what it printed, if it fails with this bug switched on.
    fn failure(&self, bug: &str) -> Result<Option<String>> {
        let mut command = self.command(bug);
        let output = command.output().with_context(|| format!("running {command:?}"))?;
        match output.status.code() {
            Some(0) => Ok(None),
            Some(TIMED_OUT) => bail!("{command:?} did not end"),
            _ => Ok(Some(String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into())),
        }
    }
}
