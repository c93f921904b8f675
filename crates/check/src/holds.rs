//! Checks that held money was spent only by its hold's capture, and that each hold was closed once and for a reason.
//!
//! Callers see when a hold is opened and captured, but not always when it is released, and never when it expires. So at
//! each operation a hold is *surely* open, *maybe* open, or closed. What an answer allowed must respect the holds that were
//! surely open, and what it refused must be explained by those that may have been.

use std::time::Duration;

use types::{AccountId, Hold, Outcome, Rejection, TransferId};

use crate::{Promise, Run, Time, Violation, attempts::Fate, mention::Mention, moment::Moment, pockets};

/// What callers saw of one hold, which was opened or may have been.
struct Life<'a> {
    id: TransferId,
    amount: u64,
    opening: Moment<'a>,
    /// It may not expire before this: its lifetime after it was first asked for, or later if its answer says so.
    expires: Time,
    /// Each operation that may have closed it.
    closers: Vec<Closer<'a>>,
    /// Each capture that has kept a rest of it, or may have.
    parts: Vec<(Moment<'a>, &'a Fate<'a>)>,
}

struct Closer<'a> {
    at: Moment<'a>,
    /// Its answer says that it was the one that closed the hold.
    is_proven: bool,
}

/// Judges one account, which had no hold when the run began. It compares every pair of operations, so it first makes
/// sure that holds played a part.
pub fn judge<'a>(
    id: AccountId,
    mentions: impl Iterator<Item = Mention<'a>> + Clone,
    run: &Run,
) -> Result<(), Violation> {
    let plays_a_part = |mention: Mention| match mention {
        Mention::Release(_) => true,
        Mention::Payer(fate) => {
            fate.payment.terms().hold.is_some()
                || matches!(
                    fate.outcome(),
                    Some(Outcome::Rejected(
                        Rejection::FundsHeld { .. }
                            | Rejection::HoldNotOpen
                            | Rejection::TooManyHolds
                            | Rejection::HoldsOpen
                    ))
                )
        }
        _ => mention.found().is_some_and(|found| found.held > 0),
    };
    if !mentions.clone().any(plays_a_part) {
        return Ok(());
    }
    let moments = Vec::from_iter(mentions.map(|mention| Moment::of(mention, run.clock_error)));
    let lives = Vec::from_iter(moments.iter().filter_map(|&opening| Life::of(opening, &moments, run)));
    for life in &lives {
        let proven = life.closers.iter().filter(|closer| closer.is_proven).map(|closer| closer.at.by);
        if proven.clone().count() > 1 {
            return Err(Violation::new(Promise::Held, format!("account {id} closed one hold twice"), proven));
        }
    }
    moments.iter().try_for_each(|moment| {
        let Some((promise, what)) = fault(moment, &lives, &moments) else { return Ok(()) };
        let near = lives.iter().filter(|life| life.may_be_open(moment)).map(|life| life.opening.by);
        Err(Violation::new(promise, format!("account {id} {what}"), [moment.by].into_iter().chain(near)))
    })
}

/// Whether this is a capture for no more than its hold, which even a frozen account may pay.
pub fn is_within_its_hold<'a>(capture: Mention, mut mentions: impl Iterator<Item = Mention<'a>>) -> bool {
    let Mention::Payer(capture) = capture else { return false };
    let Some(id) = capture.payment.terms().captures_hold() else { return false };
    mentions.any(|it| {
        opening(it).is_some_and(|it| it.payment.transfer.id == id && it.payment.total() >= capture.payment.total())
    })
}

/// The fate of an attempt to open a hold, unless it was rejected.
fn opening(mention: Mention<'_>) -> Option<&Fate<'_>> {
    let Mention::Payer(fate) = mention else { return None };
    let is_rejected = matches!(fate.outcome(), Some(Outcome::Rejected(_)));
    (fate.payment.terms().opens_hold().is_some() && !is_rejected).then_some(fate)
}

impl<'a> Life<'a> {
    fn of(at: Moment<'a>, moments: &[Moment<'a>], run: &Run) -> Option<Life<'a>> {
        let fate = opening(at.by)?;
        let id = fate.payment.transfer.id;
        let lifetime = Duration::from_secs(fate.payment.terms().opens_hold()?.seconds());
        let date = run.start_date.map_or(Time(0), |start_date| {
            let stated = if let Some(Outcome::Held { expires }) = fate.outcome() { expires } else { start_date };
            Time(stated.0.saturating_sub(start_date.0).saturating_mul(1000))
        });
        let expires = date.max(at.start.plus(lifetime.saturating_sub(run.excused_shortfall)));
        let closers = moments.iter().filter_map(|&at| match at.by {
            Mention::Release(release) if release.id == id => {
                Some(Closer { at, is_proven: matches!(release.answer, Some((_, true))) })
            }
            Mention::Payer(fate) if fate.payment.terms().uses_hold() == Some(id) => match fate.outcome() {
                Some(Outcome::Rejected(_)) => None,
                Some(_) if fate.payment.terms().effects().still_held > 0 => None,
                outcome => Some(Closer { at, is_proven: outcome.is_some() }),
            },
            _ => None,
        });
        let parts = moments.iter().filter_map(|&at| {
            let Mention::Payer(fate) = at.by else { return None };
            let (terms, is_unanswered) = (fate.payment.terms(), fate.outcome().is_none());
            let keeps = terms.effects().still_held > 0 || terms.extras().keep_rest && is_unanswered;
            (terms.captures_hold() == Some(id) && keeps).then_some((at, fate))
        });
        Some(Life {
            id,
            amount: fate.payment.total(),
            opening: at,
            expires,
            closers: closers.collect(),
            parts: parts.collect(),
        })
    }

    /// The least and the most that it reserves just before this moment, if it is open.
    fn reserves(&self, moment: &Moment) -> (u64, u64) {
        let is_own = |fate: &Fate| matches!(moment.by, Mention::Payer(own) if std::ptr::eq(own.payment, fate.payment));
        let parts = self.parts.iter().filter(|(at, fate)| !moment.precedes(at) && !is_own(fate));
        let left = |fate: &Fate| fate.payment.terms().effects().still_held;
        let least = parts.clone().map(|(_, fate)| left(fate)).fold(self.amount, u64::min);
        (least, parts.filter(|(at, _)| at.precedes(moment)).map(|(_, fate)| left(fate)).fold(self.amount, u64::min))
    }

    fn is_surely_open(&self, moment: &Moment) -> bool {
        let is_harmless = |closer: &Closer| moment.precedes(&closer.at) || closer.at.precedes(&self.opening);
        self.opening.precedes(moment) && moment.end < self.expires && self.closers.iter().all(is_harmless)
    }

    fn may_be_open(&self, moment: &Moment) -> bool {
        // A release that began after the opening leaves the hold closed, whatever it found.
        let has_closed =
            |closer: &Closer| closer.at.precedes(moment) && (closer.is_proven || self.opening.precedes(&closer.at));
        !moment.precedes(&self.opening) && !self.closers.iter().any(has_closed)
    }
}

/// What is wrong with this operation's answer, if anything.
fn fault(moment: &Moment, lives: &[Life], moments: &[Moment]) -> Option<(Promise, &'static str)> {
    let own = match moment.by {
        Mention::Payer(fate) => fate.payment.terms().uses_hold().or(Some(fate.payment.transfer.id)),
        Mention::Release(release) => Some(release.id),
        _ => None,
    };
    let is_its_opening = |life: &Life| matches!(moment.by, Mention::Payer(fate) if fate.payment.transfer.id == life.id);
    let others = lives.iter().filter(|life| Some(life.id) != own && !is_its_opening(life));
    let weigh = |(count, sum), amount| (count + 1, sum + amount);
    let surely = others.clone().filter(|life| life.is_surely_open(moment));
    let (fewest, least) = surely.map(|life| life.reserves(moment).0).fold((0, 0), weigh);
    let (most_holds, most) =
        others.filter(|life| life.may_be_open(moment)).map(|life| life.reserves(moment).1).fold((0, 0), weigh);
    let own = lives.iter().find(|life| Some(life.id) == own);
    let (may_be_open, is_open) = own.map_or((false, false), |it| (it.may_be_open(moment), it.is_surely_open(moment)));

    let (broken, unjust) = (|what| Some((Promise::Held, what)), |what| Some((Promise::JustRejection, what)));
    let (payment, outcome) = match moment.by {
        Mention::Payer(fate) => (fate.payment, fate.outcome()?),
        Mention::Release(release) if release.answer?.1 && !may_be_open => {
            return broken("released a hold that was not open");
        }
        Mention::Statement(_) => return None,
        by => {
            let found = by.found()?;
            let is_possible = (least..=most.min(found.balance)).contains(&found.held);
            return if is_possible { None } else { broken("showed an amount held that its holds do not explain") };
        }
    };
    let (total, terms) = (payment.least_total(), payment.terms());
    let is_capture = terms.captures_hold().is_some();
    let (covered, most_covered) = own.map_or((0, 0), |life| life.reserves(moment));
    let (kept, reachable) =
        (terms.effects().still_held, |balance| pockets::least_reachable(payment, moment, moments, balance));
    match outcome {
        Outcome::Committed { .. } if kept > 0 && may_be_open && kept + payment.total() > most_covered => {
            broken("captured a part of a hold twice")
        }
        Outcome::Held { .. } if terms.uses_hold().is_some() && !may_be_open => {
            broken("replaced a hold that was not open")
        }
        Outcome::Committed { .. } if is_capture && !may_be_open => broken("captured a hold that was not open"),
        Outcome::Committed { balance, .. } if balance < least + kept => broken("spent money that was held"),
        Outcome::Committed { balance, .. }
            if reachable(balance) > most + kept
                && terms.rules().ruling.unpaid > 0
                && terms.caps().is_empty()
                && !(covered..=most_covered).contains(&payment.total()) =>
        {
            Some((Promise::Conditional, "paid less than was available"))
        }
        Outcome::Rejected(Rejection::HoldsOpen) if most_holds == 0 || !terms.rules().closes => {
            unjust("had no open hold")
        }
        Outcome::Held { .. } if fewest >= Hold::MAX_OPEN => broken("had too many holds"),
        Outcome::Rejected(Rejection::HoldNotOpen) if is_open || terms.uses_hold().is_none() => {
            unjust("did not find a hold that was open")
        }
        Outcome::Rejected(Rejection::FundsHeld { balance, .. }) if reachable(balance) >= most + total => {
            unjust("had enough that was not held")
        }
        Outcome::Rejected(Rejection::TooManyHolds) if most_holds < Hold::MAX_OPEN || terms.opens_hold().is_none() => {
            unjust("had room for another hold")
        }
        Outcome::Rejected(
            Rejection::AccountFrozen | Rejection::InsufficientFunds { .. } | Rejection::FundsHeld { .. },
        ) if is_capture && total <= covered => unjust("refused a capture that its hold covered"),
        _ => None,
    }
}
