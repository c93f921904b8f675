//! An operator who keeps changing the number of replicas between three and five, among another adversary's faults.

use std::time::Duration;

use client::{Ask, Error, Reply};
use rand::rngs::SmallRng;

use super::{Adversary, pick, span};
use crate::{Failure, World};

pub struct Resizer<'a, A> {
    foe: &'a mut A,
    rng: SmallRng,
    next_order: Duration,
    /// The call that asks for the policy's version.
    probe: Option<usize>,
}

impl<'a, A: Adversary> Resizer<'a, A> {
    pub fn new(foe: &'a mut A, world: &mut World, rng: SmallRng) -> Self {
        world.expect_replicas(3, 5);
        Resizer { foe, rng, next_order: world.now(), probe: None }
    }
}

/// Groups must come to rest at the number of the last confirmed order, or of a later one.
pub fn judge(world: &mut World) -> Result<(), Failure> {
    world.settle()?;
    let mut allowed = vec![3, 5];
    for call in world.calls() {
        if let Ask::SetReplicasIf(_, count, _) = call.ask {
            allowed.retain(|_| !matches!(call.reply, Some((_, Reply::Done(Ok(()))))));
            allowed.push(count);
        }
    }
    let found = allowed.iter().find(|&&count| world.strength() == Some(count.into()));
    let &count = found.ok_or_else(|| Failure::Senseless(format!("the replicas are none of {allowed:?}")))?;
    world.expect_replicas(count, count);
    Ok(())
}

impl<A: Adversary> Adversary for Resizer<'_, A> {
    fn due(&self) -> Duration {
        self.foe.due().min(self.next_order)
    }

    fn act(&mut self, world: &mut World) -> Result<(), Failure> {
        self.foe.act(world)?;
        if let Some(probe) = self.probe.take_if(|probe| !world.calls()[*probe].is_open())
            && let Some((_, Reply::Done(Err(Error::OtherVersion(version))))) = world.calls()[probe].reply
        {
            world.ask(0, Ask::SetReplicasIf(Box::default(), pick(&mut self.rng, &[3, 5]), version))?;
        }
        if world.now() >= self.next_order {
            self.next_order = world.now() + span(&mut self.rng, 50, 4000);
            if self.probe.is_none() {
                self.probe = Some(world.ask(0, Ask::PolicyVersion)?);
            }
        }
        Ok(())
    }
}
