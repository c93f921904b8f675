//! Freezes and thaws accounts.

use axum::{Json, http::HeaderMap};
use serde::Deserialize;
use serde_json::Value;
use types::SetFrozen;
use utoipa::ToSchema;
use wire::{DataOp, Op};

use crate::{
    Body, Problem, Segment,
    guard::{Caller, CallersClient},
    money::nonce,
    parse,
    problem::MEDIA_TYPE,
    schema, view,
};

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct AccountChange {
    #[schema(value_type = bool)]
    frozen: Value,
    /// The account's `version`, from a read.
    #[schema(value_type = u64, maximum = 18446744073709551615u64)]
    version: Value,
}

/// Freeze or thaw an account
///
/// From the answer on, a frozen account pays only its open holds, and the sweep of a closing. It is still credited.
/// Each change raises the version, so a delayed duplicate changes nothing. If an answer is lost, read the account,
/// or repeat the request with its `Idempotency-Key`: that is recognised until the account is changed again.
#[utoipa::path(
    patch, path = "/v1/accounts/{id}",
    params(("id" = schema::AccountId, Path), ("Idempotency-Key" = Option<String>, Header, nullable = false)),
    request_body = AccountChange,
    responses(
        (status = 200, description = "The account, as the change left it", body = view::Account),
        (status = 404, description = "There is no such account", body = Problem, content_type = MEDIA_TYPE),
        (status = 409, description = "That is not its version", body = Problem, content_type = MEDIA_TYPE),
        (status = "default", description = "Any other error", body = Problem, content_type = MEDIA_TYPE),
    )
)]
pub async fn patch_account(
    CallersClient(client): CallersClient,
    caller: Caller,
    id: Segment,
    headers: HeaderMap,
    body: Body,
) -> Result<Json<view::Account>, Problem> {
    let account = parse::text("id", &id?)?;
    let AccountChange { frozen, version } = parse::object(&body?, r#"{"frozen": true, "version": 0}"#)?;
    let frozen = frozen.as_bool().ok_or_else(|| Problem::invalid("frozen: give true or false"))?;
    let version = version.as_u64().ok_or_else(|| Problem::invalid("version: give the account's, from a read of it"))?;
    let change = SetFrozen { account, frozen, version, nonce: nonce(&headers) };
    caller.permit(&Op::Data(DataOp::SetFrozen(change)))?;
    let changed = client.make_change(change).await?;
    Ok(Json(changed.ok_or_else(|| Problem::no_such_account(account))?.into()))
}
