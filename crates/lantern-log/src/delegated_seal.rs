//! Lets one process seal a shared stream for all successors of its writer.
//!
//! The search for a stream's end takes about 50 requests, and its writes conflict with those of other
//! searches. So a successor asks a *delegate* for the verified end. If that does not answer in time,
//! the successor searches too. Any number of searches find the same end, so no agreement on the
//! delegate is needed. Each successor still reads the seal from the bucket before it opens a tenant.

use std::{sync::atomic::Ordering, time::Duration};

use futures::future::BoxFuture;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use crate::{Log, LogError, Slot, StreamId, seal::StreamEnd, tail::SealedStream};

/// A search takes about half of this time on a healthy bucket.
const DELEGATE_TIMEOUT: Duration = Duration::from_secs(1);

/// Calls [`Log::seal_for_peer`] in another process.
pub type SealDelegate =
    Box<dyn Fn(SealRequest) -> BoxFuture<'static, Option<VerifiedEnd>> + Send + Sync>;

/// A stream to seal, and what the successor knows about its end.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct SealRequest {
    pub stream: StreamId,
    /// Every earlier slot has held a segment. Without this bound, a delegate could create its seal in
    /// the slot of a lost segment that only the successor knows of.
    min_end: Slot,
    /// The search looks at this slot first.
    estimated_end: Slot,
}

/// The result of one process's search, in a form that another process can use.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct VerifiedEnd {
    slot: Slot,
    /// The time since every earlier section was known to be stored.
    seal_age: Duration,
    /// The time since the end record was known to be sealed.
    record_age: Duration,
    has_repeats: bool,
}

impl Log {
    /// Makes the seal of each shared stream try `delegate` first. Only the first call has an effect.
    pub fn use_seal_delegate(&self, delegate: SealDelegate) {
        self.0.tails.seal_delegate.get_or_init(|| delegate);
    }

    /// Seals the stream of `request` without waiting for a delegate.
    #[lantern_runtime::boxed_future]
    pub async fn seal_for_peer(&self, request: SealRequest) -> Result<VerifiedEnd, LogError> {
        let stream = self.0.tails.get_stream(request.stream);
        stream.record_estimated_end(request.estimated_end);
        stream.delegation.cancel();
        let end = stream.seal(request.min_end).await?;
        let now = self.0.runtime.now();
        Ok(VerifiedEnd {
            slot: end.slot,
            seal_age: now - end.known_time,
            record_age: now - end.record_time,
            has_repeats: stream.has_repeats.load(Ordering::Relaxed),
        })
    }
}

impl SealedStream {
    /// Returns the end from the delegate or from `search`, whichever is first. `search` starts when the
    /// delegate fails or times out, or when another process delegates to this one.
    pub(crate) async fn delegate_search(
        &self,
        search: impl Future<Output = Result<StreamEnd, LogError>>,
    ) -> Result<StreamEnd, LogError> {
        let request = async {
            let end = self.request_verified_end().await;
            // A second search follows only if something has contradicted this end.
            self.delegation.cancel();
            end
        };
        let delayed_search = async {
            let _ = timeout(DELEGATE_TIMEOUT, self.delegation.cancelled()).await;
            search.await
        };
        tokio::select! {
            biased;
            Some(end) = request => Ok(end),
            result = delayed_search => result,
        }
    }

    async fn request_verified_end(&self) -> Option<StreamEnd> {
        if self.id.is_dedicated() || self.delegation.is_cancelled() {
            return None;
        }
        let estimated_end = *self.estimated_end.lock();
        let request =
            SealRequest { stream: self.id, min_end: self.get_known_min_end(), estimated_end };
        let end = self.seal_delegate.get()?(request).await?;
        self.has_repeats.fetch_or(end.has_repeats, Ordering::Relaxed);
        // The transit time of the reply only lengthens the waits for the writer's leases.
        let now = self.runtime.now();
        (end.slot >= self.get_known_min_end()).then_some(StreamEnd {
            slot: end.slot,
            known_time: now.saturating_sub(end.seal_age),
            record_time: now.saturating_sub(end.record_age),
            verification_time: now,
            has_listing: false,
        })
    }
}
