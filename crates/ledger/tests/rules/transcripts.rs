//! Long random streams of every command of format 3, with all that the shards say folded into one number: each result,
//! digest, parcel, slice of a snapshot, collected row and statement.
//!
//! Replicas of two versions must agree on all of that during a rolling upgrade, however each lays out its memory.

use std::time::Duration;

use ledger::*;

/// What version 0.1.0 gives for the first seeds.
const PUBLISHED: [u64; 6] = [
    0x78d2_704f_0b15_a21a,
    0x8da9_9fc5_cf2d_08bc,
    0x318a_912e_71c6_24a3,
    0xc667_1430_d119_a17a,
    0xd2ff_3710_308b_5e99,
    0x06dd_ad8c_52b0_7c0b,
];

#[test]
fn shards_say_byte_for_byte_what_the_published_version_says() {
    assert_eq!(std::array::from_fn(|seed| transcript(seed as u64, true)), PUBLISHED);
}

#[test]
fn a_batch_does_what_its_commands_do_one_by_one() {
    for seed in 100..104 {
        assert_eq!(transcript(seed, true), transcript(seed, false), "seed {seed}");
    }
}

pub fn transcript(seed: u64, is_batched: bool) -> u64 {
    let (depth, accounts) = ([0, 1, 2, 5][seed as usize % 4], [12, 400, 12_000][seed as usize % 3]);
    let shard = Shard::root(GroupId(0), depth, HashSecret::new(u128::from(is_batched) << 90 | u128::from(seed)));
    let (groups, now) = (vec![Group::new(shard)], Timestamp(1_800_000_000_000));
    let mut run = Run { groups, depth, accounts, is_batched, now, paid: Vec::new(), random: mix(seed), said: 0 };
    run.apply(0, [0, 1].map(|it| Command::Issue { currency: currency(it), supply: Amount::MAX }).into());
    (0..1_500).for_each(|_| run.step());
    run.said
}

fn currency(account: u64) -> Currency {
    if account.is_multiple_of(11) { "EUR" } else { "ZZZZZZ" }.parse().unwrap()
}

struct Group {
    shard: Shard,
    collecting: Collecting,
    snapshot: Option<(CopyId, Restore)>,
    /// Spans that have been collected, and that may be forgotten by now or never.
    spans: Vec<Span>,
}

impl Group {
    fn new(shard: Shard) -> Group {
        Group { shard, collecting: Collecting::default(), snapshot: None, spans: Vec::new() }
    }
}

struct Run {
    groups: Vec<Group>,
    depth: u8,
    accounts: u64,
    is_batched: bool,
    now: Timestamp,
    paid: Vec<Command>,
    /// The state of a generator that no upgrade of a library can change.
    random: u64,
    said: u64,
}

impl Run {
    fn below(&mut self, limit: u64) -> u64 {
        self.random = mix(self.random);
        self.random % limit
    }

    fn hear(&mut self, value: &impl serde::Serialize) {
        self.said = digest(&(self.said, value));
    }

    /// Ids of every length, of which a few are busy.
    fn account(&mut self) -> (AccountId, Currency) {
        let number = self.below(self.accounts) >> (self.below(2) * self.below(12));
        let id = match number % 7 {
            _ if self.below(12) == 0 => return (AccountId::reserve(currency(number)), currency(number)),
            0 => u128::from(mix(number)) << 64 | u128::from(mix(!number)),
            1 => u128::from(mix(number) >> (number % 40)),
            _ => number.into(),
        };
        (id.into(), currency(number))
    }

    fn amount(&mut self) -> Amount {
        let bits = self.below(44);
        (1 + self.below(1 << bits)).try_into().unwrap()
    }

    fn payee(&self, account: AccountId) -> Payee {
        self.groups.iter().find_map(|it| it.shard.currency_of(account)).map_or(Payee::Missing, Payee::Holds)
    }

    fn earlier(&mut self) -> Option<Command> {
        let age = self.below(1 + self.paid.len() as u64) >> self.below(10);
        self.paid.iter().rev().nth(age as usize).cloned()
    }

    fn payment(&mut self) -> Command {
        let (from, to, amount) = (self.account().0, self.account().0, self.amount());
        let age = self.below(1 << 30) >> self.below(40);
        let id = TransferId::new(Timestamp(self.now.0 - age), self.below(u64::MAX).into());
        let (mut transfer, mut terms) = (Transfer { id, from, to, amount }, Terms::default());
        let (earlier, absence) = (self.earlier(), Absence::default());
        let old = earlier.as_ref().and_then(Command::transfer).unwrap_or(transfer);
        match self.below(40) {
            0..4 if let Some(retry) = earlier => return retry,
            4 => transfer = Transfer { amount, ..old },
            5 => terms.reference = "invoice 7".parse().ok(),
            6 => terms.fees = vec![Fee { to: self.account().0, amount: self.amount() }, Fee { to, amount }],
            7 => (transfer.from, transfer.to, terms.refund_of) = (old.to, old.from, Some(old.id)),
            8 | 9 => (transfer.to, terms.hold) = (from, Some(HoldTerm::Open(600.try_into().unwrap()))),
            10 | 11 => (transfer.from, terms.hold) = (old.from, Some(HoldTerm::Capture(old.id))),
            12 => return Command::ReleaseHold { account: old.from, id: old.id },
            13 => {
                let version = self.below(4);
                return Command::SetFrozen(SetFrozen { account: from, frozen: version == 1, version, nonce: age });
            }
            _ => {}
        }
        let (payee, fee_payees) = (self.payee(transfer.to), terms.fees.iter().map(|fee| self.payee(fee.to)).collect());
        let findings = Findings { fee_payees, original: Some(Original::Paid(amount)), ..Findings::default() };
        self.paid.push(if terms.is_empty() {
            Command::pay(transfer, payee, absence)
        } else {
            Command::pay_with(Instruction { transfer, terms }, payee, absence, findings, Default::default())
        });
        self.paid[self.paid.len() - 1].clone()
    }

    fn opening(&mut self) -> Command {
        let ((account, currency), nonce) = (self.account(), self.below(8));
        match nonce {
            0..3 => Command::OpenAs { account, currency, opener: Opener { nonce, since: 0 } },
            _ => Command::Open { account, currency },
        }
    }

    fn step(&mut self) {
        self.now.0 += self.below(1 << 16) >> self.below(16);
        let (group, count) = (self.below(self.groups.len() as u64) as usize, 1 + (self.below(200) >> self.below(4)));
        match self.below(20) {
            0..2 => {
                let commands = (0..count).map(|_| self.opening()).collect();
                self.apply(group, commands);
            }
            2..8 => {
                let commands = (0..count).map(|_| if self.below(60) == 0 { self.opening() } else { self.payment() });
                let commands = commands.collect();
                self.apply(group, commands);
            }
            8..10 => self.deliver(group),
            10..12 => self.archive(group, 4 * count as u32),
            12 => self.forget(group, 8 * count as u32),
            13..17 => self.hand_off(group, 8 * count as u32),
            17 | 18 => self.snapshot(group, 16 * count as u32),
            _ => self.read(group),
        }
    }

    /// Gives the last result.
    fn apply(&mut self, group: usize, commands: Vec<Command>) -> Option<Result<Applied, Refusal>> {
        let (shard, mut results) = (&mut self.groups[group].shard, Vec::new());
        if self.is_batched {
            shard.apply_all(self.now, commands, |result| results.push(result));
        } else {
            results.extend(commands.into_iter().map(|command| shard.apply(self.now, command)));
        }
        assert!(!shard.is_broken());
        shard.sweep();
        let counts = [shard.digest(), shard.accounts(), shard.records(), shard.served_unarchived(), shard.receipts()];
        self.hear(&counts);
        for result in &results {
            match result {
                Ok(Applied::Paid { outcome, replayed }) => self.hear(&(outcome, replayed)),
                Ok(Applied::Opened { created: yes } | Applied::Released { was_open: yes }) => self.hear(yes),
                _ => self.hear(&result.as_ref().err()),
            }
        }
        results.pop()
    }

    fn deliver(&mut self, group: usize) {
        let target = self.below(self.groups.len() as u64) as usize;
        let Some(prefix) = self.groups[target].shard.served() else { return };
        let deliveries = Vec::from_iter(self.groups[group].shard.outboxes().map(|(stream, outbox)| {
            let receipts = Vec::from_iter(outbox.after(0).filter(|it| prefix.contains(it.to.key())).copied());
            Delivery { stream, prefix, after: 0, through: outbox.last(), terms: outbox.terms_of(&receipts), receipts }
        }));
        for delivery in deliveries {
            let (stream, numbers) = (delivery.stream, delivery.receipts.iter().map(|it| it.number).collect());
            self.apply(target, vec![Command::Deliver(delivery.into())]);
            if self.below(4) > 0 {
                self.apply(group, vec![Command::acknowledge_gaps(stream, numbers)]);
            }
        }
    }

    fn archive(&mut self, group: usize, records: u32) {
        let (file, is_joined) = (FileId((1 + self.below(u64::MAX - 1)).try_into().unwrap()), self.below(2) == 0);
        let Group { shard, collecting, spans, .. } = &mut self.groups[group];
        (0..3).for_each(|_| _ = collecting.step(shard, records));
        let Collecting { contents, mut steps, .. } = std::mem::replace(collecting, collecting.successor(shard));
        let all = Vec::from_iter(steps.iter().flat_map(|step| step.spans.clone()));
        spans.extend(&all);
        // One command may name a bucket several times, with spans that fit and spans that do not.
        steps.first_mut().filter(|_| is_joined).into_iter().for_each(|first| first.spans = all.repeat(2));
        contents.rows().for_each(|row| self.hear(&(&row.record, row.previous)));
        self.hear(&(&contents.forks, &contents.active));
        self.apply(group, steps.into_iter().map(|step| Command::Archived(file, step)).collect());
    }

    fn forget(&mut self, group: usize, records: u32) {
        let (window, limit) = (Duration::from_secs(self.below(200)), self.below(2_000));
        let Group { shard, spans, .. } = &mut self.groups[group];
        let due = Forgetting::new(shard, window, limit).step(shard, self.now, records).unwrap_or_default();
        let (any, expired) = (spans.drain(..spans.len() / 2).collect(), shard.with_expired_holds(self.now).collect());
        self.apply(group, vec![Command::Forget(any), Command::Forget(due), Command::ExpireHolds(expired)]);
    }

    fn hand_off(&mut self, group: usize, records: u32) {
        let (new, shard) = (GroupId(self.below(u64::MAX)), &self.groups[group].shard);
        let Some(giving) = shard.giving() else {
            let Some(giver) = shard.marker() else { return };
            let mut markers = self.groups.iter().filter_map(|it| it.shard.marker());
            let sibling = markers.find(|it| Some(it.prefix) == giver.prefix.sibling() && !records.is_multiple_of(5));
            let handoff = Handoff { giver, receiver: sibling.map_or(Receiver::New(new), Receiver::Sibling) };
            let begun = (sibling.is_some() || self.groups.len() < 3)
                .then(|| self.take(group, Step::Begin { handoff, address: Default::default() }));
            if handoff.is_split() && begun.is_some_and(|it| it.is_ok()) {
                self.groups.push(Group::new(Shard::waiting(handoff, self.depth, HashSecret::new(new.0.into()))));
            }
            return;
        };
        let (handoff, is_packed) = (giving.handoff(), giving.is_packed());
        let is_receiver = |it: &Group| match it.shard.marker() {
            Some(marker) => marker.group == handoff.receiving_group(),
            None => it.shard.taking().is_some_and(|taking| taking.handoff() == handoff),
        };
        let receiver = self.groups.iter().position(is_receiver).unwrap_or(group);
        let Ok(Applied::Staged { next: imported }) = self.take(receiver, Step::Expect(handoff)) else {
            self.take(group, Step::Abort(handoff)).unwrap();
            return;
        };
        self.take(group, if is_packed { Step::Seal(handoff) } else { Step::Pack { handoff, imported, records } })
            .unwrap();
        for parcel in self.groups[group].shard.giving().unwrap().parcels().clone() {
            self.hear(&parcel);
            self.take(receiver, Step::Import { handoff, parcel }).unwrap();
        }
        if is_packed && handoff.is_split() {
            self.take(group, Step::Discard(self.groups[receiver].shard.marker().unwrap())).unwrap();
        } else if is_packed {
            self.groups.remove(group);
        }
    }

    fn take(&mut self, group: usize, step: Step) -> Result<Applied, Refusal> {
        self.apply(group, vec![step.into()]).unwrap()
    }

    /// After the last slice, the restored shard takes the other's place.
    fn snapshot(&mut self, group: usize, records: u32) {
        let (restore, Group { shard, snapshot, .. }) =
            (Restore::new(self.depth, HashSecret::new(self.random.into())), &mut self.groups[group]);
        let (copy, restore) = snapshot.get_or_insert_with(|| (shard.start_copy(), restore));
        let slice = shard.next_slice(*copy, records);
        if let Some(restored) = restore.absorb(&slice.contents).unwrap() {
            (*shard, *snapshot) = (restored, None);
        }
        self.hear(&slice.contents);
    }

    fn read(&mut self, group: usize) {
        for _ in 0..20 {
            let Some(Transfer { id, from, to, .. }) = self.earlier().and_then(|it| it.transfer()) else { return };
            let statement = Query::Statement { account: to, period: Period::ALL, limit: 40, from: None };
            for query in [Query::Outcome { payer: from, id }, statement] {
                match self.groups[group].shard.search(query, Absence::default()) {
                    Ok(Ok(Progress::Undecided(_) | Progress::GivenUp(_))) => unreachable!("nothing was salvaged"),
                    Ok(Ok(Progress::PartlyRefunded(_))) => unreachable!("no refund is partial"),
                    Ok(Ok(Progress::Found(result))) => self.hear(&result),
                    Ok(Ok(Progress::Absent(unused))) => self.hear(&unused.absence()),
                    Ok(Ok(Progress::Unfinished(search))) => search.wants().iter().for_each(|(it, _)| self.hear(it)),
                    Ok(Err(invalid)) => panic!("{invalid}"),
                    Err(refusal) => self.hear(&refusal),
                }
            }
            let published = |it: Account| (it.id, it.currency, it.balance, it.sequence, it.held, it.frozen, it.version);
            self.hear(&self.groups[group].shard.account(from).map(|account| account.map(published)));
        }
        let number = self.groups[group].shard.cut_number() + 1;
        self.apply(group, vec![Command::Cut(number)]);
        // No cut with such a number is counted any more, so a copy of the shard takes the next.
        let shard = &mut self.groups[group].shard;
        let mut copy = number.is_multiple_of(CUT_STRIDE).then(|| shard.duplicate());
        copy.iter_mut().for_each(|copy| _ = copy.apply(Timestamp(0), Command::Cut(number + 1)));
        let sums = copy.as_ref().map_or(shard.cut(number), |copy| copy.cut(number + 1)).map(Cut::listed);
        self.hear(&sums);
    }
}
