//! Appends that have overtaken an earlier one.
//!
//! Raft refuses an append that leaves a gap, and the leader sends it again a round trip later. So a follower also keeps it,
//! and takes it in a second time once the gap is filled. That is safe, since the network may deliver any message twice, and late.
//!
//! Invariant: what is kept weighs at most [`MAX_BYTES`].

use wire::{Addr, LatestBoot, RaftEntry, RaftMessage};

use super::{Consensus, codec::is_append};
use crate::env::Env;

const MAX_BYTES: usize = 32 << 10;

struct Append {
    from: Addr,
    envelope: RaftMessage,
    boots: Vec<LatestBoot>,
}

#[derive(Default)]
pub(super) struct EarlyAppends(Vec<Append>);

fn weight(envelope: &RaftMessage) -> usize {
    size_of::<Append>() + envelope.entries.iter().map(|entry| size_of::<RaftEntry>() + entry.data.len()).sum::<usize>()
}

impl EarlyAppends {
    fn bytes(&self) -> usize {
        self.0.iter().map(|append| weight(&append.envelope)).sum()
    }

    /// An append of this term that continues a log that ends at `last`. Those that can add nothing to it are dropped.
    fn take_next(&mut self, term: u64, last: u64) -> Option<Append> {
        let can_add = |it: &RaftMessage| it.term == term && it.entries.last().is_some_and(|entry| entry.index > last);
        self.0.retain(|append| can_add(&append.envelope));
        let next = self.0.iter().position(|append| append.envelope.index <= last)?;
        Some(self.0.remove(next))
    }
}

impl Consensus {
    pub fn receive(&mut self, from: &Addr, envelope: RaftMessage, boots: &[LatestBoot], env: &mut Env) {
        let is_early = is_append(&envelope) && envelope.index > self.last_index();
        if is_early && self.early_appends.bytes() + weight(&envelope) <= MAX_BYTES {
            self.early_appends.0.push(Append { from: from.clone(), envelope: envelope.clone(), boots: boots.to_vec() });
        }
        self.take_in(from, envelope, boots, env);
        while let Some(append) = self.early_appends.take_next(self.term(), self.last_index()) {
            self.take_in(&append.from, append.envelope, &append.boots, env);
        }
        debug_assert!(self.early_appends.bytes() <= MAX_BYTES);
    }
}
