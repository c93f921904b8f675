//! Whenever the ledger says that it can do without a node or a zone, that is stopped, and a payment is demanded.

use std::time::Duration;

use placement::survival::Standing;
use rand::{
    Rng, SeedableRng,
    rngs::SmallRng,
    seq::{IndexedRandom, IteratorRandom, SliceRandom},
};
use rayon::prelude::*;
use sim::{Fault, Parties, Party, Shape, World};
use wire::{Addr, Role};

use crate::{
    archive_access::{cut, leader, open_account},
    crews::is_ready,
    forks::pays_within,
};

const MS: Duration = Duration::from_millis(1);
const SECOND: Duration = Duration::from_secs(1);

/// One shard, with some faults that last and that nobody has noticed yet.
struct Ailing {
    world: World,
    rng: SmallRng,
    cuts: Vec<[usize; 2]>,
}

impl Ailing {
    fn new(seed: u64) -> Ailing {
        let mut rng = SmallRng::seed_from_u64(seed);
        let (nodes, replicas) = *[(3, 3), (4, 3), (6, 3), (9, 3), (5, 5)].choose(&mut rng).unwrap();
        let shape = Shape { zones: 3, replicas, ..Shape::plain(nodes) };
        let mut world = open_account(World::new(shape, seed, crate::fixtures::trace_level()).unwrap());
        world.run_for(3 * SECOND).unwrap();
        let mut ailing = Ailing { world, rng, cuts: Vec::new() };
        (0..ailing.rng.random_range(0..=3)).for_each(|_| ailing.harm());
        ailing
    }

    /// None of these shows at once in the leader's view of its voters.
    fn harm(&mut self) {
        let (world, rng) = (&mut self.world, &mut self.rng);
        let first = world.nodes().find(|&node| world.replicas(node).iter().any(|it| it.role == Role::Leader));
        let mut others = Vec::from_iter(world.nodes().filter(|&node| Some(node) != first));
        others.shuffle(rng);
        match rng.random_range(0..5) {
            0 | 1 => {
                self.cuts.push([others[0], others[1]]);
                let [from, to] = [others[0], others[1]].map(Parties::node);
                world.inject(Fault::Cut { from, to, both_ways: rng.random() }).unwrap();
            }
            // A rolling restart with a wrong setting for the store, which has reached one node, or all but the leader.
            kind => others.iter().take(if kind == 2 { usize::MAX } else { 1 }).for_each(|&node| {
                let nodes = Parties::node(node);
                let silent = Fault::Archive { nodes, delay: 600 * SECOND, failing: 1.0 };
                world.inject(if kind == 3 { cut(nodes) } else { silent }).unwrap();
                let crash = world.inject(Fault::Crash { node, loses_power: false, damage: None }).unwrap();
                world.heal(crash).and_then(|()| world.run_for(500 * MS)).unwrap();
            }),
        }
        world.run_for(rng.random_range(1_000..3_000) * MS).unwrap();
    }

    /// What status would piece together, if the shard has a leader.
    fn standing(&self) -> Option<Standing> {
        let world = &self.world;
        let led = |node| Some((node, world.replicas(node).into_iter().find(|it| it.role == Role::Leader)?));
        let (first, leader) = world.nodes().filter_map(led).max_by_key(|(_, it)| it.term)?;
        let sound = leader.roster.new_voters().filter(|it| !leader.missing.contains(&it.replica));
        let scribes =
            Vec::from_iter(world.scribing(first)?.scribes_of(leader.replica).iter().map(|it| it.addr.clone()));
        Some(Standing {
            voters: leader.roster.new_voters().count(),
            sound: sound.filter_map(|it| Some((&world.status(Party::node_at(&it.addr))?).into())).collect(),
            leader: Some(Party::Node(first).addr()),
            scribes: Some(scribes).filter(|it| !it.is_empty()),
        })
    }

    fn stop(&mut self, node: usize) {
        let crash = Fault::Crash { node, loses_power: true, damage: None };
        let fault = *[crash, Fault::Stop(node), Fault::Pause { node, suspended: false }].choose(&mut self.rng).unwrap();
        self.world.inject(fault).unwrap();
    }

    fn pays_without(&mut self, nodes: &[usize]) -> bool {
        let before = self.standing();
        nodes.iter().for_each(|&node| self.stop(node));
        self.world.run_for(3 * SECOND).unwrap();
        let pays = pays_within(2 * SECOND, &mut self.world);
        if !pays {
            let (cuts, after) = (&self.cuts, self.standing());
            println!("without {nodes:?}, and with the cuts {cuts:?}:\n  {before:?} became\n  {after:?}");
        }
        pays
    }
}

/// `claim` gives None if the ledger says no, and otherwise whether it was right. Both answers must be common.
/// `SEEDS=0..2000` tries others.
fn assert_claims_hold(claim: impl Fn(&mut Ailing) -> Option<bool> + Sync) {
    let seeds = std::env::var("SEEDS").unwrap_or("0..100".into());
    let [first, end] = <[&str; 2]>::from(seeds.split_once("..").unwrap()).map(|it| it.parse::<u64>().unwrap());
    let outcomes: Vec<_> = (first..end).into_par_iter().map(|seed| claim(&mut Ailing::new(seed))).collect();
    let wrong = Vec::from_iter((first..).zip(&outcomes).filter(|(_, it)| **it == Some(false)).map(|it| it.0));
    assert!(wrong.is_empty(), "payments stopped with the seeds {wrong:?}");
    let (yeses, seeds) = (outcomes.iter().flatten().count(), outcomes.len());
    assert!(yeses > seeds / 5 && yeses < seeds, "it said yes for {yeses} seeds of {seeds}");
}

/// Bugs 2054 and 2055.
#[test]
fn once_a_census_has_passed_any_node_may_stop() {
    assert_claims_hold(|it| {
        is_ready(&mut it.world).unwrap().then(|| {
            let any = it.world.nodes().choose(&mut it.rng).unwrap();
            let node = if it.rng.random_bool(0.7) { leader(&it.world) } else { any };
            it.pays_without(&[node])
        })
    });
}

#[test]
fn a_shard_pays_without_each_node_or_zone_that_it_is_said_to_survive() {
    assert_claims_hold(|it| {
        let (standing, is_zone) = (it.standing()?, it.rng.random());
        let first = Party::node_at(&standing.sound.choose(&mut it.rng)?.node);
        let lost = Vec::from_iter(it.world.nodes().filter(|&node| node == first || is_zone && node % 3 == first % 3));
        let is_cut = |one: &Addr, other: &Addr| {
            let [one, other] = [one, other].map(Party::node_at);
            it.cuts.contains(&[one, other]) || it.cuts.contains(&[other, one])
        };
        standing.survives_loss_of(|node| lost.contains(&Party::node_at(node)), is_cut).then(|| it.pays_without(&lost))
    });
}

/// Bug 2412. A drain hands over and ends by the same steps.
#[test]
fn a_shard_that_paid_before_a_node_had_notice_pays_once_that_has_left() {
    assert_claims_hold(|it| {
        let node = Party::node_at(&it.standing()?.sound.choose(&mut it.rng)?.node);
        pays_within(SECOND, &mut it.world).then(|| it.world.set_notice(node, true))?;
        it.world.run_for(5 * SECOND).unwrap();
        match it.world.has_left(node).unwrap() {
            true => Some(it.pays_without(&[node])),
            false => (!it.pays_without(&[])).then_some(false),
        }
    });
}
