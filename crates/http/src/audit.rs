//! Where all the money is.

use axum::Json;
use serde::Serialize;
use utoipa::ToSchema;

use crate::{Problem, guard::CallersClient, problem::MEDIA_TYPE};

#[derive(Debug, Serialize, ToSchema)]
pub struct Audit {
    pub currencies: Vec<Total>,
}

#[derive(Debug, Serialize, ToSchema)]
pub struct Total {
    pub code: String,
    pub supply: u64,
    /// The sum of every account, the reserve included.
    pub balances: u64,
    /// The part of `balances` that customers hold: all but the reserve, its cashiers and distributors, and the loss account.
    /// With `in_flight`, it is the most that the bank must cover. Null until `pennyrail upgrade`.
    pub customers: Option<u64>,
    /// Debited, and not yet credited.
    pub in_flight: u64,
    /// Whether the balances and what is in flight add up to the supply. If not, the ledger is at fault.
    pub balanced: bool,
}

impl From<&[types::Total]> for Audit {
    fn from(totals: &[types::Total]) -> Audit {
        let view = |total: &types::Total| Total {
            code: total.currency.to_string(),
            supply: total.supply,
            balances: total.balances,
            customers: total.customers,
            in_flight: total.in_flight,
            balanced: total.excess() == 0,
        };
        Audit { currencies: totals.iter().map(view).collect() }
    }
}

/// Audit the ledger
///
/// The sums are of one consistent cut across all shards, taken after the request arrived. Nothing pauses for it.
#[utoipa::path(
    get, path = "/v1/audit",
    responses(
        (status = 200, description = "Each currency's totals", body = Audit),
        (status = 503, description = "Which shards could not be counted", body = Problem, content_type = MEDIA_TYPE),
    )
)]
pub(crate) async fn audit(CallersClient(client): CallersClient) -> Result<Json<Audit>, Problem> {
    Ok(Json(client.audit().await?[..].into()))
}
