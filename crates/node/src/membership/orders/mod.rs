//! An operator's orders: a change of a node's record, of the policy, of the cluster's format or of a token.
//!
//! **Invariant:** an order is confirmed only by an entry in the log of the first key's shard, and is judged by all the entries before
//! that. So it rests on the same quorum as a payment, and goes wherever that shard's accounts go.
//!
//! That shard's leader [judges](judging) each order, and its [`clerk`] logs the result as a [`StandingOrder`]. Every replica
//! [heeds](heed) what it applies, and gossip takes it to the other nodes. Nobody hears of an order before it is committed, so one
//! that a deposed leader made has no effect. A revocation is the exception: see [`crate::tokens::confirmation`].
//!
//! A request may arrive late. So it names the version that its caller last heard of, and is refused for any other. A write of the
//! whole policy also names the policy that it was based on.

pub(crate) mod clerk;
mod judging;

use wire::{Addr, Answer, StandingOrder};

use crate::{
    Tokens,
    cluster::gossip::Hints,
    env::{Env, output::Caller},
    group::Group,
};

/// The versions that a leader gives have its term above this many bits. So its orders outbid any that are not in its log: those that
/// format 5 never confirmed, and those of a history that an operator has given up.
const TERM_SHIFT: u32 = 32;

/// Where the versions of this leader's term begin.
fn least_version(group: &Group) -> u64 {
    group.consensus.term() << TERM_SHIFT
}

/// Takes up the standing orders that a replica has applied since the revision `heeded`.
pub(crate) fn heed(group: &Group, heeded: &mut u64, tokens: &mut Tokens, hints: &mut Hints, env: &mut Env) {
    let orders = group.shard.orders();
    let since = std::mem::replace(heeded, orders.revision());
    if since == orders.revision() {
        return;
    }
    let own = env.cluster_config().cluster;
    for text in orders.since(since) {
        match StandingOrder::from_text(text) {
            Ok(StandingOrder::Settings(cluster, settings)) if cluster == own => hints.adopt_settings(settings, env),
            Ok(StandingOrder::Node(cluster, record)) if cluster == own => hints.adopt_node_record(record, env),
            Ok(StandingOrder::Settings(..) | StandingOrder::Node(..)) => {}
            Ok(StandingOrder::Token(token)) => tokens.learn(token, env),
            Ok(StandingOrder::Lapsed(until)) => tokens.learn_lapse(until, env),
            Err(_) => return group.stop("an order is unreadable", env),
        }
    }
}

/// Drains that have been logged. Each is confirmed once no split that this node leads has chosen its node.
#[derive(Default)]
pub(crate) struct Drains(Vec<(Addr, Caller)>);

impl Drains {
    pub fn confirm(&mut self, is_chosen: impl Fn(&Addr) -> bool, env: &mut Env) {
        for (_, caller) in self.0.extract_if(.., |(node, _)| !is_chosen(node)) {
            env.output.answer(caller, Answer::Done);
        }
    }
}

#[cfg(test)]
mod tests {
    use wire::{ClusterConfig, Policy, PolicyEdit};

    use super::*;
    use crate::{Recovery, found, testing};

    #[test]
    fn a_leaders_first_edit_of_the_policy_outranks_any_number_of_its_predecessors() {
        let (config, mut recovery) = (testing::config("n1"), Recovery::default());
        let cluster = ClusterConfig::new(testing::CLUSTER.cluster, 1, 0);
        recovery.replay(&found(&config, testing::IDENTITY, cluster, Policy::default())).unwrap();
        let mut node = testing::start(config, recovery).unwrap();
        let (group, first) = (&mut node.replicas.values_mut().next().unwrap().group, node.cx.hints.settings());
        let edit = |nodes| PolicyEdit { min_nodes: Some(nodes), ..PolicyEdit::default() };
        let deposed = (4..100).fold(first, |it, nodes| it.edited(&edit(nodes), None, least_version(group)));
        group.consensus.step_down_to(group.consensus.term() + 1);
        assert!(first.edited(&edit(100), None, least_version(group)).version > deposed.version);
    }
}
