//! Making and revoking tokens.
//!
//! **Invariant:** a change succeeds only once a majority of some shard's voters have it on disk. That is where a
//! payment is, so it survives whatever a payment survives. Nodes pass it on among themselves from there.
//!
//! A revocation needs a majority of *every* shard's voters. A node that starts asks the majority of any one shard, and so
//! meets a voter that has the revocation, or that has named the node to the revoker. For the same reason, only a majority
//! of every shard's voters can say that there is no such token.
//!
//! A leader that has missed a revocation could still commit the token's payment. So if any node is silent, a read then goes through every
//! shard's log. Its leader has the revocation from its quorum's acknowledgements, as has every later one, and no earlier one can commit.
//!
//! Who votes is read after the revocation. A token that revokes itself must do both before, and each node then says, in its
//! answer, whether its voters and terms are the same. A node's refusal of that token confirms nothing: it may come before the sync, and it does
//! not name the newcomers that have enrolled there.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use routing::Routes;
use tokio::{
    task::JoinSet,
    time::{Instant, sleep},
};
use types::AccountId;
use wire::{
    Addr, Denial, Grant, NodeStatus, NodesDigest, ReplicaStatus, Role, Roster, Route, Secret, Token, Unavailable,
};

use crate::{
    Ask, Client, Error, Reply, Unknown,
    client::{ask, ask_all},
};

/// How long a dead node holds up a change.
const CONFIRM_TIMEOUT: Duration = Duration::from_secs(2);
/// A range that is between its seal and its activation has no shard. It usually has one after this.
const HANDOFF_PAUSE: Duration = Duration::from_millis(200);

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
    /// If a token revokes itself: what the nodes showed it just before.
    shown: BTreeMap<Addr, Shown>,
}

/// One node's replicas, and the digest by which it confirms that they are still so.
struct Shown {
    replicas: Vec<ReplicaStatus>,
    digest: NodesDigest,
}

impl Audience {
    fn digest_for(&self, node: &Addr) -> NodesDigest {
        self.shown.get(node).map_or(self.listed, |shown| shown.digest)
    }

    fn note(&mut self, statuses: BTreeMap<Addr, NodeStatus>) {
        let note = |(node, NodeStatus { replicas, .. })| {
            let digest = self.listed.with_rosters(replicas.iter().map(|replica| (replica.marker, &replica.roster)));
            let digest = digest.with_terms(replicas.iter().map(|replica| replica.term));
            (node, Shown { replicas, digest })
        };
        self.shown = statuses.into_iter().map(note).collect();
    }

    /// Whether what is shown has a majority of every shard, and its leader in the latest term.
    fn has_bound_every_shard(&self) -> bool {
        let mut latest = BTreeMap::new();
        for replica in self.shown.values().flat_map(|shown| &shown.replicas) {
            let known = latest.entry(replica.group).or_default();
            *known = (replica.term, replica.role == Role::Leader).max(*known);
        }
        let shards = cover_every_shard(self.shown.iter().map(|(node, shown)| (node, &shown.replicas)));
        shards.is_some_and(|shards| {
            shards.spans().all(|(_, route)| matches!(latest.get(&route.marker.group), Some((_, true))))
        })
    }

    fn some_shard_agrees(&self, silent: &[Addr]) -> bool {
        self.routes.spans().any(|(_, route)| has_quorum(&route.roster, |node| !silent.contains(node)))
    }
}

fn has_quorum(roster: &Roster, agrees: impl Fn(&Addr) -> bool) -> bool {
    roster.has_quorum(|voter| agrees(&voter.addr))
}

/// The shards, if these nodes are a majority of each. Routes may be stale, so it goes by the rosters that their own replicas
/// have. No roster is left behind until one of any such majority has seen it change.
fn cover_every_shard<'a>(shown: impl Iterator<Item = (&'a Addr, &'a Vec<ReplicaStatus>)>) -> Option<Routes> {
    let (mut routes, mut nodes) = (Routes::default(), BTreeSet::new());
    for (node, replicas) in shown {
        nodes.insert(node);
        for replica in replicas {
            let Some(marker) = replica.marker else { continue };
            routes.learn(Arc::new(Route { marker, roster: replica.roster.clone(), term: 0, leader: replica.replica }));
        }
    }
    let are_covered = routes.spans().all(|(_, route)| has_quorum(&route.roster, |node| nodes.contains(node)));
    (routes.is_complete() && are_covered).then_some(routes)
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
        let (grant, secret) = (self.storable(grant).await?, access::new_secret());
        let token = Token { fingerprint: access::fingerprint(&secret), grant, revoked: false };
        Ok((secret, self.spread(token, &mut self.audience().await?).await?))
    }

    /// None if there is no token with this [`id`](wire::Fingerprint::id). It is safe to repeat.
    pub async fn revoke_token(&self, id: u64) -> Result<Option<Spread>, Error> {
        let mut audience = self.audience().await?;
        let Some(token) = self.find(id, &audience).await? else { return Ok(None) };
        let is_own = self.holds(id);
        let did_serve = is_own && self.show_beforehand(&mut audience).await;
        let spread = self.spread(Token { revoked: true, ..Token::clone(&token) }, &mut audience).await?;
        let silent = &spread.unconfirmed;
        let is_confirmed = match is_own {
            _ if silent.is_empty() => true,
            true => did_serve && audience.has_bound_every_shard(),
            false => self.binds_every_shard(&audience, silent).await,
        };
        if is_confirmed { Ok(Some(spread)) } else { Err(Error::Unconfirmed(spread.unconfirmed)) }
    }

    async fn audience(&self) -> Result<Audience, Error> {
        let routes = match self.with_timeout(CONFIRM_TIMEOUT).shards().await {
            Ok(routes) => routes,
            // A change must reach the nodes that answer, even if some shard cannot be found.
            Err(_) => self.driver.map(self.timeout).await?,
        };
        let mut nodes = BTreeSet::from_iter(self.addresses().await?);
        let listed = NodesDigest::of(&nodes);
        nodes.extend(routes.spans().flat_map(|(_, route)| route.roster.members()).map(|member| member.addr.clone()));
        Ok(Audience { routes, nodes, listed, shown: BTreeMap::new() })
    }

    /// Whether every one of these shards commits an entry now.
    async fn read_through(&self, shards: &Routes) -> bool {
        let accounts = Vec::from_iter(shards.spans().map(|(span, _)| AccountId::with_key(span.first())));
        self.with_timeout(CONFIRM_TIMEOUT).account_batch(&accounts).await.iter().all(Result::is_ok)
    }

    /// Whether no shard can commit anything without hearing from the nodes that have answered.
    async fn binds_every_shard(&self, audience: &Audience, silent: &[Addr]) -> bool {
        let deadline = Instant::now() + CONFIRM_TIMEOUT;
        loop {
            match self.covered_shards(audience, silent).await {
                Some(shards) => return self.read_through(&shards).await,
                None if Instant::now() >= deadline => return false,
                None => sleep(HANDOFF_PAUSE).await,
            }
        }
    }

    /// The shards, if the nodes that have answered are a majority of each, by the rosters that they have now.
    async fn covered_shards(&self, audience: &Audience, silent: &[Addr]) -> Option<Routes> {
        let asks =
            audience.nodes.iter().filter(|node| !silent.contains(node)).map(|node| Ask::Status(Some(node.clone())));
        let statuses = Vec::from_iter(ask_all!(self.with_timeout(CONFIRM_TIMEOUT), asks, Reply::Status).flatten());
        cover_every_shard(statuses.iter().map(|it| (&it.addr, &it.replicas)).filter(|(node, _)| !silent.contains(node)))
    }

    /// Notes what the nodes show, and returns whether every shard does without the silent ones. It also opens the connections, which a node will
    /// not do for a token that it knows to be revoked.
    async fn show_beforehand(&self, audience: &mut Audience) -> bool {
        audience.note(self.prompt_statuses(audience.nodes.iter().cloned().collect()).await);
        if audience.shown.len() < audience.nodes.len() {
            let silent = Vec::from_iter(audience.nodes.iter().filter(|it| !audience.shown.contains_key(it)).cloned());
            if !self.binds_every_shard(audience, &silent).await {
                return false;
            }
            // They have aged while a silent node was waited for.
            audience.note(self.prompt_statuses(audience.shown.keys().cloned().collect()).await);
        }
        true
    }

    /// Asks every node, and goes on as soon as one knows the token.
    async fn find(&self, id: u64, audience: &Audience) -> Result<Option<Arc<Token>>, Error> {
        let has_id = |tokens: Vec<Arc<Token>>| tokens.into_iter().find(|token| token.fingerprint.id() == id);
        let mut answers = JoinSet::new();
        for node in audience.nodes.iter().cloned() {
            let client = self.with_timeout(CONFIRM_TIMEOUT);
            let ask = Ask::TokenAt(node.clone(), id);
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
        if self.covered_shards(audience, &silent).await.is_some() { Ok(None) } else { Err(clearest(errors)) }
    }

    /// Of what the nodes have shown, it leaves only what was still so when they had the change.
    async fn spread(&self, token: Token, audience: &mut Audience) -> Result<Spread, Error> {
        let (token, mut nodes) = (Arc::new(token), audience.nodes.clone());
        let (mut unasked, mut unconfirmed, mut errors) = (Vec::from_iter(nodes.clone()), Vec::new(), Vec::new());
        while !unasked.is_empty() {
            let asks =
                unasked.iter().map(|node| Ask::PutTokenAt(node.clone(), token.clone(), audience.digest_for(node)));
            let answers = ask_all!(self.with_timeout(CONFIRM_TIMEOUT), asks, Reply::TokenPut);
            for (node, answer) in std::mem::take(&mut unasked).into_iter().zip(answers) {
                if !answer.as_ref().is_ok_and(Vec::is_empty) {
                    audience.shown.remove(&node);
                }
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
        audience.nodes = nodes;
        if audience.some_shard_agrees(&unconfirmed) {
            return Ok(Spread { token, unconfirmed });
        }
        Err(match clearest(errors) {
            Error::Denied(Denial::Revoked) if self.holds(token.fingerprint.id()) => Error::Unconfirmed(unconfirmed),
            error => error,
        })
    }

    /// Whether this client's own token has that id.
    fn holds(&self, id: u64) -> bool {
        access::fingerprint(self.credentials.secret()).id() == id
    }
}

/// A refusal says more than a silence.
fn clearest(errors: Vec<Error>) -> Error {
    let clearest = errors.into_iter().min_by_key(|error| matches!(error, Error::Unknown(_)));
    clearest.unwrap_or(Unknown::Unavailable(Unavailable::NoOwner).into())
}

#[cfg(test)]
mod tests {
    use types::{Epoch, GroupId, Key, Marker, Prefix};
    use wire::{Boot, DiskId, Member, ReplicaId};

    use super::*;

    const MARKER: Marker = Marker { prefix: Prefix::ROOT, epoch: Epoch(1), group: GroupId(1) };

    fn addr(node: u64) -> Addr {
        format!("n{node}:7100").as_str().into()
    }

    fn roster(voters: u64) -> Roster {
        let member = |node| Member {
            replica: ReplicaId(node),
            name: format!("n{node}").into(),
            addr: addr(node),
            domain: format!("m{node}").as_str().into(),
            disk: DiskId(node),
            boot: Boot(1),
        };
        Roster::of((1..=voters).map(member).collect())
    }

    /// The caller's route has five voters. The first nodes have confirmed these roles and terms, among so many voters.
    fn is_bound(voters: u64, confirmed: &[(Role, u64)]) -> bool {
        let show = |(node, &(role, term))| {
            let replica = ReplicaStatus {
                replica: ReplicaId(node),
                group: MARKER.group,
                anchor: Key(0),
                marker: Some(MARKER),
                roster: roster(voters),
                role,
                missing: Vec::new(),
                vouched: true,
                outdated: false,
                term,
                applied: 0,
                commands: 0,
                accounts: 0,
                receipts: 0,
                records: 0,
                unarchived: 0,
                ops: 0,
                ops_slope: None,
                handoff: None,
            };
            (node, vec![replica])
        };
        let shown = (1..).zip(confirmed).map(show).chain((voters + 1..=5).map(|idle| (idle, Vec::new())));
        let (mut routes, listed) = (Routes::default(), NodesDigest::default());
        routes.learn(Arc::new(Route { marker: MARKER, roster: roster(5), term: 1, leader: ReplicaId(1) }));
        let shown = shown.map(|(node, replicas)| (addr(node), Shown { replicas, digest: listed })).collect();
        Audience { routes, nodes: (1..=5).map(addr).collect(), listed, shown }.has_bound_every_shard()
    }

    #[test]
    fn a_tokens_own_revocation_needs_a_majority_of_a_shard_that_has_shrunk() {
        assert!(is_bound(3, &[(Role::Leader, 1), (Role::Follower, 1)]));
        assert!(!is_bound(3, &[(Role::Leader, 1)]));
    }

    #[test]
    fn a_tokens_own_revocation_is_unconfirmed_if_a_silent_node_may_have_been_elected() {
        assert!(is_bound(3, &[(Role::Leader, 2), (Role::Follower, 1)]));
        assert!(!is_bound(3, &[(Role::Leader, 1), (Role::Follower, 2)]));
        assert!(!is_bound(3, &[(Role::Follower, 2), (Role::Follower, 2)]));
    }
}
