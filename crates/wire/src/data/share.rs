//! How tokens share anything that a node has a fixed amount of: places in a queue, connections or buffers.
//!
//! **Invariant:** a token may take more only while it holds at most eight times what is still free. So a token that is
//! alone can fill eight ninths, `n` greedy tokens settle at equal parts with `1 / (8n + 1)` left free, and a token
//! that holds little is the last to be refused. This is the dynamic threshold that switches use for packet buffers
//! (Choudhury and Hahne, 1998). It needs no list of the active tokens, and no setting for each queue.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

pub use types::TokenId;

use crate::Fingerprint;

impl From<Fingerprint> for TokenId {
    fn from(fingerprint: Fingerprint) -> TokenId {
        TokenId::of(fingerprint.id())
    }
}

const HELD_PER_FREE: usize = 8;

/// What one token holds of one resource. The resource's owner knows how much of it is free.
#[derive(Debug, Default)]
pub struct Share(Arc<AtomicUsize>);

impl Share {
    /// The most that a token gets of `capacity` when no other wants any.
    pub const fn max_alone(capacity: usize) -> usize {
        capacity * HELD_PER_FREE / (HELD_PER_FREE + 1)
    }

    /// The capacity of which a token that is alone gets `max_alone`.
    pub const fn capacity_for(max_alone: usize) -> usize {
        max_alone + max_alone / HELD_PER_FREE
    }

    /// The most that one holder may have and still take more, while so much is free.
    pub const fn max_held(free: usize) -> usize {
        free.saturating_mul(HELD_PER_FREE)
    }

    pub fn held(&self) -> usize {
        self.0.load(Relaxed)
    }

    /// Whether the token is within its share. One that holds nothing always is, even with nothing free.
    pub fn is_within(&self, free: usize) -> bool {
        self.held() <= Share::max_held(free)
    }

    /// How much more the token may take, a unit at a time, while so much is free.
    pub fn room(&self, free: usize) -> usize {
        Share::max_held(free).checked_sub(self.held()).map_or(0, |spare| free.min(spare / (HELD_PER_FREE + 1) + 1))
    }

    pub fn claim(&self, amount: usize) -> Claim {
        self.0.fetch_add(amount, Relaxed);
        Claim { held: self.0.clone(), amount }
    }
}

/// Counts against a [`Share`] until it is dropped.
#[derive(Debug)]
pub struct Claim {
    held: Arc<AtomicUsize>,
    amount: usize,
}

impl Claim {
    pub fn grow_to(&mut self, amount: usize) {
        if amount > self.amount {
            self.held.fetch_add(amount - std::mem::replace(&mut self.amount, amount), Relaxed);
        }
    }

    /// Moves a part of it into a claim of its own.
    pub fn split_off(&mut self, amount: usize) -> Claim {
        self.amount -= amount;
        Claim { held: self.held.clone(), amount }
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        self.held.fetch_sub(self.amount, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    #[test]
    fn the_room_is_what_a_token_would_get_by_asking_for_one_place_at_a_time() {
        for (held, free) in (0..200).flat_map(|held| (0..40).map(move |free| (held, free))) {
            let share = Share::default();
            let (mut claim, room, mut taken) = (share.claim(held), share.room(free), 0);
            while taken < free && share.is_within(free - taken) {
                taken += 1;
                claim.grow_to(held + taken);
            }
            drop(claim.split_off(held));
            assert_eq!((room, share.held()), (taken, taken));
        }
    }

    #[test]
    fn one_token_gets_nearly_all_and_a_latecomer_then_gets_as_much_as_it() {
        const CAPACITY: usize = 1700;
        let (first, second, mut queue) = (Share::default(), Share::default(), VecDeque::new());
        let mut compete = |shares: &[&Share]| {
            for _ in 0..20 * CAPACITY {
                queue.pop_front();
                for share in shares {
                    while share.is_within(CAPACITY - queue.len()) {
                        queue.push_back(share.claim(1));
                    }
                }
            }
        };
        compete(&[&first]);
        assert!(first.held().abs_diff(Share::max_alone(CAPACITY)) <= 1);
        compete(&[&first, &second]);
        assert!(first.held().abs_diff(800) <= 8 && second.held().abs_diff(800) <= 8, "{first:?} {second:?}");
    }
}
