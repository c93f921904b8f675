//! The consumers of the change feed that a seed picks. Some follow it closely, and some fall so far behind that they need the archive.

use std::time::Duration;

use check::Time;
use ledger::{AccountId, Prefix};
use rand::{Rng, rngs::SmallRng};

use super::{pick, span};
use crate::{Failure, Habits, World};

pub fn add_some(world: &mut World, accounts: &[AccountId], rng: &mut SmallRng) {
    for _ in 0..pick(rng, &[0, 1, 1, 2]) {
        let habits = Habits {
            // The last client seldom calls, so that its routes are old.
            client: rng.random_range(0..(world.shape().clients - 1).max(1)),
            prefix: Prefix::of(pick(rng, accounts).key(), pick(rng, &[0, 0, 0, 1, 2, 5, 64])),
            limit: pick(rng, &[1, 3, 20, 1000]),
            wait: Duration::from_millis(pick(rng, &[0, 150, 1000])),
            pause: span(rng, 20, 2000),
        };
        let due = world.now() + span(rng, 1, 4000);
        world.add_consumer(habits, pick(rng, &["", "now"]), due);
    }
}

/// Has each of the old world's consumers go on in the restored one, from any of its pages. Returns those whose cursors must not
/// be lost, because they were given before the backup `began`.
pub fn carry_over(old: &World, new: &mut World, began: Duration, rng: &mut SmallRng) -> Vec<usize> {
    let mut safe = Vec::new();
    for consumer in old.consumers().iter().filter(|consumer| !consumer.pages.is_empty()) {
        let pages = &consumer.pages[..rng.random_range(1..=consumer.pages.len())];
        let number = new.resume_consumer(consumer, pages.len());
        safe.extend(pages.iter().all(|(page, _)| page.answered < Time::from(began)).then_some(number));
    }
    safe
}

pub fn check_none_lost(world: &World, safe: &[usize]) -> Result<(), Failure> {
    match safe.iter().any(|&number| world.consumers()[number].is_lost) {
        true => Err(Failure::Senseless("a cursor from before the backup was refused".into())),
        false => Ok(()),
    }
}
