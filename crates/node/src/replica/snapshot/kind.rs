//! What the sender and the receiver of a copy both know of its messages.

/// What one of a copy's messages holds.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum SliceKind {
    /// A slice of the shard, or the last part of one.
    Records,
    /// A slice of the entries after a head start, or the last part of one.
    Entries,
    /// A part of a slice that goes on in the next message.
    Fragment,
}
