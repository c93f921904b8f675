//! Making and revoking tokens.
//!
//! **Invariant:** a change succeeds only once a majority of some shard's voters have it on disk. That is where a
//! payment is, so it survives whatever a payment survives. Nodes pass it on among themselves from there.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use wire::{Addr, Grant, NodesDigest, Route, Secret, Token, Unavailable};

use crate::{
    Ask, Client, Error, Reply, Unknown,
    client::{ask, ask_all},
};

/// How long a dead node holds up a change.
const CONFIRM_TIMEOUT: Duration = Duration::from_secs(2);

/// A change to a token, and how far it has got.
#[derive(Clone, Debug)]
pub struct Spread {
    /// The token, after the change.
    pub token: Arc<Token>,
    /// The nodes that did not confirm the change in time. It is in force on every other node.
    pub unconfirmed: Vec<Addr>,
}

impl Client {
    /// Lists the cluster's tokens, including revoked ones.
    pub async fn tokens(&self) -> Result<Vec<Arc<Token>>, Error> {
        ask!(self, Ask::Tokens, Reply::Tokens)
    }

    /// Creates a token. Its secret is generated here, and the cluster is told only the secret's fingerprint.
    pub async fn make_token(&self, grant: Grant) -> Result<(Secret, Spread), Error> {
        grant.validate().map_err(|problem| Error::Invalid(problem.into()))?;
        let secret = access::new_secret();
        let token = Token { fingerprint: access::fingerprint(&secret), grant, revoked: false };
        Ok((secret, self.spread(token).await?))
    }

    /// None if there is no token with this [`id`](wire::Fingerprint::id). It is safe to repeat.
    pub async fn revoke_token(&self, id: u64) -> Result<Option<Spread>, Error> {
        let tokens = self.tokens().await?;
        let Some(token) = tokens.iter().find(|token| token.fingerprint.id() == id) else { return Ok(None) };
        self.spread(Token { revoked: true, ..Token::clone(token) }).await.map(Some)
    }

    async fn spread(&self, token: Token) -> Result<Spread, Error> {
        let (token, routes) = (Arc::new(token), self.routes(None).await?);
        let members = routes.iter().flat_map(|route| route.roster.members()).map(|member| member.addr.clone());
        let mut nodes = BTreeSet::from_iter(self.addresses().await?);
        let listed = NodesDigest::of(&nodes);
        nodes.extend(members);
        let (mut unasked, mut unconfirmed, mut errors) = (Vec::from_iter(nodes.clone()), Vec::new(), Vec::new());
        while !unasked.is_empty() {
            let asks = unasked.iter().map(|node| Ask::PutToken(node.clone(), token.clone(), listed));
            let answers = ask_all!(self.with_timeout(CONFIRM_TIMEOUT), asks, Reply::TokenPut);
            for (node, answer) in std::mem::take(&mut unasked).into_iter().zip(answers) {
                match answer {
                    // A newcomer takes tokens before all have heard of it, but the node that gave them to it has.
                    Ok(known) => unasked.extend(known.into_iter().filter(|node| nodes.insert(node.clone()))),
                    Err(error) => {
                        unconfirmed.push(node);
                        errors.push(error);
                    }
                }
            }
        }

        let has_majority = |route: &Arc<Route>| {
            let voters = &route.roster.voters;
            2 * voters.iter().filter(|voter| !unconfirmed.contains(&voter.addr)).count() > voters.len()
        };
        if routes.iter().any(has_majority) {
            return Ok(Spread { token, unconfirmed });
        }
        Err(errors.into_iter().next().unwrap_or(Unknown::Unavailable(Unavailable::NoOwner).into()))
    }
}
