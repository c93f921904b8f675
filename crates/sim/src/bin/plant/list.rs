//! The list of planted bugs. They exist only as edits to a copy of the tree, so no build can switch one on.

use std::{fs, path::Path};

use anyhow::{Context, Result, ensure};
use serde::Deserialize;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Bug {
    pub what: String,
    /// The arguments for the `cargo test` that must catch it. With none, the seeds must.
    pub tests: Option<String>,
    /// A file, the text to find in it, and its replacement.
    edits: Vec<(String, String, String)>,
}

/// Each with its name, in the order of the list.
pub fn bugs() -> Result<Vec<(String, Bug)>> {
    let list = include_str!("../../../planted-bugs.toml");
    let bugs: std::collections::BTreeMap<String, Bug> = toml::from_str(list)?;
    let mut bugs: Vec<_> = bugs.into_iter().collect();
    bugs.sort_by_key(|(name, _)| list.find(&format!("[{name}]")));
    Ok(bugs)
}

impl Bug {
    /// The files that it changes, by their path in the tree, with their new contents.
    pub fn edited_files(&self, tree: &Path) -> Result<Vec<(String, String)>> {
        let mut files: Vec<(String, String)> = Vec::new();
        for (file, find, replacement) in &self.edits {
            let path = format!("crates/{file}");
            let text = match files.iter().position(|(edited, _)| *edited == path) {
                Some(at) => files.remove(at).1,
                None => fs::read_to_string(tree.join(&path)).with_context(|| format!("reading {path}"))?,
            };
            let times = text.matches(find).count();
            ensure!(times == 1, "{path} has `{find}` {times} times, not once; update crates/sim/planted-bugs.toml");
            files.push((path, text.replace(find, replacement)));
        }
        Ok(files)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_bug_still_fits_the_code() {
        let tree = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
        let misfit = |(name, bug): (String, Bug)| bug.edited_files(&tree).err().map(|error| format!("{name}: {error}"));
        let misfits: Vec<String> = bugs().unwrap().into_iter().filter_map(misfit).collect();
        assert!(misfits.is_empty(), "{}", misfits.join("\n"));
    }
}
