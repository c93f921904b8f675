//! The end of a run that has passed, in which the cluster is left with trouble that nobody heals.
//!
//! **Invariant:** while a place exists, every shard regains its voters, and a wanted split succeeds. So does a split while a zone is out.

use std::time::Duration;

use check::Time;
use client::{Ask, Reply};
use rand::{
    Rng,
    rngs::SmallRng,
    seq::{IteratorRandom, SliceRandom},
};
use wire::{Intent, Role, Spread};

use super::pick;
use crate::{Failure, Fault, Party, World};

/// Beyond `replace_after`: for every shard's repairs and moves, and for the splits that a full disk aborts.
const TO_MEND: Duration = Duration::from_secs(30);
/// How often the disks are measured, and the shards looked at.
const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// No replica moves during a handoff, so merges that a full disk aborts must leave time for it to be vacated.
const MERGE_PAUSE: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Trouble {
    Dead,
    Notice,
    /// Its machine is taken away before it has left.
    ShortNotice,
    Drained,
    FullDisk,
}

/// The world must be at rest.
pub(super) fn check(world: &mut World, rng: &mut SmallRng) -> Result<(), Failure> {
    let mut troubles = choose(world, rng);
    world.trace(|| format!("the aftermath begins: {troubles:?}"));
    strike(&mut troubles, world, rng)?;
    let (began, has_place) = (world.now(), has_place(&troubles, world));
    let mut order = None;
    loop {
        for &(node, _) in troubles.iter().filter(|it| it.1 == Trouble::FullDisk) {
            world.measure_disk(node, 0);
        }
        let mut splits = world.handoffs().iter().filter(|it| it.handoff.is_split() && it.begun >= began.into());
        let has_split = splits.any(|it| it.ended != Time::NEVER && !it.aborted);
        let answer = order.and_then(|call: usize| world.calls()[call].reply.as_ref());
        let lack = has_place.then(|| weakness(&troubles, world)).flatten();
        let Some(lack) = lack.or_else(|| (!has_split).then(|| format!("no split succeeds: {answer:?}"))) else {
            return Ok(());
        };
        if world.now() > began + world.shape().limits.replace_after + TO_MEND {
            return Err(Failure::Stuck(format!("beside the nodes {troubles:?}, {lack}")));
        }
        if !has_split && (order.is_none() || answer.is_some()) {
            order = ask_for_split(world, rng)?;
        }
        world.run_for(POLL_INTERVAL)?;
    }
}

/// Either one whole zone, or some nodes without which every shard has a majority and a place.
fn choose(world: &World, rng: &mut SmallRng) -> Vec<(usize, Trouble)> {
    use Trouble::*;
    let zones = world.shape().zones;
    if zones >= Spread::MIN_ZONES && rng.random_ratio(1, 3) {
        let (zone, trouble) = (rng.random_range(0..zones), pick(rng, &[Dead, Notice, ShortNotice]));
        return world.nodes_in(zone).into_iter().map(|node| (node, trouble)).collect();
    }
    let (mut nodes, mut troubles) = (Vec::from_iter(world.nodes()), Vec::new());
    nodes.shuffle(rng);
    for node in nodes.into_iter().take(rng.random_range(0..=4)) {
        troubles.push((node, pick(rng, &[Dead, Notice, ShortNotice, Drained, FullDisk])));
        let dead = troubles.iter().filter(|it| matches!(it.1, Dead | ShortNotice)).count();
        if 2 * dead >= world.min_voters() || !has_place(&troubles, world) {
            troubles.pop();
        }
    }
    troubles
}

fn has_place(troubles: &[(usize, Trouble)], world: &World) -> bool {
    world.has_places(world.nodes().filter(|&node| !world.is_leaving(node) && troubles.iter().all(|it| it.0 != node)))
}

/// It leaves out any drain that is not confirmed.
fn strike(troubles: &mut Vec<(usize, Trouble)>, world: &mut World, rng: &mut SmallRng) -> Result<(), Failure> {
    for (node, trouble) in troubles.clone() {
        if trouble == Trouble::Drained {
            let call = world.ask(0, Ask::Assign(Party::Node(node).addr(), Intent::Drain))?;
            while world.calls()[call].is_open() {
                world.step(Duration::MAX)?;
            }
            troubles.retain(|it| it.0 != node || matches!(world.calls()[call].reply, Some((_, Reply::Done(Ok(()))))));
        } else if matches!(trouble, Trouble::Notice | Trouble::ShortNotice) {
            world.set_notice(node, true);
        }
    }
    world.run_for(super::span(rng, 1, 200))?;
    for &(node, _) in troubles.iter().filter(|it| matches!(it.1, Trouble::Dead | Trouble::ShortNotice)) {
        world.inject(Fault::Crash { node, loses_power: true, damage: None })?;
    }
    Ok(())
}

/// If no shard can be split further, it asks for a merge. It asks nothing during a handoff.
fn ask_for_split(world: &mut World, rng: &mut SmallRng) -> Result<Option<usize>, Failure> {
    let is_idle = world.handoffs().iter().all(|it| it.ended != Time::NEVER);
    let shards = world.groups().values().filter_map(|group| Some(group.serving?.prefix)).filter(|_| is_idle);
    let split = shards.clone().filter(|prefix| prefix.depth() < world.shape().max_depth).choose(rng).map(Ask::Split);
    let may_merge = || world.handoffs().last().is_none_or(|it| Time::from(world.now()).since(it.ended) >= MERGE_PAUSE);
    split
        .or_else(|| shards.choose(rng).filter(|_| may_merge()).map(Ask::Merge))
        .map(|ask| world.ask(0, ask))
        .transpose()
}

/// A shard that has no leader, or counts on a node that it should have left.
fn weakness(troubles: &[(usize, Trouble)], world: &World) -> Option<String> {
    let must_go = |node| troubles.iter().any(|&(it, trouble)| it == node && trouble != Trouble::FullDisk);
    let census = world.census();
    world.groups().values().filter_map(|group| group.serving).find_map(|marker| {
        let replicas = census.iter().filter(|(node, it)| it.group == marker.group && world.is_running(*node));
        let leader = replicas.map(|(_, it)| it).filter(|it| it.role == Role::Leader).max_by_key(|it| it.term);
        let Some(roster) = leader.map(|it| &it.roster) else { return Some(format!("{marker:?} has no leader")) };
        let nodes = roster.voters.iter().map(|voter| Party::node_at(&voter.addr));
        (nodes.clone().any(must_go) || !world.has_places(nodes)).then(|| format!("{marker:?} keeps {roster:?}"))
    })
}
