//! Every node that has joined the cluster: empty objects under `nodes/`, each named for an address, in hexadecimal. Old
//! copies of folders learn from these whom else they must ask.

use bytes::Bytes;
use futures_util::TryStreamExt;
use wire::Addr;

use crate::{Archive, Error};

const FOLDER: &str = "nodes";

impl Archive {
    /// Stores those that the archive does not have yet.
    /// Returns those that were listed before.
    pub async fn add_nodes(&self, nodes: &[Addr]) -> Result<Vec<Addr>, Error> {
        let stored = self.nodes().await?;
        for node in nodes.iter().filter(|node| !stored.contains(node)) {
            self.create(&format!("{FOLDER}/{}", hex::encode(node.as_str())).into(), Bytes::new()).await?;
        }
        Ok(stored)
    }

    pub async fn nodes(&self) -> Result<Vec<Addr>, Error> {
        self.verify().await?;
        let objects: Vec<_> = self.store.list(Some(&FOLDER.into())).try_collect().await?;
        let parse = |name: &str| Some(Addr::from(str::from_utf8(&hex::decode(name).ok()?).ok()?));
        Ok(objects.iter().filter_map(|object| parse(object.location.filename()?)).collect())
    }
}
