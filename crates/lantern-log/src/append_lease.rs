//! Fences a writer whose seal is lost: a stored segment counts only within the append lease, or
//! after a read of the [end record](crate::end_record).

use std::{sync::Arc, time::Duration};

use lantern_runtime::AbortOnDrop;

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

/// The lease of one upload.
pub(crate) struct AppendLease {
    writer: Arc<StreamWriter>,
    slot: Slot,
    expiry_time: Duration,
    /// A read that started with the upload, and the expiry time that it gives.
    renewal: Option<(AbortOnDrop<UploadOutcome>, Duration)>,
}

impl AppendLease {
    /// `previous_issue_time` is that of the segment before `slot`.
    pub(crate) fn start(
        writer: Arc<StreamWriter>,
        slot: Slot,
        previous_issue_time: Option<Duration>,
    ) -> Self {
        let runtime = &writer.log.0.runtime;
        let now = runtime.now();
        let expiry_time = previous_issue_time.map_or(Duration::ZERO, |time| time + APPEND_LEASE);
        let renewal = (expiry_time < now + MIN_REMAINING_LEASE).then(|| {
            let read = runtime.spawn(classify_stored_slot(writer.clone(), slot));
            (read.abort_on_drop(), now + APPEND_LEASE)
        });
        Self { writer, slot, expiry_time, renewal }
    }

    /// Call once the segment is known to be stored. Returns `Sealed` if it must not be confirmed.
    pub(crate) async fn check_stored_segment(self) -> UploadOutcome {
        let now = self.writer.log.0.runtime.now();
        if now < self.expiry_time || Mutation::ConfirmWithoutAppendLease.is_active() {
            return UploadOutcome::Stored;
        }
        match self.renewal {
            Some((read, expiry_time)) if now < expiry_time => read.await,
            _ => classify_stored_slot(self.writer, self.slot).await,
        }
    }
}

/// Reads the end record until the bucket answers, and returns what a segment in `slot` counts as.
async fn classify_stored_slot(writer: Arc<StreamWriter>, slot: Slot) -> UploadOutcome {
    let mut backoff = Backoff::new(&writer.log.0.runtime);
    loop {
        let read = Box::pin(writer.log.0.store.read_end_record(writer.id));
        match read.await.map(|version| version.record) {
            Ok(EndRecord { min_end, is_sealed: true }) if min_end <= slot => {
                return UploadOutcome::Sealed;
            }
            Ok(_) => return UploadOutcome::Stored,
            Err(LogError::Bucket(error)) => {
                tracing::debug!(%error, "reading an end record failed");
                backoff.wait_before_retry().await;
            }
            Err(error) => return UploadOutcome::Damaged(error),
        }
    }
}
