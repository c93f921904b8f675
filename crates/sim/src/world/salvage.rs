//! Salvages a world, as `pennyrail salvage` does a cluster.

use std::{collections::BTreeMap, time::Duration};

use client::{Ask, Reply, Survivors};
use ledger::{
    Ending, Evidence, Excerpt, FileId, GroupId, HashSecret, Invalid, Key, Link, Outcome, Provenance, Rejection,
    Remnant, RemnantReader, Restored, SalvageReport, Salvaged, Shard, Transfer, Wanted, WholeFile,
};
use node::Follower;
use rand::{Rng, rngs::SmallRng};
use wire::{Addr, BackupName, Manifest, PartId, SalvageAnswer, SalvageStep, ShardCopy, StoredCopy};

use super::{Party, World};
use crate::Failure;

/// With no fault, a node answers a step, and completes a copy, within this time.
const STEP_TIMEOUT: Duration = Duration::from_secs(10);
const POLL: Duration = Duration::from_millis(2);

impl World {
    /// Asks each running node in turn. With `halts`, that ends the cluster.
    pub(crate) fn survivors(&mut self, halts: bool) -> Result<Survivors, Failure> {
        let mut survivors = Vec::new();
        for node in Vec::from_iter(self.nodes().filter(|&node| self.is_in_cluster(node))) {
            let step = if halts { SalvageStep::Halt(self.cluster) } else { SalvageStep::Survey };
            survivors.extend(self.take_step(&Party::Node(node).addr(), step)?.into_survivor());
        }
        Ok(Survivors(survivors))
    }

    /// Tells one node to halt, and waits for nothing, like a salvage that is interrupted at once.
    pub(crate) fn begin_halt(&mut self, node: usize) -> Result<usize, Failure> {
        self.ask(0, Ask::Salvage(Some(Party::Node(node).addr()), SalvageStep::Halt(self.cluster).into()))
    }

    fn take_step(&mut self, node: &Addr, step: SalvageStep) -> Result<SalvageAnswer, Failure> {
        let (ask, deadline) = (Ask::Salvage(Some(node.clone()), step.into()), self.now + STEP_TIMEOUT);
        let mut call = self.ask(0, ask.clone())?;
        while self.now < deadline {
            self.run_for(POLL)?;
            match &self.calls[call].reply {
                Some((_, Reply::Salvage(Ok(SalvageAnswer::Copying) | Err(_)))) => call = self.ask(0, ask.clone())?,
                Some((_, Reply::Salvage(Ok(answer)))) => return Ok(answer.clone()),
                _ => {}
            }
        }
        Err(Failure::Stuck(format!("{node} does not complete {step:?}")))
    }

    /// Ends the cluster, and adds the salvaged backup to its others. It may be repeated.
    pub(crate) fn salvage(&mut self, rng: &mut SmallRng) -> Result<(BackupName, SalvageReport), Failure> {
        let halted = self.survivors(true)?;
        self.leases.is_halted = true;
        let (name, mut copies) = (BackupName(self.date()), Vec::new());
        let (mut shipped, mut older) = (self.shipped_shards()?, Vec::new());
        for mut latest in halted.latest_replicas() {
            let is_older = |&group: &_, &mut (tip, _): &mut _| group == latest.group && !latest.needs_shipped(tip);
            older.extend(shipped.extract_if(.., is_older).map(|(_, (_, follower))| follower));
            shipped.get(&latest.group).into_iter().for_each(|&(tip, _)| latest.compare_with_shipped(tip));
            if let SalvageAnswer::Copied(copy) =
                self.take_step(&latest.node, SalvageStep::Copy(name, latest.replica))?
            {
                self.trace(|| format!("the salvage has {latest:?}"));
                let may_be_overwritten = latest.may_be_overwritten(self.log_mark(latest.group));
                copies.push((Provenance::of_replica(latest.has_majority, may_be_overwritten), copy, 0));
            }
        }
        let ordinary = self.backups.manifests.values().filter(|it| !self.backups.salvaged.contains(&it.name));
        if let Some(backup) = ordinary.max_by_key(|manifest| manifest.cut) {
            copies.extend(backup.shards.iter().map(|shard| (Provenance::Past, backup.copy(shard), backup.cut)));
        }
        let ending = Ending { cluster: self.cluster.0, max_depth: self.shape.max_depth, now: name.0 };
        let shipped = shipped.into_values().map(|(_, follower)| follower).collect();
        let Salvaged { ledger, cut, report } =
            ledger::salvage(&mut Stored { world: self, shipped, older, copies }, ending, || GroupId(rng.random()))
                .map_err(|why| Failure::BadBackup(name, why.0.into()))?;
        self.trace(|| format!("{report:#?}"));
        self.check_no_answer_is_displaced(&ledger)?;
        self.check_nothing_shipped_is_lost(&ledger)?;

        let mut shards = Vec::new();
        for mut shard in ledger.into_shards() {
            let (copy, id) = (shard.start_copy(), rng.random());
            let contents = shard.next_slice(copy, u32::MAX).contents;
            self.backups.parts.insert(PartId { backup: name, copy: id, number: 0 }, vec![contents]);
            shards.extend(shard.marker().map(|marker| ShardCopy { marker, id, parts: 1 }));
        }
        let status = &halted.0[0].status;
        let (format, policy, cluster_config) =
            (status.format, status.policy, status.cluster_config.expect("it has halted"));
        self.backups
            .manifests
            .insert(name, Manifest { format, name, cluster_config, cut, shards, policy, tokens: Vec::new() });
        self.backups.salvaged.insert(name);
        Ok((name, report))
    }

    fn check_nothing_shipped_is_lost(&mut self, ledger: &Restored) -> Result<(), Failure> {
        let shipped = self.shipped_shards()?.into_values().filter_map(|(_, mut follower)| follower.remnant());
        for file in shipped.flat_map(|remnant| WholeFile::remembered_by(&remnant.shard)) {
            for record in file.rows.into_iter().map(|row| row.record).filter(|it| it.outcome().is_some()) {
                let Transfer { from, id, .. } = record.transfer;
                let kept = ledger.owner(from).remembered_outcome(from, id);
                let has_entry = record.sequence().is_none_or(|sequence| ledger.has_entry(from, sequence));
                if !has_entry || kept.is_some_and(|kept| kept.is_rebuilt() || kept.outcome() != record.outcome()) {
                    return Err(Failure::Misrecorded(format!("a salvage has lost {record:?}, which had been shipped")));
                }
            }
        }
        Ok(())
    }

    /// A salvage may lose an outcome, which its caller can then have reinstated. But it must not give that key another.
    fn check_no_answer_is_displaced(&self, ledger: &Restored) -> Result<(), Failure> {
        for payment in self.history().payments {
            let Transfer { from, id, .. } = payment.transfer;
            let told = payment
                .answer
                .map(|it| it.outcome)
                .filter(|it| *it != Outcome::Rejected(Rejection::IdempotencyConflict));
            let kept = ledger.owner(from).remembered_outcome(from, id).filter(|it| !it.is_rebuilt());
            if let Some((told, kept)) = told.zip(kept)
                && kept.outcome() != Some(told)
            {
                return Err(Failure::Misrecorded(format!("a salvage has {kept:?} in the place of {payment:?}")));
            }
        }
        Ok(())
    }
}

struct Stored<'a> {
    world: &'a World,
    shipped: Vec<Follower>,
    older: Vec<Follower>,
    /// Each with the cut at which it ends, which is 0 for a replica's.
    copies: Vec<(Provenance, StoredCopy, u64)>,
}

impl Stored<'_> {
    fn read_copies(&self, of_backup: bool) -> Result<Vec<Remnant>, Invalid> {
        let read = |&(provenance, copy, cut): &(_, StoredCopy, _)| {
            let mut reader = RemnantReader::new(provenance, cut, self.world.shape.max_depth, HashSecret::new(0));
            copy.parts()
                .flat_map(|part| &self.world.backups.parts[&part])
                .try_for_each(|slice| reader.absorb(slice))?;
            reader.finish()
        };
        self.copies.iter().filter(|it| (it.2 > 0) == of_backup).map(read).collect()
    }
}

impl Evidence for Stored<'_> {
    type Error = Invalid;

    fn remnants(&mut self) -> Result<Vec<Remnant>, Invalid> {
        let copies = self.read_copies(false)?;
        Ok(self.shipped.iter_mut().filter_map(Follower::remnant).chain(copies).collect())
    }

    fn older_states(&mut self) -> Result<Vec<Shard>, Invalid> {
        Ok(self.older.iter_mut().filter_map(Follower::remnant).map(|it| it.shard).collect())
    }

    fn has_whole_history(&self) -> bool {
        true
    }

    fn gives_up_backup(&self) -> bool {
        false
    }

    fn backed_up(&mut self, key: Key) -> Result<Option<Shard>, Invalid> {
        Ok(self.read_copies(true)?.into_iter().map(|it| it.shard).find(|shard| shard.serves(key)))
    }

    fn scan(&mut self, known: &[(Key, Link)], each: &mut dyn FnMut(WholeFile)) -> Result<Vec<FileId>, Invalid> {
        let (mut files, mut links) = (BTreeMap::from_iter(&self.world.archive), known.to_vec());
        while let Some((bucket, Link { file, level, .. })) = links.pop() {
            files.remove(&file);
            if level > 0 {
                links.extend(self.world.archive[&file].forks[&bucket].iter().map(|&link| (bucket, link)));
            }
        }
        files.into_values().for_each(|file| each(file.into()));
        Ok(Vec::new())
    }

    fn missing(&mut self, _: &[(Key, Link)], linked: &[(Key, Link)]) -> Result<Vec<FileId>, Invalid> {
        Ok(linked.iter().map(|(_, link)| link.file).filter(|file| !self.world.archive.contains_key(file)).collect())
    }

    fn read(&mut self, parts: Vec<(FileId, Wanted)>) -> Result<Vec<Result<Excerpt, FileId>>, Invalid> {
        Ok(parts
            .into_iter()
            .map(|(file, wanted)| Ok(self.world.archive.get(&file).ok_or(file)?.excerpt(wanted)))
            .collect())
    }
}

#[cfg(test)]
mod tests {
    use client::Wait;
    use ledger::{AccountId, Amount, Prefix, Timestamp, TransferId};
    use rand::SeedableRng;
    use wire::{Member, ReplicaId, Roster};

    use super::*;
    use crate::{Fault, Parties, Shape};

    fn settled() -> World {
        let mut world = World::new(Shape::plain(3), 0, 0).unwrap();
        world.settle().unwrap();
        world
    }

    #[test]
    fn a_second_run_of_a_salvage_leaves_the_first_ones_copy_alone() {
        let mut world = settled();
        let latest = world.survivors(true).unwrap().latest_replicas().remove(0);
        let copy = |name| world.take_step(&latest.node, SalvageStep::Copy(BackupName(Timestamp(name)), latest.replica));
        let [first, _, again] = [1, 2, 1].map(copy).map(Result::unwrap);
        assert_eq!(first, again);
    }

    /// The old leader is sent the fare, but not the top-up that its successor takes first. It crashes before it can retract that entry.
    #[test]
    fn a_deposed_leaders_rejection_does_not_displace_the_payment_that_its_successor_has_confirmed() {
        salvage_from_a_deposed_leader(Shape::plain(3));
    }

    /// The archive then has no trace of the successor.
    #[test]
    fn nor_if_the_scribes_have_elected_that() {
        salvage_from_a_deposed_leader(Shape { zones: 3, ..Shape::plain(6) });
    }

    /// The shipped log shows the successor too, so each story is also told without that.
    fn salvage_from_a_deposed_leader(shape: Shape) {
        for has_shipped_log in [true, false] {
            let mut world = with_only_a_deposed_leader(shape.clone());
            if !has_shipped_log {
                world.hide_shipped_log();
            }
            world.salvage(&mut SmallRng::seed_from_u64(0)).unwrap();
        }
    }

    fn with_only_a_deposed_leader(shape: Shape) -> World {
        let mut world = World::new(Shape { clients: 2, ..shape }, 0, 0).unwrap();
        let (currency, [card, shop]) = ("PNY".parse().unwrap(), [1, 2].map(AccountId::from));
        let pay = |world: &World, from, to| {
            let id = TransferId::new(world.date(), world.calls().len() as u128);
            Ask::Pay(Transfer { id, from, to, amount: Amount::MIN }, Wait::Committed)
        };
        let ask = |world: &mut World, client, ask| world.ask(client, ask).and_then(|_| world.settle()).unwrap();
        let reserve = AccountId::reserve(currency);
        for first in [Ask::Issue(currency, Amount::MAX), Ask::Open(card, currency), Ask::Open(shop, currency)] {
            ask(&mut world, 0, first);
        }
        let sale = pay(&world, reserve, shop);
        ask(&mut world, 0, sale);

        let leader = world.groups().values().find_map(|group| group.leader).unwrap().1;
        let others = Parties::NODES.without(Parties::node(leader));
        world.inject(Fault::Cut { from: Parties::node(leader), to: others, both_ways: true }).unwrap();
        let apart = world.inject(Fault::Cut { from: Party::Client(0).into(), to: others, both_ways: true }).unwrap();
        let fare = world.ask(0, pay(&world, card, shop)).unwrap();
        world.run_for(10 * POLL).unwrap();
        let down = world.inject(Fault::Crash { node: leader, loses_power: false, damage: None }).unwrap();
        world.run_for(Duration::from_secs(1)).unwrap();
        world.ask(1, pay(&world, reserve, card)).unwrap();
        world.run_for(Duration::from_secs(1)).unwrap();
        world.heal(apart).unwrap();
        while world.calls()[fare].reply.is_none() {
            world.run_for(POLL).unwrap();
        }
        assert!(matches!(world.calls()[fare].paid().unwrap().outcome, Outcome::Committed { .. }));

        for node in Vec::from_iter(world.nodes().filter(|&node| node != leader && !world.replicas(node).is_empty())) {
            world.inject(Fault::Crash { node, loses_power: true, damage: None }).unwrap();
        }
        world.heal(down).and_then(|()| world.run_for(Duration::from_secs(1))).unwrap();
        world
    }

    #[test]
    fn the_shipped_log_is_needed_if_it_has_an_entry_that_the_survivors_lack_or_cannot_prove() {
        let mut latest = settled().survivors(false).unwrap().latest_replicas().remove(0);
        let own = wire::Tip { term: latest.term, index: latest.index, digest: None };
        let later = [wire::Tip { index: own.index + 1, ..own }, wire::Tip { term: own.term + 1, index: 1, ..own }];
        assert!(later.into_iter().all(|tip| latest.needs_shipped(tip)));
        for (has_majority, unapplied, is_needed) in [(true, 1, false), (false, 0, false), (false, 1, true)] {
            (latest.has_majority, latest.applied) = (has_majority, own.index - unapplied);
            assert_eq!(latest.needs_shipped(own), is_needed);
        }
    }

    #[test]
    fn disks_that_may_be_old_copies_are_no_majority() {
        let mut survivors = settled().survivors(false).unwrap();
        assert!(survivors.latest_replicas()[0].has_majority);
        survivors.0.iter_mut().flat_map(|node| &mut node.status.replicas).for_each(|it| it.vouched = false);
        assert!(!survivors.latest_replicas()[0].has_majority);
    }

    /// One old voter and the new one survive. They are a majority only of a roster that they cannot commit.
    #[test]
    fn a_shard_that_loses_a_second_voter_while_the_first_is_replaced_has_stopped() {
        let mut survivors = settled().survivors(false).unwrap();
        survivors.0.retain(|node| !node.status.replicas.is_empty());
        let mut last = survivors.0[0].status.replicas[0].roster.clone();
        survivors.0.retain(|node| node.status.replicas[0].replica != last.voters[0].replica);
        assert_eq!(survivors.stopped_keys(), []);

        let replaced = Member { replica: ReplicaId(u64::MAX), ..last.voters[0].clone() };
        let voters = [vec![replaced.clone()], last.voters.clone()].concat();
        let joint = Roster { voters, joint: Some(wire::Joint::Replacing(replaced.replica)), ..last.clone() };
        last.version += 1;
        for node in &mut survivors.0 {
            (node.status.replicas[0].roster, node.logs[0].rosters) = (joint.clone(), vec![last.clone()]);
        }
        assert_eq!(survivors.stopped_keys(), [Prefix::ROOT]);
    }
}
