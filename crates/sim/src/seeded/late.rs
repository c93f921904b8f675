//! Callers that were offline. Each sends a transfer whose key is as old as one that its payer used long ago, so only the
//! archive can show that it is new. Duplicates, rivals with other contents and look-ups follow at any distance, to race
//! the first attempt's look-up, the forgetting of its record, and handoffs.

use std::{collections::BTreeMap, time::Duration};

use client::{Ask, Wait};
use ledger::{Query, Transfer, TransferId};
use rand::{Rng, rngs::SmallRng};

use super::{pick, span};

pub struct LateCallers {
    rng: SmallRng,
    next_key: Duration,
    /// Each with the client that will ask it.
    planned: BTreeMap<Duration, (usize, Ask)>,
}

impl LateCallers {
    pub fn new(rng: SmallRng) -> LateCallers {
        LateCallers { rng, next_key: Duration::ZERO, planned: BTreeMap::new() }
    }

    pub fn due(&self) -> Duration {
        self.planned.first_key_value().map_or(self.next_key, |(due, _)| self.next_key.min(*due))
    }

    /// The next call that is due. `sent` are the transfers of the ordinary callers.
    pub fn call(&mut self, now: Duration, sent: &[Transfer], clients: usize) -> Option<(usize, Ask)> {
        if now >= self.next_key {
            self.next_key = now + span(&mut self.rng, 200, 1600);
            if !sent.is_empty() {
                self.plan(now, sent, clients);
            }
        }
        self.planned.first_entry().filter(|first| *first.key() <= now).map(|first| first.remove())
    }

    fn plan(&mut self, now: Duration, sent: &[Transfer], clients: usize) {
        let rng = &mut self.rng;
        let earlier = pick(rng, sent);
        let late = Transfer { id: TransferId::new(earlier.id.date(), rng.random()), ..earlier };
        // Another payee may take much longer to check, while its transfer holds a proof that the key is unused.
        let rival = Transfer { to: Some(pick(rng, sent).to).filter(|to| *to != late.from).unwrap_or(late.to), ..late };
        for follower in 0..=rng.random_range(1..=3) {
            let ask = match rng.random_range(0..4) {
                0 if follower > 0 => Ask::Search(Query::Outcome { payer: late.from, id: late.id }),
                1 => Ask::Pay(rival, Wait::Committed),
                _ => Ask::Pay(late, pick(rng, &[Wait::Committed, Wait::Settled])),
            };
            let delay = if follower == 0 { Duration::ZERO } else { span(rng, 1, 2000) };
            self.planned.insert(now + delay, (rng.random_range(0..clients), ask));
        }
    }
}
