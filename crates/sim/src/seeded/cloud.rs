//! A cloud that takes machines back, on notice, among other faults. Each is replaced by an empty one at its address.
//!
//! A disk whose node has left is destroyed whatever the bound on harm says, so that every replica of a shard may go within moments.

use std::time::Duration;

use rand::{Rng, rngs::SmallRng, seq::IteratorRandom};

use super::{Adversary, nemesis::Nemesis, span};
use crate::{Damage, Failure, Fault, FaultId, Party, World};

/// How often it looks whether a node has left.
const POLL_INTERVAL: Duration = Duration::from_millis(20);

pub struct Cloud {
    nemesis: Nemesis,
    rng: SmallRng,
    next_poll: Duration,
    next_sweep: Duration,
    /// Each node that has a notice, and when that runs out.
    notices: Vec<(usize, Duration)>,
    replacements: Vec<(Duration, FaultId)>,
}

impl Cloud {
    pub fn new(nemesis: Nemesis, world: &World, mut rng: SmallRng) -> Cloud {
        let (next_poll, next_sweep) = (world.now(), world.now() + span(&mut rng, 100, 4000));
        Cloud { nemesis, rng, next_poll, next_sweep, notices: Vec::new(), replacements: Vec::new() }
    }

    /// The machines that still have a notice are not taken after all.
    pub fn end(self, world: &mut World) {
        self.notices.iter().for_each(|&(node, _)| world.set_notice(node, false));
    }

    /// Gives notice to some or all of one group's nodes. A group that is in a handoff comes first.
    fn sweep(&mut self, world: &mut World) {
        let (rng, census) = (&mut self.rng, world.census());
        let in_handoff = census.iter().filter(|(_, it)| it.handoff.is_some()).choose(rng);
        let Some((_, replica)) = in_handoff.or_else(|| census.iter().choose(rng)) else { return };
        let count = rng.random_range(1..=replica.roster.voters.len());
        for node in replica.roster.members().map(|it| Party::node_at(&it.addr)).choose_multiple(rng, count) {
            if self.notices.iter().all(|it| it.0 != node) {
                world.set_notice(node, true);
                self.notices.push((node, world.now() + span(rng, 200, 8000)));
            }
        }
    }

    fn reclaim(&mut self, world: &mut World) -> Result<(), Failure> {
        for (node, deadline) in std::mem::take(&mut self.notices) {
            let is_over = world.now() >= deadline;
            if world.has_left(node)? && (is_over || self.rng.random_ratio(1, 4))
                || is_over && self.rng.random() && world.can_damage(node, Damage::Wipe)
            {
                let fault = world.inject(Fault::Crash { node, loses_power: true, damage: Some(Damage::Wipe) })?;
                self.replacements.push((world.now() + span(&mut self.rng, 30, 2000), fault));
            } else if is_over {
                world.set_notice(node, false);
            } else {
                self.notices.push((node, deadline));
            }
        }
        Ok(())
    }
}

impl Adversary for Cloud {
    fn due(&self) -> Duration {
        self.nemesis.due().min(self.next_poll)
    }

    fn act(&mut self, world: &mut World) -> Result<(), Failure> {
        self.nemesis.act(world)?;
        let now = world.now();
        if now < self.next_poll {
            return Ok(());
        }
        self.next_poll = now + POLL_INTERVAL;
        self.replacements.extract_if(.., |it| it.0 <= now).try_for_each(|(_, fault)| world.heal(fault))?;
        if now >= self.next_sweep {
            self.next_sweep = now + span(&mut self.rng, 500, 4000);
            self.sweep(world);
        }
        self.reclaim(world)
    }
}
