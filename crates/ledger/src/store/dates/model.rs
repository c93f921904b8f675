//! Exhaustive searches of small cases, with the real rule for closing gaps.

use std::collections::{BTreeSet, HashSet};

use super::*;

const NOW: u64 = 1_800_000_000_000;
const MINUTE: u64 = 60_000;
const DAY: u64 = 24 * 60 * MINUTE;

fn forget(dates: &ForgottenDates, date: u64) -> ForgottenDates {
    dates.with([Timestamp(date)].into_iter())
}

fn forget_each(dates: impl IntoIterator<Item = u64>) -> ForgottenDates {
    dates.into_iter().fold(ForgottenDates::default(), |forgotten, date| forget(&forgotten, date))
}

fn subsets(items: &[u64]) -> impl Iterator<Item = Vec<u64>> {
    let subset = |mask: usize| (0..items.len()).filter(|bit| mask >> bit & 1 == 1).map(|bit| items[bit]).collect();
    (0..1 << items.len()).map(subset)
}

/// One bucket with two payers. Any id may be sent at any time, and
/// records are forgotten in any order. An id that may have been forgotten is left to the archive, which is exact.
#[derive(Clone, Default, PartialEq, Eq, Hash)]
struct State {
    remembered: BTreeSet<(usize, u64)>,
    archived: BTreeSet<(usize, u64)>,
    dates: ForgottenDates,
    floors: [u64; 2],
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Bug {
    /// The rule that suggests itself: once the clocks are right, lower the floor to the present.
    FloorIsLowered,
    FutureSpanIsDropped,
    /// The span is grown only by an id that raises its payer's floor.
    OnlyNewestIdsAreCovered,
}

/// Each is a payer and a date. Seven dates leave six gaps of one class, so some are closed. The last is a day ahead.
const IDS: [(usize, u64); 9] = {
    const fn at(half_minutes: u64) -> u64 {
        NOW + half_minutes * MINUTE / 2
    }
    [(0, at(0)), (0, at(1)), (1, at(1)), (0, at(2)), (1, at(3)), (0, at(4)), (0, at(5)), (1, at(6)), (0, NOW + DAY)]
};

impl State {
    fn may_have_forgotten(&self, (payer, date): (usize, u64)) -> bool {
        date <= self.floors[payer] && self.dates.covers(Timestamp(date))
    }

    fn successors(&self, bug: Option<Bug>) -> Result<Vec<State>, &'static str> {
        let mut successors = Vec::new();
        for id @ (payer, date) in IDS {
            let mut next = self.clone();
            if next.remembered.remove(&id) {
                next.archived.insert(id);
                if date > next.floors[payer] || bug != Some(Bug::OnlyNewestIdsAreCovered) {
                    next.dates = forget(&next.dates, date);
                }
                next.floors[payer] = next.floors[payer].max(date);
            } else if !self.archived.contains(&id) {
                next.remembered.insert(id);
            } else if !self.may_have_forgotten(id) {
                return Err("an id was applied twice");
            }
            successors.push(next);
        }
        let mut mended = self.clone();
        match bug {
            Some(Bug::FloorIsLowered) => mended.floors[0] = mended.floors[0].min(NOW + 3 * MINUTE),
            Some(Bug::FutureSpanIsDropped) => _ = mended.dates.replace(Timestamp(NOW + DAY), None),
            Some(Bug::OnlyNewestIdsAreCovered) | None => {}
        }
        successors.push(mended);
        Ok(successors)
    }
}

/// Gives every state that can be reached.
fn search(bug: Option<Bug>) -> Result<HashSet<State>, &'static str> {
    let (mut seen, mut frontier) = (HashSet::from([State::default()]), vec![State::default()]);
    while let Some(state) = frontier.pop() {
        for next in state.successors(bug)? {
            // A search of the archive relies on this: while it runs, the id cannot come in as a fresh one.
            if bug.is_none() && IDS.into_iter().any(|id| state.may_have_forgotten(id) && !next.may_have_forgotten(id)) {
                return Err("an id that needed the archive has stopped needing it");
            }
            if seen.insert(next.clone()) {
                frontier.push(next);
            }
        }
    }
    Ok(seen)
}

#[test]
fn no_id_is_applied_twice_and_the_present_stays_free_in_any_order_of_events() {
    let states = search(None).unwrap();
    assert!(states.iter().any(|state| state.dates.covers(Timestamp(NOW + 1))), "no gap was ever closed");
    assert!(states.iter().all(|state| !state.may_have_forgotten((0, NOW + 4 * MINUTE))));
}

#[test]
fn the_search_catches_planted_bugs() {
    for bug in [Bug::FloorIsLowered, Bug::FutureSpanIsDropped, Bug::OnlyNewestIdsAreCovered] {
        assert_eq!(search(Some(bug)).err(), Some("an id was applied twice"), "{bug:?}");
    }
}

/// Every set of earlier payments, skew, and set of payments during a fault that is shorter than its skew.
#[test]
fn a_fault_never_closes_the_gap_that_holds_the_present() {
    let earlier = [20_000 * DAY, 3000 * DAY, 700 * DAY, 350 * DAY, DAY, 60 * MINUTE, MINUTE].map(|age| NOW - age);
    for skew in [MINUTE, 5 * MINUTE, 61 * MINUTE, DAY, 365 * DAY, 36_500 * DAY] {
        let during = Vec::from_iter((0..8).map(|eighth| eighth * skew / 8));
        for before in subsets(&earlier).map(forget_each) {
            for times in subsets(&during) {
                let present = Timestamp(NOW + times.last().unwrap_or(&0) + 1);
                let ahead = times.iter().fold(before.clone(), |dates, time| forget(&dates, NOW + time + skew));
                assert!(!ahead.covers(present), "{before:?}, then {times:?} with clocks {skew} ms ahead");
                let behind = times.iter().map(|time| (NOW + time).saturating_sub(skew));
                let behind = behind.fold(before.clone(), |dates, date| forget(&dates, date));
                assert!(!behind.covers(present), "{before:?}, then {times:?} with clocks {skew} ms behind");
            }
        }
    }
}

#[test]
fn a_caller_that_chooses_old_dates_can_neither_close_that_gap_nor_grow_the_list() {
    let mut dates = forget_each([NOW, NOW + 5 * MINUTE, NOW + DAY, NOW + 365 * DAY]);
    let (mut date, mut gap) = (NOW, MIN_GAP_MS);
    while let Some(older) = date.checked_sub(gap) {
        (dates, date, gap) = (forget(&dates, older), older, gap + gap / 64);
    }
    assert!(!dates.covers(Timestamp(NOW + MINUTE)) && !dates.covers(Timestamp(NOW + 2 * DAY)));
    assert!((40..=69).contains(&dates.spans().len()), "{}", dates.spans().len());
}

/// One `Forget` brings many dates, in any order, and they may surround a span that is there already.
#[test]
fn any_batch_leaves_ordered_spans_that_cover_it_and_all_before() {
    let grid = [0, 10, 20, 30, 60, 200].map(|seconds| NOW + seconds * 1000);
    for earlier in subsets(&grid) {
        let before = forget_each(earlier.clone());
        for number in 0..grid.len().pow(4) {
            let batch = [0, 1, 2, 3].map(|digit| grid[number / grid.len().pow(digit) % grid.len()]);
            let after = before.with(batch.into_iter().map(Timestamp));
            assert!(earlier.iter().chain(&batch).all(|&date| after.covers(Timestamp(date))));
            assert!(after.spans().is_sorted_by(|one, next| one.last.0 + MIN_GAP_MS <= next.first.0));
        }
    }
}

#[test]
fn a_busy_bucket_has_one_span() {
    assert_eq!(forget_each((0..10_000).map(|second| NOW + second * 1000)).spans().len(), 1);
}
