//! What a drill does to the folder of a node that it has killed.

use std::{
    collections::VecDeque,
    fs::{self, File},
    io::{self, ErrorKind},
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::Mutex,
    time::Duration,
};

use anyhow::{Context, Result};
use rand::{Rng, seq::IndexedRandom};
use tempfile::TempDir;
use wire::Addr;

use super::Site;

const FLIPS: usize = 16;

/// Flips bytes anywhere in the files, except in the zeros with which a log is filled ahead of its use.
pub fn corrupt(folder: &Path, random: &mut impl Rng) -> Result<()> {
    let (files, mut flips) = (files(folder), 0);
    for _ in 0..FLIPS * 1000 {
        let Ok((path, bytes)) = files.choose_weighted(random, |(_, bytes)| *bytes) else { break };
        let (file, offset) = (File::options().read(true).write(true).open(path)?, random.random_range(0..*bytes));
        let mut byte = [0];
        file.read_exact_at(&mut byte, offset)?;
        if byte != [0] {
            file.write_all_at(&[!byte[0]], offset)?;
            flips += 1;
        }
        if flips == FLIPS {
            break;
        }
    }
    Ok(())
}

/// Copies of the folders for one rollback. They are of every node, since the victim is named only when it fires.
pub struct Backups {
    age: Duration,
    /// The oldest first.
    taken: Mutex<VecDeque<(Duration, TempDir)>>,
}

impl Backups {
    pub fn new(age: Duration) -> Backups {
        Backups { age, taken: Mutex::default() }
    }

    /// The nodes go on writing meanwhile, as under any backup of a live disk.
    pub fn take(&self, site: &Site, now: Duration) -> Result<()> {
        let folders: Vec<_> = site.nodes.keys().map(|node| site.node(node).data.clone()).collect();
        let mut taken = self.taken.lock().expect("a thread panicked while it held this lock");
        while taken.get(1).is_some_and(|(time, _)| *time + self.age <= now) {
            taken.pop_front();
        }
        let backup = tempfile::Builder::new().prefix("backup-").tempdir_in(&site.dir)?;
        for folder in folders {
            copy(&folder, &backup.path().join(folder.file_name().unwrap_or_default()))?;
        }
        taken.push_back((now, backup));
        Ok(())
    }

    /// Puts back the latest copy that was old enough at `now`, or else the oldest.
    pub fn restore(&self, site: &Site, node: &Addr, now: Duration) -> Result<()> {
        let taken = self.taken.lock().expect("a thread panicked while it held this lock");
        let old_enough = taken.iter().rfind(|(time, _)| *time + self.age <= now);
        let (_, backup) = old_enough.or(taken.front()).context("no copy of the disk was made in time")?;
        let mut node = site.node(node);
        node.wipe()?;
        Ok(copy(&backup.path().join(node.data.file_name().unwrap_or_default()), &node.data)?)
    }
}

/// Each with its size, in order of name. Folders of rejected files are left out.
pub fn files(folder: &Path) -> Vec<(PathBuf, u64)> {
    let entries = fs::read_dir(folder).into_iter().flatten().flatten();
    let sized = |entry: fs::DirEntry| Some((entry.path(), entry.metadata().ok().filter(|it| it.is_file())?.len()));
    let mut files: Vec<_> = entries.filter_map(sized).collect();
    files.sort();
    files
}

fn copy(from: &Path, to: &Path) -> io::Result<()> {
    fs::create_dir_all(to)?;
    for (path, _) in files(from) {
        match fs::copy(&path, to.join(path.file_name().unwrap_or_default())) {
            Err(error) if error.kind() != ErrorKind::NotFound => return Err(error),
            _ => {}
        }
    }
    Ok(())
}
