//! Lets only one boot of a founder's folder go on from being alone, and lets a founder that has rebooted be that one with no operator.
//!
//! **Invariant:** a sole voter adds no member until its boot has *claimed* the founding in the archive, or an operator has trusted it.
//! Only one boot can claim it. A sole voter vouches for itself only if none has, since its group has then confirmed nothing.
//!
//! Its folder alone cannot show that. A copy from that moment is the same a year later, and so is an image that two machines boot.
//! It claims only once another node has joined, so that it may reboot until then.

use std::time::Duration;

use super::Replicas;
use crate::{ArchiveTask, Founding, cluster::gossip::Hints, env::Env, replica::timeouts::SELF_CHECK_INTERVAL};

#[derive(Default)]
pub(crate) struct Refounding {
    is_asking: bool,
    next_attempt: Duration,
}

impl Refounding {
    pub fn tick(&mut self, replicas: &Replicas, hints: &Hints, env: &mut Env) {
        if self.is_asking || env.now < self.next_attempt {
            return;
        }
        let mut founders = replicas.values().map(|it| &it.group.consensus).filter(|it| it.awaits_claim(env)).peekable();
        if founders.peek().is_none() {
            // A sole voter with learners has had its claim, and needs no other should it lose them.
            env.is_founding_settled |= replicas.values().any(|it| it.group.consensus.roster().voters.len() == 1);
            return;
        }
        let is_joined = hints.node_records().len() > 1;
        let task = match founders.any(|it| !it.is_vouched()) {
            true => ArchiveTask::FindClaim,
            false if is_joined => ArchiveTask::ClaimFounding(env.identity.boot),
            false => return,
        };
        env.use_archive(task);
        self.is_asking = true;
    }

    pub fn answered(&mut self, founding: Option<Founding>, replicas: &mut Replicas, env: &mut Env) {
        self.is_asking = false;
        let Some(founding) = founding else { return self.next_attempt = env.now + SELF_CHECK_INTERVAL };
        for consensus in replicas.values_mut().map(|it| &mut it.group.consensus) {
            match (founding, consensus.is_vouched()) {
                _ if !consensus.awaits_claim(env) => {}
                (Founding::Unclaimed, false) => consensus.vouch(),
                (Founding::Taken, true) => consensus.unvouch(env),
                _ => {}
            }
        }
        // If it is taken, only an operator can vouch for a sole voter from now on.
        env.is_founding_settled = founding != Founding::Unclaimed;
    }
}
