//! Reads the clock of the machine that keeps a bucket or a folder.

use std::{
    fs::File,
    io,
    ops::RangeInclusive,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    thread,
    time::{Duration, SystemTime},
};

use ledger::Timestamp;
use object_store::client::HttpResponse;
use rustix::fs::{Timespec, Timestamps, UTIME_NOW, futimens};

/// The least and the most that a clock has shown. Stores round their times down.
pub(crate) type Shown = RangeInclusive<Timestamp>;

const SECOND: Duration = Duration::from_secs(1);
/// A kernel dates files by the last tick of its timer, which is no longer ago than this.
const KERNEL_TICK: Duration = Duration::from_millis(10);

/// The latest `Date` in a bucket's answers.
#[derive(Clone, Debug, Default)]
pub(crate) struct Dates(Arc<AtomicU64>);

impl Dates {
    pub fn note(&self, response: &HttpResponse) {
        let date = response.headers().get("date").and_then(|it| httpdate::parse_http_date(it.to_str().ok()?).ok());
        self.0.fetch_max(date.map_or(0, |date| timestamp(date).0), Relaxed);
    }

    pub fn forget(&self) {
        self.0.store(0, Relaxed);
    }

    pub fn latest(&self) -> Option<Shown> {
        Some(Timestamp(self.0.load(Relaxed))).filter(|date| date.0 > 0).map(|date| date..=date.plus(SECOND))
    }
}

/// Has the file system date the folder, which a file server does by its own clock. None if that changes nothing, since some
/// file systems only pretend to.
pub(crate) fn of_folder(folder: &File) -> io::Result<Option<Shown>> {
    let (before, now) = (folder.metadata()?.modified()?, Timespec { tv_sec: 0, tv_nsec: UTIME_NOW });
    // Another node may have done the same within this tick.
    for pause in [Duration::ZERO, 2 * KERNEL_TICK] {
        thread::sleep(pause);
        futimens(folder, &Timestamps { last_access: now, last_modification: now })?;
        let after = folder.metadata()?.modified()?;
        if after != before {
            let time = timestamp(after);
            return Ok(Some(time..=time.plus(if time.0.is_multiple_of(1000) { SECOND } else { KERNEL_TICK })));
        }
    }
    Ok(None)
}

fn timestamp(time: SystemTime) -> Timestamp {
    Timestamp(time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_millis() as u64)
}
