//! Limits the bytes of an import's commits in flight, so that they do not all time out on a slow link.

use std::time::Duration;

const MIN_WINDOW_BYTES: usize = 1 << 20;

pub(crate) struct CommitWindow {
    window_bytes: usize,
    bytes_in_flight: usize,
    target_latency: Duration,
}

impl CommitWindow {
    /// The window doubles in each round trip, so the latency can reach twice its target.
    pub(crate) fn new(timeout: Duration) -> Self {
        Self { window_bytes: MIN_WINDOW_BYTES, bytes_in_flight: 0, target_latency: timeout / 4 }
    }

    pub(crate) fn is_full(&self) -> bool {
        self.bytes_in_flight >= self.window_bytes
    }

    pub(crate) fn start_commit(&mut self, byte_count: usize) {
        self.bytes_in_flight += byte_count;
    }

    /// `latency` is `None` for a commit that needed no upload.
    pub(crate) fn finish_commit(&mut self, byte_count: usize, latency: Option<Duration>) {
        if latency > Some(self.target_latency) {
            self.window_bytes =
                self.window_bytes.saturating_sub(byte_count / 2).max(MIN_WINDOW_BYTES);
        } else if latency.is_some() {
            // The latency says nothing about a window that was mostly unused.
            let max_bytes = self.window_bytes.max(2 * self.bytes_in_flight);
            self.window_bytes = max_bytes.min(self.window_bytes + byte_count);
        }
        self.bytes_in_flight -= byte_count;
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    #[test]
    fn window_fills_the_link_within_the_timeout() {
        const COMMIT_BYTES: usize = 1_000_000;
        const COMMIT_COUNT: u32 = 2000;
        let (timeout, commit_time) = (Duration::from_secs(15), Duration::from_millis(100));
        for bits_per_second in [1.5e6, 1e7, 1e8, 2e9] {
            let upload_time = Duration::from_secs_f64(8.0 * COMMIT_BYTES as f64 / bits_per_second);
            let (mut window, mut commits) = (CommitWindow::new(timeout), VecDeque::new());
            let (mut now, mut upload_end) = (Duration::ZERO, Duration::ZERO);
            for _ in 0..COMMIT_COUNT {
                while !window.is_full() {
                    window.start_commit(COMMIT_BYTES);
                    upload_end = upload_end.max(now) + upload_time;
                    commits.push_back((now, upload_end + commit_time));
                }
                let (start_time, end_time) = commits.pop_front().unwrap();
                assert!(end_time - start_time < timeout, "{bits_per_second} bit/s");
                window.finish_commit(COMMIT_BYTES, Some(end_time - start_time));
                now = end_time;
            }
            assert!(now < (upload_time * COMMIT_COUNT).mul_f64(1.1), "{bits_per_second} bit/s");
        }
    }
}
