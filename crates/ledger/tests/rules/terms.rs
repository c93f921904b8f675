//! References, fees, and what a transfer without terms costs.

use ledger::*;

use crate::{
    history::{page, retire, search},
    support::*,
};

const CONFLICT: Outcome = Outcome::Rejected(Rejection::IdempotencyConflict);

fn referring(text: &str) -> Terms {
    Terms { reference: Some(text.parse().unwrap()), ..Terms::default() }
}

pub fn pay_with(shard: &mut Shard, transfer: Transfer, terms: Terms) -> (Outcome, bool) {
    let instruction = Instruction { transfer, terms };
    let fee_payees = vec![Payee::Holds(pny()); instruction.terms.fees.len()];
    let findings = Findings { fee_payees, ..Findings::default() };
    match shard.run(Command::pay_with(
        instruction,
        Payee::Holds(pny()),
        Absence::default(),
        findings,
        Default::default(),
    )) {
        Ok(Applied::Paid { outcome, replayed }) => (outcome, replayed),
        other => panic!("{other:?}"),
    }
}

fn latest(shard: &Shard, files: &[Contents], account: AccountId) -> Record {
    page(shard, files, account, None).0.entries.remove(0)
}

#[test]
fn a_reference_follows_its_entry_and_its_receipt_through_handoffs() {
    let (payer, near, far) = (under("11", 0), under("11", 1), under("0", 0));
    let mut low = funded(&[payer, near, far]);
    let mut high = split(&mut low, 2);
    pay_with(&mut high, transfer(1, payer, near, 5), referring("near"));
    let handoff = begin_merge(&mut high, &mut low);
    low.import(handoff, [high.pack(u32::MAX)]).unwrap();
    pay_with(&mut high, transfer(2, payer, far, 5), referring("far"));
    finish(&mut high, &mut low);
    let mut high = split(&mut low, 3);
    low.run(Command::Deliver(high.delivery("0").into())).unwrap();
    assert_eq!(latest(&low, &[], far).terms(), &referring("far"));

    let mut files = Vec::new();
    for _ in ["remembered", "forgotten"] {
        assert_eq!(latest(&high, &files, near).terms(), &referring("near"));
        assert_eq!(latest(&high, &files, payer).terms(), &referring("far"));
        retire(&mut high, &mut files);
    }
}

#[test]
fn a_retry_with_another_reference_is_a_conflict_at_any_age() {
    let (a, b) = (under("0", 0), under("1", 0));
    for amount in [5, 500] {
        let (mut shard, sent) = (funded(&[a, b]), transfer(1, a, b, amount));
        let (outcome, _) = pay_with(&mut shard, sent, referring("first"));
        assert_eq!(pay_with(&mut shard, sent, referring("first")), (outcome, true));
        assert_eq!(pay_with(&mut shard, sent, referring("other")), (CONFLICT, false));
        assert_eq!(shard.pay(sent), Ok((CONFLICT, false)));

        let mut files = Vec::new();
        retire(&mut shard, &mut files);
        let (found, _) = search(&shard, &files, Query::Outcome { payer: a, id: sent.id }, Absence::default());
        let Progress::Found(QueryResult::Outcome(Some(first))) = found else { panic!("{found:?}") };
        assert_eq!(first.answer(&sent, &referring("first")), (outcome, true));
        assert_eq!(first.answer(&sent, &referring("")), (CONFLICT, false));
        assert_eq!(first.answer(&sent, Terms::NONE), (CONFLICT, false));
    }
}

fn with_fees(fees: &[(AccountId, u64)]) -> Terms {
    let fees = fees.iter().map(|&(to, amount)| Fee { to, amount: amount.try_into().unwrap() }).collect();
    Terms { fees, ..Terms::default() }
}

#[test]
fn one_debit_pays_every_fee_or_nothing() {
    let [payer, shop, bank, stranger] = [0, 1, 2, 3].map(|nth| under("", nth));
    let mut shard = funded(&[payer, shop, bank]);
    let mut pay = |id, fees: &[_]| pay_with(&mut shard, transfer(id, payer, shop, 90), with_fees(fees)).0;
    assert_eq!(pay(1, &[(bank, 11)]), Outcome::Rejected(Rejection::InsufficientFunds { sequence: 1, balance: 100 }));
    assert_eq!(pay(2, &[(bank, 1), (stranger, 1)]), Outcome::Rejected(Rejection::UnknownFeePayee));
    assert_eq!(
        pay(3, &[(bank, 3), (bank, 3), (shop, 4)]),
        Outcome::Committed { sequence: 2, balance: 0, receipt: None }
    );
    assert_eq!([shop, bank].map(|account| shard.balance(account)), [194, 106]);
    assert_eq!(latest(&shard, &[], payer).signed_amount(), -100);
}

#[test]
fn if_one_payee_is_elsewhere_each_has_a_receipt_that_the_caller_can_name() {
    let (payer, near, far) = (under("0", 0), under("0", 1), under("1", 0));
    let mut low = funded(&[payer, near, far]);
    let mut high = split(&mut low, 2);
    let (sent, terms) = (transfer(1, payer, near, 5), with_fees(&[(far, 2), (near, 1)]));
    let (Outcome::Committed { receipt: Some(first), .. }, _) = pay_with(&mut low, sent, terms.clone()) else {
        panic!()
    };
    let credited = |low: &Shard, high: &Shard| {
        Vec::from_iter(terms.receipts(sent, first).map(|(to, id)| low.is_credited(to, id) || high.is_credited(to, id)))
    };
    high.run(Command::Deliver(low.delivery("1").into())).unwrap();
    assert_eq!(credited(&low, &high), [false, true, false]);
    low.run(Command::Deliver(low.delivery("0").into())).unwrap();
    assert_eq!(credited(&low, &high), [true; 3]);
    assert_eq!([low.balance(payer), low.balance(near), high.balance(far)], [92, 106, 102]);
}

/// They are the only part of a copy that is too long for the copier's buffer.
#[test]
fn the_longest_terms_are_copied() {
    let (payer, shop) = (under("1", 0), under("1", 1));
    let mut low = funded(&[payer, shop]);
    let fees = with_fees(&[(u128::MAX.into(), 1 << 49); Terms::MAX_FEES]).fees;
    let terms = Terms { fees, refund_of: Some(1.into()), ..referring(&"x".repeat(Reference::MAX_BYTES)) };
    let first = pay_with(&mut low, transfer(1, payer, shop, 1), terms.clone()).0;
    assert_eq!(pay_with(&mut split(&mut low, 2), transfer(1, payer, shop, 1), terms), (first, true));
}

/// The numbers are those of the build before transfers had terms.
#[test]
fn a_plain_transfer_is_no_larger_for_the_terms_that_others_have() {
    assert_eq!([size_of::<Transfer>(), size_of::<Receipt>(), size_of::<Command>()], [56, 72, 72]);
    let transfer = transfer(1, 1001.into(), 1002.into(), 250);
    let command = Command::pay(transfer, Payee::Holds(pny()), Absence::default());
    assert_eq!(postcard::to_stdvec(&command).unwrap().len(), 31);

    // A copy holds records as memory does.
    let (a, b) = (under("0", 0), under("0", 1));
    let copied_bytes = |transfers: u64| {
        let mut shard = funded(&[a, b]);
        (1..=transfers).for_each(|id| _ = shard.pay(crate::support::transfer(id, a, b, 1)));
        let copy = shard.start_copy();
        shard.next_slice(copy, u32::MAX).contents.len()
    };
    assert_eq!(copied_bytes(20) - copied_bytes(10), 681);
}
