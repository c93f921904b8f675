//! What a *routed* client knows of the nodes. As in the packages in `clients/`, it learns only from the headers of answers, sends a
//! call to its leader if it has an idle connection there, and tries any other node with an empty batch, the *greeting*.
//!
//! It gives up a quiet node only if another has just served, and that one has said nothing since, not even a pulse.

use std::time::Duration;

use client::Ask;
use ledger::{Key, Prefix, Query};
use rand::{rngs::SmallRng, seq::IteratorRandom};

use super::responses::Directions;

/// For how long a node may be quiet before it is doubted, and then again before it is given up.
pub const PATIENCE: Duration = Duration::from_millis(60);
const WITNESS_POLL: Duration = Duration::from_millis(10);

/// So many nodes are asked whether they serve when one is quiet, and no more while so many greetings are unanswered.
pub const WITNESSES: usize = 2;
pub const MAX_GREETINGS: usize = 4;

/// For how long a node that has failed is not tried again.
const REST: Duration = Duration::from_secs(10);

/// The longest for which a slow greeting puts doubts off.
const MAX_CALM: Duration = Duration::from_secs(1);

/// A leader is greeted if two calls have missed theirs within this time.
const MAX_GAP: Duration = Duration::from_secs(5);

pub struct Guide {
    /// Longest first.
    leaders: Vec<(Prefix, u32)>,
    pub contacts: Vec<Contact>,
    last_miss: Option<Duration>,
    /// It doubts no node until then.
    calm_until: Duration,
}

#[derive(Clone, Default)]
pub struct Contact {
    id: Option<u32>,
    heard: Duration,
    served: Duration,
    rests_until: Duration,
    pub is_greeted: bool,
}

/// How far a request has got in doubting its node.
#[derive(Clone, Copy)]
pub struct Doubt {
    /// When it was sent, or else when it began to look for a witness.
    pub since: Duration,
    stage: Stage,
}

#[derive(Clone, Copy)]
enum Stage {
    Trusting,
    AwaitsWitness,
    AwaitsNode,
}

impl Doubt {
    pub fn new(since: Duration) -> Doubt {
        Doubt { since, stage: Stage::Trusting }
    }
}

#[derive(Debug, PartialEq)]
pub enum Step {
    Wait,
    GreetWitnesses,
    GiveUp,
}

impl Guide {
    pub fn new(nodes: usize) -> Guide {
        Guide {
            leaders: Vec::new(),
            contacts: vec![Contact::default(); nodes],
            last_miss: None,
            calm_until: Duration::ZERO,
        }
    }

    pub fn leader(&self, ask: &Ask) -> Option<usize> {
        let key = key_of(ask)?;
        self.node_with(self.leaders.iter().find(|(prefix, _)| prefix.contains(key))?.1)
    }

    fn node_with(&self, id: u32) -> Option<usize> {
        self.contacts.iter().position(|contact| contact.id == Some(id))
    }

    pub fn is_resting(&self, now: Duration, node: usize) -> bool {
        now < self.contacts[node].rests_until
    }

    pub fn rest(&mut self, now: Duration, node: usize) {
        self.contacts[node].rests_until = now + REST;
    }

    pub fn greetings(&self) -> usize {
        self.contacts.iter().filter(|contact| contact.is_greeted).count()
    }

    /// Takes in what a node has said. Gives a node that is worth greeting, if the call has missed its leader.
    pub fn hear(&mut self, now: Duration, node: usize, said: Directions, rng: &mut SmallRng) -> Option<usize> {
        let contact = &mut self.contacts[node];
        (contact.heard, contact.id) = (now, said.node.or(contact.id));
        if said.is_success {
            (contact.served, contact.rests_until) = (now, Duration::ZERO);
        }
        let (id, prefix) = said.leader?;
        self.leaders.retain(|&(other, _)| !prefix.covers(other));
        self.leaders.insert(self.leaders.partition_point(|(other, _)| other.depth() > prefix.depth()), (prefix, id));
        self.last_miss.replace(now).filter(|&before| now < before + MAX_GAP && self.greetings() == 0)?;
        let strangers = (0..self.contacts.len()).filter(|&node| self.contacts[node].id.is_none());
        let candidate = self.node_with(id).or_else(|| strangers.filter(|&it| !self.is_resting(now, it)).choose(rng));
        candidate.filter(|&node| !self.is_resting(now, node))
    }

    /// A slow greeting shows a stall that is not one node's. The backlog may last as long again.
    pub fn note_greeting(&mut self, now: Duration, took: Duration) {
        if took > PATIENCE {
            self.calm_until = self.calm_until.max(now + took.min(MAX_CALM));
        }
    }

    /// What a request that has had no pulse from `node` does now, and when it looks again.
    pub fn review(&self, now: Duration, node: usize, doubt: &mut Doubt) -> (Step, Duration) {
        let due = self.contacts[node].heard.max(self.calm_until.saturating_sub(PATIENCE)) + PATIENCE;
        let has_witness = self.contacts.iter().any(|contact| contact.served > doubt.since);
        let (stage, step, next) = match doubt.stage {
            Stage::Trusting if now < due => (Stage::Trusting, Step::Wait, due),
            Stage::AwaitsWitness | Stage::AwaitsNode if doubt.since < due => (Stage::Trusting, Step::Wait, due),
            Stage::AwaitsWitness if has_witness => (Stage::AwaitsNode, Step::Wait, now + PATIENCE),
            Stage::AwaitsWitness if now < doubt.since + PATIENCE => (doubt.stage, Step::Wait, now + WITNESS_POLL),
            Stage::Trusting | Stage::AwaitsWitness => {
                doubt.since = now;
                (Stage::AwaitsWitness, Step::GreetWitnesses, now + WITNESS_POLL)
            }
            Stage::AwaitsNode => (doubt.stage, Step::GiveUp, now + PATIENCE),
        };
        doubt.stage = stage;
        (step, next)
    }
}

fn key_of(ask: &Ask) -> Option<Key> {
    let account = match *ask {
        Ask::Read(account) | Ask::ReleaseHold(account, _) | Ask::Search(Query::Outcome { payer: account, .. }) => {
            account
        }
        Ask::Hold(hold) => hold.account,
        _ => ask.payment()?.0.from,
    };
    Some(account.key())
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;

    const MS: Duration = Duration::from_millis(1);

    fn says(guide: &mut Guide, now: Duration, node: usize, leader: Option<(u32, &str)>) -> Option<usize> {
        let leader = leader.map(|(id, prefix)| (id, prefix.parse().unwrap()));
        let said = Directions { node: Some(100 + node as u32), leader, is_success: true };
        guide.hear(now, node, said, &mut SmallRng::seed_from_u64(1))
    }

    /// When a request to node 0 gives it up, within a second, if node 1 answers each greeting after so many milliseconds.
    fn gives_up_after(delay: u32) -> Option<Duration> {
        let (mut guide, mut doubt, mut due, mut greeted) = (Guide::new(2), Doubt::new(MS), MS + PATIENCE, None);
        (0..1000).map(|step| step * MS).find(|&now| {
            if greeted.take_if(|since| now == *since + delay * MS).is_some() {
                guide.note_greeting(now, delay * MS);
                says(&mut guide, now, 1, None);
            }
            let mut step = Step::Wait;
            if now >= due {
                (step, due) = guide.review(now, 0, &mut doubt);
            }
            greeted = greeted.or((step == Step::GreetWitnesses).then_some(now));
            step == Step::GiveUp
        })
    }

    #[test]
    fn a_node_is_given_up_only_if_another_is_prompt() {
        assert_eq!([1, 100, 5000].map(gives_up_after), [Some(131 * MS), None, None]);
    }

    #[test]
    fn leaders_follow_splits_and_merges() {
        // Its key begins with 11.
        let (mut guide, read) = (Guide::new(2), Ask::Read(1001.into()));
        assert_eq!([0; 2].map(|node| says(&mut guide, MS, node, Some((101, "1")))), [None, Some(1)]);
        assert_eq!(guide.leader(&read), None);
        for (node, id, prefix, leader) in [(1, 101, "1", 1), (1, 100, "11", 0), (0, 101, "10", 0), (0, 101, "", 1)] {
            says(&mut guide, MS, node, Some((id, prefix)));
            assert_eq!(guide.leader(&read), Some(leader), "{prefix}");
        }
    }
}
