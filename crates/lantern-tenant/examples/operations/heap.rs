//! An allocator that records the peak of the heap.

use std::alloc::{GlobalAlloc, Layout};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use mimalloc::MiMalloc;

static LIVE_BYTES: AtomicUsize = AtomicUsize::new(0);
static PEAK_BYTES: AtomicUsize = AtomicUsize::new(0);

pub struct CountingAllocator;

/// The benchmark has one thread, so plain loads and stores suffice and cost no bus lock.
fn record_resize(old_size: usize, new_size: usize) {
    let live_bytes = LIVE_BYTES.load(Relaxed).wrapping_add(new_size).wrapping_sub(old_size);
    LIVE_BYTES.store(live_bytes, Relaxed);
    PEAK_BYTES.store(PEAK_BYTES.load(Relaxed).max(live_bytes), Relaxed);
}

/// Starts a new measurement, and returns the bytes in use.
pub fn reset_peak_bytes() -> usize {
    PEAK_BYTES.store(LIVE_BYTES.load(Relaxed), Relaxed);
    get_peak_bytes()
}

pub fn get_peak_bytes() -> usize {
    PEAK_BYTES.load(Relaxed)
}

// SAFETY: every method passes its arguments to `MiMalloc` and returns its result.
unsafe impl GlobalAlloc for CountingAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        record_resize(0, layout.size());
        // SAFETY: the caller upholds the same contract.
        unsafe { MiMalloc.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        record_resize(layout.size(), 0);
        // SAFETY: the caller upholds the same contract.
        unsafe { MiMalloc.dealloc(pointer, layout) }
    }

    unsafe fn realloc(&self, pointer: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        record_resize(layout.size(), new_size);
        // SAFETY: the caller upholds the same contract.
        unsafe { MiMalloc.realloc(pointer, layout, new_size) }
    }
}
