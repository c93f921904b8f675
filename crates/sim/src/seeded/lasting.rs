//! One fault that stays, with a spare machine at hand. Every other run heals its faults within seconds, and so cannot
//! show what would wait for ever. Calls must still be answered, handoffs must end, and a useless node must be replaced.

use std::time::Duration;

use check::Time;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use wire::{ReplicaStatus, Role};

use super::{Adversary, Report, conclude, contend, load::Load, pick, shape, span};
use crate::{Failure, Fault, Parties, Party, Shape, World};

/// Beyond `replace_after`: for a hung disk to be noticed, and for each group's repair.
const TO_MEND: Duration = Duration::from_secs(10);

/// No call, settlement included, and no handoff may be left open for longer.
const OVERDUE: Duration = Duration::from_secs(8);

/// Strikes once.
struct Blow {
    due: Duration,
    fault: Fault,
}

impl Adversary for Blow {
    fn due(&self) -> Duration {
        self.due
    }

    fn act(&mut self, world: &mut World) -> Result<(), Failure> {
        if world.now() >= self.due {
            self.due = Duration::MAX;
            world.inject(self.fault)?;
        }
        Ok(())
    }
}

pub(super) fn simulate(rng: &mut SmallRng, verbosity: u8) -> Result<Report, Failure> {
    let healthy = shape::healthy(rng);
    let nodes = healthy.nodes.max(usize::from(healthy.replicas) + 1);
    let mut world = World::new(Shape { nodes, machines: nodes, ..healthy }, rng.random(), verbosity)?;
    world.trace(|| format!("{:?}", world.shape()));
    let mut load = Load::start(&mut world, SmallRng::from_rng(rng))?;
    world.settle()?;

    let node = rng.random_range(0..nodes);
    let (it, others) = (Parties::node(node), Parties::NODES.without(Parties::node(node)));
    let other = Parties::node((node + rng.random_range(1..nodes)) % nodes);
    let disabling = [
        Fault::Cut { from: it, to: others, both_ways: true },
        Fault::Cut { from: it, to: others, both_ways: false },
        Fault::Cut { from: others, to: it, both_ways: false },
        Fault::Crash { node, loses_power: true, damage: None },
        Fault::Pause { node, suspended: false },
        Fault::HungDisk(node),
    ];
    let partial = [
        Fault::Cut { from: it, to: other, both_ways: true },
        Fault::Cut { from: it, to: other, both_ways: false },
        Fault::Cut { from: it, to: Parties::CLIENTS, both_ways: true },
        Fault::Cut { from: it, to: Parties::CLIENTS, both_ways: false },
        Fault::SlowDisk { node, delay: span(rng, 100, 4000) },
        Fault::Lag(node),
        Fault::Archive { nodes: it, delay: Duration::ZERO, failing: 1.0 },
        Fault::Clock { node, skew_ms: pick(rng, &[-86_400_000, 86_400_000]), rate: 100 },
    ];
    let (start, lead) = (world.now(), span(rng, 100, 4000));
    let mut blow = Blow { due: world.now() + lead, fault: pick(rng, &[&disabling[..], &partial].concat()) };
    let length = lead + world.shape().limits.replace_after + TO_MEND;
    contend(&mut world, &mut load, &mut blow, length)?;

    world.check_freshness(start, |_| false)?;
    let relies_on_it = |it: &ReplicaStatus| {
        disabling.contains(&blow.fault)
            && it.role == Role::Leader
            && it.roster.voters.iter().any(|voter| Party::node_at(&voter.addr) == node)
    };
    let others = world.nodes().filter(|other| *other != node);
    if let Some(leader) = others.flat_map(|other| world.replicas(other)).find(relies_on_it) {
        return Err(Failure::Stuck(format!("after {:?}, n{node} is still a voter of {leader:?}", blow.fault)));
    }
    if let Some(call) = world.calls().iter().find(|call| call.is_open() && world.now() - call.start > OVERDUE) {
        return Err(Failure::Stuck(format!("after {:?}, there is no answer to {call:?}", blow.fault)));
    }
    if let Some(open) =
        world.handoffs().iter().find(|it| it.ended == Time::NEVER && Time::from(world.now()).since(it.begun) > OVERDUE)
    {
        return Err(Failure::Stuck(format!("after {:?}, {open:?} has not ended", blow.fault)));
    }
    // An old key needs the archive, and waits for a leader that can reach it.
    let first_date = world.start_date().filter(|_| matches!(blow.fault, Fault::Archive { .. }));
    let window = world.shape().limits.retry_window;
    world.finish_excusing(Vec::new(), |payment, _| {
        let asked = first_date.map(|date| date.plus(payment.start.since(Time(0))));
        if Some(payment.transfer.id.date().plus(window)) < asked { OVERDUE } else { Duration::ZERO }
    })?;
    conclude(&mut world)
}
