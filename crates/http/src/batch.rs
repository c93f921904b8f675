//! Many transfers in one request.
//!
//! Invariant: each outcome means what the answer to that transfer alone would have meant. A problem with the request
//! as a whole is no outcome: some of its transfers may have been made by an earlier one.

use access::TokenState;
use axum::http::StatusCode;
use client::{PayError, Reply, Unknown};
use serde::Serialize;
use types::TransferId;
use utoipa::ToSchema;
use wire::Claim;

use crate::{
    Answer, Load, Problem,
    framing::Head,
    limits::{MAX_BATCH_BYTES, MAX_TRANSFER_BYTES},
    money::{self, Payment},
    output::{Calls, LINES},
    parse,
    problem::MEDIA_TYPE,
    view,
};

/// Whether the caller has asked for [`LINES`].
pub(crate) fn wants_lines(head: &Head) -> bool {
    head.lists("accept", LINES)
}

#[derive(Serialize, ToSchema)]
pub(crate) struct Outcomes {
    /// One for each transfer, in the same order.
    outcomes: Vec<Outcome>,
}

/// What `POST /v1/transfers` would have answered.
#[derive(Serialize, ToSchema)]
struct Outcome {
    /// The idempotency key.
    #[serde(serialize_with = "crate::text::as_text")]
    #[schema(value_type = String)]
    id: TransferId,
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
    fn new(payment: &Payment) -> Outcome {
        let (id, replayed) = (payment.instruction.transfer.id, payment.is_replayed());
        match payment.view() {
            Ok(transfer) => Outcome { id, status: 201, replayed, transfer: Some(transfer), problem: None },
            Err(problem) => Outcome { id, status: problem.status, replayed, transfer: None, problem: Some(problem) },
        }
    }
}

/// Why no transfer has an outcome, if none has and a shard is out. The batch is then refused as a whole. That costs little,
/// and brings a `Retry-After`, without which a caller might send it again as fast as it is refused.
fn outage_of_all(payments: &[Payment]) -> Option<Unknown> {
    let reason = |payment: &Payment| match payment.outcome {
        Err(PayError::Unknown(why @ Unknown::Unavailable(reason))) if reason.is_outage() => Some(why),
        Err(PayError::Unknown(Unknown::Silence)) => Some(Unknown::Silence),
        _ => None,
    };
    let reasons: Vec<Unknown> = payments.iter().map(reason).collect::<Option<_>>()?;
    reasons.into_iter().find(|&why| why != Unknown::Silence)
}

/// What a batch has cost its token before it is parsed. Reading and parsing take time by the byte, so the size is paid for first,
/// and the rest once it is known.
pub(crate) struct Prepayment {
    calls: usize,
    has_room: bool,
}

impl Prepayment {
    /// The inner error is for a node that is too busy to parse the batch.
    pub fn make(
        caller: &TokenState,
        body: &Result<&[u8], Problem>,
        load: &mut Load,
    ) -> Result<Result<Self, Unknown>, Problem> {
        let bytes = body.as_ref().map_or(MAX_BATCH_BYTES, |body| body.len());
        let calls = bytes.div_ceil(MAX_TRANSFER_BYTES).max(1);
        caller.spend(calls as u32)?;
        let has_room = caller.unanswered_transfers.is_within(load.free_for_batches());
        // A caller should not be told to repeat a batch that can never succeed. But in a flood, parsing would add to the overload.
        let is_parsed = has_room || load.afford_validation(bytes);
        Ok(if is_parsed { Ok(Prepayment { calls, has_room }) } else { Err(load.refuse(calls)) })
    }

    /// Pays for the rest of so many calls, and says whether the node has room for them.
    pub fn settle(self, caller: &TokenState, calls: usize) -> bool {
        caller.spend_more(calls.saturating_sub(self.calls) as u32);
        self.has_room
    }
}

/// Pay many
///
/// Each transfer stands alone: they are not atomic, and may be applied in any order. Only an outcome can be final.
/// With `Accept: application/x-ndjson` the answer is streamed, so that a slow transfer holds up no other. Each line then has
/// the outcomes that have become ready, in any order.
#[utoipa::path(
    post, path = "/v1/transfers/batch",
    request_body = parse::NewBatch,
    responses(
        (status = 200, description = "An outcome for each transfer, good or bad", body = Outcomes),
        (status = 400, description = "Malformed; an earlier request may have paid", body = Problem, content_type = MEDIA_TYPE),
        (status = "default", description = "Every outcome is unknown", body = Problem, content_type = MEDIA_TYPE),
    )
)]
pub(crate) fn post_batch(
    caller: &TokenState,
    body: Result<&[u8], Problem>,
    is_streamed: bool,
    load: &mut Load,
    mut call: impl Calls,
) -> Result<Batch, Problem> {
    let prepayment = Prepayment::make(caller, &body, load)?.map_err(PayError::Unknown)?;
    let (transfers, wait) = parse::batch(body?)?;
    let payees: usize = transfers.iter().map(|transfer| 1 + transfer.terms.fees.len()).sum();
    let has_room = prepayment.settle(caller, payees);
    Problem::of_any(transfers.iter().map(|transfer| money::permit_payment(caller, transfer)))?;
    if !has_room {
        return Err(PayError::Unknown(load.refuse(transfers.len())).into());
    }
    let (open, _claim) = (transfers.len(), caller.unanswered_transfers.claim(transfers.len()));
    let payments = transfers.into_iter().zip(0..).map(|(it, place)| Payment::start(place, it, wait, &mut call));
    Ok(Batch { payments: payments.collect(), open, has_outcome: false, unsent: is_streamed.then(Vec::new), _claim })
}

pub(crate) struct Batch {
    payments: Vec<Payment>,
    /// How many of them are not done.
    open: usize,
    /// Whether any has been committed or rejected.
    has_outcome: bool,
    /// If the answer is streamed: the places of those that are done, and in no line yet.
    unsent: Option<Vec<u16>>,
    _claim: Claim,
}

impl Batch {
    pub fn hear(&mut self, place: u16, reply: Reply, call: impl Calls) {
        let payment = &mut self.payments[usize::from(place)];
        payment.hear(place, reply, call);
        if payment.is_done() {
            self.open -= 1;
            self.unsent.iter_mut().for_each(|unsent| unsent.push(place));
        }
        self.has_outcome |= !matches!(payment.outcome, Err(PayError::Unknown(_) | PayError::Invalid(_)));
    }

    pub fn is_done(&self) -> bool {
        self.open == 0
    }

    /// No line goes while the batch may yet be refused as a whole.
    pub fn has_line(&self) -> bool {
        self.has_outcome && self.unsent.as_ref().is_some_and(|unsent| !unsent.is_empty())
    }

    pub fn answer(&mut self, json: &mut Vec<u8>) -> Answer {
        if !self.has_outcome
            && let Some(why) = outage_of_all(&self.payments)
        {
            return Answer::refusing(PayError::Unknown(why).into(), json);
        }
        let outcomes = match &mut self.unsent {
            Some(unsent) => unsent.drain(..).map(|place| Outcome::new(&self.payments[usize::from(place)])).collect(),
            None => self.payments.iter().map(Outcome::new).collect(),
        };
        let answer = Answer::new(StatusCode::OK, Ok(Outcomes { outcomes }), json);
        if self.unsent.is_some() { answer.into_line(json) } else { answer }
    }
}
