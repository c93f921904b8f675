//! The values that clients, nodes and the ledger exchange: ids, amounts, transfers, records and markers of ownership.
//!
//! It has none of the ledger's state machine, so that a client can use these values without depending on that.

mod account;
mod currency;
mod cursors;
mod digest;
pub mod extensible;
mod extras;
mod feed;
mod finding;
mod hold;
mod key;
mod labels;
mod marker;
mod period;
mod pocket;
mod query;
mod rebuilt;
mod receipt;
mod record;
mod rules;
mod stopwatch;
pub mod table;
mod terms;
mod terms_codec;
mod token;
mod told;
mod totals;
mod transfer;

pub use account::{Account, AccountId, FreezeProbe, Opener, SetFrozen, mix};
pub use currency::Currency;
pub use cursors::Cursors;
pub use digest::{Words, digest};
pub use extras::{Detailed, Effects, Extras};
pub use feed::*;
pub use finding::*;
pub use hold::{Hold, HoldOptions, HoldTerm, Lifetime};
pub use key::{Key, Prefix};
pub use labels::{Label, Labelling, Labels, SetLabels};
pub use marker::{Epoch, GroupId, Handoff, Marker, Parcel, Receiver};
pub use period::{Day, Period};
pub use pocket::{Pocket, PocketName, Shares, Wallet};
pub use query::{Bookmark, FileId, Page, Place, Query, QueryResult, Stamp};
pub use receipt::{Delivery, Receipt, ReceiptId, Stream, Watermark};
pub use record::{Entry, Fact, HoldEnd, Record};
pub use rules::{Cap, CapName, CapTotal, ClearCap, Closing, Ruled, Rules, Ruling};
pub use stopwatch::{Leap, Millis, Reading};
pub use terms::{Breakdown, Fee, Instruction, Opening, Reference, Terms, Traces};
pub use terms_codec::LastTerm;
pub use token::TokenId;
pub use told::{Admission, Told, ToldEffects};
pub use totals::{Sums, Tally, Total, Unacknowledged};
pub use transfer::{Amount, Outcome, Rejection, Timestamp, Transfer, TransferId, UsedKey};

/// Input that could never be valid. The text says what is wanted instead.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct Invalid(pub &'static str);
