//! In format 5 a leader takes up an order before it is confirmed, so a deposed leader's release may turn up at any time. These rules
//! keep such a release from taking a spare node that a confirmed drain needs.

use std::collections::BTreeSet;

use wire::{Addr, Intent, NodeRecord};

use crate::{
    cluster::{gossip::Hints, nodes::ordered_version},
    env::Env,
};

/// This bit is set in the version of a released node's record before that release is confirmed to a caller who cannot reach the
/// node. The node may still be waiting to hear how its offer ended, and must not then return to service.
const CONFIRMED_IN_ABSENCE: u64 = 1;

/// Accepts or refuses a node's offer to be released. The record's version outbids every order of an earlier leader.
pub(super) fn settle(node: &Addr, wanted: Option<Intent>, least_version: u64, hints: &mut Hints, env: &mut Env) {
    let mut record = hints.settled(&hints.node_records()[node], wanted, 0, env);
    // A deposed leader may have accepted it, unseen by a drain that has been confirmed since.
    let is_taken_back = wanted.is_none()
        && record.intent == Intent::Released
        && record.version & CONFIRMED_IN_ABSENCE == 0
        && hints.why_still_needed(&record, env).is_some();
    if is_taken_back {
        (record.intent, record.version) = (Intent::Serve, ordered_version(&record));
    }
    record.version = record.version.max(least_version | (record.version & CONFIRMED_IN_ABSENCE));
    hints.adopt_node_record(record, env);
}

/// Takes up the record that an operator's order leaves.
pub(super) fn assign(mut record: NodeRecord, least_version: u64, hints: &mut Hints, env: &mut Env) {
    let intent = record.intent;
    if intent == Intent::Released {
        record.version = record.version.max(least_version) | CONFIRMED_IN_ABSENCE;
    }
    hints.adopt_node_record(record, env);
    if intent == Intent::Drain {
        retain_spares(least_version, hints, env);
    }
}

/// Gives this leader's version to the records of the spare nodes that a drain cannot do without. That outbids a release
/// which only a deposed leader has accepted.
fn retain_spares(least_version: u64, hints: &mut Hints, env: &mut Env) {
    let members =
        BTreeSet::from_iter(hints.routes().spans().flat_map(|(_, it)| it.roster.members()).map(|it| &it.addr));
    let serving = hints.node_records().values().filter(|record| record.intent == Intent::Serve).cloned();
    let (busy, spares): (Vec<_>, Vec<_>) = serving.partition(|record| members.contains(&record.addr));
    let spread = hints.zones.spread(env.replicas());
    let needed = spread.pick(busy.iter().chain(&spares), |record| &record.domain);
    for spare in needed.into_iter().filter(|record| spares.contains(record)).cloned() {
        hints.adopt_node_record(NodeRecord { version: spare.version.max(least_version), ..spare }, env);
    }
}

/// Why a drain that has been made must not be confirmed, if so. To take it back could undo the same order, which
/// another attempt or caller has had confirmed.
pub(super) fn why_unconfirmed(record: &NodeRecord, hints: &Hints, env: &Env) -> Option<String> {
    let (name, why) = (&record.name, hints.why_still_needed(record, env)?);
    (record.intent == Intent::Drain).then(|| format!("{name} is draining, but cannot finish: {why}, or undo a drain"))
}
