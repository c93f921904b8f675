//! What a handler of the fast path gives out: calls to the cluster, and then an answer.

use std::{io::Write, time::Duration};

use axum::http::StatusCode;
use client::Ask;
use serde::Serialize;
use types::{AccountId, Key, TransferId};

use crate::{
    Problem,
    framing::ResponseWriter,
    problem::{self, MEDIA_TYPE},
};

/// The header of an answer whose outcome an earlier attempt had.
pub(crate) const REPLAYED: (&str, &str) = ("idempotent-replayed", "true");

/// The media type of an answer that comes a line at a time.
pub(crate) const LINES: &str = "application/x-ndjson";

/// Takes each call that a job makes, with the place that its reply must name.
pub trait Calls: FnMut(u16, Ask) {}

impl<F: FnMut(u16, Ask)> Calls for F {}

/// What the head of a response says.
#[derive(Clone, Copy)]
pub struct Answer {
    pub status: StatusCode,
    media_type: Option<&'static str>,
    is_replayed: bool,
    /// A success has its key in its body. With this in a header, a caller can tell that a rejection or a 204 is its own too.
    key: Option<TransferId>,
    /// The key of the account whose shard was asked, if the request has just one.
    pub subject: Option<Key>,
    /// How long the caller of a 503 should wait, if that is longer than usual.
    pub pause: Duration,
}

impl Answer {
    /// Appends the problem to `json`.
    pub fn refusing(problem: Problem, json: &mut Vec<u8>) -> Answer {
        Answer::new(StatusCode::OK, Err::<(), _>(problem), json)
    }

    pub(crate) fn new(success: StatusCode, view: Result<impl Serialize, Problem>, json: &mut Vec<u8>) -> Answer {
        let media_type = Some(if view.is_ok() { "application/json" } else { MEDIA_TYPE });
        let status = match view {
            Ok(view) => serde_json::to_writer(json, &view).map(|()| success),
            Err(problem) => serde_json::to_writer(json, &problem).map(|()| problem.code.status()),
        };
        Answer { media_type, ..Answer::written(status.expect("a view could not be written as JSON")) }
    }

    /// One whose JSON has been written.
    pub(crate) fn written(status: StatusCode) -> Answer {
        Answer {
            status,
            media_type: Some("application/json"),
            is_replayed: false,
            key: None,
            subject: None,
            pause: Duration::ZERO,
        }
    }

    /// A 204 that is about this key.
    pub(crate) fn empty(key: TransferId) -> Answer {
        Answer { media_type: None, key: Some(key), ..Answer::written(StatusCode::NO_CONTENT) }
    }

    pub(crate) fn about(self, account: Option<AccountId>) -> Answer {
        Answer { subject: account.map(AccountId::key), ..self }
    }

    pub(crate) fn into_line(self, json: &mut Vec<u8>) -> Answer {
        json.push(b'\n');
        Answer { media_type: Some(LINES), ..self }
    }

    /// Makes it the answer to a request with this idempotency key.
    pub(crate) fn keyed(self, key: TransferId, is_replayed: bool) -> Answer {
        Answer { is_replayed, key: (!self.status.is_success()).then_some(key), ..self }
    }

    /// Appends it to its body, as further fields of a batch's outcome.
    pub(crate) fn write_fields(&self, json: &mut Vec<u8>) {
        let replayed = if self.is_replayed { r#","replayed":true"# } else { "" };
        write!(json, r#","status":{}{replayed}"#, self.status.as_str())
            .and_then(|()| self.key.map_or(Ok(()), |key| write!(json, r#","key":"{key}""#)))
            .expect("a write to memory failed");
    }

    /// A node that `is_cut_off` asks for no pause, since another may well answer at once.
    pub fn write_headers(&self, response: &mut ResponseWriter, is_cut_off: bool) {
        self.media_type.into_iter().for_each(|media_type| response.header("content-type", media_type));
        if self.media_type == Some(LINES) {
            // Or nginx would keep every line until the last.
            response.header("x-accel-buffering", "no");
        }
        match (self.status, self.pause.as_secs_f32().round() as u32) {
            (StatusCode::SERVICE_UNAVAILABLE, _) if is_cut_off => response.header("retry-after", "0"),
            (StatusCode::SERVICE_UNAVAILABLE, seconds @ 2..) => response.header("retry-after", seconds.to_string()),
            _ => problem::advice(self.status).into_iter().for_each(|(name, value)| response.header(name, value)),
        }
        if self.is_replayed {
            response.header(REPLAYED.0, REPLAYED.1);
        }
        if let Some(key) = self.key {
            response.header("idempotency-key", key.to_string());
        }
    }
}
