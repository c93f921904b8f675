//! The query in `docs/guides/change-feed.md` for everyone's balance at midnight.

use std::{collections::BTreeSet, fs, thread};

use serde_json::{Value, json};

use crate::{
    python::python_with,
    up::{SUPPLY, Up, new_key},
};

const GUIDE: &str = include_str!("../../../../docs/guides/change-feed.md");

/// Prints the sum and the least of the balances at each time, and then the last balances of the accounts 1 to 9.
const SCRIPT: &str = "import duckdb, sys
for time in sys.argv[2:]:
    rows = {row[0]: row[2] for row in duckdb.execute(sys.argv[1].replace('2027-01-09T00:00:00Z', time)).fetchall()}
    print(sum(rows.values()), min(rows.values()) >= 0)
print([rows[str(account)] for account in range(1, 10)])";

#[test]
#[ignore = "needs Python and pip, with which it installs DuckDB into the target folder"]
fn the_balances_at_any_midnight_add_up_to_the_supply() {
    let up = &Up::with_accounts(4, 9);
    let pay = |from: u64, round: u64| {
        let [to, fee] = [1, 2].map(|step| ((from + round % 7 + step - 1) % 9 + 1).to_string());
        let body =
            json!({"from": from.to_string(), "to": to, "amount": 2, "fees": [{"to": fee, "amount": from % 2 + 1}]});
        assert_eq!(up.request(0, "POST", "/v1/transfers", Some(&new_key()), &body.to_string()).status, 201);
    };
    thread::scope(|scope| (1..=9).for_each(|from| _ = scope.spawn(move || (0..20).for_each(|round| pay(from, round)))));
    let midnight = up.get("/v1/changes?cursor=now").body["complete_until"].as_str().unwrap().to_owned();
    let events = up.says(&format!("changes --until {midnight}"));
    // A consumer that lost its cursor has printed them all again.
    fs::write(up.path("events.jsonl"), events.repeat(2)).unwrap();

    let time = |line: &str| line.parse::<Value>().unwrap()["time"].as_str().unwrap().to_owned();
    let times = BTreeSet::from_iter(events.lines().filter(|line| line.contains("fees")).map(time).chain([midnight]));
    let (sql, _) = GUIDE.split_once("```sql").unwrap().1.split_once("```").unwrap();
    let mut python = python_with("duckdb", "2.0.1");
    let output = python.args(["-c", SCRIPT, sql]).args(&times).current_dir(up.path("")).output().unwrap();
    let balances = Vec::from_iter((1..=9).map(|account| up.balance(account)));
    let expected = format!("{}{balances:?}\n", format!("{SUPPLY} True\n").repeat(times.len()));
    assert_eq!(String::from_utf8(output.stdout).unwrap(), expected, "{}", String::from_utf8_lossy(&output.stderr));
}
