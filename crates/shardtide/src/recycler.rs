//! Giving a thread back the blocks that it has just freed.
//!
//! mimalloc goes through all of a page's free blocks before it uses one again, and reads each to find
//! the next. A node wakes with cold caches, so that is a miss for each allocation, and several more for
//! the allocator's own records (`journal/calls-at-the-peak.md`). This keeps the last few of each size.

#![allow(unsafe_code)]

use std::{
    alloc::{GlobalAlloc, Layout},
    cell::Cell,
    ptr,
};

/// Every block that may be kept has this alignment, and a multiple of it for its size.
const ALIGN: usize = 16;

/// Enough for a call's slivers on a large fleet.
const LARGEST: usize = 32 << 10;
const CLASSES: usize = class_of(LARGEST).0 + 1;

/// With their count they fill two cache lines.
const MOST_BLOCKS: usize = 15;

/// Of one size. So a thread keeps under 700 KB in all.
const MOST_BYTES: usize = LARGEST;

thread_local! {
    /// It has no destructor, since registering one may allocate.
    static KEPT: [Stack; CLASSES] = const { [const { Stack::closed() }; CLASSES] };
}

#[repr(C, align(64))]
struct Stack {
    len: Cell<u32>,
    /// Zero unless its thread is [recycling](start).
    most: Cell<u32>,
    blocks: [Cell<*mut u8>; MOST_BLOCKS],
}

impl Stack {
    const fn closed() -> Stack {
        let blocks = [const { Cell::new(ptr::null_mut()) }; MOST_BLOCKS];
        Stack { len: Cell::new(0), most: Cell::new(0), blocks }
    }

    fn pop(&self) -> Option<*mut u8> {
        self.len.set(self.len.get().checked_sub(1)?);
        Some(self.blocks[self.len.get() as usize].get())
    }

    fn push(&self, block: *mut u8) -> bool {
        let has_room = self.len.get() < self.most.get();
        if has_room {
            self.blocks[self.len.replace(self.len.get() + 1) as usize].set(block);
        }
        has_room
    }
}

/// The number and the size of the smallest class that holds so much. There are four for each doubling, as
/// mimalloc has, so the rounding wastes nothing.
const fn class_of(size: usize) -> (usize, usize) {
    let last = size.saturating_sub(1);
    let shift = (last | (4 * ALIGN)).ilog2() - 2;
    let steps = last >> shift;
    (4 * (shift - ALIGN.ilog2()) as usize + steps, (steps + 1) << shift)
}

/// What is asked of the inner allocator, and its class if it may be kept.
fn rounded(layout: Layout) -> (Layout, Option<usize>) {
    if layout.size() > LARGEST || layout.align() > ALIGN {
        return (layout, None);
    }
    let (class, size) = class_of(layout.size());
    (Layout::from_size_align(size, ALIGN).unwrap_or(layout), Some(class))
}

/// Has this thread keep blocks from now on. They leak if it ends, so it is for a runtime's workers.
pub fn start() {
    KEPT.with(|kept| {
        if kept[0].most.get() == 0 {
            for (class, size) in (ALIGN..=LARGEST).step_by(ALIGN).map(class_of) {
                kept[class].most.set(MOST_BLOCKS.min(MOST_BYTES / size) as u32);
            }
        }
    });
}

/// A process may have only one, since they would share what is kept.
pub struct Recycler<A>(pub A);

// SAFETY: a block is always given to the inner allocator with the layout that it was got with, which is
// the rounded one. A kept block is in one stack, once, and fits every layout of its class.
unsafe impl<A: GlobalAlloc> GlobalAlloc for Recycler<A> {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let (layout, class) = rounded(layout);
        let kept = class.and_then(|class| KEPT.with(|kept| kept[class].pop()));
        // SAFETY: its size is not zero.
        kept.unwrap_or_else(|| unsafe { self.0.alloc(layout) })
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: its size is not zero.
        unsafe { self.0.alloc_zeroed(rounded(layout).0) }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        let (layout, class) = rounded(layout);
        if !class.is_some_and(|class| KEPT.with(|kept| kept[class].push(block))) {
            // SAFETY: see above.
            unsafe { self.0.dealloc(block, layout) }
        }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        // SAFETY: the caller promises that this is a layout.
        let wanted = unsafe { Layout::from_size_align_unchecked(size, layout.align()) };
        match (rounded(layout).1, rounded(wanted).1) {
            // SAFETY: neither is rounded.
            (None, None) => unsafe { self.0.realloc(block, layout, size) },
            (old, new) if old == new => block,
            // SAFETY: both blocks are live, and have room for the shorter length.
            _ => unsafe {
                let moved = self.alloc(wanted);
                if !moved.is_null() {
                    moved.copy_from_nonoverlapping(block, size.min(layout.size()));
                    self.dealloc(block, layout);
                }
                moved
            },
        }
    }
}

#[cfg(test)]
mod tests {
    use std::{sync::mpsc, thread};

    use rand::{RngExt, SeedableRng, rngs::StdRng};

    use super::*;

    #[test]
    fn each_size_has_one_class_that_holds_it_with_little_to_spare() {
        let (mut last, mut most_kept) = ((0, ALIGN), 0);
        for size in 1..=LARGEST {
            let (class, room) = class_of(size);
            assert!(size <= room && room < size + ALIGN.max(size / 4) && room % ALIGN == 0);
            assert!((class, room) == last || (class, size) == (last.0 + 1, last.1 + 1));
            most_kept += usize::from(size == room) * room * MOST_BLOCKS.min(MOST_BYTES / room);
            last = (class, room);
        }
        assert!(most_kept < 700 << 10, "{most_kept}");
    }

    /// These run on the program's own allocator.
    #[test]
    fn the_block_that_was_freed_last_is_used_first() {
        start();
        let block = || std::hint::black_box(Vec::<u8>::with_capacity(1000));
        let (first, second) = (block(), block());
        let addresses = [second.as_ptr(), first.as_ptr()];
        drop((first, second));
        assert_eq!([block(), block()].each_ref().map(|it| it.as_ptr()), addresses);
    }

    #[test]
    fn blocks_keep_their_bytes_as_they_grow_shrink_and_change_threads() {
        let is_whole = |it: &Vec<u8>| it.iter().all(|&byte| byte == it[0]);
        let (to_other, arriving) = mpsc::sync_channel::<Vec<u8>>(8);
        let other = thread::spawn(move || arriving.iter().all(|it| is_whole(&it)));
        start();
        let (mut random, mut live) = (StdRng::seed_from_u64(1), vec![vec![0]; 64]);
        for _ in 0..20_000 {
            let most = 1 << random.random_range(0..18);
            let (len, it) = (random.random_range(1..=most), &mut live[random.random_range(0..64)]);
            assert!(is_whole(it));
            match random.random_range(0..4) {
                0 => *it = vec![random.random(); len],
                1 => *it = vec![0; len],
                2 => to_other.send(std::mem::replace(it, vec![7; len])).unwrap(),
                _ => {
                    it.resize(len, it[0]);
                    it.shrink_to_fit();
                }
            }
        }
        drop(to_other);
        assert!(other.join().unwrap());
    }
}
