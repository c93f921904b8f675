//! Who may make which request.
//!
//! **Invariant:** a path needs an admin's token unless [`need`] says less, so a forgotten one is shut, not open. And
//! once a connection has shown a token, each of its requests costs that token something, whatever its path or answer.

use std::{
    sync::{
        Arc, Mutex, MutexGuard,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
    time::{Duration, Instant},
};

use access::{ConnectionPermit, Keyring, Refusal, TokenState};
use axum::{
    Extension, Router,
    body::HttpBody,
    extract::{FromRequestParts, MatchedPath, Request},
    http::{HeaderMap, Method, StatusCode, header::AUTHORIZATION, request::Parts},
    middleware::{self, Next},
    response::{IntoResponse, Response},
};
use client::Client;
use utoipa::openapi::{
    Content, OpenApi, Ref, ResponseBuilder,
    security::{Http, HttpAuthScheme, SecurityRequirement, SecurityScheme},
};
use wire::{Denial, Fingerprint, Op, Scope, Secret};

use crate::{Problem, problem::MEDIA_TYPE, timeouts::answer_in_time};

/// A node that has just started hears of the cluster's tokens within moments, so a request waits that long for them.
const TOKENS_TIMEOUT: Duration = Duration::from_millis(500);
const TOKENS_POLL: Duration = Duration::from_millis(10);

/// An answer to a read counts against its token's rate as one request for each of these, if that is more than its weight.
/// At the default rate that is 40 MB of JSON a second, or about a tenth of a core.
const ANSWER_BYTES_PER_REQUEST: u64 = 4 << 10;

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
    Scope(Scope),
}

fn need(method: &Method, path: &str) -> Need {
    match (if method == Method::HEAD { "GET" } else { method.as_str() }, path) {
        ("GET", "/" | "/dashboard/{file}" | "/healthz" | "/readyz" | "/servez" | "/openapi.json") => Need::Nothing,
        ("GET", "/v1/accounts/{id}" | "/v1/accounts/{id}/entries") => Need::Scope(Scope::Read),
        ("GET", "/v1/shards" | "/v1/audit" | "/v1/status" | "/metrics") => Need::Scope(Scope::Read),
        ("GET", "/v1/nodes" | "/v1/fleet" | "/v1/policy") => Need::Scope(Scope::Read),
        ("GET", "/v1/accounts/{id}/transfers/{key}") | ("PUT" | "PATCH", "/v1/accounts/{id}") => Need::Token,
        ("POST", "/v1/transfers" | "/v1/transfers/batch") => Need::Token,
        ("POST", "/v1/holds") | ("DELETE", "/v1/accounts/{id}/holds/{key}") => Need::Token,
        ("GET", "/v1/currencies/{code}/cashiers/version") => Need::Scope(Scope::Read),
        ("PUT", "/v1/currencies/{code}/cashiers") => Need::Scope(Scope::Reserve),
        _ => Need::Scope(Scope::Admin),
    }
}

/// Whether a token may use the path at a node that could have missed its revocation, as for [`Op::is_for_recovery`].
fn is_for_recovery(path: &str) -> bool {
    matches!(path, "/v1/status" | "/v1/nodes" | "/v1/shards" | "/metrics") || path.starts_with("/drill/")
}

/// How many requests it counts as, against its token's rate.
fn weight(need: &Need, path: Option<&str>) -> u32 {
    match (need, path) {
        // The handler of a batch or a refill spends for all its transfers at once: a part spent here could leave nothing for the rest.
        (Need::Token, Some("/v1/transfers/batch")) | (Need::Scope(Scope::Reserve), _) => 0,
        (Need::Scope(Scope::Read), path) if path != Some("/v1/accounts/{id}") => Op::HEAVY,
        (Need::Nothing, _) => Op::HEAVY,
        _ => 1,
    }
}

/// Writes each path's [`need`] into the API's description.
pub(crate) struct Description;

const REFUSALS: [(&str, &str); 3] = [
    ("401", "The token is missing, unknown or revoked"),
    ("403", "The token does not allow this"),
    ("429", "The token is over its rate, or has too many connections"),
];

impl utoipa::Modify for Description {
    fn modify(&self, api: &mut OpenApi) {
        let bearer = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
        api.components.get_or_insert_default().add_security_scheme("token", bearer);
        for (path, item) in &mut api.paths.paths {
            let methods = [Method::GET, Method::PUT, Method::POST, Method::PATCH, Method::DELETE];
            let operations = [&mut item.get, &mut item.put, &mut item.post, &mut item.patch, &mut item.delete];
            for (method, operation) in methods.iter().zip(operations) {
                let (operation, scope) = match (operation, need(method, path)) {
                    (None, _) | (_, Need::Nothing) => continue,
                    (Some(operation), Need::Token) => (operation, None),
                    (Some(operation), Need::Scope(scope)) => (operation, Some(scope.to_string())),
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

/// Every request must come with its connection's [`ConnectionAuth`], in an `Arc`, as an extension.
pub fn guarded(routes: Router) -> Router {
    routes.layer(middleware::from_fn(guard))
}

async fn guard(mut request: Request, next: Next) -> Response {
    let Some(connection) = request.extensions().get::<Arc<ConnectionAuth>>().cloned() else {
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
            let is_read = matches!(*request.method(), Method::GET | Method::HEAD);
            let response = answer_in_time(route, next.run(request)).await.into_response();
            connection.is_revoking_itself.store(false, SeqCst);
            if let Some(token) = connection.token().filter(|_| is_read) {
                let requests = response.body().size_hint().lower() / ANSWER_BYTES_PER_REQUEST;
                token.spend_more((requests as u32).saturating_sub(Op::HEAVY));
            }
            response
        }
    };
    charge_refusal(&connection, response).await
}

/// Every response must pass through this.
pub(crate) async fn charge_refusal(connection: &ConnectionAuth, response: Response) -> Response {
    let refusals = [StatusCode::UNAUTHORIZED, StatusCode::FORBIDDEN, StatusCode::TOO_MANY_REQUESTS];
    if refusals.contains(&response.status())
        && let Some(token) = connection.token()
    {
        // A connection's next request is not read until this one is answered, so the delay is backpressure.
        token.count_refusal(1);
        let delay = token.refusal_delay();
        if !delay.is_zero() {
            tokio::time::sleep(delay).await;
        }
    }
    response
}

/// Charges the request to its token. Gives that token, unless the route needs none.
pub(crate) async fn authorize(
    connection: &ConnectionAuth,
    method: &Method,
    route: Option<&str>,
    headers: &HeaderMap,
) -> Result<Option<Arc<TokenState>>, Problem> {
    // With no route, there is only a 404 to be had.
    let need = route.map_or(Need::Nothing, |route| need(method, route));
    let token = match need {
        Need::Nothing => connection.token(),
        Need::Token | Need::Scope(_) => Some(connection.admit(bearer(headers), route).await?),
    };
    let Some(token) = token else { return Ok(None) };
    token.spend(weight(&need, route))?;
    match need {
        Need::Nothing => Ok(None),
        Need::Scope(scope) if !token.grant.has(scope) => Err(Denial::Forbidden.into()),
        Need::Token | Need::Scope(_) => Ok(Some(token)),
    }
}

fn bearer(headers: &HeaderMap) -> Secret {
    let words = headers.get(AUTHORIZATION).and_then(|value| value.to_str().ok()?.split_once(' '));
    words.filter(|(scheme, _)| scheme.eq_ignore_ascii_case("bearer")).map_or("", |(_, token)| token).into()
}

/// One connection, which counts against the last valid token that it showed.
pub struct ConnectionAuth {
    keyring: Arc<Keyring>,
    /// How many more connections the node had room for when it accepted this one.
    free_connections: usize,
    permit: Mutex<Option<(Fingerprint, ConnectionPermit)>>,
    /// Whether the request that is being served revokes the very token that it came with.
    is_revoking_itself: AtomicBool,
}

impl ConnectionAuth {
    pub fn new(keyring: Arc<Keyring>, free_connections: usize) -> ConnectionAuth {
        ConnectionAuth {
            keyring,
            free_connections,
            permit: Mutex::default(),
            is_revoking_itself: AtomicBool::new(false),
        }
    }

    pub fn is_known(&self) -> bool {
        self.permit().is_some()
    }

    /// Whether its token has been revoked, unless that is by its own request, which has yet to be answered.
    pub fn must_close(&self) -> bool {
        self.token().is_some_and(|token| token.is_revoked()) && !self.is_revoking_itself.load(SeqCst)
    }

    /// It lasts until the request is answered.
    pub(crate) fn begin_to_revoke_itself(&self) {
        self.is_revoking_itself.store(true, SeqCst);
    }

    /// Whether the node knows which tokens are valid.
    pub(crate) fn takes_tokens(&self) -> bool {
        self.keyring.is_current()
    }

    fn token(&self) -> Option<Arc<TokenState>> {
        self.permit().as_ref().map(|(_, permit)| permit.token().clone())
    }

    async fn admit(&self, secret: Secret, route: Option<&str>) -> Result<Arc<TokenState>, Problem> {
        let began = Instant::now();
        loop {
            let shown = self.show(&secret);
            let is_unjudged = shown.as_ref().is_ok_and(|token| self.keyring.cannot_judge(token));
            match shown {
                Ok(token) if token.is_revoked() => return Err(Denial::Revoked.into()),
                Ok(token) if !is_unjudged => return Ok(token),
                Err(Refusal::Denied(denial)) => return Err(denial.into()),
                _ if began.elapsed() < TOKENS_TIMEOUT => tokio::time::sleep(TOKENS_POLL).await,
                Ok(token) if route.is_some_and(is_for_recovery) => return Ok(token),
                Ok(_) | Err(Refusal::CannotTell) => return Err(Problem::not_enrolled()),
            }
        }
    }

    fn show(&self, secret: &Secret) -> Result<Arc<TokenState>, Refusal> {
        let (mut last, fingerprint) = (self.permit(), access::fingerprint(secret));
        if let Some((_, permit)) =
            last.as_ref().filter(|(shown, permit)| *shown == fingerprint && !permit.token().is_revoked())
        {
            return Ok(permit.token().clone());
        }
        Ok(last.insert((fingerprint, self.keyring.admit(secret, self.free_connections)?)).1.token().clone())
    }

    fn permit(&self) -> MutexGuard<'_, Option<(Fingerprint, ConnectionPermit)>> {
        self.permit.lock().expect("a thread panicked while it held this lock")
    }
}
