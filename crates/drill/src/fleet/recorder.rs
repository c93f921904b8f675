//! Writes down each operation as its client saw it.

use std::time::Duration;

use check::{Paid, Payment, Read, Settlement, Time};
use client::{Ask, Commit, Reply, Wait};
use ledger::Outcome;
use serde::{Deserialize, Serialize};
use slab::Slab;

use crate::load::{Attempt, Planned, Task};

/// The operations that ended in a short stretch of one process's time.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Batch {
    pub payments: Vec<(Payment, Attempt)>,
    pub reads: Vec<Read>,
    /// How late each operation that began in it was started, in microseconds.
    pub lags: Vec<u32>,
}

#[derive(Default)]
pub struct Recorder {
    open: Slab<Open>,
    batch: Batch,
}

enum Open {
    Payment { payment: Payment, attempt: Attempt },
    Read(Read),
}

/// Names an open operation.
#[derive(Clone, Copy)]
pub struct Ticket(usize);

impl Recorder {
    pub fn begin(&mut self, planned: Planned, now: Duration) -> (Ask, Ticket) {
        self.batch.lags.push(now.saturating_sub(planned.at).as_micros().try_into().unwrap_or(u32::MAX));
        let start = Time::from(planned.at);
        let (ask, open) = match planned.task {
            Task::Read(account) => (Ask::Read(account), Open::Read(Read { account, start, answer: None })),
            Task::Pay { transfer, settled, attempt } => {
                let (wait, settlement) = if settled {
                    (Wait::Settled, Settlement::Awaited)
                } else {
                    (Wait::Committed, Settlement::NotAsked)
                };
                let payment = Payment { transfer, terms: None, start, answer: None, settlement };
                (Ask::Pay(transfer, wait), Open::Payment { payment, attempt })
            }
        };
        (ask, Ticket(self.open.insert(open)))
    }

    /// A reply that is no answer, as at the deadline, leaves the operation on record as unanswered.
    pub fn hear(&mut self, Ticket(key): Ticket, reply: Reply, at: Time) {
        match (&mut self.open[key], reply) {
            (Open::Read(read), Reply::Read(Ok(account))) => read.answer = Some((at, account)),
            (Open::Payment { payment, .. }, Reply::Paid(Ok(Commit { sequence, balance, receipt, replayed, .. }))) => {
                payment.answer =
                    Some(Paid { at, outcome: Outcome::Committed { sequence, balance, receipt }, replayed });
                if payment.settlement == Settlement::Awaited {
                    return;
                }
            }
            (Open::Payment { payment, .. }, Reply::Paid(Err(error)))
                if let Some((reason, replayed)) = error.rejection() =>
            {
                payment.answer = Some(Paid { at, outcome: Outcome::Rejected(reason), replayed });
            }
            (Open::Payment { payment, .. }, Reply::Settled(Ok(()))) => payment.settlement = Settlement::Known(at),
            _ => {}
        }
        match self.open.remove(key) {
            Open::Payment { payment, attempt } => self.batch.payments.push((payment, attempt)),
            Open::Read(read) => self.batch.reads.push(read),
        }
    }

    pub fn is_idle(&self) -> bool {
        self.open.is_empty()
    }

    pub fn take(&mut self) -> Batch {
        std::mem::take(&mut self.batch)
    }
}
