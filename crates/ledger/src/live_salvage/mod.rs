//! An attempt at a salvage beside serving shards, on the real state machine. No node uses it.
//!
//! **Invariant:** no key is answered for by two groups, and nothing that a condemned group does after the cut reaches a group that lives on.
//!
//! 1. The command has every group with a majority enter a new *generation*, and takes its state at that entry. It goes on serving.
//!    Groups hear only their own generation, so those states are one consistent cut. See `member`.
//! 2. Once a survey finds no further group, the fence is raised to that generation. Every group outside it is *condemned*,
//!    with all that it may split into. If an invited group falls silent, the command starts again with a later generation.
//! 3. Each key that the cut lacks is rebuilt, with no change to a living shard. See `rebuild`.
//! 4. The new groups start when the leases of earlier generations have run out.

mod judge;
mod member;
mod rebuild;
mod world;

use crate::{Currency, HashSecret, Key, Prefix, Timestamp};

const DEPTH: u8 = 3;
const SECRET: HashSecret = HashSecret::new(1);
const NOW: Timestamp = Timestamp(1_800_000_000_000);

fn currency() -> Currency {
    "PNY".parse().unwrap()
}

fn buckets() -> impl Iterator<Item = Prefix> {
    (0..1u64 << DEPTH).map(|number| Prefix::of(Key(number << (64 - DEPTH)), DEPTH))
}

/// A rule that a search can leave out, to show that it is needed.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Rule {
    /// New groups wait for the old leases to end.
    Lease,
    /// A delivery from another generation is refused.
    Deliveries,
    /// So is an acknowledgement.
    Acknowledgements,
    /// So is a step of a handoff.
    Steps,
    /// To enter a generation aborts a handoff that is not sealed.
    Abort,
    /// A rebuilt range's epoch is beyond any that a condemned group can reach.
    EpochLeap,
    /// No group that was invited to a generation is condemned by it.
    Restart,
}

fn seeds() -> std::ops::Range<u64> {
    let given = |name| std::env::var(name).ok().map(|it| it.parse::<u64>().unwrap());
    let first = given("FIRST_SEED").unwrap_or(0);
    first..first + given("SEEDS").unwrap_or(2000)
}

#[test]
#[ignore = "long"]
fn healthy_shards_serve_through_salvages() {
    let mut counts = std::collections::BTreeMap::<_, u64>::new();
    for seed in seeds() {
        let seen = world::run(seed, &[]).unwrap_or_else(|breach| panic!("seed {seed}: {breach}"));
        seen.into_iter().for_each(|event| *counts.entry(event).or_default() += 1);
    }
    println!("{counts:#?}");
}

#[test]
#[ignore = "long"]
fn each_rule_is_needed() {
    use Rule::*;
    let rules = [Lease, Deliveries, Acknowledgements, Steps, Abort, EpochLeap, Restart];
    let mut needless = Vec::new();
    for without in rules.chunks(1).chain([&rules[..]]) {
        let mut breaches = std::collections::BTreeMap::new();
        for seed in seeds() {
            if let Err(breach) = world::run(seed, without) {
                breaches.entry(breach).or_insert((0, seed)).0 += 1;
            }
        }
        println!("without {without:?}, as (count, first seed): {breaches:?}");
        needless.extend(breaches.is_empty().then_some(without));
    }
    assert!(needless.is_empty(), "nothing broke without {needless:?}");
}
