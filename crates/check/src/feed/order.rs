//! Replays each account from its events. Each must follow from those before it.

use std::collections::{BTreeMap, BTreeSet};

use types::{Account, AccountId, EventId, Fact, HoldEnd, Record, TransferId};

use super::{Chain, Pocketbook};
use crate::Promise;

pub(super) struct Accounts {
    chain: Chain,
    states: BTreeMap<AccountId, State>,
    /// Kept only where events may come twice.
    seen: BTreeSet<Option<EventId>>,
}

/// An account as its events have left it. What they have not shown is None.
#[derive(Default)]
struct State {
    /// The sequence number and the balance.
    entry: Option<(u64, u64)>,
    /// The version, and whether it is frozen.
    freeze: Option<(u64, bool)>,
    holds: Vec<(TransferId, u64)>,
    /// The hold that its last event closed for a capture.
    captured: Option<TransferId>,
    is_known_from_opening: bool,
    is_closed: bool,
    /// From the first event that has to do with pockets, or with a part of a hold.
    pockets: Option<Box<Pocketbook>>,
}

impl Accounts {
    pub fn new(chain: Chain) -> Accounts {
        Accounts { chain, states: BTreeMap::new(), seen: BTreeSet::new() }
    }

    /// False for a repeat, where those are allowed.
    pub fn take(&mut self, event: &Record) -> Result<bool, (Promise, &'static str)> {
        let state = self.states.get_mut(&event.account()).filter(|_| !self.chain.has_old_history);
        let pocketed = state.map_or(Ok(()), |state| state.follow_pockets(event));
        let is_new = self.take_in_order(event).map_err(|what| (Promise::FeedInOrder, what))?;
        pocketed.map(|()| is_new).map_err(|what| (Promise::Pocketed, what))
    }

    fn take_in_order(&mut self, event: &Record) -> Result<bool, &'static str> {
        let Chain { prefix, starts_now, has_old_history, .. } = self.chain;
        if has_old_history && !self.seen.insert(event.event_id()) {
            return Ok(false);
        }
        let is_first = !self.states.contains_key(&event.account());
        let state = self.states.entry(event.account()).or_default();
        state.follow(event, has_old_history)?;
        require(prefix.contains(event.account().key()), "an event is not under the prefix")?;
        match event.fact {
            Fact::Opened(_) => require(is_first, "an opening is not its account's first event")?,
            _ => require(!is_first || starts_now || has_old_history, "an account's first event is not its opening")?,
        }
        Ok(true)
    }

    /// Compares an account with its final read.
    pub fn compare(&self, last: &Account) -> Result<(), (Promise, &'static str)> {
        let missing = |is_missing: bool| {
            require(!is_missing, "an account's last events never came").map_err(|it| (Promise::FeedDelivers, it))
        };
        let Some(state) = self.states.get(&last.id) else {
            return missing(!self.chain.starts_now && (!self.chain.has_old_history || last.sequence > 0));
        };
        let (entry, freeze) = ((last.sequence, last.balance), (last.version, last.frozen));
        missing(state.entry.is_some_and(|it| it.0 < entry.0) || state.freeze.is_some_and(|it| it.0 < freeze.0))?;
        let sees_every_end =
            self.chain.ends_after_finals && (state.is_known_from_opening || !self.chain.has_old_history);
        missing(sees_every_end && state.holds.iter().map(|(_, amount)| amount).sum::<u64>() > last.held)?;
        missing(last.closed && !state.is_closed && !self.chain.starts_now)?;
        let agrees = (last.closed || !state.is_closed)
            && state.entry.is_none_or(|it| it == entry)
            && state.freeze.is_none_or(|it| it == freeze);
        require(agrees, "an account's events lead to another state").map_err(|it| (Promise::FeedCommitted, it))
    }
}

impl State {
    /// It must come before [`State::follow`].
    fn follow_pockets(&mut self, event: &Record) -> Result<(), &'static str> {
        // The end of a captured hold is still to be shown to it.
        let may_begin = self.is_known_from_opening && self.captured.is_none() && event.terms().rules().extras.is_some();
        if self.pockets.is_none() && may_begin {
            self.pockets = Some(Pocketbook::in_main(self.entry.map_or(0, |(_, balance)| balance), &self.holds).into());
        }
        self.pockets.as_mut().map_or(Ok(()), |pockets| pockets.follow(event))
    }

    fn follow(&mut self, event: &Record, has_old_history: bool) -> Result<(), &'static str> {
        let (hold, captured) = ((event.transfer.id, event.transfer.amount.get()), self.captured.take());
        if let Some(entry) = event.entry() {
            let follows = |(sequence, balance): (u64, u64)| {
                (sequence + 1, balance.checked_add_signed(event.signed_amount()))
                    == (entry.sequence, Some(entry.balance))
            };
            let before = self.entry.replace((entry.sequence, entry.balance));
            require(before.is_none_or(follows), "an entry does not follow from the one before it")?;
        }
        if let Some(version) = event.version() {
            let before = self.freeze.replace((version, event.fact == Fact::Frozen));
            require(before.is_none_or(|it| it.0 + 1 == version), "a version does not follow the one before it")?;
        }
        match event.fact {
            Fact::Opened(_) => {
                (self.entry, self.freeze, self.is_known_from_opening) = (Some((0, 0)), Some((0, false)), true)
            }
            Fact::Held => {
                require(!self.holds.contains(&hold), "a hold was opened twice")?;
                self.holds.push(hold);
            }
            Fact::HoldClosed(end) => {
                self.captured = (end == HoldEnd::Captured).then_some(hold.0);
                let was_open = self.holds.extract_if(.., |open| *open == hold).count() > 0;
                require(was_open || !self.is_known_from_opening, "a hold was closed that was not open")?;
            }
            Fact::Closed => require(!std::mem::replace(&mut self.is_closed, true), "an account was closed twice")?,
            Fact::Rejected(_) | Fact::Refunded | Fact::NothingSwept { .. } | Fact::Claimed => {
                return Err("a record that changes nothing came as an event");
            }
            Fact::Issued(_)
            | Fact::Debited(..)
            | Fact::Credited(_)
            | Fact::Frozen
            | Fact::Thawed
            | Fact::PocketMade
            | Fact::Labelled => {}
        }
        let (captures, kept) = (event.terms().captures_hold(), event.effects().still_held);
        let rest = self.holds.iter_mut().find(|(id, _)| kept > 0 && Some(*id) == captures);
        require(
            kept == 0 || rest.is_some() || !self.is_known_from_opening || event.is_rebuilt(),
            "a hold was captured that was not open",
        )?;
        rest.into_iter().for_each(|(_, amount)| *amount = kept.min(*amount));
        require(
            captures.filter(|_| kept == 0) == captured || captured.is_none() && has_old_history,
            "a capture and its hold's end are apart",
        )?;
        let pays = matches!(event.fact, Fact::Debited(..) | Fact::Held) && !event.terms().rules().closes;
        require(!pays || !self.is_closed, "a payment came after its account was closed")?;
        let spends = pays && captures.is_none();
        require(
            !spends || self.freeze.is_none_or(|(_, frozen)| !frozen),
            "a payment came between a freeze and its thaw",
        )
    }
}

fn require(holds: bool, otherwise: &'static str) -> Result<(), &'static str> {
    holds.then_some(()).ok_or(otherwise)
}
