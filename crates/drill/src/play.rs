//! One machine's share of a run, from the start of the load to the end of the calm, and the record of it.

use std::{
    collections::BTreeMap,
    fs::File,
    io::{BufWriter, Read, Write},
    path::Path,
    sync::{Arc, Mutex},
    thread,
    time::{Duration, SystemTime},
};

use anyhow::{Context, Result, bail, ensure};
use ledger::Marker;
use serde::{Deserialize, Serialize};
use server::drill::Remote;
use wire::{Addr, Policy};

use crate::{
    CALM,
    audits::{self, Audits},
    clock::Clock,
    conduct::{Conductor, Occurrence},
    fleet::{Fleet, Packed},
    load::{Book, Part},
    operator::{self, Operator},
    scenario::Source,
    scheduler::Scheduler,
    site::{Site, Usage},
    view::{Glimpse, View},
    watch::{Entry, Picture, Watch},
};

/// How often the processes are measured and the view is drawn.
const PULSE: Duration = Duration::from_millis(250);

/// Time for the last threads and processes to get ready.
const LEAD: Duration = Duration::from_millis(300);

pub struct Recording {
    pub heading: Heading,
    pub batches: Vec<Packed>,
}

#[derive(Serialize, Deserialize)]
pub struct Heading {
    pub source: Source,
    pub part: Part,
    pub start: SystemTime,
    pub nodes: Vec<Addr>,
    /// Only the first part watches the nodes and fires the events.
    pub watched: Option<Watched>,
}

#[derive(Serialize, Deserialize)]
pub struct Watched {
    /// The shards at the start.
    pub markers: Vec<Marker>,
    pub log: Vec<Entry>,
    pub occurrences: Vec<Occurrence>,
    pub audits: Audits,
    /// None if the nodes are not the drill's own.
    pub usage: Option<Usage>,
    /// In each second, if there was a scheduler.
    pub machines_off: Vec<usize>,
}

pub struct Play<'a> {
    pub program: &'a Path,
    pub source: &'a Source,
    pub part: Part,
    /// With none, as soon as the clients are ready.
    pub start: Option<SystemTime>,
    pub nodes: &'a BTreeMap<Addr, Remote>,
    pub operator: &'a Operator,
    pub site: Option<&'a Site>,
}

impl Play<'_> {
    pub fn run(&self, view: &mut dyn View) -> Result<Recording> {
        let nodes: Vec<_> = self.nodes.keys().cloned().collect();
        let ports = if self.source.http { self.nodes.values().map(Remote::addr).collect() } else { nodes.clone() };
        let mut fleet = Fleet::muster(self.program, self.source, self.part, &ports, &self.operator.credentials)?;
        let markers = (self.part.index == 0).then(|| operator::shards_at_rest(self.nodes)).transpose()?;
        let start = self.start.unwrap_or(SystemTime::now() + LEAD);
        if let Ok(late) = start.elapsed() {
            bail!("the clients were ready {late:.1?} after the start; give a later --start");
        }
        let clock = Clock::starting(start);
        fleet.start(clock)?;
        let watched = markers.map(|markers| self.lead(clock, &fleet, markers, view)).transpose()?;
        let heading = Heading { source: self.source.clone(), part: self.part, start, nodes, watched };
        Ok(Recording { heading, batches: fleet.finish()? })
    }

    fn lead(&self, clock: Clock, fleet: &Fleet, markers: Vec<Marker>, view: &mut dyn View) -> Result<Watched> {
        let scenario = &self.source.read()?;
        let mut picture = Picture::new(&Vec::from_iter(self.nodes.keys().cloned()), &markers);
        for (node, zone) in picture.nodes.values_mut().zip((1..=scenario.cluster.zones.map_or(0, u16::from)).cycle()) {
            node.zone = zone.try_into().ok();
        }
        let watch = &Watch::start(clock, self.nodes, picture, scenario.zone_delay());
        let (operator, site, end) = (self.operator, self.site, scenario.end());
        let conductor =
            Conductor { scenario, watch, operator, site, occurrences: Mutex::default(), failure: Mutex::default() };
        let mut usage = Usage::default();
        let (audits, machines_off) = thread::scope(|scope| {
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
            let (mut seen, mut calm_pulses) = (0, 0);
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
                let (picture, occurrences) = (watch.state().picture.clone(), conductor.occurrences().clone());
                let glimpse = Glimpse::new(time, &fleet.batches(), &mut seen, &picture, &occurrences);
                view.show(scenario, &glimpse);
                let is_over = fleet.is_done() && events.is_finished() && policy.is_finished();
                calm_pulses = if is_over && picture.leftovers().is_empty() { calm_pulses + 1 } else { 0 };
                if calm_pulses == enough {
                    break;
                }
            }
            policy.join().expect("it does not panic")?;
            anyhow::Ok((audits.join().expect("it does not panic"), scheduler.join().expect("it does not panic")?))
        })?;
        let log = watch.stop();
        if let Some(failure) = conductor.failure.into_inner().expect("a thread panicked while it held this lock") {
            return Err(failure.context("the drill could not do one of its events"));
        }
        let occurrences = conductor.occurrences.into_inner().expect("a thread panicked while it held this lock");
        Ok(Watched { markers, log, occurrences, audits, machines_off, usage: site.map(|_| usage) })
    }
}

/// A history file is the heading with the number of batches, and then those. So one that was cut short is never taken
/// for whole.
impl Recording {
    pub fn write(self, file: File) -> Result<()> {
        let (mut file, mut heading) = (BufWriter::new(file), Vec::new());
        wire::encode(&(self.heading, self.batches.len()), &mut heading);
        file.write_all(&heading)?;
        self.batches.iter().try_for_each(|batch| batch.write(&mut file))?;
        Ok(file.flush()?)
    }

    pub fn read(mut file: File) -> Result<Recording> {
        const BROKEN: &str = "it is not a whole history";
        let mut length = [0; 4];
        file.read_exact(&mut length).context(BROKEN)?;
        let mut frame = length.to_vec();
        (&file).take(u32::from_le_bytes(length).into()).read_to_end(&mut frame)?;
        let (heading, count): (_, usize) = wire::decode(&mut &frame[..], u32::MAX as usize)?.context(BROKEN)?;
        let (file, mut offset) = (Arc::new(file), frame.len() as u64);
        let batches = (0..count).map(|_| Packed::locate(&file, &mut offset).context(BROKEN)).collect::<Result<_>>()?;
        ensure!(offset == file.metadata()?.len(), BROKEN);
        Ok(Recording { heading, batches })
    }
}
