//! A flow: one kind of operation, at a rate that changes over time.

use std::time::Duration;

use ledger::{Amount, Prefix};
use serde::{Deserialize, Deserializer, de::Error};

use super::{Seconds, Span, require};

#[derive(Clone, Debug, Deserialize)]
#[serde(try_from = "Written")]
pub struct Flow {
    pub name: String,
    /// Operations a second at each time: linear between, and level before the first and after the last.
    pub rate: Vec<(Duration, f64)>,
    pub from: Pick,
    pub work: Work,
}

#[derive(Clone, Debug)]
pub enum Work {
    Read,
    /// With an `age`, each key is dated that long before its first attempt.
    Transfer {
        to: Pick,
        amount: Span<Amount>,
        settled: bool,
        age: Option<Span<Seconds>>,
    },
}

#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Pick {
    pub pool: Pool,
    #[serde(default = "every_key", deserialize_with = "bits")]
    pub prefix: Prefix,
    pub count: Option<u32>,
    #[serde(default)]
    pub zipf: f64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Pool {
    Riders,
    Merchants,
    Reserve,
    /// Only as a transfer's `from`, where it means the payee's cashier.
    Cashiers,
}

fn every_key() -> Prefix {
    Prefix::ROOT
}

fn bits<'de, D: Deserializer<'de>>(text: D) -> Result<Prefix, D::Error> {
    String::deserialize(text)?.parse().map_err(D::Error::custom)
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Written {
    name: String,
    op: Op,
    rate: Vec<(Seconds, f64)>,
    from: Pick,
    to: Option<Pick>,
    amount: Option<Span<Amount>>,
    wait: Option<Wait>,
    age: Option<Span<Seconds>>,
}

#[derive(Deserialize)]
#[serde(rename_all = "lowercase")]
enum Op {
    Transfer,
    Read,
}

#[derive(PartialEq, Deserialize)]
#[serde(rename_all = "lowercase")]
enum Wait {
    Committed,
    Settled,
}

impl TryFrom<Written> for Flow {
    type Error = String;

    fn try_from(Written { name, op, rate, from, to, amount, wait, age }: Written) -> Result<Self, String> {
        require(!rate.is_empty(), "`rate` needs at least one [time, rate]")?;
        require(rate.is_sorted_by_key(|(time, _)| time.0), "the points of `rate` must be in order of time")?;
        require(rate.iter().all(|(_, rate)| (0.0..=1e9).contains(rate)), "a rate is from 0 to a billion a second")?;
        for pick in to.iter().chain([&from]) {
            require(pick.count != Some(0), "`count` must keep at least 1 account")?;
            require((0.0..=100.0).contains(&pick.zipf), "`zipf` is from 0 (uniform) to 100")?;
        }
        let is_top_up = matches!(op, Op::Transfer) && from.prefix == Prefix::ROOT && from.count.is_none();
        require(
            (from.pool != Pool::Cashiers || is_top_up) && to.is_none_or(|to| to.pool != Pool::Cashiers),
            "the pool `cashiers` can only be a transfer's `from`, with no `prefix` or `count`: the payee decides which pays",
        )?;
        let work = match (op, to, amount, wait, age) {
            (Op::Read, None, None, None, None) => Work::Read,
            (Op::Read, ..) => return Err("a read has no `to`, `amount`, `wait` or `age`".into()),
            (Op::Transfer, Some(to), Some(amount), wait, age) => {
                Work::Transfer { to, amount, settled: wait == Some(Wait::Settled), age }
            }
            (Op::Transfer, ..) => return Err("a transfer needs `to` and `amount`".into()),
        };
        Ok(Flow { name, rate: rate.into_iter().map(|(time, rate)| (time.0, rate)).collect(), from, work })
    }
}
