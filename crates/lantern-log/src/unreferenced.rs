//! Finds the streams that no manifest refers to, and collects the damaged ones among them.
//!
//! An unreadable segment does not say whose batches it holds. Trimming it too early would turn the
//! `corruption` of such a tenant into a silent loss, so every manifest is read first: those
//! in a listing, and by name those of the tenants in the readable segments.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    time::Duration,
};

use lantern_bucket::Priority;
use tokio::time::sleep;

use crate::{
    Log, LogError, Manifest, ManifestState, Slot, StreamId, collect::SWEEP_DELAY,
    format::SlotObject, frontier::StreamListing, list_all_tenants, mutation::Mutation,
    seal::FALSE_END_PROBLEM,
};

impl Log {
    /// Lists the dedicated streams with segments that no readable manifest refers to.
    pub(crate) async fn list_unreferenced_streams(&self) -> Result<BTreeSet<StreamId>, LogError> {
        let mut streams = self.list_dedicated_streams().await?;
        for manifest in self.read_all_manifests().await?.iter().flatten() {
            manifest.list_streams().for_each(|stream| _ = streams.remove(&stream));
        }
        Ok(streams)
    }

    /// Seals the damaged stream `id`, and later deletes it if no manifest can refer to it.
    pub(crate) fn schedule_damaged_stream_collection(&self, id: StreamId) {
        self.run_in_background(Duration::ZERO, move |log| async move {
            let (store, stream) = (&log.0.store, log.0.tails.get_stream(id));
            let end = stream.seal_despite_damage(Slot(0)).await?.slot;
            // Every tenant with a batch before the seal has a manifest, which is listed by then.
            sleep(SWEEP_DELAY).await;
            if stream.seal_despite_damage(Slot(0)).await?.slot > end {
                log.schedule_collection(id);
                return Ok(());
            }
            let listing = StreamListing::list_objects(store, id, Slot(0), Priority::Background);
            let listing = listing.await?;
            if !Mutation::TrimReferencedDamage.is_active()
                && log.may_be_referenced(id, &listing.segments).await?
            {
                return Ok(());
            }
            let mut version = store.read_trim_despite_damage(id).await?;
            log.check_skipped_segments(id, &listing, version.slot..end).await?;
            store.trim_stream(id, &mut version, end..end).await?;
            log.delete_listed_objects(id, &listing, version.slot, version.slot == end).await
        });
    }

    /// Fails if a seal in `slots`, the tail of stream `id`, precedes a batch of a tenant that still
    /// exists. A takeover without a listing may have ended there, and then no checkpoint has that batch.
    async fn check_skipped_segments(
        &self,
        id: StreamId,
        listing: &StreamListing,
        slots: Range<Slot>,
    ) -> Result<(), LogError> {
        let store = &self.0.store;
        for &seal in listing.seals.iter().filter(|slot| slots.contains(slot)) {
            match store.is_slot_sealed(id, seal).await {
                Ok(true) => {}
                Ok(false) | Err(LogError::Corruption { .. }) => continue,
                Err(error) => return Err(error),
            }
            let mut epochs = BTreeMap::new();
            for &slot in listing.segments.iter().filter(|slot| (seal..slots.end).contains(slot)) {
                match store.read_slot(id, slot, Priority::Background).await {
                    Ok(Some(SlotObject::Segment(segment))) => epochs.extend(
                        segment.iterate_batches().map(|batch| (batch.tenant.clone(), batch.epoch)),
                    ),
                    Ok(_) | Err(LogError::Corruption { .. }) => {}
                    Err(error) => return Err(error),
                }
            }
            let manifests = self.read_manifests(epochs.keys().cloned().collect()).await?;
            let is_deleted = |manifest: Manifest| {
                manifest.state == ManifestState::Deleted
                    || manifest.incarnation > epochs[&manifest.tenant]
            };
            return match manifests.into_values().all(|manifest| manifest.is_some_and(is_deleted)) {
                true => Ok(()),
                false => Err(LogError::new_corruption(id.get_slot_key(seal), FALSE_END_PROBLEM)),
            };
        }
        Ok(())
    }

    /// Returns whether a tenant may still need stream `id`, whose listed `segments` are given. A
    /// stream has had a tenant, so a listing without any manifest is no evidence.
    async fn may_be_referenced(&self, id: StreamId, segments: &[Slot]) -> Result<bool, LogError> {
        let may_refer = |manifest: &Option<Manifest>| {
            manifest
                .as_ref()
                .is_none_or(|manifest| manifest.list_streams().any(|other| other == id))
        };
        let listed_manifests = self.read_all_manifests().await?;
        if listed_manifests.is_empty() || listed_manifests.iter().any(may_refer) {
            return Ok(true);
        }
        let (tenants, _damage) = self.read_segment_tenants(id, segments).await?;
        Ok(self.read_manifests(tenants).await?.values().any(may_refer))
    }

    /// Reads every listed manifest. An unreadable one is `None`.
    async fn read_all_manifests(&self) -> Result<Vec<Option<Manifest>>, LogError> {
        let tenants = list_all_tenants(&self.0.store.bucket, Priority::Background).await?;
        Ok(self.read_manifests(Vec::from_iter(tenants)).await?.into_values().collect())
    }
}
