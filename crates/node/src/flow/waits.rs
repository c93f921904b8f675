//! Bounds the requests that wait for any one shard, so that its outage cannot fill the node.
//!
//! **Invariant:** a shard is given more only while it holds less than is still free. So one takes at most half of the
//! limit, and `n` together leave `1 / (n + 1)` of it to the requests that need none of them.

use std::collections::BTreeMap;

use ledger::GroupId;
use wire::{Claim, Share};

#[derive(Default)]
pub(crate) struct Waits {
    all: Share,
    /// The keys that have no route count as one shard.
    by_shard: BTreeMap<Option<GroupId>, Share>,
}

/// The places of some requests that wait for one shard, until it is dropped.
pub(crate) struct Wait {
    _claims: [Claim; 2],
}

impl Waits {
    /// How many more requests may wait for this shard, on a node that holds `limit`.
    pub fn room(&self, shard: Option<GroupId>, limit: usize) -> usize {
        let held = self.by_shard.get(&shard).map_or(0, Share::held);
        limit.saturating_sub(self.all.held() + held).div_ceil(2)
    }

    /// Takes places whether or not there is room, for requests that have been found some already.
    pub fn claim(&mut self, shard: Option<GroupId>, requests: usize) -> Wait {
        Wait { _claims: [self.all.claim(requests), self.by_shard.entry(shard).or_default().claim(requests)] }
    }

    /// Takes a place for one request, if there is room.
    pub fn admit(&mut self, shard: Option<GroupId>, limit: usize) -> Option<Wait> {
        (self.room(shard, limit) > 0).then(|| self.claim(shard, 1))
    }

    /// Forgets the shards for which nothing waits.
    pub fn prune(&mut self) {
        self.by_shard.retain(|_, share| share.held() > 0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_shard_takes_half_and_the_next_half_of_the_rest() {
        let mut waits = Waits::default();
        let mut fill = |group| Vec::from_iter(std::iter::from_fn(|| waits.admit(Some(GroupId(group)), 1000)));
        let (first, second) = (fill(1), fill(2));
        assert_eq!((first.len(), second.len()), (500, 250));
        drop((first, second));
        assert_eq!(fill(3).len(), 500);
    }
}
