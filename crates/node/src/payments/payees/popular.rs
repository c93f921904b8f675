//! The payees that this node has lately been asked about more than once. Whoever asks next is told of them unasked.
//!
//! Otherwise each of a hundred leaders would learn each merchant for itself, from a hundredth of the traffic, and a
//! new leader would begin by asking about nearly every payment.
//!
//! Among millions of riders, most are paid twice sooner or later, and would push the merchants out of every cache. So only
//! questions in the same or the next *generation* count. In one, the cluster asks about as many accounts as half a cache holds.

use std::collections::{HashMap, VecDeque};

use ledger::{AccountId, Currency, HashSecret};
use wire::Addr;

/// The most popular payees that are sent with one answer, which is a few KB.
const TOLD_AT_ONCE: usize = 256;
/// Telling so many nodes of an account costs more than a question does, so it takes one more question to be listed.
const NODES_PER_REPEAT: usize = 500;
/// However few nodes own accounts, one of them lists no more than this part of a cache.
const MIN_OWNERS: usize = 16;

pub(super) struct Popular {
    /// How many payees a node's cache holds.
    cached: usize,
    /// The oldest first.
    list: VecDeque<(AccountId, Currency)>,
    /// How many have left the front of `list`.
    dropped: usize,
    /// The questions about each account in this generation, and in the one before.
    questions: [HashMap<AccountId, usize, HashSecret>; 2],
    /// How far each node has been told. One that missed it only asks more.
    told: HashMap<Addr, usize, HashSecret>,
}

impl Popular {
    pub fn new(cached: usize, secret: HashSecret) -> Popular {
        let questions = [secret; 2].map(HashMap::with_hasher);
        Popular { cached, list: VecDeque::new(), dropped: 0, questions, told: HashMap::with_hasher(secret) }
    }

    /// Takes note of a question about an account, in a cluster in which so many nodes lead shards.
    pub fn asked(&mut self, account: AccountId, currency: Currency, owners: usize) {
        let share = self.cached.div_ceil(owners.max(MIN_OWNERS));
        let [present, earlier] = &mut self.questions;
        if 2 * present.len() > share {
            std::mem::swap(present, earlier);
            present.clear();
        }
        let questions = present.entry(account).or_insert_with(|| earlier.get(&account).copied().unwrap_or(0));
        *questions += 1;
        if *questions == 2 + owners / NODES_PER_REPEAT {
            self.list.push_back((account, currency));
            let excess = self.list.len().saturating_sub(share);
            self.list.drain(..excess);
            self.dropped += excess;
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
            let (mut popular, currency) = (Popular::new(1 << 20, HashSecret::new(1)), "PNY".parse().unwrap());
            [1u128, 1, 2, 2, 2].into_iter().for_each(|id| popular.asked(id.into(), currency, nodes));
            let news = popular.news_for(&"asker".into());
            assert_eq!(Vec::from_iter(news.into_iter().map(|(account, _)| u128::from(account))), told);
        }
    }

    #[test]
    fn nobody_is_told_of_accounts_whose_questions_are_a_cacheful_apart() {
        let (mut popular, currency) = (Popular::new(64_000, HashSecret::new(1)), "PNY".parse().unwrap());
        (0..1_100u128).cycle().take(5_000).for_each(|id| popular.asked(id.into(), currency, 64));
        assert_eq!(popular.news_for(&"asker".into()), []);
    }

    #[test]
    fn each_node_is_told_once_of_all_that_is_still_listed() {
        let (mut popular, currency) = (Popular::new(400 * MIN_OWNERS, HashSecret::new(1)), "PNY".parse().unwrap());
        let hear = |popular: &mut Popular, node: &str| {
            let news = std::iter::repeat_with(|| popular.news_for(&node.into()));
            Vec::from_iter(news.take_while(|news| !news.is_empty()).flatten().map(|(account, _)| u128::from(account)))
        };
        (0..300u128).flat_map(|id| [id; 4]).for_each(|id| popular.asked(id.into(), currency, 1));
        assert_eq!(hear(&mut popular, "early"), Vec::from_iter(0..300));
        (300..500u128).flat_map(|id| [id; 2]).for_each(|id| popular.asked(id.into(), currency, 1));
        assert_eq!(hear(&mut popular, "early"), Vec::from_iter(300..500));
        assert_eq!(hear(&mut popular, "late"), Vec::from_iter(100..500));
    }
}
