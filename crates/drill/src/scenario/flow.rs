//! A flow: one kind of operation, at a rate that changes over time.

use std::{num::NonZeroU32, time::Duration};

use ledger::{Amount, Lifetime, Prefix, Terms};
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
    /// Reads an account, and then freezes it if it was not frozen, or thaws it if it was.
    Freeze,
    Pay(Payments),
}

#[derive(Clone, Copy, Debug)]
pub struct Payments {
    pub to: Pick,
    pub amount: Span<Amount>,
    pub settled: bool,
    /// With one, each key is dated that long before its first attempt.
    pub age: Option<Span<Seconds>>,
    pub reference: bool,
    pub fees: usize,
    pub up_to: bool,
    pub cap: Option<FlowCap>,
    /// With one, each payment names a sequence number from this span.
    pub if_sequence: Option<Span<u32>>,
    /// Each arrival closes its payer.
    pub closes: bool,
    /// What follows each arrival, and how long after it.
    pub sequel: Option<(Sequel, Span<Seconds>)>,
}

/// One cap, which all flows that have a cap share.
#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FlowCap {
    pub max: Amount,
    /// The length of a period, in seconds.
    pub every: NonZeroU32,
}

#[derive(Clone, Copy, Debug)]
pub enum Sequel {
    /// The arrival is a sale, which its payee refunds.
    Refund { partial: bool },
    /// The arrival opens a hold with this lifetime, which is captured or released.
    Close(Lifetime),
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
    #[serde(default)]
    reference: bool,
    #[serde(default)]
    fees: usize,
    after: Option<Span<Seconds>>,
    expires_in: Option<Lifetime>,
    #[serde(default)]
    up_to: bool,
    cap: Option<FlowCap>,
    if_sequence: Option<Span<u32>>,
    #[serde(default)]
    partial: bool,
}

#[derive(Deserialize)]
#[serde(rename_all = "lowercase")]
enum Op {
    Transfer,
    Read,
    Hold,
    Refund,
    Freeze,
    Close,
}

#[derive(PartialEq, Deserialize)]
#[serde(rename_all = "lowercase")]
enum Wait {
    Committed,
    Settled,
}

impl TryFrom<Written> for Flow {
    type Error = String;

    fn try_from(written: Written) -> Result<Self, String> {
        let Written {
            name,
            op,
            rate,
            from,
            to,
            amount,
            wait,
            age,
            reference,
            fees,
            after,
            expires_in,
            up_to,
            cap,
            if_sequence,
            partial,
        } = written;
        let (closes, has_rules) = (matches!(op, Op::Close), up_to || cap.is_some() || if_sequence.is_some());
        require(
            !has_rules || matches!(op, Op::Transfer | Op::Hold | Op::Refund),
            "only a transfer, a hold or a refund has `up_to`, `cap` or `if_sequence`",
        )?;
        require(!partial || matches!(op, Op::Refund), "only a refund is `partial`")?;
        let is_bare = amount.is_none() && wait.is_none() && !reference && fees == 0;
        require(
            !closes || is_bare && to.is_some(),
            "a close needs `to`, and has no `amount`, `wait`, `reference` or `fees`",
        )?;
        let amount = amount.or(closes.then_some(Span { low: Amount::MAX, high: Amount::MAX }));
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
        require(
            after.is_some() == matches!(op, Op::Hold | Op::Refund),
            "a hold or a refund, and no other, needs `after`",
        )?;
        require(expires_in.is_some() == matches!(op, Op::Hold), "a hold, and no other, needs `expires_in`")?;
        require(fees <= Terms::MAX_FEES, "`fees` is at most 7")?;
        let has_payment = to.is_some() || amount.is_some() || wait.is_some() || age.is_some() || reference || fees > 0;
        let work = match (op, to.zip(amount)) {
            (Op::Read | Op::Freeze, _) if has_payment => {
                return Err(
                    "a read has no `to`, `amount`, `wait`, `age`, `reference` or `fees`, and nor has a freeze".into()
                );
            }
            (Op::Read, _) => Work::Read,
            (Op::Freeze, _) => Work::Freeze,
            (_, None) => return Err("a transfer, a hold or a refund needs `to` and `amount`".into()),
            (_, Some((to, amount))) => {
                let largest = amount.high.get() + fees as u64 * amount.low.get();
                require(largest <= Amount::MAX.get(), "`amount` and `fees` must add up to less than 2^53")?;
                let sequel = after.map(|after| (expires_in.map_or(Sequel::Refund { partial }, Sequel::Close), after));
                Work::Pay(Payments {
                    to,
                    amount,
                    settled: wait == Some(Wait::Settled),
                    age,
                    reference,
                    fees,
                    up_to,
                    cap,
                    if_sequence,
                    closes,
                    sequel,
                })
            }
        };
        Ok(Flow { name, rate: rate.into_iter().map(|(time, rate)| (time.0, rate)).collect(), from, work })
    }
}
