//! The language of the scripts. Nodes, accounts and transfers go by the names that the script gives them.

use std::str::FromStr;

use humantime::Duration;
use ledger::{Invalid, Prefix};
use wire::{Formats, Stage};

#[derive(goldenscript::Command)]
pub enum Command {
    /// Starts every script. The first node is called `founder`.
    Cluster {
        #[arg(key)]
        nodes: usize,
        /// Of each group. The default is three.
        #[arg(key)]
        replicas: Option<u8>,
        #[arg(key)]
        tail_bytes: Option<usize>,
        #[arg(key)]
        open_requests: Option<usize>,
        #[arg(key)]
        slice_records: Option<u32>,
        #[arg(key)]
        unarchived_records: Option<u64>,
        #[arg(key)]
        outbox_receipts: Option<u64>,
        #[arg(key)]
        delivery_receipts: Option<usize>,
        #[arg(key)]
        retry_window: Option<Duration>,
        /// Turns autoscaling on.
        #[arg(key)]
        split_above: Option<u32>,
        /// What each node's memory holds.
        #[arg(key)]
        accounts: Option<u64>,
        #[arg(key)]
        consolidated_accounts: Option<u64>,
        /// The time that a node spends on each message.
        #[arg(key)]
        cost: Option<Duration>,
        /// The time that a node spends on each packet that it sends.
        #[arg(key)]
        packet_cost: Option<Duration>,
        /// Bytes a second, each way between any two nodes or clients.
        #[arg(key)]
        link_bandwidth: Option<u64>,
        /// Bytes a second, for all nodes together.
        #[arg(key)]
        archive_bandwidth: Option<u64>,
        /// Those of the build that every node plays at first.
        #[arg(key)]
        formats: Option<Formats>,
    },
    /// Turns autoscaling on with no threshold for a split. Replicas move, and shards merge only if `merges`.
    Policy {
        #[arg(key, optional)]
        merges: bool,
        #[arg(key, optional)]
        min_nodes: u32,
    },
    /// Names the `leader`, a `follower`, the `successor` (who campaigns first), the `followers` or the `replicas` of the
    /// shard that has this prefix's first key, its `unnamed` followers, or an `outsider` to it; the `idle` nodes; or the `receiver`
    /// (its leader), a `newcomer` (a follower) or the `newcomers` in a handoff of that key.
    /// `others` are all of its replicas that have no name of their own, and `other_newcomers` those of the receiver.
    /// Its `winner` has been elected, but may have committed nothing.
    Name(String, String, Bits),
    /// Opens and funds an account, or `count` of them, whose keys start so.
    Open {
        name: String,
        #[arg(key)]
        under: Bits,
        #[arg(key, optional)]
        balance: u64,
        #[arg(key)]
        count: Option<usize>,
    },

    /// Calls wait for their answer for a second, or for `wait`. One that comes later is printed then.
    Pay {
        name: String,
        from: String,
        to: String,
        amount: u64,
        #[arg(key, optional)]
        settled: bool,
        #[arg(key, optional)]
        client: usize,
        #[arg(key)]
        wait: Option<Duration>,
        /// Its key is dated so far in the future.
        #[arg(key)]
        ahead: Option<Duration>,
        /// Or so far in the past.
        #[arg(key)]
        age: Option<Duration>,
        /// The name of the transfer that it refunds.
        #[arg(key)]
        refund_of: Option<String>,
    },
    Retry {
        name: String,
        #[arg(key, optional)]
        client: usize,
    },
    /// Asks what became of a transfer.
    LookUp(String),
    Read {
        account: String,
        #[arg(key, optional)]
        client: usize,
        #[arg(key)]
        wait: Option<Duration>,
    },
    /// Starts `rate` transfers of 1 a second, for so long, and then waits for their answers.
    Flood {
        from: String,
        to: String,
        #[arg(key)]
        rate: u32,
        /// The rate changes evenly to this.
        #[arg(key)]
        rising_to: Option<u32>,
        #[arg(key = "for")]
        length: Duration,
        #[arg(key)]
        wait: Option<Duration>,
        /// Also says how many took longer than this.
        #[arg(key)]
        within: Option<Duration>,
        /// Its keys are of every age up to this.
        #[arg(key)]
        oldest: Option<Duration>,
        /// Its wait heals the faults, once no handoff is under way.
        #[arg(key, optional)]
        heals: bool,
    },
    /// Like `flood`, but with reads, and it does not wait for their answers.
    Poll {
        accounts: String,
        #[arg(key)]
        rate: u32,
        #[arg(key)]
        rising_to: Option<u32>,
        #[arg(key = "for")]
        length: Duration,
    },
    /// Runs until the handoff has ended, or to the very step at which it reaches `until`.
    Split {
        prefix: Bits,
        #[arg(key)]
        until: Option<StageName>,
        #[arg(key)]
        wait: Option<Duration>,
    },
    Merge {
        prefix: Bits,
        #[arg(key)]
        until: Option<StageName>,
    },
    /// It is a failure if a harmed replica is trusted, unless the operator does so `blindly`.
    Trust(
        String,
        #[arg(key = "without_archive", optional)] bool,
        #[arg(key = "blindly", optional)] bool,
        #[arg(key = "broken_logs", optional)] bool,
    ),
    /// Rebuilds each shard that has lost its majority from each of its replicas on these nodes, all at once. It waits up to 10 seconds.
    Rebuild {
        from: String,
        /// These nodes run, but do not answer the operator.
        #[arg(key)]
        without: Option<String>,
        #[arg(key)]
        wait: Option<Duration>,
    },
    Drain(String, #[arg(key = "undo", optional)] bool),
    Remove(String),
    /// The first client asks this node for its status, and so turns to it first afterwards.
    HearFrom(String),
    /// From their next start, these nodes play a build with such formats.
    Install(String, Formats),
    /// From their next start, the first nodes name the machine of the second.
    Relabel(String, String),
    /// Orders the cluster to write this format.
    Upgrade(u8),
    /// Prints the formats that the running nodes write.
    Formats,

    Run(Duration),
    /// Makes the date of this transfer's key the true date.
    SkipTo(String),
    /// Runs to the very step at which one node sends the other a pre-vote, a request for a vote, or a vote.
    AwaitBallot(String, String),
    /// Runs to the very step at which a leader applies a change of members.
    AwaitRoster,
    /// Runs to the very step at which a leader decides on one, or on anything else.
    AwaitDecision,
    /// Heals every fault, and runs until nothing is left to do.
    Settle,
    /// Prints the shards, or what one node believes.
    Show(Option<String>),
    /// Prints whether more writes wait for the node's disk than when this was last asked.
    Backlog(String),
    /// Prints how many replicas each node holds, and whether none has moved since it last did. Where the exact placement
    /// is chance, it prints these bounds instead, or the true figures if they are higher.
    Nodes {
        #[arg(key)]
        at_most: Option<usize>,
        #[arg(key)]
        replicas_each: Option<usize>,
        /// For a script in which it is chance whether any has moved.
        #[arg(key, optional)]
        ignoring_moves: bool,
    },
    /// Prints the depth and epoch of each shard that serves, where it is chance which they are.
    Shards,
    /// Prints each of these nodes' condition, and whether it leads or holds anything.
    Health(String),
    /// Prints how many times a replica has taken the lead since this was last asked, or the bound if that is higher.
    Elections {
        #[arg(key, optional)]
        at_most: u64,
    },
    /// Prints how many handoffs are under way.
    Copies,
    /// Fails unless at least this many splits and merges have finished in all.
    Expect {
        #[arg(key, optional)]
        splits: u64,
        #[arg(key, optional)]
        merges: u64,
    },
    /// Runs for a second, and prints how often callers were told to try again because of the archive. It prints the bound
    /// instead, unless the true figure is higher.
    CountArchiveRetries {
        #[arg(key)]
        at_most: u64,
    },
    /// Starts to count, from zero, what nodes send each other.
    CountTraffic,
    /// Prints the most packets of this kind that any of these nodes has sent since, and the most nodes that any has sent
    /// them to; without a kind, of every kind. It prints the bounds instead, unless the true figures are higher.
    Traffic {
        name: String,
        #[arg(key)]
        kind: Option<String>,
        #[arg(key, optional)]
        packets: u64,
        #[arg(key, optional)]
        peers: usize,
    },
    BackUp(String, #[arg(key = "with_memory", optional)] bool),
    /// These nodes' storage does not show their witnesses that a volume has been away.
    HideMoves(String),
    /// The archive takes every log mark, even while it is cut, and keeps none.
    DiscardLogMarks,
    /// A log mark whose write fails is never stored.
    LoseFailedMarks,
    /// The faults of the archive then touch the fence too.
    KeepFenceInTheArchive,
    /// Logs may differ from now on. What callers are told is still judged.
    AllowForks,
    /// Heals the faults that this command made, or all; or only the `oldest` of them.
    Heal(Option<String>, #[arg(key = "oldest", optional)] bool),

    Hold(StageName),
    /// One way. Either end may also be `others` (nodes), `clients`, or `c0` or `c1`.
    Cut(String, String),
    Stall(String, String),
    Echo(String, String),
    /// From the other nodes, both ways.
    Isolate(String),
    /// The client reaches only these nodes.
    Confine(String, String),
    Lag(String),
    /// All that these nodes ask of the archive fails.
    CutArchive(String),
    /// Each thing that these nodes ask of the archive takes up to this long.
    SlowArchive(String, Duration),
    /// These nodes' wall clocks are so far ahead, or `behind`.
    Clock(String, Duration, #[arg(key = "behind", optional)] bool),
    /// So are those of all nodes and all callers, and that of the fence's store unless it is `spared`.
    TimeServer(Duration, #[arg(key = "behind", optional)] bool, #[arg(key = "spared", optional)] bool),
    /// Changes every parcel on its way, or else before its checksum is made.
    Garble(#[arg(key = "in_memory", optional)] bool),
    Pause(String),
    SlowDisk(String, Duration),
    /// By this factor.
    SlowCpu(String, u32),
    /// Stopped for this many milliseconds of every hundred.
    Stutter(String, Percent),
    /// This percentage of the messages to and from it is lost to a reset of the connection.
    Resets(String, Percent),
    /// This percentage of the messages to and from it is lost, or with `resend_after` delayed as over TCP.
    Lossy(String, Percent, #[arg(key = "resend_after")] Option<Duration>),
    HangDisk(String),
    FailDisk(String),
    Kill(String),
    /// SIGTERM. The node starts again at the healing.
    Stop(String),
    /// The machine loses power, and has it back at the healing.
    Unplug(String),
    /// The node restarts on an empty folder, and at the healing on its own again.
    Unmount(String),
    /// The node and its volume restart on another machine, and at the healing on the first, whose witness has stayed.
    Relocate(String),
    /// These restart the node at once, through a power cut if `reboot`.
    Wipe(String),
    RollBack(String, #[arg(key = "reboot", optional)] bool),
    Corrupt(String, #[arg(key = "reboot", optional)] bool),
    /// These two harm the log's last sync, in a power cut.
    FlipLastSync(String),
    EraseLastSync(String),
    Destroy(String),
}

/// A prefix. The empty one is written `root`.
#[derive(Clone, Copy)]
pub struct Bits(pub Prefix);

impl FromStr for Bits {
    type Err = Invalid;

    fn from_str(text: &str) -> Result<Bits, Invalid> {
        text.trim_start_matches("root").parse().map(Bits)
    }
}

#[derive(Clone, Copy)]
pub struct StageName(pub Stage);

impl FromStr for StageName {
    type Err = Invalid;

    fn from_str(text: &str) -> Result<StageName, Invalid> {
        let stages = [Stage::Begun, Stage::Copying, Stage::Sealed, Stage::Activated];
        let stage = stages.into_iter().find(|stage| format!("{stage:?}").eq_ignore_ascii_case(text));
        stage.map(StageName).ok_or(Invalid("a stage is begun, copying, sealed or activated"))
    }
}

/// From 0 to 99.
#[derive(Clone, Copy)]
pub struct Percent(pub u8);

impl FromStr for Percent {
    type Err = Invalid;

    fn from_str(text: &str) -> Result<Percent, Invalid> {
        text.parse().ok().filter(|it| *it < 100).map(Percent).ok_or(Invalid("a percentage is from 0 to 99"))
    }
}
