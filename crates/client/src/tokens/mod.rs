//! Making and revoking tokens.
//!
//! **Invariant:** a change succeeds only once some node has confirmed it. A node confirms a new token once that is in the log of the
//! first key's shard, and a revocation once that is in every shard's log and at the fence. So either survives whatever a payment does.
//!
//! Every node is told of a change, so that a revocation is in force at once, whether or not it can be confirmed.

mod majorities;

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use futures_util::{StreamExt, stream::FuturesUnordered};
use wire::{Addr, Denial, Formats, Grant, NodesDigest, Secret, Token, Unavailable};

use crate::{
    Ask, Client, Error, Reply, Unknown,
    client::{ask, ask_all},
    nodes::STATUS_TIMEOUT,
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

/// The nodes to ask about a token.
struct Audience {
    nodes: BTreeSet<Addr>,
    /// Of the nodes that the cluster lists as on.
    listed: NodesDigest,
}

/// The nodes that have not answered a question, each with the reason.
#[derive(Default)]
struct Failures(Vec<(Addr, Error)>);

impl Failures {
    fn nodes(&self) -> Vec<Addr> {
        self.0.iter().map(|(node, _)| node.clone()).collect()
    }

    /// A refusal says more than a silence.
    fn clearest(self) -> Error {
        let clearest =
            self.0.into_iter().map(|(_, error)| error).min_by_key(|error| matches!(error, Error::Unknown(_)));
        clearest.unwrap_or(Unknown::Unavailable(Unavailable::NoOwner).into())
    }
}

impl Audience {
    /// Whether any node has answered, since that confirms a change.
    fn has_confirmed(&self, silent: &[Addr]) -> bool {
        self.nodes.iter().any(|node| !silent.contains(node))
    }
}

impl Client {
    /// Lists the cluster's tokens, including revoked ones.
    pub async fn tokens(&self) -> Result<Vec<Arc<Token>>, Error> {
        let mut tokens: Vec<Arc<Token>> = Vec::new();
        loop {
            match ask!(self, Ask::TokensAfter(tokens.last().map(|token| token.fingerprint)), Reply::Tokens)? {
                page if page.is_empty() => return Ok(tokens),
                page => tokens.extend(page),
            }
        }
    }

    /// Creates a token. Its secret is generated here, and the cluster is told only the secret's fingerprint.
    pub async fn make_token(&self, grant: Grant) -> Result<(Secret, Spread), Error> {
        grant.validate_new().map_err(|problem| Error::Invalid(problem.into()))?;
        let secret = self.credentials.new_secret();
        let mut audience = self.audience().await?;
        let token = Arc::new(Token { fingerprint: access::fingerprint(&secret), grant, revoked: false });
        let failures = self.spread(&token, &mut audience).await;
        let unconfirmed = failures.nodes();
        match audience.has_confirmed(&unconfirmed) {
            true => Ok((secret, Spread { token, unconfirmed })),
            false => Err(failures.clearest()),
        }
    }

    /// None if there is no token with this [`id`](wire::Fingerprint::id). It is safe to repeat.
    pub async fn revoke_token(&self, id: u64) -> Result<Option<Spread>, Error> {
        let mut audience = self.audience().await?;
        let Some(token) = self.find(id, &audience).await? else { return Ok(None) };
        let (token, is_own) = (Arc::new(Token { revoked: true, ..Token::clone(&token) }), self.holds(id));
        if is_own {
            // That opens the connections, which a node will not do for a token that it knows to be revoked.
            self.prompt_statuses(audience.nodes.iter().cloned().collect()).await;
        }
        let failures = self.spread(&token, &mut audience).await;
        let unconfirmed = failures.nodes();
        if audience.has_confirmed(&unconfirmed) {
            return Ok(Some(Spread { token, unconfirmed }));
        }
        let takers = self.still_take(id, &unconfirmed).await;
        match failures.clearest() {
            // It has been refused since its first attempt, so some node has the revocation.
            Error::Denied(Denial::Revoked) if is_own => Err(Error::Unconfirmed(takers)),
            error if takers.len() == audience.nodes.len() => Err(error),
            _ => Err(Error::Unconfirmed(takers)),
        }
    }

    async fn audience(&self) -> Result<Audience, Error> {
        let routes = match self.with_timeout(CONFIRM_TIMEOUT).shards().await {
            Ok(routes) => routes,
            // A change must reach the nodes that answer, even if some shard cannot be found.
            Err(_) => self.driver.map(self.timeout).await?,
        };
        let (addresses, status) = tokio::join!(self.addresses(), self.status(None));
        let (mut nodes, status) = (BTreeSet::from_iter(addresses?), status?);
        // In an earlier format a node answers for its own disk alone.
        if status.format < Formats::OF_THIS_BUILD.oldest {
            return Err(Error::Conflict(format!(
                "the cluster is in format {}; run `pennyrail upgrade` first",
                status.format
            )));
        }
        let listed = NodesDigest::of(&nodes);
        nodes.extend(routes.spans().flat_map(|(_, route)| route.roster.members()).map(|member| member.addr.clone()));
        Ok(Audience { nodes, listed })
    }

    /// A majority may lack a token, if one of its machines has been reverted. So there is no such token only if every node says so, or
    /// if a majority of every shard still does once that has committed an entry.
    async fn find(&self, id: u64, audience: &Audience) -> Result<Option<Arc<Token>>, Error> {
        let failures = match self.ask_everyone(id, audience.nodes.iter()).await {
            Ok(token) => return Ok(Some(token)),
            Err(failures) => failures,
        };
        let silent = failures.nodes();
        if silent.is_empty() {
            return Ok(None);
        } else if !self.binds_every_shard(audience, &silent).await {
            return Err(failures.clearest());
        }
        match self.ask_everyone(id, audience.nodes.iter().filter(|node| !silent.contains(node))).await {
            Ok(token) => Ok(Some(token)),
            Err(failures) if failures.0.is_empty() => Ok(None),
            Err(failures) => Err(failures.clearest()),
        }
    }

    /// Goes on as soon as one of the nodes knows the token.
    async fn ask_everyone(&self, id: u64, nodes: impl Iterator<Item = &Addr>) -> Result<Arc<Token>, Failures> {
        let hasty = &self.with_timeout(CONFIRM_TIMEOUT);
        let mut answers = FuturesUnordered::new();
        for node in nodes {
            answers.push(async move { (node, ask!(hasty, Ask::TokenAt(node.clone(), id), Reply::Tokens)) });
        }
        let mut failures = Failures::default();
        while let Some((node, answer)) = answers.next().await {
            match answer.map(|tokens| tokens.into_iter().find(|token| token.fingerprint.id() == id)) {
                Ok(Some(token)) => return Ok(token),
                Ok(None) => {}
                Err(error) => failures.0.push((node.clone(), error)),
            }
        }
        Err(failures)
    }

    /// Tells every node of the change, and adds to the audience the nodes that they name.
    async fn spread(&self, token: &Arc<Token>, audience: &mut Audience) -> Failures {
        let (mut unasked, mut failures) = (Vec::from_iter(audience.nodes.clone()), Failures::default());
        while !unasked.is_empty() {
            let asks =
                Vec::from_iter(unasked.iter().map(|it| Ask::PutTokenAt(it.clone(), token.clone(), audience.listed)));
            let answers = ask_all!(self.with_timeout(CONFIRM_TIMEOUT), asks, Reply::TokenPut);
            for (node, answer) in std::mem::take(&mut unasked).into_iter().zip(answers) {
                match answer {
                    // A newcomer takes tokens before all have heard of it, but the voters with which it enrolled have.
                    Ok(known) => unasked.extend(known.into_iter().filter(|node| audience.nodes.insert(node.clone()))),
                    Err(error) => failures.0.push((node, error)),
                }
            }
        }
        failures
    }

    /// Those of these nodes that may still take the token. One that could not confirm a revocation may have it all the same.
    async fn still_take(&self, id: u64, nodes: &[Addr]) -> Vec<Addr> {
        let asks = Vec::from_iter(nodes.iter().map(|node| Ask::TokenAt(node.clone(), id)));
        let refuses = |answer: &Result<Vec<Arc<Token>>, Error>| match answer {
            Ok(tokens) => tokens.iter().any(|token| token.revoked),
            Err(error) => *error == Error::Denied(Denial::Revoked) && self.holds(id),
        };
        let answers = nodes.iter().zip(ask_all!(self.with_timeout(STATUS_TIMEOUT), asks, Reply::Tokens));
        answers.filter(|(_, answer)| !refuses(answer)).map(|(node, _)| node.clone()).collect()
    }

    /// Whether this client's own token has that id.
    fn holds(&self, id: u64) -> bool {
        access::fingerprint(self.credentials.secret()).id() == id
    }
}
