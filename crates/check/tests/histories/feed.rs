//! A consumer's pages, right and with one thing wrong.

use check::{
    Chain, FeedPage, History, Open, Paid, Payment, Promise, Settlement, Time, check_chain, check_chains_agree,
};
use types::{AccountId, Amount, Entry, Fact, Outcome, Prefix, Record, Timestamp, Transfer};

const WHOLE: Chain = Chain {
    prefix: Prefix::ROOT,
    starts_now: false,
    has_old_history: false,
    dates_may_step_back: false,
    ends_after_finals: true,
};

/// The first page has a currency and an account. The second has two payments to that, of which the callers heard at 20 and 21.
fn run() -> (History, Vec<FeedPage>) {
    let (currency, to) = ("PNY".parse().unwrap(), AccountId::from(1));
    let (from, entry) = (AccountId::reserve(currency), |sequence, balance| Entry { currency, sequence, balance });
    let own = |account, amount: u64, fact| {
        Record::new(
            Timestamp(1),
            Transfer { id: 0.into(), from: account, to: account, amount: amount.try_into().unwrap() },
            fact,
        )
    };
    let opened = Fact::Opened(currency);
    let (first, mut second) =
        (vec![own(from, 1, opened), own(from, 9, Fact::Issued(entry(1, 9))), own(to, 1, opened)], Vec::new());
    let mut history = History::default();
    history.opens.push(Open { account: to, currency, start: Time(0), answer: Some((Time(1), true)) });
    for count in 1..=2 {
        let (transfer, sequence, balance) =
            (Transfer { id: u128::from(count).into(), from, to, amount: Amount::MIN }, count + 1, 9 - count);
        let outcome = Outcome::Committed { sequence, balance, receipt: None };
        let answer = Some(Paid { at: Time(19 + count), outcome, replayed: false });
        history.payments.push(Payment {
            transfer,
            terms: None,
            start: Time(15),
            answer,
            settlement: Settlement::NotAsked,
        });
        let facts = [Fact::Debited(entry(sequence, balance), None), Fact::Credited(entry(count, count))];
        second.extend(facts.map(|fact| Record::new(Timestamp(18), transfer, fact)));
    }
    let page = |(at, events)| FeedPage {
        asked: Time(at),
        answered: Time(at + 1),
        events,
        complete_until: Some(Timestamp(at)),
        caught_up: true,
    };
    (history, [(10, first), (30, second)].map(page).into())
}

fn broken(chain: Chain, spoil: impl FnOnce(&mut History, &mut Vec<FeedPage>)) -> Vec<Promise> {
    let (mut history, mut pages) = run();
    spoil(&mut history, &mut pages);
    check_chain(chain, || pages.iter().cloned(), [history].into_iter()).broken.into_keys().collect()
}

#[test]
fn a_right_chain_breaks_nothing_even_if_a_payer_got_no_answer() {
    assert_eq!(broken(WHOLE, |_, _| {}), []);
    assert_eq!(broken(WHOLE, |history, _| history.payments[1].answer = None), []);
    assert_eq!(broken(Chain { starts_now: true, ..WHOLE }, |_, pages| pages[0].events.clear()), []);
}

#[test]
fn a_missing_event_is_found() {
    assert_eq!(broken(WHOLE, |_, pages| _ = pages[1].events.pop()), [Promise::FeedDelivers]);
    assert_eq!(broken(WHOLE, |_, pages| pages[1].caught_up = false), [Promise::FeedDelivers]);
}

#[test]
fn an_event_from_before_now_is_found() {
    assert_eq!(broken(Chain { starts_now: true, ..WHOLE }, |_, _| {}), [Promise::FeedDelivers]);
}

#[test]
fn a_swap_is_found_and_so_is_a_repeat_of_anything_but_old_history() {
    assert_eq!(broken(WHOLE, |_, pages| pages[1].events.swap(0, 2)), [Promise::FeedInOrder]);
    let repeat = |_: &mut History, pages: &mut Vec<FeedPage>| pages[1].events.extend_from_within(..);
    assert_eq!(broken(WHOLE, repeat), [Promise::FeedInOrder]);
    assert_eq!(broken(Chain { has_old_history: true, ..WHOLE }, repeat), []);
}

#[test]
fn an_event_of_no_call_is_found() {
    assert_eq!(broken(WHOLE, |history, _| _ = history.payments.pop()), [Promise::FeedCommitted]);
}

#[test]
fn a_false_claim_of_completeness_is_found() {
    assert_eq!(broken(WHOLE, |_, pages| pages[0].complete_until = Some(Timestamp(19))), [Promise::FeedComplete]);
    assert_eq!(broken(WHOLE, |_, pages| pages[0].asked = Time(21)), [Promise::FeedComplete]);
}

#[test]
fn an_event_with_another_id_in_a_second_chain_is_found() {
    let events = run().1.remove(1).events;
    let redated = Record { at: Timestamp(19), ..events[3].clone() };
    let agree = |other: &[Record]| check_chains_agree(events.iter(), other.iter(), false).map_err(|it| it.promise);
    assert_eq!([agree(&events[2..]), agree(&[redated])], [Ok(()), Err(Promise::FeedStable)]);
}
