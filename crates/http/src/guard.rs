//! Who may make which request.
//!
//! **Invariant:** a path needs an admin's token unless [`need`] says less, so a forgotten one is shut, not open. And
//! a request is charged only to the token that it shows itself, since a proxy may put many callers on one connection.

use std::{
    ops::Range,
    sync::{
        Arc, Mutex, MutexGuard,
        atomic::{
            AtomicBool,
            Ordering::{Relaxed, SeqCst},
        },
    },
    time::{Duration, Instant},
};

use access::{ConnectionPermit, Keyring, Refusal, TokenState};
use axum::{
    Extension, Router,
    body::{Bytes, HttpBody},
    extract::{FromRequest, FromRequestParts, MatchedPath, Request},
    http::{HeaderMap, Method, StatusCode, header::AUTHORIZATION, request::Parts},
    middleware::{self, Next},
    response::{IntoResponse, Response},
};
use client::Client;
use utoipa::openapi::{
    Content, OpenApi, Ref, ResponseBuilder,
    security::{Http, HttpAuthScheme, SecurityRequirement, SecurityScheme},
};
use wire::{Denial, Fingerprint, Op, Scope, TokenId};

use crate::{
    Arrival, Problem, bearer,
    framing::Head,
    input::{self, operations},
    problem::{MEDIA_TYPE, Outage},
    timeouts::{TOKENS_POLL, TOKENS_TIMEOUT, answer_in_time},
};

/// An answer to a read counts against its token's rate as one request for each of these, if that is more than its weight.
/// At the default rate that is 40 MB of JSON a second, or about a tenth of a core.
const ANSWER_BYTES_PER_REQUEST: u64 = 4 << 10;

/// The same for a body that is too large, which costs only its decryption.
const DROPPED_BYTES_PER_REQUEST: usize = 16 << 10;

/// The token that a request came with.
pub(crate) type Caller = Extension<Arc<TokenState>>;

/// The server's client of the cluster, acting on behalf of the request's token.
pub(crate) struct CallersClient(pub Client);

impl FromRequestParts<Client> for CallersClient {
    type Rejection = Problem;

    async fn from_request_parts(request: &mut Parts, client: &Client) -> Result<CallersClient, Problem> {
        let token: &Arc<TokenState> = request.extensions.get().ok_or(Denial::NoToken)?;
        Ok(CallersClient(client.on_behalf_of(token)))
    }
}

enum Need {
    Nothing,
    /// Any valid token. The handler checks its [`Caller`] against the accounts in the request.
    Token,
    /// The scope `read`. The handler checks that the token may read the account.
    Reader,
    /// This scope, of a token that [is not limited to some accounts](wire::Grant::has_for_all).
    Scope(Scope),
}

fn need(method: &str, path: &str) -> Need {
    match (if method == "HEAD" { "GET" } else { method }, path) {
        ("GET", "/" | "/dashboard/{file}" | "/healthz" | "/readyz" | "/servez" | "/openapi.json") => Need::Nothing,
        ("OPTIONS", "/" | "/healthz" | "/readyz" | "/servez") => Need::Nothing,
        ("GET", "/v1/accounts/{id}" | "/v1/accounts/{id}/entries") => Need::Reader,
        ("GET", "/v1/accounts/{id}/holds" | "/v1/accounts/{id}/labels" | "/v1/accounts/{id}/balance") => Need::Reader,
        ("GET", "/v1/accounts" | "/v1/balances" | "/v1/transfers/search") => Need::Reader,
        ("PUT", "/v1/accounts/{id}/labels") => Need::Token,
        ("GET", "/v1/shards" | "/v1/audit" | "/v1/status" | "/metrics") => Need::Scope(Scope::Read),
        ("GET", "/v1/nodes" | "/v1/fleet" | "/v1/policy") => Need::Scope(Scope::Read),
        ("GET", "/v1/accounts/{id}/transfers/{key}") | ("PUT" | "PATCH", "/v1/accounts/{id}") => Need::Token,
        ("POST", "/v1/transfers" | "/v1/transfers/batch" | "/v1/accounts/batch" | "/v1/batch") => Need::Token,
        ("POST", "/v1/holds") | ("DELETE", "/v1/accounts/{id}/holds/{key}") => Need::Token,
        ("GET", "/v1/accounts/{id}/caps") => Need::Reader,
        ("POST", "/v1/accounts/{id}/close") | ("PUT", "/v1/accounts/{id}/pockets/{name}") => Need::Token,
        ("GET", "/v1/currencies/{code}/cashiers/version") => Need::Scope(Scope::Read),
        ("GET", "/v1/changes") => Need::Scope(Scope::Feed),
        ("PUT", "/v1/currencies/{code}/cashiers") => Need::Scope(Scope::Reserve),
        _ => Need::Scope(Scope::Admin),
    }
}

/// Whether a token may use the path at a node that could have missed its revocation, as for [`Op::is_for_recovery`].
fn is_for_recovery(path: &str) -> bool {
    matches!(path, "/v1/status" | "/v1/nodes" | "/v1/shards" | "/metrics")
}

/// Whether a request for this path can succeed only at a node that reaches a majority of some shard.
pub fn needs_a_shard(path: &str) -> bool {
    path.starts_with("/v1/") && path != "/v1/fleet" && !is_for_recovery(path)
}

/// How many requests it counts as, against its token's rate.
fn weight(need: &Need, path: &str) -> u32 {
    match (need, path) {
        // The handler of a batch or a refill spends for all its transfers at once: a part spent here could leave nothing for the rest.
        (Need::Token, "/v1/transfers/batch" | "/v1/accounts/batch" | "/v1/batch")
        | (Need::Scope(Scope::Reserve), _) => 0,
        (Need::Reader, "/v1/accounts/{id}/labels" | "/v1/accounts/{id}/caps") => 1,
        (Need::Reader | Need::Scope(Scope::Read), path) if path != "/v1/accounts/{id}" => Op::HEAVY,
        (Need::Nothing | Need::Scope(Scope::Feed), _) => Op::HEAVY,
        _ => 1,
    }
}

/// Writes each path's [`need`] into the API's description.
pub(crate) struct Description;

const REFUSALS: [(&str, &str); 3] = [
    ("401", "The token is missing, unknown, expired or revoked"),
    ("403", "The token does not allow this"),
    ("429", "The token is over its rate, or has too many connections"),
];

impl utoipa::Modify for Description {
    fn modify(&self, api: &mut OpenApi) {
        let bearer = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
        api.components.get_or_insert_default().add_security_scheme("token", bearer);
        for (path, item) in &mut api.paths.paths {
            for (method, operation) in operations(item) {
                let scope = match need(method, path) {
                    Need::Nothing => continue,
                    Need::Token => None,
                    Need::Reader => Some(Scope::Read.to_string()),
                    Need::Scope(scope) => Some(scope.to_string()),
                };
                operation.security = Some(vec![SecurityRequirement::new("token", scope)]);
                operation.responses.responses.extend(REFUSALS.map(|(status, meaning)| {
                    let problem = Content::new(Some(Ref::from_schema_name("Problem")));
                    (status.into(), ResponseBuilder::new().description(meaning).content(MEDIA_TYPE, problem).into())
                }));
            }
        }
    }
}

/// Every request must come with its connection's [`ConnectionAuth`], in an `Arc`, and its [`Arrival`] as extensions.
pub fn guarded(routes: Router) -> Router {
    routes.layer(middleware::from_fn(guard))
}

/// For routes that act on this node alone, which may have missed a revocation. Each request first has a majority asked about its
/// token, as status does. So at a node that is cut off, only the nodes' secret passes. They must be [`guarded`] too.
pub fn with_checked_tokens(routes: Router, client: Client) -> Router {
    routes.layer(middleware::from_fn_with_state(client, check_token))
}

async fn check_token(
    CallersClient(client): CallersClient,
    caller: Caller,
    request: Request,
    next: Next,
) -> Result<Response, Problem> {
    if caller.id != TokenId::NONE {
        client.status(client.seeds().first().cloned()).await?;
    }
    Ok(next.run(request).await)
}

async fn guard(mut request: Request, next: Next) -> Response {
    let extensions = request.extensions();
    let (Some(connection), Some(&arrival)) =
        (extensions.get::<Arc<ConnectionAuth>>().cloned(), extensions.get::<Arrival>())
    else {
        return Problem::from(Denial::NoToken).into_response();
    };
    let path = request.extensions().get::<MatchedPath>().cloned();
    let route = path.as_ref().map(MatchedPath::as_str);
    let response = match authorize(&connection, request.method(), route, request.headers()).await {
        Err(problem) => problem.into_response(),
        Ok(caller) => {
            if let Some(caller) = caller {
                request.extensions_mut().insert(caller);
            }
            let method = request.method().clone();
            let is_read = matches!(method, Method::GET | Method::HEAD);
            let response = match understood(request, route).await {
                Ok(request) => answer_in_time(arrival, next.run(request)).await.into_response(),
                Err(problem) => problem.into_response(),
            };
            connection.is_revoking_itself.store(false, SeqCst);
            if let Some((token, route)) = connection.caller().zip(route)
                && response.extensions().get::<Outage>().is_some()
            {
                token.refund(weight(&need(method.as_str(), route), route));
            }
            if let Some(token) = connection.caller().filter(|_| is_read) {
                charge_for_answer(&token, response.body().size_hint().lower());
            }
            response
        }
    };
    let delay = connection.charge_refusal(response.status());
    if !delay.is_zero() {
        tokio::time::sleep(delay).await;
    }
    response
}

/// Gives the request back, unless it asks for something that its route would not read.
async fn understood(request: Request, route: Option<&str>) -> Result<Request, Problem> {
    let Some(route) = route.filter(|route| !input::lacks_method(request.method().as_str(), route)) else {
        return Ok(request);
    };
    let (method, headers) = (request.method().as_str(), request.headers().keys().map(|name| name.as_str()));
    input::check_head(method, route, request.uri().query(), headers)?;
    if input::reads_body(method, route) {
        return Ok(request);
    }
    let (head, body) = request.into_parts();
    input::check_unread(&Bytes::from_request(Request::new(body), &()).await?)?;
    Ok(Request::from_parts(head, Default::default()))
}

/// Charges the request to its token. Gives that token, unless the route needs none.
async fn authorize(
    connection: &ConnectionAuth,
    method: &Method,
    route: Option<&str>,
    headers: &HeaderMap,
) -> Result<Option<Arc<TokenState>>, Problem> {
    // With no route, there is only a 404 to be had.
    let (need, route) = route.map_or((Need::Nothing, ""), |route| (need(method.as_str(), route), route));
    if let Need::Nothing = need {
        return connection.caller().map_or(Ok(None), |token| charge(token, &need, route).map(|_| None));
    }
    let (authorization, began) = (headers.get(AUTHORIZATION).map(|value| value.as_bytes()), Instant::now());
    loop {
        match connection.admit(authorization, route, began.elapsed()) {
            Some(token) => return charge(token?, &need, route).map(Some),
            None => tokio::time::sleep(TOKENS_POLL).await,
        }
    }
}

fn charge(token: Arc<TokenState>, need: &Need, route: &str) -> Result<Arc<TokenState>, Problem> {
    token.spend(weight(need, route))?;
    check_need(&token, need).map(|()| token)
}

/// Whether the token may make a request that its batch has paid for.
pub(crate) fn check_batched(token: &TokenState, method: &str, route: &str) -> Result<(), Problem> {
    check_need(token, &need(method, route))
}

fn check_need(token: &TokenState, need: &Need) -> Result<(), Problem> {
    match *need {
        Need::Reader if !token.grant.has(Scope::Read) => Err(Denial::Forbidden.into()),
        Need::Scope(scope) if !token.grant.has_for_all(scope) => Err(Denial::Forbidden.into()),
        _ => Ok(()),
    }
}

/// Charges a read that has been answered with so many bytes.
pub(crate) fn charge_for_answer(token: &TokenState, bytes: u64) {
    token.spend_more(((bytes / ANSWER_BYTES_PER_REQUEST) as u32).saturating_sub(Op::HEAVY));
}

/// One connection, which counts against the last valid token that it showed.
pub struct ConnectionAuth {
    keyring: Arc<Keyring>,
    /// How many more connections the node had room for when it accepted this one.
    free_connections: usize,
    permit: Mutex<Option<(Fingerprint, ConnectionPermit)>>,
    /// Whether the request that is being served has shown no valid token.
    serves_stranger: AtomicBool,
    /// Whether the request that is being served revokes the very token that it came with.
    is_revoking_itself: AtomicBool,
}

impl ConnectionAuth {
    pub fn new(keyring: Arc<Keyring>, free_connections: usize) -> ConnectionAuth {
        ConnectionAuth {
            keyring,
            free_connections,
            permit: Mutex::default(),
            serves_stranger: AtomicBool::new(true),
            is_revoking_itself: AtomicBool::new(false),
        }
    }

    pub fn is_known(&self) -> bool {
        self.permit().is_some()
    }

    /// Whether its token has expired or been revoked, unless that is by its own request, which has yet to be answered.
    pub fn must_close(&self) -> bool {
        self.token().is_some_and(|token| token.end().is_some()) && !self.is_revoking_itself.load(SeqCst)
    }

    /// It lasts until the request is answered.
    pub(crate) fn begin_to_revoke_itself(&self) {
        self.is_revoking_itself.store(true, SeqCst);
    }

    pub(crate) fn is_tls_optional(&self) -> bool {
        self.keyring.is_tls_optional
    }

    /// Whether the node knows which tokens are valid.
    pub(crate) fn takes_tokens(&self) -> bool {
        self.keyring.is_current()
    }

    /// The last valid token that the connection has shown.
    pub fn token(&self) -> Option<Arc<TokenState>> {
        self.permit().as_ref().map(|(_, permit)| permit.token().clone())
    }

    /// The token that the present request has shown.
    fn caller(&self) -> Option<Arc<TokenState>> {
        self.token().filter(|_| !self.serves_stranger())
    }

    /// A new request's head has come. It is a stranger's until it has shown a token.
    pub fn begin_request(&self) {
        self.serves_stranger.store(true, Relaxed);
    }

    /// Whether the present request has shown no valid token. Nobody pays for it, so it must be the connection's last.
    pub fn serves_stranger(&self) -> bool {
        self.serves_stranger.load(Relaxed)
    }

    /// Charges for a part of a body that is read only to be dropped.
    pub fn charge_for_dropped(&self, bytes: Range<usize>) {
        let requests = bytes.end / DROPPED_BYTES_PER_REQUEST - bytes.start / DROPPED_BYTES_PER_REQUEST;
        self.caller().inspect(|token| token.spend_more(requests as u32));
    }

    /// Takes note of the token in a request, ahead of its body. It is judged with the request. Only one to the API makes a
    /// connection known.
    pub fn glance_at(&self, head: &Head) {
        if head.target.path().starts_with("/v1/") || self.is_known() {
            _ = self.show(head.values("authorization").next());
        }
    }

    /// Every response must pass through this, and then wait for as long as it says. A connection's next request is not
    /// read until this one is answered, so the delay is backpressure.
    pub fn charge_refusal(&self, status: StatusCode) -> Duration {
        let refusals = [StatusCode::UNAUTHORIZED, StatusCode::FORBIDDEN, StatusCode::TOO_MANY_REQUESTS];
        let Some(token) = refusals.contains(&status).then(|| self.caller()).flatten() else { return Duration::ZERO };
        token.count_refusal(1);
        token.refusal_delay()
    }

    /// Charges a request of the fast path to its token. None if it must wait for the node to hear of the tokens.
    pub(crate) fn authorize(
        &self,
        head: &Head,
        route: &str,
        waited: Duration,
    ) -> Option<Result<Arc<TokenState>, Problem>> {
        let token = self.admit(head.values("authorization").next(), route, waited)?;
        Some(token.and_then(|token| charge(token, &need(head.method, route), route)))
    }

    fn admit(
        &self,
        authorization: Option<&[u8]>,
        route: &str,
        waited: Duration,
    ) -> Option<Result<Arc<TokenState>, Problem>> {
        let shown = self.show(authorization);
        let is_unjudged = shown.as_ref().is_ok_and(|token| self.keyring.cannot_judge(token));
        Some(match shown {
            Ok(token) if let Some(end) = token.end() => Err(end.into()),
            Ok(token) if !is_unjudged => Ok(token),
            Err(Refusal::Denied(denial)) => Err(denial.into()),
            _ if waited < TOKENS_TIMEOUT => return None,
            Ok(token) if is_for_recovery(route) => Ok(token),
            Ok(_) | Err(Refusal::CannotTell) => Err(Problem::not_enrolled()),
        })
    }

    fn show(&self, authorization: Option<&[u8]>) -> Result<Arc<TokenState>, Refusal> {
        let (mut last, fingerprint) = (self.permit(), bearer::fingerprint(authorization));
        let token =
            match last.as_ref().filter(|(shown, permit)| *shown == fingerprint && permit.token().end().is_none()) {
                Some((_, permit)) => permit.token().clone(),
                None => {
                    let permit = self.keyring.admit(&bearer::secret(authorization), self.free_connections)?;
                    last.insert((fingerprint, permit)).1.token().clone()
                }
            };
        self.serves_stranger.store(false, Relaxed);
        Ok(token)
    }

    fn permit(&self) -> MutexGuard<'_, Option<(Fingerprint, ConnectionPermit)>> {
        self.permit.lock().expect("a thread panicked while it held this lock")
    }
}
