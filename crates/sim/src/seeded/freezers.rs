//! Callers that freeze an account which has just paid, and soon thaw it. Rivals name the same version, and duplicates of
//! both changes follow at any distance, to race each other, payments and handoffs.

use std::{collections::BTreeMap, time::Duration};

use client::{Ask, Error, Reply, Wait};
use ledger::{AccountId, SetFrozen, Transfer, TransferId};
use rand::{Rng, rngs::SmallRng};

use super::{pick, span};
use crate::World;

pub struct Freezers {
    rng: SmallRng,
    next_loss: Duration,
    planned: BTreeMap<Duration, Step>,
}

enum Step {
    /// From the latest version that any caller has been told by then.
    Set {
        account: AccountId,
        frozen: bool,
    },
    Send(Ask),
}

impl Freezers {
    pub fn new(rng: SmallRng) -> Freezers {
        Freezers { rng, next_loss: Duration::ZERO, planned: BTreeMap::new() }
    }

    pub fn due(&self) -> Duration {
        self.planned.first_key_value().map_or(self.next_loss, |(due, _)| self.next_loss.min(*due))
    }

    /// The next call that is due, with its client. `sent` are the transfers of the ordinary callers.
    pub fn call(&mut self, world: &World, sent: &[Transfer]) -> Option<(usize, Ask)> {
        let now = world.now();
        if now >= self.next_loss {
            self.next_loss = now + span(&mut self.rng, 1000, 4000);
            // A frozen reserve would starve every other caller.
            if let Some(&paid) = sent.iter().rfind(|transfer| !transfer.from.is_reserve()) {
                self.lose_card(world, paid);
            }
        }
        let ask = match self.planned.first_entry().filter(|first| *first.key() <= now)?.remove() {
            Step::Send(ask) => ask,
            Step::Set { account, frozen } => {
                let change = SetFrozen { account, frozen, version: version(world, account), nonce: self.rng.random() };
                let nonce = pick(&mut self.rng, &[change.nonce, change.nonce, !change.nonce]);
                self.plan(now, 2000, Step::Send(Ask::SetFrozen(SetFrozen { nonce, ..change })));
                Ask::SetFrozen(change)
            }
        };
        Some((self.rng.random_range(0..world.shape().clients), ask))
    }

    fn lose_card(&mut self, world: &World, paid: Transfer) {
        let (now, account) = (world.now(), paid.from);
        let thawed = now + span(&mut self.rng, 10, 1000);
        let fresh = Transfer { id: TransferId::new(paid.id.date().min(world.date()), self.rng.random()), ..paid };
        self.planned.insert(now, Step::Set { account, frozen: true });
        self.plan(now, 500, Step::Send(Ask::Pay(fresh, Wait::Committed)));
        self.plan(now, 500, Step::Send(Ask::Pay(paid, Wait::Committed)));
        self.planned.insert(thawed, Step::Set { account, frozen: false });
    }

    fn plan(&mut self, now: Duration, within_ms: u64, step: Step) {
        self.planned.insert(now + span(&mut self.rng, 1, within_ms), step);
    }
}

fn version(world: &World, id: AccountId) -> u64 {
    let told = world.calls().iter().filter_map(|call| match (&call.ask, &call.reply.as_ref()?.1) {
        (_, Reply::Read(Ok(Some(account)))) if account.id == id => Some(account.version),
        (Ask::SetFrozen(change), Reply::Read(Err(Error::OtherVersion(version)))) if change.account == id => {
            Some(*version)
        }
        _ => None,
    });
    told.max().unwrap_or(0)
}
