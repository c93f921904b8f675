//! What all of a node's replicas share. A function that needs only the time, the log or the output takes an [`Env`].

pub(crate) mod archive;
pub(crate) mod errands;
pub(crate) mod lease;
pub(crate) mod network;
mod peer_clocks;
mod pending;
mod placing;
mod proofs;
pub(crate) mod rebuilds;
pub(crate) mod returns;
mod scouts;
mod stopwatches;
mod timeouts;

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use ledger::{Absence, AccountId, Currency, GroupId, Mark, Query, Shard};
use placement::{NodeLoad, Peers as _};
use routing::Calls;
use wire::{Addr, Condition, TokenId};

use self::archive::Archive;
pub(crate) use self::{
    network::{Network, NetworkMut, network},
    pending::{Check, LeaderRpc, LongRead, PendingRequest, Question, RpcTag, Ticket, TokenPut, Topic, View},
    placing::Placing,
    timeouts::{PENDING_TIMEOUT, RESULT_TTL, RPC_TIMEOUT},
};
use crate::{
    cluster::{gossip::Hints, overlay::Overlay, peers::Peers, quotas::MemoryQuotas},
    env::Env,
    flow::{
        batching::BatchTimer,
        budget::Budget,
        delay::QueueingDelay,
        intake::Intake,
        links::CopyLinks,
        log_pace::LogPace,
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
    pub rebuilds: rebuilds::Rebuilds,
    pub returns: returns::Returns,
    pub load: NodeLoad,
    pub quotas: MemoryQuotas,
    pub batch_timer: BatchTimer,
    pub delay: QueueingDelay,
    pub intake: Intake,
    pub budget: Budget,
    pub links: CopyLinks,
    pub log_pace: LogPace,
    pub pacing: Pacing,
    pub readers: Readers<LongRead>,
    pub waits: Waits,
    /// The highest audit cut that this node has heard of. It spreads like a Lamport clock: see `audit::auditor`.
    pub cut: u64,
    /// Requests that a replica could not answer after all. They are dispatched again at the end of the turn.
    pub returned: Vec<PendingRequest>,
    pub seen_payees: SeenPayees,
}

/// The payees that replicas have met in their logs, for `payments::payees` to cache.
#[derive(Default)]
pub(crate) struct SeenPayees {
    /// The payees of receipts that leaders have taken over, on their way into the cache. Their shard may be out of reach.
    pub inherited: BTreeMap<AccountId, Currency>,
    /// Other shards' accounts that followers have seen paid in this turn. Their node may lead next, with those shards away.
    pub paid: Vec<(AccountId, Currency)>,
    /// Payees that have just had to be checked, for `receipts::sender`. One that is so seldom paid is likely to be waited for.
    pub checked: BTreeSet<AccountId>,
}

impl Context {
    /// What a feature borrows to ask the `placement` crate for a decision, and to act on it.
    pub fn placing(&mut self) -> Placing<'_> {
        let Context { env, hints, calls, overlay, load, peers, archive, .. } = self;
        Placing { net: Network { env, hints, calls, overlay }, load, peers, archive }
    }

    /// What this node tells others of itself.
    pub fn condition(&self) -> Condition {
        placing::condition(&self.load, &self.hints, &self.archive, &self.env.config)
    }

    pub fn unfit(&self) -> wire::Unfit {
        self.load.unfit(self.env.config.limits.max_accounts)
    }

    /// The condition for this node's packets, and what must go with it to say all that ails the node.
    pub fn packets_condition(&self) -> (Condition, Option<wire::Unfit>) {
        let (condition, unfit) = (self.condition(), self.unfit());
        match self.env.format >= wire::Format::V7 {
            true => (condition, (unfit != condition.into()).then_some(unfit)),
            // Only this condition ends a handoff before it fills the disk.
            false => (if self.load.is_being_filled() { Condition::ShortOfDisk } else { condition }, None),
        }
    }

    /// Whether this node, or another that it has heard from lately, can hold no more accounts.
    pub fn is_out_of_memory(&self, node: &Addr) -> bool {
        if *node == self.env.config.addr {
            self.load.is_out_of_memory(self.env.config.limits.max_accounts)
        } else {
            self.peers.report(node).is_some_and(|report| report.unfit.is_out_of_memory)
        }
    }

    /// How long a request may wait before this node sees it: in its caller's pause, and then in the node's queues.
    pub fn callers_wait(&self) -> Duration {
        self.pacing.longest_pause(self.env.now) + self.delay.standing()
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
        let known = match query {
            Query::RefundMark { .. } => request.findings().mark,
            _ if request.unchecked_hold() == Some(query) => Mark::Absent(Absence::default()),
            _ => Mark::Absent(request.absence),
        };
        let mut cost = 0;
        match shard.search_at_cost(query, known.max(self.archive.proofs.of(query)), &mut cost) {
            Ok(progress) => self.archive.search(query, progress, request, &mut self.env),
            Err(_not_owner) => self.returned.push(request),
        }
        cost
    }

    /// Begins a look-up that a request will need later, unless what is `known` or has been proved lately is enough. Gives that.
    pub fn search_ahead(&mut self, query: Query, known: Mark, token: TokenId, shard: &Shard) -> Mark {
        let known = known.max(self.archive.proofs.of(query));
        if known != Mark::Found
            && let Ok(Ok(ledger::Progress::Unfinished(search))) = shard.search(query, known)
        {
            self.archive.search_ahead(search, token, &mut self.env);
        }
        known
    }

    /// Queues a read until the node has time for it. It is refused if its token's other reads keep it waiting too long.
    pub fn read_in_turn(&mut self, token: TokenId, read: LongRead) {
        self.readers.push(token, self.env.now + PENDING_TIMEOUT, read);
    }
}
