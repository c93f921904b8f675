//! Elections with unvouched voters, one message at a time.

use raft::{
    RaftState, StateRole,
    eraftpb::{HardState, Message, MessageType},
};
use wire::RaftMessage;

use crate::{
    consensus::{
        Position,
        assurance::Assurance,
        codec,
        tail::{Raft, Tail},
        vouching::{Verdict, Vouching},
    },
    env::wal::Caveat,
};

const STRENGTH: usize = 3;

/// One run of one replica, which starts in term 1.
struct Voter {
    raft: Raft,
    vouching: Vouching,
}

impl Voter {
    fn new(id: u64, voters: &[u64], vouched: bool, run: u64) -> Voter {
        let hard_state = HardState { term: 1, commit: 1, ..HardState::default() };
        let state = RaftState::new(hard_state, (voters.to_vec(), Vec::new()).into());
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
            let message = codec::decode(envelope).unwrap();
            let assurance = Assurance::decode(&message).unwrap();
            match self.vouching.admit(&self.raft, envelope, message, assurance) {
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
            self.vouching.stamp(&message, Caveat::None, &mut envelope);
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
