//! The `fees` column: a JSON array such as `[{"to":"00000000-0000-0000-0000-0000000003eb","amount":5}]`.
//!
//! Few rows have fees, and every query engine can unnest JSON, so this is simpler than a nested column.

use ledger::{Amount, Breakdown, Cap, Extras, Fee, Lifetime, Opening, Reference, Traces};
use serde::{Deserialize, Serialize};
use uuid::Uuid;

use crate::rules::{Members, key};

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
    #[serde(skip_serializing_if = "Option::is_none")]
    hold: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    hold_amount: Option<Amount>,
    #[serde(skip_serializing_if = "Option::is_none")]
    hold_seconds: Option<Lifetime>,
    #[serde(skip_serializing_if = "Option::is_none")]
    hold_reference: Option<Reference>,
    #[serde(skip_serializing_if = "Option::is_none")]
    hold_expires: Option<ledger::Timestamp>,
    /// These two have the members of a `rules` row.
    #[serde(skip_serializing_if = "Option::is_none")]
    hold_rules: Option<Members>,
    #[serde(skip_serializing_if = "Option::is_none")]
    effects: Option<Members>,
    #[serde(default, skip_serializing_if = "<[_]>::is_empty")]
    caps: Box<[Cap]>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    replaced: Vec<Replaced>,
}

/// A hold before the one that was captured.
#[derive(Serialize, Deserialize)]
struct Replaced {
    hold: String,
    amount: Amount,
    seconds: Lifetime,
    #[serde(skip_serializing_if = "Option::is_none")]
    reference: Option<Reference>,
    rules: Members,
}

impl Replaced {
    fn of(Opening { id, amount, lifetime, reference, extras }: Opening) -> Replaced {
        Replaced { hold: id.to_string(), amount, seconds: lifetime, reference, rules: Members::of_extras(extras) }
    }

    fn opening(self) -> Option<Opening> {
        let Replaced { hold, amount, seconds, reference, rules } = self;
        Some(Opening { id: key(Some(hold)).ok()??, amount, lifetime: seconds, reference, extras: rules.extras()? })
    }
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

pub fn encode_breakdown(Breakdown { own, fees, refund_of, traces }: &Breakdown) -> Vec<u8> {
    let Traces {
        refunded_amount,
        hold,
        opening,
        opening_reference: hold_reference,
        opening_extras,
        effects,
        opening_expires: hold_expires,
        caps,
        replaced,
    } = traces.clone();
    let hold_rules = opening_extras.map(|it| Members::of_extras(*it));
    let effects = effects.map(|it| Members::of_extras(Extras { effects: *it, ..Extras::default() }));
    let legs = [own].into_iter().chain(fees).map(element).collect();
    let [refund_of, hold] = [*refund_of, hold].map(|id| Some(id?.to_string()));
    let (hold_amount, hold_seconds) = opening.unzip();
    let whole = Whole {
        legs,
        refund_of,
        refunded_amount,
        hold,
        hold_amount,
        hold_seconds,
        hold_reference,
        hold_expires,
        hold_rules,
        effects,
        caps,
        replaced: replaced.into_iter().map(Replaced::of).collect(),
    };
    serde_json::to_vec(&whole).expect("a breakdown could not be encoded")
}

pub fn decode_breakdown(json: &str) -> Option<Breakdown> {
    let Whole {
        legs,
        refund_of,
        refunded_amount,
        hold,
        hold_amount,
        hold_seconds,
        hold_reference,
        hold_expires,
        hold_rules,
        effects,
        caps,
        replaced,
    } = serde_json::from_str(json).ok()?;
    let [opening_extras, own] = [hold_rules, effects].map(|it| it.map_or(Some(None), |it| it.extras().map(Some)));
    let traces = Traces {
        refunded_amount,
        hold: key(hold).ok()?,
        opening: hold_amount.zip(hold_seconds),
        opening_reference: hold_reference,
        opening_expires: hold_expires,
        opening_extras: opening_extras?.map(Box::new),
        effects: own?.map(|it| it.effects.into()),
        caps,
        replaced: replaced.into_iter().map(Replaced::opening).collect::<Option<_>>()?,
    };
    let mut legs = fees(legs)?.into_iter();
    Some(Breakdown { own: legs.next()?, fees: legs.collect(), refund_of: key(refund_of).ok()?, traces })
}
