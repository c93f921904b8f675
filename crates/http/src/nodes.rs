//! The cluster's nodes: listing, draining, releasing and removing them.

use axum::{Json, http::StatusCode};
use client::{Client, NodeState};
use serde::Serialize;
use utoipa::ToSchema;
use wire::{Intent, Role};

use crate::{
    Problem, Segment,
    guard::CallersClient,
    problem::MEDIA_TYPE,
    versions::{Named, Version},
};

#[derive(Debug, Serialize, ToSchema)]
pub struct Nodes {
    pub nodes: Vec<Node>,
}

#[derive(Debug, Serialize, ToSchema)]
pub struct Node {
    pub name: String,
    pub address: String,
    pub machine: String,
    /// Its `--zone`, or null if it names none.
    pub zone: Option<String>,
    /// `idle`: it holds nothing, and may be released. `draining`: it is drained, and not empty yet. `released`: it may be
    /// switched off, and serves again when it is next started. `dead`: it does not answer, which does no harm if it has no replicas.
    /// `withheld`: it runs, but cannot check your token, and so shows it nothing.
    #[schema(pattern = "^(serving|idle|draining|released|dead|withheld)$")]
    pub state: &'static str,
    /// Whether an operator has asked that it hold nothing.
    pub drained: bool,
    pub replicas: usize,
    /// How many of them lead.
    pub leads: usize,
    /// The share of its time that it works, or null if it did not answer. A released node is asked only by a release.
    pub busy: Option<f32>,
}

impl From<client::Node> for Node {
    fn from(node: client::Node) -> Node {
        let replicas = node.status.iter().flat_map(|status| &status.replicas);
        Node {
            name: node.record.name.to_string(),
            address: node.record.addr.to_string(),
            machine: node.record.domain.machine().into(),
            zone: node.record.domain.zone().map(String::from),
            state: match node.state() {
                NodeState::Serving => "serving",
                NodeState::Idle => "idle",
                NodeState::Draining => "draining",
                NodeState::Released => "released",
                NodeState::Dead => "dead",
                NodeState::Withheld => "withheld",
            },
            drained: node.record.intent == Intent::Drain,
            replicas: node.replicas,
            leads: replicas.filter(|replica| replica.role == Role::Leader).count(),
            busy: node.status.as_ref().map(|status| status.busy),
        }
    }
}

/// The node with this name or address.
pub async fn find(client: &Client, name: &str) -> Result<client::Node, Problem> {
    client.node(name).await?.ok_or_else(|| Problem::no_such_node(name))
}

pub async fn assign(client: &Client, name: &str, intent: Intent) -> Result<Node, Problem> {
    Ok(client.assign(find(client, name).await?, intent).await?.into())
}

async fn assign_if(client: &Client, name: &str, intent: Intent, named: Named) -> Result<Node, Problem> {
    let node = find(client, name).await?;
    let version = Some(named.version ^ mask(&node));
    Ok(client.assign_if(node, intent, version).await.map_err(Problem::of_order)?.into())
}

/// Callers see a node's version under this mask. Two nodes may have the same version, and a name may pass from one to the other.
fn mask(node: &client::Node) -> u64 {
    types::digest(&node.record.addr)
}

/// List the nodes
///
/// Each is asked how it is, so a dead one makes this take a second.
#[utoipa::path(
    get, path = "/v1/nodes", operation_id = "list_nodes",
    responses(
        (status = 200, description = "The nodes", body = Nodes),
        (status = "default", description = "An error", body = Problem, content_type = MEDIA_TYPE),
    )
)]
pub(crate) async fn list(CallersClient(client): CallersClient) -> Result<Json<Nodes>, Problem> {
    Ok(Json(Nodes { nodes: client.nodes().await?.into_iter().map(Node::from).collect() }))
}

/// Read the version that an order about a node names
#[utoipa::path(
    get, path = "/v1/nodes/{name}/version",
    params(("name" = String, Path, description = "The node's name or address", example = "n3")),
    responses(
        (status = 200, description = "The version", body = Version),
        (status = 404, description = "No such node", body = Problem, content_type = MEDIA_TYPE),
        (status = "default", description = "Any other error", body = Problem, content_type = MEDIA_TYPE),
    )
)]
pub(crate) async fn node_version(
    CallersClient(client): CallersClient,
    name: Segment,
) -> Result<Json<Version>, Problem> {
    let node = find(&client, &name?).await?;
    Ok(Json((client.node_version(&node.record.addr).await? ^ mask(&node)).into()))
}

/// Drain a node
///
/// Its replicas move to other nodes, and it is given no more, even after a restart. It is empty once it is `idle`.
#[utoipa::path(
    post, path = "/v1/nodes/{name}/drain",
    params(("name" = String, Path, description = "The node's name or address", example = "n3"), Named),
    responses(
        (status = 202, description = "Begun", body = Node),
        (status = 404, description = "No such node", body = Problem, content_type = MEDIA_TYPE),
        (status = 409, description = "Too few machines would be left, or that is not its version", body = Problem, content_type = MEDIA_TYPE),
        (status = 428, description = "It names no version", body = Problem, content_type = MEDIA_TYPE),
        (status = "default", description = "Any other error", body = Problem, content_type = MEDIA_TYPE),
    )
)]
pub(crate) async fn drain(
    CallersClient(client): CallersClient,
    name: Segment,
    named: Named,
) -> Result<(StatusCode, Json<Node>), Problem> {
    Ok((StatusCode::ACCEPTED, Json(assign_if(&client, &name?, Intent::Drain, named).await?)))
}

/// Let a drained node serve again
#[utoipa::path(
    delete, path = "/v1/nodes/{name}/drain",
    params(("name" = String, Path, description = "The node's name or address", example = "n3"), Named),
    responses(
        (status = 200, description = "It may be given replicas", body = Node),
        (status = 404, description = "No such node", body = Problem, content_type = MEDIA_TYPE),
        (status = 409, description = "It has been released, or that is not its version", body = Problem, content_type = MEDIA_TYPE),
        (status = 428, description = "It names no version", body = Problem, content_type = MEDIA_TYPE),
        (status = "default", description = "Any other error", body = Problem, content_type = MEDIA_TYPE),
    )
)]
pub(crate) async fn undrain(
    CallersClient(client): CallersClient,
    name: Segment,
    named: Named,
) -> Result<Json<Node>, Problem> {
    Ok(Json(assign_if(&client, &name?, Intent::Serve, named).await?))
}

/// Release an idle node
///
/// Once this has succeeded the node takes no replica, and may be switched off. It serves again when it is next started.
/// So if `busy` is null, order no stop: the node did not answer, and its machine may be booting.
#[utoipa::path(
    post, path = "/v1/nodes/{name}/release",
    params(("name" = String, Path, description = "The node's name or address", example = "n3"), Named),
    responses(
        (status = 200, description = "It may be switched off", body = Node),
        (status = 404, description = "No such node", body = Problem, content_type = MEDIA_TYPE),
        (status = 409, description = "It has replicas, is needed, or has another version. Leave it on", body = Problem, content_type = MEDIA_TYPE),
        (status = 428, description = "It names no version", body = Problem, content_type = MEDIA_TYPE),
        (status = "default", description = "Any other error", body = Problem, content_type = MEDIA_TYPE),
    )
)]
pub(crate) async fn release(
    CallersClient(client): CallersClient,
    name: Segment,
    named: Named,
) -> Result<Json<Node>, Problem> {
    Ok(Json(assign_if(&client, &name?, Intent::Released, named).await?))
}

/// Forget a node that is gone for good
#[utoipa::path(
    delete, path = "/v1/nodes/{name}",
    params(("name" = String, Path, description = "The node's name or address", example = "n3"), Named),
    responses(
        (status = 204, description = "Forgotten"),
        (status = 404, description = "No such node", body = Problem, content_type = MEDIA_TYPE),
        (status = 409, description = "It runs, still has replicas, or has another version", body = Problem, content_type = MEDIA_TYPE),
        (status = 428, description = "It names no version", body = Problem, content_type = MEDIA_TYPE),
        (status = "default", description = "Any other error", body = Problem, content_type = MEDIA_TYPE),
    )
)]
pub(crate) async fn remove(
    CallersClient(client): CallersClient,
    name: Segment,
    named: Named,
) -> Result<StatusCode, Problem> {
    assign_if(&client, &name?, Intent::Removed, named).await.map(|_| StatusCode::NO_CONTENT)
}
