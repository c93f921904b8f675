//! A list in small chunks. It never moves an item, and wastes less than a chunk.

use std::ops::{Index, IndexMut};

const CHUNK: usize = 32;

pub(super) struct Chunks<T> {
    chunks: Vec<Box<[T; CHUNK]>>,
    len: usize,
}

impl<T> Default for Chunks<T> {
    fn default() -> Self {
        Chunks { chunks: Vec::new(), len: 0 }
    }
}

impl<T: Copy> Chunks<T> {
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn push(&mut self, item: T) {
        match self.chunks.get_mut(self.len / CHUNK) {
            Some(chunk) => chunk[self.len % CHUNK] = item,
            None => self.chunks.push(Box::new([item; CHUNK])),
        }
        self.len += 1;
    }

    /// Frees the last chunk, if there is one.
    pub fn shed(&mut self) -> bool {
        let shed = self.chunks.pop().is_some();
        self.len = self.chunks.len() * CHUNK;
        shed
    }
}

impl<T> Index<usize> for Chunks<T> {
    type Output = T;

    fn index(&self, place: usize) -> &T {
        assert!(place < self.len);
        &self.chunks[place / CHUNK][place % CHUNK]
    }
}

impl<T> IndexMut<usize> for Chunks<T> {
    fn index_mut(&mut self, place: usize) -> &mut T {
        assert!(place < self.len);
        &mut self.chunks[place / CHUNK][place % CHUNK]
    }
}
