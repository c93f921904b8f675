//! The cluster's shape and health.

use std::time::Duration;

use axum::{Json, extract::State, http::StatusCode};
use client::Client;
use wire::Unavailable;

use crate::{Body, Problem, parse, problem::MEDIA_TYPE, view};

/// A node that takes longer than this to speak of itself is not ready for work.
const HEALTH_TIMEOUT: Duration = Duration::from_secs(1);

/// List the shards
///
/// The list may trail the latest split, merge or election by a moment.
#[utoipa::path(
    get, path = "/v1/shards",
    responses(
        (status = 200, description = "The shards", body = view::Shards),
        (status = "default", description = "An error", body = Problem, content_type = MEDIA_TYPE),
    )
)]
pub async fn list(State(client): State<Client>) -> Result<Json<view::Shards>, Problem> {
    Ok(Json((&client.shards().await?).into()))
}

/// Split a shard
#[utoipa::path(
    post, path = "/v1/shards/split",
    request_body = parse::ShardName,
    responses(
        (status = 202, description = "Begun", body = view::Handoff),
        (status = 409, description = "It cannot be, and why", body = Problem, content_type = MEDIA_TYPE),
        (status = "default", description = "Any other error", body = Problem, content_type = MEDIA_TYPE),
    )
)]
pub async fn split(State(client): State<Client>, body: Body) -> Result<(StatusCode, Json<view::Handoff>), Problem> {
    let handoff = client.split(parse::prefix(&body?)?).await?;
    Ok((StatusCode::ACCEPTED, Json(handoff.into())))
}

/// Merge a shard with its sibling
#[utoipa::path(
    post, path = "/v1/shards/merge",
    request_body = parse::ShardName,
    responses(
        (status = 202, description = "Begun", body = view::Handoff),
        (status = 409, description = "It cannot be, and why", body = Problem, content_type = MEDIA_TYPE),
        (status = "default", description = "Any other error", body = Problem, content_type = MEDIA_TYPE),
    )
)]
pub async fn merge(State(client): State<Client>, body: Body) -> Result<(StatusCode, Json<view::Handoff>), Problem> {
    let handoff = client.merge(parse::prefix(&body?)?).await?;
    Ok((StatusCode::ACCEPTED, Json(handoff.into())))
}

/// Whether this node is ready
///
/// It is, once it has joined a cluster that has enough nodes to serve.
#[utoipa::path(
    get, path = "/healthz",
    responses(
        (status = 200, description = "Ready", body = view::Health),
        (status = 503, description = "Not ready, and why", body = Problem, content_type = MEDIA_TYPE),
    )
)]
pub async fn health(State(client): State<Client>) -> Result<Json<view::Health>, Problem> {
    let (client, node) = (client.with_timeout(HEALTH_TIMEOUT), client.seeds().first().cloned());
    let status = client.status(node.clone()).await?;
    let charter = status.charter.ok_or_else(|| Problem::unavailable("this node has not joined a cluster yet"))?;
    let routes = client.routes(node).await?;
    if routes.is_empty() {
        Err(Problem::unavailable("this node has not heard of any shard yet"))
    } else if routes.iter().all(|route| route.roster.voters.len() < charter.replicas.into()) {
        Err(Problem::unavailable(Unavailable::TooFewNodes))
    } else {
        Ok(Json(view::Health::from(&status)))
    }
}
