//! What no salvage can know. Each test has two histories that leave the same evidence, and asserts the most that is right in both.

use super::*;

#[test]
fn money_whose_debit_and_credit_are_both_destroyed_waits_in_the_loss_account_and_is_not_paid_again() {
    let [one, other] = [0, 1].map(|payee| {
        let (mut cluster, [card, payees @ ..]) = card_shop_and_bank(SUPPLY);
        cluster.split();
        cluster.keep(1, Provenance::Minority);
        let fare = transfer(100, card, payees[payee], 7);
        cluster.pay(0, fare.into());
        while cluster.groups[0].shard.receipts() > 0 {
            cluster.deliver(0, 1);
        }
        cluster.archive_all(0);
        cluster.files.clear();
        cluster.keep(0, Provenance::Majority);
        let Salvaged { ledger, report, .. } = cluster.salvage().unwrap();
        assert!(!report.unreadable.is_empty() && report.unexplained[&pny()] == 7, "{report:?}");
        let accounts = [card, payees[0], payees[1], AccountId::loss(pny())];
        assert_eq!(accounts.map(|id| ledger.owner(id).balance(id)), [3, 10, 10, 7]);

        let query = Query::Outcome { payer: card, id: fare.id };
        let mut progress = ledger.owner(card).search(query, Absence::default()).unwrap().unwrap();
        while let Progress::Unfinished(search) = progress {
            let excerpts = vec![Excerpt::GivenUp; search.wants().len()];
            progress = search.absorb(excerpts).unwrap();
        }
        assert!(matches!(progress, Progress::GivenUp(_)), "{progress:?}");
        Vec::from_iter(ledger.shards().iter().map(Shard::digest))
    });
    assert_eq!(one, other);
}

/// The card has 20. The payment took all that if it came first, and 16 if the fare did.
#[test]
fn an_amount_that_no_caller_has_kept_is_never_guessed() {
    let up_to = Instruction {
        transfer: transfer(2, under("0", 0), under("0", 1), 50),
        terms: Terms::default().with(Rules { up_to: true, ..Rules::default() }),
    };
    let (top_up, fare) =
        (payment(&transfer(3, under("0", 1), under("0", 0), 10).into()), from_the_card(4, 4, false, Rules::default()));
    let histories = [vec![payment(&up_to), top_up.clone(), fare.clone()], vec![fare, payment(&up_to), top_up]];
    let [mut one, other] = histories.map(|lost| paused_with_rebuilt(vec![], lost));
    assert_eq!(one.digest(), other.digest());
    assert_eq!(one.run(reinstating::listed(&up_to, Told::default())), Err(Refusal::AmountUntold));
}

/// Format 4 paid the shop 2 with fees of 3 and 4, and its credits do not say which was which. One payee can refund, and only once.
#[test]
fn the_largest_credit_of_format_4_is_taken_for_the_payment() {
    let originals = originals_of_a_rebuilt_sale(false, manners()[0]);
    assert_eq!(originals, [Original::Missing, Original::Paid(4.try_into().unwrap())]);
}

/// A rewind passes over what a consumer from `now` had begun after, up to this time. A payment of the tail that the archive has passed over in
/// its bucket was never committed, and is then news to every consumer. One in a bucket that no later file has reached may have been.
#[test]
fn a_minoritys_tail_counts_as_the_old_ledgers_as_far_as_the_archive_bears_it_out() {
    for (is_unarchived, is_overwritten) in [(false, false), (true, false), (true, true)] {
        let (mut cluster, [card, shop, bank]) = card_shop_and_bank(SUPPLY);
        cluster.archive_all(0);
        let applied = cluster.groups[0].log.len();
        (100..103).for_each(|id| cluster.pay(0, transfer(id, card, shop, 1).into()));
        let (mut tail, unanswered) = (cluster.groups[0].log[applied..].to_vec(), Timestamp(cluster.now.0 + 1));
        tail.extend(is_unarchived.then(|| (unanswered, payment(&transfer(103, bank, 1.into(), 1).into()))));
        cluster.now.0 += 10;
        if is_overwritten {
            let is_neighbour = |it: &AccountId| Prefix::of(bank.key(), DEPTH).contains(it.key()) && *it != bank;
            cluster.pay(0, transfer(105, (1000..).map(AccountId::from).find(is_neighbour).unwrap(), shop, 1).into());
        }
        cluster.pay(0, transfer(104, card, shop, 1).into());
        let replayed = cluster.now;
        cluster.archive_all(0);
        cluster.remnants.insert(0, (0, applied, tail, Provenance::Minority));

        let ledger = cluster.salvage().unwrap().ledger;
        let after_all = Timestamp(replayed.0 + 1);
        let ends = [card, shop, bank].map(|account| inherited_until(&ledger.shards()[0], account).date());
        assert_eq!(ends, [after_all, after_all, if is_overwritten { unanswered } else { after_all }]);
    }
}

fn inherited_until(shard: &Shard, account: AccountId) -> FeedTime {
    let keys = KeyRange { first: account.key(), last: Key(u64::MAX) };
    let stretch = Stretch { keys, since: FeedTime::START, until: FeedTime::START, head: None };
    match shard.read_feed(FeedQuery { cluster: 1, stretch, want: Want::Inherited }, 9, &mut 0) {
        FeedProgress::Done(FeedAnswer::Inherited { end, .. }) => end,
        _ => panic!("no answer"),
    }
}

#[test]
fn replayed_records_keep_their_eras_and_count_as_the_old_ledgers() {
    let (mut cluster, [card, shop, _]) = card_shop_and_bank(SUPPLY);
    cluster.archive_all(0);
    let applied = cluster.groups[0].log.len();
    // Another shard's clock has stepped back twice.
    cluster.now.0 += 10;
    cluster.pay(0, transfer(100, card, shop, 1).into());
    cluster.archive_all(0);
    cluster.commit(0, Command::BeginEra(3)).unwrap();
    cluster.pay(0, transfer(101, card, shop, 1).into());
    let paid = FeedTime::new(3, cluster.now);
    cluster.archive_all(0);
    cluster.remnants.insert(0, (0, applied, Vec::new(), Provenance::Minority));
    assert_eq!(inherited_until(&cluster.salvage().unwrap().ledger.shards()[0], card), paid.next());
}
