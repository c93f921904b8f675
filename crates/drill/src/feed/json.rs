//! Reads a page of `GET /v1/changes` back into records.

use anyhow::{Context, Result, bail, ensure};
use ledger::{
    Amount, Cap, Entry, Fact, Fee, HoldEnd, HoldTerm, Record, Terms, Timestamp, Transfer, TransferId, UsedKey,
};
use serde::Deserialize;

use crate::{clock, rules_json::RuleMembers};

/// The fields that follow a page's events.
#[derive(Deserialize)]
pub struct Ending {
    pub cursor: String,
    pub complete_until: Option<String>,
    pub caught_up: bool,
}

#[derive(Deserialize)]
struct Events<'a> {
    #[serde(borrow)]
    events: Vec<Event<'a>>,
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct Event<'a> {
    id: &'a str,
    r#type: &'a str,
    account: &'a str,
    /// A node of the previous release leaves it out.
    key: Option<&'a str>,
    time: &'a str,
    #[serde(rename = "era")]
    _era: u16,
    sequence: u64,
    transfer: &'a str,
    amount: i64,
    balance: u64,
    currency: &'a str,
    counterparty: &'a str,
    reference: Option<String>,
    fees: Vec<EventFee<'a>>,
    refund_of: Option<&'a str>,
    hold: Option<&'a str>,
    if_sequence: Option<u64>,
    up_to: bool,
    asked: Option<u64>,
    cap: Option<Box<Cap>>,
    partial: bool,
    refundable: Option<u64>,
    closes: bool,
    owed: u64,
    token: Option<&'a str>,
    version: u64,
    expires_at: &'a str,
    reason: &'a str,
}

#[derive(Deserialize)]
struct EventFee<'a> {
    to: &'a str,
    amount: Amount,
}

/// It does not parse the events. No field after them has a bracket in it.
pub fn ending(page: &[u8]) -> Result<Ending> {
    let rest = page.rsplit(|&byte| byte == b']').next().and_then(|rest| rest.strip_prefix(b","));
    Ok(serde_json::from_slice(&[b"{", rest.context("a page of the feed has no cursor")?].concat())?)
}

pub fn events(page: &[u8]) -> Result<Vec<Record>> {
    serde_json::from_slice::<Events>(page)?.events.into_iter().map(record).collect()
}

pub fn time(text: &str) -> Result<Timestamp> {
    Ok(clock::date(humantime::parse_rfc3339(text)?))
}

fn key(text: &str) -> Result<TransferId> {
    Ok(text.parse::<UsedKey>()?.0)
}

fn record(event: Event) -> Result<Record> {
    let own_key = event.account.parse::<ledger::AccountId>()?.key();
    ensure!(event.key.is_none_or(|key| key == own_key.to_string()), "an event has another key than its account");
    let (account, at, hold) = (event.account.parse()?, time(event.time)?, event.hold.map(key).transpose()?);
    let fees = event.fees.iter().map(|fee| Ok(Fee { to: fee.to.parse()?, amount: fee.amount }));
    let mut terms = Terms {
        reference: event.reference.map(TryInto::try_into).transpose()?,
        fees: fees.collect::<Result<_>>()?,
        refund_of: event.refund_of.map(key).transpose()?,
        ..Terms::default()
    };
    let net = terms.fees.iter().fold(event.amount.unsigned_abs(), |rest, fee| rest.saturating_sub(fee.amount.get()));
    let id = hold.unwrap_or(u128::from(event.version).into());
    let mut transfer = Transfer { id, from: account, to: account, amount: net.max(1).try_into()? };
    let fact = match (event.r#type, event.reason) {
        ("entry", _) => {
            let entry = Entry { currency: event.currency.parse()?, sequence: event.sequence, balance: event.balance };
            (transfer.id, terms.hold) = (key(event.transfer)?, hold.map(HoldTerm::Capture));
            if event.amount < 0 {
                transfer.to = event.counterparty.parse()?;
                let Event { if_sequence, up_to, asked, cap, partial, refundable, closes, owed, .. } = event;
                let members = RuleMembers { if_sequence, up_to, asked, cap, partial, refundable, closes, owed };
                terms = terms.with(members.into_rules(transfer.amount)?);
                Fact::Debited(entry, None)
            } else {
                transfer.from = event.counterparty.parse()?;
                if transfer.from == account { Fact::Issued(entry) } else { Fact::Credited(entry) }
            }
        }
        ("opened", _) => Fact::Opened(event.currency.parse()?),
        ("frozen", _) => Fact::Frozen,
        ("thawed", _) => Fact::Thawed,
        ("closed", _) => Fact::Closed,
        ("held", _) => {
            terms.hold = Some(HoldTerm::Open((time(event.expires_at)?.0.saturating_sub(at.0) / 1000).try_into()?));
            Fact::Held
        }
        ("hold_closed", "captured") => Fact::HoldClosed(HoldEnd::Captured),
        ("hold_closed", "released") => Fact::HoldClosed(HoldEnd::Released),
        ("hold_closed", "expired") => Fact::HoldClosed(HoldEnd::Expired),
        other => bail!("an event is of the unknown kind {other:?}"),
    };
    let token = event.token.map(str::parse).transpose()?.unwrap_or_default();
    let record = Record { at, transfer, fact, terms: terms.boxed(), token };
    ensure!(record.event_id().is_some_and(|id| id.to_string() == event.id), "the id {} is not its event's", event.id);
    Ok(record)
}
