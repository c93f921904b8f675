//! Shows the `placement` crate what this node knows.

use placement::{Limits, NodeLoad, View, node_load::accounts_that_fit};
use rand::rngs::SmallRng;
use wire::Condition;

use super::{archive::Archive, network::Network};
use crate::{
    Config,
    cluster::{gossip::Hints, peers::Peers},
    env::Env,
};

/// A [`Network`], with the measurements that placement goes by.
pub(crate) struct Placing<'a> {
    pub net: Network<'a>,
    pub load: &'a mut NodeLoad,
    pub peers: &'a Peers,
    pub archive: &'a Archive,
}

impl Placing<'_> {
    /// The input to a placement decision, and the randomness that it may use. The node must have joined.
    pub fn view(&mut self) -> (View<'_>, &mut SmallRng) {
        let condition = condition(self.load, self.net.hints, self.archive, &self.net.env.config);
        let (hints, cluster) = (self.net.hints, self.net.env.present_config());
        let Env { config, now, rng, .. } = self.net.env;
        let view = View {
            now: *now,
            addr: &config.addr,
            condition,
            load: self.load,
            limits: limits(config),
            cluster,
            spread: hints.zones.spread(cluster.replicas),
            policy: hints.policy(),
            nodes: hints.nodes(),
            records: hints.node_records(),
            routes: hints.routes(),
            peers: self.peers,
        };
        (view, rng)
    }
}

pub(super) fn condition(load: &NodeLoad, hints: &Hints, archive: &Archive, config: &Config) -> Condition {
    if archive.is_foreign() || hints.is_offered {
        return Condition::Leaving;
    }
    load.condition(hints.intent(&config.addr), &limits(config))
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
