//! The rules of `pennyrail pay`.

use clap::Args;
use client::{Cap, Invalid, Rules};
use http::view;

use super::values::amount;

#[derive(Args)]
pub struct RuleOptions {
    /// Pay only if this is the payer's sequence number, which `balance --json` shows
    #[arg(long, value_name = "N")]
    if_sequence: Option<u64>,
    /// Pay as much of AMOUNT as the available funds and the cap allow
    #[arg(long)]
    up_to: bool,
    /// The payer's payments under this name and period add up to MAX at most, as in fares:20270108:700
    #[arg(long, value_name = "NAME:PERIOD:MAX", value_parser = cap)]
    cap: Option<Cap>,
    /// The refund is one of several, which add up to the payment's amount at most
    #[arg(long, requires = "refund_of")]
    partial: bool,
}

impl From<RuleOptions> for Rules {
    fn from(RuleOptions { if_sequence, up_to, cap, partial }: RuleOptions) -> Rules {
        Rules { if_sequence, up_to, cap, partial, ..Rules::default() }
    }
}

/// The name may have colons of its own.
fn cap(text: &str) -> Result<Cap, Invalid> {
    let [max, period, name] = Vec::from_iter(text.rsplitn(3, ':'))[..] else {
        return Err(Invalid("a cap is a name, a period and a maximum, such as fares:20270108:700"));
    };
    let period = period.trim().parse().map_err(|_| Invalid("a cap's period is a whole number, such as 20270108"))?;
    Ok(Cap { name: name.trim().parse()?, period, max: amount(max)? })
}

/// Each rule after a comma. A cap's name is quoted and escaped, since whoever paid chose its characters.
pub fn describe(rules: &view::Rules) -> String {
    let cap = |view::Cap { name, period, max }: &_| format!(", under the cap {name:?} of {max} in period {period}");
    let parts = [
        rules.partial.map(|_| ", in part".into()),
        rules.refundable.map(|left| format!(", with {left} still refundable")),
        rules.asked.map(|asked| format!(", up to {asked}")),
        rules.cap.as_ref().map(cap),
        rules.if_sequence.map(|sequence| format!(", at sequence {sequence}")),
        rules.closes.map(|_| ", closing the account".into()),
    ];
    parts.into_iter().flatten().collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn spaces_around_the_parts_of_a_cap_are_ignored() {
        assert_eq!(cap(" bus fares\u{a0} : 20270108 : 700 ").unwrap(), cap("bus fares:20270108:700").unwrap());
    }
}
