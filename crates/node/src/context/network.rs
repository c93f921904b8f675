//! The part of the context that a feature borrows to talk to other nodes.

use std::ops::Deref;

use ledger::GroupId;
use routing::{Calls, Target};
use wire::{Note, Op, PeerOp};

use super::{pending::RpcTag, timeouts::RPC_TIMEOUT};
use crate::{
    cluster::{gossip::Hints, overlay::Overlay},
    env::Env,
};

/// Its holder can do what an [`Env`] allows, read the hints, and call other nodes.
pub(crate) struct Network<'a, H = &'a Hints> {
    pub env: &'a mut Env,
    pub hints: H,
    pub calls: &'a mut Calls<RpcTag>,
    pub overlay: &'a mut Overlay,
}

/// A [`Network`] whose holder can also change the hints, and so the nodes' records and the policy.
pub(crate) type NetworkMut<'a> = Network<'a, &'a mut Hints>;

/// Borrows a [`Network`] from a context, or with `mut` a [`NetworkMut`]. Unlike a method, a macro leaves the context's other
/// fields free to be borrowed.
macro_rules! network {
    (mut $cx:expr) => {
        &mut $crate::context::network::Network {
            env: &mut $cx.env,
            hints: &mut $cx.hints,
            calls: &mut $cx.calls,
            overlay: &mut $cx.overlay,
        }
    };
    ($cx:expr) => {
        &mut $crate::context::network::Network {
            env: &mut $cx.env,
            hints: &$cx.hints,
            calls: &mut $cx.calls,
            overlay: &mut $cx.overlay,
        }
    };
}
pub(crate) use network;

impl<H: Deref<Target = Hints>> Network<'_, H> {
    /// Calls another node. `routing` finds it and retries, and the answer goes to whatever `tag` names.
    pub fn call(&mut self, op: PeerOp, target: Target, tag: RpcTag) {
        let now = self.env.now;
        self.calls.start(now, self.hints.routes(), Op::Peer(op), target, now + RPC_TIMEOUT, tag);
    }

    /// Logs a leader's decision and the reason for it, for operators.
    pub fn decided(&mut self, group: GroupId, reason: String) {
        let shard = self.hints.routes().spans().find(|(_, route)| route.marker.group == group).map(|(span, _)| span);
        self.env.output.note(Note::Decided { group, shard, reason });
    }
}
