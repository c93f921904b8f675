//! A scenario's accounts, and the drawing of one. All follows from the seed, so no process need tell another.

use std::{hash::BuildHasher, ops::Range};

use ledger::{Account, AccountId, Amount, Currency, Prefix};
use rand::{Rng, SeedableRng, rngs::SmallRng};
use rand_distr::Zipf;
use rustc_hash::FxBuildHasher;

use crate::scenario::{Accounts, Pick, Pool, Scenario};

/// So that no top-up ever finds the reserve empty.
pub const SUPPLY: Amount = Amount::MAX;

/// Likewise for a cashier. Together they hold an eighth of the supply.
pub const CASHIER_BALANCE: u64 = 1 << 40;

/// Seeds that are closer than this share no ids. It is five hex digits of a currency's code.
const SEEDS_APART: u64 = 1 << 20;

/// Numbers every account of a scenario: the riders, the merchants, and last the reserve, which stands for its cashiers too. Each seed has its own ids
/// and currency, so that drills can follow one another on one cluster.
#[derive(Clone, Debug)]
pub struct Book {
    pub currency: Currency,
    /// Whether any flow pays from cashiers. If so they are filled before the load starts.
    pub has_cashiers: bool,
    seed: u64,
    accounts: Accounts,
}

impl Book {
    pub fn new(scenario: &Scenario) -> Book {
        let code = format!("D{:05X}", scenario.seed % SEEDS_APART);
        let currency = code.parse().expect("six capitals and digits are a currency code");
        let has_cashiers = scenario.flows.iter().any(|flow| flow.from.pool == Pool::Cashiers);
        Book { currency, has_cashiers, seed: scenario.seed, accounts: scenario.accounts.clone() }
    }

    pub fn numbers(&self, pool: Pool) -> Range<u32> {
        let Accounts { riders, merchants, .. } = self.accounts;
        match pool {
            Pool::Riders => 0..riders,
            Pool::Merchants => riders..riders + merchants,
            Pool::Reserve | Pool::Cashiers => riders + merchants..riders + merchants + 1,
        }
    }

    pub fn id(&self, number: u32) -> AccountId {
        if self.numbers(Pool::Reserve).contains(&number) {
            AccountId::reserve(self.currency)
        } else {
            AccountId::from(u128::from(self.first_id() + u64::from(number)))
        }
    }

    /// Of every account, the cashiers included.
    pub fn ids(&self) -> impl Iterator<Item = AccountId> {
        let cashiers = AccountId::cashiers(self.currency).filter(|_| self.has_cashiers);
        (0..self.numbers(Pool::Reserve).end).map(|number| self.id(number)).chain(cashiers)
    }

    /// The id of account 0. The others follow it.
    pub fn first_id(&self) -> u64 {
        (self.seed % SEEDS_APART) << 32
    }

    /// Each account as it is when the load starts.
    pub fn opening(&self) -> impl Fn(AccountId) -> Option<Account> + Sync {
        let paid: u64 = self.numbers(Pool::Riders).map(|rider| self.opening_balance(rider)).sum();
        let cashiers = if self.has_cashiers { AccountId::CASHIERS.into() } else { 0 };
        move |id| {
            let (balance, sequence) = if id == AccountId::reserve(self.currency) {
                // A bulk load draws on the reserve once, and so does each cashier.
                (SUPPLY.get() - paid - cashiers * CASHIER_BALANCE, 1 + u64::from(paid > 0) + cashiers)
            } else if self.has_cashiers && id == AccountId::cashier(self.currency, id) {
                (CASHIER_BALANCE, 1)
            } else {
                let number = u32::try_from(u128::from(id).checked_sub(self.first_id().into())?).ok();
                let balance = self.opening_balance(number.filter(|it| *it < self.numbers(Pool::Reserve).start)?);
                (balance, u64::from(balance > 0))
            };
            Some(Account::new(id, self.currency, balance, sequence))
        }
    }

    /// What the reserve pays the account before the load starts.
    pub fn opening_balance(&self, number: u32) -> u64 {
        if !self.numbers(Pool::Riders).contains(&number) {
            return 0;
        }
        let balance = self.accounts.rider_balance;
        self.random(("balance", number)).random_range(balance.low..=balance.high)
    }

    /// A generator that depends on the seed and on `purpose` alone.
    pub fn random(&self, purpose: impl std::hash::Hash) -> SmallRng {
        SmallRng::seed_from_u64(FxBuildHasher.hash_one((self.seed, purpose)))
    }
}

/// Draws accounts as a `from` or a `to` says.
pub struct Picker {
    /// In order of popularity.
    members: Members,
    zipf: Option<Zipf<f64>>,
}

enum Members {
    /// `count` of the pool in a row, from the `first`, wrapping at its end. Forty million need no table.
    Run {
        pool: Range<u32>,
        first: u32,
        count: u32,
    },
    Listed(Vec<u32>),
}

impl Picker {
    pub fn new(book: &Book, pick: Pick) -> Result<Picker, String> {
        let pool = book.numbers(pick.pool);
        let (size, most) = (pool.len() as u32, pick.count.unwrap_or(u32::MAX));
        // Different picks start in different places. Otherwise a few contended accounts would also be the most
        // popular of every other flow, and be empty within a second.
        let first = book.random((pick.pool, pick.prefix, pick.count)).random_range(0..size.max(1));
        let members = if pick.prefix == Prefix::ROOT {
            Members::Run { pool, first, count: size.min(most) }
        } else {
            let in_order = (first..size).chain(0..first).map(|offset| pool.start + offset);
            let kept = in_order.filter(|number| pick.prefix.contains(book.id(*number).key()));
            Members::Listed(kept.take(most as usize).collect())
        };
        if members.len() == 0 {
            return Err(format!("no account of the {:?} pool has a key under {:?}", pick.pool, pick.prefix));
        }
        let zipf = (pick.zipf > 0.0).then(|| Zipf::new(members.len().into(), pick.zipf)).transpose();
        Ok(Picker { members, zipf: zipf.map_err(|error| error.to_string())? })
    }

    pub fn draw(&self, random: &mut impl Rng) -> u32 {
        let size = self.members.len();
        self.members.get(match self.zipf {
            Some(zipf) => (random.sample(zipf) as u32).clamp(1, size) - 1,
            None => random.random_range(0..size),
        })
    }

    /// Draws again while it draws `payer`. None if there is nobody else.
    pub fn draw_other(&self, payer: u32, random: &mut impl Rng) -> Option<u32> {
        // Under a skew so steep that it hardly ever draws another, the runner-up is the one that it would.
        let redrawn = (0..100).map(|_| self.draw(random)).find(|payee| *payee != payer);
        redrawn.or_else(|| (0..self.members.len()).map(|rank| self.members.get(rank)).find(|payee| *payee != payer))
    }

    /// The account, if it keeps only one.
    pub fn sole(&self) -> Option<u32> {
        (self.members.len() == 1).then(|| self.members.get(0))
    }
}

impl Members {
    fn len(&self) -> u32 {
        match self {
            Members::Run { count, .. } => *count,
            Members::Listed(numbers) => numbers.len() as u32,
        }
    }

    fn get(&self, rank: u32) -> u32 {
        match self {
            Members::Run { pool, first, .. } => pool.start + ((*first as usize + rank as usize) % pool.len()) as u32,
            Members::Listed(numbers) => numbers[rank as usize],
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;
    use crate::scenario::tests::scenario;

    /// The accounts drawn, the most popular first.
    fn popularity(book: &Book, pick: Pick, seed: u64) -> Vec<(u32, u32)> {
        let (picker, mut random) = (Picker::new(book, pick).unwrap(), SmallRng::seed_from_u64(seed));
        let mut counts = BTreeMap::new();
        (0..100_000).for_each(|_| *counts.entry(picker.draw(&mut random)).or_default() += 1);
        let mut counts: Vec<(u32, u32)> = counts.into_iter().collect();
        counts.sort_by_key(|(_, count)| std::cmp::Reverse(*count));
        counts
    }

    #[test]
    fn equal_picks_keep_the_same_accounts_in_the_same_order() {
        let book = Book::new(&scenario(""));
        let pick = Pick { pool: Pool::Merchants, prefix: "011".parse().unwrap(), count: Some(5), zipf: 1.0 };
        let (gentle, steep) = (popularity(&book, pick, 1), popularity(&book, Pick { zipf: 2.0, ..pick }, 2));
        assert_eq!(gentle.len(), 5);
        assert!(gentle.iter().zip(&steep).all(|(one, other)| one.0 == other.0));
        assert!(gentle.iter().all(|(number, _)| book.numbers(Pool::Merchants).contains(number)));
        assert!(gentle.iter().all(|(number, _)| pick.prefix.contains(book.id(*number).key())));
        assert!((f64::from(gentle[0].1) / f64::from(gentle[3].1) - 4.0).abs() < 0.2, "{gentle:?}");
    }

    #[test]
    fn a_whole_pool_is_drawn_and_nothing_beyond_it() {
        let book = Book::new(&scenario(""));
        let pick = Pick { pool: Pool::Merchants, prefix: Prefix::ROOT, count: None, zipf: 0.0 };
        let mut drawn: Vec<u32> = popularity(&book, pick, 1).into_iter().map(|(number, _)| number).collect();
        drawn.sort();
        assert_eq!(drawn, Vec::from_iter(book.numbers(Pool::Merchants)));
    }
}
