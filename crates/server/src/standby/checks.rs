//! What a promoted cluster would need, and no copying shows: that it can read all of its history, and has machines to run on.

use std::{convert::Infallible, time::Duration};

use archive::Error;
use client::Client;
use futures_util::future::join_all;
use tokio::time::sleep;
use wire::Addr;

use super::{HISTORY, MACHINES, RETRY_INTERVAL, Standby, TICK};

/// Between checks of a history that was whole. Each reads the index of every file.
const HISTORY_INTERVAL: Duration = Duration::from_hours(24);
/// The longest pause before one that was not is checked again.
const MAX_MENDING_PAUSE: Duration = Duration::from_secs(60);
const MACHINES_INTERVAL: Duration = Duration::from_secs(2);
/// It outlasts one lost packet.
const STATUS_TIMEOUT: Duration = Duration::from_secs(3);

impl Standby<'_> {
    /// A large history takes hours, so a copy that has passed once counts as whole until a check finds otherwise.
    pub(super) async fn check_history(&self) -> Infallible {
        self.note_quietly(HISTORY, "the copy's history has yet to be checked");
        if self.copy.was_checked().await.unwrap_or(false) {
            self.note(HISTORY, Vec::new());
        }
        let mut pause = RETRY_INTERVAL;
        loop {
            let trouble = match self.count_holes().await {
                Ok(0) => None,
                Ok(holes) => {
                    Some(format!("files of history that the copy lacks, and that are being copied again: {holes}"))
                }
                Err(why) => Some(format!("the copy's history cannot be read: {why}")),
            };
            let is_whole = trouble.is_none();
            self.note(HISTORY, Vec::from_iter(trouble));
            sleep(if is_whole { HISTORY_INTERVAL } else { pause }).await;
            pause = if is_whole { RETRY_INTERVAL } else { MAX_MENDING_PAUSE.min(2 * pause) };
        }
    }

    /// Hands them to the mirror. Those that the primary lacks too are the mirror's own trouble.
    async fn count_holes(&self) -> Result<usize, Error> {
        self.found.borrow_mut().wants_links = true;
        let links = loop {
            let links = self.found.borrow_mut().links.take();
            match links {
                Some(links) => break links,
                None => sleep(TICK).await,
            }
        };
        let unreadable = self.copy.unreadable_files(links).await?;
        let holes = {
            let found = &mut *self.found.borrow_mut();
            found.unreadable = &unreadable - &found.lost_files;
            found.unreadable.len()
        };
        if holes == 0 {
            self.copy.note_checked().await?;
        }
        Ok(holes)
    }

    /// A promotion serves with a majority of its machines, but no switch-over should leave a healthy primary for that.
    pub(super) async fn check_machines(&self) -> Infallible {
        let (own, format) = (&self.successor.config.addr, self.successor.config.formats.newest);
        let others = Vec::from_iter(self.seeds.iter().filter(|seed| *seed != own).cloned());
        let client = |node: &Addr| Client::new(vec![node.clone()], self.membership.credentials.clone());
        let clients = Vec::from_iter(others.iter().map(|node| (node, client(node).with_timeout(STATUS_TIMEOUT))));
        loop {
            let why_unfit = async |(node, client): &(&Addr, Client)| match client.status(Some((*node).clone())).await {
                Ok(status) if status.formats.check(format).is_ok() => None,
                Ok(_) => Some(format!("{node}, whose program lacks format {format}")),
                Err(_) => Some(node.to_string()),
            };
            let unfit = Vec::from_iter(join_all(clients.iter().map(why_unfit)).await.into_iter().flatten());
            let needed = usize::from(self.successor.replicas.or(self.found.borrow().replicas).unwrap_or(1));
            // Machines may join that are not seeds, so without `--nodes` there are taken to be enough.
            let planned = self.successor.nodes.map_or(needed, |nodes| nodes as usize).max(others.len() + 1);
            let (up, unfit) = (planned - unfit.len(), unfit.join(", and at "));
            let trouble = (up < needed).then(|| match unfit.is_empty() {
                true => format!("each shard has {needed} copies, and the standby has machines for {up}; add some, or give --replicas"),
                false => format!("each shard has {needed} copies, and a promoted cluster would lack the node at {unfit}"),
            });
            self.note(MACHINES, Vec::from_iter(trouble));
            sleep(MACHINES_INTERVAL).await;
        }
    }

    /// For what is no news at a start.
    fn note_quietly(&self, task: &'static str, trouble: &str) {
        self.found.borrow_mut().troubles.insert(task, vec![trouble.into()]);
    }
}
