//! Explores `protocol` over a network that never forgets: a message that any group could ever have
//! sent can reach any group, any number of times, in any order.

mod protocol;
mod salvage;

use protocol::*;
use std::collections::{hash_map::DefaultHasher, HashMap, HashSet, VecDeque};
use std::hash::{Hash, Hasher};

#[derive(Clone, Hash)]
struct World {
    groups: Vec<Group>,
    begun: Vec<Handoff>,
    seen: Observed,
    /// The last (epoch, group) that served each key.
    owner: [(u8, u8); KEYS],
    /// Sorted positions in `Checker::messages`.
    network: Vec<u32>,
    salvage: salvage::Salvage,
}

type Step = (u8, Entry);

struct Checker {
    setup: Setup,
    messages: Vec<Entry>,
    positions: HashMap<Entry, u32>,
    can_finish: HashSet<u64>,
}

fn fingerprint(value: &impl Hash) -> u64 {
    let mut hasher = DefaultHasher::new();
    value.hash(&mut hasher);
    hasher.finish()
}

impl Checker {
    fn start(setup: &Setup) -> (Checker, World) {
        let mut checker =
            Checker { setup: setup.clone(), messages: vec![], positions: HashMap::new(), can_finish: HashSet::new() };
        let groups = setup.shards.iter().map(|&(keys, epoch)| Group::first(keys, epoch, setup.balances)).collect();
        let mut world = World {
            groups,
            begun: vec![],
            seen: Observed::default(),
            owner: [(0, 0); KEYS],
            network: vec![],
            salvage: salvage::Salvage::new(setup),
        };
        (0..setup.shards.len() as u8).for_each(|g| checker.publish(&mut world, g));
        (checker, world)
    }

    fn publish(&mut self, world: &mut World, g: u8) {
        let group = &world.groups[g as usize];
        each(group.serves).for_each(|k| world.owner[k] = (group.epoch, g));
        group.messages(g, &self.setup, &world.begun, &mut |message| {
            let position = *self.positions.entry(message).or_insert_with(|| {
                self.messages.push(message);
                self.messages.len() as u32 - 1
            });
            if let Err(at) = world.network.binary_search(&position) {
                world.network.insert(at, position);
            }
        });
    }

    /// Every entry that would change some group.
    fn steps(&self, world: &World) -> Vec<Step> {
        let setup = &self.setup;
        let mut anywhere: Vec<Entry> = world.network.iter().map(|&m| self.messages[m as usize]).collect();
        anywhere.push(Entry::Abort);
        anywhere.extend((setup.bug == Bug::DropOnTimeout).then_some(Entry::Timeout));
        for t in 0..setup.transfers.len() as u8 {
            anywhere.push(Entry::Pay(t));
            anywhere.extend(setup.forget_ids.then_some(Entry::Forget(t)));
            anywhere.extend((setup.bug == Bug::LocalSkipsCursor).then_some(Entry::CreditLocally(t)));
        }
        let mut steps =
            Vec::from_iter(salvage::acts(world, setup).into_iter().map(|(g, act)| (g, Entry::Salvage(act))));
        for (g, group) in (0..).zip(&world.groups).filter(|(_, group)| group.life != Life::Tombstone) {
            let (id, width, mut begins) = (world.begun.len() as u8, group.serves.count_ones(), vec![]);
            let moving = |keys| Marker { keys, epoch: group.epoch, group: g };
            if id < setup.handoffs && width > 1 {
                let half = moving(group.serves & group.serves << (width / 2));
                begins.push(Entry::Begin(Handoff { id, moving: half, to: world.groups.len() as u8, into: None }));
            }
            if id < setup.handoffs && width > 0 && group.serves.trailing_zeros() / width % 2 == 1 {
                begins.extend(anywhere.iter().filter_map(|entry| match *entry {
                    Entry::Seen(m) if m.keys == group.serves >> width => {
                        Some(Entry::Begin(Handoff { id, moving: moving(group.serves), to: m.group, into: Some(m) }))
                    }
                    _ => None,
                }));
            }
            for entry in anywhere.iter().chain(&begins) {
                let (mut after, mut seen) = (*group, world.seen);
                after.apply(g, entry, setup, &mut seen);
                if after != *group || seen != world.seen {
                    steps.push((g, *entry));
                }
            }
        }
        steps
    }

    fn take(&mut self, before: &World, (g, entry): Step) -> Result<World, &'static str> {
        let mut world = before.clone();
        world.groups[g as usize].apply(g, &entry, &self.setup, &mut world.seen);
        if let Entry::Salvage(act) = entry {
            salvage::take(&mut world, g, act, &self.setup);
        }
        if let Entry::Begin(h) = entry {
            world.begun.push(h);
            world.groups.extend(h.into.is_none().then(Group::default));
        }
        self.check_safety(&world)?;
        self.publish(&mut world, g);
        (before.groups.len()..world.groups.len()).for_each(|new| self.publish(&mut world, new as u8));
        Ok(world)
    }

    fn check_safety(&self, world: &World) -> Result<(), &'static str> {
        let ensure = |holds: bool, broken| if holds { Ok(()) } else { Err(broken) };
        let (setup, seen) = (&self.setup, &world.seen);
        // The copy that counts is the served one, or else the one frozen last.
        let mut truth = [Filed::default(); KEYS];
        for (k, truth) in truth.iter_mut().enumerate() {
            let mut owners = (0..).zip(&world.groups).filter(|(_, group)| has(group.serves, k));
            if let Some((g, group)) = owners.next() {
                ensure(owners.next().is_none(), "two owners")?;
                ensure(group.epoch > world.owner[k].0 || (group.epoch, g) == world.owner[k], "epoch did not rise")?;
                *truth = group.filed[k];
            } else {
                let frozen = world.groups.iter().filter(|s| s.sealed && has(s.giving.unwrap().moving.keys, k));
                *truth = frozen.max_by_key(|s| s.epoch).map_or(Filed::default(), |s| s.filed[k]);
            }
        }
        ensure(truth.iter().all(|filed| filed.balance >= 0), "negative balance")?;
        let mut money: i8 = truth.iter().map(|filed| filed.balance).sum();
        for (t, &(payer, payee)) in setup.transfers.iter().enumerate() {
            ensure(seen.debits[t] <= 1, "debited twice")?;
            ensure(seen.credits[t] <= seen.debits[t], "credited twice")?;
            ensure(seen.debits[t] == 0 || !has(seen.rejected, t), "rejected, yet applied")?;
            money += (0..KEYS).filter(|&stream| truth[stream].outbox[t] > truth[payee].cursor[stream]).count() as i8;
            if setup.bug == Bug::SettledFromOutbox && seen.credits[t] < seen.debits[t] {
                let looks_settled = |s: &Group| has(s.serves, payer) && s.filed.iter().all(|f| f.outbox[t] == 0);
                ensure(!world.groups.iter().any(looks_settled), "called settled, not credited")?;
            }
        }
        ensure(
            world.salvage.is_under_way() || money - world.salvage.advanced == setup.balances.iter().sum(),
            "money changed",
        )
    }

    /// Looks for a way to finish with every old message lost, no new transfer and no new handoff.
    fn check_not_stuck(&mut self, world: &World) -> Result<(), &'static str> {
        // A bug that breaks safety often wedges the system first. Look past that, to the worse outcome.
        let unsafe_bug = self.setup.bug != Bug::None && !ONLY_WEDGE.contains(&self.setup.bug);
        if unsafe_bug
            || world.salvage.is_under_way()
            || !self.can_finish.insert(fingerprint(&(&world.groups, &world.begun, world.seen)))
        {
            return Ok(());
        }
        let (mut groups, mut seen) = (world.groups.clone(), world.seen);
        for _ in 0..100 {
            let (before, mut fresh) = (groups.clone(), vec![]);
            for (g, group) in (0..).zip(&groups) {
                group.messages(g, &self.setup, &world.begun, &mut |message| fresh.push(message));
            }
            for (g, group) in (0..).zip(&mut groups) {
                fresh.iter().for_each(|entry| group.apply(g, entry, &self.setup, &mut seen));
            }
            if groups == before {
                match (0..).zip(&mut groups).find(|(_, s)| s.giving.is_some() && !s.sealed) {
                    Some((g, group)) => group.apply(g, &Entry::Abort, &self.setup, &mut seen),
                    None => break,
                }
            }
        }
        let all_keys = self.setup.shards.iter().fold(0, |keys, shard| keys | shard.0);
        let receipts_left = |s: &Group| s.filed.iter().any(|filed| filed.outbox != [0; TRANSFERS]);
        match () {
            _ if groups.iter().fold(0, |keys, s| keys | s.serves) != all_keys => Err("stuck: a key is not served"),
            _ if groups.iter().any(|s| matches!(s.life, Life::Waiting(_))) => Err("stuck: orphan group"),
            _ if groups.iter().any(|s| s.giving.or(s.taking).is_some()) => Err("stuck: busy for ever"),
            _ if seen.credits != seen.debits || groups.iter().any(receipts_left) => Err("stuck: receipt"),
            _ => Ok(()),
        }
    }
}

/// Breadth first, so a counterexample is a shortest one. Returns whether every invariant held.
fn search(name: &str, setup: &Setup, show_trace: bool) -> bool {
    let (mut checker, first) = Checker::start(setup);
    let mut known = HashSet::from([fingerprint(&first)]);
    let mut parents = vec![(0u32, 0u16)];
    let mut queue = VecDeque::from([(0u32, first.clone())]);
    while let Some((at, world)) = queue.pop_front() {
        for (choice, step) in (0..).zip(checker.steps(&world)) {
            let next = checker.take(&world, step);
            if next.as_ref().is_ok_and(|next| !known.insert(fingerprint(next))) {
                continue;
            }
            parents.push((at, choice));
            match next.and_then(|next| checker.check_not_stuck(&next).map(|()| next)) {
                Ok(next) => queue.push_back((parents.len() as u32 - 1, next)),
                Err(broken) => {
                    let back = std::iter::successors(parents.last(), |p| (p.0 > 0).then(|| &parents[p.0 as usize]));
                    let path: Vec<u16> = back.map(|p| p.1).collect();
                    println!("{name}: {broken}, in {} steps ({} states)", path.len(), known.len());
                    path.iter().rev().filter(|_| show_trace).try_fold(first, |world, &choice| {
                        let step = checker.steps(&world)[choice as usize];
                        println!("    group {}: {:?}", step.0, step.1);
                        checker.take(&world, step).ok()
                    });
                    return false;
                }
            }
        }
    }
    println!("{name}: holds in all {} states ({} without the network)", known.len(), checker.can_finish.len());
    true
}

/// Random walks over 4 keys, 4 random transfers and 12 handoffs. Returns whether every invariant held.
fn walk(bug: Bug, seeds: std::ops::Range<u64>) -> bool {
    let (mut total, mut activations, mut salvages) = (0u64, 0u64, 0u64);
    for seed in seeds.clone() {
        let mut draws = 0u64..;
        let mut below = |n: usize| fingerprint(&(seed, draws.next())) as usize % n;
        let payments = [(); TRANSFERS].map(|()| below(KEYS)).map(|payer| (payer, (payer + 1 + below(3)) % KEYS));
        let balances = [(); KEYS].map(|()| below(3) as i8);
        let setup =
            Setup { balances, forget_ids: true, empty_deliveries: true, bug, ..setup(&[(15, 1)], &payments, 12) };
        let (mut checker, mut world) = Checker::start(&setup);
        // Each walk makes a few kinds of entry rare, so that they arrive very late.
        let rare = [(); 3].map(|()| below(usize::MAX));
        for _ in 0..3000 {
            let steps = checker.steps(&world);
            let Some(&step) = steps.get(below(steps.len().max(1))) else { break };
            let slow = rare.iter().any(|r| fingerprint(&(r, std::mem::discriminant(&step.1))) % 12 == 0);
            let odds = match step.1 {
                Entry::Abort | Entry::Pay(_) => 25,
                Entry::Salvage(salvage::Act::Lag) => 150,
                Entry::Salvage(salvage::Act::Lose) => 40,
                Entry::Begin(_) | Entry::Salvage(_) => 4,
                _ => 1 + 9 * slow as usize,
            };
            if below(odds) > 0 {
                continue;
            }
            match checker.take(&world, step).and_then(|next| checker.check_not_stuck(&next).map(|()| next)) {
                Ok(next) => {
                    let serving = |world: &World| world.groups[step.0 as usize].serves.count_ones();
                    (total, activations) = (total + 1, activations + (serving(&next) > serving(&world)) as u64);
                    let is_rebuilt = step.1 == Entry::Salvage(salvage::Act::Rebuild);
                    salvages += (is_rebuilt && next.groups.len() > world.groups.len()) as u64;
                    world = next;
                }
                Err(broken) => {
                    println!("{bug:?}, walk {seed}: {broken}");
                    return false;
                }
            }
        }
    }
    println!(
        "{bug:?}, walks {seeds:?}: holds over {total} steps, {salvages} salvages and {activations} finished handoffs"
    );
    true
}

fn setup(shards: &[(Keys, u8)], transfers: &[(usize, usize)], handoffs: u8) -> Setup {
    let balances = std::array::from_fn(|k| shards.iter().any(|shard| has(shard.0, k)) as i8);
    let (shards, transfers) = (shards.to_vec(), transfers.to_vec());
    Setup {
        shards,
        balances,
        transfers,
        handoffs,
        losses: 2,
        forget_ids: false,
        empty_deliveries: false,
        bug: Bug::None,
    }
}

/// Starting shards as (keys, epoch), transfers as (payer, payee), and the handoffs that `plant` allows.
fn bounds(name: &str) -> Setup {
    let (pair, halves) = ([(1, 1), (2, 3)], [(0b0011, 1), (0b1100, 1)]);
    match name {
        "resplit" => setup(&[(0b11, 1)], &[(1, 0), (0, 1)], 3),
        "remerge" => Setup { balances: [0, 2, 0, 0], ..setup(&pair, &[(1, 0), (1, 0)], 2) },
        "cycle" => setup(&pair, &[(1, 0)], 3),
        "three" => setup(&pair, &[(1, 0), (1, 0), (0, 1)], 1),
        "ids" => Setup { forget_ids: true, ..setup(&pair, &[(1, 0), (0, 1)], 1) },
        "owners" => setup(&halves, &[], 5),
        "wide" => setup(&halves, &[(3, 0)], 3),
        "parted" => setup(&halves, &[(3, 0)], 1),
        "quarters" => setup(&[(1, 1), (2, 1), (12, 1)], &[], 1),
        "wide2" => setup(&halves, &[(3, 0), (0, 2)], 1),
        "cursors" => Setup { balances: [0, 0, 2, 0], ..setup(&[(1, 1), (2, 1), (12, 1)], &[(2, 0), (2, 1)], 1) },
        _ => panic!("no such bounds: {name}"),
    }
}

#[rustfmt::skip]
const PLANTED: [(Bug, &str); 8] = [
    (Bug::EpochAlone, "cycle"), (Bug::TwoOperators, "cycle"), (Bug::StreamsStayOpen, "cycle"), (Bug::HandoffsGoOn, "cycle"),
    (Bug::ReceiverKeepsEpoch, "cycle"), (Bug::OutboxesUnread, "parted"), (Bug::OneRound, "parted"),
    (Bug::SurveyInTurns, "quarters"),
];

const ONLY_WEDGE: [Bug; 4] = [Bug::DropOnTimeout, Bug::DeletionsNotCopied, Bug::NoOrphanRule, Bug::ReleaseNeedsCover];

fn main() {
    let args: Vec<String> = std::env::args().skip(1).collect();
    let missed = |found: &dyn Fn(Bug, &str) -> bool| PLANTED.iter().filter(|(bug, name)| !found(*bug, name)).count();
    let passed = match args.iter().map(String::as_str).collect::<Vec<_>>()[..] {
        ["check", name, handoffs] => search(name, &Setup { handoffs: handoffs.parse().unwrap(), ..bounds(name) }, true),
        ["walk", from, to] => walk(Bug::None, from.parse().unwrap()..to.parse().unwrap()),
        ["plant"] | ["plant", "trace"] => {
            missed(&|bug, name| !search(&format!("{bug:?}"), &Setup { bug, ..bounds(name) }, args.len() > 1)) == 0
        }
        ["plant", "walk"] => missed(&|bug, _| !walk(bug, 0..2000)) == 0,
        _ => panic!("usage: check BOUNDS HANDOFFS | walk FROM TO | plant [trace | walk]"),
    };
    std::process::exit(!passed as i32);
}
