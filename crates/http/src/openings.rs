//! Opens many accounts in one request.

use access::TokenState;
use axum::http::StatusCode;
use client::{Ask, Error, Opened};
use serde::Serialize;
use types::AccountId;
use utoipa::ToSchema;
use wire::{Claim, DataOp, Op};

use crate::{Answer, Load, Problem, batch::Prepayment, output::Calls, parse, problem::MEDIA_TYPE, schema};

#[derive(Serialize, ToSchema)]
pub(crate) struct OpenedAccounts {
    /// How many of the ids are open with this currency, whichever request opened them.
    open: usize,
    /// One for each of the other ids, in their order.
    failures: Vec<OpeningFailure>,
}

#[derive(Serialize, ToSchema)]
struct OpeningFailure {
    #[serde(serialize_with = "crate::text::as_text")]
    #[schema(value_type = schema::AccountId)]
    id: AccountId,
    /// What `PUT /v1/accounts/{id}` would have answered.
    problem: Problem,
}

/// Open many accounts
///
/// Each account stands alone, and the request is safe to repeat. It does not tell new accounts from those that existed.
#[utoipa::path(
    post, path = "/v1/accounts/batch",
    request_body = parse::NewAccounts,
    responses(
        (status = 200, description = "How many are open, and why any others are not", body = OpenedAccounts),
        (status = 400, description = "Malformed; this request opened nothing", body = Problem, content_type = MEDIA_TYPE),
        (status = "default", description = "Any other error", body = Problem, content_type = MEDIA_TYPE),
    )
)]
pub(crate) fn post_accounts(
    caller: &TokenState,
    body: Result<&[u8], Problem>,
    load: &mut Load,
    mut call: impl Calls,
) -> Result<Openings, Problem> {
    let prepayment = Prepayment::make(caller, &body, load)?.map_err(Error::Unknown)?;
    let (ids, currency) = parse::accounts(body?)?;
    let has_room = prepayment.settle(caller, ids.len());
    ids.iter().try_for_each(|&account| caller.permit(&Op::Data(DataOp::Open { account, currency })))?;
    if !has_room {
        return Err(Error::Unknown(load.refuse(ids.len())).into());
    }
    ids.iter().zip(0..).for_each(|(&id, place)| call(place, Ask::EnsureOpen(id, currency)));
    Ok(Openings {
        unanswered: ids.len(),
        failures: Vec::new(),
        _claim: caller.unanswered_transfers.claim(ids.len()),
        ids,
    })
}

pub(crate) struct Openings {
    ids: Vec<AccountId>,
    unanswered: usize,
    /// Each with the place of its id.
    failures: Vec<(u16, Error)>,
    _claim: Claim,
}

impl Openings {
    pub fn hear(&mut self, place: u16, opened: Result<Opened, Error>) {
        self.unanswered -= 1;
        self.failures.extend(opened.err().map(|error| (place, error)));
    }

    pub fn is_done(&self) -> bool {
        self.unanswered == 0
    }

    pub fn answer(&mut self, json: &mut Vec<u8>) -> Answer {
        assert!(self.is_done(), "openings were answered before each had its reply");
        self.failures.sort_unstable_by_key(|&(place, _)| place);
        let failure = |(place, error): &(u16, Error)| OpeningFailure {
            id: self.ids[usize::from(*place)],
            problem: error.clone().into(),
        };
        let failures = Vec::from_iter(self.failures.iter().map(failure));
        Answer::new(StatusCode::OK, Ok(OpenedAccounts { open: self.ids.len() - failures.len(), failures }), json)
    }
}
