//! Which of the clocks in reach to go by, where no majority of the cluster's agrees.
//!
//! **Invariant:** a clock loses only to evidence, never to a guess. Either it contradicts a time that is known, or more
//! clocks contradict it than agree with it. Anything else is a *tie*, in which the node dates nothing.
//!
//! A node's count is no proof of its own wall clock, since both may have been frozen or fast together. It proves only that some
//! share of that time has passed, which is enough to refute a clock that stood still meanwhile.
//!
//! Nor does a clock win just because the others have lost. One that contradicts every count in reach is no witness, unless a
//! pause explains that with every clock right.
//!
//! The [store's clock](super::store) lets no clock win that it contradicts. But it votes only for one that some node has counted
//! up to, and only against this node's own, if its uptime contradicts that too. The store may share the clock of any node.

use std::time::Duration;

use ledger::Timestamp;

use super::{
    check::Reading,
    limits::{MAX_JITTER, MAX_RATE, MAX_SKEW, MAX_UNWITNESSED},
    origin::{Bounds, lead},
    store::StoreTime,
};

/// What a node knew of the time before a check. These are [origins](super::origin).
#[derive(Clone, Copy)]
pub(super) struct Known {
    /// No right clock is behind this.
    pub passed: Timestamp,
    /// Where its clocks have taken the last time that it went by.
    pub expected: Option<Bounds>,
    /// What its count may be, given the [gaps](super::gaps) that it has left out. None if nothing bounds those.
    pub with_gaps: Option<Bounds>,
    pub store: Option<StoreTime>,
}

/// Puts a node's count in place of its wall clock, if the store's clock agrees only with the count. A node that keeps no time
/// gets the count of another whose wall clock has the same error. A count may have lost pauses, so it never stands against
/// a later wall clock that the store's agrees with.
pub(super) fn by_their_counts(readings: &[Reading], store: Bounds) -> Vec<Reading> {
    let is_outrun =
        |kept: Bounds| readings.iter().any(|it| agree(it.wall, store) && it.wall.low > kept.high.plus(MAX_JITTER));
    let better =
        |it: &Reading| it.kept.filter(|&kept| agree(kept, store) && !agree(it.wall, store) && !is_outrun(kept));
    let alike = |it: &Reading| {
        let others = readings.iter().filter(|other| it.kept.is_none() && agree(other.wall, it.wall));
        others.filter(|_| !agree(it.wall, store)).find_map(better)
    };
    readings.iter().map(|it| Reading { wall: better(it).or_else(|| alike(it)).unwrap_or(it.wall), ..*it }).collect()
}

/// Gives the readings without the clocks that have lost, or None in a tie. The first reading is the node's own.
pub(super) fn without_losers(readings: &[Reading], known: Known) -> Option<Vec<Reading>> {
    let is_behind = |it: &Reading| {
        let has_outrun_it = |count: Bounds| {
            !agree(count, it.wall) && lead(count.low, known.passed) / MAX_RATE > lead(it.wall.high, known.passed)
        };
        readings.iter().filter_map(|other| other.kept).any(has_outrun_it)
            || it.wall.high.plus(MAX_SKEW) < it.kept.map_or(known.passed, |kept| kept.low.max(known.passed))
    };
    // A count that has lost a pause may be near a wrong clock by chance, so it must match one that nothing speaks against.
    let is_sound = |it: &&Reading| !is_behind(it) && it.kept.is_none_or(|kept| kept.is_near(it.wall, MAX_JITTER));
    let is_refuted = |place: usize, it: &Reading| {
        let sides_with_another = |count: Bounds| {
            let mut sound = readings.iter().filter(is_sound);
            !count.is_near(it.wall, MAX_JITTER)
                && sound.any(|other| count.is_near(other.wall, MAX_JITTER) && !agree(other.wall, it.wall))
        };
        is_behind(it) || it.kept.into_iter().chain(known.expected.filter(|_| place == 0)).any(sides_with_another)
    };
    let credible = readings.iter().enumerate().filter(|&(place, it)| !is_refuted(place, it));
    let credible = Vec::from_iter(credible.map(|(_, it)| it.wall));
    let votes = |wall: Bounds| credible.iter().filter(|&&other| agree(wall, other)).count();
    let is_witnessed = |wall| known.store.is_some_and(|store| agree(store.time, wall));
    let store = known.store.map(|store| Reading { wall: store.time, kept: None });
    let Some(&winner) = credible.iter().max_by_key(|&&wall| (votes(wall), is_witnessed(wall))) else {
        // Every node's clock is known to be wrong. If the store's is too, the node goes by the kept time.
        return Some(store.filter(|it| !is_behind(it)).map_or_else(|| readings.to_vec(), |store| vec![store]));
    };
    let is_contradicted = known.store.is_some_and(|store| store.contradicts);
    // The nodes follow clocks that are a little ahead of the store's. That puts it behind their time, and yet it may be right.
    let is_discredited = |store: Reading| {
        let raised = Bounds { high: store.wall.high.plus(MAX_UNWITNESSED), ..store.wall };
        is_behind(&store) && (is_behind(&Reading { wall: raised, ..store }) || raised.is_near(winner, Duration::ZERO))
    };
    if store.is_some_and(|store| is_contradicted || !is_discredited(store) || votes(winner) < readings.len())
        && !is_witnessed(winner)
    {
        return None;
    }

    // Clocks that nobody has counted up to cannot outvote one that somebody has, nor can earlier ones this node's own count.
    let is_counted = |wall| readings.iter().filter_map(|it| it.kept).any(|kept| agree(kept, wall));
    let is_own_count = |wall| readings[0].kept.is_some_and(|kept| kept.is_near(wall, MAX_JITTER));
    let holds_out =
        |wall: Bounds| is_counted(wall) && !is_counted(winner) || is_own_count(wall) && wall.low > winner.high;
    let has_stores_vote = known.store.is_some_and(|store| store.has_vote)
        && is_counted(winner)
        && known.with_gaps.is_some_and(|count| agree(count, winner) && !agree(count, readings[0].wall))
        && credible.iter().all(|&wall| agree(wall, winner) == is_witnessed(wall));
    if 2 * votes(winner) + usize::from(has_stores_vote) <= credible.len()
        || credible.iter().any(|&wall| !agree(wall, winner) && holds_out(wall))
    {
        return None;
    }
    let has_sound_count = readings.iter().filter_map(|it| it.kept).any(|it| it.high.plus(MAX_SKEW) >= known.passed);
    let is_explained = is_witnessed(winner) || known.with_gaps.is_none_or(|count| agree(count, winner));
    if !is_counted(winner) && (!is_explained || has_sound_count && votes(winner) < readings.len()) {
        return None;
    }
    // The count of a node whose wall clock has lost may still bear the winner out.
    let mended = |it: &Reading| match agree(it.wall, winner) {
        true => Some(*it),
        false => it.kept.is_some_and(|kept| agree(kept, winner)).then_some(Reading { wall: winner, ..*it }),
    };
    Some(readings.iter().filter_map(mended).collect())
}

fn agree(one: Bounds, other: Bounds) -> bool {
    one.is_near(other, MAX_SKEW)
}
