//! One fault at a time, on a good network, so that the time promises are owed. They are checked for each call, which
//! is stricter than for each range.

use std::{ops::Range, time::Duration};

use check::{Outage, Time, TimedHandoff};
use client::Ask;
use ledger::{AccountId, Prefix};
use rand::{Rng, rngs::SmallRng, seq::IteratorRandom};
use strum::{EnumCount, EnumIter};
use wire::{Note, Stage};

use super::{Adversary, pick, span};
use crate::{Call, Failure, Fault, FaultId, Parties, World};

/// Why a call may have to wait. Each cause has its own promise.
#[derive(Clone, Copy, Debug, EnumCount, EnumIter)]
pub enum Delay {
    /// A leader has failed.
    Failover,
    /// The call's range is being moved.
    Handoff,
    /// The wait counts from when the last node is back.
    PowerCut,
}

impl Delay {
    pub fn limit(self) -> Duration {
        Duration::from_secs([1, 2, 5][self as usize])
    }
}

enum Phase {
    /// Waits until every group is at full strength again.
    Recovering,
    /// Waits for this stage, or until it is due.
    Aiming(Stage),
    Striking(Vec<FaultId>),
}

pub struct Timely {
    rng: SmallRng,
    start: Duration,
    phase: Phase,
    due: Duration,
    /// From when the power went until the last node had it again.
    power_cuts: Vec<Outage>,
    /// When the cluster was found whole after each fault.
    recoveries: Vec<Time>,
}

impl Timely {
    pub fn new(world: &World, rng: SmallRng) -> Timely {
        Timely {
            rng,
            start: world.now(),
            phase: Phase::Recovering,
            due: world.now(),
            power_cuts: Vec::new(),
            recoveries: Vec::new(),
        }
    }

    pub fn outages(&self) -> Vec<Outage> {
        self.power_cuts.clone()
    }

    /// Heals the last fault, and notes when the cluster is whole again.
    pub fn end(&mut self, world: &mut World) -> Result<(), Failure> {
        self.heal(world)?;
        world.settle()?;
        self.recoveries.push(world.now().into());
        Ok(())
    }

    fn heal(&mut self, world: &mut World) -> Result<(), Failure> {
        if let Some(cut) = self.power_cuts.last_mut().filter(|cut| cut.until == Time::NEVER) {
            cut.until = world.now().into();
        }
        // A slow write that has begun still takes its time, and is the same fault until it ends.
        let slowness = |fault| if let Fault::SlowDisk { delay, .. } = fault { Some(delay) } else { None };
        (self.phase, self.due) =
            (Phase::Recovering, world.now() + world.faults().find_map(slowness).unwrap_or_default());
        world.heal_all()
    }

    /// Returns the longest wait for each [`Delay`].
    pub fn judge(&self, world: &World) -> Result<[Duration; Delay::COUNT], Failure> {
        let mut longest = [Duration::ZERO; Delay::COUNT];
        for call in world.calls().iter().filter(|call| call.start >= self.start) {
            let accounts = match call.ask {
                _ if let Some((transfer, terms, _)) = call.ask.payment() => {
                    terms.legs(transfer).map(|leg| leg.to).chain([transfer.from]).collect()
                }
                Ask::Read(account) | Ask::ReleaseHold(account, _) => vec![account],
                Ask::SetFrozen(change) => vec![change.account],
                Ask::Hold(hold) | Ask::HoldWith(hold, _) => vec![hold.account],
                Ask::ReadWallet(account) | Ask::ReadCaps(account) | Ask::MakePocket(account, _) => vec![account],
                Ask::Open(account, currency) | Ask::EnsureOpen(account, currency) => {
                    vec![account, AccountId::reserve(currency)]
                }
                _ => continue,
            };
            let (end, _) = call.reply.as_ref().expect("the run has settled");
            let (delay, took) = self.wait(world, &accounts, call.start.into(), (*end).into());
            if took > delay.limit() {
                return Err(Failure::Slow { call: format!("{call:?}"), took, limit: delay.limit() });
            }
            longest[delay as usize] = took.max(longest[delay as usize]);
        }
        let has_power_cut =
            |wait: &Range<Time>| self.power_cuts.iter().any(|it| it.from < wait.end && wait.start < it.until);
        world.check_freshness(self.start, has_power_cut)?;
        Ok(longest)
    }

    /// A call that a power cut has held up is owed less. One that starts once the cluster is whole again is not, and
    /// none is owed an answer sooner than it would be without the power cut.
    fn wait(&self, world: &World, accounts: &[AccountId], start: Time, end: Time) -> (Delay, Duration) {
        let moves_it = |it: &TimedHandoff| accounts.iter().any(|account| it.handoff.moving().contains(account.key()));
        let is_moved = world.handoffs().iter().any(|it| moves_it(it) && it.begun <= end && start <= it.ended);
        let usual = if is_moved { Delay::Handoff } else { Delay::Failover };
        match self.power_cuts.iter().rfind(|cut| cut.from <= end) {
            Some(cut)
                if end.since(start) > usual.limit()
                    && !self.recoveries.iter().any(|at| (cut.until..=start).contains(at)) =>
            {
                (Delay::PowerCut, end.since(cut.until))
            }
            _ => (usual, end.since(start)),
        }
    }

    fn strike(&mut self, world: &mut World, node: usize) -> Result<(), Failure> {
        let (me, others) = (Parties::node(node), Parties::NODES.without(Parties::node(node)));
        let reboot = |node| Fault::Crash { node, loses_power: true, damage: None };
        let faults = match self.rng.random_range(0..10) {
            0 | 1 => vec![Fault::Crash { node, loses_power: false, damage: None }],
            2 => vec![reboot(node)],
            3 | 4 => vec![Fault::Pause { node, suspended: self.rng.random() }],
            5 => vec![Fault::Cut { from: me, to: others, both_ways: self.rng.random() }],
            6 => vec![Fault::Cut { from: me, to: Parties::CLIENTS, both_ways: self.rng.random() }],
            7 => vec![Fault::HungDisk(node)],
            8 => vec![Fault::SlowDisk { node, delay: span(&mut self.rng, 1000, 4000) }],
            _ => {
                let from = world.now().into();
                self.power_cuts.push(Outage { prefix: Prefix::ROOT, from, until: Time::NEVER, total: true });
                world.nodes().map(reboot).collect()
            }
        };
        let injected = faults.into_iter().map(|fault| world.inject(fault)).collect::<Result<_, _>>()?;
        (self.phase, self.due) = (Phase::Striking(injected), world.now() + span(&mut self.rng, 300, 3000));
        Ok(())
    }
}

impl Adversary for Timely {
    fn due(&self) -> Duration {
        self.due
    }

    fn act(&mut self, world: &mut World) -> Result<(), Failure> {
        let (now, notes) = (world.now(), world.take_notes());
        match &mut self.phase {
            Phase::Recovering if now >= self.due => {
                // The last fault's victims are owed their answers before the next one comes.
                let is_behind = |call: &Call| call.is_open() && call.start + Duration::from_millis(100) < now;
                self.due = now + Duration::from_millis(100);
                if world.is_whole() && !world.calls().iter().any(is_behind) {
                    self.recoveries.push(now.into());
                    let stages = [Stage::Begun, Stage::Copying, Stage::Sealed, Stage::Activated];
                    self.phase = Phase::Aiming(pick(&mut self.rng, &stages));
                    self.due = now + span(&mut self.rng, 100, 2000);
                }
            }
            Phase::Aiming(awaited) => {
                let aimed = notes.into_iter().find_map(|(_, note)| match note {
                    Note::Handoff { handoff, stage } if stage == *awaited => {
                        Some(pick(&mut self.rng, &[handoff.giver.group, handoff.receiving_group()]))
                    }
                    _ => None,
                });
                if aimed.is_some() || now >= self.due {
                    let serving = || world.groups().values().filter(|it| it.serving.is_some()).choose(&mut self.rng);
                    let group = aimed.and_then(|group| world.groups().get(&group)).or_else(serving);
                    let (_, node) = group.and_then(|group| group.leader).unwrap_or_default();
                    self.strike(world, node)?;
                }
            }
            Phase::Striking(faults) if now >= self.due => match faults.pop().filter(|_| !faults.is_empty()) {
                Some(fault) => {
                    self.due = now + span(&mut self.rng, 1, 500);
                    world.heal(fault)?;
                }
                None => self.heal(world)?,
            },
            _ => {}
        }
        Ok(())
    }
}
