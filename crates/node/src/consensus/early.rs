//! Appends that have overtaken an earlier one.
//!
//! Raft refuses an append that leaves a gap, and the leader sends it again a round trip later. So a follower also keeps it,
//! and takes it in a second time once the gap is filled. That is safe, since the network may deliver any message twice, and late.
//!
//! Invariant: what is kept weighs at most [`MAX_BYTES`].

use wire::{Addr, LatestBoot, RaftEntry, RaftMessage};

use super::{Consensus, codec::is_append, state::EarlyAppend};
use crate::env::Env;

const MAX_BYTES: usize = 32 << 10;

fn weight(envelope: &RaftMessage) -> usize {
    let entries = envelope.entries.iter().map(|entry| size_of::<RaftEntry>() + entry.data.len());
    size_of::<EarlyAppend>() + entries.sum::<usize>()
}

impl Consensus {
    pub fn receive(&mut self, from: &Addr, envelope: RaftMessage, boots: &[LatestBoot], env: &mut Env) {
        let is_early = is_append(&envelope) && envelope.index > self.last_index();
        if is_early && self.early_bytes() + weight(&envelope) <= MAX_BYTES {
            self.early_appends.push(EarlyAppend {
                from: from.clone(),
                envelope: envelope.clone(),
                boots: boots.to_vec(),
            });
        }
        self.take_in(from, envelope, boots, env);
        while let Some(append) = self.next_early_append() {
            self.take_in(&append.from, append.envelope, &append.boots, env);
        }
        debug_assert!(self.early_bytes() <= MAX_BYTES);
    }

    fn early_bytes(&self) -> usize {
        self.early_appends.iter().map(|append| weight(&append.envelope)).sum()
    }

    /// One of this term that now continues the log. Those that can add nothing to it are dropped.
    fn next_early_append(&mut self) -> Option<EarlyAppend> {
        let (term, last) = (self.term(), self.last_index());
        let can_add = |it: &RaftMessage| it.term == term && it.entries.last().is_some_and(|entry| entry.index > last);
        self.early_appends.retain(|append| can_add(&append.envelope));
        let next = self.early_appends.iter().position(|append| append.envelope.index <= last)?;
        Some(self.early_appends.remove(next))
    }
}
