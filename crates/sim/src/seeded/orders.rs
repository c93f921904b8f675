//! Operators race to edit the policy under passing faults, while gossip of orders reaches few nodes or none.
//!
//! Afterwards every node must have each field from an edit that no confirmed edit of that field began after. That holds
//! whether the earlier edit was confirmed or timed out.

use std::time::Duration;

use check::{Outage, Time};
use client::{Ask, Reply};
use ledger::Prefix;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use wire::{Formats, Policy, PolicyEdit};

use super::{Adversary, Report, conclude, contend, load::Load, nemesis::Nemesis, pick, shape, span};
use crate::{Call, Failure, Fault, FaultId, Parties, World};

/// With no faults, gossip brings an order to every node within this time.
const SPREAD_WITHIN: Duration = Duration::from_secs(5);

pub fn simulate(rng: &mut SmallRng, verbosity: u8) -> Result<Report, Failure> {
    let Formats { oldest, newest } = Formats::OF_THIS_BUILD;
    let formats = Formats { oldest, newest: pick(rng, &[oldest, newest]) };
    let mut world = World::of_build(formats, shape::any(rng), rng.random(), verbosity)?;
    let mut load = Load::start(&mut world, SmallRng::from_rng(rng))?;
    world.back_up(0);
    world.settle()?;

    // Faults go on after the last edit, since only the loss of a field's last edit can be seen.
    let length = Duration::from_secs(rng.random_range(8..=16));
    let editing = length.mul_f64(rng.random_range(0.2..0.9));
    let mut operators = Operators::new(&world, editing, SmallRng::from_rng(rng));
    let make = if rng.random() { Nemesis::of_elections } else { Nemesis::new };
    let mut foes = (make(&world, SmallRng::from_rng(rng)), &mut operators);
    contend(&mut world, &mut load, &mut foes, length)?;
    world.finish(vec![Outage { prefix: Prefix::ROOT, from: Time(0), until: Time::NEVER, total: true }])?;
    judge_policy(&mut world)?;
    conclude(&mut world)
}

/// Call it once every fault has been healed.
pub(super) fn judge_policy(world: &mut World) -> Result<(), Failure> {
    world.run_for(SPREAD_WITHIN)?;
    check_field(world, |edit| edit.split_above)?;
    check_field(world, |edit| edit.merge_after)
}

fn check_field<T: PartialEq>(world: &World, field: fn(&PolicyEdit) -> Option<T>) -> Result<(), Failure> {
    let value = |call: &Call| if let Ask::EditPolicy(edit) = &call.ask { field(edit) } else { None };
    let edits = world.calls().iter().filter(|call| value(call).is_some());
    let Some(last) = edits.clone().rfind(|call| matches!(call.reply, Some((_, Reply::Done(Ok(())))))) else {
        return Ok(());
    };
    let rivals = edits.filter(|call| call.reply.as_ref().is_none_or(|(end, _)| *end >= last.start));
    for status in world.nodes().filter_map(|node| world.status(node)) {
        if rivals.clone().all(|call| value(call) != field(&status.policy.into())) {
            return Err(Failure::LostOrder(format!("{:?}, though {} has {:?}", last.ask, status.name, status.policy)));
        }
    }
    Ok(())
}

pub(super) struct Operators {
    rng: SmallRng,
    due: Duration,
    /// From then on they leave `split_above` alone. An edit of the other field would spread a policy that had lost it.
    until: Duration,
    no_gossip: Option<FaultId>,
}

impl Operators {
    /// They edit `split_above` for so long.
    pub fn new(world: &World, editing: Duration, rng: SmallRng) -> Operators {
        Operators { rng, due: world.now(), until: world.now() + editing, no_gossip: None }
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
        let rng = &mut self.rng;
        self.due = world.now() + span(rng, 50, 3000);
        self.no_gossip.take().into_iter().try_for_each(|fault| world.heal(fault))?;
        let hearing = world.nodes().filter(|_| rng.random_ratio(1, 8)).map(Parties::node);
        self.no_gossip = Some(world.inject(Fault::NoGossip(hearing.fold(Parties::NODES, Parties::without)))?);

        // Each value is used once.
        let (serial, Policy { merge_after, .. }) = (world.calls().len() as u32, world.shape().policy);
        let edit = if world.now() < self.until && rng.random_ratio(3, 4) {
            PolicyEdit { split_above: Some(Some(1_000_000 + serial)), ..PolicyEdit::default() }
        } else {
            PolicyEdit {
                merge_after: Some(merge_after + Duration::from_micros(serial.into())),
                ..PolicyEdit::default()
            }
        };
        let client = rng.random_range(0..world.shape().clients);
        world.ask_within(client, Ask::EditPolicy(Box::new(edit)), span(rng, 20, 2000)).map(drop)
    }
}
