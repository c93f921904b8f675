//! Objects of the index that only a listing can find. Each has an empty *witness* outside `index/`, and is known to exist, or to
//! have been lost, while either of the two is listed.

use std::collections::BTreeSet;

use bytes::Bytes;
use object_store::path::Path;

use crate::{Archive, Error};

/// The numbers by which one folder's objects are named, and those of its witnesses.
pub struct Listed([BTreeSet<u64>; 2]);

impl Listed {
    pub fn has_both(&self, number: u64) -> bool {
        self.0.iter().all(|numbers| numbers.contains(&number))
    }

    /// In order, each once.
    pub fn either(&self) -> Vec<u64> {
        self.0[0].union(&self.0[1]).copied().collect()
    }
}

fn witness(path: &Path) -> Path {
    format!("marks/{path}").into()
}

/// What to delete with an object.
pub fn with_witness(path: Path) -> [Path; 2] {
    [witness(&path), path]
}

impl Archive {
    pub(super) async fn add_witness(&self, path: &Path) -> Result<(), Error> {
        // The caller confirms it by a listing. To replace it could hide it again from a store that lists late.
        self.store.probe(&witness(path), Bytes::new()).await.map(drop)
    }

    /// Whether a listing shows the object with this number, and its witness. It asks for few other names, however many there are.
    pub(super) async fn lists_both(&self, folder: &str, number: u64) -> Result<bool, Error> {
        let name = format!("{number:016x}");
        let lists = async |folder: Path| {
            let near = self.store.between(&folder, name[..name.len() - 1].into()..format!("{name}0")).await?;
            Ok::<_, Error>(near.iter().any(|it| it.path.filename() == Some(&name)))
        };
        Ok(tokio::try_join!(lists(folder.into()), lists(witness(&folder.into())))? == (true, true))
    }

    pub(super) async fn list_witnessed(&self, folder: &str) -> Result<Listed, Error> {
        let (own, witnesses) = (folder.into(), witness(&folder.into()));
        let names = tokio::try_join!(self.store.names(&own), self.store.names(&witnesses))?;
        let numbers = |names: Vec<String>| names.iter().filter_map(|it| u64::from_str_radix(it, 16).ok()).collect();
        Ok(Listed([names.0, names.1].map(numbers)))
    }
}
