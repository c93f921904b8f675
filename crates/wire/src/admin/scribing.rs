//! What a node shows of scribes. Since [`Format::V6`](crate::Format::V6).

use crate::{Page, Post, PostId, ReplicaId, Scribe};

types::extensible! {
    #[derive(Clone, Debug, Default, PartialEq)]
    pub struct Scribing {
        /// Its own work as a scribe.
        pub posts: Vec<Post>,
        /// The scribes of each of its replicas that has any.
        pub scribes: Vec<(ReplicaId, Vec<Scribe>)>,
        /// Whether the node is about to go.
        pub is_leaving: bool,
    }
}

impl Scribing {
    pub fn scribes_of(&self, replica: ReplicaId) -> &[Scribe] {
        self.scribes.iter().find(|(id, _)| *id == replica).map_or(&[], |(_, scribes)| scribes)
    }

    pub fn page(&self, post: PostId) -> Option<Page> {
        self.posts.iter().find(|it| it.id == post).map(|it| it.page)
    }
}
