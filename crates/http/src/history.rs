//! Statements, and the outcomes of past transfers.

use axum::{
    Json,
    extract::{Path, RawQuery, rejection::PathRejection},
};
use types::{Query, UsedKey};
use wire::{DataOp, Denial, Op};

use crate::{
    Problem, Segment,
    guard::{Caller, CallersClient},
    parse,
    problem::MEDIA_TYPE,
    schema, view,
};

/// List an account's entries
///
/// Newest first, starting with the very latest. A page of over 63 may be short and still have a `next`.
/// With `since` or `until`, send the same times with each `cursor`; any page may then be short, and the last empty.
#[utoipa::path(
    get, path = "/v1/accounts/{id}/entries",
    params(
        ("id" = schema::AccountId, Path),
        ("limit" = Option<schema::Limit>, Query, description = "At most this many; 20 if it is empty or left out"),
        ("cursor" = Option<String>, Query, description = "The `next` of the page before. It never expires"),
        ("since" = Option<schema::Time>, Query, description = "Only entries of this time or later"),
        ("until" = Option<schema::Time>, Query, description = "Only entries before this time"),
    ),
    responses(
        (status = 200, description = "One page", body = view::Statement),
        (status = 404, description = "There is no such account", body = Problem, content_type = MEDIA_TYPE),
        (status = "default", description = "Any other error", body = Problem, content_type = MEDIA_TYPE),
    )
)]
pub async fn get_entries(
    CallersClient(client): CallersClient,
    id: Segment,
    RawQuery(query): RawQuery,
) -> Result<Json<view::Statement>, Problem> {
    let (id, (period, limit, from)) = (parse::text("id", &id?)?, parse::page(query.as_deref().unwrap_or_default())?);
    let page = client.statement_in(id, period, limit, from).await?.ok_or_else(|| Problem::no_such_account(id))?;
    Ok(Json(page.into()))
}

/// Look up a transfer
///
/// A 404 is not final: an attempt may still be on its way. To be sure, send the transfer again.
#[utoipa::path(
    get, path = "/v1/accounts/{id}/transfers/{key}",
    params(
        ("id" = schema::AccountId, Path, description = "The paying account"),
        ("key" = schema::UsedKey, Path),
    ),
    responses(
        (status = 200, description = "It was committed or rejected", body = view::PastTransfer),
        (status = 404, description = "Neither has happened so far", body = Problem, content_type = MEDIA_TYPE),
        (status = "default", description = "Any other error", body = Problem, content_type = MEDIA_TYPE),
    )
)]
pub async fn get_transfer(
    CallersClient(client): CallersClient,
    caller: Caller,
    segments: Result<Path<(String, String)>, PathRejection>,
) -> Result<Json<view::PastTransfer>, Problem> {
    let Path((payer, id)) = segments?;
    let (payer, UsedKey(id)) = (parse::text("id", &payer)?, parse::text("key", &id)?);
    caller.permit(&Op::Data(DataOp::Search(Query::Outcome { payer, id })))?;
    let past = client.look_up(payer, id).await?.ok_or_else(|| Problem::no_such_transfer(payer, id))?;
    if !caller.grant.may_see(&past.record) {
        return Err(Denial::Forbidden.into());
    }
    Ok(Json(past.into()))
}
