//! The payees that this node has been asked about more than once. Whoever asks next is told of them unasked.
//!
//! Otherwise each of a hundred leaders would learn each merchant for itself, from a hundredth of the traffic, and a
//! new leader would begin by asking about nearly every payment.

use std::collections::{HashMap, HashSet, VecDeque};

use ledger::{AccountId, Currency, HashSecret};
use wire::Addr;

/// What rides with one answer: a few KB.
const TOLD_AT_ONCE: usize = 256;

pub(super) struct Popular {
    capacity: usize,
    /// The oldest first. So many have gone before it.
    list: VecDeque<(AccountId, Currency)>,
    dropped: usize,
    listed: HashSet<AccountId, HashSecret>,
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
            told: HashMap::with_hasher(secret),
        }
    }

    pub fn add(&mut self, account: AccountId, currency: Currency) {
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
