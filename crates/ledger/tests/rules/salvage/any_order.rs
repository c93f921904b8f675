//! Random histories of every kind of request are reinstated in random orders, from nothing but their answers.

use rand::seq::SliceRandom;

use super::*;
use crate::{
    fares::capped,
    holds::key,
    pockets::{command, effects, make, name},
};

const POCKETS: [&str; 3] = ["main", "promo", "gift"];

/// A confirmed request, and what its caller was told.
struct Line {
    request: Instruction,
    told: Told,
    effects: Effects,
}

fn riders() -> [AccountId; 3] {
    [0, 1, 2].map(|nth| under("0", nth))
}

fn beginning() -> Shard {
    let mut shard = funded(&riders());
    for rider in riders() {
        POCKETS.iter().for_each(|pocket| _ = shard.run(make(rider, pocket)).unwrap());
    }
    shard
}

/// What a leader would find out about the payment that it refunds.
fn findings(shard: &Shard, Instruction { transfer, terms }: &Instruction) -> Findings {
    let Some(id) = terms.refund_of else { return Findings::default() };
    let payment = shard.remembered_outcome(transfer.to, id);
    let mut findings = Findings { original: Some(Original::of(*transfer, payment.as_ref())), ..Findings::default() };
    payment.into_iter().for_each(|payment| findings.learn_pockets(|it| it.refunded = payment.effects().clone()));
    findings
}

fn any_request(rng: &mut SmallRng, id: u64, shard: &Shard, earlier: &[Line]) -> Option<Instruction> {
    let [from, to] = riders().choose_multiple_array(rng)?;
    let mut draw = Vec::from_iter(POCKETS.into_iter().filter(|_| rng.random()).map(name));
    draw.shuffle(rng);
    let hold = shard.open_holds(from).choose(rng).map(|hold| hold.id).filter(|_| rng.random_ratio(2, 3));
    let into = POCKETS.choose(rng).map(|it| name(it)).filter(|_| rng.random());
    let transfer @ Transfer { amount, .. } = transfer(id, from, to, rng.random_range(1..30));
    Some(match rng.random_range(0..60) {
        0 => closing_to(transfer),
        1..13 => {
            let amount = (2 * amount.get()).try_into().ok()?;
            let options = HoldOptions { reference: None, draw, replaces: hold.filter(|_| rng.random()) };
            Hold { id: key(id), account: from, amount, expires_in: Lifetime::MAX }.with(options)
        }
        13..28 => {
            let sale = earlier[earlier.len().saturating_sub(5)..].choose(rng)?.request.transfer;
            let amount = amount.get().div_ceil(3).try_into().ok()?;
            let rules = Rules { partial: rng.random_ratio(4, 5), ..Rules::default() };
            let terms = Terms { refund_of: Some(sale.id), ..Terms::default() }.with(rules);
            draw.retain(|_| rng.random_ratio(1, 4));
            let transfer = Transfer { from: sale.to, to: sale.from, amount, ..transfer };
            Instruction { transfer, terms: terms.with_extras(Extras { draw, ..Extras::default() }) }
        }
        28..34 => Instruction {
            transfer: Transfer { from: AccountId::reserve(pny()), ..transfer },
            terms: Terms::default().with_extras(Extras { into, ..Extras::default() }),
        },
        _ => {
            let fees = Vec::from_iter(rng.random_ratio(1, 4).then_some(Fee { to, amount: Amount::MIN }));
            let caps = capped(&[("day", id / 20, 60), ("week", 1, 200)][..rng.random_range(0..3)]);
            let extras = Extras { draw, into, keep_rest: hold.is_some() && rng.random_ratio(3, 4), ..caps };
            let terms = Terms { fees, hold: hold.map(HoldTerm::Capture), ..Terms::default() };
            Instruction {
                transfer,
                terms: terms.with(Rules { up_to: rng.random(), ..Rules::default() }).with_extras(extras),
            }
        }
    })
}

/// None if it is rejected.
fn make_request(shard: &mut Shard, request: Instruction) -> Option<Line> {
    request.terms.validate(request.transfer).ok()?;
    let effects = effects(shard.run(command(&request, findings(shard, &request), None)).unwrap()).ok()?;
    let record = shard.remembered_outcome(request.transfer.from, request.transfer.id)?;
    let paid = request.terms.may_pay_less().then(|| record.entry().map_or(0, |_| record.transfer.amount.get()));
    Some(Line { request, told: Told { paid, ..Told::default() }, effects })
}

/// As a caller that keeps its answers in maps would list them.
fn alphabetical(shares: &Shares) -> Shares {
    BTreeMap::from_iter(shares.iter()).into_iter().collect()
}

/// Each rider's balance, pockets, holds, closure and caps.
fn state(shard: &Shard) -> String {
    let of = |rider| {
        let Wallet { account, pockets } = shard.wallet(rider).unwrap().unwrap();
        let holds = BTreeMap::from_iter(shard.open_holds(rider).iter().map(|it| (it.id, it.amount)));
        format!("{} {} {pockets:?} {holds:?} {:?}\n", account.balance, account.closed, shard.cap_totals(rider))
    };
    riders().map(of).concat()
}

/// Gives the lines, unless some wait for each other's money, which takes a loan.
fn reinstate_in_any_order(seed: u64) -> Option<Vec<Line>> {
    let (rng, mut first, mut lines) = (&mut SmallRng::seed_from_u64(seed), beginning(), Vec::new());
    for id in 10..70 {
        lines.extend(any_request(rng, id, &first, &lines).and_then(|request| make_request(&mut first, request)));
    }
    let released = riders().map(|rider| first.open_holds(rider).first().map(|hold| (rider, hold.id)));
    for &(account, id) in released.iter().flatten().filter(|_| rng.random()) {
        first.run(Command::ReleaseHold { account, id }).unwrap();
        let line = lines.iter_mut().find(|it| it.request.transfer.id == id)?;
        line.told.ended = Some(HoldEnd::Released);
    }
    // A caller may not know that a capture or a replacement has ended its hold.
    for Line { request, told, .. } in lines.iter_mut().filter(|it| it.request.terms.opens_hold().is_some()) {
        if !first.has_open_hold(request.transfer.from, request.transfer.id) && rng.random() {
            told.ended.get_or_insert(HoldEnd::Captured);
        }
    }

    let (mut again, mut left) = (beginning(), Vec::from_iter(&lines));
    again.run(Command::Pause(Key(0))).unwrap();
    while !left.is_empty() {
        left.shuffle(rng);
        let before = left.len();
        left.retain(|Line { request, told, effects: answer }| {
            let [drawn, credited, excess] = [&answer.drawn, &answer.credited, &answer.excess].map(alphabetical);
            let mut findings = findings(&again, request);
            let credited =
                if findings.pockets().refunded.excess.is_empty() { credited } else { answer.credited.clone() };
            findings.learn_pockets(|it| it.told = ToldEffects { drawn, credited, excess, ..answer.clone().into() });
            let applied = match again.run(command(request, findings, Some(*told))) {
                Err(Refusal::OutOfTurn(_)) => return true,
                applied => applied.unwrap_or_else(|refusal| panic!("seed {seed}: {request:?} got {refusal:?}")),
            };
            assert_eq!(effects(applied).as_ref(), Ok(answer), "seed {seed}: {request:?}");
            false
        });
        if left.len() == before {
            return None;
        }
    }
    assert_eq!(state(&again), state(&first), "seed {seed}");
    Some(lines)
}

#[test]
fn answers_are_enough_to_reinstate_the_same_pockets_holds_and_caps_in_any_order() {
    let runs = Vec::from_iter((0..1000).filter_map(reinstate_in_any_order));
    let count = |is_of_kind: fn(&Terms, &Effects) -> bool| {
        runs.iter().flatten().filter(|it| is_of_kind(&it.request.terms, &it.effects)).count()
    };
    let kinds = [
        count(|terms, it| terms.rules().closes && it.drawn.named().count() > 0),
        count(|terms, it| terms.rules().partial && it.credited.iter().count() > 1),
        count(|terms, it| terms.extras().keep_rest && it.still_held == 0),
        count(|terms, _| terms.extras().replaces.is_some()),
        count(|_, it| it.excess.named().count() > 0),
        count(|_, it| it.owed > 0),
    ];
    assert!(runs.len() > 800 && kinds.iter().all(|&count| count > 50), "{} runs, with {kinds:?}", runs.len());
}
