//! What a drill does to the folder of a node that it has killed.

use std::{
    fs::{self, File},
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};

use anyhow::Result;
use rand::{Rng, seq::IndexedRandom};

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

/// Each with its size, in order of name. Folders of rejected files are left out.
pub fn files(folder: &Path) -> Vec<(PathBuf, u64)> {
    let entries = fs::read_dir(folder).into_iter().flatten().flatten();
    let sized = |entry: fs::DirEntry| Some((entry.path(), entry.metadata().ok().filter(|it| it.is_file())?.len()));
    let mut files: Vec<_> = entries.filter_map(sized).collect();
    files.sort();
    files
}
