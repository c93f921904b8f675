//! Divides one of the node's bounded queues among tokens, by the rule of [`wire::Share`].
//!
//! It decides only whose request takes a free place. How many places are free is up to the queue.

use std::collections::BTreeMap;

use wire::{Claim, Share, TokenId};

/// It has an entry for each token that has used the queue, and a cluster has a bounded number of tokens.
#[derive(Default)]
pub(crate) struct Shares(BTreeMap<TokenId, Share>);

impl Shares {
    /// Takes one place, unless none is free or the token is beyond its share.
    pub fn claim(&mut self, token: TokenId, free: usize) -> Option<Claim> {
        let share = self.0.entry(token).or_default();
        (free > 0 && share.is_within(free)).then(|| share.claim(1))
    }
}
