//! Every relative link and source path in the Markdown files must lead somewhere.

use std::{
    fs,
    path::{Path, PathBuf},
};

const ROOT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");
/// The top-level folders that hold Markdown files. A code span that starts with one of them is taken for a path.
const FOLDERS: [&str; 8] = ["bench", "clients", "crates", "docs", "examples", "journal", "outside-check", "scenarios"];

#[test]
fn every_relative_link_resolves() {
    let mut broken = Vec::new();
    for document in documents() {
        let text = prose(&document);
        let links = text.split("](").skip(1).filter_map(|rest| Some(rest.split_once(')')?.0));
        for link in links.filter(|link| !link.contains("://")) {
            let (path, anchor) = link.split_once('#').unwrap_or((link, ""));
            let target = if path.is_empty() { document.clone() } else { document.with_file_name(path) };
            if !target.exists() || !(anchor.is_empty() || has_anchor(&target, anchor)) {
                broken.push(format!("{}: {link}", document.strip_prefix(ROOT).unwrap().display()));
            }
        }
    }
    assert!(broken.is_empty(), "these links lead nowhere:\n{}", broken.join("\n"));
}

/// The journal is exempt, because it names files as they were when each entry was written.
#[test]
fn every_source_path_exists() {
    let (root, mut missing) = (Path::new(ROOT), Vec::new());
    for document in documents().iter().filter(|document| !document.starts_with(root.join("journal"))) {
        for span in prose(document).split('`').skip(1).step_by(2) {
            let Some((folder, _)) = span.split_once('/') else { continue };
            // A path may also start at a crate, as in `ledger/tests/rules`.
            let is_in_crate = span.contains("/src/") || span.contains("/tests");
            let base = match FOLDERS.contains(&folder) {
                true => root.to_owned(),
                false if is_in_crate && root.join("crates").join(folder).is_dir() => root.join("crates"),
                false => continue,
            };
            let is_pattern = span.contains(['*', ' ']) || span.contains("NAME");
            if !is_pattern && !base.join(span).exists() {
                missing.push(format!("{}: {span}", document.strip_prefix(ROOT).unwrap().display()));
            }
        }
    }
    assert!(missing.is_empty(), "these paths do not exist:\n{}", missing.join("\n"));
}

fn documents() -> Vec<PathBuf> {
    let entries = |folder: &Path| Vec::from_iter(folder.read_dir().unwrap().map(|entry| entry.unwrap().path()));
    let mut paths = entries(Path::new(ROOT));
    let mut folders = Vec::from(FOLDERS.map(|folder| Path::new(ROOT).join(folder)));
    while let Some(folder) = folders.pop() {
        for path in entries(&folder).into_iter().filter(|path| !path.ends_with("node_modules")) {
            if path.is_dir() { folders.push(path) } else { paths.push(path) }
        }
    }
    paths.retain(|path| path.extension().is_some_and(|extension| extension == "md"));
    assert!(paths.iter().any(|path| path.ends_with("docs/start.md")), "the documents were not found");
    paths
}

/// A document's text without its fenced code blocks.
fn prose(document: &Path) -> String {
    fs::read_to_string(document).unwrap().split("```").step_by(2).collect()
}

/// Whether a heading of the document has this anchor, as GitHub derives it.
fn has_anchor(document: &Path, anchor: &str) -> bool {
    prose(document).lines().filter(|line| line.starts_with('#')).any(|heading| {
        let words = heading.trim_start_matches('#').trim().to_lowercase().replace(' ', "-");
        words.chars().filter(|c| c.is_alphanumeric() || matches!(c, '-' | '_')).eq(anchor.chars())
    })
}

#[test]
fn the_reference_has_every_flag_of_the_commands_that_run_nodes() {
    let reference = include_str!("../../../docs/reference/configuration.md");
    for command in ["init", "node", "up"] {
        let (of_nodes, of_up) = reference.split_once("## `pennyrail up`").unwrap();
        let help = std::process::Command::new(env!("CARGO_BIN_EXE_pennyrail")).args([command, "-h"]).output().unwrap();
        let words = str::from_utf8(&help.stdout).unwrap().lines().filter_map(|line| line.split_whitespace().next());
        for flag in words.filter(|word| word.starts_with("--")) {
            assert!(if command == "up" { of_up } else { of_nodes }.contains(flag), "it lacks {command} {flag}");
        }
    }
}
