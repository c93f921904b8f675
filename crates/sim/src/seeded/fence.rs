//! A restore that replaces a cluster whose operator has not stopped it.
//!
//! The old cluster goes on under load and faults, and some of its nodes may not reach the archive. Each must stop once
//! it does, and for good, and none may confirm a payment that is made once the leases have been waited out.
//! All that they sent each other meanwhile is also delivered to the new cluster's nodes, whose
//! history must show nothing of it.

use std::{collections::VecDeque, time::Duration};

use client::{Ask, Wait};
use rand::{Rng, SeedableRng, rngs::SmallRng};

use super::{Adversary, contend, load::Load, nemesis::Nemesis, pick, span};
use crate::{Failure, Fault, Parties, Party, World, world::Stray};

/// How often the server checks its archive.
const WATCH_INTERVAL: Duration = Duration::from_secs(3);
/// With no faults, every node stops within this time: a check that is under way may have failed, and the next cannot.
const STOPPED_WITHIN: Duration = Duration::from_secs(2 * WATCH_INTERVAL.as_secs() + 1);
/// New payments that the old cluster is sent once its replacement may serve.
const LATE_PAYMENTS: usize = 8;

/// Fences a cluster that is at work, runs it until every node has stopped, and then starts them all again.
pub fn replace(old: &mut World, load: &mut Load, rng: &mut SmallRng) -> Result<Strays, Failure> {
    let due = (0..old.shape().nodes).map(|_| old.now() + WATCH_INTERVAL.mul_f64(rng.random())).collect();
    let mut supervisor = Supervisor { due };
    let mut nemesis = Nemesis::new(old, SmallRng::from_rng(rng));
    contend(old, load, &mut nemesis, span(rng, 100, 1000))?;

    let share = pick(rng, &[0.0, 0.5, 1.0]);
    let cut_off = old.nodes().filter(|_| rng.random_bool(share)).map(Party::Node).collect();
    old.inject(outage(cut_off))?;
    old.fence();
    let mut foes = (nemesis, &mut supervisor);
    contend(old, load, &mut foes, old.succession() - old.now())?;
    // The load makes no more calls while many are open.
    for _ in 0..LATE_PAYMENTS {
        let payment = Ask::Pay(load.transfer(old), Wait::Committed);
        old.ask(rng.random_range(0..old.shape().clients), payment)?;
        contend(old, load, &mut foes, span(rng, 10, 500))?;
    }

    old.heal_all()?;
    contend(old, load, &mut supervisor, STOPPED_WITHIN)?;
    if let Some(node) = old.survivor() {
        return Err(Failure::Stuck(format!("n{node} still runs, though it can see the fence")));
    }
    old.inject(outage(Parties::NODES))?;
    contend(old, load, &mut supervisor, WATCH_INTERVAL)?;
    old.check_one_ledger()?;
    Ok(Strays(old.take_strays().into()))
}

fn outage(nodes: Parties) -> Fault {
    Fault::Archive { nodes, delay: Duration::from_millis(10), failing: 1.0 }
}

/// Keeps each node's timer for [`World::supervise`].
struct Supervisor {
    due: Vec<Duration>,
}

impl Adversary for Supervisor {
    fn due(&self) -> Duration {
        self.due.iter().copied().fold(Duration::MAX, Duration::min)
    }

    fn act(&mut self, world: &mut World) -> Result<(), Failure> {
        for (node, due) in self.due.iter_mut().enumerate() {
            if world.now() >= *due {
                *due += WATCH_INTERVAL;
                world.supervise(node)?;
            }
        }
        Ok(())
    }
}

/// Delivers the old cluster's packets to the new one, whose time begins at the fence.
#[derive(Default)]
pub struct Strays(VecDeque<Stray>);

impl Adversary for Strays {
    fn due(&self) -> Duration {
        self.0.front().map_or(Duration::MAX, |stray| stray.after)
    }

    fn act(&mut self, world: &mut World) -> Result<(), Failure> {
        while let Some(stray) = self.0.pop_front_if(|stray| stray.after <= world.now()) {
            world.deliver_stray(stray);
        }
        Ok(())
    }
}
