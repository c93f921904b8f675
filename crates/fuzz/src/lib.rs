//! Everything that reads bytes from outside, as functions that must not panic on any input.
//!
//! `cargo test -p fuzz` mutates a real cluster's traffic and files for a few seconds. `crates/fuzz/run` starts from the same
//! seeds and is guided by coverage.

mod http_framing;
mod rig;
mod seeds;
mod targets;

pub use seeds::Seeds;

pub struct Target {
    pub name: &'static str,
    /// Returns whether the input was taken as valid.
    pub run: fn(&[u8]) -> bool,
    pub seeds: fn(Seeds) -> Vec<Vec<u8>>,
}

pub const TARGETS: [Target; 7] = [
    Target { name: "frames", run: targets::frames, seeds: |seeds| seeds.frames },
    Target { name: "requests", run: targets::requests, seeds: |seeds| seeds.requests },
    Target { name: "files", run: targets::files, seeds: |seeds| seeds.folders },
    Target { name: "resealed-files", run: targets::resealed_files, seeds: |seeds| seeds.folders },
    Target { name: "snapshot", run: targets::snapshot, seeds: |seeds| seeds.snapshots },
    Target { name: "http", run: targets::http, seeds: |seeds| seeds.http },
    Target { name: "http-framing", run: http_framing::compare, seeds: |_| http_framing::SEEDS.map(Vec::from).into() },
];

/// Separates the parts of one input. Unlike a length, it survives a mutation that makes a part longer.
const SEPARATOR: &[u8] = b"\n--8<--\n";

fn parts(input: &[u8]) -> impl Iterator<Item = &[u8]> {
    let mut rest = Some(input);
    std::iter::from_fn(move || {
        let bytes = rest?;
        let end = bytes.windows(SEPARATOR.len()).position(|window| window == SEPARATOR);
        rest = end.map(|end| &bytes[end + SEPARATOR.len()..]);
        Some(&bytes[..end.unwrap_or(bytes.len())])
    })
}
