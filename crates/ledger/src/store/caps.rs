//! What one account has paid under each of its caps.
//!
//! **Invariant:** a period that has been dropped is lower than both that are kept. So any other period that is not kept has had
//! no payment, and no count starts again from zero unless an admin clears it.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::{Amount, Cap, CapName, Rejection};

/// The counts of this name are bit sets of the rebuilt debits that have been counted, by their sequence numbers.
const COUNTED: &str = "\0rebuilt";
/// The bits of a count, which are all set in [`Amount::MAX`].
const MARKS: u64 = 53;

/// One word, since every account that has a hold or a freeze carries it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Caps(Option<Box<SmallVec<[Counts; 1]>>>);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Counts {
    name: CapName,
    /// The lower period first. One in which nothing was paid is a free place.
    periods: [Count; 2],
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Count {
    period: u64,
    paid: u64,
}

impl Caps {
    pub const NONE: Caps = Caps(None);

    fn all(&self) -> &[Counts] {
        self.0.as_deref().map_or(&[], |all| all)
    }

    pub fn names(&self) -> usize {
        self.all().len()
    }

    pub fn has(&self, name: &CapName) -> bool {
        self.all().iter().any(|counts| counts.name == *name)
    }

    /// How much more the cap allows.
    pub fn room(&self, cap: &Cap) -> Result<u64, Rejection> {
        let periods = match self.all().iter().find(|counts| counts.name == cap.name) {
            Some(counts) => counts.periods,
            None if self.names() >= Cap::MAX_NAMES => return Err(Rejection::TooManyCaps),
            None => Default::default(),
        };
        if cap.period < periods[0].period {
            return Err(Rejection::CapPeriodOver);
        }
        let paid = periods.iter().filter(|count| count.period == cap.period).map(|count| count.paid).sum();
        Ok(cap.max.get().saturating_sub(paid))
    }

    /// Counts a payment, unless no count can be kept for its name and period.
    pub fn add(&mut self, cap: &Cap, paid: u64) {
        if self.room(cap).is_err() {
            return;
        }
        let all = self.0.get_or_insert_default();
        let place = all.iter().position(|counts| counts.name == cap.name).unwrap_or_else(|| {
            all.reserve_exact(1);
            all.push(Counts { name: cap.name.clone(), periods: Default::default() });
            all.len() - 1
        });
        let periods = &mut all[place].periods;
        match periods.iter_mut().rfind(|count| count.period == cap.period) {
            Some(count) => count.paid += paid,
            None => periods[0] = Count { period: cap.period, paid },
        }
        periods.sort();
    }

    pub fn remove(&mut self, name: &CapName) {
        self.0.iter_mut().for_each(|all| all.retain(|counts| counts.name != *name));
        self.0.take_if(|all| all.is_empty());
    }

    /// Counts the rebuilt debit with this sequence number, unless it has been counted.
    pub fn add_once(&mut self, cap: &Cap, paid: u64, sequence: u64) {
        let name = COUNTED.parse().expect("the name is not one of a cap");
        let (marks, bit) = (Cap { name, period: sequence / MARKS, max: Amount::MAX }, 1 << (sequence % MARKS));
        if self.room(&marks).is_ok_and(|unmarked| unmarked & bit != 0)
            && let Ok(storable) = self.room(&Cap { max: Amount::MAX, ..cap.clone() })
        {
            self.add(&marks, bit);
            self.add(cap, paid.min(storable));
        }
    }

    /// Whether a ledger could have made it.
    pub(super) fn is_possible(&self) -> bool {
        let mut counts = self.all().iter().flat_map(|counts| counts.periods);
        self.names() <= Cap::MAX_NAMES && counts.all(|count| count.paid <= Amount::MAX.get())
    }
}
