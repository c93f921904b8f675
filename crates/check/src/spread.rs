//! Spreads a big history over every core, and leaves a small one on the caller's thread.

use std::{iter::Map, slice::Iter};

use rayon::prelude::*;

use crate::History;

/// Items in one piece of work.
const PIECE: usize = 1 << 16;

pub fn sort_by_key<T: Send, K: Ord>(items: &mut [T], key: impl Fn(&T) -> K + Sync) {
    if items.len() <= PIECE { items.sort_unstable_by_key(key) } else { items.par_sort_unstable_by_key(key) }
}

/// The values that share a key.
pub type Group<'a, K, V> = Map<Iter<'a, (K, V)>, fn(&(K, V)) -> V>;

/// Folds each group of sorted `items` into the state of its piece. Gives the states in order.
pub fn fold_groups<K: Copy + Eq + Sync, V: Copy + Sync, S: Default + Send>(
    items: &[(K, V)],
    fold: impl Fn(&mut S, K, Group<K, V>) + Sync,
) -> Vec<S> {
    let mut pieces = Vec::new();
    let mut rest = items;
    while !rest.is_empty() {
        let end = (PIECE..rest.len()).find(|&at| rest[at - 1].0 != rest[at].0).unwrap_or(rest.len());
        pieces.push(&rest[..end]);
        rest = &rest[end..];
    }
    map(&pieces, items.len(), |piece| {
        let mut state = S::default();
        for group in piece.chunk_by(|a, b| a.0 == b.0) {
            fold(&mut state, group[0].0, group.iter().map(|(_, value)| *value));
        }
        state
    })
}

/// `size` is how many items the tasks read.
pub fn map<T: Sync, R: Send>(tasks: &[T], size: usize, work: impl Fn(&T) -> R + Sync + Send) -> Vec<R> {
    if size <= PIECE { tasks.iter().map(work).collect() } else { tasks.par_iter().map(work).collect() }
}

/// Like [`map`], for tasks that each give many results.
pub fn gather<'a, T: Sync, I: Iterator<Item: Send>>(
    tasks: &'a [T],
    size: usize,
    work: impl Fn(&'a T) -> I + Sync + Send,
) -> Vec<I::Item> {
    if size <= PIECE { tasks.iter().flat_map(work).collect() } else { tasks.par_iter().flat_map_iter(work).collect() }
}

/// About how many items these hold.
pub fn size(parts: &[History]) -> usize {
    parts.iter().map(|part| part.payments.len() + part.reads.len() + part.finals.len()).sum()
}
