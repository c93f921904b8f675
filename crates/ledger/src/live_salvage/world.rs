//! Random histories of payments, handoffs, lost majorities, their return, and salvages.
//!
//! A group is one state machine, and one replica that lags. Any message may be lost, repeated, reordered, or given to any group.

use std::collections::{BTreeMap, BTreeSet};

use rand::{Rng, SeedableRng, rngs::SmallRng, seq::IndexedRandom};

use super::{
    DEPTH, NOW, Rule, SECRET, buckets, currency,
    judge::{Verdict, demand, judge},
    member::Member,
    rebuild::rebuild,
};
use crate::*;

const STEPS: usize = 1500;
/// So many messages are in the network, and a new one takes the place of any.
const MAX_MESSAGES: usize = 48;

struct Group {
    member: Member,
    laggard: Option<Member>,
    has_majority: bool,
    was_lost: bool,
    is_deleted: bool,
}

#[derive(Default)]
struct Salvage {
    invited: BTreeSet<usize>,
    cut: BTreeMap<usize, Member>,
}

struct World<'a> {
    rng: SmallRng,
    without: &'a [Rule],
    accounts: Vec<AccountId>,
    groups: Vec<Group>,
    messages: Vec<(u64, Command)>,
    /// They stay in the network for ever.
    invitations: Vec<(usize, u64)>,
    /// Gossip, which knows no generations.
    markers: Vec<Marker>,
    /// The handoffs whose receivers have answered, which a giver waits for before it seals.
    expected: BTreeSet<Handoff>,
    backup: Vec<Member>,
    salvage: Option<Salvage>,
    /// The latest generation, the fence's, and the earliest whose leases may still run.
    generation: u64,
    fence: u64,
    leased: u64,
    unstarted: Vec<Member>,
    owed: Vec<Transfer>,
    serial: u64,
    seen: Vec<&'static str>,
}

/// Gives the events of note, or the first breach.
pub fn run(seed: u64, without: &[Rule]) -> Result<Vec<&'static str>, &'static str> {
    let mut world = World::new(seed, without);
    let losses = world.rng.random_range(1..12);
    for _ in 0..STEPS {
        world.step(losses)?;
        world.check_owners()?;
    }
    world.settle()?;
    let living = Vec::from_iter(world.electable().into_iter().map(|it| &world.groups[it].member));
    judge(&living, &world.owed)?;
    Ok(world.seen)
}

impl<'a> World<'a> {
    fn new(seed: u64, without: &'a [Rule]) -> World<'a> {
        let under = |bucket: Prefix| (1..).map(AccountId::from).find(|id| bucket.contains(id.key())).unwrap();
        let mut accounts = Vec::from_iter(buckets().map(under));
        let mut root = Member { shard: Shard::root(GroupId(1), DEPTH, SECRET), generation: 0 };
        root.run(Command::Issue { currency: currency(), supply: 200.try_into().unwrap() }).unwrap();
        for &account in &accounts {
            root.run(Command::Open { account, currency: currency() }).unwrap();
        }
        accounts.push(AccountId::reserve(currency()));
        let mut world = World {
            rng: SmallRng::seed_from_u64(seed),
            without,
            accounts,
            groups: Vec::new(),
            messages: Vec::new(),
            invitations: Vec::new(),
            markers: Vec::new(),
            expected: BTreeSet::new(),
            backup: vec![root.copy()],
            salvage: None,
            generation: 0,
            fence: 0,
            leased: 0,
            unstarted: Vec::new(),
            owed: Vec::new(),
            serial: 1,
            seen: Vec::new(),
        };
        world.add(root, false);
        world
    }

    fn add(&mut self, member: Member, was_lost: bool) {
        self.groups.push(Group { member, laggard: None, has_majority: true, was_lost, is_deleted: false });
    }

    fn those(&self, fits: impl Fn(&Group) -> bool) -> Vec<usize> {
        (0..self.groups.len()).filter(|&it| !self.groups[it].is_deleted && fits(&self.groups[it])).collect()
    }

    /// The groups that a survey finds.
    fn electable(&self) -> Vec<usize> {
        self.those(|it| it.has_majority && it.member.generation >= self.fence)
    }

    fn check_owners(&self) -> Verdict {
        let answering = self.those(|it| it.member.generation >= self.leased);
        let served = Vec::from_iter(answering.iter().filter_map(|&it| self.groups[it].member.shard.served()));
        let overlap = (0..served.len()).any(|it| served[..it].iter().any(|other| other.overlaps(served[it])));
        demand(!overlap, "two groups answer for one key")?;
        demand(answering.iter().all(|&it| !self.groups[it].member.shard.is_broken()), "a shard is broken")?;
        demand(self.those(|it| !it.was_lost && it.member.generation < self.fence).is_empty(), "a healthy shard stops")
    }

    /// A group with no majority is only out of the command's sight, and goes on with everything.
    fn step(&mut self, losses: u32) -> Verdict {
        let (is_any, fence) = (self.rng.random_bool(0.5), self.fence);
        let groups = self.those(|it| is_any || it.member.generation >= fence);
        let Some(&at) = groups.choose(&mut self.rng) else { return self.operate() };
        match self.rng.random_range(0..100) {
            0..18 => self.pay(at),
            18..28 => self.deliveries(at).into_iter().for_each(|it| self.send(at, it)),
            28..58 => {
                for _ in 0..6 {
                    if let Some((generation, command)) = self.messages.choose(&mut self.rng).cloned()
                        && let Some(answer) = self.receive(at, generation, command)
                    {
                        self.send(at, answer);
                    }
                }
            }
            58..63 => self.begin(at),
            63..77 => self.drive(at).into_iter().for_each(|it| self.send(at, it)),
            77..79 => self.abort(at),
            // A condemned group seldom hears the gossip that would delete it.
            79..85 if self.groups[at].member.generation >= fence || self.rng.random_bool(0.3) => self.gossip(at),
            85..87 => self.groups[at].laggard = Some(self.groups[at].member.copy()),
            87 if self.rng.random_ratio(losses, 12) => {
                (self.groups[at].has_majority, self.groups[at].was_lost) = (false, true);
                self.groups[at].laggard.take_if(|_| self.rng.random_bool(0.3));
            }
            88 => self.groups[at].has_majority = true,
            89..94 => self.operate()?,
            94.. => {
                let recent = &self.invitations[self.invitations.len().saturating_sub(16)..];
                let mut chosen = Vec::from_iter(recent.choose_multiple(&mut self.rng, 6).copied());
                chosen.extend(self.invitations.choose(&mut self.rng));
                chosen.into_iter().for_each(|(at, generation)| self.enter(at, generation));
            }
            _ => {}
        }
        self.publish(at);
        Ok(())
    }

    fn publish(&mut self, at: usize) {
        let marker = self.groups[at].member.shard.marker().filter(|it| !self.markers.contains(it));
        self.markers.extend(marker);
    }

    fn pay(&mut self, at: usize) {
        let member = &mut self.groups[at].member;
        let payers = Vec::from_iter(self.accounts.iter().filter(|it| member.shard.serves(it.key())));
        let Some(&&from) = payers.choose(&mut self.rng) else { return };
        self.serial += 1;
        let (id, to) =
            (TransferId::new(Timestamp(NOW.0 + self.serial), 0), *self.accounts.choose(&mut self.rng).unwrap());
        let transfer = Transfer { id, from, to, amount: self.rng.random_range(1..30u64).try_into().unwrap() };
        let paid = member.run(Command::Pay { transfer, payee: Payee::Holds(currency()), absence: Absence::default() });
        if !matches!(paid, Ok(Applied::Paid { outcome: Outcome::Committed { .. }, .. })) {
            return;
        }
        if member.generation < self.fence {
            return self.seen.push("payments in condemned groups");
        }
        self.owed.push(transfer);
        if self.salvage.is_some() || self.leased < self.fence {
            self.seen.push("payments during a salvage");
        }
    }

    fn send(&mut self, from: usize, command: Command) {
        if self.messages.len() == MAX_MESSAGES {
            self.messages.swap_remove(self.rng.random_range(0..MAX_MESSAGES));
        }
        self.messages.push((self.groups[from].member.generation, command));
    }

    fn deliveries(&self, at: usize) -> Vec<Command> {
        let shard = &self.groups[at].member.shard;
        let deliveries = shard.outboxes().filter(|(_, outbox)| outbox.len() > 0).map(|(stream, outbox)| {
            let (receipts, terms) = (outbox.after(0).copied().collect(), BTreeMap::new());
            let delivery = Delivery { stream, prefix: Prefix::ROOT, after: 0, through: outbox.last(), receipts, terms };
            Command::Deliver(delivery.into())
        });
        deliveries.chain(shard.drained_streams().map(|it| Command::Level(vec![it]))).collect()
    }

    /// Gives the answer, if there is one.
    fn receive(&mut self, at: usize, generation: u64, command: Command) -> Option<Command> {
        match (self.groups[at].member.receive(generation, command.clone(), self.without).ok()?, command) {
            (Applied::Delivered(part), Command::Deliver(delivery)) => {
                let credited = delivery.receipts.iter().filter(|it| part.contains(it.to.key()));
                let numbers = Vec::from_iter(credited.map(|it| it.number));
                return (!numbers.is_empty()).then_some(Command::Acknowledge { stream: delivery.stream, numbers });
            }
            (applied, Command::Handoff(step)) => match (*step, applied) {
                (Step::Expect(handoff), _) => _ = self.expected.insert(handoff),
                (Step::Import { handoff, .. }, Applied::Done) => {
                    self.seen.push(if handoff.is_split() { "splits" } else { "merges" })
                }
                _ => {}
            },
            _ => {}
        }
        None
    }

    fn begin(&mut self, at: usize) {
        let group = &mut self.groups[at];
        let Some(giver) = group.member.shard.marker() else { return };
        self.serial += 1;
        let sibling =
            self.markers.iter().rfind(|it| giver.prefix.is_upper() && giver.prefix.sibling() == Some(it.prefix));
        let sibling = sibling.filter(|_| self.rng.random_bool(0.7));
        let id = GroupId(self.serial);
        let handoff = Handoff { giver, receiver: sibling.map_or(Receiver::New(id), |&it| Receiver::Sibling(it)) };
        if group.member.run(Step::Begin { handoff, address: Default::default() }).is_ok() && handoff.is_split() {
            let (generation, was_lost) = (group.member.generation, group.was_lost);
            self.add(Member { shard: Shard::waiting(handoff, DEPTH, SECRET), generation }, was_lost);
        }
    }

    /// Takes the giver's next step, and gives what it sends.
    fn drive(&mut self, at: usize) -> Vec<Command> {
        let member = &mut self.groups[at].member;
        let Some(giving) = member.shard.giving() else { return Vec::new() };
        let handoff = giving.handoff();
        if !self.expected.contains(&handoff) {
            return vec![Step::Expect(handoff).into()];
        }
        let pack = Step::Pack { handoff, imported: 0, records: u32::MAX };
        _ = member.run(if giving.is_packed() { Step::Seal(handoff) } else { pack });
        let parcels = member.shard.giving().unwrap().parcels().iter().cloned();
        parcels.map(|parcel| Step::Import { handoff, parcel }.into()).collect()
    }

    fn abort(&mut self, at: usize) {
        let member = &mut self.groups[at].member;
        if let Some(giving) = member.shard.giving() {
            _ = member.run(Step::Abort(giving.handoff()));
        }
    }

    fn gossip(&mut self, at: usize) {
        let group = &mut self.groups[at];
        for &marker in &self.markers {
            _ = group.member.run(Step::Discard(marker));
            group.is_deleted |= group.member.shard.is_superseded_by(marker);
        }
    }

    fn enter(&mut self, at: usize, generation: u64) {
        let group = &mut self.groups[at];
        if !group.is_deleted
            && let Some(copy) = group.member.enter(generation, self.without)
            && let Some(salvage) = self.salvage.as_mut().filter(|_| generation == self.generation && group.has_majority)
        {
            salvage.cut.insert(at, copy);
        }
    }

    /// Takes the command's next step.
    fn operate(&mut self) -> Verdict {
        if self.leased < self.fence {
            self.leased = self.fence;
            self.start_groups();
            return Ok(());
        }
        let found = self.electable();
        let Some(mut salvage) = self.salvage.take() else {
            let lost = self.those(|it| !it.has_majority && it.member.generation >= self.fence);
            // Two generations exchange no credits, so a salvage that has begun must end.
            if !lost.is_empty() || self.generation > self.fence {
                (self.salvage, self.generation) = (Some(Salvage::default()), self.generation + 1);
            }
            return Ok(());
        };
        let new = Vec::from_iter(found.iter().filter(|&&it| salvage.invited.insert(it)));
        self.invitations.extend(new.iter().map(|&&it| (it, self.generation)));
        let awaited = Vec::from_iter(salvage.invited.iter().copied().filter(|it| !salvage.cut.contains_key(it)));
        let is_silent = |at: &usize| !found.contains(at) || self.groups[*at].member.generation == self.generation;
        if awaited.iter().any(is_silent) && !self.without.contains(&Rule::Restart) {
            self.seen.push("restarts");
        } else if awaited.iter().all(is_silent) {
            self.close(salvage.cut.into_values().collect());
        } else {
            self.salvage = Some(salvage);
        }
        self.check_owners()
    }

    /// Raises the fence, and rebuilds what the cut lacks.
    fn close(&mut self, mut cut: Vec<Member>) {
        let mut remnants = std::mem::take(&mut self.backup);
        for at in self.those(|it| (self.fence..self.generation).contains(&it.member.generation)) {
            let group = &mut self.groups[at];
            remnants.extend(group.laggard.take());
            self.seen.push(match (group.member.shard.giving(), group.member.shard.taking()) {
                (Some(giving), _) if giving.is_sealed() => "condemned after its seal",
                (Some(_), _) => "condemned before its seal",
                (_, Some(_)) => "condemned as a receiver",
                _ => "condemned in no handoff",
            });
        }
        self.fence = self.generation;
        let plan = rebuild(&cut, &Vec::from_iter(&remnants), self.fence, self.without);
        for &(place, marker) in &plan.sources {
            let mut member = cut.iter_mut().chain(&mut remnants).nth(place).unwrap().copy();
            plan.complete(&mut member, marker, &mut self.seen);
            self.owed.retain(|it| !marker.prefix.contains(it.from.key()));
            self.backup.push(member.copy());
            self.unstarted.push(member);
        }
        self.backup.extend(cut);
        self.seen.push("salvages");
        if self.without.contains(&Rule::Lease) {
            self.start_groups();
        }
    }

    fn start_groups(&mut self) {
        for member in std::mem::take(&mut self.unstarted) {
            self.add(member, false);
        }
    }

    /// Ends the salvages, and then lets the living groups talk with no loss.
    fn settle(&mut self) -> Verdict {
        for _ in 0..16 {
            self.operate()?;
            std::mem::take(&mut self.invitations).into_iter().for_each(|(at, generation)| self.enter(at, generation));
        }
        for _ in 0..4 {
            for from in self.electable() {
                self.abort(from);
                self.publish(from);
                self.gossip(from);
                for command in [self.drive(from), self.deliveries(from)].concat() {
                    for to in self.electable() {
                        self.receive(to, self.groups[from].member.generation, command.clone());
                    }
                }
            }
        }
        self.check_owners()
    }
}
