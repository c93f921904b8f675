//! `pennyrail salvage`.

use std::time::{Duration, UNIX_EPOCH};

use anyhow::Context;
use archive::Location;
use clap::Args;
use client::{Client, Error};
use http::Problem;
use indicatif::HumanCount;
use ledger::{AccountId, Exposure, Instruction, Timestamp};
use serde_json::{Value, json};
use server::salvage::{Outcome, Plan};

use super::{Action, Report, audit};
use crate::restore::{progress_bar, show};

const UNFINISHED: &str = "the salvage is unfinished, and the cluster may have stopped for good. Keep every folder, mend what \
                          follows, and run the same command again";

#[derive(Args)]
pub struct Salvage {
    /// The nodes whose disks are gone for good, by name or address. If any is left out, nothing is done, and you are told which
    #[arg(long, value_name = "NODE", value_delimiter = ',', required = true)]
    lost: Vec<String>,
    /// The cluster's archive, which this command reads and writes [default: where the nodes have it]
    #[arg(long, value_name = "PLACE", env = "PENNYRAIL_ARCHIVE", value_parser = crate::typed::archive)]
    archive: Option<Location>,
    // This saves the healthy shards when others have neither a replica nor a backup. It is off because those lose every balance.
    // Give it once no backup can be put back. See journal/bugs/420-a-restored-cluster-cannot-be-salvaged.md.
    /// Go on even if some accounts are in no replica and no intact backup. They are rebuilt from all of their history
    #[arg(long)]
    without_backup: bool,
}

impl Action for Salvage {
    async fn act(self, client: &Client) -> Result<Report, Problem> {
        self.run(client).await.map_err(|error| match error.downcast_ref::<Error>() {
            Some(refusal) if error.chain().count() == 1 => refusal.clone().into(),
            _ => Problem::unavailable(format!("{error:#}")),
        })
    }
}

impl Salvage {
    async fn run(self, client: &Client) -> anyhow::Result<Report> {
        let lost = Vec::from_iter(self.lost.iter().map(|name| name.trim().to_owned()));
        let (mut plan, bar) = (Plan::new(client, &lost, self.archive, self.without_backup).await?, progress_bar());
        let outcome = plan.carry_out(client, &show(&bar), |outcome| format!("{:#}\n", as_json(outcome))).await;
        bar.finish_and_clear();
        let outcome = outcome.context(UNFINISHED)?;
        Ok(Report::new(as_text(&outcome, &plan.location), as_json(&outcome)))
    }
}

fn date(time: Timestamp) -> String {
    humantime::format_rfc3339_millis(UNIX_EPOCH + Duration::from_millis(time.0)).to_string()
}

/// Each exposed range, with the first and the last time of its window.
fn windows(outcome: &Outcome) -> impl Iterator<Item = [String; 3]> {
    let until = outcome.ended.plus(Exposure::MAX_DATE_ERROR);
    outcome.report.exposed.iter().map(move |exposure| [exposure.keys.to_string(), date(exposure.start()), date(until)])
}

fn as_json(outcome @ Outcome { manifest, report, .. }: &Outcome) -> Value {
    let exposed =
        windows(outcome).zip(&report.exposed).map(|([prefix, since, until], it)| {
json!({ "prefix": prefix, "since": since, "until": until, "undecided_before": it.undecided_before.map(date) }) });
    let currencies = outcome.totals.iter().map(|total| {
        json!({
            "code": total.currency.to_string(),
            "supply": total.supply,
            "loss_account": AccountId::loss(total.currency).to_string(),
            "advanced": advanced(outcome, AccountId::loss(total.currency)),
            "unexplained": report.unexplained.get(&total.currency).map_or(0, |amount| *amount as i64),
            "issued": report.issued.get(&total.currency).unwrap_or(&0),
            "creation_lost": report.lost_currencies.contains(&total.currency),
        })
    });
    json!({
        "name": manifest.name.to_string(),
        "cluster": format!("{:016x}", manifest.cluster_config.cluster.0),
        "exposed": Value::from_iter(exposed),
        "currencies": Value::from_iter(currencies),
        "rebuilt": Value::from_iter(report.rebuilt.iter().map(|it| payment(it, it.as_sent_again()))),
        "unreadable_files": Value::from_iter(report.unreadable.iter().map(ToString::to_string)),
        "losses": Value::from_iter(report.losses.iter().map(|it| payment(it, it.terms.request(it.transfer)))),
    })
}

/// With the fields of the HTTP API for this request, which it answers as a replay.
fn payment(made: &Instruction, Instruction { transfer, terms }: Instruction) -> Value {
    let ledger::Extras { draw, into, keep_rest, .. } = terms.extras();
    let fees = terms.fees.iter().map(|fee| json!({ "to": fee.to.to_string(), "amount": fee.amount }));
    let mut payment = json!({
        "key": transfer.id.to_string(),
        "from": transfer.from.to_string(),
        "to": transfer.to.to_string(),
        "amount": made.transfer.amount,
        "fees": Value::from_iter(fees),
        "reference": terms.reference.as_ref().map(ToString::to_string),
        "refund_of": terms.refund_of.map(|it| it.to_string()),
        "partial": terms.refund_of.map(|_| true),
        "hold": terms.captures_hold().map(|it| it.to_string()),
        "keep_rest": keep_rest.then_some(true),
        "draw": (!draw.is_empty()).then(|| Value::from_iter(draw.iter().map(|it| it.as_str()))),
        "into": into.map(String::from),
        "closes": terms.rules().closes.then_some(true),
    });
    payment.as_object_mut().into_iter().for_each(|fields| fields.retain(|_, value| !value.is_null()));
    payment
}

fn advanced(outcome: &Outcome, loss: AccountId) -> u64 {
    outcome.report.losses.iter().filter(|it| it.transfer.from == loss).map(|it| it.transfer.amount.get()).sum()
}

fn as_text(outcome @ Outcome { manifest, report, accounts, totals, .. }: &Outcome, archive: &Location) -> String {
    let (name, cluster) = (manifest.name, manifest.cluster_config.cluster.0);
    let mut lines = vec![format!("Cluster {cluster:016x} has ended. Accounts saved: {}.", HumanCount(*accounts))];
    lines.extend(totals.iter().map(audit::line));
    lines.push(format!(
        "Entries taken from the archive: {}. Credits completed: {}. Debits rebuilt from their credits: {}.",
        HumanCount(report.replayed),
        HumanCount(report.credited),
        HumanCount(report.rebuilt.len() as u64)
    ));
    for code in totals.iter().map(|total| total.currency) {
        lines.push(format!("The account loss:{code} has advanced {}.", advanced(outcome, AccountId::loss(code))));
        lines.extend(report.unexplained.get(&code).map(|&amount| match amount {
            0.. => format!("It holds {amount} whose owner is not known."),
            _ => format!("It has written off {} whose payer is not known.", -amount),
        }));
        lines.extend(
            report.issued.get(&code).map(|it| format!("The reserve was short, so the supply has risen by {it}.")),
        );
    }
    let lost = report.lost_currencies.iter();
    lines.extend(lost.map(|code| format!("The creation of {code} was lost. Create it again, with its first supply.")));
    if !report.unreadable.is_empty() {
        lines.push(format!(
            "Files of history that are missing or damaged: {}. If you can put them back, do so and run this again. If not, \
             restore with --skip-history-check.",
            report.unreadable.len()
        ));
    }
    lines.extend(
        windows(outcome).map(|[keys, since, until]| format!("May be lost: {keys}* from {since} until {until}")),
    );
    lines.extend(report.exposed.iter().filter_map(|it| {
        let (keys, before) = (it.keys, date(it.undecided_before?));
        Some(format!("Undecided, for lack of history: the unknown keys of {keys}* from before {before}"))
    }));
    lines.push(match report.exposed.is_empty() {
        true => "Nothing that was confirmed is lost.".into(),
        false => "Those accounts are paused: they pay nothing new. After the restore, send their requests of that time again \
                  and run `pennyrail resume`. The order matters: follow steps 4 and 5 of docs/guides/salvage.md.".into(),
    });
    lines.push(format!("The details are in backups/{name}/salvage.json in the archive."));
    lines.push(format!(
        "Restore with `init --restore {name} --from {archive} --replace {cluster:016x}`. The backup's name is"
    ));
    lines.push(name.to_string());
    lines.join("\n")
}
