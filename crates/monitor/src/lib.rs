//! What operators see: a cluster's status and what is wrong with it, and a node's readiness and metrics.
//!
//! **Invariant:** it only reads, as any client may. A `survey` asks each node about itself, and all the rest is a
//! pure function of the answers. They come from slightly different moments, so a finding is advice, never a verdict.

mod cuts;
mod findings;
mod fleet;
mod handoffs;
mod links;
mod log_marks;
mod metrics;
mod nodes;
mod readiness;
mod refusals;
mod shards;
mod shared;
mod shipped;
mod status;
mod survey;
mod trend;
mod waiting;
mod wording;
mod zones;

pub use findings::{Finding, Severity};
pub use fleet::Fleet;
pub use handoffs::Handoff;
pub use log_marks::{LogMarkOutcome, count_log_mark};
pub use metrics::{METRICS_MEDIA_TYPE, lists_nodes, metrics};
pub use nodes::{Node, NodeState};
pub use readiness::{NotReady, Probe};
pub use refusals::cure_for;
pub use shards::{Shard, ShardState};
pub use shared::Monitor;
pub use status::{Backup, Status};
pub use survey::Survey;
pub use trend::Point;
pub use waiting::Waiting;
pub use zones::Zone;

fn millis(time: std::time::Duration) -> f64 {
    time.as_micros() as f64 / 1e3
}
