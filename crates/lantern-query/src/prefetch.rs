//! Starts the downloads of a cold search's next step during the current one, to save a round trip.
//!
//! A download goes on into the cache when its reader is dropped, and a later read of the same
//! blocks joins it. So a prefetch need not be waited for, and its errors are left to the real read.

use std::pin::pin;

use futures::FutureExt;
use futures::future::{Either, join, select};
use lantern_threshold::Threshold;

/// A search that may return more rows than this does not guess which of them it will need.
pub(crate) const MAX_PREFETCHED_ROW_COUNT: Threshold = Threshold::new(48, 1..=4);

/// Returns the output of `step`. If that has to wait, the prefetch runs until it is done.
pub(crate) async fn overlap_prefetch<T, F: Future<Output = ()>>(
    step: impl Future<Output = T>,
    create_prefetch: impl FnOnce() -> F,
) -> T {
    let mut step = pin!(step);
    if let Some(output) = step.as_mut().now_or_never() {
        return output;
    }
    match select(step, Box::pin(create_prefetch())).await {
        Either::Left((output, _)) => output,
        Either::Right(((), step)) => step.await,
    }
}

/// Like [`overlap_prefetch`], but waits for a prefetch that shares its GETs with `step`. Without a
/// disk tier, the cache keeps only the blocks that a reader waits for.
pub(crate) async fn join_prefetch<T, F: Future<Output = ()>>(
    step: impl Future<Output = T>,
    create_prefetch: impl FnOnce() -> F,
) -> T {
    let mut step = pin!(step);
    match step.as_mut().now_or_never() {
        Some(output) => output,
        None => join(step, Box::pin(create_prefetch())).await.0,
    }
}
