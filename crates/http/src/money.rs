//! Currencies, accounts and transfers.

use access::TokenState;
use axum::{
    Json,
    http::{HeaderMap, HeaderValue, StatusCode},
    response::{IntoResponse, Response},
};
use client::{Client, Commit, Opened, PayError};
use types::{AccountId, TransferId};
use wire::{DataOp, Op};

use crate::{
    Body, Problem, Segment,
    guard::{Caller, CallersClient},
    parse,
    problem::MEDIA_TYPE,
    schema, view,
};

/// The header of an answer whose outcome an earlier attempt had.
pub(crate) const REPLAYED: [(&str, &str); 1] = [("idempotent-replayed", "true")];

/// Create a currency
#[utoipa::path(
    put, path = "/v1/currencies/{code}",
    params(("code" = schema::CurrencyCode, Path)),
    request_body = parse::NewCurrency,
    responses(
        (status = 201, description = "Created", body = view::Currency),
        (status = 200, description = "It exists just so", body = view::Currency),
        (status = 409, description = "It exists with another supply", body = Problem, content_type = MEDIA_TYPE),
        (status = "default", description = "Any other error", body = Problem, content_type = MEDIA_TYPE),
    )
)]
pub async fn put_currency(
    CallersClient(client): CallersClient,
    code: Segment,
    body: Body,
) -> Result<(StatusCode, Json<view::Currency>), Problem> {
    let (code, supply) = (parse::text("code", &code?)?, parse::supply(&body?)?);
    let opened = client.issue(code, supply).await?;
    Ok((status_of(opened), Json(view::Currency::new(code, supply))))
}

/// Open an account
#[utoipa::path(
    put, path = "/v1/accounts/{id}",
    params(("id" = schema::AccountId, Path)),
    request_body = parse::NewAccount,
    responses(
        (status = 201, description = "Opened, and empty", body = view::Account),
        (status = 200, description = "It exists with this currency", body = view::Account),
        (status = 409, description = "It exists with another currency", body = Problem, content_type = MEDIA_TYPE),
        (status = 422, description = "There is no such currency", body = Problem, content_type = MEDIA_TYPE),
        (status = 507, description = "A node has no memory for it", body = Problem, content_type = MEDIA_TYPE),
        (status = "default", description = "Any other error", body = Problem, content_type = MEDIA_TYPE),
    )
)]
pub async fn put_account(
    CallersClient(client): CallersClient,
    caller: Caller,
    id: Segment,
    body: Body,
) -> Result<(StatusCode, Json<view::Account>), Problem> {
    let (account, currency) = (parse::text("id", &id?)?, parse::currency(&body?)?);
    caller.permit(&Op::Data(DataOp::Open { account, currency }))?;
    let opened = client.open(account, currency).await?;
    let view = if !caller.grant.allows(&Op::Data(DataOp::Read(account))) {
        view::Account::without_balance(account, currency)
    } else if opened.created {
        types::Account::new(account, currency, 0, 0).into()
    } else {
        client.account(account).await?.ok_or_else(|| Problem::no_such_account(account))?.into()
    };
    Ok((status_of(opened), Json(view)))
}

/// Read a balance
///
/// The read is linearizable: it reflects everything that was applied to the account before it was sent.
#[utoipa::path(
    get, path = "/v1/accounts/{id}",
    params(("id" = schema::AccountId, Path)),
    responses(
        (status = 200, description = "The account", body = view::Account),
        (status = 404, description = "There is no such account", body = Problem, content_type = MEDIA_TYPE),
        (status = "default", description = "Any other error", body = Problem, content_type = MEDIA_TYPE),
    )
)]
pub async fn get_account(CallersClient(client): CallersClient, id: Segment) -> Result<Json<view::Account>, Problem> {
    read(&client, parse::text("id", &id?)?).await
}

pub(crate) async fn read(client: &Client, id: AccountId) -> Result<Json<view::Account>, Problem> {
    let account = client.account(id).await?.ok_or_else(|| Problem::no_such_account(id))?;
    Ok(Json(account.into()))
}

/// Pay
///
/// Only a 201 or a 422 is final. After anything else, a 400 included, or no answer, send the same key again.
/// After `idempotency_conflict` the key may have paid with other contents: look it up before you take a new one.
#[utoipa::path(
    post, path = "/v1/transfers",
    params(("Idempotency-Key" = schema::IdempotencyKey, Header)),
    request_body = parse::NewTransfer,
    responses(
        (status = 201, description = "Paid", body = view::Transfer,
            headers(("Idempotent-Replayed" = bool, description = "An earlier attempt had this outcome"))),
        (status = 400, description = "Malformed; an earlier attempt may have paid", body = Problem, content_type = MEDIA_TYPE),
        (status = 409, description = "The key is dated in the future", body = Problem, content_type = MEDIA_TYPE),
        (status = 422, description = "These contents are rejected for good", body = Problem, content_type = MEDIA_TYPE),
        (status = "default", description = "The outcome is unknown", body = Problem, content_type = MEDIA_TYPE),
    )
)]
pub async fn post_transfer(
    CallersClient(client): CallersClient,
    caller: Caller,
    headers: HeaderMap,
    body: Body,
) -> Result<Response, Problem> {
    pay(&client, &caller, &headers, &body?).await
}

pub(crate) async fn pay(
    client: &Client,
    caller: &TokenState,
    headers: &HeaderMap,
    body: &[u8],
) -> Result<Response, Problem> {
    let (transfer, wait) = parse::transfer(&idempotency_keys(headers), body)?;
    caller.permit(&Op::pay(transfer.clone()))?;
    if !transfer.terms.fees.is_empty() {
        caller.spend_more(transfer.terms.fees.len() as u32);
    }
    let outcome = client.transfer(transfer.clone(), wait).await;
    let mark = is_replayed(&outcome).then_some(REPLAYED);
    Ok(match outcome {
        Ok(commit) => (StatusCode::CREATED, mark, Json(view::Transfer::new(transfer, wait, commit))).into_response(),
        Err(error) => (mark, naming(transfer.transfer.id), Problem::from(error)).into_response(),
    })
}

/// A success has its key in its body. With this header a caller can tell that a rejection is its own too.
pub(crate) fn naming(key: TransferId) -> [(&'static str, String); 1] {
    [("idempotency-key", key.to_string())]
}

pub(crate) fn idempotency_keys(headers: &HeaderMap) -> Vec<&[u8]> {
    headers.get_all("idempotency-key").iter().map(HeaderValue::as_bytes).collect()
}

pub(crate) fn is_replayed(outcome: &Result<Commit, PayError>) -> bool {
    matches!(outcome, Ok(Commit { replayed: true, .. }) | Err(PayError::Rejected { replayed: true, .. }))
}

fn status_of(opened: Opened) -> StatusCode {
    if opened.created { StatusCode::CREATED } else { StatusCode::OK }
}
