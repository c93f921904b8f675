//! The client on real sockets, against a node that says what each test needs and a real one seldom would.

use std::{
    cmp::Reverse,
    collections::{HashMap, HashSet},
    sync::{
        Arc, Mutex,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use pennyrail_client::{
    Bulk, BulkError, Client, Commit, ConnectError, Credentials, Error, PayError, Refill, Unknown, Wait, new_transfer_id,
};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
};
use types::{
    Account, AccountId, Amount, Entry, Fact, Instruction, Key, Outcome, Page, Query, QueryResult, ReceiptId, Record,
    Rejection, SetFrozen, Stream, Timestamp, Transfer, TransferId,
};
use wire::{Addr, Answer, DataOp, Denial, Hello, Op, Request, Response, Unavailable};

/// Starts a node that answers by `script`, last request first. It hangs up when the script has no answer.
async fn node(script: impl FnMut(Op) -> Option<Answer> + Send + 'static) -> Addr {
    let script = Arc::new(Mutex::new(script));
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let addr = listener.local_addr().unwrap().to_string().as_str().into();
    tokio::spawn(async move {
        while let Ok((stream, _)) = listener.accept().await {
            let script = script.clone();
            tokio::spawn(serve(stream, move |op| script.lock().unwrap()(op)));
        }
    });
    addr
}

async fn serve(mut stream: TcpStream, mut script: impl FnMut(Op) -> Option<Answer>) -> Option<()> {
    const LIMIT: usize = 1 << 20;
    assert_eq!(wire::decode(&mut &frame(&mut stream).await?[..], LIMIT), Ok(Some(Hello::Client("".into()))));
    loop {
        let requests: Vec<Request> = wire::decode(&mut &frame(&mut stream).await?[..], LIMIT).unwrap().unwrap();
        let respond = |Request { id, op, .. }| {
            Some(Response::new(id, if op == Op::Data(DataOp::Cluster) { Answer::Cluster(None) } else { script(op)? }))
        };
        let mut bytes = Vec::new();
        wire::encode(&requests.into_iter().rev().map(respond).collect::<Option<Vec<_>>>()?, &mut bytes);
        stream.write_all(&bytes).await.ok()?;
    }
}

async fn frame(stream: &mut TcpStream) -> Option<Vec<u8>> {
    let length = stream.read_u32_le().await.ok()?;
    let mut frame = length.to_le_bytes().to_vec();
    frame.resize(4 + length as usize, 0);
    stream.read_exact(&mut frame[4..]).await.ok()?;
    Some(frame)
}

fn transfer(amount: u64) -> Transfer {
    Transfer { id: new_transfer_id(), from: 1.into(), to: 2.into(), amount: amount.try_into().unwrap() }
}

fn committed(balance: u64, receipt: Option<u64>) -> Option<Answer> {
    let receipt = receipt.map(|number| ReceiptId { stream: Stream(Key(0)), number });
    Some(Answer::Paid { outcome: Outcome::Committed { sequence: 1, balance, receipt }, replayed: false })
}

#[tokio::test]
async fn a_broken_connection_is_opened_again_for_the_same_transfer() {
    let (sent, mut attempts) = (transfer(5), 0);
    let node = node(move |op| {
        assert_eq!(op, Op::Data(DataOp::Pay(sent)));
        attempts += 1;
        committed(attempts, None).filter(|_| attempts == 3)
    });
    let commit = Client::new(vec![node.await], Credentials::default()).transfer(sent, Wait::Settled).await.unwrap();
    assert_eq!((commit.balance, commit.settled), (Some(3), true));
}

/// Bug 2331. A copy that arrived after the account's opening would make the pocket, though the call had been refused.
#[tokio::test]
async fn no_pocket_is_asked_of_an_account_that_is_missing() {
    let was_asked = Arc::new(AtomicBool::new(false));
    let shared = was_asked.clone();
    let node = node(move |op| match op {
        Op::Data(DataOp::Find(_)) => Some(Answer::Find(types::FindAnswer::LabelsVersion(None).into())),
        op => {
            shared.fetch_or(matches!(op, Op::Data(DataOp::MakePocket { .. })), Relaxed);
            Some(Answer::Account(None))
        }
    });
    let made =
        Client::new(vec![node.await], Credentials::default()).make_pocket(1.into(), "promo".parse().unwrap()).await;
    assert_eq!((made, was_asked.load(Relaxed)), (Ok(None), false));
}

#[tokio::test]
async fn a_batch_too_big_for_one_frame_keeps_its_order() {
    let node = node(|op| match op {
        Op::Data(DataOp::Pay(transfer)) => committed(transfer.amount.get(), None),
        _ => None,
    });
    let transfers: Vec<_> = (1..=60_000).map(transfer).collect();
    let outcomes =
        Client::new(vec![node.await], Credentials::default()).transfer_batch(&transfers, Wait::Committed).await;
    assert!(outcomes.into_iter().map(|outcome| outcome.unwrap().balance.unwrap()).eq(1..=60_000));
}

#[tokio::test]
async fn a_late_credit_leaves_a_transfer_committed() {
    let node = node(|op| match op {
        Op::Data(DataOp::Pay(transfer)) => committed(0, Some(transfer.amount.get())),
        Op::Data(DataOp::AwaitCredit { receipt, .. }) if receipt.number == 2 => Some(Answer::Done),
        _ => Some(Answer::Retry(Unavailable::NotCredited)),
    });
    let client = Client::new(vec![node.await], Credentials::default()).with_settle_timeout(Duration::from_millis(500));
    let outcomes = client.transfer_batch(&[transfer(1), transfer(2)], Wait::Settled).await;
    assert!(matches!(outcomes[..], [Ok(Commit { settled: false, .. }), Ok(Commit { settled: true, .. })]));
}

#[tokio::test]
async fn nothing_but_an_outcome_is_taken_for_a_rejection() {
    for (answer, why) in [
        (None, Unknown::Silence),
        (Some(Answer::Retry(Unavailable::NoOwner)), Unknown::Unavailable(Unavailable::NoOwner)),
        (Some(Answer::Conflict("busy".into())), Unknown::Misunderstood),
        (Some(Answer::Done), Unknown::Misunderstood),
    ] {
        let client = Client::new(vec![node(move |_| answer.clone()).await], Credentials::default())
            .with_timeout(Duration::from_millis(500));
        assert_eq!(client.transfer(transfer(5), Wait::Committed).await, Err(PayError::Unknown(why)));
    }
}

#[tokio::test]
async fn a_change_is_not_called_denied_after_an_attempt_that_may_have_made_it() {
    for (losses, error) in [(0, Error::Denied(Denial::Revoked)), (1, Unknown::Denied(Denial::Revoked).into())] {
        let client = async || {
            let mut answers = vec![None; losses].into_iter();
            let node = node(move |op| match op {
                Op::Data(DataOp::ReadHold { .. }) => Some(Answer::HoldIsOpen),
                Op::Data(DataOp::ProbeFrozen(_)) => Some(Answer::OtherVersion(0)),
                Op::Data(DataOp::ProbeOpen { .. }) => Some(Answer::NotOpen { since: Some(Default::default()) }),
                Op::Data(DataOp::WhoLeads { .. }) => Some(Answer::Done),
                _ => answers.next().unwrap_or(Some(Answer::Denied(Denial::Revoked))),
            });
            Client::new(vec![node.await], Credentials::default())
        };
        assert_eq!(client().await.release_hold(1.into(), new_transfer_id()).await, Err(error.clone()));
        assert_eq!(client().await.set_frozen(1.into(), true, 0).await, Err(error.clone()));
        assert_eq!(client().await.open(1.into(), "PNY".parse().unwrap()).await, Err(error));
    }
}

#[tokio::test]
async fn a_conflict_is_not_reported_as_a_rejection_since_its_key_may_have_paid() {
    let outcome = Outcome::Rejected(Rejection::IdempotencyConflict);
    let node = node(move |_| Some(Answer::Paid { outcome, replayed: false })).await;
    let outcome = Client::new(vec![node], Credentials::default()).transfer(transfer(5), Wait::Committed).await;
    assert_eq!(outcome, Err(PayError::Conflict));
}

#[tokio::test]
async fn a_call_behind_a_full_client_of_patient_ones_still_ends() {
    let node = node(|_| Some(Answer::Retry(Unavailable::Overloaded)));
    let client = Client::new(vec![node.await], Credentials::default());
    let (patient, hasty) = (client.with_timeout(Duration::MAX), client.with_timeout(Duration::from_millis(100)));
    let transfers: Vec<_> = (1..=60_000).map(transfer).collect();
    tokio::select! {
        biased;
        _ = patient.transfer_batch(&transfers, Wait::Committed) => panic!("the node gives no outcome"),
        outcome = hasty.transfer(transfer(5), Wait::Committed) => {
            assert_eq!(outcome, Err(PayError::Unknown(Unknown::Unavailable(Unavailable::Overloaded))));
        }
        () = tokio::time::sleep(Duration::from_secs(20)) => panic!("the call outlasted its timeout"),
    }
}

#[tokio::test]
async fn a_call_that_was_given_up_in_the_queue_is_never_sent() {
    let (stale, has_room) = (transfer(5), Arc::new(AtomicBool::new(false)));
    let (sent, mut seen) = tokio::sync::mpsc::unbounded_channel();
    let is_open = has_room.clone();
    let node = node(move |op| {
        if op == Op::Data(DataOp::Pay(stale)) {
            sent.send(()).unwrap();
        }
        if is_open.load(Relaxed) { committed(1, None) } else { Some(Answer::Retry(Unavailable::TooFast)) }
    });
    let patient = Client::new(vec![node.await], Credentials::default()).with_timeout(Duration::MAX);
    let transfers: Vec<_> = (1..=60_000).map(transfer).collect();
    tokio::join!(biased; patient.transfer_batch(&transfers, Wait::Committed), async {
        patient.with_timeout(Duration::from_millis(100)).transfer(stale, Wait::Committed).await.unwrap_err();
        has_room.store(true, Relaxed);
    });
    patient.transfer(transfer(6), Wait::Committed).await.unwrap();
    assert!(seen.try_recv().is_err());
}

#[tokio::test]
async fn connecting_skips_a_dead_seed_and_names_it_if_there_is_no_other() {
    let (dead, alive) = (Addr::from("127.0.0.1:1"), node(|_| Some(Answer::Routes(Vec::new()))).await);
    assert!(Client::connect(vec![dead.clone(), alive], Credentials::default()).await.is_ok());
    let refusal = Client::connect(vec![dead.clone()], Credentials::default()).await;
    assert!(matches!(refusal, Err(ConnectError::Unreachable { node, .. }) if node == dead));
}

#[tokio::test]
async fn a_load_funds_each_new_account_once() {
    let funded = Arc::new(Mutex::new(HashSet::new()));
    let node = node({
        let funded = funded.clone();
        move |op| match op {
            Op::Data(DataOp::Open { account, .. } | DataOp::ProbeOpen { account, .. }) => {
                Some(Answer::Opened { created: u128::from(account) >= 200 })
            }
            Op::Data(DataOp::Read(id)) if u128::from(id) < 200 => {
                let (currency, sequence) = ("PNY".parse().unwrap(), u64::from(u128::from(id) < 100));
                Some(Answer::Account(Some(Account::new(id, currency, 0, sequence))))
            }
            Op::Data(DataOp::Read(id)) => {
                let reserve = Account::new(id, "PNY".parse().unwrap(), 2900 * 7, 1);
                Some(Answer::Account(id.is_reserve().then_some(reserve)))
            }
            Op::Data(DataOp::Pay(Transfer { to, .. })) if u128::from(to) >= 3000 => committed(0, None),
            Op::Data(DataOp::Pay(Transfer { id, to, .. })) => {
                funded.lock().unwrap().insert((u128::from(to), id));
                committed(0, None)
            }
            Op::Data(DataOp::Search(_)) => Some(Answer::Found(QueryResult::Outcome(None))),
            _ => Some(Answer::Done),
        }
    });
    let bulk = Bulk { accounts: 0..3000, currency: "PNY".parse().unwrap(), balance: Amount::try_from(7).ok() };
    let mut done = 0;
    Client::new(vec![node.await], Credentials::default()).load(bulk, |accounts| done = accounts).await.unwrap();

    let mut funded: Vec<u128> = funded.lock().unwrap().iter().map(|(account, _)| *account).collect();
    funded.sort();
    assert_eq!((done, funded), (3000, (100..3000).collect()));
}

#[tokio::test]
async fn a_refill_whose_credits_do_not_arrive_is_no_success() {
    let node = node(|op| match op {
        Op::Data(DataOp::Read(id)) => Some(Answer::Account(Some(Account::new(id, "PNY".parse().unwrap(), 10, 1)))),
        Op::Data(DataOp::Pay(_)) => committed(0, Some(1)),
        _ => Some(Answer::Retry(Unavailable::NotCredited)),
    });
    let client = Client::new(vec![node.await], Credentials::default()).with_timeout(Duration::from_secs(2));
    let refill = client.refill_cashiers("PNY".parse().unwrap(), 1000).await;
    assert!(matches!(refill, Err(pennyrail_client::Error::Unknown(_))), "{refill:?}");
}

/// Gives the cashiers' balances after two refills, each of which waits for the other once it has made `meeting` payments.
async fn refill_twice_at_once(held: u64, balance: u64, meeting: usize) -> HashSet<u64> {
    let currency = "PNY".parse().unwrap();
    let funds = AccountId::cashiers(currency).map(|id| (id, held)).chain([(AccountId::reserve(currency), 1 << 40)]);
    let accounts = funds.map(|(id, balance)| (id, Account::new(id, currency, balance, 1))).collect();
    let ledger = Arc::new(Mutex::new(SlowLedger { accounts, ..Default::default() }));
    let arrived = Arc::new([(); 2].map(|()| AtomicBool::new(false)));
    let refill = async |own: usize| {
        let (ledger, arrived, mut paid) = (ledger.clone(), arrived.clone(), HashSet::new());
        let node = node(move |op| {
            if let Op::Data(DataOp::Pay(transfer)) = op {
                if paid.len() >= meeting {
                    arrived[own].store(true, Relaxed);
                    if !arrived[1 - own].load(Relaxed) {
                        return Some(Answer::Retry(Unavailable::Crowded));
                    }
                }
                paid.insert(transfer.id);
            }
            Some(ledger.lock().unwrap().answer(op))
        });
        let client = Client::new(vec![node.await], Credentials::default()).with_timeout(Duration::from_secs(60));
        // One that gives way says so, and is run again.
        while let Err(error) = client.refill_cashiers(currency, balance).await {
            assert!(matches!(error, pennyrail_client::Error::Conflict(_)), "{error}");
        }
    };
    tokio::join!(refill(0), refill(1));
    let ledger = ledger.lock().unwrap();
    AccountId::cashiers(currency).map(|id| ledger.accounts[&id].balance).collect()
}

#[tokio::test]
async fn refills_that_run_at_once_leave_each_cashier_with_the_balance() {
    // They meet as they return money, or as they draw it after the first payments of 1.
    for (held, balance, meeting) in [(1000, 600, 0), (10, 600, AccountId::CASHIERS as usize)] {
        assert_eq!(refill_twice_at_once(held, balance, meeting).await, [balance].into(), "from {held}");
    }
}

/// Refills to 600. Just after each read of one cashier `other` pays it 5, or if it may, takes 5 from it when it is over that.
async fn refill_beside(other: AccountId, may_take: bool) -> Result<Refill, pennyrail_client::Error> {
    let currency = "PNY".parse().unwrap();
    let (reserve, busy) = (AccountId::reserve(currency), AccountId::cashier(currency, 1.into()));
    let funds = AccountId::cashiers(currency).map(|id| (id, 600)).chain([(other, 1000), (reserve, 1 << 40)]);
    let accounts = funds.map(|(id, balance)| (id, Account::new(id, currency, balance, 1))).collect();
    let mut ledger = SlowLedger { accounts, ..Default::default() };
    let node = node(move |op| {
        let (is_read, answer) = (op == Op::Data(DataOp::Read(busy)), ledger.answer(op));
        if is_read {
            let takes = may_take && ledger.accounts[&busy].balance > 600;
            let (from, to) = if takes { (busy, other) } else { (other, busy) };
            ledger.pay(Transfer { from, to, ..transfer(5) });
            ledger.credit(ledger.credits.len() - 1);
        }
        Some(answer)
    });
    let client = Client::new(vec![node.await], Credentials::default()).with_timeout(Duration::from_secs(60));
    client.refill_cashiers(currency, 600).await
}

#[tokio::test]
async fn customers_who_pay_a_cashier_do_not_make_a_refill_fail() {
    assert_eq!(refill_beside(1.into(), false).await, Ok(Refill { lowest: 600, drawn: 0, returned: 5 }));
    refill_beside(1.into(), true).await.unwrap();
}

#[tokio::test]
async fn a_refill_that_another_keeps_undoing_is_no_success() {
    let refill = refill_beside(AccountId::reserve("PNY".parse().unwrap()), true).await;
    assert!(matches!(refill, Err(pennyrail_client::Error::Conflict(_))), "{refill:?}");
}

/// A ledger that is as slow as it may be: a credit arrives only once somebody waits for it.
#[derive(Default)]
struct SlowLedger {
    accounts: HashMap<AccountId, Account>,
    records: HashMap<(AccountId, TransferId), Record>,
    /// By the number of the receipt. Those that have arrived are `None`.
    credits: Vec<Option<Transfer>>,
    /// The payees' records of the credits that have arrived.
    credited: Vec<Record>,
    /// Payments that were sent, and are held up in the network.
    delayed: Vec<Transfer>,
}

impl SlowLedger {
    fn answer(&mut self, op: Op) -> Answer {
        match op {
            Op::Data(DataOp::Open { account, currency } | DataOp::ProbeOpen { account, currency }) => {
                let created = !self.accounts.contains_key(&account);
                self.accounts.entry(account).or_insert(Account::new(account, currency, 0, 0));
                Answer::Opened { created }
            }
            Op::Data(DataOp::Read(id)) => Answer::Account(self.accounts.get(&id).copied()),
            Op::Data(DataOp::Search(Query::Outcome { payer, id })) => {
                Answer::Found(QueryResult::Outcome(self.records.get(&(payer, id)).cloned().map(Box::new)))
            }
            Op::Data(DataOp::Search(Query::Statement { account, .. })) => {
                let debits = self.records.values().filter(|it| it.transfer.from == account && it.entry().is_some());
                let credits = self.credited.iter().filter(|it| it.transfer.to == account);
                let mut entries = Vec::from_iter(debits.chain(credits).cloned());
                entries.sort_by_key(|it| Reverse(it.entry().map(|entry| entry.sequence)));
                Answer::Found(QueryResult::Statement(Some(Page { entries, next: None })))
            }
            Op::Data(DataOp::Pay(transfer)) => self.pay(transfer),
            // No hold is ever open.
            Op::Data(DataOp::PayWith(capture)) => {
                let Instruction { transfer, terms } = *capture;
                let rejected = Record::new(Timestamp(0), transfer, Fact::Rejected(Rejection::HoldNotOpen));
                let key = (transfer.from, transfer.id);
                let first = self.records.entry(key).or_insert(Record { terms: terms.boxed(), ..rejected });
                let (outcome, replayed) = first.answer(&transfer, &terms);
                Answer::Paid { outcome, replayed }
            }
            Op::Data(DataOp::ProbeFrozen(probe)) => Answer::OtherVersion(self.accounts[&probe.account].version),
            Op::Data(DataOp::SetFrozen(SetFrozen { account, frozen, version, .. })) => {
                let account = self.accounts.get_mut(&account).unwrap();
                if account.version != version {
                    return Answer::OtherVersion(account.version);
                }
                (account.frozen, account.version) = (frozen, version + 1);
                Answer::Account(Some(*account))
            }
            Op::Data(DataOp::AwaitCredit { receipt, .. }) => {
                self.credit(receipt.number as usize);
                Answer::Done
            }
            _ => Answer::Done,
        }
    }

    fn pay(&mut self, transfer: Transfer) -> Answer {
        let replayed = self.records.contains_key(&(transfer.from, transfer.id));
        let record = self.records.entry((transfer.from, transfer.id)).or_insert_with(|| {
            let payer = self.accounts.get_mut(&transfer.from).unwrap();
            let Account { currency, sequence, balance, .. } = *payer;
            let Some(balance) = balance.checked_sub(transfer.amount.get()) else {
                let rejection = Rejection::InsufficientFunds { sequence, balance };
                return Record::new(Timestamp(0), transfer, Fact::Rejected(rejection));
            };
            (payer.balance, payer.sequence) = (balance, sequence + 1);
            let receipt = ReceiptId { stream: Stream(transfer.from.key()), number: self.credits.len() as u64 };
            self.credits.push(Some(transfer));
            let entry = Entry { currency, sequence: sequence + 1, balance };
            Record::new(Timestamp(0), transfer, Fact::Debited(entry, Some(receipt)))
        });
        let outcome = match record.fact {
            _ if record.transfer != transfer || record.terms.is_some() => {
                Outcome::Rejected(Rejection::IdempotencyConflict)
            }
            Fact::Debited(Entry { sequence, balance, .. }, receipt) => {
                Outcome::Committed { sequence, balance, receipt }
            }
            Fact::Rejected(rejection) => Outcome::Rejected(rejection),
            other => unreachable!("a payer's record is {other:?}"),
        };
        Answer::Paid { outcome, replayed }
    }

    fn credit(&mut self, number: usize) {
        if let Some(transfer @ Transfer { to, amount, .. }) = self.credits[number].take() {
            let payee = self.accounts.get_mut(&to).unwrap();
            (payee.balance, payee.sequence) = (payee.balance + amount.get(), payee.sequence + 1);
            let entry = Entry { currency: payee.currency, sequence: payee.sequence, balance: payee.balance };
            self.credited.push(Record::new(Timestamp(0), transfer, Fact::Credited(entry)));
        }
    }

    fn end_delays(&mut self) {
        std::mem::take(&mut self.delayed).into_iter().for_each(|transfer| _ = self.pay(transfer));
    }
}

/// The first run gets no answer from its `cut`th payment on, and those payments arrive just before the second run's `late`th.
/// Gives the accounts that hold money, once everything has arrived.
async fn load_twice(cut: usize, late: usize, first_again: u64, supply: u64) -> HashMap<AccountId, u64> {
    let currency = "PNY".parse().unwrap();
    let reserve = Account::new(AccountId::reserve(currency), currency, supply, 1);
    let ledger = Arc::new(Mutex::new(SlowLedger { accounts: [(reserve.id, reserve)].into(), ..Default::default() }));
    for (is_first, accounts) in [(true, 1..5), (false, first_again..5)] {
        let (ledger, mut payments) = (ledger.clone(), 0);
        let node = node(move |op| {
            let mut ledger = ledger.lock().unwrap();
            if let Op::Data(DataOp::Pay(transfer)) = op {
                payments += 1;
                if is_first && payments >= cut {
                    ledger.delayed.push(transfer);
                    return Some(Answer::Invalid("interrupted".into()));
                } else if !is_first && payments == late {
                    ledger.end_delays();
                }
            }
            Some(ledger.answer(op))
        });
        let bulk = Bulk { accounts, currency, balance: Amount::try_from(7).ok() };
        let loaded = Client::new(vec![node.await], Credentials::default()).load(bulk, |_| {}).await;
        assert!(is_first || loaded.is_ok(), "{loaded:?}");
    }
    let mut ledger = ledger.lock().unwrap();
    ledger.end_delays();
    (0..ledger.credits.len()).for_each(|number| ledger.credit(number));
    ledger.accounts.values().filter(|it| it.balance > 0).map(|it| (it.id, it.balance)).collect()
}

/// A whole run makes 9 payments. The second run may also name more accounts than the first.
#[tokio::test]
#[ignore = "long"]
async fn a_load_that_is_run_again_funds_each_account_once_however_late_its_first_payments_arrive() {
    for first_again in [1, 0] {
        let mut expected = HashMap::from_iter((first_again..5).map(|number| (u128::from(number).into(), 7)));
        expected.insert(AccountId::reserve("PNY".parse().unwrap()), 100 - 7 * (5 - first_again));
        for cut in 1..=10 {
            for late in 1..=16 {
                assert_eq!(load_twice(cut, late, first_again, 100).await, expected, "cut at {cut}, late at {late}");
            }
        }
    }
}

#[tokio::test]
async fn a_load_that_is_run_again_needs_no_money_for_the_accounts_that_late_payments_have_funded() {
    let expected = HashMap::from_iter((1..5).map(|number| (AccountId::from(number), 7)));
    for cut in 1..=10 {
        for late in 1..=3 {
            assert_eq!(load_twice(cut, late, 1, 4 * 7).await, expected, "cut at {cut}, late at {late}");
        }
    }
}

/// Loads four accounts with 7 each. Just before each payment that `is_robbed` picks, 7 are taken from its payer for an account
/// that the load does not name, under `key`'s result for that account. Gives what the reserve has lost, too.
async fn load_beside_a_thief(
    is_robbed: fn(Transfer) -> bool,
    key: fn(u64) -> TransferId,
) -> (Result<(), BulkError>, u64) {
    const SUPPLY: u64 = 1 << 20;
    let currency = "PNY".parse().unwrap();
    let reserve = Account::new(AccountId::reserve(currency), currency, SUPPLY, 1);
    let ledger = Arc::new(Mutex::new(SlowLedger { accounts: [(reserve.id, reserve)].into(), ..Default::default() }));
    let (shared, mut thief) = (ledger.clone(), 1000);
    let node = node(move |op| {
        let mut ledger = shared.lock().unwrap();
        if let Op::Data(DataOp::Pay(payment)) = op
            && is_robbed(payment)
        {
            thief += 1;
            ledger.pay(Transfer { id: key(thief), from: payment.from, to: u128::from(thief).into(), ..transfer(7) });
        }
        Some(ledger.answer(op))
    });
    let bulk = Bulk { accounts: 1..5, currency, balance: Amount::try_from(7).ok() };
    let client = Client::new(vec![node.await], Credentials::default());
    let loaded = tokio::time::timeout(Duration::from_secs(60), client.load(bulk, |_| {})).await;
    (loaded.expect("the load went on drawing"), SUPPLY - ledger.lock().unwrap().accounts[&reserve.id].balance)
}

/// The thief strikes as the accounts are funded, or as the first distributor pays the others.
#[tokio::test]
async fn a_load_that_is_robbed_says_so_and_does_not_draw_again() {
    let moments: [fn(Transfer) -> bool; 2] =
        [|it| u128::from(it.to) < 5, |it| !it.from.is_reserve() && !it.to.is_reserve() && u128::from(it.to) >= 5];
    for is_robbed in moments {
        let (loaded, lost) = load_beside_a_thief(is_robbed, |_| new_transfer_id()).await;
        assert!(matches!(loaded, Err(BulkError::Leak(_))) && lost <= 4 * 7, "{loaded:?}, and {lost} lost");
    }
}

#[tokio::test]
async fn a_load_whose_money_is_always_taken_by_others_ends() {
    let (loaded, _) = load_beside_a_thief(|it| it.to == 1.into(), |payee| TransferId::new(Timestamp(payee), 0)).await;
    assert!(matches!(loaded, Err(BulkError::Contended)), "{loaded:?}");
}

/// A customer pays 1 to each distributor that exists, whenever that is read.
#[tokio::test]
async fn a_load_ends_though_a_customer_keeps_paying_its_distributors() {
    let currency = "PNY".parse().unwrap();
    let (reserve, customer) = (AccountId::reserve(currency), AccountId::from(1000));
    let accounts =
        [(reserve, 4 * 7), (customer, 1 << 40)].map(|(id, funds)| (id, Account::new(id, currency, funds, 1)));
    let ledger = Arc::new(Mutex::new(SlowLedger { accounts: accounts.into(), ..Default::default() }));
    let shared = ledger.clone();
    let node = node(move |op| {
        let mut ledger = shared.lock().unwrap();
        if let Op::Data(DataOp::Read(to)) = op
            && to.serves_reserve()
            && !to.is_reserve()
            && ledger.accounts.contains_key(&to)
        {
            ledger.pay(Transfer { from: customer, to, ..transfer(1) });
            let last = ledger.credits.len() - 1;
            ledger.credit(last);
        }
        Some(ledger.answer(op))
    });
    let client = Client::new(vec![node.await], Credentials::default());
    let load = async |accounts, balance| {
        let bulk = Bulk { accounts, currency, balance: Amount::try_from(balance).ok() };
        tokio::time::timeout(Duration::from_secs(60), client.load(bulk, |_| {})).await.expect("the load did not end")
    };
    load(1..5, 7).await.unwrap();
    assert!((1..5).all(|number| balance_in_the_end(&ledger, Vec::new(), number.into()) == 7));
    assert!(matches!(load(5..6, 1 << 41).await, Err(BulkError::ReserveEmpty(_))));
}

/// The credits to one cashier are held up. They arrive in order, as a stream's do.
#[tokio::test]
async fn a_refill_that_is_repeated_while_credits_are_held_up_draws_their_money_once() {
    const SUPPLY: u64 = 1 << 20;
    let currency = "PNY".parse().unwrap();
    let (reserve, cashiers) = (AccountId::reserve(currency), Vec::from_iter(AccountId::cashiers(currency)));
    let accounts = [(reserve, Account::new(reserve, currency, SUPPLY, 1))].into();
    let ledger = Arc::new(Mutex::new(SlowLedger { accounts, ..Default::default() }));
    let (is_cut, cut_off) = (Arc::new(AtomicBool::new(true)), cashiers[0]);
    let node = node({
        let (ledger, is_cut) = (ledger.clone(), is_cut.clone());
        move |op| {
            let mut ledger = ledger.lock().unwrap();
            match op {
                Op::Data(DataOp::AwaitCredit { payee, .. }) if payee == cut_off && is_cut.load(Relaxed) => {
                    return Some(Answer::Invalid("cut off".into()));
                }
                Op::Data(DataOp::AwaitCredit { payee, receipt }) if payee == cut_off => {
                    (0..receipt.number as usize).for_each(|number| ledger.credit(number));
                }
                _ => {}
            }
            Some(ledger.answer(op))
        }
    });
    let client = Client::new(vec![node.await], Credentials::default()).with_timeout(Duration::from_secs(60));
    let balance = |id| ledger.lock().unwrap().accounts[&id].balance;
    for level in [90, 90, 100] {
        assert!(client.refill_cashiers(currency, level).await.is_err());
        assert!(cashiers[1..].iter().all(|&cashier| balance(cashier) == level));
    }
    assert!(SUPPLY - balance(reserve) <= 1024 * 100, "a cashier's money was drawn twice");
    is_cut.store(false, Relaxed);
    client.refill_cashiers(currency, 100).await.unwrap();
    assert_eq!((balance(cut_off), balance(reserve)), (100, SUPPLY - 1024 * 100));
}

/// Cashiers that hold 600 each, but for one that holds `held`. Gives that one too.
fn cashiers_at_600(held: u64, reserve: u64) -> (Arc<Mutex<SlowLedger>>, AccountId) {
    let currency = "PNY".parse().unwrap();
    let odd = AccountId::cashier(currency, 1.into());
    let funds = AccountId::cashiers(currency).map(|id| (id, if id == odd { held } else { 600 }));
    let funds = funds.chain([(AccountId::reserve(currency), reserve)]);
    let accounts = funds.map(|(id, balance)| (id, Account::new(id, currency, balance, 1))).collect();
    (Arc::new(Mutex::new(SlowLedger { accounts, ..Default::default() })), odd)
}

/// Refills to 600. `intercept` may answer a request in the ledger's place.
async fn refill_through(
    ledger: &Arc<Mutex<SlowLedger>>,
    mut intercept: impl FnMut(&Op, &mut SlowLedger) -> Option<Answer> + Send + 'static,
) -> Result<Refill, pennyrail_client::Error> {
    let ledger = ledger.clone();
    let node = node(move |op| {
        let mut ledger = ledger.lock().unwrap();
        Some(intercept(&op, &mut ledger).unwrap_or_else(|| ledger.answer(op)))
    });
    let client = Client::new(vec![node.await], Credentials::default()).with_timeout(Duration::from_secs(60));
    client.refill_cashiers("PNY".parse().unwrap(), 600).await
}

fn is_change(op: &Op) -> bool {
    op.payment().is_some() || matches!(op, Op::Data(DataOp::SetFrozen(_)))
}

/// Holds up the `cut`th change of a refill and all after it, and gives those.
async fn cut_refill(ledger: &Arc<Mutex<SlowLedger>>, cut: usize) -> Vec<Op> {
    let (delayed, mut changes) = (Arc::new(Mutex::new(Vec::new())), 0);
    let network = delayed.clone();
    let intercept = move |op: &Op, _: &mut SlowLedger| {
        changes += usize::from(is_change(op));
        (is_change(op) && changes >= cut).then(|| {
            network.lock().unwrap().push(op.clone());
            Answer::Invalid("interrupted".into())
        })
    };
    _ = refill_through(ledger, intercept).await;
    std::mem::take(&mut delayed.lock().unwrap())
}

fn balance_in_the_end(ledger: &Arc<Mutex<SlowLedger>>, delayed: Vec<Op>, id: AccountId) -> u64 {
    let mut ledger = ledger.lock().unwrap();
    delayed.into_iter().for_each(|op| _ = ledger.answer(op));
    (0..ledger.credits.len()).for_each(|number| ledger.credit(number));
    ledger.accounts[&id].balance
}

/// A whole run makes 6 changes at most. What was held up arrives before one of the repeat's first changes, or after it all.
#[tokio::test]
async fn a_refill_that_is_run_again_leaves_the_balance_however_late_its_first_payments_arrive() {
    for (held, cut) in [1200, 100].into_iter().flat_map(|held| (1..=6).map(move |cut| (held, cut))) {
        for late in [usize::MAX, 3, 5] {
            let (ledger, odd) = cashiers_at_600(held, 10_000);
            let delayed = cut_refill(&ledger, cut).await;
            let (mut meanwhile, mut changes) = (delayed.clone(), 0);
            let intercept = move |op: &Op, ledger: &mut SlowLedger| {
                changes += usize::from(is_change(op));
                if changes == late {
                    meanwhile.drain(..).for_each(|op| _ = ledger.answer(op));
                }
                None
            };
            refill_through(&ledger, intercept).await.unwrap();
            assert_eq!(balance_in_the_end(&ledger, delayed, odd), 600, "from {held}, cut at {cut}, late at {late}");
        }
    }
}

/// A top-up takes from one cashier just before its return, which is rejected. The refill goes on, since it follows one that was cut.
#[tokio::test]
async fn a_refill_counts_the_payments_of_a_round_in_which_one_was_rejected() {
    let (ledger, odd) = cashiers_at_600(600, 10_000);
    cut_refill(&ledger, 4).await;
    let is_cashier = |id: &AccountId| AccountId::cashiers("PNY".parse().unwrap()).take(10).any(|it| it == *id);
    for (_, account) in ledger.lock().unwrap().accounts.iter_mut().filter(|(id, _)| is_cashier(id) || **id == odd) {
        account.balance = 1_000;
    }
    let mut has_topped_up = false;
    let intercept = move |op: &Op, ledger: &mut SlowLedger| {
        if matches!(op, Op::Data(DataOp::Pay(transfer)) if transfer.from == odd)
            && !std::mem::replace(&mut has_topped_up, true)
        {
            ledger.accounts.get_mut(&odd).unwrap().balance = 100;
        }
        None
    };
    let Refill { drawn, returned, .. } = refill_through(&ledger, intercept).await.unwrap();
    let reserve = balance_in_the_end(&ledger, Vec::new(), AccountId::reserve("PNY".parse().unwrap()));
    assert!(drawn == 500 && returned > 0, "drawn {drawn}, returned {returned}");
    assert_eq!(10_000 + returned - drawn, reserve);
}

/// The second run is cut as it pays, or as it shuts out the first.
#[tokio::test]
async fn a_refill_shuts_out_every_run_that_has_failed_before_it() {
    for (first, second) in [(1, 1000), (4, 2), (4, 3), (4, 5), (4, 1000)] {
        let (ledger, odd) = cashiers_at_600(1200, 10_000);
        let delayed = [cut_refill(&ledger, first).await, cut_refill(&ledger, second).await].concat();
        refill_through(&ledger, |_, _| None).await.unwrap();
        assert_eq!(balance_in_the_end(&ledger, delayed, odd), 600, "cut at {first} and {second}");
    }
}

#[tokio::test]
async fn a_refill_that_was_paused_pays_nothing_once_a_later_one_has_succeeded() {
    let (ledger, odd) = cashiers_at_600(1200, 10_000);
    let (paused, mut pauses) = tokio::sync::mpsc::unbounded_channel();
    let may_go_on = Arc::new(AtomicBool::new(false));
    let is_resumed = may_go_on.clone();
    let first = refill_through(&ledger, move |op, _| {
        (matches!(op, Op::Data(DataOp::Pay(_))) && !is_resumed.load(Relaxed)).then(|| {
            paused.send(()).unwrap();
            Answer::Retry(Unavailable::Crowded)
        })
    });
    let (first, sequence) = tokio::join!(first, async {
        pauses.recv().await;
        refill_through(&ledger, |_, _| None).await.unwrap();
        may_go_on.store(true, Relaxed);
        ledger.lock().unwrap().accounts[&odd].sequence
    });
    assert_eq!(ledger.lock().unwrap().accounts[&odd].sequence, sequence);
    assert!(matches!(first, Err(pennyrail_client::Error::Conflict(_))), "{first:?}");
}

/// A customer's payment makes up what the cashier lacks, while the first refill's credit is held up.
#[tokio::test]
async fn a_refill_waits_for_an_earlier_ones_credits_though_it_has_nothing_to_pay() {
    let (ledger, odd) = cashiers_at_600(599, 10_000);
    let cut_off = |op: &Op, _: &mut SlowLedger| {
        matches!(op, Op::Data(DataOp::AwaitCredit { .. })).then(|| Answer::Invalid("cut off".into()))
    };
    refill_through(&ledger, cut_off).await.unwrap_err();
    ledger.lock().unwrap().accounts.get_mut(&odd).unwrap().balance += 1;
    refill_through(&ledger, cut_off).await.unwrap_err();
    refill_through(&ledger, |_, _| None).await.unwrap();
    assert_eq!(balance_in_the_end(&ledger, Vec::new(), odd), 600);
}

#[tokio::test]
async fn a_refill_that_cannot_shut_out_an_earlier_one_still_funds_the_cashiers() {
    let (ledger, odd) = cashiers_at_600(100, 500);
    cut_refill(&ledger, 4).await;
    let known = Vec::from_iter(ledger.lock().unwrap().records.keys().copied());
    let without_archive = move |op: &Op, _: &mut SlowLedger| {
        let is_forgotten =
            matches!(*op, Op::Data(DataOp::Search(Query::Outcome { payer, id })) if known.contains(&(payer, id)));
        is_forgotten.then(|| Answer::Invalid("no archive".into()))
    };
    refill_through(&ledger, without_archive).await.unwrap_err();
    assert_eq!(balance_in_the_end(&ledger, Vec::new(), odd), 600);
}

/// The first run died between its note and its freeze, so the second writes the same note.
#[tokio::test]
#[ignore = "long"]
async fn a_refill_does_not_need_the_archive_for_a_note_that_has_been_written_before() {
    let (ledger, odd) = cashiers_at_600(100, 500);
    cut_refill(&ledger, 2).await;
    let (known, served) = (Vec::from_iter(ledger.lock().unwrap().records.keys().copied()), ledger.clone());
    let node = node(move |op| match op.payment() {
        Some((it, _)) if known.contains(&(it.from, it.id)) => Some(Answer::Retry(Unavailable::ArchiveUnreadable)),
        _ => Some(served.lock().unwrap().answer(op)),
    });
    let client = Client::new(vec![node.await], Credentials::default());
    client.refill_cashiers("PNY".parse().unwrap(), 600).await.unwrap();
    assert_eq!(balance_in_the_end(&ledger, Vec::new(), odd), 600);
}

/// A salvage from format 3 brings back the logbook's notes, and not its version.
#[tokio::test]
async fn a_refill_pays_what_it_reports_though_the_logbook_is_back_at_an_old_version() {
    for version in 0..4 {
        let (ledger, odd) = cashiers_at_600(100, 5000);
        for _ in 0..2 {
            refill_through(&ledger, |_, _| None).await.unwrap();
            ledger.lock().unwrap().accounts.get_mut(&odd).unwrap().balance = 100;
        }
        let logbook = AccountId::logbook("PNY".parse().unwrap());
        let set_back = |it: &mut Account| (it.version, it.frozen) = (version, version % 2 == 1);
        ledger.lock().unwrap().accounts.entry(logbook).and_modify(set_back);
        let Refill { drawn, .. } = refill_through(&ledger, |_, _| None).await.unwrap();
        assert_eq!((drawn, balance_in_the_end(&ledger, Vec::new(), odd)), (500, 600), "from version {version}");
    }
}

#[tokio::test]
async fn a_refill_shuts_out_a_run_whose_payment_of_1_a_salvage_has_rebuilt() {
    let (ledger, odd) = cashiers_at_600(100, 500);
    cut_refill(&ledger, 5).await;
    let rebuild = |it: &mut Record| it.entry().map(|entry| it.fact = Fact::Debited(entry, Some(ReceiptId::rebuilt(0))));
    assert_eq!(ledger.lock().unwrap().records.values_mut().filter_map(rebuild).count(), 1);
    refill_through(&ledger, |_, _| None).await.unwrap();
    assert_eq!(balance_in_the_end(&ledger, Vec::new(), odd), 600);
}

#[tokio::test]
async fn a_refill_funds_the_other_cashiers_though_one_cannot_be_read_or_paid() {
    for is_readable in [false, true] {
        let (ledger, odd) = cashiers_at_600(100, 5000);
        let away = AccountId::cashiers("PNY".parse().unwrap()).find(|&id| id != odd).unwrap();
        ledger.lock().unwrap().accounts.get_mut(&away).unwrap().balance = 100;
        let refuse = move |op: &Op, _: &mut SlowLedger| {
            let is_paid = op.payment().is_some_and(|(transfer, _)| transfer.to == away);
            // A client gives up at once on this refusal.
            (is_paid || !is_readable && *op == Op::Data(DataOp::Read(away)))
                .then_some(Answer::Retry(Unavailable::OutOfMemory))
        };
        refill_through(&ledger, refuse).await.unwrap_err();
        assert_eq!(balance_in_the_end(&ledger, Vec::new(), odd), 600);
    }
}

#[tokio::test]
async fn a_refill_funds_the_other_cashiers_though_a_frozen_one_cannot_return_its_surplus() {
    let (ledger, odd) = cashiers_at_600(100, 5000);
    let frozen = AccountId::cashiers("PNY".parse().unwrap()).find(|&id| id != odd).unwrap();
    ledger.lock().unwrap().accounts.get_mut(&frozen).unwrap().balance = 5000;
    let rejected = Answer::Paid { outcome: Outcome::Rejected(Rejection::AccountFrozen), replayed: false };
    let reject =
        move |op: &Op, _: &mut SlowLedger| op.payment().filter(|it| it.0.from == frozen).map(|_| rejected.clone());
    refill_through(&ledger, reject).await.unwrap_err();
    assert_eq!(balance_in_the_end(&ledger, Vec::new(), odd), 600);
}

/// Loads the accounts 1 and 2. The first one's balance changes just before the first payment that `is_moment` picks.
async fn load_beside_a_rider(is_moment: fn(Transfer) -> bool) {
    let currency = "PNY".parse().unwrap();
    let reserve = Account::new(AccountId::reserve(currency), currency, 100, 1);
    let ledger = Arc::new(Mutex::new(SlowLedger { accounts: [(reserve.id, reserve)].into(), ..Default::default() }));
    let served = ledger.clone();
    let node = node(move |op| {
        let mut ledger = served.lock().unwrap();
        if op.payment().is_some_and(|(transfer, _)| is_moment(transfer)) {
            ledger.accounts.get_mut(&1.into()).unwrap().sequence += 2;
        }
        // Every ledger in service has this rule.
        let is_not_due = |it: Transfer| it.is_first_funding() && ledger.accounts[&it.to].sequence > 0;
        if op.payment().is_some_and(|(transfer, _)| is_not_due(transfer)) {
            return Some(Answer::Paid { outcome: Outcome::NOT_DUE, replayed: false });
        }
        Some(ledger.answer(op))
    });
    let bulk = Bulk { accounts: 1..3, currency, balance: Amount::try_from(7).ok() };
    Client::new(vec![node.await], Credentials::default()).load(bulk, |_| {}).await.unwrap();
    let balances = [1.into(), 2.into(), reserve.id].map(|id| balance_in_the_end(&ledger, Vec::new(), id));
    assert_eq!(balances, [0, 7, 93], "it paid a used account");
}

#[tokio::test]
async fn a_load_passes_over_an_account_that_has_been_used_since_it_was_opened() {
    load_beside_a_rider(|transfer| transfer.from.is_reserve()).await;
}

#[tokio::test]
async fn requests_that_an_older_node_cannot_read_share_their_connections() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let node = listener.local_addr().unwrap().to_string().as_str().into();
    let client = Client::new(vec![node], Credentials::default()).with_timeout(Duration::from_secs(1));
    let mut connections = Vec::new();
    tokio::select! {
        _ = futures_util::future::join_all((0..100).map(|_| client.resume())) => {}
        _ = async { loop { connections.push(listener.accept().await) } } => {}
    }
    assert!((1..10).contains(&connections.len()), "{}", connections.len());
}
