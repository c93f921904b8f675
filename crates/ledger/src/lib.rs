//! One shard's state machine. It knows nothing of Raft, sockets, disks or clocks.
//!
//! Start at `shard`, which decides who may do what. `books` moves money, `handoff` moves keys, `history` moves
//! records to the archive, and `store` holds it all. Replicas that apply the same commands reach the same state,
//! down to the bytes of every parcel.

mod account;
mod books;
mod command;
mod currency;
mod cursors;
mod cut;
mod digest;
mod handoff;
mod history;
mod key;
mod marker;
mod outbox;
mod receipt;
mod secret;
mod shard;
mod snapshot;
mod store;
mod transfer;

pub use account::{Account, AccountId};
pub use command::{Applied, Command, Parcel, Payee, Refusal, Step};
pub use currency::Currency;
pub use cursors::Cursors;
pub use cut::{Cut, Sums, Tally, Total};
pub use digest::digest;
pub use handoff::{Giving, Taking};
pub use history::{
    Absence, Bookmark, Collected, Collecting, Contents, Entry, Excerpt, Fact, FileId, Fold, Forgetting, Link, Page,
    Progress, Query, QueryResult, Record, Row, Rows, Search, Span, Wanted,
};
pub use key::{Key, Prefix};
pub use marker::{Epoch, GroupId, Handoff, Marker, Receiver};
pub use outbox::Outbox;
pub use receipt::{Delivery, Receipt, ReceiptId, Stream, Watermark};
pub use secret::HashSecret;
pub use shard::Shard;
pub use snapshot::{CopyId, Restore, Slice};
pub use transfer::{Amount, Outcome, Rejection, Timestamp, Transfer, TransferId};

/// The most that a shard's `max_depth` can be. It keeps a slot for each prefix of that depth.
pub const MAX_DEPTH: u8 = 24;

/// Input that could never be valid. The text says what is wanted instead.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct Invalid(pub &'static str);
