//! The index's state. Each change creates an object with the next number, which the store refuses to all but one writer. So any
//! number of nodes may work on the index at once, and only waste their time.
//!
//! **Invariant:** whatever a change has replaced is deleted only once its writer has seen its state and its witness listed, as the newest. The newest is
//! never deleted, so a writer that has stalled, and reuses the number of a deleted state, deletes nothing.

use std::{collections::BTreeSet, num::NonZeroU64};

use ledger::FileId;
use object_store::path::Path;
use serde::{Deserialize, Serialize};

use super::{
    runs::Run,
    witness::{Listed, with_witness},
};
use crate::{Archive, Error, listings::await_listing, sealed};

/// The number is the version of the index's layout. A later one can keep its own states, and build its index beside this.
const STATES: &str = "index/states-1";
/// So many states are kept, so that one which has just been listed can still be read.
const KEPT_STATES: usize = 8;

#[derive(Clone, Serialize, Deserialize)]
pub struct State {
    /// Tells this index from one that was forgotten. It is 0 until the state has been stored.
    pub generation: u64,
    pub runs: Vec<Run>,
    /// Files up to this one may be lacking, if they are older than this generation. They are indexed from the highest down.
    pub unread: Option<FileId>,
    /// The files that could not be read when their turn came.
    pub lost: BTreeSet<FileId>,
}

/// It knows of no file.
impl Default for State {
    fn default() -> State {
        State { generation: 0, runs: Vec::new(), unread: Some(FileId(NonZeroU64::MAX)), lost: BTreeSet::new() }
    }
}

fn path(number: u64) -> Path {
    format!("{STATES}/{number:016x}").into()
}

impl Archive {
    /// The newest, with its number. One that is damaged or lost counts as the default.
    pub(super) async fn index_state(&self) -> Result<(u64, State), Error> {
        let mut missed = 0;
        loop {
            let number = self.list_witnessed(STATES).await?.either().pop().unwrap_or(0);
            // Had an indexer deleted it, a later one would be listed.
            if number == missed {
                return Ok((number, State::default()));
            }
            if let Some(bytes) = self.store.get(&path(number)).await? {
                return Ok((number, sealed::unseal(&path(number), &bytes).unwrap_or_default()));
            }
            missed = number;
        }
    }

    /// Makes a change to the newest state, unless `change` says that it no longer applies. If that surely is the newest state
    /// afterwards, it deletes the objects that the change has `replaced`. Returns whether the change was stored.
    pub(super) async fn change_index(
        &self,
        change: impl Fn(&mut State) -> bool,
        replaced: Vec<Path>,
    ) -> Result<bool, Error> {
        loop {
            let (number, mut state) = self.index_state().await?;
            if !change(&mut state) {
                return Ok(false);
            }
            if state.generation == 0 {
                state.generation = rand::random::<u64>() | 1;
            }
            let next = number + 1;
            let is_ours = self.store.create(&path(next), sealed::seal(&path(next), &state)).await?;
            self.add_witness(&path(next)).await?;
            let is_late = |listed: &Result<Listed, _>| {
                listed.as_ref().is_ok_and(|it| !it.has_both(next) && it.either().last() <= Some(&next))
            };
            let listed = await_listing(|| self.list_witnessed(STATES), is_late).await?;
            if is_ours {
                let numbers = listed.either();
                if listed.has_both(next) && numbers.last() == Some(&next) {
                    let old = numbers.iter().rev().skip(KEPT_STATES).flat_map(|&number| with_witness(path(number)));
                    self.store.delete_all(replaced.into_iter().chain(old).collect()).await?;
                }
                return Ok(true);
            }
        }
    }

    /// Starts the index afresh, unless that has been done since this state, one of whose runs is damaged.
    pub(super) async fn forget_index(&self, damaged: &State) -> Result<(u64, State), Error> {
        let forget = |state: &mut State| std::mem::take(state).generation == damaged.generation;
        self.change_index(forget, damaged.runs.iter().flat_map(Run::paths).collect()).await?;
        self.index_state().await
    }
}
