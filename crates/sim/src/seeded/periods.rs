//! The periods that statements ask for.

use std::{collections::BTreeSet, time::Duration};

use client::{Ask, Reply};
use ledger::{Period, Query, Timestamp};
use rand::{Rng, rngs::SmallRng, seq::IteratorRandom};

use super::{pick, span};
use crate::{Failure, World};

/// How many periods are read to their end after a run.
const FINAL_PERIODS: usize = 6;

/// A period whose ends are at or near some of these times, or open. The times of a wrong clock may be among them.
pub fn around(rng: &mut SmallRng, times: &[Timestamp]) -> Period {
    let mut near = || {
        let (time, offset) = (pick(rng, times), span(rng, 1, 2000));
        pick(rng, &[time, time.plus(Duration::from_millis(1)), time.minus(offset), time.plus(offset)])
    };
    let (one, other) = (near(), near());
    match rng.random_range(0..6) {
        0 => Period { since: one, ..Period::ALL },
        1 => Period { until: one, ..Period::ALL },
        2 => Period { since: one, until: one.plus(span(rng, 1, 2000)) },
        _ => Period { since: one.min(other), until: one.max(other) },
    }
}

/// Reads every page of a few periods, now that the archive is as deep as it will get.
pub fn read_some(world: &mut World, rng: &mut SmallRng) -> Result<(), Failure> {
    for _ in 0..FINAL_PERIODS {
        // Every account is as likely, so that those which were mostly idle are read too.
        let accounts = BTreeSet::from_iter(world.archived_rows().map(|row| row.record.account()));
        let Some(account) = accounts.into_iter().choose(rng) else { break };
        let own = world.archived_rows().filter(|row| row.record.account() == account);
        let period = around(rng, &Vec::from_iter(own.map(|row| row.record.at)));
        let (limit, mut from) = (pick(rng, &[3, 20, 1000]), None);
        loop {
            let call = world.ask(0, Ask::Search(Query::Statement { account, period, limit, from }))?;
            let deadline = world.now() + Duration::from_secs(30);
            while world.calls()[call].is_open() {
                if world.now() > deadline {
                    return Err(Failure::Stuck(format!("no answer to {:?}", world.calls()[call])));
                }
                world.run_for(Duration::from_millis(10))?;
            }
            match &world.calls()[call].reply {
                Some((_, Reply::Statement(Ok(Some(page))))) if page.next.is_some() => from = page.next,
                _ => break,
            }
        }
    }
    Ok(())
}
