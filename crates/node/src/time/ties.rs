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
//! The [store's clock](super::store) has a vote like any other, and no clock that it contradicts can win.

use ledger::Timestamp;

use super::{
    check::Reading,
    limits::{MAX_JITTER, MAX_RATE, MAX_SKEW},
    origin::{Bounds, lead},
};

/// What a node knew of the time before a check. These are [origins](super::origin).
#[derive(Clone, Copy)]
pub(super) struct Known {
    /// No right clock is behind this.
    pub passed: Timestamp,
    /// Where its clocks have taken the last time that it went by.
    pub expected: Option<Bounds>,
    /// What its count would be if every gap that it has left out was a pause. None unless it keeps time.
    pub with_gaps: Option<Timestamp>,
    pub store: Option<Bounds>,
}

/// Puts a node's count in place of its wall clock, if the store's clock agrees only with the count. A node that keeps no time
/// gets the count of another whose wall clock has the same error.
pub(super) fn by_their_counts(readings: &[Reading], store: Bounds) -> Vec<Reading> {
    let better = |it: &Reading| it.kept.filter(|&kept| agree(kept, store) && !agree(it.wall, store));
    let alike = |it: &Reading| {
        let others = readings.iter().filter(|other| it.kept.is_none() && agree(other.wall, it.wall));
        others.filter(|_| !agree(it.wall, store)).find_map(better)
    };
    readings.iter().map(|it| Reading { wall: better(it).or_else(|| alike(it)).unwrap_or(it.wall), ..*it }).collect()
}

/// Gives the readings without the clocks that have lost, or None in a tie. The first reading is the node's own.
pub(super) fn without_losers(readings: &[Reading], known: Known) -> Option<Vec<Reading>> {
    let of_nodes = readings;
    let readings = &Vec::from_iter(readings.iter().copied().chain(known.store.map(|wall| Reading { wall, kept: None })));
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
    // If every clock is known to be wrong, the node goes by the kept time.
    // The store's bounds are wide, and may agree with two clocks that differ. So it stands only if no other clock is left.
    let has_store = readings.get(of_nodes.len()).is_some_and(|it| !is_behind(it));
    let candidates = &credible[..credible.len() - usize::from(has_store && credible.len() > 1)];
    let Some(&winner) = candidates.iter().max_by_key(|&&wall| votes(wall)) else { return Some(of_nodes.to_vec()) };
    if has_store && known.store.is_some_and(|store| !agree(store, winner)) {
        return None;
    }

    // Clocks that nobody has counted up to cannot outvote one that somebody has, nor can earlier ones this node's own count.
    let is_counted = |wall| readings.iter().filter_map(|it| it.kept).any(|kept| agree(kept, wall));
    let is_own_count = |wall| readings[0].kept.is_some_and(|kept| kept.is_near(wall, MAX_JITTER));
    let holds_out =
        |wall: Bounds| is_counted(wall) && !is_counted(winner) || is_own_count(wall) && wall.low > winner.high;
    if 2 * votes(winner) <= credible.len() || credible.iter().any(|&wall| !agree(wall, winner) && holds_out(wall)) {
        return None;
    }
    let has_sound_count = readings.iter().filter_map(|it| it.kept).any(|it| it.high.plus(MAX_SKEW) >= known.passed);
    let may_follow_a_pause = votes(winner) == of_nodes.len() + usize::from(has_store)
        && (has_store || known.with_gaps.is_none_or(|latest| winner.low <= latest.plus(MAX_SKEW)));
    if has_sound_count && !is_counted(winner) && !may_follow_a_pause {
        return None;
    }
    // The count of a node whose wall clock has lost may still bear the winner out.
    let mended = |it: &Reading| match agree(it.wall, winner) {
        true => Some(*it),
        false => it.kept.is_some_and(|kept| agree(kept, winner)).then_some(Reading { wall: winner, ..*it }),
    };
    let winners = Vec::from_iter(of_nodes.iter().filter_map(mended));
    Some(if winners.is_empty() { vec![Reading { wall: winner, kept: None }] } else { winners })
}

fn agree(one: Bounds, other: Bounds) -> bool {
    one.is_near(other, MAX_SKEW)
}
