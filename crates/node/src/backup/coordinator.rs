//! Takes backups: has every shard copy itself to the archive, finds one cut that all of the copies have, and writes the
//! manifest. The cut is an [audit's](super::audit), so nothing pauses, and handoffs need no rules of their own.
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

use ledger::{BACKUP_CUT_STRIDE, GroupId, Prefix};
use routing::Target;
use wire::{
    Answer, BackupName, BackupProgress, BackupStatus, CopyProgress, Manifest, Note, PeerOp, ShardCopy, Unavailable,
};

use crate::{
    ArchiveTask, Tokens,
    audit::auditor::{gaps, shards_in},
    context::{Context, RpcTag},
};

/// The pause between two rounds. Each costs every shard one command.
const ROUND_INTERVAL: Duration = Duration::from_millis(40);
/// A backup gives up once this many rounds have met a failed copy or a silent shard, or have lost their cut. With a
/// shard that is down, that takes about a minute.
const MAX_SETBACKS: u32 = 64;
/// It also gives up once copies have kept failing for this long. Each fails only when its write times out, if the archive hangs.
const FAILING_TIMEOUT: Duration = Duration::from_secs(60);
/// A request that waits its turn is forgotten once its caller has not asked for this long.
const WAITER_TIMEOUT: Duration = Duration::from_secs(60);
/// How many requests' results are kept for their callers to fetch.
const KEPT_RESULTS: usize = 16;
/// A scheduled backup that has failed is tried again this many times in each of the policy's intervals.
const ATTEMPTS_AN_INTERVAL: u32 = 4;
/// The longest pause before the archive is asked again for its newest backup, when it has not answered.
const LOOK_INTERVAL: Duration = Duration::from_secs(10);
/// How long the schedule gives way to a caller that was told to wait. Callers ask ten times a second.
const QUEUE_TIMEOUT: Duration = Duration::from_secs(1);

/// Takes one backup at a time.
#[derive(Default)]
pub(crate) struct Backups {
    running: Option<Backup>,
    results: VecDeque<(u64, BackupProgress)>,
    newest: Option<BackupName>,
    trouble: Option<String>,
    /// When the schedule last asked the archive for its newest backup, and when it last began one.
    looked: Option<Duration>,
    began: Option<Duration>,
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
    pub fn request(&mut self, request: u64, cx: &mut Context) -> BackupProgress {
        if let Some((_, result)) = self.results.iter().find(|(number, _)| *number == request) {
            return result.clone();
        }
        self.waiters.retain(|_, waiter| cx.env.now.saturating_sub(waiter.asked) < WAITER_TIMEOUT);
        if let Some(reason) = self.waiters.get(&request).and_then(|waiter| waiter.failure.clone()) {
            return BackupProgress::Failed(reason);
        }
        let backup = self.running.get_or_insert_with(|| {
            let patience = self.waiters.remove(&request).unwrap_or_default().patience;
            Backup { patience, ..Backup::new(Some(request), cx) }
        });
        if backup.request == Some(request) {
            return backup.progress.clone();
        }
        self.queued = Some(cx.env.now);
        self.waiters.entry(request).or_default().asked = cx.env.now;
        BackupProgress::Queued
    }

    /// `keeps_schedule`: this node leads the first key's shard. Two that both think so only take a backup too many.
    pub fn tick(&mut self, keeps_schedule: bool, cx: &mut Context) {
        if let Some(backup) = &mut self.running {
            if matches!(backup.stage, Stage::Resting(until) if cx.env.now >= until) {
                backup.start_round(cx);
            }
        } else if keeps_schedule
            && let Some(every) = self.overdue_interval(cx)
            && has_passed(every / ATTEMPTS_AN_INTERVAL, self.began, cx)
            && has_passed(LOOK_INTERVAL.min(every / ATTEMPTS_AN_INTERVAL), self.looked, cx)
            && has_passed(QUEUE_TIMEOUT, self.queued, cx)
            && is_formed(cx)
        {
            // Another node may have taken one, so the archive is asked first.
            self.looked = Some(cx.env.now);
            cx.env.use_archive(ArchiveTask::FindBackup(cx.clock.time(cx.env.now)));
        }
    }

    /// The archive has said which is its newest complete backup.
    pub fn found(&mut self, newest: Option<BackupName>, cx: &mut Context) {
        self.newest = newest;
        if self.overdue_interval(cx).is_some() && self.running.is_none() {
            self.began = Some(cx.env.now);
            self.running = Some(Backup::new(None, cx));
        }
    }

    /// The archive could not say. If it works otherwise, then what it holds may fail every search, as a long row of
    /// incomplete backups does. So the schedule goes by what this node knows, and at worst takes a backup too many.
    pub fn not_found(&mut self, cx: &mut Context) {
        if cx.archive.is_reached() {
            self.found(self.newest, cx);
        }
    }

    pub fn answered(&mut self, answer: Answer, tokens: &Tokens, cx: &mut Context) {
        let backup = self.running.as_mut().expect("a backup's call was answered while no backup was running");
        let Some(setback) = backup.answered(answer, tokens, cx) else { return };
        // A round that has just been started has calls open, and must end first.
        let gives_up = backup.patience.runs_out(&setback, cx.env.now) && matches!(backup.stage, Stage::Resting(_));
        self.tell_waiters(&setback, cx.env.now);
        if gives_up {
            self.conclude(Err(setback.reason), cx);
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
    pub fn manifest_written(&mut self, result: Result<bool, String>, cx: &mut Context) {
        match result.clone() {
            // The troubles that they have seen are over.
            Ok(_) => self.waiters.values_mut().for_each(|waiter| waiter.patience = Patience::default()),
            Err(reason) => self.tell_waiters(&Setback { reason, is_failure: true }, cx.env.now),
        }
        if result == Ok(false) {
            let request = self.stop(cx).request;
            self.running = Some(Backup::new(request, cx));
        } else {
            self.conclude(result.map(drop), cx);
        }
    }

    fn stop(&mut self, cx: &mut Context) -> Backup {
        let backup = self.running.take().expect("a backup ended while none was running");
        for shard in shards_in(Prefix::ROOT, cx.hints.routes()) {
            cx.call(PeerOp::EndCopy { key: shard.first(), backup: backup.name }, Target::Owner, RpcTag::Nobody);
        }
        backup
    }

    /// Ends the running backup. Without an error, its manifest is durable.
    fn conclude(&mut self, result: Result<(), String>, cx: &mut Context) {
        let Backup { request, name, .. } = self.stop(cx);
        self.trouble = result.err();
        self.newest = if self.trouble.is_none() { Some(name) } else { self.newest };
        cx.env.output.note(Note::BackedUp { name, trouble: self.trouble.clone() });
        let result = self.trouble.clone().map_or(BackupProgress::Done(name), BackupProgress::Failed);
        self.results.extend(request.map(|request| (request, result)));
        if self.results.len() > KEPT_RESULTS {
            self.results.pop_front();
        }
    }

    pub fn status(&self, cx: &Context) -> BackupStatus {
        BackupStatus { newest: self.newest.zip(self.age(cx)), trouble: self.trouble.clone() }
    }

    /// None too if the newest is dated in the future, so that a clock that was once wrong does not stop the schedule.
    fn age(&self, cx: &Context) -> Option<Duration> {
        let BackupName(began) = self.newest?;
        cx.clock.time(cx.env.now).0.checked_sub(began.0).map(Duration::from_millis)
    }

    /// The policy's interval, if the newest backup that this node knows of is older.
    fn overdue_interval(&self, cx: &Context) -> Option<Duration> {
        cx.hints.policy().backup_every.filter(|&every| self.age(cx).is_none_or(|age| age >= every))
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
    fn new(request: Option<u64>, cx: &Context) -> Backup {
        Backup {
            request,
            name: BackupName(cx.clock.time(cx.env.now)),
            cut: 0,
            stored: BTreeMap::new(),
            copying: Vec::new(),
            ever_ready: BTreeSet::new(),
            patience: Patience::default(),
            progress: BackupProgress::Copying { ready: 0, shards: cx.hints.routes().spans().count() as u32 },
            stage: Stage::Resting(cx.env.now),
        }
    }

    fn start_round(&mut self, cx: &mut Context) {
        self.stage =
            Stage::Asking(Round { open_calls: ask(Prefix::ROOT, self.name, self.cut, cx), ..Round::default() });
    }

    /// Returns the round's setback, if this answer ends a round that had one.
    fn answered(&mut self, answer: Answer, tokens: &Tokens, cx: &mut Context) -> Option<Setback> {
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
            round.open_calls = unheard.into_iter().map(|gap| ask(gap, self.name, self.cut, cx)).sum();
        }
        if round.open_calls > 0 {
            return None;
        }
        let round = std::mem::take(round);
        self.end_round(round, tokens, cx)
    }

    fn end_round(&mut self, round: Round, tokens: &Tokens, cx: &mut Context) -> Option<Setback> {
        let Round { mut trouble, heard, copying, storing, .. } = round;
        self.progress =
            BackupProgress::Copying { ready: (heard.len() - copying.len()) as u32, shards: heard.len() as u32 };
        let were_copying = std::mem::replace(&mut self.copying, copying);
        self.stage = Stage::Resting(cx.env.now + ROUND_INTERVAL);
        let stored = Vec::from_iter(self.stored.values().map(|copy| copy.marker.prefix));
        if gaps(Prefix::ROOT, &stored).is_empty() {
            self.write_manifest(tokens, cx);
            return None;
        }
        if !gaps(Prefix::ROOT, &[stored, storing].concat()).is_empty() {
            let has_lost_cut = std::mem::take(&mut self.cut) > 0 && were_copying.is_empty();
            self.stored.clear();
            let has_new_shard = self.copying.iter().any(|shard| !were_copying.contains(shard))
                && gaps(Prefix::ROOT, &Vec::from_iter(self.ever_ready.iter().copied())).is_empty();
            if (self.copying.is_empty() || has_new_shard) && trouble.is_none() {
                // Every answer has brought this node's number up to its shard's, so the next is new to all.
                cx.cut = (cx.cut + 1).next_multiple_of(BACKUP_CUT_STRIDE);
                self.cut = cx.cut;
                self.start_round(cx);
            }
            if has_lost_cut {
                trouble.get_or_insert_with(|| {
                    Setback::other("shards split or changed their leaders faster than they were copied")
                });
            }
        }
        trouble
    }

    fn write_manifest(&mut self, tokens: &Tokens, cx: &mut Context) {
        let manifest = Manifest {
            format: cx.env.format,
            name: self.name,
            cluster_config: cx.env.cluster_config(),
            cut: self.cut,
            shards: self.stored.values().copied().collect(),
            policy: cx.hints.policy(),
            tokens: tokens.all().cloned().collect(),
        };
        cx.env.use_archive(ArchiveTask::WriteManifest(Box::new(manifest)));
        self.stage = Stage::WritingManifest;
    }
}

fn has_passed(pause: Duration, since: Option<Duration>, cx: &Context) -> bool {
    since.is_none_or(|since| cx.env.now.saturating_sub(since) >= pause)
}

/// Whether every shard has been given its voters. A restored cluster serves nothing until then, and that can take minutes.
fn is_formed(cx: &Context) -> bool {
    let replicas = usize::from(cx.env.cluster_config().replicas);
    cx.hints.routes().spans().all(|(_, route)| route.roster.voters.len() >= replicas)
}

/// Asks each shard under `prefix` about its copy, and returns the number of calls.
fn ask(prefix: Prefix, backup: BackupName, cut: u64, cx: &mut Context) -> usize {
    let shards = shards_in(prefix, cx.hints.routes());
    for shard in &shards {
        cx.call(PeerOp::Copy { key: shard.first(), backup, cut }, Target::Owner, RpcTag::Backup);
    }
    shards.len()
}
