//! What each node's memory allows the shards that it votes in. A follower must apply whatever is committed, so their
//! leaders refuse for it.
//!
//! **Invariant:** a node's last word on its [`MemoryQuota`] holds until its next, through its silence and through this node's
//! restarts. It stays true meanwhile, since it bounds what the shards may hold, and not what may be added to them.
//!
//! A node tells the other voters of each of its shards. Such a voter has a replica of every shard
//! that the word is about, so it can add them up for itself. While a shard comes or goes the two may count different ones,
//! so the voter takes only a word about as many as it counts, and adds a newcomer's size to the last one.

use std::collections::BTreeMap;

use wire::{Addr, MemoryQuota, PeerMessage, Roster};

use crate::env::{Env, wal::Record};

/// A quota that has not changed is told again after so many reviews, in case the message was lost.
const REVIEWS_PER_REPEAT: u64 = 5;
/// A quota is logged again once it has changed by one part in this many.
const LOGGED_PRECISION: u64 = 64;
/// A node that holds so many times its limit on accounts is overfull. Freezes, and copies of its own replicas, may take it that far.
const MAX_LIMITS_HELD: u64 = 2;
/// A node that is pressed for memory offers one part in this many of its room for records, so that its shards free the rest.
const PRESSED_PARTS: u64 = 4;

/// What some replicas hold together.
#[derive(Clone, Copy, Default)]
pub(crate) struct Held {
    pub replicas: u64,
    /// Their [size](ledger::Shard::size).
    pub accounts: u64,
    /// What waits to leave them: their unarchived records, and their [receipts](ledger::Shard::weighed_receipts).
    pub unarchived: u64,
}

impl Held {
    /// The quota for these replicas, on a node that holds `all`: what they hold, and their part of what is left.
    pub fn quota(self, all: Held, env: &Env) -> MemoryQuota {
        let replicas = all.replicas.max(1);
        let bound = |held: u64, total: u64, limit: u64| {
            let left = (i128::from(limit) - i128::from(total)) * i128::from(self.replicas) / i128::from(replicas);
            (i128::from(held) + left).max(0) as u64
        };
        let limits = &env.config.limits;
        let is_overfull = env.is_at_end_of_memory || all.accounts / MAX_LIMITS_HELD > limits.max_accounts;
        let (accounts, unarchived, parts) = match env.is_pressed_for_memory {
            true => (0, 0, replicas * PRESSED_PARTS),
            false => (
                bound(self.accounts, all.accounts, limits.max_accounts),
                bound(self.unarchived, all.unarchived, limits.max_unarchived),
                replicas,
            ),
        };
        MemoryQuota {
            replicas: self.replicas,
            accounts: if is_overfull { 0 } else { accounts.max(1) },
            unarchived,
            even_part: limits.max_unarchived / parts,
        }
    }
}

/// How much room a node has for what lasts.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Fullness {
    Roomy,
    /// It takes only what protects money, and copies of what it holds.
    Full,
    /// It has no room for records either, and takes only what protects money.
    Pressed,
    /// It takes nothing.
    Overfull,
}

/// What a shard must do for want of memory. Each number but the last is of the unarchived records that the shard serves.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Restraint {
    pub fullness: Fullness,
    /// From here it writes its file early, so that a working archive keeps it from refusing.
    pub file_at: u64,
    pub transfers_until: u64,
    pub credits_until: u64,
    pub freezes_until: u64,
    /// From so many [weighed receipts](ledger::Shard::weighed_receipts) on, it lets no further backlog grow.
    pub receipts_until: u64,
}

impl Restraint {
    const NONE: Restraint = Restraint {
        fullness: Fullness::Roomy,
        file_at: u64::MAX,
        transfers_until: u64::MAX,
        credits_until: u64::MAX,
        freezes_until: u64::MAX,
        receipts_until: u64::MAX,
    };

    /// Files are early from a quarter of the node's limit. Transfers and backlogs of receipts stop at the limit, credits at twice that,
    /// and freezes at three times. A shard with less than an even part goes on, so that a busy one does not stop a quiet one.
    fn of(held: Held, quota: MemoryQuota) -> Restraint {
        let parts = quota.even_part.saturating_mul(held.replicas);
        let from = |threshold: u64, bound: u64| if held.unarchived >= threshold { bound } else { u64::MAX };
        Restraint {
            fullness: match quota.accounts {
                _ if held.replicas == 0 || held.accounts < quota.accounts => Fullness::Roomy,
                0 => Fullness::Overfull,
                _ if quota.unarchived == 0 => Fullness::Pressed,
                _ => Fullness::Full,
            },
            file_at: from(quota.unarchived.saturating_sub(parts - parts / 4), quota.even_part / 4),
            transfers_until: from(quota.unarchived, quota.even_part),
            credits_until: from(quota.unarchived.saturating_add(parts), quota.even_part),
            freezes_until: from(quota.unarchived.saturating_add(parts.saturating_mul(2)), quota.even_part),
            receipts_until: from(quota.unarchived, quota.even_part / 2),
        }
    }

    fn and(self, other: &Restraint) -> Restraint {
        Restraint {
            fullness: self.fullness.max(other.fullness),
            file_at: self.file_at.min(other.file_at),
            transfers_until: self.transfers_until.min(other.transfers_until),
            credits_until: self.credits_until.min(other.credits_until),
            freezes_until: self.freezes_until.min(other.freezes_until),
            receipts_until: self.receipts_until.min(other.receipts_until),
        }
    }
}

pub(crate) struct MemoryQuotas {
    /// Each other voter's last word, and the last that is in the log.
    heard: BTreeMap<Addr, MemoryQuota>,
    logged: BTreeMap<Addr, MemoryQuota>,
    /// What this node held with each, when it last weighed that.
    shared: BTreeMap<Addr, Held>,
    /// What this node last told each.
    told: BTreeMap<Addr, MemoryQuota>,
    reviews: u64,
    /// This node's own [even part](MemoryQuota::even_part), when it last weighed its replicas.
    own_part: u64,
    /// The unarchived records of all its replicas, at that time.
    own_unarchived: u64,
    /// Of the nodes that are short of memory, this one included.
    restraints: BTreeMap<Addr, Restraint>,
}

impl MemoryQuotas {
    pub fn new(logged: BTreeMap<Addr, MemoryQuota>) -> MemoryQuotas {
        MemoryQuotas {
            heard: logged.clone(),
            logged,
            shared: BTreeMap::new(),
            told: BTreeMap::new(),
            reviews: 0,
            own_part: u64::MAX,
            own_unarchived: 0,
            restraints: BTreeMap::new(),
        }
    }

    /// What the memory of all its voters asks of a shard.
    #[inline]
    pub fn restraint(&self, roster: &Roster) -> Restraint {
        if self.restraints.is_empty() {
            return Restraint::NONE;
        }
        let restraints = roster.voters.iter().filter_map(|voter| self.restraints.get(&voter.addr));
        restraints.fold(Restraint::NONE, Restraint::and)
    }

    /// The records of history that every voter has room for in this shard, if its other shards hold as many.
    pub fn least_part(&self, roster: &Roster) -> u64 {
        let heard = roster.voters.iter().filter_map(|voter| self.heard.get(&voter.addr));
        heard.fold(self.own_part, |least, quota| least.min(quota.even_part))
    }

    /// The unarchived records at which its voters' memory will stop a shard that has `unarchived` now, if all their shards grow
    /// in proportion. It is only for showing.
    pub fn foreseen_limit(&self, roster: &Roster, unarchived: u64, env: &Env) -> u64 {
        let others = roster.voters.iter().filter_map(|voter| {
            let (held, quota) = self.shared.get(&voter.addr).zip(self.heard.get(&voter.addr))?;
            Some((held.unarchived, quota.unarchived, quota.even_part))
        });
        let own = (self.own_unarchived, env.config.limits.max_unarchived, self.own_part);
        others.chain([own]).fold(u64::MAX, |least, (held, quota, even_part)| {
            let share = unarchived.max(1) as f64 / held.max(unarchived).max(1) as f64;
            least.min(even_part.max((quota as f64 * share) as u64))
        })
    }

    /// That of this node, or of another voter.
    pub fn fullness(&self, node: &Addr) -> Fullness {
        self.restraints.get(node).map_or(Fullness::Roomy, |it| it.fullness)
    }

    pub fn hear(&mut self, from: &Addr, quota: MemoryQuota, env: &mut Env) {
        if self.shared.get(from).is_none_or(|held| held.replicas != quota.replicas) {
            return;
        }
        let numbers = |quota: &MemoryQuota| [quota.accounts, quota.unarchived, quota.even_part].into_iter();
        let is_near =
            |old: &MemoryQuota| numbers(old).zip(numbers(&quota)).all(|(a, b)| a.abs_diff(b) <= a / LOGGED_PRECISION);
        if !self.logged.get(from).is_some_and(is_near) {
            env.wal.append(&Record::MemoryQuota(from.clone(), quota));
            self.logged.insert(from.clone(), quota);
        }
        self.heard.insert(from.clone(), quota);
    }

    /// Compares what this node holds, in `all` and with each other voter, with the quota that there is for it.
    pub fn weigh(&mut self, all: Held, shared: &BTreeMap<&Addr, Held>, env: &Env) {
        self.own_part = all.quota(all, env).even_part;
        self.own_unarchived = all.unarchived;
        for (&voter, &held) in shared {
            let Some(before) = self.shared.get_mut(voter) else {
                self.shared.insert(voter.clone(), held);
                continue;
            };
            // A shard that goes takes no room with it, since its accounts may have been merged into one that stays.
            if let Some(quota) = self.heard.get_mut(voter).filter(|_| before.replicas < held.replicas) {
                quota.accounts = quota.accounts.saturating_add(held.accounts).saturating_sub(before.accounts);
                quota.unarchived = quota.unarchived.saturating_add(held.unarchived).saturating_sub(before.unarchived);
            }
            *before = held;
        }
        let others = shared.iter().filter_map(|(&voter, &held)| Some((voter, held, *self.heard.get(voter)?)));
        let nodes = others.chain([(&env.config.addr, all, all.quota(all, env))]);
        let restraints = nodes.map(|(node, held, quota)| (node, Restraint::of(held, quota)));
        self.restraints =
            restraints.filter(|(_, it)| *it != Restraint::NONE).map(|(node, it)| (node.clone(), it)).collect();
    }

    /// Forgets the nodes that have ceased to vote beside this one, and tells the others of this node's quota, if it has any limit.
    pub fn review(&mut self, all: Held, shared: &BTreeMap<&Addr, Held>, env: &mut Env) {
        for quotas in [&mut self.heard, &mut self.logged, &mut self.told] {
            quotas.retain(|node, _| shared.contains_key(node));
        }
        self.shared.retain(|node, _| shared.contains_key(node));
        if env.config.limits.max_accounts == u64::MAX && env.config.limits.max_unarchived == u64::MAX {
            return;
        }
        self.reviews += 1;
        for (&voter, held) in shared {
            let quota = held.quota(all, env);
            if self.told.insert(voter.clone(), quota) != Some(quota) || self.reviews.is_multiple_of(REVIEWS_PER_REPEAT)
            {
                env.output.send(voter, PeerMessage::MemoryQuota(quota));
            }
        }
    }

    /// The records that a checkpoint writes.
    pub fn restate(&self) -> impl Iterator<Item = Record> {
        self.logged.iter().map(|(node, &quota)| Record::MemoryQuota(node.clone(), quota))
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::{env::wal::Wal, testing};

    #[test]
    fn a_shard_that_comes_or_goes_takes_none_of_a_voters_quota() {
        let mut env = Env::new(testing::config("a"), testing::IDENTITY, None, Wal::new(0, 1), Duration::ZERO);
        let (mut quotas, voter) = (MemoryQuotas::new(BTreeMap::new()), Addr::from("b"));
        let refuses = |quotas: &mut MemoryQuotas, replicas, accounts, env: &Env| {
            let held = Held { replicas, accounts, unarchived: 0 };
            quotas.weigh(held, &BTreeMap::from([(&voter, held)]), env);
            quotas.fullness(&voter) > Fullness::Roomy
        };
        let quota = |replicas, accounts| MemoryQuota { replicas, accounts, unarchived: 1000, even_part: 100 };
        assert!(!refuses(&mut quotas, 1, 100, &env));
        quotas.hear(&voter, quota(1, 110), &mut env);

        // This node is the first to count a second shard, and the voter is the first to stop counting it.
        assert!(!refuses(&mut quotas, 2, 500, &env));
        quotas.hear(&voter, quota(1, 110), &mut env);
        assert!(!refuses(&mut quotas, 2, 509, &env) && refuses(&mut quotas, 2, 510, &env));

        // A merge holds the giver's accounts twice, and then drops the giver.
        assert!(refuses(&mut quotas, 2, 900, &env) && !refuses(&mut quotas, 1, 500, &env));
    }
}
