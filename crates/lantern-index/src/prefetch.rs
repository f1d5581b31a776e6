//! Hints that let cache misses overlap. Searches touch many short, scattered ranges, which the
//! hardware prefetcher does not predict.

const CACHE_LINE_BYTES: usize = 64;
const MAX_PREFIX_BYTES: usize = 24 * CACHE_LINE_BYTES;

/// How many rows ahead a scan of rows in memory prefetches.
pub const ROW_PREFETCH_DISTANCE: usize = 12;

/// Starts loading `value` into the CPU cache. Does nothing on processors other than x86-64.
#[inline(always)]
pub fn prefetch<T: ?Sized>(value: &T) {
    visit_lines(value, prefetch_address);
}

/// Like [`prefetch`], with [`prefetch_stream`]. It is faster for many values that are scattered in memory.
#[inline(always)]
pub fn prefetch_to_l2<T: ?Sized>(value: &T) {
    visit_lines(value, prefetch_stream);
}

/// Calls `visit` with the address of each cache line of `value`.
#[inline(always)]
fn visit_lines<T: ?Sized>(value: &T, visit: impl Fn(*const i8)) {
    let start = std::ptr::from_ref(value).cast::<i8>();
    let misalignment = start.addr() % CACHE_LINE_BYTES;
    let start = start.wrapping_sub(misalignment);
    for offset in (0..misalignment + size_of_val(value)).step_by(CACHE_LINE_BYTES) {
        visit(start.wrapping_add(offset));
    }
}

/// Like [`prefetch`], for the start of a sequential read, which the hardware prefetcher continues.
#[inline(always)]
pub fn prefetch_prefix<T>(values: &[T]) {
    prefetch(&values[..values.len().min(MAX_PREFIX_BYTES / size_of::<T>())]);
}

/// Like [`prefetch`], for only the cache line in which `value` starts.
#[inline(always)]
pub fn prefetch_line<T>(value: &T) {
    prefetch_address(std::ptr::from_ref(value).cast());
}

/// Like [`prefetch_line`], for any address.
#[inline(always)]
#[allow(clippy::not_unsafe_ptr_arg_deref, reason = "a prefetch dereferences nothing")]
pub fn prefetch_address(_address: *const i8) {
    // SAFETY: SSE is part of x86-64, and a prefetch neither faults nor changes any state.
    #[cfg(target_arch = "x86_64")]
    unsafe {
        std::arch::x86_64::_mm_prefetch::<{ std::arch::x86_64::_MM_HINT_T0 }>(_address);
    }
}

/// Like [`prefetch_address`], but only into the L2 cache, which allows more loads at once.
#[inline(always)]
#[allow(clippy::not_unsafe_ptr_arg_deref, reason = "a prefetch dereferences nothing")]
pub fn prefetch_stream(_address: *const i8) {
    // SAFETY: SSE is part of x86-64, and a prefetch neither faults nor changes any state.
    #[cfg(target_arch = "x86_64")]
    unsafe {
        std::arch::x86_64::_mm_prefetch::<{ std::arch::x86_64::_MM_HINT_T1 }>(_address);
    }
}
