//! Asks a few nodes for their capacity, on behalf of a split, a merge, a move or a repair.

use std::{collections::BTreeSet, time::Duration};

use placement::params::SURVEY_TIMEOUT;
use rand::Rng;
use routing::Target;
use wire::{Addr, Answer, NodeCapacity, PeerOp};

use crate::{
    context::{LeaderRpc, Network},
    env::Env,
    group::Group,
};

pub(crate) struct Survey {
    id: u64,
    started: Duration,
    asked: BTreeSet<Addr>,
    unanswered: usize,
    answers: Vec<NodeCapacity>,
}

impl Survey {
    /// Asks the group's own nodes, and these.
    pub fn of(others: Vec<Addr>, group: &Group, net: &mut Network) -> Survey {
        let own = group.consensus.roster().voters.iter().map(|voter| voter.addr.clone());
        let nodes: BTreeSet<Addr> = own.chain(others).collect();
        let survey = Survey {
            id: net.env.rng.random(),
            started: net.env.now,
            asked: nodes.clone(),
            unanswered: nodes.len(),
            answers: vec![],
        };
        for node in nodes {
            group.call(PeerOp::Capacity, Target::Node(node), LeaderRpc::Survey(survey.id), net);
        }
        survey
    }

    pub fn answered(&mut self, id: u64, answer: &Answer) {
        if id == self.id {
            self.unanswered -= 1;
            if let Answer::Capacity(capacity) = answer {
                self.answers.push((**capacity).clone());
            }
        }
    }

    /// The answers so far. None until every node has answered, or the slow ones have been given their time.
    pub fn answers(&self, env: &mut Env) -> Option<&[NodeCapacity]> {
        self.has_waited(SURVEY_TIMEOUT, env).then_some(&self.answers)
    }

    /// The nodes that have given no capacity so far.
    pub fn silent(&self) -> Vec<&Addr> {
        self.asked.iter().filter(|node| self.answers.iter().all(|answer| answer.addr != **node)).collect()
    }

    /// Whether every call has been answered, or has timed out.
    pub fn is_complete(&self) -> bool {
        self.unanswered == 0
    }

    /// Whether every node has answered, or `timeout` has passed.
    pub fn has_waited(&self, timeout: Duration, env: &mut Env) -> bool {
        self.unanswered == 0 || env.is_due(self.started + timeout)
    }

    /// Passes on a choice made from the answers so far, unless it is a failure that later answers could mend.
    pub fn conclude<T, E>(&self, choice: Result<T, E>) -> Option<Result<T, E>> {
        (choice.is_ok() || self.unanswered == 0).then_some(choice)
    }
}
