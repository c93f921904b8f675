//! `backups lost` lists enough to send each lost request again, as it first was.

use std::collections::BTreeMap;

use client::new_transfer_id;
use serde_json::Value;

use crate::{
    backups::{archive, back_up, backups, rehearse, said},
    harness::Bench,
    rollback::wait_until_archived,
};

type Row = BTreeMap<String, String>;

/// The command that the backup guide makes of a row.
fn command(row: &Row) -> Vec<String> {
    let columns = |names: &[&str]| Vec::from_iter(names.iter().map(|name| row[*name].clone()));
    let option = |name: &str, value: &str| format!("--{}={value}", name.replace('_', "-"));
    let mut words = columns(&["request"]);
    match &*row["request"] {
        "currency" => words.extend(columns(&["currency", "amount"])),
        "open" => words.extend(columns(&["from", "currency"])),
        "freeze" | "thaw" => words.extend(columns(&["from"])),
        "release-hold" => return [words, columns(&["from", "key"])].concat(),
        "close" => words.extend([row["from"].clone(), option("sweep_to", &row["to"])]),
        "hold" => {
            words.extend(columns(&["from", "amount"]));
            words.push(option("expires_in", &format!("{}s", row["expires_in"])));
        }
        _ if row["up_to"].is_empty() => words.extend(columns(&["from", "to", "amount"])),
        _ => words.extend(columns(&["from", "to", "up_to"]).into_iter().chain(["--up-to".into()])),
    }
    for name in ["key", "reference", "refund_of", "hold", "cap", "if_sequence"] {
        let value = &row[name];
        words.extend((!value.is_empty()).then(|| option(name, value.strip_prefix('\'').unwrap_or(value))));
    }
    words.extend(row["fee"].split_whitespace().map(|fee| option("fee", fee)));
    words.extend((!row["partial"].is_empty()).then(|| "--partial".into()));
    words
}

fn accounts(bench: &Bench) -> Vec<Value> {
    ["11", "12", "13", "14", "15", "reserve:EUR"]
        .map(|id| said(bench.run(["balance", id, "--json"])).parse().unwrap())
        .into()
}

#[test]
fn the_lost_requests_are_sent_again_from_their_rows_and_their_callers_retries_are_replays() {
    let old = Bench::start(1);
    let [kept, sale, hold, released] = [(); 4].map(|()| new_transfer_id());
    let run = |bench: &Bench, line: &str| said(bench.run(line.split(' ')));
    for line in ["open 11 PNY", "open 12 PNY", "pay reserve:PNY 11 1000", "freeze 12", "thaw 12"] {
        run(&old, line);
    }
    run(&old, &format!("hold 11 7 --expires-in 1h --key {kept}"));
    let name = back_up(&old);

    let keyed = |line: &str| format!("{line} --key {}", new_transfer_id());
    let lost = [
        "currency EUR 500".into(),
        "open 13 PNY".into(),
        "open 14 PNY".into(),
        "open 15 PNY".into(),
        keyed("pay reserve:PNY 13 900 --reference ==1+1,\"a\"\nb"),
        format!("release-hold 11 {kept}"),
        format!("pay 11 12 280 --cap @fares:1:300 --fee 13=5 --fee 14=6 --reference 007 --key {sale}"),
        keyed("pay 11 12 280 --cap @fares:1:300 --up-to --if-sequence 2 --reference 'tis"),
        keyed(&format!("pay 12 11 30 --refund-of {sale} --partial --reference=")),
        format!("hold 13 50 --expires-in 1h --key {hold}"),
        format!("hold 13 60 --expires-in 1h --key {released}"),
        keyed("hold 13 70 --expires-in 1h"),
        "freeze 13".into(),
        keyed(&format!("pay 13 12 40 --hold {hold}")),
        format!("release-hold 13 {released}"),
        keyed("close 14 --sweep-to 11"),
        keyed("close 15 --sweep-to 11"),
    ];
    lost.iter().for_each(|line| drop(run(&old, line)));
    wait_until_archived(&old);
    let list = said(backups(&archive(&old), &["lost", &name]));
    let rows: Vec<Row> = csv::Reader::from_reader(list.as_bytes()).deserialize().collect::<Result<_, _>>().unwrap();
    assert_eq!(rows.len(), lost.len(), "{list}");
    assert!(rows.iter().flat_map(Row::values).all(|cell| !cell.starts_with(['=', '+', '-', '@'])), "{list}");
    assert!(rows.iter().any(|row| row["reference"] == "'007"), "{list}");

    let new = rehearse(&old, &name, 1);
    rows.iter().for_each(|row| drop(said(new.run(command(row)))));
    assert_eq!(accounts(&new), accounts(&old));
    lost.iter().filter(|line| line.contains("--key")).for_each(|line| drop(run(&new, line)));
    assert_eq!(accounts(&new), accounts(&old));
}
