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
    /// Each with when it was last added to.
    by_query: BTreeMap<Query, (Duration, Mark)>,
    /// Every addition, the oldest first.
    by_age: VecDeque<(Duration, Query)>,
}

impl Proofs {
    pub fn of(&self, query: Query) -> Mark {
        self.by_query.get(&query).map_or(Mark::Absent(Absence::default()), |&(_, proof)| proof)
    }

    pub fn add(&mut self, query: Query, proof: Mark, now: Duration) {
        self.by_query.insert(query, (now, proof.max(self.of(query))));
        self.by_age.push_back((now, query));
        self.prune(now);
    }

    pub fn prune(&mut self, now: Duration) {
        while let Some(&(at, query)) = self.by_age.front()
            && (self.by_age.len() > MAX_PROOFS || now >= at + PROOF_TTL)
        {
            self.by_age.pop_front();
            if self.by_query.get(&query).is_some_and(|&(added, _)| added == at) {
                self.by_query.remove(&query);
            }
        }
    }
}
