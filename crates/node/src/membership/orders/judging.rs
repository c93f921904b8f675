//! What the leader of the first key makes of each request about an order. It changes nothing itself.

use wire::{AdminOp, Answer, Intent, NodeRecord, Op, PeerOp, Policy, PolicyDigest, PolicyEdit, Settings, Unavailable};

use crate::{
    cluster::gossip::Hints,
    context::PendingRequest,
    env::{Env, output::Caller},
};

pub(super) enum Verdict {
    /// Nothing changes, and the caller gets this answer.
    Unchanged(Answer),
    Settings(Settings),
    /// An operator's order leaves the node with this record.
    Assigned(NodeRecord),
    /// The node's offer to be released leaves it with this record.
    Settled(NodeRecord),
}

/// `least` is the lowest version that a change may have.
pub(super) fn judge(request: &PendingRequest, least: u64, hints: &Hints, env: &Env) -> Verdict {
    let (version, records) = (hints.settings().version, hints.node_records());
    let answer = match &request.op {
        Op::Admin(AdminOp::Upgrade(_)) => Answer::Done,
        Op::Admin(AdminOp::Policy) => Answer::Policy(hints.policy().into(), env.replicas()),
        Op::Admin(AdminOp::EditPolicyIf(edit, known, named)) if *named == version => {
            return edited(edit, None, known, least, hints, env).map_or_else(refusal, Verdict::Settings);
        }
        Op::Admin(AdminOp::SetReplicasIf(edit, count, named)) if *named == version => {
            return edited(edit, Some(*count), &[], least, hints, env).map_or_else(refusal, Verdict::Settings);
        }
        Op::Admin(AdminOp::EditPolicyIf(..) | AdminOp::SetReplicasIf(..) | AdminOp::ProbeEdit(..)) => {
            Answer::OtherVersion(version)
        }
        Op::Admin(AdminOp::AssignIf(node, intent, named))
            if records.get(node).is_some_and(|it| it.version == *named) =>
        {
            let is_automatic = is_automatic(&request.caller, env);
            return hints.assigned(node, *intent, is_automatic, least, env).map_or_else(refusal, Verdict::Assigned);
        }
        // If there is no record, the caller saw it on some node, and gossip will soon bring it here.
        Op::Admin(AdminOp::AssignIf(node, ..) | AdminOp::NodeVersion(node)) => {
            records.get(node).map_or(Answer::Retry(Unavailable::NoOwner), |it| Answer::OtherVersion(it.version))
        }
        Op::Peer(PeerOp::Release { record, is_withdrawn }) => {
            let present = records.get(&record.addr).map_or(&**record, |known| known.max(record));
            let wanted = wanted_by_offer(record, *is_withdrawn, present);
            return Verdict::Settled(hints.settled(present, wanted, least, env));
        }
        op => unreachable!("{op:?} was taken for an order"),
    };
    Verdict::Unchanged(answer)
}

fn refusal(why: String) -> Verdict {
    Verdict::Unchanged(Answer::Conflict(why))
}

/// The settings after an edit of the policy, which may also set the number of replicas. The policy must be one of those that the
/// caller has `known`, if it names any.
fn edited(
    edit: &PolicyEdit,
    replicas: Option<u8>,
    known: &[PolicyDigest],
    least: u64,
    hints: &Hints,
    env: &Env,
) -> Result<Settings, String> {
    if hints.policy().is_other_than(known) {
        return Err(Policy::HAS_CHANGED.into());
    }
    let replicas = replicas.filter(|&count| count != env.replicas());
    match replicas.and_then(|count| hints.why_not_replicas(count, env)) {
        Some(why) => Err(why),
        None => Ok(hints.settings().edited(edit, replicas, least)),
    }
}

/// The intent that an offer, or its withdrawal, asks for. None if the offer is void, because the record that it names is not the latest.
pub(super) fn wanted_by_offer(named: &NodeRecord, is_withdrawn: bool, present: &NodeRecord) -> Option<Intent> {
    let wanted = if is_withdrawn { Intent::Serve } else { Intent::Released };
    (present == named && named.intent == Intent::Serve).then_some(wanted)
}

/// Only `leavers` has a leader give an order to itself.
fn is_automatic(caller: &Caller, env: &Env) -> bool {
    matches!(caller, Caller::Node(from, _) if *from == env.config.addr)
}
