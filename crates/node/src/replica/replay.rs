//! Log replay at start-up: each shard applies the entries that its log says were committed.
//!
//! **Invariant:** a replica starts with every entry that it knew to be committed applied, and every other readable.
//!
//! Replay is most of the time that a restart takes, and a node that is silent for long is replaced. Shards share
//! nothing, so the driver may replay them in parallel, and the result does not depend on the order.

use std::collections::VecDeque;

use ledger::{HashSecret, Restore, Shard};
use wire::{Birth, Boot, Create, RaftEntry, Roster, Tip};

use crate::{
    consensus::{Boots, GENESIS, Position},
    env::wal::{Caveat, HardState, Saved},
    group::Change,
};

/// The node's files are inconsistent. The text says how.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct Damaged(pub String);

/// One replica, as the log left it.
pub(crate) struct Recovered {
    pub origin: Create,
    pub vouched_in: Boot,
    pub boots: Boots,
    pub caveat: Caveat,
    pub is_contradicted: bool,
    pub snapshot_tip: Tip,
    pub hard_state: HardState,
    pub entries: VecDeque<RaftEntry>,
    pub snapshot: Option<Saved>,
    pub loading: Loading,
}

/// How much of its snapshot has been read.
pub(crate) enum Loading {
    Unread,
    Partial(Box<Restore>),
    Whole(Box<Shard>),
}

impl Recovered {
    pub fn new(origin: Create) -> Recovered {
        let (vouched_in, hard_state, entries) = (origin.member.boot, HardState::default(), VecDeque::new());
        Recovered {
            origin,
            vouched_in,
            boots: Boots::default(),
            caveat: Caveat::None,
            is_contradicted: false,
            snapshot_tip: Tip::default(),
            hard_state,
            entries,
            snapshot: None,
            loading: Loading::Unread,
        }
    }
}

/// One replica's snapshot, and the entries after it.
pub struct Replay {
    pub(crate) recovered: Recovered,
    pub(crate) max_depth: u8,
    pub(crate) secret: HashSecret,
}

/// A replica that is ready to start.
pub struct CaughtUp {
    pub(crate) origin: Create,
    pub(crate) vouched_in: Boot,
    pub(crate) boots: Boots,
    pub(crate) caveat: Caveat,
    pub(crate) is_contradicted: bool,
    pub(crate) snapshot_tip: Tip,
    pub(crate) snapshot: Option<Saved>,
    pub(crate) hard_state: HardState,
    /// The log position of its snapshot, or of its creation if it has none. `roster` is as of this position.
    pub(crate) base: Position,
    pub(crate) roster: Roster,
    /// Every entry after `base`. The applied ones are kept for members that lag.
    pub(crate) entries: Vec<RaftEntry>,
    pub(crate) shard: Shard,
    pub(crate) applied: Position,
    pub(crate) commands: u64,
    /// The rosters among the applied entries, in order. Raft has not been told of them yet.
    pub(crate) later_rosters: Vec<Roster>,
}

impl Replay {
    pub fn entries(&self) -> usize {
        self.recovered.entries.len()
    }

    pub fn apply(self) -> Result<CaughtUp, Damaged> {
        let Recovered {
            origin,
            vouched_in,
            boots,
            caveat,
            is_contradicted,
            snapshot_tip,
            hard_state,
            entries,
            snapshot,
            loading,
        } = self.recovered;
        let damaged = |problem| Damaged(format!("replica {:?} has {problem}", origin.member.replica));
        let (mut shard, base, mut commands, roster) = match (&snapshot, loading) {
            (Some(Saved { end, .. }), Loading::Whole(shard)) => {
                (*shard, Position { index: end.index, term: end.term }, end.commands, end.roster.clone())
            }
            (Some(_), _) => return Err(damaged("an incomplete snapshot")),
            (None, _) => (
                empty_shard(&origin, self.max_depth, self.secret),
                birth_position(origin.birth),
                0,
                origin.roster.clone(),
            ),
        };
        let follows_on = entries.iter().zip(1..).all(|(entry, n)| entry.index.checked_sub(n) == Some(base.index));
        if !follows_on || hard_state.commit.saturating_sub(base.index) > entries.len() as u64 {
            return Err(damaged("a gap in its log"));
        }

        let (mut applied, mut later_rosters) = (base, Vec::new());
        for entry in &entries {
            // Uncommitted entries are decoded too, since an unreadable one could not be refused after start-up.
            let change = Change::of(entry).map_err(|_| damaged("an unreadable entry"))?;
            if entry.index > hard_state.commit {
                continue;
            }
            applied = Position { index: entry.index, term: entry.term };
            match change {
                Change::Nothing => {}
                Change::Roster(roster) => later_rosters.push(roster),
                Change::Batch(batch) => {
                    commands += batch.commands.len() as u64;
                    shard.apply_all(batch.at, batch.commands, drop);
                }
            }
        }
        let entries = entries.into();
        Ok(CaughtUp {
            origin,
            vouched_in,
            caveat,
            is_contradicted,
            snapshot_tip,
            boots,
            snapshot,
            hard_state,
            base,
            roster,
            entries,
            shard,
            applied,
            commands,
            later_rosters,
        })
    }
}

fn empty_shard(origin: &Create, max_depth: u8, secret: HashSecret) -> Shard {
    match origin.birth {
        Birth::Root => Shard::root(origin.group, max_depth, secret),
        Birth::Founded => Shard::root(origin.group, max_depth, secret).without_unclaimed_keys(),
        Birth::Split(handoff) => Shard::waiting(handoff, max_depth, secret),
        Birth::Blank { anchor, epoch } => Shard::blank(origin.group, anchor, epoch, max_depth, secret),
    }
}

pub(super) fn birth_position(birth: Birth) -> Position {
    if matches!(birth, Birth::Blank { .. }) { Position::default() } else { GENESIS }
}
