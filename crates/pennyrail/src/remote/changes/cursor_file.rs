//! The file in which `pennyrail changes` keeps its place.

use std::{
    fs,
    io::{ErrorKind, Write},
    path::PathBuf,
};

use client::FeedCursor;
use http::Problem;
use ledger::Prefix;

use super::durable;

pub struct CursorFile(pub PathBuf);

impl CursorFile {
    /// None if the file is missing or blank, as `touch` and `mktemp` leave it.
    pub fn load(&self, prefix: Prefix) -> Result<Option<FeedCursor>, Problem> {
        let text = match fs::read_to_string(&self.0) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            text => text.map_err(|error| self.unusable(error))?,
        };
        match text.trim_start_matches('\u{feff}').trim() {
            "" => Ok(None),
            text => FeedCursor::given(prefix, text).map(Some).map_err(|invalid| self.unusable(invalid)),
        }
    }

    /// A kill or a power cut meanwhile leaves either cursor, and never half of one.
    pub fn store(&self, cursor: &FeedCursor) -> Result<(), Problem> {
        durable::replace(&self.0, |file| writeln!(file, "{cursor}")).map_err(|error| self.unusable(error))
    }

    fn unusable(&self, error: impl std::fmt::Display) -> Problem {
        Problem::invalid(format!("--cursor-file {}: {error}", self.0.display()))
    }
}
