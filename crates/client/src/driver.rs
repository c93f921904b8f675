//! The task behind a [`Client`](crate::Client): it runs one [`Session`] on real sockets and the real clock.

use std::{
    collections::HashMap,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use access::Credentials;
use routing::Routes;
use slab::Slab;
use tokio::{
    sync::{mpsc, oneshot},
    time::{Instant, sleep_until, timeout, timeout_at},
};
use wire::{Addr, Answer, Denial, Request, Response, TokenId, Unavailable};

use crate::{
    Ask, Reply, Session, Unknown,
    link::{Heard, NodeConnection, Pin},
    session::MAX_OPEN_CALLS,
};

/// The length of the driver's two queues. Their senders wait when they are full.
const QUEUE_LENGTH: usize = 1024;

/// A node that has refused the token is not asked again for this long. Its refusal answers every call to it, unless it is for want
/// of a connection.
const REFUSAL_LASTS: Duration = Duration::from_secs(1);

/// A job that has started ends at its deadline, with the replies that it has. Its caller allows this long for that.
const GRACE: Duration = Duration::from_secs(1);

const NO_ROOM: Unknown = Unknown::Unavailable(Unavailable::Overloaded);

enum Job {
    /// Calls that give one reply each.
    Calls {
        token: TokenId,
        asks: Vec<Ask>,
        deadline: Instant,
        caller: oneshot::Sender<Vec<Reply>>,
    },
    Map(oneshot::Sender<Routes>),
}

/// A client's end of the task, which ends when the last one is dropped.
#[derive(Clone)]
pub(crate) struct Handle {
    jobs: mpsc::Sender<Job>,
    pub pin: Pin,
    /// Queued or open. Whoever sends calls adds them, and the task takes off each that ends.
    unanswered: Arc<AtomicUsize>,
    /// Those of them that wait for a shard in trouble, as of the task's last pass.
    stalled: Arc<AtomicUsize>,
}

impl Handle {
    pub async fn call(&self, token: TokenId, asks: Vec<Ask>, deadline: Instant) -> Result<Vec<Reply>, Unknown> {
        let place = timeout_at(deadline, self.jobs.reserve()).await.map_err(|_| NO_ROOM)?;
        let (place, (caller, replies)) = (place.map_err(|_| Unknown::Stopped)?, oneshot::channel());
        let count = asks.len();
        self.unanswered.fetch_add(count, Relaxed);
        place.send(Job::Calls { token, asks, deadline, caller });
        // Counted only now, since another caller may have slipped in before.
        let ahead = self.unanswered().saturating_sub(count);
        // The task sees a deadline only once it starts the job, and those ahead may have all the time in the world.
        let replies = match ahead < MAX_OPEN_CALLS {
            true => replies.await,
            false => timeout_at(deadline + GRACE, replies).await.map_err(|_| NO_ROOM)?,
        };
        replies.map_err(|_| Unknown::Stopped)
    }

    /// A copy of the session's routes.
    pub async fn map(&self, within: Duration) -> Result<Routes, Unknown> {
        let (caller, map) = oneshot::channel();
        let ask = async {
            _ = self.jobs.send(Job::Map(caller)).await;
            map.await.map_err(|_| Unknown::Stopped)
        };
        timeout(within, ask).await.map_err(|_| NO_ROOM)?
    }

    pub fn unanswered(&self) -> usize {
        self.unanswered.load(Relaxed).saturating_sub(self.stalled.load(Relaxed))
    }
}

struct Batch {
    replies: Vec<Option<Reply>>,
    missing: usize,
    caller: oneshot::Sender<Vec<Reply>>,
}

struct Driver {
    started: Instant,
    /// A call's tag is its batch and its place there.
    session: Session<(usize, usize)>,
    batches: Slab<Batch>,
    unanswered: Arc<AtomicUsize>,
    stalled: Arc<AtomicUsize>,
    credentials: Credentials,
    pin: Pin,
    links: HashMap<Addr, NodeConnection>,
    refusals: HashMap<Addr, (Denial, Duration)>,
    heard: mpsc::Sender<(Addr, Heard)>,
}

pub(crate) fn spawn(seeds: Vec<Addr>, credentials: Credentials, pin: Pin, fails_fast: bool) -> Handle {
    let (job_sender, jobs) = mpsc::channel(QUEUE_LENGTH);
    let (heard_sender, heard) = mpsc::channel(QUEUE_LENGTH);
    let handle = Handle { jobs: job_sender, pin: pin.clone(), unanswered: Arc::default(), stalled: Arc::default() };
    let mut session = Session::new(rand::random(), seeds);
    if credentials.tls().is_some() {
        session.set_dialling(routing::Dialling::Aside);
    }
    if fails_fast {
        session.fail_fast();
    }
    let driver = Driver {
        started: Instant::now(),
        session,
        batches: Slab::new(),
        unanswered: handle.unanswered.clone(),
        stalled: handle.stalled.clone(),
        credentials,
        pin,
        links: HashMap::new(),
        refusals: HashMap::new(),
        heard: heard_sender,
    };
    tokio::spawn(driver.run(jobs, heard));
    handle
}

impl Driver {
    async fn run(mut self, mut jobs: mpsc::Receiver<Job>, mut heard: mpsc::Receiver<(Addr, Heard)>) {
        loop {
            let next_tick = self.session.next_tick();
            tokio::select! {
                Some((node, news)) = heard.recv() => self.hear(&node, news),
                job = jobs.recv(), if self.session.has_room() => match job {
                    Some(job) => self.start(job),
                    None => return,
                },
                () = sleep_until(self.started + next_tick.unwrap_or_default()), if next_tick.is_some() => {}
            }
            // Take all that is waiting, so that it shares frames, and so that no node is called silent unheard.
            for _ in 0..heard.len() {
                let Ok((node, news)) = heard.try_recv() else { break };
                self.hear(&node, news);
            }
            while self.session.has_room()
                && let Ok(job) = jobs.try_recv()
            {
                self.start(job);
            }
            self.session.tick(self.now());
            self.stalled.store(self.session.stalled_calls(), Relaxed);
            self.send_requests();
            self.return_replies();
        }
    }

    fn now(&self) -> Duration {
        self.started.elapsed()
    }

    fn start(&mut self, job: Job) {
        match job {
            Job::Map(caller) => _ = caller.send(self.session.routes().clone()),
            // Its caller gave up while it queued, and may have done other things since.
            Job::Calls { asks, deadline, caller, .. } if caller.is_closed() && deadline <= Instant::now() => {
                self.unanswered.fetch_sub(asks.len(), Relaxed);
            }
            // Its time ran out in the queue, behind calls that have since been found to be stalled.
            Job::Calls { asks, deadline, caller, .. }
                if self.session.open_calls() >= MAX_OPEN_CALLS && deadline <= Instant::now() =>
            {
                self.unanswered.fetch_sub(asks.len(), Relaxed);
                _ = caller.send(asks.iter().map(|ask| ask.kind().failed(NO_ROOM.into())).collect());
            }
            Job::Calls { token, asks, deadline, caller } => {
                let (now, deadline) = (self.now(), deadline - self.started);
                let batch = self.batches.insert(Batch { replies: vec![None; asks.len()], missing: asks.len(), caller });
                for (place, ask) in asks.into_iter().enumerate() {
                    self.session.start_for(token, now, ask, deadline, (batch, place));
                }
            }
        }
    }

    fn hear(&mut self, node: &Addr, news: Heard) {
        let now = self.now();
        match news {
            Heard::Responses(responses)
                if let [Response { id: 0, answer: Answer::Denied(denial), .. }] = responses[..] =>
            {
                self.refusals.insert(node.clone(), (denial, now + REFUSAL_LASTS));
            }
            Heard::Responses(responses) => self.session.handle_impatiently(now, node, responses),
            Heard::Broken => {
                self.links.remove(node);
                self.session.unreachable(now, node);
            }
            Heard::OtherCluster => {
                self.links.remove(node);
                self.session.other_cluster(now, node);
            }
            Heard::OtherVersion(version) => {
                self.links.remove(node);
                self.session.other_version(now, node, version);
            }
        }
    }

    fn send_requests(&mut self) {
        for (node, requests) in self.session.frames(self.now()) {
            if let Some(&(denial, _)) = self.refusals.get(&node).filter(|(_, until)| self.now() < *until) {
                if denial == Denial::TooManyConnections {
                    self.session.crowded_out(self.now(), &node);
                    continue;
                }
                let refuse = |Request { id, .. }| Response::new(id, Answer::Denied(denial));
                self.hear(&node, Heard::Responses(requests.into_iter().map(refuse).collect()));
                continue;
            }
            let open = |node: &Addr| {
                NodeConnection::open(node.clone(), self.credentials.clone(), self.pin.clone(), self.heard.clone())
            };
            let lag = self.session.feared_lag(self.now());
            self.links.entry(node).or_insert_with_key(open).send(requests, lag);
        }
    }

    fn return_replies(&mut self) {
        let replies = self.session.replies();
        self.unanswered.fetch_sub(replies.len(), Relaxed);
        for ((key, place), reply) in replies {
            let batch = &mut self.batches[key];
            batch.replies[place] = Some(reply);
            batch.missing -= 1;
            if batch.missing == 0 {
                let Batch { replies, caller, .. } = self.batches.remove(key);
                _ = caller.send(replies.into_iter().map(|reply| reply.expect("a call got two replies")).collect());
            }
        }
    }
}
