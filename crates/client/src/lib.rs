//! The Pennyrail client library.
//!
//! [`Client`] keeps its own routing map, follows redirects, and retries each call with the same key until a deadline.
//! [`Session`] is the same protocol with no sockets and no clock. A call goes from `client` to the task in `driver`,
//! whose `session` chooses a node, and out through a `link`. `reply` says what its answer means.
//!
//! ```no_run
//! use pennyrail_client::{Client, Credentials, PayError, Transfer, Unknown, Wait, new_transfer_id};
//!
//! # async fn pay() -> Result<(), Box<dyn std::error::Error>> {
//! let client = Client::connect(vec!["127.0.0.1:7100".into()], Credentials::from_env()?).await?;
//! // Store the id before the first attempt: it is the only way to ask what became of the transfer.
//! let transfer = Transfer { id: new_transfer_id(), from: 1001.into(), to: 1002.into(), amount: 250.try_into()? };
//! loop {
//!     match client.transfer(transfer, Wait::Committed).await {
//!         Ok(commit) => break println!("paid, as entry {}", commit.sequence),
//!         Err(PayError::Rejected { reason, .. }) => break println!("not paid: {reason}"),
//!         Err(PayError::Unknown(Unknown::Silence | Unknown::Unavailable(_))) => continue,
//!         // Waiting will not help, and the id may have paid. Keep it: the error says what to do.
//!         Err(error) => return Err(error.into()),
//!     }
//! }
//! # Ok(()) }
//! ```

#![warn(missing_docs)]

mod admin;
mod backpressure;
mod bulk;
mod cashiers;
mod client;
mod contact;
mod driver;
mod feed;
mod finding;
mod history;
mod holds;
mod ids;
mod link;
mod nodes;
mod pockets;
mod policy;
mod rebuild;
mod reply;
mod salvage;
mod session;
mod tokens;
mod trust;
mod versions;

pub use access::Credentials;
pub use bulk::{Bulk, BulkError};
pub use cashiers::Refill;
pub use client::{Client, ConnectError};
pub use contact::Contact;
pub use feed::{Changes, ExactRewind, FeedCursor, FeedError, Follower, Reading, Rewind, RewindByRange};
pub use finding::{AccountList, AccountPage, BalancePage, Listing, PastBalance, Seeking};
pub use history::PastTransfer;
pub use holds::Release;
pub use ids::{new_transfer_id, transfer_id_for};
pub use nodes::{Node, NodeState};
pub use policy::Ordered;
pub use rebuild::{Rebuilt, Survivor, Wreck};
pub use reply::{
    Caps, Closed, Commit, Concealment, Error, Found, Held, Opened, PayError, Reply, Unknown, is_of_salvage,
};
pub use routing::{Dialling, Routes};
pub use salvage::{LatestReplica, Survivors};
pub use session::{Ask, Session, Wait};
pub use tokens::Spread;
pub use trust::{Revival, Trusted};
pub use types::{
    Account, AccountDetails, AccountFilter, AccountId, Amount, Bookmark, Cap, CapName, CapTotal, ClearCap, Closing,
    Currency, Decision, Effects, Entry, EventId, Extras, Fact, Fee, FoundPayment, Handoff, Hold, HoldEnd, HoldOptions,
    HoldTerm, Instruction, Invalid, Key, Label, Labelling, Labels, Lifetime, ListCursor, Listed, ListedHold, Page,
    PaymentCursor, PaymentPage, PaymentSearch, Period, Pocket, PocketName, Prefix, Query, ReceiptId, Record, Reference,
    Rejection, Rules, Ruling, SearchTerm, SetFrozen, SetLabels, Shares, Terms, Timestamp, Total, Transfer, TransferId,
    Unsearched, Wallet,
};
pub use wire::{
    Addr, BackupName, BackupProgress, Basis, Denial, Format, Formats, Grant, Intent, NodeRecord, NodeStatus, Policy,
    PolicyDigest, PolicyEdit, Route, Scope, Secret, Token, TokenId, Unavailable,
};
// For the rarer types inside those above, such as the parts of a `NodeStatus`.
pub use {types, wire};
