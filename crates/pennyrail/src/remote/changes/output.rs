//! Standard output, as a log of events with one on each line.
//!
//! **Invariant:** no event is appended to half of another. A write is whole lines, and is short enough to be atomic in a pipe.
//! In a file a kill, a full disk or a power cut may still cut it short, so the file's end is mended before each page.

use std::{
    fs::{self, File},
    io::{self, BufWriter, ErrorKind, Seek, SeekFrom, Write},
    os::{
        fd::AsFd,
        unix::{
            fs::{FileExt, FileTypeExt},
            net::UnixStream,
        },
    },
};

use rustix::{
    event::{PollFd, PollFlags, Timespec, poll},
    fs::{FlockOperation, fcntl_lock},
    io::ioctl_fionread,
    ioctl::{Getter, Opcode, ioctl},
};
use serde::{Serialize, de::IgnoredAny};

/// Opens the file again, since a shell opens it only for writing.
const OWN_PATH: &str = "/proc/self/fd/1";

/// How every event's line begins.
const EVENT_START: &[u8] = br#"{"id":""#;

/// How often a pipe is checked for having been emptied, of which it gives no notice.
const DRAIN_INTERVAL: Timespec = Timespec { tv_sec: 0, tv_nsec: 2_000_000 };

pub struct Output {
    file: File,
    kind: Kind,
}

enum Kind {
    /// It has no reader if a more privileged parent opened it.
    File {
        reader: Option<File>,
    },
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
                // The shell may have just made the file, and has not synced its name.
                if let Ok(folder) = fs::read_link(OWN_PATH).and_then(|path| File::open(path.with_file_name(""))) {
                    folder.sync_all()?;
                }
                Kind::File { reader: File::open(OWN_PATH).ok() }
            }
            kind if kind.is_fifo() => Kind::Pipe,
            kind if kind.is_socket() => Kind::Socket(file.as_fd().try_clone_to_owned()?.into()),
            _ => Kind::Other,
        };
        Ok(Output { file, kind })
    }

    pub fn print(&self, events: &[impl Serialize]) -> io::Result<()> {
        let Kind::File { reader: Some(reader) } = &self.kind else { return self.write(events) };
        // Consumers of several prefixes may append to one file, and a write that is under way looks like one that was cut short.
        fcntl_lock(&self.file, FlockOperation::LockExclusive)?;
        self.mend(reader)?;
        self.write(events)?;
        Ok(fcntl_lock(&self.file, FlockOperation::Unlock)?)
    }

    /// Returns once all that was printed is on the disk, or has been read from the pipe. Only then may a cursor pass it.
    pub fn deliver(&self) -> io::Result<()> {
        match self.kind {
            Kind::File { .. } => self.file.sync_data(),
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

    /// Removes half an event, which no stored cursor has passed. Any other unfinished line is kept, and ended.
    fn mend(&self, reader: &File) -> io::Result<()> {
        let (start, line) = unfinished_line(reader)?;
        if line.is_empty() {
            Ok(())
        } else if is_half_an_event(&line) {
            self.file.set_len(start)?;
            (&self.file).seek(SeekFrom::End(0)).map(drop)
        } else {
            (&self.file).write_all(b"\n")
        }
    }
}

#[expect(unsafe_code, reason = "SIOCOUTQ has no safe binding")]
fn has_unread_output(socket: &File) -> io::Result<bool> {
    const SIOCOUTQ: Opcode = libc::TIOCOUTQ as Opcode;
    // SAFETY: this request only writes one int.
    Ok(unsafe { ioctl(socket, Getter::<SIOCOUTQ, libc::c_int>::new()) }? > 0)
}

/// What follows the file's last line break, and where that starts.
fn unfinished_line(file: &File) -> io::Result<(u64, Vec<u8>)> {
    let (end, mut length) = (file.metadata()?.len(), 1);
    loop {
        let mut tail = vec![0; length.min(end) as usize];
        file.read_exact_at(&mut tail, end.saturating_sub(length))?;
        let line = tail.rsplit(|&byte| byte == b'\n').next().unwrap_or_default();
        if (line.len() as u64) < length {
            return Ok((end - line.len() as u64, line.to_vec()));
        }
        length *= 2;
    }
}

/// After a power cut, a file may have zeros in place of its last bytes.
fn is_half_an_event(line: &[u8]) -> bool {
    let written = &line[..line.iter().rposition(|&byte| byte != 0).map_or(0, |last| last + 1)];
    written.iter().zip(EVENT_START).all(|(one, other)| one == other)
        && serde_json::from_slice::<IgnoredAny>(written).is_err()
}
