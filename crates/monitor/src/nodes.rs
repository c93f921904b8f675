//! Each node's state.

use std::collections::HashMap;

use serde::Serialize;
use utoipa::ToSchema;
use wire::{Addr, NodeStatus, Role};

use crate::{Shard, Survey};

#[derive(Clone, Debug, Serialize, ToSchema)]
#[schema(as = NodeStatus)]
pub struct Node {
    /// Its address, if it is down and no shard remembers its name.
    pub name: String,
    pub addr: String,
    pub state: NodeState,
    /// The share of its time that it works.
    pub busy: f32,
    /// For a node that is down, those that their shards still count on.
    pub replicas: usize,
    pub leads: usize,
    /// Transfers and reads a second, on the shards that it leads.
    pub ops: u64,
    /// Why it cannot use the archive, or null.
    pub archive_trouble: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum NodeState {
    Serving,
    /// It holds no replica, and can be switched off.
    Idle,
    /// It does not answer, and shards still count on it.
    Down,
    /// It does not answer, and no shard counts on it.
    Off,
}

/// By name, with n2 before n10.
pub(crate) fn nodes(survey: &Survey, shards: &[Shard]) -> Vec<Node> {
    let rosters = survey.routes.iter().map(|route| &route.roster).chain(survey.replicas().map(|own| &own.roster));
    let names: HashMap<_, _> = rosters.flat_map(|roster| roster.members()).map(|it| (&it.addr, &*it.name)).collect();
    let mut missed = HashMap::<&str, usize>::new();
    shards.iter().flat_map(|shard| &shard.missing).for_each(|name| *missed.entry(name).or_default() += 1);

    let node = |(addr, status): (&Addr, &Option<NodeStatus>)| match status {
        Some(status) => Node::up(status),
        None => {
            let name = names.get(addr).copied().unwrap_or(addr.as_str());
            Node::silent(name, addr, missed.get(name).copied().unwrap_or(0))
        }
    };
    let mut nodes: Vec<_> = survey.nodes.iter().map(node).collect();
    nodes.sort_by(|one, other| (one.name.len(), &one.name).cmp(&(other.name.len(), &other.name)));
    nodes
}

impl Node {
    fn up(status: &NodeStatus) -> Node {
        Node {
            name: status.name.to_string(),
            addr: status.addr.to_string(),
            state: if status.replicas.is_empty() { NodeState::Idle } else { NodeState::Serving },
            busy: status.busy,
            replicas: status.replicas.len(),
            leads: status.replicas.iter().filter(|replica| replica.role == Role::Leader).count(),
            ops: status.replicas.iter().map(|replica| u64::from(replica.ops)).sum(),
            archive_trouble: status.archive_trouble.clone(),
        }
    }

    fn silent(name: &str, addr: &Addr, replicas: usize) -> Node {
        let (name, addr) = (name.into(), addr.to_string());
        let state = if replicas > 0 { NodeState::Down } else { NodeState::Off };
        Node { name, addr, state, busy: 0.0, replicas, leads: 0, ops: 0, archive_trouble: None }
    }

    pub fn is_up(&self) -> bool {
        !matches!(self.state, NodeState::Down | NodeState::Off)
    }
}
