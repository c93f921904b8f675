//! The shards that have lately left this node's calls unanswered. Status looks there for a cut in the network.

use std::{collections::VecDeque, time::Duration};

use ledger::{Key, Prefix};
use routing::Routes;

use super::timeouts::UNREACHED_TIMEOUT;
use crate::context::{LeaderRpc, RpcTag};

/// One is enough to show a cut. The rest keep some dead shards from hiding it.
const MAX_SHARDS: usize = 64;

/// Each with the time of its last failure. The oldest comes first.
#[derive(Default)]
pub(crate) struct Unreached(VecDeque<(Prefix, Duration)>);

impl Unreached {
    pub fn note_timeout(&mut self, call: &RpcTag, routes: &Routes, now: Duration) {
        let Some(shard) = key(call).map(|key| routes.span_of(key)) else { return };
        self.0.retain(|(other, _)| *other != shard);
        if self.0.len() == MAX_SHARDS {
            self.0.pop_front();
        }
        self.0.push_back((shard, now));
    }

    pub fn shards(&self, now: Duration) -> Vec<Prefix> {
        self.0.iter().filter(|(_, failed)| now < *failed + UNREACHED_TIMEOUT).map(|(shard, _)| *shard).collect()
    }
}

/// The key whose owner was called on a payment's behalf.
fn key(call: &RpcTag) -> Option<Key> {
    match call {
        RpcTag::Check(check, _) | RpcTag::Pockets(check, _) => Some(check.0.key()),
        RpcTag::Checks(checks, _) => checks.first().map(|(account, _)| account.key()),
        RpcTag::Bundles(_, key, _) => Some(*key),
        RpcTag::Original(refund, _) => Some(refund.0.to.key()),
        RpcTag::Leader { rpc: LeaderRpc::Deliver(delivery), .. } => Some(delivery.prefix.first()),
        _ => None,
    }
}
