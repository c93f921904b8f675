//! Snapshots, taken in small slices while the shard goes on applying commands.
//!
//! **Invariant:** the slices together give the shard exactly as it was when the last was cut. The store is copied
//! as a handoff copies it, but whole; the rest goes in the last slice with the shard's digest. That is small, but for a
//! giver's parcels and backlog. So a slice has no bound in bytes, and whoever sends one must be able to cut it up.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    Cursors, GroupId, HashSecret, Invalid, Orders, Prefix, Shard, Timelines,
    backup::BackupCopy,
    cut::Cuts,
    state::ShardState,
    store::{Batch, Copier, Deferral, Garbage, Store},
};

/// One snapshot under way, of one [`Shard`] value.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct CopyId(u64);

#[derive(Clone, Debug)]
pub struct Slice {
    pub contents: Bytes,
    pub last: bool,
}

#[derive(Serialize, Deserialize)]
struct Contents {
    batch: Batch,
    ending: Option<Ending>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Ending {
    state: ShardState,
    cursors: Cursors,
    cut: u64,
    is_outdated: bool,
    digest: u64,
    #[serde(skip)]
    appendix: Appendix,
}

types::extensible! {
    /// What format 6 has added to an ending. It follows the slice, unless all of it has its default.
    #[derive(Clone, Default, PartialEq)]
    pub(crate) struct Appendix {
        timelines: Timelines,
        orders: Orders,
        /// A giver's. Since format 7.
        deferral: Option<Deferral>,
    }
}

#[derive(Default)]
pub(crate) struct Copies {
    started: u64,
    pub running: BTreeMap<CopyId, Copier>,
    /// Those of them that are backups, each with the slices that have not been taken yet.
    pub backups: BTreeMap<CopyId, BackupCopy>,
}

impl Copies {
    pub fn copiers(&mut self) -> impl Iterator<Item = &mut Copier> {
        self.running.values_mut()
    }
}

impl Shard {
    /// The copy keeps changes in memory between slices, so it must be either driven to its end or cancelled.
    pub fn start_copy(&mut self) -> CopyId {
        self.copies.started += 1;
        let copy = CopyId(self.copies.started);
        self.copies.running.insert(copy, Copier::new(&self.store, Prefix::ROOT));
        copy
    }

    /// Holds the changes in this copy's next slice to about `bytes`, which must not be 0. The others follow in later slices.
    pub fn limit_next_slice(&mut self, copy: CopyId, bytes: usize) {
        if let Some(copier) = self.copies.running.get_mut(&copy) {
            copier.cut_backlog(bytes);
        }
    }

    /// What has changed among the records already copied, and up to `records` more. The last slice ends the copy.
    pub fn next_slice(&mut self, copy: CopyId, records: u32) -> Slice {
        let copier =
            self.copies.running.get_mut(&copy).expect("a slice was asked of a copy that has ended or been cancelled");
        let is_behind = copier.is_behind();
        let batch = copier.step(&self.store, records);
        let last = !is_behind && copier.has_walked_all();
        if last {
            self.cancel_copy(copy);
        }
        Slice { contents: self.encode_slice(batch, last), last }
    }

    /// A second shard with the same state.
    pub fn duplicate(&mut self) -> Shard {
        let (copy, mut restore) = (self.start_copy(), Restore::new(self.store.depth(), self.store.secret()));
        loop {
            let slice = self.next_slice(copy, 1 << 16);
            if let Some(shard) = restore.absorb(&slice.contents).expect("a shard cannot read its own slice") {
                return shard;
            }
        }
    }

    /// A batch may end a copy only if it brings that copy level with the store.
    pub(crate) fn encode_slice(&self, batch: Batch, ends: bool) -> Bytes {
        let ending = ends.then(|| Ending {
            state: self.state.clone(),
            cursors: self.cursors.clone(),
            cut: self.cuts.number,
            is_outdated: self.is_outdated,
            digest: self.digest(),
            appendix: Appendix::default(),
        });
        match ends.then(|| self.appendix()).flatten() {
            Some(appendix) => batch.encode_in(|batch| (Contents { batch, ending }, appendix)),
            None => batch.encode_in(|batch| Contents { batch, ending }),
        }
    }

    /// None while format 5 can hold the shard.
    pub(crate) fn appendix(&self) -> Option<Appendix> {
        let deferral = self.giving().and_then(|giving| giving.deferral().cloned());
        Some(Appendix { timelines: self.timelines.clone(), orders: self.orders.clone(), deferral })
            .filter(|appendix| *appendix != Appendix::default())
    }

    /// The changes that wait in memory for this copy's next slices.
    pub fn unsent_changes(&self, copy: CopyId) -> u64 {
        self.copies.running.get(&copy).map_or(0, |copier| copier.changes() as u64)
    }

    pub fn cancel_copy(&mut self, copy: CopyId) {
        self.copies.running.remove(&copy);
        self.copies.backups.remove(&copy);
    }
}

/// Rebuilds a shard from its slices.
pub struct Restore {
    store: Store,
    /// The endings of earlier cuts are passed over.
    cut: u64,
}

impl Restore {
    pub fn new(max_depth: u8, secret: HashSecret) -> Restore {
        Restore::at_cut(0, max_depth, secret)
    }

    /// For a backup's slices, which must include the ending of this cut.
    pub fn at_cut(cut: u64, max_depth: u8, secret: HashSecret) -> Restore {
        Restore { store: Store::new(max_depth, secret), cut }
    }

    /// The [size](Shard::size) of what it has taken so far.
    pub fn size(&self) -> u64 {
        self.store.counts().size()
    }

    pub fn into_garbage(self) -> Garbage {
        self.store.into_garbage()
    }

    /// Takes the next slice, and gives the shard after the last. After an error, start again with a new `Restore`.
    pub fn absorb(&mut self, contents: &[u8]) -> Result<Option<Shard>, Invalid> {
        let Some(ending) = absorb_slice(&mut self.store, contents, self.cut)? else { return Ok(None) };
        let mut shard = Shard::root(GroupId(0), 0, self.store.secret());
        std::mem::swap(&mut shard.store, &mut self.store);
        shard.adopt(ending)?;
        Ok(Some(shard))
    }
}

/// Gives the slice's ending, if it has that of this cut or a later one.
pub(crate) fn absorb_slice(store: &mut Store, slice: &[u8], cut: u64) -> Result<Option<Ending>, Invalid> {
    let unreadable = |_| Invalid("a snapshot slice could not be decoded");
    let (mut contents, rest): (Contents, _) = postcard::take_from_bytes(slice).map_err(unreadable)?;
    if let Some(ending) = contents.ending.as_mut().filter(|_| !rest.is_empty()) {
        ending.appendix = postcard::from_bytes(rest).map_err(unreadable)?;
    }
    store.absorb(Prefix::ROOT, &contents.batch)?;
    store.sweep();
    Ok(contents.ending.filter(|ending| ending.cut >= cut))
}

impl Shard {
    /// Becomes the shard that a copy ends with. It must have that copy's store.
    pub(crate) fn adopt(&mut self, ending: Ending) -> Result<(), Invalid> {
        let Ending { state, cursors, cut, is_outdated, digest, appendix: Appendix { timelines, orders, deferral } } =
            ending;
        (self.timelines, self.orders) = (timelines, orders);
        (self.state, self.cursors, self.cuts, self.is_outdated) = (state, cursors, Cuts::after(cut), is_outdated);
        if let Some((giving, deferral)) = self.state.giving_mut().zip(deferral) {
            giving.defer(deferral);
        }
        if self.digest() != digest {
            return Err(Invalid("snapshot digest mismatch"));
        }
        self.recount_unserved();
        self.adopt_present();
        Ok(())
    }
}
