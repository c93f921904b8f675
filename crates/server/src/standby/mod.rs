//! A standby: it copies another region's log and history, holds that ledger in memory, and founds its replacement when told to.
//!
//! **Invariant:** it holds only whole cuts of its own copy, so it needs nothing from the primary's region to be promoted. And a
//! promotion is an ordinary [replacement](crate::restore), so only the fence decides whether the new cluster may serve.
//!
//! Its `chores` and its `checks` run beside the task that replays the copy, and that carries out a `promotion`.

mod checks;
mod chores;
mod orders;
mod promotion;

use std::{
    cell::RefCell,
    collections::{BTreeMap, BTreeSet},
    time::{Duration, Instant},
};

use access::Membership;
use anyhow::{Context, Result, ensure};
use archive::{Archive, Error, FenceState, HeldCut, Location, MAX_UNCOVERED, Orders, SignOfLife, StandbyReport};
use ledger::{FileId, Key, Link, Timestamp};
use tokio::time::{sleep, timeout};
use wire::{Addr, ClusterId, Format, Origin, Waybill, WholeCut};

use crate::{restore::Successor, roll::Replay};

/// Between looks at what the standby's other tasks have found.
const TICK: Duration = Duration::from_millis(20);
const RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// For a few requests to a place that may answer nothing.
const PLACE_TIMEOUT: Duration = Duration::from_secs(10);
/// The primary's log normally goes a second or two beyond the standby's cut, with a waybill each second.
const MAX_GAP: Duration = Duration::from_secs(10);
/// A longer wait for the old leases leaves too little of a minute. A primary that is cut off also serves for that long.
const MAX_WAIT: Duration = Duration::from_secs(35);
/// The task that has a trouble while two standbys use one copy.
const TWIN: &str = "twin";
/// The one that has a trouble while the primary's nodes have other credentials.
const CREDENTIALS: &str = "credentials";
const PRIMARY: &str = "primary";
const FENCE: &str = "fence";
const PLACES: &str = "places";
const HISTORY: &str = "history";
const MACHINES: &str = "machines";
const LOOSE_END: &str = "loose end";
/// With a trouble of one of these tasks, a switch-over would fail, or leave a ledger that does not serve as the primary did.
const OBSTACLES: [&str; 7] = [TWIN, CREDENTIALS, FENCE, PLACES, HISTORY, MACHINES, LOOSE_END];

pub struct Standby<'a> {
    primary: Location,
    copy: Archive,
    /// The cluster that a promotion founds.
    successor: Successor<'a>,
    /// The credentials with which its node would run.
    membership: Membership,
    /// The machines that its node would join.
    seeds: Vec<Addr>,
    found: RefCell<Findings>,
}

/// What the standby's tasks tell each other.
#[derive(Default)]
struct Findings {
    report: StandbyReport,
    /// By the task that has them.
    troubles: BTreeMap<&'static str, Vec<String>>,
    /// The number and the time of the latest waybill that the primary was seen to have.
    log_end: Option<(u64, Timestamp)>,
    /// The latest that the primary's nodes have left at the fence.
    sign: SignOfLife,
    /// When that was last seen to change.
    signed: Option<Instant>,
    /// The time up to which a sign has last said that the ledger in memory had everything.
    covered: Timestamp,
    /// The newest in the copy.
    newest_cut: Option<WholeCut>,
    /// The number of a waybill that the primary lacked at some moment after this one.
    absent: Option<(Instant, u64)>,
    orders: Orders,
    /// Whether a promotion is under way, or has succeeded.
    is_promoting: bool,
    /// It rises whenever something may add to the loose end, so that a calling off which began earlier does not settle that.
    attempts: u64,
    /// How many copies of each shard the primary has.
    replicas: Option<u8>,
    /// The primary's.
    format: Option<Format>,
    /// Those of a held cut, until a check of the history takes them.
    links: Option<Vec<(Key, Link)>>,
    wants_links: bool,
    /// The files that a check could not read, until the mirror takes them.
    unreadable: BTreeSet<FileId>,
    /// Those that the primary lacks too.
    lost_files: BTreeSet<FileId>,
    /// Whether this standby has closed the fence, perhaps in an earlier run. It must then finish, with or without an order.
    has_closed_fence: bool,
}

/// The ledger in memory.
#[derive(Default)]
struct Held {
    replay: Replay,
    /// The waybill of its cut.
    at: Option<Waybill>,
}

fn now() -> Timestamp {
    crate::clock::now(Duration::ZERO, 0).wall
}

fn wait_for_leases(link: &FenceState) -> Duration {
    wire::time_to_outlast(link.leases(0).into_values().max().unwrap_or_default())
}

async fn soon<T>(work: impl Future<Output = Result<T, Error>>) -> Result<T, Error> {
    timeout(PLACE_TIMEOUT, work).await.unwrap_or(Err(Error::TimedOut(PLACE_TIMEOUT)))
}

impl<'a> Standby<'a> {
    /// Only its first start needs the primary. None if the promotion is over, and this machine has only to join the new cluster.
    pub async fn start(
        primary: Location,
        copy: Location,
        successor: Successor<'a>,
        membership: Membership,
        seeds: Vec<Addr>,
    ) -> Result<Option<Standby<'a>>> {
        let copy = Archive::open_or_begin_copy(copy, &primary).await?;
        let newest = copy.newest_waybill().await?.1;
        let log_end = newest.as_ref().map(|it| (it.number, it.time));
        let format = newest.as_ref().map(|it| it.format);
        let loose_end = match copy.report().await {
            Err(Error::DamagedNote(..)) => Some(Default::default()),
            last => last?.loose_end,
        };
        let (newest_cut, report) =
            (newest.and_then(|it| it.newest_cut), StandbyReport { loose_end, ..Default::default() });
        let found = Findings { log_end, newest_cut, report, format, ..Findings::default() }.into();
        let successor = Successor { replaces: Some(ClusterId(copy.cluster())), ..successor };
        let standby = Standby { primary, copy, successor, membership, seeds, found };
        match soon(standby.check_new_places()).await {
            Err(error) if standby.is_founded_elsewhere(&error).await => Ok(None),
            Err(error @ (Error::Foreign(_) | Error::Fenced(_) | Error::UnfitPlace(..))) => Err(error)
                .context("--archive and --fence are for the cluster that a promotion founds, and must be empty"),
            _ => Ok(Some(standby)),
        }
    }

    /// Returns true once the folder holds the first node of the cluster that has replaced the primary, or false if another has.
    pub async fn run(&self) -> Result<bool> {
        tracing::info!("this is a standby of cluster {:016x}, which follows {}", self.copy.cluster(), self.primary);
        tokio::select! {
            promoted = self.follow() => promoted?,
            () = self.watch_new_places() => return Ok(false),
            never = self.do_chores() => match never {},
        }
        // The node must start, whether or not the operator hears of it.
        let promotion = self.found.borrow().report.promotion.clone().expect("a promotion was not reported");
        _ = tokio::join!(soon(self.copy.note_promotion(&promotion)), soon(self.write_report()));
        Ok(true)
    }

    /// Whether this failure of the new places shows that the promotion is over. This machine's folder is then empty, or an old copy.
    async fn is_founded_elsewhere(&self, error: &Error) -> bool {
        let is_replaced =
            async { self.copy.is_replaced_by(self.successor.archive.location(self.successor.cluster)?).await };
        match error {
            Error::Foreign(_) => soon(is_replaced).await.unwrap_or(false),
            error => matches!(error, Error::Founded(_)),
        }
    }

    async fn follow(&self) -> Result<()> {
        let mut held = Held::default();
        loop {
            let has_caught_up = self.catch_up(&mut held).await;
            ensure!(
                !held.at.as_ref().is_some_and(|it| matches!(it.cluster_config.origin, Origin::Rehearsal(_))),
                "the cluster at {} is a rehearsal, whose money is only a copy, so no standby can replace it",
                self.primary
            );
            if held.at.is_some() && std::mem::take(&mut self.found.borrow_mut().wants_links) {
                self.found.borrow_mut().links = Some(held.replay.links());
            }
            self.forget_lapsed_promotion();
            let order = self.standing_order().filter(|_| self.found.borrow().orders.is_fresh());
            if (order.is_some() || self.found.borrow().has_closed_fence) && self.promote(order, &mut held).await? {
                return Ok(());
            }
            sleep(if has_caught_up { TICK } else { RETRY_INTERVAL }).await;
        }
    }

    /// Replays the copy up to its newest whole cut. Says whether that has succeeded.
    async fn catch_up(&self, held: &mut Held) -> bool {
        let newest = self.found.borrow().newest_cut;
        let Some(cut) = newest.filter(|cut| held.at.as_ref().is_none_or(|at| at.number < cut.waybill)) else {
            return true;
        };
        let replay = async {
            let target = self.copy.waybill(cut.waybill).await?;
            let Held { mut replay, .. } = std::mem::take(held);
            replay.advance(&self.copy, &target, &mut None, &|_, _, _| ()).await?;
            let (accounts, shards) = replay.size();
            let shown = HeldCut { waybill: target.number, began: cut.began, ended: target.time, accounts, shards };
            self.found.borrow_mut().replicas = Some(target.cluster_config.replicas);
            self.found.borrow_mut().format = Some(target.format);
            *held = Held { replay, at: Some(target) };
            Ok::<_, Error>(shown)
        };
        let replayed = replay.await;
        self.note_failure("replay", "the copy cannot be replayed", &replayed);
        let shown = &mut self.found.borrow_mut().report.held;
        *shown = replayed.as_ref().ok().copied().or(shown.filter(|_| held.at.is_some()));
        replayed.is_ok()
    }

    async fn check_new_places(&self) -> Result<(), Error> {
        let Successor { archive, fence, cluster, .. } = self.successor;
        fence.check(archive.location(cluster)?, cluster.0).await
    }

    /// Replaces a task's troubles, and logs those that are new.
    fn note(&self, task: &'static str, troubles: Vec<String>) {
        let earlier = self.found.borrow_mut().troubles.insert(task, troubles.clone()).unwrap_or_default();
        for trouble in troubles.iter().filter(|it| !earlier.contains(it)) {
            tracing::warn!(event = "standby_trouble", "{trouble}");
        }
    }

    fn trouble(&self, task: &'static str) -> Option<String> {
        self.found.borrow().troubles.get(task)?.first().cloned()
    }

    fn note_failure<T>(&self, task: &'static str, what: &str, result: &Result<T, Error>) {
        self.note(task, Vec::from_iter(result.as_ref().err().map(|why| format!("{what}: {why}"))));
    }

    async fn gap(&self) -> Result<Option<(Timestamp, Timestamp)>, Error> {
        Ok(self.gap_in_log().await?.into_iter().chain(self.gap_by_signs()).max_by_key(|&(_, until)| until))
    }

    /// The log just ends if the first shard is down, if it cannot be written, or if it goes elsewhere. Only the fence shows that the
    /// primary has served on.
    fn gap_by_signs(&self) -> Option<(Timestamp, Timestamp)> {
        let found = &mut *self.found.borrow_mut();
        let held = found.report.held?;
        let said = found.sign.cover.filter(|it| it.next_waybill <= held.waybill + 1).map(|it| it.until);
        found.covered = said.unwrap_or(found.covered);
        let covered = found.covered.max(held.began);
        let beyond = found.sign.served_beyond(held, covered);
        (beyond > MAX_UNCOVERED).then(|| (covered, covered.plus(beyond)))
    }

    /// It counts from the first waybill after the cut, since an idle ledger writes none.
    async fn gap_in_log(&self) -> Result<Option<(Timestamp, Timestamp)>, Error> {
        let (held, log_end) = (self.found.borrow().report.held, self.found.borrow().log_end);
        let Some((held, (last, until))) = held.zip(log_end).filter(|(held, end)| end.1 > held.ended.plus(MAX_GAP))
        else {
            return Ok(None);
        };
        let from = match self.copy.waybill(held.waybill + 1).await {
            Err(Error::BadLog(_)) if last <= held.waybill + MAX_GAP.as_secs() => until,
            Err(Error::BadLog(_)) => held.ended,
            next => next?.time,
        };
        Ok((until > from.plus(MAX_GAP)).then_some((from, until)))
    }

    async fn write_report(&self) -> Result<(), Error> {
        let gap = self.gap().await?;
        self.note_loose_end();
        let obstacles = OBSTACLES.into_iter().filter_map(|task| self.trouble(task)).collect();
        let report = {
            let Findings { troubles, orders, report, .. } = &mut *self.found.borrow_mut();
            let (successor, troubles) = (self.successor.cluster.0, troubles.values().flatten().cloned().collect());
            orders.stamp(StandbyReport { written: now(), successor, troubles, obstacles, gap, ..report.clone() })
        };
        let format = self.found.borrow().format;
        self.copy.write_report(&report, format).await
    }
}
