//! Listing, splitting and merging shards.

use axum::{Json, http::StatusCode};
use client::{Client, Error};
use wire::Denial;

use crate::{Body, Problem, guard::CallersClient, parse, problem::MEDIA_TYPE, view};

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
pub(crate) async fn list(CallersClient(client): CallersClient) -> Result<Json<view::Shards>, Problem> {
    Ok(Json(find(&client).await?))
}

/// A token that may not read the nodes' records gets the names that the rosters have.
pub async fn find(client: &Client) -> Result<view::Shards, Error> {
    let routes = client.shards().await?;
    let records = match client.node_records().await {
        Err(Error::Denied(Denial::Forbidden)) => Vec::new(),
        records => records?,
    };
    Ok(view::Shards::new(&routes, &records))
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
pub(crate) async fn split(
    CallersClient(client): CallersClient,
    body: Body,
) -> Result<(StatusCode, Json<view::Handoff>), Problem> {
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
pub(crate) async fn merge(
    CallersClient(client): CallersClient,
    body: Body,
) -> Result<(StatusCode, Json<view::Handoff>), Problem> {
    let handoff = client.merge(parse::prefix(&body?)?).await?;
    Ok((StatusCode::ACCEPTED, Json(handoff.into())))
}
