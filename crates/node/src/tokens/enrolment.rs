//! How a node comes to know that it has missed no revocation.
//!
//! **Invariant:** a node accepts tokens only while it is *enrolled*, and an enrolled node either has every confirmed
//! revocation, or was named as unconfirmed in that revocation's answer.
//!
//! Every run starts unenrolled, whatever its folder says. It enrols with a quorum of any one shard's voters. Each of them
//! first syncs the node's record, and only then shows which nodes and tokens it knows, and the node takes all of those.
//! A revocation is confirmed by a quorum of every shard's voters, so one voter is in both quorums. Either that voter had
//! the revocation first, and has passed it on, or it had the record first, and has told the revoker to ask this node.
//!
//! Only a vouched replica counts, since any other may be on an old copy of its folder. So nodes that are as stale as each
//! other never enrol each other. The calls have ids that are random for each run, so no answer to an earlier run counts.
//! Revokers pass over a node that is released or removed, so its enrolment ends there.

use std::{collections::BTreeMap, time::Duration};

use ledger::Key;
use rand::{Rng, seq::IteratorRandom};
use routing::Target;
use wire::{
    Addr, AdminOp, Answer, NodeRecord, NodeStatus, Op, Order, PeerOp, ReplicaStatus, Roster, Stage, TokensVersion,
};

use super::timeouts::{DRAW_INTERVAL, ENROLMENT_INTERVAL};
use crate::{
    Tokens,
    cluster::gossip::Hints,
    context::{NetworkMut, RPC_TIMEOUT, RpcTag},
    env::{Env, output::Caller},
    group::Groups,
};

/// A list of more nodes' records than this is fetched only from a voter that has shown a vouched replica. After a power cut
/// none has, and every node would fetch the list many times a second.
const MAX_CHEAP_RECORDS: usize = 32;

pub(crate) enum Enrolment {
    /// The node has no credentials, and asks nobody for a token.
    Needless,
    Asking(Asking),
    Done,
}

#[derive(Default)]
pub(crate) struct Asking {
    rounds: u32,
    next_round: Duration,
    /// The key of the other shard that it asks, and when it draws another.
    drawn: u64,
    next_draw: Duration,
    voters: BTreeMap<Addr, Voter>,
}

#[derive(Default)]
struct Voter {
    /// The record of this node that it is being asked to keep, while a call to it is open.
    offered: Option<NodeRecord>,
    /// Whether that call only asks if it has a vouched replica.
    is_screened: bool,
    /// That of its latest packet.
    heard: TokensVersion,
    /// Its tokens and its vouched replicas, as they were at some time after it had synced the record.
    shown: Option<(TokensVersion, Vec<ReplicaStatus>)>,
}

impl Enrolment {
    /// Call it for each packet, before the packet's messages.
    pub fn hear(&mut self, from: &Addr, version: TokensVersion) {
        if let Enrolment::Asking(asking) = self
            && let Some(voter) = asking.voters.get_mut(from)
        {
            voter.heard = version;
        }
    }

    /// Whether this node may go by the tokens that it knows.
    pub fn is_enrolled(&self) -> bool {
        !matches!(self, Enrolment::Asking(_))
    }

    pub fn has_credentials(&self) -> bool {
        !matches!(self, Enrolment::Needless)
    }

    /// It must run before the node puts its record back in service.
    pub fn end_if_lapsed(&mut self, hints: &Hints, env: &Env) {
        if self.has_credentials() && !hints.intent(&env.config.addr).is_on() {
            *self = Enrolment::Asking(Asking::default());
        }
    }

    pub fn enrol(&mut self, tokens: &Tokens, groups: &impl Groups, net: &mut NetworkMut) {
        let Enrolment::Asking(asking) = self else { return };
        if net.hints.refuses_replicas() || net.env.cluster_config.is_none() {
            return;
        }
        let shown = asking.voters.values().filter_map(|voter| voter.shown.as_ref());
        let replicas = shown.filter(|(version, _)| tokens.includes(*version)).flat_map(|(_, replicas)| replicas);
        if support(replicas) >= Support::Majority {
            *self = Enrolment::Done;
        } else if net.env.now >= asking.next_round {
            asking.rounds = asking.rounds.saturating_add(1);
            let nodes = net.hints.node_records().len();
            let pause = ENROLMENT_INTERVAL[0].saturating_mul(asking.rounds).min(ENROLMENT_INTERVAL[1]);
            asking.next_round = net.env.now + pause;
            // Each other shard that is asked costs three connections.
            if nodes <= MAX_CHEAP_RECORDS || net.env.now >= asking.next_draw {
                (asking.drawn, asking.next_draw) = (net.env.rng.random(), net.env.now + DRAW_INTERVAL);
            } else if groups.all().all(|group| group.consensus.leader().is_none())
                && net.hints.routes().get(Key(asking.drawn)).is_none_or(|route| route.leader().is_none())
            {
                // Shards that have elected nobody since a power cut have no vouched replica to show.
                return;
            }
            net.hints.introduce(net.env);
            let record = net.hints.node_records()[&net.env.config.addr].clone();

            let rosters = draw_rosters(groups, Key(asking.drawn), net.hints, net.env);
            for addr in rosters.into_iter().flat_map(|it| it.voters).map(|voter| voter.addr) {
                let voter = asking.voters.entry(addr.clone()).or_default();
                if voter.offered.is_none() {
                    voter.offered = Some(record.clone());
                    voter.is_screened = nodes > MAX_CHEAP_RECORDS;
                    ask(addr, if voter.is_screened { Op::Admin(AdminOp::Status) } else { keep(&record) }, net);
                }
            }
        }
    }

    /// Each voter is asked three things in turn: to keep this node's record, for its records, and for its status.
    pub fn heard_from_voter(&mut self, addr: Addr, answer: Answer, tokens: &Tokens, net: &mut NetworkMut) {
        let Enrolment::Asking(asking) = self else { return };
        let Some(voter) = asking.voters.get_mut(&addr) else { return };
        let is_screened = std::mem::take(&mut voter.is_screened);
        match answer {
            Answer::Status(status) if is_screened => {
                if let Some(record) = voter.offered.as_ref().filter(|_| !vouched_replicas(*status).is_empty()) {
                    return ask(addr, keep(record), net);
                }
            }
            Answer::Done | Answer::Conflict(_) => return ask(addr, Op::Admin(AdminOp::NodeRecords), net),
            Answer::NodeRecords(records) => {
                // It may have a later record, which says that this node is off.
                let is_kept = voter.offered.as_ref().is_some_and(|offered| records.contains(offered));
                records.into_iter().for_each(|record| net.hints.adopt_node_record(record, net.env));
                if is_kept {
                    return ask(addr, Op::Admin(AdminOp::Status), net);
                }
            }
            Answer::Status(status) => {
                let version = if addr == net.env.config.addr { tokens.version() } else { voter.heard };
                voter.shown = Some((version, vouched_replicas(*status)));
            }
            _ => {}
        }
        voter.offered = None;
    }
}

/// Other nodes that enrol with this one, each with the log write that holds its record.
#[derive(Default)]
pub(crate) struct Enrollers(Vec<(u64, Caller)>);

impl Enrollers {
    pub fn keep(&mut self, caller: Caller, order: Order, net: &mut NetworkMut) {
        let Order::Node(record) = order else {
            return net.env.output.answer(caller, Answer::Invalid("only a node's record can be kept".into()));
        };
        net.hints.adopt_node_record(record, net.env);
        self.0.push((net.env.wal.latest(), caller));
    }

    pub fn answer_synced(&mut self, env: &mut Env) {
        for (_, caller) in self.0.extract_if(.., |(write, _)| env.wal.is_synced(*write)) {
            env.output.answer(caller, Answer::Done);
        }
    }
}

fn keep(record: &NodeRecord) -> Op {
    Op::Peer(PeerOp::Keep(Box::new(Order::Node(record.clone()))))
}

fn ask(voter: Addr, op: Op, net: &mut NetworkMut) {
    let (now, tag) = (net.env.now, RpcTag::Enrolment(voter.clone()));
    net.calls.start_direct(now, net.hints.routes(), op, Target::Node(voter), now + RPC_TIMEOUT, tag);
}

/// The rosters whose voters are asked in one round: that of one of this node's own shards, and that of this key's.
pub(crate) fn draw_rosters(groups: &impl Groups, other: Key, hints: &Hints, env: &mut Env) -> Vec<Roster> {
    // A shard that this node leads has a quorum, and must not wait for a lucky draw among those that have none.
    let leads = groups.with_lead(true).next().is_some();
    let own = groups.with_lead(leads).choose(&mut env.rng).map(|group| group.consensus.roster());
    let any = hints.routes().get(other).map(|route| &route.roster);
    own.into_iter().chain(any).cloned().collect()
}

/// Leaves out the giver of a sealed merge. It serves no key, so a revocation is confirmed without it.
pub(crate) fn vouched_replicas(status: NodeStatus) -> Vec<ReplicaStatus> {
    let has_given_all =
        |it: &ReplicaStatus| it.handoff.is_some_and(|(handoff, stage)| !handoff.is_split() && stage >= Stage::Sealed);
    let counts = |it: &ReplicaStatus| it.vouched && (it.marker.is_some() || it.leads_a_load()) && !has_given_all(it);
    status.replicas.into_iter().filter(counts).collect()
}

/// How many of a shard's voters have answered.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Support {
    Minority,
    Majority,
    /// As much as a payment needs, such as every voter.
    Backed,
}

/// The most that some of these replicas are of a roster that they all have.
pub(crate) fn support<'a>(replicas: impl Iterator<Item = &'a ReplicaStatus>) -> Support {
    let replicas = BTreeMap::from_iter(replicas.map(|replica| (replica.replica, &replica.roster)));
    let support_of = |roster: &&Roster| {
        let has_answered = |voter| replicas.get(&voter) == Some(roster);
        match roster.is_quorum(has_answered) {
            true if roster.voters.iter().all(|voter| has_answered(voter.replica)) => Support::Backed,
            true => Support::Majority,
            false => Support::Minority,
        }
    };
    replicas.values().map(support_of).max().unwrap_or(Support::Minority)
}
