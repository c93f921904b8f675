//! One shard's state machine. It knows nothing of Raft, sockets, disks or clocks.
//!
//! Start at `shard`, which decides who may do what. `books` moves money, `handoff` moves keys, `history` moves
//! records to the archive, and `store` holds it all. Replicas that apply the same commands reach the same state,
//! down to the bytes of every parcel. The values that clients see too are defined in `types`, and re-exported here.

mod backup;
mod books;
mod command;
mod command_codec;
mod cost;
mod cut;
mod feed;
mod finding;
mod freezing;
mod handoff;
mod history;
mod holds;
mod labels;
mod loading;
mod lost_keys;
mod named_files;
mod opening;
mod orders;
mod outbox;
mod pause;
mod payment;
mod pockets;
mod refund;
mod reinstate;
mod rules;
mod salvage;
mod secret;
mod shard;
mod snapshot;
mod spending;
mod state;
mod store;
mod supply;
mod timeline;
mod timers;
mod traces;
mod unclaimed;
mod undecided;
mod versions;

pub use backup::{BACKUP_CUT_STRIDE, BackupCut, BackupSlice, Outline, Restored};
pub use command::{Applied, Command, Findings, Payee, Refusal, Step, Timing};
pub use cost::Cost;
pub use cut::{CUT_STRIDE, Cut, InFlight, next_audited_cut, next_shipped_cut};
pub use feed::{FeedProgress, Replay};
pub use finding::{Errand, FindProgress, Recall};
pub use handoff::{Giving, Taking};
pub use history::{
    Absence, ArchiveMark, Collected, Collecting, Contents, Descent, Excerpt, Fingerprinting, Fold, Forgetting,
    Heirlooms, Link, LostFork, MARKS, MarkQuery, PlacedLink, PlacedRecord, Progress, Row, Rows, Search, Span, Wanted,
};
pub use holds::HoldLimit;
pub use loading::{LoadPlace, LoadPlan, Loading, Portion};
pub use named_files::note_files_of_slice;
pub use orders::Orders;
pub use outbox::Outbox;
pub use payment::{Details, Manner, Payment};
pub use pockets::PocketFindings;
pub use refund::{Mark, Original};
pub use salvage::{
    CausalOrder, Ending, Evidence, Exposure, NO_STATE, Provenance, Remnant, RemnantReader, SalvageReport, Salvaged,
    WholeFile, salvage,
};
pub use secret::HashSecret;
pub use shard::Shard;
pub use snapshot::{CopyId, Restore, Slice};
pub use store::{ACCOUNT_BYTES, Garbage, MAX_OPENERS, OpenHold, max_records_of};
pub use timeline::{Anchor, HoldStart, Moment, TimeStep, Timekeeper, Timeline, TimelineId, Timelines};
pub use timers::TimedHold;
pub use types::*;
pub use undecided::Unused;

/// The most that a shard's `max_depth` can be. It keeps a slot for each prefix of that depth.
pub const MAX_DEPTH: u8 = 24;
