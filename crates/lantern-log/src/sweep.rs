//! Deletes the objects of a stream that only a listing finds: late copies below the trim, and
//! whatever lies after the end.

use std::collections::BTreeSet;

use futures::StreamExt;
use lantern_api::TenantName;
use lantern_bucket::Priority;
use tokio::time::sleep;

use crate::{
    Log, LogError, Slot, StreamId,
    end_record::APPEND_LEASE_WAIT,
    format::SlotObject,
    frontier::{Frontier, StreamListing},
    get_manifest_key,
    mutation::Mutation,
    seal::FALSE_END_PROBLEM,
};

const MAX_SEGMENT_READ_COUNT: usize = 16;

impl Log {
    /// Deletes the listed slots and packs below the trim, and with `end` also the slots after that
    /// seal and every pack. The trim must have been seen at `end` after the seal was. Fails without
    /// a deletion if a stored object contradicts `end`.
    #[lantern_runtime::boxed_future]
    pub(crate) async fn sweep_stream(
        &self,
        id: StreamId,
        end: Option<Slot>,
    ) -> Result<(), LogError> {
        let store = &self.0.store;
        let listing = StreamListing::list_objects(store, id, Slot(0), Priority::Background).await?;
        let trim = store.read_trim(id).await?.slot;
        let is_finished = end == Some(trim);
        if is_finished && !Mutation::DeleteAfterContradictedEnd.is_active() {
            self.check_objects_after_end(id, trim, &listing, false).await?;
        }
        self.delete_listed_objects(id, &listing, trim, is_finished).await
    }

    /// Deletes the objects of `listing` below `trim`. If `is_finished`, the fence starts at `trim`,
    /// and all objects but its seals are deleted too.
    pub(crate) async fn delete_listed_objects(
        &self,
        id: StreamId,
        listing: &StreamListing,
        trim: Slot,
        is_finished: bool,
    ) -> Result<(), LogError> {
        // No object records a trim of 0. It may be a lost one, and a later seal the final one.
        let seals = listing.seals.iter().filter(|slot| {
            let is_in_fence = (trim..=trim + id.get_max_repeat_count()).contains(slot);
            trim > Slot(0) && (!is_in_fence || Mutation::DeleteLaterSeals.is_active())
        });
        let slots = (listing.segments.iter().chain(seals))
            .filter(|slot| **slot < trim || (is_finished && **slot > trim));
        let packs = listing.packs.iter().filter(|end_slot| is_finished || **end_slot <= trim);
        let mut keys = Vec::from_iter(slots.map(|slot| id.get_slot_key(*slot)));
        keys.extend(packs.map(|end_slot| id.get_pack_key(*end_slot)));
        if is_finished && Mutation::DeleteSeal.is_active() {
            keys.push(id.get_slot_key(trim));
        }
        self.0.store.delete_keys(&keys).await
    }

    /// Checks that the objects of `listing` after `end` never counted: the seal still exists, and
    /// neither they nor the manifests of their tenants show that its slot has held a segment. An
    /// unreadable segment or manifest fails the check, unless `ignores_damage`.
    pub(crate) async fn check_objects_after_end(
        &self,
        id: StreamId,
        end: Slot,
        listing: &StreamListing,
        ignores_damage: bool,
    ) -> Result<(), LogError> {
        if listing.segments.iter().chain(&listing.packs).all(|slot| *slot <= end)
            && listing.seals.iter().all(|slot| *slot <= end + id.get_max_repeat_count())
        {
            return Ok(());
        }
        let mut frontier = Frontier::new(&self.0.store, id, end);
        frontier.add_listing(listing).await?;
        if frontier.min_end == end {
            let first_index = listing.segments.partition_point(|slot| *slot <= end);
            let (tenants, damage) =
                self.read_segment_tenants(id, &listing.segments[first_index..]).await?;
            damage.filter(|_| !ignores_damage).map_or(Ok(()), Err)?;
            for (tenant, manifest) in self.read_manifests(tenants).await? {
                if manifest.is_none() && ignores_damage {
                    continue;
                }
                let manifest = manifest.ok_or_else(|| {
                    LogError::new_corruption(get_manifest_key(&tenant), "it is unreadable")
                })?;
                let min_ends = manifest.list_min_ends().filter(|(stream, _)| *stream == id);
                min_ends.for_each(|(_, min_end)| frontier.raise_min_end(min_end));
            }
        }
        self.0.tails.get_stream(id).record_min_end(frontier.min_end);
        if listing.segments.last().is_some_and(|slot| *slot > end) {
            // If the seal were lost within the append lease, the writer would confirm these segments.
            sleep(APPEND_LEASE_WAIT).await;
        }
        match self.0.store.is_slot_sealed(id, end).await? && frontier.min_end == end {
            true => Ok(()),
            false => Err(LogError::new_corruption(id.get_slot_key(end), FALSE_END_PROBLEM)),
        }
    }

    /// Returns the tenants with a batch in one of `slots`, and the damage of an unreadable slot.
    pub(crate) async fn read_segment_tenants(
        &self,
        id: StreamId,
        slots: &[Slot],
    ) -> Result<(Vec<TenantName>, Option<LogError>), LogError> {
        let mut reads = futures::stream::iter(slots.to_vec())
            .map(|slot| self.0.store.read_slot(id, slot, Priority::Background))
            .buffer_unordered(MAX_SEGMENT_READ_COUNT)
            .boxed();
        let (mut tenants, mut damage) = (BTreeSet::new(), None);
        while let Some(result) = reads.next().await {
            match result {
                Ok(Some(SlotObject::Segment(segment))) => {
                    tenants.extend(segment.iterate_batches().map(|batch| batch.tenant.clone()));
                }
                Ok(Some(SlotObject::Seal) | None) => {}
                Err(error @ LogError::Corruption { .. }) => damage = Some(error),
                Err(error) => return Err(error),
            }
        }
        Ok((tenants.into_iter().collect(), damage))
    }
}
