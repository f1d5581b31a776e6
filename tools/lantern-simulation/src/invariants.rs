//! Invariants of the bucket, checked at each reply and at each write that could break them.
//!
//! A client notices a broken protocol rule only if a crash follows at the wrong moment. These
//! checks ask at once what a successor would recover, with a reader that shares no logic with the
//! real one, so one run covers a crash at every moment.

use std::{collections::BTreeMap, sync::Arc};

use lantern_api::{Epoch, Position, TenantName};
use lantern_log::{
    Manifest, ManifestState, STREAM_PREFIX, Slot, StreamId,
    format::{Section, Segment, SlotObject, StoredRecord, decode_trim},
    get_blob_key,
};
use parking_lot::Mutex;

use crate::{SimulatedCluster, lifecycle::RECREATED_TENANT, mirrored_history::HISTORY_TENANT};

/// The highest position of each tenant that the bucket has ever been able to recover.
pub(crate) type DurablePositions = Mutex<BTreeMap<TenantName, Position>>;

pub(crate) fn parse_slot_key(key: &str) -> Option<(StreamId, Slot)> {
    let (stream, slot) = key.strip_prefix(STREAM_PREFIX)?.split_once('/')?;
    Some((stream.parse().ok()?, Slot(slot.parse().ok()?)))
}

impl SimulatedCluster {
    /// A position may be reported only if the bucket holds every record up to it.
    pub(crate) fn check_reported_position(
        &self,
        tenant: &TenantName,
        position: Position,
        reporter: &str,
    ) {
        (self.reported_positions.lock().entry(tenant.clone()))
            .and_modify(|highest| *highest = position.max(*highest))
            .or_insert(position);
        let is_known =
            self.durable_positions.lock().get(tenant).is_some_and(|known| position <= *known);
        if !is_known && position > self.check_durable_position(tenant) {
            self.report_violation(format!(
                "{reporter} has position {position} of {tenant}, which is not durable"
            ));
        }
    }

    /// No write and no delete may lower the position that a successor would recover.
    pub(crate) fn check_durable_positions(&self) {
        let tenants: Vec<_> = self.durable_positions.lock().keys().cloned().collect();
        tenants.iter().for_each(|tenant| _ = self.check_durable_position(tenant));
    }

    /// A manifest may cover only durable records, and may not bind beyond a section that is not stored.
    pub(crate) fn check_manifest_write(&self, manifest: &Manifest) {
        // The manifest of a creation or a restore is itself the record at its position, and that of
        // a name that is only reserved covers no record.
        let current = self.inspect_manifest(&manifest.tenant);
        let is_absent = current.is_none_or(|current| current.state == ManifestState::Deleted);
        let is_own_record = is_absent
            || (manifest.state == ManifestState::Released
                && [HISTORY_TENANT, RECREATED_TENANT].contains(&manifest.tenant.as_str()));
        let position =
            Position(manifest.checkpoint_position.0.saturating_sub(is_own_record.into()));
        if manifest.incarnation > Epoch(0) {
            self.check_reported_position(&manifest.tenant, position, "a manifest");
        }
        let Some(binding) = manifest.binding else { return };
        let mut skipped_slots = self.read_trim(binding.stream).iterate_until(binding.first_slot);
        if let Some(slot) =
            skipped_slots.find(|slot| self.read_section(binding.stream, *slot).is_none())
        {
            self.report_violation(format!(
                "{binding:?} skips slot {slot}, whose section is not stored"
            ));
        }
    }

    /// A slot may be deleted only below the trim, or after the end once the trim has reached that.
    pub(crate) fn check_delete(&self, key: &str) {
        let is_allowed = match parse_slot_key(key) {
            Some((stream, slot)) => {
                let trim = self.read_trim(stream);
                slot < trim
                    || (slot > trim
                        && matches!(self.read_slot(stream, trim), Some(SlotObject::Seal))
                        && self.read_section(stream, trim).is_none())
            }
            None if crate::packs::parse_pack_key(key)
                .is_some_and(|(stream, end)| end <= self.read_trim(stream)) =>
            {
                true
            }
            None => {
                crate::trap::is_data_key(key)
                    || key.starts_with("probes/")
                    || key.starts_with("expiry/")
                    // Without these two, a sweep reads every manifest.
                    || key.starts_with("cluster/rosters/")
                    || key == "cluster/sweep"
            }
        };
        if !is_allowed {
            self.report_violation(format!("{key} is deleted although it may be needed"));
        }
    }

    pub(crate) fn read_trim(&self, stream: StreamId) -> Slot {
        let content = self.store.inspect_object(&stream.get_trim_key());
        content.and_then(|content| decode_trim(stream, &content).ok()).unwrap_or(Slot(0))
    }

    /// Returns the section of `slot` from its own segment or from one of the next two.
    pub(crate) fn read_section(&self, stream: StreamId, slot: Slot) -> Option<Arc<Section>> {
        (0..3).find_map(|offset| self.read_segment(stream, slot + offset)?.find_section(slot))
    }

    pub(crate) fn read_segment(&self, stream: StreamId, slot: Slot) -> Option<Segment> {
        match self.read_slot(stream, slot)? {
            SlotObject::Segment(segment) => Some(segment),
            SlotObject::Seal => None,
        }
    }

    pub(crate) fn read_slot(&self, stream: StreamId, slot: Slot) -> Option<SlotObject> {
        let content = self.store.inspect_object(&stream.get_slot_key(slot))?;
        SlotObject::decode(stream, slot, &content).ok()
    }

    fn check_durable_position(&self, tenant: &TenantName) -> Position {
        let position = self
            .inspect_manifest(tenant)
            .map_or(Position(0), |manifest| self.replay_log(&manifest));
        let previous = self.durable_positions.lock().insert(tenant.clone(), position);
        if let Some(previous) = previous.filter(|previous| *previous > position) {
            self.report_violation(format!(
                "the durable position of {tenant} fell from {previous} to {position}"
            ));
        }
        position
    }

    /// Returns the last position that follows the checkpoint without a gap.
    fn replay_log(&self, manifest: &Manifest) -> Position {
        let mut position = manifest.checkpoint_position;
        let closed_extents =
            manifest.closed_extents.iter().map(|extent| (extent.binding, extent.end_slot));
        for (binding, end_slot) in
            closed_extents.chain(manifest.binding.map(|binding| (binding, Slot(u64::MAX))))
        {
            let slots =
                binding.first_slot.max(self.read_trim(binding.stream)).iterate_until(end_slot);
            let sections = slots.map_while(|slot| self.read_section(binding.stream, slot));
            let batches = sections.flat_map(|section| section.batches.clone());
            for batch in batches
                .filter(|batch| batch.tenant == manifest.tenant && batch.epoch == binding.epoch)
            {
                for (record_position, record) in batch.decode_records().unwrap_or_default() {
                    let is_stored = || {
                        let blob_key = || get_blob_key(&batch.tenant, batch.epoch, record_position);
                        !matches!(record, StoredRecord::Blob(_))
                            || self.store.inspect_object(&blob_key()).is_some()
                    };
                    if record_position.0 == position.0 + 1 && is_stored() {
                        position = record_position;
                    }
                }
            }
        }
        position
    }

    pub(crate) fn report_violation(&self, message: String) {
        if !self.is_bucket_damaged() {
            self.recorder.record_failure(format!("invariant: {message}"));
        }
    }
}
