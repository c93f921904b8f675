//! Keeps a busy relay linked to every node of a small cluster. A handoff's calls then find the link to their new leader open,
//! and do not add its handshake to their wait for the seal.
//!
//! It asks each node a question now and then, which also finds a link that has died while idle.

use std::time::{Duration, Instant};

use client::Ask;
use wire::{Addr, Intent, NodeRecord};

/// First attempts for further leaders cross the overlay, so that a node's packets do not grow with the cluster.
pub const MAX_LINKS: usize = 32;

/// A question is given up after this long, so a node that is down is dialled only a few times for each.
pub const QUESTION_TIMEOUT: Duration = Duration::from_millis(100);

/// Rounds of questions are this far apart, and have so many calls between them. A relay with fewer would seldom gain.
const INTERVAL: Duration = Duration::from_secs(2);
const MIN_CALLS: usize = 200;

pub struct LinksAhead {
    own: Addr,
    /// Those that may be given a shard, unless they are too many.
    others: Vec<Addr>,
    /// Since the last round.
    pub calls: usize,
    due: Instant,
}

impl LinksAhead {
    pub fn new(own: Addr, now: Instant) -> LinksAhead {
        LinksAhead { own, others: Vec::new(), calls: 0, due: now }
    }

    /// Those that are due. The records of nodes that one brings are for [`LinksAhead::hear`].
    pub fn questions(&mut self, now: Instant) -> Vec<Ask> {
        if now < self.due {
            return Vec::new();
        }
        self.due = now + INTERVAL;
        if std::mem::take(&mut self.calls) < MIN_CALLS {
            return Vec::new();
        }
        let greetings = self.others.drain(..).map(|node| Ask::Routes(Some(node)));
        greetings.chain([Ask::NodeRecordsAt(self.own.clone())]).collect()
    }

    pub fn hear(&mut self, records: Vec<NodeRecord>) {
        // A large cluster's list is long, and of no use, so it is read more seldom.
        self.due += INTERVAL * (records.len() / MAX_LINKS) as u32;
        let serving = records.into_iter().filter(|record| record.intent == Intent::Serve && record.addr != self.own);
        self.others = serving.map(|record| record.addr).collect();
        if self.others.len() >= MAX_LINKS {
            self.others.clear();
        }
    }
}

#[cfg(test)]
mod tests {
    use wire::{FailureDomain, Formats};

    use super::*;

    /// Node 1 has been released.
    fn records(count: usize) -> Vec<NodeRecord> {
        let record = |number: usize| NodeRecord {
            addr: number.to_string().as_str().into(),
            version: 1,
            intent: if number == 1 { Intent::Released } else { Intent::Serve },
            name: "n".into(),
            domain: FailureDomain::new("m", None),
            formats: Formats::OF_THIS_BUILD,
        };
        (0..count).map(record).collect()
    }

    fn asked_by_node_0(nodes: usize, calls: usize) -> Vec<Ask> {
        let now = Instant::now();
        let mut ahead = LinksAhead::new("0".into(), now);
        ahead.hear(records(nodes));
        ahead.calls = calls;
        ahead.questions(now + 10 * INTERVAL)
    }

    #[test]
    fn only_a_busy_relay_of_a_small_cluster_asks_the_nodes_that_serve() {
        let own = Ask::NodeRecordsAt("0".into());
        assert_eq!(asked_by_node_0(3, MIN_CALLS), [Ask::Routes(Some("2".into())), own.clone()]);
        assert_eq!(asked_by_node_0(2 * MAX_LINKS, MIN_CALLS), [own]);
        assert_eq!(asked_by_node_0(3, MIN_CALLS - 1), []);
    }
}
