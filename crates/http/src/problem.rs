//! Errors, as RFC 9457 problems.
//!
//! Invariant: a transfer gets a 400 or a 422 only if it has not moved money and never will.

use axum::{
    Json,
    extract::rejection::{BytesRejection, PathRejection},
    http::{HeaderValue, StatusCode, header},
    response::{IntoResponse, Response},
};
use client::{Error, PayError};
use ledger::{AccountId, Rejection, TransferId};
use serde::Serialize;
use utoipa::ToSchema;

use crate::MAX_BODY_BYTES;

pub(crate) const MEDIA_TYPE: &str = "application/problem+json";

/// An RFC 9457 problem.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, ToSchema)]
pub struct Problem {
    r#type: &'static str,
    title: &'static str,
    pub status: u16,
    /// Stable: programs should go by this.
    #[schema(example = "insufficient_funds")]
    pub code: &'static str,
    /// For people: what is wrong, and what to do.
    pub detail: String,
}

impl Problem {
    fn new(status: StatusCode, code: &'static str, detail: impl ToString) -> Problem {
        let title = status.canonical_reason().unwrap_or_default();
        Problem { r#type: "about:blank", title, status: status.as_u16(), code, detail: detail.to_string() }
    }

    pub fn invalid(detail: impl ToString) -> Problem {
        Problem::new(StatusCode::BAD_REQUEST, "invalid_request", detail)
    }

    pub fn no_such_account(id: AccountId) -> Problem {
        let detail = format!("there is no account {id}; check the id, or open it first");
        Problem::new(StatusCode::NOT_FOUND, "account_not_found", detail)
    }

    pub fn no_such_transfer(payer: AccountId, id: TransferId) -> Problem {
        let detail = format!("account {payer} has no transfer {id} so far; to be sure of its fate, send it again");
        Problem::new(StatusCode::NOT_FOUND, "transfer_not_found", detail)
    }

    pub fn unavailable(detail: impl ToString) -> Problem {
        Problem::new(StatusCode::SERVICE_UNAVAILABLE, "unavailable", detail)
    }

    pub(crate) fn no_such_path() -> Problem {
        Problem::new(StatusCode::NOT_FOUND, "not_found", "there is no such path; /openapi.json lists them")
    }

    pub(crate) fn wrong_method() -> Problem {
        let detail = "this path does not take that method; the Allow header lists those that it does";
        Problem::new(StatusCode::METHOD_NOT_ALLOWED, "method_not_allowed", detail)
    }
}

impl From<PayError> for Problem {
    fn from(error: PayError) -> Problem {
        let code = match error {
            PayError::Invalid(why) => return Problem::invalid(why),
            PayError::Unknown(_) => return Problem::new(StatusCode::SERVICE_UNAVAILABLE, "outcome_unknown", error),
            PayError::Rejected { reason, .. } => code_of(reason),
        };
        Problem::new(StatusCode::UNPROCESSABLE_ENTITY, code, error)
    }
}

pub(crate) fn code_of(reason: Rejection) -> &'static str {
    match reason {
        Rejection::InsufficientFunds { .. } => "insufficient_funds",
        Rejection::UnknownPayer | Rejection::UnknownPayee => "unknown_account",
        Rejection::CurrencyMismatch => "currency_mismatch",
        Rejection::IdempotencyConflict => "idempotency_conflict",
        Rejection::IdTooOld => "id_too_old",
    }
}

impl From<Error> for Problem {
    fn from(error: Error) -> Problem {
        match error {
            Error::Invalid(_) => Problem::invalid(error),
            Error::Conflict(_) => Problem::new(StatusCode::CONFLICT, "conflict", error),
            Error::UnknownCurrency => Problem::new(StatusCode::UNPROCESSABLE_ENTITY, "unknown_currency", error),
            Error::Unknown(_) | Error::Unaudited(_) => Problem::unavailable(error),
        }
    }
}

impl From<PathRejection> for Problem {
    fn from(rejection: PathRejection) -> Problem {
        Problem::invalid(format!("the path cannot be read ({rejection}); write it in plain ASCII"))
    }
}

/// Never a 400: the contents were not seen, so nothing can be promised about them.
impl From<BytesRejection> for Problem {
    fn from(rejection: BytesRejection) -> Problem {
        if rejection.status() == StatusCode::PAYLOAD_TOO_LARGE {
            let detail = format!("the body is over {MAX_BODY_BYTES} bytes; send only the fields in /openapi.json");
            Problem::new(StatusCode::PAYLOAD_TOO_LARGE, "body_too_large", detail)
        } else {
            Problem::new(StatusCode::REQUEST_TIMEOUT, "body_incomplete", "the body did not arrive whole; send it again")
        }
    }
}

impl IntoResponse for Problem {
    fn into_response(self) -> Response {
        let status = StatusCode::from_u16(self.status).unwrap_or(StatusCode::INTERNAL_SERVER_ERROR);
        let mut response = (status, [(header::CONTENT_TYPE, MEDIA_TYPE)], Json(self)).into_response();
        if status == StatusCode::SERVICE_UNAVAILABLE {
            response.headers_mut().insert(header::RETRY_AFTER, HeaderValue::from(1));
        }
        response
    }
}
