//! What a person sees while the load runs. It goes to standard error, and plays no part in the verdict.

use std::{collections::VecDeque, time::Duration};

use console::{Term, style};
use indicatif::HumanCount;
use ledger::Prefix;
use wire::Stage;

use crate::{
    conduct::Occurrence,
    histogram::Latencies,
    scenario::Scenario,
    watch::{Picture, Progress},
};

pub trait View {
    /// Called a few times a second.
    fn show(&mut self, scenario: &Scenario, glimpse: &Glimpse);
}

pub struct Glimpse<'a> {
    time: Duration,
    /// Of the transfers that were answered since the last glimpse.
    latencies: Latencies,
    picture: &'a Picture,
    occurrences: &'a [Occurrence],
}

impl<'a> Glimpse<'a> {
    pub fn new(time: Duration, latencies: Latencies, picture: &'a Picture, occurrences: &'a [Occurrence]) -> Self {
        Glimpse { time, latencies, picture, occurrences }
    }

    /// Faults and handoffs so far, in order of time.
    fn news(&self) -> Vec<String> {
        let events = self.occurrences.iter().filter_map(|it| Some((it.fired?, format!("{}: {}", it.title, it.detail))));
        let handoffs = self.picture.handoffs.iter().filter_map(|it| {
            let (moving, kind) = (it.handoff.moving(), if it.handoff.is_split() { "split" } else { "merged" });
            Some((it.at(Stage::Activated)?, format!("{:?} {kind}", moving.parent()?)))
        });
        let mut news: Vec<_> = events.chain(handoffs).collect();
        news.sort();
        news.into_iter().map(|(at, what)| format!("{:6.1} s  {what}", crate::clock::seconds(at))).collect()
    }
}

/// Rate and wait over a stretch of glimpses.
#[derive(Default)]
struct Meter {
    since: Duration,
    latencies: Latencies,
}

impl Meter {
    /// Once each `span`: transfers a second, and their p99 in milliseconds.
    fn read(&mut self, glimpse: &Glimpse, span: Duration) -> Option<(f64, f64)> {
        self.latencies.add(&glimpse.latencies);
        let elapsed = Some(glimpse.time - self.since).filter(|elapsed| *elapsed >= span)?;
        let latencies =
            std::mem::replace(self, Meter { since: glimpse.time, latencies: Latencies::default() }).latencies.in_ms();
        Some((latencies.count as f64 / elapsed.as_secs_f64(), latencies.p99))
    }
}

/// A line every few seconds, and one for each thing that happens.
#[derive(Default)]
pub struct Lines {
    meter: Meter,
    told: Vec<String>,
}

impl View for Lines {
    fn show(&mut self, _: &Scenario, glimpse: &Glimpse) {
        let news = glimpse.news();
        news.iter().filter(|line| !self.told.contains(line)).for_each(|line| eprintln!("{line}"));
        self.told = news;
        if let Some((rate, p99)) = self.meter.read(glimpse, Duration::from_secs(5)) {
            let (time, rate, shards) =
                (glimpse.time.as_secs_f64(), HumanCount(rate as u64), glimpse.picture.shards.len());
            eprintln!("{time:6.1} s  {rate} transfers a second, p99 {p99:.1} ms, {shards} shards");
        }
    }
}

/// The shard tree, the rate and the wait, drawn over themselves.
pub struct Screen {
    terminal: Term,
    meter: Meter,
    /// Rate and p99, second by second.
    readings: VecDeque<(f64, f64)>,
    drawn: usize,
}

const CHART_SECONDS: usize = 60;
const NEWS_LINES: usize = 4;

impl Screen {
    /// None if standard error is no terminal.
    pub fn new() -> Option<Screen> {
        let terminal = Some(Term::buffered_stderr()).filter(Term::is_term)?;
        Some(Screen { terminal, meter: Meter::default(), readings: VecDeque::new(), drawn: 0 })
    }

    fn chart(&self, value: impl Fn(&(f64, f64)) -> f64) -> String {
        let top = self.readings.iter().map(&value).fold(f64::MIN_POSITIVE, f64::max);
        let bar = |reading| ['▁', '▂', '▃', '▄', '▅', '▆', '▇', '█'][(value(reading) / top * 7.0).round() as usize];
        self.readings.iter().map(bar).collect()
    }
}

impl View for Screen {
    fn show(&mut self, scenario: &Scenario, glimpse: &Glimpse) {
        self.readings.extend(self.meter.read(glimpse, Duration::from_secs(1)));
        self.readings.drain(..self.readings.len().saturating_sub(CHART_SECONDS));
        let (rate, p99) = self.readings.back().copied().unwrap_or_default();
        let minutes = (glimpse.time.div_duration_f64(scenario.end()).min(1.0) * 24.0 * 60.0) as u32;
        let mut lines = vec![
            style(format!("Pennyrail, {:02}:{:02}", minutes / 60, minutes % 60)).for_stderr().bold().to_string(),
            format!("{:>9} a second  {}", HumanCount(rate as u64).to_string(), self.chart(|(rate, _)| *rate)),
            format!("{p99:>9.1} ms, p99   {}", self.chart(|(_, p99)| p99.ln_1p())),
            String::new(),
        ];
        tree(glimpse.picture, Prefix::ROOT, ["", ""].map(String::from), &mut lines);
        let news = glimpse.news();
        lines.push(String::new());
        lines.extend_from_slice(&news[news.len().saturating_sub(NEWS_LINES)..]);

        // A line that wrapped or scrolled away could not be drawn over. A terminal that has gone is no failure.
        let (rows, columns) = self.terminal.size();
        lines.truncate(usize::from(rows).saturating_sub(1));
        _ = self.terminal.clear_last_lines(std::mem::replace(&mut self.drawn, lines.len()));
        lines.iter().for_each(|line| _ = self.terminal.write_line(&console::truncate_str(line, columns.into(), "")));
        _ = self.terminal.flush();
    }
}

/// One line for each shard under `prefix`. `stems` go before its first line and before the rest.
fn tree(picture: &Picture, prefix: Prefix, [first, rest]: [String; 2], lines: &mut Vec<String>) {
    let Some(group) = picture.shards.get(&prefix) else {
        if let Some([lower, upper]) = prefix.halves().filter(|_| picture.shards.keys().any(|it| prefix.covers(*it))) {
            tree(picture, lower, [format!("{first}┬─"), format!("{rest}│ ")], lines);
            tree(picture, upper, [format!("{rest}└─"), format!("{rest}  ")], lines);
        }
        return;
    };
    let leader = match picture.leader(*group) {
        Some(node) => style(format!("led by {:<4}", picture.name_of(node))),
        None => style("no leader  ".into()).red(),
    };
    let doing =
        |it: &Progress| format!("{}: {:?}", if it.handoff.is_split() { "splitting" } else { "merging" }, it.stage());
    let handoff = picture.open_handoffs().find(|it| it.handoff.touches(prefix)).map(doing).unwrap_or_default();
    let ops = HumanCount(picture.groups.get(group).map_or(0, |group| group.ops).into()).to_string();
    let (name, handoff) = (format!("{first} {prefix:?}"), style(handoff.to_lowercase()).for_stderr().yellow());
    lines.push(format!("  {name:<20}{ops:>7} a second  {} {handoff}", leader.for_stderr()));
}
