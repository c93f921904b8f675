//! What can go wrong with the archive, and how much of it may be told.
//!
//! **Invariant:** no error holds the body of a store's response, in which S3 repeats the request's access key and
//! session token. An error's text is for the node's log. Only its [`Error::summary`] may leave the node.

use std::time::Duration;

use ledger::FileId;
use wire::BackupName;

use crate::Location;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(
        "the archive at {0} is missing, or is not the one that this cluster was founded with; \
         give every node the same S3 URL, or a folder that all the machines share"
    )]
    NotShared(Location),
    #[error("the archive at {0} belongs to another cluster; give this one an empty folder or prefix of its own")]
    Foreign(Location),
    #[error("the archive at {0} is fenced: a restore has replaced its cluster")]
    Fenced(Location),
    #[error("the store at {0} ignores `If-None-Match`, so it could lose history; use one with conditional writes")]
    Overwrites(Location),
    #[error(
        "the store at {0} calls an object absent after it was written, so a closed fence could look open; bypass any cache"
    )]
    StaleReads(Location),
    #[error("the fence has keys of its own in {1}_AWS_*, but nothing says where they go; set {1}={0}")]
    UnnamedPlace(Location, &'static str),
    #[error("there is no archive at {0}")]
    NoArchive(Location),
    #[error("the object `{1}` in the archive at {0} cannot be read")]
    BadLineage(Location, &'static str),
    #[error(
        "the object `fence` in the archive at {0} names one cluster on its first line, and another's archive on its second"
    )]
    WrongSuccessor(Location),
    #[error("there is no backup {0} in the archive at {1}; see `pennyrail backups list`")]
    NoBackup(BackupName, Location),
    #[error("backup {0} {1}")]
    BadBackup(BackupName, String),
    #[error("backup {0} lacks history that it needs: {1}")]
    LacksHistory(BackupName, String),
    #[error("the shipped log {0}")]
    BadLog(String),
    #[error("the shipped log {0}")]
    LogOfLaterFormat(String),
    #[error("backup {0} has the name of another")]
    NameTaken(BackupName),
    #[error("archive file {0} is missing; restore it from a backup")]
    Missing(FileId),
    #[error("archive file {0} is damaged ({1}); restore it from a backup")]
    Damaged(FileId, String),
    #[error("{1}")]
    RuinedLogMark(u64, String),
    #[error("archive file {0} already exists with other contents")]
    Taken(FileId),
    #[error("the archive refuses this node's credentials: {0}")]
    Denied(String),
    #[error("the archive cannot be reached: {0}")]
    Unreachable(String),
    #[error("the archive did not answer within {0:?}")]
    TimedOut(Duration),
    #[error("the archive's folder cannot be made: {0}")]
    Folder(#[from] std::io::Error),
    #[error("nothing at {0} says where the cluster's fence is")]
    NoFence(Location),
    #[error("what is at {0} may be only a copy of the fence that was made at {1}")]
    CopiedFence(Location, String),
    #[error(
        "only the lost fence knew for sure how long the old leases are. This archive records {0}, but may have missed a `pennyrail fence \
         --lease`. Give the longest that a node may still hold as --longest-lease TIME. Too short a one can leave two live ledgers"
    )]
    LeaseUnknown(String),
    #[error("the fence at {0} has just been changed by another command; try again")]
    FenceChanged(Location),
    #[error("the fence's link `leases/{1}` at {0} is damaged")]
    DamagedLink(Location, u64),
    #[error("the fence has been changed, but its new link could not be copied, so run the command again: {0}")]
    LinkNotCopied(Box<Error>),
    #[error(
        "a move of the fence to {0} is unfinished, and the last revocations at its old place cannot be read: {2}. If that is gone for good, \
         delete the object `{1}`, and revoke again what was revoked during the move"
    )]
    MoveUnfinished(Location, &'static str, Box<Error>),
    #[error(
        "the earlier archive {1} cannot be read: {2}. The object `ancestors` at {0} names it. If it is elsewhere now, as in a replica of \
         its bucket, edit its line there"
    )]
    AncestorUnread(Location, String, Box<Error>),
    #[error("the object `{1}` at {0} is damaged; delete it")]
    DamagedNote(Location, String),
    #[error("the note `{1}` at {0} has just been changed by another process")]
    NoteChanged(Location, &'static str),
    #[error(
        "the cluster whose archive is at {0} has been founded already, and this folder is from before that. Empty it, and run `pennyrail \
         node --join` on it"
    )]
    Founded(Location),
    #[error(
        "the revocations of an earlier cluster cannot be read: {0}. If it is gone for good, delete the line, and revoke again every token \
         that was revoked there"
    )]
    RevocationsUnread(Box<Error>),
    #[error(
        "the last revocations of a replaced cluster cannot be read: {2}. If its fence's place is gone for good, delete the object `{1}` at \
         {0}, and revoke again what was revoked after the restore began"
    )]
    LateRevocationsUnread(Location, &'static str, Box<Error>),
    #[error(
        "this node's `--archive` is a copy, or a place that the archive has left; give it the right one, or if this is it, run \
         `pennyrail fence --archive` with it, and `--move-to` with the fence's place"
    )]
    Moved,
    #[error("no history is written until this node has read at the fence's place that the archive has not been moved")]
    MayHaveMoved,
    #[error("{0} {1}; keep the fence in the archive itself, or in an empty folder or prefix outside it")]
    UnfitPlace(Location, &'static str),
    #[error(
        "`fence` in the archive at {0} is a folder, and a restore needs that name; if the fence is there, move it with `pennyrail fence --move-to`, and then delete the folder"
    )]
    FenceIsFolder(Location),
    #[error(
        "the fence's second place, {0}, cannot be used, so it may go on giving leases: {1}. Wait for it. If no node can ever reach it \
         again, run `pennyrail fence --second-place-gone`"
    )]
    SecondPlaceUnreached(String, Box<Error>),
    #[error("neither of the fence's places takes this node's sign of life, without which it gets no lease: {0}")]
    NoSignOfLife(Box<Error>),
    #[error(
        "the archive at {0} has no shipped log. A cluster ships one from format 6 on, once it serves, so finish any upgrade first"
    )]
    NeedsShippedLog(Location),
    #[error("there is no standby's copy at {0}; give the --copy of `pennyrail standby follow`")]
    NoStandby(Location),
    #[error("{0} is neither empty nor a standby's copy; give --copy an empty folder or prefix outside every archive")]
    UnfitForCopy(Location),
}

impl Error {
    /// The kind of trouble, with nothing that comes from the configuration or from the store.
    pub fn summary(&self) -> &'static str {
        match self {
            Error::NotShared(_) => "the archive is missing, or is not the one that this cluster was founded with",
            Error::Foreign(_) => "the archive belongs to another cluster",
            Error::Fenced(_) => "the archive is fenced",
            Error::Overwrites(_) => "the archive's store has no conditional writes",
            Error::StaleReads(_) => "the archive's store gives stale answers",
            Error::NoArchive(_) | Error::BadLineage(..) | Error::AncestorUnread(..) => {
                "an earlier cluster's archive cannot be found"
            }
            Error::NoStandby(_) | Error::UnfitForCopy(_) => "the place is not a standby's copy",
            Error::Founded(_) => "the cluster has been founded already",
            Error::NameTaken(_) => "a backup has the name of another",
            Error::NoBackup(..) | Error::BadBackup(..) | Error::LacksHistory(..) => {
                "a backup is missing, incomplete or damaged"
            }
            Error::BadLog(_) | Error::LogOfLaterFormat(_) | Error::NeedsShippedLog(_) => {
                "the shipped log is incomplete, damaged or unreadable"
            }
            Error::Missing(_) => "an archive file is missing",
            Error::Damaged(..) => "an archive file is damaged",
            Error::RuinedLogMark(..) => "a log mark in the archive is damaged",
            Error::Taken(_) => "an archive file already exists with other contents",
            Error::Denied(_) => "the archive refuses this node's credentials",
            Error::Unreachable(_) => "the archive cannot be reached, or fails requests",
            Error::TimedOut(_) => "the archive does not answer",
            Error::NoFence(_)
            | Error::CopiedFence(..)
            | Error::LeaseUnknown(_)
            | Error::FenceChanged(_)
            | Error::DamagedLink(..)
            | Error::LinkNotCopied(_)
            | Error::MoveUnfinished(..)
            | Error::DamagedNote(..)
            | Error::NoteChanged(..)
            | Error::WrongSuccessor(_)
            | Error::UnfitPlace(..)
            | Error::UnnamedPlace(..)
            | Error::SecondPlaceUnreached(..)
            | Error::FenceIsFolder(_) => "the fence cannot be used",
            Error::NoSignOfLife(_) => "the fence cannot be written",
            Error::RevocationsUnread(_) | Error::LateRevocationsUnread(..) => {
                "the revocations of an earlier cluster cannot be read"
            }
            Error::Moved => {
                "the archive has been moved or copied, and this node has the wrong place. If it has the right one, run `pennyrail fence --move-to`"
            }
            Error::MayHaveMoved => "the fence has not been read, which says where the archive is",
            Error::Folder(_) => "the archive's folder cannot be made",
        }
    }
}

impl From<object_store::Error> for Error {
    fn from(error: object_store::Error) -> Error {
        use object_store::Error::{PermissionDenied, Unauthenticated};
        let text = without_body(&error.to_string());
        match error {
            PermissionDenied { .. } | Unauthenticated { .. } => Error::Denied(text),
            // S3 answers a deletion with 200, and an error for each key. The library's type for that is private.
            _ if text.ends_with("(code: AccessDenied)") => Error::Denied(text),
            _ => Error::Unreachable(text),
        }
    }
}

/// Replaces the body of a response with S3's error code. The library's error type is private, so this goes by its text.
fn without_body(text: &str) -> String {
    let Some((request, response)) = text.split_once("Server returned ") else { return text.into() };
    let status = response.strip_prefix("non-2xx status code: ").and_then(|rest| rest.split(':').next());
    let code = response.split_once("<Code>").and_then(|(_, rest)| rest.split_once("</Code>")).map(|(code, _)| code);
    format!("{request}{}: {}", status.unwrap_or("an error"), code.unwrap_or("no error code"))
}
