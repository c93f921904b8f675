//! Makes pockets, and reads what has been paid under caps.

use axum::{
    Json,
    extract::{Path, rejection::PathRejection},
    http::StatusCode,
};
use wire::{DataOp, Op};

use crate::{
    Problem, Segment,
    guard::{Caller, CallersClient},
    parse,
    problem::MEDIA_TYPE,
    schema, view,
};

/// Make a pocket
///
/// A pocket is a named part of the account's balance. A transfer credits it with `into`, and spends it only with `draw`.
/// An account can have 8 besides `main`, and they are never removed. It takes no body, and may be repeated.
#[utoipa::path(
    put, path = "/v1/accounts/{id}/pockets/{name}",
    params(("id" = schema::AccountId, Path), ("name" = schema::PocketName, Path)),
    responses(
        (status = 201, description = "Made, and empty", body = view::Pocket),
        (status = 200, description = "It exists, perhaps by an earlier attempt", body = view::Pocket),
        (status = 404, description = "There is no such account", body = Problem, content_type = MEDIA_TYPE),
        (status = 409, description = "The account is closed, or has as many pockets as it may", body = Problem, content_type = MEDIA_TYPE),
        (status = "default", description = "Any other error", body = Problem, content_type = MEDIA_TYPE),
    )
)]
pub async fn put_pocket(
    CallersClient(client): CallersClient,
    caller: Caller,
    segments: Result<Path<(String, String)>, PathRejection>,
) -> Result<(StatusCode, Json<view::Pocket>), Problem> {
    let Path((account, name)) = segments?;
    let (account, name) = (parse::text("id", &account)?, parse::text("name", &name)?);
    caller.permit(&Op::Data(DataOp::MakePocket { account, name }))?;
    let created = client.make_pocket(account, name).await?.ok_or_else(|| Problem::no_such_account(account))?;
    Ok((if created { StatusCode::CREATED } else { StatusCode::OK }, Json(view::Pocket::new(account, name))))
}

/// Read an account's caps
///
/// What it has paid under each cap's name, in the two highest periods. The read is linearizable.
#[utoipa::path(
    get, path = "/v1/accounts/{id}/caps",
    params(("id" = schema::AccountId, Path)),
    responses(
        (status = 200, description = "The totals", body = view::CapTotals),
        (status = 404, description = "There is no such account", body = Problem, content_type = MEDIA_TYPE),
        (status = "default", description = "Any other error", body = Problem, content_type = MEDIA_TYPE),
    )
)]
pub async fn get_caps(
    CallersClient(client): CallersClient,
    caller: Caller,
    id: Segment,
) -> Result<Json<view::CapTotals>, Problem> {
    let id = parse::text("id", &id?)?;
    caller.permit(&Op::Data(DataOp::ReadCaps(id)))?;
    Ok(Json(client.caps(id).await?.ok_or_else(|| Problem::no_such_account(id))?.into()))
}
