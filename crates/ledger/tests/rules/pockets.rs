//! Pockets, and how they meet fees, `up_to`, holds, refunds, freezes, closings, handoffs and copies.

use ledger::{Rejection::*, *};

use crate::{holds::key, support::*};

pub fn card() -> AccountId {
    under("0", 0)
}

pub fn shop() -> AccountId {
    under("1", 0)
}

pub fn name(text: &str) -> PocketName {
    text.parse().unwrap()
}

pub fn make(account: AccountId, pocket: &str) -> Command {
    Command::MakePocket { account, name: name(pocket) }
}

pub fn drawing(pockets: &str) -> Extras {
    Extras { draw: pockets.split_whitespace().map(name).collect(), ..Extras::default() }
}

pub fn purchase(id: u64, amount: u64, extras: Extras) -> Instruction {
    Instruction { transfer: transfer(id, card(), shop(), amount), terms: Terms::default().with_extras(extras) }
}

pub fn grant(id: u64, amount: u64, pocket: &str) -> Instruction {
    let terms = Terms::default().with_extras(Extras { into: Some(name(pocket)), ..Extras::default() });
    Instruction { transfer: transfer(id, AccountId::reserve(pny()), card(), amount), terms }
}

pub fn hold(id: u64, amount: u64, pockets: &str, replaces: Option<u64>) -> Instruction {
    let hold = Hold { id: key(id), account: card(), amount: amount.try_into().unwrap(), expires_in: Lifetime::MAX };
    hold.with(HoldOptions { reference: "trip".parse().ok(), draw: drawing(pockets).draw, replaces: replaces.map(key) })
}

pub fn capture(id: u64, amount: u64, hold: u64, extras: Extras) -> Instruction {
    let mut capture = purchase(id, amount, extras);
    capture.terms.hold = Some(HoldTerm::Capture(key(hold)));
    capture
}

pub fn up_to(Instruction { transfer, terms }: Instruction) -> Instruction {
    Instruction { transfer, terms: terms.clone().with(Rules { up_to: true, ..terms.rules().clone() }) }
}

/// As a leader of format 7 proposes it, and a follower reads it.
pub fn command(request: &Instruction, findings: Findings, told: Option<Told>) -> Command {
    let terms = &request.terms;
    terms.validate(request.transfer).unwrap();
    let traces_hold = terms.captures_hold().is_some();
    let tells_owed = terms.rules().up_to && !terms.caps().is_empty();
    let takes_back_shares = findings.has_shares_to_take_back(terms);
    let traces_all = traces_hold || !terms.caps().is_empty();
    let manner = Manner {
        traces_hold,
        traces_all,
        keeps_breakdown: traces_all,
        tells_owed,
        takes_back_shares,
        told,
        ..Manner::default()
    };
    let command = Command::pay_with(request.clone(), Payee::Holds(pny()), Absence::default(), findings, manner);
    postcard::from_bytes(&postcard::to_stdvec(&command).unwrap()).unwrap()
}

pub fn effects(applied: Applied) -> Result<Effects, Rejection> {
    match applied {
        Applied::Paid { outcome: Outcome::Rejected(reason), .. } => Err(reason),
        Applied::Detailed(it) => Ok(it.effects),
        _ => Ok(Effects::NONE),
    }
}

/// It sends the request twice, and checks that the retry gets the same answer and changes nothing.
pub fn send_with(shard: &mut Shard, request: &Instruction, findings: Findings) -> Result<Effects, Rejection> {
    let first = effects(shard.run(command(request, findings, None)).unwrap());
    let digest = shard.digest();
    assert_eq!(effects(shard.run(command(request, Findings::default(), None)).unwrap()), first);
    assert_eq!(shard.digest(), digest);
    first
}

pub fn send(shard: &mut Shard, request: Instruction) -> Result<Effects, Rejection> {
    send_with(shard, &request, Findings::default())
}

pub fn drawn(shard: &mut Shard, request: Instruction) -> Result<String, Rejection> {
    send(shard, request).map(|it| it.drawn.to_string())
}

/// Each pocket as `name=available/balance`.
pub fn pockets(shard: &Shard, account: AccountId) -> String {
    let Wallet { account, pockets } = shard.wallet(account).unwrap().unwrap();
    assert!(pockets.is_empty() || pockets.iter().map(|it| it.balance).sum::<u64>() == account.balance);
    Vec::from_iter(pockets.iter().map(|it| format!("{}={}/{}", it.name, it.available, it.balance))).join(" ")
}

/// In which the card has 100 in `main` and 40 in `promo`, at sequence number 2.
pub fn shard() -> Shard {
    let mut shard = funded(&[card(), shop()]);
    shard.run(make(card(), "promo")).unwrap();
    send(&mut shard, grant(9, 40, "promo")).unwrap();
    shard
}

fn refund(shard: &mut Shard, id: u64, amount: u64, of: Transfer) -> Result<Effects, Rejection> {
    let terms = Terms { refund_of: Some(of.id), ..Terms::default() }.with(Rules { partial: true, ..Rules::default() });
    let payment = shard.remembered_outcome(of.from, of.id).unwrap();
    let mut findings = Findings { original: Some(Original::Paid(payment.transfer.amount)), ..Findings::default() };
    findings.learn_pockets(|it| it.refunded = payment.effects().clone());
    send_with(shard, &Instruction { transfer: transfer(id, of.to, of.from, amount), terms }, findings)
}

#[test]
fn a_payment_takes_from_its_pockets_in_order_and_from_no_other() {
    let (shard, short) = (&mut shard(), FundsHeld { sequence: 2, balance: 140 });
    assert_eq!(drawn(shard, purchase(1, 101, Extras::default())), Err(short));
    assert_eq!(drawn(shard, purchase(2, 41, drawing("promo gift"))), Err(short));
    assert_eq!(drawn(shard, purchase(3, 10, drawing("main promo"))), Ok("main=10".into()));
    assert_eq!(drawn(shard, purchase(4, 50, drawing("gift promo main"))), Ok("promo=40 main=10".into()));
    assert_eq!(drawn(shard, purchase(4, 50, drawing("promo main"))), Err(IdempotencyConflict));
    assert_eq!(drawn(shard, purchase(5, 80, Extras::default())), Ok("".into()));
    assert_eq!((pockets(shard, card()), pockets(shard, shop())), ("main=0/0 promo=0/0".into(), "".into()));
}

#[test]
fn up_to_and_fees_reach_only_the_pockets_that_are_drawn_on() {
    let (shard, mut request) = (&mut shard(), up_to(purchase(1, 500, drawing("promo"))));
    request.terms.fees.push(Fee { to: shop(), amount: 5.try_into().unwrap() });
    assert_eq!(drawn(shard, request), Ok("promo=40".into()));
    send(shard, grant(10, 7, "promo")).unwrap();
    assert_eq!(drawn(shard, up_to(purchase(2, 500, Extras::default()))), Ok("".into()));
    assert_eq!((pockets(shard, card()), shard.balance(shop())), ("main=0/0 promo=7/7".into(), 240));
}

#[test]
fn a_pocket_that_the_payee_lacks_is_rejected_before_the_debit() {
    let mut low = shard();
    assert_eq!(send(&mut low, grant(10, 1, "gift")), Err(UnknownPocket));
    let mut high = split(&mut low, 2);
    let tip = |id| purchase(id, 5, Extras { into: Some(name("tips")), ..Extras::default() });
    assert_eq!(low.run(command(&tip(1), Findings::default(), None)), Err(Refusal::PayeeUnchecked));
    let found = |names: &str| {
        let mut findings = Findings::default();
        findings.learn_pockets(|it| it.payee = Some(drawing(names).draw));
        findings
    };
    assert_eq!(send_with(&mut low, &tip(1), found("other")), Err(UnknownPocket));
    assert_eq!(send_with(&mut low, &tip(2), found("tips")).unwrap().credited.to_string(), "tips=5");
    // The payee lacks it after all, as it may after a salvage.
    high.run(Command::Deliver(low.delivery("1").into())).unwrap();
    assert_eq!(pockets(&high, shop()), "main=100/100 tips=5/5");
}

#[test]
fn partial_refunds_leave_the_pockets_as_a_smaller_payment_would_have() {
    let (shard, mut sale) = (&mut shard(), purchase(1, 60, drawing("promo main")));
    sale.terms.fees.push(Fee { to: shop(), amount: 5.try_into().unwrap() });
    assert_eq!(drawn(shard, sale.clone()), Ok("promo=40 main=25".into()));
    let back = [(2, 15), (3, 15), (4, 30)].map(|(id, amount)| refund(shard, id, amount, sale.transfer).unwrap());
    assert_eq!(back.map(|it| it.credited.to_string()), ["main=15", "promo=10 main=5", "promo=30"]);
    assert_eq!(pockets(shard, card()), "main=95/95 promo=40/40");
}

#[test]
fn partial_refunds_of_a_capture_return_its_excess_first() {
    let (shard, sale) = (&mut shard(), capture(2, 75, 1, drawing("promo main")));
    send(shard, hold(1, 50, "promo main", None)).unwrap();
    send(shard, grant(10, 20, "promo")).unwrap();
    assert_eq!(send(shard, sale.clone()).unwrap().excess.to_string(), "promo=20 main=5");
    let back = [(3, 5), (4, 25), (5, 45)].map(|(id, amount)| refund(shard, id, amount, sale.transfer).unwrap());
    assert_eq!(back.map(|it| it.credited.to_string()), ["main=5", "main=5 promo=20", "promo=40 main=5"]);
}

#[test]
fn the_refund_of_a_grant_comes_out_of_its_pocket() {
    let (shard, granted) = (&mut shard(), grant(9, 40, "promo").transfer);
    send(shard, purchase(1, 10, drawing("promo"))).unwrap();
    assert!(matches!(refund(shard, 2, 40, granted), Err(FundsHeld { .. })));
    assert_eq!(refund(shard, 3, 30, granted).unwrap().drawn.to_string(), "promo=30");
}

/// Bug 1951. The shop has 100 of its own in `main`.
#[test]
fn the_refund_of_a_closing_takes_back_the_very_shares_that_it_gave() {
    let closed = || {
        let mut shard = shard();
        shard.run(make(shop(), "promo")).unwrap();
        send(&mut shard, Closing { id: key(1), account: card(), sweep_to: shop() }.into()).unwrap();
        let sweep = shard.remembered_outcome(card(), key(1)).unwrap().transfer;
        (shard, sweep)
    };
    let (mut shard, sweep) = closed();
    assert_eq!(refund(&mut shard, 2, 140, sweep).unwrap().drawn.to_string(), "main=100 promo=40");
    assert_eq!(pockets(&shard, shop()), "main=100/100 promo=0/0");

    let (mut shard, sweep) = closed();
    assert_eq!(refund(&mut shard, 2, 30, sweep).unwrap().drawn.to_string(), "promo=30");
    let terms = Terms::default().with_extras(drawing("promo"));
    send(&mut shard, Instruction { transfer: transfer(3, shop(), AccountId::reserve(pny()), 5), terms }).unwrap();
    assert!(matches!(refund(&mut shard, 4, 20, sweep), Err(FundsHeld { .. })), "cash has become credit");
    assert_eq!(refund(&mut shard, 5, 5, sweep).unwrap().drawn.to_string(), "promo=5");
}

#[test]
fn a_hold_keeps_its_shares_for_its_capture_which_takes_them_in_order() {
    let shard = &mut shard();
    assert_eq!(drawn(shard, hold(1, 90, "promo main", None)), Ok("promo=40 main=50".into()));
    assert_eq!(pockets(shard, card()), "main=50/100 promo=0/40");
    assert!(matches!(drawn(shard, purchase(2, 1, drawing("promo"))), Err(FundsHeld { .. })));
    assert!(matches!(drawn(shard, purchase(3, 51, Extras::default())), Err(FundsHeld { .. })));
    shard.set_frozen(card(), true, 0).unwrap();
    assert_eq!(drawn(shard, capture(4, 25, 1, Extras::default())), Ok("promo=25".into()));
    shard.set_frozen(card(), false, 1).unwrap();
    send(shard, hold(5, 10, "promo", None)).unwrap();
    assert_eq!(drawn(shard, capture(6, 30, 5, Extras::default())), Ok("promo=10 main=20".into()));
    assert_eq!(pockets(shard, card()), "main=80/80 promo=5/5");
}

#[test]
fn a_closing_moves_each_pocket_to_one_of_its_name() {
    let (shard, closing) = (&mut shard(), |id| Closing { id: key(id), account: card(), sweep_to: shop() }.into());
    assert_eq!(send(shard, closing(1)), Err(UnknownPocket));
    [make(card(), "empty"), make(shop(), "promo")].into_iter().for_each(|it| _ = shard.run(it).unwrap());
    assert_eq!(drawn(shard, closing(2)), Ok("main=100 promo=40".into()));
    assert_eq!(pockets(shard, shop()), "main=200/200 promo=40/40");
    assert_eq!(shard.run(make(card(), "late")), Err(Refusal::Closed));
    send(shard, grant(10, 3, "promo")).unwrap();
    assert_eq!(drawn(shard, closing(3)), Ok("promo=3".into()));
}

#[test]
fn an_account_has_eight_pockets_at_most_and_no_memory_until_it_has_one() {
    let shard = &mut funded(&[card(), shop()]);
    assert_eq!(shard.run(make(card(), "main")), Ok(Applied::Opened { created: false }));
    assert_eq!(drawn(shard, purchase(1, 5, drawing("promo main"))), Ok("main=5".into()));
    assert_eq!((shard.size(), shard.run(make(under("0", 5), "a"))), (shard.accounts(), Err(Refusal::NoAccount)));
    for created in [true, false] {
        (0..8).for_each(|n| assert_eq!(shard.run(make(card(), &format!("p{n}"))), Ok(Applied::Opened { created })));
    }
    assert_eq!(shard.run(make(card(), "ninth")), Err(Refusal::TooManyPockets));
}

#[test]
fn pockets_and_their_holds_survive_a_copy_and_a_handoff() {
    let mut low = shard();
    let mut high = split(&mut low, 2);
    high.run(make(shop(), "tips")).unwrap();
    send(&mut low, hold(1, 90, "promo main", None)).unwrap();
    let copy = low.start_copy();
    let slice = low.next_slice(copy, u32::MAX);
    let mut copied = Restore::new(DEPTH, SECRET).absorb(&slice.contents).unwrap().unwrap();
    assert_eq!(copied.digest(), low.digest());
    merge(high, &mut copied);
    assert_eq!(drawn(&mut copied, capture(2, 45, 1, Extras::default())), Ok("promo=40 main=5".into()));
    assert_eq!(pockets(&copied, shop()), "main=145/145 tips=0/0");
}
