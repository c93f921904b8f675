//! The payees that this node has been asked about more than once. Whoever asks next is told of them unasked.
//!
//! Otherwise each of a hundred leaders would learn each merchant for itself, from a hundredth of the traffic, and a
//! new leader would begin by asking about nearly every payment.

use std::collections::{HashMap, HashSet, VecDeque};

use ledger::{AccountId, Currency, HashSecret};
use wire::Addr;

/// The most popular payees that are sent with one answer, which is a few KB.
const TOLD_AT_ONCE: usize = 256;
/// Telling so many nodes of an account costs more than a question does, so it takes one more question to be listed.
/// Among millions of riders, hundreds of thousands are paid twice by chance, and would push the merchants out of every cache.
const NODES_PER_REPEAT: usize = 500;

pub(super) struct Popular {
    capacity: usize,
    /// The oldest first.
    list: VecDeque<(AccountId, Currency)>,
    /// How many have left the front of `list`.
    dropped: usize,
    listed: HashSet<AccountId, HashSecret>,
    /// How often each account that is not listed yet has been asked about again.
    repeats: HashMap<AccountId, usize, HashSecret>,
    /// How far each node has been told. One that missed it only asks more.
    told: HashMap<Addr, usize, HashSecret>,
}

impl Popular {
    pub fn new(capacity: usize, secret: HashSecret) -> Popular {
        Popular {
            capacity: capacity.max(1),
            list: VecDeque::new(),
            dropped: 0,
            listed: HashSet::with_hasher(secret),
            repeats: HashMap::with_hasher(secret),
            told: HashMap::with_hasher(secret),
        }
    }

    /// Takes note of a second or later question about an account, in a cluster of so many nodes.
    pub fn asked_again(&mut self, account: AccountId, currency: Currency, nodes: usize) {
        if self.repeats.len() == self.capacity {
            self.repeats.clear();
        }
        let repeats = self.repeats.remove(&account).unwrap_or(0) + 1;
        if repeats > nodes / NODES_PER_REPEAT {
            self.add(account, currency);
        } else {
            self.repeats.insert(account, repeats);
        }
    }

    fn add(&mut self, account: AccountId, currency: Currency) {
        if self.listed.insert(account) {
            self.list.push_back((account, currency));
        }
        if self.list.len() > self.capacity
            && let Some((oldest, _)) = self.list.pop_front()
        {
            self.listed.remove(&oldest);
            self.dropped += 1;
        }
    }

    pub fn news_for(&mut self, node: &Addr) -> Vec<(AccountId, Currency)> {
        let told = self.told.entry(node.clone()).or_default();
        let first = told.saturating_sub(self.dropped);
        let news = Vec::from_iter(self.list.range(first..).take(TOLD_AT_ONCE).copied());
        *told = self.dropped + first + news.len();
        news
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_large_cluster_is_not_told_of_an_account_that_was_asked_about_only_twice() {
        for (nodes, told) in [(64, vec![1, 2]), (900, vec![2])] {
            let (mut popular, currency) = (Popular::new(400, HashSecret::new(1)), "PNY".parse().unwrap());
            [1u128, 2, 2].into_iter().for_each(|id| popular.asked_again(id.into(), currency, nodes));
            let news = popular.news_for(&"asker".into());
            assert_eq!(Vec::from_iter(news.into_iter().map(|(account, _)| u128::from(account))), told);
        }
    }

    #[test]
    fn each_node_is_told_once_of_all_that_is_still_listed() {
        let (mut popular, currency) = (Popular::new(400, HashSecret::new(1)), "PNY".parse().unwrap());
        let hear = |popular: &mut Popular, node: &str| {
            let news = std::iter::repeat_with(|| popular.news_for(&node.into()));
            Vec::from_iter(news.take_while(|news| !news.is_empty()).flatten().map(|(account, _)| u128::from(account)))
        };
        (0..300u128).chain(0..300).for_each(|id| popular.add(id.into(), currency));
        assert_eq!(hear(&mut popular, "early"), Vec::from_iter(0..300));
        (300..500u128).for_each(|id| popular.add(id.into(), currency));
        assert_eq!(hear(&mut popular, "early"), Vec::from_iter(300..500));
        assert_eq!(hear(&mut popular, "late"), Vec::from_iter(100..500));
    }
}
