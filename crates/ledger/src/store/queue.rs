//! A queue in small chunks. It never moves an item, and wastes less than a chunk at each end.

use std::{
    collections::VecDeque,
    ops::{Index, IndexMut},
};

const CHUNK: usize = 32;

pub(super) struct Queue<T> {
    chunks: VecDeque<Box<[T; CHUNK]>>,
    /// Items already taken from the first chunk.
    head: usize,
    len: usize,
}

impl<T> Default for Queue<T> {
    fn default() -> Self {
        Queue { chunks: VecDeque::new(), head: 0, len: 0 }
    }
}

impl<T: Copy> Queue<T> {
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn get(&self, offset: usize) -> Option<&T> {
        (offset < self.len).then(|| &self[offset])
    }

    /// What the next push will overwrite, unless it needs a new chunk.
    pub fn next_room(&self) -> Option<&T> {
        let end = self.head + self.len;
        Some(&self.chunks.get(end / CHUNK)?[end % CHUNK])
    }

    pub fn push(&mut self, item: T) {
        let end = self.head + self.len;
        match self.chunks.get_mut(end / CHUNK) {
            Some(chunk) => chunk[end % CHUNK] = item,
            None => self.chunks.push_back(Box::new([item; CHUNK])),
        }
        self.len += 1;
    }

    pub fn pop(&mut self) -> Option<T> {
        let item = *self.get(0)?;
        (self.head, self.len) = (self.head + 1, self.len - 1);
        if self.len == 0 {
            *self = Queue::default();
        } else if self.head == CHUNK {
            self.chunks.pop_front();
            self.head = 0;
        }
        Some(item)
    }

    /// Frees the last chunk, if there is one.
    pub fn shed(&mut self) -> bool {
        let shed = self.chunks.pop_back().is_some();
        self.len = (self.chunks.len() * CHUNK).saturating_sub(self.head);
        shed
    }
}

impl<T> Index<usize> for Queue<T> {
    type Output = T;

    fn index(&self, offset: usize) -> &T {
        assert!(offset < self.len);
        &self.chunks[(self.head + offset) / CHUNK][(self.head + offset) % CHUNK]
    }
}

impl<T> IndexMut<usize> for Queue<T> {
    fn index_mut(&mut self, offset: usize) -> &mut T {
        assert!(offset < self.len);
        &mut self.chunks[(self.head + offset) / CHUNK][(self.head + offset) % CHUNK]
    }
}
