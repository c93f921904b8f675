//! The terms that a transfer or a hold has had since format 6, and what the ledger made of them.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::{Cap, Invalid, Outcome, PocketName, Ruled, Rules, Shares, Terms, Timestamp, TransferId};

crate::extensible! {
    /// Further rules, which [`Terms::with_extras`] sets. They are part of a request's contents. Since format 6.
    #[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
    pub struct Extras {
        /// The payer's pockets to take from, in order. One that the payer lacks gives nothing. With none it is `main`, or for a
        /// refund, the pockets that its payment was credited to.
        pub draw: Vec<PocketName>,
        /// The payee's pocket to credit, which must exist. Fees go to their payees' `main`.
        pub into: Option<PocketName>,
        /// Caps that all bear on the payment, in place of [`Rules::cap`].
        pub caps: Vec<Cap>,
        /// The hold that it captures stays open for whatever is left of it.
        pub keep_rest: bool,
        /// The open hold that ends as this one opens, and whose money this one may use.
        pub replaces: Option<TransferId>,
        /// The ledger fills this in for the record. A request leaves it at the default.
        pub effects: Effects,
        /// The date from which a hold is overdue, in the record of an opening that a salvage has rebuilt later. Only the ledger sets it.
        pub expires: Option<Timestamp>,
    }
}

crate::extensible! {
    /// What a payment or a hold has done, beyond its amount. Since format 6.
    #[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
    pub struct Effects {
        /// What it took or reserved from each of the payer's pockets: first its amount, and then its fees.
        /// Empty if nothing but `main` could have given, and for a token that is told no balances.
        pub drawn: Shares,
        /// What each of its own payee's pockets got. Empty if nothing but `main` could have got any, and for such a token.
        pub credited: Shares,
        /// With `up_to` and caps: how much more the caps allowed, and the payer's funds did not.
        pub owed: u64,
        /// With `keep_rest`: what the hold still reserves. At 0 it has ended.
        pub still_held: u64,
        /// The part of `drawn` that a capture took beyond its hold. Those are its last units, whichever pockets they came from.
        pub excess: Shares,
    }
}

/// The answer to a transfer or a hold that has [`Effects`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Detailed {
    pub ruled: Ruled,
    pub effects: Effects,
    /// Whether its outcome has 0 in place of a balance that the token may not see.
    pub is_concealed: bool,
}

impl Detailed {
    /// None if there are no effects. A rejection has none, even a conflict with a transfer that has some.
    #[inline]
    pub fn new(ruled: Ruled, effects: &Effects) -> Option<Box<Detailed>> {
        let is_needed = !effects.is_empty() && !matches!(ruled.outcome, Outcome::Rejected(_));
        is_needed.then(|| Detailed { ruled, effects: effects.clone(), is_concealed: false }.into())
    }

    /// Makes it fit for a token that is told no balances.
    pub fn conceal(&mut self) {
        self.effects.conceal();
        self.is_concealed = true;
        if let Outcome::Committed { balance, .. } = &mut self.ruled.outcome {
            *balance = 0;
        }
    }
}

impl Extras {
    pub const NONE: &Extras = &Extras {
        draw: Vec::new(),
        into: None,
        caps: Vec::new(),
        keep_rest: false,
        replaces: None,
        effects: Effects::NONE,
        expires: None,
    };

    /// The most caps of one payment.
    pub const MAX_CAPS: usize = 4;

    pub(crate) fn validate(&self, terms: &Terms) -> Result<(), Invalid> {
        Err(Invalid(if self.effects != Effects::NONE || self.expires.is_some() {
            "only the ledger fills in what a payment has done"
        } else if self.draw.len() > PocketName::MAX_POCKETS + 1 {
            "draw names 9 pockets at most"
        } else if has_repeat(&self.draw, |name| name) {
            "draw names each pocket once"
        } else if self.into.is_some() && terms.refund_of.is_some() {
            "a refund goes back to the pockets that its payment drew on, so it takes no into"
        } else if !self.caps.is_empty() && terms.rules().cap.is_some() {
            "give either cap or caps"
        } else if self.caps.len() > Extras::MAX_CAPS {
            "a payment has 4 caps at most"
        } else if has_repeat(&self.caps, |cap| &cap.name) {
            "each of a payment's caps needs a name of its own, such as day and week"
        } else if self.keep_rest && terms.captures_hold().is_none() {
            "only a capture can keep the rest of a hold, so give hold too"
        } else if self.replaces.is_some() && terms.opens_hold().is_none() {
            "only a hold can replace a hold"
        } else {
            return Ok(());
        }))
    }

    /// The memory that it takes.
    pub fn bytes(&self) -> usize {
        let caps = self.caps.len() * (size_of::<Cap>() + crate::CapName::MAX_BYTES);
        size_of::<Extras>() + size_of_val(&self.draw[..]) + caps + self.effects.share_bytes()
    }
}

fn has_repeat<T, K: PartialEq>(items: &[T], key: impl Fn(&T) -> &K) -> bool {
    items.iter().enumerate().any(|(at, item)| items[..at].iter().any(|earlier| key(earlier) == key(item)))
}

impl Effects {
    pub const NONE: Effects =
        Effects { drawn: Shares::NONE, credited: Shares::NONE, owed: 0, still_held: 0, excess: Shares::NONE };

    #[inline]
    pub fn is_empty(&self) -> bool {
        *self == Effects::NONE
    }

    /// Leaves out the shares, since a pocket that ran out shows what it had.
    pub fn conceal(&mut self) {
        (self.drawn, self.credited, self.excess) = (Shares::NONE, Shares::NONE, Shares::NONE);
    }

    /// These units of what was drawn, counted from 0 in the order in which they were taken.
    pub fn drawn_units(&self, units: Range<u64>) -> Shares {
        let first = self.drawn.without(&self.excess);
        let later = units.start.saturating_sub(first.total())..units.end.saturating_sub(first.total());
        first.slice(units).iter().chain(self.excess.slice(later).iter()).collect()
    }

    /// The memory that its shares take.
    pub fn share_bytes(&self) -> usize {
        [&self.drawn, &self.credited, &self.excess]
            .into_iter()
            .flat_map(Shares::iter)
            .map(|share| size_of_val(&share))
            .sum()
    }
}

impl Terms {
    /// The same terms, with these extras in place of their own. It must come after [`Terms::with`], which replaces them too.
    /// A lone cap becomes [`Rules::cap`], so that a retry may give it either way.
    pub fn with_extras(self, mut extras: Extras) -> Terms {
        let mut rules = self.rules().clone();
        if rules.cap.is_none() && extras.caps.len() == 1 {
            rules.cap = extras.caps.pop();
        }
        self.with(Rules { extras: (extras != *Extras::NONE).then(|| extras.into()), ..rules })
    }

    #[inline]
    pub fn extras(&self) -> &Extras {
        self.rules().extras.as_deref().unwrap_or(Extras::NONE)
    }

    #[inline]
    pub fn effects(&self) -> &Effects {
        &self.extras().effects
    }

    /// The same terms, with these effects.
    #[inline]
    pub fn with_effects(self, effects: Effects) -> Terms {
        if effects == *self.effects() {
            return self;
        }
        let extras = Extras { effects, ..self.extras().clone() };
        self.with_extras(extras)
    }

    /// The same terms, without the extras that the ledger has filled in.
    pub fn without_effects(self) -> Terms {
        let extras = Extras { effects: Effects::NONE, expires: None, ..self.extras().clone() };
        self.with_extras(extras)
    }

    /// When the hold that they open is overdue, given the date of their record.
    pub fn expiry(&self, at: Timestamp) -> Timestamp {
        self.extras().expires.unwrap_or_else(|| self.opens_hold().map_or(at, |lifetime| lifetime.end(at)))
    }

    /// All the caps that bear on it.
    #[inline]
    pub fn caps(&self) -> &[Cap] {
        self.rules().cap.as_ref().map_or(&self.extras().caps, std::slice::from_ref)
    }

    /// The open hold whose money it may use: the one that it captures or replaces.
    #[inline]
    pub fn uses_hold(&self) -> Option<TransferId> {
        self.captures_hold().or(self.extras().replaces)
    }
}
