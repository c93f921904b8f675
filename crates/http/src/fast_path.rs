//! The requests that make up nearly all load: transfers, batches, holds, releases, openings, balances, look-ups and statements.
//! They have no task and no socket of their own. A server takes one through these steps, and leaves
//! every other request to the router.
//!
//! 1. [`FastPath::of`] and [`FastPath::admit`], with its head.
//! 2. [`Admitted::start`], with its body. That names the calls to make of the cluster.
//! 3. [`Job::hear`], with the reply to each, and then [`Job::answer`].

use std::{sync::Arc, time::Duration};

use access::TokenState;
use client::{Ask, Concealment, Error, PastTransfer, PayError, Release, Reply};
use types::{AccountId, TransferId, UsedKey};
use wire::{Op, TokenId};

use crate::{
    BATCH, ConnectionAuth, HOLDS, Load, MAX_BODY_BYTES, MIXED, OPENINGS, Problem, TRANSFERS,
    batch::{self, Batch, Prepayment},
    field::Object,
    framing::Head,
    guard,
    history::{Listing, LookUp, PageQuery},
    holds::{self, Holding, Releasing},
    input,
    limits::MAX_BATCH_BYTES,
    mixed::{self, BatchedRequest, Mixed},
    money::{self, Opening, Payment, Reading},
    openings::{self, Openings},
    output::{Answer, Calls},
    parse,
    problem::is_outage,
    timeouts::{CALL_TIMEOUT, SETTLE_TIMEOUT},
};

pub(crate) const ACCOUNT: &str = "/v1/accounts/{id}";
pub(crate) const ENTRIES: &str = "/v1/accounts/{id}/entries";
pub(crate) const HOLD: &str = "/v1/accounts/{id}/holds/{key}";
pub(crate) const OUTCOME: &str = "/v1/accounts/{id}/transfers/{key}";

/// A request that needs no router.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum FastPath {
    Pay,
    Batch,
    Mixed,
    Openings,
    Hold,
    Release(AccountId, TransferId),
    Read(AccountId),
    LookUp(AccountId, TransferId),
    Statement(AccountId),
    Open(AccountId),
}

impl FastPath {
    pub fn of(method: &str, path: &str) -> Option<FastPath> {
        match (method, path) {
            ("POST", TRANSFERS) => Some(FastPath::Pay),
            ("POST", BATCH) => Some(FastPath::Batch),
            ("POST", MIXED) => Some(FastPath::Mixed),
            ("POST", OPENINGS) => Some(FastPath::Openings),
            ("POST", HOLDS) => Some(FastPath::Hold),
            ("DELETE", path) => {
                let (account, key) = path.strip_prefix("/v1/accounts/")?.split_once("/holds/")?;
                Some(FastPath::Release(account.parse().ok()?, key.parse::<UsedKey>().ok()?.0))
            }
            ("PUT", path) => path.strip_prefix("/v1/accounts/")?.parse().ok().map(FastPath::Open),
            ("GET", path) => {
                let rest = path.strip_prefix("/v1/accounts/")?;
                match rest.split_once('/') {
                    None => rest.parse().ok().map(FastPath::Read),
                    Some((account, "entries")) => account.parse().ok().map(FastPath::Statement),
                    Some((account, rest)) => {
                        let key = rest.strip_prefix("transfers/")?.parse::<UsedKey>().ok()?;
                        Some(FastPath::LookUp(account.parse().ok()?, key.0))
                    }
                }
            }
            _ => None,
        }
    }

    pub fn max_body_bytes(self) -> usize {
        if self.is_batch() { MAX_BATCH_BYTES } else { MAX_BODY_BYTES }
    }

    fn is_batch(self) -> bool {
        matches!(self, FastPath::Batch | FastPath::Mixed | FastPath::Openings)
    }

    fn route(self) -> &'static str {
        match self {
            FastPath::Pay => TRANSFERS,
            FastPath::Batch => BATCH,
            FastPath::Mixed => MIXED,
            FastPath::Openings => OPENINGS,
            FastPath::Hold => HOLDS,
            FastPath::Release(..) => HOLD,
            FastPath::Read(_) | FastPath::Open(_) => ACCOUNT,
            FastPath::LookUp(..) => OUTCOME,
            FastPath::Statement(_) => ENTRIES,
        }
    }

    /// What it asks, given its idempotency keys. None if that depends on more of a head, so that no batch can carry it.
    fn single<'a>(self, keys: impl Iterator<Item = &'a [u8]>) -> Option<Request> {
        Some(match self {
            FastPath::Pay => Request::Pay(parse::key(keys)),
            FastPath::Hold => Request::Hold(parse::key(keys)),
            FastPath::Release(account, id) => Request::Release(Release::new(account, id)),
            FastPath::Read(account) => Request::Read(account),
            FastPath::Open(account) => Request::Open(account),
            FastPath::LookUp(payer, id) => Request::LookUp(payer, id),
            FastPath::Batch | FastPath::Mixed | FastPath::Openings | FastPath::Statement(_) => return None,
        })
    }

    /// Charges the request to its token. None if the node cannot yet tell which tokens are valid: ask again after
    /// [`TOKENS_POLL`](crate::TOKENS_POLL), and say how long the request has `waited`.
    pub fn admit(
        self,
        connection: &ConnectionAuth,
        head: &Head,
        waited: Duration,
    ) -> Option<Result<Admitted, Problem>> {
        let route = self.route();
        let headers = head.headers.iter().map(|header| header.name);
        let admitted = |caller| {
            let request = match self {
                _ if let Err(problem) = input::check_head(head.method, route, head.target.query(), headers) => {
                    Request::Refused(match self {
                        FastPath::Pay | FastPath::Hold => problem.of_transfer(),
                        FastPath::Batch | FastPath::Mixed => problem.of_batch("the request"),
                        _ => problem,
                    })
                }
                FastPath::Batch => Request::Batch { is_streamed: batch::wants_lines(head) },
                FastPath::Mixed => Request::Mixed { is_streamed: batch::wants_lines(head) },
                FastPath::Openings => Request::Openings,
                FastPath::Statement(account) => {
                    Request::Statement(account, parse::page(head.target.query().unwrap_or_default()))
                }
                _ => self.single(head.values("idempotency-key")).expect("a request that needs its head has no arm"),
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
    Mixed { is_streamed: bool },
    Openings,
    Hold(Result<TransferId, Problem>),
    Release(Release),
    Read(AccountId),
    Open(AccountId),
    LookUp(AccountId, TransferId),
    Statement(AccountId, Result<PageQuery, Problem>),
}

impl Admitted {
    /// The token whose share the calls take.
    pub fn token(&self) -> TokenId {
        self.caller.id
    }

    /// A request that is refused has made no call.
    pub fn start(self, body: Result<&[u8], Problem>, load: &mut Load, mut call: impl Calls) -> Result<Job, Problem> {
        let Admitted { caller, request } = self;
        if matches!(request, Request::Release(_) | Request::Read(_) | Request::LookUp(..) | Request::Statement(..)) {
            input::check_unread(body.clone()?)?;
        }
        let work = match request {
            Request::Refused(problem) => return Err(problem),
            Request::Pay(key) => Work::Pay(money::post_transfer(&caller, body?, key?, load, call)?),
            Request::Batch { is_streamed } => Work::Batch(batch::post_batch(&caller, body, is_streamed, load, call)?),
            Request::Mixed { is_streamed } => Work::Mixed(start_mixed(&caller, body, is_streamed, load, &mut call)?),
            Request::LookUp(payer, id) => Work::LookUp(LookUp::permit(&caller, payer, id)?.start(load, call)?.into()),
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

/// It pays and finds room as a batch of transfers does.
fn start_mixed(
    caller: &Arc<TokenState>,
    body: Result<&[u8], Problem>,
    is_streamed: bool,
    load: &mut Load,
    call: &mut dyn Calls,
) -> Result<Mixed<Job>, Problem> {
    // Callers take a batch's success, even an empty one's, for a sign that the node serves.
    if load.is_cut_off {
        return Err(Problem::cut_off());
    }
    let prepayment = Prepayment::make(caller, &body, load)?.map_err(Error::Unknown)?;
    let requests = mixed::post_requests(body?)?;
    if !prepayment.settle(caller, requests.len()) {
        return Err(Error::Unknown(load.refuse(requests.len())).into());
    }
    let claim = caller.unanswered_transfers.claim(requests.len());
    let jobs = requests.into_iter().zip(0..).map(|(Object(BatchedRequest { method, path, key, body }), place)| {
        let keys = key.iter().map(String::as_bytes);
        let found = FastPath::of(&method, &path).and_then(|path| Some((path.route(), path.single(keys)?)));
        let (route, request) = found.ok_or_else(Problem::not_for_a_batch)?;
        guard::check_batched(caller, &method, route)?;
        let body = Some(body.map_or("", |json| json.get()).as_bytes()).filter(|body| body.len() <= MAX_BODY_BYTES);
        let call: &mut dyn Calls = &mut |_, ask| call(place, ask);
        Admitted { caller: caller.clone(), request }.start(body.ok_or_else(Problem::too_large), load, call)
    });
    Ok(Mixed::new(jobs.collect(), Job::is_done, is_streamed, claim))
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
    Mixed(Mixed<Job>),
    Openings(Openings),
    Hold(Holding),
    Release(Releasing),
    Read(Reading),
    Open(Opening),
    LookUp(Box<LookUp>),
    Statement(Listing),
}

/// Whether this reply ends a request, or one item of a batch, because of an outage.
fn ends_in_outage(reply: &Reply) -> bool {
    let of_payment = |error: Option<&PayError>| matches!(error, Some(&PayError::Unknown(why)) if is_outage(why));
    let of_other = |error: Option<&Error>| matches!(error, Some(&Error::Unknown(why)) if is_outage(why));
    match reply {
        Reply::Paid(it) => of_payment(it.as_ref().err()),
        Reply::Held(it) => of_payment(it.as_ref().err()),
        Reply::Released(it) => of_other(it.as_ref().err()),
        Reply::Wallet(it) => of_other(it.as_ref().err()),
        Reply::Opened(it) => of_other(it.as_ref().err()),
        Reply::LookedUp(it) => of_other(it.as_ref().err()),
        Reply::Statement(it) => of_other(it.as_ref().err()),
        // The request has been served, though its credit is late.
        Reply::Settled(_) => false,
        other => unreachable!("no job makes a call that ends in {other:?}"),
    }
}

impl Job {
    pub fn hear(&mut self, place: u16, mut reply: Reply, mut call: impl Calls) {
        if let Work::Mixed(mixed) = &mut self.work {
            let Ok(job) = &mut mixed.jobs[usize::from(place)] else { unreachable!("a refused request made a call") };
            job.hear(0, reply, &mut (|_, ask| call(place, ask)) as &mut dyn Calls);
            return if job.is_done() {
                mixed.note_done(place)
            };
        }
        reply.conceal(self.concealment);
        if ends_in_outage(&reply) {
            self.caller.refund(if matches!(self.work, Work::Statement(_)) { Op::HEAVY } else { 1 });
        }
        match (&mut self.work, reply) {
            (Work::Pay(payment), reply) => payment.hear(place, reply, call),
            (Work::Batch(batch), reply) => batch.hear(place, reply, call),
            (Work::Openings(openings), Reply::Opened(opened)) => openings.hear(place, opened),
            (Work::Hold(holding), Reply::Held(outcome)) => holding.outcome = Some(outcome),
            (Work::Release(releasing), reply) => releasing.hear(reply, call),
            (Work::Read(reading), Reply::Wallet(found)) => reading.found = Some(found),
            (Work::Open(opening), reply) => opening.hear(reply, call),
            (Work::LookUp(look_up), reply) => look_up.hear(reply, call),
            (Work::Statement(listing), Reply::Statement(found)) => listing.hear(found, call),
            (_, other) => unreachable!("each ask has its own kind of reply, but got {other:?}"),
        }
    }

    /// How long the call that it has made for this place may take.
    pub fn timeout(&self, place: u16, ask: &Ask) -> Duration {
        match (&self.work, ask) {
            (Work::Mixed(mixed), _) if let Ok(job) = &mixed.jobs[usize::from(place)] => job.timeout(0, ask),
            (Work::LookUp(_), Ask::Settle { .. }) => PastTransfer::SETTLE_TIMEOUT,
            (_, Ask::Settle { .. }) => SETTLE_TIMEOUT,
            _ => CALL_TIMEOUT,
        }
    }

    /// Whether every call has had its reply.
    pub fn is_done(&self) -> bool {
        match &self.work {
            Work::Pay(payment) => payment.is_done(),
            Work::Batch(batch) => batch.is_done(),
            Work::Mixed(mixed) => mixed.is_done(),
            Work::LookUp(look_up) => look_up.calls == 0,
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
        match &self.work {
            Work::Batch(batch) => batch.has_line(),
            Work::Mixed(mixed) => mixed.has_line(),
            _ => false,
        }
    }

    /// Appends the answer's body to `json` once it is done, or else its next line.
    pub fn answer(&mut self, json: &mut Vec<u8>) -> Answer {
        let (answer, subject) = match &mut self.work {
            Work::Pay(payment) => (payment.answer(json), Some(payment.instruction.transfer.from)),
            Work::Batch(batch) => (batch.answer(json), None),
            Work::Mixed(mixed) => (mixed.answer(json, Job::answer), None),
            Work::Openings(openings) => (openings.answer(json), None),
            Work::Hold(holding) => (holding.answer(json), Some(holding.hold.account)),
            Work::Release(releasing) => (releasing.answer(json), Some(releasing.release.account)),
            Work::Read(reading) => (reading.answer(json), Some(reading.id)),
            Work::Open(opening) => (opening.answer(json), Some(opening.account)),
            Work::LookUp(look_up) => (look_up.answer(&self.caller, json), Some(look_up.payer)),
            Work::Statement(listing) => (listing.answer(json), None),
        };
        answer.about(subject)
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
