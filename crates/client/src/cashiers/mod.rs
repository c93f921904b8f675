//! Keeps a currency's [cashiers](AccountId::cashier) in funds.
//!
//! **Invariant:** a refill moves money only between the reserve and its cashiers. So one that is interrupted can leave a
//! cashier with too much or too little, which the next puts right, but pays no customer.
//!
//! A refill reads a cashier again after each payment. After a return it draws what is missing, and after a draw it returns
//! what is over. So of refills that run at once, whichever pays a cashier last also leaves it at the balance.
//! Customers who pay in as well as out can keep that going, so in the end the cashier's statement says whose doing it is.
//!
//! A balance does not show the credits that are on their way. So a cashier is first paid 1, and the rest only once that has
//! arrived, behind whatever earlier refills have sent. Refills that are repeated while credits wait draw 1 each.
//!
//! Nor does it show the payments of a refill that has failed, or is paused. So a refill succeeds only if it has levelled the
//! cashiers after its [`Run`] has shut out all earlier ones, and no later one has begun.

mod run;

use std::{cmp::Ordering, collections::BTreeMap};

use tokio::time::{Instant, sleep};
use types::{Account, AccountId, Amount, Currency, Page};

use self::run::Run;
use crate::{Client, Error, versions};

/// A refill that is alone pays in two rounds, and finds nothing left to do in the next.
const USUAL_ROUNDS: u32 = 2;
const MAX_ROUNDS: u32 = 10;
const PAGE_ENTRIES: u16 = 100;

/// A cashier that a refill has yet to see at its balance.
struct Cashier {
    id: AccountId,
    /// How it compared with the balance, if the refill's last payment made up all of the difference. If it is on that side
    /// again, others have moved it since.
    levelled: Option<Ordering>,
    /// That of its latest entry, when the refill last read it.
    sequence: u64,
}

/// What a refill found, and what it did.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Refill {
    /// The least that any cashier held before it. If that is near zero, refill more often or with more.
    pub lowest: u64,
    /// The money that went from the reserve to cashiers.
    pub drawn: u64,
    /// The money that went back from cashiers that held too much.
    pub returned: u64,
}

impl Client {
    /// Brings each of the currency's cashiers to this balance, and opens any that does not exist. Top-ups may go on
    /// meanwhile, and it is safe to repeat. The token needs the scopes `reserve` and `read`.
    ///
    /// After a success, no payment of an earlier refill can still arrive. One that a later refill overtakes gets a conflict.
    pub async fn refill_cashiers(&self, currency: Currency, balance: u64) -> Result<Refill, Error> {
        self.refill_cashiers_if(currency, balance, None).await
    }

    /// Like [`refill_cashiers`](Client::refill_cashiers). If it names a [version](Client::refill_version), and another refill has
    /// begun or ended since that was read, it pays nothing.
    pub async fn refill_cashiers_if(
        &self,
        currency: Currency,
        balance: u64,
        version: Option<u64>,
    ) -> Result<Refill, Error> {
        if balance > Amount::MAX.get() {
            return Err(Error::Invalid("a balance is at most 2^53 - 1".into()));
        }
        let mut run = Run::prepare(self, currency).await?;
        version.map_or(Ok(()), |named| versions::check(named, run.version()))?;
        let mut lowest = 0;
        // The cashiers get their money first. They must not run dry because the archive is away, or because each refill is
        // shut out by the next.
        let mut levelled = self.level(&mut run, currency, balance, &mut lowest).await;
        if run.follows_unfinished() {
            run.check_can_go_on(&levelled)?;
            run.shut_out_earlier().await?;
            levelled = self.level(&mut run, currency, balance, &mut lowest).await;
        }
        run.check_can_go_on(&levelled)?;
        run.end().await?;
        levelled.map(|()| Refill { lowest, drawn: run.drawn, returned: run.returned })
    }

    /// The version of the currency's logbook, which each refill raises as it begins and as it ends.
    pub async fn refill_version(&self, currency: Currency) -> Result<u64, Error> {
        Ok(Run::prepare(self, currency).await?.version())
    }

    /// Pays each cashier until it is seen at the balance, or something fails for it. It goes on with the others, and reports
    /// that failure last, so a shard that is down leaves only its own cashiers dry.
    async fn level(&self, run: &mut Run<'_>, currency: Currency, balance: u64, lowest: &mut u64) -> Result<(), Error> {
        let mut cashiers =
            Vec::from_iter(AccountId::cashiers(currency).map(|id| Cashier { id, levelled: None, sequence: 0 }));
        let mut failures = BTreeMap::new();
        for round in 0..MAX_ROUNDS {
            let started = Instant::now();
            let ids = Vec::from_iter(cashiers.iter().map(|cashier| cashier.id));
            let mut found = Vec::new();
            for (cashier, read) in cashiers.drain(..).zip(self.read_or_open(&ids, currency).await) {
                match read {
                    Ok(account) => found.push((cashier, account)),
                    Err(error @ Error::Unknown(_)) => _ = failures.insert(cashier.id, error),
                    Err(error) => return Err(error),
                }
            }
            let held = |account: &Option<Account>| account.map_or(0, |account| account.balance);
            if let Some(least) = found.iter().map(|(_, account)| held(account)).min().filter(|_| !run.has_begun()) {
                *lowest = least;
                run.begin().await?;
            }

            let (reserve, mut draws, mut returns) = (AccountId::reserve(currency), Vec::new(), Vec::new());
            for &(Cashier { id, levelled, .. }, ref account) in &found {
                let (side, gap) = (held(account).cmp(&balance), held(account).abs_diff(balance));
                let (list, from, to, amount, levelled) = match side {
                    _ if round > 0 && (gap == 0 || levelled == Some(side)) => continue,
                    Ordering::Greater => (&mut returns, id, reserve, gap, Some(side)),
                    _ if round == 0 && account.is_some() => (&mut draws, reserve, id, gap.min(1), None),
                    _ => (&mut draws, reserve, id, gap, Some(side)),
                };
                list.extend(Amount::try_from(amount).map(|amount| ((from, to), amount)));
                cashiers.push(Cashier { id, levelled, sequence: account.map_or(0, |account| account.sequence) });
            }
            if cashiers.is_empty() {
                break;
            }
            failures.extend(run.pay(&returns).await?);
            failures.extend(run.pay(&draws).await?);
            cashiers.retain(|cashier| !failures.contains_key(&cashier.id));
            // Refills that undo each other's work in step would go on doing so, without a random backoff.
            if round >= USUAL_ROUNDS {
                sleep(started.elapsed().mul_f64(rand::random_range(0.0..4.0))).await;
            }
        }
        for cashier in cashiers {
            if self.count_refills(&cashier, AccountId::reserve(currency)).await? > 1 {
                return Err(Error::Conflict(
                    "the cashiers are being paid by another refill; refill them again once it has ended".into(),
                ));
            }
        }
        failures.into_values().next().map_or(Ok(()), Err)
    }

    /// Gives None for each that did not exist, and has been opened.
    async fn read_or_open(&self, ids: &[AccountId], currency: Currency) -> Vec<Result<Option<Account>, Error>> {
        let mut found = self.account_batch(ids).await;
        let missing = Vec::from_iter((0..ids.len()).filter(|&place| found[place] == Ok(None)));
        let opened = self.open_batch(&Vec::from_iter(missing.iter().map(|&place| ids[place])), currency).await;
        missing.into_iter().zip(opened).for_each(|(place, opened)| found[place] = opened.map(|()| None));
        found
    }

    /// How many transfers there have been between the reserve and a cashier, since it was last read.
    async fn count_refills(&self, cashier: &Cashier, reserve: AccountId) -> Result<usize, Error> {
        let (mut count, mut from) = (0, None);
        while let Some(Page { entries, next }) = self.statement(cashier.id, PAGE_ENTRIES, from).await? {
            let since = entries.iter().filter(|it| it.sequence() > Some(cashier.sequence));
            count += since.filter(|it| [it.transfer.from, it.transfer.to].contains(&reserve)).count();
            from = next.filter(|next| next.sequence > cashier.sequence);
            if from.is_none() {
                break;
            }
        }
        Ok(count)
    }
}
