//! A disk must be vouched for before it counts.
//!
//! **Invariant:** no quorum rests on a replica that may have forgotten a vote or an entry.
//!
//! After a reboot nothing shows that a disk is not an old copy, so its replicas are *unvouched*. They ignore
//! leaders, which therefore commit without them and replace them. They may vote, but an election that counts such
//! a vote (the candidate's own included) must be **unanimous**. Every committed entry is on a majority of disks, so
//! on at least one that has forgotten nothing, and that voter refuses a candidate who lacks it: the winner has
//! everything. Its voters follow it, and each is vouched for again once it holds the winner's first entry.
//!
//! That argument needs a full roster. The first group grows from one voter, and an old copy of a short roster may
//! hold nobody who remembers what a longer one committed. So a short roster is never unanimous: after a power cut
//! in those first moments, the operator must say whom to trust.
//!
//! Messages from before the reboot may still be in flight, so each step names a *run* of a replica:
//! - A vote counts only for the run that asked for it.
//! - An unvouched candidate gets votes only in a term that is new to the voter. It may have led the voter's
//!   present term before, and forgotten what it wrote there.
//! - An unvouched voter votes only if the request names its present run, which the candidate learns from its
//!   pre-vote. So every other vote is younger than this run, and cannot predate a later term that the voter forgot.
//! - An unvouched voter follows only if the winner names its present run. An earlier run may have acknowledged
//!   entries in this very term.

use raft::{
    StateRole,
    eraftpb::{Message, MessageType},
};
use wire::RaftMessage;

use super::Raft;

pub(super) struct Vouching {
    vouched: bool,
    run: u64,
    /// The voters in a full roster.
    strength: usize,
    /// The last request for a vote that Raft was given.
    asker: Option<Asker>,
    poll: Poll,
}

struct Asker {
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
    pub fn new(vouched: bool, run: u64, strength: usize) -> Vouching {
        Vouching { vouched, run, strength, asker: None, poll: Poll::default() }
    }

    pub fn is_vouched(&self) -> bool {
        self.vouched
    }

    pub fn vouch(&mut self) {
        self.vouched = true;
    }

    /// An unvouched replica knows a leader only through a unanimous election, so an entry of that term is enough.
    pub fn is_due(&self, raft: &Raft) -> bool {
        !self.vouched && raft.leader_id != raft::INVALID_ID && raft.raft_log.last_term() == raft.term
    }

    /// A sole voter asks nobody, so `admit` cannot stop it from winning.
    pub fn may_campaign(&self, raft: &Raft) -> bool {
        self.vouched || self.has_full_roster(raft)
    }

    fn has_full_roster(&self, raft: &Raft) -> bool {
        raft.prs().conf().voters().ids().len() >= self.strength
    }

    pub fn won_unanimously(&self, term: u64) -> bool {
        self.poll.unanimous && self.poll.round == Some((term, MessageType::MsgRequestVoteResponse))
    }

    /// Decides what Raft may see of a message.
    pub fn admit(&mut self, raft: &Raft, envelope: &RaftMessage, message: Message) -> Verdict {
        use MessageType::*;
        match message.msg_type {
            MsgAppend | MsgHeartbeat | MsgTimeoutNow if !self.vouched && envelope.echo != Some(self.run) => {
                Verdict::Refuse
            }
            MsgRequestVote if !envelope.vouched && message.term <= raft.term => Verdict::Ignore,
            MsgRequestVote if !self.vouched && envelope.echo != Some(self.run) => Verdict::Ignore,
            MsgRequestVote => {
                self.asker = Some(Asker { term: message.term, replica: message.from, run: envelope.run });
                Verdict::Step(message)
            }
            MsgRequestVoteResponse if !message.reject => {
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

    fn count(&mut self, raft: &Raft, envelope: &RaftMessage, grant: Message) -> Verdict {
        let round = Some((grant.term, grant.msg_type));
        if self.poll.round != round {
            self.poll = Poll { round, ..Poll::default() };
        }
        let grants = &mut self.poll.grants;
        grants.retain(|(earlier, _)| earlier.from != grant.from);
        grants.push((grant.clone(), envelope.run));

        let agrees = |voter| voter == raft.id || grants.iter().any(|(grant, _)| grant.from == voter);
        self.poll.unanimous = raft.prs().conf().voters().ids().iter().all(agrees) && self.has_full_roster(raft);
        if self.poll.unanimous {
            Verdict::StepAll(self.poll.grants.iter().map(|(grant, _)| grant.clone()).collect())
        } else if self.vouched && envelope.vouched {
            Verdict::Step(grant)
        } else {
            Verdict::Ignore
        }
    }

    /// Adds what the receiver needs to apply the same rules.
    pub fn stamp(&self, message: &Message, envelope: &mut RaftMessage) {
        use MessageType::*;
        envelope.vouched = self.vouched;
        match message.msg_type {
            MsgRequestPreVoteResponse => envelope.run = Some(self.run),
            MsgRequestVote => (envelope.run, envelope.echo) = (Some(self.run), self.poll.run_of(message.to)),
            MsgRequestVoteResponse => {
                let asker =
                    self.asker.as_ref().filter(|asker| (asker.term, asker.replica) == (message.term, message.to));
                (envelope.run, envelope.echo) = (Some(self.run), asker.and_then(|asker| asker.run));
            }
            MsgAppend | MsgHeartbeat if self.won_unanimously(message.term) => {
                envelope.echo = self.poll.run_of(message.to);
            }
            _ => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use raft::{RaftState, eraftpb::HardState};

    use super::*;
    use crate::consensus::{Position, codec, tail::Tail};

    const STRENGTH: usize = 3;

    /// One run of one replica, which starts in term 1.
    struct Voter {
        raft: Raft,
        vouching: Vouching,
    }

    impl Voter {
        fn new(id: u64, voters: &[u64], vouched: bool, run: u64) -> Voter {
            let promise = HardState { term: 1, commit: 1, ..HardState::default() };
            let state = RaftState::new(promise, (voters.to_vec(), Vec::new()).into());
            let config = raft::Config { id, applied: 1, pre_vote: true, ..raft::Config::default() };
            let logger = slog::Logger::root(slog::Discard, slog::o!());
            let raft = Raft::new(&config, Tail::new(state, Position { index: 1, term: 1 }), &logger).unwrap();
            Voter { raft, vouching: Vouching::new(vouched, run, STRENGTH) }
        }

        fn campaign(&mut self) -> Vec<RaftMessage> {
            self.raft.step(Message { msg_type: MessageType::MsgHup, ..Message::default() }).unwrap();
            self.sent()
        }

        /// Takes the messages that are for it, and returns what it sends.
        fn hear(&mut self, envelopes: &[RaftMessage]) -> Vec<RaftMessage> {
            let id = self.raft.id;
            for envelope in envelopes.iter().filter(|envelope| envelope.to.0 == id) {
                match self.vouching.admit(&self.raft, envelope, codec::decode(envelope).unwrap()) {
                    Verdict::Step(message) => self.raft.step(message).unwrap(),
                    Verdict::StepAll(messages) => messages.into_iter().for_each(|it| self.raft.step(it).unwrap()),
                    Verdict::Ignore | Verdict::Refuse => {}
                }
            }
            self.sent()
        }

        fn sent(&mut self) -> Vec<RaftMessage> {
            let stamped = |message| {
                let mut envelope = codec::encode(&message);
                self.vouching.stamp(&message, &mut envelope);
                envelope
            };
            self.raft.msgs.drain(..).map(stamped).collect()
        }

        fn leads(&self) -> bool {
            self.raft.state == StateRole::Leader
        }
    }

    /// One round trip from the candidate to each of the others.
    fn canvass(candidate: &mut Voter, requests: &[RaftMessage], others: &mut [Voter]) -> Vec<RaftMessage> {
        let answers: Vec<_> = others.iter_mut().flat_map(|other| other.hear(requests)).collect();
        candidate.hear(&answers)
    }

    fn wins(mut candidate: Voter, others: &mut [Voter]) -> bool {
        let pre_votes = candidate.campaign();
        let votes = canvass(&mut candidate, &pre_votes, others);
        canvass(&mut candidate, &votes, others);
        candidate.leads()
    }

    #[test]
    fn an_unvouched_vote_counts_only_if_every_voter_agrees() {
        let voter = |id, vouched| Voter::new(id, &[1, 2, 3], vouched, id);
        assert!(wins(voter(1, true), &mut [voter(2, true)]));
        assert!(!wins(voter(1, true), &mut [voter(2, false)]));
        assert!(!wins(voter(1, false), &mut [voter(2, true)]));
        assert!(wins(voter(1, false), &mut [voter(2, false), voter(3, false)]));
    }

    #[test]
    fn a_voter_that_reboots_during_an_election_takes_no_part_in_it() {
        let voter = |id, vouched| Voter::new(id, &[1, 2, 3], vouched, id);
        let (mut candidate, mut others) = (voter(1, false), [voter(2, true), voter(3, true)]);
        let pre_votes = candidate.campaign();
        let votes = canvass(&mut candidate, &pre_votes, &mut others);
        canvass(&mut candidate, &votes, &mut others[..1]);

        // By now 2 and 3 may have committed entries in a later term, which an old copy of 3 would not know.
        canvass(&mut candidate, &votes, &mut [Voter::new(3, &[1, 2, 3], false, 33)]);
        assert!(!candidate.leads());
    }

    #[test]
    fn a_candidate_that_has_forgotten_a_term_cannot_win_it_again() {
        let voter = |id, vouched| Voter::new(id, &[1, 2, 3], vouched, id);
        let (mut first, mut others) = (voter(1, true), [voter(2, true), voter(3, true)]);
        let answer = |others: &mut [Voter], asked: &[RaftMessage]| -> Vec<RaftMessage> {
            others.iter_mut().flat_map(|other| other.hear(asked)).collect()
        };
        let pre_votes = answer(&mut others, &first.campaign());
        let votes = answer(&mut others, &first.hear(&pre_votes));
        first.hear(&votes);
        assert!(first.leads());

        // Its entries are still on their way when it comes back as it was. It would write others in their places.
        let mut again = Voter::new(1, &[1, 2, 3], false, 11);
        again.campaign();
        let requests = again.hear(&pre_votes);
        assert_eq!(again.raft.state, StateRole::Candidate);
        again.hear(&votes);
        assert!(!again.leads(), "it counted the votes that its earlier run was given");
        canvass(&mut again, &requests, &mut others);
        assert!(!again.leads(), "it was given the same votes again");
    }

    #[test]
    fn a_short_roster_is_never_unanimous() {
        let voter = |id, vouched| Voter::new(id, &[1, 2], vouched, id);
        assert!(wins(voter(1, true), &mut [voter(2, true)]));
        assert!(!wins(voter(1, true), &mut [voter(2, false)]));
        let founder = Voter::new(1, &[1], false, 1);
        assert!(!founder.vouching.may_campaign(&founder.raft));
    }
}
