//! Making and revoking tokens.
//!
//! **Invariant:** a change succeeds only once a majority of some shard's voters have it on disk. That is where a
//! payment is, so it survives whatever a payment survives. Nodes pass it on among themselves from there.
//!
//! A revocation needs a majority of *every* shard's voters. A node that starts asks the majority of any one shard, and so
//! meets a voter that has the revocation, or that has named the node to the revoker. For the same reason, only a majority
//! of every shard's voters can say that there is no such token.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use routing::Routes;
use tokio::task::JoinSet;
use wire::{Addr, Format, Grant, NodesDigest, Roster, Route, Secret, Token, Unavailable};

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

/// The nodes to ask about a token, and how.
struct Audience {
    routes: Routes,
    nodes: BTreeSet<Addr>,
    /// Of the nodes that the cluster lists as on.
    listed: NodesDigest,
    format: Format,
}

impl Audience {
    fn some_shard_agrees(&self, silent: &[Addr]) -> bool {
        self.routes.spans().any(|(_, route)| has_quorum(&route.roster, |node| !silent.contains(node)))
    }

    /// Whether so many nodes are a minority of every shard's voters, whoever those are now. Stale routes can show that, since
    /// no shard ever has fewer voters than it had, or than the shard that was split to make it.
    fn every_roster_can_spare(&self, nodes: usize) -> bool {
        let voters = |roster: &Roster| roster.voters.len() - usize::from(roster.leaving.is_some());
        self.routes.is_complete() && self.routes.spans().all(|(_, route)| 2 * nodes < voters(&route.roster))
    }
}

fn has_quorum(roster: &Roster, agrees: impl Fn(&Addr) -> bool) -> bool {
    roster.is_quorum(|voter| roster.member(voter).is_some_and(|member| agrees(&member.addr)))
}

impl Client {
    /// Lists the cluster's tokens, including revoked ones.
    pub async fn tokens(&self) -> Result<Vec<Arc<Token>>, Error> {
        if self.status(None).await?.format < Format::REPAIRS {
            return ask!(self, Ask::Tokens(None), Reply::Tokens);
        }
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
        grant.validate().map_err(|problem| Error::Invalid(problem.into()))?;
        let secret = access::new_secret();
        let token = Token { fingerprint: access::fingerprint(&secret), grant, revoked: false };
        Ok((secret, self.spread(token, &self.audience().await?).await?))
    }

    /// None if there is no token with this [`id`](wire::Fingerprint::id). It is safe to repeat.
    pub async fn revoke_token(&self, id: u64) -> Result<Option<Spread>, Error> {
        let audience = self.audience().await?;
        let Some(token) = self.find(id, &audience).await? else { return Ok(None) };
        let spread = self.spread(Token { revoked: true, ..Token::clone(&token) }, &audience).await?;
        // A token that has revoked itself can no longer ask for the rosters.
        let is_sure = spread.unconfirmed.is_empty() || audience.every_roster_can_spare(spread.unconfirmed.len());
        if !is_sure && !self.every_shard_agrees(&audience, &spread.unconfirmed).await {
            return Err(Error::Unconfirmed(spread.unconfirmed));
        }
        Ok(Some(spread))
    }

    async fn audience(&self) -> Result<Audience, Error> {
        let format = self.status(None).await?.format;
        let routes = match self.with_timeout(CONFIRM_TIMEOUT).shards().await {
            Ok(routes) => routes,
            // A change must reach the nodes that answer, even if some shard cannot be found.
            Err(_) => self.driver.map(self.timeout).await?,
        };
        let mut nodes = BTreeSet::from_iter(self.addresses().await?);
        let listed = NodesDigest::of(&nodes);
        nodes.extend(routes.spans().flat_map(|(_, route)| route.roster.members()).map(|member| member.addr.clone()));
        Ok(Audience { routes, nodes, listed, format })
    }

    /// Whether the nodes that have answered are a majority of every shard. Routes may be stale, so it goes by the rosters
    /// that their own replicas have now. No roster is left behind until one of any such majority has seen it change.
    async fn every_shard_agrees(&self, audience: &Audience, silent: &[Addr]) -> bool {
        let asks =
            audience.nodes.iter().filter(|node| !silent.contains(node)).map(|node| Ask::Status(Some(node.clone())));
        let (mut routes, mut answered) = (Routes::default(), BTreeSet::new());
        for status in ask_all!(self.with_timeout(CONFIRM_TIMEOUT), asks, Reply::Status).flatten() {
            answered.insert(status.addr);
            for replica in status.replicas {
                let Some(marker) = replica.marker else { continue };
                routes.learn(Arc::new(Route { marker, roster: replica.roster, term: 0, leader: replica.replica }));
            }
        }
        let agrees = |node: &Addr| answered.contains(node) && !silent.contains(node);
        routes.is_complete() && routes.spans().all(|(_, route)| has_quorum(&route.roster, agrees))
    }

    /// Asks every node, and goes on as soon as one knows the token.
    async fn find(&self, id: u64, audience: &Audience) -> Result<Option<Arc<Token>>, Error> {
        let has_id = |tokens: Vec<Arc<Token>>| tokens.into_iter().find(|token| token.fingerprint.id() == id);
        let is_upgraded = audience.format >= Format::REPAIRS;
        // A node of the last release can only give its whole list, so one is asked before all are.
        if !is_upgraded && let Some(token) = has_id(ask!(self, Ask::Tokens(None), Reply::Tokens)?) {
            return Ok(Some(token));
        }
        let mut answers = JoinSet::new();
        for node in audience.nodes.iter().cloned() {
            let client = self.with_timeout(CONFIRM_TIMEOUT);
            let ask = if is_upgraded { Ask::TokenAt(node.clone(), id) } else { Ask::Tokens(Some(node.clone())) };
            answers.spawn(async move { (node, ask!(client, ask, Reply::Tokens)) });
        }
        let (mut silent, mut errors) = (Vec::new(), Vec::new());
        while let Some(answer) = answers.join_next().await {
            match answer.map_err(|_| Unknown::Stopped)? {
                (_, Ok(tokens)) => {
                    if let Some(token) = has_id(tokens) {
                        return Ok(Some(token));
                    }
                }
                (node, Err(error)) => {
                    silent.push(node);
                    errors.push(error);
                }
            }
        }
        if self.every_shard_agrees(audience, &silent).await { Ok(None) } else { Err(clearest(errors)) }
    }

    async fn spread(&self, token: Token, audience: &Audience) -> Result<Spread, Error> {
        let put = if audience.format >= Format::REPAIRS { Ask::PutTokenAt } else { Ask::PutToken };
        let (token, mut nodes) = (Arc::new(token), audience.nodes.clone());
        let (mut unasked, mut unconfirmed, mut errors) = (Vec::from_iter(nodes.clone()), Vec::new(), Vec::new());
        while !unasked.is_empty() {
            let asks = unasked.iter().map(|node| put(node.clone(), token.clone(), audience.listed));
            let answers = ask_all!(self.with_timeout(CONFIRM_TIMEOUT), asks, Reply::TokenPut);
            for (node, answer) in std::mem::take(&mut unasked).into_iter().zip(answers) {
                match answer {
                    // A newcomer takes tokens before all have heard of it, but the voters with which it enrolled have.
                    Ok(known) => unasked.extend(known.into_iter().filter(|node| nodes.insert(node.clone()))),
                    Err(error) => {
                        unconfirmed.push(node);
                        errors.push(error);
                    }
                }
            }
        }
        if audience.some_shard_agrees(&unconfirmed) { Ok(Spread { token, unconfirmed }) } else { Err(clearest(errors)) }
    }
}

/// A refusal says more than a silence.
fn clearest(errors: Vec<Error>) -> Error {
    let clearest = errors.into_iter().min_by_key(|error| matches!(error, Error::Unknown(_)));
    clearest.unwrap_or(Unknown::Unavailable(Unavailable::NoOwner).into())
}
