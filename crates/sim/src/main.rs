//! Runs seeds of the simulator: a range of them with totals, or one with its trace.

use std::{
    cell::Cell,
    cmp::Reverse,
    ops::Range,
    panic,
    process::ExitCode,
    sync::atomic::{AtomicU64, Ordering},
    time::{Duration, Instant},
};

use clap::Parser;
use rayon::prelude::*;
use sim::{
    Path,
    seeded::{self, Delay, Faults, Report},
};
use strum::{EnumCount, IntoEnumIterator};

#[derive(Parser)]
enum Command {
    /// Runs a range of seeds and prints the totals
    Seeds {
        /// As in 0..1000
        #[arg(value_parser = parse_range)]
        range: Range<u64>,
        /// Default: one for each core
        #[arg(long)]
        threads: Option<usize>,
        /// Starts no more seeds once this many have failed
        #[arg(long, default_value_t = 20)]
        failures: u64,
        #[arg(long, default_value = "passing")]
        faults: Faults,
    },
    /// Runs one seed and prints what happens
    Trace {
        seed: u64,
        // Turn this on when a trace does not show why a seed failed. It is off because the packets bury everything
        // else. It has no gain to measure. journal/verification/simulator.md describes the seeds.
        /// Prints every message too
        #[arg(long)]
        messages: bool,
        #[arg(long, default_value = "passing")]
        faults: Faults,
    },
}

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

thread_local! {
    static SEED: Cell<u64> = const { Cell::new(0) };
}

fn main() -> ExitCode {
    // In a release build a panic ends the process, so the seed has to be named here.
    panic::set_hook(Box::new(|panic| println!("seed {}: {panic}", SEED.get())));
    let passed = match Command::parse() {
        Command::Seeds { range, threads, failures, faults } => {
            let pool = rayon::ThreadPoolBuilder::new().num_threads(threads.unwrap_or(0)).build();
            pool.expect("threads can be started").install(|| run_range(faults, range, failures))
        }
        Command::Trace { seed, messages, faults } => {
            let report = run(faults, seed, 1 + u8::from(messages));
            report.inspect(|report| println!("passed, with fingerprint {:016x}", report.fingerprint)).is_some()
        }
    };
    if passed { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

fn run(faults: Faults, seed: u64, verbosity: u8) -> Option<Report> {
    SEED.set(seed);
    seeded::run(faults, seed, verbosity).inspect_err(|failure| println!("seed {seed}: {failure}")).ok()
}

fn run_range(faults: Faults, seeds: Range<u64>, most_failures: u64) -> bool {
    let (start, failures) = (Instant::now(), AtomicU64::new(0));
    let (seeds, reports): (Vec<u64>, Vec<Report>) = seeds
        .take_while(|_| failures.load(Ordering::Relaxed) < most_failures)
        .par_bridge()
        .filter_map(|seed| {
            let report = run(faults, seed, 0);
            failures.fetch_add(report.is_none().into(), Ordering::Relaxed);
            Some((seed, report?))
        })
        .collect();

    let sum = |figure: &dyn Fn(&Report) -> u64| reports.iter().map(figure).sum::<u64>();
    println!("\n{:<24}{:>12}{:>12}", "path", "times", "seeds");
    for path in Path::iter() {
        let (times, seeds) = (sum(&|it| it.coverage[path]), sum(&|it| it.coverage[path].min(1)));
        println!("{:<24}{times:>12}{seeds:>12}", format!("{path:?}"));
    }
    print_waits(seeds.iter().zip(&reports).filter_map(|(&seed, report)| Some((seed, report.longest_waits?))).collect());
    let failures = failures.into_inner();
    println!(
        "\n{} seeds passed and {failures} failed, in {:.0?}: {} finished handoffs, {} calls, {} faults, {} s simulated",
        reports.len(),
        start.elapsed(),
        sum(&|it| it.coverage[Path::Split] + it.coverage[Path::Merge]),
        sum(&|it| it.calls),
        sum(&|it| it.faults),
        sum(&|it| it.simulated.as_millis() as u64) / 1000,
    );

    failures == 0
}

/// The tail shows how near the promises are to breaking, and its seeds are the ones to trace.
fn print_waits(mut timely: Vec<(u64, [Duration; Delay::COUNT])>) {
    if timely.is_empty() {
        return;
    }
    println!("\neach seed's longest wait in ms, in the {} seeds with one fault at a time", timely.len());
    println!("{:<12}{:>8}{:>8}{:>8}{:>8}   the longest, with their seeds", "", "limit", "p50", "p99", "p99.9");
    for delay in Delay::iter() {
        timely.sort_by_key(|(_, waits)| Reverse(waits[delay as usize]));
        let ms = |rank: usize| timely[rank].1[delay as usize].as_millis();
        let [p50, p99, p999] = [2, 100, 1000].map(|one_in| ms(timely.len() / one_in));
        let longest = Vec::from_iter((0..timely.len().min(5)).map(|rank| format!("{} ({})", ms(rank), timely[rank].0)));
        let (name, limit) = (format!("{delay:?}"), delay.limit().as_millis());
        println!("{name:<12}{limit:>8}{p50:>8}{p99:>8}{p999:>8}   {}", longest.join(", "));
    }
}

fn parse_range(text: &str) -> Result<Range<u64>, &'static str> {
    let range = text.split_once("..").and_then(|(from, to)| Some(from.parse().ok()?..to.parse().ok()?));
    range.ok_or("give the first seed and the one after the last, as in 0..1000")
}
