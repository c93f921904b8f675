//! Takes backups: has every shard copy itself to the archive, finds one cut that all of the copies have, and writes the
//! manifest. The cut is an [audit's](crate::audit::auditor), so nothing pauses, and handoffs need no rules of their own.
//!
//! **Invariant:** a manifest names copies of one cut, which are durable and cover every key. Each began after the
//! backup did, so the backup holds everything that was confirmed before that.
//!
//! A backup goes in rounds, and each asks the owner of every key how its copy stands. Once all are ready, the node draws
//! a new cut, and asks for that until all have stored it. A cut can miss some keys: they were sealed, or a split or an
//! election has given them a leader whose copy is not ready. The other copies then go on following their shards' changes
//! until the next cut. A leader that has seen several cuts lost begins no handoff until the backup ends. New shards may
//! come so often that the copies are never all ready. So once every key has had a copy that was, each round that finds
//! another new shard draws a cut too, if only for the leaders to see it lost.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use ledger::{BACKUP_CUT_STRIDE, GroupId, Prefix, Timestamp};
use routing::Target;
use wire::{
    Answer, BackupName, BackupProgress, BackupStatus, CopyProgress, Format, Manifest, Note, PeerOp, ShardCopy,
    Unavailable,
};

use super::timeouts::{
    FAILING_TIMEOUT, LOOK_INTERVAL, MAX_ROUND_INTERVAL, QUEUE_TIMEOUT, ROUND_INTERVAL, ROUND_INTERVAL_PER_SHARD,
    WAITER_TIMEOUT,
};
use crate::{
    ArchiveTask, Tokens,
    audit::coverage::{gaps, shards_in},
    context::{Network, RpcTag},
    time::Clock,
};

/// A backup gives up once this many rounds have met a failed copy or a silent shard, or have lost their cut. With a
/// shard that is down, that takes about a minute.
const MAX_SETBACKS: u32 = 64;
/// How many requests' results are kept for their callers to fetch.
const KEPT_RESULTS: usize = 16;
/// A scheduled backup that has failed is tried again this many times in each of the policy's intervals.
const ATTEMPTS_AN_INTERVAL: u32 = 4;

/// Takes one backup at a time.
#[derive(Default)]
pub(crate) struct Backups {
    running: Option<Backup>,
    results: VecDeque<(u64, BackupProgress)>,
    newest: Option<(BackupName, Format)>,
    trouble: Option<String>,
    /// When the schedule last asked the archive for its newest backup, and when and in which format it last began one.
    looked: Option<Duration>,
    began: Option<(Duration, Format)>,
    /// When a caller was last told to wait for the running backup.
    queued: Option<Duration>,
    waiters: BTreeMap<u64, Waiter>,
}

/// A request that waits for the running backup. What holds that up would hold up its own, so it counts against both.
#[derive(Default)]
struct Waiter {
    asked: Duration,
    patience: Patience,
    /// Why it has been given up.
    failure: Option<String>,
}

/// The troubles that a request has met.
#[derive(Clone, Copy, Default)]
struct Patience {
    setbacks: u32,
    /// When the first and the last of the archive's latest failures were reported. None was [`FAILING_TIMEOUT`] after the one before.
    failing: Option<(Duration, Duration)>,
}

/// What went wrong in a round, or with a manifest.
struct Setback {
    reason: String,
    /// Whether a copy or the manifest failed, or a leader could not read the archive.
    is_failure: bool,
}

struct Backup {
    /// None if the schedule began it.
    request: Option<u64>,
    name: BackupName,
    /// The cluster's, when it began.
    format: Format,
    /// The cut that is being asked for, or 0 while the copies get ready. The shards in `stored` have stored it.
    cut: u64,
    stored: BTreeMap<GroupId, ShardCopy>,
    /// The shards that were still copying in the last round. A cut that was drawn among any is no setback if it is lost.
    copying: Vec<Prefix>,
    /// The shards whose copies have been ready in any round.
    ever_ready: BTreeSet<Prefix>,
    patience: Patience,
    progress: BackupProgress,
    stage: Stage,
}

enum Stage {
    /// The next round starts at this time.
    Resting(Duration),
    Asking(Round),
    WritingManifest,
}

#[derive(Default)]
struct Round {
    open_calls: usize,
    trouble: Option<Setback>,
    /// The prefixes that the shards that answered are serving now.
    heard: Vec<Prefix>,
    copying: Vec<Prefix>,
    /// The prefixes, in the cut, of the shards that have it and have not stored it yet.
    storing: Vec<Prefix>,
}

impl Backups {
    pub fn request(&mut self, request: u64, clock: &Clock, net: &mut Network) -> BackupProgress {
        if let Some((_, result)) = self.results.iter().find(|(number, _)| *number == request) {
            return result.clone();
        }
        self.waiters.retain(|_, waiter| net.env.now.saturating_sub(waiter.asked) < WAITER_TIMEOUT);
        if let Some(reason) = self.waiters.get(&request).and_then(|waiter| waiter.failure.clone()) {
            return BackupProgress::Failed(reason);
        }
        let backup = self.running.get_or_insert_with(|| {
            let patience = self.waiters.remove(&request).unwrap_or_default().patience;
            Backup { patience, ..Backup::new(Some(request), clock, net) }
        });
        if backup.request == Some(request) {
            return backup.progress.clone();
        }
        self.queued = Some(net.env.now);
        self.waiters.entry(request).or_default().asked = net.env.now;
        BackupProgress::Queued
    }

    /// `keeps_schedule`: this node leads the first key's shard. Two that both think so only take a backup too many.
    pub fn tick(&mut self, keeps_schedule: bool, clock: &Clock, net: &mut Network) {
        if let Some(backup) = &mut self.running {
            if matches!(backup.stage, Stage::Resting(until) if net.env.now >= until) {
                backup.start_round(net);
            }
        } else if keeps_schedule
            && let Some(every) = self.overdue_interval(clock, net)
            && has_passed(
                every / ATTEMPTS_AN_INTERVAL,
                self.began.filter(|it| it.1 == net.env.format).map(|it| it.0),
                net.env.now,
            )
            && has_passed(LOOK_INTERVAL.min(every / ATTEMPTS_AN_INTERVAL), self.looked, net.env.now)
            && has_passed(QUEUE_TIMEOUT, self.queued, net.env.now)
            && is_formed(net)
        {
            // Another node may have taken one, so the archive is asked first.
            self.looked = Some(net.env.now);
            net.env.use_archive(ArchiveTask::FindBackup(clock.time(net.env.now)));
        }
    }

    /// The archive has said which is its newest complete backup.
    pub fn found(&mut self, newest: Option<(BackupName, Format)>, clock: &Clock, net: &mut Network) {
        self.newest = newest;
        if self.overdue_interval(clock, net).is_some() && self.running.is_none() {
            self.began = Some((net.env.now, net.env.format));
            self.running = Some(Backup::new(None, clock, net));
        }
    }

    /// The archive could not say. If it works otherwise, then what it holds may fail every search, as a long row of
    /// incomplete backups does. So the schedule goes by what this node knows, and at worst takes a backup too many.
    pub fn not_found(&mut self, reaches_archive: bool, clock: &Clock, net: &mut Network) {
        if reaches_archive {
            self.found(self.newest, clock, net);
        }
    }

    pub fn answered(&mut self, answer: Answer, tokens: &Tokens, latest_cut: &mut u64, net: &mut Network) {
        let backup = self.running.as_mut().expect("a backup's call was answered while no backup was running");
        let Some(setback) = backup.answered(answer, tokens, latest_cut, net) else { return };
        // A round that has just been started has calls open, and must end first.
        let gives_up = backup.patience.runs_out(&setback, net.env.now) && matches!(backup.stage, Stage::Resting(_));
        self.tell_waiters(&setback, net.env.now);
        if gives_up {
            self.conclude(Err(setback.reason), net);
        }
    }

    fn tell_waiters(&mut self, setback: &Setback, now: Duration) {
        for waiter in self.waiters.values_mut() {
            if waiter.patience.runs_out(setback, now) {
                waiter.failure = Some(setback.reason.clone());
            }
        }
    }

    /// A backup that another node began in the same millisecond has the same name. The later to end begins again.
    pub fn manifest_written(&mut self, result: Result<bool, String>, clock: &Clock, net: &mut Network) {
        match result.clone() {
            // The troubles that they have seen are over.
            Ok(_) => self.waiters.values_mut().for_each(|waiter| waiter.patience = Patience::default()),
            Err(reason) => self.tell_waiters(&Setback { reason, is_failure: true }, net.env.now),
        }
        if result == Ok(false) {
            let request = self.stop(net).request;
            self.running = Some(Backup::new(request, clock, net));
        } else {
            self.conclude(result.map(drop), net);
        }
    }

    fn stop(&mut self, net: &mut Network) -> Backup {
        let backup = self.running.take().expect("a backup ended while none was running");
        for shard in shards_in(Prefix::ROOT, net.hints.routes()) {
            net.call(PeerOp::EndCopy { key: shard.first(), backup: backup.name }, Target::Owner, RpcTag::Nobody);
        }
        backup
    }

    /// Ends the running backup. Without an error, its manifest is durable.
    fn conclude(&mut self, result: Result<(), String>, net: &mut Network) {
        let Backup { request, name, format, .. } = self.stop(net);
        self.trouble = result.err();
        self.newest = if self.trouble.is_none() { Some((name, format)) } else { self.newest };
        net.env.output.note(Note::BackedUp { name, trouble: self.trouble.clone() });
        let result = self.trouble.clone().map_or(BackupProgress::Done(name), BackupProgress::Failed);
        self.results.extend(request.map(|request| (request, result)));
        if self.results.len() > KEPT_RESULTS {
            self.results.pop_front();
        }
    }

    pub fn status(&self, time: Timestamp) -> BackupStatus {
        BackupStatus { newest: self.newest.map(|it| it.0).zip(self.age(time)), trouble: self.trouble.clone() }
    }

    /// None too if the newest is dated in the future, so that a clock that was once wrong does not stop the schedule.
    fn age(&self, time: Timestamp) -> Option<Duration> {
        let (BackupName(began), _) = self.newest?;
        time.0.checked_sub(began.0).map(Duration::from_millis)
    }

    /// The policy's interval, if the newest backup that this node knows of is older, or of an earlier format. A salvage may have to
    /// rebuild any payment since that backup from its credits, which say less in earlier formats.
    fn overdue_interval(&self, clock: &Clock, net: &Network) -> Option<Duration> {
        let is_current = self.newest.is_some_and(|(_, format)| format >= net.env.format);
        let age = self.age(clock.time(net.env.now)).filter(|_| is_current);
        net.hints.policy().backup_every.filter(|&every| age.is_none_or(|age| age >= every))
    }
}

impl Patience {
    /// Counts a setback, and says whether the request is to be given up.
    fn runs_out(&mut self, setback: &Setback, now: Duration) -> bool {
        self.setbacks += 1;
        if setback.is_failure {
            let recent = self.failing.filter(|&(_, last)| now.saturating_sub(last) < FAILING_TIMEOUT);
            self.failing = Some((recent.map_or(now, |(first, _)| first), now));
        }
        self.setbacks >= MAX_SETBACKS
            || self.failing.is_some_and(|(first, last)| last.saturating_sub(first) >= FAILING_TIMEOUT)
    }
}

impl Setback {
    fn other(reason: &str) -> Setback {
        Setback { reason: reason.into(), is_failure: false }
    }
}

impl Backup {
    fn new(request: Option<u64>, clock: &Clock, net: &Network) -> Backup {
        Backup {
            request,
            name: BackupName(clock.time(net.env.now)),
            format: net.env.format,
            cut: 0,
            stored: BTreeMap::new(),
            copying: Vec::new(),
            ever_ready: BTreeSet::new(),
            patience: Patience::default(),
            progress: BackupProgress::Copying { ready: 0, shards: net.hints.routes().spans().count() as u32 },
            stage: Stage::Resting(net.env.now),
        }
    }

    fn start_round(&mut self, net: &mut Network) {
        self.stage =
            Stage::Asking(Round { open_calls: ask(Prefix::ROOT, self.name, self.cut, net), ..Round::default() });
    }

    /// Returns the round's setback, if this answer ends a round that had one.
    fn answered(
        &mut self,
        answer: Answer,
        tokens: &Tokens,
        latest_cut: &mut u64,
        net: &mut Network,
    ) -> Option<Setback> {
        let Stage::Asking(round) = &mut self.stage else { unreachable!("a backup's call was answered between rounds") };
        round.open_calls -= 1;
        if let Answer::Copy { serves, progress } = answer {
            round.heard.push(serves);
            match *progress {
                CopyProgress::Copying => round.copying.push(serves),
                CopyProgress::Ready => _ = self.ever_ready.insert(serves),
                CopyProgress::Storing(marker) => round.storing.push(marker.prefix),
                CopyProgress::Stored(copy) => _ = self.stored.insert(copy.marker.group, copy),
                CopyProgress::Failed(reason) => round.trouble = Some(Setback { reason, is_failure: true }),
            }
        } else if answer == Answer::Retry(Unavailable::ArchiveUnreadable) {
            // A new leader copies nothing until it has read the marks.
            let reason = "a shard's leader cannot read the archive; see `pennyrail status`".into();
            round.trouble = Some(Setback { reason, is_failure: true });
        } else {
            round.trouble.get_or_insert_with(|| Setback::other("a shard does not serve; see `pennyrail status`"));
        }
        // The routes were stale if some keys have had no answer, though no call has failed.
        if round.open_calls == 0 && round.trouble.is_none() {
            let unheard = gaps(Prefix::ROOT, &round.heard);
            round.open_calls = unheard.into_iter().map(|gap| ask(gap, self.name, self.cut, net)).sum();
        }
        if round.open_calls > 0 {
            return None;
        }
        let round = std::mem::take(round);
        self.end_round(round, tokens, latest_cut, net)
    }

    fn end_round(&mut self, round: Round, tokens: &Tokens, latest_cut: &mut u64, net: &mut Network) -> Option<Setback> {
        let Round { mut trouble, heard, copying, storing, .. } = round;
        self.progress =
            BackupProgress::Copying { ready: (heard.len() - copying.len()) as u32, shards: heard.len() as u32 };
        let were_copying = std::mem::replace(&mut self.copying, copying);
        let pause = (ROUND_INTERVAL_PER_SHARD * heard.len() as u32).clamp(ROUND_INTERVAL, MAX_ROUND_INTERVAL);
        self.stage = Stage::Resting(net.env.now + pause);
        let stored = Vec::from_iter(self.stored.values().map(|copy| copy.marker.prefix));
        if gaps(Prefix::ROOT, &stored).is_empty() {
            self.write_manifest(tokens, net);
            return None;
        }
        if !gaps(Prefix::ROOT, &[stored, storing].concat()).is_empty() {
            let has_lost_cut = std::mem::take(&mut self.cut) > 0 && were_copying.is_empty();
            self.stored.clear();
            let has_new_shard = self.copying.iter().any(|shard| !were_copying.contains(shard))
                && gaps(Prefix::ROOT, &Vec::from_iter(self.ever_ready.iter().copied())).is_empty();
            if (self.copying.is_empty() || has_new_shard) && trouble.is_none() {
                // Every answer has brought this node's number up to its shard's, so the next is new to all.
                *latest_cut = (*latest_cut + 1).next_multiple_of(BACKUP_CUT_STRIDE);
                self.cut = *latest_cut;
                self.start_round(net);
            }
            if has_lost_cut {
                trouble.get_or_insert_with(|| {
                    Setback::other("shards split or changed their leaders faster than they were copied")
                });
            }
        }
        trouble
    }

    fn write_manifest(&mut self, tokens: &Tokens, net: &mut Network) {
        let manifest = Manifest {
            format: net.env.format,
            name: self.name,
            cluster_config: net.env.present_config(),
            cut: self.cut,
            shards: self.stored.values().copied().collect(),
            policy: net.hints.policy(),
            tokens: tokens.all().cloned().collect(),
        };
        net.env.use_archive(ArchiveTask::WriteManifest(Box::new(manifest)));
        self.stage = Stage::WritingManifest;
    }
}

fn has_passed(pause: Duration, since: Option<Duration>, now: Duration) -> bool {
    since.is_none_or(|since| now.saturating_sub(since) >= pause)
}

/// Whether every shard has been given its voters. A restored cluster serves nothing until then, and that can take minutes.
fn is_formed(net: &Network) -> bool {
    let replicas = usize::from(net.env.min_voters());
    net.hints.routes().spans().all(|(_, route)| route.roster.voters.len() >= replicas)
}

/// Asks each shard under `prefix` about its copy, and returns the number of calls.
fn ask(prefix: Prefix, backup: BackupName, cut: u64, net: &mut Network) -> usize {
    let shards = shards_in(prefix, net.hints.routes());
    for shard in &shards {
        net.call(PeerOp::Copy { key: shard.first(), backup, cut }, Target::Owner, RpcTag::Backup);
    }
    shards.len()
}
