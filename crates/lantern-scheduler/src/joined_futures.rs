//! Keeps the futures that one request has joined from multiplying its polls and its memory.
//!
//! A request runs up to 32 queries with 16 filter operands each, and all of them resume in each poll of
//! its task. If each then ran one iteration of its loop, a poll could take seconds. So only one
//! future is certain to run in a slice, and the others do if time remains.

use std::sync::{
    Arc, OnceLock,
    atomic::{AtomicU64, Ordering::Relaxed},
};

use lantern_threshold::Threshold;
use tokio::sync::{Mutex, OwnedMutexGuard};
use twox_hash::XxHash3_64;

use crate::time_slice::map_current_task;

/// The size of a row or an edge from which a request processes only one at a time.
const MIN_EXCLUSIVE_ROW_BYTES: Threshold = Threshold::new(16 << 10, 1..=256);

/// The state that the futures of one task share.
#[derive(Default)]
pub(crate) struct JoinedFutures {
    slice_count: AtomicU64,
    /// The futures that have resumed from a yield in the current slice.
    resumption_count: AtomicU64,
    exclusive_lock: OnceLock<Arc<Mutex<()>>>,
}

impl JoinedFutures {
    /// Returns the index of the resumption that is certain to run in the new slice.
    pub fn start_slice(&self) -> u64 {
        let future_count = self.resumption_count.swap(0, Relaxed);
        if future_count < 2 {
            return 0;
        }
        // A plain rotation could starve a future, since `FuturesUnordered` rotates its own order.
        XxHash3_64::oneshot(&self.slice_count.fetch_add(1, Relaxed).to_le_bytes()) % future_count
    }

    /// Returns the index of a resumption within the current slice.
    pub fn record_resumption(&self) -> u64 {
        self.resumption_count.fetch_add(1, Relaxed)
    }
}

/// At most one future of a task is in such a section. Enter one before work that holds much memory
/// across its yields. Sections must not be nested. No other task waits for one.
pub struct ExclusiveSection {
    _guard: OwnedMutexGuard<()>,
}

impl ExclusiveSection {
    /// Returns `None` outside a task of the CPU scheduler, where nothing yields.
    pub async fn enter() -> Option<Self> {
        let lock = map_current_task(|task| {
            task.joined_futures.exclusive_lock.get_or_init(Arc::default).clone()
        })?;
        Some(Self { _guard: Box::pin(lock.lock_owned()).await })
    }

    /// Enters a section only if a row of `byte_count` is large. Its parsed form may be 100 times larger.
    pub async fn enter_for_row(byte_count: usize) -> Option<Self> {
        match MIN_EXCLUSIVE_ROW_BYTES.is_reached_by(byte_count) {
            true => Self::enter().await,
            false => None,
        }
    }
}
