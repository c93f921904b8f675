//! References, and what a transfer without terms costs.

use ledger::*;

use crate::{
    history::{page, retire, search},
    support::*,
};

const CONFLICT: Outcome = Outcome::Rejected(Rejection::IdempotencyConflict);

fn referring(text: &str) -> Terms {
    Terms { reference: Some(text.parse().unwrap()), ..Terms::default() }
}

fn pay_with(shard: &mut Shard, transfer: Transfer, terms: Terms) -> (Outcome, bool) {
    let instruction = Box::new(Instruction { transfer, terms });
    match shard.run(Command::PayWith {
        instruction,
        payee: Payee::Holds(pny()),
        absence: Absence::default(),
        findings: Box::default(),
    }) {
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

/// The numbers are those of the build before transfers had terms.
#[test]
fn a_plain_transfer_is_no_larger_for_the_terms_that_others_have() {
    assert_eq!([size_of::<Transfer>(), size_of::<Receipt>(), size_of::<Command>()], [56, 72, 72]);
    let transfer = transfer(1, 1001.into(), 1002.into(), 250);
    let command = Command::Pay { transfer, payee: Payee::Holds(pny()), absence: Absence::default() };
    assert_eq!(postcard::to_stdvec(&command).unwrap().len(), 31);
}
