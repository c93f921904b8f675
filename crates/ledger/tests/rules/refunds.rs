//! A payment is refunded once, for no more than it paid, whatever has been forgotten.

use ledger::{Rejection::*, *};

use crate::{
    history::{retire, search},
    support::*,
    terms::pay_with,
};

const PAID: u64 = 30;

/// A shard in which the shop has been paid, and that payment.
fn sold() -> (Shard, Transfer) {
    let (rider, shop) = (under("0", 0), under("1", 0));
    let (mut shard, payment) = (funded(&[rider, shop, under("0", 1)]), transfer(1, rider, shop, PAID));
    shard.pay(payment).unwrap();
    (shard, payment)
}

/// Its own id is dated `id`.
fn refund(
    shard: &mut Shard,
    payment: Transfer,
    id: u64,
    amount: u64,
    mark: Mark,
) -> Result<Option<Rejection>, Refusal> {
    let terms = Terms { refund_of: Some(payment.id), ..Terms::default() };
    let instruction = Instruction { transfer: transfer(id, payment.to, payment.from, amount), terms };
    let findings = Findings { original: Some(Original::Paid(payment.amount)), mark, ..Findings::default() };
    match shard.run(Command::pay_with(
        instruction,
        Payee::Holds(pny()),
        Absence::default(),
        findings,
        Default::default(),
    ))? {
        Applied::Paid { outcome: Outcome::Rejected(reason), .. } => Ok(Some(reason)),
        _ => Ok(None),
    }
}

fn unproved() -> Mark {
    Findings::NONE.mark
}

fn look_up_mark(shard: &Shard, files: &[Contents], payment: Transfer) -> Mark {
    let query = Query::RefundMark { refunder: payment.to, payer: payment.from, id: payment.id };
    match search(shard, files, query, Absence::default()).0 {
        Progress::Absent(unused) => Mark::Absent(unused.absence()),
        _ => Mark::Found,
    }
}

#[test]
fn one_key_refunds_and_a_rejection_does_not_use_the_payment_up() {
    let (mut shard, payment) = sold();
    assert_eq!(refund(&mut shard, payment, 10, PAID + 1, unproved()), Ok(Some(RefundExceedsPayment)));
    shard.pay(transfer(11, payment.to, payment.from, 125)).unwrap();
    assert!(matches!(refund(&mut shard, payment, 12, 6, unproved()), Ok(Some(InsufficientFunds { .. }))));
    for _ in ["first", "retry"] {
        assert_eq!(refund(&mut shard, payment, 13, 2, unproved()), Ok(None));
    }
    for (id, amount) in [(14, 1), (15, PAID + 1)] {
        assert_eq!(refund(&mut shard, payment, id, amount, unproved()), Ok(Some(AlreadyRefunded)));
    }
    assert_eq!(shard.balance(payment.to), 3);
}

#[test]
fn a_mark_is_its_payments_alone_and_takes_no_key() {
    let (mut shard, payment) = sold();
    let namesake = Transfer { from: under("0", 1), ..payment };
    shard.pay(namesake).unwrap();
    assert_eq!(refund(&mut shard, payment, 10, PAID, unproved()), Ok(None));
    let mut files = Vec::new();
    for _ in ["remembered", "forgotten"] {
        assert!(matches!(look_up_mark(&shard, &files, namesake), Mark::Absent(_)));
        let own_key = Query::Outcome { payer: payment.to, id: payment.id };
        assert!(matches!(search(&shard, &files, own_key, Absence::default()).0, Progress::Absent(_)));
        retire(&mut shard, &mut files);
    }
}

/// The refund's key may be dated before its payment's, so the floor must be raised by the mark's own date.
#[test]
fn a_mark_that_has_been_forgotten_and_moved_still_counts() {
    let (mut low, payment) = sold();
    assert_eq!(refund(&mut low, payment, 0, PAID, unproved()), Ok(None));
    let mut files = Vec::new();
    retire(&mut low, &mut files);
    let mut high = split(&mut low, 2);
    assert_eq!(refund(&mut high, payment, 10, PAID, unproved()), Err(Refusal::MarkForgotten));
    assert_eq!(look_up_mark(&high, &files, payment), Mark::Found);
    assert_eq!(refund(&mut high, payment, 10, PAID, Mark::Found), Ok(Some(AlreadyRefunded)));
}

#[test]
fn a_proof_that_there_is_no_mark_serves_one_refund() {
    let (mut shard, payment) = sold();
    shard.pay(transfer(1, payment.to, payment.from, 1)).unwrap();
    let mut files = Vec::new();
    retire(&mut shard, &mut files);
    assert_eq!(refund(&mut shard, payment, 10, PAID, unproved()), Err(Refusal::MarkForgotten));
    let proof = look_up_mark(&shard, &files, payment);
    assert_eq!(refund(&mut shard, payment, 10, PAID, proof), Ok(None));
    assert_eq!(refund(&mut shard, payment, 11, PAID, proof), Ok(Some(AlreadyRefunded)));
    retire(&mut shard, &mut files);
    assert_eq!(refund(&mut shard, payment, 12, PAID, proof), Err(Refusal::MarkForgotten));
}

#[test]
fn only_a_debit_to_the_refunder_can_be_refunded() {
    let (mut shard, payment) = sold();
    let (other, shop) = (under("0", 1), payment.to);
    let (elsewhere, refused) = (transfer(2, payment.from, other, 1), transfer(3, payment.from, shop, 500));
    let fees = vec![Fee { to: shop, amount: payment.amount }];
    pay_with(&mut shard, elsewhere, Terms { fees, ..Terms::default() });
    shard.pay(refused).unwrap();
    let originals = [payment, elsewhere, refused].map(|Transfer { from: payer, id, .. }| {
        let (found, _) = search(&shard, &[], Query::Outcome { payer, id }, Absence::default());
        let Progress::Found(QueryResult::Outcome(record)) = found else { panic!("{found:?}") };
        Original::of(transfer(10, shop, payer, 1), record.as_deref())
    });
    assert_eq!(originals, [Original::Paid(payment.amount), Original::Missing, Original::Missing]);
}
