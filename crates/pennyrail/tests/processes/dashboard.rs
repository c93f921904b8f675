//! The dashboard, in a real browser, on a real cluster under load. Screenshots are left in `target/tmp`.

use std::{
    io::{BufRead, BufReader},
    net::TcpListener,
    time::Duration,
};

use client::{Instruction, Wait, new_transfer_id};
use ledger::{AccountId, Transfer, TransferId};
use rand::random_range;
use serde_json::Value;
use server::local::Plan;
use wire::{Failpoint, Policy, Stage};

use crate::{
    browser::Browser,
    harness::{Bench, PROGRAM, TEST_TIMEOUT, currency, eventually, wallet},
};

const ACCOUNTS: u128 = 20_000;

/// Opens the accounts, and pays among them unevenly until the bench is dropped.
fn start_paying(bench: &mut Bench) {
    bench.cluster.set_policy(Policy { autoscale: false, ..Policy::default() }, TEST_TIMEOUT).unwrap();
    let load = format!("load {ACCOUNTS} {} --first 10000 --balance 1000", currency());
    assert!(bench.run(load.split(' ')).status.success());
    let mut accounts: Vec<_> = (10_000..10_000 + ACCOUNTS).map(AccountId::from).collect();
    accounts.sort_by_key(|account| account.key());

    let client = bench.client.clone();
    bench.runtime.spawn(async move {
        // The sum of three draws is likeliest in the middle.
        let payer = || accounts[(0..3).map(|_| random_range(0..accounts.len() / 3)).sum::<usize>()];
        let mut beat = tokio::time::interval(Duration::from_millis(5));
        loop {
            beat.tick().await;
            let pairs = (0..random_range(5..35)).map(|_| (payer(), accounts[random_range(0..accounts.len())]));
            let pay = |(from, to)| Transfer { id: new_transfer_id(), from, to, amount: 1.try_into().unwrap() };
            let (client, transfers) = (client.clone(), Vec::from_iter(pairs.map(pay)));
            tokio::spawn(async move { client.transfer_batch(&transfers, Wait::Committed).await });
        }
    });
}

/// By the link that `up` prints.
fn open(bench: &Bench) -> Browser {
    Browser::open(&bench.cluster.nodes[0].dashboard_link())
}

fn open_with(bench: &Bench, token: &str) -> Browser {
    Browser::open(&format!("{}/#token={token}", bench.cluster.nodes[0].http))
}

/// Has the page see every status as this function of it. The page reloads nothing, so it lasts.
fn edit_statuses(browser: &Browser, edit: &str) {
    let fetch = "async (path, options) => { const answer = await real(path, options); \
                 return path == 'v1/status' && answer.ok ? Response.json(edit(await answer.json())) : answer }";
    browser.each("body", &format!("(window.fetch = ((real, edit) => {fetch})(fetch, {edit}), 0)"));
}

fn look_up(browser: &Browser, fields: &[(&str, &str)], shown: &[&str]) -> String {
    browser.each(".lookup input", "it.value = ''");
    fields.iter().for_each(|(name, text)| browser.type_into(&format!("[name={name}]"), text));
    browser.click(".lookup form button");
    browser.wait_for(".lookup", shown)
}

#[track_caller]
fn wait_for_bar(browser: &Browser, prefixes: &[&str]) {
    eventually(|| (browser.each(".shard.serving", "it.dataset.on") == prefixes).then_some(()));
}

fn ask(browser: &Browser, action: &str, prefix: &str) {
    let shard = format!(".shard[data-on='{prefix}']");
    if browser.each(&shard, "it.ariaPressed") != ["true"] {
        browser.click(&shard);
    }
    browser.click(&format!("[data-do={action}][data-on='{prefix}']"));
}

#[test]
#[ignore = "needs Chromium and ChromeDriver"]
fn an_admin_splits_merges_and_drains_under_load_and_sees_a_node_die() {
    let mut bench = Bench::start(5);
    bench.cluster.split_to(4, TEST_TIMEOUT).unwrap();
    start_paying(&mut bench);
    let browser = open(&bench);
    wait_for_bar(&browser, &["00", "01", "10", "11"]);
    browser.wait_for(".audit tr", &["PNY", "1,000,000,000", "adds up"]);
    assert_eq!(browser.each("body", "location.hash"), [""]);

    ask(&browser, "split", "01");
    wait_for_bar(&browser, &["00", "010", "011", "10", "11"]);
    ask(&browser, "split", "10");
    wait_for_bar(&browser, &["00", "010", "011", "100", "101", "11"]);
    ask(&browser, "split", "011");
    wait_for_bar(&browser, &["00", "010", "0110", "0111", "100", "101", "11"]);
    ask(&browser, "merge", "0111");
    wait_for_bar(&browser, &["00", "010", "011", "100", "101", "11"]);
    browser.wait_for(".handoffs tr", &["merge 011*", "done", "s\tan operator asked"]);

    // The load is heaviest in the middle of the key space, and the line of the rate has grown.
    eventually(|| {
        let heat = browser.each(".shard", "it.style.getPropertyValue('--heat')");
        let points = &browser.each(".rate .line", "it.getAttribute('d').split('L').length")[0];
        (heat[2].as_str() > heat[0].as_str() && points.as_u64() > Some(10)).then_some(())
    });

    let hold =
        |holds: &[Failpoint]| bench.cluster.nodes.iter().for_each(|node| node.remote().set_holds(holds).unwrap());
    hold(&[Failpoint { prefix: "100".parse().unwrap(), stage: Stage::Copying }]);
    ask(&browser, "split", "100");
    browser.wait_for(".handoffs tr", &["split 100*", "copying"]);
    assert_eq!(browser.each(".moving", "[it.style.left, it.style.width].join()"), ["56.25%,6.25%"]);
    browser.screenshot("splitting");
    hold(&[]);
    browser.wait_for(".handoffs tr", &["split 100*", "done"]);

    browser.each("body", "performance.clearResourceTimings()");
    browser.click("[data-do=drain][data-on=n5]");
    browser.confirm();
    browser.wait_for(".nodes tr", &["n5", "idle, drained"]);
    browser.click("[data-do=undrain][data-on=n5]");
    browser.wait_for("[data-do=drain][data-on=n5]", &["Drain"]);
    let orders = "performance.getEntriesByType('resource').filter(it => it.name.includes('/drain?version=')).length";
    eventually(|| (browser.each("body", orders) == [2]).then_some(()));

    bench.cluster.nodes[1].kill();
    browser.wait_for(".nodes tr", &["n2", "dead"]);
    browser.wait_for(".findings li", &["No answer from n2"]);
    browser.prefer_dark();
    browser.screenshot("ill");
    assert!(browser.errors().is_empty());
    let origins = browser.each("body", "performance.getEntriesByType('resource').map(it => new URL(it.name).origin)");
    assert!(origins[0].as_array().unwrap().iter().all(|origin| *origin == bench.cluster.nodes[0].http));

    bench.cluster.nodes[0].kill();
    browser.wait_for(".health", &["does not answer"]);
}

#[test]
#[ignore = "needs Chromium and ChromeDriver"]
fn each_of_a_thousand_shards_is_large_enough_to_click() {
    let bench = Bench::start(1);
    let browser = open(&bench);
    browser.wait_for(".figures", &["1 shard"]);
    // As splitting the widest first leaves them: 24 of nine bits, and the rest of ten.
    let prefixes = (0..976).map(|it| format!("{it:010b}")).chain((488..512).map(|it| format!("{it:09b}")));
    let shard = "(prefix, place) => ({ ...status.shards[0], prefix, ops: 1000 - Math.abs(place - 500) })";
    edit_statuses(
        &browser,
        &format!("(status) => ({{ ...status, shards: {:?}.map({shard}) }})", Vec::from_iter(prefixes)),
    );
    browser.wait_for(".figures", &["1,000 shards"]);
    browser.screenshot("thousand");
    let sides = browser.each(".shard", "Math.min(it.offsetWidth, it.offsetHeight)");
    assert!(sides.len() == 1_000 && sides.iter().all(|side| side.as_u64() >= Some(16)), "{sides:?}");

    // The real cluster has no such shard, and names the one that it was asked to split.
    ask(&browser, "split", "0111111111");
    browser.wait_for("output", &["Not done", "0111111111"]);
    browser.click(".axis [data-on='0111']");
    eventually(|| (browser.each(".shard", "0").len() == 64).then_some(()));
    browser.screenshot("zoomed");
    assert!(browser.errors().is_empty());
}

#[test]
#[ignore = "needs Chromium and ChromeDriver"]
fn it_shows_nothing_without_a_token_and_no_actions_to_a_reader() {
    let bench = Bench::start(1);
    let made = bench.run("token create viewer --scopes read --json".split(' '));
    let reader: Value = serde_json::from_slice(&made.stdout).unwrap();
    let browser = Browser::open(&bench.cluster.nodes[0].http);
    browser.type_into("input", "guess\n");
    browser.wait_for("form", &["does not let that token read"]);
    browser.screenshot("token");
    assert!(browser.each("main", "0").is_empty());

    browser.type_into("input", &format!("{}\n", reader["token"].as_str().unwrap()));
    browser.click(".shard");
    browser.wait_for(".keyspace footer", &["Accounts\n2"]);
    assert!(browser.each("[data-do=split], [data-do=merge], [data-do=drain]", "0").is_empty());

    assert!(bench.run(["token", "revoke", reader["id"].as_str().unwrap()]).status.success());
    browser.wait_for("form", &["does not let that token read"]);
    assert!(browser.each("main", "0").is_empty() && browser.errors().is_empty());
}

#[test]
#[ignore = "needs Chromium and ChromeDriver"]
fn on_a_phone_it_looks_up_accounts_and_transfers_and_charts_what_failed() {
    let mut bench = Bench::start(3);
    bench.cluster.split_to(4, TEST_TIMEOUT).unwrap();
    bench.pay(12);
    let shop = AccountId::from(u128::MAX);
    bench.runtime.block_on(bench.client.open(shop, currency())).unwrap();
    let pay = |id, amount: u64| {
        let mut fare = Instruction::from(Transfer { id, from: wallet(), to: shop, amount: amount.try_into().unwrap() });
        fare.terms.reference = format!("<b>{}", "x".repeat(61)).parse().ok();
        bench.runtime.block_on(bench.client.with_timeout(Duration::from_secs(1)).transfer(fare, Wait::Settled))
    };
    let paid = new_transfer_id();
    eventually(|| pay(paid, 5).ok());

    let mut browser = open(&bench);
    browser.type_into("[name=account]", "1001\n");
    browser.wait_for(".found", &["7 PNY", "active", "-5", "<b>xxx", &shop.to_string()]);
    browser.click(".found p .link");
    eventually(|| (browser.each(".found tbody tr", "it.cells[0].textContent") == ["3", "2", "1"]).then_some(()));
    browser.type_into("[name=key]", &format!("{paid}\n"));
    browser.wait_for(".found", &["Outcome\nsettled", "Amount\n5"]);
    browser.click(&format!(".found [data-on*='{shop}']"));
    browser.wait_for(".found", &["5 PNY", "+5"]);
    browser.click(&format!(".found [data-on*='{paid}']"));
    browser.wait_for(".found", &["From\n1001"]);

    let (_, held) = bench.http(
        0,
        &bench.cluster.admin,
        "POST /v1/holds",
        r#"{"account": "1001", "amount": 2, "expires_in_s": 600}"#,
    );
    browser.each("[name=key]", "it.value = ''");
    browser.type_into("[name=key]", &format!("{}\n", held["id"].as_str().unwrap()));
    browser.wait_for(".found", &["Outcome\nheld", "A hold for\n600 s"]);

    // The charts begin when the page is opened. A key from the future is refused, and a dear fare is rejected.
    let tomorrow = TransferId::new(paid.date().plus(Duration::from_hours(24)), 0);
    let is_charted = |chart| browser.each(chart, "it.getBBox().width > 0 && it.getBBox().y < 100") == [true];
    eventually(|| {
        assert!(pay(new_transfer_id(), 100).is_err() && pay(tomorrow, 1).is_err());
        // The searches above were told to try again too, if the index was not built yet.
        let is_mostly = browser.each(".refusals", "it.textContent.includes('mostly future id')") == [true];
        (is_charted(".rejections .line") && is_charted(".refusals .line") && is_mostly).then_some(())
    });
    browser.wait_for(".refusals", &["mostly future id"]);

    browser.click(".found [data-on*='1001']");
    browser.wait_for(".found", &["7 PNY", "Available\n5"]);
    browser.click(".shard");
    browser.screenshot("looked-up");
    for width in [320, 390] {
        browser.set_width(width);
        let is_cut = "it.getBoundingClientRect().right > innerWidth || it.matches('.card, .scroll') && it.scrollWidth > it.clientWidth";
        let cut = browser.each("body *", &format!("({is_cut}) && it.outerHTML.slice(0, 80)"));
        assert_eq!(cut.iter().find(|it| **it != false), None, "at {width} pixels");
        browser.screenshot(&format!("phone-{width}"));
    }

    browser.type_into("[name=account]", "0\n");
    browser.wait_for(".found", &["there is no account 10010"]);
    assert!(browser.errors().is_empty());
}

#[test]
#[ignore = "needs Chromium and ChromeDriver"]
fn a_look_up_shows_a_closed_account_and_a_transfers_rules() {
    let (bench, key) = (Bench::start(1), new_transfer_id());
    bench.pay(12);
    for words in
        [&format!("pay 1001 reserve:PNY 9 --up-to --cap <b>:7:5 --key {key}"), "close 1001 --sweep-to reserve:PNY"]
    {
        assert!(bench.run(words.split(' ')).status.success());
    }
    let browser = open(&bench);
    browser.type_into("[name=account]", "1001\n");
    browser.wait_for(".found", &["0 PNY", "closed"]);
    browser.type_into("[name=key]", &format!("{key}\n"));
    browser.wait_for(".found", &["Amount\n5", "Up to\n9", "<b>: 5 in period 7"]);
    assert!(browser.errors().is_empty());
}

#[test]
#[ignore = "needs Chromium and ChromeDriver"]
fn support_finds_a_payment_and_sees_holds_declines_labels_and_cents() {
    let (bench, key) = (Bench::start(1), new_transfer_id());
    let paid = format!("pay reserve:EUR 7 123405 --reference <i>top-up --key {key}");
    for words in ["currency EUR 900000", "open 7 EUR", &paid, "hold 7 250 --expires-in 1h", "label 7 name=<b>Ann"] {
        assert!(bench.run(words.split(' ')).status.success(), "{words}");
    }
    assert!(!bench.run("pay 7 reserve:EUR 200000".split(' ')).status.success());
    let browser = open(&bench);
    browser.wait_for(".audit", &["1,234.05", "9,000.00"]);
    let look_up = |field: &str, text: &str, shown: &[&str]| look_up(&browser, &[(field, text)], shown);
    look_up("account", "7", &["1,234.05 EUR", "<b>Ann", "2.50", "insufficient funds", "2,000.00 EUR"]);
    look_up("key", &key.to_string(), &["committed", "<i>top-up"]);
    look_up("label", "name=<b>Ann", &["name=<b>Ann", "1,234.05 EUR"]);
    look_up("reference", "<i>top-up", &[&key.to_string()]);
    look_up("at", "2001-01-01T00:00:00Z", &["There is none."]);
    browser.type_into("[name=account]", "7\n");
    browser.wait_for(".found", &["0.00 EUR"]);
    browser.type_into("[data-currency=EUR]", "3");
    browser.wait_for(".audit", &["123.405"]);
    assert!(browser.errors().is_empty());
}

#[test]
#[ignore = "needs Chromium and ChromeDriver"]
fn an_order_that_gets_no_answer_is_not_said_to_have_failed() {
    let bench = Bench::start(1);
    let browser = open(&bench);
    browser.click(".shard");
    browser.wait_for("[data-do=split]", &["Split"]);
    let lose_answers = "window.fetch = ((real) => async (path, options) => { const answer = await real(path, options); \
                        if (options.method == 'POST') throw new Error('lost'); return answer })(fetch), 0";
    browser.each("body", &format!("({lose_answers})"));
    ask(&browser, "split", "");
    browser.wait_for("output", &["It may yet be done: lost"]);
    wait_for_bar(&browser, &["0", "1"]);
}

/// Bug 2220. The page stays open while another user of the machine takes its node's port.
#[test]
#[ignore = "needs Chromium and ChromeDriver"]
fn under_up_it_tells_the_next_owner_of_its_port_nothing_that_works() {
    let dir = tempfile::tempdir().unwrap();
    let mut bench = Bench::start_as(&Plan { tls_among_nodes: true, ..Plan::new(PROGRAM, dir.path().into(), 3) }, dir);
    let (port, token) = (bench.cluster.nodes[0].http.replace("http://", ""), bench.cluster.admin.secret().clone());
    let browser = open(&bench);
    browser.wait_for("[data-do=drain]", &["Drain"]);

    bench.cluster.nodes[0].kill();
    let squatter = eventually(|| TcpListener::bind(&port).ok());
    let lines = squatter.incoming().flat_map(|caller| {
        let caller = caller.unwrap();
        caller.set_read_timeout(Some(Duration::from_secs(1))).unwrap();
        BufReader::new(caller).lines().map_while(Result::ok)
    });
    let heard = lines.filter_map(|line| Some(line.split_once("Bearer ")?.1.to_owned())).next().unwrap();
    drop(squatter);
    bench.cluster.nodes[0].start().unwrap();
    bench.cluster.wait_until_serving(TEST_TIMEOUT).unwrap();
    for node in 0..3 {
        let answer = || bench.http(node, &bench.cluster.admin.with_token(&heard), "GET /v1/tokens", "").0;
        assert_eq!(eventually(|| Some(answer()).filter(|status| *status != 503)), 401, "the squatter has got in");
    }

    // Nor does it ask for a token, or take one from an old link.
    browser.wait_for("form", &["A link, please"]);
    browser.each("body", &format!("location.hash = 'token={}'", token.reveal()));
    eventually(|| (browser.each("body", "location.hash") == [""]).then_some(()));
    assert!(browser.each("input, main", "0").is_empty());
    assert_eq!(browser.each("body", &format!("Object.values(sessionStorage).includes('{}')", token.reveal())), [false]);
}

/// The rest are bug 2063.
#[test]
#[ignore = "needs Chromium and ChromeDriver"]
fn it_never_shows_old_figures_as_current() {
    let mut bench = Bench::start(1);
    start_paying(&mut bench);
    let browser = open(&bench);
    browser.wait_for(".health.ok", &[]);
    let runs = || browser.each(".rate .line", "it.getAttribute('d').split('M').length - 1")[0].as_u64().unwrap();
    let before = eventually(|| Some(runs()).filter(|runs| *runs > 0));

    bench.cluster.nodes[0].pause().unwrap();
    // No call has failed yet, which would leave out the doubt.
    browser.wait_for(".health.critical", &["does not answer, or is slow", "The figures are from"]);
    assert!(!browser.wait_for("main.stale .rate", &["then"]).contains("now"));
    std::thread::sleep(Duration::from_secs(4));
    bench.cluster.nodes[0].resume().unwrap();
    browser.wait_for("main:not(.stale) .rate", &["now"]);
    eventually(|| (runs() > before).then_some(()));
    assert!(browser.errors().is_empty());
}

#[test]
#[ignore = "needs Chromium and ChromeDriver"]
fn it_says_why_a_token_shows_nothing_and_takes_another() {
    let mut bench = Bench::start(3);
    let token = |flags: &str| {
        let made = bench.run(format!("token create viewer --json --scopes {flags}").split(' '));
        serde_json::from_slice::<Value>(&made.stdout).unwrap()["token"].as_str().unwrap().to_owned()
    };
    let [payer, narrow, slow] = ["pay", "read --payers 1001", "read --rate 5"].map(token);
    let browser = open_with(&bench, &format!("“{payer}”"));
    let sign_in = |token: &str| {
        browser.each("[name=token]", "it.value = ''");
        browser.type_into("[name=token]", &format!("{token}\n"));
    };
    browser.wait_for("form", &["curly quote"]);
    sign_in("guess");
    browser.wait_for("form", &["not one of this cluster's"]);
    sign_in(&payer);
    browser.wait_for("form", &["scopes"]);

    sign_in(&narrow);
    look_up(&browser, &[("account", "1001")], &["0 PNY", "active"]);
    browser.click("[data-do=forget]");
    sign_in(&slow);
    browser.wait_for(".health", &["as many requests"]);
    assert!(browser.each("[data-do=drain]", "0").is_empty());

    // A node that restarts with no majority can check no token.
    bench.cluster.nodes.iter_mut().for_each(|node| node.kill());
    bench.cluster.nodes[0].start().unwrap();
    eventually(|| bench.cluster.nodes[0].remote().status().ok());
    browser.each("body", &format!("location.hash = 'token={}'", bench.cluster.admin.secret().reveal()));
    sign_in(bench.nodes_secret().secret().reveal());
    browser.wait_for(".findings", &["No majority"]);
    assert!(browser.errors().is_empty());
}

#[test]
#[ignore = "needs Chromium and ChromeDriver"]
fn a_second_click_gives_no_second_order() {
    let bench = Bench::start(1);
    let browser = open(&bench);
    browser.click(".shard");
    browser.wait_for("[data-do=split]", &["Split"]);
    browser.each("body", "[1, 2].forEach(() => document.querySelector('[data-do=split]')?.click())");
    wait_for_bar(&browser, &["0", "1"]);
    let orders = "performance.getEntriesByType('resource').filter(it => it.name.endsWith('/split')).length";
    assert!(browser.each("body", orders) == [1] && browser.each("[data-do=split]", "0").is_empty());
}

#[test]
#[ignore = "needs Chromium and ChromeDriver"]
fn a_look_up_shows_what_the_command_line_would() {
    let (bench, [paid, held]) = (Bench::start(1), [new_transfer_id(), new_transfer_id()]);
    let run = |words: &str| bench.run(words.split(' ').map(|word| word.replace('_', " "))).status.success();
    let pay = format!("pay reserve:USD 7 2500 --reference _x_ --key {paid}");
    let (hold, release) = (format!("hold 7 100 --expires-in 1h --key {held}"), format!("release-hold 7 {held}"));
    for words in ["currency USD 9007199254740991", "open 7 USD", "label 7 tier=gold", &pay, &hold, &release] {
        assert!(run(words), "{words}");
    }
    assert!(!run("pay 7 reserve:USD 250000 --reference _x_"));
    let browser = open(&bench);
    look_up(&browser, &[("reference", " x ")], &["25.00 USD", "2,500.00 USD"]);
    look_up(&browser, &[("key", &held.to_string())], &["hold ended"]);
    look_up(&browser, &[("account", "7"), ("key", &held.to_string())], &["Outcome\nhold ended"]);
    look_up(&browser, &[("account", "7"), ("key", &paid.to_string())], &["If it is the payee"]);
    look_up(&browser, &[("account", "7"), ("label", "tier=tin")], &["There is none."]);
    look_up(&browser, &[("account", "7"), ("label", "tier=gold")], &["25.00 USD", "active"]);
    look_up(&browser, &[("account", "7"), ("at", "2001-01-01T00:00:00Z")], &["As of 2001-01-01T00:00:00Z"]);

    browser.wait_for(".audit", &["90,071,992,547,409.91"]);
    let is_in_view = "it.getBoundingClientRect().right <= it.closest('.scroll').getBoundingClientRect().right";
    assert!(browser.each(".audit .state", is_in_view) == [true, true] && browser.errors().is_empty());
}
