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
use monitor::{Fleet, METRICS_MEDIA_TYPE, Monitor, Probe, Status};
use wire::Unavailable;

use crate::{ConnectionAuth, Problem, changes::Places, guard::CallersClient, problem::MEDIA_TYPE, view};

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
    monitor: Extension<Monitor>,
) -> Result<Response, Problem> {
    Ok(Json(survey(&client, &callers, &monitor).await?).into_response())
}

/// A survey uses the nodes' secret, so this node is first asked whether it would show the caller's token its own status.
async fn survey(client: &Client, callers: &Client, monitor: &Monitor) -> Result<Arc<Status>, Problem> {
    callers.status(callers.seeds().first().cloned()).await?;
    Ok(monitor.status(client).await?)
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
pub async fn fleet(
    State(client): State<Client>,
    CallersClient(callers): CallersClient,
    monitor: Extension<Monitor>,
) -> Result<Json<Fleet>, Problem> {
    Ok(Json(survey(&client, &callers, &monitor).await?.fleet.clone()))
}

/// Whether this node is alive
///
/// It is 200 once the node has joined a cluster, whatever becomes of the other nodes, and during a salvage too. See also `/servez` and `/readyz`.
#[utoipa::path(
    get, path = "/healthz",
    responses(
        (status = 200, description = "Alive", body = view::Health),
        (status = 503, description = "It has not joined yet", body = Problem, content_type = MEDIA_TYPE),
    )
)]
pub async fn health(State(client): State<Client>) -> Result<Json<view::Health>, Problem> {
    let (client, node) = (client.with_timeout(HEALTH_TIMEOUT), client.seeds().first().cloned());
    let status = match (client.status(node.clone()).await, &node) {
        // A node that a salvage has halted may hold the last copy of a payment, so nothing must destroy it as dead.
        (Err(client::Error::Conflict(_)), Some(node)) => {
            return Ok(Json(view::Health::from(&client.survivor(node.clone()).await?.status)));
        }
        (status, _) => status?,
    };
    status.cluster_config.ok_or_else(|| Problem::unavailable("this node has not joined a cluster yet"))?;
    let routes = client.routes(node).await?;
    if routes.is_empty() {
        Err(Problem::unavailable("this node has not heard of any shard yet"))
    } else if routes.iter().all(|route| !status.is_formed(&route.roster)) {
        Err(Problem::unavailable(Unavailable::TooFewNodes))
    } else {
        Ok(Json(view::Health::from(&status)))
    }
}

/// Whether this node can serve callers
///
/// It can once it has joined, takes tokens and reaches some shard that serves, until it is drained or stops. The failure of
/// other shards does not count, so this is the probe for a load balancer.
#[utoipa::path(
    get, path = "/servez",
    responses(
        (status = 200, description = "Serving", body = view::Ready),
        (status = 503, description = "Not serving, and why", body = Problem, content_type = MEDIA_TYPE),
    )
)]
pub async fn serving(
    State(client): State<Client>,
    probe: Extension<Probe>,
    connection: Extension<Arc<ConnectionAuth>>,
) -> Result<Json<view::Ready>, Problem> {
    pass(&probe, &client, &connection).await.map(|()| Json(view::Ready { status: "serving" }))
}

/// Whether the next machine may be taken away
///
/// It may if this node can serve callers, and every shard has shown since this request that it has all of its copies and the archive. So it
/// fails on every node while either is missing. Gate restarts and replacements on it, and give load balancers `/servez`.
#[utoipa::path(
    get, path = "/readyz",
    responses(
        (status = 200, description = "Ready", body = view::Ready),
        (status = 503, description = "Not ready, and why", body = Problem, content_type = MEDIA_TYPE),
    )
)]
pub async fn ready(
    State(client): State<Client>,
    probe: Extension<Probe>,
    connection: Extension<Arc<ConnectionAuth>>,
) -> Result<Json<view::Ready>, Problem> {
    pass(&probe, &client, &connection).await.map(|()| Json(view::Ready { status: "ready" }))
}

async fn pass(probe: &Probe, client: &Client, connection: &ConnectionAuth) -> Result<(), Problem> {
    probe.get(client).await.map_err(Problem::unavailable)?;
    connection.takes_tokens().then_some(()).ok_or_else(Problem::not_enrolled)
}

/// This node's metrics, for Prometheus
#[utoipa::path(
    get, path = "/metrics",
    responses(
        (status = 200, description = "In the OpenMetrics format", body = String, content_type = METRICS_MEDIA_TYPE),
        (status = "default", description = "An error", body = Problem, content_type = MEDIA_TYPE),
    )
)]
pub async fn metrics(
    State(own): State<Client>,
    CallersClient(client): CallersClient,
    feed: Extension<Places>,
) -> Result<Response, Problem> {
    let node = client.status(client.seeds().first().cloned()).await?;
    let nodes = match own.seeds().first().filter(|_| monitor::lists_nodes(&node)) {
        Some(itself) => own.node_records_at(itself.clone()).await?,
        None => Vec::new(),
    };
    let shipped = match own.seeds().first().filter(|_| monitor::lists_nodes(&node)) {
        Some(itself) => Some(own.shipped(itself.clone()).await?),
        None => None,
    };
    let waiting = monitor::Waiting::at(&node, own.seeds()[0].clone(), &own).await?;
    let page = monitor::metrics(node, waiting, nodes, shipped, feed.refusals());
    Ok(([(CONTENT_TYPE, METRICS_MEDIA_TYPE)], page).into_response())
}
