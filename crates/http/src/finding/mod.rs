//! Lists accounts and their holds, reads past balances, finds payments, and sets labels.
//!
//! A token that is limited to some accounts gets the same lists and searches, of those accounts alone.

mod query;
pub mod view;

use axum::{Json, extract::RawQuery, http::HeaderMap};
use serde::Deserialize;
use serde_json::{Value, value::RawValue};
use types::{AccountId, FindQuery, Label, Labelling, Labels, SetLabels};
use utoipa::ToSchema;
use wire::{DataOp, Op};

pub(crate) use self::query::FILTERS;
use crate::{
    Body, Problem, Segment,
    field::Members,
    guard::{Caller, CallersClient},
    money::nonce,
    parse,
    problem::MEDIA_TYPE,
    schema,
};

pub(crate) const ACCOUNTS: &str = "/v1/accounts";
pub(crate) const BALANCES: &str = "/v1/balances";
pub(crate) const SEARCH: &str = "/v1/transfers/search";

/// List accounts
///
/// In the order of their keys. Following `next` gives every account that existed before the first page exactly once, whatever
/// splits and merges there are. Any page may be short or empty: only a null `next` says that there are no more.
#[utoipa::path(
    get, path = "/v1/accounts",
    params(
        ("currency" = Option<schema::CurrencyCode>, Query, description = "Only the accounts of this currency"),
        ("label" = Option<String>, Query, pattern = "^[a-z][a-z0-9_.-]{0,31}=",
            description = "Only the accounts with this label, as name=value"),
        ("prefix" = Option<schema::Prefix>, Query, description = "Only the accounts whose keys start with these bits"),
        ("limit" = Option<u16>, Query, minimum = 1, maximum = 4000, description = "At most this many; 100 if left out"),
        ("cursor" = Option<String>, Query, description = "The `next` of the page before. It never expires"),
    ),
    responses(
        (status = 200, description = "One page", body = view::AccountPage),
        (status = "default", description = "Any error", body = Problem, content_type = MEDIA_TYPE),
    )
)]
pub(crate) async fn list_accounts(
    CallersClient(client): CallersClient,
    caller: Caller,
    RawQuery(query): RawQuery,
) -> Result<Json<view::AccountPage>, Problem> {
    let list = query::Parameters::of(&query).accounts(&caller.grant, 100)?;
    Ok(Json(client.accounts(&list).await?.into()))
}

/// List every balance at a past time
///
/// It is paged like the list of accounts, and leaves out those that had no entry yet. Its work grows with the entries that have
/// been made since, so ask soon. After a 503, ask again: the work goes on meanwhile.
#[utoipa::path(
    get, path = "/v1/balances",
    params(
        ("at" = schema::Time, Query, description = "Entries before this time count"),
        ("currency" = Option<schema::CurrencyCode>, Query, description = "Only the accounts of this currency"),
        ("label" = Option<String>, Query, pattern = "^[a-z][a-z0-9_.-]{0,31}=",
            description = "Only the accounts that now have this label, as name=value"),
        ("prefix" = Option<schema::Prefix>, Query, description = "Only the accounts whose keys start with these bits"),
        ("limit" = Option<u16>, Query, minimum = 1, maximum = 4000, description = "At most this many; 4000 if left out"),
        ("cursor" = Option<String>, Query, description = "The `next` of the page before. It never expires"),
    ),
    responses(
        (status = 200, description = "One page", body = view::BalancePage),
        (status = "default", description = "Any error", body = Problem, content_type = MEDIA_TYPE),
    )
)]
pub(crate) async fn list_balances(
    CallersClient(client): CallersClient,
    caller: Caller,
    RawQuery(query): RawQuery,
) -> Result<Json<view::BalancePage>, Problem> {
    let query = query::Parameters::of(&query);
    let (at, list) = (query.at()?, query.accounts(&caller.grant, types::AccountScan::MAX_LIMIT)?);
    Ok(Json(client.balances_at(at, &list).await?.into()))
}

/// Read a balance at a past time
///
/// It is the balance after the account's newest entry that is dated before `at`. A time that has not come is refused.
#[utoipa::path(
    get, path = "/v1/accounts/{id}/balance",
    params(
        ("id" = schema::AccountId, Path),
        ("at" = schema::Time, Query, description = "Entries before this time count"),
    ),
    responses(
        (status = 200, description = "The account as it stood", body = view::PastBalance),
        (status = 404, description = "There is no such account", body = Problem, content_type = MEDIA_TYPE),
        (status = "default", description = "Any other error", body = Problem, content_type = MEDIA_TYPE),
    )
)]
pub(crate) async fn get_past_balance(
    CallersClient(client): CallersClient,
    caller: Caller,
    id: Segment,
    RawQuery(query): RawQuery,
) -> Result<Json<view::PastBalance>, Problem> {
    let (id, at) = (parse::text("id", &id?)?, query::Parameters::of(&query).at()?);
    caller.permit(&Op::Data(DataOp::Find(FindQuery::Account(id, Some(at)).into())))?;
    Ok(Json(client.balance_at(id, at).await?.ok_or_else(|| Problem::no_such_account(id))?.into()))
}

/// List an account's open holds
#[utoipa::path(
    get, path = "/v1/accounts/{id}/holds",
    params(("id" = schema::AccountId, Path)),
    responses(
        (status = 200, description = "All of them, at one moment", body = view::OpenHolds),
        (status = 404, description = "There is no such account", body = Problem, content_type = MEDIA_TYPE),
        (status = "default", description = "Any other error", body = Problem, content_type = MEDIA_TYPE),
    )
)]
pub(crate) async fn list_holds(
    CallersClient(client): CallersClient,
    caller: Caller,
    id: Segment,
) -> Result<Json<view::OpenHolds>, Problem> {
    let id = readable(caller, id)?;
    Ok(Json(view::OpenHolds::new(id, client.open_holds(id).await?.ok_or_else(|| Problem::no_such_account(id))?)))
}

/// Read an account's labels
#[utoipa::path(
    get, path = "/v1/accounts/{id}/labels",
    params(("id" = schema::AccountId, Path)),
    responses(
        (status = 200, description = "Its labels, and their version", body = view::AccountLabels),
        (status = 404, description = "There is no such account", body = Problem, content_type = MEDIA_TYPE),
        (status = "default", description = "Any other error", body = Problem, content_type = MEDIA_TYPE),
    )
)]
pub(crate) async fn get_labels(
    CallersClient(client): CallersClient,
    caller: Caller,
    id: Segment,
) -> Result<Json<view::AccountLabels>, Problem> {
    let id = readable(caller, id)?;
    Ok(Json(client.account_details(id).await?.ok_or_else(|| Problem::no_such_account(id))?.labelling.into()))
}

fn readable(caller: Caller, id: Segment) -> Result<AccountId, Problem> {
    let id = parse::text("id", &id?)?;
    caller.permit(&Op::Data(DataOp::Find(FindQuery::Account(id, None).into())))?;
    Ok(id)
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct LabelsChange {
    /// All that the account is to have, and 8 at most. A name is up to 32 of `a-z`, `0-9`, `_`, `-` and `.`, and starts with a
    /// letter. A value is at most 128 bytes in UTF-8.
    #[schema(value_type = std::collections::BTreeMap<String, String>)]
    labels: Box<RawValue>,
    /// The `version` of its labels, from a read. It is 0 for an account that has never had any.
    #[schema(value_type = u64, maximum = 18446744073709551615u64)]
    version: Value,
}

/// Replace an account's labels
///
/// It takes the scope `open`. Each change raises the version, so a delayed duplicate changes nothing. If an answer is lost, read the
/// labels, or repeat the request with its `Idempotency-Key`: that is recognised until they are changed again.
#[utoipa::path(
    put, path = "/v1/accounts/{id}/labels",
    params(("id" = schema::AccountId, Path), ("Idempotency-Key" = Option<String>, Header, nullable = false)),
    request_body = LabelsChange,
    responses(
        (status = 200, description = "The labels, as the change left them", body = view::AccountLabels),
        (status = 404, description = "There is no such account", body = Problem, content_type = MEDIA_TYPE),
        (status = 409, description = "That is not their version", body = Problem, content_type = MEDIA_TYPE),
        (status = "default", description = "Any other error", body = Problem, content_type = MEDIA_TYPE),
    )
)]
pub(crate) async fn put_labels(
    CallersClient(client): CallersClient,
    caller: Caller,
    id: Segment,
    headers: HeaderMap,
    body: Body,
) -> Result<Json<view::AccountLabels>, Problem> {
    let account = parse::text("id", &id?)?;
    let LabelsChange { labels, version } = parse::object(&body?, r#"{"labels": {"tier": "gold"}, "version": 0}"#)?;
    let version = version.as_u64().ok_or_else(|| Problem::invalid("version: give the labels', from a read of them"))?;
    let change = SetLabels { account, labels: labels_in(&labels)?, version, nonce: nonce(&headers) };
    caller.permit(&Op::Data(DataOp::SetLabels(change.clone().into())))?;
    let version = client.change_labels(change.clone()).await?.ok_or_else(|| Problem::no_such_account(account))?;
    Ok(Json(Labelling { labels: change.labels, version }.into()))
}

fn labels_in(labels: &RawValue) -> Result<Labels, Problem> {
    let Members(texts) = serde_json::from_str(labels.get())
        .map_err(|_| Problem::invalid(r#"labels: give an object whose values are all text, like {"tier": "gold"}"#))?;
    let label = |(name, value): &(String, String)| {
        Label::new(name, value).map_err(|invalid| Problem::invalid(format!("labels: {name:.40}: {invalid}")))
    };
    let labels = texts.iter().map(label).collect::<Result<Vec<_>, _>>()?;
    Labels::new(labels).map_err(|invalid| Problem::invalid(format!("labels: {invalid}")))
}

/// Find transfers by their key or their reference, or a payer's rejections
///
/// It finds payments, rejections and holds of any age, newest first, and shows no balance. Give one of `key`, `reference` and
/// `rejected`. The pages have all that were decided before the first was asked for, unless one has `unsearched`. Any page may be short or
/// empty: only a null `next` says that there are no more.
#[utoipa::path(
    get, path = "/v1/transfers/search",
    params(
        ("key" = Option<schema::UsedKey>, Query, description = "The idempotency key, whoever used it"),
        ("reference" = Option<String>, Query, description = "The whole reference"),
        ("rejected" = Option<schema::AccountId>, Query, description = "A payer, whose rejections are wanted"),
        ("account" = Option<schema::AccountId>, Query, description = "Only what this account asked for or was paid"),
        ("since" = Option<schema::Time>, Query, description = "Only those of this time or later"),
        ("until" = Option<schema::Time>, Query, description = "Only those before this time"),
        ("limit" = Option<u16>, Query, minimum = 1, maximum = 200, description = "At most this many; 20 if left out"),
        ("cursor" = Option<String>, Query, description = "The `next` of the page before. It never expires"),
    ),
    responses(
        (status = 200, description = "One page", body = view::FoundTransfers),
        (status = "default", description = "Any error", body = Problem, content_type = MEDIA_TYPE),
    )
)]
pub(crate) async fn find_transfers(
    CallersClient(client): CallersClient,
    caller: Caller,
    RawQuery(query): RawQuery,
) -> Result<Json<view::FoundTransfers>, Problem> {
    let search = query::Parameters::of(&query).search(&caller.grant)?;
    caller.permit(&Op::Data(DataOp::Find(FindQuery::Archived(search.clone(), 0).into())))?;
    Ok(Json(client.find_payments(&search).await?.into()))
}
