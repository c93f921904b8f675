//! Checks what answers said of pockets. [`feed::pockets`](crate::feed) replays the pockets themselves, where every step is in order.

use types::{Effects, Outcome, PocketName, Shares};

use crate::{Payment, Promise, Violation, attempts::Fate, mention::Mention, moment::Moment};

const MAIN: PocketName = PocketName::MAIN;

/// Judges the payments and holds of one account.
pub fn judge<'a>(mentions: impl Iterator<Item = Mention<'a>> + Clone) -> Result<(), Violation> {
    if !mentions.clone().any(plays_a_part) {
        return Ok(());
    }
    let made = |fate: &&Fate| matches!(fate.outcome(), Some(Outcome::Committed { .. } | Outcome::Held { .. }));
    let own = mentions.clone().filter_map(|it| if let Mention::Payer(fate) = it { Some(fate) } else { None });
    let got = mentions.filter_map(|it| if let Mention::Payee(fate) = it { Some(fate) } else { None });
    own.clone().filter(made).try_for_each(|fate| {
        let (payment, terms) = (fate.payment, fate.payment.terms());
        let hold = own.clone().find(|it| Some(it.payment.transfer.id) == terms.captures_hold());
        let refunded = got.clone().find(|it| {
            (it.payment.transfer.from, Some(it.payment.transfer.id)) == (payment.transfer.to, terms.refund_of)
        });
        // Without their answers, nothing says which pockets those two had used.
        let is_known = [(hold, terms.captures_hold()), (refunded, terms.refund_of)]
            .iter()
            .all(|(fate, id)| id.is_none() || fate.is_some_and(|it| made(&it)));
        let [hold, refunded] = [hold, refunded].map(|it| it.map(|it| it.payment));
        let Some(what) = fault(payment, hold, refunded).filter(|_| is_known) else { return Ok(()) };
        Err(Violation::new(Promise::Pocketed, what.into(), [payment].into_iter().chain(hold).chain(refunded)))
    })
}

pub fn plays_a_part(mention: Mention) -> bool {
    matches!(mention, Mention::Payer(fate) | Mention::Payee(fate) if fate.payment.terms().rules().extras.as_ref().is_some_and(|it| {
        !(it.draw.is_empty() && it.into.is_none() && it.effects.drawn.is_empty() && it.effects.credited.is_empty())
    }))
}

fn fault(payment: &Payment, hold: Option<&Payment>, refunded: Option<&Payment>) -> Option<&'static str> {
    let (terms, paid) = (payment.terms(), payment.transfer.amount.get());
    let (extras, drawn) = (terms.extras(), terms.effects().drawn.or_main(payment.total()));
    let of_refunded = refunded.map(|it| it.terms().effects());
    let mut allowed = extras.draw.clone();
    if allowed.is_empty() {
        allowed.extend(of_refunded.map_or(Shares::NONE, |it| it.credited.clone()).or_main(1).names());
    }
    allowed.extend(hold.iter().flat_map(|it| Vec::from_iter(it.terms().effects().drawn.or_main(1).names())));
    let is_advance = payment.transfer.from.is_loss();
    let due = match (extras.into, refunded) {
        (Some(pocket), _) => Shares::from_iter([(pocket, paid)]).unless_main(),
        (None, Some(sale)) => {
            let (ruling, whole) = (terms.rules().ruling, sale.transfer.amount.get());
            let left = if terms.rules().partial { ruling.refundable } else { whole.saturating_sub(paid) };
            let Effects { drawn, excess, .. } = sale.terms().effects();
            let within = drawn.iter().map(|(name, share)| (name, share.saturating_sub(excess.of(name))));
            let mut end = 0;
            let returned = within.chain(excess.iter()).map(|(name, share)| {
                end += share;
                (name, end.min(left + paid).saturating_sub(left.max(end - share)))
            });
            if drawn.named().next().is_some() { returned.collect() } else { Shares::NONE }
        }
        (None, None) if terms.rules().closes => drawn.clone().unless_main(),
        // A salvage's advance fills the pockets that a rebuilt debit draws on.
        (None, None) if is_advance && terms.effects().credited.total() == paid => terms.effects().credited.clone(),
        (None, None) => Shares::NONE,
    };
    if drawn.total() != payment.total() {
        Some("the pockets' shares do not add up to what was paid")
    } else if !terms.rules().closes && drawn.names().any(|name| !allowed.contains(&name)) {
        Some("a pocket was spent that was not drawn on")
    } else if terms.effects().drawn.is_empty() && allowed.iter().any(|&name| name != MAIN) {
        Some("an answer does not say which pockets were drawn on")
    } else {
        (due != terms.effects().credited).then_some("money has gone to another pocket than was due")
    }
}

/// The least that was in the pockets which this payment draws on, when its payer had this `balance`.
pub fn least_reachable(payment: &Payment, at: &Moment, moments: &[Moment], balance: u64) -> u64 {
    if !moments.iter().any(|it| plays_a_part(it.by)) {
        return balance;
    }
    let draw = &payment.terms().extras().draw;
    let is_drawn = |name| if draw.is_empty() { name == MAIN } else { draw.contains(&name) };
    let sum = |shares: &Shares, wanted| shares.iter().filter(|it| is_drawn(it.0) == wanted).map(|it| it.1).sum::<u64>();
    // What may have gone into the other pockets, what has surely gone into these, and what may have left these.
    let (mut beside, mut within, mut spent) = (0u64, 0, 0u64);
    for other in moments {
        let (Mention::Payer(fate) | Mention::Payee(fate)) = other.by else { continue };
        let (effects, is_credit) = (fate.payment.terms().effects(), matches!(other.by, Mention::Payee(_)));
        match fate.outcome() {
            _ if at.precedes(other) || fate.payment.terms().opens_hold().is_some() => {}
            None if is_credit => beside = beside.saturating_add(fate.payment.total()),
            None => spent = spent.saturating_add(fate.payment.total()),
            Some(_) if is_credit => {
                beside = beside.saturating_add(sum(&effects.credited, false));
                within += if fate.settled < at.start { sum(&effects.credited, true) } else { 0 };
            }
            Some(_) => spent = spent.saturating_add(sum(&effects.drawn, true)),
        }
    }
    match is_drawn(MAIN) {
        // Its payment decides which pockets it draws on.
        _ if draw.is_empty() && payment.terms().refund_of.is_some() => 0,
        true => balance.saturating_sub(beside),
        false => within.saturating_sub(spent),
    }
}
