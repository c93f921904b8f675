//! How much of the node's time goes on reads whose cost the caller chooses: statements, and lists of shards or nodes.
//!
//! **Invariant:** one turn walks at most [`TURN_RECORDS`] and one read more, however many reads wait. So readers cannot hold
//! up a heartbeat or a payment.
//!
//! A read's cost is known only once it is done, so its token is charged then, and the token that has been charged least goes
//! next. That is start-time fair queueing (Goyal, Vin and Cheng, 1996). Every attempt is charged here, where the work is, so
//! it makes no difference who sent it again, or through how many nodes the token asks.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use wire::TokenId;

use super::timeouts::RECORD_TIME;
use crate::env::Env;

/// The records that one turn may walk before it begins no further read. It is about a millisecond's work.
const TURN_RECORDS: u32 = 4096;

pub(crate) struct Readers<T> {
    /// Empty whenever no read waits.
    queues: BTreeMap<TokenId, Queue<T>>,
    len: usize,
    /// What the token of the latest read had been charged before it. A token that has been idle starts from here.
    level: u64,
    /// When the records walked so far will have had their time, as in the generic cell rate algorithm.
    paid_until: Duration,
}

struct Queue<T> {
    /// Each with the time at which it is given up.
    reads: VecDeque<(Duration, T)>,
    charged: u64,
}

impl<T> Readers<T> {
    pub fn new() -> Readers<T> {
        Readers { queues: BTreeMap::new(), len: 0, level: 0, paid_until: Duration::ZERO }
    }

    pub fn len(&self) -> usize {
        self.len
    }

    pub fn push(&mut self, token: TokenId, deadline: Duration, read: T) {
        let queue = self.queues.entry(token).or_insert(Queue { reads: VecDeque::new(), charged: 0 });
        queue.charged = queue.charged.max(self.level);
        queue.reads.push_back((deadline, read));
        self.len += 1;
    }

    /// The next read, if there is time for one. Its token must then be [charged](Self::charge).
    pub fn next(&mut self, env: &mut Env) -> Option<(TokenId, T)> {
        if self.len == 0 {
            self.queues.clear();
            return None;
        }
        if !env.is_due(self.paid_until.saturating_sub(RECORD_TIME * TURN_RECORDS)) {
            return None;
        }
        let waiting = self.queues.iter_mut().filter(|(_, queue)| !queue.reads.is_empty());
        let (&token, queue) = waiting.min_by_key(|(_, queue)| queue.charged)?;
        (self.level, self.len) = (queue.charged, self.len - 1);
        queue.reads.pop_front().map(|(_, read)| (token, read))
    }

    pub fn charge(&mut self, token: TokenId, records: u32, now: Duration) {
        self.queues.entry(token).and_modify(|queue| queue.charged += u64::from(records));
        self.paid_until = self.paid_until.max(now) + RECORD_TIME * records;
    }

    /// Takes out the reads whose turn has not come in time.
    pub fn expire(&mut self, now: Duration) -> Vec<T> {
        let mut expired = Vec::new();
        self.queues.retain(|_, queue| {
            while let Some((_, read)) = queue.reads.pop_front_if(|(deadline, _)| *deadline <= now) {
                expired.push(read);
            }
            !queue.reads.is_empty() || queue.charged > self.level
        });
        self.len -= expired.len();
        expired
    }
}
