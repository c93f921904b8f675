//! Reads the queries of lists and searches. [`input`](crate::input) has already refused any name that is unknown or repeated.

use std::str::FromStr;

use client::AccountList;
use percent_encoding::percent_decode_str;
use types::{AccountFilter, AccountScan, Invalid, PaymentSearch, Prefix, SearchTerm, Timestamp, UsedKey};
use wire::Grant;

use crate::{Problem, input::pairs, parse};

/// These narrow the accounts that are shown. A caller's unset variable must not show everybody's, so they cannot be empty.
pub const FILTERS: [&str; 3] = ["account", "currency", "label"];

pub struct Parameters<'a>(&'a str);

impl Parameters<'_> {
    pub fn of(query: &Option<String>) -> Parameters<'_> {
        Parameters(query.as_deref().unwrap_or_default())
    }

    pub fn at(&self) -> Result<Timestamp, Problem> {
        let missing = || Problem::invalid("at: give a time, like 2027-01-05T00:00:00Z");
        parse::time("at", &self.time("at").ok_or_else(missing)?)
    }

    /// The grant must have the scope `read`.
    pub fn accounts(&self, grant: &Grant, default_limit: u16) -> Result<AccountList, Problem> {
        Ok(AccountList {
            prefix: self.parsed("prefix")?.unwrap_or(Prefix::ROOT),
            filter: AccountFilter { currency: self.parsed("currency")?, label: self.parsed("label")? },
            among: grant.payers.as_ref().map(|payers| payers.iter().copied().collect()),
            cursor: self.parsed("cursor")?,
            limit: self.limit(AccountScan::MAX_LIMIT)?.unwrap_or(default_limit),
        })
    }

    pub fn search(&self, grant: &Grant) -> Result<PaymentSearch, Problem> {
        let search =
            PaymentSearch::new(match (self.parsed("key")?, self.parsed("reference")?, self.parsed("rejected")?) {
                (Some(UsedKey(id)), None, None) => SearchTerm::Key(id),
                (None, Some(reference), None) => SearchTerm::Reference(reference),
                (None, None, Some(payer)) => SearchTerm::Rejected(payer),
                _ => return Err(Problem::invalid("give just one of key, reference and rejected")),
            });
        let own = || grant.payers.iter().flatten().copied().collect();
        Ok(PaymentSearch {
            accounts: self.parsed("account")?.map_or_else(own, |account| vec![account]),
            period: parse::period(self.time("since").as_deref(), self.time("until").as_deref())?,
            before: self.parsed("cursor")?,
            limit: self.limit(PaymentSearch::MAX_LIMIT)?.unwrap_or(search.limit),
            ..search
        })
    }

    /// An empty one is the same as none.
    fn raw(&self, name: &str) -> Option<&str> {
        pairs(self.0).find(|(it, value)| *it == name && !value.is_empty()).map(|(_, value)| value)
    }

    /// A bare `+` stays one, since a time has no spaces and callers often forget to escape that of an offset.
    fn time(&self, name: &str) -> Option<String> {
        self.raw(name).map(|time| percent_decode_str(time).decode_utf8_lossy().into())
    }

    /// A `+` is a space here, as forms and most libraries write one.
    fn parsed<T: FromStr<Err = Invalid>>(&self, name: &str) -> Result<Option<T>, Problem> {
        if FILTERS.contains(&name) && pairs(self.0).any(|pair| pair == (name, "")) {
            return Err(Problem::invalid(format!("{name}: give one, or leave it out")));
        }
        let Some(value) = self.raw(name).map(|value| value.replace('+', " ")) else { return Ok(None) };
        let not_text = |_| Problem::invalid(format!("{name}: percent-encode it from UTF-8"));
        parse::text(name, &percent_decode_str(&value).decode_utf8().map_err(not_text)?).map(Some)
    }

    fn limit(&self, most: u16) -> Result<Option<u16>, Problem> {
        let refusal = || Problem::invalid(format!("limit: give a whole number from 1 to {most}"));
        let read = |text: &str| text.parse().ok().filter(|limit| (1..=most).contains(limit)).ok_or_else(refusal);
        self.raw("limit").map(read).transpose()
    }
}
