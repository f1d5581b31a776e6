//! Checks the packs of a stream. A damaged one affects no tenant, but slows a takeover.

use bytes::Bytes;
use lantern_bucket::{Bucket, BucketError};
use lantern_log::{
    Slot, StreamId,
    format::{DecodeError, PackIndex, is_redacted_payload},
};

use crate::{PRIORITY, report::Finding};

/// Reads the packs with `end_slots`. A missing pack is no damage.
pub(crate) async fn check_packs(
    bucket: &Bucket,
    stream: StreamId,
    end_slots: Vec<Slot>,
) -> Result<Vec<Finding>, BucketError> {
    let mut findings = Vec::new();
    for end_slot in end_slots {
        let key = stream.get_pack_key(end_slot);
        findings.extend(match bucket.get(&key, PRIORITY).await {
            Ok(object) => (object
                .and_then(|object| check_pack(stream, end_slot, &object.bytes).err()))
            .map(|error| Finding::from_decode_error(key, error)),
            Err(error) => Some(Finding::from_read_error(bucket, error).await?),
        });
    }
    Ok(findings)
}

fn check_pack(stream: StreamId, end_slot: Slot, object: &Bytes) -> Result<(), DecodeError> {
    let index = PackIndex::decode(stream, end_slot, object)?;
    for fragment in index.tenants.iter().flat_map(|tenant| &tenant.fragments) {
        if let Some((pack, range)) = fragment.get_payload_range()
            && pack == end_slot
        {
            let payload = object.get(range.start as usize..range.end as usize);
            let payload = payload.ok_or(DecodeError::Length)?;
            if !is_redacted_payload(payload) {
                fragment.decode_records(payload)?;
            }
        }
    }
    Ok(())
}
