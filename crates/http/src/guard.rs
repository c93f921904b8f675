//! Who may make which request.
//!
//! **Invariant:** a path needs an admin's token unless [`need`] says less, so a forgotten one is shut, not open.

use std::{
    sync::{Arc, Mutex, MutexGuard},
    time::Duration,
};

use access::{Keyring, Pass, Refusal, Visit};
use axum::{
    Extension, Router,
    extract::{MatchedPath, Request},
    http::{HeaderMap, Method, header::AUTHORIZATION},
    middleware::{self, Next},
    response::Response,
};
use utoipa::openapi::{
    Content, OpenApi, Ref, ResponseBuilder,
    security::{Http, HttpAuthScheme, SecurityRequirement, SecurityScheme},
};
use wire::{Denial, Fingerprint, Op, Scope, Secret};

use crate::{Problem, problem::MEDIA_TYPE};

/// For a body to arrive and be answered. No handler waits half as long for the cluster.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(20);

/// The token that a request came with.
pub(crate) type Caller = Extension<Arc<Pass>>;

enum Need {
    Nothing,
    /// Any valid token. The handler checks its [`Caller`] against the accounts in the request.
    Token,
    Scope(Scope),
}

fn need(method: &Method, path: &str) -> Need {
    match (if method == Method::HEAD { "GET" } else { method.as_str() }, path) {
        ("GET", "/" | "/dashboard/{file}" | "/healthz" | "/openapi.json") => Need::Nothing,
        ("GET", "/v1/accounts/{id}" | "/v1/accounts/{id}/entries") => Need::Scope(Scope::Read),
        ("GET", "/v1/shards" | "/v1/audit" | "/v1/status" | "/metrics") => Need::Scope(Scope::Read),
        ("GET", "/v1/nodes" | "/v1/policy") => Need::Scope(Scope::Read),
        ("GET", "/v1/accounts/{id}/transfers/{key}") | ("PUT", "/v1/accounts/{id}") => Need::Token,
        ("POST", "/v1/transfers" | "/v1/transfers/batch") => Need::Token,
        _ => Need::Scope(Scope::Admin),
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

/// Every request must come with its connection's [`Visitor`], in an `Arc`, as an extension.
pub fn guarded(routes: Router) -> Router {
    routes.layer(middleware::from_fn(guard))
}

async fn guard(mut request: Request, next: Next) -> Result<Response, Problem> {
    let extensions = request.extensions();
    // With no route, there is only a 404 to be had.
    let path = extensions.get().map(MatchedPath::as_str);
    let need = path.map_or(Need::Nothing, |path| need(request.method(), path));
    if !matches!(need, Need::Nothing) {
        let visitor: &Arc<Visitor> = extensions.get().ok_or(Denial::NoToken)?;
        let pass = visitor.show(bearer(request.headers()))?;
        let is_heavy = matches!(need, Need::Scope(Scope::Read)) && path != Some("/v1/accounts/{id}");
        pass.spend(if is_heavy { Op::HEAVY } else { 1 })?;
        if matches!(need, Need::Scope(scope) if !pass.grant.has(scope)) {
            return Err(Denial::Forbidden.into());
        }
        request.extensions_mut().insert(pass);
    }
    tokio::time::timeout(REQUEST_TIMEOUT, next.run(request)).await.map_err(|_| Problem::incomplete())
}

fn bearer(headers: &HeaderMap) -> Secret {
    let words = headers.get(AUTHORIZATION).and_then(|value| value.to_str().ok()?.split_once(' '));
    words.filter(|(scheme, _)| scheme.eq_ignore_ascii_case("bearer")).map_or("", |(_, token)| token).into()
}

/// One connection, which counts against the last valid token that it showed.
pub struct Visitor {
    keyring: Arc<Keyring>,
    visit: Mutex<Option<(Fingerprint, Visit)>>,
}

impl Visitor {
    pub fn new(keyring: Arc<Keyring>) -> Visitor {
        Visitor { keyring, visit: Mutex::default() }
    }

    pub fn is_known(&self) -> bool {
        self.visit().is_some()
    }

    pub fn is_revoked(&self) -> bool {
        self.visit().as_ref().is_some_and(|(_, visit)| visit.pass().is_revoked())
    }

    fn show(&self, secret: Secret) -> Result<Arc<Pass>, Problem> {
        let (mut last, fingerprint) = (self.visit(), access::fingerprint(&secret));
        if let Some((_, visit)) =
            last.as_ref().filter(|(shown, visit)| *shown == fingerprint && !visit.pass().is_revoked())
        {
            return Ok(visit.pass().clone());
        }
        match self.keyring.admit(&secret) {
            Ok(visit) => Ok(last.insert((fingerprint, visit)).1.pass().clone()),
            Err(Refusal::Denied(denial)) => Err(denial.into()),
            Err(Refusal::CannotTell) => Err(Problem::unavailable("this node has not heard from the others yet")),
        }
    }

    fn visit(&self) -> MutexGuard<'_, Option<(Fingerprint, Visit)>> {
        self.visit.lock().expect("no holder panics")
    }
}
