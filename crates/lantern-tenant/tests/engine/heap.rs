//! Measures the heap of one thread, on which a test runs all of its simulated processes.

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;
use std::time::Duration;

use lantern_api::Language;
use lantern_index::text::{Analyzer, AnalyzerVersion};
use lantern_scheduler::MemoryLedger;

/// Changes of the heap since the start of a measurement.
#[derive(Clone, Copy, Debug)]
pub struct HeapUsage {
    pub retained_bytes: isize,
    pub peak_bytes: isize,
    /// The sum of all allocations, freed or not.
    pub allocated_bytes: isize,
    /// The most by which the heap has exceeded the total of the ledger of [`watch_ledger`].
    pub peak_unreserved_bytes: isize,
}

const ZERO_USAGE: HeapUsage =
    HeapUsage { retained_bytes: 0, peak_bytes: 0, allocated_bytes: 0, peak_unreserved_bytes: 0 };

thread_local! {
    static USAGE: Cell<HeapUsage> = const { Cell::new(ZERO_USAGE) };
    static LEDGER: Cell<Option<&'static MemoryLedger>> = const { Cell::new(None) };
    static ALLOCATION_NANOSECONDS: Cell<u64> = const { Cell::new(0) };
}

fn record_change(byte_count: isize) {
    let mut usage = USAGE.get();
    usage.retained_bytes += byte_count;
    usage.peak_bytes = usage.peak_bytes.max(usage.retained_bytes);
    usage.allocated_bytes += byte_count.max(0);
    if byte_count > 0 {
        ALLOCATION_NANOSECONDS.set(ALLOCATION_NANOSECONDS.get() + 40 + byte_count as u64 / 8);
        let reserved_bytes = LEDGER.get().map_or(0, |ledger| ledger.get_total_bytes() as isize);
        usage.peak_unreserved_bytes =
            usage.peak_unreserved_bytes.max(usage.retained_bytes - reserved_bytes);
    }
    USAGE.set(usage);
}

/// Makes each allocation of this thread compare the heap with `ledger`.
pub fn watch_ledger(ledger: &MemoryLedger) {
    LEDGER.set(Some(Box::leak(Box::new(ledger.clone()))));
}

/// Returns a deterministic estimate of this thread's CPU time: 40 ns for each allocation, 1 ns for
/// each 8 of its bytes, and 10 ns for each recorded step.
pub fn read_work_clock() -> Duration {
    Duration::from_nanos(ALLOCATION_NANOSECONDS.get() + 10 * lantern_threshold::get_step_count())
}

struct MeasuringAllocator;

#[global_allocator]
static ALLOCATOR: MeasuringAllocator = MeasuringAllocator;

// SAFETY: Both methods pass their arguments to `System` and return its result.
unsafe impl GlobalAlloc for MeasuringAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        record_change(layout.size() as isize);
        // SAFETY: The caller upholds the same contract.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        record_change(-(layout.size() as isize));
        // SAFETY: The caller upholds the same contract.
        unsafe { System.dealloc(pointer, layout) }
    }
}

pub async fn measure_heap<T>(future: impl Future<Output = T>) -> (T, HeapUsage) {
    // The first analysis in a process allocates the stem cache, whose size is fixed.
    Analyzer::new(Language::English, AnalyzerVersion::V4).analyze("initializes");
    USAGE.set(ZERO_USAGE);
    (future.await, USAGE.get())
}
