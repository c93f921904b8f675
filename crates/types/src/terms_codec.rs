//! The bytes of [`Terms`]. A struct cannot gain a field, so the rules are written as one more variant of the last field's enum.
//!
//! **Invariant:** terms that have no rules have the same bytes, and the same digest, in every format.

use std::borrow::Cow;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{Breakdown, Extras, HoldTerm, Lifetime, Rules, Terms, Traces, TransferId};

#[derive(Serialize, Deserialize)]
#[serde(rename = "Terms")]
struct Fields<'a, Reference, Fees> {
    reference: Reference,
    fees: Fees,
    refund_of: Option<TransferId>,
    hold: Option<LastTerm<'a>>,
}

/// It is public only so that a test can list its variants.
#[doc(hidden)]
#[derive(Serialize, Deserialize)]
#[serde(rename = "HoldTerm")]
pub enum LastTerm<'a> {
    Open(Lifetime),
    Capture(TransferId),
    /// Since format 4.
    WithRules(Option<HoldTerm>, Cow<'a, Rules>),
    /// A credit has no hold and no rules. Since format 5.
    Breakdown(Cow<'a, Breakdown>),
    /// With its `traces`. Since format 6.
    TracedBreakdown(Cow<'a, Breakdown>, Cow<'a, Traces>),
    /// `WithRules`, with their extras. A credit to a pocket may have a breakdown too. Since format 6.
    WithExtras(Option<HoldTerm>, Cow<'a, Rules>, Cow<'a, Extras>, Option<Box<(Cow<'a, Breakdown>, Cow<'a, Traces>)>>),
    /// The record of a change of labels has no other terms. Since format 6.
    Labels(Cow<'a, crate::Labels>),
}

impl Serialize for Terms {
    #[inline]
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Terms { ref reference, ref fees, refund_of, hold, ref rules, ref breakdown, ref labels } = *self;
        let hold = match (hold, rules) {
            _ if let Some(labels) = labels => Some(LastTerm::Labels(Cow::Borrowed(labels))),
            (None, None) => breakdown.as_deref().map(|it| match it.traces == Traces::default() {
                false => LastTerm::TracedBreakdown(Cow::Borrowed(it), Cow::Borrowed(&it.traces)),
                true => LastTerm::Breakdown(Cow::Borrowed(it)),
            }),
            (Some(HoldTerm::Open(lifetime)), None) => Some(LastTerm::Open(lifetime)),
            (Some(HoldTerm::Capture(id)), None) => Some(LastTerm::Capture(id)),
            (hold, Some(rules)) if let Some(extras) = &rules.extras => {
                let breakdown = breakdown.as_deref().map(|it| (Cow::Borrowed(it), Cow::Borrowed(&it.traces)).into());
                Some(LastTerm::WithExtras(hold, Cow::Borrowed(rules), Cow::Borrowed(extras), breakdown))
            }
            (hold, Some(rules)) => Some(LastTerm::WithRules(hold, Cow::Borrowed(rules))),
        };
        Fields { reference, fees, refund_of, hold }.serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Terms {
    #[inline]
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let Fields { reference, fees, refund_of, hold } = Fields::deserialize(deserializer)?;
        let terms = |hold| Terms { reference, fees, refund_of, hold, rules: None, breakdown: None, labels: None };
        Ok(match hold {
            None => terms(None),
            Some(LastTerm::Labels(it)) => Terms { labels: Some(it.into_owned().into()), ..terms(None) },
            Some(LastTerm::Open(lifetime)) => terms(Some(HoldTerm::Open(lifetime))),
            Some(LastTerm::Capture(id)) => terms(Some(HoldTerm::Capture(id))),
            Some(LastTerm::WithRules(hold, rules)) => terms(hold).with(rules.into_owned()),
            Some(LastTerm::Breakdown(it)) => Terms { breakdown: Some(it.into_owned().into()), ..terms(None) },
            Some(LastTerm::TracedBreakdown(it, traces)) => {
                Terms { breakdown: Some(traced((it, traces))), ..terms(None) }
            }
            Some(LastTerm::WithExtras(hold, rules, extras, breakdown)) => {
                let terms = Terms { breakdown: breakdown.map(|it| traced(*it)), ..terms(hold) };
                terms.with(rules.into_owned()).with_extras(extras.into_owned())
            }
        })
    }
}

fn traced((breakdown, traces): (Cow<Breakdown>, Cow<Traces>)) -> Box<Breakdown> {
    Breakdown { traces: traces.into_owned(), ..breakdown.into_owned() }.into()
}
