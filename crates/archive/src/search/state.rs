//! The index's state. Each change creates an object with the next number, which the store refuses to all but one writer. So any
//! number of nodes may work on the index at once, and only waste their time.
//!
//! **Invariant:** whatever a change has replaced is deleted only once its writer has seen its state listed as the newest. The newest is
//! never deleted, so a writer that has stalled, and reuses the number of a deleted state, deletes nothing.

use std::{collections::BTreeSet, num::NonZeroU64};

use ledger::FileId;
use object_store::path::Path;
use serde::{Deserialize, Serialize};

use super::runs::Run;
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
    /// The newest, with its number. One that is damaged counts as the default.
    pub(super) async fn index_state(&self) -> Result<(u64, State), Error> {
        loop {
            let Some(number) = self.state_numbers().await?.pop() else { return Ok((0, State::default())) };
            if let Some(bytes) = self.store.get(&path(number)).await? {
                return Ok((number, sealed::unseal(&path(number), &bytes).unwrap_or_default()));
            }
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
            let is_ours = self.store.create(&path(number + 1), sealed::seal(&path(number + 1), &state)).await?;
            let is_late = |listed: &Result<Vec<u64>, _>| listed.as_ref().is_ok_and(|it| it.last() <= Some(&number));
            let numbers = await_listing(|| self.state_numbers(), is_late).await?;
            if is_ours {
                if numbers.last() == Some(&(number + 1)) {
                    let old = numbers.iter().rev().skip(KEPT_STATES).map(|&number| path(number));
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

    /// In order.
    async fn state_numbers(&self) -> Result<Vec<u64>, Error> {
        let names = self.store.names(&STATES.into()).await?;
        let mut numbers = Vec::from_iter(names.iter().filter_map(|name| u64::from_str_radix(name, 16).ok()));
        numbers.sort_unstable();
        Ok(numbers)
    }
}
