//! Gives each thread the small blocks that it has freed last, which are still in the processor's cache.
//!
//! mimalloc hands out the rest of a page before it reuses a block. A turn's short-lived vectors therefore wander through a
//! page of each size, which is more than a cache holds, and nearly every allocation waits for memory.
//! See journal/decisions/cpu-of-a-call.md.
//!
//! **Invariant:** every small block comes from mimalloc with the size of its class and [`ALIGN`], so it can serve any layout
//! of that class. A block is on one thread's list at most, and only while nothing else owns it.

use std::{
    alloc::{GlobalAlloc, Layout},
    cell::Cell,
    ptr,
};

use mimalloc::MiMalloc;

const ALIGN: usize = 16;
/// Larger blocks are few, and their users fill them in order, which the processor foresees.
const MAX_BYTES: usize = 8 << 10;

/// These are mimalloc's own sizes, so rounding up to one wastes nothing: steps of [`ALIGN`] up to 128, and then four in each doubling.
const CLASSES: usize = 32;
const SIZES: [usize; CLASSES] = {
    let (mut sizes, mut class) = ([0; CLASSES], 0);
    while class < CLASSES {
        sizes[class] = if class < 8 { ALIGN * (class + 1) } else { (5 + class % 4) << (3 + class / 4) };
        class += 1;
    }
    sizes
};
/// By size, in units of [`ALIGN`], rounded up.
const CLASS_OF: [u8; MAX_BYTES / ALIGN + 1] = {
    let (mut classes, mut units) = ([0; _], 1);
    while units < classes.len() {
        classes[units] = classes[units - 1] + (SIZES[classes[units - 1] as usize] < units * ALIGN) as u8;
        units += 1;
    }
    classes
};

/// A thread keeps no more than this of one class, so half a megabyte in all.
const MAX_KEPT_BYTES: usize = 16 << 10;

pub struct Recycler;

/// A stack of free blocks, each of which begins with the address of the next.
struct FreeList {
    top: Cell<*mut u8>,
    bytes: Cell<usize>,
}

struct FreeLists([FreeList; CLASSES]);

thread_local! {
    static FREE: FreeLists =
        const { FreeLists([const { FreeList { top: Cell::new(ptr::null_mut()), bytes: Cell::new(0) } }; CLASSES]) };
}

impl FreeLists {
    #[inline]
    fn pop(&self, class: usize) -> Option<*mut u8> {
        let FreeList { top, bytes } = &self.0[class];
        let block = Some(top.get()).filter(|block| !block.is_null())?;
        // SAFETY: `push` has written an address there, and the list has owned the block since.
        top.set(unsafe { block.cast::<*mut u8>().read() });
        bytes.set(bytes.get() - SIZES[class]);
        Some(block)
    }

    /// Returns whether there was room. The block must be of this class, and have no other owner.
    #[inline]
    unsafe fn push(&self, class: usize, block: *mut u8) -> bool {
        let FreeList { top, bytes } = &self.0[class];
        let has_room = bytes.get() + SIZES[class] <= MAX_KEPT_BYTES;
        if has_room {
            // SAFETY: the smallest class is large enough for an address, and aligned for one.
            unsafe { block.cast::<*mut u8>().write(top.replace(block)) };
            bytes.set(bytes.get() + SIZES[class]);
        }
        has_room
    }
}

impl Drop for FreeLists {
    fn drop(&mut self) {
        for class in 0..CLASSES {
            while let Some(block) = self.pop(class) {
                // SAFETY: mimalloc has made it with this layout, and the list was its only owner.
                unsafe { MiMalloc.dealloc(block, layout_of(class)) };
            }
        }
    }
}

#[inline]
fn class_of(size: usize, align: usize) -> Option<usize> {
    (size <= MAX_BYTES && align <= ALIGN).then(|| CLASS_OF[size.div_ceil(ALIGN)].into())
}

#[inline]
fn layout_of(class: usize) -> Layout {
    // SAFETY: the alignment is a power of two, and every size is small.
    unsafe { Layout::from_size_align_unchecked(SIZES[class], ALIGN) }
}

// SAFETY: a block's class follows from its layout, which the caller must repeat. So by the invariant every block that is handed out is
// large enough, aligned, and nobody else's. A thread whose lists have been dropped goes straight to mimalloc.
unsafe impl GlobalAlloc for Recycler {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let class = class_of(layout.size(), layout.align());
        let kept = class.and_then(|class| FREE.try_with(|free| free.pop(class)).ok()?);
        // SAFETY: neither layout is empty.
        kept.unwrap_or_else(|| unsafe { MiMalloc.alloc(class.map_or(layout, layout_of)) })
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: neither layout is empty.
        unsafe { MiMalloc.alloc_zeroed(class_of(layout.size(), layout.align()).map_or(layout, layout_of)) }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        let class = class_of(layout.size(), layout.align());
        // SAFETY: the caller gives the block up, with the layout that has decided its class.
        unsafe {
            if !class.is_some_and(|class| FREE.try_with(|free| free.push(class, block)) == Ok(true)) {
                MiMalloc.dealloc(block, class.map_or(layout, layout_of));
            }
        }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        // SAFETY: the caller owns the block, and promises that the new size makes a layout. Two live blocks do not overlap.
        unsafe {
            match [layout.size(), size].map(|size| class_of(size, layout.align())) {
                [None, None] => MiMalloc.realloc(block, layout, size),
                [old, new] if old == new => block,
                _ => {
                    let moved = self.alloc(Layout::from_size_align_unchecked(size, layout.align()));
                    if !moved.is_null() {
                        ptr::copy_nonoverlapping(block, moved, size.min(layout.size()));
                        self.dealloc(block, layout);
                    }
                    moved
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::{hint::black_box, sync::mpsc, thread};

    use super::*;

    #[test]
    fn each_size_gets_the_smallest_class_that_holds_it() {
        for size in 1..=MAX_BYTES + 1 {
            assert_eq!(class_of(size, 1), SIZES.iter().position(|&it| it >= size), "{size}");
        }
        assert_eq!(class_of(64, 2 * ALIGN), None);
    }

    #[test]
    fn the_block_that_was_freed_last_is_used_next_and_a_thread_keeps_few() {
        let mut blocks = Vec::from_iter((0..1_000).map(|_| black_box(Vec::<u8>::with_capacity(100))));
        let address = blocks[999].as_ptr().addr();
        blocks.pop();
        let next = black_box(Vec::<u8>::with_capacity(112));
        assert_eq!(next.as_ptr().addr(), address);
        blocks.clear();
        let kept = FREE.with(|free| free.0[class_of(100, 1).unwrap()].bytes.get());
        assert_eq!(kept, MAX_KEPT_BYTES / 112 * 112);
    }

    /// The tests' own vectors use this allocator. Two that shared a byte would spoil each other's contents.
    #[test]
    fn blocks_keep_their_contents_as_they_grow_shrink_and_change_threads() {
        let churn = |mut vectors: Vec<Vec<u8>>| {
            for _ in 0..20_000 {
                let place = rand::random_range(0..vectors.len());
                assert!(vectors[place].iter().all(|&byte| byte == place as u8));
                let length = rand::random_range(0..2usize << rand::random_range(0..14));
                if rand::random_ratio(1, 4) {
                    vectors[place] = vec![0; length];
                    assert!(vectors[place].iter().all(|&byte| byte == 0));
                    vectors[place].fill(place as u8);
                }
                vectors[place].resize(length, place as u8);
                vectors[place].shrink_to_fit();
            }
            vectors
        };
        let (sender, receiver) = mpsc::channel();
        thread::scope(|scope| {
            (0..4).for_each(|_| _ = scope.spawn(|| sender.send(churn(vec![Vec::new(); 200]))));
            receiver.iter().take(4).for_each(|vectors| _ = scope.spawn(move || churn(vectors)));
        });
    }
}
