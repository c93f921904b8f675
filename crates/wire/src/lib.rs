//! What clients and nodes say to each other, and how it is framed. It does no I/O.
//!
//! Any request may be sent again, to any node. The few rules here are those that both ends must agree on: whose key
//! a request is for, who may ask it, which of two routes is later, and what makes a quorum.

mod backup;
mod counters;
mod format;
mod frame;
mod health;
mod lease;
mod member;
mod node_record;
mod note;
mod peer;
mod request;
mod settings;
mod share;
mod status;
mod token;
mod trust;

pub use backup::{BackupName, BackupProgress, BackupStatus, CopyProgress, Manifest, PartId, ShardCopy};
pub use counters::{Counters, HandoffReport, Histogram};
pub use format::{Format, Formats, Unsupported};
pub use frame::{
    FrameError, Hello, MAX_FRAME_BYTES, MAX_REQUEST_BYTES, RequestDecoder, VERSION, decode, encode, encode_packet,
};
pub use health::{Health, PacketCounts};
pub use lease::{DEFAULT_LEASE, LEASES, LeaseStatus, renewal_interval, time_to_outlast};
pub use member::{Addr, Boot, ClusterId, DiskId, Member, ReplicaId, Roster, Route, RouteVersion};
pub use node_record::{Condition, Intent, NodeRecord};
pub use note::{Failpoint, Note, Stage};
pub use peer::{
    Birth, Create, Envelope, Gossip, LatestBoot, Packet, Payload, PeerMessage, RaftEntry, RaftMessage, Room,
    SnapshotEnd, SnapshotSlice,
};
pub use request::{Answer, NodeCapacity, Op, Order, PeerOp, Relay, Request, Response, Unavailable};
pub use settings::{Basis, ClusterConfig, DEFAULT_RETRY_WINDOW, Origin, Policy, PolicyDigest, PolicyEdit};
pub use share::{Claim, Share, TokenId};
pub use status::{Facts, HttpStatus, NodeStatus, ReplicaStatus, Role};
pub use token::{Denial, Fingerprint, Grant, NodesDigest, Scope, Secret, Token, TokensVersion};
pub use trust::{DiskFate, LostDisk, Trust};
