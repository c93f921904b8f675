//! Many transfers in one request.
//!
//! Invariant: each outcome means what the answer to that transfer alone would have meant. A problem with the request
//! as a whole is no outcome: some of its transfers may have been made by an earlier one.

use axum::{Extension, Json};
use client::{Commit, PayError, Unknown, Wait};
use serde::Serialize;
use types::Instruction;
use utoipa::ToSchema;
use wire::{Op, Unavailable};

use crate::{
    Body, LagMonitor, Problem,
    guard::{Caller, CallersClient},
    limits::{MAX_BATCH_BYTES, MAX_TRANSFER_BYTES, MAX_TRANSFERS},
    money::is_replayed,
    parse,
    problem::MEDIA_TYPE,
    view,
};

/// The unanswered calls that all tokens share. A token that is alone gets 32 full batches, and a batch beyond its
/// token's share is refused. It is less than a client keeps open, so single requests never queue behind batches.
const MAX_UNANSWERED: usize = 35 * MAX_TRANSFERS;

#[derive(Serialize, ToSchema)]
pub(crate) struct Outcomes {
    /// One for each transfer, in the same order.
    outcomes: Vec<Outcome>,
}

/// What `POST /v1/transfers` would have answered.
#[derive(Serialize, ToSchema)]
struct Outcome {
    /// The idempotency key.
    id: String,
    /// Only 201 and 422 are final. After any other, send this transfer again with the same key.
    status: u16,
    /// An earlier attempt had this outcome.
    replayed: bool,
    /// With a 201.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    transfer: Option<view::Transfer>,
    /// With any other status.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    problem: Option<Problem>,
}

impl Outcome {
    fn new(instruction: Instruction, wait: Wait, result: Result<Commit, PayError>) -> Outcome {
        let (id, replayed) = (instruction.transfer.id.to_string(), is_replayed(&result));
        match result.map(|commit| view::Transfer::new(instruction, wait, commit)).map_err(Problem::from) {
            Ok(transfer) => Outcome { id, status: 201, replayed, transfer: Some(transfer), problem: None },
            Err(problem) => Outcome { id, status: problem.status, replayed, transfer: None, problem: Some(problem) },
        }
    }
}

/// Why no transfer has an outcome, if none has and a shard is out. The batch is then refused as a whole. That costs little,
/// and brings a `Retry-After`, without which a caller might send it again as fast as it is refused.
fn outage_of_all(results: &[Result<Commit, PayError>]) -> Option<Unknown> {
    let reason = |result: &Result<Commit, PayError>| match *result {
        Err(PayError::Unknown(why @ Unknown::Unavailable(Unavailable::NoOwner | Unavailable::Unreachable))) => {
            Some(why)
        }
        Err(PayError::Unknown(Unknown::Silence)) => Some(Unknown::Silence),
        _ => None,
    };
    let reasons: Vec<Unknown> = results.iter().map(reason).collect::<Option<_>>()?;
    reasons.into_iter().find(|&why| why != Unknown::Silence)
}

/// Pay many
///
/// Each transfer stands alone: they are not atomic, and may be applied in any order. Only an outcome can be final.
#[utoipa::path(
    post, path = "/v1/transfers/batch",
    request_body = parse::NewBatch,
    responses(
        (status = 200, description = "An outcome for each transfer, good or bad", body = Outcomes),
        (status = 400, description = "Malformed; an earlier request may have paid", body = Problem, content_type = MEDIA_TYPE),
        (status = "default", description = "Every outcome is unknown", body = Problem, content_type = MEDIA_TYPE),
    )
)]
pub(crate) async fn post_batch(
    CallersClient(client): CallersClient,
    caller: Caller,
    lag: Option<Extension<LagMonitor>>,
    body: Body,
) -> Result<Json<Outcomes>, Problem> {
    // Reading and parsing take time by the byte, so the size is paid for first, and the rest once it is known.
    let bytes = body.as_ref().map_or(MAX_BATCH_BYTES, |body| body.len());
    let prepaid = bytes.div_ceil(MAX_TRANSFER_BYTES).max(1);
    caller.spend(prepaid as u32)?;
    let is_late = lag.as_ref().is_some_and(|lag| lag.is_late());
    let free = if is_late { 0 } else { MAX_UNANSWERED.saturating_sub(client.unanswered()) };
    let has_room = caller.unanswered_transfers.is_within(free);
    let overloaded = || Err(PayError::Unknown(Unknown::Unavailable(Unavailable::Overloaded)).into());
    // A caller should not be told to repeat a batch that can never succeed. But in a flood, parsing would add to the overload.
    if !has_room && !lag.is_some_and(|lag| lag.afford_validation(bytes)) {
        return overloaded();
    }
    let (transfers, wait) = parse::batch(&body?)?;
    let payees: usize = transfers.iter().map(|transfer| 1 + transfer.terms.fees.len()).sum();
    caller.spend_more(payees.saturating_sub(prepaid) as u32);
    transfers.iter().try_for_each(|transfer| caller.permit(&Op::pay(transfer.clone())))?;
    if !has_room {
        return overloaded();
    }
    let _claim = caller.unanswered_transfers.claim(transfers.len());
    let results = client.transfer_batch(&transfers, wait).await;
    if let Some(why) = outage_of_all(&results) {
        return Err(PayError::Unknown(why).into());
    }
    let outcomes = transfers.into_iter().zip(results).map(|(transfer, result)| Outcome::new(transfer, wait, result));
    Ok(Json(Outcomes { outcomes: outcomes.collect() }))
}
