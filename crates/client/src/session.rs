//! The client's protocol, with no sockets and no clock, so that the simulator runs what applications run.
//!
//! To drive it: feed it calls, responses and broken connections, `tick` it by `next_tick`, and after any of those
//! drain `frames` and `replies`. A connection opens with `Hello::Client`, then carries `Vec<Request>` frames.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use routing::{Calls, Dialling, Routes, Target, Work};
use types::{
    AccountId, Amount, Currency, FeedQuery, Handoff, Hold, HoldOptions, Instruction, Opener, Prefix, Query, ReceiptId,
    SetFrozen, Terms, Transfer, TransferId,
};
use wire::{
    Addr, AdminOp, Answer, DataOp, Denial, Fingerprint, Format, Intent, NodesDigest, Op, Policy, PolicyEdit, Request,
    Response, Token, TokenId, Unavailable,
};

use crate::{Commit, Error, Reply, Unknown, reply::Kind};

/// A session has no room while this many calls are open. A node holds fewer, and what it refuses is throttled.
/// Stalled calls do not count, or one shard's outage would hold up the calls for every other.
pub(crate) const MAX_OPEN_CALLS: usize = 50_000;

/// How far a transfer must get.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Wait {
    /// The payer is debited, and the credit is certain.
    Committed,
    /// Every payee has been credited too.
    Settled,
}

/// A call. Each names the [`Reply`] that ends it.
#[derive(Clone, Debug, PartialEq)]
pub enum Ask {
    /// Ends in [`Reply::Paid`]. With `Wait::Settled`, a commit is always followed by `Settled`, under the same tag and deadline.
    Pay(Transfer, Wait),
    /// `Pay`, for a transfer that has terms.
    PayWith(Box<Instruction>, Wait),
    /// Ends in [`Reply::Settled`].
    Settle {
        /// The account that is to be credited.
        payee: AccountId,
        /// The receipt from the transfer's [`Commit`].
        receipt: ReceiptId,
    },
    /// Ends in [`Reply::Read`].
    Read(AccountId),
    /// Ends in [`Reply::Read`], of the account as the change left it. The version is read first, and the change is sent only
    /// if the account has reached the one that it names. So no copy of a change that was refused can ever be applied.
    SetFrozen(SetFrozen),
    /// Ends in [`Reply::Held`].
    Hold(Hold),
    /// `Hold`, for one that has options.
    HoldWith(Hold, Box<HoldOptions>),
    /// Ends in [`Reply::Wallet`].
    ReadWallet(AccountId),
    /// Ends in [`Reply::Caps`].
    ReadCaps(AccountId),
    /// Ends in [`Reply::PocketMade`]. Send it only once the account is known to exist, or a late copy may outlast a refusal.
    MakePocket(AccountId, types::PocketName),
    /// Ends in [`Reply::Released`]. The hold is read first, and released only if it is open. So however late a copy of either request
    /// arrives, it cannot close a hold that is opened after the reply.
    ReleaseHold(AccountId, TransferId),
    /// Ends in [`Reply::Statement`] or [`Reply::LookedUp`].
    Search(Query),
    /// Ends in [`Reply::Feed`]. A [`Reading`](crate::Reading) makes these.
    Feed(Box<FeedQuery>),
    /// `Feed`, which only a rehearsal answers.
    RehearsalFeed(Box<FeedQuery>),
    /// Ends in [`Reply::Find`]. A [`Listing`](crate::Listing) or a [`Seeking`](crate::Seeking) makes most of these.
    Find(Box<types::FindQuery>),
    /// Ends in [`Reply::Find`]. Send it only once the labels are known to have reached its version.
    SetLabels(Box<types::SetLabels>),
    /// Ends in [`Reply::Opened`]. A [probe](DataOp::ProbeOpen) goes first, and the opening is sent only if that finds no
    /// account. So the call never takes its own earlier attempt for somebody else's.
    Open(AccountId, Currency),
    /// `Open` with no probe, for a caller to whom it is all one who opened the account. The reply may say that the account
    /// existed although an earlier attempt of this call opened it.
    EnsureOpen(AccountId, Currency),
    /// Ends in [`Reply::Opened`]. It is probed like `Open`.
    Issue(Currency, Amount),
    /// Ends in [`Reply::Begun`].
    Split(Prefix),
    /// Ends in [`Reply::Begun`]. The prefix is either sibling's.
    Merge(Prefix),
    /// Ends in [`Reply::Routes`], from that node or from any. The session learns them.
    Routes(Option<Addr>),
    /// Ends in [`Reply::Status`], of that node or of any.
    Status(Option<Addr>),
    /// Ends in [`Reply::Policy`]. Since format 6.
    Policy,
    /// Ends in [`Reply::Done`]. It learns the policy's version, and names that.
    EditPolicy(Box<PolicyEdit>),
    /// `EditPolicy` of this version alone. [`Error::OtherVersion`] may follow an attempt of this very call that was carried out.
    EditPolicyIf(Box<PolicyEdit>, u64),
    /// `EditPolicyIf`, which also sets the number of replicas.
    SetReplicasIf(Box<PolicyEdit>, u8, u64),
    /// `EditPolicy` of every field, which is refused if the cluster's policy is no longer this one's basis.
    ReplacePolicy(Policy),
    /// Ends in [`Reply::Done`], whose [`Error::OtherVersion`] has the policy's version.
    PolicyVersion,
    /// Like `PolicyVersion`, for this node's record.
    NodeVersion(Addr),
    /// Ends in [`Reply::Done`].
    Upgrade(Format),
    /// Ends in [`Reply::NodeRecords`].
    NodeRecords,
    /// Ends in [`Reply::NodeRecords`], from that node.
    NodeRecordsAt(Addr),
    /// Ends in [`Reply::Done`].
    Assign(Addr, Intent),
    /// `Assign` for this version of the node's record alone. It is like `EditPolicyIf`.
    AssignIf(Addr, Intent, u64),
    /// Ends in [`Reply::Done`], from any node, if the latest record of that one says that it is released.
    ConfirmRelease(Addr),
    /// Ends in [`Reply::Trusted`].
    TrustWithoutArchive(Addr, Prefix),
    /// Ends in [`Reply::Trusted`].
    TrustWithout(Addr, Box<wire::Trust>),
    /// Ends in [`Reply::Trusted`]. It trusts nothing, but is refused to a caller who may not.
    MayTrust,
    /// Ends in [`Reply::Rebuild`]. The first ask has that node's replica rebuild its shard, and repeats ask after that.
    Rebuild(Addr, wire::ReplicaId),
    /// Ends in [`Reply::ReceiverRoster`].
    ReceiverRoster(Addr, Box<Handoff>),
    /// Ends in [`Reply::Reached`]. The first node calls the second.
    Reach(Addr, Addr),
    /// Ends in [`Reply::Status`] of the second node. The first passes it on.
    StatusThrough(Addr, Addr),
    /// Ends in [`Reply::Whole`], from that node or from any.
    Census(Option<Addr>),
    /// Ends in [`Reply::Audited`].
    Audit,
    /// `Audit` by this node.
    AuditAt(Addr),
    /// Ends in [`Reply::Backup`]. The first ask with this number starts one at that node, and repeats ask after it.
    Backup(Addr, u64),
    /// Ends in [`Reply::Salvage`], once this key's shard is paused.
    Pause(types::Key),
    /// Ends in [`Reply::Salvage`], once this key's shard is not paused.
    Resume(types::Key),
    /// `Salvage`: lets this payer's key through the pause.
    Admit(Box<types::Admission>),
    /// `Salvage`: the paused shards that this node leads.
    Paused(Addr),
    /// Ends in [`Reply::Shipped`]. Since format 6.
    Shipped(Addr),
    /// Ends in [`Reply::Scribing`]. Since format 6.
    Scribing(Addr),
    /// Ends in [`Reply::Backlogs`]. Since format 7.
    Backlogs(Addr),
    /// Ends in [`Reply::Salvage`], from that node, or from any.
    Salvage(Option<Addr>, Box<wire::SalvageStep>),
    /// Ends in [`Reply::Tokens`]: a page of them, from any node.
    TokensAfter(Option<Fingerprint>),
    /// Ends in [`Reply::Tokens`]: the one with this id, if that node knows it.
    TokenAt(Addr, u64),
    /// Ends in [`Reply::TokenPut`], which no other node can give in that one's place.
    PutTokenAt(Addr, Arc<Token>, NodesDigest),
    /// Ends in [`Reply::Done`], whose [`Error::OtherVersion`] has the account's sequence number.
    ClearCap(Box<crate::ClearCap>),
}

impl Ask {
    /// The smaller of the two calls that can carry it.
    pub fn pay(instruction: Instruction, wait: Wait) -> Ask {
        match instruction.terms.is_empty() {
            true => Ask::Pay(instruction.transfer, wait),
            false => Ask::PayWith(Box::new(instruction), wait),
        }
    }

    /// The smaller of the two calls that can open it.
    pub fn hold(hold: Hold, options: HoldOptions) -> Ask {
        if options == HoldOptions::default() { Ask::Hold(hold) } else { Ask::HoldWith(hold, options.into()) }
    }

    /// The transfer that stands for the hold which it opens.
    pub fn opening_of_hold(&self) -> Option<Instruction> {
        match self {
            Ask::Hold(hold) => Some((*hold).into()),
            Ask::HoldWith(hold, options) => Some(hold.with(HoldOptions::clone(options))),
            _ => None,
        }
    }

    /// The transfer that it asks for, its terms, and how far it must get.
    pub fn payment(&self) -> Option<(Transfer, &Terms, Wait)> {
        match self {
            Ask::Pay(transfer, wait) => Some((*transfer, Terms::NONE, *wait)),
            Ask::PayWith(instruction, wait) => Some((instruction.transfer, &instruction.terms, *wait)),
            _ => None,
        }
    }

    pub(crate) fn kind(&self) -> Kind {
        match self {
            Ask::Pay(..) | Ask::PayWith(..) => Kind::Paid,
            Ask::Hold(_) | Ask::HoldWith(..) => Kind::Held,
            Ask::ReadWallet(_) => Kind::Wallet,
            Ask::ReadCaps(_) => Kind::Caps,
            Ask::MakePocket(..) => Kind::PocketMade,
            Ask::ReleaseHold(..) => Kind::Released,
            Ask::Settle { .. } => Kind::Settled,
            Ask::Read(_) | Ask::SetFrozen(_) => Kind::Read,
            Ask::Search(Query::Statement { .. }) => Kind::Statement,
            Ask::Search(Query::Outcome { .. } | Query::RefundMark { .. } | Query::Placed { .. }) => Kind::LookedUp,
            Ask::Open(..) | Ask::EnsureOpen(..) | Ask::Issue(..) => Kind::Opened,
            Ask::Feed(_) | Ask::RehearsalFeed(_) => Kind::Feed,
            Ask::Find(_) | Ask::SetLabels(_) => Kind::Find,
            Ask::Split(_) | Ask::Merge(_) => Kind::Begun,
            Ask::Routes(_) => Kind::Routes,
            Ask::Status(_) | Ask::StatusThrough(..) => Kind::Status,
            Ask::Census(_) => Kind::Whole,
            Ask::Shipped(_) => Kind::Shipped,
            Ask::Backlogs(_) => Kind::Backlogs,
            Ask::Scribing(_) => Kind::Scribing,
            Ask::Policy => Kind::Policy,
            Ask::PolicyVersion | Ask::NodeVersion(_) | Ask::ClearCap(_) => Kind::Done,
            Ask::EditPolicy(_) | Ask::Upgrade(_) | Ask::Assign(..) => Kind::Done,
            Ask::NodeRecords | Ask::NodeRecordsAt(_) => Kind::NodeRecords,
            Ask::ReplacePolicy(_)
            | Ask::ConfirmRelease(_)
            | Ask::EditPolicyIf(..)
            | Ask::SetReplicasIf(..)
            | Ask::AssignIf(..) => Kind::Done,
            Ask::TrustWithout(..) | Ask::TrustWithoutArchive(..) | Ask::MayTrust => Kind::Trusted,
            Ask::ReceiverRoster(..) => Kind::ReceiverRoster,
            Ask::Reach(..) => Kind::Reached,
            Ask::Audit | Ask::AuditAt(_) => Kind::Audited,
            Ask::Rebuild(..) => Kind::Rebuild,
            Ask::Backup(..) => Kind::Backup,
            Ask::Salvage(..) | Ask::Pause(_) | Ask::Resume(_) | Ask::Admit(..) | Ask::Paused(_) => Kind::Salvage,
            Ask::TokensAfter(_) | Ask::TokenAt(..) => Kind::Tokens,
            Ask::PutTokenAt(..) => Kind::TokenPut,
        }
    }

    /// The operation, and the node that must answer it if its owner need not.
    fn into_call(self) -> (Op, Option<Addr>) {
        match self {
            Ask::Pay(transfer, _) => (Op::Data(DataOp::Pay(transfer)), None),
            Ask::PayWith(instruction, _) => (Op::Data(DataOp::PayWith(instruction)), None),
            Ask::Settle { payee, receipt } => (Op::Data(DataOp::AwaitCredit { payee, receipt }), None),
            Ask::Read(account) | Ask::ReadWallet(account) => (Op::Data(DataOp::Read(account)), None),
            Ask::SetFrozen(change) => (Op::Data(DataOp::ProbeFrozen(change.probe())), None),
            Ask::Hold(hold) => (Op::pay(hold.into()), None),
            Ask::HoldWith(hold, options) => (Op::pay(hold.with(*options)), None),
            Ask::ReadCaps(account) => (Op::Data(DataOp::ReadCaps(account)), None),
            Ask::MakePocket(account, name) => (Op::Data(DataOp::MakePocket { account, name }), None),
            Ask::ClearCap(order) => (Op::Data(DataOp::ClearCap(order)), None),
            Ask::ReleaseHold(account, id) => (Op::Data(DataOp::ReadHold { account, id }), None),
            Ask::Search(query) => (Op::Data(DataOp::Search(query)), None),
            Ask::Find(query) => (Op::Data(DataOp::Find(query)), None),
            Ask::SetLabels(change) => (Op::Data(DataOp::SetLabels(change)), None),
            Ask::Feed(query) => (Op::Data(DataOp::Feed(query)), None),
            Ask::RehearsalFeed(query) => (Op::Data(DataOp::RehearsalFeed(query)), None),
            Ask::Open(account, currency) => (Op::Data(DataOp::ProbeOpen { account, currency }), None),
            Ask::EnsureOpen(account, currency) => (Op::Data(DataOp::Open { account, currency }), None),
            Ask::Issue(currency, supply) => (Op::Data(DataOp::ProbeIssue { currency, supply }), None),
            Ask::Split(prefix) => (Op::Admin(AdminOp::Split(prefix)), None),
            Ask::Merge(prefix) => (Op::Admin(AdminOp::Merge(prefix)), None),
            Ask::Routes(node) => (Op::Data(DataOp::Routes), node),
            Ask::Status(node) => (Op::Admin(AdminOp::StatusAndFacts), node),
            Ask::Policy => (Op::Admin(AdminOp::Policy), None),
            Ask::Upgrade(format) => (Op::Admin(AdminOp::Upgrade(format)), None),
            Ask::EditPolicy(edit) => (Op::Admin(AdminOp::ProbeEdit(edit, Vec::new())), None),
            Ask::SetReplicasIf(edit, count, version) => (Op::Admin(AdminOp::SetReplicasIf(edit, count, version)), None),
            Ask::EditPolicyIf(edit, version) => (Op::Admin(AdminOp::EditPolicyIf(edit, Vec::new(), version)), None),
            Ask::ReplacePolicy(policy) => {
                (Op::Admin(AdminOp::ProbeEdit(Box::new(policy.into()), policy.may_replace())), None)
            }
            Ask::PolicyVersion => (Op::Admin(AdminOp::ProbeEdit(Box::default(), Vec::new())), None),
            Ask::NodeVersion(node) => (Op::Admin(AdminOp::NodeVersion(node)), None),
            Ask::NodeRecords => (Op::Admin(AdminOp::NodeRecords), None),
            Ask::NodeRecordsAt(node) => (Op::Admin(AdminOp::NodeRecords), Some(node)),
            Ask::Assign(node, Intent::Released) => {
                (Op::Admin(AdminOp::ProbeAssign(node.clone(), Intent::Released)), Some(node))
            }
            Ask::Assign(node, intent) => (Op::Admin(AdminOp::ProbeAssign(node, intent)), None),
            Ask::AssignIf(node, intent, version) => (
                Op::Admin(AdminOp::AssignIf(node.clone(), intent, version)),
                (intent == Intent::Released).then_some(node),
            ),
            Ask::ConfirmRelease(node) => (Op::Admin(AdminOp::ProbeAssign(node, Intent::Released)), None),
            Ask::TrustWithout(node, trust) => (Op::Admin(AdminOp::TrustWithout(trust)), Some(node)),
            Ask::Rebuild(node, replica) => (Op::Admin(AdminOp::Rebuild(replica)), Some(node)),
            Ask::MayTrust => (Op::Admin(AdminOp::MayTrust), None),
            Ask::TrustWithoutArchive(node, prefix) => (Op::Admin(AdminOp::TrustWithoutArchive(prefix)), Some(node)),
            Ask::ReceiverRoster(node, split) => (Op::Admin(AdminOp::ReceiverRoster(split)), Some(node)),
            Ask::Reach(node, other) => (Op::Admin(AdminOp::Reach(other)), Some(node)),
            Ask::StatusThrough(relay, node) => (Op::Admin(AdminOp::StatusOf(node)), Some(relay)),
            Ask::Census(node) => (Op::Admin(AdminOp::Census), node),
            Ask::Audit => (Op::Admin(AdminOp::AuditInFull), None),
            Ask::AuditAt(node) => (Op::Admin(AdminOp::AuditInFull), Some(node)),
            Ask::Pause(key) => (Op::Admin(AdminOp::Pause(key)), None),
            Ask::Resume(key) => (Op::Admin(AdminOp::Resume(key)), None),
            Ask::Admit(ref line) => (Op::Admin(AdminOp::Admit(line.clone())), None),
            Ask::Shipped(node) => (Op::Admin(AdminOp::Shipped), Some(node)),
            Ask::Backlogs(node) => (Op::Admin(AdminOp::Backlogs), Some(node)),
            Ask::Scribing(node) => (Op::Admin(AdminOp::Scribing), Some(node)),
            Ask::Paused(node) => (Op::Admin(AdminOp::Paused), Some(node)),
            Ask::Salvage(node, step) => (Op::Admin(AdminOp::Salvage(step)), node),
            Ask::Backup(node, request) => (Op::Admin(AdminOp::Backup(request)), Some(node)),
            Ask::TokensAfter(after) => (Op::Admin(AdminOp::TokensAfter(after)), None),
            Ask::TokenAt(node, id) => (Op::Admin(AdminOp::TokenAt(node.clone(), id)), Some(node)),
            Ask::PutTokenAt(node, token, nodes) => {
                (Op::Admin(AdminOp::PutTokenAt(node.clone(), token, nodes)), Some(node))
            }
        }
    }
}

/// One client's routing map and open calls. `T` is the caller's tag for each call.
/// Times, deadlines included, are durations since any fixed moment.
pub struct Session<T> {
    routes: Routes,
    calls: Calls<Pending<T>>,
    replies: Vec<(T, Reply)>,
    /// That of the latest [`Opener`]. The first is random.
    nonce: u64,
    /// The nodes of another cluster, of another version of the wire format, or with no room for the token: which of those, and when it last showed.
    incompatible: BTreeMap<Addr, (Unknown, Duration)>,
    /// When any other node last answered.
    last_answered: Duration,
    fails_fast: bool,
}

struct Pending<T> {
    tag: T,
    kind: Kind,
    started: Duration,
    /// The node that must answer, unless any may.
    node: Option<Addr>,
    follow_up: Option<Box<FollowUp>>,
}

/// The further requests of a call that may take more than one.
enum FollowUp {
    Settling(Settling),
    /// It is sent, with this deadline, if the hold turns out to be open.
    Release(Work, Duration),
    /// It is sent, with this token and deadline, if the account has reached its version.
    Change(SetFrozen, TokenId, Duration),
    /// The change has been sent to an account that was at this version, so any attempt at it may have been applied.
    Changing(u64),
    /// It is sent, with this deadline, if the probe finds no account.
    Open(Work, Duration),
    /// This order is sent again, with this deadline, for whichever version it is told of. Only a call that is still open does
    /// that, so no late copy of one that has ended can undo a later order.
    Order(Op, TokenId, Duration),
}

/// The credits that are awaited after a commit, one after another.
struct Settling {
    instruction: Instruction,
    deadline: Duration,
    /// Once it is committed, the payees that have yet to be asked, each with its receipt.
    left: Vec<(AccountId, ReceiptId)>,
}

impl<T> Pending<T> {
    /// Whether its request makes a change that has no key. A probe before one does not, and tokens have a protocol of their own.
    fn is_change(&self) -> bool {
        match self.follow_up.as_deref() {
            Some(follow_up) => matches!(follow_up, FollowUp::Changing(_) | FollowUp::Order(..)),
            None => matches!(
                self.kind,
                Kind::PocketMade | Kind::Released | Kind::Opened | Kind::Begun | Kind::Done | Kind::Trusted
            ),
        }
    }
}

impl<T: Clone> Session<T> {
    /// Starts with no routes, and learns them from redirects. `entropy` must differ from run to run.
    pub fn new(entropy: u64, seeds: Vec<Addr>) -> Self {
        let mut calls = Calls::new(entropy);
        calls.set_seeds(seeds);
        calls.keep_routes_fresh();
        Session {
            routes: Routes::default(),
            calls,
            replies: Vec::new(),
            nonce: types::mix(entropy),
            incompatible: BTreeMap::new(),
            last_answered: Duration::ZERO,
            fails_fast: false,
        }
    }

    /// From now on a call that needs a shard which is known to be down ends at once, and not at its deadline.
    pub fn fail_fast(&mut self) {
        self.calls.fail_fast();
        self.fails_fast = true;
    }

    /// For the simulator: the keys that it takes for down, each with the time from the first failure to the last.
    #[doc(hidden)]
    pub fn open_breakers(&self) -> impl Iterator<Item = (Prefix, std::ops::Range<Duration>)> {
        self.calls.open_breakers()
    }

    /// Chooses when it connects to a leader. With TLS, choose [`Dialling::Aside`].
    pub fn set_dialling(&mut self, dialling: Dialling) {
        self.calls.set_dialling(dialling);
    }

    /// Starts a call. Its [`Reply`] carries `tag`, and comes at `deadline` at the latest.
    pub fn start(&mut self, now: Duration, ask: Ask, deadline: Duration, tag: T) {
        self.start_for(TokenId::NONE, now, ask, deadline, tag);
    }

    /// Like [`Session::start`], for a call that takes this token's share of each node's queues. Nodes heed that only from the
    /// nodes' secret.
    pub fn start_for(&mut self, token: TokenId, now: Duration, ask: Ask, deadline: Duration, tag: T) {
        let mut follow_up = None;
        if let Some((transfer, terms, wait)) = ask.payment() {
            // The first check keeps out the opening of a hold, which has another kind of reply.
            if let Err(invalid) = transfer.validate().and_then(|()| terms.validate(transfer)) {
                return self.replies.push((tag, Kind::Paid.failed(Error::Invalid(invalid.to_string()))));
            }
            if wait == Wait::Settled {
                let instruction = Instruction { transfer, terms: terms.clone() };
                follow_up = Some(Box::new(FollowUp::Settling(Settling { instruction, deadline, left: Vec::new() })));
            }
        } else if let Ask::ReleaseHold(account, id) = ask {
            follow_up = Some(Box::new(FollowUp::Release(
                Work { op: Op::Data(DataOp::ReleaseHold { account, id }), token },
                deadline,
            )));
        } else if let Ask::SetFrozen(change) = ask {
            follow_up = Some(Box::new(FollowUp::Change(change, token, deadline)));
        }
        let only_reads_version = matches!(ask, Ask::PolicyVersion);
        let (kind, (op, node)) = (ask.kind(), ask.into_call());
        if let Op::Admin(AdminOp::ProbeAssign(..) | AdminOp::ProbeEdit(..)) = op
            && !only_reads_version
        {
            follow_up = Some(Box::new(FollowUp::Order(op.clone(), token, deadline)));
        } else if let Op::Data(DataOp::ProbeOpen { .. } | DataOp::ProbeIssue { .. }) = op {
            follow_up = Some(Box::new(FollowUp::Open(Work { op: op.clone(), token }, deadline)));
        }
        let target = node.clone().map_or(Target::Owner, Target::Node);
        self.calls.start(
            now,
            &self.routes,
            Work { op, token },
            target,
            deadline,
            Pending { tag, kind, started: now, node, follow_up },
        );
    }

    /// Takes in a response that arrived from the node `from`.
    pub fn handle(&mut self, now: Duration, from: &Addr, response: Response) {
        self.handle_all(now, from, [response]);
    }

    /// Takes in responses that arrived together, which is cheaper than one by one.
    pub fn handle_all(&mut self, now: Duration, from: &Addr, responses: impl IntoIterator<Item = Response>) {
        self.last_answered = now;
        let mut unfinished = Vec::new();
        self.calls.handle_all(now, &mut self.routes, from, responses, |pending, answer, is_retry| match pending {
            // A grant never changes, but the token may have been taken for an earlier attempt.
            _ if let Answer::Denied(denial) = answer
                && is_retry
                && denial != Denial::Forbidden
                && pending.is_change() =>
            {
                self.replies.push((pending.tag, pending.kind.failed(Unknown::Denied(denial).into())))
            }
            Pending { follow_up: Some(_), .. } | Pending { kind: Kind::Routes, .. } => {
                unfinished.push((pending, answer))
            }
            Pending { tag, kind, .. } => self.replies.push((tag, kind.answered(answer))),
        });
        unfinished.into_iter().for_each(|(pending, answer)| self.follow_up(now, pending, answer));
    }

    /// Like [`Session::handle_all`], but gives up the calls that are refused for a wrong clock or a full memory. Neither
    /// mends within a timeout, so the caller had better hear now.
    pub fn handle_impatiently(&mut self, now: Duration, from: &Addr, responses: Vec<Response>) {
        let is_hopeless =
            |it: &&Response| matches!(it.answer, Answer::Retry(Unavailable::FutureId | Unavailable::OutOfMemory));
        let hopeless = Vec::from_iter(responses.iter().filter(is_hopeless).map(|response| response.id));
        self.handle_all(now, from, responses);
        hopeless.into_iter().for_each(|id| self.give_up(now, id));
    }

    /// Takes an answer that may lead to more than a reply.
    fn follow_up(&mut self, now: Duration, pending: Pending<T>, answer: Answer) {
        let Pending { tag, kind, started, node, follow_up } = pending;
        let settling = match follow_up.map(|follow_up| *follow_up) {
            Some(FollowUp::Release(work, deadline)) if answer == Answer::HoldIsOpen => {
                let pending = Pending { tag, kind, started, node, follow_up: None };
                self.calls.start(now, &self.routes, work, Target::Owner, deadline, pending);
                return;
            }
            Some(FollowUp::Change(change, token, deadline))
                if let Answer::OtherVersion(version) = answer
                    && version >= change.version =>
            {
                // If the account is past that version, it may still recognise the change as one that an earlier call made.
                let follow_up = (version == change.version).then(|| Box::new(FollowUp::Changing(version)));
                let (work, pending) = (
                    Work { op: Op::Data(DataOp::SetFrozen(change)), token },
                    Pending { tag, kind, started, node, follow_up },
                );
                self.calls.start(now, &self.routes, work, Target::Owner, deadline, pending);
                return;
            }
            // An account remembers only who made its latest change.
            Some(FollowUp::Changing(named)) if matches!(answer, Answer::OtherVersion(it) if it > named + 1) => {
                return self.replies.push((tag, kind.failed(Unknown::Overtaken.into())));
            }
            Some(FollowUp::Open(Work { op, token }, deadline))
                if let Answer::NotOpen { since: Some(since) } = answer =>
            {
                self.nonce = self.nonce.wrapping_add(1);
                let op = op.with_opener(Opener { nonce: self.nonce, since });
                let pending = Pending { tag, kind, started, node, follow_up: None };
                self.calls.start(now, &self.routes, Work { op, token }, Target::Owner, deadline, pending);
                return;
            }
            Some(FollowUp::Order(op, token, deadline)) if let Answer::OtherVersion(version) = answer => {
                let work = Work { op: op.clone().with_version(version), token };
                let follow_up = Some(Box::new(FollowUp::Order(op, token, deadline)));
                let target = node.clone().map_or(Target::Owner, Target::Node);
                let pending = Pending { tag, kind, started, node, follow_up };
                self.calls.start(now, &self.routes, work, target, deadline, pending);
                return;
            }
            Some(FollowUp::Settling(settling)) => Some(settling),
            Some(_) | None => None,
        };
        let reply = kind.answered(answer);
        if let Reply::Routes(Ok(routes)) = &reply {
            routes.iter().for_each(|route| _ = self.routes.learn(route.clone()));
        }
        match (&reply, settling) {
            (&Reply::Paid(Ok(Commit { receipt, .. })), Some(mut settling)) => {
                self.replies.push((tag.clone(), reply));
                let Instruction { transfer, terms } = &settling.instruction;
                settling.left = receipt.into_iter().flat_map(|first| terms.receipts(*transfer, first)).collect();
                self.await_next_credit(now, settling, tag);
            }
            (Reply::Settled(Ok(())), Some(settling)) => self.await_next_credit(now, settling, tag),
            _ => self.replies.push((tag, reply)),
        }
    }

    fn await_next_credit(&mut self, now: Duration, mut settling: Settling, tag: T) {
        let Some((payee, receipt)) = settling.left.pop() else {
            return self.replies.push((tag, Reply::Settled(Ok(()))));
        };
        let (op, deadline) = (Op::Data(DataOp::AwaitCredit { payee, receipt }), settling.deadline);
        let follow_up = Some(Box::new(FollowUp::Settling(settling)));
        let pending = Pending { tag, kind: Kind::Settled, started: now, node: None, follow_up };
        self.calls.start(now, &self.routes, op, Target::Owner, deadline, pending);
    }

    /// The connection to `node` broke, or could not be made.
    pub fn unreachable(&mut self, now: Duration, node: &Addr) {
        self.calls.unreachable(now, &self.routes, node);
    }

    /// `node` answered in another version of the wire format. Calls that then end in silence say so.
    pub fn other_version(&mut self, now: Duration, node: &Addr, version: u8) {
        self.incompatible.insert(node.clone(), (Unknown::Version(version), now));
        self.unreachable(now, node);
    }

    /// `node` belongs to another cluster. Calls that then end in silence say so.
    pub fn other_cluster(&mut self, now: Duration, node: &Addr) {
        self.incompatible.insert(node.clone(), (Unknown::Denied(Denial::OtherCluster), now));
        self.unreachable(now, node);
    }

    /// `node` has as many connections of this token as it takes. That passes by itself, since some may be this client's own dead
    /// ones. Calls that meanwhile end in silence say so.
    pub(crate) fn crowded_out(&mut self, now: Duration, node: &Addr) {
        self.incompatible.insert(node.clone(), (Unknown::Denied(Denial::TooManyConnections), now));
        self.unreachable(now, node);
    }

    /// Ends the call that this request is for at the next tick, as its deadline would have.
    pub fn give_up(&mut self, now: Duration, request: u64) {
        self.calls.give_up(now, request);
    }

    /// The same for every call whose tag `is_unwanted`, but those on a first attempt that is not yet overdue.
    pub fn give_up_troubled(&mut self, now: Duration, is_unwanted: impl Fn(&T) -> bool) {
        self.calls.give_up_troubled(now, |pending| is_unwanted(&pending.tag));
    }

    /// Retries the calls that are due, and ends those that are past their deadlines.
    pub fn tick(&mut self, now: Duration) {
        for (pending, reason) in self.calls.tick(now, &self.routes) {
            let (is_change, Pending { tag, kind, started, node, .. }) = (pending.is_change(), pending);
            let incompatibility = self.incompatible.iter().find_map(|(addr, &(why, at))| {
                (at >= started && node.as_ref().is_none_or(|node| node == addr)).then_some(why)
            });
            // If no node has answered meanwhile, the reason is only the circuit breaker's. A call that fails fast is too short to tell.
            let is_unanswered = self.last_answered < started && !self.fails_fast;
            let reason = reason.filter(|_| !(is_unanswered && incompatibility.is_some()));
            let why = match (kind, reason) {
                (Kind::Status | Kind::NodeRecords | Kind::Routes | Kind::Salvage, Some(Unavailable::NoOwner)) => {
                    Unknown::TokenUnchecked
                }
                _ => reason.map(Unknown::Unavailable).or(incompatibility).unwrap_or(Unknown::Silence),
            };
            let error = match why {
                Unknown::Denied(denial @ Denial::TooManyConnections) if !is_change => Error::Denied(denial),
                _ => why.into(),
            };
            self.replies.push((tag, kind.failed(error)));
        }
    }

    /// When [`Session::tick`] must next be called, or `None` if nothing is waiting.
    pub fn next_tick(&self) -> Option<Duration> {
        self.calls.next_tick()
    }

    /// The frames to send now. Any of them may be dropped: its calls will be sent again.
    ///
    /// While a node owes many answers, payments and reads for it wait up to 3 ms to share a frame, or 20 ms in a large cluster.
    /// So call this after each tick too.
    pub fn frames(&mut self, now: Duration) -> Vec<(Addr, Vec<Request>)> {
        self.calls.frames(now)
    }

    /// In place of [`Session::frames`], for a caller that chooses when each leaves. `take` must empty a frame, or leave it to grow.
    pub fn offer_frames(&mut self, now: Duration, take: impl FnMut(&Addr, &mut Vec<Request>)) {
        self.calls.offer_frames(now, take);
    }

    /// Whether the last [`Session::offer_frames`] has left any.
    pub fn has_frames(&self) -> bool {
        self.calls.has_frames()
    }

    /// In place of [`Session::frames`]: all that is to be sent, one request at a time, with none held back.
    pub fn requests(&mut self) -> impl Iterator<Item = (Addr, Request)> {
        self.calls.drain()
    }

    /// Takes the replies that are ready, each with its call's tag.
    pub fn replies(&mut self) -> impl ExactSizeIterator<Item = (T, Reply)> {
        self.replies.drain(..)
    }

    /// How many calls have not ended yet.
    pub fn open_calls(&self) -> usize {
        self.calls.len()
    }

    /// Whether more calls may be started. Beyond this a backlog costs less in a queue of the caller's own.
    pub fn has_room(&self) -> bool {
        self.open_calls() < MAX_OPEN_CALLS || self.open_calls() < MAX_OPEN_CALLS + self.stalled_calls()
    }

    /// How many of the open calls wait for a shard that is failing its calls, up to a bound.
    pub fn stalled_calls(&self) -> usize {
        self.calls.stalled()
    }

    /// The furthest that any leader has lately been said to run behind.
    pub fn feared_lag(&self, now: Duration) -> Duration {
        self.calls.feared_lag(now)
    }

    /// The routes that the session has learned.
    pub fn routes(&self) -> &Routes {
        &self.routes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How the last of many reads ends, if one node is another cluster's, and the client's own nodes have no leader.
    fn last_reply(own: &[Addr]) -> Reply {
        let foreign = Addr::from("foreign");
        let mut session = Session::new(1, [own, std::slice::from_ref(&foreign)].concat());
        for now in (1..2000).map(|step| Duration::from_millis(10 * step)) {
            session.start(now, Ask::Read(1.into()), now + Duration::from_secs(5), ());
            for (node, request) in Vec::from_iter(session.requests()) {
                match node == foreign {
                    true => session.other_cluster(now, &node),
                    false => session.handle(now, &node, Response::new(request.id, Answer::Retry(Unavailable::NoOwner))),
                }
            }
            session.tick(now);
        }
        session.replies().last().unwrap().1
    }

    #[test]
    fn calls_that_a_breaker_holds_name_another_cluster_unless_their_own_still_answers() {
        let failed = |why: Unknown| Ask::Read(1.into()).kind().failed(why.into());
        assert_eq!(last_reply(&["own".into()]), failed(Unknown::Unavailable(Unavailable::NoOwner)));
        assert_eq!(last_reply(&[]), failed(Unknown::Denied(Denial::OtherCluster)));
    }
}
