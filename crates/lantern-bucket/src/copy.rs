//! Copies objects within the bucket.

use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use tokio::sync::Semaphore;

use crate::{Bucket, BucketError, Priority, RequestKind, scheduler::Demand};

/// The time that S3 may need to copy an object of 16 MiB.
const COPY_TIME: Duration = Duration::from_secs(1);
/// The store moves the bytes, so only its request limit bounds this.
const COPY_CONCURRENCY: usize = 64;
/// How many objects are in memory at once on a store without `CopyObject`.
const DOWNLOAD_CONCURRENCY: usize = 8;

impl Bucket {
    /// Copies the immutable object at the first key of each pair to the second, which no other
    /// content may ever have. Returns the source keys that are missing.
    pub async fn copy_objects(
        &self,
        key_pairs: Vec<(String, String)>,
        priority: Priority,
    ) -> Result<Vec<String>, BucketError> {
        let download_permits = &Semaphore::new(DOWNLOAD_CONCURRENCY);
        let copy_object = |(source_key, key): (String, String)| async move {
            let demand = Demand {
                service_time: COPY_TIME,
                ..Demand::new(RequestKind::Put, priority, Some(0))
            };
            let start_attempt = || self.send(demand.kind, self.0.backend.copy(&source_key, &key));
            if let Some(exists) = self.run_with_retries(&key, demand, start_attempt).await? {
                return Ok(Vec::from_iter((!exists).then_some(source_key)));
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
}
