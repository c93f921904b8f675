//! Takes lines out of a file of events: those that a kill or a power cut has damaged, and those that a restore has withdrawn.
//!
//! The file is changed in place, since the shell and other consumers have it open. The caller holds its lock.
//!
//! **Invariant:** every line that is to stay is on the disk at all times, in the file or in `FILE.pennyrail-kept`. Whoever finds that appends it.

use std::{
    fs::{self, File},
    io::{self, BufRead, BufReader, BufWriter, Read, Seek, SeekFrom, Write},
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};

use http::parse;
use ledger::{AccountId, Key, Timestamp};
use serde::{Deserialize, de::IgnoredAny};

use super::durable;

/// How every event's line begins.
const EVENT_START: &[u8] = br#"{"id":""#;

/// The file is synced before each page, and the longest page is shorter than this. So a power cut damages nothing further from the end.
const MAX_UNSYNCED_BYTES: u64 = 32 << 20;

pub struct EventFile {
    pub path: PathBuf,
    pub reader: File,
    pub writer: File,
}

impl EventFile {
    /// Finishes an interrupted removal, and removes half an event at the end, which no stored cursor has passed.
    /// Any other unfinished line is kept, and ended.
    pub fn mend_end(&self) -> io::Result<()> {
        let (start, mut line) = self.unfinished_line()?;
        if !line.is_empty() {
            while line.pop_if(|byte| *byte == 0).is_some() {}
            let is_kept = line.contains(&0) || !is_half_an_event(&line);
            self.cut(start + if is_kept { line.len() as u64 } else { 0 })?;
            if is_kept {
                (&self.writer).write_all(b"\n")?;
            }
        }
        self.append_kept()
    }

    /// After a power cut, a file may have zeros in place of any blocks that were not synced. This removes them, with the events
    /// that they have cut short. No stored cursor has passed those. `length` is the file's before its end was mended.
    pub fn remove_zeros(&self, length: u64) -> io::Result<()> {
        let synced = length.saturating_sub(MAX_UNSYNCED_BYTES).min(self.reader.metadata()?.len());
        let Some(start) = self.find_line(self.line_start(synced)?, |line| line.contains(&0))? else { return Ok(()) };
        self.rewrite(start, |kept| self.lines(start)?.try_for_each(|line| keep_intact(&line?, kept)))
    }

    /// Where the first line starts that is an event whose account's key, era and date fit.
    pub fn find(&self, fits: impl Fn(Key, Option<u16>, Timestamp) -> bool) -> io::Result<Option<u64>> {
        self.find_line(0, |line| is_event(line, &fits))
    }

    /// Moves those events to [`withdrawn_path`](Self::withdrawn_path), and counts them.
    pub fn withdraw(&self, fits: impl Fn(Key, Option<u16>, Timestamp) -> bool) -> io::Result<u64> {
        let (Some(start), mut count) = (self.find(&fits)?, 0) else { return Ok(0) };
        self.rewrite(start, |kept| {
            let mut withdrawn = BufWriter::new(self.open_withdrawn()?);
            for line in self.lines(start)? {
                let line = line?;
                let is_withdrawn = is_event(&line, &fits);
                count += u64::from(is_withdrawn);
                write_line(&line, if is_withdrawn { &mut withdrawn } else { kept })?;
            }
            withdrawn.into_inner()?.sync_all()
        })?;
        Ok(count)
    }

    /// It may have the only trace of a lost payment, so it is mended like this file.
    fn open_withdrawn(&self) -> io::Result<File> {
        let writer = File::options().read(true).append(true).create(true).open(self.withdrawn_path())?;
        self.share_permissions(&writer)?;
        let file = EventFile { path: self.withdrawn_path(), reader: writer.try_clone()?, writer };
        file.mend_end()?;
        file.remove_zeros(0)?;
        Ok(file.writer)
    }

    fn find_line(&self, mut start: u64, is_wanted: impl Fn(&[u8]) -> bool) -> io::Result<Option<u64>> {
        for line in self.lines(start)? {
            let line = line?;
            if is_wanted(&line) {
                return Ok(Some(start));
            }
            start += line.len() as u64 + 1;
        }
        Ok(None)
    }

    pub fn withdrawn_path(&self) -> PathBuf {
        self.path.with_added_extension("withdrawn")
    }

    fn kept_path(&self) -> PathBuf {
        self.path.with_added_extension("pennyrail-kept")
    }

    /// Replaces all from `start` on by what `fill` writes. If that is interrupted, lines may be repeated.
    fn rewrite(&self, start: u64, fill: impl FnOnce(&mut BufWriter<File>) -> io::Result<()>) -> io::Result<()> {
        durable::replace(&self.kept_path(), |kept| self.share_permissions(kept.get_ref()).and_then(|()| fill(kept)))
            .map_err(|error| beside(&self.path, error))?;
        self.cut(start)?;
        self.append_kept()
    }

    fn append_kept(&self) -> io::Result<()> {
        let kept = self.kept_path();
        if !kept.exists() {
            return Ok(());
        }
        let lines = File::open(&kept)?;
        self.writer.sync_data()?;
        while io::copy(&mut (&lines).take(MAX_UNSYNCED_BYTES), &mut &self.writer)? > 0 {
            self.writer.sync_data()?;
        }
        fs::remove_file(&kept)?;
        durable::sync_name(&kept)
    }

    fn share_permissions(&self, other: &File) -> io::Result<()> {
        other.set_permissions(self.reader.metadata()?.permissions())
    }

    fn cut(&self, length: u64) -> io::Result<()> {
        // An append-only file refuses even a cut that changes nothing.
        if length < self.reader.metadata()?.len() {
            self.writer.set_len(length)?;
        }
        (&self.writer).seek(SeekFrom::End(0)).map(drop)
    }

    fn lines(&self, start: u64) -> io::Result<impl Iterator<Item = io::Result<Vec<u8>>>> {
        (&self.reader).seek(SeekFrom::Start(start))?;
        Ok(BufReader::new(&self.reader).split(b'\n'))
    }

    /// What follows the file's last line break, and where that starts.
    fn unfinished_line(&self) -> io::Result<(u64, Vec<u8>)> {
        let start = self.line_start(self.reader.metadata()?.len())?;
        Ok((start, self.lines(start)?.next().transpose()?.unwrap_or_default()))
    }

    /// The place after the last line break before `end`.
    fn line_start(&self, mut end: u64) -> io::Result<u64> {
        let mut block = [0; 4096];
        while end > 0 {
            let start = end.saturating_sub(block.len() as u64);
            let block = &mut block[..(end - start) as usize];
            self.reader.read_exact_at(block, start)?;
            if let Some(place) = block.iter().rposition(|&byte| byte == b'\n') {
                return Ok(start + place as u64 + 1);
            }
            end = start;
        }
        Ok(0)
    }
}

fn beside(path: &Path, error: io::Error) -> io::Error {
    let text =
        format!("lines must be taken out of {}, which needs another file in its folder: {error}", path.display());
    io::Error::new(error.kind(), text)
}

fn write_line(line: &[u8], out: &mut impl Write) -> io::Result<()> {
    out.write_all(&[line, b"\n"].concat())
}

/// Of a line with zeros, it keeps whole events, and a beginning that is no event's.
fn keep_intact(line: &[u8], kept: &mut impl Write) -> io::Result<()> {
    if !line.contains(&0) {
        return write_line(line, kept);
    }
    let pieces = line.split(|&byte| byte == 0).enumerate();
    pieces
        .filter(|&(place, piece)| (place == 0 || piece.starts_with(EVENT_START)) && !is_half_an_event(piece))
        .try_for_each(|(_, piece)| write_line(piece, kept))
}

fn is_half_an_event(line: &[u8]) -> bool {
    line.iter().zip(EVENT_START).all(|(one, other)| one == other) && serde_json::from_slice::<IgnoredAny>(line).is_err()
}

fn is_event(line: &[u8], fits: impl Fn(Key, Option<u16>, Timestamp) -> bool) -> bool {
    #[derive(Deserialize)]
    struct Event<'a> {
        account: &'a str,
        time: &'a str,
        era: Option<u16>,
    }
    let Ok(Event { account, time, era }) = serde_json::from_slice(line) else { return false };
    let event = account.parse::<AccountId>().ok().zip(parse::time("time", time).ok());
    event.is_some_and(|(account, date)| fits(account.key(), era, date))
}
