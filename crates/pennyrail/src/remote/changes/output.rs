//! Standard output, as a log of events with one on each line.
//!
//! **Invariant:** no event is appended to half of another. A write is whole lines, and is short enough to be atomic in a pipe.
//! In a file a kill, a full disk or a power cut may still cut it short, so the file's end is mended before each page.

use std::{
    fs::{self, File},
    io::{self, BufWriter, ErrorKind, Write},
    os::{
        fd::AsFd,
        unix::{fs::FileTypeExt, net::UnixStream},
    },
};

use client::{ExactRewind, Rewind};
use http::changes;
use rustix::{
    event::{PollFd, PollFlags, Timespec, poll},
    fs::{FlockOperation, fcntl_lock},
    io::ioctl_fionread,
    ioctl::{Getter, Opcode, ioctl},
};
use serde::Serialize;

use super::event_file::EventFile;

/// Opens the file again, since a shell opens it only for writing.
const OWN_PATH: &str = "/proc/self/fd/1";

/// How often a pipe is checked for having been emptied, of which it gives no notice.
const DRAIN_INTERVAL: Timespec = Timespec { tv_sec: 0, tv_nsec: 2_000_000 };

pub struct Output {
    file: File,
    kind: Kind,
}

enum Kind {
    /// None if a more privileged parent opened it, so that it cannot be read.
    File(Option<EventFile>),
    Pipe,
    /// Node.js gives a child one where it promises a pipe.
    Socket(UnixStream),
    Other,
}

impl Output {
    pub fn standard() -> io::Result<Output> {
        let file = File::from(io::stdout().as_fd().try_clone_to_owned()?);
        let kind = match file.metadata()?.file_type() {
            kind if kind.is_file() => {
                let (path, writer) = (fs::read_link(OWN_PATH).unwrap_or_default(), file.try_clone()?);
                // The shell may have just made the file, and has not synced its name.
                if let Ok(folder) = File::open(path.with_file_name("")) {
                    folder.sync_all()?;
                }
                Kind::File(File::open(OWN_PATH).ok().map(|reader| EventFile { path, reader, writer }))
            }
            kind if kind.is_fifo() => Kind::Pipe,
            kind if kind.is_socket() => Kind::Socket(file.as_fd().try_clone_to_owned()?.into()),
            _ => Kind::Other,
        };
        let (length, output) = (file.metadata()?.len(), Output { file, kind });
        output.with_mended_file(|file| file.remove_zeros(length))?;
        Ok(output)
    }

    pub fn print(&self, events: &[impl Serialize]) -> io::Result<()> {
        // The sync bounds what a power cut can damage.
        let written = self.with_mended_file(|_| self.file.sync_data().and_then(|()| self.write(events)))?;
        written.map_or_else(|| self.write(events), Ok)
    }

    pub fn is_unreadable_file(&self) -> bool {
        matches!(self.kind, Kind::File(None))
    }

    /// Whether it is a file with events that the restored ledger may lack.
    pub fn has_events(&self, rewind: &Rewind) -> io::Result<bool> {
        Ok(self.with_mended_file(|file| file.find(|key, _, date| rewind.is_beyond_cut(key, date)))?.flatten().is_some())
    }

    /// What to take back. If dates are out of order and the file has events with no era, that is all of them.
    pub fn choose(&self, Rewind { exact, by_range, .. }: Rewind) -> io::Result<ExactRewind> {
        let lacks_era = |file: &EventFile| file.find(|key, era, date| era.is_none() && by_range.withdraws(key, date));
        if !by_range.is_to_the_beginning() || self.with_mended_file(lacks_era)?.flatten().is_none() {
            return Ok(exact);
        }
        let ranges = by_range.ranges.iter().map(|&(keys, _)| (keys, ledger::FeedTime::START)).collect();
        Ok(ExactRewind { ranges, cursor: by_range.cursor })
    }

    /// Takes back the events that it withdraws, if it is a file.
    pub fn withdraw(&self, rewind: &ExactRewind) -> io::Result<()> {
        eprintln!(
            "the events {} are withdrawn. Drop them from earlier files and wherever else they went, and close their days again",
            changes::withdrawn_by(rewind)
        );
        self.with_mended_file(|file| {
            let count = file.withdraw(|key, era, date| rewind.withdraws(key, era, date))?;
            eprintln!("{count} have moved to {}", file.withdrawn_path().display());
            Ok(())
        })
        .map(drop)
    }

    /// None unless the output is a file that can be read.
    fn with_mended_file<T>(&self, work: impl FnOnce(&EventFile) -> io::Result<T>) -> io::Result<Option<T>> {
        let Kind::File(Some(file)) = &self.kind else { return Ok(None) };
        // Consumers of several prefixes may append to one file, and a write that is under way looks like one that was cut short.
        fcntl_lock(&self.file, FlockOperation::LockExclusive)?;
        file.mend_end()?;
        let result = work(file)?;
        fcntl_lock(&self.file, FlockOperation::Unlock)?;
        Ok(Some(result))
    }

    /// Returns once all that was printed is on the disk, or has been read from the pipe. Only then may a cursor pass it.
    pub fn deliver(&self) -> io::Result<()> {
        match self.kind {
            Kind::File(_) => self.file.sync_data(),
            Kind::Pipe => self.drain(|pipe| Ok(ioctl_fionread(pipe)? > 0)),
            Kind::Socket(ref socket) => {
                self.drain(has_unread_output)?;
                // A reader that goes away empties the socket too, but leaves an error.
                socket.take_error()?.map_or(Ok(()), Err)
            }
            Kind::Other => Ok(()),
        }
    }

    fn write(&self, events: &[impl Serialize]) -> io::Result<()> {
        let mut out = BufWriter::with_capacity(libc::PIPE_BUF, &self.file);
        for event in events {
            let mut line = serde_json::to_vec(event)?;
            line.push(b'\n');
            out.write_all(&line)?;
        }
        out.flush()
    }

    fn drain(&self, has_unread: fn(&File) -> io::Result<bool>) -> io::Result<()> {
        let mut has_reader = true;
        while has_unread(&self.file)? {
            if !has_reader {
                return Err(ErrorKind::BrokenPipe.into());
            }
            has_reader = poll(&mut [PollFd::new(&self.file, PollFlags::empty())], Some(&DRAIN_INTERVAL))? == 0;
        }
        Ok(())
    }
}

#[expect(unsafe_code, reason = "SIOCOUTQ has no safe binding")]
fn has_unread_output(socket: &File) -> io::Result<bool> {
    const SIOCOUTQ: Opcode = libc::TIOCOUTQ as Opcode;
    // SAFETY: this request only writes one int.
    Ok(unsafe { ioctl(socket, Getter::<SIOCOUTQ, libc::c_int>::new()) }? > 0)
}
