//! The groups, and every command that was ever made for them.

use std::{collections::BTreeMap, time::Duration};

use bytes::Bytes;
use ledger::*;
use rand::{Rng, SeedableRng, rngs::SmallRng, seq::IteratorRandom};

use crate::{archive::Archive, group::Group, model::Model};

/// What the runs must reach, or they would prove little.
pub const EVENTS: &[&str] = &[
    "split",
    "merge",
    "abort",
    "repack",
    "repack when sealed",
    "restore",
    "partial delivery",
    "forgotten outcome",
    "late first attempt",
    "outdated proof of an unused id",
    "outdated proof of an id used since",
];

pub struct World<'a> {
    rng: SmallRng,
    depth: u8,
    now: Timestamp,
    /// Finished groups stay, to be sent late commands like any other.
    groups: BTreeMap<GroupId, Group>,
    sent: Vec<(GroupId, Command)>,
    /// Transfers with a proof of their own, which go on to whoever owns the payer much later.
    proved: Vec<(Key, Command)>,
    markers: Vec<Marker>,
    model: Model,
    archive: Archive,
    /// Whether commands arrive promptly and whole.
    calm: bool,
    reached: &'a mut BTreeMap<&'static str, u64>,
}

fn pny() -> Currency {
    "PNY".parse().unwrap()
}

impl<'a> World<'a> {
    pub fn new(seed: u64, reached: &'a mut BTreeMap<&'static str, u64>) -> World<'a> {
        let mut rng = SmallRng::seed_from_u64(seed);
        let depth = rng.random_range(1..=4);
        let groups =
            BTreeMap::from([(GroupId(0), Group::new(Shard::root(GroupId(0), depth, HashSecret::new(0)), depth))]);
        let (sent, proved, markers, model, archive) = Default::default();
        let mut world = World {
            rng,
            depth,
            now: Timestamp(1000),
            groups,
            sent,
            proved,
            markers,
            model,
            archive,
            calm: false,
            reached,
        };
        world.send(GroupId(0), Command::Issue { currency: pny(), supply: 1000.try_into().unwrap() });
        world
    }

    pub fn stir(&mut self) {
        self.now.0 += 1;
        let group = self.any_group();
        match self.rng.random_range(0..122) {
            0..2 => self.open(),
            2..20 => self.pay(),
            20..27 => self.deliver(group),
            27..30 => self.begin(group),
            30..70 => self.hand_off(group),
            70..80 => {
                let records = self.rng.random_range(0..60);
                let is_restored = self.groups.get_mut(&group).unwrap().snapshot(records);
                self.count("restore", is_restored);
            }
            80..92 => self.collect(group),
            92..97 => self.forget(group),
            97 => self.check_statement(),
            98..100 => self.pay_with_old_proof(),
            _ => {
                let age = self.rng.random_range(0..self.sent.len()) >> self.rng.random_range(0..8);
                let (meant, command) = self.sent[self.sent.len() - 1 - age].clone();
                let to = if self.rng.random_bool(0.8) { meant } else { group };
                let _ = self.apply(to, &command);
            }
        }
    }

    /// Has one group take a pass over its fingerprints.
    pub fn review_fingerprints(&mut self) {
        let (id, age) = (self.any_group(), Duration::from_millis(self.rng.random_range(0..3000)));
        let horizon = self.rng.random_bool(0.9).then(|| self.now.minus(age));
        let mut pass = Fingerprinting::new(&self.groups[&id].shard, horizon, self.rng.random_range(0..200));
        while let Some(buckets) = pass.step(&self.groups[&id].shard, self.rng.random_range(1..10)) {
            self.send(id, Command::KeepFingerprints(buckets));
        }
        self.count("fingerprints", self.shard(id).fingerprints() > 1 << self.depth);
    }

    /// With every command in flight lost, all must still finish, and agree with the model.
    pub fn settle(&mut self) {
        self.calm = true;
        let is_busy = |shard: &Shard| shard.giving().is_some() || shard.taking().is_some() || shard.receipts() > 0;
        for round in 0.. {
            let busy: Vec<_> = self.living().into_iter().filter(|&group| is_busy(self.shard(group))).collect();
            if busy.is_empty() {
                break;
            }
            assert!(round < 1000, "{busy:?} never finish");
            for group in busy {
                self.hand_off(group);
                self.deliver(group);
            }
        }
        let held: u64 = self.living().iter().map(|&group| self.shard(group).accounts()).sum();
        assert_eq!(held, self.model.accounts.len() as u64);
        for (&id, &account) in &self.model.accounts {
            let shard = self.shard(self.owner(id.key()).unwrap());
            assert_eq!(shard.account(id), Ok(Some(account)));
            self.archive.check_statement(shard, id, 7);
        }
        for (transfer, _) in self.model.outcomes.clone().into_values() {
            let retry = Command::pay(transfer, Payee::Unchecked, Absence::default());
            let result = self.send(self.owner(transfer.from.key()).unwrap(), retry);
            assert!(matches!(result, Some(Ok(_) | Err(Refusal::Forgotten))), "{result:?}");
        }
    }

    fn collect(&mut self, id: GroupId) {
        let group = self.groups.get_mut(&id).unwrap();
        let collecting = &mut group.files[self.rng.random_range(0..2)];
        if collecting.step(&group.shard, self.rng.random_range(1..12)) && self.rng.random_bool(0.7) {
            return;
        }
        let Collecting { contents, steps, .. } = std::mem::replace(collecting, collecting.successor(&group.shard));
        let file = self.archive.write(contents);
        steps.into_iter().for_each(|step| _ = self.send(id, Command::Archived(file, step)));
    }

    fn forget(&mut self, id: GroupId) {
        let group = self.groups.get_mut(&id).unwrap();
        let (window, limit) = (Duration::from_millis(self.rng.random_range(0..500)), self.rng.random_range(0..200));
        let forgetting = group.forgetting.get_or_insert_with(|| Forgetting::new(&group.shard, window, limit));
        match forgetting.step(&group.shard, self.now, self.rng.random_range(1..30)) {
            Some(spans) => _ = self.send(id, Command::Forget(spans)),
            None => group.forgetting = None,
        }
    }

    fn check_statement(&mut self) {
        let (id, limit) = (*self.model.accounts.keys().choose(&mut self.rng).unwrap(), self.rng.random_range(1..30));
        if let Some(owner) = self.owner(id.key()) {
            self.archive.check_statement(self.shard(owner), id, limit);
        }
    }

    fn open(&mut self) {
        let account = AccountId::from(self.rng.random_range(1..20));
        self.owner(account.key()).map(|owner| self.send(owner, Command::Open { account, currency: pny() }));
    }

    fn pay(&mut self) {
        let [from, to] = [(); 2].map(|()| match self.rng.random_range(0..22) {
            0 | 20.. => AccountId::reserve(pny()),
            id => AccountId::from(id),
        });
        let id = TransferId::new(Timestamp(self.now.0 / 16 - self.rng.random_range(0..50u64).pow(3) / 2500), 0);
        let transfer = Transfer { id, from, to, amount: self.rng.random_range(1..30).try_into().unwrap() };
        let payee = if self.model.accounts.contains_key(&to) { Payee::Holds(pny()) } else { Payee::Missing };
        if let Some(owner) = self.owner(from.key()).filter(|_| from != to) {
            self.send(owner, Command::pay(transfer, payee, Absence::default()));
        }
    }

    fn pay_with_old_proof(&mut self) {
        let Some((key, command)) = self.proved.iter().choose(&mut self.rng).cloned() else { return };
        self.owner(key).map(|owner| self.send(owner, command));
    }

    /// The sender's map may be any map at all, so it may pick any prefix.
    fn deliver(&mut self, group: GroupId) {
        let Some((stream, outbox)) = self.groups[&group].shard.outboxes().choose(&mut self.rng) else { return };
        let key = outbox.after(0).choose(&mut self.rng).map_or(Key(self.rng.random()), |receipt| receipt.to.key());
        let prefix = Prefix::of(key, self.rng.random_range(0..=self.depth));
        let through = outbox.last().saturating_sub(self.rng.random_range(0..2));
        let after = if self.rng.random_ratio(1, 4) { self.rng.random_range(0..=through) } else { 0 };
        let due = outbox.after(after).filter(|receipt| receipt.number <= through && prefix.contains(receipt.to.key()));
        let receipts = Vec::from_iter(due.copied());
        let delivery = Delivery { stream, prefix, after, through, terms: outbox.terms_of(&receipts), receipts };
        let Some(owner) = self.owner(key) else { return };
        if let Some(Ok(Applied::Delivered(part))) = self.send(owner, Command::Deliver(delivery.clone().into())) {
            self.count("partial delivery", part != prefix);
            let credited = delivery.receipts.iter().filter(|receipt| part.contains(receipt.to.key()));
            self.send(group, Command::Acknowledge { stream, numbers: credited.map(|it| it.number).collect() });
        }
    }

    fn begin(&mut self, group: GroupId) {
        let Some(giver) = self.shard(group).marker() else { return };
        let sibling = self.markers.iter().rev().find(|marker| Some(marker.prefix) == giver.prefix.sibling());
        let receiver = match sibling {
            Some(&sibling) if self.rng.random_bool(0.7) => Receiver::Sibling(sibling),
            _ => Receiver::New(GroupId(self.rng.random())),
        };
        self.step(group, Step::Begin { handoff: Handoff { giver, receiver }, address: Bytes::new() });
    }

    /// One move of the group's leader.
    fn hand_off(&mut self, group: GroupId) {
        let shard = self.shard(group);
        let Some(handoff) = shard.giving().map(Giving::handoff).or(shard.taking().map(Taking::handoff)) else { return };
        let proof = self.markers.iter().filter(|&&marker| handoff.is_ended_by(marker)).choose(&mut self.rng);
        if let Some(&marker) = proof {
            self.step(group, Step::Discard(marker));
        } else if handoff.giver.group == group {
            self.give(handoff);
        }
    }

    fn give(&mut self, handoff: Handoff) {
        let (giver, receiver, depth) = (handoff.giver.group, handoff.receiving_group(), self.depth);
        self.groups
            .entry(receiver)
            .or_insert_with(|| Group::new(Shard::waiting(handoff, depth, HashSecret::new(1)), depth));
        let Some(answer) = self.step(receiver, Step::Expect(handoff)) else { return };
        let next = match answer {
            Ok(Applied::Staged { next }) if self.calm || self.rng.random_bool(0.99) => next,
            _ => {
                self.step(giver, Step::Abort(handoff));
                return;
            }
        };
        let giving = self.groups[&giver].shard.giving().unwrap();
        let parcel = giving.parcels().iter().find(|parcel| parcel.number >= next).cloned();
        let (is_ready, records) = (giving.is_packed() && !giving.is_sealed(), self.rng.random_range(1..120));
        match parcel.filter(|_| self.rng.random_bool(0.8)) {
            Some(parcel) => self.import(handoff, parcel),
            None if is_ready && self.rng.random() => _ = self.step(giver, Step::Seal(handoff)),
            None if self.rng.random_bool(0.3) => {
                _ = self.step(giver, Step::PackTersely { handoff, imported: next, records })
            }
            None => _ = self.step(giver, Step::Pack { handoff, imported: next, records }),
        }
    }

    fn import(&mut self, handoff: Handoff, mut parcel: Parcel) {
        if !self.calm && self.rng.random_bool(0.03) {
            let mut contents = parcel.contents.to_vec();
            contents[self.rng.random_range(0..parcel.contents.len())] = self.rng.random();
            parcel.contents = contents.into();
        }
        let answer = self.step(handoff.receiving_group(), Step::Import { handoff, parcel });
        if let Some(Err(Refusal::Spoiled { parcel: spoiled })) = answer {
            self.step(handoff.giver.group, Step::Repack { handoff, spoiled });
        }
    }

    fn step(&mut self, group: GroupId, step: Step) -> Option<Result<Applied, Refusal>> {
        self.send(group, step.into())
    }

    /// None if the command is delayed, perhaps for ever.
    fn send(&mut self, group: GroupId, command: Command) -> Option<Result<Applied, Refusal>> {
        let arrives = self.calm || self.sent.is_empty() || self.rng.random_bool(0.9);
        let result = arrives.then(|| self.apply(group, &command));
        self.sent.push((group, command));
        result
    }

    fn apply(&mut self, group: GroupId, command: &Command) -> Result<Applied, Refusal> {
        let before = self.shard(group).marker();
        let result = self.groups.get_mut(&group).unwrap().apply(self.now, command);
        match (command, &result) {
            (_, &Ok(Applied::Opened { created })) => {
                let id = match *command {
                    Command::Open { account, .. } => account,
                    Command::Issue { currency, .. } => AccountId::reserve(currency),
                    _ => panic!("{command:?} opened an account"),
                };
                let account = self.shard(group).account(id).unwrap().unwrap();
                assert_eq!(created, !self.model.accounts.contains_key(&account.id));
                self.model.accounts.entry(account.id).or_insert(account);
            }
            (Command::Pay(payment), &Ok(Applied::Paid { outcome, replayed })) => {
                let (transfer, absence) = (payment.transfer, payment.absence());
                self.count("late first attempt", absence != Absence::default() && !replayed);
                self.model.paid(transfer, outcome, replayed)
            }
            (Command::Pay(payment), Err(Refusal::Forgotten)) => {
                let (transfer, payee, known) = (payment.transfer, payment.payee(), payment.absence());
                let first = self.archive.look_up(self.shard(group), transfer, known);
                self.model.looked_up(transfer, first.clone().ok());
                let is_outdated = known != Absence::default();
                self.count("forgotten outcome", first.is_ok());
                self.count("outdated proof of an id used since", is_outdated && first.is_ok());
                self.count("outdated proof of an unused id", is_outdated && first.is_err());
                if let Err(absence) = first {
                    let proved = Command::pay(transfer, payee, absence);
                    self.proved.push((transfer.from.key(), proved.clone()));
                    if self.rng.random() {
                        assert_ne!(self.send(group, proved), Some(Err(Refusal::Forgotten)), "a new proof is enough");
                    }
                }
            }
            (Command::Handoff(step), Ok(Applied::Done)) => match **step {
                Step::Import { handoff, .. } => self.count(if handoff.is_split() { "split" } else { "merge" }, true),
                Step::Abort(_) => self.count("abort", true),
                Step::Repack { .. } => {
                    let is_sealed = self.shard(group).giving().unwrap().is_sealed();
                    self.count(if is_sealed { "repack when sealed" } else { "repack" }, true)
                }
                _ => {}
            },
            _ => {}
        }
        if let Some(marker) = self.shard(group).marker().filter(|&marker| Some(marker) != before) {
            self.check_ownership(marker);
            self.markers.push(marker);
        }
        result
    }

    fn check_ownership(&self, new: Marker) {
        for old in self.markers.iter().filter(|old| old.prefix.overlaps(new.prefix)) {
            assert!(old.epoch < new.epoch, "{new:?} after {old:?}");
        }
        for (&id, group) in self.groups.iter().filter(|(id, _)| **id != new.group) {
            let served = group.shard.served();
            assert!(served.is_none_or(|served| !served.overlaps(new.prefix)), "{id:?} serves some of {new:?}");
            assert!(served.is_none() || !group.shard.is_superseded_by(new));
        }
    }

    fn shard(&self, group: GroupId) -> &Shard {
        &self.groups[&group].shard
    }

    fn owner(&self, key: Key) -> Option<GroupId> {
        self.groups.keys().copied().find(|&group| self.shard(group).serves(key))
    }

    fn living(&self) -> Vec<GroupId> {
        let lives = |shard: &Shard| !self.markers.iter().any(|&marker| shard.is_superseded_by(marker));
        self.groups.keys().copied().filter(|&group| lives(self.shard(group))).collect()
    }

    fn any_group(&mut self) -> GroupId {
        let groups = if self.rng.random_bool(0.95) { self.living() } else { self.groups.keys().copied().collect() };
        groups[self.rng.random_range(0..groups.len())]
    }

    fn count(&mut self, event: &'static str, happened: bool) {
        *self.reached.entry(event).or_default() += u64::from(happened);
    }
}
