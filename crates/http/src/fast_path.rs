//! Serves the two requests that make up nearly all load, a transfer and a read of a balance, without the router.
//!
//! The router's layers and extractors allocate and copy more than these handlers do.
//!
//! **Invariant:** it is only a shortcut. It runs the same guard and the same handlers, and leaves any request that is
//! at all unusual to the router, which has both routes too.

use axum::{
    body::{Body, Bytes, HttpBody, to_bytes},
    http::{Method, Request},
    response::{IntoResponse, Response},
};
use client::Client;
use types::AccountId;

use crate::{ConnectionAuth, MAX_BODY_BYTES, Problem, TRANSFERS, guard, money, timeouts};

pub(crate) const ACCOUNT: &str = "/v1/accounts/{id}";

/// A request that needs no router.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum FastPath {
    Pay,
    Read(AccountId),
}

impl FastPath {
    pub fn of(request: &Request<impl HttpBody>) -> Option<FastPath> {
        match (request.method(), request.uri().path()) {
            (&Method::POST, TRANSFERS) => {
                (request.body().size_hint().exact()? <= MAX_BODY_BYTES as u64).then_some(FastPath::Pay)
            }
            (&Method::GET, path) => path.strip_prefix("/v1/accounts/")?.parse().ok().map(FastPath::Read),
            _ => None,
        }
    }

    pub async fn serve<B>(self, client: &Client, connection: &ConnectionAuth, request: Request<B>) -> Response
    where
        B: HttpBody<Data = Bytes, Error: Into<axum::BoxError>> + Send + 'static,
    {
        let (head, body) = request.into_parts();
        let route = if self == FastPath::Pay { TRANSFERS } else { ACCOUNT };
        let response = async {
            let caller = guard::authorize(connection, &head.method, Some(route), &head.headers).await?;
            let caller = caller.ok_or(wire::Denial::NoToken)?;
            let client = client.on_behalf_of(&caller);
            match self {
                FastPath::Pay => {
                    let body = timeouts::arrive_in_time(to_bytes(Body::new(body), MAX_BODY_BYTES)).await?;
                    money::pay(&client, &caller, &head.headers, &body.map_err(|_| Problem::incomplete())?).await
                }
                FastPath::Read(account) => Ok(money::read(&client, account).await?.into_response()),
            }
        };
        guard::charge_refusal(connection, response.await.into_response()).await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn anything_unusual_is_left_to_the_router() {
        let of = |method: &str, path: &str, bytes: usize| {
            FastPath::of(&Request::builder().method(method).uri(path).body(Body::from(vec![0; bytes])).unwrap())
        };
        assert_eq!(of("POST", "/v1/transfers", MAX_BODY_BYTES), Some(FastPath::Pay));
        assert_eq!(of("GET", "/v1/accounts/7?x", 0), Some(FastPath::Read(7.into())));
        assert_eq!(of("POST", "/v1/transfers", MAX_BODY_BYTES + 1), None);
        for (method, path) in [
            ("POST", "/v1/transfers/batch"),
            ("GET", "/v1/transfers"),
            ("PUT", "/v1/accounts/7"),
            ("HEAD", "/v1/accounts/7"),
            ("GET", "/v1/accounts/7/entries"),
            ("GET", "/v1/accounts/%37"),
            ("GET", "/v1/accounts/"),
        ] {
            assert_eq!(of(method, path, 0), None, "{method} {path}");
        }
    }
}
