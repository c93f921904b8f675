//! The file in which `pennyrail changes` keeps its place.

use std::{
    fs,
    io::{
        ErrorKind::{self, PermissionDenied, ReadOnlyFilesystem, ResourceBusy},
        Write,
    },
    path::PathBuf,
};

use client::FeedCursor;
use http::Problem;
use ledger::Prefix;

use super::durable;

pub struct CursorFile(pub PathBuf);

impl CursorFile {
    /// None if the file is missing or blank, as `touch` and `mktemp` leave it. It fails if no cursor could be stored, since the
    /// events that were printed meanwhile would be repeated by every run.
    pub fn load(&self, prefix: Prefix) -> Result<Option<FeedCursor>, Problem> {
        let text = match fs::read_to_string(&self.0) {
            Err(error) if error.kind() == ErrorKind::NotFound => {
                return durable::check_folder(&self.0).map(|()| None).map_err(|error| self.unusable(error));
            }
            text => text.map_err(|error| self.unusable(error))?,
        };
        let cursor = match text.trim_start_matches('\u{feff}').trim() {
            "" => None,
            text => Some(FeedCursor::given(prefix, text).map_err(|invalid| self.unusable(invalid))?),
        };
        self.write(&text).map(|()| cursor)
    }

    /// A kill or a power cut meanwhile leaves either cursor. Only in a file that cannot be replaced may a power cut tear one
    /// of over 512 bytes, which its checksum then shows.
    pub fn store(&self, cursor: &FeedCursor) -> Result<(), Problem> {
        self.write(&format!("{cursor}\n"))
    }

    fn write(&self, text: &str) -> Result<(), Problem> {
        let written =
            durable::replace(&self.0, |file| file.write_all(text.as_bytes())).or_else(|error| match error.kind() {
                // The file is mounted by itself, or is all that may be written in its folder.
                ResourceBusy | ReadOnlyFilesystem | PermissionDenied if self.0.exists() => {
                    durable::overwrite(&self.0, text)
                }
                _ => Err(error),
            });
        written.map_err(|error| self.unusable(error))
    }

    fn unusable(&self, error: impl std::fmt::Display) -> Problem {
        Problem::invalid(format!("--cursor-file {}: {error}", self.0.display()))
    }
}
