//! The rules of `pennyrail pay`.

use clap::Args;
use client::{Cap, Extras, Invalid, PocketName, Rules, Shares, Terms};
use http::view;

use super::values::{amount, pocket};

#[derive(Args)]
pub struct RuleOptions {
    /// Pay only if this is the payer's sequence number, which `balance --json` shows
    #[arg(long, value_name = "N")]
    if_sequence: Option<u64>,
    /// Pay as much of AMOUNT as the available funds and the cap allow
    #[arg(long)]
    up_to: bool,
    /// The payer's payments under this name and period add up to MAX at most, as in fares:20270108:700. Give it up to 4 times
    #[arg(long = "cap", value_name = "NAME:PERIOD:MAX", value_parser = cap)]
    caps: Vec<Cap>,
    /// The refund is one of several, which add up to the payment's amount at most
    #[arg(long, requires = "refund_of")]
    partial: bool,
    /// Take from these of the payer's pockets, in order, as in promo,main [default: main]
    #[arg(long, value_name = "POCKETS", value_delimiter = ',', value_parser = pocket)]
    draw: Vec<PocketName>,
    /// Credit this pocket of the payee's, which must exist [default: main]
    #[arg(long, value_name = "POCKET", value_parser = pocket)]
    into: Option<PocketName>,
    /// Leave the hold open for whatever this payment leaves of it
    #[arg(long, requires = "hold")]
    keep_rest: bool,
}

impl RuleOptions {
    pub fn add_to(self, terms: Terms) -> Terms {
        let RuleOptions { if_sequence, up_to, caps, partial, draw, into, keep_rest } = self;
        let terms = terms.with(Rules { if_sequence, up_to, partial, ..Rules::default() });
        terms.with_extras(Extras { draw, into, caps, keep_rest, ..Extras::default() })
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
        rules.caps.as_ref().map(|caps| caps.iter().map(cap).collect()),
        rules.owed.map(|owed| format!(", with {owed} still owed")),
        drawing(&rules.drawn, &rules.draw),
        rules.excess.as_ref().map(|excess| format!(", with an excess of {excess}")),
        rules.credited.as_ref().map(Shares::to_string).or(rules.into.clone()).map(|it| format!(", into {it}")),
        rules.still_held.map(|left| format!(", with {left} still held")),
        rules.replaces.as_ref().map(|key| format!(", replacing hold {key}")),
        rules.if_sequence.map(|sequence| format!(", at sequence {sequence}")),
        rules.closes.map(|_| ", closing the account".into()),
    ];
    parts.into_iter().flatten().collect()
}

/// What was drawn, or else what was asked for, after a comma.
pub fn drawing(drawn: &Option<Shares>, draw: &Option<Vec<String>>) -> Option<String> {
    drawn
        .as_ref()
        .map(Shares::to_string)
        .or(draw.as_ref().map(|it| it.join(" ")))
        .map(|it| format!(", drawing on {it}"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn spaces_around_the_parts_of_a_cap_are_ignored() {
        assert_eq!(cap(" bus fares\u{a0} : 20270108 : 700 ").unwrap(), cap("bus fares:20270108:700").unwrap());
    }
}
