//! One machine's share of a run, from the start of the load to the end of the calm.

use std::{
    collections::BTreeMap,
    num::NonZero,
    path::Path,
    sync::{
        Mutex,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    thread,
    time::Duration,
};

use anyhow::Result;
use ledger::AccountId;
use server::drill::Remote;
use wire::{Addr, Policy};

use crate::{
    CALM, audits,
    barrier::Start,
    clock::Clock,
    conduct::Conductor,
    feed,
    fleet::{Fleet, Orders},
    history::{Heading, HistoryFile, Recording, Watched},
    load::{Book, Part},
    operator::{self, Operator},
    scenario::Source,
    scheduler::Scheduler,
    site::{Site, Usage},
    view::{Glimpse, View},
    watch::{Picture, Watch},
};

/// How often the processes are measured and the view is drawn.
const PULSE: Duration = Duration::from_millis(250);

pub struct Play<'a> {
    pub program: &'a Path,
    pub source: &'a Source,
    pub part: Part,
    pub start: Start,
    pub nodes: &'a BTreeMap<Addr, Remote>,
    pub operator: &'a Operator,
    pub site: Option<&'a Site>,
}

/// A part whose clients have been given their start.
struct Begun {
    fleet: Fleet,
    clock: Clock,
    heading: Heading,
    /// Only the first part has one.
    picture: Option<Picture>,
}

impl Play<'_> {
    /// Keeps the history in memory.
    pub fn run(&self, view: &mut dyn View) -> Result<Recording> {
        let Begun { mut fleet, clock, mut heading, picture } = self.begin()?;
        if let Some((watched, picture)) = heading.watched.take().zip(picture) {
            heading.watched = Some(self.lead(clock, &fleet, watched, picture, view, None)?);
        }
        fleet.finish()?;
        Ok(Recording { heading, batches: fleet.take_batches(), is_finished: true })
    }

    /// Writes the history as it is made. Whatever goes wrong, the file has all that was heard until then.
    pub fn run_into(&self, file: HistoryFile, view: &mut dyn View) -> Result<()> {
        let Begun { mut fleet, clock, heading, picture } = self.begin()?;
        file.begin(&heading)?;
        let (led, saved) = thread::scope(|scope| {
            let saved = scope.spawn(|| {
                while !fleet.is_done() {
                    thread::sleep(PULSE);
                    file.add_batches(fleet.take_batches())?;
                }
                file.add_batches(fleet.take_batches())
            });
            let led = heading.watched.zip(picture).map_or(Ok(()), |(watched, picture)| {
                file.add_watched(self.lead(clock, &fleet, watched, picture, view, Some(&file))?)
            });
            (led, saved.join().expect("it does not panic"))
        });
        saved.and(led).and(fleet.finish()).and_then(|()| file.finish())
    }

    fn begin(&self) -> Result<Begun> {
        let nodes: Vec<_> = self.nodes.keys().cloned().collect();
        let ports = if self.source.http { self.nodes.values().map(Remote::addr).collect() } else { nodes.clone() };
        let orders = Orders {
            source: self.source.clone(),
            part: self.part,
            nodes: ports,
            credentials: self.operator.credentials.clone(),
            has_own_cores: self.site.is_some_and(Site::leaves_cores_to_clients),
        };
        let mut fleet = Fleet::muster(self.program, orders)?;
        let (watched, picture) = (self.part.index == 0).then(|| self.survey()).transpose()?.unzip();
        let start = self.start.settle(self.source, self.part)?;
        let clock = Clock::starting(start);
        fleet.start(clock)?;
        let heading = Heading { source: self.source.clone(), part: self.part, start, nodes, watched };
        Ok(Begun { fleet, clock, heading, picture })
    }

    /// The shards and the nodes before the load. Zones are numbered in the order of their names, the shorter first.
    fn survey(&self) -> Result<(Watched, Picture)> {
        let markers = operator::shards_at_rest(self.nodes)?;
        let mut picture = Picture::new(&Vec::from_iter(self.nodes.keys().cloned()), &markers);
        let (statuses, mut zones) = (operator::statuses(self.nodes), BTreeMap::<_, Vec<_>>::new());
        for (zone, node) in statuses.iter().filter_map(|status| Some((status.domain.zone()?, &status.addr))) {
            zones.entry((zone.len(), zone)).or_default().push(node);
        }
        for (nodes, number) in zones.into_values().zip(1..) {
            nodes.into_iter().for_each(|it| picture.nodes.entry(it.clone()).or_default().zone = NonZero::new(number));
        }
        let reserve = AccountId::reserve(Book::new(&self.source.read()?).currency);
        let reserve = self.operator.block_on(self.operator.client.account(reserve))?;
        Ok((Watched { markers, reserve_sequence: reserve.map(|it| it.sequence), ..Watched::default() }, picture))
    }

    fn lead(
        &self,
        clock: Clock,
        fleet: &Fleet,
        before: Watched,
        picture: Picture,
        view: &mut dyn View,
        file: Option<&HistoryFile>,
    ) -> Result<Watched> {
        let scenario = &self.source.read()?;
        let watch = &Watch::start(clock, self.nodes, picture, scenario.zone_delay())?;
        let (operator, site, end) = (self.operator, self.site, scenario.end());
        let conductor =
            Conductor { scenario, watch, operator, site, occurrences: Mutex::default(), failure: Mutex::default() };
        let mut usage = Usage::default();
        let mut calm_log = None;
        let (nodes, is_calm) = (Vec::from_iter(self.nodes.values()), AtomicBool::new(false));
        let (audits, consumers, machines_off) = thread::scope(|scope| {
            let consumers = scope.spawn(|| feed::run(scenario.feed.consumers, &nodes, clock, &is_calm));
            let scheduler = scenario.scheduler.zip(site).map(|(it, site)| Scheduler::new(it, operator, site, watch));
            let scheduler = scope.spawn(move || scheduler.map_or(Ok(Vec::new()), |scheduler| scheduler.run(end)));
            let audits = scope.spawn(|| audits::run(operator, Book::new(scenario).currency, clock, end));
            let events = scope.spawn(|| conductor.run());
            // Nothing new is started after the load, splits and merges included. A cluster that cannot be told so
            // has worse to answer for.
            let policy = scope.spawn(|| {
                thread::sleep(clock.until(Duration::ZERO));
                operator.set_policy(scenario.policy())?;
                thread::sleep(clock.until(end));
                _ = operator.set_policy(Policy { autoscale: false, ..scenario.policy() });
                anyhow::Ok(())
            });
            let (mut calm_pulses, mut filed, mut filing) = (0, 0, Ok(()));
            // A status may be an interval old, so one calm picture is not enough.
            let enough = 3 + watch.state().status_interval().div_duration_f32(PULSE) as u32;
            for time in (0..).map(|pulse| PULSE * pulse).take_while(|time| *time <= end + CALM) {
                thread::sleep(clock.until(time));
                if let Some(site) = site {
                    usage.note_deaths(site, watch);
                    if time < end + PULSE {
                        usage.sample(site);
                    }
                }
                if let Some(file) = file {
                    let entries = watch.log_after(filed);
                    filed += entries.len();
                    filing = filing.and_then(|()| file.add_seen(entries));
                }
                let (picture, occurrences) = (watch.state().picture.clone(), conductor.occurrences().clone());
                let glimpse = Glimpse::new(time, fleet.take_latencies(), &picture, &occurrences);
                view.show(scenario, &glimpse);
                let is_over = fleet.is_done() && events.is_finished() && policy.is_finished();
                calm_pulses = if is_over && picture.leftovers().is_empty() { calm_pulses + 1 } else { 0 };
                if calm_pulses >= enough
                    && let Some(log) = watch.stop_if_calm()
                {
                    calm_log = Some(log);
                    break;
                }
            }
            is_calm.store(true, Relaxed);
            let consumers = consumers.join().expect("it does not panic")?;
            policy.join().expect("it does not panic").and(filing)?;
            anyhow::Ok((
                audits.join().expect("it does not panic"),
                consumers,
                scheduler.join().expect("it does not panic")?,
            ))
        })?;
        let log = calm_log.unwrap_or_else(|| watch.stop());
        if let Some(failure) = conductor.failure.into_inner().expect("a thread panicked while it held this lock") {
            return Err(failure.context("the drill could not do one of its events"));
        }
        let occurrences = conductor.occurrences.into_inner().expect("a thread panicked while it held this lock");
        Ok(Watched { log, occurrences, audits, consumers, machines_off, usage: site.map(|_| usage), ..before })
    }
}
