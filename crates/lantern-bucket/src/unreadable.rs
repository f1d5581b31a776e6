//! Tells an object that the store never returns from a store that is overloaded.
//!
//! MinIO answers 503 for an object whose own checksum fails, exactly as it does under overload. But a
//! store throttles by key range. So the object counts as unreadable if its reads keep failing, while
//! those of a key that sorts directly after it succeed in between.

use std::time::Duration;

use tokio::time::sleep;

use crate::{Bucket, Priority};

/// The check starts after a read has taken this long.
const START_DELAY: Duration = Duration::from_secs(2);

/// The check is repeated at this interval, since random failures of the adjacent key can end one.
const REPETITION_DELAY: Duration = Duration::from_secs(8);

/// Random failures at any rate pass the whole check with a probability below one in a million. A
/// store that throttles 1% of its requests hides an unreadable object in 2 of 100,000 checks.
const ROUND_COUNT: u32 = 16;
const MAX_ADJACENT_FAILURE_COUNT: u32 = 3;
const ROUND_INTERVAL: Duration = Duration::from_millis(100);

impl Bucket {
    /// Awaits `read`, which reads `key`. Returns `None` once that object has proved unreadable.
    pub async fn await_unless_unreadable<T>(
        &self,
        key: &str,
        priority: Priority,
        read: impl Future<Output = T>,
    ) -> Option<T> {
        let check = async {
            sleep(START_DELAY).await;
            while !self.is_unreadable(key, priority).await {
                sleep(REPETITION_DELAY).await;
            }
        };
        tokio::select! {
            biased;
            output = read => Some(output),
            () = check => None,
        }
    }

    /// Returns whether the store fails only the reads of `key`. It stops at the first round that
    /// disagrees, so it adds only a few requests to an overload.
    #[lantern_runtime::boxed_future]
    pub async fn is_unreadable(&self, key: &str, priority: Priority) -> bool {
        let adjacent_key = format!("{key}.probe");
        let mut remaining_miss_count = MAX_ADJACENT_FAILURE_COUNT;
        for round_index in 0..ROUND_COUNT {
            // A store at its rate limit tends to answer the first request after a pause and to
            // throttle the second, so each key is first in every other round.
            let keys = if round_index % 2 == 0 {
                [adjacent_key.as_str(), key]
            } else {
                [key, adjacent_key.as_str()]
            };
            for probed_key in keys {
                let result = self.try_get_range(probed_key, 0..1, priority).await;
                if probed_key == key {
                    if !result.is_err_and(|error| error.is_retryable()) {
                        return false;
                    }
                } else if result.is_err() {
                    // A healthy store fails a few requests too.
                    if remaining_miss_count == 0 {
                        return false;
                    }
                    remaining_miss_count -= 1;
                }
            }
            sleep(ROUND_INTERVAL).await;
        }
        true
    }
}
