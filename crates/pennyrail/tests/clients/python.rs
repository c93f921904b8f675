//! Python, for the tests that need it. They are ignored by default, and `.ci/run` runs them.

use std::{path::Path, process::Command, sync::Mutex};

/// `python3` with this package, which pip installs into the target folder if it is not there yet.
pub fn python_with(package: &str, version: &str) -> Command {
    // One test must not use a package that another is still installing.
    static INSTALLING: Mutex<()> = Mutex::new(());
    let _turn = INSTALLING.lock();
    let folder = Path::new(env!("CARGO_TARGET_TMPDIR")).join(format!("{package}-{version}"));
    if !folder.exists() {
        let mut pip = Command::new("python3");
        pip.args(["-m", "pip", "install", "--quiet", &format!("{package}=={version}"), "--target"]).arg(&folder);
        assert!(pip.status().is_ok_and(|status| status.success()), "{package} could not be installed with pip");
    }
    let mut python = Command::new("python3");
    python.env("PYTHONPATH", folder);
    python
}
