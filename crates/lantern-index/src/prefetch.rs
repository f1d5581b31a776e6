//! Hints that let cache misses overlap. Searches touch many short, scattered ranges, which the
//! hardware prefetcher does not predict.

const CACHE_LINE_BYTES: usize = 64;

/// Starts loading `values` into the CPU cache. Does nothing on processors other than x86-64.
#[inline(always)]
pub(crate) fn prefetch<T>(values: &[T]) {
    let start = values.as_ptr().cast::<i8>();
    for offset in (0..size_of_val(values)).step_by(CACHE_LINE_BYTES) {
        let _address = start.wrapping_add(offset);
        // SAFETY: SSE is part of x86-64, and a prefetch neither faults nor changes any state.
        #[cfg(target_arch = "x86_64")]
        unsafe {
            std::arch::x86_64::_mm_prefetch::<{ std::arch::x86_64::_MM_HINT_T0 }>(_address);
        }
    }
}
