//! The cluster's status, and this node's health, readiness and metrics.

use std::time::Duration;

use std::sync::Arc;

use axum::{
    Extension, Json,
    extract::State,
    http::header::CONTENT_TYPE,
    response::{IntoResponse, Response},
};
use client::Client;
use monitor::{Fleet, METRICS_MEDIA_TYPE, Monitor, Readiness, Status};
use wire::Unavailable;

use crate::{ConnectionAuth, Problem, guard::CallersClient, problem::MEDIA_TYPE, view};

/// A node that takes longer than this to speak of itself is not healthy.
const HEALTH_TIMEOUT: Duration = Duration::from_secs(1);

/// Say what is wrong, and what to do
///
/// With every node, shard and recent handoff. It is 200 however ill the cluster is: see `health`. All who ask one
/// node share its surveys, which come once a second for up to 100 nodes, and every 10 seconds for 1,000.
#[utoipa::path(
    get, path = "/v1/status",
    responses(
        (status = 200, description = "The cluster, as this node finds it", body = Status),
        (status = "default", description = "An error", body = Problem, content_type = MEDIA_TYPE),
    )
)]
pub async fn status(
    State(client): State<Client>,
    CallersClient(callers): CallersClient,
    connection: Extension<Arc<ConnectionAuth>>,
    monitor: Extension<Monitor>,
) -> Result<Response, Problem> {
    // A survey uses the nodes' secret, so a node that has not enrolled is first asked whether it would show this token its own.
    if !connection.takes_tokens() {
        callers.status(callers.seeds().first().cloned()).await?;
    }
    Ok(Json(monitor.status(&client).await?).into_response())
}

/// Say how many machines are wanted
///
/// And which to start or release. It comes from the same survey as `/v1/status`.
#[utoipa::path(
    get, path = "/v1/fleet",
    responses(
        (status = 200, description = "Advice for a scheduler", body = Fleet),
        (status = "default", description = "An error", body = Problem, content_type = MEDIA_TYPE),
    )
)]
pub async fn fleet(State(client): State<Client>, monitor: Extension<Monitor>) -> Result<Json<Fleet>, Problem> {
    Ok(Json(monitor.status(&client).await?.fleet.clone()))
}

/// Whether this node is alive
///
/// It is 200 once the node has joined a cluster, whatever becomes of the other nodes. See also `/readyz`.
#[utoipa::path(
    get, path = "/healthz",
    responses(
        (status = 200, description = "Alive", body = view::Health),
        (status = 503, description = "It has not joined yet", body = Problem, content_type = MEDIA_TYPE),
    )
)]
pub async fn health(State(client): State<Client>) -> Result<Json<view::Health>, Problem> {
    let (client, node) = (client.with_timeout(HEALTH_TIMEOUT), client.seeds().first().cloned());
    let status = client.status(node.clone()).await?;
    let cluster_config =
        status.cluster_config.ok_or_else(|| Problem::unavailable("this node has not joined a cluster yet"))?;
    let routes = client.routes(node).await?;
    if routes.is_empty() {
        Err(Problem::unavailable("this node has not heard of any shard yet"))
    } else if routes.iter().all(|route| route.roster.voters.len() < cluster_config.replicas.into()) {
        Err(Problem::unavailable(Unavailable::TooFewNodes))
    } else {
        Ok(Json(view::Health::from(&status)))
    }
}

/// Whether this node is ready
///
/// It is while every shard that counts on it has a leader with a majority, and its own replica of that shard votes.
/// In a rolling restart, wait for it before restarting the next node.
#[utoipa::path(
    get, path = "/readyz",
    responses(
        (status = 200, description = "Ready", body = view::Ready),
        (status = 503, description = "Not ready, and why", body = Problem, content_type = MEDIA_TYPE),
    )
)]
pub async fn ready(
    State(client): State<Client>,
    readiness: Extension<Readiness>,
    connection: Extension<Arc<ConnectionAuth>>,
) -> Result<Json<view::Ready>, Problem> {
    readiness.get(&client).await.map_err(Problem::unavailable)?;
    connection.takes_tokens().then_some(()).ok_or_else(Problem::not_enrolled)?;
    Ok(Json(view::Ready { status: "ready" }))
}

/// This node's metrics, for Prometheus
#[utoipa::path(
    get, path = "/metrics",
    responses(
        (status = 200, description = "In the OpenMetrics format", body = String, content_type = METRICS_MEDIA_TYPE),
        (status = "default", description = "An error", body = Problem, content_type = MEDIA_TYPE),
    )
)]
pub async fn metrics(CallersClient(client): CallersClient) -> Result<Response, Problem> {
    let node = client.status(client.seeds().first().cloned()).await?;
    Ok(([(CONTENT_TYPE, METRICS_MEDIA_TYPE)], monitor::metrics(node)).into_response())
}
