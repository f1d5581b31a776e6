//! Fences a writer whose seal is lost: a stored segment counts only within the append lease, or
//! after a read of the [end record](crate::end_record).

use std::{sync::Arc, time::Duration};

use futures::FutureExt;

use crate::{
    LogError, Slot,
    end_record::{APPEND_LEASE, EndRecord},
    mutation::Mutation,
    store::Backoff,
    stream::StreamWriter,
    upload::UploadOutcome,
};

/// With less of the lease left when an upload starts, the record is read beside the PUT.
const MIN_REMAINING_LEASE: Duration = Duration::from_millis(150);

/// The start time and the result of a writer's latest read of its end record. Uploads share reads,
/// since one for each would add to the congestion that has made their PUTs slow.
pub(crate) type LastEndRecordRead = tokio::sync::Mutex<Option<(Duration, EndRecord)>>;

/// The lease of one upload.
pub(crate) struct AppendLease {
    writer: Arc<StreamWriter>,
    slot: Slot,
    expiry_time: Duration,
}

impl AppendLease {
    /// `previous_issue_time` is that of the segment before `slot`.
    pub(crate) fn start(
        writer: Arc<StreamWriter>,
        slot: Slot,
        previous_issue_time: Option<Duration>,
    ) -> Self {
        let min_expiry_time = writer.log.0.runtime.now() + MIN_REMAINING_LEASE;
        let expiry_time = previous_issue_time.map_or(Duration::ZERO, |time| time + APPEND_LEASE);
        if expiry_time < min_expiry_time {
            writer.spawn_until_stopped(read_end_record(writer.clone(), min_expiry_time).map(drop));
        }
        Self { writer, slot, expiry_time }
    }

    /// Call once the segment is known to be stored. Returns `Sealed` if it must not be confirmed.
    pub(crate) async fn check_stored_segment(self) -> UploadOutcome {
        let now = self.writer.log.0.runtime.now();
        if now < self.expiry_time || Mutation::ConfirmWithoutAppendLease.is_active() {
            return UploadOutcome::Stored;
        }
        match read_end_record(self.writer, now).await {
            Ok(EndRecord { min_end, is_sealed: true }) if min_end <= self.slot => {
                UploadOutcome::Sealed
            }
            Ok(_) => UploadOutcome::Stored,
            Err(error) => UploadOutcome::Damaged(error),
        }
    }
}

/// Returns the result of a read whose lease covers `time`. It retries until the bucket answers.
async fn read_end_record(writer: Arc<StreamWriter>, time: Duration) -> Result<EndRecord, LogError> {
    let mut last_read = writer.last_end_record_read.lock().await;
    if let Some((start_time, record)) = *last_read
        && time < start_time + APPEND_LEASE
    {
        return Ok(record);
    }
    let mut backoff = Backoff::new(&writer.log.0.runtime);
    loop {
        let start_time = writer.log.0.runtime.now();
        match Box::pin(writer.log.0.store.read_end_record(writer.id)).await {
            Ok(version) => return Ok(last_read.insert((start_time, version.record)).1),
            Err(LogError::Bucket(error)) => {
                tracing::debug!(%error, "reading an end record failed");
                backoff.wait_before_retry().await;
            }
            Err(error) => return Err(error),
        }
    }
}
