//! The head of a tenant whose recovered records are still being downloaded.
//!
//! A blind write needs only the schema and the certainty that its request id is new. No deferred
//! record changes the schema, and the hashes of their ids are known. All other requests wait: here,
//! or for the replica's view lock, which the replay holds.

use bytes::Bytes;
use foldhash::HashSet;
use lantern_api::{ApiError, CommitRequest, Position, SettingKey};
use lantern_log::{KeyHash, RecordSummary};
use lantern_run::RequestKey;
use tokio_util::sync::{CancellationToken, WaitForCancellationFutureOwned};
use twox_hash::XxHash3_64;

use super::HeadState;
use crate::memory::measure_record;
use crate::{
    evaluation::{collect_read_ids, has_filter},
    record::{RecordHeader, decode_header, measure_expanded_record, report_undecodable_record},
};

pub(super) struct DeferredState {
    request_hashes: HashSet<KeyHash>,
    /// Is cancelled when the download ends, with any result.
    download_end: CancellationToken,
}

/// Packs store this hash, so it must not change.
fn hash_request_id(id: &str) -> KeyHash {
    (XxHash3_64::oneshot(id.as_bytes()) as u32).to_le_bytes()
}

/// The log's [`lantern_log::KeyHasher`]. A later record depends on a schema, so that has no hash.
pub fn hash_record_key(record: &[u8]) -> Option<KeyHash> {
    match decode_header(record) {
        Ok(RecordHeader::Request { id, .. }) => Some(hash_request_id(id)),
        _ => None,
    }
}

impl HeadState {
    /// Moves the head from the checkpoint past `records`, with a placeholder for each missing one.
    /// The commits that were in flight at the failure are the last, so their retries need not wait.
    pub fn defer_records(
        &mut self,
        records: &[RecordSummary],
        download_end: CancellationToken,
    ) -> Result<(), ApiError> {
        let mut request_hashes = HashSet::default();
        for summary in records {
            let position = self.get_position().next();
            match summary {
                RecordSummary::Deferred(hash) => {
                    request_hashes.insert(*hash);
                    self.recent.push_record(Bytes::new(), None);
                }
                RecordSummary::Loaded(record) => {
                    let key = self
                        .apply_header(position, record, None)
                        .map_err(|cause| report_undecodable_record(position, record, cause))?;
                    self.recent.push_record(record.clone(), key);
                }
            }
        }
        self.unarchived.push_record(self.get_position(), &Bytes::new());
        self.record_count += records.len() as u64;
        self.deferred = Some(DeferredState { request_hashes, download_end });
        Ok(())
    }

    /// Replaces the placeholders. No record has been applied yet.
    pub fn insert_deferred_records(
        &mut self,
        records: &[(Position, Bytes)],
    ) -> Result<(), ApiError> {
        for (position, record) in records {
            let header = decode_header(record)
                .map_err(|cause| report_undecodable_record(*position, record, cause))?;
            self.record_bytes += measure_expanded_record(record);
            let RecordHeader::Request { id, has_effects } = header else { continue };
            if has_effects {
                self.last_write_position = self.last_write_position.max(*position);
            }
            self.recent.replace_record(*position, record.clone(), RequestKey::new(id));
        }
        self.memtable.retain_newest_records(0);
        self.tail_cost.retain_newest_records(0);
        let start_position = self.recent.get_applied_position();
        let min_time_ms = std::mem::take(&mut self.unarchived).advance_time(0);
        for (position, record) in self.recent.get_records(start_position, self.get_position()) {
            self.memtable.add_record(measure_record(&record, &self.schema), &self.schema);
            self.tail_cost.add_record(&record);
            self.unarchived.push_record(position, &record);
        }
        self.unarchived.advance_time(min_time_ms);
        self.deferred = None;
        Ok(())
    }

    /// Returns the end of the download, if records are still missing.
    pub fn find_download(&self) -> Option<WaitForCancellationFutureOwned> {
        Some(self.deferred.as_ref()?.download_end.clone().cancelled_owned())
    }

    /// Returns the end of the download if deciding the request `id` needs the deferred records.
    pub fn find_blocking_download(
        &self,
        id: &str,
        request: Option<&CommitRequest>,
    ) -> Option<WaitForCancellationFutureOwned> {
        let deferred = self.deferred.as_ref()?;
        let reads_data = |request: &CommitRequest| {
            !request.preconditions.is_empty()
                || has_filter(request)
                || !collect_read_ids(request).is_empty()
                || self.schema.get_setting(SettingKey::LogicalBytes).is_some()
        };
        let is_blocked = request.is_some_and(reads_data)
            || deferred.request_hashes.contains(&hash_request_id(id));
        self.find_download().filter(|_| is_blocked)
    }
}
