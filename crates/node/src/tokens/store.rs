//! The cluster's access tokens. Every node keeps all of them in its log.
//!
//! **Invariant:** a token only moves forward, from unknown to valid to revoked. So what two nodes know can be merged
//! in any order, and neither an old disk nor a late packet can bring a revoked token back.
//!
//! To make room, the first shard's leader declares a time by which tokens have *lapsed*. That time only rises, and is merged like a
//! token. Those that expire by then are forgotten, unless they are revoked, and no node takes one in again, whatever its clock says.
//!
//! Every packet carries its sender's version, and a node that hears one that it has never had asks for the sender's
//! tokens. So a change travels with any traffic at all, and needs no leader and no majority. If the sender has had the
//! asker's version itself, it sends only the changes since then.
//!
//! A node returns the addresses of all the nodes that it knows to a caller who changes a token. By repeating the change
//! at each node named, the caller reaches every node that accepts tokens, or learns which one does not answer: see
//! `tokens::enrolment`. The list is left out if the caller already has the same one.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Bound,
    sync::Arc,
    time::Duration,
};

use ledger::{Amount, Timestamp};
use rand::Rng;
use wire::{Addr, Answer, Fingerprint, Format, PeerMessage, Response, Scope, Token, TokenId, TokensVersion};

use crate::{
    ArchiveTask, Effect,
    cluster::gossip::Hints,
    context::TokenPut,
    env::{Env, wal::Record},
};

/// The most tokens in one message.
const MAX_TOKENS: usize = 10_000;
/// The tokens that lapse together are one in so many of the limit, and the first to expire. So clocks that are all far ahead end few early.
const LAPSING_SHARE: usize = 10;
/// The tokens in one page of the list. The largest token takes about 2 KiB.
const PAGE_TOKENS: usize = 256;
/// The most payers and payees that the revocations at the head of one packet name. They take about a megabyte.
const MAX_CARRIED_ACCOUNTS: usize = 50_000;
/// The least time between two requests for another node's tokens.
const REQUEST_INTERVAL: Duration = Duration::from_millis(100);
/// The pause after an attempt to write revocations to the archive has failed.
const ARCHIVE_RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// A cryptographic hash, under two keys that no client has. The first is this node's own, and every peer's own is one of
/// the two. They differ only while the nodes' secret is being changed.
pub type KeyedHash = Box<dyn Fn(&[u8]) -> [u64; 2] + Send>;

/// The version of one set of tokens, under each key of the [`KeyedHash`].
type Versions = [TokensVersion; 2];

#[derive(Default)]
pub struct Tokens {
    known: BTreeMap<Fingerprint, Arc<Token>>,
    /// For each short id that some token has, how many such tokens are valid.
    valid: BTreeMap<TokenId, u32>,
    /// The short ids of the admins' tokens that are revoked.
    revoked_admins: BTreeSet<TokenId>,
    /// For each short id, the largest amount that any such token allows.
    max_amounts: BTreeMap<TokenId, Amount>,
    /// For each short id, when the last such token expires, if all of them do.
    expiries: BTreeMap<TokenId, Option<Timestamp>>,
    /// The short ids of the tokens that may pay, but are told no balances.
    concealing: BTreeSet<TokenId>,
    /// The tokens that expire by this time have lapsed. It is zero until any has.
    lapsed: Timestamp,
    versions: Versions,
    /// The hash that the version's digest is made with. An admin chooses fingerprints, and without a key could give two
    /// nodes different tokens under one version. A node without credentials has no key.
    hash: Option<KeyedHash>,
    /// Each change in the order that this run learned it, but for lapsed tokens, with the version before it.
    changes: Vec<(Versions, Arc<Token>)>,
    next_request: Duration,
    /// For each peer, the latest of this node's versions that it has shown.
    shown: BTreeMap<Addr, TokensVersion>,
    /// Nodes that wait for the tokens. Each has its version, and the log write that holds its address, which must be
    /// synced first.
    requesters: BTreeMap<Addr, (TokensVersion, u64)>,
    /// How many revocations the archive is known to have, and how many are being written to it.
    archived: usize,
    archiving: Option<usize>,
    next_archiving: Duration,
    /// The revocations that archives have shown in this run.
    listed: BTreeSet<Fingerprint>,
    /// Whether the cluster's own archive is among those.
    pub(crate) has_listed_archive: bool,
    /// Whether this node of a restored cluster has ever had a lease, and with it the revocations of the cluster that was replaced.
    pub(crate) has_inherited: bool,
    pub(super) at_fence: super::at_fence::AtFence,
}

impl Tokens {
    pub fn all(&self) -> impl Iterator<Item = &Arc<Token>> {
        self.known.values()
    }

    pub fn version(&self) -> TokensVersion {
        self.versions[0]
    }

    pub(crate) fn restate(&self) -> impl Iterator<Item = Record> {
        let marks =
            self.lapsed().map(Record::Lapsed).into_iter().chain(self.has_inherited.then_some(Record::Inherited));
        self.all().cloned().map(Record::Token).chain(marks)
    }

    /// The time by which tokens have lapsed, if any has.
    pub(crate) fn lapsed(&self) -> Option<Timestamp> {
        (self.lapsed > Timestamp::default()).then_some(self.lapsed)
    }

    /// Whether this node does not know the token, and so cannot tell a new one from one that has lapsed.
    pub(crate) fn may_have_lapsed(&self, id: TokenId) -> bool {
        self.lapsed().is_some() && id != TokenId::NONE && !self.valid.contains_key(&id)
    }

    /// The time by which tokens should lapse next, if any has expired by `now`.
    pub(crate) fn next_lapse(&self, now: Timestamp, env: &Env) -> Option<Timestamp> {
        let expiries = self.all().filter(|token| token.lapses_by(now)).filter_map(|token| token.grant.expires);
        BTreeSet::from_iter(expiries).into_iter().take(env.config.limits.tokens.div_ceil(LAPSING_SHARE)).next_back()
    }

    /// Forgets the tokens that lapse by this time. Returns whether that is news.
    pub(crate) fn merge_lapse(&mut self, until: Timestamp) -> bool {
        let is_news = until > self.lapsed;
        if is_news {
            self.lapsed = until;
            self.merge_anew();
        }
        is_news
    }

    pub(crate) fn learn_lapse(&mut self, until: Timestamp, env: &mut Env) {
        if self.merge_lapse(until) {
            env.wal.append(&Record::Lapsed(until));
        }
    }

    /// Each change, in the order that this run learned it. The list is shorter after a [lapse](Tokens::lapsed).
    pub(crate) fn changes(&self) -> impl ExactSizeIterator<Item = &Arc<Token>> {
        self.changes.iter().map(|(_, token)| token)
    }

    pub(crate) fn page(&self, after: Option<Fingerprint>) -> Vec<Arc<Token>> {
        let later = self.known.range((after.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded));
        later.take(PAGE_TOKENS).map(|(_, token)| token.clone()).collect()
    }

    /// Whether this node knows tokens with that short id, and every one of them is revoked, or an admin's is. An admin can
    /// make up a fingerprint, and could otherwise keep its own short id valid with a decoy.
    pub(crate) fn is_revoked(&self, id: TokenId) -> bool {
        self.valid.get(&id) == Some(&0) || self.revoked_admins.contains(&id)
    }

    /// None if this node has not yet heard of the token.
    pub(crate) fn max_amount(&self, id: TokenId) -> Option<Amount> {
        self.max_amounts.get(&id).copied()
    }

    pub(crate) fn expiry(&self, id: TokenId) -> Option<Timestamp> {
        *self.expiries.get(&id)?
    }

    /// None for a token that is told balances anyway, or has no largest amount.
    pub(crate) fn hold_limit(&self, id: TokenId) -> Option<ledger::HoldLimit> {
        let most = self.max_amount(id).filter(|&most| most < Amount::MAX && self.concealing.contains(&id))?;
        Some(ledger::HoldLimit { holder: id.0, most: most.get() })
    }

    pub(crate) fn get(&self, fingerprint: Fingerprint) -> Option<&Arc<Token>> {
        self.known.get(&fingerprint)
    }

    pub(crate) fn with_id(&self, id: u64) -> impl Iterator<Item = &Arc<Token>> {
        let mut lowest = Fingerprint([0; 32]);
        lowest.0[..8].copy_from_slice(&id.to_be_bytes());
        self.known.range(lowest..).map(|(_, token)| token).take_while(move |token| token.fingerprint.id() == id)
    }

    /// Merges one token into the set. Returns whether that changed anything.
    pub(crate) fn merge(&mut self, token: &Arc<Token>) -> bool {
        let old = self.known.get(&token.fingerprint);
        if old.is_some_and(|old| old.revoked || !token.revoked) || self.has_lapsed(token) {
            return false;
        }
        self.changes.push((self.versions, token.clone()));
        let (removed, added) = (old.map_or([0; 2], |old| self.digests(old)), self.digests(token));
        for (key, version) in self.versions.iter_mut().enumerate() {
            version.changes += u32::from(old.is_none()) + u32::from(token.revoked);
            version.digest ^= removed[key] ^ added[key];
        }
        let valid = self.valid.entry(token.fingerprint.into()).or_default();
        *valid = *valid + u32::from(!token.revoked) - u32::from(old.is_some());
        if token.revoked && token.grant.has(Scope::Admin) {
            self.revoked_admins.insert(token.fingerprint.into());
        }
        let most = self.max_amounts.entry(token.fingerprint.into()).or_insert(Amount::MIN);
        *most = token.grant.max_amount.unwrap_or(Amount::MAX).max(*most);
        let expiry = self.expiries.entry(token.fingerprint.into()).or_insert(token.grant.expires);
        *expiry = expiry.zip(token.grant.expires).map(|(one, other)| one.max(other));
        self.concealing.extend(token.grant.conceals_balances().then(|| TokenId::from(token.fingerprint)));
        self.known.insert(token.fingerprint, token.clone());
        true
    }

    fn has_lapsed(&self, token: &Token) -> bool {
        self.lapsed().is_some_and(|until| token.lapses_by(until))
    }

    /// What a revoked token once allowed does not count, since nodes may differ on that for ever.
    fn digests(&self, Token { fingerprint, grant, revoked }: &Token) -> [u64; 2] {
        let Some(hash) = &self.hash else { return [fingerprint.id().rotate_left(1 + u32::from(*revoked)); 2] };
        hash(&postcard::to_stdvec(&(fingerprint, (!revoked).then_some(grant))).expect("a token could not be encoded"))
    }

    /// Computes the versions anew with the keyed hash, since the log is read before the credentials are.
    pub(crate) fn use_hash(&mut self, hash: KeyedHash) {
        self.hash = Some(hash);
        self.merge_anew();
    }

    /// No version from before a lapse is included in one from after it.
    fn merge_anew(&mut self) {
        self.versions = [TokensVersion { changes: 0, digest: self.lapsed.0 }; 2];
        (self.known, self.valid, self.max_amounts, self.expiries, self.concealing) = Default::default();
        std::mem::take(&mut self.changes).iter().for_each(|(_, token)| _ = self.merge(token));
    }

    /// The changes since this node had that version. None if it never did.
    fn changes_since(&self, version: TokensVersion) -> Option<&[(Versions, Arc<Token>)]> {
        let later = &self.changes[self.changes.partition_point(|(before, _)| before[0].changes < version.changes)..];
        later.first().map_or(&self.versions, |(before, _)| before).contains(&version).then_some(later)
    }

    /// Whether this node has had that version, and so knows all that it stands for.
    pub(crate) fn includes(&self, version: TokensVersion) -> bool {
        version == self.version() || self.changes_since(version).is_some()
    }

    /// Merges and logs a token. All tokens with the same short id are revoked together. People revoke by id, and an
    /// admin can make up a fingerprint, so a stolen token could otherwise hide behind a decoy with the same id.
    /// A token that has been given two grants is revoked too, or nodes would never agree on what it allows.
    pub(crate) fn learn(&mut self, token: Arc<Token>, env: &mut Env) {
        let id = token.fingerprint.id();
        let was_revoked = self.with_id(id).next().is_some_and(|known| known.revoked);
        let is_disputed = self.known.get(&token.fingerprint).is_some_and(|known| known.grant != token.grant);
        let revoke = |token: &Arc<Token>| Arc::new(Token { revoked: true, ..Token::clone(token) });
        let is_listed = self.listed.contains(&token.fingerprint);
        if (token.revoked || is_disputed || is_listed) && !was_revoked {
            Vec::from_iter(self.with_id(id).map(revoke)).into_iter().for_each(|other| self.keep(other, env));
        }
        self.keep(if was_revoked || is_listed { revoke(&token) } else { token }, env);
    }

    fn keep(&mut self, token: Arc<Token>, env: &mut Env) {
        if self.merge(&token) {
            env.wal.append(&Record::Token(token));
        }
    }

    /// A lesser version may have a revocation too. Otherwise a thief could keep it out by making tokens here.
    pub(crate) fn compare(&mut self, with: &Addr, theirs: TokensVersion, env: &mut Env) {
        let is_included = self.includes(theirs);
        match self.shown.get_mut(with) {
            Some(shown) if is_included => *shown = theirs,
            // It has gone back to an older folder.
            Some(shown) if theirs.changes <= shown.changes => *shown = TokensVersion::default(),
            None if is_included => _ = self.shown.insert(with.clone(), theirs),
            _ => {}
        }
        if !is_included && env.now >= self.next_request {
            self.next_request = env.now + REQUEST_INTERVAL;
            env.output.send(with, PeerMessage::WhichTokens(self.version()));
        }
    }

    /// The revocations that a peer is not known to have. If they are too large to go with each packet, as a thief's decoys may
    /// be, they go with only their names and scopes.
    pub(crate) fn revocations_for(&self, peer: &Addr) -> Vec<Arc<Token>> {
        let since = self.shown.get(peer).and_then(|&shown| self.changes_since(shown)).unwrap_or(&self.changes);
        let revoked = since.iter().map(|(_, token)| token).filter(|token| token.revoked);
        let lists = revoked.clone().flat_map(|token| token.grant.payers.iter().chain(&token.grant.payees));
        if lists.map(BTreeSet::len).sum::<usize>() <= MAX_CARRIED_ACCOUNTS {
            return revoked.cloned().collect();
        }
        revoked.map(|token| token.bare().into()).collect()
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
            let (since, mut tokens): (_, Vec<_>) = match self.changes_since(theirs) {
                Some(changes) => (theirs, changes.iter().map(|(_, token)| token.clone()).collect()),
                None => (TokensVersion::default(), self.known.values().cloned().collect()),
            };
            // Nodes that take tokens at the same moment can have more between them than a frame holds. The requester
            // asks until it has them all.
            if tokens.len() > MAX_TOKENS {
                let first = env.rng.random_range(0..tokens.len());
                tokens.rotate_left(first);
                tokens.truncate(MAX_TOKENS);
            }
            self.lapsed().into_iter().for_each(|until| env.output.send(&requester, PeerMessage::Lapsed(until)));
            env.output.send(&requester, PeerMessage::Tokens { since, tokens });
        }
    }

    /// Why a caller's change of this token cannot be made, if so.
    pub(crate) fn refusal(&self, token: &Token, env: &Env) -> Option<Answer> {
        if let Err(problem) = token.grant.validate() {
            Some(Answer::Invalid(problem.into()))
        } else if self.has_lapsed(token) {
            Some(Answer::Invalid(format!("a new token must expire after {} ms since 1970", self.lapsed.0)))
        } else {
            let most = env.config.limits.tokens;
            let kinds = if env.format >= Format::V7 { "valid or revoked" } else { "valid, expired or revoked" };
            let too_many = || format!("the cluster has {most} tokens that are {kinds}, which is the most");
            self.lacks_room_for(token, env).then(|| Answer::Conflict(too_many()))
        }
    }

    /// Against a revocation only the tokens count that can never lapse. The others may have made room for it, unknown to this node.
    pub(crate) fn lacks_room_for(&self, token: &Token, env: &Env) -> bool {
        let most = env.config.limits.tokens;
        let lasting = self.all().filter(|it| !it.lapses_by(Timestamp(u64::MAX)));
        self.known.len() >= most
            && !self.known.contains_key(&token.fingerprint)
            && (!token.revoked || lasting.count() >= most)
    }

    /// Creates or revokes a token, and answers once that is synced. The answer lists the nodes if they may be news.
    pub(crate) fn put(&mut self, put: TokenPut, hints: &Hints, env: &mut Env) {
        self.learn(put.token.clone(), env);
        let nodes = hints.nodes().iter().filter(|_| put.has_news).cloned().collect();
        let response = Response::new(put.request, Answer::TokenPut(nodes));
        env.wal.after_sync(Effect::Respond(put.client, vec![response]));
    }

    /// Lists the archive's revocations, and after that writes any new ones there. A restore from an earlier backup finds
    /// them, and so does a node on an old copy of its folder. The first task writes nothing, since the store may be full.
    pub(crate) fn archive(&mut self, may_write: bool, env: &mut Env) {
        let is_first = !self.has_listed_archive;
        let revocations = if may_write && !is_first { self.version().changes as usize - self.known.len() } else { 0 };
        if (is_first || revocations > self.archived) && self.archiving.is_none() && env.now >= self.next_archiving {
            self.archiving = Some(revocations);
            let revoked = self.all().filter(|token| token.revoked).map(|token| token.fingerprint);
            env.use_archive(ArchiveTask::WriteRevocations(revoked.take(revocations).collect()));
        }
    }

    /// `listed` is none if the task has failed.
    pub(crate) fn archived(&mut self, listed: Option<BTreeSet<Fingerprint>>, env: &mut Env) {
        let Some((revocations, listed)) = self.archiving.take().zip(listed) else {
            self.next_archiving = env.now + ARCHIVE_RETRY_INTERVAL;
            return;
        };
        (self.archived, self.has_listed_archive) = (revocations, true);
        self.revoke_listed(listed, env);
    }

    /// Whether no restore can bring this token back, nor any other with its id. Until that is so, each call works towards it.
    pub(crate) fn is_kept_at_fence(&mut self, revoked: Fingerprint, env: &mut Env) -> bool {
        self.at_fence.are_kept(&self.revoked_with(revoked), env)
    }

    fn revoked_with(&self, revoked: Fingerprint) -> Vec<Fingerprint> {
        self.with_id(revoked.id()).map(|token| token.fingerprint).chain([revoked]).collect()
    }

    /// `kept` is none if the task has failed.
    pub(crate) fn hear_fence(&mut self, kept: Option<BTreeSet<Fingerprint>>, env: &mut Env) {
        self.at_fence.hear(kept.as_ref(), env);
        self.revoke_listed(kept.unwrap_or_default(), env);
    }

    /// Revokes the tokens with these fingerprints: at once those that this node knows, and others when it hears of them.
    pub(crate) fn revoke_listed(&mut self, listed: BTreeSet<Fingerprint>, env: &mut Env) {
        let missed = listed.iter().filter_map(|fingerprint| self.known.get(fingerprint)).filter(|it| !it.revoked);
        let missed = Vec::from_iter(missed.cloned());
        self.listed.extend(listed);
        missed.into_iter().for_each(|token| self.learn(token, env));
    }
}

#[cfg(test)]
mod tests {
    use wire::{AdminOp, Grant, NodesDigest, Op, Request};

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
            asker.learn(token(1, true).into(), env);
            assert_eq!(asker.includes(tokens.version()), known == 2);
        }
    }

    #[test]
    fn a_peer_is_sent_only_the_revocations_that_it_has_not_shown_and_large_ones_are_cut_down() {
        let mut node = testing::start(testing::config("n1"), Recovery::default()).unwrap();
        let (env, mut tokens, peer) = (&mut node.cx.env, Tokens::default(), Addr::from("n2"));
        let changes = [(1, true), (2, false), (3, true)];
        changes.iter().for_each(|&(byte, revoked)| tokens.learn(token(byte, revoked).into(), env));
        assert_eq!(tokens.revocations_for(&peer).len(), 2);
        let ahead = [&changes[..], &[(4, false)]].concat();
        for (theirs, lacking) in [(&changes[..1], 1), (&changes, 0), (&ahead, 0), (&[(2, false)], 2)] {
            tokens.compare(&peer, version_after(theirs), env);
            assert_eq!(tokens.revocations_for(&peer).len(), lacking);
        }

        let mut wide = token(5, true);
        wide.grant.payers = Some((0..=MAX_CARRIED_ACCOUNTS as u128).map(ledger::AccountId::from).collect());
        tokens.learn(wide.into(), env);
        assert_eq!(tokens.revocations_for(&peer).pop(), Some(token(5, true).into()));
    }

    #[test]
    fn a_version_is_understood_under_either_key_of_a_node_and_under_no_other() {
        let keyed = |keys: [u8; 2], count| {
            let mut tokens = Tokens::default();
            (1..=count).for_each(|byte| _ = tokens.merge(&token(byte, byte == 2).into()));
            tokens.use_hash(Box::new(move |bytes| keys.map(|key| ledger::digest(&(key, bytes)))));
            tokens
        };
        let lacks = |keys, count| keyed([1, 2], 3).changes_since(keyed(keys, count).version()).map(<[_]>::len);
        for keys in [[1, 1], [1, 2], [2, 1], [2, 2]] {
            assert_eq!([1, 2, 3, 4].map(|count| lacks(keys, count)), [Some(2), Some(1), Some(0), None]);
        }
        assert_eq!(lacks([3, 1], 3), None);
    }

    fn with_credentials(recovery: Recovery) -> Node {
        let mut node = testing::start(testing::config("n1"), recovery).unwrap();
        node.require_tokens(token(9, false), Box::new(|bytes| [ledger::digest(&bytes); 2]));
        node
    }

    fn joined() -> Recovery {
        Recovery { cluster_config: Some(testing::CLUSTER), format: Some(Format::V3), ..Recovery::default() }
    }

    /// The messages of the node's next two turns.
    fn sent(node: &mut Node) -> Vec<PeerMessage> {
        let effects = (0..2).flat_map(|_| turn(node, &mut Recovery::default()));
        effects.flat_map(|effect| if let Effect::Send(_, it) = effect { it.messages } else { Vec::new() }).collect()
    }

    #[test]
    fn a_node_that_restarts_half_way_through_joining_does_not_take_the_first_token() {
        let mut node = with_credentials(joined());
        sent(&mut node);
        assert!(node.tokens().all().next().is_none() && !node.is_enrolled());
    }

    #[test]
    fn tokens_made_at_one_node_do_not_keep_it_from_asking_for_a_revocation() {
        let mut node = testing::start(testing::config("n1"), joined()).unwrap();
        (1..=5).for_each(|byte| node.tokens.learn(token(byte, false).into(), &mut node.cx.env));
        let packet = wire::Packet { tokens: version_after(&[(1, true)]), ..testing::packet(Vec::new()) };
        node.handle(Now::default(), Event::Packet("n2".into(), packet));
        assert!(sent(&mut node).iter().any(|message| matches!(message, PeerMessage::WhichTokens(_))));
    }

    #[test]
    fn nodes_with_different_tokens_have_different_versions_though_the_ids_were_chosen_to_match() {
        let version = |tokens: Vec<Token>| {
            let mut node = with_credentials(joined());
            tokens.into_iter().for_each(|token| node.tokens.learn(token.into(), &mut node.cx.env));
            sent(&mut node);
            node.tokens.version()
        };
        let valid = |bytes: [u8; 2]| bytes.map(|byte| token(byte, false)).to_vec();
        assert_ne!(version(valid([1, 2])), version(valid([4, 7])));

        let (admin, reader) = (token(1, false), Grant { scopes: [wire::Scope::Read].into(), ..token(1, false).grant });
        let reader = Token { grant: reader, ..admin.clone() };
        assert_ne!(version(vec![admin.clone()]), version(vec![reader.clone()]));
        assert_eq!(version(vec![admin.clone(), reader.clone()]), version(vec![token(1, true)]));
        assert_eq!(version(vec![reader, admin]), version(vec![token(1, true)]));
    }

    #[test]
    fn a_list_of_any_length_reaches_a_newcomer_in_messages_of_a_bounded_length() {
        let [mut node, mut newcomer] = ["n1", "n2"].map(|it| testing::start(testing::config(it), joined()).unwrap());
        for number in 0..MAX_TOKENS as u64 + 2_000 {
            let mut token = token(0, true);
            token.fingerprint.0[..8].copy_from_slice(&number.to_be_bytes());
            node.tokens.merge(&token.into());
        }
        for _ in 0..20 {
            let question = testing::packet(vec![PeerMessage::WhichTokens(newcomer.tokens.version())]);
            node.handle(Now::default(), Event::Packet("n2".into(), question));
            for message in sent(&mut node) {
                assert!(!matches!(&message, PeerMessage::Tokens { tokens, .. } if tokens.len() > MAX_TOKENS));
                newcomer.handle(Now::default(), Event::Packet("n1".into(), testing::packet(vec![message])));
            }
        }
        assert_eq!(newcomer.tokens.version(), node.tokens.version());
    }

    #[test]
    fn a_request_that_another_node_let_in_is_refused_if_its_token_is_known_here_to_be_revoked() {
        let mut node = testing::start(testing::config("n1"), joined()).unwrap();
        node.tokens.learn(token(1, true).into(), &mut node.cx.env);
        let put = Request::new(
            1,
            false,
            Op::Admin(AdminOp::PutTokenAt("n1".into(), token(2, false).into(), NodesDigest::default())),
        );
        let request = Request { token: token(1, true).fingerprint.into(), ..put };
        node.handle(Now::default(), Event::Requests(ClientId(1), vec![request]));
        let denial = Response::new(1, Answer::Denied(wire::Denial::Revoked));
        assert!(
            node.turn(Now::default()).any(|effect| matches!(effect, Effect::Respond(_, it) if it == [denial.clone()]))
        );
        assert_eq!(node.tokens.all().count(), 1);
    }

    #[test]
    fn nodes_agree_whether_they_hear_of_a_lapse_before_its_tokens_or_after_them() {
        let expiring = |byte, revoked| {
            let grant = Grant { expires: Some(Timestamp(byte as u64)), ..Grant::unlimited("a") };
            Arc::new(Token { grant, ..token(byte, revoked) })
        };
        let changes = [expiring(1, false), expiring(2, false), expiring(2, true), expiring(3, false)];
        let versions = Vec::from_iter((0..=changes.len()).map(|heard| {
            let mut tokens = Tokens::default();
            changes[..heard].iter().for_each(|token| _ = tokens.merge(token));
            let before = tokens.version();
            assert!(tokens.merge_lapse(Timestamp(2)) && !tokens.merge_lapse(Timestamp(1)) && !tokens.includes(before));
            changes.iter().for_each(|token| _ = tokens.merge(token));
            assert!(tokens.all().eq(&changes[2..]));
            tokens.version()
        }));
        assert_eq!(BTreeSet::from_iter(versions).len(), 1);
    }

    #[test]
    fn a_request_that_another_node_let_in_is_not_taken_if_its_token_may_have_lapsed() {
        let mut node = testing::start(testing::config("n1"), joined()).unwrap();
        node.tokens.merge_lapse(Timestamp(1));
        let request = Request::new(1, false, Op::Data(wire::DataOp::Cluster));
        let request = Request { token: token(1, false).fingerprint.into(), ..request };
        node.handle(Now::default(), Event::Requests(ClientId(1), vec![request]));
        let again = Response::new(1, Answer::Retry(wire::Unavailable::NoOwner));
        assert!(node.turn(Now::default()).any(|it| matches!(it, Effect::Respond(_, it) if it == [again.clone()])));
    }

    /// Bug 2621.
    #[test]
    fn a_full_node_that_has_missed_a_lapse_and_a_new_token_takes_its_revocation() {
        let limits = Limits { tokens: 2, ..Limits::default() };
        let mut node = testing::start(Config { limits, ..testing::config("n1") }, joined()).unwrap();
        let mut expiring = token(2, false);
        expiring.grant.expires = Some(Timestamp(1));
        [token(1, false), expiring].into_iter().for_each(|it| node.tokens.learn(it.into(), &mut node.cx.env));
        // Revocations of made-up tokens must not fill its memory.
        for (byte, is_taken) in [(3, true), (4, false)] {
            let put = AdminOp::PutTokenAt("n1".into(), token(byte, true).into(), NodesDigest::default());
            let request = Request::new(byte.into(), false, Op::Admin(put));
            node.handle(Now::default(), Event::Requests(ClientId(1), vec![request]));
            sent(&mut node);
            assert_eq!(node.tokens.is_revoked(token(byte, true).fingerprint.into()), is_taken, "token {byte}");
        }
    }

    #[test]
    #[should_panic(expected = "no room")]
    fn known_bug_2430_tokens_that_were_revoked_and_have_expired_make_room() {
        let limits = Limits { tokens: 1, ..Limits::default() };
        let mut node = testing::start(Config { limits, ..testing::config("n1") }, joined()).unwrap();
        let (env, mut revoked) = (&mut node.cx.env, token(1, true));
        revoked.grant.expires = Some(Timestamp(1));
        node.tokens.learn(revoked.into(), env);
        node.tokens.next_lapse(Timestamp(2), env).into_iter().for_each(|until| node.tokens.learn_lapse(until, env));
        assert!(!node.tokens.lacks_room_for(&token(2, false), env), "a new token has no room");
    }

    #[test]
    fn a_decoy_with_its_short_id_does_not_keep_an_admins_token_valid() {
        let (mut tokens, mut decoy) = (Tokens::default(), token(1, false));
        decoy.fingerprint.0[0] = 2;
        [token(1, false), decoy.clone(), token(1, true)].into_iter().for_each(|it| _ = tokens.merge(&it.into()));
        assert_eq!(TokenId::from(decoy.fingerprint), token(1, true).fingerprint.into());
        assert!(tokens.is_revoked(decoy.fingerprint.into()));
    }

    /// One turn, whose write is then synced to `disk`. The fence and the other nodes confirm any revocation.
    fn turn(node: &mut Node, disk: &mut Recovery) -> Vec<Effect> {
        let effects = Vec::from_iter(node.turn(Now::default()));
        for effect in &effects {
            if let Effect::Archive(_, ArchiveTask::KeepAtFence(revoked)) = effect {
                let kept = crate::ArchiveResult::KeptAtFence(Some(revoked.iter().copied().collect()));
                node.handle(Now::default(), Event::Archive(kept));
            }
            if let Effect::Send(to, packet) = effect {
                let confirm = |message: &PeerMessage| match message {
                    PeerMessage::Request(Request { id, op: Op::Peer(wire::PeerOp::ConfirmRevocation(_)), .. }) => {
                        Some(PeerMessage::Response(Response::new(*id, Answer::Done)))
                    }
                    _ => None,
                };
                for answer in packet.messages.iter().filter_map(confirm) {
                    node.handle(Now::default(), Event::Packet(to.clone(), testing::packet(vec![answer])));
                }
            }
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
        let lease = crate::Lease::new(Now::default(), Duration::from_secs(60));
        node.handle(Now::default(), Event::Archive(crate::ArchiveResult::Lease(Ok(lease))));
        let revoke = Request::new(
            1,
            false,
            Op::Admin(AdminOp::PutTokenAt(
                "n1".into(),
                token(1, true).into(),
                NodesDigest::of(&["n1".into(), "n2".into()].into()),
            )),
        );
        node.handle(Now::default(), Event::Requests(ClientId(1), vec![revoke]));
        let names_it = |effect: &Effect| matches!(effect, Effect::Respond(_, it) if matches!(&it[..], [Response { answer: Answer::TokenPut(nodes), .. }] if nodes.contains(&"new".into())));
        assert!((0..2).any(|_| turn(&mut node, &mut Recovery::default()).iter().any(names_it)));

        let all = NodesDigest::of(&["n1", "n2", "new"].map(Addr::from).into());
        let revoke = Request::new(2, false, Op::Admin(AdminOp::PutTokenAt("n1".into(), token(2, true).into(), all)));
        node.handle(Now::default(), Event::Requests(ClientId(1), vec![revoke]));
        let names_none = |effect: &Effect| matches!(effect, Effect::Respond(_, it) if matches!(&it[..], [Response { answer: Answer::TokenPut(nodes), .. }] if nodes.is_empty()));
        assert!((0..2).any(|_| turn(&mut node, &mut Recovery::default()).iter().any(names_none)));
    }

    #[test]
    fn a_checkpoint_alone_has_every_token_and_revocation_and_the_lapse() {
        let limits = Limits { log_bytes: 0, ..Limits::default() };
        let config = Config { seeds: vec!["n2".into()], limits, ..testing::config("n1") };
        let mut node = testing::start(config, Recovery::default()).unwrap();
        [token(1, false), token(2, false), token(1, true)]
            .into_iter()
            .for_each(|token| node.tokens.learn(token.into(), &mut node.cx.env));
        node.tokens.learn_lapse(Timestamp(5), &mut node.cx.env);

        let mut recovery = Recovery::default();
        for effect in [(); 2].iter().flat_map(|()| Vec::from_iter(node.turn(Now::default()))) {
            if let Effect::Log(LogWrite { restates: true, bytes, .. }) = effect {
                recovery.replay(&bytes).unwrap();
            }
        }
        assert_eq!((recovery.tokens.version(), recovery.tokens.all().count()), (node.tokens.version(), 2));
    }
}
