//! Many requests of any kinds in one. Each takes the steps that it would take alone, as a job of its own.
//!
//! Invariant: each outcome means what the answer to that request alone would have meant. A problem with the batch as a whole is
//! no outcome: some of its requests may have been carried out by an earlier one.

use std::{borrow::Cow, io::Write};

use axum::http::StatusCode;
use serde::Deserialize;
use serde_json::value::RawValue;
use utoipa::ToSchema;
use wire::Claim;

use crate::{Answer, Problem, field::Object, limits::MAX_TRANSFERS, parse, problem::MEDIA_TYPE};

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(crate) struct MixedBatch<'a> {
    #[serde(borrow)]
    #[schema(value_type = Vec<BatchedRequest>, max_items = 1000)]
    requests: Vec<Object<BatchedRequest<'a>>>,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(crate) struct BatchedRequest<'a> {
    #[serde(borrow)]
    #[schema(value_type = String, example = "GET")]
    pub method: Cow<'a, str>,
    #[serde(borrow)]
    #[schema(value_type = String, example = "/v1/accounts/1001")]
    pub path: Cow<'a, str>,
    /// Its `Idempotency-Key`.
    pub key: Option<String>,
    #[schema(value_type = Option<Object>)]
    pub body: Option<&'a RawValue>,
}

/// It only describes what [`Mixed::answer`] writes.
#[derive(ToSchema)]
#[expect(dead_code)]
pub(crate) struct BatchedAnswers {
    outcomes: Vec<BatchedAnswer>,
}

/// What one request would have been answered alone.
#[derive(ToSchema)]
#[expect(dead_code)]
struct BatchedAnswer {
    /// Its place in the batch, from 0.
    place: u16,
    /// Its JSON, or a problem. A 204 has none.
    #[schema(value_type = Option<Object>)]
    body: Option<()>,
    status: u16,
    /// Its header `Idempotent-Replayed`.
    #[schema(nullable = false)]
    replayed: Option<bool>,
    /// Its header `Idempotency-Key`.
    #[schema(nullable = false)]
    key: Option<String>,
}

/// Make many requests
///
/// Transfers, holds, releases, openings, reads of accounts and look-ups, in any mix. Any other request has the outcome `not_found`.
/// Each stands alone: they are not atomic, and may be applied in any order.
/// With `Accept: application/x-ndjson` the answer is streamed, so that a slow request holds up no other. Each line then has
/// the outcomes that have become ready, in any order.
#[utoipa::path(
    post, path = "/v1/batch",
    request_body = MixedBatch,
    responses(
        (status = 200, description = "An outcome for each request, good or bad", body = BatchedAnswers),
        (status = 400, description = "Malformed; an earlier batch may have taken effect", body = Problem, content_type = MEDIA_TYPE),
        (status = "default", description = "Every outcome is unknown", body = Problem, content_type = MEDIA_TYPE),
    )
)]
pub(crate) fn post_requests(body: &[u8]) -> Result<Vec<Object<BatchedRequest<'_>>>, Problem> {
    const EXAMPLE: &str = r#"{"requests": [{"method": "GET", "path": "/v1/accounts/1001"}]}"#;
    let MixedBatch { requests } = parse::object(body, EXAMPLE).map_err(|problem| problem.of_batch("the body"))?;
    if requests.len() > MAX_TRANSFERS {
        return Err(Problem::invalid(format!("send {MAX_TRANSFERS} at most")).of_batch("requests"));
    }
    match requests.iter().position(|Object(request)| request.body.is_some_and(|body| !body.get().starts_with('{'))) {
        Some(place) => Err(Problem::invalid("body: give a JSON object").of_batch(&format!("requests[{place}]"))),
        None => Ok(requests),
    }
}

/// A batch's jobs, on their way to its answer.
pub(crate) struct Mixed<J> {
    /// By their places. A request that was refused at once has none.
    pub jobs: Vec<Result<J, Problem>>,
    /// How many of them are not done.
    open: usize,
    /// The places of those that are done, and in no line yet.
    unsent: Vec<u16>,
    is_streamed: bool,
    _claim: Claim,
}

impl<J> Mixed<J> {
    pub fn new(jobs: Vec<Result<J, Problem>>, is_done: fn(&J) -> bool, is_streamed: bool, _claim: Claim) -> Mixed<J> {
        let done = jobs.iter().zip(0..).filter(|(job, _)| job.as_ref().map_or(true, is_done));
        let unsent = Vec::from_iter(done.map(|(_, place)| place));
        Mixed { open: jobs.len() - unsent.len(), jobs, unsent, is_streamed, _claim }
    }

    pub fn note_done(&mut self, place: u16) {
        self.open -= 1;
        self.unsent.push(place);
    }

    pub fn is_done(&self) -> bool {
        self.open == 0
    }

    pub fn has_line(&self) -> bool {
        self.is_streamed && !self.unsent.is_empty()
    }

    /// Appends the outcomes that have not been sent. `answer` appends the body of a job's.
    pub fn answer(&mut self, json: &mut Vec<u8>, answer: fn(&mut J, &mut Vec<u8>) -> Answer) -> Answer {
        self.unsent.sort_unstable();
        json.extend_from_slice(br#"{"outcomes":["#);
        for (count, place) in self.unsent.drain(..).enumerate() {
            let comma = if count == 0 { "" } else { "," };
            write!(json, r#"{comma}{{"place":{place},"body":"#).expect("a write to memory failed");
            let body_start = json.len();
            let answer = match &mut self.jobs[usize::from(place)] {
                Ok(job) => answer(job, json),
                Err(problem) => Answer::refusing(problem.clone(), json),
            };
            if json.len() == body_start {
                json.extend_from_slice(b"null");
            }
            answer.write_fields(json);
            json.push(b'}');
        }
        json.extend_from_slice(b"]}");
        let whole = Answer::written(StatusCode::OK);
        if self.is_streamed { whole.into_line(json) } else { whole }
    }
}
