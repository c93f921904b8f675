//! `pennyrail backups lost`: the requests that came after a backup, as far as the files of history and the shipped log have them.
//!
//! **Invariant:** a row that names a command has all that its request had, and each has what its caller was told, so that the list
//! can be [reinstated](ledger::Told). What is lost is decided by the backup's own state, and by no clock.
//!
//! A restored ledger makes no lost version again, and the backup's shows that nothing has changed since. So of an account's freezes and thaws
//! only the last has a row, which names that version. The same goes for its labels.

mod sources;

use std::{
    collections::BTreeSet,
    io::{Stdout, stdout},
    pin::pin,
    time::{Duration, UNIX_EPOCH},
};

use anyhow::{Context, Result, bail, ensure};
use archive::Archive;
use futures_util::TryStreamExt;
use ledger::{
    Absence, AccountId, Cap, CausalOrder, Fact, FeedTime, HoldEnd, Outcome, Progress, Query, Record, Restored, Shard,
    Terms, Timestamp, Transfer, TransferId,
};
use serde::Serialize;
use server::roll::Latest;
use wire::BackupName;

use self::sources::{Source, Survey, rank_of_opening};
use crate::restore;

/// The fields of a [`Row`], which are printed even if there is none.
const HEADER: &str = "time,key,from,to,amount,fees,currency,sequence,request,reference,fee,refund_of,partial,hold,up_to,cap,\
                      if_sequence,expires_in,paid,ended,expires_at,caps,draw,into,keep_rest,replaces,drawn,credited,owed,still_held,excess,labels,if_version";

/// One request. Where a column has the name of an option, it has that option's value.
#[derive(Default, Serialize)]
struct Row {
    time: String,
    key: Option<String>,
    from: String,
    to: Option<String>,
    /// What was paid, held or issued.
    amount: Option<u64>,
    /// Their sum.
    fees: Option<u64>,
    currency: Option<String>,
    /// The payer's. A payment has none if only its credits were archived.
    sequence: Option<u64>,
    /// The command that sends it. It is `credited` if only credits were archived, which do not show the whole request.
    request: &'static str,
    reference: Option<String>,
    /// Each as `ACCOUNT=AMOUNT`, with spaces between them.
    fee: Option<String>,
    refund_of: Option<String>,
    partial: Option<bool>,
    hold: Option<String>,
    /// The amount that was asked for.
    up_to: Option<u64>,
    cap: Option<String>,
    if_sequence: Option<u64>,
    /// In seconds.
    expires_in: Option<u64>,
    /// These three are for `resume --only`.
    paid: Option<u64>,
    ended: Option<&'static str>,
    expires_at: Option<String>,
    /// A JSON array, with each `--cap` if there were several.
    caps: Option<String>,
    draw: Option<String>,
    into: Option<String>,
    keep_rest: Option<bool>,
    replaces: Option<String>,
    /// These five are for `resume --only` too.
    drawn: Option<String>,
    credited: Option<String>,
    owed: Option<u64>,
    still_held: Option<u64>,
    excess: Option<String>,
    /// All that the account was given, as a JSON object.
    labels: Option<String>,
    /// For a freeze, a thaw or a change of labels: the backup's version.
    if_version: Option<u64>,
}

pub async fn list(archive: &Archive, name: BackupName) -> Result<()> {
    let ledger = restore::read(archive, name).await?.ledger;
    // The cluster may still be at work. What its shards had forgotten by this time is in the files that are listed afterwards.
    let Latest { mut followers, damage } = Latest::replay(archive, |_, _| true, &|_, _, _| ()).await?;
    let known = archive.files_of(&Vec::from_iter(ledger.shards().iter().flat_map(Shard::links))).await?;
    let mut sources = Vec::from_iter(archive.files_beyond(&known).await?.into_iter().map(Source::File));
    let mut latest_links = Vec::new();
    for (_, follower) in followers.values_mut() {
        let shard: &Shard = follower.shard().context("a shipped shard has not been loaded")?;
        latest_links.extend(shard.links());
        sources.extend(Source::memory_of(shard));
    }
    let survey = Survey::of(sources, archive).await?;
    let mut gaps = BTreeSet::from_iter(archive.gaps_beyond(&known, survey.named.clone()).await?);
    // No later file names the newest.
    gaps.extend(archive.files_missing(&known, &latest_links).await?);

    let mut out = csv::WriterBuilder::new().has_headers(false).from_writer(stdout());
    out.write_record(HEADER.split(','))?;
    let mut backup = Backup { archive, accounted_for: ledger.unacknowledged(), ledger, listed: BTreeSet::new() };
    backup.write_rows(&survey.openings, &survey, &mut out).await?;
    let (mut order, mut reads) = (CausalOrder::default(), pin!(survey.read_again(archive)));
    while let Some((files, complete)) = reads.try_next().await? {
        let count = files.len();
        for (place, mut file) in (1..).zip(files) {
            file.rows.retain(|row| rank_of_opening(&row.record).is_none() && !backup.has_payment(&row.record));
            let records = order.add(file, if place == count { complete } else { FeedTime::START });
            backup.write_rows(&records, &survey, &mut out).await?;
        }
    }
    backup.write_rows(&order.finish(), &survey, &mut out).await?;
    out.flush()?;
    ensure!(
        gaps.is_empty(),
        "this list is incomplete, since the archive lacks these files of history: {}. Put them back, or add their requests from your \
         callers' records",
        Vec::from_iter(gaps.iter().map(ToString::to_string)).join(", ")
    );
    if let Some(error) = damage {
        bail!("this list may lack the last requests, since {error}. Add them from your callers' records");
    }
    ensure!(
        !archive.is_standbys().await?,
        "this list is incomplete, since a standby's copy lacks the primary's last requests. If the primary's archive has survived, run \
         this there, with a backup that is rolled --until the time that the promotion named"
    );
    Ok(())
}

/// What has a version.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Counter {
    Freezes(AccountId),
    Labels(AccountId),
}

impl Counter {
    fn version_in(record: &Record) -> Option<(Counter, u64)> {
        let of_labels = || Some((Counter::Labels(record.account()), record.labelling()?.version));
        record.version().map(|version| (Counter::Freezes(record.account()), version)).or_else(of_labels)
    }
}

struct Backup<'a> {
    archive: &'a Archive,
    ledger: Restored,
    /// The payments whose credits need no rows: the backup has their receipts, or another of their credits has a row.
    accounted_for: BTreeSet<(AccountId, TransferId)>,
    /// The holds, and the closings of empty accounts, that have rows.
    listed: BTreeSet<(AccountId, TransferId)>,
}

impl Backup<'_> {
    async fn write_rows(
        &mut self,
        records: &[Record],
        survey: &Survey<'_>,
        out: &mut csv::Writer<Stdout>,
    ) -> Result<()> {
        for record in records {
            if let Some((counter, version)) = Counter::version_in(record) {
                let kept = self.version(counter)?;
                if version > kept && survey.last_versions.get(&counter) == Some(&version) {
                    let row = Row::of(record, None).expect("a change of a version has no row");
                    out.serialize(Row { if_version: Some(kept), ..row })?;
                }
            } else if self.lacks_request_of(record).await? {
                let end = survey.ends.get(&(record.transfer.from, record.transfer.id)).copied();
                Row::of(record, end).into_iter().try_for_each(|row| out.serialize(row))?;
            }
        }
        Ok(())
    }

    /// Whether it is an entry that the backup has, or a credit that the backup has in flight. No debit will come for such a credit.
    fn has_payment(&self, record: &Record) -> bool {
        let is_in_flight = || self.accounted_for.contains(&(record.transfer.from, record.transfer.id));
        record.sequence().is_some_and(|sequence| self.ledger.has_entry(record.account(), sequence))
            || matches!(record.fact, Fact::Credited(_)) && is_in_flight()
    }

    fn version(&self, counter: Counter) -> Result<u64> {
        Ok(match counter {
            Counter::Freezes(id) => self.ledger.owner(id).account(id)?.map_or(0, |it| it.version),
            Counter::Labels(id) => self.ledger.owner(id).labelling(id).version,
        })
    }

    /// Whether the record shows a request that came after the backup, and that no earlier record has shown.
    async fn lacks_request_of(&mut self, record: &Record) -> Result<bool> {
        let (id, key) = (record.account(), (record.transfer.from, record.transfer.id));
        let shard = self.ledger.owner(id);
        let account = shard.account(id)?;
        Ok(match record.fact {
            _ if self.has_payment(record) => false,
            Fact::Issued(_) | Fact::Debited(..) => true,
            // Shards archive on their own schedules, so the debit may be missing. Each credit with a breakdown shows the whole.
            Fact::Credited(_) if record.terms().breakdown.is_some() => self.accounted_for.insert(key),
            Fact::Credited(_) => true,
            Fact::Opened(_) => account.is_none() && !id.is_reserve(),
            Fact::PocketMade => record.terms().extras().into.is_some_and(|name| !shard.has_pocket(id, name)),
            // These go by their versions.
            Fact::Frozen | Fact::Thawed | Fact::Labelled => false,
            Fact::Held | Fact::NothingSwept { .. } => !self.has_outcome(key).await? && self.listed.insert(key),
            Fact::HoldClosed(_) => shard.has_open_hold(id, key.1) || self.listed.contains(&key),
            Fact::Rejected(_) | Fact::Refunded | Fact::Claimed | Fact::Closed => false,
        })
    }

    async fn has_outcome(&self, (payer, id): (AccountId, TransferId)) -> Result<bool> {
        let mut progress = self.ledger.owner(payer).search(Query::Outcome { payer, id }, Absence::default())??;
        while let Progress::Unfinished(search) = progress {
            let excerpts = self.archive.read_all(search.wants()).await?;
            progress = search.absorb(excerpts)?;
        }
        Ok(matches!(progress, Progress::Found(_)))
    }
}

impl Row {
    /// None for a record that only follows from another. `end` is how the hold with its key has ended.
    fn of(record: &Record, end: Option<HoldEnd>) -> Option<Row> {
        let Transfer { id, from, to, amount } = record.transfer;
        let currency = record.currency().map(|it| it.to_string());
        let row = Row { time: rfc3339(record.at), from: from.to_string(), currency, ..Row::default() };
        let (key, amount, terms) = (Some(id.to_string()), Some(amount.get()), record.terms());
        Some(match record.fact {
            Fact::Issued(_) => Row { request: "currency", amount, ..row },
            Fact::Opened(_) => Row { request: "open", ..row },
            Fact::PocketMade => Row { request: "pocket", ..row.with_terms(terms) },
            Fact::Frozen => Row { request: "freeze", ..row },
            Fact::Labelled => {
                Row { request: "label", labels: Some(serde_json::json!(terms.labels).to_string()), ..row }
            }
            Fact::Thawed => Row { request: "thaw", ..row },
            Fact::Held => {
                let Outcome::Held { expires } = record.outcome()? else { return None };
                let (expires_in, expires_at) = (terms.opens_hold().map(u64::from), Some(rfc3339(expires)));
                let ended = end.map(|end| match end {
                    HoldEnd::Captured => "captured",
                    HoldEnd::Released => "released",
                    HoldEnd::Expired => "expired",
                    HoldEnd::Replaced => "replaced",
                });
                Row { request: "hold", key, amount, expires_in, expires_at, ended, ..row.with_terms(terms) }
            }
            Fact::HoldClosed(HoldEnd::Released | HoldEnd::Expired) => Row { request: "release-hold", key, ..row },
            Fact::NothingSwept { .. } => {
                Row { request: "close", key, to: Some(to.to_string()), amount: Some(0), paid: Some(0), ..row }
            }
            Fact::Debited(entry, _) => {
                Row { sequence: Some(entry.sequence), ..row.with_payment(record.transfer, terms) }
            }
            Fact::Credited(_) => match terms.breakdown.as_deref() {
                Some(whole) => {
                    let ledger::Instruction { transfer, terms } = whole.payment(record.transfer, terms);
                    Row { request: "credited", ..row.with_payment(transfer, &terms) }
                }
                None => Row { request: "credited", fees: None, ..row.with_payment(record.transfer, terms) },
            },
            Fact::HoldClosed(HoldEnd::Captured | HoldEnd::Replaced)
            | Fact::Rejected(_)
            | Fact::Refunded
            | Fact::Claimed
            | Fact::Closed => return None,
        })
    }

    fn with_payment(self, paid: Transfer, terms: &Terms) -> Row {
        let (rules, fees) = (terms.rules(), terms.fees.iter().map(|it| format!("{}={}", it.to, it.amount.get())));
        Row {
            request: if rules.closes { "close" } else { "pay" },
            key: Some(paid.id.to_string()),
            to: Some(paid.to.to_string()),
            amount: Some(paid.amount.get()),
            paid: Some(paid.amount.get()),
            fees: Some(terms.total(paid.amount) - paid.amount.get()),
            fee: Some(Vec::from_iter(fees).join(" ")),
            refund_of: terms.refund_of.map(|it| it.to_string()),
            partial: rules.partial.then_some(true),
            hold: terms.captures_hold().map(|it| it.to_string()),
            up_to: rules.up_to.then(|| terms.request(paid).transfer.amount.get()),
            cap: rules.cap.as_ref().map(|it| as_text(cap_text(it))),
            if_sequence: rules.if_sequence,
            ..self.with_terms(terms)
        }
    }

    /// Those that a hold can have too.
    fn with_terms(self, terms: &Terms) -> Row {
        let ledger::Extras { draw, into, caps, keep_rest, replaces, effects, .. } = terms.extras();
        // No credit shows `keep_rest` but by what was left.
        let keep_rest = *keep_rest || effects.still_held > 0;
        Row {
            reference: terms.reference.as_ref().map(|it| as_text(it.to_string())),
            caps: (!caps.is_empty()).then(|| serde_json::Value::from_iter(caps.iter().map(cap_text)).to_string()),
            draw: Some(Vec::from_iter(draw.iter().map(|it| it.as_str())).join(",")),
            into: into.map(String::from),
            keep_rest: keep_rest.then_some(true),
            replaces: replaces.map(|it| it.to_string()),
            drawn: Some(effects.drawn.to_string()),
            owed: Some(effects.owed).filter(|&it| it > 0),
            credited: Some(effects.credited.to_string()),
            still_held: terms.captures_hold().map(|_| effects.still_held),
            excess: Some(effects.excess.to_string()),
            ..self
        }
    }
}

fn cap_text(Cap { name, period, max }: &Cap) -> String {
    format!("{name}:{period}:{}", max.get())
}

pub fn rfc3339(time: Timestamp) -> String {
    humantime::format_rfc3339_millis(UNIX_EPOCH + Duration::from_millis(time.0)).to_string()
}

/// Puts an apostrophe before a user's text unless that begins with a letter, so that no spreadsheet takes it for a formula or a number.
/// That also tells an empty text from none.
fn as_text(text: String) -> String {
    if text.starts_with(char::is_alphabetic) { text } else { format!("'{text}") }
}
