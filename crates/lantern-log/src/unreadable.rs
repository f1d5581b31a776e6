//! Lets a takeover pass a redundant object that the store never returns, as it passes a damaged one.
//!
//! The read of such an object still fails with the bucket's own error, which is retryable, because
//! only a guess separates it from throttling. It fails after a few seconds instead of after all retries,
//! and a caller that can do without the object asks [`Store::is_unreadable`].

use std::{collections::BTreeSet, time::Duration};

use lantern_bucket::Priority;
use parking_lot::Mutex;
use tokio::{sync::Semaphore, time::sleep};

use crate::{LogError, store::Store};

/// A read gets a check of its key at this interval, if the second number of requests has failed
/// meanwhile. On a slow link, hundreds of reads are late although none has failed.
const CHECK_INTERVAL: Duration = Duration::from_secs(2);
const MIN_FAILURE_COUNT: u64 = 5;

/// Each check adds requests to a store that may be overloaded.
const MAX_CHECK_COUNT: usize = 2;

pub(crate) struct UnreadableKeys {
    keys: Mutex<BTreeSet<String>>,
    check_permits: Semaphore,
    /// A check that finds no unreadable object suggests an overload, so none starts before this time.
    next_check_time: Mutex<Duration>,
}

impl Default for UnreadableKeys {
    fn default() -> Self {
        let (keys, next_check_time) = Default::default();
        Self { keys, check_permits: Semaphore::new(MAX_CHECK_COUNT), next_check_time }
    }
}

impl Store {
    /// Returns whether the store has failed only the reads of `key`, and has not returned it since.
    pub(crate) fn is_unreadable(&self, key: &str) -> bool {
        self.unreadable_keys.keys.lock().contains(key)
    }

    /// Awaits `read`, which reads `key`, and fails early if [`Self::is_unreadable`] holds.
    pub(crate) async fn read_unless_unreadable<T>(
        &self,
        key: &str,
        read: impl Future<Output = Result<T, LogError>>,
    ) -> Result<T, LogError> {
        tokio::select! {
            biased;
            result = read => result.inspect(|_| _ = self.unreadable_keys.keys.lock().remove(key)),
            error = self.wait_until_unreadable(key) => Err(error),
        }
    }

    #[lantern_runtime::boxed_future]
    async fn wait_until_unreadable(&self, key: &str) -> LogError {
        let count_failures = || {
            let metrics = self.bucket.get_metrics();
            metrics.throttled_count + metrics.failure_count - metrics.timeout_count
        };
        loop {
            if self.is_unreadable(key) {
                match self.bucket.try_get_range(key, 0..1, Priority::Log).await {
                    Err(error) if error.is_retryable() => return error.into(),
                    _ => _ = self.unreadable_keys.keys.lock().remove(key),
                }
            }
            let min_failure_count = count_failures() + MIN_FAILURE_COUNT;
            while count_failures() < min_failure_count {
                sleep(CHECK_INTERVAL).await;
            }
            let _permit = self.unreadable_keys.check_permits.acquire().await;
            let next_check_time = &self.unreadable_keys.next_check_time;
            if self.is_unreadable(key) || self.runtime.now() < *next_check_time.lock() {
                continue;
            }
            if self.bucket.is_unreadable(key, Priority::Log).await {
                tracing::warn!(key, "the store does not return this object");
                self.unreadable_keys.keys.lock().insert(key.to_owned());
            } else {
                *next_check_time.lock() = self.runtime.now() + CHECK_INTERVAL;
            }
        }
    }
}
