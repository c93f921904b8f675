//! What a node has in place of an operating system: the time, randomness, a write-ahead log and a way to send.
//!
//! A function that takes only an [`Env`] can write to the log and produce effects. It cannot see or change routes,
//! load, calls to other nodes or any other replica.

pub(crate) mod disk_stall;
pub(crate) mod logged_time;
pub(crate) mod metrics;
pub(crate) mod output;
pub(crate) mod profile;
pub(crate) mod wal;

use std::time::Duration;

use ledger::{Garbage, Handoff};
use rand::{SeedableRng, rngs::SmallRng};
use wire::{ClusterConfig, Failpoint, Format, Share, Stage};

use self::{
    disk_stall::DiskStall,
    metrics::Metrics,
    output::Output,
    profile::Profiler,
    wal::{Record, Wal},
};
use crate::{ArchiveTask, Config, Effect, Identity};

pub(crate) struct Env {
    pub config: Config,
    pub identity: Identity,
    /// None until the node has joined a cluster.
    pub cluster_config: Option<ClusterConfig>,
    /// The number of replicas, if the policy has one.
    pub chosen_replicas: Option<u8>,
    /// Whether any policy has ever named a number of replicas.
    pub may_have_resized: bool,
    /// Whether the archive has said which boot has claimed the founding. Only a founder that is still alone asks.
    pub is_founding_settled: bool,
    /// The latest that the cluster is known to write. Nothing may be written that a build with only this one cannot read.
    pub format: Format,
    /// Whether callers need tokens, which may be revoked.
    pub requires_tokens: bool,
    /// Monotonic time, as of the present event or turn.
    pub now: Duration,
    /// The only source of randomness, so that a seed replays exactly.
    pub rng: SmallRng,
    pub wal: Wal,
    /// The bytes of entries that all replicas keep in memory for members that lag.
    pub kept_log: Share,
    pub disk_stall: DiskStall,
    /// The room on the disk, when the driver last measured it.
    pub free_bytes: u64,
    /// Whether that was hardly enough for a checkpoint.
    pub is_short_of_disk: bool,
    /// Whether the process has reached [`Limits::max_resident`](crate::Limits::max_resident).
    pub is_pressed_for_memory: bool,
    /// Whether it is well past that too.
    pub is_at_end_of_memory: bool,
    /// While it is pressed, it reads one page of a list or of the feed after each measure of its memory.
    pub has_room_for_a_page: bool,
    /// How far it was below that, at the last measure.
    pub spare_memory_bytes: u64,
    pub output: Output,
    /// Shards that have ended, and are not freed yet.
    pub garbage: Garbage,
    pub metrics: Metrics,
    pub profiler: Profiler,
    /// Where a drill or a test has told handoffs to stop.
    pub failpoints: Vec<Failpoint>,
    /// The earliest time at which any part of the node has asked to be run again.
    pub next_turn: Duration,
    /// The same, for work that also waits for a beat.
    pub next_turn_on_beat: Duration,
    /// Whether this turn is one in which leaders may propose.
    pub is_on_beat: bool,
    /// Whether the node is in a turn. An event may be younger than its `now`, if the process was paused between the two.
    pub is_in_turn: bool,
}

impl Env {
    pub fn new(
        config: Config,
        identity: Identity,
        cluster_config: Option<ClusterConfig>,
        wal: Wal,
        now: Duration,
    ) -> Env {
        Env {
            rng: SmallRng::seed_from_u64(config.entropy),
            format: config.formats.oldest,
            requires_tokens: false,
            config,
            identity,
            cluster_config,
            chosen_replicas: None,
            may_have_resized: false,
            is_founding_settled: false,
            now,
            wal,
            kept_log: Share::default(),
            disk_stall: DiskStall::default(),
            free_bytes: u64::MAX,
            is_short_of_disk: false,
            is_pressed_for_memory: false,
            is_at_end_of_memory: false,
            has_room_for_a_page: false,
            spare_memory_bytes: u64::MAX,
            output: Output::default(),
            garbage: Garbage::default(),
            metrics: Metrics::default(),
            profiler: Profiler::default(),
            failpoints: Vec::new(),
            next_turn: now,
            next_turn_on_beat: Duration::MAX,
            is_on_beat: true,
            is_in_turn: false,
        }
    }

    /// Panics before the node has joined. Any replica may call it, since a node has replicas only after that.
    pub fn cluster_config(&self) -> ClusterConfig {
        self.cluster_config.expect("the cluster's configuration was needed before the node had joined")
    }

    /// The same, with the number of replicas that groups should have by now.
    pub fn present_config(&self) -> ClusterConfig {
        ClusterConfig { replicas: self.replicas(), ..self.cluster_config() }
    }

    /// How many voters each group should have.
    pub fn replicas(&self) -> u8 {
        self.chosen_replicas.unwrap_or(self.cluster_config().replicas)
    }

    /// A group with fewer voters is still growing from its founder. It serves nothing, and is never unanimous.
    /// A replacement makes do with a majority of its machines, since a disaster may have left no more.
    pub fn min_voters(&self) -> u8 {
        let founded = self.cluster_config();
        match founded.origin {
            wire::Origin::Replacement(_) => self.full_voters().min(founded.replicas / 2 + 1),
            _ => self.full_voters(),
        }
    }

    /// The fewest voters of a group that has ever been whole.
    pub fn full_voters(&self) -> u8 {
        let founded = self.cluster_config();
        if self.may_have_resized { founded.min_replicas() } else { founded.replicas }
    }

    /// Makes sure that there is a turn no later than `time`.
    pub fn wake_by(&mut self, time: Duration) {
        self.next_turn = self.next_turn.min(time);
    }

    /// Whether `time` has come. If not, there will be a turn when it does.
    pub fn is_due(&mut self, time: Duration) -> bool {
        self.is_due_within(time, Duration::ZERO)
    }

    /// The same, but that turn may be late by `slack`, so that one which comes anyway will often do.
    pub fn is_due_within(&mut self, time: Duration, slack: Duration) -> bool {
        if time > self.now {
            self.wake_by(time.saturating_add(slack));
        }
        time <= self.now
    }

    /// Makes sure that there is a turn at `time`, or on the next beat if that is later.
    pub fn wake_on_beat(&mut self, time: Duration) {
        self.next_turn_on_beat = self.next_turn_on_beat.min(time);
    }

    /// Like [`is_due`](Env::is_due), but it also waits for a beat. A busy node has a turn and sends packets then anyway.
    pub fn is_due_on_beat(&mut self, time: Duration) -> bool {
        let is_due = self.is_on_beat && time <= self.now;
        if !is_due {
            self.wake_on_beat(time);
        }
        is_due
    }

    /// Whether a failpoint stops this handoff at this stage.
    pub fn is_at_failpoint(&self, handoff: Handoff, stage: Stage) -> bool {
        self.failpoints.iter().any(|failpoint| failpoint.stage == stage && handoff.touches(failpoint.prefix))
    }

    /// The format must be one that this build supports.
    pub fn raise_format(&mut self, format: Format) {
        if format > self.format {
            self.format = format;
            self.wal.append(&Record::Format(format));
        }
    }

    pub fn ships_log(&self) -> bool {
        self.config.limits.cut_interval.is_some()
    }

    pub fn use_archive(&mut self, task: ArchiveTask) {
        let cluster = self.cluster_config().cluster;
        self.output.effects.push(Effect::Archive(cluster, task));
    }
}
