//! Decides how many bytes warming downloads at once.
//!
//! The base size suits a steady load: its bursts do not delay commits. But it gives a core about 60 MB/s
//! whatever the machine could do, and a cold node refuses queries until most of their data has arrived.
//! So while much of that data is missing, the window grows until the I/O threads are saturated. The
//! bucket's congestion window protects the link, and a download lasts until the disk has taken its bytes.
//! `journal/warming-window.md` has the measurements.

use std::time::Duration;

/// The window grows to this multiple of its base size, and to the memory limit divided by the second number.
const MAX_GROWTH_FACTOR: u64 = 4;
const MEMORY_LIMIT_DIVISOR: u64 = 32;

/// It grows only while queries lack this many base sizes, which is about a second of downloads.
const MIN_MISSING_WINDOW_COUNT: u64 = 8;

/// It changes at most once in this time, which is about that of one download.
const UPDATE_INTERVAL: Duration = Duration::from_millis(100);

/// One update adds the base size divided by this number.
const GROWTH_STEP_DIVISOR: u64 = 4;

pub(super) struct WarmingWindow {
    base_bytes: u64,
    max_bytes: u64,
    byte_count: u64,
    next_update_time: Duration,
}

impl WarmingWindow {
    pub fn new(base_bytes: u64, memory_limit: u64) -> Self {
        let max_bytes =
            (memory_limit / MEMORY_LIMIT_DIVISOR).clamp(base_bytes, MAX_GROWTH_FACTOR * base_bytes);
        Self { base_bytes, max_bytes, byte_count: base_bytes, next_update_time: Duration::ZERO }
    }

    pub fn get_bytes(&self) -> u64 {
        self.byte_count
    }

    /// Multiplies `base_count` by the ratio of the present size to the base size.
    pub fn scale_count(&self, base_count: usize) -> usize {
        (base_count as u64 * self.byte_count / self.base_bytes) as usize
    }

    /// Returns whether the size has changed. `missing_bytes` are those that queries read now.
    pub fn update_size(&mut self, missing_bytes: u64, is_saturated: bool, now: Duration) -> bool {
        if now < self.next_update_time {
            return false;
        }
        self.next_update_time = now + UPDATE_INTERVAL;
        let byte_count =
            match is_saturated || missing_bytes < MIN_MISSING_WINDOW_COUNT * self.base_bytes {
                true => self.byte_count / 4 * 3,
                false => self.byte_count + self.base_bytes / GROWTH_STEP_DIVISOR,
            };
        let byte_count = byte_count.clamp(self.base_bytes, self.max_bytes);
        std::mem::replace(&mut self.byte_count, byte_count) != byte_count
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BASE_BYTES: u64 = 40 << 20;

    #[test]
    fn window_grows_only_for_a_cold_node_with_spare_io_time_and_memory() {
        for (memory_limit, max_bytes) in
            [(11 << 30, 160 << 20), (2 << 30, 64 << 20), (1, BASE_BYTES)]
        {
            let (mut window, mut now) =
                (WarmingWindow::new(BASE_BYTES, memory_limit), Duration::ZERO);
            for (missing_bytes, is_saturated, update_count, expected_bytes) in [
                (BASE_BYTES, false, 20, BASE_BYTES),
                (u64::MAX, false, 12, max_bytes),
                (u64::MAX, true, 5, BASE_BYTES),
                (u64::MAX, false, 12, max_bytes),
                (0, false, 5, BASE_BYTES),
            ] {
                for _ in 0..update_count {
                    now += UPDATE_INTERVAL;
                    window.update_size(missing_bytes, is_saturated, now);
                }
                assert_eq!(window.get_bytes(), expected_bytes, "memory_limit={memory_limit}");
            }
        }
    }
}
