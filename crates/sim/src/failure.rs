//! The ways in which a run can fail.

use std::time::Duration;

use check::Violation;
use ledger::{GroupId, Marker};
use wire::{BackupName, Format, ReplicaId};

#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum Failure {
    #[error("two owners: {0:?} and {1:?} both serve")]
    TwoOwners(Marker, Marker),
    #[error("an epoch did not rise: {later:?} came after {earlier:?}")]
    EpochFell { earlier: Marker, later: Marker },
    #[error("replicas differ: two of {group:?} have other states at index {index}")]
    Diverged { group: GroupId, index: u64 },
    #[error("two leaders: {group:?} had both in term {term}")]
    TwoLeaders { group: GroupId, term: u64 },
    #[error("zone {zone} has too many voters of {group:?}: {roster:?}")]
    CrowdedZone { zone: usize, group: GroupId, roster: wire::Roster },
    #[error("a replica came back after its tombstone: {0:?}")]
    Revived(ReplicaId),
    #[error("a copy failed its digest, though no fault had changed it")]
    Spoiled,
    #[error("a node stopped: {0}")]
    Stopped(String),
    #[error("a sound disk was set aside: {0}")]
    Distrusted(String),
    #[error("a witness vouched for the disk of n{0}, which had run elsewhere since")]
    StaleWitness(usize),
    #[error("a harmed replica was taken on trust: {0:?}")]
    TrustedHarm(ReplicaId),
    #[error("{0:?} was found older than its archive, though most of its disks were sound")]
    FalselyOutdated(GroupId),
    #[error("a wrong backup, {0}: {1}")]
    BadBackup(BackupName, String),
    #[error("a wrong cut in the shipped log, at waybill {0}: {1}")]
    BadCut(u64, String),
    #[error("from {0:?} on, a payment was in no whole cut of the shipped log for {1:?}")]
    StaleCut(Duration, Duration),
    #[error("a packet in format {0} holds a message or a command of a later one")]
    EarlyCommand(Format),
    #[error("n{0} restarted in an earlier format than it had reached")]
    ForgottenFormat(usize),
    #[error("n{0} went to work again, after it had stopped for the fence")]
    ForgottenFence(usize),
    #[error("two live ledgers: a replaced cluster answered {0}")]
    TwoLedgers(String),
    #[error("a confirmed order was undone: {0}")]
    LostOrder(String),
    #[error("c{client} takes {span:?} for down, though it serves")]
    FalseOutage { client: usize, span: ledger::Prefix },
    #[error("a senseless answer: {0}")]
    Senseless(String),
    #[error("stuck: {0}")]
    Stuck(String),
    #[error("too slow: {call} took {took:?}, and was owed an answer in {limit:?}")]
    Slow { call: String, took: Duration, limit: Duration },
    #[error("{0}")]
    History(Violation),
    #[error("a wrong record: {0}")]
    Misrecorded(String),
    #[error("panic: {0}")]
    Panic(String),
}
