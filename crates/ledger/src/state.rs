//! Whether a shard serves, and its part in a handoff.

use serde::{Deserialize, Serialize};

use crate::{Epoch, Giving, GroupId, Handoff, Key, Loading, Marker, Refusal, Taking};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum ShardState {
    /// A replica that has yet to be sent its group's state.
    Blank {
        group: GroupId,
        anchor: Key,
        epoch: Epoch,
    },
    /// Made for a split, and not yet activated.
    Waiting(Taking),
    Serving(Marker, HandoffRole),
    /// It has given all of its keys to its sibling, and will never serve again.
    Sealed(Giving),
    /// It has yet to take all of its copy from a backup. Since format 4.
    Loading(Box<Loading>),
}

/// A serving shard takes part in one handoff at most, which is why a split cannot start in the middle of a merge.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum HandoffRole {
    Free,
    /// Sealed only in a split, when the shard's marker is already the half that it keeps.
    Giving(Giving),
    Taking(Taking),
}

impl ShardState {
    pub fn giving_of(&mut self, handoff: Handoff) -> Result<&mut Giving, Refusal> {
        self.giving_mut().filter(|giving| giving.handoff() == handoff).ok_or(Refusal::Stale)
    }

    pub fn taking_of(&mut self, handoff: Handoff) -> Result<&mut Taking, Refusal> {
        match self {
            ShardState::Waiting(taking) | ShardState::Serving(_, HandoffRole::Taking(taking))
                if taking.handoff() == handoff =>
            {
                Ok(taking)
            }
            _ => Err(Refusal::Stale),
        }
    }

    pub fn giving_mut(&mut self) -> Option<&mut Giving> {
        match self {
            ShardState::Serving(_, HandoffRole::Giving(giving)) | ShardState::Sealed(giving) => Some(giving),
            _ => None,
        }
    }
}
