//! Each node's state.

use std::collections::HashMap;

use serde::Serialize;
use utoipa::ToSchema;
use wire::{Addr, Condition, Intent, NodeRecord, NodeStatus, Role};

use crate::{Shard, Survey};

#[derive(Clone, Debug, Serialize, ToSchema)]
#[schema(as = NodeStatus)]
pub struct Node {
    pub name: String,
    pub address: String,
    /// Its `--zone`, or null if it names none.
    pub zone: Option<String>,
    pub state: NodeState,
    /// Whether an operator has asked that it hold nothing.
    pub drained: bool,
    /// Whether it has had too much work for some seconds, or holds more than its memory should.
    pub strained: bool,
    /// Whether it stalls, loses packets or lags behind other zones, far more than its peers, or has done so in the last 30 seconds.
    pub slow: bool,
    /// Whether it holds so many accounts that its shards refuse to open more.
    pub out_of_memory: bool,
    /// The share of its time that its busiest thread works.
    pub busy: f32,
    /// The same, among the threads that serve HTTP.
    pub http_busy: f32,
    pub http_connections: u32,
    /// For a dead node, those that their shards still count on.
    pub replicas: usize,
    pub leads: usize,
    /// How far its clock is ahead of the time that the cluster has been keeping. Negative if it is behind.
    pub clock_error_ms: i64,
    /// The newest format that its version supports, as of when it last ran.
    pub newest_format: u8,
    /// Why it cannot use the archive, or null.
    pub archive_trouble: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum NodeState {
    Serving,
    /// It holds no replica, and can be released.
    Idle,
    /// It is drained, and not empty yet.
    Draining,
    /// It has agreed to be switched off, and has not been started since.
    Released,
    /// It does not answer, and shards still count on it, or it may hold a shard whose nodes are not known.
    Dead,
    /// It does not answer, and no shard counts on it.
    Off,
    /// It runs, but cannot tell whether the token has been revoked, and so shows it nothing.
    Withheld,
}

/// By name, with n2 before n10.
pub(crate) fn nodes(survey: &Survey, shards: &[Shard]) -> Vec<Node> {
    let mut votes = HashMap::<&Addr, usize>::new();
    shards.iter().flat_map(|shard| &shard.addresses).for_each(|addr| *votes.entry(addr).or_default() += 1);
    let are_all_placed = shards.iter().all(|shard| shard.is_placed);
    let node = |node_record: &NodeRecord| {
        let votes = *votes.get(&node_record.addr).unwrap_or(&0);
        let mut node = Node::new(node_record, survey.statuses.get(&node_record.addr), votes, are_all_placed);
        if let Some(unfit) = survey.waiting.get(&node_record.addr).map(|it| it.backlogs.unfit) {
            node.slow |= unfit.is_slow;
            node.out_of_memory |= unfit.is_out_of_memory;
        }
        let is_scribe = survey.scribing.get(&node_record.addr).is_some_and(|it| !it.posts.is_empty());
        match node.state {
            _ if survey.withheld.contains(&node_record.addr) => Node { state: NodeState::Withheld, ..node },
            NodeState::Idle if node.drained && is_scribe => Node { state: NodeState::Draining, ..node },
            _ => node,
        }
    };
    let mut nodes: Vec<_> = survey.node_records.iter().map(node).collect();
    nodes.sort_by(|one, other| (one.name.len(), &one.name).cmp(&(other.name.len(), &other.name)));
    nodes
}

impl Node {
    fn new(node_record: &NodeRecord, status: Option<&NodeStatus>, votes: usize, are_all_placed: bool) -> Node {
        let held = status.map_or(&[][..], |status| &status.replicas);
        let (replicas, drained) = (held.len().max(votes), node_record.intent == Intent::Drain);
        Node {
            name: node_record.name.to_string(),
            address: node_record.addr.to_string(),
            zone: node_record.domain.zone().map(String::from),
            state: match (status, replicas) {
                (None, 0) if node_record.intent == Intent::Released => NodeState::Released,
                (None, 0) if are_all_placed => NodeState::Off,
                (None, _) => NodeState::Dead,
                (_, 0) if are_all_placed || !drained => NodeState::Idle,
                _ if drained => NodeState::Draining,
                _ => NodeState::Serving,
            },
            drained,
            strained: status.is_some_and(|status| status.condition.is_strained()),
            slow: status.is_some_and(|status| status.condition.is_slow()),
            out_of_memory: status.is_some_and(|status| status.condition == Condition::OutOfMemory),
            busy: status.map_or(0.0, |status| status.busy),
            http_busy: status.map_or(0.0, |status| status.http.busy),
            http_connections: status.map_or(0, |status| status.http.connections),
            replicas,
            leads: held.iter().filter(|replica| replica.role == Role::Leader).count(),
            clock_error_ms: status.map_or(0, |status| status.clock_error_ms),
            newest_format: status.map_or(node_record.formats, |status| status.formats).newest.0,
            archive_trouble: status
                .filter(|it| it.cluster_config.is_some() || it.archive.fails())
                .and_then(|it| it.archive.clone().into()),
        }
    }

    pub fn is_up(&self) -> bool {
        !matches!(self.state, NodeState::Released | NodeState::Dead | NodeState::Off | NodeState::Withheld)
    }
}
