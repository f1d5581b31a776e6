//! The memory of one stream's writer: queued records, segments in flight and the tail.
//!
//! This is a state machine without I/O. `stream` drives it under one lock.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use lantern_api::{Epoch, Position, TenantName};
use tokio::sync::oneshot;
use tokio_util::sync::CancellationToken;

use crate::{
    KeyHasher, Slot,
    end_record::APPEND_LEASE,
    format::{Batch, StoredRecord},
    mutation::Mutation,
    pack::PackQueue,
};

/// A segment that is stored this long after a later one is *overtaken*. No header counts it as
/// confirmed, so the end record must, or its loss would silently drop all the later ones.
const OVERTAKEN_SEGMENT_DELAY: Duration = Duration::from_millis(500);

/// A segment that is stored outside the append lease waits this long for a read of the end record.
/// The writer then also raises the record, which needs no read, in case the store throttles reads.
const LEASE_READ_TIMEOUT: Duration = Duration::from_millis(400);

/// Identifies one tenant epoch on a stream.
pub(crate) type QueueId = u64;

/// The slots of a stream from its oldest uncovered batch on.
#[derive(Clone, Debug, Default)]
pub struct StreamTail {
    /// The bytes of the records in the tail, blobs included.
    pub bytes: u64,
    pub segment_count: u64,
    pub unconfirmed_bytes: u64,
    pub first_unconfirmed_slot: Slot,
    /// The tenants with batches after their checkpoints, the one with the oldest batch first.
    pub tenants: Vec<TenantTail>,
}

/// The part of a stream's tail from one tenant's oldest uncovered batch on, all tenants included.
#[derive(Clone, Debug)]
pub struct TenantTail {
    pub tenant: TenantName,
    pub segment_count: u64,
    pub age: Duration,
    /// The part after the newest pack, which every successor reads whole.
    pub unpacked_bytes: u64,
    pub unpacked_segment_count: u64,
}

/// A record that has a position, and is not yet confirmed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct UnconfirmedRecord {
    /// When it was appended, on the monotonic clock.
    pub append_time: Duration,
    pub length: u64,
}

/// What other threads read about a tenant epoch without the stream's lock.
#[derive(Debug)]
pub(crate) struct TenantProgress {
    pub(crate) tenant: TenantName,
    pub(crate) epoch: Epoch,
    pub(crate) last_position: AtomicU64,
    pub(crate) confirmed_position: AtomicU64,
    pub(crate) deposed: CancellationToken,
}

pub(crate) struct TenantQueue {
    pub(crate) progress: Arc<TenantProgress>,
    pub(crate) is_closing: bool,
    pub(crate) unconfirmed_bytes: u64,
    /// The part of `unconfirmed_bytes` that is in segments.
    in_flight_bytes: u64,
    /// Records that may go into a segment, from `first_queued_position` on.
    ready: VecDeque<StoredRecord>,
    /// The records after `ready`. The first is a blob that is still being uploaded, as `None`.
    blocked: VecDeque<Option<StoredRecord>>,
    first_queued_position: u64,
    /// All records after the confirmed position, in order.
    unconfirmed_records: VecDeque<(Position, UnconfirmedRecord)>,
    /// Ordered by position. Dropping a sender tells its receiver that the outcome is unknown.
    waiters: VecDeque<(Position, oneshot::Sender<()>)>,
    /// The slot and the last position of each batch after the checkpoint.
    uncovered_batches: VecDeque<(Slot, Position)>,
    pub(crate) packs: PackQueue,
}

impl TenantQueue {
    pub(crate) fn add_waiter(&mut self, position: Position) -> oneshot::Receiver<()> {
        let (sender, receiver) = oneshot::channel();
        let index = self.waiters.partition_point(|(other, _)| *other <= position);
        self.waiters.insert(index, (position, sender));
        receiver
    }

    fn confirm_batch(&mut self, last_position: Position, bytes: u64) {
        self.unconfirmed_bytes -= bytes;
        self.in_flight_bytes -= bytes;
        if !self.progress.deposed.is_cancelled() {
            self.progress.confirmed_position.fetch_max(last_position.0, Ordering::Release);
        }
        while self.unconfirmed_records.pop_front_if(|(at, _)| *at <= last_position).is_some() {}
        while let Some((_, waiter)) = self.waiters.pop_front_if(|(at, _)| *at <= last_position) {
            let _ = waiter.send(());
        }
    }
}

struct TailSegment {
    /// No later than the start of the first PUT.
    issue_time: Duration,
    /// When the append lease from the previous slot's segment expires.
    lease_end_time: Duration,
    /// The record bytes in all earlier segments.
    byte_offset: u64,
    /// When a segment with this slot's section was first known to be stored.
    stored_time: Option<Duration>,
    is_overtaken: bool,
    uncovered_batch_count: usize,
    /// The queue, last position and record bytes of each batch, until they are confirmed.
    unconfirmed_batches: Vec<(QueueId, Position, u64)>,
    barriers: Vec<oneshot::Sender<()>>,
}

#[derive(Default)]
pub(crate) struct StreamQueue {
    tenants: BTreeMap<QueueId, TenantQueue>,
    next_queue_id: QueueId,
    /// The tenants with ready records, in the order in which segments serve them. A deposed
    /// tenant stays until its turn.
    ready_tenants: VecDeque<QueueId>,
    /// The encoded length of all ready records.
    pub(crate) ready_bytes: u64,
    /// Barriers that the next segment will satisfy.
    pub(crate) barriers: Vec<oneshot::Sender<()>>,
    /// The segments from `first_needed_slot` on.
    segments: VecDeque<TailSegment>,
    /// Every earlier slot is confirmed and holds only covered batches.
    pub(crate) first_needed_slot: Slot,
    pub(crate) first_unconfirmed_slot: Slot,
    /// The `min_end` that the stream's end record is known to have reached.
    pub(crate) first_unrecorded_slot: Slot,
    /// When the append lease from the newest segment expires.
    segment_lease_end_time: Duration,
    /// When the append lease from the last read of an unsealed end record expires.
    record_lease_end_time: Duration,
    /// The end slot of the newest stored pack.
    pub(crate) first_unpacked_slot: Slot,
    /// `None` if the stream has no packs.
    hash_key: Option<KeyHasher>,
    flushed_bytes: u64,
    pub(crate) unconfirmed_bytes: u64,
    /// The issue time of the newest segment in the confirmed prefix.
    pub(crate) proof_time: Option<Duration>,
}

impl StreamQueue {
    pub(crate) fn get_next_slot(&self) -> Slot {
        self.first_needed_slot + self.segments.len() as u64
    }

    fn get_index(&self, slot: Slot) -> usize {
        (slot.0 - self.first_needed_slot.0) as usize
    }

    pub(crate) fn add_tenant(&mut self, progress: Arc<TenantProgress>) -> QueueId {
        self.next_queue_id += 1;
        let queue = TenantQueue {
            first_queued_position: progress.last_position.load(Ordering::Relaxed) + 1,
            progress,
            is_closing: false,
            unconfirmed_bytes: 0,
            in_flight_bytes: 0,
            ready: VecDeque::new(),
            blocked: VecDeque::new(),
            unconfirmed_records: VecDeque::new(),
            waiters: VecDeque::new(),
            uncovered_batches: VecDeque::new(),
            packs: PackQueue::default(),
        };
        self.tenants.insert(self.next_queue_id, queue);
        self.next_queue_id
    }

    pub(crate) fn enable_packs(&mut self, hash_key: KeyHasher) {
        assert_eq!(self.get_next_slot(), Slot(0), "packs must be enabled before the first segment");
        self.hash_key = Some(hash_key);
    }

    /// Iterates over the tenant epochs with uncovered batches, deposed ones included.
    pub(crate) fn iterate_uncovered_tenants(
        &mut self,
    ) -> impl Iterator<Item = (QueueId, &mut TenantQueue)> {
        let tenants = self.tenants.iter_mut().map(|(id, queue)| (*id, queue));
        tenants.filter(|(_, queue)| !queue.uncovered_batches.is_empty())
    }

    /// Returns the queue of a tenant epoch that is still served.
    pub(crate) fn get_tenant(&mut self, id: QueueId) -> Option<&mut TenantQueue> {
        self.tenants.get_mut(&id).filter(|queue| !queue.progress.deposed.is_cancelled())
    }

    /// Assigns the next position to a record of `length` bytes; `None` stands for a pending blob.
    pub(crate) fn push_record(
        &mut self,
        id: QueueId,
        record: Option<StoredRecord>,
        length: u64,
        append_time: Duration,
    ) -> Option<Position> {
        let queue = self.get_tenant(id)?;
        let position = queue.progress.last_position.fetch_add(1, Ordering::Release) + 1;
        queue.unconfirmed_bytes += length;
        let unconfirmed_record = UnconfirmedRecord { append_time, length };
        queue.unconfirmed_records.push_back((Position(position), unconfirmed_record));
        queue.blocked.push_back(record);
        self.unconfirmed_bytes += length;
        self.unblock_records(id);
        Some(Position(position))
    }

    /// Replaces the pending blob at `position` with the reference to its stored object.
    pub(crate) fn resolve_blob(&mut self, id: QueueId, position: Position, record: StoredRecord) {
        if let Some(queue) = self.get_tenant(id) {
            let index = (position.0 - queue.first_queued_position) as usize - queue.ready.len();
            queue.blocked[index] = Some(record);
            self.unblock_records(id);
        }
    }

    fn unblock_records(&mut self, id: QueueId) {
        let Some(queue) = self.tenants.get_mut(&id) else { return };
        while let Some(Some(record)) = queue.blocked.pop_front_if(|record| record.is_some()) {
            if queue.ready.is_empty() {
                self.ready_tenants.push_back(id);
            }
            self.ready_bytes += record.get_encoded_length();
            queue.ready.push_back(record);
        }
    }

    /// Moves about `max_bytes` of ready records into the next slot. A tenant whose records do not
    /// all fit goes to the back, so a backlog delays its neighbours by one segment at most.
    pub(crate) fn start_segment(&mut self, now: Duration, max_bytes: u64) -> Vec<Batch> {
        let (slot, byte_offset) = (self.get_next_slot(), self.flushed_bytes);
        let (mut batches, mut unconfirmed_batches, mut encoded_bytes) = (Vec::new(), Vec::new(), 0);
        while encoded_bytes < max_bytes
            && let Some(id) = self.ready_tenants.pop_front()
        {
            let Some(queue) = self.tenants.get_mut(&id).filter(|queue| !queue.ready.is_empty())
            else {
                continue;
            };
            let mut records = Vec::new();
            while encoded_bytes < max_bytes
                && let Some(record) = queue.ready.pop_front()
            {
                encoded_bytes += record.get_encoded_length();
                records.push(record);
            }
            if !queue.ready.is_empty() {
                self.ready_tenants.push_back(id);
            }
            let first_position = Position(queue.first_queued_position);
            queue.first_queued_position += records.len() as u64;
            let last_position = Position(queue.first_queued_position - 1);
            let bytes = records.iter().map(StoredRecord::get_length).sum();
            self.flushed_bytes += bytes;
            queue.in_flight_bytes += bytes;
            queue.uncovered_batches.push_back((slot, last_position));
            if let Some(hash_key) = self.hash_key {
                queue.packs.push_batch(slot, first_position, &records, hash_key);
            }
            unconfirmed_batches.push((id, last_position, bytes));
            let (tenant, epoch) = (queue.progress.tenant.clone(), queue.progress.epoch);
            batches.push(Batch { tenant, epoch, first_position, records });
        }
        self.ready_bytes -= encoded_bytes;
        self.segments.push_back(TailSegment {
            issue_time: now,
            lease_end_time: std::mem::replace(&mut self.segment_lease_end_time, now + APPEND_LEASE),
            byte_offset,
            stored_time: None,
            is_overtaken: false,
            uncovered_batch_count: batches.len(),
            unconfirmed_batches,
            barriers: std::mem::take(&mut self.barriers),
        });
        batches
    }

    /// Records that a segment with the sections of `slots` is stored, and acknowledges whatever that
    /// adds to the confirmed prefix.
    pub(crate) fn record_stored_sections(&mut self, slots: Range<Slot>, now: Duration) {
        for slot in slots.start.iterate_until(slots.end) {
            if self.is_section_stored(slot) {
                continue;
            }
            let index = self.get_index(slot);
            let mut later_times =
                self.segments.range(index..).filter_map(|later| later.stored_time);
            self.segments[index].is_overtaken =
                later_times.any(|time| time + OVERTAKEN_SEGMENT_DELAY <= now);
            self.segments[index].stored_time = Some(now);
            if Mutation::AcknowledgeOutOfOrder.is_active() {
                self.acknowledge_segment(index);
            }
            if Mutation::LeaseOutsidePrefix.is_active() {
                self.proof_time = self.proof_time.max(Some(self.segments[index].issue_time));
            }
            if Mutation::RepeatWithoutAppendLease.is_active() {
                self.segments[index].lease_end_time =
                    self.segments[self.get_index(slots.end) - 1].lease_end_time;
            }
        }
        self.extend_confirmed_prefix();
    }

    /// Returns whether a segment with the section of `slot`, which has been started, is stored.
    pub(crate) fn is_section_stored(&self, slot: Slot) -> bool {
        slot < self.first_unconfirmed_slot
            || self.segments[self.get_index(slot)].stored_time.is_some()
    }

    /// Returns the time since the first unconfirmed slot was started, or zero if all are confirmed.
    pub(crate) fn get_unconfirmed_age(&self, now: Duration) -> Duration {
        self.measure_from(self.first_unconfirmed_slot, now).2
    }

    /// Returns the record that has waited longest for its blob, its segment or its confirmation.
    /// Barriers wait for a segment without records, so that counts as an empty record.
    pub(crate) fn find_oldest_unconfirmed_record(&self) -> Option<UnconfirmedRecord> {
        let records = self.tenants.values().filter_map(|queue| queue.unconfirmed_records.front());
        let segment = (self.segments.range(self.get_index(self.first_unconfirmed_slot)..))
            .find(|segment| !segment.barriers.is_empty())
            .map(|segment| UnconfirmedRecord { append_time: segment.issue_time, length: 0 });
        records.map(|(_, record)| *record).chain(segment).min()
    }

    /// Returns when the append lease of the next slot expires.
    pub(crate) fn get_lease_end_time(&self) -> Duration {
        self.segment_lease_end_time.max(self.record_lease_end_time)
    }

    /// Records that a read from `start_time` has found the end record unsealed.
    pub(crate) fn renew_append_lease(&mut self, start_time: Duration) {
        self.record_lease_end_time = start_time + APPEND_LEASE;
        self.extend_confirmed_prefix();
    }

    /// Ends every append lease, so that no further section is confirmed before a read of the end record.
    pub(crate) fn revoke_append_leases(&mut self) {
        (self.segment_lease_end_time, self.record_lease_end_time) = Default::default();
        let first_index = self.get_index(self.first_unconfirmed_slot);
        for segment in self.segments.range_mut(first_index..) {
            segment.lease_end_time = Duration::ZERO;
        }
    }

    /// Records that the end record has reached `min_end`, and acknowledges what has waited for it.
    pub(crate) fn set_first_unrecorded_slot(&mut self, min_end: Slot) {
        self.first_unrecorded_slot = min_end;
        self.extend_confirmed_prefix();
    }

    /// Returns the first slot whose section is not known to be stored.
    pub(crate) fn find_first_unstored_slot(&self) -> Slot {
        let segments = self.segments.range(self.get_index(self.first_unconfirmed_slot)..);
        let stored_count = segments.take_while(|segment| segment.stored_time.is_some()).count();
        self.first_unconfirmed_slot + stored_count as u64
    }

    /// Returns the first unconfirmed slot's entry and stored time, if the end record has not passed it.
    fn find_unrecorded_segment(&self) -> Option<(&TailSegment, Duration)> {
        let segment = self.segments.get(self.get_index(self.first_unconfirmed_slot))?;
        let is_unrecorded = self.first_unconfirmed_slot >= self.first_unrecorded_slot;
        Some((segment, segment.stored_time.filter(|_| is_unrecorded)?))
    }

    /// Returns whether the first unconfirmed section is stored, but outside the append lease.
    pub(crate) fn is_blocked_by_append_lease(&self) -> bool {
        self.find_unrecorded_segment().is_some_and(|(segment, stored_time)| {
            stored_time >= segment.lease_end_time.max(self.record_lease_end_time)
                && !Mutation::ConfirmWithoutAppendLease.is_active()
        })
    }

    /// If the first unconfirmed section is stored and waits for the end record, returns when to raise that.
    pub(crate) fn get_end_record_deadline(&self) -> Option<Duration> {
        match self.find_unrecorded_segment()? {
            (segment, stored_time) if segment.is_overtaken => Some(stored_time),
            (_, stored_time) => {
                self.is_blocked_by_append_lease().then_some(stored_time + LEASE_READ_TIMEOUT)
            }
        }
    }

    fn extend_confirmed_prefix(&mut self) {
        while self.get_end_record_deadline().is_none() {
            let index = self.get_index(self.first_unconfirmed_slot);
            let Some(segment) =
                self.segments.get(index).filter(|segment| segment.stored_time.is_some())
            else {
                break;
            };
            self.proof_time = self.proof_time.max(Some(segment.issue_time));
            self.first_unconfirmed_slot = self.first_unconfirmed_slot + 1;
            self.acknowledge_segment(index);
        }
        self.drop_covered_segments();
    }

    fn acknowledge_segment(&mut self, index: usize) {
        let segment = &mut self.segments[index];
        for (id, last_position, bytes) in std::mem::take(&mut segment.unconfirmed_batches) {
            self.unconfirmed_bytes -= bytes;
            if let Some(queue) = self.tenants.get_mut(&id) {
                queue.confirm_batch(last_position, bytes);
            }
        }
        for barrier in std::mem::take(&mut segment.barriers) {
            let _ = barrier.send(());
        }
    }

    /// Returns the first slot to replay for a checkpoint of `id` at `position`. A later slot would
    /// skip a batch, or let a successor start sealing beyond another successor's seal.
    pub(crate) fn get_first_replay_slot(&self, id: Option<QueueId>, position: Position) -> Slot {
        let limit = match Mutation::BindBeyondUnconfirmed.is_active() {
            true => self.get_next_slot(),
            false => self.first_unconfirmed_slot,
        };
        let queue = id.and_then(|id| self.tenants.get(&id));
        let mut batches = queue.into_iter().flat_map(|queue| &queue.uncovered_batches);
        batches.find(|(_, last)| *last > position).map_or(limit, |(slot, _)| limit.min(*slot))
    }

    /// Releases the oldest batches of `id` whose last positions satisfy `is_covered`.
    pub(crate) fn cover_batches(&mut self, id: QueueId, is_covered: impl Fn(Position) -> bool) {
        let Some(queue) = self.tenants.get_mut(&id) else { return };
        queue.packs.remove_covered(&is_covered);
        let batches = &mut queue.uncovered_batches;
        while let Some((slot, _)) = batches.pop_front_if(|(_, last)| is_covered(*last)) {
            self.segments[(slot.0 - self.first_needed_slot.0) as usize].uncovered_batch_count -= 1;
        }
        if batches.is_empty() && queue.progress.deposed.is_cancelled() {
            self.tenants.remove(&id);
        }
        self.drop_covered_segments();
    }

    pub(crate) fn is_pinned_by(&self, id: QueueId) -> bool {
        self.tenants.get(&id).is_some_and(|queue| !queue.uncovered_batches.is_empty())
    }

    fn drop_covered_segments(&mut self) {
        while self.first_needed_slot < self.first_unconfirmed_slot
            && self.segments.pop_front_if(|segment| segment.uncovered_batch_count == 0).is_some()
        {
            self.first_needed_slot = self.first_needed_slot + 1;
        }
    }

    /// Stops serving `id`: drops its unsent records and fails its waiters. Its batches pin the
    /// tail until they are known to be covered.
    pub(crate) fn depose_tenant(&mut self, id: QueueId) {
        let Some(queue) = self.tenants.get_mut(&id) else { return };
        queue.progress.deposed.cancel();
        queue.waiters.clear();
        queue.unconfirmed_records.clear();
        queue.blocked.clear();
        self.ready_bytes -= queue.ready.drain(..).map(|r| r.get_encoded_length()).sum::<u64>();
        self.unconfirmed_bytes -= queue.unconfirmed_bytes - queue.in_flight_bytes;
        queue.unconfirmed_bytes = queue.in_flight_bytes;
        self.cover_batches(id, |_| false);
    }

    /// Deposes every tenant and fails every barrier.
    pub(crate) fn depose_all(&mut self) {
        for id in self.tenants.keys().copied().collect::<Vec<_>>() {
            self.depose_tenant(id);
        }
        self.barriers.clear();
        self.segments.iter_mut().for_each(|segment| segment.barriers.clear());
    }

    /// Returns the record bytes in those of `slots` that are still needed.
    pub(crate) fn count_record_bytes(&self, slots: Range<Slot>) -> u64 {
        let [start_bytes, end_bytes] = [slots.start, slots.end]
            .map(|slot| self.measure_from(slot.max(self.first_needed_slot), Duration::ZERO).0);
        start_bytes - end_bytes
    }

    pub(crate) fn get_first_uncovered_slot(&self) -> Slot {
        let batches = self.tenants.values().filter_map(|queue| queue.uncovered_batches.front());
        batches.map(|batch| batch.0).min().unwrap_or(self.get_next_slot())
    }

    /// Returns the record bytes and the number of segments from `slot` on, and the age of its segment.
    fn measure_from(&self, slot: Slot, now: Duration) -> (u64, u64, Duration) {
        let segment = self.segments.get(self.get_index(slot));
        let bytes = segment.map_or(0, |segment| self.flushed_bytes - segment.byte_offset);
        let age = segment.map(|segment| now.saturating_sub(segment.issue_time));
        (bytes, self.get_next_slot().0 - slot.0, age.unwrap_or_default())
    }

    pub(crate) fn get_tail(&self, now: Duration) -> StreamTail {
        let measure_tenant = |queue: &TenantQueue| {
            let (tenant, slot) = (&queue.progress.tenant, queue.uncovered_batches.front()?.0);
            let (_, segment_count, age) = self.measure_from(slot, now);
            let (unpacked_bytes, unpacked_segment_count, _) =
                self.measure_from(slot.max(self.first_unpacked_slot), now);
            let tenant = tenant.clone();
            Some(TenantTail { tenant, segment_count, age, unpacked_bytes, unpacked_segment_count })
        };
        let mut tenants: Vec<_> = self.tenants.values().filter_map(measure_tenant).collect();
        tenants.sort_by_key(|tail| std::cmp::Reverse(tail.segment_count));
        let (bytes, segment_count, _) = self.measure_from(self.first_needed_slot, now);
        let Self { unconfirmed_bytes, first_unconfirmed_slot, .. } = *self;
        StreamTail { bytes, segment_count, unconfirmed_bytes, first_unconfirmed_slot, tenants }
    }
}
