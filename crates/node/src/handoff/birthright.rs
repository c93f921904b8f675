//! Keeps a split from happening twice. If a new group's first members are all restored to before it, and its messages come again,
//! nothing on those machines tells the second time from the first.
//!
//! **Invariant:** a split's new group takes its first parcel only once the giver's log has shown that the split is not
//! sealed yet. That question is asked after every first member has been made, and no earlier answer fits it. No giver seals before that parcel is taken.
//!
//! So no member is younger than the seal, and a machine that goes back later is shown up by the others' logs.

use std::time::Duration;

use ledger::Key;
use rand::Rng;
use routing::Target;
use wire::{Answer, Format, PeerOp};

use super::timeouts::IDLE_INTERVAL;
use crate::{
    context::{LeaderRpc, Network},
    env::Env,
    group::Group,
};

/// What a new group's leader knows of its giver.
pub(crate) enum Birthright {
    /// It may ask from this time on.
    Unproven(Duration),
    Asking,
    Proven,
}

impl Default for Birthright {
    fn default() -> Birthright {
        Birthright::Unproven(Duration::ZERO)
    }
}

impl Birthright {
    /// Whether the giver's parcels must wait for the proof. Earlier formats have no such question.
    pub fn is_lacked(&self, group: &Group, env: &Env) -> bool {
        let is_empty = group.shard.taking().is_some_and(|it| it.handoff().is_split() && it.next() == 0);
        is_empty && !matches!(self, Birthright::Proven) && env.format >= Format::V7
    }

    /// Call it when the giver asks for consent, and while a parcel waits.
    pub fn ask(&mut self, group: &Group, net: &mut Network) {
        if let (&mut Birthright::Unproven(due), Some(taking)) = (&mut *self, group.shard.taking())
            && self.is_lacked(group, net.env)
            && !group.consensus.may_lack_first_member()
            && net.env.is_due(due)
        {
            // The call's id is a hash of its key.
            let moving = taking.handoff().moving();
            let key = Key(net.env.rng.random_range(moving.first().0..=moving.last().0));
            let op = PeerOp::IsUnsealed { key, handoff: taking.handoff().into() };
            group.call(op, Target::Owner, LeaderRpc::IsUnsealed, net);
            *self = Birthright::Asking;
        }
    }

    pub fn answered(&mut self, answer: &Answer, env: &Env) {
        *self = match answer {
            Answer::Done => Birthright::Proven,
            _ => Birthright::Unproven(env.now + IDLE_INTERVAL),
        };
    }
}
