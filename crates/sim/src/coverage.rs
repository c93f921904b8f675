//! Counts of the rare paths that runs reached. A run that finds nothing proves little unless it got there.

use std::ops::{AddAssign, Index};

use strum::{EnumCount, EnumIter};

#[derive(Clone, Copy, Debug, PartialEq, Eq, EnumCount, EnumIter)]
pub enum Path {
    Split,
    Merge,
    SplitAborted,
    MergeAborted,
    HandoffRefused,
    MergeWithLaggard,
    ThirdParcel,
    SpoiledParcel,
    NewGiverWhileCopying,
    NewGiverWhileSealed,
    NewReceiverWhileTaking,
    ReceiptsHandedOver,

    UnvouchedStart,
    UnanimousElection,
    VouchedAgain,
    UnvouchedRefusesLeader,
    OperatorTrusted,
    DiskSetAside,
    DiskFailed,
    Wiped,
    RolledBackUnseen,
    CorruptedUnseen,
    Destroyed,

    MemberReplaced,
    Drained,
    Gathered,
    Relieved,
    LeaderMovedItself,
    Stopped,
    SnapshotRestored,
    SnapshotMidHandoff,
    HeadStart,
    Checkpoint,
    Tombstone,

    Committed,
    Replayed,
    EarlyKeyCommitted,
    EarlyKeyGivenUp,
    Settled,
    FeesOnReceipts,
    FeesInOneStep,
    Refunded,
    InsufficientFunds,
    UnknownPayer,
    UnknownPayee,
    CurrencyMismatch,
    UnknownFeePayee,
    UnknownPayment,
    RefundExceedsPayment,
    AlreadyRefunded,
    IdempotencyConflict,
    AccountFrozen,
    OtherVersion,
    Held,
    HoldReplayed,
    Captured,
    HoldReleased,
    HoldNotOpen,
    FundsHeld,
    TooManyHolds,
    PaidInPart,
    RulingReplayed,
    RefundedAgainAfterALookUp,
    Swept,
    NothingSwept,
    SequenceMismatch,
    CapExceeded,
    CapPeriodOver,
    AccountClosed,
    HoldsOpen,
    UnknownPocket,
    DrewOnSeveralPockets,
    RefundedToAPocket,
    SweptPockets,
    FareOwed,
    CapturedInPart,
    HoldReplaced,
    Redirected,
    Relayed,
    LeaderConfirmed,
    Reset,
    Overloaded,
    PayeeUnreachable,
    Forwarded,
    PayeesCheckedTogether,
    PayeeLeftToItsOwner,
    NotYetCredited,
    AuditedAtRest,
    AuditedInFlight,
    Unaudited,

    FileWritten,
    FileNotWritten,
    UnsyncedNameLost,
    FileRead,
    FilesReadTogether,
    LateFirstAttempt,
    LateKeyReplayed,
    RefundedAfterALookUp,
    MarkFoundInArchive,
    ArchiveBehind,
    ArchiveUnreadable,
    SlowSearch,
    LaterPage,
    PeriodSought,
    IdleTimeSkipped,
    PageSkipsWrongTimes,

    FeedFileRead,
    FeedForkRead,
    FeedPageInTrouble,
    FeedCompletenessFell,

    WholeCut,
    CutNotWhole,
    TrailRenewed,
    TrailFromBirth,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Coverage([u64; Path::COUNT]);

impl Coverage {
    pub(crate) fn count(&mut self, path: Path) {
        self.0[path as usize] += 1;
    }

    pub(crate) fn count_if(&mut self, reached: bool, path: Path) {
        self.0[path as usize] += u64::from(reached);
    }
}

impl Default for Coverage {
    fn default() -> Self {
        Coverage([0; Path::COUNT])
    }
}

impl Index<Path> for Coverage {
    type Output = u64;

    fn index(&self, path: Path) -> &u64 {
        &self.0[path as usize]
    }
}

impl AddAssign<&Coverage> for Coverage {
    fn add_assign(&mut self, other: &Coverage) {
        self.0.iter_mut().zip(other.0).for_each(|(sum, count)| *sum += count);
    }
}
