//! A disk must be vouched for before it counts.
//!
//! **Invariant:** no quorum rests on a replica that may have forgotten a vote or an entry.
//!
//! After a reboot nothing shows that a disk is not an old copy, so its replicas are *unvouched*. They ignore
//! leaders, which therefore commit without them and replace them. They may vote, but an election that counts such
//! a vote (the candidate's own included) must be **unanimous**. Every committed entry is on a majority of disks, so
//! on at least one that has forgotten nothing, and that voter refuses a candidate who lacks it: the winner has
//! everything. Its voters follow it, and each is vouched for again once it holds the winner's first entry.
//! A voter that stays away may be [exempted](super::exemption).
//!
//! That argument needs a full roster. The first group grows from one voter, and an old copy of a short roster may
//! hold nobody who remembers what a longer one committed. So a short roster is unanimous only if it is most of a full
//! one, and any voter that the candidate's log adds has agreed too. `replica::set::refounding` sees to a founder that is still alone.
//!
//! It also needs every voter to have been there all along. A node that has slept through a merge or a move keeps a
//! roster that its group has left behind, and the fault model no longer bounds the harm to those disks. So **a replica
//! that remembers nothing never votes**: no node makes a replica for an earlier boot, and one that starts unvouched
//! with no entry is deleted. A roster that has been left behind thus never gets a leader, and without a leader it has no
//! route and no mark with which to displace, condemn or delete the live group. The one exception is a
//! [placeholder](wire::Member::placeholder_in), against which the fault model counts any old copy of its disk.
//!
//! Messages from before the reboot may still be in flight, so each step names a *run* of a replica:
//! - A vote counts only for the run that asked for it.
//! - An unvouched candidate gets votes only in a term that is new to the voter. It may have led the voter's
//!   present term before, and forgotten what it wrote there.
//! - An unvouched voter votes only if the request names its present run, which the candidate learns from its
//!   pre-vote. So every other vote is younger than this run, and cannot predate a later term that the voter forgot.
//! - An unvouched voter follows only if the winner names its present run. An earlier run may have acknowledged
//!   entries in this very term.
//!
//! All of that assumes that only a minority of the disks are old copies. Only the archive can show otherwise, so:
//!
//! **Invariant:** a leader is *in doubt* unless a quorum of its votes came from replicas that are vouched for outright,
//! and stays so until it has compared its shard with the archive, or an operator has overruled that.
//!
//! A unanimous election, and an operator's trust, therefore vouch only *provisionally*. Such a replica votes and follows
//! like any other, but says in its votes that it is provisional, and logs nothing, so that it is unvouched again after a
//! restart. It is vouched for outright by a leader that is not in doubt. So no change of leader and no restart ends a doubt.
//! Only a split's new group vouches outright before that, and its replicas then log the doubt as a [caveat](super::caveat).

use raft::{
    StateRole,
    eraftpb::{Message, MessageType},
};
use rand::Rng;
use wire::{RaftMessage, ReplicaId};

use super::{assurance::Assurance, tail::Raft};
use crate::env::{Env, wal::Caveat};

/// How far a replica is vouched for. It starts `Outright` if it was made or confirmed in the node's present boot, and
/// otherwise `Unvouched`.
///
/// | transition | from | to | when |
/// | --- | --- | --- | --- |
/// | [`Vouching::vouch_provisionally`] | `Unvouched` | `Provisional` | It holds a unanimous winner's entry, or an operator trusts it. |
/// | [`Vouching::confirm`] | `Provisional` | `Outright` | The leader of its term is cleared. |
/// | [`Vouching::revoke`] | any | `Unvouched` | Another voter shows it to be an old copy. |
#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    /// It counts only in a unanimous election, and follows only the winner of one.
    Unvouched,
    /// It votes and follows, but its vote clears no leader. The log does not record this state.
    Provisional,
    Outright,
}

pub(super) struct Vouching {
    state: State,
    /// The latest term whose leader is known not to be in doubt.
    cleared_term: u64,
    /// The votes for this replica from those that are vouched for outright. A vote that comes after the victory counts too.
    outright_votes: Vec<OutrightVote>,
    /// A random id for this start of the replica, like an incarnation number. It tells its messages from those of
    /// earlier runs.
    run: u64,
    /// How many voters a full roster has.
    pub full_size: usize,
    /// The voters that its log adds to a short roster.
    pub newcomers: Vec<u64>,
    /// Whether it takes only a unanimous election, though it may be vouched for. `holdout` says when.
    pub holds_out: bool,
    /// The voter without which an election still counts as unanimous.
    pub exempt: Option<ReplicaId>,
    /// The last request for a vote that Raft was given.
    last_request: Option<VoteRequest>,
    poll: Poll,
}

struct OutrightVote {
    term: u64,
    voter: u64,
    caveat: Caveat,
}

struct VoteRequest {
    term: u64,
    replica: u64,
    run: Option<u64>,
}

/// The votes, or pre-votes, that this replica was granted in one term, each with the voter's run.
#[derive(Default)]
struct Poll {
    round: Option<(u64, MessageType)>,
    grants: Vec<(Message, Option<u64>)>,
    unanimous: bool,
    /// Whether it lacks a voter, who is exempt if it is unanimous.
    lacks_voter: bool,
}

impl Poll {
    fn run_of(&self, voter: u64) -> Option<u64> {
        self.grants.iter().find(|(grant, _)| grant.from == voter)?.1
    }
}

pub(super) enum Verdict {
    Step(Message),
    /// Every voter has agreed: Raft may count them all.
    StepAll(Vec<Message>),
    Ignore,
    /// Tell this leader that we will not follow it.
    Refuse,
}

impl Vouching {
    pub fn new(vouched: bool, run: u64, full_size: usize) -> Vouching {
        Vouching {
            state: if vouched { State::Outright } else { State::Unvouched },
            cleared_term: 0,
            outright_votes: Vec::new(),
            run,
            full_size,
            newcomers: Vec::new(),
            holds_out: false,
            exempt: None,
            last_request: None,
            poll: Poll::default(),
        }
    }

    pub fn is_vouched(&self) -> bool {
        self.state != State::Unvouched
    }

    pub fn is_vouched_outright(&self) -> bool {
        self.state == State::Outright
    }

    pub fn vouch_provisionally(&mut self) {
        self.state = State::Provisional;
    }

    /// Vouches outright for a provisional replica whose leader is not in doubt. Returns whether it did.
    pub fn confirm(&mut self, raft: &Raft) -> bool {
        let is_confirmed = self.state == State::Provisional && self.is_cleared(raft);
        if is_confirmed {
            self.state = State::Outright;
        }
        is_confirmed
    }

    /// Whether the present term has a leader that is known not to be in doubt.
    pub fn is_cleared(&self, raft: &Raft) -> bool {
        self.cleared_term == raft.term
    }

    /// Ends the doubt of this replica, which leads.
    pub fn clear(&mut self, raft: &Raft) {
        self.cleared_term = raft.term;
    }

    /// Clears a leader that needed no unvouched or provisional vote. An overruled one counts only voters that are overruled too.
    pub fn review_victory(&mut self, raft: &Raft, is_overruled: bool) {
        if raft.state == StateRole::Leader && !self.is_cleared(raft) {
            let counts = |vote: &&OutrightVote| !is_overruled || vote.caveat == Caveat::Overruled;
            let others = self.outright_votes_in(raft.term).filter(counts).map(|vote| vote.voter);
            if raft.prs().has_quorum(&others.chain(self.is_vouched_outright().then_some(raft.id)).collect()) {
                self.clear(raft);
            }
        }
    }

    fn outright_votes_in(&self, term: u64) -> impl Iterator<Item = &OutrightVote> {
        self.outright_votes.iter().filter(move |vote| vote.term == term)
    }

    /// Those of its voters that are vouched for outright and have no caveat.
    pub fn plain_voters(&self, raft: &Raft) -> impl Iterator<Item = u64> {
        self.outright_votes_in(raft.term).filter(|vote| vote.caveat == Caveat::None).map(|vote| vote.voter)
    }

    /// Whether this replica makes a quorum with those of its voters that are vouched for outright and have no caveat.
    pub fn has_quorum_without_caveats(&self, raft: &Raft) -> bool {
        raft.prs().has_quorum(&self.plain_voters(raft).chain([raft.id]).collect())
    }

    /// Starts another run, unvouched. What this one was granted, it was granted under false pretences.
    pub fn revoke(&mut self, env: &mut Env) {
        *self = Vouching::new(false, env.rng.random(), self.full_size);
    }

    /// Whether this replica may now be vouched for. An unvouched replica follows only a leader that was elected
    /// unanimously, so holding an entry of that leader's term is enough.
    pub fn is_due(&self, raft: &Raft) -> bool {
        !self.is_vouched() && raft.leader_id != raft::INVALID_ID && raft.raft_log.last_term() == raft.term
    }

    /// An unvouched replica may campaign only with a full roster. A sole voter would win without a message, and so
    /// without `admit` being able to stop it.
    pub fn may_campaign(&self, raft: &Raft) -> bool {
        self.is_vouched() || self.has_full_roster(raft)
    }

    pub fn has_full_roster(&self, raft: &Raft) -> bool {
        raft.prs().conf().voters().ids().len() >= self.full_size
    }

    pub fn won_unanimously(&self, term: u64) -> bool {
        self.poll.unanimous && self.poll.round == Some((term, MessageType::MsgRequestVoteResponse))
    }

    pub fn has_won_by_exemption(&self, term: u64) -> bool {
        self.won_unanimously(term) && self.poll.lacks_voter
    }

    /// Decides what Raft may see of a message.
    pub fn admit(&mut self, raft: &Raft, envelope: &RaftMessage, message: Message, assurance: Assurance) -> Verdict {
        use MessageType::*;
        match message.msg_type {
            MsgAppend | MsgHeartbeat | MsgTimeoutNow if !self.is_vouched() && envelope.echo != Some(self.run) => {
                Verdict::Refuse
            }
            MsgAppend | MsgHeartbeat if assurance.is_outright() => {
                self.cleared_term = self.cleared_term.max(message.term);
                Verdict::Step(message)
            }
            MsgRequestVote if !envelope.vouched && message.term <= raft.term => Verdict::Ignore,
            MsgRequestVote if !self.is_vouched() && envelope.echo != Some(self.run) => Verdict::Ignore,
            MsgRequestVote => {
                self.last_request = Some(VoteRequest { term: message.term, replica: message.from, run: envelope.run });
                Verdict::Step(message)
            }
            MsgRequestVoteResponse if !message.reject => {
                let is_outright = envelope.vouched && assurance.is_outright();
                if is_outright && message.term == raft.term && envelope.echo == Some(self.run) {
                    self.outright_votes.retain(|vote| vote.term >= raft.term && vote.voter != message.from);
                    let caveat = assurance.caveat();
                    self.outright_votes.push(OutrightVote { term: message.term, voter: message.from, caveat });
                }
                let asked = raft.state == StateRole::Candidate && message.term == raft.term;
                if asked && envelope.echo == Some(self.run) {
                    self.count(raft, envelope, message)
                } else {
                    Verdict::Ignore
                }
            }
            // Pre-votes follow the same rule, so that an election that cannot be won raises no term.
            MsgRequestPreVoteResponse if !message.reject => {
                let asked = raft.state == StateRole::PreCandidate && message.term == raft.term + 1;
                if asked { self.count(raft, envelope, message) } else { Verdict::Ignore }
            }
            _ => Verdict::Step(message),
        }
    }

    /// Records a granted vote or pre-vote. Raft sees it only if both sides are vouched for, or once every voter has
    /// agreed.
    fn count(&mut self, raft: &Raft, envelope: &RaftMessage, grant: Message) -> Verdict {
        let round = Some((grant.term, grant.msg_type));
        if self.poll.round != round {
            self.poll = Poll { round, ..Poll::default() };
        }
        let grants = &mut self.poll.grants;
        grants.retain(|(earlier, _)| earlier.from != grant.from);
        grants.push((grant.clone(), envelope.run));

        let agrees = |voter| voter == raft.id || grants.iter().any(|(grant, _)| grant.from == voter);
        let voters = raft.prs().conf().voters().ids();
        let is_exempt = |voter| self.exempt == Some(ReplicaId(voter));
        self.poll.lacks_voter = !voters.iter().all(agrees);
        let mut electorate = voters.iter().chain(self.newcomers.iter().copied());
        self.poll.unanimous = electorate.all(|it| agrees(it) || is_exempt(it)) && self.has_full_roster(raft);
        if self.poll.unanimous {
            Verdict::StepAll(self.poll.grants.iter().map(|(grant, _)| grant.clone()).collect())
        } else if self.is_vouched() && envelope.vouched && !self.holds_out {
            Verdict::Step(grant)
        } else {
            Verdict::Ignore
        }
    }

    /// Adds to an outgoing message what its receiver needs in order to apply these rules.
    pub fn stamp(&self, message: &Message, caveat: Caveat, envelope: &mut RaftMessage) {
        use MessageType::*;
        envelope.vouched = self.is_vouched();
        match message.msg_type {
            MsgRequestPreVoteResponse => envelope.run = Some(self.run),
            MsgRequestVote => {
                envelope.run = Some(self.run);
                envelope.echo = self.poll.run_of(message.to);
            }
            MsgRequestVoteResponse => {
                let last_request = self
                    .last_request
                    .as_ref()
                    .filter(|last_request| (last_request.term, last_request.replica) == (message.term, message.to));
                envelope.run = Some(self.run);
                envelope.echo = last_request.and_then(|last_request| last_request.run);
            }
            MsgAppend | MsgHeartbeat if self.won_unanimously(message.term) => {
                envelope.echo = self.poll.run_of(message.to);
            }
            _ => {}
        }
        let is_provisional = match message.msg_type {
            MsgRequestVoteResponse => self.state == State::Provisional,
            MsgAppend | MsgHeartbeat => self.cleared_term != message.term,
            _ => return,
        };
        envelope.context = Assurance::new(is_provisional, caveat).encode();
    }
}
