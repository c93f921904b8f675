//! How often one stream makes a delivery to one shard, and how large. Only speed depends on this.
//!
//! A delivery costs its receiver many times what a credit does, and a large merchant's shard would get one for every
//! receipt. So each sender keeps to its share of a rate that is the same at any size of cluster. That merchant's
//! receipts use the share up. The shard's other payees have a second share, so that they do not wait behind it.
//!
//! Letters are further apart still, since nobody waits for them: a stream writes about as many in a second among a hundred
//! shards as among twenty, and each holds as many receipts. That does not apply while callers wait for most of a queue's receipts.
//!
//! A shard that cannot keep up refuses deliveries, and a link that cannot makes them time out. Senders then limit their size,
//! as TCP does its congestion window, so that what they offer stays near what can be taken while their backlogs grow.

use std::time::Duration;

use ledger::AccountId;
use wire::Answer;

use super::timeouts::MAX_LETTER_INTERVAL;
use crate::config::Limits;

/// The deliveries a second that all senders together may make to a shard, from each of their two shares.
const MAX_RATE: u32 = 4_000;
/// The letters a second that one stream writes to all shards together.
const LETTER_RATE: u32 = 1_000;
/// A letter with so many receipts would gain little by waiting for more.
const FULL_LETTER: usize = 32;
/// A reminder outweighs so many receipts, and so many reminders are remembered. Two that are not outweighed end the gathering.
const REMINDER_WEIGHT: u8 = 3;
const MAX_REMINDERS: u8 = 4;
/// A sender may run this many deliveries ahead of a share, so that an ordinary receipt seldom waits.
const BURST: u32 = 3;
/// The most that a merchant can lead by in the vote, so that one who has closed for the day soon loses it.
const MAX_LEAD: u8 = 16;
/// Refusals shrink deliveries to no fewer receipts than this. The overhead of smaller ones would outweigh their credits.
const MIN_RECEIPTS: usize = 8;
/// A sender knows nothing of its link at first, and may have inherited a backlog. Its first round of deliveries is about 100 kB.
const FIRST_RECEIPTS: usize = 128;

#[derive(Default)]
pub(crate) struct DeliveryRate {
    /// A round after the last delivery. An earlier one would only wait for the same packet as a later one.
    next_round: Duration,
    /// Until when receipts that nobody waits for gather, and how many have since the last delivery.
    next_letter: Duration,
    gathered: usize,
    /// The weight of the latest reminders, less one for each receipt since.
    demand: u8,
    /// When each share will have been kept to, as in the generic cell rate algorithm.
    common_share: Duration,
    others_share: Duration,
    /// The payee of most receipts, if there is one, and its lead, by the Boyer-Moore majority vote.
    largest: Option<(AccountId, u8)>,
    /// Whether a receipt for any other payee waits.
    has_others: bool,
    /// The most receipts in a delivery. None until one has been answered.
    window: Option<usize>,
}

impl DeliveryRate {
    /// Takes note of a new receipt. Returns whether that may have brought the next delivery forward.
    pub fn count(&mut self, payee: AccountId) -> bool {
        let had_others = self.has_others;
        (self.gathered, self.demand) = (self.gathered + 1, self.demand.saturating_sub(1));
        self.has_others |= self.largest.is_none_or(|(largest, _)| largest != payee);
        self.largest = match self.largest {
            Some((largest, lead)) if largest == payee => Some((largest, MAX_LEAD.min(lead + 1))),
            Some((largest, lead @ 1..)) => Some((largest, lead - 1)),
            _ => Some((payee, 0)),
        };
        self.has_others != had_others || self.gathered == FULL_LETTER
    }

    pub fn reminded(&mut self) {
        self.demand = (self.demand + REMINDER_WEIGHT).min(MAX_REMINDERS * REMINDER_WEIGHT);
    }

    /// When the next delivery may be made, in a cluster of so many shards.
    pub fn due(&mut self, shards: usize, may_gather: bool) -> Duration {
        let due = self.share().saturating_sub(interval(shards) * BURST).max(self.next_round);
        let gathers = may_gather && self.gathered < FULL_LETTER && self.demand <= REMINDER_WEIGHT;
        if gathers { due.max(self.next_letter) } else { due }
    }

    pub fn delivered(&mut self, round: Duration, shards: usize, now: Duration) {
        let share = self.share();
        *share = now.max(*share) + interval(shards);
        (self.next_round, self.has_others) = (now + round, false);
        let gathering = (Duration::from_secs(shards as u64) / LETTER_RATE).min(MAX_LETTER_INTERVAL);
        (self.next_letter, self.gathered) = (now + gathering, 0);
    }

    /// Lets a call follow at once on the letters that it replaces, if its share allows.
    pub fn take_back(&mut self) {
        (self.next_round, self.has_others) = (Duration::ZERO, true);
    }

    pub fn max_receipts(&self, limits: &Limits) -> usize {
        limits.delivery_receipts.min(self.window.unwrap_or(FIRST_RECEIPTS))
    }

    /// Takes the answer to a delivery of so many receipts.
    pub fn answered(&mut self, receipts: usize, answer: &Answer) {
        match answer {
            Answer::Retry(_) => self.window = Some(MIN_RECEIPTS.max(receipts / 2)),
            Answer::Delivered(_) => {
                self.window = Some(self.window.unwrap_or(FIRST_RECEIPTS).max(receipts + receipts / 4))
            }
            _ => {}
        }
    }

    /// The one that the next delivery is taken from.
    fn share(&mut self) -> &mut Duration {
        let may_choose = self.has_others && self.others_share < self.common_share;
        if may_choose { &mut self.others_share } else { &mut self.common_share }
    }
}

fn interval(shards: usize) -> Duration {
    Duration::from_secs(shards as u64) / MAX_RATE
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn another_payee_does_not_wait_behind_a_merchant_who_has_used_up_the_rate() {
        let (mut rate, shards, now) = (DeliveryRate::default(), 400, Duration::ZERO);
        for _ in 0..4 * BURST {
            rate.count(1.into());
            rate.delivered(Duration::ZERO, shards, now);
        }
        rate.count(1.into());
        assert!(rate.due(shards, false) > now);
        rate.count(2.into());
        assert_eq!(rate.due(shards, false), now);
    }
}
