//! Lists, past balances, scans of unarchived records, and labels.

use ledger::*;

use crate::support::*;

fn labels(value: &str) -> Labels {
    Labels::new([Label::new("tier", value).unwrap()]).unwrap()
}

fn label(shard: &mut Shard, account: AccountId, value: &str, version: u64, nonce: u64) -> Result<Applied, Refusal> {
    shard.run(Command::SetLabels(SetLabels { account, labels: labels(value), version, nonce }.into()))
}

/// Runs a query to its end. The files are numbered from 1 in the day of `NOW`. With the answer come its cost and its reads.
fn find(shard: &Shard, files: &[(FileId, Contents)], query: FindQuery) -> (FindAnswer, u32, usize) {
    let (mut cost, mut reads) = (0, 0);
    match shard.find(&query, &mut cost) {
        FindProgress::Done(answer) => (answer, cost, reads),
        FindProgress::Unfinished(Errand::Recall(mut recall)) => loop {
            let read = |(file, wanted)| files.iter().find(|it| it.0 == file).unwrap().1.excerpt(wanted);
            let excerpts = Vec::from_iter(recall.wants().into_iter().map(read));
            reads += excerpts.len();
            if let Some(answer) = recall.absorb(excerpts).unwrap() {
                return (answer, cost, reads);
            }
        },
        _ => panic!("{query:?} has no answer"),
    }
}

fn archive_all(shard: &mut Shard, at: Timestamp, files: &mut Vec<(FileId, Contents)>) {
    while shard.unarchived() > 0 {
        let mut collecting = Collecting::default();
        while collecting.step(shard, 50) {}
        let file = FileId::new(collecting.day.unwrap(), mix(files.len() as u64));
        collecting.steps.into_iter().for_each(|step| _ = shard.apply(at, Command::Archived(file, step)));
        files.push((file, collecting.contents));
    }
}

fn scan(at: Option<Timestamp>) -> AccountScan {
    let (from, filter) = (ListCursor::before(Key(0)), AccountFilter::default());
    AccountScan { from, last: Key(u64::MAX), slot: 0, filter, limit: AccountScan::MAX_LIMIT, at }
}

#[test]
fn one_change_of_labels_is_made_from_each_version_and_they_move_with_their_account() {
    let (low, high) = (under("0", 0), under("1", 0));
    let mut shard = funded(&[low, high]);
    let (size, done) = (shard.size(), |version| Ok(Applied::Labelled(Some(version))));
    assert_eq!([label(&mut shard, high, "gold", 0, 7), label(&mut shard, high, "gold", 0, 7)], [done(1), done(1)]);
    for (value, version, nonce) in [("gold", 0, 8), ("tin", 0, 7), ("gold", 2, 7)] {
        assert_eq!(label(&mut shard, high, value, version, nonce), Err(Refusal::OtherVersion(1)));
    }
    assert_eq!(label(&mut shard, under("1", 1), "gold", 0, 7), Ok(Applied::Labelled(None)));
    assert!(shard.size() > size && shard.account(high).unwrap().unwrap().version == 0);

    // One changes after its bucket has been copied.
    let (_, mut upper) = begin_split(&mut shard, 2);
    shard.pack(u32::MAX);
    label(&mut shard, high, "tin", 1, 9).unwrap();
    finish(&mut shard, &mut upper);
    shard.step(Step::Discard(upper.marker().unwrap())).unwrap();
    assert_eq!(label(&mut shard, high, "lead", 2, 9), Err(Refusal::NotOwner));
    assert_eq!(label(&mut upper, high, "tin", 1, 9), done(2));
    merge(upper, &mut shard);
    assert_eq!(shard.labelling(high), Labelling { labels: labels("tin"), version: 2 });
}

#[test]
fn no_answer_costs_more_for_a_crowded_bucket_or_a_busy_one() {
    let mut shard = funded(&[]);
    let crowd = Vec::from_iter((1..).map(AccountId::from).filter(|id| prefix("0101").contains(id.key())).take(50_000));
    for (id, &account) in (0..).zip(&crowd) {
        shard.run(Command::Open { account, currency: pny() }).unwrap();
        shard.pay(transfer(id, account, crowd[0], 1)).unwrap();
    }
    let (mut slot, mut firsts) = (Some(0), Vec::new());
    while let Some(next) = slot {
        let from = ListCursor::before(prefix("0101").first());
        let query = FindQuery::Accounts(AccountScan { from, slot: next, limit: 5, ..scan(None) });
        let (FindAnswer::Accounts(slice), cost @ ..4096, _) = find(&shard, &[], query) else {
            panic!("it costs too much")
        };
        assert!(cost > 0 && slice.accounts.len() == 5);
        firsts.extend(slice.accounts.iter().map(|it| it.account.id.key()));
        slot = slice.more_slots;
    }
    let mut keys = Vec::from_iter(crowd.iter().map(|it| it.key()));
    [&mut keys, &mut firsts].into_iter().for_each(|keys| keys.sort());
    assert_eq!((&firsts[..5], firsts.len()), (&keys[..5], 20));

    let search = PaymentSearch::new(SearchTerm::Key(transfer(49_999, crowd[1], crowd[0], 1).id));
    let (mut rest, mut found, mut answers) =
        (Some(RecordScan { keys: Prefix::ROOT.into(), position: 0 }), Vec::new(), 0);
    while let Some(scan) = rest {
        let query = FindQuery::Unarchived(search.clone(), scan);
        let (FindAnswer::Unarchived(payments, next), ..4500, _) = find(&shard, &[], query) else {
            panic!("it costs too much")
        };
        found.extend(payments.iter().map(|it| it.transfer.from));
        (rest, answers) = (next, answers + 1);
    }
    assert_eq!((found, answers), (vec![crowd[49_999]], 2));
}

#[test]
fn past_balances_are_those_of_the_newest_earlier_entries_whatever_the_clocks_have_done() {
    for steps_back in [false, true] {
        let accounts = Vec::from_iter((1..=40).map(AccountId::from));
        let (mut shard, mut files, mut entries) = (funded(&accounts), Vec::new(), Vec::new());
        shard.run(Command::BeginEra(1)).unwrap();
        for step in 1..=3000 {
            // They run past a midnight.
            let at = Timestamp(NOW.0 + 30_000 * if steps_back && step % 700 > 600 { step - 400 } else { step });
            let [from, to] = [0, 1].map(|it| accounts[(mix(2 * step + it) % (5 + step % 36)) as usize]);
            if from != to {
                let payment = transfer(100 + step, from, to, 1 + step % 3);
                shard.apply(at, Command::pay(payment, Payee::Holds(pny()), Absence::default())).unwrap();
                entries.extend([from, to].map(|id| (at, shard.account(id).unwrap().unwrap())));
            }
            if step % 20 == 7 {
                archive_all(&mut shard, at, &mut files);
            }
        }
        // A rejection makes no entry.
        let mut reached = std::collections::BTreeSet::new();
        entries.retain(|(_, it)| it.sequence > 1 && reached.insert((it.id, it.sequence)));
        let (mut recalled, mut left) = (0, 0);
        for at in (1..=3000).rev().step_by(37).map(|step| Timestamp(NOW.0 + 30_000 * step)) {
            let (FindAnswer::Accounts(slice), _, reads) = find(&shard, &files, FindQuery::Accounts(scan(Some(at))))
            else {
                panic!()
            };
            assert!(slice.next.is_none() && reads < 16 * files.len());
            for Listed { account, past, .. } in slice.accounts.into_iter().filter(|it| !it.account.id.is_reserve()) {
                let newest = entries.iter().rfind(|(time, it)| it.id == account.id && *time < at);
                let (balance, sequence) = newest.map_or((100, 1), |(_, it)| (it.balance, it.sequence));
                assert!(
                    past.is_none_or(|it| it == Standing { balance, sequence }),
                    "{} at {at:?}: {past:?}",
                    account.id
                );
                *(if past.is_some() { &mut recalled } else { &mut left }) += 1;
            }
        }
        assert!(recalled > 2000 && left > 0, "{recalled} and {left}");
        let future = FindQuery::Account(accounts[0], Some(Timestamp(shard.present().date().0 + 1)));
        assert!(matches!(shard.find(&future, &mut 0), FindProgress::NotYet(_)));
    }
}

/// Sixteen files are read at once, which takes about 140 ms beside a real store. So a call's 5 s allow for under 600.
#[test]
#[should_panic(expected = "one slice reads")]
fn known_bug_1157_a_slice_of_past_balances_reads_no_more_than_a_call_has_time_for() {
    let accounts = Vec::from_iter((1..=40).map(AccountId::from));
    let (mut shard, mut files) = (funded(&accounts), Vec::new());
    shard.run(Command::BeginEra(1)).unwrap();
    for step in 1..=1000 {
        let (at, [from, to]) = (Timestamp(NOW.0 + 1000 * step), [step, step + 1].map(|it| accounts[it as usize % 40]));
        shard
            .apply(at, Command::pay(transfer(100 + step, from, to, 1), Payee::Holds(pny()), Absence::default()))
            .unwrap();
        archive_all(&mut shard, at, &mut files);
    }
    let (.., reads) = find(&shard, &files, FindQuery::Accounts(scan(Some(Timestamp(NOW.0 + 5000)))));
    assert!(reads < 600, "one slice reads {reads} parts of files");
}
