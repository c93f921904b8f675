//! `trust --without-archive`: lets leaders that wait for the archive serve, on an operator's word.
//!
//! **Invariant:** the operator is told so only once a quorum, and every other voter that answers, has synced the overruling. A bare
//! quorum would not outlast its leader, since the next one is in doubt unless a quorum of its votes has it.
//!
//! It first searches for [rebuilds](crate::context::rebuilds), since the fence may answer though the archive does not.

use std::collections::BTreeMap;

use ledger::Prefix;
use wire::{Answer, Member, ReplicaId};

use super::Replicas;
use crate::{
    context::{Context, rebuilds::Suspicion},
    env::{Env, output::Caller, wal::Caveat},
    group::Group,
    replica::Replica,
};

const LEAD_LOST: &str = "a shard lost its leader before the other replicas had heard of this; run the command again";

#[derive(Default)]
pub(crate) struct Overrulings {
    /// The orders that wait for that search.
    orders: Vec<(Suspicion, Caller, Prefix)>,
    unconfirmed: BTreeMap<ReplicaId, Overruling>,
    /// Each caller, and the leaders that its answer counts.
    callers: Vec<(Caller, Vec<ReplicaId>)>,
}

struct Overruling {
    term: u64,
    /// The end of the leader's log at that moment. Whoever has synced a later entry was told of the overruling with it.
    after: u64,
}

impl Overrulings {
    pub fn take(&mut self, caller: Caller, prefix: Prefix, cx: &mut Context) {
        self.orders.push((cx.rebuilds.suspect(&cx.env), caller, prefix));
    }

    /// Overrules the leaders under `prefix` that are in doubt, or wait for the archive to stand in for a voter.
    fn begin(&mut self, caller: Caller, prefix: Prefix, replicas: &mut Replicas, cx: &mut Context) {
        let (mut counted, env) = (Vec::new(), &mut cx.env);
        let is_meant = |it: &Group| {
            it.consensus.leads()
                && !it.consensus.leads_alone()
                && prefix.contains(it.shard.anchor().0)
                && !it.shard.is_outdated()
        };
        for Replica { group, stand_in, .. } in replicas.values_mut().filter(|it| is_meant(&it.group)) {
            let (is_blocked, consensus) =
                (stand_in.is_blocked(group, cx.archive.is_failing(), env), &mut group.consensus);
            if (consensus.is_in_doubt() || is_blocked) && !consensus.lacks_scribes() {
                stand_in.hear_that_archive_is_away();
                consensus.settle_doubt(Caveat::Overruled, env);
                let overruling = Overruling { term: consensus.term(), after: consensus.last_index() };
                self.unconfirmed.insert(consensus.id(), overruling);
            }
            counted.extend(Some(consensus.id()).filter(|id| self.unconfirmed.contains_key(id)));
        }
        self.callers.push((caller, counted));
    }

    /// Sends each overruling to the voters with an empty entry, and answers the callers that need wait no longer.
    pub fn advance(&mut self, replicas: &mut Replicas, cx: &mut Context) {
        for (suspicion, caller, prefix) in std::mem::take(&mut self.orders) {
            if cx.rebuilds.is_settled(suspicion, &cx.env) {
                self.begin(caller, prefix, replicas, cx);
            } else {
                cx.env.wake_by(suspicion.deadline());
                self.orders.push((suspicion, caller, prefix));
            }
        }
        let (mut lost, env) = (Vec::new(), &mut cx.env);
        self.unconfirmed.retain(|id, overruling| {
            let leads = |it: &&mut Group| it.consensus.leads() && it.consensus.term() == overruling.term;
            let Some(group) = replicas.get_mut(id).map(|it| &mut it.group).filter(leads) else {
                // A giver may have ended its merge already.
                lost.extend(Some(*id).filter(|id| replicas.get_mut(id).is_some()));
                return false;
            };
            if group.consensus.last_index() == overruling.after && group.consensus.can_propose() {
                group.consensus.propose(&[]);
            }
            !overruling.is_synced(group, env)
        });
        let is_due = |(_, counted): &mut (_, Vec<_>)| counted.iter().all(|id| !self.unconfirmed.contains_key(id));
        for (caller, _) in self.callers.extract_if(.., |(_, counted)| counted.iter().any(|id| lost.contains(id))) {
            env.output.answer_in_any_state(caller, Answer::Conflict(LEAD_LOST.into()));
        }
        for (caller, counted) in self.callers.extract_if(.., is_due) {
            env.output.answer(caller, Answer::Trusted(counted.len() as u32));
        }
    }
}

impl Overruling {
    fn is_synced(&self, group: &Group, env: &Env) -> bool {
        let is_awaited = |voter: &Member| {
            group.consensus.progress(voter.replica).matched <= self.after
                && group.is_responsive(voter, env)
                && !group.consensus.misses(voter.replica, env)
        };
        group.consensus.applicable() > self.after && !group.consensus.roster().voters.iter().any(is_awaited)
    }
}
