use ledger::*;

use crate::support::*;

/// A call that has just probed the shard.
fn call(shard: &Shard, account: AccountId, nonce: u64) -> Command {
    Command::OpenAs { account, currency: pny(), opener: Opener { nonce, since: shard.opener_count(account.key()) } }
}

fn created(created: bool) -> Result<Applied, Refusal> {
    Ok(Applied::Opened { created })
}

#[test]
fn every_attempt_of_the_call_that_opened_an_account_is_told_so_and_no_rival_is() {
    let (account, mut shard) = (under("", 0), funded(&[]));
    let [winner, rival] = [7, 8].map(|nonce| call(&shard, account, nonce));
    let issue = |nonce| {
        let opener = Opener { nonce, since: 0 };
        Command::IssueAs { currency: "EUR".parse().unwrap(), supply: Amount::MAX, opener }
    };
    for _ in 0..2 {
        assert_eq!([&winner, &rival].map(|it| shard.run(it.clone())), [created(true), created(false)]);
        assert_eq!([9, 10].map(|nonce| shard.run(issue(nonce))), [created(true), created(false)]);
    }
    assert_eq!(shard.run(Command::Open { account, currency: pny() }), created(false));
}

#[test]
fn a_bucket_that_may_have_forgotten_a_call_says_so() {
    let (account, mut shard) = (under("0000", 0), funded(&[]));
    let [winner, rival] = [0, 1].map(|nonce| call(&shard, account, nonce));
    assert_eq!(shard.run(winner.clone()), created(true));
    for nth in 1..=MAX_OPENERS {
        assert_eq!([&winner, &rival].map(|it| shard.run(it.clone())), [created(true), created(false)]);
        assert_eq!(shard.run(call(&shard, under("0000", nth), 100 + nth as u64)), created(true));
    }
    assert_eq!([winner, rival].map(|it| shard.run(it)), [const { Err(Refusal::OpenerForgotten) }; 2]);
    assert_eq!(shard.run(call(&shard, account, 2)), created(false));
}

#[test]
fn an_opener_at_any_moment_of_a_copy_moves_with_its_account() {
    let accounts = Vec::from_iter((0..8).map(|nth| under("11", nth)));
    for steps in 0..30 {
        let mut giver = funded(&[]);
        let calls = Vec::from_iter((0..).zip(&accounts).map(|(nonce, &account)| call(&giver, account, nonce)));
        let assert_remembers = |shard: &mut Shard| {
            for (call, &account) in calls.iter().zip(&accounts) {
                assert!(shard.account(account).unwrap().is_some());
                assert_eq!(shard.run(call.clone()), created(true), "after {steps} steps");
            }
        };
        calls[..4].iter().for_each(|call| _ = giver.run(call.clone()).unwrap());
        let (_, mut receiver) = begin_split(&mut giver, 2);
        (0..steps).for_each(|_| _ = giver.pack(1));
        calls[4..].iter().for_each(|call| _ = giver.run(call.clone()).unwrap());
        finish(&mut giver, &mut receiver);
        giver.step(Step::Discard(receiver.marker().unwrap())).unwrap();
        assert_remembers(&mut receiver);

        merge(receiver, &mut giver);
        let (copy, mut restore) = (giver.start_copy(), Restore::new(DEPTH, SECRET));
        let mut slices = std::iter::repeat_with(|| giver.next_slice(copy, 1 + steps));
        assert_remembers(&mut slices.find_map(|slice| restore.absorb(&slice.contents).unwrap()).unwrap());
    }
}
