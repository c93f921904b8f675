//! The `fees` column: a JSON array such as `[{"to":"00000000-0000-0000-0000-0000000003eb","amount":5}]`.
//!
//! Few rows have fees, and every query engine can unnest JSON, so this is simpler than a nested column.

use ledger::{Amount, Fee};
use serde::{Deserialize, Serialize};
use uuid::Uuid;

#[derive(Serialize, Deserialize)]
struct Element {
    /// Always a UUID, so that it can be joined with the `account` column.
    to: String,
    amount: Amount,
}

/// None if there are no fees.
pub fn encode(fees: &[Fee]) -> Option<Vec<u8>> {
    let element = |fee: &Fee| Element { to: Uuid::from_u128(fee.to.into()).to_string(), amount: fee.amount };
    let json = || serde_json::to_vec(&Vec::from_iter(fees.iter().map(element))).expect("fees could not be encoded");
    (!fees.is_empty()).then(json)
}

pub fn decode(json: &str) -> Option<Vec<Fee>> {
    let elements: Vec<Element> = serde_json::from_str(json).ok()?;
    elements.into_iter().map(|Element { to, amount }| Some(Fee { to: to.parse().ok()?, amount })).collect()
}
