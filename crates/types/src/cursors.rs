//! What a shard has credited, of each stream.
//!
//! **Invariant:** if a stream's cursor at a key is n, then every receipt of that stream to that key has been
//! credited if its number is at most n, and not otherwise. A cursor belongs to a key, not to a shard: after a
//! merge the two halves keep their own, since the higher would lose money and the lower would double it.
//!
//! So each merge adds steps to a stream's cursor. The stream's next delivery to the whole shard levels them. A stream
//! that makes no more deliveries is levelled by its [`Watermark`](crate::Watermark).

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::{Key, Prefix, Stream};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cursors(BTreeMap<Stream, Steps>);

/// A number for every key: that of the last step at or below it, or 0. The steps are in order of key, and none repeats
/// the number before it. The usual two are inline, since every audit copies a cursor for each shard of the cluster.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Steps(SmallVec<[Step; 2]>);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename = "CursorStep")] // The recorded schema goes by name, and a handoff has a `Step` too.
struct Step {
    #[serde(with = "crate::key::boundary")]
    from: Key,
    number: u64,
}

impl Cursors {
    pub fn get(&self, stream: Stream, key: Key) -> u64 {
        self.0.get(&stream).map_or(0, |steps| steps.get(key))
    }

    /// How many streams have a cursor.
    pub fn streams(&self) -> usize {
        self.0.len()
    }

    /// Each number that the cursor has under `prefix`.
    pub fn under(&self, stream: Stream, prefix: Prefix) -> impl Iterator<Item = u64> {
        let inside = self.0.get(&stream).into_iter().flat_map(|it| &it.0).filter(move |it| prefix.contains(it.from));
        inside.map(|step| step.number).chain([self.get(stream, prefix.first())])
    }

    /// The lowest of the cursors under `prefix`.
    pub fn lowest(&self, stream: Stream, prefix: Prefix) -> u64 {
        let Some(steps) = self.0.get(&stream) else { return 0 };
        let inside = steps.0.iter().filter(|step| prefix.contains(step.from));
        inside.fold(steps.get(prefix.first()), |lowest, step| lowest.min(step.number))
    }

    /// The highest of the cursors under `prefix`.
    pub fn highest(&self, stream: Stream, prefix: Prefix) -> u64 {
        let Some(steps) = self.0.get(&stream) else { return 0 };
        let inside = steps.0.iter().filter(|step| prefix.contains(step.from));
        inside.fold(steps.get(prefix.first()), |highest, step| highest.max(step.number))
    }

    /// Each stream, with its highest cursor.
    pub fn peaks(&self) -> impl Iterator<Item = (Stream, u64)> {
        self.0.keys().map(|&stream| (stream, self.highest(stream, Prefix::ROOT)))
    }

    /// Raises the cursors under `prefix` to at least `number`.
    pub fn raise(&mut self, stream: Stream, prefix: Prefix, number: u64) {
        let steps = self.0.entry(stream).or_default();
        if !steps.raise_in_place(prefix, number) {
            *steps = steps.combine(&Steps::only(prefix, number), u64::max);
        }
    }

    /// Lowers the cursor of each of these keys, which are in order, to at most its number.
    pub fn lower(&mut self, stream: Stream, keys: impl Iterator<Item = (Key, u64)>) {
        let mut ceiling = Steps::only(Prefix::ROOT, u64::MAX);
        for (from, number) in keys {
            ceiling.0.push(Step { from, number });
            ceiling.0.extend(end_of(Prefix::of(from, 64)).map(|from| Step { from, number: u64::MAX }));
        }
        self.0.entry(stream).and_modify(|steps| *steps = steps.combine(&ceiling, u64::min));
    }

    /// The last key up to which the cursor stays what it is at this one.
    pub fn end_of_step(&self, stream: Stream, key: Key) -> Key {
        let next = self.0.get(&stream).and_then(|it| it.0.get(it.0.partition_point(|step| step.from <= key)));
        Key(next.map_or(u64::MAX, |step| step.from.0 - 1))
    }

    /// The streams whose cursor is not the same for every key under `prefix`, each with its highest value there.
    pub fn uneven(&self, prefix: Prefix) -> impl Iterator<Item = (Stream, u64)> {
        self.0.iter().filter_map(move |(&stream, steps)| {
            let inside = steps.0.iter().filter(|step| step.from != prefix.first() && prefix.contains(step.from));
            Some((stream, inside.map(|step| step.number).max()?.max(steps.get(prefix.first()))))
        })
    }

    /// The cursors under `prefix`, and none elsewhere.
    pub fn clipped(&self, prefix: Prefix) -> Cursors {
        let mask = Steps::only(prefix, u64::MAX);
        let clipped = self.0.iter().map(|(&stream, steps)| (stream, steps.combine(&mask, u64::min)));
        Cursors(clipped.filter(|(_, steps)| !steps.0.is_empty()).collect())
    }

    /// The cursors of these streams only.
    pub fn of(&self, streams: &[Stream]) -> Cursors {
        Cursors(streams.iter().filter_map(|&stream| Some((stream, self.0.get(&stream)?.clone()))).collect())
    }

    /// Raises each cursor to at least the other's.
    pub fn include(&mut self, other: &Cursors) {
        for (&stream, others) in &other.0 {
            let steps = self.0.entry(stream).or_default();
            *steps = steps.combine(others, u64::max);
        }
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
        let end = end_of(prefix).map(|from| Step { from, number: 0 });
        Steps([Step { from: prefix.first(), number }].into_iter().chain(end).collect())
    }

    fn get(&self, key: Key) -> u64 {
        self.0[..self.0.partition_point(|step| step.from <= key)].last().map_or(0, |step| step.number)
    }

    /// Handles the usual case, in which the cursor is one step that spans exactly `prefix`. Returns whether it was that.
    fn raise_in_place(&mut self, prefix: Prefix, number: u64) -> bool {
        let Some((step, rest)) = self.0.split_first_mut() else { return false };
        let end = end_of(prefix).map(|from| Step { from, number: 0 });
        let is_usual = step.from == prefix.first() && rest == end.as_slice();
        if is_usual {
            step.number = step.number.max(number);
        }
        is_usual
    }

    /// Applies `both` at every key. It must make 0 of two zeros.
    fn combine(&self, other: &Steps, both: impl Fn(u64, u64) -> u64) -> Steps {
        let edges = self.0.iter().chain(&other.0).map(|step| step.from);
        let mut steps: Vec<_> =
            edges.map(|from| Step { from, number: both(self.get(from), other.get(from)) }).collect();
        steps.sort_by_key(|step| step.from);
        let mut before = 0;
        steps.retain(|step| std::mem::replace(&mut before, step.number) != step.number);
        Steps(SmallVec::from_slice(&steps))
    }
}

/// The first key after `prefix`, if there is one.
fn end_of(prefix: Prefix) -> Option<Key> {
    prefix.last().0.checked_add(1).map(Key)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::account::mix;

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
        assert!(merged.uneven(Prefix::ROOT).eq([(STREAM, 7)]));
        assert_eq!(merged.uneven("1".parse().unwrap()).count(), 0);
        merged.raise(STREAM, Prefix::ROOT, 7);
        assert_eq!(merged.0[&STREAM].0.len(), 1);
    }

    #[test]
    fn any_raises_leave_what_a_number_for_each_key_would_hold_in_the_fewest_steps() {
        for run in 0..5_000 {
            let (mut cursors, mut model) = (Cursors::default(), [0; 4]);
            for random in (0..4).map(|raise| mix(4 * run + raise)) {
                let (prefix, number) = (Prefix::of(Key(random), (random % 3) as u8), random / 3 % 4);
                cursors.raise(STREAM, prefix, number);
                let raised = (0..).zip(&mut model).filter(|(quarter, _)| prefix.contains(Key(quarter << 62)));
                raised.for_each(|(_, cursor)| *cursor = number.max(*cursor));
                assert_eq!(quarters(&cursors), model);
                let edges = [0].iter().chain(&model).zip(&model).filter(|(before, after)| before != after);
                assert_eq!(cursors.0[&STREAM].0.len(), edges.count());
            }
        }
    }

    #[test]
    fn the_usual_delivery_raises_its_cursor_without_allocating() {
        let mut cursors = cursors(&[("01", 1)]);
        let place = cursors.0[&STREAM].0.as_ptr();
        cursors.raise(STREAM, "01".parse().unwrap(), 2);
        assert_eq!((quarters(&cursors), cursors.0[&STREAM].0.as_ptr()), ([0, 2, 0, 0], place));
    }
}
