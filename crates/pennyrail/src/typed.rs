//! Reads each kind of value that options and variables take.
//!
//! **Invariant:** a value means what was typed. Spaces around it are ignored where they can mean nothing, and a value that could mean
//! two things is refused with the reason.

use std::{
    net::Ipv6Addr,
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use anyhow::{Context, Result, anyhow, ensure};
use archive::Location;
use bytesize::ByteSize;
use wire::Addr;

/// In bytes. No node runs in less, so a smaller number without a unit was meant in kilobytes, megabytes or gigabytes.
const MIN_BARE_SIZE: u64 = 128 << 20;

/// A name, a label, or an item of a list.
pub fn word(text: &str) -> Result<String> {
    ensure!(!text.trim().is_empty(), "it is empty");
    Ok(text.trim().into())
}

pub fn zone(text: &str) -> Result<String> {
    let name = word(text)?;
    ensure!(!name.contains(char::is_whitespace), "a zone's name has no spaces");
    Ok(name)
}

pub fn address(text: &str) -> Result<Addr> {
    let text = text.trim();
    ensure!(!text.contains("://"), "an address is a host and a port, such as 10.0.0.1:7100, and not a URL");
    let is_host = |host: &str| {
        let is_one = !host.contains(|it: char| it.is_whitespace() || "/,;\"'".contains(it));
        let has_no_port = !host.contains(':') || host.ends_with(']') || host.parse::<Ipv6Addr>().is_ok();
        (1..=255).contains(&host.len()) && is_one && has_no_port
    };
    ensure!(
        text.rsplit_once(':').is_some_and(|(host, port)| is_host(host) && matches!(port.parse::<u16>(), Ok(1..))),
        "an address is a host and a port, such as 10.0.0.1:7100 or [fd00::1]:7100, and a list has commas between them"
    );
    Ok(text.into())
}

/// Stricter than [`Location`]'s own parser, which must also read whatever an archive has recorded of its ancestors.
pub fn archive(text: &str) -> Result<Location> {
    ensure!(text == text.trim(), "it begins or ends with a space or a line break, which would be part of its name");
    let location = text.parse()?;
    match location {
        Location::Folder(_) => {
            let first = text.split('/').next().unwrap_or_default();
            ensure!(!first.starts_with('~'), "no shell has expanded the ~; write the whole path");
            ensure!(!first.starts_with(['"', '\'']), "the quotes would be part of the folder's name; leave them out");
            ensure!(!first.contains(':'), "begin a bucket with s3://, http:// or https://, or a folder with ./");
        }
        Location::Bucket { .. } => {
            ensure!(!text.contains('?'), "an archive's URL takes no query; give settings in the AWS_* variables")
        }
    }
    Ok(location)
}

pub fn duration(text: &str) -> Result<Duration> {
    let mut units = text.split(|it: char| !it.is_alphabetic());
    ensure!(!units.any(|unit| unit == "M"), "M could be minutes or months; write m, or months");
    Ok(humantime::parse_duration(text.trim())?)
}

/// In bytes.
pub fn size(text: &str) -> Result<u64> {
    let text = text.trim();
    let ByteSize(bytes) = text.parse().map_err(|_| anyhow!("a size is a number and a unit, such as 8GiB or 1.5GB"))?;
    ensure!(
        text.ends_with(char::is_alphabetic) || bytes >= MIN_BARE_SIZE,
        "give a unit, such as {text}MiB or {text}GiB"
    );
    ensure!(bytes > 0, "a size cannot be 0");
    Ok(bytes)
}

pub fn time(text: &str) -> Result<SystemTime> {
    let time = http::parse::rfc_3339(text)?;
    let seconds = time.timestamp().try_into().context("it is before 1970")?;
    // A leap second counts as the second before it.
    Ok(UNIX_EPOCH + Duration::new(seconds, time.timestamp_subsec_nanos() % 1_000_000_000))
}

/// Text from which a key is derived. Either to keep or to drop what cannot be seen might give another key, which pays again.
pub fn order(text: &str) -> Result<String> {
    ensure!(
        word(text)? == text && !text.starts_with('\u{feff}'),
        "it begins or ends with a space, a line break or a byte order mark, which would give another key"
    );
    Ok(text.into())
}

/// The value of a variable that stands for a flag.
pub fn switch(text: &str) -> Result<bool> {
    match text.trim().to_lowercase().as_str() {
        "1" | "true" | "yes" | "on" => Ok(true),
        "" | "0" | "false" | "no" | "off" => Ok(false),
        _ => anyhow::bail!("give 1 or 0"),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_address_is_exactly_one_host_and_port() {
        for text in ["a.test:1", "10.0.0.1:7100", "[fd00::1]:7100", "::1:7100", "ledger_1:7100"] {
            assert_eq!(address(&format!(" {text}\r")).unwrap().as_str(), text);
        }
        for text in ["", "a", "a:0", ":1", "a:1 b:2", "a:1,b:2", "a:1;b:2", "http://a:1", "fd00::1", "a :1", "a:1:2"] {
            assert!(address(text).is_err(), "{text}");
        }
    }

    #[test]
    fn a_mistyped_archive_is_not_taken_for_a_folder() {
        for text in ["archive", "./a:b", "/srv/~a", "my archive", "s3://b/p", "http://h:9000/b"] {
            assert!(archive(text).is_ok(), "{text}");
        }
        for text in ["s3:/b/p", "s3:b", "minio:9000/b", "~/a", "\"/a\"", "s3://b/p\r", " /a", "s3://b/p?region=x"] {
            assert!(archive(text).is_err(), "{text}");
        }
    }

    #[test]
    fn a_unit_is_never_guessed() {
        for text in ["8GiB", "8 GiB", "8Gi", "8gib\r", "8192MiB", "8589934592"] {
            assert_eq!(size(text).unwrap(), 8 << 30, "{text}");
        }
        for text in ["8", "8192", "8388608", "1.5", "1,5GiB", "0GiB", "50%", ""] {
            assert!(size(text).is_err(), "{text}");
        }
        for text in ["90m", "90 min", "1h 30m", "1.5h", " 5400s\r"] {
            assert_eq!(duration(text).unwrap().as_secs(), 5400, "{text}");
        }
        for text in ["5M", "5 M", "1h30M", "5M30s", "PT5M", "5", "1,5h", "1:30"] {
            assert!(duration(text).is_err(), "{text}");
        }
    }
}
