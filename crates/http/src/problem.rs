//! Errors, as RFC 9457 problems.
//!
//! **Invariant:** a transfer gets a 422 only if, with those contents, it has not moved money and never will. No other
//! error says anything about earlier attempts, so none of them advises another key.

use axum::{
    Extension, Json,
    extract::rejection::{BytesRejection, PathRejection},
    http::{StatusCode, header},
    response::{IntoResponse, Response},
};
use client::{Error, FeedError, PayError, Unknown};
use serde::Serialize;
use types::{AccountId, Rejection, TransferId};
use utoipa::ToSchema;
use wire::{Denial, Unavailable};

use crate::{Code, MAX_BODY_BYTES, limits::MAX_BATCH_BYTES, text::Text};

pub(crate) const MEDIA_TYPE: &str = "application/problem+json";

/// An RFC 9457 problem.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, ToSchema)]
pub struct Problem {
    // A thin reference, since every handler's result has room for a problem.
    #[schema(value_type = String)]
    r#type: &'static &'static str,
    title: &'static str,
    pub status: u16,
    pub code: Code,
    /// For people: what is wrong, and what to do.
    pub detail: String,
    /// With `insufficient_funds`, if the token has `read`: the payer's balance at the rejection, with what was held.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    balance: Option<u64>,
    /// With `balance`: the payer's sequence number at that balance.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    sequence: Option<u64>,
    /// With `unknown_account`: which of the transfer's accounts does not exist.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false, inline)]
    field: Option<Field>,
    /// If a batch of transfers is malformed or forbidden for the sake of some of them: their places in it, from 0.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false, value_type = Option<Vec<u16>>)]
    places: Option<Box<[u16]>>,
    /// With `cursor_lost`, if this ledger was restored from the cursor's.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    rewind: Option<Box<Rewind>>,
    /// With `events_lost`: it goes on from the same place, without the lost events.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false, value_type = Option<String>)]
    cursor: Option<Box<Text<client::FeedCursor>>>,
    /// Whether it is due to [an outage](is_outage), so that the request is [not charged](access::TokenState::refund).
    #[serde(skip)]
    is_outage: bool,
}

/// Marks the response of a request that has met [an outage](is_outage).
#[derive(Clone)]
pub(crate) struct Outage;

/// Whether the call's shard is out, or the archive that it needs.
pub(crate) fn is_outage(why: Unknown) -> bool {
    use Unavailable::{ArchiveUnreadable, SearchesFull, Searching};
    matches!(why, Unknown::Unavailable(it) if it.is_outage() || matches!(it, ArchiveUnreadable | Searching | SearchesFull))
}

/// What a consumer of the change feed must undo after a restore, and where it goes on.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, ToSchema)]
pub(crate) struct Rewind {
    /// It withdraws no more than it must. An earlier version leaves it out.
    #[schema(required = false)]
    pub exact: ExactRewind,
    /// For events that were stored without their `era`. It may withdraw more.
    pub by_range: RewindByRange,
    /// In RFC 3339, and only if one time does for every key: the events whose `time` is this or later are withdrawn.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub since: Option<String>,
    /// Only with `since`. It is that of `by_range`.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub cursor: Option<String>,
}

/// The events that are withdrawn, for each range of keys.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, ToSchema)]
pub(crate) struct ExactRewind {
    pub ranges: Vec<ExactRange>,
    /// It gives what this ledger has in their place.
    pub cursor: String,
}

/// Drop or undo the events whose `key` is from `first` to `last`, if their `era` is later, or is the same and their `time` is `since` or later.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, ToSchema)]
pub(crate) struct ExactRange {
    pub first: String,
    pub last: String,
    pub era: u16,
    pub since: String,
}

/// The same by dates alone.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, ToSchema)]
pub(crate) struct RewindByRange {
    pub ranges: Vec<WithdrawnRange>,
    /// It gives what this ledger has in their place.
    pub cursor: String,
}

/// Drop or undo the events from `since` on whose `key` is from `first` to `last`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, ToSchema)]
pub(crate) struct WithdrawnRange {
    pub first: String,
    pub last: String,
    pub since: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, ToSchema)]
#[serde(rename_all = "lowercase")]
enum Field {
    From,
    To,
    Fees,
}

impl Problem {
    fn new(code: Code, detail: impl ToString) -> Problem {
        let title = code.status().canonical_reason().unwrap_or_default();
        let (status, detail) = (code.status().as_u16(), detail.to_string());
        Problem {
            r#type: &"about:blank",
            title,
            status,
            code,
            detail,
            balance: None,
            sequence: None,
            field: None,
            places: None,
            rewind: None,
            cursor: None,
            is_outage: false,
        }
    }

    pub fn invalid(detail: impl ToString) -> Problem {
        Problem::new(Code::InvalidRequest, detail)
    }

    /// Adds the advice that goes with every malformed transfer: it may be a garbled retry of one that was paid.
    pub(crate) fn of_transfer(self) -> Problem {
        PayError::Invalid(self.detail).into()
    }

    /// Makes it the problem of a whole batch, and says which part of the batch is malformed.
    pub(crate) fn of_batch(self, place: &str) -> Problem {
        let advice = "this request paid nothing, but an earlier one may have; mend it, and send it with the same keys";
        Problem { code: Code::InvalidBatch, detail: format!("{advice}. In {place}: {}", self.detail), ..self }
    }

    /// What has come of each transfer of a batch, or else the first problem, with the places of all that have one.
    pub(crate) fn of_any<T>(results: impl Iterator<Item = Result<T, Problem>>) -> Result<Vec<T>, Problem> {
        let (mut results, mut sound) = (results.zip(0..), Vec::new());
        while let Some((result, first)) = results.next() {
            sound.push(result.map_err(|problem| {
                let others = results.by_ref().filter_map(|(result, place)| result.is_err().then_some(place));
                Problem { places: Some([first].into_iter().chain(others).collect()), ..problem }
            })?);
        }
        Ok(sound)
    }

    pub fn no_such_account(id: AccountId) -> Problem {
        let detail = format!("there is no account {id}; check the id, or open it first");
        Problem::new(Code::AccountNotFound, detail)
    }

    pub fn no_such_transfer(payer: AccountId, id: TransferId) -> Problem {
        let detail =
            format!("account {payer} has no transfer {id} so far; to be sure, send it again with the same key");
        Problem::new(Code::TransferNotFound, detail)
    }

    pub fn no_such_hold(account: AccountId, id: TransferId) -> Problem {
        let advice =
            "if an attempt to open it may be on its way, send that again with the same key, and then release it";
        Problem::new(Code::HoldNotFound, format!("account {account} has opened no hold {id} so far; {advice}"))
    }

    pub(crate) fn no_such_node(name: &str) -> Problem {
        let detail = format!("no node is called {name}; `pennyrail nodes` and /v1/nodes list them");
        Problem::new(Code::NodeNotFound, detail)
    }

    pub(crate) fn no_version(subject: &str) -> Problem {
        let detail = format!(
            "this request changed nothing, since it names no version; read one with GET {subject}/version, and add it as ?version="
        );
        Problem::new(Code::VersionRequired, detail)
    }

    /// The problem of an order or a refill. The present version is left out: the caller must first look at what has changed.
    pub(crate) fn of_order(error: Error) -> Problem {
        let detail = "this request changed nothing: there has been a change since its version was read, which an earlier \
                      attempt may have made. If it is still wanted, read the version again";
        if let Error::OtherVersion(_) = error { Problem::new(Code::VersionMismatch, detail) } else { error.into() }
    }

    pub(crate) fn cursor_lost(rewind: Rewind, detail: String) -> Problem {
        Problem { rewind: Some(rewind.into()), ..Problem::new(Code::CursorLost, detail) }
    }

    pub fn unavailable(detail: impl ToString) -> Problem {
        Problem::new(Code::Unavailable, detail)
    }

    pub fn cut_off() -> Problem {
        Problem::unavailable(
            "this node reaches no majority of any shard, so the outcome is unknown; send the same request to another node",
        )
    }

    pub(crate) fn not_enrolled() -> Problem {
        Problem::unavailable(
            "this node has not heard from the others, and cannot tell which tokens are valid. It needs a majority of some \
             shard, and must not be released; ask another, check its --join, or see its status with the nodes' secret, \
             from `node/secret` in the credentials",
        )
    }

    pub(crate) fn no_such_token() -> Problem {
        let detail = "there is no such token; give its id from the list of tokens, not its secret";
        Problem::new(Code::TokenNotFound, detail)
    }

    pub fn too_large() -> Problem {
        let detail = format!("a body has {MAX_BODY_BYTES} bytes at most, and a batch {MAX_BATCH_BYTES}; send less");
        Problem::new(Code::BodyTooLarge, detail)
    }

    pub fn incomplete() -> Problem {
        Problem::new(Code::BodyIncomplete, "the body did not arrive whole; send it again")
    }

    pub(crate) fn no_such_path() -> Problem {
        Problem::new(Code::NotFound, "there is no such path; /openapi.json lists them")
    }

    pub(crate) fn not_for_a_batch() -> Problem {
        let detail = "a batch takes only transfers, holds, releases, openings, reads of accounts and look-ups, with valid ids \
                      and no query or escape in their paths; send this request alone";
        Problem::new(Code::NotFound, detail)
    }

    pub(crate) fn wrong_method() -> Problem {
        let detail = "this path does not take that method; the Allow header lists those that it does";
        Problem::new(Code::MethodNotAllowed, detail)
    }
}

impl From<PayError> for Problem {
    fn from(error: PayError) -> Problem {
        let reason = match error {
            PayError::Invalid(why) if client::is_of_salvage(&why) => return Problem::new(Code::Conflict, why),
            PayError::Invalid(_) => return Problem::invalid(error),
            // No fault of the server's, but not final either: the key's time will come.
            PayError::Unknown(Unknown::Unavailable(Unavailable::FutureId)) => {
                return Problem::new(Code::IdInFuture, error);
            }
            PayError::Unknown(Unknown::Denied(denial)) => {
                let detail = format!("{denial}; once that is put right, send the transfer again with the same key");
                return Problem { detail, ..denial.into() };
            }
            PayError::Unknown(why) => {
                return Problem { is_outage: is_outage(why), ..Problem::new(Code::OutcomeUnknown, error) };
            }
            PayError::Conflict => Rejection::IdempotencyConflict,
            PayError::Rejected { reason, .. } => reason,
        };
        let problem = Problem::new(code_of(reason), error);
        match reason {
            Rejection::InsufficientFunds { sequence, balance } | Rejection::FundsHeld { sequence, balance } => {
                Problem { balance: Some(balance), sequence: Some(sequence), ..problem }
            }
            Rejection::UnknownPayer => Problem { field: Some(Field::From), ..problem },
            Rejection::UnknownPayee => Problem { field: Some(Field::To), ..problem },
            Rejection::UnknownFeePayee => Problem { field: Some(Field::Fees), ..problem },
            Rejection::UnknownPayment | Rejection::RefundExceedsPayment | Rejection::AlreadyRefunded => problem,
            Rejection::InsufficientFundsConcealed
            | Rejection::CurrencyMismatch
            | Rejection::IdempotencyConflict
            | Rejection::AccountFrozen => problem,
            Rejection::HoldNotOpen | Rejection::TooManyHolds => problem,
            Rejection::SequenceMismatch | Rejection::TooManyRefunds => problem,
            Rejection::CapExceeded | Rejection::CapPeriodOver | Rejection::TooManyCaps => problem,
            Rejection::AccountClosed | Rejection::HoldsOpen | Rejection::UnknownPocket => problem,
        }
    }
}

pub(crate) fn code_of(reason: Rejection) -> Code {
    match reason {
        Rejection::InsufficientFunds { .. } | Rejection::FundsHeld { .. } | Rejection::InsufficientFundsConcealed => {
            Code::InsufficientFunds
        }
        Rejection::UnknownPayer | Rejection::UnknownPayee | Rejection::UnknownFeePayee => Code::UnknownAccount,
        Rejection::CurrencyMismatch => Code::CurrencyMismatch,
        Rejection::UnknownPayment => Code::UnknownPayment,
        Rejection::RefundExceedsPayment => Code::RefundExceedsPayment,
        Rejection::AlreadyRefunded => Code::AlreadyRefunded,
        Rejection::IdempotencyConflict => Code::IdempotencyConflict,
        Rejection::AccountFrozen => Code::AccountFrozen,
        Rejection::HoldNotOpen => Code::HoldNotOpen,
        Rejection::TooManyHolds => Code::TooManyHolds,
        Rejection::SequenceMismatch => Code::SequenceMismatch,
        Rejection::CapExceeded => Code::CapExceeded,
        Rejection::CapPeriodOver => Code::CapPeriodOver,
        Rejection::TooManyCaps => Code::TooManyCaps,
        Rejection::TooManyRefunds => Code::TooManyRefunds,
        Rejection::AccountClosed => Code::AccountClosed,
        Rejection::HoldsOpen => Code::HoldsOpen,
        Rejection::UnknownPocket => Code::UnknownPocket,
    }
}

impl From<Error> for Problem {
    fn from(error: Error) -> Problem {
        match error {
            Error::Invalid(why) if client::is_of_salvage(&why) => Problem::new(Code::Conflict, why),
            Error::Invalid(_) => Problem::invalid(error),
            Error::Denied(denial) => denial.into(),
            Error::Conflict(_) => Problem::new(Code::Conflict, error),
            Error::OtherVersion(_) => Problem::new(Code::VersionMismatch, error),
            Error::UnknownCurrency => Problem::new(Code::UnknownCurrency, error),
            Error::Unknown(Unknown::Unavailable(reason @ Unavailable::OutOfMemory)) => {
                Problem::new(Code::OutOfMemory, reason)
            }
            Error::Unknown(why) => Problem { is_outage: is_outage(why), ..Problem::unavailable(error) },
            Error::Unaudited(_) | Error::Unconfirmed(_) => Problem::unavailable(error),
        }
    }
}

impl From<FeedError> for Problem {
    fn from(error: FeedError) -> Problem {
        match error {
            FeedError::CursorLost => Problem::new(Code::CursorLost, error),
            FeedError::Gap(ref cursor) => {
                Problem { cursor: Some(Text(*cursor.clone()).into()), ..Problem::new(Code::EventsLost, &error) }
            }
            FeedError::Failed(error) => error.into(),
        }
    }
}

impl From<Denial> for Problem {
    fn from(denial: Denial) -> Problem {
        let code = match denial {
            Denial::NoToken | Denial::UnknownToken | Denial::Revoked | Denial::Expired => Code::Unauthorized,
            Denial::Forbidden | Denial::NotAMember | Denial::OtherCluster => Code::Forbidden,
            Denial::TooManyConnections | Denial::TooFast => Code::OverLimit,
        };
        Problem::new(code, denial)
    }
}

impl From<PathRejection> for Problem {
    fn from(rejection: PathRejection) -> Problem {
        Problem::invalid(format!("the path cannot be read ({rejection}); write it in plain ASCII"))
    }
}

impl From<BytesRejection> for Problem {
    fn from(rejection: BytesRejection) -> Problem {
        if rejection.status() == StatusCode::PAYLOAD_TOO_LARGE { Problem::too_large() } else { Problem::incomplete() }
    }
}

/// The header that tells a caller what to do after this status.
pub(crate) fn advice(status: StatusCode) -> Option<(&'static str, &'static str)> {
    match status {
        StatusCode::SERVICE_UNAVAILABLE | StatusCode::TOO_MANY_REQUESTS => Some(("retry-after", "1")),
        StatusCode::UNAUTHORIZED => Some(("www-authenticate", "Bearer")),
        _ => None,
    }
}

impl IntoResponse for Problem {
    fn into_response(self) -> Response {
        let status = self.code.status();
        let outage = self.is_outage.then_some(Extension(Outage));
        (status, [(header::CONTENT_TYPE, MEDIA_TYPE)], advice(status).map(|header| [header]), outage, Json(self))
            .into_response()
    }
}
