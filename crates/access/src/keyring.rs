//! The tokens as a node's two ports see them.
//!
//! **Invariant:** all connections with one token share one [`TokenState`], and look at it for every request. So the token is
//! hashed once for a connection, and yet a revocation or its expiry reaches them all at once.

use std::{
    collections::HashMap,
    sync::{
        Arc, OnceLock, RwLock,
        atomic::{
            AtomicBool, AtomicU64,
            Ordering::{Relaxed, SeqCst},
        },
    },
    time::{Duration, Instant},
};

use wire::{Claim, Denial, Fingerprint, Grant, Op, Request, Scope, Secret, Share, Token, TokenId};

use crate::{Membership, fingerprint, rate::RateLimit};

/// A refusal takes the node's time too, so a token may be refused only 1,000 messages or 100,000 requests a second.
/// That is a few percent of a core. Beyond it, the token's connections are made to wait.
const REFUSED_MESSAGE_COST: Duration = Duration::from_millis(1);
const REFUSED_REQUEST_COST: Duration = Duration::from_micros(10);
/// An admin's token may be revoking itself, and its request may reach a node just after the news of it. Its connections are kept
/// this long for that, which with a review each second still closes them within the two seconds that are promised.
const CONFIRMATION_GRACE: Duration = Duration::from_millis(500);

pub struct Keyring {
    /// The fingerprints of the [nodes' secrets](Membership::secrets). With none, anybody may do anything.
    nodes: Option<[Fingerprint; 2]>,
    unlimited: Arc<TokenState>,
    states: RwLock<HashMap<Fingerprint, Arc<TokenState>>>,
    /// The fingerprints of the [pass](Membership::pass) and of its token.
    pass: Option<[Fingerprint; 2]>,
    has_pass_ended: AtomicBool,
    /// Whether the node takes callers both with TLS and without.
    pub is_tls_optional: bool,
    is_current: AtomicBool,
    time: Arc<ClusterTime>,
}

/// The node's checked time. It runs on between the node's turns, so a token expires at an idle node too.
struct ClusterTime {
    origin: Instant,
    /// What it was at `origin`, in milliseconds since 1970.
    at_origin: AtomicU64,
}

impl ClusterTime {
    fn elapsed_ms(&self) -> u64 {
        self.origin.elapsed().as_millis() as u64
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Refusal {
    Denied(Denial),
    /// This node may have missed the making of the token, or its revocation.
    CannotTell,
}

impl Keyring {
    pub fn new(membership: &Membership) -> Keyring {
        let time = Arc::new(ClusterTime { origin: Instant::now(), at_origin: AtomicU64::new(0) });
        Keyring {
            nodes: membership.secrets().map(|secrets| secrets.map(fingerprint)),
            unlimited: TokenState::new(TokenId::NONE, Grant::unlimited("nodes"), &time),
            states: RwLock::default(),
            pass: membership
                .pass
                .as_ref()
                .zip(membership.first_token.as_ref())
                .map(|(pass, token)| [fingerprint(pass), token.fingerprint]),
            has_pass_ended: AtomicBool::new(false),
            is_tls_optional: membership.servers.is_some() && !membership.demands_tls(),
            is_current: AtomicBool::new(false),
            time,
        }
    }

    /// Says what time it is by the cluster's clocks, in milliseconds since 1970.
    pub fn set_time(&self, now_ms: u64) {
        self.time.at_origin.store(now_ms.saturating_sub(self.time.elapsed_ms()), Relaxed);
    }

    /// `is_current`: the node knows that it has missed no revocation, other than those that named it as unconfirmed.
    /// Tokens that it no longer has are forgotten. Their connections end by their expiry.
    pub fn learn<'a>(&self, tokens: impl Iterator<Item = &'a Token>, is_current: bool) {
        let mut states = self.states.write().expect("a thread panicked while it held this lock");
        let mut earlier = std::mem::take(&mut *states);
        for token in tokens {
            let state = earlier.remove(&token.fingerprint);
            if state.as_ref().map(|state| state.is_revoked()) != Some(token.revoked) {
                let (id, Grant { name, scopes, .. }) = (format!("{:016x}", token.fingerprint.id()), &token.grant);
                tracing::info!(id, name, ?scopes, "a token is {}", if token.revoked { "revoked" } else { "valid" });
            }
            let state =
                state.unwrap_or_else(|| TokenState::new(token.fingerprint.into(), token.grant.clone(), &self.time));
            if token.revoked {
                state.revoked_at.get_or_init(Instant::now);
            }
            states.insert(token.fingerprint, state);
        }
        self.is_current.store(is_current, SeqCst);
    }

    /// As [`learn`](Self::learn) was last told.
    pub fn is_current(&self) -> bool {
        self.is_current.load(SeqCst)
    }

    /// Whether the token may have been revoked without this node's knowledge. It is then good only for
    /// [recovery](Op::is_for_recovery). Ask this before asking whether it is revoked, since this is the last to change.
    pub fn cannot_judge(&self, token: &TokenState) -> bool {
        token.id != TokenId::NONE && !self.is_current()
    }

    /// Whether it is a secret that the nodes share.
    pub fn is_nodes_secret(&self, secret: &Secret) -> bool {
        self.nodes.is_none_or(|nodes| nodes.contains(&fingerprint(secret)))
    }

    /// Call it before the HTTP port is given up.
    pub fn end_pass(&self) {
        self.has_pass_ended.store(true, SeqCst);
    }

    /// Lets one connection in. The node has room for `free_connections` besides this one.
    pub fn admit(&self, secret: &Secret, free_connections: usize) -> Result<ConnectionPermit, Refusal> {
        let states = self.states.read().expect("a thread panicked while it held this lock");
        let shown = fingerprint(secret);
        let pass = self.pass.filter(|[pass, _]| *pass == shown && !self.has_pass_ended.load(SeqCst));
        let state = match states.get(&pass.map_or(shown, |[_, token]| token)) {
            Some(state) => state,
            None if self.is_nodes_secret(secret) => &self.unlimited,
            None if secret.reveal().is_empty() => return Err(Refusal::Denied(Denial::NoToken)),
            None if self.is_current() => return Err(Refusal::Denied(Denial::UnknownToken)),
            None => return Err(Refusal::CannotTell),
        };
        let permit = ConnectionPermit { token: state.clone(), _claim: state.connections.claim(1) };
        let is_over_grant = state.connections.held() > state.grant.connections as usize;
        if let Some(end) = state.end() {
            Err(Refusal::Denied(end))
        } else if is_over_grant || !state.connections.is_within(free_connections) {
            Err(Refusal::Denied(Denial::TooManyConnections))
        } else {
            Ok(permit)
        }
    }
}

/// One token at one node.
pub struct TokenState {
    /// [`TokenId::NONE`] for the nodes' secret.
    pub id: TokenId,
    pub grant: Grant,
    /// The transfers of its HTTP batches that have no answer yet.
    pub unanswered_transfers: Share,
    /// What its unanswered HTTP requests for the change feed take, in calls.
    pub feed_places: Share,
    /// What its connections hold in memory.
    pub buffered_bytes: Share,
    connections: Share,
    revoked_at: OnceLock<Instant>,
    time: Arc<ClusterTime>,
    requests: RateLimit,
    refusals: RateLimit,
}

impl TokenState {
    fn new(id: TokenId, grant: Grant, time: &Arc<ClusterTime>) -> Arc<TokenState> {
        Arc::new(TokenState {
            id,
            grant,
            unanswered_transfers: Share::default(),
            feed_places: Share::default(),
            buffered_bytes: Share::default(),
            connections: Share::default(),
            revoked_at: OnceLock::new(),
            time: time.clone(),
            requests: RateLimit::new(),
            refusals: RateLimit::new(),
        })
    }

    fn is_revoked(&self) -> bool {
        self.revoked_at.get().is_some()
    }

    /// Why the token is good for nothing any more, if that is so.
    #[inline]
    pub fn end(&self) -> Option<Denial> {
        let now_ms = || self.time.at_origin.load(Relaxed) + self.time.elapsed_ms();
        match self.is_revoked() {
            true => Some(Denial::Revoked),
            false => self.grant.expires.is_some_and(|expiry| expiry.0 <= now_ms()).then_some(Denial::Expired),
        }
    }

    /// Whether its connections to the binary port must be closed.
    pub fn must_disconnect(&self) -> bool {
        let has_grace = |at: &Instant| self.grant.has(Scope::Admin) && at.elapsed() < CONFIRMATION_GRACE;
        self.end().is_some() && !self.revoked_at.get().is_some_and(has_grace)
    }

    /// Whose share a request on this token's connection takes. Only the nodes' secret may speak for another token.
    pub fn owner_of(&self, request: &Request) -> TokenId {
        if self.id == TokenId::NONE { request.token } else { self.id }
    }

    pub fn permit(&self, op: &Op) -> Result<(), Denial> {
        match (self.end(), self.grant.allows(op)) {
            // The node refuses it too, unless it changes nothing and shows nothing.
            (Some(Denial::Revoked), true)
                if let Op::Admin(op) = op
                    && op.own_revocation(self.id).is_some() =>
            {
                Ok(())
            }
            (Some(end), _) => Err(end),
            (None, false) => Err(Denial::Forbidden),
            (None, true) => Ok(()),
        }
    }

    /// Counts requests against the token's rate. They may run a second ahead of it, and the last of them further.
    pub fn spend(&self, requests: u32) -> Result<(), Denial> {
        let is_allowed = self.cost(requests).is_none_or(|cost| self.requests.try_charge(cost));
        if is_allowed { Ok(()) } else { Err(Denial::TooFast) }
    }

    /// Adds to the last [`spend`](Self::spend), when a request turns out to hold more than was paid for.
    pub fn spend_more(&self, requests: u32) {
        if let Some(cost) = self.cost(requests) {
            self.requests.charge(cost);
        }
    }

    /// Counts a request that has found its shard or the archive out among the refusals instead, if they have room. Such a request is sent
    /// again and again, to every node, and would use up the rate that requests for other shards need.
    pub fn refund(&self, weight: u32) {
        if let Some(cost) = self.cost(weight)
            && self.refusals.try_charge(REFUSED_REQUEST_COST * weight)
        {
            self.requests.refund(cost);
        }
    }

    /// Counts one HTTP request or frame, in which this many requests were refused.
    pub fn count_refusal(&self, requests: u32) {
        self.refusals.charge(REFUSED_MESSAGE_COST + REFUSED_REQUEST_COST * requests);
    }

    /// How long its connections must wait, because it has been refused too often. It is usually zero.
    pub fn refusal_delay(&self) -> Duration {
        self.refusals.delay()
    }

    /// None if the token has no rate.
    fn cost(&self, requests: u32) -> Option<Duration> {
        self.grant.rate.map(|rate| Duration::from_secs(requests.into()) / rate)
    }
}

/// Counts against a token's connections until it is dropped.
pub struct ConnectionPermit {
    token: Arc<TokenState>,
    _claim: Claim,
}

impl ConnectionPermit {
    pub fn token(&self) -> &Arc<TokenState> {
        &self.token
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Credentials;

    #[test]
    fn a_pass_stands_for_the_first_token_until_either_ends() {
        let (pass, grant) = (Secret::from("pass"), Grant::unlimited("first"));
        let first = Token { fingerprint: fingerprint(&"first".into()), grant, revoked: false };
        let (credentials, first_token) = (Credentials::new("nodes"), Some(first.clone()));
        let membership = Membership { credentials, first_token, pass: Some(pass.clone()), ..Membership::default() };
        let admit_after = |change: &dyn Fn(&Keyring)| {
            let keyring = Keyring::new(&membership);
            keyring.learn([&first].into_iter(), true);
            change(&keyring);
            keyring.admit(&pass, 100).map(|permit| permit.token().id)
        };
        let revoked = Token { revoked: true, ..first.clone() };
        assert_eq!(admit_after(&|_| ()), Ok(first.fingerprint.into()));
        assert_eq!(admit_after(&Keyring::end_pass), Err(Refusal::Denied(Denial::UnknownToken)));
        assert_eq!(admit_after(&|it| it.learn([&revoked].into_iter(), true)), Err(Refusal::Denied(Denial::Revoked)));
    }
}
