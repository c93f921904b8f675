//! Opens and releases holds. A transfer captures one.

use std::ops::ControlFlow;

use access::TokenState;
use axum::{
    extract::{Path, rejection::PathRejection},
    http::StatusCode,
    response::IntoResponse,
};
use client::{Ask, Error, Held, PayError, Release, Reply, Unknown};
use types::{AccountId, Hold, HoldOptions, TransferId, UsedKey};
use wire::{DataOp, Op};

use crate::{
    Answer, Load, Problem,
    guard::{Caller, CallersClient},
    output::Calls,
    parse,
    problem::MEDIA_TYPE,
    schema, view,
};

/// Open a hold
///
/// It reserves money until a transfer with `hold` captures it, or it is released or replaced, or it expires.
/// The key works as a transfer's does: only a 201 or a 422 is final, and after anything else, send the same key again.
#[utoipa::path(
    post, path = "/v1/holds",
    params(("Idempotency-Key" = schema::IdempotencyKey, Header)),
    request_body = parse::NewHold,
    responses(
        (status = 201, description = "Opened, now or by an earlier attempt", body = view::Hold,
            headers(("Idempotent-Replayed" = bool, description = "An earlier attempt had this outcome"))),
        (status = 400, description = "Malformed; an earlier attempt may have opened it", body = Problem, content_type = MEDIA_TYPE),
        (status = 409, description = "The key is dated in the future, or a salvage keeps it from an outcome", body = Problem, content_type = MEDIA_TYPE),
        (status = 422, description = "These contents are rejected for good", body = Problem, content_type = MEDIA_TYPE),
        (status = "default", description = "The outcome is unknown", body = Problem, content_type = MEDIA_TYPE),
    )
)]
pub(crate) fn post_hold(
    caller: &TokenState,
    body: &[u8],
    key: TransferId,
    load: &mut Load,
    mut call: impl Calls,
) -> Result<Holding, Problem> {
    let (hold, options) = parse::keyed_hold(key, body)?;
    caller.permit(&Op::pay(hold.with(options.clone())))?;
    let refusal = load.check_room_for_one().map(|()| call(0, Ask::hold(hold, options.clone()))).err();
    Ok(Holding { hold, options, outcome: refusal.map(|why| Err(PayError::Unknown(why))) })
}

/// The opening of a hold, on its way to an outcome.
pub(crate) struct Holding {
    pub hold: Hold,
    options: HoldOptions,
    pub outcome: Option<Result<Held, PayError>>,
}

impl Holding {
    pub fn answer(&self, json: &mut Vec<u8>) -> Answer {
        let outcome = self.outcome.clone().unwrap_or(Err(PayError::Unknown(Unknown::Silence)));
        let is_replayed =
            matches!(outcome, Ok(Held { replayed: true, .. }) | Err(PayError::Rejected { replayed: true, .. }));
        let view = outcome.map(|held| view::Hold::new(self.hold, &self.options, held)).map_err(Problem::from);
        Answer::new(StatusCode::CREATED, view, json).keyed(self.hold.id, is_replayed)
    }
}

/// Release a hold
///
/// It may be repeated. A 204 does not say whether the hold was captured first.
#[utoipa::path(
    delete, path = "/v1/accounts/{id}/holds/{key}",
    params(("id" = schema::AccountId, Path), ("key" = schema::UsedKey, Path)),
    responses(
        (status = 204, description = "It is not open, and never will be again",
            headers(("Idempotency-Key" = String, description = "The hold's key, which a proxy's own 204 lacks"))),
        (status = 404, description = "The key has opened no hold so far", body = Problem, content_type = MEDIA_TYPE),
        (status = "default", description = "Any other error", body = Problem, content_type = MEDIA_TYPE),
    )
)]
pub async fn delete_hold(
    CallersClient(client): CallersClient,
    caller: Caller,
    segments: Result<Path<(String, String)>, PathRejection>,
) -> Result<impl IntoResponse, Problem> {
    let Path((account, id)) = segments?;
    let (account, UsedKey(id)) = (parse::text("id", &account)?, parse::text("key", &id)?);
    caller.permit(&Op::Data(DataOp::ReleaseHold { account, id }))?;
    confirm(account, id, client.release_hold(account, id).await)?;
    Ok((StatusCode::NO_CONTENT, [("idempotency-key", id.to_string())]))
}

fn confirm(account: AccountId, id: TransferId, is_closed: Result<bool, Error>) -> Result<(), Problem> {
    is_closed?.then_some(()).ok_or_else(|| Problem::no_such_hold(account, id))
}

/// [`delete_hold`] on the fast path.
pub(crate) struct Releasing {
    pub release: Release,
    pub outcome: Option<Result<bool, Error>>,
}

impl Releasing {
    pub fn start(
        caller: &TokenState,
        release: Release,
        load: &mut Load,
        mut call: impl Calls,
    ) -> Result<Releasing, Problem> {
        caller.permit(&Op::Data(DataOp::ReleaseHold { account: release.account, id: release.id }))?;
        load.check_room_for_one().map_err(Error::Unknown)?;
        call(0, release.ask());
        Ok(Releasing { release, outcome: None })
    }

    pub fn hear(&mut self, reply: Reply, mut call: impl Calls) {
        match self.release.hear(reply) {
            ControlFlow::Continue(ask) => call(0, ask),
            ControlFlow::Break(outcome) => self.outcome = Some(outcome),
        }
    }

    pub fn answer(&self, json: &mut Vec<u8>) -> Answer {
        let outcome = self.outcome.clone().unwrap_or(Err(Unknown::Silence.into()));
        confirm(self.release.account, self.release.id, outcome)
            .map_or_else(|it| Answer::refusing(it, json), |()| Answer::empty(self.release.id))
    }
}
