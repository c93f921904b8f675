//! Nodes with credentials, and callers with tokens. There is no port, so a request names its token as one from HTTP does.

use std::{collections::BTreeSet, time::Duration};

use client::Ask;
use wire::{Fingerprint, Grant, NodesDigest, Token, TokenId};

use super::{Party, World};
use crate::Failure;

impl World {
    /// Gives every node credentials. Call it before the first step.
    pub fn require_tokens(&mut self) {
        self.revocations = Some(BTreeSet::new());
        (0..self.shape.nodes).for_each(|node| self.give_credentials(node));
    }

    pub(super) fn give_credentials(&mut self, node: usize) {
        if let Some(process) = self.hosts[node].process.as_mut().filter(|_| self.revocations.is_some()) {
            process.node.require_tokens(World::token(0, false), Box::new(|bytes| [ledger::digest(&bytes); 2]));
        }
    }

    /// Gives all that the fence then has.
    pub(super) fn keep_at_fence(&mut self, revoked: Vec<Fingerprint>) -> BTreeSet<Fingerprint> {
        self.revocations.iter_mut().for_each(|kept| kept.extend(&revoked));
        self.revocations.clone().unwrap_or_else(|| revoked.into_iter().collect())
    }

    /// A node's port lets in only the tokens that the node knows.
    pub(super) fn lets_in(&self, node: usize, token: TokenId) -> bool {
        let tokens = self.hosts[node].process.iter().flat_map(|process| process.node.tokens().all());
        self.revocations.is_none() || tokens.map(|known| known.fingerprint.into()).any(|known: TokenId| known == token)
    }

    /// That with which a client asks, unless its call names another.
    pub(crate) fn own_token(&self, client: usize) -> TokenId {
        match self.revocations {
            Some(_) => World::token(0, false).fingerprint.into(),
            None => TokenId(client as u32 % super::TOKENS + 1),
        }
    }

    /// An admin's token. That with the number 0 is the cluster's first.
    pub fn token(number: u8, revoked: bool) -> Token {
        let fingerprint = Fingerprint(std::array::from_fn(|place| if place == 0 { 0xaa } else { number }));
        Token { fingerprint, grant: Grant::unlimited("admin"), revoked }
    }

    /// The call that makes or revokes a token at this node.
    pub fn put_token(node: usize, token: Token) -> Ask {
        Ask::PutTokenAt(Party::Node(node).addr(), token.into(), NodesDigest::default())
    }

    /// Like [`World::ask`], with the token of this number. Any reply makes sense, since that token may have been revoked.
    pub fn ask_with_token(&mut self, number: u8, client: usize, ask: Ask, timeout: Duration) -> Result<usize, Failure> {
        self.ask_as(World::token(number, false).fingerprint.into(), client, ask, timeout)
    }

    /// Whether this running node has the token of this number as revoked. None if it does not know the token.
    pub fn is_revoked_at(&self, node: usize, number: u8) -> Option<bool> {
        let (fingerprint, tokens) =
            (World::token(number, false).fingerprint, self.hosts[node].process.as_ref()?.node.tokens());
        tokens.all().find(|token| token.fingerprint == fingerprint).map(|token| token.revoked)
    }
}
