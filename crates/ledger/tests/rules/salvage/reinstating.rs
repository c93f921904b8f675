//! The lost requests that an operator lists are applied as their callers were told, in whatever order they come.

use rand::seq::SliceRandom;

use super::*;

pub fn listed(request: &Instruction, told: Told) -> Command {
    payment_as(request, Manner { told: Some(told), ..Manner::default() })
}

fn paid(amount: u64) -> Told {
    Told { paid: Some(amount), ..Told::default() }
}

fn to_neighbour(id: u64, amount: u64, terms: Terms) -> Instruction {
    Instruction { transfer: transfer(id, under("0", 0), under("0", 1), amount), terms }
}

fn opening(id: u64, amount: u64) -> Instruction {
    let Transfer { id, from: account, amount, .. } = to_neighbour(id, amount, Terms::default()).transfer;
    Hold { id, account, amount, expires_in: Lifetime::MAX }.into()
}

#[test]
fn a_lost_up_to_payment_pays_what_it_first_did() {
    let up_to = to_neighbour(2, 50, Terms::default().with(Rules { up_to: true, ..Rules::default() }));
    let top_up = transfer(3, under("0", 1), under("0", 0), 10).into();
    let lost = vec![payment(&up_to), payment(&top_up), from_the_card(4, 4, false, Rules::default())];
    let shard = &mut paused_with_rebuilt(vec![], lost);
    assert!(matches!(shard.run(listed(&up_to, paid(20))), Err(Refusal::OutOfTurn(_))));
    send(shard, listed(&top_up, Told::default())).unwrap();
    assert_eq!(
        [0, 51].map(|amount| shard.run(listed(&up_to, paid(amount)))),
        [const { Err(Refusal::AmountUntold) }; 2]
    );
    assert_eq!([(); 2].map(|()| send(shard, listed(&up_to, paid(20)))), [false, true].map(|it| Ok((it, 30, 0))));
}

#[test]
fn a_lost_closing_sweeps_what_it_first_did_and_waits_until_it_is_listed() {
    let closing = closing_to(transfer(2, under("0", 0), under("0", 1), 1));
    for swept in [0, 15] {
        let shard = &mut paused_with_rebuilt(vec![payment(&opening(3, 20))], vec![]);
        let new = Transfer { id: TransferId::new(Timestamp(NOW.0 + 3_600_000), 1), ..closing.transfer };
        let defers = [closing.transfer, new].map(|it| shard.pause_defers(it, Manner::default()));
        assert_eq!(defers, [true, true]);
        send(shard, listed(&closing, paid(swept))).unwrap();
        let card = shard.account(under("0", 0)).unwrap().unwrap();
        assert_eq!((card.closed, card.held, card.balance), (true, 0, 20 - swept));
    }
}

#[test]
fn a_hold_that_had_ended_takes_no_money_and_no_duplicate_opens_it() {
    let (shard, hold) = (&mut paused_with_rebuilt(vec![], vec![]), opening(9, 1000));
    let told = Some(Told { ended: Some(HoldEnd::Released), ..Told::default() });
    send(shard, payment_as(&hold, Manner { told, ..Manner::default() })).unwrap();
    shard.run(Command::Resume(Key(0))).unwrap();
    assert_eq!(send(shard, payment(&hold)), Ok((true, 0, 0)));
    assert_eq!(shard.open_holds(hold.transfer.from), []);
}

#[test]
fn a_hold_whose_date_has_passed_is_reinstated_as_expired() {
    for (expires, open) in [(Timestamp(1), 0), (Timestamp(NOW.0 + 3_600_000), 1)] {
        let (shard, hold) = (&mut paused_with_rebuilt(vec![], vec![]), opening(9, 5));
        send(shard, listed(&hold, Told { expires: Some(expires), ..Told::default() })).unwrap();
        assert_eq!(shard.open_holds(hold.transfer.from).len(), open);
    }
}

#[test]
fn a_hold_that_is_reinstated_while_open_expires_when_it_first_would_have() {
    let (shard, hold) = (&mut paused_with_rebuilt(vec![], vec![]), opening(9, 5));
    let expires = Timestamp(NOW.0 + 3_600_000);
    let told = Some(Told { expires: Some(expires), ..Told::default() });
    send(shard, payment_as(&hold, Manner { told, keeps_expiry: true, ..Manner::default() })).unwrap();
    assert_eq!(shard.open_holds(hold.transfer.from)[0].expires, expires, "it outlasts its first answer");
    assert_eq!(shard.run(payment(&hold)).unwrap().outcome(), Some((Outcome::Held { expires }, true)));
}

#[test]
fn an_operator_can_pause_a_shard_again_and_again() {
    let shard = &mut paused_with_rebuilt(vec![], vec![]);
    for id in 2..5 {
        shard.run(Command::Resume(Key(0))).unwrap();
        (0..id).for_each(|_| _ = shard.run(Command::Pause(Key(0))).unwrap());
        let fare = to_neighbour(id, 1, Terms::default().with(Rules { if_sequence: Some(99), ..Rules::default() }));
        assert_eq!(shard.run(payment(&fare)), Err(Refusal::Paused));
        assert_eq!(send(shard, listed(&fare, Told::default())), Ok((false, 0, 0)));
    }
}

#[test]
fn a_capture_waits_for_its_holds_opening_and_a_list_does_not_outlast_the_pause() {
    let (shard, hold) = (&mut paused_with_rebuilt(vec![], vec![]), opening(9, 5));
    let capture = |id| {
        let terms = Terms { hold: Some(HoldTerm::Capture(hold.transfer.id)), ..Terms::default() };
        listed(&to_neighbour(id, 5, terms), Told::default())
    };
    assert_eq!(shard.run(capture(2)), Err(Refusal::OutOfTurn(Rejection::HoldNotOpen)));
    send(shard, listed(&hold, Told::default())).unwrap();
    assert_eq!((send(shard, capture(2)), shard.open_holds(hold.transfer.from)), (Ok((false, 0, 0)), &[][..]));
    shard.run(Command::Resume(Key(0))).unwrap();
    assert_eq!(send(shard, capture(3)), Err(Rejection::HoldNotOpen));
}

/// A payment of 5 to the shop, whose credit outlasts the card's shard. In format 5 that names no hold.
fn capture_of(hold: &Instruction, id: u64, traces_hold: bool) -> Command {
    let terms = Terms { hold: Some(HoldTerm::Capture(hold.transfer.id)), ..Terms::default() };
    let capture = Instruction { transfer: transfer(id, under("0", 0), under("1", 0), 5), terms };
    payment_as(&capture, Manner { keeps_breakdown: traces_hold, traces_hold, ..Manner::default() })
}

/// The salvage has lost the hold, and rebuilt its capture under the key 10.
fn paused_with_rebuilt_capture(hold: &Instruction, traces_hold: bool) -> Shard {
    let capture = capture_of(hold, 10, traces_hold);
    let shard = paused_with_rebuilt(vec![], vec![payment(hold), capture.clone()]);
    let debit = shard.remembered_outcome(hold.transfer.from, instruction_of(capture).transfer.id);
    assert!(debit.is_some_and(|it| it.is_rebuilt()) && shard.open_holds(hold.transfer.from).is_empty());
    shard
}

/// The hold is listed as open, since its capture's answer was lost. Gives the answer to a capture under another key.
fn capture_again(is_first_retried: bool, traces_hold: bool) -> Result<(bool, u64, u64), Rejection> {
    let hold = opening(9, 5);
    let shard = &mut paused_with_rebuilt_capture(&hold, traces_hold);
    send(shard, listed(&hold, Told::default())).unwrap();
    shard.run(Command::Resume(Key(0))).unwrap();
    if is_first_retried {
        assert_eq!(complete(shard, capture_of(&hold, 10, traces_hold)), Ok((true, 0, 0)));
    }
    send(shard, capture_of(&hold, 11, traces_hold))
}

#[test]
fn a_hold_cannot_be_captured_again_after_the_retry_of_its_rebuilt_capture() {
    assert_eq!([false, true].map(|traces_hold| capture_again(true, traces_hold)), [Err(Rejection::HoldNotOpen); 2]);
}

#[test]
fn nor_can_it_before_that_retry() {
    assert_eq!(capture_again(false, true), Err(Rejection::HoldNotOpen));
}

#[test]
fn the_retry_of_a_rebuilt_capture_of_format_5_waits_for_its_hold() {
    let hold @ Instruction { transfer: Transfer { from, id, .. }, .. } = &opening(9, 5);
    let shard = &mut paused_with_rebuilt_capture(hold, false);
    assert!(shard.pause_defers_capture(*from, *id));
    send(shard, listed(hold, Told::default())).unwrap();
    assert!(!shard.pause_defers_capture(*from, *id));
}

#[test]
fn a_duplicate_opens_no_hold_after_the_pause_and_the_retry_of_its_rebuilt_capture() {
    let hold = opening(9, 5);
    let shard = &mut paused_with_rebuilt_capture(&hold, true);
    shard.run(Command::Resume(Key(0))).unwrap();
    assert_eq!(complete(shard, capture_of(&hold, 10, true)), Ok((true, 0, 0)));
    assert_eq!(send(shard, payment(&hold)), Ok((true, 0, 0)));
    assert_eq!(shard.open_holds(hold.transfer.from), []);
}

#[test]
fn a_rebuilt_capture_spends_the_money_of_a_hold_that_has_survived_and_ends_no_other() {
    let (hold, other) = (opening(8, 15), opening(9, 5));
    let openings = vec![payment(&hold), payment(&other)];
    let shard = &mut with_rebuilt(openings.clone(), [openings, vec![capture_of(&hold, 10, true)]].concat());
    assert_eq!(complete(shard, capture_of(&other, 10, true)), Err(Rejection::IdempotencyConflict));
    let card = shard.account(hold.transfer.from).unwrap().unwrap();
    assert_eq!((card.balance, card.held), (15, 5));
}

#[test]
fn a_reinstated_payment_passes_its_cap_and_counts_against_it() {
    let cap = Some(Cap { name: "day".parse().unwrap(), period: 1, max: 5.try_into().unwrap() });
    let fare =
        |id, amount| to_neighbour(id, amount, Terms::default().with(Rules { cap: cap.clone(), ..Rules::default() }));
    let shard = &mut paused_with_rebuilt(vec![], vec![]);
    assert_eq!(shard.run(listed(&fare(2, 6), paid(5))), Err(Refusal::AmountUntold));
    send(shard, listed(&fare(2, 6), Told::default())).unwrap();
    shard.run(Command::Resume(Key(0))).unwrap();
    assert_eq!(send(shard, payment(&fare(3, 1))), Err(Rejection::CapExceeded));
}

impl Cluster {
    /// Has one of the riders make any request, or be paid by the shop. Gives one that was confirmed, with the amount that it paid.
    fn any_request(&mut self, id: u64, riders: &[AccountId], shop: AccountId) -> Option<(Instruction, Told)> {
        let from = *riders.choose(&mut self.rng)?;
        let to = *[riders, &[shop; 2]].concat().choose(&mut self.rng).filter(|to| **to != from)?;
        let (payer, asked) = (self.groups[0].shard.account(from).unwrap()?, self.rng.random_range(1..25));
        let hold = self.groups[0].shard.open_holds(from).choose(&mut self.rng).map(|hold| hold.id);
        let transfer @ Transfer { id, amount, .. } = transfer(id, from, to, asked);
        let request = match self.rng.random_range(0..30) {
            0 => closing_to(transfer),
            1..5 => Hold { id, account: from, amount, expires_in: Lifetime::MAX }.into(),
            5..7 => return self.commit(0, Command::ReleaseHold { account: from, id: hold? }).ok().and(None),
            7..9 => {
                let change = SetFrozen { account: from, frozen: !payer.frozen, version: payer.version, nonce: 1 };
                return self.commit(0, Command::SetFrozen(change)).ok().and(None);
            }
            9..12 => {
                self.pay(1, Transfer { from: shop, to: from, ..transfer }.into());
                self.deliver(1, 0);
                return None;
            }
            _ => {
                let cap = Cap { name: "day".parse().unwrap(), period: 1, max: 40.try_into().unwrap() };
                let rules = Rules {
                    up_to: self.rng.random(),
                    cap: self.rng.random_ratio(1, 3).then_some(cap),
                    if_sequence: self.rng.random_ratio(1, 3).then_some(payer.sequence),
                    ..Rules::default()
                };
                let fees = Vec::from_iter(self.rng.random_ratio(1, 4).then_some(Fee { to: shop, amount: Amount::MIN }));
                let hold = hold.filter(|_| self.rng.random()).map(HoldTerm::Capture);
                Instruction { transfer, terms: Terms { fees, hold, ..Terms::default() }.with(rules) }
            }
        };
        self.commit(0, payment_as(&request, manners()[1])).unwrap();
        // A payment with a fee for the shop has a receipt for each payee.
        self.deliver(0, 0);
        if self.rng.random() {
            self.deliver(0, 1);
        }
        let record = self.groups[0].shard.remembered_outcome(from, id)?;
        let told = match record.fact {
            Fact::Rejected(_) => return None,
            _ if !request.terms.may_pay_less() => Told::default(),
            Fact::NothingSwept { .. } => paid(0),
            _ => paid(record.transfer.amount.get()),
        };
        Some((request, told))
    }
}

/// Returns how many debits were rebuilt, and whether a loan was needed.
fn reinstate_in_any_order(seed: u64) -> (usize, bool) {
    let mut cluster = Cluster::new(seed, SUPPLY);
    let (riders, lender, shop) = ([20, 21, 22, 23].map(|nth| under("0", nth)), under("0", 24), under("1", 20));
    cluster.commit(0, Command::BeginEra(1)).unwrap();
    for (account, id) in riders.into_iter().chain([lender, shop]).zip(50..) {
        cluster.commit(0, Command::Open { account, currency: pny() }).unwrap();
        cluster.pay(
            0,
            transfer(id, AccountId::reserve(pny()), account, if account == lender { 10_000 } else { 40 }).into(),
        );
    }
    cluster.split();
    cluster.keep(0, Provenance::Minority);
    let mut confirmed = Vec::from_iter((100..180).filter_map(|id| cluster.any_request(id, &riders, shop)));
    cluster.keep(1, Provenance::Majority);
    for (request, told) in confirmed.iter_mut().filter(|(request, _)| request.terms.opens_hold().is_some()) {
        let is_open = cluster.groups[0].shard.has_open_hold(request.transfer.from, request.transfer.id);
        told.ended = (!is_open).then_some(HoldEnd::Released);
    }
    let Salvaged { ledger, report, .. } = cluster.salvage().unwrap();
    let shard = &mut ledger.into_shards().remove(0);
    for account in riders.into_iter().filter(|_| cluster.rng.random()) {
        shard.set_frozen(account, true, 0).unwrap();
    }

    let mut loans = Vec::from_iter(report.losses.iter().map(|it| it.transfer));
    while !confirmed.is_empty() {
        confirmed.shuffle(&mut cluster.rng);
        let before = confirmed.len();
        confirmed.retain(|(request, told)| {
            let Transfer { from, id, amount, .. } = request.transfer;
            let command = match shard.remembered_outcome(from, id) {
                Some(debit) => Command::CompleteRebuilt { instruction: request.clone().into(), debit: debit.into() },
                None => listed(request, *told),
            };
            let unpaid = match shard.run(command) {
                Err(Refusal::OutOfTurn(_)) => return true,
                Ok(Applied::Ruled(ruled)) => ruled.ruling.unpaid,
                Ok(Applied::Paid { outcome: Outcome::NothingSwept { .. }, .. }) => amount.get(),
                Ok(Applied::Paid { outcome: Outcome::Committed { .. } | Outcome::Held { .. }, .. }) => 0,
                other => panic!("seed {seed}: {request:?} got {other:?}"),
            };
            assert_eq!(amount.get() - unpaid, told.paid.unwrap_or(amount.get()), "seed {seed}: {request:?}");
            false
        });
        if shard.receipts() > 0 {
            shard.run(Command::Deliver(shard.delivery("0").into())).unwrap();
        }
        if confirmed.len() == before {
            loans.push(transfer(1000 + loans.len() as u64, lender, confirmed[0].0.transfer.from, 5));
            send(shard, listed(&loans[loans.len() - 1].into(), Told::default())).unwrap();
        }
    }
    for rider in riders {
        let [first, now] = [&cluster.groups[0].shard, &*shard].map(|it| it.account(rider).unwrap().unwrap());
        let lent = loans.iter().filter(|it| it.to == rider).map(|it| it.amount.get()).sum::<u64>();
        assert_eq!(
            (now.balance - lent, now.held, now.closed),
            (first.balance, first.held, first.closed),
            "seed {seed}"
        );
    }
    (report.rebuilt.len(), loans.iter().any(|it| it.from == lender))
}

#[test]
fn confirmed_requests_that_come_in_any_order_leave_each_account_as_it_was() {
    let runs = Vec::from_iter((0..500).map(reinstate_in_any_order));
    assert!(runs.iter().map(|(rebuilt, _)| rebuilt).sum::<usize>() > 1000);
    println!("runs that needed a loan: {}", runs.iter().filter(|(_, has_loan)| *has_loan).count());
}
