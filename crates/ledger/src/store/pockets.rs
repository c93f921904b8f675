//! One account's named pockets, and what its holds reserve in them. `main` has no entry: it is the rest of the balance.
//!
//! **Invariant:** a hold is listed only while it is open, and only if its opening reserved something outside `main`. It is listed with
//! the shares of that opening, and still reserves as many of their last units as its amount.

use serde::{Deserialize, Serialize};

use super::{
    OpenHold, Restrictions,
    footprint::{allocated, listed},
};
use crate::{Amount, Pocket, PocketName, Shares, TransferId};

/// One word, since every account that has a hold or a freeze carries it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Pockets(Option<Box<Contents>>);

types::extensible! {
    #[derive(Clone, Debug, Default, PartialEq, Eq)]
    struct Contents {
        /// In the order of their names.
        balances: Vec<(PocketName, u64)>,
        holds: Vec<(TransferId, Shares)>,
    }
}

impl Pockets {
    pub const NONE: Pockets = Pockets(None);

    #[inline(always)]
    pub fn if_any(&self) -> Option<&Pockets> {
        self.0.is_some().then_some(self)
    }

    fn balances(&self) -> &[(PocketName, u64)] {
        self.0.as_ref().map_or(&[], |it| &it.balances)
    }

    fn holds(&self) -> &[(TransferId, Shares)] {
        self.0.as_ref().map_or(&[], |it| &it.holds)
    }

    pub fn names(&self) -> impl ExactSizeIterator<Item = PocketName> {
        self.balances().iter().map(|&(name, _)| name)
    }

    pub fn has(&self, pocket: PocketName) -> bool {
        pocket == PocketName::MAIN || self.names().any(|name| name == pocket)
    }

    /// Whether the opening of this hold reserved anything outside `main`.
    #[inline]
    pub fn has_hold(&self, id: TransferId) -> bool {
        self.holds().iter().any(|(hold, _)| *hold == id)
    }

    /// What the opening of this hold reserved. Nothing, if it is not listed.
    pub fn opening_of(&self, id: TransferId) -> &Shares {
        const NONE: &Shares = &Shares::NONE;
        self.holds().iter().find(|(hold, _)| *hold == id).map_or(NONE, |(_, shares)| shares)
    }

    /// Makes the pocket if need be, however many there are.
    pub fn add(&mut self, pocket: PocketName, amount: u64) {
        let balances = &mut self.0.get_or_insert_default().balances;
        match balances.binary_search_by_key(&pocket, |&(name, _)| name) {
            Ok(place) => balances[place].1 += amount,
            Err(place) => {
                balances.reserve_exact(1);
                balances.insert(place, (pocket, amount));
            }
        }
    }

    pub fn take(&mut self, shares: &Shares) {
        for (name, balance) in self.0.iter_mut().flat_map(|it| &mut it.balances) {
            *balance = balance.saturating_sub(shares.of(*name));
        }
    }

    /// In place of whatever that hold had reserved.
    pub fn reserve(&mut self, id: TransferId, shares: Shares) {
        self.0.iter_mut().for_each(|it| it.holds.retain(|(hold, _)| *hold != id));
        shares.named().for_each(|(pocket, _)| self.add(pocket, 0));
        if shares.named().count() > 0 {
            let holds = &mut self.0.get_or_insert_default().holds;
            holds.reserve_exact(1);
            holds.push((id, shares));
        }
    }

    pub fn forget_closed(&mut self, open: &[OpenHold]) {
        self.0.iter_mut().for_each(|it| it.holds.retain(|(id, _)| open.iter().any(|hold| hold.id == *id)));
    }

    /// The memory that they take.
    pub(super) fn bytes(&self) -> usize {
        let shares = |(_, it): &(_, Shares)| allocated(it.iter().count() * size_of::<(PocketName, u64)>());
        let lists = listed(self.balances()) + listed(self.holds()) + self.holds().iter().map(shares).sum::<usize>();
        self.0.as_ref().map_or(0, |_| allocated(size_of::<Contents>()) + lists)
    }

    /// Whether a ledger could have made it, for an account with these holds.
    pub(super) fn is_possible(&self, open: &[OpenHold]) -> bool {
        let is_open = |(id, shares): &(TransferId, Shares)| {
            open.iter().any(|hold| hold.id == *id && hold.amount.get() <= shares.total())
        };
        self.balances().is_sorted_by(|one, next| one.0 < next.0)
            && self.balances().iter().all(|&(name, balance)| name != PocketName::MAIN && balance <= Amount::MAX.get())
            && self.holds().len() <= open.len()
            && self.holds().iter().all(is_open)
    }
}

impl Restrictions {
    /// What this hold reserves, in the order in which a capture takes it. Nothing, if it is not open.
    pub fn reserved_by(&self, id: TransferId) -> Shares {
        let Some(amount) = self.hold(id).map(|hold| hold.amount.get()) else { return Shares::NONE };
        let opening = self.pockets.opening_of(id);
        opening.slice(opening.total().saturating_sub(amount)..opening.total()).or_main(amount)
    }

    /// What the holds reserve in this pocket.
    pub fn held_in(&self, pocket: PocketName) -> u64 {
        let listed = self.pockets.holds().iter().map(|&(id, _)| self.reserved_by(id));
        if pocket == PocketName::MAIN {
            self.held() - listed.map(|shares| shares.total() - shares.of(pocket)).sum::<u64>()
        } else {
            listed.map(|shares| shares.of(pocket)).sum()
        }
    }

    /// This pocket of an account with this `balance`. One that has not been made is empty.
    pub fn pocket(&self, name: PocketName, balance: u64) -> Pocket {
        let named = self.pockets.balances().iter();
        let balance = match name {
            PocketName::MAIN => balance.saturating_sub(named.map(|(_, balance)| balance).sum()),
            _ => named.filter(|(other, _)| *other == name).map(|(_, balance)| balance).sum(),
        };
        Pocket { name, balance, available: balance.saturating_sub(self.held_in(name)) }
    }

    /// `main`, and then the others.
    pub fn all_pockets(&self, balance: u64) -> impl Iterator<Item = Pocket> {
        std::iter::once(PocketName::MAIN).chain(self.pockets.names()).map(move |name| self.pocket(name, balance))
    }

    /// What each pocket lacks in order to give its `needed` share beside the holds.
    pub fn shortfalls(&self, balance: u64, needed: &Shares) -> Shares {
        let names =
            self.all_pockets(balance).map(|it| it.name).chain(needed.names().filter(|&it| !self.pockets.has(it)));
        let lack = |name| (needed.of(name) + self.held_in(name)).saturating_sub(self.pocket(name, balance).balance);
        names.map(|name| (name, lack(name))).collect()
    }

    /// Leaves no more of this hold than the last units that are `still_held`. With none it is dropped.
    pub fn draw_down(&mut self, id: TransferId, still_held: u64) {
        match Amount::try_from(still_held.min(self.hold(id).map_or(0, |hold| hold.amount.get()))) {
            Ok(amount) => self.holds.iter_mut().filter(|hold| hold.id == id).for_each(|hold| hold.amount = amount),
            Err(_) => self.holds.retain(|hold| hold.id != id),
        }
        self.pockets.forget_closed(&self.holds);
    }

    /// The money that no hold reserves, but that a payment which draws on these pockets cannot reach. None stands for `main`.
    #[inline(always)]
    pub fn out_of_reach(&self, balance: u64, draw: &[PocketName]) -> u64 {
        if self.pockets.0.is_none() && draw.is_empty() { 0 } else { self.available_outside(balance, draw) }
    }

    #[inline(never)]
    fn available_outside(&self, balance: u64, draw: &[PocketName]) -> u64 {
        let is_drawn = |name| if draw.is_empty() { name == PocketName::MAIN } else { draw.contains(&name) };
        self.all_pockets(balance).filter(|pocket| !is_drawn(pocket.name)).map(|pocket| pocket.available).sum()
    }
}
