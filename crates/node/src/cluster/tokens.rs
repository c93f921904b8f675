//! The cluster's access tokens. Every node keeps all of them in its log.
//!
//! **Invariant:** a token only moves forward, from unknown to valid to revoked. So what two nodes know can be merged
//! in any order, and neither an old disk nor a late packet can bring a revoked token back.
//!
//! Every packet carries its sender's version, and a node that hears a greater one than its own asks for the sender's
//! tokens. So a change travels with any traffic at all, and needs no leader and no majority. If the sender has had the
//! asker's version itself, it sends only the changes since then.
//!
//! A node sends its tokens only to nodes whose addresses it has synced to disk, and it returns all of those addresses
//! to a caller who changes a token. By repeating the change at each node named, the caller reaches every node that may
//! have the token, or learns which one does not answer. The list is left out if the caller already has the same one.
//! Released nodes are the exception: they are sent tokens, and are not named, since they are expected to be off.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use wire::{Addr, Answer, Fingerprint, NodesDigest, PeerMessage, Response, Token, TokensVersion, Unavailable};

use super::gossip::Hints;
use crate::{
    Effect,
    env::{Env, output::Caller, wal::Record},
};

/// The most tokens that a cluster can ever make. Revoked tokens count, since they must be remembered for ever.
const MAX_TOKENS: usize = 10_000;
/// The least time between two requests for another node's tokens.
const REQUEST_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct Tokens {
    known: BTreeMap<Fingerprint, Arc<Token>>,
    version: TokensVersion,
    /// Each change in the order that this run learned it, with the version before it.
    changes: Vec<(TokensVersion, Arc<Token>)>,
    /// Whether, since it started, this node has at some point known all the tokens that a peer knew.
    has_caught_up: bool,
    next_request: Duration,
    /// Nodes that wait for the tokens. Each has its version, and the log write that holds its address, which must be
    /// synced first.
    requesters: BTreeMap<Addr, (TokensVersion, u64)>,
}

impl Tokens {
    pub fn all(&self) -> impl Iterator<Item = &Arc<Token>> {
        self.known.values()
    }

    pub fn version(&self) -> TokensVersion {
        self.version
    }

    fn with_id(&self, id: u64) -> impl Iterator<Item = &Arc<Token>> {
        let mut lowest = Fingerprint([0; 32]);
        lowest.0[..8].copy_from_slice(&id.to_be_bytes());
        self.known.range(lowest..).map(|(_, token)| token).take_while(move |token| token.fingerprint.id() == id)
    }

    /// Merges one token into the set. Returns whether that changed anything.
    pub(crate) fn merge(&mut self, token: &Arc<Token>) -> bool {
        let stage = |token: &Arc<Token>| 1 + u32::from(token.revoked);
        let (old, new) = (self.known.get(&token.fingerprint).map_or(0, stage), stage(token));
        if new > old {
            let digest = |stage: u32| if stage == 0 { 0 } else { token.fingerprint.id().rotate_left(stage) };
            self.changes.push((self.version, token.clone()));
            self.version.changes += new - old;
            self.version.digest ^= digest(old) ^ digest(new);
            self.known.insert(token.fingerprint, token.clone());
        }
        new > old
    }

    /// The changes since this node had that version. None if it never did.
    fn changes_since(&self, version: TokensVersion) -> Option<&[(TokensVersion, Arc<Token>)]> {
        let later = &self.changes[self.changes.partition_point(|(before, _)| *before < version)..];
        (later.first().map_or(self.version, |(before, _)| *before) == version).then_some(later)
    }

    /// False until this node has caught up with a peer. Until then, an unknown token may be valid and a known one
    /// revoked.
    pub(crate) fn are_current(&self, hints: &Hints, env: &Env) -> bool {
        self.has_caught_up || env.cluster_config.is_some() && hints.nodes().len() == 1
    }

    /// Merges and logs a token. All tokens with the same short id are revoked together. People revoke by id, and an
    /// admin can make up a fingerprint, so a stolen token could otherwise hide behind a decoy with the same id.
    pub(crate) fn learn(&mut self, token: Arc<Token>, env: &mut Env) {
        let id = token.fingerprint.id();
        let was_revoked = self.with_id(id).next().is_some_and(|known| known.revoked);
        let revoke = |token: &Arc<Token>| Arc::new(Token { revoked: true, ..Token::clone(token) });
        if token.revoked && !was_revoked {
            Vec::from_iter(self.with_id(id).map(revoke)).into_iter().for_each(|other| self.keep(other, env));
        }
        self.keep(if was_revoked { revoke(&token) } else { token }, env);
    }

    fn keep(&mut self, token: Arc<Token>, env: &mut Env) {
        if self.merge(&token) {
            env.wal.append(&Record::Token(token));
        }
    }

    pub(crate) fn compare(&mut self, with: &Addr, theirs: TokensVersion, env: &mut Env) {
        if theirs <= self.version {
            self.has_caught_up = true;
        } else if env.now >= self.next_request {
            self.next_request = env.now + REQUEST_INTERVAL;
            env.output.send(with, PeerMessage::WhichTokens(self.version));
        }
    }

    /// Queues a node's request for the tokens. A removed node is ignored until gossip shows that it has returned to
    /// service.
    pub(crate) fn note_request(&mut self, requester: &Addr, theirs: TokensVersion, hints: &mut Hints, env: &mut Env) {
        hints.meet(requester, env);
        if hints.intent(requester) != wire::Intent::Removed {
            self.requesters.entry(requester.clone()).or_insert((theirs, env.wal.latest())).0 = theirs;
        }
    }

    pub(crate) fn tell(&mut self, env: &mut Env) {
        let ready = Vec::from_iter(self.requesters.extract_if(.., |_, (_, write)| env.wal.is_synced(*write)));
        for (requester, (theirs, _)) in ready {
            let (since, tokens) = match self.changes_since(theirs) {
                Some(changes) => (theirs, changes.iter().map(|(_, token)| token.clone()).collect()),
                None => (TokensVersion::default(), self.known.values().cloned().collect()),
            };
            env.output.send(&requester, PeerMessage::Tokens { since, tokens });
        }
    }

    pub(crate) fn hear(&mut self, since: TokensVersion, tokens: Vec<Arc<Token>>, env: &mut Env) {
        tokens.into_iter().for_each(|token| self.learn(token, env));
        // The answer may have been meant for an earlier run, which knew more than this one does.
        self.has_caught_up |= self.changes_since(since).is_some();
    }

    /// Creates or revokes a token, and answers once that is synced. A node that may have missed a revocation creates no
    /// token, or the holder of a revoked one could use it there to make another.
    pub(crate) fn put(&mut self, caller: Caller, token: Arc<Token>, nodes: NodesDigest, hints: &Hints, env: &mut Env) {
        let is_new = !self.known.contains_key(&token.fingerprint) && !token.revoked;
        let refusal = match (token.grant.validate(), &caller) {
            (Err(problem), _) => Answer::Invalid(problem.into()),
            (_, Caller::Node(..) | Caller::Overlay(..)) => Answer::Invalid("a token cannot be relayed".into()),
            _ if is_new && !self.are_current(hints, env) => Answer::Retry(Unavailable::NoOwner),
            _ if is_new && self.known.len() >= MAX_TOKENS => {
                Answer::Conflict(format!("a cluster can make {MAX_TOKENS} tokens in its life, and this one has"))
            }
            (_, &Caller::Client(client, _, id)) => {
                self.learn(token, env);
                let is_news = NodesDigest::of(hints.nodes()) != nodes;
                let answer = Answer::TokenPut(hints.nodes().iter().filter(|_| is_news).cloned().collect());
                return env.wal.after_sync(Effect::Respond(client, Response::new(id, answer)));
            }
        };
        env.output.answer(caller, refusal);
    }
}

#[cfg(test)]
mod tests {
    use wire::{Grant, Op, Request};

    use super::*;
    use crate::{ClientId, Config, Event, Limits, LogWrite, Node, Now, Recovery, testing};

    fn token(byte: u8, revoked: bool) -> Token {
        Token { fingerprint: Fingerprint([byte; 32]), grant: Grant::unlimited("a"), revoked }
    }

    fn version_after(changes: &[(u8, bool)]) -> TokensVersion {
        let mut tokens = Tokens::default();
        for &(byte, revoked) in changes {
            tokens.merge(&token(byte, revoked).into());
        }
        tokens.version()
    }

    #[test]
    fn a_version_depends_on_what_is_known_and_not_on_the_order_of_learning_it() {
        let both = version_after(&[(1, false), (2, false), (1, true)]);
        assert_eq!(both, version_after(&[(1, true), (2, false), (1, false)]));
        assert_ne!(both, version_after(&[(1, false), (2, true)]));
        assert!(both > version_after(&[(1, false), (2, false)]) && both > version_after(&[(1, true)]));
    }

    #[test]
    fn only_the_changes_are_sent_and_only_a_node_that_had_the_rest_has_then_caught_up() {
        let changes = [(1, false), (2, false), (1, true)];
        let mut node = testing::start(testing::config("n1"), Recovery::default()).unwrap();
        let (env, mut tokens) = (&mut node.cx.env, Tokens::default());
        changes.iter().for_each(|&(byte, revoked)| tokens.learn(token(byte, revoked).into(), env));
        let count_since = |changes| tokens.changes_since(version_after(changes)).map(<[_]>::len);
        assert_eq!([0, 2, 3].map(|known| count_since(&changes[..known])), [Some(3), Some(1), Some(0)]);
        assert_eq!(count_since(&[(2, false)]), None);

        for known in [1, 2] {
            let mut asker = Tokens::default();
            changes[..known].iter().for_each(|&(byte, revoked)| asker.learn(token(byte, revoked).into(), env));
            asker.hear(version_after(&changes[..2]), vec![token(1, true).into()], env);
            assert_eq!(asker.has_caught_up, known == 2);
        }
    }

    /// One turn, whose write is then synced to `disk`.
    fn turn(node: &mut Node, disk: &mut Recovery) -> Vec<Effect> {
        let effects = Vec::from_iter(node.turn(Now::default()));
        for effect in &effects {
            if let Effect::Log(write) = effect {
                disk.replay(&write.bytes).unwrap();
                node.handle(Now::default(), Event::Logged(write.number));
            }
        }
        effects
    }

    #[test]
    fn a_node_that_restarts_still_names_the_newcomer_that_had_its_tokens() {
        let (mut disk, config) = (Recovery::default(), Config { seeds: vec!["n2".into()], ..testing::config("n1") });
        let mut node = testing::start(config.clone(), Recovery::default()).unwrap();
        let packet = |message| testing::packet(vec![message]);
        testing::join(&mut node, "n2");
        turn(&mut node, &mut disk);

        node.handle(
            Now::default(),
            Event::Packet("new".into(), packet(PeerMessage::WhichTokens(TokensVersion::default()))),
        );
        let tells = |effect: &Effect| matches!(effect, Effect::Send(_, it) if it.messages.iter().any(|it| matches!(it, PeerMessage::Tokens { .. })));
        let unsynced = turn(&mut node, &mut disk);
        assert!(!unsynced.iter().any(tells) && turn(&mut node, &mut disk).iter().any(tells));

        let mut node = testing::start(config, disk).unwrap();
        let revoke = Request::new(
            1,
            false,
            Op::PutToken(token(1, true).into(), NodesDigest::of(&["n1".into(), "n2".into()].into())),
        );
        node.handle(Now::default(), Event::Request(ClientId(1), revoke));
        let names_it = |effect: &Effect| matches!(effect, Effect::Respond(_, Response { answer: Answer::TokenPut(nodes), .. }) if nodes.contains(&"new".into()));
        assert!((0..2).any(|_| turn(&mut node, &mut Recovery::default()).iter().any(names_it)));

        let all = NodesDigest::of(&["n1", "n2", "new"].map(Addr::from).into());
        let revoke = Request::new(2, false, Op::PutToken(token(2, true).into(), all));
        node.handle(Now::default(), Event::Request(ClientId(1), revoke));
        let names_none = |effect: &Effect| matches!(effect, Effect::Respond(_, Response { answer: Answer::TokenPut(nodes), .. }) if nodes.is_empty());
        assert!((0..2).any(|_| turn(&mut node, &mut Recovery::default()).iter().any(names_none)));
    }

    #[test]
    fn a_checkpoint_alone_has_every_token_and_revocation() {
        let limits = Limits { log_bytes: 0, ..Limits::default() };
        let config = Config { seeds: vec!["n2".into()], limits, ..testing::config("n1") };
        let mut node = testing::start(config, Recovery::default()).unwrap();
        [token(1, false), token(2, false), token(1, true)].into_iter().for_each(|token| node.learn_token(token));

        let mut recovery = Recovery::default();
        for effect in [(); 2].iter().flat_map(|()| Vec::from_iter(node.turn(Now::default()))) {
            if let Effect::Log(LogWrite { restates: true, bytes, .. }) = effect {
                recovery.replay(&bytes).unwrap();
            }
        }
        assert_eq!(recovery.tokens.version(), version_after(&[(1, true), (2, false)]));
    }
}
