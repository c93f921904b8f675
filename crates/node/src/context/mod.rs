//! What all of a node's replicas share. A function that needs only the time, the log or the output takes an [`Env`].

pub(crate) mod archive;
pub(crate) mod lease;
mod pending;
mod placement_view;

use std::{collections::BTreeMap, time::Duration};

use ledger::{Absence, AccountId, Currency, GroupId, Key, Mark, Query, Shard};
use placement::NodeLoad;
use routing::{Calls, Target};
use wire::{Note, Op, PeerOp, TokenId};

use self::archive::Archive;
pub(crate) use self::pending::{
    CensusRpc, Check, HOLD_TIMEOUT, LeaderRpc, LongRead, PendingRequest, RPC_TIMEOUT, RpcTag, View,
};
use crate::{
    cluster::{gossip::Hints, overlay::Overlay, peers::Peers, rooms::Rooms},
    env::Env,
    flow::{
        batching::BatchTimer,
        budget::{Budget, CopyJob, Job, Priority},
        delay::QueueingDelay,
        intake::Intake,
        links::Links,
        pacing::Pacing,
        readers::Readers,
        waits::{Wait, Waits},
    },
    time::Clock,
};

pub(crate) struct Context {
    pub env: Env,
    pub hints: Hints,
    pub peers: Peers,
    pub clock: Clock,
    /// This node's open calls to other nodes.
    pub calls: Calls<RpcTag>,
    pub overlay: Overlay,
    pub archive: Archive,
    pub lease: lease::Leaseholder,
    pub load: NodeLoad,
    pub rooms: Rooms,
    pub batch_timer: BatchTimer,
    pub delay: QueueingDelay,
    pub intake: Intake,
    pub budget: Budget,
    pub links: Links,
    pub pacing: Pacing,
    pub readers: Readers<LongRead>,
    pub waits: Waits,
    /// The highest audit cut that this node has heard of. It spreads like a Lamport clock: see `audit::auditor`.
    pub cut: u64,
    /// Requests that a replica could not answer after all. They are dispatched again at the end of the turn.
    pub returned: Vec<PendingRequest>,
    /// The payees of receipts that leaders have taken over, on their way into the cache. Their shard may be out of reach.
    pub inherited_payees: BTreeMap<AccountId, Currency>,
    /// Other shards' accounts that followers have seen paid in this turn. Their node may lead next, with those shards away.
    pub paid_payees: Vec<(AccountId, Currency)>,
}

impl Context {
    /// How long a request may wait before this node sees it: in its caller's pause, and then in the node's queues.
    pub fn callers_wait(&self) -> Duration {
        self.pacing.longest_pause(self.env.now) + self.delay.standing()
    }

    /// Calls another node. `routing` finds it and retries, and the answer goes to whatever `tag` names.
    pub fn call(&mut self, op: PeerOp, target: Target, tag: RpcTag) {
        let now = self.env.now;
        self.calls.start(now, self.hints.routes(), Op::Peer(op), target, now + RPC_TIMEOUT, tag);
    }

    /// The group that owns this key, as far as the hints say.
    pub fn owner(&self, key: Key) -> Option<GroupId> {
        self.hints.routes().get(key).map(|route| route.marker.group)
    }

    /// A place for a request that must wait for this shard, unless too many do.
    pub fn wait_for(&mut self, shard: Option<GroupId>) -> Option<Wait> {
        self.waits.admit(shard, self.env.config.limits.open_requests)
    }

    /// Answers a query, or looks up a transfer's id or a refund's mark, reading the archive if need be.
    /// For a query, `shard` must be up to date.
    pub fn search(&mut self, query: Query, request: PendingRequest, shard: &Shard) {
        self.search_at_cost(query, request, shard);
    }

    /// The same, and returns the cost of a statement, in records.
    pub fn search_at_cost(&mut self, query: Query, request: PendingRequest, shard: &Shard) -> u32 {
        let known = match (query, request.findings().mark) {
            (Query::RefundMark { .. }, Mark::Absent(absence)) => absence,
            (Query::RefundMark { .. }, Mark::Found) => Absence::default(),
            _ => request.absence,
        };
        let mut cost = 0;
        match shard.search_at_cost(query, known, &mut cost) {
            Ok(progress) => self.archive.search(query, progress, request, &mut self.env),
            Err(_not_owner) => self.returned.push(request),
        }
        cost
    }

    /// Queues a read until the node has time for it. It is refused if its token's other reads keep it waiting too long.
    pub fn read_in_turn(&mut self, token: TokenId, read: LongRead) {
        self.readers.push(token, self.env.now + HOLD_TIMEOUT, read);
    }

    /// The number of records in a copy's next step, if its turn has come. `inflow` is its group's.
    pub fn next_step(&mut self, copy: &mut CopyJob, priority: Priority, inflow: u64) -> Option<u32> {
        self.take_slot(&mut copy.job, priority).then(|| copy.step_size(priority, inflow, &self.env.config.limits))
    }

    /// Whether a job's next step is due. If so, the budget counts it as taken.
    pub fn take_slot(&mut self, job: &mut Job, priority: Priority) -> bool {
        let is_due = job.is_due(&mut self.env);
        if is_due {
            self.budget.spend(job, priority, &self.delay, &mut self.env);
        }
        is_due
    }

    /// Logs a leader's decision and the reason for it, for operators.
    pub fn decided(&mut self, group: GroupId, reason: String) {
        let shard = self.hints.routes().spans().find(|(_, route)| route.marker.group == group).map(|(span, _)| span);
        self.env.output.note(Note::Decided { group, shard, reason });
    }
}
