//! Where the log goes, and in what form.

mod queue;

use std::io::{IsTerminal, Write, stderr};

use tracing::Level;
use tracing_subscriber::{filter::Targets, prelude::*};

pub use self::queue::{flush, never_wait};

#[derive(Clone, Copy, clap::Args)]
#[command(next_help_heading = "Logging")]
pub struct Logs {
    /// How to write the log, which goes to stderr
    #[arg(long, value_name = "FORMAT", env = "PENNYRAIL_LOG_FORMAT", default_value = "text", ignore_case = true)]
    log_format: Format,
    /// One of error, warn, info and debug, which adds each step of a handoff and each checkpoint
    #[arg(long, value_name = "LEVEL", env = "PENNYRAIL_LOG_LEVEL", default_value = "info")]
    log_level: Level,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Format {
    Text,
    Json,
}

impl Logs {
    pub const PLAIN: Logs = Logs { log_format: Format::Text, log_level: Level::INFO };

    pub fn start(self) {
        // Stderr may be on the very disk that is full, and a complaint about that would panic.
        let logs = tracing_subscriber::fmt().with_writer(|| queue::Stderr).log_internal_errors(false);
        let logs = logs.with_max_level(self.log_level).with_target(false);
        // The S3 client reports each retry, and a store that throttles causes hundreds.
        let s3 = if self.log_level == Level::INFO { Level::WARN } else { self.log_level };
        let targets = Targets::new().with_default(self.log_level).with_target("object_store", s3);
        match self.log_format {
            Format::Text => logs.with_ansi(stderr().is_terminal()).finish().with(targets).init(),
            Format::Json => logs.json().flatten_event(true).finish().with(targets).init(),
        }
    }
}

/// Writes the last words of a process, after its log.
pub fn say(text: &str) {
    _ = queue::Stderr.write_all(format!("{text}\n").as_bytes());
    flush();
}
