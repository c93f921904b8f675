//! `backups lost` lists enough to send each lost request again, as it first was.

use std::{
    collections::BTreeMap,
    fs,
    process::Command,
    thread,
    time::{Duration, SystemTime},
};

use client::new_transfer_id;
use serde_json::Value;
use server::drill::Faults;

use crate::{
    backups::{archive, back_up, backups, rehearse, said},
    harness::{Bench, assert_fails, eventually},
    roll::await_cut,
    rollback::{history, wait_until_archived},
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
        "label" => {
            let labels: BTreeMap<String, String> = serde_json::from_str(&row["labels"]).unwrap();
            words.extend(columns(&["from"]).into_iter().chain(labels.iter().map(|it| format!("{}={}", it.0, it.1))));
        }
        "release-hold" => return [words, columns(&["from", "key"])].concat(),
        "close" => words.extend([row["from"].clone(), option("sweep_to", &row["to"])]),
        "hold" => {
            words.extend(columns(&["from", "amount"]));
            words.push(option("expires_in", &format!("{}s", row["expires_in"])));
        }
        _ if row["up_to"].is_empty() => words.extend(columns(&["from", "to", "amount"])),
        _ => words.extend(columns(&["from", "to", "up_to"]).into_iter().chain(["--up-to".into()])),
    }
    for name in ["key", "reference", "refund_of", "hold", "cap", "if_sequence", "if_version"] {
        let Some(value) = row.get(name) else { continue };
        words.extend((!value.is_empty()).then(|| option(name, value.strip_prefix('\'').unwrap_or(value))));
    }
    words.extend(row["fee"].split_whitespace().map(|fee| option("fee", fee)));
    words.extend((!row["partial"].is_empty()).then(|| "--partial".into()));
    words
}

fn rows_of(list: &str) -> Vec<Row> {
    csv::Reader::from_reader(list.as_bytes()).deserialize().collect::<Result<_, _>>().unwrap()
}

/// Follows the steps of the list's page.
fn send_again(new: &Bench, list: &str) {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, list).unwrap();
    let admit = || new.run(["resume", "--only", file.path().to_str().unwrap()]);
    assert_fails(&admit(), "`pennyrail pause` first");
    said(new.run(["pause"]));
    let payment = rows_of(list).into_iter().find(|row| row["request"] == "pay").unwrap();
    let unlisted = new.run([command(&payment), vec!["--timeout=300ms".into()]].concat());
    assert_fails(&unlisted, "paused");
    said(admit());
    rows_of(list).iter().for_each(|row| drop(said(new.run(command(row)))));
    said(new.run(["resume"]));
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
    let rows = rows_of(&list);
    assert_eq!(rows.len(), lost.len(), "{list}");
    assert!(rows.iter().flat_map(Row::values).all(|cell| !cell.starts_with(['=', '+', '-', '@'])), "{list}");
    assert!(rows.iter().any(|row| row["reference"] == "'007"), "{list}");

    let new = rehearse(&old, &name, 1);
    send_again(&new, &list);
    assert_eq!(accounts(&new), accounts(&old));
    lost.iter().filter(|line| line.contains("--key")).for_each(|line| drop(run(&new, line)));
    assert_eq!(accounts(&new), accounts(&old));
}

/// Two top-ups stand for credits that were in flight at the cut, and a release for an expiry. At first they came after the rows.
#[test]
fn rows_do_what_they_first_did_though_a_balance_and_a_sequence_differ_and_a_hold_has_ended() {
    let old = Bench::start(1);
    let run = |bench: &Bench, line: &str| said(bench.run(line.split(' ')));
    let opens = ["11", "12", "13", "14", "15"].map(|id| format!("open {id} PNY"));
    opens.iter().for_each(|line| drop(run(&old, line)));
    let hold = new_transfer_id();
    for line in ["currency EUR 500", "pay reserve:PNY 11 100", "pay reserve:PNY 13 40", "pay reserve:PNY 14 900"] {
        run(&old, line);
    }
    run(&old, &format!("hold 14 900 --expires-in 1h --key {hold}"));
    let name = back_up(&old);

    let keyed = |line: &str| format!("{line} --key {}", new_transfer_id());
    let lost = [
        keyed("pay 11 12 500 --up-to --if-sequence 1"),
        keyed("close 13 --sweep-to 12"),
        keyed(&format!("pay 14 15 280 --hold {hold}")),
        keyed("pay 15 12 280"),
    ];
    lost.iter().for_each(|line| drop(run(&old, line)));
    wait_until_archived(&old);
    let list = said(backups(&archive(&old), &["lost", &name]));

    let new = rehearse(&old, &name, 1);
    for line in ["pay reserve:PNY 11 7", "pay reserve:PNY 13 7", &format!("release-hold 14 {hold}")] {
        [&old, &new].into_iter().for_each(|bench| drop(run(bench, line)));
    }
    send_again(&new, &list);
    lost.iter().for_each(|line| drop(run(&new, line)));
    let balances = |bench| Vec::from_iter(accounts(bench).iter().map(|it| it["balance"].clone()));
    assert_eq!(balances(&new), balances(&old));
}

#[test]
fn a_restore_that_begins_paused_judges_no_lost_key_before_it_is_listed() {
    judges_no_lost_key_before_it_is_listed(true);
}

#[test]
fn a_plain_restore_judges_new_keys_and_no_lost_one_before_it_is_listed() {
    judges_no_lost_key_before_it_is_listed(false);
}

fn judges_no_lost_key_before_it_is_listed(begins_paused: bool) {
    let mut bench = Bench::start_with_a_short_lease(1, false);
    let run = |bench: &Bench, line: &str| bench.run(line.split(' '));
    for line in ["open 11 PNY", "open 12 PNY", "pay reserve:PNY 11 10"] {
        said(run(&bench, line));
    }
    let name = back_up(&bench);
    let fare = format!("pay 11 12 50 --up-to --key {}", new_transfer_id());
    for line in ["pay reserve:PNY 11 5", &fare] {
        said(run(&bench, line));
    }
    wait_until_archived(&bench);
    let (from, list) = (archive(&bench), said(backups(&archive(&bench), &["lost", &name])));

    bench.cluster.nodes[0].kill();
    let (id, folder) = (crate::backups::cluster_of(&from), tempfile::tempdir().unwrap());
    let options = Vec::from_iter(begins_paused.then_some("--paused"));
    let (output, command) = crate::backups::replace_with_only(&from, &bench, &name, &id, &folder, &options);
    said(output);
    bench.cluster.nodes[0].command = command;
    bench.cluster.nodes[0].start().unwrap();
    let balance = |bench: &Bench| {
        let read = bench.runtime.block_on(bench.client_with(&bench.cluster.admin).account(12.into()));
        read.ok().map(|account| account.unwrap().balance)
    };
    assert_eq!(crate::harness::eventually(|| balance(&bench)), 0);
    assert_fails(&run(&bench, &format!("{fare} --timeout=1s")), "paused");
    if !begins_paused {
        said(run(&bench, "pay reserve:PNY 1001 1"));
        bench.cluster.split_to(2, crate::harness::TEST_TIMEOUT).unwrap();
        assert_fails(&run(&bench, &format!("{fare} --timeout=1s")), "paused");
        said(run(&bench, "pause"));
    }

    let file = folder.path().join("lost.csv");
    std::fs::write(&file, &list).unwrap();
    said(bench.run(["resume", "--only", file.to_str().unwrap()]));
    rows_of(&list).iter().for_each(|row| drop(said(bench.run(self::command(row)))));
    said(run(&bench, "resume"));
    said(run(&bench, "pay reserve:PNY 12 1"));
    assert_eq!(balance(&bench), Some(16));
}

/// A salvage leaves such a hold, if its date passes before the new cluster serves. Here a step of every clock does.
#[test]
fn a_listed_capture_is_reinstated_though_its_hold_is_overdue() {
    let bench = Bench::start(1);
    let [hold, capture] = [(); 2].map(|()| new_transfer_id());
    for line in ["open 11 PNY", "pay reserve:PNY 11 1000", &format!("hold 11 900 --expires-in 30m --key {hold}")] {
        said(bench.run(line.split(' ')));
    }
    let ahead = Faults { skew_ms: 3_600_000, store_skew_ms: 3_600_000, ..Faults::default() };
    bench.cluster.nodes[0].remote().set_faults(&ahead).unwrap();
    let fare = format!("pay 11 1001 250 --hold {hold} --key {capture}");
    eventually(|| bench.run(["balance", "11", "--at", &in_45_minutes()]).status.success().then_some(()));
    assert_fails(&bench.run(fare.split(' ').chain(["--timeout=1s"])), "overdue");

    let list = bench.dir.path().join("confirmed");
    std::fs::write(&list, format!("payer,key\n11,{capture}\n")).unwrap();
    said(bench.run(["pause"]));
    said(bench.run(["resume", "--only", list.to_str().unwrap()]));
    said(bench.run(fare.split(' ')));
    let payer: Value = said(bench.run(["balance", "11", "--json"])).parse().unwrap();
    assert_eq!([&payer["balance"], &payer["available"]], [750, 750]);
}

fn in_45_minutes() -> String {
    humantime::format_rfc3339(SystemTime::now() + Duration::from_mins(45)).to_string()
}

#[test]
fn the_list_fails_and_names_a_file_that_the_archive_lacks() {
    let mut bench = Bench::start(1);
    let name = back_up(&bench);
    let [_, middle, _] = [(); 3].map(|()| {
        wait_until_archived(&bench);
        let before = history(&bench);
        bench.pay(1);
        wait_until_archived(&bench);
        history(&bench).into_iter().find(|file| !before.contains(file)).unwrap()
    });
    bench.cluster.nodes[0].kill();
    assert_eq!(rows_of(&said(backups(&archive(&bench), &["lost", &name]))).len(), 3);
    std::fs::remove_file(&middle).unwrap();
    assert_fails(&backups(&archive(&bench), &["lost", &name]), middle.file_stem().unwrap().to_str().unwrap());
}

#[test]
#[ignore = "long"]
fn the_list_names_the_newest_file_too() {
    let mut bench = Bench::start(1);
    wait_until_archived(&bench);
    let (name, before) = (back_up(&bench), history(&bench));
    bench.pay(1);
    wait_until_archived(&bench);
    await_cut(&bench);
    bench.cluster.nodes[0].kill();
    let newest = history(&bench).into_iter().find(|file| !before.contains(file)).unwrap();
    std::fs::remove_file(&newest).unwrap();
    assert_fails(&backups(&archive(&bench), &["lost", &name]), newest.file_stem().unwrap().to_str().unwrap());
}

/// A promoted standby has more than the backup from which the list begins, so some rows are old.
#[test]
fn the_list_has_what_was_only_shipped_and_an_old_row_undoes_no_later_change() {
    let bench = Bench::start(1);
    said(bench.run(["open", "11", "PNY"]));
    let name = back_up(&bench);
    for change in ["freeze 11", "thaw 11", "label 11 tier=silver", "freeze 11", "label 11 tier=gold"] {
        said(bench.run(change.split(' ')));
    }
    await_cut(&bench);
    let rows = rows_of(&said(backups(&archive(&bench), &["lost", &name])));
    let listed = Vec::from_iter(rows.iter().map(|row| command(row).join(" ")));
    assert_eq!(listed, ["freeze 11 --if-version=0", "label 11 tier=gold --if-version=0"]);
    assert!(rows.iter().all(|row| !bench.run(command(row)).status.success()), "an old row has made a change");
}

/// Bug 2173. The old cluster confirms the key as early as it will, and the new one has the shortest wait.
#[test]
#[ignore = "long"]
fn the_lost_key_of_a_caller_with_a_fast_clock_is_held_back() {
    let mut bench = Bench::start_with_a_short_lease(1, false);
    let name = back_up(&bench);
    let ahead = std::time::UNIX_EPOCH.elapsed().unwrap().as_millis() + 9_000;
    let pay = format!("pay reserve:PNY 1001 5 --key {:08x}-{:04x}-7000-8000-000000000001", ahead >> 16, ahead & 0xffff);
    said(bench.run(pay.split(' ').chain(["--timeout=60s"])));
    bench.cluster.nodes[0].kill();
    let (from, folder) = (archive(&bench), tempfile::tempdir().unwrap());
    let id = crate::backups::cluster_of(&from);
    bench.cluster.nodes[0].command = crate::backups::replace_with_only(&from, &bench, &name, &id, &folder, &[]).1;
    bench.cluster.nodes[0].start().unwrap();
    eventually(|| bench.run(["audit"]).status.success().then_some(()));
    assert!(!bench.run(pay.split(' ').chain(["--timeout=1s"])).status.success(), "a lost key was judged afresh");

    let is_shown = || String::from_utf8(bench.run(["status", "--json"]).stdout).unwrap().contains("keys_held_back");
    eventually(|| (is_shown() && crate::status::total(&bench, "held_back_shards") == 1.0).then_some(()));
    said(bench.run(["resume", "--timeout=60s"]));
    assert!(!is_shown());
}

/// Bug 2242. A program sends every row, and does not stop at the first that is refused. Only account 11 has changed since the restore.
#[test]
#[ignore = "long"]
fn no_row_undoes_a_change_of_the_restored_ledger_and_the_others_bring_back_what_was_lost() {
    let old = Bench::start(1);
    let run = |bench: &Bench, line: &str| said(bench.run(line.split(' ')));
    ["open 11 PNY", "open 12 PNY", "freeze 12"].iter().for_each(|line| drop(run(&old, line)));
    let name = back_up(&old);
    for change in ["freeze ID", "thaw ID", "label ID tier=silver", "label ID tier=gold"] {
        ["11", "12"].iter().for_each(|id| drop(run(&old, &change.replace("ID", id))));
    }
    await_cut(&old);
    let (list, new) = (said(backups(&archive(&old), &["lost", &name])), rehearse(&old, &name, 1));
    ["freeze 11", "label 11 tier=tin"].iter().for_each(|line| drop(run(&new, line)));
    let state = |bench, id| ["balance", "label"].map(|word| run(bench, &format!("{word} {id} --json")));
    let changed = state(&new, 11);
    rows_of(&list).iter().for_each(|row| drop(new.run(command(row))));
    assert_eq!(state(&new, 11), changed, "a lost change has undone a new one");
    let unversioned = |bench| {
        state(bench, 12).map(|text| {
            let mut state: Value = text.parse().unwrap();
            state["version"].take();
            state
        })
    };
    assert_eq!(unversioned(&new), unversioned(&old));
}

/// Bug 2242. The restored ledger's freeze follows the same version as the lost freeze did.
#[test]
#[ignore = "long"]
fn nor_does_a_callers_duplicate_of_a_lost_thaw() {
    let (mut bench, key) = (Bench::start_with_a_short_lease(1, false), new_transfer_id());
    let thaw = |bench: &Bench| {
        eventually(|| {
            let mut web = bench.web(0, &bench.cluster.admin);
            web.ask_with_key("PATCH /v1/accounts/1001", r#"{"frozen": false, "version": 1}"#, key)?;
            web.answer().filter(|(status, _)| *status != 503)
        })
    };
    let name = back_up(&bench);
    said(bench.run(["freeze", "1001"]));
    assert_eq!(thaw(&bench).0, 200);
    await_cut(&bench);
    bench.cluster.nodes[0].kill();
    let (from, folder) = (archive(&bench), tempfile::tempdir().unwrap());
    let (id, rows) = (crate::backups::cluster_of(&from), rows_of(&said(backups(&from, &["lost", &name]))));
    let (output, node) = crate::backups::replace_with_only(&from, &bench, &name, &id, &folder, &["--paused"]);
    said(output);
    bench.cluster.nodes[0].command = node;
    bench.cluster.nodes[0].start().unwrap();
    eventually(|| bench.run(["audit"]).status.success().then_some(()));

    said(bench.run(["freeze", "1001"]));
    assert_eq!(Vec::from_iter(rows.iter().map(|row| bench.run(command(row)).status.success())), [false]);
    said(bench.run(["resume"]));
    let is_frozen = || said(bench.run(["balance", "1001", "--json"])).parse::<Value>().unwrap()["frozen"] == true;
    assert!(is_frozen());
    let answer = thaw(&bench);
    assert!(is_frozen(), "a lost thaw has undone a new freeze: {answer:?}");
}

/// Bug 2013. A caller sends the key with the wrong payee at each stage of the restore.
#[test]
#[ignore = "long"]
fn a_reinstated_top_ups_key_pays_no_other_payee() {
    let mut bench = Bench::start_with_a_short_lease(1, false);
    for line in ["open 11 PNY", "open 12 PNY", "cashiers PNY 10"] {
        said(bench.run(line.split(' ')));
    }
    let (name, key) = (back_up(&bench), new_transfer_id().to_string());
    let top_up = |bench: &Bench, payee, timeout| bench.run(["pay", "cashier:PNY", payee, "5", "--key", &key, timeout]);
    said(top_up(&bench, "11", "--timeout=60s"));
    await_cut(&bench);
    bench.cluster.nodes[0].kill();
    let (from, folder) = (archive(&bench), tempfile::tempdir().unwrap());
    let (id, list) = (crate::backups::cluster_of(&from), folder.path().join("lost.csv"));
    std::fs::write(&list, said(backups(&from, &["lost", &name]))).unwrap();
    bench.cluster.nodes[0].command = crate::backups::replace_with_only(&from, &bench, &name, &id, &folder, &[]).1;
    bench.cluster.nodes[0].start().unwrap();
    eventually(|| bench.run(["audit"]).status.success().then_some(()));
    for step in [&["audit"][..], &["pause"], &["resume", "--only", list.to_str().unwrap()]] {
        said(bench.run(step));
        assert!(!top_up(&bench, "12", "--timeout=500ms").status.success());
    }
    said(top_up(&bench, "11", "--timeout=60s"));
    said(bench.run(["resume"]));
    assert_fails(&top_up(&bench, "12", "--timeout=60s"), "pennyrail find");
}

#[test]
#[ignore = "long"]
fn a_top_ups_key_from_before_the_upgrade_pays_no_other_payee() {
    let (bench, key) = (Bench::start_before_the_upgrade(1), new_transfer_id());
    let top_up = |payee| format!("pay cashier:PNY {payee} 5 --key {key}");
    for line in ["open 11 PNY", "open 12 PNY", "cashiers PNY 10", &top_up(11), "upgrade"] {
        said(bench.run(line.split(' ')));
    }
    assert!(!bench.run(top_up(12).split(' ')).status.success(), "the key has paid a second payee");
}

/// Bug 2240. The command reads a copy of the archive, in which one file is a pipe. While it waits there, the copy gains all that the
/// cluster has done since: two payments that it has forgotten, and one that it remembers.
#[test]
#[ignore = "long"]
fn a_list_that_is_made_while_the_cluster_serves_has_no_hole() {
    let mut bench = Bench::start(1);
    let remembering = bench.cluster.nodes[0].command.clone();
    crate::backups::forget_at_once(&mut bench);
    let pay_and_forget = |bench: &Bench, count| {
        bench.pay(count);
        wait_until_archived(bench);
        eventually(|| (bench.cluster.statuses()[0].replicas[0].records == 0).then_some(()));
        await_cut(bench);
    };
    pay_and_forget(&bench, 1);
    let (name, before) = (back_up(&bench), history(&bench));
    pay_and_forget(&bench, 1);
    let (live, copy) = (archive(&bench), bench.dir.path().join("copy"));
    let update = |bench: &mut Bench| {
        bench.cluster.nodes[0].kill();
        assert!(Command::new("cp").arg("-rTn").args([&live, &copy]).output().is_ok());
        bench.cluster.nodes[0].start().unwrap();
    };
    let file = history(&bench).into_iter().find(|file| !before.contains(file)).unwrap();
    let pipe = copy.join(file.strip_prefix(&live).unwrap());
    update(&mut bench);
    pay_and_forget(&bench, 2);
    bench.cluster.nodes[0].kill();
    bench.cluster.nodes[0].command = remembering;
    bench.cluster.nodes[0].start().unwrap();
    bench.pay(1);
    await_cut(&bench);

    fs::remove_file(&pipe).unwrap();
    assert!(Command::new("mkfifo").arg(&pipe).status().unwrap().success());
    let list = thread::spawn({
        let copy = copy.clone();
        move || said(backups(&copy, &["lost", &name]))
    });
    let mut writer = fs::File::create(&pipe).unwrap();
    fs::remove_file(&pipe).unwrap();
    update(&mut bench);
    std::io::copy(&mut fs::File::open(&file).unwrap(), &mut writer).unwrap();
    drop(writer);
    let sequences =
        Vec::from_iter(rows_of(&list.join().unwrap()).iter().map(|row| row["sequence"].parse::<u64>().unwrap()));
    assert!(!sequences.is_empty() && sequences.windows(2).all(|it| it[0] + 1 == it[1]), "{sequences:?}");
}
