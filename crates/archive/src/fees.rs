//! The `fees` column: a JSON array such as `[{"to":"00000000-0000-0000-0000-0000000003eb","amount":5}]`.
//!
//! Few rows have fees, and every query engine can unnest JSON, so this is simpler than a nested column.

use ledger::{Amount, Breakdown, Fee, UsedKey};
use serde::{Deserialize, Serialize};
use uuid::Uuid;

#[derive(Serialize, Deserialize)]
struct Element {
    /// Always a UUID, so that it can be joined with the `account` column.
    to: String,
    amount: Amount,
}

/// The text of a `breakdown` row. The first leg is the payment's own.
#[derive(Serialize, Deserialize)]
struct Whole {
    legs: Vec<Element>,
    #[serde(skip_serializing_if = "Option::is_none")]
    refund_of: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    refunded_amount: Option<Amount>,
}

fn element(fee: &Fee) -> Element {
    Element { to: Uuid::from_u128(fee.to.into()).to_string(), amount: fee.amount }
}

fn fees(elements: Vec<Element>) -> Option<Vec<Fee>> {
    elements.into_iter().map(|Element { to, amount }| Some(Fee { to: to.parse().ok()?, amount })).collect()
}

/// None if there are no fees.
pub fn encode(fees: &[Fee]) -> Option<Vec<u8>> {
    let json = || serde_json::to_vec(&Vec::from_iter(fees.iter().map(element))).expect("fees could not be encoded");
    (!fees.is_empty()).then(json)
}

pub fn decode(json: &str) -> Option<Vec<Fee>> {
    fees(serde_json::from_str(json).ok()?)
}

pub fn encode_breakdown(&Breakdown { ref own, ref fees, refund_of, refunded_amount }: &Breakdown) -> Vec<u8> {
    let legs = [own].into_iter().chain(fees).map(element).collect();
    let whole = Whole { legs, refund_of: refund_of.map(|id| id.to_string()), refunded_amount };
    serde_json::to_vec(&whole).expect("a breakdown could not be encoded")
}

pub fn decode_breakdown(json: &str) -> Option<Breakdown> {
    let Whole { legs, refund_of, refunded_amount } = serde_json::from_str(json).ok()?;
    let (mut legs, refund_of) =
        (fees(legs)?.into_iter(), refund_of.map(|id| id.parse().map(|UsedKey(id)| id)).transpose().ok()?);
    Some(Breakdown { own: legs.next()?, fees: legs.collect(), refund_of, refunded_amount })
}
