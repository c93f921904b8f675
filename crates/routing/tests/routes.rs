//! The routing map, against a table with one entry for each key.

use std::sync::Arc;

use rand::{Rng, SeedableRng, rngs::SmallRng};
use routing::Routes;
use types::{Epoch, GroupId, Key, Marker, Prefix};
use wire::{ReplicaId, Roster, Route};

fn route(prefix: Prefix, epoch: u64, term: u64) -> Arc<Route> {
    let marker = Marker { prefix, epoch: Epoch(epoch), group: GroupId(1) };
    Arc::new(Route { marker, roster: Roster::default(), term, leader: ReplicaId(1) })
}

#[test]
fn every_key_keeps_the_latest_route_that_it_was_given() {
    let keys: Vec<Key> = (0..32).map(|bits| Key(bits << 59)).collect();
    for seed in 0..300 {
        let mut rng = SmallRng::seed_from_u64(seed);
        let (mut routes, mut table) = (Routes::default(), vec![None::<Arc<Route>>; keys.len()]);
        for _ in 0..40 {
            let prefix = Prefix::of(Key(rng.random()), rng.random_range(0..=5));
            let new = route(prefix, rng.random_range(1..12), rng.random_range(1..3));
            let before = table.clone();
            for (key, known) in keys.iter().zip(&mut table) {
                if prefix.contains(*key) && known.as_ref().is_none_or(|known| known.version() < new.version()) {
                    *known = Some(new.clone());
                }
            }
            assert_eq!(routes.learn(new), table != before);
            assert!(keys.iter().zip(&table).all(|(key, known)| routes.get(*key) == known.as_ref()));
            assert!(routes.spans().is_sorted_by(|(one, _), (next, _)| one.last() < next.first()));
            assert_eq!(routes.covers_every_key(), table.iter().all(Option::is_some));
        }
    }
}

#[test]
fn a_map_is_incomplete_between_the_two_halves_of_a_split() {
    let [lower, upper] = Prefix::ROOT.halves().unwrap();
    let mut routes = Routes::default();
    let steps = [(Prefix::ROOT, 1), (lower, 2), (upper, 2), (Prefix::ROOT, 3)].map(|(prefix, epoch)| {
        routes.learn(route(prefix, epoch, 1));
        (routes.spans().count(), routes.is_complete())
    });
    assert_eq!(steps, [(1, true), (2, false), (2, true), (1, true)]);
}

/// A replica that was long away starts with a roster that names nodes which its shard has left.
#[test]
fn of_two_leaderless_routes_the_one_with_the_later_roster_is_kept() {
    let marker = route(Prefix::ROOT, 1, 0).marker;
    let [stale, latest] = [1, 9].map(|version| Route::leaderless(marker, &Roster { version, ..Roster::default() }));
    let mut routes = Routes::default();
    assert!(routes.learn(stale.clone().into()) && routes.learn(latest.into()) && !routes.learn(stale.into()));

    let roster = Roster { version: 1, ..Roster::default() };
    assert!(routes.learn(Route { marker, roster, term: 0, leader: ReplicaId(1) }.into()), "it hid a leader in doubt");
}

#[test]
fn the_half_of_a_split_that_has_no_route_yet_is_told_apart_by_a_route_to_its_sibling() {
    let [lower, upper] = Prefix::ROOT.halves().unwrap();
    let before = route(Prefix::ROOT, 1, 1);
    // Either half may be heard of first, and may have split again. A node that has restarted lacks the earlier route.
    for (heard, unheard) in [(lower, upper), (upper, lower), (upper.halves().unwrap()[1], lower)] {
        for earlier in [Some(&before), None] {
            let (mut routes, later) = (Routes::default(), route(heard, 2, 1));
            earlier.into_iter().chain([&later]).for_each(|route| _ = routes.learn(route.clone()));
            assert_eq!(routes.later_sibling(unheard.first(), before.version()), Some(&later));
            assert_eq!(routes.later_sibling(unheard.first(), later.version()), None);
            routes.learn(route(unheard, 2, 1));
            assert_eq!(routes.later_sibling(unheard.first(), before.version()), None);
        }
    }
}
