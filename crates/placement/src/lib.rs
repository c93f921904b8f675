//! The policy for splitting, merging, moving and leading shards: measurements in, decisions out.
//!
//! **Invariant:** nothing here affects safety. A decision is a value that the node may carry out, through steps that
//! the ledger or Raft checks again. A bad decision costs time or machines, and never money.
//!
//! There is no central scheduler. Each shard's leader decides for its own shard, from a [`View`] of what its node
//! knows. The crate has no I/O and no clock, and takes its randomness as an argument.
//!
//! | module | question | answer |
//! | --- | --- | --- |
//! | [`node_load`] | How near is this node to its limit? | [`NodeLoad`] |
//! | [`health`] | Is this node much slower than its peers? | [`wire::Condition`] |
//! | [`shard_load`], with `load_curve` | How busy is this shard, and where is that heading? | [`ShardLoad`] |
//! | [`scaler`], with `split` and `merge` | Should the shard split or merge? | [`ReshardPlan`] |
//! | [`rebalance`], with `consolidate` | Should one of its replicas move? | [`MoveProposal`] |
//! | [`leaders`] | Should another replica lead it? | [`Handover`] |
//! | [`targets`], with `copysets` | Which nodes should hold new replicas? | [`wire::NodeCapacity`] |
//! | [`scribes`] | Which nodes should be the shard's scribes? | [`wire::Addr`] |
//! | [`zones`] | Should a replica wait for its own node, in a zone that returns? | [`ZoneReturn`] |
//! | [`survival`] | Would the shard still commit without these nodes? | `bool` |
//! | [`fleet`] | How many machines should be switched on, and which? | [`fleet::FleetPlan`] |
//!
//! Every threshold is in [`params`]. `docs/internals/placement.md` describes the whole.

mod consolidate;
mod copysets;
mod disk_moves;
pub mod fleet;
pub mod health;
pub mod leaders;
mod load_curve;
mod merge;
pub mod node_load;
pub mod params;
pub mod rebalance;
pub mod scaler;
pub mod scribes;
pub mod shard_load;
mod split;
pub mod survival;
pub mod targets;
#[cfg(test)]
mod testing;
mod view;
pub mod zones;

pub use crate::{
    health::HealthSample,
    leaders::{GroupView, Handover, VoterView},
    node_load::{MachineLoad, NodeLoad, ReplicaLoad},
    rebalance::{MoveProposal, Rebalancer},
    scaler::{Constraints, Reshard, ReshardPlan, ScaleAction, Scaler, SiblingLoad},
    shard_load::ShardLoad,
    split::is_urgent as is_split_urgent,
    targets::{Need, NewGroup},
    view::{Limits, PeerReport, Peers, ShardView, View},
    zones::ZoneReturn,
};
