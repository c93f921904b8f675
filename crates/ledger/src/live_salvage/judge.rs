//! Judges the books at rest against what callers were told.

use std::collections::{BTreeMap, BTreeSet};

use super::{buckets, member::Member};
use crate::{Fact, Transfer};

pub type Verdict = Result<(), &'static str>;

pub fn demand(holds: bool, breach: &'static str) -> Verdict {
    holds.then_some(()).ok_or(breach)
}

/// `owed` are the confirmed payments whose payers have not been exposed since.
pub fn judge(living: &[&Member], owed: &[Transfer]) -> Verdict {
    let (mut debits, mut credits, mut balances) = (BTreeSet::new(), BTreeSet::new(), BTreeMap::<_, i128>::new());
    for bucket in buckets() {
        let owner = living.iter().find(|it| it.shard.serves(bucket.first())).ok_or("a key is never served again")?;
        for record in owner.records(bucket) {
            let Transfer { id, from, to, amount } = record.transfer;
            let (account, sign) = match record.fact {
                Fact::Debited(..) => demand(debits.insert(id), "debited twice").and(Ok((from, -1)))?,
                Fact::Credited(_) => demand(credits.insert(id), "credited twice").and(Ok((to, 1)))?,
                Fact::Issued(_) => (to, 1),
                _ => continue,
            };
            *balances.entry(account).or_default() += sign * i128::from(amount.get());
        }
        for (account, sum) in std::mem::take(&mut balances) {
            let balance = owner.shard.account(account).unwrap().unwrap().balance;
            demand(i128::from(balance) == sum, "a balance is not the sum of its entries")?;
        }
    }
    demand(credits.is_subset(&debits), "a credit has no debit")?;
    demand(debits.is_subset(&credits), "a debit is never credited")?;
    demand(owed.iter().all(|it| debits.contains(&it.id)), "a healthy shard's payment is lost")
}
