//! A folder in memory that is as unkind as the [`Folder`] contract allows, for tests and the simulator.

use std::{
    collections::BTreeMap,
    io,
    sync::{Arc, Mutex, MutexGuard},
};

use rand::{Rng, SeedableRng, rngs::SmallRng};

use crate::{
    File, Folder, Stamp, filler,
    folder::EIO,
    format::{self, Name, Record},
    segments::{Head, Segment},
};

/// A power cut keeps or loses each piece of this size on its own. Real sectors are larger, so tear less.
const PIECE_BYTES: usize = 64;

/// Clones share one folder.
#[derive(Clone, Default)]
pub struct Memory(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    names: BTreeMap<String, Inode>,
    synced_names: BTreeMap<String, Inode>,
    name_changes: Vec<NameChange>,
    /// How many more changes succeed.
    fuse: Option<u32>,
    attachment: u64,
    is_nearly_full: bool,
}

/// The name that went, and the name that came.
type NameChange = (Option<String>, Option<(String, Inode)>);

type Inode = Arc<Mutex<Contents>>;

#[derive(Clone, Default)]
struct Contents {
    synced: Vec<u8>,
    /// What a failed sync gave up on, and all that has been synced over it. It can be read until the power goes,
    /// but no later sync writes it: Linux marks such pages clean.
    cached: Vec<(usize, Vec<u8>)>,
    unsynced: Vec<(usize, Vec<u8>)>,
    /// The offsets of the blocks that give an error until they are written again.
    unreadable: Vec<usize>,
}

impl Contents {
    fn settle(&mut self) {
        for (offset, bytes) in self.unsynced.drain(..) {
            overwrite(&mut self.synced, offset, &bytes);
            if !self.cached.is_empty() {
                self.cached.push((offset, bytes));
            }
        }
    }

    /// Makes the disk hold just what a reader sees.
    fn flatten(&mut self) {
        self.unsynced.splice(..0, self.cached.drain(..));
        self.settle();
    }

    fn size(&self) -> u64 {
        self.layers().map(|(offset, bytes)| offset + bytes.len()).fold(0, usize::max) as u64
    }

    fn layers(&self) -> impl Iterator<Item = (usize, &Vec<u8>)> {
        [(0, &self.synced)].into_iter().chain(self.cached.iter().chain(&self.unsynced).map(|(at, bytes)| (*at, bytes)))
    }
}

fn overwrite(file: &mut Vec<u8>, offset: usize, bytes: &[u8]) {
    file.resize(file.len().max(offset + bytes.len()), 0);
    file[offset..offset + bytes.len()].copy_from_slice(bytes);
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("another thread panicked")
}

impl Memory {
    /// Opens a file, empty if there was none: what [`Disk::witness`](crate::Disk::witness) wants.
    pub fn open_or_create(&self, name: &str) -> MemoryFile {
        MemoryFile { folder: self.clone(), inode: lock(&self.0).names.entry(name.into()).or_default().clone() }
    }

    /// Keeps a random part of what was not synced, and loses the rest. Files that were open must not be used again.
    pub fn lose_power(&self, seed: u64) {
        let mut rng = SmallRng::seed_from_u64(seed);
        let kept = [0.0, 0.5, 0.9, 1.0][rng.random_range(0..4)];
        let mut state = lock(&self.0);
        let mut names = std::mem::take(&mut state.synced_names);
        for (went, came) in state.name_changes.drain(..).filter(|_| rng.random_bool(kept)) {
            if let Some(went) = went {
                names.remove(&went);
            }
            names.extend(came);
        }
        for inode in names.values() {
            let Contents { synced, cached, unsynced, .. } = &mut *lock(inode);
            cached.clear();
            for (offset, bytes) in unsynced.drain(..) {
                for (n, piece) in bytes.chunks(PIECE_BYTES).enumerate().filter(|_| rng.random_bool(kept)) {
                    overwrite(synced, offset + n * PIECE_BYTES, piece);
                }
            }
        }
        *state = State { synced_names: names.clone(), names, ..State::default() };
    }

    /// A power cut on a disk that destroys every block that it was writing, whatever that block held before.
    pub fn lose_power_and_blocks(&self) {
        for inode in lock(&self.0).names.values() {
            let Contents { synced, cached, unsynced, .. } = &mut *lock(inode);
            for (offset, bytes) in cached.drain(..).chain(unsynced.drain(..)) {
                let (start, end) = (offset - offset % MemoryFile::BLOCK_BYTES, offset + bytes.len());
                overwrite(synced, start, &vec![0; end.next_multiple_of(MemoryFile::BLOCK_BYTES) - start]);
            }
        }
        self.lose_power(0);
    }

    /// The same, on a disk that checks each block, and gives an error for one that was torn.
    pub fn lose_power_and_fail_blocks(&self) {
        for inode in lock(&self.0).names.values() {
            let Contents { cached, unsynced, unreadable, .. } = &mut *lock(inode);
            unreadable.extend(cached.iter().chain(&*unsynced).map(|(at, _)| at - at % MemoryFile::BLOCK_BYTES));
        }
        self.lose_power_and_blocks();
    }

    /// Says which attachment of the volume to a machine this is. The stamp of every file follows it.
    pub fn attach(&self, attachment: u64) {
        lock(&self.0).attachment = attachment;
    }

    /// A separate folder with the same files, as a snapshot of the volume would see them now. No stamp gives it away.
    pub fn copy(&self) -> Memory {
        let copy = |(name, inode): (&String, &Inode)| {
            let mut contents = lock(inode).clone();
            contents.flatten();
            (name.clone(), Arc::new(Mutex::new(contents)))
        };
        let names: BTreeMap<_, _> = lock(&self.0).names.iter().map(copy).collect();
        Memory(Arc::new(Mutex::new(State { synced_names: names.clone(), names, ..State::default() })))
    }

    /// The same, as `cp` or `mv` leaves it: no name and no byte has been synced.
    pub fn unsynced_copy(&self) -> Memory {
        let copy = self.copy();
        let State { names, synced_names, name_changes, .. } = &mut *lock(&copy.0);
        synced_names.clear();
        for (name, inode) in names {
            let Contents { synced, unsynced, .. } = &mut *lock(inode);
            unsynced.push((0, std::mem::take(synced)));
            name_changes.push((None, Some((name.clone(), inode.clone()))));
        }
        copy.clone()
    }

    /// Flips one bit of a file that has not been set aside, short of the filler or zeros at its end. Returns the file's name.
    pub fn flip_bit(&self, seed: u64) -> Option<String> {
        let mut rng = SmallRng::seed_from_u64(seed);
        let state = lock(&self.0);
        let files: Vec<_> = state.names.iter().filter(|(name, _)| !name.contains('/')).collect();
        let &(name, inode) = files.get(rng.random_range(0..files.len().max(1)))?;
        let mut contents = lock(inode);
        contents.flatten();
        let unused = match (Name::parse(name), format::words(&contents.synced)) {
            (Some(Name::Segment(_)), Some([_, _, _, _, salt])) => filler::of(salt, 0..contents.synced.len() as u64),
            _ => vec![0; contents.synced.len()],
        };
        let last = contents.synced.iter().zip(unused).rposition(|(&byte, unused)| byte != unused)?;
        contents.synced[rng.random_range(0..=last)] ^= 1 << rng.random_range(0..8);
        Some(name.clone())
    }

    /// Lets `harm` change the bytes of the log's last sync that has a whole record, if there is a log.
    pub fn harm_last_sync(&self, harm: impl FnOnce(&mut [u8])) {
        let Ok(head) = Head::read(self) else { return };
        for segment in head.segments().rev().filter_map(|number| Segment::open(self, head.disk, number).ok()) {
            let mut contents = lock(&segment.file.inode);
            contents.flatten();
            let records = Record::scan(segment.salt, &contents.synced);
            // What follows a missing record is left over from a torn write, whose sync never ended.
            let mut next = None;
            let first = crate::format::LABEL_BYTES.next_multiple_of(<Self as Folder>::File::BLOCK_BYTES);
            let records = records.take_while(|(offset, it)| {
                next.replace(it.number + 1).map_or(*offset <= first, |next| it.number == next)
            });
            let places = Vec::from_iter(records.map(|(offset, it)| (it.synced, offset, offset + it.size())));
            if let Some(last) = places.chunk_by(|a, b| a.0 == b.0).next_back() {
                return harm(&mut contents.synced[last[0].1..last[last.len() - 1].2]);
            }
        }
    }

    /// Lets this many more writes, syncs and changes of names succeed, and fails the rest: a crash at that very step,
    /// or a broken disk. `None` mends it, and so does a power cut.
    pub fn fail_after(&self, changes: Option<u32>) {
        lock(&self.0).fuse = changes;
    }

    /// Makes the folder say that its disk is nearly full, until the next power cut.
    pub fn set_nearly_full(&self) {
        lock(&self.0).is_nearly_full = true;
    }

    /// The size of all its files.
    pub fn bytes(&self) -> u64 {
        lock(&self.0).names.values().map(|inode| lock(inode).size()).sum()
    }

    fn change(&self) -> io::Result<MutexGuard<'_, State>> {
        let mut state = lock(&self.0);
        if let Some(left) = &mut state.fuse {
            *left = left.checked_sub(1).ok_or(io::ErrorKind::StorageFull)?;
        }
        Ok(state)
    }
}

impl Folder for Memory {
    type File = MemoryFile;

    fn list(&self) -> io::Result<Vec<String>> {
        let top = |name: &String| name.split_once('/').map_or(&name[..], |(subfolder, _)| subfolder).to_owned();
        let mut names: Vec<String> = lock(&self.0).names.keys().map(top).collect();
        names.dedup();
        Ok(names)
    }

    fn create(&self, name: &str) -> io::Result<MemoryFile> {
        let (mut state, inode) = (self.change()?, Inode::default());
        state.names.insert(name.into(), inode.clone());
        state.name_changes.push((None, Some((name.into(), inode.clone()))));
        Ok(MemoryFile { folder: self.clone(), inode })
    }

    fn open(&self, name: &str) -> io::Result<MemoryFile> {
        let inode = lock(&self.0).names.get(name).ok_or(io::ErrorKind::NotFound)?.clone();
        Ok(MemoryFile { folder: self.clone(), inode })
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let mut state = self.change()?;
        let inode = state.names.remove(from).ok_or(io::ErrorKind::NotFound)?;
        state.names.insert(to.into(), inode.clone());
        state.name_changes.push((Some(from.into()), Some((to.into(), inode))));
        Ok(())
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        let mut state = self.change()?;
        state.names.remove(name).ok_or(io::ErrorKind::NotFound)?;
        state.name_changes.push((Some(name.into()), None));
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        let mut state = self.change()?;
        state.synced_names = state.names.clone();
        state.name_changes.clear();
        Ok(())
    }

    fn is_nearly_full(&self) -> bool {
        lock(&self.0).is_nearly_full
    }
}

pub struct MemoryFile {
    folder: Memory,
    inode: Inode,
}

impl File for MemoryFile {
    const BLOCK_BYTES: usize = 64;

    fn size(&self) -> io::Result<u64> {
        Ok(lock(&self.inode).size())
    }

    fn read(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let (start, end) = (offset as usize, offset as usize + buffer.len());
        if !buffer.is_empty() && end as u64 > self.size()? {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        buffer.fill(0);
        let contents = lock(&self.inode);
        if contents.unreadable.iter().any(|&at| at < end && start < at + Self::BLOCK_BYTES) {
            return Err(io::Error::from_raw_os_error(EIO));
        }
        for (at, bytes) in contents.layers() {
            let (from, to) = (start.max(at), end.min(at + bytes.len()));
            if from < to {
                buffer[from - start..to - start].copy_from_slice(&bytes[from - at..to - at]);
            }
        }
        Ok(())
    }

    fn write(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        drop(self.folder.change()?);
        let (offset, Contents { unsynced, unreadable, .. }) = (offset as usize, &mut *lock(&self.inode));
        unreadable.retain(|at| !(offset..offset + bytes.len()).contains(at));
        // The witness is rewritten for ever and never synced.
        unsynced.pop_if(|(at, earlier)| *at == offset && earlier.len() == bytes.len());
        unsynced.push((offset, bytes.to_vec()));
        Ok(())
    }

    fn allocate(&self, size: u64) -> io::Result<()> {
        let end = self.size()?;
        self.write(end, &vec![0; (size - end) as usize])
    }

    fn sync(&self) -> io::Result<()> {
        let result = self.folder.change().map(drop);
        let contents = &mut *lock(&self.inode);
        match result {
            Ok(()) => contents.settle(),
            Err(_) => contents.cached.append(&mut contents.unsynced),
        }
        result
    }

    fn stamp(&self) -> io::Result<Stamp> {
        Ok([1, lock(&self.folder.0).attachment, 0, 0])
    }
}
