//! Backups under faults, and then a new cluster from one of them, under faults again.
//!
//! The first cluster ends as any other does, so its archive is the truth about all that happened in it. Every backup is
//! judged by that. The second cluster is sent each of the first's payments again, and its history must continue the
//! backup's without a gap or a repeat.

use std::{collections::BTreeMap, time::Duration};

use check::{Outage, Time};
use client::{Ask, Reply, Wait};
use ledger::{Outcome, Prefix, Restored};
use rand::{Rng, SeedableRng, rngs::SmallRng, seq::IteratorRandom};
use wire::{BackupName, BackupProgress, Policy};

use super::{
    ARCHIVED_WITHIN, Adversary, Faults, Report, conclude, consumers, contend,
    fence::{self, Strays},
    load::Load,
    nemesis::Nemesis,
    pick, shape, span,
};
use crate::{Call, Failure, Party, Shape, World};

/// In the calm, a backup is owed within this time.
const BACKED_UP_WITHIN: Duration = Duration::from_secs(30);
const POLL: Duration = Duration::from_millis(50);
/// No more payments are sent again while this many calls are open.
const MAX_OPEN_CALLS: usize = 16;

pub fn simulate(faults: Faults, rng: &mut SmallRng, verbosity: u8) -> Result<Report, Failure> {
    let shape = shape::any(rng);
    let backup_every = rng.random_ratio(1, 3).then_some(Duration::from_secs(2));
    let shape = Shape { policy: Policy { backup_every, ..shape.policy }, ..shape };
    let mut old = World::new(shape.clone(), rng.random(), verbosity)?;
    if matches!(faults, Faults::Fence) {
        old.keep_fence_in_the_archive();
        old.set_lease(span(rng, 1000, 4000));
    }
    let mut load = Load::start(&mut old, SmallRng::from_rng(rng))?;
    load.hire_clerks(faults);
    old.back_up(0);
    old.settle()?;
    let mut operator = Operator { rng: SmallRng::from_rng(rng), due: old.now(), open: None, done: BTreeMap::new() };
    let mut foes = (Nemesis::new(&old, SmallRng::from_rng(rng)), &mut operator);
    contend(&mut old, &mut load, &mut foes, Duration::from_secs(rng.random_range(6..=12)))?;
    old.finish(vec![Outage { prefix: Prefix::ROOT, from: Time(0), until: Time::NEVER, total: true }])?;
    let mut clerks = load.clerks.take();
    clerks.iter_mut().try_for_each(|clerks| clerks.judge(&mut old))?;
    old.check_records(ARCHIVED_WITHIN)?;
    old.check_feed()?;
    if operator.done.is_empty() {
        operator.insist(&mut old)?;
    }

    // A rolled backup is judged like any other, and may be the one that is restored.
    old.await_whole_cut()?;
    let cuts = Vec::from_iter(old.waybills().iter().filter_map(|waybill| Some(waybill.whole_cut()?.waybill)));
    for waybill in [cuts[cuts.len() - 1], pick(rng, &cuts), pick(rng, &cuts), pick(rng, &cuts)] {
        operator.done.insert(old.roll(waybill)?, old.before_round(waybill));
    }

    // Nobody asked for a scheduled backup, so nothing is known to have been confirmed before it.
    let began = |name| operator.done.get(&name).copied().unwrap_or_default();
    for name in old.backups() {
        check_backup(&old, name, began(name), &old.read_backup(name, rng)?)?;
    }
    let name = old.backups().choose(rng).expect("a backup was reported and has no manifest");
    old.sync_manifest(name);
    let mut strays = match faults {
        Faults::Fence => fence::replace(&mut old, &mut load, rng)?,
        _ => Strays::default(),
    };
    let nodes = usize::from(shape.replicas) + pick(rng, &[0, 1, 3]);
    let mut new = World::restore(&old, name, Shape { nodes, machines: nodes, ..shape }, rng)?;
    new.trace(|| format!("a new cluster starts from backup {name}"));

    let mut load = Load::start(&mut new, SmallRng::from_rng(rng))?;
    let safe_consumers = consumers::carry_over(&old, &mut new, began(name), &mut rng.clone());
    let unsent = old.calls().iter().filter(|call| call.ask.payment().is_some()).rev().collect();
    let mut retries = Retries { unsent, sent: Vec::new() };
    new.back_up(0);
    let mut foes = ((Nemesis::new(&new, SmallRng::from_rng(rng)), &mut retries), &mut strays);
    contend(&mut new, &mut load, &mut foes, Duration::from_secs(rng.random_range(3..=8)))?;
    new.settle()?;
    while !retries.unsent.is_empty() {
        retries.act(&mut new)?;
        new.settle()?;
    }
    new.retry_early_keys()?;
    new.ask(0, Ask::Audit)?;
    new.settle()?;
    retries.check(&new, began(name))?;
    new.check_audits()?;
    clerks.iter_mut().try_for_each(|clerks| clerks.check_carried_over(&mut new, clerks.confirmed(began(name))))?;
    let report = conclude(&mut new)?;
    consumers::check_none_lost(&new, &safe_consumers).map(|()| report)
}

impl<A: Adversary, B: Adversary> Adversary for (A, &mut B) {
    fn due(&self) -> Duration {
        self.0.due().min(self.1.due())
    }

    fn act(&mut self, world: &mut World) -> Result<(), Failure> {
        self.0.act(world)?;
        self.1.act(world)
    }
}

/// Asks for one backup after another, each of any node.
struct Operator {
    rng: SmallRng,
    due: Duration,
    /// The first and the latest call about the backup that it waits for.
    open: Option<(usize, usize)>,
    /// Each with the time at which it was first asked for.
    done: BTreeMap<BackupName, Duration>,
}

impl Operator {
    fn insist(&mut self, world: &mut World) -> Result<(), Failure> {
        let deadline = world.now() + BACKED_UP_WITHIN;
        while self.done.is_empty() {
            if world.now() > deadline {
                return Err(Failure::Stuck("a cluster with no fault completes no backup".into()));
            }
            self.act(world)?;
            world.run_for(POLL)?;
        }
        Ok(())
    }
}

impl Adversary for Operator {
    fn due(&self) -> Duration {
        self.due
    }

    fn act(&mut self, world: &mut World) -> Result<(), Failure> {
        if world.now() < self.due {
            return Ok(());
        }
        self.due = world.now() + POLL;
        let Some((first, latest)) = self.open else {
            let node = Party::Node(world.nodes().choose(&mut self.rng).expect("there are nodes")).addr();
            let call = world.ask(0, Ask::Backup(node, self.rng.random()))?;
            self.open = Some((call, call));
            return Ok(());
        };
        match &world.calls()[latest].reply {
            None => {}
            Some((_, Reply::Backup(Ok(BackupProgress::Queued | BackupProgress::Copying { .. })))) => {
                self.open = Some((first, world.ask(0, world.calls()[first].ask.clone())?));
            }
            Some((_, ending)) => {
                if let Reply::Backup(Ok(BackupProgress::Done(name))) = ending {
                    self.done.insert(*name, world.calls()[first].start);
                }
                (self.open, self.due) = (None, world.now() + span(&mut self.rng, 10, 2000));
            }
        }
        Ok(())
    }
}

/// The backup must hold each account as one of its entries left it, and all that was confirmed before it `began`.
fn check_backup(old: &World, name: BackupName, began: Duration, backup: &Restored) -> Result<(), Failure> {
    let wrong = |what: String| Err(Failure::BadBackup(name, what));
    for record in old.archived_rows().map(|row| &row.record) {
        let account = backup.shards().iter().find_map(|shard| shard.account(record.account()).ok()?);
        if let Some((entry, account)) = record.entry().zip(account)
            && entry.sequence == account.sequence
            && entry.balance != account.balance
        {
            return wrong(format!("{account:?} contradicts {record:?}"));
        }
    }
    for call in old.calls() {
        if let Some(((transfer, ..), paid)) = call.ask.payment().zip(call.paid())
            && let Outcome::Committed { sequence, .. } = paid.outcome
            && paid.at < began.into()
            && !backup.has_entry(transfer.from, sequence)
        {
            return wrong(format!("it lacks {call:?}"));
        }
    }
    Ok(())
}

/// Sends the old cluster's payments to the new one.
struct Retries<'a> {
    /// The next is last.
    unsent: Vec<&'a Call>,
    sent: Vec<(&'a Call, usize)>,
}

impl Retries<'_> {
    fn check(&self, new: &World, began: Duration) -> Result<(), Failure> {
        for &(first, retry) in &self.sent {
            let Some(paid) = first.paid().filter(|paid| paid.at < began.into()) else { continue };
            let retry = &new.calls()[retry];
            if retry.paid().is_none_or(|again| again.outcome != paid.outcome)
                || retry.remainders() != first.remainders()
            {
                return Err(Failure::Misrecorded(format!("after a restore, {first:?} became {retry:?}")));
            }
        }
        Ok(())
    }
}

impl Adversary for Retries<'_> {
    fn due(&self) -> Duration {
        Duration::MAX
    }

    fn act(&mut self, world: &mut World) -> Result<(), Failure> {
        while let Some(first) = self.unsent.pop_if(|_| world.open_calls() < MAX_OPEN_CALLS) {
            let mut ask = first.ask.clone();
            if let Ask::Pay(_, wait) | Ask::PayWith(_, wait) = &mut ask {
                *wait = Wait::Committed;
            }
            self.sent.push((first, world.ask(0, ask)?));
        }
        Ok(())
    }
}
