//! The tokens as a node's two ports see them.
//!
//! **Invariant:** all connections with one token share one [`TokenState`], and look at it for every request. So the token is
//! hashed once for a connection, and yet a revocation reaches them all at once.

use std::{
    collections::HashMap,
    sync::{
        Arc, RwLock,
        atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering::SeqCst},
    },
    time::Instant,
};

use wire::{Denial, Fingerprint, Grant, Op, Secret, Token};

use crate::{Membership, fingerprint};

const SECOND_NANOS: u64 = 1_000_000_000;

pub struct Keyring {
    /// The fingerprint of the nodes' secret. With none, anybody may do anything.
    nodes: Option<Fingerprint>,
    unlimited: Arc<TokenState>,
    states: RwLock<HashMap<Fingerprint, Arc<TokenState>>>,
    is_current: AtomicBool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Refusal {
    Denied(Denial),
    /// The token is unknown, but this node has only just started, and may not have heard of it.
    CannotTell,
}

impl Keyring {
    pub fn new(membership: &Membership) -> Keyring {
        Keyring {
            nodes: membership.secret().map(fingerprint),
            unlimited: TokenState::new(Grant::unlimited("nodes")),
            states: RwLock::default(),
            is_current: AtomicBool::new(false),
        }
    }

    /// `is_current`: these are all the tokens that the cluster has, as far as this node can tell.
    pub fn learn<'a>(&self, tokens: impl Iterator<Item = &'a Token>, is_current: bool) {
        let mut states = self.states.write().expect("a thread panicked while it held this lock");
        for token in tokens {
            if states.get(&token.fingerprint).map(|state| state.is_revoked()) != Some(token.revoked) {
                let (id, Grant { name, scopes, .. }) = (format!("{:016x}", token.fingerprint.id()), &token.grant);
                tracing::info!(id, name, ?scopes, "a token is {}", if token.revoked { "revoked" } else { "valid" });
                let state = states.entry(token.fingerprint).or_insert_with(|| TokenState::new(token.grant.clone()));
                state.revoked.fetch_or(token.revoked, SeqCst);
            }
        }
        self.is_current.store(is_current, SeqCst);
    }

    /// Whether it is the secret that the nodes share.
    pub fn is_nodes_secret(&self, secret: &Secret) -> bool {
        self.nodes.is_none_or(|nodes| nodes == fingerprint(secret))
    }

    /// Lets one connection in.
    pub fn admit(&self, secret: &Secret) -> Result<ConnectionPermit, Refusal> {
        let states = self.states.read().expect("a thread panicked while it held this lock");
        let state = match states.get(&fingerprint(secret)) {
            Some(state) => state,
            None if self.is_nodes_secret(secret) => &self.unlimited,
            None if secret.reveal().is_empty() => return Err(Refusal::Denied(Denial::NoToken)),
            None if self.is_current.load(SeqCst) => return Err(Refusal::Denied(Denial::UnknownToken)),
            None => return Err(Refusal::CannotTell),
        };
        let (others, permit) = (state.connections.fetch_add(1, SeqCst), ConnectionPermit(state.clone()));
        if state.is_revoked() {
            Err(Refusal::Denied(Denial::Revoked))
        } else if others >= state.grant.connections {
            Err(Refusal::Denied(Denial::TooManyConnections))
        } else {
            Ok(permit)
        }
    }
}

/// One token at one node.
pub struct TokenState {
    pub grant: Grant,
    revoked: AtomicBool,
    connections: AtomicU32,
    made: Instant,
    /// Nanoseconds from `made` until all its requests so far are paid for, at its rate.
    paid_until: AtomicU64,
}

impl TokenState {
    fn new(grant: Grant) -> Arc<TokenState> {
        let (revoked, connections, paid_until) = Default::default();
        Arc::new(TokenState { grant, revoked, connections, made: Instant::now(), paid_until })
    }

    pub fn is_revoked(&self) -> bool {
        self.revoked.load(SeqCst)
    }

    pub fn permit(&self, op: &Op) -> Result<(), Denial> {
        match (self.is_revoked(), self.grant.allows(op)) {
            (true, _) => Err(Denial::Revoked),
            (false, false) => Err(Denial::Forbidden),
            (false, true) => Ok(()),
        }
    }

    /// Counts requests against the token's rate. They may run a second ahead of it, and the last of them further.
    pub fn spend(&self, requests: u32) -> Result<(), Denial> {
        let Some(rate) = self.grant.rate else { return Ok(()) };
        let (now, cost) = (self.made.elapsed().as_nanos() as u64, SECOND_NANOS * u64::from(requests) / u64::from(rate));
        let spend = |until: u64| (until < now + SECOND_NANOS).then(|| until.max(now) + cost);
        self.paid_until.fetch_update(SeqCst, SeqCst, spend).map(drop).map_err(|_| Denial::TooFast)
    }
}

/// Counts against a token's connections until it is dropped.
pub struct ConnectionPermit(Arc<TokenState>);

impl ConnectionPermit {
    pub fn token(&self) -> &Arc<TokenState> {
        &self.0
    }
}

impl Drop for ConnectionPermit {
    fn drop(&mut self) {
        self.0.connections.fetch_sub(1, SeqCst);
    }
}
