//! The file in which `pennyrail changes` keeps its place.

use std::{
    fs::{self, File},
    io::{self, ErrorKind, Write},
    path::{self, PathBuf},
};

use client::FeedCursor;
use http::Problem;
use ledger::Prefix;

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
        self.replace(cursor).map_err(|error| self.unusable(error))
    }

    fn replace(&self, cursor: &FeedCursor) -> io::Result<()> {
        let draft = self.0.with_added_extension("new");
        let mut file = File::create(&draft)?;
        file.write_all(format!("{cursor}\n").as_bytes())?;
        file.sync_all()?;
        fs::rename(draft, &self.0)?;
        File::open(path::absolute(&self.0)?.with_file_name(""))?.sync_all()
    }

    fn unusable(&self, error: impl std::fmt::Display) -> Problem {
        Problem::invalid(format!("--cursor-file {}: {error}", self.0.display()))
    }
}
