//! What a shard has credited, of each stream.
//!
//! **Invariant:** if a stream's cursor at a key is n, then every receipt of that stream to that key has been
//! credited if its number is at most n, and not otherwise. A cursor belongs to a key, not to a shard: after a
//! merge the two halves keep their own, since the higher would lose money and the lower would double it.

use std::{
    collections::BTreeMap,
    iter,
    ops::Bound::{Excluded, Included},
};

use serde::{Deserialize, Serialize};

use crate::{Key, Prefix, Stream};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Cursors(BTreeMap<Stream, Steps>);

/// A number for every key: that of the last step at or below it, or 0. No step repeats the number before it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Steps(BTreeMap<Key, u64>);

impl Cursors {
    pub fn get(&self, stream: Stream, key: Key) -> u64 {
        self.0.get(&stream).map_or(0, |steps| steps.get(key))
    }

    /// Raises the cursors under `prefix` to at least `number`.
    pub fn raise(&mut self, stream: Stream, prefix: Prefix, number: u64) {
        let steps = self.0.entry(stream).or_default();
        *steps = steps.combine(&Steps::only(prefix, number), u64::max);
    }

    /// The cursors under `prefix`, and none elsewhere.
    pub fn clipped(&self, prefix: Prefix) -> Cursors {
        let mask = Steps::only(prefix, u64::MAX);
        let clipped = self.0.iter().map(|(&stream, steps)| (stream, steps.combine(&mask, u64::min)));
        Cursors(clipped.filter(|(_, steps)| !steps.0.is_empty()).collect())
    }

    /// The same, flat and in order: each stream's steps, as a key and the number from there on.
    pub fn steps(&self, prefix: Prefix) -> Vec<(Stream, Key, u64)> {
        let streams = self.0.iter().flat_map(|(&stream, steps)| {
            let later = steps.0.range((Excluded(prefix.first()), Included(prefix.last())));
            let first = (stream, prefix.first(), steps.get(prefix.first()));
            iter::once(first).chain(later.map(move |(&key, &number)| (stream, key, number)))
        });
        streams.collect()
    }

    /// Takes over the cursors of keys that had none here.
    pub fn adopt(&mut self, other: &Cursors) {
        for (&stream, theirs) in &other.0 {
            let ours = self.0.entry(stream).or_default();
            *ours = ours.combine(theirs, |ours, theirs| {
                assert!(ours == 0 || theirs == 0, "two shards both have a cursor for one key");
                ours + theirs
            });
        }
    }
}

impl Steps {
    fn only(prefix: Prefix, number: u64) -> Steps {
        let end = prefix.last().0.checked_add(1).map(|end| (Key(end), 0));
        Steps([(prefix.first(), number)].into_iter().chain(end).collect())
    }

    fn get(&self, key: Key) -> u64 {
        self.0.range(..=key).next_back().map_or(0, |(_, &number)| number)
    }

    /// Applies `both` at every key. It must make 0 of two zeros.
    fn combine(&self, other: &Steps, both: impl Fn(u64, u64) -> u64) -> Steps {
        let edges = self.0.keys().chain(other.0.keys());
        let mut steps: BTreeMap<_, _> = edges.map(|&key| (key, both(self.get(key), other.get(key)))).collect();
        let mut before = 0;
        steps.retain(|_, &mut number| std::mem::replace(&mut before, number) != number);
        Steps(steps)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const STREAM: Stream = Stream(Key(0));

    fn cursors(raises: &[(&str, u64)]) -> Cursors {
        let mut cursors = Cursors::default();
        raises.iter().for_each(|(prefix, number)| cursors.raise(STREAM, prefix.parse().unwrap(), *number));
        cursors
    }

    fn quarters(cursors: &Cursors) -> [u64; 4] {
        [0, 1, 2, 3].map(|quarter| cursors.get(STREAM, Key(quarter << 62)))
    }

    #[test]
    fn a_cursor_never_falls() {
        assert_eq!(quarters(&cursors(&[("01", 9), ("0", 5), ("11", 2)])), [5, 9, 0, 2]);
    }

    #[test]
    fn halves_stay_apart_until_a_delivery_levels_them() {
        let mut merged = cursors(&[("", 7)]).clipped("0".parse().unwrap());
        merged.adopt(&cursors(&[("1", 3)]));
        assert_eq!(quarters(&merged), [7, 7, 3, 3]);
        merged.raise(STREAM, Prefix::ROOT, 7);
        assert_eq!(merged.0[&STREAM].0.len(), 1);
    }
}
