//! Checks that an account was frozen just when its callers froze it, and paid only while it was not.
//!
//! An account's versions are numbered, so their order is given. Each must have been made by one request that named the
//! version before it, and was not refused. Each payment must fit a version that is no older than any seen before it, and no newer than any
//! seen after it. A capture for no more than its hold is exempt, and so is a closing.

use std::time::Duration;

use types::{Account, Outcome, Rejection, SetFrozen};

use crate::{Promise, Time, Violation, holds, mention::Mention, moment::Moment};

/// The account had this version at this moment.
struct Sighting<'a> {
    at: Moment<'a>,
    version: u64,
    /// A refusal of another version does not say.
    frozen: Option<bool>,
}

struct Versions<'a> {
    opening: Account,
    sightings: Vec<Sighting<'a>>,
    requests: Vec<(Moment<'a>, SetFrozen)>,
}

/// Judges one account. It compares every pair of operations, so it first makes sure that freezing played a part.
pub fn judge<'a>(
    opening: Account,
    mentions: impl Iterator<Item = Mention<'a>> + Clone,
    clock_error: Duration,
) -> Result<(), Violation> {
    let plays_a_part = |mention: Mention| match mention {
        Mention::Freeze(_) => true,
        Mention::Payer(_) => needs_frozen(mention) == Some(true),
        _ => mention.found().is_some_and(|found| found.frozen || found.version > 0),
    };
    if !mentions.clone().any(plays_a_part) {
        return Ok(());
    }
    let moments = mentions.clone().map(|mention| Moment::of(mention, clock_error));
    let requests =
        moments.clone().filter_map(|at| if let Mention::Freeze(it) = at.by { Some((at, it.change)) } else { None });
    let sightings = moments.clone().filter_map(Sighting::of).collect();
    let versions = Versions { opening, sightings, requests: requests.collect() };
    versions.check_changes()?;
    versions.check_sightings()?;
    let mut payments = moments.filter(|moment| !holds::is_within_its_hold(moment.by, mentions.clone()));
    payments.try_for_each(|moment| versions.check_payment(moment))
}

/// Whether this outcome of a payment needs its payer to have been frozen, or not to have been, if it needs either.
fn needs_frozen(mention: Mention) -> Option<bool> {
    let Mention::Payer(fate) = mention else { return None };
    match fate.outcome()? {
        Outcome::Committed { .. } if fate.payment.terms().rules().closes => None,
        Outcome::Committed { .. } | Outcome::Held { .. } => Some(false),
        Outcome::Rejected(Rejection::AccountFrozen) => Some(true),
        Outcome::Rejected(_) | Outcome::NothingSwept { .. } => None,
    }
}

impl<'a> Sighting<'a> {
    fn of(at: Moment<'a>) -> Option<Sighting<'a>> {
        match at.by {
            Mention::Statement(_) => None,
            Mention::Freeze(freeze) if let Err(version) = freeze.answer?.1? => {
                Some(Sighting { at, version, frozen: None })
            }
            by => by.found().map(|found| Sighting { at, version: found.version, frozen: Some(found.frozen) }),
        }
    }
}

impl Versions<'_> {
    fn broken<'m>(&self, promise: Promise, what: &str, shown_by: impl IntoIterator<Item = Mention<'m>>) -> Violation {
        Violation::new(promise, format!("account {} {what}", self.opening.id), shown_by)
    }

    /// Whether the account may have been in this state, at this version, by the end of `moment`.
    fn may_have_been(&self, version: u64, frozen: Option<bool>, moment: &Moment) -> bool {
        let agrees = |other: bool| frozen.is_none_or(|frozen| frozen == other);
        let makes_it = |(request, change): &(Moment, SetFrozen)| {
            let was_refused = request.end < Time::NEVER && request.by.found().is_none();
            let is_asked = version.checked_sub(1) == Some(change.version) && agrees(change.frozen);
            is_asked && !was_refused && request.start <= moment.end
        };
        let is_made = if version == self.opening.version {
            agrees(self.opening.frozen)
        } else {
            self.requests.iter().any(makes_it)
        };
        is_made
            && self.sightings.iter().filter(|seen| seen.version == version).filter_map(|seen| seen.frozen).all(agrees)
    }

    fn check_changes(&self) -> Result<(), Violation> {
        for (at, change) in &self.requests {
            if matches!(at.by, Mention::Freeze(it) if it.is_overtaken)
                && !self.may_have_been(change.version + 2, None, at)
            {
                return Err(self.broken(Promise::Answered, "hid a change that no other had followed", [at.by]));
            }
            let Some(seen) = Sighting::of(*at) else { continue };
            if seen.frozen.is_none() && seen.version == change.version {
                return Err(self.broken(Promise::JustRejection, "refused a change from its own version", [at.by]));
            } else if seen.frozen.is_none() {
                continue;
            } else if (seen.version.checked_sub(1), seen.frozen) != (Some(change.version), Some(change.frozen)) {
                return Err(self.broken(Promise::Frozen, "made a change other than the one that was asked", [at.by]));
            }
            let is_rival = |(other_at, other): &&(Moment, SetFrozen)| {
                other.version == change.version && other != change && other_at.by.found().is_some()
            };
            if let Some((rival, _)) = self.requests.iter().find(is_rival) {
                return Err(self.broken(Promise::Frozen, "was changed twice from one version", [at.by, rival.by]));
            }
        }
        Ok(())
    }

    fn check_sightings(&self) -> Result<(), Violation> {
        for seen in &self.sightings {
            if !self.may_have_been(seen.version, seen.frozen, &seen.at) {
                let what = "was seen in a state that nobody had asked for, or in two at one version";
                return Err(self.broken(Promise::Frozen, what, [seen.at.by]));
            }
            if let Some(later) = self.sightings.iter().find(|it| it.version < seen.version && seen.at.precedes(&it.at))
            {
                return Err(self.broken(Promise::Frozen, "went back to an earlier version", [seen.at.by, later.at.by]));
            }
        }
        Ok(())
    }

    fn check_payment(&self, payment: Moment) -> Result<(), Violation> {
        let Some(frozen) = needs_frozen(payment.by) else { return Ok(()) };
        let before = self.sightings.iter().filter(|seen| seen.at.precedes(&payment)).max_by_key(|seen| seen.version);
        let after = self.sightings.iter().filter(|seen| payment.precedes(&seen.at)).min_by_key(|seen| seen.version);
        let oldest = before.map_or(self.opening.version, |seen| seen.version);
        let newest = after.map_or(self.opening.version + self.requests.len() as u64, |seen| seen.version);
        if (oldest..=newest).any(|version| self.may_have_been(version, Some(frozen), &payment)) {
            return Ok(());
        }
        let shown_by = [payment.by].into_iter().chain(before.into_iter().chain(after).map(|seen| seen.at.by));
        Err(match frozen {
            true => self.broken(Promise::JustRejection, "was said to be frozen, and was not", shown_by),
            false => self.broken(Promise::Frozen, "paid while it was frozen", shown_by),
        })
    }
}
