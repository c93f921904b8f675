//! Counts the log marks that this process has read and written, for its metrics. A process runs one node.

use std::{
    sync::{LazyLock, Mutex, MutexGuard},
    time::Duration,
};

use strum::{EnumCount, IntoStaticStr, VariantArray};
use wire::Histogram;

#[derive(Clone, Copy, Debug, EnumCount, IntoStaticStr, VariantArray)]
#[strum(serialize_all = "snake_case")]
pub enum LogMarkOutcome {
    Read,
    Stored,
    /// Another mark had its number.
    Taken,
    Failed,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct LogMarks {
    /// Indexed by [`LogMarkOutcome`].
    pub counts: [u64; LogMarkOutcome::COUNT],
    pub latency: Histogram,
}

pub fn count_log_mark(outcome: LogMarkOutcome, took: Duration) {
    let mut marks = log_marks();
    marks.counts[outcome as usize] += 1;
    marks.latency.record(took);
}

pub(crate) fn log_marks() -> MutexGuard<'static, LogMarks> {
    static LOG_MARKS: LazyLock<Mutex<LogMarks>> = LazyLock::new(Mutex::default);
    LOG_MARKS.lock().expect("a thread panicked while it held this lock")
}
