//! A flight recorder for one thread, which says in the log why the thread was slow.
//!
//! A thread tells its trace when it wakes and when each phase of a pass ends. Passes are added up into frames of a few
//! milliseconds of work, and the latest frames are kept in a ring. The kernel is asked once a frame how long the thread
//! ran, how long it waited for a core and how many pages it faulted in. That costs about a thousandth of a core.

use std::{
    collections::VecDeque,
    fs::File,
    os::unix::fs::FileExt,
    time::{Duration, Instant},
};

use rustix::time::{ClockId, clock_gettime};
use tracing::Level;

/// A frame ends once it holds this much work, or a delay that may be reported.
const FRAME_WORK: Duration = Duration::from_millis(4);
const FRAMES_KEPT: usize = 200;
/// A delay that a payer would notice. At the `debug` level, delays of a third of this are reported too.
const SLOW: Duration = Duration::from_millis(25);
/// After a report, only a delay twice as long is reported for this long.
const REPORT_INTERVAL: Duration = Duration::from_secs(1);

pub struct Trace {
    thread: &'static str,
    kernel: Kernel,
    frames: VecDeque<Frame>,
    open: Frame,
    sum: Frame,
    /// When the open frame, the present pass and the present phase began.
    frame_began: Instant,
    pass_began: Instant,
    phase_began: Instant,
    /// The length of the open frame's passes.
    worked: Duration,
    /// The longest delay in the open frame, and what was delayed.
    worst: (Duration, &'static str),
    last_report: (Instant, Duration),
}

/// What a thread did in some stretch of time.
#[derive(Clone, Debug, Default)]
struct Frame {
    length: Duration,
    passes: u32,
    phases: Vec<(&'static str, Duration)>,
    /// How much longer it slept than it had asked to.
    overslept: Duration,
    slowest_sync: Duration,
    slowest_mark: Duration,
    usage: Usage,
}

#[derive(Clone, Copy, Debug, Default)]
struct Usage {
    running: Duration,
    /// Ready to run, and waiting for a core.
    runnable: Duration,
    faults: u64,
}

impl Trace {
    /// It must be made on the thread that it traces.
    pub fn new(thread: &'static str) -> Trace {
        let now = Instant::now();
        Trace {
            thread,
            kernel: Kernel::new(),
            frames: VecDeque::new(),
            open: Frame::default(),
            sum: Frame::default(),
            frame_began: now,
            pass_began: now,
            phase_began: now,
            worked: Duration::ZERO,
            worst: Default::default(),
            last_report: (now, Duration::ZERO),
        }
    }

    /// Begins a pass, after a sleep that should have lasted no longer than `timeout`.
    pub fn woke(&mut self, timeout: Duration) {
        self.pass_began = Instant::now();
        let overslept = (self.pass_began - self.phase_began).saturating_sub(timeout);
        self.phase_began = self.pass_began;
        self.open.overslept += overslept;
        self.delayed("a wake-up", overslept);
    }

    /// Ends a phase of the pass.
    pub fn lap(&mut self, phase: &'static str) {
        let began = std::mem::replace(&mut self.phase_began, Instant::now());
        self.open.note(self.thread, phase, self.phase_began - began);
    }

    /// Accounts for part of the present phase under another name.
    pub fn charge(&mut self, work: &'static str, spent: Duration) {
        self.open.note(self.thread, work, spent);
        self.phase_began += spent;
    }

    /// Something that this thread waited for has just ended, and took this long.
    pub fn delayed(&mut self, what: &'static str, took: Duration) {
        self.worst = self.worst.max((took, what));
    }

    /// A sync of the log has just ended, on another thread.
    pub fn synced(&mut self, took: Duration) {
        self.open.slowest_sync = self.open.slowest_sync.max(took);
    }

    /// The archive has just stored or read a log mark, on another thread.
    pub fn marked(&mut self, took: Duration) {
        self.open.slowest_mark = self.open.slowest_mark.max(took);
    }

    /// Ends the pass, at the end of its last phase.
    pub fn end_pass(&mut self) {
        let now = self.phase_began;
        self.open.passes += 1;
        self.delayed("a pass", now - self.pass_began);
        self.worked += now - self.pass_began;
        if self.worked < FRAME_WORK && self.worst.0 <= SLOW / 3 {
            return;
        }
        self.worked = Duration::ZERO;
        self.open.length = now - std::mem::replace(&mut self.frame_began, now);
        self.open.usage = self.kernel.usage();
        // In a quiet thread's long frame, many short waits may add up to as much as one long one.
        if self.open.usage.runnable > self.open.length / 2 {
            self.delayed("getting a core", self.open.usage.runnable);
        }
        self.sum.add(&self.open);
        if self.sum.length > Duration::from_millis(100) {
            let (sum, thread) = (std::mem::take(&mut self.sum), xp::word(self.thread));
            sum.phases.iter().for_each(|(phase, spent)| xp::mark(31, xp::word(phase), spent.as_micros() as u64, thread));
            xp::mark(32, sum.passes.into(), sum.usage.faults, thread);
        }
        self.frames.truncate(FRAMES_KEPT - 1);
        self.frames.push_front(std::mem::take(&mut self.open));

        let (took, what) = std::mem::take(&mut self.worst);
        let slow = if tracing::enabled!(Level::DEBUG) { SLOW / 3 } else { SLOW };
        let (reported_at, reported) = self.last_report;
        if took > slow && (now - reported_at > REPORT_INTERVAL || took > 2 * reported) {
            self.last_report = (now, took);
            self.report(what, took);
        }
    }

    fn report(&self, what: &str, took: Duration) {
        let mut last = Frame::default();
        for frame in &self.frames {
            if last.length >= took {
                break;
            }
            last.add(frame);
        }
        last.phases.sort_by_key(|&(_, spent)| std::cmp::Reverse(spent));
        let ms = |time: Duration| (time.as_secs_f64() * 1e4).round() / 10.0;
        let phases = last.phases.iter().filter(|(_, spent)| ms(*spent) > 0.0);
        tracing::warn!(
            event = "slow",
            thread = self.thread,
            cause = last.cause(took),
            traced_ms = ms(last.length),
            passes = last.passes,
            running_ms = ms(last.usage.running),
            runnable_ms = ms(last.usage.runnable),
            blocked_ms = ms(last.blocked()),
            faults = last.usage.faults,
            sync_ms = ms(last.slowest_sync),
            log_mark_ms = ms(last.slowest_mark),
            phases = Vec::from_iter(phases.map(|(phase, spent)| format!("{phase} {}", ms(*spent)))).join(", "),
            "{what} took {} ms",
            took.as_millis()
        );
    }
}

impl Frame {
    fn note(&mut self, thread: &str, phase: &'static str, spent: Duration) {
        if spent > Duration::from_micros(700) {
            xp::mark(30, xp::word(phase), spent.as_micros() as u64, xp::word(thread));
        }
        self.charge(phase, spent)
    }

    fn charge(&mut self, phase: &'static str, spent: Duration) {
        match self.phases.iter_mut().find(|(known, _)| std::ptr::eq(*known, phase) || *known == phase) {
            Some((_, sum)) => *sum += spent,
            None => self.phases.push((phase, spent)),
        }
    }

    fn add(&mut self, other: &Frame) {
        self.length += other.length;
        self.passes += other.passes;
        other.phases.iter().for_each(|&(phase, spent)| self.charge(phase, spent));
        self.overslept += other.overslept;
        self.slowest_sync = self.slowest_sync.max(other.slowest_sync);
        self.slowest_mark = self.slowest_mark.max(other.slowest_mark);
        self.usage.running += other.usage.running;
        self.usage.runnable += other.usage.runnable;
        self.usage.faults += other.usage.faults;
    }

    /// The time for which it had work and was neither running nor runnable: it waited inside the kernel, or the
    /// process or the whole virtual machine was stopped.
    fn blocked(&self) -> Duration {
        let working: Duration = self.phases.iter().map(|&(_, spent)| spent).sum();
        (working + self.overslept).saturating_sub(self.usage.running + self.usage.runnable)
    }

    /// What best explains a delay of this length. Whatever this thread and this disk do not explain is elsewhere.
    fn cause(&self, delay: Duration) -> String {
        let (phase, longest) = self.phases.iter().copied().max_by_key(|&(_, spent)| spent).unwrap_or_default();
        let blocked = if self.overslept > longest { "stopped".into() } else { format!("blocked in {phase}") };
        // A commit may wait for a late voter, then for the log mark that is under way, and then for its own.
        let elsewhere = if self.slowest_mark > delay / 3 {
            "waiting for the archive's store"
        } else {
            "other replicas or the network"
        };
        let causes = [
            (self.usage.running, format!("working on {phase}")),
            (self.usage.runnable, "waiting for a core".into()),
            (self.blocked(), blocked),
            (self.slowest_sync, "syncing the log".into()),
            (delay / 2, elsewhere.into()),
        ];
        causes.into_iter().max().map(|(_, cause)| cause).unwrap_or_default()
    }
}

/// The kernel's counters for one thread. Those that this system does not have stay at zero.
struct Kernel {
    schedstat: Option<File>,
    stat: Option<File>,
    total: Usage,
}

impl Kernel {
    fn new() -> Kernel {
        let open = |name| File::open(format!("/proc/thread-self/{name}")).ok();
        let mut kernel = Kernel { schedstat: open("schedstat"), stat: open("stat"), total: Usage::default() };
        kernel.usage();
        kernel
    }

    /// Since the last call.
    fn usage(&mut self) -> Usage {
        let total = Usage {
            running: clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default(),
            runnable: Duration::from_nanos(field(self.schedstat.as_ref(), 1).unwrap_or(0)),
            faults: field(self.stat.as_ref(), 7).unwrap_or(0),
        };
        let before = std::mem::replace(&mut self.total, total);
        Usage {
            running: total.running.saturating_sub(before.running),
            runnable: total.runnable.saturating_sub(before.runnable),
            faults: total.faults.saturating_sub(before.faults),
        }
    }
}

/// A number in a file of `/proc`, counting from 0 after the thread's name, which is in brackets, if there is one.
fn field(file: Option<&File>, number: usize) -> Option<u64> {
    let mut buffer = [0; 256];
    let length = file?.read_at(&mut buffer, 0).ok()?;
    str::from_utf8(&buffer[..length]).ok()?.rsplit(')').next()?.split_whitespace().nth(number)?.parse().ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    const DELAY: Duration = Duration::from_millis(100);

    fn frame_of(pass: impl FnOnce(&mut Trace)) -> Frame {
        let mut trace = Trace::new("test");
        trace.woke(Duration::MAX);
        pass(&mut trace);
        trace.end_pass();
        trace.frames.pop_front().unwrap()
    }

    #[test]
    fn a_phase_that_sleeps_is_blocked() {
        let frame = frame_of(|trace| {
            trace.lap("read");
            std::thread::sleep(DELAY);
            trace.lap("write");
        });
        assert!(frame.blocked() > DELAY * 9 / 10 && frame.usage.running < DELAY / 10, "{frame:?}");
        assert_eq!(Frame { usage: Usage::default(), ..frame }.cause(DELAY), "blocked in write");
    }

    #[test]
    fn a_phase_that_touches_fresh_memory_runs_and_faults() {
        let frame = frame_of(|trace| {
            std::hint::black_box(vec![1u8; 128 << 20]);
            trace.lap("fill");
        });
        assert!(frame.usage.faults >= 32 && frame.usage.running > Duration::from_millis(1), "{frame:?}");
    }

    #[test]
    fn a_delay_that_the_thread_does_not_explain_is_put_down_to_the_disk_the_store_or_others() {
        let usage = Usage { running: DELAY / 10, ..Usage::default() };
        let frame = Frame { phases: vec![("apply", DELAY / 10)], usage, ..Frame::default() };
        assert_eq!(frame.cause(DELAY / 10), "working on apply");
        assert_eq!(frame.cause(DELAY), "other replicas or the network");
        assert_eq!(Frame { slowest_mark: DELAY / 2, ..frame.clone() }.cause(DELAY), "waiting for the archive's store");
        assert_eq!(Frame { slowest_sync: DELAY * 3 / 4, ..frame }.cause(DELAY), "syncing the log");
    }
}
