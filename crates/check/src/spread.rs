//! Spreads a big history over every core, and leaves a small one on the caller's thread.

use rayon::prelude::*;

/// Items in one piece of work.
const PIECE: usize = 1 << 16;

pub fn sort_by_key<T: Send, K: Ord>(items: &mut [T], key: impl Fn(&T) -> K + Sync) {
    if items.len() <= PIECE { items.sort_unstable_by_key(key) } else { items.par_sort_unstable_by_key(key) }
}

/// Folds each group of neighbours with the same key into the state of its piece. Gives the states in order.
pub fn fold_groups<'a, T: Sync, K: Eq, S: Default + Send>(
    items: &'a [T],
    key: impl Fn(&T) -> K + Sync,
    fold: impl Fn(&mut S, &'a [T]) + Sync,
) -> Vec<S> {
    let mut pieces = Vec::new();
    let mut rest = items;
    while !rest.is_empty() {
        let end = (PIECE..rest.len()).find(|&at| key(&rest[at - 1]) != key(&rest[at])).unwrap_or(rest.len());
        pieces.push(&rest[..end]);
        rest = &rest[end..];
    }
    map(&pieces, items.len(), |piece| {
        let mut state = S::default();
        piece.chunk_by(|a, b| key(a) == key(b)).for_each(|group| fold(&mut state, group));
        state
    })
}

/// `size` is how many items the tasks read.
pub fn map<T: Sync, R: Send>(tasks: &[T], size: usize, work: impl Fn(&T) -> R + Sync + Send) -> Vec<R> {
    if size <= PIECE { tasks.iter().map(work).collect() } else { tasks.par_iter().map(work).collect() }
}
