//! Salvages random ledgers in which money is tight, from any mix of old states, overwritten tails and archived files.

mod any_order;
mod pockets;
mod reinstating;
mod remainders;

use std::collections::BTreeMap;

use bytes::Bytes;
use ledger::*;
use rand::{Rng, SeedableRng, rngs::SmallRng, seq::IndexedRandom};

use crate::support::*;

const ACCOUNTS: u128 = 8;
const CONFLICT: Outcome = Outcome::Rejected(Rejection::IdempotencyConflict);

/// A group, with its whole log.
struct Group {
    birth: Option<Handoff>,
    log: Vec<(Timestamp, Command)>,
    shard: Shard,
}

struct Cluster {
    rng: SmallRng,
    now: Timestamp,
    groups: Vec<Group>,
    files: BTreeMap<FileId, Contents>,
    /// The files that lie in an ancestor's archive.
    inherited: Vec<FileId>,
    gives_up_backup: bool,
    manner: Manner,
    /// Every payment that was sent, with its answer and the time of that.
    sent: Vec<(Instruction, Option<(Outcome, Timestamp)>)>,
    /// For each remnant: its group, how much of the log it has applied, and its tail.
    remnants: Vec<(usize, usize, Tail, Provenance)>,
    /// Further remnants, which can be read only once.
    restored: Vec<Remnant>,
    /// Likewise: what the surviving groups have shipped.
    shipped: Vec<Shard>,
}

type Tail = Vec<(Timestamp, Command)>;

fn newborn(birth: Option<Handoff>) -> Shard {
    birth.map_or_else(|| Shard::root(GroupId(0), DEPTH, SECRET), |split| Shard::waiting(split, DEPTH, SECRET))
}

fn payment(instruction: &Instruction) -> Command {
    payment_as(instruction, Manner::default())
}

fn payment_as(instruction: &Instruction, manner: Manner) -> Command {
    let findings = Findings { fee_payees: vec![Payee::Holds(pny()); 2], ..Findings::default() };
    let (instruction, payee) = (instruction.clone(), Payee::Holds(pny()));
    Command::pay_with(instruction, payee, Absence::default(), findings, manner)
}

fn instruction_of(command: Command) -> Box<Instruction> {
    let Command::Pay(payment) = command else { unreachable!() };
    Box::new(Instruction { transfer: payment.transfer, terms: payment.terms().clone() })
}

/// How payments are made in formats 4 and 5.
fn manners() -> [Manner; 2] {
    [false, true].map(|keeps_breakdown| Manner { keeps_breakdown, ..Manner::default() })
}

impl Cluster {
    fn new(seed: u64, supply: u64) -> Cluster {
        let (rng, groups) =
            (SmallRng::seed_from_u64(seed), vec![Group { birth: None, log: vec![], shard: newborn(None) }]);
        let mut cluster = Cluster {
            rng,
            now: NOW,
            groups,
            files: BTreeMap::new(),
            inherited: vec![],
            gives_up_backup: false,
            manner: Manner::default(),
            sent: vec![],
            remnants: vec![],
            restored: vec![],
            shipped: vec![],
        };
        cluster.commit(0, Command::Issue { currency: pny(), supply: supply.try_into().unwrap() }).unwrap();
        for account in (1..=ACCOUNTS).map(AccountId::from) {
            cluster.commit(0, Command::Open { account, currency: pny() }).unwrap();
            cluster.pay(0, transfer(cluster.sent.len() as u64, AccountId::reserve(pny()), account, 10).into());
        }
        // It stands for a backup.
        cluster.remnants.push((0, cluster.groups[0].log.len(), vec![], Provenance::Past));
        cluster.commit(0, Command::Cut(1)).unwrap();
        cluster
    }

    fn commit(&mut self, group: usize, command: impl Into<Command>) -> Result<Applied, Refusal> {
        let (group, command) = (&mut self.groups[group], command.into());
        self.now.0 += self.rng.random_range(1..2000);
        group.log.push((self.now, command.clone()));
        group.shard.apply(self.now, command)
    }

    fn pay(&mut self, group: usize, instruction: Instruction) {
        let answer = match self.commit(group, payment_as(&instruction, self.manner)) {
            Ok(Applied::Paid { outcome, .. }) => Some((outcome, self.now)),
            _ => None,
        };
        self.sent.push((instruction, answer));
    }

    fn any_instruction(&mut self) -> Instruction {
        let (from, fees) = (self.rng.random_range(0..ACCOUNTS), *[0, 0, 1, 2].choose(&mut self.rng).unwrap());
        let id = TransferId::new(self.now, self.rng.random());
        let mut leg = || {
            let to = (1 + (from + self.rng.random_range(1..ACCOUNTS)) % ACCOUNTS).into();
            Fee { to, amount: self.rng.random_range(1..8).try_into().unwrap() }
        };
        let (Fee { to, amount }, fees) = (leg(), (0..fees).map(|_| leg()).collect());
        Instruction {
            transfer: Transfer { id, from: (1 + from).into(), to, amount },
            terms: Terms { fees, ..Terms::default() },
        }
    }

    fn step(&mut self) {
        let [group, other] = [(); 2].map(|()| {
            let key = Key(self.rng.random());
            let holds = |it: &Group| it.shard.serves(key);
            self.groups.iter().position(holds).unwrap_or_else(|| self.rng.random_range(0..self.groups.len()))
        });
        match self.rng.random_range(0..20) {
            0..9 => {
                let instruction = self.any_instruction();
                let owner = self.groups.iter().position(|it| it.shard.serves(instruction.transfer.from.key()));
                self.pay(owner.unwrap_or(group), instruction);
            }
            9..15 => self.deliver(group, other),
            15 => self.archive(group),
            _ => self.hand_off(group),
        }
    }

    fn deliver(&mut self, from: usize, to: usize) {
        let outboxes = Vec::from_iter(self.groups[from].shard.outboxes());
        let Some((&(stream, outbox), prefix)) = outboxes.choose(&mut self.rng).zip(self.groups[to].shard.served())
        else {
            return;
        };
        let receipts = Vec::from_iter(outbox.after(0).filter(|it| prefix.contains(it.to.key())).copied());
        let (numbers, terms) = (receipts.iter().map(|it| it.number).collect(), outbox.terms_of(&receipts));
        let delivery = Delivery { stream, prefix, after: 0, through: outbox.last(), receipts, terms };
        self.commit(to, Command::Deliver(delivery.into())).unwrap();
        if self.rng.random_ratio(3, 4) {
            self.commit(from, Command::Acknowledge { stream, numbers }).unwrap();
        }
    }

    fn archive(&mut self, group: usize) {
        let (mut collecting, file) = (Collecting::default(), FileId::new(Day::of(self.now), self.rng.random()));
        while collecting.step(&self.groups[group].shard, 8) && self.rng.random_ratio(9, 10) {}
        self.files.insert(file, collecting.contents);
        for collected in collecting.steps {
            if self.rng.random_ratio(9, 10) && self.commit(group, Command::Archived(file, collected.clone())).is_ok() {
                self.commit(group, Command::Forget(collected.spans)).unwrap();
            }
        }
    }

    /// Takes the next step of the group's handoff, or begins one. A group's id is its place.
    fn hand_off(&mut self, group: usize) {
        let shard = &self.groups[group].shard;
        let Some(handoff) = shard.giving().map(Giving::handoff).or(shard.taking().map(Taking::handoff)) else {
            return self.begin(group);
        };
        let [giver, receiver] = [handoff.giver.group, handoff.receiving_group()].map(|id| id.0 as usize);
        let (giving, taker) = (self.groups[giver].shard.giving().unwrap(), &self.groups[receiver].shard);
        let next = taker.taking().filter(|it| it.handoff() == handoff).map(Taking::next);
        _ = match next.map(|next| giving.parcels().iter().find(|it| it.number == next).cloned()) {
            None => self.commit(giver, Step::Discard(taker.marker().unwrap())),
            Some(Some(parcel)) => self.commit(receiver, Step::Import { handoff, parcel }),
            Some(None) if giving.is_packed() => self.commit(giver, Step::Seal(handoff)),
            Some(None) => self.commit(giver, Step::Pack { handoff, imported: 0, records: 1000 }),
        };
    }

    fn begin(&mut self, group: usize) {
        let giver = self.groups[group].shard.marker().unwrap();
        let free = self.groups.iter().map(|it| &it.shard).filter(|it| it.giving().is_none() && it.taking().is_none());
        let sibling = free
            .filter_map(Shard::marker)
            .find(|it| giver.prefix.is_upper() && Some(it.prefix) == giver.prefix.sibling());
        let sibling = sibling.filter(|_| self.rng.random());
        self.begin_with(group, sibling);
    }

    /// With no sibling it is a split.
    fn begin_with(&mut self, group: usize, sibling: Option<Marker>) {
        let (giver, new) = (self.groups[group].shard.marker().unwrap(), GroupId(self.groups.len() as u64));
        let handoff = Handoff { giver, receiver: sibling.map_or(Receiver::New(new), Receiver::Sibling) };
        if !handoff.is_split() {
            self.commit(handoff.receiving_group().0 as usize, Step::Expect(handoff)).unwrap();
        } else if giver.prefix.depth() < 2 {
            self.groups.push(Group { birth: Some(handoff), log: vec![], shard: newborn(Some(handoff)) });
        } else {
            return;
        }
        self.commit(group, Step::Begin { handoff, address: Bytes::new() }).unwrap();
    }

    /// Splits the first shard.
    fn split(&mut self) {
        self.begin(0);
        while self.groups[0].shard.giving().is_some() {
            self.hand_off(0);
        }
    }

    fn lose_some_disks(&mut self) {
        for group in 0..self.groups.len() {
            let log = self.groups[group].log.clone();
            let applied = log.len().saturating_sub(self.rng.random_range(0..30));
            let mut tail = log[applied..].to_vec();
            let provenance = match self.rng.random_range(0..8) {
                0 => continue,
                1..4 => Provenance::Minority,
                _ => Provenance::Majority,
            };
            if provenance == Provenance::Minority {
                // A deposed leader is sent some of the requests and deliveries that its successor gets, and some others.
                let later = tail.split_off(self.rng.random_range(0..=tail.len()));
                let share = *[0.0, 0.2, 0.5].choose(&mut self.rng).unwrap();
                for (at, command) in later {
                    if self.rng.random_bool(share) && matches!(command, Command::Pay(_) | Command::Deliver(_)) {
                        tail.push((Timestamp(at.0 - 1), command));
                    } else if self.rng.random_bool(share / 2.0) {
                        let unanswered = self.any_instruction();
                        tail.push((at, payment_as(&unanswered, self.manner)));
                        self.sent.push((unanswered, None));
                    }
                }
            }
            self.remnants.insert(0, (group, applied, tail, provenance));
        }
    }

    fn search(&mut self, shard: &Shard, query: Query) -> Progress {
        let mut progress = shard.search(query, Absence::default()).unwrap().unwrap();
        while let Progress::Unfinished(search) = progress {
            let excerpts = self.read(search.wants()).unwrap().into_iter().map(Result::unwrap).collect();
            progress = search.absorb(excerpts).unwrap();
        }
        progress
    }

    fn look_up(&mut self, ledger: &Restored, Transfer { from: payer, id, .. }: Transfer) -> Option<Record> {
        let owner = ledger.shards().iter().find(|shard| shard.serves(payer.key())).unwrap();
        let progress = self.search(owner, Query::Outcome { payer, id });
        if let Progress::Found(QueryResult::Outcome(record)) = progress { record.map(|it| *it) } else { None }
    }
}

impl Cluster {
    fn copies(&self) -> impl DoubleEndedIterator<Item = Remnant> {
        self.remnants.iter().cloned().map(|(group, applied, tail, provenance)| {
            let mut shard = newborn(self.groups[group].birth);
            self.groups[group].log[..applied].iter().for_each(|(at, command)| _ = shard.apply(*at, command.clone()));
            Remnant { shard, tail: tail.into_iter().map(|(at, command)| (at, vec![command])).collect(), provenance }
        })
    }

    fn archive_all(&mut self, group: usize) {
        while self.groups[group].shard.unarchived() > 0 {
            self.archive(group);
        }
    }

    /// The group's present state will survive.
    fn keep(&mut self, group: usize, provenance: Provenance) {
        self.remnants.insert(0, (group, self.groups[group].log.len(), vec![], provenance));
    }

    /// A minute later, the first of these salvaged shards loses its majority.
    fn salvage_again(&mut self, shards: Vec<Shard>) -> Salvaged {
        self.remnants.retain(|it| it.3 == Provenance::Past);
        self.restored =
            shards.into_iter().map(|shard| Remnant { shard, tail: vec![], provenance: Provenance::Majority }).collect();
        self.restored[0].provenance = Provenance::Minority;
        self.now.0 += 60_000;
        self.salvage().unwrap()
    }

    fn salvage(&mut self) -> Result<Salvaged, Invalid> {
        let ending = Ending { cluster: 1, max_depth: DEPTH, now: self.now };
        salvage(self, ending, || GroupId(1))
    }
}

impl Evidence for Cluster {
    type Error = Invalid;

    fn remnants(&mut self) -> Result<Vec<Remnant>, Invalid> {
        let restored = std::mem::take(&mut self.restored);
        Ok(self.copies().filter(|it| it.provenance != Provenance::Past).chain(restored).collect())
    }

    fn older_states(&mut self) -> Result<Vec<Shard>, Invalid> {
        Ok(std::mem::take(&mut self.shipped))
    }

    fn has_whole_history(&self) -> bool {
        false
    }

    fn gives_up_backup(&self) -> bool {
        self.gives_up_backup
    }

    fn backed_up(&mut self, _: Key) -> Result<Option<Shard>, Invalid> {
        Ok(self.copies().rfind(|it| it.provenance == Provenance::Past).map(|backup| backup.shard))
    }

    fn scan(&mut self, _: &[(Key, Link)], each: &mut dyn FnMut(WholeFile)) -> Result<Vec<FileId>, Invalid> {
        self.files.iter().filter(|(id, _)| !self.inherited.contains(id)).for_each(|(_, file)| each(file.into()));
        Ok(Vec::new())
    }

    fn missing(&mut self, _: &[(Key, Link)], linked: &[(Key, Link)]) -> Result<Vec<FileId>, Invalid> {
        let (mut links, mut missing) = (linked.to_vec(), Vec::new());
        while let Some((bucket, Link { file, level, .. })) = links.pop() {
            match self.files.get(&file) {
                None => missing.push(file),
                Some(found) if level > 0 => links.extend(found.forks[&bucket].iter().map(|&link| (bucket, link))),
                Some(_) => {}
            }
        }
        Ok(missing)
    }

    fn read(&mut self, parts: Vec<(FileId, Wanted)>) -> Result<Vec<Result<Excerpt, FileId>>, Invalid> {
        Ok(parts.into_iter().map(|(file, wanted)| Ok(self.files.get(&file).ok_or(file)?.excerpt(wanted))).collect())
    }
}

/// Every balance must be the sum of the payments that the salvaged ledger shows by their keys, each paid once.
fn salvage_and_check(seed: u64, supply: u64, manner: Manner) -> SalvageReport {
    let mut cluster = Cluster { manner, ..Cluster::new(seed, supply) };
    (0..cluster.rng.random_range(30..300)).for_each(|_| cluster.step());
    cluster.lose_some_disks();
    let ending = Ending { cluster: 1, max_depth: DEPTH, now: cluster.now };
    let Salvaged { ledger, report, .. } = salvage(&mut cluster, ending, || GroupId(1)).unwrap();
    assert_eq!(report.unexplained, BTreeMap::new(), "seed {seed}");

    let supply = supply + report.issued.get(&pny()).unwrap_or(&0);
    let mut balances = BTreeMap::from([(AccountId::reserve(pny()), supply as i64)]);
    for (sent, answer) in cluster.sent.clone().into_iter().chain(report.losses.iter().map(|it| (it.clone(), None))) {
        let record = cluster.look_up(&ledger, sent.transfer);
        if let Some((outcome, at)) = answer
            && report.exposure(sent.transfer.from).is_none_or(|it| at <= it.latest.date())
        {
            assert_eq!(
                record.as_ref().map(|it| it.answer(&sent.transfer, &sent.terms).0),
                Some(outcome),
                "seed {seed}"
            );
        }
        let Some(debit @ Record { fact: Fact::Debited(..), .. }) = record else { continue };
        let mut unpaid = Vec::from_iter(sent.terms.legs(sent.transfer));
        for leg in debit.terms().legs(debit.transfer) {
            unpaid.remove(unpaid.iter().position(|it| *it == leg).unwrap_or_else(|| panic!("seed {seed}: {debit:?}")));
            *balances.entry(leg.from).or_default() -= leg.amount.get() as i64;
            *balances.entry(leg.to).or_default() += leg.amount.get() as i64;
        }
        assert!(!manner.keeps_breakdown || debit.request() == sent, "seed {seed}: {debit:?}");
        let capture = Terms { hold: Some(HoldTerm::Capture(sent.transfer.id)), ..sent.terms.clone() };
        let are_replays = [&sent.terms, &capture].map(|terms| debit.answer(&sent.transfer, terms).1);
        assert_eq!(are_replays, [unpaid.is_empty(), unpaid.is_empty() && debit.is_rebuilt()], "seed {seed}: {debit:?}");
    }
    for (account, balance) in balances {
        let owner = ledger.shards().iter().find(|shard| shard.serves(account.key())).unwrap();
        assert_eq!(owner.balance(account) as i64, balance, "seed {seed}, account {account}");
    }
    for (stream, outbox) in ledger.shards().iter().flat_map(Shard::outboxes) {
        let next = ReceiptId { stream, number: outbox.last() + 1 };
        let is_swallowed = |payee| ledger.shards().iter().any(|it| it.is_credited(AccountId::from(payee), next));
        assert!(!(1..=ACCOUNTS).any(is_swallowed), "seed {seed}: a cursor has passed {next:?}");
    }
    report
}

#[test]
fn a_salvaged_ledger_has_paid_each_of_its_keys_once_and_lost_only_what_it_names() {
    let reports = Vec::from_iter((0..1500).map(|seed| salvage_and_check(seed, SUPPLY, Manner::default())));
    let with_losses = reports.iter().filter(|it| !it.losses.is_empty()).count();
    assert!(with_losses > 10, "only {with_losses} ledgers needed the loss account");
    assert!(reports.iter().all(|it| it.issued.is_empty()));
}

#[test]
fn a_payment_with_fees_is_rebuilt_whole_from_any_one_credit() {
    let rebuilt = (0..1500).flat_map(|seed| salvage_and_check(seed, SUPPLY, manners()[1]).rebuilt);
    assert!(rebuilt.filter(|it| !it.terms.fees.is_empty()).count() > 50);
}

#[test]
fn a_salvage_raises_the_supply_only_by_what_an_empty_reserve_must_advance() {
    let reports = Vec::from_iter((0..300).map(|seed| salvage_and_check(seed, 10 * ACCOUNTS as u64, Manner::default())));
    assert!(reports.iter().any(|it| !it.issued.is_empty()));
    for SalvageReport { issued, losses, .. } in reports {
        let advances = losses.iter().map(|it| it.transfer).filter(|it| it.from == AccountId::loss(pny()));
        assert_eq!(issued.values().sum::<u64>(), advances.map(|it| it.amount.get()).sum::<u64>());
    }
}

fn set_frozen(frozen: bool) -> Command {
    Command::SetFrozen(SetFrozen { account: 1.into(), frozen, version: 0, nonce: 1 })
}

fn spend(number: u64) -> Command {
    payment(&transfer(100 + number, 1.into(), 2.into(), 1).into())
}

/// Account 1 after a salvage from a deposed leader with this tail, and from one file for each list of committed commands.
fn salvaged_account(tail: Vec<Command>, files: Vec<Vec<(i64, Command)>>) -> Account {
    salvaged(vec![], tail, files).ledger.shards()[0].account(1.into()).unwrap().unwrap()
}

/// The true time at which the survivor falls behind.
const START: Timestamp = Timestamp(NOW.0 + 100_000);

/// The survivor has applied `kept`. Each command is dated in milliseconds from [`START`], and the later files are listed first.
fn salvaged(kept: Vec<(i64, Command)>, tail: Vec<Command>, files: Vec<Vec<(i64, Command)>>) -> Salvaged {
    let mut cluster = Cluster::new(0, SUPPLY);
    cluster.commit(0, Command::BeginEra(1)).unwrap();
    for (at, command) in kept {
        cluster.now = Timestamp(START.0.saturating_add_signed(at));
        cluster.commit(0, command).unwrap();
    }
    let (Cluster { groups, remnants, .. }, start) = (&mut cluster, START.0);
    let tail = tail.into_iter().map(|command| (Timestamp(start), command)).collect();
    remnants.insert(0, (0, groups[0].log.len(), tail, Provenance::Minority));
    // The records of era 0 take a file of their own.
    for (commands, number) in std::iter::once(vec![]).chain(files).zip((1..9).rev()) {
        let (shard, mut collecting) = (&mut cluster.groups[0].shard, Collecting::default());
        commands
            .into_iter()
            .for_each(|(at, command)| _ = shard.apply(Timestamp(start.saturating_add_signed(at)), command).unwrap());
        while collecting.step(shard, 8) {}
        shard.apply(Timestamp(0), Command::Mark(shard.next_mark(1).unwrap())).unwrap();
        let file = FileId::new(Day::of(NOW), number << 56);
        collecting.steps.into_iter().for_each(|it| _ = shard.apply(Timestamp(start), Command::Archived(file, it)));
        cluster.files.insert(file, collecting.contents);
    }
    let ending = Ending { cluster: 1, max_depth: DEPTH, now: Timestamp(start + 1000) };
    salvage(&mut cluster, ending, || GroupId(1)).unwrap()
}

#[test]
fn a_window_starts_in_time_though_the_clocks_are_still_ahead() {
    let Salvaged { report, .. } = salvaged(vec![(86_400_000, spend(0))], vec![], vec![]);
    assert!((Timestamp(1)..=START).contains(&report.exposed[0].since), "{report:?}");
}

#[test]
fn after_the_clocks_have_stepped_back_a_window_has_no_start_and_every_file_is_read() {
    let Salvaged { ledger, report, .. } =
        salvaged(vec![(86_400_000, spend(0))], vec![], vec![vec![], vec![(1, set_frozen(true))]]);
    assert_eq!(report.exposed[0].since, Timestamp(0));
    assert!(ledger.shards()[0].account(1.into()).unwrap().unwrap().frozen);
}

#[test]
fn a_hold_that_only_history_has_is_counted_afresh_since_the_clocks_may_have_jumped() {
    let salvaged = salvaged(vec![], vec![], vec![vec![(1, hold_and_release().0)]]);
    let timers = salvaged.ledger.shards()[0].timed_holds(None).map(|it| (it.lifetime, it.age.as_millis()));
    assert_eq!(Vec::from_iter(timers), [(60.try_into().ok(), 0)]);
}

#[test]
fn files_of_one_millisecond_are_replayed_in_their_order_though_no_record_shows_it() {
    let (hold, release) = hold_and_release();
    let commands = [hold, release, spend(0), set_frozen(true), thaw_after_freeze(), spend(1)];
    let Salvaged { ledger, .. } = salvaged(vec![], vec![], commands.map(|command| vec![(1, command)]).into());
    let (mut shard, mut facts) = (ledger.into_shards().remove(0), Vec::new());
    // The first file has era 0.
    for number in 1..3 {
        let mut collecting = Collecting::default();
        while collecting.step(&shard, 8) {}
        facts =
            collecting.contents.rows().filter(|it| it.record.account() == 1.into()).map(|it| it.record.fact).collect();
        let file = FileId::new(Day::of(NOW), number << 56);
        collecting.steps.into_iter().for_each(|it| _ = shard.apply(START, Command::Archived(file, it)));
    }
    use Fact::*;
    assert!(matches!(facts[..], [Held, HoldClosed(_), Debited(..), Frozen, Thawed, Debited(..)]), "{facts:?}");
}

#[test]
fn an_archived_freeze_wins_over_a_thaw_in_an_overwritten_tail() {
    assert!(salvaged_account(vec![set_frozen(false)], vec![vec![(1, set_frozen(true))]]).frozen);
}

#[test]
fn an_archived_payment_shows_that_a_tails_freeze_was_overwritten() {
    let account = salvaged_account(vec![set_frozen(true)], vec![vec![(1, spend(0))]]);
    assert_eq!((account.frozen, account.balance), (false, 9));
}

fn hold_and_release() -> (Command, Command) {
    let own = transfer(200, 1.into(), 1.into(), 5);
    let terms = Terms { hold: Some(HoldTerm::Open(60.try_into().unwrap())), ..Terms::default() };
    (payment(&Instruction { transfer: own, terms }), Command::ReleaseHold { account: own.from, id: own.id })
}

fn thaw_after_freeze() -> Command {
    Command::SetFrozen(SetFrozen { account: 1.into(), frozen: false, version: 1, nonce: 2 })
}

#[test]
fn a_release_and_a_thaw_are_replayed_last_though_the_clocks_stepped_back_before_them() {
    let (hold, release) = hold_and_release();
    // At the second date they also seem older than the surviving state.
    for back in [1, -200_000] {
        let ahead = vec![(60_000, hold.clone()), (60_001, set_frozen(true))];
        let account = salvaged_account(vec![], vec![ahead, vec![(back, release.clone()), (back, thaw_after_freeze())]]);
        assert_eq!((account.held, account.frozen), (0, false), "at {back}");
    }
}

#[test]
fn files_of_one_millisecond_are_replayed_in_the_order_of_their_holds_and_versions() {
    let (hold, release) = hold_and_release();
    let files = [hold, release, set_frozen(true), thaw_after_freeze()].map(|command| vec![(1, command)]);
    let account = salvaged_account(vec![], files.into());
    assert_eq!((account.held, account.frozen), (0, false));
}

#[test]
fn a_hold_that_is_released_in_the_same_millisecond_and_the_next_file_stays_closed() {
    let (hold, release) = hold_and_release();
    let account = salvaged_account(vec![], vec![vec![(1, spend(0)), (2, hold)], vec![(2, release), (3, spend(1))]]);
    assert_eq!((account.held, account.balance), (0, 8));
}

/// The card has been paid 10 under the key 1, so that it has 20, and may refund 10.
fn from_the_card(id: u64, amount: u64, is_refund: bool, rules: Rules) -> Command {
    let sale = transfer(1, under("1", 0), under("0", 0), 10);
    let terms = Terms { refund_of: is_refund.then_some(sale.id), ..Terms::default() }.with(rules);
    after_sale(sale, id, amount, terms)
}

/// A payment back to the sale's payer.
fn after_sale(sale: Transfer, id: u64, amount: u64, terms: Terms) -> Command {
    let instruction = Instruction { transfer: transfer(id, sale.to, sale.from, amount), terms };
    let findings = Findings { original: Some(Original::Paid(sale.amount)), ..Findings::default() };
    Command::pay_with(instruction, Payee::Holds(pny()), Absence::default(), findings, Manner::default())
}

/// The card's shard, after a salvage from a replica with this tail. Of the `lost` payments only the credits survive.
fn paused_with_rebuilt(tail: Vec<Command>, lost: Vec<Command>) -> Shard {
    let (mut cluster, card, shop) = (Cluster::new(0, SUPPLY), under("0", 0), under("1", 0));
    for (account, id) in [card, shop].into_iter().zip(50..) {
        if cluster.commit(0, Command::Open { account, currency: pny() }) == Ok(Applied::Opened { created: true }) {
            cluster.pay(0, transfer(id, AccountId::reserve(pny()), account, 10).into());
        }
    }
    cluster.pay(0, transfer(1, shop, card, 10).into());
    cluster.split();
    let tail = tail.into_iter().map(|command| (cluster.now, command)).collect();
    cluster.remnants.insert(0, (0, cluster.groups[0].log.len(), tail, Provenance::Minority));
    lost.into_iter().for_each(|command| _ = cluster.commit(0, command).unwrap());
    cluster.deliver(0, 1);
    cluster.remnants.insert(0, (1, cluster.groups[1].log.len(), vec![], Provenance::Majority));
    let ending = Ending { cluster: 1, max_depth: DEPTH, now: cluster.now };
    // The other shard's era shows that the cluster was in format 4.
    cluster.remnants[0].2.push((cluster.now, Command::BeginEra(1)));
    salvage(&mut cluster, ending, || GroupId(1)).unwrap().ledger.into_shards().remove(0)
}

/// The same, once it has been resumed.
fn with_rebuilt(tail: Vec<Command>, lost: Vec<Command>) -> Shard {
    let mut shard = paused_with_rebuilt(tail, lost);
    shard.run(Command::Resume(Key(0))).unwrap();
    shard
}

/// Whether it was a replay, what was left unpaid, and what is refundable.
fn send(shard: &mut Shard, command: Command) -> Result<(bool, u64, u64), Rejection> {
    match shard.run(command).unwrap() {
        Applied::Paid { outcome: Outcome::Rejected(reason), .. } => Err(reason),
        Applied::Ruled(it) => Ok((it.replayed, it.ruling.unpaid, it.ruling.refundable)),
        applied => Ok((applied.outcome().unwrap().1, 0, 0)),
    }
}

#[test]
fn rebuilt_refunds_leave_just_the_rest_of_their_payment_refundable() {
    let refund = |id, amount, partial| from_the_card(id, amount, true, Rules { partial, ..Rules::default() });
    let shard = &mut with_rebuilt(vec![], vec![refund(2, 3, true), refund(3, 4, true)]);
    assert_eq!(send(shard, refund(2, 3, true)), Ok((true, 0, 7)));
    assert_eq!(send(shard, refund(3, 4, true)), Ok((true, 0, 3)));
    assert_eq!(send(shard, refund(4, 4, true)), Err(Rejection::RefundExceedsPayment));
    assert_eq!(send(shard, refund(5, 3, false)), Err(Rejection::AlreadyRefunded));
    assert_eq!(send(shard, refund(6, 3, true)), Ok((false, 0, 0)));
}

#[test]
fn the_retry_of_a_rebuilt_payment_is_told_what_up_to_has_left_unpaid() {
    let fare = |amount, up_to| from_the_card(2, amount, false, Rules { up_to, ..Rules::default() });
    let shard = &mut with_rebuilt(vec![], vec![fare(25, true)]);
    assert_eq!(send(shard, fare(25, true)), Ok((true, 5, 0)));
    for other in [fare(25, false), fare(19, true)] {
        assert_eq!(send(shard, other), Err(Rejection::IdempotencyConflict));
    }
}

fn closing(id: u64) -> Command {
    from_the_card(id, Amount::MAX.get(), false, Rules { closes: true, ..Rules::default() })
}

/// Sends a rebuilt payment again, as a leader does.
fn complete(shard: &mut Shard, retry: Command) -> Result<(bool, u64, u64), Rejection> {
    let instruction = instruction_of(retry);
    let debit = shard.remembered_outcome(instruction.transfer.from, instruction.transfer.id).unwrap().into();
    send(shard, Command::CompleteRebuilt { instruction, debit })
}

#[test]
fn the_retry_of_a_rebuilt_closing_is_a_replay_only_if_it_closes_the_account() {
    let shard = &mut paused_with_rebuilt(vec![], vec![closing(2)]);
    assert_eq!(send(shard, closing(2)), Err(Rejection::IdempotencyConflict));
    assert_eq!(complete(shard, closing(2)), Ok((true, Amount::MAX.get() - 20, 0)));
    assert!(shard.account(under("0", 0)).unwrap().is_some_and(|it| it.closed && it.balance == 0));
}

#[test]
fn the_retry_of_a_rebuilt_capture_ends_its_hold_though_that_was_lost_and_has_been_sent_again() {
    let (sale, manner) =
        (transfer(2, under("1", 0), under("0", 0), 5), Manner { passes_pause: true, ..Manner::default() });
    let hold = Instruction::from(Hold {
        id: sale.id,
        account: sale.to,
        amount: sale.amount,
        expires_in: 3600.try_into().unwrap(),
    });
    let capture =
        |amount| after_sale(sale, 3, amount, Terms { hold: Some(HoldTerm::Capture(sale.id)), ..Terms::default() });
    let shard = &mut paused_with_rebuilt(vec![], vec![payment(&hold), capture(4)]);
    assert_eq!(shard.run(payment(&hold)), Err(Refusal::Paused));
    send(shard, payment_as(&hold, manner)).unwrap();
    for (amount, answer) in [(5, Err(Rejection::IdempotencyConflict)), (4, Ok((true, 0, 0)))] {
        assert_eq!(
            (complete(shard, capture(amount)), shard.has_open_hold(sale.to, sale.id)),
            (answer, answer.is_err())
        );
    }
}

/// Bug 2013. The top-up is in a survivor's memory, or only in the archive.
#[test]
fn a_top_up_that_survives_gets_its_lost_claim_again() {
    for is_archived in [false, true] {
        let (mut cluster, payee) = (Cluster::new(0, SUPPLY), under("0", 0));
        let cashier = AccountId::cashier(pny(), payee);
        for account in [payee, cashier] {
            cluster.commit(0, Command::Open { account, currency: pny() }).unwrap();
        }
        cluster.pay(0, transfer(100, AccountId::reserve(pny()), cashier, 5).into());
        cluster.split();
        cluster.keep(1, Provenance::Minority);
        let mut top_ups = (101..).map(|id| transfer(id, cashier, payee, 5));
        let top_up = top_ups.find(|it| prefix("1").contains(it.claim().unwrap().from.key())).unwrap();
        cluster.pay(0, top_up.into());
        if is_archived {
            cluster.archive_all(0);
        }
        cluster.keep(0, Provenance::Majority);
        let (ledger, claim) = (cluster.salvage().unwrap().ledger, top_up.claim().unwrap());
        assert_eq!(cluster.look_up(&ledger, claim).map(|it| (it.transfer, it.fact)), Some((claim, Fact::Claimed)));
    }
}

#[test]
fn an_account_that_a_tail_or_the_archive_shows_as_closed_stays_closed() {
    assert!(with_rebuilt(vec![closing(2)], vec![closing(2)]).account(under("0", 0)).unwrap().unwrap().closed);
    let all = transfer(300, 1.into(), 2.into(), 10);
    let close =
        payment(&Closing { id: transfer(301, all.from, all.to, 1).id, account: all.from, sweep_to: all.to }.into());
    for commands in [vec![(1, close.clone())], vec![(1, payment(&all.into())), (2, close)]] {
        let account = salvaged_account(vec![], vec![commands]);
        assert_eq!((account.closed, account.balance), (true, 0));
    }
}

/// The files are put back afterwards, so that each key's outcome can be read.
#[test]
fn a_salvage_finishes_without_some_files_and_no_key_pays_twice() {
    let mut named = 0;
    for (seed, manner) in (0..1000).flat_map(|seed| manners().map(|it| (seed, it))) {
        let mut cluster = Cluster { manner, ..Cluster::new(seed, SUPPLY) };
        (0..300).for_each(|_| cluster.step());
        cluster.lose_some_disks();
        let ending = Ending { cluster: 1, max_depth: DEPTH, now: cluster.now };
        let missing = BTreeMap::from_iter(cluster.files.extract_if(.., |_, _| cluster.rng.random_ratio(1, 4)));
        let Salvaged { ledger, report, .. } = salvage(&mut cluster, ending, || GroupId(1)).unwrap();
        assert!(report.unreadable.iter().all(|file| missing.contains_key(file)), "seed {seed}");
        named += report.unreadable.len();

        cluster.files.extend(missing);
        let (mut shards, mut entries) = (ledger.into_shards(), Vec::new());
        for account in (1..=ACCOUNTS).map(AccountId::from) {
            let (owner, mut from) = (shards.iter().find(|it| it.serves(account.key())).unwrap(), None);
            loop {
                let found = cluster.search(owner, Query::Statement { account, period: Period::ALL, limit: 100, from });
                let Progress::Found(QueryResult::Statement(Some(page))) = found else { panic!("{found:?}") };
                entries.extend(page.entries);
                let Some(next) = page.next else { break };
                from = Some(next);
            }
        }
        for (sent, _) in cluster.sent.split_off(ACCOUNTS as usize) {
            let own = entries.iter().filter(|it| it.transfer.id == sent.transfer.id);
            let (debits, credits): (Vec<_>, Vec<_>) = own.partition(|it| it.outcome().is_some());
            assert!(debits.len() <= 1, "seed {seed}: {sent:?} was taken twice");
            let mut legs = Vec::from_iter(sent.terms.legs(sent.transfer));
            for credit in &credits {
                let place = legs.iter().position(|leg| *leg == credit.transfer);
                legs.remove(place.unwrap_or_else(|| panic!("seed {seed}: {sent:?} was credited twice")));
            }
            let owner = shards.iter_mut().find(|it| it.serves(sent.transfer.from.key())).unwrap();
            let found = cluster.search(owner, Query::Outcome { payer: sent.transfer.from, id: sent.transfer.id });
            assert!(
                credits.is_empty() || !matches!(found, Progress::Absent(_)),
                "seed {seed}: {sent:?} is called unused"
            );
            let is_judged_afresh =
                matches!(retry(&mut cluster, owner, &sent), Ok(Some((outcome, false))) if outcome != CONFLICT);
            assert!(credits.is_empty() || !is_judged_afresh, "seed {seed}: {sent:?} can pay again");
        }
    }
    assert!(named > 100, "only {named} look-ups met a missing file");
}

fn hold(number: u64, amount: u64) -> Command {
    let Transfer { id, from: account, amount, .. } = transfer(200 + number, 1.into(), 1.into(), amount);
    payment(&Hold { id, account, amount, expires_in: 3600.try_into().unwrap() }.into())
}

fn has_hold(Salvaged { ledger, .. }: &Salvaged, number: u64) -> bool {
    ledger.shards()[0].has_open_hold(1.into(), hold(number, 1).transfer().unwrap().id)
}

#[test]
fn an_archived_payment_that_leaves_no_room_for_a_tails_hold_refutes_the_tail() {
    let rest = payment(&transfer(100, 1.into(), 2.into(), 4).into());
    let salvaged = salvaged(vec![(-50_000, hold(0, 6))], vec![hold(1, 3)], vec![vec![(1, rest)]]);
    assert_eq!([0, 1].map(|number| has_hold(&salvaged, number)), [true, false]);
    assert_eq!(salvaged.report.losses, []);
}

/// A salvage from a copy that has `kept`, and from the files of `later`. No release, freeze or thaw is recorded until an era begins.
fn salvaged_from_era_0(kept: Vec<Command>, later: Vec<Command>) -> Salvaged {
    let mut cluster = Cluster::new(0, SUPPLY);
    kept.into_iter().for_each(|command| _ = cluster.commit(0, command).unwrap());
    cluster.remnants.insert(0, (0, cluster.groups[0].log.len(), vec![], Provenance::Minority));
    later.into_iter().for_each(|command| _ = cluster.commit(0, command).unwrap());
    cluster.archive_all(0);
    let ending = Ending { cluster: 1, max_depth: DEPTH, now: cluster.now };
    salvage(&mut cluster, ending, || GroupId(1)).unwrap()
}

#[test]
fn holds_whose_releases_were_not_recorded_do_not_push_out_an_older_one() {
    for (count, amount, paid) in [(1, 3, 4), (Hold::MAX_OPEN as u64, 1, 1)] {
        let release = |number| Command::ReleaseHold { account: 1.into(), id: hold(number, 1).transfer().unwrap().id };
        let later = (1..=count).flat_map(|number| [hold(number, amount), release(number)]);
        let later = later.chain([payment(&transfer(100, 1.into(), 2.into(), paid).into())]);
        let salvaged = salvaged_from_era_0(vec![hold(0, 6)], later.collect());
        let shard = &salvaged.ledger.shards()[0];
        let account = shard.account(1.into()).unwrap().unwrap();
        assert!(has_hold(&salvaged, 0) && account.held <= account.balance, "{account:?}");
        assert!(shard.open_holds(account.id).len() <= Hold::MAX_OPEN);
    }
}

/// Bug 2482. The only state is from before the restore at which the version has leapt, and the second leap is the shorter.
#[test]
fn a_replayed_version_that_has_leapt_leaps_again_after_the_salvage() {
    let label = |version| SetLabels { account: 1.into(), labels: Labels::default(), version, nonce: version };
    let freeze = |version| SetFrozen { account: 1.into(), frozen: true, version, nonce: version };
    let (label, freeze) = (|it| Command::SetLabels(label(it).into()), |it| Command::SetFrozen(freeze(it)));
    for change in [&label as &dyn Fn(u64) -> Command, &freeze] {
        let mut cluster = Cluster::new(0, SUPPLY);
        cluster.remnants.insert(0, (0, cluster.groups[0].log.len(), vec![], Provenance::Minority));
        cluster.groups[0].shard = crate::backups::replaced(&mut cluster.groups[0].shard, 9_000);
        [Command::BeginEra(1), change(0)].into_iter().for_each(|command| _ = cluster.commit(0, command).unwrap());
        cluster.archive_all(0);
        let ending = Ending { cluster: 1, max_depth: DEPTH, now: cluster.now };
        let mut shards = salvage(&mut cluster, ending, || GroupId(1)).unwrap().ledger.into_shards();
        let (shard, replayed) = (&mut crate::backups::replaced(&mut shards[0], 5_000), (1 << 32) + 9_000);
        shard.run(change(replayed)).unwrap();
        assert!(matches!(shard.run(change(0)), Err(Refusal::OtherVersion(made)) if made > replayed + (1 << 32)));
    }
}

#[test]
fn an_archived_freeze_is_replayed_though_the_change_before_it_was_not_recorded() {
    let freeze = Command::SetFrozen(SetFrozen { account: 1.into(), frozen: true, version: 1, nonce: 2 });
    let Salvaged { ledger, .. } = salvaged_from_era_0(vec![], vec![set_frozen(false), Command::BeginEra(1), freeze]);
    let account = ledger.shards()[0].account(1.into()).unwrap().unwrap();
    assert_eq!((account.frozen, account.version), (true, 2));
}

#[test]
fn a_currency_whose_creation_was_lost_gets_its_supply_when_it_is_created_again() {
    let (mut cluster, currency) = (Cluster::new(0, SUPPLY), "EUR".parse().unwrap());
    cluster.split();
    let reserve = AccountId::reserve(currency);
    let [lost, healthy] = if cluster.groups[0].shard.serves(reserve.key()) { [0, 1] } else { [1, 0] };
    let rider = under(&healthy.to_string(), 20);
    let issue = |supply: u64| Command::Issue { currency, supply: supply.try_into().unwrap() };
    cluster.commit(lost, issue(1000)).unwrap();
    cluster.commit(healthy, Command::Open { account: rider, currency }).unwrap();
    let (transfer, payee) = (transfer(100, reserve, rider, 70), Payee::Holds(currency));
    cluster.commit(lost, Command::pay(transfer, payee, Absence::default())).unwrap();
    cluster.deliver(lost, healthy);
    cluster.remnants.insert(0, (healthy, cluster.groups[healthy].log.len(), vec![], Provenance::Majority));
    let ending = Ending { cluster: 1, max_depth: DEPTH, now: cluster.now };
    let Salvaged { ledger, report, .. } = salvage(&mut cluster, ending, || GroupId(1)).unwrap();
    assert_eq!(Vec::from_iter(report.lost_currencies), [currency]);

    let mut shard = ledger.into_shards().remove(lost);
    assert_eq!([69, 1000, 1000, 2000].map(|supply| shard.run(issue(supply)).is_ok()), [false, true, true, false]);
    assert_eq!(shard.balance(reserve), 930);
}

#[test]
fn a_cap_counts_a_rebuilt_payment_once_however_often_that_is_sent_again() {
    let cap = Cap { name: "day".parse().unwrap(), period: 1, max: 9.try_into().unwrap() };
    let fare = |id, amount| from_the_card(id, amount, false, Rules { cap: Some(cap.clone()), ..Rules::default() });
    let shard = &mut with_rebuilt(vec![], vec![fare(2, 3), fare(3, 3)]);
    for id in [2, 3, 2, 3] {
        assert_eq!(complete(shard, fare(id, 3)), Ok((true, 0, 0)));
    }
    assert_eq!(send(shard, fare(4, 4)), Err(Rejection::CapExceeded));
    assert_eq!(send(shard, fare(5, 3)), Ok((false, 0, 0)));
}

#[test]
fn a_card_whose_freeze_was_lost_pays_nothing_new() {
    let freeze = Command::SetFrozen(SetFrozen { account: under("0", 0), frozen: true, version: 0, nonce: 1 });
    let fare = |id| from_the_card(id, 5, false, Rules::default());
    let shard = &mut paused_with_rebuilt(vec![], vec![fare(2), freeze.clone()]);
    assert_eq!(shard.run(fare(3)), Err(Refusal::Paused));
    assert_eq!(send(shard, fare(2)), Ok((true, 0, 0)));
    [freeze, Command::Resume(Key(0))].into_iter().for_each(|command| _ = shard.run(command).unwrap());
    assert_eq!(send(shard, fare(3)), Err(Rejection::AccountFrozen));
}

#[test]
fn a_paused_card_can_be_closed_again() {
    assert_eq!(send(&mut paused_with_rebuilt(vec![], vec![]), closing(2)), Ok((false, Amount::MAX.get() - 20, 0)));
}

/// One shard in era 1, with a card under `0`, and a shop and a bank under `1`. Each has 10.
fn card_shop_and_bank(supply: u64) -> (Cluster, [AccountId; 3]) {
    let (mut cluster, accounts) = (Cluster::new(0, supply), [under("0", 20), under("1", 20), under("1", 21)]);
    cluster.commit(0, Command::BeginEra(1)).unwrap();
    for (account, id) in accounts.into_iter().zip(50..) {
        cluster.commit(0, Command::Open { account, currency: pny() }).unwrap();
        cluster.pay(0, transfer(id, AccountId::reserve(pny()), account, 10).into());
    }
    (cluster, accounts)
}

/// The card pays the shop 2, with fees of 3 for the shop and 4 for the bank, and that debit is lost. Returns what a refund
/// by the shop, and by the bank, finds after the salvage.
fn originals_of_a_rebuilt_sale(is_refunded: bool, manner: Manner) -> [Original; 2] {
    let (mut cluster, [card, shop, bank]) = card_shop_and_bank(SUPPLY);
    cluster.manner = manner;
    cluster.split();
    cluster.keep(0, Provenance::Minority);
    let sale = transfer(100, card, shop, 2);
    let fees = [(shop, 3), (bank, 4)].map(|(to, amount)| Fee { to, amount: amount.try_into().unwrap() }).into();
    cluster.pay(0, Instruction { transfer: sale, terms: Terms { fees, ..Terms::default() } });
    cluster.deliver(0, 1);
    if is_refunded {
        let terms = Terms { refund_of: Some(sale.id), ..Terms::default() };
        cluster.commit(1, after_sale(sale, 101, 1, terms)).unwrap();
    }
    cluster.keep(1, Provenance::Majority);
    let ledger = cluster.salvage().unwrap().ledger;
    let debit = cluster.look_up(&ledger, sale);
    [shop, bank].map(|refunder| Original::of(transfer(102, refunder, card, 1), debit.as_ref()))
}

#[test]
fn the_payee_of_a_fee_cannot_refund_a_rebuilt_payment_a_second_time() {
    assert_eq!(
        originals_of_a_rebuilt_sale(true, manners()[0]),
        [Original::Paid(2.try_into().unwrap()), Original::Missing]
    );
}

#[test]
fn the_payee_of_a_rebuilt_payment_can_refund_it_though_a_fee_was_larger() {
    assert_eq!(
        originals_of_a_rebuilt_sale(false, manners()[1]),
        [Original::Paid(2.try_into().unwrap()), Original::Missing]
    );
}

/// What a request gets from the salvaged ledger once that is resumed, after the look-up that a node would make.
fn retry(cluster: &mut Cluster, shard: &mut Shard, request: &Instruction) -> Result<Option<(Outcome, bool)>, Refusal> {
    let Instruction { transfer: transfer @ Transfer { from: payer, id, .. }, ref terms } = *request;
    shard.run(Command::Resume(payer.key())).unwrap();
    match cluster.search(shard, Query::Outcome { payer, id }) {
        Progress::Found(QueryResult::Outcome(Some(first))) => Ok(Some(first.answer(&transfer, terms))),
        lacking => {
            let absence = match lacking {
                Progress::Absent(unused) => unused.absence(),
                Progress::Undecided(Mark::Absent(absence)) => absence,
                other => panic!("{other:?}"),
            };
            let Command::Pay(payment) = payment(request) else { unreachable!() };
            let (payee, findings) = (payment.payee(), payment.findings().clone());
            shard
                .run(Command::pay_with(request.clone(), payee, absence, findings, Manner::default()))
                .map(|it| it.outcome())
        }
    }
}

#[test]
fn a_restored_cluster_whose_backup_is_gone_is_salvaged_only_on_the_operators_word_and_pays_no_key_again() {
    let (mut cluster, [card, shop, _]) = card_shop_and_bank(SUPPLY);
    let fare = Instruction::from(transfer(100, card, shop, 7));
    cluster.pay(0, fare.clone());
    cluster.split();
    cluster.archive_all(1);
    cluster.inherited = cluster.files.keys().copied().collect();
    cluster.remnants.clear();
    cluster.keep(1, Provenance::Majority);
    assert_eq!(cluster.salvage().err(), Some(NO_STATE));

    cluster.gives_up_backup = true;
    let Salvaged { ledger, report, .. } = cluster.salvage().unwrap();
    let mut shards = ledger.into_shards();
    assert_eq!((shards[1].balance(shop), report.exposed[0].since), (17, Timestamp(0)));
    assert_eq!(retry(&mut cluster, &mut shards[0], &fare), Err(Refusal::Undecided));
}

#[test]
fn without_its_backup_a_restored_cluster_credits_no_inherited_payment_again() {
    let (mut cluster, [card, shop, _]) = card_shop_and_bank(SUPPLY);
    cluster.pay(0, transfer(100, card, shop, 7).into());
    cluster.split();
    cluster.archive_all(1);
    cluster.inherited = cluster.files.keys().copied().collect();
    cluster.remnants.clear();
    (0..2).for_each(|group| cluster.keep(group, Provenance::Minority));
    let Salvaged { ledger, report, .. } = cluster.salvage().unwrap();
    assert_eq!((ledger.shards()[1].balance(shop), report.credited), (17, 0));
}

#[test]
fn the_backup_takes_the_place_of_a_majority_that_is_older_than_it() {
    let mut cluster = Cluster::new(0, SUPPLY);
    cluster.remnants = vec![(0, 2, vec![], Provenance::Majority)];
    cluster.keep(0, Provenance::Past);
    let Salvaged { ledger, report, .. } = cluster.salvage().unwrap();
    assert_eq!((ledger.shards()[0].balance(1.into()), report.exposed.len()), (10, 1));
}

#[test]
fn the_backup_has_the_keys_that_a_majoritys_tail_gives_to_a_lost_shard() {
    let mut cluster = Cluster::new(0, SUPPLY);
    cluster.keep(0, Provenance::Majority);
    cluster.split();
    cluster.remnants[0].2 = cluster.groups[0].log[cluster.remnants[0].1..].to_vec();
    assert_eq!(cluster.salvage().unwrap().ledger.shards().iter().map(Shard::accounts).sum::<u64>(), 9);
}

#[test]
fn an_archived_freeze_or_hold_shows_that_a_majority_is_an_old_copy() {
    for (command, expected) in [(set_frozen(true), (true, 0)), (hold(0, 6), (false, 6))] {
        let (mut cluster, _) = card_shop_and_bank(SUPPLY);
        cluster.keep(0, Provenance::Majority);
        cluster.commit(0, command).unwrap();
        cluster.archive_all(0);
        let Salvaged { ledger, report, .. } = cluster.salvage().unwrap();
        let account = ledger.shards()[0].account(1.into()).unwrap().unwrap();
        assert_eq!(((account.frozen, account.held), report.exposed.len()), (expected, 1));
    }
}

#[test]
fn a_salvage_of_the_largest_supply_finishes() {
    let (mut cluster, [card, shop, _]) = card_shop_and_bank(Amount::MAX.get());
    cluster.split();
    let reserve = AccountId::reserve(pny());
    let (lost, healthy, rider) =
        if cluster.groups[0].shard.serves(reserve.key()) { (0, 1, shop) } else { (1, 0, card) };
    cluster.keep(lost, Provenance::Minority);
    cluster.pay(lost, transfer(100, reserve, rider, 500).into());
    cluster.deliver(lost, healthy);
    cluster.pay(healthy, transfer(101, rider, reserve, 200).into());
    cluster.keep(healthy, Provenance::Majority);
    let Salvaged { ledger, report, .. } = cluster.salvage().unwrap();
    assert_eq!((ledger.shards()[lost].balance(reserve), report.losses), (Amount::MAX.get() - 410, vec![]));
}

#[test]
fn a_key_does_not_pay_again_though_its_debit_and_the_file_with_its_credit_are_lost() {
    let (mut cluster, [card, shop, _]) = card_shop_and_bank(SUPPLY);
    cluster.split();
    cluster.keep(0, Provenance::Minority);
    let fare = |at| Instruction::from(Transfer { id: TransferId::new(at, 1), ..transfer(0, card, shop, 7) });
    let lost = fare(cluster.now.plus(Exposure::MAX_KEY_LEAD));
    cluster.pay(0, lost.clone());
    cluster.deliver(0, 1);
    cluster.archive_all(1);
    cluster.files.clear();
    cluster.keep(1, Provenance::Majority);
    let Salvaged { ledger, report, .. } = cluster.salvage().unwrap();
    assert!(!report.unreadable.is_empty());
    let (shard, later) = (&mut ledger.into_shards().remove(0), fare(Timestamp(cluster.now.0 + 16_000)));
    assert_eq!(retry(&mut cluster, shard, &lost), Err(Refusal::Undecided));
    assert!(matches!(retry(&mut cluster, shard, &later), Ok(Some((Outcome::Committed { .. }, false)))));
}

/// Their keys have one date, so nothing but the missing file could tell the two fares apart.
#[test]
fn a_missing_file_gives_a_surviving_payment_no_second_outcome_and_a_lost_one_no_second_credit() {
    for quiet_ms in [0, 11_000, 60_000] {
        let (mut cluster, [card, shop, _]) = card_shop_and_bank(SUPPLY);
        cluster.split();
        let fare = |it| Transfer { id: TransferId::new(cluster.now, it), ..transfer(0, card, shop, 1) };
        let [kept, lost] = [1, 2].map(fare).map(Instruction::from);
        cluster.pay(0, kept.clone());
        let first = cluster.sent.last().unwrap().1.unwrap().0;
        cluster.archive_all(0);
        cluster.deliver(0, 1);
        cluster.now.0 += quiet_ms;
        cluster.commit(0, Command::Open { account: under("0", 30), currency: pny() }).unwrap();
        cluster.keep(0, Provenance::Minority);
        let (survivor, transfer) = (cluster.copies().next().unwrap().shard, lost.transfer);
        let found = cluster.search(&survivor, Query::Outcome { payer: card, id: transfer.id });
        let Progress::Absent(unused) = found else { panic!("{found:?}") };
        let absence = unused.absence();
        cluster.commit(0, Command::pay(transfer, Payee::Holds(pny()), absence)).unwrap();
        cluster.deliver(0, 1);
        cluster.keep(1, Provenance::Majority);

        let files = std::mem::take(&mut cluster.files);
        let Salvaged { ledger, report, .. } = cluster.salvage().unwrap();
        cluster.files = files;
        let mut shards = ledger.into_shards();
        assert_eq!(retry(&mut cluster, &mut shards[0], &kept), Ok(Some((first, true))));
        assert_eq!(retry(&mut cluster, &mut shards[0], &lost), Err(Refusal::Undecided));
        assert_eq!((shards[0].balance(card), shards[1].balance(shop), report.unexplained[&pny()]), (9, 12, -1));
    }
}

#[test]
fn a_rebuilt_refund_whose_payment_cannot_be_read_gets_no_later_refund_rejected() {
    let (mut cluster, [card, shop, _]) = card_shop_and_bank(SUPPLY);
    let sale = transfer(100, shop, card, 10);
    cluster.pay(0, sale.into());
    cluster.split();
    cluster.archive_all(1);
    cluster.files.clear();
    cluster.keep(0, Provenance::Minority);
    let terms =
        Terms { refund_of: Some(sale.id), ..Terms::default() }.with(Rules { partial: true, ..Rules::default() });
    cluster.commit(0, after_sale(sale, 101, 3, terms.clone())).unwrap();
    cluster.deliver(0, 1);
    cluster.keep(1, Provenance::Majority);
    let (mut shard, mut later) =
        (cluster.salvage().unwrap().ledger.into_shards().remove(0), after_sale(sale, 0, 3, terms));
    let Command::Pay(payment) = &mut later else { unreachable!() };
    payment.transfer.id = TransferId::new(Timestamp(cluster.now.0 + 60_000), 1);
    shard.run(Command::Resume(card.key())).unwrap();
    assert_eq!(shard.run(later), Err(Refusal::Undecided));
}

#[test]
fn a_rebuilt_refund_leaves_the_rest_of_a_payment_that_is_lost() {
    let (mut cluster, [card, shop, _]) = card_shop_and_bank(SUPPLY);
    let (customer, partial) = (under("0", 30), Rules { partial: true, ..Rules::default() });
    cluster.commit(0, Command::Open { account: customer, currency: pny() }).unwrap();
    cluster.pay(0, transfer(99, AccountId::reserve(pny()), customer, 10).into());
    cluster.split();
    cluster.keep(0, Provenance::Minority);
    // Only the credit of the refund's fee survives.
    let (sale, fees) = (transfer(100, customer, card, 8), vec![Fee { to: shop, amount: Amount::MIN }]);
    let terms = Terms { refund_of: Some(sale.id), fees, ..Terms::default() }.with(partial);
    let refund = |id, amount| {
        let Command::Pay(refund) = after_sale(sale, id, amount, terms.clone()) else { unreachable!() };
        let manner = Manner { keeps_breakdown: true, refunded_amount: Some(sale.amount), ..Manner::default() };
        let mut details = Details { manner, ..refund.details().unwrap().clone() };
        details.findings.fee_payees = vec![Payee::Holds(pny())];
        Command::Pay(Payment::new(refund.transfer, refund.payee(), details))
    };
    cluster.pay(0, sale.into());
    cluster.commit(0, refund(101, 1)).unwrap();
    cluster.deliver(0, 1);
    cluster.keep(1, Provenance::Majority);
    let shard = &mut cluster.salvage().unwrap().ledger.into_shards().remove(0);
    shard.run(Command::Resume(card.key())).unwrap();
    assert_eq!(send(shard, payment(&sale.into())), Ok((false, 0, 0)));
    let answers = [(101, 1), (102, 8), (103, 7)].map(|(id, amount)| send(shard, refund(id, amount)));
    assert_eq!(answers, [Ok((true, 0, 7)), Err(Rejection::RefundExceedsPayment), Ok((false, 0, 0))]);
}

#[test]
fn a_missing_file_of_a_shard_with_no_replica_is_named() {
    let (mut cluster, [card, shop, _]) = card_shop_and_bank(SUPPLY);
    cluster.archive_all(0);
    cluster.remnants.clear();
    cluster.keep(0, Provenance::Past);
    let older = Vec::from_iter(cluster.files.keys().copied());
    for id in [100, 101] {
        cluster.files.retain(|file, _| older.contains(file));
        cluster.pay(0, Transfer { id: TransferId::new(cluster.now, id), ..transfer(0, card, shop, 1) }.into());
        cluster.archive_all(0);
    }
    assert_eq!(cluster.groups[0].shard.balance(shop), 12);
    assert!(!cluster.salvage().unwrap().report.unreadable.is_empty(), "the file is not named");
}

#[test]
fn the_last_name_of_a_cap_counts_a_rebuilt_payment() {
    let fare = |id, name: &str| {
        let cap = Some(Cap { name: name.parse().unwrap(), period: 1, max: 1.try_into().unwrap() });
        from_the_card(id, 1, false, Rules { cap, ..Rules::default() })
    };
    let shard = &mut with_rebuilt(vec![], vec![fare(2, "day")]);
    (10..25).for_each(|id| _ = send(shard, fare(id, &format!("other{id}"))).unwrap());
    complete(shard, fare(2, "day")).unwrap();
    assert_eq!(send(shard, fare(3, "day")), Err(Rejection::CapExceeded), "the cap has not counted it");
}

#[test]
fn a_cap_counts_each_of_many_rebuilt_payments_once_in_any_order() {
    let cap = Some(Cap { name: "day".parse().unwrap(), period: 1, max: 401.try_into().unwrap() });
    let fare = |id| from_the_card(id, 1, false, Rules { cap: cap.clone(), ..Rules::default() });
    let shard = &mut with_rebuilt(vec![], vec![fare(2)]);
    let instruction = instruction_of(fare(2));
    let mut debit = Box::new(shard.remembered_outcome(instruction.transfer.from, instruction.transfer.id).unwrap());
    for step in 0..800 {
        let Fact::Debited(entry, _) = &mut debit.fact else { unreachable!() };
        entry.sequence = step * 173 % 400;
        shard.run(Command::CompleteRebuilt { instruction: instruction.clone(), debit: debit.clone() }).unwrap();
    }
    assert_eq!([3, 4].map(|id| send(shard, fare(id))), [Ok((false, 0, 0)), Err(Rejection::CapExceeded)]);
}

#[test]
fn after_the_pause_a_rebuilt_key_closes_no_account_with_money_and_ends_no_later_hold() {
    let (card, shard) = (under("0", 0), &mut with_rebuilt(vec![], vec![from_the_card(2, 7, false, Rules::default())]));
    assert_eq!(complete(shard, closing(2)), Err(Rejection::IdempotencyConflict));
    let id = TransferId::new(Timestamp(NOW.0 + 3_600_000), 1);
    send(
        shard,
        payment(&Hold { id, account: card, amount: Amount::MIN, expires_in: 86_400.try_into().unwrap() }.into()),
    )
    .unwrap();
    let terms = Terms { hold: Some(HoldTerm::Capture(id)), ..Terms::default() };
    _ = complete(shard, after_sale(transfer(1, under("1", 0), card, 10), 2, 7, terms));
    assert!(shard.has_open_hold(card, id));
}

/// The card has refunded a sale under the key 101. Its shard is lost, and so is the file with the credit. Gives that shard, and the sale.
fn with_an_undecided_refund() -> (Cluster, Shard, Transfer) {
    let (mut cluster, [card, shop, _]) = card_shop_and_bank(SUPPLY);
    let sale = transfer(100, shop, card, 5);
    cluster.pay(0, sale.into());
    cluster.split();
    cluster.keep(0, Provenance::Minority);
    cluster.commit(0, after_sale(sale, 101, 5, Terms { refund_of: Some(sale.id), ..Terms::default() })).unwrap();
    cluster.deliver(0, 1);
    cluster.archive_all(1);
    cluster.files.clear();
    cluster.keep(1, Provenance::Majority);
    let mut shard = cluster.salvage().unwrap().ledger.into_shards().remove(0);
    shard.run(Command::Resume(card.key())).unwrap();
    (cluster, shard, sale)
}

#[test]
fn a_payment_that_an_undecided_key_may_have_refunded_is_not_refunded_again() {
    let (cluster, mut shard, sale) = with_an_undecided_refund();
    let mut again = after_sale(sale, 0, 5, Terms { refund_of: Some(sale.id), ..Terms::default() });
    let Command::Pay(payment) = &mut again else { unreachable!() };
    payment.transfer.id = TransferId::new(Timestamp(cluster.now.0 + 60_000), 1);
    assert_eq!(shard.run(again), Err(Refusal::Undecided));
}

#[test]
fn a_look_up_calls_neither_an_undecided_key_unused_nor_its_payment_unrefunded() {
    let (mut cluster, shard, sale) = with_an_undecided_refund();
    let key = Query::Outcome { payer: sale.to, id: transfer(101, sale.to, sale.from, 5).id };
    for query in [key, Query::RefundMark { refunder: sale.to, payer: sale.from, id: sale.id }] {
        assert!(matches!(cluster.search(&shard, query), Progress::Undecided(_)), "{query:?}");
    }
}

/// The card pays a neighbour in its shard, under a key that an operator has admitted in format 5.
fn admitted(id: u64, amount: u64, terms: Terms) -> Command {
    let instruction = Instruction { transfer: transfer(id, under("0", 0), under("0", 1), amount), terms };
    payment_as(&instruction, Manner { passes_pause: true, ..Manner::default() })
}

#[test]
fn an_admitted_payment_passes_its_sequence_number_and_a_hold_that_has_ended_but_none_that_is_yet_to_open() {
    let sequence = paused_with_rebuilt(vec![], vec![]).account(under("0", 0)).unwrap().unwrap().sequence;
    let conditional = Terms::default().with(Rules { if_sequence: Some(sequence), ..Rules::default() });
    let (id, account) = (TransferId::new(NOW, 9), under("0", 0));
    let hold = Hold { id, account, amount: 5.try_into().unwrap(), expires_in: Lifetime::MAX };
    let open = payment_as(&hold.into(), Manner { passes_pause: true, ..Manner::default() });
    let capture = Terms { hold: Some(HoldTerm::Capture(id)), ..Terms::default() };
    let ruled_capture = capture.clone().with(Rules { up_to: true, ..Rules::default() });
    let freeze = Command::SetFrozen(SetFrozen { account: under("0", 0), frozen: true, version: 0, nonce: 1 });
    for terms in [conditional, capture, ruled_capture] {
        let shard = &mut paused_with_rebuilt(vec![], vec![from_the_card(3, 1, false, Rules::default())]);
        if terms.hold.is_some() {
            assert_eq!(shard.run(admitted(2, 5, terms.clone())), Err(Refusal::OutOfTurn(Rejection::HoldNotOpen)));
            for command in [open.clone(), Command::ReleaseHold { account, id }, freeze.clone()] {
                shard.run(command).unwrap();
            }
        }
        assert_eq!(send(shard, admitted(2, 5, terms.clone())), Ok((false, 0, 0)));
        shard.run(Command::Resume(Key(0))).unwrap();
        assert!(send(shard, admitted(4, 5, terms)).is_err(), "an admission has outlasted the pause");
    }
}

#[test]
fn an_ended_hold_takes_an_admitted_capture_past_a_freeze_only_by_its_own_amount() {
    let (id, account) = (TransferId::new(NOW, 9), under("0", 0));
    let hold = Hold { id, account, amount: 5.try_into().unwrap(), expires_in: Lifetime::MAX };
    let capture = Terms { hold: Some(HoldTerm::Capture(id)), ..Terms::default() };
    // The card has 20.
    for (spent, paid) in [(1, 5), (17, 3)] {
        let freeze = Command::SetFrozen(SetFrozen { account, frozen: true, version: 0, nonce: 1 });
        let kept = vec![
            payment(&hold.into()),
            Command::ReleaseHold { account, id },
            admitted(3, spent, Terms::default()),
            freeze,
        ];
        let shard = &mut paused_with_rebuilt(kept, vec![]);
        assert_eq!(shard.run(admitted(2, 6, capture.clone())), Err(Refusal::OutOfTurn(Rejection::AccountFrozen)));
        let up_to = capture.clone().with(Rules { up_to: true, ..Rules::default() });
        assert_eq!(send(shard, admitted(2, 15, up_to)), Ok((false, 15 - paid, 0)));
    }
}

#[test]
fn an_admitted_payment_whose_money_a_rebuilt_one_has_taken_is_paid_after_the_lost_top_up() {
    let top_up = Instruction::from(transfer(3, under("0", 1), under("0", 0), 10));
    let first = admitted(2, 10, Terms::default());
    let lost = vec![first.clone(), payment(&top_up), from_the_card(4, 20, false, Rules::default())];
    let shard = &mut paused_with_rebuilt(vec![], lost);
    assert!(matches!(shard.run(first.clone()), Err(Refusal::OutOfTurn(Rejection::InsufficientFunds { .. }))));
    send(shard, payment_as(&top_up, Manner { passes_pause: true, ..Manner::default() })).unwrap();
    assert_eq!((send(shard, first), shard.balance(under("0", 0))), (Ok((false, 0, 0)), 0));
}

#[test]
fn a_second_salvage_leaves_the_first_ones_keys_undecided_and_credits_none_again() {
    let (mut cluster, [card, ..]) = card_shop_and_bank(SUPPLY);
    let [shop, bank] = [under("10", 30), under("11", 30)];
    [shop, bank].into_iter().for_each(|account| _ = cluster.commit(0, Command::Open { account, currency: pny() }));
    cluster.split();
    cluster.begin_with(1, None);
    while cluster.groups[1].shard.giving().is_some() {
        cluster.hand_off(1);
    }
    cluster.keep(0, Provenance::Minority);
    let terms = Terms { fees: vec![Fee { to: bank, amount: Amount::MIN }], ..Terms::default() };
    cluster.manner = manners()[1];
    cluster.pay(0, Instruction { transfer: transfer(100, card, shop, 7), terms });
    (1..3).for_each(|group| cluster.deliver(0, group));
    cluster.archive_all(1);
    (1..3).for_each(|group| cluster.keep(group, Provenance::Majority));
    let files = std::mem::take(&mut cluster.files);
    let first = cluster.salvage().unwrap();

    // The file is back, in what is now the ancestor's archive.
    (cluster.inherited, cluster.files) = (files.keys().copied().collect(), files);
    let Salvaged { ledger, report, .. } = cluster.salvage_again(first.ledger.into_shards());
    assert_eq!(ledger.shards()[1].balance(shop), 7);
    assert_eq!(report.exposed[0].undecided_before, first.report.exposed[0].undecided_before);
}

#[test]
fn a_salvages_cut_is_after_the_backups_though_no_replica_is_left() {
    let mut cluster = Cluster::new(0, SUPPLY);
    cluster.commit(0, Command::Cut(3 * BACKUP_CUT_STRIDE)).unwrap();
    cluster.remnants.clear();
    cluster.keep(0, Provenance::Past);
    assert!(cluster.salvage().unwrap().cut > 3 * BACKUP_CUT_STRIDE);
}

/// No replica has logged a roll's cut if its shard was idle, nor a later one if every node has since restarted.
#[test]
fn a_rolled_backup_displaces_no_replica_that_is_as_late() {
    for (provenance, pays) in
        [(Provenance::Majority, false), (Provenance::Majority, true), (Provenance::Minority, true)]
    {
        let mut cluster = Cluster::new(0, SUPPLY);
        cluster.commit(0, Command::BeginEra(1)).unwrap();
        let mut shard = cluster.groups[0].shard.duplicate();
        cluster.groups[0].log.push((Timestamp(0), Command::Cut(640)));
        cluster.remnants.clear();
        cluster.keep(0, Provenance::Past);
        if pays {
            cluster.now.0 += 1000;
            shard.apply(cluster.now, payment(&transfer(100, 1.into(), 2.into(), 3).into())).unwrap();
        }
        cluster.restored.push(Remnant { shard, tail: vec![], provenance });
        let Salvaged { ledger, report, .. } = cluster.salvage().unwrap();
        assert_eq!(ledger.shards()[0].balance(2.into()), if pays { 13 } else { 10 });
        assert_eq!(report.exposed.is_empty(), provenance == Provenance::Majority);
    }
}

#[test]
fn a_replayed_freeze_is_an_event_though_every_surviving_state_is_from_before_the_feed() {
    let Salvaged { ledger, .. } = salvaged_from_era_0(vec![], vec![Command::BeginEra(1), set_frozen(true)]);
    let unfrozen = salvaged_from_era_0(vec![], vec![Command::BeginEra(1)]).ledger;
    assert_eq!(ledger.shards()[0].records(), unfrozen.shards()[0].records() + 1);
}

#[test]
fn a_second_salvages_pause_lets_no_key_that_the_first_has_rebuilt_close_an_account_with_money() {
    for is_resumed in [false, true] {
        let (mut cluster, [card, shop, _]) = card_shop_and_bank(SUPPLY);
        cluster.split();
        cluster.keep(0, Provenance::Minority);
        let fare = transfer(100, card, shop, 7);
        cluster.pay(0, fare.into());
        cluster.deliver(0, 1);
        cluster.keep(1, Provenance::Majority);
        let mut shards = cluster.salvage().unwrap().ledger.into_shards();
        if is_resumed {
            shards[0].apply(cluster.now, Command::Resume(card.key())).unwrap();
        }
        let shard = &mut cluster.salvage_again(shards).ledger.into_shards().remove(0);
        let closing = payment(&Closing { id: fare.id, account: card, sweep_to: shop }.into());
        assert_eq!(complete(shard, closing).is_err(), is_resumed);
    }
}

#[test]
fn a_merged_shard_tells_each_halfs_own_cut() {
    let (mut cluster, _) = card_shop_and_bank(SUPPLY);
    cluster.split();
    cluster.commit(1, Command::Open { account: under("1", 40), currency: pny() }).unwrap();
    let cuts = [0, 1].map(|group| {
        let shard = &mut cluster.groups[group].shard;
        shard.end_feed(7);
        (shard.served().unwrap().last(), shard.present())
    });
    cluster.begin_with(1, cluster.groups[0].shard.marker());
    while cluster.groups[0].shard.served() != Some(Prefix::ROOT) {
        cluster.hand_off(1);
    }
    let told = [Key(0), Key(1 << 63)].map(|first| {
        let keys = KeyRange { first, last: Key(u64::MAX) };
        let stretch = Stretch { keys, since: FeedTime::START, until: FeedTime::START, head: None };
        let answer =
            cluster.groups[0].shard.read_feed(FeedQuery { cluster: 7, stretch, want: Want::Present }, 9, &mut 0);
        let FeedProgress::Done(FeedAnswer::Present(present)) = answer else { panic!("no present") };
        (present.last, present.shared)
    });
    assert_eq!(told, cuts);
}

fn closing_to(sweep: Transfer) -> Instruction {
    Closing { id: sweep.id, account: sweep.from, sweep_to: sweep.to }.into()
}

#[test]
fn a_closed_accounts_rebuilt_sweep_has_the_terms_that_it_first_had() {
    let (mut cluster, [card, shop, _]) = card_shop_and_bank(SUPPLY);
    cluster.pay(0, closing_to(transfer(100, card, shop, 10)));
    cluster.pay(0, transfer(101, shop, card, 3).into());
    cluster.split();
    cluster.keep(0, Provenance::Minority);
    let sweep = transfer(102, card, shop, 3);
    cluster.pay(0, closing_to(sweep));
    cluster.deliver(0, 1);
    cluster.keep(1, Provenance::Majority);
    let shard = &mut cluster.salvage().unwrap().ledger.into_shards().remove(0);
    let [first, rebuilt] = [&cluster.groups[0].shard, shard].map(|it| it.remembered_outcome(card, sweep.id).unwrap());
    assert!(rebuilt.is_rebuilt());
    assert_eq!((rebuilt.transfer, rebuilt.terms), (first.transfer, first.terms));
    let (retry, replay) = (payment(&closing_to(sweep)), Ok((true, Amount::MAX.get() - 3, 0)));
    assert_eq!([send(shard, retry.clone()), complete(shard, retry)], [replay; 2]);
}

#[test]
fn a_rebuilt_payment_that_is_no_sweep_shows_that_a_tails_closing_was_overwritten() {
    let overwritten = payment(&closing_to(transfer(2, under("0", 0), under("0", 1), 20)));
    let shard = with_rebuilt(vec![overwritten], vec![from_the_card(3, 4, true, Rules::default())]);
    let card = shard.account(under("0", 0)).unwrap().unwrap();
    assert_eq!((card.closed, card.balance), (false, 16));
}

#[test]
fn a_closing_from_beyond_a_missing_file_comes_after_that_files_rebuilt_payments() {
    // After a fare of 10 there is nothing to sweep.
    for amount in [7, 10] {
        let (mut cluster, [card, shop, _]) = card_shop_and_bank(SUPPLY);
        cluster.archive_all(0);
        cluster.split();
        cluster.keep(0, Provenance::Minority);
        let [fare, sweep] = [0, 1].map(|ms| Transfer {
            id: TransferId::new(Timestamp(cluster.now.0 + ms), 1),
            ..transfer(0, card, shop, amount)
        });
        let older = cluster.files.clone();
        for request in [fare.into(), closing_to(sweep)] {
            cluster.files = older.clone();
            cluster.pay(0, request);
            cluster.archive_all(0);
        }
        cluster.deliver(0, 1);
        cluster.keep(1, Provenance::Majority);
        let (ledger, mut collecting) = (cluster.salvage().unwrap().ledger, Collecting::default());
        while collecting.step(&ledger.shards()[0], 8) {}
        let records = Vec::from_iter(collecting.contents.rows().map(|it| &it.record).filter(|it| it.account() == card));
        let paid = records.iter().position(|it| it.is_rebuilt() && it.request() == fare.into());
        assert!(paid.is_some() && paid < records.iter().position(|it| it.fact == Fact::Closed), "{records:?}");
    }
}

/// The same evidence, if the clocks were right and the hold's minute had passed before the salvage.
#[test]
#[should_panic(expected = "is held for its whole lifetime again")]
fn known_bug_1031_a_hold_that_only_history_has_is_not_held_beyond_its_lifetime() {
    let salvaged = salvaged(vec![], vec![], vec![vec![(1, hold_and_release().0)]]);
    let ages = Vec::from_iter(salvaged.ledger.shards()[0].timed_holds(None).map(|it| it.age.as_millis()));
    assert_ne!(ages, [0], "its money is held for its whole lifetime again");
}

/// Bug 2147. Two accounts pay one unit back and forth, in shards whose clocks are 50 ms apart. Each file comes twice, and the archive
/// lacks the last debit.
#[test]
fn lost_payments_are_put_in_order_with_memory_that_does_not_grow_with_their_number() {
    const PAYMENTS: u64 = 10_000;
    let record = |number: u64, is_debit| {
        let (from, to) = (1 + number % 2, 2 - number % 2);
        let entry = Entry { currency: "PNY".parse().unwrap(), sequence: number + 1, balance: 0 };
        let (account, fact) = if is_debit { (from, Fact::Debited(entry, None)) } else { (to, Fact::Credited(entry)) };
        let transfer = transfer(number as _, u128::from(from).into(), u128::from(to).into(), 1);
        Record::new(Timestamp(number + 50 * account), transfer, fact)
    };
    let (mut order, mut given, mut heaviest) = (CausalOrder::default(), Vec::new(), 0);
    for first in (0..PAYMENTS).step_by(100) {
        for complete in [first, first + 100] {
            let records = (first..first + 100).flat_map(|number| [record(number, true), record(number, false)]);
            let records = records.filter(|it| *it != record(PAYMENTS - 1, true));
            let file =
                WholeFile { era: 1, mark: first, rows: records.map(|record| Row { record, previous: None }).collect() };
            given.extend(order.add(file, FeedTime::new(1, Timestamp(complete + 50))));
            heaviest = heaviest.max(order.weight());
        }
    }
    given.extend(order.finish());
    assert!(given.into_iter().eq((0..PAYMENTS).map(|number| record(number, number < PAYMENTS - 1))));
    assert!(heaviest < 1000, "it has held {heaviest}");
}

/// Bug 2640. The upper half is merged, pays, and is split off again to a group that is lost before it has shipped anything.
#[test]
fn the_trail_of_a_group_that_was_merged_away_hides_no_later_one() {
    let (payer, payee) = (under("1", 0), under("1", 1));
    let mut giver = funded(&[payer, payee]);
    let mut upper = split(&mut giver, 2);
    let stale = Remnant { shard: upper.duplicate(), tail: vec![], provenance: Provenance::Past };
    merge(upper, &mut giver);
    giver.pay(transfer(100, payer, payee, 7)).unwrap();
    let shipped = vec![giver.duplicate()];
    split(&mut giver, 3);

    let restored = vec![stale, Remnant { shard: giver, tail: vec![], provenance: Provenance::Majority }];
    let mut cluster = Cluster { remnants: vec![], restored, shipped, ..Cluster::new(0, SUPPLY) };
    let Salvaged { ledger, .. } = cluster.salvage().unwrap();
    assert_eq!(ledger.owner(payer).balance(payer), 93, "a payment that was shipped is lost");
}
