//! Counts the bytes that each thread allocates, a measure of work that no CPU load changes.

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;

thread_local! {
    static ALLOCATED_BYTES: Cell<usize> = const { Cell::new(0) };
}

struct CountingAllocator;

#[global_allocator]
static ALLOCATOR: CountingAllocator = CountingAllocator;

// SAFETY: Every call is passed to `System` unchanged.
unsafe impl GlobalAlloc for CountingAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        ALLOCATED_BYTES.set(ALLOCATED_BYTES.get() + layout.size());
        // SAFETY: The caller meets the same contract.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        // SAFETY: `System` has allocated `pointer` with `layout`.
        unsafe { System.dealloc(pointer, layout) }
    }
}

/// Returns the output of `future`, and the bytes that this thread has allocated meanwhile.
pub async fn count_allocated_bytes<T>(future: impl Future<Output = T>) -> (T, usize) {
    let start_bytes = ALLOCATED_BYTES.get();
    (future.await, ALLOCATED_BYTES.get() - start_bytes)
}
