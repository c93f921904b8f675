//! The list of planted bugs. They exist only as edits to a copy of the tree, so no other build can switch one on.

use std::{collections::BTreeMap, fs, path::Path};

use anyhow::{Context, Result, ensure};
use serde::Deserialize;

const LIST: &str = "crates/sim/planted-bugs.toml";
const CATCHERS: &str = "crates/sim/planted-bugs-caught-by.txt";

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Bug {
    #[serde(skip)]
    pub name: String,
    pub what: String,
    /// The arguments for the `cargo test` that must catch it. With none, the seeds must.
    pub tests: Option<String>,
    /// A file, the text to find in it, and its replacement.
    edits: Vec<(String, String, String)>,
    /// A file, and items for its end, which only the edits use.
    #[serde(default)]
    pub adds: Vec<(String, String)>,
}

/// A file under `crates/`, without a bug and with it.
pub struct EditedFile {
    pub sound: String,
    pub edited: String,
}

/// The bugs come in the order of the list.
pub fn bugs(tree: &Path) -> Result<Vec<Bug>> {
    let list = fs::read_to_string(tree.join(LIST))?;
    let bugs: BTreeMap<String, Bug> = toml::from_str(&list)?;
    let mut bugs = Vec::from_iter(bugs.into_iter().map(|(name, bug)| Bug { name, ..bug }));
    bugs.sort_by_cached_key(|bug| list.find(&format!("[{}]", bug.name)));
    Ok(bugs)
}

/// Gives the test that last caught each bug, by the bug's name.
pub fn catchers(tree: &Path) -> Result<BTreeMap<String, String>> {
    let text = fs::read_to_string(tree.join(CATCHERS))?;
    let pairs = text.lines().filter(|line| !line.starts_with('#')).filter_map(|line| line.split_once(' '));
    Ok(pairs.map(|(bug, test)| (bug.into(), test.into())).collect())
}

pub fn record_catchers(tree: &Path, mut catchers: BTreeMap<String, String>) -> Result<()> {
    let heading = "# The test that last caught each planted bug, which is tried first. `plant --record` writes this.\n";
    let line = |bug: Bug| Some(format!("{} {}\n", bug.name, catchers.remove(&bug.name)?));
    let lines = String::from_iter(bugs(tree)?.into_iter().filter_map(line));
    Ok(fs::write(tree.join(CATCHERS), format!("{heading}{lines}"))?)
}

impl Bug {
    pub fn edited_files(&self, tree: &Path) -> Result<BTreeMap<&str, EditedFile>> {
        let mut files = BTreeMap::new();
        for (path, find, replacement) in &self.edits {
            let sound =
                fs::read_to_string(tree.join("crates").join(path)).with_context(|| format!("reading {path}"))?;
            let file = files.entry(path.as_str()).or_insert(EditedFile { edited: sound.clone(), sound });
            let times = file.edited.matches(find).count();
            ensure!(times == 1, "{path} has `{find}` {times} times, not once; update {LIST}");
            file.edited = file.edited.replace(find, replacement);
        }
        Ok(files)
    }
}
