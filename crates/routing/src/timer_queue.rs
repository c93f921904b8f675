//! Items by id, each due at some time.
//!
//! A batch of calls starts at one instant, and nearly all end before they are due. So the ids of one instant share a
//! list, and an item that leaves only lowers its count.

#![expect(clippy::disallowed_types, reason = "the keys are call numbers, which this crate assigns")]

use std::{
    collections::{BTreeMap, VecDeque, btree_map::Entry},
    time::Duration,
};

use rustc_hash::FxHashMap;

/// Room for more items than this is given back when the last one leaves.
const IDLE_CAPACITY: usize = 4096;

pub(crate) struct TimerQueue<T> {
    items: FxHashMap<u64, (Duration, T)>,
    instants: BTreeMap<Duration, Due>,
}

#[derive(Default)]
struct Due {
    /// Some may have left, or be due at another time by now.
    ids: VecDeque<u64>,
    /// Those that are still due. Never 0.
    count: usize,
}

impl<T> TimerQueue<T> {
    pub fn new() -> Self {
        TimerQueue { items: FxHashMap::default(), instants: BTreeMap::new() }
    }

    pub fn len(&self) -> usize {
        self.items.len()
    }

    pub fn get(&self, id: u64) -> Option<&T> {
        self.items.get(&id).map(|(_, item)| item)
    }

    pub fn items(&self) -> impl Iterator<Item = &T> {
        self.items.values().map(|(_, item)| item)
    }

    /// The items that are due by `time`, some of them more than once. The others cost nothing.
    pub fn due_by(&self, time: Duration) -> impl Iterator<Item = &T> {
        let listed = self.instants.range(..=time).flat_map(|(at, due)| due.ids.iter().map(move |id| (at, id)));
        listed.filter_map(|(at, id)| self.items.get(id).filter(|(due, _)| due == at).map(|(_, item)| item))
    }

    pub fn next_due(&self) -> Option<Duration> {
        self.instants.keys().next().copied()
    }

    /// The id must not be in it.
    pub fn insert(&mut self, id: u64, at: Duration, item: T) {
        let due = self.instants.entry(at).or_default();
        due.ids.push_back(id);
        due.count += 1;
        self.items.insert(id, (at, item));
    }

    pub fn remove(&mut self, id: u64) -> Option<T> {
        let (at, item) = self.items.remove(&id)?;
        let Entry::Occupied(mut due) = self.instants.entry(at) else {
            unreachable!("an item's deadline is missing from the timer queue")
        };
        due.get_mut().count -= 1;
        if due.get().count == 0 {
            due.remove();
        }
        if self.items.is_empty() {
            self.items.shrink_to(IDLE_CAPACITY);
        }
        Some(item)
    }

    /// Removes the earliest item, if it is due.
    pub fn pop_due(&mut self, now: Duration) -> Option<T> {
        let (at, due) = self.instants.iter_mut().next().filter(|(at, _)| **at <= now)?;
        let is_due = |id: &u64| self.items.get(id).is_some_and(|(due, _)| due == at);
        let id = std::iter::from_fn(|| due.ids.pop_front())
            .find(is_due)
            .expect("a deadline counts more items than it lists");
        self.remove(id)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::{Rng, SeedableRng, rngs::SmallRng};

    use super::*;

    #[test]
    fn each_item_comes_once_and_at_its_latest_time() {
        let (mut timer_queue, mut model, mut rng) = (TimerQueue::new(), BTreeMap::new(), SmallRng::seed_from_u64(1));
        for _ in 0..20_000 {
            let (id, at) = (rng.random_range(0..20), Duration::from_secs(rng.random_range(0..4)));
            assert_eq!(timer_queue.remove(id), model.remove(&id).map(|_| id));
            if rng.random_bool(0.8) {
                timer_queue.insert(id, at, id);
                model.insert(id, at);
            } else {
                let earliest = model.values().min().copied().filter(|&earliest| earliest <= at);
                assert_eq!(timer_queue.pop_due(at).map(|id| model.remove(&id).unwrap()), earliest);
            }
            let due = model.iter().filter(|(_, due)| **due <= at).map(|(id, _)| id);
            assert_eq!(BTreeSet::from_iter(timer_queue.due_by(at)), BTreeSet::from_iter(due));
            assert_eq!((timer_queue.len(), timer_queue.next_due()), (model.len(), model.values().min().copied()));
        }
    }
}
