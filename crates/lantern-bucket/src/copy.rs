//! Copies objects within the bucket.

use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use tokio::sync::Semaphore;

use crate::{
    BackendError, Bucket, BucketError, ErrorKind, ObjectMetadata, Priority, RequestKind,
    scheduler::Demand,
};

/// The time that S3 may need to copy an object of 16 MiB.
const COPY_TIME: Duration = Duration::from_secs(1);
/// The store moves the bytes, so only its request limit bounds this.
const COPY_CONCURRENCY: usize = 64;
/// How many objects are in memory at once where `CopyObject` is missing or has no effect.
const DOWNLOAD_CONCURRENCY: usize = 8;

impl Bucket {
    /// Copies the immutable object at the first key of each pair to the second, which no other
    /// content may ever have. Returns the source keys that are missing.
    #[lantern_runtime::boxed_future]
    pub async fn copy_objects(
        &self,
        key_pairs: Vec<(String, String)>,
        priority: Priority,
    ) -> Result<Vec<String>, BucketError> {
        let download_permits = &Semaphore::new(DOWNLOAD_CONCURRENCY);
        let copy_object = |(source_key, key): (String, String)| async move {
            if self.copy_within_store(&source_key, &key, priority).await? {
                return Ok(Vec::new());
            }
            let _permit = download_permits.acquire().await;
            let Some(object) = self.get(&source_key, priority).await? else {
                return Ok(vec![source_key]);
            };
            self.create_unique(&key, object.bytes, priority).await.map(|()| Vec::new())
        };
        stream::iter(key_pairs)
            .map(copy_object)
            .buffer_unordered(COPY_CONCURRENCY)
            .try_concat()
            .await
    }

    /// Sends `CopyObject`, and returns whether `key` then exists. S3 sends its status before it
    /// copies, so a 200 proves nothing.
    async fn copy_within_store(
        &self,
        source_key: &str,
        key: &str,
        priority: Priority,
    ) -> Result<bool, BucketError> {
        let demand =
            Demand { service_time: COPY_TIME, ..Demand::new(RequestKind::Put, priority, Some(0)) };
        let start_attempt = || self.send(demand.kind, self.0.backend.copy(source_key, key));
        if self.run_with_retries(key, demand, start_attempt).await? != Some(true) {
            return Ok(false);
        }
        match futures::try_join!(self.get_size(source_key, priority), self.get_size(key, priority))?
        {
            (Some(expected), Some(size)) if size != expected => {
                let message = format!("the copy has {size} bytes, and its source {expected}");
                let cause = BackendError::new(ErrorKind::Rejected, message);
                Err(BucketError::new(demand.kind, key, cause))
            }
            (expected, size) => Ok(expected.and(size).is_some()),
        }
    }

    async fn get_size(&self, key: &str, priority: Priority) -> Result<Option<u64>, BucketError> {
        Ok(self.get_metadata(key, priority).await?.map(|object| object.size))
    }

    /// Sends a HEAD. `None` may also be the 404 of a gateway; see [`Self::contains_key`].
    #[lantern_runtime::boxed_future]
    pub async fn get_metadata(
        &self,
        key: &str,
        priority: Priority,
    ) -> Result<Option<ObjectMetadata>, BucketError> {
        let demand = Demand::new(RequestKind::Head, priority, Some(0));
        let start_attempt = || self.send(demand.kind, self.0.backend.head(key));
        self.run_with_retries(key, demand, start_attempt).await
    }
}
