//! From the bytes of a request to the ledger's types. Every function here refuses with a 400.
//!
//! Fields are read as any JSON first, so that the message can name the field and say what it should be.

use std::str::FromStr;

use chrono::{DateTime, FixedOffset};
use client::Wait;
use percent_encoding::percent_decode_str;
use serde::Deserialize;
use serde_json::value::RawValue;
use types::{
    AccountId, Amount, Bookmark, Cap, Currency, Extras, Fee, Hold, HoldOptions, HoldTerm, Instruction, Invalid,
    Lifetime, Period, PocketName, Prefix, Query, Rules, Terms, Timestamp, Transfer, TransferId, UsedKey,
};
use utoipa::ToSchema;

use crate::{
    Problem,
    field::{Field, Object},
    limits::MAX_TRANSFERS,
    schema,
};

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(crate) struct NewCurrency<'a> {
    /// All that there will ever be, in the smallest unit. It starts in the reserve account.
    #[schema(value_type = schema::Amount, example = 1000000000)]
    #[serde(borrow)]
    supply: Field<'a>,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(crate) struct NewAccount<'a> {
    #[schema(value_type = schema::CurrencyCode)]
    #[serde(borrow)]
    currency: Field<'a>,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(crate) struct NewAccounts<'a> {
    #[schema(value_type = schema::CurrencyCode)]
    #[serde(borrow)]
    currency: Field<'a>,
    #[schema(value_type = Vec<schema::AccountId>, max_items = 1000)]
    ids: Vec<Field<'a>>,
}

/// Declares a body with a transfer's fields at the `..`. Serde cannot both flatten a struct and refuse unknown fields.
macro_rules! with_transfer_fields {
    ($visibility:vis struct $name:ident { $($before:tt)* } .. { $($after:tt)* }) => {
        #[derive(Deserialize, ToSchema)]
        #[serde(deny_unknown_fields)]
        $visibility struct $name<'a> {
            $($before)*
            #[schema(value_type = schema::Payer)]
            #[serde(borrow)]
            from: Field<'a>,
            #[schema(value_type = schema::AccountId, example = "1002")]
            #[serde(borrow)]
            to: Field<'a>,
            #[schema(value_type = schema::Amount)]
            #[serde(borrow)]
            amount: Field<'a>,
            #[schema(value_type = Option<schema::Reference>)]
            reference: Option<Field<'a>>,
            /// Further payees. The payer is debited for `amount` and every fee, or for nothing.
            #[schema(value_type = Option<Vec<NewFee>>, max_items = 7)]
            fees: Option<Box<RawValue>>,
            /// The key of the payment from `to` to `from` that this refunds. It is its only refund, unless `partial`.
            #[schema(value_type = Option<schema::UsedKey>)]
            refund_of: Option<Field<'a>>,
            /// The key of the payer's open hold that this transfer captures.
            #[schema(value_type = Option<schema::UsedKey>)]
            hold: Option<Field<'a>>,
            /// Pay only if this is the payer's `sequence`.
            #[schema(value_type = Option<u64>, maximum = 9007199254740991u64)]
            if_sequence: Option<Box<Field<'a>>>,
            /// Pay as much of `amount` as the available funds and the cap allow. Fees are paid in full.
            #[schema(value_type = Option<bool>)]
            up_to: Option<Box<Field<'a>>>,
            #[schema(value_type = Option<crate::view::Cap>)]
            cap: Option<Box<RawValue>>,
            /// With `refund_of`: the payment may have many such refunds, up to its amount in all.
            #[schema(value_type = Option<bool>)]
            partial: Option<Box<Field<'a>>>,
            /// In place of `cap`: several that all apply, such as a day's and a week's. Each has a name of its own.
            #[schema(value_type = Option<Vec<crate::view::Cap>>, min_items = 1, max_items = 4)]
            caps: Option<Box<RawValue>>,
            /// The payer's pockets to take from, in order. One that it lacks gives nothing. The default is `main` alone.
            #[schema(value_type = Option<Vec<schema::PocketName>>, min_items = 1, max_items = 9)]
            draw: Option<Box<RawValue>>,
            /// The payee's pocket to credit, which must exist. The default is `main`.
            #[schema(value_type = Option<schema::PocketName>)]
            into: Option<Box<Field<'a>>>,
            /// With `hold`: the hold stays open for whatever this transfer leaves of it.
            #[schema(value_type = Option<bool>)]
            keep_rest: Option<Box<Field<'a>>>,
            $($after)*
        }

        impl $name<'_> {
            fn instruction(&self, id: TransferId) -> Result<Instruction, Problem> {
                let transfer = contents(id, &self.from, &self.to, &self.amount)?;
                let terms = Terms {
                    reference: optional_string("reference", &self.reference)?,
                    fees: self.fees.as_deref().map_or(Ok(Vec::new()), fees)?,
                    refund_of: optional_string("refund_of", &self.refund_of)?.map(|UsedKey(id)| id),
                    hold: optional_string("hold", &self.hold)?.map(|UsedKey(id)| HoldTerm::Capture(id)),
                    ..Terms::default()
                };
                let has_rules = self.if_sequence.is_some() || self.up_to.is_some() || self.cap.is_some() || self.partial.is_some();
                let terms = if has_rules { terms.with(self.rules()?) } else { terms };
                let has_extras = self.caps.is_some() || self.draw.is_some() || self.into.is_some() || self.keep_rest.is_some();
                Ok(Instruction { transfer, terms: if has_extras { terms.with_extras(self.extras()?) } else { terms } })
            }

            fn extras(&self) -> Result<Extras, Problem> {
                Ok(Extras {
                    caps: list("caps", self.caps.as_deref(), CAP, cap)?,
                    draw: draw(self.draw.as_deref())?,
                    into: self.into.as_deref().map(|it| string("into", it)).transpose()?,
                    keep_rest: flag("keep_rest", self.keep_rest.as_deref())?,
                    ..Extras::default()
                })
            }

            fn rules(&self) -> Result<Rules, Problem> {
                Ok(Rules {
                    if_sequence: self.if_sequence.as_deref().map(|it| whole("if_sequence", it)).transpose()?,
                    up_to: flag("up_to", self.up_to.as_deref())?,
                    cap: self.cap.as_deref().map(|it| cap("cap", it)).transpose()?,
                    partial: flag("partial", self.partial.as_deref())?,
                    ..Rules::default()
                })
            }
        }
    };
}

with_transfer_fields! {
    pub(crate) struct NewTransfer {} .. {
        #[schema(value_type = Option<schema::Wait>)]
        wait: Option<Field<'a>>,
    }
}

with_transfer_fields! {
    struct KeyedTransfer {
        #[schema(value_type = schema::IdempotencyKey)]
        #[serde(borrow)]
        id: Field<'a>,
    } .. {}
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct NewFee<'a> {
    #[schema(value_type = schema::AccountId, example = "1003")]
    #[serde(borrow)]
    to: Field<'a>,
    #[schema(value_type = schema::Amount)]
    #[serde(borrow)]
    amount: Field<'a>,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(crate) struct NewBatch<'a> {
    #[serde(borrow)]
    #[schema(value_type = Vec<KeyedTransfer>, max_items = 1000)]
    transfers: Vec<&'a RawValue>,
    #[schema(value_type = Option<schema::Wait>)]
    wait: Option<Field<'a>>,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(crate) struct NewHold<'a> {
    #[schema(value_type = schema::AccountId)]
    #[serde(borrow)]
    account: Field<'a>,
    #[schema(value_type = schema::Amount)]
    #[serde(borrow)]
    amount: Field<'a>,
    #[schema(value_type = schema::Lifetime)]
    #[serde(borrow)]
    expires_in_s: Field<'a>,
    #[schema(value_type = Option<schema::Reference>)]
    reference: Option<Field<'a>>,
    /// The pockets to reserve the amount in, in order. One that the account lacks gives nothing. The default is `main` alone.
    #[schema(value_type = Option<Vec<schema::PocketName>>, min_items = 1, max_items = 9)]
    draw: Option<Box<RawValue>>,
    /// The key of an open hold that ends as this one opens. This one may use its money, and if it is rejected, that one stays.
    #[schema(value_type = Option<schema::UsedKey>)]
    replaces: Option<Field<'a>>,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(crate) struct ShardName<'a> {
    /// Exactly a shard's prefix, in bits.
    #[schema(value_type = schema::Prefix)]
    #[serde(borrow)]
    prefix: Field<'a>,
}

/// The body of `PUT /v1/currencies/{code}`.
pub fn supply(body: &[u8]) -> Result<Amount, Problem> {
    let NewCurrency { supply } = object(body, r#"{"supply": 1000000000}"#)?;
    amount("supply", supply.as_u64())
}

/// The body of `PUT /v1/accounts/{id}`.
pub fn currency(body: &[u8]) -> Result<Currency, Problem> {
    let NewAccount { currency } = object(body, r#"{"currency": "PNY"}"#)?;
    string("currency", &currency)
}

/// The body of a split or a merge.
pub fn prefix(body: &[u8]) -> Result<Prefix, Problem> {
    let ShardName { prefix } = object(body, r#"{"prefix": "01"}"#)?;
    string("prefix", &prefix)
}

/// The `Idempotency-Key` headers and the body of `POST /v1/transfers`.
pub fn transfer(keys: &[&[u8]], body: &[u8]) -> Result<(Instruction, Wait), Problem> {
    keyed_transfer(key(keys.iter().copied())?, body)
}

/// The `Idempotency-Key` headers and the body of `POST /v1/holds`.
pub fn hold(keys: &[&[u8]], body: &[u8]) -> Result<(Hold, HoldOptions), Problem> {
    keyed_hold(key(keys.iter().copied())?, body)
}

pub(crate) fn keyed_hold(id: TransferId, body: &[u8]) -> Result<(Hold, HoldOptions), Problem> {
    let read = || {
        let fields: NewHold = object(body, r#"{"account": "1001", "amount": 900, "expires_in_s": 7200}"#)?;
        // Whatever is not a whole number is out of range, as 0 is.
        let expires_in = Lifetime::try_from(fields.expires_in_s.as_u64().unwrap_or(0))
            .map_err(|invalid| Problem::invalid(format!("expires_in_s: {invalid}")))?;
        let hold = Hold {
            id,
            account: string("account", &fields.account)?,
            amount: amount("amount", fields.amount.as_u64())?,
            expires_in,
        };
        let options = HoldOptions {
            reference: optional_string("reference", &fields.reference)?,
            draw: draw(fields.draw.as_deref())?,
            replaces: optional_string("replaces", &fields.replaces)?.map(|UsedKey(id)| id),
        };
        let Instruction { transfer, terms } = hold.with(options.clone());
        terms.validate(transfer).map(|()| (hold, options)).map_err(Problem::invalid)
    };
    read().map_err(Problem::of_transfer)
}

pub(crate) fn key<'a>(mut headers: impl Iterator<Item = &'a [u8]>) -> Result<TransferId, Problem> {
    let (Some(header), None) = (headers.next(), headers.next()) else {
        return Err(Problem::invalid(
            "send one Idempotency-Key header, with the UUIDv7 that is stored for this payment",
        )
        .of_transfer());
    };
    // The IETF draft writes the key in quotes, and most callers do not. Either is taken wherever a key is.
    let header = str::from_utf8(header).unwrap_or_default();
    text("Idempotency-Key", header).map_err(|problem| match header.parse::<UsedKey>() {
        // It may be a key that has paid, and was damaged on its way.
        Err(_) => problem.of_transfer(),
        Ok(_) => Problem::invalid(format!(
            "{}. This UUID cannot pay, so replace it: with the UUIDv7 that the payment was sent with before, or else with a new \
             one. Store that, and from then on send every attempt with the same key",
            problem.detail
        )),
    })
}

pub(crate) fn keyed_transfer(id: TransferId, body: &[u8]) -> Result<(Instruction, Wait), Problem> {
    let read = || {
        let fields: NewTransfer = object(body, r#"{"from": "1001", "to": "1002", "amount": 250}"#)?;
        let instruction = fields.instruction(id)?;
        instruction.terms.validate(instruction.transfer).map_err(Problem::invalid)?;
        Ok((instruction, wait(fields.wait)?))
    };
    read().map_err(Problem::of_transfer)
}

/// The body of `POST /v1/transfers/batch`.
pub fn batch(body: &[u8]) -> Result<(Vec<Instruction>, Wait), Problem> {
    batch_at_once(body).map_or_else(|| batch_by_transfer(body), Ok)
}

pub(crate) fn accounts(body: &[u8]) -> Result<(Vec<AccountId>, Currency), Problem> {
    let NewAccounts { currency, ids } = object(body, r#"{"currency": "PNY", "ids": ["1001", "1002"]}"#)?;
    if ids.len() > MAX_TRANSFERS {
        return Err(Problem::invalid(format!("ids: send {MAX_TRANSFERS} at most")));
    }
    let id = |(place, id)| string("", id).or_else(|_| string(&format!("ids[{place}]"), id));
    Ok((ids.iter().enumerate().map(id).collect::<Result<_, _>>()?, string("currency", &currency)?))
}

/// Reads a valid batch in one pass.
fn batch_at_once(body: &[u8]) -> Option<(Vec<Instruction>, Wait)> {
    #[derive(Deserialize)]
    #[serde(deny_unknown_fields)]
    struct Fields<'a> {
        #[serde(borrow)]
        transfers: Vec<Object<KeyedTransfer<'a>>>,
        wait: Option<Field<'a>>,
    }
    let Object::<Fields>(fields) = serde_json::from_str(str::from_utf8(body).ok()?).ok()?;
    let mut transfers = Vec::with_capacity(Some(fields.transfers.len()).filter(|&count| count <= MAX_TRANSFERS)?);
    for Object(transfer) in &fields.transfers {
        transfers.push(transfer.keyed_instruction().ok()?);
    }
    Some((transfers, wait(fields.wait).ok()?))
}

impl KeyedTransfer<'_> {
    fn keyed_instruction(&self) -> Result<Instruction, Problem> {
        self.instruction(text("id", self.id.as_str().unwrap_or_default())?)
    }
}

/// Reads each transfer by itself, which takes twice as long, and can say which of them is malformed.
fn batch_by_transfer(body: &[u8]) -> Result<(Vec<Instruction>, Wait), Problem> {
    const EXAMPLE: &str = r#"{"id": KEY, "from": "1001", "to": "1002", "amount": 250}"#;
    let keyed = |json: &RawValue| object::<KeyedTransfer>(json.get().as_bytes(), EXAMPLE)?.keyed_instruction();
    let fields: NewBatch = object(body, r#"{"transfers": [...]}"#).map_err(|problem| problem.of_batch("the body"))?;
    if fields.transfers.len() > MAX_TRANSFERS {
        return Err(Problem::invalid(format!("send {MAX_TRANSFERS} at most")).of_batch("transfers"));
    }
    let transfers =
        fields.transfers.into_iter().enumerate().map(|(place, json)| {
            keyed(json).map_err(|problem: Problem| problem.of_batch(&format!("transfers[{place}]")))
        });
    Ok((Problem::of_any(transfers)?, wait(fields.wait).map_err(|problem| problem.of_batch("the body"))?))
}

/// The value of each of these names, where an empty one is the same as none. None if the query repeats a name, or has another.
pub(crate) fn query<'a, const N: usize>(query: &'a str, names: [&str; N]) -> Option<[Option<&'a str>; N]> {
    let mut values = [None; N];
    for (name, value) in crate::input::pairs(query) {
        if values[names.iter().position(|known| *known == name)?].replace(value).is_some() {
            return None;
        }
    }
    Some(values.map(|value| value.filter(|value| !value.is_empty())))
}

/// The query of `GET /v1/accounts/{id}/entries`.
pub fn page(query: &str) -> Result<(Period, u16, Option<Bookmark>), Problem> {
    let refusal = || Problem::invalid("the query takes one each of limit (from 1 to 1000), cursor, since and until");
    let names = ["limit", "cursor", "since", "until"];
    let [limit, cursor, since, until] = self::query(query, names).ok_or_else(refusal)?;
    let Ok(limit @ 1..=Query::MAX_LIMIT) = limit.map_or(Ok(20), str::parse) else { return Err(refusal()) };
    // A bare `+` stays one, since a time has no spaces and callers often forget to escape that of an offset.
    let [since, until] = [since, until].map(|time| time.map(|time| percent_decode_str(time).decode_utf8_lossy()));
    Ok((period(since.as_deref(), until.as_deref())?, limit, cursor.map(|cursor| text("cursor", cursor)).transpose()?))
}

/// A statement's period, from times in RFC 3339. An end that is not given is open.
pub fn period(since: Option<&str>, until: Option<&str>) -> Result<Period, Problem> {
    let since = since.map_or(Ok(Period::ALL.since), |text| time("since", text))?;
    let until = until.map_or(Ok(Period::ALL.until), |text| time("until", text))?;
    if until < since {
        return Err(Problem::invalid("until: it must not be earlier than since"));
    }
    Ok(Period { since, until })
}

/// Entries are timed in whole milliseconds. Rounding up leaves each of them on the same side of the given time.
pub fn time(name: &str, text: &str) -> Result<Timestamp, Problem> {
    let time = rfc_3339(text).map_err(|invalid| Problem::invalid(format!("{name}: {invalid}")))?;
    let milliseconds = time.timestamp_millis() + i64::from(!time.timestamp_subsec_nanos().is_multiple_of(1_000_000));
    Ok(Timestamp(milliseconds.max(0) as u64))
}

/// A time with any offset. One without an offset would depend on the machine that reads it.
/// Generated clients leave out the offset's colon, or put spaces between the parts, which a query may spell as `+`.
pub fn rfc_3339(text: &str) -> Result<DateTime<FixedOffset>, Invalid> {
    const LOOSE: [&str; 3] = ["%Y-%m-%dT%H:%M:%S%.f%z", "%Y-%m-%d %H:%M:%S%.f %z", "%Y-%m-%d+%H:%M:%S%.f+%z"];
    let text = text.trim();
    // These formats alone would take 05-01-27 for a day in the year 5.
    let loosely = |format| DateTime::parse_from_str(text, format).ok().filter(|_| text.find('-') == Some(4));
    DateTime::parse_from_rfc3339(text)
        .ok()
        .or_else(|| LOOSE.into_iter().find_map(loosely))
        .ok_or(Invalid("a time is in RFC 3339, like 2027-01-05T06:00:00Z, and ends in Z or an offset like +01:00"))
}

/// A segment of the path, or any other text that has a `name`.
pub fn text<T: FromStr<Err = Invalid>>(name: &str, text: &str) -> Result<T, Problem> {
    text.parse().map_err(|invalid| Problem::invalid(format!("{name}: {invalid}")))
}

pub(crate) fn object<'a, T: Deserialize<'a>>(body: &'a [u8], example: &str) -> Result<T, Problem> {
    let body = body.strip_prefix("\u{feff}".as_bytes()).unwrap_or(body);
    let text = str::from_utf8(body);
    let refusal = |error: String| {
        let is_text = text.is_ok_and(|text| !text.contains('\0'));
        let cause = if is_text { &error } else { "the body must be in UTF-8, and not compressed; " };
        Problem::invalid(format!("{cause}send a JSON object like {example}"))
    };
    // Serde would take an array for a struct, and so pay by position.
    match text {
        Ok(text) if text.trim_ascii_start().starts_with('{') => {
            serde_json::from_str(text).map_err(|error| refusal(format!("{error}; ")))
        }
        _ => Err(refusal(String::new())),
    }
}

fn contents(id: TransferId, from: &Field, to: &Field, units: &Field) -> Result<Transfer, Problem> {
    let to = string("to", to)?;
    let from = match from.as_str().and_then(|from| from.strip_prefix("cashier:")) {
        Some(code) => AccountId::cashier(text("from", code)?, to),
        None => string("from", from)?,
    };
    Ok(Transfer { id, from, to, amount: amount("amount", units.as_u64())? })
}

fn fees(list: &RawValue) -> Result<Vec<Fee>, Problem> {
    const EXAMPLE: &str = r#"{"to": "1003", "amount": 5}"#;
    let list: Vec<&RawValue> = serde_json::from_str(list.get())
        .map_err(|_| Problem::invalid(format!("fees: send an array like [{EXAMPLE}]")))?;
    if list.len() > Terms::MAX_FEES {
        return Err(Problem::invalid(format!("fees: a transfer has at most {} fees", Terms::MAX_FEES)));
    }
    let fee = |json: &RawValue| {
        let fields: NewFee = object(json.get().as_bytes(), EXAMPLE)?;
        Ok(Fee { to: string("to", &fields.to)?, amount: amount("amount", fields.amount.as_u64())? })
    };
    let placed = |place, problem: Problem| Problem::invalid(format!("fees[{place}]: {}", problem.detail));
    list.into_iter().enumerate().map(|(place, json)| fee(json).map_err(|problem| placed(place, problem))).collect()
}

/// An array that is not empty, or else nothing. `read` is given the name of each item, such as `caps[1]`.
fn list<T>(
    name: &str,
    json: Option<&RawValue>,
    example: &str,
    read: impl Fn(&str, &RawValue) -> Result<T, Problem>,
) -> Result<Vec<T>, Problem> {
    let Some(json) = json else { return Ok(Vec::new()) };
    let items = serde_json::from_str::<Vec<&RawValue>>(json.get()).ok().filter(|items| !items.is_empty());
    let items =
        items.ok_or_else(|| Problem::invalid(format!("{name}: send an array like [{example}], or leave it out")))?;
    items.into_iter().enumerate().map(|(place, json)| read(&format!("{name}[{place}]"), json)).collect()
}

fn draw(json: Option<&RawValue>) -> Result<Vec<PocketName>, Problem> {
    list("draw", json, r#""promo", "main""#, |name, json| {
        string(name, &serde_json::from_str(json.get()).unwrap_or(Field::Other))
    })
}

const CAP: &str = r#"{"name": "fares", "period": 20270108, "max": 700}"#;

fn cap(field: &str, json: &RawValue) -> Result<Cap, Problem> {
    #[derive(Deserialize)]
    #[serde(deny_unknown_fields)]
    struct Fields<'a> {
        #[serde(borrow)]
        name: Field<'a>,
        period: Field<'a>,
        max: Field<'a>,
    }
    let read = || {
        let Fields { name, period, max } = object(json.get().as_bytes(), CAP)?;
        Ok(Cap { name: string("name", &name)?, period: whole("period", &period)?, max: amount("max", max.as_u64())? })
    };
    read().map_err(|problem: Problem| Problem::invalid(format!("{field}: {}", problem.detail)))
}

fn whole(name: &str, value: &Field) -> Result<u64, Problem> {
    let number = value.as_u64().filter(|&number| number <= Amount::MAX.get());
    number.ok_or_else(|| Problem::invalid(format!("{name}: give a whole number from 0 to 2^53 - 1")))
}

fn flag(name: &str, value: Option<&Field>) -> Result<bool, Problem> {
    match value {
        None => Ok(false),
        Some(&Field::Flag(flag)) => Ok(flag),
        Some(_) => Err(Problem::invalid(format!("{name}: give true or false, or leave it out"))),
    }
}

pub(crate) fn string<T: FromStr<Err = Invalid>>(name: &str, value: &Field) -> Result<T, Problem> {
    text(name, value.as_str().ok_or_else(|| Problem::invalid(format!("{name}: write it as a string, in quotes")))?)
}

fn optional_string<T: FromStr<Err = Invalid>>(name: &str, value: &Option<Field>) -> Result<Option<T>, Problem> {
    value.as_ref().map(|value| string(name, value)).transpose()
}

fn wait(value: Option<Field>) -> Result<Wait, Problem> {
    match value.as_ref().map(Field::as_str) {
        None | Some(Some("settled")) => Ok(Wait::Settled),
        Some(Some("committed")) => Ok(Wait::Committed),
        Some(_) => Err(Problem::invalid(r#"wait: give "committed" or "settled", or leave it out"#)),
    }
}

pub(crate) fn amount(name: &str, units: Option<u64>) -> Result<Amount, Problem> {
    // Whatever is not a whole number is out of range, as 0 is.
    Amount::try_from(units.unwrap_or(0)).map_err(|invalid| Problem::invalid(format!("{name}: {invalid}")))
}

#[cfg(test)]
mod tests {
    use super::*;

    const KEY: &[u8] = b"01a2f0c8-7b10-7c3e-9d41-5be0a6f2c917";

    fn refusal(keys: &[&[u8]], body: &str) -> String {
        let problem = transfer(keys, body.as_bytes()).expect_err(body);
        assert_eq!((problem.status, problem.code), (400, crate::Code::InvalidRequest));
        problem.detail
    }

    #[test]
    fn a_transfer_waits_to_settle_unless_told_otherwise() {
        let (Instruction { transfer: parsed, .. }, wait) =
            transfer(&[KEY], br#" {"from": "1", "to": "2", "amount": 9007199254740991}"#).unwrap();
        assert_eq!((parsed.from, parsed.to, parsed.amount, wait), (1.into(), 2.into(), Amount::MAX, Wait::Settled));
        let body = br#"{"from": "1", "to": "2", "amount": 1, "wait": "committed"}"#;
        assert_eq!(transfer(&[KEY], body).unwrap().1, Wait::Committed);
    }

    #[test]
    fn only_whole_positive_amounts_pass() {
        for amount in ["0", "-1", "1.5", "1.0", "1e2", "9007199254740992", "99999999999999999999999", "\"5\"", "null"] {
            let detail = refusal(&[KEY], &format!(r#"{{"from": "1", "to": "2", "amount": {amount}}}"#));
            assert!(detail.starts_with("amount: an amount is a whole number"), "{amount}: {detail}");
        }
    }

    #[test]
    fn nothing_ambiguous_passes() {
        for (body, hint) in [
            (r#"["1", "2", 5, null]"#, "JSON object"),
            (r#"{"from": "1", "to": "2", "amount": 5, "amount": 500}"#, "duplicate field `amount`"),
            (r#"{"from": "1", "to": "2", "amount": 5, "currency": "PNY"}"#, "unknown field `currency`"),
            (r#"{"from": "1", "to": "2", "amount": 5} {}"#, "trailing"),
            (r#"{"from": 1, "to": "2", "amount": 5}"#, "from: write it as a string"),
            (r#"{"from": "1", "to": "01", "amount": 5}"#, "different accounts"),
            (r#"{"from": "1", "to": "2", "amount": 5, "wait": "soon"}"#, "wait: "),
        ] {
            assert!(refusal(&[KEY], body).contains(hint), "{body}");
        }
    }

    #[test]
    fn a_bad_term_is_named() {
        let eight = format!(r#""fees": [{}]"#, [r#"{"to": "3", "amount": 1}"#; 8].join(","));
        for (term, hint) in [
            (&*format!(r#""reference": "{}""#, "é".repeat(33)), "reference: a reference is text of at most 64 bytes"),
            (r#""reference": 7"#, "reference: write it as a string"),
            (r#""refund_of": "order-17""#, "refund_of: give the key that was used, which is a UUID"),
            (r#""fees": {"to": "3", "amount": 1}"#, "fees: send an array"),
            (r#""fees": [["3", 1]]"#, "fees[0]: send a JSON object"),
            (r#""fees": [{"to": "3", "amount": 1}, {"to": "3", "amount": 0}]"#, "fees[1]: amount: "),
            (r#""fees": [{"to": "3", "amount": 1, "amount": 9}]"#, "fees[0]: duplicate field"),
            (r#""fees": [{"to": "1", "amount": 1}]"#, "a fee to itself"),
            (r#""fees": [{"to": "3", "amount": 9007199254740991}]"#, "add up to less than 2^53"),
            (&eight, "at most 7 fees"),
            (r#""draw": "promo""#, "draw: send an array"),
            (r#""draw": []"#, "draw: send an array"),
            (r#""draw": ["main", 7]"#, "draw[1]: write it as a string"),
            (r#""draw": ["Promo"]"#, "draw[0]: a pocket's name is"),
            (r#""draw": ["promo", "promo"]"#, "each pocket once"),
            (r#""into": "", "draw": null"#, "into: a pocket's name is"),
            (r#""into": "a", "refund_of": "01a2f0c8-7b10-7c3e-9d41-5be0a6f2c917""#, "takes no into"),
            (r#""keep_rest": true"#, "give hold too"),
            (r#""caps": [{"name": "a", "period": 1, "max": 0}]"#, "caps[0]: max: "),
            (
                r#""caps": [{"name": "a", "period": 1, "max": 1}, {"name": "a", "period": 2, "max": 1}]"#,
                "a name of its own",
            ),
            (
                r#""cap": {"name": "a", "period": 1, "max": 1}, "caps": [{"name": "b", "period": 1, "max": 1}]"#,
                "either cap or caps",
            ),
        ] {
            let detail = refusal(&[KEY], &format!(r#"{{"from": "1", "to": "2", "amount": 5, {term}}}"#));
            assert!(detail.contains(hint), "{detail}");
        }
    }

    #[test]
    fn a_page_has_a_bounded_limit_and_a_real_cursor() {
        assert_eq!(page("limit=&cursor="), Ok((Period::ALL, 20, None)));
        assert_eq!(page("cursor=7p1f.aaacdd90&limit=1000"), Ok((Period::ALL, 1000, "7p1f.aaacdd90".parse().ok())));
        for query in [
            "limit=0",
            "limit=1001",
            "limit=-1",
            "limit=&limit=2",
            "cursor=7",
            "cursor=7r0.cb8c79f0",
            "cursor=8p1f.aaacdd90",
            "after=7p1f",
            "since=2027-01-05",
            "since=2027-01-05T06:00:00",
            "until=2027-02-30T06:00:00Z",
            "since=2027-01-05T06:00:01Z&until=2027-01-05T06:00:00Z",
        ] {
            assert!(page(query).is_err(), "{query}");
        }
    }

    #[test]
    fn a_time_may_have_any_offset_and_any_precision() {
        for (time, milliseconds) in [
            ("1970-01-01T00:00:01Z", 1000),
            ("1970-01-01T01:00:01+01:00", 1000),
            ("1970-01-01T01:00:01.000000%2B0100", 1000),
            ("1970-01-01%2001:00:01%20%2B01:00", 1000),
            ("1970-01-01+01%3A00%3A01+%2B01%3A00", 1000),
            ("1970-01-01T01%3A00%3A01%2B01%3A00", 1000),
            ("1969-12-31T23:00:00.002-01:00", 2),
            ("1970-01-01T00:00:00.002001Z", 3),
            ("0001-01-01T00:00:00Z", 0),
        ] {
            let period = Period { since: Timestamp(milliseconds), until: Timestamp(milliseconds) };
            assert_eq!(page(&format!("since={time}&until={time}")), Ok((period, 20, None)), "{time}");
        }
    }

    #[test]
    fn a_transfer_needs_exactly_one_dated_key() {
        let body = r#"{"from": "1", "to": "2", "amount": 5}"#;
        for keys in [&[][..], &[KEY, KEY], &[b"\xff"], &[b"6f1d2c3e-7b10-4c3e-9d41-5be0a6f2c917"]] {
            let detail = refusal(keys, body);
            assert!(detail.contains("UUIDv7") && detail.ends_with("with the same key"), "{detail}");
        }
        let detail = refusal(&[b"6f1d2c3e-7b10-4c3e-9d41-5be0a6f2c917"], body);
        assert!(detail.contains("so replace it"), "{detail}");
    }

    #[test]
    fn a_malformed_batch_is_refused_whole_and_says_where() {
        let good = format!(r#"{{"id": "{}", "from": "1", "to": "2", "amount": 5}}"#, KEY.escape_ascii());
        let parse = |transfers: &[&str]| batch(format!(r#"{{"transfers": [{}]}}"#, transfers.join(",")).as_bytes());
        assert_eq!(parse(&[good.as_str(); MAX_TRANSFERS]).unwrap().0.len(), MAX_TRANSFERS);
        let eight_fees = format!(r#"5, "fees": [{}]}}"#, [r#"{"to": "3", "amount": 1}"#; 8].join(","));
        for (transfers, hint) in [
            (&[good.as_str(); MAX_TRANSFERS + 1][..], "1000 at most"),
            (&[&good, &good.replace("5}", "0}")], "transfers[1]: amount: "),
            (&[&good.replace("5}", r#"5, "amount": 500}"#)], "transfers[0]: duplicate field"),
            (&[&good.replace("5}", &eight_fees)], "transfers[0]: fees: "),
            (&[&good.replace("-7c3e", "-4c3e")], "transfers[0]: id: "),
            (&[&format!(r#"["{}", "1", "2", 5]"#, KEY.escape_ascii())], "transfers[0]: send a JSON object"),
        ] {
            let problem = parse(transfers).unwrap_err();
            assert!(problem.code == crate::Code::InvalidBatch && problem.detail.contains(hint), "{problem:?}");
        }
    }
}
