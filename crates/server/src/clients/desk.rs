//! What a worker lends to each connection while it works on it, and where the connection leaves what it has read.

use std::{
    cmp::Reverse,
    collections::BinaryHeap,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::{Duration, Instant, SystemTime},
};

use client::{Ask, Reply};
use http::{Admitted, Job, Load, Problem};
use slab::Slab;
use wire::{Request, TokenId};

use crate::clients::{
    edge::{Call, Edge, Meter, Requests, Serial, Tag, WorkerId, client_id},
    pulses::Pulses,
};

/// What one connection may bring to one pass, so that a flood on it cannot starve the others.
pub const SHARE_BYTES: usize = 64 << 10;

/// An outcome waits this long for others to share its line of a streamed answer. A line costs both ends a packet.
const LINE_INTERVAL: Duration = Duration::from_millis(2);

/// How far a response's `Date` may be behind.
const DATE_INTERVAL: Duration = Duration::from_millis(100);

pub struct Desk {
    pub edge: Arc<Edge>,
    pub worker: WorkerId,
    /// When this part of the pass began.
    pub now: Instant,
    /// For a socket, and for an answer's body. Both are empty between connections.
    pub output: Vec<u8>,
    pub json: Vec<u8>,
    /// Read, and not yet queued for the node, and how many they are in all.
    pub requests: Requests,
    pub request_count: usize,
    /// Not yet mailed to the relay.
    pub calls: Vec<Call>,
    /// A job outlives a connection that closes, until its calls have been given up.
    pub jobs: Slab<OpenJob>,
    pub timers: BinaryHeap<Reverse<(Instant, Timer)>>,
    pub pulses: Pulses,
    pub load: Load,
    pub meter: Meter,
    date: (Instant, String),
}

pub struct OpenJob {
    pub job: Job,
    pub connection: Serial,
    pub began: Instant,
    /// When its next line is to go, if it has one.
    pub line_due: Option<Instant>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Timer {
    Resume(Serial),
    Line { job: usize },
}

impl Desk {
    pub fn new(edge: Arc<Edge>, worker: WorkerId) -> Desk {
        let (now, (output, json, requests, request_count, calls, jobs, timers, pulses, meter)) =
            (Instant::now(), Default::default());
        let (load, date) = (Load::new(now), (now, String::new()));
        Desk {
            edge,
            worker,
            now,
            output,
            json,
            requests,
            request_count,
            calls,
            jobs,
            timers,
            pulses,
            load,
            meter,
            date,
        }
    }

    pub fn deliver(&mut self, from: Serial, requests: Vec<Request>) {
        if !requests.is_empty() {
            self.request_count += requests.len();
            self.requests.push((client_id(self.worker, from), requests));
        }
    }

    pub fn set_timer(&mut self, after: Duration, timer: Timer) {
        self.timers.push(Reverse((self.now + after, timer)));
    }

    /// Gives the job back if it is done already.
    pub fn start(
        &mut self,
        connection: Serial,
        request: Admitted,
        body: Result<&[u8], Problem>,
    ) -> Result<Option<Job>, Problem> {
        (self.load.now, self.load.unanswered) = (self.now, self.edge.calls_that_take_room() + self.calls.len());
        (self.load.room, self.load.is_cut_off) = (self.edge.room.load(Relaxed), self.edge.is_cut_off.load(Relaxed));
        let (worker, job, token) = (self.worker, self.jobs.vacant_key() as u32, request.token());
        let (tag, made) = (Tag { worker, job, place: 0 }, self.calls.len());
        let job = request.start(body, &mut self.load, add_to(&mut self.calls, tag, token))?;
        time(&mut self.calls[made..], &job);
        if job.is_done() {
            return Ok(Some(job));
        }
        let key = self.jobs.insert(OpenJob { job, connection, began: self.now, line_due: None });
        self.plan_line(key);
        Ok(None)
    }

    /// Gives the job that this reply ends, if any.
    pub fn hear(&mut self, tag: Tag, reply: Reply) -> Option<OpenJob> {
        let key = tag.job as usize;
        let job = &mut self.jobs[key].job;
        let made = self.calls.len();
        job.hear(tag.place, reply, add_to(&mut self.calls, tag, job.token));
        time(&mut self.calls[made..], job);
        if job.is_done() {
            return Some(self.jobs.remove(key));
        }
        self.plan_line(key);
        None
    }

    fn plan_line(&mut self, key: usize) {
        let OpenJob { job, line_due, .. } = &mut self.jobs[key];
        if line_due.is_none() && job.has_line() {
            *line_due = Some(self.now + LINE_INTERVAL);
            self.set_timer(LINE_INTERVAL, Timer::Line { job: key });
        }
    }

    /// The buffer for a response, and its `Date`.
    pub fn output_and_date(&mut self) -> (&mut Vec<u8>, &str) {
        if self.now >= self.date.0 {
            self.date = (
                self.now + DATE_INTERVAL,
                httpdate::fmt_http_date(SystemTime::UNIX_EPOCH + crate::clock::since_1970()),
            );
        }
        (&mut self.output, &self.date.1)
    }
}

/// Takes the calls of the job with this tag. [`time`] must follow.
fn add_to(calls: &mut Vec<Call>, tag: Tag, token: TokenId) -> impl FnMut(u16, Ask) {
    move |place, ask| calls.push(Call { tag: Tag { place, ..tag }, token, ask, timeout: Duration::ZERO })
}

fn time(calls: &mut [Call], job: &Job) {
    calls.iter_mut().for_each(|call| call.timeout = job.timeout(call.tag.place, &call.ask));
}
