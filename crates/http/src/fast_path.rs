//! The requests that make up nearly all load: transfers, batches, holds, releases, openings, balances and statements.
//! They have no task and no socket of their own. A server takes one through these steps, and leaves
//! every other request to the router.
//!
//! 1. [`FastPath::of`] and [`FastPath::admit`], with its head.
//! 2. [`Admitted::start`], with its body. That names the calls to make of the cluster.
//! 3. [`Job::hear`], with the reply to each, and then [`Job::answer`].

use std::{sync::Arc, time::Duration};

use access::TokenState;
use client::{Concealment, Error, PayError, Release, Reply, Unknown};
use types::{AccountId, TransferId, UsedKey};
use wire::TokenId;

use crate::{
    BATCH, ConnectionAuth, HOLDS, Load, MAX_BODY_BYTES, OPENINGS, Problem, TRANSFERS,
    batch::{self, Batch},
    framing::Head,
    history::{Listing, PageQuery},
    holds::{self, Holding, Releasing},
    input,
    limits::MAX_BATCH_BYTES,
    money::{self, Opening, Payment, Reading},
    openings::{self, Openings},
    output::{Answer, Calls},
    parse,
};

pub(crate) const ACCOUNT: &str = "/v1/accounts/{id}";
pub(crate) const ENTRIES: &str = "/v1/accounts/{id}/entries";
pub(crate) const HOLD: &str = "/v1/accounts/{id}/holds/{key}";

/// A request that needs no router.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum FastPath {
    Pay,
    Batch,
    Openings,
    Hold,
    Release(AccountId, TransferId),
    Read(AccountId),
    Statement(AccountId),
    Open(AccountId),
}

impl FastPath {
    pub fn of(method: &str, path: &str) -> Option<FastPath> {
        match (method, path) {
            ("POST", TRANSFERS) => Some(FastPath::Pay),
            ("POST", BATCH) => Some(FastPath::Batch),
            ("POST", OPENINGS) => Some(FastPath::Openings),
            ("POST", HOLDS) => Some(FastPath::Hold),
            ("DELETE", path) => {
                let (account, key) = path.strip_prefix("/v1/accounts/")?.split_once("/holds/")?;
                Some(FastPath::Release(account.parse().ok()?, key.parse::<UsedKey>().ok()?.0))
            }
            ("PUT", path) => path.strip_prefix("/v1/accounts/")?.parse().ok().map(FastPath::Open),
            ("GET", path) => {
                let rest = path.strip_prefix("/v1/accounts/")?;
                match rest.strip_suffix("/entries") {
                    Some(account) => account.parse().ok().map(FastPath::Statement),
                    None => rest.parse().ok().map(FastPath::Read),
                }
            }
            _ => None,
        }
    }

    pub fn max_body_bytes(self) -> usize {
        if matches!(self, FastPath::Batch | FastPath::Openings) { MAX_BATCH_BYTES } else { MAX_BODY_BYTES }
    }

    /// Charges the request to its token. None if the node cannot yet tell which tokens are valid: ask again after
    /// [`TOKENS_POLL`](crate::TOKENS_POLL), and say how long the request has `waited`.
    pub fn admit(
        self,
        connection: &ConnectionAuth,
        head: &Head,
        waited: Duration,
    ) -> Option<Result<Admitted, Problem>> {
        let route = match self {
            FastPath::Pay => TRANSFERS,
            FastPath::Batch => BATCH,
            FastPath::Openings => OPENINGS,
            FastPath::Hold => HOLDS,
            FastPath::Release(..) => HOLD,
            FastPath::Read(_) | FastPath::Open(_) => ACCOUNT,
            FastPath::Statement(_) => ENTRIES,
        };
        let key = || parse::key(head.values("idempotency-key"));
        let headers = head.headers.iter().map(|header| header.name);
        let admitted = |caller| {
            let request = match self {
                _ if let Err(problem) = input::check_head(head.method, route, head.uri.query(), headers) => {
                    Request::Refused(match self {
                        FastPath::Pay | FastPath::Hold => problem.of_transfer(),
                        FastPath::Batch => problem.of_batch("the request"),
                        _ => problem,
                    })
                }
                FastPath::Pay => Request::Pay(key()),
                FastPath::Batch => Request::Batch { is_streamed: batch::wants_lines(head) },
                FastPath::Openings => Request::Openings,
                FastPath::Hold => Request::Hold(key()),
                FastPath::Release(account, id) => Request::Release(Release::new(account, id)),
                FastPath::Read(account) => Request::Read(account),
                FastPath::Open(account) => Request::Open(account),
                FastPath::Statement(account) => {
                    Request::Statement(account, parse::page(head.uri.query().unwrap_or_default()))
                }
            };
            Admitted { caller, request }
        };
        Some(connection.authorize(head, route, waited)?.map(admitted))
    }
}

/// A request whose token has been accepted.
pub struct Admitted {
    caller: Arc<TokenState>,
    request: Request,
}

/// What its head has said.
enum Request {
    Refused(Problem),
    Pay(Result<TransferId, Problem>),
    Batch { is_streamed: bool },
    Openings,
    Hold(Result<TransferId, Problem>),
    Release(Release),
    Read(AccountId),
    Open(AccountId),
    Statement(AccountId, Result<PageQuery, Problem>),
}

impl Admitted {
    /// The token whose share the calls take.
    pub fn token(&self) -> TokenId {
        self.caller.id
    }

    /// A request that is refused has made no call.
    pub fn start(self, body: Result<&[u8], Problem>, load: &mut Load, call: impl Calls) -> Result<Job, Problem> {
        let Admitted { caller, request } = self;
        if matches!(request, Request::Release(_) | Request::Read(_) | Request::Statement(..)) {
            input::check_unread(body.clone()?)?;
        }
        let work = match request {
            Request::Refused(problem) => return Err(problem),
            Request::Pay(key) => Work::Pay(money::post_transfer(&caller, body?, key?, load, call)?),
            Request::Batch { is_streamed } => Work::Batch(batch::post_batch(&caller, body, is_streamed, load, call)?),
            Request::Openings => Work::Openings(openings::post_accounts(&caller, body, load, call)?),
            Request::Hold(key) => Work::Hold(holds::post_hold(&caller, body?, key?, load, call)?),
            Request::Release(release) => Work::Release(Releasing::start(&caller, release, load, call)?),
            Request::Read(account) => Work::Read(Reading::start(&caller, account, load, call)?),
            Request::Open(account) => Work::Open(Opening::permit(&caller, account, body?)?.start(load, call)?),
            Request::Statement(account, query) => {
                Work::Statement(Listing::start(caller.clone(), account, query?, load, call)?)
            }
        };
        Ok(Job { token: caller.id, concealment: (&caller.grant).into(), caller, work })
    }
}

/// A request that waits for the cluster. It counts against its token's share until it is dropped, so keep it until it is
/// done, even if its caller has hung up.
pub struct Job {
    pub token: TokenId,
    concealment: Concealment,
    caller: Arc<TokenState>,
    work: Work,
}

enum Work {
    Pay(Payment),
    Batch(Batch),
    Openings(Openings),
    Hold(Holding),
    Release(Releasing),
    Read(Reading),
    Open(Opening),
    Statement(Listing),
}

impl Job {
    pub fn hear(&mut self, place: u16, mut reply: Reply, call: impl Calls) {
        reply.conceal(self.concealment);
        if let Reply::Paid(Err(PayError::Unknown(why)))
        | Reply::Held(Err(PayError::Unknown(why)))
        | Reply::Wallet(Err(Error::Unknown(why))) = reply
            && matches!(why, Unknown::Unavailable(reason) if reason.is_outage())
        {
            self.caller.refund();
        }
        match (&mut self.work, reply) {
            (Work::Pay(payment), reply) => payment.hear(place, reply, call),
            (Work::Batch(batch), reply) => batch.hear(place, reply, call),
            (Work::Openings(openings), Reply::Opened(opened)) => openings.hear(place, opened),
            (Work::Hold(holding), Reply::Held(outcome)) => holding.outcome = Some(outcome),
            (Work::Release(releasing), reply) => releasing.hear(reply, call),
            (Work::Read(reading), Reply::Wallet(found)) => reading.found = Some(found),
            (Work::Open(opening), reply) => opening.hear(reply, call),
            (Work::Statement(listing), Reply::Statement(found)) => listing.hear(found, call),
            (_, other) => unreachable!("each ask has its own kind of reply, but got {other:?}"),
        }
    }

    /// Whether every call has had its reply.
    pub fn is_done(&self) -> bool {
        match &self.work {
            Work::Pay(payment) => payment.is_done(),
            Work::Batch(batch) => batch.is_done(),
            Work::Openings(openings) => openings.is_done(),
            Work::Hold(holding) => holding.outcome.is_some(),
            Work::Release(releasing) => releasing.outcome.is_some(),
            Work::Read(reading) => reading.found.is_some(),
            Work::Open(opening) => opening.outcome.is_some(),
            Work::Statement(listing) => listing.found.is_some(),
        }
    }

    /// Whether a line of a streamed answer is ready.
    pub fn has_line(&self) -> bool {
        matches!(&self.work, Work::Batch(batch) if batch.has_line())
    }

    /// Appends the answer's body to `json` once it is done, or else its next line.
    pub fn answer(&mut self, json: &mut Vec<u8>) -> Answer {
        match &mut self.work {
            Work::Pay(payment) => payment.answer(json),
            Work::Batch(batch) => batch.answer(json),
            Work::Openings(openings) => openings.answer(json),
            Work::Hold(holding) => holding.answer(json),
            Work::Release(releasing) => releasing.answer(json),
            Work::Read(reading) => reading.answer(json),
            Work::Open(opening) => opening.answer(json),
            Work::Statement(listing) => listing.answer(json),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn anything_unusual_is_left_to_the_router() {
        assert_eq!(FastPath::of("POST", "/v1/transfers"), Some(FastPath::Pay));
        assert_eq!(FastPath::of("GET", "/v1/accounts/7"), Some(FastPath::Read(7.into())));
        for (method, path) in [
            ("POST", "/v1/transfers/"),
            ("GET", "/v1/transfers"),
            ("PATCH", "/v1/accounts/7"),
            ("PUT", "/v1/accounts/batch"),
            ("HEAD", "/v1/accounts/7"),
            ("HEAD", "/v1/accounts/7/entries"),
            ("GET", "/v1/accounts/7/entries/"),
            ("GET", "/v1/accounts/%37"),
            ("GET", "/v1/accounts/"),
        ] {
            assert_eq!(FastPath::of(method, path), None, "{method} {path}");
        }
    }
}
