//! Finds out whether every key's group is whole, so that any one machine may be taken away.
//!
//! **Invariant:** a caller is told yes only if every voter and scribe of every group has spoken since that caller asked. Anything else,
//! silence included, is a no. Routes say only whom to ask.
//!
//! The census of a prefix first judges the shard of its lowest key, by the [`evidence`] of that shard's voters. The rest of the
//! prefix is tiled by the siblings of that shard and of its ancestors, and each of those is left to its own first leader. So the
//! calls form a binomial tree, and a node makes no more for a shard than that shard's prefix has bits. Callers who ask during
//! one round share the next.
//!
//! In a large cluster some shard is always in an election, a seal or a change of roster. So a shard that falls short is judged
//! afresh for a while, and the others are not asked again.

mod evidence;

use std::{collections::BTreeMap, time::Duration};

use ledger::{Handoff, Prefix};
use routing::Target;
use wire::{Addr, AdminOp, Answer, Claim, NodeStatus, Op, PeerOp, Unavailable};

use self::evidence::{Evidence, Verdict};
use super::timeouts::{CENSUS_TIMEOUT, MIN_CENSUS_INTERVAL, VOTER_TIMEOUT};
use crate::{
    context::{CensusRpc, Network, RpcTag},
    env::output::Caller,
};

/// A round judges its first shard again until it is this old. A seal, or a transfer of the lead, takes a few commits.
const SETTLE_TIMEOUT: Duration = Duration::from_millis(400);
const RETRY_INTERVAL: Duration = Duration::from_millis(50);
/// The callers that may wait for one round. Each node of a cluster may be among them.
const MAX_WAITING: usize = 4096;

type Waiter = (Caller, Option<Claim>);

#[derive(Default)]
pub(crate) struct Census {
    prefixes: BTreeMap<Prefix, Rounds>,
    last_round: u64,
}

#[derive(Default)]
struct Rounds {
    current: Option<Round>,
    waiting: Vec<Waiter>,
    next_start: Duration,
}

struct Round {
    /// Each attempt at the first shard has its own, so that the answers to an earlier one are dropped.
    id: u64,
    began: Duration,
    prefix: Prefix,
    callers: Vec<Waiter>,
    step: Step,
}

enum Step {
    /// The first shard is to be judged at this time.
    Due(Duration),
    /// The first shard is being judged, and so many calls about it are open.
    FirstShard { evidence: Evidence, calls: usize },
    /// That shard is whole, and so many other parts of the prefix have yet to be found whole.
    Rest { parts: usize },
}

impl Census {
    /// Whether no round is under way or due.
    pub fn is_idle(&self) -> bool {
        self.prefixes.values().all(|rounds| rounds.current.is_none() && rounds.waiting.is_empty())
    }

    pub fn request(&mut self, prefix: Prefix, caller: Caller, claim: Option<Claim>, net: &mut Network) {
        let rounds = self.prefixes.entry(prefix).or_default();
        if rounds.waiting.len() >= MAX_WAITING {
            return net.env.output.answer(caller, Answer::Retry(Unavailable::Crowded));
        }
        rounds.waiting.push((caller, claim));
        self.tick(net);
    }

    /// Starts the rounds and the attempts that are due.
    pub fn tick(&mut self, net: &mut Network) {
        let now = net.env.now;
        self.prefixes.retain(|&prefix, rounds| {
            if rounds.current.is_none() && now >= rounds.next_start {
                if rounds.waiting.is_empty() {
                    return false;
                }
                // The rounds of any other prefix are paced by those that ask for them.
                if prefix == Prefix::ROOT {
                    rounds.next_start = now + MIN_CENSUS_INTERVAL;
                }
                let callers = std::mem::take(&mut rounds.waiting);
                rounds.current = Some(Round { id: 0, began: now, prefix, callers, step: Step::Due(now) });
            }
            if let Some(round) = rounds.current.take_if(|round| matches!(round.step, Step::Due(time) if time <= now)) {
                self.last_round += 1;
                let step = Step::FirstShard { evidence: Evidence::default(), calls: 0 };
                rounds.current = Round { id: self.last_round, step, ..round }.advance(net);
            }
            true
        });
    }

    pub fn answered(&mut self, id: u64, rpc: CensusRpc, answer: Answer, net: &mut Network) {
        let is_asker = |rounds: &&mut Rounds| rounds.current.as_ref().is_some_and(|round| round.id == id);
        if let Some(rounds) = self.prefixes.values_mut().find(is_asker) {
            rounds.current = rounds.current.take().and_then(|round| round.answered(rpc, answer, net));
            self.tick(net);
        }
    }
}

/// Each method returns the round, unless it has ended.
impl Round {
    fn answered(mut self, rpc: CensusRpc, answer: Answer, net: &mut Network) -> Option<Round> {
        match (&mut self.step, rpc) {
            (Step::Rest { parts }, CensusRpc::Part) if answer == Answer::Whole(true) => *parts -= 1,
            (_, CensusRpc::Part) => return self.end(false, net),
            (Step::Due(_) | Step::Rest { .. }, _) => {}
            (Step::FirstShard { evidence, calls }, rpc) => {
                *calls -= 1;
                match (rpc, answer) {
                    (CensusRpc::Status, Answer::Status(status)) => evidence.add_status(*status),
                    (CensusRpc::Status, Answer::StatusAndFacts(status, facts)) => {
                        evidence.add_status(NodeStatus { facts: *facts, ..*status })
                    }
                    (CensusRpc::Scribing(place), Answer::Scribing(scribing)) => evidence.add_scribing(place, *scribing),
                    (CensusRpc::Receiver(group), Answer::ReceiverRoster(Some(roster))) => {
                        evidence.add_receiver(group, *roster)
                    }
                    _ => {}
                }
            }
        }
        self.advance(net)
    }

    fn advance(mut self, net: &mut Network) -> Option<Round> {
        if let Step::FirstShard { evidence, calls } = &mut self.step {
            match evidence.judge(self.prefix, net.hints.routes(), net.env.replicas().into()) {
                Verdict::Short => return self.fall_short(net),
                Verdict::Open { nodes, giver } => {
                    *calls += nodes.len() + usize::from(giver.is_some());
                    nodes.into_iter().for_each(|node| {
                        call(self.id, node, Op::Admin(AdminOp::StatusAndFacts), CensusRpc::Status, net)
                    });
                    giver.into_iter().for_each(|(node, split)| ask_for_receiver(self.id, node, split, net));
                }
                Verdict::OpenOnScribes(nodes) => {
                    *calls += nodes.len();
                    for node in nodes {
                        let rpc = CensusRpc::Scribing(evidence.ask_about_scribes(node.clone()));
                        call(self.id, node, Op::Admin(AdminOp::Scribing), rpc, net)
                    }
                }
                Verdict::Whole { rest } => {
                    self.step = Step::Rest { parts: rest.len() };
                    rest.into_iter().for_each(|part| ask(part, RpcTag::Census(self.id, CensusRpc::Part), net));
                }
            }
        }
        match self.step {
            Step::FirstShard { calls: 0, .. } => self.fall_short(net),
            Step::Rest { parts: 0 } => self.end(true, net),
            _ => Some(self),
        }
    }

    fn fall_short(self, net: &mut Network) -> Option<Round> {
        let retry = net.env.now + RETRY_INTERVAL;
        if retry > self.began + SETTLE_TIMEOUT {
            self.end(false, net)
        } else {
            Some(Round { step: Step::Due(retry), ..self })
        }
    }

    fn end(self, is_whole: bool, net: &mut Network) -> Option<Round> {
        self.callers.into_iter().for_each(|(caller, _claim)| net.env.output.answer(caller, Answer::Whole(is_whole)));
        None
    }
}

/// Asks for the census of a prefix. The overlay keeps its taker from gaining every other node as a peer.
pub(crate) fn ask(prefix: Prefix, tag: RpcTag, net: &mut Network) {
    let (op, target) = (Op::Peer(PeerOp::Census(prefix)), Target::Node(taker(prefix, net)));
    let call = net.calls.start_direct(net.env.now, net.hints.routes(), op, target, net.env.now + CENSUS_TIMEOUT, tag);
    net.overlay.carry(call);
}

/// The node that takes the census of a prefix: the leader of its lowest key, or else this one. Any node would find the same.
fn taker(prefix: Prefix, net: &Network) -> Addr {
    let leader = net.hints.routes().get(prefix.first()).and_then(|route| route.leader());
    let record = leader.and_then(|leader| net.hints.node_records().get(&leader.addr));
    record.map_or(&net.env.config.addr, |it| &it.addr).clone()
}

fn ask_for_receiver(round: u64, giver: Addr, split: Handoff, net: &mut Network) {
    call(
        round,
        giver,
        Op::Admin(AdminOp::ReceiverRoster(Box::new(split))),
        CensusRpc::Receiver(split.receiving_group()),
        net,
    );
}

fn call(round: u64, node: Addr, op: Op, rpc: CensusRpc, net: &mut Network) {
    let deadline = net.env.now + VOTER_TIMEOUT;
    let (target, tag) = (Target::Node(node), RpcTag::Census(round, rpc));
    net.calls.start_direct(net.env.now, net.hints.routes(), op, target, deadline, tag);
}
