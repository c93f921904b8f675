//! A cluster at work loses some shards' majorities, is salvaged, and goes on as a new cluster.
//!
//! The loss comes at any stage of a handoff, and often after a survivor has fallen behind or been deposed. The salvage may be
//! interrupted, and the lost nodes may return. [`verdict`] judges the new cluster by what the old one's clients were told,
//! and [`reinstating`] a second one, to which they send their lost requests during its pause.

mod rebuilt;
mod reinstating;
mod verdict;

use std::{collections::BTreeSet, time::Duration};

use client::{Ask, Wait};
use ledger::{GroupId, Prefix};
use rand::{
    Rng, SeedableRng,
    rngs::SmallRng,
    seq::{IteratorRandom, SliceRandom},
};
use wire::{Failpoint, Policy, Stage};

pub use self::reinstating::Reinstatement;
use super::{Adversary, Faults, Report, contend, load::Load, nemesis::Nemesis, pick, shape, span};
use crate::{Damage, Failure, Fault, Parties, Party, Shape, World};

pub fn simulate(faults: Faults, hides_log: bool, rng: &mut SmallRng, verbosity: u8) -> Result<Report, Failure> {
    let shape = shape::any(rng);
    let (nodes, backup_every) = (
        usize::from(shape.replicas) + pick(rng, &[0, 2, 3, 6]),
        rng.random_ratio(1, 2).then_some(Duration::from_secs(2)),
    );
    let policy = Policy { backup_every, min_nodes: nodes as _, ..shape.policy };
    let shape = Shape { nodes, machines: nodes, policy, ..shape };
    let mut old = World::new(shape.clone(), rng.random(), verbosity)?;
    let mut load = Load::start(&mut old, SmallRng::from_rng(rng))?;
    load.hire_clerks(faults);
    old.back_up(0);
    old.settle()?;
    if rng.random_ratio(1, 3) {
        let mut nemesis = Nemesis::new(&old, SmallRng::from_rng(rng));
        contend(&mut old, &mut load, &mut nemesis, span(rng, 2000, 6000))?;
        old.settle()?;
    }
    // Some runs are so long that a salvage reads only the end of their archive.
    let length = if rng.random_ratio(1, 16) { span(rng, 70_000, 100_000) } else { span(rng, 2000, 8000) };
    contend(&mut old, &mut load, &mut Peace, length)?;

    let mut outage = None;
    if matches!(faults, Faults::UnarchivedSalvage) {
        outage = Some(old.inject(Fault::Archive { nodes: Parties::NODES, delay: Duration::ZERO, failing: 1.0 })?);
        contend(&mut old, &mut load, &mut Peace, span(rng, 500, 3000))?;
    }
    let (lost, returns) = (lose_a_majority(&mut old, &mut load, faults, rng)?, rng.random_ratio(1, 3));
    outage.into_iter().try_for_each(|fault| old.heal(fault))?;
    contend(&mut old, &mut load, &mut Peace, span(rng, 1, 4000))?;
    // Without it a salvage loses more, and has more to rebuild.
    if hides_log || old.fingerprint().is_multiple_of(2) {
        old.hide_shipped_log();
    }
    if rng.random_ratio(1, 3) {
        interrupt_a_salvage(&mut old, &mut load, rng)?;
    }
    let (name, report) = old.salvage(rng)?;
    let ended = old.now();
    if returns {
        old.trace(|| format!("the lost nodes {lost:?} return"));
        old.heal_all()?;
    }
    for _ in 0..4 {
        let payment = Ask::Pay(load.transfer(&old), Wait::Committed);
        old.ask(0, payment)?;
        old.run_for(span(rng, 10, 1000))?;
    }
    if let Some(late) = old.calls().iter().find(|call| call.start >= ended && call.paid().is_some()) {
        return Err(Failure::TwoLedgers(format!("{late:?}")));
    }
    if let Some(clerks) = &mut load.clerks {
        // Outside the ranges that it names a salvage loses nothing, and inside them nothing that was archived.
        let (confirmed, records) = (clerks.confirmed(ended), old.archived_records());
        let owed = |account: ledger::AccountId| {
            let archived = records.iter().filter(|it| it.account() == account).filter_map(|it| it.labelling());
            let is_exposed = report.exposed.iter().any(|it| it.keys.contains(account.key()));
            archived.map(|it| it.version).chain((!is_exposed).then(|| confirmed(account))).max().unwrap_or(0)
        };
        clerks.check_carried_over(&mut World::restore(&old, name, shape.clone(), rng)?, owed)?;
    }
    let judged = verdict::judge(&old, World::restore(&old, name, shape.clone(), rng)?, &report, rng)?;
    let reinstatement = reinstating::judge(&old, World::restore(&old, name, shape, rng)?, &report, rng)?;
    Ok(Report { reinstatement, ..judged })
}

/// Switches off most or all of the nodes of a group, and perhaps others. Only the healing of every fault brings them back.
/// In a misdated run, all clocks run ahead while the survivor gets its last records.
fn lose_a_majority(
    world: &mut World,
    load: &mut Load,
    faults: Faults,
    rng: &mut SmallRng,
) -> Result<BTreeSet<usize>, Failure> {
    let ahead = matches!(faults, Faults::MisdatedSalvage).then(|| Fault::TimeServer {
        skew_ms: span(rng, 60_000, 320_000_000_000).as_millis() as i64,
        store: true,
        callers: rng.random_ratio(1, 3),
    });
    let mut ahead = ahead.map(|fault| world.inject(fault)).transpose()?;
    let stage = pick(rng, &[None, None, Some(Stage::Copying), Some(Stage::Sealed), Some(Stage::Activated)]);
    let hold = stage.map(|stage| world.inject(Fault::Hold(Failpoint { prefix: Prefix::ROOT, stage }))).transpose()?;
    let deadline = world.now() + span(rng, 100, 4000);
    while world.now() < deadline && parties_to_handoffs(world).is_empty() {
        contend(world, load, &mut Peace, Duration::from_millis(1))?;
    }
    contend(world, load, &mut Peace, span(rng, 1, if hold.is_some() { 400 } else { 30 }))?;

    let serving = world.groups().values().filter_map(|group| Some(group.serving?.group)).choose(rng);
    let group = parties_to_handoffs(world).into_iter().choose(rng).or(serving);
    let holders = |world: &World| {
        Vec::from_iter(world.nodes().filter(|&node| world.replicas(node).iter().any(|it| Some(it.group) == group)))
    };
    let leader = group.and_then(|group| Some(world.groups().get(&group)?.leader?.1)).filter(|_| rng.random());
    let survivor = leader.or_else(|| holders(world).into_iter().choose(rng)).filter(|_| rng.random_ratio(3, 4));
    let survivor = survivor.filter(|_| !matches!(faults, Faults::UnarchivedSalvage));
    let trouble = survivor.filter(|_| rng.random_ratio(2, 3)).map(|node| {
        let (from, to) = (Parties::node(node), Parties::NODES.without(Parties::node(node)));
        world.inject(pick(rng, &[Fault::Lag(node), Fault::Cut { from, to, both_ways: true }]))
    });
    let trouble = trouble.transpose()?;
    if trouble.is_some() {
        ahead.take_if(|_| rng.random()).into_iter().try_for_each(|fault| world.heal(fault))?;
        hold.filter(|_| rng.random()).into_iter().try_for_each(|hold| world.heal(hold))?;
        contend(world, load, &mut Peace, span(rng, 50, 4000))?;
    }

    let mut victims = Vec::from_iter(holders(world).into_iter().filter(|node| Some(*node) != survivor));
    victims.shuffle(rng);
    victims.truncate(if rng.random_ratio(1, 8) { victims.len().saturating_sub(1) } else { victims.len() });
    let more = pick(rng, &[0, 0, 1, 2]);
    let mut lost = BTreeSet::from_iter(victims.into_iter().chain(world.nodes().choose_multiple(rng, more)));
    if lost.len() == world.nodes().count() {
        lost.pop_last();
    }
    for &node in &lost {
        world.inject(Fault::Crash { node, loses_power: rng.random(), damage: None })?;
        contend(world, load, &mut Peace, pick(rng, &[0, 0, 1]) * span(rng, 1, 100))?;
    }
    trouble.into_iter().chain(ahead).chain(hold.filter(|_| rng.random())).try_for_each(|fault| world.heal(fault))?;
    Ok(lost)
}

/// Begins a salvage, or completes one whose backup is not used. A survivor then restarts, or is lost too.
fn interrupt_a_salvage(world: &mut World, load: &mut Load, rng: &mut SmallRng) -> Result<(), Failure> {
    let survivors = world.survivors(false)?.0;
    let running = Vec::from_iter(survivors.iter().map(|it| Party::node_at(&it.status.addr)));
    if rng.random() {
        world.salvage(rng)?;
    } else {
        world.begin_halt(pick(rng, &running))?;
    }
    contend(world, load, &mut Peace, span(rng, 1, 300))?;
    let damage = (running.len() > 1 && rng.random_ratio(1, 4)).then_some(Damage::Destroy);
    let crash = world.inject(Fault::Crash { node: pick(rng, &running), loses_power: rng.random(), damage })?;
    world.heal(crash)?;
    contend(world, load, &mut Peace, span(rng, 1, 300))
}

pub(super) fn parties_to_handoffs(world: &World) -> Vec<GroupId> {
    let held = world.nodes().flat_map(|node| world.replicas(node)).filter_map(|replica| replica.handoff);
    held.flat_map(|(handoff, _)| [handoff.giver.group, handoff.receiving_group()]).collect()
}

/// Injects no fault.
pub(super) struct Peace;

impl Adversary for Peace {
    fn due(&self) -> Duration {
        Duration::MAX
    }

    fn act(&mut self, _: &mut World) -> Result<(), Failure> {
        Ok(())
    }
}
