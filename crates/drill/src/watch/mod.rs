//! Keeps the [`Picture`] of a running cluster up to date, and each node's drill controls as the picture says.

mod calm;
mod majority;
mod naming;
mod picture;
#[cfg(test)]
pub mod sample;
mod tending;

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    num::NonZeroU16,
    sync::{Arc, Condvar, Mutex, MutexGuard},
    thread,
    time::Duration,
};

use server::drill::Remote;
use tokio::{
    runtime,
    sync::{mpsc, oneshot},
};
use wire::{Addr, Failpoint};

pub use majority::outages;
pub use picture::{Ailment, Entry, Fact, Loss, Picture, Progress};
use tending::Controls;

use crate::clock::Clock;

/// A node that takes longer than this to obey is not waited for. It is still told.
const OBEY_WITHIN: Duration = Duration::from_millis(500);

/// Clones share everything.
#[derive(Clone)]
pub struct Watch {
    pub clock: Clock,
    /// One thread tends all the nodes.
    runtime: runtime::Handle,
    shared: Arc<(Mutex<State>, Condvar)>,
}

#[derive(Default)]
pub struct State {
    pub picture: Picture,
    /// Enough to draw the picture again.
    log: Vec<Entry>,
    holds: Vec<Failpoint>,
    zone_delay: Duration,
    /// The nodes of each zone, which all of their controls share.
    zones: BTreeMap<NonZeroU16, Arc<BTreeSet<Addr>>>,
    /// What each node is known to have in force.
    obeyed: BTreeMap<Addr, Controls>,
    /// Wakes the task that tends a node.
    nudges: BTreeMap<Addr, mpsc::Sender<()>>,
    /// Dropping it ends the tasks and their thread.
    tending: Option<oneshot::Sender<()>>,
}

impl Watch {
    pub fn start(
        clock: Clock,
        nodes: &BTreeMap<Addr, Remote>,
        picture: Picture,
        zone_delay: Duration,
    ) -> io::Result<Watch> {
        let zones = BTreeSet::from_iter(picture.nodes.values().filter_map(|node| node.zone));
        let zones = zones.into_iter().map(|zone| (zone, Arc::new(picture.zone(zone).cloned().collect()))).collect();
        let (runtime, (tending, ended)) =
            (runtime::Builder::new_current_thread().enable_all().build()?, oneshot::channel());
        let state = State { picture, zone_delay, zones, tending: Some(tending), ..State::default() };
        let watch =
            Watch { clock, runtime: runtime.handle().clone(), shared: Arc::new((Mutex::new(state), Condvar::new())) };
        nodes.iter().for_each(|(node, remote)| tending::start(&watch, node, remote));
        thread::spawn(move || runtime.block_on(ended));
        Ok(watch)
    }

    /// Tends one more node, which is in the zone of its predecessor.
    pub fn add(&self, node: &Addr, remote: &Remote, predecessor: &Addr) {
        let mut state = self.state();
        let zone = state.picture.nodes[predecessor].zone;
        state.picture.nodes.insert(node.clone(), picture::Node { zone, is_absent: true, ..Default::default() });
        if let Some(nodes) = zone.and_then(|zone| state.zones.get_mut(&zone)) {
            Arc::make_mut(nodes).insert(node.clone());
        }
        drop(state);
        tending::start(self, node, remote);
    }

    pub fn state(&self) -> MutexGuard<'_, State> {
        self.shared.0.lock().expect("a thread panicked while it held this lock")
    }

    /// Notes what the drill is about to do to a node. A fault of its links or its clock then follows by itself.
    pub fn tell(&self, node: &Addr, fact: Fact) {
        self.observe(Entry { at: self.clock.now(), node: node.clone(), fact }, true);
        self.nudge(node);
    }

    /// Replaces the holds on every node, those that are started again later included.
    pub fn hold(&self, holds: Vec<Failpoint>) {
        let mut state = self.state();
        if state.holds != holds {
            state.holds = holds;
            state.nudges.values().for_each(|nudge| _ = nudge.try_send(()));
        }
    }

    /// Waits until every node that is awake has its faults and holds in force.
    pub fn sync(&self) {
        let mut awaited = Vec::from_iter(self.state().picture.nodes.keys().cloned());
        self.wait(OBEY_WITHIN, |state| {
            let is_ready = |node: &Addr| {
                !state.picture.nodes[node].is_awake() || state.obeyed.get(node) == Some(&state.controls(node))
            };
            while awaited.pop_if(|node| is_ready(node)).is_some() {}
            awaited.is_empty()
        });
    }

    /// Returns true as soon as `is_met`, or false after `timeout`.
    pub fn wait(&self, timeout: Duration, mut is_met: impl FnMut(&State) -> bool) -> bool {
        let waited = self.shared.1.wait_timeout_while(self.state(), timeout, |state| !is_met(state));
        !waited.expect("a thread panicked while it held this lock").1.timed_out()
    }

    /// The log so far, without its first entries.
    pub fn log_after(&self, entries: usize) -> Vec<Entry> {
        self.state().log[entries..].to_vec()
    }

    /// Gives the log, which ends with each node's last status.
    pub fn stop(&self) -> Vec<Entry> {
        self.stop_at(self.state())
    }

    /// The same, unless something is left over at this very moment. Replicas may begin to move at any time.
    pub fn stop_if_calm(&self) -> Option<Vec<Entry>> {
        let state = self.state();
        state.picture.leftovers().is_empty().then(|| self.stop_at(state))
    }

    fn stop_at(&self, mut state: MutexGuard<'_, State>) -> Vec<Entry> {
        let at = self.clock.now();
        state.tending = None;
        let mut log = std::mem::take(&mut state.log);
        for (addr, node) in &state.picture.nodes {
            let last = node.status.clone().map(|status| Fact::Status(Box::new(status)));
            log.extend(last.map(|fact| Entry { at, node: addr.clone(), fact }));
        }
        log
    }

    fn observe(&self, entry: Entry, keep: bool) {
        let mut state = self.state();
        state.picture.observe(&entry);
        state.log.extend(keep.then_some(entry));
        self.shared.1.notify_all();
    }

    fn nudge(&self, node: &Addr) {
        self.state().nudges.get(node).into_iter().for_each(|nudge| _ = nudge.try_send(()));
    }
}
