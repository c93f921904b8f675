//! Switches the drill's own nodes off and on as the ledger advises, by the rules of `examples/scheduler.py`.

use std::{
    collections::{BTreeMap, VecDeque},
    thread,
    time::Duration,
};

use anyhow::{Context, Result};
use monitor::Survey;
use placement::fleet::FleetPlan;
use wire::{Addr, Intent};

use crate::{
    operator::Operator,
    scenario,
    site::Site,
    watch::{Ailment, Fact, Loss, Watch},
};

const POLL_INTERVAL: Duration = Duration::from_secs(1);
const OFF: Ailment = Ailment::Down(Loss::Witness);

pub struct Scheduler<'a> {
    settings: scenario::Scheduler,
    operator: &'a Operator,
    site: &'a Site,
    watch: &'a Watch,
    /// The nodes that are not running, and when those that have been asked for will be.
    stopped: BTreeMap<Addr, Option<Duration>>,
    lately_wanted: VecDeque<(Duration, usize)>,
}

impl<'a> Scheduler<'a> {
    pub fn new(settings: scenario::Scheduler, operator: &'a Operator, site: &'a Site, watch: &'a Watch) -> Self {
        Scheduler { settings, operator, site, watch, stopped: BTreeMap::new(), lately_wanted: VecDeque::new() }
    }

    /// Returns how many machines were off in each second until `end`. One that is starting counts as on.
    pub fn run(mut self, end: Duration) -> Result<Vec<usize>> {
        let (clock, mut off) = (self.watch.clock, Vec::new());
        thread::sleep(clock.until(Duration::ZERO));
        while clock.elapsed() < end {
            self.step(clock.elapsed()).context("the drill could not stop or start a node")?;
            let count = self.stopped.values().filter(|starts| starts.is_none()).count();
            off.resize(clock.elapsed().as_secs() as usize + 1, count);
            thread::sleep(clock.until(POLL_INTERVAL * off.len() as u32));
        }
        Ok(off)
    }

    fn step(&mut self, now: Duration) -> Result<()> {
        for (node, _) in self.stopped.extract_if(.., |_, starts| starts.is_some_and(|at| at <= now)) {
            let mut process = self.site.node(&node);
            self.watch.tell(&node, Fact::Heals(OFF));
            self.site.start_node(&mut process)?;
        }
        let Ok(survey) = self.operator.block_on(Survey::take(&self.operator.client)) else { return Ok(()) };
        let plan = FleetPlan::new(&survey.node_records, &survey.statuses);
        for record in plan.start {
            if let Some(starts) = self.stopped.get_mut(&record.addr) {
                starts.get_or_insert(now + self.settings.start_time.0);
            }
        }
        self.lately_wanted.push_back((now, plan.wanted_soon));
        while self.lately_wanted.pop_front_if(|(at, _)| *at + self.settings.linger.0 < now).is_some() {}
        let keep = self.lately_wanted.iter().map(|(_, wanted)| *wanted).fold(0, Ord::max);
        for &record in plan.release.iter().take(plan.on.saturating_sub(keep)) {
            let node = client::Node {
                record: record.clone(),
                status: None,
                withholds_status: false,
                replicas: 0,
                may_hold_more: false,
            };
            if self.operator.block_on(self.operator.client.assign(node, Intent::Released)).is_ok() {
                self.watch.tell(&record.addr, Fact::Ails(OFF));
                let mut process = self.site.node(&record.addr);
                process.kill();
                process.lose_power()?;
                self.stopped.insert(record.addr.clone(), None);
            }
        }
        Ok(())
    }
}
