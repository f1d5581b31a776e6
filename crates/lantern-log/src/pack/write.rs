//! The tasks that store the packs of a stream, one at a time, and its interim indexes.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use lantern_api::TenantName;
use lantern_bucket::Priority;
use lantern_runtime::Pool;
use lantern_scheduler::MemoryAccount;
use lantern_threshold::Threshold;
use tokio::time::sleep;

use crate::{
    Slot, Stream,
    format::{PackIndex, PackedTenant, StoredRecord, encode_pack},
    mutation::Mutation,
    queue::QueueId,
    store::Backoff,
    stream::StreamWriter,
};

/// A tenant's fragments are merged in one pack of this many. Its successor then reads half as many
/// unmerged ranges on average, and one merged range for each such period of the tail.
const MERGE_PACK_COUNT: Threshold = Threshold::new(20, 1..=4);

/// Every successor downloads what the link has carried since the last index.
const INTERIM_INDEX_INTERVAL: Duration = Duration::from_secs(1);

const CONGESTION_POLL_INTERVAL: Duration = Duration::from_millis(250);

/// The content of a pack. The vectors have an element for each tenant of the index, or none
/// for an interim index.
#[derive(Default)]
struct PackPlan {
    index: PackIndex,
    queue_ids: Vec<QueueId>,
    new_records: Vec<Vec<StoredRecord>>,
}

impl Stream {
    /// Makes the stream store packs, whose buffers are recorded in `account`. `choose_successor`
    /// returns equal values for the tenants that one node would take over.
    ///
    /// # Panics
    ///
    /// If the stream has started a segment, since an index must list every uncovered record.
    pub fn start_packing(
        &self,
        account: MemoryAccount,
        choose_successor: impl Fn(&TenantName) -> Option<u64> + Send + 'static,
    ) {
        let writer = self.get_writer().clone();
        writer.state.lock().queue.enable_packs(writer.log.0.options.hash_key);
        let indexes = writer.clone().store_interim_indexes(account.clone());
        self.get_writer().spawn_until_stopped(indexes);
        self.get_writer().spawn_until_stopped(async move {
            loop {
                let end_slot = writer.wait_until_pack_is_due().await;
                let plan = writer.plan_pack(end_slot, &choose_successor);
                writer.store_pack(plan, &account).await;
                writer.state.lock().queue.first_unpacked_slot = end_slot;
            }
        });
    }

    /// Returns the bytes of covered records that a successor would read, because their segments have
    /// uncovered records too, and no pack.
    pub fn count_covered_unpacked_bytes(&self) -> u64 {
        let queue = &mut self.get_writer().state.lock().queue;
        let (first_slot, end_slot) = (queue.first_unpacked_slot, queue.get_next_slot());
        let uncovered_bytes: u64 = (queue.iterate_uncovered_tenants())
            .map(|(_, tenant)| tenant.packs.count_bytes_from(first_slot))
            .sum();
        let start_slot = queue.get_first_uncovered_slot().max(first_slot);
        queue.count_record_bytes(start_slot..end_slot).saturating_sub(uncovered_bytes)
    }
}

impl StreamWriter {
    /// Stores an index without payloads for a pack that waits for the link, or for an earlier pack.
    async fn store_interim_indexes(self: Arc<Self>, account: MemoryAccount) {
        let (store, mut indexed_pack) = (&self.log.0.store, Slot(0));
        loop {
            let confirmation = self.confirmation.notified();
            let (start_slot, pack) = {
                let queue = &self.state.lock().queue;
                let start_slot =
                    indexed_pack.max(queue.first_unpacked_slot).max(queue.first_needed_slot);
                (start_slot, store.round_to_pack(queue.first_unconfirmed_slot))
            };
            let upload_slot_count =
                if store.bucket.is_upload_congested() { 0 } else { store.pack_slot_count };
            match store.find_interim_slot(pack).filter(|_| pack > start_slot + upload_slot_count) {
                Some(end_slot) => {
                    self.store_pack(self.plan_interim_index(end_slot), &account).await;
                    indexed_pack = pack;
                    sleep(INTERIM_INDEX_INTERVAL).await;
                }
                None => confirmation.await,
            }
        }
    }

    /// Returns an empty plan if a pack with records beyond `end_slot` has been planned already.
    fn plan_interim_index(&self, end_slot: Slot) -> PackPlan {
        let mut plan = PackPlan::default();
        plan.index.end_slot = end_slot;
        for (_, queue) in self.state.lock().queue.iterate_uncovered_tenants() {
            let fragments = queue.packs.list_fragments(end_slot);
            let Some(last_fragment) = fragments.last() else { continue };
            if last_fragment.slots.end > end_slot {
                return PackPlan::default();
            }
            let (tenant, epoch) = (queue.progress.tenant.clone(), queue.progress.epoch);
            plan.index.tenants.push(PackedTenant { tenant, epoch, group: 0, fragments });
        }
        plan
    }

    /// Returns the end slot of the next pack, once it is confirmed, and the link has spare capacity or
    /// the unpacked segments have become too large.
    async fn wait_until_pack_is_due(&self) -> Slot {
        let store = &self.log.0.store;
        loop {
            let confirmation = self.confirmation.notified();
            let (end_slot, first_unconfirmed_slot, unpacked_bytes) = {
                let queue = &self.state.lock().queue;
                let start_slot = queue.first_unpacked_slot.max(queue.first_needed_slot);
                (
                    store.round_to_pack(start_slot) + store.pack_slot_count,
                    queue.first_unconfirmed_slot,
                    queue.count_record_bytes(
                        start_slot..queue.first_unconfirmed_slot.max(start_slot),
                    ),
                )
            };
            if end_slot > first_unconfirmed_slot {
                confirmation.await;
            } else if store.bucket.is_upload_congested()
                && unpacked_bytes <= *self.log.0.max_unpacked_bytes.lock()
            {
                sleep(CONGESTION_POLL_INTERVAL).await;
            } else {
                return end_slot;
            }
        }
    }

    fn plan_pack(
        &self,
        end_slot: Slot,
        choose_successor: impl Fn(&TenantName) -> Option<u64>,
    ) -> PackPlan {
        // Every tenant with a batch before `end_slot` is listed, because those slots are confirmed.
        let names: Vec<_> = (self.state.lock().queue.iterate_uncovered_tenants())
            .map(|(id, queue)| (id, queue.progress.tenant.clone()))
            .collect();
        let successors: BTreeMap<_, _> =
            names.iter().map(|(id, name)| (*id, choose_successor(name))).collect();
        let groups = Vec::from_iter(BTreeSet::from_iter(successors.values()));
        // With few groups, each is merged in several parts, so that all packs have similar sizes.
        let pack_number = end_slot.0 / self.log.0.store.pack_slot_count;
        let merge_interval = MERGE_PACK_COUNT.get_limit_for(pack_number as usize) as u64;
        let phase_count = (merge_interval / groups.len().max(1) as u64).max(1);

        let slot_count = self.log.0.store.pack_slot_count;
        let slots = Slot(end_slot.0 - slot_count)..end_slot;
        let mean_section_bytes = self.state.lock().queue.count_record_bytes(slots) / slot_count;
        let max_unpacked_bytes = *self.log.0.max_unpacked_bytes.lock();
        let (mut entries, mut pack_bytes) = (Vec::new(), 0);
        for (id, queue) in self.state.lock().queue.iterate_uncovered_tenants() {
            let Some(successor) = successors.get(&id) else { continue };
            if queue.is_closing && Mutation::OmitClosingTenant.is_active() {
                continue;
            }
            let group = groups.partition_point(|other| *other < successor) as u32;
            let phase = u64::from(group) * phase_count + id % phase_count;
            let is_merge_due = (pack_number + phase).is_multiple_of(merge_interval);
            let records = queue.packs.plan_fragment(
                end_slot,
                is_merge_due,
                pack_bytes,
                mean_section_bytes,
                max_unpacked_bytes,
            );
            let byte_count: u64 = records.iter().map(StoredRecord::get_encoded_length).sum();
            pack_bytes += byte_count;
            let fragments = queue.packs.list_fragments(end_slot);
            // Payloads that are superseded or covered at about the same time are adjacent.
            let Some(first_slot) = fragments.first().map(|first| first.slots.start) else {
                continue;
            };
            let (tenant, epoch) = (queue.progress.tenant.clone(), queue.progress.epoch);
            let tenant = PackedTenant { tenant, epoch, group, fragments };
            entries.push(((phase, byte_count.checked_ilog(8), first_slot), id, tenant, records));
        }
        entries.sort_by_key(|(order, ..)| *order);
        let mut plan = PackPlan::default();
        plan.index.end_slot = end_slot;
        for (_, id, tenant, records) in entries {
            plan.queue_ids.push(id);
            plan.index.tenants.push(tenant);
            plan.new_records.push(records);
        }
        plan
    }

    #[lantern_runtime::boxed_future]
    async fn store_pack(&self, plan: PackPlan, account: &MemoryAccount) {
        let PackPlan { mut index, queue_ids, new_records } = plan;
        if index.tenants.is_empty() {
            return;
        }
        // An interim index must not queue behind the pack that it stands in for.
        let priority = if queue_ids.is_empty() { Priority::Segment } else { Priority::Blob };
        let (context, stream) = (&self.log.0, self.id);
        let lengths = new_records.iter().flatten().map(StoredRecord::get_encoded_length);
        let _reservation = account.record_bytes(lengths.sum::<u64>() as usize);
        let encode = async move { (encode_pack(stream, &mut index, &new_records), index) };
        let (body, index) = context.runtime.spawn_on(Pool::Compute, encode).await;
        {
            let mut state = self.state.lock();
            state.schedule.record_pack();
            let stored: BTreeMap<_, _> = queue_ids.into_iter().zip(&index.tenants).collect();
            for (id, queue) in state.queue.iterate_uncovered_tenants() {
                if let Some(fragment) = stored.get(&id).and_then(|tenant| tenant.fragments.last()) {
                    queue.packs.record_location(fragment);
                }
            }
        }
        let (key, mut backoff) =
            (stream.get_pack_key(index.end_slot), Backoff::new(&context.runtime));
        while self.state.lock().queue.first_needed_slot < index.end_slot {
            let bucket = &context.store.bucket;
            let result = bucket.create_unique(&key, body.to_vec(), priority).await;
            // Any attempt may land after the trim has passed the pack.
            self.schedule_sweep();
            let Err(error) = result else { break };
            tracing::warn!(key, %error, "uploading a pack failed; retrying");
            backoff.wait_before_retry().await;
        }
        let mut counters = context.counters.lock();
        counters.pack_count += 1;
        counters.pack_bytes += (body[0].len() + body[1].len()) as u64;
    }
}
