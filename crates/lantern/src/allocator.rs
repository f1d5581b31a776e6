//! The global allocator: mimalloc behind a last-in, first-out cache for each thread.
//!
//! mimalloc hands out every block of a page before it reuses a freed one. A request makes hundreds
//! of short-lived allocations, so each of them would be a CPU cache miss. Reusing the block that was
//! freed last keeps them on a few cache lines. See `journal/cpu-time.md`.

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::time::Duration;
use std::{io, ptr, thread};

use lantern_index::prefetch::prefetch_address;
use mimalloc::MiMalloc;

const BLOCK_ALIGNMENT: usize = 16;
const MAX_BLOCK_BYTES: usize = 16 << 10;
const CLASS_COUNT: usize = get_class_index(MAX_BLOCK_BYTES) + 1;
/// A thread keeps at most this many bytes of each size class, and 1.1 MiB in all.
const MAX_CLASS_BYTES: usize = 32 << 10;

/// mimalloc returns free memory to the kernel after four times this delay. At its default of 1 s,
/// much of what one checkpoint frees is returned and zeroed again before the next one needs it.
const PURGE_DELAY_MS: std::ffi::c_long = 10_000;

/// Call before any other thread starts. `MIMALLOC_PURGE_DELAY` takes precedence.
pub fn set_purge_delay() {
    if std::env::var_os("MIMALLOC_PURGE_DELAY").is_none() {
        mimalloc::option_set(mimalloc::sys::mi_option_purge_delay, PURGE_DELAY_MS);
    }
}

/// With huge pages, mimalloc returns only wholly free 2 MiB pages to the kernel. They save up to a
/// tenth of the CPU time, but keep about 60 MiB more resident on a busy node, for which a smaller
/// memory limit has no room. See `journal/bugs/huge-pages-exceeded-a-small-limit.md`.
const MIN_LIMIT_WITH_HUGE_PAGES: u64 = 1 << 30;

/// Disables transparent huge pages for this process if `memory_limit` is too small for them.
pub fn configure_huge_pages(memory_limit: u64) {
    if memory_limit < MIN_LIMIT_WITH_HUGE_PAGES {
        // mimalloc has started before `main`, so its option now sets only the size of a purge.
        mimalloc::option_set(mimalloc::sys::mi_option_allow_thp, 0);
        // A kernel that lacks this setting has no transparent huge pages.
        #[cfg(target_os = "linux")]
        let _ = rustix::thread::disable_transparent_huge_pages(true);
    }
}

/// More than the threads of a node can fault in, so a check comes before the threshold is passed.
const MAX_GROWTH_BYTES_PER_MS: u64 = 10 << 20;
const MIN_CHECK_INTERVAL_MS: u64 = 10;

/// Starts a thread that returns free memory to the kernel without the purge delay while the resident
/// memory is above nine tenths of `memory_limit`. The node's ledger counts only live memory.
#[allow(clippy::disallowed_methods)]
pub fn start_purge_thread(memory_limit: u64) -> io::Result<()> {
    let purge_periodically = move || {
        let statm_file = File::open("/proc/self/statm").ok();
        while let Some(resident_bytes) = read_resident_bytes(statm_file.as_ref()) {
            let free_bytes = (memory_limit / 10 * 9).saturating_sub(resident_bytes);
            if free_bytes == 0 {
                mimalloc::collect(true);
            }
            let interval_ms = (free_bytes / MAX_GROWTH_BYTES_PER_MS).max(MIN_CHECK_INTERVAL_MS);
            thread::sleep(Duration::from_millis(interval_ms));
        }
    };
    thread::Builder::new().name("purge".to_owned()).spawn(purge_periodically).map(drop)
}

/// `memory_stats` opens `statm_file` again for each call, which takes most of its CPU time.
fn read_resident_bytes(statm_file: Option<&File>) -> Option<u64> {
    let Some(file) = statm_file else {
        return Some(memory_stats::memory_stats()?.physical_mem as u64);
    };
    let mut buffer = [0; 128];
    let length = file.read_at(&mut buffer, 0).ok()?;
    let page_count: u64 =
        str::from_utf8(&buffer[..length]).ok()?.split(' ').nth(1)?.parse().ok()?;
    Some(page_count * rustix::param::page_size() as u64)
}

/// Size classes are those of mimalloc, so rounding wastes nothing: multiples of 16 bytes up to 128,
/// and then four for each doubling. `byte_count` must be positive.
const fn get_class_index(byte_count: usize) -> usize {
    let shift = ((byte_count - 1) | 64).ilog2() as usize - 2;
    ((byte_count - 1) >> shift) + 4 * (shift - 4)
}

/// The layout of the blocks of each size class.
static CLASS_LAYOUTS: [Layout; CLASS_COUNT] = {
    let mut layouts = [Layout::new::<()>(); CLASS_COUNT];
    let mut byte_count = BLOCK_ALIGNMENT;
    while byte_count <= MAX_BLOCK_BYTES {
        if let Ok(layout) = Layout::from_size_align(byte_count, BLOCK_ALIGNMENT) {
            layouts[get_class_index(byte_count)] = layout;
        }
        byte_count += BLOCK_ALIGNMENT;
    }
    layouts
};

/// Returns `None` for a layout that bypasses the cache.
#[inline]
fn find_class_index(layout: Layout) -> Option<usize> {
    let is_cached = (1..=MAX_BLOCK_BYTES).contains(&layout.size());
    (is_cached && layout.align() <= BLOCK_ALIGNMENT).then(|| get_class_index(layout.size()))
}

/// Free blocks of one size class. Each starts with a pointer to the next.
struct FreeList {
    head: Cell<*mut u8>,
    byte_count: Cell<usize>,
}

struct ThreadCache([FreeList; CLASS_COUNT]);

impl ThreadCache {
    #[inline]
    fn pop_block(&self, class_index: usize) -> Option<*mut u8> {
        let list = &self.0[class_index];
        let block = Some(list.head.get()).filter(|block| !block.is_null())?;
        // SAFETY: the list owns `block`, and `push_block` has written a pointer to its start.
        list.head.set(unsafe { block.cast::<*mut u8>().read() });
        // A thread usually wakes with cold CPU caches, so each link would be a dependent miss.
        prefetch_address(list.head.get().cast());
        list.byte_count.set(list.byte_count.get() - CLASS_LAYOUTS[class_index].size());
        Some(block)
    }

    /// Takes ownership of `block` unless the list is full, in which case it returns false.
    ///
    /// # Safety
    ///
    /// `block` must be unused, and allocated by mimalloc with the layout of `class_index`.
    #[inline]
    unsafe fn push_block(&self, class_index: usize, block: *mut u8) -> bool {
        let list = &self.0[class_index];
        let byte_count = list.byte_count.get() + CLASS_LAYOUTS[class_index].size();
        if byte_count > MAX_CLASS_BYTES {
            return false;
        }
        // SAFETY: a block of any class is large and aligned enough for a pointer.
        unsafe { block.cast::<*mut u8>().write(list.head.replace(block)) };
        list.byte_count.set(byte_count);
        true
    }
}

impl Drop for ThreadCache {
    fn drop(&mut self) {
        for (class_index, &layout) in CLASS_LAYOUTS.iter().enumerate() {
            while let Some(block) = self.pop_block(class_index) {
                // SAFETY: the cache owned `block`, which mimalloc allocated with `layout`.
                unsafe { MiMalloc.dealloc(block, layout) };
            }
        }
    }
}

thread_local! {
    static CACHE: ThreadCache = const {
        ThreadCache([const { FreeList { head: Cell::new(ptr::null_mut()), byte_count: Cell::new(0) } }; _])
    };
}

pub struct CachingAllocator;

// SAFETY: every block comes from mimalloc, with the caller's layout or with that of its size class,
// which is at least as large and as aligned. A freed block is in at most one list.
unsafe impl GlobalAlloc for CachingAllocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let Some(class_index) = find_class_index(layout) else {
            // SAFETY: the caller's guarantees are those that mimalloc needs.
            return unsafe { MiMalloc.alloc(layout) };
        };
        match CACHE.try_with(|cache| cache.pop_block(class_index)) {
            Ok(Some(block)) => block,
            // SAFETY: the layout of a class has a positive size.
            _ => unsafe { MiMalloc.alloc(CLASS_LAYOUTS[class_index]) },
        }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller's guarantees are those of both calls, and `block` has `layout`.
        unsafe {
            if find_class_index(layout).is_none() {
                return MiMalloc.alloc_zeroed(layout);
            }
            let block = self.alloc(layout);
            if !block.is_null() {
                block.write_bytes(0, layout.size());
            }
            block
        }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: the caller gives up `block`, which has `layout` or the layout of its class.
        unsafe {
            let Some(class_index) = find_class_index(layout) else {
                return MiMalloc.dealloc(block, layout);
            };
            if CACHE.try_with(|cache| cache.push_block(class_index, block)) != Ok(true) {
                MiMalloc.dealloc(block, CLASS_LAYOUTS[class_index]);
            }
        }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        // SAFETY: the caller guarantees that `block` has `layout`, and that `new_size` with the same
        // alignment is a valid layout. A new block does not overlap the old one.
        unsafe {
            let new_layout = Layout::from_size_align_unchecked(new_size, layout.align());
            match (find_class_index(layout), find_class_index(new_layout)) {
                (None, None) => MiMalloc.realloc(block, layout, new_size),
                (old_index, new_index) if old_index == new_index => block,
                _ => {
                    let new_block = self.alloc(new_layout);
                    if !new_block.is_null() {
                        ptr::copy_nonoverlapping(block, new_block, layout.size().min(new_size));
                        self.dealloc(block, layout);
                    }
                    new_block
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_size_has_the_smallest_class_that_fits_it() {
        for byte_count in 1..=MAX_BLOCK_BYTES {
            let expected = CLASS_LAYOUTS.iter().position(|layout| layout.size() >= byte_count);
            assert_eq!(Some(get_class_index(byte_count)), expected, "byte_count {byte_count}");
        }
    }

    #[test]
    fn freed_block_is_reused_first_and_zeroed_on_request() {
        let bytes = std::hint::black_box(vec![7u8; 1000]);
        let address = bytes.as_ptr().addr();
        drop(bytes);
        let bytes = std::hint::black_box(vec![0u8; 990]);
        assert_eq!(bytes.as_ptr().addr(), address);
        assert!(bytes.iter().all(|&byte| byte == 0));
    }

    #[test]
    fn reallocation_keeps_contents_across_classes_and_threads() {
        let sizes = [1, 16, 17, 129, MAX_BLOCK_BYTES, MAX_BLOCK_BYTES + 1, 1 << 20];
        let create_bytes = |size: usize| (0..size).map(|index| index as u8).collect::<Vec<_>>();
        for (old_size, new_size) in sizes.iter().flat_map(|&old| sizes.map(|new| (old, new))) {
            let mut bytes = std::thread::spawn(move || create_bytes(old_size)).join().unwrap();
            bytes.truncate(new_size);
            bytes.shrink_to_fit();
            bytes.reserve_exact(new_size - bytes.len());
            bytes.extend((bytes.len()..new_size).map(|index| index as u8));
            assert!(bytes == create_bytes(new_size), "from {old_size} to {new_size} bytes");
        }
    }

    #[test]
    fn open_statm_file_reports_the_present_resident_size() {
        let statm_file = File::open("/proc/self/statm").ok();
        let initial_bytes = read_resident_bytes(statm_file.as_ref()).unwrap();
        let _buffer = std::hint::black_box(vec![1u8; 256 << 20]);
        let [actual, expected] =
            [statm_file.as_ref(), None].map(|file| read_resident_bytes(file).unwrap());
        assert!(actual > initial_bytes + (128 << 20), "{actual} after {initial_bytes}");
        assert!(actual.abs_diff(expected) < 64 << 20, "{actual}, expected {expected}");
    }

    #[test]
    fn thread_cache_is_bounded() {
        drop(std::hint::black_box(vec![vec![1u8; 100]; 10_000]));
        let byte_count = CACHE.with(|cache| cache.0[get_class_index(100)].byte_count.get());
        assert!((MAX_CLASS_BYTES / 2..=MAX_CLASS_BYTES).contains(&byte_count), "{byte_count}");
    }
}
