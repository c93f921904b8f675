//! A node's part in the change feed. It keeps nothing for a consumer but the queries that are open.

pub(crate) mod era;
pub(crate) mod replays;
pub(crate) mod watchers;

use wire::{Answer, DataOp, Origin};

use crate::env::Env;

/// Why a query of the feed is for another kind of cluster than this. A consumer that reached a rehearsal by mistake would
/// otherwise take its payments for real ones, and be left with a cursor that the live ledger refuses.
pub(crate) fn refusal(op: &DataOp, env: &Env) -> Option<Answer> {
    let is_rehearsal = || matches!(env.cluster_config().origin, Origin::Rehearsal(_));
    let why = match op {
        DataOp::Feed(_) if is_rehearsal() => {
            "this cluster is a rehearsal, whose money is only a copy, so check the address. To read its feed, use a copy of \
             the consumer's cursor and results, and ask with rehearsal=true or --rehearsal"
        }
        DataOp::RehearsalFeed(_) if !is_rehearsal() => {
            "the request is for a rehearsal's feed, and this cluster is a live ledger; check the address"
        }
        _ => return None,
    };
    Some(Answer::Conflict(why.into()))
}
