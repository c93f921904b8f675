//! A group's rosters, the bounds of a search, and the rules that can be left out.

/// A set of voters or of entries.
pub type Set = u32;

pub fn bit(i: u8) -> Set {
    1 << i
}

pub fn each(set: Set) -> impl Iterator<Item = u8> + Clone {
    (0..Set::BITS as u8 - set.leading_zeros() as u8).filter(move |&i| set & bit(i) != 0)
}

pub fn contains(set: Set, part: Set) -> bool {
    part & !set == 0
}

/// The voters before and after a change. They differ only in a joint roster.
#[derive(Clone, Copy)]
pub struct Roster(pub [Set; 2]);

impl Roster {
    pub fn voters(self) -> Set {
        self.0[0] | self.0[1]
    }

    pub fn is_quorum(self, set: Set) -> bool {
        self.0.iter().all(|half| 2 * (set & half).count_ones() > half.count_ones())
    }

    pub fn is_joint(self) -> bool {
        self.0[0] != self.0[1]
    }

    /// Whether these are a minority of each half. One of two is borne as well, since a quorum needs both.
    pub fn bears(self, harmed: Set) -> bool {
        self.0
            .iter()
            .all(|half| 2 * (harmed & half).count_ones() < half.count_ones() + u32::from(half.count_ones() == 2))
    }

    /// The bare majorities, and larger ones short of everybody.
    pub fn crews(self) -> impl Iterator<Item = Set> {
        (1..self.voters()).filter(move |&it| contains(self.0[0], it) && it != self.0[0] && self.is_quorum(it))
    }
}

/// One rule, left out or weakened.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Flaw {
    ArchiveTakesEarlierTerm,
    ArchiveIgnoresTip,
    CrewCommitsUnrecorded,
    ElectionIgnoresCrews,
    MarksIgnoreCrews,
    AnyMemberMeetsCrew,
    ElectionDropsCrews,
    CrewIsTakenFromAReading,
    CrewIsDroppedWithoutRecall,
    RecallIsAnEmptyEntry,
    RecallNeedsNoMember,
    DroppingMarkMayLackTheRecall,
    CrewOutlastsGrowth,
    RosterDropsRecordedMember,
    EndorsementIsNotSynced,
    ReadsAreAlike,
    RebuildIgnoresCrews,
    TwoScribesStandIn,
    OneScribeMeets,
    ElectionIgnoresScribes,
    MarksIgnoreScribes,
    CrewIgnoresScribes,
    RebuildIgnoresScribes,
    ScribeTakesEarlierTerm,
    ScribeTakesRivalTip,
    WinnerIgnoresScribesTip,
    EnlistmentCountsAtOnce,
    DismissalCountsAtOnce,
    DismissedScribesStandIn,
    ScribesChangeUnsettled,
    RenouncingDropsDismissal,
    RenouncingDropsRoster,
    AnyVoterDisownsItsLog,
    OverrulingStandsInForAnyVoter,
    OverruledMajorityElects,
    AnyLostDiskIsWaived,
    VanishedMemberMeetsCrew,
    DoubtNeedsNoReading,
    AnyShortRosterIsUnanimous,
    NewcomerNeedNotEndorse,
    GrowthLeavesNoNote,
    AnyBootMayGrow,
    NewcomerNeedNotHold,
}

#[derive(Clone)]
pub struct World {
    /// The group goes through these in turn.
    pub rosters: Vec<Roster>,
    /// Those that are harmed from the start.
    pub harmed: Set,
    /// Those whose harm may begin at any moment at which the fault model allows it.
    pub at_risk: Set,
    /// Whether it is a split's new group, which has no leader yet. Otherwise voter 0 leads.
    pub is_new: bool,
    /// The voter that an operator may rebuild from, and has rightly called sound.
    pub survivor: Option<u8>,
    /// The group enlists and dismisses each of these sets of scribes in turn, and may begin with the first enlisted.
    pub scribes: Vec<Set>,
    pub has_enlisted: bool,
    /// One of each set at most. It need not be in a harmed voter's zone.
    pub harmed_scribes: Set,
    /// Whether an operator may overrule any leader, and give up any harmed disk for that.
    pub may_overrule: bool,
    /// Whether any voter may reboot on its own folder.
    pub has_power_cuts: bool,
    /// Those whose folders may be copied at any moment, and put back at any later one.
    pub copied: Set,
    /// A roster with fewer takes no call.
    pub min_voters: u32,
    pub flaw: Option<Flaw>,
    pub campaigns: usize,
    pub entries: usize,
    pub marks: u8,
}

impl World {
    /// The group has each of these sets of voters in turn, with a joint roster in between.
    pub fn of(voters: &[Set], harmed: Set) -> World {
        let later = voters.windows(2).flat_map(|pair| [Roster([pair[0], pair[1]]), Roster([pair[1]; 2])]);
        let rosters = [Roster([voters[0]; 2])].into_iter().chain(later).collect();
        World {
            rosters,
            harmed,
            at_risk: 0,
            is_new: false,
            survivor: None,
            scribes: Vec::new(),
            has_enlisted: false,
            harmed_scribes: 0,
            may_overrule: false,
            has_power_cuts: false,
            copied: 0,
            min_voters: 0,
            flaw: None,
            campaigns: 4,
            entries: 14,
            marks: 8,
        }
    }

    /// A new cluster's first group, which grows from voter 0 by one voter at a time, with no joint roster.
    pub fn founded(voters: u32) -> World {
        let rosters = (1..=voters).map(|count| Roster([(1 << count) - 1; 2])).collect();
        World { rosters, min_voters: voters, ..World::of(&[1], 0) }
    }

    /// A restored shard, which serves from the first set of voters after its founder.
    pub fn restored(voters: &[Set]) -> World {
        World { min_voters: voters[0].count_ones(), ..World::of(&[&[1], voters].concat(), 0) }
    }

    pub fn with_copies_of(self, copied: Set) -> World {
        World { has_power_cuts: true, copied, ..self }
    }

    pub fn with_anyone_at_risk(self) -> World {
        World { at_risk: self.everyone(), ..self }
    }

    pub fn within(self, campaigns: usize, entries: usize, marks: u8) -> World {
        World { campaigns, entries, marks, ..self }
    }

    pub fn with_scribes(self, scribes: &[Set], has_enlisted: bool, harmed_scribes: Set) -> World {
        World { scribes: scribes.into(), has_enlisted, harmed_scribes, ..self }
    }

    pub fn overruled(self) -> World {
        World { may_overrule: true, ..self }
    }

    pub fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    pub fn everyone(&self) -> Set {
        self.rosters.iter().fold(0, |all, roster| all | roster.voters())
    }
}
