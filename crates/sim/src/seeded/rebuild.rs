//! A cluster at work loses some shards' majorities, and operators rebuild those from any survivor, often from several at once.
//!
//! The loss comes at any stage of a handoff or a repair. The lost nodes may only be paused or cut off, may go on serving among
//! themselves, and may return at any moment. If every shard can do without them by the end, their disks may be wiped instead.
//! Either way the ordinary checks must find nothing lost.

use std::{collections::BTreeSet, time::Duration};

use check::{Outage, Time};
use client::Survivor;
use ledger::Prefix;
use rand::{Rng, SeedableRng, rngs::SmallRng, seq::IteratorRandom};
use wire::{Failpoint, Policy, RebuildProgress, ReplicaId, Role, Stage};

use super::{
    Adversary, Report, conclude, contend,
    load::Load,
    nemesis::Nemesis,
    pick,
    salvage::{Peace, parties_to_handoffs},
    shape, span,
};
use crate::{Damage, Failure, Fault, FaultId, Parties, Party, Shape, World};

/// With no other fault, every rebuild has ended or been refused by then. The shards are so small that a copy takes next to no time.
const REBUILT_WITHIN: Duration = Duration::from_secs(10);

/// A cluster at the moment when some shards have lost these nodes, and its operators.
fn begin(rng: &mut SmallRng, verbosity: u8) -> Result<(World, Load, BTreeSet<usize>, Operators), Failure> {
    let shape = shape::any(rng);
    let nodes = usize::from(shape.replicas) * 2 + pick(rng, &[0, 1, 3]);
    let policy = Policy { min_nodes: pick(rng, &[0, nodes as _]), ..shape.policy };
    let mut world = World::new(Shape { nodes, machines: nodes, policy, ..shape }, rng.random(), verbosity)?;
    let mut load = Load::start(&mut world, SmallRng::from_rng(rng))?;
    world.back_up(0);
    world.settle()?;
    if rng.random_ratio(1, 4) {
        let mut nemesis = Nemesis::new(&world, SmallRng::from_rng(rng));
        contend(&mut world, &mut load, &mut nemesis, span(rng, 2000, 6000))?;
        world.settle()?;
    }
    contend(&mut world, &mut load, &mut Peace, span(rng, 1000, 5000))?;

    let (lost, outages) = lose_a_majority(&mut world, &mut load, rng)?;
    let is_calm: bool = rng.random();
    let operators = Operators {
        rng: SmallRng::from_rng(rng),
        due: world.now() + span(rng, 1, 2000),
        answering: world.nodes().filter(|node| !lost.contains(node)).collect(),
        asked: Vec::new(),
        refused: Vec::new(),
        outages,
        troubles: (!is_calm).then(Vec::new),
    };
    Ok((world, load, lost, operators))
}

pub fn simulate(rng: &mut SmallRng, verbosity: u8) -> Result<Report, Failure> {
    let (mut world, mut load, lost, mut operators) = begin(rng, verbosity)?;
    let is_calm = operators.troubles.is_none();
    let length = operators.due - world.now() + if is_calm { REBUILT_WITHIN } else { span(rng, 1500, 12_000) };
    contend(&mut world, &mut load, &mut operators, length)?;
    if is_calm {
        operators.judge(&world, &lost)?;
    }
    if is_calm && can_do_without(&world, &lost) && rng.random_ratio(2, 3) {
        for &node in &lost {
            world.inject(Fault::Crash { node, loses_power: true, damage: Some(Damage::Wipe) })?;
        }
    }
    end(world)
}

/// The operators give up at some moment after the snapshot, and the lost nodes return for a while. The survivor is restored as they go again.
pub fn restore_survivor(rng: &mut SmallRng, verbosity: u8) -> Result<Report, Failure> {
    let (seed, until_snapshot) = (rng.random(), span(rng, 400, 3200));
    let at_snapshot = |verbosity| {
        let (mut world, mut load, lost, operators) = begin(&mut SmallRng::seed_from_u64(seed), verbosity)?;
        let mut operators = Operators { troubles: None, ..operators };
        let length = operators.due - world.now() + until_snapshot;
        contend(&mut world, &mut load, &mut operators, length).map(|()| (world, load, lost, operators))
    };
    let (mut world, mut load, lost, mut operators) = at_snapshot(verbosity)?;
    let asked = operators.asked.iter().map(|(survivor, _)| Party::node_at(&survivor.addr)).choose(rng);
    let Some(survivor) = asked.or(operators.answering.iter().copied().choose(rng)) else { return end(world) };
    contend(&mut world, &mut load, &mut operators, pick(rng, &[0, 0, 1]) * span(rng, 1, 3000))?;
    let restarted = lost.iter().copied().filter(|_| rng.random()).chain([survivor]).collect::<Vec<_>>();
    let loses_power = rng.random_ratio(1, 3);
    for node in restarted.into_iter().filter(|_| rng.random_ratio(3, 4)) {
        operators.outages.push(world.inject(Fault::Crash { node, loses_power, damage: None })?);
    }
    operators.outages.into_iter().try_for_each(|outage| world.heal(outage))?;
    // By then no call of theirs is on its way.
    contend(&mut world, &mut load, &mut Peace, span(rng, 1500, 6000))?;

    let away = Parties::from_iter(lost.iter().map(|&node| Party::Node(node)));
    world.inject(Fault::Cut { from: away, to: Parties::NODES.without(away), both_ways: true })?;
    world.revert_machine(survivor, at_snapshot(0)?.0)?;
    world.allow_for_revert(survivor);
    world.stir(survivor);
    contend(&mut world, &mut load, &mut Peace, span(rng, 3000, 8000))?;
    end(world)
}

fn end(mut world: World) -> Result<Report, Failure> {
    world.trace(|| "the calm begins".into());
    world.finish(vec![Outage { prefix: Prefix::ROOT, from: Time(0), until: Time::NEVER, total: true }])?;
    let rebuilds =
        world.calls().iter().filter_map(|call| call.rebuild_progress()).filter(|it| it.has_ended()).collect();
    Ok(Report { rebuilds, ..conclude(&mut world)? })
}

fn lose_a_majority(
    world: &mut World,
    load: &mut Load,
    rng: &mut SmallRng,
) -> Result<(BTreeSet<usize>, Vec<FaultId>), Failure> {
    let stage = pick(rng, &[None, None, None, Some(Stage::Copying), Some(Stage::Sealed), Some(Stage::Activated)]);
    let hold = stage.map(|stage| world.inject(Fault::Hold(Failpoint { prefix: Prefix::ROOT, stage }))).transpose()?;
    let deadline = world.now() + span(rng, 100, 4000);
    while world.now() < deadline && parties_to_handoffs(world).is_empty() {
        contend(world, load, &mut Peace, Duration::from_millis(1))?;
    }
    contend(world, load, &mut Peace, span(rng, 1, if hold.is_some() { 400 } else { 30 }))?;

    let serving = world.groups().values().filter_map(|group| Some(group.serving?.group)).choose(rng);
    let group = parties_to_handoffs(world).into_iter().choose(rng).or(serving);
    let of_group = |world: &World| Vec::from_iter(world.census().into_iter().filter(|(_, it)| Some(it.group) == group));
    let holders = |world: &World| BTreeSet::from_iter(of_group(world).into_iter().map(|(node, _)| node));
    // One node restarts, so that it may be late, or may be in the midst of being replaced.
    if let Some(node) = holders(world).into_iter().choose(rng).filter(|_| rng.random_ratio(1, 3)) {
        let crash = world.inject(Fault::Crash { node, loses_power: rng.random_ratio(2, 3), damage: None })?;
        contend(world, load, &mut Peace, span(rng, 1, 500))?;
        world.heal(crash)?;
        let (deadline, wants_joint) = (world.now() + span(rng, 10, 2000), rng.random());
        while world.now() < deadline
            && !(wants_joint && of_group(world).iter().any(|(_, it)| it.roster.joint.is_some()))
        {
            contend(world, load, &mut Peace, Duration::from_millis(1))?;
        }
    }

    let (holders, replicas) = (holders(world), usize::from(world.shape().replicas));
    let count = rng.random_range(replicas / 2 + 1..replicas).min(holders.len().saturating_sub(1));
    let lost = BTreeSet::from_iter(holders.into_iter().choose_multiple(rng, count));
    let (parties, mut outages) = (Parties::from_iter(lost.iter().map(|&node| Party::Node(node))), Vec::new());
    if rng.random_ratio(1, 4) {
        outages.push(world.inject(Fault::Cut {
            from: parties,
            to: Parties::NODES.without(parties),
            both_ways: true,
        })?);
    } else {
        for &node in &lost {
            let crash = Fault::Crash { node, loses_power: rng.random(), damage: None };
            outages.push(world.inject(pick(rng, &[crash, crash, Fault::Pause { node, suspended: false }]))?);
            contend(world, load, &mut Peace, pick(rng, &[0, 0, 1]) * span(rng, 1, 1000))?;
        }
    }
    hold.into_iter().try_for_each(|hold| world.heal(hold))?;
    Ok((lost, outages))
}

/// Whether every group, as any of its running replicas knows it, is led without these nodes, and every key is served by one.
fn can_do_without(world: &World, lost: &BTreeSet<usize>) -> bool {
    let census = Vec::from_iter(world.census().into_iter().filter(|(node, _)| !lost.contains(node)).map(|(_, it)| it));
    let is_led = |group| census.iter().any(|it| it.group == group && it.role == Role::Leader && it.vouched);
    let receivers = world.groups().values().filter_map(|it| it.giving).map(|it| it.receiving_group());
    let serving = world.groups().values().filter_map(|it| Some(it.serving?.group));
    serving.chain(receivers).chain(census.iter().map(|it| it.group)).all(is_led)
}

struct Operators {
    rng: SmallRng,
    due: Duration,
    answering: Vec<usize>,
    /// The survivors whose rebuilds have not ended, each with the latest call about it.
    asked: Vec<(Survivor, usize)>,
    refused: Vec<(ReplicaId, RebuildProgress)>,
    /// What keeps the lost nodes away.
    outages: Vec<FaultId>,
    /// The other faults in force. None if there are to be none.
    troubles: Option<Vec<FaultId>>,
}

impl Operators {
    /// A shard that has places may stay down only if each of its survivors has rightly been refused.
    fn judge(&self, world: &World, lost: &BTreeSet<usize>) -> Result<(), Failure> {
        let is_refused = |survivor: &Survivor| {
            self.refused.iter().any(|&(replica, why)| replica == survivor.replica && world.bears_out(why, replica))
        };
        // A new group that has imported nothing is not repaired. It waits for its giver to abort.
        let has_keys = |group| world.groups().get(&group).is_some_and(|it| it.serving.is_some());
        // Drains may have left too few nodes for a majority.
        let takers = self.answering.iter().filter(|&&node| world.is_running(node) && !world.is_leaving(node));
        let has_places = 2 * takers.count() > usize::from(world.shape().replicas);
        let wrecks = world.wrecks(self.answering.iter().copied());
        match wrecks.iter().find(|it| has_places && has_keys(it.group) && !it.survivors.iter().all(is_refused)) {
            Some(wreck) => Err(Failure::Stuck(format!("{wreck:?} has not been rebuilt without {lost:?}"))),
            None => Ok(()),
        }
    }

    fn make_trouble(&mut self, world: &mut World) -> Result<(), Failure> {
        let (Some(troubles), rng) = (&mut self.troubles, &mut self.rng) else { return Ok(()) };
        let healed = troubles.extract_if(.., |_| rng.random_ratio(1, 8)).collect::<Vec<_>>();
        let woken = self.outages.extract_if(.., |_| rng.random_ratio(1, 40));
        healed.into_iter().chain(woken).try_for_each(|fault| world.heal(fault))?;
        let survivor = self.asked.iter().map(|(it, _)| Party::node_at(&it.addr)).choose(rng).filter(|_| rng.random());
        let Some(node) = survivor.or(world.nodes().choose(rng)).filter(|_| rng.random_ratio(1, 12)) else {
            return Ok(());
        };
        let (from, to) = (Parties::node(node), Parties::NODES.without(Parties::node(node)));
        let faults = [
            Fault::Crash { node, loses_power: rng.random(), damage: None },
            Fault::Pause { node, suspended: false },
            Fault::Cut { from, to, both_ways: true },
            Fault::Stall { from, to },
            Fault::SlowDisk { node, delay: span(rng, 10, 300) },
            Fault::Archive { nodes: from, delay: span(rng, 1, 1000), failing: pick(rng, &[0.0, 0.5, 1.0]) },
        ];
        troubles.push(world.inject(pick(rng, &faults))?);
        Ok(())
    }
}

impl Adversary for Operators {
    fn due(&self) -> Duration {
        self.due
    }

    fn act(&mut self, world: &mut World) -> Result<(), Failure> {
        if world.now() < self.due {
            return Ok(());
        }
        self.due = world.now() + span(&mut self.rng, 20, 200);
        self.make_trouble(world)?;
        for (survivor, call) in std::mem::take(&mut self.asked) {
            match world.calls()[call].rebuild_progress() {
                _ if world.calls()[call].is_open() => self.asked.push((survivor, call)),
                Some(refusal @ RebuildProgress::Refused(_)) => self.refused.push((survivor.replica, refusal)),
                Some(progress) if progress.has_ended() => {}
                _ => self.asked.push((survivor.clone(), world.ask_survivor(&survivor)?)),
            }
        }
        for survivor in world.wrecks(self.answering.iter().copied()).into_iter().flat_map(|wreck| wreck.survivors) {
            if self.asked.iter().all(|(it, _)| it.replica != survivor.replica) && self.rng.random() {
                self.asked.push((survivor.clone(), world.ask_survivor(&survivor)?));
            }
        }
        Ok(())
    }
}
