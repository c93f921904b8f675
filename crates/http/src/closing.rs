//! Closes accounts.

use axum::{
    Json,
    http::{HeaderMap, StatusCode},
    response::{IntoResponse, Response},
};
use client::{Closed, PayError, Wait};
use serde::Deserialize;
use types::{Closing, Instruction};
use utoipa::ToSchema;
use wire::Op;

use crate::{
    Body, Problem, Segment,
    field::Field,
    guard::{Caller, CallersClient},
    money::idempotency_keys,
    output::REPLAYED,
    parse,
    problem::MEDIA_TYPE,
    schema,
    view::Sweep,
};

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct AccountClosing<'a> {
    #[schema(value_type = schema::AccountId, example = "1002")]
    #[serde(borrow)]
    sweep_to: Field<'a>,
}

/// Close an account
///
/// One step pays out its whole balance, even if it is frozen, and stops it from ever paying again. A credit that still
/// reaches it lands, and closing it again with a new key sweeps that. It takes the scopes `pay` and `freeze`.
/// Only a 201 or a 422 is final. After anything else, send the same key again.
#[utoipa::path(
    post, path = "/v1/accounts/{id}/close",
    params(("id" = schema::AccountId, Path), ("Idempotency-Key" = schema::IdempotencyKey, Header)),
    request_body = AccountClosing,
    responses(
        (status = 201, description = "Closed", body = Sweep,
            headers(("Idempotent-Replayed" = bool, description = "An earlier attempt had this outcome"))),
        (status = 400, description = "Malformed; an earlier attempt may have closed it", body = Problem, content_type = MEDIA_TYPE),
        (status = 409, description = "The key is dated in the future, or a salvage keeps it from an outcome", body = Problem, content_type = MEDIA_TYPE),
        (status = 422, description = "This key is rejected for good", body = Problem, content_type = MEDIA_TYPE),
        (status = "default", description = "The outcome is unknown", body = Problem, content_type = MEDIA_TYPE),
    )
)]
pub async fn close_account(
    CallersClient(client): CallersClient,
    caller: Caller,
    id: Segment,
    headers: HeaderMap,
    body: Body,
) -> Result<Response, Problem> {
    let (account, body, id) = (id?, body?, parse::key(idempotency_keys(&headers).into_iter())?);
    let read = || {
        let AccountClosing { sweep_to } = parse::object(&body, r#"{"sweep_to": "1002"}"#)?;
        let closing =
            Closing { id, account: parse::text("id", &account)?, sweep_to: parse::string("sweep_to", &sweep_to)? };
        let Instruction { transfer, terms } = closing.into();
        terms.validate(transfer).map(|()| closing).map_err(Problem::invalid)
    };
    let closing = read().map_err(Problem::of_transfer)?;
    caller.permit(&Op::pay(closing.into()))?;
    let outcome = client.close_account(closing, Wait::Settled).await;
    let is_replayed =
        matches!(outcome, Ok(Closed { replayed: true, .. }) | Err(PayError::Rejected { replayed: true, .. }));
    let key = outcome.is_err().then(|| [("idempotency-key", id.to_string())]);
    let answer = outcome.map(|closed| (StatusCode::CREATED, Json(Sweep::new(id, closed))));
    Ok((key, is_replayed.then_some([REPLAYED]), answer.map_err(Problem::from)).into_response())
}
