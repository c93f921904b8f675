//! Audits the ledger all through the load, faults or no faults. The checker judges the totals.

use std::{thread, time::Duration};

use check::Audit;
use ledger::Currency;
use serde::{Deserialize, Serialize};

use crate::{clock::Clock, operator::Operator};

const INTERVAL: Duration = Duration::from_secs(2);

#[derive(Default, Serialize, Deserialize)]
pub struct Audits {
    pub answered: Vec<Audit>,
    /// No violation: an audit needs every shard, and the node that gathers it may itself be cut off.
    pub unanswered: usize,
}

/// Looks only at `currency`: a cluster that is not the drill's own may have others.
pub fn run(operator: &Operator, currency: Currency, clock: Clock, end: Duration) -> Audits {
    let (client, mut audits) = (operator.client.with_timeout(INTERVAL), Audits::default());
    for time in (0..).map(|round| INTERVAL * round).take_while(|time| *time <= end) {
        thread::sleep(clock.until(time));
        let Ok(totals) = operator.block_on(client.audit()) else {
            audits.unanswered += 1;
            continue;
        };
        let total = totals.iter().find(|total| total.currency == currency);
        let (supply, balances, in_flight) = total.map_or((0, 0, 0), |it| (it.supply, it.balances, it.in_flight));
        audits.answered.push(Audit { at: clock.now(), currency, supply, balances, in_flight });
    }
    audits
}
