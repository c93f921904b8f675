//! The log without a thread: the event loop submits each write, with its sync, to an `io_uring`.
#![expect(unsafe_code, reason = "the kernel reads the buffer after the call has returned")]

use std::{
    io,
    os::fd::AsRawFd,
    sync::mpsc::Sender,
    time::{Duration, Instant},
};

use disk::{Chore, Directory, Log};
use io_uring::{IoUring, opcode, types::Fd};
use mio::{Interest, Registry, unix::SourceFd};

use crate::{net::source::Source, storage::writers::LogTask};

const BLOCK_BYTES: usize = 4096;

pub struct RingLog {
    ring: IoUring,
    log: Log<Directory>,
    chores: Sender<Chore<Directory>>,
    pub queued: Vec<LogTask>,
    /// The buffer that the kernel is writing, and how many of its bytes.
    in_flight: Option<(Vec<u8>, usize)>,
    next_sync: Instant,
}

impl RingLog {
    pub fn new(log: Log<Directory>, chores: Sender<Chore<Directory>>, registry: &Registry) -> io::Result<RingLog> {
        let ring = IoUring::new(4)?;
        registry.register(&mut SourceFd(&ring.as_raw_fd()), Source::Inbox.into(), Interest::READABLE)?;
        Ok(RingLog { ring, log, chores, queued: Vec::new(), in_flight: None, next_sync: Instant::now() })
    }

    pub fn next_pass(&self, now: Instant) -> Option<Duration> {
        (self.in_flight.is_none() && !self.queued.is_empty()).then(|| self.next_sync.saturating_duration_since(now))
    }

    pub fn reap(&mut self) -> io::Result<Option<u64>> {
        let Some(result) = self.ring.completion().next().map(|done| done.result()) else { return Ok(None) };
        if self.in_flight.take().map(|(_, length)| length as i32) != Some(result) {
            return Err(io::Error::from_raw_os_error(-result));
        }
        self.log.end_sync()
    }

    pub fn submit(&mut self, now: Instant) -> io::Result<()> {
        if self.in_flight.is_some() || now < self.next_sync {
            return Ok(());
        }
        for task in self.queued.drain(..) {
            match task {
                LogTask::Write(write) => self.log.append(&write),
                LogTask::Trim => self.log.trim(),
            }
        }
        self.log.chore().map(|chore| self.chores.send(chore));
        let Some((file, offset, blocks)) = self.log.begin_sync() else { return Ok(()) };
        let mut buffer = Vec::<u8>::with_capacity(BLOCK_BYTES + blocks.len());
        let start = buffer.as_ptr().addr().wrapping_neg() % BLOCK_BYTES;
        buffer.resize(start, 0);
        buffer.extend_from_slice(&blocks);
        let write = opcode::Write::new(Fd(file.as_raw_fd()), buffer[start..].as_ptr(), blocks.len() as u32);
        // SAFETY: the buffer and the file are kept until the completion is reaped.
        unsafe { self.ring.submission().push(&write.offset(offset).rw_flags(libc::RWF_DSYNC).build()) }
            .map_err(io::Error::other)?;
        self.in_flight = Some((buffer, blocks.len()));
        self.next_sync = now + Duration::from_micros(node::exp("SYNC", 500));
        self.ring.submit().map(drop)
    }
}
