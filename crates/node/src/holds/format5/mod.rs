//! How holds end until a cluster has format 6: by their dates and the node's kept time, or else by timers.
//! It goes once format 5 is no longer served.

mod expiry;
mod timers;

use ledger::Shard;

use self::{expiry::Expiry, timers::Timers};
use crate::{env::Env, payments::proposals::Proposals, time::Clock};

#[derive(Default)]
pub(crate) struct DatedHolds {
    pub expiry: Expiry,
    pub timers: Timers,
}

impl DatedHolds {
    pub fn tick(&mut self, proposals: &mut Proposals, shard: &Shard, clock: &mut Clock, env: &Env) {
        self.expiry.tick(proposals, shard, clock);
        self.timers.tick(proposals, shard, clock, env);
    }
}
