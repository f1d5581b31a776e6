//! The request table: the outcome of each request id.
//!
//! ```text
//! key   = 0x00 uuid:16 spelling?    a UUIDv7; its text follows unless it is in lower case
//!       | 0x01 id                   any other id
//! value = fingerprint:16 position:varint outcome
//! ```
//!
//! UUIDv7 keys sort by time, so they share long prefixes and expire from the front of the table.

use bytes::Bytes;
use compact_str::CompactString;
use lantern_api::{Position, get_request_id_timestamp};
use lantern_cache::ReadOptions;
use lantern_index::bloom::hash_key;
use lantern_index::codec::{DecodeError, Reader, write_varint};
use smallvec::SmallVec;
use uuid::Uuid;

use crate::table::{MemoryTable, Probe, TableEncoder, TableMerger, TableScan, TableWriter};
use crate::{BuildInput, BuildOptions, FilterUse, PartData, PartSummary, RunError, SectionId};

const TIMESTAMPED_TAG: u8 = 0;
const PERMANENT_TAG: u8 = 1;
/// The entry of a UUIDv7 with an empty outcome.
const TYPICAL_ENTRY_BYTES: usize = 40;

/// What the log decided about one request id.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RequestRecord {
    pub id: CompactString,
    /// A hash of the request's content.
    pub fingerprint: [u8; 16],
    pub position: Position,
    /// Opaque to this crate. The commonest outcome should be the empty one.
    pub outcome: Bytes,
}

/// A request id in its stored form.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct RequestKey(SmallVec<[u8; 24]>);

impl RequestKey {
    pub fn new(id: &str) -> Self {
        let uuid = get_request_id_timestamp(id).and_then(|_| Uuid::try_parse(id).ok());
        let mut key = SmallVec::new();
        key.push(if uuid.is_some() { TIMESTAMPED_TAG } else { PERMANENT_TAG });
        if let Some(uuid) = uuid {
            key.extend_from_slice(uuid.as_bytes());
        }
        if uuid.is_none() || id.bytes().any(|byte| byte.is_ascii_uppercase()) {
            key.extend_from_slice(id.as_bytes());
        }
        Self(key)
    }

    /// Returns the Unix time in milliseconds of a UUIDv7. Other ids have none and never expire.
    pub fn get_timestamp_ms(&self) -> Option<u64> {
        decode_timestamp_ms(&self.0)
    }
}

fn decode_timestamp_ms(key: &[u8]) -> Option<u64> {
    // The tag is zero, so the first eight bytes are the 48-bit timestamp followed by one byte.
    let head = key.first_chunk::<8>().filter(|head| head[0] == TIMESTAMPED_TAG)?;
    Some(u64::from_be_bytes(*head) >> 8)
}

impl PartSummary {
    fn add_request(&mut self, key: &[u8]) {
        self.request_count += 1;
        match decode_timestamp_ms(key) {
            Some(time) => {
                let (oldest, newest) = self.request_time_range_ms.unwrap_or((time, time));
                self.request_time_range_ms = Some((oldest.min(time), newest.max(time)));
            }
            None => self.has_permanent_requests = true,
        }
    }

    /// Returns false only if the part does not hold `key`.
    pub fn may_contain_request(&self, key: &RequestKey) -> bool {
        match (key.get_timestamp_ms(), self.request_time_range_ms) {
            (Some(time), Some((oldest, newest))) => (oldest..=newest).contains(&time),
            (Some(_), None) => false,
            (None, _) => self.has_permanent_requests,
        }
    }
}

impl PartData {
    /// Returns this part's record of the request `id`, whose stored form is `key`.
    pub async fn find_request(
        &self,
        id: &str,
        key: &RequestKey,
        options: ReadOptions,
    ) -> Result<Option<RequestRecord>, RunError> {
        let probe = Probe { key: &key.0, is_prefix: false, hash: hash_key(&key.0) };
        let table = self.open_table(SectionId::Requests, options).await?;
        let mut record = None;
        table
            .visit_matches(&[probe], FilterUse::All, |_, entry| {
                record = Some(decode_record(id, entry.value)?);
                Ok(())
            })
            .await?;
        Ok(record)
    }

    /// Returns this part's request with the highest position. It reads the whole table.
    pub async fn find_last_request(
        &self,
        options: ReadOptions,
    ) -> Result<Option<RequestRecord>, RunError> {
        let mut scan =
            TableScan::start_full(self.open_table(SectionId::Requests, options).await?).await?;
        let mut last_record = None;
        while let Some(entry) = scan.get_entry() {
            let record = decode_id(entry.key).and_then(|id| decode_record(&id, entry.value));
            let record = record.map_err(|cause| scan.table.report_corruption(cause))?;
            last_record = last_record.into_iter().chain([record]).max_by_key(|last| last.position);
            scan.advance().await?;
        }
        Ok(last_record)
    }
}

fn decode_id(key: &[u8]) -> Result<String, DecodeError> {
    let mut reader = Reader::new(key);
    let is_uuid = reader.read_array()? == [TIMESTAMPED_TAG];
    Ok(match (is_uuid.then(|| reader.read_array()).transpose()?, reader.get_remaining()) {
        (Some(uuid), []) => Uuid::from_bytes(uuid).to_string(),
        (_, text) => String::from_utf8_lossy(text).into_owned(),
    })
}

fn decode_record(id: &str, value: &[u8]) -> Result<RequestRecord, DecodeError> {
    let mut reader = Reader::new(value);
    Ok(RequestRecord {
        id: id.into(),
        fingerprint: reader.read_array()?,
        position: Position(reader.read_varint()?),
        outcome: Bytes::copy_from_slice(reader.get_remaining()),
    })
}

/// Returns the table of a memory part with these distinct `records`, and adds them to `summary`.
pub(crate) fn encode_table(records: &[&RequestRecord], summary: &mut PartSummary) -> MemoryTable {
    let mut entries: Vec<_> =
        records.iter().map(|record| (RequestKey::new(&record.id), record)).collect();
    entries.sort_unstable_by(|left, right| left.0.cmp(&right.0));
    let byte_count = (records.len() + 1) * TYPICAL_ENTRY_BYTES;
    let mut table = TableEncoder::new(SectionId::Requests, records.len(), byte_count);
    let mut value = Vec::with_capacity(TYPICAL_ENTRY_BYTES);
    for (key, record) in entries {
        value.clear();
        value.extend_from_slice(&record.fingerprint);
        write_varint(&mut value, record.position.0);
        value.extend_from_slice(&record.outcome);
        table.add_entry(&key.0, &value);
        summary.add_request(&key.0);
    }
    table.finish_table()
}

/// Writes the requests of `inputs` that `options` keep, and adds them to `summary`. Returns the
/// newest timestamp that was dropped.
pub(crate) async fn merge_requests(
    inputs: &[BuildInput],
    options: &BuildOptions,
    summary: &mut PartSummary,
    table: &mut TableWriter<'_>,
    read_options: ReadOptions,
) -> Result<Option<u64>, RunError> {
    let replace_value = |value: &[u8]| {
        let mut reader = Reader::new(value.get(16..)?);
        reader.read_varint().ok()?;
        let outcome = reader.get_remaining();
        Some([&value[..value.len() - outcome.len()], &(options.replace_outcome)(outcome)?].concat())
    };
    let (mut unexpired_inputs, mut horizon_ms) = (Vec::new(), None);
    for input in inputs {
        let input_summary = input.data.get_summary();
        match input_summary.request_time_range_ms.filter(|_| !input_summary.has_permanent_requests)
        {
            // Damage in a table of expired ids must not fail the merge.
            Some((_, newest_ms)) if newest_ms < options.drop_requests_before_ms => {
                horizon_ms = horizon_ms.max(Some(newest_ms))
            }
            _ => unexpired_inputs.push(input.clone()),
        }
    }
    let mut merger =
        TableMerger::open(&unexpired_inputs, SectionId::Requests, read_options).await?;
    while let Some((_, entry)) = merger.get_entry() {
        match decode_timestamp_ms(entry.key) {
            Some(time) if time < options.drop_requests_before_ms => {
                horizon_ms = horizon_ms.max(Some(time))
            }
            _ => {
                let new_value = replace_value(entry.value);
                table.add_entry(entry.key, new_value.as_deref().unwrap_or(entry.value)).await?;
                summary.add_request(entry.key);
            }
        }
        merger.advance().await?;
    }
    Ok(horizon_ms)
}
