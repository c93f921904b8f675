//! Opening a folder: deciding whether its files can be trusted, and beginning a run on them.
//!
//! | files | witness | the node starts as |
//! | --- | --- | --- |
//! | none | any | a new disk, which can only join |
//! | whole | agrees | itself, in the same [`Boot`]: it votes at once |
//! | whole | none, another disk's or boot's, or one from an earlier stay | itself, in a new [`Boot`]: its replicas are unvouched |
//! | whole | saw this boot sync what the files lack, or saw the disk leave their boot | a new disk; the files are set aside |
//! | damaged | any | a new disk; the files are set aside |
//!
//! A log that ends in a broken record counts as whole, since a power cut may do that to every disk at once. But if no witness
//! vouches for it, that record may have been acknowledged. **The head notes the record before the start drops it**, and every
//! start tells its reader, until all that was on the disk then has been vouched for or is gone.
//!
//! A crash at any step leaves a folder that this table still judges rightly. The head is the last file to be
//! made and names all that must be there, so a folder that is half made or half set aside counts as damaged.

use std::io;

use node::{Identity, SnapshotId};
use rand::{Rng, SeedableRng, rngs::SmallRng};
use wire::{Boot, DiskId};

use crate::{
    Error, Fault, File, Folder, Log, Sizes, Snapshots,
    durable::make_durable,
    format::Name,
    replay::replay,
    run::Run,
    segments::{Head, Segments},
    snapshots,
    witness::{BootEnd, WitnessState},
};

const REJECTED: &str = "rejected-";
const TRIAL: &str = "trial-write";

/// Whether a file of this name shows that a node has used the folder.
pub fn is_own_file(name: &str) -> bool {
    Name::parse(name).is_some() || name.starts_with(REJECTED)
}

pub struct Disk<F: Folder> {
    pub folder: F,
    /// A file outside the folder that outlives the process but not the machine's power. Empty if there was none.
    pub witness: Option<F::File>,
    pub sizes: Sizes,
}

/// Makes something of a disk's contents. The calls come in this order.
pub trait Reader {
    type Output;

    fn replay(&mut self, write: &[u8]) -> Result<(), Fault>;
    /// Says that a broken record has been dropped, which may have been acknowledged. That does not concern what was vouched
    /// for in the boot `since`, which began after that. Returns whether it concerns anything.
    fn note_broken_log(&mut self, since: Option<Boot>) -> bool;
    fn snapshots(&self) -> Vec<SnapshotId>;
    fn load(&mut self, id: SnapshotId, slice: &[u8]) -> Result<(), Fault>;
    fn finish(self, identity: Identity) -> Result<Self::Output, Fault>;
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Standing {
    /// The folder was empty.
    New,
    Vouched,
    Unvouched,
    /// The files were moved to the subfolder `place`, and the disk is new.
    SetAside {
        reason: String,
        place: String,
    },
}

pub struct Opened<F: Folder, T> {
    pub node: T,
    pub identity: Identity,
    pub standing: Standing,
    /// Whether anything on the disk may lack a broken record that this start, or an earlier one, has dropped.
    pub has_broken_log: bool,
    pub log: Log<F>,
    pub snapshots: Snapshots<F>,
}

/// A disk that has been judged, and the run about to begin on it.
struct Admitted {
    head: Head,
    run: Run,
    previous_boot: Option<BootEnd>,
    last_record: u64,
    snapshots: Vec<SnapshotId>,
}

impl Admitted {
    fn new_disk(rng: &mut SmallRng) -> Admitted {
        let head = Head::empty(DiskId(rng.random()));
        Admitted { head, run: unvouched_run(rng), previous_boot: None, last_record: 0, snapshots: Vec::new() }
    }

    fn identity(&self) -> Identity {
        Identity { disk: self.head.disk, boot: self.run.boot }
    }
}

fn unvouched_run(rng: &mut SmallRng) -> Run {
    let nonce = rng.random();
    Run { nonce, boot: Boot(rng.random()), after: nonce }
}

/// The node draws from the same entropy, and must not draw the same numbers.
fn rng(entropy: u64) -> SmallRng {
    SmallRng::seed_from_u64(entropy ^ u64::from_le_bytes(*b"the disk"))
}

impl<F: Folder> Disk<F> {
    /// Gives a folder that was never used its first write. Any witness is of an earlier folder, and is replaced.
    pub fn found_with(self, entropy: u64, first: impl FnOnce(Identity) -> Vec<u8>) -> Result<(), Error> {
        self.found_with_snapshots(entropy, Vec::new(), |identity, _| Ok(first(identity)))
    }

    /// The same, for a first write that names these snapshots. `first` must write them before it returns.
    pub fn found_with_snapshots(
        self,
        entropy: u64,
        snapshots: Vec<SnapshotId>,
        first: impl FnOnce(Identity, Snapshots<F>) -> io::Result<Vec<u8>>,
    ) -> Result<(), Error> {
        self.check_unused()?;
        let mut rng = rng(!entropy);
        let admitted = Admitted { snapshots, ..Admitted::new_disk(&mut rng) };
        let first = first(admitted.identity(), Snapshots::new(self.folder.clone(), admitted.head.disk))?;
        self.begin(&admitted, rng, Some(&first))?;
        Ok(())
    }

    /// Whether a founding, or the start of a run, has ever got to its end here.
    pub fn has_head(&self) -> io::Result<bool> {
        Ok(Name::list(&self.folder)?.iter().any(|name| matches!(name, Name::Head)))
    }

    /// Passes each write in the log to `each`, and says whether those are all that the folder has ever held, as far as it shows: nothing
    /// is damaged, or has been set aside. It writes nothing.
    pub fn read_whole_log(&self, each: impl FnMut(&[u8]) -> Result<(), Fault>) -> bool {
        let read = || -> Result<bool, Fault> {
            let (tail, _) = replay(&self.folder, &Head::read(&self.folder)?, each)?;
            Ok(!tail.is_broken && !self.folder.list()?.iter().any(|name| name.starts_with(REJECTED)))
        };
        read().unwrap_or(false)
    }

    /// Fails if a cluster could not be founded in the folder.
    pub fn check_unused(&self) -> Result<(), Error> {
        let is_used = self.folder.list()?.iter().any(|name| is_own_file(name));
        if is_used { Err(Error::Used) } else { Ok(()) }
    }

    /// The same, and it also tries a write of the size that founding needs. It is for a caller that has more to lose.
    pub fn check_foundable(&self) -> Result<(), Error> {
        self.check_unused()?;
        let file = self.folder.create(TRIAL)?;
        let written = file.write(0, &vec![1; 4 * self.sizes.first_segment_bytes as usize]).and_then(|()| file.sync());
        Ok(written.and(self.folder.remove(TRIAL))?)
    }

    /// Begins a run. If the files are rejected, a second reader is made and is given nothing.
    pub fn open_with<R: Reader>(self, entropy: u64, reader: impl Fn() -> R) -> Result<Opened<F, R::Output>, Error> {
        let mut rng = rng(entropy);
        let run = unvouched_run(&mut rng);
        let mut start_anew = |standing| {
            let admitted = Admitted::new_disk(&mut rng);
            let node = reader().finish(admitted.identity()).expect("recovery failed on an empty disk");
            (admitted, node, standing)
        };
        let (admitted, node, standing) = if Name::list(&self.folder)?.is_empty() {
            start_anew(Standing::New)
        } else {
            match self.admit(run, reader()) {
                Ok(admitted) => admitted,
                Err(Fault::Rejected(reason)) => start_anew(Standing::SetAside { reason, place: self.set_aside()? }),
                Err(Fault::Stop(error)) => return Err(error),
            }
        };
        let snapshots = Snapshots::new(self.folder.clone(), admitted.head.disk);
        let log = self.begin(&admitted, rng, None)?;
        let has_broken_log = admitted.head.broken_record.is_some();
        Ok(Opened { node, identity: admitted.identity(), standing, has_broken_log, log, snapshots })
    }

    fn admit<R: Reader>(&self, mut run: Run, mut reader: R) -> Result<(Admitted, R::Output, Standing), Fault> {
        let head = Head::read(&self.folder)?;
        let (tail, tail_bytes) = replay(&self.folder, &head, |write| reader.replay(write))?;
        let (mut standing, mut previous_boot) =
            (Standing::Unvouched, Some(BootEnd { boot: tail.run.boot, record: tail.record }));
        if let Some(witness_state) = self.witness_state()?
            && witness_state.vouches_for(&head, &tail)?
        {
            (run.boot, run.after, standing) = (tail.run.boot, witness_state.nonce, Standing::Vouched);
            previous_boot = witness_state.previous_boot;
        }
        let dropped = (tail.is_broken && standing == Standing::Unvouched).then_some(tail.record + 1);
        let unnoted = tail.is_of_an_earlier_version.then_some(tail.record);
        // The next run's mark takes the number of the record that was dropped. No checksum covers the note of it.
        let broken_record = dropped
            .or(head.broken_record.max(unnoted).map(|number| number.min(tail.record + 1)))
            .filter(|&number| reader.note_broken_log((tail.record >= number).then_some(tail.run.boot)));
        let needed = reader.snapshots();
        for &id in &needed {
            snapshots::read(&self.folder, head.disk, id, |slice| reader.load(id, slice))?;
        }
        let head = Head { last_segment: tail.segment, broken_record, ..head };
        let admitted = Admitted { head, run, previous_boot, last_record: tail.record, snapshots: needed };
        let node = reader.finish(admitted.identity())?;
        // The segments beyond the tail are about to be deleted, so the head must stop naming them.
        head.write(&self.folder)?;
        make_durable(&self.folder, &head, &admitted.snapshots)?;
        head.replace_last_segment(&self.folder, &tail_bytes)?;
        Ok((admitted, node, standing))
    }

    pub(crate) fn witness_state(&self) -> io::Result<Option<WitnessState>> {
        self.witness.as_ref().map_or(Ok(None), WitnessState::read)
    }

    fn begin(self, admitted: &Admitted, rng: SmallRng, first: Option<&[u8]>) -> io::Result<Log<F>> {
        let Admitted { head, run, previous_boot, last_record, ref snapshots } = *admitted;
        for name in Name::list(&self.folder)? {
            let needed = match name {
                Name::Head | Name::NewHead => true,
                Name::Segment(number) => head.segments().contains(&number),
                Name::Snapshot(id) => snapshots.contains(&id),
            };
            if !needed {
                self.folder.remove(&name.text())?;
            }
        }
        let segments = Segments::new(self.folder, head, rng);
        Log::begin(segments, self.sizes, self.witness, (head.disk, run, previous_boot), last_record, first)
    }

    /// Moves our files into a new subfolder, and returns its name.
    fn set_aside(&self) -> io::Result<String> {
        let taken = self.folder.list()?;
        let place = (1..).map(|n| format!("{REJECTED}{n}")).find(|place| !taken.contains(place));
        let place = place.expect("no name is free for the rejected files");
        for name in Name::list(&self.folder)? {
            self.folder.rename(&name.text(), &format!("{place}/{}", name.text()))?;
        }
        self.folder.sync()?;
        Ok(place)
    }
}
