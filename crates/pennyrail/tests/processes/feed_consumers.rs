//! The project's own consumers of the change feed lose no event, whatever is dropped, killed or loses power.

use std::{
    fs,
    io::Read,
    os::{fd::OwnedFd, unix::net::UnixStream},
    pin::pin,
    process::Output,
    task::{Context, Waker},
    thread,
    time::Duration,
};

use client::FeedCursor;
use ledger::Prefix;

use crate::{
    backups::{back_up, rehearse, said},
    harness::{Bench, PROGRAM, assert_fails, eventually},
};

const APPEND: &str = r#""$0" changes --cursor-file cursor >> events.jsonl"#;

fn with_history() -> Bench {
    let bench = Bench::start(1);
    bench.pay(3);
    bench
}

/// Runs a line of shell in the bench's folder. `$0` is the program.
fn shell(bench: &Bench, line: &str) -> Output {
    let mut shell = bench.command("sh", bench.cluster.admin.secret().reveal());
    shell.args(["-c", line, PROGRAM]).current_dir(bench.dir.path()).output().unwrap()
}

#[test]
#[ignore = "needs strace"]
fn events_reach_the_disk_before_the_cursor_that_has_passed_them() {
    let bench = with_history();
    said(shell(&bench, &format!("strace -o trace -y -e trace=fsync,fdatasync,/^rename {APPEND}")));
    let trace = fs::read_to_string(bench.dir.path().join("trace")).unwrap();
    let folder = format!("{}>", bench.dir.path().file_name().unwrap().display());
    let mut calls = trace.lines();
    for step in [&folder, "/events.jsonl>", "/cursor.new>", "rename", &folder] {
        assert!(calls.any(|call| call.contains(step)), "{step} is missing or early:\n{trace}");
    }
}

#[test]
fn the_cursor_passes_no_event_that_is_left_in_a_pipe() {
    let bench = with_history();
    let output = shell(&bench, r#""$0" changes --cursor-file cursor | (dd bs=1 count=1; sleep 0.2)"#);
    assert_eq!(output.stdout, b"{");
    assert!(!bench.dir.path().join("cursor").exists());
}

/// That is what Node.js gives a child for a pipe.
#[test]
fn the_cursor_passes_no_event_that_is_left_in_a_socket() {
    let (bench, cursor) = (with_history(), "cursor");
    for reads_all in [false, true] {
        let (parent, output) = UnixStream::pair().unwrap();
        let mut changes = bench.command(PROGRAM, bench.cluster.admin.secret().reveal());
        changes.args(["changes", "--cursor-file", cursor]).current_dir(bench.dir.path()).stdout(OwnedFd::from(output));
        let mut child = changes.spawn().unwrap();
        drop(changes);
        (&parent).take(if reads_all { u64::MAX } else { 1 }).read_to_end(&mut Vec::new()).unwrap();
        thread::sleep(Duration::from_millis(200));
        drop(parent);
        assert_eq!([child.wait().unwrap().success(), bench.dir.path().join(cursor).exists()], [reads_all; 2]);
    }
}

#[test]
fn a_run_removes_the_half_event_that_another_left_and_nothing_else() {
    let bench = with_history();
    let (events, file) = (said(bench.run(["changes"])), bench.dir.path().join("events.jsonl"));
    let event = events.lines().find(|event| event.contains(":-")).unwrap();
    let line = format!("{event}\n");
    let cuts = [1, 20, event.find(":-").unwrap() + 2, event.len() - 1];
    let torn = cuts.map(|cut| (format!("{line}{}", &event[..cut]), line.as_str()));
    let others = [
        (event[..20].into(), ""),
        (format!("{line}{{\0\0\0"), &line),
        (event.into(), &line),
        ("a heading".into(), "a heading\n"),
        ("a heading\0\0".into(), "a heading\n"),
        (format!("{event}{}", "\0".repeat(10_000)), &line),
        (format!("{}\0\0{}\n{line}", &event[..20], &event[30..]), &line),
        (format!("{event}\0\0{}\n{}", &event[30..], &event[..20]), &line),
        (format!("\0\0{line}\0\0{}", &event[30..]), &line),
    ];
    for (left, kept) in torn.into_iter().chain(others) {
        fs::write(&file, &left).unwrap();
        said(shell(&bench, &format!("rm -f cursor; {APPEND}")));
        assert_eq!(fs::read_to_string(&file).unwrap().trim_end(), format!("{kept}{events}").trim_end(), "{left}");
    }
}

fn sorted_lines(text: &str) -> Vec<String> {
    let mut lines = Vec::from_iter(text.lines().map(String::from));
    lines.sort();
    lines
}

#[test]
fn after_a_restore_a_file_has_the_restored_ledgers_events_and_no_others() {
    let old = with_history();
    let run = |bench: &Bench, line: &str| shell(bench, &format!("set -e; cd {}; {line}", old.dir.path().display()));
    let both = r#"for p in 0 1; do "$0" changes --prefix $p --cursor-file cursor$p >> events.jsonl; done"#;
    let lines = |name: &str| sorted_lines(&fs::read_to_string(old.dir.path().join(name)).unwrap());
    said(old.run(["load", "20", "PNY", "--first", "5000", "--balance", "5"]));
    said(run(&old, &format!("{both}; cp cursor1 older")));
    let name = back_up(&old);
    said(old.run(["load", "20", "PNY", "--first", "6000", "--balance", "5"]));
    said(run(&old, both));
    let (new, before) = (rehearse(&old, &name, 1), lines("events.jsonl"));
    said(new.run(["load", "10", "PNY", "--first", "6000", "--balance", "5"]));

    // Earlier files may have such events too. Nothing is taken back for another ledger's sake.
    let lost = "0 --cursor-file cursor0";
    let refusals = [
        (&new, format!("{lost} --rehearsal")),
        (&new, format!("{lost} --rehearsal --json")),
        (&new, "1 --cursor-file older --rehearsal".into()),
        (&with_history(), format!("{lost} --rewind")),
    ];
    for (bench, options) in refusals {
        let refused = run(bench, &format!(r#""$0" changes --prefix {options} >> events.jsonl"#));
        assert!(!refused.status.success() && lines("events.jsonl") == before);
    }
    said(run(&old, both));
    fs::write(old.dir.path().join("events.jsonl.withdrawn"), &before[0][..20]).unwrap();
    // One consumer has its lost cursor, and the other is put back to one that is good.
    said(run(&new, &format!("cp older cursor1; {}", both.replace("changes", "changes --rehearsal --rewind"))));
    let (truth, withdrawn) =
        (sorted_lines(&said(new.run(["changes", "--rehearsal"]))), lines("events.jsonl.withdrawn"));
    assert_eq!(lines("events.jsonl"), truth);
    assert!(before.iter().all(|line| truth.contains(line) || withdrawn.contains(line)));
    assert!(withdrawn.iter().all(|line| before.contains(line)));
}

/// A window is read in the order of its keys, so a file may begin with one of its latest events.
#[test]
fn a_file_whose_first_line_is_from_beyond_the_cut_is_rewound_too() {
    let old = with_history();
    let name = back_up(&old);
    said(old.run(["load", "2000", "PNY", "--first", "5000", "--balance", "5"]));
    said(shell(&old, APPEND));
    let new = rehearse(&old, &name, 1);
    said(shell(&new, &format!("cd {}; {APPEND} --rehearsal --rewind", old.dir.path().display())));
    let events = fs::read_to_string(old.dir.path().join("events.jsonl")).unwrap();
    assert_eq!(sorted_lines(&events), sorted_lines(&said(new.run(["changes", "--rehearsal"]))));
}

#[test]
fn a_run_puts_back_the_lines_that_an_interrupted_one_had_set_aside() {
    let bench = with_history();
    let (file, kept) = (bench.dir.path().join("events.jsonl"), bench.dir.path().join("events.jsonl.pennyrail-kept"));
    said(shell(&bench, APPEND));
    let events = fs::read_to_string(&file).unwrap();
    let second_line = events.find('\n').unwrap() + 1;
    fs::write(&kept, &events[second_line..]).unwrap();
    fs::write(&file, &events[..second_line + 20]).unwrap();
    said(shell(&bench, APPEND));
    assert!(fs::read_to_string(&file).unwrap() == events && !kept.exists());
}

#[test]
fn a_cursor_file_overrides_the_option_only_if_it_has_a_cursor() {
    let bench = with_history();
    let file = bench.dir.path().join("cursor");
    let run_with = |text: &str| {
        fs::write(&file, text).unwrap();
        shell(&bench, r#""$0" changes --cursor now --cursor-file cursor"#)
    };
    for blank in ["", "\n", "\u{feff}\r\n"] {
        assert_eq!(said(run_with(blank)), "");
    }
    bench.pay(1);
    let saved_again = format!("\u{feff}{}\r\n", fs::read_to_string(&file).unwrap().trim());
    assert_eq!(said(run_with(&saved_again)).lines().count(), 2);
    assert!(String::from_utf8_lossy(&run_with("then").stderr).contains("--cursor-file cursor"));
}

#[test]
fn a_follower_from_now_gives_events_though_every_wait_is_dropped() {
    let bench = with_history();
    let mut follower = bench.client.follow(FeedCursor::now(Prefix::ROOT), 100);
    let mut poll_once = || {
        let _inside = bench.runtime.enter();
        match pin!(follower.next()).poll(&mut Context::from_waker(Waker::noop())) {
            std::task::Poll::Ready(page) => Some(page.unwrap().events.len()),
            std::task::Poll::Pending => None,
        }
    };
    let mut events = eventually(&mut poll_once);
    for _ in 0..5 {
        events += poll_once().unwrap_or(0);
        bench.pay(1);
    }
    while events < 10 {
        events += eventually(|| poll_once().filter(|&events| events > 0));
    }
    assert_eq!(events, 10);
}

#[test]
fn events_between_the_cursor_and_the_cut_need_no_rewind() {
    let old = with_history();
    said(shell(&old, &format!("{APPEND}; cp cursor older")));
    old.pay(1);
    said(shell(&old, &format!("{APPEND}; cp older cursor")));
    let new = rehearse(&old, &back_up(&old), 1);
    said(shell(&new, &format!("cd {}; {APPEND} --rehearsal", old.dir.path().display())));
}

#[test]
#[ignore = "needs setpriv"]
fn a_rewind_of_a_file_that_cannot_be_read_fails_and_keeps_its_cursor() {
    let old = with_history();
    let name = back_up(&old);
    old.pay(1);
    said(shell(&old, &format!("{APPEND}; cp cursor before; chmod 200 events.jsonl")));
    let unprivileged = "$([ $(id -u) = 0 ] && echo setpriv --bounding-set=-all --inh-caps=-all)";
    let line = format!("cd {}; {unprivileged} {APPEND} --rehearsal --rewind", old.dir.path().display());
    assert_fails(&shell(&rehearse(&old, &name, 1), &line), "let this user read the file");
    said(shell(&old, "cmp cursor before"));
}

#[test]
#[ignore = "needs unshare"]
fn a_cursor_file_that_is_mounted_alone_goes_on_or_is_refused_before_any_event() {
    let bench = with_history();
    let (events, read) =
        (said(bench.run(["changes"])), |name| fs::read_to_string(bench.dir.path().join(name)).unwrap());
    let mounted = |options: &str| {
        shell(
            &bench,
            &format!(r#"touch host cursor; unshare -rm sh -c 'mount --bind {options} host cursor && {APPEND}' "$0""#),
        )
    };
    assert_fails(&mounted("-o ro"), "--cursor-file cursor");
    assert_eq!(read("events.jsonl"), "");
    fs::write(bench.dir.path().join("host"), "\n".repeat(500)).unwrap();
    (0..3).for_each(|_| _ = said(mounted("")));
    assert_eq!(sorted_lines(&read("events.jsonl")), sorted_lines(&events));
    assert!(!bench.dir.path().join("cursor.new").exists());
}

#[test]
fn no_event_is_printed_if_its_cursor_could_not_be_stored() {
    let refused = shell(&with_history(), r#""$0" changes --cursor-file missing/cursor"#);
    assert_fails(&refused, "--cursor-file missing/cursor");
    assert!(refused.stdout.is_empty());
}
