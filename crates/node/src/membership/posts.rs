//! A node's side of being a [scribe](crate::consensus::scribes): it keeps one [`Post`] for each group that has hired it.
//!
//! **Invariant:** no page is shown before it is synced. A post that is deleted is never made again, and its node then counts as
//! absent. So a deletion may cost time, and nothing else.
//!
//! A post ends with its group, or when that releases it. A node that is about to go *resigns*, and waits for that.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use rand::Rng;
use wire::{Addr, FromScribe, Intent, Page, PeerMessage, Post, PostId, ReplicaId, ToScribe};

use super::timeouts::RESIGNATION_TTL;
use crate::{
    cluster::gossip::Hints,
    env::{Env, wal::Record},
};

/// The most answers that wait for a sync. Only a hung disk gathers so many, and a leader asks again.
const MAX_UNSYNCED: usize = 4096;

#[derive(Default)]
pub(crate) struct Posts {
    held: BTreeMap<PostId, Held>,
    /// Each answer, after the write that it waits for.
    unsynced: VecDeque<(u64, Addr, PeerMessage)>,
    /// An operator has asked for the node's release, and it resigns until then.
    resigns_until: Duration,
}

struct Held {
    post: Post,
    /// The last write that has changed it.
    write: u64,
    /// When a leader last used it, or was asked whether it still does.
    used_at: Duration,
}

impl Posts {
    pub fn new(posts: BTreeMap<PostId, Post>, now: Duration) -> Posts {
        let held = posts.into_iter().map(|(id, post)| (id, Held { post, write: 0, used_at: now }));
        Posts { held: held.collect(), ..Posts::default() }
    }

    pub fn all(&self) -> impl Iterator<Item = Post> {
        self.held.values().map(|held| held.post)
    }

    pub fn is_empty(&self) -> bool {
        self.held.is_empty()
    }

    pub fn awaits_sync(&self) -> bool {
        !self.unsynced.is_empty()
    }

    /// Gives up its posts, and takes none for a while.
    pub fn resign(&mut self, hints: &Hints, env: &mut Env) {
        self.resigns_until = env.now + RESIGNATION_TTL;
        self.review(hints, env);
    }

    fn resigns(&self, hints: &Hints, env: &Env) -> bool {
        env.now < self.resigns_until || hints.intent(&env.config.addr) != Intent::Serve || hints.is_going()
    }

    /// `is_fit` says whether the node would take a replica.
    pub fn receive(&mut self, sender: &Addr, message: ToScribe, is_fit: bool, hints: &Hints, env: &mut Env) {
        if self.unsynced.len() >= MAX_UNSYNCED {
            return;
        }
        let (to, write, answer) = match message {
            ToScribe::Release(post) => return self.delete(post, env),
            ToScribe::Hire { from, .. } if !is_fit || self.resigns(hints, env) => (from, 0, FromScribe::Hired(None)),
            ToScribe::Hire { from, group, anchor, epoch } => {
                let known = self.all().find(|post| post.group == group);
                // A machine that is reverted draws the same numbers again, perhaps for other groups.
                let id = PostId(env.rng.random::<u64>() ^ group.0);
                let post = known.unwrap_or(Post { id, group, anchor, epoch, page: Page::default() });
                (from, self.keep(post, env), FromScribe::Hired(Some(post.id)))
            }
            ToScribe::Dictate { from, post: id, term, after, tip } => match self.held.get(&id) {
                Some(&Held { post, .. }) => {
                    let page = post.page.take(from, term, &after, tip);
                    (from, self.keep(Post { page, ..post }, env), FromScribe::Shown(id, Some(page)))
                }
                None => (from, 0, FromScribe::Shown(id, None)),
            },
        };
        let answer = PeerMessage::FromScribe(to, answer.into());
        match env.wal.is_synced(write) {
            true => env.output.send(sender, answer),
            false => self.unsynced.push_back((write, sender.clone(), answer)),
        }
    }

    /// Returns the write that has it.
    fn keep(&mut self, post: Post, env: &mut Env) -> u64 {
        let unchanged = self.held.get(&post.id).filter(|held| held.post == post);
        let write = unchanged.map_or_else(|| env.wal.append(&Record::Post(post)), |held| held.write);
        self.held.insert(post.id, Held { post, write, used_at: env.now });
        write
    }

    fn delete(&mut self, post: PostId, env: &mut Env) {
        if self.held.remove(&post).is_some() {
            env.wal.append(&Record::PostDeleted(post));
        }
    }

    pub fn answer_synced(&mut self, env: &mut Env) {
        while let Some((_, to, answer)) = self.unsynced.pop_front_if(|(write, ..)| env.wal.is_synced(*write)) {
            env.output.send(&to, answer);
        }
    }

    /// Deletes the posts of groups that have ended, and asks after those that it resigns or that nobody uses.
    pub fn review(&mut self, hints: &Hints, env: &mut Env) {
        let (resigns, mut ended) = (self.resigns(hints, env), Vec::new());
        for Held { post, used_at, .. } in self.held.values_mut() {
            let Some(route) = hints.routes().get(post.anchor) else { continue };
            let ask =
                |to: ReplicaId| PeerMessage::FromScribe(to, FromScribe::Inquiry { post: post.id, resigns }.into());
            if route.marker.group != post.group {
                ended.extend((route.marker.epoch > post.epoch).then_some(post.id));
            } else if resigns || env.now >= *used_at + env.config.limits.replace_after {
                *used_at = env.now;
                route.leader().into_iter().for_each(|leader| env.output.send(&leader.addr, ask(leader.replica)));
            }
        }
        ended.into_iter().for_each(|post| self.delete(post, env));
    }
}
