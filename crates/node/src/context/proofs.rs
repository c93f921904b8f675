//! What recent look-ups have proved, so that a request which comes again need not read the same files.
//!
//! **Invariant:** each proof stays true. It may no longer be enough, which the shard judges as it does for any other.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use ledger::{Absence, Mark, Query};

use super::timeouts::PROOF_TTL;

/// They take about a megabyte.
const MAX_PROOFS: usize = 4096;

#[derive(Default)]
pub(crate) struct Proofs {
    by_query: BTreeMap<Query, Mark>,
    /// The keys of that, the oldest first.
    by_age: VecDeque<(Duration, Query)>,
}

impl Proofs {
    pub fn of(&self, query: Query) -> Mark {
        self.by_query.get(&query).copied().unwrap_or(Mark::Absent(Absence::default()))
    }

    pub fn add(&mut self, query: Query, proof: Mark, now: Duration) {
        if self.by_query.insert(query, proof.max(self.of(query))).is_none() {
            self.by_age.push_back((now, query));
        }
        self.prune(now);
    }

    pub fn prune(&mut self, now: Duration) {
        while let Some(&(at, query)) = self.by_age.front()
            && (self.by_age.len() > MAX_PROOFS || now >= at + PROOF_TTL)
        {
            self.by_age.pop_front();
            self.by_query.remove(&query);
        }
    }
}
