//! Conditional writes, and how their outcome is determined when responses are lost.

use std::{
    pin::pin,
    sync::atomic::{AtomicU32, Ordering::Relaxed},
};

use bytes::Bytes;

use crate::{
    BackendError, Bucket, BucketError, Condition, ErrorKind, Etag, Object, Payload, Permit,
    Priority, RequestKind, retry::SINGLE_ATTEMPT_TIMEOUT, scheduler::Demand,
    transfer_check::MAX_CHECKED_BYTES,
};

/// The start of the keys of all log streams.
pub const STREAM_PREFIX: &str = "streams/";

/// The final outcome of [`Bucket::compare_and_swap`]. No attempt can take effect afterwards.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum CasOutcome {
    /// Our bytes were stored. They may have been replaced since.
    Won(Etag),
    /// No attempt of this call took effect. `current` is the object that was read afterwards.
    Lost { current: Option<Object> },
    /// Another write has replaced the expected version, but ours may have been stored in between.
    Unknown { current: Option<Object> },
}

/// The response to one create-only PUT.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum CreateOutcome {
    /// This attempt created the object.
    Created(Etag),
    /// The key exists. The object may come from our own other attempt, so read it to find out.
    Exists,
}

impl Permit {
    /// Spends this permit on [`Bucket::try_create`].
    pub async fn try_create(
        self,
        key: &str,
        payload: Payload,
    ) -> Result<CreateOutcome, BucketError> {
        let bucket = self.monitor.bucket.clone();
        let attempt = pin!(bucket.send_create(key, &payload));
        let result = self.run_attempt(SINGLE_ATTEMPT_TIMEOUT, attempt).await;
        result.map_err(|cause| BucketError::new(RequestKind::Put, key, cause))
    }
}

impl Bucket {
    /// Makes exactly one create-only PUT. After an error it may still take effect at any time.
    pub async fn try_create(
        &self,
        key: &str,
        payload: impl Into<Payload>,
        priority: Priority,
    ) -> Result<CreateOutcome, BucketError> {
        let payload = payload.into();
        self.run_once(key, describe_put(&payload, priority), self.send_create(key, &payload)).await
    }

    /// Repeats [`Self::try_create`] until the store gives one of its two outcomes.
    pub async fn create(
        &self,
        key: &str,
        payload: impl Into<Payload>,
        priority: Priority,
    ) -> Result<CreateOutcome, BucketError> {
        let (outcome, _) = self.create_with_retries(key, payload.into(), priority).await?;
        Ok(outcome)
    }

    /// Stores an object under a key that nobody else writes, so an existing object is ours.
    pub async fn create_unique(
        &self,
        key: &str,
        payload: impl Into<Payload>,
        priority: Priority,
    ) -> Result<(), BucketError> {
        self.create(key, payload, priority).await.map(drop)
    }

    /// Like [`Self::create_unique`], but returns the number of attempts. All but one of them may
    /// still take effect, and would then recreate an object that has been deleted.
    pub async fn create_and_count_attempts(
        &self,
        key: &str,
        payload: impl Into<Payload>,
        priority: Priority,
    ) -> Result<u32, BucketError> {
        let (_, attempt_count) = self.create_with_retries(key, payload.into(), priority).await?;
        Ok(attempt_count)
    }

    /// Replaces whichever version of `key` is stored, without reading its content, which the store may
    /// be unable to return. Each attempt names the version that a HEAD has found.
    #[lantern_runtime::boxed_future]
    pub async fn replace_unreadable_object(
        &self,
        key: &str,
        bytes: Bytes,
        priority: Priority,
    ) -> Result<(), BucketError> {
        let payload = Payload::from(bytes);
        let start_attempt = || async {
            let current = self.send(RequestKind::Head, self.0.backend.head(key)).await?;
            let condition =
                current.map_or(Condition::Absent, |object| Condition::Matches(object.etag));
            self.send_put(key, &payload, condition).await.map_err(|error| match error.kind {
                ErrorKind::PreconditionFailed => ErrorKind::Conflict.into(),
                _ => error,
            })
        };
        self.run_with_retries(key, describe_put(&payload, priority), start_attempt).await.map(drop)
    }

    /// Returns the outcome and the number of attempts.
    #[lantern_runtime::boxed_future]
    async fn create_with_retries(
        &self,
        key: &str,
        payload: Payload,
        priority: Priority,
    ) -> Result<(CreateOutcome, u32), BucketError> {
        let attempt_count = AtomicU32::new(0);
        let start_attempt = || {
            attempt_count.fetch_add(1, Relaxed);
            self.send_create(key, &payload)
        };
        let outcome =
            self.run_with_retries(key, describe_put(&payload, priority), start_attempt).await?;
        Ok((outcome, attempt_count.into_inner()))
    }

    /// Replaces the version `expected` of an object, or creates the object if that is `None`.
    ///
    /// `bytes` must contain a nonce, and the key must never be deleted: the outcome is determined
    /// by comparing contents, and a delayed attempt must never find its condition true again.
    ///
    /// An error, or dropping the future, leaves the outcome open: an attempt may still take effect.
    /// Calling again with the same arguments resolves it, but the caller must then treat
    /// [`CasOutcome::Lost`] as [`CasOutcome::Unknown`].
    #[lantern_runtime::boxed_future]
    pub async fn compare_and_swap(
        &self,
        key: &str,
        expected: Option<&Etag>,
        bytes: Bytes,
        priority: Priority,
    ) -> Result<CasOutcome, BucketError> {
        let payload = Payload::from(bytes.clone());
        let condition = expected.cloned().map_or(Condition::Absent, Condition::Matches);
        // Counts the attempts that are in flight or ended without a definite rejection.
        let ambiguous_count = AtomicU32::new(0);
        let start_attempt = || async {
            ambiguous_count.fetch_add(1, Relaxed);
            let result = self.send_put(key, &payload, condition.clone()).await;
            let error_kind = result.as_ref().err().map(|error| error.kind);
            if matches!(error_kind, Some(ErrorKind::PreconditionFailed | ErrorKind::Conflict)) {
                ambiguous_count.fetch_sub(1, Relaxed);
            }
            match error_kind {
                Some(ErrorKind::PreconditionFailed) => Ok(None),
                _ => result.map(Some),
            }
        };
        let demand = describe_put(&payload, priority);
        let deadline = self.0.runtime.now() + self.0.options.retry_timeout;
        let mut failure_count = 0;
        loop {
            if let Some(etag) = self.run_with_retries(key, demand, &start_attempt).await? {
                return Ok(CasOutcome::Won(etag));
            }
            // The GET has its own retries. MinIO closes the connection after a 412, so the first
            // request after each rejected PUT may fail.
            match self.get(key, priority).await? {
                Some(current) if current.bytes == bytes => {
                    return Ok(CasOutcome::Won(current.etag));
                }
                current if current.as_ref().map(|object| &object.etag) == expected => {}
                current if ambiguous_count.load(Relaxed) == 0 => {
                    return Ok(CasOutcome::Lost { current });
                }
                current => return Ok(CasOutcome::Unknown { current }),
            }
            if self.0.runtime.now() >= deadline {
                let cause =
                    BackendError::new(ErrorKind::Conflict, "412 although the condition holds");
                return Err(BucketError::new(RequestKind::Put, key, cause));
            }
            self.back_off(priority, failure_count).await;
            failure_count += 1;
        }
    }

    /// Checks that the store enforces `If-None-Match` and `If-Match`, which fencing depends on.
    /// A store that ignores either on an existing key fails with [`ErrorKind::Rejected`].
    pub async fn probe_conditional_writes(&self) -> Result<(), BucketError> {
        let key = format!("probes/{:032x}", self.0.runtime.random_u128());
        let keys =
            ["missing", "replaced", "existing", "mismatched"].map(|name| format!("{key}-{name}"));
        let [missing_key, existing_keys @ ..] = &keys;
        let results =
            tokio::join!(self.run_probe(existing_keys), self.probe_missing_key(missing_key));
        let bucket = self.clone();
        // A probe object that is left behind is harmless, so start-up does not wait for this.
        self.0.runtime.spawn(async move { bucket.delete_many(&keys, Priority::Background).await });
        results.0.and(results.1)
    }

    /// Returns whether the probe has seen the store ignore `If-Match` on a missing key. A late
    /// attempt of [`Self::compare_and_swap`] can then recreate a lost object with outdated content.
    pub fn recreates_missing_keys(&self) -> bool {
        self.0.recreates_missing_keys.load(Relaxed)
    }

    async fn probe_missing_key(&self, key: &str) -> Result<(), BucketError> {
        let etag = create_unused_etag();
        let write = self.compare_and_swap(key, Some(&etag), "created".into(), Priority::Log);
        if let CasOutcome::Won(_) = write.await? {
            self.0.recreates_missing_keys.store(true, Relaxed);
        }
        Ok(())
    }

    /// Each condition is tested on a key of its own. On a store that accepts one write a second to a
    /// key, a start then waits once, and the probe's writes cause each other no 409.
    async fn run_probe(&self, keys: &[String; 3]) -> Result<(), BucketError> {
        let swap = async |index: usize, expected: Option<&Etag>, content: &'static str| {
            self.compare_and_swap(&keys[index], expected, content.into(), Priority::Log).await
        };
        let reject = |defect: &str| {
            let message = format!("the store {defect}, so it cannot fence a replaced writer");
            let cause = BackendError::new(ErrorKind::Rejected, message);
            BucketError::new(RequestKind::Put, &keys[0], cause)
        };
        let creations = tokio::try_join!(
            swap(0, None, "first"),
            swap(1, None, "second"),
            swap(2, None, "third")
        );
        let (CasOutcome::Won(first_etag), CasOutcome::Won(_), CasOutcome::Won(_)) = creations?
        else {
            return Err(reject("refuses If-None-Match on a new key"));
        };
        let unused_etag = create_unused_etag();
        match tokio::try_join!(
            swap(0, Some(&first_etag), "replacement"),
            swap(1, None, "replacement"),
            swap(2, Some(&unused_etag), "replacement"),
        )? {
            (CasOutcome::Lost { .. } | CasOutcome::Unknown { .. }, _, _) => {
                Err(reject("refuses If-Match with the current ETag"))
            }
            (_, CasOutcome::Won(_), _) => Err(reject("ignores If-None-Match")),
            (_, _, CasOutcome::Won(_)) => Err(reject("ignores If-Match")),
            _ => Ok(()),
        }
    }

    pub(crate) async fn send_create(
        &self,
        key: &str,
        payload: &Payload,
    ) -> Result<CreateOutcome, BackendError> {
        match self.send_put(key, payload, Condition::Absent).await {
            Err(error) if error.kind == ErrorKind::PreconditionFailed => Ok(CreateOutcome::Exists),
            result => result.map(CreateOutcome::Created),
        }
    }

    async fn send_put(
        &self,
        key: &str,
        payload: &Payload,
        condition: Condition,
    ) -> Result<Etag, BackendError> {
        let (size, now) = (payload.get_size(), self.0.runtime.now());
        {
            let mut monitor = self.0.monitor.lock();
            monitor.metrics.uploaded_bytes += size;
            monitor.uploads.record_attempt(size.min(MAX_CHECKED_BYTES), now);
        }
        let request = self.0.backend.put(key, payload.clone(), condition);
        let result = self.send(RequestKind::Put, request).await;
        let error = result.as_ref().err().map(|error| error.kind);
        let mut monitor = self.0.monitor.lock();
        if key.starts_with(STREAM_PREFIX) {
            let is_throttled = error == Some(ErrorKind::Throttled);
            monitor.record_stream_put(is_throttled, self.0.runtime.now());
        }
        if matches!(error, None | Some(ErrorKind::PreconditionFailed | ErrorKind::Conflict)) {
            monitor.uploads.record_success(size);
            // A store may reject a PUT before it has received the body.
            if error.is_none() {
                monitor.metrics.stored_bytes += size;
                let end_time = self.0.runtime.now();
                monitor.upload_capacity.set_starved(self.0.runtime.is_starved(), end_time);
                monitor.upload_capacity.record_upload(size, now, end_time);
            }
        } else if error != Some(ErrorKind::Throttled) {
            monitor.record_failed_transfer(RequestKind::Put, Some(size), self.0.runtime.now());
        }
        result
    }
}

/// Returns a well-formed ETag that no object has.
fn create_unused_etag() -> Etag {
    Etag::new(format!("\"{:032}\"", 0))
}

fn describe_put(payload: &Payload, priority: Priority) -> Demand {
    Demand::new(RequestKind::Put, priority, Some(payload.get_size()))
}
