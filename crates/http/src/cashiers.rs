//! Refilling a currency's cashiers.

use axum::Json;
use serde::{Deserialize, Serialize};
use serde_json::Value;
use types::{AccountId, Amount, Currency, Transfer};
use utoipa::ToSchema;
use wire::{DataOp, Op};

use crate::{
    Body, Problem, Segment,
    guard::{Caller, CallersClient},
    parse,
    problem::MEDIA_TYPE,
    schema,
    versions::{Named, Version},
};

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(crate) struct CashierBalance {
    /// What each cashier is to hold. With 0, they return everything to the reserve.
    #[schema(value_type = u64, maximum = 9007199254740991u64, example = 100)]
    balance: Value,
}

#[derive(Debug, Serialize, ToSchema)]
pub struct Refill {
    pub cashiers: u32,
    /// The least that any cashier held before.
    pub lowest: u64,
    /// What left the reserve, and what went back to it.
    pub drawn: u64,
    pub returned: u64,
}

impl From<client::Refill> for Refill {
    fn from(client::Refill { lowest, drawn, returned }: client::Refill) -> Refill {
        Refill { cashiers: AccountId::CASHIERS, lowest, drawn, returned }
    }
}

/// Refill the cashiers
///
/// Brings each of the currency's cashiers to this balance, from the reserve. It is safe to repeat, and needs `read` too.
#[utoipa::path(
    put, path = "/v1/currencies/{code}/cashiers",
    params(("code" = schema::CurrencyCode, Path), Named),
    request_body = CashierBalance,
    responses(
        (status = 200, description = "Refilled", body = Refill),
        (status = 409, description = "The reserve ran out, or there has been another refill", body = Problem, content_type = MEDIA_TYPE),
        (status = 422, description = "There is no such currency", body = Problem, content_type = MEDIA_TYPE),
        (status = 428, description = "It names no version", body = Problem, content_type = MEDIA_TYPE),
        (status = "default", description = "Any other error", body = Problem, content_type = MEDIA_TYPE),
    )
)]
pub(crate) async fn put_cashiers(
    CallersClient(client): CallersClient,
    caller: Caller,
    code: Segment,
    Named { version }: Named,
    body: Body,
) -> Result<Json<Refill>, Problem> {
    // Three reads and two transfers for each. It is charged only now, since many callers could hold their bodies back.
    caller.spend(5 * AccountId::CASHIERS)?;
    let currency: Currency = parse::text("code", &code?)?;
    let CashierBalance { balance } = parse::object(&body?, r#"{"balance": 1000000}"#)?;
    let balance = balance.as_u64().ok_or_else(|| Problem::invalid("balance: give a whole number, 0 or more"))?;
    for account in AccountId::cashiers(currency) {
        caller.permit(&Op::Data(DataOp::Open { account, currency }))?;
        caller.permit(&Op::Data(DataOp::Read(account)))?;
        // The amounts are not known yet, so the token must allow any.
        for (from, to) in [(AccountId::reserve(currency), account), (account, AccountId::reserve(currency))] {
            caller.permit(&Op::Data(DataOp::Pay(Transfer { id: 0.into(), from, to, amount: Amount::MAX })))?;
        }
    }
    Ok(Json(client.refill_cashiers_if(currency, balance, Some(version)).await.map_err(Problem::of_order)?.into()))
}

/// Read the version that a refill names
#[utoipa::path(
    get, path = "/v1/currencies/{code}/cashiers/version",
    params(("code" = schema::CurrencyCode, Path)),
    responses(
        (status = 200, description = "The version", body = Version),
        (status = "default", description = "An error", body = Problem, content_type = MEDIA_TYPE),
    )
)]
pub(crate) async fn refill_version(
    CallersClient(client): CallersClient,
    code: Segment,
) -> Result<Json<Version>, Problem> {
    Ok(Json(client.refill_version(parse::text("code", &code?)?).await?.into()))
}
