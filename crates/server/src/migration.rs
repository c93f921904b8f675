//! Keeps a node from raising the format of an old folder while its cluster still runs in the old one.
//!
//! The first packet of such a node would stop every older program that heard it, and its folder could not go back. No
//! answer about money rests on this check: a node that it misses stops by name later, and keeps its folder.

use std::time::Duration;

use access::Credentials;
use client::Client;
use disk::Error;
use futures_util::{StreamExt, stream::FuturesUnordered};
use node::Config;
use startup::OldFolder;

/// A node that is silent for this long is taken to have been stopped. A migration waits this long once on each node.
const STATUS_TIMEOUT: Duration = Duration::from_secs(2);

/// Fails if another node of the folder's cluster answers in a format in which this program cannot serve.
pub fn check_peers(folder: &OldFolder, config: &Config, credentials: &Credentials) -> Result<(), Error> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        let mut peers = folder.nodes.clone();
        peers.extend(config.seeds.iter().cloned());
        peers.remove(&config.addr);
        let client = Client::new(Vec::from_iter(peers.clone()), credentials.clone()).with_timeout(STATUS_TIMEOUT);
        let mut statuses = FuturesUnordered::from_iter(peers.into_iter().map(|peer| client.status(Some(peer))));
        while let Some(status) = statuses.next().await {
            if let Ok(peer) = status
                && peer.cluster_config.is_some_and(|it| it.cluster == folder.cluster)
                && let Err(unsupported) = config.formats.check(peer.format)
            {
                return Err(Error::ClusterFormat(peer.addr, unsupported));
            }
        }
        tracing::info!("raising the data folder from format {} to {}", folder.format, config.formats.oldest);
        Ok(())
    })
}
