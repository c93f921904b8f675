//! A node's standard error, which may be a pipe that nobody reads or a file on a disk that hangs.
//!
//! **Invariant:** only one thread writes there, and no other waits for it, except briefly at the end. A line that finds the queue
//! full is dropped and counted, and the count is logged once the output has caught up.

use std::{
    backtrace::Backtrace,
    io::{self, Write, stderr},
    panic,
    sync::{
        OnceLock,
        atomic::{AtomicU64, Ordering::Relaxed},
        mpsc::{self, Receiver, SyncSender},
    },
    thread,
    time::{Duration, Instant},
};

/// About 2 MB of lines, which outlasts any burst that a working collector is slow to take.
const MAX_QUEUED_LINES: usize = 10_000;
/// How long a process that ends waits for its last lines.
const FLUSH_TIMEOUT: Duration = Duration::from_secs(1);

static QUEUE: OnceLock<SyncSender<Vec<u8>>> = OnceLock::new();
/// The lines that are queued or being written.
static UNWRITTEN: AtomicU64 = AtomicU64::new(0);
static DROPPED: AtomicU64 = AtomicU64::new(0);

/// Each write is one line. Until [`never_wait`] it goes straight out, as suits a command that also prints.
pub struct Stderr;

impl Write for Stderr {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let Some(queue) = QUEUE.get() else { return stderr().write_all(line).map(|()| line.len()) };
        UNWRITTEN.fetch_add(1, Relaxed);
        if queue.try_send(line.to_vec()).is_err() {
            UNWRITTEN.fetch_sub(1, Relaxed);
            DROPPED.fetch_add(1, Relaxed);
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Gives standard error a thread of its own. A panic goes there too, or its thread would hang while the others served on.
pub fn never_wait() -> io::Result<()> {
    let (queue, lines) = mpsc::sync_channel(MAX_QUEUED_LINES);
    thread::Builder::new().name("log".into()).spawn(move || write_lines(lines, stderr()))?;
    QUEUE.get_or_init(|| queue);
    panic::set_hook(Box::new(|panic| {
        let thread = thread::current();
        super::say(&format!("thread '{}' {panic}\n{}", thread.name().unwrap_or("unnamed"), Backtrace::capture()));
    }));
    Ok(())
}

fn write_lines(lines: Receiver<Vec<u8>>, mut output: impl Write) {
    for line in lines {
        if output.write_all(&line).is_err() {
            DROPPED.fetch_add(1, Relaxed);
        } else if UNWRITTEN.load(Relaxed) == 1
            && let lines @ 1.. = DROPPED.swap(0, Relaxed)
        {
            // It is an error so that every level of the log shows it.
            tracing::error!(event = "log_dropped", lines, "lines were dropped, since standard error did not take them");
        }
        UNWRITTEN.fetch_sub(1, Relaxed);
    }
}

/// Call it before the process ends.
pub fn flush() {
    let deadline = Instant::now() + FLUSH_TIMEOUT;
    while UNWRITTEN.load(Relaxed) > 0 && Instant::now() < deadline {
        thread::sleep(Duration::from_millis(1));
    }
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader};

    use super::*;

    #[test]
    fn every_line_is_written_or_counted() {
        let ((queue, lines), (collector, output)) = (mpsc::sync_channel(MAX_QUEUED_LINES), io::pipe().unwrap());
        QUEUE.set(queue).unwrap();
        super::super::Logs::PLAIN.start();
        (0..MAX_QUEUED_LINES + 7).for_each(|number| tracing::info!(number));
        thread::spawn(move || write_lines(lines, output));
        let notice = BufReader::new(collector).lines().nth(MAX_QUEUED_LINES).unwrap().unwrap();
        assert!(notice.contains("log_dropped") && notice.replace("\x1b[0m", "").ends_with("=7"), "{notice}");
    }
}
