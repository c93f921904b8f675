//! What one account has paid under each of its caps.
//!
//! **Invariant:** a period that has been dropped is lower than both that are kept. So any other period that is not kept has had
//! no payment, and no count starts again from zero unless an admin clears it.
//!
//! A name counts against the token that first paid under it, so no one token can use up an account's names. Any token may pay under it.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::footprint::{allocated, listed};
use crate::{Amount, Cap, CapName, CapTotal, Rejection, TokenId};

/// No caller can give a period this high. A count from here on is a bit set of the rebuilt debits that have been counted, by their
/// sequence numbers. Its name is no cap's.
const FIRST_BIT_SET: u64 = 1 << 63;
/// The bits of a count, which are all set in [`Amount::MAX`].
const MARKS: u64 = 53;

/// One word, since every account that has a hold or a freeze carries it. The bit sets come last.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Caps(Option<Box<SmallVec<[Counts; 1]>>>);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Counts {
    name: CapName,
    /// The lower period first. One in which nothing was paid is a free place.
    periods: [Count; 2],
    /// The token that first paid under it. Format 6 has none, so it is copied and digested beside the rest.
    #[serde(skip)]
    maker: TokenId,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Count {
    period: u64,
    paid: u64,
}

impl Counts {
    fn is_of_cap(&self) -> bool {
        self.periods[1].period < FIRST_BIT_SET
    }
}

impl Caps {
    pub const NONE: Caps = Caps(None);

    fn all(&self) -> &[Counts] {
        self.0.as_deref().map_or(&[], |all| all)
    }

    /// The memory that they take.
    pub(super) fn bytes(&self) -> usize {
        let list = if self.all().len() > 1 { listed(self.all()) } else { 0 };
        let names = self.all().len() * CapName::MAX_BYTES;
        self.0.as_deref().map_or(0, |all| allocated(size_of_val(all)) + list + names)
    }

    fn of_caps(&self) -> impl Iterator<Item = &Counts> {
        self.all().iter().take_while(|counts| counts.is_of_cap())
    }

    pub fn has(&self, name: &CapName) -> bool {
        self.of_caps().any(|counts| counts.name == *name)
    }

    pub fn totals(&self) -> impl Iterator<Item = CapTotal> {
        self.of_caps().flat_map(|Counts { name, periods, .. }| {
            let used = periods.iter().filter(|count| count.paid > 0);
            used.map(|&Count { period, paid }| CapTotal { name: name.clone(), period, paid })
        })
    }

    /// The maker of each name, or nothing if no token has made any.
    pub(super) fn makers(&self) -> Vec<TokenId> {
        let makers = || self.of_caps().map(|counts| counts.maker);
        if makers().all(|maker| maker == TokenId::NONE) { Vec::new() } else { makers().collect() }
    }

    /// Gives a copy its [`makers`](Caps::makers).
    pub(super) fn with_makers(mut self, makers: &[TokenId]) -> Caps {
        let all = self.0.iter_mut().flat_map(|all| all.iter_mut()).take_while(|counts| counts.is_of_cap());
        all.zip(makers).for_each(|(counts, &maker)| counts.maker = maker);
        self
    }

    /// How many more names this token may make.
    fn free_names(&self, token: TokenId) -> usize {
        let own = self.of_caps().filter(|counts| counts.maker == token).count();
        Cap::MAX_NAMES.saturating_sub(own).min(Cap::MAX_NAMES_OF_ALL_TOKENS.saturating_sub(self.of_caps().count()))
    }

    /// How much more all of these caps allow, each of which has a name of its own.
    pub fn least_room(&self, caps: &[Cap], token: TokenId) -> Result<u64, Rejection> {
        if caps.iter().filter(|cap| !self.has(&cap.name)).count() > self.free_names(token) {
            return Err(Rejection::TooManyCaps);
        }
        caps.iter().try_fold(u64::MAX, |least, cap| Ok(least.min(self.room(cap, token)?)))
    }

    /// How much more the cap allows.
    fn room(&self, cap: &Cap, token: TokenId) -> Result<u64, Rejection> {
        let periods = match self.of_caps().find(|counts| counts.name == cap.name) {
            Some(counts) => counts.periods,
            None if self.free_names(token) == 0 => return Err(Rejection::TooManyCaps),
            None => Default::default(),
        };
        if cap.period < periods[0].period {
            return Err(Rejection::CapPeriodOver);
        }
        let paid = periods.iter().filter(|count| count.period == cap.period).map(|count| count.paid).sum();
        Ok(cap.max.get().saturating_sub(paid))
    }

    /// Counts a payment, unless no count can be kept for its name and period.
    pub fn add(&mut self, cap: &Cap, paid: u64, token: TokenId) {
        let Ok(storable) = self.room(&Cap { max: Amount::MAX, ..cap.clone() }, token) else { return };
        let paid = paid.min(storable);
        let (known, end) = (self.of_caps().position(|counts| counts.name == cap.name), self.of_caps().count());
        let all = self.0.get_or_insert_default();
        let place = known.unwrap_or_else(|| {
            all.reserve_exact(1);
            all.insert(end, Counts { name: cap.name.clone(), periods: Default::default(), maker: token });
            end
        });
        let periods = &mut all[place].periods;
        match periods.iter_mut().rfind(|count| count.period == cap.period) {
            Some(count) => count.paid += paid,
            None => periods[0] = Count { period: cap.period, paid },
        }
        periods.sort();
    }

    pub fn remove(&mut self, name: &CapName) {
        self.0.iter_mut().for_each(|all| all.retain(|counts| counts.name != *name || !counts.is_of_cap()));
        self.0.take_if(|all| all.is_empty());
    }

    /// Counts the rebuilt debit with this sequence number, unless it has been counted. History does not say which token paid it.
    pub fn add_once(&mut self, caps: &[Cap], paid: u64, sequence: u64) {
        let Some(cap) = caps.iter().find(|cap| self.room(cap, TokenId::NONE).is_ok()) else { return };
        let (period, bit) = (FIRST_BIT_SET + sequence / MARKS, 1 << (sequence % MARKS));
        let all = self.0.get_or_insert_default();
        match all.iter_mut().map(|counts| &mut counts.periods[1]).find(|set| set.period == period) {
            Some(set) if set.paid & bit != 0 => return,
            Some(set) => set.paid |= bit,
            None => {
                let periods = [Count::default(), Count { period, paid: bit }];
                all.push(Counts { name: cap.name.clone(), periods, maker: TokenId::NONE })
            }
        }
        caps.iter().for_each(|cap| self.add(cap, paid, TokenId::NONE));
    }

    /// Whether a ledger could have made it.
    pub(super) fn is_possible(&self) -> bool {
        let mut counts = self.all().iter().flat_map(|counts| counts.periods);
        self.of_caps().count() <= Cap::MAX_NAMES_OF_ALL_TOKENS && counts.all(|count| count.paid <= Amount::MAX.get())
    }
}
