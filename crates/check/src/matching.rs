//! Can these changes fill these windows? Each change may go in one of a run of windows, and each window needs an
//! exact count and an exact sum.
//!
//! That is subset-sum, so one sweep makes three tests. Each is necessary: none can raise a false alarm.
//! - **Counts**, always exact: a window takes the changes whose last chance comes first.
//! - **Bounds**: a sum of n changes lies between that of the n smallest and that of the n largest. This holds for
//!   each window, and for all windows so far together.
//! - **Search**: every set of changes that may still be pending, for as long as there are few.

use std::{cmp::Reverse, collections::BinaryHeap};

use crate::Verdict;

/// Past any of these the search rests, until a window leaves nothing pending.
const SEARCH_PENDING: usize = 64;
const SEARCH_STATES: usize = 64;
const SEARCH_STEPS: u32 = 4096;

#[derive(Clone, Copy, Debug)]
pub struct Window {
    pub count: u64,
    pub sum: i128,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Change {
    pub amount: i64,
    /// The last window that it may go in. With `usize::MAX`, it need not go in any.
    pub last: usize,
    pub first: usize,
}

/// From the window `first_vague` on, the changes that need not go in any may be smaller than they say. Those windows are
/// judged by their counts, and by the sum of all.
pub fn fill_despite_vague(
    windows: &[Window],
    first_vague: usize,
    changes: Vec<Change>,
    verdict: &mut Verdict,
) -> Result<(), usize> {
    if first_vague == windows.len() {
        return fill(windows, changes, verdict);
    }
    fill(&windows[..first_vague], changes.clone(), verdict)?;
    let bound = |outer: fn(i64, i64) -> i64| -> i128 {
        changes.iter().map(|it| i128::from(if it.last == usize::MAX { outer(it.amount, 0) } else { it.amount })).sum()
    };
    if !(bound(i64::min)..=bound(i64::max)).contains(&windows.iter().map(|window| window.sum).sum()) {
        return Err(first_vague);
    }
    let counts = Vec::from_iter(windows.iter().map(|&window| Window { sum: 0, ..window }));
    fill(&counts, changes.into_iter().map(|change| Change { amount: 0, ..change }).collect(), &mut Verdict::default())
}

/// Gives the first window that cannot be filled.
fn fill(windows: &[Window], mut changes: Vec<Change>, verdict: &mut Verdict) -> Result<(), usize> {
    changes.sort_unstable();
    let ranks_by = |key: fn(&Change) -> usize| {
        let mut ranks: Vec<usize> = (0..changes.len()).collect();
        ranks.sort_unstable_by_key(|&rank| key(&changes[rank]));
        ranks.into_iter().peekable()
    };
    let (mut arriving, mut leaving) = (ranks_by(|change| change.first), ranks_by(|change| change.last));

    let mut eligible = Amounts::new(changes.len());
    let mut last_chances = BinaryHeap::new();
    // What the windows so far hold beyond the changes whose last chance has passed.
    let (mut early_count, mut early_sum) = (0, 0);
    let mut pending = Some(vec![Vec::new()]);
    let mut arrived = Vec::new();

    for (at, window) in windows.iter().enumerate() {
        let require = |holds: bool| holds.then_some(()).ok_or(at);
        arrived.clear();
        while let Some(rank) = arriving.next_if(|&rank| changes[rank].first == at) {
            eligible.add(rank, 1, changes[rank].amount);
            last_chances.push(Reverse(changes[rank].last));
            arrived.push(changes[rank]);
        }

        require((0..window.count).all(|_| last_chances.pop().is_some()))?;
        require(last_chances.peek().is_none_or(|Reverse(last)| *last > at))?;

        require(eligible.could_make(window.count as i64, window.sum))?;
        (early_count, early_sum) = (early_count + window.count as i64, early_sum + window.sum);
        while let Some(rank) = leaving.next_if(|&rank| changes[rank].last == at) {
            eligible.add(rank, -1, changes[rank].amount);
            (early_count, early_sum) = (early_count - 1, early_sum - i128::from(changes[rank].amount));
        }
        require(eligible.could_make(early_count, early_sum))?;

        pending = pending.and_then(|states| search(states, &arrived, at, *window));
        match &pending {
            Some(states) => require(!states.is_empty()).map(|()| verdict.exact_windows += 1)?,
            None => verdict.bounded_windows += 1,
        }
        if last_chances.is_empty() {
            pending = Some(vec![Vec::new()]);
        }
    }
    Ok(())
}

/// Every set of changes that can be left pending after window `at`, or `None` if that is too much work.
fn search(states: Vec<Vec<Change>>, arrived: &[Change], at: usize, window: Window) -> Option<Vec<Vec<Change>>> {
    let mut search = Search { at, steps_left: SEARCH_STEPS, skipped: Vec::new(), found: Vec::new() };
    for mut state in states {
        // Once a change has arrived, only its amount and its last chance tell it from another.
        state.extend(arrived.iter().map(|change| Change { first: 0, ..*change }));
        if state.len() > SEARCH_PENDING && state.len() as u64 != window.count {
            return None;
        }
        state.sort_unstable();
        search.choose(&state, window.count as usize, window.sum)?;
    }
    search.found.sort_unstable();
    search.found.dedup();
    (search.found.len() <= SEARCH_STATES).then_some(search.found)
}

struct Search {
    at: usize,
    steps_left: u32,
    skipped: Vec<Change>,
    found: Vec<Vec<Change>>,
}

impl Search {
    /// Tries each way to take `count` of `rest`, which is sorted, for `sum`.
    fn choose(&mut self, rest: &[Change], count: usize, sum: i128) -> Option<()> {
        self.steps_left = self.steps_left.checked_sub(1)?;
        let total = |changes: &[Change]| changes.iter().map(|change| i128::from(change.amount)).sum::<i128>();
        let can_wait = |changes: &[Change], at| changes.iter().all(|change| change.last > at);
        if count > rest.len() || sum < total(&rest[..count]) || sum > total(&rest[rest.len() - count..]) {
            return Some(());
        }
        if count == 0 || count == rest.len() {
            if can_wait(&rest[count..], self.at) {
                self.found.push([&self.skipped, &rest[count..]].concat());
            }
            return Some(());
        }
        self.choose(&rest[1..], count - 1, sum - i128::from(rest[0].amount))?;
        // Among equal amounts it never hurts to take the most urgent, so to skip one is to skip them all.
        let (equal, larger) = rest.split_at(rest.partition_point(|change| change.amount == rest[0].amount));
        if can_wait(equal, self.at) {
            self.skipped.extend(equal);
            self.choose(larger, count, sum)?;
            self.skipped.truncate(self.skipped.len() - equal.len());
        }
        Some(())
    }
}

/// A changing set of amounts that can sum its n smallest: a Fenwick tree of counts and sums, by rank.
struct Amounts {
    tree: Vec<(i64, i128)>,
    count: i64,
    sum: i128,
}

impl Amounts {
    fn new(ranks: usize) -> Amounts {
        Amounts { tree: vec![(0, 0); ranks + 1], count: 0, sum: 0 }
    }

    fn add(&mut self, rank: usize, count: i64, amount: i64) {
        let sum = i128::from(count * amount);
        (self.count, self.sum) = (self.count + count, self.sum + sum);
        let mut node = rank + 1;
        while let Some(totals) = self.tree.get_mut(node) {
            *totals = (totals.0 + count, totals.1 + sum);
            node += 1 << node.trailing_zeros();
        }
    }

    fn smallest(&self, mut count: i64) -> i128 {
        let (mut node, mut sum) = (0, 0);
        for bit in (0..=self.tree.len().ilog2()).rev() {
            if let Some(totals) = self.tree.get(node + (1 << bit)).filter(|totals| totals.0 <= count) {
                (node, count, sum) = (node + (1 << bit), count - totals.0, sum + totals.1);
            }
        }
        sum
    }

    fn could_make(&self, count: i64, sum: i128) -> bool {
        (0..=self.count).contains(&count)
            && (self.smallest(count)..=self.sum - self.smallest(self.count - count)).contains(&sum)
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng, rngs::SmallRng};

    use super::*;

    fn brute_force(windows: &mut [Window], changes: &[Change]) -> bool {
        let Some((change, rest)) = changes.split_first() else {
            return windows.iter().all(|window| window.count == 0 && window.sum == 0);
        };
        (change.last == usize::MAX && brute_force(windows, rest))
            || (change.first..=change.last.min(windows.len() - 1)).any(|at| {
                let before = windows[at];
                let Some(count) = before.count.checked_sub(1) else { return false };
                windows[at] = Window { count, sum: before.sum - i128::from(change.amount) };
                let filled = brute_force(windows, rest);
                windows[at] = before;
                filled
            })
    }

    #[test]
    fn small_cases_agree_with_brute_force() {
        let mut rng = SmallRng::seed_from_u64(1);
        let mut fillable = 0;
        for _ in 0..50_000 {
            let mut windows = vec![Window { count: 0, sum: 0 }; rng.random_range(1..5)];
            let mut changes = Vec::new();
            for _ in 0..rng.random_range(0..8) {
                let (at, amount) = (rng.random_range(0..windows.len()), rng.random_range(-2..7));
                let last = if rng.random_bool(0.2) { usize::MAX } else { rng.random_range(at..windows.len()) };
                changes.push(Change { amount, first: rng.random_range(0..=at), last });
                let at = if rng.random_bool(0.1) { rng.random_range(0..windows.len()) } else { at };
                let amount = if rng.random_bool(0.1) { amount + rng.random_range(-1..=1) } else { amount };
                windows[at] = Window { count: windows[at].count + 1, sum: windows[at].sum + i128::from(amount) };
            }
            let expected = brute_force(&mut windows, &changes);
            let filled = fill(&windows, changes.clone(), &mut Verdict::default());
            assert_eq!(filled.is_ok(), expected, "{windows:?} {changes:?}");
            fillable += u32::from(expected);
        }
        assert!((10_000..45_000).contains(&fillable), "{fillable}");
    }
}
