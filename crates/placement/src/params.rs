//! Every threshold of the policy, with its unit and its reason.
//!
//! The units are:
//! - **ops**: transfers and reads a second.
//! - **heat**: how near a node is to its limit, from 0 to 1. See [`crate::node_load`].
//! - **leader load**: ops, plus [`IDLE_LEADER_LOAD`] for each shard that is led.
//! - **a factor**: a ratio of two loads, where 1 means no change.

use std::{ops::Range, time::Duration};

// ---- Measuring a node

/// A node's heat is steady once this many reports, at about two a second, have had no copy to disturb them.
pub const MIN_STEADY_REPORTS: usize = 3;
/// The steady heat is the mean of at most this many reports. A node is strained only after this many.
pub const MAX_STEADY_REPORTS: usize = 8;
/// A node that stays above this heat is strained: splits and handovers have not helped it.
pub const STRAINED_HEAT: f32 = 0.8;
/// A node that works for more than this share of its time, and still answers most payments slowly, is saturated.
pub const SATURATED_BUSY: f32 = 0.9;
/// A machine whose cores work for this share of their time, for any process, is full.
pub const FULL_MACHINE: f32 = 0.85;
/// The heat that a node on a full machine shows to a survey. It is above a saturated node's, and no split for heat accepts it.
pub const FULL_MACHINE_HEAT: f32 = 2.0;
/// On a machine with no more cores than this, the kernel's work runs out of CPU before the node's own threads look busy.
pub const SMALL_MACHINE_CORES: usize = 2;
/// A payment is slow if its latency within the node is over this: half of the 25 ms target for callers.
pub const SLOW_LATENCY: Duration = Duration::from_millis(12);
/// When this share of payments is slow, the node's working time counts double in its heat.
pub const SLOW_SHARE: f32 = 0.2;
/// The thresholds in ops suit a machine that can lead at least this many. A smaller stated capacity scales them down.
pub const ASSUMED_CAPACITY: u32 = 12_000;
/// A stated capacity assumes that the node also follows others, and so applies this many transfers for each that it leads.
pub const APPLIED_PER_LED: u32 = 3;
/// Memory for each account. It counts as 32 bytes, as does so much of anything else that lasts. The rest is left for its history and for an incoming copy.
pub const BYTES_PER_ACCOUNT: u64 = 128;
/// A node refuses more accounts when it has only this much memory for each. That is a third more accounts than
/// [`BYTES_PER_ACCOUNT`] allows, so a node that has grown too full can move a replica away before any caller is refused.
pub const MIN_BYTES_PER_ACCOUNT: u64 = 96;
/// The leader load of an idle shard. It is above zero so that leaders are spread out before load arrives.
pub const IDLE_LEADER_LOAD: u32 = 1_000;
/// The leader load assumed for the new half of a split until it serves, so that one node is not promised several.
pub const PENDING_LEADER_LOAD: u32 = 4_000;
/// The leader load that a rebooted node reports while it catches up from its disk, so that it is handed no lead for balance.
pub const CATCHING_UP_LEADER_LOAD: u32 = u32::MAX;

// ---- Finding slow nodes

/// How often the driver samples a node's stalls and packet loss.
pub const HEALTH_PERIOD: Duration = Duration::from_millis(100);
/// A node is slow only if this many samples in a row say so. One long pause is a single sample. Four also leave time
/// to hear that peers have the same trouble.
pub const HEALTH_SAMPLES: usize = 4;
/// A node is slow only if its figure is at least this many times its median peer's.
pub const SLOW_FACTOR: f32 = 2.0;
/// A node that cannot run for less than this share of the time is not slow, however well its peers do.
pub const MIN_STALLED: f32 = 0.2;
/// A peer that stalls for this share of the time shows that the trouble is not one node's alone.
pub const NOTABLE_STALLED: f32 = MIN_STALLED / SLOW_FACTOR;
/// A node that has had such a peer within this span is slow only if it has stood out throughout.
pub const CROWDED_WINDOW: Duration = Duration::from_secs(2);
/// A node that loses less than this share of its packets is not slow either. Above 1%, retransmission timeouts reach a caller's p99.
pub const MIN_LOSS: f32 = 0.02;
/// Packet loss is measured over this span.
pub const LOSS_WINDOW: Duration = Duration::from_secs(1);
/// Probing also begins on the loss in this shorter span. A link that loses packets carries far fewer, so those that it carried
/// while it was well would hide the loss for most of a [`LOSS_WINDOW`].
pub const ONSET_WINDOW: Duration = Duration::from_millis(400);
/// A link that has carried fewer packets in a [`LOSS_WINDOW`] says nothing about loss. Probes add 100 a second.
pub const MIN_LINK_PACKETS: u32 = 50;
/// A count of lost packets is taken to be off by this many, by chance. It keeps quiet links from proving anything.
pub const LOSS_MARGIN: f32 = 2.0;
/// A node probes at most this many of its lossy links.
pub const LOSSY_PROBES: usize = 2;
/// It also probes this many other nodes, to learn whether the loss is its own.
pub const CONTROL_PROBES: usize = 2;
/// A slow node leads nothing until it has been well for this many times as long as it was slow. The briefest trouble
/// that counts then costs it 4 s, and one that flaps soon gets no lead back.
pub const PROBATION_FACTOR: u32 = 10;
/// A node that has been well for this long is on no probation, and its past trouble is forgotten.
pub const MAX_PROBATION: Duration = Duration::from_secs(30);
/// A node that has been slow for this long while leading nothing loses its replicas. A move copies whole shards, so
/// this is twice the wait for a dead node.
pub const DEGRADED_AFTER: Duration = Duration::from_secs(20);

// ---- Measuring a shard

/// The length of one sample of a shard's load.
pub const SAMPLE_PERIOD: Duration = Duration::from_millis(500);
/// The number of samples that count as recent. A stall and its backlog seldom fill most of five.
pub const RECENT_SAMPLES: usize = 5;
/// Samples are kept for `merge_after`, and at least this long, which is enough to show a slow rise.
pub const MIN_SAMPLE_HISTORY: Duration = Duration::from_secs(15);
/// A load that has grown by less than this factor may have done so by chance.
pub const MIN_RISE: f32 = 1.04;
/// A trend is measured over three steps, each of this many samples.
pub const TREND_STEP_SAMPLES: usize = 3;
/// This share of growth in each step of a trend is taken for noise, at [`MIN_HOT_OPS`] or more. Below that it
/// grows as the error of a count does, with the inverse of the square root.
pub const TREND_NOISE: f32 = 0.02;
/// How far ahead a trend is extrapolated: as long as a large shard may take to split.
pub const FORECAST_HORIZON: Duration = Duration::from_secs(15);
/// Each point of a load curve is made from at most this many of the latest samples.
pub const CURVE_SAMPLES: usize = 8;
/// Its slope is taken between loads that differ by this factor at least. Between closer ones it would be noise.
pub const MIN_CURVE_RISE: f32 = 1.5;
/// Until a leader has seen such loads, a forecast takes this share of its work to grow with the load, and its headroom all of it.
pub const ASSUMED_GROWING_SHARE: f32 = 0.6;
/// No measurement makes that share less than this.
pub const MIN_GROWING_SHARE: f32 = 0.25;
/// The number of recent keys from which a shard tells whether a split would divide its load.
pub const SAMPLED_KEYS: usize = 256;
/// The number of reads remembered so that a retry is not counted again: a second or two of a busy shard's reads.
pub const REMEMBERED_READS: usize = 1 << 14;

// ---- Splitting

/// Above this heat queues grow quickly, and a shard splits.
pub const HOT: f32 = 0.65;
/// A shard also splits if this many times the forecast load would saturate its node. When one zone of three fails, the others lead half
/// as much again.
pub const HEADROOM: f32 = 1.6;
/// A cluster with fewer shards than this splits even onto full machines, so that a few cores can share the leading.
pub const MIN_SHARDS_ON_FULL_MACHINES: usize = 4;
/// Up to this heat a node has time to spare, and may be given a new shard to lead.
pub const COOL: f32 = 0.45;
/// A shard with fewer ops than this is not what keeps its node busy.
pub const MIN_HOT_OPS: u32 = 4_000;
/// A shard with fewer open requests is not blamed for saturating its node.
/// It is [`MIN_HOT_OPS`] times 32 ms, just over the 25 ms latency target.
pub const MIN_OPEN_REQUESTS_TO_SPLIT: usize = 128;
/// A node that works all the time, and whose callers wait this long, is saturated.
pub const LONG_WAIT: Duration = Duration::from_millis(32);
/// A shard whose callers wait this long has stalled. Its node begins to refuse calls, and callers then hold theirs back.
pub const STALLED_WAIT: Duration = Duration::from_millis(100);
/// With fewer open requests its node has room for every call, however slow it is. Each is then counted when it was made.
pub const MIN_STALLED_REQUESTS: usize = 1_000;
/// A load forecast to grow by this factor could outrun a paced copy, so its split is urgent.
pub const STEEP_GROWTH: f32 = 1.3;
/// A shard with this many accounts compares `split_above` with its load at the end of the [`FORECAST_HORIZON`]. A smaller one splits
/// sooner, and so looks less far ahead.
pub const FORECAST_ACCOUNTS: u64 = 4_000_000;
/// It counts on no more growth than this factor, since a rise may end at any moment.
pub const MAX_FORECAST_GROWTH: f32 = 1.5;
/// Two shards whose loads differ by this factor are taken to be one split apart.
pub const UNEVEN_LOAD: f32 = 1.5;
/// How long heat must last before a shard splits for it. A copy or a checkpoint heats a node too.
pub const SPLIT_DELAY: Duration = Duration::from_millis(1500);
/// The same delay on a node that leads less than most, so that the largest shards split first.
pub const LIGHT_SPLIT_DELAY: Duration = Duration::from_secs(6);
/// A split or merge waits for its nodes to finish other copies, but accepts one more each time that this passes.
pub const COPY_WAIT: Duration = Duration::from_secs(5);
/// The same wait, on a node that is hot.
pub const HOT_COPY_WAIT: Duration = Duration::from_secs(2);
/// No split divides one account, so at least this share of a shard's load must lie outside its hottest bucket.
pub const MIN_DIVISIBLE_SHARE: f32 = 0.3;
/// The most accounts in one shard: as many as can be moved in a few seconds.
pub const MAX_SHARD_ACCOUNTS: u64 = 16_000_000;
/// A shard is kept small enough that a node's memory holds this many like it.
pub const MIN_SHARDS_PER_NODE: u64 = 4;

// ---- Merging

/// Two siblings are cold if one node that led both would be below this heat.
pub const COLD: f32 = 0.39;
/// Two siblings are also cold below these ops. A node's time then goes on log entries however little they hold, and a
/// merge saves that.
pub const COLD_OPS: u32 = 3_000;
/// A load that changes by this factor has climbed or fallen. A climb starts the merge cooldown, and a fall ends it.
pub const COOLDOWN_LOAD_CHANGE: f32 = 1.2;
/// How long the merge cooldown lasts at a level load, as a multiple of `merge_after`.
pub const COOLDOWN_MERGE_AFTERS: u32 = 4;

// ---- Moving replicas

/// The random pause, in milliseconds, between looks for a replica to move. Leaders hear of a drain at the same
/// moment, and must not all act at once.
pub const MOVE_PAUSE_MS: Range<u64> = 100..900;

/// A roster that has been changing for this long no longer keeps moves away from its nodes. If its copy is still going on,
/// the node that takes it says so itself.
pub const STALE_CHANGE: Duration = Duration::from_secs(20);
/// The pause before a shard moves off a full disk to a node that it has tried so many times before. The first try may have only
/// given way to a repair. After that the node probably lacks the room.
pub const DISK_MOVE_PAUSES: [Duration; 4] =
    [Duration::ZERO, Duration::from_secs(5), Duration::from_secs(60), Duration::from_secs(900)];
/// The pause after its election, or another voter's move, before a leader moves off a full disk of its own. By then the other has shown whether it has room.
pub const OWN_DISK_MOVE_PAUSE: Duration = Duration::from_secs(10);
/// Among more shards than this, only so many look after each pause, at random, unless a node must be vacated. At a peak or after
/// one every shard has a reason to look, and each look may open a dozen connections.
pub const MAX_LOOKING_SHARDS: u32 = 32;
/// Consolidation fills a node up to this heat. The rest is for the load to grow while shards split again.
pub const CONSOLIDATED_HEAT: f32 = 0.39;
/// With fewer ops than this on all of a node's replicas, its heat is overhead that hardly grows with the load.
pub const LIGHT_OPS: u32 = 8_000;
/// Consolidation fills a node with only [`LIGHT_OPS`] up to this heat.
pub const LIGHT_CONSOLIDATED_HEAT: f32 = 0.55;
/// Consolidation fills this share of a node's memory. The rest is for a merge, or the replicas of a node that fails.
pub const CONSOLIDATED_MEMORY: f64 = 0.75;
/// A load that has grown by this factor is no longer the one that a consolidating move was planned for.
pub const OUTGROWN: f32 = 1.5;

// ---- Choosing nodes

/// How many nodes are sampled and asked for their capacity.
pub const SURVEY_SIZE: usize = 12;
/// A split considers this many copysets, at random.
pub const SAMPLED_COPYSETS: usize = 16;
/// It surveys this many of the emptiest of those, and half as many more that are known to be switched on.
pub const SURVEYED_COPYSETS: usize = 4;
/// A repair or a move prefers this many of the nodes that hold nothing, in case some are switched off.
pub const SURVEYED_SPARES: usize = 3;
/// A split waits this long for the new shard's home to answer. A first connection can be slow.
pub const HOME_TIMEOUT: Duration = Duration::from_millis(200);
/// If the nodes that have answered a survey will do, the rest are waited for this long. A slow node is a poor choice.
pub const SURVEY_TIMEOUT: Duration = Duration::from_millis(30);
/// The longest pause between the surveys of a shard that finds no room to split. In a large cluster each opens about twenty connections.
pub const MAX_SURVEY_PAUSE: Duration = Duration::from_secs(4);
/// A candidate's work is counted in replicas, and a copy counts as this many. It must not outweigh a busy leader,
/// whose payments an import would delay.
pub const REPLICAS_PER_COPY: u32 = 2;
/// A follower from outside a new group's copyset counts as this many replicas, for the links that it adds.
pub const REPLICAS_PER_OUTSIDER: u32 = 4;
/// A heat of 1 counts as this many replicas.
pub const REPLICAS_PER_HEAT: f32 = 5.0;
/// This much leader load counts as one replica, on a node that is to follow.
pub const LEADER_LOAD_PER_REPLICA: u32 = 2_000;
/// The same, on the node that is to lead a new group. Leading costs several times what following does.
pub const LEADER_LOAD_PER_REPLICA_TO_LEAD: u32 = 500;

// ---- Zones

/// Once a zone has begun to return, a replica waits for its own node this many times as long as a silent node is waited for.
/// By default that is 30 s, which leaves time to copy it elsewhere within a minute.
pub const ZONE_RETURN_REPLACE_AFTERS: u32 = 3;
/// Above this share of `split_above`, a shard is well clear of the third at which it may be consolidated.
pub const HIGH_SHARE_OF_SPLIT_ABOVE: f32 = 0.4;
/// How often a node that holds replicas times a round trip to each of two other zones.
pub const ROUND_TRIP_PERIOD: Duration = Duration::from_millis(250);
/// Its distance from them is the shortest round trip that has ended in this span.
pub const ROUND_TRIP_WINDOW: Duration = Duration::from_millis(600);
/// A node that is this far from the nearest other zone counts as stalled for [`MIN_STALLED`] of the time. Zones are 1 or 2 ms apart.
pub const SLOW_ROUND_TRIP: Duration = Duration::from_millis(40);

// ---- Moving leaders

/// The least time between a node's handovers: long enough for both nodes' leader loads to show the last one.
pub const HANDOVER_INTERVAL: Duration = Duration::from_secs(2);
/// A follower that lacks this many committed entries could not take the lead without a pause.
pub const MAX_SUCCESSOR_LAG: u64 = 4;

// ---- Sizing the fleet

/// The slope of a load is taken over at most this many samples.
pub const SLOPE_SAMPLES: usize = 60;
/// How far ahead machines are asked for: time to see a rise, to start one, and to split onto it.
pub const FLEET_HORIZON: Duration = Duration::from_secs(60);
