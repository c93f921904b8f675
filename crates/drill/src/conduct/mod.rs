//! Fires a scenario's events, each at its time or at its moment in a handoff.
//!
//! A handoff is held only while an event that is due waits for it, and only until that event has landed: held time
//! counts in the waits. All the events of one moment name their nodes before any of them lands.

mod faults;
mod reclaims;

use std::{
    sync::{Arc, Mutex},
    thread::{self, Scope},
    time::Duration,
};

use anyhow::Result;
use check::Time;
use ledger::{Handoff, Prefix};
use rand::rngs::SmallRng;
use serde::{Deserialize, Serialize};
use wire::{Failpoint, Stage};

use self::faults::Blow;
use crate::{
    load::Book,
    operator::Operator,
    scenario::{Action, Comeback, Event, Fault, Scenario},
    site::{OldCopies, Site},
    watch::{Picture, Watch},
};

/// How long an event waits for the nodes that it names to exist, as during an election.
const NAME_WITHIN: Duration = Duration::from_secs(10);

/// The longest that a handoff is held for an event that cannot land.
const MAX_HOLD: Duration = Duration::from_secs(1);

/// A handoff that was moving on as its hold arrived has been heard of by then.
const NOTES_ARRIVE_WITHIN: Duration = Duration::from_millis(20);

/// What became of one occurrence of an event.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Occurrence {
    pub title: String,
    pub is_fault: bool,
    pub due: Time,
    /// When it had landed.
    pub fired: Option<Time>,
    /// The moment that it was fired in.
    pub caught: Option<(Handoff, Stage)>,
    /// The shards whose leaders it hit.
    pub led: Vec<Prefix>,
    /// When it was complete, if it is a backup.
    pub completed: Option<Time>,
    /// The nodes that it hit, the ledger's answer, or why it did not fire.
    pub detail: String,
}

pub struct Conductor<'a> {
    pub scenario: &'a Scenario,
    pub watch: &'a Watch,
    pub operator: &'a Operator,
    /// None if the nodes are not the drill's own.
    pub site: Option<&'a Site>,
    /// In order of time.
    pub occurrences: Mutex<Vec<Occurrence>>,
    /// The first thing that went wrong with the drill itself.
    pub failure: Mutex<Option<anyhow::Error>>,
}

/// An occurrence that has not fired yet.
struct Cue<'a> {
    /// Its place among the occurrences.
    number: usize,
    event: &'a Event,
    due: Duration,
    /// Since when its hold has been in force.
    armed: Option<Duration>,
    /// Since when it has only lacked its nodes.
    ripe: Option<Duration>,
    copies: Option<Arc<OldCopies>>,
}

/// What an event comes to, once its moment has come.
enum Deed {
    Split(Prefix),
    Merge(Prefix),
    Backup,
    Blow(Blow),
}

impl<'a> Conductor<'a> {
    /// Returns when the load has ended and every fault has been healed.
    pub fn run(&self) {
        thread::scope(|scope| {
            let (mut cues, clock, end) = (self.cues(scope), self.watch.clock, self.scenario.end());
            let mut random = Book::new(self.scenario).random("events");
            thread::sleep(clock.until(Duration::ZERO));
            while clock.elapsed() < end {
                let looked = clock.elapsed();
                self.arm(&mut cues, looked);
                for (cue, deed) in self.take_ready(&mut cues, looked, &mut random) {
                    self.land(scope, cue, deed);
                }
                self.watch.hold(holds(&cues));

                let now = clock.elapsed();
                let looks = cues.iter().map(|cue| match cue.event.when {
                    Some(_) if cue.armed.is_none() => cue.due,
                    None if cue.ripe.is_none() => cue.due,
                    _ => now + NOTES_ARRIVE_WITHIN,
                });
                self.watch.wait(clock.until(looks.fold(end, Ord::min)), |state| {
                    cues.iter().any(|cue| cue.ripe.is_none() && cue.catch(&state.picture, now).is_some())
                });
            }
            self.watch.hold(Vec::new());
        });
    }

    fn cues<'s>(&'s self, scope: &'s Scope<'s, '_>) -> Vec<Cue<'a>> {
        let events = self.scenario.events.iter();
        let mut times: Vec<_> = events.flat_map(|it| it.times(self.scenario.end()).map(move |due| (due, it))).collect();
        times.sort_by_key(|(due, _)| *due);
        let cue = |(number, (due, event)): (usize, (Duration, &'a Event))| {
            let detail = if event.when.is_some() { "no handoff came to that stage" } else { "the load ended first" };
            let (title, detail) = (event.title.clone(), detail.into());
            self.occurrences().push(Occurrence {
                title,
                is_fault: matches!(event.action, Action::Fault { .. }),
                due: due.into(),
                fired: None,
                caught: None,
                led: Vec::new(),
                completed: None,
                detail,
            });
            let copies = match event.action {
                Action::Fault { fault: Fault::Kill(Comeback::RolledBack { age }), .. } => {
                    Some(self.copy_folders(scope, age, due, event.when.is_some()))
                }
                _ => None,
            };
            Cue { number, event, due, armed: None, ripe: None, copies }
        };
        times.into_iter().enumerate().map(cue).collect()
    }

    /// Comes before any firing, so that an event can catch a handoff that is asked for at the same time.
    fn arm(&self, cues: &mut [Cue], now: Duration) {
        let due = cues.iter_mut().filter(|cue| cue.event.when.is_some() && cue.armed.is_none() && cue.due <= now);
        if due.map(|cue| cue.armed = Some(now)).count() > 0 {
            self.watch.hold(holds(cues));
            self.watch.sync();
            let in_force = Some(self.watch.clock.elapsed());
            cues.iter_mut().filter(|cue| cue.armed == Some(now)).for_each(|cue| cue.armed = in_force);
        }
    }

    /// Takes the cues that were due by `looked` and can fire, and drops those that have waited too long for their nodes.
    fn take_ready(&self, cues: &mut Vec<Cue<'a>>, looked: Duration, random: &mut SmallRng) -> Vec<(Cue<'a>, Deed)> {
        let (state, now, mut ready) = (self.watch.state(), self.watch.clock.elapsed(), Vec::new());
        for mut cue in std::mem::take(cues) {
            let caught = cue.catch(&state.picture, now);
            let is_ripe = match cue.event.when {
                Some(_) => caught.is_some(),
                None => cue.due <= looked,
            };
            cue.ripe = is_ripe.then(|| cue.ripe.unwrap_or(now));
            let Some(since) = cue.ripe else {
                cues.push(cue);
                continue;
            };
            let occurrence = &mut self.occurrences()[cue.number];
            occurrence.caught = caught.zip(cue.event.when);
            let shard = |prefix: Prefix| Some(state.picture.owner(prefix.first())?.0);
            let deed = match cue.event.action {
                Action::Split(prefix) => shard(prefix).map(Deed::Split),
                Action::Merge(prefix) => shard(prefix).map(Deed::Merge),
                Action::Backup => Some(Deed::Backup),
                Action::Fault { fault, on, lasts } => {
                    let blow = Blow::aim(&state.picture, fault, on, lasts, caught, random);
                    blow.inspect(|blow| occurrence.led = blow.led(&state.picture)).map(Deed::Blow)
                }
            };
            match deed {
                Some(deed) => ready.push((cue, deed)),
                None => {
                    occurrence.detail = "there was no such node".into();
                    if now < since + if caught.is_some() { MAX_HOLD } else { NAME_WITHIN } {
                        cues.push(cue);
                    }
                }
            }
        }
        ready
    }

    fn land<'s>(&'s self, scope: &'s Scope<'s, '_>, cue: Cue, deed: Deed) {
        let (prefix, is_split) = match deed {
            Deed::Blow(blow) => return self.strike(scope, cue.number, blow, cue.copies),
            Deed::Backup => return self.take_backup(scope, cue.number),
            Deed::Split(prefix) => (prefix, true),
            Deed::Merge(prefix) => (prefix, false),
        };
        let (number, asked, waits) = (cue.number, self.watch.clock.now(), cue.event.when.is_some());
        let (answer, answered) = std::sync::mpsc::channel::<()>();
        scope.spawn(move || {
            let client = &self.operator.client;
            let begun = self
                .operator
                .block_on(async { if is_split { client.split(prefix).await } else { client.merge(prefix).await } });
            let detail = match begun {
                Ok(_) => format!("{prefix:?} begun"),
                Err(client::Error::Unknown(why)) => format!("{prefix:?} not answered: {why}"),
                Err(refusal) => format!("{prefix:?} refused: {refusal}"),
            };
            // Only an answer shows that the request met its moment.
            self.record(number, Some(if waits { self.watch.clock.now() } else { asked }), detail);
            drop(answer);
        });
        if waits {
            _ = answered.recv_timeout(MAX_HOLD);
        }
    }

    /// One that fails counts as a missed event.
    fn take_backup<'s>(&'s self, scope: &'s Scope<'s, '_>, number: usize) {
        let asked = self.watch.clock.now();
        scope.spawn(move || match self.operator.block_on(self.operator.client.backup(|_, _| {})) {
            Ok(name) => {
                self.record(number, Some(asked), name.to_string());
                self.occurrences()[number].completed = Some(self.watch.clock.now());
            }
            Err(error) => self.record(number, None, error.to_string()),
        });
    }

    pub fn occurrences(&self) -> std::sync::MutexGuard<'_, Vec<Occurrence>> {
        self.occurrences.lock().expect("a thread panicked while it held this lock")
    }

    fn record(&self, number: usize, fired: Option<Time>, detail: String) {
        let occurrence = &mut self.occurrences()[number];
        (occurrence.fired, occurrence.detail) = (fired, detail);
    }

    fn attempt(&self, result: Result<()>) {
        if let Err(error) = result {
            self.failure.lock().expect("a thread panicked while it held this lock").get_or_insert(error);
        }
    }
}

fn holds(cues: &[Cue]) -> Vec<Failpoint> {
    let armed = cues.iter().filter(|cue| cue.armed.is_some());
    armed.filter_map(|cue| Some(Failpoint { prefix: cue.event.prefix(), stage: cue.event.when? })).collect()
}

impl Cue<'_> {
    /// A handoff that is at the stage for which this waits.
    fn catch(&self, picture: &Picture, now: Duration) -> Option<Handoff> {
        let (stage, armed) = self.event.when.zip(self.armed)?;
        let at_stage =
            picture.handoffs.iter().filter(|it| it.stage() == stage && it.handoff.touches(self.event.prefix()));
        let mut held = at_stage.filter(|progress| {
            // One that got there before the hold did is only caught if the hold has evidently stopped it.
            let statuses = picture.nodes.values().filter(|node| node.is_awake()).flat_map(|node| &node.status);
            let mut open = statuses.flat_map(|status| &status.replicas).filter_map(|replica| replica.handoff);
            progress.at(stage) >= Some(armed.into())
                || now >= armed + NOTES_ARRIVE_WITHIN && open.any(|(handoff, _)| handoff == progress.handoff)
        });
        held.next().map(|progress| progress.handoff)
    }
}
