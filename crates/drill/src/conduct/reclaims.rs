//! Takes machines back as a cloud does: it gives notice, destroys them when that runs out, and later starts new ones.

use std::{
    process::Stdio,
    thread::{self, Scope},
    time::Duration,
};

use anyhow::Result;
use wire::Addr;

use super::Conductor;
use crate::watch::{Ailment, Fact, Loss};

impl Conductor<'_> {
    /// Without `lasts`, no node takes their place.
    pub(super) fn reclaim<'s>(
        &'s self,
        scope: &'s Scope<'s, '_>,
        number: usize,
        mut nodes: Vec<Addr>,
        notice: Duration,
        lasts: Option<Duration>,
    ) {
        let (clock, given) = (self.watch.clock, self.watch.clock.elapsed());
        nodes.retain(|node| !self.watch.state().picture.nodes[node].is_down());
        let names = Vec::from_iter(nodes.iter().map(|node| self.watch.state().picture.name_of(node)));
        let fired = (!nodes.is_empty()).then_some(given.into());
        self.record(number, fired, names.join(", "));
        let see_through = move || {
            let outcomes = thread::scope(|scope| {
                let leaving = Vec::from_iter(nodes.iter().map(|node| scope.spawn(move || self.leave(node, notice))));
                Result::<Vec<_>>::from_iter(leaving.into_iter().map(|it| it.join().expect("a notice has panicked")))
            })?;
            let outcomes = names.iter().zip(outcomes).map(|(name, outcome)| format!("{name} {outcome}"));
            self.record(number, fired, Vec::from_iter(outcomes).join(", "));
            thread::sleep(clock.until(given + notice));
            nodes.iter().for_each(|node| self.watch.tell(node, Fact::Ails(Ailment::Down(Loss::Disk))));
            nodes.iter().try_for_each(|node| self.site()?.strike(node))?;
            nodes.iter().try_for_each(|node| self.site()?.wipe(&mut self.site()?.node(node)))?;
            let Some(lasts) = lasts else { return Ok(()) };
            thread::sleep(clock.until(self.scenario.end().min(given + notice + lasts)));
            nodes.iter().try_for_each(|node| self.replace(node))
        };
        scope.spawn(move || self.attempt(see_through()));
    }

    /// Runs `pennyrail leave`, and says what came of it.
    fn leave(&self, node: &Addr, notice: Duration) -> Result<String> {
        let (mut command, given) = (self.site()?.node(node).leave_command(), self.watch.clock.elapsed());
        command.arg(format!("--timeout={}ms", notice.as_millis())).stdout(Stdio::null()).stderr(Stdio::null());
        Ok(match command.status()?.success() {
            true => format!("left in {:.1?}", self.watch.clock.elapsed() - given),
            false => "was cut short".into(),
        })
    }

    fn replace(&self, node: &Addr) -> Result<()> {
        let mut successor = self.site()?.add_successor(node)?;
        self.watch.add(&successor.addr, &successor.remote(), node);
        self.site()?.start_node(&mut successor)
    }
}
