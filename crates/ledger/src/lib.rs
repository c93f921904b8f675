//! One shard's state machine. It knows nothing of Raft, sockets, disks or clocks.

mod account;
mod command;
mod currency;
mod key;
mod marker;
mod receipt;
mod transfer;

pub use account::{Account, AccountId};
pub use command::{Applied, Command, Parcel, Payee, Refusal, Step};
pub use currency::Currency;
pub use key::{Key, Prefix};
pub use marker::{Epoch, GroupId, Handoff, Marker, Receiver};
pub use receipt::{Delivery, Receipt, ReceiptId, Stream};
pub use transfer::{Amount, Outcome, Rejection, Timestamp, Transfer, TransferId};

/// Input that could never be valid. The text says what is wanted instead.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct Invalid(pub &'static str);
