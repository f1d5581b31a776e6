//! Adds and removes the outer records that history needs: timestamps, and the request as it was sent.

use bytes::Bytes;
use lantern_index::codec::{Reader, write_bytes};

use super::{
    CONDITIONAL_RECORD, RESOLVED_RECORD, TAGGED_SCHEMA_RECORD, TIME_RANGE_RECORD,
    TIMESTAMPED_RECORD, TIMESTAMPED_SCHEMA_RECORD,
};

/// A timestamp counts as wrong if it is further ahead of a clock.
pub(crate) const MAX_TIMESTAMP_SKEW_MS: u64 = 2000;
/// The type and the time of a record that has a timestamp.
const TIMESTAMP_END_OFFSET: usize = 9;

/// Returns what precedes the inner record of a [`CONDITIONAL_RECORD`], with a time of 0.
pub(super) fn encode_conditional_prefix(resolutions: &[u8], preconditions: &[u8]) -> Vec<u8> {
    let mut prefix = vec![CONDITIONAL_RECORD];
    prefix.resize(TIMESTAMP_END_OFFSET, 0);
    write_bytes(&mut prefix, resolutions);
    write_bytes(&mut prefix, preconditions);
    prefix
}

pub(crate) fn add_timestamp(record: &[u8], time_ms: u64) -> Bytes {
    let (record_type, rest) = match record {
        [RESOLVED_RECORD | CONDITIONAL_RECORD, ..] => (record[0], &record[TIMESTAMP_END_OFFSET..]),
        [TAGGED_SCHEMA_RECORD, ..] => (TIMESTAMPED_SCHEMA_RECORD, record),
        _ => (TIMESTAMPED_RECORD, record),
    };
    [&[record_type][..], &time_ms.to_le_bytes(), rest].concat().into()
}

/// Like [`add_timestamp`]. If the true time may be as early as `min_time_ms`, the record keeps that too.
pub(crate) fn add_time_range(record: &[u8], min_time_ms: u64, time_ms: u64) -> Bytes {
    let record = add_timestamp(record, time_ms);
    if time_ms <= min_time_ms + MAX_TIMESTAMP_SKEW_MS {
        return record;
    }
    [&[TIME_RANGE_RECORD][..], &time_ms.to_le_bytes(), &min_time_ms.to_le_bytes(), &record]
        .concat()
        .into()
}

/// Returns the earliest and the latest time of a [`TIME_RANGE_RECORD`], and the record inside it.
pub(crate) fn split_time_range(record: &[u8]) -> Option<([u64; 2], &[u8])> {
    let (time, rest) = record.strip_prefix(&[TIME_RANGE_RECORD])?.split_first_chunk()?;
    let (min_time, rest) = rest.split_first_chunk()?;
    Some(([*min_time, *time].map(u64::from_le_bytes), rest))
}

/// Returns `record`, which has a timestamp, with `time_ms` instead.
pub(crate) fn set_timestamp(record: &[u8], time_ms: u64) -> Bytes {
    [&record[..1], &time_ms.to_le_bytes(), &record[TIMESTAMP_END_OFFSET..]].concat().into()
}

/// Returns the timestamp of `record`, if it has one, and the record inside it.
pub(crate) fn split_timestamp(record: &[u8]) -> (Option<u64>, &[u8]) {
    let (range, record) =
        split_time_range(record).map_or((None, record), |(range, inner)| (Some(range), inner));
    match (record.split_first_chunk::<TIMESTAMP_END_OFFSET>(), split_resolutions(record)) {
        (Some(([TIMESTAMPED_RECORD | TIMESTAMPED_SCHEMA_RECORD, time @ ..], rest)), _)
        | (Some(([_, time @ ..], _)), Some((_, rest))) => {
            (Some(range.map_or(u64::from_le_bytes(*time), |[_, time_ms]| time_ms)), rest)
        }
        _ => (None, record),
    }
}

/// What a record keeps of its commit as it was sent, as JSON arrays.
#[derive(Clone, Copy)]
pub struct SentRequest<'a> {
    pub resolutions: &'a [u8],
    pub preconditions: Option<&'a [u8]>,
}

/// Returns the request that `record` keeps, and the record inside it.
pub(crate) fn split_resolutions(record: &[u8]) -> Option<(SentRequest<'_>, &[u8])> {
    let record = split_time_range(record).map_or(record, |(_, inner)| inner);
    let [record_type @ (RESOLVED_RECORD | CONDITIONAL_RECORD), ..] = *record else { return None };
    let mut reader = Reader::new(record.get(TIMESTAMP_END_OFFSET..)?);
    let resolutions = reader.read_bytes().ok()?;
    let preconditions =
        (record_type == CONDITIONAL_RECORD).then(|| reader.read_bytes()).transpose().ok()?;
    Some((SentRequest { resolutions, preconditions }, reader.get_remaining()))
}
