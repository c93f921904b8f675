//! The one command that pays, whatever its terms and manner.

use crate::{Absence, Applied, Findings, Payee, Refusal, Terms, TokenId, Transfer, books::Books};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Payment {
    pub transfer: Transfer,
    pub(crate) rest: Rest,
}

/// What was found of its payee, the token that asks, and any details. Those are boxed, so that they make no plain transfer larger.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Rest {
    Plain(Payee, TokenId),
    /// It has no details but [`Manner::funding`]. A load makes millions.
    Funding(Payee, TokenId),
    Detailed(Box<(Payee, TokenId, Details)>),
}

/// All that sets a payment apart from a plain transfer.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Details {
    /// What look-ups have proved of its id. An id that cannot have been forgotten needs none.
    pub absence: Absence,
    pub terms: Terms,
    pub findings: Findings,
    pub manner: Manner,
}

types::extensible! {
    /// What a transfer's proposer has decided about it. A field after the first four may be set only from format 6 on.
    #[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
    pub struct Manner {
        /// Each of its credits gets its [`Breakdown`](crate::Breakdown).
        pub keeps_breakdown: bool,
        /// It passes a salvage's pause, but is judged again. Only logs of format 5 have this, and `told` has taken its place.
        pub passes_pause: bool,
        /// It opens a hold whose date has not been confirmed, and which gets a timer.
        pub is_timed_hold: bool,
        /// It is a load's, and has no terms. The payee must be served here, and it is rejected if that one's balance has ever changed.
        pub is_first_funding: bool,
        /// An operator has listed it as confirmed, with this answer. During a salvage's pause it is reinstated, and not judged.
        pub told: Option<crate::Told>,
        /// A look-up has shown that the hold which it captures can never be opened again.
        pub has_found_hold: bool,
        /// The amount of the payment that it refunds, which its credits keep.
        pub refunded_amount: Option<crate::Amount>,
        /// It opens a hold that is counted from this.
        pub hold_start: Option<crate::HoldStart>,
        /// It opens a hold that counts against this.
        pub hold_limit: Option<crate::HoldLimit>,
        /// The breakdown of its credits names the hold that it captures.
        pub traces_hold: bool,
        /// It has `up_to` and a cap, and its effects say what is [owed](crate::Effects::owed).
        pub tells_owed: bool,
        /// Its payer is a [register](crate::AccountId::register), so it only claims its key. Since format 7.
        pub is_claim: bool,
        /// It is a refund that names no `draw`, and takes back the very shares that it undoes. Since format 7.
        pub takes_back_shares: bool,
        /// If it is a hold that is reinstated, it expires when its caller was told. Since format 7.
        pub keeps_expiry: bool,
        /// The breakdown of its credits names its caps, and the holds before the one that it captures. Since format 7.
        pub traces_all: bool,
        /// A new name among its caps counts against its token. Since format 7.
        pub owns_new_caps: bool,
    }
}

impl Manner {
    /// That of a load's payment.
    #[inline]
    pub fn funding() -> Manner {
        Manner { is_first_funding: true, ..Manner::default() }
    }
}

impl Payment {
    pub fn new(transfer: Transfer, payee: Payee, details: Details) -> Payment {
        let rest = match details == Details::default() {
            true => Rest::Plain(payee, TokenId::NONE),
            false if details == Details { manner: Manner::funding(), ..Details::default() } => {
                Rest::Funding(payee, TokenId::NONE)
            }
            false => Rest::Detailed((payee, TokenId::NONE, details).into()),
        };
        Payment { transfer, rest }
    }

    #[inline]
    pub fn payee(&self) -> Payee {
        match &self.rest {
            Rest::Plain(payee, _) | Rest::Funding(payee, _) => *payee,
            Rest::Detailed(all) => all.0,
        }
    }

    /// The token that asks for it. Since format 6.
    #[inline]
    pub fn token(&self) -> TokenId {
        match &self.rest {
            Rest::Plain(_, token) | Rest::Funding(_, token) => *token,
            Rest::Detailed(all) => all.1,
        }
    }

    #[inline]
    pub(crate) fn set_token(&mut self, token: TokenId) {
        match &mut self.rest {
            Rest::Plain(_, own) | Rest::Funding(_, own) => *own = token,
            Rest::Detailed(all) => all.1 = token,
        }
    }

    /// A plain transfer has none, and nor has a load's.
    #[inline]
    pub fn details(&self) -> Option<&Details> {
        if let Rest::Detailed(all) = &self.rest { Some(&all.2) } else { None }
    }

    #[inline]
    pub fn absence(&self) -> Absence {
        self.details().map_or(Absence::NONE, |it| it.absence)
    }

    #[inline]
    pub fn terms(&self) -> &Terms {
        self.details().map_or(Terms::NONE, |it| &it.terms)
    }

    #[inline]
    pub fn findings(&self) -> &Findings {
        self.details().map_or(Findings::NONE, |it| &it.findings)
    }

    #[inline]
    pub fn manner(&self) -> Manner {
        match &self.rest {
            Rest::Plain(..) => Manner::default(),
            Rest::Funding(..) => Manner::funding(),
            Rest::Detailed(all) => all.2.manner,
        }
    }
}

impl Books<'_> {
    pub(crate) fn take_payment(mut self, payment: &Payment) -> Result<Applied, Refusal> {
        let (transfer, payee, absence) = (payment.transfer, payment.payee(), payment.absence());
        (self.manner, self.token) = (payment.manner(), payment.token());
        if self.manner.is_timed_hold {
            self.open_timed_hold(transfer, payment.terms(), absence)
        } else if self.manner.is_first_funding {
            self.fund(transfer, payee, absence)
        } else {
            self.pay(transfer, payment.terms(), payee, absence, payment.findings())
        }
    }
}
