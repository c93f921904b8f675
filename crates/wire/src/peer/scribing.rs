//! What a group and its scribes say to each other. All of it is new in [`Format::V6`](crate::Format::V6).

use serde::{Deserialize, Serialize};
use types::{Epoch, GroupId, Key};

use crate::{Page, PostId, ReplicaId, Tip};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ToScribe {
    /// Asks the node to take a [post](crate::Post) for the group, unless it has one.
    Hire { from: ReplicaId, group: GroupId, anchor: Key, epoch: Epoch },
    /// The arguments of [`Page::take`]. With a term of 0 it only asks for the page.
    Dictate { from: ReplicaId, post: PostId, term: u64, after: Vec<Tip>, tip: Option<Tip> },
    /// The group has no use for this post, and no later leader can have.
    Release(PostId),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum FromScribe {
    /// None if the node takes no post just now.
    Hired(Option<PostId>),
    /// The page as it is on the disk. None if the node has no such post.
    Shown(PostId, Option<Page>),
    /// Asks whether the post may be deleted. If it `resigns`, its node is about to go.
    Inquiry { post: PostId, resigns: bool },
    /// A winner passes this on to the voter that a scribe names as the writer of this tip.
    Written(Tip),
}
