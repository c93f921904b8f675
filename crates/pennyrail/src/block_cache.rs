//! Hands a thread the small blocks that it has just freed, before it asks the allocator for others.
//!
//! mimalloc goes through all of a page's blocks before it takes a freed one again. So each of the event loop's short-lived
//! vectors got memory that had long left the processor's caches. A stack for each size keeps them in the same few lines.
#![expect(unsafe_code, reason = "an allocator cannot be written without it")]

use std::{
    alloc::{GlobalAlloc, Layout},
    cell::Cell,
    ptr,
};

/// Sizes are rounded up to a multiple of this, which is also the alignment of every cached block.
const STEP_BYTES: usize = 16;
const SIZES: usize = 128;
const MAX_BLOCKS_OF_A_SIZE: usize = 32;

/// A list of free blocks, each of which starts with the address of the next.
struct Stack {
    top: Cell<*mut u8>,
    /// How many more it may take.
    room: Cell<usize>,
}

thread_local! {
    static STACKS: [Stack; SIZES] = const { [const { Stack { top: Cell::new(ptr::null_mut()), room: Cell::new(0) } }; SIZES] };
}

/// Lets this thread keep blocks. It must last as long as the process, since nothing frees them when it ends.
pub fn enable() {
    STACKS.with(|stacks| stacks.iter().for_each(|stack| stack.room.set(MAX_BLOCKS_OF_A_SIZE)));
}

pub struct BlockCache<A>(pub A);

/// The stack for blocks of this layout, if there is one, and the layout in which the allocator knows them.
#[inline]
fn classify(layout: Layout) -> (Option<usize>, Layout) {
    let stack = layout.size().wrapping_sub(1) / STEP_BYTES;
    if stack >= SIZES || layout.align() > STEP_BYTES {
        return (None, layout);
    }
    (Some(stack), Layout::from_size_align((stack + 1) * STEP_BYTES, STEP_BYTES).unwrap_or(layout))
}

// SAFETY: the inner allocator sees each block in one layout, which is at least as large and as aligned as any that it is
// handed out for. A block is on one thread's stack only between its `dealloc` and its next `alloc`.
unsafe impl<A: GlobalAlloc> GlobalAlloc for BlockCache<A> {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let (stack, layout) = classify(layout);
        let pop = |stack: &Stack| {
            let block = Some(stack.top.get()).filter(|block| !block.is_null())?;
            // SAFETY: `dealloc` has written an address there.
            stack.top.set(unsafe { block.cast::<*mut u8>().read() });
            stack.room.set(stack.room.get() + 1);
            Some(block)
        };
        // SAFETY: the layout's size is not zero, since the caller's is not.
        stack
            .filter(|_| node::sw(1))
            .and_then(|it| STACKS.with(|stacks| pop(&stacks[it])))
            .unwrap_or_else(|| unsafe { self.0.alloc(layout) })
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        let (stack, layout) = classify(layout);
        let push = |stack: &Stack| {
            stack.room.set(stack.room.get().checked_sub(1)?);
            // SAFETY: the caller has given the block up, and it is large and aligned enough for an address.
            unsafe { block.cast::<*mut u8>().write(stack.top.replace(block)) };
            Some(())
        };
        if stack.filter(|_| node::sw(1)).and_then(|it| STACKS.with(|stacks| push(&stacks[it]))).is_none() {
            // SAFETY: the inner allocator made the block in this layout.
            unsafe { self.0.dealloc(block, layout) }
        }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: as in `alloc`.
        unsafe { self.0.alloc_zeroed(classify(layout).1) }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        // SAFETY: the caller promises that the new layout is valid, and that the block has the old one.
        unsafe {
            let wanted = Layout::from_size_align_unchecked(size, layout.align());
            if classify(layout).0.is_none() && classify(wanted).0.is_none() {
                return self.0.realloc(block, layout, size);
            }
            let moved = self.alloc(wanted);
            if !moved.is_null() {
                ptr::copy_nonoverlapping(block, moved, layout.size().min(size));
                self.dealloc(block, layout);
            }
            moved
        }
    }
}
