//! Copies a prefix in small steps while it goes on changing. Handoffs and snapshots both use this.
//!
//! **Invariant:** the batches so far, followed by the backlog and what is [deferred](Deferral), rebuild exactly what the store now holds before
//! the copier's place. Each step extends that by walking on. Each change before the place, deletions included,
//! joins the backlog; a change at or after it needs nothing, as the walk will find its result.

use std::{
    collections::{BTreeSet, VecDeque},
    ops::ControlFlow,
};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{
    Bucket, Change, Deferral, PREFETCHED, Part, Place, Store, accounts::Base, deferral::Fate, footprint::RECORD_BYTES,
    run,
};
use crate::{Invalid, Key, Prefix, Terms};

/// The backlog is cut at this size, so that a copier that was left waiting makes many batches, not a huge one.
const BACKLOG_BYTES: usize = 2 << 20;
/// A record of history counts as this many accounts in the size of a step, since it is larger and costs more to index.
const RECORD_WEIGHT: u32 = 3;
/// Only openers, labels, and the longest terms and restrictions make a longer change.
const USUAL_CHANGE_BYTES: usize = 256;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Copier {
    prefix: Prefix,
    /// The first place not yet walked, if any is left.
    next: Option<Place>,
    /// The backlog's older pieces, each with its number of changes.
    overflow: VecDeque<(Bytes, usize)>,
    backlog: Vec<u8>,
    changes: usize,
    /// Format 6 has none, so a snapshot carries it beside the rest.
    #[serde(skip)]
    pub deferral: Option<Box<Deferral>>,
}

/// What is left of one step.
struct Room {
    records: u32,
    /// Whether a long change counts by its size.
    weighs: bool,
}

/// One item of a batch. A [run]'s own bytes follow its piece.
#[derive(Serialize, Deserialize)]
enum Piece {
    Change(Change),
    Accounts { key: Key, base: Base, first: u32, count: u32, total: u32 },
    Records { key: Key, first: u64, count: u32 },
}

/// Encoded [`Piece`]s, to be applied in order.
#[derive(Serialize, Deserialize)]
pub(crate) struct Batch {
    changes: Bytes,
    /// None while more of the backlog is to come, as the copy is then behind the store.
    check: Option<Check>,
}

impl Batch {
    /// Adds the files that it puts in catalogues.
    pub fn note_files(&self, files: &mut BTreeSet<crate::FileId>) -> Result<(), Invalid> {
        let (mut rest, mut changes) = (&self.changes[..], Vec::new());
        while !rest.is_empty() {
            let run = take_changes(Prefix::ROOT, &mut rest, &mut changes);
            files.extend(
                changes.drain(..).filter_map(|it| if let Change::Link(_, it) = it { Some(it.file) } else { None }),
            );
            rest = match run? {
                Some(Piece::Accounts { first, count, .. }) => run::skip_accounts(first, count, rest)?,
                Some(Piece::Records { count, .. }) => run::skip_records(count, rest)?,
                Some(Piece::Change(_)) | None => rest,
            };
        }
        Ok(())
    }

    /// Encodes a value that holds this batch and little else. A vector that had to grow would copy the batch again.
    pub fn encode_in<T: Serialize>(self, wrap: impl FnOnce(Batch) -> T) -> Bytes {
        let mut bytes = Vec::with_capacity(self.changes.len() + USUAL_CHANGE_BYTES);
        postcard::to_io(&wrap(self), &mut bytes).expect("a batch could not be encoded");
        bytes.into()
    }
}

/// What the source's own digests add up to, over the prefix's first `buckets`: those walked to their end.
#[derive(PartialEq, Serialize, Deserialize)]
struct Check {
    buckets: usize,
    digest: u64,
}

/// The last terms with a breakdown that one command has put in a backlog, after their key and position. All the credits of a
/// payment have the same, and eight copies would double the backlog.
#[derive(Default)]
struct Repeats<'a>(Option<(Key, u64, &'a Terms)>);

impl<'a> Repeats<'a> {
    fn shorten(&mut self, change: &'a Change) -> Change {
        match *change {
            Change::Terms(key, position, ref terms) if terms.breakdown.is_some() => match self.0 {
                Some((source, at, last)) if *last == **terms => return Change::SameTerms(key, position, source, at),
                _ => self.0 = Some((key, position, terms)),
            },
            // They may drop that record.
            Change::Header(..) | Change::Clear(_) => self.0 = None,
            _ => {}
        }
        change.clone()
    }
}

impl Copier {
    pub fn new(store: &Store, prefix: Prefix) -> Copier {
        let next = Some(Place { bucket: store.numbers(prefix).start, part: Part::Header });
        Copier { prefix, next, overflow: VecDeque::new(), backlog: Vec::new(), changes: 0, deferral: None }
    }

    pub fn has_walked_all(&self) -> bool {
        self.next.is_none()
    }

    /// Whether the next batch will be old backlog only.
    pub fn is_behind(&self) -> bool {
        !self.overflow.is_empty()
    }

    /// Changes in the backlog.
    pub fn changes(&self) -> usize {
        let deferred = self.deferral.as_deref().map_or(0, Deferral::changes);
        self.changes + deferred + self.overflow.iter().map(|(_, changes)| changes).sum::<usize>()
    }

    /// Adds what has been deferred to the backlog. It must come before each step.
    pub fn catch_up(&mut self, store: &Store) {
        if let Some(deferral) = self.deferral.as_deref_mut().map(std::mem::take) {
            deferral.catch_up(store).for_each(|change| self.push(change));
        }
    }

    /// Ends the next batch at the first change that brings its backlog to `bytes`. The rest waits for later steps.
    pub fn cut_backlog(&mut self, bytes: usize) {
        if self.overflow.is_empty() && self.backlog.len() > bytes {
            self.close_piece();
        }
        let Some((piece, changes)) = self.overflow.front_mut().filter(|(piece, _)| piece.len() > bytes) else { return };
        let (mut rest, mut taken) = (&piece[..], 0);
        while piece.len() - rest.len() < bytes {
            rest = postcard::take_from_bytes::<Piece>(rest).expect("a copier's backlog could not be decoded").1;
            taken += 1;
        }
        if !rest.is_empty() {
            let head = piece.split_to(piece.len() - rest.len());
            *changes -= taken;
            self.overflow.push_front((head, taken));
        }
    }

    fn close_piece(&mut self) {
        self.overflow.push_back((std::mem::take(&mut self.backlog).into(), std::mem::take(&mut self.changes)));
    }

    /// The backlog, and then up to `records` more of the walk. A long change counts as several.
    pub fn step(&mut self, store: &Store, records: u32) -> Batch {
        self.take_step(store, Room { records, weighs: true }, None)
    }

    /// Likewise for a parcel, where each change counts as one: replicas of every version must pack the same.
    /// With `sound`, the step patches an earlier copy of a frozen prefix: it replaces every bucket but those.
    pub fn step_over(&mut self, store: &Store, records: u32, sound: Option<&BTreeSet<u32>>) -> Batch {
        self.take_step(store, Room { records, weighs: false }, sound)
    }

    fn take_step(&mut self, store: &Store, mut room: Room, sound: Option<&BTreeSet<u32>>) -> Batch {
        assert!(self.deferral.iter().all(|it| **it == Deferral::default()), "a copier steps before it has caught up");
        if let Some((changes, _)) = self.overflow.pop_front() {
            return Batch { changes, check: None };
        }
        let numbers = store.numbers(self.prefix);
        while let Some(Place { bucket, part }) = self.next {
            let is_sound = sound.is_some_and(|sound| sound.contains(&(bucket as u32)));
            if sound.is_some() && !is_sound && part == Part::Header {
                self.write(&Piece::Change(Change::Clear(store.prefix_of(store.key(bucket)))));
            }
            if let Some(contents) = store.shelves.bucket(bucket).filter(|_| !is_sound)
                && let ControlFlow::Break(part) = self.walk(contents, store.key(bucket), part, &mut room)
            {
                self.next = Some(Place { bucket, part });
                break;
            }
            self.next = (bucket + 1 < numbers.end).then_some(Place { bucket: bucket + 1, part: Part::Header });
        }
        self.changes = 0;
        let walked = self.next.map_or(numbers.end, |next| next.bucket) - numbers.start;
        Batch { changes: std::mem::take(&mut self.backlog).into(), check: store.check(self.prefix, walked) }
    }

    /// Copies a bucket from one place on. If `room` runs out first, it breaks with the first place not copied.
    fn walk(&mut self, bucket: &Bucket, key: Key, from: Part, room: &mut Room) -> ControlFlow<Part> {
        self.walk_changes(bucket.head(key, from), room)?;
        let (total, positions) = (bucket.accounts.len() as u32, bucket.history.positions());
        let (slot, position) = match from {
            Part::Header | Part::Dates(_) | Part::Link(_) | Part::Supply(_) => (0, positions.start),
            Part::Account(slot) => (slot, positions.start),
            Part::Record(position) => (total, position.clamp(positions.start, positions.end)),
            Part::Terms(_)
            | Part::Restrictions(_)
            | Part::Outbox(..)
            | Part::Openers
            | Part::Labels(_)
            | Part::Fingerprint(_) => (total, positions.end),
        };

        let count = (total - slot).min(room.records);
        if count > 0 {
            self.write(&Piece::Accounts { key, base: bucket.accounts.base(), first: slot, count, total });
            bucket.accounts.copy(slot..slot + count, &mut self.backlog);
            room.records -= count;
        }
        if slot + count < total {
            return ControlFlow::Break(Part::Account(slot + count));
        }

        let count = (positions.end - position).min(room.records.div_ceil(RECORD_WEIGHT).into()) as u32;
        let end = position + u64::from(count);
        if count > 0 {
            self.write(&Piece::Records { key, first: position, count });
            bucket.history.copy(position..end, &mut self.backlog);
            room.records = room.records.saturating_sub(count.saturating_mul(RECORD_WEIGHT));
        }
        if end < positions.end {
            return ControlFlow::Break(Part::Record(end));
        }
        self.walk_changes(bucket.tail(key, from), room)
    }

    fn walk_changes(&mut self, changes: impl Iterator<Item = (Part, Change)>, room: &mut Room) -> ControlFlow<Part> {
        for (part, change) in changes {
            let Some(left) = room.records.checked_sub(1) else { return ControlFlow::Break(part) };
            let before = self.backlog.len();
            self.write(&Piece::Change(change));
            let bytes = self.backlog.len() - before;
            let more = if room.weighs && bytes > USUAL_CHANGE_BYTES { bytes / RECORD_BYTES } else { 0 };
            room.records = left.saturating_sub(more as u32);
        }
        ControlFlow::Continue(())
    }

    fn observe<'a>(&mut self, store: &Store, place: Place, change: &'a Change, repeats: &mut Repeats<'a>) {
        if !store.numbers(self.prefix).contains(&place.bucket) {
            return;
        }
        let is_walked = match (change, &mut self.next) {
            (_, None) => true,
            (Change::Clear(prefix), Some(next)) => {
                // Slots and positions mean nothing in a bucket that has been emptied, so walk it afresh.
                if store.numbers(*prefix).contains(&next.bucket) {
                    next.part = Part::Header;
                }
                true
            }
            (_, Some(next)) => place < *next,
        };
        if !is_walked {
            return;
        }
        if let Fate::Copied(account) = self.deferral.as_mut().map_or(Fate::Copied(None), |it| it.observe(change)) {
            account.into_iter().for_each(|account| self.push(Change::Account(account)));
            self.push(repeats.shorten(change));
        }
    }

    #[inline(always)]
    fn push(&mut self, change: Change) {
        self.write(&Piece::Change(change));
        self.changes += 1;
        if self.backlog.len() >= BACKLOG_BYTES {
            self.close_piece();
        }
    }

    fn write(&mut self, piece: &Piece) {
        // A slice is much quicker to write to than a vector.
        match postcard::to_slice(piece, &mut [0; USUAL_CHANGE_BYTES]) {
            Ok(bytes) => self.backlog.extend_from_slice(bytes),
            Err(_) => self.backlog.extend(postcard::to_stdvec(piece).expect("a piece could not be encoded")),
        }
    }
}

impl Store {
    /// Notes the changes in the buckets that these copiers have reached. It must be called after any of them has begun or stepped,
    /// before the next change.
    pub fn watch<'a>(&mut self, copiers: impl IntoIterator<Item = &'a mut Copier>) {
        let reached = copiers.into_iter().map(|copier| {
            let numbers = self.numbers(copier.prefix);
            numbers.start..copier.next.map_or(numbers.end, |next| next.bucket + 1)
        });
        self.watched = reached.reduce(|a, b| a.start.min(b.start)..a.end.max(b.end)).unwrap_or_default();
    }

    /// Tells the copiers what has changed. It must be called after any change, before any of them steps.
    pub fn publish<'a>(&mut self, copiers: impl IntoIterator<Item = &'a mut Copier>) {
        if !self.changed.is_empty() {
            for copier in copiers {
                let repeats = &mut Repeats::default();
                self.changed.iter().for_each(|(place, change)| copier.observe(self, *place, change, repeats));
            }
            self.changed.clear();
        }
    }

    /// Applies a batch of a copy of `prefix`, and says whether the copy is now known to be whole.
    /// Whatever is wrong with the batch, it changes nothing outside the prefix.
    pub fn absorb(&mut self, prefix: Prefix, batch: &Batch) -> Result<bool, Invalid> {
        let (mut rest, mut changes) = (&batch.changes[..], Vec::new());
        while !rest.is_empty() {
            // The changes before a bad piece are made all the same, since every replica must be left in the same state.
            let run = take_changes(prefix, &mut rest, &mut changes);
            self.apply_all(&changes)?;
            changes.clear();
            rest = match run? {
                Some(Piece::Accounts { key, base, first, count, total }) => {
                    self.absorb_accounts(key, base, [first, count, total], rest)?
                }
                Some(Piece::Records { key, first, count }) => self.absorb_records(key, first, count, rest)?,
                Some(Piece::Change(_)) | None => rest,
            };
        }
        let Some(check) = &batch.check else { return Ok(false) };
        if self.check(prefix, check.buckets).as_ref() != Some(check) {
            return Err(Invalid("copy digest mismatch"));
        }
        Ok(check.buckets == self.numbers(prefix).len())
    }

    /// The number and the digest of each of the prefix's buckets.
    pub fn bucket_digests(&self, prefix: Prefix) -> impl Iterator<Item = (u32, u64)> {
        self.numbers(prefix).map(|number| (number as u32, self.shelves.get(number).map_or(0, |it| it.digest.0)))
    }

    fn check(&self, prefix: Prefix, buckets: usize) -> Option<Check> {
        let numbers = self.numbers(prefix);
        let digest = || self.shelves.digest(numbers.start..numbers.start + buckets);
        (buckets <= numbers.len()).then(|| Check { buckets, digest: digest() })
    }
}

/// Takes pieces off the front of `bytes`, until it has enough changes to prefetch or it meets a run, whose piece it returns.
fn take_changes(prefix: Prefix, bytes: &mut &[u8], changes: &mut Vec<Change>) -> Result<Option<Piece>, Invalid> {
    while !bytes.is_empty() && changes.len() < PREFETCHED {
        let piece: Piece;
        (piece, *bytes) =
            postcard::take_from_bytes(bytes).map_err(|_| Invalid("a change in a copy could not be decoded"))?;
        let is_inside = match piece {
            Piece::Change(Change::Clear(cleared)) => prefix.covers(cleared),
            Piece::Change(ref change) => prefix.contains(change.key()),
            Piece::Accounts { key, .. } | Piece::Records { key, .. } => prefix.contains(key),
        };
        match piece {
            _ if !is_inside => return Err(Invalid("a copy has a change outside its prefix")),
            Piece::Change(change) => changes.push(change),
            run => return Ok(Some(run)),
        }
    }
    Ok(None)
}
