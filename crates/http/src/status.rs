//! The cluster's status, and this node's metrics.

use axum::{
    Extension, Json,
    extract::State,
    http::header::CONTENT_TYPE,
    response::{IntoResponse, Response},
};
use client::Client;
use monitor::{METRICS_MEDIA_TYPE, Monitor, Status};

use crate::{Problem, problem::MEDIA_TYPE};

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
pub async fn status(State(client): State<Client>, monitor: Extension<Monitor>) -> Result<Response, Problem> {
    Ok(Json(monitor.status(&client).await?).into_response())
}

/// This node's metrics, for Prometheus
#[utoipa::path(
    get, path = "/metrics",
    responses(
        (status = 200, description = "In the OpenMetrics format", body = String, content_type = METRICS_MEDIA_TYPE),
        (status = "default", description = "An error", body = Problem, content_type = MEDIA_TYPE),
    )
)]
pub async fn metrics(State(client): State<Client>) -> Result<Response, Problem> {
    let node = client.status(client.seeds().first().cloned()).await?;
    Ok(([(CONTENT_TYPE, METRICS_MEDIA_TYPE)], monitor::metrics(node)).into_response())
}
