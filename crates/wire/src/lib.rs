//! What clients and nodes say to each other, and how it is framed. It does no I/O.
//!
//! Any request may be sent again, to any node. The few rules here are those that both ends must agree on: whose key
//! a request is for, who may ask it, which of two routes is later, and what makes a quorum.
//!
//! | module | holds |
//! | --- | --- |
//! | `frame`, `codec` | frames; the number and the bytes of each operation |
//! | `request`, `answer`, `permission` | what all audiences share; who may ask what |
//! | `data` | what applications ask: [`DataOp`] |
//! | `admin` | what operators ask and are shown: [`AdminOp`] |
//! | `peer` | what only nodes say: [`PeerOp`] and [`Packet`] |
//! | `stored` | what also goes to disk, and so must read the bytes of every format |

mod admin;
mod answer;
mod answer_codec;
mod codec;
mod data;
mod frame;
mod peer;
mod permission;
mod request;
mod stored;

pub use admin::counters::{Counters, HandoffReport, Histogram};
pub use admin::lease::{DEFAULT_LEASE, LEASES, LeaseStatus, renewal_interval, time_to_outlast};
pub use admin::note::{Failpoint, Note, Stage};
pub use admin::op::AdminOp;
pub use admin::rebuild::{Incomplete, RebuildProgress};
pub use admin::salvage::{LogEnd, SalvageAnswer, SalvageStep, Survivor};
pub use admin::scribing::Scribing;
pub use admin::status::{ArchiveState, Backlogs, DiskSpace, Facts, HttpStatus, NodeStatus, ReplicaStatus, Role};
pub use admin::trust::{DiskFate, Trust};
pub use answer::{Answer, FullCut, Unavailable};
#[doc(hidden)]
pub use answer_codec::RecordsAnswer;
pub use data::op::DataOp;
pub use data::share::{Claim, Share, TokenId};
pub use frame::{
    FrameError, Hello, MAX_FRAME_BYTES, MAX_REQUEST_BYTES, RequestDecoder, VERSION, decode, decode_responses, encode,
    encode_packet,
};
pub use peer::health::{Health, PacketCounts};
pub use peer::mail::{DeliveryId, Letter, NodeTag, ShortEnvelope};
pub use peer::op::{CashiersKeys, NodeCapacity, Order, PeerOp};
pub use peer::packet::{
    Birth, Create, Envelope, Gossip, Jumps, LatestBoot, MemoryQuota, Packet, Payload, PeerMessage, RaftEntry,
    RaftMessage, ScoutsReport, SnapshotEnd, SnapshotSlice,
};
pub use peer::scribing::{FromScribe, ToScribe};
pub use peer::shipping::{Duty, LeadReport, LogReport, Poll, Reach, Shipped, Stand};
pub use request::{Op, Relay, Request, Response};
pub use stored::backup::{
    BackupName, BackupProgress, BackupStatus, CopyProgress, Manifest, PartId, ShardCopy, StoredCopy,
};
pub use stored::failure_domain::{FailureDomain, Spread, Zones};
pub use stored::format::{Format, Formats, Unsupported};
pub use stored::log_mark::{Crew, LogMark, Rebuilt, Tip};
pub use stored::member::{Addr, Boot, ClusterId, DiskId, Joint, Member, ReplicaId, Roster, Route, RouteVersion};
pub use stored::node_record::{Condition, Intent, NodeRecord, Unfit};
pub use stored::scribe::{Page, Post, PostId, SCRIBES, Scribe};
pub use stored::settings::{
    Basis, Choices, ClusterConfig, DEFAULT_RETRY_WINDOW, Origin, Policy, PolicyDigest, PolicyEdit, Settings,
};
pub use stored::standing_order::{StandingOrder, Subject};
pub use stored::token::{Denial, Fingerprint, Grant, NodesDigest, Scope, Secret, StoredScope, Token, TokensVersion};
pub use stored::waybill::{Base, Leg, LegPart, SegmentId, TokenList, Trail, Waybill, WholeCut};
