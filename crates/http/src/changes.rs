//! The change feed.

use std::{
    io::{self, Write},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use access::TokenState;
use axum::{Extension, extract::RawQuery, http::header::CONTENT_TYPE, response::IntoResponse};
use client::{FeedCursor, FeedError, Reading};
use serde::Serialize;
use types::{AccountId, Currency, EventId, Fact, HoldEnd, Key, Outcome, Record, TransferId};
use utoipa::ToSchema;
use wire::{Claim, Share};

use crate::{
    Problem,
    guard::{Caller, CallersClient},
    load::OVERLOADED,
    parse,
    problem::MEDIA_TYPE,
    problem::{ExactRange, ExactRewind, Rewind, RewindByRange, WithdrawnRange},
    schema,
    text::{Text, as_text},
    timeouts::MAX_WAIT,
    view,
};

/// The events on a page, unless the caller asks for another number.
pub const DEFAULT_LIMIT: u32 = 1000;
/// With UUIDs for the accounts' ids.
const USUAL_EVENT_BYTES: usize = 385;

/// What all tokens' unanswered requests for the feed share. A place is one open call, or room for `EVENTS_PER_PLACE` events.
/// That is fewer calls than a client keeps open, and about 200 MB of events.
const MAX_PLACES: usize = 40_000;
const EVENTS_PER_PLACE: u32 = 40;

/// A node's room for requests for the feed.
#[derive(Clone, Default)]
pub struct Places {
    taken: Arc<Share>,
    refusals: Arc<AtomicU64>,
}

impl Places {
    pub(crate) fn refusals(&self) -> u64 {
        self.refusals.load(Relaxed)
    }

    /// Fails if the token is beyond its share.
    fn claim(&self, token: &TokenState, calls: usize, events: u32) -> Result<[Claim; 2], client::Error> {
        let places = calls + (events / EVENTS_PER_PLACE) as usize;
        let claims = [&token.feed_places, &self.taken].map(|share| share.claim(places));
        let is_within_share = token.feed_places.is_within(MAX_PLACES.saturating_sub(self.taken.held()));
        self.refusals.fetch_add(u64::from(!is_within_share), Relaxed);
        is_within_share.then_some(claims).ok_or(OVERLOADED.into())
    }
}

/// One page of the change feed.
#[derive(Debug, Serialize, ToSchema)]
pub struct Changes {
    /// Each account's are in the order of their commits.
    pub events: Vec<ChangeEvent>,
    /// Where the next page starts.
    pub cursor: String,
    /// In RFC 3339. The cursor has passed every event that is, or ever will be, before this time. Null if the feed cannot tell.
    pub complete_until: Option<String>,
    /// Whether the cursor has passed every event that was committed before the request was sent.
    pub caught_up: bool,
}

/// One change of one account. The fields that its type does not have are left out.
#[derive(Debug, Serialize, ToSchema)]
pub struct ChangeEvent {
    /// The same whenever this event is delivered again, and no other event's.
    #[serde(serialize_with = "as_text")]
    #[schema(value_type = String)]
    id: EventId,
    r#type: ChangeType,
    #[serde(serialize_with = "as_text")]
    #[schema(value_type = String)]
    account: AccountId,
    /// The account's key, by which a rewind withdraws events.
    #[serde(serialize_with = "as_text")]
    #[schema(value_type = String)]
    key: Key,
    /// By the cluster's clocks, in RFC 3339.
    time: String,
    /// It rises whenever the ledger's dates step back. A rewind goes by it, and then by `time`. An earlier version leaves it out.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    era: Option<u16>,
    /// Of an `entry`: how many times the balance has changed.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    sequence: Option<u64>,
    /// Of an `entry`: the transfer's idempotency key.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = String, required = false)]
    transfer: Option<Text<TransferId>>,
    /// What an `entry` added to the balance, so negative for a debit; or what a hold reserved.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    amount: Option<i64>,
    /// Just after an `entry`.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    balance: Option<u64>,
    /// Of an `entry`, and of `opened`.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = String, required = false)]
    currency: Option<Text<Currency>>,
    /// Of an `entry`: the other account.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = String, required = false)]
    counterparty: Option<Text<AccountId>>,
    #[serde(flatten)]
    terms: view::Terms,
    /// Of `frozen` and `thawed`: the account's new version. Of `labelled`: that of its labels.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    version: Option<u64>,
    /// Of `labelled`: all that the account now has.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = std::collections::BTreeMap<String, String>, required = false)]
    labels: Option<types::Labels>,
    /// Of `held`, in RFC 3339.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    expires_at: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    reason: Option<HoldEnding>,
    /// Of `pocket_made`: its name.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pocket: Option<String>,
}

/// Later versions will add types. Pass over any that you do not know.
#[derive(Debug, Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
enum ChangeType {
    Entry,
    Opened,
    Frozen,
    Thawed,
    Closed,
    Held,
    HoldClosed,
    PocketMade,
    Labelled,
}

/// Why a hold was closed.
#[derive(Debug, Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
enum HoldEnding {
    Captured,
    Released,
    Expired,
    Replaced,
}

impl ChangeEvent {
    fn of(record: &Record, era: Option<u16>) -> Option<ChangeEvent> {
        let (r#type, reason) = match record.fact {
            Fact::Issued(_) | Fact::Debited(..) | Fact::Credited(_) => (ChangeType::Entry, None),
            Fact::Opened(_) => (ChangeType::Opened, None),
            Fact::Frozen => (ChangeType::Frozen, None),
            Fact::Thawed => (ChangeType::Thawed, None),
            Fact::Closed => (ChangeType::Closed, None),
            Fact::Labelled => (ChangeType::Labelled, None),
            Fact::Held => (ChangeType::Held, None),
            Fact::HoldClosed(HoldEnd::Captured) => (ChangeType::HoldClosed, Some(HoldEnding::Captured)),
            Fact::HoldClosed(HoldEnd::Released) => (ChangeType::HoldClosed, Some(HoldEnding::Released)),
            Fact::HoldClosed(HoldEnd::Expired) => (ChangeType::HoldClosed, Some(HoldEnding::Expired)),
            Fact::HoldClosed(HoldEnd::Replaced) => (ChangeType::HoldClosed, Some(HoldEnding::Replaced)),
            Fact::PocketMade => (ChangeType::PocketMade, None),
            Fact::Rejected(_) | Fact::Refunded | Fact::NothingSwept { .. } | Fact::Claimed => return None,
        };
        let (entry, transfer) = (record.entry(), record.transfer);
        let (amount, terms) = match r#type {
            ChangeType::Held | ChangeType::HoldClosed => {
                let hold = Some(transfer.id.to_string());
                (Some(transfer.amount.get() as i64), view::Terms { hold, expires_in_s: None, ..record.into() })
            }
            ChangeType::PocketMade => (None, view::Terms::default()),
            _ => (entry.map(|_| record.signed_amount()), record.into()),
        };
        Some(ChangeEvent {
            id: record.event_id()?,
            r#type,
            account: record.account(),
            key: record.account().key(),
            time: view::rfc3339(record.at),
            era,
            sequence: record.sequence(),
            transfer: entry.map(|_| Text(transfer.id)),
            amount,
            balance: entry.map(|entry| entry.balance),
            currency: record.currency().map(Text),
            counterparty: entry.map(|_| Text(record.counterparty())),
            terms,
            version: record.version().or(record.labelling().map(|it| it.version)),
            labels: record.labelling().map(|it| it.labels),
            expires_at: match record.outcome() {
                Some(Outcome::Held { expires }) => Some(view::rfc3339(expires)),
                _ => None,
            },
            reason,
            pocket: record.terms().extras().into.filter(|_| record.fact == Fact::PocketMade).map(String::from),
        })
    }
}

impl From<&client::Changes> for Changes {
    fn from(page: &client::Changes) -> Changes {
        let mut events = Vec::with_capacity(page.events.len());
        events.extend(page.events.iter().filter_map(|record| ChangeEvent::of(record, page.era)));
        let complete_until = page.cursor.complete_until().map(view::rfc3339);
        Changes { events, cursor: page.cursor.to_string(), complete_until, caught_up: page.caught_up }
    }
}

/// The problem that offers this rewind.
pub fn cursor_lost(client::Rewind { exact, since, by_range, .. }: &client::Rewind) -> Problem {
    let ranges = by_range.ranges.iter().map(|&(keys, since)| WithdrawnRange {
        first: keys.first.to_string(),
        last: keys.last.to_string(),
        since: view::rfc3339(since),
    });
    let cursor = by_range.cursor.to_string();
    let detail = format!(
        "the feed was read beyond the backup that this ledger was restored from. Drop or undo \
         every event that you have {}, or lost and repeated payments will be counted. Then go on from the cursor {}",
        withdrawn_by(exact),
        exact.cursor,
    );
    let by_range = RewindByRange { ranges: ranges.collect(), cursor: cursor.clone() };
    let ranges = exact.ranges.iter().map(|&(keys, since)| ExactRange {
        first: keys.first.to_string(),
        last: keys.last.to_string(),
        era: since.era(),
        since: view::rfc3339(since.date()),
    });
    let exact = ExactRewind { ranges: ranges.collect(), cursor: exact.cursor.to_string() };
    Problem::cursor_lost(
        Rewind { exact, by_range, since: since.map(view::rfc3339), cursor: since.map(|_| cursor) },
        detail,
    )
}

/// Which events a rewind withdraws, in words.
pub fn withdrawn_by(rewind: &client::ExactRewind) -> String {
    let ranges = rewind.ranges.iter().map(|&(keys, since)| {
        let time = format!("from {} of era {} on", view::rfc3339(since.date()), since.era());
        if rewind.ranges.len() == 1 { time } else { format!("{time} for the keys {} to {}", keys.first, keys.last) }
    });
    Vec::from_iter(ranges).join(", and ")
}

/// Read the change feed
///
/// Every committed change of the accounts under a prefix, in order for each account. Ask again with each page's `cursor`,
/// at any node. After an error, ask again with the same one.
#[utoipa::path(
    get, path = "/v1/changes",
    params(
        ("prefix" = Option<schema::Prefix>, Query, description = "Only the accounts whose keys start with these bits"),
        ("cursor" = Option<String>, Query,
         description = "That of an earlier page for this prefix, or `now`. With none, the ledger's beginning"),
        ("limit" = Option<u32>, Query, minimum = 1, maximum = 10_000, description = "At most this many; 1000 if left out"),
        ("wait_ms" = Option<u64>, Query, maximum = 9223372036854775807u64,
         description = "With no event to give, wait this long for one, or 15 s if that is less"),
        ("rehearsal" = Option<bool>, Query, description = "True to read a rehearsal of a restore, and not a live ledger"),
    ),
    responses(
        (status = 200, description = "One page", body = Changes),
        (status = 409, description = "`rehearsal` does not fit this cluster", body = Problem, content_type = MEDIA_TYPE),
        (status = 410, description = "The cursor is from beyond a restore's cut, or events are lost", body = Problem, content_type = MEDIA_TYPE),
        (status = "default", description = "Any other error", body = Problem, content_type = MEDIA_TYPE),
    )
)]
pub(crate) async fn get_changes(
    CallersClient(client): CallersClient,
    caller: Caller,
    places: Extension<Places>,
    RawQuery(query): RawQuery,
) -> Result<impl IntoResponse, Problem> {
    let (cursor, limit, wait, is_rehearsal) = read_query(query.as_deref().unwrap_or_default())?;
    let client = client.with_rehearsal(is_rehearsal);
    let _claims = places.claim(&caller, client.calls_for_changes(&cursor).await?, limit)?;
    let page = client.changes(&cursor, limit, wait).await;
    if page == Err(FeedError::CursorLost)
        && let Some(rewind) = client.rewind(&cursor).await?
    {
        return Err(cursor_lost(&rewind));
    }
    Ok(([(CONTENT_TYPE, "application/json")], page_json(page?).expect("a page is not JSON")))
}

/// The JSON of [`Changes`]. Nearly every event is the entry of a plain transfer, which this writes in a third of serde's time.
fn page_json(mut page: client::Changes) -> io::Result<Vec<u8>> {
    let events = std::mem::take(&mut page.events);
    let mut json = serde_json::to_vec(&Changes::from(&page))?;
    let ending = json.split_off(r#"{"events":["#.len());
    json.reserve(events.len() * USUAL_EVENT_BYTES + ending.len());
    let era = page.era.map_or(String::new(), |era| format!(r#""era":{era},"#));
    let mut code = (None, String::new());
    for record in &events {
        let Some(id) = record.event_id() else { continue };
        if let (Some(entry), None) = (record.entry(), &record.terms) {
            if code.0 != Some(entry.currency) {
                code = (Some(entry.currency), entry.currency.to_string());
            }
            let (account, key, time) = (record.account(), record.account().key(), view::rfc3339(record.at));
            let (sequence, transfer, amount) = (entry.sequence, record.transfer.id, record.signed_amount());
            let (balance, currency, counterparty) = (entry.balance, &code.1, record.counterparty());
            write!(json, r#"{{"id":"{id}","type":"entry","account":"{account}","key":"{key}","time":"{time}",{era}"#)?;
            write!(json, r#""sequence":{sequence},"transfer":"{transfer}","amount":{amount},"#)?;
            write!(json, r#""balance":{balance},"currency":"{currency}","counterparty":"{counterparty}""#)?;
            if let Some(token) = record.token.if_any() {
                write!(json, r#","token":"{token}""#)?;
            }
            json.push(b'}');
        } else {
            serde_json::to_writer(&mut json, &ChangeEvent::of(record, page.era))?;
        }
        json.push(b',');
    }
    json.pop_if(|last| *last == b',');
    json.extend(ending);
    Ok(json)
}

fn read_query(query: &str) -> Result<(FeedCursor, u32, Duration, bool), Problem> {
    let refusal = || {
        Problem::invalid(
            "the query takes one each of prefix, cursor, limit (from 1 to 10000), wait_ms and rehearsal (true or false)",
        )
    };
    let names = ["prefix", "cursor", "limit", "wait_ms", "rehearsal"];
    let [prefix, cursor, limit, wait_ms, rehearsal] = parse::query(query, names).ok_or_else(refusal)?;
    let Ok(limit @ 1..=Reading::MAX_LIMIT) = limit.map_or(Ok(DEFAULT_LIMIT), str::parse) else { return Err(refusal()) };
    let Ok(wait_ms @ 0..) = wait_ms.map_or(Ok(0), str::parse::<i64>) else { return Err(refusal()) };
    let is_rehearsal = rehearsal.map_or(Ok(false), |text| text.to_ascii_lowercase().parse()).map_err(|_| refusal())?;
    let wait = Duration::from_millis(wait_ms.unsigned_abs());
    let prefix = parse::text("prefix", prefix.unwrap_or_default())?;
    Ok((read_cursor(prefix, cursor.unwrap_or_default())?, limit, wait.min(MAX_WAIT), is_rehearsal))
}

pub fn read_cursor(prefix: types::Prefix, text: &str) -> Result<FeedCursor, Problem> {
    FeedCursor::given(prefix, text).map_err(|invalid| Problem::invalid(format!("cursor: {invalid}")))
}

#[cfg(test)]
mod tests {
    use types::{Amount, Entry, Prefix, Timestamp, Transfer};

    use super::*;

    #[test]
    fn a_page_is_written_as_its_schema_would_write_it() {
        let (from, to) = ("7".parse().unwrap(), "01a2f6d1-b7b9-7c3e-9d41-5be0a6f2c917".parse().unwrap());
        let transfer =
            Transfer { id: TransferId::new(Timestamp(5), 6), from, to, amount: Amount::try_from(9).unwrap() };
        let entry = |code: &str| Entry { currency: code.parse().unwrap(), sequence: 2, balance: 3 };
        let facts = [Fact::Debited(entry("PNY"), None), Fact::Frozen, Fact::Credited(entry("EUR")), Fact::Refunded];
        for count in 0..=facts.len() {
            let token = types::TokenId(count as u32 % 2);
            let record = |&fact| Record { token, ..Record::new(Timestamp(8), transfer, fact) };
            let events = facts[..count].iter().map(record).collect();
            let page = client::Changes { events, era: Some(1), cursor: FeedCursor::now(Prefix::ROOT), caught_up: true };
            let expected = serde_json::to_string(&Changes::from(&page)).unwrap();
            assert_eq!(String::from_utf8(page_json(page).unwrap()).unwrap(), expected);
        }
    }
}
