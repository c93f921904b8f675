//! Pockets divide an account's balance. They are filed under its key, so no handoff parts them, and no audit needs to know of them.
//!
//! **Invariant:** no pocket is negative or has less than the holds reserve in it, and they add up to the balance. A pocket changes only
//! in the step that posts an entry, by the shares which that entry's record shows.
//!
//! No credit is refused. A pocket is never removed, so the payer's shard checks the payee's before the debit, as it checks the payee.
//! If a restore has lost that pocket since, the credit makes it again.

use crate::{
    AccountId, Amount, Applied, Effects, Fact, Findings, PocketName, Refusal, Rejection, Shard, Shares, Terms,
    ToldEffects, Transfer, Wallet,
    books::Books,
    digest,
    store::{Found, Guess, Restrictions, StoredRecord},
};

types::extensible! {
    /// What a payment's proposer has found out about pockets. Since format 6.
    #[derive(Clone, Debug, Default, PartialEq, Eq)]
    pub struct PocketFindings {
        /// The named pockets of its own payee, by a confirmed read that was made after it arrived.
        pub payee: Option<Vec<PocketName>>,
        /// Those of the payment that it refunds.
        pub refunded: Effects,
        /// Those that its caller was told, if it is to be reinstated and the operator knows them.
        pub told: ToldEffects,
    }
}

impl Findings {
    pub fn pockets(&self) -> &PocketFindings {
        const NONE: &PocketFindings = &PocketFindings { payee: None, refunded: Effects::NONE, told: ToldEffects::NONE };
        self.pockets.as_deref().unwrap_or(NONE)
    }

    /// Whether these terms are a refund's that could draw on several pockets, and do not say how.
    pub fn has_shares_to_take_back(&self, terms: &Terms) -> bool {
        self.pockets().refunded.credited.names().nth(1).is_some()
            && terms.extras().draw.is_empty()
            && terms.hold.is_none()
    }

    /// Changes what is known of pockets. A payment of which nothing is known takes no bytes for that.
    pub fn learn_pockets(&mut self, change: impl FnOnce(&mut PocketFindings)) {
        change(self.pockets.get_or_insert_default());
        self.pockets.take_if(|it| **it == PocketFindings::default());
    }
}

impl Shard {
    /// The pockets of an account that it serves, as [`Wallet::pockets`] lists them.
    #[inline]
    pub fn pockets(&self, account: &crate::Account) -> Vec<crate::Pocket> {
        let restrictions = self.store.restrictions_of(account.id);
        restrictions.pockets.if_any().map_or_else(Vec::new, |_| restrictions.all_pockets(account.balance).collect())
    }

    pub fn wallet(&self, id: AccountId) -> Result<Option<Wallet>, Refusal> {
        Ok(self.account(id)?.map(|account| Wallet { pockets: self.pockets(&account), account }))
    }

    pub fn has_pocket(&self, account: AccountId, name: PocketName) -> bool {
        self.store.restrictions_of(account).pockets.has(name)
    }

    /// Whether a new transfer may be judged by the pockets of its own payee.
    #[inline]
    pub fn needs_payees_pockets(&self, payer: AccountId, terms: &Terms) -> bool {
        terms.extras().into.is_some_and(|pocket| pocket != PocketName::MAIN)
            || terms.rules().closes && self.store.restrictions_of(payer).pockets.if_any().is_some()
    }
}

impl Books<'_> {
    pub(crate) fn make_pocket(&mut self, id: AccountId, name: PocketName) -> Result<Applied, Refusal> {
        self.check_owner(id.key())?;
        let account = self.store.find(id).ok_or(Refusal::NoAccount)?;
        let restrictions = self.store.restrictions(&account);
        let created = !restrictions.pockets.has(name);
        if created && restrictions.closed {
            return Err(Refusal::Closed);
        } else if created && restrictions.pockets.names().len() >= PocketName::MAX_POCKETS {
            return Err(Refusal::TooManyPockets);
        }
        self.ensure_pocket(&account, name);
        Ok(Applied::Opened { created })
    }

    pub(crate) fn ensure_pocket(&mut self, account: &Found, name: PocketName) {
        let mut restrictions = self.store.restrictions(account).clone();
        if !restrictions.pockets.has(name) {
            restrictions.pockets.add(name, 0);
            let (id, own) = (u128::from(digest(&name)).into(), account.account.id);
            let record = StoredRecord::new(
                self.at,
                Transfer { id, from: own, to: own, amount: Amount::MIN },
                Fact::PocketMade,
                0,
            );
            let terms = Terms::default().with_extras(crate::Extras { into: Some(name), ..Default::default() });
            let mut editor = self.store.edit(account.key);
            editor.restrict(account, restrictions);
            editor.append_for(Guess(account.slot), &record, &terms);
        }
    }

    /// Goes with the posting of an entry that has these effects.
    #[inline(never)]
    pub(crate) fn post_to_pockets(&mut self, account: &Found, fact: Fact, effects: &Effects) {
        let shares = if matches!(fact, Fact::Debited(..)) { &effects.drawn } else { &effects.credited };
        if shares.named().next().is_none() {
            return;
        }
        shares.named().for_each(|(name, _)| self.ensure_pocket(account, name));
        let mut restrictions = self.store.restrictions(account).clone();
        match fact {
            Fact::Debited(..) => restrictions.pockets.take(shares),
            _ => shares.named().for_each(|(name, share)| restrictions.pockets.add(name, share)),
        }
        self.store.edit(account.key).restrict(account, restrictions);
    }

    /// Whether a transfer that has no rules must be judged by pockets all the same.
    #[inline(always)]
    pub(crate) fn involves_pockets(&self, payer: &Found, terms: &Terms, findings: &Findings) -> bool {
        findings.pockets.is_some()
            || terms.captures_hold().is_some_and(|hold| self.store.restrictions(payer).pockets.has_hold(hold))
    }

    /// Why the transfer's own payee cannot be paid, if it lacks a pocket that is to be credited. `payee` is that, if it is served here.
    pub(crate) fn lacking_pocket(
        &self,
        payer: &Found,
        payee: Option<Found>,
        terms: &Terms,
        findings: &Findings,
    ) -> Result<Option<Rejection>, Refusal> {
        let own = self.store.restrictions(payer).all_pockets(payer.account.balance);
        let swept = own.filter(|pocket| terms.rules().closes && pocket.balance > 0).map(|pocket| pocket.name);
        for name in swept.chain(terms.extras().into).filter(|&name| name != PocketName::MAIN) {
            let exists = match &payee {
                Some(payee) => self.store.restrictions(payee).pockets.has(name),
                None => findings.pockets().payee.as_ref().ok_or(Refusal::PayeeUnchecked)?.contains(&name),
            };
            if !exists {
                return Ok(Some(Rejection::UnknownPocket));
            }
        }
        Ok(None)
    }
}

/// The pockets that a request draws on, in order. None stands for `main`.
pub(crate) fn draw_of(terms: &Terms, findings: &Findings) -> Vec<PocketName> {
    let draw = &terms.extras().draw;
    if draw.is_empty() {
        findings.pockets().refunded.credited.clone().unless_main().names().collect()
    } else {
        draw.clone()
    }
}

/// The shares that a refund takes back if it pays as much of `amount` as its payer's pockets allow. Like its [`landing`], they are the
/// end of what is still `refundable`.
pub(crate) fn taken_back(
    balance: u64,
    restrictions: &Restrictions,
    credited: &Shares,
    amount: u64,
    refundable: u64,
) -> Shares {
    let due = Vec::from_iter(credited.slice(refundable - amount..refundable).iter());
    let mut affordable = 0;
    for (name, share) in due.into_iter().rev() {
        let available = restrictions.pocket(name, balance).available;
        affordable += share.min(available);
        if available < share {
            break;
        }
    }
    credited.slice(refundable - affordable..refundable)
}

/// Takes up to this `total`: first from the hold that the request captures or the shares that it takes `back`, and then from what is available in each pocket that it
/// draws on. It gives no shares if only `main` [could have given](has_a_choice).
pub(crate) fn take(
    balance: u64,
    restrictions: &Restrictions,
    total: u64,
    terms: &Terms,
    draw: &[PocketName],
    back: &Shares,
) -> Shares {
    let names = match draw {
        _ if terms.rules().closes => restrictions.all_pockets(balance).map(|pocket| pocket.name).collect(),
        [] => vec![PocketName::MAIN],
        draw => draw.to_vec(),
    };
    let held = terms.captures_hold().map_or_else(|| back.clone(), |hold| restrictions.reserved_by(hold));
    let available = names.into_iter().map(|name| (name, restrictions.pocket(name, balance).available - back.of(name)));
    let mut left = total;
    let mut share_of = |most: u64| {
        let share = most.min(left);
        left -= share;
        share
    };
    let shares = Shares::from_iter(held.iter().chain(available).map(|(name, most)| (name, share_of(most))));
    if has_a_choice(restrictions, terms, draw) { shares } else { Shares::NONE }
}

/// Whether a pocket other than `main` could give to this request. Its answer then has its shares even if they are all `main`'s, since
/// it could take others if it were lost and sent again at another time.
pub(crate) fn has_a_choice(restrictions: &Restrictions, terms: &Terms, draw: &[PocketName]) -> bool {
    !draw.is_empty()
        || terms.rules().closes && restrictions.pockets.if_any().is_some()
        || terms.captures_hold().is_some_and(|hold| restrictions.pockets.has_hold(hold))
}

/// The part of what a capture has `drawn` that its open hold did not reserve.
pub(crate) fn excess(restrictions: &Restrictions, terms: &Terms, draw: &[PocketName], drawn: &Shares) -> Shares {
    let Some(hold) = terms.captures_hold().filter(|&hold| restrictions.hold(hold).is_some()) else {
        return Shares::NONE;
    };
    drawn.without(&restrictions.reserved_by(hold)).ordered(draw.iter().copied())
}

/// What each pocket of the transfer's own payee gets, if that is `paid` this much of what was `drawn`.
///
/// A refund undoes the end of what is still `refundable`, so the payer's pockets are left as a smaller payment would have left them.
/// Its answer has the shares whenever the payment drew on a named pocket, since they depend on the refunds before it.
pub(crate) fn landing(terms: &Terms, findings: &Findings, drawn: &Shares, paid: u64, refundable: u64) -> Shares {
    let refunded = &findings.pockets().refunded;
    match terms.extras().into {
        Some(pocket) => Shares::from_iter([(pocket, paid)]).unless_main(),
        None if terms.rules().closes => drawn.clone().unless_main(),
        None if refunded.drawn.named().next().is_none() => Shares::NONE,
        None => refunded.drawn_units(refundable.saturating_sub(paid)..refundable),
    }
}
