//! Lists many small prefixes with few requests.
//!
//! Each tenant that is opened has its objects listed a while later. One page of 1,000 keys covers
//! hundreds of small tenants, so a listing that is due also answers those that are still waiting.

use std::{collections::BTreeMap, time::Duration};

use lantern_bucket::{Bucket, BucketError, ListRequest, Priority};
use parking_lot::Mutex;
use tokio::{sync::oneshot, time::timeout};

use crate::tenant_listing::is_unlisted_directory;

/// A page starts this many waiting prefixes before the one that is due. Otherwise the first few
/// prefixes in key order would each need a page of their own. A page holds this many tenants of 60 objects.
const PRECEDING_WAITER_COUNT: usize = 16;

#[derive(Default)]
struct Waiters {
    next_id: u64,
    senders: BTreeMap<(String, u64), oneshot::Sender<BTreeMap<String, u64>>>,
}

/// Combines the background listings of prefixes under `root`.
pub struct SharedListing {
    bucket: Bucket,
    root: &'static str,
    waiters: Mutex<Waiters>,
}

impl SharedListing {
    pub fn new(bucket: Bucket, root: &'static str) -> Self {
        Self { bucket, root, waiters: Mutex::default() }
    }

    /// Returns the size of each object under `prefix` by its key, from a listing that starts within
    /// `max_delay` after the call.
    pub async fn list_sizes(
        &self,
        prefix: &str,
        max_delay: Duration,
    ) -> Result<BTreeMap<String, u64>, BucketError> {
        let (sender, mut receiver) = oneshot::channel();
        let key = {
            let mut waiters = self.waiters.lock();
            let key = (prefix.to_owned(), waiters.next_id);
            waiters.next_id += 1;
            waiters.senders.insert(key.clone(), sender);
            key
        };
        scopeguard::defer! { self.waiters.lock().senders.remove(&key); }
        if let Ok(Ok(sizes)) = timeout(max_delay, &mut receiver).await {
            return Ok(sizes);
        }
        let first_key = (self.waiters.lock().senders.range(..&key).rev())
            .take(PRECEDING_WAITER_COUNT)
            .last()
            .map_or_else(|| key.clone(), |(first_key, _)| first_key.clone());
        let has_followers = self.waiters.lock().senders.range(&first_key..).nth(1).is_some();
        if has_followers {
            // Of many calls that are due together, the first page cancels the requests of the others.
            tokio::select! {
                biased;
                Ok(sizes) = &mut receiver => return Ok(sizes),
                result = self.distribute_page(&first_key.0) => result?,
            }
        }
        if let Ok(sizes) = receiver.try_recv() {
            return Ok(sizes);
        }
        self.waiters.lock().senders.remove(&key);
        let objects = self.bucket.list(prefix, Priority::Background).await?;
        Ok(objects.into_iter().map(|object| (object.key, object.size)).collect())
    }

    /// Lists one page from `first_prefix` on, and answers the earlier calls whose keys are all in it.
    async fn distribute_page(&self, first_prefix: &str) -> Result<(), BucketError> {
        let first_later_id = self.waiters.lock().next_id;
        // MinIO may end a listing early if it starts inside a directory.
        let start_after = Some(first_prefix.trim_end_matches('/').to_owned());
        let request = ListRequest { start_after, ..ListRequest::new(self.root) };
        let page = self.bucket.list_page(&request, Priority::Background).await?;
        let (keys, sizes): (Vec<_>, Vec<_>) =
            page.objects.into_iter().map(|object| (object.key, object.size)).unzip();
        let is_complete = |prefix: &String| {
            page.next_page_token.is_none()
                || keys.last().is_some_and(|last| last > prefix && !last.starts_with(prefix))
        };
        let mut waiters = self.waiters.lock();
        let answered =
            waiters.senders.extract_if((first_prefix.to_owned(), 0).., |(prefix, id), _| {
                *id < first_later_id && is_complete(prefix) && !is_unlisted_directory(prefix)
            });
        for ((prefix, _), sender) in answered {
            let start = keys.partition_point(|key| *key < prefix);
            let keys = keys[start..].iter().take_while(|key| key.starts_with(&prefix)).cloned();
            let _ = sender.send(keys.zip(sizes[start..].iter().copied()).collect());
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use lantern_bucket::MemoryBucket;
    use lantern_runtime::Runtime;

    use super::*;

    #[lantern_virtual_time::test]
    async fn each_prefix_gets_exactly_its_keys_across_page_boundaries() {
        let store = MemoryBucket::default();
        let listing = SharedListing::new(store.open_bucket(&Runtime::new_simulated(1)), "runs/");
        let format_prefix = |index: u64| format!("runs/t{index}/");
        for index in 0..300 {
            for key_index in 0..if index == 150 { 1500 } else { index % 13 } {
                let key = format!("{}{key_index}", format_prefix(index));
                store.overwrite_object(&key, Some("".into()));
            }
        }
        let check_prefix = async |index: u64| {
            let (prefix, max_delay) =
                (format_prefix(index), Duration::from_secs(1 + index * 7 % 300));
            let keys = listing.list_sizes(&prefix, max_delay).await.unwrap().into_keys();
            assert_eq!(Vec::from_iter(keys), store.inspect_keys(&prefix));
        };
        futures::future::join_all((0..300).map(&check_prefix)).await;
        let list_count = store.get_statistics().requests.list;
        assert!(list_count < 30, "{list_count} requests");
    }

    /// Both faults are MinIO's.
    #[lantern_virtual_time::test]
    async fn no_prefix_is_answered_from_a_page_that_omits_its_keys() {
        let store = MemoryBucket::default();
        store.set_listing_fault(|request, page| {
            let ends_early = request.start_after.as_ref().is_some_and(|key| key.ends_with('/'));
            let is_hidden = |key: &str| key[request.prefix.len()..].contains("__XLDIR__/");
            page.objects.retain(|object| !ends_early && !is_hidden(&object.key));
        });
        let listing = SharedListing::new(store.open_bucket(&Runtime::new_simulated(1)), "runs/");
        let check_prefix = async |(prefix, max_delay_seconds): (&str, u64)| {
            store.overwrite_object(&format!("{prefix}1"), Some("".into()));
            let sizes = listing.list_sizes(prefix, Duration::from_secs(max_delay_seconds)).await;
            assert_eq!(sizes.unwrap().len(), 1, "{prefix}");
        };
        let calls = [("runs/acme/", 1), ("runs/lab/", 2), ("runs/team__XLDIR__/", 3)];
        futures::future::join_all(calls.map(&check_prefix)).await;
    }
}
