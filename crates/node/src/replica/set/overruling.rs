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
    consensus::Consensus,
    context::{Context, rebuilds::Suspicion},
    env::{Env, output::Caller, wal::Caveat},
    group::Group,
    replica::Replica,
};

const LEAD_LOST: &str =
    "a shard lost its leader or a replica before the other replicas had heard of this; run the command again";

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
        let mut counted = Vec::new();
        let is_meant = |it: &Group| {
            it.consensus.leads()
                && !it.consensus.leads_alone()
                && prefix.contains(it.shard.anchor().0)
                && !it.shard.is_outdated()
        };
        let mut refusal = None;
        for replica in replicas.values_mut().filter(|it| is_meant(&it.group)) {
            let (awaits_archive, consensus) = (replica.awaits_archive(cx), &mut replica.group.consensus);
            if let Some(reason) = lack_of_voters(consensus, &cx.env).filter(|_| awaits_archive) {
                refusal = Some(reason);
            } else if awaits_archive && !consensus.lacks_scribes() {
                replica.stand_in.hear_that_archive_is_away();
                consensus.settle_doubt(Caveat::Overruled, &mut cx.env);
                let overruling = Overruling { term: consensus.term(), after: consensus.last_index() };
                self.unconfirmed.insert(consensus.id(), overruling);
            }
            counted.extend(Some(consensus.id()).filter(|id| self.unconfirmed.contains_key(id)));
        }
        match refusal {
            Some(reason) => cx.env.output.answer_in_any_state(caller, Answer::Conflict(reason)),
            None => self.callers.push((caller, counted)),
        }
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
            if lack_of_voters(&group.consensus, env).is_some() {
                lost.push(*id);
                return false;
            }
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

impl Replica {
    pub(super) fn awaits_archive(&self, cx: &Context) -> bool {
        self.group.consensus.is_in_doubt() || self.stand_in.is_blocked(&self.group, cx.archive.is_failing(), &cx.env)
    }
}

/// Why an overruling would not let this leader serve, if that is for want of voters.
fn lack_of_voters(consensus: &Consensus, env: &Env) -> Option<String> {
    let names = Vec::from_iter(consensus.unwaived_absentees(env).into_iter().map(|voter| &*voter.name)).join(",");
    (!names.is_empty()).then(|| {
        format!(
            "a shard that lacks its replica on {names} was passed over, since nothing would tell that replica of its payments. \
             Bring that back, or the archive. Or stop it for good, and give up its disk with `--lost {names}`"
        )
    })
}
