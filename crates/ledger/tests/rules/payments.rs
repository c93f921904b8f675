use ledger::*;

use crate::support::*;

fn rejected(rejection: Rejection, replayed: bool) -> Result<(Outcome, bool), Refusal> {
    Ok((Outcome::Rejected(rejection), replayed))
}

#[test]
fn issuing_and_opening_can_be_repeated_but_not_changed() {
    let (account, reserve) = (under("", 0), AccountId::reserve(pny()));
    let mut shard = funded(&[account]);
    let issue = |supply: u64| Command::Issue { currency: pny(), supply: supply.try_into().unwrap() };
    assert_eq!(shard.run(issue(SUPPLY)), Ok(Applied::Opened { created: false }));
    assert_eq!(shard.account(reserve), Ok(Some(Account::new(reserve, pny(), SUPPLY - 100, 2))));
    assert_eq!(shard.run(issue(SUPPLY - 100)), Err(Refusal::Taken));

    let euro = "EUR".parse().unwrap();
    let again = shard.run(Command::Open { account, currency: pny() });
    assert_eq!((again, shard.balance(account)), (Ok(Applied::Opened { created: false }), 100));
    assert_eq!(shard.run(Command::Open { account, currency: euro }), Err(Refusal::Taken));
    assert_eq!(shard.run(Command::Open { account: AccountId::reserve(euro), currency: euro }), Err(Refusal::Taken));
}

#[test]
fn an_id_moves_money_once_for_each_payer() {
    let (a, b) = (under("", 0), under("", 1));
    let mut shard = funded(&[a, b]);
    let first = Outcome::Committed { sequence: 2, balance: 70, receipt: None };
    assert_eq!(shard.pay(transfer(7, a, b, 30)), Ok((first, false)));
    assert!(matches!(shard.pay(transfer(7, b, a, 5)), Ok((Outcome::Committed { .. }, false))));
    assert_eq!(shard.pay(transfer(7, a, b, 31)), rejected(Rejection::IdempotencyConflict, false));
    assert_eq!(shard.pay(transfer(7, a, b, 30)), Ok((first, true)));
    assert_eq!((shard.balance(a), shard.balance(b)), (75, 125));
}

#[test]
fn a_rejection_outlives_its_reason() {
    let (a, b, late) = (under("", 0), under("", 1), under("", 2));
    let mut shard = funded(&[a, b]);
    let cases = [
        (transfer(1, a, b, 101), Rejection::InsufficientFunds { sequence: 1, balance: 100 }),
        (transfer(2, late, a, 1), Rejection::UnknownPayer),
        (transfer(3, a, late, 1), Rejection::UnknownPayee),
    ];
    cases.iter().for_each(|&(transfer, why)| assert_eq!(shard.pay(transfer), rejected(why, false)));
    shard.run(Command::Open { account: late, currency: pny() }).unwrap();
    shard.pay(transfer(4, b, a, 50)).unwrap();
    shard.pay(transfer(5, b, late, 50)).unwrap();
    cases.iter().for_each(|&(transfer, why)| assert_eq!(shard.pay(transfer), rejected(why, true)));
}

#[test]
fn a_payee_served_elsewhere_is_taken_as_the_proposer_found_it() {
    let (a, b) = (under("0", 0), under("1", 0));
    let mut low = funded(&[a, b]);
    split(&mut low, 2);
    let mut pay = |id, payee| low.run(Command::pay(transfer(id, a, b, 1), payee, Absence::default()));
    let paid = |rejection, replayed| Ok(Applied::Paid { outcome: Outcome::Rejected(rejection), replayed });
    assert_eq!(pay(1, Payee::Unchecked), Err(Refusal::PayeeUnchecked));
    assert_eq!(pay(1, Payee::Missing), paid(Rejection::UnknownPayee, false));
    assert_eq!(pay(1, Payee::Unchecked), paid(Rejection::UnknownPayee, true));
    assert_eq!(pay(2, Payee::Holds("EUR".parse().unwrap())), paid(Rejection::CurrencyMismatch, false));
}

#[test]
fn a_payee_served_here_is_looked_up_whatever_the_proposer_found() {
    let (a, b) = (under("", 0), under("", 1));
    let mut shard = funded(&[a, b]);
    shard.run(Command::pay(transfer(1, a, b, 100), Payee::Missing, Absence::default())).unwrap();
    assert_eq!((shard.balance(a), shard.balance(b)), (0, 200));
}

#[test]
fn a_cashier_can_be_opened_only_in_its_own_currency() {
    let (mut shard, account) = (funded(&[]), AccountId::cashier(pny(), 1.into()));
    assert_eq!(shard.run(Command::Open { account, currency: "EUR".parse().unwrap() }), Err(Refusal::Taken));
    assert!(shard.run(Command::Open { account, currency: pny() }).is_ok());
}

#[test]
fn a_batch_funds_only_the_accounts_that_have_had_no_entry() {
    let (payer, used, fresh) = (under("0", 0), under("0", 1), under("0", 2));
    let mut shard = funded(&[payer, used]);
    shard.run(Command::Open { account: fresh, currency: pny() }).unwrap();
    let fund = |(id, to)| Command::fund(transfer(id, payer, to, 7), Payee::Unchecked).asked_by(TokenId(5));
    let commands = [(10, fresh), (11, used), (12, fresh), (10, fresh)].map(fund);
    let commands = postcard::from_bytes(&postcard::to_stdvec(&commands[..]).unwrap()).unwrap();
    let mut outcomes = Vec::new();
    shard.apply_all(NOW, commands, |result| outcomes.extend(result.unwrap().outcome()));
    let paid = Outcome::Committed { sequence: 2, balance: 93, receipt: None };
    assert_eq!(outcomes, [(paid, false), (Outcome::NOT_DUE, false), (Outcome::NOT_DUE, false), (paid, true)]);
    assert_eq!([payer, used, fresh].map(|id| shard.balance(id)), [93, 100, 7]);
}
