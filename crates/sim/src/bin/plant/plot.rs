//! The copy of the tree in which the bugs are planted, and its build.

use std::{
    collections::BTreeSet,
    fs,
    path::{Path, PathBuf},
    process::Command,
};

use anyhow::{Context, Result, ensure};
use serde::Deserialize;

use crate::switches::Switches;

/// It is kept between runs, so that only what has changed is built again.
pub struct Plot {
    tree: PathBuf,
    target: PathBuf,
}

/// An executable, as `cargo` reports it.
#[derive(Deserialize)]
pub struct Program {
    pub executable: PathBuf,
    manifest_path: PathBuf,
    pub target: Target,
    pub profile: Profile,
}

#[derive(Deserialize)]
pub struct Target {
    pub name: String,
    pub kind: [String; 1],
}

#[derive(Deserialize)]
pub struct Profile {
    pub test: bool,
}

impl Program {
    pub fn crate_folder(&self) -> &Path {
        self.manifest_path.parent().expect("a manifest has no folder")
    }
}

impl Plot {
    pub fn new(original: &Path, switches: &Switches) -> Result<Plot> {
        let target = std::env::var_os("CARGO_TARGET_DIR").map_or_else(|| original.join("target"), PathBuf::from);
        let target = std::path::absolute(target)?.join("planted");
        let (tree, index) = (target.join("tree"), target.join("files"));
        let listed = ["ls-files", "-z", "--cached", "--others", "--exclude-standard"];
        let listing = output_of(Command::new("git").current_dir(original).args(listed))?;
        let paths = BTreeSet::from_iter(listing.split('\0').filter(|path| original.join(path).is_file()));
        let earlier = fs::read_to_string(&index).unwrap_or_default();
        for gone in earlier.split('\0').filter(|path| !paths.contains(path) && tree.join(path).is_file()) {
            fs::remove_file(tree.join(gone))?;
        }
        for path in paths {
            let (from, to) = (original.join(path), tree.join(path));
            let contents = switches.apply(path, fs::read(&from)?)?;
            if !fs::read(&to).is_ok_and(|old| old == contents) {
                fs::create_dir_all(to.parent().expect("a file has no folder"))?;
                fs::write(&to, contents)?;
                fs::set_permissions(to, from.metadata()?.permissions())?;
            }
        }
        fs::write(index, listing)?;
        Ok(Plot { tree, target })
    }

    pub fn check(&self) -> Result<()> {
        output_of(&mut self.cargo("check")).map(drop)
    }

    /// Builds the workspace's programs, and the tests that `cargo test` would for these arguments.
    pub fn build(&self, targets: BTreeSet<String>) -> Result<Vec<Program>> {
        // The simulator's own program is built along with its suite.
        let arguments = ["--no-run", "--message-format=json-render-diagnostics", "--test=suite"];
        let messages = output_of(self.cargo("test").args(arguments).args(targets))?;
        Ok(messages.lines().filter_map(|line| serde_json::from_str(line).ok()).collect())
    }

    fn cargo(&self, verb: &str) -> Command {
        let mut cargo = Command::new(env!("CARGO"));
        cargo.current_dir(&self.tree).args([verb, "--workspace", "--offline", "--quiet"]);
        cargo.env("CARGO_TARGET_DIR", &self.target).env("CARGO_PROFILE_DEV_DEBUG", "false");
        cargo
    }
}

pub fn output_of(command: &mut Command) -> Result<String> {
    let output = command.output().with_context(|| format!("running {command:?}"))?;
    ensure!(output.status.success(), "{command:?} failed:\n{}", String::from_utf8_lossy(&output.stderr));
    Ok(String::from_utf8(output.stdout)?)
}
