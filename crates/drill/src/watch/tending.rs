//! The two tasks that attend each node: one reads its notes, the other sets its controls and asks its status.

use std::time::{Duration, SystemTime};

use anyhow::Result;
use server::drill::{ControlLink, Faults, Nodes, Noted, Remote};
use tokio::{
    sync::mpsc::{self, Receiver},
    time::{sleep, timeout},
};
use wire::{Addr, Failpoint, NodeStatus, Note};

use super::{Ailment, Entry, Fact, State, Watch, picture::Node};

const STATUS_EVERY: Duration = Duration::from_millis(100);

/// A large cluster's nodes are asked less often. Notes come at once all the same.
const STATUSES_A_SECOND: u32 = 500;

/// A node that does not answer is tried so many times as often as one that does.
const RETRIES_FOR_A_STATUS: u32 = 10;

/// A status in which only counts have changed is logged no more often than this.
const LOG_EVERY: Duration = Duration::from_secs(1);

#[derive(Clone, Default, PartialEq)]
pub struct Controls {
    faults: Faults,
    holds: Vec<Failpoint>,
}

impl State {
    pub fn status_interval(&self) -> Duration {
        STATUS_EVERY.max(Duration::from_secs(self.picture.nodes.len() as u64) / STATUSES_A_SECOND)
    }

    /// What the node should have in force.
    pub(super) fn controls(&self, node: &Addr) -> Controls {
        let (mut faults, mut mute, mut deaf) = (Faults::default(), Vec::new(), Vec::new());
        for ailment in &self.picture.nodes[node].ailments {
            match ailment {
                Ailment::Down(_) | Ailment::Paused | Ailment::Stuttering | Ailment::Lossy { .. } => {}
                Ailment::Mute(nodes) => mute.extend_from_slice(nodes),
                Ailment::Deaf(nodes) => deaf.extend_from_slice(nodes),
                Ailment::Unreachable { one_way } => {
                    faults.mute_to_clients = true;
                    faults.deaf_to_clients |= !one_way;
                }
                Ailment::WithoutArchive => faults.without_archive = true,
                Ailment::Lagging => faults.hold_replication = true,
                Ailment::Slow(delay) => faults.delay += *delay,
                Ailment::Skewed { ms } => faults.skew_ms += ms,
            }
        }
        [faults.mute_to, faults.deaf_to] = [mute, deaf].map(|nodes| Nodes::These(nodes.into_iter().collect()));
        // A node can drop only what it receives, so both ends of a link drop for either's fault.
        let loss_at = |node: &Node| {
            let ailments = node.ailments.iter();
            ailments.filter_map(|it| if let Ailment::Lossy { percent } = it { Some(*percent) } else { None }).max()
        };
        let own_loss = loss_at(&self.picture.nodes[node]);
        let links = self.picture.nodes.iter().filter_map(|(addr, peer)| Some((own_loss.max(loss_at(peer))?, addr)));
        faults.loss_percent = links.map(|(percent, peer)| (peer.clone(), percent)).collect();
        if let Some(zone) = self.picture.nodes[node].zone.filter(|_| !self.zone_delay.is_zero()) {
            (faults.zone_delay, faults.own_zone) = (self.zone_delay, self.zones[&zone].clone());
        }
        Controls { faults, holds: self.holds.clone() }
    }
}

#[derive(Clone)]
struct Tender {
    watch: Watch,
    node: Addr,
    remote: Remote,
}

pub fn start(watch: &Watch, node: &Addr, remote: &Remote) {
    let (nudge, nudged) = mpsc::channel(1);
    watch.state().nudges.insert(node.clone(), nudge);
    let tender = Tender { watch: watch.clone(), node: node.clone(), remote: remote.clone() };
    let listener = tender.clone();
    watch.runtime.spawn(async move { tender.tend(nudged).await });
    watch.runtime.spawn(async move {
        loop {
            _ = listener.listen().await;
            sleep(listener.status_interval() / RETRIES_FOR_A_STATUS).await;
        }
    });
}

impl Tender {
    fn status_interval(&self) -> Duration {
        self.watch.state().status_interval()
    }

    async fn listen(&self) -> Result<()> {
        let mut notes = self.remote.connect().await?.notes().await?;
        while let Some(Noted { micros, note }) = notes.next().await {
            let wall = SystemTime::UNIX_EPOCH + Duration::from_micros(micros);
            let at = wall.duration_since(self.watch.clock.start()).unwrap_or_default().into();
            // Only a status tells who is in a new group.
            if matches!(note, Note::Created { .. }) {
                self.watch.nudge(&self.node);
            }
            self.watch.observe(Entry { at, node: self.node.clone(), fact: Fact::Note(note) }, true);
        }
        Ok(())
    }

    async fn tend(&self, mut nudged: Receiver<()>) {
        let (mut pause, mut logged, mut link) = (Duration::ZERO, None, None);
        while timeout(pause, nudged.recv()).await != Ok(None) {
            pause = self.status_interval();
            let (is_out, is_absent) = {
                let node = &self.watch.state().picture.nodes[&self.node];
                (node.is_down() || node.ailments.contains(&Ailment::Paused), node.is_absent)
            };
            if is_out {
                continue;
            }
            match self.visit(link.take().filter(|_| !is_absent)).await {
                Ok((used, status)) => {
                    link = Some(used);
                    let at = self.watch.clock.now();
                    let news = Some((outline(&status), at.0 / LOG_EVERY.as_micros() as u64));
                    let keep = is_absent || news != logged;
                    logged = news;
                    self.watch.observe(Entry { at, node: self.node.clone(), fact: Fact::Status(status.into()) }, keep);
                }
                Err(_) => {
                    // It may come back as a new process, which has no controls in force.
                    self.watch.state().obeyed.remove(&self.node);
                    pause /= RETRIES_FOR_A_STATUS;
                }
            }
        }
    }

    /// Sets the controls and asks for the status. With no link, the node may be a new process, which has none in force.
    async fn visit(&self, link: Option<ControlLink>) -> Result<(ControlLink, NodeStatus)> {
        let (mut link, is_new) = match link {
            Some(link) => (link, false),
            None => (self.remote.connect().await?, true),
        };
        let (wanted, obeyed) = {
            let state = self.watch.state();
            (state.controls(&self.node), state.obeyed.get(&self.node).filter(|_| !is_new).cloned())
        };
        // Faults first: a hold is lifted only once the fault that it waited for is in force.
        if obeyed.as_ref().is_none_or(|obeyed| obeyed.faults != wanted.faults) {
            link.set_faults(&wanted.faults).await?;
        }
        if obeyed.as_ref().is_none_or(|obeyed| obeyed.holds != wanted.holds) {
            link.set_holds(&wanted.holds).await?;
        }
        self.watch.state().obeyed.insert(self.node.clone(), wanted);
        self.watch.shared.1.notify_all();
        let status = link.status().await?;
        Ok((link, status))
    }
}

/// A status without its counts.
pub(super) fn outline(status: &NodeStatus) -> impl PartialEq + use<> {
    let replicas = status.replicas.iter();
    let replicas = replicas.map(|it| (it.replica, it.marker, it.roster.version, it.role, it.vouched, it.handoff));
    (status.condition, status.disk, Vec::from_iter(replicas))
}
