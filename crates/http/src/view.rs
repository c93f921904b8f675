//! The JSON that the API answers with. The command line prints the same.

use std::{
    collections::{BTreeMap, HashMap},
    time::{Duration, UNIX_EPOCH},
};

use client::{Closed, Commit, Held, Routes, Wait};
use serde::Serialize;
use types::{AccountId, Effects, Fact, HoldOptions, Instruction, Page, Record, Shares, Timestamp, TokenId, TransferId};
use utoipa::ToSchema;
use wire::{Member, NodeRecord};

use crate::{
    code::{Code, RejectionCode},
    schema,
    text::as_text,
};

#[derive(Debug, Serialize, ToSchema)]
pub struct Currency {
    pub code: String,
    pub supply: u64,
    /// The account in which the supply starts. A top-up is a transfer from it.
    pub reserve: String,
}

impl Currency {
    pub fn new(code: types::Currency, supply: types::Amount) -> Currency {
        Currency { code: code.to_string(), supply: supply.get(), reserve: types::AccountId::reserve(code).to_string() }
    }
}

#[derive(Debug, Serialize, ToSchema)]
pub struct Account {
    #[serde(serialize_with = "as_text")]
    #[schema(value_type = String)]
    pub id: AccountId,
    #[serde(serialize_with = "as_text")]
    #[schema(value_type = String)]
    pub currency: types::Currency,
    /// Left out, with all that follows but `key`, when a token without the `read` scope opens the account.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub balance: Option<u64>,
    /// How many times the balance has changed.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub sequence: Option<u64>,
    /// The part of the balance that no open hold reserves.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub available: Option<u64>,
    /// A frozen account pays only its open holds, and the sweep of a closing. It is still credited.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub frozen: Option<bool>,
    /// How many times it has been frozen or thawed. The next such change must name this number.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub version: Option<u64>,
    /// True once it has been closed, and left out until then. A closed account pays nothing, and is still credited.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub closed: Option<bool>,
    /// The balance of each pocket, `main` included. Left out until one has been made, and from the answer to a freeze or a thaw.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub pockets: Option<BTreeMap<String, u64>>,
    /// The part of each pocket's balance that no open hold reserves. It comes with `pockets`.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub available_in: Option<BTreeMap<String, u64>>,
    /// The hash of the id, in 16 hex digits. The shard whose prefix it starts with owns the account.
    #[serde(serialize_with = "as_text")]
    #[schema(value_type = String)]
    pub key: types::Key,
}

impl Account {
    /// Only what its opener already knows.
    pub fn without_balance(id: types::AccountId, currency: types::Currency) -> Account {
        Account {
            id,
            currency,
            balance: None,
            sequence: None,
            available: None,
            frozen: None,
            version: None,
            closed: None,
            pockets: None,
            available_in: None,
            key: id.key(),
        }
    }
}

impl From<types::Account> for Account {
    fn from(account: types::Account) -> Account {
        Account {
            balance: Some(account.balance),
            sequence: Some(account.sequence),
            available: Some(account.available()),
            frozen: Some(account.frozen),
            version: Some(account.version),
            closed: account.closed.then_some(true),
            ..Account::without_balance(account.id, account.currency)
        }
    }
}

impl From<types::Wallet> for Account {
    fn from(types::Wallet { account, pockets }: types::Wallet) -> Account {
        let each = |amount: fn(&types::Pocket) -> u64| {
            (!pockets.is_empty()).then(|| pockets.iter().map(|it| (it.name.to_string(), amount(it))).collect())
        };
        Account { pockets: each(|it| it.balance), available_in: each(|it| it.available), ..account.into() }
    }
}

/// A pocket that exists.
#[derive(Debug, Serialize, ToSchema)]
pub struct Pocket {
    pub account: String,
    pub name: String,
}

impl Pocket {
    pub fn new(account: AccountId, name: types::PocketName) -> Pocket {
        Pocket { account: account.to_string(), name: name.to_string() }
    }
}

/// What an account had paid under its caps, at this `sequence`.
#[derive(Debug, Serialize, ToSchema)]
pub struct CapTotals {
    pub sequence: u64,
    /// For each name, the two highest periods in which it has paid, the lower first.
    pub caps: Vec<CapTotal>,
}

#[derive(Debug, Serialize, ToSchema)]
pub struct CapTotal {
    pub name: String,
    pub period: u64,
    /// With the fees.
    pub paid: u64,
}

impl From<client::Caps> for CapTotals {
    fn from(client::Caps { sequence, totals }: client::Caps) -> CapTotals {
        let total = |types::CapTotal { name, period, paid }| CapTotal { name: name.to_string(), period, paid };
        CapTotals { sequence, caps: totals.into_iter().map(total).collect() }
    }
}

#[derive(Debug, Serialize, ToSchema)]
pub struct Transfer {
    /// The idempotency key.
    #[serde(serialize_with = "as_text")]
    #[schema(value_type = String)]
    pub id: TransferId,
    #[schema(value_type = schema::TransferStatus)]
    pub status: &'static str,
    #[serde(serialize_with = "as_text")]
    #[schema(value_type = String)]
    pub from: AccountId,
    #[serde(serialize_with = "as_text")]
    #[schema(value_type = String)]
    pub to: AccountId,
    /// What the payee was paid. With `up_to`, that may be less than was asked.
    pub amount: u64,
    #[serde(flatten)]
    pub terms: Terms,
    /// The payer's balance just after the debit. Left out unless the token has the scope `balance`, `read` or `freeze`.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub balance: Option<u64>,
    /// The payer's sequence number just after the debit.
    pub sequence: u64,
}

/// A transfer's optional parts. Those that it does not have are left out.
#[derive(Debug, Default, Serialize, ToSchema)]
pub struct Terms {
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub reference: Option<String>,
    /// The payer was also debited for these. A payee's entry does not show them.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    #[schema(required = false)]
    pub fees: Vec<Fee>,
    /// The key of the payment that this refunds.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub refund_of: Option<String>,
    /// The key of the hold that it captures, or that an event is about. A payee's entry does not show it.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub hold: Option<String>,
    /// If the key is a hold's own: the lifetime that was asked for.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub expires_in_s: Option<u64>,
    /// The last 8 digits of the id of the token that asked. It is in the payer's entries, events, look-ups and searches, and not in
    /// the answer to a transfer. Left out if the nodes' secret asked, a salvage has rebuilt the debit, or it is from before format 6.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub token: Option<String>,
    #[serde(flatten)]
    #[schema(value_type = Rules)]
    pub rules: Option<Box<Rules>>,
}

/// The rules that a transfer had, and what they made of it. A payee's entry shows only `credited`.
#[derive(Debug, Serialize, ToSchema)]
pub struct Rules {
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub if_sequence: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub up_to: Option<bool>,
    /// With `up_to`: the `amount` of the request.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub asked: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub cap: Option<Cap>,
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub partial: Option<bool>,
    /// Just after a partial refund: how much of its payment could still be refunded.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub refundable: Option<u64>,
    /// The key is that of a closing of the paying account.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub closes: Option<bool>,
    /// If there were several. A lone one is shown as `cap`.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub caps: Option<Vec<Cap>>,
    /// With `up_to` and a cap: what the caps allowed beyond `amount`, and the payer's funds did not. Left out if that is 0.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub owed: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub draw: Option<Vec<String>>,
    /// What each of the payer's pockets gave, with the fees. Left out if only `main` could have given, or the token is told no balances.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = BTreeMap<String, u64>, required = false)]
    pub drawn: Option<Shares>,
    /// The part of `drawn` that a capture took beyond its hold. A partial refund returns that first.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = BTreeMap<String, u64>, required = false)]
    pub excess: Option<Shares>,
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub into: Option<String>,
    /// What each of the payee's pockets got. Left out if only `main` could have got any, or the token is told no balances.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = BTreeMap<String, u64>, required = false)]
    pub credited: Option<Shares>,
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub keep_rest: Option<bool>,
    /// With `keep_rest`: what the hold reserved just afterwards. At 0 it had ended.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub still_held: Option<u64>,
    /// The key of the hold that this one replaces.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub replaces: Option<String>,
}

/// The payer's payments under this name and period add up to `max` at most, with their fees.
#[derive(Debug, Serialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Cap {
    /// At most 32 bytes in UTF-8. An account can have 16 names.
    #[schema(min_length = 1, max_length = 32, example = "fares")]
    pub name: String,
    /// The caller's own number for it. An account keeps the two highest periods of each name.
    #[schema(maximum = 9007199254740991u64, example = 20270108)]
    pub period: u64,
    #[schema(value_type = schema::Amount)]
    pub max: u64,
}

impl Rules {
    /// `refundable` is None unless it was paid.
    fn new(terms: &types::Terms, effects: &Effects, asked: u64, refundable: Option<u64>) -> Box<Rules> {
        let (rules, extras) = (terms.rules(), terms.extras());
        let cap = |cap: &types::Cap| Cap { name: cap.name.to_string(), period: cap.period, max: cap.max.get() };
        Box::new(Rules {
            if_sequence: rules.if_sequence,
            up_to: rules.up_to.then_some(true),
            asked: rules.up_to.then_some(asked),
            cap: rules.cap.as_ref().map(cap),
            partial: rules.partial.then_some(true),
            refundable: refundable.filter(|_| rules.partial),
            closes: rules.closes.then_some(true),
            caps: (!extras.caps.is_empty()).then(|| extras.caps.iter().map(cap).collect()),
            owed: (effects.owed > 0).then_some(effects.owed),
            draw: names(&extras.draw),
            drawn: if_any(&effects.drawn),
            excess: if_any(&effects.excess),
            into: extras.into.map(String::from),
            credited: if_any(&effects.credited),
            keep_rest: extras.keep_rest.then_some(true),
            still_held: (effects.still_held > 0 || extras.keep_rest && refundable.is_some())
                .then_some(effects.still_held),
            replaces: extras.replaces.map(|id| id.to_string()),
        })
    }
}

pub(crate) fn names(pockets: &[types::PocketName]) -> Option<Vec<String>> {
    (!pockets.is_empty()).then(|| pockets.iter().map(ToString::to_string).collect())
}

fn if_any(shares: &Shares) -> Option<Shares> {
    (!shares.is_empty()).then(|| shares.clone())
}

#[derive(Debug, Serialize, ToSchema)]
pub struct Fee {
    pub to: String,
    pub amount: u64,
}

impl From<&Record> for Terms {
    fn from(record: &Record) -> Terms {
        let ruling = record.ruling();
        let terms = Terms::new(
            record.terms(),
            record.effects(),
            record.transfer.amount.get() + ruling.unpaid,
            record.entry().map(|_| ruling.refundable),
        );
        terms.asked_by(record.token)
    }
}

impl Terms {
    pub(crate) fn asked_by(self, token: TokenId) -> Terms {
        Terms { token: token.if_any().map(|it| it.to_string()), ..self }
    }

    pub(crate) fn new(terms: &types::Terms, effects: &Effects, asked: u64, refundable: Option<u64>) -> Terms {
        let types::Terms { reference, fees, refund_of, rules, .. } = terms;
        Terms {
            reference: reference.as_ref().map(ToString::to_string),
            fees: fees.iter().map(|fee| Fee { to: fee.to.to_string(), amount: fee.amount.get() }).collect(),
            refund_of: refund_of.map(|id| id.to_string()),
            hold: terms.captures_hold().map(|id| id.to_string()),
            expires_in_s: terms.opens_hold().map(u64::from),
            token: None,
            rules: (rules.is_some() || !effects.is_empty()).then(|| Rules::new(terms, effects, asked, refundable)),
        }
    }
}

impl Transfer {
    pub fn new(Instruction { transfer, terms }: &Instruction, wait: Wait, commit: &Commit) -> Transfer {
        Transfer {
            id: transfer.id,
            status: if wait == Wait::Settled && commit.settled { "settled" } else { "committed" },
            from: transfer.from,
            to: transfer.to,
            amount: commit.paid(transfer.amount),
            terms: Terms::new(terms, commit.effects(), transfer.amount.get(), Some(commit.refundable)),
            balance: commit.balance,
            sequence: commit.sequence,
        }
    }
}

/// The account is closed, for good. A retry is told the same `swept`.
#[derive(Debug, Serialize, ToSchema)]
pub struct Sweep {
    /// The idempotency key.
    pub id: String,
    #[schema(value_type = schema::TransferStatus)]
    pub status: &'static str,
    /// What the account had, all of which was paid to `sweep_to`. It may be 0.
    pub swept: u64,
    /// What each pocket gave. Left out if that was nothing, or the account had no pockets.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = BTreeMap<String, u64>, required = false)]
    pub drawn: Option<Shares>,
}

impl Sweep {
    pub fn new(id: TransferId, Closed { swept, settled, drawn, .. }: Closed) -> Sweep {
        Sweep {
            id: id.to_string(),
            status: if settled { "settled" } else { "committed" },
            swept,
            drawn: if_any(&drawn),
        }
    }
}

/// A hold that has been opened. A retry is told the same, even once the hold has been closed.
#[derive(Debug, Serialize, ToSchema)]
pub struct Hold {
    /// The idempotency key, by which it is captured or released.
    pub id: String,
    pub account: String,
    pub amount: u64,
    /// By the cluster's clocks, in RFC 3339. It is closed soon after.
    pub expires_at: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub reference: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub draw: Option<Vec<String>>,
    /// With `draw`: what it reserves in each pocket. Not in a list, nor if the token is told no balances.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = BTreeMap<String, u64>, required = false)]
    pub drawn: Option<Shares>,
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub replaces: Option<String>,
}

impl Hold {
    pub fn new(types::Hold { id, account, amount, .. }: types::Hold, options: &HoldOptions, held: Held) -> Hold {
        Hold {
            id: id.to_string(),
            account: account.to_string(),
            amount: amount.get(),
            expires_at: rfc3339(held.expires),
            reference: options.reference.as_ref().map(ToString::to_string),
            draw: names(&options.draw),
            drawn: if_any(&held.drawn),
            replaces: options.replaces.map(|id| id.to_string()),
        }
    }
}

/// The shards in key order. Every key is under exactly one.
#[derive(Debug, Serialize, ToSchema)]
pub struct Shards {
    pub shards: Vec<Shard>,
}

#[derive(Debug, Serialize, ToSchema)]
pub struct Shard {
    pub prefix: String,
    pub epoch: u64,
    /// The name of the node that was last known to lead.
    pub leader: Option<String>,
    /// The names of the nodes that vote.
    pub replicas: Vec<String>,
}

impl Shards {
    /// A roster keeps the name that a node had when its replica was made, so the node's record is preferred.
    pub fn new(routes: &Routes, records: &[NodeRecord]) -> Shards {
        let names = HashMap::<_, _>::from_iter(records.iter().map(|record| (&record.addr, &record.name)));
        let name = |member: &Member| names.get(&member.addr).copied().unwrap_or(&member.name).to_string();
        let shards = routes.spans().map(|(prefix, route)| Shard {
            prefix: prefix.to_string(),
            epoch: route.marker.epoch.0,
            leader: route.leader().map(name),
            replicas: route.roster.voters.iter().map(name).collect(),
        });
        Shards { shards: shards.collect() }
    }
}

/// A split or merge that has begun. It finishes, or is aborted, by itself.
#[derive(Debug, Serialize, ToSchema)]
pub struct Handoff {
    /// The keys that change hands.
    pub moving: String,
    /// The prefixes of the shards that it will leave.
    pub into: Vec<String>,
}

impl From<types::Handoff> for Handoff {
    fn from(handoff: types::Handoff) -> Handoff {
        let moving = handoff.moving();
        let into = if handoff.is_split() { [moving.sibling(), Some(moving)] } else { [moving.parent(), None] };
        Handoff { moving: moving.to_string(), into: into.iter().flatten().map(ToString::to_string).collect() }
    }
}

#[derive(Debug, Serialize, ToSchema)]
pub struct Health {
    #[schema(example = "ok")]
    pub status: &'static str,
    pub node: String,
    pub archive: ArchiveHealth,
}

#[derive(Debug, Serialize, ToSchema)]
pub struct Ready {
    #[schema(example = "ready")]
    pub status: &'static str,
}

#[derive(Debug, Serialize, ToSchema)]
pub struct ArchiveHealth {
    /// Why this node cannot use the archive, or null. Only the node's log names the store.
    pub trouble: Option<String>,
    /// The most unarchived records that any shard here holds. A transfer makes two.
    pub backlog: u64,
    /// The backlog at which a shard refuses new transfers.
    pub budget: u64,
}

impl From<&wire::NodeStatus> for Health {
    fn from(node: &wire::NodeStatus) -> Health {
        let backlog = node.replicas.iter().map(|replica| replica.unarchived).max().unwrap_or(0);
        let archive = ArchiveHealth { trouble: node.archive.clone().into(), backlog, budget: node.archive_budget };
        Health { status: "ok", node: node.name.to_string(), archive }
    }
}

#[derive(Debug, Serialize, ToSchema)]
pub struct Statement {
    /// Newest first. None is left out, except by `since` and `until`.
    pub entries: Vec<Entry>,
    /// The `cursor` for the older entries, or null if there are none.
    pub next: Option<String>,
}

/// One change of an account's balance.
#[derive(Debug, Serialize, ToSchema)]
pub struct Entry {
    pub sequence: u64,
    /// The transfer's idempotency key. A reserve's first entry, its supply, has the nil UUID.
    pub transfer: String,
    /// Negative for a debit, which includes its fees.
    pub amount: i64,
    /// Just after the change.
    pub balance: u64,
    pub currency: String,
    /// The other account.
    pub counterparty: String,
    #[serde(flatten)]
    pub terms: Terms,
    /// By the cluster's clocks, in RFC 3339.
    pub time: String,
}

impl From<Page> for Statement {
    fn from(page: Page) -> Statement {
        let entries = page.entries.iter().filter_map(|record| {
            let (types::Entry { currency, sequence, balance }, amount) = (record.entry()?, record.signed_amount());
            Some(Entry {
                sequence,
                transfer: record.transfer.id.to_string(),
                amount,
                balance,
                currency: currency.to_string(),
                counterparty: record.counterparty().to_string(),
                terms: record.into(),
                time: rfc3339(record.at),
            })
        });
        Statement { entries: entries.collect(), next: page.next.map(|bookmark| bookmark.to_string()) }
    }
}

#[derive(Debug, Serialize, ToSchema)]
pub struct PastTransfer {
    pub id: String,
    #[schema(value_type = schema::PastStatus)]
    pub status: &'static str,
    /// Why it was rejected: the code that its 422 had.
    #[schema(value_type = Option<RejectionCode>)]
    pub code: Option<Code>,
    pub from: String,
    pub to: String,
    pub amount: u64,
    #[serde(flatten)]
    pub terms: Terms,
    /// The payer's balance and sequence number just after the debit or the closing, if there was one. The balance is
    /// null too unless the token has the scope `balance`, `read` or `freeze`.
    pub balance: Option<u64>,
    pub sequence: Option<u64>,
    pub time: String,
}

impl From<client::PastTransfer> for PastTransfer {
    fn from(client::PastTransfer { record, is_concealed, settled }: client::PastTransfer) -> PastTransfer {
        let (status, code) = match record.fact {
            Fact::Rejected(reason) => ("rejected", Some(crate::problem::code_of(reason))),
            Fact::Held => ("held", None),
            _ => (if settled { "settled" } else { "committed" }, None),
        };
        let (balance, sequence) = match record.fact {
            Fact::NothingSwept { sequence } => (Some(0), Some(sequence)),
            _ => record.entry().map(|entry| (entry.balance, entry.sequence)).unzip(),
        };
        PastTransfer {
            id: record.transfer.id.to_string(),
            status,
            code,
            from: record.transfer.from.to_string(),
            to: record.transfer.to.to_string(),
            amount: if record.terms().rules().closes && record.entry().is_none() {
                0
            } else {
                record.transfer.amount.get()
            },
            terms: (&record).into(),
            balance: balance.filter(|_| !is_concealed),
            sequence,
            time: rfc3339(record.at),
        }
    }
}

pub fn rfc3339(time: Timestamp) -> String {
    // The format ends with the year 9999, and a wrong clock need not.
    const LAST_MILLISECOND: u64 = 253_402_300_799_999;
    humantime::format_rfc3339_millis(UNIX_EPOCH + Duration::from_millis(time.0.min(LAST_MILLISECOND))).to_string()
}
