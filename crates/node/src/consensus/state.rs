//! What a replica remembers beside Raft's own state. The rules for each part are in the file that imports it.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use raft::eraftpb::Message;
use wire::{Addr, Crew, LatestBoot, PeerMessage, PostId, RaftMessage, ReplicaId, Scribe, Tip};

use super::tail::Position;

/// What a replica knows of its own boots and the other voters'.
#[derive(Clone, Default)]
pub(crate) struct Boots {
    /// Every boot that it has named or heard of, unless another of them supersedes that one.
    pub latest: Arc<[LatestBoot]>,
    pub flaw: Flaw,
}

/// What is known against a replica's disk, until it is next vouched for outright. The worst comes last.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Flaw {
    #[default]
    None,
    /// A boot has dropped a broken record from the end of the log. The disk remembers that, so it is not logged.
    BrokenLog,
    /// Another voter has shown it to be an old copy, so no operator can trust it.
    OldCopy,
}

pub(super) struct Timing {
    pub election_ticks: usize,
    pub last_term_with_leader: u64,
    /// The ticks since this leader last wrote to every member.
    pub silent_ticks: usize,
}

pub(super) struct Detector {
    /// The longest recent time between two messages from a leader.
    pub longest_gap: Duration,
    /// A pre-vote request that came while this replica still trusted its leader, and when. It is answered if that changes.
    pub early_request: Option<(Message, Duration)>,
    /// Ticks until this replica campaigns, once it has given up on this term's leader, or on this term's election.
    pub countdown: Option<(usize, u64)>,
    /// The last term in which this replica was a candidate beside a better one.
    pub outranked_in: u64,
    /// A rival with an equal log and a lower id, which asked for a pre-vote while this replica did, and the term that both want.
    pub lost_tie_to: Option<(u64, u64)>,
    /// The last term for which this replica gave way to such a rival.
    pub gave_way_for: u64,
    /// Whether this node is known to be slow, and so would make a poor leader.
    pub is_slow: bool,
    /// Whether this node already leads, or campaigns in, half of its groups.
    pub has_its_share: bool,
}

#[derive(Default)]
pub(super) struct Holdout {
    /// The replicas whose latest message was an unvouched pre-vote, and when that came.
    pub unvouched: Vec<(ReplicaId, Duration)>,
    /// Since when this replica has held out with no leader.
    pub since: Option<Duration>,
    /// Since when this leader has been refused by an unvouched voter that it is not replacing.
    pub unplaced_since: Option<Duration>,
    /// Before this time it does not step down for another attempt.
    pub next: Duration,
    /// Its commit index when it last won, and lacked a member of a crew.
    pub crew_lacked_at: Option<u64>,
    pub outvoted: Option<Outvoted>,
}

#[derive(Default)]
pub(super) struct Exemption {
    /// The last tick at which this replica knew a leader.
    pub led_at: Duration,
    /// When it last asked for the pages.
    pub read_at: Option<Duration>,
    /// When each of these scribes last showed a tip that this log covers.
    pub covered: Vec<(PostId, Duration)>,
}

/// A victory against a majority of rival logs.
pub(super) struct Outvoted {
    /// Where the winner's log ended, and those of the voters that it would concede to.
    pub own: Tip,
    pub rivals: BTreeMap<ReplicaId, Position>,
    pub is_in_doubt: bool,
}

/// Where a member's latest message came from and when, and how many entries that member had yet to apply.
pub(super) struct Heard {
    pub from: Addr,
    pub at: Duration,
    pub unapplied: u64,
}

/// A member that lacks some of the leader's entries: how far its synced log reaches, and since when it has not grown.
pub(super) struct Lagging {
    pub member: ReplicaId,
    pub matched: u64,
    pub since: Duration,
}

#[derive(Default)]
pub(super) struct Absences {
    pub known: Vec<Absence>,
    /// The members whose connections have broken since they last spoke.
    pub cut_off: Vec<ReplicaId>,
    /// The voters whose disks an operator has given up.
    pub given_up: Vec<ReplicaId>,
    /// Those that an operator has named as lost to this very replica.
    pub named: Vec<ReplicaId>,
    pub next_report: Duration,
}

/// A member had been silent for so long at that moment, which may be since before this node started.
pub(super) struct Absence {
    pub member: ReplicaId,
    pub silence: Duration,
    pub at: Duration,
}

/// Messages, and a Raft `Ready`, that wait for one log write to be synced.
pub(super) struct Unsynced {
    pub write: u64,
    pub ready: u64,
    pub messages: Vec<(ReplicaId, PeerMessage)>,
}

/// How far a survivor has come in leading alone. It has ended as soon as the replica does not lead, whatever this says.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Solitude {
    None,
    /// It has won a term with no vote, and needs its operator's word once more.
    Claimed,
    /// It stands for a quorum.
    Confirmed,
    /// It has stepped down since it has a majority again, and campaigns as soon as it may.
    Relieved,
    /// It has restarted.
    Resigning,
}

/// Whose acknowledgements a leader's commits need, if they are to do without the archive.
#[derive(Default)]
pub(super) enum Duty {
    #[default]
    EveryVoter,
    Crew(Crew),
    /// Every voter's again. The entry at `index` recalls the crews that marks up to this `number` have recorded.
    Recalled {
        number: u64,
        index: u64,
    },
}

/// Whether a leader has taken office, on an operator's word, without meeting a crew or its scribes.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum Bypass {
    #[default]
    None,
    /// The fence must record that, by this tip once it has been asked to.
    Owed(Option<Tip>),
    Recorded,
}

/// What a leader that lacks a voter needs beside a majority.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) enum Need {
    /// It follows plain Raft, since its shard stops for good.
    #[default]
    Nothing,
    /// An operator has overruled it. That [waives](super::waiver) the archive, and no voter that is kept.
    Waiver,
    Backing,
}

/// Whether a winner may write.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum Tenure {
    /// So it is at its victory too, but only until the end of that turn, unless its log is endorsed by then.
    #[default]
    InOffice,
    /// It only sends heartbeats, and its log to a successor.
    Withheld,
}

/// What the archive has said of a winner.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum ArchiveVote {
    #[default]
    None,
    /// The winner could only read the newest mark. That lets its first entry be committed, and does not back it.
    /// Any marks that it has stored in this term reach `acknowledged`.
    Read { acknowledged: u64 },
    /// It has stored marks, up to this entry.
    Stored { acknowledged: u64 },
}

impl ArchiveVote {
    pub fn acknowledged(self) -> u64 {
        match self {
            ArchiveVote::None => 0,
            ArchiveVote::Read { acknowledged } | ArchiveVote::Stored { acknowledged } => acknowledged,
        }
    }
}

/// What a leader has asked one scribe in its term, and has been shown.
#[derive(Default)]
pub(super) struct Contact {
    pub scribe: Scribe,
    pub is_promise_asked: bool,
    /// The latest few tips that it has been sent, and has not shown yet.
    pub sent: Vec<Tip>,
    pub asked_at: Duration,
    pub unanswered_since: Option<Duration>,
    /// The latest tip that the scribe has shown, of those that the leader's log covers.
    pub shown: Tip,
    /// The last entry of this term that the scribe has synced.
    pub taken: u64,
    /// Once it has promised a winner its term: whether that one's log covers its tip.
    pub endorses: Option<bool>,
    pub has_no_post: bool,
    pub resigns: bool,
}

/// What a candidate or a leader has gathered in one term. These states change apart from each other:
///
/// | state | from | to | when |
/// | --- | --- | --- | --- |
/// | [`Tenure`] | `InOffice` | `Withheld` | It has just won, and lacks an endorsement. |
/// | | `Withheld` | `InOffice` | Every voter endorses it, or a majority and the scribes or the archive. |
/// | [`ArchiveVote`] | any | `Read` | It may be an old copy, and the newest mark has nothing against it. |
/// | | `None` | `Stored` | Its first mark is stored. |
/// | [`Duty`] | any | `Crew` | Its own mark has recorded one. |
/// | | any | `Recalled` | It proposes a recall. |
/// | [`Bypass`] | `None` | `Owed` | It meets a crew or the scribes only on an operator's word. |
/// | | `Owed` | `Recorded`, `None` | The fence has that, or enough members have returned. |
#[derive(Default)]
pub(super) struct Backing {
    pub term: u64,
    pub duty: Duty,
    pub bypass: Bypass,
    /// Whether it leads alone or bypasses its scribes, and has won with a change of voters in its log that the fence has yet to record.
    pub inherits_change: bool,
    /// The voters whose nodes have refused it since they last spoke, and those of them that an operator lets it do without.
    pub refusers: Vec<ReplicaId>,
    pub excused: Vec<ReplicaId>,
    /// The members of any crew of this term that may be on the archive's record.
    pub recorded: Vec<ReplicaId>,
    pub tenure: Tenure,
    pub need: Need,
    /// Where its log ended when it won.
    pub won_with: Position,
    /// Whether each voter that has said where its own log ends endorses that.
    pub verdicts: Vec<(ReplicaId, bool)>,
    /// Where the logs end that are known to be rivals of its own.
    pub rivals: BTreeMap<ReplicaId, Position>,
    /// Where the logs end that are known to be a part of its own.
    pub log_ends: BTreeMap<ReplicaId, u64>,
    pub is_unopposed: bool,
    /// Whether it has a vote from a replica that is not vouched for outright.
    pub has_unsure_vote: bool,
    /// Whether the voters' endorsement does not count yet, since the newest log mark is still to be checked.
    pub awaits_check: bool,
    /// The voters that it sends its log to while it is withheld, so that one of them can win instead.
    pub successors: Vec<ReplicaId>,
    /// The last entry of this term that a majority has synced.
    pub on_quorum: u64,
    pub archive: ArchiveVote,
    pub contacts: Vec<Contact>,
    /// Whether a majority and all three scribes have endorsed it.
    pub has_scribes_vote: bool,
    /// Whether it has asked them for their promises so long ago that any that is in reach has answered.
    pub has_waited_for_scribes: bool,
    /// Whether two scribes, or every voter, have at some moment had all that it had committed. No operator's word counts after that.
    pub has_met_scribes: bool,
    /// An entry that waits for the last voter, and since when.
    pub late_since: Option<(u64, Duration)>,
    /// Whether the scribes have been quicker than the last voter, and so are asked at once.
    pub is_dictating: bool,
    /// The commit index as of its victory, or of the last check of its backing.
    pub granted: u64,
    /// The last entry that it has committed without backing.
    pub unbacked: u64,
}

/// Where a replica's snapshots end, with the digests that their files lack.
#[derive(Default)]
pub(super) struct SnapshotTips {
    pub saving: Tip,
    pub saved: Tip,
    pub awaited: Option<AwaitedEnd>,
}

/// The end of the snapshot whose last slice has come most lately.
#[derive(Clone, Copy)]
pub(super) struct AwaitedEnd {
    /// The sender's name for that copy, and its term.
    pub copy: u64,
    pub term: u64,
    pub end: Position,
    /// The same with its digest, once an append has named it.
    pub named: Option<Tip>,
}

/// The vote that a replica logs from when it begins to lead alone until it has resigned. To Raft it is a vote for some other replica,
/// so a folder of any format can hold it.
pub(super) const NO_VOTE: u64 = u64::MAX;

/// An append that came before the one that it follows.
pub(super) struct EarlyAppend {
    pub from: Addr,
    pub envelope: RaftMessage,
    pub boots: Vec<LatestBoot>,
}
