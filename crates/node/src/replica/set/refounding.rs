//! Lets a founder that has rebooted go on with no operator, if no other node has ever joined it.
//!
//! **Invariant:** a sole voter is vouched for only if the archive has let no node join. Its group has then confirmed nothing.
//!
//! Its folder alone cannot show that, since a copy from that moment is the same a year later. It welcomes nobody until it knows, or
//! the nodes that start beside it would spoil the answer.

use wire::Birth;

use super::Replicas;
use crate::{
    ArchiveTask,
    env::{Env, inquiry::Inquiry},
    replica::{Replica, timeouts::SELF_CHECK_INTERVAL},
};

#[derive(Default)]
pub(crate) struct Refounding(Inquiry);

impl Replica {
    fn is_rebooted_founder(&self, env: &Env) -> bool {
        let consensus = &self.group.consensus;
        !consensus.is_vouched()
            && matches!(self.origin.birth, Birth::Root | Birth::Founded)
            && env.min_voters() > 1
            && consensus.last_roster().members().count() == 1
    }
}

impl Refounding {
    pub fn may_welcome(&self, replicas: &Replicas, env: &Env) -> bool {
        self.0.is_settled() || !replicas.values().any(|it| it.is_rebooted_founder(env))
    }

    pub fn tick(&mut self, replicas: &Replicas, env: &mut Env) {
        match self.0 {
            Inquiry::Due(_) if self.may_welcome(replicas, env) => self.0 = Inquiry::Settled,
            Inquiry::Due(at) if env.now >= at => {
                env.use_archive(ArchiveTask::FindJoiner);
                self.0 = Inquiry::Asking;
            }
            _ => {}
        }
    }

    pub fn answered(&mut self, may_be_joined: Option<bool>, replicas: &mut Replicas, env: &Env) {
        self.0.end_attempt(may_be_joined.is_some(), env.now + SELF_CHECK_INTERVAL);
        if may_be_joined == Some(false) {
            replicas.values_mut().filter(|it| it.is_rebooted_founder(env)).for_each(|it| it.group.consensus.vouch());
        }
    }
}
