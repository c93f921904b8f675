//! Shows the `placement` crate what this node knows.

use placement::{Limits, Peers, View, node_load::accounts_that_fit};
use rand::rngs::SmallRng;
use wire::{Addr, Condition};

use super::Context;
use crate::{Config, env::Env};

impl Context {
    /// What this node tells others of itself.
    pub fn condition(&self) -> Condition {
        if self.archive.is_foreign() || self.hints.is_offered {
            return Condition::Leaving;
        }
        let config = &self.env.config;
        self.load.condition(self.hints.intent(&config.addr), &limits(config))
    }

    /// Whether this node, or another that it has heard from lately, can hold no more accounts.
    pub fn is_out_of_memory(&self, node: &Addr) -> bool {
        if *node == self.env.config.addr {
            self.load.accounts >= self.env.config.limits.max_accounts
        } else {
            self.peers.report(node).is_some_and(|report| report.condition == Condition::OutOfMemory)
        }
    }

    /// The input to a placement decision, and the randomness that it may use. The node must have joined.
    pub fn placement_view(&mut self) -> (View<'_>, &mut SmallRng) {
        let (condition, cluster) = (self.condition(), self.env.cluster_config());
        let Context { env: Env { config, now, rng, .. }, hints, peers, load, .. } = self;
        let view = View {
            now: *now,
            addr: &config.addr,
            condition,
            load,
            limits: limits(config),
            cluster,
            policy: hints.policy(),
            nodes: hints.nodes(),
            records: hints.node_records(),
            routes: hints.routes(),
            peers,
        };
        (view, rng)
    }
}

fn limits(config: &Config) -> Limits {
    Limits {
        accounts_that_fit: accounts_that_fit(config.memory_bytes),
        max_accounts: config.limits.max_accounts,
        consolidated_accounts: config.limits.consolidated_accounts,
        capacity: config.limits.capacity,
        unarchived_records: config.limits.unarchived_records,
        replace_after: config.limits.replace_after,
    }
}
