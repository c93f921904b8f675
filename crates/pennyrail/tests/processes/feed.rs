//! The change feed, over HTTP and from the command line.

use std::{
    collections::BTreeSet,
    path::{Path, PathBuf},
    thread,
    time::{Duration, Instant},
};

use client::{FeedError, Wait};
use serde_json::{Value, json};
use wire::{Format, Grant, Scope};

use crate::{
    backups::{back_up, forgetful, rehearse, said},
    harness::{Bench, TEST_TIMEOUT, assert_fails, eventually},
    samples::{self, ACCOUNTS},
};

fn get(bench: &Bench, node: usize, query: &str) -> (u16, Value) {
    bench.web(node, &bench.cluster.admin).send(&format!("GET /v1/changes?{query}"), "").unwrap()
}

/// Reads from each node in turn until a page has caught up. Returns the events by account, and the last cursor.
pub fn catch_up(bench: &Bench, query: &str, cursor: &str) -> (Vec<Value>, String) {
    let (mut events, mut cursor) = (Vec::new(), cursor.to_owned());
    for node in (0..bench.cluster.nodes.len()).cycle() {
        let (status, page) =
            eventually(|| Some(get(bench, node, &format!("{query}&cursor={cursor}"))).filter(|it| it.0 != 503));
        assert_eq!(status, 200, "{page}");
        events.extend(page["events"].as_array().unwrap().iter().cloned());
        cursor = page["cursor"].as_str().unwrap().into();
        if page["caught_up"] == true {
            break;
        }
    }
    (by_account(events), cursor)
}

fn by_account(mut events: Vec<Value>) -> Vec<Value> {
    events.sort_by_key(|event| event["account"].to_string());
    events
}

fn story(events: &[Value], account: &str) -> String {
    let tell = |event: &Value| {
        let fields = ["type", "amount", "version", "reason"].map(|field| &event[field]);
        Vec::from_iter(fields.iter().filter(|it| !it.is_null()).map(|it| it.to_string().replace('"', ""))).join(" ")
    };
    Vec::from_iter(events.iter().filter(|event| event["account"] == account).map(tell)).join(", ")
}

#[track_caller]
fn assert_entries_are_the_statements(bench: &Bench, events: &[Value]) {
    for account in ACCOUNTS {
        let own = events.iter().filter(|event| event["account"] == account && event["type"] == "entry");
        let entries = own.rev().cloned().map(|mut event| {
            assert_eq!(event["key"], account.parse::<ledger::AccountId>().unwrap().key().to_string());
            event
                .as_object_mut()
                .unwrap()
                .retain(|field, _| !["id", "type", "account", "key", "era"].contains(&field.as_str()));
            event
        });
        let request = format!("GET /v1/accounts/{account}/entries?limit=60");
        assert_eq!(
            Value::from_iter(entries),
            bench.web(0, &bench.cluster.admin).send(&request, "").unwrap().1["entries"]
        );
    }
}

#[test]
#[ignore = "long"]
fn a_chain_through_a_split_a_restart_and_a_merge_has_what_the_archive_later_gives() {
    let mut bench = Bench::start(3);
    samples::leave_every_record(|words| bench.run(words.split(' ')));
    let (_, first) = get(&bench, 1, "limit=7");
    bench.cluster.split_to(4, TEST_TIMEOUT).unwrap();
    bench.pay(50);
    bench.cluster.nodes[0].kill();
    bench.pay(50);
    bench.cluster.nodes[0].start().unwrap();
    eventually(|| bench.run(["merge", "11"]).status.success().then_some(()));
    let (later, _) = catch_up(&bench, "limit=13", first["cursor"].as_str().unwrap());
    let events = by_account([first["events"].as_array().unwrap().clone(), later].concat());

    assert_eq!(story(&events, "1002"), "opened, entry 1000, entry 50, entry -20, frozen 1, thawed 2");
    let holds = "held 90, hold_closed 90 captured, entry -30, held 80, hold_closed 80 released";
    assert_eq!(story(&events, "1003"), format!("opened, entry 1000, entry 2, {holds}"));
    crate::backups::forget_at_once(&mut bench);
    eventually(|| bench.cluster.statuses().iter().flat_map(|it| &it.replicas).all(|it| it.records == 0).then_some(()));
    assert_eq!(catch_up(&bench, "limit=1000", "").0, events);
    let shares = ["0", "10", "110", "111"].map(|prefix| catch_up(&bench, &format!("prefix={prefix}&limit=40"), "").0);
    assert_eq!(by_account(shares.concat()), events);

    let file = bench.dir.path().join("cursor");
    let print = || said(bench.run(["changes", "--cursor-file", file.to_str().unwrap()]));
    assert_eq!(by_account(print().lines().map(|line| line.parse().unwrap()).collect()), events);
    assert_eq!(print(), "");
}

#[test]
fn a_request_waits_for_the_next_event_which_may_be_an_expiry() {
    let bench = Bench::start(1);
    bench.pay(1);
    let began = Instant::now();
    let (_, idle) = get(&bench, 0, "cursor=now&wait_ms=300");
    assert!(began.elapsed() >= Duration::from_millis(300) && idle["events"] == json!([]), "{idle}");
    let next = |page: &Value| get(&bench, 0, &format!("cursor={}&wait_ms=99999", page["cursor"].as_str().unwrap())).1;
    let held = thread::scope(|scope| {
        scope.spawn(|| said(bench.run(["hold", "1001", "1", "--expires-in", "1s"])));
        next(&idle)
    });
    let (opening, end) = (&held["events"][0], &next(&held)["events"][0]);
    assert_eq!((&end["reason"], &end["hold"]), (&json!("expired"), &opening["hold"]), "{end}");
    assert!(
        idle["complete_until"].as_str() <= opening["time"].as_str()
            && opening["time"].as_str() < held["complete_until"].as_str()
    );
}

#[test]
fn the_feed_has_a_scope_of_its_own_and_refuses_what_it_cannot_read() {
    let bench = Bench::start(1);
    let status = |scope, path: &str| {
        let (credentials, _) = bench.token(Grant { scopes: [scope].into(), ..Grant::unlimited("test") });
        bench.web(0, &credentials).send(&format!("GET /v1/{path}"), "").unwrap().0
    };
    let asked = [(Scope::Feed, "changes"), (Scope::Read, "changes"), (Scope::Feed, "accounts/1001")];
    assert_eq!(asked.map(|(scope, path)| status(scope, path)), [200, 403, 403]);

    let (_, cursor) = catch_up(&bench, "prefix=01", "");
    let cursors =
        [format!("prefix=0&cursor={cursor}"), format!("prefix=01&cursor={}", &cursor[1..]), "cursor=then".into()];
    let others = ["limit=0", "limit=10001", "wait_ms=-1", "prefix=2", "since=1", "limit=1&limit=1"];
    for query in cursors.iter().map(String::as_str).chain(others) {
        assert_eq!(get(&bench, 0, query).1["code"], "invalid_request", "{query}");
    }
}

#[test]
fn after_a_restore_a_cursor_from_beyond_the_cut_is_refused_by_name() {
    let old = forgetful(1);
    old.pay(3);
    let (_, before) = catch_up(&old, "limit=2", "");
    old.pay(2);
    let name = back_up(&old);
    old.pay(1);
    let (lost, beyond) = catch_up(&old, "limit=2", &before);

    let new = rehearse(&old, &name, 1);
    new.pay(4);
    let (status, problem) = get(&new, 0, &format!("rehearsal=true&cursor={beyond}"));
    assert_eq!((status, &problem["code"]), (410, &json!("cursor_lost")));
    let (events, _) = catch_up(&new, "rehearsal=true&limit=2", &before);
    let shared = events.iter().filter(|event| lost.iter().any(|it| it["id"] == event["id"]));
    assert_eq!((events.len(), shared.count()), (12, 4));
}

#[test]
fn a_consumer_that_rewinds_as_it_is_told_has_each_event_of_the_restored_ledger_once() {
    let mut old = forgetful(1);
    old.cluster.split_to(2, TEST_TIMEOUT).unwrap();
    old.pay(3);
    let name = back_up(&old);
    old.pay(2);
    let (mut events, beyond) = catch_up(&old, "limit=2", "");

    let new = rehearse(&old, &name, 1);
    new.pay(1);
    let refusal = |bench, is_rehearsal: bool| {
        eventually(|| {
            Some(get(bench, 0, &format!("rehearsal={is_rehearsal}&cursor={beyond}"))).filter(|it| it.0 == 410)
        })
        .1
    };
    let rewind = &refusal(&new, true)["rewind"];
    events.retain(|event| event["time"].as_str() < rewind["since"].as_str());
    assert!(!events.is_empty(), "{rewind}");
    events.extend(catch_up(&new, "rehearsal=true&limit=2", rewind["cursor"].as_str().unwrap()).0);
    assert_eq!(by_account(events), catch_up(&new, "rehearsal=true&limit=2", "").0);
    assert_eq!(refusal(&Bench::start(1), false)["rewind"], Value::Null);
}

#[test]
fn the_feed_reads_the_archive_of_every_earlier_format() {
    for format in samples::formats().filter(|&format| format < Format::V4) {
        let ledger = samples::restore(&samples::sample(format).join("archive"));
        assert_entries_are_the_statements(&ledger, &catch_up(&ledger, "rehearsal=true&limit=10", "").0);
    }
}

/// No id can keep a consumer that undoes nothing from counting such a payment twice. So it must be stopped, and told what to undo.
#[test]
fn a_consumer_that_has_a_lost_payment_gets_no_event_until_it_rewinds_and_then_counts_it_once() {
    let (old, payment) = (forgetful(1), crate::harness::top_up());
    let new = rehearse(&old, &back_up(&old), 1);
    [&old, &new].iter().for_each(|it| _ = it.runtime.block_on(it.client.transfer(payment, Wait::Settled)).unwrap());
    let (mut events, cursor) = catch_up(&old, "limit=100", "");

    let mut follower = new.client.with_rehearsal(true).follow(cursor.parse().unwrap(), 100);
    let mut refusal = Value::Null;
    for _ in 0..3 {
        assert_eq!(new.runtime.block_on(follower.next()), Err(FeedError::CursorLost));
        let printed = new.run(["changes", "--rehearsal", "--follow", "--cursor", &cursor]);
        assert!(!printed.status.success() && printed.stdout.is_empty(), "{printed:?}");
        refusal = get(&new, 0, &format!("rehearsal=true&cursor={cursor}")).1;
        assert_eq!((&refusal["code"], &refusal["events"]), (&json!("cursor_lost"), &Value::Null));
    }
    let rewind = &refusal["rewind"]["by_range"];
    for range in rewind["ranges"].as_array().unwrap() {
        let [first, last, since] = ["first", "last", "since"].map(|name| range[name].as_str().unwrap());
        events.retain(|it| {
            !(first..=last).contains(&it["key"].as_str().unwrap()) || it["time"].as_str().unwrap() < since
        });
    }
    events.extend(catch_up(&new, "rehearsal=true", rewind["cursor"].as_str().unwrap()).0);
    assert_eq!(events.iter().filter(|it| it["transfer"] == payment.id.to_string() && it["amount"] == 1).count(), 1);
}

#[test]
fn a_feed_answers_only_the_requests_that_are_meant_for_its_kind_of_cluster() {
    let live = Bench::start(1);
    live.pay(1);
    let (_, cursor) = catch_up(&live, "limit=100", "");
    let rehearsal = rehearse(&live, &back_up(&live), 1);
    rehearsal.pay(1);
    let (events, own) = catch_up(&rehearsal, "rehearsal=true", &cursor);
    assert_eq!(events.len(), 2);
    for cursor in ["", "now", &cursor, &own] {
        for (bench, query, flags) in [(&rehearsal, "", &[][..]), (&live, "&rehearsal=true", &["--rehearsal"])] {
            assert_eq!(get(bench, 0, &format!("cursor={cursor}{query}")).1["code"], "conflict");
            let printed = bench.run([&["changes", "--cursor", cursor], flags].concat());
            assert!(printed.stdout.is_empty());
            assert_fails(&printed, "check the address");
        }
    }
}

#[test]
fn a_rewind_gives_a_chain_from_now_nothing_from_before_its_start() {
    let mut old = forgetful(1);
    old.cluster.split_to(4, TEST_TIMEOUT).unwrap();
    // The backup is taken under load, so that each shard has a cut of its own, with events around it.
    let name = thread::scope(|scope| {
        let backup = scope.spawn(|| back_up(&old));
        while !backup.is_finished() {
            old.pay(20);
        }
        backup.join().unwrap()
    });
    let (_, cursor) = catch_up(&old, "limit=100", "now");
    let new = rehearse(&old, &name, 1);
    let refusal =
        eventually(|| Some(get(&new, 0, &format!("rehearsal=true&cursor={cursor}"))).filter(|it| it.0 == 410)).1;
    new.pay(1);
    let mut made_anew = catch_up(&new, "rehearsal=true&limit=10000", "").0;
    let ids = BTreeSet::from_iter(catch_up(&old, "limit=10000", "").0.iter().map(|event| event["id"].to_string()));
    made_anew.retain(|event| !ids.contains(&event["id"].to_string()));
    for rewind in [&refusal["rewind"], &refusal["rewind"]["by_range"]] {
        let (events, _) = catch_up(&new, "rehearsal=true", rewind["cursor"].as_str().unwrap());
        assert!(events.len() >= 2 && events == made_anew, "{events:?}");
    }
}

#[test]
#[ignore = "long"]
fn the_feed_reports_the_events_that_a_salvage_has_given_up_and_goes_on_beyond_them() {
    let (_old, new) = crate::salvage::salvaged_without_history(|old| old.pay(3));
    eventually(|| new.run(["freeze", &crate::harness::wallet().to_string()]).status.success().then_some(()));
    let mut cursor = String::new();
    let problem = eventually(|| {
        let (status, page) = get(&new, 0, &format!("rehearsal=true&cursor={cursor}"));
        cursor = page["cursor"].as_str().unwrap_or(&cursor).into();
        (status == 410).then_some(page)
    });
    assert_eq!(problem["code"], "events_lost");
    let (events, _) = catch_up(&new, "rehearsal=true", &cursor);
    assert!(events.iter().any(|event| event["type"] == "frozen"), "{events:?}");

    assert_fails(&new.run(["changes", "--rehearsal"]), "--pass-gaps");
    assert!(said(new.run(["changes", "--rehearsal", "--pass-gaps"])).contains("frozen"));
}

/// Bug 1952. The first restore is from the later backup, or from the earlier.
#[test]
#[ignore = "long"]
fn a_consumer_of_a_restored_ledger_rewinds_after_another_backup_of_the_first_has_replaced_that() {
    for order in [[1, 0], [0, 1]] {
        let mut line = Restores::begin();
        let (names, from) = (line.names.clone(), line.first.clone());
        let (second, read) = line.replace(&from, &names[order[0]], &from);
        let (_, (all, _)) = line.replace(&from, &names[order[1]], &second);
        line.assert_rewinds(read, all);
    }
}

/// Bug 1952.
#[test]
#[ignore = "long"]
fn so_it_does_if_the_backup_that_its_own_came_from_is_gone_and_that_restore_is_run_twice() {
    let mut line = Restores::begin();
    let (names, from) = (line.names.clone(), line.first.clone());
    let (second, read) = line.replace(&from, &names[0], &from);
    back_up(&line.bench);
    std::fs::remove_dir_all(from.join("backups").join(&names[0])).unwrap();
    let abandoned = line.found(&from, &names[1], &second);
    let (_, (all, _)) = line.replace(&from, &names[1], &abandoned);
    line.assert_rewinds(read, all);
}

/// A is restored as B, and again as C. A backup of B then replaces C.
#[test]
#[ignore = "long"]
fn so_it_does_if_its_own_came_from_a_further_ancestor() {
    let mut line = Restores::begin();
    let (names, from) = (line.names.clone(), line.first.clone());
    let (second, _) = line.replace(&from, &names[1], &from);
    let name = back_up(&line.bench);
    let (third, read) = line.replace(&from, &names[0], &second);
    back_up(&line.bench);
    let (_, (all, _)) = line.replace(&second, &name, &third);
    line.assert_rewinds(read, all);
}

/// One node, whose cluster is replaced again and again. The first has two backups.
struct Restores {
    bench: Bench,
    /// The first cluster's archive, its backups, and its node's command.
    first: PathBuf,
    names: [String; 2],
    command: Vec<String>,
    folders: Vec<tempfile::TempDir>,
}

impl Restores {
    fn begin() -> Restores {
        let bench = Bench::start_with_a_short_lease(1, false);
        let names = [(); 2].map(|()| (bench.pay(2), back_up(&bench)).1);
        let (first, command) = (crate::backups::archive(&bench), bench.cluster.nodes[0].command.clone());
        Restores { bench, first, names, command, folders: Vec::new() }
    }

    /// Gives the new archive, and starts nothing.
    fn found(&mut self, from: &Path, name: &str, replaced: &Path) -> PathBuf {
        self.bench.cluster.nodes[0].kill();
        self.bench.cluster.nodes[0].command = self.command.clone();
        let (id, folder) = (crate::backups::cluster_of(replaced), tempfile::tempdir().unwrap());
        let (output, node) = crate::backups::replace_with_only(from, &self.bench, name, &id, &folder, &[]);
        said(output);
        self.bench.cluster.nodes[0].command = node;
        let archive = folder.path().join("archive");
        self.folders.push(folder);
        archive
    }

    /// Also makes a payment there, and gives the whole feed with its cursor.
    fn replace(&mut self, from: &Path, name: &str, replaced: &Path) -> (PathBuf, (Vec<Value>, String)) {
        let archive = self.found(from, name, replaced);
        self.bench.cluster.nodes[0].start().unwrap();
        eventually(|| self.bench.run(["resume"]).status.success().then_some(()));
        said(self.bench.run(["pay", "reserve:PNY", "1001", "5"]));
        crate::roll::await_cut(&self.bench);
        (archive, catch_up(&self.bench, "limit=100", ""))
    }

    fn assert_rewinds(&self, (mut events, cursor): (Vec<Value>, String), all: Vec<Value>) {
        let refusal = eventually(|| Some(get(&self.bench, 0, &format!("cursor={cursor}"))).filter(|it| it.0 == 410)).1;
        let rewind = &refusal["rewind"];
        events.retain(|event| event["time"].as_str() < rewind["since"].as_str());
        assert!(!events.is_empty(), "{refusal}");
        events.extend(catch_up(&self.bench, "limit=100", rewind["cursor"].as_str().unwrap()).0);
        assert_eq!(by_account(events), all);
    }
}
