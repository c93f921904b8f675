//! How long a request may take.
//!
//! **Invariant:** only a request whose body has not arrived gets a 408, and nothing has been done for it. One that is cut
//! short later may have taken effect, and gets the 503 that says so.

use std::{ops::Deref, time::Duration};

use axum::{
    body::Bytes,
    extract::{FromRequest, Request},
};
use client::{Error, PayError, Unknown};
use tokio::time::timeout;

use crate::{Problem, TRANSFERS};

const BODY_TIMEOUT: Duration = Duration::from_secs(20);

/// For a body to arrive and be answered. It leaves the slowest body time for one call to the cluster, which gives up after 5 s.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(25);

/// A body that has arrived in time.
pub(crate) struct WholeBody(Bytes);

impl Deref for WholeBody {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.0
    }
}

impl<S: Send + Sync> FromRequest<S> for WholeBody {
    type Rejection = Problem;

    async fn from_request(request: Request, state: &S) -> Result<WholeBody, Problem> {
        Ok(WholeBody(arrive_in_time(Bytes::from_request(request, state)).await??))
    }
}

pub(crate) async fn arrive_in_time<T>(body: impl Future<Output = T>) -> Result<T, Problem> {
    timeout(BODY_TIMEOUT, body).await.map_err(|_| Problem::incomplete())
}

pub(crate) async fn answer_in_time<T>(route: Option<&str>, handler: impl Future<Output = T>) -> Result<T, Problem> {
    timeout(REQUEST_TIMEOUT, handler).await.map_err(|_| match route {
        Some(TRANSFERS | "/v1/transfers/batch" | "/v1/holds") => PayError::Unknown(Unknown::Silence).into(),
        _ => Error::Unknown(Unknown::Silence).into(),
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Code;

    #[tokio::test(start_paused = true)]
    async fn a_handler_that_is_cut_short_has_an_unknown_outcome() {
        for (route, code) in [(TRANSFERS, Code::OutcomeUnknown), ("/v1/policy", Code::Unavailable)] {
            assert_eq!(answer_in_time(Some(route), std::future::pending::<()>()).await.unwrap_err().code, code);
        }
    }
}
