//! The operator's `rebuild`.

use std::time::Duration;

use client::{Ask, Reply, Survivor, Wreck};
use ledger::Prefix;
use wire::{Incomplete, RebuildProgress, ReplicaId};

use super::{Party, World};
use crate::Failure;

/// As the command's own.
const POLL_INTERVAL: Duration = Duration::from_millis(100);
const ANSWER_TIMEOUT: Duration = Duration::from_secs(1);

impl World {
    /// What the command finds, if these are the nodes that answer it.
    pub fn wrecks(&self, answering: impl IntoIterator<Item = usize>) -> Vec<Wreck> {
        Wreck::all(&Vec::from_iter(answering.into_iter().filter_map(|node| self.status(node))), Prefix::ROOT)
    }

    /// Begins its rebuild, or asks after that. Returns the call.
    pub fn ask_survivor(&mut self, survivor: &Survivor) -> Result<usize, Failure> {
        self.ask_within(0, Ask::Rebuild(survivor.addr.clone(), survivor.replica), ANSWER_TIMEOUT)
    }

    /// Whether the archive, the scribes or the other logs bear out this answer about a survivor. Only those that say that the shard
    /// went on without it, or that no scribe is left, are judged.
    pub(crate) fn bears_out(&self, progress: RebuildProgress, survivor: ReplicaId) -> bool {
        let Some((node, replica)) = self.census().into_iter().find(|(_, it)| it.replica == survivor) else {
            return true;
        };
        let posts = self.nodes().filter_map(|node| self.scribing(node)).flat_map(|it| it.posts);
        let (mut posts, mark) = (posts.filter(|post| post.group == replica.group), self.log_mark(replica.group));
        match progress {
            RebuildProgress::Refused(Incomplete::Late) => {
                let named = posts.map(|post| post.page.tip.index).chain(mark.map(|it| it.tip.index));
                named.chain(self.groups().get(&replica.group).map(|it| it.applied)).any(|index| index > replica.applied)
            }
            RebuildProgress::Refused(Incomplete::Out) => {
                mark.is_some_and(|it| it.crews.iter().any(|it| !it.has(survivor)))
            }
            RebuildProgress::AwaitsScribe => {
                let scribing = self.scribing(node).unwrap_or_default();
                !posts.any(|post| scribing.scribes_of(survivor).iter().any(|scribe| scribe.post == post.id))
            }
            _ => true,
        }
    }

    /// Has every replica on these nodes rebuild its shard, if the nodes that answer show a wreck. All are asked at once, as if each
    /// had its own operator. Gives the last answer of each, once all have ended or the time is up.
    pub fn rebuild(
        &mut self,
        from: &[usize],
        answering: impl IntoIterator<Item = usize>,
        patience: Duration,
    ) -> Result<Vec<(Prefix, Option<RebuildProgress>)>, Failure> {
        let survivors = self.wrecks(answering).into_iter().flat_map(|wreck| {
            let named = wreck.survivors.into_iter().filter(|it| from.contains(&Party::node_at(&it.addr)));
            named.map(move |survivor| (wreck.prefix, survivor, None))
        });
        let (mut rebuilds, deadline) = (Vec::from_iter(survivors), self.now + patience);
        let is_open = |progress: &Option<RebuildProgress>| !progress.is_some_and(RebuildProgress::has_ended);
        while self.now < deadline && rebuilds.iter().any(|(.., progress)| is_open(progress)) {
            for (_, survivor, progress) in rebuilds.iter_mut().filter(|(.., progress)| is_open(progress)) {
                let call = self.ask_survivor(survivor)?;
                while self.calls[call].is_open() && self.step(Duration::MAX)? {}
                *progress = self.calls[call].rebuild_progress();
            }
            self.run_for(POLL_INTERVAL)?;
        }
        Ok(rebuilds.into_iter().map(|(prefix, _, progress)| (prefix, progress)).collect())
    }
}

impl crate::Call {
    pub fn rebuild_progress(&self) -> Option<RebuildProgress> {
        if let Some((_, Reply::Rebuild(Ok(progress)))) = self.reply { Some(progress) } else { None }
    }
}
