//! Input as people type or save it gives the same result as clean input, or a refusal that names the cause.

use std::{fs, process::Command};

use serde_json::Value;

use crate::up::{PROGRAM, Up, new_key};

/// What the program printed, as a success or a failure. The arguments are separated by `|`.
fn run(arguments: &str, variables: &[(&str, &str)]) -> Result<String, String> {
    let output = Command::new(PROGRAM).args(arguments.split('|')).envs(variables.iter().copied()).output().unwrap();
    let [said, complained] = [output.stdout, output.stderr].map(|bytes| String::from_utf8(bytes).unwrap());
    if output.status.success() { Ok(said) } else { Err(complained) }
}

#[test]
fn every_option_refuses_a_value_that_could_mean_two_things() {
    let times = ["policy|--backup-every", "policy|--merge-after", "hold|--expires-in", "node|--retry-window"];
    let more_times = ["balance|--timeout", "bench|--duration", "drill|judge|--clock-error"];
    let archives = ["init|--archive", "init|--from", "node|--archive", "up|--archive", "backups|list|--from"];
    for (options, value, cause) in [
        (&[&times[..], &more_times].concat()[..], "5M", "minutes or months"),
        (&[&archives[..], &["drill|--archive"]].concat(), "s3:/bucket", "begin a bucket with s3://"),
        (&["node|--join", "init|--advertise", "balance|--node", "drill|prepare|--nodes"], "a:1 b:2", "commas"),
        (&["node|--memory"], "8192", "give a unit"),
        (&["node|--machine", "node|--name", "key|--order"], "", "empty"),
        (&["key|--order"], "17\r", "another key"),
        (&["key|--created"], "2027-01-04T18:30:00", "offset"),
    ] {
        for option in options {
            // The unknown option at the end keeps a command that takes the value from running.
            let said = run(&format!("{option}={value}|--and-stop"), &[]).unwrap_err();
            assert!(said.contains(cause), "{option}: {said}");
        }
    }
}

#[test]
fn a_refused_value_is_traced_to_its_variable() {
    let said = run("node|--data|unused", &[("PENNYRAIL_CAPACITY", "5000\r")]).unwrap_err();
    assert!(said.contains(r#"PENNYRAIL_CAPACITY is set to "5000\r""#), "{said}");
}

#[test]
fn one_instant_gives_one_key_at_any_offset() {
    let key = |time| run(&format!("key|--order|17|--created|{time}"), &[]).unwrap();
    for time in ["2027-01-04T19:30:00.250+01:00", "2027-01-04 13:30:00.250999-05:00", "2027-01-04t18:30:00.25z\r"] {
        assert_eq!(key(time), key("2027-01-04T18:30:00.250Z"), "{time}");
    }
}

#[test]
fn a_second_init_says_that_the_folder_is_used_and_claims_no_archive() {
    let dir = tempfile::tempdir().unwrap();
    let at = dir.path().display();
    let init = |archive| run(&format!("init|--data|{at}/node|--witness-dir|{at}|--archive|{at}/{archive}"), &[]);
    init("first").unwrap();
    for archive in ["first", "second"] {
        assert!(init(archive).unwrap_err().contains("it has been used before"));
    }
    assert!(!fs::exists(dir.path().join("second")).unwrap());
}

#[test]
fn lists_tokens_and_bodies_are_read_as_they_were_meant() {
    let up = Up::with_accounts(1, 2);
    let (nodes, token) = (format!("127.0.0.1:1, {}\r", up.addr(0)), format!("\u{feff}{}\r", up.token));
    let variables = [("PENNYRAIL_NODE", &*nodes), ("PENNYRAIL_TOKEN", &*token)];
    run("token|create|till|--scopes|read, pay|--payers|1, 2", &variables).unwrap();
    run("pay|1|2|5\r|--fee|reserve:PNY = 1", &variables).unwrap();

    let agent: ureq::Agent = ureq::Agent::config_builder().http_status_as_error(false).proxy(None).build().into();
    let pay = |body: &[u8]| -> Value {
        let request = agent.post(format!("{}/v1/transfers", up.url(0))).header("Idempotency-Key", new_key());
        let mut answer = request.header("Authorization", format!("Bearer {}", up.token)).send(body).unwrap();
        answer.body_mut().read_json().unwrap()
    };
    let body = "\u{feff}{\"from\": \"reserve:PNY\",\r\n\"to\": \"1\", \"amount\": 7}\r\n";
    assert_eq!(pay(body.as_bytes())["amount"], 7);
    let (utf_16, gzip) = (Vec::from_iter(body.encode_utf16().flat_map(u16::to_le_bytes)), b"\x1f\x8b\x08\0");
    for body in [&utf_16[..], &utf_16[2..], gzip] {
        assert!(pay(body)["detail"].as_str().unwrap().contains("not compressed"));
    }
}

#[test]
fn names_from_a_file_that_windows_saved_are_found() {
    let up = Up::with_accounts(1, 1);
    let made: Value = up.says("token create till\r --scopes read --json").parse().unwrap();
    assert!(up.says(&format!("token revoke {}\r", made["id"].as_str().unwrap())).contains("  till  read  revoked"));
    up.says("drain n3\r --undo");
    up.says("statement 1 --since 2027-01-04T18:30:00Z\r");

    let list = format!("\u{feff}1 {}\r\n", new_key());
    fs::write(up.path("list"), Vec::from_iter(list.encode_utf16().flat_map(u16::to_le_bytes))).unwrap();
    up.says("pause");
    up.says(&format!("resume --only {}", up.path("list").display()));
}

#[test]
fn a_cursor_is_stored_where_its_link_leads() {
    let up = Up::with_accounts(1, 1);
    std::os::unix::fs::symlink("kept", up.path("link")).unwrap();
    let read = |file| up.says(&format!("changes --cursor-file {}", up.path(file).display()));
    assert_ne!(read("link"), "");
    assert_eq!(read("kept"), "");
}
