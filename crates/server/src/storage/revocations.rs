//! Keeps revocations at the fence for the node. They wait neither for the archive, nor for a look at the fence.

use std::sync::Arc;

use archive::Fence;
use node::{ArchiveResult, Event};
use tokio::{runtime::Handle, sync::watch, time::timeout};
use wire::Fingerprint;

use crate::inbox::{InboxSender, Message};

#[derive(Clone)]
pub struct RevocationKeeper {
    runtime: Handle,
    /// As of the last look. None until one has found it.
    fence: Arc<watch::Sender<Option<Fence>>>,
    to_loop: InboxSender,
}

impl RevocationKeeper {
    pub(super) fn new(runtime: Handle, to_loop: InboxSender) -> RevocationKeeper {
        RevocationKeeper { runtime, fence: Arc::default(), to_loop }
    }

    pub(super) fn follow(&self, fence: &Fence) {
        self.fence.send_replace(Some(fence.patient()));
    }

    /// See [`node::ArchiveTask::KeepAtFence`].
    pub fn keep(&self, revoked: Vec<Fingerprint>) {
        let (fence, to_loop) = (self.fence.borrow().as_ref().map(Fence::patient), self.to_loop.clone());
        self.runtime.spawn(async move {
            let keep = async {
                let kept = fence?.keep_revocations(&revoked).await;
                if let Err(reason) = &kept
                    && !revoked.is_empty()
                {
                    tracing::warn!(
                        event = "revocation_unstored",
                        "the fence's place has not stored a revocation: {reason}"
                    );
                }
                kept.ok()
            };
            let kept = timeout(archive::WRITE_TIMEOUT, keep).await.ok().flatten();
            to_loop.post(Message::Event(Event::Archive(ArchiveResult::KeptAtFence(kept))));
        });
    }
}
