//! Lets another thread apply a follower's entries, while the node goes on with its turns.
//!
//! A commit waits for a follower's log, and nobody waits for its shard. But applying is the longest work that a node has, so
//! every acknowledgement, request and answer of all its other replicas would wait behind that.
//!
//! **Invariant:** whoever reads a shard finds every entry applied that has been lent with it. There is no other way to the shard
//! than [`Deref`], which waits for the other thread or does its work. Applying is pure, so nothing but time depends on who does it.

use std::{
    cell::OnceCell,
    collections::VecDeque,
    ops::{Deref, DerefMut},
    sync::{Arc, Mutex, MutexGuard},
};

use ledger::{Applied, Refusal, Shard};
use wire::RaftEntry;

use super::{
    change::{Batch, Change},
    tally::Tally,
};

/// The driver's threads.
pub trait Appliers: Send {
    /// Whether entries of so many bytes are worth another thread's waking.
    fn wants(&self, bytes: usize) -> bool;

    /// Has some thread call [`Loan::apply`]. If none does, the node is only slower.
    fn lend(&mut self, loan: Arc<Loan>);
}

/// A shard that may be with another thread.
pub(crate) struct Lendable {
    home: OnceCell<Box<State>>,
    loan: Arc<Loan>,
    /// As of the last lending.
    copy_bytes: u64,
}

struct State {
    shard: Shard,
    /// Those that have been applied since the group began.
    commands: u64,
    tally: Tally,
}

#[derive(Default)]
pub struct Loan {
    /// None while it is at home. Whoever applies entries holds this lock.
    state: Mutex<Option<Box<State>>>,
    /// The entries that nobody has begun. None once all have been applied.
    entries: Mutex<Option<VecDeque<RaftEntry>>>,
}

impl Loan {
    pub fn apply(&self) {
        drop(self.finish());
    }

    fn finish(&self) -> MutexGuard<'_, Option<Box<State>>> {
        let mut guard = lock(&self.state);
        while let Some(state) = guard.as_mut()
            && let Some(entry) = self.next_entry()
        {
            match Change::of(&entry).expect("a committed entry could not be decoded") {
                Change::Batch(batch) => state.apply_as_follower(batch),
                Change::Nothing => {}
                Change::Roster(_) => unreachable!("a change of the roster was lent"),
            }
        }
        guard
    }

    fn next_entry(&self) -> Option<RaftEntry> {
        let mut entries = lock(&self.entries);
        entries.take_if(|entries| entries.is_empty());
        entries.as_mut()?.pop_front()
    }
}

impl State {
    fn apply(&mut self, batch: Batch, each: impl FnMut(Result<Applied, Refusal>)) {
        self.commands += batch.commands.len() as u64;
        self.tally.count(&batch);
        self.shard.apply_all(batch.at, batch.commands, each);
    }

    fn apply_as_follower(&mut self, batch: Batch) {
        self.tally.note_payees(&batch, &self.shard);
        self.apply(batch, drop);
    }
}

impl Lendable {
    /// The shard has applied so many commands.
    pub fn new(shard: Shard, commands: u64) -> Lendable {
        let state = Box::new(State { shard, commands, tally: Tally::default() });
        Lendable { home: state.into(), loan: Arc::default(), copy_bytes: 0 }
    }

    /// The entries are committed, follow those that it has had, and change no roster.
    pub fn lend(&mut self, entries: Vec<RaftEntry>, appliers: &mut dyn Appliers) {
        if let Some(state) = self.home.take() {
            self.copy_bytes = state.shard.copy_bytes();
            *lock(&self.loan.state) = Some(state);
        }
        let mut waiting = lock(&self.loan.entries);
        let is_under_way = waiting.is_some();
        waiting.get_or_insert_default().extend(entries);
        drop(waiting);
        if !is_under_way {
            appliers.lend(self.loan.clone());
        }
    }

    /// Whether reading it would take a wait. Work that every turn does should pass over such a shard.
    pub fn is_lent(&self) -> bool {
        self.home.get().is_none() && lock(&self.loan.entries).is_some()
    }

    /// Waits until it is not lent.
    #[track_caller]
    pub fn recall(&self) {
        self.state();
    }

    /// About [`Shard::copy_bytes`], with no wait.
    pub fn rough_copy_bytes(&self) -> u64 {
        self.home.get().map_or(self.copy_bytes, |state| state.shard.copy_bytes())
    }

    pub fn commands(&self) -> u64 {
        self.state().commands
    }

    pub fn apply_as_leader(&mut self, batch: Batch) -> Vec<Result<Applied, Refusal>> {
        let mut results = Vec::with_capacity(batch.commands.len());
        self.state_mut().apply(batch, |result| results.push(result));
        results
    }

    pub fn apply_as_follower(&mut self, batch: Batch) {
        self.state_mut().apply_as_follower(batch);
    }

    /// What has been applied since the last call.
    pub fn take_tally(&mut self) -> Tally {
        std::mem::take(&mut self.state_mut().tally)
    }

    pub fn into_shard(self) -> Shard {
        self.recall();
        self.home.into_inner().expect("a shard was still away after it had been recalled").shard
    }

    #[inline]
    #[track_caller]
    fn state(&self) -> &State {
        let caller = std::panic::Location::caller();
        self.home.get_or_init(|| {
            let (was_lent, began) = (lock(&self.loan.entries).is_some(), std::time::Instant::now());
            let state = self.loan.finish().take().expect("a shard is neither at home nor lent");
            if was_lent {
                let file = caller.file().trim_end_matches(".rs").trim_end_matches("/mod").rsplit('/').next().unwrap();
                xp::mark(43, xp::word(file), caller.line().into(), began.elapsed().as_micros() as u64);
            }
            state
        })
    }

    #[inline]
    #[track_caller]
    fn state_mut(&mut self) -> &mut State {
        self.recall();
        self.home.get_mut().expect("a shard was still away after it had been recalled")
    }
}

impl Deref for Lendable {
    type Target = Shard;

    #[inline]
    #[track_caller]
    fn deref(&self) -> &Shard {
        &self.state().shard
    }
}

impl DerefMut for Lendable {
    #[inline]
    #[track_caller]
    fn deref_mut(&mut self) -> &mut Shard {
        &mut self.state_mut().shard
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("a thread panicked while it applied an entry")
}
