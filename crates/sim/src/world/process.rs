//! One run of a node, with the threads that the server would give it: one for the node, one for the log, one for the
//! log's chores, one for snapshots and one for the archive. They take time, and are in no order with each other.

use std::{collections::VecDeque, io, time::Duration};

use disk::{Chore, Log, Memory, Opened, Snapshots};
use node::{Appliers, Effect, Event, Loan, LogWrite, Node, SnapshotId, SnapshotWrite};
use strum::{EnumIter, IntoEnumIterator};
use wire::ReplicaId;

use super::{archive::ArchiveRequest, sockets::Sockets};

const NEVER: Duration = Duration::MAX;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, EnumIter)]
pub enum Thread {
    Node,
    Log,
    Chores,
    Snapshots,
    Archive,
}

pub struct Process {
    pub node: Node,
    /// No other run of any node has this number.
    pub run: u64,
    pub inbox: Vec<Event>,
    /// When the first of those came.
    pub inbox_since: Duration,
    pub sockets: Sockets,
    /// The replicas that it has dropped in this run.
    pub dropped: Vec<ReplicaId>,
    /// When each [`Thread`] next has something to do.
    due: [Duration; 5],
    /// The earliest of those. Every step of the world asks every process for it.
    next: (Duration, Thread),
    log: Log<Memory>,
    /// What came during the sync that is under way.
    log_queue: Vec<LogJob>,
    chores: VecDeque<Chore<Memory>>,
    snapshots: Snapshots<Memory>,
    snapshot_queue: VecDeque<(SnapshotId, SnapshotWrite)>,
    /// By when each ends, the last first.
    archive_tasks: Vec<(Duration, ArchiveRequest)>,
}

/// Takes every loan that it can get, and applies each as late as it may.
#[derive(Default)]
pub struct LateAppliers(VecDeque<Box<Loan>>);

impl Appliers for LateAppliers {
    fn wants(&self, bytes: usize) -> bool {
        bytes > 0
    }

    fn lend(&mut self, loan: Box<Loan>) {
        self.0.push_back(loan);
    }

    fn take_back(&mut self) -> Box<Loan> {
        let mut loan = self.0.pop_back().expect("a node took back more than it had lent");
        loan.apply();
        loan
    }
}

enum LogJob {
    Write(LogWrite),
    Trim,
}

impl Process {
    pub fn new(opened: Opened<Memory, Node>, run: u64, now: Duration) -> Process {
        let Opened { node, log, snapshots, .. } = opened;
        Process {
            node,
            run,
            inbox: Vec::new(),
            inbox_since: now,
            sockets: Sockets::default(),
            due: [now, NEVER, NEVER, NEVER, NEVER],
            dropped: Vec::new(),
            next: (now, Thread::Node),
            log,
            log_queue: Vec::new(),
            chores: VecDeque::new(),
            snapshots,
            snapshot_queue: VecDeque::new(),
            archive_tasks: Vec::new(),
        }
    }

    /// The thread that runs next, and when.
    pub fn next(&self) -> (Duration, Thread) {
        self.next
    }

    /// The same, while those that wait for the disk never wake.
    pub fn next_without_disk(&self) -> (Duration, Thread) {
        let [node, archive] = [Thread::Node, Thread::Archive].map(|thread| (self.due[thread as usize], thread));
        node.min(archive)
    }

    /// The writes that its threads have yet to begin.
    pub fn backlog(&self) -> usize {
        self.log_queue.len() + self.snapshot_queue.len()
    }

    pub fn wake(&mut self, thread: Thread, by: Duration) {
        self.due[thread as usize] = self.due[thread as usize].min(by);
        self.next = self.next.min((by, thread));
    }

    pub fn sleep(&mut self, thread: Thread) {
        self.due[thread as usize] = NEVER;
        self.next = self.due.into_iter().zip(Thread::iter()).min().expect("there are threads");
    }

    /// Takes an effect that is for the disk, and gives back any other.
    pub fn queue(&mut self, effect: Effect) -> Option<Effect> {
        match effect {
            Effect::Log(write) => self.log_queue.push(LogJob::Write(write)),
            Effect::TrimLog => self.log_queue.push(LogJob::Trim),
            Effect::Snapshot(id, write) => self.snapshot_queue.push_back((id, write)),
            other => return Some(other),
        }
        None
    }

    pub fn start_archive_task(&mut self, due: Duration, task: ArchiveRequest) {
        self.archive_tasks.insert(self.archive_tasks.partition_point(|(other, _)| *other > due), (due, task));
        self.wake(Thread::Archive, due);
    }

    pub fn finish_archive_task(&mut self) -> ArchiveRequest {
        let (_, task) = self.archive_tasks.pop().expect("it was woken for one");
        self.sleep(Thread::Archive);
        self.wake(Thread::Archive, self.archive_tasks.last().map_or(NEVER, |(due, _)| *due));
        task
    }

    /// Sets idle threads to their queues. `finish` draws the time at which one piece of work ends.
    pub fn start_disk_work(&mut self, mut finish: impl FnMut() -> Duration) -> io::Result<()> {
        if self.due[Thread::Log as usize] == NEVER && !self.log_queue.is_empty() {
            for job in self.log_queue.drain(..) {
                match job {
                    LogJob::Write(write) => self.log.append(&write),
                    LogJob::Trim => self.log.trim(),
                }
            }
            self.log.flush()?;
            self.wake(Thread::Log, finish());
        }
        self.chores.extend(self.log.chore());
        for (thread, jobs) in [(Thread::Chores, self.chores.len()), (Thread::Snapshots, self.snapshot_queue.len())] {
            if jobs > 0 && self.due[thread as usize] == NEVER {
                self.wake(thread, finish());
            }
        }
        Ok(())
    }

    /// Ends a piece of work on the disk, and returns what to tell the node.
    pub fn finish_disk_work(&mut self, thread: Thread) -> io::Result<Option<Event>> {
        self.sleep(thread);
        match thread {
            Thread::Node | Thread::Archive => unreachable!("these threads do not touch the disk"),
            Thread::Log => Ok(self.log.sync()?.map(Event::Logged)),
            Thread::Chores => self.chores.pop_front().expect("it was woken for one").run().map(|()| None),
            Thread::Snapshots => {
                let (id, write) = self.snapshot_queue.pop_front().expect("it was woken for one");
                self.snapshots.write(id, write)
            }
        }
    }
}
