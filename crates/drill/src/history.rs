//! One part's history, and its file, which grows while the part plays.
//!
//! **Invariant:** whatever is left of a file after a crash can be judged, and is never taken for a finished one.
//! A file is a heading and then records. Only its last record says that every call is in it.

use std::{
    fs::File,
    io::{Seek, Write},
    sync::{Arc, Mutex},
    time::SystemTime,
};

use anyhow::{Context, Result};
use ledger::Marker;
use serde::{Deserialize, Serialize};
use wire::Addr;

use crate::{
    audits::Audits,
    conduct::Occurrence,
    feed::Followed,
    fleet::{Packed, read_frame},
    load::Part,
    scenario::Source,
    site::Usage,
    watch::Entry,
};

pub struct Recording {
    pub heading: Heading,
    pub batches: Vec<Packed>,
    /// Whether every call of the part is in them.
    pub is_finished: bool,
}

#[derive(Serialize, Deserialize)]
pub struct Heading {
    pub source: Source,
    pub part: Part,
    pub start: SystemTime,
    pub nodes: Vec<Addr>,
    /// Only the first part watches the nodes and fires the events.
    pub watched: Option<Watched>,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Watched {
    /// The shards at the start.
    pub markers: Vec<Marker>,
    /// The reserve's at the start. A load that has had to begin again has drawn on it more than once.
    pub reserve_sequence: Option<u64>,
    pub log: Vec<Entry>,
    pub occurrences: Vec<Occurrence>,
    pub audits: Audits,
    pub consumers: Vec<Followed>,
    /// None if the nodes are not the drill's own.
    pub usage: Option<Usage>,
    /// In each second, if there was a scheduler.
    pub machines_off: Vec<usize>,
}

#[derive(Serialize, Deserialize)]
enum Record {
    /// A batch follows.
    Batch,
    /// What the first part has seen of the nodes since the last of these.
    Seen(Vec<Entry>),
    /// All that it has seen, in place of those.
    Watched(Box<Watched>),
    Finished,
}

pub struct HistoryFile {
    file: File,
    /// Keeps the records of two threads apart.
    turn: Mutex<()>,
}

impl HistoryFile {
    pub fn new(file: File) -> HistoryFile {
        HistoryFile { file, turn: Mutex::default() }
    }

    pub fn begin(&self, heading: &Heading) -> Result<()> {
        self.append(heading, None)
    }

    /// Returns once they are on the disk.
    pub fn add_batches(&self, batches: Vec<Packed>) -> Result<()> {
        batches.iter().try_for_each(|batch| self.append(&Record::Batch, Some(batch)))?;
        Ok(self.file.sync_data()?)
    }

    pub fn add_seen(&self, entries: Vec<Entry>) -> Result<()> {
        self.append(&Record::Seen(entries), None)
    }

    pub fn add_watched(&self, watched: Watched) -> Result<()> {
        self.append(&Record::Watched(Box::new(watched)), None)
    }

    pub fn finish(self) -> Result<()> {
        self.append(&Record::Finished, None)?;
        Ok(self.file.sync_data()?)
    }

    fn append(&self, record: &impl Serialize, batch: Option<&Packed>) -> Result<()> {
        let mut bytes = Vec::new();
        wire::encode(record, &mut bytes);
        batch.map(|batch| batch.write(&mut bytes)).transpose()?;
        let _turn = self.turn.lock().expect("a thread panicked while it held this lock");
        (&self.file).write_all(&bytes).context("cannot write the history")
    }
}

/// Reads a file up to its first record that is not whole.
pub fn read(file: File) -> Result<Recording> {
    let (length, file) = (file.metadata()?.len(), Arc::new(file));
    let heading = read_frame(&mut &*file).context("its part never began, or it is another kind of file")?;
    let mut recording = Recording { heading, batches: Vec::new(), is_finished: false };
    while let Ok(record) = read_frame(&mut &*file) {
        let watched = &mut recording.heading.watched;
        match record {
            Record::Batch => {
                let mut offset = (&*file).stream_position()?;
                let Some(batch) = Packed::locate(&file, &mut offset).ok().filter(|_| offset <= length) else { break };
                (&*file).seek(std::io::SeekFrom::Start(offset))?;
                recording.batches.push(batch);
            }
            Record::Seen(entries) => watched.iter_mut().for_each(|it| it.log.extend_from_slice(&entries)),
            Record::Watched(all) => *watched = Some(*all),
            Record::Finished => recording.is_finished = true,
        }
    }
    Ok(recording)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fleet::Batch;

    #[test]
    fn a_file_that_is_cut_anywhere_gives_its_whole_batches_and_is_unfinished() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let (history, mut ends) = (HistoryFile::new(file.reopen().unwrap()), Vec::new());
        let length = || file.as_file().metadata().unwrap().len();
        let source = Source { text: String::new(), scale: 1.0, seed: None, http: false, routed: false };
        let start = SystemTime::UNIX_EPOCH;
        history.begin(&Heading { source, part: Part::WHOLE, start, nodes: Vec::new(), watched: None }).unwrap();
        let begun = length();
        for lag in 0..3 {
            history.add_batches(vec![Packed::new(&Batch { lags: vec![lag], ..Batch::default() })]).unwrap();
            ends.push(length());
        }
        history.finish().unwrap();

        let whole = length();
        for kept in (0..=whole).rev() {
            file.as_file().set_len(kept).unwrap();
            let Ok(recording) = read(file.reopen().unwrap()) else {
                assert!(kept < begun);
                continue;
            };
            let lags = Vec::from_iter(recording.batches.iter().flat_map(|it| it.unpack().unwrap().lags));
            assert_eq!(lags, Vec::from_iter(0..ends.iter().filter(|&&end| end <= kept).count() as u32));
            assert_eq!(recording.is_finished, kept == whole);
        }
    }
}
