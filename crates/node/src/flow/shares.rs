//! Divides one of the node's bounded queues among tokens, by the rule of [`wire::Share`].
//!
//! A queue's limit is what one busy token may have. An eighth more is kept beyond it, so that other tokens find room.

use std::collections::BTreeMap;

use wire::{Claim, Share, TokenId};

/// It has an entry for each token that has used the queue, and a cluster has a bounded number of tokens.
#[derive(Default)]
pub(crate) struct Shares(BTreeMap<TokenId, Share>);

impl Shares {
    /// Takes one place, unless none is free or the token is beyond its share. `taken` counts all tokens' places.
    pub fn claim(&mut self, token: TokenId, taken: usize, limit: usize) -> Option<Claim> {
        let (share, room) = self.room(token, taken, limit);
        (room > 0).then(|| share.claim(1))
    }

    /// The token's share, and how many more places it may claim of that.
    pub fn room(&mut self, token: TokenId, taken: usize, limit: usize) -> (&Share, usize) {
        let free = Share::capacity_for(limit).saturating_sub(taken);
        let share = self.0.entry(token).or_default();
        (share, share.room(free))
    }
}
