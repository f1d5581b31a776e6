//! The *end record* of a stream: a lower bound of its end, and whether it is sealed, at a fixed key.
//!
//! An intact stream needs none. After a loss it is the fact that neither a listing nor an empty slot
//! can give: a search starts at its bound, however long the gap before it, and a writer whose seal
//! is lost finds in it that its stream has ended. A record that lags, or is missing or damaged,
//! detects less, but never makes an intact stream look damaged.
//!
//! The record also fences a paused node of Lantern 0.3.0. That ends a stream with one seal, which
//! does not fence a writer that repeats sections. That release seals the record before it uses an
//! end, so a writer repeats sections only after it has stored a record that the release cannot read.

use std::{sync::Arc, time::Duration};

use futures::FutureExt;
use lantern_bucket::{CasOutcome, Etag, Object, Priority};
use tokio::time::sleep;

use crate::{
    LogError, Slot, StreamId,
    format::{decode_end_record, encode_end_record},
    mutation::Mutation,
    seal::StreamEnd,
    store::{Store, poll_until_found},
    tail::{SealedStream, SharedResult},
};

/// For this long after it has sent the previous segment, or a read that finds the end record unsealed,
/// a writer confirms a stored segment without a further read. It spans a renewal of the read lease,
/// and is short enough for [`SealedStream::check_seal`] to finish during the wait for that lease.
pub(crate) const APPEND_LEASE: Duration = Duration::from_millis(600);

/// What a sealer waits, which allows for clocks whose rates differ by 10%.
pub(crate) const APPEND_LEASE_WAIT: Duration = Duration::from_millis(660);

/// The content of an end record.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct EndRecord {
    /// The section of every earlier slot has been stored.
    pub min_end: Slot,
    /// If true, the record is final, and the writer must confirm no slot from `min_end` on.
    pub is_sealed: bool,
    /// If true, the record has format version 2, and the writer may repeat sections.
    pub allows_repeats: bool,
}

/// An end record as last seen. The default stands for a missing one.
#[derive(Default)]
pub(crate) struct EndRecordVersion {
    pub(crate) record: EndRecord,
    etag: Option<Etag>,
    /// The store does not return the record, so a sealer replaces it without knowing its content.
    is_unreadable: bool,
}

/// A damaged record counts as the default one, so that it is replaced.
fn decode_version(stream: StreamId, object: Option<Object>) -> Result<EndRecordVersion, LogError> {
    let Some(object) = object else { return Ok(EndRecordVersion::default()) };
    let result = decode_end_record(stream, &object.bytes)
        .map_err(|error| LogError::from_decode_error(stream.get_end_record_key(), error));
    let record = match result {
        Err(LogError::Corruption { .. }) => EndRecord::default(),
        result => result?,
    };
    Ok(EndRecordVersion { record, etag: Some(object.etag), is_unreadable: false })
}

impl Store {
    pub(crate) async fn read_end_record(
        &self,
        stream: StreamId,
    ) -> Result<EndRecordVersion, LogError> {
        decode_version(stream, self.bucket.get(&stream.get_end_record_key(), Priority::Log).await?)
    }

    /// Raises the record of `stream` to at least `min_end`, and seals it if `is_sealed`. A sealed
    /// record stays sealed, and changes only if it has been unreadable.
    pub(crate) async fn raise_end_record(
        &self,
        stream: StreamId,
        version: &mut EndRecordVersion,
        min_end: Slot,
        is_sealed: bool,
    ) -> Result<(), LogError> {
        let key = stream.get_end_record_key();
        let allows_repeats = stream.get_max_repeat_count() > 0;
        while !version.record.is_sealed && (is_sealed || version.record.min_end < min_end) {
            let record = EndRecord {
                min_end: min_end.max(version.record.min_end),
                is_sealed,
                allows_repeats: (allows_repeats && !Mutation::RepeatWithoutEndRecord.is_active())
                    || version.record.allows_repeats,
            };
            if version.is_unreadable && is_sealed {
                // The record may be sealed at a lower slot, and a writer confirms all before `min_end`.
                let record = EndRecord { min_end: Slot(0), ..record };
                let bytes = encode_end_record(stream, record);
                self.bucket.replace_unreadable_object(&key, bytes, Priority::Log).await?;
                version.record = record;
                break;
            }
            let bytes = encode_end_record(stream, record);
            let write =
                self.bucket.compare_and_swap(&key, version.etag.as_ref(), bytes, Priority::Log);
            let sealed_version = poll_until_found(|| async move {
                Ok(Some(self.read_end_record(stream).await?).filter(|found| found.record.is_sealed))
            });
            let outcome = tokio::select! {
                biased;
                outcome = write => outcome?,
                Ok(found) = Box::pin(sealed_version), if is_sealed => {
                    *version = found;
                    break;
                }
            };
            *version = match outcome {
                CasOutcome::Won(etag) => {
                    EndRecordVersion { record, etag: Some(etag), is_unreadable: false }
                }
                CasOutcome::Lost { current } | CasOutcome::Unknown { current } => {
                    decode_version(stream, current)?
                }
            };
        }
        Ok(())
    }
}

impl SealedStream {
    /// Like [`Store::read_end_record`], but an unreadable record counts as a damaged one if the writer's
    /// reports give a bound instead. Otherwise it may be intact, and the only evidence of a loss.
    pub(crate) async fn read_optional_end_record(&self) -> Result<EndRecordVersion, LogError> {
        let (store, key) = (&self.store, self.id.get_end_record_key());
        match store.read_unless_unreadable(&key, store.read_end_record(self.id)).await {
            Err(error @ LogError::Bucket(_)) if store.is_unreadable(&key) => {
                let version = EndRecordVersion { is_unreadable: true, ..Default::default() };
                self.has_reported_slot().await.then_some(version).ok_or(error)
            }
            result => result,
        }
    }

    /// Returns whether the seal at `end` has outlasted the writer's [`APPEND_LEASE`]. If so, the
    /// writer confirms no slot from there on, even if the seal is lost later. It is also false if a
    /// peer knows of a later slot. All callers share one check, which starts with the first call.
    pub(crate) fn check_seal(self: &Arc<Self>, end: StreamEnd) -> SharedResult<bool> {
        let mut check = self.seal_check.lock();
        if let Some((slot, task)) = &*check
            && *slot == end.slot
            && matches!(task.clone().now_or_never(), None | Some(Ok(true)))
        {
            return task.clone();
        }
        let stream = self.clone();
        let task = self.runtime.spawn(async move {
            sleep((end.record_time + APPEND_LEASE_WAIT).saturating_sub(stream.runtime.now())).await;
            // A late copy of the seal may have replaced a collected segment.
            let has_seal = stream.store.is_slot_sealed(stream.id, end.slot).await?
                && stream.read_trim().await? <= end.slot;
            if !has_seal {
                stream.end.lock().take();
            }
            if stream.is_end_contradicted(end.slot).await {
                return Ok(false);
            }
            Ok(has_seal || Mutation::SkipSealCheck.is_active())
        });
        check.insert((end.slot, task.boxed().shared())).1.clone()
    }
}
