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
use wire::{Denial, Fingerprint, Scope, Secret};

use crate::Problem;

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

/// Every request must come with its connection's [`Visitor`], in an `Arc`, as an extension.
pub fn guarded(routes: Router) -> Router {
    routes.layer(middleware::from_fn(guard))
}

async fn guard(mut request: Request, next: Next) -> Result<Response, Problem> {
    let extensions = request.extensions();
    // With no route, there is only a 404 to be had.
    let need = extensions.get().map_or(Need::Nothing, |path: &MatchedPath| need(request.method(), path.as_str()));
    if !matches!(need, Need::Nothing) {
        let visitor: &Arc<Visitor> = extensions.get().ok_or(Denial::NoToken)?;
        let pass = visitor.show(bearer(request.headers()))?;
        pass.spend(1)?;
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
