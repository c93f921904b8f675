//! A rolling upgrade under passing faults, from the version before this one, with nodes that go back on the way.
//!
//! Both versions are this code, which can read what the older one could not. So the world checks that no packet holds
//! a command of a later format than it names. A node that meets a format beyond its version stops, which fails the run.

use std::time::Duration;

use check::{Outage, Time};
use client::Ask;
use ledger::Prefix;
use rand::{Rng, SeedableRng, rngs::SmallRng, seq::IteratorRandom};
use wire::Formats;

use super::{Adversary, Report, conclude, contend, load::Load, nemesis::Nemesis, shape, span};
use crate::{Failure, Fault, World};

const NEW: Formats = Formats::OF_THIS_BUILD;
const OLD: Formats = Formats { newest: NEW.oldest, ..NEW };

/// With no faults, no write waits this long for its sync.
const SYNCED_WITHIN: Duration = Duration::from_secs(1);

pub fn simulate(rng: &mut SmallRng, verbosity: u8) -> Result<Report, Failure> {
    let mut world = World::of_build(OLD, shape::any(rng), rng.random(), verbosity)?;
    let mut load = Load::start(&mut world, SmallRng::from_rng(rng))?;
    world.back_up(0);
    world.settle()?;
    let last = world.nodes().choose(rng).expect("a cluster has no nodes");
    let mut operator = Operator { rng: SmallRng::from_rng(rng), due: world.now(), keeps_old: Some(last) };
    let mut foes = (Nemesis::new(&world, SmallRng::from_rng(rng)), &mut operator);
    contend(&mut world, &mut load, &mut foes, Duration::from_secs(rng.random_range(4..=8)))?;

    // An order that is still on its way may be taken from here on, so nobody goes back any more.
    foes.1.keeps_old = None;
    (0..world.shape().nodes).try_for_each(|node| replace(&mut world, node, NEW))?;
    contend(&mut world, &mut load, &mut foes, Duration::from_secs(rng.random_range(4..=8)))?;
    world.finish(vec![Outage { prefix: Prefix::ROOT, from: Time(0), until: Time::NEVER, total: true }])?;
    check_restarts(&mut world)?;
    world.settle()?;
    conclude(&mut world)
}

/// A node that forgot its format would soon hear it again, but meanwhile its folder would not refuse the old version.
fn check_restarts(world: &mut World) -> Result<(), Failure> {
    let format = |world: &World, node| world.status(node).map(|status| status.format);
    let before = Vec::from_iter(world.nodes().map(|node| (node, format(world, node))));
    world.run_for(SYNCED_WITHIN)?;
    for (node, before) in before {
        replace(world, node, NEW)?;
        if format(world, node) < before {
            return Err(Failure::ForgottenFormat(node));
        }
    }
    Ok(())
}

/// Restarts a node with another version.
fn replace(world: &mut World, node: usize, formats: Formats) -> Result<(), Failure> {
    world.install(node, formats);
    let crash = world.inject(Fault::Crash { node, loses_power: false, damage: None })?;
    world.heal(crash)
}

/// Orders the upgrade again and again, and meanwhile moves nodes between the two versions.
struct Operator {
    rng: SmallRng,
    due: Duration,
    /// This node has only ever run the old version, so every order must be refused.
    keeps_old: Option<usize>,
}

impl Adversary for Operator {
    fn due(&self) -> Duration {
        self.due
    }

    fn act(&mut self, world: &mut World) -> Result<(), Failure> {
        if world.now() < self.due {
            return Ok(());
        }
        self.due = world.now() + span(&mut self.rng, 100, 2000);
        world.ask(0, Ask::Upgrade(NEW.newest))?;
        let others = self.keeps_old.into_iter().flat_map(|last| world.nodes().filter(move |&node| node != last));
        let Some(node) = others.choose(&mut self.rng) else { return Ok(()) };
        replace(world, node, if self.rng.random_ratio(3, 4) { NEW } else { OLD })
    }
}
