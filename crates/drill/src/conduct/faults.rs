//! The life of one fault: it is aimed, it lands, and a thread of its own sees it through and heals it.

use std::{
    sync::Arc,
    thread::{self, Scope},
    time::Duration,
};

use anyhow::{Context, Result};
use ledger::{GroupId, Handoff, Prefix};
use rand::Rng;
use server::local::Process;
use wire::{Addr, ReplicaStatus};

use super::Conductor;
use crate::{
    load::Book,
    scenario::{Comeback, Fault, Nodes, Other},
    site::{self, OldCopies, Site},
    watch::{Ailment, Fact, Loss, Picture},
};

/// A stuttering node is stopped once in each period of this length.
const STUTTER_PERIOD: Duration = Duration::from_millis(100);

/// A killed node that is due back this long before the load ends must meet the load, or its event is missed.
const RETURN_WITHIN: Duration = Duration::from_secs(1);

/// A fault whose nodes have been named.
pub struct Blow {
    fault: Fault,
    lasts: Option<Duration>,
    /// The group by whose leader they were named.
    group: Option<GroupId>,
    ailments: Vec<(Addr, Ailment)>,
}

impl Blow {
    /// The shards whose leaders it will hit.
    pub fn led(&self, picture: &Picture) -> Vec<Prefix> {
        let is_hit = |group| self.ailments.iter().any(|(node, _)| picture.leader(group) == Some(node));
        picture.shards.iter().filter(|(_, group)| is_hit(**group)).map(|(prefix, _)| *prefix).collect()
    }

    pub fn aim(
        picture: &Picture,
        fault: Fault,
        on: Nodes,
        lasts: Option<Duration>,
        caught: Option<Handoff>,
        random: &mut impl Rng,
    ) -> Option<Blow> {
        let nodes = picture.name(on, caught, random)?;
        let each = match fault {
            Fault::Kill(Comeback::Intact) => vec![Ailment::Down(Loss::Nothing)],
            Fault::Kill(Comeback::Rebooted) => vec![Ailment::Down(Loss::Witness)],
            Fault::Kill(_) | Fault::Reclaim { .. } => vec![Ailment::Down(Loss::Disk)],
            Fault::Pause => vec![Ailment::Paused],
            Fault::Stutter { .. } => vec![Ailment::Stuttering],
            Fault::Cut { from: Other::Clients, one_way } => vec![Ailment::Unreachable { one_way }],
            Fault::Cut { from: Other::Archive, .. } => vec![Ailment::WithoutArchive],
            Fault::Cut { from: Other::Nodes(from), one_way } => {
                let others = Vec::from_iter(picture.nodes.keys().filter(|node| !nodes.contains(node)).cloned());
                let far = match (on, from) {
                    // A node cannot be cut off from itself.
                    (_, Nodes::Any) => picture.choose(1, others, random),
                    (Nodes::Zone(_), Nodes::All) => others,
                    _ => picture.name(from, caught, random)?,
                };
                [Ailment::Mute(far.clone())].into_iter().chain((!one_way).then_some(Ailment::Deaf(far))).collect()
            }
            Fault::Lossy { percent } => vec![Ailment::Lossy { percent }],
            Fault::Lag { .. } => vec![Ailment::Lagging],
            Fault::Slow { delay } => vec![Ailment::Slow(delay)],
            Fault::Clock { skew_ms } => vec![Ailment::Skewed { ms: skew_ms }],
        };
        let ailments = nodes.iter().flat_map(|node| each.iter().map(|it| (node.clone(), it.clone()))).collect();
        Some(Blow { fault, lasts, group: picture.group(on, caught), ailments })
    }

    fn nodes(&self) -> impl Iterator<Item = &Addr> {
        self.ailments.chunk_by(|one, other| one.0 == other.0).map(|ailments| &ailments[0].0)
    }
}

impl Conductor<'_> {
    /// Returns once the fault has landed.
    pub(super) fn strike<'s>(
        &'s self,
        scope: &'s Scope<'s, '_>,
        number: usize,
        blow: Blow,
        copies: Option<Arc<OldCopies>>,
    ) {
        if let Fault::Reclaim { notice } = blow.fault {
            return self.reclaim(scope, number, blow.nodes().cloned().collect(), notice, blow.lasts);
        }
        for (node, ailment) in &blow.ailments {
            self.watch.tell(node, Fact::Ails(ailment.clone()));
        }
        match blow.fault {
            // A machine that loses power closes no socket. So its process is only stopped, and dies when the machine returns.
            Fault::Kill(Comeback::Rebooted) | Fault::Pause | Fault::Stutter { .. } => self.attempt(self.pause(&blow)),
            Fault::Kill(_) => self.attempt(blow.nodes().try_for_each(|node| self.site()?.strike(node))),
            _ => self.watch.sync(),
        }
        let (landed, end) = (self.watch.clock.elapsed(), self.scenario.end());
        let names: Vec<_> = blow.nodes().map(|node| self.watch.state().picture.name_of(node)).collect();
        let names = names.join(", ");
        self.record(number, Some(landed.into()), names.clone());

        let Fault::Kill(comeback) = blow.fault else {
            scope.spawn(move || {
                if let Fault::Lag { entries } = blow.fault {
                    let (fired, news) = match self.wait_for_lag(&blow, entries) {
                        true => (Some(landed.into()), format!("by {:.1?}", self.watch.clock.elapsed())),
                        false => (None, "never".into()),
                    };
                    self.record(number, fired, format!("{names}, {entries} operations behind {news}"));
                }
                let until = blow.lasts.map_or(end, |lasts| end.min(self.watch.clock.elapsed() + lasts));
                if let Fault::Stutter { share } = blow.fault {
                    self.attempt(self.stutter(&blow, share, landed, until));
                }
                thread::sleep(self.watch.clock.until(until));
                blow.ailments.iter().for_each(|(node, ailment)| self.attempt(self.heal(node, ailment)));
            });
            return;
        };
        for (node, ailment) in blow.ailments {
            let copies = copies.clone();
            scope.spawn(move || {
                let until = blow.lasts.map_or(end, |lasts| end.min(landed + lasts));
                if matches!(comeback, Comeback::Rebooted) {
                    thread::sleep(self.watch.clock.until(until));
                }
                self.attempt(self.damage(&node, comeback, copies, landed, number));
                if let Some(lasts) = blow.lasts {
                    thread::sleep(self.watch.clock.until(until));
                    self.attempt(self.heal(&node, &ailment));
                    if landed + lasts + RETURN_WITHIN < end && self.watch.clock.elapsed() >= end {
                        self.record(number, None, format!("{node} came back only after the load"));
                    }
                }
            });
        }
    }

    fn pause(&self, blow: &Blow) -> Result<()> {
        blow.nodes().try_for_each(|node| self.site()?.node(node).pause())
    }

    /// Stops the nodes at the start of each period, and lets them run for the rest of it. They were stopped at `from`.
    fn stutter(&self, blow: &Blow, share: f64, from: Duration, until: Duration) -> Result<()> {
        let sleep_until = |time: Duration| thread::sleep(self.watch.clock.until(time.min(until)));
        let mut period_start = from;
        loop {
            sleep_until(period_start + STUTTER_PERIOD.mul_f64(share));
            blow.nodes().try_for_each(|node| self.resume_unless_paused(node, &self.site()?.node(node)))?;
            period_start += STUTTER_PERIOD;
            if period_start >= until {
                return Ok(());
            }
            sleep_until(period_start);
            self.pause(blow)?;
        }
    }

    /// A `pause` or a `reboot` that is still in force outlasts any other fault on the same node.
    fn resume_unless_paused(&self, node: &Addr, process: &Process) -> Result<()> {
        let stops = |ailment: &Ailment| matches!(ailment, Ailment::Paused | Ailment::Down(_));
        let is_paused = self.watch.state().picture.nodes[node].ailments.iter().any(stops);
        if is_paused { process.pause() } else { process.resume() }
    }

    /// Copies the disks `age` before `due`. For an event that then waits for its moment, it keeps copying.
    pub(super) fn copy_folders<'s>(
        &'s self,
        scope: &'s Scope<'s, '_>,
        age: Duration,
        due: Duration,
        waits: bool,
    ) -> Arc<OldCopies> {
        let copies = Arc::new(OldCopies::new(age));
        let (wanted, end) = (Arc::downgrade(&copies), self.scenario.end());
        let (clock, mut next) = (self.watch.clock, Some(due.saturating_sub(age)));
        scope.spawn(move || {
            while let Some(time) = next.filter(|time| *time < end) {
                thread::sleep(clock.until(time));
                for folder in self.site.iter().flat_map(|site| site.folders()) {
                    let Some(copies) = wanted.upgrade() else { return };
                    self.attempt(copies.take(&folder, clock.elapsed()));
                }
                // The pause counts from the end of a round, so that slow copying cannot take all of the disk's time.
                next = waits.then(|| clock.elapsed() + age.max(Duration::from_secs(1)));
            }
        });
        copies
    }

    fn damage(
        &self,
        node: &Addr,
        comeback: Comeback,
        copies: Option<Arc<OldCopies>>,
        now: Duration,
        number: usize,
    ) -> Result<()> {
        let site = self.site()?;
        site.node(node).kill();
        match (comeback, copies) {
            (Comeback::Rebooted, _) => site.node(node).lose_power(),
            (Comeback::Wiped, _) => site.wipe(&mut site.node(node)),
            (Comeback::Corrupted, _) => {
                site::corrupt(&site.node(node).data, &mut Book::new(self.scenario).random(number))
            }
            (Comeback::RolledBack { .. }, Some(copies)) => {
                let mut node = site.node(node);
                site.wipe(&mut node)?;
                copies.put_back(&node.data, now)
            }
            _ => Ok(()),
        }
    }

    /// Faults may overlap, so the process is put in the state that those which remain call for.
    fn heal(&self, node: &Addr, ailment: &Ailment) -> Result<()> {
        if !matches!(ailment, Ailment::Down(_) | Ailment::Paused) {
            self.watch.tell(node, Fact::Heals(ailment.clone()));
            return Ok(());
        }
        let mut process = self.site()?.node(node);
        self.watch.tell(node, Fact::Heals(ailment.clone()));
        if matches!(ailment, Ailment::Down(_)) && !self.watch.state().picture.nodes[node].is_down() {
            self.site()?.start_node(&mut process)?;
        }
        self.resume_unless_paused(node, &process)
    }

    /// Whether each node fell that far behind before the end: in the group that named it while it is a member,
    /// and otherwise in any.
    fn wait_for_lag(&self, blow: &Blow, entries: u32) -> bool {
        self.watch.wait(self.watch.clock.until(self.scenario.end()), |state| {
            let replicas = |node: &Addr| state.picture.nodes[node].status.iter().flat_map(|status| &status.replicas);
            let is_behind = |replica: &ReplicaStatus| {
                let group = state.picture.nodes.keys().flat_map(replicas).filter(|it| it.group == replica.group);
                group.map(|peer| peer.commands).max() >= Some(replica.commands + u64::from(entries))
            };
            blow.nodes().all(|node| {
                let named = replicas(node).find(|it| Some(it.group) == blow.group && it.role != wire::Role::Leader);
                named.map_or_else(|| replicas(node).any(is_behind), is_behind)
            })
        })
    }

    pub(super) fn site(&self) -> Result<&Site> {
        self.site.context("a drill can kill and pause only nodes of its own")
    }
}
